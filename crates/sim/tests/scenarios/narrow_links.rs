//! One node's link is too small for its share, and the rest of the cluster is sound.

use baton_sim::{Ailments, Fault, Verb};
use baton_store::Config;

use super::*;

const LINK_BYTES_PER_S: u64 = 10_000_000;
const WRITE_SECTORS: u64 = 32;
const STEP: Duration = ms(10);
const NARROW: Pid = 0;
const LOST: Pid = 1;

/// Ten volumes that will need the narrow node for their majority, and fifty that won't.
fn cluster() -> Verdict<World> {
    let third = |vm| if vm < 10 { LOST } else { 5 - (2 + vm % 2) };
    let vms = (0..60).map(|vm| vec![[2 + vm % 2, NARROW, third(vm)]]).collect();
    let shape = Shape { hosts: 4, vms, ..shape() };
    let mut world = World::with_store(Dice::new(1), &shape, &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    world.run_for(ms(1500))?;
    world.inflict(Fault::Bottleneck { to: NARROW, bytes_per_s: LINK_BYTES_PER_S }, FOREVER);
    Ok(world)
}

/// Offers each volume 33 writes a second, which in all is over three times the link. Returns the
/// percentage of them that the worst served volume got done.
fn write(world: &mut World, span: Duration) -> Verdict<usize> {
    let (volumes, mut dice) = (world.volumes(), Dice::new(world.answered()));
    let steps = span.div_duration_f32(STEP) as usize;
    world.take_latencies();
    for step in 0..steps {
        for &volume in volumes.iter().skip(step % 3).step_by(3) {
            let first = dice.below(64) * WRITE_SECTORS;
            world.offer(Verb::Write, volume, first..first + WRITE_SECTORS);
        }
        world.run_for(STEP)?;
    }
    let answered = world.take_latencies();
    let done = |volume| answered.iter().filter(|(its, _)| its == volume).count();
    Ok(300 * volumes.iter().map(done).min().expect("there are volumes") / steps)
}

#[track_caller]
fn assert_all_are_served(world: &mut World, stall_max: Duration) -> Verdict {
    let percent = write(world, ms(6000))?;
    assert!(percent >= 95, "a volume got only {percent}% of its writes done");
    assert_stall(world, stall_max);
    Ok(())
}

#[test]
fn a_third_replica_on_a_small_link_is_left_behind_and_catches_up_once_it_can() -> Verdict {
    let mut world = cluster()?;
    write(&mut world, ms(4000))?;
    assert_stall(&mut world, ms(1000));
    assert_all_are_served(&mut world, ms(100))?;
    assert!(degraded(&world) > 0, "nobody is told");

    world.heal()?;
    write(&mut world, ms(8000))?;
    assert!(is_current(&world));
    assert!(changes(&world).iter().all(|&changes| changes == 0));
    world.finish().map(drop)
}

#[test]
fn volumes_that_need_a_small_link_go_before_those_that_can_do_without() -> Verdict {
    let mut world = cluster()?;
    write(&mut world, ms(4000))?;
    world.inflict(Fault::PowerOff(LOST), FOREVER);
    write(&mut world, ms(4000))?;
    assert_stall(&mut world, STALL_MAX);
    assert_all_are_served(&mut world, ms(1000))?;
    assert!(changes(&world).iter().all(|&changes| changes == 0));
    world.finish().map(drop)
}

/// The acknowledgements stand behind others' data, so that sending less makes them no quicker.
#[test]
fn each_volume_of_large_writes_gets_one_done_in_every_round_trip() -> Verdict {
    let shape = Shape { vms: vec![vec![[NARROW, LOST, 2]]; 4], ..shape() };
    let mut world = World::with_store(Dice::new(1), &shape, &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    world.inflict(Fault::Kill(LOST), FOREVER);
    world.inflict(Fault::Lag { from: 2, to: NARROW, by: ms(220) }, FOREVER);
    for step in 0..800 {
        if step == 300 {
            world.take_latencies();
        }
        world.volumes().into_iter().for_each(|volume| world.offer(Verb::Write, volume, 0..512));
        world.run_for(STEP)?;
    }
    let answered = world.take_latencies();
    for volume in world.volumes() {
        let done = answered.iter().filter(|(its, _)| *its == volume).count();
        assert!(done >= 20, "{volume} got {done} writes done in 5 s");
    }
    Ok(())
}

/// A full link queues heartbeats, and now and then drops so many that TCP stops for a while.
fn stutter(world: &mut World) -> Verdict {
    for _ in 0..5 {
        world.run_for(ms(2000))?;
        world.cut(&[1, 2], &[TARGET], ms(400));
    }
    world.run_for(ms(2000))
}

#[test]
fn a_target_on_a_full_link_is_replaced_once_and_its_death_then_stalls_nothing() {
    tell(|world| {
        for from in [1, 2] {
            world.inflict(Fault::Lag { from, to: TARGET, by: ms(200) }, FOREVER);
        }
        stutter(world)?;
        assert_eq!(changes(world), [1, 1, 0]);
        world.inflict(Fault::PowerOff(TARGET), FOREVER);
        world.run_for(ms(2500))?;
        assert_eq!(changes(world), [1, 1, 0]);
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn where_all_links_are_full_a_target_is_given_longer_and_is_still_replaced_in_time_if_it_dies() {
    tell(|world| {
        // The link between the followers recovers as the target dies.
        for (from, to, span) in [(1, TARGET, FOREVER), (2, TARGET, FOREVER), (1, 2, ms(12_000))] {
            world.inflict(Fault::Lag { from, to, by: ms(200) }, span);
        }
        stutter(world)?;
        assert_eq!(changes(world), [0, 0, 0]);
        world.take_longest_stall();
        world.inflict(Fault::PowerOff(TARGET), FOREVER);
        world.run_for(ms(2500))?;
        assert_eq!(changes(world), [1, 1, 0]);
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn a_target_that_could_do_without_its_full_link_leaves_it_once_to_those_that_cannot() {
    tell_in(
        &Shape { vms: vec![vec![[TARGET, 1, 2], [TARGET, 1, SPARE], [1, 2, SPARE]]], ..shape() },
        |world| {
            world.inflict(Fault::Kill(SPARE), FOREVER);
            for _ in 0..3 {
                for from in [1, 2] {
                    world.inflict(Fault::Lag { from, to: TARGET, by: ms(100) }, ms(4000));
                }
                world.run_for(ms(10_000))?;
                assert_eq!(changes(world), [1, 0, 0]);
            }
            let successor = world.targets(LEAD)[1];
            for from in world.node_pids().filter(|&from| from != successor) {
                world.inflict(Fault::Lag { from, to: successor, by: ms(100) }, ms(4000));
            }
            world.run_for(ms(7000))?;
            assert_eq!(changes(world), [2, 0, 0], "one change for each fault");
            Ok(())
        },
    );
}

/// T1503. Only what it sends is held up, and neither TCP's round trip nor any peer's writes show that.
#[test]
fn targets_leave_a_node_whose_outgoing_link_is_narrow() -> Verdict {
    let shape = Shape { nodes: 3, vms: vec![vec![[NARROW, 1, 2]]; 4], ..shape() };
    let mut world = World::with_store(Dice::new(1), &shape, &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    for step in 0..100 {
        if step == 20 {
            world.inflict(Fault::Uplink { from: NARROW, bytes_per_s: 4_000_000 }, FOREVER);
        }
        world.volumes().into_iter().for_each(|volume| world.offer(Verb::Write, volume, 0..512));
        world.run_for(ms(100))?;
    }
    assert_eq!(changes(&world), [1; 4]);
    assert_stall(&mut world, ms(3000));
    Ok(())
}

/// So little is written that the target can keep all of it in memory for the follower.
#[test]
fn a_follower_that_is_seconds_behind_is_reported_until_it_has_caught_up() {
    tell(|world| {
        world.inflict(Fault::Disk(2, Ailments { delay: ms(4000), ..Ailments::default() }), FOREVER);
        world.run_for(ms(5000))?;
        for _ in 0..20 {
            assert_eq!(degraded(world), 3);
            world.run_for(ms(500))?;
        }
        world.heal()?;
        wait(world, ms(7000), "it is current again", is_current)
    });
}

fn put_far_away(world: &mut World, far: Pid) {
    for near in world.node_pids().filter(|&node| node != far) {
        for (from, to) in [(near, far), (far, near)] {
            world.inflict(Fault::Lag { from, to, by: ms(30) }, FOREVER);
        }
    }
}

#[test]
fn a_replica_that_is_only_far_away_is_not_left_behind() -> Verdict {
    for seed in 0..SEEDS {
        let mut world = World::new(Dice::new(seed), &shape(), Trace::default())?;
        put_far_away(&mut world, 2);
        world.wait_until_attached()?;
        world.set_load(Load::STEADY);
        world.run_for(ms(2000))?;
        for _ in 0..10 {
            world.run_for(ms(1000))?;
            assert_eq!(degraded(&world), 0, "under seed {seed}");
        }
        world.finish()?;
    }
    Ok(())
}

#[test]
fn a_route_that_has_become_longer_ceases_to_pass_for_a_queue() {
    tell(|world| {
        rest(world)?;
        put_far_away(world, 2);
        world.run_for(ms(150_000))?;
        world.set_load(Load::STEADY);
        world.run_for(ms(6000))?;
        assert_eq!(degraded(world), 0);
        Ok(())
    });
}
