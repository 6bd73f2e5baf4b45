//! No node is given up unasked while a volume needs its vote, or while it has a remnant.

use std::fs;

use baton_known_bug::known_bug;
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::json;

use crate::control_edges::{create, first_byte, kill, revive, visiting, write};
use crate::drives::configure;
use crate::half_done::{lose_catalog, rebuild, rebuild_with};
use crate::harness::{GIB, MIB, TestCluster, noise, wait_until};
use crate::salvaged_snapshots::wait_until_level;
use crate::zones::edit_controller;

const FLAG: &str = "--accept-data-loss";

/// L912.
#[test]
fn a_learner_does_not_pass_for_the_voter_that_a_second_revocation_would_take() {
    let shape = Shape { nodes: 4, racks: 4, ..Shape::default() };
    let cluster = TestCluster::adjusted(&shape, |cluster| {
        // No voter is demoted, and the rebuild on n4 lasts.
        for node in ["n1", "n2", "n3"] {
            configure(cluster, node, |it| it.trust_flushes = true);
        }
        configure(cluster, "n4", |it| it.emulate = Some(toml::from_str("mib_s = 1").unwrap()));
    });
    cluster.baton("node drain n4").ok();
    let uri = &cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"];
    let mut disk = Client::connect(uri).unwrap();
    (1..64).for_each(|at| disk.write(at * MIB, &noise(at, MIB as usize)).unwrap());
    cluster.baton("node undrain n4").ok();
    cluster.baton("cert revoke node n1").ok();
    wait_until("the rebuild had begun", || {
        cluster.api.get("nodes/n4").body["rebuilding_extents"].as_u64() > Some(0)
    });
    cluster.baton("cert revoke node n2").failed(4, "could not go on");
    write(uri, 7);
}

/// L912.
#[test]
fn a_rebuild_does_not_expel_a_voter_unasked_that_serves_beside_only_one_other() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"];
    write(uri, 7);
    cluster.api.wait_healthy("db");
    cluster.baton("cert revoke node n3").ok();
    wait_until_only_its_own_loss_counts(&cluster, "n2");
    lose_catalog(&cluster);
    rebuild_with(&cluster, "--expel n2").failed(4, FLAG);
    rebuild(&cluster);
    assert_eq!(first_byte(uri), 7);
}

/// A lost disk that is still on the roster makes a rebuild refuse any expulsion, and name that node too.
fn wait_until_only_its_own_loss_counts(cluster: &TestCluster, node: &str) {
    wait_until("the expulsion was refused for the node's own sake", || {
        let said = cluster.baton(&format!("catalog rebuild --dry-run --expel {node}")).stdout;
        said.contains(&format!("the disks of {node} may"))
    });
}

/// Snapshot `monday`, which holds ones, is left only in a remnant on n3. No lost disk is on record.
fn with_a_remnant_on_n3() -> TestCluster {
    let cluster = TestCluster::with(Shape { drives_per_node: 2, ..Shape::default() });
    let api = &cluster.api;
    create(api, "db");
    visiting(api, "db", |uri| write(uri, 1));
    api.snapshot("monday", &["db"]);
    wait_until_level(api, "db");
    kill(&cluster, &["n1", "n2"]);
    for node in ["n1", "n2"] {
        cluster.process(node).empty_data().unwrap();
    }
    revive(&cluster, &["n1", "n2"]);
    cluster.baton(&format!("volume salvage db {FLAG}")).ok();
    api.wait_healthy("db");
    // A controller looks at what each node holds at its start, and then only seldom.
    kill(&cluster, &["c1"]);
    cluster.revive("c1");
    wait_until_only_its_own_loss_counts(&cluster, "n3");
    wait_until("the record of the remnant was deposited", || {
        let folder = cluster.process("n1").entry().data.join("deposits");
        let mut files = folder.read_dir().into_iter().flatten().flatten();
        files.any(|it| {
            String::from_utf8_lossy(&fs::read(it.path()).unwrap_or_default()).contains("superseded")
        })
    });
    cluster
}

/// L913. Once the salvaged volume is deleted, no log on another node tells of the remnant.
#[test]
fn a_rebuild_gives_up_no_remnant_unasked_with_a_node_or_a_drive() {
    let cluster = with_a_remnant_on_n3();
    let api = &cluster.api;
    assert_eq!(api.delete("volumes/db").status, 204);
    kill(&cluster, &["n3"]);
    lose_catalog(&cluster);
    rebuild_with(&cluster, "--expel n3").failed(4, "the disks of n3 may");

    let drive = &cluster.process("n3").entry().drives[1];
    let away = drive.with_extension("away");
    fs::rename(drive, &away).and_then(|()| fs::create_dir(drive)).unwrap();
    cluster.process("n3").start().unwrap();
    wait_until("the rebuild was refused for the drive", || {
        let answer = api.send("POST", "catalog/rebuild", "{}");
        assert_ne!(answer.status, 200, "the remnant is forgotten");
        answer.body.to_string().contains("a drive that n3 can't read")
    });

    kill(&cluster, &["n3"]);
    fs::remove_dir_all(drive).and_then(|()| fs::rename(&away, drive)).unwrap();
    cluster.revive("n3");
    rebuild(&cluster);
    cluster.baton("volume create back --from monday").ok();
    assert_eq!(visiting(api, "back", first_byte), 1);
}

