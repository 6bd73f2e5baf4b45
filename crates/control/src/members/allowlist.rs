//! The keys that this controller admits, while a revoked one has the key of an accepted authority.
//!
//! They are also kept beside its credentials. Otherwise a loss of the catalog would let the revoked
//! controller in again, to pose as a node and dictate the rebuild.

use std::fs;
use std::path::PathBuf;

use baton_proto::Identity;
use baton_proto::roster::{Entry, Roster};
use parking_lot::Mutex;

const FILE: &str = "allowlist.json";

pub struct Allowlist {
    path: PathBuf,
    /// It is empty while there is no such controller.
    saved: Mutex<Roster>,
}

impl Allowlist {
    /// A file that can't be read counts as none: the nodes show their rosters too.
    pub fn open(credentials: &std::path::Path) -> Self {
        let path = credentials.join(FILE);
        let read = || serde_json::from_slice::<Vec<(Identity, Entry)>>(&fs::read(&path).ok()?).ok();
        let members = read().unwrap_or_default().into_iter().collect();
        Self { path, saved: Mutex::new(Roster { members, ..Roster::default() }) }
    }

    /// Returns the members to admit, given those of a catalog that `is_current` or may be old.
    pub fn update(&self, mut members: Roster, is_current: bool) -> Roster {
        let mut saved = self.saved.lock();
        if !is_current {
            members.absorb(&saved);
        }
        let is_needed = members.key_holders().next().is_some();
        let to_save = if is_needed { members.clone() } else { Roster::default() };
        if to_save != *saved {
            let text = serde_json::to_vec(&Vec::from_iter(&to_save.members)).expect("plain data");
            if let Err(error) = baton_daemon::write_atomically(&self.path, &text) {
                tracing::warn!(path = %self.path.display(), %error, "can't save the members' keys");
            }
            *saved = to_save;
        }
        members
    }
}
