//! The token with which a machine joins.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use baton_proto::{Role, is_valid_name};

/// Spelled `NAME:ROLE+ROLE@API/AUTHORITY/SECRET`.
///
/// The name and the roles only tell the joiner what to ask for. What it may have is in the catalog.
#[derive(Clone, PartialEq)]
pub struct JoinToken {
    pub name: String,
    pub roles: Vec<Role>,
    /// A controller's API.
    pub api: SocketAddr,
    /// The fingerprint of the authority's certificate, which proves the cluster to the joiner.
    pub authority: String,
    /// Proves the joiner to the cluster.
    pub secret: String,
}

#[derive(Debug, thiserror::Error)]
#[error("that is not a token from `baton invite`")]
pub struct BadToken;

impl fmt::Display for JoinToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, roles, api, authority, secret } = self;
        let roles: Vec<_> = roles.iter().map(|role| role.as_str()).collect();
        write!(f, "{name}:{}@{api}/{authority}/{secret}", roles.join("+"))
    }
}

impl FromStr for JoinToken {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        let parse = || {
            let (name, rest) = text.split_once(':').filter(|(name, _)| is_valid_name(name))?;
            let (roles, rest) = rest.split_once('@')?;
            let (api, rest) = rest.split_once('/')?;
            let (authority, secret) = rest.split_once('/')?;
            Some(Self {
                name: name.into(),
                roles: roles.split('+').map(|role| role.parse().ok()).collect::<Option<_>>()?,
                api: api.parse().ok()?,
                authority: authority.into(),
                secret: secret.into(),
            })
        };
        parse().ok_or(BadToken)
    }
}
