//! What is said of a change that a fault has stopped half-way, and what becomes of it.

use std::thread;

use baton_api::{CatalogState, Migration, Node, Volume};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::control_edges::{comes_true, create, kill, nodes_of, revive, status, visiting, write};
use crate::failure_domains::delay_disk;
use crate::harness::{Api, GIB, MIB, TestCluster, noise, run, wait_until};
use crate::wrong_mtu::has_run_isolated;

const NODES: [&str; 3] = ["n1", "n2", "n3"];

pub fn lose_catalog(cluster: &TestCluster) {
    kill(cluster, &["c1"]);
    cluster.process("c1").empty_data().unwrap();
    cluster.revive("c1");
}

pub fn rebuild(cluster: &TestCluster) {
    rebuild_with(cluster, "").ok();
}

pub fn rebuild_with(cluster: &TestCluster, options: &str) -> crate::harness::Ran {
    wait_until("the catalog was found out", || status(&cluster.api).catalog == CatalogState::Old);
    cluster.baton(&format!("catalog rebuild {options}"))
}

fn is_up(api: &Api, node: &str) -> bool {
    api.get(&format!("nodes/{node}")).ok::<Node>().up
}

#[test]
fn a_growth_that_got_no_answer_reaches_the_exports_and_is_not_shown_before() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let uri = api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    api.wait_healthy("disk");
    let target = api.volume("disk").target.unwrap();
    let others = || NODES.into_iter().filter(|it| *it != target).map(|it| cluster.process(it));
    others().for_each(|node| node.pause().unwrap());
    let grow = json!({ "size_bytes": 2 * GIB }).to_string();
    assert_eq!(api.send("PATCH", "volumes/disk", &grow).status, 503);
    let pending = api.get("volumes/disk").body;
    others().for_each(|node| node.resume().unwrap());

    wait_until("it had grown", || api.volume("disk").size_bytes == 2 * GIB);
    let is_exported = comes_true(|| Client::connect(&uri).unwrap().size() == 2 * GIB);
    assert!(is_exported, "the export has the old size");
    Client::connect(&uri).unwrap().write(GIB, &[1; 4096]).unwrap();
    assert_eq!([&pending["size_bytes"], &pending["growing_to_bytes"]], [GIB, 2 * GIB]);
    assert_eq!(api.get("volumes/disk").body["growing_to_bytes"], Value::Null);
    let less = json!({ "size_bytes": GIB + MIB });
    api.call("PATCH", "volumes/disk", less).refused(409, "can only grow");
}

#[test]
fn a_vm_is_rescued_from_a_host_that_froze_while_it_was_given_a_disk() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["root"], GIB);
    create(api, "extra");
    cluster.process("h1").pause().unwrap();
    assert_eq!(api.send("PUT", "attachments/vm/volumes/extra", "").status, 503);

    api.begin("rescue", "vm", "h2");
    write(&api.step("rescue", "finish").ok::<Migration>().exports["root"], 1);
    assert_eq!(api.volume("extra").attachment, None);
}

#[test]
fn a_vm_is_rescued_from_a_host_that_froze_while_one_of_its_disks_was_replaced() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["root", "old"], GIB);
    create(api, "new");
    cluster.process("h1").pause().unwrap();
    assert_eq!(api.send("PUT", "attachments/vm/volumes/new", "").status, 503);
    api.send("DELETE", "attachments/vm/volumes/old", "");

    api.begin("rescue", "vm", "h2");
    write(&api.step("rescue", "finish").ok::<Migration>().exports["root"], 1);
    assert_eq!(["old", "new"].map(|name| api.volume(name).attachment), [None, None]);
}

#[test]
fn a_growth_that_is_only_recorded_outlasts_a_rebuild_that_starts_from_that_catalog() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "disk");
    api.wait_healthy("disk");
    kill(&cluster, &NODES);
    let grow = json!({ "size_bytes": 2 * GIB }).to_string();
    assert_eq!(api.send("PATCH", "volumes/disk", &grow).status, 503);
    assert_eq!(api.get("volumes/disk").body["growing_to_bytes"], 2 * GIB);
    assert_eq!(api.post("catalog/distrust", Value::Null).status, 204);
    // So that no order which is on its way does it.
    kill(&cluster, &["c1"]);
    revive(&cluster, &["c1", "n1", "n2", "n3"]);
    rebuild(&cluster);
    assert!(comes_true(|| api.volume("disk").size_bytes == 2 * GIB), "it never grew");
}

