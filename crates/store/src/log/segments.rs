//! Where the log's addresses are on the drives.
//!
//! Each segment has a slab. If a write to it keeps failing, the rest of the segment takes a
//! *detour* to the same place in another slab, on another drive if need be.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::layout::{Address, DriveId, Geometry, Location, Slab};

pub struct Segments {
    geometry: Geometry,
    /// Each segment's slabs, in the order given, with the address from which each holds.
    slabs: BTreeMap<u64, Vec<(Address, Slab)>>,
    /// The same the other way round: each slab's drive and number, with each segment that it holds.
    by_slab: BTreeSet<(DriveId, u32, u64)>,
}

impl Segments {
    pub fn new(geometry: Geometry) -> Self {
        Self { geometry, slabs: BTreeMap::new(), by_slab: BTreeSet::new() }
    }

    pub fn insert(&mut self, from: Address, slab: Slab) {
        let segment = self.geometry.segment(from);
        self.slabs.entry(segment).or_default().push((from, slab));
        self.by_slab.insert((slab.drive_id, slab.number, segment));
    }

    /// Takes out the slab that holds from just this address, and so has nothing before a detour there.
    pub fn take_unused(&mut self, from: Address) -> Option<Slab> {
        let segment = self.geometry.segment(from);
        let (_, slab) = self.slabs.get_mut(&segment)?.pop_if(|(start, _)| *start == from)?;
        self.by_slab.remove(&(slab.drive_id, slab.number, segment));
        Some(slab)
    }

    pub fn remove(&mut self, segment: u64) -> impl Iterator<Item = Slab> + use<> {
        let slabs = self.slabs.remove(&segment).unwrap_or_default();
        slabs
            .iter()
            .for_each(|(_, it)| _ = self.by_slab.remove(&(it.drive_id, it.number, segment)));
        slabs.into_iter().map(|(_, slab)| slab)
    }

    /// Takes out the segments from this address on.
    pub fn split_off(&mut self, from: Address) -> Self {
        let first = self.geometry.segment(from);
        let by_slab = self.by_slab.extract_if(.., |(.., segment)| *segment >= first).collect();
        Self { geometry: self.geometry, slabs: self.slabs.split_off(&first), by_slab }
    }

    pub fn slab(&self, address: Address) -> Option<Slab> {
        let slabs = self.slabs.get(&self.geometry.segment(address))?;
        slabs.iter().rfind(|(from, _)| *from <= address).map(|(_, slab)| *slab)
    }

    pub fn slabs_of(&self, segment: u64) -> impl Iterator<Item = Slab> {
        self.slabs.get(&segment).into_iter().flatten().map(|(_, slab)| *slab)
    }

    pub fn locate(&self, address: Address) -> Option<Location> {
        Some(self.geometry.start(self.slab(address)?).plus(address % self.geometry.slab_blocks))
    }

    /// The segments that lie in this slab.
    pub fn sharers(&self, Slab { drive_id, number, .. }: Slab) -> impl Iterator<Item = u64> {
        self.by_slab.range((drive_id, number, 0)..=(drive_id, number, u64::MAX)).map(|it| it.2)
    }

    pub fn count(&self) -> u64 {
        self.slabs.len() as u64
    }

    pub fn numbers(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.slabs.keys().copied()
    }

    /// Each slab, with the addresses that it holds, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Range<Address>, Slab)> {
        self.slabs.iter().flat_map(|(&segment, slabs)| {
            let ends = slabs[1..].iter().map(|(from, _)| *from);
            let ends = ends.chain([self.geometry.addresses(segment).end]);
            slabs.iter().zip(ends).map(|(&(from, slab), end)| (from..end, slab))
        })
    }
}
