//! The scrub's round: it reads every block within a week, whatever restarts come between. It also
//! replaces the [short sums](crate::sums) of blocks and pages with long ones.

use std::time::Duration;

use baton_proto::{Time, Version};

use super::order;
use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::Engine;
use crate::fold::Fold;
use crate::index::Change;
use crate::jobs::{Jobs, Permit, Task};
use crate::layout::{ExtentKey, blocks};
use crate::pace::Pace;

/// A day short of the week, for the time that a node is down or a drive is slow.
const ROUND_MAX: Duration = Duration::from_secs(6 * 24 * 3600);
/// So many blocks are read at once, of one row or of several. A row with no data counts as one.
const PIECE_BLOCKS: u64 = 16;
/// How often it records its place. So an idle store whose round is shorter than this writes nothing.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Round {
    /// The next block to check.
    cursor: (ExtentKey, u8),
    pace: Pace,
    checking: Permit,
    /// The rows whose last blocks are being checked, or have just been.
    ending: Vec<ExtentKey>,
    /// The store's count of lengthened sums, as of the rows before those.
    lengthened_sums: u64,
    /// `None` until it has got past the place that is recorded.
    save_at: Option<Time>,
}

impl Round {
    pub fn new(place: ExtentKey) -> Self {
        Self { cursor: (place, 0), ..Self::default() }
    }

    /// Returns when it wants another turn, other than for an operation's end.
    pub fn step<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
        fold: &mut Fold,
    ) -> Option<Time> {
        if self.checking.lent() == 0 && now >= self.pace.next_at() {
            self.renew_pages(engine, fold);
            self.check_next(now, engine, jobs);
        }
        (self.checking.lent() == 0).then_some(self.pace.next_at())
    }

    /// Has the rows that were just checked get new pages, if the old ones have any short sum.
    fn renew_pages<Q: Queue>(&mut self, engine: &Engine<Q>, fold: &mut Fold) {
        let ended = std::mem::take(&mut self.ending);
        if ended.is_empty() || !engine.sum_key().is_long() {
            return;
        }
        let count = engine.stats().lengthened_sums;
        let has_new_sums = self.lengthened_sums < count;
        // Some of them may be those of a row that has only been begun.
        if self.cursor.1 == 0 {
            self.lengthened_sums = count;
        }
        for key in ended {
            let page = engine.index().extent(key).and_then(|it| it.row.page);
            let is_due = page.is_some_and(|it| has_new_sums || !{ it.sum }.is_long());
            if is_due && engine.takes_data() && fold.takes_requests() {
                fold.request(key);
            }
        }
    }

    fn check_next<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>, jobs: &mut Jobs) {
        let (place, mut cost) = (self.cursor.0, 0);
        if order::next_key(engine.index(), place).is_none() {
            (self.cursor, self.save_at) = Default::default();
            save(engine, ExtentKey::default());
            return self.pace.rest(now + engine.config().scrub_rest);
        }
        if now >= *self.save_at.get_or_insert(now + SAVE_INTERVAL) {
            self.save_at = None;
            save(engine, place);
        }
        while cost < PIECE_BLOCKS {
            let (from, first) = self.cursor;
            let Some(key) = order::next_key(engine.index(), from) else { break };
            let rest = !Bits::below(if key == from { first.into() } else { 0 });
            let left = engine.index().volume(key.0).map().extent(key.1).row.data & rest;
            let must_wait = self.ending.iter().any(|&begun| order::may_merge_into(begun, key));
            // A piece of a full row is one unit.
            if cost > 0 && (left.len() > PIECE_BLOCKS || must_wait) {
                break;
            }
            let next = left.iter().nth(PIECE_BLOCKS as usize);
            let piece = rest & Bits::below(next.map_or(u64::MAX, u64::from));
            self.cursor = next.map_or(((key.0, key.1.next()), 0), |next| (key, next));
            self.ending.extend(next.is_none().then_some(key));
            cost += (piece & left).len().max(1);
            raise_format(engine, key);
            jobs.start(engine, key, Task::Check(self.checking.clone(), piece));
        }
        let tally = engine.index().tally();
        let in_time = (tally.data_blocks + tally.rows).div_ceil(ROUND_MAX.as_secs());
        self.pace.pay(now, cost, blocks(engine.config().scrub_bytes_per_s).max(in_time));
    }
}

fn save<Q: Queue>(engine: &mut Engine<Q>, place: ExtentKey) {
    let may_save = engine.lease().version() >= Version::SLICED_WALKS && engine.takes_data();
    if may_save && place != engine.index().scrub_place() {
        engine.record(Change::Scrubbed(place));
        engine.log_mut().sync();
    }
}

/// The log makes long sums only once a record of their version is settled, and an idle shard has none.
fn raise_format<Q: Queue>(engine: &mut Engine<Q>, key: ExtentKey) {
    let is_due = engine.lease().version() >= Version::LONG_SUMS && !engine.sum_key().is_long();
    if is_due && engine.takes_data() {
        engine.record(Change::Put { key, homes: Vec::new(), slots: Vec::new() });
        let last = engine.log().last();
        engine.log_mut().settle(last);
    }
}
