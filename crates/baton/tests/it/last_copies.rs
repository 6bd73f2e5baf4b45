//! Whatever gives up a node says first if a last copy may go with it, and needs `accept_data_loss`.

use std::thread;

use baton_api::{Node, NodeMode};
use baton_local::Shape;
use serde_json::{Value, json};

use crate::control_edges::{first_byte, kill, write};
use crate::half_done::{lose_catalog, rebuild_with};
use crate::harness::{GIB, TestCluster, wait_until};
use crate::salvage::name_once_replaced;

const FLAG: &str = "--accept-data-loss";

/// A volume on six nodes, whose third node is down and lacks a write of 7s. Also its export and its nodes.
fn written_beside_an_absent_node() -> (TestCluster, String, [String; 3]) {
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let uri = cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"].clone();
    cluster.api.wait_healthy("db");
    let replicas = cluster.api.volume("db").replicas;
    let nodes = [0, 1, 2].map(|at| replicas[at].node.clone());
    kill(&cluster, &[&nodes[2]]);
    write(&uri, 7);
    (cluster, uri, nodes)
}

/// L82.
#[test]
fn the_second_of_a_writes_two_copies_is_not_revoked_unasked() {
    let (cluster, uri, [first, second, third]) = written_beside_an_absent_node();
    cluster.baton(&format!("cert revoke node {first}")).ok();
    let revoke = |flag| cluster.baton(&format!("cert revoke node {second} {flag}"));
    revoke("").failed(4, FLAG);
    cluster.revive(&third);
    assert_eq!(first_byte(&uri), 7);
    // The third has the write now, but could not go on alone.
    revoke("").failed(4, "data in db");
    revoke(FLAG).ok();
    revoke("").ok();
}

#[test]
fn of_two_revocations_at_once_only_one_is_carried_out_if_a_volume_needs_either() {
    let (cluster, _, [first, second, _]) = written_beside_an_absent_node();
    let mut answers = thread::scope(|scope| {
        let calls = [first, second].map(|name| {
            let (api, body) = (&cluster.api, json!({ "role": "node", "name": name }));
            scope.spawn(move || api.post("revocations", body).status)
        });
        calls.map(|call| call.join().unwrap())
    });
    answers.sort_unstable();
    assert_eq!(answers, [200, 409]);
}

#[test]
fn a_rebuild_expels_no_two_nodes_unasked() {
    let (cluster, _, [first, second, third]) = written_beside_an_absent_node();
    kill(&cluster, &[&first, &second]);
    cluster.revive(&third);
    lose_catalog(&cluster);
    let expel = |flag| rebuild_with(&cluster, &format!("--expel {first},{second} {flag}"));
    assert!(expel("--dry-run").ok().contains(FLAG));
    expel("").failed(4, FLAG);
    expel(FLAG).ok();
}

/// L110. No report tells of a volume of which no replica runs.
#[test]
fn an_expulsion_names_a_volume_whose_nodes_are_all_down() {
    let (cluster, _, [first, second, _]) = written_beside_an_absent_node();
    kill(&cluster, &[&first, &second, "c1"]);
    cluster.revive("c1");
    cluster.baton(&format!("node expel {first} --revoke")).failed(4, "1 volumes: db");
}

/// L83, L145.
#[test]
fn a_node_that_is_down_is_not_removed_expelled_or_revoked_with_what_a_salvage_lacks() {
    let (cluster, _, [first, second, third]) = written_beside_an_absent_node();
    let (api, old) = (&cluster.api, name_once_replaced(&cluster, "db"));
    kill(&cluster, &[&first, &second]);
    cluster.process(&second).empty_data().unwrap();
    cluster.revive(&third);
    cluster.baton("volume salvage db --accept-data-loss").ok();
    [&first, &second].iter().for_each(|node| cluster.revive(node));
    api.wait_healthy("db");
    wait_until("the only copy of the write was back", || {
        let copies = api.get(&format!("volumes/{old}/copies")).ok::<baton_api::Copies>().copies;
        copies.iter().any(|it| it.node == first)
    });
    kill(&cluster, &[&first, "c1"]);
    cluster.revive("c1");

    let node = || api.get(&format!("nodes/{first}")).ok::<Node>();
    api.post(&format!("nodes/{first}/remove"), Value::Null).ok::<Node>();
    wait_until("the removal had got as far as it could", || {
        let Node { mode, problems, .. } = node();
        mode == NodeMode::Removed || problems.iter().any(|it| it.message.contains("the last copy"))
    });
    assert_eq!(node().mode, NodeMode::Removing);
    cluster.baton(&format!("node expel {first} --revoke")).failed(4, FLAG);
    cluster.baton(&format!("cert revoke node {first}")).failed(4, FLAG);
    let rebuilt = cluster.baton(&format!("catalog rebuild --force --expel {first}"));
    assert!(rebuilt.code != Some(0) && rebuilt.stderr.contains(FLAG), "{rebuilt:?}");
    cluster.baton(&format!("cert revoke node {first} {FLAG}")).ok();
    cluster.baton(&format!("node remove {first} --timeout 60")).ok();
}
