//! One fault or two that last, in a cluster that has mended itself. P4's 10 s are judged while they
//! last, for every VM whose volumes still have a majority that could serve.
//!
//! A fault either takes a node out, cuts one link, or leaves a node limping. One that limps is mild
//! enough that the link or the drive could carry the load in time. It has dice of its own.

use std::time::Duration;

use baton_core::shard::Shard;
use baton_proto::{Op, Time, VolumeId};
use strum::VariantArray;

use crate::check::Verdict;
use crate::dice::{Dice, ms};
use crate::guest::{BLOCK_SECTORS, VOLUME_BLOCKS};
use crate::{Ailments, Fault, Load, Pid, Plan, Verb, World};

/// Until the run heals it.
const FOR_GOOD: Duration = ms(1_000_000);
const HUNG_READ: Duration = ms(15_000);
const STEP: Duration = ms(50);

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
enum Trouble {
    Kill,
    PowerOff,
    Pause,
    Stall,
    /// From everyone or from the nodes alone, one way or both.
    Isolate,
    HungDrive,
    UnpluggedDrive,
    FailingWrites,
    // The rest leave the node in a majority.
    CutLink,
    CutFromHosts,
    Lag,
    LaggingLink,
    Loss,
    Bottleneck,
    SlowDrive,
    HungReads,
    FailingReads,
    FlakyWrites,
    Full,
    Starve,
    Stutter,
    Drift,
}

pub struct LastingFaults {
    dice: Dice,
    out: Vec<Pid>,
    full: Vec<Pid>,
    cut: Vec<[Pid; 2]>,
    /// Each is out once its log waits for a read that would make room.
    holding_reads: Vec<Pid>,
    hidden_from_hosts: Vec<Pid>,
    /// Each node, with how long it is paused, how often, and when next.
    stutters: Vec<(Pid, Duration, Duration, Time)>,
    story: String,
}

impl LastingFaults {
    pub fn new(seed: u64, percent: u64) -> Option<Self> {
        let mut dice = Dice::new(seed.rotate_left(40) ^ 0x1a57);
        let (out, full, cut, holding_reads, hidden_from_hosts, stutters, story) =
            Default::default();
        let is_due = dice.percent(percent);
        is_due.then_some(Self {
            dice,
            out,
            full,
            cut,
            holding_reads,
            hidden_from_hosts,
            stutters,
            story,
        })
    }

    pub fn drill(mut self, world: &mut World, load: Load) -> Verdict {
        let dice = &mut self.dice;
        // Partial writes to one block go one by one, so a deep queue would wait by arithmetic.
        let pause = dice.percent(80).then(|| dice.pick(&[ms(150), ms(1000)]));
        let load = Load { pause, depth: load.depth.min(2), large_percent: 0, ..load };
        world.keep_up(None);
        world.set_load(load);
        world.take_longest_stall();
        let volume = dice.pick(&world.volumes());
        for _ in 0..self.dice.pick(&[1, 2, 2, 2]) {
            let calm = self.dice.pick(&[ms(1), ms(300), ms(3000)]);
            self.run_for(world, calm)?;
            self.strike(world, volume);
        }
        match self.dice.below(8) {
            0 => world.ask(volume, Op::Transfer { to: None }),
            1 => {
                let host = self.dice.choose(world.host_pids()).expect("there are hosts");
                let plan = Plan::Migrate { finish_after: ms(100), abort_after: None };
                world.begin(world.vm_of(volume), host, plan);
            }
            _ => {}
        }
        for span in [ms(1), self.dice.pick(&[ms(1500), ms(1500), ms(12_000)])] {
            self.run_for(world, span)?;
            for volume in world.volumes() {
                let first = self.dice.below(VOLUME_BLOCKS - 16) * BLOCK_SECTORS;
                world.offer(Verb::Read, volume, first..first + 16 * BLOCK_SECTORS);
                world.offer(Verb::Write, volume, first..first + BLOCK_SECTORS);
            }
        }
        world.set_load(Load::IDLE);
        self.run_for(world, STEP)?;
        while self.run_for(world, STEP)? {}
        if !self.holding_reads.is_empty() {
            // Those under way take their time, though the drive is mended.
            world.heal()?;
            world.run_for(HUNG_READ)?;
        }
        Ok(())
    }

    /// Returns whether a request that is judged still waits.
    fn run_for(&mut self, world: &mut World, span: Duration) -> Verdict<bool> {
        let end = world.now() + span;
        loop {
            for (node, stall, period, at) in &mut self.stutters {
                if *at <= world.now() {
                    *at = world.now() + *period;
                    world.inflict(Fault::Pause(*node), *stall);
                }
            }
            world.run_for(STEP.min(end - world.now()))?;
            for &node in &self.holding_reads {
                let mut shards = world.layout().siblings(node).filter_map(|it| world.shard(it));
                let is_held = |it: &Shard<_>| it.report().health.flush_us >= 1_000_000;
                if !self.out.contains(&node) && shards.any(is_held) {
                    self.out.push(node);
                }
            }
            let mut roomless = world.volumes();
            roomless.retain(|&it| !self.could_serve(world, it, &self.full));
            let could_serve = |it| self.could_serve(world, it, &[]);
            let waits = world.judge_waits(could_serve, &roomless, &self.story)?;
            if world.now() >= end {
                return Ok(waits);
            }
        }
    }

