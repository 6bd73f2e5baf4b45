//! A catalog is rebuilt whole, or not at all, and brings back nothing whose deletion was confirmed.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use baton_api::{CatalogState, Migration, MigrationState, Node, NodeMode, Rebuild};
use baton_local::{Program, Role, Shape};
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::control_edges::{
    comes_true, create, first_byte, kill, nodes_of, revive, status, two_volumes_apart, visiting,
    write,
};
use crate::etcd::{Etcd, cluster_on};
use crate::failure_domains::delay_disk;
use crate::half_done::{lose_catalog, rebuild_with};
use crate::harness::{Api, BATON, GIB, TestCluster, wait_until};

const NODES: [&str; 3] = ["n1", "n2", "n3"];

fn six_nodes() -> TestCluster {
    TestCluster::with(Shape { nodes: 6, ..Shape::default() })
}

fn wait_until_old(api: &Api) {
    wait_until("the catalog was found out", || status(api).catalog == CatalogState::Old);
}

fn rebuild(api: &Api, expel: &[String]) -> Rebuild {
    wait_until_old(api);
    api.post("catalog/rebuild", json!({ "expel": expel, "accept_data_loss": expel.len() > 1 })).ok()
}

/// Waits until a rebuild is refused with these words, and checks that it has changed nothing.
pub fn assert_refused(api: &Api, mentions: &str) {
    wait_until_old(api);
    wait_until(&format!("a refusal said {mentions:?}"), || {
        let answer = api.send("POST", "catalog/rebuild", "");
        assert_eq!(answer.status, 503, "{answer:?}");
        answer.body["message"].as_str().unwrap().contains(mentions)
    });
    assert_eq!(status(api).catalog, CatalogState::Old);
}

fn assert_refused_without(api: &Api, nodes: &[String]) {
    let mut nodes = nodes.to_vec();
    nodes.sort();
    assert_refused(api, &format!("(--expel {})", nodes.join(",")));
}

/// The controller's whole machine: its catalog, and its own marks of that, even the one in its memory.
pub fn copy_machine(cluster: &TestCluster, is_restoring: bool) {
    copy_all_files(cluster, is_restoring);
    if is_restoring {
        // In a machine's image, the bookmark's time of change is the one that follows the mark.
        let (it, [_, mark]) = (fs::metadata(bookmark(cluster)).unwrap(), on_disk(cluster));
        let seal = [it.ctime(), it.ctime_nsec()].map(i64::to_le_bytes);
        let mark = fs::File::options().write(true).open(mark).unwrap();
        mark.write_all_at(seal.as_flattened(), MARK_BYTES).unwrap();
    }
}

const MARK_BYTES: u64 = 24;

fn copy_all_files(cluster: &TestCluster, is_restoring: bool) {
    copy_files(cluster, on_disk(cluster).into_iter().chain([bookmark(cluster)]), is_restoring);
}

fn bookmark(cluster: &TestCluster) -> PathBuf {
    cluster.process("c1").entry().data.join("catalog.bookmark")
}

/// A copy of the file is as void as one from an earlier boot.
pub fn reboot_controller(cluster: &TestCluster) {
    let copy = bookmark(cluster).with_extension("copy");
    fs::copy(bookmark(cluster), &copy).unwrap();
    fs::rename(copy, bookmark(cluster)).unwrap();
}

fn on_disk(cluster: &TestCluster) -> [PathBuf; 2] {
    let mark = cluster.dir().join("credentials/c1/catalog.mark");
    [cluster.process("c1").entry().data.join("catalog.redb"), mark]
}

fn copy_files(cluster: &TestCluster, files: impl IntoIterator<Item = PathBuf>, is_restoring: bool) {
    for file in files {
        let backup = cluster.dir().join(file.file_name().unwrap());
        let (from, to) = if is_restoring { (backup, file) } else { (file, backup) };
        fs::copy(from, to).unwrap();
    }
}

fn writes(uri: &str) -> bool {
    Client::connect(uri).and_then(|mut disk| disk.write(0, &[9; 4096])).is_ok()
}

#[test]
fn a_migration_that_was_aborted_stays_aborted_through_a_rebuild() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let source = api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    api.begin("m", "vm", "h2");
    assert_eq!(api.step("m", "abort").ok::<Migration>().state, MigrationState::Aborted);
    lose_catalog(&cluster);
    rebuild(api, &[]);

    // A worker that died before it heard of the abort starts its job again.
    let begun = api.post("migrations", json!({ "id": "m", "attachment": "vm", "to": "h2" }));
    let finished = api.step("m", "finish");
    assert!(writes(&source), "the source is fenced: {begun:?}, {finished:?}");
}

#[test]
fn migrations_that_were_finished_stay_so_through_a_rebuild() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["root", "data"], GIB);
    for (id, to) in [("out", "h2"), ("back", "h1")] {
        api.begin(id, "vm", to);
        api.step(id, "finish").ok::<Migration>();
    }
    lose_catalog(&cluster);
    rebuild(api, &[]);
    assert_eq!(api.begin("out", "vm", "h2").state, MigrationState::Finished);
    api.step("out", "finish").ok::<Migration>();
    assert_eq!(api.volume("data").owner.as_deref(), Some("h1"));
}

