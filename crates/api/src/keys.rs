//! Certificates, the authority, and joining.

use std::collections::BTreeMap;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Role;

/// What a member last showed a controller. Times are in seconds since 1970.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    pub role: Role,
    pub name: String,
    /// The number of the authority that signed it.
    pub authority: u32,
    /// 0 if it has not connected since the catalog was rebuilt. Its authority is then presumed.
    pub expires_s: u64,
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Authority {
    /// 1 for a cluster's first, and one more at each replacement.
    pub number: u32,
    pub expires_s: u64,
    /// The earlier authority, for as long as it is still accepted.
    pub replacing: Option<u32>,
    /// The members that have yet to hear of the latest change, such as `host h7`.
    pub behind: Vec<String>,
    /// Those of them that are running, and so are about to hear of it.
    #[serde(default)]
    pub running: Vec<String>,
    /// What a client should trust: the contents of `ca.pem`.
    pub pem: String,
}

/// Reads every member's metrics, and can do nothing else. It ends when its authority is retired.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct MetricsToken {
    pub token: String,
}

/// Names the authority that a call is about, so that a repeat doesn't act on its successor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AuthorityNumber {
    pub number: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewInvitation {
    /// The machine's name, which each of its members takes.
    pub name: String,
    pub roles: Vec<Role>,
    /// How long the token lasts: up to a day, and 15 minutes if left out.
    pub valid_for_s: Option<u64>,
    /// Lets it join under a name that is in use, as after its credentials were lost.
    #[serde(default)]
    pub again: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Invitation {
    /// For `baton join`. It replaces any earlier token for that name.
    pub token: String,
    pub expires_s: u64,
    /// The first volumes that can't do without the disks of the node that has this name now.
    #[serde(default)]
    pub needed_by: Vec<String>,
}

/// Without these, no other key gets the name of a node whose disks a volume can't do without.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct JoinOptions {
    /// The address of the node whose data this machine has.
    #[param(value_type = Option<String>)]
    pub has_data_of: Option<IpAddr>,
    /// The number in the file `disk-id` of that data. Two machines may have had one address.
    pub has_disk: Option<u64>,
    pub accept_data_loss: bool,
}

/// One member's half of an invitation.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Join {
    pub role: Role,
    pub name: String,
    /// From the token.
    pub secret: String,
    /// A certificate signing request for a P-256 key, in PEM. Only its key is used.
    pub request: String,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Joined {
    /// The contents of `cert.pem`.
    pub chain: String,
    /// The contents of `ca.pem`.
    pub trusted: String,
    /// The addresses that nodes and hosts dial.
    pub controllers: Vec<String>,
    /// Only for a controller.
    pub secrets: Option<ControllerSecrets>,
    /// Only for a node whose name has been in use.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former: Option<FormerNode>,
}

/// What the cluster knows of the config that a node has last run with.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct FormerNode {
    pub rack: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    pub cores: u16,
    pub port: u16,
    /// Empty if this controller has not heard from that node since it started.
    pub drives: Vec<String>,
    /// The most room that any of those had. Its config may have set that.
    #[serde(default)]
    pub drive_capacity_bytes: u64,
}

/// What all of a cluster's controllers share.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct ControllerSecrets {
    /// The contents of `ca.key`.
    pub authority: String,
    pub admin_tokens: BTreeMap<String, String>,
    pub read_tokens: BTreeMap<String, String>,
    pub etcd: Vec<String>,
    /// The contents of etcd's `ca.key`, if the controllers' machines run etcd themselves.
    pub etcd_authority: Option<String>,
}
