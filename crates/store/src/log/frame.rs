//! The log's unit: one header block that holds records, and then their payloads.
//!
//! Records are a stream of bytes, and a long one runs on through several frames. One that has a
//! payload or direct writes lies whole in its frame. The header's size is fixed, so that a
//! payload's address is known at once: an entry may be applied before this replica has flushed it.
//!
//! ```text
//!  CRC │ Header │ records │ upper halves of the header's sums │ sum of all that but the CRC
//!                         └──────────────────── since version 21 ─────────────────────────┘
//! ```

use baton_proto::Position;
use baton_proto::limits::{BLOCK_BYTES, IO_BLOCKS_MAX};
use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::drive::{Aligned, Buffer};
use crate::layout::{Address, SUM_BYTES, Slab, UNIT_BYTES, Unit, blocks, bytes, seal_with, unseal};
use crate::sums::{Sum, SumKey};

/// What a header block has left after its checksums and the largest [`Header`] with no unit.
pub const RECORD_BYTES_MAX: usize = BLOCK_BYTES - 96;
/// What each unit adds to a header block.
const UNIT_ENTRY_BYTES: usize = 15;
/// Set in the stored run of a frame whose sums are long. That lies in the first sector, beside the salt,
/// so a frame that has lost its later sectors can't pass for one of an older version.
const LONG_SUMS_FLAG: u64 = 1 << 63;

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
    /// The lower half of its [`contents_sum`].
    pub payload_sum: u32,
    /// The units that were written directly, along with this frame, and the lower halves of their sums.
    pub units: Vec<(Unit, u32)>,
}

/// What a sound header block says.
pub struct StoredFrame {
    pub header: Header,
    pub records: Vec<u8>,
    payload_sum: Sum,
    /// See [`Header::units`].
    pub units: Vec<(Unit, Sum)>,
}

impl StoredFrame {
    /// `None` unless the block passes its checksums.
    pub fn parse(key: SumKey, block: &[u8]) -> Option<Self> {
        let (mut header, mut rest) = unseal::<Header>(block)?;
        let records = rest.split_off(..usize::from(header.record_bytes))?.to_vec();
        let mut uppers: &[[u8; 4]] = &[];
        if header.stamp.run & LONG_SUMS_FLAG != 0 {
            header.stamp.run &= !LONG_SUMS_FLAG;
            (uppers, _) =
                rest.split_off(..size_of::<u32>() * (1 + header.units.len()))?.as_chunks();
            let (seal, sealed) = (Sum::from_bytes(*rest.first_chunk()?), block.len() - rest.len());
            (seal.is_long() && key.matches(&block[SUM_BYTES..sealed], seal)).then_some(())?;
        }
        let mut uppers = uppers.iter().copied().map(u32::from_le_bytes);
        let mut join = |lower| Sum::from_halves(lower, uppers.next().unwrap_or(0));
        let payload_sum = join(header.payload_sum);
        let units = header.units.iter().map(|&(unit, lower)| (unit, join(lower))).collect();
        Some(Self { header, records, payload_sum, units })
    }

    pub fn has_payload(&self, key: SumKey, payload: &[u8]) -> bool {
        let sum = |key| contents_sum(key, payload, &[], &self.header.units, &self.records);
        key.reproduces(self.payload_sum, sum)
    }
}

/// The sum of a frame's payload, and of all that may lie beyond its header's first sector. A torn
/// write can leave a tenant's old bytes in either, and the header's own CRC can be aimed at.
///
/// `known` has the sums of the payload's blocks, unless they have yet to be made.
fn contents_sum(
    key: SumKey,
    payload: &[u8],
    known: &[Sum],
    units: &[(Unit, u32)],
    records: &[u8],
) -> Sum {
    let units =
        &postcard::to_extend(units, SmallVec::<[u8; 64]>::new()).expect("they are plain data");
    match key.is_v18() {
        true => key.sum_parts(&[payload, units, records]),
        false => key.sum_parts(&[&key.digest(payload, known), units, records]),
    }
}

