//! Volumes.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{FollowedBackup, Origin, words};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewVolume {
    pub name: String,
    /// A positive multiple of 512 bytes, or of 4 KiB before cluster version 21. A clone may leave it out, or be larger than its snapshot.
    pub size_bytes: Option<u64>,
    /// Makes it a clone, which starts with that snapshot's data.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<Origin>,
    /// A name that only this caller uses. With it, the call gets 409 for a volume that it didn't make.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub creator: Option<String>,
    /// The creator has yet to fill it. Until a change says `finished`, only an attachment with the
    /// creator's name can have it, and only the creator can snapshot it. It needs cluster version 21.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unfinished: bool,
    /// Another disk of the same VM. The volume goes on that one's nodes if they are up and have room,
    /// so that the loss of two nodes stops 2.7 times fewer VMs.
    //
    // It is off by default only because Baton has yet to hear of the VM, and a move at each attachment
    // would change targets unasked. Restores, standbys and the Cinder driver know the VM, and gather its
    // disks by themselves. Any other caller should give it for each disk after a VM's first, unless that
    // VM needs more I/O than one core of a node serves. See journal/blast-radius.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub beside: Option<String>,
}

/// A volume as its replicas describe it. While it is unavailable they can't, and `owner`,
/// `generation`, `target` and `epoch` are null or 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Volume {
    pub name: String,
    /// The number that logs and hosts know it by. It is never reused.
    pub id: u64,
    /// Drawn afresh whenever it is attached, detached, reverted, renamed or given limits, and by a
    /// rebuild of the catalog.
    pub revision: u64,
    pub size_bytes: u64,
    /// A growth has been accepted, and is completed as soon as the volume has a majority.
    #[serde(default)]
    pub growing_to_bytes: Option<u64>,
    /// Its blocks that are not zeros, with those that only its snapshots have.
    pub used_bytes: u64,
    /// The room that each replica takes of its node: with its snapshots, its map and what a copy under
    /// way will add, and an equal part of the image that a clone shares with others.
    #[serde(default)]
    pub occupied_bytes: u64,
    /// At most this much has no good copy on any replica. Unless it is 0, the volume is not healthy.
    #[serde(default)]
    pub unreadable_bytes: u64,
    /// The host that may write.
    pub owner: Option<String>,
    /// The owner's generation; with no owner, the highest that the volume has seen.
    pub generation: u64,
    /// The node that serves it.
    pub target: Option<String>,
    pub epoch: u64,
    pub replicas: Vec<Replica>,
    pub health: VolumeHealth,
    /// Why it is not healthy.
    pub reason: Option<String>,
    pub attachment: Option<String>,
    /// The attachment that it was last detached from, apart from those of imports, exports, restores and
    /// standbys. It needs cluster version 21, and version 22 to outlast a rebuild of the catalog.
    #[serde(default)]
    pub last_vm: Option<String>,
    pub limits: Limits,
    /// What it was cloned from. That snapshot may have been deleted since.
    #[serde(default)]
    pub from: Option<Origin>,
    /// As a clone or after a revert, it is still copying from a snapshot. It is usable meanwhile.
    #[serde(default)]
    pub filling: bool,
    /// The name that it had until a salvage gave that to another volume.
    #[serde(default)]
    pub former_name: Option<String>,
    /// A restore or an import is filling it, or was cut short. Nothing else may attach or snapshot it.
    #[serde(default)]
    pub unfinished: bool,
    /// For one that a restore or a standby has filled.
    #[serde(default)]
    pub follows: Option<FollowedBackup>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Replica {
    pub node: String,
    pub shard: u16,
    pub state: ReplicaState,
}

words! {
    ReplicaState {
        Current = "current",
        CatchingUp = "catching_up",
        Unreachable = "unreachable",
        /// Its node is back with another disk.
        Lost = "lost",
        /// Its node is up, but there is no target to vouch for it.
        Unknown = "unknown",
    }
}

words! {
    VolumeHealth {
        Healthy = "healthy",
        Degraded = "degraded",
        Unavailable = "unavailable",
    }
}

/// What a volume's host lets through. Null is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    pub iops: Option<u64>,
    pub bytes_per_s: Option<u64>,
}

/// What is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VolumeChange {
    /// No smaller than it is now.
    pub size_bytes: Option<u64>,
    /// Replaces both limits.
    pub limits: Option<Limits>,
    /// Close the NBD connections that were made before it grew, since only a new one learns the size. A
    /// client that does not reconnect gets errors, so pause its guest first.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reconnect: bool,
    /// Its creator has filled it, so it is `unfinished` no more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub finished: bool,
    /// It needs cluster version 21.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub follows: Option<FollowedBackup>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VolumeMove {
    /// Another disk of the same VM.
    pub beside: String,
}

/// A host's report that its path to a volume's target has failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Republish {
    pub host: String,
    /// The epoch that the host saw.
    pub epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Route {
    pub target: String,
    pub epoch: u64,
}

