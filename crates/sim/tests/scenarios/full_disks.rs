//! Disks that are full.

use std::ops::Range;

use baton_core::store::prelude::*;
use baton_proto::Message;
use baton_proto::peer::{Body, PeerMessage, Space};
use baton_sim::{Ailments, Fault, Plan, Verb};

use super::*;

#[test]
fn one_full_disk_refuses_no_write_while_another_node_is_briefly_away() {
    let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
    tell(|world| {
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(2000))?;
        for away in [2, TARGET] {
            world.inflict(Fault::Pause(away), ms(1500));
            world.run_for(ms(4000))?;
        }
        assert_eq!(world.refused_for_space(), 0);
        drain(world, STALL_MAX)
    });
}

#[test]
fn writes_that_one_full_disk_and_a_long_absence_hold_up_are_answered_once_that_ends() {
    let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
    tell(|world| {
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(2000))?;
        world.inflict(Fault::Pause(2), ms(8000));
        world.run_for(ms(3000))?;
        assert_eq!(world.refused_for_space(), 0);
        world.run_for(ms(5000))?;
        drain(world, STALL_MAX)
    });
}

#[test]
fn a_disk_that_fills_while_another_node_stays_away_gives_a_clear_error() {
    let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
    tell_with_and_without_parking(&shape(), |world, parked| {
        world.inflict(Fault::Pause(2), FOREVER);
        world.run_for(ms(1000))?;
        world.inflict(Fault::Disk(1, full), FOREVER);
        // As long as is promised.
        wait(world, ms(10_000) + parked, "a write is refused", |world| {
            world.refused_for_space() > 0
        })
    });
}

