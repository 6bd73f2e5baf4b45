//! Making a new volume from one copy, and what becomes of the old one.

use std::thread;

use baton_api::{Copies, Node, Severity, Status, Volume, VolumeHealth};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::control_edges::{create, first_byte, visiting, write};
use crate::drives::retire_shards;
use crate::failure_domains::delay_disk;
use crate::half_done::{cluster_that_can_be_cut, cut, lose_catalog, rebuild};
use crate::harness::{GIB, MIB, TestCluster, noise, run, temporary_folder, wait_until};
use crate::salvaged_snapshots::wait_until_level;
use crate::tight_pools::{configure, repeat};
use crate::wrong_mtu::has_run_isolated;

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

/// What the volume will be called once it has been salvaged.
pub fn name_once_replaced(cluster: &TestCluster, volume: &str) -> String {
    format!("{volume}.v{}", cluster.api.volume(volume).id)
}

/// The first bytes of what `volume export` writes.
fn exported(cluster: &TestCluster, volume: &str, bytes: usize) -> Vec<u8> {
    let folder = temporary_folder();
    let (image, mut head) = (folder.path().join("image"), vec![0; bytes]);
    cluster.baton(&format!("volume export {volume} {} --host h2", image.display())).ok();
    std::io::Read::read_exact(&mut std::fs::File::open(image).unwrap(), &mut head).unwrap();
    head
}

