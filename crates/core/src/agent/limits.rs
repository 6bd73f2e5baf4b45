//! The agent's own sizes and timeouts.

use std::time::Duration;

pub use baton_proto::limits::SECTOR_BYTES;
use baton_proto::limits::{BLOCK_BYTES, HEARTBEAT_INTERVAL, IO_BLOCKS_MAX};

use crate::tuning::{LASTING, STALL_MAX, STUCK_AFTER};

const MIB: u64 = 1 << 20;

/// The longest read or write that a client may submit.
pub const IO_BYTES_MAX: u64 = 32 * MIB;

/// What the disks that are being served hold of their clients' requests, give or take one request each.
pub const AGENT_WINDOW_BYTES: u64 = 32 * MIB;
/// The most that one message carries. A longer request is cut into pieces.
pub const PIECE_BYTES: u64 = IO_BLOCKS_MAX * BLOCK_BYTES as u64;
/// What a request takes of a window besides its data, so that it also bounds their number.
pub const REQUEST_BYTES: u64 = BLOCK_BYTES as u64;

/// A disk may have this many requests on their way, however large they are. A VM's queue holds so
/// many requests and not so many bytes, so with fewer, large ones would be the first to break P4.
pub const FLIGHTS_MIN: usize = 4;
/// How many requests a VM is taken to keep waiting on one disk, at most.
pub const VM_QUEUE_DEPTH: usize = 32;
/// The longest that such a queue is made to wait for other disks' sake, however slow they are.
pub const PACED_WAIT_MAX: Duration = STALL_MAX.checked_div(2).expect("two is not zero");
/// Nor does it wait longer than this many times the queue that pings meet on the host's link.
pub const PACED_WAIT_IN_QUEUES: u32 = 16;
/// The longest that a stall is waited out on a slow link, before a detour is taken after all.
pub const DETOUR_WAIT_MAX: Duration = STALL_MAX.saturating_sub(STUCK_AFTER);
/// A VM with a request waiting sends it within this long of there being room, even on a busy host.
pub const REFILL_TIME: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);

/// A read that takes longer is in no queue that sending less would shorten. It waits for the
/// replica that has its block, and the rest of the disk need not.
pub const READ_QUEUES_FOR: Duration = STUCK_AFTER.saturating_add(LASTING);

/// How often a read whose data fails its checksums is tried.
pub const READ_TRIES_MAX: u8 = 3;
/// The shards remembered for a volume: its members, and those heard of while they move.
pub const SHARDS_MAX: usize = 8;
