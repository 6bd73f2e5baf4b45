//! The rows of sixteen neighbouring extents in one layer, [packed](super::packing) into one allocation.
//!
//! ```text
//!  which have rows │ how many pages │ each row's end, shape and page │ the pages │ the rows
//! ```
//!
//! Each row comes with the blocks that it holds, and those that are loose. Rows that share a page name it once.
//! From version 21 checkpoints hold these bytes as they are, so this is part of the format.

use std::sync::Arc;

use baton_proto::{Extent, Index};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::loose::{Loose, LooseList};
use super::packing::{Packer, Unpacker, ones};
use super::page::PagePointer;
use super::row::Row;
use crate::bits::Bits;
use crate::sums::Sum;

pub const CHUNK_EXTENTS: Extent = u16::BITS;
const HEAD_BYTES: usize = 3;
const ENTRY_BYTES: usize = 3;
pub const PAGE_BYTES: usize = 14;

/// An entry's last byte. Its low bits are its page's place in the list, counted from 1.
const PAGE_BITS: u8 = 0x1f;
const HAS_SHORT_ENTRIES: u8 = 0x20;
/// It holds its loose blocks and no others, and has no home. It is its version and those blocks alone.
const IS_SPARSE: u8 = 0x40;
/// Every block is data, so it needs no list of them.
const IS_FULL: u8 = 0x80;

/// Copies share their bytes.
#[derive(Clone, Debug, Default)]
pub struct Rows(Arc<[u8]>);

#[derive(Clone, Copy)]
struct Packed<'a> {
    shape: u8,
    page: Option<&'a [u8; PAGE_BYTES]>,
    body: &'a [u8],
}

struct Parts<'a> {
    entries: &'a [[u8; ENTRY_BYTES]],
    pages: &'a [[u8; PAGE_BYTES]],
    bodies: &'a [u8],
}

/// A row that has just been packed.
struct Fresh {
    shape: u8,
    page: Option<[u8; PAGE_BYTES]>,
    body: Vec<u8>,
}

impl Rows {
    /// Any bytes give some rows.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }

    /// `row` is asked for each extent in turn.
    pub fn from_fn(mut row: impl FnMut(Extent) -> Option<(Row, Bits, LooseList)>) -> Self {
        let fresh: [_; CHUNK_EXTENTS as usize] = std::array::from_fn(|within| {
            row(within as Extent).map(|(row, held, loose)| Fresh::new(&row, &held, loose.as_ref()))
        });
        Self::join(&fresh.each_ref().map(|it| it.as_ref().map(Fresh::packed)))
    }

    #[cfg(test)]
    fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// A bit for each extent that has one.
    pub fn present(&self) -> u16 {
        u16::from_le_bytes(Unpacker(&self.0).take())
    }

