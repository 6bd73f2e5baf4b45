//! The room that a volume takes, and what each kind of change would add to that.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_proto::limits::{EXTENT_BLOCKS, EXTENT_BYTES};
use baton_proto::peer::{Content, Patch, PatchBlock, Space, Want};
use baton_proto::planted::Bug;
use baton_proto::{Blocks, Extent, INHERITED, Index, Version};

use super::{COUNTED_EXTENTS, Layout, Volume};
use crate::bits::Bits;
use crate::index::ExtentRef;
use crate::index::tally::{Tally, room_blocks};
use crate::layout::{BOTTOM, EXTENT_UNITS, RowId, UNIT_BLOCKS, bytes};
use crate::space::RowPrice;

/// More than any node holds. A size from elsewhere is cut to this, so that no sum of them overflows.
pub const FOOTPRINT_BYTES_MAX: u64 = 1 << 50;

impl Volume {
    /// With what its state says that its base takes, which is the same on all of its replicas.
    pub fn held_bytes(&self) -> u64 {
        let tally = self.map.tally();
        bytes(tally.room_blocks + tally.rows) + self.stated_base_bytes()
    }

    fn stated_base_bytes(&self) -> u64 {
        self.replica.state.base().map_or(0, |it| it.bytes.min(FOOTPRINT_BYTES_MAX))
    }

    /// The most that it adds to its node's use: what it holds, or the price of its rows if that is more.
    pub fn charged_bytes(&self, price: RowPrice) -> u64 {
        if Bug::SizesLeaveOutRows.is_planted() {
            return self.held_bytes();
        }
        let rows = price.bytes(self.map.tally().data_rows, self.charged_rows());
        self.held_bytes().max(rows + self.stated_base_bytes())
    }

    /// The part of its base's stated size that it needs no more. A base gives up only whole extents.
    pub fn replaced_base_bytes(&self) -> u64 {
        let stated = self.stated_base_bytes();
        let inherited = self.inherited_extents().filter(|_| !self.is_filling_base());
        let Some(inherited) = inherited.filter(|_| !self.replaced_extents().is_empty()) else {
            return 0;
        };
        let extents = inherited.len().saturating_sub(self.replaced_extents().len());
        stated.saturating_sub(room_for(extents * EXTENT_UNITS as u64, extents))
    }

    /// It is about to get gaps that are missed writes, or a revert's.
    pub(super) fn note_need_before_gaps(&mut self) {
        if !self.replica.missing_blocks.has_any_gap() {
            self.replica.needed_before_gaps.0 =
                Some(self.held_bytes() - self.replaced_base_bytes());
        }
    }

    /// How much it has freed since it got its gaps, and has not taken back. A base that others share frees
    /// nothing for it. `None` if it has grown, or has lost data.
    pub fn freed_bytes(&self, shares_base: bool) -> Option<u64> {
        let replaced = if shares_base { 0 } else { self.replaced_base_bytes() };
        let before =
            self.replica.needed_before_gaps.0.filter(|_| self.replica.missing_blocks.has_any_gap());
        before?.checked_sub(self.held_bytes() - replaced)
    }

    /// How much more it would hold if none of its blocks were loose.
    pub fn saved_bytes(&self) -> u64 {
        let tally = self.map.tally();
        bytes(tally.data_units * UNIT_BLOCKS - tally.room_blocks)
    }

    /// The rows that count as data, so that writes and trims between snapshots can't take all memory.
    ///
    /// No trim is refused, so none may be charged. A trim makes a row only to hide a block that is stored
    /// or inherited, and hides each once. So each such block pays for one row.
    pub(super) fn charged_rows(&self) -> u64 {
        self.unpaid_rows(self.map.buried_rows(self.base().is_some()), self.map.tally().data_blocks)
    }

    fn unpaid_rows(&self, buried: u64, data_blocks: u64) -> u64 {
        match (buried.saturating_sub(data_blocks), self.inherited_extents()) {
            (rows @ 1.., Some(extents)) => rows.saturating_sub(extents.len() * EXTENT_BLOCKS),
            (rows, _) => rows,
        }
    }

