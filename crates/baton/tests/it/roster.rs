//! Changes of members wait for a majority of the nodes, and a node that is removed stays out.

use std::process::Command;
use std::{fs, thread};

use baton_api::{Joined, Node, NodeMode, Rebuild, Status};
use baton_local::Shape;
use serde_json::{Value, json};

use crate::control_edges::kill;
use crate::etcd::{Etcd, cluster_on};
use crate::half_done::{lose_catalog, rebuild, rebuild_with};
use crate::harness::{GIB, Load, TestCluster, wait_until};
use crate::joining::{invite, join, new_key};
use crate::replaced_machines::{join_again_in_place, log};

fn node(cluster: &TestCluster, name: &str) -> Node {
    cluster.api.get(&format!("nodes/{name}")).ok()
}

/// Brings back a node that has been removed.
pub fn join_anew(cluster: &TestCluster, name: &str) {
    join_again_in_place(cluster, name);
    start_empty(cluster, name);
}

fn start_empty(cluster: &TestCluster, name: &str) {
    if cluster.process(name).is_running() {
        kill(cluster, &[name]);
    }
    cluster.process(name).empty_data().unwrap();
    cluster.revive(name);
    wait_until("it was back", || {
        let node = node(cluster, name);
        node.up && node.mode == NodeMode::Active
    });
}

fn assert_expelled(cluster: &TestCluster, name: &str) {
    let refusals = || log(cluster, name).matches("the node has been expelled").count();
    kill(cluster, &[name]);
    let before = refusals();
    cluster.process(name).start().unwrap();
    wait_until("it was refused", || refusals() > before);
    assert_eq!(node(cluster, name).mode, NodeMode::Removed);
}

#[test]
fn a_join_is_answered_only_once_most_nodes_have_it_and_then_outlasts_the_catalog() {
    let cluster = TestCluster::start();
    let secret = &invite(&cluster, json!({ "name": "m7", "roles": ["host"] })).secret;
    let request = &new_key().request().unwrap();
    kill(&cluster, &["n1", "n2"]);
    let body = json!({ "role": "host", "name": "m7", "secret": secret, "request": request });
    assert_eq!(cluster.api.send("POST", "joins", &body.to_string()).status, 503);
    cluster.revive("n1");
    join(&cluster, "host", "m7", secret, request).ok::<Joined>();

    lose_catalog(&cluster);
    cluster.revive("n2");
    rebuild(&cluster);
    cluster.baton("invite m7 --as host").failed(4, "--again");
}

#[test]
fn members_can_join_again_once_a_lost_majority_has_been_revoked() {
    let cluster = TestCluster::start();
    kill(&cluster, &["n1", "n2"]);
    cluster.baton("cert revoke node n1 --retry-for 0").failed(7, "no majority");
    cluster.baton("cert revoke node n2").ok();
    let secret = &invite(&cluster, json!({ "name": "m7", "roles": ["node"] })).secret;
    join(&cluster, "node", "m7", secret, &new_key().request().unwrap()).ok::<Joined>();

    // They are most of the nodes that answer, and have heard of none of that.
    lose_catalog(&cluster);
    ["n1", "n2"].iter().for_each(|name| cluster.revive(name));
    rebuild(&cluster);
    let revoked = cluster.baton("cert revoked").ok();
    assert!(revoked.contains("n1") && revoked.contains("n2"), "{revoked}");
}

#[test]
fn a_removed_node_is_expelled_and_comes_back_only_by_joining_with_empty_disks() {
    let cluster = TestCluster::with(Shape { nodes: 4, racks: 4, ..Shape::default() });
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB / 16).exports["disk"];
    let load = Load::start(uri);
    cluster.api.wait_healthy("disk");
    let name = &cluster.api.volume("disk").replicas[0].node;
    cluster.baton(&format!("node remove {name}")).ok();
    assert_expelled(&cluster, name);
    cluster.api.post(&format!("nodes/{name}/undrain"), Value::Null).refused(409, "join anew");
    lose_catalog(&cluster);
    rebuild(&cluster);
    assert_expelled(&cluster, name);

    kill(&cluster, &[name]);
    join_again_in_place(&cluster, name);
    cluster.revive(name);
    wait_until("it was turned away", || {
        let problems = cluster.api.get("status").ok::<Status>().problems;
        problems.iter().any(|it| it.message.contains("empty its data folder"))
    });
    assert_eq!(node(&cluster, name).mode, NodeMode::Removed);

    start_empty(&cluster, name);
    let other = &cluster.api.volume("disk").replicas[0].node;
    cluster.baton(&format!("node remove {other}")).ok();
    cluster.api.wait_healthy("disk");
    cluster.baton("cert replace-authority --timeout 40").ok();
    lose_catalog(&cluster);
    rebuild(&cluster);
    load.stop().assert_on(uri);
}

