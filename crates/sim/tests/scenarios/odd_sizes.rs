//! The last sectors of volumes that end within a block, within an extent, or at the largest size.

use std::ops::Range;

use baton_proto::limits::VOLUME_BLOCKS_MAX;
use baton_sim::{Ailments, Fault, Verb};

use super::*;

/// The story is given the sectors that the volume has of its last five blocks. They have been written.
fn tell_at_each_end(story: impl Fn(&mut World, Range<u64>) -> Verdict) -> Verdict {
    let most = VOLUME_BLOCKS_MAX;
    let sizes = [(most, 0), (most, 7), (most - 1, 0), (most - 255, 1), (257, 7), (384, 4), (5, 1)];
    for (seed, (size_blocks, fewer_sectors)) in (0..).zip(sizes) {
        println!("{size_blocks} blocks less {fewer_sectors} sectors");
        let shape = Shape { nodes: 3, size_blocks, vms: vec![vec![[0, 1, 2]]], ..shape() };
        let mut world = World::new(Dice::new(seed), &shape, Trace::default())?;
        world.cut_volumes_short(fewer_sectors);
        world.wait_until_attached()?;
        let end = world.sectors_in(size_blocks);
        let last = end + fewer_sectors - 40..end;
        world.request(Verb::Write, LEAD, last.clone());
        world.run_for(ms(8000))?;
        story(&mut world, last)?;
        world.finish()?;
    }
    Ok(())
}

/// H959.
#[test]
fn the_end_is_overwritten_beside_a_full_node_and_one_that_is_down() -> Verdict {
    tell_at_each_end(|world, last| {
        let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(3000))?;
        // It misses this, so the target has to ask which blocks it has.
        world.request(Verb::Write, LEAD, 0..8);
        world.run_for(ms(8000))?;
        world.inflict(Fault::Kill(2), FOREVER);
        world.run_for(ms(3000))?;
        world.request(Verb::Write, LEAD, last);
        drain(world, ms(10_000) + PARKED_MAX)
    })
}

/// W936.
#[test]
fn a_last_block_that_is_lost_everywhere_is_mended_by_a_write_or_a_trim() -> Verdict {
    [Verb::Write, Verb::Trim].into_iter().try_for_each(|verb| {
        tell_at_each_end(|world, last| {
            world.spoil(&[0, 1, 2], LEAD, last.start + 32);
            world.request(Verb::Read, LEAD, last.clone());
            drain(world, ms(60_000))?;
            assert_eq!(world.refused_for_damage(), 1);
            world.request(verb, LEAD, last.clone());
            drain(world, ms(60_000))?;
            world.request(Verb::Read, LEAD, last);
            drain(world, ms(60_000))?;
            assert_eq!(world.refused_for_damage(), 1, "the end is still lost");
            Ok(())
        })
    })
}
