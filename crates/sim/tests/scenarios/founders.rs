//! A volume that was created while one of its three nodes was away.

use baton_core::store::prelude::*;
use baton_sim::{Fault, Verb};

use super::*;

const LATECOMER: Pid = 2;
const FELLOW: Pid = 1;

/// Begins under steady load, with the latecomer still cut off from the other two.
fn tell_of_a_latecomer(story: impl Fn(&mut World) -> Verdict) {
    tell_of_one_that_met(Fault::PowerOff, story);
}

fn tell_of_one_that_met(fault: fn(Pid) -> Fault, story: impl Fn(&mut World) -> Verdict) {
    // Replicas are created last to first.
    let shape = Shape { vms: vec![vec![[TARGET, LATECOMER, FELLOW]]], ..shape() };
    for seed in 0..SEEDS {
        let told = World::new(Dice::new(seed), &shape, Trace::default()).and_then(|mut world| {
            world.run_until(FOREVER, |world| has_replica(world, FELLOW))?;
            world.partition(&[LATECOMER], &[TARGET, FELLOW], FOREVER);
            world.inflict(fault(LATECOMER), ms(1500));
            world.wait_until_attached()?;
            world.set_load(Load::STEADY);
            world.run_for(ms(4000))?;
            assert!(!has_replica(&world, LATECOMER));
            story(&mut world)?;
            world.finish()
        });
        if let Err(violation) = told {
            panic!("seed {seed}: {violation}");
        }
    }
}

fn has_replica(world: &World, node: Pid) -> bool {
    world.shard(node).is_some_and(|shard| shard.store().state(LEAD).is_some())
}

#[test]
fn a_node_that_missed_a_volumes_creation_makes_a_majority_with_either_of_the_others() {
    for lost in [TARGET, FELLOW] {
        tell_of_a_latecomer(|world| {
            world.node_pids().for_each(|node| world.inflict(Fault::PowerOff(node), FOREVER));
            world.heal()?;
            world.inflict(Fault::PowerOff(lost), FOREVER);
            world.run_for(ms(100))?;
            wait_in_doubt(world)?;
            world.trust_disks();
            drain(world, STALL_MAX)
        });
    }
}

#[test]
fn one_that_has_not_rebooted_needs_no_operator_for_that() {
    for lost in [TARGET, FELLOW] {
        tell_of_one_that_met(Fault::Kill, |world| {
            world.node_pids().for_each(|node| world.inflict(Fault::Kill(node), FOREVER));
            world.heal()?;
            world.inflict(Fault::PowerOff(lost), FOREVER);
            world.run_for(ms(100))?;
            drain(world, STALL_MAX)
        });
    }
}

/// The latecomer has since had the only other copy of recent writes.
#[test]
fn a_disk_that_has_lost_its_replica_does_not_pass_for_one_that_missed_the_creation() {
    for is_empty in [true, false] {
        tell_of_a_latecomer(|world| {
            let without_replica = world.back_up(LATECOMER).expect("it has reported");
            world.heal()?;
            wait(world, STALL_MAX, "the latecomer is set up", is_whole)?;
            world.inflict(Fault::Pause(FELLOW), ms(2500));
            world.run_for(ms(2499))?;
            world.inflict(Fault::Pause(TARGET), ms(5000));
            match is_empty {
                true => world.wipe(LATECOMER, ms(50)),
                false => world.restore(&without_replica, ms(50)),
            }
            world.run_for(ms(100))?;
            let answered = world.answered();
            world.run_for(ms(4800))?;
            assert_eq!(world.answered(), answered, "the two that lack writes have served");
            Ok(())
        });
    }
}

/// Only the silent target has seen the latecomer with its replica, so nobody can expose the disk.
#[test]
fn an_old_disk_that_is_taken_for_a_latecomer_still_waits_for_its_witnesses() {
    tell_of_a_latecomer(|world| {
        let without_replica = world.back_up(LATECOMER).expect("it has reported");
        world.heal()?;
        world.inflict(Fault::Kill(CONTROLLER), ms(10_000));
        world.inflict(Fault::Pause(FELLOW), ms(4000));
        world.run_for(ms(3800))?;
        assert!(has_replica(world, LATECOMER));
        world.inflict(Fault::Pause(TARGET), ms(5000));
        world.restore(&without_replica, ms(50));
        world.run_for(ms(100))?;
        let answered = world.answered();
        world.request(Verb::Write, LEAD, 0..8);
        world.run_for(ms(4800))?;
        assert!(has_replica(world, LATECOMER), "it was not introduced");
        assert_eq!(world.answered(), answered, "the two that lack writes have served");
        assert_eq!(world.targets(LEAD), [TARGET]);
        Ok(())
    });
}
