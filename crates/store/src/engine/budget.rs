//! The one budget for a turn's background work.
//!
//! Requests wait while a turn runs. So write-back, folding, checkpoints and freeing work in small steps,
//! and pay for each from here. Work is counted and not timed, since the store has no clock. The unit
//! is about a microsecond.

/// To find an extent, or to record a change to it.
pub const EXTENT_COST: u64 = 1;
/// To check or to copy a block.
pub const BLOCK_COST: u64 = 1;
/// To make a block of metadata: a page, or a part of a checkpoint.
pub const METADATA_COST: u64 = 16;

/// To look through an extent's deltas, which are seldom in the CPU's cache.
pub fn scan_cost(deltas: usize) -> u64 {
    EXTENT_COST + deltas as u64 / 64
}

/// A turn that has had no write gets this much. The store asks for such turns while it has work.
const SLICE: u64 = 48;
/// One that has gets this much for each block, which is about what the block will cost later. So the
/// background keeps up however long turns become, and takes a like share of each.
const PER_BLOCK: u64 = 2 * (EXTENT_COST + BLOCK_COST);
/// One gets this much more while writes wait for the background.
const URGENT: u64 = 20 * SLICE;

/// How far the background has fallen behind: 0 while it keeps up, and 1 once writes wait for it.
pub type Pressure = f64;

#[derive(Default)]
pub struct Budget {
    left: u64,
    /// The store's count of blocks written, as of the last turn.
    written_blocks: u64,
}

impl Budget {
    pub fn begin_turn(&mut self, written_blocks: u64, pressure: Pressure) {
        let usual =
            match written_blocks - std::mem::replace(&mut self.written_blocks, written_blocks) {
                0 => SLICE,
                blocks => SLICE / 4 + PER_BLOCK * blocks,
            };
        self.left = usual + (URGENT as f64 * pressure * pressure) as u64;
    }

    /// Pays for a step that has been taken, and returns whether there may be another. So every task
    /// gets a step in every turn, whatever the others have spent.
    pub fn spend(&mut self, cost: u64) -> bool {
        self.left = self.left.saturating_sub(cost);
        self.left > 0
    }
}
