//! One volume's map: where each block is, and which version it has.
//!
//! Memory holds a *row* for each extent that was ever written, with its units and the place of its
//! page. A block that has changed since that page was written has a *delta*, which overrides it. So
//! no change ever needs a page to be read.
//!
//! Packed rows and deltas lie in flat arrays, one pair for each *chunk* of sixteen extents. Chunks are
//! shared between copies of a map until one of them changes, which makes a frozen copy cheap.
//!
//! Each of a volume's [layers](super::layers) has rows of its own.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range, SubAssign};
use std::sync::Arc;

use baton_proto::{Extent, Index, prefetch};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::row::{CHUNK_EXTENTS, Row, Rows};
use super::runs::{self, Run};
use super::stacks::Stacks;
use crate::bits::Bits;
use crate::layout::{Address, BOTTOM, EXTENT_UNITS, Layer, RowId};

/// Among random blocks, a [`guess`] is seldom off by more deltas than this.
const GUESS_ERROR: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub version: Index,
    pub place: Place,
    pub sum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    Zeros,
    Home,
    Log(Address),
    /// This replica has no good copy.
    Damaged,
}

impl Slot {
    pub fn zeros(version: Index) -> Self {
        Self { version, place: Place::Zeros, sum: 0 }
    }

    pub fn at(self, place: Place) -> Self {
        Self { place, ..self }
    }
}

/// A slot in 20 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[repr(C, packed(4))]
pub struct Delta {
    version: Index,
    /// The block's number in its extent, and above that its place.
    block_and_place: u64,
    sum: u32,
}

#[derive(Clone, Default)]
pub struct Chunk {
    rows: Rows,
    is_bottom: bool,
    /// In the order of their blocks.
    deltas: Vec<Delta>,
    /// How many of them each extent has.
    counts: [u16; CHUNK_EXTENTS as usize],
}

/// A [`Chunk`] in a checkpoint.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoredChunk {
    /// A bit for each extent that has a row.
    present: u16,
    #[serde(with = "runs")]
    rows: Vec<Row>,
    /// The blocks that each row holds, as data or as zeros. The bottom layer has no need of it.
    #[serde(with = "runs")]
    held: Vec<Bits>,
    #[serde(with = "runs")]
    deltas: Vec<Delta>,
    counts: [u16; CHUNK_EXTENTS as usize],
}

/// The size of some part of the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub rows: u64,
    /// Those of them that snapshots add, beyond an extent's first above the bottom layer.
    pub buried_rows: u64,
    pub data_blocks: u64,
    /// The units that those lie in, and how many of them have no home yet.
    pub data_units: u64,
    pub owed_units: u64,
    /// The room that its gaps will take as they are closed.
    pub reserved_bytes: u64,
    pub deltas: u64,
    /// The deltas whose blocks are in the log. The others can be folded.
    pub logged: u64,
    /// The blocks of unapplied entries, which can't leave the log yet.
    pub unapplied: u64,
    pub merging_layers: u64,
}

#[derive(Clone, Default)]
pub struct Map {
    /// By their first rows.
    chunks: BTreeMap<RowId, Arc<Chunk>>,
    stacks: Stacks,
    tally: Tally,
}

#[derive(Clone, Copy)]
pub struct ExtentRef<'a> {
    pub row: Row,
    /// The blocks that it hides in the layers below.
    pub held: Bits,
    deltas: &'a [Delta],
}

pub struct ExtentMut<'a> {
    pub row: &'a mut Row,
    pub held: &'a mut Bits,
    deltas: &'a mut Vec<Delta>,
    /// Where its own begin among those, and how many there are.
    start: usize,
    count: &'a mut u16,
    /// The whole map's, in which it counts the deltas that come and go.
    tally: &'a mut Tally,
}

impl Map {
    pub fn tally(&self) -> Tally {
        Tally { buried_rows: self.stacks.buried(), ..self.tally }
    }

