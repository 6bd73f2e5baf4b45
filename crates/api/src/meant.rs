//! How a call that destroys or fences names what it means.

use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::{Attachment, Migration, Snapshot, SnapshotExport, Volume};

/// What the caller saw when it decided on a call. If that is no longer so when the call runs, it
/// does nothing, and is answered 409 `changed`. What is left out is fixed when the call begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Meant {
    /// The `id` of the volume, snapshot or write-off. Only calls on those take it.
    #[serde(rename = "if_id")]
    pub id: Option<u64>,
    /// The `revision` of the volume, or of the attachment whose migration is to begin. No other call takes it.
    #[serde(rename = "if_revision")]
    pub revision: Option<u64>,
    /// The `generation` of the attachment, migration or export. Only calls on those take it.
    #[serde(rename = "if_generation")]
    pub generation: Option<u64>,
    /// The `id` of the snapshot to go back to. Only a revert takes it.
    #[serde(rename = "if_snapshot")]
    pub snapshot: Option<u64>,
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

impl Migration {
    pub fn meant(&self) -> Meant {
        Meant::generation(self.generation)
    }
}