    pub fn get(&self, within: Extent) -> Option<(Row, Bits, Loose<'_>)> {
        let Packed { shape, page, body } = self.packed(within)?;
        let mut from = Unpacker(body);
        let (version, page) = (from.take_number(), page.and_then(unpack_page));
        let loose = |from: Unpacker<'_>| {
            Loose::from_bytes(&body[body.len() - from.0.len()..], shape & HAS_SHORT_ENTRIES != 0)
        };
        if shape & IS_SPARSE != 0 {
            let (loose, homes) = (loose(from), Default::default());
            let data = loose.blocks();
            return Some((Row { version, page, data, homes }, data, loose));
        }
        let [held, data] =
            [(); 2].map(|()| if shape & IS_FULL != 0 { Bits::ALL } else { from.take_blocks() });
        Some((Row { version, page, data, homes: from.take_homes() }, held, loose(from)))
    }

    /// The blocks that it holds, without unpacking the rest.
    pub fn held(&self, within: Extent) -> Option<Bits> {
        let Packed { shape, body, .. } = self.packed(within)?;
        let mut from = Unpacker(body);
        from.take_number();
        Some(match () {
            () if shape & IS_SPARSE != 0 => {
                Loose::from_bytes(from.0, shape & HAS_SHORT_ENTRIES != 0).blocks()
            }
            () if shape & IS_FULL != 0 => Bits::ALL,
            () => from.take_blocks(),
        })
    }

    /// Each extent that has a row, with its version and its blocks if it is [sparse](is_sparse). Those are all
    /// that it has but its page, and a restart would take twice as long to unpack each such row whole.
    #[inline]
    pub fn skim(&self) -> impl Iterator<Item = (Extent, Option<(Index, Loose<'_>)>)> {
        let parts = self.parts();
        ones(self.present()).enumerate().map(move |(nth, within)| {
            let Packed { shape, body, .. } = parts.nth(nth);
            let mut from = Unpacker(body);
            let sparse = (shape & IS_SPARSE != 0).then(|| {
                (from.take_number(), Loose::from_bytes(from.0, shape & HAS_SHORT_ENTRIES != 0))
            });
            (within as Extent, sparse.filter(|(_, loose)| !loose.is_empty()))
        })
    }

    /// Likewise its [`Row::version`].
    pub fn version(&self, within: Extent) -> Option<Index> {
        Some(Unpacker(self.packed(within)?.body).take_number())
    }

    /// Each once.
    pub fn pages(&self) -> impl Iterator<Item = PagePointer> {
        self.parts().pages.iter().filter_map(unpack_page)
    }

    pub fn page_count(&self) -> usize {
        self.parts().pages.len()
    }

    /// Begins to bring in what says where the rows are, and where this one is likely to be.
    pub fn prefetch(&self, within: Extent) {
        let (length, share) = (self.0.len(), self.0.len() / CHUNK_EXTENTS as usize);
        let head = HEAD_BYTES + CHUNK_EXTENTS as usize * ENTRY_BYTES;
        baton_proto::prefetch(&self.0[..length.min(head + PAGE_BYTES)]);
        let guess = (share * within as usize).max(head).min(length);
        baton_proto::prefetch(&self.0[guess..length.min(guess + 2 * share.min(128))]);
    }

    pub fn set(&mut self, within: Extent, row: &Row, held: &Bits, loose: Loose) {
        let fresh = Fresh::new(row, held, loose);
        *self = self.with(within, Some(fresh.packed()));
    }

    pub fn remove(&mut self, within: Extent) {
        *self = self.with(within, None);
    }

    fn with(&self, within: Extent, row: Option<Packed>) -> Self {
        let mut all = self.all();
        all[within as usize] = row;
        Self::join(&all)
    }

    #[inline]
    fn packed(&self, within: Extent) -> Option<Packed<'_>> {
        let present = Some(self.present()).filter(|it| it >> within & 1 == 1)?;
        Some(self.parts().nth((present & !(u16::MAX << within)).count_ones() as usize))
    }

    fn all(&self) -> [Option<Packed<'_>>; CHUNK_EXTENTS as usize] {
        let (mut all, parts) = ([None; CHUNK_EXTENTS as usize], self.parts());
        ones(self.present())
            .enumerate()
            .for_each(|(nth, within)| all[within] = Some(parts.nth(nth)));
        all
    }

    #[inline]
    fn parts(&self) -> Parts<'_> {
        let mut from = Unpacker(&self.0);
        let (present, [pages]) = (u16::from_le_bytes(from.take()), from.take());
        let entries = from.0.split_off(..present.count_ones() as usize * ENTRY_BYTES);
        let pages = from.0.split_off(..usize::from(pages) * PAGE_BYTES);
        Parts {
            entries: entries.unwrap_or_default().as_chunks().0,
            pages: pages.unwrap_or_default().as_chunks().0,
            bodies: from.0,
        }
    }

    fn join(rows: &[Option<Packed>; CHUNK_EXTENTS as usize]) -> Self {
        const MAX: usize = CHUNK_EXTENTS as usize;
        let present = (0..).zip(rows).map(|(at, it)| u16::from(it.is_some()) << at).sum::<u16>();
        let (mut entries, mut pages) = (
            SmallVec::<[[u8; ENTRY_BYTES]; MAX]>::new(),
            SmallVec::<[[u8; PAGE_BYTES]; MAX]>::new(),
        );
        let mut end = 0;
        for &Packed { shape, page, body } in rows.iter().flatten() {
            let place = page.map_or(0, |page| {
                let is_shared = unpack_page(page).is_some_and(PagePointer::is_shared);
                let known = is_shared.then(|| pages.iter().position(|it| it == page)).flatten();
                pages.extend(known.is_none().then_some(*page));
                known.map_or(pages.len(), |at| at + 1)
            });
            end += body.len();
            let [low, high] = (end as u16).to_le_bytes();
            entries.push([low, high, shape | place as u8]);
        }
        let mut bytes = Vec::with_capacity(HEAD_BYTES + MAX * (ENTRY_BYTES + PAGE_BYTES) + end);
        bytes.extend_from_slice(&present.to_le_bytes());
        bytes.push(pages.len() as u8);
        bytes.extend_from_slice(entries.as_flattened());
        bytes.extend_from_slice(pages.as_flattened());
        rows.iter().flatten().for_each(|it| bytes.extend_from_slice(it.body));
        Self(bytes.into())
    }
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Visitor;
        impl serde::de::Visitor<'_> for Visitor {
            type Value = Rows;

            fn expecting(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
                to.write_str("bytes")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Rows, E> {
                Ok(Rows::from_bytes(bytes))
            }
        }
        from.deserialize_bytes(Visitor)
    }
}

