//! Each replica's vote and log, as its Raft group needs them.

use baton_proto::{Blocks, Entry, Epoch, Outcome, Position, ReplicaId, VolumeId};
use serde::{Deserialize, Serialize};

/// Each replica's vote and log, as its Raft group needs them.
pub trait Logs {
    fn vote(&self, volume: VolumeId) -> Vote;
    fn save_vote(&mut self, volume: VolumeId, vote: Vote) -> Position;
    /// The entries that follow the applied one, with their payloads.
    fn unapplied(&self, volume: VolumeId) -> Vec<Entry>;
    /// Adds an entry, in place of any unapplied ones from its index on.
    fn append(&mut self, volume: VolumeId, entry: Entry) -> Position;
    /// Applies the first unapplied entry by [`State::apply`]. The blocks of a write that is
    /// `Applied` take its index as their version, unless a patch has given them a higher one.
    fn apply(&mut self, volume: VolumeId) -> Outcome;
    /// [Prefetches](baton_proto::prefetch) the volume's state, if there is such a volume.
    fn prefetch(&self, _: VolumeId) {}
    /// The same for its map, at these blocks and at those of the first unapplied entry.
    fn prefetch_map(&self, _: VolumeId, _: Blocks) {}
}

/// Which replica this is, and its promise in the latest election.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub me: ReplicaId,
    pub epoch: Epoch,
    pub voted_for: Option<ReplicaId>,
}