    /// An extent that was never written has an empty row.
    pub fn extent(&self, row: RowId) -> ExtentRef<'_> {
        let held = if row.layer() == BOTTOM { Bits::ALL } else { Bits::NONE };
        self.get(row).unwrap_or_else(|| ExtentRef { row: Row::default(), held, deltas: &[] })
    }

    pub fn get(&self, row: RowId) -> Option<ExtentRef<'_>> {
        let (first, within) = split(row);
        self.chunks.get(&first)?.extent(within)
    }

    /// Prefetches the row and the delta of each of these blocks.
    pub fn prefetch(&self, blocks: [Option<(RowId, u8)>; 2]) {
        let chunks = blocks.map(|it| {
            let ((first, within), block) = it.map(|(row, block)| (split(row), block))?;
            let chunk = &**self.chunks.get(&first)?;
            prefetch(chunk);
            Some((chunk, within, block))
        });
        for (chunk, within, block) in chunks.into_iter().flatten() {
            chunk.rows.prefetch(within);
            let deltas = chunk.deltas.get(chunk.span(within)).unwrap_or_default();
            let at = guess(deltas, block);
            prefetch(&deltas[at.saturating_sub(GUESS_ERROR)..deltas.len().min(at + GUESS_ERROR)]);
        }
    }

    /// What [`Self::prefetch_extent`] would wait for.
    pub fn prefetch_chunk(&self, row: RowId) {
        self.chunks.get(&split(row).0).inspect(|chunk| prefetch::<Chunk>(chunk));
    }

    /// Prefetches the row, and all of its deltas.
    pub fn prefetch_extent(&self, row: RowId) {
        let (first, within) = split(row);
        if let Some(chunk) = self.chunks.get(&first) {
            chunk.rows.prefetch(within);
            chunk.deltas.get(chunk.span(within)).into_iter().for_each(prefetch);
        }
    }

    /// The extent's rows in these layers, highest first, each with the blocks that it holds. The
    /// bottom layer holds them all, with or without a row.
    pub fn stack(
        &self,
        extent: Extent,
        layers: Range<Layer>,
    ) -> impl Iterator<Item = (RowId, Bits)> {
        let uppers = self.stacks.of(extent, layers.clone()).map(|it| (it.layer, it.held));
        let bottom = layers.contains(&BOTTOM).then_some((BOTTOM, Bits::ALL));
        uppers.chain(bottom).map(move |(layer, held)| (RowId::new(layer, extent), held))
    }

    /// The blocks that are not zeros in the highest of those rows that holds them.
    pub fn data(&self, extent: Extent, layers: Range<Layer>) -> Bits {
        let (mut data, mut rest) = (Bits::NONE, Bits::ALL);
        for level in self.stacks.of(extent, layers.clone()) {
            (data, rest) = (data | (rest & level.held & level.data()), rest & !level.held);
            if rest.is_empty() {
                return data;
            }
        }
        let bottom = self.get(RowId::new(BOTTOM, extent)).filter(|_| layers.contains(&BOTTOM));
        bottom.map_or(data, |it| data | (rest & it.row.data))
    }

    /// Those of these extents that have a row in any of the layers. More layers take no longer.
    pub fn extents_among(&self, layers: Range<Layer>, range: Range<Extent>) -> RoaringBitmap {
        let bottom = if layers.contains(&BOTTOM) { range.clone() } else { 0..0 };
        let bottom: RoaringBitmap = self.extents_in(BOTTOM, bottom).collect();
        bottom | self.stacks.extents(range, layers).collect::<RoaringBitmap>()
    }

    /// Those that have rows, from this one on.
    pub fn extents(&self, from: RowId) -> impl Iterator<Item = (RowId, ExtentRef<'_>)> {
        self.present(from).filter_map(|(row, chunk)| Some((row, chunk.extent(split(row).1)?)))
    }

    /// Each row's [`ExtentRef::version`].
    pub fn versions(&self) -> impl Iterator<Item = (RowId, Index)> {
        self.present(RowId::default()).filter_map(|(row, chunk)| {
            let (_, within) = split(row);
            Some((row, highest(chunk.rows.version(within)?, chunk.deltas.get(chunk.span(within))?)))
        })
    }

    /// Those of these extents that have rows in one layer.
    pub fn extents_in(&self, layer: Layer, range: Range<Extent>) -> impl Iterator<Item = Extent> {
        let rows = self.present(RowId::new(layer, range.start)).map(|(row, _)| row);
        rows.take_while(move |row| *row < RowId::new(layer, range.end)).map(RowId::extent)
    }

    fn present(&self, from: RowId) -> impl Iterator<Item = (RowId, &Chunk)> {
        let all = self.chunks.range(split(from).0..).flat_map(|(first, chunk)| {
            chunk.rows.present().map(move |within| (RowId(first.0 + u64::from(within)), &**chunk))
        });
        all.skip_while(move |(row, _)| *row < from)
    }

    pub fn edit<T>(&mut self, id: RowId, change: impl FnOnce(&mut ExtentMut) -> T) -> T {
        let ((first, within), is_bottom) = (split(id), id.layer() == BOTTOM);
        let new = || Arc::new(Chunk { is_bottom, ..Chunk::default() });
        let chunk = Arc::make_mut(self.chunks.entry(first).or_insert_with(new));
        let (before, start) = (chunk.rows.get(within), chunk.span(within).start);
        let blank = || (Row::default(), if is_bottom { Bits::ALL } else { Bits::NONE });
        let (row, held) = &mut before.unwrap_or_else(blank);
        let (deltas, count) = (&mut chunk.deltas, &mut chunk.counts[within as usize]);
        let tally = &mut self.tally;
        let result = change(&mut ExtentMut { row, held, deltas, start, count, tally });
        if is_bottom {
            *held = Bits::ALL;
        }
        // An overwrite changes only deltas.
        if before.as_ref().is_none_or(|it| it.0 != *row || it.1 != *held) {
            before.inspect(|(old, _)| self.tally -= tally_of(old));
            self.tally += tally_of(row);
            chunk.rows.set(within, row, held);
            if !is_bottom {
                self.stacks.set(id, *held, row.data);
            }
        }
        result
    }

    /// Takes out a row that is above the bottom layer.
    pub fn remove(&mut self, row: RowId) -> Option<Row> {
        let (first, within) = split(row);
        let chunk = Arc::make_mut(self.chunks.get_mut(&first)?);
        let (removed, tally) = chunk.extent(within).map(|it| (it.row, it.tally()))?;
        self.tally -= tally;
        chunk.remove(within);
        self.stacks.remove(row);
        if chunk.rows.is_empty() {
            self.chunks.remove(&first);
        }
        Some(removed)
    }

    pub fn add_chunk(&mut self, number: RowId, chunk: Arc<Chunk>) {
        for (within, extent) in chunk.extents() {
            self.tally += extent.tally();
            if number.layer() != BOTTOM {
                let row = RowId::new(number.layer(), number.extent() + within);
                self.stacks.set(row, extent.held, extent.row.data);
            }
        }
        self.chunks.insert(number, chunk);
    }

    pub fn into_chunks(self) -> impl Iterator<Item = (RowId, Arc<Chunk>)> {
        self.chunks.into_iter()
    }
}

