//! Checkpoints, which bound replay and let the cleaner have the journal before them.
//!
//! ```text
//!  Resting ─▶ Folding ─────▶ Imaging ───────────▶ Publishing ─────────────▶ Resting
//!             deltas into    the tables into the  once that is flushed: one
//!             pages          journal, in pieces   superblock, then the other
//! ```
//!
//! Nothing is frozen or copied. Each piece is exact at its own place in the journal, and the
//! changes that follow it there bring it up to date.

use std::time::Duration;

use baton_core::store::Store;
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Extent, Position, Time, VolumeId, checksum};

use super::{Credit, Pause, STEP, Turn};
use crate::change::{Change, Image};
use crate::disk::Disk;
use crate::io::Purpose;
use crate::jobs::{Permit, Task};
use crate::layout::{Checkpoint, ExtentKey, Segment, Superblock};
use crate::map::{Page, Place};
use crate::recovery::write_superblock;
use crate::store::LogStore;

/// The journal between two checkpoints is at least this many times the size of an image.
const SPACING: u64 = 12;
/// A checkpoint is paced to take this share of that journal.
const SPAN: f64 = 0.4;
/// The least pace once it has taken all of it. The foreground dirties at most one page a block.
const OVERDUE_PACE: f64 = 2.0;
const IDLE_BLOCKS_PER_MS: f64 = 0.5;
const ROWS_PER_PIECE: usize = 192;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub struct Checkpointer {
    phase: Phase,
    /// The journal's size when the last checkpoint began.
    began_at: u64,
    /// And by when it should have ended.
    overdue_at: u64,
    /// Blocks that count toward the next one besides those written since.
    owed: u64,
    image_blocks: f64,
    /// The blocks to write for each one of the foreground's.
    pace: f64,
    credit: Credit,
    permit: Permit,
    /// The journal from here on is needed for replay. It lags the superblock in memory.
    kept_from: Option<Position>,
}

#[derive(Clone, Copy)]
enum Phase {
    Resting,
    Folding(ExtentKey),
    Imaging(Checkpoint, Piece),
    /// Which copy is next.
    Publishing(usize, Pause),
}

/// The next piece of the image.
#[derive(Clone, Copy)]
enum Piece {
    Notes,
    Tombstones(VolumeId),
    Replica(VolumeId),
    Map(VolumeId, Extent),
    Cold,
    Segments(Segment),
}

impl Checkpointer {
    pub fn new(replayed_blocks: u64) -> Self {
        Self {
            phase: Phase::Resting,
            began_at: 0,
            overdue_at: 0,
            owed: replayed_blocks,
            image_blocks: 0.0,
            pace: 0.0,
            credit: Credit::default(),
            permit: Permit::default(),
            kept_from: None,
        }
    }

    pub fn owe(&mut self, blocks: u64) {
        self.owed += blocks;
    }
}

impl<D: Disk> LogStore<D> {
    /// Segments whose first frame is at or after this are needed for replay.
    pub(super) fn kept_from(&self) -> Position {
        self.upkeep.checkpointer.kept_from.unwrap_or(self.superblock.checkpoint.first)
    }

    pub(super) fn checkpoint(&mut self, turn: Turn) {
        if let Phase::Resting = self.upkeep.checkpointer.phase
            && !self.begin_if_due()
        {
            return;
        }
        let this = &mut self.upkeep.checkpointer;
        if self.journal.blocks() > this.overdue_at {
            this.pace = this.pace.max(OVERDUE_PACE);
        }
        let hurry = if self.upkeep.cleaner.is_starved() { 4.0 } else { 1.0 };
        this.credit.earn(hurry * (turn.written * this.pace + turn.elapsed_ms * IDLE_BLOCKS_PER_MS));
        for _ in 0..turn.width {
            let this = &self.upkeep.checkpointer;
            let may_go_on = this.credit.is_left() && this.permit.lent() < turn.width;
            match this.phase {
                Phase::Folding(from) if may_go_on => self.fold_next(from),
                Phase::Imaging(checkpoint, piece) if may_go_on => self.image(checkpoint, piece),
                Phase::Publishing(copy, pause) if pause.is_over(turn.now) => {
                    self.publish(copy);
                    break;
                }
                _ => break,
            }
        }
        self.upkeep.wake_by(turn.now + STEP);
    }

    /// The journal between two checkpoints, in blocks.
    pub(super) fn checkpoint_interval(&self) -> u64 {
        let image_blocks = self.upkeep.checkpointer.image_blocks as u64;
        (self.config.checkpoint_segments * self.segment_blocks()).max(SPACING * image_blocks)
    }

    fn begin_if_due(&mut self) -> bool {
        let (segment_blocks, interval) = (self.segment_blocks(), self.checkpoint_interval());
        let this = &mut self.upkeep.checkpointer;
        let image_blocks = this.image_blocks as u64;
        let early = segment_blocks + 2 * image_blocks;
        let since = self.journal.blocks() - this.began_at + this.owed;
        if since < if self.upkeep.cleaner.is_starved() { early } else { interval } {
            return false;
        }
        let dirty: usize = self.tables.volumes.values().map(|v| v.map.dirty_extents()).sum();
        this.pace = (dirty as f64 + this.image_blocks) / (SPAN * interval as f64);
        (this.began_at, this.owed) = (self.journal.blocks(), 0);
        this.overdue_at = this.began_at + interval;
        (this.phase, this.credit) = (Phase::Folding(ExtentKey::default()), Credit::default());
        true
    }

