//! A burst of writes outruns the room that followers have, while their target has plenty.

use std::ops::Range;

use baton_core::store::prelude::*;
use baton_proto::VolumeId;
use baton_proto::peer::Space;
use baton_sim::{Ailments, Fault, Verb};

use super::origins::{SOURCES, clone, is_filled, take, take_and_read, tell_on};
use super::*;

fn six_volumes() -> Shape {
    Shape { vms: vec![vec![[0, 1, 2]]; 6], ..shape() }
}

/// Six volumes are sent 18 MiB at once, and these followers have room for 8.
fn begin_to_overfill(world: &mut World, followers: &[Pid]) -> Verdict {
    let nearly_full = Ailments { free_bytes: Some(8 << 20), ..Ailments::default() };
    followers.iter().for_each(|&node| world.inflict(Fault::Disk(node, nearly_full), FOREVER));
    rest(world)?;
    for volume in world.volumes() {
        world.request(Verb::Write, volume, 0..3 * EXTENT_SECTORS);
    }
    Ok(())
}

fn see_all_answered(world: &mut World, parked: Duration) -> Verdict {
    drain(world, ms(10_000) + parked)?;
    for volume in world.volumes() {
        world.request(Verb::Read, volume, 0..EXTENT_SECTORS);
        world.request(Verb::Trim, volume, EXTENT_SECTORS..3 * EXTENT_SECTORS);
    }
    drain(world, ms(10_000))
}

fn overfill(followers: &[Pid], meanwhile: impl Fn(&mut World) -> Verdict) {
    tell_in(&six_volumes(), |world| {
        begin_to_overfill(world, followers)?;
        meanwhile(world)?;
        see_all_answered(world, Duration::ZERO)
    });
}

/// The other follower dies as the writes begin.
fn overfill_a_lone_follower(meanwhile: impl Fn(&mut World) -> Verdict) {
    tell_with_and_without_parking(&six_volumes(), |world, parked| {
        begin_to_overfill(world, &[1])?;
        world.inflict(Fault::Kill(2), FOREVER);
        meanwhile(world)?;
        see_all_answered(world, parked)
    });
}

#[test]
fn writes_that_overfill_one_follower_are_answered() {
    overfill(&[1], |_| Ok(()));
}

#[test]
fn writes_that_overfill_both_followers_are_answered_if_only_with_an_error() {
    overfill(&[1, 2], |_| Ok(()));
}

/// The writes are then of an earlier epoch, so the new target can't tell that they were never committed.
#[test]
fn writes_that_overfill_both_followers_are_answered_though_all_nodes_restart() {
    overfill(&[1, 2], |world| {
        world.run_for(ms(900))?;
        (0..3).for_each(|node| world.inflict(Fault::Kill(node), ms(1)));
        Ok(())
    });
}

#[test]
fn writes_that_overfill_one_follower_are_answered_though_the_other_has_died() {
    overfill_a_lone_follower(|_| Ok(()));
}

/// Until the target has flushed more than node 1 has room for, and has yet to hear of that.
fn run_until_a_follower_has_filled(world: &mut World) -> Verdict {
    let has_filled = |world: &World| {
        world.store(1).is_some_and(|it| it.health(world.now()).space >= Space::Scarce)
    };
    assert!(world.run_until(ms(900), has_filled)?, "the writes have fitted");
    world.run_for(ms(10))
}

fn overfill_both_followers_and_reboot_all(until_then: fn(&mut World) -> Verdict) {
    overfill(&[1, 2], |world| {
        until_then(world)?;
        (0..3).for_each(|node| world.inflict(Fault::PowerOff(node), ms(1)));
        Ok(())
    });
}

#[test]
fn writes_that_overfill_both_followers_are_answered_though_all_nodes_reboot() {
    overfill_both_followers_and_reboot_all(|world| world.run_for(ms(900)));
}

