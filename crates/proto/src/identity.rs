//! Who a member of the cluster is, as its certificate says.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{ControlId, HostId, NodeId, Party, ShardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Node,
    Host,
    Control,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Role::Node => "node",
            Role::Host => "host",
            Role::Control => "control",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a role is node, host or control")]
pub struct UnknownRole;

impl FromStr for Role {
    type Err = UnknownRole;

    fn from_str(text: &str) -> Result<Self, UnknownRole> {
        let roles = [Role::Node, Role::Host, Role::Control];
        roles.into_iter().find(|role| role.as_str() == text).ok_or(UnknownRole)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Identity {
    pub role: Role,
    pub name: String,
}

impl Identity {
    pub fn new(role: Role, name: impl Into<String>) -> Self {
        Self { role, name: name.into() }
    }

    /// This member as one end of a connection. `shard` matters only to a node.
    pub fn party(&self, shard: u16) -> Party {
        match self.role {
            Role::Node => Party::Shard(ShardId { node: NodeId::named(&self.name), index: shard }),
            Role::Host => Party::Host(HostId::named(&self.name)),
            Role::Control => Party::Control(ControlId::named(&self.name)),
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.role, self.name)
    }
}

pub const NAME_BYTES_MAX: usize = 128;
/// What [`is_valid_name`] demands, for error messages.
pub const NAME_RULE: &str = "1 to 128 of A-Za-z0-9._- that start with a letter or a digit";

/// Whether a volume may go by this: a name, or the `~NAME.ID` of one that is deleted but kept for
/// its snapshots.
pub fn is_volume_label(label: &str) -> bool {
    match label.strip_prefix('~').and_then(|rest| rest.rsplit_once('.')) {
        Some((name, id)) => is_valid_name(name) && is_valid_name(id),
        None => is_valid_name(label),
    }
}

/// Whether a member, rack, volume, attachment or migration may have this name.
pub fn is_valid_name(name: &str) -> bool {
    name.len() <= NAME_BYTES_MAX
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}
