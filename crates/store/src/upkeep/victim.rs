//! Which segment the cleaner takes next.
//!
//! ```text
//!   ┌──────── recycled, and hot survivors ──────┐
//!   ▼                                           │
//!  head ─▶ young ─▶ young ─▶ young ─▶ victim ───┘
//!                                       │ other survivors, or all of it where it lies
//!                                       ▼
//!                                      old ─▶ victim, once there are too many
//! ```
//!
//! Where overwrites come soon, the journal thus goes round and round a few segments. Those are
//! allocated, and likely in the device's cache, so a commit costs as little as it can. A segment
//! that is nearly all live, as after a bulk write, grows old where it is and is never copied.

use std::ops::Range;

use baton_proto::Position;
use baton_proto::limits::BLOCK_BYTES;
use bytes::Bytes;

use crate::disk::Disk;
use crate::layout::{ExtentKey, Location, Segment, bytes};
use crate::segments::{SegmentRow, Status, Summary};
use crate::store::LogStore;

/// A young segment stays where it is unless this much of it is dead.
const DEAD_PERCENT_MIN: u64 = 25;
/// A segment this empty is worth cleaning even with no excess: it is cheaper than a new one.
const BARGAIN_PERCENT: u64 = 10;
/// A segment fuller than this would take as much space again when moved.
const WORTHWHILE_PERCENT: u64 = 94;
/// How many segments are compared for one victim.
const CANDIDATES_MAX: usize = 8192;

/// A victim fuller than this is read whole, since a few long reads cost less than many short ones.
const READ_WHOLE_PERCENT: u64 = 10;
const PIECE_BLOCKS: u64 = 64;
/// What reading a piece costs, in blocks written.
pub const PIECE_COST: f64 = 24.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Age {
    Young,
    Old,
}

pub struct Victim {
    pub segment: Segment,
    pub age: Age,
    pub summary: Summary,
    pub copy: SegmentCopy,
    /// The extents left to visit, each from a block on. `None` until the summary has been read.
    pub visits: Option<Vec<(ExtentKey, u8)>>,
    /// The credit that all its work takes,
    pub cost: f64,
    /// and the blocks that the journal gains by it.
    gain: f64,
}

/// The start of a segment in memory, read piece by piece.
pub struct SegmentCopy {
    locations: Range<Location>,
    /// One for each read that was started. If it fails, the live blocks are read by themselves.
    pieces: Vec<Option<Bytes>>,
    reading: usize,
}

impl Victim {
    pub fn price(&self) -> f64 {
        self.cost / self.gain
    }
}

impl SegmentCopy {
    /// The next piece to read, and where it lies.
    pub fn next_read(&mut self) -> Option<(usize, Range<Location>)> {
        let start = Some(self.unread()).filter(|start| *start < self.locations.end)?;
        self.pieces.push(None);
        self.reading += 1;
        Some((self.pieces.len() - 1, start..self.unread().min(self.locations.end)))
    }

    pub fn take(&mut self, number: usize, data: Option<Bytes>) {
        self.pieces[number] = data;
        self.reading -= 1;
    }

    pub fn is_complete(&self) -> bool {
        self.reading == 0 && self.unread() >= self.locations.end
    }

    pub fn block(&self, location: Location) -> Option<Bytes> {
        let within = self.locations.contains(&location).then(|| location - self.locations.start)?;
        let piece = self.pieces.get((within / PIECE_BLOCKS) as usize)?.as_ref()?;
        let start = bytes(within % PIECE_BLOCKS) as usize;
        Some(piece.slice(start..start + BLOCK_BYTES))
    }

    fn unread(&self) -> Location {
        self.locations.start + self.pieces.len() as u64 * PIECE_BLOCKS
    }
}

impl<D: Disk> LogStore<D> {
    /// How many segments stay young. Those that replay may need always do.
    pub(super) fn ring_segments(&self) -> u64 {
        self.checkpoint_interval().div_ceil(self.segment_blocks()) + self.config.ring_spare_segments
    }

    pub(super) fn young_excess(&self) -> u64 {
        (self.tables.segments.young.len() as u64).saturating_sub(self.ring_segments())
    }

    pub(super) fn young_victim(&mut self) -> Option<Victim> {
        while self.young_excess() > 0 {
            let segment = self.tables.segments.young[0];
            let (_, live, summary) = self.closed(segment)?;
            let dead = self.tables.segments.rows()[segment as usize].dead;
            if self.percent(dead.into()) >= DEAD_PERCENT_MIN {
                return Some(self.victim(segment, Age::Young, live, summary));
            }
            self.tables.segments.young.pop_front();
        }
        None
    }

    pub(super) fn old_victim(&mut self) -> Option<Victim> {
        let percent_max = if self.excess() > 0 { WORTHWHILE_PERCENT } else { BARGAIN_PERCENT };
        let (rows, from) = (self.tables.segments.rows().len(), self.upkeep.cleaner.look_from);
        let count = rows.min(CANDIDATES_MAX);
        self.upkeep.cleaner.look_from = (from + count) % rows;
        let candidates = (from..).take(count).filter_map(|at| {
            let segment = (at % rows) as Segment;
            let (first, live, summary) = self.closed(segment)?;
            // A recent segment will be emptier if it is left a while. An old one will not.
            let age = ((self.journal.last().0 - first.0) as f64).sqrt();
            let worth = age * self.segment_blocks().saturating_sub(live) as f64 / (live + 1) as f64;
            (self.percent(live) < percent_max).then_some((worth, segment, live, summary))
        });
        let (_, segment, live, summary) = candidates.max_by(|a, b| a.0.total_cmp(&b.0))?;
        Some(self.victim(segment, Age::Old, live, summary))
    }

    /// The first frame, live blocks and summary of a closed segment that replay does not need.
    fn closed(&self, segment: Segment) -> Option<(Position, u64, Summary)> {
        match self.tables.segments.rows()[segment as usize] {
            SegmentRow { status: Status::Used { first, summary }, live, .. }
                if first < self.kept_from() && !self.upkeep.cleaner.kept.contains_key(&segment) =>
            {
                Some((first, live.into(), summary?))
            }
            _ => None,
        }
    }

    fn victim(&self, segment: Segment, age: Age, live: u64, summary: Summary) -> Victim {
        let start = self.superblock.geometry.start(segment);
        let whole = self.percent(live) >= READ_WHOLE_PERCENT;
        let end = if whole { summary.pointer.location } else { start };
        let copy = SegmentCopy { locations: start..end, pieces: Vec::new(), reading: 0 };
        let cost = (live + 1) as f64 + (end - start).div_ceil(PIECE_BLOCKS) as f64 * PIECE_COST;
        let gain = self.segment_blocks() - if age == Age::Old { live } else { 0 };
        Victim { segment, age, summary, copy, visits: None, cost, gain: gain as f64 }
    }

    fn percent(&self, blocks: u64) -> u64 {
        blocks * 100 / self.segment_blocks()
    }
}