#[test]
fn one_full_disk_stops_nothing_and_two_give_a_clear_error() {
    let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
    tell(|world| {
        world.inflict(Fault::Disk(TARGET, full), FOREVER);
        world.run_for(ms(4000))?;
        assert_eq!(world.refused_for_space(), 0);
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(1000))?;
        // All of the guests' own writes may be overwrites.
        world.request(Verb::Write, LEAD, 1024..1536);
        world.run_for(ms(3000))?;
        assert!(world.refused_for_space() > 0);
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn a_write_that_was_dropped_for_want_of_room_is_repeated_as_soon_as_there_is_some() {
    let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
    for full_node in [TARGET, 1] {
        tell(|world| {
            rest(world)?;
            world.inflict(Fault::Disk(full_node, full), FOREVER);
            world.inflict(Fault::Pause(2), ms(3000));
            world.run_for(ms(2900))?;
            world.take_longest_stall();
            world.request(Verb::Write, LEAD, 1024..1536);
            drain(world, STALL_MAX)?;
            assert_eq!(world.refused_for_space(), 0);
            assert_stall(world, ms(500));
            Ok(())
        });
    }
}

/// The lost node is a follower of some volumes, and the target of others.
#[test]
fn one_full_disk_gives_a_clear_error_once_another_node_stays_away() {
    for (free_bytes, away) in [(1 << 20, 2), (1 << 20, TARGET), (0, 2), (0, TARGET)] {
        let full = Ailments { free_bytes: Some(free_bytes), ..Ailments::default() };
        tell_with_and_without_parking(&shape(), |world, parked| {
            world.inflict(Fault::Disk(1, full), FOREVER);
            world.run_for(ms(2000))?;
            // The other two take far more than it has room for.
            for volume in world.volumes() {
                world.request(Verb::Write, volume, 0..3 * EXTENT_SECTORS);
            }
            world.run_for(ms(3000))?;
            assert_eq!(world.refused_for_space(), 0);
            world.inflict(Fault::Pause(away), FOREVER);
            world.run_for(ms(20_000) + parked)?;
            assert!(world.refused_for_space() > 0);
            drain(world, ms(10_000))?;
            assert_stall(world, ms(10_000) + parked);

            rest(world)?;
            let refused = world.refused_for_space();
            world.request(Verb::Trim, LEAD, 0..64);
            world.request(Verb::Read, LEAD, 0..128);
            drain(world, STALL_MAX)?;
            assert_eq!(world.refused_for_space(), refused);
            Ok(())
        });
    }
}

#[test]
fn a_full_volume_takes_trims_that_cover_only_part_of_a_block() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    tell(|world| {
        world.set_load(Load::IDLE);
        world.request(Verb::Write, LEAD, 0..64);
        drain(world, ms(500))?;
        (0..3).for_each(|node| world.inflict(Fault::Disk(node, full), FOREVER));
        world.run_for(ms(2000))?;
        world.request(Verb::Write, LEAD, 128..192);
        for sectors in [3..21, 33..34, 1001..1019] {
            world.request(Verb::Trim, LEAD, sectors);
        }
        drain(world, STALL_MAX)?;
        assert_eq!(world.refused_for_space(), 1);
        world.request(Verb::Read, LEAD, 0..1024);
        drain(world, STALL_MAX)
    });
}

/// Node 1 uses up its last room while node 2 is away. The cluster is then finalised.
fn exhaust_a_follower(world: &mut World, away_for: Duration) -> Verdict {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    // An empty store gives back its stock of homes but for one slab, which trims' edges then use up.
    rest(world)?;
    for volume in world.volumes() {
        world.request(Verb::Trim, volume, 0..3 * EXTENT_SECTORS);
    }
    world.run_for(ms(25_000))?;
    world.inflict(Fault::Disk(1, full), FOREVER);
    world.run_for(ms(3000))?;
    world.request(Verb::Write, LEAD, 0..EXTENT_SECTORS);
    drain(world, ms(500))?;
    world.inflict(Fault::Pause(2), away_for);
    world.run_for(ms(4000))?;
    for unit in 1..16 {
        world.request(Verb::Trim, LEAD, 128 * unit + 35..128 * unit + 53);
        drain(world, STALL_MAX)?;
    }
    world.run_for(ms(4000))?;
    assert_eq!(world.shard(1).expect("it runs").report().health.space, Space::Exhausted);
    world.finalise();
    Ok(())
}

#[test]
fn a_needed_disk_with_no_room_for_writes_takes_a_trim_that_covers_only_part_of_a_block() {
    tell_without_masks(&shape(), |world| {
        exhaust_a_follower(world, FOREVER)?;
        for (verb, sectors) in [(Verb::Trim, 3..21), (Verb::Read, 0..64)] {
            world.request(verb, LEAD, sectors);
            drain(world, STALL_MAX)?;
        }
        Ok(())
    });
}

#[test]
fn a_vm_moves_and_its_replicas_leave_while_a_device_has_no_byte_free() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    tell(|world| {
        [1, 2].into_iter().for_each(|node| world.inflict(Fault::Disk(node, full), FOREVER));
        world.run_for(ms(5000))?;
        assert!(world.refused_for_space() > 0);
        let former = owner(world);
        world.begin(0, DESTINATION, Plan::Migrate { finish_after: ms(100), abort_after: None });
        wait(world, STALL_MAX, "the VM moves", |world| owner(world) != former)?;

        world.inflict(Fault::Disk(2, Ailments::default()), ms(0));
        for volume in world.volumes() {
            world.place(volume, [0, SPARE, 2]);
        }
        let has_left = |w: &World| w.shard(1).is_some_and(|s| s.store().volumes().is_empty());
        wait(world, ms(10_000), "the replicas leave", |world| is_whole(world) && has_left(world))
    });
}

#[test]
fn one_full_disk_gives_a_clear_error_once_another_takes_no_writes() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    let failed = Ailments { failing_percent: 100, ..Ailments::default() };
    tell_with_and_without_parking(&shape(), |world, parked| {
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(2000))?;
        world.inflict(Fault::Disk(2, failed), FOREVER);
        world.run_for(ms(10_000))?;
        for volume in world.volumes() {
            world.request(Verb::Write, volume, 0..3 * EXTENT_SECTORS);
        }
        drain(world, ms(10_000) + parked)?;
        assert!(world.refused_for_space() > 0);
        assert_stall(world, ms(10_000) + parked);
        Ok(())
    });
}

