//! A voter that stays away is demoted, so that a reboot of another needs no operator. These stories
//! take the 30 s that real nodes do, unless they say otherwise.

use baton_core::store::prelude::*;
use baton_proto::planted::Bug;
use baton_proto::{MemberRole, Record};
use baton_sim::{Ailments, Fault, Kind, Verb, shard_of};

use super::*;

const SURVIVOR: Pid = 1;
const ABSENT: Pid = 2;
/// No other write goes there.
const BLOCK: std::ops::Range<u64> = 800..808;

fn tell_of_one(story: impl Fn(&mut World) -> Verdict) {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, story);
}

/// A node's role, as the one `on` has applied it.
fn role(world: &World, on: Pid, of: Pid) -> Option<MemberRole> {
    let members = &world.store(on)?.state(LEAD)?.members;
    members.iter().find(|it| it.shard == shard_of(of)).map(|it| it.role)
}

/// With no controller. The survivors then take a write.
fn demote(world: &mut World, absence: Duration) -> Verdict {
    rest(world)?;
    world.inflict(Fault::Kill(CONTROLLER), ms(35_000));
    world.inflict(Fault::PowerOff(ABSENT), absence);
    world.run_for(ms(33_000))?;
    assert!(world.volumes().into_iter().all(|it| !world.has_voter_on(it, ABSENT)));
    ask(world, Verb::Write, ms(100))
}

fn ask(world: &mut World, verb: Verb, limit: Duration) -> Verdict {
    world.request(verb, LEAD, BLOCK);
    world.run_for(ms(1))?;
    drain(world, limit)
}

fn reinstatements(world: &World) -> u64 {
    world.work().reinstatements
}

#[test]
fn absences_of_under_twenty_seconds_change_no_members_however_many_there_are() {
    tell(|world| {
        rest(world)?;
        for _ in 0..3 {
            world.inflict(Fault::PowerOff(ABSENT), ms(19_900));
            world.run_for(ms(20_300))?;
        }
        assert_eq!(world.take_traffic().messages(Kind::Members), 0);
        Ok(())
    });
}

#[test]
#[should_panic = "can't spare a node or rack"]
fn a_demotion_after_twenty_seconds_is_caught() {
    Bug::plant_in_thread(Some(Bug::DemotesEarly));
    tell_of_one(|world| demote(world, ms(40_000)));
}

#[test]
fn one_broken_link_costs_no_vote() {
    tell_of_one(|world| {
        rest(world)?;
        world.partition(&[TARGET], &[ABSENT], FOREVER);
        world.run_for(ms(45_000))?;
        assert_eq!(world.take_traffic().messages(Kind::Members), 0);
        world.inflict(Fault::PowerOff(TARGET), FOREVER);
        ask(world, Verb::Write, STALL_MAX)
    });
}

/// H87.
#[test]
fn an_agreement_that_the_members_return_overtook_does_not_count_in_its_next_absence() {
    tell_of_one(|world| {
        rest(world)?;
        world.demote_after(Some(ms(4000)));
        world.inflict(Fault::Pause(ABSENT), FOREVER);
        assert!(world.run_until_sent(ms(8000), Kind::MissesToo)?.is_some());
        world.heal()?;
        world.cut(&[SURVIVOR], &[TARGET], ms(150));
        world.run_for(ms(1000))?;
        world.take_traffic();
        world.partition(&[TARGET], &[ABSENT], FOREVER);
        world.run_for(ms(8000))?;
        assert_eq!(world.take_traffic().messages(Kind::Members), 0);
        Ok(())
    });
}

/// The target wakes to the agreement, and to the member's heartbeats behind it.
#[test]
fn a_target_that_pauses_as_the_member_returns_does_not_demote_it() {
    tell_of_one(|world| {
        rest(world)?;
        world.demote_after(Some(ms(4000)));
        world.inflict(Fault::Pause(ABSENT), FOREVER);
        assert!(world.run_until_sent(ms(8000), Kind::MissesToo)?.is_some());
        world.heal()?;
        world.inflict(Fault::Pause(TARGET), ms(20));
        world.run_for(ms(1000))
    });
}

