//! Two walks over every extent. The scrub reads the data, slowly, to find damage before a second
//! copy has it too. The recount reads only the pages, to learn what is live in each segment once
//! those counts have drifted.

use std::time::Duration;

use baton_proto::{Extent, Time};

use super::{Credit, STEP, Turn};
use crate::disk::Disk;
use crate::jobs::{Block, Permit, Task};
use crate::layout::{ExtentKey, blocks, bytes};
use crate::map::{Map, View};
use crate::store::LogStore;

const ROUND_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
const PIECE_BLOCKS: usize = 8;
const RECOUNT_EXTENTS_PER_MS: f64 = 4.0;
/// With room to spare, counts may be off by one part in this many.
const DRIFT_TOLERANCE: u64 = 16;

pub struct Scrub {
    /// Whether a recount is under way. One is due after a restart.
    recounting: bool,
    credit: Credit,
    counting: Permit,
    /// The next block to check, and when.
    cursor: (ExtentKey, u8),
    check_at: Time,
    checking: Permit,
}

impl Default for Scrub {
    fn default() -> Self {
        let (credit, counting, cursor, check_at, checking) = Default::default();
        Self { recounting: true, credit, counting, cursor, check_at, checking }
    }
}

fn first_extent(map: &Map, from: Extent) -> Option<Extent> {
    map.rows(from..).next().map(|(extent, _)| extent)
}

impl<D: Disk> LogStore<D> {
    pub(super) fn scrub(&mut self, turn: Turn) {
        if !self.upkeep.scrub.recounting && self.has_drifted() {
            self.tables.segments.start_recount();
            self.upkeep.scrub.recounting = true;
        }
        if self.upkeep.scrub.recounting {
            self.recount(turn);
            self.upkeep.wake_by(turn.now + STEP);
        }
        if self.upkeep.scrub.checking.lent() == 0 && turn.now >= self.upkeep.scrub.check_at {
            self.check_next(turn.now);
        }
        self.upkeep.wake_by(self.upkeep.scrub.check_at.max(turn.now + STEP));
    }

    fn has_drifted(&self) -> bool {
        let drift = self.tables.segments.drift;
        let crowded = || self.upkeep.cleaner.is_starved() || self.goal() == self.ceiling();
        drift >= self.segment_blocks() / 2
            && (drift >= self.tables.size.total() / DRIFT_TOLERANCE || crowded())
    }

    fn recount(&mut self, turn: Turn) {
        self.upkeep
            .scrub
            .credit
            .earn(turn.elapsed_ms * RECOUNT_EXTENTS_PER_MS + turn.written / 64.0);
        for _ in 0..turn.width {
            let this = &mut self.upkeep.scrub;
            if !this.credit.is_left() || this.counting.lent() > 0 {
                return;
            }
            let Some(key) = self.tables.next_extent(self.tables.segments.recounted, first_extent)
            else {
                self.tables.segments.finish_recount();
                (this.recounting, this.credit) = (false, Credit::default());
                return self.upkeep.cleaner.look_again();
            };
            let task = Task::Count(this.counting.clone());
            self.start(key, task);
        }
    }

    /// Counts an extent, unless a new one has come to lie before it. Without its page it has
    /// nothing.
    pub(crate) fn count(&mut self, key: ExtentKey) {
        if self.tables.next_extent(self.tables.segments.recounted, first_extent) == Some(key) {
            let view = self.tables.view(key);
            let data = view.iter().flat_map(View::slots).filter_map(|(_, slot)| slot.pointer());
            let live: Vec<_> = data.chain(self.tables.page_of(key)).collect();
            self.tables.segments.recount(key, live.iter().map(|pointer| pointer.location));
            self.upkeep.scrub.credit.spend(1.0);
        }
    }

    fn check_next(&mut self, now: Time) {
        let this = &mut self.upkeep.scrub;
        let (from, block) = this.cursor;
        let Some(key) = self.tables.next_extent(from, first_extent) else {
            (this.cursor, this.check_at) = (Default::default(), now + self.config.scrub_rest);
            return;
        };
        let in_time = bytes(self.tables.size.total()) / ROUND_MAX.as_secs();
        let blocks_per_s = blocks(self.config.scrub_bytes_per_s.max(in_time)).max(1);
        this.check_at = now + Duration::from_micros(1_000_000 * PIECE_BLOCKS as u64 / blocks_per_s);
        this.cursor = ((key.0, key.1 + 1), 0);
        let task = Task::Check(this.checking.clone(), if key == from { block } else { 0 });
        self.start(key, task);
    }

    /// Checks some blocks of an extent whose page is loaded.
    pub(crate) fn check(&mut self, key: ExtentKey, permit: Permit, from: u8) {
        let view = self.loaded(key);
        let slots = view.slots().skip(from.into()).filter(|(_, slot)| slot.pointer().is_some());
        let mut blocks: Vec<_> = slots.take(PIECE_BLOCKS + 1).map(Block::new).collect();
        if let Some(next) = blocks.drain(PIECE_BLOCKS.min(blocks.len())..).next() {
            self.upkeep.scrub.cursor = (key, next.number);
        }
        self.stats.scrubbed_blocks += blocks.len() as u64;
        self.fetch(key, Task::Finish(permit), blocks);
    }
}
