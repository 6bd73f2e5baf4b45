//! A burst of writes outruns the room that followers have, while their target has plenty.

use baton_sim::{Ailments, Fault, Verb};

use super::*;

/// Six volumes are sent 18 MiB at once, and these followers have room for 8.
fn overfill(followers: &[Pid]) {
    let nearly_full = Ailments { free_bytes: Some(8 << 20), ..Ailments::default() };
    tell_in(&Shape { vms: vec![vec![[0, 1, 2]]; 6], ..shape() }, |world| {
        followers.iter().for_each(|&node| world.inflict(Fault::Disk(node, nearly_full), FOREVER));
        rest(world)?;
        for volume in world.volumes() {
            world.request(Verb::Write, volume, 0..3 * EXTENT_SECTORS);
        }
        drain(world, ms(10_000))
    });
}

#[test]
fn writes_that_overfill_one_follower_are_answered() {
    overfill(&[1]);
}

#[test]
fn writes_that_overfill_both_followers_are_answered_if_only_with_an_error() {
    baton_known_bug::known_bug!("H160" fails with "a request is still unanswered");
    overfill(&[1, 2]);
}
