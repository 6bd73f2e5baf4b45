//! What the controller does unasked: repair, clearing up, and balancing.

use std::collections::BTreeSet;
use std::fs;

use baton_api::{Change, History, Node, Page, Severity, Status, Volume, VolumeHealth};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::json;

use crate::harness::{Background, GIB, Load, MIB, TestCluster, noise, wait_until};

fn nodes_of(volume: &Volume) -> BTreeSet<String> {
    volume.replicas.iter().map(|replica| replica.node.clone()).collect()
}

fn volumes(cluster: &TestCluster) -> Vec<Volume> {
    cluster.api.get("volumes").ok::<Page<Volume>>().items
}

fn node(cluster: &TestCluster, name: &str) -> Node {
    cluster.api.get(&format!("nodes/{name}")).ok()
}

fn create(cluster: &TestCluster, count: usize) -> Vec<Volume> {
    let new = |index| json!({ "name": format!("v{index}"), "size_bytes": GIB });
    (0..count).map(|index| cluster.api.post("volumes", new(index)).ok()).collect()
}

fn attach(cluster: &TestCluster, volume: &str) -> String {
    cluster.api.vm(volume, "h1", &[volume], GIB).exports[volume].clone()
}

pub fn reconfigure(cluster: &TestCluster, name: &str, edit: impl FnOnce(String) -> String) {
    let config = cluster.process(name).entry().argv.pop().unwrap();
    fs::write(&config, edit(fs::read_to_string(&config).unwrap())).unwrap();
    cluster.process(name).kill().unwrap();
    cluster.revive(name);
}

/// Lets the controller balance almost at once.
fn end_hold_down(cluster: &TestCluster) {
    reconfigure(cluster, "c1", |config| config + "[upkeep]\nhold_down_s = 2\n");
}

fn reasons(cluster: &TestCluster, volume: &str, change: Change) -> Vec<String> {
    let events = cluster.api.get(&format!("volumes/{volume}/history")).ok::<History>().events;
    events.into_iter().filter(|event| event.change == change).map(|event| event.reason).collect()
}

#[test]
fn a_lost_nodes_replicas_are_rebuilt_in_its_rack_and_its_leftovers_go_when_it_returns() {
    let cluster =
        TestCluster::with(Shape { nodes: 6, repair_grace_s: Some(3), ..Shape::default() });
    let before = create(&cluster, 40);
    let busy = before.iter().find(|volume| volume.target.as_deref() == Some("n1")).unwrap();
    let uri = attach(&cluster, &busy.name);
    let load = Load::start(&uri);
    load.wait_for_writes(500);

    cluster.process("n1").kill().unwrap();
    let moved = |node: String| if node == "n1" { "n4".into() } else { node };
    let is_rebuilt = |old: &Volume| {
        let new = cluster.api.volume(&old.name);
        new.health == VolumeHealth::Healthy
            && nodes_of(&new) == nodes_of(old).into_iter().map(moved).collect()
    };
    wait_until("every volume was whole again", || before.iter().all(is_rebuilt));
    assert_eq!(reasons(&cluster, &busy.name, Change::Replica), ["n1 was away for too long"]);
    assert!(reasons(&cluster, &busy.name, Change::Target)[1].contains("lost the last target"));

    cluster.revive("n1");
    wait_until("n1 held nothing", || {
        matches!(node(&cluster, "n1"), Node { up: true, replicas: 0, .. })
    });
    // Now the volume depends on the rebuilt replica.
    let other = nodes_of(busy).into_iter().find(|node| node != "n1").unwrap();
    cluster.process(&other).kill().unwrap();
    load.wait_for_writes(100);
    load.stop().assert_on(&uri);
}

