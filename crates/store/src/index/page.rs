//! A page: the version and checksum of each block of one extent, in one block of the drive.

use baton_proto::Index;
use baton_proto::limits::BLOCK_BYTES;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::layout::{Cell, Location, Unit};
use crate::sums::{Sum, SumKey};

const SLOT_BYTES: usize = 16;

/// Where a page is, and its checksum. The index vouches for the page, and the page for the blocks.
/// So a write that was lost or misdirected is caught like any other damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(C, packed)]
pub struct PagePointer {
    pub unit: Unit,
    pub within: u8,
    pub sum: Sum,
}

impl PagePointer {
    pub fn cell(self) -> Cell {
        Cell { unit: self.unit, within: self.within }
    }

    pub fn location(self) -> Location {
        self.cell().location()
    }
}

#[derive(Clone)]
pub struct Page(Bytes);

impl Page {
    pub fn new(slots: impl Iterator<Item = (Index, Sum)>) -> Self {
        let mut bytes = vec![0; BLOCK_BYTES];
        for (slot, (version, sum)) in bytes.chunks_mut(SLOT_BYTES).zip(slots) {
            slot[..8].copy_from_slice(&version.to_le_bytes());
            slot[8..].copy_from_slice(&sum.to_bytes());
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

    /// The block's version and checksum.
    pub fn slot(&self, block: u8) -> (Index, Sum) {
        let slot = &self.0[usize::from(block) * SLOT_BYTES..];
        let (version, rest) = slot.split_first_chunk().expect("a page has a slot for each block");
        (Index::from_le_bytes(*version), Sum::from_bytes(*rest.first_chunk().expect("likewise")))
    }
}
