//! Nodes and hosts: the way to them, who they are, and what they report.
//!
//! ```text
//!  sockets ─▶ links ─▶ switchboard ─▶ (reception) ─┬─▶ registrar ─▶ roster ─▶ publisher
//!               ▲                                  └─▶ fleet, marks, latency, versions
//!  calls ─▶ targets        peers: finds the other controllers
//! ```

mod allowlist;
pub mod enrolments;
mod fleet;
mod latency;
mod links;
mod marks;
mod muster;
mod paused_guests;
mod peers;
mod publisher;
mod registrar;
pub mod roster;
mod screening;
mod switchboard;
mod tally;
mod targets;
mod v18;
mod versions;
mod write_offs;

pub use fleet::{Fleet, Sighting};
pub use latency::{STALL, Waits, percentiles};
pub use links::{HUNG_TIMEOUT, Links};
pub use marks::Marks;
pub use muster::{Mustered, muster};
pub use paused_guests::PausedGuests;
pub use peers::Peers;
pub use registrar::Registrar;
pub use roster::{Roster, SAVING_TIME};
pub use switchboard::{Machine, Notice};
pub use tally::{Reports, Tally};
pub use targets::{Described, Targets};
pub use versions::{Members, VersionError, Versions, name_some};
pub use write_offs::{Wanted, WriteOffs};
