//! Each fault, under load and with moves under way. A clean run has had every answer checked, and
//! no stall over 10 s; these add the counts. Tighter times are for the benchmark to show.

use super::Outcome;
use crate::harness::outrank_other_work;

/// Returns the run, after checking how many times any one volume changed its target.
#[track_caller]
fn survives(workload: &str, changes: std::ops::RangeInclusive<u32>) -> Outcome {
    outrank_other_work();
    let run = Outcome::clean(&format!("faults/{workload}"));
    let most = run.get("max_target_changes") as u32;
    assert!(changes.contains(&most), "a volume changed its target {most} times");
    assert!(run.get("moves/finished") > 0.0);
    run
}

#[test]
fn a_glitch_of_all_hosts_or_of_everything_changes_no_target() {
    assert!(survives("glitch", 0..=0).get("stall_ms/p50") > 2500.0, "the glitch was not felt");
}

#[test]
fn a_host_that_cannot_reach_a_target_is_relayed() {
    survives("cut-hosts", 0..=0);
}

#[test]
fn two_nodes_that_cannot_reach_each_other_do_not_fight_over_targets() {
    survives("cut-nodes", 0..=1);
}

#[test]
fn a_silent_node_loses_each_target_once() {
    survives("node-silent", 1..=1);
}

#[test]
fn a_paused_rack_is_failed_over_without_the_control_plane() {
    survives("rack-paused", 1..=1);
}

#[test]
fn a_lost_zone_stops_no_volume() {
    survives("zone-lost", 1..=2);
}

#[test]
fn nothing_is_lost_with_a_node_that_never_returns() {
    survives("killed-for-good", 1..=1);
}

#[test]
fn a_rolling_restart_moves_a_target_once_for_each_node_at_most() {
    survives("rolling-restart", 1..=3);
}

#[test]
fn a_target_that_restarts_during_a_total_glitch_is_replaced_once() {
    survives("killed-in-a-glitch", 1..=1);
}

#[test]
fn nothing_is_lost_when_every_node_is_killed_at_once() {
    survives("all-killed", 1..=1);
}

#[test]
fn a_node_that_returns_with_its_disk_can_stand_in_for_another() {
    survives("disk-kept", 1..=2);
}

#[test]
fn a_node_that_returns_with_an_empty_disk_can_stand_in_for_another() {
    survives("disk-empty", 1..=2);
}

#[test]
fn a_node_with_a_failed_drive_serves_on_and_can_stand_in_for_another() {
    let run = survives("drive-failed", 1..=2);
    // The checker excuses a stall beside two faults, and the second of these lasts for 12 s.
    assert!(run.get("stall_ms/max") < 10_000.0);
}

#[test]
fn a_rebuild_keeps_its_pace_when_every_disk_is_slow() {
    survives("disk-empty-and-slow", 1..=2);
}

#[test]
#[ignore = "it fills a core for a minute"]
fn a_rebuild_keeps_its_pace_on_a_machine_that_is_short_of_cpu() {
    baton_known_bug::known_bug!("T86" fails with "requests were left waiting");
    // All that this thread starts has the same core.
    let mut cores = rustix::thread::CpuSet::new();
    cores.set(rustix::thread::sched_getcpu());
    rustix::thread::sched_setaffinity(None, &cores).unwrap();
    let run = std::thread::spawn(|| Outcome::of("faults/disk-empty-and-slow", &[]));
    std::thread::scope(|scope| {
        let compete = || {
            while !run.is_finished() {
                std::hint::spin_loop()
            }
        };
        (0..32).for_each(|_| drop(scope.spawn(compete)));
    });
    let run = run.join().unwrap();
    assert!(run.get("stall_ms/max") <= 10_000.0, "requests were left waiting");
    run.assert_clean();
}

#[test]
fn a_node_that_returns_with_an_old_disk_can_stand_in_for_another() {
    survives("disk-old", 1..=2);
}