/// T128. The member's backlog arrives all at once. In some of these runs the target asks on reading its
/// first message, and a heartbeat behind that ends the absence.
#[test]
fn an_agreement_that_was_asked_for_as_the_member_returned_does_not_count_in_its_next_absence() {
    for (phase, span) in [0, 25].into_iter().flat_map(|it| [(it, 130), (it, 260)]) {
        tell_of_one(|world| {
            rest(world)?;
            world.demote_after(Some(Duration::ZERO));
            world.run_for(ms(phase))?;
            world.cut(&[ABSENT], &[SURVIVOR], ms(1500));
            world.run_for(ms(600))?;
            world.cut(&[ABSENT], &[TARGET], ms(span));
            for _ in 0..2 {
                world.request(Verb::Write, LEAD, BLOCK);
                world.run_for(ms(20))?;
            }
            world.run_for(ms(3000))?;
            world.take_traffic();
            world.partition(&[TARGET], &[ABSENT], ms(2000));
            world.run_for(ms(2000))?;
            assert_eq!(world.take_traffic().messages(Kind::Members), 0);
            Ok(())
        });
    }
}

#[test]
fn a_volume_with_a_demoted_member_is_as_quiet_as_any() {
    tell_of_one(|world| {
        demote(world, FOREVER)?;
        world.run_for(ms(5000))?;
        world.take_traffic();
        world.run_for(ms(10_000))?;
        let traffic = world.take_traffic();
        let chatter = traffic.messages(Kind::Heartbeat) + traffic.messages(Kind::Admin);
        assert_eq!(traffic.all_messages(), chatter);
        Ok(())
    });
}

#[test]
fn survivors_reboot_with_no_operator_and_the_absent_one_may_return_with_any_disk() {
    for (rebooted, disk) in [(&[TARGET][..], "old"), (&[SURVIVOR], "empty"), (&[0, 1], "same")] {
        tell(|world| {
            let backup = world.back_up(ABSENT).expect("it has reported");
            world.run_for(ms(500))?;
            demote(world, FOREVER)?;
            // By then the controller is back.
            world.run_for(ms(2000))?;
            rebooted.iter().for_each(|&it| world.inflict(Fault::PowerOff(it), ms(500)));
            ask(world, Verb::Read, ms(3000))?;
            world.inflict(Fault::Kill(CONTROLLER), FOREVER);
            match disk {
                "old" => world.go_back(&backup, true, ms(1)),
                "empty" => world.wipe(ABSENT, ms(1)),
                _ => {}
            }
            world.heal()?;
            wait(world, ms(5000), "it has its votes back", is_current)?;
            let is_new = world.state(LEAD).is_some_and(|it| it.last_member.0 > 3);
            assert_eq!(is_new, disk != "same");
            Ok(())
        });
    }
}

#[test]
fn a_survivor_with_an_old_disk_is_not_cleared_by_the_demoted_member() {
    tell_of_one(|world| {
        demote(world, ms(36_000))?;
        world.run_for(ms(2500))?;
        let backup = world.back_up(SURVIVOR).expect("it has reported");
        ask(world, Verb::Write, ms(100))?;
        world.inflict(Fault::PowerOff(TARGET), ms(8000));
        world.inflict(Fault::Kill(SOURCE), ms(10));
        world.go_back(&backup, true, ms(100));
        world.run_for(ms(100))?;
        ask(world, Verb::Read, ms(13_000))
    });
}

#[test]
fn a_volume_waits_for_a_survivor_that_is_down_until_an_operator_expels_it() {
    for lost in [TARGET, SURVIVOR] {
        tell_of_one(|world| {
            demote(world, ms(34_000))?;
            world.inflict(Fault::PowerOff(lost), FOREVER);
            world.request(Verb::Read, LEAD, BLOCK);
            world.run_for(ms(40_000))?;
            assert!(world.waiting_since().is_some());
            assert_eq!(world.awaited_voters(), [(LEAD, lost)]);
            world.expel(lost, FOREVER)?;
            assert_eq!((world.waiting_since(), reinstatements(world)), (None, 1));
            ask(world, Verb::Write, ms(100))
        });
    }
}