#[test]
fn a_replica_that_is_behind_for_want_of_room_gains_it_by_trims_and_catches_up() {
    let small = Ailments { free_bytes: Some(6 << 20), ..Ailments::default() };
    tell(|world| {
        let everywhere = |world: &mut World, verb| {
            for volume in world.volumes() {
                world.request(verb, volume, 0..3 * EXTENT_SECTORS);
            }
            world.run_for(ms(3000))
        };
        let space = |world: &World| world.shard(2).expect("it runs").report().health.space;
        // The guests' own trims would give it room too soon.
        world.set_load(Load { trim_percent: 0, ..Load::STEADY });
        world.inflict(Fault::Disk(2, small), FOREVER);
        everywhere(world, Verb::Write)?;
        // One round can leave it just short of full.
        if space(world) == Space::Low {
            everywhere(world, Verb::Write)?;
        }
        assert_eq!(space(world), Space::Scarce);
        everywhere(world, Verb::Trim)?;
        wait(world, ms(10_000), "it has room", |world| space(world) == Space::Ample)?;
        wait(world, ms(10_000), "it catches up", is_whole)
    });
}

fn request_everywhere(world: &mut World, verb: Verb) -> Verdict {
    for volume in world.volumes() {
        world.request(verb, volume, 0..3 * EXTENT_SECTORS);
    }
    drain(world, STALL_MAX)
}

fn space_of_the_small_disk(world: &World) -> Space {
    world.shard(2).expect("it runs").report().health.space
}

/// Node 2 holds some of the data, and has been spared the rest.
fn overfill_a_small_disk(world: &mut World) -> Verdict {
    let small = Ailments { free_bytes: Some(6 << 20), ..Ailments::default() };
    rest(world)?;
    world.inflict(Fault::Disk(2, small), FOREVER);
    for _ in 0..2 {
        request_everywhere(world, Verb::Write)?;
        world.run_for(ms(3000))?;
    }
    assert!(space_of_the_small_disk(world) >= Space::Scarce);
    Ok(())
}

fn snapshot_every_volume(world: &mut World) -> Verdict {
    for volume in world.volumes() {
        let count = world.snapshots().len();
        world.take_snapshot(volume, false);
        wait(world, ms(5000), "it is taken", |world| world.snapshots().len() > count)?;
    }
    Ok(())
}

fn delete_every_snapshot(world: &mut World) -> Verdict {
    world.snapshots().into_iter().for_each(|(_, it)| world.delete_snapshot(it.id));
    let has_none = |world: &World, volume| {
        world.state(volume).is_some_and(|state| state.snapshots.kept().is_empty())
    };
    wait(world, ms(5000), "they go", |it| it.volumes().into_iter().all(|v| has_none(it, v)))
}

fn see_the_small_disk_recover(world: &mut World) -> Verdict {
    wait(world, ms(20_000), "it has room", |it| space_of_the_small_disk(it) == Space::Ample)?;
    wait(world, ms(10_000), "it catches up", is_whole)
}

#[test]
fn a_replica_that_is_behind_for_want_of_room_gains_it_though_snapshots_come_and_go() {
    for trims_first in [false, true] {
        tell(|world| {
            overfill_a_small_disk(world)?;
            snapshot_every_volume(world)?;
            if trims_first {
                request_everywhere(world, Verb::Trim)?;
            }
            delete_every_snapshot(world)?;
            if !trims_first {
                request_everywhere(world, Verb::Trim)?;
            }
            see_the_small_disk_recover(world)
        });
    }
}

#[test]
fn a_full_replica_gains_room_once_a_snapshot_that_it_holds_is_deleted() {
    tell(|world| {
        snapshot_every_volume(world)?;
        overfill_a_small_disk(world)?;
        delete_every_snapshot(world)?;
        request_everywhere(world, Verb::Trim)?;
        see_the_small_disk_recover(world)
    });
}

/// H63.
#[test]
fn a_full_replica_gains_room_by_trims_that_came_while_it_was_down() {
    tell(|world| {
        overfill_a_small_disk(world)?;
        world.inflict(Fault::Kill(2), ms(3000));
        world.run_for(ms(1000))?;
        request_everywhere(world, Verb::Trim)?;
        world.run_for(ms(5000))?;
        see_the_small_disk_recover(world)
    });
}

