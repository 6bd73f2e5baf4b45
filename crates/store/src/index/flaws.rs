//! What a replica lacks: gaps in its extents' histories, and damaged blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_proto::peer::Gaps;
use baton_proto::{Extent, Index, union};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::bits::Bits;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Flaws {
    /// Gaps that many extents share, as after a catch-up. They cost a bit for each.
    shared: Vec<(Range<Index>, RoaringBitmap)>,
    /// Gaps of single extents, on top of those.
    single: BTreeMap<Extent, Gaps>,
    damaged: BTreeMap<Extent, Bits>,
    /// Every extent that any of the above names.
    extents: RoaringBitmap,
}

impl Flaws {
    pub fn extents(&self) -> &RoaringBitmap {
        &self.extents
    }

    pub fn gaps(&self, extent: Extent) -> Gaps {
        if !self.extents.contains(extent) {
            return Gaps::new();
        }
        let shared = self.shared.iter().filter(|(_, extents)| extents.contains(extent));
        let single = self.single.get(&extent).into_iter().flatten();
        union(shared.map(|(gap, _)| gap).chain(single).cloned().collect())
    }

    pub fn damaged(&self, extent: Extent) -> Bits {
        self.damaged.get(&extent).copied().unwrap_or_default()
    }

    pub fn add_gap(&mut self, gap: Range<Index>, extents: RoaringBitmap) {
        if !gap.is_empty() && !extents.is_empty() {
            self.extents |= &extents;
            self.shared.push((gap, extents));
        }
    }

    pub fn set_gaps(&mut self, extent: Extent, gaps: Gaps) {
        self.shared.retain_mut(|(_, extents)| {
            extents.remove(extent);
            !extents.is_empty()
        });
        if gaps.is_empty() {
            self.single.remove(&extent);
        } else {
            self.single.insert(extent, gaps);
        }
        self.review(extent);
    }

    pub fn set_damaged(&mut self, extent: Extent, blocks: Bits) {
        let before = match blocks.is_empty() {
            true => self.damaged.remove(&extent),
            false => self.damaged.insert(extent, blocks),
        };
        if before.unwrap_or_default() != blocks {
            self.review(extent);
        }
    }

    fn review(&mut self, extent: Extent) {
        self.extents.insert(extent);
        if self.gaps(extent).is_empty() && self.damaged(extent).is_empty() {
            self.extents.remove(extent);
        }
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
