//! Salvage: a volume goes on from one copy alone, and so begins a new *history*.
//!
//! Histories are numbered by the salvage that began them, and the first is 0. A member's id holds
//! that number, so every message between replicas says which history it belongs to.

use serde::{Deserialize, Serialize};

use crate::state::EPOCH_LEAP;
use crate::{
    Epoch, Generation, Index, Pin, Placement, ReplicaId, ShardId, SnapshotId, Stamp, VolumeId,
};

/// The part of a member's id above this counts the volume's salvages.
const SALVAGES_SHIFT: u32 = 32;

impl ReplicaId {
    /// The history that this member belongs to.
    pub fn salvages(self) -> u16 {
        (self.0 >> SALVAGES_SHIFT) as u16
    }

    pub(crate) fn after_salvages(self, count: u64) -> Self {
        Self(self.0 + (count << SALVAGES_SHIFT))
    }
}

/// An order to go on from one copy, with what that copy may have missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvage {
    pub copy: ReplicaId,
    /// How many salvages have been ordered, with this one.
    pub count: u16,
    pub size_blocks: u64,
    pub placement: Placement,
    /// No generation up to this one may own the volume again.
    pub highest: Generation,
    /// Those of the clones that are filling from it. The new history begins with them, so that no
    /// deletion of a snapshot can come first.
    pub pins: Vec<Pin>,
    /// The entry that took each snapshot which anyone has been told of. The copy's last entries may
    /// never have been committed, and may have taken one of those at another instant.
    pub snapshots: Vec<(SnapshotId, Stamp)>,
}

/// News that a salvage has been carried out, and so that all earlier histories are over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvaged {
    pub volume: VolumeId,
    pub count: u16,
}

impl Salvaged {
    /// No earlier history gets as far as this epoch, and this one begins in it or later.
    pub fn least_epoch(self) -> Epoch {
        Epoch(EPOCH_LEAP * u64::from(self.count))
    }
}

/// The copy that a history began with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    pub shard: ShardId,
    pub copy: ReplicaId,
    /// The last entry that it had of each recent epoch. Empty unless it was whole.
    pub epoch_ends: Vec<Stamp>,
}

/// What one shard holds of a volume: its replica, or a former one that it has set aside.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeCopy {
    /// The member that it is, or was. No two copies on a shard have the same.
    pub id: ReplicaId,
    #[serde(rename = "is_set_aside")]
    pub is_remnant: bool,
    pub was_voter: bool,
    /// It is a running member: neither set aside, nor in quarantine.
    pub is_member: bool,
    /// That member has yet to make good what it may have forgotten in a reboot.
    pub is_in_doubt: bool,
    /// The last entry of its log.
    pub last: Stamp,
    /// The last one that it has applied, and the voters as of that.
    pub applied: Index,
    pub voters: Vec<ReplicaId>,
    /// It has yet to be sent some of the writes that its log speaks of.
    pub has_gaps: bool,
    /// Extents with such a gap, or with a block that is damaged or that its drive has failed to read.
    pub flawed_extents: u64,
    /// If all of those flaws are gaps: it lacks nothing from this entry on.
    pub gaps_end: Option<Index>,
    /// Extents that it has yet to copy from its origin.
    pub unfilled_extents: u64,
    /// Extents with a change from after `last`, which a repair or an early trim has made.
    pub ahead_extents: u64,
    /// Its disk has gone back in time, and it may have flaws that are yet to be found.
    pub is_verifying: bool,
    pub used_bytes: u64,
    pub highest: Generation,
}

impl VolumeCopy {
    /// Whether it can itself supply every block, as of its last entry.
    ///
    /// This is the one meaning of "whole". No copy is erased, retired or written off on the strength
    /// of another that is less, unless an operator says so.
    pub fn is_whole(&self) -> bool {
        !self.is_part_built() && self.flawed_extents == 0 && !self.is_verifying
    }

    /// Whether a repair from that copy alone would make it whole.
    pub fn can_be_made_whole_by(&self, other: &Self) -> bool {
        // Of two logs that end in one epoch, the shorter is the beginning of the longer.
        let agreed =
            if other.last.epoch == self.last.epoch { other.last.index } else { other.applied };
        let has_gaps_filled = self.gaps_end.is_some_and(|end| end <= agreed + 1);
        let mended = Self { has_gaps: false, flawed_extents: 0, ..self.clone() };
        let is_one_history = self.id.salvages() == other.id.salvages();
        is_one_history && other.is_whole() && has_gaps_filled && mended.is_whole()
    }

    /// Whether it is no disk that there ever was, even with all of its blocks read.
    pub fn is_part_built(&self) -> bool {
        self.has_gaps || self.unfilled_extents > 0 || self.ahead_extents > 0
    }
}
