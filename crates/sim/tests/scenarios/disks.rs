//! Disks that are old, empty or slow.

use baton_sim::{Ailments, Fault, Kind, Verb};

use super::*;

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

/// Node 1 is restarted a hundred times with no witness in reach. Returns how often it was then
/// found to have an old disk.
fn restart_unheard(world: &mut World) -> Verdict<u64> {
    world.partition(&[1], &world.everyone(), FOREVER);
    for _ in 0..100 {
        world.inflict(Fault::Kill(1), ms(10));
        world.run_for(ms(50))?;
    }
    world.heal()?;
    world.run_for(ms(3000))?;
    Ok(world.shard(1).expect("it is running").stats().quarantines)
}

#[test]
fn an_old_disk_is_found_out_however_often_it_has_started_unheard() {
    tell(|world| {
        let backup = world.back_up(1).expect("it has reported");
        world.run_for(ms(2500))?;
        world.restore(&backup, ms(10));
        assert_eq!(restart_unheard(world)?, 1);
        Ok(())
    });
}

#[test]
fn a_current_disk_is_trusted_however_often_it_has_started_unheard() {
    tell(|world| {
        assert_eq!(restart_unheard(world)?, 0);
        Ok(())
    });
}

pub fn fill(world: &mut World) -> Verdict {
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