#[test]
fn a_full_replica_that_was_down_when_a_snapshot_was_deleted_gains_room_by_later_trims() {
    tell(|world| {
        overfill_a_small_disk(world)?;
        snapshot_every_volume(world)?;
        world.inflict(Fault::Kill(2), ms(8000));
        world.run_for(ms(1000))?;
        delete_every_snapshot(world)?;
        world.run_for(ms(12_000))?;
        let installed = |it: &World| it.shard(2).expect("it runs").stats().snapshots_installed;
        let before = installed(world);
        request_everywhere(world, Verb::Write)?;
        world.run_for(ms(3000))?;
        assert_eq!(installed(world), before, "it skips ahead though nothing has changed");
        request_everywhere(world, Verb::Trim)?;
        see_the_small_disk_recover(world)
    });
}

#[test]
fn a_full_disks_doubt_ends_so_that_a_later_restart_beside_a_dead_node_holds_nothing_up() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    tell(|world| {
        world.inflict(Fault::Disk(2, full), FOREVER);
        world.run_for(ms(3000))?;
        world.inflict(Fault::PowerOff(2), ms(100));
        world.run_for(ms(5000))?;
        rest(world)?;
        world.inflict(Fault::Kill(1), FOREVER);
        world.inflict(Fault::Kill(2), ms(100));
        world.request(Verb::Read, LEAD, 0..8);
        drain(world, ms(10_000))
    });
}

#[test]
fn a_full_disks_doubt_ends_though_writes_are_always_under_way() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    let slow = Ailments { delay: ms(30), ..Ailments::default() };
    tell(|world| {
        world.inflict(Fault::Disk(2, full), FOREVER);
        [TARGET, 1].into_iter().for_each(|node| world.inflict(Fault::Disk(node, slow), FOREVER));
        world.run_for(ms(3000))?;
        world.inflict(Fault::PowerOff(2), ms(100));
        for _ in 0..600 {
            world.request(Verb::Write, LEAD, 0..8);
            world.run_for(ms(10))?;
        }
        let snapshots = world.shard(2).expect("it has restarted").stats().snapshots_installed;
        assert!(snapshots < 20, "it is still asking, and has had {snapshots} snapshots");
        Ok(())
    });
}

/// The learner's first missing block is a missed write, which it may fetch even where copies have
/// stopped.
#[test]
fn overwrites_do_not_build_a_learner_in_the_guests_room() {
    const EXTENTS: u64 = 32;
    let overwrite = |world: &mut World| {
        (0..EXTENTS * EXTENT_SECTORS).step_by(512).try_for_each(|first| {
            world.request(Verb::Write, LEAD, first..first + 512);
            drain(world, STALL_MAX)
        })
    };
    tell_in(&Shape { size_blocks: EXTENTS * 256, ..shape() }, |world| {
        world.set_load(Load::IDLE);
        drain(world, STALL_MAX)?;
        overwrite(world)?;
        world.leave_for_copies(&[(SPARE, 12 << 20)])?;
        // Its sources are slow, so that the guest is the first to reach most extents.
        let slow = Ailments { read_delay: ms(400), ..Ailments::default() };
        (0..SPARE).for_each(|node| world.inflict(Fault::Disk(node, slow), FOREVER));
        world.place(LEAD, [0, 1, SPARE]);
        let first_missing_block = |world: &World| {
            let store = world.store(SPARE).filter(|store| store.state(LEAD).is_some())?;
            Some(store.next_missing_block(LEAD, 0)?.extent)
        };
        wait(world, ms(10_000), "it has an extent", |world| first_missing_block(world) > Some(0))?;
        world.run_for(ms(200))?;
        world.inflict(Fault::Kill(SPARE), ms(3000));
        overwrite(world)?;
        wait(world, ms(10_000), "it has missed a write", |world| {
            first_missing_block(world) == Some(0)
        })?;
        overwrite(world)?;
        world.run_for(ms(2000))?;
        world.judge_room(&[SPARE])
    });
}

