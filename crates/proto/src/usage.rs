//! What a host tells a controller, when asked, of its VMs' requests in the last few seconds.

use serde::{Deserialize, Serialize};

use crate::admin::Latencies;
use crate::{NodeId, ShardId};

/// Which of a host's disks are added up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grouping {
    Volume,
    Vm,
    Host,
    /// Those whose targets are on one node.
    Node,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Volume { name: String, attachment: String },
    Vm(String),
    Host,
    Node(NodeId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub subject: Subject,
    pub figures: Figures,
    /// Only for a node, whose percentiles span many hosts.
    pub times: Latencies,
}

/// A request that has no answer yet counts in the times, with its wait so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    /// The time that these cover.
    pub span_us: u32,
    pub requests: u64,
    pub bytes: u64,
    pub read_p99_us: u32,
    pub write_p99_us: u32,
    /// For how long a limit held requests back. Of several disks, the longest.
    pub throttled_us: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskWaits {
    pub volume: String,
    pub figures: Figures,
    /// `None` if it has had no request.
    pub mean_us: Option<u32>,
    /// More of its time went to writes than to reads.
    pub mostly_writes: bool,
    /// Its replicas, the target first.
    pub shards: Vec<ShardId>,
    pub path: PathState,
}

/// What an agent knows of the way from one disk to its target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PathState {
    /// The mean time from sending one of its requests until the answer.
    pub round_trip_us: u32,
    /// Zero if there has been no ping lately. One is sent only when an answer is late.
    pub ping_us: u32,
    /// What it has sent has long had no answer.
    pub is_stuck: bool,
    /// The host's link or CPU is short, so it paces all its disks.
    pub is_paced: bool,
    /// It has writes that wait for a migration's source to let go.
    pub is_held: bool,
    pub lacks_room: bool,
}
