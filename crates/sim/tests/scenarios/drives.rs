//! One drive of a node's several: lost, old, dead, added or drained. And power cuts in write-back.

use std::cell::Cell;

use baton_core::store::prelude::*;
use baton_proto::admin::Command;
use baton_proto::peer::{PeerMessage, Space};
use baton_proto::planted::Bug;
use baton_proto::{CopyId, DiskId, Message};
use baton_sim::{Ailments, Bay, Fault, Verb};
use baton_store::DriveState;

use super::disks::fill;
use super::*;

/// Node 1 has the log of its first shard on drive 0, and of its second on drive 1.
const NODE: Pid = 1;
const SECOND_SHARD: Pid = 5;

fn tell_of_drives(count: usize, story: impl Fn(&mut World) -> Verdict) {
    for are_thick in [false, true] {
        let vms = vec![vec![[TARGET, NODE, 2], [TARGET, 2, SECOND_SHARD]], vec![[NODE, TARGET, 2]]];
        let shape = Shape { shards: 2, drives: Drives { count, are_thick }, vms, ..shape() };
        tell_in(&shape, |world| {
            fill(world)?;
            world.take_longest_stall();
            story(world)
        });
    }
}

/// Each of the node's shards' identities.
fn disks(world: &World) -> [DiskId; 2] {
    [NODE, SECOND_SHARD].map(|shard| world.shard(shard).expect("it runs").report().disk)
}

fn drain_and_remove(world: &mut World, bay: Bay) -> Verdict {
    assert!(world.set_draining(NODE, bay, true));
    wait(world, ms(5000), "the drive is drained", |world| world.is_drained(NODE, bay))?;
    assert!(world.remove_drive(NODE, bay));
    Ok(())
}

/// The node has all that it had: it stays who it was, and fetches nothing from the others.
fn assert_nothing_lost(world: &mut World, before: [DiskId; 2]) -> Verdict {
    rest(world)?;
    world.inflict(Fault::PowerOff(NODE), ms(1));
    world.run_for(ms(8000))?;
    assert_eq!(disks(world), before);
    for shard in [NODE, SECOND_SHARD].map(|shard| world.shard(shard).expect("it runs")) {
        let store = shard.store();
        assert!(store.volumes().into_iter().all(|volume| store.is_sound(volume)));
        assert_eq!(store.inner.stats().repaired_blocks, 0);
    }
    Ok(())
}

/// The node must flush before it answers a doubt. Its log goes on on another drive.
#[test]
fn a_reboot_beside_a_log_on_a_dead_drive_waits_for_no_write_off() {
    tell_of_drives(3, |world| {
        world.kill_drive(NODE, 0);
        world.inflict(Fault::PowerOff(2), ms(1));
        world.request(Verb::Write, LEAD, 0..8);
        drain(world, STALL_MAX)
    });
}

/// A log that moves needs its root on two drives.
#[test]
fn a_reboot_waits_for_no_write_off_beside_a_node_that_has_one_drive_left() {
    baton_known_bug::known_bug!("T230" fails with "still unanswered after 10s");
    tell_of_drives(3, |world| {
        [0, 1].into_iter().for_each(|bay| world.kill_drive(NODE, bay));
        world.inflict(Fault::PowerOff(2), ms(1));
        world.inflict(Fault::PowerOff(TARGET), ms(1));
        world.request(Verb::Write, LEAD, 0..8);
        drain(world, ms(10_000))
    });
}

