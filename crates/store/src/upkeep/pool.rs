//! The free segments: when a freed one may be reused, and giving surplus ones back.
//!
//! A durable write into space that the file system has yet to allocate is slower than one into
//! space that was written before. So freed segments are kept, and the journal has first call on them.

use std::time::Duration;

use baton_core::store::Store;
use baton_proto::Position;

use super::victim::Age;
use super::{Pause, Turn};
use crate::change::Change;
use crate::disk::{Disk, Operation};
use crate::io::Purpose;
use crate::layout::{Segment, bytes};
use crate::store::LogStore;

/// Beyond the cleaner's goal, a busy store keeps this many before it gives any back.
const SPARE_SEGMENTS: u64 = 8;
const RETIRING_MAX: u64 = 3;
const DISCARD_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Pool {
    /// Freed segments. Each waits for that to be durable, and for any read of it to end.
    retiring: Vec<(Segment, Age, Position)>,
    paused: Pause,
}

impl Pool {
    pub fn retiring(&self) -> u64 {
        self.retiring.len() as u64
    }

    /// The cleaner takes space before it gives any back, so it must not run far ahead of the
    /// commits that make its gains usable.
    pub fn awaits_commit(&self) -> bool {
        self.retiring() >= RETIRING_MAX
    }

    pub fn retire(&mut self, segment: Segment, age: Age, freed: Position) {
        self.retiring.push((segment, age, freed));
    }
}

impl<D: Disk> LogStore<D> {
    pub(super) fn tend_pool(&mut self, turn: Turn) {
        let (flushed, pool) = (self.flushed(), &mut self.upkeep.pool);
        let geometry = self.superblock.geometry;
        let unneeded = |(segment, _, freed): &mut (Segment, Age, Position)| {
            *freed <= flushed
                && !self.io.is_reading(geometry.start(*segment)..geometry.end(*segment))
        };
        for (segment, age, _) in pool.retiring.extract_if(.., unneeded) {
            match age {
                Age::Young => self.tables.segments.recycle(segment),
                Age::Old => self.tables.segments.give_back(segment, true),
            }
        }
        self.allocate_tails();
        match self.upkeep.pool.paused {
            Pause::UnderWay => {}
            Pause::Until(time) if turn.now < time => self.upkeep.wake_by(time),
            _ if self.has_surplus() => self.discard(),
            // Its space can become a stand-in, and nothing else gets a hollow head written.
            _ if self.io.disk.has_run_out() && self.tables.segments.ready() > 0 => self.discard(),
            _ => {}
        }
    }

    pub(super) fn take_cold_segment(&mut self) -> Segment {
        let roomy = self.tables.segments.allocated() < self.ceiling();
        self.tables.segments.take_leaving(if roomy { self.config.ready_segments } else { 0 })
    }

    /// So that a segment can be used again to its end, even if the device has filled up by then.
    /// It waits for the journal to have left the segment, whose file it locks.
    fn allocate_tails(&mut self) {
        while self.flushed() >= self.journal.head().first
            && let Some(tail) = self.tables.segments.tails.pop()
        {
            let (offset, bytes) = (bytes(tail.start), bytes(tail.end - tail.start));
            self.io.start(Purpose::Tail, Operation::Allocate { offset, bytes });
        }
    }

    fn has_surplus(&self) -> bool {
        let segments = &self.tables.segments;
        let (spare, ready) = if self.upkeep.room.idle {
            (0, 0)
        } else {
            (SPARE_SEGMENTS, self.config.ready_segments)
        };
        segments.ready() > ready
            && segments.allocated() > self.goal() + spare
            && self.may_give_back()
    }

    fn discard(&mut self) {
        let segment = self.tables.segments.take_surplus().expect("there is a surplus");
        let offset = bytes(self.superblock.geometry.start(segment));
        let discard = Operation::Discard { offset, bytes: bytes(self.segment_blocks()) };
        self.io.start(Purpose::Discard(segment), discard);
        self.upkeep.pool.paused = Pause::UnderWay;
    }

    /// A device that cannot discard is not asked again for the same segment.
    pub(crate) fn finish_discard(&mut self, segment: Segment) {
        self.record(Change::Discarded(segment), None);
        self.tables.segments.give_back(segment, false);
        self.upkeep.pool.paused = Pause::Until(self.upkeep.last_turn + DISCARD_INTERVAL);
    }
}
