//! When a volume takes a [mask](Mask), and when it lets one go.
//!
//! A mask counts as a change to its extent, so gaps hide masks as they do writes. It goes once a later
//! version of its block has come in the same span. Reads compare versions, so one that stays longer does
//! no harm.

use std::ops::Range;

use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::{Extent, Index, Mask, Sectors};

use super::{ALL_VERSIONS, Volume};
use crate::bits::Bits;
use crate::index::masks::Masks;
use crate::layout::RowId;

impl Volume {
    pub fn masks(&self) -> &Masks {
        &self.masks
    }

    /// A block that is known to be zeros needs none.
    pub(super) fn zero_sectors(&mut self, block: u32, sectors: Sectors, version: Index) {
        let (extent, block) = (block / EXTENT_BLOCKS as u32, block as u8);
        if self.may_lack(extent, &ALL_VERSIONS) || self.data(extent, ALL_VERSIONS).contains(block) {
            self.add_masks(extent, &[Mask { block, version, sectors }]);
        }
    }

    /// A revert goes by the masks from before it, so those stay while it fills.
    pub fn add_masks(&mut self, extent: Extent, masks: &[Mask]) {
        let origin = self.replica.state.snapshots.origin().map(|it| it.version);
        let mut bounds = Vec::from_iter(self.spans_from(0).map(|it| it.start).chain(origin));
        bounds.sort_unstable();
        self.masks.add(extent, masks, &bounds);
    }

    pub fn load_masks(&mut self, extent: Extent, masks: Vec<Mask>) {
        self.masks.set(extent, masks);
    }

    /// The row now has these blocks, each in at least the version that is given.
    pub(super) fn unmask(&mut self, row: RowId, version_of: impl Fn(u8) -> Option<Index>) {
        if self.masks.of(row.extent()).is_empty() {
            return;
        }
        let first = self.replica.layers.span_of(row.layer()).start;
        self.masks.remove(row.extent(), |mask| {
            version_of(mask.block).is_some_and(|it| (first..it).contains(&mask.version))
        });
    }

    /// The blocks that were written or trimmed in some whole spans, in part or whole.
    pub(super) fn touched(&self, extent: Extent, versions: Range<Index>) -> Bits {
        self.masks.blocks(extent, &versions) | self.held(extent, versions)
    }
}
