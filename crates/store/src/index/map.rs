//! One volume's map: where each block is, and which version it has.
//!
//! Memory holds a *row* for each extent that was ever written, with its units, its loose blocks and the
//! place of its page. A block that has changed since that page was written has a [delta](super::delta), which
//! overrides it. So no change ever needs a page to be read.
//!
//! Packed rows and deltas lie in flat arrays, one pair for each *chunk* of sixteen extents. Chunks are
//! shared between copies of a map until one of them changes, which makes a frozen copy cheap.
//!
//! Each of a volume's [layers](super::layers) has rows of its own.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range, SubAssign};
use std::sync::Arc;

use baton_proto::{Extent, Index, Since, prefetch};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::delta::{Delta, GUESS_ERROR, Place, Slot, guess, search};
use super::loose::{LOOSE_BLOCKS_MAX, Loose, LooseList};
use super::row::{CHUNK_EXTENTS, Row, Rows};
use super::runs::{self, Run};
use super::stacks::Stacks;
use super::volume::unit_of;
use crate::bits::Bits;
use crate::layout::{Address, BOTTOM, Cell, EXTENT_UNITS, Layer, RowId, UNIT_BLOCKS, Unit};

/// An extent that has only been trimmed gets a page once it has this many deltas. Until then they take
/// less room than that would, even in all of the checkpoints for which a log keeps room.
pub const TRIMS_PER_PAGE: usize = 64;
/// About what a row takes in a checkpoint, with its part of its chunk's header.
const ROW_IMAGE_BYTES: u64 = 64;
/// One that has neither data nor a page takes only this much, if the extent before it has a row,
const BLANK_ROW_IMAGE_BYTES: u64 = 8;
/// and this much more unless the two hold the same blocks.
const HELD_IMAGE_BYTES: u64 = 32;
/// About what each loose block adds.
const LOOSE_IMAGE_BYTES: u64 = 9;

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
    /// One for each block.
    #[serde(with = "runs")]
    deltas: Vec<Delta>,
    counts: [u16; CHUNK_EXTENTS as usize],
    /// Each with its extent's place in the chunk and its number there, in order.
    loose: Since<21, Vec<(u8, u8, Option<Cell>)>>,
}

/// The size of some part of the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub rows: u64,
    /// Those of them that snapshots add, beyond [two for each extent](Map::buried_rows) and one for each
    /// block that the volume stores or inherits.
    pub buried_rows: u64,
    /// Those that have a page, and no data.
    pub blank_pages: u64,
    /// Those that have data.
    pub data_rows: u64,
    pub data_blocks: u64,
    /// The units that those lie in, and how many of them need a home and have none yet.
    pub data_units: u64,
    pub owed_units: u64,
    /// The blocks that are loose, and how many of them have no cell yet.
    pub loose_blocks: u64,
    pub owed_cells: u64,
    /// See [`room_blocks`].
    pub room_blocks: u64,
    /// The room that its gaps will take as they are closed.
    pub reserved_bytes: u64,
    /// One for each block that has a delta.
    pub deltas: u64,
    /// The deltas whose blocks are in the log,
    pub logged: u64,
    /// and those of extents that are not [worth a page](ExtentRef::is_worth_a_page). The others can be folded.
    pub pageless_trims: u64,
    /// The blocks of unapplied entries, which can't leave the log yet.
    pub unapplied: u64,
    pub merging_layers: u64,
    /// Roughly what the rows and deltas take in a checkpoint.
    pub image_bytes: u64,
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
    pub loose: Loose<'a>,
    deltas: &'a [Delta],
}

pub struct ExtentMut<'a> {
    pub row: &'a mut Row,
    pub held: &'a mut Bits,
    pub loose: &'a mut LooseList,
    deltas: &'a mut Vec<Delta>,
    /// Where its own begin among those, and how many there are.
    start: usize,
    count: &'a mut u16,
    /// The whole map's, in which it counts the deltas that come and go.
    tally: &'a mut Tally,
}

impl Tally {
    /// The most units that write-back has yet to take, for homes and for cells.
    pub fn units_to_take(&self) -> u64 {
        self.owed_units + self.owed_cells.div_ceil(UNIT_BLOCKS)
    }
}

