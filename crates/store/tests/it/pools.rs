//! Several shards on several drives, which come, go, fail and return old.

use std::ops::Range;
use std::time::Duration;

use baton_core::store::Incomplete;
use baton_core::store::prelude::*;
use baton_proto::peer::Space;
use baton_proto::{Blocks, ReplicaId, VolumeId};
use baton_store::{Config, DriveState, Pool, PoolError, Replayed, Roster};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::memory_disk::{HOMES, LOGS, MemoryDisk, MemoryQueue};
use crate::rig::{Rig, Setup, block, payload, spec, write_entry};
use crate::space::EMPTY_BYTES;

pub const VOLUME: VolumeId = VolumeId(1);
const MIB: u64 = 1 << 20;
const DRIVE_BYTES: u64 = 64 * MIB;
pub const RUNS: u32 = 96;

pub fn disk(seed: u64, is_thick: bool) -> MemoryDisk {
    let disk = MemoryDisk::new(seed);
    disk.drive().size_bytes = DRIVE_BYTES;
    disk.drive().is_thick = is_thick;
    disk
}

/// Each shard has a volume. Shard `n` keeps its log on drive `n`.
pub fn node(shards: u16, drives: u64, is_thick: bool) -> Rig {
    let disks = (0..drives).map(|seed| disk(seed, is_thick)).collect();
    let setup = Setup { shards, ..Setup::default() };
    let mut rig = Rig::open_with(disks, MemoryQueue::default, setup).unwrap();
    for shard in (0..shards.into()).rev() {
        rig.select(shard).create(VOLUME);
        rig.flush();
    }
    rig
}

/// Three whole units, and most of a fourth.
pub fn run(number: u32) -> Blocks {
    Blocks { first: 64 * number, count: 60 }
}

fn fill_of(number: u32) -> u64 {
    1000 * u64::from(1 + number)
}

pub fn fill(rig: &mut Rig, runs: Range<u32>) {
    runs.for_each(|number| rig.commit(VOLUME, run(number), fill_of(number)));
}

pub fn filled(shards: u16, drives: u64, is_thick: bool) -> Rig {
    let mut rig = node(shards, drives, is_thick);
    (0..shards.into()).rev().for_each(|shard| fill(rig.select(shard), 0..RUNS));
    rig
}

/// How many runs are refused. All others must be right.
#[track_caller]
pub fn refused(rig: &mut Rig, runs: Range<u32>) -> usize {
    let is_refused = |number: &u32| match rig.read(VOLUME, run(*number)) {
        Ok(read) if read == payload(fill_of(*number), 60) => false,
        Ok(_) => panic!("run {number} is wrong"),
        Err(Incomplete) => true,
    };
    runs.filter(is_refused).count()
}

/// From a replica that has had the same writes. It goes by the missing blocks known, without reading.
fn repair(rig: &mut Rig, runs: u32) {
    let mut peer = Rig::tiny();
    peer.create(VOLUME);
    fill(&mut peer, 0..runs);
    while let Some(want) = rig.store.next_missing_block(VOLUME, 0) {
        let incomplete = rig.store.incomplete_extents(VOLUME);
        rig.merge(VOLUME, peer.gather(VOLUME, want));
        assert!(rig.store.incomplete_extents(VOLUME) < incomplete);
    }
    rig.flush();
    assert_eq!(refused(rig, 0..runs), 0);
}

pub fn state(rig: &Rig, drive: usize) -> DriveState {
    rig.pool.status().drives.iter().find(|it| it.name == drive.to_string()).unwrap().state
}

/// As a controller does, once all is whole elsewhere.
fn approve(rig: &Rig) {
    rig.pool.wanted_write_off().into_iter().for_each(|wanted| rig.pool.write_off(wanted.id));
}

#[track_caller]
fn wait_for_state(rig: &mut Rig, drive: usize, wanted: DriveState) {
    rig.wait_for("the drive", |rig| (state(rig, drive) == wanted).then_some(()));
}

