//! The cold log: slabs that write-back fills in order with blocks whose homes are scattered.
//!
//! It holds bare blocks, with no frames, and is never replayed. The log proper records which slab
//! each of its segments has, and which block is at each address. Its addresses lie above all of the
//! log's, so to the index a block here is simply still in the log.

use super::Segments;
use crate::layout::{Address, COLD_START, Geometry, Slab};

pub struct ColdLog {
    geometry: Geometry,
    segments: Segments,
    /// The next address to give out. At a segment's start, it needs a slab first.
    end: Address,
}

impl ColdLog {
    /// It goes on in a new segment.
    pub fn new(geometry: Geometry, segments: Segments) -> Self {
        let last = segments.numbers().next_back();
        let end = last.map_or(COLD_START, |segment| geometry.addresses(segment).end);
        Self { geometry, segments, end }
    }

    pub fn segments(&self) -> &Segments {
        &self.segments
    }

    /// The slab that it is filling, if that has room.
    pub fn open_slab(&self) -> Option<Slab> {
        self.segments.slab(self.end)
    }

    /// Goes on in this slab, from the address returned.
    pub fn open(&mut self, slab: Slab) -> Address {
        self.close(self.geometry.segment(self.end));
        self.segments.insert(self.end, slab);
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
        self.segments.remove(segment)
    }
}
