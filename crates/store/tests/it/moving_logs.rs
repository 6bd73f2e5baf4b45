//! A log that moves from one drive to another.

use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::{Blocks, VolumeId};
use baton_store::drive::DEVICE_BYTES_MAX;
use baton_store::{Config, DriveState, Pool, Replayed, Roster};

use crate::memory_disk::{MemoryDisk, MemoryQueue};
use crate::rig::{Rig, payload, spec};

const VOLUME: VolumeId = VolumeId(1);
const BLOCK: Blocks = Blocks { first: 0, count: 1 };

/// The log begins on the first.
fn on_two_drives() -> Rig {
    let mut rig = Rig::open(vec![MemoryDisk::new(1), MemoryDisk::new(2)], Config::tiny()).unwrap();
    rig.create(VOLUME);
    rig.write(VOLUME, BLOCK, 7);
    rig.flush();
    rig
}

fn run(rig: &mut Rig, millis: u32) {
    (0..millis).for_each(|_| rig.turn(Duration::from_millis(1)));
}

#[test]
fn a_drive_is_not_removed_while_it_alone_has_the_latest_root() {
    let mut rig = on_two_drives();
    run(&mut rig, 500);
    rig.disks[1].drive().has_bad_header = true;
    rig.pool.set_draining("0", true).unwrap();
    run(&mut rig, 3000);
    assert!(rig.pool.remove("0").is_err());

    rig.disks[1].drive().has_bad_header = false;
    rig.wait_for("the removal", |rig| rig.pool.remove("0").ok());
    rig.disks.remove(0);
    assert_eq!(rig.lose_power().read(VOLUME, BLOCK), Ok(payload(7, 1)));
}

#[test]
fn a_log_that_has_just_run_on_to_a_drive_that_returns_old_is_known_to_be_cut_short() {
    let mut rig = on_two_drives();
    rig.pool.set_draining("0", true).unwrap();
    run(&mut rig, 3000);
    rig.pool.set_draining("0", false).unwrap();
    run(&mut rig, 3000);
    let old = rig.disks[0].drive().platter.clone();
    let write_until = |rig: &mut Rig, what, holds: fn(&Rig) -> bool| {
        rig.wait_for(what, |rig| {
            rig.store.save_notes(vec![1]);
            rig.flush();
            holds(rig).then_some(())
        });
    };
    write_until(&mut rig, "a slab on the first", |rig| rig.pool.status().drives[0].log_bytes > 0);
    run(&mut rig, 1500);
    rig.disks[0].drive().history = Some(Vec::new());
    write_until(&mut rig, "a frame on the first", |rig| {
        let is_in_a_log = |(block, _): &(u64, _)| block * 4096 >= DEVICE_BYTES_MAX / 2;
        rig.disks[0].drive().history.iter().flatten().any(is_in_a_log)
    });
    let flushed = rig.store.flushed();
    rig.disks[0].drive().platter = old;
    let rig = rig.lose_power();
    assert!(rig.store.flushed() < flushed);
    assert_eq!(rig.store.recovery().lost_drives, 1);
    assert!(rig.store.recovery().has_lost_writes());
}

/// Whether a start with the second drive alone would be a write-off, and whether it may have lost writes.
fn start_without_the_first(rig: Rig) -> (bool, bool) {
    let mut roster = Roster::default();
    roster.expect(rig.pool.drive_ids());
    let disk = rig.disks[1].clone();
    drop(rig);
    disk.drive().is_dead = false;
    let pool = Pool::open(vec![spec(1, disk)], &roster, 1, 1, Config::tiny(), 9).unwrap();
    let shard = [Replayed::new(&pool, 0).unwrap()];
    let asks = shard[0].lacks().is_some() || Replayed::is_any_drive_missed(&shard, &roster, &pool);
    let stores = Replayed::open_all(shard.map(|it| (it, MemoryQueue::default())).into()).unwrap();
    (asks, stores[0].recovery().has_lost_writes())
}

fn with_the_first_drained() -> Rig {
    let mut rig = on_two_drives();
    rig.pool.set_draining("0", true).unwrap();
    rig.wait_for("the drain", |it| {
        (it.pool.status().drives[0].state == DriveState::Drained).then_some(())
    });
    rig
}

#[test]
fn a_start_without_a_drained_drive_lacks_nothing_unless_it_has_been_undrained() {
    assert_eq!(start_without_the_first(with_the_first_drained()), (false, false));
    let mut rig = with_the_first_drained();
    rig.pool.set_draining("0", false).unwrap();
    run(&mut rig, 100);
    assert_eq!(start_without_the_first(rig), (true, true));
}

#[test]
fn a_root_counts_for_nothing_on_a_drive_that_the_other_still_takes_for_drained() {
    let mut rig = with_the_first_drained();
    rig.disks[1].drive().has_bad_header = true;
    rig.disks[1].drive().loses_failed_writes = true;
    rig.pool.set_draining("0", false).unwrap();
    run(&mut rig, 100);
    let mut rig = rig.lose_power();
    let position = rig.store.save_notes(vec![1]);
    run(&mut rig, 1000);
    assert!(rig.store.flushed() < position);
    rig.disks[1].drive().has_bad_header = false;
    rig.flush();
}

/// As an operator would, to get off a drive that has begun to fail.
#[test]
fn a_start_knows_what_it_lacks_after_two_drives_have_been_drained_by_turns() {
    let mut rig = with_the_first_drained();
    rig.pool.set_draining("0", false).unwrap();
    rig.pool.set_draining("1", true).unwrap();
    rig.disks[1].drive().is_dead = true;
    let position = rig.store.save_notes(vec![1]);
    run(&mut rig, 1000);
    let is_flushed = rig.store.flushed() >= position;
    assert_eq!(start_without_the_first(rig), (is_flushed, is_flushed));
}

#[test]
fn a_log_that_waits_for_the_drive_that_was_to_stay_goes_on_once_that_is_written_off() {
    let mut rig = with_the_first_drained();
    rig.pool.set_draining("0", false).unwrap();
    rig.pool.set_draining("1", true).unwrap();
    rig.disks[1].drive().is_dead = true;
    rig.store.save_notes(vec![1]);
    let wanted = rig.wait_for("a request", |it| it.pool.wanted_write_off());
    rig.pool.write_off(wanted.id);
    rig.flush();
}
