//! Drives that all take long over each operation, and have bandwidth to spare.

use baton_sim::{Ailments, Fault, Verb};
use baton_store::Config;

use super::saturation::MB;
use super::*;

const MIB: u64 = EXTENT_SECTORS;
const P4_WAIT_MAX: Duration = ms(10_000);

/// What each of so many VMs sends at once: so many writes of so many sectors.
#[derive(Clone, Copy)]
struct Burst {
    vms: usize,
    count: u64,
    sectors: u64,
}

const LONGEST: Burst = Burst { vms: 1, count: 1, sectors: 32 * MIB };

fn late_by(millis: u64, bytes_per_s: Option<u64>) -> Vec<Fault> {
    let ailments = Ailments { delay: ms(millis), bytes_per_s, ..Ailments::default() };
    (0..3).map(|node| Fault::Disk(node, ailments)).collect()
}

struct Waits {
    /// For the last write of the burst.
    burst: Duration,
    /// The longest of another VM, which makes one small write after another.
    neighbour: Duration,
    has_moved: bool,
}

impl Waits {
    #[track_caller]
    fn assert_in_time(&self) {
        println!("the burst took {:?}, and a neighbour's write {:?}", self.burst, self.neighbour);
        let longest = self.burst.max(self.neighbour);
        assert!(longest <= P4_WAIT_MAX, "a write waited for {longest:?}");
    }

    #[track_caller]
    fn assert_undisturbed(&self) {
        self.assert_in_time();
        assert!(!self.has_moved, "a target changed");
        assert!(self.neighbour <= ms(2500), "a neighbour waited for {:?}", self.neighbour);
    }
}

/// The `faults` begin with the burst, and the `later` ones 2 s into it.
fn waits(burst: Burst, shards: usize, faults: &[Fault], later: &[Fault]) -> Verdict<Waits> {
    let place = |vm: usize| [0, 1, 2].map(|node| (vm + node) % 3 * shards + vm % shards);
    let vms = (0..=burst.vms).map(|vm| vec![place(vm)]).collect();
    let shape = Shape { nodes: 3, shards, hosts: 3, vms, size_blocks: 32 * 256, ..shape() };
    let mut world = World::with_store(Dice::new(1), &shape, &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    let volumes = world.volumes();
    volumes.iter().for_each(|&volume| world.request(Verb::Write, volume, 0..8));
    world.run_for(ms(2000))?;
    world.take_latencies();
    let (targets, began) = (changes(&world), world.now());
    faults.iter().for_each(|&fault| world.inflict(fault, FOREVER));

    let (mut sent, mut unanswered) = (vec![0; burst.vms], burst.count * burst.vms as u64);
    let (other, mut neighbour) = (volumes[burst.vms], Duration::ZERO);
    world.request(Verb::Write, other, 0..8);
    while unanswered > 0 && world.now() - began < 6 * P4_WAIT_MAX {
        if world.now() - began == ms(2000) {
            later.iter().for_each(|&fault| world.inflict(fault, FOREVER));
        }
        for (&volume, sent) in volumes.iter().zip(&mut sent) {
            if *sent < burst.count && world.accepts(volume) {
                let first = *sent * burst.sectors % (32 * MIB);
                world.request(Verb::Write, volume, first..first + burst.sectors);
                *sent += 1;
            }
        }
        world.run_for(ms(1))?;
        for (volume, took) in world.take_latencies() {
            if volume == other {
                neighbour = neighbour.max(took);
                world.request(Verb::Write, other, 0..8);
            } else {
                unanswered -= 1;
            }
        }
    }
    Ok(Waits { burst: world.now() - began, neighbour, has_moved: changes(&world) != targets })
}

#[test]
fn the_longest_write_ends_in_time_on_drives_that_are_late_by_up_to_900_ms() -> Verdict {
    for millis in [250, 500, 900] {
        waits(LONGEST, 1, &late_by(millis, None), &[])?.assert_undisturbed();
    }
    Ok(())
}

/// A store tells that its drives are late from two commits of unlike sizes.
#[test]
fn the_longest_write_ends_in_time_on_late_drives_though_no_small_write_comes_first() {
    let mut faults = late_by(900, None);
    faults.extend((3..6).map(|host| Fault::Lag { from: host, to: 1, by: ms(3) }));
    waits(LONGEST, 1, &faults, &[]).expect("no promise but P4 is broken").assert_in_time();
}

#[test]
fn a_deep_queue_of_shorter_writes_ends_in_time_on_late_drives() -> Verdict {
    for (count, sectors, millis) in [(32, MIB, 500), (256, 8, 900)] {
        let burst = Burst { vms: 1, count, sectors };
        waits(burst, 1, &late_by(millis, None), &[])?.assert_undisturbed();
    }
    Ok(())
}

#[test]
fn long_writes_of_several_vms_end_in_time_on_late_drives_that_shards_share() -> Verdict {
    for (vms, count, shards, millis) in [(2, 1, 1, 400), (2, 4, 1, 80), (4, 1, 4, 400)] {
        let faults = late_by(millis, Some(100 * MB));
        waits(Burst { vms, count, ..LONGEST }, shards, &faults, &[])?.assert_undisturbed();
    }
    Ok(())
}

#[test]
fn late_drives_are_sent_no_more_than_their_bandwidth_or_a_narrow_link_carries() -> Verdict {
    waits(LONGEST, 1, &late_by(80, Some(6 * MB)), &[])?.assert_undisturbed();
    let links = [0, 1, 2].map(|to| Fault::Bottleneck { to, bytes_per_s: 8 * MB });
    waits(LONGEST, 1, &[&late_by(250, None)[..], &links].concat(), &[])?.assert_undisturbed();
    Ok(())
}

#[test]
fn the_longest_write_ends_in_time_on_late_drives_though_a_node_dies_meanwhile() -> Verdict {
    for node in [TARGET, 2] {
        waits(LONGEST, 1, &late_by(400, None), &[Fault::PowerOff(node)])?.assert_in_time();
    }
    Ok(())
}

/// A bare drive that was given all four at once would take half a second.
#[test]
fn four_of_the_longest_writes_to_one_volume_end_in_time_on_drives_that_take_500_ms() -> Verdict {
    baton_known_bug::known_bug!("T6" fails with "a write waited for");
    waits(Burst { count: 4, ..LONGEST }, 1, &late_by(500, None), &[])?.assert_in_time();
    Ok(())
}
