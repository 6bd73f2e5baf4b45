//! Two copies have rotted alike, and are read through before the third is given up. Snapshots merge
//! meanwhile, and the maps are cached. If the reading has missed anything, that is then lost.

use baton_core::store::prelude::*;
use baton_proto::admin::Command;
use baton_proto::planted::Bug;
use baton_sim::{Ailments, Fault, Verb};
use baton_store::Config;

use super::origins::take;
use super::*;

const EXTENTS: u64 = 12;
const KEPT: [Pid; 2] = [0, 1];

fn rot_and_give_up_the_good_copy(seed: u64) -> Verdict {
    let shape = Shape { size_blocks: 256 * EXTENTS, vms: vec![vec![[0, 1, 2]]], ..shape() };
    let store = Config { scrub_rest: FOREVER, cached_pages: 100, deltas: 0, ..Config::tiny() };
    let mut dice = Dice::new(seed);
    let mut world = World::with_store(dice.fork(), &shape, &store, Trace::default())?;
    world.wait_until_attached()?;
    let (mut snapshots, mut written) = (Vec::new(), Vec::new());
    for layer in 0..3 {
        for extent in 0..EXTENTS {
            let first = extent * EXTENT_SECTORS + layer * 128;
            if dice.percent(60) {
                world.request(Verb::Write, LEAD, first..first + dice.pick(&[8, 128]));
                written.push(first);
            }
        }
        drain(&mut world, STALL_MAX)?;
        snapshots.push(take(&mut world, LEAD)?.id);
    }
    world.run_for(ms(8000))?;
    // An earlier reading fills the caches.
    KEPT.into_iter().for_each(|node| world.tell(node, Command::Reread { volume: LEAD, cause: 0 }));
    world.run_for(ms(1000))?;

    // A repair or a merge writes a page anew, so rot in the maps must also come alone.
    let share = dice.pick(&[0, 20, 100]);
    if share == 0 || dice.percent(20) {
        world.spoil_maps(&KEPT);
        snapshots.retain(|_| dice.percent(30));
    }
    written.retain(|_| dice.percent(share));
    written.into_iter().for_each(|sector| world.spoil(&KEPT, LEAD, sector));
    let slow = Ailments { read_delay: ms(10), ..Ailments::default() };
    for node in KEPT {
        world.inflict(Fault::Disk(node, slow), ms(2000));
        world.tell(node, Command::Reread { volume: LEAD, cause: 1 });
    }
    let is_reading = |world: &World, node| world.store(node).unwrap().is_rereading(LEAD);
    wait(&mut world, ms(100), "both read", |world| KEPT.iter().all(|&it| is_reading(world, it)))?;
    for id in snapshots {
        world.run_for(dice.span(ms(1), ms(80)))?;
        world.delete_snapshot(id);
    }
    wait(&mut world, ms(30_000), "both are read through and whole", |world| {
        is_whole(world) && !KEPT.iter().any(|&it| is_reading(world, it))
    })?;

    world.run_for(ms(2000))?;
    let stats = world.store(0).unwrap().inner.stats();
    println!(
        "seed {seed} has found {} blocks and {} pages",
        stats.damaged_blocks, stats.damaged_pages
    );
    world.wipe(2, ms(3000));
    // A restart empties the caches.
    KEPT.into_iter().for_each(|node| world.inflict(Fault::Kill(node), ms(1)));
    world.run_for(ms(3000))?;
    world.finish().map(drop)
}

#[test]
fn a_copy_that_has_been_read_through_hides_no_rot_beside_merges_and_caches() {
    for seed in 0..3 * SEEDS {
        assert_eq!(rot_and_give_up_the_good_copy(seed), Ok(()), "seed {seed}");
    }
}

fn assert_caught(bug: Bug) {
    Bug::plant_in_thread(Some(bug));
    let violation = (0..3 * SEEDS).find_map(|seed| rot_and_give_up_the_good_copy(seed).err());
    println!("{}", violation.expect("no seed caught it"));
}

/// L910.
#[test]
fn a_reading_that_a_merge_can_pass_is_caught() {
    assert_caught(Bug::WalkGoesUpTheLayers);
}

/// L911.
#[test]
fn a_reading_that_trusts_cached_pages_is_caught() {
    assert_caught(Bug::CheckTrustsCachedPage);
}
