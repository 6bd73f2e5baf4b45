//! The units that a shard divides into cells, and which of those are free. It has one such set for its
//! pages, and one for its loose blocks.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringTreemap;
use rustc_hash::FxHashMap;

use crate::index::Loss;
use crate::layout::{Cell, DriveNumber, UNIT_BLOCKS, Unit};

#[derive(Default)]
pub struct SharedUnits {
    /// Most have no free cell, and take two bytes each. The others have a bit for each cell in use.
    full: RoaringTreemap,
    full_count: u64,
    partial: BTreeMap<Unit, u16>,
    /// Those whose free cells are handed out, and how many such cells they have.
    open: BTreeSet<Unit>,
    open_cells: u64,
    /// Those that are to be emptied, and how many cells in use they have.
    closed: BTreeSet<Unit>,
    leaving_cells: u64,
    used_cells: u64,
}

/// The cells that a restart has found in use so far. They come in no order.
#[derive(Default)]
pub struct FoundCells {
    units: FxHashMap<Unit, u16>,
    /// They are added many at a time, so that their misses of the cache overlap.
    waiting: Vec<(Unit, u16)>,
}

impl FoundCells {
    /// `cells` has a bit for each.
    #[inline]
    pub fn add(&mut self, unit: Unit, cells: u16) {
        self.waiting.push((unit, cells));
        if self.waiting.len() == 1024 {
            self.flush();
        }
    }

    fn flush(&mut self) {
        for (unit, cells) in self.waiting.drain(..) {
            *self.units.entry(unit).or_default() |= cells;
        }
    }
}

impl From<FoundCells> for SharedUnits {
    fn from(mut found: FoundCells) -> Self {
        found.flush();
        let (mut all, mut full) = (Self::default(), Vec::new());
        for (unit, used) in found.units {
            match used {
                u16::MAX => full.push(code_of(unit)),
                _ => all.change(unit, |it, _| *it = used),
            }
        }
        full.sort_unstable();
        all.full_count = all.full.append(full).expect("they are in order");
        all.used_cells += all.full_count * UNIT_BLOCKS;
        all
    }
}

impl SharedUnits {
    pub fn used_cells(&self) -> u64 {
        self.used_cells
    }

    /// They count as used room, since no home can have them.
    pub fn free_cells(&self) -> u64 {
        (self.full_count + self.partial.len() as u64) * UNIT_BLOCKS - self.used_cells
    }

    pub fn units(&self) -> impl Iterator<Item = Unit> {
        self.partial.keys().copied().chain(self.full.iter().map(unit_of))
    }

    /// Those in use, in order.
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        BTreeSet::from_iter(self.units()).into_iter().flat_map(|unit| {
            let used = self.used(unit);
            let places = (0..UNIT_BLOCKS as u8).filter(move |within| used >> within & 1 == 1);
            places.map(move |within| Cell { unit, within })
        })
    }

    pub fn take(&mut self, drive: DriveNumber) -> Option<Cell> {
        let all = Unit { drive, number: 0 }..=Unit { drive, number: u32::MAX };
        let unit = *self.open.range(all).next()?;
        Some(self.claim(Cell { unit, within: self.used(unit).trailing_ones() as u8 }))
    }

    pub fn claim(&mut self, cell: Cell) -> Cell {
        self.change(cell.unit, |used, _| *used |= 1 << (cell.within % UNIT_BLOCKS as u8));
        cell
    }

    /// Returns the unit, if that was its last cell.
    pub fn free(&mut self, Cell { unit, within }: Cell) -> Option<Unit> {
        let mut was_last = false;
        self.change(unit, |used, _| {
            (was_last, *used) = (*used == 1 << within, *used & !(1 << within))
        });
        was_last.then_some(unit)
    }

    pub fn forget(&mut self, loss: &Loss) {
        let mut lost = loss.units.clone();
        for &drive in &loss.drives {
            let [first, last] = [0, u32::MAX].map(|number| Unit { drive, number });
            let mut full = self.full.iter();
            full.advance_to(code_of(first));
            lost.extend(full.map(unit_of).take_while(|unit| *unit <= last));
            lost.extend(self.partial.range(first..=last).map(|it| *it.0));
        }
        for unit in lost {
            self.change(unit, |used, _| *used = 0);
        }
    }

    /// None of its cells is handed out until it is [reopened](Self::reopen).
    pub fn close(&mut self, unit: Unit) {
        self.change(unit, |_, is_closed| *is_closed = true);
    }

    /// Closes a unit that is no fuller than the average open one, if the others have room for its cells.
    pub fn close_if_sparse(&mut self, unit: Unit) {
        let free = u64::from(self.used(unit).count_zeros());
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

    /// A bit for each of its cells that is in use.
    fn used(&self, unit: Unit) -> u16 {
        let if_full = || if self.full.contains(code_of(unit)) { u16::MAX } else { 0 };
        self.partial.get(&unit).copied().unwrap_or_else(if_full)
    }

    /// Takes the unit out of every set and count, and puts it back as it is after the change.
    fn change(&mut self, unit: Unit, change: impl FnOnce(&mut u16, &mut bool)) {
        let if_full = || if self.full.remove(code_of(unit)) { u16::MAX } else { 0 };
        let mut used = self.partial.remove(&unit).unwrap_or_else(if_full);
        self.full_count -= u64::from(used == u16::MAX);
        let mut is_closed = self.closed.remove(&unit);
        self.used_cells -= u64::from(used.count_ones());
        self.leaving_cells -= u64::from(is_closed) * u64::from(used.count_ones());
        self.open_cells -= u64::from(self.open.remove(&unit)) * u64::from(used.count_zeros());
        change(&mut used, &mut is_closed);
        if used == 0 {
            return;
        }
        match used {
            u16::MAX => self.full_count += u64::from(self.full.insert(code_of(unit))),
            _ => _ = self.partial.insert(unit, used),
        }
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

fn code_of(unit: Unit) -> u64 {
    u64::from(unit.drive.get()) << u32::BITS | u64::from(unit.number)
}

fn unit_of(code: u64) -> Unit {
    Unit {
        drive: DriveNumber::new((code >> u32::BITS) as u8).expect("it is a unit's"),
        number: code as u32,
    }
}
