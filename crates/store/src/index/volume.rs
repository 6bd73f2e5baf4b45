//! One volume in memory, and what each change does to it.
//!
//! A patch or an early trim can give a block a version that is *ahead* of the applied entry. Such a
//! block never goes home, and its delta is never folded. So an entry that is being applied is newer
//! than every home and page, and may replace a unit without looking at them. No snapshot is
//! taken or dropped between the applied entry and such a block, so its layer is known.

mod inheritance;
mod loss;
mod masking;
mod places;
mod rewind;
mod room;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use baton_core::store::Vote;
use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::Gaps;
use baton_proto::planted::Bug;
use baton_proto::{Blocks, Entry, Extent, Index, Outcome, Record, Snapshot, SnapshotId};
use baton_proto::{Since, State, Version, union};
use bytes::Bytes;
use roaring::{RoaringBitmap, RoaringTreemap};
use serde::{Deserialize, Serialize};

pub use self::inheritance::{BASE_GAP, Inheritance};
pub use self::loss::Loss;
use self::loss::Swept;
use self::places::{Layout, fill, let_go_of_needless};
pub use self::room::FOOTPRINT_BYTES_MAX;
use super::change::RowMerge;
use super::chunk::Chunk;
use super::chunks::Group;
use super::delta::{Place, Slot};
use super::extent::{ExtentMut, ExtentRef};
use super::layers::Layers;
use super::map::Map;
use super::masks::Masks;
use super::missing_blocks::{MissingBlocks, MissingPart};
use super::packing::ones;
use super::page::{Page, PagePointer};
use super::tally::Tally;
use crate::bits::Bits;
use crate::layout::{Address, BOTTOM, Cell, EXTENT_UNITS, Layer, RowId, UNIT_BLOCKS, Unit};
use crate::sums::{Sum, SumKey, UpperHalves};

pub const ALL_VERSIONS: Range<Index> = 0..Index::MAX;
const ALL_EXTENTS: Range<Extent> = 0..Extent::MAX;
/// How many of a layer's rows one count of a snapshot's space looks at. The shard waits meanwhile.
const COUNTED_EXTENTS: usize = 1024;

#[derive(Clone)]
pub struct Volume {
    replica: Replica,
    map: Map,
    masks: Masks,
    /// The sum of the unapplied entries'.
    entries: Tally,
    merging_layers: u64,
    /// The inherited extents of which it needs no block any more. It follows from the map.
    replaced: RoaringBitmap,
    swept: Option<Swept>,
}

/// All of a volume but its map and its masks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replica {
    pub vote: Vote,
    pub state: State,
    pub unapplied: VecDeque<Logged>,
    #[serde(rename = "flaws")]
    pub missing_blocks: MissingBlocks,
    /// Rows whose blocks may have changed on the drives, and have yet to be read and checked.
    pub unverified: RoaringTreemap,
    pub layers: Layers,
    /// The room that it will take once its present gaps are closed.
    expected_bytes: Since<19, Option<u64>>,
    inheritance: Since<19, Option<Box<Inheritance>>>,
    /// The room that it needed before its present gaps, if those are only missed writes or a revert.
    needed_before_gaps: Since<21, Option<u64>>,
}

/// An entry that has yet to be applied. A write's data is held apart from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Logged {
    pub entry: Entry,
    /// Either none, or a fresh unit for each that the write covers whole. The entry owns them.
    pub units: Vec<Unit>,
    /// Of its other blocks.
    pub address: Address,
    /// The most homes that those will need.
    pub owed_units: u64,
    pub upper_sums: Since<21, UpperHalves>,
    #[serde(skip)]
    pub data: Bytes,
    /// The layer that its blocks are noted under for write-back. They may yet be applied to another.
    #[serde(skip)]
    pub noted_layer: Layer,
}

/// Space that the index has stopped pointing to.
#[derive(Clone)]
pub enum Garbage {
    Unit(Unit),
    Page(PagePointer),
    /// That of a loose block.
    Cell(Cell),
    /// All that its rows point to.
    Chunk(Box<Chunk>),
    Group(Arc<Group>),
}

/// An extent's slots. Without its page, only those of blocks that have deltas are right.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub extent: ExtentRef<'a>,
    page: Option<&'a Page>,
    damaged: Bits,
}

