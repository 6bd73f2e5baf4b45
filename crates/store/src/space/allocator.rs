//! One drive's free space.
//!
//! Only *backed* slabs are handed out: those that have their room on the device. On a thick device
//! that is all of them. On a thin one the pool keeps a stock, ahead of need.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io::ErrorKind;
use std::ops::Range;

use roaring::RoaringBitmap;

use super::discards::Discards;
use super::emptying::Emptying;
use crate::bits::Bits;
use crate::drive::{DEVICE_BYTES_MAX, Provisioning};
use crate::layout::{Geometry, header};

/// Each kind of slab keeps to its own half of the drive while it can. In a folder that puts them in
/// different files, so that a commit never waits for a home's file system metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Half {
    Homes,
    Logs,
}

pub struct Allocator {
    geometry: Geometry,
    is_thin: bool,
    /// It keeps all of its quota backed, though it is thin.
    is_preallocated: bool,
    halves: [Range<u32>; 2],
    /// The most slabs that may be backed, by the configuration; and by the device's free space.
    quota: u64,
    device_limit: u64,
    /// The device has refused room, whatever it reports as free, and has given none since.
    is_refused: bool,
    /// The quota, or more while the node could not otherwise commit.
    allowance: u64,
    backed: u64,
    /// Those of them whose operation is under way.
    backing: u64,
    /// Backed, and wholly unused.
    free: RoaringBitmap,
    /// The free units of each slab that has both free and used ones.
    partial: BTreeMap<u32, Bits>,
    emptying: Emptying,
    /// Where the search for a unit goes on, so that runs are handed out whole.
    cursor: u32,
    /// In each half, nothing is backed from here on.
    frontiers: [u32; 2],
    /// Slabs before a frontier that are not backed,
    holes: RoaringBitmap,
    /// and those that an earlier run may have left backed.
    unknown: RoaringBitmap,
    /// On a thick device that takes them.
    discards: Option<Discards>,
    used_units: u64,
    log_slabs: u64,
}

impl Allocator {
    pub fn new(
        geometry: Geometry,
        provisioning: Provisioning,
        capacity_bytes: Option<u64>,
        allocated: &[Range<u64>],
    ) -> Self {
        let slab_bytes = geometry.slab_bytes();
        let quota = capacity_bytes.unwrap_or(u64::MAX) / slab_bytes;
        let first = header::BLOCKS.div_ceil(geometry.slab_blocks) as u32;
        let size_bytes = match provisioning {
            Provisioning::Thick { size_bytes } => size_bytes.min(DEVICE_BYTES_MAX),
            Provisioning::Thin { .. } => DEVICE_BYTES_MAX,
        };
        let end = first.max((size_bytes / slab_bytes) as u32);
        let middle = first.max(end / 2);
        let mut allocator = Self {
            geometry,
            is_thin: matches!(provisioning, Provisioning::Thin { .. }),
            is_preallocated: false,
            halves: [first..middle, middle..end],
            quota,
            device_limit: 0,
            is_refused: false,
            allowance: quota,
            backed: 0,
            backing: 0,
            free: RoaringBitmap::new(),
            partial: BTreeMap::new(),
            emptying: Emptying::default(),
            cursor: 0,
            frontiers: [first, middle],
            holes: RoaringBitmap::new(),
            unknown: RoaringBitmap::new(),
            discards: None,
            used_units: 0,
            log_slabs: 0,
        };
        if !allocator.is_thin {
            allocator.backed = allocator.free.insert_range(first..end);
            allocator.frontiers = [middle, end];
            allocator.discards = Some(Discards::new(allocator.free.clone()));
        }
        for range in allocated.iter().filter(|range| range.end > u64::from(first) * slab_bytes) {
            allocator.reach(((range.end - 1) / slab_bytes) as u32);
        }
        allocator.measure(provisioning);
        allocator
    }

    pub fn measure(&mut self, provisioning: Provisioning) {
        self.device_limit = match provisioning {
            Provisioning::Thick { .. } => self.backed,
            Provisioning::Thin { free_bytes } => {
                self.backed + free_bytes / self.geometry.slab_bytes()
            }
        };
    }

    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    pub fn set_refused(&mut self, is_refused: bool) {
        self.is_refused = is_refused;
    }

