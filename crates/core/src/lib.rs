//! Baton's protocol, with no I/O, clock or unseeded randomness. Events and the time go in
//! (`handle_*`), and actions come out (`poll_*`). The node, the host agent and the simulator all
//! drive this same code.

pub mod agent;
mod flow;
mod health;
mod replication;
pub mod shard;
pub mod store;
