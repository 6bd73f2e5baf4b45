//! What a process tells systemd, and leaves with it for its next start.

use std::io;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};

use sd_notify::NotifyState;

const STORED_NAME: &str = "handover";

/// Tells systemd, if it started this process, that the config is good, and that an agent's
/// exports are open. It must not wait for any other member: they may start in any order.
pub fn announce_start() {
    // If this fails, systemd says that the start has timed out.
    let _ = sd_notify::notify(false, &[NotifyState::Ready]);
}

pub fn is_under_systemd() -> bool {
    std::env::var_os("NOTIFY_SOCKET").is_some()
}

/// systemd keeps it through a restart, if the unit has a `FileDescriptorStoreMax`. Otherwise it closes it.
pub fn store_descriptor(descriptor: impl AsFd) -> io::Result<()> {
    // systemd would otherwise close a socket whose other end is closed.
    let unwatched = NotifyState::Custom("FDPOLL=0");
    let states = [NotifyState::FdStore, NotifyState::FdName(STORED_NAME), unwatched];
    sd_notify::notify_with_fds(false, &states, &[descriptor.as_fd()])
}

/// What the last process has stored, which systemd then forgets. Only the first call has it.
///
/// A process that has replaced another by `exec` must not call it: it would pass for that one.
#[allow(unsafe_code)]
pub fn take_stored_descriptor() -> io::Result<Option<OwnedFd>> {
    static IS_TAKEN: AtomicBool = AtomicBool::new(false);
    if IS_TAKEN.swap(true, Ordering::Relaxed) {
        return Ok(None);
    }
    let mut passed = sd_notify::listen_fds_with_names(false)?;
    let Some((number, _)) = passed.find(|(_, name)| name == STORED_NAME) else { return Ok(None) };
    // SAFETY: systemd has opened it for this process, and nothing else takes it.
    let descriptor = unsafe { OwnedFd::from_raw_fd(number) };
    sd_notify::notify(false, &[NotifyState::FdStoreRemove, NotifyState::FdName(STORED_NAME)])?;
    Ok(Some(descriptor))
}
