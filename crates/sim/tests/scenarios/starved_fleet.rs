//! A fleet of virtual machines on a poor network. Each has spells in which half of its CPU is taken,
//! all lose packets, and one host is given more than it can carry. Everything slows down, and no more.

use std::collections::{BTreeMap, VecDeque};

use baton_proto::Time;
use baton_sim::{Ailments, Fault, Kind, Sockets, Verb};
use baton_store::Config;

use super::*;

mod silences;

const NODES: usize = 10;
const RACKS: usize = 5;
const HOSTS: usize = 4;
const VOLUMES: usize = 120;
const DEPTH: usize = 32;
const WRITES_PER_S: f64 = 2000.0;
const P4_WAIT_MAX: Duration = ms(10_000);

/// One volume's writes, as its VM has them.
#[derive(Default)]
struct Queue {
    /// The chance of another in each millisecond, in millionths.
    chance: u64,
    unanswered: usize,
    /// How many more than `DEPTH` it sends at once.
    extra_depth: usize,
    /// When the first of the unanswered were sent, and how many of them the agent has taken.
    sent: VecDeque<Time>,
    taken: usize,
}

struct Fleet {
    world: World,
    dice: Dice,
    queues: BTreeMap<VolumeId, Queue>,
    /// When each starved machine's next spell begins.
    spells: BTreeMap<Pid, Time>,
    longest_wait: Duration,
    taken_bytes: u64,
}

impl Fleet {
    fn new(seed: u64) -> Verdict<Self> {
        println!("seed {seed}");
        let mut dice = Dice::new(seed);
        let mut place = |vm: usize| {
            let racks = [0, 1 + dice.index(2), 3 + dice.index(2)];
            racks.map(|rack| (vm + rack) % RACKS + RACKS * dice.index(NODES / RACKS))
        };
        let vms = (0..VOLUMES).map(|vm| vec![place(vm)]).collect();
        let shape = Shape { nodes: NODES, racks: RACKS, hosts: HOSTS, vms, ..shape() };
        let mut world =
            World::with_store(dice.fork(), &shape, &Config::default(), Trace::default())?;
        world.wait_until_attached()?;
        world.run_for(ms(1500))?;
        world.take_traffic();
        let weight = |rank: usize| (rank as f64 + 1.0).powf(-0.8);
        let total: f64 = (0..VOLUMES).map(weight).sum();
        let chances = (0..).map(|rank| (1000.0 * WRITES_PER_S * weight(rank) / total) as u64);
        let queues = chances.map(|chance| Queue { chance, ..Queue::default() });
        let queues = world.volumes().into_iter().zip(queues).collect();
        let (spells, longest_wait, taken_bytes) = Default::default();
        Ok(Self { world, dice, queues, spells, longest_wait, taken_bytes })
    }

    /// With a tenth of the load, for long stories.
    fn light(seed: u64) -> Verdict<Self> {
        let mut fleet = Self::new(seed)?;
        fleet.queues.values_mut().for_each(|queue| queue.chance /= 10);
        Ok(fleet)
    }

    fn spoil_links(&mut self, from: Pid, lag: Duration, percent: u64) {
        for to in (0..NODES + HOSTS).filter(|&to| to != from) {
            self.world.inflict(Fault::Lag { from, to, by: lag }, FOREVER);
            self.world.inflict(Fault::Loss { from, to, percent }, FOREVER);
        }
    }

    /// From now on each machine is starved for a few seconds at a time, and for a third of the time.
    fn starve_all(&mut self) {
        let now = self.world.now();
        let first = |machine| (machine, now + self.dice.span(ms(0), ms(1000)));
        self.spells = (0..NODES + HOSTS).map(first).collect();
    }

    fn write_for(&mut self, span: Duration) -> Verdict {
        let Self { world, dice, queues, spells, longest_wait, taken_bytes } = self;
        for _ in 0..span.as_millis() {
            let now = world.now();
            for (&machine, at) in spells.iter_mut().filter(|(_, at)| **at <= now) {
                let lasts = ms(500 + dice.below(2500));
                world.inflict(Fault::Starve(machine, ms(20 + dice.below(280))), lasts);
                *at = now + lasts + ms(1000 + dice.below(5000));
            }
            for (volume, _) in world.take_latencies() {
                let queue = queues.get_mut(&volume).expect("each volume has a queue");
                queue.sent.pop_front();
                (queue.unanswered, queue.taken) = (queue.unanswered - 1, queue.taken - 1);
            }
            for (&volume, queue) in &mut *queues {
                queue.unanswered += usize::from(dice.below(1_000_000) < queue.chance);
                queue.sent.resize(queue.unanswered.min(DEPTH + queue.extra_depth), now);
                if queue.taken < queue.sent.len() && world.accepts(volume) {
                    let (first, kib) = (dice.below(16) * 128, dice.pick(&[4, 4, 4, 4, 16, 16, 64]));
                    world.request(Verb::Write, volume, first..first + 2 * kib);
                    (queue.taken, *taken_bytes) = (queue.taken + 1, *taken_bytes + 1024 * kib);
                }
                let waited = queue.sent.front().map_or(Duration::ZERO, |&sent| now - sent);
                *longest_wait = waited.max(*longest_wait);
            }
            world.run_for(ms(1))?;
        }
        Ok(())
    }