/// W170
#[test]
fn a_rebuild_during_a_migration_keeps_the_one_before() {
    for is_switched in [false, true] {
        let cluster = TestCluster::start();
        let api = &cluster.api;
        api.vm("vm", "h1", &["root", "data"], GIB);
        api.begin("out", "vm", "h2");
        api.step("out", "finish").ok::<Migration>();
        api.begin("back", "vm", "h1");
        if is_switched {
            api.step("back", "switch").ok::<Migration>();
        }
        lose_catalog(&cluster);
        rebuild(api, &[]);
        api.step("back", "finish").ok::<Migration>();
        assert_eq!(api.begin("out", "vm", "h2").state, MigrationState::Finished);
        api.step("out", "finish").ok::<Migration>();
        assert_eq!(api.volume("data").owner.as_deref(), Some("h1"));
    }
}

/// W170
#[test]
fn a_migration_that_only_an_old_catalog_knows_can_be_repeated_after_a_rebuild() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["disk"], GIB);
    for number in 0..12 {
        if number == 10 {
            kill(&cluster, &["c1"]);
            copy_machine(&cluster, false);
            cluster.revive("c1");
        }
        api.begin(&format!("m{number}"), "vm", ["h2", "h1"][number % 2]);
        api.step(&format!("m{number}"), "finish").ok::<Migration>();
    }
    kill(&cluster, &["c1"]);
    copy_machine(&cluster, true);
    cluster.revive("c1");
    rebuild(api, &[]);
    assert_eq!(api.begin("m0", "vm", "h2").state, MigrationState::Finished);
}

#[test]
fn an_old_catalog_that_one_stale_node_vouches_for_closes_no_running_vms_disk() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "disk");
    api.wait_healthy("disk");
    kill(&cluster, &["n3", "c1"]);
    copy_machine(&cluster, false);
    cluster.revive("c1");
    let uri = api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    write(&uri, 1);

    // The controller's machine is restored, and the first node that it hears has been away since.
    kill(&cluster, &["c1"]);
    ["n1", "n2"].iter().for_each(|node| cluster.process(node).pause().unwrap());
    copy_machine(&cluster, true);
    revive(&cluster, &["c1", "n3"]);
    let was_closed = comes_true(|| Client::connect(&uri).is_err());
    ["n1", "n2"].iter().for_each(|node| cluster.process(node).resume().unwrap());

    assert_eq!(rebuild(api, &[]).attachments, 1);
    let is_open = comes_true(|| writes(&uri));
    let (shown, problems) = (api.get("attachments/vm"), status(api).problems);
    assert!(!was_closed, "closed; open after the rebuild: {is_open}; {shown:?}, {problems:?}");
}

/// W5.
#[test]
fn an_old_catalog_that_one_stale_node_vouches_for_answers_no_call() {
    assert_answers_no_call(|cluster| copy_all_files(cluster, true));
}

#[test]
fn an_old_catalog_answers_no_call_after_a_reboot() {
    assert_answers_no_call(|cluster| {
        copy_machine(cluster, true);
        reboot_controller(cluster);
    });
}

#[test]
fn an_old_catalog_from_a_release_that_kept_no_bookmark_answers_no_call() {
    assert_answers_no_call(|cluster| {
        copy_all_files(cluster, true);
        fs::remove_file(bookmark(cluster)).unwrap();
        let [_, mark] = on_disk(cluster);
        fs::File::options().write(true).open(mark).unwrap().set_len(MARK_BYTES).unwrap();
    });
}

fn assert_answers_no_call(restore: fn(&TestCluster)) {
    let cluster = restore_beside_a_stale_node(restore);
    let lacks_it = || cluster.api.send("GET", "revocations", "").body["items"] == json!([]);
    assert!(!comes_true(lacks_it), "the old catalog has answered");
}

#[test]
fn a_controller_whose_files_are_restored_with_no_reboot_finds_that_out_by_itself() {
    let cluster =
        restore_beside_a_stale_node(|cluster| copy_files(cluster, on_disk(cluster), true));
    wait_until_old(&cluster.api);
    assert_eq!(cluster.api.send("POST", "catalog/trust", "").status, 503);
}

fn restore_beside_a_stale_node(restore: fn(&TestCluster)) -> TestCluster {
    let cluster = TestCluster::start();
    kill(&cluster, &["h1", "h2", "n3", "c1"]);
    copy_machine(&cluster, false);
    cluster.revive("c1");
    cluster.baton("cert revoke host h2").ok();

    kill(&cluster, &["c1", "n1", "n2"]);
    restore(&cluster);
    cluster.revive("c1");
    cluster.process("n3").start().unwrap();
    cluster
}

