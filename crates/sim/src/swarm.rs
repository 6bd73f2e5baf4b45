//! One seed's run. The seed picks a cluster, a load and a few kinds of trouble, and then strikes at
//! random. Leaving most kinds out of each run lets the rest go deeper (Groce et al., "Swarm
//! testing").

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use baton_core::shard::Memory;
use baton_proto::limits::REPLICAS;
use baton_proto::{NodeId, Op, ShardId, VolumeId};
use strum::VariantArray;

use crate::check::{Promise, Verdict, Violation};
use crate::dice::{Dice, ms, us};
use crate::guest::{BLOCK_SECTORS, VOLUME_BLOCKS};
use crate::{Ailments, Backup, Fault, Kind, Load, Pid, Plan, Shape, Trace, Verb, World};

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
enum Act {
    CutLink,
    Isolate,
    Split,
    /// A target is cut off with its owner, and the VM is moved away.
    Maroon,
    Glitch,
    Flap,
    Lag,
    Garble,
    Reset,
    Pause,
    Kill,
    PowerOff,
    Blackout,
    SlowDisk,
    FailingDisk,
    FullDisk,
    Clock,
    EmptyDisk,
    OldDisk,
    Rot,
    Flood,
    Migrate,
    Reattach,
    Place,
    HandOver,
    OldCall,
}

/// The moments at which a fault may lie in wait.
const AMBUSHES: [Kind; 10] = {
    use Kind::*;
    [Claim, Committed, Appended, Members, Snapshot, Dismiss, Canvass, Ballot, TakeOver, Patch]
};

/// What a run that kept every promise has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub simulated: Duration,
    pub requests: u64,
    pub messages: u64,
    pub acts: u64,
    pub target_changes: u64,
    pub snapshots: u64,
}

impl std::ops::Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            simulated: self.simulated + other.simulated,
            requests: self.requests + other.requests,
            messages: self.messages + other.messages,
            acts: self.acts + other.acts,
            target_changes: self.target_changes + other.target_changes,
            snapshots: self.snapshots + other.snapshots,
        }
    }
}

pub fn run(seed: u64, trace: Trace) -> Verdict<Tally> {
    catch_unwind(AssertUnwindSafe(|| Swarm::new(seed, trace)?.run())).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        let detail = text.or(panic.downcast_ref::<String>().cloned()).unwrap_or_default();
        Err(Violation { promise: Promise::NoPanic, detail })
    })
}

struct Swarm {
    dice: Dice,
    world: World,
    vms: usize,
    acts: Vec<Act>,
    backups: Vec<Backup>,
    /// The longest that a fault lasts.
    longest: Duration,
}

impl Swarm {
    fn new(seed: u64, trace: Trace) -> Verdict<Self> {
        let mut dice = Dice::new(seed);
        let (nodes, hosts) = (dice.pick(&[3, 3, 4, 4, 5]), dice.pick(&[2, 2, 3]));
        let disks: &[usize] = dice.pick(&[&[1][..], &[1], &[2], &[3], &[1, 1], &[2, 1], &[2, 2]]);
        let vm = |&disks: &usize| (0..disks).map(|_| some_nodes(&mut dice, nodes)).collect();
        let vms = disks.iter().map(vm).collect();
        let shape =
            Shape { nodes, hosts, memory: dice.pick(&[Memory::DEFAULT, Memory::TINY]), vms };

        let share = dice.pick(&[15, 30, 50, 100]);
        let mut acts = vec![dice.pick(Act::VARIANTS)];
        for &act in Act::VARIANTS {
            let copies = if dice.percent(share) { dice.pick(&[1, 1, 3]) } else { 0 };
            acts.extend(std::iter::repeat_n(act, copies));
        }
        let longest = dice.pick(&[ms(300), ms(1200), ms(1200), ms(4000)]);
        let world = World::new(dice.fork(), &shape, trace)?;
        Ok(Self { dice, world, vms: disks.len(), acts, backups: Vec::new(), longest })
    }

