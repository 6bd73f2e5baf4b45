//! Snapshots, clones and reverts.

use baton_core::store::prelude::*;
use baton_proto::limits::SNAPSHOTS_MAX;
use baton_proto::peer::Space;
use baton_proto::planted::Bug;
use baton_proto::{Snapshot, VolumeId};
use baton_sim::check::Verdict;
use baton_sim::{Ailments, Fault, Kind, Load, Pid, Plan, Verb, World, ms, us};

use super::{DESTINATION, EXTENT_SECTORS, FOREVER, LEAD, SOURCE, SPARE, TARGET};
use super::{assert_stall, drain, is_current, rest, tell, wait};

const CLONE_SHARDS: [Pid; 3] = [SPARE, 1, 2];

fn settle(world: &mut World) -> Verdict {
    wait(world, ms(5000), "the calls end", World::are_snapshots_settled)
}

/// Takes a snapshot of the volume alone, and reads it.
fn take(world: &mut World, volume: VolumeId) -> Verdict<Snapshot> {
    let count = world.snapshots().len();
    world.take_snapshot(volume, false);
    wait(world, ms(5000), "it is taken", |world| world.snapshots().len() > count)?;
    let (_, snapshot) = world.snapshots()[count];
    world.read_snapshot(volume, snapshot, None);
    wait(world, ms(5000), "it is read", |world| world.has_read(volume, snapshot.id))?;
    Ok(snapshot)
}

fn clone(
    world: &mut World,
    of: VolumeId,
    snapshot: Snapshot,
    shards: [Pid; 3],
) -> Verdict<VolumeId> {
    world.pin_for_clone(of, snapshot);
    for _ in 0..100 {
        world.run_for(ms(20))?;
        if let Some(clone) = world.found_clone(shards, world.host_pids().end - 1) {
            return Ok(clone);
        }
    }
    panic!("the clone was not founded");
}

fn is_filled(world: &World, clone: VolumeId) -> bool {
    world.state(clone).is_some_and(|state| state.snapshots.origin().is_none())
}

#[test]
fn a_snapshot_of_a_whole_vm_holds_up_no_request() {
    tell(|world| {
        world.set_load(Load { pause: Some(ms(2)), ..Load::STEADY });
        for _ in 0..10 {
            world.take_snapshot(LEAD, true);
            world.run_for(ms(20))?;
        }
        assert_eq!(world.snapshots().len(), 20);
        assert_stall(world, ms(20));
        Ok(())
    });
}

#[test]
fn a_snapshot_that_races_a_handoff_is_whole_or_absent() {
    tell(|world| {
        world.set_load(Load { pause: Some(ms(1)), is_narrow: true, ..Load::STEADY });
        world.begin(0, DESTINATION, Plan::Migrate { finish_after: ms(15), abort_after: None });
        for _ in 0..60 {
            world.take_snapshot(LEAD, true);
            world.run_for(us(500))?;
        }
        world.set_load(Load::STEADY);
        settle(world)?;
        let whole = world.snapshots().len() / 2;
        assert!((1..60).contains(&whole), "{whole} are whole, so none raced the switch");
        Ok(())
    });
}

#[test]
fn a_snapshot_past_the_limit_is_absent_and_the_writes_go_on() {
    tell(|world| {
        for _ in 0..SNAPSHOTS_MAX + 2 {
            world.take_snapshot(LEAD, true);
            world.run_for(ms(10))?;
        }
        settle(world)?;
        assert_eq!(world.snapshots().len(), 2 * SNAPSHOTS_MAX);
        assert_stall(world, ms(50));
        Ok(())
    });
}

#[test]
fn snapshots_outlive_every_disk_that_they_were_taken_on() {
    tell(|world| {
        // That is more versions of one extent than a patch has room for.
        for _ in 0..4 {
            world.request(Verb::Write, LEAD, 0..EXTENT_SECTORS * 3 / 4);
            world.run_for(ms(200))?;
            take(world, LEAD)?;
        }
        for node in 0..3 {
            world.wipe(node, ms(10));
            world.run_for(ms(1500))?;
            wait(world, ms(10_000), "it is rebuilt", is_current)?;
        }
        Ok(())
    });
}

#[test]
fn a_clone_is_healthy_and_can_be_snapshotted_and_cloned_before_it_is_filled() {
    tell(|world| {
        let snapshot = take(world, LEAD)?;
        let first = clone(world, LEAD, snapshot, [1, SPARE, 2])?;
        world.inflict(Fault::Withhold(first), FOREVER);
        world.delete_snapshot(snapshot.id);
        world.run_for(ms(1500))?;
        assert!(world.store(SPARE).unwrap().next_unfilled(first, 0).is_some());
        assert!(is_current(world) && !is_filled(world, first));
        let snapshot = take(world, first)?;
        let second = clone(world, first, snapshot, [SPARE, 0, 1])?;
        wait(world, ms(3000), "the second is filled", |world| is_filled(world, second))?;
        assert_eq!(world.state(LEAD).unwrap().snapshots.kept().len(), 1);
        Ok(())
    });
}

