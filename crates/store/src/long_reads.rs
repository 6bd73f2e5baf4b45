//! Keeps turns short while many volumes read in bulk, as in a boot storm.
//!
//! Each of those volumes is within its share, but a turn that began all of their reads would take
//! milliseconds, and a neighbour's write waits out several turns. So a turn begins only a few.

use std::collections::VecDeque;

use baton_proto::VolumeId;

use crate::jobs::Task;
use crate::layout::ExtentKey;

/// A shorter read costs little more than its request did, and never waits.
const LONG_BLOCKS: u32 = 8;
/// These take a CPU about 100 µs.
const BLOCKS_PER_TURN: u32 = 64;

#[derive(Default)]
pub struct LongReads {
    /// Oldest first, each with its count of blocks.
    waiting: VecDeque<(ExtentKey, Task, u32)>,
    begun_blocks: u32,
}

impl LongReads {
    /// Gives the read back if it may begin at once.
    pub fn admit(&mut self, key: ExtentKey, read: Task, blocks: u32) -> Option<(ExtentKey, Task)> {
        if blocks < LONG_BLOCKS {
            return Some((key, read));
        }
        self.waiting.push_back((key, read, blocks));
        self.pop()
    }

    /// The next that may begin in this turn.
    pub fn pop(&mut self) -> Option<(ExtentKey, Task)> {
        let (key, read, blocks) =
            self.waiting.pop_front_if(|_| self.begun_blocks < BLOCKS_PER_TURN)?;
        self.begun_blocks += blocks;
        Some((key, read))
    }

    pub fn end_turn(&mut self) {
        self.begun_blocks = 0;
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.waiting.retain(|(key, ..)| key.0 != volume);
    }
}
