//! What each segment is being used for, and roughly how much of it is live.
//!
//! The counts of live blocks only steer the cleaner, which checks the maps before it frees
//! anything. So they may drift, when a whole extent or volume goes or after a restart, and the
//! scrub counts them afresh.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Extent, Position, VolumeId, checksum};
use serde::{Deserialize, Serialize};

use crate::layout::{ExtentKey, Geometry, Location, Pointer, Segment};

/// The most that a key takes in a summary.
const KEY_BYTES_MAX: usize = 15;

pub struct Segments {
    pub geometry: Geometry,
    rows: Vec<SegmentRow>,
    /// Free, and backed by space that was written before: the fast kind to write to. Those that the
    /// journal had lately are at the back.
    ready: VecDeque<Segment>,
    /// Free, and taking no space.
    hollow: BTreeSet<Segment>,
    /// The journal's closed segments that the cleaner has yet to pass, oldest first.
    pub young: VecDeque<Segment>,
    pub cold: Option<ColdHead>,
    /// The ends of closed segments that have never been written, and so take no space yet.
    pub tails: Vec<Range<Location>>,
    /// Blocks that are dead, but still counted.
    pub drift: u64,
    /// The recount has passed every extent before this one.
    pub recounted: ExtentKey,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SegmentRow {
    pub status: Status,
    pub live: u32,
    #[serde(skip)]
    recount: u32,
    /// Blocks known to be of no more use. Those of unapplied entries are neither live nor dead.
    #[serde(skip)]
    pub dead: u32,
    /// It has been filled before, and not discarded since.
    #[serde(skip)]
    is_reused: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Status {
    /// It holds nothing that is needed. It is in one of the pools, unless it has been taken.
    Free { written: bool },
    /// `first` is the position of its first frame. A cold segment has no frames: it is dated
    /// just before the part of the journal that replay needs, so that it never waits for a
    /// checkpoint. A head has no summary yet.
    Used { first: Position, summary: Option<Summary> },
}

/// A list of every [`ExtentKey`] that has had a block in the segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub pointer: Pointer,
    pub blocks: u32,
}

/// The segment that the cleaner is filling.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ColdHead {
    first: Position,
    /// Its first unused block.
    pub end: Location,
    pub keys: Vec<ExtentKey>,
}

/// The counts, as one volume changes them.
pub struct Ledger<'a> {
    segments: &'a mut Segments,
    volume: VolumeId,
}

/// The counts, as one extent changes them.
pub struct Account<'a> {
    segments: &'a mut Segments,
    recounted: bool,
}

impl SegmentRow {
    const HOLLOW: Self = Self {
        status: Status::Free { written: false },
        live: 0,
        recount: 0,
        dead: 0,
        is_reused: false,
    };
}

impl Summary {
    pub fn blocks_max(keys: usize) -> u64 {
        ((keys + 1) * KEY_BYTES_MAX).div_ceil(BLOCK_BYTES) as u64
    }

    /// With the blocks to write at `location`.
    pub fn of(mut keys: Vec<ExtentKey>, location: Location) -> (Self, Vec<u8>) {
        keys.sort_unstable();
        keys.dedup();
        let mut list = postcard::to_stdvec(&keys).expect("every key can be encoded");
        let blocks = list.len().div_ceil(BLOCK_BYTES);
        list.resize(blocks * BLOCK_BYTES, 0);
        (Self { pointer: Pointer { location, sum: checksum(&list) }, blocks: blocks as u32 }, list)
    }

    /// `None` if what was read is damaged.
    pub fn keys(self, list: &[u8]) -> Option<Vec<ExtentKey>> {
        postcard::from_bytes(Some(list).filter(|list| checksum(list) == self.pointer.sum)?).ok()
    }
}

impl Segments {
    pub fn new(geometry: Geometry) -> Self {
        let (ready, hollow, young, cold, tails, drift, recounted) = Default::default();
        let rows = vec![SegmentRow::HOLLOW];
        Self { geometry, rows, ready, hollow, young, cold, tails, drift, recounted }
    }

    pub fn rows(&self) -> &[SegmentRow] {
        &self.rows
    }

    pub fn ready(&self) -> u64 {
        self.ready.len() as u64
    }

    /// How many take space on the device.
    pub fn allocated(&self) -> u64 {
        (self.rows.len() - 1 - self.hollow.len()) as u64
    }

    /// How many are in neither pool.
    pub fn occupied(&self) -> u64 {
        self.allocated() - self.ready()
    }

    /// The best segment for the journal. There always is one: capacity is kept by refusing writes
    /// well before it runs out, and the journal must never be stuck.
    pub fn take(&mut self) -> Segment {
        self.ready.pop_back().unwrap_or_else(|| self.take_hollow())
    }

    /// A segment for writes that no one waits for. The journal is `left` that many ready ones.
    pub fn take_leaving(&mut self, left: u64) -> Segment {
        let spare = if self.ready() > left { self.ready.pop_front() } else { None };
        spare.unwrap_or_else(|| self.take_hollow())
    }

