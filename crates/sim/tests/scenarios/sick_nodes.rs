//! A node that limps must cost no more than one that is dead, and everyone's trouble moves nothing.

use std::fmt::Debug;

use baton_proto::health::Symptom;
use baton_sim::{Ailments, Fault, Verb};
use baton_store::Config;

use super::*;

const SICK: Pid = 0;
const NODES: usize = 4;
const VOLUMES: usize = 24;
const SEEDS: u64 = 3;
const WAIT_MAX: Duration = ms(3000);
/// The 99th percentile of a healthy cluster is about 9 ms, since its disks have hiccups of 8.
const HEALTHY_P99: Duration = ms(15);

struct Fleet {
    world: World,
    dice: Dice,
}

impl Fleet {
    /// Each node is the target of a quarter of the volumes, and follows half.
    fn new(seed: u64) -> Verdict<Self> {
        Self::placed(seed, NODES, |vm| [0, 1, 2].map(|nth| (vm + nth) % NODES))
    }

    fn placed(seed: u64, nodes: usize, place: impl Fn(usize) -> [Pid; 3]) -> Verdict<Self> {
        println!("seed {seed}");
        let mut dice = Dice::new(seed);
        let vms = (0..VOLUMES).map(|vm| vec![place(vm)]).collect();
        let shape = Shape { nodes, racks: nodes, hosts: 3, vms, ..shape() };
        // Without the log's cache, reads go to the drives.
        let config = Config { cached_log_bytes: 0, ..Config::default() };
        let mut world = World::with_store(dice.fork(), &shape, &config, Trace::default())?;
        world.wait_until_attached()?;
        world.volumes().into_iter().for_each(|volume| world.request(Verb::Write, volume, 0..512));
        world.run_for(ms(1000))?;
        let mut fleet = Self { world, dice };
        fleet.work(ms(2000))?;
        fleet.world.take_longest_stall();
        Ok(fleet)
    }

    /// A request each millisecond, and about 12 MB/s of writes. Returns the 99th percentile.
    fn work(&mut self, span: Duration) -> Verdict<Duration> {
        self.work_on(&self.world.volumes(), span)
    }

    fn work_on(&mut self, volumes: &[VolumeId], span: Duration) -> Verdict<Duration> {
        let Self { world, dice } = self;
        world.take_latencies();
        for _ in 0..span.as_millis() {
            let verb = if dice.percent(30) { Verb::Read } else { Verb::Write };
            let (first, kib) = (dice.below(4) * 128, dice.pick(&[4, 4, 4, 16, 64]));
            world.offer(verb, dice.pick(volumes), first..first + 2 * kib);
            world.run_for(ms(1))?;
        }
        let mut waits: Vec<_> = world.take_latencies().into_iter().map(|(_, took)| took).collect();
        waits.sort_unstable();
        Ok(waits.get(waits.len() * 99 / 100).copied().unwrap_or(FOREVER))
    }

    /// On every path to and from this machine.
    fn inflict_around(&mut self, it: Pid, span: Duration, fault: impl Fn(Pid, Pid) -> Fault) {
        for other in self.world.everyone().into_iter().filter(|&other| other != it) {
            self.world.inflict(fault(it, other), span);
            self.world.inflict(fault(other, it), span);
        }
    }

    fn lose(&mut self, machine: Pid, percent: u64, span: Duration) {
        self.inflict_around(machine, span, |from, to| Fault::Loss { from, to, percent });
    }

    /// Adds this much to its round trips.
    fn lag(&mut self, machine: Pid, by: Duration, span: Duration) {
        self.inflict_around(machine, span, |from, to| Fault::Lag { from, to, by: by / 2 });
    }

    fn verdicts(&self) -> Vec<impl Debug> {
        let verdict = |node| Some(self.world.shard(node)?.report().verdict);
        self.world.node_pids().filter_map(verdict).collect()
    }

    fn diagnosis(&self, node: Pid) -> Option<Symptom> {
        Some(self.world.shard(node)?.report().verdict.diagnosis()?.symptom)
    }

