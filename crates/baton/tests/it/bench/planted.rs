//! The checker can fail: it catches each planted bug, on a workload that is clean without it.

use super::Outcome;

#[track_caller]
fn is_caught(bug: &str, by_one_of: &[&str]) {
    is_caught_in(bug, bug, by_one_of);
}

#[track_caller]
fn is_caught_in(workload: &str, bug: &str, by_one_of: &[&str]) {
    let workload = format!("planted/{workload}");
    Outcome::clean(&workload);

    let run = Outcome::of(&workload, &[("BATON_PLANTED_BUG", bug)]);
    assert_eq!(run.ran.code, Some(1));
    let violations = run.report["violations"].as_array().unwrap();
    assert!(violations.iter().any(|it| by_one_of.contains(&it["promise"].as_str().unwrap())));
    assert!(violations.iter().all(|it| it["operations"][0].is_string()));
}

#[test]
fn a_missing_fence_is_caught() {
    is_caught("no-fence", &["P2"]);
}

/// The heir of the dead target may also see that it lacks a write, and serve nothing at all.
#[test]
fn an_acknowledgement_before_the_majority_is_caught() {
    is_caught("ack-before-majority", &["P1", "P3", "P4"]);
}

#[test]
fn a_read_from_a_deposed_target_is_caught() {
    is_caught("deposed-read", &["P3"]);
}

#[test]
fn a_resend_that_is_applied_twice_is_caught() {
    is_caught("resend-applied-twice", &["P2"]);
}

#[test]
fn a_dropped_request_is_caught() {
    is_caught("dropped-request", &["P4"]);
}

#[test]
fn a_node_that_has_been_rebuilt_excuses_no_stall() {
    is_caught_in("stall-after-rebuild", "dropped-request", &["P4"]);
}

#[test]
fn an_abort_that_switches_one_disk_is_caught() {
    is_caught("abort-switches-one-disk", &["P5"]);
}

#[test]
fn a_snapshot_that_is_taken_disk_by_disk_is_caught() {
    is_caught("snapshot-disk-by-disk", &["P8"]);
}
