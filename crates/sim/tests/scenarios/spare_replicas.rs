//! T44: a replica that is current votes whenever its volume lacks a voter, whether it is placed or not.

use baton_core::store::prelude::*;
use baton_proto::{MemberRole, Version};
use baton_sim::{Fault, Verb, shard_of};

use super::*;

const SURVIVOR: Pid = 1;
const ABSENT: Pid = 2;

fn one_volume() -> Shape {
    Shape { vms: vec![vec![[TARGET, SURVIVOR, ABSENT]]], ..shape() }
}

fn role(world: &World, node: Pid) -> Option<MemberRole> {
    world.state(LEAD)?.members.iter().find(|it| it.shard == shard_of(node)).map(|it| it.role)
}

fn wait_for_role(world: &mut World, node: Pid, wanted: MemberRole) -> Verdict {
    let what = format!("node {node} is {wanted:?}");
    wait(world, ms(10_000), &what, |it| role(it, node) == Some(wanted))?;
    // By then the others have flushed it.
    world.run_for(ms(1000))
}

fn demote(world: &mut World, absence: fn(Pid) -> Fault) -> Verdict {
    world.demote_after(Some(ms(2000)));
    world.inflict(absence(ABSENT), FOREVER);
    wait_for_role(world, ABSENT, MemberRole::Demoted)?;
    world.demote_after(None);
    Ok(())
}

fn go_on_without(world: &mut World, node: Pid) -> Verdict {
    world.inflict(Fault::PowerOff(node), FOREVER);
    world.request(Verb::Write, LEAD, 800..808);
    world.run_for(ms(1))?;
    drain(world, STALL_MAX)
}

/// A removal of its node looks the same to the replicas.
#[test]
fn a_member_that_returns_during_its_own_rebuild_votes_until_that_is_over() {
    for absence in [Fault::Kill, Fault::PowerOff] {
        for next in [TARGET, SURVIVOR] {
            tell_in(&one_volume(), |world| {
                demote(world, absence)?;
                world.place(LEAD, [TARGET, SURVIVOR, SPARE]);
                assert!(world.run_until(ms(5000), |it| role(it, SPARE).is_some())?);
                world.heal()?;
                world.inflict(Fault::Pause(SPARE), FOREVER);
                wait_for_role(world, ABSENT, MemberRole::Voter)?;
                go_on_without(world, next)
            });
        }
    }
}

/// The move is held up, since it would leave the volume with no voter to spare.
#[test]
fn a_moves_destination_takes_the_vote_of_another_member_that_is_down() {
    for version in [Version::OLDEST_SERVED, Version::NEWEST] {
        for next in [TARGET, SURVIVOR] {
            tell_at(version, &one_volume(), |world| {
                world.inflict(Fault::PowerOff(ABSENT), FOREVER);
                world.run_for(ms(1000))?;
                world.place(LEAD, [SPARE, SURVIVOR, ABSENT]);
                wait_for_role(world, SPARE, MemberRole::Voter)?;
                go_on_without(world, next)
            });
        }
    }
}

#[test]
fn a_moves_source_takes_its_vote_back_from_a_destination_that_dies_as_the_move_ends() {
    for source in [TARGET, ABSENT] {
        tell_in(&one_volume(), |world| {
            let placed = [TARGET, SURVIVOR, ABSENT].map(|it| if it == source { SPARE } else { it });
            world.place(LEAD, placed);
            assert!(world.run_until(ms(5000), |it| role(it, SPARE) == Some(MemberRole::Incoming))?);
            world.inflict(Fault::Kill(SPARE), FOREVER);
            wait_for_role(world, SPARE, MemberRole::Demoted)?;
            assert_eq!(role(world, source), Some(MemberRole::Voter));
            go_on_without(world, SURVIVOR)
        });
    }
}

#[test]
fn a_member_that_returns_cut_off_from_its_target_gets_its_vote_from_the_other_survivor() {
    for absence in [Fault::Kill, Fault::PowerOff] {
        for load in [Load::IDLE, Load::STEADY] {
            tell_in(&one_volume(), |world| {
                world.set_load(load);
                demote(world, absence)?;
                world.run_for(ms(3000))?;
                world.heal()?;
                world.inflict(Fault::Kill(CONTROLLER), FOREVER);
                world.partition(&[TARGET], &[ABSENT], FOREVER);
                wait_for_role(world, ABSENT, MemberRole::Voter)?;
                world.set_load(Load::STEADY);
                world.run_for(ms(15_000))?;
                assert_eq!(world.targets(LEAD), [TARGET, SURVIVOR]);
                go_on_without(world, TARGET)
            });
        }
    }
}

