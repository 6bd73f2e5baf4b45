//! Snapshots, their exports, and the volumes that are made from them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Exports, FollowedBackup, Limits};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSnapshot {
    pub name: String,
    /// One volume, or several of one attachment.
    pub volumes: Vec<String>,
    /// Only with the `creator` that it was made with can an unfinished volume be snapshotted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub creator: Option<String>,
    /// Any of the volumes may be detached, or only being exported. Those are taken one by one, so the
    /// snapshot is of one instant only if each still has its `revision` afterwards.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub apart: bool,
}

/// Its volumes at one instant. It outlives them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Snapshot {
    pub name: String,
    /// It is never reused.
    pub id: u64,
    /// By the names that they had when it was taken.
    pub volumes: Vec<String>,
    /// When it was taken, in RFC 3339, by the controller's clock.
    pub created: String,
    /// One for each of `volumes`, in that order.
    pub disks: Vec<SnapshotDisk>,
    /// Where it is exported.
    pub exported: Vec<SnapshotExport>,
}

impl Snapshot {
    /// The space that it holds alone, if all of its disks can tell.
    pub fn held_bytes(&self) -> Option<u64> {
        self.disks.iter().map(|disk| disk.held_bytes).sum()
    }
}

/// One volume's part of a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotDisk {
    pub volume: String,
    /// The volume's id, since its name may pass to another.
    #[serde(default)]
    pub volume_id: Option<u64>,
    /// The volume's size at the time.
    pub size_bytes: u64,
    /// What deleting it would free on each replica: the space that neither the volume nor another
    /// snapshot shares. Null in the answer to a `POST`, and while the volume is unavailable.
    pub held_bytes: Option<u64>,
    /// The volume's, as they are now or were at its deletion. Null in the answer to a `POST`.
    #[serde(default)]
    pub limits: Option<Limits>,
    /// The volume's, in the same way.
    #[serde(default)]
    pub follows: Option<FollowedBackup>,
    /// The volume was created empty, and not by a restore, an import, a standby, a clone or a salvage.
    /// False in the answer to a `POST`.
    #[serde(default)]
    pub began_blank: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSnapshotExport {
    pub host: String,
    /// An earlier snapshot of the same volumes.
    pub since: Option<String>,
}

/// A snapshot's volumes on one host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotExport {
    pub host: String,
    /// No other export has the same.
    pub generation: u64,
    /// With this, each export has the block status context `qemu:dirty-bitmap:SINCE`.
    pub since: Option<String>,
    /// Each volume's read-only NBD URI on `host`.
    #[schema(value_type = BTreeMap<String, String>)]
    pub exports: Exports,
}

/// What a clone is made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Origin {
    pub snapshot: String,
    /// One of the snapshot's volumes.
    pub volume: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revert {
    /// A snapshot of this volume.
    pub snapshot: String,
}
