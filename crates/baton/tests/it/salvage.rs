//! Going on from one replica, and what becomes of the others.

use std::thread;

use baton_api::{Copies, Severity, Status, Volume, VolumeHealth};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::drives::retire_shards;
use crate::failure_domains::delay_disk;
use crate::harness::{GIB, MIB, TestCluster, noise, wait_until};

const NODES: [&str; 3] = ["n1", "n2", "n3"];
const FILLED: u64 = 256 * MIB;

fn connect(cluster: &TestCluster, volume: &str) -> Client {
    Client::connect(&cluster.api.vm(volume, "h1", &[volume], GIB).exports[volume]).unwrap()
}

/// A salvaged volume has no owner.
fn reconnect(cluster: &TestCluster, volume: &str) -> Client {
    assert_eq!(cluster.api.delete(&format!("attachments/{volume}")).status, 204);
    connect(cluster, volume)
}

fn mebibytes() -> impl Iterator<Item = u64> {
    (0..FILLED).step_by(MIB as usize)
}

fn fill(cluster: &TestCluster, volume: &str) {
    let mut disk = connect(cluster, volume);
    mebibytes().for_each(|at| disk.write(at, &noise(at, MIB as usize)).unwrap());
    cluster.api.wait_healthy(volume);
}

/// How many mebibytes can't be read. None may be wrong.
fn count_unreadable(disk: &mut Client) -> usize {
    let mut read = |at| Some(disk.read(at, MIB as u32).ok()? == noise(at, MIB as usize));
    let reads: Vec<_> = mebibytes().map(&mut read).collect();
    assert!(!reads.contains(&Some(false)), "a read was wrong");
    reads.iter().filter(|read| read.is_none()).count()
}

/// Writes where `fill` has not, until `done`.
fn trickle_until(cluster: &TestCluster, volume: &str, what: &str, done: impl Fn() -> bool + Sync) {
    let mut disk = connect(cluster, volume);
    thread::scope(|scope| {
        let waiter = scope.spawn(|| wait_until(what, &done));
        while !waiter.is_finished() {
            disk.write(FILLED, &[1; 4096]).unwrap();
        }
    });
}

fn kill(cluster: &TestCluster, nodes: &[&str]) {
    nodes.iter().for_each(|node| cluster.process(node).kill().unwrap());
}

fn others(node: &str) -> Vec<&'static str> {
    NODES.into_iter().filter(|other| *other != node).collect()
}

fn status(cluster: &TestCluster) -> Value {
    cluster.api.get("status").ok()
}

fn set_aside_on(cluster: &TestCluster, volume: &str) -> Vec<String> {
    let copies: Value = cluster.api.get(&format!("volumes/{volume}/copies")).ok();
    let copies = copies["copies"].as_array().unwrap().iter().filter(|it| it["set_aside"] == true);
    copies.map(|copy| copy["node"].as_str().unwrap().to_owned()).collect()
}

fn wait_until_all_are_current(cluster: &TestCluster, volume: &str) {
    wait_until("three replicas were current", || {
        let replicas = cluster.api.volume(volume).replicas;
        replicas.iter().filter(|it| it.state.to_string() == "current").count() == 3
    });
}

fn is_rebuilding(cluster: &TestCluster, node: &str) -> bool {
    cluster.api.get(&format!("nodes/{node}")).body["rebuilding_extents"].as_u64() > Some(128)
}

