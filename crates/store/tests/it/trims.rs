//! W119. No trim is refused, so what trims add to the index must not pass for a full node.

use std::ops::Range;

use baton_core::store::prelude::*;
use baton_proto::peer::Space;
use baton_proto::{Blocks, Outcome, Record, ReplicaId, SnapshotId, Take, VolumeId};
use baton_store::Config;

use crate::bases::add_clone_with;
use crate::memory_disk::{MemoryDisk, MemoryQueue};
use crate::rig::{Rig, Setup, entry, payload, writer};
use crate::starved_logs::{block_device, fill, flushes, node};

/// It fills the node.
const OTHER: VolumeId = VolumeId(1);
const EXTENTS: u32 = 1000;

fn small_node() -> Rig {
    node(block_device(256 << 20), 1)
}

fn add_clones(rig: &mut Rig, count: u64) -> Vec<VolumeId> {
    let clones = Vec::from_iter((100..100 + count).map(VolumeId));
    clones.iter().for_each(|clone| add_clone_with(rig, *clone, &(0..EXTENTS).collect()));
    clones
}

fn apply(rig: &mut Rig, volume: VolumeId, record: Record) {
    rig.store.append(volume, entry(rig.next_index(volume), record));
    assert_eq!(rig.store.apply(volume), Outcome::Applied);
}

fn take_snapshot(rig: &mut Rig, volume: VolumeId) {
    let id = SnapshotId(7 + rig.store.state(volume).unwrap().snapshots.kept().len() as u64);
    apply(rig, volume, Record::Snapshot(Take { id, cut: 0 }));
}

/// The same blocks of each extent.
fn trim(rig: &mut Rig, volume: VolumeId, extents: u32, blocks: Range<u32>) {
    let snapshots = rig.store.state(volume).unwrap().snapshots.kept().len() as u64;
    for extent in 0..extents {
        rig.wait_until("a trim's turn", |store| store.takes_writes());
        let blocks = Blocks { first: 256 * extent + blocks.start, count: blocks.len() as u32 };
        let writer = writer(rig.next_index(volume) - snapshots);
        apply(rig, volume, Record::Zero { writer, blocks });
    }
    assert!(flushes(rig), "it commits nothing");
}

fn assert_writes_resume(mut rig: Rig) -> Rig {
    rig.rest(10);
    rig.store.remove(OTHER, ReplicaId(1));
    assert!(flushes(&mut rig), "it commits nothing");
    for volume in [VolumeId(2), VolumeId(3)] {
        rig.rest(20);
        let status = rig.pool.status();
        assert_eq!(status.space, Space::Ample, "with {} MiB used", status.used_bytes >> 20);
        let blocks = Blocks { first: 0, count: 20 };
        rig.create(volume);
        rig.commit(volume, blocks, 5);
        rig = rig.lose_power();
        assert_eq!(rig.read(volume, blocks), Ok(payload(5, 20)));
    }
    rig
}

#[test]
fn writes_resume_after_clones_have_trimmed_on_a_full_node() {
    for (count, blocks) in [(40, 16..256), (400, 0..256)] {
        let mut rig = small_node();
        let clones = add_clones(&mut rig, count);
        fill(&mut rig, 16, Space::Low);
        clones.iter().for_each(|clone| trim(&mut rig, *clone, EXTENTS, blocks.clone()));
        let mut rig = assert_writes_resume(rig);
        let zeros = rig.read(clones[7], Blocks { first: 256 * 500 + 16, count: 240 }).unwrap();
        assert!(zeros.data.iter().all(|byte| *byte == 0));
    }
}

