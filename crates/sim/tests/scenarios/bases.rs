//! Clones that share their snapshot's blocks.

use baton_core::store::prelude::*;
use baton_proto::Snapshot;
use baton_sim::{Ailments, Fault, Kind, Verb};

use super::origins::{BLOCK, SOURCES, clone, is_filled, take_and_read, tell_on};
use super::*;

const HOLDERS: [Pid; 3] = [3, 4, 5];
const SPOILED: Blocks = Blocks { first: BLOCK.start as u32 / 8, count: 1 };

fn siblings<const N: usize>(world: &mut World) -> Verdict<(Snapshot, [VolumeId; N])> {
    let (snapshot, mut clones) = (take_and_read(world, LEAD)?, [LEAD; N]);
    for it in &mut clones {
        *it = clone(world, LEAD, snapshot, HOLDERS)?;
    }
    wait(world, ms(5000), "they are filled", World::are_snapshots_settled)?;
    // By then the blocks have gone home, and are in no cache.
    world.run_for(ms(7000))?;
    Ok((snapshot, clones))
}

fn read(world: &mut World, volumes: &[VolumeId]) -> Verdict {
    volumes.iter().for_each(|&it| world.request(Verb::Read, it, BLOCK.start - 16..BLOCK.end + 16));
    drain(world, ms(10_000))
}

fn bases(world: &World, shard: Pid) -> usize {
    world.store(shard).map_or(0, |it| it.inner.bases().count())
}

fn stored_blocks(world: &World, shard: Pid) -> u64 {
    world.store(shard).unwrap().inner.stats().repaired_blocks
}

fn delete(world: &mut World, volume: VolumeId) -> Verdict {
    world.delete(world.vm_of(volume));
    wait(world, ms(5000), "it is erased", |it| it.copies_of(volume).is_empty())
}

#[test]
fn a_clone_beside_its_base_copies_nothing_and_needs_no_source() {
    tell_on(6, |world| {
        let (snapshot, [_]) = siblings(world)?;
        world.take_traffic();
        world.partition(&HOLDERS, &SOURCES, FOREVER);
        let second = clone(world, LEAD, snapshot, HOLDERS)?;
        wait(world, ms(1000), "it is filled", |world| is_filled(world, second))?;
        assert_eq!(world.take_traffic().messages(Kind::Patch), 0);
        assert_eq!(HOLDERS.map(|it| bases(world, it)), [1; 3]);
        assert!(world.copies_of(second).iter().all(|(_, copy)| copy.is_whole()));
        read(world, &[second])
    });
}

#[test]
fn what_one_clone_writes_or_trims_no_sibling_sees() {
    tell_on(6, |world| {
        let (_, clones @ [writer, trimmer, _]) = siblings(world)?;
        world.request(Verb::Write, writer, BLOCK);
        world.request(Verb::Trim, trimmer, BLOCK);
        drain(world, ms(1000))?;
        read(world, &clones)
    });
}

#[test]
fn rot_in_a_shared_block_is_a_missing_block_of_every_clone_and_is_repaired_once() {
    tell_on(6, |world| {
        let (snapshot, clones) = siblings::<3>(world)?;
        world.delete_snapshot(snapshot.id);
        world.partition(&[4], &[3, 5], ms(1000));
        let before = stored_blocks(world, 4);
        world.spoil(&[4], LEAD, BLOCK.start);
        world.scrub(4, clones[0], SPOILED);
        let missing_blocks =
            |world: &World| clones.map(|it| world.store(4).unwrap().incomplete_extents(it));
        wait(world, ms(500), "all are incomplete", |world| missing_blocks(world) == [1; 3])?;
        wait(world, ms(5000), "all are mended", |it| {
            missing_blocks(it) == [0; 3] && is_current(it)
        })?;
        assert_eq!(stored_blocks(world, 4) - before, 1);
        read(world, &clones)
    });
}