#[test]
fn an_emptied_drive_costs_the_shard_whose_log_it_held_and_what_else_was_on_it() {
    // One drive alone can't show that a log never left it.
    for (drives, keeps_its_identity) in [(3, true), (2, false)] {
        tell_of_drives(drives, |world| {
            let before = disks(world);
            world.wipe_drive(NODE, 1, ms(50));
            world.run_for(ms(100))?;
            wait(world, ms(5000), "it is rebuilt", is_current)?;
            assert_eq!(disks(world)[0] == before[0], keeps_its_identity);
            assert!(disks(world)[1] != before[1]);
            let store = &world.store(NODE).expect("it runs").inner;
            assert!(!store.recovery().is_replaced && !store.recovery().cut_short);
            // The drive may have had the pages of all of so few extents.
            let held = store.volumes().into_iter().map(|it| store.used_bytes(it)).sum();
            // One that rejoins fetches the writes that it missed meanwhile.
            assert!(store.stats().repaired_blocks * 4096 <= held || !keeps_its_identity);
            assert_stall(world, STALL_MAX);
            Ok(())
        });
    }
}

/// Node 1 has the only other copy of recent writes, and forgets them while the target is silent.
#[test]
fn an_empty_or_old_drive_beside_a_laggard_elects_nobody_while_the_target_is_silent() {
    for is_old in [false, true] {
        tell_of_drives(2, |world| {
            let backup = world.back_up(NODE).expect("it has reported");
            world.inflict(Fault::Pause(2), ms(2500));
            world.run_for(ms(2500) - ms(1))?;
            world.inflict(Fault::Pause(TARGET), ms(5000));
            match is_old {
                true => world.restore_drive(&backup, 0, ms(50)),
                false => world.wipe_drive(NODE, 0, ms(50)),
            }
            world.run_for(ms(4900))?;
            assert_eq!(world.targets(LEAD), [TARGET], "the two that lack writes have served");
            world.run_for(ms(100))?;
            drain(world, STALL_MAX)?;
            wait(world, ms(5000), "the node catches up", is_whole)
        });
    }
}

fn part_homes_from_logs(world: &mut World) -> Verdict {
    // All moves to drive 2, and the logs then go back. The homes stay.
    assert!([0, 1].iter().all(|&bay| world.set_draining(NODE, bay, true)));
    wait(world, ms(5000), "they drain", |it| it.is_drained(NODE, 0) && it.is_drained(NODE, 1))?;
    assert!([0, 1].iter().all(|&bay| world.set_draining(NODE, bay, false)));
    world.run_for(ms(10_000))
}

#[test]
fn an_old_or_empty_drive_with_homes_and_no_log_is_refilled_by_repair() {
    for is_old in [false, true] {
        tell_of_drives(3, |world| {
            let backup = world.back_up(NODE).expect("it has reported");
            part_homes_from_logs(world)?;
            let before = disks(world);
            match is_old {
                true => world.restore_drive(&backup, 2, ms(50)),
                false => world.wipe_drive(NODE, 2, ms(50)),
            }
            world.run_for(ms(100))?;
            wait(world, ms(5000), "it is refilled", is_current)?;
            let store = &world.store(NODE).expect("it runs").inner;
            assert!(store.recovery().lost_drives == 1 && store.stats().repaired_blocks > 0);
            assert_eq!(disks(world), before);
            Ok(())
        });
    }
}

/// The first shard takes a new identity for it.
fn lose_the_last_direct_write(world: &mut World, meanwhile: impl FnOnce(&mut World)) -> Verdict {
    part_homes_from_logs(world)?;
    fill(world)?;
    rest(world)?;
    let flushed = |world: &World| world.store(NODE).expect("it runs").flushed();
    let direct = |world: &World| world.store(NODE).expect("it runs").inner.stats().direct_blocks;
    let before = disks(world);
    // The drives take such writes in turn.
    for tries in 0.. {
        let (direct_before, held) = (direct(world), world.drive_used_bytes(NODE, 2));
        world.request(Verb::Write, LEAD, 0..128);
        assert!(tries < 1000 && world.run_until(ms(100), |world| direct(world) > direct_before)?);
        if world.drive_used_bytes(NODE, 2) > held {
            break;
        }
        drain(world, STALL_MAX)?;
        world.run_for(ms(50))?;
    }
    let earlier = flushed(world);
    assert!(world.run_until(ms(100), |world| flushed(world) > earlier)?);
    meanwhile(world);
    world.wipe_drive(NODE, 2, ms(1));
    world.run_for(ms(100))?;
    assert_ne!(disks(world)[0], before[0]);
    Ok(())
}

