//! TLS 1.3's records (RFC 8446, section 5), sealed and opened where they lie.
//!
//! rustls does the handshake, derives every key, and opens records. To seal one it would allocate and
//! copy twice, so that is done here with the same `ring` call, as rustls's kernel API intends. That
//! API also leaves to us the messages that may follow a handshake: tickets, key updates and alerts.

use std::io;
use std::mem;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{self, AeadKey, InboundOpaqueMessage, Iv, MessageDecrypter};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets};
use rustls::{HandshakeType, InvalidMessage, ProtocolVersion, Tls13CipherSuite};

use crate::fault::Fault;

const HEADER_BYTES: usize = 5;
const PLAIN_BYTES_MAX: usize = 16 * 1024;
/// The content's type, and the tag.
const TRAILER_BYTES: usize = 1 + MAX_TAG_LEN;
pub(crate) const RECORD_BYTES_MAX: usize = HEADER_BYTES + PLAIN_BYTES_MAX + TRAILER_BYTES;
/// The handshake message that announces our next key, and asks for none in return.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];

/// What is left of rustls's connection: it derives the next keys, and keeps tickets.
pub(crate) enum Schedule {
    Dialler(KernelConnection<ClientConnectionData>),
    Acceptor(KernelConnection<ServerConnectionData>),
}

pub(crate) struct Records {
    sealing: (LessSafeKey, Iv),
    /// The number of the next record under the present key. It makes the nonce.
    sealed: u64,
    /// The key is replaced before a record with this number or a later one.
    update_at: u64,
    opening: Box<dyn MessageDecrypter>,
    opened: u64,
    suite: &'static Tls13CipherSuite,
    schedule: Box<Schedule>,
}

impl Records {
    pub fn new(ExtractedSecrets { tx, rx }: ExtractedSecrets, schedule: Schedule) -> Self {
        let suite = match &schedule {
            Schedule::Dialler(end) => end.negotiated_cipher_suite(),
            Schedule::Acceptor(end) => end.negotiated_cipher_suite(),
        };
        let suite = suite.tls13().expect("only TLS 1.3 is offered");
        Self {
            sealing: sealing_key(tx.1),
            sealed: tx.0,
            update_at: records_per_key(suite),
            opening: opening_key(suite, rx.1),
            opened: rx.0,
            suite,
            schedule: schedule.into(),
        }
    }

    /// Opens the whole records at the start of `input`, and returns their length.
    pub fn open(
        &mut self,
        input: &mut [u8],
        mut deliver: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<usize, Fault> {
        let mut taken = 0;
        while let Some((header, rest)) = input[taken..].split_first_chunk_mut::<HEADER_BYTES>() {
            let length = usize::from(u16::from_be_bytes([header[3], header[4]]));
            if *header != cipher::make_tls13_aad(length) {
                return Err(Error::from(InvalidMessage::InvalidContentType).into());
            } else if HEADER_BYTES + length > RECORD_BYTES_MAX {
                return Err(Error::PeerSentOversizedRecord.into());
            }
            let Some(body) = rest.get_mut(..length) else { break };
            let (kind, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
            let record = InboundOpaqueMessage::new(kind, version, body);
            let record = self.opening.decrypt(record, self.opened)?;
            self.opened += 1;
            match record.typ {
                ContentType::ApplicationData => deliver(record.payload)?,
                kind => self.handle_control(kind, record.payload)?,
            }
            taken += HEADER_BYTES + length;
        }
        Ok(taken)
    }

    /// Seals whatever `write` writes, and returns the records. `output` only ever grows.
    pub fn seal<'a>(
        &mut self,
        output: &'a mut Vec<u8>,
        write: impl FnOnce(&mut Sealer),
    ) -> &'a [u8] {
        let mut sealer = Sealer { records: self, output, start: 0, end: 0, limit: 0 };
        write(&mut sealer);
        sealer.close(ContentType::ApplicationData);
        let length = sealer.end;
        &output[..length]
    }

