//! A controller's settings.

use std::net::IpAddr;
use std::path::PathBuf;

use baton_net::CERTIFICATE_LIFE;
use baton_proto::Version;
use serde::{Deserialize, Serialize};

const TOKEN_CHARS_MIN: usize = 16;
const LIFE_MAX_S: u64 = 10 * CERTIFICATE_LIFE.as_secs();

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// As in its certificate.
    pub name: String,
    /// Where it listens. Anywhere but on loopback, the API is served over TLS.
    pub address: IpAddr,
    /// DNS names or further addresses by which clients reach the API.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also_named: Vec<String>,
    /// The folder with `ca.key`, `ca.pem`, `cert.pem` and `key.pem`. It must be writable.
    pub credentials: PathBuf,
    /// How long the certificates that it signs last. They are renewed with a third of that left.
    #[serde(default = "certificate_life_s")]
    pub certificate_life_s: u64,
    /// The folder of the embedded catalog.
    pub data: PathBuf,
    /// The port that nodes, hosts and the other controllers dial.
    pub port: u16,
    pub api_port: u16,
    pub metrics_port: u16,
    /// Tokens that may make any call, each with the name that the audit log gives its holder.
    pub admin_tokens: Tokens,
    /// Tokens that may only `GET`.
    #[serde(default, skip_serializing_if = "Tokens::is_empty")]
    pub read_tokens: Tokens,
    /// The URLs of etcd's members. With none, the catalog is embedded, and this is the cluster's
    /// only controller.
    ///
    /// With etcd, attaching and migrating outlive a controller's machine. It is off since it is
    /// another service to run, and slower: 625 migrations a second against 1,573 on one machine
    /// (journal/catalog.md). Use it where those calls can't wait for a controller to be brought back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub etcd: Vec<String>,
    /// For an `https` etcd: a folder like `credentials`, from etcd's authority. That can't be the
    /// cluster's, or etcd would let every host change the catalog.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub etcd_credentials: Option<PathBuf>,
    /// The version at which the cluster was founded, and so that of an empty catalog. Without it,
    /// an empty one waits to hear a version from the nodes, which may be half-way through an upgrade.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub founded_at_version: Option<Version>,
    #[serde(default)]
    pub upkeep: Upkeep,
}

fn certificate_life_s() -> u64 {
    CERTIFICATE_LIFE.as_secs()
}

/// Each holder's name, and its token.
pub type Tokens = std::collections::BTreeMap<String, String>;

/// The pace of repair and balancing. What is changed here holds for every controller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Upkeep {
    /// How long a node may be away before its replicas are rebuilt elsewhere.
    pub grace_s: u64,
    /// How long after start-up, or after any fault, nothing is balanced. A full node is relieved
    /// all the same.
    pub hold_down_s: u64,
    /// The most replicas that are copied to one shard at a time. One of under 64 MiB counts in part.
    pub rebuilds_per_shard: usize,
    /// How long a migration is remembered once it is over, so that a repeat of its calls gets the
    /// same answer.
    pub migration_memory_s: u64,
}

impl Upkeep {
    pub(crate) fn policy(&self) -> baton_plan::cluster::Policy {
        baton_plan::cluster::Policy {
            grace: std::time::Duration::from_secs(self.grace_s),
            hold_down: std::time::Duration::from_secs(self.hold_down_s),
            copies_per_shard: self.rebuilds_per_shard,
            slot_bytes: baton_plan::cluster::SLOT_BYTES,
        }
    }
}

impl Default for Upkeep {
    fn default() -> Self {
        Self {
            grace_s: 600,
            hold_down_s: 600,
            rebuilds_per_shard: 8,
            migration_memory_s: 7 * 24 * 3600,
        }
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ConfigError {
    #[error("`address` must be one that members can dial, not {0}")]
    Address(IpAddr),
    #[error("`port`, `api_port` and `metrics_port` must differ, and none may be 0")]
    Ports,
    #[error("`admin_tokens` is empty: add one, such as `admin_tokens.alice = \"…\"`")]
    NoAdmin,
    #[error("the token of {0} must be at least {TOKEN_CHARS_MIN} printable characters")]
    WeakToken(String),
    #[error(
        "the read token of {0} is an admin token too, so it can change anything: give it another"
    )]
    SharedToken(String),
    #[error("`etcd` takes URLs such as \"http://10.0.0.1:2379\", not {0:?}")]
    EtcdUrl(String),
    #[error("an https etcd needs `etcd_credentials`: a folder with ca.pem, cert.pem and key.pem")]
    EtcdCredentials,
    #[error("`upkeep.rebuilds_per_shard` must be at least 1")]
    NoRebuilds,
    #[error("`certificate_life_s` must be 1 to {LIFE_MAX_S}")]
    CertificateLife,
}

impl Config {
    pub fn check(&self) -> Result<(), ConfigError> {
        let ports = [0, self.port, self.api_port, self.metrics_port];
        let is_weak = |token: &String| {
            token.len() < TOKEN_CHARS_MIN || !token.bytes().all(|byte| byte.is_ascii_graphic())
        };
        let mut tokens = self.admin_tokens.iter().chain(&self.read_tokens);
        let is_admins = |token: &String| self.admin_tokens.values().any(|it| it == token);
        let is_https = |url: &String| url.starts_with("https://");
        let is_url = |url: &String| url.starts_with("http://") || is_https(url);
        if self.address.is_unspecified() {
            Err(ConfigError::Address(self.address))
        } else if (1..ports.len()).any(|i| ports[..i].contains(&ports[i])) {
            Err(ConfigError::Ports)
        } else if self.admin_tokens.is_empty() {
            Err(ConfigError::NoAdmin)
        } else if let Some((holder, _)) = tokens.find(|(_, token)| is_weak(token)) {
            // The name and the token may have been swapped.
            let shown = if is_weak(holder) { holder.clone() } else { format!("{holder:.4}…") };
            Err(ConfigError::WeakToken(shown))
        } else if let Some((holder, _)) = self.read_tokens.iter().find(|it| is_admins(it.1)) {
            Err(ConfigError::SharedToken(holder.clone()))
        } else if let Some(url) = self.etcd.iter().find(|url| !is_url(url)) {
            Err(ConfigError::EtcdUrl(url.clone()))
        } else if self.etcd_credentials.is_none() && self.etcd.iter().any(is_https) {
            Err(ConfigError::EtcdCredentials)
        } else if self.upkeep.rebuilds_per_shard == 0 {
            Err(ConfigError::NoRebuilds)
        } else if !(1..=LIFE_MAX_S).contains(&self.certificate_life_s) {
            Err(ConfigError::CertificateLife)
        } else {
            Ok(())
        }
    }
}
