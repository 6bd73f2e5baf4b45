//! Drives that are away, failing or hung, and shards that can't be read: nothing of theirs is given
//! up without approval.

use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::Blocks;
use baton_store::drive::Operation;
use baton_store::{Config, DriveState, Lack, Pool, Replayed, Roster};

use crate::memory_disk::{HOMES, LOGS, MemoryDisk, MemoryQueue};
use crate::pools::{RUNS, VOLUME, disk, fill, filled, node, refused, run, state};
use crate::rig::{Rig, Setup, block, payload, spec};

/// What a node does before it asks for approval.
fn lacks(disks: &[MemoryDisk], shards: u16) -> Vec<Option<Lack>> {
    let specs = disks.iter().cloned().enumerate().map(|(number, disk)| spec(number, disk));
    let pool =
        Pool::open(specs.collect(), &Roster::default(), 1, shards, Config::tiny(), 99).unwrap();
    (0..pool.shards()).map(|shard| Replayed::new(&pool, shard).unwrap().lacks()).collect()
}

fn open(disks: Vec<MemoryDisk>, shards: u16) -> Rig {
    Rig::open_with(disks, MemoryQueue::default, Setup { shards, ..Setup::default() }).unwrap()
}

#[test]
fn a_start_without_a_drive_says_what_it_lacks_and_loses_nothing_if_the_drive_returns() {
    let mut disks = filled(2, 3, true).lose_power().disks;
    assert_eq!(lacks(&disks, 2), [None, None]);
    assert_eq!(lacks(&disks[..2], 2)[0], Some(Lack::Part));
    assert_eq!(lacks(&disks[1..], 2)[0], Some(Lack::All));

    // An empty folder, where its file system is not mounted. It stays in the pool.
    disks.insert(0, disk(9, true));
    assert_eq!(lacks(&disks[..3], 2)[0], Some(Lack::Part));
    let mut rig = open(disks, 2);
    (0..2).for_each(|shard| assert_eq!(refused(rig.select(shard), 0..RUNS), 0));
}

#[test]
fn a_start_lacks_a_log_that_is_too_young_to_have_a_checkpoint() {
    let mut rig = Rig::open(vec![disk(1, true), disk(2, true)], Config::default()).unwrap();
    rig.create(VOLUME);
    rig.flush();
    assert_eq!(rig.store.stats().checkpoints, 0);
    assert_eq!(lacks(&rig.disks[1..], 1), [Some(Lack::Part)]);
}

#[test]
fn a_drive_that_the_log_has_left_does_not_vouch_for_it_once_the_other_is_lost() {
    let mut rig = node(1, 2, false);
    rig.rest(1);
    rig.disks[0].drive().is_dead = true;
    rig.commit(VOLUME, Blocks { first: 0, count: 1 }, 1);
    let applied = rig.store.state(VOLUME).unwrap().applied;
    rig.disks.truncate(1);
    // The second start finds no drive missing, and must still know.
    for _ in 0..2 {
        rig = rig.restart(|drive| drive.is_dead = false).unwrap();
        assert!(rig.store.recovery().has_lost_writes());
    }
    assert!(rig.store.state(VOLUME).unwrap().applied < applied);
}

#[test]
fn a_log_that_leaves_one_of_three_drives_acknowledges_nothing_that_one_more_loss_could_hide() {
    for (dead, emptied) in [(1, 1), (1, 2), (2, 2)] {
        let mut rig = node(1, 3, false);
        rig.rest(1);
        rig.disks[..dead].iter().for_each(|disk| disk.drive().is_dead = true);
        rig.write(VOLUME, Blocks { first: 0, count: 1 }, 1);
        rig.rest(3);
        let flushed = rig.store.flushed();
        assert_eq!(flushed == rig.store.sync(), dead == 1);
        rig.disks[emptied] = disk(9, false);
        let rig = rig.restart(|drive| drive.is_dead = false).unwrap();
        assert_eq!(rig.store.recovery().has_lost_writes(), rig.store.flushed() < flushed);
    }
}

