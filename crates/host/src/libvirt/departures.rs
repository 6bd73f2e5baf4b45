//! Notes of the guests that have migrated, which a hook of libvirt's leaves beside the sockets.
//!
//! libvirt forgets a guest that has migrated, and does not repeat the event. So without a note, an agent
//! that had no connection at that moment could never let the destination write.
//!
//! A note counts only while the disks have had no write since, and an agent knows only of the writes that
//! it has taken itself. So each agent empties the folder as it starts, and believes only those notes
//! that were made while no agent ran. The hook can tell, since a running agent keeps the folder locked.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use baton_proto::{Generation, Time};

use super::domains::disk_paths;
use crate::sockets::{LINKS, Sockets};

/// In the sockets' folder. A note is a link with the name of a disk's socket or device, which holds a time.
const FOLDER: &str = "departures";
/// Follows the time in a note that was made while no agent ran.
const UNSERVED: &str = ",unserved";
/// An older line is of an earlier guest with that name, and the log has failed since.
const LOG_AGE_MAX: Duration = Duration::from_secs(60);
const LOG_TAIL_BYTES: u64 = 64 << 10;

/// The hook's work, once a domain has stopped. It takes that domain's XML, and the log that libvirt keeps of it.
pub fn note_departure(xml: &str, log: &Path) -> io::Result<()> {
    let notes = disk_paths(xml).unwrap_or_default().into_iter().filter_map(|disk| {
        let sockets = disk.ancestors().skip(1).find(|it| !it.ends_with(LINKS))?;
        let folder = File::open(sockets.join(FOLDER)).ok()?;
        Some((folder, sockets.join(FOLDER).join(disk.file_name()?)))
    });
    let notes = Vec::from_iter(notes);
    if notes.is_empty() || !has_just_migrated(log)? {
        return Ok(());
    }
    for (folder, note) in notes {
        // No agent starts until the folder is closed.
        let suffix = if folder.try_lock().is_ok() { UNSERVED } else { "" };
        fs::remove_file(&note).ok();
        symlink(format!("{}{suffix}", baton_net::now().0), note)?;
    }
    Ok(())
}

/// libvirt 9.0 tells a hook no reason, but has logged it by then.
fn has_just_migrated(log: &Path) -> io::Result<bool> {
    let (mut log, mut tail) = (File::open(log)?, Vec::new());
    let metadata = log.metadata()?;
    log.seek(SeekFrom::Start(metadata.len().saturating_sub(LOG_TAIL_BYTES)))?;
    log.read_to_end(&mut tail)?;
    let tail = String::from_utf8_lossy(&tail);
    let mut messages = tail.lines().rev().filter_map(|line| Some(line.split_once("+0000: ")?.1));
    let last = messages.find(|it| it.starts_with("starting up") || it.starts_with("shutting down"));
    let is_recent = metadata.modified()?.elapsed().is_ok_and(|age| age < LOG_AGE_MAX);
    Ok(is_recent && last == Some("shutting down, reason=migrated"))
}

pub struct Departures {
    sockets: Sockets,
    folder: PathBuf,
    _lock: File,
    /// From before this agent started.
    earlier: BTreeMap<Generation, Time>,
}

struct Note {
    path: PathBuf,
    generation: Generation,
    at: Time,
    was_unserved: bool,
}

impl Departures {
    /// Call it before any write is taken.
    pub fn open(sockets: Sockets) -> io::Result<Self> {
        let folder = sockets.links().with_file_name(FOLDER);
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let lock = File::open(&folder)?;
        lock.lock_shared()?;
        let mut this = Self { sockets, folder, _lock: lock, earlier: BTreeMap::new() };
        for Note { path, generation, at, was_unserved } in this.notes()? {
            fs::remove_file(path)?;
            // The time may be of an earlier boot.
            this.earlier.extend(was_unserved.then(|| (generation, at.min(baton_net::now()))));
        }
        Ok(this)
    }

    /// When a guest with this generation's disks has last migrated. It removes the notes of closed exports.
    pub fn migrated_at(&self, generation: Generation) -> Option<Time> {
        let mut latest = self.earlier.get(&generation).copied();
        for note in self.notes().unwrap_or_default() {
            if note.generation == generation {
                latest = latest.max(Some(note.at));
            } else if !self.sockets.is_bound(note.generation) {
                fs::remove_file(note.path).ok();
            }
        }
        latest
    }