    /// Only the sick node's targets have changed, and each of them once.
    #[track_caller]
    fn assert_evacuated(&self) {
        let expected: Vec<_> = (0..VOLUMES).map(|vm| usize::from(vm % NODES == SICK)).collect();
        assert_eq!(changes(&self.world), expected);
    }
}

/// The story begins the sickness, and may take the first seconds of it. It returns how many.
fn survive(symptoms: &[Symptom], story: impl Fn(&mut Fleet) -> Verdict<Duration>) -> Verdict {
    (0..SEEDS).try_for_each(|seed| {
        let mut fleet = Fleet::new(seed)?;
        let passed = story(&mut fleet)?;
        fleet.work(ms(5000).saturating_sub(passed))?;
        let p99 = fleet.work(ms(2000))?;
        assert_stall(&mut fleet.world, WAIT_MAX);
        fleet.assert_evacuated();
        assert!(p99 <= HEALTHY_P99, "the 99th percentile is still {p99:?}: {:?}", fleet.verdicts());
        let symptom = fleet.diagnosis(SICK);
        assert!(symptom.is_some_and(|it| symptoms.contains(&it)), "it was put down to {symptom:?}");
        assert!((1..NODES).all(|node| fleet.diagnosis(node).is_none()));
        fleet.world.finish().map(drop)
    })
}

fn survive_sudden(symptoms: &[Symptom], fault: impl Fn(&mut Fleet)) -> Verdict {
    survive(symptoms, |fleet| {
        fault(fleet);
        Ok(Duration::ZERO)
    })
}

#[test]
fn targets_leave_a_node_that_loses_packets() -> Verdict {
    survive_sudden(&[Symptom::Loss], |fleet| fleet.lose(SICK, 5, FOREVER))?;
    survive_sudden(&[Symptom::Loss], |fleet| fleet.lose(SICK, 10, FOREVER))?;
    survive_sudden(&[Symptom::Loss, Symptom::Silence], |fleet| fleet.lose(SICK, 30, FOREVER))
}

/// T61.
#[test]
fn targets_leave_a_node_that_loses_packets_though_every_drive_is_slow() -> Verdict {
    (0..SEEDS).try_for_each(|seed| {
        let mut fleet = Fleet::new(seed)?;
        let slow = Ailments { delay: ms(30), ..Ailments::default() };
        (0..NODES).for_each(|node| fleet.world.inflict(Fault::Disk(node, slow), FOREVER));
        fleet.work(ms(2000))?;
        fleet.lose(SICK, 10, FOREVER);
        fleet.work(ms(7000))?;
        fleet.assert_evacuated();
        assert_eq!(fleet.diagnosis(SICK), Some(Symptom::Loss));
        Ok(())
    })
}

#[test]
fn targets_leave_a_node_that_is_further_away() -> Verdict {
    [20, 200, 350].into_iter().try_for_each(|by| {
        survive_sudden(&[Symptom::RoundTrip], |fleet| fleet.lag(SICK, ms(by), FOREVER))
    })
}

#[test]
fn targets_leave_a_node_that_creeps_away() -> Verdict {
    [(200, 3000), (5, 100)].into_iter().try_for_each(|(step, every)| {
        survive(&[Symptom::RoundTrip], |fleet| {
            for steps in 1..=9000 / every {
                fleet.lag(SICK, ms(step * steps), FOREVER);
                fleet.work(ms(every))?;
            }
            Ok(ms(9000))
        })
    })
}

#[test]
fn targets_leave_a_node_with_a_narrow_link() -> Verdict {
    let fault = Fault::Bottleneck { to: SICK, bytes_per_s: 10_000_000 / 8 };
    survive_sudden(&[Symptom::RoundTrip], |fleet| fleet.world.inflict(fault, FOREVER))
}

#[test]
fn targets_leave_a_slow_drive_even_if_it_is_slow_only_to_read() -> Verdict {
    let slow =
        |ailments| move |it: &mut Fleet| it.world.inflict(Fault::Disk(SICK, ailments), FOREVER);
    let (delay, well) = (ms(30), Ailments::default());
    survive_sudden(&[Symptom::Flush, Symptom::Read], slow(Ailments { delay, ..well }))?;
    survive_sudden(&[Symptom::Read], slow(Ailments { read_delay: delay, ..well }))
}

