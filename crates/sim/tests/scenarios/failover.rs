//! Losing the target: one change, and a short stall.

use baton_sim::{Ailments, Fault, Kind, Verb, shard_of};

use super::*;

/// With the control plane dead, which must make no difference.
fn lose_target(stall_max: Duration, fault: impl Fn(&mut World)) {
    tell(|world| {
        world.inflict(Fault::Kill(CONTROLLER), FOREVER);
        fault(world);
        world.run_for(ms(7000))?;
        assert_eq!(changes(world), [1, 1, 0]);
        assert_stall(world, stall_max);
        Ok(())
    });
}

#[test]
fn a_killed_target_is_replaced_once_within_a_quarter_of_a_second() {
    lose_target(ms(250), |world| world.inflict(Fault::Kill(TARGET), ms(4000)));
}

#[test]
fn a_target_that_loses_power_is_replaced_once_within_a_second() {
    lose_target(ms(1000), |world| world.inflict(Fault::PowerOff(TARGET), ms(4000)));
}

#[test]
fn a_paused_target_is_replaced_once_and_wakes_to_serve_nothing() {
    lose_target(ms(1000), |world| world.inflict(Fault::Pause(TARGET), ms(4000)));
}

#[test]
fn in_a_calm_cluster_a_silent_target_is_replaced_within_three_tenths_of_a_second() {
    tell(|world| {
        world.inflict(Fault::Pause(TARGET), ms(4000));
        world.run_for(ms(1000))?;
        assert_eq!(changes(world), [1, 1, 0]);
        assert_stall(world, ms(300));
        Ok(())
    });
}

#[test]
fn a_calm_cluster_keeps_its_targets_through_a_short_glitch_of_everything() {
    for span in [200, 250, 300] {
        tell(|world| {
            world.cut(&world.everyone(), &world.everyone(), ms(span));
            world.run_for(ms(1500))?;
            assert_eq!(changes(world), [0, 0, 0]);
            Ok(())
        });
    }
}

#[test]
fn after_a_long_calm_a_silent_target_is_replaced_within_150_ms() {
    for fault in [Fault::Pause(TARGET), Fault::PowerOff(TARGET)] {
        tell(|world| {
            world.run_for(ms(5000))?;
            world.inflict(fault, ms(1000));
            world.run_for(ms(500))?;
            assert_eq!(changes(world), [1, 1, 0]);
            assert_stall(world, ms(150));
            Ok(())
        });
    }
}

#[test]
fn a_long_calm_does_not_let_a_short_glitch_of_everything_change_a_target() {
    for span in [20, 60, 100, 140, 200] {
        tell(|world| {
            world.run_for(ms(5000))?;
            world.cut(&world.everyone(), &world.everyone(), ms(span));
            world.run_for(ms(1500))?;
            assert_eq!(changes(world), [0, 0, 0], "after {span} ms");
            Ok(())
        });
    }
}

#[test]
fn a_target_that_restarts_at_once_is_replaced_once() {
    lose_target(STALL_MAX, |world| world.inflict(Fault::Kill(TARGET), ms(0)));
}

#[test]
fn a_target_that_is_cut_off_one_way_or_both_is_replaced_once() {
    lose_target(STALL_MAX, |world| world.cut(&[TARGET], &world.everyone(), ms(4000)));
    lose_target(STALL_MAX, |world| world.cut(&world.everyone(), &[TARGET], ms(4000)));
    lose_target(STALL_MAX, |world| world.partition(&[TARGET], &world.everyone(), ms(4000)));
}

#[test]
fn a_target_that_hosts_can_reach_and_replicas_cannot_is_replaced_once() {
    lose_target(STALL_MAX, |world| world.partition(&[TARGET], &[1, 2], ms(4000)));
}

#[test]
fn a_target_is_replaced_although_the_link_between_the_survivors_is_never_steady() {
    tell(|world| {
        for stutter in 0..20 {
            world.inflict(Fault::Lag { from: 1, to: 2, by: ms(200) }, ms(100));
            if stutter == 2 {
                world.inflict(Fault::PowerOff(TARGET), FOREVER);
            }
            world.run_for(ms(350))?;
        }
        assert_eq!(changes(world), [1, 1, 0]);
        assert_stall(world, ms(3000));
        Ok(())
    });
}

