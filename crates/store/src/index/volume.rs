//! One volume in memory, and what each change does to it.
//!
//! A patch or an early trim can give a block a version that is *ahead* of the applied entry. Such a
//! block never goes home, and its delta is never folded. So an entry that is being applied is newer
//! than every home and page, and may replace a unit without looking at them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use baton_core::store::Vote;
use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::Gaps;
use baton_proto::{Blocks, Entry, Extent, Index, Outcome, Record, State, union};
use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::flaws::Flaws;
use super::map::{Chunk, ExtentMut, ExtentRef, Map, Place, Slot, Tally};
use super::page::{Page, PagePointer};
use crate::bits::Bits;
use crate::layout::{Address, DriveNumber, EXTENT_UNITS, UNIT_BLOCKS, Unit};

#[derive(Clone)]
pub struct Volume {
    replica: Replica,
    map: Map,
    /// The sum of the unapplied entries'.
    entries: Tally,
}

/// All of a volume but its map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replica {
    pub vote: Vote,
    pub state: State,
    pub unapplied: VecDeque<Logged>,
    pub flaws: Flaws,
    /// Extents whose blocks may have changed on the drives, and have yet to be read and checked.
    pub unverified: RoaringBitmap,
}

/// An entry that has yet to be applied. A write's data is held apart from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Logged {
    pub entry: Entry,
    /// Either none, or a fresh unit for each that the write covers whole. The entry owns them.
    pub units: Vec<Unit>,
    /// Of its other blocks.
    pub address: Address,
    /// How many homes those will need.
    pub owed_units: u64,
    #[serde(skip)]
    pub data: Bytes,
}

/// Space that the index has stopped pointing to.
pub enum Garbage {
    Unit(Unit),
    Page(PagePointer),
    /// All that its rows point to.
    Chunk(Arc<Chunk>),
}

/// Space whose contents are gone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Loss {
    pub drives: Vec<DriveNumber>,
    /// In order.
    pub units: Vec<Unit>,
    pub log: Vec<Range<Address>>,
}

/// An extent's slots. Without its page, only those of blocks that have deltas are right.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub extent: ExtentRef<'a>,
    page: Option<&'a Page>,
    damaged: Bits,
}

impl Volume {
    pub fn new(vote: Vote, state: State, changed: RoaringBitmap) -> Self {
        let (unapplied, mut flaws, unverified): (_, Flaws, _) = Default::default();
        flaws.add_gap(1..state.applied.index + 1, changed);
        Self::from_parts(Replica { vote, state, unapplied, flaws, unverified }, Map::default())
    }

    pub fn from_parts(replica: Replica, map: Map) -> Self {
        let mut entries = Tally::default();
        replica.unapplied.iter().for_each(|logged| entries += logged.tally());
        Self { replica, map, entries }
    }

    pub fn into_parts(self) -> (Replica, Map) {
        (self.replica, self.map)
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
        tally
    }

    pub fn applied(&self) -> Index {
        self.replica.state.applied.index
    }

    pub fn view<'a>(&'a self, extent: Extent, page: Option<&'a Page>) -> View<'a> {
        View { extent: self.map.extent(extent), page, damaged: self.replica.flaws.damaged(extent) }
    }

    /// How many unapplied entries come before `index`, if an entry may be put there.
    pub fn offset(&self, index: Index) -> Option<usize> {
        let offset = index.checked_sub(self.applied() + 1)? as usize;
        (offset <= self.replica.unapplied.len()).then_some(offset)
    }

    /// The entries whose writes the extent's page speaks for. It is no more than that, so that a
    /// replica which has missed the writes since can still replace a page that is lost.
    pub fn span_of_page(&self, extent: Extent) -> Range<Index> {
        1..self.map.extent(extent).row.version + 1
    }

    pub fn gaps_without_page(&self, extent: Extent) -> Gaps {
        let mut gaps = self.replica.flaws.gaps(extent);
        gaps.push(self.span_of_page(extent));
        union(gaps)
    }