/// A replica that was full and behind begins again as a demoted member, and not as a learner.
/// Copies then use up its room, and a guest overwrites all that it has yet to fetch.
fn tell_of_a_renewed_replica_without_room(sequel: impl Fn(&mut World) -> Verdict) {
    const KEPT: u64 = 32;
    let request = |world: &mut World, volume, verb, from: u64, to: u64| {
        (from * EXTENT_SECTORS..to * EXTENT_SECTORS).step_by(512).try_for_each(|first| {
            world.request(verb, volume, first..first + 512);
            drain(world, STALL_MAX)
        })
    };
    let newest = |world: &World| Some(world.store(2)?.state(LEAD)?.last_member);
    let first_missing_block =
        |world: &World| Some(world.store(2)?.next_missing_block(LEAD, 0)?.extent);
    tell_in(&Shape { size_blocks: 2 * KEPT * 256, ..shape() }, |world| {
        world.set_load(Load::IDLE);
        drain(world, STALL_MAX)?;
        request(world, LEAD, Verb::Write, 0, 2 * KEPT - 8)?;
        let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
        world.inflict(Fault::Disk(2, full), FOREVER);
        world.run_for(ms(3000))?;
        request(world, LEAD, Verb::Write, 2 * KEPT - 8, 2 * KEPT)?;
        let before = newest(world);
        // It loses its vote, and never learns where the trims were. It would not be dropped otherwise.
        world.inflict(Fault::PowerOff(2), ms(40_000));
        world.run_for(ms(45_000))?;
        assert!(!world.has_voter_on(LEAD, 2));
        world.inflict(Fault::Kill(2), ms(5000));
        world.filter_messages(|_, _, message| {
            !matches!(message, Message::Peer(PeerMessage::Replica(it)) if matches!(it.body, Body::Absent { applied: 1.. }))
        });
        world.run_for(ms(1000))?;
        request(world, LEAD, Verb::Trim, KEPT, 2 * KEPT - 1)?;
        // Its sources are slow, so that the guest is the first to reach most extents.
        let slow = Ailments { read_delay: ms(400), ..Ailments::default() };
        (0..2).for_each(|node| world.inflict(Fault::Disk(node, slow), FOREVER));
        wait(world, ms(60_000), "it is renewed", |world| newest(world) > before)?;
        wait(world, ms(10_000), "it has an extent", |world| first_missing_block(world) > Some(0))?;

        // Another disk takes most of the room that it had counted on.
        let (other, left) = (world.volumes()[1], world.left_for_copies(2) as u64 >> 20);
        request(world, other, Verb::Write, 0, left - 12)?;
        world.run_for(ms(3000))?;
        assert!(world.judge_room(&[2]).is_ok(), "patches alone have filled it");
        // After a reboot it is told what it has missed, even if it has said that it waits for room.
        world.inflict(Fault::PowerOff(2), ms(3000));
        request(world, LEAD, Verb::Write, 0, KEPT)?;
        wait(world, ms(10_000), "it has missed a write", |world| {
            first_missing_block(world) == Some(0)
        })?;
        request(world, LEAD, Verb::Write, 0, KEPT)?;
        world.run_for(ms(2000))?;
        sequel(world)
    });
}

/// H86.
#[test]
fn overwrites_do_not_build_a_renewed_replica_in_the_guests_room() {
    tell_of_a_renewed_replica_without_room(|world| world.judge_room(&[2]));
}

#[test]
fn a_renewed_replica_that_refuses_writes_for_want_of_room_can_still_inherit_a_vote() {
    for lost in [TARGET, 1] {
        tell_of_a_renewed_replica_without_room(|world| {
            assert!(!world.has_voter_on(LEAD, 2));
            world.inflict(Fault::PowerOff(lost), FOREVER);
            world.request(Verb::Write, LEAD, 30 * EXTENT_SECTORS..30 * EXTENT_SECTORS + 8);
            world.run_for(ms(3000))?;
            assert!(world.waiting_since().is_some());
            world.expel(lost, FOREVER)?;
            drain(world, STALL_MAX)?;
            assert!(world.has_voter_on(LEAD, 2));
            assert_eq!(world.refused_for_space(), 0);
            Ok(())
        });
    }
}

