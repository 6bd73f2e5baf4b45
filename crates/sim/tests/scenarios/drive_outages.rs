//! W271. A block's only good copies are on drives that are out for longer than a store's patience.
//! Their nodes have other drives, and so look well to the target.

use baton_proto::{Answer, Message, Refusal};
use baton_sim::{Ailments, Fault, Verb};

use super::disks::fill;
use super::origins::{SOURCES, clone, is_filled, take_and_read};
use super::*;

const OUTAGE: Duration = ms(50_000);
const CLONES: [Pid; 3] = [3, 4, 5];

/// `LEAD` is written whole, on the first three of these nodes. Each has two drives.
fn tell_on_two_drives(nodes: usize, story: impl Fn(&mut World) -> Verdict) {
    let (drives, vms) = (Drives { count: 2, are_thick: false }, vec![vec![SOURCES]]);
    tell_in(&Shape { nodes, racks: nodes, drives, vms, ..shape() }, |world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        world.run_for(ms(8000))?;
        story(world)
    });
}

fn unplug(world: &mut World, nodes: &[Pid], span: Duration) {
    let unplugged = Ailments { is_unplugged: true, ..Ailments::default() };
    nodes.iter().for_each(|&node| world.inflict(Fault::Drive(node, 0, unplugged), span));
}

fn read_through_the_outage(world: &mut World, volume: VolumeId) -> Verdict {
    world.request(Verb::Read, volume, 0..EXTENT_SECTORS);
    world.run_for(OUTAGE - ms(5000))?;
    assert!(world.waiting_since().is_some(), "no read needed those drives");
    drain(world, ms(5000 + 10_000))
}

/// Node 1 is left with the only good copy of a block in each unit of the first extent.
fn spoil_all_but_one_follower(world: &mut World) {
    (0..EXTENT_SECTORS).step_by(128).for_each(|sector| world.spoil(&[0, 2], LEAD, sector));
}

#[test]
fn a_read_waits_for_one_drive_of_a_follower_that_has_the_only_good_copy() {
    tell_on_two_drives(3, |world| {
        spoil_all_but_one_follower(world);
        unplug(world, &[1], OUTAGE);
        read_through_the_outage(world, LEAD)
    });
}

#[test]
fn a_read_waits_for_a_followers_drive_that_has_the_only_good_copy_and_fails_every_read() {
    tell_on_two_drives(3, |world| {
        spoil_all_but_one_follower(world);
        let failing = Ailments { failing_reads_percent: 100, ..Ailments::default() };
        (0..2).for_each(|drive| world.inflict(Fault::Drive(1, drive, failing), OUTAGE));
        read_through_the_outage(world, LEAD)
    });
}

#[test]
fn a_read_that_waits_for_a_followers_drive_is_reported_and_is_refused_after_a_write_off() {
    tell_on_two_drives(3, |world| {
        spoil_all_but_one_follower(world);
        world.kill_drive(1, 0);
        // This lets the judge accept a refusal.
        world.spoil(&SOURCES, LEAD, 3 * EXTENT_SECTORS);
        world.request(Verb::Read, LEAD, 0..EXTENT_SECTORS);
        world.run_for(OUTAGE)?;
        assert_eq!(world.refused_for_damage(), 0);
        assert_eq!(world.shard(TARGET).expect("it runs").report().unreadable.count, 1);
        world.write_off(1);
        drain(world, ms(10_000))?;
        assert!(world.refused_for_damage() > 0);
        fill(world)
    });
}

fn unfilled_clone(world: &mut World) -> Verdict<VolumeId> {
    let snapshot = take_and_read(world, LEAD)?;
    world.partition(&CLONES, &SOURCES, ms(3000));
    let clone = clone(world, LEAD, snapshot, CLONES)?;
    assert!(!is_filled(world, clone));
    Ok(clone)
}

#[test]
fn a_clones_read_waits_for_the_drives_of_its_source() {
    tell_on_two_drives(6, |world| {
        let clone = unfilled_clone(world)?;
        unplug(world, &SOURCES, OUTAGE);
        read_through_the_outage(world, clone)
    });
}

#[test]
fn a_clones_read_waits_for_the_one_drive_of_its_source_that_has_a_good_copy() {
    tell_on_two_drives(6, |world| {
        let clone = unfilled_clone(world)?;
        spoil_all_but_one_follower(world);
        unplug(world, &[1], OUTAGE);
        // The other two must pass the word on.
        world.partition(&CLONES, &[1], OUTAGE);
        read_through_the_outage(world, clone)
    });
}

#[test]
fn a_salvaged_volumes_read_waits_for_the_drive_of_its_remnant() {
    tell_on_two_drives(6, |world| {
        world.expect_remnant_from_now();
        let copy = world.order_freeze(LEAD, 2, false).expect("it is whole");
        world.partition(&CLONES, &[2], ms(5000));
        let new = world.clone_remnant(copy, CLONES, world.host_pids().end - 1)?;
        unplug(world, &[2], OUTAGE);
        world.wait_until_attached()?;
        assert!(!is_filled(world, new));
        read_through_the_outage(world, new)
    });
}

#[test]
fn a_read_of_a_remnant_waits_for_its_drive() {
    tell_on_two_drives(6, |world| {
        world.expect_remnant_from_now();
        let copy = world.order_freeze(LEAD, 2, false).expect("it is whole");
        world.run_for(ms(1000))?;
        world.filter_messages(|_, _, message| {
            let damaged = Answer::Refused(Refusal::Damaged);
            assert!(!matches!(message, Message::Reply(it) if it.answer == damaged), "it got EIO");
            true
        });
        let back_at = world.now() + OUTAGE;
        unplug(world, &[2], OUTAGE);
        // This reads all of the remnant first.
        world.clone_remnant(copy, CLONES, world.host_pids().end - 1)?;
        assert!(world.now() >= back_at, "no read needed that drive");
        world.wait_until_attached()
    });
}
