//! Mounting and growing.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::fs::{StatVfsMountFlags, statfs, statvfs};
use tonic::Status;
use tracing::warn;

use super::device::Device;
use super::failure;
use super::format::format_if_new;
use super::mounts::{device_at, run, unmount};
use crate::access::FileSystem;

const XFS_MAGIC: i64 = 0x5846_5342;

pub fn stage(
    device: &Device,
    kind: FileSystem,
    flags: &[String],
    staging: &Path,
) -> Result<(), Status> {
    if device_at(staging).ok().flatten() != Some(device.number()) {
        // A node that was fenced may still have its old device mounted.
        unmount(staging)?;
        let is_new = format_if_new(device.path(), kind)?;
        // A clone has its source's UUID, which XFS would refuse beside that.
        let own = (kind == FileSystem::Xfs).then_some("nouuid");
        let options = Vec::from_iter(
            ["defaults"].into_iter().chain(own).chain(flags.iter().map(String::as_str)),
        );
        fs::create_dir_all(staging).map_err(failure(staging))?;
        run(Command::new("mount")
            .args(["-t", kind.name(), "-o", &options.join(",")])
            .args([device.path(), staging]))?;
        if is_new {
            return Ok(());
        }
    }
    // A restore or a clone may be larger than its source. Its pod can use it even if this fails.
    let is_writable =
        statvfs(staging).is_ok_and(|it| !it.f_flag.contains(StatVfsMountFlags::RDONLY));
    if is_writable && let Err(error) = grow(device.path(), staging) {
        warn!(
            device = device.name(),
            error = error.message(),
            "can't make a file system fill its volume"
        );
    }
    Ok(())
}

pub fn grow(device: &Path, mounted: &Path) -> Result<(), Status> {
    match statfs(mounted).map_err(|error| failure(mounted)(error.into()))?.f_type {
        XFS_MAGIC => run(Command::new("xfs_growfs").arg("-d").arg(mounted)).map(drop),
        _ => run(Command::new("resize2fs").arg(device)).map(drop),
    }
}
