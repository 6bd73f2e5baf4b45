//! The cold log: where blocks that have survived the log wait to be overwritten, in spare space.
//!
//! It has two kinds of segment. To the index, a block in either is simply still in the log.
//!
//! - Its *own* are filled in order by write-back. They hold bare blocks, with no frames, and are never
//!   replayed. The log proper records which slab each has, and which block is at each address. Their
//!   addresses lie above all of the log's.
//! - One that it has *adopted* was the log's oldest, and keeps its addresses and its slab. That is
//!   recorded nowhere: a restart finds a long log, and adopts the old part again.

use std::collections::VecDeque;

use super::Segments;
use crate::layout::{Address, COLD_START, Geometry, Slab};

pub struct ColdLog {
    geometry: Geometry,
    segments: Segments,
    /// The next address to give out. At a segment's start, it needs a slab first.
    end: Address,
    /// Those of both kinds, oldest first.
    by_age: VecDeque<u64>,
    /// Each of the log's segments before this one is adopted, or empty.
    adopted_end: u64,
}

impl ColdLog {
    /// It goes on in a new segment.
    pub fn new(geometry: Geometry, segments: Segments) -> Self {
        let last = segments.numbers().next_back();
        let end = last.map_or(COLD_START, |segment| geometry.addresses(segment).end);
        Self { geometry, by_age: segments.numbers().collect(), segments, end, adopted_end: 0 }
    }

    pub fn own_segments(&self) -> &Segments {
        &self.segments
    }

    pub fn by_age(&self) -> impl Iterator<Item = u64> {
        self.by_age.iter().copied()
    }

    pub fn count(&self) -> u64 {
        self.by_age.len() as u64
    }

    pub fn adopted(&self) -> u64 {
        self.count() - self.segments.count()
    }

    /// The numbers of the segments that are left to the log.
    pub fn others(&self) -> std::ops::Range<u64> {
        self.adopted_end..self.geometry.segment(COLD_START)
    }

    pub fn adopt(&mut self, segment: u64) {
        assert!(self.others().contains(&segment), "segments are adopted in order");
        self.by_age.push_back(segment);
        self.adopted_end = segment + 1;
    }

    /// The slab that it is filling, if that has room.
    pub fn open_slab(&self) -> Option<Slab> {
        self.segments.slab(self.end)
    }

    /// Goes on in this slab, from the address returned.
    pub fn open(&mut self, slab: Slab) -> Address {
        self.close(self.geometry.segment(self.end));
        self.segments.insert(self.end, slab);
        self.by_age.push_back(self.geometry.segment(self.end));
        self.end
    }

    /// No address is given out twice, so no write here can tear a block that is in use.
    pub fn take_address(&mut self) -> Address {
        assert!(self.open_slab().is_some(), "a segment is open");
        self.end += 1;
        self.end - 1
    }

    /// Nothing more will go into this segment.
    pub fn close(&mut self, segment: u64) {
        if self.segments.slabs_of(segment).next().is_some() {
            self.end = self.end.max(self.geometry.addresses(segment).end);
        }
    }

    pub fn remove(&mut self, segment: u64) -> impl Iterator<Item = Slab> + use<> {
        self.close(segment);
        self.by_age.retain(|it| *it != segment);
        self.segments.remove(segment)
    }
}
