//! Fetches that meet a second fault: a source that is silent, or damage that comes meanwhile.

use baton_core::store::prelude::*;
use baton_proto::Blocks;
use baton_sim::{Ailments, Fault, Verb};

use super::disks::fill;
use super::origins::{BLOCK, SOURCES, clone, is_filled, take_and_read, tell_on};
use super::*;

const FIRST_EXTENT: Blocks = Blocks { first: 0, count: 256 };

fn read(world: &mut World, volume: VolumeId) -> Verdict {
    world.request(Verb::Read, volume, 0..EXTENT_SECTORS);
    drain(world, ms(10_000))?;
    assert_eq!(world.refused_for_damage(), 0);
    Ok(())
}

#[test]
fn a_target_that_fails_half_of_its_reads_answers_beside_a_member_that_pauses() {
    let flaky = Ailments { failing_reads_percent: 50, ..Ailments::default() };
    for (flaky_nodes, after) in [(0..1, ms(0)), (0..2, ms(0)), (0..2, ms(490))] {
        tell_on(3, |world| {
            fill(world)?;
            world.run_for(ms(8000))?;
            flaky_nodes.clone().for_each(|it| world.inflict(Fault::Disk(it, flaky), FOREVER));
            world.request(Verb::Read, LEAD, 0..EXTENT_SECTORS);
            world.run_for(after)?;
            world.inflict(Fault::Pause(2), FOREVER);
            read(world, LEAD)
        });
    }
}

/// Two members have filled the block. It rots on one or both of them once the origin has gone silent.
#[test]
fn a_block_that_rots_while_its_origin_is_silent_is_waited_for_only_if_no_member_has_it() {
    for rotten in [&[3][..], &[3, 4]] {
        tell_on(6, |world| {
            let snapshot = take_and_read(world, LEAD)?;
            world.partition(&[5], &SOURCES, FOREVER);
            let clone = clone(world, LEAD, snapshot, [3, 4, 5])?;
            world.run_for(ms(7000))?;
            assert!(!is_filled(world, clone));
            SOURCES.into_iter().for_each(|node| world.inflict(Fault::Pause(node), FOREVER));
            world.spoil(rotten, LEAD, BLOCK.start);
            world.request(Verb::Read, clone, BLOCK);
            world.run_for(ms(25_000))?;
            assert_eq!(world.waiting_since().is_some(), rotten.len() == 2);
            world.heal()?;
            read(world, clone)
        });
    }
}

#[test]
fn damage_that_is_found_while_the_origin_mends_other_damage_is_mended_too() {
    let slow = Ailments { delay: ms(20), ..Ailments::default() };
    for after in [0, 20, 40, 60, 80, 120].map(ms) {
        tell_on(6, |world| {
            let snapshot = take_and_read(world, LEAD)?;
            world.partition(&[4, 5], &SOURCES, FOREVER);
            let clone = clone(world, LEAD, snapshot, [3, 4, 5])?;
            world.run_for(ms(7000))?;
            (0..4).for_each(|node| world.inflict(Fault::Disk(node, slow), ms(1000)));
            world.spoil(&[3], LEAD, BLOCK.start);
            world.scrub(3, clone, FIRST_EXTENT);
            let is_incomplete =
                |it: &World| it.store(3).is_some_and(|it| it.incomplete_extents(clone) > 0);
            assert!(world.run_until(ms(500), is_incomplete)?);
            world.run_for(after)?;
            world.spoil(&[3], LEAD, BLOCK.end);
            world.scrub(3, clone, FIRST_EXTENT);
            read(world, clone)
        });
    }
}
