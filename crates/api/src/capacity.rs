//! How full the cluster is, and whether it has room to repair a loss.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::words;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Capacity {
    pub total: SpaceUse,
    pub racks: Vec<RackCapacity>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub zones: Vec<ZoneCapacity>,
    /// Volumes that have no target to tell their sizes. They count as empty in the losses.
    pub unmeasured_volumes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ZoneCapacity {
    pub name: String,
    #[serde(flatten)]
    pub space: SpaceUse,
    pub if_lost: Repairability,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RackCapacity {
    pub name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    #[serde(flatten)]
    pub space: SpaceUse,
    pub if_lost: Repairability,
    pub nodes: Vec<NodeCapacity>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeCapacity {
    pub name: String,
    #[serde(flatten)]
    pub space: SpaceUse,
    pub if_lost: Repairability,
}

/// Each replica counts, so the total has every volume three times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SpaceUse {
    pub capacity_bytes: u64,
    /// The volumes' sizes.
    pub provisioned_bytes: u64,
    /// What has been written, and what snapshots keep.
    pub used_bytes: u64,
    /// About how much more would be used if clones did not share their images.
    pub shared_bytes: u64,
    /// Promised to rebuilds, moves and fills.
    pub reserved_bytes: u64,
    /// What may still be promised to those.
    pub free_for_copies_bytes: u64,
}

impl std::iter::Sum for SpaceUse {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |a, b| Self {
            capacity_bytes: a.capacity_bytes.saturating_add(b.capacity_bytes),
            provisioned_bytes: a.provisioned_bytes.saturating_add(b.provisioned_bytes),
            used_bytes: a.used_bytes.saturating_add(b.used_bytes),
            shared_bytes: a.shared_bytes.saturating_add(b.shared_bytes),
            reserved_bytes: a.reserved_bytes.saturating_add(b.reserved_bytes),
            free_for_copies_bytes: a.free_for_copies_bytes.saturating_add(b.free_for_copies_bytes),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Repairability {
    pub outlook: Outlook,
    /// What the rebuild would take on the other nodes.
    pub copied_bytes: u64,
    /// The room that they lack for that.
    pub room_needed_bytes: u64,
    /// The volumes that would not get three replicas again.
    pub unrepaired_volumes: u64,
    /// Those of them that would lose their majority, and stop.
    #[serde(default)]
    pub stopped_volumes: u64,
}

words! {
    Outlook {
        Repairable = "repairable",
        NoRoom = "no_room",
        /// Room would not help: some volume has no other node in a rack or zone that it may use, or no majority.
        NoNode = "no_node",
    }
}
