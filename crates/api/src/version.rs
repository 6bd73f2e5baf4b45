//! The cluster's version, and what its members run.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Versions {
    /// Of the protocol and the formats. It rises when an upgrade is finalised. 0 if it is not yet known.
    pub cluster: u8,
    /// Every member that is neither removed nor revoked, by what it runs. The newest come first.
    pub groups: Vec<VersionGroup>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VersionGroup {
    /// Null for the members that are not connected.
    pub build: Option<Build>,
    pub controllers: Vec<String>,
    pub nodes: Vec<String>,
    pub hosts: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Build {
    /// As `baton --version` prints it.
    pub release: String,
    /// The newest version that it knows.
    pub newest: u8,
    /// The cluster's version, as these members have recorded it. 0 if they are empty.
    pub in_force: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Finalisation {
    pub version: u8,
    /// The names of members that need not be connected. Each follows if it returns on a build that
    /// knows the version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub without: Vec<String>,
}
