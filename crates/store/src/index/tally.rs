//! Counts of what the index holds. Each change keeps them up, so that nothing needs a walk to know them.

use std::ops::{AddAssign, SubAssign};

use super::delta::Delta;
use super::loose::{LOOSE_BLOCKS_MAX, Loose};
use super::row::Row;
use crate::bits::Bits;
use crate::layout::{EXTENT_UNITS, UNIT_BLOCKS};

/// The size of some part of the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub rows: u64,
    /// Those of them that snapshots add, beyond [two for each extent](super::map::Map::buried_rows) and one for each
    /// block that the volume stores or inherits.
    pub buried_rows: u64,
    /// Those that have a page, and no data.
    pub blank_pages: u64,
    /// Those that have data.
    pub data_rows: u64,
    /// Those of them whose blocks are all loose.
    pub loose_rows: u64,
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
    /// and those of extents that are not [worth a page](super::ExtentRef::is_worth_a_page). The others can be folded.
    pub pageless_trims: u64,
    /// The blocks of unapplied entries, which can't leave the log yet.
    pub unapplied: u64,
    pub merging_layers: u64,
    /// Roughly what the rows and deltas take in a checkpoint.
    pub image_bytes: u64,
}

impl Tally {
    /// Without its deltas, and without its part of a checkpoint.
    pub(super) fn of_row(row: &Row, loose: Loose) -> Self {
        let loose_blocks = loose.blocks();
        if row.data == loose_blocks && !loose.is_empty() {
            return Self::of_loose_row(loose_blocks, loose);
        }
        let (homed, data_units) = (row.data & !loose_blocks, row.data.groups());
        let is_owed = |unit: &usize| row.homes[*unit].is_none() && homed.has_any_of_group(*unit);
        Self {
            rows: 1,
            blank_pages: row.has_blank_page().into(),
            data_rows: (data_units > 0).into(),
            data_blocks: row.data.len(),
            data_units,
            owed_units: (0..EXTENT_UNITS).filter(is_owed).count() as u64,
            loose_blocks: loose_blocks.len(),
            owed_cells: loose.owed_cells(),
            room_blocks: match loose.is_empty() {
                true => data_units * UNIT_BLOCKS,
                false => room_blocks(row.data, homed),
            },
            ..Self::default()
        }
    }

    /// The same for one whose data is these loose blocks, as that of most rows under snapshots is.
    #[inline]
    pub(super) fn of_loose_row(blocks: Bits, loose: Loose) -> Self {
        let count = blocks.len();
        Self {
            rows: 1,
            data_rows: 1,
            loose_rows: 1,
            data_blocks: count,
            data_units: blocks.groups(),
            loose_blocks: count,
            owed_cells: loose.owed_cells(),
            room_blocks: if count > LOOSE_BLOCKS_MAX.into() {
                room_blocks(blocks, Bits::NONE)
            } else {
                count
            },
            ..Self::default()
        }
    }

    pub(super) fn of_delta(delta: &Delta) -> Self {
        let (logged, image_bytes) = (delta.is_logged().into(), delta.image_bytes());
        Self { deltas: delta.blocks().len() as u64, logged, image_bytes, ..Self::default() }
    }

    /// The share of the rows that are not of loose blocks alone. Snapshots' rows need the memory that caches
    /// would have, so those shrink by this.
    pub fn share_of_homed_rows(&self) -> f64 {
        1.0 - self.loose_rows as f64 / self.rows.max(1) as f64
    }

    /// The most units that write-back has yet to take, for homes and for cells.
    pub fn units_to_take(&self) -> u64 {
        self.owed_units + self.owed_cells.div_ceil(UNIT_BLOCKS)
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

impl AddAssign for Tally {
    #[inline]
    fn add_assign(&mut self, more: Self) {
        self.rows += more.rows;
        self.buried_rows += more.buried_rows;
        self.blank_pages += more.blank_pages;
        self.data_blocks += more.data_blocks;
        self.data_units += more.data_units;
        self.owed_units += more.owed_units;
        self.data_rows += more.data_rows;
        self.loose_rows += more.loose_rows;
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
    #[inline]
    fn sub_assign(&mut self, less: Self) {
        self.rows -= less.rows;
        self.buried_rows -= less.buried_rows;
        self.blank_pages -= less.blank_pages;
        self.data_blocks -= less.data_blocks;
        self.data_units -= less.data_units;
        self.owed_units -= less.owed_units;
        self.data_rows -= less.data_rows;
        self.loose_rows -= less.loose_rows;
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