    fn run(mut self) -> Verdict<Tally> {
        let load = self.choose_load();
        self.world.set_load(load);
        if self.dice.percent(80) {
            self.world.wait_until_attached()?;
        }
        let gap = self.dice.pick(&[ms(100), ms(400), ms(400), ms(1500)]);
        let ambush_percent = self.dice.pick(&[0, 30, 80]);
        let (mut acts, end) = (0, self.world.now() + self.dice.span(ms(2000), ms(10_000)));
        while self.world.now() < end {
            let sighted = if self.dice.percent(ambush_percent) {
                self.world.run_until_sent(gap, self.dice.pick(&AMBUSHES))?
            } else {
                self.world.run_for(self.dice.span(gap / 16, gap)).map(|()| None)?
            };
            let (a, b) = sighted.unwrap_or_else(|| (self.victim(), self.victim()));
            let (victim, other) = self.dice.pick(&[(a, b), (b, a)]);
            let act = self.dice.pick(&self.acts);
            self.act(act, victim, other)?;
            self.world.run_for(self.dice.span(us(100), gap / 4))?;
            acts += 1;
        }
        // Requests wake what has gone to sleep, and so can hide that it never would have.
        if self.dice.percent(50) {
            self.world.set_load(Load::IDLE);
        }
        let mut world = self.world.finish()?;
        let traffic = world.take_traffic();
        let changes = world.volumes().into_iter().map(|v| world.targets(v).len() as u64 - 1);
        Ok(Tally {
            simulated: world.now() - Default::default(),
            requests: world.answered(),
            messages: traffic.all_messages(),
            acts,
            target_changes: changes.sum(),
            snapshots: traffic.messages(Kind::Snapshot),
        })
    }

    fn choose_load(&mut self) -> Load {
        let dice = &mut self.dice;
        let (pause, depth) = dice.pick(&[(30, 1), (60, 3), (150, 4), (400, 12), (3000, 4)]);
        Load {
            pause: Some(ms(pause)),
            depth,
            read_percent: dice.pick(&[10, 40, 70]),
            trim_percent: dice.pick(&[0, 5, 30]),
            partial_percent: dice.pick(&[0, 20, 70]),
            large_percent: dice.pick(&[0, 0, 0, 2]),
        }
    }

    fn act(&mut self, act: Act, victim: Pid, other: Pid) -> Verdict {
        let (volume, node) = (self.volume(), victim % self.world.node_pids().end);
        let Self { dice, world, longest, .. } = self;
        let shortest = if dice.percent(30) { ms(1) } else { *longest / 4 };
        let (span, everyone) = (dice.span(shortest, *longest), world.everyone());
        let (from, to) = (victim, other);
        match act {
            Act::CutLink if dice.percent(50) => world.cut(&[from], &[to], span),
            Act::CutLink => world.partition(&[from], &[to], span),
            Act::Isolate => match dice.below(4) {
                0 => world.cut(&[victim], &everyone, span),
                1 => world.cut(&everyone, &[victim], span),
                2 => world.partition(&[node], &Vec::from_iter(world.node_pids()), span),
                _ => world.partition(&[victim], &everyone, span),
            },
            Act::Split => {
                let (a, b): (Vec<_>, Vec<_>) = everyone.iter().partition(|_| dice.percent(50));
                world.partition(&a, &b, span);
            }
            Act::Maroon => {
                let vm = world.vm_of(volume);
                let mut island = Vec::from_iter(world.home(vm));
                island.extend(world.targets(volume).last());
                let rest: Vec<_> =
                    everyone.into_iter().filter(|pid| !island.contains(pid)).collect();
                world.partition(&island, &rest, span + ms(500));
                let plan = Plan::Migrate { finish_after: ms(10), abort_after: None };
                let host = world.host_pids().find(|host| rest.contains(host));
                world.begin(vm, host.expect("there are two hosts"), plan);
            }
            Act::Glitch => world.cut(&everyone, &everyone, span),
            Act::Flap => {
                for _ in 0..dice.within(2..=4) {
                    let period = dice.span(ms(40), ms(700));
                    world.partition(&[victim], &everyone, period / 2);
                    world.run_for(period)?;
                }
            }
            Act::Lag => world.inflict(Fault::Lag { from, to, by: dice.span(ms(1), ms(600)) }, span),
            Act::Garble => {
                let percent = dice.pick(&[5, 30, 90]);
                for peer in everyone.into_iter().filter(|_| dice.percent(70)) {
                    world.inflict(Fault::Garble { from, to: peer, percent }, span);
                    world.inflict(Fault::Garble { from: peer, to: from, percent }, span);
                }
            }
            Act::Reset => world.inflict(Fault::Reset { at: victim, peer: other }, span),
            Act::Pause => world.inflict(Fault::Pause(victim), span),
            Act::Kill if world.may_crash(victim) => world.inflict(Fault::Kill(victim), span),
            Act::PowerOff if world.may_crash(victim) => {
                world.inflict(Fault::PowerOff(victim), span)
            }
            Act::Blackout => {
                let struck = if dice.percent(50) { everyone } else { world.node_pids().collect() };
                for pid in struck {
                    if world.may_crash(pid) {
                        world.inflict(Fault::PowerOff(pid), dice.span(ms(1), *longest));
                    }
                }
            }
            Act::Kill | Act::PowerOff => {}
            Act::Clock if dice.percent(50) => {
                world.inflict(Fault::ClockJump(victim, dice.span(ms(50), ms(1_000_000))), span);
            }
            Act::Clock => world.inflict(Fault::Drift(victim, dice.pick(&[10, 50, 200, 500])), span),
            Act::SlowDisk | Act::FailingDisk | Act::FullDisk => self.ail(act, node, span),
            Act::EmptyDisk | Act::OldDisk | Act::Rot => self.harm(act, node, span),
            _ => self.operate(act, volume, node),
        }
        Ok(())
    }