impl Volume {
    pub fn new(
        vote: Vote,
        state: State,
        changed: RoaringBitmap,
        inheritance: Option<Inheritance>,
    ) -> Self {
        // A clone lacks its origin's version from the start.
        let last = state.snapshots.origin().map_or(0, |it| it.version).max(state.applied.index);
        let (unapplied, missing_blocks, unverified, layers, expected_bytes) = Default::default();
        let inheritance = Since(inheritance.map(Box::new));
        let replica = Replica {
            vote,
            state,
            unapplied,
            missing_blocks,
            unverified,
            layers,
            expected_bytes,
            inheritance,
            needed_before_gaps: Since(None),
        };
        let mut volume = Self::from_parts(replica, Map::default());
        volume.follow_snapshots();
        volume.replica.missing_blocks.add_gap(volume.first_own_version()..last + 1, changed);
        volume
    }

    pub fn from_parts(replica: Replica, map: Map) -> Self {
        let mut entries = Tally::default();
        replica.unapplied.iter().for_each(|logged| entries += logged.tally());
        let merging_layers = replica.layers.merging().count() as u64;
        let (masks, replaced) = Default::default();
        Self { replica, map, masks, entries, merging_layers, replaced, swept: None }
    }

    pub fn into_parts(self) -> (Replica, Map, Masks) {
        (self.replica, self.map, self.masks)
    }

    // Looking at it.

    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    pub fn map(&self) -> &Map {
        &self.map
    }

    pub fn tally(&self) -> Tally {
        let mut tally = self.map.tally();
        tally += self.entries;
        tally.image_bytes += self.masks.image_bytes();
        tally.buried_rows = self.charged_rows();
        tally.merging_layers = self.merging_layers;
        tally.reserved_bytes = self.reserved_bytes();
        tally
    }

    pub fn applied(&self) -> Index {
        self.replica.state.applied.index
    }

    pub fn view<'a>(&'a self, row: RowId, page: Option<&'a Page>) -> View<'a> {
        View {
            extent: self.map.extent(row),
            page,
            damaged: self.replica.missing_blocks.damaged(row),
        }
    }

    pub fn prefetch_map(&self, blocks: Blocks) {
        let unapplied = self.replica.unapplied.front().inspect(|it| baton_proto::prefetch(*it));
        let place = |it: Blocks| (self.row_for(it.extent(), Index::MAX), it.first as u8);
        self.map.prefetch([Some(place(blocks)), unapplied.and_then(Logged::blocks).map(place)]);
    }

    /// How many unapplied entries come before `index`, if an entry may be put there.
    pub fn offset(&self, index: Index) -> Option<usize> {
        let offset = index.checked_sub(self.applied() + 1)? as usize;
        (offset <= self.replica.unapplied.len()).then_some(offset)
    }

    /// The entries whose writes the row's page speaks for. It is no more than that, so that a
    /// replica which has missed the writes since can still replace a page that is lost.
    pub fn span_of_page(&self, row: RowId) -> Range<Index> {
        let first = self.replica.layers.span_of(row.layer()).start.max(1);
        first..self.map.extent(row).row.version + 1
    }

    pub fn gaps_without_pages(
        &self,
        extent: Extent,
        rows: impl IntoIterator<Item = RowId>,
    ) -> Gaps {
        let mut gaps = self.replica.missing_blocks.gaps(extent);
        gaps.extend(rows.into_iter().map(|row| self.span_of_page(row)));
        union(gaps)
    }

    /// Where this version of an extent's blocks belongs.
    pub fn row_for(&self, extent: Extent, version: Index) -> RowId {
        let has_row = |layer| self.map.has(RowId::new(layer, extent));
        RowId::new(self.replica.layers.of(version, has_row), extent)
    }

    /// The span that holds this version, and all later ones.
    pub fn spans_from(&self, version: Index) -> impl Iterator<Item = Range<Index>> {
        self.replica.layers.spans().skip_while(move |span| span.end <= version)
    }

    /// The versions that make up a snapshot, unless it is gone; or with `None` the volume itself.
    pub fn versions_of(&self, snapshot: Option<SnapshotId>) -> Option<Range<Index>> {
        let Some(id) = snapshot else { return Some(ALL_VERSIONS) };
        Some(0..self.replica.state.snapshots.get_kept(id)?.index + 1)
    }

    /// Where a row merges to, if it does.
    pub fn row_below(&self, row: RowId) -> Option<RowId> {
        let has_row = |layer| self.map.has(RowId::new(layer, row.extent()));
        let layer =
            self.replica.layers.below(row.layer(), has_row).filter(|_| has_row(row.layer()));
        Some(RowId::new(layer?, row.extent()))
    }