    /// Runs that cover all of `blocks` that may be other than zeros.
    pub fn allocated(&self, blocks: Blocks) -> Vec<Blocks> {
        let mut runs = Vec::<Blocks>::new();
        for extent in &self.known_extents(blocks) {
            let is_flawed = self.replica.flaws.extents().contains(extent);
            let data = if is_flawed { Bits::ALL } else { self.map.extent(extent).row.data };
            for block in within(blocks, extent).filter(|block| data.contains(*block)) {
                let first = extent * EXTENT_BLOCKS as u32 + u32::from(block);
                match runs.last_mut() {
                    Some(run) if run.range().end == u64::from(first) => run.count += 1,
                    _ => runs.push(Blocks { first, count: 1 }),
                }
            }
        }
        runs
    }

    // Changing its log and its state.

    pub fn set_vote(&mut self, vote: Vote) {
        self.replica.vote = vote;
    }

    pub fn install(&mut self, state: State, changed: RoaringBitmap, garbage: &mut Vec<Garbage>) {
        self.truncate(0, garbage);
        self.replica.flaws.add_gap(self.applied() + 1..state.applied.index + 1, changed);
        self.replica.state = state;
    }

    pub fn append(&mut self, mut logged: Logged, garbage: &mut Vec<Garbage>) -> Option<()> {
        self.truncate(self.offset(logged.entry.stamp.index)?, garbage);
        if let Some(blocks) = logged.blocks() {
            let homes = &self.map.extent(blocks.extent()).row.homes;
            let units =
                unit_of(blocks.first as u8)..=unit_of((blocks.first + (blocks.count - 1)) as u8);
            let direct = if logged.units.is_empty() { 0..0 } else { whole_units(blocks) };
            logged.owed_units = units
                .filter(|unit| homes[*unit].is_none() && !direct.contains(unit))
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
    pub fn apply(&mut self, garbage: &mut Vec<Garbage>) -> Option<Outcome> {
        let logged = self.replica.unapplied.pop_front()?;
        self.entries -= logged.tally();
        let (version, outcome) =
            (logged.entry.stamp.index, self.replica.state.apply(&logged.entry));
        match (&logged.entry.record, outcome) {
            (Record::Write { blocks, payload, .. }, Outcome::Applied) => {
                let homes =
                    whole_units(*blocks).zip(&logged.units).map(|(at, unit)| (at, Some(*unit)));
                let slots = logged
                    .places()
                    .zip(&payload.sums)
                    .map(|((block, place), &sum)| (block, Slot { version, place, sum }));
                self.put(blocks.extent(), homes, slots, garbage);
            }
            (Record::Zero { blocks, .. }, Outcome::Applied) => self.zero(*blocks, version, garbage),
            _ => garbage.extend(logged.units.into_iter().map(Garbage::Unit)),
        }
        Some(outcome)
    }

    // Changing its map.

    /// Replaces some of an extent's homes, and then some of its slots.
    pub fn put(
        &mut self,
        extent: Extent,
        homes: impl IntoIterator<Item = (usize, Option<Unit>)>,
        slots: impl IntoIterator<Item = (u8, Slot)>,
        garbage: &mut Vec<Garbage>,
    ) {
        self.edit(extent, garbage, |extent, damaged, garbage| {
            for (at, home) in homes {
                garbage.extend(
                    std::mem::replace(&mut extent.row.homes[at % EXTENT_UNITS], home)
                        .map(Garbage::Unit),
                );
            }
            for (block, slot) in slots {
                if extent.put(block, slot) {
                    damaged.set(block, slot.place == Place::Damaged);
                }
            }
        });
    }

    pub fn zero(&mut self, blocks: Blocks, version: Index, garbage: &mut Vec<Garbage>) {
        for extent in &self.known_extents(blocks) {
            let is_whole = within(blocks, extent).len() == EXTENT_BLOCKS as usize;
            if is_whole && self.map.extent(extent).version() <= version {
                self.edit(extent, garbage, |extent, _, garbage| {
                    extent.drop_deltas(Bits::ALL);
                    garbage.extend(extent.row.page.take().map(Garbage::Page));
                    (extent.row.version, extent.row.data) = (version, Bits::NONE);
                });
            } else {
                self.put(
                    extent,
                    None,
                    within(blocks, extent).map(|it| (it, Slot::zeros(version))),
                    garbage,
                );
            }
        }
    }

    pub fn set_gaps(&mut self, extent: Extent, gaps: Gaps) {
        self.replica.flaws.set_gaps(extent, gaps);
    }

    /// The page holds what these blocks' deltas say.
    pub fn set_page(
        &mut self,
        extent: Extent,
        page: PagePointer,
        version: Index,
        folded: Bits,
        garbage: &mut Vec<Garbage>,
    ) {
        self.edit(extent, garbage, |extent, _, garbage| {
            extent.drop_deltas(folded);
            extent.row.version = version;
            garbage.extend(extent.row.page.replace(page).map(Garbage::Page));
        });
    }

    /// Only the blocks that have deltas are left. Unless those `replace` the page, it leaves a gap.
    pub fn drop_page(&mut self, extent: Extent, is_replaced: bool, garbage: &mut Vec<Garbage>) {
        if !is_replaced {
            self.set_gaps(extent, self.gaps_without_page(extent));
        }
        self.edit(extent, garbage, |extent, _, garbage| {
            let known = extent.as_ref().deltas().map(|(block, _)| block).collect();
            (extent.row.version, extent.row.data) = (0, extent.row.data & known);
            garbage.extend(extent.row.page.take().map(Garbage::Page));
        });
    }

    /// No unapplied entry may have data there.
    pub fn lose(&mut self, loss: &Loss, garbage: &mut Vec<Garbage>) {
        let is_hit = |(_, extent): &(Extent, ExtentRef)| {
            extent.row.homes.iter().flatten().any(|unit| loss.has_unit(*unit))
                || extent.row.page.is_some_and(|page| loss.has_unit(page.unit))
                || extent.deltas().any(|(_, slot)| loss.has_place(slot.place))
        };
        for extent in
            self.map.extents(0).filter(is_hit).map(|(extent, _)| extent).collect::<Vec<_>>()
        {
            if self.map.extent(extent).row.page.is_some_and(|page| loss.has_unit(page.unit)) {
                self.drop_page(extent, false, garbage);
            }
            self.edit(extent, garbage, |extent, damaged, _| {
                let is_gone = |block: &u8| {
                    extent.row.homes[unit_of(*block)].is_some_and(|it| loss.has_unit(it))
                };
                *damaged = *damaged | extent.as_ref().at_home().iter().filter(is_gone).collect();
                for home in &mut extent.row.homes {
                    home.take_if(|unit| loss.has_unit(*unit));
                }
                let lost: Vec<_> = extent
                    .as_ref()
                    .deltas()
                    .filter(|(_, slot)| loss.has_place(slot.place))
                    .collect();
                for (block, slot) in lost {
                    damaged.set(block, extent.put(block, slot.at(Place::Damaged)));
                }
            });
        }
    }

    pub fn distrust(&mut self) {
        self.replica.unverified = self.map.extents(0).map(|(extent, _)| extent).collect();
    }

    pub fn set_verified(&mut self, extent: Extent) {
        self.replica.unverified.remove(extent);
    }

    pub fn add_chunk(&mut self, number: Extent, chunk: Arc<Chunk>) {
        self.map.add_chunk(number, chunk);
    }

    pub fn into_garbage(mut self, garbage: &mut Vec<Garbage>) {
        self.truncate(0, garbage);
        garbage.extend(self.map.into_chunks().map(Garbage::Chunk));
    }

    /// Every change to an extent goes through here, so a unit is let go as soon as it is all zeros.
    fn edit(
        &mut self,
        extent: Extent,
        garbage: &mut Vec<Garbage>,
        change: impl FnOnce(&mut ExtentMut, &mut Bits, &mut Vec<Garbage>),
    ) {
        let mut damaged = self.replica.flaws.damaged(extent);
        let data = self.map.edit(extent, |extent| {
            change(extent, &mut damaged, garbage);
            for (at, home) in extent.row.homes.iter_mut().enumerate() {
                garbage.extend(
                    home.take_if(|_| !extent.row.data.has_any_of_group(at)).map(Garbage::Unit),
                );
            }
            extent.row.data
        });
        self.replica.flaws.set_damaged(extent, damaged & data);
    }

    fn truncate(&mut self, length: usize, garbage: &mut Vec<Garbage>) {
        for logged in self.replica.unapplied.drain(length..) {
            self.entries -= logged.tally();
            garbage.extend(logged.units.into_iter().map(Garbage::Unit));
        }
    }

    /// The extents under `blocks` that some replica may have data for. The others have never
    /// been written, so zeroing them needs no record.
    fn known_extents(&self, blocks: Blocks) -> RoaringBitmap {
        let range = blocks.extent()..blocks.range().end.div_ceil(EXTENT_BLOCKS) as Extent;
        let mapped = self.map.extents(range.start).map(|(extent, _)| extent);
        let mapped = mapped.take_while(|extent| range.contains(extent));
        mapped.chain(self.replica.flaws.extents().range(range.clone())).collect()
    }
}

impl Logged {
    pub fn whole(&self) -> Entry {
        let mut entry = self.entry.clone();
        if let Record::Write { payload, .. } = &mut entry.record {
            payload.data = self.data.clone();
        }
        entry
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
    /// The same, with a chunk taken apart into its units and pages.
    pub fn into_parts(self) -> impl Iterator<Item = Self> {
        let Self::Chunk(chunk) = self else { return Some(self).into_iter().chain(Vec::new()) };
        let units = chunk.rows().iter().flat_map(|row| row.homes).flatten().map(Self::Unit);
        let pages = chunk.rows().iter().filter_map(|row| row.page).map(Self::Page);
        None.into_iter().chain(units.chain(pages).collect::<Vec<_>>())
    }

    pub fn is_hit_by(&self, loss: &Loss) -> bool {
        matches!(*self, Self::Unit(unit) | Self::Page(PagePointer { unit, .. }) if loss.has_unit(unit))
    }
}

impl Loss {
    pub fn is_empty(&self) -> bool {
        self.drives.is_empty() && self.units.is_empty() && self.log.is_empty()
    }

    pub fn has_unit(&self, unit: Unit) -> bool {
        self.drives.contains(&{ unit.drive }) || self.units.binary_search(&unit).is_ok()
    }

    pub fn has_place(&self, place: Place) -> bool {
        let Place::Log(address) = place else { return false };
        let after = self.log.partition_point(|range| range.end <= address);
        self.log.get(after).is_some_and(|range| range.contains(&address))
    }
}

impl View<'_> {
    pub fn slot(&self, block: u8) -> Slot {
        let row = self.extent.row;
        let slot = self.extent.delta(block).unwrap_or_else(|| {
            let blank = if row.page.is_some() { 0 } else { row.version };
            let (version, sum) = self.page.map_or((blank, 0), |page| page.slot(block));
            match row.data.contains(block) {
                true => Slot { version, place: Place::Home, sum },
                false => Slot::zeros(version),
            }
        });
        if self.damaged.contains(block) { slot.at(Place::Damaged) } else { slot }
    }

    pub fn slots(&self) -> impl Iterator<Item = (u8, Slot)> {
        (0..=u8::MAX).map(|block| (block, self.slot(block)))
    }

    pub fn home(&self, block: u8) -> Option<Unit> {
        self.extent.row.homes[unit_of(block)]
    }
}

/// Those of `blocks` that lie in `extent`, numbered within it.
pub fn within(blocks: Blocks, extent: Extent) -> impl ExactSizeIterator<Item = u8> + Clone {
    let start = u64::from(extent) * EXTENT_BLOCKS;
    let clamp = |block: u64| block.saturating_sub(start).min(EXTENT_BLOCKS) as u16;
    (clamp(blocks.range().start)..clamp(blocks.range().end)).map(|block| block as u8)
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