/// The followers can't tell that they never acknowledged the writes, and have no room to take them.
#[test]
fn writes_that_overfill_both_followers_are_answered_though_all_nodes_reboot_at_once() {
    baton_known_bug::known_bug!("H215" fails with "a request is still unanswered");
    overfill_both_followers_and_reboot_all(run_until_a_follower_has_filled);
}

fn overfill_a_lone_follower_and_restart_the_target(until_then: fn(&mut World) -> Verdict) {
    overfill_a_lone_follower(|world| {
        until_then(world)?;
        world.inflict(Fault::Kill(TARGET), ms(1));
        Ok(())
    });
}

#[test]
fn writes_that_overfill_one_follower_are_answered_though_the_other_dies_and_the_target_restarts() {
    overfill_a_lone_follower_and_restart_the_target(|world| world.run_for(ms(900)));
}

/// The target can't tell that the dead follower never helped to commit the writes.
#[test]
fn writes_that_overfill_a_lone_follower_are_answered_though_the_target_restarts_at_once() {
    baton_known_bug::known_bug!("H216" fails with "a request is still unanswered");
    overfill_a_lone_follower_and_restart_the_target(run_until_a_follower_has_filled);
}

const EXTENTS: u64 = 48;

fn write_all_of(world: &mut World, volume: VolumeId) -> Verdict {
    (0..EXTENTS * EXTENT_SECTORS).step_by(512).try_for_each(|first| {
        world.request(Verb::Write, volume, first..first + 512);
        drain(world, STALL_MAX)
    })
}

fn read_all_of(world: &mut World, volume: VolumeId) -> Verdict {
    (0..EXTENTS * EXTENT_SECTORS).step_by(512).try_for_each(|first| {
        world.request(Verb::Read, volume, first..first + 512);
        drain(world, STALL_MAX)
    })
}

/// Each trim begins and ends within a block, in a unit of its own. It goes over the units up to five times,
/// in other blocks.
fn trim_sectors_of(world: &mut World, volume: VolumeId) -> Verdict {
    for first in (0..5).flat_map(|pass| (1 + 24 * pass..EXTENTS * EXTENT_SECTORS).step_by(128)) {
        if world.refused_for_space() < 8 {
            world.request(Verb::Trim, volume, first..first + 16);
            drain(world, ms(10_000))?;
        }
    }
    Ok(())
}

fn read_and_trim_every_volume(world: &mut World) -> Verdict {
    for volume in world.volumes() {
        world.request(Verb::Read, volume, 0..EXTENT_SECTORS);
        world.request(Verb::Trim, volume, EXTENT_SECTORS..3 * EXTENT_SECTORS);
    }
    drain(world, STALL_MAX)
}

/// H345.
#[test]
fn a_clones_trims_of_sectors_leave_full_nodes_their_last_room() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    let shape = Shape { size_blocks: EXTENTS * 256, vms: vec![vec![SOURCES]], ..shape() };
    tell_with_and_without_parking(&shape, |world, _| {
        rest(world)?;
        write_all_of(world, LEAD)?;
        let snapshot = take_and_read(world, LEAD)?;
        let clone = clone(world, LEAD, snapshot, SOURCES)?;
        wait(world, ms(20_000), "it is filled", |world| is_filled(world, clone))?;
        SOURCES.into_iter().for_each(|node| world.inflict(Fault::Disk(node, full), FOREVER));
        world.run_for(ms(3000))?;
        trim_sectors_of(world, clone)?;
        world.run_for(ms(3000))?;
        assert!(world.shard(TARGET).expect("it runs").report().health.space < Space::Exhausted);
        read_and_trim_every_volume(world)
    });
}

/// Node 1 is full and has missed all of `LEAD`'s data, and node 2 is dead.
fn trim_sectors_that_a_full_follower_lacks(
    world: &mut World,
    at_first: impl Fn(&mut World) -> Verdict,
) -> Verdict {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    rest(world)?;
    at_first(world)?;
    world.inflict(Fault::Disk(1, full), FOREVER);
    world.run_for(ms(3000))?;
    write_all_of(world, LEAD)?;
    world.inflict(Fault::Kill(2), FOREVER);
    world.run_for(ms(4000))?;
    trim_sectors_of(world, LEAD)?;
    read_and_trim_every_volume(world)
}

