//! P4 as a VM sees it under lasting overload: from when it sent a write, with 31 others ahead.

use std::collections::{BTreeMap, VecDeque};

use baton_proto::Time;
use baton_sim::{Fault, Verb};
use baton_store::Config;

use super::saturation::{MB, limit_disks};
use super::*;

const DEPTH: usize = 32;
const NODES: usize = 6;
const P4_WAIT_MAX: Duration = ms(10_000);

struct Class {
    volumes: usize,
    writes_per_s: f64,
    /// The Zipf exponent across its volumes.
    skew: f64,
    sizes_kib: &'static [u64],
}

const LOG_SIZES_KIB: &[u64] = &[64, 64, 64, 64, 64, 64, 64, 256, 256, 256];

/// The drain's databases, web servers and logs, which offer the average disk about 25 MB/s.
const DRAIN: [Class; 3] = [
    Class { volumes: 30, writes_per_s: 2100.0, skew: 0.8, sizes_kib: &[4, 4, 4, 8, 16] },
    Class { volumes: 200, writes_per_s: 1700.0, skew: 0.7, sizes_kib: &[4, 4, 16] },
    Class { volumes: 15, writes_per_s: 125.0, skew: 0.5, sizes_kib: LOG_SIZES_KIB },
];

/// VMs that are all alike, and logs.
const EVEN: [Class; 2] = [
    Class { volumes: 150, writes_per_s: 1875.0, skew: 0.0, sizes_kib: &[4, 4, 4, 16, 16] },
    Class { volumes: 20, writes_per_s: 200.0, skew: 0.0, sizes_kib: LOG_SIZES_KIB },
];

/// One volume's writes, as its VM has them.
struct Queue {
    /// The chance of another in each millisecond, in millionths.
    chance: u64,
    sizes_kib: &'static [u64],
    unanswered: usize,
    /// When the first `DEPTH` of those were sent, and how many of them the agent has taken.
    sent: VecDeque<Time>,
    taken: usize,
}

impl Class {
    fn queues(&self) -> impl Iterator<Item = Queue> {
        let weights = (1..=self.volumes).map(|rank| (rank as f64).powf(-self.skew));
        let total: f64 = weights.clone().sum();
        weights.map(move |weight| Queue {
            chance: (1000.0 * self.writes_per_s * weight / total) as u64,
            sizes_kib: self.sizes_kib,
            unanswered: 0,
            sent: VecDeque::new(),
            taken: 0,
        })
    }
}

struct Fleet {
    world: World,
    dice: Dice,
    queues: BTreeMap<VolumeId, Queue>,
    longest_wait: Duration,
}

impl Fleet {
    fn new(seed: u64, classes: &[Class], place: fn(&mut Dice) -> [Pid; 3]) -> Verdict<Self> {
        let mut dice = Dice::new(seed);
        let queues: Vec<_> = classes.iter().flat_map(Class::queues).collect();
        let vms = queues.iter().map(|_| vec![place(&mut dice)]).collect();
        let shape = Shape { nodes: NODES, hosts: 4, vms, ..shape() };
        let mut world =
            World::with_store(dice.fork(), &shape, &Config::default(), Trace::default())?;
        world.wait_until_attached()?;
        world.run_for(ms(1500))?;
        let queues = world.volumes().into_iter().zip(queues).collect();
        Ok(Self { world, dice, queues, longest_wait: Duration::ZERO })
    }

    fn write_for(&mut self, span: Duration) -> Verdict {
        let Self { world, dice, queues, longest_wait } = self;
        for _ in 0..span.as_millis() {
            let now = world.now();
            for (volume, _) in world.take_latencies() {
                let queue = queues.get_mut(&volume).expect("each volume has a queue");
                queue.sent.pop_front();
                queue.unanswered -= 1;
                queue.taken -= 1;
            }
            for (&volume, queue) in &mut *queues {
                queue.unanswered += usize::from(dice.below(1_000_000) < queue.chance);
                queue.sent.resize(queue.unanswered.min(DEPTH), now);
                if queue.taken < queue.sent.len() && world.accepts(volume) {
                    let (first, kib) = (dice.below(4) * 512, dice.pick(queue.sizes_kib));
                    world.request(Verb::Write, volume, first..first + 2 * kib);
                    queue.taken += 1;
                }
                let waited = queue.sent.front().map_or(Duration::ZERO, |&sent| now - sent);
                *longest_wait = waited.max(*longest_wait);
            }
            world.run_for(ms(1))?;
        }
        Ok(())
    }

    #[track_caller]
    fn assert_waits(&self, at_most: Duration) {
        println!("the longest wait was {:?}", self.longest_wait);
        assert!(self.queues.values().any(|queue| queue.unanswered > DEPTH), "it was no overload");
        assert!(self.longest_wait <= at_most, "a write waited for {:?}", self.longest_wait);
    }
}