impl Map {
    /// Without its buried rows.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Each extent may have two rows that don't count: one in the bottom layer, and one above. A clone
    /// that `shares_a_base` has none in the bottom layer, and so two above.
    pub fn buried_rows(&self, shares_a_base: bool) -> u64 {
        self.stacks.buried()[usize::from(shares_a_base)]
    }

    /// An extent that was never written has an empty row.
    pub fn extent(&self, row: RowId) -> ExtentRef<'_> {
        let held = if row.layer() == BOTTOM { Bits::ALL } else { Bits::NONE };
        let (blank, loose) = Default::default();
        self.get(row).unwrap_or(ExtentRef { row: blank, held, loose, deltas: &[] })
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
        let blank = if is_bottom { Bits::ALL } else { Bits::NONE };
        let (row, held, loose) = &mut before.unwrap_or((Row::default(), blank, Loose::default()));
        let loose = &mut loose.to_list();
        let (deltas, count) = (&mut chunk.deltas, &mut chunk.counts[within as usize]);
        let tally = &mut self.tally;
        tally.pageless_trims -= pageless_trims(row, &deltas[start..][..usize::from(*count)]);
        let result = change(&mut ExtentMut { row, held, loose, deltas, start, count, tally });
        tally.pageless_trims += pageless_trims(row, &deltas[start..][..usize::from(*count)]);
        if is_bottom {
            *held = Bits::ALL;
        }
        // An overwrite changes only deltas.
        if before.as_ref().is_none_or(|it| it.0 != *row || it.1 != *held || it.2 != loose.as_ref())
        {
            before.inspect(|(row, _, loose)| self.tally -= tally_of(row, *loose));
            self.tally += tally_of(row, loose.as_ref());
            self.tally.image_bytes -= chunk.row_image_bytes(within..within + 2);
            chunk.rows.set(within, row, held, loose.as_ref());
            self.tally.image_bytes += chunk.row_image_bytes(within..within + 2);
            if !is_bottom {
                self.stacks.set(id, *held, row.data);
            }
        }
        result
    }

    /// Takes out a row that is above the bottom layer.
    pub fn remove(&mut self, row: RowId) -> Option<(Row, LooseList)> {
        let (first, within) = split(row);
        let chunk = Arc::make_mut(self.chunks.get_mut(&first)?);
        let (removed, tally) =
            chunk.extent(within).map(|it| ((it.row, it.loose.to_list()), it.tally()))?;
        self.tally -= tally;
        self.tally.image_bytes -= chunk.row_image_bytes(within..within + 2);
        chunk.remove(within);
        self.tally.image_bytes += chunk.row_image_bytes(within..within + 2);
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
        self.tally.image_bytes += chunk.row_image_bytes(0..CHUNK_EXTENTS);
        self.chunks.insert(number, chunk);
    }

    /// Takes out a layer that is above the bottom, and all higher ones. Returns their rows and their chunks.
    pub fn remove_layers_from(&mut self, lowest: Layer) -> (Vec<RowId>, Vec<Arc<Chunk>>) {
        assert_ne!(lowest, BOTTOM);
        let (chunks, mut rows) = (self.chunks.split_off(&RowId::new(lowest, 0)), Vec::new());
        for (number, chunk) in &chunks {
            for (within, extent) in chunk.extents() {
                self.tally -= extent.tally();
                rows.push(RowId::new(number.layer(), number.extent() + within));
            }
            self.tally.image_bytes -= chunk.row_image_bytes(0..CHUNK_EXTENTS);
        }
        rows.iter().for_each(|&row| self.stacks.remove(row));
        (rows, chunks.into_values().collect())
    }

    /// The tally as a restart would find it.
    pub fn recount(&self) -> Tally {
        let mut map = Self::default();
        self.chunks.iter().for_each(|(number, chunk)| map.add_chunk(*number, chunk.clone()));
        map.tally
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

/// Without its deltas, and without that part of its image which depends on its neighbour.
fn tally_of(row: &Row, loose: Loose) -> Tally {
    let loose_blocks = loose.blocks();
    let (homed, data_units) = (row.data & !loose_blocks, row.data.groups());
    let is_owed = |unit: &usize| row.homes[*unit].is_none() && homed.has_any_of_group(*unit);
    Tally {
        rows: 1,
        blank_pages: row.has_blank_page().into(),
        data_rows: (data_units > 0).into(),
        data_blocks: row.data.len(),
        data_units,
        owed_units: (0..EXTENT_UNITS).filter(is_owed).count() as u64,
        loose_blocks: loose_blocks.len(),
        owed_cells: loose.iter().filter(|(_, cell)| cell.is_none()).count() as u64,
        room_blocks: match loose.is_empty() {
            true => data_units * UNIT_BLOCKS,
            false => room_blocks(row.data, homed),
        },
        image_bytes: LOOSE_IMAGE_BYTES * loose_blocks.len(),
        ..Tally::default()
    }
}

/// The room that a row with this data takes, if the `homed` blocks are not loose. A merge can leave a unit
/// with more than twelve loose blocks. Those count as the home that another replica would give them.
pub fn room_blocks(data: Bits, homed: Bits) -> u64 {
    let room = |unit| match data.group(unit).count_ones() {
        count @ 1..=LOOSE_BLOCKS_MAX if !homed.has_any_of_group(unit) => count.into(),
        count => UNIT_BLOCKS * u64::from(count > 0),
    };
    (0..EXTENT_UNITS).map(room).sum()
}

fn pageless_trims(row: &Row, deltas: &[Delta]) -> u64 {
    match row.page.is_none() && row.data.is_empty() && deltas.len() < TRIMS_PER_PAGE {
        true => deltas.iter().map(|delta| delta.blocks().len() as u64).sum(),
        false => 0,
    }
}

fn tally_of_delta(delta: &Delta) -> Tally {
    let (logged, image_bytes) = (delta.is_logged().into(), delta.image_bytes());
    Tally { deltas: delta.blocks().len() as u64, logged, image_bytes, ..Tally::default() }
}

fn highest(version: Index, deltas: &[Delta]) -> Index {
    deltas.iter().map(Delta::version).fold(version, Index::max)
}

impl Chunk {
    pub fn rows(&self) -> impl Iterator<Item = ExtentRef<'_>> {
        self.extents().map(|(_, extent)| extent)
    }

    fn extents(&self) -> impl Iterator<Item = (Extent, ExtentRef<'_>)> {
        (0..CHUNK_EXTENTS).filter_map(|within| Some((within, self.extent(within)?)))
    }

    fn extent(&self, within: Extent) -> Option<ExtentRef<'_>> {
        let (row, held, loose) = self.rows.get(within)?;
        Some(ExtentRef { row, held, loose, deltas: self.deltas.get(self.span(within))? })
    }

    /// What these extents' rows take in a checkpoint. Each depends on itself and on the one before.
    fn row_image_bytes(&self, extents: Range<Extent>) -> u64 {
        let held = |within| self.rows.get(within).map(|(_, held, _)| held);
        let bytes = |within: Extent| {
            let is_blank = self.rows.is_blank(within)?;
            Some(match within.checked_sub(1).filter(|_| is_blank).and_then(held) {
                None => ROW_IMAGE_BYTES,
                before if before == held(within) => BLANK_ROW_IMAGE_BYTES,
                Some(_) => BLANK_ROW_IMAGE_BYTES + HELD_IMAGE_BYTES,
            })
        };
        (extents.start..extents.end.min(CHUNK_EXTENTS)).filter_map(bytes).sum()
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
        let mut loose = Vec::new();
        for within in 0..CHUNK_EXTENTS {
            let Some((row, blocks, own)) = packed.get(within) else { continue };
            rows.push(row);
            loose.extend(own.iter().map(|(block, cell)| (within as u8, block, cell)));
            held.extend((!is_bottom).then_some(blocks));
        }
        let (deltas, counts) = rewrite(&deltas, counts, |own, to| {
            to.extend(own.iter().flat_map(Delta::slots).map(|(block, it)| Delta::new(block, it)));
        });
        Self { present, rows, held, deltas, counts, loose: Since(loose) }
    }
}