/// H346. The data is newer than the snapshot, so to the target each edge is an overwrite.
/// The judge accepts ENOSPC for an edge only at version 20, and once there has been a snapshot.
#[test]
fn trims_of_sectors_that_a_full_follower_lacks_are_answered() {
    tell_with_and_without_parking(&Shape { size_blocks: EXTENTS * 256, ..shape() }, |world, _| {
        trim_sectors_that_a_full_follower_lacks(world, |world| take(world, LEAD).map(drop))
    });
}

#[test]
fn trims_of_sectors_that_a_full_follower_lacks_succeed_without_snapshots() {
    tell_in(&Shape { size_blocks: EXTENTS * 256, ..shape() }, |world| {
        trim_sectors_that_a_full_follower_lacks(world, |_| Ok(()))
    });
}

/// W315. One of the two that are left then has the blocks, and the other the masks.
#[test]
fn sectors_that_were_trimmed_beside_a_full_follower_stay_zeros_when_the_target_dies() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    tell_in(&Shape { size_blocks: EXTENTS * 256, ..shape() }, |world| {
        rest(world)?;
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(3000))?;
        write_all_of(world, LEAD)?;
        world.inflict(Fault::Kill(2), ms(15_000));
        world.run_for(ms(4000))?;
        trim_sectors_of(world, LEAD)?;
        assert!(world.shard(2).is_none(), "it was back too soon");
        world.inflict(Fault::Kill(TARGET), FOREVER);
        world.run_for(ms(15_000))?;
        read_all_of(world, LEAD)
    });
}

/// W315.
#[test]
fn trims_of_sectors_go_on_under_a_snapshot_and_in_a_clone_on_full_nodes() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    let vms = vec![vec![SOURCES]];
    tell_in(&Shape { size_blocks: EXTENTS * 256, vms, ..shape() }, |world| {
        rest(world)?;
        write_all_of(world, LEAD)?;
        let snapshot = take_and_read(world, LEAD)?;
        let clone = clone(world, LEAD, snapshot, SOURCES)?;
        wait(world, ms(20_000), "it is filled", |world| is_filled(world, clone))?;
        SOURCES.into_iter().for_each(|node| world.inflict(Fault::Disk(node, full), FOREVER));
        world.run_for(ms(3000))?;
        for volume in [LEAD, clone] {
            trim_sectors_of(world, volume)?;
            read_all_of(world, volume)?;
        }
        assert_eq!(world.refused_for_space(), 0);
        Ok(())
    });
}

/// The trims leave the follower no spare slab. It is told at version 20, and again with the cluster
/// finalised after the trims.
fn lose_the_target_after_trims_and_a_write_of(sectors: u64) {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    for finalises in [false, true] {
        tell_without_masks(&Shape { size_blocks: EXTENTS * 256, ..shape() }, |world| {
            rest(world)?;
            take(world, LEAD)?;
            world.inflict(Fault::Disk(1, full), FOREVER);
            world.run_for(ms(3000))?;
            write_all_of(world, LEAD)?;
            world.inflict(Fault::Pause(2), ms(25_000));
            world.run_for(ms(4000))?;
            trim_sectors_of(world, LEAD)?;
            assert!(world.refused_for_space() > 0 || world.waiting_since().is_some());
            if finalises {
                world.finalise();
            }
            world.run_for(ms(25_000))?;
            world.request(Verb::Write, LEAD, 40 * EXTENT_SECTORS..40 * EXTENT_SECTORS + sectors);
            world.run_for(us(300))?;
            drain(world, STALL_MAX)?;
            world.inflict(Fault::Kill(TARGET), FOREVER);
            world.run_for(ms(5000))?;
            world.request(Verb::Trim, world.volumes()[1], 0..8);
            wait(world, STALL_MAX, "the follower commits", |world| {
                world.waiting_since().is_none()
            })?;
            read_and_trim_every_volume(world)
        });
    }
}

