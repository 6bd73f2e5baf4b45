//! Which of a drive's slabs [compaction](crate::compaction) is emptying.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use roaring::RoaringBitmap;

use crate::bits::Bits;

#[derive(Default)]
pub struct Emptying {
    slabs: RoaringBitmap,
    /// A unit has left them since the last review.
    has_progressed: bool,
    /// Those that stayed in use, as for a page or a damaged block. All others are tried before them.
    passed_over: RoaringBitmap,
}

impl Emptying {
    pub fn is_under_way(&self) -> bool {
        !self.slabs.is_empty()
    }

    pub fn contains(&self, slab: u32) -> bool {
        self.slabs.contains(slab)
    }

    pub fn note_unit_freed(&mut self, slab: u32) {
        self.has_progressed |= self.contains(slab);
    }

    pub fn note_slab_freed(&mut self, slab: u32) {
        self.slabs.remove(slab);
    }

    /// Chooses the `count` with the most `free_units`, unless the last choice is still being emptied.
    pub fn review(&mut self, count: u64, free_units: &BTreeMap<u32, Bits>) {
        if count == 0 {
            *self = Self::default();
        } else if !(std::mem::take(&mut self.has_progressed) && self.is_under_way()) {
            self.passed_over |= &self.slabs;
            let untried = free_units.iter().filter(|(slab, _)| !self.passed_over.contains(**slab));
            let mut untried = Vec::from_iter(untried);
            untried.sort_by_key(|(_, free)| Reverse(free.len()));
            self.slabs = untried.iter().take(count as usize).map(|(slab, _)| **slab).collect();
            if untried.is_empty() {
                self.passed_over.clear();
            }
        }
    }
}
