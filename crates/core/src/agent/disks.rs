//! An attachment's disks, and which of them may have work. A request to one disk touches no other.

use std::ops::{Deref, DerefMut};

use baton_proto::{Time, VolumeId};
use smallvec::SmallVec;

use super::disk::Disk;
use super::earliest;

/// The first is the lead volume. Whoever may change a disk wakes it, and it then stays awake until it
/// needs no timer.
#[derive(Default)]
pub struct Disks {
    disks: Vec<Disk>,
    /// One for each disk, and much smaller.
    index: SmallVec<[Entry; 4]>,
}

struct Entry {
    volume: VolumeId,
    is_awake: bool,
}

impl Disks {
    pub fn push(&mut self, disk: Disk) {
        self.index.push(Entry { volume: disk.volume(), is_awake: true });
        self.disks.push(disk);
    }

    pub fn take(&mut self) -> Vec<Disk> {
        std::mem::take(self).disks
    }

    pub fn of(&self, volume: VolumeId) -> Option<&Disk> {
        Some(&self.disks[self.position(volume)?])
    }

    pub fn of_mut(&mut self, volume: VolumeId) -> Option<&mut Disk> {
        let position = self.position(volume)?;
        self.index[position].is_awake = true;
        Some(&mut self.disks[position])
    }

    pub fn awake_mut(&mut self) -> impl Iterator<Item = &mut Disk> {
        let all = self.disks.iter_mut().zip(&self.index);
        all.filter_map(|(disk, entry)| entry.is_awake.then_some(disk))
    }

    /// Calls `advance` on each that is awake, and returns the earliest time that it gives.
    pub fn advance(&mut self, mut advance: impl FnMut(&mut Disk) -> Option<Time>) -> Option<Time> {
        let mut first = None;
        for (disk, entry) in self.disks.iter_mut().zip(&mut self.index) {
            if entry.is_awake {
                let due = advance(disk);
                entry.is_awake = due.is_some();
                first = earliest(first, due);
            }
        }
        first
    }

    fn position(&self, volume: VolumeId) -> Option<usize> {
        let position = self.index.iter().position(|entry| entry.volume == volume);
        position.inspect(|&position| baton_proto::prefetch(&self.disks[position]))
    }
}

impl Deref for Disks {
    type Target = [Disk];

    fn deref(&self) -> &[Disk] {
        &self.disks
    }
}

impl DerefMut for Disks {
    fn deref_mut(&mut self) -> &mut [Disk] {
        self.index.iter_mut().for_each(|entry| entry.is_awake = true);
        &mut self.disks
    }
}
