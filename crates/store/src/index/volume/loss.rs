//! What the loss of a drive does to a volume's rows, all at once or [a few at a time](crate::write_off).

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use baton_proto::planted::Bug;
use serde::{Deserialize, Serialize};

use super::{Garbage, Volume};
use crate::bits::Bits;
use crate::index::{ExtentRef, Place};
use crate::layout::{Address, DriveNumber, RowId, Unit};

/// Space whose contents are gone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Loss {
    pub drives: Vec<DriveNumber>,
    /// In order.
    pub units: Vec<Unit>,
    pub log: Vec<Range<Address>>,
}

/// How far a volume is known to have nothing left in space that is being written off.
#[derive(Clone)]
pub struct Swept {
    loss: Arc<Loss>,
    next: RowId,
    /// Those of the rows before that which have come to point there since.
    strays: BTreeSet<RowId>,
}

impl Volume {
    /// No unapplied entry may have data there.
    pub fn lose(&mut self, loss: &Loss, garbage: &mut Vec<Garbage>) {
        let swept = self.swept.take().filter(|it| it.loss.covers(loss));
        let (next, strays) = swept.map(|it| (it.next, it.strays)).unwrap_or_default();
        let strays = strays.into_iter().filter_map(|row| Some((row, self.map.get(row)?)));
        let hit = strays.chain(self.map.extents(next)).filter(|(_, it)| loss.hits(*it));
        self.lose_rows(hit.map(|(row, _)| row).collect(), loss, garbage);
    }

    pub fn lose_in(&mut self, rows: Range<RowId>, loss: &Loss, garbage: &mut Vec<Garbage>) {
        let within = self.map.extents(rows.start).take_while(|(row, _)| *row < rows.end);
        let hit = within.filter(|(_, it)| loss.hits(*it));
        self.lose_rows(hit.map(|(row, _)| row).collect(), loss, garbage);
    }

    /// The first row that may still point to that space, unless it is a stray.
    pub fn unswept(&self, loss: &Arc<Loss>) -> RowId {
        let swept = self.swept.as_ref().filter(|it| Arc::ptr_eq(&it.loss, loss));
        swept.map(|it| it.next).unwrap_or_default()
    }

    /// None from [that one](Self::unswept) up to `next` does any more. So [`Self::lose`] need not look at them again,
    /// unless they change.
    pub fn note_swept(&mut self, loss: &Arc<Loss>, next: RowId) {
        let earlier = self.swept.take().filter(|it| Arc::ptr_eq(&it.loss, loss));
        let strays = earlier.map(|it| it.strays).unwrap_or_default();
        self.swept = Some(Swept { loss: loss.clone(), next, strays });
    }

    /// The row has changed. A merge may have given it a later row's places, or an entry its own.
    pub(super) fn look_for_stray(&mut self, row: RowId) {
        if let Some(swept) = self.swept.as_mut().filter(|it| row < it.next)
            && swept.loss.hits(self.map.extent(row))
            && !Bug::SweepMissesStrays.is_planted()
        {
            swept.strays.insert(row);
        }
    }

    fn lose_rows(&mut self, rows: Vec<RowId>, loss: &Loss, garbage: &mut Vec<Garbage>) {
        let is_whole = !self.replica.missing_blocks.has_any_gap();
        let expected = self.replica.expected_bytes.0.or(is_whole.then(|| self.held_bytes()));
        for extent in rows {
            if self.map.extent(extent).row.page.is_some_and(|page| loss.has_unit(page.unit)) {
                self.drop_page(extent, false, garbage);
            }
            self.edit(extent, garbage, |extent, damaged, garbage| {
                let before = extent.as_ref();
                let is_gone = |it: &u8| before.cell(*it).is_some_and(|it| loss.has_unit(it.unit));
                let gone: Bits = before.row.data.iter().filter(is_gone).collect();
                *damaged = *damaged | (before.at_home() & gone);
                for block in (before.loose.blocks() & gone).iter() {
                    garbage.extend(extent.loose.insert(block, None).map(Garbage::Cell));
                }
                for home in &mut extent.row.homes {
                    home.take_if(|unit| loss.has_unit(*unit));
                }
                let lost: Vec<_> = extent
                    .as_ref()
                    .deltas()
                    .filter(|(_, slot)| loss.has_place(slot.place))
                    .collect();
                for (block, slot) in lost {
                    damaged.set(block, extent.put(block, slot.at(Place::Damaged)));
                }
            });
        }
        expected.inspect(|&bytes| self.expect_size(bytes));
    }
}

impl Loss {
    pub fn is_empty(&self) -> bool {
        self.drives.is_empty() && self.units.is_empty() && self.log.is_empty()
    }

    pub fn has_unit(&self, unit: Unit) -> bool {
        self.drives.contains(&{ unit.drive }) || self.units.binary_search(&unit).is_ok()
    }

    pub fn has_place(&self, place: Place) -> bool {
        let Place::Log(address) = place else { return false };
        let after = self.log.partition_point(|range| range.end <= address);
        self.log.get(after).is_some_and(|range| range.contains(&address))
    }

    pub fn hits(&self, extent: ExtentRef) -> bool {
        extent.units().any(|unit| self.has_unit(unit))
            || (!self.log.is_empty() && extent.deltas().any(|(_, slot)| self.has_place(slot.place)))
    }

    /// Whether it has all that another has.
    pub fn covers(&self, other: &Self) -> bool {
        let has = |part: &Range<Address>| {
            self.log.iter().any(|it| it.start <= part.start && part.end <= it.end)
        };
        other.drives.iter().all(|drive| self.drives.contains(drive))
            && other.units.iter().all(|unit| self.has_unit(*unit))
            && other.log.iter().all(has)
    }
}