/// Nothing later in the log attests that write, so only the drive's identity tells it from a torn one.
#[test]
fn a_shard_knows_that_its_last_direct_write_went_with_an_emptied_drive() {
    tell_of_drives(3, |world| lose_the_last_direct_write(world, |_| {}));
}

/// H98. The node hears nothing more of the lead volume, and so keeps its copy with the damaged entry.
fn keep_a_damaged_copy(world: &mut World) -> Verdict {
    lose_the_last_direct_write(world, |world| {
        world.filter_messages(|_, to, message| {
            to != NODE
                || !matches!(message, Message::Peer(PeerMessage::Replica(it)) if it.volume == LEAD)
        });
    })?;
    wait(world, ms(5000), "the other volumes are whole", |world| {
        world.volumes().into_iter().all(|it| it == LEAD || world.is_whole(it))
    })
}

#[test]
fn a_write_that_went_with_a_drive_costs_a_shard_its_identity_only_once() {
    tell_of_drives(3, |world| {
        keep_a_damaged_copy(world)?;
        let before = disks(world);
        for fault in [Fault::Kill(NODE), Fault::PowerOff(NODE)] {
            world.inflict(fault, ms(1));
            world.run_for(ms(1000))?;
            assert_eq!(disks(world), before);
        }
        world.filter_messages(|_, _, _| true);
        Ok(())
    });
}

#[test]
fn volumes_outlast_one_nodes_emptying_and_the_restart_of_another_that_once_lost_a_write() {
    tell_of_drives(3, |world| {
        keep_a_damaged_copy(world)?;
        world.place(LEAD, [TARGET, 2, SPARE]);
        wait(world, ms(5000), "the lead volume has moved", |it| {
            it.has_voter_on(LEAD, SPARE) && is_whole(it)
        })?;
        world.wipe(2, ms(500));
        world.inflict(Fault::Kill(NODE), ms(1));
        world.run_for(ms(1000))?;
        world.filter_messages(|_, _, _| true);
        wait(world, ms(10_000), "all are rebuilt", is_whole)
    });
}

#[test]
fn a_drive_that_dies_is_given_up_and_replaced_while_its_node_serves() {
    tell_of_drives(2, |world| {
        let before = disks(world);
        world.kill_drive(NODE, 0);
        let has_failed = |world: &World| world.drive_state(NODE, 0) == Some(DriveState::Failed);
        wait(world, ms(12_000), "it is given up", has_failed)?;
        assert!(world.remove_drive(NODE, 0) && world.add_drive(NODE).is_some());
        world.run_for(ms(100))?;
        wait(world, ms(5000), "the replicas are whole", is_current)?;
        assert_stall(world, STALL_MAX);
        assert_nothing_lost(world, before)
    });
}

/// Every node reboots under load.
fn cut_all_power(world: &mut World) {
    (0..4).for_each(|node| world.inflict(Fault::PowerOff(node), ms(100)));
}

#[test]
fn a_power_cut_after_which_a_drive_is_empty_needs_no_operator() {
    for (count, node) in [(2, NODE), (3, NODE), (3, TARGET)] {
        tell_of_drives(count, |world| {
            cut_all_power(world);
            world.wipe_drive(node, 0, ms(100));
            world.run_for(ms(200))?;
            drain(world, ms(5000))
        });
    }
}

#[test]
fn a_power_cut_that_kills_a_drive_with_no_log_needs_no_operator() {
    tell_of_drives(3, |world| {
        part_homes_from_logs(world)?;
        cut_all_power(world);
        world.kill_drive(NODE, 2);
        world.run_for(ms(200))?;
        drain(world, ms(5000))
    });
}