    pub fn next_merging(&self, from: RowId) -> Option<RowId> {
        self.replica.layers.merging().filter(|layer| *layer >= from.layer()).find_map(|layer| {
            let first = if layer == from.layer() { from.extent() } else { 0 };
            Some(RowId::new(layer, self.map.extents_in(layer, first..Extent::MAX).next()?))
        })
    }

    /// The extent's rows in some whole spans, highest first.
    pub fn rows(
        &self,
        extent: Extent,
        versions: Range<Index>,
    ) -> impl Iterator<Item = (RowId, ExtentRef<'_>)> {
        let rows = self.map.stack(extent, self.replica.layers.range(versions));
        rows.filter_map(|(row, _)| Some((row, self.map.get(row)?)))
    }

    /// Shares out blocks among those rows, each to the highest that holds it.
    pub fn holders(
        &self,
        extent: Extent,
        blocks: Bits,
        versions: Range<Index>,
    ) -> impl Iterator<Item = (RowId, Bits)> {
        let rows = self.map.stack(extent, self.replica.layers.range(versions));
        let shares = rows.scan(blocks, |rest, (row, held)| {
            let share = Some(*rest).filter(|rest| !rest.is_empty())? & held;
            *rest = *rest & !share;
            Some((row, share))
        });
        shares.filter(|(_, share)| !share.is_empty())
    }

    /// Runs that cover all of `blocks` that may be other than zeros, in the versions before `end`.
    pub fn allocated(&self, blocks: Blocks, end: Index, base: Option<&Self>) -> Vec<Blocks> {
        let choose = |it| self.data_over(base, it, end).unwrap_or(Bits::ALL);
        runs(blocks, self.known_extents(extents_of(blocks), 0..end), choose)
    }

    /// Runs that cover all of `blocks` that were written or trimmed between two snapshots.
    ///
    /// No row holds a block that was zeros already when it was trimmed, but the state has each trim's
    /// range. That may be too wide, so it counts only for blocks that are still zeros.
    pub fn written(&self, blocks: Blocks, two: [&Snapshot; 2]) -> Vec<Blocks> {
        let versions @ Range { end, .. } = &(two[0].index + 1..two[1].index + 1);
        let trims = self.replica.state.snapshots.trimmed_between(two);
        let mut extents = self.known_extents(extents_of(blocks), versions.clone());
        extents |= self.masks.extents(extents_of(blocks), versions);
        for trim in &trims {
            let (start, end) =
                (trim.start.max(blocks.first.into()), trim.end.min(blocks.range().end));
            extents.insert_range(
                (start / EXTENT_BLOCKS) as Extent..end.div_ceil(EXTENT_BLOCKS) as Extent,
            );
        }
        runs(blocks, extents, |extent| {
            let first = u64::from(extent) * EXTENT_BLOCKS;
            let near = trims[trims.partition_point(|trim| trim.end <= first)..].iter();
            let near = near.take_while(|trim| trim.start < first + EXTENT_BLOCKS);
            let trimmed = near.fold(Bits::NONE, |all, trim| all | Bits::of_range(trim, first));
            let held = self.touched(extent, versions.clone());
            match () {
                () if self.may_lack(extent, versions) => Bits::ALL,
                () if trimmed.is_empty() || self.may_lack(extent, &(0..*end)) => held | trimmed,
                () => held | (trimmed & !self.data(extent, 0..*end)),
            }
        })
    }

    /// At least those with data in the versions before `end`.
    pub fn extents_with_data(&self, end: Index, base: Option<&Self>) -> RoaringBitmap {
        let top = self.replica.layers.within(0..end).next().unwrap_or(BOTTOM);
        let missing_blocks = &self.replica.missing_blocks;
        let own =
            self.map.extents_with_data(top) | missing_blocks.extents() | missing_blocks.unfilled();
        own | self.extents_of_base(base)
    }

    pub fn changed_since(&self, index: Index) -> RoaringBitmap {
        let missing_blocks = &self.replica.missing_blocks;
        self.written_since(index) | missing_blocks.extents() | missing_blocks.unfilled()
    }

    /// The extents in which this replica has a later version.
    pub fn written_since(&self, index: Index) -> RoaringBitmap {
        let masked = self.masks.extents(ALL_EXTENTS, &(index.saturating_add(1)..Index::MAX));
        masked | self.map.written_since(index, |layer| self.replica.layers.first_version(layer))
    }

    /// The highest of any block or mask.
    pub fn last_version(&self) -> Option<Index> {
        (self.map.tally().rows > 0).then(|| self.map.newest()).max(self.masks.version())
    }

