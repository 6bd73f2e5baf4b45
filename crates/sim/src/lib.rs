//! A whole cluster in one thread: the real shards, stores and agents, on a simulated network, disks
//! and clocks. All chance comes from one seed, so any run can be replayed exactly.
//!
//! ```text
//!  swarm, or a scenario ──faults──▶ World ─┬─ nodes:  Shards + stores ── drives
//!                                          ├─ hosts:  Agent ── guests ──▶ check::History
//!                                          ├─ controller: scripts + baton-plan
//!                                          └─ network ──────────────────▶ check::Wiretap
//! ```
//!
//! A run checks safety as it goes. Then [`World::finish`] heals everything and demands progress.

pub mod check;
mod clock;
mod controller;
mod dice;
mod disk;
mod fleet;
mod guest;
mod host;
mod hypervisor;
mod layout;
pub mod membership;
mod network;
mod node;
mod recorder;
pub mod swarm;
mod trace;
mod traffic;
mod window;
mod work;
mod world;

pub use controller::{End, Plan, Upkeep};
pub use dice::{Dice, ms, us};
pub use disk::{Ailments, Image, Model, SimDisk, SimQueue};
pub use fleet::Fleet;
pub use guest::{Load, VOLUME_BLOCKS, Verb};
pub use hypervisor::Source;
pub use layout::Layout;
pub use network::{Pid, Sockets};
pub use node::{Bay, Drives, Machine, SimStore};
pub use trace::Trace;
pub use traffic::{Kind, Traffic};
pub use work::Work;
pub use world::{Backup, Fault, PARKED_MAX, Shape, World, shard_of};
