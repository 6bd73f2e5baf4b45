//! The server's side of NBD, in its fixed newstyle. Bytes go in and out; there are no sockets here.

mod handshake;
mod knock;
mod outbox;
mod transmission;

pub use self::handshake::{ClientOption, Handshake, Offered, Step, decode_option};
pub use self::knock::{KNOCK_BYTES, Knock};
pub use self::outbox::Outbox;
pub use self::transmission::{Command, Errno, REQUEST_BYTES, Request, Terms, decode_request};

/// The stream can't be followed any further, so its connection is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("the client's flags {0:#x} are not those of the fixed newstyle handshake")]
    ClientFlags(u32),
    #[error("a message does not start with its magic number")]
    Magic,
    #[error("a message of {0} bytes is too long")]
    TooLong(u32),
}
