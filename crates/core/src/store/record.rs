//! What a shard keeps about itself, and how far its disk has flushed.

use baton_proto::{Position, Version};

/// What a shard keeps about itself, and how far its disk has flushed. `identity` is the main caller.
pub trait ShardRecord {
    /// The cluster's version. Nothing that a later one has added may be stored.
    fn version(&self) -> Version;
    /// What was last given to [`save_notes`](Self::save_notes); empty on a new disk.
    fn notes(&self) -> &[u8];
    fn save_notes(&mut self, notes: Vec<u8>) -> Position;
    /// Just after opening: the end of what was found on the disk.
    fn flushed(&self) -> Position;
    /// Whether opening found that the disk can no longer stand by all that it had flushed. It says
    /// so at every opening until new notes are durable, so those must act on it. An unapplied write
    /// whose data is damaged does not count here: it keeps its place, and is not well formed.
    fn has_lost_writes(&self) -> bool;
    /// The disk has gone back in time, and data is overwritten in place. So each extent is read and
    /// checked, in the background. A volume's end of that is told as `StoreEvent::Damaged`.
    fn distrust(&mut self);
    /// Makes every change so far durable by the position returned.
    fn sync(&mut self) -> Position;
}
