//! A [`Recall`] that a controller carries to a node which can't start, and the answer that it carries back.

use serde::{Deserialize, Serialize};

use crate::peer::{Recall, Recalled};
use crate::{DiskId, Entry, Mark, ReplicaId, ShardId, VolumeId};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Question {
    pub volume: VolumeId,
    /// The replica in doubt, and its disk.
    pub from: ReplicaId,
    pub disk: DiskId,
    pub to: ShardId,
    pub recall: Recall,
    /// The asker has had all of its answers, and must catch up with that shard's log.
    pub wants_entries: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub question: Question,
    pub recalled: Recalled,
    /// The marks that the shard has seen on the asker's disk. Its heartbeats would have shown those.
    pub marks: Vec<Mark>,
    /// If they were wanted: the next entries after the asker's last.
    pub entries: Vec<Entry>,
}