/// T100.
#[test]
fn a_target_is_replaced_after_a_short_write_though_trims_have_had_a_followers_last_room() {
    lose_the_target_after_trims_and_a_write_of(8);
}

#[test]
fn a_target_is_replaced_after_more_writes_than_a_full_follower_can_hold() {
    baton_known_bug::known_bug!("T100" fails with "a request is still unanswered");
    lose_the_target_after_trims_and_a_write_of(8 * EXTENT_SECTORS);
}

/// W316.
#[test]
fn a_clone_on_full_nodes_lets_go_of_an_origin_that_it_has_trimmed_whole() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    tell_on(6, |world| {
        let snapshot = take_and_read(world, LEAD)?;
        world.partition(&[3, 4, 5], &SOURCES, ms(5000));
        let clone = clone(world, LEAD, snapshot, [3, 4, 5])?;
        (3..6).for_each(|node| world.inflict(Fault::Disk(node, full), FOREVER));
        world.run_for(ms(8000))?;
        assert!(!is_filled(world, clone));
        world.request(Verb::Trim, clone, 0..3 * EXTENT_SECTORS);
        wait(world, ms(10_000), "it is filled", |world| is_filled(world, clone))?;
        world.request(Verb::Read, clone, 0..3 * EXTENT_SECTORS);
        drain(world, STALL_MAX)
    });
}

fn write_beside_one_full_node_and_one_that_is_away_for(span: Duration) {
    let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
    tell(|world| {
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(2000))?;
        world.inflict(Fault::Pause(2), span);
        world.request(Verb::Write, LEAD, 0..3 * EXTENT_SECTORS);
        let patience = ms(29_000);
        world.run_for(span.min(patience) + ms(500))?;
        assert_eq!(world.refused_for_space(), 0, "two replicas had room");
        world.run_for(ms(5000))?;
        assert_eq!(world.refused_for_space() > 0, span > patience);
        Ok(())
    });
}

/// W319.
#[test]
fn a_write_beside_one_full_node_waits_for_a_replica_with_room_that_is_away() {
    write_beside_one_full_node_and_one_that_is_away_for(ms(8000));
}

/// The limit that W319 leaves.
#[test]
fn a_write_beside_one_full_node_is_refused_once_another_has_been_away_for_30_s() {
    write_beside_one_full_node_and_one_that_is_away_for(ms(40_000));
}

fn space_of(world: &World, node: Pid) -> Space {
    world.shard(node).expect("it runs").report().health.space
}

/// Another program takes the nodes' room step by step. Returns what it leaves each of the first three.
fn make_scarce(world: &mut World, nodes: &[Pid]) -> Verdict<[Ailments; 3]> {
    let mut ailments = [Ailments::default(); 3];
    for free_bytes in (0..32).rev().map(|steps| Some(steps << 18)) {
        for &node in nodes {
            if space_of(world, node) < Space::Scarce {
                ailments[node].free_bytes = free_bytes;
                world.inflict(Fault::Disk(node, ailments[node]), FOREVER);
            }
        }
        world.run_for(ms(1200))?;
    }
    assert!(nodes.iter().all(|&node| space_of(world, node) == Space::Scarce));
    Ok(ailments)
}

/// W395.
#[test]
fn an_overwrite_on_full_nodes_waits_for_slow_flushes() {
    tell_on(3, |world| {
        world.request(Verb::Write, LEAD, 0..128);
        rest(world)?;
        let ailments = make_scarce(world, &SOURCES)?;
        for node in [1, 2] {
            world.inflict(
                Fault::Disk(node, Ailments { delay: ms(1300), ..ailments[node] }),
                FOREVER,
            );
        }
        for _ in 0..5 {
            world.request(Verb::Write, LEAD, 0..8);
            world.run_for(ms(1))?;
            drain(world, ms(10_000))?;
        }
        assert_eq!(world.refused_for_space(), 0);
        Ok(())
    });
}