#[test]
fn targets_leave_a_node_that_is_starved_of_cpu() -> Verdict {
    let symptoms = [Symptom::Cpu, Symptom::Flush, Symptom::Read];
    survive_sudden(&symptoms, |fleet| fleet.world.inflict(Fault::Starve(SICK, ms(60)), FOREVER))
}

#[test]
fn a_node_whose_sickness_comes_and_goes_loses_each_target_once() -> Verdict {
    [(400, 400), (1500, 6000)].into_iter().try_for_each(|(sick, well)| {
        let mut fleet = Fleet::new(0)?;
        for _ in 0..16_000 / (sick + well) {
            fleet.lag(SICK, ms(100), ms(sick));
            fleet.work(ms(sick + well))?;
        }
        assert_stall(&mut fleet.world, WAIT_MAX);
        fleet.assert_evacuated();
        Ok(())
    })
}

/// It would have to commit through a replica that is no better.
#[test]
fn a_sick_target_stays_until_both_other_replicas_are_well() -> Verdict {
    let mut fleet = Fleet::new(0)?;
    fleet.world.inflict(Fault::Kill(2), ms(5000));
    fleet.lag(SICK, ms(50), FOREVER);
    fleet.work(ms(4900))?;
    assert_eq!(fleet.world.targets(LEAD), [SICK]);
    fleet.work(ms(4000))?;
    assert_eq!(fleet.world.targets(LEAD).len(), 2);
    Ok(())
}

fn moves_nothing(fault: impl Fn(&mut Fleet)) -> Verdict {
    (0..SEEDS).try_for_each(|seed| {
        let mut fleet = Fleet::new(seed)?;
        fault(&mut fleet);
        let p99 = fleet.work(ms(8000))?;
        assert!(p99 > HEALTHY_P99, "the fault was not felt");
        fleet.world.heal()?;
        fleet.work(ms(3000))?;
        assert_eq!(changes(&fleet.world), [0; VOLUMES], "{:?}", fleet.verdicts());
        Ok(())
    })
}

#[test]
fn loss_everywhere_moves_no_target() -> Verdict {
    [2, 5, 10].into_iter().try_for_each(|percent| {
        moves_nothing(|fleet| (0..NODES).for_each(|node| fleet.lose(node, percent, FOREVER)))
    })
}

#[test]
fn delay_everywhere_moves_no_target() -> Verdict {
    [20, 200, 600].into_iter().try_for_each(|by| {
        moves_nothing(|fleet| (0..NODES).for_each(|node| fleet.lag(node, ms(by), FOREVER)))
    })
}

#[test]
fn slow_drives_or_starved_cpus_everywhere_move_no_target() -> Verdict {
    let ailments = Ailments { delay: ms(100), ..Ailments::default() };
    moves_nothing(|it| {
        (0..NODES).for_each(|node| it.world.inflict(Fault::Disk(node, ailments), FOREVER))
    })?;
    moves_nothing(|it| {
        (0..NODES).for_each(|node| it.world.inflict(Fault::Starve(node, ms(60)), FOREVER))
    })
}

#[test]
fn a_node_that_is_far_only_from_its_hosts_serves_them_in_time() -> Verdict {
    (0..SEEDS).try_for_each(|seed| {
        let mut fleet = Fleet::new(seed)?;
        for (from, to) in fleet.world.host_pids().flat_map(|it| [(it, SICK), (SICK, it)]) {
            fleet.world.inflict(Fault::Lag { from, to, by: ms(50 + 100 * seed) }, FOREVER);
        }
        fleet.work(ms(6000))?;
        drain(&mut fleet.world, ms(10_000))?;
        assert_stall(&mut fleet.world, ms(10_000));
        assert!(changes(&fleet.world).iter().all(|&it| it == 0));
        fleet.world.finish().map(drop)
    })
}

#[test]
fn a_lossy_host_moves_no_target() -> Verdict {
    moves_nothing(|fleet| fleet.lose(fleet.world.host_pids().start, 20, FOREVER))
}