#[test]
fn a_clone_follows_a_source_that_moves_away_from_all_that_it_knew() {
    let shape = baton_sim::Shape { nodes: 6, racks: 6, shards: 2, ..super::shape() };
    super::tell_in(&shape, |world| {
        let snapshot = take(world, LEAD)?;
        // No member shares a shard with the source, or the others could fill from that one.
        let clone = clone(world, LEAD, snapshot, [3, 4, 5])?;
        world.inflict(Fault::Withhold(clone), ms(4000));
        world.place(LEAD, [6, 7, 8]);
        world.run_for(ms(3500))?;
        assert!((0..3).all(|pid| world.store(pid).unwrap().state(LEAD).is_none()));
        assert!(!is_filled(world, clone));
        wait(world, ms(3000), "it is filled", |world| is_filled(world, clone))
    });
}

#[test]
fn a_clone_is_filled_though_only_one_replica_of_its_source_is_left() {
    tell(|world| {
        let snapshot = take(world, LEAD)?;
        rest(world)?;
        let clone = clone(world, LEAD, snapshot, CLONE_SHARDS)?;
        world.inflict(Fault::PowerOff(TARGET), FOREVER);
        world.inflict(Fault::PowerOff(1), FOREVER);
        let has_all = |world: &World| {
            world.store(SPARE).is_some_and(|it| it.state(clone).is_some() && !it.has_gaps(clone))
        };
        wait(world, ms(3000), "it is filled", has_all)
    });
}

#[test]
fn a_revert_reaches_a_replica_that_was_away_and_spares_later_snapshots() {
    tell(|world| {
        let snapshot = take(world, LEAD)?;
        world.inflict(Fault::PowerOff(2), ms(3000));
        world.request(Verb::Write, LEAD, 800..900);
        world.request(Verb::Trim, LEAD, 0..64);
        drain(world, ms(1000))?;
        take(world, LEAD)?;
        world.revert(LEAD, snapshot.id, SOURCE);
        wait(world, ms(1000), "it is reverted", |world| !is_filled(world, LEAD))?;
        world.delete_snapshot(snapshot.id);
        assert!(world.run_until_sent(ms(5000), Kind::Patch)?.is_some());
        wait(world, ms(3000), "it is filled", |world| is_filled(world, LEAD))
    });
}

fn fill_the_clones_disks(world: &mut World) -> Verdict {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    (0..3).for_each(|node| world.inflict(Fault::Disk(node, full), FOREVER));
    let are_full = |world: &World| {
        (4..7).all(|pid| world.shard(pid).unwrap().report().health.space >= Space::Scarce)
    };
    wait(world, ms(5000), "the disks are full", are_full)
}

#[test]
fn a_clone_that_is_filled_needs_no_room_to_be_read() {
    let shape = baton_sim::Shape { shards: 2, ..super::shape() };
    super::tell_in(&shape, |world| {
        let snapshot = take(world, LEAD)?;
        rest(world)?;
        let clone = clone(world, LEAD, snapshot, [4, 5, 6])?;
        wait(world, ms(5000), "it is filled", |world| is_filled(world, clone))?;
        world.wait_until_attached()?;
        fill_the_clones_disks(world)?;
        world.request(Verb::Read, clone, 0..8);
        drain(world, ms(1000))?;
        assert_eq!(world.refused_for_space(), 0);
        Ok(())
    });
}

#[test]
fn a_read_of_a_clone_that_has_no_room_to_be_filled_waits_only_for_its_source() {
    let shape = baton_sim::Shape { shards: 2, ..super::shape() };
    super::tell_in(&shape, |world| {
        let snapshot = take(world, LEAD)?;
        rest(world)?;
        let clone = clone(world, LEAD, snapshot, [4, 5, 6])?;
        let lends_at = world.now() + ms(11_000);
        world.inflict(Fault::Withhold(clone), ms(11_000));
        world.run_for(ms(500))?;
        fill_the_clones_disks(world)?;
        world.request(Verb::Read, clone, 0..8);
        world.run_for(lends_at - world.now())?;
        assert!(world.waiting_since().is_some(), "no replica had the block");
        drain(world, ms(5000))?;
        assert!(world.refused_for_space() == 0 && !is_filled(world, clone));
        Ok(())
    });
}

/// Writes blocks 100 and 101, takes a snapshot, and leaves it alone with them.
fn take_before_an_overwrite(world: &mut World, spoiled: &[Pid]) -> Verdict<Snapshot> {
    world.request(Verb::Write, LEAD, 800..816);
    rest(world)?;
    let snapshot = take(world, LEAD)?;
    world.run_for(ms(7000))?;
    world.spoil(spoiled, LEAD, 800);
    world.request(Verb::Write, LEAD, 800..816);
    drain(world, ms(500))?;
    Ok(snapshot)
}

#[test]
fn a_block_that_only_a_snapshot_has_is_repaired_from_its_last_good_copy() {
    tell(|world| {
        let snapshot = take_before_an_overwrite(world, &[0, 1])?;
        let clone = clone(world, LEAD, snapshot, [SPARE, 0, 1])?;
        wait(world, ms(3000), "it is filled", |world| is_filled(world, clone))?;
        assert!((0..2).all(|pid| world.shard(pid).unwrap().stats().repaired_blocks > 0));
        Ok(())
    });
}

