//! The vocabulary that all of Baton's processes share: ids, limits, the records of a volume's
//! log, the state that they build, and the messages that carry them.

pub mod admin;
mod blocks;
mod buffer;
mod copy;
pub mod gateway;
pub mod health;
mod hold;
mod identity;
mod ids;
mod labels;
pub mod limits;
mod membership;
mod message;
mod ownership;
pub mod peer;
pub mod planted;
mod record;
mod remnant;
mod request;
pub mod room;
pub mod roster;
mod snapshots;
mod state;
mod time;
mod trims;
pub mod v18;
mod version;

pub use blocks::*;
pub use buffer::*;
pub use copy::*;
pub use hold::*;
pub use identity::*;
pub use ids::*;
pub use labels::*;
pub use membership::*;
pub use message::*;
pub use ownership::*;
pub use record::*;
pub use remnant::*;
pub use request::*;
pub use snapshots::*;
pub use state::*;
pub use time::*;
pub use v18::Salvaged;
pub use version::*;