    fn ail(&mut self, act: Act, node: Pid, span: Duration) {
        let (dice, mut ailments) = (&mut self.dice, Ailments::default());
        match act {
            Act::SlowDisk => ailments.delay = dice.span(ms(2), ms(500)),
            Act::FailingDisk => ailments.failing_percent = dice.pick(&[5, 50, 100]),
            _ => ailments.free_bytes = Some(dice.pick(&[0, 64 << 10, 1 << 20])),
        }
        self.world.inflict(Fault::Disk(node, ailments), span);
    }

    fn harm(&mut self, act: Act, node: Pid, span: Duration) {
        let Self { dice, world, backups, .. } = self;
        match act {
            Act::OldDisk => match dice.choose(backups.iter().filter(|b| world.may_restore(b))) {
                Some(backup) => world.restore(backup, span),
                None => backups.extend(world.back_up(node)),
            },
            _ if !world.may_harm(node) => {}
            Act::EmptyDisk => world.wipe(node, span),
            _ if dice.percent(20) => world.fail_reads(node, dice.pick(&[10, 100]), span),
            _ => world.flip_bits(node, dice.pick(&[1, 3, 30])),
        }
    }

    fn operate(&mut self, act: Act, volume: VolumeId, node: Pid) {
        let Self { dice, world, .. } = self;
        let vm = dice.index(self.vms);
        let host = dice.choose(world.host_pids()).expect("there are hosts");
        match act {
            Act::Flood => {
                for _ in 0..dice.within(2..=8) {
                    let first = dice.below(VOLUME_BLOCKS / 64) * 64 * BLOCK_SECTORS;
                    let sectors = first..first + dice.pick(&[16, 64]) * BLOCK_SECTORS;
                    world.request(Verb::Write, volume, sectors);
                }
            }
            Act::Migrate => {
                let finish_after = dice.span(us(500), ms(1000));
                let abort_after = dice.percent(50).then(|| dice.span(ms(1), ms(300)));
                world.begin(vm, host, Plan::Migrate { finish_after, abort_after });
            }
            Act::Reattach => world.begin(vm, host, Plan::Attach),
            Act::Place => world.place(volume, some_nodes(dice, world.node_pids().end)),
            Act::HandOver => {
                let shard = ShardId { node: NodeId(node as u64), index: 0 };
                world.ask(volume, Op::HandOver { to: dice.percent(50).then_some(shard) });
            }
            _ => (0..dice.within(1..=5)).for_each(|_| world.repeat_an_old_call()),
        }
    }

    fn volume(&mut self) -> VolumeId {
        self.dice.pick(&self.world.volumes())
    }

    /// Targets suffer most, and then the other nodes.
    fn victim(&mut self) -> Pid {
        let volume = self.volume();
        match (self.dice.below(3), self.world.targets(volume).last()) {
            (0, Some(&target)) => target,
            (1, _) => self.dice.index(self.world.node_pids().end),
            _ => self.dice.pick(&self.world.everyone()),
        }
    }
}

fn some_nodes(dice: &mut Dice, nodes: usize) -> [Pid; REPLICAS] {
    let mut left: Vec<Pid> = (0..nodes).collect();
    std::array::from_fn(|_| left.swap_remove(dice.index(left.len())))
}
