//! The cleaner, which frees a segment by moving what is still live in it to the cold head.
//!
//! It visits each extent that the victim's summary names, and reads only the blocks that the map
//! still points to. Nothing can come to point into a closed segment later, except an unapplied
//! entry, and the visit moves those too.

use std::time::Duration;

use baton_core::store::Store;
use baton_proto::Time;
use bytes::Bytes;

use super::{Credit, STEP, Turn};
use crate::change::{Change, written};
use crate::disk::Disk;
use crate::io::{Purpose, Urgency};
use crate::jobs::{Block, Permit, Task};
use crate::layout::{Owner, Pointer, Segment};
use crate::map::Slot;
use crate::segments::{SegmentRow, Status, Summary};
use crate::store::LogStore;

/// The blocks that one visit moves.
const PIECE_BLOCKS: usize = 16;
/// What a visit costs even if it moves nothing, in blocks.
const VISIT_COST: f64 = 0.125;
/// At this excess the cleaner frees space exactly as fast as the foreground takes it.
const STEADY_EXCESS: f64 = 3.0;
const EXCESS_MAX: u64 = 32;
const IDLE_BLOCKS_PER_MS: f64 = 0.5;
/// A segment this empty is worth cleaning even with no excess: it is cheaper than a new one.
const BARGAIN_PERCENT: u64 = 10;
/// A segment fuller than this would take as much space again when moved.
const WORTHWHILE_PERCENT: u64 = 94;
/// How many segments are compared for one victim.
const CANDIDATES_MAX: usize = 8192;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Cleaner {
    victim: Option<Victim>,
    credit: Credit,
    permit: Permit,
    look_at: Time,
    look_from: usize,
    starved: bool,
}

struct Victim {
    segment: Segment,
    summary: Summary,
    /// The extents left to visit, each from a block on. `None` until the summary has been read.
    visits: Option<Vec<(Owner, u8)>>,
    /// The credit that it takes to free one block.
    price: f64,
}

impl Cleaner {
    /// It has space to free, but no segment that it may take and would gain from.
    pub fn is_starved(&self) -> bool {
        self.starved
    }

    pub fn is_working(&self) -> bool {
        self.victim.is_some()
    }

    /// The victim is not freed while a job holds one.
    pub fn permit(&self) -> Permit {
        self.permit.clone()
    }

    pub fn look_again(&mut self) {
        self.look_at = Time::default();
    }
}

impl<D: Disk> LogStore<D> {
    pub(super) fn clean(&mut self, turn: Turn) {
        if self.upkeep.cleaner.is_working() {
            self.work_on_victim(turn);
        }
        let this = &self.upkeep.cleaner;
        if !this.is_working() && turn.now >= this.look_at && !self.upkeep.pool.awaits_commit() {
            self.choose_victim(turn.now);
        }
        if self.upkeep.cleaner.is_working() {
            self.upkeep.wake_by(turn.now + STEP);
        }
    }

    fn choose_victim(&mut self, now: Time) {
        let (kept_from, needed) = (self.kept_from(), self.excess() > 0);
        let (segment_blocks, last) = (self.segment_blocks(), self.journal.last());
        let percent_max = if needed { WORTHWHILE_PERCENT } else { BARGAIN_PERCENT };
        let (rows, this) = (self.tables.segments.rows(), &mut self.upkeep.cleaner);
        let count = rows.len().min(CANDIDATES_MAX);
        let candidates = (this.look_from..).take(count).map(|at| at % rows.len());
        let candidates = candidates.filter_map(|at| {
            let SegmentRow { status: Status::Used { first, summary }, live, .. } = rows[at] else {
                return None;
            };
            let (live, dead) = (f64::from(live), segment_blocks.saturating_sub(live.into()) as f64);
            let allowed = first < kept_from && live <= (segment_blocks * percent_max / 100) as f64;
            let victim = Victim {
                segment: at as Segment,
                summary: summary?,
                visits: None,
                price: (live + 1.0) / dead,
            };
            // A young segment will be emptier if it is left a while. An old one will not.
            allowed.then(|| (((last.0 - first.0) as f64).sqrt() / victim.price, victim))
        });
        let best = candidates.max_by(|(a, _), (b, _)| a.total_cmp(b));
        this.look_from = (this.look_from + count) % rows.len();
        this.starved = needed && best.is_none();
        let Some((_, victim)) = best else {
            this.look_at = now + if needed { STEP } else { LOOK_INTERVAL };
            return;
        };
        let summary = this.victim.insert(victim).summary;
        self.io.read(
            Purpose::Summary,
            Urgency::Background,
            summary.pointer.location,
            summary.blocks.into(),
        );
    }

