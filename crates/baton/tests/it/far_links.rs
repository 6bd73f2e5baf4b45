//! What Baton asks of TCP on a link that is slow to answer and loses packets.

use crate::harness::{GIB, Load, TestCluster, run, wait_until};
use crate::wrong_mtu::has_run_isolated;

/// A small link's queue stands in for distance.
#[test]
fn a_connection_that_is_far_and_lossy_leaves_cubic_for_bbr() {
    let known = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_available_congestion_control");
    if !known.is_ok_and(|it| it.contains("bbr") && it.contains("cubic")) {
        return eprintln!("skipped: this kernel lacks BBR or CUBIC");
    }
    if has_run_isolated("far_links::a_connection_that_is_far_and_lossy_leaves_cubic_for_bbr") {
        return;
    }
    run("ip link set lo mtu 1500 gso_max_segs 1 up").ok();
    run("ip route replace local 127.0.0.0/8 dev lo table local congctl cubic").ok();
    let cluster = TestCluster::start();
    let exports = cluster.api.vm("vm", "h1", &["a"], GIB).exports;
    let load = Load::start(&exports["a"]);
    load.wait_for_writes(10);
    let host = cluster.process("h1").entry().address;
    let sockets = || run(&format!("ss -tin src {host}")).ok();
    assert!(sockets().contains("cubic"), "{}", sockets());

    run("tc qdisc add dev lo root handle 1: htb").ok();
    run("tc class add dev lo parent 1: classid 1:1 htb rate 64kbit").ok();
    run(&format!("tc filter add dev lo parent 1: protocol ip u32 match ip src {host} flowid 1:1"))
        .ok();
    run("nft add table ip link").ok();
    run("nft add chain ip link in { type filter hook input priority 0 ; }").ok();
    run(&format!("nft add rule ip link in ip saddr {host} numgen inc mod 20 0 drop")).ok();
    wait_until("a connection of the host's used BBR", || sockets().contains("bbr"));
    run("tc qdisc del dev lo root").ok();
    run("nft delete table ip link").ok();
    load.wait_for_writes(10);
}
