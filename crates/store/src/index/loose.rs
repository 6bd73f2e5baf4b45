//! A row's loose blocks: those that rest in a [`Cell`] each, and not in their unit's home.
//!
//! A snapshot or a base leaves a layer with a few scattered blocks, for which homes would take up to
//! sixteen times their size. So the first twelve blocks of such a unit are loose. The next is owed a
//! home, and once there is one, the others [move in](crate::promotion). A cell is overwritten in
//! place, as a home is, and a loose block that has none yet is owed one.

use crate::bits::Bits;
use crate::layout::{Cell, DriveNumber, UNIT_BLOCKS, Unit};

/// A new block is loose only if its unit then has no more than this many. Replay decides the same way,
/// so this is part of the format. See journal/loose-blocks.md.
pub const LOOSE_BLOCKS_MAX: u32 = 12;

/// A run of neighbouring blocks, in neighbouring cells of one unit. It has the first block; the drive, or 0 if
/// they have no cells; 4 bits for the place in the unit and 32 for the unit; and 4 that count the further blocks.
type Entry = [u8; 7];
/// A row's entries leave out their last bytes if those are all zeros.
pub const SHORT_ENTRY_BYTES: usize = size_of::<Entry>() - 1;

/// In the order of their blocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Loose<'a> {
    bytes: &'a [u8],
    is_short: bool,
}

/// The same, to be changed. Each entry is one block.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LooseList(Vec<Entry>);

#[derive(Clone, Copy)]
struct Run {
    block: u8,
    cell: Option<Cell>,
    more: u8,
}

impl<'a> Loose<'a> {
    pub fn from_bytes(bytes: &'a [u8], is_short: bool) -> Self {
        Self { bytes, is_short }
    }

    /// Appends them in as few bytes as can be, and returns whether their entries are short.
    pub fn pack(self, to: &mut Vec<u8>) -> bool {
        let mut runs = Vec::<Run>::with_capacity(self.count());
        let (mut blocks, mut is_low) = (0, true);
        for (block, cell) in self.iter() {
            let single = Run { block, cell, more: 0 };
            (blocks, is_low) = (blocks + 1, is_low && single.pack()[SHORT_ENTRY_BYTES] == 0);
            match runs.last_mut() {
                Some(last) if last.goes_on_with(block, cell) => last.more += 1,
                _ => runs.push(single),
            }
        }
        let is_short = is_low && blocks * SHORT_ENTRY_BYTES <= runs.len() * size_of::<Entry>();
        match is_short {
            true => self.iter().for_each(|(block, cell)| {
                to.extend_from_slice(&Run { block, cell, more: 0 }.pack()[..SHORT_ENTRY_BYTES])
            }),
            false => runs.iter().for_each(|run| to.extend_from_slice(&run.pack())),
        }
        is_short
    }

    pub fn to_list(self) -> LooseList {
        let mut entries = Vec::with_capacity(self.count() + usize::from(!self.is_empty()));
        self.iter().for_each(|(block, cell)| entries.push(Run { block, cell, more: 0 }.pack()));
        LooseList(entries)
    }

    pub fn is_empty(self) -> bool {
        self.count() == 0
    }

