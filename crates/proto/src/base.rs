//! The image that clones share.
//!
//! A clone's *base* is the snapshot that it was made from. A shard stores it once, for all of its
//! copies that have that base. Between shards there are only volumes: each clone speaks of the base's
//! blocks as its own, with the version [`INHERITED`].

use serde::{Deserialize, Serialize};

use crate::{Generation, Index, Ownership, Snapshot, SnapshotId, Stamp, State, VolumeId};

/// The version of the blocks that a clone inherits. A log's first entry is never a write.
pub const INHERITED: Index = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub id: BaseId,
    /// About how much room a copy of it takes. Two of its clones may have different figures.
    pub bytes: u64,
}

impl Base {
    /// As much of it as a clone needs that has replaced so many bytes.
    pub fn less(self, replaced_bytes: u64) -> Self {
        Self { bytes: self.bytes.saturating_sub(replaced_bytes), ..self }
    }
}

/// All that fixes a snapshot's contents. It is no hash, so no choice of data makes two alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BaseId {
    pub volume: VolumeId,
    pub as_of: AsOf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AsOf {
    Snapshot {
        id: SnapshotId,
        entry: Stamp,
        cut: u64,
    },
    /// Any snapshot since the last change of a volume that is detached. Cinder takes a snapshot for each
    /// clone of such a volume. An index can recur once old disks have been trusted, but a later write
    /// needs a higher generation.
    Detached {
        highest: Generation,
        last_change: Index,
    },
}

impl BaseId {
    pub fn of(volume: VolumeId, snapshot: &Snapshot) -> Self {
        let as_of = AsOf::Snapshot { id: snapshot.id, entry: snapshot.entry(), cut: snapshot.cut };
        Self { volume, as_of }
    }

    /// The id that the most snapshots have in common with this one. `last_change` is the highest version
    /// of any of the volume's blocks as of this state, if that is known.
    pub fn widest(
        volume: VolumeId,
        state: &State,
        snapshot: &Snapshot,
        last_change: Option<Index>,
    ) -> Self {
        let Ownership { ref owner, ref offered, highest, .. } = state.ownership;
        match last_change.filter(|it| *it < snapshot.index && owner.is_none() && offered.is_none())
        {
            Some(last_change) => Self { volume, as_of: AsOf::Detached { highest, last_change } },
            None => Self::of(volume, snapshot),
        }
    }

    /// Seldom the same for two bases.
    pub fn number(self) -> u64 {
        match self.as_of {
            AsOf::Snapshot { id, .. } => id.0,
            AsOf::Detached { highest, .. } => highest.0,
        }
    }
}
