//! Walks over every extent, each for its own reason:
//!
//! - The scrub reads the data, slowly, to find damage before a second copy has it too. It also
//!   replaces the [short sums](crate::sums) of blocks and pages with long ones.
//! - Verification reads it at full speed, after the log has gone back in time. Homes and pages may
//!   then be newer than the index, or be another's.
//! - A reread checks one copy at full speed, before it is relied on as the only one. It does the same
//!   for a base, before a new clone lets go of its snapshot.
//! - A drain moves whatever is on a draining drive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_proto::{Time, Version, VolumeId};

use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::Engine;
use crate::fold::Fold;
use crate::index::Change;
use crate::jobs::{Jobs, Permit, Places, Route, Task};
use crate::layout::{ExtentKey, RowId, Unit, blocks, bytes};

const ROUND_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
const PIECE_BLOCKS: usize = 16;
/// How many extents verification, rereads and a drain each work on at once.
const WIDTH: usize = 2;
const EXTENTS_PER_TURN: usize = 256;
/// The pause between two rounds of a drain. The second finds what was in flux during the first.
const DRAIN_REST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Scrub {
    /// The next block to check, and when.
    cursor: (ExtentKey, u8),
    check_at: Time,
    checking: Permit,
    /// The extent whose last piece is being checked, or has just been.
    ending: Option<ExtentKey>,
    /// The store's count of lengthened sums, as of the extent before that.
    lengthened_sums: u64,
    /// The next extent to verify. `None` when there are none.
    unverified: Option<ExtentKey>,
    verifying: Permit,
    rereads: BTreeMap<VolumeId, Reread>,
    /// The clones that have had their bases reread since the start.
    checked_heirs: BTreeSet<VolumeId>,
    drain_cursor: ExtentKey,
    drain_at: Time,
    draining: Permit,
}

#[derive(Default)]
struct Reread {
    next: RowId,
    reading: Permit,
    /// For a base: the clones that this pass is for, and those that came too late for it.
    heirs: BTreeSet<VolumeId>,
    late_heirs: BTreeSet<VolumeId>,
}

impl Scrub {
    /// One that is under way just goes on.
    pub fn begin_reread(&mut self, volume: VolumeId) {
        self.rereads.entry(volume).or_default();
    }

    pub fn end_reread(&mut self, volume: VolumeId) {
        self.rereads.remove(&volume);
    }

    pub fn is_rereading(&self, volume: VolumeId) -> bool {
        self.rereads.contains_key(&volume)
    }

    /// Whether a whole reread of the base has begun and ended since the first call for this heir.
    pub fn check_base(&mut self, heir: VolumeId, base: VolumeId, is_empty: bool) -> bool {
        if is_empty {
            self.checked_heirs.insert(heir);
        }
        if self.checked_heirs.contains(&heir) {
            return true;
        }
        let reread = self.rereads.entry(base).or_default();
        if reread.next == RowId::default() {
            reread.heirs.insert(heir);
        } else if !reread.heirs.contains(&heir) {
            reread.late_heirs.insert(heir);
        }
        false
    }

    /// Another copy may come to have this id.
    pub fn forget(&mut self, heir: VolumeId) {
        self.checked_heirs.remove(&heir);
        for reread in self.rereads.values_mut() {
            _ = (reread.heirs.remove(&heir), reread.late_heirs.remove(&heir));
        }
    }

    pub fn look_for_unverified(&mut self) {
        self.unverified = Some(ExtentKey::default());
    }

