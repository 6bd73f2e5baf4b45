//! When each generation was last sent a write, in a file that outlives the agent.
//!
//! A [note](crate::libvirt::note_departure) that a guest has migrated counts only while its disks have had no
//! write since. So an agent can believe a note from its predecessor's time only if it knows of that one's writes.
//!
//! The file is mapped, and only if the sockets' folder is in memory, as `/run` is. On a disk, a store to it could
//! keep every guest waiting. A reboot ends it, and with it the times of that boot's clock.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use baton_proto::{Generation, Time};
use rustix::fs::{FallocateFlags, fallocate, fstatfs};
use vm_memory::{FileOffset, MmapRegion, VolatileMemory};

use crate::sockets::Sockets;

/// Each is two words: a generation, or 0 if it is free, and a time. Another layout needs another file's name.
const SLOTS: usize = 4096;
const FILE_BYTES: usize = SLOTS * 2 * size_of::<u64>();

struct Table {
    memory: MmapRegion,
    /// It exists while the table has every write. It looks like a note, so 0.4.0 removes it as it starts.
    seal: PathBuf,
    has_overflowed: Cell<bool>,
}

impl Table {
    fn word(&self, index: usize) -> &AtomicU64 {
        self.memory.get_atomic_ref(index * size_of::<u64>()).expect("it is within the file")
    }
}

#[derive(Clone, Default)]
pub struct LastWrites(Option<Rc<Table>>);

impl LastWrites {
    /// Whatever goes wrong, the times are then kept for this process alone.
    pub fn open(sockets: &Sockets) -> Self {
        let seal = sockets.departures().join(format!("g0.writes-{}", sockets.cluster_tag()));
        let map = || -> io::Result<MmapRegion> {
            let path = sockets.links().with_file_name(format!("writes.{}", sockets.cluster_tag()));
            if !(seal.is_symlink() && path.exists()) {
                [&seal, &path].map(fs::remove_file).into_iter().for_each(drop);
            }
            if fstatfs(File::open(sockets.folder())?)?.f_type != libc::TMPFS_MAGIC {
                return Err(io::ErrorKind::Unsupported.into());
            }
            let mut options = File::options();
            let file = options.read(true).write(true).create(true).mode(0o600).open(path)?;
            fallocate(&file, FallocateFlags::empty(), 0, FILE_BYTES as u64)?;
            MmapRegion::from_file(FileOffset::new(file, 0), FILE_BYTES).map_err(io::Error::other)
        };
        let memory = map().inspect_err(|_| drop(fs::remove_file(&seal))).ok();
        Self(memory.map(|memory| Rc::new(Table { memory, seal, has_overflowed: false.into() })))
    }

    /// Whether it has every write that has followed a note.
    pub fn is_whole(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.seal.is_symlink())
    }

    /// Call it once that has become true: the doubtful notes are gone, or a handover has brought the times.
    pub fn seal(&self) {
        if let Some(table) = self.0.as_ref().filter(|it| !it.has_overflowed.get()) {
            symlink("0", &table.seal).ok();
        }
    }

    pub fn of(&self, generation: Generation) -> LastWrite {
        let Some(table) = &self.0 else { return LastWrite::default() };
        let find = |wanted| (0..SLOTS).find(|slot| table.word(2 * slot).load(Relaxed) == wanted);
        let Some(slot) = find(generation.0).or_else(|| find(0)) else {
            table.has_overflowed.set(true);
            fs::remove_file(&table.seal).ok();
            return LastWrite::default();
        };
        table.word(2 * slot).store(generation.0, Relaxed);
        LastWrite::Lasting(Slot(table.clone(), slot))
    }
}

pub struct Slot(Rc<Table>, usize);

/// One generation's.
pub enum LastWrite {
    Lasting(Slot),
    Own(Cell<Time>),
}

impl Default for LastWrite {
    fn default() -> Self {
        Self::Own(Cell::default())
    }
}

impl LastWrite {
    pub fn get(&self) -> Time {
        match self {
            Self::Lasting(Slot(table, slot)) => Time(table.word(2 * slot + 1).load(Relaxed)),
            Self::Own(time) => time.get(),
        }
    }

    /// Call it before the write can leave this process.
    pub fn set(&self, now: Time) {
        match self {
            Self::Lasting(Slot(table, slot)) => table.word(2 * slot + 1).store(now.0, Relaxed),
            Self::Own(time) => time.set(now),
        }
    }

    /// Its export is over.
    pub fn forget(&self) {
        if let Self::Lasting(Slot(table, slot)) = self {
            table.word(2 * slot).store(0, Relaxed);
            self.set(Time(0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sockets() -> (tempfile::TempDir, Sockets) {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let sockets = Sockets::prepare(folder.path(), "c", None).unwrap();
        fs::create_dir(sockets.departures()).unwrap();
        (folder, sockets)
    }

    /// H963.
    #[test]
    fn the_next_agent_knows_of_each_write_unless_the_seal_has_gone() {
        let (_folder, sockets) = sockets();
        let first = LastWrites::open(&sockets);
        assert!(!first.is_whole());
        first.seal();
        first.of(Generation(7)).set(Time(5));
        first.of(Generation(8)).set(Time(6));
        first.of(Generation(7)).forget();

        let second = LastWrites::open(&sockets);
        assert!(second.is_whole());
        assert_eq!([8, 9].map(|it| second.of(Generation(it)).get()), [Time(6), Time(0)]);

        // As 0.4.0 does.
        for note in fs::read_dir(sockets.departures()).unwrap().flatten() {
            assert!(sockets.generation_at(&sockets.links().join(note.file_name())).is_some());
            fs::remove_file(note.path()).unwrap();
        }
        assert!(!LastWrites::open(&sockets).is_whole());
    }

    #[test]
    fn a_generation_that_finds_no_slot_breaks_the_seal() {
        let (_folder, sockets) = sockets();
        let writes = LastWrites::open(&sockets);
        writes.seal();
        (1..=SLOTS as u64 + 1).for_each(|it| drop(writes.of(Generation(it))));
        writes.seal();
        assert!(!LastWrites::open(&sockets).is_whole());
    }
}