    fn limit(&self) -> u64 {
        if self.is_refused { self.backed - self.backing } else { self.device_limit }
    }

    pub fn is_thin(&self) -> bool {
        self.is_thin
    }

    pub fn preallocate(&mut self) {
        assert!(self.is_thin, "a thick device has all of its room");
        self.is_preallocated = true;
    }

    pub fn is_preallocated(&self) -> bool {
        self.is_preallocated
    }

    /// It is preallocated, and has its quota but for what a file system keeps for itself. So it needs no more.
    pub fn has_its_room(&self) -> bool {
        self.is_preallocated && self.backed >= self.quota - self.quota / 10
    }

    /// Whether it would give back a free slab that is not needed.
    pub fn may_discard(&self) -> bool {
        !self.is_preallocated || self.backed > self.quota
    }

    pub fn is_bound_by_free_space(&self) -> bool {
        self.is_thin && self.limit() < self.quota
    }

    pub fn capacity_slabs(&self) -> u64 {
        self.quota.min(if self.is_refused {
            self.limit()
        } else {
            self.device_limit.max(self.backed)
        })
    }

    pub fn backed_slabs(&self) -> u64 {
        self.backed
    }

    pub fn used_units(&self) -> u64 {
        self.used_units
    }

    pub fn log_slabs(&self) -> u64 {
        self.log_slabs
    }

    /// Whole slabs that can be handed out now.
    pub fn free_slabs(&self) -> u64 {
        self.free.len().saturating_sub(self.backed.saturating_sub(self.allowance))
    }

    pub fn free_slabs_in(&self, half: Half) -> u64 {
        self.free.range_cardinality(self.halves[half as usize].clone())
    }

    /// How many more slabs could be backed.
    pub fn obtainable_slabs(&self) -> u64 {
        self.allowance.min(self.limit()).saturating_sub(self.backed)
    }

    /// Whole slabs that can be handed out now, or once they are backed.
    pub fn unclaimed_slabs(&self) -> u64 {
        let backing = if self.is_refused { 0 } else { self.backing };
        self.free_slabs() + backing + self.obtainable_slabs()
    }

    /// The free units in slabs that have used ones too.
    pub fn scattered_units(&self) -> u64 {
        (self.used_slabs() - self.log_slabs) * self.geometry.slab_units() - self.used_units
    }

    /// Allows for all that is in use and this many slabs more, whatever the quota.
    pub fn stretch(&mut self, slabs: u64) {
        self.allowance = self.allowance.max(self.used_slabs() + slabs);
    }

    /// Gives up as many as `slabs` of those that are unclaimed and beyond the quota.
    pub fn shrink(&mut self, slabs: u64) {
        let kept = self.used_slabs() + self.unclaimed_slabs().saturating_sub(slabs);
        self.allowance = self.allowance.min(kept).max(self.quota);
    }

    /// How far it has been stretched, and its device has the room.
    pub fn borrowed_slabs(&self) -> u64 {
        self.allowance.min(self.limit()).saturating_sub(self.quota)
    }

    pub fn used_slabs(&self) -> u64 {
        self.backed - self.backing - self.free.len()
    }

    pub fn has_partial_slab(&self) -> bool {
        !self.partial.is_empty()
    }

    // Handing out and taking back.

    pub fn take_slab(&mut self, half: Half) -> Option<u32> {
        self.take_whole(half).inspect(|_| self.log_slabs += 1)
    }

    pub fn free_slab(&mut self, slab: u32) {
        assert!(self.free.insert(slab), "slab {slab} is freed twice");
        self.log_slabs -= 1;
        // The logs go round the same few slabs, and a start may fall back on the checkpoint before last.
        if self.halves[Half::Homes as usize].contains(&slab) {
            self.discards.iter_mut().for_each(|it| it.note_freed(slab));
        }
    }

