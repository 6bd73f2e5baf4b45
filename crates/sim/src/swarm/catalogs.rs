//! Catalogs that are lost. It has dice of its own, so that a seed still draws the same other acts.

use std::time::Duration;

use crate::World;
use crate::check::Verdict;
use crate::dice::{Dice, ms, us};

pub struct CatalogActs {
    dice: Dice,
    percent: u64,
}

impl CatalogActs {
    pub fn new(seed: u64, is_allowed: bool) -> Self {
        let mut dice = Dice::new(!seed.rotate_left(19));
        let percent = if is_allowed { dice.pick(&[0, 0, 0, 0, 10, 30]) } else { 0 };
        Self { dice, percent }
    }

    /// Comes right after another act, so that a loss meets the deletion or move which that has begun.
    /// A rebuild that is only judged changes nothing, so every run has those.
    pub fn maybe_act(&mut self, world: &mut World, longest: Duration) -> Verdict {
        let dice = &mut self.dice;
        let some = Vec::from_iter(world.node_pids().filter(|_| dice.percent(40)));
        for expelled in [world.nodes_down(), some] {
            world.try_rebuild(&expelled)?;
        }
        if dice.percent(self.percent) {
            world.run_for(dice.span(us(50), ms(50)))?;
            world.lose_catalog(dice.span(ms(1), longest))?;
        }
        Ok(())
    }
}