/// W116.
#[test]
fn a_survivor_that_is_damaged_or_in_doubt_says_that_the_other_may_have_the_last_copy() {
    for trouble in ["none", "rot", "reboot"] {
        tell_of_one(|world| {
            demote(world, ms(37_000))?;
            world.run_for(ms(2000))?;
            world.inflict(Fault::PowerOff(SURVIVOR), FOREVER);
            match trouble {
                "rot" => {
                    world.spoil(&[TARGET], LEAD, BLOCK.start);
                    world.scrub(TARGET, LEAD, Blocks { first: 100, count: 1 });
                }
                "reboot" => world.inflict(Fault::PowerOff(TARGET), ms(100)),
                _ => {}
            }
            world.run_for(ms(6000))?;
            let said = &world.shard(TARGET).expect("it runs").report().awaited_voters.0;
            let said = Vec::from_iter(said.iter().map(|it| it.may_have_last_copy));
            assert_eq!(said, [trouble != "none"], "{trouble}");
            Ok(())
        });
    }
}

/// L210. Its drive is slow, so the scrub has yet to reach the block.
#[test]
fn a_survivor_calls_no_expulsion_harmless_before_it_has_read_all_of_its_copy() {
    for is_rotten in [true, false] {
        tell_of_one(|world| {
            super::disks::fill(world)?;
            demote(world, ms(37_000))?;
            world.run_for(ms(2000))?;
            world.inflict(Fault::PowerOff(SURVIVOR), FOREVER);
            if is_rotten {
                world.spoil(&[TARGET], LEAD, BLOCK.start);
            }
            let slow = Ailments { read_delay: ms(8000), ..Default::default() };
            world.inflict(Fault::Disk(TARGET, slow), FOREVER);
            let mut said = Vec::new();
            for _ in 0..100 {
                world.run_for(ms(500))?;
                let awaited = &world.shard(TARGET).expect("it runs").report().awaited_voters.0;
                said.extend(awaited.iter().map(|it| it.may_have_last_copy));
            }
            said.dedup();
            assert_eq!(said, if is_rotten { &[true][..] } else { &[true, false] });
            Ok(())
        });
    }
}

/// Only the expelled node could tell whether this disk has kept its writes.
#[test]
fn an_expulsion_is_no_word_for_a_survivor_that_has_rebooted() {
    tell_of_one(|world| {
        demote(world, ms(34_000))?;
        world.inflict(Fault::PowerOff(TARGET), FOREVER);
        world.inflict(Fault::PowerOff(SURVIVOR), ms(100));
        world.request(Verb::Read, LEAD, BLOCK);
        world.run_for(ms(5000))?;
        world.expel(TARGET, FOREVER)?;
        wait_in_doubt(world)?;
        world.trust_disks();
        drain(world, ms(5000))
    });
}

#[test]
fn a_survivor_that_loses_its_disk_at_any_step_of_a_demotion_costs_one_command_at_most() {
    for (lost, step) in [TARGET, SURVIVOR].into_iter().flat_map(|it| (0..6).map(move |n| (it, n))) {
        tell_of_one(|world| {
            world.demote_after(Some(ms(0)));
            world.inflict(Fault::PowerOff(ABSENT), ms(1000));
            for _ in 0..=step / 2 {
                assert!(world.run_until_sent(ms(3000), Kind::Members)?.is_some());
            }
            if step % 2 == 1 {
                world.run_until_sent(ms(1000), Kind::Appended)?;
            }
            world.demote_after(None);
            world.wipe(lost, ms(100));
            world.run_for(ms(5000))?;
            assert_eq!(reinstatements(world), 0);
            world.expel_lost_voters();
            ask(world, Verb::Write, ms(6000))
        });
    }
}

#[test]
fn nodes_that_trust_their_flushes_go_on_after_a_power_cut_that_kills_one() {
    tell(|world| {
        world.trust_flushes();
        ask(world, Verb::Write, ms(100))?;
        world.inflict(Fault::PowerOff(TARGET), FOREVER);
        world.inflict(Fault::Kill(CONTROLLER), FOREVER);
        [1, 2].into_iter().for_each(|it| world.inflict(Fault::PowerOff(it), ms(100)));
        ask(world, Verb::Read, ms(6000))
    });
}

/// Both survivors restart meanwhile, and must remember what the absent one had said.
#[test]
fn no_voter_is_demoted_where_all_trust_their_flushes() {
    for distrustful in [None, Some(TARGET), Some(SURVIVOR), Some(ABSENT)] {
        tell_of_one(|world| {
            world.trust_flushes();
            distrustful.into_iter().for_each(|it| world.distrust_flushes(it));
            rest(world)?;
            world.inflict(Fault::PowerOff(ABSENT), ms(40_000));
            [TARGET, SURVIVOR].into_iter().for_each(|it| world.inflict(Fault::Kill(it), ms(100)));
            world.run_for(ms(39_000))?;
            assert_eq!(world.has_voter_on(LEAD, ABSENT), distrustful.is_none());
            if distrustful.is_none() {
                ask(world, Verb::Write, ms(100))?;
                world.inflict(Fault::PowerOff(SURVIVOR), FOREVER);
                ask(world, Verb::Read, ms(8000))?;
            }
            Ok(())
        });
    }
}