#[test]
fn an_emptied_drive_costs_what_was_on_it_and_the_shard_whose_log_it_held() {
    for is_thick in [false, true] {
        let mut rig = filled(2, 3, is_thick);
        rig.disks[1] = disk(9, is_thick);
        let mut rig = rig.lose_power();
        assert!(!rig.store.recovery().has_lost_writes());
        let store = &rig.select(1).store;
        assert!(store.volumes().is_empty() && store.flushed().0 == 0);
        // A third of the runs were on it, and it had the ends or the pages of some others.
        let lost = refused(rig.select(0), 0..RUNS);
        assert!((1..RUNS as usize * 2 / 3).contains(&lost), "{lost} runs are lost");

        rig.select(0).disks[2] = disk(10, is_thick);
        let mut rig = rig.lose_power();
        assert!(!rig.store.recovery().cut_short);
        assert!(rig.store.incomplete_extents(VOLUME) > 0);
        assert!((lost + 1..RUNS as usize).contains(&refused(&mut rig, 0..RUNS)));
        repair(&mut rig, RUNS);
        assert_eq!(refused(&mut rig.lose_power(), 0..RUNS), 0);
    }
}

#[test]
fn the_last_commit_outlives_the_drive_that_took_its_direct_write() {
    for is_old in [false, true] {
        let mut rig = filled(1, 2, false);
        let old = rig.disks[1].drive().platter.clone();
        fill(&mut rig, RUNS..RUNS + 16);
        rig.rest(8);
        let mut number = RUNS + 16;
        while rig.disks[1].drive().find(&block(fill_of(number - 1))).is_empty()
            || number == RUNS + 16
        {
            fill(&mut rig, number..number + 1);
            number += 1;
        }
        let flushed = rig.store.flushed();
        rig.disks[1].drive().platter = if is_old { old } else { Default::default() };
        let mut rig = rig.lose_power();
        assert_eq!((rig.store.flushed(), rig.store.recovery().lost_drives), (flushed, 1));
        repair(&mut rig, number);
    }
}

#[test]
fn a_drive_that_returns_old_counts_as_empty_without_a_read_to_find_that_out() {
    // One drive alone can't show that the log never left it.
    for (drives, has_lost_writes) in [(3, false), (2, true)] {
        let mut rig = filled(1, drives, false);
        rig.rest(8);
        let old = rig.disks[1].drive().platter.clone();
        fill(&mut rig, RUNS..RUNS + 16);
        rig.rest(8);
        rig.disks[1].drive().platter = old;
        // Until the loss is on record, the evidence must stay.
        let mut rig = rig.lose_power();
        rig.drive().hold_writes(LOGS..u64::MAX);
        rig.rest(1);
        let mut rig = rig.lose_power();
        assert_eq!(rig.store.recovery().lost_drives, 1);
        assert_eq!(rig.store.recovery().has_lost_writes(), has_lost_writes);
        repair(&mut rig, RUNS + 16);
        assert_eq!(rig.lose_power().store.recovery().lost_drives, 0);
    }
}

#[test]
fn a_log_whose_drive_returns_old_is_given_away_by_the_other_drives() {
    // With no cold log, some runs' homes are on the drive that the log is not on.
    let config = Config { cold_log_bytes: 0, ..Config::tiny() };
    let mut rig = Rig::open(vec![disk(0, false), disk(1, false)], config).unwrap();
    rig.create(VOLUME);
    rig.flush();
    fill(&mut rig, 0..RUNS);
    let spill = |number| {
        rig.rest(8);
        let before = (rig.drive().platter.clone(), rig.store.stats().checkpoints);
        rig.commit(VOLUME, run(number), 1);
        rig.rest(1);
        (!rig.disks[1].drive().find(&block(1)).is_empty()).then_some(before)
    };
    let (old, checkpoints) = (0..RUNS).rev().find_map(spill).expect("a write reaches that drive");
    assert_eq!(rig.store.stats().checkpoints, checkpoints, "the root would give it away");
    rig.drive().platter = old;
    assert!(rig.lose_power().store.recovery().has_lost_writes());
}

#[test]
fn a_log_that_ran_on_to_a_drive_that_is_gone_is_known_to_be_cut_short() {
    let mut rig = node(1, 2, false);
    rig.rest(1);
    // The first frame that reaches the other drive does so with its payload alone.
    rig.drive().refuses_writes_from = Some(LOGS + 128);
    let is_reached = |rig: &Rig| rig.disks[1].drive().platter.blocks.range(LOGS..).next().is_some();
    while !is_reached(&rig) {
        rig.commit(VOLUME, Blocks { first: 0, count: 14 }, 100);
    }
    rig.disks[1] = disk(9, false);
    let rig = rig.restart(|drive| drive.refuses_writes_from = None).unwrap();
    assert!(rig.store.recovery().has_lost_writes());
}

