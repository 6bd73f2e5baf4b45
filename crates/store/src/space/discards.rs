//! Tells a block device which slabs are free, so that an SSD need not keep moving their old contents.
//!
//! Only a slab that could be handed out is discarded, so no restart needs it. Nothing records what has
//! been discarded: each start goes over all the free slabs again.

use std::ops::Range;

use roaring::RoaringBitmap;

#[derive(Default)]
pub struct Discards {
    /// The slabs that were freed in this period, in the last, and before. Any may be in use again.
    fresh: RoaringBitmap,
    waiting: RoaringBitmap,
    due: RoaringBitmap,
}

impl Discards {
    pub fn new(free: RoaringBitmap) -> Self {
        Self { fresh: free, ..Self::default() }
    }

    pub fn note_freed(&mut self, slab: u32) {
        self.waiting.remove(slab);
        self.due.remove(slab);
        self.fresh.insert(slab);
    }

    /// A slab waits for a whole period, in which it may be reused, or its neighbours freed.
    pub fn end_period(&mut self, free: &RoaringBitmap) {
        self.due |= std::mem::replace(&mut self.waiting, std::mem::take(&mut self.fresh)) & free;
    }

    /// The next run of at most `slabs`. The highest go first, since they are the last to be handed out.
    pub fn take(&mut self, free: &RoaringBitmap, slabs: usize) -> Option<Range<u32>> {
        if !free.contains(self.due.max()?) {
            self.due &= free;
        }
        let end = self.due.max()? + 1;
        let is_due = |slab: &u32| self.due.contains(*slab) && free.contains(*slab);
        let start = (0..end).rev().take(slabs).take_while(is_due).last()?;
        self.due.remove_range(start..end);
        Some(start..end)
    }
}
