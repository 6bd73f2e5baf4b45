//! How a call that destroys or fences names what it means.

use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::{
    Attachment, BackupSchedule, Connection, Migration, Snapshot, SnapshotExport, Standby, Volume,
};

/// What the caller saw when it decided on a call. If that is no longer so when the call runs, it
/// does nothing, and is answered 409 `changed`. What is left out is fixed when the call begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Meant {
    /// The `id` of the volume, snapshot, connection, schedule or write-off, or the digest of a standby's.
    /// Only calls on those take it.
    #[serde(rename = "if_id")]
    pub id: Option<u64>,
    /// The `revision` of the volume or standby, or of the attachment whose migration is to begin.
    /// A call on a member, a drive, a schedule or the settings takes the cluster's [`Revision`].
    #[serde(rename = "if_revision")]
    pub revision: Option<u64>,
    /// The `generation` of the attachment, migration or export. Only calls on those take it.
    #[serde(rename = "if_generation")]
    pub generation: Option<u64>,
    /// The `id` of the snapshot to go back to. Only a revert takes it.
    #[serde(rename = "if_snapshot")]
    pub snapshot: Option<u64>,
}

/// Changes with any member, with a node's mode, disks or drives, with the settings, and when a schedule is deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Revision {
    pub revision: u64,
}

impl Meant {
    pub fn id(id: u64) -> Self {
        Self { id: Some(id), ..Self::default() }
    }

    pub fn revision(revision: u64) -> Self {
        Self { revision: Some(revision), ..Self::default() }
    }

    pub fn generation(generation: u64) -> Self {
        Self { generation: Some(generation), ..Self::default() }
    }

    /// Each part, with the name of its parameter.
    pub fn parts(self) -> [(&'static str, Option<u64>); 4] {
        [
            ("if_id", self.id),
            ("if_revision", self.revision),
            ("if_generation", self.generation),
            ("if_snapshot", self.snapshot),
        ]
    }
}

impl Volume {
    pub fn meant(&self) -> Meant {
        Meant { id: Some(self.id), ..Meant::revision(self.revision) }
    }
}

impl Snapshot {
    pub fn meant(&self) -> Meant {
        Meant::id(self.id)
    }
}

impl SnapshotExport {
    pub fn meant(&self) -> Meant {
        Meant::generation(self.generation)
    }
}

impl Attachment {
    pub fn meant_to_migrate(&self) -> Meant {
        Meant { revision: self.revision, ..self.meant() }
    }

    pub fn meant(&self) -> Meant {
        Meant::generation(self.generation)
    }
}

impl Connection {
    pub fn meant(&self) -> Meant {
        Meant::id(self.id.0.unwrap_or(0))
    }
}

impl BackupSchedule {
    pub fn meant(&self) -> Meant {
        Meant::id(self.id.0.unwrap_or(0))
    }
}

impl Standby {
    pub fn meant(&self) -> Meant {
        let digest = blake3::hash(self.id.as_bytes());
        let id = digest.as_bytes().first_chunk().copied().map(u64::from_le_bytes);
        Meant { id, ..Meant::revision(self.revision) }
    }
}

impl Migration {
    pub fn meant(&self) -> Meant {
        Meant::generation(self.generation)
    }
}
