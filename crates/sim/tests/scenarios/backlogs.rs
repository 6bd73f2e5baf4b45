//! Elections and transfers on drives that are the limit of the load, where a vote waits behind many flushes.

use baton_proto::planted::Bug;
use baton_sim::check::Promise;
use baton_sim::{Fault, Verb};
use baton_store::Config;

use super::saturation::{MB, limit_disks};
use super::*;

const VOLUMES: usize = 72;
const WRITE_SECTORS: u64 = 128;
const P4_STALL_MAX: Duration = ms(10_000);

/// Follows each answer with another write, for this long.
fn write_on(world: &mut World, span: Duration) -> Verdict {
    let end = world.now() + span;
    while world.now() < end {
        for (volume, _) in world.take_latencies() {
            write(world, volume, world.answered() % 16);
        }
        world.run_for(ms(10))?;
    }
    Ok(())
}

fn write(world: &mut World, volume: VolumeId, place: u64) {
    world.request(Verb::Write, volume, place * WRITE_SECTORS..(place + 1) * WRITE_SECTORS);
}

fn epochs(world: &World) -> Vec<u64> {
    let epoch = |volume| world.state(volume).expect("it exists").applied.epoch.0;
    world.volumes().into_iter().map(epoch).collect()
}

/// Returns the longest stall that the `fault` has caused.
fn amid_a_backlog(bytes_per_s: u64, fault: impl Fn(&mut World)) -> Verdict<Duration> {
    let vms = (0..VOLUMES).map(|vm| vec![[0, 1, 2].map(|node| (vm + node) % 3)]).collect();
    let shape = Shape { nodes: 3, hosts: 4, vms, ..shape() };
    // With small commits, little data makes a queue of many.
    let store = Config { commit_bytes_max: 1 << 18, ..Config::default() };
    let mut world = World::with_store(Dice::new(1), &shape, &store, Trace::default())?;
    world.wait_until_attached()?;
    world.run_for(ms(1500))?;
    limit_disks(&mut world, bytes_per_s);
    world.take_latencies();
    for volume in world.volumes() {
        (0..2).for_each(|place| write(&mut world, volume, place));
    }
    write_on(&mut world, ms(6000))?;
    let (before, calm) = (epochs(&world), world.take_longest_stall());
    fault(&mut world);
    write_on(&mut world, ms(20_000))?;
    drain(&mut world, FOREVER)?;
    let stall = world.take_longest_stall();
    let most = epochs(&world).iter().zip(before).map(|(after, before)| after - before).max();
    println!("the longest wait rose from {calm:?} to {stall:?}, in up to {most:?} epochs");
    assert!(most.is_some_and(|it| (1..=3).contains(&it)), "a volume took {most:?} epochs");
    world.finish().map(|_| stall)
}

fn kill(world: &mut World) {
    world.inflict(Fault::Kill(TARGET), FOREVER);
}

fn hand_over(world: &mut World) {
    for volume in world.volumes() {
        if world.targets(volume).last() == Some(&TARGET) {
            world.ask(volume, Op::Transfer { to: None });
        }
    }
}

#[test]
fn a_target_that_dies_amid_a_backlog_is_replaced_in_time() -> Verdict {
    assert!(amid_a_backlog(6 * MB, kill)? < P4_STALL_MAX);
    Ok(())
}

#[test]
fn a_target_hands_over_amid_a_backlog_in_time() -> Verdict {
    assert!(amid_a_backlog(6 * MB, hand_over)? < P4_STALL_MAX);
    Ok(())
}

#[test]
fn a_failover_amid_a_far_deeper_backlog_costs_no_more_epochs() -> Verdict {
    amid_a_backlog(3 * MB / 2, kill).map(drop)
}

/// T980.
#[test]
fn elections_that_do_not_wait_for_queued_votes_are_caught() {
    Bug::plant_in_thread(Some(Bug::ImpatientElections));
    let verdict = amid_a_backlog(3 * MB / 2, kill);
    assert_eq!(verdict.map_err(|it| it.promise), Err(Promise::NoFlapping));
}

#[test]
fn nor_does_a_transfer() -> Verdict {
    amid_a_backlog(3 * MB / 2, hand_over).map(drop)
}