#[test]
fn a_rebooted_controller_goes_on_beside_one_node_at_the_operators_word() {
    let cluster = TestCluster::start();
    kill(&cluster, &["c1", "n1", "n2"]);
    reboot_controller(&cluster);
    cluster.revive("c1");
    assert!(status(&cluster.api).problems.iter().any(|it| it.advice.contains("catalog trust")));
    cluster.baton("catalog trust").ok();
    assert_eq!(cluster.api.send("GET", "revocations", "").status, 200);
}

/// W351.
#[test]
fn an_operators_word_that_was_refused_has_no_later_effect() {
    let cluster = TestCluster::start();
    kill(&cluster, &["c1", "n1", "n2", "n3"]);
    reboot_controller(&cluster);
    cluster.revive("c1");
    assert_eq!(cluster.api.send("POST", "catalog/trust", "").status, 503);
    cluster.process("n3").start().unwrap();
    let answers = || cluster.api.send("GET", "revocations", "").status == 200;
    assert!(!comes_true(answers), "the refused call has taken effect");
    cluster.baton("catalog trust").ok();
}

/// H395.
#[test]
fn a_rebooted_controller_goes_on_beside_one_node_if_a_peer_uses_the_catalog() {
    let etcd = Etcd::start();
    let (cluster, _) = cluster_on(&etcd);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let wait_until_current = |name| {
        let url = cluster.process(name).entry().api.unwrap();
        let api = baton_api::Client::new(&[url], cluster.token());
        wait_until(&format!("{name} used the catalog"), || {
            runtime.block_on(api.status()).is_ok_and(|it| it.catalog == CatalogState::Current)
        });
    };
    ["c1", "c2", "c3"].into_iter().for_each(wait_until_current);
    cluster.with_role(Role::Node).skip(1).for_each(|it| it.kill().unwrap());
    kill(&cluster, &["c1"]);
    reboot_controller(&cluster);
    cluster.revive("c1");
    wait_until_current("c1");
}

/// W280. A node saves its directory once a minute, so a power cut can take that back to before a backup.
#[test]
fn a_catalog_from_just_before_a_power_cut_answers_no_call() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "disk");
    kill(&cluster, &["h1", "h2", "c1"]);
    copy_machine(&cluster, false);
    let marks = NODES.map(|it| cluster.process(it).entry().data.join("directory"));
    let marks = marks.map(|file| (fs::read(&file).unwrap(), file));
    cluster.revive("c1");
    api.snapshot("later", &["disk"]);

    kill(&cluster, &["c1", "n1", "n2", "n3"]);
    copy_machine(&cluster, true);
    marks.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    reboot_controller(&cluster);
    NODES.iter().for_each(|it| cluster.forget_boot(it));
    revive(&cluster, &["c1", "n1", "n2", "n3"]);
    wait_until("the catalog was found out", || {
        assert_ne!(
            api.send("GET", "snapshots/later", "").status,
            404,
            "the old catalog has answered"
        );
        status(api).catalog == CatalogState::Old
    });
}

/// W540. A folder in the file's place fails each save of a mark.
#[test]
fn no_controller_confirms_a_call_that_two_racks_are_up_to_witness_and_do_not() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    // Each controller's commits so far have their witnesses.
    for api in &apis {
        api.post("backup-schedules", json!({ "repository": "/r", "every_s": 3600 })).ok::<Value>();
    }
    let files = ["n2", "n3"].map(|it| cluster.process(it).entry().data.join("catalog-marks"));
    let spoil = |file: &PathBuf| {
        wait_until("the file was replaced", || {
            drop(fs::remove_file(file));
            fs::create_dir(file).is_ok()
        });
    };
    files.iter().for_each(spoil);
    // Only the first of these has anything to commit.
    let withdraw = |api: &Api| api.send("DELETE", "default-backup-schedule", "");
    for api in &apis {
        let answer = withdraw(api);
        assert_eq!(answer.status, 503, "{answer:?}");
        let problems = status(api).problems;
        assert!(problems.iter().any(|it| it.message.ends_with("mark: n2, n3")), "{problems:?}");
    }

    fs::remove_dir(&files[0]).unwrap();
    assert_eq!(withdraw(&apis[0]).status, 204);
    assert!(!status(&apis[0]).problems.iter().any(|it| it.message.contains("catalog's mark")));

    // With one rack up, calls are needed more than witnesses.
    spoil(&files[0]);
    kill(&cluster, &["n2", "n3"]);
    wait_until("a call was confirmed", || withdraw(&apis[0]).status == 204);
}

