//! P1 during a move: a write is acknowledged only once it is in two nodes, and in two racks.
//!
//! A replica moves within one node or one rack, which for a while has two of the volume's replicas.
//! A second node loses its disk and then dies in mid-rebuild, and the third dies too. Whatever the
//! two that are left acknowledged would be lost with their node or rack.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use baton_api::{Replica, ReplicaState, Status, Volume, VolumeHealth};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::json;

use crate::drives::retire_shards;
use crate::harness::{GIB, Load, MIB, PATIENCE, TestCluster, fetch, noise, wait_until};

/// What a volume is filled with lies here, past the blocks that a [`Load`] writes.
const FILLED: std::ops::Range<u64> = 64 * MIB..128 * MIB;
const LAST_WRITE_AT: u64 = 32 * MIB;
/// Several times what an election and a write take.
const ACKNOWLEDGED_WITHIN: Duration = Duration::from_secs(5);

struct Story<'a> {
    cluster: &'a TestCluster,
    volume: String,
    uri: String,
    trickle: Load,
}

impl<'a> Story<'a> {
    fn begin(cluster: &'a TestCluster, volume: &str) -> Self {
        let uri = cluster.api.vm(volume, "h1", &[volume], GIB).exports[volume].clone();
        let mut disk = Client::connect(&uri).unwrap();
        for offset in FILLED.step_by(MIB as usize) {
            disk.write(offset, &noise(offset, MIB as usize)).unwrap();
        }
        cluster.api.wait_healthy(volume);
        Self { cluster, volume: volume.into(), trickle: Load::start(&uri), uri }
    }

    fn replicas(&self) -> Vec<Replica> {
        self.cluster.api.volume(&self.volume).replicas
    }

    /// Waits until this shard has fetched all of the volume, and the target has had time to act.
    fn wait_for_copy(&self, node: &str, shard: u16) {
        let read = |name: &str| {
            let metrics = fetch(&self.cluster.process(node).url("/metrics")).unwrap();
            let key = format!("baton_node_{name}{{shard=\"{shard}\"}} ");
            let value = metrics.lines().find_map(|line| line.strip_prefix(&key));
            value.unwrap().parse::<f64>().unwrap() as u64
        };
        wait_until("the move's copy had ended", || {
            read("used_bytes") >= FILLED.end - FILLED.start && read("flawed_extents") == 0
        });
        self.trickle.wait_for_writes(200);
    }

    /// Restarts a node that is down with an empty disk, and kills it once its rebuild has begun.
    fn wipe_and_kill_in_mid_rebuild(&self, node: &str) {
        let cluster = self.cluster;
        // No target may find the new disk before it is too slow to finish a rebuild.
        let others = || nodes(cluster).filter(|other| *other != node);
        cluster.process(node).empty_data().unwrap();
        others().for_each(|other| cluster.process(other).pause().unwrap());
        cluster.revive(node);
        delay_disk(cluster, node, 5000);
        others().for_each(|other| cluster.process(other).resume().unwrap());
        wait_until("its rebuild had begun", || {
            self.replicas().iter().any(|it| it.node == node && it.state == ReplicaState::CatchingUp)
        });
        cluster.process(node).kill().unwrap();
        self.trickle.wait_for_writes(200);
    }

    /// With `wiped` dead, kills `third` too, so that only one failure domain is left. `arrival` is
    /// the shard in it that the replica is moving to.
    fn end(self, wiped: &str, third: &str, arrival: (&str, u16)) {
        let Self { cluster, volume, uri, trickle } = self;
        let trickled = trickle.stop();
        let mut disk = Client::connect(&uri).unwrap();
        cluster.process(third).kill().unwrap();
        let (answer, answered) = mpsc::channel();
        thread::spawn(move || answer.send(disk.write(LAST_WRITE_AT, &[7; 4096])));
        let early = answered.recv_timeout(ACKNOWLEDGED_WITHIN);
        assert!(early.is_err(), "one failure domain answered a write alone: {early:?}");

        [wiped, third].iter().for_each(|node| cluster.revive(node));
        answered.recv_timeout(PATIENCE).unwrap().unwrap();
        wait_until("the move was complete", || {
            let Volume { replicas, health, .. } = cluster.api.volume(&volume);
            let is_moving = cluster.api.get("status").ok::<Status>().rebuilding.first;
            health == VolumeHealth::Healthy
                && !is_moving.contains(&volume)
                && replicas.len() == 3
                && replicas.iter().any(|it| (it.node.as_str(), it.shard) == arrival)
        });

        let lost = nodes(cluster).filter(|node| ![wiped, third].contains(node));
        lost.for_each(|node| cluster.process(node).kill().unwrap());
        let mut disk = Client::connect(&uri).unwrap();
        assert_eq!(disk.read(LAST_WRITE_AT, 4096).unwrap(), [7; 4096]);
        for offset in FILLED.step_by(MIB as usize) {
            assert!(disk.read(offset, MIB as u32).unwrap() == noise(offset, MIB as usize));
        }
        trickled.assert_on(&uri);
    }
}