impl From<StoredChunk> for Chunk {
    fn from(StoredChunk { present, rows, held, deltas, counts, loose }: StoredChunk) -> Self {
        let is_bottom = held.is_empty();
        let mut rows = rows.into_iter().zip(held.into_iter().chain(std::iter::repeat(Bits::ALL)));
        let mut loose = loose.0.into_iter().peekable();
        let rows = Rows::from_fn(|within| {
            let (row, held) = (present >> within & 1 == 1).then(|| rows.next())??;
            let own = std::iter::from_fn(|| loose.next_if(|it| Extent::from(it.0) == within));
            Some((row, held, own.map(|(_, block, cell)| (block, cell)).collect()))
        });
        let (deltas, counts) = rewrite(&deltas, counts, |own, to| to.extend(Delta::joined(own)));
        Self { rows, is_bottom, deltas, counts }
    }
}

/// A chunk's deltas and their counts, after `change` has copied each extent's.
fn rewrite<const N: usize>(
    mut deltas: &[Delta],
    counts: [u16; N],
    change: impl Fn(&[Delta], &mut Vec<Delta>),
) -> (Vec<Delta>, [u16; N]) {
    let mut all = Vec::with_capacity(deltas.len());
    let counts = counts.map(|count| {
        let before = all.len();
        change(deltas.split_off(..usize::from(count)).unwrap_or_default(), &mut all);
        (all.len() - before) as u16
    });
    all.shrink_to_fit();
    (all, counts)
}

