//! Runs in which a voter is demoted after a moment's absence, so that every other act meets volumes with
//! two voters, and changes that are half made. It has dice of its own.

use std::time::Duration;

use baton_proto::VolumeId;

use super::any_placement;
use super::old_disks::take_away;
use crate::check::Verdict;
use crate::dice::{Dice, ms, us};
use crate::guest::BLOCK_SECTORS;
use crate::{Ailments, Fault, Kind, Load, Pid, Verb, World};

const FOR_GOOD: Duration = ms(1_000_000);

pub struct DemotionActs {
    dice: Dice,
    pub after: Duration,
    percent: u64,
}

impl DemotionActs {
    pub fn new(seed: u64, percent: u64) -> Option<Self> {
        let mut dice = Dice::new(seed.rotate_left(48) ^ 0xde30);
        let is_due = dice.percent(percent);
        let (after, percent) = (dice.pick(&[ms(0), ms(0), ms(900)]), dice.pick(&[0, 20, 50]));
        is_due.then_some(Self { dice, after, percent })
    }

    /// One member goes away. At some step of its demotion or promotion, a survivor is struck.
    pub fn maybe_act(&mut self, world: &mut World, longest: Duration) -> Verdict {
        let dice = &mut self.dice;
        if !dice.percent(self.percent) {
            return Ok(());
        }
        let volume = dice.pick(&world.volumes());
        let mut nodes = world.placement(volume);
        nodes.sort_by_key(|_| dice.entropy());
        let ([absent, first, second], span) = (nodes, dice.span(ms(1), longest));
        let early = world.back_up(second).filter(|_| dice.percent(50));
        let absence = 2 * self.after + dice.span(ms(400), ms(900));
        take_away(world, dice, absent, absence);
        for _ in 0..dice.within(1..=4) {
            world.run_until_sent(absence, Kind::Members)?;
        }
        world.run_for(dice.pick(&[us(1), us(300), ms(2)]))?;
        let backup = early.or_else(|| world.back_up(second));
        let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
        let outage = span + ms(1500);
        match dice.below(8) {
            0 | 1 if world.may_harm(first) => world.wipe(first, span),
            2 => world.inflict(Fault::Disk(first, full), span),
            3 if world.volumes().contains(&volume) => {
                world.place(volume, any_placement(dice, world.layout()))
            }
            _ => take_away(world, dice, first, outage),
        }
        world.run_for(dice.pick(&[us(1), outage - ms(100)]))?;
        write(world, volume);
        world.run_for(dice.span(us(200), ms(50)))?;
        if let Some(backup) = backup.filter(|it| dice.percent(60) && world.may_go_back(it)) {
            take_away(world, dice, absent, span + ms(1500));
            world.inflict(Fault::Kill(world.controller_pid()), dice.span(ms(1), ms(2000)));
            world.go_back(&backup, true, dice.span(ms(1), ms(100)));
            if let Some(home) = world.home(0).filter(|_| dice.percent(50)) {
                world.inflict(Fault::Kill(home), ms(10));
            }
        }
        Ok(())
    }

    /// Rot that nobody has found may have left the only good copy on the node that would go away.
    pub fn wants_drill(&mut self, world: &World) -> bool {
        self.dice.percent(40) && !world.is_any_node_damaged() && !world.volumes().is_empty()
    }

    /// In a cluster that has mended itself, a node stays away until it has no vote. Then any of the
    /// others may reboot, and no wait is excused.
    pub fn drill(mut self, world: &mut World, load: Load) -> Verdict {
        let dice = &mut self.dice;
        let placement = world.placement(dice.pick(&world.volumes()));
        let absent = world.layout().machine_of(dice.pick(&placement));
        world.demote_after(Some(ms(2000)));
        world.set_load(Load { depth: load.depth.min(2), large_percent: 0, ..load });
        let backup = world.back_up(absent).filter(|it| world.may_go_back(it));
        world.run_for(dice.span(ms(1), ms(500)))?;
        take_away(world, dice, absent, FOR_GOOD);
        world.demand_demotion_of(absent)?;
        for _ in 0..dice.within(1..=2) {
            let percent = dice.pick(&[40, 100]);
            for node in world.node_pids().filter(|&it| it != absent) {
                if dice.percent(percent) {
                    world.inflict(Fault::PowerOff(node), dice.span(ms(1), ms(500)));
                }
            }
            world.run_for(ms(500))?;
            world.demand_progress()?;
        }
        match (dice.below(3), backup) {
            (0, Some(backup)) => world.go_back(&backup, true, ms(1)),
            (1, Some(_)) => world.wipe(absent, ms(1)),
            _ => return_during_rebuild(world, dice, absent)?,
        }
        Ok(())
    }
}

/// The node's replicas are placed elsewhere, and it returns while their rebuild stands still. The volumes
/// must then do without another node, with no operator.
fn return_during_rebuild(world: &mut World, dice: &mut Dice, absent: Pid) -> Verdict {
    let layout = world.layout();
    let placed = Vec::from_iter(world.volumes().into_iter().flat_map(|it| world.placement(it)));
    let is_spare = |node: &Pid| placed.iter().all(|&it| layout.machine_of(it) != *node);
    let Some(spare) = world.node_pids().find(is_spare).filter(|_| world.are_volumes_spread())
    else {
        return Ok(());
    };
    world.keep_up(None);
    world.inflict(Fault::Pause(spare), FOR_GOOD);
    for volume in world.volumes() {
        let moved = |it| if layout.machine_of(it) == absent { spare } else { it };
        world.place(volume, world.placement(volume).map(moved));
    }
    world.run_for(dice.span(ms(1), ms(1000)))?;
    world.heal()?;
    world.inflict(Fault::Pause(spare), FOR_GOOD);
    world.demand_three_voters()?;
    let next = layout.machine_of(dice.pick(&placed));
    take_away(world, dice, next, FOR_GOOD);
    world.demand_progress()
}

fn write(world: &mut World, volume: VolumeId) {
    if world.volumes().contains(&volume) {
        world.request(Verb::Write, volume, 0..BLOCK_SECTORS);
    }
}