#[track_caller]
fn assert_waits(answer: crate::harness::Answer, mentions: &str) {
    assert!(answer.status == 503 && answer.body.to_string().contains(mentions), "{answer:?}");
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

fn remnants_on(cluster: &TestCluster, volume: &str) -> Vec<String> {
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
    let old = name_once_replaced(&cluster, "disk");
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
    let damaged = name_once_replaced(&cluster, "disk");
    wait_until("status listed both volumes", || {
        let status = status(&cluster);
        (&status["unreadable"]["first"], &status["set_aside"]["first"])
            == (&json!(["disk"]), &json!([old]))
    });
    assert!(cluster.baton("status").ok().contains("unreadable"));

    // The whole copies outlast a restart, and one of them brings everything back.
    kill(&cluster, &NODES);
    NODES.iter().for_each(|node| cluster.revive(node));
    let ids = [(); 2].map(|()| {
        salvage(json!({ "node": others(wiped)[0], "accept_data_loss": true })).ok::<Value>();
        api.wait_healthy("disk");
        api.volume("disk").id
    });
    assert_eq!(ids[0], ids[1], "a repeat has made another volume");
    assert_eq!(count_unreadable(&mut reconnect(&cluster, "disk")), 0);
    api.delete(&format!("volumes/{damaged}")).ok::<Value>();
    cluster.baton("volume discard disk").ok();
    assert!(remnants_on(&cluster, "disk").is_empty());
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
    api.post(&format!("volumes/{volume}/salvage"), body).ok::<Volume>();
    let copies = api.get(&format!("volumes/{volume}/copies")).ok::<Copies>().copies;
    assert_eq!(copies[0].shard, whole.shard);
    delay_disk(&cluster, &whole.node, 0);
    others(&whole.node).iter().for_each(|node| cluster.revive(node));
    wait_until_all_are_current(&cluster, volume);
    assert_eq!(count_unreadable(&mut reconnect(&cluster, volume)), 0);
    api.wait_healthy(volume);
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

    cluster.baton(&format!("volume salvage disk --node {old} --accept-data-loss")).ok();
    api.wait_healthy("disk");
    assert_eq!(mode(), "removing");
    cluster.baton("volume discard disk").ok();
    cluster.baton(&format!("node remove {old} --timeout 60")).ok();
    kill(&cluster, &[old, "n2"]);
    assert_eq!(reconnect(&cluster, "disk").read(0, 4096).unwrap(), [2; 4096]);
}

#[test]
fn a_new_controller_founds_a_volume_that_was_salvaged_from_a_node_where_none_is_placed() {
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
    for node in ["n3", new] {
        cluster.process(node).empty_data().unwrap();
        cluster.revive(node);
    }
    wait_until("it was founded", || api.volume("disk").target.is_some());
    assert_eq!(reconnect(&cluster, "disk").read(0, 4096).unwrap(), [7; 4096]);
}

/// W13.
#[test]
fn a_majority_that_is_cut_off_with_its_vm_goes_on_under_another_name_and_keeps_its_writes() {
    let name =
        "a_majority_that_is_cut_off_with_its_vm_goes_on_under_another_name_and_keeps_its_writes";
    if has_run_isolated(&format!("salvage::{name}")) {
        return;
    }
    let cluster = cluster_that_can_be_cut();
    let api = &cluster.api;
    let uri = &api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    write(uri, 1);
    wait_until_level(api, "disk");
    let old = name_once_replaced(&cluster, "disk");
    for theirs in ["n1", "n2", "h1"] {
        ["n3", "c1", "h2"].into_iter().for_each(|ours| cut(&cluster, theirs, ours));
    }
    api.post("volumes/disk/salvage", json!({ "node": "n3", "accept_data_loss": true }))
        .ok::<Volume>();
    write(uri, 2);

    run("nft flush chain ip cut in").ok();
    ["disk", &old].into_iter().for_each(|volume| api.wait_healthy(volume));
    let new = &api.vm("other", "h2", &["disk"], GIB).exports["disk"];
    assert_eq!([uri, new].map(|it| first_byte(it)), [2, 1]);
    write(new, 3);
    // The VM's URI outlasts an export under the new name, and its agent's restart.
    cluster.baton(&format!("volume limit {old} --iops 5000")).ok();
    write(uri, 4);
    kill(&cluster, &["h1"]);
    cluster.revive("h1");
    assert_eq!([uri, new].map(|it| first_byte(it)), [4, 3]);
    assert_eq!([&old, "disk"].map(|it| api.volume(it).owner.unwrap()), ["h1", "h2"]);
}

#[test]
fn a_vm_that_was_detached_while_the_old_volume_was_away_is_fenced_when_that_returns() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let mut old_owner = connect(&cluster, "disk");
    old_owner.write(0, &[1; 4096]).unwrap();
    wait_until_level(api, "disk");
    let old = name_once_replaced(&cluster, "disk");
    kill(&cluster, &["n3"]);
    old_owner.write(0, &[2; 4096]).unwrap();
    cluster.baton("volume grow disk --size 2G").ok();
    kill(&cluster, &["n1", "n2"]);
    cluster.revive("n3");
    api.post("volumes/disk/salvage", json!({ "node": "n3" })).refused(400, "n1, n2");
    api.post("volumes/disk/salvage", json!({ "accept_data_loss": true })).ok::<Value>();
    assert_eq!(api.delete("attachments/disk").status, 204);

    ["n1", "n2"].iter().for_each(|node| cluster.revive(node));
    ["disk", &old].into_iter().for_each(|volume| api.wait_healthy(volume));
    wait_until("it had no owner", || api.volume(&old).owner.is_none());
    assert!(old_owner.read(0, 4096).is_err());
    assert_eq!(["disk", &old].map(|volume| visiting(api, volume, first_byte)), [1, 2]);
    assert_eq!(api.volume("disk").size_bytes, 2 * GIB);

    assert_eq!(remnants_on(&cluster, "disk"), ["n3"]);
    kill(&cluster, &["n3"]);
    ["disk", &old]
        .iter()
        .for_each(|it| assert_eq!(api.delete(&format!("volumes/{it}")).status, 204));
    cluster.revive("n3");
    wait_until("n3 held nothing", || {
        let node = api.get("nodes/n3").body;
        node["up"] == true && node["used_bytes"] == 0
    });
}

#[test]
fn a_remnant_that_is_read_holds_up_a_drain_though_the_old_volume_has_a_majority_again() {
    let cluster = TestCluster::with(Shape { nodes: 5, racks: 5, ..Shape::default() });
    fill(&cluster, "disk");
    wait_until_level(&cluster.api, "disk");
    let (old, replicas) =
        (name_once_replaced(&cluster, "disk"), cluster.api.volume("disk").replicas);
    let nodes = Vec::from_iter(replicas.iter().map(|it| it.node.as_str()));
    let (kept, away) = nodes.split_first().unwrap();
    // The new volume takes minutes to fill on these.
    for node in ["n1", "n2", "n3", "n4", "n5"].into_iter().filter(|it| !nodes.contains(it)) {
        kill(&cluster, &[node]);
        let limit = toml::from_str("mib_s = 1").unwrap();
        crate::drives::configure(&cluster, node, |it| it.emulate = Some(limit));
        cluster.revive(node);
    }
    kill(&cluster, away);
    wait_until("they were down", || {
        away.iter().all(|node| cluster.api.get(&format!("nodes/{node}")).body["up"] == false)
    });
    cluster.baton("volume salvage disk --accept-data-loss").ok();
    let can_stop = || cluster.api.get(&format!("nodes/{kept}/can-stop")).body;
    wait_until("the remnant was needed", || can_stop().to_string().contains("has a remnant"));

    away.iter().for_each(|node| cluster.revive(node));
    wait_until("the old volume had a target", || cluster.api.volume(&old).target.is_some());
    // Its replicas may need a while to be current, which is another reason to refuse.
    for _ in 0..20 {
        let answer = can_stop();
        assert!(cluster.api.volume("disk").filling, "it was filled too soon");
        assert_ne!(answer["can_stop"], true, "the remnant's node was allowed to stop");
        thread::sleep(std::time::Duration::from_millis(500));
    }
}

