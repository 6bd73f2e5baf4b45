//! What a replica lacks: gaps in its extents' histories, and damaged blocks.

use std::ops::Range;

use baton_proto::peer::Gaps;
use baton_proto::planted::Work;
use baton_proto::{Extent, Index, union};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::by_extent::ByExtent;
use crate::bits::Bits;
use crate::layout::{BOTTOM, Layer, RowId};

/// The most entries of each list that one record of a checkpoint has.
const PART_ENTRIES: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MissingBlocks {
    /// Gaps that many extents share, as after a catch-up. They cost a bit for each.
    shared: Vec<(Range<Index>, RoaringBitmap)>,
    /// Gaps of single extents, on top of those.
    single: ByExtent<Extent, Gaps>,
    damaged: ByExtent<(Extent, Layer), Bits>,
    /// Every extent that any of the above names.
    extents: RoaringBitmap,
    /// The version of the volume's origin, and extents with a gap of that version alone. The origin
    /// keeps those blocks safe, so these extents don't count as incomplete.
    origin: Option<Index>,
    unfilled: RoaringBitmap,
}

/// Some entries of the two lists that can grow with the volume, as they do when a drive is lost.
#[derive(Debug, Serialize, Deserialize)]
pub struct MissingPart {
    gaps: Vec<(Extent, Gaps)>,
    damaged: Vec<((Extent, Layer), Bits)>,
}

impl MissingBlocks {
    /// For a checkpoint's frozen copy. It is whole again once each part has been [added](Self::add_part).
    pub fn take_parts(&mut self) -> impl Iterator<Item = MissingPart> + use<> {
        let mut gaps = std::mem::take(&mut self.single).into_entries();
        let mut damaged = std::mem::take(&mut self.damaged).into_entries();
        let parts = std::iter::repeat_with(move || MissingPart {
            gaps: gaps.by_ref().take(PART_ENTRIES).collect(),
            damaged: damaged.by_ref().take(PART_ENTRIES).collect(),
        });
        parts.take_while(|it| !(it.gaps.is_empty() && it.damaged.is_empty()))
    }

    pub fn add_part(&mut self, MissingPart { gaps, damaged }: MissingPart) {
        gaps.into_iter().for_each(|(extent, gaps)| _ = self.single.insert(extent, gaps));
        damaged.into_iter().for_each(|(row, blocks)| _ = self.damaged.insert(row, blocks));
    }

    pub fn extents(&self) -> &RoaringBitmap {
        &self.extents
    }

    pub fn unfilled(&self) -> &RoaringBitmap {
        &self.unfilled
    }

    pub fn has_any_gap(&self) -> bool {
        !(self.shared.is_empty() && self.single.is_empty() && self.unfilled.is_empty())
    }

    /// `None` if any block is damaged. Extents that are only unfilled don't count.
    pub fn gaps_end(&self) -> Option<Index> {
        let single = self.single.iter().flat_map(|(_, gaps)| gaps);
        let gaps = self.shared.iter().map(|(gap, _)| gap).chain(single);
        self.damaged.is_empty().then(|| gaps.map(|gap| gap.end).max().unwrap_or(0))
    }

    pub fn gaps(&self, extent: Extent) -> Gaps {
        let unfilled = self.origin_gap().filter(|_| self.unfilled.contains(extent));
        if !self.extents.contains(extent) {
            return Gaps::from_iter(unfilled);
        }
        let shared = self.shared.iter().filter(|(_, extents)| extents.contains(extent));
        let single = self.single.get(extent).into_iter().flatten();
        union(shared.map(|(gap, _)| gap).chain(single).cloned().chain(unfilled).collect())
    }

    pub fn damaged(&self, row: RowId) -> Bits {
        self.damaged.get((row.extent(), row.layer())).copied().unwrap_or_default()
    }

    pub fn damaged_in_any_layer(&self, extent: Extent) -> Bits {
        let rows = self.damaged.iter_from((extent, BOTTOM)).take_while(|(row, _)| row.0 == extent);
        rows.fold(Bits::NONE, |all, (_, blocks)| all | *blocks)
    }

    pub fn next_damaged(&self, from: Extent) -> Option<Extent> {
        self.damaged.iter_from((from, BOTTOM)).next().map(|((extent, _), _)| *extent)
    }

