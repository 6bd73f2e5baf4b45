//! One volume's map: where each block is, and which version it has.
//!
//! Memory holds a *row* for each extent that was ever written, with its units and the place of its
//! page. A block that has changed since that page was written has a *delta*, which overrides it. So
//! no change ever needs a page to be read.
//!
//! Rows and deltas lie in flat arrays, one pair for each *chunk* of sixteen extents. Chunks are
//! shared between copies of a map until one of them changes, which makes a frozen copy cheap.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range, SubAssign};
use std::sync::Arc;

use baton_proto::{Extent, Index};
use serde::{Deserialize, Serialize};

use super::page::PagePointer;
use crate::bits::Bits;
use crate::layout::{Address, DriveNumber, EXTENT_UNITS, Unit};

const CHUNK_EXTENTS: Extent = u16::BITS;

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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "PackedRow", from = "PackedRow")]
pub struct Row {
    /// The highest version in the page. With no page, all blocks are zeros of this version.
    pub version: Index,
    pub page: Option<PagePointer>,
    /// The blocks that are not zeros, deltas included.
    pub data: Bits,
    /// A unit that has data but no home yet is owed one.
    pub homes: [Option<Unit>; EXTENT_UNITS],
}

/// A [`Row`] in a checkpoint. A full extent whose units lie in order is mostly small numbers.
#[derive(Serialize, Deserialize)]
struct PackedRow {
    version: Index,
    page: Option<PagePointer>,
    zeros: Bits,
    steps: [i64; EXTENT_UNITS],
}

/// A slot in 20 bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[repr(C, packed(4))]
pub struct Delta {
    version: Index,
    /// The block's number in its extent, and above that its place.
    block_and_place: u64,
    sum: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chunk {
    /// A bit for each extent that has a row.
    present: u16,
    rows: Vec<Row>,
    /// In the order of their blocks.
    deltas: Vec<Delta>,
    /// How many of them each extent has.
    counts: [u16; CHUNK_EXTENTS as usize],
}

/// The size of some part of the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub rows: u64,
    pub data_blocks: u64,
    pub owed_units: u64,
    pub deltas: u64,
    /// The deltas whose blocks are in the log. The others can be folded.
    pub logged: u64,
    /// The blocks of unapplied entries, which can't leave the log yet.
    pub unapplied: u64,
}

#[derive(Clone, Default)]
pub struct Map {
    chunks: BTreeMap<Extent, Arc<Chunk>>,
    tally: Tally,
}

#[derive(Clone, Copy)]
pub struct ExtentRef<'a> {
    pub row: &'a Row,
    deltas: &'a [Delta],
}

pub struct ExtentMut<'a> {
    pub row: &'a mut Row,
    deltas: &'a mut Vec<Delta>,
    /// Where its own begin among those, and how many there are.
    start: usize,
    count: &'a mut u16,
}

static NO_ROW: Row = Row { version: 0, page: None, data: Bits::NONE, homes: [None; EXTENT_UNITS] };

impl Map {
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// An extent that was never written has an empty row.
    pub fn extent(&self, extent: Extent) -> ExtentRef<'_> {
        let chunk = self.chunks.get(&(extent / CHUNK_EXTENTS));
        let found = chunk.and_then(|chunk| chunk.extent(extent % CHUNK_EXTENTS));
        found.unwrap_or(ExtentRef { row: &NO_ROW, deltas: &[] })
    }

    /// Those that have rows, from this one on.
    pub fn extents(&self, from: Extent) -> impl Iterator<Item = (Extent, ExtentRef<'_>)> {
        let chunks = self.chunks.range(from / CHUNK_EXTENTS..);
        let all = chunks.flat_map(|(number, chunk)| {
            chunk.extents().map(move |(within, it)| (number * CHUNK_EXTENTS + within, it))
        });
        all.skip_while(move |(extent, _)| *extent < from)
    }

    pub fn edit<T>(&mut self, extent: Extent, change: impl FnOnce(&mut ExtentMut) -> T) -> T {
        let chunk = Arc::make_mut(self.chunks.entry(extent / CHUNK_EXTENTS).or_default());
        let within = extent % CHUNK_EXTENTS;
        match chunk.extent(within) {
            Some(before) => self.tally -= before.tally(),
            None => chunk.add_row(within),
        }
        let (at, start) = (chunk.row_index(within), chunk.span(within).start);
        let Chunk { rows, deltas, counts, .. } = chunk;
        let mut extent =
            ExtentMut { row: &mut rows[at], deltas, start, count: &mut counts[within as usize] };
        let result = change(&mut extent);
        self.tally += extent.as_ref().tally();
        result
    }

    pub fn pop_chunk(&mut self) -> Option<(Extent, Arc<Chunk>)> {
        let (number, chunk) = self.chunks.pop_first()?;
        chunk.extents().for_each(|(_, extent)| self.tally -= extent.tally());
        Some((number, chunk))
    }

    pub fn add_chunk(&mut self, number: Extent, chunk: Arc<Chunk>) {
        chunk.extents().for_each(|(_, extent)| self.tally += extent.tally());
        self.chunks.insert(number, chunk);
    }

    pub fn into_chunks(self) -> impl Iterator<Item = Arc<Chunk>> {
        self.chunks.into_values()
    }
}

