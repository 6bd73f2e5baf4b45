//! The room that a volume takes, and what each kind of change would add to that.

use std::collections::BTreeSet;

use baton_proto::limits::{EXTENT_BLOCKS, EXTENT_BYTES};
use baton_proto::peer::{Content, Patch, PatchBlock};
use baton_proto::{Extent, INHERITED, Index};

use super::{COUNTED_EXTENTS, Volume, unit_of};
use crate::layout::{EXTENT_UNITS, UNIT_BLOCKS, bytes};

/// More than any node holds. A size from elsewhere is cut to this, so that no sum of them overflows.
pub const FOOTPRINT_BYTES_MAX: u64 = 1 << 50;

impl Volume {
    /// With what its state says that its base takes, which is the same on all of its replicas.
    pub fn held_bytes(&self) -> u64 {
        let (tally, base) = (self.map.tally(), self.replica.state.base());
        room_for(tally.data_units, tally.rows)
            + base.map_or(0, |it| it.bytes.min(FOOTPRINT_BYTES_MAX))
    }

    /// The rows that count as data, so that writes and trims between snapshots can't take all memory.
    ///
    /// No trim is refused, so none may be charged. A trim makes a row only to hide a block that is stored
    /// or inherited, and hides each once. So each such block pays for one row.
    pub(super) fn charged_rows(&self) -> u64 {
        let buried = self.map.buried_rows(self.base().is_some());
        match (buried.saturating_sub(self.map.tally().data_blocks), self.inherited_extents()) {
            (rows @ 1.., Some(extents)) => rows.saturating_sub(extents.len() * EXTENT_BLOCKS),
            (rows, _) => rows,
        }
    }

    /// What its gaps will add to what it holds.
    pub fn reserved_bytes(&self) -> u64 {
        let missing_blocks = &self.replica.missing_blocks;
        match self.replica.expected_bytes.0 {
            _ if !missing_blocks.has_any_gap() => 0,
            Some(expected) => expected.saturating_sub(self.held_bytes()),
            None => {
                (missing_blocks.extents().len() + missing_blocks.unfilled().len())
                    * EXTENT_BYTES as u64
            }
        }
    }

    pub fn expect_size(&mut self, bytes: u64) {
        self.replica.expected_bytes.0 = self.replica.missing_blocks.has_any_gap().then_some(bytes);
    }

    /// The most room that it can take once this many more extents have been filled.
    pub(super) fn footprint_bytes_max(&self, extents: u64) -> u64 {
        self.held_bytes() + self.reserved_bytes() + room_for(extents * EXTENT_UNITS as u64, extents)
    }

    /// Whether this version of a block would lie in a unit that has data already.
    pub fn has_unit_for(&self, extent: Extent, block: u8, version: Index) -> bool {
        self.map.extent(self.row_for(extent, version)).row.data.has_any_of_group(unit_of(block))
    }

    /// Whether a patch's block would take a new unit, here or in the base.
    pub fn needs_unit_for(&self, extent: Extent, it: &PatchBlock, base: Option<&Self>) -> bool {
        let keeper = base.filter(|_| it.version <= INHERITED).unwrap_or(self);
        it.content != Content::Zeros && !keeper.has_unit_for(extent, it.block, it.version)
    }

    /// In units, with those of its base.
    pub fn growth_by_patch(&self, patch: &Patch, base: Option<&Self>) -> u64 {
        let extent = patch.want.extent;
        let new = patch.blocks.iter().filter(|it| self.needs_unit_for(extent, it, base));
        let units = new.map(|it| (self.row_for(extent, it.version), unit_of(it.block)));
        BTreeSet::from_iter(units).len() as u64
    }

    /// Whether the extent lacks a copy's worth: a layer from its very start, as after a move or the loss
    /// of a drive, or more of an origin than it has units for. Otherwise it has only missed writes.
    pub fn lacks_a_copy_of(&self, extent: Extent) -> bool {
        let (gaps, replica) = (self.replica.missing_blocks.gaps(extent), &self.replica);
        let lacks = |version| gaps.iter().any(|gap| gap.contains(&version));
        match replica.state.snapshots.origin().filter(|origin| lacks(origin.version)) {
            _ if lacks(1) => true,
            Some(origin) => self.growth_of_extent(extent, origin.index) > 0,
            None => replica.layers.spans().any(|span| gaps.iter().any(|it| it.start == span.start)),
        }
    }

    /// Whether a revert to a snapshot that is now deleted would fill the extent with no new unit.
    pub fn reverts_in_place(&self, extent: Extent) -> bool {
        let snapshots = &self.replica.state.snapshots;
        let revert = snapshots.origin().filter(|origin| origin.source.is_none());
        if revert.is_none_or(|it| snapshots.get(it.snapshot).is_some()) {
            return false;
        }
        let (version, needed) = self.needed_of_origin(extent);
        let top = self.map.extent(self.row_for(extent, version));
        // Without reading its page, a block is known to have been trimmed since only by these.
        let blank = if top.row.page.is_none() { top.row.version } else { 0 };
        let is_later = |block| top.delta(block).map_or(blank, |it| it.version) > version;
        needed.iter().all(|it| top.row.data.has_any_of_group(unit_of(it)) || is_later(it))
    }

    /// About how many more units it would take once it was reverted to a snapshot. It goes over the
    /// extents as [`held_alone`](Self::held_alone) does.
    pub fn growth_by_revert(&self, snapshot: Index, from: Extent) -> (i64, Option<Extent>) {
        let since = snapshot + 1..Index::MAX;
        let layers = || self.replica.layers.within(since.clone());
        let each = COUNTED_EXTENTS.div_ceil(layers().count().max(1));
        let too_far = |layer| self.map.extents_in(layer, from..Extent::MAX).nth(each);
        let next = layers().filter_map(too_far).min();
        let extents = self.mapped_extents(from..next.unwrap_or(Extent::MAX), since.clone());
        (extents.into_iter().map(|it| self.growth_of_extent(it, snapshot)).sum(), next)
    }

    /// The bytes that a clone of the versions before `end` would take. A large one's are scaled up from a sample.
    pub fn growth_by_clone(&self, end: Index, base: Option<&Self>) -> u64 {
        let extents = self.extents_with_data(end, base);
        let room = |extent| match self.data_over(base, extent, end) {
            None => EXTENT_BYTES as u64,
            Some(data) => room_for(data.groups(), 1),
        };
        // File systems repeat their layouts at powers of two.
        let step = (extents.len() / COUNTED_EXTENTS as u64) | 1;
        let sampled: u64 = extents.iter().step_by(step as usize).map(room).sum();
        sampled * extents.len() / extents.len().div_ceil(step).max(1)
    }

    /// In units, by a revert.
    fn growth_of_extent(&self, extent: Extent, snapshot: Index) -> i64 {
        let top = self.spans_from(snapshot).last().expect("the last span never ends");
        let copied =
            self.data(extent, 0..snapshot + 1) & self.held(extent, snapshot + 1..Index::MAX);
        copied.groups() as i64 - self.data(extent, top).groups() as i64
    }
}

/// Each row has a page of one block.
fn room_for(units: u64, rows: u64) -> u64 {
    bytes(units * UNIT_BLOCKS + rows)
}