impl<'a> ExtentRef<'a> {
    pub fn delta(self, block: u8) -> Option<Slot> {
        let at = search(self.deltas, block).ok()?;
        Some(self.deltas[at].slot())
    }

    /// Each block that has one, with its slot.
    pub fn deltas(self) -> impl Iterator<Item = (u8, Slot)> + 'a {
        self.deltas.iter().flat_map(Delta::slots)
    }

    /// Those whose blocks lie at these addresses of the log. The others cost a comparison each.
    #[inline]
    pub fn deltas_in(
        self,
        addresses: Range<Address>,
    ) -> impl Iterator<Item = (u8, Slot, Address)> + 'a {
        let first = addresses.start.max(Delta::FIRST_ADDRESS);
        let length = addresses.end.saturating_sub(first);
        let here = self.deltas.iter().filter(move |it| it.address().wrapping_sub(first) < length);
        here.map(|delta| (delta.block(), delta.slot(), delta.address()))
    }

    pub fn delta_count(self) -> usize {
        self.deltas.len()
    }

    /// Not if it has only a few trims. Those ask for no room, so their pages could take a node's last.
    pub fn is_worth_a_page(self) -> bool {
        pageless_trims(&self.row, self.deltas) == 0
    }

    /// The highest version of any block.
    pub fn version(self) -> Index {
        highest(self.row.version, self.deltas)
    }

    /// Where a block rests while it is not in the log: its own cell if it is loose, or else its home's.
    pub fn cell(self, block: u8) -> Option<Cell> {
        let in_home = || Some(Cell::in_home(self.row.homes[unit_of(block)]?, block));
        self.loose.get(block).unwrap_or_else(in_home)
    }

    /// The blocks of data that are not loose.
    pub fn homed(self) -> Bits {
        self.row.data & !self.loose.blocks()
    }

    /// The blocks that keep their cells, though their units have homes.
    pub fn stranded(self) -> Bits {
        let placed = self.loose.placed().map(|(block, _)| block);
        placed.filter(|block| self.row.homes[unit_of(*block)].is_some()).collect()
    }

    /// Each that it points into, some of them more than once.
    pub fn units(self) -> impl Iterator<Item = Unit> + 'a {
        let cells = self.loose.cells().chain(self.row.page.map(|page| page.cell()));
        self.row.homes.into_iter().flatten().chain(cells.map(|cell| cell.unit))
    }

    /// The blocks whose data is at rest, in a home or in a cell.
    pub fn at_home(self) -> Bits {
        let logged = self.deltas().filter(|(_, slot)| matches!(slot.place, Place::Log(_)));
        self.row.data & !logged.map(|(block, _)| block).collect::<Bits>()
    }

    fn tally(self) -> Tally {
        let pageless_trims = pageless_trims(&self.row, self.deltas);
        let mut tally = Tally { pageless_trims, ..tally_of(&self.row, self.loose) };
        self.deltas.iter().for_each(|delta| tally += tally_of_delta(delta));
        tally
    }
}

