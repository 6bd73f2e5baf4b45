//! What a salvage leaves in no volume's log outlasts the catalog all the same.

use baton_api::{Attachment, Migration, Volume};
use baton_nbd_client::Client;
use serde_json::json;

use crate::control_edges::{create, first_byte, kill, revive, visiting, write};
use crate::half_done::{lose_catalog, rebuild, rebuild_with};
use crate::harness::{Api, GIB, TestCluster, wait_until};
use crate::salvaged_snapshots::wait_until_level;

fn salvage(api: &Api, volume: &str, node: &str) -> Volume {
    let body = json!({ "node": node, "accept_data_loss": true });
    api.post(&format!("volumes/{volume}/salvage"), body).ok()
}

fn kill_until_missed(cluster: &TestCluster, nodes: &[&str]) {
    kill(cluster, nodes);
    let is_down = |node: &&str| cluster.api.get(&format!("nodes/{node}")).body["up"] == false;
    wait_until("they were missed", || nodes.iter().all(is_down));
}

fn with_a_disk() -> TestCluster {
    let cluster = TestCluster::start();
    create(&cluster.api, "disk");
    visiting(&cluster.api, "disk", |uri| write(uri, 1));
    cluster.api.snapshot("monday", &["disk"]);
    wait_until_level(&cluster.api, "disk");
    cluster
}

/// W101.
#[test]
fn of_two_salvages_that_wait_for_a_second_node_the_later_keeps_the_name() {
    let cluster = with_a_disk();
    let api = &cluster.api;
    kill(&cluster, &["n3"]);
    visiting(api, "disk", |uri| write(uri, 2));
    kill_until_missed(&cluster, &["n1", "n2"]);
    let [stale, latest] = ["n3", "n1"].map(|node| {
        cluster.revive(node);
        let id = salvage(api, "disk", node).id;
        kill_until_missed(&cluster, &[node]);
        id
    });

    lose_catalog(&cluster);
    revive(&cluster, &["n1", "n2", "n3"]);
    rebuild(&cluster);
    assert_eq!(api.volume("disk").id, latest);
    assert_eq!(api.volume(&format!("disk.v{stale}")).id, stale);
    assert_eq!(visiting(api, "disk", first_byte), 2);
}

/// W128.
#[test]
fn a_snapshot_from_before_a_rebuild_stays_deleted_through_a_salvage_and_another() {
    let cluster = with_a_disk();
    let api = &cluster.api;
    lose_catalog(&cluster);
    rebuild(&cluster);
    kill(&cluster, &["n1"]);
    assert_eq!(api.delete("snapshots/monday").status, 204);
    kill_until_missed(&cluster, &["n2", "n3"]);
    cluster.revive("n1");
    salvage(api, "disk", "n1");
    ["n2", "n3"].iter().for_each(|node| cluster.process(node).empty_data().unwrap());
    revive(&cluster, &["n2", "n3"]);
    api.wait_healthy("disk");

    lose_catalog(&cluster);
    rebuild(&cluster);
    assert_eq!(api.get("snapshots").body["items"], json!([]));
}

/// W105.
#[test]
fn the_deletion_of_a_salvaged_volume_with_no_log_waits_for_its_remnants_node() {
    let cluster = with_a_disk();
    let api = &cluster.api;
    kill_until_missed(&cluster, &["n1", "n2"]);
    salvage(api, "disk", "n3");
    kill(&cluster, &["n3"]);
    assert_eq!(api.send("DELETE", "volumes/disk", "").status, 503);
    cluster.revive("n3");
    assert_eq!(api.delete("volumes/disk").status, 204);

    lose_catalog(&cluster);
    revive(&cluster, &["n1", "n2"]);
    rebuild(&cluster);
    assert_eq!(api.get("volumes/disk").status, 404);
}