/// H102.
#[test]
fn the_old_volume_holds_up_a_drain_only_while_its_remnant_is_read() {
    let cluster = TestCluster::start();
    fill(&cluster, "disk");
    wait_until_level(&cluster.api, "disk");
    kill(&cluster, &["n2", "n3"]);
    let start = |node, limit| {
        crate::drives::configure(&cluster, node, |it| it.emulate = limit);
        cluster.revive(node);
    };
    for node in ["n2", "n3"] {
        cluster.process(node).empty_data().unwrap();
        start(node, Some(toml::from_str("mib_s = 2").unwrap()));
    }
    cluster.baton("volume salvage disk --accept-data-loss").ok();
    cluster.baton("node can-stop n1").failed(4, "has a remnant");

    kill(&cluster, &["n2", "n3"]);
    ["n2", "n3"].into_iter().for_each(|node| start(node, None));
    wait_until("the remnant was no longer needed", || {
        cluster.api.get("nodes/n1/can-stop").body["can_stop"] == true
    });
    cluster.api.wait_healthy("disk");
    for node in NODES {
        cluster.baton(&format!("node drain {node}")).ok();
        cluster.baton(&format!("node undrain {node}")).ok();
    }
}

#[test]
fn the_last_node_exports_a_salvaged_volume_which_takes_writes_once_there_is_a_second() {
    let cluster = TestCluster::start();
    let (api, data) = (&cluster.api, noise(1, 3 * MIB as usize));
    connect(&cluster, "disk").write(0, &data).unwrap();
    wait_until_level(api, "disk");
    let old = name_once_replaced(&cluster, "disk");
    kill(&cluster, &["n1", "n2"]);
    assert!(cluster.baton("volume salvage disk --accept-data-loss").ok().contains("second node"));
    let vm = json!({ "name": "new", "host": "h2", "volumes": ["disk"] }).to_string();
    assert_waits(api.send("POST", "attachments", &vm), "needs a second node");
    wait_until("the status named it", || {
        api.get("status").ok::<Status>().unavailable.first == ["disk"]
    });
    assert!(["disk", &old].iter().all(|volume| exported(&cluster, volume, data.len()) == data));
    let copy = api.get("volumes/disk/copies").ok::<Copies>().copies[0].id;
    cluster.baton(&format!("volume discard disk --copy {copy}")).failed(4, "still copying");

    api.delete("attachments/disk").ok::<Value>();
    assert_waits(api.send("DELETE", &format!("volumes/{old}"), ""), "revoke those that are lost");
    cluster.process("n1").empty_data().unwrap();
    cluster.revive("n1");
    let mut disk = connect(&cluster, "disk");
    disk.write(FILLED, &[1; 4096]).unwrap();
    assert!(disk.read(0, data.len() as u32).unwrap() == data);
    api.delete(&format!("volumes/{old}")).ok::<Value>();
    cluster.revive("n2");
    wait_until("all was well", || api.get("status").ok::<Status>().health == Severity::Ok);
    assert!(remnants_on(&cluster, "disk").is_empty());
}

#[test]
fn an_orchestrator_that_knows_only_the_name_disconnects_the_old_volume_and_connects_the_new() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let connect = |name: &str| {
        let body = json!({ "name": name, "attachment": "vm", "host": "h1" });
        api.post("volumes/disk/connections", body).ok::<baton_api::Connected>().export
    };
    crate::control_edges::create(api, "disk");
    write(&connect("first"), 1);
    wait_until_level(api, "disk");
    kill(&cluster, &["n1", "n2"]);
    cluster.baton("volume salvage disk --accept-data-loss").ok();
    assert_eq!(api.delete("volumes/disk/connections/first").status, 204);
    assert_eq!(api.get("attachments/vm").status, 404);
    cluster.revive("n1");
    assert_eq!(first_byte(&connect("second")), 1);
}