    /// What its gaps will add to what it holds.
    pub fn reserved_bytes(&self) -> u64 {
        let missing_blocks = &self.replica.missing_blocks;
        match self.replica.expected_bytes.0 {
            Some(expected) if Bug::ReservationOutlivesGaps.is_planted() => expected,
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

    /// Whether a write of these blocks would take no more room on any replica. Where blocks may be loose,
    /// another replica may have cells for a unit that has a home here.
    pub fn is_overwrite(&self, blocks: Blocks, format: Version) -> bool {
        let (extent, layout) = (blocks.extent(), self.layout(format));
        let data = self.map.extent(self.row_for(extent, Index::MAX)).row.data;
        let with_room = if layout == Layout::Loose { data } else { data.whole_groups() };
        (Bits::of_range(&blocks.range(), u64::from(extent) * EXTENT_BLOCKS) & !with_room).is_empty()
    }

    /// The same rule, for a replica whose blocks are known only from a patch.
    pub fn blocks_per_allocation(&self, format: Version) -> u32 {
        if self.layout(format) == Layout::Loose { 1 } else { UNIT_BLOCKS as u32 }
    }

    /// Whether a patch's block would take more room, here or in the base.
    pub fn needs_room_for(&self, extent: Extent, it: &PatchBlock, base: Option<&Self>) -> bool {
        let keeper = self.keeper(it, base);
        let row = keeper.map.extent(keeper.row_for(extent, it.version));
        it.content != Content::Zeros && !with_room(row).contains(it.block)
    }

    /// In units, with those of its base. A unit's cells are freed only after it has taken a home.
    pub fn growth_by_patch(&self, patch: &Patch, base: Option<&Self>, format: Version) -> u64 {
        let (extent, mut rows) = (patch.want.extent, BTreeMap::<_, (_, Bits)>::new());
        for it in patch.blocks.iter().filter(|it| self.needs_room_for(extent, it, base)) {
            let (row, keeper) = (self.row_for(extent, it.version), self.keeper(it, base));
            rows.entry(row).or_insert((keeper, Bits::NONE)).1.set(it.block, true);
        }
        let growth = |(row, (keeper, new)): (RowId, (&Self, Bits))| {
            let (data, homed) = (keeper.map.extent(row).row.data, keeper.homed(row, format));
            let of_unit = |unit: Bits| match room_blocks((data | new) & unit, homed) {
                UNIT_BLOCKS => UNIT_BLOCKS,
                _ => (new & unit).len(),
            };
            let units = (0..EXTENT_UNITS).filter(|at| new.has_any_of_group(*at));
            units.map(|at| of_unit(Bits::of_groups(1 << at))).sum::<u64>()
        };
        rows.into_iter().map(growth).sum::<u64>().div_ceil(UNIT_BLOCKS)
    }

    fn keeper<'a>(&'a self, block: &PatchBlock, base: Option<&'a Self>) -> &'a Self {
        base.filter(|_| block.version <= INHERITED).unwrap_or(self)
    }

    /// Whether the extent lacks a copy's worth: a layer from its very start, as after a move or the loss
    /// of a drive, or more of an origin than it has room for. Otherwise it has only missed writes.
    pub fn lacks_a_copy_of(&self, extent: Extent, format: Version) -> bool {
        let (gaps, replica) = (self.replica.missing_blocks.gaps(extent), &self.replica);
        let lacks = |version| gaps.iter().any(|gap| gap.contains(&version));
        match replica.state.snapshots.origin().filter(|origin| lacks(origin.version)) {
            _ if lacks(1) => true,
            Some(origin) => self.growth_of_extent(extent, origin.index, format) > 0,
            None if replica.needed_before_gaps.0.is_some() => false,
            None => replica.layers.spans().any(|span| gaps.iter().any(|it| it.start == span.start)),
        }
    }

    /// The trims in a patch that free a block each, so that even an exhausted store gains by them.
    pub fn trims_that_free_room(&self, patch: &Patch) -> Patch {
        let extent = patch.want.extent;
        let frees = |it: &&PatchBlock| {
            it.content == Content::Zeros
                && self.map.extent(self.row_for(extent, it.version)).row.data.contains(it.block)
        };
        let want = Want { extent, from: patch.want.from, ..Want::default() };
        let blocks = patch.blocks.iter().filter(frees).cloned().collect();
        Patch { want, blocks, masks: Default::default(), ..patch.clone() }
    }

    /// Whether its revert may fill this extent, though copies have no room. It may take back what it has
    /// freed, and borrow what its end will free. A deleted snapshot is kept until then, so that may be all
    /// that can make room on a full node. It borrows nothing unless all of the rest fits.
    pub fn may_revert(&self, extent: Extent, space: Space, lendable_bytes: u64) -> bool {
        let state = &self.replica.state;
        let revert = state.snapshots.origin().filter(|origin| origin.source.is_none());
        let Some(snapshot) = revert.map(|it| it.snapshot) else { return false };
        let is_deleted = state.snapshots.get(snapshot).is_none();
        if space > if is_deleted { Space::Scarce } else { Space::Ample } {
            return false;
        }
        // The count of its growth leaves out a page for each extent.
        let before = self.replica.needed_before_gaps.0.unwrap_or(0);
        let borrowed_bytes = match () {
            () if self.reverts_in_place(extent) => return true,
            () if self.held_bytes() - self.replaced_base_bytes()
                < before + before / EXTENT_BLOCKS =>
            {
                0
            }
            () if is_deleted && state.would_free_all_of(snapshot) => self.reserved_bytes(),
            () => return false,
        };
        borrowed_bytes.max(EXTENT_BYTES as u64) <= lendable_bytes
    }

    fn reverts_in_place(&self, extent: Extent) -> bool {
        let (version, needed) = self.needed_of_origin(extent);
        let top = self.map.extent(self.row_for(extent, version));
        // Without reading its page, a block is known to have been trimmed since only by these.
        let blank = if top.row.page.is_none() { top.row.version } else { 0 };
        let is_later = |block| top.delta(block).map_or(blank, |it| it.version) > version;
        (needed & !with_room(top)).iter().all(is_later)
    }

    /// The room that a snapshot's deletion would free, in bytes. It looks at the first few extents from
    /// this one on, and says where to go on.
    pub fn held_alone(
        &self,
        snapshot: Index,
        from: Extent,
        price: RowPrice,
    ) -> (u64, Option<Extent>) {
        let mut spans = self.spans_from(snapshot);
        let (before, after) = spans.next().zip(spans.next()).expect("it lies between two spans");
        let too_far = |layer| self.map.extents_in(layer, from..Extent::MAX).nth(COUNTED_EXTENTS);
        let next = self.replica.layers.within(after.clone()).filter_map(too_far).min();
        let extents = self.mapped_extents(from..next.unwrap_or(Extent::MAX), after.clone());
        let whole = before.start..after.end;
        let size = |span: &Range<Index>| {
            let sizes = extents.iter().map(|extent| self.size_once_merged(extent, span.clone()));
            sizes.fold(Tally::default(), |mut sum, it| {
                sum += it;
                sum
            })
        };
        let (mut apart, merged, tally) = (size(&before), size(&whole), self.map.tally());
        apart += size(&after);
        let gone = |of: fn(&Tally) -> u64| of(&apart).saturating_sub(of(&merged));
        // Some extents may grow, since loose blocks that come together can count as a home.
        let held = (self.held_bytes() + bytes(merged.room_blocks))
            .saturating_sub(bytes(apart.room_blocks));
        let [data_rows, data_blocks] = [
            tally.data_rows.saturating_sub(gone(|it| it.data_rows)),
            tally.data_blocks.saturating_sub(gone(|it| it.data_blocks)),
        ];
        let mut buried = self.map.buried_rows(self.base().is_some());
        if buried > data_blocks {
            buried -= extents.iter().map(|it| self.unburied_by_merge(it, &whole)).sum::<u64>();
        }
        let rows = price.bytes(data_rows, self.unpaid_rows(buried, data_blocks));
        (self.charged_bytes(price).saturating_sub(held.max(rows + self.stated_base_bytes())), next)
    }

    /// What an extent's rows in these spans would come to as one row. Its room includes a page, if any has
    /// one to itself.
    fn size_once_merged(&self, extent: Extent, versions: Range<Index>) -> Tally {
        let ([mut data, mut homed, mut hidden], mut has_page) = ([Bits::NONE; 3], false);
        for (_, it) in self.rows(extent, versions) {
            (data, homed) = ((it.row.data & !hidden) | data, (it.homed() & !hidden) | homed);
            (hidden, has_page) =
                (it.held | hidden, has_page || it.row.page.is_some_and(|it| !it.is_shared()));
        }
        Tally {
            room_blocks: room_blocks(data, homed) + u64::from(has_page),
            data_rows: (!data.is_empty()).into(),
            data_blocks: data.len(),
            ..Tally::default()
        }
    }

    /// How many fewer buried rows an extent would have, if those in these spans were one.
    fn unburied_by_merge(&self, extent: Extent, versions: &Range<Index>) -> u64 {
        let uppers = |versions| {
            self.rows(extent, versions).filter(|(row, _)| row.layer() != BOTTOM).count() as u64
        };
        let buried = uppers(0..Index::MAX).saturating_sub(1 + u64::from(self.base().is_some()));
        buried.min(uppers(versions.clone()).saturating_sub((versions.start > 0).into()))
    }

    /// About how many more bytes it would be charged once it was reverted to a snapshot. It goes over the
    /// extents as [`held_alone`](Self::held_alone) does.
    pub fn growth_by_revert(
        &self,
        snapshot: Index,
        from: Extent,
        format: Version,
        price: RowPrice,
    ) -> (i64, Option<Extent>) {
        let since = snapshot + 1..Index::MAX;
        let layers = || self.replica.layers.within(since.clone());
        let each = COUNTED_EXTENTS.div_ceil(layers().count().max(1));
        let too_far = |layer| self.map.extents_in(layer, from..Extent::MAX).nth(each);
        let next = layers().filter_map(too_far).min();
        let range = from..next.unwrap_or(Extent::MAX);
        let extents = self.masks.extents(range.clone(), &since) | self.mapped_extents(range, since);
        let (mut blocks, mut rows, mut emptied) = (0, 0, 0);
        for extent in extents {
            let growth = self.growth_of_extent(extent, snapshot, format);
            let had_data = !self.map.extent(self.row_for(extent, Index::MAX)).row.data.is_empty();
            (blocks, rows) = (blocks + growth, rows + u64::from(growth > 0 && !had_data));
            emptied +=
                u64::from(growth < 0 && had_data && self.copied(extent, snapshot).is_empty());
        }
        // Where rows are what counts, freed blocks make no room for new rows.
        if blocks <= 0 && self.charged_bytes(price) > self.held_bytes() {
            return (price.bytes(rows, 0) as i64 - price.bytes(emptied, 0) as i64, next);
        }
        let (held, priced) = (blocks * bytes(1) as i64, price.bytes(rows, 0) as i64);
        (if rows > 0 && held > 0 { held.max(priced) } else { held }, next)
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

    /// The blocks of a row whose units take a home however little data they have.
    fn homed(&self, row: RowId, format: Version) -> Bits {
        match self.layout(format) {
            Layout::Homes => Bits::ALL,
            Layout::Loose => self.map.extent(row).homed(),
        }
    }

    /// The blocks of data that a revert brings back.
    fn copied(&self, extent: Extent, snapshot: Index) -> Bits {
        self.data(extent, 0..snapshot + 1) & self.touched(extent, snapshot + 1..Index::MAX)
    }

    /// In blocks, by a revert.
    fn growth_of_extent(&self, extent: Extent, snapshot: Index, format: Version) -> i64 {
        let top = self.spans_from(snapshot).last().expect("the last span never ends");
        let copied = self.copied(extent, snapshot);
        let homed = self.homed(self.row_for(extent, Index::MAX), format);
        room_blocks(copied, homed) as i64 - room_blocks(self.data(extent, top), homed) as i64
    }
}

/// The blocks that have their room in the row, as loose blocks or in a home.
fn with_room(extent: ExtentRef) -> Bits {
    extent.row.data | extent.homed().whole_groups()
}

/// Each row has a page of one block.
fn room_for(units: u64, rows: u64) -> u64 {
    bytes(units * UNIT_BLOCKS + rows)
}
