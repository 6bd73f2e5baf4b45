//! A salvage makes a new volume from a remnant, whatever becomes of the old one.

use baton_core::store::prelude::*;
use baton_proto::admin::Command;
use baton_sim::{Ailments, Fault, Kind, Verb};

use super::origins::{BLOCK, SOURCES, clone, is_filled, is_whole_on, take, take_and_read, tell_on};
use super::*;

/// Salvages the volume from this node's copy, which must be whole, and attaches the new one.
pub fn salvage(world: &mut World, volume: VolumeId, node: Pid, to: [Pid; 3]) -> Verdict<VolumeId> {
    let copy = world.order_freeze(volume, node, false).expect("the node has a whole copy");
    let new = world.clone_remnant(copy, to, world.host_pids().end - 1)?;
    world.wait_until_attached().map(|()| new)
}

fn salvage_part_built(
    world: &mut World,
    volume: VolumeId,
    node: Pid,
    to: [Pid; 3],
) -> Verdict<VolumeId> {
    assert!(world.order_freeze(volume, node, false).is_err(), "it has passed for whole");
    let copy = world.order_freeze(volume, node, true).expect("the node has a copy");
    let new = world.clone_remnant(copy, to, world.host_pids().end - 1)?;
    world.wait_until_attached().map(|()| new)
}

/// The old volume's VM is deleted once the new one has all that it needs.
pub fn fill_and_abandon(world: &mut World, new: VolumeId, old: VolumeId) -> Verdict {
    wait(world, ms(20_000), "it is filled", |world| is_filled(world, new))?;
    world.abandon(world.vm_of(old));
    world.run_for(ms(2000))
}

fn remnants(world: &World, volume: VolumeId) -> usize {
    world.copies_of(volume).iter().filter(|(_, copy)| copy.is_remnant).count()
}

fn read(world: &mut World, volume: VolumeId, sectors: std::ops::Range<u64>) -> Verdict {
    world.request(Verb::Read, volume, sectors);
    drain(world, ms(10_000))
}

#[test]
fn with_two_replicas_gone_io_is_held_until_an_operator_salvages_the_third() {
    tell_on(4, |world| {
        world.expect_remnant_from_now();
        [0, 1].into_iter().for_each(|node| world.wipe(node, ms(500)));
        world.request(Verb::Write, LEAD, 0..8);
        let answered = world.answered();
        world.run_for(ms(12_000))?;
        assert_eq!(world.answered(), answered);
        assert_eq!(world.shard(2).map(|shard| shard.report().leaderless.count), Some(1));

        let new = salvage(world, LEAD, 2, SOURCES)?;
        wait(world, ms(5000), "the new volume is whole", |world| world.is_whole(new))?;
        fill_and_abandon(world, new, LEAD)
    });
}

/// W13. The last checks find every write of each VM in its own volume.
#[test]
fn a_majority_that_is_cut_off_with_its_vm_keeps_its_writes_beside_the_salvaged_volume() {
    for survivor in [TARGET, 2] {
        tell_on(4, |world| {
            world.expect_remnant_from_now();
            world.set_load(Load::STEADY);
            let ours = [survivor, SPARE, DESTINATION, CONTROLLER];
            world.partition(&[2 - survivor, 1, SOURCE], &ours, ms(10_000));
            world.run_for(ms(1000))?;
            let (new, before) =
                (salvage(world, LEAD, survivor, [survivor, SPARE, 1])?, owner(world));
            [LEAD, new].into_iter().for_each(|volume| world.request(Verb::Write, volume, BLOCK));
            drain(world, STALL_MAX)?;
            world.run_for(ms(9000))?;
            wait(world, ms(5000), "both volumes are whole", is_whole)?;
            assert_eq!((owner(world), remnants(world, LEAD)), (before, 1));
            Ok(())
        });
    }
}

/// Its shard lives on, so they never lose it.
#[test]
fn followers_elect_another_target_when_theirs_is_frozen() {
    tell_on(4, |world| {
        world.order_freeze(LEAD, TARGET, false).expect("it is whole");
        world.run_for(ms(100))?;
        world.request(Verb::Write, LEAD, BLOCK);
        drain(world, STALL_MAX)
    });
}

