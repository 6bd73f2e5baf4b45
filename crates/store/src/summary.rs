//! A segment's summary says whose each of its blocks is, so the cleaner need not read map pages.

use baton_proto::checksum;
use baton_proto::limits::BLOCK_BYTES;
use serde::{Deserialize, Serialize};

use crate::layout::{ExtentKey, Location, Pointer};
use crate::map::Slot;

/// Where a closed segment's [`Owners`] lie.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub pointer: Pointer,
    pub blocks: u32,
}

/// What was written to a segment on behalf of an extent.
#[derive(Debug, Serialize, Deserialize)]
pub enum Contents {
    /// One block of the extent, and the slot that points to it for as long as it is live.
    Block(u8, Slot),
    Page,
    /// Only the extent's page can tell.
    Unknown,
}

/// A list of extents and their [`Contents`], encoded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Owners(Vec<u8>);

impl Owners {
    /// The most that one item takes.
    const ITEM_BYTES_MAX: usize = 43;

    pub fn push(&mut self, key: ExtentKey, contents: Contents) {
        let list = std::mem::take(&mut self.0);
        self.0 = postcard::to_extend(&Some((key, contents)), list).expect("it can be encoded");
    }

    pub fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// The size of the summary after this many more items, at most.
    pub fn blocks_with(&self, items: u64) -> u64 {
        (self.0.len() + items as usize * Self::ITEM_BYTES_MAX + 1).div_ceil(BLOCK_BYTES) as u64
    }
}

impl Summary {
    /// With the blocks to write at `location`. A zero byte ends the list.
    pub fn of(owners: Owners, location: Location) -> (Self, Vec<u8>) {
        let (blocks, mut list) = (owners.blocks_with(0), owners.0);
        list.resize(blocks as usize * BLOCK_BYTES, 0);
        (Self { pointer: Pointer { location, sum: checksum(&list) }, blocks: blocks as u32 }, list)
    }

    /// `None` if what was read is damaged.
    pub fn contents(self, list: &[u8]) -> Option<Vec<(ExtentKey, Contents)>> {
        let mut rest = Some(list).filter(|list| checksum(list) == self.pointer.sum)?;
        let mut items = Vec::new();
        while let (Some(item), after) = postcard::take_from_bytes(rest).ok()? {
            items.push(item);
            rest = after;
        }
        Some(items)
    }
}