/// H89.
#[test]
fn a_replica_that_waits_for_room_still_repairs_its_damage() {
    repair_damage_without_room(2 * EXTENT_SECTORS..3 * EXTENT_SECTORS, 0..EXTENT_SECTORS);
}

#[test]
fn damage_is_repaired_in_an_extent_that_lacks_room_to_catch_up() {
    repair_damage_without_room(EXTENT_SECTORS / 2..EXTENT_SECTORS, 0..EXTENT_SECTORS / 2);
}

/// A full replica has the `kept` sectors, whose first block rots, and lacks those `missed` in extent 0.
fn repair_damage_without_room(kept: Range<u64>, missed: Range<u64>) {
    let block = baton_proto::Blocks { first: (kept.start / 8) as u32, count: 1 };
    tell(|world| {
        rest(world)?;
        let has_missing_block =
            |world: &World, at| world.store(2).unwrap().missing_block(LEAD, at).is_some();
        world.request(Verb::Trim, LEAD, 0..EXTENT_SECTORS);
        world.request(Verb::Write, LEAD, kept.clone());
        world.run_for(ms(8000))?;
        // Once the snapshot is deleted, this block must be copied down beside its neighbours.
        snapshot_every_volume(world)?;
        world.request(Verb::Write, LEAD, kept.start..kept.start + 8);
        world.run_for(ms(8000))?;
        let full = Ailments { free_bytes: Some(1 << 20), ..Ailments::default() };
        world.inflict(Fault::Disk(2, full), FOREVER);
        world.run_for(ms(3000))?;
        world.request(Verb::Write, LEAD, missed.clone());
        world.run_for(ms(3000))?;
        // It is spared the log until it is needed.
        world.inflict(Fault::Kill(1), ms(1000));
        world.request(Verb::Trim, LEAD, 0..8);
        wait(world, ms(10_000), "it lacks the write", |world| has_missing_block(world, 0))?;
        world.run_for(ms(3000))?;

        // Its sources are slow, so that the damage lasts for long enough to be seen.
        let slow = Ailments { read_delay: ms(400), ..Ailments::default() };
        (0..2).for_each(|node| world.inflict(Fault::Disk(node, slow), FOREVER));
        world.spoil(&[2], LEAD, kept.start);
        world.scrub(2, LEAD, block);
        wait(world, ms(1000), "it finds the damage", |world| {
            has_missing_block(world, block.extent())
        })?;
        world.snapshots().into_iter().for_each(|(_, it)| world.delete_snapshot(it.id));
        let is_deleted = |world: &World| {
            world.store(2).unwrap().state(LEAD).unwrap().snapshots.kept().is_empty()
        };
        let merged = wait(world, ms(10_000), "the snapshot's layer merges", |world| {
            // A loose block changes rows first, and may be found rotten only on its way home.
            let store = world.store(2).unwrap();
            let stats = store.inner.stats();
            is_deleted(world)
                && stats.merging_layers == 0
                && stats.damaged_blocks > 0
                && store.next_damaged(LEAD, 0).is_none()
        });
        assert!(is_deleted(world), "it has not heard of the deletion");
        merged?;
        let left = world.store(2).unwrap().missing_block(LEAD, block.extent());
        assert!(
            left.is_none_or(|it| it.extent == 0 && it.damaged.is_empty()),
            "the damage is not repaired"
        );
        assert!(has_missing_block(world, 0));
        Ok(())
    });
}

