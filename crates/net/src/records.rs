//! TLS 1.3's records (RFC 8446, section 5), sealed and opened where they lie.
//!
//! rustls does the handshake, and derives every key. To seal a record it would allocate and copy twice,
//! so records are done here, as rustls's kernel API intends. That API also leaves to us the messages that
//! may follow a handshake: tickets, key updates and alerts.
//!
//! The cipher is AWS-LC's, which is faster than `ring`'s and needs no copy of its input. See journal/large-requests.md.

use std::io;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets};
use rustls::{HandshakeType, InvalidMessage, PeerMisbehaved, Tls13CipherSuite};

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
    sealing: Key,
    /// The sealing key is replaced before a record with this number or a later one.
    update_at: u64,
    opening: Key,
    suite: &'static Tls13CipherSuite,
    schedule: Box<Schedule>,
}

/// That of one direction.
struct Key {
    cipher: LessSafeKey,
    ring: ring::aead::LessSafeKey,
    iv: Iv,
    /// The number of the next record under this key. It makes the nonce.
    next: u64,
}

impl Key {
    fn new((next, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("only AES-128-GCM is offered");
        };
        let ring = ring::aead::LessSafeKey::new(ring::aead::UnboundKey::new(&ring::aead::AES_128_GCM, key.as_ref()).unwrap());
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("it is that cipher's key");
        Self { ring, cipher: LessSafeKey::new(key), iv, next }
    }

    fn take_nonce(&mut self) -> Nonce {
        self.next += 1;
        Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, self.next - 1).0)
    }
}

/// Where opened records go.
pub(crate) trait Sink {
    fn take(&mut self, plain: &[u8]) -> Result<(), Fault>;
    fn room(&mut self, _bytes: usize) -> Option<&mut [u8]> {
        None
    }
    fn advance(&mut self, _bytes: usize) {}
}

impl<F: FnMut(&[u8]) -> Result<(), Fault>> Sink for F {
    fn take(&mut self, plain: &[u8]) -> Result<(), Fault> {
        self(plain)
    }
}

/// An opened record is its content, that one's type, and any number of zeros.
fn unpad(plain: &[u8]) -> Result<(ContentType, &[u8]), Error> {
    let end = plain.iter().rposition(|&byte| byte != 0);
    let end = end.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
    Ok((plain[end].into(), &plain[..end]))
}

impl Records {
    pub fn new(ExtractedSecrets { tx, rx }: ExtractedSecrets, schedule: Schedule) -> Self {
        let suite = match &schedule {
            Schedule::Dialler(end) => end.negotiated_cipher_suite(),
            Schedule::Acceptor(end) => end.negotiated_cipher_suite(),
        };
        let suite = suite.tls13().expect("only TLS 1.3 is offered");
        Self {
            sealing: Key::new(tx),
            update_at: records_per_key(suite),
            opening: Key::new(rx),
            suite,
            schedule: schedule.into(),
        }
    }

    /// Opens the whole records at the start of `input`, and returns their length.
    pub fn open(
        &mut self,
        input: &mut [u8],
        mut sink: impl Sink,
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
            let (nonce, aad) = (self.opening.take_nonce(), Aad::from(*header));
            if baton_proto::trial!("TR_AWS") && length > 1024 && let Some(room) = sink.room(length - MAX_TAG_LEN) {
                let (sealed, tag) = body.split_at(length - MAX_TAG_LEN);
                let opened = self.opening.cipher.open_separate_gather(nonce, aad, sealed, tag, room);
                opened.map_err(|_| Error::DecryptError)?;
                match unpad(room)? {
                    (ContentType::ApplicationData, content) => { let n = content.len(); sink.advance(n) }
                    (kind, content) => self.handle_control(kind, content)?,
                }
            } else {
                let opened = if baton_proto::trial!("TR_AWS") { self.opening.cipher.open_in_place(nonce, aad, body).map_err(drop) } else { self.opening.ring.open_in_place(ring::aead::Nonce::assume_unique_for_key(*nonce.as_ref()), ring::aead::Aad::from(*header), body).map_err(drop) };
                match unpad(opened.map_err(|_| Error::DecryptError)?)? {
                    (ContentType::ApplicationData, content) => sink.take(content)?,
                    (kind, content) => self.handle_control(kind, content)?,
                }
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
                    self.opening = Key::new(match end {
                        Schedule::Dialler(end) => end.update_rx_secret(),
                        Schedule::Acceptor(end) => end.update_rx_secret(),
                    }?);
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
        while baton_proto::trial!("TR_AWS") && let Some(content) = bytes.split_off(..PLAIN_BYTES_MAX) {
            self.begin_next();
            self.close_with(content);
        }
        while bytes.len() > self.limit - self.end {
            self.put(bytes.split_off(..self.limit - self.end).expect("it is longer"));
            self.begin_next();
        }
        self.put(bytes);
    }

    fn begin_next(&mut self) {
        self.close(ContentType::ApplicationData);
        if self.records.sealing.next >= self.records.update_at {
            self.update_key();
        }
        self.begin();
    }

    /// Fills a record that has just begun, and seals it straight from where its content lies.
    fn close_with(&mut self, content: &[u8]) {
        let header = cipher::make_tls13_aad(content.len() + TRAILER_BYTES);
        self.output[self.start..self.end].copy_from_slice(&header);
        let body = &mut self.output[self.end..][..content.len() + TRAILER_BYTES];
        let (sealed, trailer) = body.split_at_mut(content.len());
        let (key, kind) = (&mut self.records.sealing, [ContentType::ApplicationData.into()]);
        let (nonce, aad) = (key.take_nonce(), Aad::from(header));
        let result = key.cipher.seal_out_of_place_scatter(nonce, aad, content, sealed, &kind, trailer);
        result.expect("a record is far below the cipher's limit");
        self.end += content.len() + TRAILER_BYTES;
        (self.start, self.limit) = (self.end, self.end);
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
        let nonce = self.records.sealing.take_nonce();
        if !baton_proto::trial!("TR_AWS") {
            let tag = self.records.sealing.ring.seal_in_place_separate_tag(ring::aead::Nonce::assume_unique_for_key(*nonce.as_ref()), ring::aead::Aad::from(header), content).unwrap();
            self.put(tag.as_ref());
            (self.start, self.limit) = (self.end, self.end);
            return;
        }
        let tag = self.records.sealing.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), content);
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
        records.sealing = Key::new(next.expect("TLS 1.3 always has a next key"));
        records.update_at = records_per_key(records.suite);
    }
}

/// The key update is the last record that a key may seal.
fn records_per_key(suite: &Tls13CipherSuite) -> u64 {
    suite.common.confidentiality_limit - 1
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
