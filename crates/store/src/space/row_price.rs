//! The least room that a row of the index counts as, so that a node is full before its memory is.
//!
//! The ledger, the reservations and the sizes that volumes report all use this one price.

use baton_proto::Version;

use crate::Config;
use crate::layout::UNIT_BYTES;

/// A node must have this much memory for each row with data. One takes 25 to 90 bytes, and the rest is
/// for everything else.
const MEMORY_PER_ROW: u64 = 128;

/// In bytes. It is at most a unit, and less than a row's own block while memory is ample.
#[derive(Clone, Copy)]
pub struct RowPrice(u64);

impl RowPrice {
    pub fn new(config: &Config, capacity_units: u64, version: Version) -> Self {
        let (rows, unit) = (config.memory_bytes / MEMORY_PER_ROW, UNIT_BYTES as u64);
        // An earlier release charges a unit, and must have room for all that we take.
        let is_dear = rows <= capacity_units || version < Version::ROW_PRICES;
        Self(if is_dear { unit } else { capacity_units * unit / rows })
    }

    /// Buried rows hold nothing that would bound their number, so each always counts as a unit.
    pub fn bytes(self, data_rows: u64, buried_rows: u64) -> u64 {
        (data_rows * self.0).max(buried_rows * UNIT_BYTES as u64)
    }
}
