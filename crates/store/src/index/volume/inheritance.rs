//! A clone whose bottom layer is a [base](crate::index::bases) that it shares.
//!
//! It is layered as if a snapshot had been taken at [`INHERITED`], and could never be deleted. So its
//! own map has no row in the bottom layer, and its own gaps are all later. It *inherits* each block
//! that none of its layers holds.

use std::ops::Range;

use baton_core::store::Vote;
use baton_proto::limits::VOLUME_BLOCKS_MAX;
use baton_proto::{Extent, INHERITED, Index, NodeId, ShardId, State, VolumeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::{COUNTED_EXTENTS, FOOTPRINT_BYTES_MAX, Garbage, Volume};
use crate::bits::Bits;
use crate::layout::{BOTTOM, Layer, RowId};

/// The only gap that a base can have.
pub const BASE_GAP: Range<Index> = INHERITED..INHERITED + 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inheritance {
    /// The base's id in the store.
    base: VolumeId,
    /// At least those in which the base has data. The clone never looks at the base in any other.
    extents: RoaringBitmap,
}

impl Volume {
    /// A base that has yet to get these extents. They count as unfilled, whoever is to supply them.
    pub fn new_base(extents: RoaringBitmap, bytes: u64) -> Self {
        let nowhere =
            (ShardId { node: NodeId(0), index: 0 }, Default::default(), Default::default());
        let mut state = State::new(VOLUME_BLOCKS_MAX, [nowhere; _]);
        state.applied.index = INHERITED;
        let mut base = Self::new(Vote::default(), state, RoaringBitmap::new(), None);
        base.replica.missing_blocks.set_origin(Some(INHERITED));
        base.replica.missing_blocks.add_gap(BASE_GAP, extents);
        base.expect_size(bytes.min(FOOTPRINT_BYTES_MAX));
        base
    }

    /// What a new heir of this base inherits, if it has been told that there is data in these extents.
    pub fn bequeath(&self, id: VolumeId, extents: &RoaringBitmap) -> Inheritance {
        Inheritance { base: id, extents: self.extents_with_data(Index::MAX, None) & extents }
    }

    /// Its base's id in the store.
    pub fn base(&self) -> Option<VolumeId> {
        Some(self.replica.inheritance.0.as_ref()?.base)
    }

    pub fn inherited_extents(&self) -> Option<&RoaringBitmap> {
        Some(&self.replica.inheritance.0.as_ref()?.extents)
    }

    pub fn inherits(&self, extent: Extent) -> bool {
        self.inherited_extents().is_some_and(|extents| extents.contains(extent))
    }

    /// The blocks that a read of the versions before `end` takes from the base.
    pub fn inherited(&self, extent: Extent, end: Index) -> Bits {
        if self.inherits(extent) { !self.held(extent, BASE_GAP.end..end) } else { Bits::NONE }
    }

    /// Those that any read does, of the volume or of a snapshot. The rest of the base is nothing to it.
    pub fn needed_of_base(&self, extent: Extent) -> Bits {
        let oldest = self.spans_from(BASE_GAP.end).next().expect("the last span never ends");
        self.inherited(extent, oldest.end)
    }

    /// Whether it still has its origin, from which it fills all of its base.
    pub fn is_filling_base(&self) -> bool {
        self.replica.state.snapshots.origin().is_some_and(|it| it.version == INHERITED)
    }

    /// The extents that its base must keep for it. A deleted snapshot's count until its layer has merged.
    pub fn needed_extents(&self) -> RoaringBitmap {
        let inherited = self.inherited_extents().cloned().unwrap_or_default();
        if self.is_filling_base() { inherited } else { inherited - &self.replaced }
    }

    pub fn replaced_extents(&self) -> &RoaringBitmap {
        &self.replaced
    }

    /// Whether it has a base, and what this layer holds is hidden from all of its snapshots.
    pub(super) fn hides_base_from_all(&self, layer: Layer) -> bool {
        let first = self.replica.layers.first_version(layer);
        self.base().is_some()
            && self.spans_from(BASE_GAP.end).next().is_some_and(|it| first < it.end)
    }

    /// One of the extent's rows has changed. The loss of a page can bring a need back.
    pub(super) fn review_need(&mut self, extent: Extent) {
        if !self.inherits(extent) {
            return;
        }
        match self.needed_of_base(extent).is_empty() {
            true => self.replaced.insert(extent),
            false => self.replaced.remove(extent),
        };
    }

    /// For a base: the extent is as it was before its fill, but no room is reserved for it.
    pub fn unfill(&mut self, extent: Extent, garbage: &mut Vec<Garbage>) {
        let (row, reserved) = (RowId::new(BOTTOM, extent), self.reserved_bytes());
        self.edit(row, garbage, |extent, _, _| extent.drop_deltas(Bits::ALL));
        self.drop_page(row, true, garbage);
        self.set_gaps(extent, Vec::from_iter([BASE_GAP]));
        self.expect_size(self.held_bytes() + reserved);
    }

    /// For a base: whether a new heir would fill gaps for which no room is reserved.
    pub fn has_unreserved_gaps(&self) -> bool {
        self.replica.missing_blocks.has_any_gap() && self.reserved_bytes() == 0
    }

    /// The extents in which it may inherit data.
    pub fn extents_of_base(&self, base: Option<&Self>) -> RoaringBitmap {
        let both = self.inherited_extents().zip(base);
        both.map(|(ours, base)| base.extents_with_data(Index::MAX, None) & ours).unwrap_or_default()
    }

    /// How many blocks of data it needs of the base. For a large one that is scaled up from a sample.
    pub fn blocks_of_base(&self, base: &Self) -> u64 {
        let all = base.map.tally().data_blocks;
        let Some(extents) = self.inherited_extents().filter(|_| self.map.tally().rows > 0) else {
            return all;
        };
        let replaced = |it| (base.data(it, 0..Index::MAX) & !self.needed_of_base(it)).len();
        let step = (extents.len() / COUNTED_EXTENTS as u64) | 1;
        let sampled: u64 = extents.iter().step_by(step as usize).map(replaced).sum();
        all.saturating_sub(sampled * extents.len() / extents.len().div_ceil(step).max(1))
    }

    /// The blocks that may be other than zeros in the versions before `end`, unless a gap hides that.
    pub(super) fn data_over(
        &self,
        base: Option<&Self>,
        extent: Extent,
        end: Index,
    ) -> Option<Bits> {
        let inherited = self.inherited(extent, end);
        let zeros = match base.filter(|_| !inherited.is_empty()) {
            Some(base) => inherited & !base.data_over(None, extent, Index::MAX)?,
            None => Bits::NONE,
        };
        (!self.may_lack(extent, &(0..end))).then(|| self.data(extent, 0..end) & !zeros)
    }

    /// The first version that it keeps itself.
    pub(super) fn first_own_version(&self) -> Index {
        if self.base().is_some() { BASE_GAP.end } else { BASE_GAP.start }
    }
}