/// W946.
#[test]
fn a_controller_that_reaches_one_rack_confirms_only_the_calls_that_recovery_needs() {
    let cluster = TestCluster::start();
    let mark_host = || cluster.api.send("PATCH", "hosts/h1", r#"{"maintenance":true}"#);
    kill(&cluster, &["n2", "n3"]);
    wait_until("they were missed", || {
        status(&cluster.api).nodes.iter().filter(|it| it.up).count() == 1
    });
    let answer = mark_host();
    assert!(answer.status == 503 && answer.body.to_string().contains("n2"), "{answer:?}");
    cluster.baton("invite n4 --as node").ok();
    cluster.revive("n2");
    wait_until("it was confirmed", || mark_host().status == 200);
}

#[test]
fn a_restore_does_not_undo_a_cut_off_controllers_invitation_unnoticed() {
    baton_known_bug::known_bug!("W946" fails with "the invitation is gone");
    let cluster = TestCluster::start();
    kill(&cluster, &["h1", "h2", "n1", "n2", "n3"]);
    cluster.process("c1").pause().unwrap();
    copy_machine(&cluster, false);
    cluster.process("c1").resume().unwrap();
    cluster.baton("invite later --as host").ok();
    kill(&cluster, &["c1"]);

    copy_machine(&cluster, true);
    reboot_controller(&cluster);
    revive(&cluster, &["c1", "n1", "n2", "n3"]);
    wait_until("the catalog was found out", || {
        let answer = cluster.api.send("DELETE", "invitations/later", "");
        assert_ne!(answer.status, 404, "the invitation is gone, and nothing says so");
        status(&cluster.api).catalog == CatalogState::Old
    });
}

/// W280. The call changes no log, and the power fails as soon as it is answered.
#[test]
fn a_restored_controller_waits_for_a_witness_of_its_last_call_though_most_nodes_are_up() {
    let shape = Shape { nodes: 5, racks: 5, ..Shape::default() };
    let mut cluster = TestCluster::on_volatile_disks(&shape, &Program::at(BATON));
    // The controller goes on running, since nodes save a new run's mark at once.
    kill(&cluster, &["h1", "h2", "n1", "n2", "n3"]);
    cluster.process("c1").pause().unwrap();
    copy_machine(&cluster, false);
    cluster.process("c1").resume().unwrap();
    cluster.baton("invite later --as host").ok();
    cluster.disks.iter().for_each(|disk| disk.cut_power());
    kill(&cluster, &["c1", "n4", "n5"]);
    cluster.disks.iter_mut().for_each(|disk| disk.restore_power());

    copy_machine(&cluster, true);
    reboot_controller(&cluster);
    revive(&cluster, &["c1", "n1", "n2", "n3"]);
    // Each call waits a second for the catalog to be confirmed.
    (0..3).for_each(|_| assert_eq!(cluster.api.send("GET", "volumes", "").status, 503));
    cluster.process("n4").start().unwrap();
    wait_until_old(&cluster.api);
}

/// K31.
#[test]
fn a_controller_and_a_node_that_are_restored_together_let_no_rebuild_undo_a_revocation_unasked() {
    let cluster = TestCluster::start();
    cluster.baton("cert revoke host first --in-advance").ok();
    kill(&cluster, &["h1", "h2", "n1", "n3", "c1"]);
    copy_machine(&cluster, false);
    let go_back = crate::roster::back_up(&cluster, "n1");
    revive(&cluster, &["c1", "n1"]);
    cluster.baton("cert revoke host h2").ok();

    kill(&cluster, &["c1", "n1", "n2"]);
    copy_machine(&cluster, true);
    go_back();
    cluster.forget_boot("n1");
    revive(&cluster, &["c1", "n1"]);
    wait_until("n1 had met the old catalog", || cluster.api.get("nodes/n1").body["up"] == true);
    lose_catalog(&cluster);
    cluster.revive("n3");
    rebuild_with(&cluster, "--expel n2");
    if status(&cluster.api).catalog == CatalogState::Old {
        cluster.revive("n2");
        rebuild(&cluster.api, &[]);
    }
    assert!(cluster.baton("cert revoked").ok().contains("h2"), "the revocation is undone");
}

#[test]
fn a_deleted_volume_stays_deleted_through_a_rebuild() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "secret");
    visiting(api, "secret", |uri| write(uri, 1));
    kill(&cluster, &NODES);
    let answer = api.send("DELETE", "volumes/secret", "");
    lose_catalog(&cluster);
    revive(&cluster, &NODES);
    let mut report = rebuild(api, &[]);
    if answer.status != 204 {
        assert_eq!(answer.status, 503, "{answer:?}");
        assert_eq!(api.delete("volumes/secret").status, 204);
        lose_catalog(&cluster);
        report = rebuild(api, &[]);
    }
    assert_eq!(api.get("volumes/secret").status, 404, "{report:?}");
}

#[test]
fn a_connection_is_not_answered_with_an_empty_path_while_its_host_is_away_after_a_rebuild() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "disk");
    let new = json!({ "name": "c", "attachment": "vm", "host": "h1" });
    let first = api.post("volumes/disk/connections", new.clone());
    kill(&cluster, &["h1"]);
    lose_catalog(&cluster);
    rebuild(api, &[]);

    let again = api.send("POST", "volumes/disk/connections", &new.to_string());
    assert!(again.status == 503 || again == first, "{again:?}");
}

