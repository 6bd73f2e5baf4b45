//! A switch port with the wrong MTU lets heartbeats and new connections through, and no writes.

use std::process::Command;
use std::time::Duration;
use std::{env, thread};

use crate::control_edges::status;
use crate::harness::{GIB, Load, TestCluster, fetch, run, wait_until};

const ISOLATED: &str = "BATON_TEST_HAS_OWN_NETWORK";

/// Runs the test of that name again, with a network of its own. False within that run.
pub fn has_run_isolated(name: &str) -> bool {
    if env::var_os(ISOLATED).is_some() {
        return false;
    }
    let mut test = Command::new("unshare");
    test.args(["--map-root-user", "--net"]).arg(env::current_exe().unwrap());
    test.args(["--exact", name, "--nocapture"]).env(ISOLATED, "1");
    assert!(test.status().unwrap().success(), "it failed in its own network");
    true
}

/// The node with the most targets falls ill each time, 3 s after the one before has recovered.
#[test]
fn a_target_that_gets_no_large_packets_is_replaced_in_time() {
    if has_run_isolated("wrong_mtu::a_target_that_gets_no_large_packets_is_replaced_in_time") {
        return;
    }
    run("ip link set lo mtu 9000 gso_max_segs 1 up").ok();
    run("nft add table ip port").ok();
    run("nft add chain ip port in { type filter hook input priority 0 ; }").ok();
    let (cluster, names) = (TestCluster::start(), ["a", "b", "c", "d", "e", "f"]);
    let exports = cluster.api.vm("vm", "h1", &names, GIB).exports;
    for _ in 0..4 {
        names.iter().for_each(|name| cluster.api.wait_healthy(name));
        let loads = names.map(|name| Load::start(&exports[name]));
        let targets = names.map(|name| cluster.api.volume(name).target.unwrap());
        let count = |node: &&String| targets.iter().filter(|it| it == node).count();
        let address = cluster.process(targets.iter().max_by_key(count).unwrap()).entry().address;
        run(&format!("nft add rule ip port in ip daddr {address} meta length gt 1500 drop")).ok();
        thread::sleep(Duration::from_secs(14));
        run("nft flush chain ip port in").ok();
        loads.into_iter().for_each(|load| _ = load.stop());
        thread::sleep(Duration::from_secs(3));
    }
}

#[test]
fn a_volume_is_not_called_unavailable_for_one_replica_that_has_lost_its_peers() {
    if has_run_isolated(
        "wrong_mtu::a_volume_is_not_called_unavailable_for_one_replica_that_has_lost_its_peers",
    ) {
        return;
    }
    run("ip link set lo up").ok();
    run("nft add table ip cut").ok();
    run("nft add chain ip cut in { type filter hook input priority 0 ; }").ok();
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    cluster.api.wait_healthy("disk");
    let [a, b, c] = ["n1", "n2", "n3"].map(|it| cluster.process(it).entry().address);
    for (from, to) in [(a, b), (a, c), (b, a), (c, a)] {
        run(&format!("nft add rule ip cut in ip saddr {from} ip daddr {to} drop")).ok();
    }
    let metrics = cluster.process("n1").url("/metrics");
    let is_lost = |it: &str| it.contains("leaderless_replicas") && it.ends_with(" 1");
    wait_until("n1 knew of no target", || fetch(&metrics).unwrap().lines().any(is_lost));
    thread::sleep(Duration::from_secs(2));
    wait_until("it was only degraded", || {
        let status = status(&cluster.api);
        (status.degraded.count, status.unavailable.count) == (1, 0)
    });
}
