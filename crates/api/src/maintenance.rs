//! Stopping several nodes at once.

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