/// The two are all that the new owner's agent reaches at its restart.
#[test]
fn two_that_outlive_a_salvage_do_not_fence_its_new_owner_as_they_elect_a_target() {
    tell_on(4, |world| {
        world.partition(&[0, 1], &[2, SPARE, CONTROLLER], FOREVER);
        world.run_for(ms(1000))?;
        let new = salvage(world, LEAD, 2, [2, SPARE, 0])?;
        world.inflict(Fault::Kill(DESTINATION), ms(1000));
        world.partition(&[DESTINATION], &[2, SPARE], ms(8000));
        world.run_for(ms(1500))?;
        world.request(Verb::Read, new, BLOCK);
        world.request(Verb::Write, new, 0..8);
        for (from, to) in [(0, 1), (1, 0)] {
            world.inflict(Fault::Lag { from, to, by: ms(50) }, ms(6000));
            world.inflict(Fault::Kill(from), ms(500));
        }
        world.run_for(ms(6500))?;
        world.request(Verb::Write, new, BLOCK);
        drain(world, ms(10_000))
    });
}

#[test]
fn a_salvage_that_reaches_its_node_after_the_others_are_back_is_refused() {
    tell(|world| {
        [0, 1].into_iter().for_each(|node| world.inflict(Fault::PowerOff(node), ms(2000)));
        world.run_for(ms(1000))?;
        let resumes_at = world.now() + ms(6000);
        world.inflict(Fault::Pause(2), ms(6000));
        world.order_freeze(LEAD, 2, false).expect("it is whole");
        wait_in_doubt(world)?;
        world.trust_disks();
        world.run_for(resumes_at - world.now() - ms(100))?;
        assert!(world.run_until_sent(ms(100), Kind::Committed)?.is_some(), "the two serve");
        world.run_for(ms(2000))?;
        assert_eq!(remnants(world, LEAD), 0);
        Ok(())
    });
}

/// The first survivor has missed a write. Its remnant and the other's make two volumes.
#[test]
fn two_salvages_of_one_volume_do_not_mix() {
    tell_on(4, |world| {
        world.inflict(Fault::PowerOff(2), ms(2500));
        world.request(Verb::Write, LEAD, BLOCK);
        world.run_for(ms(2000))?;
        world.inflict(Fault::PowerOff(TARGET), ms(4000));
        world.wipe(1, ms(1));
        world.run_for(ms(2000))?;
        let first = salvage(world, LEAD, 2, [2, SPARE, 1])?;
        world.run_for(ms(4000))?;
        world.expect_remnant_from_now();
        let second = salvage(world, LEAD, TARGET, [2, SPARE, 1])?;
        wait(world, ms(5000), "it is filled", |world| is_filled(world, first))?;
        fill_and_abandon(world, second, LEAD)
    });
}

#[test]
fn a_remnant_outlasts_a_late_removal_and_its_disks_new_identity() {
    tell_on(4, |world| {
        world.expect_remnant_from_now();
        let copy = world.order_freeze(LEAD, 2, false).expect("it is whole");
        world.run_for(ms(2500))?;
        world.place(LEAD, [0, 1, SPARE]);
        world.tell(2, Command::Remove { volume: LEAD, salvages: 0, as_of: 5 });
        let backup = world.back_up(2).expect("it has reported");
        world.run_for(ms(2500))?;
        world.restore(&backup, ms(100));
        world.run_for(ms(3000))?;
        assert_eq!(world.shard(2).map(|shard| shard.stats().quarantines), Some(1));
        world.clone_remnant(copy, SOURCES, DESTINATION).map(drop)
    });
}