impl ExtentMut<'_> {
    pub fn as_ref(&self) -> ExtentRef<'_> {
        let (loose, deltas) = (self.loose.as_ref(), &self.deltas[self.span()]);
        ExtentRef { row: *self.row, held: *self.held, loose, deltas }
    }

    fn span(&self) -> Range<usize> {
        self.start..self.start + usize::from(*self.count)
    }

    /// Does nothing, and says so, if the block has a higher version. The page is not looked at: it
    /// holds only versions that have been applied, and a caller with an older one has compared them.
    pub fn put(&mut self, block: u8, slot: Slot) -> bool {
        let (delta, own) = (Delta::new(block, slot), &self.deltas[self.span()]);
        let (at, old) = search(own, block).map_or_else(|at| (at, None), |at| (at, Some(own[at])));
        let blank = if self.row.page.is_none() { self.row.version } else { 0 };
        if old.map_or(blank, |it| it.version()) > slot.version {
            return false;
        }
        let end = at + usize::from(old.is_some());
        if delta.is_zeros() || old.is_some_and(|it| it.is_zeros()) {
            // It may split a run of zeros, or join those on either side.
            let near = at.saturating_sub(1)..own.len().min(end + 1);
            let [before, after] = old.map_or([None; 2], |it| it.around(block));
            let (left, right) = (&own[near.start..at], &own[end..near.end]);
            let all = [left, before.as_slice(), &[delta], after.as_slice(), right].concat();
            self.replace(near, &Vec::from_iter(Delta::joined(&all)));
        } else {
            self.replace(at..end, &[delta]);
        }
        self.held.set(block, true);
        self.row.data.set(block, slot.place != Place::Zeros);
        true
    }

    pub fn drop_deltas(&mut self, blocks: Bits) {
        let kept = self.as_ref().deltas().filter(|(block, _)| !blocks.contains(*block));
        let kept = Vec::from_iter(kept.map(|(block, slot)| Delta::new(block, slot)));
        self.replace(0..usize::from(*self.count), &Vec::from_iter(Delta::joined(&kept)));
        if self.deltas.len() < self.deltas.capacity() * 3 / 4 {
            self.deltas.shrink_to_fit();
        }
    }

    /// Puts `new` in the place of some of its own deltas.
    #[inline]
    fn replace(&mut self, old: Range<usize>, new: &[Delta]) {
        let old = self.start + old.start..self.start + old.end;
        self.deltas[old.clone()].iter().for_each(|it| *self.tally -= tally_of_delta(it));
        new.iter().for_each(|it| *self.tally += tally_of_delta(it));
        if old.len() == new.len() {
            return self.deltas[old].copy_from_slice(new);
        }
        // Doubling would waste a third of the largest table that there is.
        if self.deltas.len() - old.len() + new.len() > self.deltas.capacity() {
            self.deltas.reserve_exact(self.deltas.len() / 8 + 3 + new.len());
        }
        *self.count = *self.count - old.len() as u16 + new.len() as u16;
        self.deltas.splice(old, new.iter().copied());
    }
}

impl Run for Bits {
    fn follows(&self, earlier: &Self) -> bool {
        self == earlier
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, more: Self) {
        self.rows += more.rows;
        self.buried_rows += more.buried_rows;
        self.blank_pages += more.blank_pages;
        self.data_blocks += more.data_blocks;
        self.data_units += more.data_units;
        self.owed_units += more.owed_units;
        self.data_rows += more.data_rows;
        self.loose_blocks += more.loose_blocks;
        self.owed_cells += more.owed_cells;
        self.room_blocks += more.room_blocks;
        self.reserved_bytes += more.reserved_bytes;
        self.deltas += more.deltas;
        self.logged += more.logged;
        self.pageless_trims += more.pageless_trims;
        self.unapplied += more.unapplied;
        self.merging_layers += more.merging_layers;
        self.image_bytes += more.image_bytes;
    }
}

