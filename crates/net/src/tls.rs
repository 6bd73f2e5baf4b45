//! One end of a TLS session, on rustls's unbuffered API: the bytes live in buffers that all of a
//! thread's connections share, so an idle connection holds none.

use std::sync::Arc;

use baton_proto::roster::Certified;
use baton_proto::{Identity, Role};
use rustls::ClientConfig;
use rustls::client::{Resumption, UnbufferedClientConnection};
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};

use crate::Credentials;
use crate::fault::Fault;
use crate::pki::{certified_in, identity_in, server_name};

/// What a dialler keeps from one connection to the next with the same peer, to resume its session.
///
/// That spares both ends their signatures, which are most of what a glitch costs afterwards. The
/// session remembers each end's certificate, so a revoked member is refused just the same.
pub(crate) struct Ticket {
    config: Arc<ClientConfig>,
    /// The credentials' config, of which `config` is a copy.
    original: Arc<ClientConfig>,
}

impl Ticket {
    pub fn blank(credentials: &Credentials) -> Self {
        let original = credentials.dialling();
        let mut config = ClientConfig::clone(&original);
        // rustls files sessions under the server's name, which all of a role's members share.
        config.resumption = Resumption::in_memory_sessions(1);
        Self { config: Arc::new(config), original }
    }

    /// Whether the trusted authorities have changed since it was made.
    pub fn is_outdated(&self, credentials: &Credentials) -> bool {
        !Arc::ptr_eq(&self.original, &credentials.dialling())
    }
}

pub(crate) enum Tls {
    Dialler(UnbufferedClientConnection),
    Acceptor(UnbufferedServerConnection),
}

/// The two ends have the same methods, and no trait in common.
macro_rules! either {
    ($tls:expr, $end:ident => $body:expr) => {
        match $tls {
            Tls::Dialler($end) => $body,
            Tls::Acceptor($end) => $body,
        }
    };
}

impl Tls {
    pub fn dialler(ticket: &Ticket, to: Role) -> Result<Self, Fault> {
        let name = server_name(to).try_into().expect("a role's name is a valid DNS name");
        Ok(Self::Dialler(UnbufferedClientConnection::new(ticket.config.clone(), name)?))
    }

    pub fn acceptor(credentials: &Credentials) -> Result<Self, Fault> {
        Ok(Self::Acceptor(UnbufferedServerConnection::new(credentials.accepting())?))
    }

    pub fn is_resumed(&self) -> bool {
        either!(self, end => end.handshake_kind()) == Some(rustls::HandshakeKind::Resumed)
    }

    /// Who the other end has proved to be. `None` until the handshake is over.
    pub fn peer(&self) -> Result<Option<Identity>, Fault> {
        if either!(self, end => end.is_handshaking()) {
            return Ok(None);
        }
        let certificate = either!(self, end => end.peer_certificates()).and_then(<[_]>::first);
        certificate.and_then(identity_in).map(Some).ok_or(Fault::Nameless)
    }

    /// The key and the serial of the [`peer`](Self::peer).
    pub fn peer_certified(&self) -> Option<Certified> {
        either!(self, end => end.peer_certificates()).and_then(<[_]>::first).and_then(certified_in)
    }

    /// Takes in the whole records at the start of `input`, and returns their length. What TLS has
    /// to say for itself, a fatal alert included, is appended to `reply`.
    pub fn decrypt(
        &mut self,
        input: &mut [u8],
        reply: &mut Vec<u8>,
        mut deliver: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<usize, Fault> {
        let mut taken = 0;
        loop {
            let rest = &mut input[taken..];
            match either!(self, end => step(end.process_tls_records(rest), reply, &mut deliver)) {
                Ok(Step::Again(count)) => taken += count,
                Ok(Step::Idle(count)) => return Ok(taken + count),
                Err(fault) => {
                    either!(self, end => while end.wants_write() {
                        step(end.process_tls_records(&mut []), reply, &mut deliver)?;
                    });
                    return Err(fault);
                }
            }
        }
    }

    /// Encrypts into `output` from `start` on, and returns how many bytes. `output` only ever grows.
    /// `untaken` is what [`decrypt`](Self::decrypt) left over, which rustls must see again.
    pub fn encrypt(
        &mut self,
        plain: &[u8],
        untaken: &mut [u8],
        output: &mut Vec<u8>,
        start: usize,
    ) -> Result<usize, Fault> {
        if plain.is_empty() {
            return Ok(0);
        }
        // Each record of 16 KiB grows by 22 bytes, and a key update may go before them.
        let room = start + plain.len() + plain.len() / 512 + 256;
        if output.len() < room {
            output.resize(room, 0);
        }
        let output = &mut output[start..];
        let length = either!(self, end => match end.process_tls_records(untaken).state? {
            ConnectionState::WriteTraffic(mut traffic) => traffic.encrypt(plain, output).ok(),
            _ => None,
        });
        length.ok_or(Fault::Closed)
    }
}

/// How many bytes of input a step has used, and whether another step could do more.
enum Step {
    Again(usize),
    Idle(usize),
}

fn step<End>(
    UnbufferedStatus { mut discard, state }: UnbufferedStatus<End>,
    reply: &mut Vec<u8>,
    deliver: &mut impl FnMut(&[u8]) -> Result<(), Fault>,
) -> Result<Step, Fault> {
    match state? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record().transpose()? {
                discard += record.discard;
                deliver(record.payload)?;
            }
        }
        ConnectionState::EncodeTlsData(mut data) => {
            let start = reply.len();
            while let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut reply[start..]) {
                reply.resize(start + size.required_size, 0);
            }
        }
        ConnectionState::TransmitTlsData(data) => data.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => {
            return Ok(Step::Idle(discard));
        }
        _ => return Err(Fault::Closed),
    }
    Ok(Step::Again(discard))
}
