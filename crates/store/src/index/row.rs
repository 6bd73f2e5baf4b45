//! What memory holds for each extent: all that a read needs in order to find a block and its page.

use std::ops::Range;

use baton_proto::{Extent, Index};
use serde::{Deserialize, Serialize};

use super::loose::{Loose, LooseList};
use super::packing::{Packer, Unpacker, splice};
use super::page::PagePointer;
use super::runs::Run;
use crate::bits::Bits;
use crate::layout::{DriveNumber, EXTENT_UNITS, Unit};
use crate::sums::Sum;

pub const CHUNK_EXTENTS: Extent = u16::BITS;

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

/// The rows of one chunk, each with the blocks that it holds and those that are loose. They are
/// [packed](super::packing), with 7 bytes for each loose block. A full
/// extent takes 39 bytes if its units lie in order and 114 if none does, and a single block takes 43.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    bytes: Box<[u8]>,
    /// Where each extent's bytes end. One without a row has none.
    ends: [u16; CHUNK_EXTENTS as usize],
}

impl Row {
    pub fn has_blank_page(&self) -> bool {
        self.page.is_some() && self.data.is_empty()
    }
}

impl Rows {
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// The extents that have one.
    pub fn present(&self) -> impl Iterator<Item = Extent> {
        (0..CHUNK_EXTENTS).filter(|within| !self.span(*within).is_empty())
    }

    pub fn get(&self, within: Extent) -> Option<(Row, Bits, Loose<'_>)> {
        let mut from = self.unpacker(within)?;
        let version = Index::from_ne_bytes(from.take());
        let page = from.take_unit().map(|unit| {
            let (within, sum) = (u8::from_ne_bytes(from.take()), Sum::from_bytes(from.take()));
            PagePointer { unit, within, sum }
        });
        let row = Row { version, page, data: from.take_blocks(), homes: from.take_homes() };
        Some((row, from.take_blocks(), Loose::from_bytes(from.0)))
    }

    pub fn prefetch(&self, within: Extent) {
        baton_proto::prefetch(&self.bytes[self.span(within)]);
    }

    /// Its [`Row::version`], without unpacking the rest.
    pub fn version(&self, within: Extent) -> Option<Index> {
        Some(Index::from_ne_bytes(self.unpacker(within)?.take()))
    }

    /// Whether it has neither a page nor data, as one that only trims have made.
    pub fn is_blank(&self, within: Extent) -> Option<bool> {
        let mut from = self.unpacker(within)?;
        let _version = Index::from_ne_bytes(from.take());
        Some(from.take_unit().is_none() && from.take_blocks().is_empty())
    }

    pub fn set(&mut self, within: Extent, row: &Row, held: &Bits, loose: Loose) {
        match loose.is_empty() {
            true => self.replace(within, pack(row, held).bytes()),
            false => self.replace(within, &[pack(row, held).bytes(), loose.bytes()].concat()),
        }
    }

    pub fn remove(&mut self, within: Extent) {
        self.replace(within, &[]);
    }

    fn replace(&mut self, within: Extent, new: &[u8]) {
        let old = self.span(within);
        for end in &mut self.ends[within as usize..] {
            *end = *end - old.len() as u16 + new.len() as u16;
        }
        splice(&mut self.bytes, old, new);
    }

    fn unpacker(&self, within: Extent) -> Option<Unpacker<'_>> {
        Some(Unpacker(&self.bytes[self.span(within)])).filter(|it| !it.0.is_empty())
    }

    fn span(&self, within: Extent) -> Range<usize> {
        let start = (within as usize).checked_sub(1).map_or(0, |before| self.ends[before]);
        start.into()..self.ends[within as usize].into()
    }

    /// `row` is asked for each extent in turn.
    pub fn from_fn(mut row: impl FnMut(Extent) -> Option<(Row, Bits, LooseList)>) -> Self {
        let mut bytes = Vec::with_capacity(CHUNK_EXTENTS as usize * size_of::<Packer>());
        let ends = std::array::from_fn(|within| {
            if let Some((row, held, loose)) = row(within as Extent) {
                bytes.extend_from_slice(pack(&row, &held).bytes());
                bytes.extend_from_slice(loose.as_ref().bytes());
            }
            bytes.len() as u16
        });
        Self { bytes: bytes[..].into(), ends }
    }
}

