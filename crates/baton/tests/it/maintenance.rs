//! A maintenance day, under load.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use baton_api::{Attachment, Change, History, Node, NodeMode, Volume};
use baton_local::{Process, Role, Shape};
use serde_json::json;

use crate::harness::{GIB, Load, PATIENCE, TestCluster, fetch, outrank_other_work, wait_until};

/// VMs that write without pause, with enough disks that every node serves some.
struct Fleet {
    attachments: Vec<Attachment>,
    loads: Vec<Load>,
}

impl Fleet {
    fn on(cluster: &TestCluster) -> Self {
        let vm = |index: usize| {
            let (name, host) = (format!("vm{index}"), format!("h{}", index % 2 + 1));
            cluster.api.vm(&name, &host, &[&name], GIB)
        };
        let attachments: Vec<_> = (0..8).map(vm).collect();
        let loads = attachments.iter().map(|vm| Load::start(&vm.exports[&vm.name])).collect();
        let fleet = Self { attachments, loads };
        fleet.wait_healthy(cluster);
        fleet
    }

    fn volumes(&self, cluster: &TestCluster) -> Vec<Volume> {
        self.attachments.iter().map(|vm| cluster.api.volume(&vm.name)).collect()
    }

    fn wait_healthy(&self, cluster: &TestCluster) {
        self.loads.iter().for_each(|load| load.wait_for_writes(20));
        self.attachments.iter().for_each(|vm| cluster.api.wait_healthy(&vm.name));
    }

    /// Checks every disk, and tells the longest stall.
    fn stop(self) -> Duration {
        let written: Vec<_> = self.loads.into_iter().map(Load::stop).collect();
        for (vm, written) in self.attachments.iter().zip(&written) {
            written.assert_on(&vm.exports[&vm.name]);
        }
        written.iter().map(|written| written.longest_stall).max().unwrap()
    }
}

/// How often the node's first shard has run out of work.
fn sleeps_of_shard(node: &Process) -> String {
    let threads = fs::read_dir(format!("/proc/{}/task", node.entry().pid)).unwrap().flatten();
    let mut statuses = threads.flat_map(|it| fs::read_to_string(it.path().join("status")));
    let status = statuses.find(|it| it.starts_with("Name:\tshard-0\n")).unwrap();
    status.lines().find(|it| it.starts_with("voluntary_ctxt_switches")).unwrap().into()
}

#[test]
fn a_starved_node_loses_its_targets_and_the_status_metrics_and_history_say_why() {
    outrank_other_work();
    let cluster = TestCluster::start();
    let fleet = Fleet::on(&cluster);
    let node = cluster.api.volume("vm0").target.unwrap();
    let (process, is_done) = (cluster.process(&node), AtomicBool::new(false));
    let is_reported = || {
        let history: History = cluster.api.get("volumes/vm0/history").ok();
        let metrics = fetch(&process.url("/metrics")).unwrap_or_default();
        history.events.iter().any(|it| it.reason.starts_with(&format!("{node} was sick, with ")))
            && cluster.baton("status").stdout.contains(&format!("node {node} is sick, with "))
            && metrics.contains("baton_node_sick{shard=\"0\"} 1")
    };
    thread::scope(|scope| {
        let deadline = Instant::now() + PATIENCE;
        let (process, is_done) = (&process, &is_done);
        scope.spawn(move || {
            while !is_done.load(Relaxed) && Instant::now() < deadline {
                let until = Instant::now() + Duration::from_millis(150);
                process.pause().unwrap();
                let before = sleeps_of_shard(process);
                thread::sleep(until.saturating_duration_since(Instant::now()));
                process.resume().unwrap();
                thread::sleep(Duration::from_millis(5));
                // A node that had no turn between two pauses would be silent, and not starved.
                while sleeps_of_shard(process) == before && Instant::now() < deadline {
                    thread::sleep(Duration::from_millis(1));
                }
            }
        });
        wait_until("it is reported", is_reported);
        is_done.store(true, Relaxed);
    });
    assert!(fleet.volumes(&cluster).iter().all(|volume| volume.target.as_ref() != Some(&node)));
    fleet.stop();
}

#[test]
fn a_drained_node_serves_nothing_and_the_history_says_why() {
    outrank_other_work();
    let cluster = TestCluster::start();
    let fleet = Fleet::on(&cluster);
    let node = cluster.api.volume("vm0").target.unwrap();
    cluster.baton(&format!("node drain {node}")).ok();
    let drained = fleet.volumes(&cluster);
    assert!(drained.iter().all(|volume| volume.target.as_ref().is_some_and(|it| *it != node)));

    cluster.process(&node).kill().unwrap();
    cluster.revive(&node);
    fleet.wait_healthy(&cluster);
    let epochs = |volumes: Vec<Volume>| volumes.into_iter().map(|it| it.epoch).collect::<Vec<_>>();
    assert_eq!(epochs(fleet.volumes(&cluster)), epochs(drained), "the restart moved a target");
    wait_until("the history named the drain", || {
        let history: History = cluster.api.get("volumes/vm0/history").ok();
        history.events.iter().any(|event| event.reason.contains("drain"))
    });
    println!("the longest stall was {:?}", fleet.stop());
}

