//! The controller's own decisions, carried out by real replicas under load.

use baton_plan::cluster::{Cause, Policy};
use baton_sim::{Fault, Upkeep, Verb};

use super::*;

const GRACE: Duration = ms(4000);
const UPKEEP: Upkeep = Upkeep {
    policy: Policy { grace: GRACE, hold_down: ms(2000), copies_per_shard: 2, slot_bytes: 0 },
    capacity_bytes: u64::MAX,
    request_weight: 1,
};

/// Nodes 0 and 3 share a rack.
fn three_racks() -> Shape {
    Shape { racks: 3, ..shape() }
}

fn is_used(world: &World, shard: Pid) -> bool {
    world.volumes().into_iter().any(|volume| world.placement(volume).contains(&shard))
}

#[test]
fn a_lost_node_is_rebuilt_in_its_own_rack_once_the_grace_time_is_over() {
    tell_in(&three_racks(), |world| {
        world.keep_up(Some(UPKEEP));
        world.inflict(Fault::PowerOff(TARGET), FOREVER);
        world.run_for(GRACE - ms(1100))?;
        assert_eq!(world.causes_of_moves(), []);
        wait(world, ms(10_000), "it is rebuilt", |it| !is_used(it, TARGET) && is_current(it))?;
        assert_eq!(world.causes_of_moves(), [Cause::Lost; 3]);
        assert!(world.are_volumes_spread());
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn a_removed_node_is_not_needed_even_if_another_is_lost_at_once() {
    tell_in(&three_racks(), |world| {
        world.keep_up(Some(UPKEEP));
        world.begin_removal(TARGET);
        assert!(world.run_until(ms(20_000), |world| world.vacated() == Some(TARGET))?);
        world.complete_removal(FOREVER)?;
        world.inflict(Fault::PowerOff(1), FOREVER);
        world.run_for(ms(3000))?;
        assert_eq!(world.causes_of_moves(), [Cause::Removed; 3]);
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn replicas_that_share_a_rack_are_spread_over_three() {
    tell_in(&Shape { vms: vec![vec![[TARGET, SPARE, 1]]], ..three_racks() }, |world| {
        assert!(!world.are_volumes_spread());
        world.keep_up(Some(UPKEEP));
        wait(world, ms(10_000), "it is spread", World::are_volumes_spread)?;
        assert_eq!(world.causes_of_moves(), [Cause::Crowded]);
        Ok(())
    });
}

#[test]
fn two_filled_volumes_on_one_node_of_two_are_parted_in_each_rack() {
    let vms = vec![vec![[0, 1, 2], [0, 1, 2]]];
    tell_in(&Shape { nodes: 6, vms, ..three_racks() }, |world| {
        rest(world)?;
        for (volume, first) in world.volumes().into_iter().flat_map(|it| [(it, 0), (it, 512)]) {
            world.request(Verb::Write, volume, first..first + 512);
        }
        world.run_for(ms(2000))?;
        world.keep_up(Some(Upkeep { capacity_bytes: 4 << 20, ..UPKEEP }));
        wait(world, ms(60_000), "all are used", |it| it.shard_pids().all(|pid| is_used(it, pid)))?;
        world.run_for(ms(10_000))?;
        assert_eq!(world.causes_of_moves(), [Cause::Uneven; 3]);
        Ok(())
    });
}

#[test]
fn a_shard_that_serves_every_volume_sheds_a_target() {
    tell_in(&Shape { vms: vec![vec![[TARGET, 1, 2]; 4]], ..shape() }, |world| {
        world.keep_up(Some(Upkeep { request_weight: 1000, ..UPKEEP }));
        wait(world, ms(10_000), "a target has moved", |world| changes(world).contains(&1))?;
        assert_eq!(world.causes_of_moves(), []);
        Ok(())
    });
}

/// Each node is the target of a third of the volumes, and the cluster is never calm.
fn balance_by_headroom(world: &mut World) {
    let policy = Policy { hold_down: Duration::MAX, ..UPKEEP.policy };
    world.set_load(Load { pause: Some(ms(200)), ..Load::STEADY });
    world.keep_up(Some(Upkeep { policy, request_weight: 1000, ..UPKEEP }));
}

fn evenly_served() -> Shape {
    Shape { vms: vec![vec![[0, 1, 2], [1, 2, 0], [2, 0, 1]]; 6], ..shape() }
}

#[test]
fn targets_leave_a_node_that_is_slower_but_not_sick_and_a_failover_does_not_bring_them_back() {
    tell_in(&evenly_served(), |world| {
        balance_by_headroom(world);
        for to in world.everyone().into_iter().filter(|&it| it != TARGET) {
            world.inflict(Fault::Lag { from: TARGET, to, by: ms(4) }, ms(20_000));
        }
        let histories =
            |world: &World| Vec::from_iter(world.volumes().into_iter().map(|it| world.targets(it)));
        let moved = |world: &World| histories(world).iter().filter(|it| it.len() > 1).count();
        wait(world, ms(15_000), "half of its targets have left", |world| moved(world) >= 3)?;
        assert!(histories(world).iter().all(|it| it.len() == 1 || it[0] == TARGET));
        assert_stall(world, STALL_MAX);

        // The survivors' logs are then equally long.
        world.keep_up(None);
        world.set_load(Load { pause: None, ..Load::STEADY });
        world.run_for(ms(1000))?;
        let heir =
            histories(world).iter().find_map(|it| it.get(1).copied()).expect("one has moved");
        world.inflict(Fault::Kill(heir), FOREVER);
        world.run_for(ms(1000))?;
        world.set_load(Load::STEADY);
        world.run_for(ms(500))?;
        let handed_over = histories(world).into_iter().filter(|it| it.starts_with(&[TARGET, heir]));
        assert!(handed_over.into_iter().all(|it| it[2..] == [3 - heir]), "{:?}", histories(world));
        Ok(())
    });
}

#[test]
fn a_glitch_and_a_delay_that_goes_round_move_no_busy_target() {
    tell_in(&evenly_served(), |world| {
        balance_by_headroom(world);
        world.run_for(ms(6000))?;
        let everyone = world.everyone();
        world.partition(&everyone, &everyone, ms(3000));
        world.run_for(ms(4000))?;
        for from in 0..3 {
            for &to in everyone.iter().filter(|&&it| it != from) {
                world.inflict(Fault::Lag { from, to, by: ms(4) }, ms(4000));
            }
            world.run_for(ms(4000))?;
        }
        assert!(changes(world).iter().all(|&it| it == 0), "{:?}", changes(world));
        Ok(())
    });
}

#[test]
fn three_shards_that_have_every_busy_volume_give_replicas_to_idle_ones_in_their_racks() {
    let vms = vec![vec![[0, 1, 2], [1, 2, 0], [2, 0, 1]]; 2];
    tell_in(&Shape { nodes: 9, vms, ..three_racks() }, |world| {
        world.keep_up(Some(Upkeep { request_weight: 1000, ..UPKEEP }));
        let racks_relieved = |world: &World| {
            (0..3).all(|rack| [rack + 3, rack + 6].into_iter().any(|pid| is_used(world, pid)))
        };
        wait(world, ms(60_000), "each rack uses another node", racks_relieved)?;
        assert!(world.causes_of_moves().iter().all(|&cause| cause == Cause::Hot));
        assert!(world.are_volumes_spread());
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}
