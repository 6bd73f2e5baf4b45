//! Moves that meet faults.

use baton_sim::{Fault, Kind, Plan};

use super::*;

const FINISH: Plan = Plan::Migrate { finish_after: ms(20), abort_after: None };

fn migrate(world: &mut World, to: Pid, limit: Duration) -> Verdict {
    world.begin(0, to, FINISH);
    wait(world, limit, "the move ends", |world| world.home(0) == Some(to))
}

fn fenced_writes(world: &World) -> u64 {
    world.node_pids().filter_map(|node| world.shard(node)).map(|s| s.stats().fenced_writes).sum()
}

#[test]
fn a_destination_that_cannot_reach_the_target_is_relayed_and_the_move_ends() {
    tell(|world| {
        world.partition(&[DESTINATION], &[TARGET], FOREVER);
        migrate(world, DESTINATION, STALL_MAX)?;
        world.run_for(ms(2000))?;
        assert_eq!(changes(world), [0, 0, 0]);
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn a_zombies_writes_arrive_ten_seconds_late_and_are_fenced_even_back_on_its_own_host() {
    tell(|world| {
        // Idle for a moment, so that nothing holds the write back in the agent.
        world.set_load(Load::IDLE);
        drain(world, ms(100))?;
        for node in world.node_pids() {
            world.inflict(Fault::Lag { from: SOURCE, to: node, by: ms(10_000) }, ms(100));
        }
        world.request(baton_sim::Verb::Write, LEAD, 0..8);
        world.set_load(Load::STEADY);
        world.run_for(ms(100))?;
        world.inflict(Fault::Pause(SOURCE), ms(9_000));
        world.begin(0, DESTINATION, FINISH);
        wait(world, ms(1000), "the move ends", |world| world.home(0) == Some(DESTINATION))?;
        world.run_for(ms(8000))?;
        migrate(world, SOURCE, ms(10_000))?;
        wait(world, ms(2000), "the late writes are fenced", |world| fenced_writes(world) > 0)
    });
}

#[test]
fn an_abort_that_races_the_first_write_has_one_winner_and_either_may_win() {
    tell(|world| {
        let mut switches = 0;
        for round in 0..40 {
            let from = world.home(0).expect("no move is under way");
            let abort_after = Some(us(500 << (round % 12)));
            world.begin(
                0,
                SOURCE + DESTINATION - from,
                Plan::Migrate { finish_after: FOREVER, abort_after },
            );
            wait(world, ms(2000), "the move ends", |world| world.home(0).is_some())?;
            switches += u32::from(world.home(0) != Some(from));
        }
        assert!((1..40).contains(&switches), "{switches} of 40 moves switched");
        Ok(())
    });
}

#[test]
fn a_move_ends_whoever_dies_at_whichever_step() {
    for victim in [CONTROLLER, SOURCE, DESTINATION, TARGET] {
        tell(|world| {
            world.set_load(Load { pause: Some(ms(400)), ..Load::STEADY });
            for step in 1..=10 {
                let to = SOURCE + DESTINATION - world.home(0).expect("no move is under way");
                let abort_after = (step % 3 == 0).then_some(ms(4));
                world.begin(0, to, Plan::Migrate { finish_after: ms(1), abort_after });
                for _ in 0..step {
                    world.run_until_sent(ms(20), Kind::Committed)?;
                }
                let target = *world.targets(LEAD).last().expect("it has served");
                world.inflict(Fault::Kill(if victim == TARGET { target } else { victim }), ms(500));
                world.run_for(ms(1000))?;
                wait(world, ms(10_000), "the move ends", |world| world.home(0).is_some())?;
            }
            Ok(())
        });
    }
}

#[test]
fn a_write_whose_answer_was_lost_is_not_called_fenced_however_many_owners_have_come_since() {
    tell(|world| {
        rest(world)?;
        world.request(baton_sim::Verb::Write, LEAD, 0..8);
        assert!(world.run_until_sent(ms(100), Kind::Append)?.is_some());
        world.partition(&[SOURCE], &Vec::from_iter(world.node_pids()), ms(3000));
        world.partition(&[SOURCE], &[CONTROLLER], ms(6000));
        for _ in 0..6 {
            migrate(world, DESTINATION, ms(400))?;
        }
        world.request(baton_sim::Verb::Read, LEAD, 0..8);
        drain(world, ms(5000))
    });
}

#[test]
fn a_destination_that_is_moved_on_before_it_has_heard_of_its_claims_gets_true_answers() {
    tell(|world| {
        rest(world)?;
        world.begin(0, DESTINATION, Plan::Migrate { finish_after: ms(900), abort_after: None });
        world.run_for(ms(50))?;
        world.set_load(Load { depth: 12, read_percent: 0, ..Load::STEADY });
        assert!(world.run_until_sent(ms(900), Kind::Claim)?.is_some());
        // Its first writes land behind its claim, and it hears no more until the VM has gone.
        world.cut(&Vec::from_iter(world.node_pids()), &[DESTINATION], ms(2500));
        world.partition(&[DESTINATION], &[CONTROLLER], ms(6000));
        wait(world, ms(1500), "the move ends", |world| world.home(0) == Some(DESTINATION))?;
        migrate(world, SOURCE, ms(500))?;
        drain(world, ms(4000))
    });
}
