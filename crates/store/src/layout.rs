//! Addresses on the drives, and the fixed blocks at the start of each.
//!
//! A drive is divided into slabs. A slab holds either one segment of a shard's log, or units. A
//! unit holds either sixteen neighbouring blocks of a volume, or sixteen cells: for pages, or for loose blocks.

use std::num::NonZeroU8;

use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS, IO_BLOCKS_MAX};
use baton_proto::{Extent, VolumeId, checksum};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const UNIT_BLOCKS: u64 = 16;
pub const UNIT_BYTES: usize = UNIT_BLOCKS as usize * BLOCK_BYTES;
pub const EXTENT_UNITS: usize = (EXTENT_BLOCKS / UNIT_BLOCKS) as usize;
/// A drive writes this much whole or not at all.
pub const SECTOR_BYTES: usize = 512;
/// Of the CRC with which [sealed](seal) bytes begin.
pub const SUM_BYTES: usize = size_of::<u32>();

/// The number of a block in a shard's log. It only grows.
pub type Address = u64;
/// The addresses from here on are the cold log's. The log itself would take 4 EiB to get this far.
pub const COLD_START: Address = 1 << 50;

/// A part of a volume's map, numbered in the order begun. Each snapshot begins one.
pub type Layer = u32;
pub const BOTTOM: Layer = 0;

/// One extent of one layer. They are ordered by layer first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowId(pub u64);

impl RowId {
    pub fn new(layer: Layer, extent: Extent) -> Self {
        Self(u64::from(layer) << Extent::BITS | u64::from(extent))
    }

    pub fn layer(self) -> Layer {
        (self.0 >> Extent::BITS) as Layer
    }

    pub fn extent(self) -> Extent {
        self.0 as Extent
    }

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

pub type ExtentKey = (VolumeId, RowId);

/// A drive's short name in the pool. A later drive may reuse it.
pub type DriveNumber = NonZeroU8;

/// Drawn at random when a drive is labelled, so an emptied drive is another drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DriveId(pub u64);

/// One block of one drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location {
    pub drive: DriveNumber,
    pub block: u64,
}

impl Location {
    pub fn plus(self, blocks: u64) -> Self {
        Self { block: self.block + blocks, ..self }
    }
}

/// It is packed, since the index holds one for every 64 KiB of data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(C, packed)]
pub struct Unit {
    pub drive: DriveNumber,
    pub number: u32,
}

impl Unit {
    pub fn start(self) -> Location {
        Location { drive: self.drive, block: u64::from(self.number) * UNIT_BLOCKS }
    }
}

/// One block of a unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cell {
    pub unit: Unit,
    pub within: u8,
}

impl Cell {
    /// That of an extent's block, in its unit's home.
    pub fn in_home(unit: Unit, block: u8) -> Self {
        Self { unit, within: block % UNIT_BLOCKS as u8 }
    }