impl<'a> Parts<'a> {
    #[inline]
    fn nth(&self, nth: usize) -> Packed<'a> {
        let end = |nth: usize| {
            self.entries.get(nth).map_or(0, |it| u16::from_le_bytes([it[0], it[1]]).into())
        };
        let shape = self.entries.get(nth).map_or(0, |it| it[2]);
        Packed {
            shape: shape & !PAGE_BITS,
            page: self.pages.get(usize::from(shape & PAGE_BITS).wrapping_sub(1)),
            body: self.bodies.get(end(nth.wrapping_sub(1))..end(nth)).unwrap_or_default(),
        }
    }
}

impl Fresh {
    fn new(row: &Row, held: &Bits, loose: Loose) -> Self {
        let mut body = Vec::with_capacity(192);
        let mut to = Packer(&mut body);
        to.put_number(row.version);
        let mut shape = match () {
            () if is_sparse(row, held, loose) => IS_SPARSE,
            () if row.data & *held == Bits::ALL => IS_FULL,
            () => {
                to.put_blocks(held);
                to.put_blocks(&row.data);
                0
            }
        };
        if shape != IS_SPARSE {
            to.put_homes(&row.homes);
        }
        if !loose.is_empty() && loose.pack(&mut body) {
            shape |= HAS_SHORT_ENTRIES;
        }
        Self { shape, page: row.page.map(pack_page), body }
    }

    fn packed(&self) -> Packed<'_> {
        Packed { shape: self.shape, page: self.page.as_ref(), body: &self.body }
    }
}

/// Whether it has loose blocks, and nothing else. Most rows under daily snapshots are so.
pub fn is_sparse(row: &Row, held: &Bits, loose: Loose) -> bool {
    !loose.is_empty()
        && row.data == *held
        && row.data == loose.blocks()
        && row.homes.iter().all(Option::is_none)
}

fn pack_page(PagePointer { unit, within, sum }: PagePointer) -> [u8; PAGE_BYTES] {
    let mut bytes = [unit.drive.get(); PAGE_BYTES];
    bytes[1..5].copy_from_slice(&{ unit.number }.to_le_bytes());
    bytes[5] = within;
    bytes[6..].copy_from_slice(&sum.to_bytes());
    bytes
}

