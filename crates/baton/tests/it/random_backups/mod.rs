//! Seeded stories of backups, restores, imports and standbys, on two real clusters that share a
//! repository and a VM's name. Exit 0 must mean the bytes of the instant that was asked for, of the
//! right VM. [`judge`] has the rules, and [`story`] the steps.
//!
//! `BATON_BACKUP_SEEDS=100..200` runs those seeds in place of the usual few.
//! `BATON_BACKUP_PROGRAM=PATH` tries another build, such as a release.

mod gate;
mod judge;
mod owing;
mod site;
mod story;

use std::env;
use std::path::PathBuf;

use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::harness::{BATON, MIB, Ran};
use crate::upgrade::standbys::Pair;

const STEPS: usize = 100;
/// One test each. On 0.3.0 they showed W451, W450, W452 and L400.
const SEEDS: [u64; 4] = [2, 3, 7, 8];

const KEEPING_STEPS: usize = 12;
/// It shows each of L903 and L904 when that is put back, and has two steps with remounts.
const KEEPING_SEEDS: [u64; 1] = [6];

const OWING_STEPS: usize = 20;
/// It fails on a build that owes backups only to whole VMs.
const OWING_SEEDS: [u64; 1] = [1];

fn seeds(usual: &[u64]) -> Vec<u64> {
    let Ok(given) = env::var("BATON_BACKUP_SEEDS") else { return usual.into() };
    let (first, end) = given.split_once("..").expect("seeds are given as FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).collect()
}

fn program() -> PathBuf {
    env::var_os("BATON_BACKUP_PROGRAM").map_or(BATON.into(), PathBuf::from)
}

fn tell(share: usize) {
    for seed in seeds(&SEEDS).into_iter().skip(share).step_by(SEEDS.len()) {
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

#[test]
fn nothing_that_a_rule_keeps_is_gone_after_remounts_failovers_and_restored_disks() {
    for seed in seeds(&KEEPING_SEEDS) {
        story::keeping::Keeping::tell(seed, KEEPING_STEPS);
    }
}

#[test]
fn every_last_write_is_backed_up_after_disks_come_and_go_and_catalogs_are_rebuilt() {
    for seed in seeds(&OWING_SEEDS) {
        owing::Owing::tell(seed, OWING_STEPS);
    }
}

/// W512.
#[test]
fn a_restore_by_name_is_not_given_a_former_vm_that_another_cluster_has_restored_by_id() {
    let pair = Pair::new();
    let on_first = |words: &str| Ran::from(&mut pair.command(&pair.first, words));
    pair.back_up(1);
    let former: Value = serde_json::from_str(&on_first("backup list --json").ok()).unwrap();
    on_first("attachment delete vm").ok();
    on_first("volume delete disk").ok();
    let live = pair.first.api.vm("vm", "h1", &["disk"], 16 * MIB).exports;
    Client::connect(&live["disk"]).unwrap().write(0, &[2; 4096]).unwrap();
    on_first("backup create vm --host h1").ok();

    pair.run(&format!("backup restore vm {} --host h1", former[0]["id"].as_str().unwrap())).ok();
    pair.run("attachment create vm --host h1 disk").ok();
    pair.run("backup create vm --host h1").ok();

    if on_first("backup restore vm --host h1 --prefix new-").code == Some(0) {
        let new = json!({ "name": "new", "host": "h1", "volumes": ["new-disk"] });
        let exports = pair.first.api.post("attachments", new).ok::<Value>()["exports"].take();
        let mut disk = Client::connect(exports["new-disk"].as_str().unwrap()).unwrap();
        assert!(disk.read(0, 4096).unwrap()[0] == 2, "it has the former VM's disk");
    }
}