    /// Only the targets on the `lost` nodes have changed, each once, and no write has waited too long.
    fn needless_changes(&self, lost: &[Pid]) -> usize {
        let world = &self.world;
        let needless = |volume| {
            let targets = world.targets(volume);
            targets.windows(2).filter(|change| !lost.contains(&change[0])).count()
        };
        world.volumes().into_iter().map(needless).sum()
    }

    #[track_caller]
    fn assert_only_slowed(&mut self, lost: &[Pid]) {
        let (needless, world) = (self.needless_changes(lost), &mut self.world);
        let copies =
            world.take_traffic().data_bytes(Kind::Request) as f64 / self.taken_bytes as f64;
        let (longest, answered) = (self.longest_wait, world.answered());
        println!(
            "{answered} answers, within {longest:?}; {needless} needless changes of target; \
             each byte was sent {copies:.2} times"
        );
        assert!(longest <= P4_WAIT_MAX, "a write waited for {longest:?}");
        assert_eq!(needless, 0, "targets left nodes that were no worse off than the rest");
    }
}

#[test]
fn nodes_that_are_all_starved_by_turns_keep_their_targets() -> Verdict {
    (0..3).try_for_each(|seed| {
        let mut fleet = Fleet::new(seed)?;
        fleet.starve_all();
        fleet.write_for(ms(20_000))?;
        fleet.assert_only_slowed(&[]);
        Ok(())
    })
}

/// Returns the rack too.
fn lose_a_rack_when_starved_and_lossy(seed: u64) -> Verdict<(Fleet, Vec<Pid>)> {
    lose_a_rack_with(Sockets::InOrder, seed)
}

fn lose_a_rack_with(sockets: Sockets, seed: u64) -> Verdict<(Fleet, Vec<Pid>)> {
    let mut fleet = Fleet::new(seed)?;
    fleet.world.use_sockets(sockets);
    (0..NODES + HOSTS).for_each(|machine| fleet.spoil_links(machine, ms(8), 4));
    fleet.spoil_links(NODES, ms(200), 4);
    fleet.world.inflict(Fault::Uplink { from: NODES, bytes_per_s: 5_000_000 }, FOREVER);
    fleet.starve_all();
    fleet.write_for(ms(10_000))?;
    let (rack, rest): (Vec<_>, Vec<_>) =
        fleet.world.everyone().into_iter().partition(|&it| it < NODES && it % RACKS == 0);
    fleet.world.partition(&rack, &rest, FOREVER);
    fleet.write_for(ms(15_000))?;
    Ok((fleet, rack))
}

#[test]
fn a_starved_and_lossy_fleet_that_loses_a_rack_moves_only_that_racks_targets() -> Verdict {
    (1..4).try_for_each(|seed| {
        let (mut fleet, rack) = lose_a_rack_when_starved_and_lossy(seed)?;
        fleet.assert_only_slowed(&rack);
        Ok(())
    })
}

#[test]
fn no_write_outlasts_the_promise_when_a_starved_and_lossy_fleet_loses_a_rack() -> Verdict {
    let (mut fleet, rack) = lose_a_rack_when_starved_and_lossy(0)?;
    fleet.assert_only_slowed(&rack);
    Ok(())
}

#[test]
fn nor_does_one_in_a_seed_that_has_failed() -> Verdict {
    [17, 90].into_iter().try_for_each(|seed| {
        let (mut fleet, rack) = lose_a_rack_when_starved_and_lossy(seed)?;
        assert_eq!(fleet.needless_changes(&rack), 0);
        fleet.assert_only_slowed(&rack);
        Ok(())
    })
}

#[test]
fn nor_does_one_if_sockets_hold_nothing_for_a_starved_node() -> Verdict {
    (0..4).try_for_each(|seed| {
        let (mut fleet, rack) = lose_a_rack_with(Sockets::Unbuffered, seed)?;
        fleet.assert_only_slowed(&rack);
        Ok(())
    })
}