    /// What an origin that is gone has left unfilled must come from the other replicas.
    pub fn set_origin(&mut self, version: Option<Index>) {
        if version != self.origin {
            let (gap, left) = (self.origin_gap(), std::mem::take(&mut self.unfilled));
            self.origin = version;
            self.add_gap(gap.unwrap_or_default(), left);
        }
    }

    pub fn add_gap(&mut self, gap: Range<Index>, extents: RoaringBitmap) {
        if self.origin_gap().as_ref() == Some(&gap) {
            self.unfilled |= extents;
        } else if !gap.is_empty() && !extents.is_empty() {
            self.extents |= &extents;
            self.shared.push((gap, extents));
        }
    }

    pub fn set_gaps(&mut self, extent: Extent, gaps: Gaps) {
        self.shared.retain_mut(|(_, extents)| {
            extents.remove(extent);
            !extents.is_empty()
        });
        self.single.remove(extent);
        self.unfilled.remove(extent);
        match &gaps[..] {
            [] => {}
            [only] if self.origin_gap().as_ref() == Some(only) => _ = self.unfilled.insert(extent),
            _ => _ = self.single.insert(extent, gaps),
        }
        self.review(extent);
    }

    /// No extent lacks any of these versions any more.
    pub fn close_gaps(&mut self, closed: &[Range<Index>]) {
        for (gap, extents) in std::mem::take(&mut self.shared) {
            let rest = difference(Gaps::from_iter([gap]), closed);
            self.shared.extend(rest.into_iter().map(|gap| (gap, extents.clone())));
        }
        self.single.retain(|_, gaps| {
            *gaps = difference(std::mem::take(gaps), closed);
            !gaps.is_empty()
        });
        // A copy that is catching up may lack every extent, so those are joined as bitmaps.
        let single = self.single.iter().map(|(extent, _)| *extent);
        self.extents = single.chain(self.damaged.iter().map(|((extent, _), _)| *extent)).collect();
        self.shared.iter().for_each(|(_, extents)| self.extents |= extents);
    }

    pub fn set_damaged(&mut self, row: RowId, blocks: Bits) {
        let key @ (extent, _) = (row.extent(), row.layer());
        let before = match blocks.is_empty() {
            true => self.damaged.remove(key),
            false => self.damaged.insert(key, blocks),
        };
        if before.unwrap_or_default() != blocks {
            self.review(extent);
        }
    }

    /// This layer is gone, and so are all higher ones.
    pub fn forget_damage_from(&mut self, lowest: Layer) {
        let gone = self.damaged.iter().map(|(row, _)| *row).filter(|(_, layer)| *layer >= lowest);
        for (extent, layer) in Vec::from_iter(gone) {
            self.set_damaged(RowId::new(layer, extent), Bits::NONE);
        }
    }

    fn review(&mut self, extent: Extent) {
        Work::add(1);
        let is_incomplete = self.single.get(extent).is_some()
            || self.shared.iter().any(|(_, extents)| extents.contains(extent))
            || !self.damaged_in_any_layer(extent).is_empty();
        if is_incomplete {
            self.extents.insert(extent);
        } else {
            self.extents.remove(extent);
        }
    }

    fn origin_gap(&self) -> Option<Range<Index>> {
        self.origin.map(|version| version..version + 1)
    }
}

pub fn difference(gaps: Gaps, less: &[Range<Index>]) -> Gaps {
    less.iter().fold(gaps, |gaps, cut| {
        let sides = |gap: Range<Index>| {
            [gap.start..gap.end.min(cut.start), gap.start.max(cut.end)..gap.end]
        };
        union(gaps.into_iter().flat_map(sides).collect())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// T989.
    #[test]
    fn a_rewind_does_not_go_through_each_extent_that_a_catch_up_lacks() {
        let mut missing = MissingBlocks::default();
        missing.add_gap(5..20, (0..1000).collect());
        missing.add_gap(10..20, (0..500_000).collect());
        missing.set_gaps(2000, Gaps::from_iter(Some(3..12)));
        missing.set_gaps(2001, Gaps::from_iter(Some(11..12)));
        missing.set_damaged(RowId::new(BOTTOM, 3000), Bits::ALL);
        Work::take();
        missing.close_gaps(std::slice::from_ref(&(10..20)));
        assert!(Work::take() < 10);
        assert!(missing.extents().iter().eq((0..1000).chain([2000, 3000])));
    }
}