#[test]
fn a_node_that_is_away_briefly_is_not_replaced_and_drops_what_was_deleted_meanwhile() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let mut held = create(&cluster, 8);
    held.retain(|volume| nodes_of(volume).contains("n1"));
    cluster.process("n1").kill().unwrap();
    wait_until("status said what was wrong", || {
        let status: Status = cluster.api.get("status").ok();
        let is_named = status.problems.iter().any(|it| it.message.contains("node n1 in rack r1"));
        is_named && status.degraded.count == held.len() as u64 && status.health == Severity::Warning
    });
    assert_eq!(cluster.api.delete(&format!("volumes/{}", held.pop().unwrap().name)).status, 204);

    cluster.revive("n1");
    wait_until("all was well, and the deleted volume gone", || {
        let status: Status = cluster.api.get("status").ok();
        status.health == Severity::Ok && node(&cluster, "n1").replicas == held.len() as u64
    });
    assert!(held.iter().all(|old| nodes_of(&cluster.api.volume(&old.name)) == nodes_of(old)));
}

#[test]
fn a_volume_is_created_with_one_rack_down_and_is_unavailable_with_two() {
    let cluster = TestCluster::start();
    cluster.process("n1").kill().unwrap();
    assert_eq!(create(&cluster, 1)[0].health, VolumeHealth::Degraded);
    cluster.revive("n1");
    cluster.api.wait_healthy("v0");

    cluster.process("n2").kill().unwrap();
    cluster.process("n3").pause().unwrap();
    let volume = cluster.api.volume("v0");
    assert_eq!(volume.health, VolumeHealth::Unavailable);
    assert!(["n2", "n3"].iter().all(|node| volume.reason.as_ref().unwrap().contains(node)));
    wait_until("status named the volume", || {
        let status: Status = cluster.api.get("status").ok();
        status.health == Severity::Critical && status.unavailable.first == ["v0"]
    });
}

#[test]
fn a_node_that_missed_a_volumes_creation_stands_in_for_one_that_is_lost() {
    let cluster = TestCluster::start();
    cluster.process("n1").kill().unwrap();
    create(&cluster, 1);
    let mut disk = Client::connect(&attach(&cluster, "v0")).unwrap();
    disk.write(0, &[7; 4096]).unwrap();

    cluster.process("n2").kill().unwrap();
    cluster.revive("n1");
    wait_until("it had a target", || cluster.api.volume("v0").health == VolumeHealth::Degraded);
    disk.write(4096, &[8; 4096]).unwrap();
    assert_eq!(disk.read(0, 8192).unwrap(), [[7; 4096], [8; 4096]].concat());
}

#[test]
fn a_shard_that_serves_all_the_load_sheds_some_targets_each_of_them_once() {
    let cluster = TestCluster::start();
    let mut hot = create(&cluster, 24);
    hot.retain(|volume| volume.target.as_deref() == Some("n1"));
    let readers =
        hot.iter().map(|volume| Client::connect(&attach(&cluster, &volume.name)).unwrap());
    let readers: Vec<_> = readers.collect();
    end_hold_down(&cluster);
    std::thread::scope(|scope| {
        for mut disk in readers {
            scope.spawn(move || while disk.read(0, 4096).is_ok() {});
        }
        let _ends_the_readers = scopeguard::guard((), |()| cluster.process("h1").kill().unwrap());
        wait_until("every node served some of them", || {
            let targets = hot.iter().filter_map(|volume| cluster.api.volume(&volume.name).target);
            targets.collect::<BTreeSet<_>>().len() == 3
        });
    });
    let changes = |old: &Volume| cluster.api.volume(&old.name).epoch - old.epoch;
    assert!(hot.iter().all(|old| changes(old) <= 1) && hot.iter().any(|old| changes(old) == 0));
}

