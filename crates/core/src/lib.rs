//! Baton's protocol, with no I/O, clock or unseeded randomness. Events and the time go in
//! (`handle_*`), and actions come out (`poll_*`). The node, the host agent and the simulator all
//! drive this same code.
//!
//! Each module imports only from the rows below its own:
//!
//! ```text
//!  shard   agent       one core of a node; a host's agent
//!  replication         one volume's Raft group
//!  blocks              fetching what a copy lacks
//!  context             what a shard's replicas share
//!  agenda              what is due, and when
//!  peers   identity    who is in touch; whether the disk is old
//!  absences outlook    how long each peer has been away; whether a full shard could catch up
//!  probes              testing a link on request
//!  health  flow        a verdict from measurements; credit and the fair queue
//!  store  need  tuning what a shard needs of its drives, and a replica of others; budgets and timers
//! ```

mod absences;
mod agenda;
pub mod agent;
mod blocks;
mod context;
mod flow;
mod health;
mod identity;
mod need;
mod outlook;
mod peers;
mod probes;
mod replication;
mod rereads;
pub mod shard;
mod silence;
pub mod store;
pub mod transcript;
mod tuning;