/// Node 2 has the longer log, and node 1 the blocks that it lacks. No repair runs until the doubt ends.
/// H27.
#[test]
fn a_power_cut_that_empties_a_drive_during_a_catch_up_needs_no_operator() {
    tell_of_drives(3, |world| {
        world.inflict(Fault::Kill(2), ms(3000));
        fill(world)?;
        let slow = Ailments { read_delay: ms(3000), ..Ailments::default() };
        [TARGET, NODE].into_iter().for_each(|it| world.inflict(Fault::Disk(it, slow), ms(4000)));
        let has_gaps = |it: &World| it.store(2).is_some_and(|it| it.incomplete_extents(LEAD) > 0);
        wait(world, ms(4000), "it catches up", has_gaps)?;
        world.inflict(Fault::PowerOff(NODE), ms(200));
        world.request(Verb::Write, LEAD, 0..8);
        world.run_for(ms(100))?;
        world.inflict(Fault::PowerOff(2), ms(100));
        world.wipe_drive(TARGET, 0, ms(100));
        world.heal()?;
        world.request(Verb::Read, LEAD, 0..8);
        drain(world, ms(10_000))
    });
}

/// The drive that is away has the only copy of a write, which the target's disk has lost.
#[test]
fn a_drive_that_is_away_after_a_power_cut_is_not_written_off_beside_an_old_disk() {
    for (bay, has_log) in [(0, true), (2, false)] {
        tell_of_drives(3, |world| {
            if !has_log {
                part_homes_from_logs(world)?;
            }
            rest(world)?;
            world.leave_write_offs_to_the_leader();
            world.inflict(Fault::Kill(CONTROLLER), ms(100));
            world.inflict(Fault::PowerOff(2), ms(200));
            let backup = world.back_up(TARGET).expect("it has reported");
            (0..2).for_each(|_| world.request(Verb::Write, LEAD, 800..808));
            drain(world, ms(100))?;
            world.inflict(Fault::PowerOff(SOURCE), ms(100));
            world.inflict(Fault::PowerOff(NODE), ms(100));
            let away = Ailments { is_unplugged: true, ..Ailments::default() };
            world.inflict(Fault::Drive(NODE, bay, away), ms(8000));
            world.go_back(&backup, true, ms(100));
            world.run_for(ms(3000))?;
            world.request(Verb::Read, LEAD, 800..808);
            drain(world, ms(10_000))
        });
    }
}

/// Each VM has a volume on one of `NODE` and `SPARE`, but the last, which has one on both.
fn tell_of_two_nodes(story: impl Fn(&mut World) -> Verdict) {
    let vms = vec![vec![[TARGET, NODE, 2]], vec![[SPARE, TARGET, 2]], vec![[TARGET, NODE, SPARE]]];
    tell_in(&Shape { drives: Drives { count: 3, are_thick: false }, vms, ..shape() }, |world| {
        fill(world)?;
        rest(world)?;
        world.leave_write_offs_to_the_leader();
        story(world)
    });
}

/// T202. One drive has the log, and the other has not.
#[test]
fn a_blackout_that_empties_a_drive_on_two_nodes_holds_only_the_volume_that_is_on_both() {
    tell_of_two_nodes(|world| {
        cut_all_power(world);
        world.wipe_drive(NODE, 0, ms(100));
        world.wipe_drive(SPARE, 1, ms(100));
        world.run_for(ms(200))?;
        for verb in [Verb::Read, Verb::Write] {
            [LEAD, VolumeId(2)].into_iter().for_each(|it| world.request(verb, it, 0..8));
            drain(world, ms(9000))?;
        }
        assert!(world.shard(NODE).is_none() && world.shard(SPARE).is_none());
        world.write_off(SPARE);
        Ok(())
    });
}

