//! Zones above racks. Six nodes have a rack each, and node `n` is in zone `(n - 1) % 3 + 1`.

use std::collections::BTreeSet;
use std::fs;

use baton_api::{Capacity, Node, Outlook, Zones};
use baton_local::{Cluster, Program, Role, Shape};
use serde_json::{Value, json};

use crate::control_edges::{create, kill, nodes_of, revive, status};
use crate::drives::configure;
use crate::half_done::{lose_catalog, rebuild};
use crate::harness::{
    Api, BATON, GIB, Load, Ran, TestCluster, baton, temporary_folder, wait_until,
};

const NODES: [&str; 6] = ["n1", "n2", "n3", "n4", "n5", "n6"];

fn shape() -> Shape {
    Shape { nodes: 6, racks: 6, hosts: 1, hold_down_s: Some(0), ..Shape::default() }
}

fn zone(node: &str) -> String {
    format!("z{}", (node[1..].parse::<usize>().unwrap() - 1) % 3 + 1)
}

fn is_spread(cluster: &TestCluster, volume: &str) -> bool {
    let nodes = nodes_of(&cluster.api, volume);
    nodes.len() == 3 && BTreeSet::from_iter(nodes.iter().map(|it| zone(it))).len() == 3
}

fn zones(cluster: &TestCluster) -> Option<Zones> {
    status(&cluster.api).zones
}

fn unspread(cluster: &TestCluster) -> Option<u64> {
    Some(zones(cluster)?.unspread?.count)
}

fn is_warned_of(cluster: &TestCluster, words: &str) -> bool {
    status(&cluster.api).problems.iter().any(|it| it.message.contains(words))
}

fn restart_in(cluster: &TestCluster, node: &str, zone: Option<String>) {
    kill(cluster, &[node]);
    configure(cluster, node, |it| it.zone = zone);
    cluster.revive(node);
}

pub fn edit_controller(cluster: &Cluster, edit: impl FnOnce(&mut toml::Table)) {
    let path = cluster.process("c1").entry().argv.pop().unwrap();
    let mut config = fs::read_to_string(&path).unwrap().parse().unwrap();
    edit(&mut config);
    fs::write(path, config.to_string()).unwrap();
}

fn set_hold_down(cluster: &TestCluster, seconds: i64) {
    kill(cluster, &["c1"]);
    edit_controller(cluster, |it| it["upkeep"]["hold_down_s"] = seconds.into());
    cluster.revive("c1");
}

/// The nodes name their zones from the start, but version 20 can't carry those.
#[test]
fn older_volumes_are_spread_under_load_once_the_cluster_is_finalised_and_then_outlast_a_zone() {
    let shape = Shape { zones: Some(3), hold_down_s: Some(600), ..shape() };
    let cluster = TestCluster::adjusted(&shape, |cluster| {
        edit_controller(cluster, |it| it["founded_at_version"] = 20.into());
    });
    // If the nodes have joined zone after zone, placement by racks spreads every volume by chance.
    // So the first is made without z3.
    ["n3", "n6"]
        .into_iter()
        .for_each(|node| drop(cluster.baton(&format!("node drain {node}")).ok()));
    let mut volumes = vec![create(&cluster.api, "v0").name];
    ["n3", "n6"]
        .into_iter()
        .for_each(|node| drop(cluster.baton(&format!("node undrain {node}")).ok()));
    volumes.extend((1..12).map(|it| create(&cluster.api, &format!("v{it}")).name));
    let crowded = Vec::from_iter(volumes.iter().filter(|it| !is_spread(&cluster, it)));
    let vm = json!({ "name": "vm", "host": "h1", "volumes": [crowded[0]] });
    let vm: baton_api::Attachment = cluster.api.post("attachments", vm).ok();
    let uri = &vm.exports[crowded[0]];
    let load = Load::start(uri);
    assert_eq!(zones(&cluster), None);

    cluster.baton("upgrade finalise").ok();
    wait_until("they were counted", || unspread(&cluster) == Some(crowded.len() as u64));
    assert!(is_warned_of(&cluster, "not in three zones yet"));
    let capacity: Capacity = cluster.api.get("capacity").ok();
    let stopped: u64 = capacity.zones.iter().map(|it| it.if_lost.stopped_volumes).sum();
    assert_eq!(stopped, crowded.len() as u64);
    let on = nodes_of(&cluster.api, crowded[0]);
    let shared =
        on.iter().map(|it| zone(it)).find(|it| on.iter().filter(|n| zone(n) == *it).count() > 1);
    for verb in ["can-stop", "drain"] {
        cluster.baton(&format!("zone {verb} {}", shared.as_ref().unwrap())).failed(4, "majority");
    }

    set_hold_down(&cluster, 0);
    wait_until("all were spread", || unspread(&cluster) == Some(0));
    assert!(volumes.iter().all(|it| is_spread(&cluster, it)));
    assert!(cluster.baton("status").ok().contains("z1, z2, z3; every volume is in three"));
    kill(&cluster, &["n2", "n5"]);
    load.wait_for_writes(20);
    wait_until("all were served", || status(&cluster.api).volumes == volumes.len() as u64);
    load.stop().assert_on(uri);
}

