//! The controller: the catalog, migrations and the HTTP API.
//!
//! ```text
//!  http, upkeep, reception      who asks: a caller, a timer, or a member that joins or reports
//!     ▼
//!  status, salvage, volumes, attachments, snapshots, nodes, certificates      what is done
//!     ▼
//!  copies, remnants, deletions, hosts, room, numbers      steps that those share
//!     ▼
//!  recovery, keys, members, catalog      what is known, and the way to the members
//! ```
//!
//! Each is made of [parts](part), which hold only what they use. [`controller`] makes them all. They do
//! the I/O, and leave decisions to `baton_plan`.
//!
//! No I/O, failover or switch waits for anything here.

mod attachments;
mod backups;
mod catalog;
mod certificates;
mod config;
mod controller;
mod copies;
mod deletions;
mod failure;
mod hosts;
mod http;
mod intent;
mod keys;
mod members;
mod metrics;
mod nodes;
mod numbers;
mod paging;
mod part;
mod problems;
mod process;
mod reception;
mod recovery;
mod remnants;
mod repeat;
#[cfg(test)]
mod rig;
mod room;
mod salvage;
mod settings;
mod snapshots;
mod status;
mod tls;
mod upkeep;
mod usage;
mod volumes;
mod waiting;

pub use config::*;
pub use process::{Error, check, run};