/// H256.
#[test]
fn a_new_clone_finds_the_rot_in_its_base_while_its_snapshot_can_still_mend_that() {
    tell_on(6, |world| {
        let (snapshot, [old]) = siblings(world)?;
        world.spoil(&HOLDERS, LEAD, BLOCK.start);
        let new = clone(world, LEAD, snapshot, HOLDERS)?;
        wait(world, ms(5000), "it is filled", |world| is_filled(world, new))?;
        read(world, &[new, old])?;
        assert_eq!(world.refused_for_damage(), 0);
        Ok(())
    });
}

#[test]
fn a_block_that_every_copy_of_a_base_has_lost_is_mended_by_a_write_or_by_a_new_clone() {
    tell_on(6, |world| {
        let (snapshot, [writer, idle]) = siblings(world)?;
        world.spoil(&HOLDERS, LEAD, BLOCK.start);
        // The block bears the source's name, so this only tells the judges that the clone has lost it.
        world.spoil(&HOLDERS, idle, BLOCK.start);
        read(world, &[idle])?;
        assert_eq!(world.refused_for_damage(), 1);
        world.request(Verb::Write, writer, BLOCK);
        wait(world, ms(3000), "the write has mended it", |world| world.is_whole(writer))?;
        assert!(!world.is_whole(idle));

        world.pin_for_clone(LEAD, snapshot);
        world.run_for(ms(100))?;
        let third = world.found_on(HOLDERS, world.host_pids().start).expect("it has its pin");
        world.wait_until_attached()?;
        wait(world, ms(5000), "it is filled", |world| is_filled(world, third))?;
        wait(world, ms(3000), "no clone is degraded", is_current)?;
        read(world, &[writer, idle, third])?;
        assert_eq!(world.refused_for_damage(), 1);
        Ok(())
    });
}

#[test]
fn clones_that_move_take_their_base_along_once_and_the_last_to_leave_frees_it() {
    tell_on(7, |world| {
        let (snapshot, clones) = siblings::<2>(world)?;
        world.delete_snapshot(snapshot.id);
        let mut seen = Vec::new();
        for clone in clones {
            world.place(clone, [3, 4, 6]);
            let has_left = |it: &World| it.store(5).is_some_and(|it| it.state(clone).is_none());
            wait(world, ms(10_000), "it has moved", has_left)?;
            seen.push((bases(world, 5), stored_blocks(world, 6)));
        }
        assert!(seen[0].1 > 0);
        assert_eq!(seen, [(1, seen[0].1), (0, seen[0].1)]);
        read(world, &clones)
    });
}

#[test]
fn a_base_outlives_its_snapshot_and_its_first_clone_on_disks_that_are_all_replaced_in_turn() {
    tell_on(6, |world| {
        let (snapshot, [first, second, third]) = siblings(world)?;
        world.delete_snapshot(snapshot.id);
        delete(world, first)?;
        for node in HOLDERS {
            world.wipe(node, ms(100));
            world.run_for(ms(2000))?;
            wait(world, ms(20_000), "it is rebuilt", |it| is_current(it) && bases(it, node) == 1)?;
        }
        read(world, &[second, third])?;
        delete(world, second)?;
        world.inflict(Fault::PowerOff(3), ms(100));
        read(world, &[third])?;
        world.run_for(ms(2000))?;
        delete(world, third)?;
        assert_eq!(HOLDERS.map(|it| bases(world, it)), [0; 3]);
        Ok(())
    });
}

const FULL: usize = HOLDERS[2];
const BASE_EXTENTS: u64 = 3;

fn tell_of_a_full_clone(sequel: impl Fn(&mut World, VolumeId) -> Verdict) {
    tell_on(6, |world| {
        world.request(Verb::Write, LEAD, 0..BASE_EXTENTS * EXTENT_SECTORS);
        drain(world, STALL_MAX)?;
        let (_, [clone]) = siblings(world)?;
        let no_room = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
        world.inflict(Fault::Disk(FULL, no_room), FOREVER);
        world.run_for(ms(3000))?;
        sequel(world, clone)
    });
}