/// T176. The survivors' drives are slow, so its repair has far to go.
#[test]
fn a_member_that_returns_has_its_vote_back_before_it_has_repaired_what_it_missed() {
    for lost in [TARGET, SURVIVOR] {
        tell_of_one(|world| {
            demote(world, ms(45_000))?;
            super::disks::fill(world)?;
            rest(world)?;
            let slow = Ailments { read_delay: ms(2500), ..Ailments::default() };
            [TARGET, SURVIVOR]
                .into_iter()
                .for_each(|it| world.inflict(Fault::Disk(it, slow), ms(15_000)));
            wait(world, ms(15_000), "it is back", |it| it.shard(ABSENT).is_some())?;
            let votes = |it: &World| role(it, ABSENT, ABSENT) == Some(MemberRole::Voter);
            world.run_for(ms(1000))?;
            assert!(world.has_voter_on(LEAD, ABSENT) && votes(world), "it has no vote");
            assert!(world.store(ABSENT).is_some_and(|it| it.incomplete_extents(LEAD) > 0));
            world.inflict(Fault::PowerOff(lost), FOREVER);
            ask(world, Verb::Write, ms(10_000))?;
            ask(world, Verb::Read, ms(10_000))
        });
    }
}

/// The absent member returns just in time to commit the first step, which the survivor misses. Those
/// two then go on without the target, and the survivor forgets that. Returns whether the target can
/// then commit other entries in the place of theirs.
fn forks_after_a_half_known_demotion(world: &mut World) -> Verdict<bool> {
    let has_logged = |world: &World, on| {
        let entries = world.store(on).map(|it| it.unapplied(LEAD)).unwrap_or_default();
        entries.iter().any(|it| matches!(it.record, Record::Members(_)))
    };
    rest(world)?;
    world.inflict(Fault::Kill(ABSENT), FOREVER);
    assert!(world.run_until_sent(ms(35_000), Kind::MissesToo)?.is_some());
    world.heal()?;
    world.inflict(Fault::Kill(CONTROLLER), FOREVER);
    world.cut(&[TARGET], &[SURVIVOR], ms(4000));
    assert!(world.run_until(ms(100), |it| has_logged(it, TARGET))?);
    world.cut(&[SURVIVOR], &[TARGET], ms(4000));
    let backup = world.back_up(SURVIVOR).expect("it has reported");
    assert!(world.run_until(ms(1500), |it| has_logged(it, ABSENT))?);
    world.cut(&[TARGET], &[ABSENT], FOREVER);
    world.run_for(ms(50))?;
    world.cut(&[ABSENT], &[TARGET], FOREVER);
    assert!(world.run_until(ms(2500), |it| role(it, ABSENT, ABSENT) != Some(MemberRole::Voter))?);
    world.inflict(Fault::Pause(ABSENT), FOREVER);
    world.go_back(&backup, true, ms(100));
    world.run_for(ms(6000))?;
    world.request(Verb::Write, LEAD, BLOCK);
    world.run_for(ms(3000))?;
    // The third member condemns the old disk as it returns.
    world.expel_lost_voters();
    world.heal()?;
    world.run_for(ms(5000))?;
    let [ours, theirs] = [TARGET, ABSENT].map(|it| world.store(it).and_then(|it| it.state(LEAD)));
    Ok(theirs.zip(ours).is_some_and(|(theirs, ours)| theirs.has_diverged_from(ours)))
}

#[test]
fn a_demotion_that_a_survivor_has_forgotten_forks_no_log() {
    tell_of_one(|world| forks_after_a_half_known_demotion(world).map(|it| assert!(!it)));
}

#[test]
#[should_panic = "the log has forked"]
fn a_demotion_in_one_step_is_caught() {
    Bug::plant_in_thread(Some(Bug::DemotionNotJoint));
    tell_of_one(|world| {
        forks_after_a_half_known_demotion(world).map(|it| assert!(!it, "the log has forked"))
    });
}