/// H28. Each trim takes room in the map of a replica that has yet to copy that block.
#[test]
fn a_full_shard_that_scattered_trims_have_choked_drops_that_replica_and_commits_again() {
    const EXTENTS: u64 = 6000;
    let newest = |world: &World| world.state(LEAD).map(|it| it.last_member);
    let flush = |world: &World| world.shard(2).expect("it runs").report().health.flush_us;
    tell_in(&Shape { size_blocks: EXTENTS * 256, ..shape() }, |world| {
        rest(world)?;
        let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
        world.inflict(Fault::Disk(2, full), FOREVER);
        world.run_for(ms(3000))?;
        for first in (0..EXTENTS).map(|it| it * EXTENT_SECTORS) {
            world.request(Verb::Write, LEAD, first..first + 8);
            drain(world, STALL_MAX)?;
        }
        world.inflict(Fault::PowerOff(2), ms(100));
        world.run_for(ms(5000))?;
        let before = newest(world);
        // Neighbours have different versions, so no two make a run.
        for first in [3, 4] {
            world.request(Verb::Write, LEAD, 16..24);
            world.run_for(ms(10))?;
            for block in (first..256).step_by(2) {
                for extent in 0..EXTENTS as u32 {
                    world.tell_of_trim(2, LEAD, Blocks { first: 256 * extent + block, count: 1 });
                }
            }
        }
        world.run_for(ms(2100))?;
        assert!(flush(world) > 1_000_000, "it has not choked");
        wait(world, ms(10_000), "it is renewed", |world| newest(world) > before)?;
        wait(world, ms(10_000), "it commits", |world| flush(world) < 100_000)?;
        world.inflict(Fault::Pause(1), FOREVER);
        world.request(Verb::Trim, world.volumes()[1], 0..8);
        drain(world, STALL_MAX)
    });
}

/// The next target's log ends in a write that was acknowledged, but that it does not know to be committed.
fn lose_the_target_beside_an_exhausted_follower(last_write: Range<u64>) {
    tell_without_masks(&shape(), |world| {
        exhaust_a_follower(world, ms(10_000))?;
        world.run_for(ms(5000))?;
        assert_eq!(world.shard(1).expect("it runs").report().health.space, Space::Exhausted);
        world.request(Verb::Write, LEAD, last_write.clone());
        world.run_for(us(300))?;
        drain(world, STALL_MAX)?;
        world.inflict(Fault::Kill(TARGET), FOREVER);
        world.request(Verb::Read, LEAD, last_write.clone());
        world.run_for(ms(1))?;
        drain(world, ms(10_000))
    });
}

/// T100.
#[test]
fn a_target_is_replaced_beside_an_exhausted_follower_after_a_short_write() {
    lose_the_target_beside_an_exhausted_follower(0..8);
}

#[test]
fn a_target_is_replaced_beside_an_exhausted_follower_after_a_long_write() {
    lose_the_target_beside_an_exhausted_follower(0..EXTENT_SECTORS);
}

/// One request for the same sectors of each of these extents.
fn request_in_each(
    world: &mut World,
    (verb, volume): (Verb, VolumeId),
    extents: Range<u64>,
    sectors: Range<u64>,
) -> Verdict {
    extents.map(|extent| extent * EXTENT_SECTORS).try_for_each(|first| {
        world.request(verb, volume, first + sectors.start..first + sectors.end);
        drain(world, STALL_MAX)
    })
}

/// Node 2 holds extents 32 to 96 of the lead, and another disk has then filled it this far.
/// It is down while the first 28 of those are trimmed, but for one unit each, and the guest writes others.
fn tell_of_missed_trims(space: Space, written: Range<u64>, sequel: impl Fn(&mut World) -> Verdict) {
    tell_in(&Shape { size_blocks: 96 * 256, ..shape() }, |world| {
        world.set_load(Load::IDLE);
        drain(world, STALL_MAX)?;
        request_in_each(world, (Verb::Write, LEAD), 32..96, 0..EXTENT_SECTORS)?;
        world.leave_for_copies(&[(2, 2 << 20)])?;
        let (other, mut first) = (world.volumes()[1], 0);
        while world.store(2).expect("it runs").health(world.now()).space < space {
            request_in_each(world, (Verb::Write, other), 0..1, first..first + 256)?;
            world.run_for(ms(100))?;
            first += 256;
        }
        world.run_for(ms(3000))?;
        assert_eq!(space_of_the_small_disk(world), space);
        world.inflict(Fault::Kill(2), ms(8000));
        world.run_for(ms(1000))?;
        request_in_each(world, (Verb::Trim, LEAD), 32..60, 128..EXTENT_SECTORS)?;
        request_in_each(world, (Verb::Write, LEAD), written.clone(), 0..EXTENT_SECTORS)?;
        wait(world, ms(8000), "it is back", |world| world.shard(2).is_some())?;
        world.run_for(ms(2000))?;
        sequel(world)
    });
}