/// About one seed in two hundred has the bad luck.
#[test]
fn the_unluckiest_write_keeps_the_promise_when_a_starved_and_lossy_fleet_loses_a_rack() -> Verdict {
    baton_known_bug::known_bug!("T260" fails with "a write waited for");
    let (mut fleet, rack) = lose_a_rack_when_starved_and_lossy(45)?;
    // The mark excuses neither of these.
    assert!(fleet.longest_wait < ms(10_700), "the stall has grown");
    assert_eq!(fleet.needless_changes(&rack), 0);
    fleet.assert_only_slowed(&rack);
    Ok(())
}

/// A write then takes 1.2 s at best, and the busy disks have full queues.
#[test]
fn nodes_that_are_suddenly_820_ms_apart_keep_every_queue_moving() -> Verdict {
    let mut fleet = Fleet::new(0)?;
    fleet.write_for(ms(1000))?;
    (0..NODES).for_each(|node| fleet.spoil_links(node, ms(410), 0));
    fleet.write_for(ms(14_000))?;
    fleet.assert_only_slowed(&[]);
    Ok(())
}

/// Each node has the same spell, but only two at a time, so most peers have had none lately.
#[test]
fn no_target_moves_twice_while_a_shortage_of_cpu_goes_slowly_round_the_racks() -> Verdict {
    let mut fleet = Fleet::new(0)?;
    for rack in 0..RACKS {
        for node in (rack..NODES).step_by(RACKS) {
            fleet.world.inflict(Fault::Starve(node, ms(100)), ms(4000));
        }
        fleet.write_for(ms(5000))?;
    }
    let changes = changes(&fleet.world);
    let [once, twice] = [1, 2].map(|least| changes.iter().filter(|&&it| it >= least).count());
    assert!(twice == 0, "{once} targets moved, and {twice} moved again");
    Ok(())
}

fn rack(rack: usize) -> Vec<Pid> {
    (rack % RACKS..NODES).step_by(RACKS).collect()
}

/// T47. Nothing tells the first rack from one that is sick, so it alone loses its targets.
fn goes_round(seed: u64, fault: impl Fn(Pid) -> Fault, lasts: u64, every: u64) -> Verdict {
    let mut fleet = Fleet::light(seed)?;
    for turn in 0..=RACKS + 1 {
        rack(turn).into_iter().for_each(|node| fleet.world.inflict(fault(node), ms(lasts)));
        fleet.write_for(ms(every))?;
    }
    fleet.assert_only_slowed(&rack(0));
    Ok(())
}

#[test]
fn a_shortage_of_cpu_that_goes_round_moves_only_the_first_racks_targets() -> Verdict {
    [(20, 3000, 7000), (100, 12_000, 12_000), (300, 4000, 5000)].into_iter().zip(0..).try_for_each(
        |((wait, lasts, every), seed)| {
            goes_round(seed, |node| Fault::Starve(node, ms(wait)), lasts, every)
        },
    )
}

#[test]
fn a_harsh_shortage_that_goes_round_moves_only_the_first_racks_targets() -> Verdict {
    baton_known_bug::known_bug!("T88" fails with "no worse off than the rest");
    goes_round(0, |node| Fault::Starve(node, ms(1500)), 10_000, 12_000)
}

#[test]
fn pauses_that_go_round_move_only_the_first_racks_targets() -> Verdict {
    [(300, 12_000), (700, 2000), (1500, 4000)]
        .into_iter()
        .zip(0..)
        .try_for_each(|((lasts, every), seed)| goes_round(seed, Fault::Pause, lasts, every))
}

#[test]
fn a_node_that_stays_starved_or_is_otherwise_sick_in_a_shortage_loses_its_targets_once() -> Verdict
{
    const SICK: Pid = 2;
    let slow = Ailments { delay: ms(200), ..Ailments::default() };
    let faults = [
        (Fault::PowerOff(SICK), ms(3000)),
        (Fault::Disk(SICK, slow), ms(3000)),
        (Fault::Starve(SICK, ms(100)), ms(35_000)),
        (Fault::Starve(SICK, ms(1500)), ms(35_000)),
    ];
    faults.into_iter().try_for_each(|(fault, within)| {
        let mut fleet = Fleet::light(0)?;
        rack(0)
            .into_iter()
            .for_each(|it| fleet.world.inflict(Fault::Starve(it, ms(1000)), ms(4000)));
        fleet.write_for(ms(20_000))?;
        fleet.world.inflict(fault, FOREVER);
        fleet.write_for(within)?;
        // A target shows only by serving.
        let world = &mut fleet.world;
        world.volumes().into_iter().for_each(|volume| world.request(Verb::Write, volume, 0..8));
        world.run_for(ms(1000))?;
        fleet.assert_only_slowed(&[rack(0), vec![SICK]].concat());
        let world = &fleet.world;
        let stays = |volume: &VolumeId| world.targets(*volume).last() == Some(&SICK);
        assert_eq!(world.volumes().into_iter().find(stays), None);
        Ok(())
    })
}

