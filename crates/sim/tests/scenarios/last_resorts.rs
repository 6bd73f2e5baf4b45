//! Beyond the promises: an old disk that no witness can tell, and volumes with no majority left.

use baton_core::store::prelude::*;
use baton_proto::admin::Command;
use baton_sim::{Ailments, Fault, Kind, Plan, Verb};

use super::*;

fn halts(world: &World) -> u64 {
    world.node_pids().filter_map(|node| world.shard(node)).map(|shard| shard.stats().halts).sum()
}

/// A salvaged volume has no owner, so its VM is attached again.
fn salvage_all(world: &mut World, survivor: Pid) -> Verdict {
    world.begin(0, SOURCE, Plan::Attach);
    world.begin(1, DESTINATION, Plan::Attach);
    world.run_for(ms(10))?;
    world.volumes().into_iter().for_each(|volume| world.salvage(volume, survivor));
    Ok(())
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
        world.begin(0, SOURCE, Plan::Attach);
        world.salvage(LEAD, TARGET);
        Ok(())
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

#[test]
fn with_two_replicas_gone_io_is_held_until_an_operator_salvages_the_third() {
    tell(|world| {
        world.set_load(Load::IDLE);
        world.run_for(ms(100))?;
        [0, 1].into_iter().for_each(|node| world.wipe(node, ms(500)));
        world.request(Verb::Write, LEAD, 0..8);
        let answered = world.answered();
        world.run_for(ms(12_000))?;
        assert_eq!(world.answered(), answered);
        assert_eq!(world.shard(2).map(|shard| shard.report().leaderless.count), Some(3));

        salvage_all(world, 2)?;
        wait(world, ms(5000), "the volumes are whole again", is_whole)
    });
}

#[test]
fn replicas_that_return_after_a_salvage_give_up_their_history() {
    tell(|world| {
        rest(world)?;
        [0, 1].into_iter().for_each(|node| world.inflict(Fault::PowerOff(node), ms(6000)));
        world.run_for(ms(1000))?;
        salvage_all(world, 2)?;
        world.run_for(ms(2000))?;
        world.set_load(Load::STEADY);
        world.run_for(ms(2900))?;
        world.take_longest_stall();
        wait(world, ms(5000), "the volumes are whole again", is_whole)?;
        assert_stall(world, ms(250));
        Ok(())
    });
}

#[test]
fn a_salvage_that_reaches_its_node_after_the_others_are_back_is_refused() {
    tell(|world| {
        [0, 1].into_iter().for_each(|node| world.inflict(Fault::PowerOff(node), ms(2000)));
        world.run_for(ms(1000))?;
        let resumes_at = world.now() + ms(6000);
        world.inflict(Fault::Pause(2), ms(6000));
        world.salvage(LEAD, 2);
        wait_in_doubt(world)?;
        world.trust_disks();
        world.run_for(resumes_at - world.now() - ms(100))?;
        assert!(world.run_until_sent(ms(100), Kind::Committed)?.is_some(), "the two serve");
        world.run_for(ms(2000))?;
        let store = world.shard(2).expect("it runs").store();
        assert_eq!(store.state(LEAD).map(|state| state.salvaged_at), Some(0));
        Ok(())
    });
}

#[test]
fn a_survivor_that_missed_the_volumes_growth_is_salvaged_at_the_full_size() {
    let vms = vec![vec![[0, 1, 2]]];
    tell_in(&Shape { vms, size_blocks: VOLUME_BLOCKS / 2, ..shape() }, |world| {
        rest(world)?;
        world.inflict(Fault::PowerOff(2), ms(1000));
        world.grow(LEAD, VOLUME_BLOCKS / 2);
        world.run_for(ms(900))?;
        [0, 1].into_iter().for_each(|node| world.wipe(node, ms(500)));
        world.run_for(ms(2000))?;
        world.begin(0, SOURCE, Plan::Attach);
        world.salvage(LEAD, 2);
        world.wait_until_attached()?;
        world.request(Verb::Write, LEAD, 8 * (VOLUME_BLOCKS - 1)..8 * VOLUME_BLOCKS);
        drain(world, ms(10_000))
    });
}

/// The first survivor has missed a write, and is lost in its turn before it has any followers.
#[test]
fn a_replica_that_returns_after_a_second_salvage_gives_up_the_history_of_the_first() {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, |world| {
        rest(world)?;
        world.inflict(Fault::PowerOff(2), ms(2500));
        world.request(Verb::Write, LEAD, 8 * 400..8 * 401);
        world.run_for(ms(2000))?;
        world.inflict(Fault::PowerOff(TARGET), ms(4000));
        world.wipe(1, ms(4000));
        world.run_for(ms(2000))?;
        world.salvage(LEAD, 2);
        world.run_for(ms(1000))?;
        world.inflict(Fault::PowerOff(2), ms(6000));
        world.run_for(ms(3000))?;
        world.begin(0, SOURCE, Plan::Attach);
        world.salvage(LEAD, TARGET);
        world.run_for(ms(6000))
    });
}

