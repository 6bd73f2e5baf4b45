//! Nodes with little room left, in a cluster that has mended itself. Copies are ordered whether or not
//! they fit, as a controller with stale figures would, while guests overwrite. It has dice of its own.

use baton_plan::cluster::Policy;

use super::any_placement;
use crate::check::{Verdict, require};
use crate::dice::{Dice, ms};
use crate::guest::{BLOCK_SECTORS, VOLUME_BLOCKS};
use crate::{Load, Upkeep, Verb, World};

pub struct TightRoom(Dice);

impl TightRoom {
    pub fn new(seed: u64, percent: u64) -> Option<Self> {
        let mut dice = Dice::new(seed.rotate_left(24) ^ 0x2007);
        dice.percent(percent).then_some(Self(dice))
    }

    pub fn drill(mut self, world: &mut World) -> Verdict {
        world.set_load(Load::IDLE);
        self.write_data(world)?;
        let write_offs = world.work().write_offs;
        let dice = &mut self.0;
        let left = world.node_pids().map(|node| (node, dice.within(1..=8) as i64 * (512 << 10)));
        world.leave_for_copies(&Vec::from_iter(left))?;
        let judged = Vec::from_iter(world.node_pids().filter(|&it| world.left_for_copies(it) > 0));
        let refused = world.refused_for_space();
        let policy =
            Policy { grace: ms(1000), hold_down: ms(0), copies_per_shard: 4, slot_bytes: 1 << 20 };
        let upkeep = Upkeep { policy, capacity_bytes: u64::MAX, request_weight: 1 };
        world.keep_up(dice.percent(60).then_some(upkeep));
        let overwritten = world.lasting_volumes();
        for _ in 0..dice.within(4..=16) {
            self.order_a_copy(world);
            overwritten.iter().for_each(|&it| world.offer(Verb::Write, it, 0..BLOCK_SECTORS));
            world.run_for(self.0.span(ms(10), ms(1000)))?;
            // A drive that died before the drill has only now been given up, and its room with it.
            if world.work().write_offs > write_offs {
                return Ok(());
            }
            world.judge_room(&judged)?;
        }
        let is_excused = judged.len() < world.node_pids().len();
        require!(
            GuestsRoom,
            is_excused || world.refused_for_space() == refused,
            "an overwrite got ENOSPC"
        );
        Ok(())
    }

    /// Each volume becomes dense or sparse.
    fn write_data(&mut self, world: &mut World) -> Verdict {
        for volume in world.lasting_volumes() {
            let blocks =
                world.state(volume).map_or(0, |it| it.size_blocks - world.window().first_block);
            let blocks = blocks.min(VOLUME_BLOCKS);
            let (step, count) = self.0.pick(&[(64, 64), (16, 1), (64, 1)]);
            for first in (0..blocks).step_by(step) {
                let end = blocks.min(first + count);
                world.offer(Verb::Write, volume, first * BLOCK_SECTORS..end * BLOCK_SECTORS);
                world.run_for(ms(5))?;
            }
        }
        world.run_for(ms(1000))
    }

    fn order_a_copy(&mut self, world: &mut World) {
        let (dice, layout) = (&mut self.0, world.layout());
        let host = dice.choose(world.host_pids()).expect("there are hosts");
        let mut snapshots = world.snapshots();
        snapshots.retain(|(volume, it)| world.has_read(*volume, it.id));
        match dice.choose(snapshots).filter(|_| dice.percent(40)) {
            Some((volume, snapshot)) => world.pin_for_clone(volume, snapshot),
            None => {
                if let Some(volume) = dice.choose(world.lasting_volumes()) {
                    world.place(volume, any_placement(dice, layout));
                }
            }
        }
        world.found_clone(any_placement(dice, layout), host);
    }
}
