//! Disks that are rotten, or fail some reads or writes.

use baton_core::store::prelude::*;
use baton_sim::{Ailments, Fault, Kind, Verb};

use super::disks::fill;
use super::*;

#[test]
fn the_scrub_repairs_flipped_bits_that_nobody_reads() {
    tell(|world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        world.flip_bits(2, 40);
        world.take_traffic();
        world.run_for(ms(15_000))?;
        let store = world.shard(2).expect("it runs").store();
        assert!(store.inner.stats().damaged_blocks > 0 && store.incomplete_extents(LEAD) == 0);
        assert!(world.take_traffic().data_bytes(Kind::Patch) > 0);
        Ok(())
    });
}

/// The follower's drive is slow to write and quick to read, so the damage is found before the flush ends.
#[test]
fn an_answer_that_has_waited_for_its_flush_does_not_call_a_copy_whole_that_no_longer_is() {
    tell_in(&Shape { vms: vec![vec![[TARGET, 1, 2]]], ..shape() }, |world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        world.run_for(ms(8000))?;
        world.spoil(&[1], LEAD, 800);
        let slow = Ailments { bytes_per_s: Some(100_000), ..Ailments::default() };
        world.inflict(Fault::Disk(1, slow), ms(2000));
        world.request(Verb::Write, LEAD, EXTENT_SECTORS..EXTENT_SECTORS + 64);
        drain(world, STALL_MAX)?;
        world.run_for(ms(10))?;
        let claims = world.claims_of_sound_copies(1);
        assert!(claims > 0);

        let is_damaged = |it: &World| !it.store(1).expect("it runs").is_sound(LEAD);
        world.scrub(1, LEAD, Blocks { first: 100, count: 1 });
        assert!(world.run_until(ms(200), is_damaged)?, "the damage was not found in time");
        // No repair reaches it, and no append that it could answer afresh.
        world.cut(&[TARGET, 2], &[1], ms(1500));
        let (deadline, mut answers) = (world.now() + ms(1000), 0);
        while let Some((from, _)) = world.run_until_sent(deadline - world.now(), Kind::Appended)? {
            answers += usize::from(from == 1);
        }
        assert!(answers > 0 && is_damaged(world));
        assert_eq!(world.claims_of_sound_copies(1), claims, "it has called its copy whole");
        wait(world, ms(20_000), "the replicas are whole", is_whole)
    });
}

/// As above, but the damage is repaired too before the flush ends. That flush has none of the repair.
#[test]
fn an_answer_that_has_waited_for_its_flush_does_not_vouch_for_a_later_repair() {
    tell_in(&Shape { vms: vec![vec![[TARGET, 1, 2]]], ..shape() }, |world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        world.run_for(ms(8000))?;
        world.spoil(&[1], LEAD, 800);
        let slow = Ailments { bytes_per_s: Some(20_000), ..Ailments::default() };
        world.inflict(Fault::Disk(1, slow), ms(2000));
        world.request(Verb::Write, LEAD, EXTENT_SECTORS..EXTENT_SECTORS + 8);
        drain(world, STALL_MAX)?;
        world.run_for(ms(10))?;
        let flushed = |it: &World| it.store(1).expect("it runs").flushed();
        let (claims, before) = (world.claims_of_sound_copies(1), flushed(world));

        let is_sound = |it: &World| it.store(1).expect("it runs").is_sound(LEAD);
        world.scrub(1, LEAD, Blocks { first: 100, count: 1 });
        assert!(world.run_until(ms(200), |it| !is_sound(it))?, "the damage was not found in time");
        assert!(world.run_until(ms(200), is_sound)?, "the damage was not repaired in time");
        assert_eq!(flushed(world), before, "the flush has ended too soon");
        let deadline = world.now() + ms(1000);
        let mut next_answer = || world.run_until_sent(deadline - world.now(), Kind::Appended);
        while next_answer()?.expect("it answers").0 != 1 {}
        assert_eq!(world.claims_of_sound_copies(1), claims, "it has called its copy whole");

        wait(world, ms(2000), "it calls its copy whole", |it| it.claims_of_sound_copies(1) > claims)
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
        // An idle store writes all back, and folds what it can into pages.
        world.run_for(ms(8000))?;
        let stats = |world: &World| world.shard(2).expect("it runs").store().inner.stats();
        assert!(stats(world).pages_written >= 3);
        let pages_written = stats(world).pages_written;
        world.inflict(Fault::PowerOff(1), ms(4000));
        for extent in 0..2 {
            world.request(Verb::Trim, LEAD, extent * EXTENT_SECTORS..extent * EXTENT_SECTORS + 8);
        }
        world.run_for(ms(3000))?;
        assert_eq!(stats(world).pages_written, pages_written, "the trims are in pages too");
        world.wipe(TARGET, ms(2000));
        world.inflict(Fault::Kill(2), ms(1));
        world.feign_rot(2, ms(500));
        let is_lost =
            |w: &World| w.shard(2).is_some_and(|s| s.store().incomplete_extents(LEAD) > 0);
        assert!(world.run_until(ms(500), is_lost)? && stats(world).damaged_pages > 0);
        world.inflict(Fault::Disk(2, Ailments::default()), ms(0));
        wait(world, ms(10_000), "the replicas are whole", is_whole)
    });
}