/// H71. Node 2 is full, so it has neither filled from the snapshot nor stored a write that followed the
/// revert. Then the other two are lost, and that write is read.
#[test]
fn a_gap_in_a_salvaged_revert_gets_eio_though_its_node_is_full() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    tell_on(4, |world| {
        let first = take_and_read(world, LEAD)?;
        world.inflict(Fault::Disk(2, full), FOREVER);
        world.run_for(ms(3000))?;
        world.request(Verb::Write, LEAD, 0..3 * EXTENT_SECTORS);
        drain(world, STALL_MAX)?;
        world.run_for(ms(3000))?;
        world.revert(LEAD, first.id, SOURCE);
        wait(world, ms(5000), "it is reverted", |world| world.work().reverts > 0)?;
        world.wait_until_attached()?;
        world.request(Verb::Write, LEAD, BLOCK);
        drain(world, STALL_MAX)?;
        take(world, LEAD)?;
        // After three seconds the revert would end without node 2.
        world.run_for(ms(2000))?;
        assert!(!is_filled(world, LEAD));
        assert!(world.store(2).is_some_and(|it| it.missing_block(LEAD, 0).is_some()));

        [0, 1].into_iter().for_each(|node| world.wipe(node, ms(1)));
        world.run_for(ms(1500))?;
        let new = salvage_part_built(world, LEAD, 2, SOURCES)?;
        world.request(Verb::Read, new, BLOCK);
        wait(world, ms(10_000), "the read gets EIO", |world| world.refused_for_damage() > 0)?;

        // The last checks need a volume that can be whole again.
        world.heal()?;
        world.request(Verb::Write, new, 0..3 * EXTENT_SECTORS);
        drain(world, ms(10_000))?;
        fill_and_abandon(world, new, LEAD)?;
        world.run_for(ms(61_000))
    });
}

#[test]
fn a_remnant_of_a_revert_lends_from_its_own_snapshot_though_its_node_is_full() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    tell_on(4, |world| {
        let first = take_and_read(world, LEAD)?;
        world.request(Verb::Write, LEAD, 0..3 * EXTENT_SECTORS);
        rest(world)?;
        world.inflict(Fault::Disk(2, full), FOREVER);
        world.run_for(ms(3000))?;
        world.revert(LEAD, first.id, SOURCE);
        wait(world, ms(5000), "it is reverted", |world| world.work().reverts > 0)?;
        world.wait_until_attached()?;
        world.run_for(ms(1000))?;
        world.expect_remnant_from_now();
        [0, 1].into_iter().for_each(|node| world.wipe(node, ms(1)));
        world.run_for(ms(1500))?;
        let new = salvage_part_built(world, LEAD, 2, [0, 1, SPARE])?;
        fill_and_abandon(world, new, LEAD)?;
        assert!(world.is_whole(new));
        Ok(())
    });
}

#[test]
fn a_remnant_of_a_clone_lends_what_it_lacks_from_its_origin() {
    tell_on(6, |world| {
        let old = origins::clone_that_only_its_target_has_not_filled(world)?;
        world.request(Verb::Write, old, BLOCK.end..BLOCK.end + 8);
        rest(world)?;
        world.expect_remnant_from_now();
        let copy = world.order_freeze(old, 3, true).expect("it has a copy");
        [4, 5].into_iter().for_each(|node| world.wipe(node, ms(1)));
        world.run_for(ms(1500))?;
        assert!(world.remnant(copy).is_some_and(|it| it.copy.unfilled_extents > 0));
        world.heal()?;
        let new = salvage_part_built(world, old, 3, [4, 5, 3])?;
        read(world, new, BLOCK.start..BLOCK.end + 8)?;
        assert_eq!(world.refused_for_damage(), 0);
        fill_and_abandon(world, new, old)
    });
}

/// Node 5 left the clone before it was full. The source is erased, and then the three members fail.
#[test]
fn a_copy_that_lacks_its_origin_is_not_salvaged_as_whole_once_the_source_is_gone() {
    let vms = vec![vec![[0, 1, 2]], vec![[0, 1, 2]]];
    tell_in(&Shape { nodes: 7, racks: 7, vms, ..shape() }, |world| {
        let source = VolumeId(2);
        world.request(Verb::Write, source, BLOCK);
        rest(world)?;
        let snapshot = take_and_read(world, source)?;
        world.partition(&[5], &SOURCES, FOREVER);
        let clone = clone(world, source, snapshot, [3, 4, 5])?;
        world.run_for(ms(2000))?;
        world.inflict(Fault::PowerOff(5), ms(20_000));
        world.place(clone, [3, 4, 6]);
        wait(world, ms(10_000), "its pin ends", World::are_snapshots_settled)?;
        world.delete(1);
        wait(world, ms(5000), "the source is erased", |world| world.state(source).is_none())?;
        [3, 4, 6].into_iter().for_each(|node| world.inflict(Fault::PowerOff(node), FOREVER));
        // A real controller removes no leftover while its volume has no target.
        world.inflict(Fault::Kill(world.controller_pid()), ms(1));
        wait(world, ms(20_000), "node 5 returns", |world| world.shard(5).is_some())?;
        world.run_for(ms(2000))?;
        assert!(world.order_freeze(clone, 5, false).is_err(), "it has passed for whole");
        Ok(())
    });
}