fn pack(row: &Row, held: &Bits) -> Packer {
    let mut to = Packer::new();
    to.put(row.version.to_ne_bytes());
    to.put_unit(row.page.map(|page| page.unit));
    if let Some(PagePointer { within, sum, .. }) = row.page {
        to.put([within]);
        to.put(sum.to_bytes());
    }
    to.put_blocks(&row.data);
    to.put_homes(&row.homes);
    to.put_blocks(held);
    to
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::layout::Cell;

    fn blocks() -> impl Strategy<Value = Bits> {
        let group = prop_oneof![Just(0), Just(u16::MAX), any::<u16>()];
        prop_oneof![prop::array::uniform16(group), any::<[u16; 16]>()].prop_map(|groups| {
            (0..=u8::MAX).filter(|it| groups[usize::from(it / 16)] >> (it % 16) & 1 == 1).collect()
        })
    }

    fn unit() -> impl Strategy<Value = Option<Unit>> {
        let number = prop_oneof![0..3u32, Just(u32::MAX), any::<u32>()];
        let unit = |(drive, number)| Unit { drive: DriveNumber::new(drive).unwrap(), number };
        prop::option::weighted(0.9, (1..3u8, number).prop_map(unit))
    }

    fn row() -> impl Strategy<Value = Row> {
        let parts =
            (any::<(Index, u8, [u8; 8])>(), unit(), blocks(), prop::array::uniform16(unit()));
        parts.prop_map(|((version, within, sum), unit, data, homes)| Row {
            version,
            page: unit.map(|unit| PagePointer { unit, within, sum: Sum::from_bytes(sum) }),
            data,
            homes,
        })
    }

    fn loose() -> impl Strategy<Value = LooseList> {
        let cell = |(unit, within): (Option<Unit>, _)| unit.map(|unit| Cell { unit, within });
        let block = (any::<u8>(), (unit(), 0..16u8).prop_map(cell));
        prop::collection::vec(block, 0..4).prop_map(LooseList::from_iter)
    }

    proptest! {
        #[test]
        fn rows_come_back_as_they_were_set(
            steps in prop::collection::vec((0..CHUNK_EXTENTS, prop::option::of((row(), blocks(), loose()).boxed())), 0..24),
        ) {
            let (mut rows, mut model) = (Rows::default(), vec![None; CHUNK_EXTENTS as usize]);
            for (within, new) in steps {
                match &new {
                    Some((row, held, loose)) => rows.set(within, row, held, loose.as_ref()),
                    None => rows.remove(within),
                }
                model[within as usize] = new;
            }
            for rows in [rows, Rows::from_fn(|within| model[within as usize].clone())] {
                let get = |at| rows.get(at).map(|(row, held, loose)| (row, held, loose.to_list()));
                prop_assert_eq!(&Vec::from_iter((0..CHUNK_EXTENTS).map(get)), &model);
            }
        }
    }

    #[test]
    fn a_row_takes_room_only_for_what_it_holds() {
        let unit = |number| Unit { drive: DriveNumber::MIN, number };
        let bytes = |data: Bits, step: usize| {
            let home = |at| data.has_any_of_group(at).then(|| unit((at * step) as u32));
            let page = Some(PagePointer { unit: unit(0), within: 0, sum: Sum::NONE });
            let row = Row { version: 1, page, data, homes: std::array::from_fn(home) };
            pack(&row, &data).bytes().len()
        };
        assert_eq!(
            [bytes(Bits::ALL, 1), bytes(Bits::ALL, 2), bytes(Bits::below(1), 1)],
            [39, 114, 43]
        );
    }
}