/// The target outlasts its followers, and logs writes that they never get. Its log is on another drive.
#[test]
fn a_volume_goes_on_after_a_blackout_though_a_node_that_cannot_start_has_its_longest_log() {
    for sectors in [8, 3 * EXTENT_SECTORS] {
        tell_of_two_nodes(|world| {
            [NODE, 2].into_iter().for_each(|it| world.inflict(Fault::PowerOff(it), ms(300)));
            world.inflict(Fault::PowerOff(SPARE), ms(20_000));
            world.request(Verb::Write, LEAD, 0..sectors);
            world.run_for(ms(20))?;
            assert!(world.store(TARGET).is_some_and(|it| !it.unapplied(LEAD).is_empty()));
            world.inflict(Fault::PowerOff(TARGET), ms(300));
            world.wipe_drive(TARGET, 1, ms(300));
            world.request(Verb::Read, LEAD, 0..8);
            drain(world, ms(9000))?;
            assert!(world.shard(TARGET).is_none(), "it has started");
            Ok(())
        });
    }
}

/// Under load, the nodes lose power one after another. One then waits for a drive, which is blank or away.
/// Beside one that is only away, another's disk has gone back too.
#[test]
fn no_blackout_loses_a_write_beside_a_node_that_cannot_start() {
    let dice = std::cell::RefCell::new(Dice::new(0));
    for is_blank in [true, false, false] {
        tell_of_two_nodes(|world| {
            let dice = &mut *dice.borrow_mut();
            let (waiting, bay) = (dice.pick(&[TARGET, NODE]), dice.index(3));
            world.inflict(Fault::PowerOff(SPARE), ms(9000));
            world.set_load(Load::STEADY);
            world.run_for(ms(300))?;
            let backup = world.back_up(dice.pick(&[TARGET + NODE - waiting, 2]));
            // The one that will wait mostly outlasts the others.
            let mut nodes = vec![TARGET + NODE - waiting, 2];
            nodes.rotate_left(dice.index(2));
            nodes.insert(dice.pick(&[0, 1, 2, 2, 2]), waiting);
            for node in nodes {
                world.request(Verb::Write, LEAD, 0..8 * dice.within(1..=64));
                world.run_for(dice.span(us(200), ms(20)))?;
                world.inflict(Fault::PowerOff(node), ms(300));
            }
            if is_blank {
                world.wipe_drive(waiting, bay, ms(300));
            } else {
                let away = Ailments { is_unplugged: true, ..Ailments::default() };
                world.inflict(Fault::Drive(waiting, bay, away), ms(8000));
                world.go_back(&backup.expect("it has reported"), true, ms(300));
                world.inflict(Fault::PowerOff(SOURCE), ms(100));
            }
            world.run_for(ms(8000))
        });
    }
}

/// Only `NODE` has a write that the target has forgotten, and it waits for a drive that is away.
fn forget_a_write_beside_a_node_that_cannot_start(bay: Bay) {
    tell_of_two_nodes(|world| {
        world.inflict(Fault::PowerOff(SPARE), ms(15_000));
        world.inflict(Fault::Kill(CONTROLLER), ms(100));
        world.inflict(Fault::PowerOff(2), ms(200));
        let backup = world.back_up(TARGET).expect("it has reported");
        world.request(Verb::Write, LEAD, 800..808);
        drain(world, ms(100))?;
        world.inflict(Fault::PowerOff(SOURCE), ms(100));
        world.inflict(Fault::PowerOff(NODE), ms(100));
        let away = Ailments { is_unplugged: true, ..Ailments::default() };
        world.inflict(Fault::Drive(NODE, bay, away), ms(12_000));
        world.go_back(&backup, true, ms(100));
        world.run_for(ms(3000))?;
        world.request(Verb::Read, LEAD, 800..808);
        world.run_for(ms(8000))?;
        assert!(world.shard(NODE).is_none(), "it has started");
        drain(world, ms(10_000))
    });
}

/// With its log on that drive it can say nothing, and with its log read it must tell of the write.
#[test]
fn a_node_that_cannot_start_clears_no_old_disk_of_a_write_that_only_it_has() {
    [0, 1].into_iter().for_each(forget_a_write_beside_a_node_that_cannot_start);
}

#[test]
#[should_panic = "FreshReads"]
fn a_log_that_is_away_and_passes_for_destroyed_is_caught() {
    Bug::plant_in_thread(Some(Bug::AbsentLogIsDestroyed));
    forget_a_write_beside_a_node_that_cannot_start(0);
}

