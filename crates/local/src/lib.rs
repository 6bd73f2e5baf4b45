//! A whole cluster on one machine, for `baton up`, the benchmark and the tests.
//!
//! [`Cluster::start`] lays a folder out like this, or finds it so, and starts every process:
//!
//! ```text
//! cluster.json       the running processes, written once all are ready
//! layout.json        the shape and the addresses, fixed for the folder's life
//! authority/         the first authority, which signed the members' first certificates
//! credentials/n1/    ca.pem, cert.pem, key.pem
//! config/n1.toml
//! logs/n1.log
//! n1/                what is on the node's disk, and nothing else
//! ```

mod cluster;
mod config;
mod error;
pub mod http;
mod layout;
mod manifest;
mod process;
mod subnet;
mod usage;

pub use baton_proto::Role;
pub use cluster::Cluster;
pub use error::Error;
pub use layout::Shape;
pub use manifest::{Entry, Manifest};
pub use process::{Process, Program, die_with_launcher};
pub use rustix::process::Signal;
pub use usage::Usage;
