//! The image that clones share.
//!
//! A clone's *base* is the snapshot that it was made from. A shard stores it once, for all of its
//! copies that have that base. Between shards there are only volumes: each clone speaks of the base's
//! blocks as its own, with the version [`INHERITED`].

use serde::{Deserialize, Serialize};

use crate::{Index, Snapshot, SnapshotId, Stamp, VolumeId};

/// The version of the blocks that a clone inherits. A log's first entry is never a write.
pub const INHERITED: Index = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub id: BaseId,
    /// About how much room a copy of it takes. Two of its clones may have different figures.
    pub bytes: u64,
}

/// All that fixes a snapshot's contents. It is no hash, so no choice of data makes two alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BaseId {
    pub volume: VolumeId,
    pub snapshot: SnapshotId,
    pub entry: Stamp,
    pub cut: u64,
}

impl BaseId {
    pub fn of(volume: VolumeId, snapshot: &Snapshot) -> Self {
        Self { volume, snapshot: snapshot.id, entry: snapshot.entry(), cut: snapshot.cut }
    }
}