/// Each write takes a unit, which is sixteen times its length.
fn overwrite_after_a_scattered_burst(nearly_full: &[Pid]) {
    let vms = vec![vec![SOURCES]; 2];
    tell_in(&Shape { nodes: 3, racks: 3, size_blocks: EXTENTS * 256, vms, ..shape() }, |world| {
        rest(world)?;
        let other = world.volumes()[1];
        world.request(Verb::Write, other, 0..128);
        world.leave_for_copies(&Vec::from_iter(nearly_full.iter().map(|&node| (node, 0))))?;
        for first in (0..EXTENTS * EXTENT_SECTORS).step_by(128) {
            world.request(Verb::Write, LEAD, first..first + 8);
        }
        world.run_for(ms(3000))?;
        drain(world, ms(10_000))?;
        let (refused, spaces) = (world.refused_for_space(), SOURCES.map(|it| space_of(world, it)));
        assert!(refused > 0, "the burst has fitted");
        world.request(Verb::Write, other, 0..8);
        world.run_for(ms(1))?;
        drain(world, STALL_MAX)?;
        assert_eq!(world.refused_for_space(), refused, "the overwrite was refused: {spaces:?}");
        assert!(!spaces.contains(&Space::Exhausted), "it has left the nodes {spaces:?}");
        Ok(())
    });
}

/// W396.
#[test]
fn a_burst_of_scattered_writes_leaves_room_for_overwrites() {
    overwrite_after_a_scattered_burst(&SOURCES);
}

/// W397. The target knows its followers' room only from heartbeats.
#[test]
fn a_burst_of_scattered_writes_leaves_room_on_followers_that_are_fuller_than_their_target() {
    overwrite_after_a_scattered_burst(&[1, 2]);
}

/// W397. No one volume has much in flight, and one follower has no other to spare it.
#[test]
fn short_bursts_of_many_volumes_leave_room_on_a_lone_follower() {
    let vms = vec![vec![SOURCES]; 24];
    tell_in(&Shape { nodes: 3, racks: 3, vms, ..shape() }, |world| {
        rest(world)?;
        world.request(Verb::Write, LEAD, 0..128);
        world.inflict(Fault::Kill(2), FOREVER);
        world.leave_for_copies(&[(1, 0)])?;
        for volume in world.volumes() {
            world.request(Verb::Write, volume, EXTENT_SECTORS..2 * EXTENT_SECTORS);
        }
        world.run_for(ms(5000))?;
        assert_eq!(space_of(world, 1), Space::Scarce);
        let answered = world.answered();
        world.request(Verb::Write, LEAD, 0..8);
        let refused = world.refused_for_space();
        wait(world, STALL_MAX, "the overwrite is answered", |it| it.answered() > answered)?;
        assert_eq!(world.refused_for_space(), refused, "the overwrite was refused");
        Ok(())
    });
}

/// Node 1 has the first half of each of the lead's extents from 8 to 16. It then fills, and misses an
/// overwrite of the first four of those and the other halves of all. Then node `dead` dies.
fn fall_behind_and_lose(world: &mut World, dead: Pid, has_snapshot: bool) -> Verdict {
    let write = |world: &mut World, extents: Range<u64>, sectors: Range<u64>| {
        extents.map(|extent| extent * EXTENT_SECTORS).try_for_each(|first| {
            world.request(Verb::Write, LEAD, first + sectors.start..first + sectors.end);
            drain(world, STALL_MAX)
        })
    };
    rest(world)?;
    if has_snapshot {
        write(world, 8..16, 0..EXTENT_SECTORS)?;
        take(world, LEAD)?;
    }
    write(world, 8..16, 0..EXTENT_SECTORS / 2)?;
    make_scarce(world, &[1])?;
    write(world, 8..12, 0..EXTENT_SECTORS / 2)?;
    write(world, 8..16, EXTENT_SECTORS / 2..EXTENT_SECTORS)?;
    world.inflict(Fault::Kill(dead), FOREVER);
    world.run_for(ms(1000))
}