    pub fn iter(self) -> impl Iterator<Item = (u8, Option<Cell>)> + Clone + 'a {
        self.runs().flat_map(|run| (0..run.more + 1).map(move |nth| run.nth(nth)))
    }

    /// Those that have their cells.
    pub fn placed(self) -> impl Iterator<Item = (u8, Cell)> + 'a {
        self.iter().filter_map(|(block, cell)| Some((block, cell?)))
    }

    pub fn cells(self) -> impl Iterator<Item = Cell> + 'a {
        self.placed().map(|(_, cell)| cell)
    }

    /// Each unit that has any of their cells, with a bit for each. A unit may come more than once.
    #[inline]
    pub fn for_each_unit(self, mut take: impl FnMut(Unit, u16)) {
        for Run { cell, more, .. } in self.runs() {
            cell.inspect(|it| take(it.unit, (u16::MAX >> (15 - more)) << it.within));
        }
    }

    /// How many of them have no cell yet.
    #[inline]
    pub fn owed_cells(self) -> u64 {
        self.runs().filter(|run| run.cell.is_none()).map(|run| u64::from(run.more) + 1).sum()
    }

    #[inline]
    pub fn blocks(self) -> Bits {
        let mut blocks = Bits::NONE;
        for run in self.runs() {
            blocks.set(run.block, true);
            (1..run.more + 1).for_each(|nth| blocks.set(run.block.wrapping_add(nth), true));
        }
        blocks
    }

    /// `None` unless the block is loose.
    pub fn get(self, block: u8) -> Option<Option<Cell>> {
        let is_before = |first: u8| first <= block;
        let after = match self.is_short {
            true => self.short_entries().partition_point(|it| is_before(it[0])),
            false => self.entries().partition_point(|it| is_before(it[0])),
        };
        let run = self.run(after.checked_sub(1)?);
        Some(block.wrapping_sub(run.block)).filter(|nth| *nth <= run.more).map(|nth| run.nth(nth).1)
    }

    #[inline]
    fn runs(self) -> impl Iterator<Item = Run> + Clone + 'a {
        (0..self.count()).map(move |at| self.run(at))
    }

    fn count(self) -> usize {
        if self.is_short { self.short_entries().len() } else { self.entries().len() }
    }

    #[inline]
    fn run(self, at: usize) -> Run {
        match self.is_short {
            true => Run::from_parts(&self.short_entries()[at], 0),
            false => Run::unpack(&self.entries()[at]),
        }
    }

    fn entries(self) -> &'a [Entry] {
        self.bytes.as_chunks().0
    }

    fn short_entries(self) -> &'a [[u8; SHORT_ENTRY_BYTES]] {
        self.bytes.as_chunks().0
    }
}

impl PartialEq for Loose<'_> {
    fn eq(&self, other: &Self) -> bool {
        (self.is_empty() && other.is_empty()) || self.iter().eq(other.iter())
    }
}

impl LooseList {
    pub fn as_ref(&self) -> Loose<'_> {
        Loose { bytes: self.0.as_flattened(), is_short: false }
    }

    /// Makes the block loose, and returns the cell that it had.
    pub fn insert(&mut self, block: u8, cell: Option<Cell>) -> Option<Cell> {
        let entry = Run { block, cell, more: 0 }.pack();
        match self.0.binary_search_by_key(&block, |entry| entry[0]) {
            Ok(at) => Run::unpack(&std::mem::replace(&mut self.0[at], entry)).cell,
            Err(at) => {
                self.0.insert(at, entry);
                None
            }
        }
    }

    /// These blocks are loose no more. Returns their cells.
    pub fn remove(&mut self, blocks: Bits) -> impl Iterator<Item = Cell> {
        let removed = self.0.extract_if(.., move |entry| blocks.contains(entry[0]));
        removed.filter_map(|entry| Run::unpack(&entry).cell)
    }
}

impl FromIterator<(u8, Option<Cell>)> for LooseList {
    fn from_iter<I: IntoIterator<Item = (u8, Option<Cell>)>>(blocks: I) -> Self {
        let mut list = Self::default();
        blocks.into_iter().for_each(|(block, cell)| _ = list.insert(block, cell));
        list
    }
}

impl Run {
    fn nth(self, nth: u8) -> (u8, Option<Cell>) {
        (self.block.wrapping_add(nth), self.cell.map(|it| Cell { within: it.within + nth, ..it }))
    }

    fn goes_on_with(self, block: u8, cell: Option<Cell>) -> bool {
        u64::from(self.more) + 1 < UNIT_BLOCKS && self.nth(self.more + 1) == (block, cell)
    }

    fn pack(self) -> Entry {
        let (drive, place) = self.cell.map_or((0, 0), |Cell { unit, within }| {
            (unit.drive.get(), u64::from(unit.number) << 4 | u64::from(within & 0xf))
        });
        let [a, b, c, d, e, ..] = (u64::from(self.more) << 36 | place).to_le_bytes();
        [self.block, drive, a, b, c, d, e]
    }

    #[inline]
    fn unpack([short @ .., last]: &Entry) -> Self {
        Self::from_parts(short, *last)
    }

    #[inline]
    fn from_parts(&[block, drive, place @ ..]: &[u8; SHORT_ENTRY_BYTES], last: u8) -> Self {
        let place = u32::from_le_bytes(place);
        let (number, within) = (place >> 4 | u32::from(last) << 28, place as u8 & 0xf);
        let cell = |drive| Cell { unit: Unit { drive, number }, within };
        Self { block, cell: DriveNumber::new(drive).map(cell), more: last >> 4 }
    }
}
