//! Catalogs that are lost during changes of members, and the rules without which one would be undone.

use baton_proto::planted::Bug;
use baton_sim::membership::{self, Faults};
use rayon::prelude::*;

const SEEDS: std::ops::Range<u64> = 0..5000;

#[test]
fn no_confirmed_change_of_members_is_lost_with_a_catalog() {
    let run = |seed| membership::run(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    let after_rebuilds: usize = SEEDS.into_par_iter().map(run).sum();
    assert!(after_rebuilds > SEEDS.count(), "only {after_rebuilds} rosters followed a rebuild");
}

fn assert_caught(bug: Bug) {
    Bug::plant_in_thread(Some(bug));
    let seed = SEEDS.clone().find(|&seed| membership::run(seed).is_err());
    println!("seed {} has caught it", seed.expect("no seed has caught it"));
}

#[test]
fn a_node_that_promises_no_era_is_caught() {
    assert_caught(Bug::EraNotPromised);
}

#[test]
fn a_change_that_only_its_new_nodes_confirm_is_caught() {
    assert_caught(Bug::RosterNotJoint);
}

#[test]
fn a_rebuild_from_a_mere_quorum_is_caught() {
    assert_caught(Bug::RebuildFromQuorum);
}

#[test]
fn a_minority_that_goes_on_as_the_same_incarnation_is_caught() {
    assert_caught(Bug::MinorityKeepsIncarnation);
}

/// W111.
#[test]
fn a_confirmed_change_outlasts_a_rebuild_beside_an_old_disk_and_an_unconfirmed_expulsion() {
    for seed in [8801191, 3000013914] {
        membership::run(seed).unwrap();
    }
}

#[test]
fn a_rebuild_that_expels_a_node_beside_an_old_roster_is_caught() {
    assert_caught(Bug::OldRosterIsTrusted);
}

fn assert_no_change_is_lost(faults: Faults) {
    let run =
        |seed| membership::run_with(faults, seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    let after_rebuilds: usize = SEEDS.map(run).sum();
    assert!(after_rebuilds > SEEDS.count(), "only {after_rebuilds} rosters followed a rebuild");
}

#[test]
fn no_confirmed_change_is_lost_to_an_old_disk_and_an_expulsion() {
    assert_no_change_is_lost(Faults::OldDiskAndExpulsions);
}

#[test]
fn a_replaced_catalog_confirms_nothing_by_an_expelled_node_and_an_old_disk() {
    baton_known_bug::known_bug!("K30" fails with "lacks a change that was confirmed");
    assert_no_change_is_lost(Faults::All);
}