/// T87. A rack's pause makes the fleet patient. In the story another node is then starved, and one of its
/// volumes has a long queue.
fn is_not_waited_out(story: impl Fn(&mut Fleet, Pid) -> Verdict) -> Verdict {
    const SICK: Pid = 2;
    let served = |world: &World| {
        world.volumes().into_iter().find(|volume| world.targets(*volume).last() == Some(&SICK))
    };
    let mut fleet = Fleet::light(0)?;
    rack(0).into_iter().for_each(|node| fleet.world.inflict(Fault::Pause(node), ms(1000)));
    fleet.write_for(ms(15_000))?;
    let busy = served(&fleet.world).expect("each node has targets");
    let queue = fleet.queues.entry(busy).or_default();
    (queue.unanswered, queue.extra_depth) = (queue.unanswered + 3000, 3000);
    story(&mut fleet, SICK)?;
    assert_ne!(fleet.world.targets(busy).last(), Some(&SICK), "the queue still waits for it");
    // A target shows only by serving.
    fleet.queues.values_mut().for_each(|queue| queue.unanswered += 1);
    story(&mut fleet, SICK)?;
    fleet.assert_only_slowed(&[rack(0), vec![SICK]].concat());
    assert_eq!(served(&fleet.world), None, "the starved node has kept a target");
    Ok(())
}

#[test]
fn pauses_with_no_calm_between_them_are_not_waited_out() -> Verdict {
    [500, 1400, 1800].into_iter().try_for_each(|pause| {
        is_not_waited_out(|fleet, node| {
            (0..3600_u64.div_ceil(pause)).try_for_each(|_| {
                fleet.world.inflict(Fault::Pause(node), ms(pause));
                fleet.write_for(ms(pause + 2))
            })
        })
    })
}

#[test]
fn starvation_that_keeps_a_queue_waiting_is_not_waited_out() -> Verdict {
    is_not_waited_out(|fleet, node| {
        fleet.world.inflict(Fault::Starve(node, ms(300)), ms(6000));
        fleet.write_for(ms(6000))
    })
}

/// At this cost for each piece of work, the busiest nodes only just keep up.
const WORK_AT_PEAK: Duration = us(300);

fn lose_half_of_the_cpu(seed: u64) -> Verdict<Fleet> {
    let mut fleet = Fleet::new(seed)?;
    for (work, span) in [(WORK_AT_PEAK, ms(2000)), (2 * WORK_AT_PEAK, ms(32_000))] {
        (0..NODES).for_each(|node| fleet.world.inflict(Fault::SlowCpu(node, work), FOREVER));
        fleet.write_for(span)?;
    }
    Ok(fleet)
}

/// T41.
#[test]
fn nodes_that_lose_half_of_their_cpu_at_their_peak_keep_every_queue_moving() -> Verdict {
    for seed in 0..6 {
        lose_half_of_the_cpu(seed)?.assert_only_slowed(&[]);
    }
    Ok(())
}

/// T220.
#[test]
fn no_queue_stands_still_late_in_a_long_shortage_of_cpu() -> Verdict {
    lose_half_of_the_cpu(26)?.assert_only_slowed(&[]);
    Ok(())
}

#[test]
fn a_glitch_of_every_host_in_a_fleet_that_is_short_of_cpu_only_slows_it() -> Verdict {
    baton_known_bug::known_bug!("T39" fails with "a write waited for");
    (2..=3).try_for_each(|times| {
        let mut fleet = Fleet::new(times.into())?;
        for node in 0..NODES {
            fleet.world.inflict(Fault::SlowCpu(node, times * WORK_AT_PEAK), FOREVER);
        }
        fleet.starve_all();
        fleet.write_for(ms(8000))?;
        let hosts = fleet.world.host_pids();
        let (hosts, rest): (Vec<_>, Vec<_>) =
            fleet.world.everyone().into_iter().partition(|it| hosts.contains(it));
        fleet.world.partition(&hosts, &rest, ms(3000));
        fleet.write_for(ms(24_000))?;
        fleet.assert_only_slowed(&[]);
        Ok(())
    })
}
