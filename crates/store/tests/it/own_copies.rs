//! A node gives up nothing of its own copy unasked, whatever its drives do at a start.

use baton_core::store::prelude::*;
use baton_proto::Blocks;
use baton_store::drive::FileDevice;
use baton_store::{Config, Lack, Pool, PoolError, Replayed, Roster};

use crate::memory_disk::{Drive, MemoryDisk, MemoryQueue};
use crate::pools::{RUNS, VOLUME, disk, fill, filled, node, refused};
use crate::rig::{Rig, Setup, payload, spec, write_entry};

fn pool(disks: &[MemoryDisk], roster: &Roster, seed: u64) -> Result<Pool<MemoryDisk>, PoolError> {
    let specs = disks.iter().cloned().enumerate().map(|(number, disk)| spec(number, disk));
    Pool::open(specs.collect(), roster, 1, 1, Config::tiny(), seed)
}

#[test]
fn one_garbled_read_at_a_start_costs_nothing_wherever_it_falls() {
    assert_one_bad_read_costs_nothing(false);
}

#[test]
fn one_failed_read_at_a_start_costs_nothing_wherever_it_falls() {
    assert_one_bad_read_costs_nothing(true);
}

fn assert_one_bad_read_costs_nothing(fails: bool) {
    let mut rig = node(1, 1, false);
    rig.commit(VOLUME, Blocks { first: 0, count: 1 }, 1);
    rig.rest(1);
    // The last commit has a unit and a block, and is not applied.
    let blocks = Blocks { first: 16, count: 17 };
    rig.store.append(VOLUME, write_entry(rig.next_index(VOLUME), blocks, 100));
    rig.flush();
    let (flushed, entries) = (rig.store.flushed(), rig.store.unapplied(VOLUME));
    let platter = rig.drive().platter.clone();
    for (&garbled, _) in platter.blocks.iter().filter(|(_, it)| it.iter().any(|byte| *byte != 0)) {
        // Each of the reads of that block in turn.
        for good_reads in 0..4 {
            let garble = |drive: &mut Drive| {
                (drive.platter, drive.misread) = (platter.clone(), Some(garbled));
                (drive.reads_before_misread, drive.fails_misread) = (good_reads, fails);
            };
            let disks = rig.disks.clone();
            rig = rig.restart(garble).unwrap_or_else(|error| {
                assert!(fails, "block {garbled}: {error:?}");
                // A start may fail for it, if the next finds everything.
                Rig::open_with(disks, MemoryQueue::default, Setup::default()).unwrap()
            });
            rig.drive().misread = None;
            let store = &rig.store;
            assert!(
                store.flushed() >= flushed && !store.recovery().has_lost_writes(),
                "block {garbled}"
            );
            assert!(store.unapplied(VOLUME) == entries, "block {garbled}");
            assert!(!store.is_verifying(VOLUME), "block {garbled}");
        }
    }
    rig.store.apply(VOLUME);
    assert_eq!(rig.read(VOLUME, blocks), Ok(payload(100, 17)));
}

#[test]
fn a_blank_drive_does_not_take_the_number_of_one_that_fails_its_first_flush() {
    let mut rig = node(1, 1, false);
    rig.rest(1);
    // It has a label and nothing else, so no roster or index knows of it.
    let stranger = disk(1, false);
    rig.disks.push(stranger.clone());
    pool(&rig.disks, &Roster::default(), 7).unwrap();
    // The first drive missed that it had joined.
    let first = node(1, 1, false).drive().platter.blocks[&0].clone();
    rig.drive().platter.blocks.insert(0, first);

    stranger.drive().fails_flushes = true;
    rig.disks.push(disk(2, false));
    let mut rig = rig.lose_power();
    fill(&mut rig, 0..RUNS);
    assert!(rig.pool.status().drives.iter().any(|it| it.name == "2" && it.used_bytes > 0));
    stranger.drive().fails_flushes = false;
    assert_eq!(refused(&mut rig.lose_power(), 0..RUNS), 0);
}

