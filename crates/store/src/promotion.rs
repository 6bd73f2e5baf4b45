//! Promotion: once a unit has a home, its loose blocks leave their cells for that. A deleted snapshot's
//! loose blocks go this way too, once their row has merged into the one below.
//!
//! ```text
//!  read and verify ──▶ wait for the log to settle ──▶ write home ──▶ flush ──▶ record it, if nothing has changed
//! ```
//!
//! No data goes through the log. Once that has settled, no restart looks for anything in a loose block's
//! part of the home, so a write that is torn or never recorded does no harm. Until the record each block is
//! read from its cell, and both that and the home count as used. So nothing waits for this, and it needs no room.
//!
//! Write-back may have an older or a newer version of a block for the same place. So each of the two writes
//! only what is current, and neither begins while the other has a write in flight there.

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::planted::Bug;
use baton_proto::{Position, Time};
use bytes::Bytes;

use crate::bits::Bits;
use crate::drive::{Buffer, Queue};
use crate::engine::{BLOCK_COST, EXTENT_COST, Engine};
use crate::index::{Change, unit_of};
use crate::io::{Finished, Purpose, WriteBatch};
use crate::jobs::{Jobs, Permit, Places, Route, Task};
use crate::layout::{Cell, ExtentKey, UNIT_BLOCKS};

/// How many pieces of rows are read at once: one for each drive, or this many.
const PIECES_MIN: usize = 4;
/// How many writes are in flight for each drive.
const DEPTH: usize = 4;
/// The most runs that wait for the log, and the most that share a flush.
const BATCH_RUNS: usize = 512;
/// A run waits this long for others' commits to settle the log.
const PATIENCE: Duration = Duration::from_millis(20);
/// A batch waits as long for more runs, for each drive that it may have to flush, but no longer than this.
const BATCH_TIME_MAX: Duration = Duration::from_millis(250);
/// The pause before rows are tried again whose blocks have not all moved.
const REST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Promotion {
    /// The row that is being read, and the blocks that have yet to be.
    row: (ExtentKey, Bits),
    reading: Permit,
    /// Each with the position that must be settled first, and when to ask for that.
    waiting: VecDeque<(Run, Position, Time)>,
    /// The runs whose writes have begun.
    batch: Vec<Run>,
    writes: WriteBatch,
    stage: Stage,
    retry_at: Option<Time>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Empty,
    Writing {
        until: Time,
    },
    Flushing,
}

/// Neighbouring blocks of one unit, which have been read and verified.
///
/// The engine [holds](Engine::hold) their cells and their places in the home, so neither is used for anything
/// else. A block's data is therefore the same for as long as its row has both.
pub struct Run {
    key: ExtentKey,
    blocks: Vec<Move>,
    /// Until it is being written.
    data: Option<Buffer>,
    is_written: bool,
}

struct Move {
    block: u8,
    from: Cell,
    to: Cell,
}

impl Promotion {
    /// Returns when it wants another turn, other than for an operation's end.
    pub fn step<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
    ) -> Option<Time> {
        let conclude_at = self.conclude(now, engine, jobs);
        let read_at = self.read(now, engine, jobs);
        let (position, until) = (engine.log().last(), now + PATIENCE);
        self.waiting.extend(jobs.take_promoted().into_iter().map(|run| (run, position, until)));
        [conclude_at, read_at, self.write(now, engine)].into_iter().flatten().min()
    }

    pub fn finish(&mut self, number: usize, done: &Finished) {
        self.writes.finish(done);
        if let Some(run) = self.batch.get_mut(number) {
            run.is_written = done.result.is_ok();
        }
    }

    fn read<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
    ) -> Option<Time> {
        let pieces = engine.lease().drives().len().max(PIECES_MIN);
        while self.reading.lent() < pieces && self.waiting.len() < BATCH_RUNS {
            if !engine.has_placed_its_records() {
                return None;
            }
            if self.row.1.is_empty() {
                let Some(key) = engine.promotions_mut().begin_next() else {
                    return self.retry(now, engine);
                };
                self.row = (key, to_promote(engine, key));
            }
            let (key, left) = self.row;
            let nth = left.iter().nth(UNIT_BLOCKS as usize);
            let loose = left & Bits::below(nth.map_or(u64::MAX, u64::from));
            self.row.1 = left & !loose;
            match loose.is_empty() {
                true => engine.promotions_mut().end(key),
                false => self.start(engine, jobs, key, loose, Route::Home),
            }
            if !engine.spend(EXTENT_COST + 2 * BLOCK_COST * loose.len()) {
                return Some(now);
            }
        }
        None
    }

    fn start<Q: Queue>(
        &self,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
        key: ExtentKey,
        loose: Bits,
        route: Route,
    ) {
        let places = Places { homes: Vec::new(), loose };
        jobs.start(engine, key, Task::Vacate(self.reading.clone(), places, route));
    }

    fn retry<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>) -> Option<Time> {
        let is_idle = self.reading.lent() == 0 && self.waiting.is_empty() && self.batch.is_empty();
        if !is_idle || !engine.promotions().has_begun_any() {
            self.retry_at = None;
        } else if *self.retry_at.get_or_insert(now + REST) <= now {
            engine.promotions_mut().begin_again();
            return self.retry_at.take();
        }
        self.retry_at
    }

    fn write<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>) -> Option<Time> {
        let drives = engine.lease().drives().len();
        let depth = DEPTH * drives;
        while self.stage != Stage::Flushing && self.writes.in_flight() < depth {
            let &(ref run, position, until) = self.waiting.front()?;
            if engine.log().settled() < position && !Bug::PromotedBeforeSettled.is_planted() {
                if now < until && self.waiting.len() < BATCH_RUNS {
                    return Some(until);
                }
                engine.log_mut().settle(position);
                return None;
            }
            let (start, count) = (run.blocks[0].to.location(), run.blocks.len() as u64);
            let is_current = run.current(engine).len() == count;
            if is_current && engine.io().is_being_written(start, count) {
                return None;
            }
            let (mut run, ..) = self.waiting.pop_front()?;
            if !is_current {
                run.release(engine);
                continue;
            }
            if self.stage == Stage::Empty {
                self.writes = WriteBatch::new(engine.io(), 1 + self.waiting.len(), depth);
                self.stage =
                    Stage::Writing { until: now + BATCH_TIME_MAX.min(PATIENCE * drives as u32) };
            }
            let data = run.data.take().expect("it is written once");
            self.writes.write(engine.io_mut(), Purpose::Promotion(self.batch.len()), start, data);
            self.batch.push(run);
            if self.batch.len() == BATCH_RUNS || !engine.spend(BLOCK_COST * count) {
                return Some(now);
            }
        }
        None
    }

    fn conclude<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
    ) -> Option<Time> {
        match self.stage {
            Stage::Empty => return None,
            Stage::Writing { until } if now < until && self.batch.len() < BATCH_RUNS => {
                return Some(until);
            }
            _ => self.stage = Stage::Flushing,
        }
        if !self.writes.flush(engine.io_mut(), Purpose::Promotion(usize::MAX)) {
            return None;
        }
        while let Some(key) = self.batch.last().map(|run| run.key) {
            let (mut blocks, mut failed, mut runs) = (Bits::NONE, Bits::NONE, 0);
            while let Some(run) = self.batch.pop_if(|run| run.key == key) {
                let drive = run.blocks[0].to.unit.drive;
                let is_durable = run.is_written && self.writes.is_durable(engine.io(), drive);
                let found = if is_durable { &mut blocks } else { &mut failed };
                (*found, runs) = (*found | run.current(engine), runs + 1);
                run.release(engine);
            }
            if !blocks.is_empty() {
                engine.stats_mut().promoted_blocks += blocks.len();
                engine.record(Change::Promoted { key, blocks });
            }
            if !failed.is_empty() {
                // The home may have a bad sector. Write-back knows how to leave one.
                self.start(engine, jobs, key, failed, Route::ByCommit);
            }
            if to_promote(engine, key).is_empty() {
                engine.promotions_mut().end(key);
            }
            if !engine.spend((1 + runs) * EXTENT_COST) {
                return Some(now);
            }
        }
        (self.stage, self.writes) = Default::default();
        None
    }
}