    /// The origin's version, and the blocks of the extent that get it.
    pub fn needed_of_origin(&self, extent: Extent) -> (Index, Bits) {
        let origin = self.replica.state.snapshots.origin().expect("it is being filled");
        let since = origin.index + 1;
        if origin.source.is_some() || self.may_lack(extent, &(since..origin.version)) {
            return (origin.version, Bits::ALL);
        }
        // A block that was written only after the revert is among these too, and keeps that write.
        let span = self.spans_from(origin.version).next().expect("the last span never ends");
        let masked = self.masks.blocks(extent, &(since..origin.version));
        (origin.version, masked | self.held(extent, since..span.end))
    }

    // Changing its log and its state.

    pub fn set_vote(&mut self, vote: Vote) {
        self.replica.vote = vote;
    }

    pub fn install(&mut self, state: State, changed: RoaringBitmap, garbage: &mut Vec<Garbage>) {
        self.truncate(0, garbage);
        assert_eq!(state.base(), self.replica.state.base(), "a volume keeps its base");
        self.note_need_before_gaps();
        let gap = self.first_own_version().max(self.applied() + 1)..state.applied.index + 1;
        let applied = std::mem::replace(&mut self.replica.state, state).applied.index;
        if !Bug::CatchUpKeepsUndone.is_planted() {
            self.undo_since(applied, garbage);
        }
        self.follow_snapshots();
        self.replica.missing_blocks.add_gap(gap, changed);
    }

    pub fn append(&mut self, mut logged: Logged, garbage: &mut Vec<Garbage>) -> Option<()> {
        self.truncate(self.offset(logged.entry.stamp.index)?, garbage);
        if let Some(blocks) = logged.blocks() {
            let row = self.row_for(blocks.extent(), Index::MAX);
            let top = self.map.extent(row);
            logged.noted_layer = row.layer();
            let first = u64::from(blocks.extent()) * EXTENT_BLOCKS;
            let not_loose = Bits::of_range(&blocks.range(), first) & !top.loose.blocks();
            let units =
                unit_of(blocks.first as u8)..=unit_of((blocks.first + (blocks.count - 1)) as u8);
            let direct = if logged.units.is_empty() { 0..0 } else { whole_units(blocks) };
            logged.owed_units = units
                .filter(|unit| top.row.homes[*unit].is_none() && !direct.contains(unit))
                .filter(|unit| not_loose.has_any_of_group(*unit))
                .count() as u64;
        }
        self.entries += logged.tally();
        self.replica.unapplied.push_back(logged);
        Some(())
    }

    /// All of the entry's data is now in the log, at `address`.
    pub fn move_entry(
        &mut self,
        index: Index,
        address: Address,
        garbage: &mut Vec<Garbage>,
    ) -> Option<()> {
        let offset = self.offset(index)?;
        let logged = self.replica.unapplied.get_mut(offset)?;
        logged.address = address;
        garbage.extend(logged.units.drain(..).map(Garbage::Unit));
        Some(())
    }

    /// Gives the entries their data, after a restart.
    pub fn load_entries<E>(
        &mut self,
        mut load: impl FnMut(&Logged) -> Result<Bytes, E>,
    ) -> Result<(), E> {
        self.replica
            .unapplied
            .iter_mut()
            .try_for_each(|logged| load(logged).map(|data| logged.data = data))
    }

    /// `None` if there is no entry to apply.
    pub fn apply(&mut self, format: Version, garbage: &mut Vec<Garbage>) -> Option<Outcome> {
        let logged = self.replica.unapplied.pop_front()?;
        self.entries -= logged.tally();
        let (version, outcome) =
            (logged.entry.stamp.index, self.replica.state.apply(&logged.entry));
        match (&logged.entry.record, outcome) {
            (Record::Write { blocks, .. }, Outcome::Applied) => {
                let homes =
                    whole_units(*blocks).zip(&logged.units).map(|(at, unit)| (at, Some(*unit)));
                let slots = logged
                    .places()
                    .zip(logged.sums())
                    .map(|((block, place), sum)| (block, Slot { version, place, sum }));
                // With nothing below it, a unit will mostly be filled, and its blocks would only move twice.
                let row = self.row_for(blocks.extent(), version);
                let layout =
                    if row.layer() == BOTTOM { Layout::Homes } else { self.layout(format) };
                self.put(row, homes, slots, layout, garbage);
            }
            (Record::Zero { blocks, .. }, Outcome::Applied) => self.zero(*blocks, version, garbage),
            (&Record::ZeroSectors { block, sectors, .. }, Outcome::Applied) => {
                self.zero_sectors(block, sectors, version)
            }
            (Record::Write { .. }, _) => {
                garbage.extend(logged.units.into_iter().map(Garbage::Unit))
            }
            (Record::Revert { snapshot, footprint_bytes, .. }, Outcome::Applied) => {
                let snapshot = self.replica.state.snapshots.get(*snapshot).expect("it was found");
                let changed = self.changed_since(snapshot.index);
                let most = self.footprint_bytes_max(changed.len());
                self.note_need_before_gaps();
                self.follow_snapshots();
                self.replica.missing_blocks.add_gap(version..version + 1, changed);
                footprint_bytes.0.inspect(|&bytes| self.expect_size(bytes.min(most)));
            }
            (Record::Rewind { .. }, Outcome::Applied) => self.undo_since(version - 1, garbage),
            (Record::Zero { .. } | Record::ZeroSectors { .. }, _) => {}
            _ => self.follow_snapshots(),
        }
        Some(outcome)
    }