    /// Another cluster's agent may share the folder, and has notes of its own there.
    fn notes(&self) -> io::Result<Vec<Note>> {
        let read = |path: PathBuf| {
            let name = path.file_name()?;
            let places = [self.folder.with_file_name(name), self.sockets.links().join(name)];
            let place = &places[usize::from(!name.to_str()?.ends_with(".sock"))];
            let generation = self.sockets.generation_at(place)?;
            let text = fs::read_link(&path).ok()?.into_os_string().into_string().ok()?;
            let at = Time(text.trim_end_matches(UNSERVED).parse().ok()?);
            Some(Note { path, generation, at, was_unserved: text.ends_with(UNSERVED) })
        };
        Ok(fs::read_dir(&self.folder)?.filter_map(|entry| read(entry.ok()?.path())).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    const GENERATION: Generation = Generation(7);
    const STARTED: &str = "2026-05-01 10:00:00.000+0000: starting up libvirt version: 9.0.0\n";
    const MIGRATED: &str = "2026-05-01 10:01:00.000+0000: shutting down, reason=migrated\n";
    const DESTROYED: &str = "2026-05-01 10:01:00.000+0000: shutting down, reason=destroyed\n";
    const KILLED: &str = "2026-05-01T10:01:00.1Z qemu-system-x86_64: terminating on signal 15\n";

    struct Machine {
        folder: tempfile::TempDir,
        sockets: Sockets,
    }

    impl Machine {
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            let sockets = Sockets::prepare(folder.path(), "c", None).unwrap();
            let machine = Self { folder, sockets };
            machine.start_agent();
            machine
        }

        fn start_agent(&self) -> Departures {
            Departures::open(self.sockets.clone()).unwrap()
        }

        fn stop_guest(&self, disk: &Path, lines: &[&str], log_age_s: u64) {
            let log = self.folder.path().join("vm.log");
            fs::write(&log, lines.concat()).unwrap();
            let written = SystemTime::now() - Duration::from_secs(log_age_s);
            File::open(&log).unwrap().set_modified(written).unwrap();
            let disk = format!("<disk><source path='{}'/></disk>", disk.display());
            note_departure(&format!("<domain><devices>{disk}</devices></domain>"), &log).unwrap();
        }
    }

    #[test]
    fn a_guest_is_noted_only_if_the_end_of_its_log_has_just_said_that_it_migrated() {
        for (lines, age_s, has_left) in [
            (&[STARTED, MIGRATED, KILLED][..], 0, true),
            (&[STARTED, MIGRATED], 61, false),
            (&[MIGRATED, STARTED], 0, false),
            (&[MIGRATED, STARTED, DESTROYED], 0, false),
            (&[], 0, false),
        ] {
            let machine = Machine::new();
            let agent = machine.start_agent();
            machine.stop_guest(&machine.sockets.path(GENERATION), lines, age_s);
            assert_eq!(agent.migrated_at(GENERATION).is_some(), has_left, "{lines:?}");
        }
    }

    #[test]
    fn no_agent_believes_a_note_after_which_another_may_have_taken_writes() {
        let machine = Machine::new();
        for disk in [machine.sockets.path(GENERATION), machine.sockets.link(GENERATION, "root")] {
            let running = machine.start_agent();
            machine.stop_guest(&disk, &[MIGRATED], 0);
            drop(running);
            assert_eq!(machine.start_agent().migrated_at(GENERATION), None);

            machine.stop_guest(&disk, &[MIGRATED], 0);
            assert!(machine.start_agent().migrated_at(GENERATION).is_some());
            assert_eq!(machine.start_agent().migrated_at(GENERATION), None);
        }
    }

    #[test]
    fn an_agent_removes_the_notes_of_its_closed_exports_and_no_other_clusters() {
        let machine = Machine::new();
        let theirs = Sockets::prepare(machine.folder.path(), "other", None).unwrap();
        let (agent, neighbour) = (machine.start_agent(), Departures::open(theirs.clone()).unwrap());
        machine.stop_guest(&theirs.path(GENERATION), &[MIGRATED], 0);
        assert_eq!(agent.migrated_at(GENERATION), None);
        machine.stop_guest(&machine.sockets.path(GENERATION), &[MIGRATED], 0);
        agent.migrated_at(Generation(8));
        assert_eq!(agent.migrated_at(GENERATION), None);
        assert!(neighbour.migrated_at(GENERATION).is_some());
    }
}
