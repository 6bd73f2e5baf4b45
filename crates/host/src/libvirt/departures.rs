//! Notes of the guests that have migrated, which a hook of libvirt's leaves beside the sockets.
//!
//! libvirt forgets a guest that has migrated, and does not repeat the event. So without a note, an agent
//! that had no connection at that moment could never let the destination write.
//!
//! A note counts only while the disks have had no write since. An agent that does not know of its predecessor's
//! [last writes](crate::last_write) keeps only those notes that were made while no agent ran. The hook can tell,
//! since a running agent keeps the folder locked.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use baton_proto::{Generation, Time};
use jiff::Timestamp;

use super::domains::disk_paths;
use crate::devices::GuestNote;
use crate::sockets::{DEPARTURES, LINKS, Sockets};

/// Follows the time in a note that was made while no agent ran.
const UNSERVED: &str = ",unserved";
/// An older line is of an earlier guest with that name, and the log has failed since.
const LOG_AGE_MAX: Duration = Duration::from_secs(60);
const LOG_TAIL_BYTES: u64 = 64 << 10;

/// The hook's work before a domain starts. It takes that domain's XML.
pub fn note_start(xml: &str) -> io::Result<()> {
    GuestNote::Started.leave(&disk_paths(xml).unwrap_or_default())
}

/// The hook's work, once a domain has stopped. It takes that domain's XML, and the log that libvirt keeps of it.
pub fn note_departure(xml: &str, log: &Path) -> io::Result<()> {
    let disks = disk_paths(xml).unwrap_or_default();
    // A note is a link with the name of a disk's socket or device, which holds a time.
    let notes = disks.iter().filter_map(|disk| {
        let folder = disk.ancestors().skip(1).find(|it| !it.ends_with(LINKS))?.join(DEPARTURES);
        Some((File::open(&folder).ok()?, folder.join(disk.file_name()?)))
    });
    let notes = Vec::from_iter(notes);
    if notes.is_empty() {
        return Ok(());
    }
    let migrated = time_since_migration(log);
    notes.iter().for_each(|(_, note)| drop(fs::remove_file(note)));
    let Ok(Some(age)) = migrated else {
        return GuestNote::Ended.leave(&disks).and(migrated.map(drop));
    };
    let at = baton_net::now().0.saturating_sub((Time(0) + age).0);
    for (folder, note) in notes {
        // No agent starts until the folder is closed.
        let is_unserved = folder.try_lock().is_ok() && age.is_zero();
        fs::remove_file(&note).ok();
        symlink(format!("{at}{}", if is_unserved { UNSERVED } else { "" }), note)?;
    }
    Ok(())
}

/// libvirt 9.0 tells a hook no reason, but has logged it by then.
///
/// If libvirt died just after that line, the next one stops the domain again, for another reason. The guest may
/// have been resumed in between. So the line's own time counts, and any later write voids it.
fn time_since_migration(log: &Path) -> io::Result<Option<Duration>> {
    let (mut log, mut tail) = (File::open(log)?, Vec::new());
    let metadata = log.metadata()?;
    log.seek(SeekFrom::Start(metadata.len().saturating_sub(LOG_TAIL_BYTES)))?;
    log.read_to_end(&mut tail)?;
    if !metadata.modified()?.elapsed().is_ok_and(|age| age < LOG_AGE_MAX) {
        return Ok(None);
    }
    let tail = String::from_utf8_lossy(&tail);
    let lines = tail.lines().rev().filter_map(|line| line.split_once("+0000: "));
    let stops = lines.take_while(|(_, message)| !message.starts_with("starting up"));
    let mut stops = stops.filter(|(_, message)| message.starts_with("shutting down")).enumerate();
    Ok(match stops.find(|(_, (_, message))| *message == "shutting down, reason=migrated") {
        Some((0, _)) => Some(Duration::ZERO),
        Some((_, (time, _))) => (format!("{time}Z").parse().ok())
            .and_then(|it| Timestamp::now().duration_since(it).try_into().ok()),
        None => None,
    })
}

pub struct Departures {
    sockets: Sockets,
    _lock: File,
}

