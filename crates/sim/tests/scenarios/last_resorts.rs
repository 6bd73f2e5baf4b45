//! Beyond the promises: an old disk that no witness can tell, and volumes with no majority left.

use baton_core::store::prelude::*;
use baton_sim::{End, Fault, Plan, Verb};

use super::*;

fn halts(world: &World) -> u64 {
    world.node_pids().filter_map(|node| world.shard(node)).map(|shard| shard.stats().halts).sum()
}

/// Node 1 forgets writes while every witness that could tell is away, and an operator lets it make a
/// majority with the laggard. The owner's next read comes after `idle_for`, and must not be answered.
fn forget_unnoticed(idle_for: Duration, once_the_target_is_back: impl Fn(&mut World) -> Verdict) {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, |world| {
        [2, CONTROLLER].into_iter().for_each(|pid| world.inflict(Fault::Kill(pid), ms(2000)));
        world.run_for(ms(500))?;
        let backup = world.back_up(1).expect("it has reported");
        world.run_for(ms(1000))?;
        world.set_load(Load::IDLE);
        world.run_for(ms(400))?;
        world.inflict(Fault::PowerOff(TARGET), ms(11_000));
        let given_at = world.now() + ms(5000);
        world.restore_unnoticed(&backup, ms(100));
        wait_in_doubt(world)?;
        world.run_for(given_at - world.now())?;
        world.trust_disks();
        // Or a read at once would race the new target's first entry to the laggard.
        world.inflict(Fault::Lag { from: 2, to: 1, by: ms(10) }, ms(1500));
        world.run_for(idle_for)?;

        let answered = world.answered();
        world.request(Verb::Read, LEAD, 0..48);
        world.run_for(ms(5900) - idle_for)?;
        assert_eq!((halts(world), world.answered()), (1, answered));
        let is_reported = |node| world.shard(node).is_some_and(|s| s.report().leaderless.count > 0);
        assert!(is_reported(1) || is_reported(2));
        world.run_for(ms(100))?;
        once_the_target_is_back(world)?;
        wait(world, ms(5000), "the volume is whole again", is_whole)
    });
}

#[test]
fn a_new_target_that_lacks_what_the_owner_has_seen_stops_until_the_old_one_is_back() {
    forget_unnoticed(ms(0), |world| drain(world, STALL_MAX));
}

#[test]
fn one_that_has_begun_a_history_of_its_own_stops_until_the_old_one_is_salvaged() {
    forget_unnoticed(ms(2000), |world| {
        let answered = world.answered();
        world.run_for(ms(5000))?;
        assert_eq!(world.answered(), answered);
        world.expect_remnant_from_now();
        let new = salvages::salvage(world, LEAD, TARGET, [TARGET, SPARE, 2])?;
        salvages::fill_and_abandon(world, new, LEAD)
    });
}

#[test]
fn a_host_that_has_lost_a_volume_or_never_had_it_cannot_stop_it_by_lying() {
    tell(|world| {
        let (former, applied) = (owner(world), world.state(LEAD).expect("it runs").applied);
        let lie = Stamp { index: u64::MAX, ..applied };
        world.forge(DESTINATION, TARGET, question(1, former, lie))?;
        world.run_for(ms(10))?;
        world.begin(0, DESTINATION, Plan::Migrate { finish_after: ms(3000), abort_after: None });
        // The source may read until its release, which comes only with the controller's finish.
        wait(world, ms(2000), "the destination writes", |world| owner(world) != former)?;
        world.forge(SOURCE, TARGET, question(2, former, lie))?;
        world.run_for(ms(1000))?;
        assert_eq!(halts(world), 0);
        assert_stall(world, ms(100));
        Ok(())
    });
}

