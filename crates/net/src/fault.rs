//! Why a connection ends.

use std::io;

use baton_proto::limits::BULK_BYTES_MIN;
use baton_proto::{DecodeError, Identity, UnknownVersion, Version};

use crate::greeting::Refusal;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("the other end closed it")]
    Closed,
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("its packets are being lost")]
    Lossy,
    #[error("the handshake took too long")]
    SlowHandshake,
    #[error("too much is waiting to be sent")]
    Overflow,
    #[error("a newer connection has replaced it")]
    Replaced,
    #[error("it is no longer wanted")]
    Unwanted,
    #[error("it is from before an authority was retired")]
    Outdated,
    #[error("TLS failed: {0} (do both ends have credentials from the same cluster?)")]
    Tls(#[from] rustls::Error),
    #[error("the certificate names no member")]
    Nameless,
    #[error("{0} answered, in place of the member that was dialled")]
    Impostor(Identity),
    #[error("the other end speaks {0}")]
    Version(#[from] UnknownVersion),
    #[error("a host has spoken version {0} before the cluster has come to it")]
    Ahead(Version),
    #[error("we refused it: {0}")]
    Refusing(Refusal),
    #[error("the other end refused it: {0}")]
    Refused(Refusal),
    #[error("a frame of {0} bytes is over the limit for its sender")]
    HugeFrame(usize),
    #[error("a bulk frame of {0} bytes is under the least, which is {BULK_BYTES_MIN}")]
    SmallBulk(usize),
    #[error("the handshake or the greeting is malformed")]
    BadGreeting,
    #[error("{0}")]
    BadMessage(#[from] DecodeError),
}

impl Fault {
    /// Whether someone is misconfigured or misbehaving, so that trying again at once won't help.
    pub fn is_misconduct(&self) -> bool {
        use Fault::*;
        match self {
            Closed | Io(_) | Lossy | SlowHandshake | Overflow | Replaced | Unwanted => false,
            Outdated => false,
            Refusing(refusal) | Refused(refusal) => *refusal != Refusal::Duplicate,
            Tls(_) | Nameless | Impostor(_) | Version(_) | Ahead(_) => true,
            HugeFrame(_) | SmallBulk(_) | BadGreeting | BadMessage(_) => true,
        }
    }
}
