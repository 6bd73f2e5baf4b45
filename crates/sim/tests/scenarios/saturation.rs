//! A link or a disk that is offered several times what it can carry, for a long time.

use baton_sim::{Ailments, Fault, Kind, Verb};
use baton_store::Config;

use super::*;

pub const MB: u64 = 1_000_000;
const VOLUMES: usize = 60;
const HOSTS: usize = 4;
const WRITE_BYTES: u64 = 64 * 1024;
const WRITE_SECTORS: u64 = WRITE_BYTES / 512;
const LOAD_LASTS: Duration = ms(12_000);
const STEP: Duration = ms(10);

/// The node whose link is too small, and one that the cluster can do without.
const NARROW: Pid = 0;
const OTHER: Pid = 1;

/// Three nodes, each the target of a third of the volumes.
fn cluster() -> Verdict<World> {
    let vms = (0..VOLUMES).map(|vm| vec![[0, 1, 2].map(|node| (vm + node) % 3)]).collect();
    let shape = Shape { nodes: 3, hosts: HOSTS, vms, ..shape() };
    let mut world = World::with_store(Dice::new(1), &shape, &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    world.run_for(ms(1500))?;
    Ok(world)
}

fn saturate(mut world: World, capacity: u64, times: u64, goodput_percent: u64) -> Verdict {
    let snapshots = overload(&mut world, capacity, times, goodput_percent, None)?;
    assert_eq!(snapshots, 0, "replicas were left behind");
    world.finish().map(drop)
}

/// Offers `times` the `capacity`, evenly over the volumes, and then nothing. Returns how many
/// snapshots that took. Only a `sick` node's targets may change, once, with what they hold sent again.
fn overload(
    world: &mut World,
    capacity: u64,
    times: u64,
    goodput_percent: u64,
    sick: Option<Pid>,
) -> Verdict<u64> {
    let (volumes, began) = (world.volumes(), world.now());
    let (targets, answered) = (changes(world), world.answered());
    let snapshots = |w: &World| -> u64 {
        w.node_pids().filter_map(|n| w.shard(n)).map(|s| s.stats().snapshots_installed).sum()
    };
    let snapshots_before = snapshots(world);
    world.take_longest_stall();
    world.take_traffic();
    let mut writes = 0;
    while world.now() - began < LOAD_LASTS {
        let due_bytes = capacity * times * (world.now() - began).as_millis() as u64 / 1000;
        while writes * WRITE_BYTES < due_bytes {
            let first = writes / VOLUMES as u64 % 4 * WRITE_SECTORS;
            let volume = volumes[writes as usize % VOLUMES];
            world.offer(Verb::Write, volume, first..first + WRITE_SECTORS);
            writes += 1;
        }
        world.run_for(STEP)?;
    }
    let served = (world.answered() - answered) * WRITE_BYTES;
    let percent = 100 * served / (capacity * LOAD_LASTS.as_secs());
    let (ended, stall) = (world.now(), world.take_longest_stall());
    drain(world, FOREVER)?;
    let (recovery, traffic) = (world.now() - ended, world.take_traffic());
    let copies = traffic.data_bytes(Kind::Request) as f64
        / ((world.answered() - answered) * WRITE_BYTES) as f64;
    let snapshots = snapshots(world) - snapshots_before;
    println!(
        "{times} times: {percent}% of capacity, longest stall {stall:?}, drained in {recovery:?}"
    );
    println!("each write sent {copies:.2} times, {snapshots} snapshots");

    assert!(percent >= goodput_percent, "only {percent}% of the capacity was of use");
    assert!(stall.max(world.take_longest_stall()) < ms(5000), "a request waited too long");
    assert!(recovery < ms(3000), "the backlog lasted {recovery:?} after the load");
    assert!(copies <= if sick.is_some() { 1.02 } else { 1.0 }, "hosts sent writes again");
    for (volume, earlier) in volumes.into_iter().zip(targets) {
        let targets = &world.targets(volume)[earlier..];
        assert!(targets.len() - 1 <= usize::from(Some(targets[0]) == sick), "a target changed");
    }
    Ok(snapshots)
}

fn at_each_overload(story: impl Fn(u64) -> Verdict) {
    for times in [2, 5] {
        if let Err(violation) = story(times) {
            panic!("{violation}");
        }
    }
}

#[test]
fn a_link_that_every_majority_needs_is_kept_full_of_useful_work() {
    at_each_overload(|times| {
        let mut world = cluster()?;
        world.inflict(Fault::PowerOff(OTHER), FOREVER);
        world.volumes().into_iter().for_each(|volume| world.request(Verb::Write, volume, 0..8));
        world.run_for(ms(2000))?;
        world.inflict(Fault::Bottleneck { to: NARROW, bytes_per_s: 10 * MB }, FOREVER);
        saturate(world, 10 * MB, times, 90)
    });
}

#[test]
fn a_third_replicas_small_link_does_not_set_the_pace() {
    at_each_overload(|times| {
        let mut world = cluster()?;
        world.inflict(Fault::Bottleneck { to: NARROW, bytes_per_s: 10 * MB }, FOREVER);
        overload(&mut world, 10 * MB, times, 75 * times, Some(NARROW))?;
        wait(&mut world, ms(10_000), "it catches up over that link", is_current)?;
        world.finish().map(drop)
    });
}

#[test]
fn links_that_are_all_too_small_set_the_pace_and_degrade_nothing() {
    at_each_overload(|times| {
        let mut world = cluster()?;
        for to in world.node_pids() {
            world.inflict(Fault::Bottleneck { to, bytes_per_s: 10 * MB }, FOREVER);
        }
        saturate(world, 10 * MB, times, 90)
    });
}

#[test]
fn disks_that_cannot_keep_up_are_kept_full_of_useful_work() {
    at_each_overload(|times| {
        let mut world = cluster()?;
        limit_disks(&mut world, 10 * MB);
        saturate(world, 10 * MB, times, 85)
    });
}

#[test]
fn followers_whose_stores_refuse_writes_for_a_while_are_sent_none_twice() -> Verdict {
    let mut world = cluster()?;
    let volumes = world.volumes();
    world.take_traffic();
    for round in 0..20 {
        [1, 2].into_iter().for_each(|node| world.inflict(Fault::Backlog(node), ms(60)));
        for (step, &volume) in (0..70).zip(volumes.iter().cycle()) {
            let first = (round + step) % 4 * WRITE_SECTORS;
            world.offer(Verb::Write, volume, first..first + WRITE_SECTORS);
            world.offer(Verb::Write, LEAD, first..first + 8);
            world.run_for(ms(1))?;
        }
    }
    drain(&mut world, ms(100))?;
    let traffic = world.take_traffic();
    let copies = traffic.data_bytes(Kind::Append) as f64 / traffic.data_bytes(Kind::Request) as f64;
    assert!(copies <= 2.0, "each write was sent to followers {copies:.2} times");
    assert_stall(&mut world, ms(200));
    world.finish().map(drop)
}

/// What each class's requests took, shortest first.
struct Latencies {
    small: Vec<Duration>,
    bulk: Vec<Duration>,
    lead: Vec<Duration>,
}

fn p99(sorted: &[Duration]) -> Duration {
    sorted[sorted.len() * 99 / 100]
}

/// One disk's share of the drain: 29 MB/s of small writes, and 21 MB/s from twenty logs.
fn write_beside_logs(world: &mut World, span: Duration) -> Verdict<Latencies> {
    write_beside_logs_and(world, span, |_| {})
}

fn write_beside_logs_and(
    world: &mut World,
    span: Duration,
    each_ms: impl Fn(&mut World),
) -> Verdict<Latencies> {
    let (volumes, mut dice, end) = (world.volumes(), Dice::new(2), world.now() + span);
    let (logs, databases) = volumes.split_at(20);
    world.take_latencies();
    while world.now() < end {
        each_ms(world);
        for _ in 0..4 {
            let (first, sectors) = (dice.below(700) * 8, dice.pick(&[8, 8, 8, 16, 32]));
            world.offer(Verb::Write, dice.pick(databases), first..first + sectors);
        }
        if dice.percent(17) {
            let (first, sectors) = (dice.below(12) * 512, if dice.percent(30) { 512 } else { 128 });
            world.offer(Verb::Write, dice.pick(logs), first..first + sectors);
        }
        world.run_for(ms(1))?;
    }
    let mut latencies = world.take_latencies();
    latencies.sort_unstable_by_key(|&(_, took)| took);
    let of = |class: &[VolumeId]| {
        let own = latencies.iter().filter(|(volume, _)| class.contains(volume));
        own.map(|&(_, took)| took).collect()
    };
    Ok(Latencies { small: of(databases), bulk: of(logs), lead: of(&[LEAD]) })
}

pub fn limit_disks(world: &mut World, bytes_per_s: u64) {
    let ailments = Ailments { bytes_per_s: Some(bytes_per_s), ..Ailments::default() };
    world.node_pids().for_each(|node| world.inflict(Fault::Disk(node, ailments), FOREVER));
}

#[test]
fn on_disks_that_are_just_too_slow_bulk_writers_wait_and_small_writes_do_not() -> Verdict {
    let mut world = cluster()?;
    limit_disks(&mut world, 46 * MB);
    write_beside_logs(&mut world, ms(2000))?;
    let Latencies { small, bulk, .. } = write_beside_logs(&mut world, ms(4000))?;
    let (median, tail) = (small[small.len() / 2], p99(&small));
    println!("{} small writes: {median:?}, {tail:?}; {} large", small.len(), bulk.len());
    assert!(small.len() > 15_800 && median < ms(30) && tail < ms(120));
    assert!(bulk.len() >= 20 * 15, "the logs were starved");

    world.heal()?;
    write_beside_logs(&mut world, ms(1500))?;
    assert!(p99(&write_beside_logs(&mut world, ms(500))?.bulk) < ms(15), "the pauses go on");
    Ok(())
}

/// Sixty pieces in all, which would take 15 s if each paused.
fn longest_stall_of(writes: u64) -> Verdict<Duration> {
    let mut world = cluster()?;
    limit_disks(&mut world, 46 * MB);
    write_beside_logs(&mut world, ms(1000))?;
    (0..writes).for_each(|_| world.request(Verb::Write, LEAD, 0..60 * 512 / writes));
    world.take_longest_stall();
    write_beside_logs(&mut world, ms(8000))?;
    Ok(world.take_longest_stall())
}

#[test]
fn a_long_queue_of_writes_stops_pausing_in_time() -> Verdict {
    let stall = longest_stall_of(60)?;
    assert!((ms(2000)..ms(7500)).contains(&stall), "it took {stall:?}");
    Ok(())
}

#[test]
fn a_huge_write_stops_pausing_in_time() -> Verdict {
    let stall = longest_stall_of(5)?;
    assert!((ms(1000)..ms(4000)).contains(&stall), "it took {stall:?}");
    Ok(())
}

/// The agent takes so few of them that none has waited long there, whatever it has in the VM.
#[test]
fn writes_of_several_pieces_go_fast_enough_for_a_queue_of_32() -> Verdict {
    let mut world = cluster()?;
    limit_disks(&mut world, 46 * MB);
    write_beside_logs(&mut world, ms(2000))?;
    let copy = |world: &mut World| world.offer(Verb::Write, LEAD, 0..2048);
    let answered = write_beside_logs_and(&mut world, ms(10_000), copy)?.lead.len();
    println!("{answered} writes of 1 MiB in 10 s");
    assert!(answered >= 40);
    Ok(())
}

/// Returns the p99 of the other volumes, which make `others` requests a millisecond, and how many
/// writes of 256 KiB the lead got done.
fn flood(world: &mut World, others: u64, flood: u64) -> Verdict<(Option<Duration>, usize)> {
    let (volumes, mut dice) = (world.volumes(), Dice::new(3));
    world.take_latencies();
    for _ in 0..700 {
        for _ in 0..others {
            let verb = if dice.percent(30) { Verb::Read } else { Verb::Write };
            let first = dice.below(700) * 8;
            world.offer(verb, dice.pick(&volumes[1..]), first..first + 8);
        }
        for _ in 0..flood {
            let first = dice.below(12) * 512;
            world.offer(Verb::Write, LEAD, first..first + 512);
        }
        world.run_for(ms(1))?;
    }
    let (own, rest): (Vec<_>, Vec<_>) =
        world.take_latencies().into_iter().partition(|&(volume, _)| volume == LEAD);
    let mut rest: Vec<_> = rest.into_iter().map(|(_, took)| took).collect();
    rest.sort_unstable();
    Ok(((others > 0).then(|| p99(&rest)), own.len()))
}

#[test]
fn a_flood_has_the_disks_to_itself_when_alone_and_at_most_doubles_its_neighbours_tail() -> Verdict {
    let mut world = cluster()?;
    limit_disks(&mut world, 200 * MB);
    let (calm, _) = flood(&mut world, 3, 0)?;
    // Until the others have been quiet for a while, it is not alone.
    world.run_for(ms(1100))?;
    let (_, alone) = flood(&mut world, 0, 2)?;
    flood(&mut world, 3, 2)?;
    let (flooded, shared) = flood(&mut world, 3, 2)?;
    println!("p99 {calm:?} calm and {flooded:?} flooded; {alone} writes alone and {shared} shared");
    assert!(alone * 256 * 1024 > 120 * MB as usize && shared > alone / 4);
    assert!(flooded <= calm.map(|calm| 2 * calm));
    Ok(())
}

/// A VM's queue holds so many requests whatever their size. So a fair share of bytes is not enough
/// for P4: with 32 queued, a volume needs over three writes a second.
#[test]
fn large_writes_are_not_starved_on_a_link_that_is_full_of_small_ones() -> Verdict {
    // The link brings them from a peer, and then from the hosts.
    for target in [2, NARROW] {
        let mut world = cluster()?;
        world.inflict(Fault::Kill(OTHER), FOREVER);
        world.run_for(ms(1000))?;
        world.inflict(Fault::Bottleneck { to: NARROW, bytes_per_s: 10 * MB }, FOREVER);
        let volumes: Vec<_> = world.volumes().into_iter().skip(target).step_by(3).collect();
        let (logs, databases) = volumes.split_at(3);
        for step in 0..800 {
            if step == 400 {
                world.take_latencies();
            }
            databases.iter().for_each(|&volume| world.offer(Verb::Write, volume, 0..32));
            if step % 5 == 0 {
                logs.iter().for_each(|&volume| world.offer(Verb::Write, volume, 0..512));
            }
            world.run_for(STEP)?;
        }
        let answered = world.take_latencies();
        let per_s = |volume| answered.iter().filter(|(its, _)| its == volume).count() / 4;
        let (log, database) = (logs.iter().map(per_s).min(), databases.iter().map(per_s).min());
        println!("writes a second, at least: {log:?} large and {database:?} small");
        assert!(log.min(database) >= Some(4));
    }
    Ok(())
}

/// A node comes back to 120 MiB of changes, on disks that all have these ailments.
fn return_to_hot_writes(ailments: Ailments) -> Verdict<World> {
    let mut world = cluster()?;
    world.node_pids().for_each(|node| world.inflict(Fault::Disk(node, ailments), FOREVER));
    world.inflict(Fault::Kill(OTHER), ms(4000));
    for volume in world.volumes() {
        world.request(Verb::Write, volume, 0..4096);
        world.run_for(ms(50))?;
    }
    write_beside_logs(&mut world, ms(2000))?;
    Ok(world)
}

#[test]
fn a_returning_node_makes_way_on_a_slow_disk_and_still_catches_up() -> Verdict {
    let late = Ailments { delay: ms(30), ..Ailments::default() };
    let narrow = Ailments { bytes_per_s: Some(68 * MB), ..Ailments::default() };
    [late, narrow].into_iter().try_for_each(make_way_and_catch_up)
}

fn make_way_and_catch_up(ailments: Ailments) -> Verdict {
    let mut world = return_to_hot_writes(ailments)?;
    let repairing = write_beside_logs(&mut world, ms(3000))?;
    let blocks = world.shard(OTHER).expect("it runs").stats().repaired_blocks;
    assert!(blocks >= 1000, "{blocks} blocks in 3 s");
    let deadline = world.now() + ms(60_000);
    while !is_whole(&world) {
        assert!(world.now() < deadline, "it is still catching up");
        write_beside_logs(&mut world, ms(500))?;
    }
    let calm = write_beside_logs(&mut world, ms(2000))?;
    let (tail, calm_tail) = (p99(&repairing.small), p99(&calm.small));
    println!("{blocks} blocks in 3 s; p99 {tail:?}, and {calm_tail:?} afterwards");
    assert!(repairing.small.len() > 11_850 && tail <= 2 * calm_tail);
    Ok(())
}

/// Flushes of 3 ms are long for a disk, but leave it room for far more than this load.
#[test]
fn a_returning_node_catches_up_under_hot_writes_and_is_reported_until_it_has() -> Verdict {
    let mut world = return_to_hot_writes(Ailments { delay: ms(3), ..Ailments::default() })?;
    let deadline = world.now() + ms(6000);
    while !is_whole(&world) {
        assert!(degraded(&world) > 0, "nobody is told");
        assert!(world.now() < deadline, "it is still catching up");
        write_beside_logs(&mut world, ms(100))?;
    }
    write_beside_logs(&mut world, ms(1200))?;
    assert!(is_current(&world));
    Ok(())
}

/// Some volumes make one write each, of `mib`, beside small writes to the rest. Returns the longest
/// that each kind took.
fn long_writes(count: usize, mib: u64, faults: &[Fault]) -> Verdict<(Duration, Duration)> {
    let vms = (0..12).map(|vm| vec![[0, 1, 2].map(|node| (vm + node) % 3)]).collect();
    let shape = Shape { nodes: 3, hosts: HOSTS, vms, size_blocks: mib * 256, ..shape() };
    let mut world = World::with_store(Dice::new(1), &shape, &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    faults.iter().for_each(|fault| world.inflict(*fault, FOREVER));
    let (volumes, mut dice) = (world.volumes(), Dice::new(2));
    let (writers, others) = volumes.split_at(count);
    let mut step = |world: &mut World| {
        let first = dice.below(700) * 8;
        world.offer(Verb::Write, dice.pick(others), first..first + 8);
        world.run_for(STEP).map(|()| world.take_latencies())
    };
    // An idle volume elects no target.
    writers.iter().for_each(|&volume| world.request(Verb::Write, volume, 0..8));
    (0..200).try_for_each(|_| step(&mut world).map(drop))?;
    let (targets, mut long, mut small) = (changes(&world), Vec::new(), Duration::ZERO);
    writers.iter().for_each(|&it| world.request(Verb::Write, it, 0..mib * EXTENT_SECTORS));
    while long.len() < count {
        for (volume, took) in step(&mut world)? {
            match writers.contains(&volume) {
                true => long.push(took),
                false => small = small.max(took),
            }
        }
    }
    println!("long writes took {long:?}, and small ones up to {small:?}");
    assert!(changes(&world) == targets, "a target changed");
    Ok((long[count - 1], small))
}

/// They have bandwidth to spare, like a disk that others keep busy.
#[test]
fn the_longest_write_ends_in_time_on_disks_that_are_always_late() -> Verdict {
    for (delay, at_most) in [(80, 4500), (120, 6000), (200, 9000)] {
        let ailments = Ailments { delay: ms(delay), ..Ailments::default() };
        let (took, _) = long_writes(1, 32, &[0, 1, 2].map(|node| Fault::Disk(node, ailments)))?;
        assert!(took < ms(at_most), "it took {took:?} with flushes of {delay} ms");
    }
    Ok(())
}

#[test]
fn long_writes_leave_room_for_others_where_bandwidth_is_short() -> Verdict {
    let ailments = Ailments { bytes_per_s: Some(16 * MB), ..Ailments::default() };
    let disks = [0, 1, 2].map(|node| Fault::Disk(node, ailments));
    let link = [Fault::Kill(OTHER), Fault::Bottleneck { to: NARROW, bytes_per_s: 16 * MB }];
    for faults in [&disks[..], &link] {
        let (long, small) = long_writes(4, 32, faults)?;
        assert!(long < ms(10_000) && small < ms(1500));
    }
    Ok(())
}
