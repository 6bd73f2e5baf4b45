//! Volumes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::words;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewVolume {
    pub name: String,
    /// A positive multiple of 4 KiB.
    pub size_bytes: u64,
}

/// A volume as its replicas describe it. While it is unavailable they can't, and `owner`,
/// `generation`, `target` and `epoch` are null or 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Volume {
    pub name: String,
    /// The number that logs and hosts know it by. It is never reused.
    pub id: u64,
    pub size_bytes: u64,
    pub used_bytes: u64,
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
    pub limits: Limits,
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

/// Go on from one replica, when the other two are gone for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Salvage {
    /// The node whose replica survives.
    pub node: String,
    /// Must be true: acknowledged writes that only the other two had are lost.
    #[serde(default)]
    pub accept_data_loss: bool,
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