#[test]
fn a_host_that_a_rebuild_has_forgotten_is_waited_for() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "disk");
    api.snapshot("daily", &["disk"]);
    kill(&cluster, &["h1"]);
    lose_catalog(&cluster);
    rebuild(&cluster);
    let calls = [
        ("attachments", json!({ "name": "vm", "host": "h1", "volumes": ["disk"] })),
        ("snapshots/daily/exports", json!({ "host": "h1" })),
    ];
    for (path, body) in &calls {
        let answer = api.send("POST", path, &body.to_string());
        assert_eq!(answer.body["retryable"], true, "{answer:?}");
    }
    cluster.process("h1").start().unwrap();
    calls.into_iter().for_each(|(path, body)| drop(api.post(path, body).ok::<Value>()));
}

fn revoke(api: &Api, role: &str, name: &str) -> u16 {
    let mut body = json!({ "role": role, "name": name, "accept_data_loss": role == "node" });
    body["in_advance"] = (name == "n9").into();
    api.send("POST", "revocations", &body.to_string()).status
}

fn is_revoked(api: &Api, name: &str) -> bool {
    let listed = api.get("revocations").body["items"].take();
    listed.as_array().unwrap().iter().any(|it| it["name"] == name)
}

#[test]
fn a_revocation_is_not_confirmed_until_a_rebuild_would_find_it() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "disk");
    kill(&cluster, &NODES);
    assert_eq!([revoke(api, "host", "h1"), revoke(api, "node", "n9")], [503; 2]);
    cluster.revive("n1");
    assert_eq!(revoke(api, "host", "h1"), 503);
    cluster.revive("n2");
    wait_until("it was confirmed", || revoke(api, "host", "h1") == 200);
    kill(&cluster, &["n1", "n2"]);
    lose_catalog(&cluster);
    revive(&cluster, &["n2", "n3"]);
    rebuild_with(&cluster, "--expel n1").ok();
    assert!(is_revoked(api, "h1"));
}

/// Only n1 hears that n3 is revoked, and it is then away. Returns whether that was confirmed.
fn lose_catalog_and_the_node_that_knows_of_a_revocation(cluster: &TestCluster) -> bool {
    create(&cluster.api, "disk");
    kill(cluster, &["n2", "n3"]);
    let is_confirmed = comes_true(|| revoke(&cluster.api, "node", "n3") == 200);
    kill(cluster, &["n1"]);
    lose_catalog(cluster);
    revive(cluster, &["n2", "n3"]);
    is_confirmed
}

#[test]
fn a_rebuild_waits_for_the_one_node_that_knows_of_a_revocation() {
    let cluster = TestCluster::start();
    lose_catalog_and_the_node_that_knows_of_a_revocation(&cluster);
    rebuild_with(&cluster, "--retry-for 6").failed(7, "n1");
    cluster.revive("n1");
    rebuild(&cluster);
    assert!(is_revoked(&cluster.api, "n3"));
}

#[test]
fn a_nodes_revocation_that_only_an_absent_node_has_heard_of_outlasts_a_rebuild() {
    let cluster = TestCluster::start();
    let is_confirmed = lose_catalog_and_the_node_that_knows_of_a_revocation(&cluster);
    rebuild_with(&cluster, "--expel n1").ok();
    assert!(!is_confirmed || is_revoked(&cluster.api, "n3"), "it is let in again");
}

/// The revoked node would pass for a second rack, in a rebuild without the first.
#[test]
fn a_nodes_revocation_is_not_confirmed_by_two_nodes_of_one_rack() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let api = &cluster.api;
    let rack = |name| api.get(&format!("nodes/{name}")).ok::<Node>().rack;
    assert_eq!(rack("n1"), rack("n4"));
    kill(&cluster, &["n2"]);
    assert_eq!(revoke(api, "node", "n3"), 503);
    assert!(is_revoked(api, "n3"));
    cluster.revive("n2");
    wait_until("it was confirmed", || revoke(api, "node", "n3") == 200);
}

#[test]
fn a_drives_drain_does_not_succeed_because_its_node_and_the_controller_went_down() {
    let shape = Shape { drives_per_node: 2, capacity_bytes: Some(GIB), ..Shape::default() };
    let cluster = TestCluster::with(shape);
    let api = &cluster.api;
    let mut disk = Client::connect(&api.vm("vm", "h1", &["disk"], GIB).exports["disk"]).unwrap();
    (0..64).for_each(|at| disk.write(at * MIB, &noise(at, MIB as usize)).unwrap());
    delay_disk(&cluster, "n1", 300);
    let drive = cluster.process("n1").entry().drives[0].clone();
    let drain = format!("node drive drain n1 {} --retry-for 10", drive.display());
    thread::scope(|scope| {
        let drain = scope.spawn(|| cluster.baton(&drain));
        wait_until("it was draining", || {
            api.get("nodes/n1/drives").body["items"][0]["state"] == "draining"
        });
        kill(&cluster, &["n1", "c1"]);
        cluster.revive("c1");
        drain.join().unwrap().failed(7, "node n1 does not answer");
    });
}

