//! Commits go on when the device has no room left, or has a sector that takes no writes.

use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::peer::Space;
use baton_proto::{Blocks, ReplicaId};

use crate::damage::{FIRST, SECOND, VOLUME, with_two_writes};
use crate::rig::{Rig, block, payload};
use crate::space::EMPTY_BYTES;

const RUNS: u32 = 128;

fn run(number: u32) -> Blocks {
    Blocks { first: 32 * number, count: 32 }
}

fn fill_of(number: u32) -> u64 {
    1000 * u64::from(1 + number)
}

/// A neighbour takes every byte that is free, at every turn.
fn turn_beside_a_glutton(rig: &mut Rig) {
    {
        let disk = &mut *rig.drive();
        disk.size_bytes = disk.used_bytes();
    }
    rig.turn(Duration::from_millis(5));
}

fn rest(rig: &mut Rig, turn: impl Fn(&mut Rig)) {
    (0..3000).for_each(|_| turn(rig));
}

fn turn(rig: &mut Rig) {
    rig.turn(Duration::from_millis(5));
}

#[track_caller]
fn flush_within_a_second(rig: &mut Rig, turn: impl Fn(&mut Rig)) {
    let (position, deadline) = (rig.store.sync(), rig.now + Duration::from_secs(1));
    while rig.store.flushed() < position {
        assert!(rig.now < deadline, "the commit is stuck");
        turn(rig);
    }
}

fn on_a_full_device() -> Rig {
    let mut rig = Rig::tiny();
    rig.create(VOLUME);
    for number in 0..RUNS {
        rig.write(VOLUME, run(number), fill_of(number));
        rig.flush();
    }
    rest(&mut rig, turn);
    rest(&mut rig, turn_beside_a_glutton);
    assert_ne!(space(&rig), Space::Ample);
    rig
}

fn space(rig: &Rig) -> Space {
    rig.store.health(rig.now).space
}

#[test]
fn a_device_that_another_keeps_full_takes_trims_without_end_and_through_restarts() {
    let mut rig = on_a_full_device();
    // Each is a commit of its own, so they fill many times the room that the store had in hand.
    for trim in 0..8000 {
        rig.zero(VOLUME, run(2 * (trim / 125)));
        flush_within_a_second(&mut rig, turn_beside_a_glutton);
        if trim % 1000 == 999 {
            rig = rig.lose_power();
        }
    }
    for number in 0..RUNS {
        let read = rig.read(VOLUME, run(number)).unwrap();
        match number % 2 {
            0 => assert!(read.data.iter().all(|byte| *byte == 0)),
            _ => assert_eq!(read, payload(fill_of(number), 32)),
        }
    }
}

#[test]
fn a_full_device_takes_the_writes_under_way_and_all_others_once_room_returns() {
    let mut rig = on_a_full_device();
    for number in RUNS..RUNS + 8 {
        assert_ne!(space(&rig), Space::Exhausted);
        rig.write(VOLUME, run(number), fill_of(number));
        flush_within_a_second(&mut rig, turn_beside_a_glutton);
    }
    rig.drive().size_bytes = 1 << 40;
    rest(&mut rig, turn);
    assert_eq!(space(&rig), Space::Ample);
    let mut rig = rig.lose_power();
    for number in 0..RUNS + 8 {
        assert_eq!(rig.read(VOLUME, run(number)), Ok(payload(fill_of(number), 32)));
    }

    rig.store.remove(VOLUME, ReplicaId(1));
    rest(&mut rig, turn);
    let used_bytes = rig.drive().used_bytes();
    assert!(used_bytes < EMPTY_BYTES, "an empty store takes {used_bytes} bytes");
}

#[test]
fn the_log_goes_round_a_sector_that_takes_no_writes_whenever_the_power_fails() {
    for turns in 0..40 {
        let mut rig = with_two_writes();
        {
            let disk = &mut *rig.drive();
            (disk.unwritable, disk.eagerness) = (Some(disk.find(&block(23))[0] + 3), 0.5);
        }
        rig.write(VOLUME, FIRST, 30);
        (0..turns).for_each(|_| turn(&mut rig));
        let mut rig = rig.lose_power();
        assert!(!rig.store.recovery().has_lost_writes());

        rig.rest(turns % 2 * 15);
        rig.write(VOLUME, FIRST, 40);
        flush_within_a_second(&mut rig, turn);
        let mut rig = rig.lose_power();
        assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(40, 4)));
        assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(20, 4)));
    }
}

/// The power failed between the two copies of a root that names a detour, and then the fault passed.
#[test]
fn a_root_that_one_start_could_not_read_does_not_come_back_at_the_next() {
    let [first_copy, second_copy] = [1, 514];
    let mut rig = with_two_writes();
    rig.rest(1);
    let (before, bad) = {
        let disk = rig.drive();
        (disk.platter.blocks[&first_copy].clone(), disk.find(&block(23))[0] + 3)
    };
    rig.drive().unwritable = Some(bad);
    rig.drive().hold_writes(second_copy..second_copy + 1);
    rig.write(VOLUME, FIRST, 30);
    rig.wait_for("a root", |rig| (rig.drive().platter.blocks[&first_copy] != before).then_some(()));
    let stale = rig.drive().platter.blocks[&first_copy].clone();
    let restarted =
        rig.restart(|disk| (disk.unwritable, disk.unreadable) = (None, Some(first_copy)));

    let mut rig = restarted.unwrap();
    rig.write(VOLUME, FIRST, 40);
    rig.flush();
    let mut rig = rig
        .restart(|disk| {
            disk.platter.blocks.insert(first_copy, stale.clone());
            disk.unreadable = None;
        })
        .unwrap();
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(40, 4)));
}

#[test]
fn a_home_that_takes_no_writes_costs_no_data_and_no_endless_work() {
    let mut rig = with_two_writes();
    rig.rest(7);
    let home = rig.drive().find(&block(10))[0];
    rig.drive().unwritable = Some(home);
    rig.commit(VOLUME, FIRST, 30);
    rig.rest(30);
    let commits = rig.store.stats().commits;
    rig.rest(30);
    assert_eq!(rig.store.stats().commits, commits, "it never comes to rest");
    let mut rig = rig.lose_power();
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(30, 4)));
    assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(20, 4)));
}

#[test]
fn a_store_that_is_empty_for_a_moment_keeps_its_stock() {
    let mut rig = with_two_writes();
    rest(&mut rig, turn);
    rig.zero(VOLUME, Blocks { first: 0, count: 256 });
    (0..400).for_each(|_| turn(&mut rig));
    assert_eq!(rig.store.usage().used_bytes, 0);

    for number in 0..4 {
        turn_beside_a_glutton(&mut rig);
        rig.write(VOLUME, run(number), fill_of(number));
        flush_within_a_second(&mut rig, turn_beside_a_glutton);
    }
}
