//! The units that a shard divides into cells, and which of those are free. It has one such set for its
//! pages, and one for its loose blocks.

use std::collections::{BTreeMap, BTreeSet};

use crate::index::Loss;
use crate::layout::{Cell, DriveNumber, UNIT_BLOCKS, Unit};

#[derive(Default)]
pub struct SharedUnits {
    /// A bit for each cell in use.
    used: BTreeMap<Unit, u16>,
    /// Those whose free cells are handed out, and how many such cells they have.
    open: BTreeSet<Unit>,
    open_cells: u64,
    /// Those that are to be emptied, and how many cells in use they have.
    closed: BTreeSet<Unit>,
    leaving_cells: u64,
    used_cells: u64,
}

impl SharedUnits {
    pub fn used_cells(&self) -> u64 {
        self.used_cells
    }

    /// They count as used room, since no home can have them.
    pub fn free_cells(&self) -> u64 {
        self.used.len() as u64 * UNIT_BLOCKS - self.used_cells
    }

    pub fn units(&self) -> impl Iterator<Item = Unit> {
        self.used.keys().copied()
    }

    /// Those in use.
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        self.used.iter().flat_map(|(&unit, &used)| {
            let places = (0..UNIT_BLOCKS as u8).filter(move |within| used >> within & 1 == 1);
            places.map(move |within| Cell { unit, within })
        })
    }

    pub fn take(&mut self, drive: DriveNumber) -> Option<Cell> {
        let all = Unit { drive, number: 0 }..=Unit { drive, number: u32::MAX };
        let unit = *self.open.range(all).next()?;
        Some(self.claim(Cell { unit, within: self.used[&unit].trailing_ones() as u8 }))
    }

    pub fn claim(&mut self, cell: Cell) -> Cell {
        self.change(cell.unit, |used, _| *used |= 1 << (cell.within % UNIT_BLOCKS as u8));
        cell
    }

    /// Returns the unit, if that was its last cell.
    pub fn free(&mut self, Cell { unit, within }: Cell) -> Option<Unit> {
        self.used.get(&unit)?;
        self.change(unit, |used, _| *used &= !(1 << within));
        (!self.used.contains_key(&unit)).then_some(unit)
    }

    pub fn forget(&mut self, loss: &Loss) {
        for unit in Vec::from_iter(self.units().filter(|unit| loss.has_unit(*unit))) {
            self.change(unit, |used, _| *used = 0);
        }
    }

    /// None of its cells is handed out until it is [reopened](Self::reopen).
    pub fn close(&mut self, unit: Unit) {
        self.change(unit, |_, is_closed| *is_closed = true);
    }

    /// Closes a unit that is no fuller than the average open one, if the others have room for its cells.
    pub fn close_if_sparse(&mut self, unit: Unit) {
        let free = self.used.get(&unit).map_or(0, |used| u64::from(used.count_zeros()));
        if self.open.contains(&unit)
            && free * self.open.len() as u64 >= self.open_cells
            && self.open_cells >= self.leaving_cells + UNIT_BLOCKS
        {
            self.close(unit);
        }
    }

    pub fn is_closed(&self, unit: Unit) -> bool {
        self.closed.contains(&unit)
    }

    pub fn reopen(&mut self) {
        while let Some(&unit) = self.closed.first() {
            self.change(unit, |_, is_closed| *is_closed = false);
        }
    }

    /// Takes the unit out of every set and count, and puts it back as it is after the change.
    fn change(&mut self, unit: Unit, change: impl FnOnce(&mut u16, &mut bool)) {
        let mut used = self.used.remove(&unit).unwrap_or(0);
        let mut is_closed = self.closed.remove(&unit);
        self.used_cells -= u64::from(used.count_ones());
        self.leaving_cells -= u64::from(is_closed) * u64::from(used.count_ones());
        self.open_cells -= u64::from(self.open.remove(&unit)) * u64::from(used.count_zeros());
        change(&mut used, &mut is_closed);
        if used == 0 {
            return;
        }
        self.used.insert(unit, used);
        self.used_cells += u64::from(used.count_ones());
        if is_closed {
            self.closed.insert(unit);
            self.leaving_cells += u64::from(used.count_ones());
        } else if used != u16::MAX {
            self.open.insert(unit);
            self.open_cells += u64::from(used.count_zeros());
        }
    }
}
