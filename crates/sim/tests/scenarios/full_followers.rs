//! A burst of writes outruns the room that followers have, while their target has plenty.

use baton_sim::{Ailments, Fault, Verb};

use super::*;

/// Six volumes are sent 18 MiB at once, and these followers have room for 8.
fn overfill(followers: &[Pid], meanwhile: impl Fn(&mut World) -> Verdict) {
    let nearly_full = Ailments { free_bytes: Some(8 << 20), ..Ailments::default() };
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]; 6], ..shape() }, |world| {
        followers.iter().for_each(|&node| world.inflict(Fault::Disk(node, nearly_full), FOREVER));
        rest(world)?;
        for volume in world.volumes() {
            world.request(Verb::Write, volume, 0..3 * EXTENT_SECTORS);
        }
        meanwhile(world)?;
        drain(world, ms(10_000))?;
        for volume in world.volumes() {
            world.request(Verb::Read, volume, 0..EXTENT_SECTORS);
            world.request(Verb::Trim, volume, EXTENT_SECTORS..3 * EXTENT_SECTORS);
        }
        drain(world, ms(10_000))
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
    overfill(&[1], |world| {
        world.inflict(Fault::Kill(2), FOREVER);
        Ok(())
    });
}

/// The followers can't tell that they never acknowledged the writes, and have no room to take them.
#[test]
fn writes_that_overfill_both_followers_are_answered_though_all_nodes_reboot() {
    baton_known_bug::known_bug!("H215" fails with "a request is still unanswered");
    overfill(&[1, 2], |world| {
        world.run_for(ms(900))?;
        (0..3).for_each(|node| world.inflict(Fault::PowerOff(node), ms(1)));
        Ok(())
    });
}

/// The target can't tell that the dead follower never helped to commit the writes.
#[test]
fn writes_that_overfill_one_follower_are_answered_though_the_other_dies_and_the_target_restarts() {
    baton_known_bug::known_bug!("H216" fails with "a request is still unanswered");
    overfill(&[1], |world| {
        world.inflict(Fault::Kill(2), FOREVER);
        world.run_for(ms(900))?;
        world.inflict(Fault::Kill(TARGET), ms(1));
        Ok(())
    });
}