/// Node 2 is sent writes by the two sick nodes alone, and its other peers are idle.
#[test]
fn a_node_that_follows_only_sick_targets_is_not_taken_for_sick() -> Verdict {
    let busy = [[0, 2, 3], [1, 2, 4]];
    let idle = [[2, 5, 6], [2, 3, 4], [3, 5, 6], [4, 5, 6]];
    (0..SEEDS).try_for_each(|seed| {
        let mut fleet =
            Fleet::placed(seed, 7, |vm| if vm < 8 { busy[vm % 2] } else { idle[vm % 4] })?;
        let volumes = fleet.world.volumes();
        fleet.work_on(&volumes[..8], ms(2000))?;
        [0, 1].into_iter().for_each(|node| fleet.lag(node, ms(100), FOREVER));
        fleet.work_on(&volumes[..8], ms(5000))?;
        let expected: Vec<_> = (0..VOLUMES).map(|vm| usize::from(vm < 8)).collect();
        assert_eq!(changes(&fleet.world), expected, "{:?}", fleet.verdicts());
        assert_eq!(fleet.diagnosis(2), None);
        Ok(())
    })
}

/// Whichever node serves its reads is far slower than the rest, though all the drives are alike.
#[test]
fn a_volume_that_overloads_any_drive_is_not_chased_from_node_to_node() -> Verdict {
    (0..SEEDS).try_for_each(|seed| {
        let mut fleet = Fleet::placed(seed, 3, |vm| [0, 1, 2].map(|nth| (vm + nth) % 3))?;
        let ailments = Ailments { ration_bytes: Some(4 << 20), ..Ailments::default() };
        (0..3).for_each(|node| fleet.world.inflict(Fault::Disk(node, ailments), FOREVER));
        for millis in 0..20_000 {
            if millis % 8000 < 4000 {
                fleet.world.offer(Verb::Read, LEAD, 0..256);
            }
            fleet.work(ms(1))?;
        }
        let changes = changes(&fleet.world);
        assert!(changes.iter().all(|&it| it <= 1), "{changes:?}");
        assert!((0..3).all(|node| fleet.diagnosis(node) != Some(Symptom::RoundTrip)));
        Ok(())
    })
}

#[test]
fn targets_leave_a_hung_drive_though_another_replica_is_mildly_sick() -> Verdict {
    let mut fleet = Fleet::new(0)?;
    fleet.lag(1, ms(20), FOREVER);
    fleet.work(ms(2000))?;
    let ailments = Ailments { delay: ms(60_000), ..Ailments::default() };
    fleet.world.inflict(Fault::Disk(SICK, ailments), FOREVER);
    fleet.work(ms(4000))?;
    assert_stall(&mut fleet.world, WAIT_MAX);
    Ok(())
}

/// Half of the volumes then need the lossy node for every commit, and some for an election.
#[test]
fn a_lossy_node_stands_in_for_a_dead_one() -> Verdict {
    let mut fleet = Fleet::new(0)?;
    fleet.lose(SICK, 10, FOREVER);
    fleet.work(ms(3000))?;
    fleet.world.inflict(Fault::PowerOff(1), FOREVER);
    fleet.work(ms(12_000))?;
    assert_stall(&mut fleet.world, ms(10_000));
    Ok(())
}

/// T262. To its peers, two delays in a row look like a standing queue. The first pause makes them patient.
#[test]
fn a_pause_that_follows_a_hiccup_is_not_taken_for_a_slow_link() -> Verdict {
    [300, 1000].into_iter().try_for_each(|last| {
        let mut fleet = Fleet::new(0)?;
        for (pause, calm) in [(600, 3000), (80, 100), (last, 2500)] {
            fleet.world.inflict(Fault::Pause(SICK), ms(pause));
            for _ in 0..(pause + calm) / 2 {
                fleet.work(ms(1))?;
                fleet.world.run_for(ms(1))?;
            }
        }
        assert_eq!(fleet.diagnosis(SICK), None, "after a pause of {last} ms");
        Ok(())
    })
}