#[test]
fn a_drive_that_fails_is_given_up_while_writes_go_on_and_can_be_replaced() {
    for (failing, is_thick) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut rig = filled(1, 3, is_thick);
        rig.disks[failing].drive().is_dead = true;
        let mut runs = RUNS;
        while state(&rig, failing) != DriveState::Failed {
            let began = rig.now;
            fill(&mut rig, runs..runs + 1);
            assert!(rig.now - began < Duration::from_secs(1) && runs < RUNS + 30);
            runs += 1;
            approve(&rig);
            rig.rest(1);
        }
        rig.rest(1);
        assert!(refused(&mut rig, 0..runs) > 0);
        rig.disks[failing] = disk(9, is_thick);
        rig.pool.add(spec(failing, rig.disks[failing].clone())).unwrap();
        repair(&mut rig, runs);
        let mut rig = rig.lose_power();
        assert!(!rig.store.recovery().has_lost_writes());
        assert_eq!((rig.pool.status().drives.len(), refused(&mut rig, 0..runs)), (3, 0));
    }
}

/// As a worn-out SSD does.
#[test]
fn a_drive_that_turns_read_only_is_given_up_though_its_reads_succeed() {
    let mut rig = filled(1, 2, true);
    rig.rest(8);
    rig.drive().refuses_writes_from = Some(0);
    let (began, mut flushed_at) = (rig.now, rig.now);
    let mut position = rig.store.sync();
    while state(&rig, 0) != DriveState::Failed {
        if rig.store.flushed() >= position {
            rig.write(VOLUME, Blocks { first: 1 << 20, count: 1 }, 1);
            (position, flushed_at) = (rig.store.sync(), rig.now);
        }
        rig.store.read(0, VOLUME, run(0));
        approve(&rig);
        rig.turn(Duration::from_millis(5));
        rig.events.clear();
        assert!(rig.now - flushed_at < Duration::from_secs(1), "a commit is stuck");
        assert!(rig.now - began < Duration::from_secs(15));
    }
}

#[test]
fn a_nodes_last_drive_is_never_given_up() {
    let mut rig = filled(1, 2, false);
    rig.disks.iter().for_each(|disk| disk.drive().is_dead = true);
    rig.write(VOLUME, run(RUNS), fill_of(RUNS));
    rig.rest(30);
    assert_eq!(rig.pool.wanted_write_off(), None);
    rig.disks.iter().for_each(|disk| disk.drive().is_dead = false);
    rig.flush();
    assert_eq!(refused(&mut rig, 0..RUNS + 1), 0);
}

#[test]
fn a_drive_is_added_and_another_drained_and_removed_while_shards_write_and_restart() {
    for is_thick in [false, true] {
        let mut rig = filled(2, 2, is_thick);
        rig.disks.push(disk(9, is_thick));
        rig.pool.add(spec(2, rig.disks[2].clone())).unwrap();
        let unapplied = write_entry(rig.select(1).next_index(VOLUME), run(RUNS), fill_of(RUNS));
        rig.store.append(VOLUME, unapplied.clone());
        rig.flush();
        rig.pool.set_draining("1", true).unwrap();
        assert!(matches!(rig.pool.remove("1"), Err(PoolError::InUse(_))));
        fill(rig.select(0), RUNS..RUNS + 4);
        let mut rig = rig.lose_power();
        assert_eq!(state(&rig, 1), DriveState::Draining);
        wait_for_state(&mut rig, 1, DriveState::Drained);

        // From that moment on, it can be pulled out.
        assert!(rig.remove_drive(1));
        rig.disks.remove(1);
        let mut rig = rig.lose_power();
        for shard in 0..2 {
            let store = &rig.select(shard).store;
            assert!(!store.recovery().has_lost_writes() && store.is_sound(VOLUME));
            assert_eq!(refused(&mut rig, 0..RUNS), 0);
        }
        assert_eq!(rig.store.unapplied(VOLUME), [unapplied]);
    }
}