    // Changing its map.

    /// Their slots stay as they are.
    pub fn mark_damaged(&mut self, row: RowId, blocks: Bits, garbage: &mut Vec<Garbage>) {
        self.edit(row, garbage, |_, damaged, _| *damaged = *damaged | blocks);
    }

    /// Blocks that are zeros already keep their versions, unless the extent may lack a write.
    /// Otherwise a trim, which needs no room, could make the index grow without any data behind it.
    pub fn zero(&mut self, blocks: Blocks, version: Index, garbage: &mut Vec<Garbage>) {
        let mut known = self.known_extents(extents_of(blocks), ALL_VERSIONS);
        if Bug::TrimExposesOrigin.is_planted() {
            known -= self.replica.missing_blocks.unfilled();
            self.inherited_extents().into_iter().for_each(|it| known -= it);
        }
        for extent in known {
            let row = self.row_for(extent, version);
            let trimmed = Bits::of_range(&blocks.range(), u64::from(extent) * EXTENT_BLOCKS);
            let is_whole = trimmed == Bits::ALL;
            let gaps_end = self.replica.missing_blocks.gaps(extent).last().map(|gap| gap.end);
            let may_lack = gaps_end.is_some_and(|end| end > self.trimmed_below(row));
            let changed =
                if may_lack { trimmed } else { trimmed & self.data(extent, ALL_VERSIONS) };
            if changed.is_empty() && !(is_whole && self.map.has(row)) {
                continue;
            }
            if is_whole && self.map.extent(row).version() <= version {
                self.edit(row, garbage, |extent, _, garbage| {
                    extent.drop_deltas(Bits::ALL);
                    garbage.extend(extent.row.page.take().map(Garbage::Page));
                    (extent.row.version, extent.row.data) = (version, Bits::NONE);
                    *extent.held = Bits::ALL;
                });
                self.unmask(row, |_| Some(version));
            } else {
                let slots = changed.iter().map(|it| (it, Slot::zeros(version)));
                self.put(row, None, slots, Layout::Homes, garbage);
            }
        }
    }

    pub fn set_gaps(&mut self, extent: Extent, gaps: Gaps) {
        self.replica.missing_blocks.set_gaps(extent, gaps);
        self.replica.expected_bytes.0.take_if(|_| !self.replica.missing_blocks.has_any_gap());
    }

    /// The page holds what these blocks' deltas say.
    pub fn set_page(
        &mut self,
        row: RowId,
        page: PagePointer,
        version: Index,
        folded: Bits,
        garbage: &mut Vec<Garbage>,
    ) {
        self.edit(row, garbage, |extent, _, garbage| {
            extent.drop_deltas(folded);
            extent.row.version = version;
            garbage.extend(extent.row.page.replace(page).map(Garbage::Page));
        });
    }

    /// Only the blocks that have deltas are left. Unless those `replace` the page, it leaves a gap.
    pub fn drop_page(&mut self, row: RowId, is_replaced: bool, garbage: &mut Vec<Garbage>) {
        if !is_replaced {
            self.replica.needed_before_gaps.0 = None;
            self.set_gaps(row.extent(), self.gaps_without_pages(row.extent(), [row]));
        }
        self.edit(row, garbage, |extent, _, garbage| {
            let known = extent.as_ref().deltas().map(|(block, _)| block).collect();
            (extent.row.version, extent.row.data) = (0, extent.row.data & known);
            *extent.held = known;
            garbage.extend(extent.row.page.take().map(Garbage::Page));
        });
    }