/// Make a new volume from one copy: a replica whose fellows are gone, or a remnant.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Salvage {
    /// Take this node's best copy. Without it, the best copy on any node.
    pub node: Option<String>,
    /// Take the copy with this `id`.
    pub copy: Option<u64>,
    /// A copy of the volume with this name, which is the volume itself or one that it has replaced.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub of: Option<String>,
    /// Must be true: acknowledged writes that the copy lacks are lost.
    #[serde(default)]
    pub accept_data_loss: bool,
    /// Must be true as well if the copy is part-built: what it lacks can't be read afterwards.
    #[serde(default)]
    pub accept_part_built: bool,
}

/// Go on without data that no replica can supply now, though it may still exist elsewhere.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VolumeWriteOff {
    /// Give up what a stalled fill has yet to copy from its snapshot. Otherwise, give up the old
    /// replicas that a move has kept.
    #[serde(default)]
    pub fill: bool,
    /// The `stake` of the plan that was accepted. The call is refused if that has changed.
    pub stake: Option<String>,
    /// Must be true: what is given up may be the last copy of some blocks.
    #[serde(default)]
    pub accept_data_loss: bool,
}

/// Which of the two write-offs is meant.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct WriteOffKind {
    /// That of a stalled fill.
    #[serde(default)]
    pub fill: bool,
}

/// What a volume's write-off would do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WriteOffPlan {
    /// Names this volume, and what would be given up.
    pub stake: String,
    /// The same, in a sentence.
    pub loss: String,
}

/// Some of a volume's copies. What is left out may be any.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct CopyFilter {
    pub node: Option<String>,
    /// A copy's `id`.
    pub copy: Option<u64>,
    /// A copy of the volume with this name, which is the volume itself or one that it has replaced.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub of: Option<String>,
}

impl Salvage {
    pub fn filter(&self) -> CopyFilter {
        CopyFilter { node: self.node.clone(), copy: self.copy, of: self.of.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRemnantExport {
    pub host: String,
    /// It may be left out for a salvaged volume that waits for a second node, and for the old one.
    #[serde(default)]
    pub from: CopyFilter,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RemnantExport {
    /// A read-only NBD URI.
    pub export: String,
    pub size_bytes: u64,
    pub from: VolumeCopy,
}

/// What a salvage would do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SalvagePlan {
    /// The copy that it would take. Null if this salvage has been carried out already.
    pub from: Option<VolumeCopy>,
    /// What would be lost, a sentence each.
    pub losses: Vec<String>,
    /// Always empty: whatever runs on does so with the old volume, and need not be stopped.
    #[serde(default)]
    pub may_run_on: Vec<String>,
    /// The volume's.
    pub revision: u64,
}

/// What the nodes hold of a volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Copies {
    pub copies: Vec<VolumeCopy>,
    /// Nodes that should hold a replica, and do not answer.
    pub silent: Vec<String>,
    /// The volume's.
    pub revision: u64,
}

/// A replica, or a remnant: a former replica that has been frozen.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeCopy {
    /// The present name of the volume that it is a copy of.
    #[serde(default)]
    pub volume: String,
    pub id: u64,
    pub node: String,
    pub shard: u16,
    /// It is a remnant.
    pub set_aside: bool,
    /// Its disk went back in time. It takes no part in the volume, and may lack acknowledged writes.
    #[serde(default)]
    pub quarantined: bool,
    /// What has yet to be copied from that remnant, or has no other copy.
    #[serde(default)]
    pub needed_by: Option<String>,
    /// It has yet to be sent some of the volume's data, or has changes from beyond its log.
    pub part_built: bool,
    /// Its disk came back old, and has yet to be read and checked.
    #[serde(default)]
    pub verifying: bool,
    /// The last entry of its log. Of one volume, a copy with a higher one has later writes.
    pub last_entry: u64,
    pub used_bytes: u64,
    /// At most this much of it can't be read.
    pub unreadable_bytes: u64,
    /// It has yet to copy this much from the snapshot that it is a clone of, or was reverted to.
    #[serde(default)]
    pub unfilled_bytes: u64,
    /// This much of it has some changes from after `last_entry`, and may lack others.
    #[serde(default)]
    pub ahead_bytes: u64,
}

impl VolumeCopy {
    /// At most this much of it is not as it was at its last entry.
    pub fn unbuilt_bytes(&self) -> u64 {
        self.unreadable_bytes + self.unfilled_bytes + self.ahead_bytes
    }
}

/// A volume's latest changes of owner, target and placement, oldest first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// When a controller learned of it, in milliseconds since 1970.
    pub at_ms: u64,
    pub change: Change,
    /// The new owner, target or replica's node. Null when an owner leaves and none follows.
    pub to: Option<String>,
    /// The owner's generation, the target's epoch, or the placement's version.
    pub number: u64,
    pub reason: String,
}

words! {
    Change {
        Owner = "owner",
        Target = "target",
        Replica = "replica",
    }
}
