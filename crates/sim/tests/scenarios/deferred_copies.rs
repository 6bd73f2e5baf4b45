//! Third copies that wait for another append to go with.

use baton_sim::{Ailments, Fault, Kind, Verb};
use baton_store::Config;

use super::*;

/// Returns how many appends there were for each of a thousand small writes.
fn write_for_a_second(world: &mut World) -> Verdict<f64> {
    world.take_traffic();
    for nth in 0..1000 {
        world.request(Verb::Write, LEAD, nth % 256 * 8..nth % 256 * 8 + 8);
        world.run_for(ms(1))?;
    }
    Ok(world.take_traffic().messages(Kind::Append) as f64 / 1000.0)
}

fn busy_cluster() -> Verdict<World> {
    let mut world =
        World::with_store(Dice::new(1), &shape(), &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    write_for_a_second(&mut world)?;
    Ok(world)
}

#[test]
fn a_busy_volume_sends_far_fewer_than_two_appends_for_each_write() -> Verdict {
    let mut world = busy_cluster()?;
    let appends = write_for_a_second(&mut world)?;
    assert!(appends < 1.6, "it sent {appends}");
    world.finish().map(drop)
}

#[test]
fn no_write_waits_for_a_follower_or_a_drive_that_stops() -> Verdict {
    let hung = Ailments { is_hung: true, ..Ailments::default() };
    for fault in [Fault::Pause(1), Fault::Pause(2), Fault::Disk(TARGET, hung)] {
        let mut world = busy_cluster()?;
        world.inflict(fault, ms(200));
        world.take_longest_stall();
        // With no later write to take its third copy along.
        world.request(Verb::Write, LEAD, 0..8);
        drain(&mut world, ms(100))?;
        assert_stall(&mut world, ms(20));
        world.finish()?;
    }
    Ok(())
}