fn unpack_page(bytes: &[u8; PAGE_BYTES]) -> Option<PagePointer> {
    let mut from = Unpacker(bytes);
    let (unit, [within]) = (from.take_unit()?, from.take());
    Some(PagePointer { unit, within, sum: Sum::from_bytes(from.take()) })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::layout::{Cell, DriveNumber, Unit};

    fn blocks() -> impl Strategy<Value = Bits> {
        let group = prop_oneof![Just(0), Just(u16::MAX), any::<u16>()];
        prop_oneof![prop::array::uniform16(group), any::<[u16; 16]>()].prop_map(|groups| {
            (0..=u8::MAX).filter(|it| groups[usize::from(it / 16)] >> (it % 16) & 1 == 1).collect()
        })
    }

    fn unit() -> impl Strategy<Value = Option<Unit>> {
        let number = prop_oneof![0..3u32, Just(u32::MAX), any::<u32>()];
        let unit = |(drive, number)| Unit { drive: DriveNumber::new(drive).unwrap(), number };
        prop::option::weighted(
            0.9,
            (prop_oneof![30 => 1..3u8, 1 => 1..=u8::MAX], number).prop_map(unit),
        )
    }

    fn row() -> impl Strategy<Value = Row> {
        // Shifted ones lie on either side of what fits in four bytes.
        let shift = |(homes, by): ([Option<Unit>; 16], u32)| {
            homes.map(|home| home.map(|it| Unit { number: it.number >> by, ..it }))
        };
        let homes = (prop::array::uniform16(unit()), 0..10u32).prop_map(shift);
        let parts = (any::<(Index, u8, [u8; 8])>(), unit(), blocks(), homes);
        parts.prop_map(|((version, within, sum), unit, data, homes)| Row {
            version,
            page: unit.map(|unit| PagePointer { unit, within, sum: Sum::from_bytes(sum) }),
            data,
            homes,
        })
    }

    fn loose() -> impl Strategy<Value = LooseList> {
        let run = |(first, unit, within, count): (u8, Option<Unit>, u8, u8)| {
            let cell = move |nth| unit.map(|unit| Cell { unit, within: (within + nth) % 16 });
            (0..count).map(move |nth| (first.wrapping_add(nth), cell(nth)))
        };
        let runs = (any::<u8>(), unit(), 0..16u8, prop_oneof![Just(1), 1..40u8]);
        prop::collection::vec(runs, 0..4).prop_map(move |it| it.into_iter().flat_map(run).collect())
    }

    /// Of each shape. Some have the same page.
    fn any_row() -> impl Strategy<Value = (Row, Bits, LooseList)> {
        (row(), blocks(), loose(), 0..3, any::<bool>()).prop_map(
            |(row, held, loose, shape, shares)| {
                let row = if shares { Row { page: Some(page(1).shared()), ..row } } else { row };
                let data = loose.as_ref().blocks();
                match shape {
                    0 => (Row { data, homes: Default::default(), ..row }, data, loose),
                    1 => (Row { data: Bits::ALL, ..row }, Bits::ALL, loose),
                    _ => (row, held, loose),
                }
            },
        )
    }

    fn page(number: u32) -> PagePointer {
        PagePointer { unit: Unit { drive: DriveNumber::MIN, number }, within: 0, sum: Sum::NONE }
    }

    proptest! {
        #[test]
        fn rows_come_back_as_they_were_set(
            steps in prop::collection::vec((0..CHUNK_EXTENTS, prop::option::of(any_row().boxed())), 0..24),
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
                for (within, expected) in (0..).zip(&model) {
                    let found = rows.get(within);
                    prop_assert_eq!(&found.map(|it| (it.0, it.1, it.2.to_list())), expected);
                    prop_assert_eq!(rows.held(within), found.map(|it| it.1));
                    let Some(((.., loose), (.., list))) = found.zip(expected.as_ref()) else { continue };
                    let cell = |block| list.as_ref().iter().find(|it| it.0 == block).map(|it| it.1);
                    prop_assert!((0..=u8::MAX).all(|block| loose.get(block) == cell(block)));
                }
            }
        }

        #[test]
        fn any_bytes_can_be_read_and_changed(bytes in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..200)) {
            let mut rows = Rows::from_bytes(&bytes);
            for within in 0..CHUNK_EXTENTS {
                if let Some((row, held, loose)) = rows.get(within).map(|it| (it.0, it.1, it.2.to_list())) {
                    rows.set(within, &row, &held, loose.as_ref());
                }
            }
        }
    }

    #[test]
    fn a_row_takes_room_only_for_what_it_holds() {
        let unit = |number| Unit { drive: DriveNumber::MIN, number };
        let bytes_each = |row: &dyn Fn(Extent) -> (Row, LooseList)| {
            let rows = Rows::from_fn(|at| Some(row(at)).map(|(row, loose)| (row, row.data, loose)));
            rows.bytes().len() / CHUNK_EXTENTS as usize
        };
        let full = |step: usize, at| {
            let homes = std::array::from_fn(|at| Some(unit((at * step) as u32)));
            (
                Row { version: 1 << 27, page: Some(page(at)), data: Bits::ALL, homes },
                LooseList::default(),
            )
        };
        let sparse = |step: u8| {
            let cell = |nth| Some(Cell { unit: unit(0), within: nth });
            let loose = LooseList::from_iter((0..3).map(|nth| (nth * step, cell(nth))));
            let (page, data) = (Some(page(0).shared()), loose.as_ref().blocks());
            (Row { version: 1 << 27, page, data, homes: Default::default() }, loose)
        };
        assert_eq!([1, 2].map(|step| bytes_each(&|at| full(step, at))), [30, 90]);
        assert_eq!([1, 2].map(|step| bytes_each(&|_| sparse(step))), [15, 26]);
    }
}
