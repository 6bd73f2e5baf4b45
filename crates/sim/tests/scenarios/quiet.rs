//! What must change no target.

use baton_sim::{Fault, Kind};

use super::*;

#[test]
fn an_idle_cluster_sends_only_heartbeats_and_reports() {
    tell(|world| {
        world.set_load(Load::IDLE);
        world.run_for(ms(3000))?;
        world.take_traffic();
        world.run_for(ms(10_000))?;
        let traffic = world.take_traffic();
        // Three shards share volumes, and each sends the other two a heartbeat 20 times a second.
        assert_eq!(traffic.messages(Kind::Heartbeat), 3 * 2 * 20 * 10);
        assert!(traffic.messages(Kind::Admin) <= 4 * 10);
        assert_eq!(
            traffic.all_messages(),
            traffic.messages(Kind::Heartbeat) + traffic.messages(Kind::Admin)
        );
        Ok(())
    });
}

fn glitch(world: &mut World, among: &[Pid], span: Duration) -> Verdict {
    let members = |world: &World| world.state(LEAD).map(|state| state.members.clone());
    let before = members(world);
    world.partition(among, &world.everyone(), span);
    world.run_for(span + ms(2500))?;
    assert_eq!(changes(world), [0, 0, 0]);
    assert_eq!(members(world), before);
    assert_stall(world, span + ms(1000));
    Ok(())
}

#[test]
fn cutting_off_all_hosts_for_three_seconds_changes_no_target() {
    tell(|world| glitch(world, &[SOURCE, DESTINATION], ms(3000)));
}

#[test]
fn a_glitch_of_everything_changes_no_target_however_long_it_lasts() {
    tell(|world| {
        [100, 250, 330, 400, 500, 3000]
            .into_iter()
            .try_for_each(|span| glitch(world, &world.everyone(), ms(span)))
    });
}

#[test]
fn thousands_of_false_reports_change_no_target_and_stall_nothing() {
    tell(|world| {
        for _ in 0..100 {
            (0..20).for_each(|_| world.ask(LEAD, Op::Locate));
            world.run_for(ms(10))?;
        }
        assert!(world.take_traffic().messages(Kind::Request) >= 2000);
        assert_eq!(changes(world), [0, 0, 0]);
        assert_stall(world, ms(100));
        Ok(())
    });
}

#[test]
fn a_host_that_cannot_reach_a_healthy_target_is_relayed() {
    for (from, to) in [(SOURCE, TARGET), (TARGET, SOURCE)] {
        tell(|world| {
            world.cut(&[from], &[to], FOREVER);
            world.run_for(ms(5000))?;
            assert!(world.take_traffic().messages(Kind::Relay) > 100);
            assert_eq!(changes(world), [0, 0, 0]);
            assert_stall(world, STALL_MAX);
            Ok(())
        });
    }
}

/// TCP holds everything behind a lost packet for 200 ms or more, as each of these cuts does.
#[test]
fn a_hosts_requests_go_around_a_stalled_connection_before_tcp_would_resend() {
    tell(|world| {
        for (from, to) in [(SOURCE, TARGET), (TARGET, SOURCE)].repeat(3) {
            world.cut(&[from], &[to], ms(200));
            world.run_for(ms(2000))?;
        }
        assert_eq!(changes(world), [0, 0, 0]);
        assert_stall(world, ms(100));
        Ok(())
    });
}

#[test]
fn a_target_that_is_only_held_up_is_sent_no_write_by_another_path() {
    tell(|world| {
        for span in [20, 50, 100, 200] {
            world.inflict(Fault::Pause(TARGET), ms(span));
            world.run_for(ms(2000))?;
        }
        let traffic = world.take_traffic();
        assert!(traffic.messages(Kind::Relay) > 0, "no other path was tried");
        assert_eq!(traffic.data_bytes(Kind::Relay), 0);
        Ok(())
    });
}

#[test]
fn a_host_that_is_relayed_leaves_a_relay_that_falls_ill() {
    for sick in [1, 2] {
        tell_in(&Shape { vms: vec![vec![[TARGET, 1, 2]]], ..shape() }, |world| {
            world.partition(&[SOURCE], &[TARGET], FOREVER);
            world.partition(&[SOURCE], &[3 - sick], ms(1000));
            world.run_for(ms(3000))?;
            for to in world.everyone().into_iter().filter(|&to| to != sick) {
                world.inflict(Fault::Lag { from: sick, to, by: ms(200) }, FOREVER);
            }
            world.run_for(ms(2000))?;
            world.take_longest_stall();
            world.run_for(ms(3000))?;
            assert_stall(world, ms(50));
            Ok(())
        });
    }
}

#[test]
fn one_broken_or_flapping_link_between_replicas_changes_no_target() {
    tell(|world| {
        for span in [100, 300, 450, 700, 3000] {
            world.partition(&[TARGET], &[2], ms(span));
            world.run_for(ms(span + 300))?;
        }
        assert_eq!(changes(world), [0, 0, 0]);
        assert_stall(world, ms(500));
        Ok(())
    });
}

#[test]
fn clocks_that_jump_or_drift_change_no_target_and_no_answer() {
    tell(|world| {
        for (pid, percent) in [(TARGET, 60), (1, 150), (SOURCE, 300)] {
            world.inflict(Fault::Drift(pid, percent), FOREVER);
        }
        for pid in world.everyone() {
            world.inflict(Fault::ClockJump(pid, ms(3_600_000)), ms(0));
            world.run_for(ms(500))?;
        }
        assert_eq!(changes(world), [0, 0, 0]);
        assert_stall(world, ms(100));
        Ok(())
    });
}

#[test]
fn a_late_order_to_remove_a_replica_spares_the_one_that_has_since_moved_back() {
    tell(|world| {
        let mut versions = Vec::new();
        for nodes in [[TARGET, 1, SPARE], [TARGET, 1, 2]] {
            world.place(LEAD, nodes);
            world.run_for(ms(1000))?;
            wait(world, ms(20_000), "it has moved", is_whole)?;
            versions.push(world.placement_version(LEAD));
        }
        let members = world.state(LEAD).map(|state| state.members.clone());
        world.remove(LEAD, 2, versions[0]);
        world.run_for(ms(3000))?;
        assert_eq!(world.state(LEAD).map(|state| state.members.clone()), members);
        Ok(())
    });
}
