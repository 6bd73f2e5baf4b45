//! Keeps a block device from being published read-only and writable at once.
//!
//! A read-only pod gets a loop device, since a read-only mount would not keep it from writing. That has a page
//! cache of its own, which lasts while kubelet has it open, and which no write to the device below it reaches.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor};
use tonic::Status;

use super::failure;

/// Refuses if any of these device nodes is mounted somewhere.
pub fn check_unpublished(volume: &str, others: &[PathBuf]) -> Result<(), Status> {
    let table = Path::new("/proc/self/mountinfo");
    let mounts = fs::read(table).map_err(failure(table))?;
    let mounts = String::from_utf8_lossy(&mounts);
    for node in others {
        let folder = fs::metadata(node).map_err(failure(node))?.dev();
        let folder = format!("{}:{}", major(folder), minor(folder));
        // The third and fourth fields say which file system is mounted, and which file of it.
        let is_it = |line: &str| {
            let mut fields = line.split(' ').skip(2);
            fields.next() == Some(&folder)
                && fields.next().is_some_and(|it| Path::new(it).file_name() == node.file_name())
        };
        if mounts.lines().any(is_it) {
            return Err(Status::failed_precondition(format!(
                "one pod on this node would have block volume {volume} read-only while another writes to \
                 it, and would read stale data: take `readOnly` off that pod's claim, or end the other pod"
            )));
        }
    }
    Ok(())
}
