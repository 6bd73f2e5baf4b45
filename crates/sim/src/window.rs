//! The part of a volume that guests use: its first blocks, or the last of one that is nearly the largest.
//!
//! Guests, stories and the history count from the window's start, so a huge volume costs them nothing.

use baton_proto::Blocks;
use baton_proto::limits::{BLOCK_BYTES, VOLUME_BLOCKS_MAX};

use crate::guest::VOLUME_BLOCKS;

/// It is the same for all volumes of a world.
#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    pub first_block: u64,
}

impl Window {
    pub const LAST: Self = Self { first_block: VOLUME_BLOCKS_MAX - VOLUME_BLOCKS };

    pub fn for_size(size_blocks: u64) -> Self {
        if size_blocks > Self::LAST.first_block { Self::LAST } else { Self::default() }
    }

    pub fn first_byte(self) -> u64 {
        self.first_block * BLOCK_BYTES as u64
    }

    /// The most that a volume grows to.
    pub fn end_block(self) -> u64 {
        self.first_block + VOLUME_BLOCKS
    }

    /// All that a volume of this size has of it, by the volume's numbers.
    pub fn blocks(self, size_blocks: u64) -> Blocks {
        Blocks { first: self.first_block as u32, count: (size_blocks - self.first_block) as u32 }
    }

    /// The volume's numbers for these blocks of the window.
    pub fn place(self, blocks: Blocks) -> Blocks {
        Blocks { first: blocks.first + self.first_block as u32, ..blocks }
    }
}
