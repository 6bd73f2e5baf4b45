//! Write-back: each extent has a fixed home of 1 MiB, where its blocks go once the journal is done
//! with them.
//!
//! ```text
//!  waiting ───────────────▶ writing ──▶ flushing ──────────▶ adopting
//!  until nothing can want   in runs     once for a victim    the maps point home
//!  what the home holds
//! ```

use std::collections::VecDeque;
use std::time::Duration;

use baton_core::store::Store;
use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::{Position, Time, VolumeId};
use roaring::RoaringBitmap;

use super::Turn;
use crate::change::Change;
use crate::disk::{Buffer, Disk, Operation, Tag};
use crate::io::Purpose;
use crate::jobs::{Block, Swap, Task};
use crate::layout::{HOMES, Home, Location, Owner, Pointer, bytes};
use crate::map::Place;
use crate::store::LogStore;
use crate::tables::Tables;

/// How long write-back waits for a commit that the foreground pays for.
const COMMIT_PATIENCE: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Homes {
    count: u32,
    free: RoaringBitmap,
    /// Of removed volumes. The present victim may still write to these.
    released: RoaringBitmap,
    waiting: VecDeque<Piece>,
    written: Vec<(Owner, Vec<Swap>)>,
    operations: usize,
    flush_begun: bool,
    failed: bool,
}

/// Blocks of one extent, with their data.
struct Piece {
    owner: Owner,
    start: Location,
    blocks: Vec<Block>,
    /// Until this is flushed, a restart could find a map that points to the home's older blocks.
    position: Position,
    /// Reads before this one may be of those older blocks.
    tag: Tag,
    since: Time,
}

pub enum Progress {
    UnderWay,
    Done,
    /// Nothing is known of what the homes hold, and nothing points to it.
    Failed,
}

impl Homes {
    pub fn new(tables: &Tables) -> Self {
        let rows = tables.volumes.values().flat_map(|volume| volume.map.rows(..));
        let taken: RoaringBitmap = rows.filter_map(|(_, row)| row.home).map(u32::from).collect();
        let count = taken.max().unwrap_or(0);
        let mut free = RoaringBitmap::new();
        free.insert_range(1..=count);
        Self { count, free: free - taken, ..Self::default() }
    }

    pub fn under_way(&self) -> usize {
        self.waiting.len() + self.operations
    }

    pub fn finish(&mut self, ok: bool) {
        self.operations -= 1;
        self.failed |= !ok;
    }

    fn take(&mut self) -> Home {
        let number = self.free.min().unwrap_or(self.count + 1);
        self.free.remove(number);
        self.count = self.count.max(number);
        Home::new(number).expect("homes are numbered from 1")
    }
}

impl<D: Disk> LogStore<D> {
    pub(super) fn give_home(&mut self, owner: Owner) {
        if self.tables.volume(owner.0).map.row(owner.1).home.is_none() {
            let home = self.upkeep.homes.take();
            self.record(Change::Home { owner, home }, None);
        }
    }

    pub(crate) fn release_homes(&mut self, volume: VolumeId) {
        let rows = self.tables.volumes.get(&volume).into_iter().flat_map(|v| v.map.rows(..));
        self.upkeep.homes.released.extend(rows.filter_map(|(_, row)| row.home).map(u32::from));
    }

    pub(crate) fn send_home(&mut self, owner: Owner, blocks: Vec<Block>) {
        let home = self.tables.volumes.get(&owner.0).and_then(|v| v.map.row(owner.1).home);
        let Some(home) = home else { return };
        self.upkeep.homes.waiting.push_back(Piece {
            owner,
            start: HOMES + u64::from(home.get() - 1) * EXTENT_BLOCKS,
            blocks,
            position: self.journal.last(),
            tag: self.io.next_tag(),
            since: self.upkeep.last_turn,
        });
    }

    /// With `last`, the victim has no more blocks to give.
    pub(super) fn write_back(&mut self, last: bool, turn: Turn) -> Progress {
        self.write_waiting(turn.now);
        let this = &mut self.upkeep.homes;
        if !last || this.under_way() > 0 {
            return Progress::UnderWay;
        }
        if this.failed || this.written.is_empty() {
            this.free |= std::mem::take(&mut this.released);
            (this.written, this.flush_begun) = (Vec::new(), false);
            return if std::mem::take(&mut this.failed) {
                Progress::Failed
            } else {
                Progress::Done
            };
        }
        if std::mem::replace(&mut this.flush_begun, true) {
            for (owner, swaps) in
                this.written.split_off(this.written.len().saturating_sub(turn.width))
            {
                self.swap_then(owner, swaps, Task::Finish(self.upkeep.cleaner.permit()));
            }
        } else {
            this.operations += 1;
            self.io.start(Purpose::WriteBack, Operation::Flush);
        }
        Progress::UnderWay
    }

    fn write_waiting(&mut self, now: Time) {
        let Some(first) = self.upkeep.homes.waiting.front() else { return };
        if first.position > self.flushed() && now - first.since >= COMMIT_PATIENCE {
            self.sync();
        }
        let (flushed, oldest_read) = (self.flushed(), self.io.oldest_read());
        let this = &mut self.upkeep.homes;
        let is_safe = |piece: &mut Piece| piece.position <= flushed && piece.tag <= oldest_read;
        while let Some(Piece { owner, start, blocks, .. }) = this.waiting.pop_front_if(is_safe) {
            let place = |block: &Block| start + u64::from(block.number);
            for run in blocks.chunk_by(|a, b| place(a) + 1 == place(b)) {
                let mut buffer = Buffer::with_capacity(bytes(run.len() as u64) as usize);
                run.iter().flat_map(|block| &block.data).for_each(|data| buffer.extend(data));
                let write =
                    Operation::Write { offset: bytes(place(&run[0])), buffer, durable: false };
                self.io.start(Purpose::WriteBack, write);
                this.operations += 1;
            }
            self.stats.moved_blocks += blocks.len() as u64;
            let swaps = blocks.iter().filter_map(|block| {
                let new = Place::Data(Pointer { location: place(block), ..block.slot.pointer()? });
                Some(Swap { number: block.number, old: block.slot, new })
            });
            this.written.push((owner, swaps.collect()));
        }
    }
}
