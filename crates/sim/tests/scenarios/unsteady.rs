//! A majority that needs a member which is often held up, though it has room for all the load.

use std::collections::{BTreeMap, VecDeque};

use baton_proto::Time;
use baton_sim::{Ailments, Fault, Verb};
use baton_store::Config;

use super::*;

const DEPTH: usize = 16;
/// With no limit on what is in flight, these stories have 130 to 145 ms.
const P90_MAX: Duration = ms(175);
const DEAD: Pid = 0;
const UNSTEADY: Pid = 1;
const STEADY: Pid = 2;

/// A hundredth of a fleet's load: the volumes, their writes in each second, and their sizes in KiB.
const CLASSES: [(usize, f64, &[u64]); 3] = [
    (17, 1470.0, &[4, 4, 4, 8, 16]),
    (48, 1035.0, &[4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 16, 16, 16, 16, 64]),
    (3, 18.0, &[64, 64, 256]),
];

/// One volume's writes, as its VM has them.
struct Queue {
    /// The chance of another in each millisecond, in millionths.
    chance: u64,
    sizes_kib: &'static [u64],
    /// When each of the unanswered was due, and how many of them the agent has taken.
    due: VecDeque<Time>,
    taken: usize,
}

struct Fleet {
    world: World,
    dice: Dice,
    /// For the faults alone, which are then the same whatever the load meets.
    weather: Dice,
    queues: BTreeMap<VolumeId, Queue>,
    waits: Vec<Duration>,
}

impl Fleet {
    fn new(placement: [Pid; 3]) -> Verdict<Self> {
        let mut dice = Dice::new(1);
        let queues = Vec::from_iter(CLASSES.into_iter().flat_map(|(volumes, per_s, sizes_kib)| {
            let weights = (1..=volumes).map(|rank| (rank as f64).powf(-0.3));
            let total: f64 = weights.clone().sum();
            let chances = weights.map(move |weight| (1000.0 * per_s * weight / total) as u64);
            chances.map(move |chance| Queue { chance, sizes_kib, due: VecDeque::new(), taken: 0 })
        }));
        let vms = vec![vec![placement]; queues.len()];
        let shape = Shape { nodes: 3, hosts: 4, vms, ..shape() };
        let mut world =
            World::with_store(dice.fork(), &shape, &Config::default(), Trace::default())?;
        world.wait_until_attached()?;
        world.run_for(ms(1500))?;
        world.inflict(Fault::PowerOff(DEAD), FOREVER);
        let queues = world.volumes().into_iter().zip(queues).collect();
        Ok(Self { world, weather: dice.fork(), dice, queues, waits: Vec::new() })
    }

    /// A time with this mean and no memory, short enough that nobody is taken for lost.
    fn spell(&mut self, mean_ms: u64) -> Duration {
        ms((1..250).find(|_| self.weather.below(mean_ms) == 0).unwrap_or(250))
    }

    fn write_for(&mut self, span: Duration) -> Verdict {
        let Self { world, dice, queues, waits, .. } = self;
        for _ in 0..span.as_millis() {
            let now = world.now();
            for (volume, _) in world.take_latencies() {
                let queue = queues.get_mut(&volume).expect("each volume has a queue");
                waits.extend(queue.due.pop_front().map(|due| now - due));
                queue.taken -= 1;
            }
            for (&volume, queue) in &mut *queues {
                queue.due.extend((dice.below(1_000_000) < queue.chance).then_some(now));
                while queue.taken < queue.due.len().min(DEPTH) && world.accepts(volume) {
                    let (first, kib) = (dice.below(80) * 32, dice.pick(queue.sizes_kib));
                    world.request(Verb::Write, volume, first..first + 2 * kib);
                    queue.taken += 1;
                }
            }
            world.run_for(ms(1))?;
        }
        Ok(())
    }

    /// Over 15 s of these spells, with the time in the VM's queue.
    fn assert_keeps_up(&mut self, spell: impl Fn(&mut Self) -> Verdict) -> Verdict {
        for span in [ms(3000), ms(15_000)] {
            self.waits.clear();
            let end = self.world.now() + span;
            while self.world.now() < end {
                spell(self)?;
            }
        }
        let now = self.world.now();
        self.waits.extend(self.queues.values().flat_map(|it| &it.due).map(|&due| now - due));
        self.waits.sort_unstable();
        let [p50, p90, p99] = [50, 90, 99].map(|share| self.waits[self.waits.len() * share / 100]);
        println!("p50 {p50:?}, p90 {p90:?}, p99 {p99:?}");
        assert!(p90 <= P90_MAX, "the p90 was {p90:?}");
        Ok(())
    }
}

/// It runs for about 10 ms at a time, is stopped for about 40, and flushes in 20.
fn beside_stops(placement: [Pid; 3]) -> Verdict {
    let mut fleet = Fleet::new(placement)?;
    let ailments = Ailments { delay: ms(10), ..Ailments::default() };
    fleet.world.inflict(Fault::Disk(UNSTEADY, ailments), FOREVER);
    fleet.assert_keeps_up(|fleet| {
        let (stopped, running) = (fleet.spell(40), fleet.spell(10));
        fleet.world.inflict(Fault::Pause(UNSTEADY), stopped);
        fleet.write_for(stopped + running)
    })
}

#[test]
fn no_write_is_held_back_from_a_follower_that_is_often_stopped() -> Verdict {
    beside_stops([STEADY, UNSTEADY, DEAD])
}

#[test]
fn no_write_is_held_back_from_the_drive_of_a_target_that_is_often_stopped() -> Verdict {
    beside_stops([UNSTEADY, STEADY, DEAD])
}

#[test]
fn no_write_is_held_back_from_a_link_whose_delay_wanders() -> Verdict {
    Fleet::new([STEADY, UNSTEADY, DEAD])?.assert_keeps_up(|fleet| {
        let (by, lasts) = (fleet.spell(25), fleet.spell(50));
        fleet.world.inflict(Fault::Lag { from: STEADY, to: UNSTEADY, by }, lasts);
        fleet.world.inflict(Fault::Lag { from: UNSTEADY, to: STEADY, by }, lasts);
        fleet.write_for(lasts)
    })
}
