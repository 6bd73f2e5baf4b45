//! Sick nodes, on real sockets. The simulator has more kinds of sickness, and holds them to times.

use super::Outcome;
use crate::harness::outrank_other_work;

/// Returns how many times any one volume changed its target.
fn most_changes(workload: &str) -> f64 {
    outrank_other_work();
    let run = Outcome::clean(&format!("sick/{workload}"));
    assert!(run.get("moves/finished") > 0.0);
    run.get("max_target_changes")
}

#[test]
fn targets_leave_a_lossy_node_once() {
    assert_eq!(most_changes("loss-10"), 1.0);
}

#[test]
fn targets_leave_a_node_that_creeps_away_once() {
    assert_eq!(most_changes("lag-creeping"), 1.0);
}

#[test]
fn targets_leave_a_narrow_link_once() {
    assert_eq!(most_changes("link-10"), 1.0);
}

/// T47.
#[test]
fn no_target_moves_twice_while_the_racks_are_starved_by_turns() {
    starve_by_turns("cpu-by-turns");
}

/// T47.
#[test]
fn no_target_moves_twice_while_the_racks_are_paused_by_turns() {
    starve_by_turns("pauses-by-turns");
}

fn starve_by_turns(workload: &str) {
    outrank_other_work();
    let changes = Outcome::clean(&format!("sick/{workload}")).get("max_target_changes");
    assert!(changes <= 1.0, "a target moved {changes} times");
}

#[test]
fn loss_everywhere_moves_no_target() {
    assert_eq!(most_changes("everyone-loss"), 0.0);
}

#[test]
fn nodes_that_are_all_suddenly_far_apart_find_each_other_again_and_move_no_target() {
    assert_eq!(most_changes("everyone-far"), 0.0);
}

/// T24 and T62.
#[test]
fn requests_end_in_time_when_all_nodes_are_suddenly_very_far_apart() {
    outrank_other_work();
    Outcome::clean("sick/everyone-very-far");
}
