//! Disks that are old, empty, slow, full or rotten.

use baton_core::store::Store;
use baton_proto::peer::Space;
use baton_sim::{Ailments, Fault, Kind, Plan, Verb};

use super::*;

const EXTENT_SECTORS: u64 = 2048;

/// Node 1 has the only other copy of recent writes, and forgets them while the target is silent.
fn forget_beside_a_laggard(forget: impl Fn(&mut World, &baton_sim::Backup)) {
    tell(|world| {
        let backup = world.back_up(1).expect("it has reported");
        world.inflict(Fault::Pause(2), ms(2500));
        world.run_for(ms(2500) - ms(1))?;
        world.inflict(Fault::Pause(TARGET), ms(5000));
        forget(world, &backup);
        world.run_for(ms(100))?;
        let answered = world.answered();
        world.run_for(ms(4800))?;
        assert_eq!(world.answered(), answered, "the two that lack writes have served");
        world.run_for(ms(100))?;
        drain(world, STALL_MAX)?;
        wait(world, ms(5000), "the node catches up", is_whole)
    });
}

#[test]
fn an_empty_disk_beside_a_laggard_elects_nobody_while_the_target_is_silent() {
    forget_beside_a_laggard(|world, _| world.wipe(1, ms(50)));
}

#[test]
fn an_old_disk_beside_a_laggard_elects_nobody_while_the_target_is_silent() {
    forget_beside_a_laggard(|world, backup| world.restore(backup, ms(50)));
}

#[test]
fn an_old_disk_beside_a_laggard_elects_nobody_even_with_the_control_plane_dead() {
    forget_beside_a_laggard(|world, backup| {
        world.inflict(Fault::Kill(CONTROLLER), FOREVER);
        world.restore(backup, ms(50));
    });
}

#[test]
fn peers_know_an_old_disk_even_after_they_have_all_lost_power() {
    tell(|world| {
        let backup = world.back_up(1).expect("it has reported");
        world.inflict(Fault::Kill(CONTROLLER), ms(8000));
        world.run_for(ms(2500))?;
        world.restore(&backup, ms(100));
        [TARGET, 2].into_iter().for_each(|node| world.inflict(Fault::PowerOff(node), ms(100)));
        world.run_for(ms(1000))?;
        assert_eq!(world.shard(1).map(|shard| shard.stats().quarantines), Some(1));
        Ok(())
    });
}

fn fill(world: &mut World) -> Verdict {
    for extent in 0..3 {
        world.request(Verb::Write, LEAD, extent * EXTENT_SECTORS..(extent + 1) * EXTENT_SECTORS);
    }
    world.run_for(ms(1500))
}

#[test]
fn a_node_that_was_away_briefly_is_sent_only_what_changed() {
    tell(|world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        world.inflict(Fault::Kill(2), ms(2000));
        world.run_for(ms(500))?;
        for block in [3, 300, 301] {
            world.request(Verb::Write, LEAD, 8 * block..8 * (block + 1));
        }
        world.request(Verb::Trim, LEAD, 8 * 600..8 * 700);
        world.take_traffic();
        world.run_for(ms(3000))?;
        assert!(is_whole(world));
        assert_eq!(world.take_traffic().data_bytes(Kind::Patch), 3 * 4096);
        Ok(())
    });
}

#[test]
fn a_lost_nodes_replicas_are_rebuilt_elsewhere_under_steady_writes() {
    tell(|world| {
        fill(world)?;
        world.take_longest_stall();
        world.inflict(Fault::PowerOff(2), FOREVER);
        for volume in world.volumes() {
            world.place(volume, [0, 1, SPARE]);
        }
        wait(world, ms(5000), "the rebuild ends", is_whole)?;
        assert_eq!(changes(world), [0, 0, 0]);
        assert_stall(world, ms(250));
        Ok(())
    });
}