#[test]
fn a_member_that_returns_to_both_survivors_moves_no_target() {
    tell_in(&one_volume(), |world| {
        demote(world, Fault::PowerOff)?;
        world.heal()?;
        world.partition(&[TARGET], &[ABSENT], ms(1000));
        wait_for_role(world, ABSENT, MemberRole::Voter)?;
        world.run_for(ms(15_000))?;
        assert_eq!(world.targets(LEAD), [TARGET]);
        Ok(())
    });
}

fn begin_rebuild(world: &mut World) -> Verdict {
    world.wipe(ABSENT, ms(10));
    let has_begun = |it: &World| {
        role(it, ABSENT) == Some(MemberRole::Learner)
            && it.store(ABSENT).is_some_and(|it| it.state(LEAD).is_some())
    };
    assert!(world.run_until(ms(5000), has_begun)?);
    Ok(())
}

/// H131.
#[test]
fn a_replica_that_is_being_rebuilt_inherits_the_vote_of_a_survivor_that_is_expelled() {
    for lost in [TARGET, SURVIVOR] {
        tell_in(&one_volume(), |world| {
            begin_rebuild(world)?;
            world.inflict(Fault::PowerOff(lost), FOREVER);
            world.run_for(ms(12_000))?;
            assert!(world.waiting_since().is_some());
            assert_eq!(world.awaited_voters(), [(LEAD, lost)]);
            world.expel(lost, FOREVER)?;
            drain(world, STALL_MAX)
        });
    }
}

/// H196.
#[test]
fn a_learner_that_has_no_replica_yet_is_set_up_once_it_has_inherited_a_vote() {
    for has_rebooted in [false, true] {
        tell_in(&one_volume(), |world| {
            world.wipe(ABSENT, ms(10));
            assert!(world.run_until(ms(5000), |it| role(it, ABSENT) == Some(MemberRole::Learner))?);
            world.cut(&[TARGET], &[ABSENT], ms(1000));
            world.run_for(ms(100))?;
            world.inflict(Fault::PowerOff(TARGET), FOREVER);
            if has_rebooted {
                world.inflict(Fault::PowerOff(ABSENT), ms(100));
            }
            world.run_for(ms(6000))?;
            assert!(world.store(ABSENT).is_some_and(|it| it.state(LEAD).is_none()));
            world.expel(TARGET, FOREVER)?;
            drain(world, STALL_MAX)
        });
    }
}

/// L155. The disk that is missing may only be out of its bay, with writes that the survivor has forgotten.
#[test]
fn a_rebooted_survivor_says_that_a_voter_with_another_disk_may_have_the_last_copy() {
    for heir in [MemberRole::Learner, MemberRole::Demoted] {
        tell_in(&one_volume(), |world| {
            match heir {
                MemberRole::Learner => begin_rebuild(world)?,
                _ => {
                    world.demote_after(Some(ms(2000)));
                    world.inflict(Fault::PowerOff(ABSENT), ms(8000));
                    wait_for_role(world, ABSENT, heir)?;
                }
            }
            world.inflict(Fault::PowerOff(SURVIVOR), ms(100));
            world.wipe(TARGET, ms(100));
            world.run_for(ms(12_000))?;
            let said = &world.shard(SURVIVOR).expect("it runs").report().awaited_voters.0;
            let said = Vec::from_iter(said.iter().map(|it| (it.is_lost, it.may_have_last_copy)));
            assert_eq!(said, [(true, true)], "{heir:?}");
            world.expel_lost_voters();
            drain(world, ms(6000))
        });
    }
}

/// H101. The move's source still leads, and logs a write that the word then keeps it from ever sending.
#[test]
fn an_operators_word_ends_the_wait_though_it_deposes_a_target_that_has_no_vote() {
    tell_in(&one_volume(), |world| {
        world.place(LEAD, [SPARE, SURVIVOR, ABSENT]);
        assert!(world.run_until(ms(5000), |it| role(it, TARGET) == Some(MemberRole::Outgoing))?);
        world.inflict(Fault::PowerOff(ABSENT), FOREVER);
        wait_for_role(world, TARGET, MemberRole::Demoted)?;
        [SURVIVOR, SPARE].into_iter().for_each(|it| world.inflict(Fault::PowerOff(it), ms(1)));
        world.request(Verb::Write, LEAD, 800..808);
        world.run_for(ms(5000))?;
        wait_in_doubt(world)?;
        world.trust_disks();
        drain(world, ms(5000))
    });
}

/// Nodes 0 and 3 share a rack, so a vote for both would put a quorum there.
#[test]
fn a_volume_with_two_voters_goes_on_with_the_replica_that_was_built_beside_one_that_dies() {
    baton_known_bug::known_bug!("T60" fails with "a request is still unanswered");
    tell_in(&Shape { racks: 3, ..one_volume() }, |world| {
        demote(world, Fault::PowerOff)?;
        world.place(LEAD, [SPARE, SURVIVOR, ABSENT]);
        world.run_for(ms(10_000))?;
        go_on_without(world, TARGET)
    });
}
