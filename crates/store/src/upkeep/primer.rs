//! Priming: writing zeros over new segments, so that they are ready before anyone waits for them.
//!
//! A bulk write leaves the ring full of data that stays where it is. The small writes that follow
//! would need a whole lap of new space, where a commit is slowest, and just when the burst has
//! filled the device's cache. So the bulk write pays for that lap in advance, while the store is
//! growing and no one else is writing.

use std::time::Duration;

use baton_proto::limits::IO_BLOCKS_MAX;

use super::Turn;
use super::pace::ARREARS_AT_EASE;
use crate::change::Change;
use crate::disk::{Buffer, Disk, Operation};
use crate::io::Purpose;
use crate::layout::{Segment, bytes};
use crate::store::LogStore;

/// The blocks that each block of a bulk write pays for: one to replace it, and one to get ahead.
const PACE: u64 = 2;
/// What may be saved up while a segment is being primed.
const CREDIT_SEGMENTS_MAX: u64 = 4;
/// A disk that is slower than this has no time to spare, even if only bulk writers wait for it.
const FLUSH_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Primer {
    credit_blocks: u64,
    is_writing: bool,
}

impl Primer {
    /// Any lesser write may have someone waiting for it, who must not wait behind zeros.
    pub fn note_write(&mut self, blocks: u64) {
        let is_bulk = blocks == IO_BLOCKS_MAX;
        self.credit_blocks = if is_bulk { self.credit_blocks + PACE * blocks } else { 0 };
    }
}

impl<D: Disk> LogStore<D> {
    pub(super) fn prime(&mut self, turn: Turn) {
        let blocks = self.segment_blocks();
        let this = &mut self.upkeep.primer;
        this.credit_blocks = this.credit_blocks.min(CREDIT_SEGMENTS_MAX * blocks);
        if this.credit_blocks < blocks || this.is_writing || !self.wants_priming(turn) {
            return;
        }
        self.upkeep.primer.credit_blocks -= blocks;
        self.upkeep.primer.is_writing = true;
        let segment = self.tables.segments.take_hollow();
        let offset = bytes(self.superblock.geometry.start(segment));
        let buffer = Buffer::zeroed(bytes(blocks) as usize);
        self.io.start(Purpose::Prime(segment), Operation::Write { offset, buffer, durable: true });
    }

    /// Enough for the cleaner to have its reserve at the end of the lap. But it never doubles the
    /// store, nor costs it room.
    fn wants_priming(&self, turn: Turn) -> bool {
        let segments = &self.tables.segments;
        let lap = self.ring_segments() + ARREARS_AT_EASE + self.config.ready_segments;
        segments.ready() < lap.min(segments.occupied())
            && segments.allocated() < self.goal().min(self.affordable())
            && self.committer.flush_time(turn.now) < FLUSH_MAX
    }

    pub(crate) fn finish_priming(&mut self, segment: Segment, ok: bool) {
        self.upkeep.primer.is_writing = false;
        if ok {
            // Or a restart would forget that it takes space, and never give that back.
            self.record(Change::Free(segment), None);
            self.stats.primed_segments += 1;
        }
        self.tables.segments.give_back(segment, ok);
    }
}