/// The first row of a row's chunk, and its place there.
fn split(row: RowId) -> (RowId, Extent) {
    let within = row.extent() % CHUNK_EXTENTS;
    (RowId::new(row.layer(), row.extent() - within), within)
}

/// Without its deltas.
fn tally_of(row: &Row) -> Tally {
    let is_owed = |unit: &usize| row.homes[*unit].is_none() && row.data.has_any_of_group(*unit);
    Tally {
        rows: 1,
        data_blocks: row.data.len(),
        data_units: row.data.groups(),
        owed_units: (0..EXTENT_UNITS).filter(is_owed).count() as u64,
        ..Tally::default()
    }
}

fn highest(version: Index, deltas: &[Delta]) -> Index {
    deltas.iter().map(|delta| delta.version).fold(version, Index::max)
}

impl Chunk {
    pub fn rows(&self) -> impl Iterator<Item = Row> {
        self.extents().map(|(_, extent)| extent.row)
    }

    fn extents(&self) -> impl Iterator<Item = (Extent, ExtentRef<'_>)> {
        (0..CHUNK_EXTENTS).filter_map(|within| Some((within, self.extent(within)?)))
    }

    fn extent(&self, within: Extent) -> Option<ExtentRef<'_>> {
        let (row, held) = self.rows.get(within)?;
        Some(ExtentRef { row, held, deltas: self.deltas.get(self.span(within))? })
    }

    /// Which of the deltas are this extent's.
    fn span(&self, within: Extent) -> Range<usize> {
        let start: usize =
            self.counts[..within as usize].iter().map(|count| usize::from(*count)).sum();
        start..start + usize::from(self.counts[within as usize])
    }

    fn remove(&mut self, within: Extent) {
        self.deltas.drain(self.span(within));
        self.counts[within as usize] = 0;
        self.rows.remove(within);
    }
}

impl From<Chunk> for StoredChunk {
    fn from(Chunk { rows: packed, is_bottom, deltas, counts }: Chunk) -> Self {
        let present: u16 = packed.present().map(|within| 1 << within).sum();
        let (mut rows, mut held) = (Vec::with_capacity(present.count_ones() as usize), Vec::new());
        for (row, blocks) in (0..CHUNK_EXTENTS).filter_map(|within| packed.get(within)) {
            rows.push(row);
            held.extend((!is_bottom).then_some(blocks));
        }
        Self { present, rows, held, deltas, counts }
    }
}

