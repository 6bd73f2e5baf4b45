//! All that a swarm can do to its world.

use std::time::Duration;

use baton_proto::admin::Limits;
use baton_proto::limits::REPLICAS;
use baton_proto::{Op, VolumeId};
use strum::VariantArray;

use super::{Swarm, any_placement};
use crate::check::Verdict;
use crate::dice::{ms, us};
use crate::guest::{BLOCK_SECTORS, VOLUME_BLOCKS};
use crate::{Ailments, Fault, Kind, Load, Pid, Plan, Verb};

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
pub enum Act {
    CutLink,
    Isolate,
    Split,
    /// A target is cut off with its owner, and the VM is moved away.
    Maroon,
    Glitch,
    Flap,
    Lag,
    /// A node limps in one way or another, for long enough to be condemned.
    Sicken,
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
    /// A disk forgets writes whose only other copy is on a target that has fallen silent.
    Amnesia,
    Rot,
    Flood,
    Migrate,
    /// Guests hammer one block while their VM moves, or its agent restarts.
    Frenzy,
    Reattach,
    Place,
    Transfer,
    OldCall,
    Grow,
    Limit,
    /// Any VM but the first is detached, and its volumes are deleted.
    Delete,
    // Flat clusters have none of the rest.
    Stall,
    Blackhole,
    RackOff,
    RackCut,
    EmptyRack,
    /// One replica moves to another shard of its node, or another node of its rack.
    Shift,
    /// A replica shifts while a second is wiped. That one is killed in mid-rebuild, and then maybe
    /// the third.
    Pileup,
    /// It gets on only if the controller does its upkeep.
    RemoveNode,
}

