//! The status advises only what would work, and is no calmer than the cluster.

use baton_api::{Node, Problem, Severity};
use baton_local::Shape;
use serde_json::Value;

use crate::control_edges::{create, first_byte, kill, nodes_of, status, write};
use crate::harness::{GIB, TestCluster, wait_until};
use crate::rebuilds::reboot_controller;

fn await_problem(cluster: &TestCluster, message: &str) -> Problem {
    let mut found = None;
    wait_until(&format!("a problem said {message:?}"), || {
        found = status(&cluster.api).problems.into_iter().find(|it| it.message.contains(message));
        found.is_some()
    });
    found.unwrap()
}

/// W456. The new replica's slow drive keeps the move going.
#[test]
fn a_move_that_is_still_copying_is_not_said_to_lack_blocks() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let api = &cluster.api;
    write(&api.vm("vm", "h1", &["disk"], GIB).exports["disk"], 1);
    api.wait_healthy("disk");
    let is_on = |node: &str| nodes_of(api, "disk").iter().any(|it| it == node);
    // These two share a rack.
    let [old, new] = if is_on("n1") { ["n1", "n4"] } else { ["n4", "n1"] };
    crate::harness::post(&cluster.process(new).url("/faults/disk-delay?ms=500"));
    api.post(&format!("nodes/{old}/remove"), Value::Null).ok::<Node>();
    wait_until("the move had ended", || {
        let (reason, problems) = (api.volume("disk").reason, status(api).problems);
        assert!(!problems.iter().any(|it| it.advice.contains("accept-data-loss")), "{problems:?}");
        assert!(reason.as_ref().is_none_or(|it| !it.contains("lack blocks")), "{reason:?}");
        !is_on(old)
    });
}

/// W463.
#[test]
fn a_rebuild_is_promised_only_where_another_node_could_take_the_replicas() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    create(&cluster.api, "disk");
    let with_a_spare =
        nodes_of(&cluster.api, "disk").into_iter().find(|it| it == "n1" || it == "n4");
    for (node, outlook) in
        [("n2", "No other node can take"), (&with_a_spare.unwrap(), "rebuilt elsewhere in")]
    {
        cluster.api.wait_healthy("disk");
        kill(&cluster, &[node]);
        wait_until(&format!("the advice for {node} said {outlook:?}"), || {
            let advice = await_problem(&cluster, &format!("node {node} in rack")).advice;
            assert!(node != "n2" || !advice.contains("rebuilt elsewhere"), "{advice}");
            advice.contains(outlook)
        });
        cluster.revive(node);
    }
}

/// W463.
#[test]
fn the_status_is_critical_as_soon_as_it_shows_all_of_a_volumes_nodes_as_down() {
    for nodes in [3, 6] {
        let cluster = TestCluster::with(Shape { nodes, ..Shape::default() });
        create(&cluster.api, "disk");
        let its = nodes_of(&cluster.api, "disk");
        // No replica lives to tell of the others' deaths.
        its.iter().for_each(|node| cluster.process(node).pause().unwrap());
        kill(&cluster, &its);
        wait_until("they were shown as down", || {
            let status = status(&cluster.api);
            let are_down = status.nodes.iter().all(|it| !its.contains(&it.name) || !it.up);
            assert!(!are_down || status.health == Severity::Critical, "{status:?}");
            are_down
        });
    }
}

#[test]
fn volumes_that_wait_only_for_the_catalog_are_not_advised_to_risk_their_data() {
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    write(uri, 1);
    cluster.api.wait_healthy("disk");
    let its = nodes_of(&cluster.api, "disk");
    kill(&cluster, &["c1", "n1", "n2", "n3", "n4", "n5", "n6"]);
    cluster.process(&its[0]).empty_data().unwrap();
    its.iter().for_each(|node| cluster.forget_boot(node));
    reboot_controller(&cluster);
    cluster.revive("c1");
    its.iter().for_each(|node| cluster.process(node).start().unwrap());
    let advice = await_problem(&cluster, "volumes wait").advice;
    assert!(advice.contains("catalog trust") && !advice.contains("trust-disks"), "{advice}");
    cluster.baton("catalog trust").ok();
    assert_eq!(first_byte(uri), 1);
}
