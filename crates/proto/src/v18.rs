//! What only version 18 needs: its unused forms of a [fetch](crate::fetch), and what is left of its salvages.
//!
//! Those kept the volume's id, and began a new *history* of it. Histories are numbered from 0, and a
//! member's id holds that number. A replica of an earlier history may return at any time, and must
//! never mix with a later one. No history is begun any more.

use serde::{Deserialize, Serialize};

use crate::{
    Epoch, Extent, Generation, Index, Payload, Pin, Placement, ReplicaId, ShardId, SnapshotId,
    Stamp, State, VolumeId,
};

impl ReplicaId {
    /// The history that this member belongs to.
    pub fn salvages(self) -> u16 {
        (self.0 >> 32) as u16
    }
}

impl State {
    /// The history that this state belongs to.
    pub fn salvages(&self) -> u16 {
        self.last_member.salvages()
    }
}

/// News that all of a volume's histories before this one are over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvaged {
    pub volume: VolumeId,
    pub count: u16,
}

impl Salvaged {
    /// No earlier history gets as far as this epoch, and this one began in it or later.
    pub fn least_epoch(self) -> Epoch {
        Epoch(1_000_000 * u64::from(self.count))
    }
}

/// Unused: the order to begin a history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvage {
    copy: ReplicaId,
    count: u16,
    size_blocks: u64,
    placement: Placement,
    highest: Generation,
    pins: Vec<Pin>,
    snapshots: Vec<(SnapshotId, Stamp)>,
}

/// Unused: the copy that a history began with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    shard: ShardId,
    copy: ReplicaId,
    epoch_ends: Vec<Stamp>,
}

/// One extent of a snapshot, for a volume whose origin that is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loan {
    pub borrower: VolumeId,
    /// The version that the blocks get there.
    pub version: Index,
    pub source: VolumeId,
    pub snapshot: SnapshotId,
    /// The entry that took the snapshot.
    pub index: Index,
    pub extent: Extent,
}

/// A request for blocks of the volume, or of a snapshot, that are not to be stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Glean {
    /// No other read has had it in this epoch.
    pub tag: u64,
    /// Only a copy that has applied this entry will do.
    pub applied: Index,
    pub snapshot: Option<SnapshotId>,
    pub blocks: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gleaned {
    pub tag: u64,
    /// Those that the sender could read; or `None` if it can't try now.
    pub blocks: Option<Vec<(u32, Payload)>>,
}