#[test]
fn the_rule_starts_with_the_last_node_and_outlasts_a_config_a_rejoin_and_the_catalog() {
    let cluster = TestCluster::adjusted(&Shape { zones: Some(3), ..shape() }, |cluster| {
        // With only two zones, the order in which the nodes join does not matter.
        ["n1", "n3", "n6"]
            .into_iter()
            .for_each(|node| configure(cluster, node, |it| it.zone = None));
    });
    for node in ["n3", "n6", "n1"] {
        assert!(!zones(&cluster).unwrap().in_force && is_warned_of(&cluster, "have no zone"));
        restart_in(&cluster, node, Some(zone(node)));
    }
    wait_until("the rule had started", || zones(&cluster).unwrap().in_force);
    let assert_in_force = |volume: &str| {
        for node in NODES {
            assert_eq!(
                cluster.api.get(&format!("nodes/{node}")).ok::<Node>().zone,
                Some(zone(node))
            );
        }
        for name in (0..6).map(|it| format!("{volume}{it}")) {
            assert!(is_spread(&cluster, &create(&cluster.api, &name).name));
        }
    };
    assert_in_force("first");

    // From here on only the roster knows this node's zone.
    restart_in(&cluster, "n2", None);
    lose_catalog(&cluster);
    rebuild(&cluster);
    wait_until("all had reported", || status(&cluster.api).nodes.iter().all(|it| it.up));
    assert_in_force("second");

    let command = cluster.baton("invite n2 --as node --again").ok();
    kill(&cluster, &["n2"]);
    let root = cluster.dir().join("reinstalled");
    let join = format!("{} --root", &command["baton ".len()..]);
    // It gets 503 until the other copies of its volumes have been read.
    wait_until("it had joined", || Ran::from(baton(&join).arg(&root)).code == Some(0));
    let config = fs::read(root.join("etc/baton/node.toml")).unwrap();
    assert_eq!(toml::from_slice::<baton_node::Config>(&config).unwrap().zone, Some(zone("n2")));
}

#[test]
fn a_zone_is_drained_and_stopped_under_load_and_is_not_rebuilt_in_the_others() {
    let cluster = TestCluster::with(Shape { zones: Some(3), repair_grace_s: Some(1), ..shape() });
    let entries = cluster.with_role(Role::Node).map(|it| it.entry());
    assert!(entries.into_iter().all(|it| it.zone == Some(zone(&it.name))));
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(uri);
    cluster.api.wait_healthy("disk");
    let capacity: Capacity = cluster.api.get("capacity").ok();
    let outlooks = capacity.zones.iter().map(|it| (it.if_lost.outlook, it.if_lost.stopped_volumes));
    assert_eq!(Vec::from_iter(outlooks), [(Outlook::NoNode, 0); 3]);
    assert!(capacity.racks.iter().all(|it| it.if_lost.outlook == Outlook::Repairable));

    cluster.baton("zone can-stop z9").failed(3, "zone z9");
    cluster.baton("zone drain z9").failed(3, "zone z9");
    cluster.baton("zone can-stop z1").ok();
    cluster.baton("zone drain z1 --window 1h").ok();
    assert!(cluster.baton("status").ok().contains("baton zone undrain z1"));
    cluster.baton("zone drain z2").failed(4, "majority");
    cluster.baton("zone undrain z1").ok();

    // A controller that has rebooted needs all but one zone, and not all but one rack.
    kill(&cluster, &["n1", "n4", "c1"]);
    fs::remove_file(cluster.process("c1").entry().data.join("catalog.bookmark")).unwrap();
    cluster.revive("c1");
    load.wait_for_writes(20);
    wait_until("it was stranded", || {
        status(&cluster.api).problems.iter().any(|it| it.advice.contains("outside zones z2 and z3"))
    });
    assert!(is_spread(&cluster, &create(&cluster.api, "meanwhile").name));
    revive(&cluster, &["n1", "n4"]);
    cluster.api.wait_healthy("disk");
    wait_until("it had only three replicas", || is_spread(&cluster, "disk"));
    load.stop().assert_on(uri);
}

#[test]
fn a_node_that_comes_late_with_no_zone_takes_no_replica_and_a_third_zones_last_node_stays() {
    let dir = temporary_folder();
    let shape = Shape { nodes: 4, racks: 4, zones: Some(3), ..shape() };
    let cluster = Cluster::lay_out(dir.path(), &shape, &Program::at(BATON)).unwrap();
    configure(&cluster, "n4", |it| it.zone = None);
    ["c1", "n1", "n2", "n3"].into_iter().for_each(|it| cluster.process(it).start().unwrap());
    let api = Api::new(&cluster.api(), cluster.token());
    let shows = |words: &str| {
        let mut status = baton("status");
        status.env("BATON_API", cluster.api()).env("BATON_TOKEN", cluster.token());
        Ran::from(&mut status).stdout.contains(words)
    };
    wait_until("the rule had started", || shows("every volume is in three"));
    cluster.process("n4").start().unwrap();
    wait_until("it was warned of", || shows("have no zone, and take no replicas: n4"));
    wait_until("it was up", || shows("4 of 4 up"));
    for name in (0..8).map(|it| format!("v{it}")) {
        assert!(!nodes_of(&api, &create(&api, &name).name).contains(&"n4".into()));
    }
    api.post("nodes/n3/remove", Value::Null).refused(409, "same rack or zone");
}
