//! A rack is drained as one, and a script can ask first.

use std::thread;
use std::time::Duration;

use baton_api::{CanStop, Node, NodeMode};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::control_edges::{kill, status};
use crate::drives::configure;
use crate::half_done::{allow_cuts, cluster_that_can_be_cut, cut};
use crate::harness::{GIB, Load, MIB, TestCluster, noise, run, wait_until};
use crate::wrong_mtu::has_run_isolated;

fn drained(cluster: &TestCluster) -> Vec<String> {
    let nodes = status(&cluster.api).nodes.into_iter();
    nodes.filter(|it| it.mode == NodeMode::Draining).map(|it| it.name).collect()
}

fn nodes_of_disk(cluster: &TestCluster) -> Vec<String> {
    let mut nodes =
        Vec::from_iter(cluster.api.volume("disk").replicas.into_iter().map(|it| it.node));
    nodes.sort();
    nodes
}

#[test]
fn a_rack_is_restarted_under_load_and_no_other_may_stop_meanwhile() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(uri);
    cluster.api.wait_healthy("disk");
    cluster.baton("node can-stop n1 n4").ok();
    cluster.baton("node can-stop n2").ok();
    cluster.baton("node can-stop n2 n3").failed(4, "disk would lose its majority");
    cluster.baton("node can-stop n2 n9").failed(3, "n9");
    cluster.baton("rack drain r9").failed(3, "r9");
    cluster.baton("rack drain r1 --window 999999").failed(2, "at most");

    let nodes: Vec<Node> =
        serde_json::from_str(&cluster.baton("rack drain r1 --json").ok()).unwrap();
    assert_eq!(Vec::from_iter(nodes.iter().map(|it| it.targets)), [0, 0]);
    cluster.baton("node can-stop n2").failed(4, "majority");
    cluster.baton("rack drain r2").failed(4, "majority");
    cluster.api.post("racks/r2/drain", Value::Null).refused(409, "majority");
    assert_eq!(drained(&cluster), ["n1", "n4"]);

    kill(&cluster, &["n1", "n4"]);
    load.wait_for_writes(20);
    cluster.revive("n1");
    cluster.revive("n4");
    cluster.baton("rack undrain r1").ok();
    assert!(drained(&cluster).is_empty());
    cluster.baton("node can-stop n2").ok();
    load.stop().assert_on(uri);
    kill(&cluster, &["n3"]);
    cluster.baton("node can-stop n2").failed(4, "majority");
}

/// W126.
#[test]
fn a_cut_between_two_followers_is_reported_and_their_target_may_not_stop() {
    if has_run_isolated(
        "racks::a_cut_between_two_followers_is_reported_and_their_target_may_not_stop",
    ) {
        return;
    }
    let cluster = cluster_that_can_be_cut();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    cluster.api.wait_healthy("disk");
    let target = cluster.api.volume("disk").target.unwrap();
    let rest = Vec::from_iter(nodes_of_disk(&cluster).into_iter().filter(|it| *it != target));
    cut(&cluster, &rest[0], &rest[1]);
    let named = format!("can't reach each other: {}", rest.join(" and "));
    let is_named = || status(&cluster.api).problems.iter().any(|it| it.message.ends_with(&named));
    wait_until("the status named the cut", is_named);
    for command in ["can-stop", "drain"] {
        cluster.baton(&format!("node {command} {target}")).failed(4, "can't reach each other");
    }
    cluster.baton(&format!("node can-stop {}", rest[0])).ok();

    run("nft flush chain ip cut in").ok();
    wait_until("the link was mended", || !is_named());
    cluster.baton(&format!("node can-stop {target}")).ok();
}

/// Gives reports 10 s to show a broken link.
fn assert_needed(cluster: &TestCluster, node: &str) {
    thread::sleep(Duration::from_secs(10));
    // A busy machine can cause a few refusals.
    for _ in 0..10 {
        let answer: CanStop = cluster.api.get(&format!("nodes/{node}/can-stop")).ok();
        assert!(!answer.can_stop, "it was allowed to stop");
    }
}

