//! What the scheduler promises when there is no overload: distance costs one round trip, a bad
//! follower costs nothing, and repair takes what is left.

use baton_core::store::prelude::*;
use baton_sim::{Ailments, Fault, Verb};
use baton_store::Config;

use super::saturation::{MB, limit_disks};
use super::*;

const ROUND_TRIP: Duration = ms(20);
const MIB_SECTORS: u64 = 2048;

fn cluster(nodes: usize, placements: &[[Pid; 3]], mib: u64) -> Verdict<World> {
    seeded_cluster(1, nodes, placements, mib)
}

fn seeded_cluster(seed: u64, nodes: usize, placements: &[[Pid; 3]], mib: u64) -> Verdict<World> {
    let vms = placements.iter().map(|&shards| vec![shards]).collect();
    let shape = Shape { nodes, vms, size_blocks: mib * 256, ..shape() };
    let mut world =
        World::with_store(Dice::new(seed), &shape, &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    world.run_for(ms(500))?;
    Ok(world)
}

/// Keeps `depth` writes of `kib` in flight on the lead. Returns what they took, shortest first.
fn write(world: &mut World, depth: usize, kib: u64, span: Duration) -> Verdict<Vec<Duration>> {
    let (end, mut waits, mut sent) = (world.now() + span, Vec::new(), 0);
    world.take_latencies();
    while world.now() < end || waits.len() < sent {
        while world.now() < end && sent - waits.len() < depth {
            let first = sent as u64 * 2 * kib % (2 * MIB_SECTORS);
            world.request(Verb::Write, LEAD, first..first + 2 * kib);
            sent += 1;
        }
        world.run_for(us(250))?;
        waits.extend(world.take_latencies().into_iter().map(|(_, took)| took));
    }
    waits.sort_unstable();
    Ok(waits)
}

fn put_apart(world: &mut World, round_trip: Duration) {
    for (from, to) in [(0, 1), (0, 2), (1, 2)].into_iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
        world.inflict(Fault::Lag { from, to, by: round_trip / 2 }, FOREVER);
    }
}

/// The nodes move apart while the volume is in use, so the credit has been measured on shorter paths.
#[test]
fn a_small_write_takes_one_round_trip_among_distant_nodes_at_any_depth() -> Verdict {
    for depth in [1, 8, 32, 128] {
        let mut world = cluster(3, &[[0, 1, 2]], 2)?;
        write(&mut world, 1, 4, ms(100))?;
        put_apart(&mut world, ROUND_TRIP);
        let waits = write(&mut world, depth, 4, ms(1500))?;
        let (median, longest) = (waits[waits.len() / 2], waits[waits.len() - 1]);
        println!("depth {depth}: {median:?}, and at most {longest:?}");
        assert!(median < ROUND_TRIP * 5 / 4 && longest < 2 * ROUND_TRIP);
        assert_eq!((changes(&world), degraded(&world)), (vec![0], 0));
    }
    Ok(())
}

#[test]
fn large_writes_fill_a_route_that_has_become_longer() -> Verdict {
    for round_trip in [ROUND_TRIP, 10 * ROUND_TRIP, 19 * ROUND_TRIP] {
        let mut world = cluster(3, &[[0, 1, 2]], 2)?;
        write(&mut world, 1, 4, ms(100))?;
        put_apart(&mut world, round_trip);
        write(&mut world, 8, 256, ms(3000) + 15 * round_trip)?;
        let waits = write(&mut world, 8, 256, 20 * round_trip)?;
        let median = waits[waits.len() / 2];
        println!("{median:?} with round trips of {round_trip:?}");
        assert!(median < round_trip * 3 / 2);
    }
    Ok(())
}

const LOSS: Fault = Fault::Loss { from: 0, to: 2, percent: 10 };
/// A depth, and a length in KiB.
const SMALL_WRITES: (usize, u64) = (16, 4);
const LARGE_WRITES: (usize, u64) = (8, 256);

/// How many writes are done in 3 s, and what the longest takes. The writer takes all that the other two
/// can carry, which is far more than the third can.
fn beside(fault: Fault, (depth, kib): (usize, u64), seed: u64) -> (usize, Duration) {
    let run = || {
        let mut world = seeded_cluster(seed, 3, &[[0, 1, 2]], 2)?;
        limit_disks(&mut world, 40 * MB);
        write(&mut world, depth, kib, ms(100))?;
        world.inflict(fault, FOREVER);
        write(&mut world, depth, kib, ms(3000))
    };
    let waits = run().unwrap_or_else(|broken| panic!("seed {seed}: {broken:?}"));
    let (done, longest) = (waits.len(), waits[waits.len() - 1]);
    println!("{fault:?}, seed {seed}: {done} writes of {kib} KiB, in {longest:?} at most");
    (done, longest)
}

