//! The VM's end of an export: a small NBD client for tests and scripted fleets. The agent also
//! uses it for the handshake of a connection that it gives to the kernel, and backups copy with [`Bulk`].
//!
//! It shares no code with the host agent's server, so that a mistake in one shows against the
//! other. Unlike libnbd and QEMU it sends whatever it is told to, and never reconnects or retries.

mod bulk;
mod client;
pub mod wire;

use std::io;

pub use bulk::{Bulk, Map};
pub use client::{Client, Uri};

/// An error number in a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Errno(pub u32);

impl Errno {
    /// The write came from an earlier owner.
    pub const PERM: Self = Self(1);
    pub const IO: Self = Self(5);
    pub const INVAL: Self = Self(22);
    pub const NOSPC: Self = Self(28);
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0:?} is not of the form nbd+unix:///EXPORT?socket=PATH")]
    Uri(String),
    #[error("the server refused the export (reply {0:#x})")]
    Export(u32),
    #[error("the server answered with error {}", .0.0)]
    Refused(Errno),
    #[error("the connection is closed, or nothing listens there")]
    Closed,
    #[error("the server broke the protocol: {0}")]
    Protocol(&'static str),
    #[error(transparent)]
    Io(io::Error),
}

impl Error {
    /// Whether this is one of the two ways in which an earlier owner is turned away.
    pub fn is_fenced(&self) -> bool {
        matches!(self, Self::Refused(Errno::PERM) | Self::Closed)
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::*;
        match error.kind() {
            UnexpectedEof | BrokenPipe | ConnectionReset | ConnectionRefused | NotFound => {
                Self::Closed
            }
            _ => Self::Io(error),
        }
    }
}
