//! Addresses on the disk, and the blocks that describe it.

use baton_proto::limits::{BLOCK_BYTES, IO_BLOCKS_MAX};
use baton_proto::{Extent, Position, VolumeId, checksum};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The number of a 4 KiB block of the disk.
pub type Location = u64;

/// The number of a segment: the unit in which space is taken, cleaned and given back. Segment 0
/// holds the superblock and nothing else.
pub type Segment = u32;

/// The extent on whose behalf a block was written.
pub type ExtentKey = (VolumeId, Extent);

pub const fn bytes(blocks: u64) -> u64 {
    blocks * BLOCK_BYTES as u64
}

pub const fn blocks(bytes: u64) -> u64 {
    bytes / BLOCK_BYTES as u64
}

/// Where something lies, and its checksum. Whatever points to a block also vouches for it, so a
/// lost or misdirected write is caught like any other damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pointer {
    pub location: Location,
    pub sum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    pub segment_blocks: u64,
}

impl Geometry {
    pub const SEGMENT_BYTES_MIN: u64 = bytes(2 * IO_BLOCKS_MAX);
    pub const SEGMENT_BYTES_MAX: u64 = 16 << 20;

    pub fn at_most(segment_bytes: u64) -> Self {
        let within = segment_bytes.clamp(Self::SEGMENT_BYTES_MIN, Self::SEGMENT_BYTES_MAX);
        Self { segment_blocks: blocks(1 << within.ilog2()) }
    }

    pub fn start(self, segment: Segment) -> Location {
        u64::from(segment) * self.segment_blocks
    }

    pub fn end(self, segment: Segment) -> Location {
        self.start(segment) + self.segment_blocks
    }

    pub fn segment(self, location: Location) -> Segment {
        (location >> self.segment_blocks.trailing_zeros()) as Segment
    }
}

/// The root of the store. There are two copies, written one after the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    pub format: Format,
    /// Rises with each write, to tell the newer copy.
    pub revision: u64,
    pub geometry: Geometry,
    /// A secret in every frame's header, so that no tenant's data can pass for one.
    pub salt: u64,
    /// Counts the times that the store was opened.
    pub run: u64,
    /// The end of the journal as this run found it. What earlier runs left beyond it is void.
    pub inherited: Position,
    pub checkpoint: Checkpoint,
    /// Of use if the checkpoint proves damaged, unless its segments have been reused by then.
    pub previous: Checkpoint,
    /// This run found the journal cut short. Opening voids the evidence, so it is kept here, for
    /// the case that the run ends before it has made a change.
    pub cut_short: bool,
}

impl Superblock {
    /// Apart, so that one bad patch of the device is unlikely to take both.
    pub const COPIES: [Location; 2] = [0, IO_BLOCKS_MAX];
}

/// The start of the superblock, in every version to come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format {
    pub magic: [u8; 8],
    pub version: u32,
}

impl Format {
    pub const CURRENT: Self = Self { magic: *b"BatonLog", version: 3 };
}

/// A stretch of the journal that holds an image of everything. Replay starts here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub segment: Segment,
    /// Of that segment's first frame.
    pub first: Position,
    /// The tables are whole once replay has come this far.
    pub last: Position,
}

const SUM_BYTES: usize = size_of::<u32>();

/// Fills a zeroed block with its own checksum, `value` and `tail`.
pub fn seal(block: &mut [u8], value: &impl Serialize, tail: &[u8]) {
    let (sum, body) = block.split_at_mut(SUM_BYTES);
    let taken = postcard::to_slice(value, body).expect("a header fits in a block").len();
    body[taken..][..tail.len()].copy_from_slice(tail);
    sum.copy_from_slice(&checksum(body).to_le_bytes());
}

/// The value in a sealed block, and all that follows it.
pub fn unseal<T: DeserializeOwned>(block: &[u8]) -> Option<(T, &[u8])> {
    let (sum, body) = block.split_first_chunk::<SUM_BYTES>()?;
    if u32::from_le_bytes(*sum) != checksum(body) {
        return None;
    }
    postcard::take_from_bytes(body).ok()
}