/// The same for a unit that is written directly.
pub fn unit_sum(key: SumKey, data: &[u8], known: &[Sum]) -> Sum {
    if key.is_v18() { key.sum(data) } else { key.sum(&key.digest(data, known)) }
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
    pub sum: Sum,
    /// Its data, and then whatever followed that in the same payload.
    onward: Bytes,
}

impl DirectWrite {
    /// Of the unit's worth of data that `onward` starts with.
    pub fn new(unit: Unit, first_block: u32, sum: Sum, onward: Bytes) -> Self {
        assert!(onward.len() >= UNIT_BYTES, "a direct write fills its unit");
        Self { unit, first_block, sum, onward }
    }

    pub fn data(&self) -> Bytes {
        self.onward.slice(..UNIT_BYTES)
    }

    /// Whether one operation should write both. It is not worth a copy of a long payload, which is
    /// a tenth of what a stream costs a node (journal/large-requests.md).
    pub fn is_worth_joining_to(&self, earlier: &Self) -> bool {
        self.onward.len() < IO_BLOCKS_MAX as usize * BLOCK_BYTES
            || self.onward.as_ptr() == earlier.onward[UNIT_BYTES..].as_ptr()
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
    pub sums: SmallVec<[Sum; 16]>,
    /// Blocks after it that are left as they are. It then holds nothing.
    pub skipped_blocks: u64,
    /// See [`Header::units`].
    pub direct: Vec<(Unit, Sum)>,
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
        let units = Vec::from_iter(self.direct.iter().map(|(unit, sum)| (*unit, sum.lower())));
        let payload_sum = contents_sum(key, payload, &self.sums, &units, &self.records);
        let run = if key.is_long() { stamp.run | LONG_SUMS_FLAG } else { stamp.run };
        let header = Header {
            stamp: Stamp { run, ..stamp },
            address: self.address,
            next,
            is_aligned: self.is_aligned,
            ends_segment: self.ends_segment,
            record_bytes: self.records.len() as u16,
            payload_blocks: (self.payload_blocks + self.skipped_blocks) as u32,
            payload_sum: payload_sum.lower(),
            units,
        };
        seal_with(block, |body| {
            let mut end = postcard::to_slice(&header, body).expect("a header fits").len();
            let mut put = |bytes: &[u8]| {
                body[end..][..bytes.len()].copy_from_slice(bytes);
                end += bytes.len();
            };
            put(&self.records);
            if key.is_long() {
                let sums = [payload_sum].into_iter().chain(self.direct.iter().map(|it| it.1));
                sums.for_each(|sum| put(&sum.upper().to_le_bytes()));
                let (sealed, rest) = body.split_at_mut(end);
                *rest.first_chunk_mut().expect("its sum fits") = key.sum(sealed).to_bytes();
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_payload_is_not_copied_in_order_to_join_another() {
        let unit = Unit { drive: 1.try_into().unwrap(), number: 0 };
        let write = |onward| DirectWrite::new(unit, 0, Sum::NONE, onward);
        let [short, long] = [1, 8].map(|units| Bytes::from(vec![0; units * UNIT_BYTES]));
        let [rest, short, long] = [long.slice(UNIT_BYTES..), short, long].map(write);
        assert!(short.is_worth_joining_to(&long) && rest.is_worth_joining_to(&long));
        assert!(!long.is_worth_joining_to(&short));
    }

    #[test]
    fn direct_writes_are_copied_unless_they_are_one_aligned_piece() {
        let mut buffer = Buffer::zeroed(4 * UNIT_BYTES);
        buffer.iter_mut().enumerate().for_each(|(at, byte)| *byte = (at % 251) as u8);
        let payload = Bytes::from(buffer);
        let unit = Unit { drive: 1.try_into().unwrap(), number: 0 };
        let is_copied = |starts: &[usize]| {
            let write = |&start| DirectWrite::new(unit, 0, Sum::NONE, payload.slice(start..));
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