/// A follower finds a block damaged while its source has snapshots that it has yet to hear of. The
/// patch has that block's later versions too.
fn repair_behind_snapshots(world: &mut World) -> Verdict {
    let laggard = 1;
    world.set_load(Load::IDLE);
    take_before_an_overwrite(world, &[laggard])?;
    world.partition(&[laggard], &[TARGET], ms(8000));
    for _ in 0..4 {
        world.take_snapshot(LEAD, false);
        world.run_for(ms(50))?;
        world.request(Verb::Write, LEAD, 800..808);
        world.run_for(ms(50))?;
    }
    world.run_for(ms(8000))
}

#[test]
fn a_patch_waits_until_its_receiver_has_the_same_snapshots() {
    tell(repair_behind_snapshots);
}

#[test]
#[should_panic(expected = "TrueSnapshots")]
fn a_patch_that_reaches_a_frozen_layer_is_caught() {
    Bug::plant_in_thread(Some(Bug::PatchReachesFrozenLayer));
    tell(repair_behind_snapshots);
}

/// That is as far as a fill gets while its source's copies of the block may yet read right.
fn lacks_only_block_100(world: &World, clone: VolumeId, shards: [Pid; 3]) -> bool {
    shards.into_iter().all(|pid| {
        world.store(pid).filter(|it| it.state(clone).is_some()).is_some_and(|it| {
            !it.has_gaps(clone)
                && (1..3).all(|extent| !it.is_unfilled(clone, extent))
                && it.incomplete_extents(clone) == 1
                && it
                    .missing_block(clone, 0)
                    .is_some_and(|missing_block| missing_block.damaged == [100])
        })
    })
}

#[test]
fn a_block_that_a_snapshot_has_lost_is_refused_in_its_clone_and_spoils_no_other() {
    tell(|world| {
        let snapshot = take_before_an_overwrite(world, &[0, 1, 2])?;
        let clone = clone(world, LEAD, snapshot, CLONE_SHARDS)?;
        let has_all_else = |world: &World| lacks_only_block_100(world, clone, CLONE_SHARDS);
        wait(world, ms(5000), "it has all else", has_all_else)?;
        world.wait_until_attached()?;
        world.delete_snapshot(snapshot.id);
        for (verb, volume, sectors, refusals) in [
            (Verb::Read, LEAD, 800..816, 0),
            (Verb::Read, clone, 808..816, 0),
            (Verb::Read, clone, 800..808, 1),
            (Verb::Write, clone, 800..808, 1),
        ] {
            world.request(verb, volume, sectors);
            drain(world, ms(1000))?;
            assert_eq!(world.refused_for_damage(), refusals);
        }
        wait(world, ms(5000), "it is filled", |world| is_filled(world, clone))
    });
}

#[test]
fn a_lender_that_has_lost_one_block_for_good_waits_for_the_last_good_copy_of_the_next() {
    let shape = baton_sim::Shape { shards: 2, ..super::shape() };
    super::tell_in(&shape, |world| {
        world.request(Verb::Write, LEAD, 800..816);
        rest(world)?;
        let snapshot = take(world, LEAD)?;
        world.run_for(ms(7000))?;
        let clone = clone(world, LEAD, snapshot, [4, 5, 7])?;
        world.inflict(Fault::Withhold(clone), ms(2000));
        world.spoil(&[0, 1, 2], LEAD, 800);
        world.request(Verb::Read, LEAD, 800..808);
        world.run_for(ms(1000))?;
        assert_eq!(world.refused_for_damage(), 1);

        world.spoil(&[0, 1], LEAD, 808);
        world.inflict(Fault::PowerOff(2), ms(6000));
        let has_all_else = |world: &World| lacks_only_block_100(world, clone, [4, 5, 7]);
        wait(world, ms(20_000), "it has all else", has_all_else)?;
        world.delete_snapshot(snapshot.id);
        world.request(Verb::Read, clone, 808..816);
        drain(world, ms(1000))?;
        assert_eq!(world.refused_for_damage(), 1);
        [LEAD, clone].into_iter().for_each(|it| world.request(Verb::Write, it, 800..816));
        drain(world, ms(1000))?;
        wait(world, ms(20_000), "it is filled", |world| is_filled(world, clone))
    });
}

#[test]
fn a_volume_is_reverted_again_and_again_while_a_replica_is_away() {
    tell(|world| {
        let first = take(world, LEAD)?;
        world.request(Verb::Write, LEAD, 800..900);
        drain(world, ms(1000))?;
        let second = take(world, LEAD)?;
        world.inflict(Fault::PowerOff(2), FOREVER);
        for snapshot in [first, second, first] {
            let before = world.work().reverts;
            world.revert(LEAD, snapshot.id, SOURCE);
            wait(world, ms(1000), "it is reverted", |world| world.work().reverts > before)?;
            wait(world, ms(3000), "it is filled", |world| is_filled(world, LEAD))?;
            world.wait_until_attached()?;
        }
        world.delete_snapshot(first.id);
        Ok(())
    });
}
