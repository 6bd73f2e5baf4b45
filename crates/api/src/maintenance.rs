//! Maintenance: stopping several nodes at once, marking a host, and the pace of repair.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Node;

/// What kind of place a group of nodes shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    Rack,
    Zone,
}

impl Domain {
    pub fn noun(self) -> &'static str {
        match self {
            Self::Rack => "rack",
            Self::Zone => "zone",
        }
    }

    /// The name of the one that a node is in.
    pub fn of<'a>(self, zone: Option<&'a str>, rack: &'a str) -> Option<&'a str> {
        match self {
            Self::Rack => Some(rack),
            Self::Zone => zone,
        }
    }
}

/// A rack, or a zone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rack {
    pub name: String,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RackDrain {
    /// For so long from now, up to a day, its nodes may be away and no rebuild begins. An undrain ends that.
    pub window_s: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct StoppedWith {
    /// The nodes that would be stopped at the same time, with commas between.
    pub with: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CanStop {
    pub can_stop: bool,
    /// Why not.
    pub reason: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HostChange {
    pub maintenance: bool,
}

/// An answer has them all, and a change only those that are to change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpkeepSettings {
    /// How long a node may be away before its replicas are rebuilt elsewhere.
    pub grace_s: Option<u64>,
    /// How long after a fault, or a controller's start, nothing is balanced.
    pub hold_down_s: Option<u64>,
    /// The most replicas that are copied to one shard at a time.
    pub rebuilds_per_shard: Option<usize>,
    /// How long a migration's calls can be repeated once it is over.
    pub migration_memory_s: Option<u64>,
}