fn set_aside(world: &World) -> usize {
    world.copies_of(LEAD).iter().filter(|(_, copy)| copy.is_remnant).count()
}

/// They are a majority of the old members. Their owner slept through the salvage, no controller is
/// there to tell them, and the survivor's messages are slow. The wiretap would catch an answer.
#[test]
fn two_that_return_together_answer_nobody_and_are_set_aside() {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, |world| {
        rest(world)?;
        world.inflict(Fault::Kill(SOURCE), ms(3000));
        [0, 1].into_iter().for_each(|node| world.inflict(Fault::PowerOff(node), ms(3000)));
        world.run_for(ms(1000))?;
        world.begin(0, DESTINATION, Plan::Attach);
        world.salvage(LEAD, 2);
        world.run_for(ms(1900))?;
        world.inflict(Fault::Kill(CONTROLLER), ms(6000));
        // The survivor can't add them as members meanwhile, which would tell them too.
        let slow = Ailments { delay: ms(3000), ..Ailments::default() };
        world.inflict(Fault::Disk(2, slow), ms(4000));
        for to in [0, 1, SOURCE] {
            world.inflict(Fault::Lag { from: 2, to, by: ms(600) }, ms(4000));
        }
        let elections = |w: &World| [0, 1].map(|n| w.shard(n).map_or(0, |it| it.stats().elections));
        world.run_for(ms(2500))?;
        assert_eq!(elections(world), [0, 0]);
        world.run_for(ms(1500))?;
        wait(world, ms(5000), "the volume is whole again", is_whole)?;
        assert_eq!(set_aside(world), 2);
        assert!(world.targets(LEAD).starts_with(&[TARGET, 2]));
        Ok(())
    });
}

#[test]
fn a_leftover_from_before_a_salvage_is_set_aside_and_a_late_removal_spares_the_survivor() {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, |world| {
        rest(world)?;
        world.inflict(Fault::PowerOff(TARGET), ms(6000));
        world.inflict(Fault::PowerOff(1), ms(2000));
        world.run_for(ms(1000))?;
        world.begin(0, SOURCE, Plan::Attach);
        world.salvage(LEAD, 2);
        world.run_for(ms(100))?;
        world.tell(2, Command::Remove { volume: LEAD, salvages: 0, as_of: 5 });
        world.place(LEAD, [SPARE, 1, 2]);
        world.run_for(ms(4800))?;
        // Only the order to remove it can tell the leftover of the salvage.
        world.partition(&[TARGET], &[1, 2, SPARE], ms(3000));
        world.remove_leftover(LEAD, TARGET);
        world.run_for(ms(2000))?;
        assert_eq!(set_aside(world), 2);
        Ok(())
    });
}

#[test]
fn a_copy_that_is_set_aside_outlasts_its_disks_new_identity() {
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]], ..shape() }, |world| {
        rest(world)?;
        let backup = world.back_up(1).expect("it has reported");
        world.run_for(ms(2500))?;
        world.inflict(Fault::PowerOff(TARGET), ms(3000));
        world.restore(&backup, ms(3000));
        world.run_for(ms(1000))?;
        world.begin(0, SOURCE, Plan::Attach);
        world.salvage(LEAD, 2);
        world.run_for(ms(2100))?;
        wait(world, ms(5000), "the volume is whole again", is_whole)?;
        assert_eq!(world.shard(1).map(|shard| shard.stats().quarantines), Some(1));
        assert_eq!(set_aside(world), 2);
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
        assert!(stopped.iter().all(|&volume| store.flawed_extents(volume) > 0));
        assert_eq!(store.flawed_extents(other), 0);
        world.inflict(Fault::Kill(TARGET), ms(1));
        Ok(())
    });
}