#[test]
fn a_full_node_gives_replicas_to_an_empty_one_and_a_full_cluster_takes_no_volume() {
    let shape = Shape { nodes: 4, capacity_bytes: Some(GIB), ..Shape::default() };
    let cluster = TestCluster::with(shape);
    // Racks r2 and r3 have one node each, which holds everything. In r1, n1 gets all the data.
    let mut filled = create(&cluster, 8);
    filled.retain(|volume| nodes_of(volume).contains("n1"));
    let share = node(&cluster, "n1").capacity_bytes / 10 / MIB * MIB;
    let disks: Vec<_> = filled.iter().map(|volume| attach(&cluster, &volume.name)).collect();
    let write =
        |uri: &str, offset| Client::connect(uri)?.write(offset, &noise(offset, MIB as usize));
    for uri in &disks {
        (0..share).step_by(MIB as usize).for_each(|offset| write(uri, offset).unwrap());
    }
    end_hold_down(&cluster);
    let on_n4 = || {
        volumes(&cluster)
            .iter()
            .filter(|it| it.used_bytes > 0 && nodes_of(it).contains("n4"))
            .count()
    };
    wait_until("n4 had taken half of them", || on_n4() == filled.len() / 2);

    let mut offsets = (share..GIB).step_by(MIB as usize);
    while write(&disks[0], offsets.next().unwrap()).is_ok() {}
    let mut names = (0..).map(|index| json!({ "name": format!("more{index}"), "size_bytes": GIB }));
    wait_until("there was no room", || {
        cluster.api.post("volumes", names.next().unwrap()).status == 507
    });
}

/// Starts a node that the cluster has never heard of, in n1's rack, as an operator would.
pub fn add_node(cluster: &TestCluster, name: &str) -> Background {
    let (dir, first) = (cluster.dir().display(), cluster.process("n1").entry());
    let issue = format!("--authority {dir}/authority --out {dir}/credentials/{name}");
    cluster.baton(&format!("cert issue node {name} {issue}")).ok();
    let [a, b, c, d] = first.address.octets();
    let d = d + name[1..].parse::<u8>().unwrap();
    let config = fs::read_to_string(first.argv.last().unwrap()).unwrap();
    let config = config
        .replace("n1\"", &format!("{name}\""))
        .replace(&format!("\"{}\"", first.address), &format!("\"{a}.{b}.{c}.{}\"", d + 9));
    let path = format!("{dir}/config/{name}.toml");
    fs::write(&path, config).unwrap();
    Background::start(&first.argv[..4].join(" "), &[&path])
}

#[test]
fn a_node_that_joins_under_load_takes_its_share_once_and_then_all_of_one_that_leaves() {
    let cluster = TestCluster::with(Shape { capacity_bytes: Some(GIB), ..Shape::default() });
    let before = create(&cluster, 8);
    let disks: Vec<_> = before.iter().map(|volume| attach(&cluster, &volume.name)).collect();
    let share = node(&cluster, "n1").capacity_bytes / 16 / MIB * MIB;
    for uri in &disks {
        let mut disk = Client::connect(uri).unwrap();
        for offset in (GIB - share..GIB).step_by(MIB as usize) {
            disk.write(offset, &noise(offset, MIB as usize)).unwrap();
        }
    }
    let loads: Vec<_> = disks.iter().step_by(4).map(|uri| Load::start(uri)).collect();
    end_hold_down(&cluster);

    let _newcomer = add_node(&cluster, "n4");
    let on_n4 = || volumes(&cluster).iter().filter(|it| nodes_of(it).contains("n4")).count();
    wait_until("n4 had its share", || on_n4() >= 3);
    cluster.baton("node remove n1 --timeout 120").ok();
    assert_eq!(on_n4(), before.len());
    for volume in &before {
        assert_eq!(reasons(&cluster, &volume.name, Change::Replica).len(), 1);
        // Once with its replica, and perhaps once for the sake of the load.
        assert!(cluster.api.volume(&volume.name).epoch <= volume.epoch + 2);
    }

    // Now every volume depends on the newcomer.
    ["n1", "n2"].iter().for_each(|name| cluster.process(name).kill().unwrap());
    for (load, uri) in loads.into_iter().zip(disks.iter().step_by(4)) {
        load.wait_for_writes(20);
        load.stop().assert_on(uri);
    }
    for uri in &disks {
        let last = Client::connect(uri).unwrap().read(GIB - MIB, MIB as _).unwrap();
        assert!(last == noise(GIB - MIB, MIB as usize));
    }
}

#[test]
fn replicas_that_share_a_rack_spread_out_once_there_is_a_third() {
    let cluster = TestCluster::with(Shape { nodes: 5, racks: 2, ..Shape::default() });
    let before = create(&cluster, 20);
    reconfigure(&cluster, "n5", |config| config.replace("\"r1\"", "\"r3\""));
    end_hold_down(&cluster);
    let racks = |volume: &Volume| {
        let nodes = nodes_of(&cluster.api.volume(&volume.name));
        nodes.iter().map(|name| node(&cluster, name).rack).collect::<BTreeSet<_>>().len()
    };
    wait_until("every volume was in three racks", || before.iter().all(|it| racks(it) == 3));
}