    pub fn take_unit(&mut self, may_open_slab: bool) -> Option<u32> {
        if self.partial.is_empty() && may_open_slab {
            let slab = self.take_whole(Half::Homes)?;
            self.partial.insert(slab, self.all_units());
        }
        self.cursor = self.next_staying_slab().or_else(|| self.partial.keys().next().copied())?;
        let free = self.partial.remove(&self.cursor).expect("it was just found");
        let unit = free.first().expect("a partial slab has a free unit");
        self.set_free_units(self.cursor, free & !Bits::from_iter([unit]));
        self.used_units += 1;
        Some(self.cursor * self.geometry.slab_units() as u32 + u32::from(unit))
    }

    pub fn free_unit(&mut self, unit: u32) {
        let (slab, unit) = self.geometry.split(unit);
        let free = self.partial.remove(&slab).unwrap_or_default();
        assert!(!free.contains(unit) && !self.free.contains(slab), "a unit is freed twice");
        self.set_free_units(slab, free | Bits::from_iter([unit]));
        self.used_units -= 1;
        self.emptying.note_unit_freed(slab);
    }

    // Compaction.

    /// Sets out to empty this many slabs, as far as the others have room for their units.
    pub fn compact(&mut self, slabs: u64) {
        let slabs = slabs.min(self.scattered_units() / self.geometry.slab_units());
        self.emptying.review(slabs, &self.partial);
    }

    pub fn is_compacting(&self) -> bool {
        self.emptying.is_under_way()
    }

    pub fn should_move(&self, unit: u32) -> bool {
        self.emptying.contains(self.geometry.split(unit).0)
    }

    /// One in a slab that is in use, and is not being emptied.
    pub fn take_staying_unit(&mut self) -> Option<u32> {
        self.next_staying_slab().and_then(|_| self.take_unit(false))
    }

    fn next_staying_slab(&self) -> Option<u32> {
        let slabs = self.partial.range(self.cursor..).chain(&self.partial);
        slabs.map(|(slab, _)| *slab).find(|slab| !self.emptying.contains(*slab))
    }

    // At start-up, each shard claims what it points to.

    /// Fails if another has claimed any of it.
    pub fn claim_slab(&mut self, slab: u32) -> bool {
        let is_unused = self.claim_unused(slab);
        self.log_slabs += u64::from(is_unused);
        is_unused
    }

    /// Returns those that another has claimed.
    pub fn claim_units(&mut self, slab: u32, units: Bits) -> Bits {
        let free = match self.partial.entry(slab) {
            Entry::Occupied(entry) if (*entry.get() & !units).is_empty() => entry.remove(),
            Entry::Occupied(mut entry) => entry.insert(*entry.get() & !units),
            Entry::Vacant(_) => {
                let free = if self.claim_unused(slab) { self.all_units() } else { Bits::NONE };
                self.set_free_units(slab, free & !units);
                free
            }
        };
        self.used_units += (units & free).len();
        units & !free
    }

    // Keeping a thin device's stock. A slab is in no set while its operation is under way.

    /// The slab to back next. An unknown one may need no new room, so it is worth a try in any case.
    pub fn begin_backing(&mut self, half: Half) -> Option<u32> {
        let (range, has_room) = (self.halves[half as usize].clone(), self.obtainable_slabs() > 0);
        let unknown = self.unknown.range(range.clone()).next();
        let unknown = unknown.or(self.unknown.min().filter(|_| !has_room));
        let slab = match unknown.filter(|_| self.backed < self.allowance) {
            Some(slab) => slab,
            None if has_room => self.next_unbacked(half),
            None => return None,
        };
        Some(self.begin(slab))
    }

    /// A slab to back in order to learn whether a device that has refused room has some again.
    pub fn begin_retry(&mut self) -> Option<u32> {
        let has_room = self.allowance.min(self.device_limit) > self.backed;
        (self.is_refused && has_room && self.backing == 0)
            .then(|| self.begin(self.next_unbacked(Half::Logs)))
    }

    /// The next slab of a preallocated drive that has yet to be backed. The halves get equal parts.
    pub fn begin_preallocation(&mut self) -> Option<u32> {
        if !self.is_preallocated || self.backed >= self.quota {
            return None;
        }
        let half =
            [Half::Logs, Half::Homes].into_iter().min_by_key(|it| self.free_slabs_in(*it))?;
        let fresh = || (self.obtainable_slabs() > 0).then(|| self.next_unbacked(half));
        self.unknown.min().or_else(fresh).map(|slab| self.begin(slab))
    }