#[test]
fn a_target_whose_disk_is_slow_hands_over_once() {
    tell(|world| {
        world.inflict(
            Fault::Disk(TARGET, Ailments { delay: ms(50), ..Ailments::default() }),
            FOREVER,
        );
        world.run_for(ms(5000))?;
        assert_eq!(changes(world), [1, 1, 0]);
        assert_stall(world, ms(500));
        world.run_for(ms(5000))?;
        assert_eq!(changes(world), [1, 1, 0]);
        assert_stall(world, ms(40));
        Ok(())
    });
}

#[test]
fn a_target_whose_flushes_all_fail_goes_on_serving_or_hands_over() {
    tell(|world| {
        let ailments = Ailments { failing_percent: 100, ..Ailments::default() };
        world.inflict(Fault::Disk(TARGET, ailments), FOREVER);
        world.run_for(ms(6000))?;
        assert!(changes(world).iter().all(|&n| n <= 1), "{:?}", changes(world));
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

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
    tell(|world| {
        world.inflict(Fault::Pause(2), FOREVER);
        world.run_for(ms(1000))?;
        world.inflict(Fault::Disk(1, full), FOREVER);
        // As long as is promised.
        wait(world, ms(10_000), "a write is refused", |world| world.refused_for_space() > 0)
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
        world.run_for(ms(4000))?;
        assert!(world.refused_for_space() > 0);
        assert_stall(world, STALL_MAX);
        Ok(())
    });
}

#[test]
fn the_scrub_repairs_flipped_bits_that_nobody_reads() {
    tell(|world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        world.flip_bits(2, 40);
        world.take_traffic();
        world.run_for(ms(15_000))?;
        let store = world.shard(2).expect("it runs").store();
        assert!(store.stats().damaged_blocks > 0 && store.flawed_extents(LEAD) == 0);
        assert!(world.take_traffic().data_bytes(Kind::Patch) > 0);
        Ok(())
    });
}

#[test]
fn a_read_that_meets_flipped_bits_on_the_target_is_answered_from_another_replica() {
    tell(|world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        world.flip_bits(TARGET, 40);
        world.request(Verb::Read, LEAD, 0..3 * EXTENT_SECTORS);
        drain(world, ms(500))?;
        assert!(world.shard(TARGET).expect("it runs").stats().repaired_blocks > 0);
        Ok(())
    });
}

/// No entry is lost: node 1 has all that the page had, and node 2 still has the trims since.
#[test]
fn a_lost_map_page_is_refilled_from_a_laggard_when_the_third_disk_is_lost_too() {
    tell(|world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        // A checkpoint puts all of that in pages. The next is then a long way off, unless the
        // cleaner follows it by filling the journal.
        let stats = |world: &World| *world.shard(2).expect("it runs").store().stats();
        for tries in 0.. {
            assert!(tries < 20, "the store never comes to rest");
            let checkpoints = stats(world).checkpoints;
            while stats(world).checkpoints == checkpoints {
                world.request(Verb::Write, VolumeId(2), 0..64);
                world.run_for(ms(100))?;
            }
            let journal_blocks = stats(world).journal_blocks;
            world.run_for(ms(3000))?;
            if stats(world).journal_blocks < journal_blocks + 32 {
                break;
            }
        }
        let pages_written = stats(world).pages_written;
        world.inflict(Fault::PowerOff(1), ms(4000));
        for extent in 0..2 {
            world.request(Verb::Trim, LEAD, extent * EXTENT_SECTORS..extent * EXTENT_SECTORS + 8);
        }
        world.run_for(ms(3000))?;
        assert_eq!(stats(world).pages_written, pages_written, "the trims are in pages too");
        world.wipe(TARGET, ms(2000));
        world.inflict(Fault::Kill(2), ms(1));
        world.garble_reads(2, 100, ms(500));
        let is_lost = |w: &World| w.shard(2).is_some_and(|s| s.store().flawed_extents(LEAD) > 0);
        assert!(world.run_until(ms(500), is_lost)? && stats(world).damaged_pages > 0);
        world.inflict(Fault::Disk(2, Ailments::default()), ms(0));
        wait(world, ms(10_000), "the replicas are whole", is_whole)
    });
}