#[test]
fn a_drain_is_refused_if_the_other_drives_lack_the_room() {
    let mut rig = node(1, 2, true);
    fill(&mut rig, 0..240);
    assert!(matches!(rig.pool.set_draining("1", true), Err(PoolError::NoRoom(_))));
    assert_eq!(state(&rig, 1), DriveState::Active);
}

#[test]
fn a_drive_that_was_replaced_in_its_absence_does_not_displace_its_successor() {
    let mut rig = node(1, 3, false);
    // So that the absent one is the latest to have joined, by some way.
    rig.disks.truncate(1);
    rig.disks.push(disk(7, false));
    rig.disks.push(disk(8, false));
    rig = rig.lose_power();
    rig.pool.set_draining("1", true).unwrap();
    wait_for_state(&mut rig, 1, DriveState::Drained);
    rig.pool.remove("1").unwrap();
    rig.disks[1] = disk(9, false);
    rig.rest(1);
    rig.pool.add(spec(1, rig.disks[1].clone())).unwrap();

    let absent = rig.disks.remove(1);
    rig.disks.push(disk(10, false));
    rig.disks.remove(1);
    let mut rig = rig.lose_power();
    fill(&mut rig, 0..RUNS);
    rig.disks.push(absent);
    assert_eq!(refused(&mut rig.lose_power(), 0..RUNS), 0);
}

#[test]
fn a_drive_whose_number_has_come_round_in_its_absence_does_not_displace_its_successor() {
    let mut rig = node(1, 2, false);
    rig.rest(1);
    let absent = rig.disks.remove(1);
    let mut rig = rig.lose_power();
    for seed in 0..253 {
        rig.pool.add(spec(1, disk(seed, false))).unwrap();
        rig.pool.set_draining("1", true).unwrap();
        wait_for_state(&mut rig, 1, DriveState::Drained);
        rig.pool.remove("1").unwrap();
    }
    rig.disks.push(disk(999, false));
    rig.pool.add(spec(1, rig.disks[1].clone())).unwrap();
    fill(&mut rig, 0..RUNS);
    let (successor, used_bytes) = (rig.pool.drive_ids(), rig.pool.status().drives[1].used_bytes);
    assert!(used_bytes > 0);

    let own_label = absent.drive().platter.blocks[&0].clone();
    rig.disks.insert(0, absent.clone());
    let mut rig = rig.lose_power();
    assert!(absent.drive().platter.blocks[&0] != own_label, "the two had different numbers");
    assert!(rig.pool.drive_ids().is_superset(&successor));
    assert_eq!(refused(&mut rig, 0..RUNS), 0);
}

#[test]
fn the_root_of_a_drive_that_was_absent_for_a_run_does_not_pass_for_the_newest() {
    let mut rig = node(1, 2, false);
    rig.rest(1);
    let behind = rig.drive().platter.clone();
    (0..200).for_each(|_| rig.commit(VOLUME, Blocks { first: 0, count: 15 }, 100));
    let absent = rig.disks.remove(1);
    rig.drive().platter = behind;
    let mut rig = rig.lose_power();
    fill(&mut rig, 0..1);
    rig.disks.push(absent);
    assert_eq!(refused(&mut rig.lose_power(), 0..1), 0);
}

#[test]
fn a_drive_that_holds_someone_elses_data_is_refused_and_no_drive_is_touched() {
    let with_data = |at: u64| {
        let disk = disk(1, true);
        disk.drive().platter.blocks.insert(at, Box::new([7; 4096]));
        disk
    };
    let of_another_node = disk(1, true);
    Pool::open(vec![spec(0, of_another_node.clone())], &Roster::default(), 2, 1, Config::tiny(), 1)
        .unwrap();
    let of_another_life = node(1, 1, true).disks.remove(0);
    let setup = Setup { seed: 7, ..Setup::default() };
    let rig = Rig::open_with(vec![disk(1, true)], MemoryQueue::default, setup).unwrap();
    let copy = disk(1, true);
    copy.drive().platter = rig.drive().platter.clone();

    let last = DRIVE_BYTES / 4096 - 1;
    for foreign in
        [with_data(0), with_data(16), with_data(last), of_another_node, of_another_life, copy]
    {
        let (before, blank) = (foreign.drive().platter.blocks.clone(), disk(2, true));
        assert!(rig.pool.add(spec(1, foreign.clone())).is_err());
        let disks = vec![blank.clone(), rig.disks[0].clone(), foreign.clone()];
        assert!(Rig::open(disks, Config::tiny()).is_err());
        assert!(foreign.drive().platter.blocks == before && blank.drive().used_bytes() == 0);
    }
}