#[test]
fn a_start_lacks_nothing_of_a_drive_that_was_drained() {
    let mut rig = filled(1, 2, false);
    rig.pool.set_draining("1", true).unwrap();
    rig.wait_for("the drain", |rig| (state(rig, 1) == DriveState::Drained).then_some(()));
    assert_eq!(lacks(&rig.disks[..1], 1), [None]);
}

#[test]
fn a_shard_whose_checkpoint_or_root_is_damaged_says_so_before_anything_is_overwritten() {
    for damaged in [LOGS..u64::MAX, 1..515] {
        let disks = filled(1, 1, false).lose_power().disks;
        let is_hit = |block: u64| damaged.contains(&block) && block != 513;
        for (_, block) in disks[0].drive().platter.blocks.iter_mut().filter(|it| is_hit(*it.0)) {
            block[20] ^= 1;
        }
        let before = disks[0].drive().platter.blocks.clone();
        assert_eq!(lacks(&disks, 1), [Some(Lack::All)]);
        assert!(disks[0].drive().platter.blocks == before);
    }
}

#[test]
fn the_drives_alone_say_how_many_shards_have_data() {
    let mut rig = open(filled(2, 2, true).lose_power().disks, 1);
    assert_eq!(rig.pool.shards(), 2);
    fill(&mut rig, RUNS..RUNS + 16);
    assert_eq!(refused(rig.select(1), 0..RUNS), 0);

    Replayed::erase(&rig.pool, 1).unwrap();
    assert_eq!(open(rig.disks, 1).pool.shards(), 1);
}

#[test]
fn a_retiring_shard_whose_roots_are_damaged_is_not_passed_over() {
    let disks = filled(2, 1, true).lose_power().disks;
    for root in [2, 515] {
        disks[0].drive().platter.blocks.get_mut(&root).unwrap()[20] ^= 1;
    }
    assert_eq!(lacks(&disks, 1), [None, Some(Lack::All)]);
}

#[test]
fn a_log_that_wraps_many_times_beside_a_dead_drive_gives_up_nothing_of_it() {
    for (dead, loses_power) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut rig = filled(1, 2, false);
        rig.disks[dead].drive().is_dead = true;
        for turn in 0..4000 {
            rig.commit(VOLUME, Blocks { first: 64 * (turn % RUNS) + 60, count: 4 }, 7);
        }
        rig.rest(30);
        assert!(rig.pool.wanted_write_off().is_some());
        if loses_power {
            rig = rig.restart(|drive| (drive.is_dead, ()) = (false, drive.lose_power())).unwrap();
        }
        rig.disks[dead].drive().is_dead = false;
        rig.rest(1);
        assert_eq!(refused(&mut rig, 0..RUNS), 0);
        for first in (0..RUNS).map(|run| 64 * run + 60) {
            assert_eq!(rig.read(VOLUME, Blocks { first, count: 4 }), Ok(payload(7, 4)));
        }
    }
}

/// W455. A block device whose size has fallen to 0 does so, and so does anything on a full thin pool.
#[test]
fn a_drive_that_answers_its_writes_with_enospc_is_failing() {
    for (is_thick, full) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let mut rig = filled(1, 2, is_thick);
        rig.disks[full].drive().is_out_of_room = true;
        fill(&mut rig, RUNS..RUNS + 16);
        rig.rest(30);
        let drive = &rig.pool.status().drives[full];
        assert!(drive.is_suspect && drive.counts.errors > 0 && drive.counts.no_space > 0);
        assert_eq!(rig.pool.wanted_write_off().unwrap().what, format!("drive {full}"));

        rig.disks[full].drive().is_out_of_room = false;
        rig.rest(5);
        assert_eq!(rig.pool.wanted_write_off(), None);
        assert_eq!(refused(&mut rig, 0..RUNS + 16), 0);
    }
}

#[test]
fn a_file_system_that_refuses_more_room_is_named_and_is_not_failing() {
    let mut rig = node(1, 2, false);
    rig.rest(1);
    rig.drive().withheld_bytes = u64::MAX;
    fill(&mut rig, 0..RUNS);
    rig.rest(30);
    let drive = &rig.pool.status().drives[0];
    assert!(drive.refuses_room && drive.counts.no_space > 0);
    assert!(!drive.is_suspect && drive.counts.errors == 0);
}

