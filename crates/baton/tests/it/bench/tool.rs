//! The benchmark itself: its report, its manners, and its workers on other machines.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;

use baton_local::Shape;
use rustix::process::{Pid, Signal, kill_process};

use super::{Outcome, WORKLOADS, bench};
use crate::harness::{TestCluster, baton, temporary_folder, wait_until};

#[test]
fn the_smoke_run_reports_every_figure_and_leaves_nothing_behind() {
    let (dir, pages) = (temporary_folder(), temporary_folder());
    let page = pages.path().join("smoke.html");
    let run =
        Outcome::of_command(bench("smoke", dir.path()).arg("--html").arg(&page)).assert_clean();
    assert!(is_gone(dir.path()));

    let spreads = "write_us read_us classes/mixed/write_us classes/mixed/read_us handoff_us \
                   move_ms stall_ms driver/lateness_us";
    for spread in spreads.split_whitespace() {
        let figures = ["p50", "p99", "p999", "max"].map(|key| run.get(&format!("{spread}/{key}")));
        assert!(figures.is_sorted() && figures[3] > 0.0, "{spread}: {figures:?}");
    }
    let figures = "mib_per_s fenced_writes target_changes cpu_s/nodes cpu_s/hosts rss_mib/nodes \
                   rss_mib/hosts rss_mib/control seconds/19/iops seconds/19/write_p99_us \
                   seconds/19/read_p99_us";
    figures.split_whitespace().for_each(|figure| assert!(run.get(figure) > 0.0, "{figure}"));

    let requests = run.get("write_us/count") + run.get("read_us/count");
    assert_eq!(requests, run.get("driver/lateness_us/count"), "each due request is counted once");
    assert!((900.0..1050.0).contains(&run.get("offered_iops")));
    assert_eq!(run.get("stall_ms/count"), 40.0);
    assert_eq!(run.get("handoff_us/count"), run.get("moves/finished"));
    assert!(fs::read_to_string(page).unwrap().contains(r#""name": "smoke""#));
}

#[test]
fn ageing_is_checked_and_the_device_figures_outlast_a_restart_of_every_node() {
    let run = Outcome::clean("store/small");
    // The fill and the read-back take 64 requests each, and the ageing half of 16,384 blocks.
    let timed = run.get("write_us/count") + run.get("read_us/count");
    assert!(timed < 4000.0 && run.get("driver/checked_requests") >= timed + 8192.0 + 128.0);
    for figure in ["written", "fill_written", "operations", "flushes"] {
        assert!(run.get(&format!("device/{figure}")) > 0.0, "{figure}");
    }
    assert!(run.get("device/written") >= 1.0 && run.get("device/fill_written") >= 1.0);
}

/// Each fault is on every node, so that no change of target can hide it.
#[test]
fn every_fault_that_slows_nodes_is_felt() {
    let run = Outcome::clean("faults/each-slowdown");
    let ms = |second: u32, figure: &str| run.get(&format!("seconds/{second}/{figure}_us")) / 1e3;
    // A write takes three messages from nodes: to a replica, back, and to the host.
    assert!(ms(1, "write_p50") >= 3.0 * 30.0, "one lag");
    assert!(ms(3, "write_p50") >= 3.0 * 60.0, "two lags");
    assert!(ms(7, "read_p99") >= 900.0, "slow reads");
    assert!(ms(7, "write_p50") < 900.0, "slow reads slowed the writes");
    assert!(ms(11, "write_p50") >= 50.0, "a starved CPU");
    assert!(ms(14, "write_p50") >= 1000.0 / 20.0, "capped drives");
    // TCP waits for 200 ms before it resends a packet that nothing follows.
    assert!(run.get("events/5/longest_ms") >= 200.0, "loss");
    assert!(run.get("seconds/19/iops") > 0.0, "every packet was lost");
}

#[test]
fn a_run_that_is_interrupted_or_killed_leaves_no_process_and_no_data() {
    for signal in [Signal::INT, Signal::KILL] {
        let dir = temporary_folder();
        let mut run =
            bench("faults/rack-paused", dir.path()).stderr(Stdio::piped()).spawn().unwrap();
        let mut progress = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(progress.any(|line| line.contains("pause:")));
        assert!(!is_gone(dir.path()));

        kill_process(Pid::from_child(&run), signal).unwrap();
        assert!(!run.wait().unwrap().success());
        // The workers hold this pipe too, until they end.
        progress.for_each(drop);
        wait_until("the run's processes and data are gone", || is_gone(dir.path()));
    }
}

/// Whether the folder is empty, and no process's arguments name it.
fn is_gone(dir: &Path) -> bool {
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let mut commands = processes.flat_map(|it| fs::read_to_string(it.path().join("cmdline")));
    fs::read_dir(dir).unwrap().count() == 0
        && !commands.any(|it| it.contains(dir.to_str().unwrap()))
}

#[test]
fn workers_that_each_reach_some_hosts_drive_a_running_cluster_and_leave_it_empty() {
    let cluster = TestCluster::with(Shape { hosts: 4, ..Shape::default() });
    // No other test uses this address, so the port stays free.
    let listen = TcpListener::bind("127.254.0.1:0").unwrap().local_addr().unwrap();
    let secret = ("BATON_BENCH_SECRET", "a word that both know");
    let workers = [["h1", "h2"], ["h3", "h4"]].map(|hosts| {
        let agents = hosts.map(|host| format!("{host}={}", cluster.process(host).metrics()));
        baton(&format!("bench-worker {listen}")).args(agents).envs([secret]).spawn().unwrap()
    });

    let mut command = baton(&format!("bench --listen {listen} --workers 2"));
    command.arg(format!("{WORKLOADS}/planted/abort-switches-one-disk.toml"));
    command.envs([secret, ("BATON_API", &cluster.api()), ("BATON_TOKEN", cluster.token())]);
    let run = Outcome::of_command(&mut command).assert_clean();
    assert_eq!((run.get("stall_ms/count"), run.get("moves/finished")), (24.0, 3.0));
    assert!(workers.into_iter().all(|mut worker| worker.wait().unwrap().success()));
    assert!(!cluster.baton("volume list").ok().contains("bench-"));
}

#[test]
fn a_fault_cannot_be_asked_of_a_cluster_that_the_run_did_not_start() {
    let mut command = baton("bench --listen 127.0.0.1:0 --api http://127.0.0.1:1 --token t");
    let ran = crate::harness::Ran::from(command.arg(format!("{WORKLOADS}/smoke.toml")));
    ran.failed(8, "zombie needs a cluster that the run has started");
}