    fn fold_next(&mut self, from: ExtentKey) {
        let this = &mut self.upkeep.checkpointer;
        if let Some(key) = self.tables.next_extent(from, |map, from| map.dirty(from).next()) {
            this.phase = Phase::Folding((key.0, key.1 + 1));
            this.credit.spend(1.0);
            let task = Task::Fold(this.permit.clone());
            self.start(key, task);
        } else {
            let head = self.journal.head();
            let start = Checkpoint { segment: head.segment, first: head.first, last: head.first };
            (this.phase, this.image_blocks) = (Phase::Imaging(start, Piece::Notes), 0.0);
        }
    }

    /// Gives an extent whose page is loaded a new page, and no deltas.
    pub(crate) fn fold(&mut self, key: ExtentKey) {
        let slots: Vec<_> = self.loaded(key).slots().map(|(_, slot)| slot).collect();
        if let Some(old) = self.tables.page_of(key) {
            self.tables.cache.pop(&old);
        }
        if slots[0].place == Place::Zeros && slots.iter().all(|slot| *slot == slots[0]) {
            self.record(Change::Blank { key, version: slots[0].version }, None);
            return;
        }
        let mapped = slots.iter().filter_map(|slot| slot.pointer()).count() as u16;
        let page = Page::new(slots.into_iter());
        let change = Change::Page { key, sum: checksum(&page.0), mapped };
        self.record(change, Some(page.0.clone()));
        self.stats.pages_written += 1;
        let pointer = self.tables.page_of(key).expect("it has just been given one");
        self.tables.cache.put(pointer, page);
    }

    fn image(&mut self, mut checkpoint: Checkpoint, piece: Piece) {
        let (change, next) = self.piece(piece);
        if let Some(change) = change {
            self.journal.push(&change, None, &mut self.tables.segments);
            let blocks = self.journal.encoded_bytes() as f64 / BLOCK_BYTES as f64;
            self.upkeep.checkpointer.credit.spend(blocks);
            self.upkeep.checkpointer.image_blocks += blocks;
        }
        self.upkeep.checkpointer.phase = match next {
            Some(next) => Phase::Imaging(checkpoint, next),
            None => {
                checkpoint.last = self.sync();
                let old = std::mem::replace(&mut self.superblock.checkpoint, checkpoint);
                self.superblock.previous = old;
                self.superblock.revision += 1;
                self.upkeep.checkpointer.kept_from = Some(old.first);
                Phase::Publishing(0, Pause::No)
            }
        };
    }

    /// A piece of the image, and which comes next.
    fn piece(&self, piece: Piece) -> (Option<Change>, Option<Piece>) {
        let tables = &self.tables;
        let after = |volume: VolumeId| {
            volume.0.checked_add(1).map_or(Piece::Cold, |id| Piece::Replica(VolumeId(id)))
        };
        let (image, next) = match piece {
            Piece::Notes => {
                let notes = Change::Notes(tables.notes.clone());
                return (Some(notes), Some(Piece::Tombstones(VolumeId(0))));
            }
            Piece::Tombstones(from) => {
                let mut rest = tables.tombstones.range(from..).map(|(id, up_to)| (*id, *up_to));
                let image = Image::Tombstones(rest.by_ref().take(ROWS_PER_PIECE).collect());
                let next = rest.next().map(|(id, _)| Piece::Tombstones(id));
                (Some(image), next.or(Some(Piece::Replica(VolumeId(0)))))
            }
            Piece::Replica(from) => match tables.volumes.range(from..).next() {
                Some((id, volume)) => {
                    let image = Image::Replica(*id, Box::new(volume.replica.clone()));
                    (Some(image), Some(Piece::Map(*id, 0)))
                }
                None => (None, Some(Piece::Cold)),
            },
            Piece::Map(id, from) => {
                let image = tables.volumes.get(&id).map(|volume| volume.map.image(from));
                let until = image.as_ref().and_then(|image| image.until);
                let next = until.map_or(after(id), |until| Piece::Map(id, until));
                (image.map(|image| Image::Map(id, image)), Some(next))
            }
            Piece::Cold => {
                (Some(Image::Cold(tables.segments.cold.clone())), Some(Piece::Segments(0)))
            }
            Piece::Segments(first) => {
                let rest = &tables.segments.rows()[first as usize..];
                let rows = rest[..rest.len().min(ROWS_PER_PIECE)].to_vec();
                let next = Piece::Segments(first + rows.len() as Segment);
                let next = (rows.len() < rest.len()).then_some(next);
                (Some(Image::Segments { first, rows }), next)
            }
        };
        (image.map(Change::Image), next)
    }

    fn publish(&mut self, copy: usize) {
        if self.flushed() >= self.superblock.checkpoint.last {
            let write = write_superblock(&self.superblock, Superblock::COPIES[copy]);
            self.io.start(Purpose::Superblock, write);
            self.upkeep.checkpointer.phase = Phase::Publishing(copy, Pause::UnderWay);
        }
    }

    pub(crate) fn finish_superblock(&mut self, ok: bool, now: Time) {
        let this = &mut self.upkeep.checkpointer;
        let Phase::Publishing(copy, Pause::UnderWay) = this.phase else {
            unreachable!("only publishing writes the superblock")
        };
        if !ok {
            self.stats.write_errors += 1;
            this.phase = Phase::Publishing(copy, Pause::Until(now + RETRY_PAUSE));
        } else if copy + 1 < Superblock::COPIES.len() {
            this.phase = Phase::Publishing(copy + 1, Pause::No);
        } else {
            (this.phase, this.kept_from) = (Phase::Resting, None);
            self.stats.checkpoints += 1;
            self.upkeep.cleaner.look_again();
        }
    }
}
