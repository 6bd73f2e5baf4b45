//! Who is busy, and where a VM's requests wait.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::words;

words! {
    /// What is listed.
    TopOf {
        Volumes = "volumes",
        Vms = "vms",
        Hosts = "hosts",
        Nodes = "nodes",
    }
}

words! {
    /// What comes first.
    TopBy {
        Iops = "iops",
        Bandwidth = "bandwidth",
        /// Of reads or of writes, whichever is longer.
        P99 = "p99",
        Throttled = "throttled",
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TopQuery {
    /// `volumes` if left out.
    #[param(inline)]
    pub of: Option<TopOf>,
    /// `iops` if left out.
    #[param(inline)]
    pub by: Option<TopBy>,
    /// The most rows to return: 1 to 1,000, and 100 if left out.
    pub limit: Option<usize>,
}

/// VMs' requests in the last 2 to 4 s. Only the list that was asked for is filled.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Top {
    pub volumes: Vec<TopRow>,
    pub vms: Vec<TopRow>,
    pub hosts: Vec<TopRow>,
    /// Each with the volumes whose targets it has now. Only this list has idle rows.
    pub nodes: Vec<TopRow>,
    /// These did not answer in time, so their VMs are missing.
    pub silent_hosts: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TopRow {
    pub name: String,
    /// A volume's VM.
    pub attachment: Option<String>,
    /// A volume's or a VM's.
    pub host: Option<String>,
    #[serde(flatten)]
    pub traffic: Traffic,
    /// A node's.
    pub storage: Option<NodeSpeed>,
}

/// As the agents time it. A request that has no answer yet counts in the times, with its wait so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    pub iops: f64,
    pub mib_per_s: f64,
    /// 0 if there were none.
    pub read_p99_us: u64,
    pub write_p99_us: u64,
    /// The share of the time, from 0 to 1, in which a volume's limit held requests back. Of several
    /// volumes, the highest.
    pub throttled_share: f64,
}

/// By the node's latest report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeSpeed {
    pub node: String,
    pub up: bool,
    pub flush_us: u64,
    pub slowest_drive: Option<String>,
    /// The mean time of that drive's operations.
    pub drive_latency_us: u64,
    /// Why it is, or lately was, far slower than its peers.
    pub sickness: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VmWaits {
    pub attachment: String,
    /// During a migration, each is listed for both hosts.
    pub disks: Vec<DiskWaits>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskWaits {
    pub volume: String,
    pub host: String,
    #[serde(flatten)]
    pub traffic: Traffic,
    pub mean_us: u64,
    pub waits_for: WaitsFor,
    /// That, in a sentence which names the node or the drive.
    pub explanation: String,
    /// The target's comes first.
    pub replicas: Vec<NodeSpeed>,
}

words! {
    /// Where most of a disk's time goes.
    WaitsFor {
        /// It is idle, or its requests are quick.
        Nothing = "nothing",
        Limit = "limit",
        Migration = "migration",
        Room = "room",
        Host = "host",
        Network = "network",
        Node = "node",
        Drive = "drive",
    }
}
