//! A copy of the first shard's [`DiskId`], for `baton join`, which can't open the store.
//!
//! It shows that this machine has the disks that the catalog knows, and so shuts out nothing.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};

use baton_proto::DiskId;

const FILE: &str = "disk-id";

/// What the node with this data folder has last reported.
pub fn reported_disk(data: &Path) -> Option<DiskId> {
    fs::read_to_string(data.join(FILE)).ok()?.trim().parse().ok().map(DiskId)
}

/// Returns where to send each report's id, and what a thread must run, since a shard can't wait for a file.
pub fn recorder(data: PathBuf) -> (SyncSender<DiskId>, impl FnOnce() + Send) {
    let (reports, inbox) = mpsc::sync_channel::<DiskId>(1);
    let record = move || {
        let mut recorded = reported_disk(&data);
        for disk in inbox {
            // A full folder is tried again at the next report.
            if recorded != Some(disk)
                && baton_daemon::write_atomically(data.join(FILE), disk.0.to_string().as_bytes())
                    .is_ok()
            {
                recorded = Some(disk);
            }
        }
    };
    (reports, record)
}