/// W102.
#[test]
fn a_vm_that_has_switched_without_its_salvaged_first_disk_stays_at_its_destination() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["root", "data"], GIB);
    let destination = api.begin_held("m", "vm", "h2").exports;
    ["root", "data"].iter().for_each(|volume| wait_until_level(api, volume));
    kill(&cluster, &["n1", "n2"]);
    salvage(api, "root", "n3");
    revive(&cluster, &["n1", "n2"]);
    api.step("m", "switch").ok::<Migration>();
    write(&destination["data"], 1);

    lose_catalog(&cluster);
    rebuild(&cluster);
    api.step("m", "finish").ok::<Migration>();
    assert_eq!(api.get("attachments/vm").ok::<Attachment>().host, "h2");
    assert_eq!(first_byte(&destination["data"]), 1);
    write(&destination["data"], 2);
}

/// H79.
#[test]
fn both_hosts_close_a_migrating_vms_last_disk_when_it_is_salvaged() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let source = api.vm("vm", "h1", &["disk"], GIB).exports;
    let destination = api.begin_held("m", "vm", "h2").exports;
    wait_until_level(api, "disk");
    kill(&cluster, &["n1", "n2"]);
    salvage(api, "disk", "n3");
    assert!([source, destination].iter().all(|it| Client::connect(&it["disk"]).is_err()));
}

/// W103. The expelled nodes had its deletion.
#[test]
fn a_snapshot_that_only_a_remnant_has_does_not_get_its_name_back_by_a_salvage() {
    let cluster = with_a_disk();
    let api = &cluster.api;
    kill(&cluster, &["n3"]);
    assert_eq!(api.delete("snapshots/monday").status, 204);
    kill(&cluster, &["n1", "n2"]);
    lose_catalog(&cluster);
    cluster.revive("n3");
    rebuild_with(&cluster, "--expel n1,n2 --accept-data-loss").ok();
    let name = || api.get("snapshots").body["items"][0]["name"].as_str().unwrap().to_owned();
    let renamed = name();
    salvage(api, "disk", "n3");

    lose_catalog(&cluster);
    rebuild(&cluster);
    assert_eq!((name(), api.get("snapshots/monday").status), (renamed, 404));
}

/// W106, W114.
#[test]
fn a_snapshot_of_a_salvaged_volume_and_the_old_one_keeps_them_apart() {
    let cluster = with_a_disk();
    let api = &cluster.api;
    let old = crate::salvage::name_once_replaced(&cluster, "disk");
    kill(&cluster, &["n1", "n2"]);
    salvage(api, "disk", "n3");
    revive(&cluster, &["n1", "n2"]);
    let vm = json!({ "name": "vm", "host": "h1", "volumes": [old, "disk"] });
    write(&api.post("attachments", vm).ok::<Attachment>().exports["disk"], 2);
    api.snapshot("both", &[&old, "disk"]);
    api.snapshot("old", &[&old]);

    lose_catalog(&cluster);
    rebuild(&cluster);
    let disks = |name| api.get(&format!("snapshots/{name}")).body["volumes"].clone();
    assert_eq!([disks("monday"), disks("old")], [json!(["disk"]), json!([old])]);
    api.clone_of("both", "disk", "clone");
    assert_eq!(visiting(api, "clone", first_byte), 2);
}

/// W108, H81.
#[test]
fn a_deleted_volumes_name_goes_back_to_the_old_data_only_by_another_salvage() {
    let cluster = TestCluster::with(baton_local::Shape { nodes: 6, ..Default::default() });
    let api = &cluster.api;
    create(api, "disk");
    visiting(api, "disk", |uri| write(uri, 1));
    wait_until_level(api, "disk");
    let nodes = crate::control_edges::nodes_of(api, "disk");
    kill_until_missed(&cluster, &[&nodes[0], &nodes[1]]);
    salvage(api, "disk", &nodes[2]);
    wait_until("the remnant was gone", || {
        !cluster.baton("volume discard disk").ok().contains("remnant")
    });
    assert_eq!(api.delete("volumes/disk").status, 204);

    kill(&cluster, &["c1"]);
    cluster.process("c1").empty_data().unwrap();
    revive(&cluster, &["c1", &nodes[0], &nodes[1]]);
    rebuild(&cluster);
    assert_eq!(api.get("volumes/disk").status, 404);
    salvage(api, "disk", &nodes[0]);
    assert_eq!(visiting(api, "disk", first_byte), 1);
}