#[test]
fn of_two_drives_with_one_number_the_one_in_use_is_kept_and_neither_is_relabelled() {
    let mut rig = node(1, 1, false);
    rig.rest(1);
    let (before, stranger) = (rig.drive().platter.clone(), disk(1, false));
    pool(&[rig.disks[0].clone(), stranger.clone()], &Roster::default(), 7).unwrap();
    rig.drive().platter = before;
    rig.disks.push(disk(2, false));
    let mut rig = rig.lose_power();
    fill(&mut rig, 0..RUNS);
    let (mut roster, ids) = (Roster::default(), rig.pool.drive_ids());

    rig.disks.insert(1, stranger);
    let label = |disk: &MemoryDisk| disk.drive().platter.blocks[&0].clone();
    let labels: Vec<_> = rig.disks.iter().map(label).collect();
    pool(&rig.disks, &roster, 8).unwrap();
    assert!(rig.disks.iter().map(label).eq(labels), "a drive was relabelled with no write-off");

    roster.follow(ids);
    let setup = Setup { roster, seed: 9, ..Setup::default() };
    let mut rig = Rig::open_with(rig.disks, MemoryQueue::default, setup).unwrap();
    assert_eq!(refused(&mut rig, 0..RUNS), 0);
}

#[test]
fn drives_that_have_only_labels_do_not_start_a_node_afresh_while_another_is_away() {
    let mut disks = filled(1, 3, false).lose_power().disks;
    // Two are emptied. A start labels them, and then waits for a write-off.
    (disks[1], disks[2]) = (disk(8, false), disk(9, false));
    pool(&disks, &Roster::default(), 7).unwrap();
    disks[0].drive().is_dead = true;
    assert!(matches!(pool(&disks, &Roster::default(), 8), Err(PoolError::MayHoldPool(_))));
}

#[test]
fn a_blank_drive_does_not_start_a_node_afresh_beside_one_that_fails_its_first_flush() {
    let mut disks = filled(1, 1, false).lose_power().disks;
    disks[0].drive().fails_flushes = true;
    disks.push(disk(8, false));
    assert!(matches!(pool(&disks, &Roster::default(), 8), Err(PoolError::MayHoldPool(_))));
}

/// The write-off was approved for all of the node's replicas, and the next start asks once more.
#[test]
fn a_shard_whose_checkpoint_is_written_off_asks_again_until_it_has_made_another() {
    let mut rig = filled(1, 3, false);
    rig.rest(8);
    rig.disks[0].drive().is_dead = true;
    rig.rest(1);
    let lacks = |rig: &Rig| {
        let copy = |original: &MemoryDisk| {
            let copy = disk(0, false);
            copy.drive().platter = original.drive().platter.clone();
            copy
        };
        let copies: Vec<_> = rig.disks[1..].iter().map(copy).collect();
        Replayed::new(&pool(&copies, &Roster::default(), 7).unwrap(), 0).unwrap().lacks()
    };
    assert_eq!(lacks(&rig), Some(Lack::All));
    fill(&mut rig, RUNS..RUNS + 1);
    rig.rest(12);
    assert!(lacks(&rig).is_some());
    rig.pool.write_off(rig.pool.wanted_write_off().unwrap().id);
    rig.rest(1);
    assert_eq!(lacks(&rig), None);
}

#[test]
fn a_stray_file_in_the_folder_of_a_drive_in_use_does_not_cost_the_drive() {
    use baton_store::drive::FileQueue;
    let folder = tempfile::tempdir().unwrap();
    let open = || {
        let device = FileDevice::open(folder.path()).unwrap();
        Rig::open_with(vec![device], || FileQueue::new().unwrap(), Setup::default()).unwrap()
    };
    let (mut rig, blocks) = (open(), Blocks { first: 0, count: 1 });
    rig.create(VOLUME);
    rig.commit(VOLUME, blocks, 1);
    drop(rig);
    std::fs::create_dir(folder.path().join("inner")).unwrap();
    assert_eq!(open().read(VOLUME, blocks), Ok(payload(1, 1)));
}