/// Release 0.4.0 deposits no record of a remnant.
#[test]
fn a_rebuild_gives_up_no_remnant_unasked_whose_record_was_never_deposited() {
    known_bug!("L913" fails with "the remnant is given up");
    let cluster = with_a_remnant_on_n3();
    assert_eq!(cluster.api.delete("volumes/db").status, 204);
    kill(&cluster, &["c1", "n1", "n2", "n3"]);
    for node in ["n1", "n2"] {
        drop(fs::remove_dir_all(cluster.process(node).entry().data.join("deposits")));
    }
    cluster.process("c1").empty_data().unwrap();
    ["c1", "n1", "n2"].into_iter().for_each(|it| cluster.process(it).start().unwrap());
    wait_until("the rebuild was refused for the remnant", || {
        let ran = cluster.baton("catalog rebuild --expel n3");
        assert!(!ran.stdout.contains("n3 is expelled"), "the remnant is given up");
        ran.stderr.contains("the disks of n3 may")
    });
}

#[test]
fn no_last_good_copy_is_revoked_unasked_at_a_version_that_cannot_read_the_others() {
    known_bug!("L925" fails with "the last good copy is given up");
    let cluster = TestCluster::adjusted(&Shape::default(), |cluster| {
        edit_controller(cluster, |it| it["founded_at_version"] = 20.into());
        for node in ["n2", "n3"] {
            configure(cluster, node, |it| it.drives = vec![it.data.join("d0")]);
        }
    });
    crate::last_copies::rotten_volume(&cluster, 8, ["n2", "n3"]);
    let answer = cluster.api.post("revocations", json!({ "role": "node", "name": "n1" }));
    assert_ne!(answer.status, 200, "the last good copy is given up");
}

/// n3 has started without one of its drives, at a version at which only an operator writes that off.
fn with_a_write_off_that_waits() -> (TestCluster, String) {
    let shape = Shape { drives_per_node: 2, ..Shape::default() };
    let cluster = TestCluster::adjusted(&shape, |cluster| {
        edit_controller(cluster, |it| it["founded_at_version"] = 20.into());
    });
    let uri = &cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"];
    write(uri, 7);
    let mut disk = Client::connect(uri).unwrap();
    (1..16).for_each(|at| disk.write(at * MIB, &noise(at, MIB as usize)).unwrap());
    cluster.api.wait_healthy("db");
    kill(&cluster, &["n3"]);
    let is_up = || cluster.api.get("nodes/n3").body["up"] == true;
    wait_until("n3 was missed", || !is_up());
    let drive = &cluster.process("n3").entry().drives[1];
    fs::remove_dir_all(drive).and_then(|()| fs::create_dir(drive)).unwrap();
    cluster.process("n3").start().unwrap();
    wait_until("the status named the way on", || {
        assert!(!is_up(), "the drive was written off");
        cluster.baton("status").stdout.contains("Until the upgrade is finalised")
    });
    (cluster, uri.clone())
}

/// L925.
#[test]
fn no_drive_is_written_off_unasked_at_a_version_that_cannot_read_the_other_copies() {
    let (cluster, uri) = with_a_write_off_that_waits();
    let is_up = || cluster.api.get("nodes/n3").body["up"] == true;
    cluster.baton(&format!("node drive write-off n3 {FLAG}")).ok();
    wait_until("the drive was written off", is_up);
    assert_eq!(first_byte(&uri), 7);
}

/// L1190.
#[test]
fn a_revocation_does_not_count_on_the_vote_of_a_node_that_waits_for_a_write_off() {
    with_a_write_off_that_waits().0.baton("cert revoke node n2").failed(4, "could not go on");
}

/// L1271, H1191.
#[test]
fn a_revocation_does_not_count_on_the_vote_of_a_node_that_is_down() {
    let cluster = TestCluster::adjusted(&Shape::default(), |cluster| {
        // No voter is demoted.
        for node in ["n1", "n2", "n3"] {
            configure(cluster, node, |it| it.trust_flushes = true);
        }
    });
    let uri = &cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"];
    kill(&cluster, &["n3"]);
    write(uri, 7);
    cluster.baton("cert revoke node n2").failed(4, "could not go on");
    write(uri, 8);
}

/// W947.
#[test]
fn a_revoked_node_is_not_counted_among_the_three_that_a_removal_must_leave() {
    let cluster = TestCluster::with(Shape { nodes: 4, racks: 2, ..Shape::default() });
    cluster.baton("cert revoke node n4").ok();
    create(&cluster.api, "db");
    assert_eq!(cluster.api.post("nodes/n3/remove", json!({})).status, 409);
}
