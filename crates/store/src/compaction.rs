//! Compaction: moving homes together, so that free units become whole slabs.
//!
//! A log can use only whole slabs. A node that was once full may have few of those, however much has been
//! trimmed since. The pool then names slabs to be emptied, and each shard moves its homes out of them.
//!
//! ```text
//!  read and verify ──▶ write to a free unit elsewhere ──▶ flush ──▶ record it, if nothing has changed
//! ```
//!
//! No data goes through the log, so this works when the log has no room for any.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::BLOCK_BYTES;
use bytes::Bytes;

use crate::drive::{Buffer, Queue};
use crate::engine::{EXTENT_COST, Engine};
use crate::index::{Change, PagePointer, Place, Slot, unit_of};
use crate::io::{Finished, Purpose, WriteBatch};
use crate::jobs::{Jobs, Permit, Route, Task};
use crate::layout::{DriveId, ExtentKey, UNIT_BLOCKS, UNIT_BYTES, Unit};

/// A batch takes no further extent once it has this many units.
const BATCH_UNITS: usize = 16;
/// The pause between two rounds. The second finds what was in flux during the first.
const REST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Compaction {
    cursor: ExtentKey,
    rest_until: Time,
    reading: Permit,
    moves: Vec<Move>,
    writes: WriteBatch,
}

/// A home whose blocks have all been read and verified.
pub struct Lifted {
    contents: Contents,
    buffer: Buffer,
}

struct Move {
    contents: Contents,
    to: Unit,
    drive: DriveId,
    is_written: bool,
}

/// All that the index says of one unit of an extent. While that is the same, so is its data.
#[derive(PartialEq)]
struct Contents {
    key: ExtentKey,
    at: usize,
    home: Unit,
    blocks: u16,
    page: Option<PagePointer>,
    deltas: Vec<(u8, Slot)>,
}

impl Contents {
    /// `None` unless all of its data is intact and at home, so that nothing is on its way there.
    fn of<Q: Queue>(engine: &Engine<Q>, key: ExtentKey, at: usize) -> Option<Self> {
        let extent = engine.index().extent(key)?;
        let home = extent.row.homes[at].filter(|it| engine.log().unwritten_unit(*it).is_none())?;
        let deltas = Vec::from_iter(extent.deltas().filter(|(block, _)| unit_of(*block) == at));
        let damaged = engine.index().volume(key.0).replica().missing_blocks.damaged(key.1);
        let is_at_rest = !damaged.has_any_of_group(at)
            && deltas.iter().all(|(_, slot)| matches!(slot.place, Place::Home | Place::Zeros));
        let (blocks, page) = (extent.row.data.group(at), extent.row.page);
        is_at_rest.then_some(Self { key, at, home, blocks, page, deltas })
    }
}

impl Lifted {
    pub fn new<Q: Queue>(
        engine: &Engine<Q>,
        key: ExtentKey,
        at: usize,
        blocks: &[(u8, Slot, Bytes)],
    ) -> Option<Self> {
        let contents = Contents::of(engine, key, at)?;
        let mut buffer = Buffer::with_capacity(UNIT_BYTES);
        for within in 0..UNIT_BLOCKS {
            let found = blocks.iter().find(|(block, ..)| u64::from(*block) % UNIT_BLOCKS == within);
            buffer.extend(found.map_or(&[0; BLOCK_BYTES], |(.., data)| data));
        }
        Some(Self { contents, buffer })
    }
}

impl Compaction {
    /// Returns when it wants another turn, other than for an operation's end.
    pub fn step<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
    ) -> Option<Time> {
        if self.reading.lent() > 0 {
            return None;
        }
        jobs.take_lifted().into_iter().for_each(|lifted| self.write(engine, lifted));
        if !self.moves.is_empty() {
            if !self.writes.flush(engine.io_mut(), Purpose::Compaction(usize::MAX)) {
                return None;
            }
            let writes = std::mem::take(&mut self.writes);
            self.moves.drain(..).for_each(|it| it.conclude(&writes, engine));
        }
        if now < self.rest_until || !engine.lease().outlook().is_compacting {
            return Some(self.rest_until).filter(|at| now < *at);
        }
        self.read_more(now, engine, jobs);
        (self.reading.lent() == 0).then_some(now)
    }

    pub fn finish(&mut self, number: usize, done: &Finished) {
        self.writes.finish(done);
        if let Some(it) = self.moves.get_mut(number) {
            it.is_written = done.result.is_ok();
        }
    }

    fn read_more<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>, jobs: &mut Jobs) {
        let mut units = 0;
        while let Some((key, homes)) = next_homes(engine, self.cursor) {
            self.cursor = (key.0, key.1.next());
            units += homes.len();
            if !homes.is_empty() {
                jobs.start(engine, key, Task::Vacate(self.reading.clone(), homes, Route::Direct));
            }
            if units >= BATCH_UNITS || !engine.spend(EXTENT_COST) {
                return;
            }
        }
        (self.cursor, self.rest_until) = (ExtentKey::default(), now + REST);
    }

    fn write<Q: Queue>(&mut self, engine: &mut Engine<Q>, Lifted { contents, buffer }: Lifted) {
        if let Some(drive) = engine.lease().drive(contents.home.drive).map(|it| it.id)
            && let Some(to) = engine.lease_mut().take_unit_for(contents.home)
        {
            let purpose = Purpose::Compaction(self.moves.len());
            self.writes.write(engine.io_mut(), purpose, to.start(), buffer);
            self.moves.push(Move { contents, to, drive, is_written: false });
        }
    }
}

impl Move {
    fn conclude<Q: Queue>(self, writes: &WriteBatch, engine: &mut Engine<Q>) {
        let Self { contents: ref contents @ Contents { key, at, .. }, to, .. } = self;
        // A lost drive's number may be another's by now.
        if engine.lease().drive(to.drive).is_none_or(|it| it.id != self.drive) {
            return;
        }
        let is_durable = self.is_written && writes.is_durable(engine.io(), to.drive);
        if is_durable && Contents::of(engine, key, at).as_ref() == Some(contents) {
            engine.record(Change::Put { key, homes: vec![(at, Some(to))], slots: Vec::new() });
        } else {
            engine.free_unit(to);
        }
    }
}

/// The first extent from this one on, with those of its homes that are to move.
fn next_homes<Q: Queue>(engine: &Engine<Q>, from: ExtentKey) -> Option<(ExtentKey, Vec<Unit>)> {
    let (key, extent) = engine.index().extents(from).next()?;
    Some((key, engine.lease().units_to_move(extent.row.homes.into_iter().flatten())))
}
