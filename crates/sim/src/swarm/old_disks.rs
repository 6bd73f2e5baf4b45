//! Disks that go back by any amount, whoever can tell. It has dice of its own, so that a seed which
//! failed before there were such disks still draws the same cluster, load and other acts.

use std::time::Duration;

use baton_proto::VolumeId;

use crate::check::Verdict;
use crate::dice::{Dice, ms, us};
use crate::guest::{BLOCK_SECTORS, VOLUME_BLOCKS};
use crate::{Backup, Fault, Pid, Plan, Verb, World};

pub struct OldDiskActs {
    dice: Dice,
    percent: u64,
    backups: Vec<Backup>,
}

impl OldDiskActs {
    pub fn new(seed: u64, is_allowed: bool) -> Self {
        let mut dice = Dice::new(!seed.rotate_left(8));
        let percent = if is_allowed { dice.pick(&[0, 0, 0, 0, 15, 40]) } else { 0 };
        Self { dice, percent, backups: Vec::new() }
    }

    pub fn maybe_act(&mut self, world: &mut World, longest: Duration) -> Verdict {
        if !self.dice.percent(self.percent) {
            return Ok(());
        }
        let Self { dice, backups, .. } = self;
        let volume = dice.pick(&world.volumes());
        let mut nodes = world.placement(volume);
        nodes.sort_by_key(|_| dice.entropy());
        let [forgetter, holder, laggard] = nodes;
        let span = dice.span(ms(1), longest);
        if dice.percent(40) {
            // However long ago that was, and wherever its replicas have gone since.
            match dice.choose(backups.iter().filter(|it| world.may_go_back(it))) {
                Some(backup) if dice.percent(60) => world.go_back(backup, dice.percent(70), span),
                _ => backups.extend(world.back_up(forgetter)),
            }
            return Ok(());
        }

        let lag = dice.pick(&[ms(5), ms(50), ms(1200)]);
        if dice.percent(80) {
            take_away(world, dice, laggard, lag + ms(20));
        }
        let Some(backup) = world.back_up(forgetter) else { return Ok(()) };
        for _ in 0..dice.within(1..=4) {
            let first = dice.below(VOLUME_BLOCKS / 64) * BLOCK_SECTORS;
            world.request(Verb::Write, volume, first..first + BLOCK_SECTORS);
        }
        if dice.percent(20) {
            move_vm(world, dice, volume);
        }
        world.run_for(dice.span(us(200), lag))?;
        if !world.may_go_back(&backup) || !world.volumes().contains(&volume) {
            return Ok(());
        }
        take_away(world, dice, holder, span + ms(1500));
        if dice.percent(30) {
            world.inflict(Fault::Kill(world.controller_pid()), span + ms(1500));
        }
        world.go_back(&backup, dice.percent(70), dice.span(ms(1), ms(100)));
        match (dice.below(3), world.home(world.vm_of(volume))) {
            (0, Some(home)) => world.inflict(Fault::Kill(home), ms(10)),
            (1, _) => move_vm(world, dice, volume),
            _ => {}
        }
        world.run_for(dice.span(ms(1), ms(1500)))
    }
}

pub fn take_away(world: &mut World, dice: &mut Dice, node: Pid, span: Duration) {
    match dice.below(4) {
        0 if world.may_crash(node) => world.inflict(Fault::Kill(node), span),
        1 if world.may_crash(node) => world.inflict(Fault::PowerOff(node), span),
        2 => world.inflict(Fault::Pause(node), span),
        _ => world.partition(&[world.layout().machine_of(node)], &world.everyone(), span),
    }
}

fn move_vm(world: &mut World, dice: &mut Dice, volume: VolumeId) {
    let host = dice.choose(world.host_pids()).expect("there are hosts");
    world.begin(
        world.vm_of(volume),
        host,
        Plan::Migrate { finish_after: ms(10), abort_after: None },
    );
}
