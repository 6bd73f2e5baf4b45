//! One seed's run. The seed picks a cluster, a load and a few kinds of trouble, and then strikes at
//! random. Leaving most kinds out of each run lets the rest go deeper (Groce et al., "Swarm
//! testing").

mod acts;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use baton_core::shard::Memory;
use baton_proto::VolumeId;
use baton_proto::limits::{EXTENT_BLOCKS, REPLICAS};
use strum::VariantArray;

use self::acts::Act;
use crate::check::{Promise, Verdict, Violation};
use crate::dice::{Dice, ms, us};
use crate::{Backup, Kind, Load, Pid, Shape, Trace, VOLUME_BLOCKS, World};

/// The moments at which a fault may lie in wait.
const AMBUSHES: [Kind; 11] = {
    use Kind::*;
    [
        Claim, Committed, Appended, Members, Snapshot, Dismiss, Canvass, Ballot, TakeOver, Confirm,
        Patch,
    ]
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
    load: Load,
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
        let memory = dice.pick(&[Memory::DEFAULT, Memory::TINY]);

        let share = dice.pick(&[15, 30, 50, 100]);
        let mut acts = vec![dice.pick(Act::VARIANTS)];
        for &act in Act::VARIANTS {
            let copies = if dice.percent(share) { dice.pick(&[1, 1, 3]) } else { 0 };
            acts.extend(std::iter::repeat_n(act, copies));
        }
        let longest = dice.pick(&[ms(300), ms(1200), ms(1200), ms(4000)]);
        let load = choose_load(&mut dice);
        let size_blocks = if acts.contains(&Act::Grow) { EXTENT_BLOCKS - 2 } else { VOLUME_BLOCKS };
        let shape = Shape { nodes, hosts, memory, size_blocks, vms };
        let world = World::new(dice.fork(), &shape, trace)?;
        Ok(Self { dice, world, vms: disks.len(), load, acts, backups: Vec::new(), longest })
    }

    fn run(mut self) -> Verdict<Tally> {
        self.world.set_load(self.load);
        if self.dice.percent(80) {
            self.world.wait_until_attached()?;
        }
        let gap = self.dice.pick(&[ms(100), ms(400), ms(400), ms(1500)]);
        let ambush_percent = self.dice.pick(&[0, 30, 80]);
        // A few runs are long enough to overflow the lists of past runs, epochs and owners.
        let length =
            if self.dice.percent(2) { ms(90_000) } else { self.dice.span(ms(2000), ms(10_000)) };
        let (mut acts, end) = (0, self.world.now() + length);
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
        if self.dice.percent(60) {
            let node = self.victim() % self.world.node_pids().end;
            let filled = self.dice.percent(30).then(|| self.dice.index(self.world.node_pids().end));
            self.world.demand_progress_without(node, filled)?;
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

fn choose_load(dice: &mut Dice) -> Load {
    let (pause, depth) = dice.pick(&[(30, 1), (60, 3), (150, 4), (400, 12), (3000, 4)]);
    Load {
        pause: Some(ms(pause)),
        depth,
        read_percent: dice.pick(&[10, 40, 70]),
        trim_percent: dice.pick(&[0, 5, 30]),
        partial_percent: dice.pick(&[0, 20, 70]),
        large_percent: dice.pick(&[0, 0, 0, 2]),
        is_narrow: dice.percent(15),
    }
}