#[test]
fn a_flapping_target_is_replaced_at_most_once() {
    for (down, up) in [(100, 100), (300, 100), (350, 500), (600, 200), (1000, 1000)] {
        tell(|world| {
            for _ in 0..6 {
                world.partition(&[TARGET], &world.everyone(), ms(down));
                world.run_for(ms(down + up))?;
            }
            assert!(changes(world).iter().all(|&n| n <= 1), "{:?}", changes(world));
            assert_stall(world, STALL_MAX);
            Ok(())
        });
    }
}

#[test]
fn a_target_that_dies_in_a_total_glitch_is_replaced_once_within_two_seconds_of_its_end() {
    tell(|world| {
        world.cut(&world.everyone(), &world.everyone(), ms(3000));
        world.run_for(ms(1500))?;
        world.inflict(Fault::Kill(TARGET), FOREVER);
        world.run_for(ms(5000))?;
        assert_eq!(changes(world), [1, 1, 0]);
        assert_stall(world, ms(3000) + STALL_MAX);
        Ok(())
    });
}

#[test]
fn a_target_that_dies_while_a_replica_catches_up_is_replaced_within_two_seconds() {
    for moment in [Kind::Snapshot, Kind::Patch] {
        tell(|world| {
            world.inflict(Fault::Pause(2), ms(2000));
            world.run_for(ms(1990))?;
            assert!(world.run_until_sent(ms(2000), moment)?.is_some());
            world.take_longest_stall();
            world.inflict(Fault::PowerOff(TARGET), FOREVER);
            world.run_for(ms(4000))?;
            assert_eq!(changes(world), [1, 1, 0]);
            assert_stall(world, STALL_MAX);
            Ok(())
        });
    }
}

#[test]
fn a_power_cut_on_every_machine_loses_no_acknowledged_write() {
    tell(|world| {
        for _ in 0..5 {
            assert!(world.run_until_sent(ms(3000), Kind::Committed)?.is_some());
            world.run_for(ms(1))?;
            for node in world.node_pids() {
                world.inflict(Fault::PowerOff(node), ms(200));
            }
            world.run_for(ms(2500))?;
            assert_stall(world, ms(200) + STALL_MAX);
        }
        Ok(())
    });
}

#[test]
fn a_replica_that_once_stood_in_vain_takes_over_when_it_is_told_to() {
    tell(|world| {
        world.set_load(Load::IDLE);
        world.run_for(ms(3000))?;
        world.partition(&[TARGET], &[1], ms(1500));
        world.run_for(ms(4000))?;
        assert!(world.take_traffic().messages(Kind::VoteRequest) > 0);
        world.ask(LEAD, Op::Transfer { to: Some(shard_of(1)) });
        world.run_for(ms(100))?;
        world.request(Verb::Write, LEAD, 0..8);
        drain(world, ms(100))?;
        assert_eq!(world.targets(LEAD), [TARGET, 1]);
        Ok(())
    });
}

/// T40. The stuck voter backs the other follower in its pre-vote, and only the target has the last write.
#[test]
fn a_deposed_target_does_not_wait_for_an_election_that_needs_a_stuck_voter() {
    tell(|world| {
        let failing = Ailments { failing_percent: 100, ..Ailments::default() };
        world.inflict(Fault::Disk(2, failing), FOREVER);
        world.run_for(ms(4000))?;
        for node in [1, 2] {
            world.inflict(Fault::Lag { from: node, to: TARGET, by: ms(2500) }, ms(2000));
            world.inflict(Fault::Lag { from: TARGET, to: node, by: ms(2500) }, ms(100));
        }
        world.request(Verb::Write, LEAD, 0..8);
        // The last of what is delayed arrives after 4.5 s.
        drain(world, ms(5300))
    });
}

/// H1502. Each of the other two is a candidate in turn, backed by one whose vote is never flushed.
#[test]
fn two_sound_replicas_elect_a_target_after_each_has_stood_with_a_hung_one() {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, |world| {
        let hung = baton_sim::Ailments { is_hung: true, ..Default::default() };
        world.inflict(Fault::Disk(2, hung), FOREVER);
        world.run_for(ms(4000))?;
        world.inflict(Fault::Kill(TARGET), ms(2000));
        world.run_for(ms(1500))?;
        world.partition(&[1], &[TARGET, 2], ms(3600));
        world.run_for(ms(3500))?;
        world.inflict(Fault::Kill(TARGET), ms(1));
        world.run_for(ms(100))?;
        world.request(baton_sim::Verb::Write, LEAD, 0..8);
        drain(world, ms(5000))
    });
}
