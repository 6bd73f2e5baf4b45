//! Shards whose CPUs are what is short. The heavy users wait, and nothing else happens.

use std::collections::VecDeque;

use baton_proto::Time;
use baton_sim::{Fault, Plan, Verb};
use baton_store::Config;

use super::*;

/// A small write takes two of these at its target, and one at each follower.
const WORK_TIME: Duration = us(100);
/// What three nodes can then serve, if their targets are even.
const SMALL_WRITES_PER_S: u64 = 3 * 1_000_000 / (4 * WORK_TIME.as_micros() as u64);
const STEP: Duration = us(250);

#[derive(Clone, Copy)]
struct Class {
    vms: usize,
    writes_per_s: u64,
    kib: u64,
    depth: usize,
}

const LIGHT: Class = Class { vms: 12, writes_per_s: 1000, kib: 4, depth: 32 };
const LOGS: Class = Class { vms: 3, writes_per_s: 60, kib: 64, depth: 32 };

struct Vm {
    class: usize,
    volume: VolumeId,
    /// When each unanswered write was due, and how many of them the agent has taken.
    due: VecDeque<Time>,
    taken: usize,
}

struct Fleet {
    world: World,
    dice: Dice,
    classes: Vec<Class>,
    vms: Vec<Vm>,
}

/// One class's, shortest first.
#[derive(Clone, Default)]
struct Waits(Vec<Duration>);

impl Waits {
    fn percentile(&self, percent: usize) -> Duration {
        self.0[self.0.len() * percent / 100]
    }
}

impl Fleet {
    /// All of the load is on three nodes. Most of their peers are idle, and so far quicker.
    fn new(classes: &[Class]) -> Verdict<Self> {
        Self::placed(classes, |vm| [0, 1, 2].map(|nth| (vm + nth) % 3))
    }

    fn placed(classes: &[Class], place: fn(usize) -> [Pid; 3]) -> Verdict<Self> {
        let of_vms = Vec::from_iter((0..classes.len()).flat_map(|it| vec![it; classes[it].vms]));
        let busy = (0..of_vms.len()).map(place);
        let idle = (0..3).flat_map(|node| [[node, 3, 4], [node, 5, 6]]);
        let vms = busy.chain(idle).map(|shards| vec![shards]).collect();
        let shape = Shape { nodes: 7, racks: 7, hosts: 3, vms, size_blocks: 1024, ..shape() };
        let mut dice = Dice::new(1);
        let mut world =
            World::with_store(dice.fork(), &shape, &Config::default(), Trace::default())?;
        world.wait_until_attached()?;
        world.node_pids().for_each(|node| world.inflict(Fault::SlowCpu(node, WORK_TIME), FOREVER));
        world.run_for(ms(1500))?;
        world.take_latencies();
        let vm = |(class, volume)| Vm { class, volume, due: VecDeque::new(), taken: 0 };
        let vms = of_vms.into_iter().zip(world.volumes()).map(vm).collect();
        Ok(Self { world, dice, classes: classes.to_vec(), vms })
    }

    fn write_for(&mut self, span: Duration) -> Verdict<Vec<Waits>> {
        let Self { world, dice, classes, vms } = self;
        let (end, mut waits) = (world.now() + span, vec![Waits::default(); classes.len()]);
        while world.now() < end {
            for vm in &mut *vms {
                let Class { vms, writes_per_s, kib, depth } = classes[vm.class];
                if dice.below(1_000_000 * vms as u64) < writes_per_s * STEP.as_micros() as u64 {
                    vm.due.push_back(world.now());
                }
                while vm.taken < vm.due.len().min(depth) && world.accepts(vm.volume) {
                    let first = dice.below(1000) * 8;
                    world.request(Verb::Write, vm.volume, first..first + 2 * kib);
                    vm.taken += 1;
                }
            }
            world.run_for(STEP)?;
            for (volume, _) in world.take_latencies() {
                let vm = vms.iter_mut().find(|vm| vm.volume == volume).expect("it has a VM");
                waits[vm.class].0.push(world.now() - vm.due.pop_front().expect("it was sent"));
                vm.taken -= 1;
            }
        }
        for (class, waits) in waits.iter_mut().enumerate().filter(|(_, it)| !it.0.is_empty()) {
            waits.0.sort_unstable();
            let (median, p99) = (waits.percentile(50), waits.percentile(99));
            println!("class {class}: {} in {span:?}, {median:?} and {p99:?}", waits.0.len());
        }
        Ok(waits)
    }

    fn moves(&self) -> usize {
        changes(&self.world).into_iter().sum()
    }
}

