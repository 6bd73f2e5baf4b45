//! How much more the store can take, and how fast.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::peer::Health;

/// How much more the store can take, and how fast. Admission and heartbeats ask.
pub trait Capacity {
    fn health(&self, now: Time) -> Health;
    fn drive_sample(&self, now: Time) -> DriveSample;
    /// While it doesn't, writes must wait. That is no lack of space: write-back will catch up.
    fn takes_writes(&self) -> bool;
    /// Whether it could take that many writes at once, with that many blocks in all. It has room for
    /// one whenever it takes writes.
    fn has_room_for(&self, writes: u64, blocks: u64) -> bool;
    fn usage(&self) -> Usage;
}

/// How a shard's drives are keeping up.
#[derive(Clone, Copy, Debug, Default)]
pub struct DriveSample {
    /// As in [`Health`].
    pub flush: Duration,
    /// How long the oldest unfinished read has taken.
    pub oldest_read: Duration,
    /// These three are totals since the store was opened.
    pub reads: u64,
    pub read_time: Duration,
    pub moved_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The shard's equal part of what its node holds, and can hold.
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    /// Likewise, as in [`RoomReport`](baton_proto::room::RoomReport).
    pub reserved_bytes: u64,
    pub headroom_bytes: u64,
    /// Changes held in memory until the disk takes them. The shard pushes back on this.
    pub backlog_bytes: usize,
    /// A drive has had one of its operations for over a second.
    pub waits_for_drive: bool,
    /// A drive has long failed its writes, or fails every read. It waits to recover or to be written off.
    pub has_lapsed_drive: bool,
}
