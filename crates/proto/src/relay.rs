//! A [`Recall`] that a controller carries to a node which can't start, and the answer that it carries back.

use serde::{Deserialize, Serialize};

use crate::peer::{Recall, Recalled};
use crate::{DiskId, Mark, ReplicaId, ShardId, VolumeId};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Question {
    pub volume: VolumeId,
    /// The replica in doubt, and its disk.
    pub from: ReplicaId,
    pub disk: DiskId,
    pub to: ShardId,
    pub recall: Recall,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub question: Question,
    pub recalled: Recalled,
    /// The marks that the shard has seen on the asker's disk. Its heartbeats would have shown those.
    pub marks: Vec<Mark>,
}
