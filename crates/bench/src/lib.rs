//! `baton bench`: a fleet of scripted VMs on a real cluster, the faults that befall it, and a check
//! of every answer.
//!
//! ```text
//!  coordinator (`run`) ── HTTP API, signals, nftables ──▶ the cluster
//!        │ `protocol`                                          ▲
//!        ▼                                                     │ NBD
//!  workers (`worker`): `traffic` ─▶ `stamp`ed requests ────────┘
//!        └─▶ each VM's `history` ─▶ `check` and `tally` ─▶ `report`
//! ```

mod check;
mod clock;
mod error;
mod history;
mod http;
mod image;
mod protocol;
mod report;
mod run;
mod stamp;
mod tally;
mod traffic;
mod worker;
mod workload;

pub use check::{Promise, Violation};
pub use error::Error;
pub use report::Report;
pub use run::{LocalSite, Options, Site, run};
pub use worker::work;
pub use workload::Workload;