#[test]
fn a_failing_drive_is_kept_and_a_late_approval_does_not_take_it_once_it_has_recovered() {
    let mut rig = filled(1, 2, false);
    let mut ids = Vec::new();
    for runs in [RUNS, RUNS + 4] {
        rig.drive().is_dead = true;
        fill(&mut rig, runs..runs + 4);
        rig.rest(30);
        ids.iter().for_each(|late| rig.pool.write_off(*late));
        ids.push(rig.pool.wanted_write_off().unwrap().id);

        rig.drive().is_dead = false;
        rig.rest(1);
        assert_eq!(rig.pool.wanted_write_off(), None);
        ids.iter().for_each(|late| rig.pool.write_off(*late));
        assert_eq!(refused(&mut rig, 0..runs + 4), 0);
    }
    assert_eq!(refused(&mut rig.lose_power(), 0..RUNS + 8), 0);
}

#[test]
fn a_drive_that_has_only_just_recovered_still_counts_as_failing() {
    let mut rig = filled(1, 2, false);
    rig.drive().is_dead = true;
    fill(&mut rig, RUNS..RUNS + 1);
    rig.rest(30);
    rig.drive().is_dead = false;
    while rig.pool.wanted_write_off().is_some() {
        rig.turn(Duration::from_millis(5));
    }
    (0..40).for_each(|_| rig.turn(Duration::from_millis(5)));
    assert!(rig.pool.status().drives[0].is_suspect, "another node may not have probed its own");
    rig.rest(2);
    assert!(!rig.pool.status().drives[0].is_suspect);
}

#[test]
fn a_drive_has_not_failed_until_every_shard_knows_what_it_has_lost() {
    let mut rig = filled(1, 2, false);
    rig.drive().is_dead = true;
    fill(&mut rig, RUNS..RUNS + 1);
    rig.rest(12);
    rig.pool.write_off(rig.pool.wanted_write_off().unwrap().id);
    assert!(state(&rig, 0) == DriveState::Active && rig.pool.status().drives[0].is_suspect);
    rig.rest(1);
    assert!(state(&rig, 0) == DriveState::Failed && rig.store.incomplete_extents(VOLUME) > 0);
}

#[test]
fn commits_leave_a_hung_drive_and_the_node_asks_to_write_it_off() {
    for hung in 0..2 {
        let mut rig = filled(1, 2, false);
        rig.disks[hung].drive().holds = Some(Box::new(|_| true));
        let began = rig.now;
        fill(&mut rig, RUNS..RUNS + 16);
        assert!(rig.now - began < Duration::from_secs(7));
        rig.rest(16);
        assert_eq!(rig.pool.wanted_write_off().unwrap().what, format!("drive {hung}"));

        rig.disks[hung].drive().holds = None;
        rig.rest(1);
        assert_eq!(rig.pool.wanted_write_off(), None);
        assert_eq!(refused(&mut rig.lose_power(), 0..RUNS + 16), 0);
    }
}

/// The drive answers all else, so only the shard's care keeps a newer version from getting there first.
#[test]
fn a_write_that_lands_long_after_it_was_abandoned_overwrites_nothing_newer() {
    const BLOCK: Blocks = Blocks { first: 0, count: 1 };
    let mut rig = node(1, 2, false);
    rig.commit(VOLUME, run(0), 1000);
    rig.commit(VOLUME, BLOCK, 1);
    // So that the block can't be given another home.
    let neighbour = rig.drive().find(&block(1005))[0];
    rig.drive().unreadable = Some(neighbour);
    rig.drive().holds = Some(Box::new(
        |it| matches!(it, Operation::Write { buffer, .. } if buffer[0] == 1 && HOMES.contains(&(it.range().start / 4096))),
    ));
    rig.rest(12);
    assert!(rig.store.stats().device.errors > 0, "nothing was abandoned");
    rig.commit(VOLUME, BLOCK, 2);
    rig.rest(8);
    rig.drive().holds = None;
    rig.rest(8);
    assert_eq!(rig.read(VOLUME, BLOCK), Ok(payload(2, 1)));
}
