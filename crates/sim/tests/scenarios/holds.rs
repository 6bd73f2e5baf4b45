//! Held migrations, with no controller once they have begun.

use baton_sim::{End, Fault, Source};

use super::*;

const SECOND: VolumeId = VolumeId(2);

/// Leaves the source paused, and the destination running. The controller is dead.
pub fn copy_guest(world: &mut World) -> Verdict {
    assert!(world.begin_held(0, DESTINATION));
    world.run_for(ms(1500))?;
    world.inflict(Fault::Kill(CONTROLLER), FOREVER);
    world.set_source(Source::Paused);
    wait(world, STALL_MAX, "the source is drained", World::may_start_copy)?;
    world.start_copy();
    Ok(())
}

pub fn assert_switches(world: &mut World, within: Duration) -> Verdict {
    world.write_at(world.held().to, SECOND);
    wait(world, within, "the destination has written", |world| world.held().has_switched())?;
    world.end_held(End::Finish);
    Ok(())
}

#[test]
fn a_busy_guest_moves_once_its_hypervisor_says_so_even_if_no_event_tells_of_that() {
    tell(|world| {
        copy_guest(world)?;
        world.run_for(ms(1000))?;
        assert!(!world.held().has_switched());
        world.set_source(Source::Left);
        assert_switches(world, ms(1000))
    });
}

#[test]
fn an_idle_guest_moves_at_once_though_its_host_cannot_reach_the_target() {
    tell(|world| {
        rest(world)?;
        world.partition(&[SOURCE], &[TARGET], FOREVER);
        copy_guest(world)?;
        assert_switches(world, ms(1000))
    });
}

#[test]
fn a_stale_copy_writes_nothing_and_a_second_attempt_moves_the_guest() {
    tell(|world| {
        copy_guest(world)?;
        world.set_source(Source::Runs);
        for _ in 0..20 {
            world.prompt_source();
            world.run_for(ms(100))?;
        }
        assert!(world.held().has_held_stale_writes() && !world.held().has_switched());
        world.destroy_copy(false);

        world.set_source(Source::Left);
        wait(world, STALL_MAX, "the source is drained", World::may_start_copy)?;
        world.start_copy();
        assert_switches(world, ms(1000))
    });
}
