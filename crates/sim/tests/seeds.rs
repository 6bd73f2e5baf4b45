//! Seeds: fresh ones, those that have ever failed, and proof that a seed can fail at all.

use std::cell::RefCell;
use std::rc::Rc;

use baton_proto::planted::Bug;
use baton_sim::check::Promise;
use baton_sim::swarm::Clusters;
use baton_sim::{Trace, Work, swarm};
use rayon::prelude::*;

fn assert_all_hold(clusters: Clusters, seeds: impl ParallelIterator<Item = u64>) {
    let run = |seed| {
        Some(format!("seed {seed}: {}", swarm::run_in(clusters, seed, Trace::default()).err()?))
    };
    let failures: Vec<_> = seeds.filter_map(run).collect();
    assert!(failures.is_empty(), "see `baton-sim replay SEED` for {failures:#?}");
}

#[test]
fn two_thousand_seeds_keep_every_promise() {
    assert_all_hold(Clusters::Any, (0..2000).into_par_iter());
}

#[test]
fn a_thousand_seeds_keep_the_ten_seconds_while_faults_last() {
    // These have failed.
    let seeds = (0..1000).into_par_iter().chain([1196, 2658, 3965, 4424]);
    assert_all_hold(Clusters::Calm, seeds);
}

#[test]
fn a_few_hundred_seeds_keep_every_promise_while_agents_hand_over() {
    assert_all_hold(Clusters::HandingOver, (0..200).into_par_iter());
}

#[test]
fn a_successor_that_forgets_what_was_in_flight_is_caught() {
    let fails = |seed| {
        Bug::plant_in_thread(Some(Bug::HandoverForgetsFlights));
        let verdict = swarm::run_in(Clusters::HandingOver, seed, Trace::default());
        Bug::plant_in_thread(None);
        verdict.is_err()
    };
    assert!((0..2000).into_par_iter().any(fails));
}

#[test]
fn a_few_hundred_seeds_keep_every_promise_in_zones() {
    assert_all_hold(Clusters::Zoned, (0..200).into_par_iter());
}

#[test]
fn a_few_hundred_seeds_keep_every_promise_at_the_oddest_and_largest_sizes() {
    assert_all_hold(Clusters::OddSized, (0..200).into_par_iter());
}

#[test]
fn a_target_that_is_not_told_the_zone_of_a_leaving_voter_is_caught() {
    assert_caught_in(Clusters::Zoned, Bug::LeavingZoneIsForgotten, Promise::SpareDomain);
}

#[test]
fn a_rebuild_that_leaves_a_zone_is_caught() {
    assert_caught_in(Clusters::Zoned, Bug::RebuildLeavesAZone, Promise::SpareDomain);
}

#[test]
fn a_write_ends_beside_a_stalled_node_and_a_full_one_that_loses_a_drive() {
    assert_all_hold(Clusters::Any, [4_034_994].into_par_iter());
}

fn listed(text: &str) -> impl ParallelIterator<Item = u64> {
    let lists = text.lines().filter(|line| !line.starts_with('#'));
    let seeds = lists.flat_map(str::split_whitespace).map(|seed| seed.parse().unwrap());
    seeds.collect::<Vec<_>>().into_par_iter()
}

#[test]
fn every_seed_that_has_ever_failed_keeps_every_promise() {
    for clusters in [Clusters::Any, Clusters::WithoutSnapshots] {
        assert_all_hold(clusters, listed(include_str!("failed-seeds.txt")));
    }
    assert_all_hold(Clusters::Flat, listed(include_str!("failed-flat-seeds.txt")));
}

#[test]
fn a_few_hundred_seeds_take_the_store_down_every_path() {
    let work = |seed| swarm::run(seed, Trace::default()).expect("it holds").work;
    let work = (0..500).into_par_iter().map(work).reduce(Work::default, |a, b| a + b);
    assert!(work.counts().iter().all(|(_, count)| *count >= 10), "{work:?}");
    // Logging blocks again is the exception. It was once a loop that ran at full speed.
    assert!(work.relogged_blocks < work.written_back_blocks / 4, "{work:?}");
}

#[test]
fn a_patch_that_leaves_out_trimmed_sectors_is_caught() {
    assert_caught(Bug::PatchOmitsMasks, Promise::Agreement);
}

#[test]
fn a_seed_replays_exactly() {
    let story = |seed| {
        let lines = Rc::new(RefCell::new(Vec::new()));
        let reader = lines.clone();
        let tally =
            swarm::run(seed, Trace::to(move |line| reader.borrow_mut().push(line.to_string())));
        (lines.take(), tally)
    };
    for seed in 0..30 {
        let (first, elsewhere) = (story(seed), std::thread::spawn(move || story(seed)));
        assert!(first == elsewhere.join().unwrap(), "seed {seed}");
        assert_eq!(first.1, swarm::run(seed, Trace::default()));
        assert!(first.0 != story(seed + 1).0);
    }
}

fn assert_caught(bug: Bug, promise: Promise) {
    assert_caught_in(Clusters::Any, bug, promise);
}

fn assert_caught_in(clusters: Clusters, bug: Bug, promise: Promise) {
    let run = |seed| swarm::run_in(clusters, seed, Trace::default());
    let breaks = |&seed: &u64| {
        Bug::plant_in_thread(Some(bug));
        let verdict = run(seed);
        Bug::plant_in_thread(None);
        verdict.is_err_and(|v| v.promise == promise)
    };
    // A rare bug takes minutes to find on one core, and a common one needs only the first few seeds.
    let search = |first| (first..first + 8).into_par_iter().find_first(breaks);
    let seed = (0..2000).step_by(8).find_map(search).expect("no seed caught it");
    assert!(run(seed).is_ok(), "seed {seed} fails without the bug too");
}