/// W531.
#[test]
fn a_full_follower_that_is_behind_takes_overwrites_of_just_the_blocks_that_it_has() {
    for (dead, has_snapshot) in [(2, false), (TARGET, true)] {
        let shape = Shape { size_blocks: EXTENTS * 256, ..shape() };
        tell_with_and_without_parking(&shape, |world, parked| {
            fall_behind_and_lose(world, dead, has_snapshot)?;
            let overwrite_at = |world: &mut World, sectors: Range<u64>, limit| {
                for first in (8..16).map(|extent| extent * EXTENT_SECTORS) {
                    world.request(Verb::Write, LEAD, first + sectors.start..first + sectors.end);
                }
                drain(world, limit)
            };
            let used_bytes = |world: &World| world.store(1).map(|it| it.used_bytes(LEAD));
            let before = used_bytes(world);
            overwrite_at(world, 0..EXTENT_SECTORS / 2, STALL_MAX)?;
            assert_eq!(world.refused_for_space(), 0);

            overwrite_at(world, 1536..1544, ms(10_000) + parked)?;
            let refused = world.refused_for_space();
            assert!(
                refused > 0 && used_bytes(world) == before,
                "it took blocks that it had missed"
            );
            overwrite_at(world, 3..29, STALL_MAX)?;
            assert_eq!((world.refused_for_space(), space_of(world, 1)), (refused, Space::Scarce));
            Ok(())
        });
    }
}

/// H621. Node 1 fills first, and misses the blocks. Node 2 has them, and fills later.
#[test]
fn overwrites_take_no_room_on_a_full_follower_that_the_other_two_can_do_without() {
    tell_in(&Shape { size_blocks: EXTENTS * 256, ..shape() }, |world| {
        rest(world)?;
        make_scarce(world, &[1])?;
        write_all_of(world, LEAD)?;
        make_scarce(world, &[2])?;
        let used_bytes = |world: &World| world.store(1).map(|it| it.used_bytes(LEAD));
        let before = used_bytes(world);
        write_all_of(world, LEAD)?;
        world.run_for(ms(3000))?;
        assert_eq!((world.refused_for_space(), space_of(world, 1)), (0, Space::Scarce));
        assert!(used_bytes(world) < before.map(|it| it + (1 << 20)));
        Ok(())
    });
}

/// Node 1 misses the lead's blocks. It then has room for one more write, which node 2 misses.
#[test]
fn overwrites_take_no_room_on_a_full_follower_beside_another_that_is_behind_and_has_them() {
    baton_known_bug::known_bug!("H622" fails with "it took blocks that it had missed");
    let leave = |bytes| Ailments { free_bytes: Some(bytes), ..Ailments::default() };
    tell_in(&Shape { size_blocks: (EXTENTS + 1) * 256, ..shape() }, |world| {
        rest(world)?;
        make_scarce(world, &[1])?;
        write_all_of(world, LEAD)?;
        make_scarce(world, &[2])?;
        let slow = Ailments { read_delay: ms(400), ..Ailments::default() };
        world.inflict(Fault::Disk(TARGET, slow), ms(3000));
        world.inflict(Fault::Disk(1, leave(24 << 20)), FOREVER);
        wait(world, ms(5000), "it has room", |world| space_of(world, 1) == Space::Ample)?;
        world.request(Verb::Write, LEAD, EXTENTS * EXTENT_SECTORS..(EXTENTS + 1) * EXTENT_SECTORS);
        drain(world, ms(5000))?;
        world.inflict(Fault::Disk(1, leave(1 << 20)), FOREVER);
        world.run_for(ms(5000))?;

        let used_bytes = |world: &World| world.store(1).map(|it| it.used_bytes(LEAD));
        let before = used_bytes(world);
        write_all_of(world, LEAD)?;
        world.run_for(ms(3000))?;
        assert_eq!(world.refused_for_space(), 0);
        assert!(used_bytes(world) == before, "it took blocks that it had missed");
        Ok(())
    });
}