    /// No member cuts one of these messages across records, so that is refused.
    #[cold]
    fn handle_control(&mut self, kind: ContentType, mut content: &[u8]) -> Result<(), Fault> {
        let unexpected = || Error::from(InvalidMessage::UnexpectedMessage("after the handshake"));
        loop {
            let (message, length, rest) = match (kind, content) {
                (ContentType::Alert, &[_, alert]) => match AlertDescription::from(alert) {
                    AlertDescription::CloseNotify => return Err(Fault::Closed),
                    alert => return Err(Error::AlertReceived(alert).into()),
                },
                (ContentType::Handshake, &[message, a, b, c, ref rest @ ..]) => {
                    (HandshakeType::from(message), u32::from_be_bytes([0, a, b, c]), rest)
                }
                _ => return Err(unexpected().into()),
            };
            let (body, rest) = rest.split_at_checked(length as usize).ok_or_else(unexpected)?;
            match (message, body, &mut *self.schedule) {
                (HandshakeType::NewSessionTicket, _, Schedule::Dialler(end)) => {
                    end.handle_new_session_ticket(body)?;
                }
                (HandshakeType::KeyUpdate, &[wants_ours @ (0 | 1)], end) if rest.is_empty() => {
                    let (first, secrets) = match end {
                        Schedule::Dialler(end) => end.update_rx_secret(),
                        Schedule::Acceptor(end) => end.update_rx_secret(),
                    }?;
                    (self.opened, self.opening) = (first, opening_key(self.suite, secrets));
                    if wants_ours == 1 {
                        self.update_at = 0;
                    }
                }
                _ => return Err(unexpected().into()),
            }
            content = rest;
            if content.is_empty() {
                return Ok(());
            }
        }
    }
}

/// Cuts what is written to it into records, and seals each as it fills.
pub(crate) struct Sealer<'a> {
    records: &'a mut Records,
    output: &'a mut Vec<u8>,
    /// The open record: where it starts, and where its content ends and may end. With none open, all
    /// three are the end of the sealed ones.
    start: usize,
    end: usize,
    limit: usize,
}

impl Sealer<'_> {
    fn put(&mut self, bytes: &[u8]) {
        self.output[self.end..][..bytes.len()].copy_from_slice(bytes);
        self.end += bytes.len();
    }

    #[inline(never)]
    fn put_across_records(&mut self, mut bytes: &[u8]) {
        while bytes.len() > self.limit - self.end {
            let (fitting, rest) = bytes.split_at(self.limit - self.end);
            self.put(fitting);
            bytes = rest;
            self.close(ContentType::ApplicationData);
            if self.records.sealed >= self.records.update_at {
                self.update_key();
            }
            self.begin();
        }
        self.put(bytes);
    }

    fn begin(&mut self) {
        if self.output.len() < self.start + RECORD_BYTES_MAX {
            self.output.resize(self.start + RECORD_BYTES_MAX, 0);
        }
        self.end = self.start + HEADER_BYTES;
        self.limit = self.end + PLAIN_BYTES_MAX;
    }

    /// Seals the open record, if there is one.
    fn close(&mut self, kind: ContentType) {
        if self.start == self.end {
            return;
        }
        self.put(&[kind.into()]);
        let (header, content) = self.output[self.start..self.end].split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&cipher::make_tls13_aad(content.len() + MAX_TAG_LEN));
        let Records { sealing: (key, iv), sealed, .. } = self.records;
        let number = mem::replace(sealed, *sealed + 1);
        let nonce = Nonce::assume_unique_for_key(cipher::Nonce::new(iv, number).0);
        let tag = key.seal_in_place_separate_tag(nonce, Aad::from(header), content);
        self.put(tag.expect("a record is far below the cipher's limit").as_ref());
        (self.start, self.limit) = (self.end, self.end);
    }

    #[cold]
    fn update_key(&mut self) {
        self.begin();
        self.put(&KEY_UPDATE);
        self.close(ContentType::Handshake);
        let records = &mut *self.records;
        let next = match &mut *records.schedule {
            Schedule::Dialler(end) => end.update_tx_secret(),
            Schedule::Acceptor(end) => end.update_tx_secret(),
        };
        let (first, secrets) = next.expect("TLS 1.3 always has a next key");
        (records.sealed, records.sealing) = (first, sealing_key(secrets));
        records.update_at = records_per_key(records.suite);
    }
}

/// The key update is the last record that a key may seal.
fn records_per_key(suite: &Tls13CipherSuite) -> u64 {
    suite.common.confidentiality_limit - 1
}

fn sealing_key(secrets: ConnectionTrafficSecrets) -> (LessSafeKey, Iv) {
    let (key, iv) = unpack(secrets);
    let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("it is that cipher's key");
    (LessSafeKey::new(key), iv)
}

fn opening_key(
    suite: &Tls13CipherSuite,
    secrets: ConnectionTrafficSecrets,
) -> Box<dyn MessageDecrypter> {
    let (key, iv) = unpack(secrets);
    suite.aead_alg.decrypter(key, iv)
}

fn unpack(secrets: ConnectionTrafficSecrets) -> (AeadKey, Iv) {
    match secrets {
        ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (key, iv),
        _ => unreachable!("only AES-128-GCM is offered"),
    }
}

impl io::Write for Sealer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        match bytes.len() <= self.limit - self.end {
            true => self.put(bytes),
            false => self.put_across_records(bytes),
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
