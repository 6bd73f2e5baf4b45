//! The log's unit: one header block that holds records, and then their payloads.
//!
//! Records are a stream of bytes, and a long one runs on through several frames. One that has a
//! payload or direct writes lies whole in its frame. The header's size is fixed, so that a
//! payload's address is known at once: an entry may be applied before this replica has flushed it.

use baton_proto::Position;
use baton_proto::limits::BLOCK_BYTES;
use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::drive::{Aligned, Buffer};
use crate::layout::{Address, Slab, UNIT_BYTES, Unit, blocks, bytes, seal};
use crate::sums::{BlockSum, SumKey};

/// What a header block has left after its checksum and the largest [`Header`] with no unit.
pub const RECORD_BYTES_MAX: usize = BLOCK_BYTES - 96;
/// What each unit adds to a header.
const UNIT_ENTRY_BYTES: usize = 11;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub stamp: Stamp,
    pub address: Address,
    /// Where the log goes on after this segment.
    pub next: Slab,
    /// Its bytes begin with a new record.
    pub is_aligned: bool,
    /// The rest of the segment is skipped.
    pub ends_segment: bool,
    pub record_bytes: u16,
    /// In a frame without records, these are skipped: they were not written, and are not checked.
    pub payload_blocks: u32,
    /// See [`contents_sum`].
    pub payload_sum: u32,
    /// The units that were written directly, along with this frame, and their checksums.
    pub units: Vec<(Unit, u32)>,
}

/// The sum of a frame's payload, and of all that may lie beyond its header's first sector. A torn
/// write can leave a tenant's old bytes in either, and the header's own CRC can be aimed at.
///
/// `known` has the sums of the payload's blocks, unless they have yet to be made.
pub fn contents_sum(
    key: SumKey,
    payload: &[u8],
    known: &[BlockSum],
    units: &[(Unit, u32)],
    records: &[u8],
) -> u32 {
    let units =
        &postcard::to_extend(units, SmallVec::<[u8; 64]>::new()).expect("they are plain data");
    if key.is_v18() {
        key.sum_parts(&[payload, units, records])
    } else if known.len() * BLOCK_BYTES == payload.len() {
        key.sum_parts(&[known.as_flattened(), units, records])
    } else {
        let sums = Vec::from_iter(key.block_sums(payload));
        key.sum_parts(&[sums.as_flattened(), units, records])
    }
}

/// The same for a unit that is written directly.
pub fn unit_sum(key: SumKey, data: &[u8], known: &[BlockSum]) -> u32 {
    match known {
        _ if key.is_v18() => key.sum(data),
        [] => key.sum(Vec::from_iter(key.block_sums(data)).as_flattened()),
        known => key.sum(known.as_flattened()),
    }
}

/// What all the headers of a commit have in common.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// A secret of the store's, so that no tenant's data can pass for a header.
    pub salt: u64,
    pub run: u64,
    /// Every frame up to this one was whole and durable before this commit began. That is how
    /// replay tells damage from a torn write.
    pub attested: Position,
}

/// Goes before each record.
#[derive(Serialize, Deserialize)]
pub struct Prefix {
    pub bytes: usize,
    pub payload_blocks: u64,
}

/// A whole unit of a volume's data, which goes straight to its home.
#[derive(Clone)]
pub struct DirectWrite {
    pub unit: Unit,
    /// Its place in its volume.
    pub first_block: u32,
    /// See [`unit_sum`].
    pub sum: u32,
    /// Its data, and then whatever followed that in the same payload.
    onward: Bytes,
}

impl DirectWrite {
    /// Of the unit's worth of data that `onward` starts with.
    pub fn new(unit: Unit, first_block: u32, sum: u32, onward: Bytes) -> Self {
        assert!(onward.len() >= UNIT_BYTES, "a direct write fills its unit");
        Self { unit, first_block, sum, onward }
    }

    pub fn data(&self) -> Bytes {
        self.onward.slice(..UNIT_BYTES)
    }

