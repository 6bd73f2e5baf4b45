//! How a shard gets blocks that one of its copies lacks: for repair, for a fill, or for one read.

use serde::{Deserialize, Serialize};

use crate::peer::{Patch, Want};
use crate::{Blocks, Epoch, Extent, Index, Origin, ReplicaId, SnapshotId, VolumeId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetch {
    /// The copy that lacks the blocks, which may be a remnant.
    pub volume: VolumeId,
    pub view: View,
    pub step: Step,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Get {
        want: Want,
        /// A read or a majority waits for it, so it must not wait behind writes.
        is_awaited: bool,
    },
    /// The answer. For each block that was asked for by number, it says one of these:
    ///
    /// | In the patch | Meaning |
    /// | --- | --- |
    /// | Data or zeros, with a version | Here it is |
    /// | Damaged | Lost: this source will never have it |
    /// | Damaged, and `has_unread` | Not worth a wait, but it may yet come back |
    /// | Left out | Not now |
    Got(Box<Patch>),
    /// The answer for this extent is on the asker's disk, or was of no use. That returns its credit.
    Receipt(Extent),
}

/// Which versions of the blocks are meant, and so who can give them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum View {
    /// All that another member keeps.
    Versions(Members),
    /// What a read at the target would see. Any member can give that, the target included.
    Current(Members, Reading),
    /// What the volume's origin has: in the whole extent, or in the blocks of one read.
    Origin(Image, Option<Blocks>),
}

impl View {
    /// Whether it is for one read alone. Such an answer takes no credit, and gets no receipt.
    pub fn is_for_read(self) -> bool {
        matches!(self, Self::Current(..) | Self::Origin(_, Some(_)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    pub asker: ReplicaId,
    pub source: ReplicaId,
}

/// One read of a target's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub epoch: Epoch,
    /// No other read has had it in that epoch.
    pub tag: u64,
    /// Only a copy that has applied this entry, and last applied one of that epoch, will do.
    pub applied: Index,
    pub snapshot: Option<SnapshotId>,
}

/// A snapshot, as the origin of some volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    /// The snapshot's own.
    pub volume: VolumeId,
    pub snapshot: SnapshotId,
    /// The entry that took it.
    pub index: Index,
    /// The version that its blocks get at the asker.
    pub version: Index,
}

impl Image {
    pub fn of(volume: VolumeId, origin: &Origin) -> Self {
        let &Origin { ref source, snapshot, index, version } = origin;
        Self { volume: source.as_ref().map_or(volume, |it| it.0), snapshot, index, version }
    }
}
