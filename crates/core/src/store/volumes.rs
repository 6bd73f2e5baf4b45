//! Which replicas a shard has.

use baton_proto::{Position, ReplicaId, State, VolumeId};
use roaring::RoaringBitmap;

use super::Vote;

/// Which replicas a shard has. It creates and erases them at a target's or a controller's word.
pub trait Volumes {
    /// In order.
    fn volumes(&self) -> Vec<VolumeId>;
    /// The first few of those after this one.
    fn volumes_after(&self, after: VolumeId, limit: usize) -> Vec<VolumeId>;
    /// `None` if the store lacks the volume.
    fn state(&self, volume: VolumeId) -> Option<&State>;
    /// Adds the volume, or moves it on to a `state` that is no earlier, dropping its unapplied
    /// entries. Each `changed` extent keeps its blocks, and gains a gap: it may lack the writes
    /// after the index applied so far, up to and including `state`'s. Those of a
    /// clone that has applied nothing are unfilled instead.
    fn install(
        &mut self,
        volume: VolumeId,
        vote: Vote,
        state: State,
        changed: &RoaringBitmap,
    ) -> Position;
    /// Erases the volume, if the store has it, and raises its tombstone to `up_to`.
    fn remove(&mut self, volume: VolumeId, up_to: ReplicaId) -> Position;
    /// Lowers its tombstone to `up_to`, if that is a deletion's.
    fn undelete(&mut self, volume: VolumeId, up_to: ReplicaId) -> Position;
    /// Gives all of a volume another id, which the store must lack, and raises the tombstone of
    /// `from` to its replica's id. A restart finds both done, or neither. It copies no data.
    fn rename(&mut self, from: VolumeId, to: VolumeId) -> Position;
    /// No replica of the volume with an id up to this one may live here again. 0 if there is none.
    fn tombstone(&self, volume: VolumeId) -> ReplicaId;
    /// The first few volumes after this one whose tombstones are deletions'.
    fn deleted(&self, after: VolumeId, limit: usize) -> Vec<VolumeId>;
}

/// The tombstone of a volume that has been deleted, to which the deletion's era is added. That of one
/// which has moved away is lower.
pub const DELETED_TOMBSTONE: ReplicaId = ReplicaId(baton_proto::admin::DELETED);