#[test]
fn a_read_waits_for_the_one_replica_that_still_has_its_block() {
    tell(|world| {
        world.request(Verb::Write, LEAD, 800..808);
        rest(world)?;
        world.inflict(Fault::Kill(2), ms(5000));
        world.spoil(&[TARGET, 1], LEAD, 800);
        let answered = world.answered();
        world.request(Verb::Read, LEAD, 800..808);
        world.run_for(ms(5000))?;
        assert_eq!(world.answered(), answered);
        drain(world, STALL_MAX)
    });
}

#[test]
fn reads_that_wait_for_a_replica_do_not_stop_the_rest_of_their_disk() {
    tell(|world| {
        world.request(Verb::Write, LEAD, 512..1024);
        rest(world)?;
        world.inflict(Fault::Kill(2), ms(15_000));
        world.spoil(&[TARGET, 1], LEAD, 800);
        let answered = world.answered();
        (0..4).for_each(|_| world.request(Verb::Read, LEAD, 768..896));
        world.run_for(ms(500))?;
        world.request(Verb::Write, LEAD, 0..8);
        wait(world, ms(10_000), "the write is answered", |world| world.answered() > answered)?;
        world.offer(Verb::Read, LEAD, 0..8);
        world.run_for(ms(100))?;
        assert_eq!(world.answered(), answered + 2);
        Ok(())
    });
}

#[test]
fn reads_that_wait_for_a_replica_give_up_their_room_in_the_window() {
    tell(|world| {
        world.request(Verb::Write, LEAD, 512..1024);
        rest(world)?;
        world.inflict(Fault::Kill(2), ms(15_000));
        world.spoil(&[TARGET, 1], LEAD, 800);
        let answered = world.answered();
        (0..5).for_each(|_| world.request(Verb::Read, LEAD, 512..1024));
        world.run_for(ms(9000))?;
        world.offer(Verb::Write, LEAD, 0..8);
        world.run_for(ms(100))?;
        assert_eq!(world.answered(), answered + 1);
        Ok(())
    });
}

#[test]
fn a_block_with_no_good_copy_is_refused_until_it_is_written_again() {
    tell(|world| {
        world.request(Verb::Write, LEAD, 800..816);
        rest(world)?;
        world.spoil(&[0, 1, 2], LEAD, 800);
        for (verb, sectors, refusals) in [
            (Verb::Read, 800..808, 1),
            (Verb::Read, 808..816, 1),
            (Verb::Write, 800..801, 2),
            (Verb::Write, 800..808, 2),
            (Verb::Read, 800..816, 2),
        ] {
            world.request(verb, LEAD, sectors);
            drain(world, ms(500))?;
            assert_eq!(world.refused_for_damage(), refusals);
        }
        Ok(())
    });
}

#[test]
fn reads_that_fail_for_a_while_on_every_disk_lose_nothing_and_refuse_nothing() {
    let deaf = Ailments { failing_reads_percent: 100, ..Ailments::default() };
    tell(|world| {
        fill(world)?;
        (0..3).for_each(|node| world.inflict(Fault::Disk(node, deaf), ms(5000)));
        world.request(Verb::Read, LEAD, 0..3 * EXTENT_SECTORS);
        world.run_for(ms(5000))?;
        drain(world, STALL_MAX)
    });
}

#[test]
fn a_clock_that_jumps_does_not_end_the_wait_for_a_copy_that_fails_to_read() {
    let deaf = Ailments { failing_reads_percent: 100, ..Ailments::default() };
    tell(|world| {
        fill(world)?;
        (0..3).for_each(|node| world.inflict(Fault::Disk(node, deaf), ms(5000)));
        world.request(Verb::Read, LEAD, 0..3 * EXTENT_SECTORS);
        world.run_for(ms(1000))?;
        (0..3).for_each(|node| world.inflict(Fault::ClockJump(node, ms(90_000)), ms(1)));
        world.run_for(ms(4000))?;
        drain(world, STALL_MAX)
    });
}

