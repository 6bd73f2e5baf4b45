//! What a swarm does with snapshots. It has dice of its own, so that a seed draws the same cluster,
//! load and faults as it would without them.

use strum::VariantArray;

use super::any_placement;
use crate::check::Verdict;
use crate::dice::{Dice, ms, us};
use crate::guest::{BLOCK_SECTORS, VOLUME_BLOCKS};
use crate::{Fault, Kind, Load, Verb, World};

const VOLUMES_MAX: usize = 7;

#[derive(Clone, Copy, Debug, VariantArray)]
enum Act {
    Take,
    Read,
    Delete,
    Clone,
    Revert,
    /// Guests hammer a few blocks while several are taken.
    Volley,
    /// Each of several gets scattered writes and trims, and they go in any order.
    Stack,
    /// A follower that is catching up hears of a snapshot later than its source does.
    Overtake,
}

pub struct SnapshotActs {
    dice: Dice,
    acts: Vec<Act>,
}

impl SnapshotActs {
    pub fn new(seed: u64, may_act: bool) -> Self {
        let (mut dice, mut acts) = (Dice::new(seed.rotate_left(32) ^ 8), Vec::new());
        if may_act && dice.percent(50) {
            acts.extend([Act::Take, Act::Read]);
            for &act in Act::VARIANTS {
                acts.extend(std::iter::repeat_n(act, dice.pick(&[0, 0, 1, 1, 3])));
            }
        }
        Self { dice, acts }
    }

    /// It leaves a call under way, for the next fault to strike.
    pub fn maybe_act(&mut self, world: &mut World, load: Load) -> Verdict {
        if let Some(&act) = self.dice.choose(&self.acts) {
            self.act(act, world, load)?;
            self.found_clone(world);
            world.run_for(self.dice.span(us(10), ms(3)))?;
        }
        Ok(())
    }

    fn act(&mut self, act: Act, world: &mut World, load: Load) -> Verdict {
        let (dice, all) = (&mut self.dice, world.snapshots());
        // The latest volume is often a clone that has yet to be filled.
        let volumes = world.lasting_volumes();
        let volume =
            if dice.percent(30) { volumes[volumes.len() - 1] } else { dice.pick(&volumes) };
        let recent = all.len().saturating_sub(dice.pick(&[2, usize::MAX]));
        let chosen = dice.choose(all[recent..].iter().copied());
        let host = dice.choose(world.host_pids()).expect("there are hosts");
        if let (Act::Clone | Act::Revert, Some((volume, it))) = (act, chosen)
            && !world.has_read(volume, it.id)
        {
            world.read_snapshot(volume, it, None);
            world.run_until(ms(100), |world| world.has_read(volume, it.id))?;
        }
        let is_read = chosen.is_some_and(|(volume, it)| world.has_read(volume, it.id));
        match (act, chosen) {
            (Act::Volley, _) => {
                world.set_load(Load {
                    pause: Some(ms(1)),
                    depth: 2,
                    is_narrow: true,
                    ..Load::STEADY
                });
                for _ in 0..dice.within(1..=3) {
                    world.run_for(dice.span(us(100), ms(4)))?;
                    world.take_snapshot(volume, true);
                }
                world.run_for(ms(4))?;
                world.set_load(load);
            }
            (Act::Stack, _) => {
                for _ in 0..dice.within(2..=4) {
                    for _ in 0..dice.within(1..=4) {
                        let first = dice.below(48) + dice.pick(&[0, VOLUME_BLOCKS / 3]);
                        let end = first + dice.pick(&[1, 3, 16, 32, 256]);
                        let verb = if end - first > 32 || dice.percent(20) {
                            Verb::Trim
                        } else {
                            Verb::Write
                        };
                        world.request(verb, volume, first * BLOCK_SECTORS..end * BLOCK_SECTORS);
                    }
                    world.run_for(dice.span(ms(1), ms(20)))?;
                    world.take_snapshot(volume, false);
                }
                dice.choose(world.snapshots())
                    .into_iter()
                    .for_each(|it| world.delete_snapshot(it.1.id));
            }
            (Act::Overtake, _) => self.overtake(world, load)?,
            (Act::Take, _) | (_, None) => world.take_snapshot(volume, dice.percent(70)),
            (Act::Delete, Some((_, snapshot))) => world.delete_snapshot(snapshot.id),
            (Act::Clone, Some((volume, snapshot)))
                if is_read && world.volumes().len() < VOLUMES_MAX =>
            {
                world.pin_for_clone(volume, snapshot);
                world.run_for(dice.span(ms(1), ms(10)))?;
                if dice.percent(30) {
                    world.delete_snapshot(snapshot.id);
                }
            }
            (Act::Revert, Some((volume, snapshot))) if is_read => {
                let rewinds = world.now().0.is_multiple_of(2);
                (if rewinds { World::rewind } else { World::revert })(
                    world,
                    volume,
                    snapshot.id,
                    host,
                )
            }
            (_, Some((volume, snapshot))) => {
                let earlier = all.iter().filter(|it| it.0 == volume && it.1.index < snapshot.index);
                world.read_snapshot(volume, snapshot, dice.choose(earlier).map(|it| it.1.id));
            }
        }
        Ok(())
    }

    /// The clone is often kept from its source for a while, and used meanwhile.
    fn found_clone(&mut self, world: &mut World) {
        let dice = &mut self.dice;
        let (shards, host) = (any_placement(dice, world.layout()), dice.choose(world.host_pids()));
        let Some(clone) = world.found_clone(shards, host.expect("there are hosts")) else { return };
        if dice.percent(60) {
            world.inflict(Fault::Withhold(clone), dice.span(ms(10), ms(2500)));
        }
    }

    fn overtake(&mut self, world: &mut World, load: Load) -> Verdict {
        let (dice, everyone) = (&mut self.dice, world.everyone());
        let volume = dice.pick(&world.lasting_volumes());
        let Some(&target) = world.targets(volume).last() else { return Ok(()) };
        let followers = world.placement(volume).into_iter().filter(|it| *it != target);
        let laggard = dice.choose(followers).expect("there are three");
        let write = |world: &mut World| world.request(Verb::Write, volume, 0..BLOCK_SECTORS);
        world.partition(&[laggard], &everyone, ms(900));
        world.run_for(ms(700))?;
        write(world);
        if world.run_until_sent(ms(1500), Kind::Snapshot)?.is_some() {
            world.run_for(dice.span(us(10), us(200)))?;
            world.inflict(Fault::Lag { from: target, to: laggard, by: ms(350) }, ms(1500));
            world.inflict(Fault::Lag { from: laggard, to: target, by: ms(350) }, ms(1500));
            world.set_load(Load { pause: Some(ms(30)), depth: 1, is_narrow: true, ..load });
            for _ in 0..dice.within(1..=4) {
                world.run_for(dice.span(ms(1), ms(300)))?;
                world.take_snapshot(volume, false);
            }
            world.run_for(ms(100))?;
            world.set_load(load);
        }
        Ok(())
    }
}