struct Note {
    path: PathBuf,
    generation: Generation,
    at: Time,
    was_unserved: bool,
}

impl Departures {
    /// Call it before any write is taken. `knows_writes` says that earlier agents' last writes will be known.
    pub fn open(sockets: Sockets, knows_writes: bool) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(sockets.departures())?;
        let lock = File::open(sockets.departures())?;
        lock.lock_shared()?;
        let this = Self { sockets, _lock: lock };
        for Note { path, at, was_unserved, .. } in this.notes()? {
            if was_unserved || !knows_writes {
                fs::remove_file(&path)?;
            }
            // The time may be of an earlier boot. If the disk is full, the guests must be served all the same.
            if was_unserved {
                symlink(at.min(baton_net::now()).0.to_string(), path).ok();
            }
        }
        Ok(this)
    }

    pub fn sockets(&self) -> &Sockets {
        &self.sockets
    }

    /// When a guest with this generation's disks has last migrated. It removes the notes of closed exports.
    pub fn migrated_at(&self, generation: Generation) -> Option<Time> {
        let mut latest = None;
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
            let places = [self.sockets.folder().join(name), self.sockets.links().join(name)];
            let place = &places[usize::from(!name.to_str()?.ends_with(".sock"))];
            // Generation 0's is the seal of the last writes.
            let generation = self.sockets.generation_at(place).filter(|it| it.0 > 0)?;
            let text = fs::read_link(&path).ok()?.into_os_string().into_string().ok()?;
            let at = Time(text.trim_end_matches(UNSERVED).parse().ok()?);
            Some(Note { path, generation, at, was_unserved: text.ends_with(UNSERVED) })
        };
        let entries = fs::read_dir(self.sockets.departures())?;
        Ok(entries.filter_map(|entry| read(entry.ok()?.path())).collect())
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
            Departures::open(self.sockets.clone(), false).unwrap()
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

    /// H963.
    #[test]
    fn an_agent_that_knows_of_earlier_writes_keeps_each_note_until_another_guest_stops() {
        let machine = Machine::new();
        let disk = machine.sockets.path(GENERATION);
        let restart = || Departures::open(machine.sockets.clone(), true).unwrap();
        machine.stop_guest(&disk, &[MIGRATED], 0);
        let at = machine.start_agent().migrated_at(GENERATION).unwrap();
        assert_eq!(restart().migrated_at(GENERATION), Some(at));
        machine.stop_guest(&disk, &[MIGRATED, STARTED, DESTROYED], 0);
        assert_eq!(restart().migrated_at(GENERATION), None);
    }

    /// H963.
    #[test]
    fn a_guest_that_libvirt_stops_twice_has_migrated_at_the_time_of_that_line() {
        let (machine, ago) = (Machine::new(), Duration::from_secs(1));
        let agent = machine.start_agent();
        let time = (Timestamp::now() - ago).strftime("%F %T%.3f");
        let migrated = format!("{time}+0000: shutting down, reason=migrated\n");
        machine.stop_guest(&machine.sockets.path(GENERATION), &[STARTED, &migrated, DESTROYED], 0);
        let age = baton_net::now() - agent.migrated_at(GENERATION).unwrap();
        assert!((ago..LOG_AGE_MAX).contains(&age), "{age:?}");
    }

    #[test]
    fn an_agent_removes_the_notes_of_its_closed_exports_and_no_other_clusters() {
        let machine = Machine::new();
        let theirs = Sockets::prepare(machine.folder.path(), "other", None).unwrap();
        let (agent, neighbour) =
            (machine.start_agent(), Departures::open(theirs.clone(), false).unwrap());
        machine.stop_guest(&theirs.path(GENERATION), &[MIGRATED], 0);
        assert_eq!(agent.migrated_at(GENERATION), None);
        machine.stop_guest(&machine.sockets.path(GENERATION), &[MIGRATED], 0);
        agent.migrated_at(Generation(8));
        assert_eq!(agent.migrated_at(GENERATION), None);
        assert!(neighbour.migrated_at(GENERATION).is_some());
    }
}