/// What the agent does not take waits in the VM's socket.
/// T175.
#[test]
fn a_deep_queue_is_answered_in_time_by_full_nodes_with_slow_drives() {
    let vms = vec![vec![SOURCES]];
    tell_in(&Shape { nodes: 3, racks: 3, size_blocks: EXTENTS * 256, vms, ..shape() }, |world| {
        rest(world)?;
        let full = Ailments { free_bytes: Some(1 << 20), delay: ms(20), ..Ailments::default() };
        SOURCES.into_iter().for_each(|node| world.inflict(Fault::Disk(node, full), FOREVER));
        world.run_for(ms(2500))?;
        assert!(SOURCES.iter().all(|&node| space_of(world, node) != Space::Ample));
        let began = world.now();
        for first in (0..1024).map(|nth| 8 * EXTENT_SECTORS + 64 * nth) {
            wait(world, ms(10_000), "the agent takes a write", |world| world.accepts(LEAD))?;
            world.request(Verb::Write, LEAD, first..first + 8);
            world.run_for(us(200))?;
        }
        drain(world, ms(60_000))?;
        assert_eq!(world.refused_for_space(), 1024);
        let waited = world.now() - began;
        assert!(waited <= ms(10_000), "the queue was answered after {waited:?}");
        Ok(())
    });
}

/// A snapshot makes every block loose. A full follower takes those that are under way as the other goes.
#[test]
fn a_follower_that_loose_blocks_have_exhausted_still_serves_reads_and_trims() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    tell_in(&Shape { size_blocks: EXTENTS * 256, ..shape() }, |world| {
        rest(world)?;
        take(world, LEAD)?;
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(3000))?;
        for first in (0..EXTENTS * EXTENT_SECTORS).step_by(8 * 128) {
            if space_of(world, 1) < Space::Exhausted {
                world.inflict(Fault::Pause(2), ms(2000));
                for first in (first..).step_by(128).take(8) {
                    world.request(Verb::Write, LEAD, first..first + 64);
                }
                world.run_for(ms(3000))?;
            }
        }
        assert_eq!(space_of(world, 1), Space::Exhausted);
        assert!(world.work().loosened_blocks > 0);
        world.inflict(Fault::Kill(TARGET), FOREVER);
        world.run_for(ms(5000))?;
        read_all_of(world, LEAD)?;
        read_and_trim_every_volume(world)
    });
}

#[test]
fn a_write_beside_one_full_node_gets_no_error_while_two_replicas_have_room() {
    baton_known_bug::known_bug!("W319" fails with "two replicas had room");
    tell(|world| {
        let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(2000))?;
        world.inflict(Fault::Pause(2), ms(40_000));
        world.request(Verb::Write, LEAD, 0..3 * EXTENT_SECTORS);
        world.run_for(ms(40_000))?;
        assert_eq!(world.refused_for_space(), 0, "two replicas had room");
        Ok(())
    });
}

#[test]
fn a_full_follower_that_is_behind_takes_overwrites_of_blocks_that_it_has_missed() {
    baton_known_bug::known_bug!("W1566" fails with "an overwrite was refused");
    tell_in(&Shape { size_blocks: EXTENTS * 256, ..shape() }, |world| {
        fall_behind_and_lose(world, 2, false)?;
        world.request(Verb::Write, LEAD, 8 * EXTENT_SECTORS + 1536..8 * EXTENT_SECTORS + 1544);
        drain(world, ms(10_000) + baton_sim::PARKED_MAX)?;
        assert_eq!(world.refused_for_space(), 0, "an overwrite was refused");
        Ok(())
    });
}