impl Swarm {
    pub(super) fn act(&mut self, act: Act, victim: Pid, other: Pid) -> Verdict {
        let (volume, node) = (self.volume(), victim % self.world.shard_pids().end);
        let Self { dice, world, longest, .. } = self;
        let shortest = if dice.percent(30) { ms(1) } else { *longest / 4 };
        let (span, everyone) = (dice.span(shortest, *longest), world.everyone());
        let (from, to, layout) = (victim, other, world.layout());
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
                island.extend(world.targets(volume).last().map(|&it| layout.machine_of(it)));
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
            Act::Sicken => {
                let (span, by, percent) =
                    (span + ms(1000), dice.span(ms(10), ms(300)), dice.within(2..=30));
                let machine = layout.machine_of(node);
                let others = everyone.into_iter().filter(|&other| other != machine);
                let paths = others.flat_map(|other| [(machine, other), (other, machine)]);
                let faults = match dice.below(5) {
                    0 => paths.map(|(from, to)| Fault::Loss { from, to, percent }).collect(),
                    1 => paths.map(|(from, to)| Fault::Lag { from, to, by }).collect(),
                    2 => vec![Fault::Bottleneck { to: node, bytes_per_s: 1_000_000 }],
                    3 => {
                        vec![Fault::Disk(node, Ailments { read_delay: by, ..Ailments::default() })]
                    }
                    _ => vec![Fault::Starve(node, by)],
                };
                faults.into_iter().for_each(|fault| world.inflict(fault, span));
            }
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
            Act::Stall => world.inflict(Fault::Stall(node), span),
            Act::Blackhole => world.inflict(Fault::Blackhole { from, to }, span),
            Act::RackOff => {
                for node in layout.domain(node) {
                    if world.may_crash(node) {
                        world.inflict(Fault::PowerOff(node), span);
                    }
                }
            }
            Act::RackCut => {
                let rack = layout.domain(node);
                let rest: Vec<_> = everyone.into_iter().filter(|it| !rack.contains(it)).collect();
                world.partition(&rack, &rest, span);
            }
            Act::EmptyRack if world.may_wipe_a_rack() => world.wipe_rack(node, span),
            Act::Kill | Act::PowerOff | Act::EmptyRack => {}
            Act::Shift => _ = self.shift(volume),
            Act::RemoveNode => world.begin_removal(node),
            Act::Pileup => self.pile_up(volume, span)?,
            Act::Clock if dice.percent(50) => {
                world.inflict(Fault::ClockJump(victim, dice.span(ms(50), ms(1_000_000))), span);
            }
            Act::Clock => world.inflict(Fault::Drift(victim, dice.pick(&[10, 50, 200, 500])), span),
            Act::SlowDisk | Act::FailingDisk | Act::FullDisk => self.ail(act, node, span),
            Act::Amnesia => self.amnesia(volume, span)?,
            Act::Frenzy => self.frenzy(volume)?,
            Act::EmptyDisk | Act::OldDisk | Act::Rot => self.harm(act, node, span),
            _ => self.operate(act, volume, node),
        }
        Ok(())
    }

    fn ail(&mut self, act: Act, node: Pid, span: Duration) {
        let (dice, mut ailments) = (&mut self.dice, Ailments::default());
        match act {
            Act::SlowDisk => ailments.delay = dice.span(ms(2), ms(500)),
            Act::FailingDisk if dice.percent(40) => {
                ailments.failing_reads_percent = dice.pick(&[50, 100]);
            }
            Act::FailingDisk if dice.percent(25) => ailments.has_dead_sector = true,
            Act::FailingDisk => ailments.failing_percent = dice.pick(&[5, 50, 100]),
            _ => ailments.free_bytes = Some(dice.pick(&[0, 64 << 10, 1 << 20])),
        }
        let is_one_drive = !self.is_flat && dice.percent(50);
        let fault = match is_one_drive {
            true => Fault::Drive(node, self.world.any_bay(node), ailments),
            false => Fault::Disk(node, ailments),
        };
        self.world.inflict(fault, span);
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
            _ if dice.percent(20) => world.garble_reads(node, dice.pick(&[10, 100]), span),
            _ if dice.percent(25) => world.make_unreadable(node, dice.pick(&[1, 3, 30])),
            _ => world.flip_bits(node, dice.pick(&[1, 3, 30])),
        }
    }

    fn amnesia(&mut self, volume: VolumeId, span: Duration) -> Verdict {
        let Self { dice, world, .. } = self;
        let mut nodes = world.placement(volume);
        nodes.sort_by_key(|node| (world.targets(volume).last() != Some(node), dice.entropy()));
        let ([target, forgetter, laggard], everyone) = (nodes, world.everyone());
        let Some(backup) = world.back_up(forgetter) else { return Ok(()) };
        world.partition(&[laggard], &everyone, ms(1200));
        world.run_for(ms(1200))?;
        world.partition(&[target], &everyone, span + ms(800));
        if dice.percent(70) && world.may_restore(&backup) {
            world.restore(&backup, ms(1));
        } else if world.may_harm(forgetter) {
            world.wipe(forgetter, ms(1));
        }
        Ok(())
    }

    /// Returns the two shards that stay.
    fn shift(&mut self, volume: VolumeId) -> [Pid; 2] {
        let Self { dice, world, .. } = self;
        let (layout, mut placed) = (world.layout(), world.placement(volume));
        placed.rotate_left(dice.index(REPLICAS));
        let [from, stay @ ..] = placed;
        let is_free = |&node: &Pid| stay.iter().all(|&it| layout.machine_of(it) != node);
        let near =
            layout.domain(from).into_iter().filter(is_free).flat_map(|it| layout.siblings(it));
        if let Some(to) = dice.choose(near.filter(|&to| to != from)) {
            world.place(volume, [to, stay[0], stay[1]]);
        }
        stay
    }

    fn pile_up(&mut self, volume: VolumeId, span: Duration) -> Verdict {
        let [second, third] = self.shift(volume);
        let Self { dice, world, .. } = self;
        world.run_for(dice.span(us(100), ms(30)))?;
        if world.may_harm(second) {
            world.wipe(second, dice.span(ms(1), ms(100)));
        }
        world.run_until_sent(ms(500), dice.pick(&[Kind::Members, Kind::Snapshot, Kind::Patch]))?;
        for node in [second, third].into_iter().take(dice.pick(&[1, 2])) {
            if world.may_crash(node) {
                world.inflict(Fault::Kill(node), span);
            }
            world.run_for(dice.span(ms(1), ms(300)))?;
        }
        Ok(())
    }

    fn frenzy(&mut self, volume: VolumeId) -> Verdict {
        let Self { dice, world, load, .. } = self;
        let (vm, host) = (world.vm_of(volume), dice.choose(world.host_pids()));
        let (pause, partial_percent) = (Some(ms(1)), 60);
        world.set_load(Load { pause, depth: 2, partial_percent, is_narrow: true, ..Load::STEADY });
        world.run_for(ms(2))?;
        match world.home(vm) {
            Some(home) if dice.percent(25) => world.inflict(Fault::Kill(home), us(10)),
            _ => {
                let abort_after = dice.percent(40).then(|| dice.span(ms(2), ms(12)));
                let plan = Plan::Migrate { finish_after: ms(15), abort_after };
                world.begin(vm, host.expect("there are hosts"), plan);
            }
        }
        world.run_for(ms(12))?;
        world.set_load(*load);
        Ok(())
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
            Act::Place => world.place(volume, any_placement(dice, world.layout())),
            Act::Transfer => {
                let to = dice.percent(50).then_some(world.layout().shard_of(node));
                world.ask(volume, Op::Transfer { to });
            }
            Act::Grow => world.grow(volume, dice.pick(&[1, 3, 100])),
            Act::Limit => {
                let iops = dice.pick(&[None, Some(200), Some(2000)]);
                world
                    .limit(volume, Limits { iops, bytes_per_s: dice.pick(&[None, Some(8 << 20)]) });
            }
            Act::Delete if vm > 0 => world.delete(vm),
            Act::Delete => {}
            _ => (0..dice.within(1..=5)).for_each(|_| world.repeat_an_old_call()),
        }
    }
}
