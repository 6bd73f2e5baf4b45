//! The followers that keep entries in memory until the store takes writes again, and how they share its room
//! with the shard's own targets.
//!
//! While the store is short of log, nobody takes room as it comes. Followers wait here and targets in the queue of
//! the shard's own drive, and the shard gives the room to each side in proportion.

use std::collections::VecDeque;

use baton_proto::VolumeId;
use baton_proto::limits::REPLICAS;

use super::Memory;

pub struct Backlogs {
    /// They take turns.
    volumes: VecDeque<VolumeId>,
    bytes: usize,
    memory: Memory,
    /// The targets' part of what followers have had, less what the targets have had.
    owed_bytes: isize,
    is_rationed: bool,
}

impl Backlogs {
    pub fn new(memory: Memory) -> Self {
        Self { volumes: VecDeque::new(), bytes: 0, memory, owed_bytes: 0, is_rationed: false }
    }

    pub fn is_empty(&self) -> bool {
        self.volumes.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether a write must wait for its turn even if the store has room, since others have waited for that.
    pub fn is_rationed(&self) -> bool {
        self.is_rationed
    }

    pub fn set_rationed(&mut self, is_rationed: bool) {
        self.is_rationed = is_rationed;
    }

    pub fn is_targets_turn(&self) -> bool {
        self.owed_bytes > 0
    }

    pub fn note_target_write(&mut self, bytes: usize) {
        self.owe(-(bytes as isize));
    }

    /// A follower has had its turn. Each write is logged by one target, and by the rest as followers.
    pub fn note_resumed(&mut self, bytes: usize) {
        self.release(bytes);
        self.owe((bytes / (REPLICAS - 1)) as isize);
    }

    pub fn push(&mut self, volume: VolumeId) {
        self.volumes.push_back(volume);
    }

    /// Gives a volume that waits the next turn.
    pub fn hurry(&mut self, volume: VolumeId) {
        self.volumes.retain(|&it| it != volume);
        self.volumes.push_front(volume);
    }

    pub fn pop(&mut self) -> Option<VolumeId> {
        self.volumes.pop_front()
    }

    /// Returns whether there is memory for that much more, give or take one append.
    pub fn try_hold(&mut self, bytes: usize) -> bool {
        let has_room = self.bytes < self.memory.log_bytes();
        self.bytes += if has_room { bytes } else { 0 };
        has_room
    }

    pub fn release(&mut self, bytes: usize) {
        self.bytes -= bytes;
    }

    /// Neither side saves up more than one volume may have under way.
    fn owe(&mut self, bytes: isize) {
        let most = self.memory.volume_bytes() as isize;
        self.owed_bytes = (self.owed_bytes + bytes).clamp(-most, most);
    }
}
