//! What each of Baton's processes needs: a data folder of its own, the cluster's version,
//! and a port for monitoring.

pub mod audit;
mod folder;
mod monitor;
mod systemd;
mod version;

pub use folder::{
    DataFolder, FolderError, Problem, create_folder, file_id, is_claimed, is_labelled,
    write_atomically, write_secret,
};
pub use monitor::{Monitor, NOT_READY, Response};
pub use systemd::{announce_start, is_under_systemd, store_descriptor, take_stored_descriptor};
pub use version::{ClusterVersion, Labelled, Labelling};

/// Linux draws this file afresh at each boot.
pub const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
