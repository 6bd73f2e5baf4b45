//! The controller: the catalog, migrations and the HTTP API.
//!
//! ```text
//!  http ──▶ calls, snapshots ──┬──▶ catalog     what should be, and what has been begun
//!             ▲                ├──▶ members     volumes' targets, shards and hosts
//!  upkeep ────┘                └──▶ keys        the authority, renewals and invitations
//!
//!  recovery: keeps all of these from a catalog that is empty or old, and rebuilds it
//! ```
//!
//! No I/O, failover or switch waits for anything here.

mod calls;
mod catalog;
mod config;
mod controller;
mod deletions;
mod failure;
mod http;
mod intent;
mod keys;
mod members;
mod metrics;
mod paging;
mod process;
mod recovery;
mod remnants;
#[cfg(test)]
mod rig;
mod room;
mod snapshots;
mod tls;
mod upkeep;

pub use config::*;
pub use process::{Error, check, run};
