//! Reverts to the newest snapshot, which a replica misses.

use baton_proto::planted::Bug;
use baton_sim::{Fault, Verb};

use super::origins::take_and_read;
use super::*;

const ABSENT: Pid = 2;

/// The absent node has writes that the first rewind undoes. Then it alone must serve beside node 1.
fn miss_rewinds(world: &mut World, count: u64, then_away: Duration) -> Verdict {
    for nth in 0..count {
        let snapshot = take_and_read(world, LEAD)?;
        world.request(Verb::Write, LEAD, 1000..1000 + EXTENT_SECTORS);
        world.request(Verb::Trim, LEAD, 0..64);
        drain(world, STALL_MAX)?;
        if nth == 0 {
            world.run_for(ms(200))?;
            world.inflict(Fault::Kill(ABSENT), FOREVER);
        }
        world.rewind(LEAD, snapshot.id, SOURCE);
        wait(world, ms(10_000), "it is rewound", |world| world.work().reverts > nth)?;
        world.wait_until_attached()?;
        assert!(world.state(LEAD).is_some_and(|it| it.snapshots.origin().is_none()));
        world.run_for(ms(200))?;
        if nth % 2 == 0 {
            world.delete_snapshot(snapshot.id);
        }
    }
    world.run_for(then_away)?;
    world.heal()?;
    wait(world, ms(20_000), "it catches up", is_current)?;
    world.inflict(Fault::Kill(TARGET), ms(3000));
    world.request(Verb::Read, LEAD, 0..3 * EXTENT_SECTORS);
    drain(world, STALL_MAX)
}

#[test]
fn a_replica_that_has_missed_rewinds_drops_what_they_undid() {
    for count in [1, 3] {
        tell(|world| miss_rewinds(world, count, ms(0)));
    }
}

#[test]
fn a_replica_that_has_missed_more_rewinds_than_are_remembered_is_rebuilt() {
    Bug::plant_in_thread(Some(Bug::FewRewindsRemembered));
    tell(|world| {
        miss_rewinds(world, 3, ms(35_000))?;
        assert!(world.state(LEAD).is_some_and(|it| it.last_member.0 > 3));
        Ok(())
    });
}

#[test]
#[should_panic = "FreshReads"]
fn a_catch_up_that_keeps_what_was_undone_is_caught() {
    Bug::plant_in_thread(Some(Bug::CatchUpKeepsUndone));
    tell(|world| miss_rewinds(world, 1, ms(0)));
}