#[test]
fn status_names_a_host_whose_requests_are_held() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let uri = api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    let is_named = || {
        let problems = status(api).problems;
        problems.iter().any(|it| it.message.contains("waited") && it.message.ends_with(": h1"))
    };
    let mut disk = Client::connect(&uri).unwrap();
    kill(&cluster, &["n2", "n3"]);
    let write = thread::spawn(move || disk.write(0, &[1; 4096]).unwrap());
    wait_until("the host was named", is_named);
    revive(&cluster, &["n2", "n3"]);
    write.join().unwrap();
    wait_until("it no longer was", || !is_named());
}

#[test]
fn a_rebuild_after_a_salvage_keeps_the_limits_and_the_deletion_that_its_copy_had_missed() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "db");
    let gone = create(api, "gone").id;
    api.snapshot("kept", &["gone"]);
    api.snapshot("deleted", &["gone"]);
    crate::salvaged_snapshots::wait_until_level(api, "gone");
    api.wait_healthy("db");
    kill(&cluster, &["n3"]);
    assert_eq!(api.delete("snapshots/deleted").status, 204);
    cluster.baton("volume limit db --iops 500").ok();
    assert_eq!(api.delete("volumes/gone").status, 204);
    kill(&cluster, &["n1", "n2"]);
    ["n1", "n2"].iter().for_each(|node| cluster.process(node).empty_data().unwrap());
    cluster.revive("n3");
    for name in ["db".into(), format!("~gone.v{gone}")] {
        cluster.baton(&format!("volume salvage {name} --accept-data-loss")).ok();
    }
    revive(&cluster, &["n1", "n2"]);
    api.wait_healthy("db");

    lose_catalog(&cluster);
    rebuild(&cluster);
    assert_eq!((api.volume("db").limits.iops, api.get("volumes/gone").status), (Some(500), 404));
    assert_eq!(
        ["kept", "deleted"].map(|it| api.get(&format!("snapshots/{it}")).status),
        [200, 404]
    );
}

#[test]
fn a_rebuild_does_not_call_a_migration_aborted_whose_only_disk_was_salvaged() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["root"], GIB);
    let destination = api.begin("m", "vm", "h2").exports;
    kill(&cluster, &["c1"]);
    write(&destination["root"], 2);
    kill(&cluster, &["n2", "n3"]);
    cluster.revive("c1");
    api.post("volumes/root/salvage", json!({ "accept_data_loss": true })).ok::<Volume>();
    ["n2", "n3"].iter().for_each(|node| cluster.process(node).empty_data().unwrap());
    revive(&cluster, &["n2", "n3"]);
    cluster.baton("catalog rebuild --force").ok();
    assert_eq!(api.get("migrations/m").body["state"], "unknown");
    api.step("m", "finish").refused(409, "can't be told");
    assert_eq!(api.delete("attachments/vm").status, 204);
    visiting(api, "root", |uri| write(uri, 3));
}

#[test]
fn deletions_wait_for_their_own_nodes_and_then_outlast_the_catalog() {
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let api = &cluster.api;
    create(api, "plain");
    let mut nodes = nodes_of(api, "plain");
    let spares =
        Vec::from_iter((1..=6).map(|it| format!("n{it}")).filter(|it| !nodes.contains(it)));
    for spare in &spares {
        api.post(&format!("nodes/{spare}/drain"), Value::Null).ok::<Node>();
    }
    create(api, "held");
    api.snapshot("kept", &["held"]);
    api.snapshot("gone", &["held"]);
    nodes.sort();
    assert!(nodes_of(api, "held").iter().all(|node| nodes.contains(node)));
    kill(&cluster, &nodes);
    let paths = ["volumes/plain", "snapshots/gone", "volumes/held"];
    assert_eq!(paths.map(|path| api.send("DELETE", path, "").status), [503; 3]);
    assert_eq!(paths.map(|path| api.get(path).status), [200; 3]);
    revive(&cluster, &nodes[..2]);
    assert_eq!(paths.map(|path| api.delete(path).status), [204; 3]);

    lose_catalog(&cluster);
    cluster.revive(&nodes[2]);
    rebuild(&cluster);
    let paths = ["volumes/plain", "snapshots/gone", "volumes/held", "snapshots/kept"];
    assert_eq!(paths.map(|path| api.get(path).status), [404, 404, 404, 200]);
}