#[test]
fn greedy_vms_get_what_is_left_and_add_little_to_the_others_waits() -> Verdict {
    let mut fleet = Fleet::new(&[LIGHT, Class { vms: 3, writes_per_s: 0, kib: 4, depth: 128 }])?;
    let calm = fleet.write_for(ms(1000))?;
    fleet.classes[1].writes_per_s = 3 * SMALL_WRITES_PER_S / 2;
    fleet.write_for(ms(1000))?;
    let waits = fleet.write_for(ms(2000))?;
    assert_eq!(fleet.moves(), 0);
    assert!(waits[0].percentile(99) <= calm[0].percentile(99) + ms(15));
    assert!(waits[1].0.len() as u64 >= 2 * (SMALL_WRITES_PER_S - LIGHT.writes_per_s) * 3 / 4);
    Ok(())
}

#[test]
fn twice_the_capacity_only_slows_the_heavy_users() -> Verdict {
    let heavy = Class { vms: 24, writes_per_s: 2 * SMALL_WRITES_PER_S, kib: 4, depth: 32 };
    let mut fleet = Fleet::new(&[LIGHT, LOGS, heavy])?;
    let waits = fleet.write_for(ms(3000))?;
    let done = |class: usize| waits[class].0.len() as u64;
    // A log's write is as much work as twelve small ones.
    assert!(done(0) + 12 * done(1) + done(2) >= 3 * SMALL_WRITES_PER_S * 9 / 10);
    assert_eq!(fleet.moves(), 0);
    assert!(waits[1].percentile(99) <= 3 * waits[0].percentile(99), "large writes are starved");

    fleet.classes[2].writes_per_s = 0;
    while fleet.vms.iter().any(|vm| vm.class == 2 && !vm.due.is_empty()) {
        fleet.write_for(ms(500))?;
    }
    fleet.write_for(ms(1500))?;
    assert_eq!((fleet.moves(), degraded(&fleet.world)), (0, 0));
    assert!(fleet.write_for(ms(500))?[0].percentile(99) <= ms(15));
    Ok(())
}

#[test]
fn a_shard_that_alone_has_too_much_to_do_keeps_its_targets() -> Verdict {
    let load = Class { vms: 12, writes_per_s: 10_000, kib: 4, depth: 32 };
    let mut fleet = Fleet::placed(&[load], |vm| [0, 1 + vm % 6, 1 + (vm + 1) % 6])?;
    (1..7).for_each(|node| fleet.world.inflict(Fault::SlowCpu(node, WORK_TIME / 10), FOREVER));
    let waits = fleet.write_for(ms(4000))?;
    assert_eq!(fleet.moves(), 0);
    assert!(waits[0].percentile(50) > ms(500), "it was no overload");
    Ok(())
}

fn catch_up_after_a_stop(classes: &[Class]) -> Verdict {
    let mut fleet = Fleet::new(classes)?;
    fleet.write_for(ms(1000))?;
    fleet.world.inflict(Fault::Pause(0), ms(2000));
    fleet.write_for(ms(3000))?;
    let deadline = fleet.world.now() + ms(15_000);
    while degraded(&fleet.world) > 0 {
        println!("{} are degraded", degraded(&fleet.world));
        assert!(fleet.world.now() < deadline, "it has not caught up");
        fleet.write_for(ms(1000))?;
    }
    assert_eq!(fleet.moves(), fleet.vms.len() / 3);
    Ok(())
}

#[test]
fn a_shard_that_was_stopped_catches_up_near_capacity() -> Verdict {
    catch_up_after_a_stop(&[Class { vms: 90, writes_per_s: SMALL_WRITES_PER_S * 3 / 4, ..LIGHT }])
}

/// The other two are then overloaded, so repair gets nothing that is left over.
#[test]
fn a_shard_that_was_stopped_catches_up_at_nine_tenths_of_the_capacity() -> Verdict {
    catch_up_after_a_stop(&[Class { vms: 90, writes_per_s: SMALL_WRITES_PER_S * 9 / 10, ..LIGHT }])
}

#[test]
fn a_shard_that_was_stopped_catches_up_beside_greedy_vms() -> Verdict {
    catch_up_after_a_stop(&[
        LIGHT,
        Class { vms: 3, writes_per_s: SMALL_WRITES_PER_S, kib: 4, depth: 128 },
    ])
}

#[test]
fn long_reads_that_wait_their_turn_are_answered_rightly_through_a_migration_and_a_failover() {
    tell(|world| {
        let storm = |world: &mut World| -> Verdict {
            for _ in 0..100 {
                for volume in Vec::from_iter(world.volumes()) {
                    if world.accepts(volume) {
                        world.request(Verb::Read, volume, 0..512);
                    }
                }
                world.run_for(ms(1))?;
            }
            Ok(())
        };
        storm(world)?;
        assert!(world.shard(TARGET).expect("it runs").stats().paced_reads > 0);
        world.begin(0, DESTINATION, Plan::Migrate { finish_after: ms(20), abort_after: None });
        storm(world)?;
        world.inflict(Fault::Pause(TARGET), ms(700));
        storm(world)?;
        world.run_for(ms(2000))?;
        assert_eq!(world.home(0), Some(DESTINATION));
        assert_eq!(changes(world), [1, 1, 0]);
        assert_stall(world, ms(1000));
        Ok(())
    });
}
