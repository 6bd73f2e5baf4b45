//! Nodes that are all but full, and have room by turns.

use baton_sim::{Ailments, Fault, Verb};

use super::*;

fn fill_up(world: &mut World, node: Pid, span: Duration) {
    let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
    world.inflict(Fault::Disk(node, full), span);
}

fn one_volume() -> Shape {
    Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }
}

/// A write to a place that has had none, and so needs room.
fn grow(world: &mut World, round: u64) {
    world.request(Verb::Write, LEAD, 512 + 128 * round..520 + 128 * round);
}

/// Each node in turn is full for over a second, beside two that have room.
fn fill_by_turns(world: &mut World, meanwhile: impl Fn(&mut World, u64)) -> Verdict {
    for round in 0..36 {
        fill_up(world, round as Pid % 3, ms(1200));
        world.run_for(ms(900))?;
        meanwhile(world, round);
        world.run_for(ms(600))?;
    }
    Ok(())
}

#[test]
fn a_target_does_not_follow_room_that_comes_and_goes() {
    tell_in(&one_volume(), |world| {
        fill_by_turns(world, grow)?;
        assert!(world.targets(LEAD).len() <= 3, "the targets were {:?}", world.targets(LEAD));
        assert_eq!(world.refused_for_space(), 0);
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn a_target_that_is_only_read_goes_back_to_no_node_that_was_lately_full() {
    tell_in(&one_volume(), |world| {
        world.set_load(Load { read_percent: 100, ..Load::STEADY });
        for node in [0, 1, 2, 0, 1, 2] {
            fill_up(world, node, ms(2000));
            world.run_for(ms(9000))?;
        }
        assert!(world.targets(LEAD).len() <= 3, "the targets were {:?}", world.targets(LEAD));
        Ok(())
    });
}

#[test]
fn a_full_target_refuses_no_write_while_it_waits_for_its_followers_room_to_last() {
    tell_with_and_without_parking(&one_volume(), |world, _| {
        rest(world)?;
        [1, 2].into_iter().for_each(|node| fill_up(world, node, ms(2000)));
        fill_up(world, TARGET, FOREVER);
        world.run_for(ms(3000))?;
        grow(world, 0);
        world.run_for(ms(1))?;
        drain(world, ms(6000))?;
        assert_eq!((world.refused_for_space(), changes(world)), (0, vec![1]));
        Ok(())
    });
}

/// W1170.
#[test]
fn a_target_that_stays_full_hands_over_though_its_followers_room_never_lasts() {
    for hovering in [&[1][..], &[1, 2]] {
        tell_in(&one_volume(), |world| {
            rest(world)?;
            hovering.iter().for_each(|&node| fill_up(world, node, ms(1200)));
            fill_up(world, TARGET, FOREVER);
            for round in 0..3 {
                world.run_for(ms(1800))?;
                grow(world, round);
                world.run_for(ms(1200))?;
                hovering.iter().for_each(|&node| fill_up(world, node, ms(1200)));
            }
            assert_ne!(world.targets(LEAD).last(), Some(&TARGET));
            assert_stall(world, ms(6000));
            Ok(())
        });
    }
}