/// Drive 0 of every node, which has its first shard's log and homes.
fn strike_everywhere(world: &mut World, ailments: Ailments, restart: bool) -> Verdict {
    let before = disks(world);
    world.leave_write_offs_to_the_leader();
    for node in 0..3 {
        world.inflict(Fault::Drive(node, 0, ailments), ms(25_000));
        if restart {
            world.inflict(Fault::PowerOff(node), ms(50));
        }
    }
    world.run_for(ms(25_000))?;
    drain(world, STALL_MAX)?;
    wait(world, ms(10_000), "the replicas are whole", is_current)?;
    assert_eq!((world.work().write_offs, disks(world)), (0, before));
    Ok(())
}

#[test]
fn a_drive_that_is_away_on_every_node_at_once_loses_nothing() {
    for restart in [false, true] {
        let unplugged = Ailments { is_unplugged: true, ..Ailments::default() };
        tell_of_drives(2, |world| strike_everywhere(world, unplugged, restart));
    }
}

#[test]
fn a_drive_that_hangs_on_every_node_at_once_loses_nothing() {
    let hung = Ailments { is_hung: true, ..Ailments::default() };
    tell_of_drives(2, |world| strike_everywhere(world, hung, false));
}

/// With another node down, every write needs this one.
#[test]
fn a_hung_drive_is_left_behind_in_time_and_written_off_and_its_late_writes_harm_nothing() {
    tell_of_drives(2, |world| {
        let hung = Ailments { is_hung: true, ..Ailments::default() };
        world.leave_write_offs_to_the_leader();
        world.inflict(Fault::PowerOff(2), ms(20_000));
        world.inflict(Fault::Drive(NODE, 0, hung), ms(20_000));
        world.run_for(ms(19_000))?;
        assert_eq!(world.drive_state(NODE, 0), Some(DriveState::Failed));
        assert_stall(world, ms(6000));
        world.run_for(ms(1000))?;
        wait(world, ms(10_000), "the replicas are whole", is_current)
    });
}

/// The node waits for that drive without end. Its volumes don't.
#[test]
fn volumes_wait_under_five_seconds_for_a_nodes_only_drive_that_hangs() {
    tell_of_drives(1, |world| {
        let hung = Ailments { is_hung: true, ..Ailments::default() };
        world.inflict(Fault::Drive(NODE, 0, hung), ms(12_000));
        world.run_for(ms(11_000))?;
        drain(world, ms(500))?;
        assert_stall(world, ms(5000));
        Ok(())
    });
}

#[test]
fn a_nodes_only_drive_is_swapped_for_a_new_one_while_it_serves() {
    tell_of_drives(1, |world| {
        let before = disks(world);
        assert!(!world.set_draining(NODE, 0, true) && !world.remove_drive(NODE, 0));
        world.add_drive(NODE);
        drain_and_remove(world, 0)?;
        assert_eq!(changes(world), [0, 0, 0]);
        assert_stall(world, ms(250));
        assert_nothing_lost(world, before)
    });
}

#[test]
fn a_drain_goes_on_through_power_cuts() {
    tell_of_drives(2, |world| {
        let before = disks(world);
        assert!(world.set_draining(NODE, 0, true));
        for after in [1, 2, 3, 5, 8] {
            world.run_for(ms(after))?;
            world.inflict(Fault::PowerOff(NODE), us(100));
        }
        world.run_for(ms(1))?;
        assert_ne!(world.drive_state(NODE, 0), Some(DriveState::Active));
        drain_and_remove(world, 0)?;
        assert_nothing_lost(world, before)
    });
}

