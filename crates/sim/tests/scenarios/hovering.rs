//! Nodes that are all but full, and have room by turns.

use baton_core::store::prelude::*;
use baton_proto::peer::Space;
use baton_proto::planted::Bug;
use baton_sim::check::Promise;
use baton_sim::{Ailments, Fault, Verb};

use super::*;

pub fn fill_up(world: &mut World, node: Pid, span: Duration) {
    let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
    world.inflict(Fault::Disk(node, full), span);
}

pub fn one_volume() -> Shape {
    Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }
}

/// A write to a place that has had none, and so needs room.
pub fn grow(world: &mut World, round: u64) {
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

/// Three equal nodes are filled by writes, and trims free a little now and then. Nothing else happens.
fn hover(seed: u64) -> Verdict {
    let vms = vec![vec![[0, 1, 2], [1, 2, 0], [2, 0, 1]], vec![[0, 2, 1], [1, 0, 2], [2, 1, 0]]];
    let (shape, mut dice) = (Shape { nodes: 3, racks: 3, vms, ..shape() }, Dice::new(seed));
    let store = baton_store::Config::tiny();
    let mut world = World::with_store(dice.fork(), &shape, &store, Trace::default())?;
    world.wait_until_attached()?;
    world.leave_for_copies(&[0, 1, 2].map(|node| (node, 1 << 20)))?;
    let is_ample = |world: &World, node| {
        world.store(node).is_some_and(|it| it.health(world.now()).space == Space::Ample)
    };
    let (mut crossings, mut were_ample) = ([0; 3], [true; 3]);
    for _ in 0..3000 {
        let verb = if dice.percent(25) { Verb::Trim } else { Verb::Write };
        let first = dice.below(VOLUME_BLOCKS / 16) * 128;
        world.offer(verb, dice.pick(&world.volumes()), first..first + 128);
        world.run_for(ms(20))?;
        for node in 0..3 {
            let was = std::mem::replace(&mut were_ample[node], is_ample(&world, node));
            crossings[node] += u32::from(was != were_ample[node]);
        }
    }
    println!("seed {seed}: {crossings:?} crossings, {:?} changes", changes(&world));
    assert!(crossings.iter().all(|&it| it >= 10), "the nodes did not hover");
    world.finish().map(drop)
}

#[test]
fn targets_rest_on_nodes_that_hover_at_full_under_writes_and_trims() -> Verdict {
    (0..2).try_for_each(hover)
}

/// T981.
#[test]
fn targets_that_chase_room_are_caught() {
    Bug::plant_in_thread(Some(Bug::RoomIsChased));
    assert_eq!((0..2).try_for_each(hover).map_err(|it| it.promise), Err(Promise::NoFlapping));
}
