//! Which of a row's blocks are [loose](crate::index::loose), and which homes and cells it needs.
//!
//! No record says that a block is loose. Replay decides that again by these rules, so they are part of
//! the format.

use std::collections::BTreeMap;

use baton_proto::Version;
use baton_proto::planted::Bug;

use super::{Garbage, Volume, unit_of};
use crate::bits::Bits;
use crate::index::delta::{Place, Slot};
use crate::index::extent::ExtentMut;
use crate::index::loose::LOOSE_BLOCKS_MAX;
use crate::layout::{Cell, EXTENT_UNITS, RowId, Unit};

/// Where a unit's first few blocks go.
#[derive(Clone, Copy, PartialEq)]
pub enum Layout {
    Homes,
    Loose,
}

impl Volume {
    /// Merges bring loose blocks down to the bottom layer, and a copy must take no more room than its
    /// source. So it goes by whether the volume has ever had layers, which all of its replicas agree on.
    pub fn layout(&self, format: Version) -> Layout {
        let has_had_layers = self.replica.state.snapshots.changed_at() > 0 || self.base().is_some();
        if has_had_layers && format >= Version::LOOSE_BLOCKS {
            Layout::Loose
        } else {
            Layout::Homes
        }
    }

    /// Replaces some of an extent's homes, and then some of its slots.
    pub fn put(
        &mut self,
        row: RowId,
        homes: impl IntoIterator<Item = (usize, Option<Unit>)>,
        slots: impl IntoIterator<Item = (u8, Slot)>,
        layout: Layout,
        garbage: &mut Vec<Garbage>,
    ) {
        let mut versions = (!self.masks.of(row.extent()).is_empty()).then(BTreeMap::new);
        let slots = slots.into_iter().inspect(|(block, slot)| {
            versions.iter_mut().for_each(|it| _ = it.insert(*block, slot.version));
        });
        self.edit(row, garbage, |extent, damaged, garbage| {
            let (before, mut given) = (extent.row.data, 0);
            let homes = homes.into_iter().inspect(|(at, home)| {
                given |= u16::from(home.is_some()) << (at % EXTENT_UNITS);
            });
            let taken = fill(extent, homes, slots, damaged, garbage);
            // Blocks that come with a home have been written there.
            let moved = if Bug::NewHomeDropsCells.is_planted() { Bits::ALL } else { taken };
            garbage.extend(extent.loose.remove(moved & Bits::of_groups(given)).map(Garbage::Cell));
            if layout == Layout::Loose {
                loosen(extent, extent.row.data & !before);
            }
        });
        if let Some(versions) = versions {
            self.unmask(row, |block| versions.get(&block).copied());
        }
    }

    pub fn promote(&mut self, row: RowId, blocks: Bits, garbage: &mut Vec<Garbage>) {
        self.edit(row, garbage, |extent, _, garbage| {
            let blocks = blocks & extent.as_ref().stranded();
            garbage.extend(extent.loose.remove(blocks).map(Garbage::Cell));
        });
    }

    pub fn set_cells(
        &mut self,
        row: RowId,
        cells: Vec<(u8, Option<Cell>)>,
        garbage: &mut Vec<Garbage>,
    ) {
        self.edit(row, garbage, |extent, _, garbage| {
            let old = cells.into_iter().filter_map(|(block, it)| extent.loose.insert(block, it));
            garbage.extend(old.map(Garbage::Cell));
        });
    }
}

/// Replaces these homes and slots, and returns the blocks that had no higher version.
pub(super) fn fill(
    extent: &mut ExtentMut,
    homes: impl IntoIterator<Item = (usize, Option<Unit>)>,
    slots: impl IntoIterator<Item = (u8, Slot)>,
    damaged: &mut Bits,
    garbage: &mut Vec<Garbage>,
) -> Bits {
    for (at, home) in homes {
        let old = std::mem::replace(&mut extent.row.homes[at % EXTENT_UNITS], home);
        garbage.extend(old.map(Garbage::Unit));
    }
    let taken = slots.into_iter().filter(|(block, slot)| extent.put(*block, *slot));
    let taken = taken.inspect(|(block, slot)| damaged.set(*block, slot.place == Place::Damaged));
    taken.map(|(block, _)| block).collect()
}

/// Makes new blocks loose, unless their units have homes, are owed them, or now have too many blocks.
fn loosen(extent: &mut ExtentMut, new: Bits) {
    let (row, homed) = (*extent.row, extent.as_ref().homed() & !new);
    let is_sparse = |at: usize| {
        row.homes[at].is_none()
            && !homed.has_any_of_group(at)
            && row.data.group(at).count_ones() <= LOOSE_BLOCKS_MAX
    };
    for block in new.iter().filter(|block| is_sparse(unit_of(*block))) {
        extent.loose.insert(block, None);
    }
}

/// A home goes with the last of its blocks. A loose block joins its unit's home as soon as that leaves
/// nothing behind: if it has no cell, or if it is in the log and the home is there to go to.
pub(super) fn let_go_of_needless(extent: &mut ExtentMut, garbage: &mut Vec<Garbage>) {
    let homed = extent.as_ref().homed();
    for (at, home) in extent.row.homes.iter_mut().enumerate() {
        garbage.extend(home.take_if(|_| !homed.has_any_of_group(at)).map(Garbage::Unit));
    }
    if extent.loose.as_ref().is_empty() {
        return;
    }
    let now = extent.as_ref();
    let is_in_log = |block| now.delta(block).is_some_and(|it| matches!(it.place, Place::Log(_)));
    let ends = now.loose.iter().filter(|&(block, cell)| match cell {
        _ if !now.row.data.contains(block) => true,
        None => homed.has_any_of_group(unit_of(block)),
        Some(_) => now.row.homes[unit_of(block)].is_some() && is_in_log(block),
    });
    let ends = ends.map(|(block, _)| block).collect();
    garbage.extend(extent.loose.remove(ends).map(Garbage::Cell));
}