/// Node 0 logged the snapshot just as it was cut off, so the call was repeated, and took it later.
#[test]
fn a_remnant_that_took_a_snapshot_at_another_instant_does_not_lend_it() {
    tell_on(6, |world| {
        world.partition(&[TARGET], &[1, 2], FOREVER);
        world.take_snapshot(LEAD, false);
        world.run_for(ms(20))?;
        world.inflict(Fault::Pause(world.controller_pid()), ms(2000));
        world.inflict(Fault::Kill(TARGET), ms(5000));
        world.request(Verb::Write, LEAD, BLOCK);
        drain(world, ms(1900))?;
        wait(world, ms(5000), "it is taken", |world| !world.snapshots().is_empty())?;
        let (_, snapshot) = world.snapshots()[0];
        world.read_snapshot(LEAD, snapshot, None);
        world.run_for(ms(5000))?;
        world.order_freeze(LEAD, TARGET, false).expect("it is whole");
        world.run_for(ms(100))?;
        world.heal()?;
        wait(world, ms(5000), "the volume is whole again", is_whole)?;
        // Node 0 has a replica beside the remnant now, and is the only lender in reach.
        world.partition(&[3, 4, 5], &[1, 2], FOREVER);
        let clone = clone(world, LEAD, snapshot, [3, 4, 5])?;
        assert_eq!(remnants(world, LEAD), 1);
        read(world, clone, BLOCK)
    });
}

#[test]
fn the_full_copies_of_a_clone_outlast_its_salvage_from_one_that_is_unfilled() {
    tell_on(6, |world| {
        let clone = origins::clone_that_only_its_target_has_not_filled(world)?;
        [4, 5].into_iter().for_each(|node| world.inflict(Fault::Kill(node), ms(3000)));
        world.run_for(ms(1000))?;
        assert!(world.order_freeze(clone, 3, false).is_err());
        world.order_freeze(clone, 3, true).expect("it has a copy");
        world.run_for(ms(8000))?;
        assert!(is_whole_on(world, clone, 4) && is_whole_on(world, clone, 5));
        read(world, clone, BLOCK)
    });
}

#[test]
fn a_clone_fills_from_the_remnant_of_its_source() {
    tell_on(6, |world| {
        let snapshot = take_and_read(world, LEAD)?;
        world.partition(&[3, 4, 5], &SOURCES, ms(5000));
        let clone = clone(world, LEAD, snapshot, [3, 4, 5])?;
        world.run_for(ms(1500))?;
        [0, 1].into_iter().for_each(|node| world.wipe(node, ms(1)));
        world.order_freeze(LEAD, 2, false).expect("it is whole");
        read(world, clone, BLOCK)?;
        fill_and_abandon(world, clone, LEAD)
    });
}

/// Node 2 was cut off when the snapshot was taken.
#[test]
fn a_clone_loses_nothing_by_a_salvage_of_its_source_from_a_copy_that_lacks_its_snapshot() {
    tell_on(6, |world| {
        world.partition(&[2], &[0, 1, 3, 4, 5], ms(6000));
        let snapshot = take_and_read(world, LEAD)?;
        world.partition(&[3, 4, 5], &[0, 1], ms(10_000));
        let clone = clone(world, LEAD, snapshot, [3, 4, 5])?;
        world.run_for(ms(1500))?;
        [0, 1].into_iter().for_each(|node| world.inflict(Fault::Kill(node), ms(30_000)));
        world.run_for(ms(8000))?;
        salvage(world, LEAD, 2, [3, 4, 5])?;
        world.run_for(ms(15_000))?;
        assert!(!is_filled(world, clone), "it has let go of a snapshot that two nodes have");
        wait(world, ms(20_000), "it is filled", |world| is_filled(world, clone))?;
        read(world, clone, BLOCK)
    });
}