#[test]
fn trims_of_clones_take_no_room_for_pages() {
    for until in [Space::Ample, Space::Low] {
        let mut rig = small_node();
        let clones = add_clones(&mut rig, 64);
        fill(&mut rig, 16, until);
        let used_bytes = rig.pool.status().used_bytes;
        for first in [20, 70, 120, 170] {
            clones.iter().for_each(|clone| trim(&mut rig, *clone, EXTENTS, first..first + 40));
        }
        rig.rest(10);
        // The other volume's extents may get theirs.
        let added = rig.pool.status().used_bytes - used_bytes;
        assert!(added <= 1 << 20, "they took {added} bytes");
        assert_writes_resume(rig);
    }
}

#[test]
fn writes_resume_after_clones_have_trimmed_before_and_after_a_snapshot() {
    let mut rig = small_node();
    let clones = add_clones(&mut rig, 40);
    fill(&mut rig, 16, Space::Low);
    for clone in clones {
        trim(&mut rig, clone, EXTENTS, 16..256);
        take_snapshot(&mut rig, clone);
        trim(&mut rig, clone, EXTENTS, 1..16);
    }
    assert_writes_resume(rig);
}

#[test]
fn trims_under_a_snapshot_leave_a_node_no_fuller() {
    let (mut rig, volume) = (small_node(), VolumeId(100));
    rig.create(volume);
    let extents = (0..).find(|extent| {
        rig.commit(volume, Blocks { first: 256 * extent, count: 256 }, 1);
        rig.pool.status().space == Space::Low
    });
    take_snapshot(&mut rig, volume);
    rig.rest(10);
    let before = rig.store.usage().headroom_bytes;
    trim(&mut rig, volume, extents.unwrap(), 1..256);
    rig.rest(10);
    assert_eq!(rig.pool.status().space, Space::Low);
    assert!(rig.store.usage().headroom_bytes <= before + (1 << 20));
}

#[test]
fn clones_that_trim_around_two_snapshots_do_not_fill_a_node_that_has_no_data() {
    let mut rig = small_node();
    for clone in add_clones(&mut rig, 10) {
        trim(&mut rig, clone, EXTENTS, 64..128);
        for blocks in [128..192, 192..256] {
            take_snapshot(&mut rig, clone);
            trim(&mut rig, clone, EXTENTS, blocks);
        }
    }
    rig.rest(10);
    assert_eq!(rig.pool.status().space, Space::Ample, "trims alone have filled it");
}

#[test]
fn clones_that_trim_between_many_snapshots_leave_a_node_empty() {
    let mut rig = small_node();
    for clone in add_clones(&mut rig, 2) {
        for block in 0..40 {
            take_snapshot(&mut rig, clone);
            trim(&mut rig, clone, EXTENTS, block..block + 1);
        }
    }
    let mut rig = rig.lose_power();
    rig.rest(10);
    assert_eq!((rig.pool.status().space, rig.pool.status().used_bytes), (Space::Ample, 0));
}

#[test]
fn a_volume_that_trims_between_many_snapshots_leaves_a_node_no_fuller() {
    let (mut rig, volume, extents) = (small_node(), VolumeId(100), 100);
    rig.create(volume);
    (0..extents).for_each(|it| rig.commit(volume, Blocks { first: 256 * it, count: 256 }, 1));
    for block in 0..64 {
        take_snapshot(&mut rig, volume);
        trim(&mut rig, volume, extents, block..block + 1);
    }
    rig.rest(10);
    assert_eq!(rig.store.usage().used_bytes >> 20, u64::from(extents));
}

const CAPACITY: u64 = 256 << 20;

/// Its disk is much larger than its capacity. Each extent of its clones has had 66 trims.
fn full_node_after_many_trims(clones: u64) -> Rig {
    let disk = MemoryDisk::new(1);
    disk.drive().size_bytes = 16 * CAPACITY;
    let setup =
        Setup { config: Config::default(), capacity_bytes: Some(CAPACITY), ..Setup::default() };
    let mut rig = Rig::open_with(vec![disk], MemoryQueue::default, setup).unwrap();
    rig.create(OTHER);
    let clones = add_clones(&mut rig, clones);
    fill(&mut rig, 16, Space::Low);
    for block in (16..).step_by(3).take(66) {
        clones.iter().for_each(|clone| trim(&mut rig, *clone, EXTENTS, block..block + 1));
    }
    rig.rest(20);
    rig
}