#[test]
fn a_volume_can_be_salvaged_from_a_replica_that_was_on_its_way_out() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let api = &cluster.api;
    let is_on_n1 = nodes_of(&create(&cluster, 1)[0]).contains("n1");
    let [old, new] = if is_on_n1 { ["n1", "n4"] } else { ["n4", "n1"] };
    Client::connect(&attach(&cluster, "v0")).unwrap().write(0, &[7; 4096]).unwrap();
    api.wait_healthy("v0");
    // The old replica stays for as long as one of the others is away.
    cluster.process("n2").kill().unwrap();
    cluster.baton(&format!("node remove {old} --timeout 1"));
    wait_until("the move had begun", || nodes_of(&api.volume("v0")).contains(new));
    ["n3", new].iter().for_each(|name| cluster.process(name).kill().unwrap());

    cluster.baton(&format!("volume salvage v0 --node {old} --accept-data-loss")).ok();
    for node in ["n3", new] {
        cluster.process(node).empty_data().unwrap();
        cluster.revive(node);
    }
    assert_eq!(api.delete("attachments/v0").status, 204);
    assert_eq!(Client::connect(&attach(&cluster, "v0")).unwrap().read(0, 4096).unwrap(), [7; 4096]);
}

/// Lets `name` store only `bytes`, so that it is full long before the others.
fn shrink(cluster: &TestCluster, name: &str, bytes: u64) {
    reconfigure(cluster, name, |config| {
        let rest = config.lines().filter(|line| !line.starts_with("capacity"));
        format!("capacity = {bytes}\n{}\n", rest.collect::<Vec<_>>().join("\n"))
    });
}

/// Writes to each of the volumes in turn, until n1 has filled up and fallen behind on them all.
fn overfill_n1(cluster: &TestCluster, volumes: &[Volume]) {
    let connect = |volume: &Volume| Client::connect(&attach(cluster, &volume.name)).unwrap();
    let mut disks: Vec<_> = volumes.iter().map(connect).collect();
    let each = node(cluster, "n1").capacity_bytes * 5 / 4 / volumes.len() as u64;
    for offset in (0..each).step_by(MIB as usize) {
        disks.iter_mut().for_each(|disk| disk.write(offset, &noise(offset, MIB as _)).unwrap());
    }
    wait_until("they were degraded", || volumes.iter().all(|it| !is_healthy(cluster, it)));
}

fn is_healthy(cluster: &TestCluster, volume: &Volume) -> bool {
    cluster.api.volume(&volume.name).health == VolumeHealth::Healthy
}

/// The advice on the volumes that can't get a third copy, and their names.
fn stranded(cluster: &TestCluster) -> Option<(String, serde_json::Value)> {
    let status: serde_json::Value = cluster.api.get("status").ok();
    let problems = status["problems"].as_array().unwrap();
    let problem = problems.iter().find(|it| it["message"].to_string().contains("third copy"))?;
    Some((problem["advice"].to_string(), status["stranded"]["first"].clone()))
}

#[test]
fn a_full_node_is_relieved_at_once_though_its_volumes_are_degraded() {
    let cluster = TestCluster::with(Shape { capacity_bytes: Some(2 * GIB), ..Shape::default() });
    let filled = create(&cluster, 4);
    shrink(&cluster, "n1", GIB / 2);
    overfill_n1(&cluster, &filled);

    // The hold-down, of ten minutes, has just begun again.
    let _newcomer = add_node(&cluster, "n4");
    wait_until("every volume was healthy, and n1 had room", || {
        let n1 = node(&cluster, "n1");
        filled.iter().all(|it| is_healthy(&cluster, it)) && n1.used_bytes < n1.capacity_bytes
    });
    let moved = |it: &&Volume| reasons(&cluster, &it.name, Change::Replica) == ["n1 was full"];
    assert!((1..filled.len()).contains(&filled.iter().filter(moved).count()));
    assert_eq!(stranded(&cluster), None);
}