#[test]
fn a_repeated_migration_or_attachment_is_not_answered_without_its_exports_after_a_rebuild() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let source = api.vm("vm", "h1", &["disk"], GIB).exports;
    let destination = api.begin("move", "vm", "h2").exports;
    kill(&cluster, &["h1", "h2"]);
    lose_catalog(&cluster);
    rebuild(api, &[]);

    let repeats = [
        ("migrations", json!({ "id": "move", "attachment": "vm", "to": "h2" }), destination),
        ("attachments", json!({ "name": "vm", "host": "h1", "volumes": ["disk"] }), source),
    ];
    for (path, body, _) in &repeats {
        let again = api.send("POST", path, &body.to_string());
        assert_eq!(again.status, 503, "{again:?}");
    }
    revive(&cluster, &["h1", "h2"]);
    for (path, body, exports) in repeats {
        assert_eq!(api.post(path, body).body["exports"], json!(exports));
    }
}

#[test]
fn a_backup_from_just_before_a_power_cut_is_found_out_by_nodes_that_were_up_after_it() {
    let cluster = TestCluster::start();
    let (api, controller) = (&cluster.api, cluster.process("c1"));
    // As a snapshot of the controller's machine takes it, with no restart.
    controller.pause().unwrap();
    copy_machine(&cluster, false);
    controller.resume().unwrap();
    let uri = api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    write(&uri, 1);
    thread::sleep(Duration::from_secs(5));

    kill(&cluster, &["c1", "n1", "n2", "n3"]);
    copy_machine(&cluster, true);
    // As the guide says, the nodes start first.
    NODES.iter().for_each(|node| cluster.process(node).start().unwrap());
    cluster.revive("c1");
    let is_found_out = comes_true(|| status(api).catalog == CatalogState::Old);
    let (is_open, volume) = (Client::connect(&uri).is_ok(), api.send("GET", "volumes/disk", ""));
    assert!(is_found_out && is_open, "the VM's disk is open: {is_open}; {volume:?}");
}

#[test]
fn a_connection_that_was_never_answered_can_be_deleted_after_a_rebuild() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    ["root", "extra"].into_iter().for_each(|name| drop(create(api, name)));
    let new = json!({ "name": "c", "attachment": "vm", "host": "h1" });
    api.post("volumes/root/connections", new.clone()).ok::<Value>();
    kill(&cluster, &["n2", "n3"]);
    assert_eq!(api.send("POST", "volumes/extra/connections", &new.to_string()).status, 503);
    revive(&cluster, &["n2", "n3"]);
    wait_until("the reconciler had finished it", || api.volume("extra").owner.is_some());
    lose_catalog(&cluster);
    rebuild(api, &[]);

    let again = api.send("POST", "volumes/extra/connections", &new.to_string());
    assert_eq!(api.delete("volumes/extra/connections/c").status, 204);
    assert_eq!(api.volume("extra").attachment, None, "and its repeat got {again:?}");
}

#[test]
fn a_host_that_is_connected_and_idle_can_be_migrated_to_after_etcd_is_emptied_and_rebuilt() {
    let etcd = Etcd::start();
    let (_cluster, apis) = cluster_on(&etcd);
    let api = &apis[0];
    api.vm("vm", "h1", &["disk"], GIB);
    etcd.control("del --prefix baton/");
    let report = rebuild(api, &[]);
    assert!(report.absent.is_empty(), "{report:?}");

    let begin = json!({ "id": "m", "attachment": "vm", "to": "h2" }).to_string();
    let mut answer = None;
    let has_begun =
        comes_true(|| answer.insert(api.send("POST", "migrations", &begin)).status == 200);
    assert!(has_begun, "{answer:?}, {:?}, {:?}", api.get("hosts").body, status(api).problems);
}

fn back_up_catalog(cluster: &TestCluster) {
    kill(cluster, &["c1"]);
    copy_machine(cluster, false);
    cluster.revive("c1");
}

/// `db` is healthy and has a 1. Returns its nodes, and the other three.
fn one_volume_on_six_nodes(cluster: &TestCluster) -> (Vec<String>, Vec<String>) {
    let api = &cluster.api;
    create(api, "db");
    visiting(api, "db", |uri| write(uri, 1));
    api.wait_healthy("db");
    let own = nodes_of(api, "db");
    let others = (1..=6).map(|it| format!("n{it}")).filter(|it| !own.contains(it)).collect();
    (own, others)
}

fn restore_catalog(cluster: &TestCluster) {
    kill(cluster, &["c1"]);
    copy_machine(cluster, true);
    cluster.revive("c1");
    assert_eq!(cluster.api.post("catalog/distrust", Value::Null).status, 204);
}

