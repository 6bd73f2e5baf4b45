//! The counts and words of `status` and the metrics are so, and a wait ends only when its work has.

use std::thread;

use baton_api::{CatchUp, Doubts, Page, ReplicaState, Status, Volume};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::json;

use crate::harness::{GIB, MIB, TestCluster, fetch, noise, post, wait_until};

fn status(cluster: &TestCluster) -> Status {
    cluster.api.get("status").ok()
}

fn gauge(cluster: &TestCluster, name: &str) -> u64 {
    let metrics = fetch(&cluster.process("c1").url("/metrics")).unwrap();
    let prefix = format!("baton_control_{name} ");
    metrics.lines().find_map(|it| it.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

fn with_volumes(count: u64) -> TestCluster {
    let cluster = TestCluster::start();
    let create = |index| {
        let volume = json!({ "name": format!("v{index}"), "size_bytes": GIB });
        cluster.api.post("volumes", volume).ok::<Volume>();
    };
    thread::scope(|scope| {
        for first in 0..8 {
            scope.spawn(move || (first..count).step_by(8).for_each(create));
        }
    });
    wait_until("all were served", || {
        let status = status(&cluster);
        (status.volumes, status.degraded.count) == (count, 0)
    });
    cluster
}

/// W85
#[test]
fn volumes_that_wait_on_two_rebooted_nodes_are_counted_once() {
    let cluster = with_volumes(300);
    ["n1", "n2", "n3"].into_iter().for_each(|node| cluster.process(node).kill().unwrap());
    for node in ["n2", "n3"] {
        cluster.forget_boot(node);
        cluster.revive(node);
    }
    wait_until("both nodes had told of them all", || {
        let Doubts { nodes, volumes, .. } = cluster.api.get("doubts").ok();
        let unavailable = status(&cluster).unavailable.count;
        let counts = [volumes.count, unavailable, gauge(&cluster, "volumes_unavailable")];
        assert!(counts.iter().all(|it| *it <= 300), "{counts:?}");
        nodes.len() == 2 && counts == [300; 3]
    });
}

/// W85
#[test]
fn volumes_are_counted_once_while_their_targets_are_handed_over() {
    let cluster = with_volumes(100);
    thread::scope(|scope| {
        let drains = scope.spawn(|| {
            for node in ["n1", "n2", "n3"] {
                cluster.baton(&format!("node drain {node}")).ok();
                cluster.baton(&format!("node undrain {node}")).ok();
            }
        });
        wait_until("each node had been drained", || {
            let served = status(&cluster).volumes;
            assert!(served <= 100, "{served} are served");
            drains.is_finished()
        });
    });
}

/// W88, W94
#[test]
fn with_two_of_three_nodes_dead_no_volume_is_served_and_their_drives_are_not_active() {
    let cluster = with_volumes(30);
    ["n2", "n3"].into_iter().for_each(|node| cluster.process(node).kill().unwrap());
    wait_until("all were unavailable", || status(&cluster).unavailable.count == 30);
    let Status { volumes, nodes, .. } = status(&cluster);
    assert_eq!([volumes, nodes[0].targets, gauge(&cluster, "volumes_served")], [0; 3]);
    for (command, dead) in [("status", 2), ("node drive list n1", 0), ("node drive list n2", 1)] {
        assert_eq!(cluster.baton(command).ok().matches("was active").count(), dead, "{command}");
    }
}

/// W88
#[test]
fn a_target_whose_only_follower_has_rebooted_and_waits_does_not_count_as_serving() {
    let cluster = with_volumes(30);
    ["n3", "n2"].into_iter().for_each(|node| cluster.process(node).kill().unwrap());
    cluster.forget_boot("n2");
    cluster.revive("n2");
    wait_until("all waited", || cluster.api.get("doubts").ok::<Doubts>().volumes.count == 30);
    wait_until("n1 had found n2", || status(&cluster).nodes[0].targets > 0);
    let Status { volumes, degraded, unavailable, .. } = status(&cluster);
    assert_eq!([volumes, degraded.count, unavailable.count], [0, 0, 30]);
}

/// W96
#[test]
fn volumes_that_were_deleted_while_a_node_was_away_are_not_unavailable_when_it_returns() {
    let cluster = with_volumes(300);
    cluster.process("n3").kill().unwrap();
    for index in 0..300 {
        assert_eq!(cluster.api.delete(&format!("volumes/v{index}")).status, 204);
    }
    cluster.revive("n3");
    wait_until("it had erased them", || {
        let Status { unavailable, nodes, .. } = status(&cluster);
        assert_eq!(unavailable.count, 0);
        nodes[2].up && nodes[2].replicas == 0
    });
}

/// W91
#[test]
fn status_says_how_many_migrations_it_leaves_out() {
    let cluster = TestCluster::start();
    for name in (0..53).map(|index| format!("vm{index}")) {
        cluster.api.vm(&name, "h1", &[&name], GIB);
        cluster.api.begin(&name, &name, "h2");
    }
    assert_eq!(status(&cluster).migrations.len(), 50);
    assert!(cluster.baton("status").ok().contains("and 3 more"));
}

/// W92
#[test]
fn a_host_that_is_revoked_no_longer_counts_as_down() {
    let cluster = TestCluster::start();
    cluster.process("h2").kill().unwrap();
    wait_until("it was missed", || gauge(&cluster, "hosts_down") == 1);
    cluster.baton("cert revoke host h2").ok();
    wait_until("it was not missed", || gauge(&cluster, "hosts_down") == 0);
    assert!(cluster.baton("status").ok().contains("1 of 1 up"));
}

/// W171
#[test]
fn every_controller_reports_a_frozen_agent_and_no_idle_one() {
    let etcd = crate::etcd::Etcd::start();
    let (cluster, apis) = crate::etcd::cluster_on(&etcd);
    cluster.process("h1").pause().unwrap();
    for api in &apis {
        wait_until("it alone was reported", || {
            let status: Status = api.get("status").ok();
            status.hosts_up == 1 && status.problems.iter().any(|it| it.message.ends_with(": h1"))
        });
        assert!(!api.get("hosts/h1").ok::<baton_api::Host>().up);
    }
    wait_until("it was counted", || gauge(&cluster, "hosts_down") == 1);
    cluster.process("h1").resume().unwrap();
    for api in &apis {
        wait_until("it was back", || api.get("status").ok::<Status>().hosts_up == 2);
    }
}

/// W212.
#[test]
fn a_controllers_first_answers_call_no_running_host_down() {
    let cluster = TestCluster::start();
    for path in ["status", "hosts", "hosts/h2"].repeat(4) {
        cluster.process("c1").kill().unwrap();
        wait_until("it was missed", || fetch(&cluster.process("h1").url("/ready")).is_none());
        cluster.process("c1").start().unwrap();
        let mut first = None;
        wait_until("it answered", || first.insert(cluster.api.get(path)).status == 200);
        let first = first.unwrap().ok::<serde_json::Value>();
        assert_eq!(first["hosts_up"], first["hosts"]);
        assert!(path == "status" || !first.to_string().contains(r#""up":false"#), "{first}");
    }
}

/// W175
#[test]
fn a_controllers_first_status_calls_no_running_node_down() {
    let cluster = TestCluster::start();
    for _ in 0..10 {
        cluster.process("c1").kill().unwrap();
        wait_until("it was missed", || fetch(&cluster.process("h1").url("/ready")).is_none());
        cluster.process("c1").start().unwrap();
        let mut first = None;
        wait_until("it answered", || first.insert(cluster.api.get("status")).status == 200);
        let nodes = first.unwrap().ok::<Status>().nodes;
        assert_eq!(
            nodes.iter().filter(|it| it.up && it.capacity_bytes > 0).count(),
            3,
            "{nodes:?}"
        );
    }
}

/// W84
#[test]
fn an_undrain_waits_for_the_catch_up_though_another_node_is_down() {
    let cluster = TestCluster::with(Shape { nodes: 4, racks: 4, ..Shape::default() });
    let api = &cluster.api;
    cluster.process("n4").kill().unwrap();
    wait_until("n4 was missed", || api.get("nodes/n4").body["up"] == false);
    let mut disk = Client::connect(&api.vm("vm", "h1", &["disk"], GIB).exports["disk"]).unwrap();
    api.wait_healthy("disk");
    cluster.baton("node drain n1").ok();

    // It falls behind on the log, which nothing in its own report tells of.
    let delay = |ms| post(&cluster.process("n1").url(&format!("/faults/disk-delay?ms={ms}")));
    let is_current = || {
        let replicas = api.volume("disk").replicas;
        replicas.iter().any(|it| it.node == "n1" && it.state == ReplicaState::Current)
    };
    delay(8000);
    wait_until("n1 was behind", || {
        disk.write(0, &noise(1, MIB as usize / 16)).unwrap();
        !is_current()
    });
    delay(0);
    cluster.baton("node undrain n1 --timeout 60").ok();
    assert!(is_current());
}

/// W84
#[test]
fn an_undrain_asks_about_every_volume_and_does_not_succeed_for_those_that_have_no_target() {
    let cluster = with_volumes(600);
    let (api, n1) = (&cluster.api, cluster.process("n1"));
    cluster.baton("node drain n1").ok();
    n1.stop().and_then(|()| n1.empty_data()).unwrap();
    cluster.revive("n1");
    cluster.baton("node undrain n1 --timeout 60").ok();
    for Volume { replicas, .. } in api.get("volumes?limit=1000").ok::<Page<Volume>>().items {
        assert!(replicas.iter().any(|it| it.node == "n1" && it.state == ReplicaState::Current));
    }

    cluster.process("n2").kill().unwrap();
    cluster.baton("node undrain n1 --timeout 60").ok();
    cluster.process("n3").kill().unwrap();
    cluster.baton("node undrain n1 --timeout 1").failed(7, "600 volumes left");
    assert_eq!(api.get("nodes/n1/catch-up").ok::<CatchUp>().left, 600);
}
