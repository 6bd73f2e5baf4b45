//! How complete one copy of a volume is.

use serde::{Deserialize, Serialize};

use crate::peer::Want;
use crate::{Generation, Index, NodeId, Origin, ReplicaId, Since, Stamp};

/// What one shard holds of a volume: its replica, or a [remnant](crate::Remnant).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeCopy {
    /// The member that it is, or was. No two copies on a shard have the same.
    pub id: ReplicaId,
    #[serde(rename = "is_set_aside")]
    pub is_remnant: bool,
    pub was_voter: bool,
    /// It is a running member: neither a remnant, nor in quarantine.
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
    #[serde(rename = "flawed_extents")]
    pub incomplete_extents: u64,
    /// If all of those missing blocks are gaps: it lacks nothing from this entry on.
    pub gaps_end: Option<Index>,
    /// Extents that it has yet to copy from its origin.
    pub unfilled_extents: u64,
    /// Extents with a change from after `last`, which a repair or an early trim has made.
    pub ahead_extents: u64,
    /// Its disk has gone back in time, and it may have missing blocks that are yet to be found.
    pub is_verifying: bool,
    pub used_bytes: u64,
    pub highest: Generation,
    #[serde(default)]
    pub detail: Since<19, Option<Box<CopyDetail>>>,
}

/// What shows whether copies that are not whole have everything between them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyDetail {
    /// The voters as of the applied entry, and any that a later one names.
    pub voters: Vec<(ReplicaId, NodeId)>,
    /// The last such later entry, or 0.
    pub voters_as_of: Index,
    /// The last entry of each recent epoch in its log, oldest first.
    pub epoch_ends: Vec<Stamp>,
    /// All of its missing blocks, unless there are more than [`Self::LIST_MAX`].
    #[serde(rename = "flaws")]
    pub missing_blocks: Option<Vec<Want>>,
    /// What it fills from, unless a later entry of its log ends that.
    pub origin: Option<Origin>,
}

impl CopyDetail {
    pub const LIST_MAX: usize = 256;
}

impl VolumeCopy {
    /// Whether it can itself supply every block, as of its last entry.
    ///
    /// This is the one meaning of "whole". No copy is erased, retired or written off on the strength
    /// of another that is less, unless an operator says so.
    pub fn is_whole(&self) -> bool {
        !self.is_part_built() && self.incomplete_extents == 0 && !self.is_verifying
    }

    /// Whether it is no disk that there ever was, even with all of its blocks read.
    pub fn is_part_built(&self) -> bool {
        self.has_gaps || self.unfilled_extents > 0 || self.ahead_extents > 0
    }
}
