//! One volume's [masks](Mask), by extent. They stay in memory and in checkpoints until their blocks are
//! written again, so they take no room but what a scattered trim does.

use std::ops::Range;
use std::sync::Arc;

use baton_proto::{Extent, Index, Mask};
use roaring::RoaringBitmap;

use super::by_extent::ByExtent;
use crate::bits::Bits;

/// About what a mask takes in a checkpoint, and what each extent that has any adds.
const MASK_IMAGE_BYTES: u64 = 8;
const EXTENT_IMAGE_BYTES: u64 = 24;

#[derive(Clone, Default)]
pub struct Masks {
    /// Each list is in order, and none is empty.
    extents: ByExtent<Extent, Arc<[Mask]>>,
    image_bytes: u64,
}

impl Masks {
    pub fn of(&self, extent: Extent) -> &[Mask] {
        self.extents.get(extent).map_or(&[], |it| it)
    }

    /// Those of the extent's blocks that have a mask of one of these versions.
    pub fn blocks(&self, extent: Extent, versions: &Range<Index>) -> Bits {
        let within = self.of(extent).iter().filter(|it| versions.contains(&it.version));
        within.map(|it| it.block).collect()
    }

    /// Those of these extents that have one.
    pub fn extents(&self, range: Range<Extent>, versions: &Range<Index>) -> RoaringBitmap {
        let has_any = |masks: &[Mask]| masks.iter().any(|it| versions.contains(&it.version));
        let within = self.extents.iter_from(range.start).take_while(|it| *it.0 < range.end);
        within.filter(|it| has_any(it.1)).map(|it| *it.0).collect()
    }

    /// The highest.
    pub fn version(&self) -> Option<Index> {
        self.extents.iter().flat_map(|(_, masks)| masks.iter().map(|it| it.version)).max()
    }

    pub fn image_bytes(&self) -> u64 {
        self.image_bytes
    }

    /// A mask goes once later ones have all of its sectors, unless one of the `bounds` lies between.
    /// So a block has at most eight from one bound to the next.
    pub fn add(&mut self, extent: Extent, new: &[Mask], bounds: &[Index]) {
        let mut all = [self.of(extent), new].concat();
        // The list is nearly in order, which this sort gains by.
        all.sort();
        all.reverse();
        let mut later = (None, Default::default());
        all.retain(|mask| {
            let place = Some((mask.block, bounds.partition_point(|it| *it <= mask.version)));
            let before = if later.0 == place { later.1 } else { Default::default() };
            later = (place, mask.sectors.and(before));
            later.1 != before
        });
        all.reverse();
        self.set(extent, all);
    }

    pub fn remove(&mut self, extent: Extent, goes: impl Fn(&Mask) -> bool) {
        if self.of(extent).iter().any(&goes) {
            self.set(extent, self.of(extent).iter().filter(|it| !goes(it)).copied().collect());
        }
    }

    pub fn remove_from(&mut self, version: Index) {
        for extent in self.extents(0..Extent::MAX, &(version..Index::MAX)) {
            self.remove(extent, |it| it.version >= version);
        }
    }

    /// `masks` are in order.
    pub fn set(&mut self, extent: Extent, masks: Vec<Mask>) {
        self.image_bytes = self.image_bytes - image_bytes(self.of(extent)) + image_bytes(&masks);
        match masks.is_empty() {
            true => self.extents.remove(extent),
            false => self.extents.insert(extent, masks.into()),
        };
    }

    pub fn into_extents(self) -> impl Iterator<Item = (Extent, Vec<Mask>)> {
        self.extents.into_entries().map(|(extent, masks)| (extent, masks.to_vec()))
    }
}

/// Of one extent's.
fn image_bytes(masks: &[Mask]) -> u64 {
    MASK_IMAGE_BYTES * masks.len() as u64 + EXTENT_IMAGE_BYTES * u64::from(!masks.is_empty())
}

#[cfg(test)]
mod tests {
    use baton_proto::Sectors;

    use super::*;

    #[test]
    fn any_number_of_trims_leave_a_block_eight_masks_between_two_bounds() {
        let mut masks = Masks::default();
        for version in 0..1000 {
            let mask = Mask { block: 7, version, sectors: Sectors(1 << (version % 8)) };
            masks.add(3, &[mask, mask], &[500]);
        }
        assert!(masks.of(3).iter().map(|it| it.version).eq((492..500).chain(992..1000)));
        masks.remove_from(500);
        masks.remove(3, |it| it.version < 500);
        assert_eq!(masks.image_bytes(), 0);
    }
}
