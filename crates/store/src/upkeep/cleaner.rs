//! The cleaner, which frees a segment by moving what is still live in it to the cold head.
//!
//! It reads the victim, and then visits each extent that its summary names, to move the blocks that
//! the map still points to. Nothing can come to point into a closed segment later, except an
//! unapplied entry, and the visit moves those too.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_core::store::Store;
use baton_proto::Time;
use bytes::Bytes;

use super::victim::{PIECE_COST, Victim};
use super::{Credit, STEP, Turn};
use crate::change::{Change, written};
use crate::disk::Disk;
use crate::io::{Purpose, Urgency};
use crate::jobs::{Block, Permit, Task};
use crate::layout::{ExtentKey, Location, Pointer, Segment};
use crate::map::Slot;
use crate::segments::Summary;
use crate::store::LogStore;

/// The blocks that one visit moves.
const PIECE_BLOCKS: usize = 16;
/// What a visit costs even if it moves nothing, in blocks.
const VISIT_COST: f64 = 0.125;
const IDLE_BLOCKS_PER_MS: f64 = 1.5;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a segment is left alone after something in it could not be read.
const KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Cleaner {
    victim: Option<Victim>,
    /// The victim may hold something that could not be moved.
    must_keep: bool,
    /// Former victims of that kind, with when each may be tried again.
    pub(super) kept: BTreeMap<Segment, Time>,
    credit: Credit,
    permit: Permit,
    look_at: Time,
    pub(super) look_from: usize,
    starved: bool,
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

    /// The victim's block at `location`, if that has been read already.
    pub fn copy_of(&self, location: Location) -> Option<Bytes> {
        self.victim.as_ref()?.copy.block(location)
    }

    pub fn take_piece(&mut self, number: usize, data: Option<Bytes>) {
        self.victim.as_mut().expect("it outlasts its reads").copy.take(number, data);
    }

    pub fn keep_victim(&mut self) {
        self.must_keep = self.is_working();
    }

    pub fn look_again(&mut self) {
        self.look_at = Time::default();
    }
}