/// The demoted member is back while a survivor is down. Then they change places, and the other survivor
/// forgets all that happened meanwhile.
fn forget_the_demoted_members_return(world: &mut World) -> Verdict {
    demote(world, ms(37_000))?;
    world.run_for(ms(3500))?;
    // It returns with the old disk, and has no mark by which to tell that.
    world.inflict(Fault::Kill(CONTROLLER), ms(5010));
    world.inflict(Fault::Kill(SURVIVOR), ms(5100));
    let backup = world.back_up(TARGET).expect("it has reported");
    world.request(Verb::Write, LEAD, BLOCK);
    world.run_for(ms(5000))?;
    world.inflict(Fault::Kill(ABSENT), FOREVER);
    world.inflict(Fault::Kill(SOURCE), ms(10));
    world.go_back(&backup, true, ms(10));
    world.run_for(ms(100))?;
    ask(world, Verb::Read, ms(6000))?;
    // The third member condemns the old disk as it returns.
    world.expel_lost_voters();
    Ok(())
}

#[test]
fn a_survivor_that_returns_can_still_vouch_for_the_other() {
    tell_of_one(forget_the_demoted_members_return);
}

#[test]
#[should_panic = "can't spare a node or rack"]
fn a_vote_that_is_given_back_while_a_survivor_may_return_is_caught() {
    Bug::plant_in_thread(Some(Bug::VoteReturnsUnasked));
    tell_of_one(forget_the_demoted_members_return);
}

/// The target is expelled while it is cut off, and its vote goes to the absent one.
fn expel_the_cut_off_target(world: &mut World) -> Verdict {
    let members = &world.state(LEAD).expect("it has a target").members;
    let target = members.iter().find(|it| it.shard == shard_of(TARGET)).expect("it is one").id;
    world.heal()?;
    world.partition(&[TARGET], &[SURVIVOR, ABSENT, SPARE, SOURCE, CONTROLLER], FOREVER);
    world.run_for(ms(3000))?;
    world.allow_replica_to_be_lost(TARGET);
    world.tell(SURVIVOR, baton_proto::admin::Command::Expelled(vec![(LEAD, target)]));
    wait(world, ms(5000), "the vote has passed", |it| reinstatements(it) > 0)
}

/// The node goes back to before the expulsion, and at first meets only the expelled target.
fn forget_the_expulsion(world: &mut World, backup: &baton_sim::Backup) -> Verdict {
    world.go_back(backup, true, ms(1));
    world.heal()?;
    world.inflict(Fault::Kill(SOURCE), ms(3000));
    let mut others = vec![SURVIVOR, ABSENT, SPARE, CONTROLLER];
    others.retain(|&it| it != backup.node);
    world.partition(&[TARGET], &others, ms(12_000));
    world.partition(&[backup.node], &others, ms(3000));
    Ok(())
}

/// L170.
#[test]
fn an_expelled_target_does_not_clear_an_heir_that_has_forgotten_its_vote() {
    tell_of_one(|world| {
        let backup = world.back_up(ABSENT).expect("it has reported");
        demote(world, FOREVER)?;
        let backup = world.back_up_again(&backup);
        expel_the_cut_off_target(world)?;
        world.place(LEAD, [SPARE, SURVIVOR, ABSENT]);
        wait(world, ms(20_000), "it has moved", |it| it.has_voter_on(LEAD, SPARE))?;
        world.run_for(ms(2000))?;
        ask(world, Verb::Write, STALL_MAX)?;
        forget_the_expulsion(world, &backup)?;
        world.run_for(ms(2500))?;
        assert!(world.shard(ABSENT).expect("it runs").has_doubts(), "it would vote again");
        world.run_for(ms(3000))?;
        ask(world, Verb::Read, ms(15_000))
    });
}