/// W79. A rebuild without these nodes would leave the volume out, and then confirm its deletion.
#[test]
fn a_rebuild_waits_for_every_node_and_confirms_no_deletion_meanwhile() {
    let cluster = six_nodes();
    let api = &cluster.api;
    let (own, _) = one_volume_on_six_nodes(&cluster);
    api.snapshot("daily", &["db"]);
    kill(&cluster, &own);
    lose_catalog(&cluster);
    assert_refused_without(api, &own);
    api.post("catalog/rebuild", json!({ "accept_incomplete": true })).refused(400, "--expel");
    cluster.baton("catalog rebuild --accept-incomplete").failed(2, "--expel");
    api.post("catalog/rebuild", json!({ "expel": ["n9"] })).refused(404, "n9");
    let paths = ["snapshots/daily", "volumes/db"];
    assert_eq!(paths.map(|path| api.send("DELETE", path, "").status), [503; 2]);

    revive(&cluster, &own[..2]);
    assert_refused_without(api, &own[2..]);
    assert!(cluster.baton("catalog rebuild --dry-run").ok().contains("would be refused"));
    revive(&cluster, &own[2..]);
    let Rebuild { volumes, snapshots, .. } = rebuild(api, &[]);
    assert_eq!((volumes, snapshots, visiting(api, "db", first_byte)), (1, 1, 1));
    assert_eq!(paths.map(|path| api.delete(path).status), [204; 2]);
    lose_catalog(&cluster);
    rebuild(api, &[]);
    assert_eq!(paths.map(|path| api.get(path).status), [404; 2]);
}

#[test]
fn a_vm_keeps_a_disk_whose_nodes_are_away_and_moves_with_it_afterwards() {
    let cluster = six_nodes();
    let api = &cluster.api;
    let (near, far) = two_volumes_apart(api);
    let uri = api.vm("vm", "h1", &[&near, &far], GIB).exports[&far].clone();
    let (mut disk, away) = (Client::connect(&uri).unwrap(), nodes_of(api, &far));
    kill(&cluster, &away);
    let held = thread::spawn(move || disk.write(0, &[2; 4096]));
    lose_catalog(&cluster);
    assert_refused_without(api, &away);
    assert!(!held.is_finished());

    revive(&cluster, &away);
    rebuild(api, &[]);
    held.join().unwrap().unwrap();
    let moved = api.begin("m", "vm", "h2").exports;
    api.step("m", "finish").ok::<Migration>();
    assert_eq!((moved.len(), first_byte(&moved[&far])), (2, 2));
}

#[test]
fn nodes_whose_drives_hang_count_as_absent() {
    let cluster = six_nodes();
    let api = &cluster.api;
    let uri = api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    let (mut disk, holders) = (Client::connect(&uri).unwrap(), nodes_of(api, "disk"));
    holders.iter().for_each(|node| delay_disk(&cluster, node, 20_000));
    let held = thread::spawn(move || disk.write(0, &[7; 4096]));
    lose_catalog(&cluster);
    assert_refused(api, "a rebuild of the catalog needs every");
    holders.iter().for_each(|node| delay_disk(&cluster, node, 0));
    held.join().unwrap().unwrap();
    assert_eq!((rebuild(api, &[]).attachments, first_byte(&uri)), (1, 7));
}

#[test]
fn a_catalog_that_works_is_not_given_up_for_a_rebuild_that_would_be_refused() {
    let cluster = TestCluster::start();
    create(&cluster.api, "db");
    kill(&cluster, &["n3"]);
    cluster.baton("catalog rebuild --force").failed(7, "--expel n3");
    cluster.baton("catalog rebuild --expel n3").failed(4, "cert revoke");
    assert_eq!(cluster.api.get("nodes/n3").ok::<Node>().mode, NodeMode::Active);
}

#[test]
fn an_expelled_nodes_volumes_heal_elsewhere_and_its_return_changes_nothing() {
    let cluster = six_nodes();
    let api = &cluster.api;
    let (own, _) = one_volume_on_six_nodes(&cluster);
    kill(&cluster, &own[..1]);
    lose_catalog(&cluster);
    wait_until_old(api);
    assert!(
        cluster.baton(&format!("catalog rebuild --expel {}", own[0])).ok().contains("expelled")
    );
    cluster.baton(&format!("catalog rebuild --expel {}", own[0])).ok();
    visiting(api, "db", |uri| write(uri, 2));
    wait_until("it had left the node", || !nodes_of(api, "db").contains(&own[0]));
    api.wait_healthy("db");
    cluster.process(&own[0]).start().unwrap();
    assert!(!comes_true(|| status(api).catalog == CatalogState::Old));
    assert_eq!(visiting(api, "db", first_byte), 2);
}

#[test]
fn a_volume_that_ends_with_its_expelled_nodes_keeps_its_remnant() {
    let cluster = six_nodes();
    let api = &cluster.api;
    let (own, _) = one_volume_on_six_nodes(&cluster);
    kill(&cluster, &own[..2]);
    lose_catalog(&cluster);
    let report = rebuild(api, &own[..2]);
    assert!(report.notes.iter().any(|it| it.contains("volume db has ended")), "{report:?}");
    assert_eq!((report.volumes, api.get("volumes/db").status), (0, 404));
    assert_eq!(api.get("volumes/db.v1/copies").body["copies"][0]["node"], own[2]);
    cluster.baton("volume salvage db --accept-data-loss").ok();
    assert_eq!(visiting(api, "db", first_byte), 1);
}

