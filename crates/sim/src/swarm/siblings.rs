//! What a swarm does to clones that share a base. It has dice of its own, as the snapshots' acts do.

use baton_proto::{Snapshot, VolumeId};
use strum::VariantArray;

use super::any_placement;
use super::last_copies::take;
use crate::check::Verdict;
use crate::dice::{Dice, ms};
use crate::guest::{BLOCK_SECTORS, VOLUME_BLOCKS};
use crate::{Fault, Verb, World};

const VOLUMES_MAX: usize = 9;

#[derive(Clone, Copy, Debug, VariantArray)]
enum Act {
    Clone,
    /// The next clones are of a later snapshot, often of one of these.
    Recut,
    Rot,
    LoseDrive,
    Move,
    Delete,
    Trim,
}

pub struct SiblingActs {
    dice: Dice,
    image: Option<(VolumeId, Snapshot)>,
    clones: Vec<VolumeId>,
}

impl SiblingActs {
    /// In some of the other runs, clones take full copies.
    pub fn new(seed: u64, may_act: bool, world: &mut World) -> Option<Self> {
        let mut dice = Dice::new(seed.rotate_left(20) ^ 0xba5e);
        let acts = may_act && dice.percent(20);
        world.copy_clones_in_full(!acts && dice.percent(30));
        acts.then_some(Self { dice, image: None, clones: Vec::new() })
    }

    pub fn maybe_act(&mut self, world: &mut World) -> Verdict {
        self.clones.retain(|it| world.lasting_volumes().contains(it));
        let Some(&clone) = self.dice.choose(&self.clones) else {
            self.add_clone(world)?;
            return self.add_clone(world);
        };
        let dice = &mut self.dice;
        let mut holders = world.placement(clone);
        holders.rotate_left(dice.index(3));
        let victim = holders.into_iter().find(|&it| world.may_harm(it));
        match (dice.pick(Act::VARIANTS), victim) {
            (Act::Rot, Some(shard)) => world.rot_a_base(shard, dice.percent(25)),
            (Act::LoseDrive, Some(shard)) => {
                world.lose_part_of_a_base(shard, dice.span(ms(1), ms(1000)))
            }
            (Act::Move, _) => world.place(clone, any_placement(dice, world.layout())),
            (Act::Delete, _) => world.delete(world.vm_of(clone)),
            (Act::Trim, _) => {
                let end = dice.pick(&[3, 40, VOLUME_BLOCKS / 3 - 2, VOLUME_BLOCKS / 3]);
                world.request(Verb::Trim, clone, 0..end * BLOCK_SECTORS);
            }
            (Act::Recut, _) => {
                let of = self.image.filter(|_| dice.percent(50)).map_or(clone, |it| it.0);
                if world.lasting_volumes().contains(&of) {
                    self.image = take(world, of)?.map(|it| (of, it));
                }
                self.add_clone(world)?;
            }
            _ => self.add_clone(world)?,
        }
        Ok(())
    }

    /// More often than not it is beside an earlier one, and it may be kept from its source for a while.
    fn add_clone(&mut self, world: &mut World) -> Verdict {
        if self.image.is_none_or(|it| !world.snapshots().contains(&it)) {
            let of = self.dice.pick(&world.lasting_volumes());
            self.image = take(world, of)?.map(|it| (of, it));
        }
        let Some((of, snapshot)) = self.image else { return Ok(()) };
        if world.volumes().len() >= VOLUMES_MAX || !world.lasting_volumes().contains(&of) {
            return Ok(());
        }
        world.pin_for_clone(of, snapshot);
        for _ in 0..10 {
            world.run_for(ms(20))?;
            let (dice, lasting) = (&mut self.dice, world.lasting_volumes());
            let shards = match dice.choose(self.clones.iter().filter(|it| lasting.contains(it))) {
                Some(&sibling) if dice.percent(60) => world.placement(sibling),
                _ => any_placement(dice, world.layout()),
            };
            if let Some(clone) = world.found_clone(shards, world.host_pids().start) {
                if dice.percent(40) {
                    world.inflict(Fault::Withhold(clone), dice.span(ms(10), ms(2500)));
                }
                self.clones.push(clone);
                break;
            }
        }
        Ok(())
    }
}
