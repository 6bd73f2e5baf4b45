//! Which segment the cleaner takes next, by cost and benefit, and the copy of its live blocks.

use std::ops::Range;

use baton_proto::Position;
use baton_proto::limits::BLOCK_BYTES;
use bytes::Bytes;

use crate::disk::Disk;
use crate::layout::{ExtentKey, Location, Segment, bytes};
use crate::map::Slot;
use crate::segments::{SegmentRow, Status};
use crate::store::LogStore;
use crate::summary::Summary;

/// A segment with less in it is cleaned even with no excess: that costs next to nothing.
const BARGAIN_PERCENT: u64 = 1;
/// A segment fuller than this would take as much space again when moved.
const WORTHWHILE_PERCENT: u64 = 94;
/// How many segments are compared for one victim.
const CANDIDATES_MAX: usize = 8192;

/// The longest read.
const PIECE_BLOCKS: u64 = 64;

/// What is left to do for one extent.
pub enum Visit {
    /// The blocks that the summary lists for it.
    Listed(Vec<(u8, Slot)>),
    /// Its map is searched, from this block on.
    Search(u8),
}

pub struct Victim {
    pub segment: Segment,
    pub summary: Summary,
    pub copy: SegmentCopy,
    /// The extents left to visit. `None` until the summary has been read.
    pub visits: Option<Vec<(ExtentKey, Visit)>>,
    /// The credit that all its work takes,
    pub cost: f64,
    /// and the blocks that the journal gains by it.
    gain: f64,
}

/// The live blocks of a segment in memory, read piece by piece.
pub struct SegmentCopy {
    /// In order. Blocks that are in none, or in one whose read fails, are read by themselves.
    pieces: Vec<(Range<Location>, Option<Bytes>)>,
    started: usize,
    finished: usize,
}

impl Victim {
    pub fn price(&self) -> f64 {
        self.cost / self.gain
    }
}

impl SegmentCopy {
    /// The next piece to read, and where it lies.
    pub fn next_read(&mut self) -> Option<(usize, Range<Location>)> {
        let (number, (piece, _)) = (self.started, self.pieces.get(self.started)?);
        self.started += 1;
        Some((number, piece.clone()))
    }

    pub fn take(&mut self, number: usize, data: Option<Bytes>) {
        self.pieces[number].1 = data;
        self.finished += 1;
    }

    pub fn is_complete(&self) -> bool {
        self.finished == self.pieces.len()
    }

    pub fn block(&self, location: Location) -> Option<Bytes> {
        let number = self.pieces.partition_point(|(piece, _)| piece.end <= location);
        let (piece, data) = self.pieces.get(number)?;
        let start = bytes(location.checked_sub(piece.start)?) as usize;
        Some(data.as_ref()?.slice(start..start + BLOCK_BYTES))
    }
}

impl<D: Disk> LogStore<D> {
    pub(super) fn best_victim(&mut self) -> Option<Victim> {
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
        Some(self.victim(segment, live, summary))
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

    fn victim(&self, segment: Segment, live: u64, summary: Summary) -> Victim {
        let start = self.superblock.geometry.start(segment);
        let mut pieces = Vec::<(Range<Location>, _)>::new();
        for at in (start..summary.pointer.location).filter(|at| self.tables.segments.bits.get(*at))
        {
            match pieces.last_mut() {
                Some((piece, _)) if piece.end == at && at - piece.start < PIECE_BLOCKS => {
                    piece.end += 1
                }
                _ => pieces.push((at..at + 1, None)),
            }
        }
        let copy = SegmentCopy { pieces, started: 0, finished: 0 };
        // Each live block is read and written.
        let (cost, gain) = ((2 * live + 1) as f64, (self.segment_blocks() - live) as f64);
        Victim { segment, summary, copy, visits: None, cost, gain }
    }

    fn percent(&self, blocks: u64) -> u64 {
        blocks * 100 / self.segment_blocks()
    }
}
