//! Faults in the middle of a replica's move within one node, or within one rack.

use std::cell::Cell;

use baton_core::store::prelude::*;
use baton_proto::MemberRole;
use baton_proto::planted::Bug;
use baton_sim::{Ailments, Fault, Kind, Verb};

use super::*;

/// In either shape, the target's replica moves here: its node's other shard, or its rack's other
/// node.
const NEIGHBOUR: Pid = 3;
const SECOND: Pid = 1;
const THIRD: Pid = 2;

fn within_a_node() -> Shape {
    let drives = Drives { count: 2, ..Drives::ONE };
    Shape {
        nodes: 3,
        shards: 2,
        racks: 3,
        drives,
        vms: vec![vec![[TARGET, SECOND, THIRD]]],
        ..shape()
    }
}

fn within_a_rack() -> Shape {
    Shape { nodes: 4, shards: 1, drives: Drives::ONE, ..within_a_node() }
}

#[derive(Clone, Copy, PartialEq)]
enum Killed {
    BeforeTheCopyEnds,
    AfterTheCopyEnds,
}

fn role(world: &World, shard: Pid) -> Option<MemberRole> {
    let (shard, members) = (world.layout().shard_of(shard), &world.state(LEAD)?.members);
    members.iter().find(|member| member.shard == shard).map(|member| member.role)
}

fn has_copied(world: &World) -> bool {
    world
        .store(NEIGHBOUR)
        .is_some_and(|it| it.state(LEAD).is_some() && it.incomplete_extents(LEAD) == 0)
}

/// During the move a second node is wiped, and killed in mid-rebuild. Then the third is killed.
fn pile_up(shape: &Shape, killed: Killed) {
    let acknowledged = Cell::new(0);
    tell_in(shape, |world| {
        let slow = Ailments { delay: ms(150), ..Ailments::default() };
        let is_rebuilt = |world: &World| role(world, SECOND) == Some(MemberRole::Learner);
        if killed == Killed::BeforeTheCopyEnds {
            world.inflict(Fault::Drive(NEIGHBOUR, 1, slow), ms(4000));
        }
        world.wipe(SECOND, ms(10));
        assert!(world.run_until(ms(5000), is_rebuilt)?);
        world.inflict(Fault::Disk(SECOND, Ailments { delay: ms(1000), ..slow }), ms(5000));
        world.place(LEAD, [NEIGHBOUR, SECOND, THIRD]);
        match killed {
            Killed::BeforeTheCopyEnds => {
                assert!(world.run_until(ms(5000), |it| role(it, NEIGHBOUR).is_some())?);
                assert!(!has_copied(world));
            }
            Killed::AfterTheCopyEnds => {
                assert!(world.run_until(ms(5000), has_copied)?);
                world.run_for(ms(200))?;
            }
        }
        assert!(is_rebuilt(world));
        world.inflict(Fault::Kill(SECOND), FOREVER);
        wait(world, ms(10_000), "the copy has ended", has_copied)?;
        rest(world)?;
        assert_eq!(world.store(NEIGHBOUR).map(|it| it.incomplete_extents(LEAD)), Some(0));

        world.inflict(Fault::Kill(THIRD), FOREVER);
        let before = world.answered();
        world.request(Verb::Write, LEAD, 0..8);
        world.run_for(ms(5000))?;
        acknowledged.set(acknowledged.get() + world.answered() - before);
        Ok(())
    });
    assert_eq!(acknowledged.get(), 0);
}

/// Each story, and proof that it fails without the fix.
macro_rules! stories {
    ($($name:ident: $shape:expr, $killed:ident;)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn no_write_is_acknowledged_from_there_alone() {
                pile_up(&$shape, Killed::$killed);
            }

            #[test]
            #[should_panic(expected = "Durable")]
            fn voters_that_share_it_are_caught() {
                Bug::plant_in_thread(Some(Bug::VotersShareADomain));
                pile_up(&$shape, Killed::$killed);
            }
        }
    )*};
}

stories! {
    within_a_node_and_a_second_is_killed_before_the_copy_ends: within_a_node(), BeforeTheCopyEnds;
    within_a_node_and_a_second_is_killed_after_the_copy_ends: within_a_node(), AfterTheCopyEnds;
    within_a_rack_and_a_second_is_killed_before_the_copy_ends: within_a_rack(), BeforeTheCopyEnds;
    within_a_rack_and_a_second_is_killed_after_the_copy_ends: within_a_rack(), AfterTheCopyEnds;
}