    /// `None` unless the row is one that merges.
    pub fn merge_down(
        &mut self,
        row: RowId,
        how: RowMerge,
        garbage: &mut Vec<Garbage>,
    ) -> Option<()> {
        let (below, upper) = (self.row_below(row)?, self.map.get(row)?);
        let (held, deltas) = (upper.held, upper.deltas().collect::<Vec<_>>());
        let (mut upper, mut loose) = self.map.remove(row)?;
        let first = self.replica.layers.first_version(row.layer());
        self.unmask(row, |block| held.contains(block).then_some(first));
        let damage = self.replica.missing_blocks.damaged(row);
        self.replica.missing_blocks.set_damaged(row, Bits::NONE);
        match how {
            RowMerge::Whole => self.edit(below, garbage, |extent, damaged, _| {
                extent.drop_deltas(Bits::ALL);
                std::mem::swap(extent.row, &mut upper);
                std::mem::swap(extent.loose, &mut loose);
                deltas.into_iter().for_each(|(block, slot)| _ = extent.put(block, slot));
                (*extent.held, *damaged) = (held, damage);
            }),
            RowMerge::Parts { homes, slots } => {
                self.edit(below, garbage, |extent, damaged, garbage| {
                    let homes =
                        homes.into_iter().map(|at| (at, upper.homes[at % EXTENT_UNITS].take()));
                    let taken = fill(extent, homes, slots, damaged, garbage);
                    garbage.extend(extent.loose.remove(taken).map(Garbage::Cell));
                    for (block, cell) in loose.as_ref().iter().filter(|it| taken.contains(it.0)) {
                        extent.loose.insert(block, cell);
                    }
                    loose.remove(taken).for_each(drop);
                })
            }
        }
        if !Bug::MergeLeaksCells.is_planted() {
            garbage.extend(loose.as_ref().cells().map(Garbage::Cell));
        }
        garbage.extend(upper.homes.into_iter().flatten().map(Garbage::Unit));
        let is_in_use = |page| [row, below].iter().any(|it| self.map.is_page_in_use(*it, page));
        garbage.extend(upper.page.filter(|it| !is_in_use(*it)).map(Garbage::Page));
        self.drop_merged_layers();
        Some(())
    }

    pub fn distrust(&mut self) {
        self.replica.unverified = self.map.rows();
    }

    pub fn set_verified(&mut self, row: RowId) {
        self.replica.unverified.remove(row.0);
    }

    pub fn load_missing(&mut self, part: MissingPart) {
        self.replica.missing_blocks.add_part(part);
    }

    pub fn add_chunk(&mut self, first: RowId, chunk: Chunk) {
        let present = chunk.present();
        self.map.add_chunk(first, chunk);
        if self.hides_base_from_all(first.layer()) {
            ones(present)
                .for_each(|at| self.review_need(first.extent().wrapping_add(at as Extent)));
        }
    }

    pub fn into_garbage(mut self, garbage: &mut Vec<Garbage>) {
        self.truncate(0, garbage);
        garbage.extend(self.map.remove_layers_from(BOTTOM).map(Garbage::Group));
    }

    /// Every change to an extent goes through here, so a home or a cell is let go as soon as it is needless.
    fn edit(
        &mut self,
        row: RowId,
        garbage: &mut Vec<Garbage>,
        change: impl FnOnce(&mut ExtentMut, &mut Bits, &mut Vec<Garbage>),
    ) {
        let (mut damaged, earlier) = (self.replica.missing_blocks.damaged(row), garbage.len());
        let data = self.map.edit(row, |extent| {
            change(extent, &mut damaged, garbage);
            let_go_of_needless(extent, garbage);
            extent.row.data
        });
        let is_in_use = |it: &mut Garbage| {
            matches!(*it, Garbage::Page(page) if self.map.is_page_in_use(row, page))
                && !Bug::SharedPageGoesWithAnyRow.is_planted()
        };
        garbage.extract_if(earlier.., is_in_use).for_each(drop);
        self.look_for_stray(row);
        self.replica.missing_blocks.set_damaged(row, damaged & data);
        self.review_need(row.extent());
    }

    fn truncate(&mut self, length: usize, garbage: &mut Vec<Garbage>) {
        for logged in self.replica.unapplied.drain(length..) {
            self.entries -= logged.tally();
            garbage.extend(logged.units.into_iter().map(Garbage::Unit));
        }
    }

    /// Brings the layers and the origin in line with the state.
    fn follow_snapshots(&mut self) {
        let Replica { state, missing_blocks, layers, .. } = &mut self.replica;
        layers.follow(state.snapshots.kept(), state.base().is_some());
        missing_blocks.set_origin(state.snapshots.origin().map(|origin| origin.version));
        self.drop_merged_layers();
    }

