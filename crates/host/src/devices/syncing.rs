//! Has the kernel send all that it has buffered for a device that is about to be detached.
//!
//! Another process does it. A thread that waited for the device could not be ended, so after a crash it would
//! keep this agent's sockets from the next, which alone could serve it.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{io, iter, thread};

use tracing::warn;

use super::kernel;
use crate::helper::Helper;

pub const SYNC_VERB: &str = "sync-device";

/// `then` is told whether all is saved.
pub fn sync_aside(link: PathBuf, then: impl FnOnce(bool) + Send + 'static) -> io::Result<()> {
    let work = move || {
        let sync = || {
            // The link may lead to a mapping, which the agent may not open.
            let Some(index) = kernel::devices()?.remove(&link) else { return Ok(()) };
            kernel::sync(Helper::of_this_process(), &link, index)
        };
        let synced = sync().inspect_err(|error| {
            warn!(link = %link.display(), %error, "can't sync a device that is being detached")
        });
        then(synced.is_ok());
    };
    thread::Builder::new().spawn(work).map(drop)
}

/// Has a process of its own [do it](run_sync). That needs the right to open the device.
pub(super) fn sync_in_child(device: &Path) -> io::Result<()> {
    // An upgrade may have replaced the file that this program was started from.
    let mut command = Command::new("/proc/self/exe");
    kernel::run(command.arg0("baton").args(["host", SYNC_VERB]).arg(device))
}

/// It fails unless all is known to be saved.
pub fn run_sync(device: &Path) -> io::Result<()> {
    // Each partition has a cache of its own.
    let parts = Vec::from_iter(partitions(device)?.chain(iter::once(device.to_owned())));
    let is_stacked_on = is_claimed(device) || has_loop_device(&parts)?;
    let files = Vec::from_iter(parts.iter().map(File::open));
    if is_stacked_on || files.iter().any(Result::is_err) {
        // Only a sync of the whole machine reaches those buffers, and that reports no errors.
        rustix::fs::sync();
    }
    Vec::from_iter(files.into_iter().map(|it| it?.sync_all())).into_iter().try_for_each(|it| it)?;
    let why = "a mapping or a file system is still on it, whose writes can't be confirmed";
    if is_stacked_on { Err(io::Error::other(why)) } else { Ok(()) }
}

fn partitions(device: &Path) -> io::Result<impl Iterator<Item = PathBuf>> {
    let folder = Path::new("/sys/block").join(device.file_name().unwrap_or_default());
    let entries = fs::read_dir(folder)?.flatten();
    let partitions = entries.filter(|it| it.path().join("partition").exists());
    Ok(partitions.map(|it| device.with_file_name(it.file_name())))
}

/// Any file system or mapping claims what it is on, in whatever namespace. A partition's claim is its device's too.
fn is_claimed(device: &Path) -> bool {
    File::options().read(true).custom_flags(libc::O_EXCL).open(device).is_err()
}

/// A loop device claims nothing.
fn has_loop_device(parts: &[PathBuf]) -> io::Result<bool> {
    let is_on_it = |entry: fs::DirEntry| {
        let read = |name| fs::read_to_string(entry.path().join(name)).unwrap_or_default();
        let backing = read("loop/backing_file");
        let name = Path::new(backing.trim_end()).file_name();
        read("ro").trim_end() == "0" && parts.iter().any(|it| it.file_name() == name)
    };
    Ok(fs::read_dir("/sys/block")?.flatten().any(is_on_it))
}
