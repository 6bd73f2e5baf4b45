//! Nodes and hosts: the connections to them, who they are, and what they report.

mod fleet;
mod history;
mod joins;
mod latency;
mod links;
mod marks;
mod roster;
mod targets;
mod write_offs;

pub use fleet::Fleet;
pub use latency::Waits;
pub use links::{Links, Notice};
pub use marks::Marks;
pub use roster::Roster;
pub use targets::{Described, Targets};
pub use write_offs::{Wanted, WriteOffs};