/// All three replicas lose power at once, so none could mend another's torn homes.
#[test]
fn power_cuts_in_mid_write_back_lose_nothing() {
    tell_of_drives(2, |world| {
        for round in 0..12 {
            for piece in 0..40 {
                world.request(Verb::Write, LEAD, 136 * piece + round..136 * piece + round + 112);
            }
            assert!(world.run_until(ms(2000), |world| world.is_writing_back(NODE))?);
            world.run_for(us(100 * round))?;
            (0..3).for_each(|node| world.inflict(Fault::PowerOff(node), ms(1)));
            drain(world, ms(10_000))?;
        }
        assert!(world.work().torn_write_backs >= 6, "{:?}", world.work());
        Ok(())
    });
}

/// The node applies several segments' worth of entries at once, and has no other reason to commit.
/// It returns alone, and has the time to scrub before it could apply them again.
fn cut_power_just_after_write_back(world: &mut World) -> Verdict {
    let written_back =
        |world: &World| world.store(NODE).expect("it runs").inner.stats().written_back_blocks;
    for _ in 0..3 {
        for volume in world.volumes() {
            world.request(Verb::Write, volume, 0..EXTENT_SECTORS);
        }
        rest(world)?;
        world.inflict(Fault::Pause(2), ms(500));
        world.cut(&[NODE], &[TARGET], ms(100));
        for (volume, piece) in
            world.volumes().into_iter().flat_map(|it| (0..8).map(move |n| (it, n)))
        {
            world.request(Verb::Write, volume, 128 * piece..128 * piece + 120);
        }
        world.run_for(ms(99))?;
        let before = written_back(world);
        assert!(world.run_until(ms(8000), |world| written_back(world) > before)?);
        world.inflict(Fault::PowerOff(NODE), ms(1));
        world.partition(&[NODE], &world.everyone(), ms(4000));
        world.run_for(ms(5000))?;
    }
    Ok(())
}

#[test]
fn no_home_is_newer_than_the_log_after_a_power_cut() {
    tell(cut_power_just_after_write_back);
}

#[test]
#[should_panic(expected = "has found damage on a sound disk")]
fn a_home_that_is_written_before_the_log_has_settled_is_caught() {
    Bug::plant_in_thread(Some(Bug::HomeBeforeSettled));
    tell(cut_power_just_after_write_back);
}

/// The node runs, but can't flush its answer to the one that has rebooted. So it is away until then.
#[test]
fn a_reboot_beside_a_log_on_a_dead_drive_waits_only_for_the_write_off() {
    tell_of_drives(3, |world| {
        world.kill_drive(NODE, 0);
        world.inflict(Fault::PowerOff(2), ms(1));
        let is_out = |world: &World| world.drive_state(NODE, 0) == Some(DriveState::Failed);
        wait(world, ms(11_000), "the drive is written off", is_out)?;
        drain(world, STALL_MAX)
    });
}

/// The node's copy becomes a remnant, whose block then rots on the only drive. The volume's replicas
/// have the same block intact.
fn rotten_remnant(world: &mut World) -> Verdict<CopyId> {
    rest(world)?;
    fill(world)?;
    world.run_for(ms(8000))?;
    let copy = world.order_freeze(LEAD, NODE, false).expect("it is whole");
    wait(world, ms(1000), "it is frozen", |world| world.remnant(copy).is_some())?;
    world.place(LEAD, [TARGET, SPARE, 2]);
    wait(world, ms(20_000), "it is replaced", |it| it.has_voter_on(LEAD, SPARE) && is_whole(it))?;
    world.spoil(&[NODE], LEAD, 800);
    Ok(copy)
}

/// Two other nodes fail their reads for a moment, so that refusals are judged.
fn read_a_rotten_remnant(world: &mut World) -> Verdict {
    let copy = rotten_remnant(world)?;
    world.fail_reads(&[SPARE, 2], ms(1));
    world.run_for(ms(10))?;
    let clone = world.clone_remnant(copy, [TARGET, SPARE, 2], SOURCE)?;
    world.wait_until_attached()?;
    world.request(Verb::Write, clone, 800..808);
    drain(world, ms(10_000))
}

#[test]
fn a_remnant_refuses_only_the_block_that_it_lacks() {
    tell(read_a_rotten_remnant);
}

