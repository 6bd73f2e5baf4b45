//! A delta: the slot of a block that has changed since its extent's page was written.
//!
//! Neighbouring blocks that one entry has zeroed share a delta. A trim is never refused, so what it adds
//! to the index must not grow with its length.

use std::ops::Range;

use baton_proto::Index;
use serde::{Deserialize, Serialize};

use super::runs::Run;
use crate::layout::Address;
use crate::sums::Sum;

/// Among random blocks, a [`guess`] is seldom off by more deltas than this.
pub const GUESS_ERROR: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub version: Index,
    pub place: Place,
    pub sum: Sum,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    Zeros,
    Home,
    Log(Address),
    /// This replica has no good copy.
    Damaged,
}

impl Slot {
    pub fn zeros(version: Index) -> Self {
        Self { version, place: Place::Zeros, sum: Sum::NONE }
    }

    pub fn at(self, place: Place) -> Self {
        Self { place, ..self }
    }
}

/// A slot in 24 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    version: Index,
    /// Its first block's number in its extent, and above that its place.
    block_and_place: u64,
    /// Zeros have no sum. For them it counts the blocks after the first, which is 0 on the drives.
    sum: Sum,
}

impl Delta {
    const BLOCK_BITS: u32 = u8::BITS;
    const ZEROS: u64 = 0;
    const HOME: u64 = 1;
    /// No payload has a lower address.
    pub const FIRST_ADDRESS: Address = 2;

    /// Damage is kept apart from the map, so a damaged block counts as one at home.
    pub fn new(block: u8, Slot { version, place, sum }: Slot) -> Self {
        let (place, sum) = match place {
            Place::Zeros => (Self::ZEROS, Sum::NONE),
            Place::Home | Place::Damaged => (Self::HOME, sum),
            Place::Log(address) => (address, sum),
        };
        Self { version, block_and_place: place << Self::BLOCK_BITS | u64::from(block), sum }
    }

    /// The same slots, which are in order, in as few deltas as can be.
    pub fn joined(deltas: &[Self]) -> impl Iterator<Item = Self> {
        let joins = |a: &Self, b: &Self| {
            a.is_zeros()
                && b.is_zeros()
                && a.version() == b.version()
                && a.blocks().end == b.blocks().start
        };
        deltas.chunk_by(joins).filter_map(|run| match run {
            [first, .., last] => first.zeros(first.blocks().start..last.blocks().end),
            _ => run.first().copied(),
        })
    }

    /// What is left of it before and after one of its blocks.
    pub fn around(&self, block: u8) -> [Option<Self>; 2] {
        let (Range { start, end }, block) = (self.blocks(), u32::from(block));
        [start..block, block + 1..end].map(|part| self.zeros(part))
    }

    pub fn version(&self) -> Index {
        self.version
    }

    /// The first.
    pub fn block(&self) -> u8 {
        self.block_and_place as u8
    }

    /// Below [`Self::FIRST_ADDRESS`] unless its block is in the log.
    pub fn address(&self) -> Address {
        self.block_and_place >> Self::BLOCK_BITS
    }

    pub fn is_logged(&self) -> bool {
        self.address() >= Self::FIRST_ADDRESS
    }

    pub fn is_zeros(&self) -> bool {
        self.address() == Self::ZEROS
    }

    pub fn slot(&self) -> Slot {
        let place = match self.address() {
            Self::ZEROS => return Slot::zeros(self.version),
            Self::HOME => Place::Home,
            address => Place::Log(address),
        };
        Slot { version: self.version, place, sum: self.sum }
    }

    pub fn slots(&self) -> impl Iterator<Item = (u8, Slot)> + use<> {
        let slot = self.slot();
        self.blocks().map(move |block| (block as u8, slot))
    }

    /// About what it takes in a checkpoint.
    pub fn image_bytes(&self) -> u64 {
        if self.is_zeros() { 8 } else { 16 }
    }

    pub fn blocks(&self) -> Range<u32> {
        let first = u32::from(self.block());
        first..first + 1 + if self.is_zeros() { self.sum.lower().min(u8::MAX.into()) } else { 0 }
    }

    /// Zeros of its version in these blocks, unless there are none.
    fn zeros(&self, blocks: Range<u32>) -> Option<Self> {
        let sum = Sum::short(blocks.end.checked_sub(blocks.start + 1)?);
        Some(Self { sum, ..Self::new(blocks.start as u8, Slot::zeros(self.version)) })
    }
}

impl Run for Delta {
    fn follows(&self, earlier: &Self) -> bool {
        *self == earlier.next()
    }

    fn next(&self) -> Self {
        Self { block_and_place: self.block_and_place.wrapping_add(1), ..*self }
    }
}

/// Where a block's delta would be if its extent's were evenly spread.
pub fn guess(deltas: &[Delta], block: u8) -> usize {
    (usize::from(block) * deltas.len()) >> Delta::BLOCK_BITS
}

/// Where a block's delta is among its extent's, or belongs. Each step of a binary search would miss the
/// cache, so this begins with a guess, and walks outwards.
pub fn search(deltas: &[Delta], block: u8) -> Result<usize, usize> {
    let mut at = guess(deltas, block);
    while at > 0 && deltas[at - 1].block() > block {
        at -= 1;
    }
    while deltas.get(at).is_some_and(|delta| delta.block() <= block) {
        at += 1;
    }
    at.checked_sub(1).filter(|it| deltas[*it].blocks().contains(&block.into())).ok_or(at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delta_is_found_however_the_others_are_spread() {
        for (blocks, step) in [(0..0, 1), (0..256, 1), (3..256, 7), (0..40, 1), (200..256, 2)] {
            let delta = |block: u16| Delta::new(block as u8, Slot::zeros(1));
            let deltas = Vec::from_iter(blocks.step_by(step).map(delta));
            for block in 0..=u8::MAX {
                assert_eq!(
                    search(&deltas, block),
                    deltas.binary_search_by_key(&block, Delta::block)
                );
            }
        }
    }
}