#[test]
fn a_part_built_replica_needs_its_own_flag_and_the_whole_ones_that_return_are_kept() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    fill(&cluster, "disk");
    let wiped = others(&api.volume("disk").target.unwrap())[0];
    kill(&cluster, &[wiped]);
    cluster.process(wiped).empty_data().unwrap();
    // No target may find the new disk before it is slow enough to be caught in mid-rebuild.
    others(wiped).iter().for_each(|node| cluster.process(node).pause().unwrap());
    cluster.revive(wiped);
    delay_disk(&cluster, wiped, 200);
    others(wiped).iter().for_each(|node| cluster.process(node).resume().unwrap());
    trickle_until(&cluster, "disk", "the rebuild had begun", || is_rebuilding(&cluster, wiped));
    wait_until("status gave the time left", || status(&cluster)["rebuild_left_s"].is_u64());
    kill(&cluster, &others(wiped));
    delay_disk(&cluster, wiped, 0);

    let salvage = |body| api.post("volumes/disk/salvage", body);
    salvage(json!({ "node": wiped, "accept_data_loss": true })).refused(409, "part-built");
    let command = format!("volume salvage disk --node {wiped} --accept-data-loss");
    cluster.baton(&command).failed(4, "--accept-part-built");
    let said = cluster.baton(&format!("{command} --accept-part-built"));
    assert!(said.stderr.contains("can't be read"), "{said:?}");
    said.ok();

    others(wiped).iter().for_each(|node| cluster.revive(node));
    wait_until_all_are_current(&cluster, "disk");
    assert!(count_unreadable(&mut reconnect(&cluster, "disk")) > 0);
    assert_eq!(api.volume("disk").health, VolumeHealth::Degraded);
    wait_until("status listed the volume", || {
        let status = status(&cluster);
        ["unreadable", "set_aside"].iter().all(|list| status[list]["first"] == json!(["disk"]))
    });
    assert!(cluster.baton("status").ok().contains("unreadable"));

    // The whole copies outlast a restart, and one of them brings everything back.
    kill(&cluster, &NODES);
    NODES.iter().for_each(|node| cluster.revive(node));
    wait_until("both were set aside", || set_aside_on(&cluster, "disk") == others(wiped));
    for _repeat in 0..2 {
        salvage(json!({ "node": others(wiped)[0], "accept_data_loss": true })).ok::<Value>();
        api.wait_healthy("disk");
    }
    assert_eq!(count_unreadable(&mut reconnect(&cluster, "disk")), 0);
    cluster.baton("volume discard disk").ok();
    assert!(set_aside_on(&cluster, "disk").is_empty());
    wait_until("all was well", || api.get("status").ok::<Status>().health == Severity::Ok);
    assert_eq!(count_unreadable(&mut connect(&cluster, "disk")), 0);
}

#[test]
fn salvage_takes_the_whole_copy_while_a_replica_moves_within_its_node() {
    let shape = Shape { cores_per_node: 2, capacity_bytes: Some(4 * GIB), ..Shape::default() };
    let cluster = TestCluster::with(shape);
    let api = &cluster.api;
    let shard_on_n1 = |volume: &str| {
        api.volume(volume).replicas.iter().find(|replica| replica.node == "n1").unwrap().shard
    };
    let names = ["a", "b", "c"];
    names.iter().for_each(|name| drop(connect(&cluster, name)));
    let on_second: Vec<_> = names.into_iter().filter(|name| shard_on_n1(name) == 1).collect();
    on_second.iter().for_each(|name| fill(&cluster, name));
    // On slow disks the copy takes long enough to be seen, and to outlast the call.
    retire_shards(&cluster, || NODES.iter().for_each(|node| delay_disk(&cluster, node, 150)));
    let mut moving = None;
    wait_until("a node had a part-built copy beside a whole one", || {
        moving = on_second.iter().copied().find_map(|name| {
            let copies = api.get(&format!("volumes/{name}/copies")).ok::<Copies>().copies;
            let new = copies.iter().find(|it| it.unreadable_bytes > FILLED / 2)?;
            let whole = copies.iter().find(|it| it.node == new.node && !it.part_built)?;
            Some((name, whole.clone()))
        });
        moving.is_some()
    });
    let (volume, whole) = moving.unwrap();
    kill(&cluster, &others(&whole.node));

    let body = json!({ "node": whole.node, "accept_data_loss": true });
    let salvaged: Volume = api.post(&format!("volumes/{volume}/salvage"), body).ok();
    assert_eq!(salvaged.replicas[0].shard, whole.shard);
    delay_disk(&cluster, &whole.node, 0);
    let mut disk = reconnect(&cluster, volume);
    others(&whole.node).iter().for_each(|node| cluster.revive(node));
    wait_until_all_are_current(&cluster, volume);
    assert_eq!(count_unreadable(&mut disk), 0);
    api.wait_healthy(volume);
}

