//! The units that a shard keeps its pages in, and which of their blocks are free.

use std::collections::{BTreeMap, BTreeSet};

use crate::index::{Loss, PagePointer};
use crate::layout::{DriveNumber, Unit};
use crate::sums::Sum;

#[derive(Default)]
pub struct PageSpace {
    /// A bit for each block in use.
    used: BTreeMap<Unit, u16>,
    with_room: BTreeSet<Unit>,
}

impl PageSpace {
    pub fn take(&mut self, drive: DriveNumber) -> Option<(Unit, u8)> {
        let unit = *self
            .with_room
            .range(Unit { drive, number: 0 }..=Unit { drive, number: u32::MAX })
            .next()?;
        let within = self.used[&unit].trailing_ones() as u8;
        self.claim(PagePointer { unit, within, sum: Sum::NONE });
        Some((unit, within))
    }

    pub fn claim(&mut self, PagePointer { unit, within, .. }: PagePointer) {
        self.set(unit, self.used.get(&unit).unwrap_or(&0) | 1 << (within % u16::BITS as u8));
    }

    /// Returns the unit, if that was its last page.
    pub fn free(&mut self, PagePointer { unit, within, .. }: PagePointer) -> Option<Unit> {
        let used = self.used.remove(&unit)? & !(1 << within);
        self.with_room.remove(&unit);
        if used != 0 {
            self.set(unit, used);
        }
        (used == 0).then_some(unit)
    }

    pub fn forget(&mut self, loss: &Loss) {
        self.used.retain(|unit, _| !loss.has_unit(*unit));
        self.with_room.retain(|unit| !loss.has_unit(*unit));
    }

    fn set(&mut self, unit: Unit, used: u16) {
        self.used.insert(unit, used);
        if used == u16::MAX {
            self.with_room.remove(&unit)
        } else {
            self.with_room.insert(unit)
        };
    }
}