/// H197.
#[test]
fn a_full_node_keeps_to_its_capacity_when_it_restarts_after_many_trims() {
    let mut rig = full_node_after_many_trims(12);
    for restarts in 0..3 {
        let taken = rig.pool.status().drives[0].allocated_bytes;
        assert!(taken <= CAPACITY, "it stores {} MiB after {restarts} restarts", taken >> 20);
        rig = rig.restart(|_| ()).unwrap();
        trim(&mut rig, VolumeId(100), EXTENTS, restarts..restarts + 1);
        rig.rest(20);
    }
    assert_writes_resume(rig);
}

#[test]
fn pages_do_not_take_what_a_node_over_its_capacity_borrows_for_its_logs() {
    let rig = full_node_after_many_trims(12);
    let before = rig.pool.status().used_bytes;
    let capacity_bytes = Some(CAPACITY / 2);
    let setup = Setup { config: Config::default(), capacity_bytes, ..Setup::default() };
    let mut rig = Rig::open_with(rig.disks.clone(), MemoryQueue::default, setup).unwrap();
    trim(&mut rig, VolumeId(100), EXTENTS, 0..1);
    rig.rest(20);
    let added = rig.pool.status().used_bytes.saturating_sub(before);
    assert!(added < 1 << 20, "they took {added} bytes");
    assert_writes_resume(rig);
}

#[test]
fn a_node_that_its_maps_have_filled_says_that_it_is_full() {
    let mut rig = node(block_device(64 << 20), 1);
    let clones = add_clones(&mut rig, 6);
    (0..40).for_each(|it| rig.commit(OTHER, Blocks { first: 256 * it, count: 256 }, 1));
    for block in (0..).step_by(2).take(60) {
        clones.iter().for_each(|clone| trim(&mut rig, *clone, EXTENTS, block..block + 1));
    }
    rig.rest(10);
    let usage = rig.store.usage();
    assert_ne!(rig.pool.status().space, Space::Ample);
    assert!(usage.used_bytes >= usage.capacity_bytes * 92 / 100, "{usage:?}");
}

/// 0.2.0 leaves such a page for each extent that a clone has trimmed. Here the extents once had data.
#[test]
fn a_full_node_frees_the_pages_that_hold_only_a_few_trims() {
    let setup = Setup { config: Config { deltas: 0, ..Config::default() }, ..Setup::default() };
    let disks = vec![block_device(256 << 20)];
    let mut rig = Rig::open_with(disks, MemoryQueue::default, setup).unwrap();
    let clone = add_clones(&mut rig, 1)[0];
    (0..EXTENTS).for_each(|it| rig.commit(clone, Blocks { first: 256 * it, count: 16 }, 1));
    rig.rest(10);
    trim(&mut rig, clone, EXTENTS, 0..100);
    rig.rest(10);
    assert!(rig.pool.status().used_bytes > 3 << 20, "they have no pages");
    let since = rig.next_index(clone) - 500;
    let whole = Blocks { first: 0, count: 256 * EXTENTS };
    let look =
        |rig: &Rig| (rig.store.allocated(clone, whole), rig.store.changed_since(clone, since));
    let before = look(&rig);

    rig.create(OTHER);
    fill(&mut rig, 16, Space::Scarce);
    rig.store.remove(OTHER, ReplicaId(1));
    rig.rest(10);
    let mut rig = rig.lose_power();
    assert_eq!(rig.pool.status().used_bytes, 0);
    assert_eq!(look(&rig), before);
    let zeros = rig.read(clone, Blocks { first: 256, count: 100 }).unwrap();
    assert!(zeros.data.iter().all(|byte| *byte == 0));
}