impl Chunk {
    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    fn extents(&self) -> impl Iterator<Item = (Extent, ExtentRef<'_>)> {
        (0..CHUNK_EXTENTS).filter_map(|within| Some((within, self.extent(within)?)))
    }

    fn extent(&self, within: Extent) -> Option<ExtentRef<'_>> {
        let row =
            self.rows.get(self.row_index(within)).filter(|_| self.present >> within & 1 == 1)?;
        Some(ExtentRef { row, deltas: self.deltas.get(self.span(within))? })
    }

    /// Which of the deltas are this extent's.
    fn span(&self, within: Extent) -> Range<usize> {
        let start: usize =
            self.counts[..within as usize].iter().map(|count| usize::from(*count)).sum();
        start..start + usize::from(self.counts[within as usize])
    }

    fn row_index(&self, within: Extent) -> usize {
        (self.present & ((1 << within) - 1)).count_ones() as usize
    }

    fn add_row(&mut self, within: Extent) {
        self.rows.reserve_exact(1);
        self.rows.insert(self.row_index(within), Row::default());
        self.present |= 1 << within;
    }
}

impl<'a> ExtentRef<'a> {
    pub fn delta(self, block: u8) -> Option<Slot> {
        let at = self.deltas.binary_search_by_key(&block, Delta::block).ok()?;
        Some(self.deltas[at].slot())
    }

    pub fn deltas(self) -> impl Iterator<Item = (u8, Slot)> + 'a {
        self.deltas.iter().map(|delta| (delta.block(), delta.slot()))
    }

    /// The highest version of any block.
    pub fn version(self) -> Index {
        self.deltas.iter().map(|delta| delta.version).fold(self.row.version, Index::max)
    }

    /// The blocks whose data is at home.
    pub fn at_home(self) -> Bits {
        let logged = self.deltas().filter(|(_, slot)| matches!(slot.place, Place::Log(_)));
        self.row.data & !logged.map(|(block, _)| block).collect::<Bits>()
    }

    pub fn tally(self) -> Tally {
        let is_owed =
            |unit: &usize| self.row.homes[*unit].is_none() && self.row.data.has_any_of_group(*unit);
        Tally {
            rows: 1,
            data_blocks: self.row.data.len(),
            owed_units: (0..EXTENT_UNITS).filter(is_owed).count() as u64,
            deltas: self.deltas.len() as u64,
            logged: self.deltas.iter().filter(|delta| delta.is_logged()).count() as u64,
            unapplied: 0,
        }
    }
}

impl ExtentMut<'_> {
    pub fn as_ref(&self) -> ExtentRef<'_> {
        ExtentRef { row: self.row, deltas: &self.deltas[self.span()] }
    }

    fn span(&self) -> Range<usize> {
        self.start..self.start + usize::from(*self.count)
    }

    /// Does nothing, and says so, if the block has a higher version. The page is not looked at: it
    /// holds only versions that have been applied, and a caller with an older one has compared them.
    pub fn put(&mut self, block: u8, slot: Slot) -> bool {
        let delta = Delta::new(block, slot);
        let found = self.deltas[self.span()].binary_search_by_key(&block, Delta::block);
        match found.map(|at| self.start + at).map_err(|at| self.start + at) {
            Ok(at) if self.deltas[at].version > slot.version => return false,
            Ok(at) => self.deltas[at] = delta,
            Err(_) if self.row.page.is_none() && self.row.version > slot.version => return false,
            Err(at) => {
                // Doubling would waste a third of the largest table that there is.
                if self.deltas.len() == self.deltas.capacity() {
                    self.deltas.reserve_exact(self.deltas.len() / 8 + 4);
                }
                self.deltas.insert(at, delta);
                *self.count += 1;
            }
        }
        self.row.data.set(block, slot.place != Place::Zeros);
        true
    }

    pub fn drop_deltas(&mut self, blocks: Bits) {
        let dropped = self.deltas.extract_if(self.span(), |delta| blocks.contains(delta.block()));
        *self.count -= dropped.count() as u16;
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

impl From<Row> for PackedRow {
    fn from(Row { version, page, data, homes }: Row) -> Self {
        let mut previous = 0;
        let steps = homes.map(|home| {
            let code = home.map_or(0, |unit| {
                i64::from(unit.drive.get()) << u32::BITS | i64::from(unit.number)
            });
            code - std::mem::replace(&mut previous, code)
        });
        Self { version, page, zeros: !data, steps }
    }
}

impl From<PackedRow> for Row {
    fn from(PackedRow { version, page, zeros, steps }: PackedRow) -> Self {
        let mut code = 0i64;
        let homes = steps.map(|step| {
            code = code.wrapping_add(step);
            Some(Unit { drive: DriveNumber::new((code >> u32::BITS) as u8)?, number: code as u32 })
        });
        Self { version, page, data: !zeros, homes }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, more: Self) {
        self.rows += more.rows;
        self.data_blocks += more.data_blocks;
        self.owed_units += more.owed_units;
        self.deltas += more.deltas;
        self.logged += more.logged;
        self.unapplied += more.unapplied;
    }
}

impl SubAssign for Tally {
    fn sub_assign(&mut self, less: Self) {
        self.rows -= less.rows;
        self.data_blocks -= less.data_blocks;
        self.owed_units -= less.owed_units;
        self.deltas -= less.deltas;
        self.logged -= less.logged;
        self.unapplied -= less.unapplied;
    }
}
