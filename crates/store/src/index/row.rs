//! What memory holds for each extent: all that a read needs in order to find a block and its page.

use baton_proto::Index;
use serde::{Deserialize, Serialize};

use super::page::PagePointer;
use super::runs::Run;
use crate::bits::Bits;
use crate::layout::{DriveNumber, EXTENT_UNITS, Unit};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "StoredRow", from = "StoredRow")]
pub struct Row {
    /// The highest version in the page. With no page, all blocks are zeros of this version.
    pub version: Index,
    pub page: Option<PagePointer>,
    /// The blocks that are not zeros, deltas included.
    pub data: Bits,
    /// A unit is owed one if it has data that is not [loose](super::loose), but no home yet.
    pub homes: [Option<Unit>; EXTENT_UNITS],
}

/// A [`Row`] in a checkpoint. A full extent whose units lie in order is mostly small numbers.
#[derive(Serialize, Deserialize)]
struct StoredRow {
    version: Index,
    page: Option<PagePointer>,
    /// Its blocks that are zeros, and the steps between its homes, unless it has neither data nor homes.
    contents: Option<(Bits, [i64; EXTENT_UNITS])>,
}

impl Row {
    pub fn has_blank_page(&self) -> bool {
        self.page.is_some() && self.data.is_empty()
    }

    /// Whether it has neither a page nor data, as one that only trims have made.
    pub fn is_blank(&self) -> bool {
        self.page.is_none() && self.data.is_empty()
    }
}

impl Run for Row {
    fn follows(&self, earlier: &Self) -> bool {
        self == earlier
    }
}

impl From<Row> for StoredRow {
    fn from(Row { version, page, data, homes }: Row) -> Self {
        let mut previous = 0;
        let steps = homes.map(|home| {
            let code = home.map_or(0, |unit| {
                i64::from(unit.drive.get()) << u32::BITS | i64::from(unit.number)
            });
            code - std::mem::replace(&mut previous, code)
        });
        let has_any = !data.is_empty() || homes.iter().any(Option::is_some);
        Self { version, page, contents: has_any.then_some((!data, steps)) }
    }
}

impl From<StoredRow> for Row {
    fn from(StoredRow { version, page, contents }: StoredRow) -> Self {
        let (zeros, steps) = contents.unwrap_or((Bits::ALL, [0; EXTENT_UNITS]));
        let mut code = 0i64;
        let homes = steps.map(|step| {
            code = code.wrapping_add(step);
            Some(Unit { drive: DriveNumber::new((code >> u32::BITS) as u8)?, number: code as u32 })
        });
        Self { version, page, data: !zeros, homes }
    }
}
