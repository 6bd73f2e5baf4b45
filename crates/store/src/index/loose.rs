//! A row's loose blocks: those that rest in a [`Cell`] each, and not in their unit's home.
//!
//! A snapshot or a base leaves a layer with a few scattered blocks, for which homes would take up to
//! sixteen times their size. So the first twelve blocks of such a unit are loose. The next is owed a
//! home, and once there is one, the others [move in](crate::promotion). A cell is overwritten in
//! place, as a home is, and a loose block that has none yet is owed one.

use crate::bits::Bits;
use crate::layout::{Cell, DriveNumber, Unit};

/// A new block is loose only if its unit then has no more than this many. Replay decides the same way,
/// so this is part of the format. See journal/loose-blocks.md.
pub const LOOSE_BLOCKS_MAX: u32 = 12;

/// The block, and its cell's drive, unit and place in that. The drive is 0 if it has no cell.
type Entry = [u8; 7];

/// In the order of their blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Loose<'a>(&'a [Entry]);

/// The same, to be changed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LooseList(Vec<Entry>);

impl<'a> Loose<'a> {
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        Self(bytes.as_chunks().0)
    }

    pub fn bytes(self) -> &'a [u8] {
        self.0.as_flattened()
    }

    pub fn to_list(self) -> LooseList {
        LooseList(self.0.to_vec())
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(self) -> impl Iterator<Item = (u8, Option<Cell>)> + Clone + 'a {
        self.0.iter().map(unpack)
    }

    /// Those that have their cells.
    pub fn placed(self) -> impl Iterator<Item = (u8, Cell)> + 'a {
        self.iter().filter_map(|(block, cell)| Some((block, cell?)))
    }

    pub fn cells(self) -> impl Iterator<Item = Cell> + 'a {
        self.placed().map(|(_, cell)| cell)
    }

    pub fn blocks(self) -> Bits {
        self.0.iter().map(|entry| entry[0]).collect()
    }

    /// `None` unless the block is loose.
    pub fn get(self, block: u8) -> Option<Option<Cell>> {
        Some(unpack(&self.0[self.search(block).ok()?]).1)
    }

    fn search(self, block: u8) -> Result<usize, usize> {
        self.0.binary_search_by_key(&block, |entry| entry[0])
    }
}

impl LooseList {
    pub fn as_ref(&self) -> Loose<'_> {
        Loose(&self.0)
    }

    /// Makes the block loose, and returns the cell that it had.
    pub fn insert(&mut self, block: u8, cell: Option<Cell>) -> Option<Cell> {
        match self.as_ref().search(block) {
            Ok(at) => unpack(&std::mem::replace(&mut self.0[at], pack(block, cell))).1,
            Err(at) => {
                self.0.insert(at, pack(block, cell));
                None
            }
        }
    }

    /// These blocks are loose no more. Returns their cells.
    pub fn remove(&mut self, blocks: Bits) -> impl Iterator<Item = Cell> {
        self.0.extract_if(.., move |entry| blocks.contains(entry[0])).filter_map(|it| unpack(&it).1)
    }
}

impl FromIterator<(u8, Option<Cell>)> for LooseList {
    fn from_iter<I: IntoIterator<Item = (u8, Option<Cell>)>>(blocks: I) -> Self {
        let mut list = Self::default();
        blocks.into_iter().for_each(|(block, cell)| _ = list.insert(block, cell));
        list
    }
}

fn pack(block: u8, cell: Option<Cell>) -> Entry {
    let Some(Cell { unit, within }) = cell else { return [block, 0, 0, 0, 0, 0, 0] };
    let [a, b, c, d] = unit.number.to_ne_bytes();
    [block, unit.drive.get(), a, b, c, d, within]
}

fn unpack(&[block, drive, a, b, c, d, within]: &Entry) -> (u8, Option<Cell>) {
    let unit = |drive| Unit { drive, number: u32::from_ne_bytes([a, b, c, d]) };
    (block, DriveNumber::new(drive).map(|drive| Cell { unit: unit(drive), within }))
}