#[test]
fn an_old_disk_and_a_lagging_replica_do_not_make_a_majority() {
    survives("old-beside-lagging", 1..=3);
}

#[test]
fn a_restarted_agent_carries_on_and_its_old_writes_never_land_late() {
    survives("agents-killed", 0..=0);
}

/// H801.
#[test]
fn a_zombies_disks_are_closed_though_its_agent_restarts_as_its_migration_is_finished() {
    Outcome::clean("faults/zombie-restarted");
}

#[test]
fn vhost_user_disks_keep_every_promise_through_the_faults_of_hosts() {
    assert_eq!(survives("vhost-user", 0..=0).get("errors"), 0.0);
}

#[test]
fn agents_restart_in_order_under_clones_with_rolling_snapshots() {
    survives("agents-restarted", 0..=0);
}

#[test]
fn every_move_ends_whatever_step_the_controller_dies_at() {
    assert!(survives("control-killed", 0..=0).get("moves/aborted") > 0.0);
}

#[test]
fn zombies_are_fenced() {
    assert!(survives("zombies", 0..=0).get("fenced_writes") > 0.0);
}

#[test]
fn a_pileup_is_done_within_ten_seconds_and_changes_no_target() {
    let run = survives("pileup", 0..=0);
    assert_eq!(run.get("moves/finished"), 300.0);
    assert!(run.get("moves/yielded") > 0.0 && run.get("moves/unheld") > 0.0);
    assert!(run.get("events/0/to_s") - run.get("events/0/from_s") <= 10.0);
}

/// H500. An idle VM's agent lets go with no word from libvirt, so these VMs all write.
#[test]
fn the_sources_of_busy_vms_let_go_when_libvirt_says_that_they_have_left() {
    let run = survives("busy-moves", 0..=0);
    let (held, yielded) = (run.get("moves/held"), run.get("moves/yielded"));
    assert!(held > 0.0 && yielded > held / 2.0, "{yielded} of {held} held moves were let go");
}

#[test]
fn a_slow_disk_costs_each_volume_at_most_one_change_of_target() {
    survives("slow-disk", 0..=1);
}

#[test]
fn a_full_link_that_every_majority_needs_carries_no_write_twice() {
    // One change for each fault: a target may leave the full link for the node that is then killed.
    let run = survives("link-full", 1..=2);
    let [full, killed] = [1, 2].map(|event| run.report["events"][event]["on"][0].as_str().unwrap());
    let well = ["n1", "n2", "n3"].into_iter().find(|node| ![full, killed].contains(node)).unwrap();
    assert_eq!(run.get(&format!("targets/{well}/changed")), 0.0);
    assert_eq!(run.get("events/2/max_target_changes"), 1.0);
    // Only the full link's targets can have changed twice.
    let held = |node| run.get(&format!("targets/{node}/held"));
    assert!(run.get("target_changes") <= 2.0 * held(full) + held(killed));
    // The link has room for 610 writes a second.
    let served: f64 = (8..14).map(|second| run.get(&format!("seconds/{second}/iops"))).sum();
    assert!((450.0..650.0).contains(&(served / 6.0)), "{} writes a second", served / 6.0);
}

#[test]
fn overload_is_pushed_back_and_changes_no_target() {
    let run = survives("overload", 0..=0);
    assert!(run.get("offered_iops") >= 2.0 * run.get("achieved_iops"), "it was no overload");
    assert!(run.get("rss_mib/nodes") <= 1024.0 && run.get("rss_mib/hosts") <= 256.0);
}

#[test]
fn snapshots_are_of_one_instant_through_handoffs_and_the_deaths_of_agents_and_the_controller() {
    assert!(survives("snapshots-agents", 0..=0).get("snapshot_ms/count") > 100.0);
}

#[test]
fn snapshots_stay_the_same_through_failovers_and_a_rebuild() {
    assert_eq!(survives("snapshots-nodes", 1..=2).get("snapshot_ms/count"), 90.0);
}
