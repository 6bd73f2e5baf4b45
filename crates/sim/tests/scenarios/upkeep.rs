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