    /// Returns when it wants another turn, other than for an operation's end.
    pub fn step<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
        fold: &mut Fold,
    ) -> Option<Time> {
        if self.checking.lent() == 0 && now >= self.check_at {
            self.renew_page(engine, fold);
            self.check_next(now, engine, jobs);
        }
        let check_at = (self.checking.lent() == 0).then_some(self.check_at);
        let has_more = self.verify(engine, jobs) | self.reread(engine, jobs);
        [check_at, has_more.then_some(now), self.drain(now, engine, jobs, fold)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Has the extent that was just checked get a new page, if the old one has any short sum.
    fn renew_page<Q: Queue>(&mut self, engine: &Engine<Q>, fold: &mut Fold) {
        let Some(key) = self.ending.take().filter(|_| engine.sum_key().is_long()) else { return };
        let count = engine.stats().lengthened_sums;
        let has_new_sums = std::mem::replace(&mut self.lengthened_sums, count) < count;
        let page = engine.index().extent(key).and_then(|it| it.row.page);
        let is_due = page.is_some_and(|it| has_new_sums || !{ it.sum }.is_long());
        if is_due && engine.takes_data() && fold.takes_requests() {
            fold.request(key);
        }
    }

    fn check_next<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>, jobs: &mut Jobs) {
        let (from, first) = self.cursor;
        let Some((key, data)) =
            engine.index().extents(from).next().map(|(key, it)| (key, it.row.data))
        else {
            (self.cursor, self.check_at) = (Default::default(), now + engine.config().scrub_rest);
            return;
        };
        raise_format(engine, key);
        let in_time = bytes(engine.index().tally().data_blocks) / ROUND_MAX.as_secs();
        let blocks_per_s = blocks(engine.config().scrub_bytes_per_s.max(in_time)).max(1);
        self.check_at = now + Duration::from_micros(1_000_000 * PIECE_BLOCKS as u64 / blocks_per_s);
        let mut rest = data.iter().skip_while(|block| key == from && *block < first);
        let piece = rest.by_ref().take(PIECE_BLOCKS).collect();
        self.cursor = rest.next().map_or(((key.0, key.1.next()), 0), |next| (key, next));
        self.ending = (self.cursor.0 != key).then_some(key);
        jobs.start(engine, key, Task::Check(self.checking.clone(), piece));
    }

    /// Returns whether it has more to start at once.
    fn verify<Q: Queue>(&mut self, engine: &mut Engine<Q>, jobs: &mut Jobs) -> bool {
        let Some(from) = self.unverified.filter(|_| self.verifying.lent() < WIDTH) else {
            return false;
        };
        let mut volumes = engine.index().volumes_from(from.0);
        let first_from = |id: VolumeId| if id == from.0 { from.1.0 } else { 0 };
        let next = volumes.find_map(|(id, it)| {
            let mut rows = it.replica().unverified.iter();
            rows.advance_to(first_from(id));
            Some((id, RowId(rows.next()?)))
        });
        drop(volumes);
        self.unverified = next.map(|(volume, row)| (volume, row.next()));
        next.into_iter().for_each(|key| {
            jobs.start(engine, key, Task::Check(self.verifying.clone(), Bits::ALL))
        });
        next.is_some()
    }

    /// Takes one copy at a time. Returns whether it has more to start at once.
    fn reread<Q: Queue>(&mut self, engine: &mut Engine<Q>, jobs: &mut Jobs) -> bool {
        let Some(mut first) = self.rereads.first_entry() else { return false };
        let (volume, it) = (*first.key(), first.get_mut());
        let next = engine.index().get(volume).and_then(|copy| copy.map().extents(it.next).next());
        match next.map(|(row, _)| row) {
            Some(row) if it.reading.lent() < WIDTH => {
                it.next = row.next();
                jobs.start(engine, (volume, row), Task::Check(it.reading.clone(), Bits::ALL));
            }
            None if it.reading.lent() == 0 => {
                let Reread { heirs, late_heirs, .. } = first.remove();
                self.checked_heirs.extend(heirs);
                if !late_heirs.is_empty() {
                    self.rereads.insert(volume, Reread { heirs: late_heirs, ..Reread::default() });
                }
            }
            _ => return false,
        }
        true
    }

    fn drain<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
        fold: &mut Fold,
    ) -> Option<Time> {
        if now < self.drain_at || !engine.lease().is_drain_unfinished() {
            return Some(self.drain_at).filter(|at| now < *at);
        }
        for _ in 0..EXTENTS_PER_TURN {
            let is_behind =
                engine.log().backlog_blocks() > blocks(engine.config().commit_bytes_max);
            if self.draining.lent() >= WIDTH
                || is_behind
                || !fold.takes_requests()
                || !engine.has_log_room()
            {
                return None;
            }
            let Some((key, extent)) = engine.index().extents(self.drain_cursor).next() else {
                let draining = engine.lease().drives().iter().filter(|drive| drive.is_draining);
                let draining: Vec<_> = draining.map(|drive| drive.number).collect();
                engine.move_entries(|logged| {
                    logged.units.iter().any(|it| draining.contains(&{ it.drive }))
                });
                (self.drain_cursor, self.drain_at) = (ExtentKey::default(), now + DRAIN_REST);
                return Some(self.drain_at);
            };
            self.drain_cursor = (key.0, key.1.next());
            let must_move = |unit: Unit| !engine.lease().is_active(unit.drive);
            let places = Places::of(extent, must_move);
            if extent.row.page.is_some_and(|page| must_move(page.unit)) {
                fold.request(key);
            }
            if !places.is_empty() {
                jobs.start(
                    engine,
                    key,
                    Task::Vacate(self.draining.clone(), places, Route::ByCommit),
                );
            }
        }
        Some(now)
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
