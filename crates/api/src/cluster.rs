//! Nodes, hosts, and the state of the whole.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Migration, Versions, words};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct DrainOptions {
    /// Only check again a drain that is under way. If that has been ended, the answer is 409 `changed`.
    pub if_draining: bool,
    /// For so long from now, up to a day, the node may be away and no rebuild begins. An undrain ends that.
    pub window_s: Option<u64>,
}

/// A storage node. The figures come from its shards' latest reports.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Node {
    pub name: String,
    pub rack: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    pub address: String,
    pub shards: u16,
    /// Those of them that are being emptied, since the node's `cores` was lowered.
    #[serde(default)]
    pub retiring_shards: u16,
    /// Every shard has reported lately.
    pub up: bool,
    pub mode: NodeMode,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    /// Promised to rebuilds, moves and fills, and not yet taken by them.
    #[serde(default)]
    pub reserved_bytes: u64,
    /// How much more may be promised to those. The rest of the free space is kept for guests.
    #[serde(default)]
    pub free_for_copies_bytes: u64,
    /// The replicas that the catalog places here. A removal is done when none is left.
    pub replicas: u64,
    /// Those that are in touch with a majority. A drain is done when none is left.
    pub targets: u64,
    /// Those that its targets serve.
    pub requests_per_s: u64,
    /// Those that its replicas log, as targets or as followers.
    #[serde(default)]
    pub replica_writes_per_s: u64,
    /// What a flush has lately taken on its slowest shard.
    pub flush_us: u64,
    /// Set while it is far slower than its peers, and for a while after.
    #[serde(default)]
    pub sickness: Option<Sickness>,
    /// Targets here with a replica that is not current.
    pub degraded: u64,
    /// Extents that its replicas have yet to fetch.
    pub rebuilding_extents: u64,
    /// What its removal waits for, or has given up.
    #[serde(default)]
    pub problems: Vec<Problem>,
    #[serde(default)]
    pub drives: Vec<Drive>,
    /// The one that it waits for.
    #[serde(default)]
    pub write_off: Option<WriteOff>,
}

/// How far a node is from having caught up. Its volumes are asked in order of id, until some are
/// found behind or the call's time is up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CatchUp {
    /// The volumes whose replicas here are behind, or have yet to be asked about.
    pub left: u64,
    /// The `from_id` for the next call, or null if none is left.
    pub next_id: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct CatchUpFrom {
    /// Skip the volumes with lower ids, which an earlier call has found current.
    pub from_id: u64,
}

/// A node's request to give up data that it can't read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WriteOff {
    /// It changes with what is at stake.
    pub id: u64,
    pub what: String,
}

/// Why a node's targets have left it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sickness {
    /// The measurement that condemned it, in words.
    pub diagnosis: String,
    /// What a request would then have waited for at this node, and at its typical peer.
    pub latency_us: u64,
    pub peers_latency_us: u64,
    /// It is no longer slow, but is given no targets yet.
    pub recovering: bool,
}

/// A folder or a block device in a node's pool.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Drive {
    /// On its node.
    pub path: String,
    pub state: DriveState,
    /// Why it could not be opened, or can't grow.
    pub problem: Option<String>,
    /// Volumes' data and their maps.
    pub used_bytes: u64,
    /// What the shards' logs take. They shrink as data needs the room.
    pub log_bytes: u64,
    /// For a folder, no more than what it holds and what its file system has free.
    pub capacity_bytes: u64,
    /// The mean, over the operations of the last seconds.
    pub latency_us: u64,
    /// Operations that have failed since it was opened.
    pub errors: u64,
}

words! {
    DriveState {
        Active = "active",
        /// What it holds is moving to the node's other drives.
        Draining = "draining",
        /// It holds nothing, and can be removed.
        Drained = "drained",
        /// Its latest operations have all failed. If that lasts, its node asks to write it off.
        Failing = "failing",
        /// It is no longer used, and what it held is rebuilt from other nodes.
        Failed = "failed",
    }
}

