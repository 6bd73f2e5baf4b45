//! Compaction: moving homes together, so that free units become whole slabs, and loose blocks together,
//! so that free cells become whole units.
//!
//! A log can use only whole slabs. A node that was once full may have few of those, however much has been
//! trimmed since. The pool then names slabs to be emptied, and each shard moves its homes and cells out
//! of them. Likewise no home can use a free cell. So a shard with many empties its sparser units.
//!
//! ```text
//!  read and verify ──▶ write to a free place elsewhere ──▶ flush ──▶ record it, if nothing has changed
//! ```
//!
//! No data goes through the log, so this works when the log has no room for any.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::peer::Space;
use bytes::Bytes;

use crate::bits::Bits;
use crate::drive::{Buffer, Queue};
use crate::engine::{EXTENT_COST, Engine};
use crate::index::{Change, Garbage, PagePointer, Place, Slot};
use crate::io::{Finished, Purpose, WriteBatch};
use crate::jobs::{Jobs, Permit, Places, Route, Task};
use crate::layout::{Cell, DriveId, ExtentKey, UNIT_BLOCKS, UNIT_BYTES};

/// A batch takes no further extent once it has this many blocks.
const BATCH_BLOCKS: u64 = 16 * UNIT_BLOCKS;
/// The pause between two rounds. The second finds what was in flux during the first.
const REST: Duration = Duration::from_millis(500);
/// Loose blocks are moved together once there is a free cell for this many of them, on a node with room
/// and on one without.
const BLOCKS_PER_FREE_CELL: [u64; 2] = [8, 64];
/// Fewer may not be enough to free a unit.
const FREE_CELLS_MIN: u64 = 2 * UNIT_BLOCKS;

#[derive(Default)]
pub struct Compaction {
    /// `None` between two rounds.
    round: Option<Round>,
    rest_until: Time,
    /// How many cells were free after a round that could move none. Another would do no better.
    fruitless_at: Option<u64>,
    reading: Permit,
    moves: Vec<Move>,
    writes: WriteBatch,
}

struct Round {
    /// `None` once it has been through every extent.
    cursor: Option<ExtentKey>,
    /// Whether it empties sparse units of cells, and whether it has moved anything.
    packs_cells: bool,
    has_moved: bool,
}

/// A home or a cell whose blocks have all been read and verified.
pub struct Lifted {
    contents: Contents,
    buffer: Buffer,
}

struct Move {
    contents: Contents,
    /// For a home, its first.
    to: Cell,
    drive: DriveId,
    is_written: bool,
}

/// All that the index says of one home or cell of an extent. While that is the same, so is its data.
#[derive(PartialEq)]
struct Contents {
    key: ExtentKey,
    part: Part,
    from: Cell,
    blocks: Bits,
    page: Option<PagePointer>,
    deltas: Vec<(u8, Slot)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Part {
    /// That of this unit of the extent.
    Home(usize),
    /// That of this loose block.
    Cell(u8),
}

impl Contents {
    /// `None` unless all of its data is intact and at rest, so that nothing is on its way there.
    fn of<Q: Queue>(engine: &Engine<Q>, key: ExtentKey, part: Part) -> Option<Self> {
        let extent = engine.index().extent(key)?;
        let (from, span) = match part {
            Part::Home(at) => {
                let unit = extent.row.homes[at]?;
                (Cell { unit, within: 0 }, Bits::of_groups(1 << at) & !extent.loose.blocks())
            }
            Part::Cell(block) => (extent.loose.get(block)??, Bits::from_iter([block])),
        };
        let deltas = Vec::from_iter(extent.deltas().filter(|(block, _)| span.contains(*block)));
        let damaged = engine.index().volume(key.0).replica().missing_blocks.damaged(key.1);
        let is_at_rest = (damaged & span).is_empty()
            && engine.log().unwritten_unit(from.unit).is_none()
            && deltas.iter().all(|(_, slot)| matches!(slot.place, Place::Home | Place::Zeros));
        let (blocks, page) = (extent.row.data & span, extent.row.page);
        is_at_rest.then_some(Self { key, part, from, blocks, page, deltas })
    }
}

impl Lifted {
    pub fn home<Q: Queue>(
        engine: &Engine<Q>,
        key: ExtentKey,
        at: usize,
        blocks: &[(u8, Slot, Bytes)],
    ) -> Option<Self> {
        let contents = Contents::of(engine, key, Part::Home(at))?;
        let mut buffer = Buffer::with_capacity(UNIT_BYTES);
        for within in 0..UNIT_BLOCKS {
            let found = blocks.iter().find(|(block, ..)| u64::from(*block) % UNIT_BLOCKS == within);
            buffer.extend(found.map_or(&[0; BLOCK_BYTES], |(.., data)| data));
        }
        Some(Self { contents, buffer })
    }

    pub fn cell<Q: Queue>(
        engine: &Engine<Q>,
        key: ExtentKey,
        block: u8,
        data: &[u8],
    ) -> Option<Self> {
        let contents = Contents::of(engine, key, Part::Cell(block))?;
        let mut buffer = Buffer::with_capacity(BLOCK_BYTES);
        buffer.extend(data);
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
            let moved = self.moves.drain(..).filter(|it| it.conclude(&writes, engine)).count();
            self.round.iter_mut().for_each(|round| round.has_moved |= moved > 0);
        }
        let is_compacting = engine.lease().outlook().is_compacting;
        let is_over = |it: &mut Round| it.cursor.is_none() || !(it.packs_cells || is_compacting);
        if let Some(round) = self.round.take_if(is_over) {
            engine.cells_mut().reopen();
            let is_fruitless = round.packs_cells && !round.has_moved;
            self.fruitless_at = is_fruitless.then(|| engine.cells().free_cells());
            self.rest_until = now + REST;
        }
        if self.round.is_none() {
            let packs_cells = self.has_many_free_cells(engine);
            if now < self.rest_until || !(packs_cells || is_compacting) {
                return Some(self.rest_until).filter(|at| now < *at);
            }
            let cursor = Some(ExtentKey::default());
            self.round = Some(Round { cursor, packs_cells, has_moved: false });
        }
        self.read_more(engine, jobs);
        (self.reading.lent() == 0).then_some(now)
    }

