//! Remnants, and the names that a salvage gives.
//!
//! A remnant is a former replica that has been frozen. It belongs to no group and serves no VM, and
//! its data never changes. It can be cloned and exported. A salvage freezes the best copy of a volume,
//! and gives the volume's name to a new clone of that remnant.

use serde::{Deserialize, Serialize};

use crate::limits::REPLICAS;
use crate::{NAME_BYTES_MAX, Placement, RackId, ReplicaId, ShardId, SnapshotId, State};
use crate::{VolumeCopy, VolumeId, VolumeLabel};

/// In a store, a remnant has its volume's id, with the number of a slot above this bit.
const SLOT_SHIFT: u32 = 48;
/// No controller gives a snapshot an id with this bit.
const HEAD: u64 = 1 << 63;

impl VolumeId {
    /// The ids that this volume's remnants may have in a store.
    pub fn slots(self) -> impl DoubleEndedIterator<Item = Self> {
        (1..=u16::MAX).map(move |slot| Self(u64::from(slot) << SLOT_SHIFT | self.0))
    }

    /// Whether it is one of those, and so is no volume's.
    pub fn is_remnant(self) -> bool {
        self.0 >> SLOT_SHIFT > 0
    }

    /// The volume that a store has a copy of under this id.
    pub fn volume(self) -> Self {
        Self(self.0 & ((1 << SLOT_SHIFT) - 1))
    }
}

impl SnapshotId {
    /// Stands for the volume as this copy had it when it was frozen. Only that remnant has it.
    pub fn head_of(copy: ReplicaId) -> Self {
        Self(HEAD | copy.0)
    }
}

impl Placement {
    /// Where a clone finds a remnant. Remnants don't move, so no version is later.
    pub fn of_remnant(shard: ShardId) -> Self {
        Self::new(u64::MAX, [shard; REPLICAS], [RackId(0); REPLICAS])
    }

    /// Undoes [`of_remnant`](Self::of_remnant).
    pub fn remnant(&self) -> Option<ShardId> {
        (self.version == u64::MAX).then_some(self.shards[0])
    }
}

/// Names one replica or remnant in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyId {
    pub volume: VolumeId,
    pub shard: ShardId,
    pub copy: ReplicaId,
}

/// A remnant, as its shard describes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remnant {
    pub shard: ShardId,
    /// Its id in that shard's store, by which a host reads it.
    pub slot: VolumeId,
    pub copy: VolumeCopy,
    /// With all of its log applied. Its last entries may never have been committed.
    pub state: State,
}

impl Remnant {
    pub fn id(&self) -> CopyId {
        CopyId { volume: self.slot.volume(), shard: self.shard, copy: self.copy.id }
    }
}

/// What salvages have done with a volume's name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The name that it has given up.
    pub former_name: Option<String>,
    /// The volumes that had its name before it, and had not been deleted when it was made.
    pub replaces: Vec<VolumeId>,
    /// The remnant that it was salvaged from.
    pub source: Option<CopyId>,
}

/// What a volume is called once it has given up this name.
pub fn name_with_id(name: &str, id: VolumeId) -> String {
    with_suffix(name, &format!(".{id}"))
}

/// Whether the volume gets one of these names by giving up the other. If that is taken, it gets
/// underscores added.
pub fn is_renaming(id: VolumeId, [a, b]: [&str; 2]) -> bool {
    [(a, b), (b, a)].iter().any(|(old, new)| name_with_id(old, id) == new.trim_end_matches('_'))
}

/// The name is cut short if there is no room for both.
pub fn with_suffix(name: &str, suffix: &str) -> String {
    format!("{name:.0$}{suffix}", NAME_BYTES_MAX.saturating_sub(suffix.len()))
}

impl VolumeLabel {
    /// Frees the volume's name for another, unless it has done so already.
    pub fn give_up_name(&mut self, id: VolumeId) {
        if self.lineage.0.former_name.is_none() {
            let name = name_with_id(&self.name, id);
            self.lineage.0.former_name = Some(std::mem::replace(&mut self.name, name));
        }
    }
}