#[test]
fn a_home_that_is_never_flushed_is_caught() {
    assert_caught(Bug::HomesNotFlushed, Promise::Agreement);
}

#[test]
fn space_that_is_reused_before_the_log_has_settled_is_caught() {
    assert_caught(Bug::FreedBeforeSettled, Promise::Agreement);
}

#[test]
fn a_new_home_that_drops_its_units_cells_is_caught() {
    assert_caught(Bug::NewHomeDropsCells, Promise::Agreement);
}

#[test]
fn a_copy_that_takes_the_guests_room_is_caught() {
    assert_caught(Bug::CopiesTakeGuestsRoom, Promise::GuestsRoom);
}

#[test]
fn a_reservation_that_outlives_its_gaps_is_caught() {
    assert_caught(Bug::ReservationOutlivesGaps, Promise::GuestsRoom);
}

#[test]
fn a_merge_that_leaks_cells_is_caught() {
    assert_caught(Bug::MergeLeaksCells, Promise::GuestsRoom);
}

#[test]
fn a_yield_that_outlives_the_sources_next_write_is_caught() {
    assert_caught(Bug::YieldOutlivesWrite, Promise::NoStaleGuest);
}

#[test]
fn a_deletion_that_is_confirmed_without_its_log_is_caught() {
    assert_caught(Bug::DeletionNotLogged, Promise::WholeRebuilds);
}

#[test]
fn a_rebuild_that_reads_only_what_was_applied_is_caught() {
    assert_caught(Bug::RebuildSkipsUnapplied, Promise::WholeRebuilds);
}

#[test]
fn a_missing_fence_is_caught() {
    assert_caught(Bug::NoFence, Promise::OneOwner);
}

#[test]
fn an_acknowledgement_before_the_majority_is_caught() {
    assert_caught(Bug::AckBeforeMajority, Promise::FreshReads);
    assert_caught(Bug::AckBeforeMajority, Promise::Durable);
}

#[test]
fn a_read_from_a_deposed_target_is_caught() {
    assert_caught(Bug::DeposedRead, Promise::OneTarget);
}

#[test]
fn a_resend_applied_twice_is_caught() {
    assert_caught(Bug::ResendAppliedTwice, Promise::ExactlyOnce);
}

#[test]
fn a_write_acknowledged_by_one_node_or_rack_is_caught() {
    assert_caught(Bug::VotersShareADomain, Promise::Durable);
}

#[test]
fn a_move_that_puts_a_majority_in_one_node_or_rack_is_caught() {
    assert_caught(Bug::VotersShareADomain, Promise::SpareDomain);
}

#[test]
fn a_dropped_request_is_caught() {
    assert_caught(Bug::DroppedRequest, Promise::Progress);
}

#[test]
fn an_abort_that_switches_one_disk_is_caught() {
    assert_caught(Bug::AbortSwitchesOneDisk, Promise::SafeAbort);
}

#[test]
fn a_snapshot_that_omits_the_senders_gaps_is_caught() {
    assert_caught(Bug::SnapshotOmitsGaps, Promise::CompleteSnapshots);
}

#[test]
fn a_vote_that_is_sent_before_it_is_durable_is_caught() {
    assert_caught(Bug::VoteBeforeDurable, Promise::DurableVotes);
}

#[test]
fn a_replica_that_is_called_whole_before_its_patches_are_durable_is_caught() {
    assert_caught(Bug::WholeBeforeDurable, Promise::DurableCopies);
}

#[test]
fn a_salvage_that_erases_the_good_copies_is_caught() {
    assert_caught(Bug::SalvageErasesTheRest, Promise::SafeSalvage);
}

#[test]
fn a_salvage_that_takes_a_part_built_copy_unasked_is_caught() {
    assert_caught(Bug::SalvageTakesPartBuilt, Promise::SafeSalvage);
}

#[test]
fn an_unreadable_volume_that_passes_for_healthy_is_caught() {
    assert_caught(Bug::UnreadableIsHealthy, Promise::SafeSalvage);
}

#[test]
fn a_pinned_snapshot_that_goes_is_caught() {
    assert_caught(Bug::PinKeepsNothing, Promise::TrueSnapshots);
}

#[test]
fn a_trim_that_exposes_a_clones_origin_is_caught() {
    assert_caught(Bug::TrimExposesOrigin, Promise::FreshReads);
}

#[test]
fn a_base_that_goes_before_its_last_clone_is_caught() {
    assert_caught(Bug::BaseGoesWithAnyHeir, Promise::FreshReads);
}

#[test]
fn a_clone_that_reads_another_snapshots_base_is_caught() {
    assert_caught(Bug::BasesAreConfused, Promise::FreshReads);
}

#[test]
fn a_disk_that_is_trusted_after_a_reboot_is_caught() {
    assert_caught(Bug::RebootIsTrusted, Promise::FreshReads);
}

#[test]
fn a_disk_that_goes_on_behind_its_bookmark_is_caught() {
    assert_caught(Bug::BookmarkIsIgnored, Promise::NoAmnesia);
}

#[test]
fn a_drain_ends_despite_an_unreadable_block_in_quarantine() {
    assert_all_hold(Clusters::Any, [5_006_039].into_par_iter());
}

/// H96.
#[test]
fn a_deletion_is_lost_only_with_every_disk_that_had_it() {
    assert_all_hold(Clusters::Any, [5_024_534].into_par_iter());
}