#[test]
fn two_that_return_with_later_writes_serve_nobody_and_are_kept_until_the_volume_is_deleted() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let mut old_owner = connect(&cluster, "disk");
    old_owner.write(0, &[1; 4096]).unwrap();
    api.wait_healthy("disk");
    kill(&cluster, &["n3"]);
    old_owner.write(0, &[2; 4096]).unwrap();
    kill(&cluster, &["n1", "n2"]);
    cluster.revive("n3");
    api.post("volumes/disk/salvage", json!({ "node": "n3" })).refused(400, "n1, n2");
    api.post("volumes/disk/salvage", json!({ "accept_data_loss": true })).ok::<Value>();

    // They are a majority of the old members, and only the controller can tell them.
    kill(&cluster, &["n3"]);
    ["n1", "n2"].iter().for_each(|node| cluster.revive(node));
    wait_until("both were set aside", || set_aside_on(&cluster, "disk") == ["n1", "n2"]);
    assert_eq!(api.volume("disk").health, VolumeHealth::Unavailable);
    cluster.revive("n3");
    assert!(old_owner.read(0, 4096).is_err());
    api.wait_healthy("disk");
    assert_eq!(reconnect(&cluster, "disk").read(0, 4096).unwrap(), [1; 4096]);

    cluster.baton("volume discard disk --node n1").ok();
    assert_eq!(set_aside_on(&cluster, "disk"), ["n2"]);
    kill(&cluster, &["n2"]);
    assert_eq!(api.delete("attachments/disk").status, 204);
    assert_eq!(api.delete("volumes/disk").status, 204);
    cluster.revive("n2");
    wait_until("n2 held nothing", || {
        let node = api.get("nodes/n2").body;
        node["up"] == true && node["used_bytes"] == 0
    });
}

#[test]
fn copies_that_have_nothing_more_than_the_salvaged_one_go_by_themselves_once_it_has_healed() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    connect(&cluster, "disk").write(0, &[1; 4096]).unwrap();
    api.wait_healthy("disk");
    let survivor = api.volume("disk").target.unwrap();
    others(&survivor).iter().for_each(|node| cluster.process(node).pause().unwrap());
    let body = json!({ "node": survivor, "accept_data_loss": true });
    api.post("volumes/disk/salvage", body).ok::<Value>();
    others(&survivor).iter().for_each(|node| cluster.process(node).resume().unwrap());

    api.wait_healthy("disk");
    wait_until("they were gone", || set_aside_on(&cluster, "disk").is_empty());
    assert_eq!(reconnect(&cluster, "disk").read(0, 4096).unwrap(), [1; 4096]);
}

/// Four nodes, of which n1 and n4 share a rack. Returns the one of those that has the volume, and
/// then the other.
fn in_one_rack(cluster: &TestCluster, volume: &str) -> [&'static str; 2] {
    let is_on_n1 = cluster.api.volume(volume).replicas.iter().any(|it| it.node == "n1");
    if is_on_n1 { ["n1", "n4"] } else { ["n4", "n1"] }
}

#[test]
fn a_node_is_not_removed_while_it_has_the_only_copy_of_a_write() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let api = &cluster.api;
    let mut disk = connect(&cluster, "disk");
    api.wait_healthy("disk");
    let [old, _] = in_one_rack(&cluster, "disk");
    kill(&cluster, &["n3"]);
    disk.write(0, &[2; 4096]).unwrap();
    kill(&cluster, &[old, "n2"]);
    cluster.process("n2").empty_data().unwrap();
    cluster.revive("n3");
    cluster.baton("volume salvage disk --accept-data-loss").ok();
    [old, "n2"].iter().for_each(|node| cluster.revive(node));
    api.wait_healthy("disk");
    assert_eq!(set_aside_on(&cluster, "disk"), [old]);

    let mode = || api.get(&format!("nodes/{old}")).body["mode"].clone();
    let is_held_up = || status(&cluster)["problems"].to_string().contains("can't be removed yet");
    api.post(&format!("nodes/{old}/remove"), Value::Null).ok::<Value>();
    wait_until("the removal had got as far as it could", || mode() == "removed" || is_held_up());
    assert_eq!(mode(), "removing");

    // Nor does it end while the node is away for a moment.
    kill(&cluster, &[old, "c1"]);
    ["c1", old].iter().for_each(|name| cluster.revive(name));
    wait_until("it was back", || api.get(&format!("nodes/{old}")).body["up"] == true);
    let said = cluster.baton(&format!("node remove {old} --timeout 1"));
    assert!(said.code != Some(0) && said.stderr.contains("baton volume discard"), "{said:?}");

    // That copy is then the volume's only replica, on a node where none is placed.
    cluster.baton(&format!("volume salvage disk --node {old} --accept-data-loss")).ok();
    cluster.baton(&format!("node remove {old} --timeout 60")).ok();
    kill(&cluster, &[old, "n2"]);
    assert_eq!(reconnect(&cluster, "disk").read(0, 4096).unwrap(), [2; 4096]);
}

