//! A host agent's settings.

use std::net::IpAddr;
use std::path::PathBuf;

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use crate::helper::Helper;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// As in its certificate.
    pub name: String,
    /// Where it connects from, and serves its metrics.
    pub address: IpAddr,
    /// The folder with `ca.pem`, `cert.pem` and `key.pem`. It must be writable, for renewals.
    pub credentials: PathBuf,
    /// Where it keeps its exports, to serve them again after a restart.
    pub data: PathBuf,
    pub metrics_port: u16,
    pub controllers: Vec<baton_net::Address>,
    /// The folder for the exports' sockets, which no other agent may share. By default it is
    /// within `data`. VMs hold on to these paths, so change it only while nothing is attached.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sockets: Option<PathBuf>,
    /// The name or number of a group that may use the exports, besides the agent's own user.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub socket_group: Option<String>,
    /// Also present each attached volume as a kernel block device. See docs/OPENSTACK.md.
    ///
    /// Nova can then use the volumes, since it takes no NBD socket. Its speed was not measured. It
    /// is off since it needs the nbd driver of Linux 5.14 and the right to configure it, and QEMU
    /// needs neither. Turn it on for hosts that Nova manages (journal/block-devices.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub devices: bool,
    /// Kubelet's folder, such as `/var/lib/kubelet`. See docs/KUBERNETES.md.
    ///
    /// The agent then asks each of KubeVirt's launchers whether its guest has left, without which a busy
    /// VM can't migrate. It is off since it takes a thread for each VM, and needs the helper.
    /// Turn it on for hosts that run KubeVirt (journal/kubernetes.md).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kubelet: Option<PathBuf>,
    /// The longest wait that it spins through, while it serves one or two busy disks. The default is
    /// 600, and with 0 it always sleeps.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spin_us: Option<u16>,
    /// How many more threads may encrypt and move large requests, while the agent's own would be full.
    /// The default is one for every four CPUs, and at most four.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub io_threads: Option<u8>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ConfigError {
    #[error("`controllers` is empty: list at least one, such as \"10.0.0.1:7401\"")]
    NoControllers,
    #[error("`metrics_port` may not be 0")]
    MetricsPort,
    #[error("`socket_group` needs `sockets` too: a folder that the group can reach")]
    GroupWithoutFolder,
    #[error("`kubelet` must be an absolute path, such as \"/var/lib/kubelet\"")]
    RelativeKubelet,
    #[error(
        "with `kubelet` the agent needs its helper, or must run as root, or no launcher's libvirt \
         would answer it: start it by the package's unit, or see `baton host helper --help`"
    )]
    KubeletWithoutRoot,
    #[error("`socket_group` is {0:?}, but this machine has no such group")]
    UnknownGroup(String),
}

impl Config {
    pub(crate) fn io_threads(&self) -> usize {
        let cpus = || std::thread::available_parallelism().map_or(1, usize::from);
        self.io_threads.map_or_else(|| (cpus() / 4).min(4), usize::from)
    }

    pub fn check(&self) -> Result<(), ConfigError> {
        if self.controllers.is_empty() {
            Err(ConfigError::NoControllers)
        } else if self.metrics_port == 0 {
            Err(ConfigError::MetricsPort)
        } else if self.socket_group.is_some() && self.sockets.is_none() {
            Err(ConfigError::GroupWithoutFolder)
        } else if self.kubelet.as_ref().is_some_and(|it| it.is_relative()) {
            Err(ConfigError::RelativeKubelet)
        } else if self.kubelet.is_some()
            && !geteuid().is_root()
            && Helper::of_this_process().is_none()
        {
            Err(ConfigError::KubeletWithoutRoot)
        } else {
            self.socket_group_id().map(drop)
        }
    }

    pub(crate) fn socket_group_id(&self) -> Result<Option<u32>, ConfigError> {
        let Some(group) = &self.socket_group else { return Ok(None) };
        let by_name = || Some(uzers::get_group_by_name(group)?.gid());
        let id = group.parse().ok().or_else(by_name);
        id.map(Some).ok_or_else(|| ConfigError::UnknownGroup(group.clone()))
    }
}
