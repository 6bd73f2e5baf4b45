//! The followers that keep entries in memory until the store takes writes again.

use std::collections::VecDeque;

use baton_proto::VolumeId;

use super::Memory;

pub struct Backlogs {
    /// They take turns.
    volumes: VecDeque<VolumeId>,
    bytes: usize,
    bytes_max: usize,
}

impl Backlogs {
    pub fn new(memory: Memory) -> Self {
        Self { volumes: VecDeque::new(), bytes: 0, bytes_max: memory.log_bytes() }
    }

    pub fn is_empty(&self) -> bool {
        self.volumes.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, volume: VolumeId) {
        self.volumes.push_back(volume);
    }

    pub fn pop(&mut self) -> Option<VolumeId> {
        self.volumes.pop_front()
    }

    /// Returns whether there is memory for that much more, give or take one append.
    pub fn try_hold(&mut self, bytes: usize) -> bool {
        let has_room = self.bytes < self.bytes_max;
        self.bytes += if has_room { bytes } else { 0 };
        has_room
    }

    pub fn release(&mut self, bytes: usize) {
        self.bytes -= bytes;
    }
}
