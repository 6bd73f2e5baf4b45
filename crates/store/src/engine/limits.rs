//! How long a shard's logs may grow, given its data and its share of the node's spare space.

use crate::Config;
use crate::index::Tally;
use crate::layout::{Geometry, blocks};
use crate::space::{EMERGENCY_SLABS_MIN, LOG_FLOOR_SLABS};

/// The slabs that writes leave for write-back's own records, which free the rest.
const RESERVE_SLABS: u64 = 3;
/// A large store's log holds one part in this many of its data.
const DATA_PER_LOG: u64 = 400;
/// A log is this many times shorter in front of a cold log that could hold all of the data, since
/// its survivors then cost little to move.
const SHORTENING: u64 = 4;
/// The cold log is kept this many times as long as the blocks that it has to hold, so its oldest
/// segment is mostly dead.
const COLD_SLACK: u64 = 2;

/// A long log is a busy one. It has one more slab in stock for this many of its own, up to a limit.
const SLABS_PER_CUSHION: u64 = 2;
const CUSHION_SLABS_MAX: u64 = 6;

/// How far the index's estimate of its image was from the last one written, in blocks.
#[derive(Clone, Copy, Default)]
pub struct ImageSize {
    estimate: u64,
    excess: u64,
}

impl ImageSize {
    pub fn new(estimate: u64, written_bytes: u64) -> Self {
        Self { estimate, excess: blocks(written_bytes).saturating_sub(estimate) }
    }

    /// What an image with this estimate would take. The excess shrinks with the index.
    pub fn correct(self, estimate: u64) -> u64 {
        estimate + self.excess * (estimate.min(self.estimate) + 1) / (self.estimate + 1)
    }
}

/// What the pool keeps for an emergency checkpoint, with room for the estimate to be low.
pub fn emergency_slabs(image_blocks: u64, geometry: Geometry) -> u64 {
    EMERGENCY_SLABS_MIN + 2 * image_blocks / geometry.slab_blocks
}

#[derive(Clone, Copy, Default)]
pub struct LogLimits {
    /// How many of the log's segments may hold blocks before write-back begins.
    pub target: u64,
    /// How many slabs the log goes round while write-back keeps up.
    pub lap: u64,
    /// How many slabs the log may take before writes wait for write-back.
    pub slabs_max: u64,
    /// How many segments the cold log may have before its oldest is emptied.
    pub cold_target: u64,
    /// Whether the cold log could hold every block that is not at home. Only then does it take more.
    pub has_cold_room: bool,
}

impl LogLimits {
    /// See [`Demand::cushion_slabs`](crate::space::Demand::cushion_slabs). From its target on, that is
    /// under way, unless its segments are being adopted.
    pub fn cushion_slabs(self, segments: u64, adopted: u64) -> u64 {
        let wanted = (segments / SLABS_PER_CUSHION).saturating_sub(1).min(CUSHION_SLABS_MAX);
        wanted.min(self.target.saturating_sub(segments) + adopted)
    }

    /// `floor` is the slabs that the pool keeps for this log, and `share` the most that it may take.
    pub fn new(config: &Config, geometry: Geometry, tally: Tally, floor: u64, share: u64) -> Self {
        let (slab_blocks, data) = (geometry.slab_blocks, tally.data_blocks);
        // It leaves half of the spare space, so it shrinks well before the data needs that.
        let cold_room = blocks(config.cold_log_bytes)
            .min((share * slab_blocks / 2).saturating_sub(blocks(config.log_bytes)));
        let shortening = if COLD_SLACK * data <= cold_room { SHORTENING } else { 1 };
        // A log much longer than the data would hold little but blocks that have been overwritten.
        let wanted = (blocks(config.log_bytes) / shortening).min(data).max(data / DATA_PER_LOG);
        // One that is as long as the data leaves too few survivors to be worth a cold log.
        let cold_room = if wanted < data { cold_room } else { 0 };
        // Write-back could only log these again. Each may have a header to itself.
        let wanted = wanted / slab_blocks + 2 * tally.unapplied / slab_blocks;
        let target = wanted.min(share * 3 / 4).max(floor - LOG_FLOOR_SLABS + 2);
        let slabs_max = (2 * target + LOG_FLOOR_SLABS).min(share).max(floor - RESERVE_SLABS + 1);

        // Its last segment may be all but empty.
        let to_hold = |blocks: u64| (COLD_SLACK * blocks).div_ceil(slab_blocks) + 1;
        // Adopted segments bring their dead blocks along. Those of a few busy blocks are all dead.
        let cold_target = to_hold(data.min(COLD_SLACK * tally.logged))
            .min(cold_room / slab_blocks)
            .min(share.saturating_sub(slabs_max) / 2);
        let has_cold_room = to_hold(tally.logged) <= cold_target;
        Self {
            target,
            lap: (target + target / 4).min(slabs_max),
            slabs_max,
            cold_target,
            has_cold_room,
        }
    }
}
