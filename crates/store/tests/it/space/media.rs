//! What the tests of room run on.

use std::path::PathBuf;

use baton_store::drive::{FileDevice, FileQueue, Queue};

use crate::file_system::{self, FileSystem};
use crate::memory_disk::{MemoryDisk, MemoryQueue};
use crate::rig::{Rig, Setup};

pub trait Medium {
    type Queue: Queue;
    /// The most that a file system counts towards a drive's files for its own map of them.
    const MAP_BYTES: u64;

    /// With only this much room, if any is given.
    fn new(size_bytes: Option<u64>) -> Self;
    fn open(&self, setup: Setup, preallocates: bool) -> Rig<Self::Queue>;
    /// By a power cut, where that can be had.
    fn restart(&self, rig: Rig<Self::Queue>, setup: Setup, preallocates: bool) -> Rig<Self::Queue>;
    fn used_bytes(&self) -> u64;
    /// Another program takes all that is free.
    fn fill(&self);
}

pub struct Memory(MemoryDisk);

impl Medium for Memory {
    type Queue = MemoryQueue;
    const MAP_BYTES: u64 = 0;

    fn new(size_bytes: Option<u64>) -> Self {
        let disk = MemoryDisk::new(1);
        size_bytes.into_iter().for_each(|it| disk.drive().size_bytes = it);
        Self(disk)
    }

    fn open(&self, setup: Setup, preallocates: bool) -> Rig {
        self.0.drive().is_preallocated = preallocates;
        Rig::open_with(vec![self.0.clone()], MemoryQueue::default, setup).unwrap()
    }

    fn restart(&self, rig: Rig, _: Setup, _: bool) -> Rig {
        rig.lose_power()
    }

    fn used_bytes(&self) -> u64 {
        self.0.drive().used_bytes()
    }

    fn fill(&self) {
        let used_bytes = self.used_bytes();
        self.0.drive().size_bytes = used_bytes;
    }
}

pub struct Xfs(FileSystem);

impl Xfs {
    fn folder(&self) -> PathBuf {
        self.0.path().join("drive")
    }
}

impl Medium for Xfs {
    type Queue = FileQueue;
    const MAP_BYTES: u64 = 64 << 10;

    fn new(size_bytes: Option<u64>) -> Self {
        let this = Self(FileSystem::mount("xfs"));
        std::fs::create_dir(this.folder()).unwrap();
        size_bytes.into_iter().for_each(|it| this.0.leave(it));
        this
    }

    fn open(&self, setup: Setup, preallocates: bool) -> Rig<FileQueue> {
        let device = FileDevice::open(&self.folder()).unwrap();
        if preallocates {
            device.preallocate();
        }
        Rig::open_with(vec![device], || FileQueue::new().unwrap(), setup).unwrap()
    }

    fn restart(&self, rig: Rig<FileQueue>, setup: Setup, preallocates: bool) -> Rig<FileQueue> {
        rig.recount();
        drop(rig);
        self.open(Setup { seed: setup.seed + 1, ..setup }, preallocates)
    }

    fn used_bytes(&self) -> u64 {
        file_system::used_bytes(&self.folder())
    }

    fn fill(&self) {
        self.0.fill();
    }
}
