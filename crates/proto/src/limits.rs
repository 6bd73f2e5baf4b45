//! Every size and timeout that more than one crate must agree on.

use std::time::Duration;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

/// Clients' offsets and lengths are multiples of this.
pub const SECTOR_BYTES: u64 = 512;
/// The unit of checksums and versions. Nodes see only whole blocks; agents read, modify and write the
/// rest.
pub const BLOCK_BYTES: usize = 4 * KIB;
/// The unit of a volume's map, and of repair.
pub const EXTENT_BLOCKS: u64 = 256;
pub const EXTENT_BYTES: usize = EXTENT_BLOCKS as usize * BLOCK_BYTES;
/// 16 TiB, so that the set of a volume's extents always fits in a frame.
pub const VOLUME_BLOCKS_MAX: u64 = 1 << 32;
/// The most paused guests that one host names, or that one controller passes on.
pub const PAUSED_GUESTS_MAX: usize = 1024;

/// The longest read or write. Longer ones are split, so that they hold nothing else up.
pub const IO_BLOCKS_MAX: u64 = 64;
/// The longest range that one request may zero or ask about: 1 GiB.
pub const RANGE_BLOCKS_MAX: u64 = 1024 * EXTENT_BLOCKS;
/// The entries in one append, unless a single one is larger.
pub const APPEND_BYTES_MAX: usize = 256 * KIB;
pub const FRAME_BYTES_MAX: usize = 4 * MIB;
/// A payload's data of this size or more travels apart from its message, and is copied less often.
pub const BULK_BYTES_MIN: usize = 64 * KIB;

pub const REPLICAS: usize = 3;

/// How many former owners are remembered. A former owner may resend a claim or a write that took
/// effect before it was fenced, and must then be told that it did.
pub const FORMER_MAX: usize = 4;

/// How many snapshots a volume may have, with those that are deleted but still pinned.
pub const SNAPSHOTS_MAX: usize = 128;
/// How many exports and unfilled clones a volume's snapshots may have between them.
pub const PINS_MAX: usize = 4096;

/// How often two shards that share a volume exchange heartbeats.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// Without a round trip for this long, the other end counts as lost.
pub const SILENCE: Duration = Duration::from_millis(400);
/// A running shard on a local network answers a new connection within this.
pub const REDIAL_TIME: Duration = Duration::from_millis(15);
/// A break between round trips, or a stall of our own, that makes a link count as new. It is well
/// below [`SILENCE`], so that any glitch long enough to lose a target also resets every link.
pub const HICCUP: Duration = Duration::from_millis(250);
/// A request costs a CPU about as much as this many bytes of data do.
pub const REQUEST_COST_BYTES: usize = 16 * 1024;
/// How often members report to the controllers.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// How often a controller sends heartbeats to its machines, and to the other controllers.
pub const GATEWAY_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// After this long without one, they do without that controller.
pub const GATEWAY_SILENCE: Duration = GATEWAY_HEARTBEAT_INTERVAL.saturating_mul(3);

const _: () = {
    assert!(IO_BLOCKS_MAX <= EXTENT_BLOCKS);
    assert!(2 * APPEND_BYTES_MAX <= FRAME_BYTES_MAX);
    assert!(2 * EXTENT_BYTES <= FRAME_BYTES_MAX);
    assert!((VOLUME_BLOCKS_MAX / EXTENT_BLOCKS / 8) as usize <= FRAME_BYTES_MAX / 2);
    assert!(HICCUP.as_millis() + 2 * HEARTBEAT_INTERVAL.as_millis() < SILENCE.as_millis());
};
