//! One row with its deltas, unpacked: to be looked at, or to be changed.

use std::ops::Range;

use baton_proto::Index;

use super::delta::{Delta, Place, Slot, search};
use super::loose::{Loose, LooseList};
use super::row::Row;
use super::tally::Tally;
use super::volume::unit_of;
use crate::bits::Bits;
use crate::layout::{Address, Cell, Unit};

/// An extent that has only been trimmed gets a page once it has this many deltas. Until then they take
/// less room than that would, even in all of the checkpoints for which a log keeps room.
pub const TRIMS_PER_PAGE: usize = 64;

#[derive(Clone, Copy)]
pub struct ExtentRef<'a> {
    pub row: Row,
    /// The blocks that it hides in the layers below.
    pub held: Bits,
    pub loose: Loose<'a>,
    pub(super) deltas: &'a [Delta],
}

pub struct ExtentMut<'a> {
    pub row: &'a mut Row,
    pub held: &'a mut Bits,
    pub loose: &'a mut LooseList,
    pub(super) deltas: &'a mut Vec<Delta>,
    /// Where its own begin among those, and how many there are.
    pub(super) start: usize,
    pub(super) count: &'a mut u16,
    /// Its layer's, in which it counts the deltas that come and go.
    pub(super) tally: &'a mut Tally,
    /// The highest version in its chunk, unless it has dropped any deltas.
    pub(super) newest: &'a mut Index,
    pub(super) has_dropped: bool,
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

    /// Without its row's part of a checkpoint.
    pub(super) fn tally(self) -> Tally {
        let pageless_trims = pageless_trims(&self.row, self.deltas);
        let mut tally = Tally { pageless_trims, ..Tally::of_row(&self.row, self.loose) };
        self.deltas.iter().for_each(|delta| tally += Tally::of_delta(delta));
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
        *self.newest = slot.version.max(*self.newest);
        self.held.set(block, true);
        self.row.data.set(block, slot.place != Place::Zeros);
        true
    }

    pub fn drop_deltas(&mut self, blocks: Bits) {
        let kept = self.as_ref().deltas().filter(|(block, _)| !blocks.contains(*block));
        let kept = Vec::from_iter(kept.map(|(block, slot)| Delta::new(block, slot)));
        self.has_dropped = true;
        self.replace(0..usize::from(*self.count), &Vec::from_iter(Delta::joined(&kept)));
        if self.deltas.len() < self.deltas.capacity() * 3 / 4 {
            self.deltas.shrink_to_fit();
        }
    }

    /// Puts `new` in the place of some of its own deltas.
    #[inline]
    fn replace(&mut self, old: Range<usize>, new: &[Delta]) {
        let old = self.start + old.start..self.start + old.end;
        self.deltas[old.clone()].iter().for_each(|it| *self.tally -= Tally::of_delta(it));
        new.iter().for_each(|it| *self.tally += Tally::of_delta(it));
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

pub(super) fn pageless_trims(row: &Row, deltas: &[Delta]) -> u64 {
    match row.page.is_none() && row.data.is_empty() && deltas.len() < TRIMS_PER_PAGE {
        true => deltas.iter().map(|delta| delta.blocks().len() as u64).sum(),
        false => 0,
    }
}

pub(super) fn highest(version: Index, deltas: &[Delta]) -> Index {
    deltas.iter().map(Delta::version).fold(version, Index::max)
}