impl From<StoredChunk> for Chunk {
    fn from(StoredChunk { present, rows, held, deltas, counts }: StoredChunk) -> Self {
        let is_bottom = held.is_empty();
        let mut rows = rows.into_iter().zip(held.into_iter().chain(std::iter::repeat(Bits::ALL)));
        let rows = Rows::from_fn(|within| (present >> within & 1 == 1).then(|| rows.next())?);
        Self { rows, is_bottom, deltas, counts }
    }
}

/// Where a block's delta would be if its extent's were evenly spread.
fn guess(deltas: &[Delta], block: u8) -> usize {
    (usize::from(block) * deltas.len()) >> Delta::BLOCK_BITS
}

/// Where a block's delta is among its extent's, or belongs. Each step of a binary search would miss the
/// cache, so this begins with a guess, and walks outwards.
fn search(deltas: &[Delta], block: u8) -> Result<usize, usize> {
    let mut at = guess(deltas, block);
    while at > 0 && deltas[at - 1].block() >= block {
        at -= 1;
    }
    while deltas.get(at).is_some_and(|delta| delta.block() < block) {
        at += 1;
    }
    if deltas.get(at).is_some_and(|delta| delta.block() == block) { Ok(at) } else { Err(at) }
}

impl<'a> ExtentRef<'a> {
    pub fn delta(self, block: u8) -> Option<Slot> {
        let at = search(self.deltas, block).ok()?;
        Some(self.deltas[at].slot())
    }

    pub fn deltas(self) -> impl Iterator<Item = (u8, Slot)> + 'a {
        self.deltas.iter().map(|delta| (delta.block(), delta.slot()))
    }

    /// Those whose blocks lie at these addresses of the log. The others cost a comparison each.
    #[inline]
    pub fn deltas_in(
        self,
        addresses: Range<Address>,
    ) -> impl Iterator<Item = (u8, Slot, Address)> + 'a {
        let first = addresses.start.max(Delta::HOME + 1);
        let length = addresses.end.saturating_sub(first);
        let address = |delta: &Delta| delta.block_and_place >> Delta::BLOCK_BITS;
        let here = self.deltas.iter().filter(move |it| address(it).wrapping_sub(first) < length);
        here.map(move |delta| (delta.block(), delta.slot(), address(delta)))
    }

    pub fn delta_count(self) -> usize {
        self.deltas.len()
    }

    /// The highest version of any block.
    pub fn version(self) -> Index {
        highest(self.row.version, self.deltas)
    }

    /// The blocks whose data is at home.
    pub fn at_home(self) -> Bits {
        let logged = self.deltas().filter(|(_, slot)| matches!(slot.place, Place::Log(_)));
        self.row.data & !logged.map(|(block, _)| block).collect::<Bits>()
    }

    pub fn tally(self) -> Tally {
        let logged = self.deltas.iter().filter(|delta| delta.is_logged()).count() as u64;
        Tally { deltas: self.deltas.len() as u64, logged, ..tally_of(&self.row) }
    }
}

impl ExtentMut<'_> {
    pub fn as_ref(&self) -> ExtentRef<'_> {
        ExtentRef { row: *self.row, held: *self.held, deltas: &self.deltas[self.span()] }
    }

    fn span(&self) -> Range<usize> {
        self.start..self.start + usize::from(*self.count)
    }

    /// Does nothing, and says so, if the block has a higher version. The page is not looked at: it
    /// holds only versions that have been applied, and a caller with an older one has compared them.
    pub fn put(&mut self, block: u8, slot: Slot) -> bool {
        let delta = Delta::new(block, slot);
        let found = search(&self.deltas[self.span()], block);
        match found.map(|at| self.start + at).map_err(|at| self.start + at) {
            Ok(at) if self.deltas[at].version > slot.version => return false,
            Ok(at) => {
                self.tally.logged -= u64::from(self.deltas[at].is_logged());
                self.deltas[at] = delta;
            }
            Err(_) if self.row.page.is_none() && self.row.version > slot.version => return false,
            Err(at) => {
                // Doubling would waste a third of the largest table that there is.
                if self.deltas.len() == self.deltas.capacity() {
                    self.deltas.reserve_exact(self.deltas.len() / 8 + 4);
                }
                self.deltas.insert(at, delta);
                *self.count += 1;
                self.tally.deltas += 1;
            }
        }
        self.tally.logged += u64::from(delta.is_logged());
        self.held.set(block, true);
        self.row.data.set(block, slot.place != Place::Zeros);
        true
    }

    pub fn drop_deltas(&mut self, blocks: Bits) {
        let dropped = self.deltas.extract_if(self.span(), |delta| blocks.contains(delta.block()));
        for delta in dropped {
            *self.count -= 1;
            self.tally.deltas -= 1;
            self.tally.logged -= u64::from(delta.is_logged());
        }
        if self.deltas.len() < self.deltas.capacity() * 3 / 4 {
            self.deltas.shrink_to_fit();
        }
    }
}