#[test]
fn a_log_that_is_cut_short_does_not_take_back_space_that_another_shard_has_since_used() {
    for (cut, other) in [(0, 1), (1, 0)] {
        let mut rig = node(2, 1, false);
        fill(rig.select(cut), 0..16);
        rig.rest(8);
        // The removal's frame is lost, while the old root keeps pointing before it.
        let roots = [1, 514].map(|it| it + cut as u64);
        rig.drive().holds = Some(Box::new(move |it| roots.contains(&(it.range().start / 4096))));
        rig.drive().history = Some(Vec::new());
        rig.store.remove(VOLUME, ReplicaId(1));
        rig.flush();
        let removal = rig.drive().history.take().unwrap()[0].0;
        for notes in 0..2 {
            rig.store.save_notes(vec![notes]);
            rig.flush();
        }
        rig.rest(1);
        fill(rig.select(other), 16..48);
        rig.drive().flip_bit(removal);

        let mut rig = rig.lose_power();
        assert!(rig.select(cut).store.recovery().cut_short);
        assert!(rig.store.incomplete_extents(VOLUME) > 0);
        rig.store.distrust();
        rig.wait_until("the check", |store| !store.is_verifying(VOLUME));
        repair(&mut rig, 16);
        (0..16).for_each(|number| rig.commit(VOLUME, Blocks { first: 64 * number, count: 8 }, 1));
        rig.rest(8);
        assert_eq!(refused(rig.select(other), 16..48), 0);
        assert_eq!(refused(rig.lose_power().select(other), 16..48), 0);
    }
}

#[test]
fn a_shard_that_was_dropped_and_comes_back_takes_no_space_from_the_others() {
    let open = |disks, shards: u16, seed| {
        let config = Config { log_bytes: 8 * MIB, ..Config::tiny() };
        let setup = Setup { config, shards, seed, ..Setup::default() };
        Rig::open_with(disks, MemoryQueue::default, setup).unwrap()
    };
    let unit = |number: u32| Blocks { first: 16 * number, count: 16 };
    // Homes spill into the logs' half of the drive, and may stop short of the dropped shard's checkpoint.
    for units in 460..480 {
        let mut rig = open(vec![disk(1, true)], 2, 1);
        (0..2).for_each(|shard| rig.select(shard).create(VOLUME));
        (0..20).for_each(|number| {
            rig.commit(VOLUME, Blocks { first: 257 + 256 * number, count: 30 }, 1)
        });
        rig.store.remove(VOLUME, ReplicaId(1));
        rig.flush();
        Replayed::erase(&rig.pool, 1).unwrap();

        let mut rig = open(rig.disks, 1, 2);
        (0..units).for_each(|number| rig.write(VOLUME, unit(number), fill_of(number)));
        rig.flush();
        let mut rig = open(rig.disks, 2, 3);
        assert_eq!(rig.store.incomplete_extents(VOLUME), 0, "of {units} units");
        assert_eq!(rig.select(1).store.volumes(), []);
    }
}

#[test]
fn one_volume_fills_nine_tenths_of_a_node_and_all_shards_still_take_writes() {
    for is_thick in [false, true] {
        let mut rig = node(2, 4, is_thick);
        let runs = (rig.pool.status().capacity_bytes / 10 * 9 / (256 << 10)) as u32;
        fill(&mut rig, 0..runs - 4);
        fill(rig.select(1), 0..4);
        let mut random = Pcg64::seed_from_u64(1);
        for _ in 0..3000 {
            let (shard, runs) = [(0, runs - 4), (1, 4)][random.random_range(0..2)];
            let (number, first) = (random.random_range(0..runs), random.random_range(0..60));
            let count = if random.random_bool(0.8) { 1 } else { 60 - first };
            let blocks = Blocks { first: 64 * number + first, count };
            let began = rig.now;
            rig.select(shard).commit(VOLUME, blocks, fill_of(number) + u64::from(first));
            assert!(rig.now - began < Duration::from_secs(1));
            assert!(matches!(rig.store.health(rig.now).space, Space::Ample | Space::Low));
        }
        assert_eq!(refused(&mut rig.lose_power(), 0..runs - 4), 0);
    }
}