#[test]
fn a_backup_of_the_catalog_does_not_bar_a_node_that_has_joined_anew_since() {
    let mut etcd = crate::etcd::Etcd::start();
    let (cluster, _) = crate::etcd::cluster_on(&etcd);
    cluster.baton("node remove n3").ok();
    etcd.back_up();
    join_anew(&cluster, "n3");
    etcd.restore();
    rebuild(&cluster);
    wait_until("it was up", || node(&cluster, "n3").up);
    assert_eq!(node(&cluster, "n3").mode, NodeMode::Active);
}

/// T35.
#[test]
fn members_can_change_after_three_controllers_have_rebuilt_the_catalog_at_once() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    for round in 0..4 {
        etcd.control("del --prefix baton/");
        let is_old = || apis.iter().all(|api| api.get("status").body["catalog"] == "old");
        wait_until("the catalog was found out", is_old);
        thread::scope(|scope| {
            for api in &apis {
                scope.spawn(|| api.post("catalog/rebuild", Value::Null).ok::<Rebuild>());
            }
        });
        cluster.baton(&format!("cert revoke host gone{round} --in-advance")).ok();
    }
}

/// Copies a stopped node's data folder, and returns what puts that copy in its place.
pub fn back_up(cluster: &TestCluster, node: &str) -> impl FnOnce() + use<> {
    let data = cluster.process(node).entry().data;
    let copy = data.with_extension("old");
    let copied = Command::new("cp").args(["-a", "--sparse=always"]).args([&data, &copy]).status();
    assert!(copied.unwrap().success());
    move || fs::remove_dir_all(&data).and_then(|()| fs::rename(&copy, &data)).unwrap()
}

/// Only n1 and n2 hear of a revocation. Then n2 dies, and the catalog is lost.
fn revoke_and_lose_a_witness(other_goes_back: bool, other_reboots: bool) -> TestCluster {
    let cluster = TestCluster::start();
    cluster.baton("cert revoke host earlier --in-advance").ok();
    kill(&cluster, &["h1", "h2", "n1", "n3"]);
    let go_back = back_up(&cluster, "n1");
    cluster.revive("n1");
    cluster.baton("cert revoke host h2").ok();

    kill(&cluster, &["n1", "n2"]);
    if other_goes_back {
        go_back();
    }
    if other_reboots {
        cluster.forget_boot("n1");
    }
    lose_catalog(&cluster);
    ["n1", "n3"].iter().for_each(|name| cluster.revive(name));
    cluster
}

fn assert_revoked(cluster: &TestCluster) {
    let revoked = cluster.baton("cert revoked").ok();
    assert!(revoked.contains("earlier"), "{revoked}");
    assert!(revoked.contains("h2"), "the revocation is undone: {revoked}");
}

#[test]
fn a_revocation_outlasts_a_rebuild_that_expels_a_node() {
    let cluster = revoke_and_lose_a_witness(false, false);
    rebuild_with(&cluster, "--expel n2").ok();
    assert_revoked(&cluster);
}

#[test]
fn a_rebuild_expels_a_node_beside_a_rebooted_one_only_once_the_operator_has_heard_the_risk() {
    let cluster = revoke_and_lose_a_witness(false, true);
    rebuild_with(&cluster, "--expel n2").failed(4, "revocation");
    let report = rebuild_with(&cluster, "--expel n2 --accept-data-loss").ok();
    assert!(report.contains("baton cert revoked"), "{report}");
    assert_revoked(&cluster);
}

/// K23.
#[test]
fn a_revocation_outlasts_an_old_disk_since_no_rebuild_expels_its_last_witness_unasked() {
    for reboots in [true, false] {
        let cluster = revoke_and_lose_a_witness(true, reboots);
        rebuild_with(&cluster, "--expel n2").failed(4, "--accept-data-loss");
        cluster.revive("n2");
        rebuild(&cluster);
        assert_revoked(&cluster);
    }
}