    /// Whether two of its nodes, other than those that it must do `without`, work and reach each other, and the hosts reach one of them.
    fn could_serve(&self, world: &World, volume: VolumeId, without: &[Pid]) -> bool {
        let [a, b, c] = world.placement(volume).map(|it| world.layout().machine_of(it));
        [[a, b], [b, c], [a, c]].into_iter().any(|pair| {
            pair.iter().all(|it| !self.out.contains(it) && !without.contains(it))
                && !self.cut.iter().any(|link| link.iter().all(|it| pair.contains(it)))
                && pair.iter().any(|it| !self.hidden_from_hosts.contains(it))
        })
    }

    fn strike(&mut self, world: &mut World, volume: VolumeId) {
        let (dice, layout, well) = (&mut self.dice, world.layout(), Ailments::default());
        let mut shards = world.placement(volume);
        shards.sort_by_key(|_| dice.entropy());
        if let Some(at) = shards.iter().position(|it| Some(it) == world.targets(volume).last())
            && dice.percent(30)
        {
            shards.swap(0, at);
        }
        let (shard, [node, peer, _]) = (shards[0], shards.map(|it| layout.machine_of(it)));
        let trouble = dice.pick(Trouble::VARIANTS);
        let others: Vec<_> = world.everyone().into_iter().filter(|&it| it != node).collect();
        let paths = || others.iter().flat_map(|&other| [(node, other), (other, node)]);
        let (by, percent) = (dice.span(ms(10), ms(300)), dice.within(2..=10));
        let disk = |ailments| vec![Fault::Disk(node, ailments)];
        let faults = match trouble {
            // Damage that has yet to be found may have left the only good copy on that drive.
            Trouble::HungReads | Trouble::FailingReads if world.is_any_node_damaged() => return,
            Trouble::Kill => vec![Fault::Kill(node)],
            Trouble::PowerOff => vec![Fault::PowerOff(node)],
            Trouble::Pause => vec![Fault::Pause(node)],
            Trouble::Stall => vec![Fault::Stall(shard)],
            Trouble::Isolate => {
                let (ways, spares_hosts) = (dice.below(3), dice.percent(40));
                let is_cut = |&(from, to): &(Pid, Pid)| {
                    [from == node, to == node, true][ways as usize]
                        && !(spares_hosts && from.max(to) >= layout.nodes)
                };
                paths().filter(is_cut).map(|(from, to)| Fault::Cut { from, to }).collect()
            }
            Trouble::HungDrive => disk(Ailments { is_hung: true, ..well }),
            Trouble::UnpluggedDrive => disk(Ailments { is_unplugged: true, ..well }),
            Trouble::FailingWrites => disk(Ailments { failing_percent: 100, ..well }),
            Trouble::CutLink => {
                self.cut.push([node, peer]);
                let ways = [(node, peer), (peer, node)].into_iter().take(dice.pick(&[1, 2]));
                ways.map(|(from, to)| Fault::Cut { from, to }).collect()
            }
            Trouble::CutFromHosts => {
                self.hidden_from_hosts.push(node);
                world.host_pids().map(|from| Fault::Cut { from, to: node }).collect()
            }
            Trouble::Lag => paths().map(|(from, to)| Fault::Lag { from, to, by: by / 2 }).collect(),
            Trouble::LaggingLink => vec![Fault::Lag { from: node, to: peer, by }],
            Trouble::Loss => paths().map(|(from, to)| Fault::Loss { from, to, percent }).collect(),
            Trouble::Bottleneck => vec![Fault::Bottleneck { to: shard, bytes_per_s: 1_000_000 }],
            Trouble::SlowDrive => disk(Ailments { delay: by, ..well }),
            Trouble::HungReads => {
                self.holding_reads.push(node);
                disk(Ailments { read_delay: HUNG_READ, ..well })
            }
            Trouble::FailingReads => {
                disk(Ailments { failing_reads_percent: dice.pick(&[50, 100]), ..well })
            }
            Trouble::FlakyWrites => disk(Ailments { failing_percent: 5, ..well }),
            Trouble::Full => {
                self.full.push(node);
                disk(Ailments { free_bytes: Some(0), ..well })
            }
            Trouble::Starve => vec![Fault::Starve(node, by / 3)],
            Trouble::Stutter => {
                self.stutters.push((node, by + ms(200), ms(1000), world.now()));
                Vec::new()
            }
            Trouble::Drift => vec![Fault::Drift(node, dice.pick(&[50, 200]))],
        };
        if trouble as usize <= Trouble::FailingWrites as usize {
            self.out.push(node);
        }
        self.story += &format!(", {trouble:?} on {node}");
        faults.into_iter().for_each(|fault| world.inflict(fault, FOR_GOOD));
    }
}