#[test]
fn a_node_that_is_stopped_without_a_drain_transfers_its_targets_first() {
    let cluster = TestCluster::start();
    let fleet = Fleet::on(&cluster);
    let node = cluster.api.volume("vm0").target.unwrap();
    let mut served = fleet.volumes(&cluster);
    served.retain(|volume| volume.target.as_ref() == Some(&node));
    cluster.process(&node).stop().unwrap();
    for Volume { name, epoch, .. } in served {
        let mut takeover = None;
        wait_until("the history had the new target", || {
            let History { events, .. } = cluster.api.get(&format!("volumes/{name}/history")).ok();
            takeover =
                events.into_iter().find(|it| it.change == Change::Target && it.number > epoch);
            takeover.is_some()
        });
        assert!(takeover.as_ref().unwrap().reason.contains("handed over"), "{takeover:?}");
    }
    fleet.stop();
}

#[test]
fn a_drain_that_would_cost_a_volume_its_majority_is_refused() {
    let cluster = TestCluster::start();
    let fleet = Fleet::on(&cluster);
    cluster.baton("node drain n1").ok();
    cluster.baton("node drain n2").failed(4, "majority");
    cluster.baton("node undrain n1").ok();

    cluster.process("n3").kill().unwrap();
    cluster.baton("node drain n2").failed(4, "majority");
    assert_eq!(cluster.api.get("nodes/n2").ok::<Node>().mode, NodeMode::Active);
    fleet.stop();
}

#[test]
fn a_drain_is_not_refused_for_a_volume_that_is_just_being_created_or_deleted() {
    let cluster = TestCluster::start();
    let drains = || (0..6).for_each(|_| _ = cluster.baton("node drain n1").ok());
    std::thread::scope(|scope| {
        let drains = Arc::new(scope.spawn(drains));
        for name in ["a", "b", "c", "d"] {
            let (api, drains) = (&cluster.api, drains.clone());
            scope.spawn(move || {
                while !drains.is_finished() {
                    api.post("volumes", json!({ "name": name, "size_bytes": GIB })).ok::<Volume>();
                    api.delete(&format!("volumes/{name}"));
                }
            });
        }
    });
}

#[test]
fn a_removed_node_is_needed_no_more() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let fleet = Fleet::on(&cluster);
    // Only rack r1 has a second node.
    cluster.baton("node remove n2").failed(4, "rack");
    let holds = |node: &str| {
        fleet.volumes(&cluster).iter().flat_map(|it| &it.replicas).any(|it| it.node == node)
    };
    let node = if holds("n1") { "n1" } else { "n4" };
    assert!(cluster.baton(&format!("node remove {node} --timeout 120")).ok().contains("removed"));
    assert!(!holds(node));

    // With one more node gone, every volume depends on the replica that was moved.
    cluster.process(node).kill().unwrap();
    cluster.process("n2").kill().unwrap();
    fleet.stop();
}

#[test]
fn the_removal_of_a_third_racks_last_node_says_that_two_racks_are_left() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let api = &cluster.api;
    api.post("volumes", json!({ "name": "v", "size_bytes": GIB })).ok::<Volume>();
    cluster.process("n3").kill().unwrap();
    wait_until("n3 was down", || api.get("nodes/n3").body["up"] == false);

    let said = cluster.baton("node remove n3 --timeout 60");
    assert!(said.code == Some(0) && said.stderr.contains("only 2 racks"), "{said:?}");
    assert!(cluster.baton("status").stdout.contains("only 2 racks"));
    crate::roster::join_anew(&cluster, "n3");
    assert!(!cluster.baton("status").stdout.contains("only 2 racks"));
}

#[test]
fn a_rolling_restart_of_every_process_loses_nothing() {
    let cluster = TestCluster::with(Shape { cores_per_node: 2, ..Shape::default() });
    let fleet = Fleet::on(&cluster);
    for process in cluster.processes() {
        let (name, is_node) = (process.name(), process.role() == Role::Node);
        if is_node {
            cluster.baton(&format!("node drain {name}")).ok();
        }
        process.stop().unwrap();
        cluster.revive(name);
        // As in the operator's guide, this is all the waiting there is before the next drain.
        if is_node {
            cluster.baton(&format!("node undrain {name}")).ok();
        }
        fleet.loads.iter().for_each(|load| load.wait_for_writes(20));
    }
    fleet.wait_healthy(&cluster);
    fleet.stop();
}

#[test]
fn every_disk_is_replaced_in_turn_and_nothing_is_lost() {
    let cluster = TestCluster::start();
    let fleet = Fleet::on(&cluster);
    for node in cluster.with_role(Role::Node) {
        let name = node.name();
        cluster.baton(&format!("node drain {name}")).ok();
        node.stop().and_then(|()| node.empty_data()).unwrap();
        cluster.revive(name);
        cluster.baton(&format!("node undrain {name} --timeout 60")).ok();
    }
    fleet.wait_healthy(&cluster);
    fleet.stop();
}
