//! A page: the version and checksum of each block of one row, in one block of the drive.
//!
//! From version 21, rows that hold few blocks *share* a page, which lists those blocks alone. They are always
//! rows of one [chunk](super::chunk), so the page is free once no row of that points to it.

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Extent, Index};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::rows::CHUNK_EXTENTS;
use crate::layout::{Cell, Location, Unit};
use crate::sums::{Sum, SumKey};

const SLOT_BYTES: usize = 16;
/// In a shared page: a row's place in its chunk, counted from 1, a block, and its slot. They are in order.
type Entry = [u8; 2 + SLOT_BYTES];
pub const SHARED_PAGE_SLOTS: usize = BLOCK_BYTES / size_of::<Entry>();
const IS_SHARED: u8 = 0x10;

/// Where a page is, and its checksum. The index vouches for the page, and the page for the blocks.
/// So a write that was lost or misdirected is caught like any other damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(C, packed)]
pub struct PagePointer {
    pub unit: Unit,
    /// Its place in the unit, and above that whether it is shared.
    pub within: u8,
    pub sum: Sum,
}

impl PagePointer {
    pub fn cell(self) -> Cell {
        Cell { unit: self.unit, within: self.within & !IS_SHARED }
    }

    pub fn shared(self) -> Self {
        Self { within: self.within | IS_SHARED, ..self }
    }

    pub fn is_shared(self) -> bool {
        self.within & IS_SHARED != 0
    }

    pub fn location(self) -> Location {
        self.cell().location()
    }
}

/// As it is on the drive.
#[derive(Clone)]
pub struct StoredPage(Bytes);

/// What that says of one row.
#[derive(Clone)]
pub enum Page {
    Own(Bytes),
    /// The row's entries.
    Shared(Bytes),
}

impl StoredPage {
    pub fn own(slots: impl Iterator<Item = (Index, Sum)>) -> Self {
        let mut bytes = vec![0; BLOCK_BYTES];
        bytes.chunks_mut(SLOT_BYTES).zip(slots).for_each(|(to, slot)| put_slot(to, slot));
        Self(bytes.into())
    }

    /// The blocks are in order, each with its extent.
    pub fn shared(slots: impl Iterator<Item = (Extent, u8, (Index, Sum))>) -> Self {
        let mut bytes = vec![0; BLOCK_BYTES];
        let mut entries = bytes.chunks_exact_mut(size_of::<Entry>());
        for (extent, block, slot) in slots {
            let entry = entries.next().expect("they fit in a page");
            (entry[0], entry[1]) = (member(extent), block);
            put_slot(&mut entry[2..], slot);
        }
        Self(bytes.into())
    }

    /// `None` unless it is the page pointed to. It is copied, since a read's buffer is larger.
    pub fn verify(key: SumKey, pointer: PagePointer, bytes: &[u8]) -> Option<Self> {
        key.matches(bytes, pointer.sum).then(|| Self(Bytes::copy_from_slice(bytes)))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// For this extent's row, which points to it so.
    pub fn open(&self, pointer: PagePointer, extent: Extent) -> Page {
        if !pointer.is_shared() {
            return Page::Own(self.0.clone());
        }
        let entries: &[Entry] = self.0.as_chunks().0;
        let before = |member| entries.partition_point(|it| (1..member).contains(&it[0]));
        let own = &entries[before(member(extent))..before(member(extent) + 1)];
        Page::Shared(self.0.slice_ref(own.as_flattened()))
    }
}

impl Page {
    /// The block's version and checksum.
    pub fn slot(&self, block: u8) -> (Index, Sum) {
        let slot = match self {
            Self::Own(bytes) => &bytes[usize::from(block) * SLOT_BYTES..],
            Self::Shared(bytes) => {
                let entries: &[Entry] = bytes.as_chunks().0;
                let Some(entry) = entries.iter().find(|it| it[1] == block) else {
                    return (0, Sum::NONE);
                };
                &entry[2..]
            }
        };
        let (version, rest) = slot.split_first_chunk().expect("a slot has a version");
        (Index::from_le_bytes(*version), Sum::from_bytes(*rest.first_chunk().expect("and a sum")))
    }
}

fn put_slot(to: &mut [u8], (version, sum): (Index, Sum)) {
    to[..8].copy_from_slice(&version.to_le_bytes());
    to[8..].copy_from_slice(&sum.to_bytes());
}

fn member(extent: Extent) -> u8 {
    (extent % CHUNK_EXTENTS) as u8 + 1
}
