//! Walks over every extent, each for its own reason:
//!
//! - The scrub's weekly [`round`] reads the data slowly, to find damage before a second copy has it too.
//! - Verification reads it at full speed, after the log has gone back in time. Homes and pages may
//!   then be newer than the index, or be another's.
//! - A reread checks one copy at full speed, before it is relied on as the only one. It does the same
//!   for a base, before a new clone lets go of its snapshot.
//! - A [`recheck`] reads what any of those had to leave out for a bad page.
//! - A drain moves whatever is on a draining drive.
//!
//! The round and a reread pass each row once, in an [`order`] from which no merge can hide a block.

mod order;
mod recheck;
mod round;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_proto::{Time, VolumeId};

use self::recheck::Recheck;
use self::round::Round;
use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::{EXTENT_COST, Engine};
use crate::fold::Fold;
use crate::jobs::{Jobs, Permit, Places, Route, Task};
use crate::layout::{ExtentKey, RowId, Unit, blocks};

/// How many extents verification, rereads and a drain each work on at once.
const WIDTH: usize = 2;
/// The pause between two rounds of a drain. The second finds what was in flux during the first.
const DRAIN_REST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Scrub {
    round: Round,
    /// The next extent to verify. `None` when there are none.
    unverified: Option<ExtentKey>,
    verifying: Permit,
    rereads: BTreeMap<VolumeId, Reread>,
    recheck: Recheck,
    /// The clones that have had their bases reread since the start.
    checked_heirs: BTreeSet<VolumeId>,
    drain_cursor: ExtentKey,
    drain_at: Time,
    draining: Permit,
}

#[derive(Default)]
struct Reread {
    /// The last row that was begun.
    last: Option<RowId>,
    reading: Permit,
    /// Otherwise it is only for new clones, which may keep a base's rereads going for ever.
    is_asked_for: bool,
    /// For a base: the clones that this pass is for, and those that came too late for it.
    heirs: BTreeSet<VolumeId>,
    late_heirs: BTreeSet<VolumeId>,
}

impl Scrub {
    /// Its round goes on from this row.
    pub fn new(place: ExtentKey) -> Self {
        Self { round: Round::new(place), ..Self::default() }
    }

    /// One that is under way just goes on.
    pub fn begin_reread(&mut self, volume: VolumeId) {
        self.rereads.entry(volume).or_default().is_asked_for = true;
    }

    pub fn end_reread(&mut self, volume: VolumeId) {
        self.rereads.remove(&volume);
    }

    /// Whether the pass that [`begin_reread`](Self::begin_reread) has asked for has yet to end. A repair
    /// may make that true again.
    pub fn is_rereading(&self, jobs: &Jobs, volume: VolumeId) -> bool {
        self.rereads.get(&volume).is_some_and(|it| it.is_asked_for)
            || self.is_rechecking(jobs, volume)
    }

    pub fn is_rechecking(&self, jobs: &Jobs, volume: VolumeId) -> bool {
        self.recheck.is_due(jobs, volume)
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
        if reread.last.is_none() {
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
        let check_at = self.round.step(now, engine, jobs, fold);
        let has_more =
            self.verify(engine, jobs) | self.reread(engine, jobs) | self.recheck.step(engine, jobs);
        [check_at, has_more.then_some(now), self.drain(now, engine, jobs, fold)]
            .into_iter()
            .flatten()
            .min()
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
        let from = it.last.map_or(order::TOP, RowId::next);
        // A layer is read to its end first, since its rows may merge into the next one's.
        let width = |row: RowId| if row.layer() == from.layer() { WIDTH } else { 1 };
        match engine.index().get(volume).and_then(|copy| order::next_row(copy, from)) {
            Some(row) if it.reading.lent() < width(row) => {
                it.last = Some(row);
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
        loop {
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
            if !engine.spend(EXTENT_COST) {
                return Some(now);
            }
        }
    }
}
