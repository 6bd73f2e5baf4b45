//! A drain or a removal says so if the other nodes can't do without that one.

use std::time::Duration;
use std::{fs, thread};

use baton_api::{Node, NodeMode, Severity};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::Value;

use crate::control_edges::{in_one_rack, kill, status};
use crate::drives::{configure, fail_first_drive};
use crate::half_done::{lose_catalog, rebuild};
use crate::harness::{GIB, MIB, TestCluster, run, wait_until};
use crate::wrong_mtu::has_run_isolated;

/// Returns the target's node, and then the others.
fn idle_volume(cluster: &TestCluster, mib: u64) -> [String; 3] {
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let mut disk = Client::connect(uri).unwrap();
    (0..mib).for_each(|at| disk.write(at * MIB, &[1; MIB as usize]).unwrap());
    cluster.api.wait_healthy("disk");
    let volume = cluster.api.volume("disk");
    let mut nodes: Vec<_> = volume.replicas.into_iter().map(|it| it.node).collect();
    nodes.sort_by_key(|it| Some(it) != volume.target.as_ref());
    nodes.try_into().unwrap()
}

fn wait_for_problem(cluster: &TestCluster, words: &str) {
    let has_it = || status(&cluster.api).problems.iter().any(|it| it.message.contains(words));
    wait_until(words, has_it);
}

fn shrink(cluster: &TestCluster, node: &str, bytes: u64) {
    kill(cluster, &[node]);
    configure(cluster, node, |config| config.capacity = Some(bytes));
    cluster.revive(node);
}

#[test]
fn a_drain_does_not_count_on_a_node_that_cannot_commit() {
    let cluster = TestCluster::start();
    let [target, other, _] = idle_volume(&cluster, 4);
    fail_first_drive(&cluster, &other);
    wait_until("that was noticed", || status(&cluster.api).health == Severity::Critical);
    cluster.baton(&format!("node drain {target}")).failed(4, "majority");
}

#[test]
fn a_drain_does_not_count_on_a_full_node() {
    let cluster = TestCluster::with(Shape { capacity_bytes: Some(GIB), ..Shape::default() });
    let [target, other, _] = idle_volume(&cluster, 500);
    shrink(&cluster, &other, 512 * MIB);
    wait_for_problem(&cluster, "is full");
    cluster.baton(&format!("node drain {target}")).failed(4, "majority");
    cluster.baton(&format!("node drain {other}")).ok();
}

#[test]
fn a_drain_does_not_count_on_nodes_that_cannot_reach_each_other() {
    if has_run_isolated("drains::a_drain_does_not_count_on_nodes_that_cannot_reach_each_other") {
        return;
    }
    run("ip link set lo up").ok();
    run("nft add table ip cut").ok();
    run("nft add chain ip cut in { type filter hook input priority 0 ; }").ok();
    let cluster = TestCluster::start();
    let [target, others @ ..] = idle_volume(&cluster, 4);
    let [a, b] = others.map(|it| cluster.process(&it).entry().address);
    run(&format!("nft add rule ip cut in ip saddr {{ {a} , {b} }} ip daddr {{ {a} , {b} }} drop"))
        .ok();
    let ran = cluster.baton(&format!("node drain {target} --timeout 20"));
    assert!(matches!(ran.code, Some(1..)), "{ran:?}");
}

#[test]
fn a_removal_says_so_if_its_replicas_have_nowhere_to_go() {
    let shape = Shape { nodes: 4, capacity_bytes: Some(GIB), ..Shape::default() };
    let cluster = TestCluster::with(shape);
    idle_volume(&cluster, 600);
    let [old, new] = in_one_rack(&cluster.api, "disk");
    shrink(&cluster, new, 512 * MIB);
    wait_until("it had shrunk", || {
        cluster.api.get(&format!("nodes/{new}")).ok::<Node>().capacity_bytes <= 512 * MIB
    });
    cluster.api.post(&format!("nodes/{old}/remove"), Value::Null).ok::<Node>();
    wait_for_problem(&cluster, "no other node can take its replicas of disk");
    let problems = cluster.api.get(&format!("nodes/{old}")).ok::<Node>().problems;
    assert!(problems.iter().any(|it| it.message.contains("can't be removed yet")), "{problems:?}");
}

#[test]
fn an_empty_node_is_not_removed_while_anothers_replicas_have_nowhere_else_to_go() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    idle_volume(&cluster, 1);
    let [old, new] = in_one_rack(&cluster.api, "disk");
    // A drained node is given no replica.
    cluster.baton(&format!("node drain {new}")).ok();
    cluster.api.post(&format!("nodes/{old}/remove"), Value::Null).ok::<Node>();
    cluster.api.post(&format!("nodes/{new}/remove"), Value::Null).refused(409, "no other node");
}

#[test]
fn a_drained_node_that_is_being_removed_is_not_counted_on_after_a_rebuild() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    idle_volume(&cluster, 1);
    let [old, new] = in_one_rack(&cluster.api, "disk");
    [new, old].iter().for_each(|node| _ = cluster.baton(&format!("node drain {node}")).ok());
    cluster.api.post(&format!("nodes/{old}/remove"), Value::Null).ok::<Node>();
    lose_catalog(&cluster);
    rebuild(&cluster);
    cluster.api.wait_healthy("disk");
    cluster.baton("node drain n2").failed(4, "majority");
}

#[test]
fn a_drained_node_is_not_counted_on_once_its_removal_has_begun() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    idle_volume(&cluster, 1);
    let [old, new] = in_one_rack(&cluster.api, "disk");
    [new, old].iter().for_each(|node| _ = cluster.baton(&format!("node drain {node}")).ok());
    cluster.api.post(&format!("nodes/{old}/remove"), Value::Null).ok::<Node>();
    cluster.baton("node drain n2").failed(4, "majority");
}

#[test]
fn a_drain_that_is_being_checked_again_does_not_undo_an_undrain() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let [_, drained, paused] = idle_volume(&cluster, 1);
    let call = |verb| api.post(&format!("nodes/{drained}/{verb}"), Value::Null);
    call("drain").ok::<Node>();
    cluster.process(&paused).pause().unwrap();
    wait_until("it was missed", || status(api).degraded.count == 1);
    let log = || fs::read_to_string(cluster.process("c1").log()).unwrap();
    let begun = || log().matches("begun").count();
    let before = begun();
    thread::scope(|scope| {
        scope.spawn(|| call("drain"));
        wait_until("the check had begun", || begun() > before);
        thread::sleep(Duration::from_millis(300));
        cluster.process(&paused).resume().unwrap();
        call("undrain").ok::<Node>();
    });
    assert_eq!(api.get(&format!("nodes/{drained}")).ok::<Node>().mode, NodeMode::Active);
}

#[test]
fn a_drain_command_that_is_still_checking_does_not_undo_an_undrain() {
    let cluster = TestCluster::start();
    let mode = || cluster.api.get("nodes/n1").ok::<Node>().mode;
    // The command's first call waits for that node's next report.
    wait_until("all were up", || status(&cluster.api).nodes.iter().all(|it| it.up));
    cluster.process("n2").pause().unwrap();
    let ran = thread::scope(|scope| {
        let command = scope.spawn(|| cluster.baton("node drain n1"));
        wait_until("the drain had begun", || mode() == NodeMode::Draining);
        cluster.api.post("nodes/n1/undrain", Value::Null).ok::<Node>();
        command.join().unwrap()
    });
    assert_eq!(mode(), NodeMode::Active, "{ran:?}");
}
