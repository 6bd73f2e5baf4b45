//! Mounts, which util-linux makes, since it knows how to read a user's options.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use rustix::fs::{AtFlags, CWD, FileType, StatxAttributes, StatxFlags, makedev, statx};
use rustix::io::Errno;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, move_mount, open_tree};
use tonic::Status;

use super::failure;

/// The number of the device that is mounted at the path, as a file system or as itself.
pub fn device_at(path: &Path) -> Result<Option<u64>, Status> {
    match statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::TYPE) {
        Err(Errno::NOENT) => Ok(None),
        Err(error) => Err(failure(path)(error.into())),
        Ok(it) if !it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) => Ok(None),
        Ok(it) if FileType::from_raw_mode(it.stx_mode.into()) == FileType::BlockDevice => {
            Ok(Some(makedev(it.stx_rdev_major, it.stx_rdev_minor)))
        }
        Ok(it) => Ok(Some(makedev(it.stx_dev_major, it.stx_dev_minor))),
    }
}

/// `source` is a mounted folder or a device. It makes the target.
pub fn bind(source: &Path, target: &Path, is_read_only: bool) -> Result<(), Status> {
    let found = fs::metadata(source).map_err(failure(source))?;
    let number = if found.is_dir() { found.dev() } else { found.rdev() };
    match device_at(target)? {
        Some(mounted) if mounted == number => {}
        Some(_) => {
            return Err(Status::already_exists(format!("something else is mounted at {target:?}")));
        }
        None => {
            let made = if found.is_dir() {
                fs::create_dir_all(target)
            } else {
                File::create(target).map(drop)
            };
            made.map_err(failure(target))?;
            if is_read_only {
                bind_read_only(source, target).map_err(failure(target))?;
            } else {
                run(Command::new("mount").arg("--bind").args([source, target]))?;
            }
        }
    }
    Ok(())
}

/// Only the options that a mount has when it is attached reach the other mount namespaces, and `mount` makes
/// it read-only afterwards.
#[allow(unsafe_code, reason = "rustix has no mount_setattr")]
fn bind_read_only(source: &Path, target: &Path) -> io::Result<()> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let tree = open_tree(CWD, source, flags)?;
    let change = libc::mount_attr {
        attr_set: libc::MOUNT_ATTR_RDONLY,
        attr_clr: 0,
        propagation: 0,
        userns_fd: 0,
    };
    let (descriptor, path, bytes) = (tree.as_raw_fd(), c"".as_ptr(), size_of_val(&change));
    // SAFETY: the kernel only reads the path, and so many bytes of `change`.
    let result = unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            descriptor,
            path,
            libc::AT_EMPTY_PATH,
            &raw const change,
            bytes,
        )
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(move_mount(&tree, "", CWD, target, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

/// It does nothing if nothing is mounted there.
pub fn unmount(path: &Path) -> Result<(), Status> {
    // XFS that has been fenced answers every question with an error.
    while device_at(path).map_or(true, |it| it.is_some()) {
        run(Command::new("umount").arg(path))?;
    }
    Ok(())
}

/// Returns what it has printed.
pub fn run(command: &mut Command) -> Result<String, Status> {
    let program = command.get_program().to_owned();
    let output = command.output().map_err(failure(Path::new(&program)))?;
    if !output.status.success() {
        let (program, said) = (program.display(), String::from_utf8_lossy(&output.stderr));
        return Err(Status::internal(format!(
            "{program} has failed ({}): {}",
            output.status,
            said.trim()
        )));
    }
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
