//! Whether a node's roster may have gone back in time with its disk.
//!
//! The node notes its roster's number in a file that outlives the process, and not the machine's boot.
//! Without that note it is unsure, until it has accepted a roster from a controller whose catalog is
//! proven to be current.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use baton_daemon::file_id;
use baton_proto::roster::{Ballot, Register};

/// A roster's era and number.
pub(super) type Height = (Ballot, u64);

pub struct RosterBookmark {
    pub path: PathBuf,
    /// Differs in each boot of the machine.
    pub machine_boot: u64,
}

pub(super) fn height(register: &Register) -> Option<Height> {
    register.held.as_ref().map(|it| (it.roster.header.era, it.roster.header.number))
}

impl RosterBookmark {
    pub(super) fn clears(&self, register: &Register) -> bool {
        self.read().is_some_and(|noted| height(register) >= Some(noted))
    }

    /// A note names its file, since a copy may be as old as the disk.
    fn read(&self) -> Option<Height> {
        let own = file_id(&File::open(&self.path).ok()?).ok()?;
        let (boot, height, file): (u64, Height, String) =
            postcard::from_bytes(&fs::read(&self.path).ok()?).ok()?;
        (boot == self.machine_boot && file == own).then_some(height)
    }

    fn write(&self, height: Height) -> io::Result<()> {
        let draft = self.path.with_extension("new");
        let mut file = File::create(&draft)?;
        let note = (self.machine_boot, height, file_id(&file)?);
        file.write_all(&postcard::to_stdvec(&note).expect("it is plain data"))?;
        fs::rename(&draft, &self.path)
    }

    /// If it fails, the last note goes too: that would clear a roster which had gone back to it.
    pub(super) fn keep(&self, height: Height) {
        if self.write(height).is_err() {
            drop(fs::remove_file(&self.path));
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::admin::Done;
    use baton_proto::roster::{RosterCommand, SignedRoster};

    use super::*;
    use crate::Directory;

    #[test]
    fn a_roster_is_sure_through_a_restart_but_not_through_a_reboot_or_once_it_has_gone_back() {
        let folder = tempfile::tempdir().unwrap();
        let [file, old, note] = ["directory", "old", "roster"].map(|it| folder.path().join(it));
        let open = |machine_boot| {
            Directory::open_with(&file, Some(RosterBookmark { path: note.clone(), machine_boot }))
        };
        let is_sure = |boot| open(boot).obey(RosterCommand::IsSure) == Ok(Done::Saved(true));
        let accept = |boot, number| {
            let (directory, mut signed) = (open(boot), SignedRoster::default());
            signed.roster.header.number = number;
            directory.keep_roster(signed);
            directory.save().unwrap();
        };
        assert!(!is_sure(1));
        accept(1, 1);
        assert!(is_sure(1) && !is_sure(2));
        accept(2, 0);
        assert!(!is_sure(2), "an outdated controller has cleared it");
        accept(2, 1);
        assert!(is_sure(2));

        fs::copy(&file, &old).unwrap();
        let old_note = note.with_extension("old");
        fs::copy(&note, &old_note).unwrap();
        accept(2, 2);
        fs::copy(&old, &file).unwrap();
        assert!(!is_sure(2));
        fs::rename(&old_note, &note).unwrap();
        assert!(!is_sure(2), "a restored note has cleared it");
    }
}
