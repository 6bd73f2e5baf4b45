//! Seeded stories of backups, restores, imports and standbys, on two real clusters that share a
//! repository and a VM's name. Exit 0 must mean the bytes of the instant that was asked for, of the
//! right VM. [`judge`] has the rules, and [`story`] the steps.
//!
//! `BATON_BACKUP_SEEDS=100..200` runs those seeds in place of the usual few.
//! `BATON_BACKUP_PROGRAM=PATH` tries another build, such as a release.

mod gate;
mod judge;
mod site;
mod story;

use std::env;
use std::ops::Range;
use std::path::PathBuf;

use crate::harness::BATON;

const STEPS: usize = 100;
/// One test each.
const SHARES: usize = 4;

fn seeds() -> Range<u64> {
    let Ok(given) = env::var("BATON_BACKUP_SEEDS") else { return 0..SHARES as u64 };
    let (first, end) = given.split_once("..").expect("seeds are given as FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

fn program() -> PathBuf {
    env::var_os("BATON_BACKUP_PROGRAM").map_or(BATON.into(), PathBuf::from)
}

fn tell(share: usize) {
    for seed in seeds().skip(share).step_by(SHARES) {
        story::Story::new(seed).tell(STEPS);
    }
}

#[test]
fn every_success_gives_the_right_bytes_in_a_first_share_of_stories() {
    tell(0);
}

#[test]
fn every_success_gives_the_right_bytes_in_a_second_share_of_stories() {
    tell(1);
}

#[test]
fn every_success_gives_the_right_bytes_in_a_third_share_of_stories() {
    tell(2);
}

#[test]
fn every_success_gives_the_right_bytes_in_a_fourth_share_of_stories() {
    tell(3);
}