    fn drop_merged_layers(&mut self) {
        let layers = &mut self.replica.layers;
        layers.drop_merged(|layer| self.map.has_rows_in(layer));
        self.merging_layers = layers.merging().count() as u64;
    }

    /// Those in `range` that some replica may have data for. The others have never been written,
    /// so zeroing them needs no record.
    fn known_extents(&self, range: Range<Extent>, versions: Range<Index>) -> RoaringBitmap {
        let Replica { layers, missing_blocks, .. } = &self.replica;
        let inherited = self.inherited_extents().filter(|_| versions.start == 0);
        let mut known = self.map.extents_among(layers.range(versions), range.clone());
        known.extend(inherited.into_iter().flat_map(|it| it.range(range.clone())));
        known.extend(
            missing_blocks
                .extents()
                .range(range.clone())
                .chain(missing_blocks.unfilled().range(range)),
        );
        known
    }

    fn mapped_extents(&self, range: Range<Extent>, versions: Range<Index>) -> RoaringBitmap {
        let layers = self.replica.layers.within(versions);
        layers.flat_map(|layer| self.map.extents_in(layer, range.clone())).collect()
    }

    /// For a row that does not exist yet: the version at which the one that it would hide was trimmed
    /// whole, or else 0. No gap before that can hide anything.
    fn trimmed_below(&self, row: RowId) -> Index {
        let top = self.rows(row.extent(), ALL_VERSIONS).next().filter(|(top, _)| *top < row);
        let trimmed = top.filter(|(_, it)| it.row.page.is_none() && it.held == Bits::ALL);
        trimmed.map_or(0, |(_, it)| it.row.version)
    }

    fn may_lack(&self, extent: Extent, versions: &Range<Index>) -> bool {
        let gaps = self.replica.missing_blocks.gaps(extent);
        gaps.iter().any(|gap| gap.start < versions.end && versions.start < gap.end)
    }

    /// The blocks whose highest version in these spans is not zeros. All that it inherits count.
    fn data(&self, extent: Extent, versions: Range<Index>) -> Bits {
        let inherited =
            if versions.start == 0 { self.inherited(extent, versions.end) } else { Bits::NONE };
        inherited | self.map.data(extent, self.replica.layers.range(versions))
    }

    fn held(&self, extent: Extent, versions: Range<Index>) -> Bits {
        let rows = self.map.stack(extent, self.replica.layers.range(versions));
        let rows = rows.filter(|(row, _)| row.layer() != BOTTOM || self.map.has(*row));
        rows.fold(Bits::NONE, |all, (_, held)| all | held)
    }
}

impl Logged {
    /// The entry as it was appended: with its data, and with CRCs in place of the stored sums.
    pub fn whole(&self, key: SumKey) -> Entry {
        let mut entry = self.entry.clone();
        if let Record::Write { payload, .. } = &mut entry.record {
            payload.data = self.data.clone();
            key.restore_crcs(payload, self.sums());
        }
        entry
    }

    /// The stored sum of each of its blocks.
    fn sums(&self) -> impl Iterator<Item = Sum> {
        let lower = match &self.entry.record {
            Record::Write { payload, .. } => &payload.sums[..],
            _ => &[],
        };
        let upper = self.upper_sums.0.iter().copied().chain(std::iter::repeat(0));
        lower.iter().copied().zip(upper).map(|(lower, upper)| Sum::from_halves(lower, upper))
    }

    fn tally(&self) -> Tally {
        let unapplied = self.blocks().map_or(0, |blocks| blocks.count.into());
        Tally { owed_units: self.owed_units, unapplied, ..Tally::default() }
    }

    /// Those that it has data for.
    pub fn blocks(&self) -> Option<Blocks> {
        match self.entry.record {
            Record::Write { blocks, .. } => Some(blocks),
            _ => None,
        }
    }

    /// See [`Self::noted_layer`].
    pub fn noted_row(&self) -> Option<RowId> {
        Some(RowId::new(self.noted_layer, self.blocks()?.extent()))
    }

    /// Where each of its blocks is, numbered within the extent.
    pub fn places(&self) -> impl Iterator<Item = (u8, Place)> {
        let blocks = self.blocks().unwrap_or(Blocks { first: 0, count: 0 });
        let mut addresses = self.address..;
        within(blocks, blocks.extent()).map(move |block| match self.home_of(block) {
            Some(_) => (block, Place::Home),
            None => (block, Place::Log(addresses.next().expect("they never end"))),
        })
    }