#[test]
fn a_deletion_is_not_confirmed_while_only_the_catalog_has_it() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    ["plain", "held"].iter().for_each(|name| drop(create(api, name)));
    api.snapshot("kept", &["held"]);
    api.snapshot("gone", &["held"]);
    kill(&cluster, &NODES);
    let paths = ["volumes/plain", "snapshots/gone", "volumes/held"];
    for path in paths.iter().chain(&paths) {
        assert_eq!(api.send("DELETE", path, "").status, 503, "{path}");
    }
    for command in ["volume delete plain", "snapshot delete gone"] {
        cluster.baton(&format!("{command} --retry-for 0")).failed(7, "in touch with a majority");
    }
    cluster.revive("n1");
    wait_until("it was back", || is_up(api, "n1"));
    assert_eq!(paths.map(|path| api.send("DELETE", path, "").status), [503; 3]);
    cluster.revive("n2");
    assert_eq!(paths.map(|path| api.delete(path).status), [204; 3]);

    lose_catalog(&cluster);
    cluster.revive("n3");
    rebuild(&cluster);
    assert_eq!(paths.map(|path| api.get(path).status), [404; 3]);
}

/// For a test that has a network of its own.
pub fn cluster_that_can_be_cut() -> TestCluster {
    allow_cuts();
    TestCluster::start()
}

pub fn allow_cuts() {
    run("ip link set lo up").ok();
    run("nft add table ip cut").ok();
    run("nft add chain ip cut in { type filter hook input priority 0 ; }").ok();
}

pub fn cut(cluster: &TestCluster, a: &str, b: &str) {
    let [a, b] = [a, b].map(|name| cluster.process(name).entry().address);
    run(&format!("nft add rule ip cut in ip saddr {a} ip daddr {b} drop")).ok();
    run(&format!("nft add rule ip cut in ip saddr {b} ip daddr {a} drop")).ok();
}

#[test]
fn a_report_of_a_failed_path_is_not_answered_with_an_earlier_epoch_than_it_names() {
    let name = "a_report_of_a_failed_path_is_not_answered_with_an_earlier_epoch_than_it_names";
    if has_run_isolated(&format!("half_done::{name}")) {
        return;
    }
    let cluster = cluster_that_can_be_cut();
    let api = &cluster.api;
    let uri = api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    api.wait_healthy("disk");
    let Volume { target, epoch, .. } = api.volume("disk");
    // The controller reaches only the old target, and that reaches nobody else.
    let old = target.unwrap();
    let others = NODES.into_iter().filter(|it| *it != old);
    let cuts = others.flat_map(|node| [(node, "c1"), (node, &old)]).chain([("h1", &*old)]);
    cuts.for_each(|(a, b)| cut(&cluster, a, b));
    write(&uri, 1);
    let report = json!({ "host": "h1", "epoch": epoch + 1 });
    let answer = api.send("POST", "volumes/disk/republish", &report.to_string());
    assert!(answer.status == 503 || answer.body["epoch"].as_u64() > Some(epoch), "{answer:?}");

    // One that names an epoch that never was gets the present one.
    run("nft flush chain ip cut in").ok();
    api.wait_healthy("disk");
    let answer = api.post("volumes/disk/republish", json!({ "host": "h1", "epoch": epoch + 1000 }));
    assert!(answer.body["epoch"].as_u64() > Some(epoch), "{answer:?}");
}

/// W115.
#[test]
fn no_node_that_a_rebuild_has_just_asked_is_shown_as_down() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    lose_catalog(&cluster);
    cluster.api.post("catalog/rebuild", json!({})).ok::<serde_json::Value>();
    let status: baton_api::Status = cluster.api.get("status").ok();
    assert_eq!((status.nodes.iter().filter(|it| it.up).count(), status.volumes), (3, 1));
}

/// Makes `data` such that the nodes returned are a majority of it, and have nothing of `root`.
fn two_disks_apart(cluster: &TestCluster) -> Vec<String> {
    let nodes = |name| {
        cluster.baton(&format!("volume create {name} --size 1M")).ok();
        Vec::from_iter(cluster.api.volume(name).replicas.into_iter().map(|it| it.node))
    };
    let (root, mut data) = (nodes("root"), Vec::new());
    wait_until("two volumes were placed apart", || {
        cluster.api.delete("volumes/data").ok::<Value>();
        data = nodes("data");
        data.retain(|it| !root.contains(it));
        data.len() >= 2
    });
    data
}

/// W241.
#[test]
fn an_attach_that_had_reached_one_disk_can_be_repeated_after_a_rebuild() {
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let vm = json!({ "name": "vm", "host": "h1", "volumes": ["root", "data"] });
    let away = two_disks_apart(&cluster);
    kill(&cluster, &Vec::from_iter(away.iter().map(String::as_str)));
    assert_eq!(cluster.api.send("POST", "attachments", &vm.to_string()).status, 503);
    lose_catalog(&cluster);
    away.iter().for_each(|it| cluster.process(it).start().unwrap());
    rebuild(&cluster);
    assert_eq!(cluster.api.post("attachments", vm.clone()).ok::<Value>()["volumes"], vm["volumes"]);
}
