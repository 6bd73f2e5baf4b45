//! The free segments: when a freed one may be reused, writing new ones ahead with zeros, and
//! giving surplus ones back.
//!
//! A durable write into space that the file system has yet to allocate costs it a commit of its
//! own, and takes several times as long. Zeros cost as much bandwidth as data, though. So the room
//! that the cleaner will want is stocked as the live data grows, at the expense of whoever is
//! filling the store, and not later in the way of every overwrite.

use std::time::Duration;

use baton_core::store::Store;
use baton_proto::{Position, Time};

use super::{Credit, Pause, Turn};
use crate::disk::{Buffer, Disk, Operation};
use crate::io::Purpose;
use crate::layout::{Location, Segment, blocks, bytes};
use crate::store::LogStore;

/// How many written segments to have ready.
const READY_SEGMENTS: u64 = 2;
/// Beyond the cleaner's goal, a busy store keeps this many before it gives any back.
const SPARE_SEGMENTS: u64 = 8;
const RETIRING_MAX: u64 = 3;
/// The zeros in one write: beside small commits, and beside bulk ones.
const ZEROING_PIECE_BLOCKS: u64 = 32;
const BULK_PIECE_BLOCKS: u64 = 4096;
/// Blocks zeroed for each one committed: while there is no hurry, and to stay ahead of the journal.
const STOCKING_PACE: f64 = 0.15;
const ZEROING_PACE_MAX: f64 = 1.5;
/// Writes that average more than this are bulk, and need the bandwidth more than the latency. The
/// size of commits won't tell: those also grow when the disk is overloaded.
const BULK_WRITE_BLOCKS: f64 = 32.0;
/// A store that has written less than this may never need another segment.
const ZEROING_AFTER_BLOCKS: u64 = 256;
const DISCARD_INTERVAL: Duration = Duration::from_millis(50);
const FAILURE_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pool {
    /// Freed segments. Each waits for that to be durable, and for any read of it to end.
    retiring: Vec<(Segment, Position)>,
    /// The segment that is being zeroed, and its next block.
    zeroing: Option<(Segment, Location)>,
    zeros: Option<Buffer>,
    credit: Credit,
    paused: Pause,
    /// A moving average of the blocks in a write.
    write_blocks: f64,
}

impl Pool {
    fn is_bulk(&self) -> bool {
        self.write_blocks >= BULK_WRITE_BLOCKS
    }

    pub fn note_write(&mut self, blocks: u64) {
        self.write_blocks += (blocks as f64 - self.write_blocks) / 32.0;
    }

    pub fn retiring(&self) -> u64 {
        self.retiring.len() as u64
    }

    /// The cleaner takes space before it gives any back, so it must not run far ahead of the
    /// commits that make its gains usable.
    pub fn awaits_commit(&self) -> bool {
        self.retiring() >= RETIRING_MAX
    }

    pub fn retire(&mut self, segment: Segment, freed: Position) {
        self.retiring.push((segment, freed));
    }
}

impl<D: Disk> LogStore<D> {
    pub(super) fn tend_pool(&mut self, turn: Turn) {
        let (flushed, pace, lack) = (self.flushed(), self.zeroing_pace(), self.stock_lacking());
        let pool = &mut self.upkeep.pool;
        self.tables.segments.spares_ready = pool.is_bulk() && lack > 0;
        let geometry = self.superblock.geometry;
        let unneeded = |(segment, freed): &mut (Segment, Position)| {
            *freed <= flushed
                && !self.io.is_reading(geometry.start(*segment)..geometry.end(*segment))
        };
        for (segment, _) in pool.retiring.extract_if(.., unneeded) {
            self.tables.segments.give_back(segment, true);
        }
        pool.credit.earn(turn.written * pace);
        match self.upkeep.pool.paused {
            Pause::UnderWay => {}
            Pause::Until(time) if turn.now < time => self.upkeep.wake_by(time),
            _ if self.has_surplus() => self.discard(),
            _ => self.zero_ahead(),
        }
    }

    fn zeroing_pace(&self) -> f64 {
        let (pool, lack) = (&self.upkeep.pool, self.stock_lacking());
        let lack = lack + u64::from(pool.zeroing.is_some());
        match pool.is_bulk() {
            true if lack > 0 => ZEROING_PACE_MAX,
            true => 0.0,
            false if self.tables.segments.ready() < READY_SEGMENTS => ZEROING_PACE_MAX,
            false if lack > 0 => STOCKING_PACE,
            false => 0.0,
        }
    }

    fn has_surplus(&self) -> bool {
        let segments = &self.tables.segments;
        let (spare, ready) =
            if self.upkeep.room.idle { (0, 0) } else { (SPARE_SEGMENTS, READY_SEGMENTS) };
        segments.ready() > ready && segments.allocated() > self.goal() + spare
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
        self.tables.segments.give_back(segment, false);
        self.upkeep.pool.paused = Pause::Until(self.upkeep.last_turn + DISCARD_INTERVAL);
    }

    fn zero_ahead(&mut self) {
        let (geometry, ceiling) = (self.superblock.geometry, self.ceiling());
        let lack = self.stock_lacking();
        let (segments, pool) = (&mut self.tables.segments, &mut self.upkeep.pool);
        if pool.zeroing.is_none()
            && (lack > 0 || (segments.ready() < READY_SEGMENTS && !pool.is_bulk()))
            && segments.allocated() < ceiling
            && self.stats.appended_blocks >= ZEROING_AFTER_BLOCKS
        {
            let segment = segments.take_hollow();
            pool.zeroing = Some((segment, geometry.start(segment)));
        }
        let Some((segment, at)) = pool.zeroing.filter(|_| pool.credit.is_left()) else { return };
        let piece = if pool.is_bulk() { BULK_PIECE_BLOCKS } else { ZEROING_PIECE_BLOCKS };
        let piece = piece.min(geometry.end(segment) - at);
        let kept = pool.zeros.take().filter(|zeros| zeros.len() as u64 == bytes(piece));
        let buffer = kept.unwrap_or_else(|| Buffer::zeroed(bytes(piece) as usize));
        // The last piece has the file system commit what it has allocated.
        let durable = at + piece == geometry.end(segment);
        self.io.start(Purpose::Zeroing, Operation::Write { offset: bytes(at), buffer, durable });
        pool.credit.spend(piece as f64);
        pool.paused = Pause::UnderWay;
    }

    pub(crate) fn finish_zeroing(&mut self, write: Operation, ok: bool, now: Time) {
        let pool = &mut self.upkeep.pool;
        pool.zeros = write.into_buffer();
        pool.paused = if ok { Pause::No } else { Pause::Until(now + FAILURE_PAUSE) };
        let (segment, at) = pool.zeroing.take().expect("zeros are written to a segment");
        let piece = pool.zeros.as_ref().map_or(0, |zeros| blocks(zeros.len() as u64));
        let next = at + piece;
        self.stats.zeroed_blocks += piece;
        if ok && next < self.superblock.geometry.end(segment) {
            pool.zeroing = Some((segment, next));
        } else {
            self.tables.segments.give_back(segment, ok);
        }
    }
}