    /// The unit that it has written this block to directly, if any.
    pub fn home_of(&self, block: u8) -> Option<Unit> {
        self.units.get(unit_of(block).checked_sub(whole_units(self.blocks()?).start)?).copied()
    }

    pub fn is_hit_by(&self, loss: &Loss) -> bool {
        self.units.iter().any(|unit| loss.has_unit(*unit))
            || self.places().any(|(_, place)| loss.has_place(place))
    }
}

impl Garbage {
    /// The same, with any rows taken apart into their units, pages and cells.
    pub fn into_parts(self) -> impl Iterator<Item = Self> {
        let parts: Vec<_> = match &self {
            Self::Chunk(chunk) => chunk.places().collect(),
            Self::Group(group) => group.chunks().iter().flat_map(Chunk::places).collect(),
            _ => return Some(self).into_iter().chain(Vec::new()),
        };
        None.into_iter().chain(parts)
    }

    pub fn is_hit_by(&self, loss: &Loss) -> bool {
        matches!(*self, Self::Unit(unit) | Self::Page(PagePointer { unit, .. }) | Self::Cell(Cell { unit, .. }) if loss.has_unit(unit))
    }
}

impl View<'_> {
    pub fn slot(&self, block: u8) -> Slot {
        let row = self.extent.row;
        let slot = self.extent.delta(block).unwrap_or_else(|| {
            let blank = if row.page.is_some() { 0 } else { row.version };
            let (version, sum) = self.page.map_or((blank, Sum::NONE), |page| page.slot(block));
            match row.data.contains(block) {
                true => Slot { version, place: Place::Home, sum },
                false => Slot::zeros(version),
            }
        });
        if self.damaged.contains(block) { slot.at(Place::Damaged) } else { slot }
    }

    /// The block's slot if that is in the log, even if it is marked as damaged.
    pub fn in_log(&self, block: u8) -> Option<Slot> {
        self.extent.delta(block).filter(|slot| matches!(slot.place, Place::Log(_)))
    }

    /// Where a block was when it was marked as damaged.
    pub fn last_place(&self, block: u8) -> Place {
        self.in_log(block).map_or(Place::Home, |it| it.place)
    }

    /// Whether the block is marked as damaged, but is still where it was, and may yet read right.
    pub fn may_read_right(&self, block: u8) -> bool {
        let has_place = self.in_log(block).is_some() || self.extent.cell(block).is_some();
        self.damaged.contains(block) && self.slot(block).sum != Sum::NONE && has_place
    }

    pub fn slots(&self) -> impl Iterator<Item = (u8, Slot)> {
        (0..=u8::MAX).map(|block| (block, self.slot(block)))
    }
}

/// Those of `blocks` that lie in `extent`, numbered within it.
pub fn within(blocks: Blocks, extent: Extent) -> impl ExactSizeIterator<Item = u8> + Clone {
    let start = u64::from(extent) * EXTENT_BLOCKS;
    let clamp = |block: u64| block.saturating_sub(start).min(EXTENT_BLOCKS) as u16;
    (clamp(blocks.range().start)..clamp(blocks.range().end)).map(|block| block as u8)
}

/// Those of `blocks` that are chosen in each of these extents.
fn runs(blocks: Blocks, extents: RoaringBitmap, choose: impl Fn(Extent) -> Bits) -> Vec<Blocks> {
    let mut runs = Vec::<Blocks>::new();
    for extent in extents {
        let start = u64::from(extent) * EXTENT_BLOCKS;
        for run in (choose(extent) & Bits::of_range(&blocks.range(), start)).runs() {
            let (first, count) = (start + run.start, (run.end - run.start) as u32);
            match runs.last_mut() {
                Some(last) if last.range().end == first => last.count += count,
                _ => runs.push(Blocks { first: first as u32, count }),
            }
        }
    }
    runs
}

fn extents_of(blocks: Blocks) -> Range<Extent> {
    blocks.extent()..blocks.range().end.div_ceil(EXTENT_BLOCKS) as Extent
}

/// Which of an extent's units holds this block of it.
pub fn unit_of(block: u8) -> usize {
    usize::from(block) / UNIT_BLOCKS as usize
}

/// The units that a write covers whole, numbered within its extent.
pub fn whole_units(blocks: Blocks) -> Range<usize> {
    let first = u64::from(blocks.first) % EXTENT_BLOCKS;
    let start = first.div_ceil(UNIT_BLOCKS);
    start as usize..((first + u64::from(blocks.count)) / UNIT_BLOCKS).max(start) as usize
}