    pub fn location(self) -> Location {
        self.unit.start().plus(self.within.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slab {
    pub drive: DriveNumber,
    /// Recovery follows the log before it has an index to tell which drive had that number.
    pub drive_id: DriveId,
    pub number: u32,
}

impl Slab {
    /// The same place on a drive that no pool has, for a slab that is no longer ours.
    pub fn into_lost(self) -> Self {
        Self { drive_id: DriveId(self.drive_id.0.wrapping_add(1)), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    pub slab_blocks: u64,
}

impl Geometry {
    /// Room for the longest write and its header.
    pub const SLAB_BYTES_MIN: u64 = bytes(2 * IO_BLOCKS_MAX);
    /// So that a slab has at most 256 units.
    pub const SLAB_BYTES_MAX: u64 = bytes(256 * UNIT_BLOCKS);

    pub fn at_most(slab_bytes: u64) -> Self {
        let within = slab_bytes.clamp(Self::SLAB_BYTES_MIN, Self::SLAB_BYTES_MAX);
        Self { slab_blocks: blocks(1 << within.ilog2()) }
    }

    pub fn slab_bytes(self) -> u64 {
        bytes(self.slab_blocks)
    }

    pub fn slab_units(self) -> u64 {
        self.slab_blocks / UNIT_BLOCKS
    }

    pub fn start(self, slab: Slab) -> Location {
        Location { drive: slab.drive, block: u64::from(slab.number) * self.slab_blocks }
    }

    /// The number of the unit's slab, and its place in it.
    pub fn split(self, unit: u32) -> (u32, u8) {
        let units = self.slab_units() as u32;
        (unit >> units.ilog2(), (unit & (units - 1)) as u8)
    }

    /// The number of the log's segment that holds `address`.
    pub fn segment(self, address: Address) -> u64 {
        address / self.slab_blocks
    }

    pub fn is_cold(self, segment: u64) -> bool {
        segment >= self.segment(COLD_START)
    }

    pub fn addresses(self, segment: u64) -> std::ops::Range<Address> {
        segment * self.slab_blocks..(segment + 1) * self.slab_blocks
    }
}

/// What each shard's root begins with. Of two copies, the greater is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RootHead {
    /// Counts the times that the store was opened.
    pub run: u64,
    /// Rises with each write. It comes second, since a drive that a later run lacked may have a higher one.
    pub revision: u64,
    /// False once the shard has been dropped.
    pub is_in_use: bool,
}

/// The blocks at the start of each drive. Each uses one sector, so that none is ever torn. The two
/// copies lie apart, so that one bad patch of the drive is unlikely to take both.
pub mod header {
    /// The blocks of one kind lie in a row, with one for each shard.
    const ROW: u64 = 256;
    const SECOND_COPY: u64 = 1 + 2 * ROW;
    const SPARES: u64 = SECOND_COPY + 1 + ROW;
    pub const BLOCKS: u64 = 4 * ROW;
    /// The last row is the shortest.
    pub const SHARDS_MAX: u64 = BLOCKS - SPARES;
    pub const LABELS: [u64; 2] = [0, SECOND_COPY];
    /// No store uses it, and it lies just before a label.
    pub const TRIAL: u64 = SECOND_COPY - 1;
    const _: () = assert!(ROW + SHARDS_MAX < TRIAL, "it is no shard's mark");

    /// The last is a spare, which is written only when one of the others can't be.
    pub fn roots(shard: u16) -> [u64; 3] {
        [1, SECOND_COPY + 1, SPARES].map(|row| row + u64::from(shard))
    }

    pub fn mark(shard: u16) -> u64 {
        1 + ROW + u64::from(shard)
    }
}

pub const fn bytes(blocks: u64) -> u64 {
    blocks * BLOCK_BYTES as u64
}

pub const fn blocks(bytes: u64) -> u64 {
    bytes / BLOCK_BYTES as u64
}

/// Fills zeroed bytes with their own checksum and `value`.
pub fn seal(bytes: &mut [u8], value: &impl Serialize) {
    seal_with(bytes, |body| _ = postcard::to_slice(value, body).expect("it fits"));
}

/// The same, with whatever `fill` writes.
pub fn seal_with(bytes: &mut [u8], fill: impl FnOnce(&mut [u8])) {
    let (sum, body) = bytes.split_at_mut(SUM_BYTES);
    fill(body);
    sum.copy_from_slice(&checksum(body).to_le_bytes());
}

/// The value in sealed bytes, and all that follows it.
pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (sum, body) = bytes.split_first_chunk::<SUM_BYTES>()?;
    if u32::from_le_bytes(*sum) != checksum(body) {
        return None;
    }
    postcard::take_from_bytes(body).ok()
}

/// The value in one of the [`header`]'s blocks.
pub fn unseal_sector<T: DeserializeOwned>(block: &[u8]) -> Option<T> {
    unseal(&block[..SECTOR_BYTES]).map(|(value, _)| value)
}
