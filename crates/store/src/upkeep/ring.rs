//! How many of the journal's segments stay young: the size of the ring that it goes round.
//!
//! The longer a segment is left, the less of it survives to be moved. So the ring is large while
//! the disk is at ease.
//!
//! It is also a reserve. A device whose write cache is full takes new space slowly, and space that
//! was just written as fast as ever. So while flushes are long the ring shrinks, and the survivors
//! go into the segments that it gives up. That costs more copying, and no new space at all.

use std::time::Duration;

use super::Turn;
use crate::disk::Disk;
use crate::store::LogStore;

const LONG_FLUSH: Duration = Duration::from_millis(3);
/// For each segment that the journal fills, the ring loses this many while flushes are long,
const SHRINKAGE: f64 = 0.75;
/// and otherwise regains this many.
const REGROWTH: f64 = 0.25;

#[derive(Default)]
pub struct Ring {
    /// By how many segments it is short of its full size.
    given_up: f64,
}

impl Ring {
    pub fn is_shrunk(&self) -> bool {
        self.given_up >= 1.0
    }
}

impl<D: Disk> LogStore<D> {
    pub(super) fn size_ring(&mut self, turn: Turn) {
        let change = match self.committer.flush_time(turn.now) > LONG_FLUSH {
            true if self.upkeep.cleaner.is_working() => SHRINKAGE,
            // Nothing is being moved, as during a bulk write, so nothing would be gained.
            true => 0.0,
            false => -REGROWTH,
        };
        let filled = turn.written / self.segment_blocks() as f64;
        let spare = self.config.ring_spare_segments as f64;
        let this = &mut self.upkeep.ring;
        this.given_up = (this.given_up + change * filled).clamp(0.0, spare);
    }

    /// It always has the segments that replay may need.
    pub(super) fn ring_segments(&self) -> u64 {
        let needed = self.checkpoint_interval().div_ceil(self.segment_blocks());
        needed + self.config.ring_spare_segments - self.upkeep.ring.given_up as u64
    }

    /// The young segments that the ring has no room for.
    pub(super) fn young_excess(&self) -> u64 {
        (self.tables.segments.young.len() as u64).saturating_sub(self.ring_segments())
    }
}