/// Volumes that wait because a node has rebooted while another is away. Only the absent node can tell
/// whether the rebooted one's disks have lost acknowledged writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Doubts {
    /// Those that have rebooted.
    pub nodes: Vec<String>,
    /// The present run of each of their shards that is in doubt.
    pub boots: Vec<String>,
    pub volumes: Sample,
    /// What going on would risk, in words.
    pub risk: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TrustDisks {
    /// It must be true.
    #[serde(default)]
    pub accept_data_loss: bool,
    /// From [`Doubts`], so that a late call trusts no disk after a later reboot. The default is all
    /// that are in doubt when the call begins.
    #[serde(default)]
    pub boots: Option<Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Expelled {
    /// How many lost replicas have been given up.
    pub replicas: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpelLost {
    /// Without it, a replica that may have had the last good copy of something is not given up.
    #[serde(default)]
    pub accept_data_loss: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ExpulsionPlan {
    /// How many volumes wait for the node's vote.
    pub waiting: u64,
    /// Its process runs, though some shards may wait for a drive. Such a node is not to be revoked.
    /// It is false too for a moment while the node reconnects, so it does not show that a node is gone.
    #[serde(default)]
    pub is_running: bool,
    /// The volumes of which it may have the last good copy.
    pub at_risk: Sample,
}

/// A drive to add to a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDrive {
    pub path: String,
    /// Without it, a drive that holds data is not emptied while a volume of the node's has no whole copy,
    /// or the node has a remnant.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_data_loss: bool,
}

/// Names one of a node's drives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DrivePath {
    pub path: String,
}

words! {
    NodeMode {
        Active = "active",
        /// It hands its targets over and takes no new replica, so that it can be restarted.
        Draining = "draining",
        /// Its replicas are moving to other nodes.
        Removing = "removing",
        /// It holds nothing that is needed, and can be switched off for good.
        Removed = "removed",
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Host {
    pub name: String,
    /// Its agent is connected to a controller, and has not been silent for 10 s.
    pub up: bool,
    /// It is given no more VMs, and its absence is no problem.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub maintenance: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRevocation {
    pub role: Role,
    pub name: String,
    /// Without it, a node that may have the last copy of some write is not revoked.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_data_loss: bool,
    /// Without it, a name that has never joined, connected or been invited gets 404.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub in_advance: bool,
}

/// A member whose certificate is refused from now on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    pub role: Role,
    pub name: String,
}

words! {
    Role {
        Node = "node",
        Host = "host",
        Control = "control",
    }
}

impl From<baton_proto::Role> for Role {
    fn from(role: baton_proto::Role) -> Self {
        match role {
            baton_proto::Role::Node => Self::Node,
            baton_proto::Role::Host => Self::Host,
            baton_proto::Role::Control => Self::Control,
        }
    }
}

impl From<Role> for baton_proto::Role {
    fn from(role: Role) -> Self {
        match role {
            Role::Node => Self::Node,
            Role::Host => Self::Host,
            Role::Control => Self::Control,
        }
    }
}

/// The cluster as members last reported it. Long lists are cut short; the counts are whole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The worst of the problems, or `ok`.
    pub health: Severity,
    /// The worst first.
    pub problems: Vec<Problem>,
    #[serde(default)]
    pub catalog: crate::CatalogState,
    pub nodes: Vec<Node>,
    /// Absent if no node names a zone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zones: Option<Zones>,
    /// The controller has just started, so members that are running may still show as down.
    #[serde(default)]
    pub waiting_for_reports: bool,
    /// Those that have not been revoked.
    pub hosts: u64,
    pub hosts_up: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts_under_maintenance: Vec<String>,
    /// Volumes whose target is in touch with a majority.
    pub volumes: u64,
    /// The snapshots that they have. One of a whole VM counts once for each disk.
    #[serde(default)]
    pub snapshots: u64,
    /// Clones and reverted volumes that are still copying from a snapshot.
    #[serde(default)]
    pub filling: u64,
    pub degraded: Sample,
    /// Those of them that can't get a third copy until an operator acts. `problems` says how. The
    /// count is an estimate if more are degraded than are listed.
    #[serde(default)]
    pub stranded: Sample,
    /// Volumes with no such target.
    pub unavailable: Sample,
    /// Volumes with blocks that no replica can read.
    #[serde(default)]
    pub unreadable: Sample,
    /// Volumes with a remnant, which is kept until it is discarded.
    #[serde(default)]
    pub set_aside: Sample,
    /// Volumes with a replica that is moving to another node.
    pub rebuilding: Sample,
    /// How long it will take to copy all that is missing or moving, at the present pace. Null while
    /// nothing is being copied.
    #[serde(default)]
    pub rebuild_left_s: Option<u64>,
    /// Volumes with a rebuild, a move or a fill that does not fit.
    #[serde(default)]
    pub waiting_for_room: Sample,
    /// What would end that wait, if it were freed on each of these nodes. It is an estimate if more
    /// volumes wait than are listed.
    #[serde(default)]
    pub room_needed_bytes: std::collections::BTreeMap<String, u64>,
    /// The first of the migrations under way.
    pub migrations: Vec<Migration>,
    /// How many more there are.
    #[serde(default)]
    pub more_migrations: u64,
    pub latency: Latency,
    #[serde(default)]
    pub versions: Versions,
}

/// From a VM's request to its answer, as the host agents timed those of the last second or two.
/// One that has no answer yet counts with its wait so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Latency {
    /// Null if there were none.
    pub reads: Option<Percentiles>,
    pub writes: Option<Percentiles>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Percentiles {
    pub p50_us: u64,
    pub p99_us: u64,
    pub max_us: u64,
}

/// How many volumes there are of some kind, and the names of the first few.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    pub count: u64,
    pub first: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    pub severity: Severity,
    /// What is wrong.
    pub message: String,
    /// What to do about it.
    pub advice: String,
}

words! {
    Severity {
        Ok = "ok",
        Warning = "warning",
        /// I/O is held or refused.
        Critical = "critical",
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Zones {
    /// Those of the nodes that are to stay.
    pub names: Vec<String>,
    /// Each volume is placed in three. That starts once every node has a zone, and there are three.
    pub in_force: bool,
    /// The volumes that are not yet in three. Null while they are being counted, or the rule is not in force.
    pub unspread: Option<Sample>,
}
