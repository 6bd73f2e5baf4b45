//! Where targets go: not back, not to a drained node, and not all to one.

use baton_proto::Version;
use baton_sim::{Ailments, Fault, Kind, Verb, shard_of};

use super::hovering::{fill_up, grow, one_volume};
use super::*;

const VOLUMES: usize = 12;

/// All of them begin on [`TARGET`]. They are of one VM, which keeps the load light.
fn many_volumes() -> Shape {
    Shape { vms: vec![vec![[0, 1, 2]; VOLUMES]], ..shape() }
}

fn target_of(world: &World, volume: VolumeId) -> Pid {
    *world.targets(volume).last().expect("it has served")
}

/// How many targets each of the first three nodes has, once every volume has served again.
fn spread(world: &mut World) -> Verdict<[usize; 3]> {
    world.volumes().into_iter().for_each(|it| world.request(Verb::Read, it, 0..8));
    world.run_for(ms(1))?;
    drain(world, ms(3000))?;
    let targets = Vec::from_iter(world.volumes().into_iter().map(|it| target_of(world, it)));
    Ok([0, 1, 2].map(|node| targets.iter().filter(|&&it| it == node).count()))
}

/// Asks in rounds, as a controller does.
fn ask_to_leave(world: &mut World, node: Pid) -> Verdict {
    for _ in 0..4 {
        for volume in world.volumes() {
            if target_of(world, volume) == node {
                world.ask(volume, Op::Transfer { to: None });
            }
        }
        world.run_for(ms(250))?;
        spread(world)?;
    }
    Ok(())
}

/// T982.
#[test]
fn a_full_node_hands_no_target_to_a_drained_one() {
    tell_in(&many_volumes(), |world| {
        world.mark_drained(&[1]);
        let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
        world.inflict(Fault::Disk(TARGET, full), FOREVER);
        world.run_for(ms(2000))?;
        spread(world)?;
        assert_eq!(spread(world)?, [0, 0, VOLUMES]);
        assert_eq!(changes(world), [1; VOLUMES]);
        Ok(())
    });
}

/// T983. Only the longest log can win, so the volumes are at rest.
#[test]
fn a_failover_goes_back_to_no_node_that_the_target_has_left() {
    for version in [Version::OLDEST_SERVED, Version::NEWEST] {
        for restarts in [false, true] {
            tell_at(version, &many_volumes(), |world| {
                rest(world)?;
                match restarts {
                    true => world.inflict(Fault::Kill(TARGET), ms(500)),
                    false => ask_to_leave(world, TARGET)?,
                }
                world.run_for(ms(4000))?;
                assert!(matches!(spread(world)?, [0, (3..), (3..)]), "{:?}", spread(world));
                world.take_longest_stall();
                world.inflict(Fault::Kill(1), FOREVER);
                assert_eq!(spread(world)?, [0, 0, VOLUMES]);
                assert_stall(world, ms(100));
                Ok(())
            });
        }
    }
}

#[test]
fn a_failover_avoids_a_drained_node_but_never_waits_for_another() {
    for other_is_behind in [false, true] {
        tell_in(&many_volumes(), |world| {
            rest(world)?;
            world.mark_drained(&[1]);
            if other_is_behind {
                world.filter_messages(|from, to, message| {
                    (from, to) != (TARGET, 2) || Kind::of(message) != Kind::Append
                });
                for volume in world.volumes() {
                    world.request(Verb::Write, volume, 0..8);
                }
                world.run_for(ms(100))?;
            }
            world.take_longest_stall();
            world.inflict(Fault::Kill(TARGET), FOREVER);
            let expected = if other_is_behind { [0, VOLUMES, 0] } else { [0, 0, VOLUMES] };
            assert_eq!(spread(world)?, expected);
            assert_stall(world, ms(150));
            world.filter_messages(|_, _, _| true);
            Ok(())
        });
    }
}

/// T1642.
#[test]
fn a_restarted_target_wins_against_a_drained_node() {
    tell_in(&many_volumes(), |world| {
        rest(world)?;
        world.mark_drained(&[1]);
        world.inflict(Fault::Kill(2), FOREVER);
        world.run_for(ms(500))?;
        world.inflict(Fault::Kill(TARGET), ms(500));
        world.run_for(ms(3000))?;
        assert_eq!(spread(world)?, [VOLUMES, 0, 0]);
        Ok(())
    });
}

#[test]
fn drains_in_turn_return_no_target_while_a_third_node_can_have_it() {
    tell_in(&many_volumes(), |world| {
        for node in [0, 1] {
            world.mark_drained(&[node]);
            ask_to_leave(world, node)?;
            assert_eq!(spread(world)?[node], 0);
        }
        assert_eq!(spread(world)?, [0, 0, VOLUMES]);
        world.mark_drained(&[2]);
        ask_to_leave(world, 2)?;
        assert_eq!(spread(world)?, [VOLUMES / 2, VOLUMES / 2, 0]);
        Ok(())
    });
}

#[test]
fn a_target_refuses_to_go_back_or_to_a_drained_node_for_balance() {
    tell_in(&one_volume(), |world| {
        world.mark_drained(&[2]);
        for node in [2, 1, TARGET, 2] {
            world.ask(LEAD, Op::Transfer { to: Some(shard_of(node)) });
            world.run_for(ms(1000))?;
        }
        assert_eq!(world.targets(LEAD), [TARGET, 1]);
        Ok(())
    });
}

#[test]
fn a_sick_nodes_targets_spread() {
    tell_in(&many_volumes(), |world| {
        let slow = Ailments { delay: ms(50), ..Ailments::default() };
        world.inflict(Fault::Disk(TARGET, slow), FOREVER);
        world.run_for(ms(4000))?;
        let spread = spread(world)?;
        assert!(matches!(spread, [0, (3..), (3..)]), "{spread:?}");
        Ok(())
    });
}

/// Each node in turn is full for so long that the other two must serve, and one of those is drained.
#[test]
fn no_hold_down_costs_a_write_beside_two_nodes_whose_room_has_lasted() {
    tell_in(&one_volume(), |world| {
        rest(world)?;
        world.mark_drained(&[2]);
        for round in 0..7 {
            let full = target_of(world, LEAD);
            fill_up(world, full, ms(7000));
            world.run_for(ms(500))?;
            grow(world, round);
            world.run_for(ms(16_500))?;
            assert_ne!(target_of(world, LEAD), full);
        }
        assert_eq!(world.refused_for_space(), 0);
        assert_stall(world, ms(6000));
        Ok(())
    });
}