    pub fn finish(&mut self, number: usize, done: &Finished) {
        self.writes.finish(done);
        if let Some(it) = self.moves.get_mut(number) {
            it.is_written = done.result.is_ok();
        }
    }

    /// The places that it has taken, and has yet to record.
    pub fn unrecorded<Q: Queue>(&self, engine: &Engine<Q>) -> impl Iterator<Item = Garbage> {
        self.moves.iter().filter(|it| !it.is_lost(engine)).map(Move::place)
    }

    /// A merge that is under way frees most of its units whole, so a node with room waits for that.
    fn has_many_free_cells<Q: Queue>(&self, engine: &Engine<Q>) -> bool {
        let (free, is_full) = (engine.cells().free_cells(), engine.space() != Space::Ample);
        free >= FREE_CELLS_MIN
            && free * BLOCKS_PER_FREE_CELL[usize::from(is_full)] > engine.cells().used_cells()
            && Some(free) != self.fruitless_at
            && (is_full || engine.index().tally().merging_layers == 0)
    }

    fn read_more<Q: Queue>(&mut self, engine: &mut Engine<Q>, jobs: &mut Jobs) {
        let (Round { cursor, packs_cells, .. }, mut blocks) =
            (self.round.as_mut().expect("one is under way"), 0);
        while let Some(from) = cursor.take()
            && let Some((key, places)) = next_places(engine, from, *packs_cells)
        {
            *cursor = Some((key.0, key.1.next()));
            blocks += places.homes.len() as u64 * UNIT_BLOCKS + places.loose.len();
            if !places.is_empty() {
                jobs.start(engine, key, Task::Vacate(self.reading.clone(), places, Route::Direct));
            }
            if blocks >= BATCH_BLOCKS || !engine.spend(EXTENT_COST) {
                return;
            }
        }
    }

    fn write<Q: Queue>(&mut self, engine: &mut Engine<Q>, Lifted { contents, buffer }: Lifted) {
        let to = match contents.part {
            _ if engine.lease().drive(contents.from.unit.drive).is_none() => None,
            Part::Home(_) => {
                let unit = engine.lease_mut().take_unit_for(contents.from.unit);
                unit.map(|unit| Cell { unit, within: 0 })
            }
            Part::Cell(_) => engine.take_cell_for(contents.from),
        };
        if let Some(to) = to {
            let drive = engine.lease().drive(to.unit.drive).expect("it has just given room").id;
            let purpose = Purpose::Compaction(self.moves.len());
            self.writes.write(engine.io_mut(), purpose, to.location(), buffer);
            self.moves.push(Move { contents, to, drive, is_written: false });
        }
    }
}

impl Move {
    /// Returns whether it was recorded.
    fn conclude<Q: Queue>(&self, writes: &WriteBatch, engine: &mut Engine<Q>) -> bool {
        let Self { contents: ref contents @ Contents { key, part, .. }, to, .. } = *self;
        if self.is_lost(engine) {
            return false;
        }
        let is_durable = self.is_written && writes.is_durable(engine.io(), to.unit.drive);
        if !is_durable || Contents::of(engine, key, part).as_ref() != Some(contents) {
            engine.free(self.place());
            return false;
        }
        engine.stats_mut().compacted_cells += u64::from(matches!(part, Part::Cell(_)));
        engine.record(match part {
            Part::Home(at) => {
                Change::Put { key, homes: vec![(at, Some(to.unit))], slots: Vec::new() }
            }
            Part::Cell(block) => Change::Cells { key, cells: vec![(block, Some(to))] },
        });
        true
    }

    /// A lost drive's number may be another's by now.
    fn is_lost<Q: Queue>(&self, engine: &Engine<Q>) -> bool {
        engine.lease().drive(self.to.unit.drive).is_none_or(|it| it.id != self.drive)
    }

    fn place(&self) -> Garbage {
        match self.contents.part {
            Part::Home(_) => Garbage::Unit(self.to.unit),
            Part::Cell(_) => Garbage::Cell(self.to),
        }
    }
}

/// The first extent from this one on, with those of its places that are to move.
fn next_places<Q: Queue>(
    engine: &mut Engine<Q>,
    from: ExtentKey,
    packs_cells: bool,
) -> Option<(ExtentKey, Places)> {
    let (key, extent) = engine.index().extents(from).next()?;
    let shared = Vec::from_iter(extent.loose.cells().map(|cell| cell.unit));
    let leaving = match engine.lease().outlook().is_compacting {
        true => engine.lease().units_to_move(extent.units()),
        false => Vec::new(),
    };
    for unit in shared {
        match leaving.contains(&unit) {
            true => engine.cells_mut().close(unit),
            false if packs_cells => engine.cells_mut().close_if_sparse(unit),
            false => {}
        }
    }
    let must_move = |unit| leaving.contains(&unit) || engine.cells().is_closed(unit);
    Some((key, Places::of(engine.index().extent(key)?, must_move)))
}