fn write_in_each_extent(world: &mut World, clone: VolumeId, sectors: u64) -> Verdict {
    (0..BASE_EXTENTS).map(|it| it * EXTENT_SECTORS).try_for_each(|first| {
        world.request(Verb::Write, clone, first..first + sectors);
        drain(world, STALL_MAX)
    })
}

/// During the fault, the clone is trimmed whole, and writes this many sectors of each extent.
fn let_the_base_go(fault: fn(usize) -> Fault, sectors: u64) {
    tell_of_a_full_clone(|world, clone| {
        world.inflict(fault(FULL), ms(5000));
        world.run_for(ms(1000))?;
        world.request(Verb::Trim, clone, 0..BASE_EXTENTS * EXTENT_SECTORS);
        drain(world, STALL_MAX)?;
        write_in_each_extent(world, clone, sectors)?;
        see_the_base_go(world)
    });
}

fn see_the_base_go(world: &mut World) -> Verdict {
    wait(world, ms(30_000), "the base is freed", |world| {
        world.store(FULL).is_some_and(|it| it.inner.bases().all(|(_, bytes)| bytes < 1 << 20))
    })
}

/// H402.
#[test]
fn a_full_replica_takes_the_missed_writes_that_let_its_base_go() {
    let_the_base_go(Fault::Kill, 8);
}

/// H370. A base gives up only whole extents, so the trims alone would free nothing.
/// After a reboot it is told what it has missed.
#[test]
fn a_rebooted_full_replica_takes_the_missed_writes_that_let_its_base_go() {
    let_the_base_go(Fault::PowerOff, 8);
}

/// H401.
#[test]
fn a_full_replica_takes_missed_writes_that_replace_over_half_of_its_base() {
    let_the_base_go(Fault::PowerOff, EXTENT_SECTORS * 9 / 16);
}

/// L285. Its copy is old, but a salvage could read all of it.
#[test]
fn a_full_replica_of_a_clone_keeps_its_whole_copy() {
    tell_of_a_full_clone(|world, clone| {
        write_in_each_extent(world, clone, 8)?;
        for _ in 0..30 {
            world.run_for(ms(1000))?;
            let gaps = world.store(FULL).expect("it runs").incomplete_extents(clone);
            assert_eq!(gaps, 0, "it has given up a whole copy");
        }
        Ok(())
    });
}

/// The full node is down while so many of its two clones replace their base.
fn replace_a_shared_base(world: &mut World, replacing: usize) -> Verdict<VolumeId> {
    world.request(Verb::Write, LEAD, 0..BASE_EXTENTS * EXTENT_SECTORS);
    drain(world, STALL_MAX)?;
    let (_, clones) = siblings::<2>(world)?;
    let no_room = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
    world.inflict(Fault::Disk(FULL, no_room), FOREVER);
    world.run_for(ms(3000))?;
    world.inflict(Fault::Kill(FULL), ms(3000));
    for &clone in &clones[..replacing] {
        world.request(Verb::Trim, clone, 0..BASE_EXTENTS * EXTENT_SECTORS);
        drain(world, STALL_MAX)?;
        write_in_each_extent(world, clone, 8)?;
    }
    Ok(clones[0])
}

/// Its sibling keeps the base, so it would free nothing for the writes that it has missed.
#[test]
fn a_full_replica_keeps_its_whole_copy_though_the_clone_has_replaced_a_base_that_it_shares() {
    tell_on(6, |world| {
        let clone = replace_a_shared_base(world, 1)?;
        world.run_for(ms(30_000))?;
        assert_eq!(world.store(FULL).expect("it runs").incomplete_extents(clone), 0);
        Ok(())
    });
}

#[test]
fn full_replicas_take_the_missed_writes_that_together_let_their_base_go() {
    baton_known_bug::known_bug!("H620" fails with "the base is freed");
    tell_on(6, |world| {
        replace_a_shared_base(world, 2)?;
        see_the_base_go(world)
    });
}
