//! TLS 1.3's records (RFC 8446, section 5), sealed and opened where they lie.
//!
//! rustls does the handshake, and derives every key. For each record it would allocate and copy, so
//! those are handled here, as its kernel API intends. That API also leaves to us the messages that may
//! follow a handshake: tickets, key updates and alerts. The cipher is AWS-LC's, which is twice as fast
//! as `ring`'s where there is AVX-512, and can seal from one place into another.

use std::io;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{self, InboundOpaqueMessage, Iv};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets};
use rustls::{HandshakeType, InvalidMessage, ProtocolVersion};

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
    sealing: TrafficKey,
    opening: TrafficKey,
    /// How many records a key may seal before its last, which announces the next key.
    records_per_key: u64,
    is_update_wanted: bool,
    schedule: Box<Schedule>,
}

/// One direction's key, and the number of its next record.
struct TrafficKey {
    key: LessSafeKey,
    iv: Iv,
    next: u64,
}

impl TrafficKey {
    fn new((next, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("only AES-128-GCM is offered")
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("it is that cipher's key");
        Self { key: LessSafeKey::new(key), iv, next }
    }

    /// The only source of nonces, so none is used twice.
    fn take_nonce(&mut self) -> Nonce {
        self.next += 1;
        Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, self.next - 1).0)
    }
}

impl Records {
    pub fn new(ExtractedSecrets { tx, rx }: ExtractedSecrets, schedule: Schedule) -> Self {
        let suite = match &schedule {
            Schedule::Dialler(end) => end.negotiated_cipher_suite(),
            Schedule::Acceptor(end) => end.negotiated_cipher_suite(),
        };
        let suite = suite.tls13().expect("only TLS 1.3 is offered");
        Self {
            sealing: TrafficKey::new(tx),
            opening: TrafficKey::new(rx),
            records_per_key: suite.common.confidentiality_limit - 1,
            is_update_wanted: false,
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
            let nonce = self.opening.take_nonce();
            let content = self.opening.key.open_in_place(nonce, Aad::from(*header), body);
            let content = content.map_err(|_| Error::DecryptError)?;
            let (kind, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
            let record =
                InboundOpaqueMessage::new(kind, version, content).into_tls13_unpadded_message()?;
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
                    self.opening = TrafficKey::new(match end {
                        Schedule::Dialler(end) => end.update_rx_secret(),
                        Schedule::Acceptor(end) => end.update_rx_secret(),
                    }?);
                    self.is_update_wanted |= wants_ours == 1;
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
            let Records { sealing, records_per_key, is_update_wanted, .. } = &*self.records;
            if *is_update_wanted || sealing.next >= *records_per_key {
                self.update_key();
            }
            self.begin();
            if let Some(whole) = bytes.split_off(..PLAIN_BYTES_MAX) {
                self.close_with(whole);
            }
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

    /// Seals a record that has just been begun, with a full content that lies elsewhere.
    fn close_with(&mut self, content: &[u8]) {
        let record = &mut self.output[self.start..][..RECORD_BYTES_MAX];
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&cipher::make_tls13_aad(body.len()));
        let (sealed, trailer) = body.split_at_mut(PLAIN_BYTES_MAX);
        let (sealing, kind) = (&mut self.records.sealing, [ContentType::ApplicationData.into()]);
        let (nonce, header) = (sealing.take_nonce(), Aad::from(header));
        let result =
            sealing.key.seal_out_of_place_scatter(nonce, header, content, sealed, &kind, trailer);
        result.expect("the content fills the record");
        self.start += RECORD_BYTES_MAX;
        (self.end, self.limit) = (self.start, self.start);
    }

    /// Seals the open record, if there is one.
    fn close(&mut self, kind: ContentType) {
        if self.start == self.end {
            return;
        }
        self.put(&[kind.into()]);
        let (header, content) = self.output[self.start..self.end].split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&cipher::make_tls13_aad(content.len() + MAX_TAG_LEN));
        let nonce = self.records.sealing.take_nonce();
        let tag =
            self.records.sealing.key.seal_in_place_separate_tag(nonce, Aad::from(header), content);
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
        records.sealing = TrafficKey::new(next.expect("TLS 1.3 always has a next key"));
        records.is_update_wanted = false;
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
