//! What a swarm does to make a copy seem lost or whole when it is not: reads that fail for longer
//! than any wait, and damage in the middle of a fill. It has dice of its own, as the snapshots' acts do.

use baton_proto::{Snapshot, VolumeId};

use super::any_placement;
use crate::check::Verdict;
use crate::dice::{Dice, ms};
use crate::guest::{BLOCK_SECTORS, VOLUME_BLOCKS};
use crate::{Fault, Load, Pid, Verb, World};

const VOLUMES_MAX: usize = 8;

pub struct LastCopyActs {
    dice: Dice,
    /// Each happens at most once in a run.
    fails_reads: bool,
    rots_a_fill: bool,
}

impl LastCopyActs {
    pub fn new(seed: u64, may_act: bool) -> Self {
        let mut dice = Dice::new(seed.rotate_left(24) ^ 0x77);
        let (fails_reads, rots_a_fill) = (may_act && dice.percent(8), may_act && dice.percent(12));
        Self { dice, fails_reads, rots_a_fill }
    }

    pub fn maybe_act(&mut self, world: &mut World, load: Load) -> Verdict {
        if self.rots_a_fill && self.dice.percent(50) {
            self.rots_a_fill = !self.rot_a_fill(world)?;
        }
        if self.fails_reads && self.dice.percent(30) {
            self.fails_reads = false;
            self.fail_reads(world, load)?;
        }
        Ok(())
    }

    /// On one of a volume's nodes or on all, while it moves, is cloned or is reverted.
    fn fail_reads(&mut self, world: &mut World, load: Load) -> Verdict {
        let volume = self.dice.pick(&world.lasting_volumes());
        let snapshot = if self.dice.percent(60) { take(world, volume)? } else { None };
        if !world.lasting_volumes().contains(&volume) {
            return Ok(());
        }
        let (dice, placement) = (&mut self.dice, world.placement(volume));
        let struck =
            if dice.percent(70) { placement.to_vec() } else { vec![dice.pick(&placement)] };
        let span = dice.span(ms(36_000), ms(75_000));
        world.fail_reads(&struck, span);
        let ends_at = world.now() + span;
        world.set_load(Load { pause: Some(ms(3000)), depth: 1, ..load });
        let mut moved = volume;
        match snapshot {
            Some(it) if self.dice.percent(25) => {
                world.revert(volume, it.id, world.host_pids().start)
            }
            Some(it) => moved = self.clone_of(world, volume, it)?.unwrap_or(volume),
            None => {}
        }
        let dice = &mut self.dice;
        for _ in 0..dice.within(u64::from(snapshot.is_none())..=3) {
            let volume = dice.pick(&[volume, moved]);
            if world.lasting_volumes().contains(&volume) {
                world.place(volume, any_placement(dice, world.layout()));
            }
            world.run_for(dice.span(ms(1), span / 4))?;
        }
        // Other faults may strike just before it ends.
        world.run_for((ends_at - world.now()).saturating_sub(dice.pick(&[ms(0), ms(2000)])))?;
        world.set_load(load);
        Ok(())
    }

    /// One member of a clone gets ahead of the others, and rots. They may then restart, move or be
    /// cloned, and so draw on it. Returns whether there was a clone to do that to.
    fn rot_a_fill(&mut self, world: &mut World) -> Verdict<bool> {
        let volume = self.dice.pick(&world.lasting_volumes());
        let Some(snapshot) = take(world, volume)? else { return Ok(false) };
        let Some(clone) = self.clone_of(world, volume, snapshot)? else { return Ok(false) };
        let (dice, members) = (&mut self.dice, world.placement(clone));
        let span = dice.pick(&[ms(2000), ms(5000), ms(14_000)]);
        let first = members.into_iter().find(|&it| world.may_harm(it)).unwrap_or(members[0]);
        let rest: Vec<Pid> = members.into_iter().filter(|&it| it != first).collect();
        if dice.percent(50) {
            rest.iter().for_each(|&it| world.inflict(Fault::WithholdFrom(clone, it), span));
        } else {
            world.inflict(Fault::WithholdFrom(clone, dice.pick(&members)), span);
        }
        world.run_for(dice.span(ms(300), ms(1000)))?;
        if !world.lasting_volumes().contains(&clone) {
            return Ok(true);
        }
        if world.may_harm(first) {
            world.rot_in_a_fill(first, dice.percent(25));
        }
        for _ in 0..self.dice.within(1..=3) {
            let dice = &mut self.dice;
            let other = dice.pick(&rest);
            match dice.below(4) {
                _ if !world.lasting_volumes().contains(&clone) => {}
                0 if world.may_crash(other) => {
                    world.inflict(Fault::Kill(other), ms(1000));
                    world.request(Verb::Write, clone, 0..BLOCK_SECTORS);
                }
                1 => world.place(clone, any_placement(dice, world.layout())),
                2 => {
                    if let Some(snapshot) = take(world, clone)? {
                        self.clone_of(world, clone, snapshot)?;
                    }
                }
                _ => world.request(Verb::Read, clone, 0..VOLUME_BLOCKS / 12 * BLOCK_SECTORS),
            }
            world.run_for(self.dice.span(ms(1), span / 3))?;
        }
        Ok(true)
    }

    fn clone_of(
        &mut self,
        world: &mut World,
        of: VolumeId,
        it: Snapshot,
    ) -> Verdict<Option<VolumeId>> {
        if world.volumes().len() >= VOLUMES_MAX || !world.lasting_volumes().contains(&of) {
            return Ok(None);
        }
        world.pin_for_clone(of, it);
        for _ in 0..20 {
            world.run_for(ms(50))?;
            let shards = any_placement(&mut self.dice, world.layout());
            if let Some(clone) = world.found_clone(shards, world.host_pids().start) {
                return Ok(Some(clone));
            }
        }
        Ok(None)
    }
}

/// A new snapshot that has been read, unless other faults are in the way.
pub fn take(world: &mut World, volume: VolumeId) -> Verdict<Option<Snapshot>> {
    let latest =
        |world: &World| world.snapshots().into_iter().rfind(|it| it.0 == volume).map(|it| it.1);
    let before = latest(world);
    world.take_snapshot(volume, false);
    world.run_until(ms(500), |world| latest(world) != before)?;
    let Some(snapshot) = latest(world) else { return Ok(None) };
    world.read_snapshot(volume, snapshot, None);
    let is_read = world.run_until(ms(500), |world| world.has_read(volume, snapshot.id))?;
    Ok(latest(world).filter(|it| is_read && *it == snapshot))
}