/// H370.
#[test]
fn a_replica_that_fills_up_with_missed_writes_still_comes_to_the_trims_behind_them() {
    tell_of_missed_trims(Space::Ample, 0..24, |world| {
        wait(world, ms(30_000), "it catches up", is_whole)
    });
}

/// A replica that is dropped has no vote until it is whole again, and guests may take its room first.
fn keep_the_vote_and_free_missed_trims(space: Space) {
    tell_of_missed_trims(space, 0..9, |world| {
        let members = |world: &World| world.state(LEAD).map(|it| it.members.clone());
        let before = members(world);
        see_the_small_disk_recover(world)?;
        assert_eq!(members(world), before, "it was dropped");
        Ok(())
    });
}

/// H371.
#[test]
fn a_full_replica_keeps_its_vote_while_it_frees_what_was_trimmed_in_its_absence() {
    [Space::Low, Space::Scarce].into_iter().for_each(keep_the_vote_and_free_missed_trims);
}

/// H372.
#[test]
fn an_exhausted_replica_keeps_its_vote_while_it_frees_what_was_trimmed_in_its_absence() {
    tell_without_masks(&shape(), |world| {
        exhaust_a_follower(world, ms(10_000))?;
        world.run_for(ms(5000))?;
        let members = |world: &World| world.state(LEAD).map(|it| it.members.clone());
        let used_bytes = |world: &World| world.store(1).map(|it| it.used_bytes(LEAD));
        let before = members(world);
        assert!(used_bytes(world) > Some(0));
        world.inflict(Fault::Kill(1), ms(3000));
        world.run_for(ms(1000))?;
        request_everywhere(world, Verb::Trim)?;
        wait(world, ms(30_000), "it frees them", |world| used_bytes(world) == Some(0))?;
        assert_eq!(members(world), before, "it frees them only by being dropped");
        Ok(())
    });
}

/// The node has no room for copies, but has some for guests.
/// H373.
#[test]
fn writes_that_were_missed_just_after_a_snapshot_are_fetched_into_the_guests_room() {
    for has_snapshot in [false, true] {
        tell(|world| {
            rest(world)?;
            world.request(Verb::Trim, LEAD, 0..128);
            world.leave_for_copies(&[(2, -(512 << 10))])?;
            if has_snapshot {
                snapshot_every_volume(world)?;
            }
            world.run_for(ms(3000))?;
            world.inflict(Fault::Kill(2), ms(8000));
            world.request(Verb::Write, LEAD, 0..8);
            world.run_for(ms(10_000))?;
            assert_eq!(space_of_the_small_disk(world), Space::Ample);
            wait(world, ms(30_000), &format!("it catches up; snapshot: {has_snapshot}"), is_whole)
        });
    }
}

/// H402. The trims free less than the node lacks, so only the replica itself can use that room.
#[test]
fn a_replica_catches_up_on_a_node_that_stays_full_if_it_has_missed_more_trims_than_writes() {
    tell_in(&Shape { size_blocks: 16 * 256, ..shape() }, |world| {
        rest(world)?;
        world.request(Verb::Trim, LEAD, 0..8 * EXTENT_SECTORS);
        request_in_each(world, (Verb::Write, LEAD), 8..11, 0..EXTENT_SECTORS)?;
        world.run_for(ms(8000))?;
        let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
        world.inflict(Fault::Disk(2, full), FOREVER);
        world.run_for(ms(3000))?;
        world.inflict(Fault::Kill(2), ms(5000));
        world.run_for(ms(1000))?;
        request_in_each(world, (Verb::Write, LEAD), 4..5, 0..EXTENT_SECTORS)?;
        request_in_each(world, (Verb::Trim, LEAD), 8..10, 0..EXTENT_SECTORS)?;
        wait(world, ms(40_000), "it catches up", |world| {
            world.store(2).is_some_and(|it| {
                it.used_bytes(LEAD) == 2 << 20 && it.incomplete_extents(LEAD) == 0
            })
        })?;
        assert_ne!(space_of_the_small_disk(world), Space::Ample);
        Ok(())
    });
}