/// W62. Two rebuilds that shared no node could each undo what the other had confirmed.
#[test]
fn a_backup_is_not_rebuilt_without_the_nodes_that_have_gone_on() {
    let cluster = six_nodes();
    let api = &cluster.api;
    let (own, others) = one_volume_on_six_nodes(&cluster);
    back_up_catalog(&cluster);
    kill(&cluster, &others);
    lose_catalog(&cluster);
    assert_refused_without(api, &others);
    revive(&cluster, &others);
    rebuild(api, &[]);
    visiting(api, "db", |uri| write(uri, 2));

    kill(&cluster, &own);
    restore_catalog(&cluster);
    assert_refused_without(api, &own);
    assert_eq!(api.send("DELETE", "volumes/db", "").status, 503);
    revive(&cluster, &own);
    rebuild(api, &[]);
    assert_eq!(visiting(api, "db", first_byte), 2);
    assert_eq!(api.delete("volumes/db").status, 204);
    restore_catalog(&cluster);
    assert_eq!(rebuild(api, &[]).volumes, 0, "it is back");
}

/// W62. No tombstone is left, and the one copy has never heard of the deletions.
#[test]
fn deletions_outlast_a_lost_catalog_and_the_removal_of_all_nodes_that_heard_of_them() {
    let cluster = TestCluster::with(Shape { nodes: 9, ..Shape::default() });
    let api = &cluster.api;
    write(&api.vm("vm", "h1", &["db"], GIB).exports["db"], 1);
    api.snapshot("daily", &["db"]);
    api.wait_healthy("db");
    let nodes = nodes_of(api, "db");
    kill(&cluster, &[&nodes[0], "h1"]);
    let paths = ["attachments/vm", "snapshots/daily", "volumes/db"];
    assert_eq!(paths.map(|path| api.delete(path).status), [204; 3]);
    for node in &nodes[1..] {
        cluster.baton(&format!("node remove {node} --timeout 60")).ok();
        _ = cluster.process(node).kill();
    }
    lose_catalog(&cluster);
    revive(&cluster, &nodes[..1]);
    let report = rebuild(api, &[]);
    assert_eq!(paths.map(|path| api.get(path).status), [404; 3], "it is back: {report:?}");

    let remnant = api.get("snapshots").body["items"][0]["name"].as_str().unwrap().to_owned();
    for path in [&format!("snapshots/{remnant}"), "volumes/db.v1"] {
        assert_eq!(api.delete(path).status, 204);
    }
    let replicas = || api.get(&format!("nodes/{}", nodes[0])).ok::<Node>().replicas;
    wait_until("the remnant was erased", || replicas() == 0);
}

#[test]
fn no_kind_of_deletion_is_confirmed_or_done_until_the_volumes_log_has_it() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    ["plain", "held"].iter().for_each(|name| drop(create(api, name)));
    ["idle", "exported"].iter().for_each(|name| drop(api.snapshot(name, &["held"])));
    let export = api.export("exported", "h2", None)["held"].clone();
    api.vm("vm", "h1", &["disk"], GIB);
    kill(&cluster, &["n1", "n2"]);
    let closing = "snapshots/exported/exports/h2";
    let paths =
        ["attachments/vm", "volumes/disk", "volumes/plain", "volumes/held", "snapshots/idle"];
    for path in paths.iter().chain(&["attachments/vm", closing]) {
        assert_eq!(api.send("DELETE", path, "").status, 503, "{path}");
    }

    // Neither the catalog of that time nor the node that was up has anything that could erase later.
    back_up_catalog(&cluster);
    lose_catalog(&cluster);
    revive(&cluster, &["n1", "n2"]);
    rebuild(api, &[]);
    restore_catalog(&cluster);
    rebuild(api, &[]);
    assert_eq!((paths.map(|path| api.get(path).status), first_byte(&export)), ([200; 5], 0));

    kill(&cluster, &["n3", "h1", "h2"]);
    paths.iter().chain(&[closing]).for_each(|path| assert_eq!(api.delete(path).status, 204));
    kill(&cluster, &["n1"]);
    lose_catalog(&cluster);
    revive(&cluster, &["n3", "h1", "h2"]);
    assert_eq!(rebuild(api, &["n1".into()]).snapshot_exports, 0);
    assert_eq!(paths.map(|path| api.get(path).status), [404; 5]);
}

#[test]
fn a_volume_whose_nodes_are_revoked_can_be_detached_and_deleted() {
    let cluster = six_nodes();
    let api = &cluster.api;
    api.vm("vm", "h1", &["lost"], GIB);
    api.snapshot("daily", &["lost"]);
    let gone = nodes_of(api, "lost")[..2].to_vec();
    kill(&cluster, &gone);
    let paths = ["attachments/vm", "volumes/lost", "snapshots/daily"];
    for node in &gone {
        assert_eq!(paths.map(|path| api.send("DELETE", path, "").status), [503; 3]);
        cluster.baton(&format!("cert revoke node {node} --accept-data-loss")).ok();
    }
    assert_eq!(paths.map(|path| api.delete(path).status), [204; 3]);
    lose_catalog(&cluster);
    rebuild(api, &[]);
    for collection in ["attachments", "volumes", "snapshots"] {
        assert_eq!(api.get(collection).body["items"], json!([]));
    }
}