impl<D: Disk> LogStore<D> {
    pub(super) fn clean(&mut self, turn: Turn, pace: f64) {
        if self.upkeep.cleaner.is_working() {
            self.work_on_victim(turn, pace);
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
        self.upkeep.cleaner.kept.retain(|_, until| now < *until);
        let needed = self.excess() > 0;
        let victim = if self.excess() > self.young_excess() {
            self.old_victim().or_else(|| self.young_victim())
        } else {
            self.young_victim().or_else(|| self.old_victim())
        };
        let this = &mut self.upkeep.cleaner;
        this.starved = needed && victim.is_none();
        let Some(victim) = victim else {
            this.look_at = now + if needed { STEP } else { LOOK_INTERVAL };
            return;
        };
        self.tables.segments.young.retain(|young| *young != victim.segment);
        let Summary { pointer, blocks } = this.victim.insert(victim).summary;
        self.io.read(Purpose::Summary, Urgency::Background, pointer.location, blocks.into());
    }

    pub(crate) fn take_summary(&mut self, data: Option<Bytes>) {
        let victim = self.upkeep.cleaner.victim.as_mut().expect("a summary is read for a victim");
        let listed = data.and_then(|data| victim.summary.keys(&data));
        let keys = listed.unwrap_or_else(|| {
            tracing::warn!(victim.segment, "a summary is damaged, so every extent is searched");
            let everyone = self.tables.volumes.iter().flat_map(|(id, volume)| {
                let logged = volume.replica.unapplied.iter().filter_map(|l| written(&l.entry));
                let mapped = volume.map.rows(..).map(|(extent, _)| extent);
                logged.map(|(extent, _)| extent).chain(mapped).map(|extent| (*id, extent))
            });
            everyone.collect()
        });
        victim.cost += VISIT_COST * keys.len() as f64;
        victim.visits = Some(keys.into_iter().rev().map(|key| (key, 0)).collect());
    }

    fn work_on_victim(&mut self, turn: Turn, pace: f64) {
        let pressed = self.is_pressed();
        let this = &mut self.upkeep.cleaner;
        let victim = this.victim.as_mut().expect("the cleaner is working");
        let earned = turn.written * victim.price() + turn.elapsed_ms * IDLE_BLOCKS_PER_MS;
        this.credit.earn(if pressed { Credit::MAX } else { pace * earned });
        while this.credit.is_left()
            && let Some((number, piece)) = victim.copy.next_read()
        {
            this.credit.spend(PIECE_COST);
            let blocks = piece.end - piece.start;
            self.io.read(Purpose::Piece(number), Urgency::Background, piece.start, blocks);
        }
        if !victim.copy.is_complete() {
            return;
        }
        for _ in 0..turn.width {
            let this = &mut self.upkeep.cleaner;
            let under_way = this.permit.lent() + self.upkeep.cold.waiting_blocks() / PIECE_BLOCKS;
            let may_go_on = this.credit.is_left() && under_way < turn.width;
            let visits = this.victim.as_mut().and_then(|victim| victim.visits.as_mut());
            let Some((key, from)) = visits.and_then(|v| v.pop_if(|_| may_go_on)) else { break };
            this.credit.spend(VISIT_COST);
            let task = Task::Evacuate(this.permit(), from);
            self.start(key, task);
        }
        let this = &self.upkeep.cleaner;
        let all_read = |victim: &&Victim| {
            victim.visits.as_ref().is_some_and(Vec::is_empty) && this.permit.lent() == 0
        };
        match this.victim.as_ref().filter(all_read) {
            Some(_) if self.upkeep.cold.waiting_blocks() == 0 => self.free_victim(),
            all_read => self.write_cold(all_read.is_some(), turn.now),
        }
    }

    /// Visits an extent whose page is loaded.
    pub(crate) fn evacuate(&mut self, key: ExtentKey, permit: Permit, from: u8) {
        let geometry = self.superblock.geometry;
        let victim = self.upkeep.cleaner.victim.as_ref().expect("it outlasts its jobs").segment;
        let in_victim =
            |at: Option<Pointer>| at.is_some_and(|at| geometry.segment(at.location) == victim);
        let before = self.journal.blocks();
        self.move_entries(key, victim);
        if in_victim(self.tables.page_of(key)) {
            self.fold(key);
        }
        let to_move = |(number, slot): &(u8, Slot)| *number >= from && in_victim(slot.pointer());
        let view = self.loaded(key);
        let slots = view.slots().filter(to_move).take(PIECE_BLOCKS + 1);
        let mut blocks: Vec<_> = slots.map(Block::new).collect();

        let this = &mut self.upkeep.cleaner;
        if let Some(Victim { visits: Some(visits), .. }) = &mut this.victim
            && blocks.len() > PIECE_BLOCKS
        {
            visits.extend(blocks.pop().map(|next| (key, next.number)));
        }
        this.credit.spend((self.journal.blocks() - before) as f64 + blocks.len() as f64);
        if !blocks.is_empty() {
            self.fetch(key, Task::Evacuate(permit, from), blocks);
        }
    }

    fn move_entries(&mut self, key: ExtentKey, victim: Segment) {
        let unapplied = self.tables.volume(key.0).replica.unapplied.iter();
        let moves: Vec<_> = unapplied
            .filter(|logged| self.superblock.geometry.segment(logged.location) == victim)
            .filter_map(|logged| {
                let ((extent, blocks), index) = (written(&logged.entry)?, logged.entry.stamp.index);
                let change = Change::MoveEntry { key, index, blocks };
                (extent == key.1).then(|| (change, blocks, logged.data.clone()))
            })
            .collect();
        for (change, blocks, data) in moves {
            self.record(change, Some(data));
            self.stats.moved_blocks += u64::from(blocks);
        }
    }

    fn free_victim(&mut self) {
        let Victim { segment, age, .. } = self.upkeep.cleaner.victim.take().expect("there is one");
        if std::mem::take(&mut self.upkeep.cleaner.must_keep) {
            self.upkeep.cleaner.kept.insert(segment, self.upkeep.last_turn + KEPT_FOR);
            return;
        }
        self.record(Change::Free(segment), None);
        let position = self.sync();
        self.upkeep.pool.retire(segment, age, position);
        self.stats.cleaned_segments += 1;
    }
}
