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

/// VM 0's second volume has no majority without these two, and its lead volume has.
const SIBLINGS_MAJORITY: [Pid; 2] = [2, SPARE];

/// Begins a move whose end the destination hears nothing of, and returns as its switch starts.
fn switch_unattended(world: &mut World, finish_after: Duration) -> Verdict {
    rest(world)?;
    world.begin(0, DESTINATION, Plan::Migrate { finish_after, abort_after: None });
    world.run_for(ms(50))?;
    world.partition(&[DESTINATION], &[CONTROLLER], FOREVER);
    world.set_load(Load { read_percent: 0, ..Load::STEADY });
    assert!(world.run_until_sent(ms(900), Kind::Claim)?.is_some());
    Ok(())
}

fn disks_apart() -> Shape {
    Shape { vms: vec![vec![[TARGET, 1, 2], [SPARE, 2, 1]]], ..shape() }
}

#[test]
fn after_a_confirmed_switch_a_restarted_agents_disks_wait_for_no_sibling() {
    tell_in(&disks_apart(), |world| {
        switch_unattended(world, ms(1000))?;
        wait(world, ms(2000), "the move ends", |world| world.home(0) == Some(DESTINATION))?;
        rest(world)?;
        SIBLINGS_MAJORITY.iter().for_each(|&node| world.inflict(Fault::Kill(node), FOREVER));
        world.inflict(Fault::Kill(DESTINATION), ms(100));
        world.run_for(ms(200))?;
        world.request(baton_sim::Verb::Write, LEAD, 0..8);
        drain(world, ms(100))
    });
}

/// The source wakes after the crashes and writes wherever it can, so the checker would see P6 break.
#[test]
fn an_agent_that_dies_at_any_point_of_a_switch_acknowledges_nothing_that_is_unconfirmed() {
    for crash_after in [us(0), us(300), us(1000), us(3000), ms(100), ms(1000)] {
        for is_sibling_in_reach in [false, true] {
            tell_in(&disks_apart(), |world| {
                switch_unattended(world, ms(6000))?;
                world.inflict(Fault::Pause(SOURCE), ms(3500));
                if !is_sibling_in_reach {
                    // Its lead volume's target is no replica of the second, and so can't relay.
                    world.partition(&[DESTINATION], &[1, 2, SPARE], ms(4000));
                }
                world.run_for(crash_after)?;
                for _ in 0..8 {
                    world.inflict(Fault::Kill(DESTINATION), ms(10));
                    world.run_for(ms(300))?;
                }
                world.run_for(ms(1600))
            });
        }
    }
}