/// Puts an empty folder in the place of this one, or puts it back.
fn swap_mount(folder: &Path) {
    let away = folder.with_extension("unmounted");
    match away.exists() {
        true => fs::remove_dir_all(folder).and_then(|()| fs::rename(away, folder)).unwrap(),
        false => fs::rename(folder, away).and_then(|()| fs::create_dir(folder)).unwrap(),
    }
}

/// n1 has the last copy of `db`, and starts with no drive mounted once the catalog is lost.
fn hide_a_last_copy() -> TestCluster {
    let cluster = TestCluster::with(Shape { drives_per_node: 2, ..Shape::default() });
    let api = &cluster.api;
    create(api, "db");
    visiting(api, "db", |uri| write(uri, 1));
    api.wait_healthy("db");
    kill(&cluster, &["n2", "n3"]);
    wait_until("they were missed", || status(api).nodes.iter().filter(|it| it.up).count() == 1);
    ["n2", "n3"].iter().for_each(|node| cluster.process(node).empty_data().unwrap());
    revive(&cluster, &["n2", "n3"]);
    wait_until("they were admitted", || status(api).nodes.iter().all(|it| it.up));
    // It is answered once the nodes have a roster, which by then has the new disks.
    cluster.baton("cert revoke host h2").ok();

    kill(&cluster, &["n1"]);
    lose_catalog(&cluster);
    cluster.process("n1").entry().drives.iter().for_each(|drive| swap_mount(drive));
    cluster.process("n1").start().unwrap();
    assert_refused(api, "a drive that n1 can't read");
    cluster
}

#[test]
fn a_rebuild_waits_for_a_drive_that_may_hide_a_last_copy() {
    let cluster = hide_a_last_copy();
    kill(&cluster, &["n1"]);
    cluster.process("n1").entry().drives.iter().for_each(|drive| swap_mount(drive));
    cluster.revive("n1");
    assert_eq!(rebuild(&cluster.api, &[]).volumes, 1);
    cluster.baton("volume salvage db --accept-data-loss").ok();
    assert_eq!(visiting(&cluster.api, "db", first_byte), 1);
}

#[test]
fn a_drive_that_holds_up_a_rebuild_can_be_written_off_without_a_catalog() {
    let cluster = hide_a_last_copy();
    cluster.baton("node drive write-off n1 --accept-data-loss").ok();
    assert_eq!(rebuild(&cluster.api, &[]).nodes, 3);
}

#[test]
fn disks_that_return_with_later_facts_than_the_rebuild_saw_call_for_another() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "db");
    api.wait_healthy("db");
    kill(&cluster, &["n1"]);
    api.snapshot("daily", &["db"]);
    let swap = || {
        kill(&cluster, &["n2", "n3"]);
        ["n2", "n3"].iter().for_each(|node| swap_mount(&cluster.process(node).entry().data));
        revive(&cluster, &["n2", "n3"]);
    };
    lose_catalog(&cluster);
    swap();
    cluster.revive("n1");
    let report = rebuild(api, &[]);
    assert!(report.notes.iter().any(|it| it.contains("db has too few disks")), "{report:?}");
    swap();
    assert_eq!((report.snapshots, rebuild(api, &[]).snapshots), (0, 1));
}

/// One of a volume's nodes misses its deletion, and another goes back to before it. Returns the third,
/// which is dead. The catalog is lost too.
fn lose_both_disks_with_a_deletion(cluster: &TestCluster) -> String {
    let api = &cluster.api;
    create(api, "secret");
    api.wait_healthy("secret");
    let [dead, old, laggard] = <[String; 3]>::try_from(nodes_of(api, "secret")).unwrap();
    kill(cluster, &[&old]);
    let go_back = crate::roster::back_up(cluster, &old);
    cluster.revive(&old);
    api.wait_healthy("secret");
    kill(cluster, &[&laggard]);
    assert_eq!(api.delete("volumes/secret").status, 204);

    kill(cluster, &[&dead, &old]);
    go_back();
    cluster.forget_boot(&old);
    lose_catalog(cluster);
    revive(cluster, &[&old, &laggard]);
    dead
}

/// H96.
#[test]
fn a_deleted_volume_stays_deleted_though_both_disks_that_logged_that_are_lost() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let dead = lose_both_disks_with_a_deletion(&cluster);
    rebuild_with(&cluster, &format!("--expel {dead} --accept-data-loss")).ok();
    assert!(!cluster.baton("volume list").ok().contains("secret"), "it is back");
}

#[test]
fn with_no_spare_witness_a_rebuild_does_not_expel_the_last_node_with_a_deletion_unasked() {
    let cluster = TestCluster::start();
    let dead = lose_both_disks_with_a_deletion(&cluster);
    rebuild_with(&cluster, &format!("--expel {dead}")).failed(4, "--accept-data-loss");
    let report = rebuild_with(&cluster, &format!("--expel {dead} --dry-run")).stdout;
    assert!(report.contains("or deletion that only"), "{report}");
    cluster.revive(&dead);
    assert_eq!(rebuild(&cluster.api, &[]).volumes, 0);
}