    pub fn take_hollow(&mut self) -> Segment {
        self.hollow.pop_first().unwrap_or_else(|| {
            self.rows.push(SegmentRow::HOLLOW);
            self.rows.len() as Segment - 1
        })
    }

    pub fn take_surplus(&mut self) -> Option<Segment> {
        self.ready.pop_front()
    }

    /// Puts a free segment in its pool.
    pub fn give_back(&mut self, segment: Segment, written: bool) {
        self.set(segment, Status::Free { written });
        self.row_mut(segment).is_reused = written;
        if written {
            self.ready.push_front(segment);
        } else {
            self.hollow.insert(segment);
        }
    }

    /// Puts a free segment where the journal will take it next.
    pub fn recycle(&mut self, segment: Segment) {
        self.row_mut(segment).is_reused = true;
        self.ready.push_back(segment);
    }

    pub fn set(&mut self, segment: Segment, status: Status) {
        let row = self.row_mut(segment);
        row.status = status;
        if let Status::Free { .. } = status {
            (row.live, row.recount, row.dead) = (0, 0, 0);
        }
    }

    /// A segment has been closed with this summary.
    pub fn note_tail(&mut self, Summary { pointer, blocks }: Summary) {
        let segment = self.geometry.segment(pointer.location);
        let tail = pointer.location + u64::from(blocks)..self.geometry.end(segment);
        if !tail.is_empty() && !self.row_mut(segment).is_reused {
            self.tails.push(tail);
        }
    }

    /// The journal has filled a segment, with this many frames.
    pub fn close_head(&mut self, segment: Segment, status: Status, frames: u64) {
        self.set(segment, status);
        self.row_mut(segment).dead += frames as u32;
        self.young.push_back(segment);
    }

    pub fn extend_cold(&mut self, end: Location, position: Position, keys: Vec<ExtentKey>) {
        let head = self.cold.get_or_insert(ColdHead { first: position, end, keys: Vec::new() });
        head.end = end;
        head.keys.extend(keys);
        let status = Status::Used { first: head.first, summary: None };
        self.set(self.geometry.segment(end), status);
    }

    pub fn close_cold(&mut self, summary: Summary) {
        let first = self.cold.take().map(|head| head.first).unwrap_or_default();
        let segment = self.geometry.segment(summary.pointer.location);
        self.set(segment, Status::Used { first, summary: Some(summary) });
    }

    pub fn restore(&mut self, first: Segment, rows: Vec<SegmentRow>) {
        for (segment, row) in (first..).zip(rows) {
            *self.row_mut(segment) = row;
        }
    }

    /// Ends a replay, during which the pools are empty.
    pub fn fill_pools(&mut self) {
        for segment in 1..self.rows.len() {
            if let Status::Free { written } = self.rows[segment].status {
                self.give_back(segment as Segment, written);
            }
        }
    }

    pub fn ledger(&mut self, volume: VolumeId) -> Ledger<'_> {
        Ledger { segments: self, volume }
    }

    pub fn start_recount(&mut self) {
        (self.drift, self.recounted) = (0, ExtentKey::default());
        self.rows.iter_mut().for_each(|row| row.recount = 0);
    }

    pub fn recount(&mut self, (volume, extent): ExtentKey, live: impl Iterator<Item = Location>) {
        for location in live {
            self.row_at(location).recount += 1;
        }
        self.recounted = (volume, extent + 1);
    }

    pub fn finish_recount(&mut self) {
        self.recounted = ExtentKey::default();
        self.rows.iter_mut().for_each(|row| row.live = row.recount);
    }

    fn row_at(&mut self, location: Location) -> &mut SegmentRow {
        self.row_mut(self.geometry.segment(location))
    }

    /// Replay may meet a segment before the image of its row.
    fn row_mut(&mut self, segment: Segment) -> &mut SegmentRow {
        if self.rows.len() <= segment as usize {
            self.rows.resize(segment as usize + 1, SegmentRow::HOLLOW);
        }
        &mut self.rows[segment as usize]
    }
}

impl Ledger<'_> {
    pub fn account(&mut self, extent: Extent) -> Account<'_> {
        let recounted = (self.volume, extent) < self.segments.recounted;
        Account { segments: self.segments, recounted }
    }

    /// Blocks have died whose locations are not at hand.
    pub fn write_off(&mut self, blocks: u64) {
        self.segments.drift += blocks;
    }
}

impl Account<'_> {
    pub fn gain(&mut self, location: Location) {
        let row = self.segments.row_at(location);
        row.live += 1;
        row.recount += u32::from(self.recounted);
    }

    pub fn lose(&mut self, location: Location) {
        let row = self.segments.row_at(location);
        row.live = row.live.saturating_sub(1);
        row.dead += 1;
        row.recount = row.recount.saturating_sub(self.recounted.into());
    }
}