#[test]
fn two_copies_beside_a_full_node_are_reported_with_the_remedy() {
    let cluster = TestCluster::with(Shape { capacity_bytes: Some(2 * GIB), ..Shape::default() });
    let filled = create(&cluster, 1);
    shrink(&cluster, "n1", GIB / 2);
    overfill_n1(&cluster, &filled);

    wait_until("status said so", || stranded(&cluster).is_some());
    let (advice, names) = stranded(&cluster).unwrap();
    assert_eq!(names, json!(["v0"]));
    let reason = cluster.api.volume("v0").reason.unwrap();
    for text in [advice, reason, cluster.baton("status").stdout] {
        assert!(text.contains("n1 is full") && text.contains("outside racks r2 and r3"), "{text}");
    }
}

#[test]
fn a_volume_that_cannot_be_healed_is_reported_and_holds_up_no_balancing() {
    let shape = Shape { nodes: 4, racks: 4, capacity_bytes: Some(4 * GIB), ..Shape::default() };
    // The grace time is shortened only later, since n1's restart may take longer than that (T42).
    let cluster = TestCluster::with(shape);
    let all = create(&cluster, 16);
    let without = |node: &'static str| all.iter().filter(move |it| !nodes_of(it).contains(node));
    let (large, small) = (without("n1").next().unwrap(), without("n4").take(3).collect::<Vec<_>>());
    shrink(&cluster, "n1", GIB / 2);
    let room = node(&cluster, "n1").capacity_bytes;
    for (volume, bytes) in small.iter().map(|&it| (it, room / 6)).chain([(large, GIB / 2)]) {
        let mut disk = Client::connect(&attach(&cluster, &volume.name)).unwrap();
        for offset in (0..bytes).step_by(MIB as usize) {
            disk.write(offset, &noise(offset, MIB as usize)).unwrap();
        }
    }
    assert!(all.iter().all(|old| nodes_of(&cluster.api.volume(&old.name)) == nodes_of(old)));

    // Only rack r1 could replace n4, and the large volume fits on neither of its nodes.
    cluster.process("n4").kill().unwrap();
    let _newcomer = add_node(&cluster, "n5");
    reconfigure(&cluster, "c1", |config| config + "[upkeep]\ngrace_s = 3\nhold_down_s = 2\n");
    wait_until("n5 had taken some of n1's data", || {
        small.iter().any(|it| {
            is_healthy(&cluster, it) && nodes_of(&cluster.api.volume(&it.name)).contains("n5")
        })
    });
    wait_until("status named the large one alone", || {
        stranded(&cluster).is_some_and(|(_, names)| names == json!([large.name]))
    });
    let shown = cluster.api.volume(&large.name);
    assert_eq!(nodes_of(&shown), nodes_of(large));
    let reason = shown.reason.unwrap();
    assert!(reason.contains("n4 is away") && reason.contains("Bring it back"), "{reason}");
}

/// W107. The grace time is ten minutes.
#[test]
fn a_revoked_nodes_replicas_are_rebuilt_at_once_and_nobody_is_told_to_start_it() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    assert!(create(&cluster, 8).iter().any(|volume| nodes_of(volume).contains("n1")));
    cluster.process("n1").kill().unwrap();
    cluster.baton("cert revoke node n1").ok();
    let is_rebuilt =
        |it: &Volume| it.health == VolumeHealth::Healthy && !nodes_of(it).contains("n1");
    wait_until("every volume was whole again", || volumes(&cluster).iter().all(is_rebuilt));
    let of_n1 = || {
        let problems = cluster.api.get("status").ok::<Status>().problems;
        problems.into_iter().find(|it| it.message.starts_with("node n1 "))
    };
    let problem = of_n1().unwrap();
    assert!(problem.message.contains("is revoked"), "{problem:?}");
    assert!(problem.advice.contains("`baton node remove n1`"), "{problem:?}");
    cluster.baton("node remove n1").ok();
    wait_until("the warning had ended", || of_n1().is_none());
}