#[test]
fn a_volume_serves_on_when_the_node_or_rack_that_it_moves_within_is_lost_at_any_step() {
    use MemberRole::*;
    for shape in [within_a_node(), within_a_rack()] {
        for step in [Learner, Incoming, Voter] {
            tell_in(&shape, |world| {
                world.place(LEAD, [NEIGHBOUR, SECOND, THIRD]);
                assert!(world.run_until(ms(5000), |it| role(it, NEIGHBOUR) == Some(step))?);
                for node in world.layout().rack(TARGET) {
                    world.inflict(Fault::PowerOff(node), FOREVER);
                }
                world.run_for(ms(3000))?;
                assert_stall(world, STALL_MAX);
                Ok(())
            });
        }
    }
}

#[test]
fn a_demoted_target_whose_successor_fails_to_win_says_that_it_has_resigned() {
    tell_in(&within_a_rack(), |world| {
        world.place(LEAD, [NEIGHBOUR, SECOND, THIRD]);
        let (_, successor) =
            world.run_until_sent(ms(5000), Kind::TakeOver)?.expect("it hands over");
        assert_eq!(role(world, TARGET), Some(MemberRole::Demoted));
        // The old target alone hears of the new epoch.
        world.cut(&[successor], &[NEIGHBOUR, SECOND, THIRD], FOREVER);
        world.run_for(ms(100))?;
        world.inflict(Fault::PowerOff(successor), FOREVER);
        world.run_for(ms(3000))?;
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn no_step_towards_two_racks_follows_a_placement_in_three() {
    tell_in(&within_a_rack(), |world| {
        rest(world)?;
        let slow = Ailments { delay: ms(50), ..Ailments::default() };
        for node in [TARGET, SECOND, THIRD] {
            world.inflict(Fault::Disk(node, slow), ms(2000));
        }
        world.place(LEAD, [TARGET, SECOND, NEIGHBOUR]);
        // The learner is ready while the next placement is in the log, and not yet applied.
        assert!(world.run_until(ms(5000), |it| role(it, NEIGHBOUR).is_some())?);
        world.inflict(Fault::Drive(NEIGHBOUR, 1, Ailments { delay: ms(5), ..slow }), ms(2000));
        world.place(LEAD, [TARGET, SECOND, THIRD]);
        world.run_for(ms(2000))
    });
}

#[test]
fn a_restart_of_one_of_only_two_voters_does_not_get_it_swapped() {
    tell_in(&within_a_rack(), |world| {
        world.wipe(SECOND, ms(10));
        assert!(world.run_until(ms(5000), |it| role(it, SECOND) == Some(MemberRole::Learner))?);
        world.inflict(Fault::Kill(SECOND), FOREVER);
        world.place(LEAD, [NEIGHBOUR, SECOND, THIRD]);
        wait(world, ms(10_000), "the copy has ended", has_copied)?;
        // Each time, a new target may hear from the learner first.
        for _ in 0..4 {
            world.inflict(Fault::Kill(TARGET), ms(100));
            world.run_for(ms(2000))?;
        }
        world.take_longest_stall();
        world.wipe(NEIGHBOUR, FOREVER);
        world.run_for(ms(3000))?;
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn one_of_only_two_voters_is_not_swapped_for_a_new_replica() {
    tell_in(&within_a_rack(), |world| {
        world.wipe(SECOND, ms(10));
        assert!(world.run_until(ms(5000), |it| role(it, SECOND) == Some(MemberRole::Learner))?);
        world.inflict(Fault::Kill(SECOND), FOREVER);
        world.place(LEAD, [NEIGHBOUR, SECOND, THIRD]);
        wait(world, ms(10_000), "the copy has ended", has_copied)?;
        world.run_for(ms(1000))?;
        world.wipe(NEIGHBOUR, FOREVER);
        world.run_for(ms(3000))?;
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn a_host_that_hears_from_no_old_replica_finds_a_volume_whose_move_never_ends() {
    let (old, new) = ([TARGET, SECOND, THIRD], [3, 4, 5]);
    tell_in(&Shape { nodes: 6, ..within_a_rack() }, |world| {
        rest(world)?;
        let host = world.host_pids().start;
        world.partition(&[host], &old, FOREVER);
        world.place(LEAD, new);
        let has_moved = |it: &World| new.iter().all(|&to| role(it, to) == Some(MemberRole::Voter));
        assert!(world.run_until(ms(5000), has_moved)?);
        for node in world.layout().rack(THIRD) {
            world.inflict(Fault::PowerOff(node), FOREVER);
        }
        world.set_load(Load::STEADY);
        world.run_for(ms(3000))?;
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

/// Neither side of the joint configuration has a majority in those two.
fn reboot_the_destination_as_a_voter_dies(world: &mut World) -> Verdict {
    world.place(LEAD, [TARGET, SECOND, SPARE]);
    assert!(world.run_until(ms(5000), |it| role(it, SPARE) == Some(MemberRole::Incoming))?);
    world.inflict(Fault::PowerOff(SECOND), FOREVER);
    world.inflict(Fault::PowerOff(SPARE), ms(100));
    world.request(Verb::Write, LEAD, 0..8);
    world.run_for(ms(4000))
}

fn between_racks() -> Shape {
    Shape { racks: 4, ..within_a_rack() }
}

#[test]
fn a_destination_that_reboots_as_it_gets_its_vote_waits_for_no_dead_voter() {
    baton_known_bug::known_bug!("T170" fails with "still unanswered after 10s");
    tell_in(&between_racks(), |world| {
        reboot_the_destination_as_a_voter_dies(world)?;
        drain(world, ms(10_000))
    });
}

#[test]
fn a_destination_that_reboots_as_it_gets_its_vote_goes_on_at_an_operators_word() {
    tell_in(&between_racks(), |world| {
        reboot_the_destination_as_a_voter_dies(world)?;
        world.trust_disks();
        drain(world, ms(10_000))
    });
}

/// The move's source dies once it has lost its vote, and the two voters that know of that reboot.
fn reboot_as_a_demoted_source_dies(world: &mut World, is_third_behind: bool) -> Verdict {
    world.place(LEAD, [TARGET, SPARE, THIRD]);
    assert!(world.run_until(ms(5000), |it| role(it, SPARE) == Some(MemberRole::Incoming))?);
    if is_third_behind {
        world.inflict(Fault::Kill(THIRD), ms(2000));
    }
    assert!(world.run_until(ms(1000), |it| role(it, SECOND) == Some(MemberRole::Demoted))?);
    world.inflict(Fault::PowerOff(SECOND), FOREVER);
    world.run_for(ms(1000))?;
    [TARGET, SPARE].into_iter().for_each(|it| world.inflict(Fault::PowerOff(it), ms(100)));
    world.request(Verb::Write, LEAD, 0..8);
    world.run_for(ms(4000))
}

#[test]
fn a_reboot_waits_for_no_demoted_source() {
    tell_in(&between_racks(), |world| {
        reboot_as_a_demoted_source_dies(world, false)?;
        drain(world, ms(10_000))
    });
}

#[test]
fn a_reboot_waits_for_no_demoted_source_though_a_voter_has_missed_the_demotion() {
    baton_known_bug::known_bug!("T172" fails with "still unanswered after 10s");
    tell_in(&between_racks(), |world| {
        reboot_as_a_demoted_source_dies(world, true)?;
        drain(world, ms(10_000))
    });
}

#[test]
fn a_reboot_beside_a_voter_that_has_missed_a_demotion_ends_with_the_source_or_an_operators_word() {
    for is_source_back in [true, false] {
        tell_in(&between_racks(), |world| {
            reboot_as_a_demoted_source_dies(world, true)?;
            assert_eq!(world.waiting_in_doubt(), [TARGET, SPARE]);
            match is_source_back {
                true => world.heal()?,
                false => world.trust_disks(),
            }
            drain(world, ms(10_000))
        });
    }
}

/// The destination never gets a replica, and can't start without a write-off.
fn reboot_beside_an_emptied_voter_and_destination(world: &mut World) -> Verdict {
    rest(world)?;
    world.wipe_drive(SPARE, 0, ms(2000));
    world.place(LEAD, [TARGET, SPARE, THIRD]);
    world.run_for(ms(1000))?;
    world.inflict(Fault::PowerOff(TARGET), ms(100));
    world.wipe(THIRD, ms(100));
    world.request(Verb::Write, LEAD, 0..8);
    world.run_for(ms(4000))
}

fn with_two_drives() -> Shape {
    Shape { drives: Drives { count: 2, ..Drives::ONE }, ..between_racks() }
}

/// T173.
#[test]
fn a_destinations_write_off_and_a_reboot_do_not_wait_for_each_other() {
    tell_in(&with_two_drives(), |world| {
        reboot_beside_an_emptied_voter_and_destination(world)?;
        drain(world, ms(10_000))
    });
}

#[test]
fn a_reboot_ends_once_an_operator_approves_the_destinations_write_off() {
    tell_in(&with_two_drives(), |world| {
        reboot_beside_an_emptied_voter_and_destination(world)?;
        assert_eq!(world.write_off_obstacles(SPARE), [LEAD]);
        world.write_off(SPARE);
        drain(world, ms(10_000))
    });
}
