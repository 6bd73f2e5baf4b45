//! The pool: a node's drives, and the space on them that all of its shards draw on.
//!
//! It is the one thing that shards share. They take its lock to get or return space, and a few
//! times a second to say what they need. Nothing waits for a drive while it is held.

mod allocator;
mod discards;
mod emptying;
mod footprint;
mod label;
mod lease;
mod ledger;
mod pool;
mod roster;
mod round_robin;
mod row_price;

pub use footprint::Footprint;
pub use label::{DriveLabel, look_again};
pub use lease::{DriveView, Lease};
pub use ledger::{
    ADMISSION_SLABS, Claim, Demand, DriveState, EMERGENCY_SLABS_MIN, LOG_FLOOR_SLABS,
};
pub use pool::{DriveSpec, DriveStatus, Pool, PoolError, PoolStatus};
pub use roster::{BadRoster, Roster};
pub use row_price::RowPrice;
