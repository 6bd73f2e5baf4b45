//! What a shard needs of its disk, in one trait for each kind of caller.

mod capacity;
mod fills;
mod logs;
mod missing_blocks;
mod poison;
mod reads;
mod record;
mod room;
mod turns;
mod volumes;

pub use capacity::{Capacity, DriveSample, Usage};
pub use fills::Fills;
pub use logs::{Logs, Vote};
pub use missing_blocks::MissingBlocks;
pub(crate) use poison::Poisonable;
pub use reads::{Incomplete, Reads};
pub use record::ShardRecord;
pub use room::{BaseShare, Room};
pub use turns::{StoreEvent, Ticket, Turns};
pub use volumes::{DELETED_TOMBSTONE, Volumes};

/// Brings every method of a concrete store into scope.
pub mod prelude {
    pub use super::{
        Capacity as _, Fills as _, Logs as _, MissingBlocks as _, Reads as _, Room as _,
        ShardRecord as _, Turns as _, Volumes as _,
    };
}

/// The logs, states and data of one shard's volumes.
///
/// No call blocks, and every change is seen at once by later calls, flushed or not. Changes
/// become durable in the order made: a restart finds the store as it was after some call, no
/// earlier than the last one whose [`Position`] was reported [`flushed`](ShardRecord::flushed). A change
/// that returns a position starts a flush at the next [`submit`](Turns::submit). One that does not
/// may wait for the next flush, or about a second.
///
/// A call that names a volume which the store lacks is a bug, unless it says otherwise.
pub trait Store:
    ShardRecord + Volumes + Logs + Reads + Fills + MissingBlocks + Turns + Capacity + Room
{
}

impl<S> Store for S where
    S: ShardRecord + Volumes + Logs + Reads + Fills + MissingBlocks + Turns + Capacity + Room
{
}
