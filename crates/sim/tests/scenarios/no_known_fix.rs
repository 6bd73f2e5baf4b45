//! Promises that are broken, and that no known cure can keep without breaking another.

use baton_known_bug::known_bug;
use baton_sim::{Fault, Source, Verb};

use super::saturation::{MB, limit_disks};
use super::*;

const BLOCK: std::ops::Range<u64> = 800..808;
const P4: Duration = ms(10_000);

fn one_volume() -> Shape {
    Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }
}

fn ask(world: &mut World, verb: Verb) -> Verdict {
    world.request(verb, LEAD, BLOCK);
    drain(world, P4)
}

/// Node 2 misses one write, which only the other two then have. The host is restarted, and so is no witness.
fn write_without_node_2_and_then(world: &mut World, lose: impl Fn(&mut World)) -> Verdict {
    world.inflict(Fault::PowerOff(2), ms(500));
    ask(world, Verb::Write)?;
    lose(world);
    world.inflict(Fault::PowerOff(SOURCE), ms(100));
    world.run_for(ms(5000))?;
    ask(world, Verb::Read)
}

#[test]
fn a_write_outlasts_both_of_its_disks_going_back() {
    known_bug!("L1" fails with "in place of write");
    tell_in(&one_volume(), |world| {
        rest(world)?;
        let backups = [TARGET, 1].map(|node| world.back_up(node).expect("it has reported"));
        write_without_node_2_and_then(world, |world| {
            world.allow_entries_to_be_replaced(LEAD);
            backups.iter().for_each(|it| world.restore_unnoticed(it, ms(500)));
        })
    });
}

/// Nodes 0 and 2 share a rack.
#[test]
fn a_write_is_in_both_racks_of_a_volume_that_has_only_two() {
    known_bug!("L1564" fails with "one rack has acknowledged");
    tell_in(&Shape { racks: 2, ..one_volume() }, |world| {
        rest(world)?;
        world.inflict(Fault::Pause(1), ms(3000));
        let answered = world.answered();
        world.request(Verb::Write, LEAD, BLOCK);
        world.run_for(ms(2000))?;
        assert_eq!(world.answered(), answered, "one rack has acknowledged a write alone");
        Ok(())
    });
}

#[test]
fn a_read_waits_for_sectors_that_read_right_again_later() {
    known_bug!("W271" fails with "no replica has a good copy");
    tell_in(&one_volume(), |world| {
        ask(world, Verb::Write)?;
        world.set_load(Load::IDLE);
        world.run_for(ms(8000))?;
        (0..3).for_each(|node| world.feign_rot(node, ms(50_000)));
        world.request(Verb::Read, LEAD, BLOCK);
        world.run_for(ms(50_000))?;
        drain(world, P4)
    });
}

#[test]
fn a_reboot_beside_a_node_that_has_just_gone_stalls_nothing_for_long() {
    known_bug!("T1561" fails with "still unanswered after 10s");
    tell_in(&one_volume(), |world| {
        world.inflict(Fault::PowerOff(2), FOREVER);
        world.inflict(Fault::PowerOff(1), ms(100));
        ask(world, Verb::Write)
    });
}

#[test]
fn a_busy_guest_goes_on_though_its_source_dies_as_it_leaves() {
    known_bug!("T1562" fails with "the destination has written");
    tell(|world| {
        super::holds::copy_guest(world)?;
        world.inflict(Fault::PowerOff(SOURCE), FOREVER);
        world.set_source(Source::Left);
        super::holds::assert_switches(world, P4)
    });
}

#[test]
fn writes_end_in_time_however_slow_the_drives() {
    known_bug!("T1568" fails with "still unanswered after 10s");
    tell_in(&one_volume(), |world| {
        rest(world)?;
        limit_disks(world, MB / 5);
        world.request(Verb::Write, LEAD, 0..3 * EXTENT_SECTORS);
        drain(world, P4)
    });
}