    fn next_unbacked(&self, half: Half) -> u32 {
        let hole = self.holes.range(self.halves[half as usize].clone()).next();
        hole.unwrap_or(self.frontiers[half as usize])
    }

    fn begin(&mut self, slab: u32) -> u32 {
        self.reach(slab);
        self.unknown.remove(slab);
        self.holes.remove(slab);
        (self.backed, self.backing) = (self.backed + 1, self.backing + 1);
        slab
    }

    pub fn finish_backing(&mut self, slab: u32, is_backed: bool) {
        self.backed -= u64::from(!is_backed);
        self.backing -= 1;
        if is_backed {
            self.free.insert(slab)
        } else {
            self.holes.insert(slab)
        };
    }

    /// Its operation may yet write to the slab, which so stays out of use.
    pub fn abandon_backing(&mut self, slab: u32) {
        self.finish_backing(slab, false);
        self.holes.remove(slab);
    }

    /// The slab to give back next: a free one of this half, or with `None` an unknown one.
    pub fn begin_discard(&mut self, half: Option<Half>) -> Option<u32> {
        let slab = match half {
            Some(half) => self.free.range(self.halves[half as usize].clone()).next_back()?,
            None => self.unknown.max()?,
        };
        self.unknown.remove(slab);
        self.backed -= u64::from(self.free.remove(slab));
        Some(slab)
    }

    pub fn finish_discard(&mut self, slab: u32) {
        self.holes.insert(slab);
    }

    // Discarding on a thick device. The slabs count as being backed while that is under way.

    pub fn end_period(&mut self) {
        self.discards.iter_mut().for_each(|it| it.end_period(&self.free));
    }

    pub fn begin_trim(&mut self, slabs_max: u64) -> Option<Range<u32>> {
        let slabs = self.discards.as_mut()?.take(&self.free, slabs_max as usize)?;
        self.backing += self.free.remove_range(slabs.clone());
        Some(slabs)
    }

    /// One that has failed is not tried again. One that has timed out may yet happen, so its slabs stay
    /// out of use.
    pub fn finish_trim(&mut self, slabs: Range<u32>, result: Result<(), ErrorKind>) {
        self.backing -= slabs.len() as u64;
        if result == Err(ErrorKind::TimedOut) {
            self.backed -= slabs.len() as u64;
            self.device_limit = self.backed;
        } else {
            self.free.insert_range(slabs);
        }
        if let Err(ErrorKind::Unsupported | ErrorKind::TimedOut) = result {
            self.discards = None;
        }
    }

    fn take_whole(&mut self, half: Half) -> Option<u32> {
        let own = self.free.range(self.halves[half as usize].clone()).next();
        let other = || self.free.min().filter(|_| self.obtainable_slabs() == 0);
        let slab = own.or_else(other).filter(|_| self.free_slabs() > 0)?;
        self.free.remove(slab);
        Some(slab)
    }

    fn claim_unused(&mut self, slab: u32) -> bool {
        self.reach(slab);
        let was_unknown = self.unknown.remove(slab);
        self.backed += u64::from(was_unknown);
        was_unknown || self.free.remove(slab)
    }

    /// Moves a frontier past `slab`.
    fn reach(&mut self, slab: u32) {
        for (half, frontier) in self.halves.iter().zip(&mut self.frontiers) {
            if half.contains(&slab) && slab >= *frontier {
                self.unknown.insert_range(*frontier..=slab);
                *frontier = slab + 1;
            }
        }
    }

    fn set_free_units(&mut self, slab: u32, free: Bits) {
        if free.len() == self.geometry.slab_units() {
            self.free.insert(slab);
            self.emptying.note_slab_freed(slab);
            self.discards.iter_mut().for_each(|it| it.note_freed(slab));
        } else if !free.is_empty() {
            self.partial.insert(slab, free);
        }
    }

    fn all_units(&self) -> Bits {
        Bits::below(self.geometry.slab_units())
    }
}
