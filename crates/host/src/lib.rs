//! The host agent's process: NBD or vhost-user in, sessions out.
//!
//! One thread does all I/O. It reads clients' requests (`frontend`), hands them to the protocol
//! ([`baton_core::agent`]), and moves that one's messages ([`baton_net`]). The other threads sleep
//! most of the time: one does all that touches a file (`archive`), one serves metrics, one talks to
//! each `libvirt`, and one may look after the kernel's block devices (`devices`). Those of
//! `handover` wait for an order to restart, and those of `lasting` talk to the process that keeps guests'
//! connections open through a crash. What needs privileges is left to another process, the `helper`.

mod archive;
mod client;
mod config;
mod devices;
mod exports;
mod frontend;
mod handover;
mod helper;
mod histogram;
mod last_write;
mod lasting;
mod latency;
mod libvirt;
mod machine;
mod metrics;
mod monitor;
pub mod nbd;
mod redial;
mod rights;
mod server;
mod slots;
mod sockets;
mod usage;
pub mod vhost_user;
mod volume_metrics;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use baton_daemon::{ClusterVersion, DataFolder, FolderError};
use baton_net::{Credentials, Directory, PkiError, WaitError, Waiter};
use baton_proto::{Identity, Role, Version};
use tracing::warn;

pub use crate::config::{Config, ConfigError};
pub use crate::devices::{RESIZER_VERB, SYNC_VERB, run_resizer, run_sync};
pub use crate::handover::{
    ASK_FLAG, Inheritance, RestartError, TAKE_OVER_FLAG, answer_predecessor, restart,
};
use crate::helper::Helper;
pub use crate::helper::run_helper;
pub use crate::lasting::{HOLDER_VERB, run_holder};
pub use crate::libvirt::{note_departure, note_start};
use crate::server::Server;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Credentials(#[from] PkiError),
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Wait(#[from] WaitError),
    #[error("can't keep sockets in {}: {source}", folder.display())]
    Sockets { folder: PathBuf, source: io::Error },
    #[error(
        "can't restore the exports in {}.*: {source}; without those, a controller sends them anew",
        path.display()
    )]
    Exports { path: PathBuf, source: io::Error },
    #[error("`devices` is set, but the kernel's nbd driver is out of reach; `modprobe nbd`: {0}")]
    Devices(io::Error),
    #[error("can't serve metrics on {address}: {source}")]
    Metrics { address: SocketAddr, source: io::Error },
    #[error(transparent)]
    TakeOver(io::Error),
    #[error("can't wait for events: {0}")]
    Poll(#[from] io::Error),
}

/// Finds what can be found wrong without starting anything.
pub fn check(config: &Config) -> Result<Credentials, Error> {
    config.check()?;
    Ok(Credentials::load_as(&config.credentials, &Identity::new(Role::Host, &config.name))?)
}

/// Serves until the process is ended or [restarted](restart). A crash loses nothing: what was
/// acknowledged is on the replicas, and the rest is replayed or sent again.
pub fn run(config: Config, inheritance: Option<Inheritance>) -> Result<(), Error> {
    let credentials = check(&config)?;
    if (config.devices || config.kubelet.is_some()) && Helper::of_this_process().is_none() {
        warn!(
            "it has no helper, so it reads what tenants send with the rights of root: start it by the \
             package's unit, or see `baton host helper --help`"
        );
    }
    let cluster = credentials.cluster().to_string();
    let folder = DataFolder::claim(&config.data, &cluster, &config.name)?;
    folder.check_unlabelled(|| Directory::check_format(&folder.path().join("directory")))?;
    let version = await_version(&config, &credentials, &folder)?;
    let mut server = Server::new(&config, &credentials, &version, inheritance)?;
    // Only now, so that the other threads keep long ones.
    baton_net::ask_for_short_slices();
    baton_daemon::announce_start();
    loop {
        server.turn()?;
    }
}

/// An agent with no label need not wait here. It has lines only to members that serve, and takes its
/// version from the first.
fn await_version(
    config: &Config,
    credentials: &Credentials,
    folder: &DataFolder,
) -> Result<ClusterVersion, Error> {
    let version = folder.cluster_version(None);
    if version.get() != Version::NONE {
        let waiter = Waiter {
            credentials,
            address: config.address,
            metrics_port: config.metrics_port,
            ports: None,
            controllers: &config.controllers,
            directory: &folder.path().join("directory"),
        };
        version.raise(waiter.wait(version.get())?).expect("a version that was heard is known");
    }
    Ok(version)
}

/// For the samples of what is kept in JSON.
#[cfg(test)]
fn as_json<T: serde::Serialize + serde::de::DeserializeOwned>() -> impl baton_samples::Encoding<T> {
    (|it: &T| serde_json::to_string(it).unwrap(), |text: &str| serde_json::from_str(text).ok())
}
