//! Folders that take all of their capacity ahead of need.

use std::cell::RefCell;
use std::os::unix::fs::MetadataExt;
use std::rc::Rc;

use baton_core::store::prelude::*;
use baton_proto::ReplicaId;
use baton_store::DriveState;
use baton_store::drive::{Buffer, Device, FileDevice, Operation};

use crate::memory_disk::{MemoryDisk, MemoryQueue};
use crate::pools::{RUNS, VOLUME, fill, refused, state};
use crate::rig::{Rig, Setup};

const MIB: u64 = 1 << 20;
const CAPACITY_BYTES: u64 = 96 * MIB;

fn node(drives: u64, shards: u16) -> Rig {
    let disks = Vec::from_iter((0..drives).map(MemoryDisk::new));
    disks.iter().for_each(|it| it.drive().is_preallocated = true);
    let setup = Setup { shards, capacity_bytes: Some(CAPACITY_BYTES), ..Setup::default() };
    let mut rig = Rig::open_with(disks, MemoryQueue::default, setup).unwrap();
    rig.create(VOLUME);
    rig
}

fn allocated_bytes(rig: &Rig, drive: usize) -> u64 {
    rig.pool.status().drives[drive].allocated_bytes
}

#[test]
fn a_folder_keeps_just_its_capacity_through_writes_deletions_and_restarts() {
    let mut rig = node(1, 2);
    rig.rest(5);
    assert_eq!(allocated_bytes(&rig, 0), CAPACITY_BYTES);
    rig.drive().holds = Some(Box::new(|it| matches!(it, Operation::Allocate { .. })));
    fill(&mut rig, 0..2 * RUNS);
    rig.store.remove(VOLUME, ReplicaId(0));
    rig.rest(20);
    assert!(rig.drive().discards.is_empty());
    rig.create(VOLUME);
    fill(&mut rig, 0..RUNS);
    rig = rig.lose_power();
    rig.rest(20);
    assert_eq!((refused(&mut rig, 0..RUNS), allocated_bytes(&rig, 0)), (0, CAPACITY_BYTES));
    assert!(rig.drive().used_bytes() < CAPACITY_BYTES + 4 * MIB);
}

#[test]
fn a_folder_gives_its_room_back_once_it_is_drained_or_no_longer_preallocated() {
    let mut rig = node(2, 1);
    fill(&mut rig, 0..8);
    rig.rest(5);
    rig.pool.set_draining("1", true).unwrap();
    rig.rest(20);
    assert_eq!((state(&rig, 1), allocated_bytes(&rig, 0)), (DriveState::Drained, CAPACITY_BYTES));
    assert!(allocated_bytes(&rig, 1) < CAPACITY_BYTES / 4);
    rig = rig.restart(|drive| drive.is_preallocated = false).unwrap();
    rig.rest(20);
    assert!(rig.drive().used_bytes() < CAPACITY_BYTES / 4);
    assert_eq!(refused(&mut rig, 0..8), 0);
}

/// Its zeros would land on whatever had been written there since.
#[test]
fn a_slab_whose_allocation_hangs_is_not_taken_again() {
    let (mut rig, seen) = (node(2, 2), Rc::new(RefCell::new(Vec::new())));
    let hung = seen.clone();
    rig.drive().holds = Some(Box::new(move |it| {
        let &Operation::Allocate { offset, .. } = it else { return false };
        hung.borrow_mut().push(offset);
        offset == hung.borrow()[0]
    }));
    rig.rest(15);
    let hung = seen.borrow()[0];
    rig.drive().holds = None;
    rig.drive().history = Some(Vec::new());
    rig.rest(5);
    fill(&mut rig, 0..5 * RUNS);
    let written = rig.drive().history.take().unwrap();
    assert!(written.len() > 10_000 && written.iter().all(|(block, _)| block * 4096 != hung));
    assert_eq!(allocated_bytes(&rig, 0), CAPACITY_BYTES);
}

#[test]
fn a_real_folder_writes_zeros_to_its_holes_alone() {
    [true, false].into_iter().for_each(write_zeros_around_data);
}

fn write_zeros_around_data(is_preallocated: bool) {
    let folder = tempfile::tempdir().unwrap();
    let (device, offset) = (FileDevice::open(folder.path()).unwrap(), 8 * MIB);
    if is_preallocated {
        device.preallocate();
    }
    let mut buffer = Buffer::zeroed(4096);
    buffer.fill(7);
    let at = offset + MIB + 4096;
    device.run(&mut Operation::Write { offset: at, buffer: buffer.into(), durable: true }).unwrap();
    device
        .run(&mut Operation::Allocate { offset, bytes: 2 * MIB, zeros: !is_preallocated })
        .unwrap();

    let mut read = Operation::Read { offset: at, buffer: Buffer::zeroed(4096) };
    device.run(&mut read).unwrap();
    assert!(read.into_buffer().unwrap().iter().all(|it| *it == 7));
    let file = std::fs::File::open(folder.path().join("homes-0")).unwrap();
    let hole = rustix::fs::seek(&file, rustix::fs::SeekFrom::Hole(offset)).unwrap();
    assert!(hole >= offset + MIB && file.metadata().unwrap().blocks() * 512 >= 2 * MIB);
}