#[test]
fn once_every_volume_is_gone_no_unit_is_held_and_a_thin_drive_has_its_space_back() {
    let mut rig = filled(2, 3, false);
    rig.disks.iter().for_each(|disk| disk.drive().failures = 0.2);
    let mut random = Pcg64::seed_from_u64(1);
    for _ in 0..2000 {
        let first = 64 * random.random_range(0..RUNS) + random.random_range(0..32);
        let blocks = Blocks { first, count: random.random_range(1..32) };
        rig.select(random.random_range(0..2)).commit(VOLUME, blocks, 1);
    }
    rig.disks.iter().for_each(|disk| disk.drive().failures = 0.0);
    (0..2).for_each(|shard| _ = rig.select(shard).store.remove(VOLUME, ReplicaId(1)));
    rig.rest(30);
    let status = rig.pool.status();
    assert_eq!(status.used_bytes, 0);
    assert!(status.drives.iter().map(|it| it.log_bytes).sum::<u64>() <= 2 * MIB);
    let used_bytes: u64 = rig.disks.iter().map(|disk| disk.drive().used_bytes()).sum();
    assert!(used_bytes < 2 * EMPTY_BYTES + 2 * MIB, "it takes {used_bytes} bytes");
}

#[test]
fn pages_that_cannot_go_beside_their_extents_leak_no_units() {
    let mut rig = node(1, 1, false);
    // Each extent's pages go to the other drive from when this one is suspect.
    fill(&mut rig, 0..24);
    rig.rest(8);
    rig.disks.push(disk(1, false));
    rig.pool.add(spec(1, rig.disks[1].clone())).unwrap();
    rig.rest(1);
    assert!(rig.disks[1].drive().platter.blocks.range(HOMES).next().is_none());
    rig.drive().refuses_writes_from = Some(0);
    for block in 0..64 {
        (0..6)
            .for_each(|extent| rig.zero(VOLUME, Blocks { first: 256 * extent + block, count: 1 }));
        rig.flush();
    }
    rig.drive().refuses_writes_from = None;
    rig.store.remove(VOLUME, ReplicaId(1));
    rig.rest(10);
    assert_eq!(rig.pool.status().used_bytes, 0);
}

#[test]
fn an_idle_node_of_several_drives_stops_writing() {
    let mut rig = filled(2, 2, false);
    rig.rest(20);
    let written_bytes = rig.store.stats().device.written_bytes;
    rig.rest(20);
    assert_eq!(rig.store.stats().device.written_bytes, written_bytes);
}

#[test]
fn an_empty_drive_that_takes_no_root_is_drained_once_the_others_have_it() {
    let mut rig = node(1, 2, false);
    rig.pool.set_draining("1", true).unwrap();
    rig.disks[1].drive().has_bad_header = true;
    rig.rest(3);
    rig.commit(VOLUME, run(0), 7);
    assert!(rig.remove_drive(1));
    rig.disks.pop();
    assert_eq!(rig.lose_power().read(VOLUME, run(0)), Ok(payload(7, run(0).count)));
}

/// L926.
#[test]
fn a_drive_that_only_reads_as_zeros_is_not_labelled_at_a_start_or_when_it_is_added() {
    let mut old = filled(1, 1, true);
    old.rest(6);
    let (hidden, setup) = (old.disks[0].clone(), Setup::default());
    drop(old);
    hidden.drive().garbles = Some(Box::new(|_, bytes| bytes.fill(0)));
    let specs = vec![spec(0, hidden.clone())];
    assert!(Pool::open(specs, &setup.roster, 1, 1, setup.config.clone(), 7).is_err());
    let added = node(1, 1, true).pool.add(spec(1, hidden.clone()));
    assert!(matches!(added, Err(PoolError::Io(..))), "{added:?}");

    hidden.drive().garbles = None;
    let mut rig = Rig::open_with(vec![hidden], MemoryQueue::default, setup).unwrap();
    assert_eq!(rig.read(VOLUME, run(3)).unwrap(), payload(fill_of(3), run(3).count));
}
