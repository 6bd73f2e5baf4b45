//! `cluster.json`, by which scripts find a local cluster.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::Ipv4Addr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use baton_proto::Role;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{At, Error};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The first controller's API.
    pub api: String,
    pub token: String,
    /// A token that may look but change nothing.
    pub read_token: String,
    pub processes: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub role: Role,
    pub name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rack: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    pub pid: u32,
    pub address: Ipv4Addr,
    pub data: PathBuf,
    /// A node's drives, each a folder within `data`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drives: Vec<PathBuf>,
    /// A node's folder for what outlives its process, and not its machine's boot. To remove it while
    /// the node is down is a reboot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runtime: Option<PathBuf>,
    pub metrics: String,
    /// A controller's own API.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub api: Option<String>,
    pub log: PathBuf,
    pub argv: Vec<String>,
}

impl Manifest {
    pub fn read(dir: &Path) -> Result<Self, Error> {
        read_json(&Self::path(dir))?.ok_or_else(|| Error::NotRunning(dir.to_owned()))
    }

    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Error> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => serde_json::from_slice(&read.at(path)?).at(path),
    }
}

/// Readers see all of the file or none. It holds tokens, so only its owner may read it.
pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    let draft = path.with_extension("draft");
    let mut options = File::options();
    options.write(true).create(true).truncate(true).mode(0o600);
    let mut file = options.open(&draft).at(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(value).at(path)?).at(&draft)?;
    file.sync_all().at(&draft)?;
    fs::rename(&draft, path).at(path)
}