#[track_caller]
fn assert_as_good((done, longest): (usize, Duration), (usual, usual_longest): (usize, Duration)) {
    let is_as_good = done >= usual * 95 / 100 && longest <= 3 * usual_longest;
    assert!(is_as_good, "it is worse than a dead one");
}

#[test]
fn a_bad_follower_does_not_slow_a_volume_whose_other_replicas_are_well() {
    let slow_drive = Ailments { delay: ms(30), bytes_per_s: Some(2 * MB), ..Ailments::default() };
    let faults = [
        Fault::Lag { from: 0, to: 2, by: ms(200) },
        Fault::Bottleneck { to: 2, bytes_per_s: 10 * MB / 8 },
        Fault::Disk(2, slow_drive),
    ];
    for (writes, more) in [(SMALL_WRITES, None), (LARGE_WRITES, Some(LOSS))] {
        let usual = beside(Fault::Kill(2), writes, 1);
        faults.into_iter().chain(more).for_each(|it| assert_as_good(beside(it, writes, 1), usual));
    }
}

/// T215.
#[test]
fn a_follower_that_loses_packets_slows_small_writes_in_no_run() {
    for seed in 1..=30 {
        let [lossy, dead] = [LOSS, Fault::Kill(2)].map(|it| beside(it, SMALL_WRITES, seed));
        assert_as_good(lossy, dead);
    }
}

fn fill(world: &mut World, mib: u64) -> Verdict {
    for volume in world.volumes() {
        (0..mib).for_each(|at| {
            world.request(Verb::Write, volume, at * MIB_SECTORS..(at + 1) * MIB_SECTORS)
        });
    }
    drain(world, ms(10_000))
}

#[test]
fn a_rebuild_takes_most_of_a_drive_that_has_only_a_trickle_of_writes() -> Verdict {
    let (mib, bytes_per_s) = (96, 200 * MB);
    let mut world = cluster(4, &[[0, 1, 2]], mib)?;
    fill(&mut world, mib)?;
    limit_disks(&mut world, bytes_per_s);
    world.place(LEAD, [0, 1, SPARE]);
    let repaired = |w: &World| w.shard(SPARE).map_or(0, |it| it.stats().repaired_blocks) * 4096;
    wait(&mut world, ms(2000), "it begins", |world| repaired(world) > 0)?;
    let (began, before) = (world.now(), repaired(&world));
    while repaired(&world) < (mib - 2) << 20 {
        assert!(write(&mut world, 1, 4, us(1))?[0] < ms(20));
        world.run_for(ms(10))?;
    }
    let pace = (repaired(&world) - before) as f64 / (world.now() - began).as_secs_f64();
    println!("it went at {:.0} MB/s", pace / MB as f64);
    assert!(pace > 0.7 * bytes_per_s as f64);
    Ok(())
}

/// Node 2 returns to eight volumes that have changed. The last four have lost node 3 meanwhile.
#[test]
fn volumes_with_the_fewest_copies_are_repaired_first() -> Verdict {
    let mut world = cluster(4, &[[[0, 1, 2]; 4], [[0, SPARE, 2]; 4]].concat(), 12)?;
    world.inflict(Fault::Kill(2), ms(3000));
    fill(&mut world, 12)?;
    world.run_for(ms(1500))?;
    world.inflict(Fault::Kill(SPARE), FOREVER);
    limit_disks(&mut world, 50 * MB);
    let volumes = world.volumes();
    let missing_blocks = |world: &World, some: &[VolumeId]| -> u64 {
        some.iter().filter_map(|&it| Some(world.store(2)?.incomplete_extents(it))).sum()
    };
    let (safer, endangered) = volumes.split_at(4);
    wait(&mut world, ms(5000), "it learns what it lacks", |w| missing_blocks(w, endangered) > 0)?;
    wait(&mut world, ms(5000), "it catches up", |world| missing_blocks(world, endangered) == 0)?;
    // A few fetches for the others were under way before it knew of these.
    assert!(
        missing_blocks(&world, safer) >= 12,
        "only {} extents were left",
        missing_blocks(&world, safer)
    );
    Ok(())
}

/// To the senders, which had measured quicker drives, it looks like a standing queue.
#[test]
fn a_rebuild_goes_on_when_every_drive_has_become_slow() -> Verdict {
    let mut world = cluster(4, &[[0, 1, SPARE], [0, 1, 2]], 32)?;
    fill(&mut world, 32)?;
    let ailments = Ailments { delay: ms(30), ..Ailments::default() };
    world.node_pids().for_each(|node| world.inflict(Fault::Disk(node, ailments), FOREVER));
    world.place(VolumeId(2), [0, 1, SPARE]);
    let deadline = world.now() + ms(3500);
    while world.shard(SPARE).is_some_and(|it| it.stats().repaired_blocks < 32 * 256) {
        assert!(world.now() < deadline, "it is still being rebuilt");
        write(&mut world, 4, 4, ms(100))?;
    }
    println!("{:?} to spare", deadline - world.now());
    Ok(())
}