/// Returns the nodes of its target and of its followers.
fn attach_disk(cluster: &TestCluster) -> (Client, String, Vec<String>) {
    let disk = Client::connect(&cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"]);
    cluster.api.wait_healthy("disk");
    let target = cluster.api.volume("disk").target.unwrap();
    let rest = Vec::from_iter(nodes_of_disk(cluster).into_iter().filter(|it| *it != target));
    (disk.unwrap(), target, rest)
}

/// W215.
#[test]
fn the_only_node_that_a_host_reaches_may_not_stop() {
    if has_run_isolated("racks::the_only_node_that_a_host_reaches_may_not_stop") {
        return;
    }
    let cluster = cluster_that_can_be_cut();
    let (mut disk, target, rest) = attach_disk(&cluster);
    rest.iter().for_each(|node| cut(&cluster, "h1", node));
    disk.write(0, &[1; 4096]).unwrap();
    cluster.baton(&format!("node drain {target}")).failed(4, "host h1 reaches volume disk only");
    assert_needed(&cluster, &target);
    cluster.baton(&format!("node can-stop {}", rest[0])).ok();
    kill(&cluster, &["h1"]);
    cluster.baton(&format!("node can-stop {target}")).ok();
}

/// W215.
#[test]
fn a_target_may_not_stop_while_no_large_packet_passes_between_its_followers() {
    if has_run_isolated(
        "racks::a_target_may_not_stop_while_no_large_packet_passes_between_its_followers",
    ) {
        return;
    }
    let cluster = cluster_that_can_be_cut();
    let (mut disk, target, rest) = attach_disk(&cluster);
    let [a, b] = [0, 1].map(|it| cluster.process(&rest[it]).entry().address);
    for (from, to) in [(a, b), (b, a)] {
        let rule = format!("ip saddr {from} ip daddr {to} meta length gt 1500 drop");
        run(&format!("nft add rule ip cut in {rule}")).ok();
    }
    disk.write(0, &[1; 4096]).unwrap();
    assert_needed(&cluster, &target);
}

/// H220.
#[test]
fn a_rack_with_many_volumes_is_drained_with_a_window_beside_hosts_that_reach_no_node() {
    if has_run_isolated(
        "racks::a_rack_with_many_volumes_is_drained_with_a_window_beside_hosts_that_reach_no_node",
    ) {
        return;
    }
    allow_cuts();
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let api = &cluster.api;
    // The rack's nodes have half of the volumes each, and are asked about 256 at a time.
    for host in ["h1", "h2"] {
        let disks = Vec::from_iter((0..16).map(|it| format!("{host}-disk{it}")));
        api.vm(host, host, &Vec::from_iter(disks.iter().map(String::as_str)), MIB);
        thread::scope(|scope| {
            for maker in 0..20 {
                scope.spawn(move || {
                    for name in (0..28).map(|it| format!("{host}-{maker}-{it}")) {
                        let volume = json!({ "name": name, "size_bytes": MIB });
                        wait_until("it was created", || {
                            api.post("volumes", volume.clone()).body["name"] == name
                        });
                    }
                });
            }
        });
    }
    wait_until("all had settled", || cluster.baton("node can-stop n1 n4").code == Some(0));
    for node in ["n1", "n2", "n3", "n4"] {
        ["h1", "h2"].into_iter().for_each(|host| cut(&cluster, host, node));
    }
    wait_until("the rack was drained", || {
        let ran = cluster.baton("rack drain r1 --window 1h");
        // A busy machine can cause a refusal.
        assert!(matches!(ran.code, Some(0 | 4)), "{ran:?}");
        ran.code == Some(0)
    });
    assert_eq!(drained(&cluster), ["n1", "n4"]);
}

/// W232.
#[test]
fn the_only_node_that_a_filling_clone_reaches_may_not_stop() {
    if has_run_isolated("racks::the_only_node_that_a_filling_clone_reaches_may_not_stop") {
        return;
    }
    allow_cuts();
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let (api, (mut disk, target, rest)) = (&cluster.api, attach_disk(&cluster));
    (0..128).for_each(|at| disk.write(at * MIB, &noise(at, MIB as usize)).unwrap());
    api.snapshot("gold", &["disk"]);
    let origin = nodes_of_disk(&cluster);
    let apart =
        Vec::from_iter((1..=6).map(|it| format!("n{it}")).filter(|it| !origin.contains(it)));
    for node in &apart {
        kill(&cluster, &[node]);
        configure(&cluster, node, |it| it.emulate = Some(toml::from_str("mib_s = 1").unwrap()));
        cluster.revive(node);
    }
    let mut names = (0..).map(|it| format!("clone{it}"));
    wait_until("a clone had a replica apart from its origin", || {
        let name = api.clone_of("gold", "disk", &names.next().unwrap()).name;
        api.volume(&name).replicas.iter().any(|it| apart.contains(&it.node))
    });
    let can_stop = |node: &str| cluster.baton(&format!("node can-stop {node}")).code == Some(0);
    wait_until("the target could stop", || can_stop(&target));

    apart.iter().for_each(|a| rest.iter().for_each(|b| cut(&cluster, a, b)));
    wait_until("the refusal named the clone", || {
        let ran = cluster.baton(&format!("node drain {target}"));
        assert_eq!(ran.code, Some(4), "{ran:?}");
        ran.stderr.contains("still fills from volume disk")
    });
    run("nft flush chain ip cut in").ok();
    wait_until("the links were mended", || can_stop(&target));
}

#[test]
fn no_rebuild_begins_until_the_window_has_ended() {
    rebuild_after_a_window(|node| format!("rack drain {}", node.rack));
}

/// H506.
#[test]
fn a_node_has_a_window_as_a_rack_does() {
    rebuild_after_a_window(|node| format!("node drain {}", node.name));
}

fn rebuild_after_a_window(drain: fn(&Node) -> String) {
    let cluster = TestCluster::with(Shape {
        nodes: 4,
        racks: 4,
        repair_grace_s: Some(1),
        ..Shape::default()
    });
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    cluster.api.wait_healthy("disk");
    let before = nodes_of_disk(&cluster);
    let node: Node = cluster.api.get(&format!("nodes/{}", before[0])).ok();
    let (drain, name) = (drain(&node), node.name);
    cluster.baton(&format!("{drain} --window 3600")).ok();
    // The window outlives a restart of either.
    kill(&cluster, &[&name, "c1"]);
    cluster.revive("c1");
    cluster.revive(&name);
    kill(&cluster, &[&name]);
    thread::sleep(Duration::from_secs(6));
    assert_eq!(nodes_of_disk(&cluster), before);
    assert!(status(&cluster.api).problems.iter().any(|it| it.advice.contains("elsewhere in 35")));

    cluster.baton(&format!("{drain} --window 1")).ok();
    wait_until("it is rebuilt", || {
        let nodes = nodes_of_disk(&cluster);
        nodes.len() == 3 && !nodes.contains(&name)
    });
}

/// W949.
#[test]
fn a_repeated_drain_of_a_node_or_a_rack_is_checked_again() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["disk"], GIB);
    api.wait_healthy("disk");
    cluster.baton("rack drain r1").ok();
    kill(&cluster, &["n2"]);
    wait_until("n2 was missed", || api.get("nodes/n2").body["up"] == false);
    api.post("nodes/n1/drain", json!({ "window_s": 60 })).refused(409, "majority");
    api.post("racks/r1/drain", json!({})).refused(409, "majority");
}
