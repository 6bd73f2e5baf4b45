//! Framed, authenticated connections that look after themselves.
//!
//! An [`Endpoint`] is all of one thread's connections. Each carries [`Message`]s in frames, inside
//! TLS 1.3, between two members that hold [`Credentials`] from the same [`Authority`].
//!
//! [`Message`]: baton_proto::Message

mod authority;
mod clock;
mod connection;
mod credentials;
mod dial;
mod directory;
mod endpoint;
mod fault;
mod frame;
mod gateways;
mod greeting;
mod socket;
mod tls;

pub use authority::Authority;
pub use clock::{NEVER, entropy, now, until};
pub use credentials::{ClusterId, Credentials, PkiError};
pub use directory::Directory;
pub use endpoint::{Endpoint, Event, FIRST_TOKEN, Place, Stats};

#[cfg(test)]
mod tests;
