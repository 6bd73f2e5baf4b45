//! One end of a TLS session: a handshake on rustls's unbuffered API, and then [`Records`]. The bytes
//! live in a buffer that all of a thread's connections share, so an idle connection holds none.

use std::mem;
use std::sync::Arc;

use baton_proto::roster::Certified;
use baton_proto::{Identity, Role};
use rustls::client::{Resumption, UnbufferedClientConnection};
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{ClientConfig, HandshakeKind};

use crate::Credentials;
use crate::fault::Fault;
use crate::pki::{certified_in, identity_in, server_name};
use crate::records::{Records, Schedule};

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

#[expect(clippy::large_enum_variant, reason = "a session is secure for nearly all of its life")]
pub(crate) enum Tls {
    Securing(Box<Handshake>),
    Secure(Records, Box<Peer>),
    Failed,
}

pub(crate) enum Handshake {
    Dialler(UnbufferedClientConnection),
    Acceptor(UnbufferedServerConnection),
}

/// Who the other end has proved to be.
pub(crate) struct Peer {
    pub identity: Identity,
    pub certified: Certified,
    pub is_resumed: bool,
}

/// The two ends have the same methods, and no trait in common.
macro_rules! either {
    ($handshake:expr, $end:ident => $body:expr) => {
        match $handshake {
            Handshake::Dialler($end) => $body,
            Handshake::Acceptor($end) => $body,
        }
    };
}

impl Tls {
    pub fn dialler(ticket: &Ticket, to: Role) -> Result<Self, Fault> {
        let name = server_name(to).try_into().expect("a role's name is a valid DNS name");
        let end = UnbufferedClientConnection::new(ticket.config.clone(), name)?;
        Ok(Self::Securing(Handshake::Dialler(end).into()))
    }

    pub fn acceptor(credentials: &Credentials) -> Result<Self, Fault> {
        let end = UnbufferedServerConnection::new(credentials.accepting())?;
        Ok(Self::Securing(Handshake::Acceptor(end).into()))
    }

    /// `None` until the handshake is over.
    pub fn peer(&self) -> Option<&Peer> {
        if let Self::Secure(_, peer) = self { Some(peer) } else { None }
    }

    pub fn records(&mut self) -> Result<&mut Records, Fault> {
        if let Self::Secure(records, _) = self { Ok(records) } else { Err(Fault::Closed) }
    }

    /// Takes in the whole records at the start of `input`, and returns their length. What the
    /// handshake has to say, a fatal alert included, is appended to `reply`.
    pub fn decrypt(
        &mut self,
        input: &mut [u8],
        reply: &mut Vec<u8>,
        deliver: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<usize, Fault> {
        match self {
            Self::Secure(records, _) => records.open(input, deliver),
            _ => self.secure(input, reply, deliver),
        }
    }

    #[cold]
    fn secure(
        &mut self,
        input: &mut [u8],
        reply: &mut Vec<u8>,
        mut deliver: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<usize, Fault> {
        let Self::Securing(mut handshake) = mem::replace(self, Self::Failed) else {
            return Err(Fault::Closed);
        };
        let mut plain = Vec::new();
        let taken = handshake.advance(input, reply, &mut plain)?;
        *self = match either!(&*handshake, end => end.is_handshaking()) {
            true => Self::Securing(handshake),
            false => handshake.finish()?,
        };
        // Only now, so that a greeting that is refused can be answered.
        deliver(&plain).map(|()| taken)
    }
}

impl Handshake {
    fn advance(
        &mut self,
        input: &mut [u8],
        reply: &mut Vec<u8>,
        plain: &mut Vec<u8>,
    ) -> Result<usize, Fault> {
        let mut taken = 0;
        loop {
            let rest = &mut input[taken..];
            match either!(self, end => step(end.process_tls_records(rest), reply, plain)) {
                Ok(Step::Again(count)) => taken += count,
                Ok(Step::Idle(count)) => return Ok(taken + count),
                Err(fault) => {
                    either!(self, end => while end.wants_write() {
                        step(end.process_tls_records(&mut []), reply, plain)?;
                    });
                    return Err(fault);
                }
            }
        }
    }

    fn finish(self) -> Result<Tls, Fault> {
        let certificate = either!(&self, end => end.peer_certificates()).and_then(<[_]>::first);
        let peer = Peer {
            identity: certificate.and_then(identity_in).ok_or(Fault::Nameless)?,
            certified: certificate.and_then(certified_in).ok_or(Fault::Nameless)?,
            is_resumed: either!(&self, end => end.handshake_kind()) == Some(HandshakeKind::Resumed),
        };
        let records = match self {
            Self::Dialler(end) => {
                let (secrets, end) = end.dangerous_into_kernel_connection()?;
                Records::new(secrets, Schedule::Dialler(end))
            }
            Self::Acceptor(end) => {
                let (secrets, end) = end.dangerous_into_kernel_connection()?;
                Records::new(secrets, Schedule::Acceptor(end))
            }
        };
        Ok(Tls::Secure(records, peer.into()))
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
    plain: &mut Vec<u8>,
) -> Result<Step, Fault> {
    match state? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record().transpose()? {
                discard += record.discard;
                plain.extend_from_slice(record.payload);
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