/// L37. The old volume's log still has the name, and its replicas are a majority again.
#[test]
fn a_rebuilt_catalog_gives_the_name_to_the_salvaged_volume() {
    let cluster = TestCluster::with(Shape { nodes: 4, racks: 4, ..Shape::default() });
    let api = &cluster.api;
    connect(&cluster, "disk").write(0, &[1; 4096]).unwrap();
    wait_until_level(api, "disk");
    let (old, nodes) =
        (name_once_replaced(&cluster, "disk"), crate::control_edges::nodes_of(api, "disk"));
    kill(&cluster, &[&nodes[0], &nodes[1]]);
    cluster.baton("volume salvage disk --accept-data-loss").ok();
    let mut disk = reconnect(&cluster, "disk");
    disk.write(0, &[2; 4096]).unwrap();

    lose_catalog(&cluster);
    nodes[..2].iter().for_each(|node| cluster.process(node).start().unwrap());
    rebuild(&cluster);
    assert_eq!(api.get("attachments/disk").body["volumes"], json!(["disk"]));
    assert_eq!(disk.read(0, 4096).unwrap(), [2; 4096]);
    assert_eq!(reconnect(&cluster, "disk").read(0, 4096).unwrap(), [2; 4096]);
    api.wait_healthy(&old);
    assert_eq!(visiting(api, &old, first_byte), 1);
}

/// L37. Only the remnant knows of the salvage.
#[test]
fn a_rebuilt_catalog_has_a_salvaged_volume_that_was_still_waiting_for_its_second_node() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    connect(&cluster, "disk").write(0, &[1; 4096]).unwrap();
    wait_until_level(api, "disk");
    let old = name_once_replaced(&cluster, "disk");
    kill(&cluster, &["n1", "n2"]);
    let new: Volume = api.post("volumes/disk/salvage", json!({ "accept_data_loss": true })).ok();

    lose_catalog(&cluster);
    ["n1", "n2"].iter().for_each(|node| cluster.process(node).start().unwrap());
    rebuild(&cluster);
    assert_eq!(api.volume("disk").id, new.id);
    assert_eq!(api.volume(&old).attachment.as_deref(), Some("disk"));
    assert_eq!(visiting(api, "disk", first_byte), 1);
}

/// H71. n1 is full, so it has neither filled from the snapshot nor stored a write after the revert.
#[test]
fn what_a_full_nodes_copy_of_a_reverted_volume_lacks_gets_eio_after_a_salvage() {
    let cluster = TestCluster::adjusted(&Shape::default(), |cluster| {
        configure(cluster.process("n1"), |config| config.capacity = Some(256 * MIB));
    });
    let api = &cluster.api;
    connect(&cluster, "disk").write(0, &vec![1; 2 * MIB as usize]).unwrap();
    api.snapshot("first", &["disk"]);
    connect(&cluster, "disk").write(0, &vec![2; 2 * MIB as usize]).unwrap();
    // Otherwise n1 could repair these blocks in place, which needs no room.
    api.snapshot("between", &["disk"]);
    wait_until_level(api, "disk");
    // Writes alone may not fill it: if it falls behind, it catches up only while it has ample room.
    crate::room::fill(&mut connect(&cluster, "ballast"), 0, 200 * MIB);
    wait_until_level(api, "ballast");
    api.wait_healthy("ballast");
    kill(&cluster, &["n1"]);
    configure(cluster.process("n1"), |config| config.capacity = Some(214 * MIB));
    cluster.revive("n1");
    wait_until("n1 was 95% full", || {
        let n1: Node = api.get("nodes/n1").ok();
        n1.up && n1.used_bytes * 100 >= n1.capacity_bytes * 95
    });
    api.delete("attachments/disk").ok::<Value>();
    cluster.baton("volume revert disk --to first").ok();
    visiting(api, "disk", |uri| write(uri, 3));
    let copies = || api.get("volumes/disk/copies").ok::<Copies>().copies;
    let written = copies().iter().map(|it| it.last_entry).max().unwrap();
    // A full replica is told of a snapshot, and need not be of the entries after that.
    api.snapshot("second", &["disk"]);
    wait_until("n1 lacked that write", || {
        let n1 = &copies()[0];
        n1.unreadable_bytes > 0 && n1.last_entry > written
    });

    kill(&cluster, &["n2", "n3"]);
    cluster.baton("volume salvage disk --accept-data-loss --accept-part-built").ok();
    for node in ["n2", "n3"] {
        cluster.process(node).empty_data().unwrap();
        cluster.revive(node);
    }
    let mut disk = connect(&cluster, "disk");
    repeat(1, move || disk.read(0, 4096).is_err() && disk.read(FILLED, 4096).is_ok());
}