impl Run {
    /// Of a row's blocks, in order. It leaves out those that are on their way already.
    pub fn all<'a, Q: Queue>(
        engine: &mut Engine<Q>,
        key: ExtentKey,
        blocks: impl Iterator<Item = (u8, &'a Bytes)>,
    ) -> Vec<Self> {
        let move_of = Move::within(engine, key);
        let moves = blocks.filter_map(move |(block, data)| Some((move_of(block)?, data)));
        let is_free = |it: &Move| !engine.is_held(it.from) && !engine.is_held(it.to);
        let mut moves = Vec::from_iter(moves.filter(|(it, _)| is_free(it))).into_iter();
        let mut runs = Vec::new();
        while let Some(run) = moves.as_slice().chunk_by(|a, b| a.0.precedes(&b.0)).next() {
            let (count, mut data) = (run.len(), Buffer::with_capacity(run.len() * BLOCK_BYTES));
            run.iter().for_each(|(_, bytes)| data.extend(bytes));
            let blocks = Vec::from_iter(moves.by_ref().take(count).map(|(it, _)| it));
            blocks.iter().flat_map(|it| [it.from, it.to]).for_each(|cell| engine.hold(cell));
            runs.push(Self { key, blocks, data: Some(data), is_written: false });
        }
        runs
    }

    /// Those of its blocks that are still as they were read.
    fn current<Q: Queue>(&self, engine: &Engine<Q>) -> Bits {
        let move_of = Move::within(engine, self.key);
        let is_current = |it: &&Move| {
            move_of(it.block).is_some_and(|now| (now.from, now.to) == (it.from, it.to))
        };
        self.blocks.iter().filter(is_current).map(|it| it.block).collect()
    }

    fn release<Q: Queue>(self, engine: &mut Engine<Q>) {
        self.blocks.iter().flat_map(|it| [it.from, it.to]).for_each(|cell| engine.release(cell));
    }
}

impl Move {
    /// Gives that of each of a row's blocks that has both a cell and a home, and is not marked as damaged.
    fn within<Q: Queue>(engine: &Engine<Q>, (id, row): ExtentKey) -> impl Fn(u8) -> Option<Self> {
        let found = engine.index().get(id).and_then(|volume| {
            Some((volume.map().get(row)?, volume.replica().missing_blocks.damaged(row)))
        });
        move |block| {
            let (extent, damaged) = found.as_ref()?;
            let (from, home) = (extent.loose.get(block)??, extent.row.homes[unit_of(block)]?);
            let is_at_rest =
                !damaged.contains(block) && engine.log().unwritten_unit(home).is_none();
            is_at_rest.then_some(Self { block, from, to: Cell::in_home(home, block) })
        }
    }

    fn precedes(&self, next: &Self) -> bool {
        next.to == Cell { within: self.to.within + 1, ..self.to }
    }
}

/// Repair brings a damaged block to the log, which frees its cell too.
fn to_promote<Q: Queue>(engine: &Engine<Q>, (id, row): ExtentKey) -> Bits {
    engine.index().get(id).map_or(Bits::NONE, |volume| {
        volume.map().extent(row).stranded() & !volume.replica().missing_blocks.damaged(row)
    })
}
