//! Schedules of backups, and standbys. The cluster knows where a repository is, but none of its keys.

use std::collections::BTreeMap;

use baton_proto::Since;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Limits, words};

/// Which of a VM's backups are kept: each that any rule keeps, and always the newest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    /// This many of the newest.
    pub last: u32,
    /// The newest of each day in UTC, for this many days that have one.
    pub daily: u32,
    /// The same for weeks, which begin on Monday.
    pub weekly: u32,
    /// The same for months.
    pub monthly: u32,
}

/// How often a VM is backed up, and where to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupSchedule {
    /// Null for the default, which is for every VM that has no schedule of its own.
    pub attachment: Option<String>,
    /// `s3://BUCKET/PREFIX`, or an absolute path. Only workers that serve it take these backups.
    pub repository: String,
    /// With 0 no backups are made, which exempts a VM from the default.
    pub every_s: u32,
    /// Null keeps them all.
    pub keep: Option<Retention>,
    /// The cluster draws a new one whenever the schedule is set, and only the schedule's own `GET` shows it.
    /// One from before cluster version 20 has none, which counts as 0.
    #[serde(default, skip_serializing_if = "Since::is_none")]
    #[schema(value_type = Option<u64>)]
    pub id: Since<20, Option<u64>>,
}

/// How one VM's scheduled backups are going. Times are in RFC 3339, by the controller's clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BackupJob {
    pub attachment: String,
    pub repository: String,
    pub keep: Option<Retention>,
    /// When the last good one began.
    pub last: Option<String>,
    pub next: String,
    /// The last good one is older than one and a half periods.
    pub overdue: bool,
    /// Who is making one now.
    pub worker: Option<String>,
    /// The VM has been detached, and one last backup is due. It needs cluster version 21.
    #[serde(default)]
    pub stopped: bool,
    /// The VM's volumes that are detached, and that this backup must have. Only the answer to a claim has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub volumes: Vec<String>,
    /// Those of them that a stopped VM has lost since, to a deletion or to another VM. The backup lists
    /// them as left out. Only the answer to a claim has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<String>,
    /// The ids of the volumes of later VMs of this name, whose backups must come after this one. Only the
    /// answer to a claim has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub successors: Vec<u64>,
    /// This period has had its backup, which this one must not push out. Only the answer to a claim says so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub extra: bool,
    /// Why the last try failed.
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct DueBackups {
    pub repository: String,
}

/// A place where this cluster has made backups. If it is found empty, it may be unmounted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupPlace {
    pub repository: String,
    /// The first VM that was backed up there.
    pub vm: String,
}

impl BackupPlace {
    /// Short, however long the repository's path is.
    pub fn digest(&self) -> String {
        blake3::hash(self.repository.as_bytes()).to_string()
    }
}

/// The backup that a restored volume's own backups come after, whatever their dates say.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FollowedBackup {
    /// The name that it is kept under in its repository.
    pub vm: String,
    /// Its id.
    pub backup: String,
    /// The identity of its first disk. Backups of release 0.2.0 have none.
    pub volume: Option<String>,
    /// The id of its snapshot, on its own cluster.
    pub snapshot: u64,
}

impl From<FollowedBackup> for baton_proto::FollowedBackup {
    fn from(FollowedBackup { vm, backup, volume, snapshot }: FollowedBackup) -> Self {
        Self { vm, backup, volume, snapshot }
    }
}

impl From<baton_proto::FollowedBackup> for FollowedBackup {
    fn from(it: baton_proto::FollowedBackup) -> Self {
        Self { vm: it.vm, backup: it.backup, volume: it.volume, snapshot: it.snapshot }
    }
}

/// A worker that has not repeated its claim for this long is taken to be dead.
pub const BACKUP_CLAIM_S: u64 = 60;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupClaim {
    /// A name that only this try uses.
    pub worker: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupReport {
    /// As in its claim.
    pub worker: String,
    /// The backup is whole. Pruning may still have failed.
    pub made: bool,
    pub error: Option<String>,
}

/// The names that a VM's snapshots for one repository take. One stays between backups, to tell the
/// next what has changed. So two take turns, and the rest stand in for those that can't be deleted.
pub fn backup_snapshots(vm: &str, repository: &str) -> [String; 8] {
    let sum = blake3::hash(format!("{vm} {repository}").as_bytes()).to_hex();
    ['a', 'b', 'c', 'd', 'e', 'f', 'g', 'h']
        .map(|turn| format!("backup.{vm:.100}.{sum:.16}.{turn}"))
}

/// Volumes that follow a VM's backups. `baton standby` does the work, and keeps this record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Standby {
    /// The VM's name.
    pub name: String,
    /// Drawn at random, to tell it from an earlier one of that name.
    pub id: String,
    /// 1 at first, and one more with each change.
    pub revision: u64,
    pub repository: String,
    pub state: StandbyState,
    /// The id of each volume that it has made.
    pub volumes: BTreeMap<String, u64>,
    /// The last backup that it has whole.
    pub applied: Option<StandbyUpdate>,
    /// One that is being written to the volumes, or was when its follower stopped.
    pub applying: Option<StandbyUpdate>,
    /// The id of the cluster whose backups it has applied, if that is known. It needs version 20.
    #[serde(default, skip_serializing_if = "Since::is_none")]
    #[schema(value_type = Option<String>)]
    pub cluster: Since<20, Option<String>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StandbyUpdate {
    /// The backup's id, which begins with its instant. It is empty if a rebuild of the catalog could not tell.
    pub backup: String,
    /// In the VM's order.
    pub volumes: Vec<String>,
    /// That of the attachment through which it is written, and of the snapshot that then keeps it.
    pub name: String,
    /// By volume, what it has set. It is noted only while a later update may have changed that. It needs version 22.
    #[serde(default, skip_serializing_if = "Since::is_none")]
    #[schema(value_type = Option<BTreeMap<String, StandbySettings>>)]
    pub settings: Since<22, Option<BTreeMap<String, StandbySettings>>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StandbySettings {
    pub limits: Limits,
    pub follows: Option<FollowedBackup>,
}

words! {
    StandbyState {
        Following = "following",
        Promoting = "promoting",
        Promoted = "promoted",
    }
}