/// It then restarts, and so forgets that it never acknowledged that. The other two are left paused.
fn log_a_write_on_n3_alone(cluster: &TestCluster, uri: &str) {
    wait_until("n3 was the target", || match cluster.api.volume("disk").target {
        Some(target) if target != "n3" => {
            // The third has missed a write by then, and so can't win.
            let third = if target == "n1" { "n2" } else { "n1" };
            kill(cluster, &[third]);
            write(uri, 1);
            kill(cluster, &[&target]);
            cluster.revive(third);
            write(uri, 1);
            cluster.revive(&target);
            false
        }
        target => target.is_some(),
    });
    wait_until_level(&cluster.api, "disk");
    let mut disk = Client::connect(uri).unwrap();
    disk.write(4096, &[1; 4096]).unwrap();
    ["n1", "n2"].iter().for_each(|it| cluster.process(it).pause().unwrap());
    std::thread::spawn(move || disk.write(4096, &[2; 4096]));
    std::thread::sleep(std::time::Duration::from_millis(500));
    kill(cluster, &["n3"]);
    cluster.revive("n3");
}

/// Two nodes die, `disk` is salvaged from n3, and they return rebooted. Returns the old export.
fn salvage_before_two_reboots(cluster: &TestCluster, is_n3_ahead: bool) -> String {
    let uri = cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    write(&uri, 1);
    wait_until_level(&cluster.api, "disk");
    let reboot = |node| {
        cluster.forget_boot(node);
        cluster.revive(node);
    };
    if is_n3_ahead {
        log_a_write_on_n3_alone(cluster, &uri);
    }
    kill(cluster, &["n1", "n2"]);
    wait_until("it was unavailable", || {
        cluster.api.volume("disk").health == VolumeHealth::Unavailable
    });
    cluster.baton("volume salvage disk --accept-data-loss").ok();
    kill(cluster, &["n3"]);
    ["n3", "n1", "n2"].into_iter().for_each(reboot);
    uri
}

/// H80.
#[test]
fn the_old_volume_goes_on_when_its_two_nodes_return_rebooted() {
    let cluster = TestCluster::start();
    let uri = salvage_before_two_reboots(&cluster, false);
    cluster.api.wait_healthy("disk.v1");
    assert_eq!(first_byte(&uri), 1);
}

#[test]
fn status_says_what_ends_the_wait_for_a_replica_that_was_frozen_ahead_of_the_others() {
    let cluster = TestCluster::start();
    let uri = salvage_before_two_reboots(&cluster, true);
    wait_until("status gave the cause, and no other", || {
        let mut problems = cluster.api.get("status").ok::<Status>().problems;
        problems.retain(|it| it.severity == Severity::Critical);
        matches!(&problems[..], [it] if it.message.contains("frozen as a remnant")
            && it.message.contains("disk.v1")
            && it.advice.contains("baton node trust-disks"))
    });
    wait_until("both had reported", || {
        cluster.api.get("doubts").body["nodes"] == json!(["n1", "n2"])
    });
    cluster.baton("node trust-disks --accept-data-loss").ok();
    cluster.api.wait_healthy("disk.v1");
    assert_eq!(first_byte(&uri), 1);
}

/// H82. With a replica on a dead node, a volume would wait after any reboot.
#[test]
fn new_and_salvaged_volumes_keep_off_dead_nodes_and_so_outlive_a_reboot() {
    let cluster = TestCluster::with(Shape { nodes: 5, racks: 5, ..Shape::default() });
    let api = &cluster.api;
    connect(&cluster, "disk").write(0, &[1; 4096]).unwrap();
    wait_until_level(api, "disk");
    let replicas = api.volume("disk").replicas;
    let [lone, dead @ ..] = [0, 1, 2].map(|at| replicas[at].node.as_str());
    kill(&cluster, &dead);
    wait_until("it was unavailable", || api.volume("disk").health == VolumeHealth::Unavailable);
    cluster.baton("volume salvage disk --accept-data-loss").ok();
    let new = (0..12).map(|index| create(api, &format!("new{index}")));
    for volume in new.chain([api.volume("disk")]) {
        assert!(volume.replicas.iter().all(|it| !dead.contains(&it.node.as_str())), "{volume:?}");
    }
    let mut disk = reconnect(&cluster, "disk");
    kill(&cluster, &[lone]);
    cluster.forget_boot(lone);
    cluster.revive(lone);
    assert_eq!(disk.read(0, 4096).unwrap()[0], 1);
}
