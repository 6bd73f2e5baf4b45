//! The cold head, where the cleaner puts the blocks that it moves.
//!
//! A block that has outlived its segment is likely to live on. Back in the journal it would lie
//! among blocks that soon die, and be moved again and again. Its new copy is durable before the
//! journal points to it.

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::{Position, Time};

use super::Pause;
use crate::change::Change;
use crate::disk::{Buffer, Disk, Operation};
use crate::io::Purpose;
use crate::jobs::{Block, Swap, Task};
use crate::layout::{ExtentKey, Location, Pointer, Segment, blocks, bytes};
use crate::map::Place;
use crate::segments::Summary;
use crate::store::LogStore;

/// Each write costs a flush, so it waits for this many blocks.
const WRITE_BLOCKS_MIN: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Cold {
    /// Blocks that have been read from the victim, with their data.
    survivors: VecDeque<(ExtentKey, Block)>,
    /// A segment that has been taken, but has nothing in it yet.
    taken: Option<Segment>,
    writing: Option<Write>,
    pause: Pause,
}

enum Write {
    /// This many of the survivors.
    Survivors(Location, usize),
    Summary(Summary),
}

impl Cold {
    pub fn waiting_blocks(&self) -> usize {
        self.survivors.len()
    }

    pub fn add(&mut self, key: ExtentKey, survivors: Vec<Block>) {
        self.survivors.extend(survivors.into_iter().map(|block| (key, block)));
    }
}

impl<D: Disk> LogStore<D> {
    /// With `last`, no more survivors will come until these have been written.
    pub(super) fn write_cold(&mut self, last: bool, now: Time) {
        let enough = if last { 1 } else { WRITE_BLOCKS_MIN };
        if self.upkeep.cold.survivors.len() < enough || !self.upkeep.cold.pause.is_over(now) {
            return;
        }
        let (start, room) = self.cold_room();
        let this = &mut self.upkeep.cold;
        let count = this.survivors.len().min(room as usize);
        let mut buffer = Buffer::with_capacity(bytes(count as u64) as usize);
        this.writing = Some(match &self.tables.segments.cold {
            Some(head) if count == 0 => {
                let (summary, list) = Summary::of(head.keys.clone(), start);
                buffer.extend(&list);
                Write::Summary(summary)
            }
            _ => {
                let survivors = this.survivors.iter().take(count);
                survivors.flat_map(|(_, block)| &block.data).for_each(|data| buffer.extend(data));
                Write::Survivors(start, count)
            }
        });
        this.pause = Pause::UnderWay;
        let write = Operation::Write { offset: bytes(start), buffer, durable: true };
        self.io.start(Purpose::Cold, write);
    }

    /// Where the next write goes, and how many blocks it may have.
    fn cold_room(&mut self) -> (Location, u64) {
        let geometry = self.superblock.geometry;
        let (start, keys) = match &self.tables.segments.cold {
            Some(head) => (head.end, head.keys.len()),
            None => {
                let taken = self.upkeep.cold.taken.unwrap_or_else(|| self.take_cold_segment());
                (geometry.start(*self.upkeep.cold.taken.insert(taken)), 0)
            }
        };
        let left = geometry.end(geometry.segment(start)) - start;
        let room = left.saturating_sub(Summary::blocks_max(keys + left as usize));
        (start, room.min(blocks(self.config.commit_bytes_max)))
    }

    pub(crate) fn finish_cold(&mut self, ok: bool, now: Time) {
        let this = &mut self.upkeep.cold;
        this.pause = if ok { Pause::No } else { Pause::Until(now + RETRY_PAUSE) };
        match this.writing.take().filter(|_| ok) {
            Some(Write::Survivors(start, count)) => self.adopt(start, count),
            Some(Write::Summary(summary)) => {
                self.tables.segments.note_tail(summary);
                self.record(Change::ColdClosed(summary), None);
            }
            None => self.stats.write_errors += 1,
        }
    }

    /// Points the maps at the survivors' new copies.
    fn adopt(&mut self, start: Location, count: usize) {
        self.upkeep.cold.taken = None;
        let written: Vec<_> = (start..).zip(self.upkeep.cold.survivors.drain(..count)).collect();
        let extents = written.chunk_by(|(_, (a, _)), (_, (b, _))| a == b);
        let keys = extents.clone().map(|blocks| blocks[0].1.0).collect();
        // Replay needs no cold segment, so it is dated such that it never waits for a checkpoint.
        let (end, position) = (start + count as u64, Position(self.kept_from().0 - 1));
        self.record(Change::ColdWritten { end, position, keys }, None);
        self.stats.moved_blocks += count as u64;
        for blocks in extents {
            let swaps = blocks.iter().filter_map(|(location, (_, block))| {
                let new = Place::Data(Pointer { location: *location, ..block.slot.pointer()? });
                Some(Swap { number: block.number, old: block.slot, new })
            });
            self.swap_then(
                blocks[0].1.0,
                swaps.collect(),
                Task::Finish(self.upkeep.cleaner.permit()),
            );
        }
    }
}
