//! Writes that wait at their host, while one replica is full and another is away (W319).

use baton_proto::planted::Bug;
use baton_sim::{Ailments, Fault, Plan, Verb};

use super::*;

const FULL: Pid = 1;
/// The guests' own requests leave these alone.
const FRESH: std::ops::Range<u64> = 1024..1536;

fn fill(world: &mut World, node: Pid) -> Verdict {
    let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
    world.inflict(Fault::Disk(node, full), FOREVER);
    world.run_for(ms(2000))
}

/// Node 2 is away for this long. It has been for five seconds, with a write waiting, by the time this returns.
fn park_a_write(world: &mut World, away_for: Duration) -> Verdict {
    world.request(Verb::Write, LEAD, 0..128);
    rest(world)?;
    fill(world, FULL)?;
    world.inflict(Fault::Pause(2), away_for);
    world.run_for(ms(1000))?;
    world.request(Verb::Write, LEAD, FRESH);
    world.run_for(ms(4000))?;
    assert!(world.waiting_since().is_some() && world.refused_for_space() == 0);
    Ok(())
}

#[test]
fn reads_trims_and_overwrites_pass_a_parked_write() {
    tell(|world| {
        park_a_write(world, ms(25_000))?;
        for verb in [Verb::Write, Verb::Read, Verb::Trim, Verb::Status] {
            let answered = world.answered();
            world.request(verb, LEAD, 0..128);
            wait(world, ms(200), "it is answered", |it| it.answered() > answered)?;
            world.run_for(ms(1234))?;
        }
        wait(world, ms(17_000), "the write is answered", |it| it.waiting_since().is_none())?;
        assert_eq!(world.refused_for_space(), 0);
        Ok(())
    });
}

#[test]
fn a_write_is_parked_until_the_replica_has_been_away_for_thirty_seconds_and_no_later_one_is() {
    tell(|world| {
        park_a_write(world, FOREVER)?;
        world.run_for(ms(24_000))?;
        assert_eq!(world.refused_for_space(), 0);
        drain(world, ms(5000))?;
        world.request(Verb::Write, LEAD, FRESH);
        drain(world, STALL_MAX)?;
        assert_eq!(world.refused_for_space(), 2);
        Ok(())
    });
}

#[test]
fn a_parked_write_is_refused_as_soon_as_a_second_replica_is_full() {
    tell(|world| {
        park_a_write(world, FOREVER)?;
        fill(world, TARGET)?;
        drain(world, STALL_MAX)?;
        assert_eq!(world.refused_for_space(), 1);
        Ok(())
    });
}

#[test]
fn a_full_target_that_is_cut_off_from_one_follower_hands_over_to_the_other() {
    tell(|world| {
        rest(world)?;
        world.partition(&[TARGET], &[2], FOREVER);
        fill(world, TARGET)?;
        world.request(Verb::Write, LEAD, FRESH);
        drain(world, ms(5000))?;
        assert_eq!((world.refused_for_space(), world.targets(LEAD)), (0, vec![TARGET, 1]));
        Ok(())
    });
}

#[test]
fn a_write_waits_beside_one_full_node_for_a_replica_that_is_slow_to_flush() {
    tell(|world| {
        rest(world)?;
        fill(world, FULL)?;
        let slow = Ailments { delay: ms(1500), ..Ailments::default() };
        world.inflict(Fault::Disk(2, slow), ms(15_000));
        for first in FRESH.step_by(128) {
            world.request(Verb::Write, LEAD, first..first + 128);
            drain(world, ms(20_000))?;
        }
        assert_eq!(world.refused_for_space(), 0);
        Ok(())
    });
}

#[test]
fn a_parked_write_never_lands_after_its_vm_has_moved_or_its_agent_has_restarted() {
    for moves in [true, false] {
        tell(|world| {
            park_a_write(world, ms(15_000))?;
            let plan = Plan::Migrate { finish_after: ms(100), abort_after: None };
            match moves {
                true => world.begin(0, DESTINATION, plan),
                false => world.inflict(Fault::Kill(SOURCE), ms(100)),
            }
            world.set_load(Load { large_percent: 30, ..Load::STEADY });
            world.run_for(ms(14_000))?;
            world.request(Verb::Read, LEAD, FRESH);
            drain(world, STALL_MAX)?;
            assert_eq!(world.refused_for_space(), 0);
            Ok(())
        });
    }
}

/// Guests write and trim at random, often over their own unanswered writes.
fn come_and_go_beside_a_full_node(world: &mut World) -> Verdict {
    let mut dice = Dice::new(world.now().0);
    fill(world, FULL)?;
    let load = Load { depth: 12, large_percent: 30, trim_percent: 25, ..Load::STEADY };
    for _ in 0..2 {
        world.set_load(load);
        let (node, away_for) = (dice.pick(&[TARGET, 2]), dice.span(ms(4000), ms(20_000)));
        world.inflict(dice.pick(&[Fault::Pause(node), Fault::Kill(node)]), away_for);
        world.run_for(away_for + ms(1000))?;
        rest(world)?;
        drain(world, STALL_MAX)?;
        for volume in world.volumes() {
            world.request(Verb::Read, volume, 0..3 * EXTENT_SECTORS);
        }
        drain(world, STALL_MAX)?;
    }
    assert_eq!(world.refused_for_space(), 0);
    Ok(())
}

#[test]
fn no_write_is_refused_or_reordered_while_nodes_come_and_go_beside_a_full_one() {
    tell(come_and_go_beside_a_full_node);
}

#[test]
#[should_panic = "in place of"]
fn a_write_that_overtakes_a_parked_one_is_caught() {
    Bug::plant_in_thread(Some(Bug::ParkedWriteIsOvertaken));
    tell(come_and_go_beside_a_full_node);
}