#[test]
fn no_block_is_lost_though_a_map_page_seems_rotten_on_every_replica_for_a_while() {
    tell(|world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        world.run_for(ms(8000))?;
        for node in 0..3 {
            world.inflict(Fault::Kill(node), ms(1));
            world.run_for(ms(1))?;
        }
        (0..3).for_each(|node| world.feign_rot(node, ms(5000)));
        let has_met_one = |world: &World, node| {
            world.shard(node).is_some_and(|it| it.store().inner.stats().damaged_pages > 0)
        };
        assert!(world.run_until(ms(4000), |w| (0..3).all(|node| has_met_one(w, node)))?);
        // Repair tries again each minute for what nobody could give.
        wait(world, ms(75_000), "the replicas are whole", is_whole)
    });
}

/// L84.
#[test]
fn no_block_is_lost_though_a_volume_moves_while_every_replica_reads_wrong() {
    tell_in(&Shape { nodes: 6, racks: 6, ..shape() }, |world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        world.run_for(ms(8000))?;
        for node in 0..3 {
            world.inflict(Fault::Kill(node), ms(1));
            world.run_for(ms(1))?;
        }
        (0..3).for_each(|node| world.feign_rot(node, ms(20_000)));
        world.place(LEAD, [3, 4, 5]);
        world.run_for(ms(20_000))?;
        for stats in (0..3).map(|node| world.store(node).expect("it runs").inner.stats()) {
            assert!(stats.damaged_pages + stats.damaged_blocks > 0);
        }
        wait(world, ms(75_000), "the replicas are whole", is_whole)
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

/// Of sector 800, for 15 s.
fn leave_the_one_good_copy_out_of_reach(world: &mut World) -> Verdict {
    world.request(Verb::Write, LEAD, 512..1024);
    rest(world)?;
    world.inflict(Fault::Kill(2), ms(15_000));
    world.spoil(&[TARGET, 1], LEAD, 800);
    Ok(())
}

#[test]
fn reads_that_wait_for_a_replica_do_not_stop_the_rest_of_their_disk() {
    tell(|world| {
        leave_the_one_good_copy_out_of_reach(world)?;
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
        leave_the_one_good_copy_out_of_reach(world)?;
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
        assert!((1..=40).contains(&shard.store().inner.stats().unreadable_blocks));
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

/// It is a learner, since a voter's election timers would wake its repair too. After its restart it
/// hears from one peer and not from the catalog, which is too few witnesses for its disk.
#[test]
fn damage_that_is_found_before_the_disk_is_vouched_for_is_repaired_afterwards() {
    tell(|world| {
        world.set_load(Load::IDLE);
        fill(world)?;
        rest(world)?;
        let missing_blocks = |world: &World| {
            let store = world.store(SPARE).filter(|store| store.state(LEAD).is_some());
            store.map(|store| store.incomplete_extents(LEAD))
        };
        world.place(LEAD, [TARGET, 1, SPARE]);
        assert!(world.run_until(ms(5000), |world| missing_blocks(world) == Some(0))?);
        world.partition(&[SPARE], &[TARGET, 2, CONTROLLER], FOREVER);
        world.run_for(ms(500))?;
        world.inflict(Fault::PowerOff(SPARE), ms(1));
        world.run_for(ms(100))?;
        world.flip_bits(SPARE, 40);
        world.run_for(ms(15_000))?;
        assert!(missing_blocks(world) > Some(0), "no damage is left to repair");
        world.heal()?;
        wait(world, ms(2000), "the damage is repaired", |world| missing_blocks(world) == Some(0))
    });
}