    pub(crate) fn take_summary(&mut self, data: Option<Bytes>) {
        let segment_blocks = self.segment_blocks() as f64;
        let victim = self.upkeep.cleaner.victim.as_mut().expect("a summary is read for a victim");
        let listed = data.and_then(|data| victim.summary.owners(&data));
        let owners = listed.unwrap_or_else(|| {
            tracing::warn!(victim.segment, "a summary is damaged, so every extent is searched");
            let everyone = self.tables.volumes.iter().flat_map(|(id, volume)| {
                let logged = volume.replica.unapplied.iter().filter_map(|l| written(&l.entry));
                let mapped = volume.map.rows(..).map(|(extent, _)| extent);
                logged.map(|(extent, _)| extent).chain(mapped).map(|extent| (*id, extent))
            });
            everyone.collect()
        });
        victim.price += (1.0 + victim.price) * VISIT_COST * owners.len() as f64 / segment_blocks;
        victim.visits = Some(owners.into_iter().rev().map(|owner| (owner, 0)).collect());
    }

    fn work_on_victim(&mut self, turn: Turn) {
        let (urge, pressed) = (self.excess().clamp(1, EXCESS_MAX) as f64, self.is_pressed());
        let this = &mut self.upkeep.cleaner;
        let price = this.victim.as_ref().map_or(0.0, |victim| victim.price);
        let earned = turn.written * price / STEADY_EXCESS + turn.elapsed_ms * IDLE_BLOCKS_PER_MS;
        this.credit.earn(if pressed { Credit::MAX } else { urge * earned });
        for _ in 0..turn.width {
            let this = &mut self.upkeep.cleaner;
            let under_way = this.permit.lent() + self.upkeep.cold.waiting_blocks() / PIECE_BLOCKS;
            let may_go_on = this.credit.is_left() && under_way < turn.width;
            let visits = this.victim.as_mut().and_then(|victim| victim.visits.as_mut());
            let Some((owner, from)) = visits.and_then(|v| v.pop_if(|_| may_go_on)) else { break };
            this.credit.spend(VISIT_COST);
            let task = Task::Evacuate(this.permit(), from);
            self.start(owner, task);
        }
        let this = &self.upkeep.cleaner;
        let all_read = |victim: &&Victim| {
            victim.visits.as_ref().is_some_and(Vec::is_empty) && this.permit.lent() == 0
        };
        match this.victim.as_ref().filter(all_read) {
            Some(victim) if self.upkeep.cold.waiting_blocks() == 0 => self.free(victim.segment),
            all_read => self.write_cold(all_read.is_some(), turn.now),
        }
    }

    /// Visits an extent whose page is loaded.
    pub(crate) fn evacuate(&mut self, owner: Owner, permit: Permit, from: u8) {
        let geometry = self.superblock.geometry;
        let victim = self.upkeep.cleaner.victim.as_ref().expect("it outlasts its jobs").segment;
        let in_victim =
            |at: Option<Pointer>| at.is_some_and(|at| geometry.segment(at.location) == victim);
        let before = self.journal.blocks();
        self.move_entries(owner, victim);
        if in_victim(self.tables.page_of(owner)) {
            self.fold(owner);
        }
        let to_move = |(number, slot): &(u8, Slot)| *number >= from && in_victim(slot.pointer());
        let view = self.loaded(owner);
        let slots = view.slots().filter(to_move).take(PIECE_BLOCKS + 1);
        let mut blocks: Vec<_> = slots.map(Block::new).collect();

        let this = &mut self.upkeep.cleaner;
        if let Some(Victim { visits: Some(visits), .. }) = &mut this.victim
            && blocks.len() > PIECE_BLOCKS
        {
            visits.extend(blocks.pop().map(|next| (owner, next.number)));
        }
        this.credit.spend((self.journal.blocks() - before) as f64 + blocks.len() as f64);
        if !blocks.is_empty() {
            self.fetch(owner, Task::Evacuate(permit, from), blocks);
        }
    }

    fn move_entries(&mut self, owner: Owner, victim: Segment) {
        let unapplied = self.tables.volume(owner.0).replica.unapplied.iter();
        let moves: Vec<_> = unapplied
            .filter(|logged| self.superblock.geometry.segment(logged.location) == victim)
            .filter_map(|logged| {
                let ((extent, blocks), index) = (written(&logged.entry)?, logged.entry.stamp.index);
                let change = Change::MoveEntry { owner, index, blocks };
                (extent == owner.1).then(|| (change, blocks, logged.data.clone()))
            })
            .collect();
        for (change, blocks, data) in moves {
            self.record(change, Some(data));
            self.stats.moved_blocks += u64::from(blocks);
        }
    }

    fn free(&mut self, segment: Segment) {
        self.record(Change::Free(segment), None);
        let position = self.sync();
        self.upkeep.pool.retire(segment, position);
        self.upkeep.cleaner.victim = None;
        self.stats.cleaned_segments += 1;
    }
}
