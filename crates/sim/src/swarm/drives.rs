//! What a swarm does to single drives. It has dice of its own, so that a seed which failed before
//! nodes had pools still draws the same cluster, load and other acts.

use std::time::Duration;

use strum::VariantArray;

use crate::check::Verdict;
use crate::dice::{Dice, ms, us};
use crate::guest::{BLOCK_SECTORS, VOLUME_BLOCKS};
use crate::{Ailments, Backup, Drives, Fault, Pid, Verb, World};

const DRIVES_MAX: usize = 4;

#[derive(Clone, Copy, Debug, VariantArray)]
enum Act {
    Empty,
    Old,
    Kill,
    Add,
    Drain,
    /// The guests write enough to start write-back.
    Churn,
    /// The same, and power fails while it is under way.
    Tear,
    /// A drive fails some writes of whole units, and power may fail during their rescue.
    Falter,
}

pub struct DriveActs {
    dice: Dice,
    pub drives: Drives,
    acts: Vec<Act>,
    backups: Vec<Backup>,
    /// In the runs that have outages. They came later still, so they too have dice of their own.
    outages: Option<Dice>,
    /// A node that loses power in an outage loses its roster too.
    loses_rosters: bool,
}

impl DriveActs {
    pub fn new(seed: u64, is_flat: bool) -> Self {
        let mut dice = Dice::new(!seed);
        let drives = Drives { count: dice.pick(&[1, 2, 2, 3]), are_thick: dice.percent(30) };
        let (drives, share) =
            if is_flat { (Drives::ONE, 0) } else { (drives, dice.pick(&[0, 30, 60])) };
        let acts = Act::VARIANTS.iter().copied().filter(|_| dice.percent(share)).collect();
        let mut outages = Dice::new(!seed.rotate_left(32));
        let outages = (drives.count > 1 && outages.percent(25)).then_some(outages);
        let loses_rosters = Dice::new(!seed.rotate_left(16)).percent(50);
        Self { dice, drives, acts, backups: Vec::new(), outages, loses_rosters }
    }

    pub fn maybe_act(&mut self, world: &mut World, longest: Duration) -> Verdict {
        let Self { dice, acts, backups, outages, loses_rosters, .. } = self;
        if let Some(dice) = outages
            && dice.percent(15)
        {
            outage(world, dice, longest, *loses_rosters)?;
        }
        let Some(&act) = dice.choose(acts.iter()).filter(|_| dice.percent(30)) else {
            return Ok(());
        };
        let volume = dice.pick(&world.volumes());
        let node = dice.pick(&world.placement(volume));
        let (span, bays, active) =
            (dice.span(ms(1), longest), world.bays(node), world.active_bays(node));
        let (bay, spare) = (dice.pick(&bays), dice.choose(&active).filter(|_| active.len() > 1));
        match (act, spare) {
            (Act::Empty, _) if world.may_harm(node) => world.wipe_drive(node, bay, span),
            (Act::Old, _) => {
                let each = |backup| {
                    world.restorable_bays(backup).into_iter().map(move |bay| (backup, bay))
                };
                match dice.choose(backups.iter().flat_map(each)) {
                    Some((backup, bay)) => world.restore_drive(backup, bay, span),
                    None => backups.extend(world.back_up(node)),
                }
            }
            (Act::Kill, Some(&bay)) if world.may_harm(node) => world.kill_drive(node, bay),
            (Act::Add, _) if bays.len() < DRIVES_MAX => _ = world.add_drive(node),
            (Act::Drain, Some(&bay)) => {
                world.set_draining(node, bay, true);
                world.run_until(span, |world| world.is_drained(node, bay))?;
                if !world.remove_drive(node, bay) && dice.percent(20) {
                    world.set_draining(node, bay, false);
                }
            }
            (Act::Drain, None) => _ = world.remove_drive(node, bay),
            (Act::Churn | Act::Tear, _) => {
                // Too short to go straight home.
                for _ in 0..dice.pick(&[10, 30]) {
                    let first = dice.below(VOLUME_BLOCKS - 15) * BLOCK_SECTORS;
                    world.request(Verb::Write, volume, first..first + 15 * BLOCK_SECTORS);
                }
                if matches!(act, Act::Tear) {
                    tear(world, dice, node, span)?;
                }
            }
            (Act::Falter, _) => {
                let failing =
                    Ailments { failing_percent: dice.pick(&[20, 60]), ..Ailments::default() };
                world.inflict(Fault::Drive(node, bay, failing), dice.span(ms(2), ms(200)));
                for _ in 0..dice.within(2..=8) {
                    let first = dice.below(VOLUME_BLOCKS - 48) * BLOCK_SECTORS;
                    world.request(Verb::Write, volume, first..first + 48 * BLOCK_SECTORS);
                }
                world.run_for(dice.span(ms(1), ms(100)))?;
                if dice.percent(50) && world.may_crash(node) {
                    world.inflict(Fault::PowerOff(node), span);
                }
            }
            (Act::Empty | Act::Kill | Act::Add, _) => {}
        }
        Ok(())
    }
}

/// A drive is unplugged or hangs, on one of a volume's nodes or on all, and then is back intact.
fn outage(world: &mut World, dice: &mut Dice, longest: Duration, loses_rosters: bool) -> Verdict {
    let placement = world.placement(dice.pick(&world.volumes()));
    let struck = if dice.percent(50) { placement.to_vec() } else { vec![dice.pick(&placement)] };
    let (is_hung, is_long) = (dice.percent(50), dice.percent(40));
    let span = if is_long { dice.span(ms(5000), ms(18_000)) } else { dice.span(ms(1), longest) };
    if dice.percent(50) && world.may_harm(struck[0]) {
        world.allow_write_off(struck[0]);
    }
    for &node in &struck {
        let ailments = Ailments { is_hung, is_unplugged: !is_hung, ..Ailments::default() };
        world.inflict(Fault::Drive(node, dice.pick(&world.bays(node)), ailments), span);
        if dice.percent(30) && world.may_crash(node) {
            let span = dice.span(ms(1), longest);
            match loses_rosters {
                true => world.lose_roster(node, span),
                false => world.inflict(Fault::PowerOff(node), span),
            }
        }
    }
    world.run_for(if dice.percent(60) { span } else { Duration::ZERO })
}

fn tear(world: &mut World, dice: &mut Dice, node: Pid, span: Duration) -> Verdict {
    if world.run_until(ms(100), |world| world.is_writing_back(node))? {
        world.run_for(dice.span(us(10), ms(4)))?;
        let struck = if dice.percent(30) { world.node_pids().collect() } else { vec![node] };
        for node in struck {
            if world.may_crash(node) {
                world.inflict(Fault::PowerOff(node), span);
            }
        }
    }
    Ok(())
}