#[test]
#[should_panic(expected = "refused early")]
fn a_remnant_that_refuses_a_rotten_blocks_neighbours_is_caught() {
    Bug::plant_in_thread(Some(Bug::RemnantRefusesWholeExtent));
    tell(read_a_rotten_remnant);
}

fn drain_beside_a_rotten_remnant(world: &mut World) -> Verdict<CopyId> {
    let copy = rotten_remnant(world)?;
    assert!(world.add_drive(NODE).is_some() && world.set_draining(NODE, 0, true));
    Ok(copy)
}

#[test]
fn a_drain_ends_though_a_remnant_has_a_rotten_block_that_the_replicas_have_too() {
    baton_known_bug::known_bug!("H94" fails with "the drive is drained");
    tell_of_drives(1, |world| {
        drain_beside_a_rotten_remnant(world)?;
        wait(world, ms(120_000), "the drive is drained", |world| world.is_drained(NODE, 0))
    });
}

#[test]
fn a_drain_ends_once_a_remnant_with_a_rotten_block_is_discarded() {
    tell_of_drives(1, |world| {
        let CopyId { volume, copy, .. } = drain_beside_a_rotten_remnant(world)?;
        world.run_for(ms(5000))?;
        world.tell(NODE, Command::Discard { volume, copy });
        wait(world, ms(5000), "the drive is drained", |world| world.is_drained(NODE, 0))
    });
}

/// T43. A full node writes off a dead drive, which under some seeds leaves it no room for any write.
/// Another stalls just then, and the next write needs one of the two.
#[test]
fn a_write_is_answered_though_a_full_node_writes_off_a_drive_as_a_follower_stalls() {
    let vms = vec![vec![[TARGET, NODE, 2]]; 8];
    let exhausted = Cell::new(0);
    let shape = Shape { drives: Drives { count: 2, are_thick: false }, vms, ..shape() };
    tell_with_and_without_parking(&shape, |world, parked| {
        for volume in world.volumes() {
            world.request(Verb::Write, volume, 0..3 * EXTENT_SECTORS);
        }
        world.run_for(ms(3000))?;
        let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
        world.inflict(Fault::Disk(NODE, full), FOREVER);
        world.kill_drive(NODE, 0);
        let is_out = |world: &World| world.drive_state(NODE, 0) == Some(DriveState::Failed);
        wait(world, ms(20_000), "the drive is written off", is_out)?;
        // A replica that has begun again has no vote, so the stall would leave no majority.
        if !world.volumes().into_iter().all(|it| world.has_voter_on(it, NODE)) {
            return Ok(());
        }
        world.inflict(Fault::Pause(2), FOREVER);
        world.request(Verb::Write, LEAD, 0..8);
        world.run_for(ms(500))?;
        let space = world.shard(NODE).expect("it runs").report().health.space;
        exhausted.set(exhausted.get() + u32::from(space == Space::Exhausted));
        drain(world, ms(9500) + parked)
    });
    assert!(exhausted.get() > 0, "the node always had some room");
}

/// The fourth node is away. So the second volume is not whole elsewhere, and the first has no spare.
#[test]
fn a_node_with_an_emptied_drive_heals_those_of_its_volumes_that_are_whole_elsewhere() {
    baton_known_bug::known_bug!("H380" fails with "the first volume is whole again");
    let vms = vec![vec![[TARGET, NODE, 2]], vec![[TARGET, NODE, SPARE]]];
    tell_in(&Shape { drives: Drives { count: 2, are_thick: false }, vms, ..shape() }, |world| {
        rest(world)?;
        world.leave_write_offs_to_the_leader();
        world.inflict(Fault::PowerOff(SPARE), ms(40_000));
        world.wipe_drive(NODE, 0, ms(100));
        world.run_for(ms(5000))?;
        let is_healed = |world: &World| world.shard(NODE).is_some() && world.is_whole(LEAD);
        wait(world, ms(30_000), "the first volume is whole again", is_healed)
    });
}