#[test]
fn a_read_that_meets_bad_sectors_on_the_target_is_answered_from_another_replica() {
    tell(|world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        world.make_unreadable(TARGET, 40);
        world.request(Verb::Read, LEAD, 0..3 * EXTENT_SECTORS);
        drain(world, ms(500))?;
        let shard = world.shard(TARGET).expect("it runs");
        assert!((1..=40).contains(&shard.store().stats().unreadable_blocks));
        Ok(())
    });
}

#[test]
fn a_sector_that_takes_no_writes_on_every_disk_stops_nothing() {
    let dead = Ailments { has_dead_sector: true, ..Ailments::default() };
    tell(|world| {
        (0..3).for_each(|node| world.inflict(Fault::Disk(node, dead), FOREVER));
        world.run_for(ms(5000))?;
        drain(world, ms(500))?;
        assert_stall(world, ms(500));
        Ok(())
    });
}

/// The lost node is a follower of some volumes, and the target of others.
#[test]
fn one_full_disk_gives_a_clear_error_once_another_node_stays_away() {
    for (free_bytes, away) in [(1 << 20, 2), (1 << 20, TARGET), (0, 2), (0, TARGET)] {
        let full = Ailments { free_bytes: Some(free_bytes), ..Ailments::default() };
        tell(|world| {
            world.inflict(Fault::Disk(1, full), FOREVER);
            world.run_for(ms(2000))?;
            // The other two take far more than it has room for.
            for volume in world.volumes() {
                world.request(Verb::Write, volume, 0..3 * EXTENT_SECTORS);
            }
            world.run_for(ms(3000))?;
            assert_eq!(world.refused_for_space(), 0);
            world.inflict(Fault::Pause(away), FOREVER);
            world.run_for(ms(20_000))?;
            assert!(world.refused_for_space() > 0);
            drain(world, ms(10_000))?;
            assert_stall(world, ms(10_000));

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
        world.request(Verb::Write, LEAD, 64..128);
        for sectors in [3..21, 33..34, 1001..1019] {
            world.request(Verb::Trim, LEAD, sectors);
        }
        drain(world, STALL_MAX)?;
        assert_eq!(world.refused_for_space(), 1);
        world.request(Verb::Read, LEAD, 0..1024);
        drain(world, STALL_MAX)
    });
}

#[test]
fn a_needed_disk_with_no_room_for_writes_takes_a_trim_that_covers_only_part_of_a_block() {
    let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
    tell(|world| {
        // An empty store gives back all its stand-ins but one, so it is left with less than its reserve.
        rest(world)?;
        for volume in world.volumes() {
            world.request(Verb::Trim, volume, 0..3 * EXTENT_SECTORS);
        }
        world.run_for(ms(25_000))?;
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(3000))?;
        world.request(Verb::Write, LEAD, 0..64);
        drain(world, ms(500))?;
        world.inflict(Fault::Pause(2), FOREVER);
        world.run_for(ms(4000))?;
        assert_eq!(world.shard(1).expect("it runs").report().health.space, Space::Exhausted);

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
    tell(|world| {
        world.inflict(Fault::Disk(1, full), FOREVER);
        world.run_for(ms(2000))?;
        world.inflict(Fault::Disk(2, failed), FOREVER);
        world.run_for(ms(10_000))?;
        for volume in world.volumes() {
            world.request(Verb::Write, volume, 0..3 * EXTENT_SECTORS);
        }
        drain(world, ms(10_000))?;
        assert!(world.refused_for_space() > 0);
        assert_stall(world, ms(10_000));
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
        world.inflict(Fault::Disk(2, small), FOREVER);
        everywhere(world, Verb::Write)?;
        assert_eq!(space(world), Space::Scarce);
        everywhere(world, Verb::Trim)?;
        wait(world, ms(10_000), "it has room", |world| space(world) == Space::Ample)?;
        wait(world, ms(10_000), "it catches up", is_whole)
    });
}
