//! What the map knows of one block, and the page that holds an extent's worth of that.

use baton_proto::Index;
use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::layout::{Location, Pointer};

const SLOT_BYTES: usize = BLOCK_BYTES / EXTENT_BLOCKS as usize;

// A slot on a page is 56 bits of version, 40 of location, and 32 of checksum.
const LOCATION_SHIFT: u32 = 32;
const VERSION_SHIFT: u32 = 72;
const LOCATION_MASK: u64 = (1 << (VERSION_SHIFT - LOCATION_SHIFT)) - 1;

// No data lies in segment 0, which frees its locations to mean other things. The rest of them are
// kept for such things as "see the parent snapshot".
const ZEROS: Location = 0;
const DAMAGED: Location = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// The index of the entry that wrote the block. 0 if none has.
    pub version: Index,
    pub place: Place,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    Zeros,
    Damaged,
    Data(Pointer),
}

impl Slot {
    pub fn zeros(version: Index) -> Self {
        Self { version, place: Place::Zeros }
    }

    pub fn damaged(version: Index) -> Self {
        Self { version, place: Place::Damaged }
    }

    pub fn data(version: Index, location: Location, sum: u32) -> Self {
        Self { version, place: Place::Data(Pointer { location, sum }) }
    }

    pub fn pointer(self) -> Option<Pointer> {
        match self.place {
            Place::Data(pointer) => Some(pointer),
            Place::Zeros | Place::Damaged => None,
        }
    }

    pub fn pointer_mut(&mut self) -> Option<&mut Pointer> {
        match &mut self.place {
            Place::Data(pointer) => Some(pointer),
            Place::Zeros | Place::Damaged => None,
        }
    }

    fn pack(self) -> [u8; SLOT_BYTES] {
        let (location, sum) = match self.place {
            Place::Zeros => (ZEROS, 0),
            Place::Damaged => (DAMAGED, 0),
            Place::Data(Pointer { location, sum }) => (location, sum),
        };
        let version = u128::from(self.version) << VERSION_SHIFT;
        (version | u128::from(location) << LOCATION_SHIFT | u128::from(sum)).to_le_bytes()
    }

    fn unpack(packed: [u8; SLOT_BYTES]) -> Self {
        let bits = u128::from_le_bytes(packed);
        let version = (bits >> VERSION_SHIFT) as Index;
        match (bits >> LOCATION_SHIFT) as Location & LOCATION_MASK {
            ZEROS => Self::zeros(version),
            DAMAGED => Self::damaged(version),
            location => Self::data(version, location, bits as u32),
        }
    }
}

/// An extent's slots, as they lie on the disk. A page never changes; it is replaced.
#[derive(Clone)]
pub struct Page(pub Bytes);

impl Page {
    pub fn new(slots: impl Iterator<Item = Slot>) -> Self {
        let packed: Vec<_> = slots.map(Slot::pack).collect();
        Self(packed.into_flattened().into())
    }

    pub fn slot(&self, block: u8) -> Slot {
        Slot::unpack(self.0.as_chunks().0[usize::from(block)])
    }
}