fn in_three_racks(dice: &mut Dice) -> [Pid; 3] {
    let first = dice.index(3);
    [0, 1, 2].map(|rack| (first + rack) % 3 * 2 + dice.index(2))
}

fn anywhere(dice: &mut Dice) -> [Pid; 3] {
    let mut nodes: Vec<_> = (0..NODES).collect();
    [(); 3].map(|()| nodes.swap_remove(dice.index(nodes.len())))
}

/// The first placement is held to a close bound. Others load the bottleneck more or less heavily,
/// and are held to P4.
fn in_each_placement(first_at_most: Duration, story: impl Fn(u64) -> Verdict<Fleet>) -> Verdict {
    story(1)?.assert_waits(first_at_most);
    (2..=4).try_for_each(|seed| story(seed).map(|fleet| fleet.assert_waits(P4_WAIT_MAX)))
}

fn drain_on_disks_of(bytes_per_s: u64) -> Verdict {
    in_each_placement(ms(6500), |seed| {
        let mut fleet = Fleet::new(seed, &DRAIN, in_three_racks)?;
        limit_disks(&mut fleet.world, bytes_per_s);
        fleet.write_for(ms(22_000))?;
        Ok(fleet)
    })
}

#[test]
fn no_queue_is_starved_when_only_the_busier_disks_are_too_slow() -> Verdict {
    drain_on_disks_of(20 * MB)
}

#[test]
fn no_queue_is_starved_when_all_disks_are_too_slow() -> Verdict {
    drain_on_disks_of(16 * MB)
}

#[test]
fn no_queue_is_starved_when_a_node_dies_and_returns_among_slow_disks() -> Verdict {
    in_each_placement(ms(7000), |seed| {
        let mut fleet = Fleet::new(seed, &DRAIN, in_three_racks)?;
        limit_disks(&mut fleet.world, 18 * MB);
        fleet.write_for(ms(4000))?;
        fleet.world.inflict(Fault::Kill(0), ms(10_000));
        fleet.write_for(ms(18_000))?;
        Ok(fleet)
    })
}

#[test]
fn no_queue_is_starved_when_a_node_dies_among_disks_that_carry_a_quarter_of_the_load() -> Verdict {
    baton_known_bug::known_bug!("T8" fails with "a write waited for");
    let mut fleet = Fleet::new(1, &DRAIN, in_three_racks)?;
    limit_disks(&mut fleet.world, 6 * MB);
    fleet.write_for(ms(4000))?;
    fleet.world.inflict(Fault::Kill(0), FOREVER);
    fleet.write_for(ms(18_000))?;
    fleet.assert_waits(P4_WAIT_MAX);
    Ok(())
}

/// Bare drives that served the same writes in order would keep none waiting for over 7 s.
#[test]
fn no_queue_is_starved_when_a_node_dies_among_disks_that_need_seven_seconds() -> Verdict {
    let mut fleet = Fleet::new(1, &DRAIN, in_three_racks)?;
    limit_disks(&mut fleet.world, 9_500_000);
    fleet.write_for(ms(4000))?;
    fleet.world.inflict(Fault::Kill(0), FOREVER);
    fleet.write_for(ms(20_000))?;
    fleet.assert_waits(P4_WAIT_MAX);
    Ok(())
}

/// Bare drives that served the same writes in order would keep none waiting for over 8.3 s.
#[test]
fn no_queue_is_starved_when_a_node_dies_among_disks_that_carry_a_third_of_the_load() -> Verdict {
    baton_known_bug::known_bug!("T8" fails with "a write waited for");
    let mut fleet = Fleet::new(1, &DRAIN, in_three_racks)?;
    limit_disks(&mut fleet.world, 8 * MB);
    fleet.write_for(ms(4000))?;
    fleet.world.inflict(Fault::Kill(0), FOREVER);
    fleet.write_for(ms(20_000))?;
    fleet.assert_waits(P4_WAIT_MAX);
    Ok(())
}

#[test]
fn queues_of_large_writes_move_in_time_on_a_small_link_that_majorities_need() -> Verdict {
    in_each_placement(ms(7500), |seed| {
        let mut fleet = Fleet::new(seed, &EVEN, anywhere)?;
        fleet.world.inflict(Fault::Bottleneck { to: 1, bytes_per_s: 9 * MB }, FOREVER);
        fleet.write_for(ms(4000))?;
        fleet.world.inflict(Fault::PowerOff(0), FOREVER);
        fleet.write_for(ms(18_000))?;
        for volume in fleet.world.volumes() {
            let targets = fleet.world.targets(volume);
            // One change for each fault: a target may leave the small link, and then lose power.
            let is_needed = |change: &[Pid]| [0, 1].contains(&change[0]);
            let is_return = |(nth, target)| targets[..nth].contains(target);
            assert!(
                targets.windows(2).all(is_needed) && !targets.iter().enumerate().any(is_return),
                "{volume} has had the targets {targets:?}"
            );
        }
        Ok(fleet)
    })
}
