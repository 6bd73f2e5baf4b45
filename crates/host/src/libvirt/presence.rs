//! Whether this machine has libvirt, even while that has no socket.
//!
//! A host without it is believed when its connections end. So one sign of it is remembered for good.

use std::path::PathBuf;

use tracing::warn;

pub struct Presence {
    /// It exists once there has been a sign.
    file: PathBuf,
    is_seen: bool,
}

impl Presence {
    pub fn recall(file: PathBuf) -> Self {
        Self { is_seen: file.try_exists().unwrap_or(true), file }
    }

    pub fn is_seen(&self) -> bool {
        self.is_seen
    }

    pub fn note_sign(&mut self) {
        if !std::mem::replace(&mut self.is_seen, true)
            && let Err(error) = baton_daemon::write_atomically(&self.file, b"")
        {
            warn!(%error, "can't record that this machine has libvirt");
        }
    }
}
