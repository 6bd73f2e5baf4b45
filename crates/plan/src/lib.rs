//! The controller's decisions: where replicas go, when they and their targets move, and how a
//! migration ends.
//!
//! Nothing here does I/O, reads a clock or draws an unseeded number, and every map is ordered. So
//! the simulator runs the same decisions as the controller, and one seed gives one outcome.

pub mod aside;
mod balance;
pub mod cluster;
pub mod connections;
pub mod domains;
pub mod drain;
pub mod ended;
pub mod handoff;
pub mod headroom;
pub mod moves;
pub mod placement;
pub mod rebuild;
pub mod release;
pub mod room;
pub mod roster;
pub mod salvage;
mod spread;
pub mod witness;
