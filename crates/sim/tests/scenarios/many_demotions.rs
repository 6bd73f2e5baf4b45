//! One shard has to demote an absent node in very many volumes.

use baton_sim::{Fault, Verb};
use baton_store::Config;

use super::*;

/// In place of 30 s, which would only make the story longer.
const DEMOTE_AFTER: Duration = ms(2000);

fn reboot_2_s_after_the_demotions_were_due(volumes: usize) -> Verdict {
    let shape = Shape { vms: vec![vec![[0, 1, 2]; 8]; volumes / 8], ..shape() };
    let mut world = World::with_store(Dice::new(0), &shape, &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    world.demote_after(Some(DEMOTE_AFTER));
    world.run_for(ms(2000))?;
    world.inflict(Fault::PowerOff(2), FOREVER);
    world.run_for(DEMOTE_AFTER + ms(2000))?;
    world.inflict(Fault::PowerOff(1), ms(100));
    world.run_for(ms(1000))?;
    world.volumes().into_iter().for_each(|volume| world.request(Verb::Write, volume, 0..8));
    wait(&mut world, ms(9000), "every volume serves", |it| it.answered() >= volumes as u64)
}

#[test]
fn a_few_volumes_go_on_after_a_reboot_beside_a_long_absent_node() -> Verdict {
    reboot_2_s_after_the_demotions_were_due(8)
}

/// T46.
#[test]
fn hundreds_of_volumes_go_on_after_a_reboot_beside_a_long_absent_node() -> Verdict {
    reboot_2_s_after_the_demotions_were_due(800)
}