impl Delta {
    const BLOCK_BITS: u32 = u8::BITS;
    /// No payload has so low an address.
    const ZEROS: u64 = 0;
    const HOME: u64 = 1;

    /// Damage is kept apart from the map, so a damaged block counts as one at home.
    fn new(block: u8, Slot { version, place, sum }: Slot) -> Self {
        let place = match place {
            Place::Zeros => Self::ZEROS,
            Place::Home | Place::Damaged => Self::HOME,
            Place::Log(address) => address,
        };
        Self { version, block_and_place: place << Self::BLOCK_BITS | u64::from(block), sum }
    }

    fn block(&self) -> u8 {
        self.block_and_place as u8
    }

    fn is_logged(&self) -> bool {
        self.block_and_place >> Self::BLOCK_BITS > Self::HOME
    }

    fn slot(&self) -> Slot {
        let place = match self.block_and_place >> Self::BLOCK_BITS {
            Self::ZEROS => Place::Zeros,
            Self::HOME => Place::Home,
            address => Place::Log(address),
        };
        Slot { version: self.version, place, sum: self.sum }
    }
}

impl Run for Bits {
    fn follows(&self, earlier: &Self) -> bool {
        self == earlier
    }
}

impl Run for Delta {
    fn follows(&self, earlier: &Self) -> bool {
        *self == earlier.next()
    }

    fn next(&self) -> Self {
        Self { block_and_place: self.block_and_place.wrapping_add(1), ..*self }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, more: Self) {
        self.rows += more.rows;
        self.buried_rows += more.buried_rows;
        self.data_blocks += more.data_blocks;
        self.data_units += more.data_units;
        self.owed_units += more.owed_units;
        self.reserved_bytes += more.reserved_bytes;
        self.deltas += more.deltas;
        self.logged += more.logged;
        self.unapplied += more.unapplied;
        self.merging_layers += more.merging_layers;
    }
}

impl SubAssign for Tally {
    fn sub_assign(&mut self, less: Self) {
        self.rows -= less.rows;
        self.buried_rows -= less.buried_rows;
        self.data_blocks -= less.data_blocks;
        self.data_units -= less.data_units;
        self.owed_units -= less.owed_units;
        self.reserved_bytes -= less.reserved_bytes;
        self.deltas -= less.deltas;
        self.logged -= less.logged;
        self.unapplied -= less.unapplied;
        self.merging_layers -= less.merging_layers;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delta_is_found_however_the_others_are_spread() {
        for (blocks, step) in [(0..0, 1), (0..256, 1), (3..256, 7), (0..40, 1), (200..256, 2)] {
            let delta = |block: u16| Delta::new(block as u8, Slot::zeros(1));
            let deltas = Vec::from_iter(blocks.step_by(step).map(delta));
            for block in 0..=u8::MAX {
                assert_eq!(
                    search(&deltas, block),
                    deltas.binary_search_by_key(&block, Delta::block)
                );
            }
        }
    }

    #[test]
    fn the_tally_follows_deltas_that_are_added_replaced_refused_and_dropped() {
        let (mut map, row) = (Map::default(), RowId::new(BOTTOM, 3));
        let mut logged_after = |change: &dyn Fn(&mut ExtentMut)| {
            map.edit(row, |extent| change(extent));
            assert_eq!(map.tally(), map.extent(row).tally());
            map.tally().logged
        };
        let slot = |version, place| Slot { version, place, sum: 0 };
        assert_eq!(logged_after(&|it| _ = it.put(0, slot(1, Place::Log(10)))), 1);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(2, Place::Log(11)))), 2);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(3, Place::Log(12)))), 2);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(3, Place::Home))), 1);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(2, Place::Log(11)))), 1);
        assert_eq!(logged_after(&|it| it.drop_deltas(Bits::ALL)), 0);
    }
}