    /// The data of them all. It is not copied if it lies in one piece of aligned memory, as a
    /// payload from the network does.
    pub fn join(run: &[Self]) -> Aligned {
        let (onward, length) = (&run[0].onward, run.len() * UNIT_BYTES);
        let starts = onward.chunks_exact(UNIT_BYTES).take(run.len()).map(<[u8]>::as_ptr);
        let is_one_piece = starts.eq(run.iter().map(|write| write.onward.as_ptr()));
        is_one_piece.then(|| Aligned::new(onward.slice(..length))).flatten().unwrap_or_else(|| {
            let mut buffer = Buffer::with_capacity(length);
            run.iter().for_each(|write| buffer.extend(&write.data()));
            buffer.into()
        })
    }
}

/// A frame that is not yet durable.
pub struct Frame {
    pub address: Address,
    pub is_aligned: bool,
    pub ends_segment: bool,
    /// These hold a few small writes without an allocation.
    pub records: SmallVec<[u8; 256]>,
    pub payloads: SmallVec<[Bytes; 4]>,
    pub payload_blocks: u64,
    /// Of those blocks that came with theirs.
    pub sums: SmallVec<[BlockSum; 16]>,
    /// Blocks after it that are left as they are. It then holds nothing.
    pub skipped_blocks: u64,
    /// See [`Header::units`].
    pub direct: Vec<(Unit, u32)>,
}

impl Frame {
    pub fn new(address: Address, is_aligned: bool) -> Self {
        let (ends_segment, records, payloads, payload_blocks, direct) = Default::default();
        Self {
            address,
            is_aligned,
            ends_segment,
            records,
            payloads,
            payload_blocks,
            sums: SmallVec::new(),
            skipped_blocks: 0,
            direct,
        }
    }

    /// Of what is written.
    pub fn end(&self) -> Address {
        self.address + 1 + self.payload_blocks
    }

    /// How many more bytes of records would fit beside this many more units.
    pub fn room(&self, units: usize) -> usize {
        RECORD_BYTES_MAX
            .saturating_sub(self.records.len() + (self.direct.len() + units) * UNIT_ENTRY_BYTES)
    }

    pub fn block(&self, address: Address) -> Option<Bytes> {
        let mut offset = bytes(address.checked_sub(self.address + 1)?) as usize;
        for payload in &self.payloads {
            if offset < payload.len() {
                return Some(payload.slice(offset..offset + BLOCK_BYTES));
            }
            offset -= payload.len();
        }
        None
    }

    pub fn attach(&mut self, payload: Bytes) {
        self.payload_blocks += blocks(payload.len() as u64);
        self.payloads.push(payload);
    }

    pub fn write_to(&self, buffer: &mut BytesMut, key: SumKey, stamp: Stamp, next: Slab) {
        let start = buffer.len();
        buffer.resize(start + BLOCK_BYTES, 0);
        self.payloads.iter().for_each(|payload| buffer.extend_from_slice(payload));
        let (block, payload) = buffer[start..].split_at_mut(BLOCK_BYTES);
        let units = self.direct.clone();
        let header = Header {
            stamp,
            address: self.address,
            next,
            is_aligned: self.is_aligned,
            ends_segment: self.ends_segment,
            record_bytes: self.records.len() as u16,
            payload_blocks: (self.payload_blocks + self.skipped_blocks) as u32,
            payload_sum: contents_sum(key, payload, &self.sums, &units, &self.records),
            units,
        };
        seal(block, &header, &self.records);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn direct_writes_are_copied_unless_they_are_one_aligned_piece() {
        let mut buffer = Buffer::zeroed(4 * UNIT_BYTES);
        buffer.iter_mut().enumerate().for_each(|(at, byte)| *byte = (at % 251) as u8);
        let payload = Bytes::from(buffer);
        let unit = Unit { drive: 1.try_into().unwrap(), number: 0 };
        let is_copied = |starts: &[usize]| {
            let write = |&start| DirectWrite::new(unit, 0, 0, payload.slice(start..));
            let run: Vec<_> = starts.iter().map(write).collect();
            let joined = DirectWrite::join(&run);
            assert!(*joined == run.iter().map(DirectWrite::data).collect::<Vec<_>>().concat());
            !payload.as_ptr_range().contains(&joined.as_ptr())
        };
        assert!(!is_copied(&[BLOCK_BYTES, BLOCK_BYTES + UNIT_BYTES]));
        assert!(is_copied(&[1, 1 + UNIT_BYTES]));
        assert!(is_copied(&[0, 2 * UNIT_BYTES]));
        assert!(is_copied(&[3 * UNIT_BYTES, 0]));
    }
}
