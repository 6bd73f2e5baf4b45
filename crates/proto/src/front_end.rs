//! How a hypervisor reaches its disks at its host's agent.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrontEnd {
    #[default]
    Nbd,
    VhostUserBlk,
}

/// What an agent needs in order to be a disk's virtio device, which over NBD is the hypervisor's part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VhostUserDisk {
    /// It names the disk's socket.
    pub slot: u8,
    pub serial: String,
}

/// The socket of one vhost-user disk, from the NBD socket of its export. It is no longer than that.
pub fn vhost_user_socket(nbd_socket: &str, slot: u8) -> String {
    format!("{}v{slot:02}", nbd_socket.strip_suffix("sock").unwrap_or(nbd_socket))
}