impl SubAssign for Tally {
    fn sub_assign(&mut self, less: Self) {
        self.rows -= less.rows;
        self.buried_rows -= less.buried_rows;
        self.blank_pages -= less.blank_pages;
        self.data_blocks -= less.data_blocks;
        self.data_units -= less.data_units;
        self.owed_units -= less.owed_units;
        self.data_rows -= less.data_rows;
        self.loose_blocks -= less.loose_blocks;
        self.owed_cells -= less.owed_cells;
        self.room_blocks -= less.room_blocks;
        self.reserved_bytes -= less.reserved_bytes;
        self.deltas -= less.deltas;
        self.logged -= less.logged;
        self.pageless_trims -= less.pageless_trims;
        self.unapplied -= less.unapplied;
        self.merging_layers -= less.merging_layers;
        self.image_bytes -= less.image_bytes;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Each step puts a slot in some blocks of an extent, or drops their deltas.
        #[test]
        fn runs_of_zeros_act_as_a_delta_for_each_block_and_survive_a_checkpoint(
            steps in prop::collection::vec((0..4u32, 0..256u64, 1..200u64, 1..4u64, 0..5), 0..40),
        ) {
            let (mut map, mut model) = (Map::default(), BTreeMap::<_, Slot>::new());
            for (extent, first, count, version, kind) in steps {
                let (row, blocks) = (RowId::new(1, extent), Bits::of_range(&(first..first + count), 0));
                if kind == 0 {
                    map.edit(row, |it| it.drop_deltas(blocks));
                    model.retain(|key: &(RowId, u8), _| key.0 != row || !blocks.contains(key.1));
                    continue;
                }
                let slot = Slot::zeros(version).at(if kind == 1 { Place::Home } else { Place::Zeros });
                for block in blocks.iter() {
                    let is_taken = model.get(&(row, block)).is_none_or(|it| it.version <= version);
                    prop_assert_eq!(map.edit(row, |it| it.put(block, slot)), is_taken);
                    model.extend(is_taken.then_some(((row, block), slot)));
                }
            }
            let mut loaded = Map::default();
            for (number, chunk) in map.clone().into_chunks() {
                let stored = StoredChunk::from(Arc::unwrap_or_clone(chunk));
                loaded.add_chunk(number, Arc::new(stored.into()));
            }
            prop_assert_eq!(map.tally(), loaded.tally());
            for map in [map, loaded] {
                let slots = map.extents(RowId::default());
                let slots = slots.flat_map(|(row, it)| it.deltas().map(move |(at, it)| ((row, at), it)));
                prop_assert_eq!(Vec::from_iter(slots), Vec::from_iter(model.clone()));
                prop_assert!(model.iter().all(|(key, it)| map.extent(key.0).delta(key.1) == Some(*it)));
            }
        }
    }

    #[test]
    fn the_tally_follows_deltas_that_are_added_replaced_refused_and_dropped() {
        let (mut map, row) = (Map::default(), RowId::new(BOTTOM, 3));
        let mut logged_after = |change: &dyn Fn(&mut ExtentMut)| {
            map.edit(row, |extent| change(extent));
            let mut expected = map.extent(row).tally();
            expected.image_bytes += ROW_IMAGE_BYTES;
            assert_eq!(map.tally(), expected);
            map.tally().logged
        };
        let slot = |version, place| Slot { version, place, sum: crate::sums::Sum::NONE };
        assert_eq!(logged_after(&|it| _ = it.put(0, slot(1, Place::Log(10)))), 1);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(2, Place::Log(11)))), 2);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(3, Place::Log(12)))), 2);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(3, Place::Home))), 1);
        assert_eq!(logged_after(&|it| _ = it.put(1, slot(2, Place::Log(11)))), 1);
        assert_eq!(logged_after(&|it| it.drop_deltas(Bits::ALL)), 0);
    }
}
