//! Every node's link is offered several times what it carries, and then a volume needs a new target or owner.

use baton_proto::Epoch;
use baton_sim::{Fault, Sockets, Verb};
use baton_store::Config;

use super::saturation::MB;
use super::*;

const NODES: usize = 3;
const WRITE_SECTORS: u64 = 128;
const STEP: Duration = ms(10);

/// Keeps four writes of each volume unanswered, until `is_done`. Returns how long that took.
fn write_until(world: &mut World, is_done: impl Fn(&World) -> bool) -> Verdict<Duration> {
    let began = world.now();
    while !is_done(world) {
        assert!(world.now() - began < ms(30_000), "it never ends");
        for (volume, _) in world.take_latencies() {
            write(world, volume, world.answered() % 16);
        }
        world.run_for(STEP)?;
    }
    Ok(world.now() - began)
}

fn write(world: &mut World, volume: VolumeId, place: u64) {
    world.request(Verb::Write, volume, place * WRITE_SECTORS..(place + 1) * WRITE_SECTORS);
}

/// The lead volume is idle, and the others keep the links full.
fn full_cluster() -> Verdict<World> {
    let vms = (0..90).map(|vm| vec![[0, 1, 2].map(|node| (vm + node) % NODES)]).collect();
    let shape = Shape { nodes: NODES, hosts: 4, vms, size_blocks: VOLUME_BLOCKS / 2, ..shape() };
    let mut world = World::with_store(Dice::new(1), &shape, &Config::default(), Trace::default())?;
    world.use_sockets(Sockets::WithLanes);
    world.wait_until_attached()?;
    world.run_for(ms(1500))?;
    for to in world.node_pids() {
        world.inflict(Fault::Bottleneck { to, bytes_per_s: 5 * MB }, FOREVER);
    }
    world.take_latencies();
    for volume in world.volumes().into_iter().filter(|&it| it != LEAD) {
        (0..4).for_each(|place| write(&mut world, volume, place));
    }
    let end = world.now() + ms(8000);
    write_until(&mut world, |it| it.now() >= end)?;
    Ok(world)
}

fn applied_epoch(world: &World, volume: VolumeId) -> Epoch {
    world.state(volume).expect("it exists").applied.epoch
}

/// The links take over 8 s for all that is queued. Only what a survivor lacks of the old epoch should count.
#[test]
fn new_targets_are_elected_and_ready_ahead_of_the_data() -> Verdict {
    let mut world = full_cluster()?;
    let is_orphan = |volume: &VolumeId| world.targets(*volume).last() == Some(&TARGET);
    let orphans = world.volumes().into_iter().filter(is_orphan);
    let orphans = Vec::from_iter(orphans.map(|it| (it, applied_epoch(&world, it))));
    let calm = world.take_longest_stall();
    world.inflict(Fault::Kill(TARGET), FOREVER);
    let is_ready = |world: &World, &(volume, epoch)| applied_epoch(world, volume) > epoch;
    let ready = write_until(&mut world, |w| orphans.iter().all(|it| is_ready(w, it)))?;
    let end = world.now() + ms(12_000);
    write_until(&mut world, |it| it.now() >= end)?;
    let stall = world.take_longest_stall();
    println!("ready after {ready:?}; waits of {calm:?}, then {stall:?}");
    assert!(ready < ms(5000), "the last was ready after {ready:?}");
    drain(&mut world, FOREVER)?;
    world.finish().map(drop)
}

#[test]
fn no_write_outlasts_the_promise_when_a_target_dies_on_full_links() -> Verdict {
    baton_known_bug::known_bug!("T984" fails with "a request waited for");
    let mut world = full_cluster()?;
    assert!(world.take_longest_stall() < ms(10_000), "the links alone need too long");
    world.inflict(Fault::Kill(TARGET), FOREVER);
    let end = world.now() + ms(17_000);
    write_until(&mut world, |it| it.now() >= end)?;
    assert_stall(&mut world, ms(10_000));
    Ok(())
}

#[test]
fn a_record_is_committed_ahead_of_other_volumes_data() -> Verdict {
    let mut world = full_cluster()?;
    let size = |world: &World| world.state(LEAD).expect("it exists").size_blocks;
    let before = size(&world);
    world.grow(LEAD, 256);
    let took = write_until(&mut world, |it| size(it) > before)?;
    println!("it took {took:?}");
    assert!(took < ms(500), "it took {took:?}");
    drain(&mut world, FOREVER)?;
    world.finish().map(drop)
}