/// L171.
#[test]
fn an_expelled_voter_does_not_clear_the_survivor_that_has_forgotten_the_expulsion() {
    tell_of_one(|world| {
        demote(world, FOREVER)?;
        world.run_for(ms(3000))?;
        world.partition(&[TARGET], &[SURVIVOR], FOREVER);
        world.run_for(ms(1500))?;
        let backup = world.back_up(SURVIVOR).expect("it has reported");
        expel_the_cut_off_target(world)?;
        ask(world, Verb::Write, ms(10_000))?;
        // Or the old disk would leave one good copy, which needs a salvage.
        world.place(LEAD, [SPARE, SURVIVOR, ABSENT]);
        wait(world, ms(20_000), "it has moved", |it| it.has_voter_on(LEAD, SPARE))?;
        world.run_for(ms(2000))?;
        forget_the_expulsion(world, &backup)?;
        world.run_for(ms(2500))?;
        assert!(world.shard(SURVIVOR).expect("it runs").has_doubts(), "they serve old data");
        world.run_for(ms(3000))?;
        ask(world, Verb::Read, ms(15_000))
    });
}

#[test]
fn a_survivor_needs_no_controller_for_a_restart_and_after_a_reboot_goes_on_as_one_returns() {
    for survivor in [TARGET, SURVIVOR] {
        tell_of_one(|world| {
            demote(world, FOREVER)?;
            world.run_for(ms(3000))?;
            world.inflict(Fault::Kill(CONTROLLER), ms(24_000));
            world.inflict(Fault::Kill(survivor), ms(500));
            world.request(Verb::Read, LEAD, BLOCK);
            world.run_for(ms(3000))?;
            assert_eq!(world.waiting_since(), None);
            world.inflict(Fault::PowerOff(survivor), ms(500));
            world.run_for(ms(21_000))?;
            ask(world, Verb::Read, ms(3000))
        });
    }
}

#[test]
fn a_reboot_beside_a_demoted_member_needs_no_controller() {
    baton_known_bug::known_bug!("T150" fails with "still unanswered after 10s");
    tell_of_one(|world| {
        demote(world, FOREVER)?;
        world.run_for(ms(3000))?;
        world.inflict(Fault::Kill(CONTROLLER), FOREVER);
        world.inflict(Fault::PowerOff(SURVIVOR), ms(500));
        ask(world, Verb::Read, ms(10_000))
    });
}

fn hang(world: &mut World, node: Pid, span: Duration) {
    world.inflict(Fault::Disk(node, Ailments { is_hung: true, ..Ailments::default() }), span);
}

/// T165. The VM's other volume is idle, so its replica on that drive has missed nothing.
#[test]
fn a_reboot_needs_no_operator_beside_a_node_whose_only_drive_has_long_been_out() {
    for (rebooted, is_hung) in [(SURVIVOR, false), (SURVIVOR, true), (TARGET, true)] {
        tell(|world| {
            rest(world)?;
            let out = Ailments { is_hung, is_unplugged: !is_hung, ..Ailments::default() };
            world.inflict(Fault::Disk(ABSENT, out), FOREVER);
            ask(world, Verb::Write, STALL_MAX)?;
            world.run_for(ms(33_000))?;
            world.take_traffic();
            world.run_for(ms(10_000))?;
            assert_eq!(
                world.take_traffic().messages(Kind::MissesToo),
                0,
                "its vote comes and goes"
            );
            world.inflict(Fault::PowerOff(rebooted), ms(500));
            world.request(Verb::Write, VolumeId(2), BLOCK);
            ask(world, Verb::Write, ms(5000))?;
            world.heal()?;
            world.demand_three_voters()
        });
    }
}

#[test]
fn a_drive_that_hangs_for_under_thirty_seconds_costs_no_vote() {
    tell_of_one(|world| {
        for _ in 0..2 {
            hang(world, ABSENT, ms(28_000));
            rest(world)?;
            ask(world, Verb::Write, STALL_MAX)?;
            world.run_for(ms(27_000))?;
        }
        assert_eq!(world.take_traffic().messages(Kind::Members), 0);
        Ok(())
    });
}

/// A demotion that was begun meanwhile would need the drive that stays out.
#[test]
fn after_several_drives_have_long_hung_any_two_that_work_are_enough() {
    for (last, second) in [(0, 1), (0, 2), (1, 0), (1, 2)] {
        for have_all_hung in [false, true] {
            tell_of_one(|world| {
                rest(world)?;
                hang(world, second, ms(50_000));
                ask(world, Verb::Write, ms(5000))?;
                world.run_for(ms(15_000))?;
                hang(world, last, FOREVER);
                if have_all_hung {
                    hang(world, 3 - last - second, ms(25_000));
                }
                ask(world, Verb::Write, ms(45_000))?;
                world.run_for(ms(5000))?;
                ask(world, Verb::Write, STALL_MAX)
            });
        }
    }
}