/// K996. No node that is up remembers the claim, and the log that is left has only the offer.
#[test]
fn a_destination_whose_claim_is_forgotten_stops_the_target_with_its_proof() {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, |world| {
        let source = owner(world);
        world.inflict(Fault::Kill(2), ms(2000));
        world.run_for(ms(500))?;
        world.begin(0, DESTINATION, Plan::Migrate { finish_after: ms(1000), abort_after: None });
        let offer = |world: &World| world.state(LEAD).expect("it runs").ownership.offered.clone();
        while offer(world).is_none_or(|it| it.session.is_none()) {
            assert_eq!(owner(world), source);
            world.run_for(Duration::from_micros(20))?;
        }
        world.inflict(Fault::Kill(CONTROLLER), ms(1500));
        let backup = world.back_up(1).expect("it has reported");
        world.run_for(ms(1000))?;
        assert_ne!(owner(world), source);
        world.set_load(Load::IDLE);
        world.run_for(ms(400))?;
        // The source has seen its fence, and would be believed without proof.
        world.inflict(Fault::Kill(SOURCE), FOREVER);
        world.inflict(Fault::PowerOff(TARGET), ms(11_000));
        let given_at = world.now() + ms(5000);
        world.restore_unnoticed(&backup, ms(100));
        wait_in_doubt(world)?;
        world.run_for(given_at - world.now())?;
        world.trust_disks();
        world.inflict(Fault::Lag { from: 2, to: 1, by: ms(10) }, ms(1500));

        let answered = world.answered();
        world.set_load(Load::STEADY);
        // Once it has passed on the operator's word. It would repeat its records, and so fork the log.
        world.run_for(ms(5))?;
        world.inflict(Fault::Kill(CONTROLLER), ms(10_000));
        world.run_for(ms(5895))?;
        assert_eq!((halts(world), world.answered()), (1, answered));
        world.set_load(Load::IDLE);
        world.run_for(ms(100))?;
        drain(world, STALL_MAX)
    });
}

/// K55.
#[test]
fn a_destination_that_is_held_cannot_stop_the_sources_disks_by_lying() {
    tell(|world| {
        let disks = [LEAD, VolumeId(2)];
        let offer = |world: &World, it| Some(world.state(it)?.ownership.offered.as_ref()?.grant);
        assert!(world.begin_held(0, DESTINATION));
        wait(world, ms(2000), "both are offered", |world| {
            disks.iter().all(|&it| offer(world, it).is_some())
        })?;
        for volume in disks {
            let lie = Stamp { index: u64::MAX, ..world.state(volume).expect("it runs").applied };
            let request = question(1, offer(world, volume).expect("it is offered"), lie);
            world.forge(DESTINATION, TARGET, Request { volume, ..request })?;
        }
        // The destination's own writes wait for the hold, so only the source's are looked at.
        world.run_for(ms(10))?;
        let ownership = |world: &World, it| world.state(it).expect("it runs").ownership.clone();
        let end = world.now() + ms(1000);
        while world.now() < end {
            let before = disks.map(|it| (it, ownership(world, it)));
            // The load alone leaves longer gaps between one disk's writes.
            disks.into_iter().for_each(|it| world.request(Verb::Write, it, 0..8));
            wait(world, ms(100), "the source writes to both", |world| {
                before.iter().all(|(it, then)| ownership(world, *it).has_written_since(then))
            })?;
        }
        assert_eq!(halts(world), 0);
        world.end_held(End::Abort);
        Ok(())
    });
}

/// There are four of them, since a shard runs four fetches at once.
#[test]
fn targets_that_have_stopped_leave_their_shard_free_to_repair_other_volumes() {
    let (stopped, other) = ([1, 2, 3, 4].map(VolumeId), VolumeId(5));
    let vms = vec![vec![[0, 1, 2]; 4], vec![[1, 0, 2]]];
    tell_in(&Shape { vms, ..shape() }, |world| {
        world.set_load(Load::IDLE);
        for volume in world.volumes() {
            world.request(Verb::Write, volume, 0..3 * EXTENT_SECTORS);
        }
        rest(world)?;
        world.allow_halts();
        for volume in stopped {
            let lie = Stamp { index: u64::MAX, ..world.state(volume).expect("it runs").applied };
            world.forge(SOURCE, TARGET, Request { volume, ..question(1, owner(world), lie) })?;
        }
        world.run_for(ms(10))?;
        assert_eq!(halts(world), 4);
        for _ in 0..2 {
            world.flip_bits(TARGET, 100);
            world.run_for(ms(15_000))?;
        }
        let store = world.store(TARGET).expect("it runs");
        assert!(stopped.iter().all(|&volume| store.incomplete_extents(volume) > 0));
        assert_eq!(store.incomplete_extents(other), 0);
        world.inflict(Fault::Kill(TARGET), ms(1));
        Ok(())
    });
}
