//! What each of Baton's processes needs: a data folder of its own, the cluster's version,
//! and a port for monitoring.

mod folder;
mod monitor;
mod version;

pub use folder::{
    DataFolder, FolderError, Problem, create_folder, file_id, is_labelled, write_atomically,
    write_secret,
};
pub use monitor::{Monitor, NOT_READY, Response};
pub use version::{ClusterVersion, Labelled, Labelling};

/// Linux draws this file afresh at each boot.
pub const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Tells systemd, if it started this process, that the config is good, and that an agent's
/// exports are open. It must not wait for any other member: they may start in any order.
pub fn announce_start() {
    // If this fails, systemd says that the start has timed out.
    let _ = sd_notify::notify(false, &[sd_notify::NotifyState::Ready]);
}