#[test]
fn a_new_controller_finds_a_volume_that_was_salvaged_on_a_node_where_it_is_not_placed() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let api = &cluster.api;
    connect(&cluster, "disk").write(0, &[7; 4096]).unwrap();
    api.wait_healthy("disk");
    let [old, new] = in_one_rack(&cluster, "disk");
    // The old replica stays for as long as one of the others is away.
    kill(&cluster, &["n2"]);
    api.post(&format!("nodes/{old}/remove"), Value::Null).ok::<Value>();
    wait_until("the move had begun", || api.volume("disk").replicas.len() == 4);
    kill(&cluster, &["n3", new]);
    cluster.baton("volume salvage disk --accept-data-loss").ok();

    kill(&cluster, &["c1"]);
    cluster.revive("c1");
    wait_until("it was found", || api.volume("disk").target.as_deref() == Some(old));
    assert_eq!(reconnect(&cluster, "disk").read(0, 4096).unwrap(), [7; 4096]);
}

/// Paused processes can't be told from ones that are cut off.
#[test]
fn a_salvage_asks_for_more_if_the_old_host_and_a_majority_may_be_running_on() {
    let cluster = TestCluster::start();
    connect(&cluster, "disk").write(0, &[1; 4096]).unwrap();
    cluster.api.wait_healthy("disk");
    let command = "volume salvage disk --node n3 --accept-data-loss";
    ["n1", "n2"].into_iter().for_each(|name| cluster.process(name).pause().unwrap());
    let said = cluster.baton("volume salvage disk --node n3");
    assert!(said.stderr.contains("No answer from n1, n2"), "{said:?}");
    assert!(!said.stderr.contains("cut off"), "its host can be told: {said:?}");

    cluster.process("h1").pause().unwrap();
    let refusal = cluster.baton(command);
    assert!(refusal.stderr.contains("running: node n1, node n2, host h1."), "{refusal:?}");
    refusal.failed(2, "--others-are-stopped");
    cluster.api.post("volumes/disk/salvage", json!({ "node": "n3" })).refused(400, "host h1");

    kill(&cluster, &["n1", "n2", "h1"]);
    cluster.baton(&format!("{command} --others-are-stopped")).ok();
}

#[test]
fn a_second_salvage_asks_for_more_if_the_only_voter_may_be_running_on_with_its_host() {
    let cluster = TestCluster::start();
    connect(&cluster, "disk").write(0, &[1; 4096]).unwrap();
    cluster.api.wait_healthy("disk");
    kill(&cluster, &["n2", "n3"]);
    cluster.baton("volume salvage disk --node n1 --accept-data-loss").ok();
    reconnect(&cluster, "disk").write(0, &[2; 4096]).unwrap();
    ["n1", "h1"].into_iter().for_each(|name| cluster.process(name).pause().unwrap());
    ["n2", "n3"].into_iter().for_each(|name| cluster.revive(name));
    let refusal = cluster.baton("volume salvage disk --node n2 --accept-data-loss");
    assert!(refusal.stderr.contains("running: node n1, host h1."), "{refusal:?}");
    refusal.failed(2, "--others-are-stopped");
}