fn nodes(cluster: &TestCluster) -> impl Iterator<Item = &str> {
    cluster.with_role(baton_local::Role::Node).map(|process| process.name())
}

pub fn delay_disk(cluster: &TestCluster, node: &str, ms: u32) {
    let url = cluster.process(node).url(&format!("/faults/disk-delay?ms={ms}"));
    crate::harness::post(&url);
}

/// Four nodes, of which n1 and n4 share a rack. Returns the one of those that has the volume, and
/// then the other.
fn in_one_rack(story: &Story) -> [&'static str; 2] {
    let is_on_n1 = story.replicas().iter().any(|replica| replica.node == "n1");
    if is_on_n1 { ["n1", "n4"] } else { ["n4", "n1"] }
}

fn begin_removal(cluster: &TestCluster, node: &str) {
    // It gives up waiting, and the removal goes on.
    cluster.baton(&format!("node remove {node} --timeout 1"));
}

#[test]
fn one_rack_acknowledges_no_write_when_a_disk_is_lost_before_a_move_within_it() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let story = Story::begin(&cluster, "v");
    let [old, new] = in_one_rack(&story);
    cluster.process("n2").kill().unwrap();
    story.wipe_and_kill_in_mid_rebuild("n2");
    begin_removal(&cluster, old);
    story.wait_for_copy(new, 0);
    story.end("n2", "n3", (new, 0));
}

#[test]
fn one_rack_acknowledges_no_write_when_a_disk_is_lost_after_a_copy_within_it() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let story = Story::begin(&cluster, "v");
    let [old, new] = in_one_rack(&story);
    cluster.process("n2").kill().unwrap();
    begin_removal(&cluster, old);
    story.wait_for_copy(new, 0);
    story.wipe_and_kill_in_mid_rebuild("n2");
    story.end("n2", "n3", (new, 0));
}

#[test]
fn one_node_acknowledges_no_write_while_a_replica_moves_between_its_shards() {
    let shape = Shape { cores_per_node: 2, capacity_bytes: Some(2 * GIB), ..Shape::default() };
    let cluster = TestCluster::with(shape);
    // Only one volume is filled, so that a shard's half of what n1 holds shows when it has two copies.
    let new = |name| json!({ "name": name, "size_bytes": GIB });
    let volumes = ["a", "b", "c"].map(|name| cluster.api.post("volumes", new(name)).ok::<Volume>());
    let shard = |volume: &Volume| volume.replicas.iter().find(|it| it.node == "n1").unwrap().shard;
    let story = Story::begin(&cluster, &volumes.iter().find(|it| shard(it) == 1).unwrap().name);

    // The move must still be under way when it is seen, however late that is.
    retire_shards(&cluster, || {
        story.trickle.wait_for_writes(200);
        nodes(&cluster).for_each(|node| delay_disk(&cluster, node, 150));
    });
    let mut arrival = None;
    wait_until("n1 had a new replica beside a current one", || {
        let replicas = story.replicas();
        let on = |shard| replicas.iter().find(|it| it.node == "n1" && it.shard == shard);
        arrival = on(1).filter(|old| old.state == ReplicaState::Current).and(on(0)).cloned();
        arrival.is_some()
    });
    let arrival = arrival.unwrap();
    let others: Vec<_> = nodes(&cluster).filter(|node| *node != arrival.node).collect();
    let [wiped, third] = others[..] else { panic!("there are three nodes") };
    cluster.process(wiped).kill().unwrap();
    [&arrival.node, third].iter().for_each(|node| delay_disk(&cluster, node, 0));

    story.wait_for_copy(&arrival.node, arrival.shard);
    story.wipe_and_kill_in_mid_rebuild(wiped);
    story.end(wiped, third, (&arrival.node, arrival.shard));
}

/// W245.
#[test]
fn status_tells_of_a_node_that_has_moved_into_the_rack_of_another() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    let rack_of = |node| cluster.api.get(&format!("nodes/{node}")).ok::<baton_api::Node>().rack;
    for (rack, is_shared) in [(rack_of("n2"), true), (rack_of("n1"), false)] {
        cluster.process("n1").kill().unwrap();
        crate::drives::configure(&cluster, "n1", |it| it.rack = rack.clone());
        cluster.revive("n1");
        wait_until("it was there", || rack_of("n1") == rack);
        wait_until("status had followed", || {
            cluster.api.get("status").body.to_string().contains("changed its rack") == is_shared
        });
    }
}
