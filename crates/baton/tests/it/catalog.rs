//! A catalog that is lost, or restored from a backup, under running VMs.

use std::collections::BTreeSet;
use std::fs;
use std::thread;

use baton_api::{Attachment, CatalogState, Exports, Migration, MigrationState, Node, NodeMode};
use baton_api::{Page, Rebuild, RebuildOutcome, Severity, Status, Volume};
use baton_local::{Role, Shape};
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::etcd::{Etcd, cluster_on};
use crate::harness::{Answer, Api, GIB, Load, TestCluster, fetch, run, wait_until};

fn write(uri: &str, byte: u8) {
    Client::connect(uri).unwrap().write(0, &[byte; 4096]).unwrap();
}

fn first_byte(uri: &str) -> u8 {
    Client::connect(uri).unwrap().read(0, 4096).unwrap()[0]
}

fn create(api: &Api, name: &str) -> Volume {
    api.post("volumes", json!({ "name": name, "size_bytes": GIB })).ok()
}

/// Runs `visit` on the volume's export, while it is attached for the purpose.
fn visiting<T>(api: &Api, volume: &str, visit: impl FnOnce(&str) -> T) -> T {
    let new = json!({ "name": "visit", "host": "h1", "volumes": [volume] });
    let result = visit(&api.post("attachments", new).ok::<Attachment>().exports[volume]);
    assert_eq!(api.delete("attachments/visit").status, 204);
    result
}

fn connect(api: &Api, volume: &str, name: &str, host: &str) -> Answer {
    let new = json!({ "name": name, "attachment": "nova", "host": host });
    api.post(&format!("volumes/{volume}/connections"), new)
}

fn items(api: &Api, collection: &str) -> Vec<Value> {
    api.get(&format!("{collection}?limit=1000")).ok::<Page<Value>>().items
}

/// All that the API says which a rebuild must leave as it was.
fn listing(api: &Api) -> Value {
    let list = |collection, fields: &[&str]| -> Vec<Value> {
        let pick = |item: Value| fields.iter().map(|&it| (it, item[it].clone())).collect();
        items(api, collection).into_iter().map(pick).collect()
    };
    let mut attachments = items(api, "attachments");
    for connections in attachments.iter_mut().filter_map(|it| it["connections"].as_array_mut()) {
        connections.sort_by_key(Value::to_string);
    }
    let mut migrations = items(api, "migrations");
    migrations.retain(|it| it["state"] == "open" || it["state"] == "switched");
    json!({
        "volumes": list("volumes", &["name", "id", "size_bytes", "owner", "attachment", "limits", "from"]),
        "attachments": attachments,
        "migrations": migrations,
        "snapshots": list("snapshots", &["name", "volumes", "created", "exported"]),
        "nodes": list("nodes", &["name", "rack", "address", "shards", "mode"]),
        "revocations": items(api, "revocations"),
    })
}

#[track_caller]
fn assert_listed(api: &Api, expected: &Value) {
    for (collection, found) in listing(api).as_object().unwrap() {
        assert_eq!(*found, expected[collection], "{collection} differ");
    }
}

fn replicas(api: &Api, node: &str) -> u64 {
    api.get(&format!("nodes/{node}")).ok::<Node>().replicas
}

fn rebuild(api: &Api) -> Rebuild {
    api.post("catalog/rebuild", Value::Null).ok()
}

/// Waits until the controller knows, and checks that it then refuses changes and says what to do.
#[track_caller]
fn assert_held(api: &Api) {
    let status = || api.get("status").ok::<Status>();
    wait_until("the catalog was found out", || status().catalog == CatalogState::Old);
    let problem = status().problems.remove(0);
    assert!(problem.severity == Severity::Critical && problem.advice.contains("catalog rebuild"));
    let new = json!({ "name": "new", "size_bytes": GIB }).to_string();
    for (method, path) in [("POST", "volumes"), ("DELETE", "volumes/idle"), ("GET", "volumes/idle")]
    {
        let answer = api.send(method, path, &new);
        assert_eq!(answer.status, 503, "{answer:?}");
        assert!(answer.body["message"].as_str().unwrap().contains("catalog/rebuild"), "{answer:?}");
    }
}

/// The controller's whole machine: its catalog, and its own mark of that.
fn copy_machine(cluster: &TestCluster, is_restoring: bool) {
    cluster.process("c1").kill().unwrap();
    crate::rebuilds::copy_machine(cluster, is_restoring);
    cluster.revive("c1");
}

fn lose_catalog(cluster: &TestCluster) {
    cluster.process("c1").kill().unwrap();
    cluster.process("c1").empty_data().unwrap();
    cluster.revive("c1");
}

/// What there is before a backup. [`Fleet::start`] changes every part of it.
fn populate(api: &Api) {
    api.vm("moved", "h1", &["moved"], GIB);
    api.begin("ends-later", "moved", "h2");
    api.vm("stopped", "h2", &["idle"], GIB);
    ["deleted", "reborn"].into_iter().for_each(|name| drop(create(api, name)));
    api.snapshot("forgotten", &["idle"]);
    api.export("forgotten", "h1", None);
}

/// One of everything that a catalog holds, with VMs at work.
struct Fleet {
    busy: [String; 3],
    loads: Vec<Load>,
    destination: Exports,
    backup: Exports,
    ids: BTreeSet<u64>,
    listed: Value,
}

impl Fleet {
    fn start(api: &Api) -> Self {
        Self::idle(api).at_work()
    }

    fn at_work(self) -> Self {
        Self { loads: self.busy.iter().map(|uri| Load::start(uri)).collect(), ..self }
    }

    fn idle(api: &Api) -> Self {
        let mut ids = BTreeSet::from_iter(["deleted", "reborn"].map(|name| api.volume(name).id));
        let moved = api.step("ends-later", "finish").ok::<Migration>().exports;
        let ends = ["snapshots/forgotten/exports/h1", "snapshots/forgotten", "attachments/stopped"];
        for path in ends.into_iter().chain(["volumes/deleted", "volumes/reborn"]) {
            assert_eq!(api.delete(path).status, 204);
        }
        create(api, "reborn");
        let change = json!({ "size_bytes": 2 * GIB, "limits": { "iops": 9000 } });
        api.call("PATCH", "volumes/reborn", change).ok::<Volume>();

        // Its disks are in no order of name or id, and one has a generation of its own.
        ["web-b", "web-c"].into_iter().for_each(|name| drop(create(api, name)));
        api.vm("web", "h1", &["web-z", "web-b"], GIB);
        let web = api.call("PUT", "attachments/web/volumes/web-c", Value::Null).ok::<Attachment>();
        write(&web.exports["web-b"], 1);
        api.snapshot("monday", &["web-c", "web-b"]);
        write(&web.exports["web-b"], 2);
        api.snapshot("tuesday", &["web-b", "web-z"]);
        let backup = api.export("tuesday", "h2", Some("monday"));
        api.clone_of("monday", "web-b", "clone");
        let destination = api.begin("open", "web", "h2").exports;

        api.vm("db", "h2", &["db-log", "db-data"], GIB);
        let db = api.begin("switched", "db", "h1").exports;
        write(&db["db-log"], 1);

        // As Cinder does it: one move that was given up, and one that is half begun.
        ["nova-a", "nova-b"].into_iter().for_each(|name| drop(create(api, name)));
        for (volume, name, host) in [
            ("nova-b", "c1", "h1"),
            ("nova-a", "c2", "h1"),
            ("nova-a", "c3", "h2"),
            ("nova-b", "c4", "h2"),
        ] {
            connect(api, volume, name, host).ok::<Value>();
        }
        assert_eq!(api.delete("volumes/nova-b/connections/c4").status, 204);
        connect(api, "nova-a", "c5", "h2").ok::<Value>();

        create(api, "image");
        visiting(api, "image", |uri| write(uri, 3));
        api.snapshot("golden", &["image"]);
        visiting(api, "image", |uri| write(uri, 4));
        api.post("volumes/image/revert", json!({ "snapshot": "golden" })).ok::<Volume>();
        ids.insert(api.volume("image").id);
        assert_eq!(api.delete("volumes/image").status, 204);
        api.post("revocations", json!({ "role": "host", "name": "stolen", "in_advance": true }))
            .ok::<Value>();

        let busy = [&moved["moved"], &db["db-data"], &web.exports["web-z"]].map(String::clone);
        ids.extend(items(api, "volumes").iter().map(|it| it["id"].as_u64().unwrap()));
        Self { busy, loads: Vec::new(), destination, backup, ids, listed: listing(api) }
    }

    /// Everything is as it was, and can be carried on.
    fn check(mut self, api: &Api, report: &Rebuild) {
        let Rebuild { volumes, attachments, migrations, snapshots, snapshot_exports, .. } = *report;
        assert_eq!(
            [volumes, attachments, migrations, snapshots, snapshot_exports],
            [11, 4, 3, 3, 1]
        );
        assert!(report.missing.is_empty() && report.notes.is_empty(), "{report:?}");
        assert_listed(api, &self.listed);
        let ended = api.step("ends-later", "finish").ok::<Migration>();
        assert_eq!(ended.state, MigrationState::Finished);
        api.step("switched", "abort").refused(409, "has switched");
        api.step("switched", "finish").ok::<Migration>();
        connect(api, "nova-b", "c6", "h2").ok::<Value>();
        for source in ["nova-b/connections/c1", "nova-a/connections/c2"] {
            assert_eq!(api.delete(&format!("volumes/{source}")).status, 204);
        }
        assert_eq!(api.volume("nova-b").owner.unwrap(), "h2");

        let new = create(api, "new");
        assert!(self.ids.iter().all(|&old| old < new.id));
        assert_eq!(visiting(api, "new", first_byte), 0);
        assert!(api.volume("new").generation > report.ids_above);
        api.clone_of("golden", "image", "from-golden");
        assert_eq!(visiting(api, "from-golden", first_byte), 3);
        assert_eq!(visiting(api, "clone", first_byte), 1);
        assert_eq!(first_byte(&self.backup["web-b"]), 2);

        let written = self.loads.pop().unwrap().stop();
        api.step("open", "finish").ok::<Migration>();
        written.assert_on(&self.destination["web-z"]);
        for (load, uri) in self.loads.into_iter().zip(self.busy) {
            load.stop().assert_on(&uri);
        }
        // The deleted volume goes with its last snapshot, and the others stay.
        assert_eq!(api.delete("snapshots/golden").status, 204);
        wait_until("each node had just the live volumes", || replicas(api, "n1") == 13);
        wait_until("all was well", || api.get("status").ok::<Status>().problems.is_empty());
    }
}

#[test]
fn an_empty_catalog_is_rebuilt_whole_and_no_vm_notices() {
    let cluster = TestCluster::with(Shape { cores_per_node: 2, ..Shape::default() });
    let api = &cluster.api;
    populate(api);
    let fleet = Fleet::start(api);
    assert_eq!(rebuild(api).outcome, RebuildOutcome::Needless);

    lose_catalog(&cluster);
    assert_held(api);
    let gauge = cluster.process("c1").url("/metrics");
    wait_until("it raised the alarm", || fetch(&gauge).unwrap().contains("_catalog_old 1\n"));
    assert!(cluster.baton("catalog rebuild --dry-run").ok().contains("would recover"));
    assert_held(api);

    let report = serde_json::from_str(&cluster.baton("catalog rebuild --json").ok()).unwrap();
    assert_eq!(rebuild(api), report);
    fleet.check(api, &report);
}

#[test]
fn a_controllers_machine_that_is_restored_from_a_backup_learns_so_from_the_nodes() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    populate(api);
    copy_machine(&cluster, false);
    let fleet = Fleet::idle(api);

    // The hosts are back long before any node, with exports that the catalog does not want.
    cluster.with_role(Role::Node).for_each(|node| node.pause().unwrap());
    // With no node, their wait has no limit. But they must not fail.
    let writes = fleet.busy.clone().map(|uri| thread::spawn(move || write(&uri, 1)));
    copy_machine(&cluster, true);
    wait_until("the hosts were back", || api.get("status").ok::<Status>().hosts_up == 2);
    for _ in 0..3 {
        assert_eq!(api.send("DELETE", "volumes/reborn", "").status, 503);
    }
    assert_eq!(api.get("status").ok::<Status>().catalog, CatalogState::Unconfirmed);
    cluster.with_role(Role::Node).for_each(|node| node.resume().unwrap());
    writes.into_iter().for_each(|write| write.join().unwrap());
    let fleet = fleet.at_work();
    assert_held(api);

    // It remembers, with no node to tell it again.
    cluster.process("c1").kill().unwrap();
    cluster.revive("c1");
    assert_eq!(api.get("status").ok::<Status>().catalog, CatalogState::Old);
    fleet.check(api, &rebuild(api));
}

#[test]
fn etcd_is_restored_under_three_running_controllers() {
    let mut etcd = Etcd::start();
    let (_cluster, apis) = cluster_on(&etcd);
    populate(&apis[0]);
    etcd.back_up();
    let fleet = Fleet::start(&apis[1]);
    etcd.restore();
    apis.iter().for_each(assert_held);

    let reports = thread::scope(|scope| {
        let calls: Vec<_> = apis.iter().map(|api| scope.spawn(|| rebuild(api))).collect();
        calls.into_iter().map(|call| call.join().unwrap()).collect::<Vec<_>>()
    });
    assert!(reports.iter().all(|report| *report == reports[0]), "{reports:?}");
    fleet.check(&apis[2], &reports[0]);
}

#[test]
fn a_rebuild_that_loses_its_controller_half_way_is_done_again_by_another() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    populate(&apis[0]);
    let fleet = Fleet::start(&apis[0]);
    let mut cut_short = 0;
    for table in ["revoked/", "placed/"] {
        etcd.control("del --prefix baton/");
        apis.iter().for_each(assert_held);
        thread::scope(|scope| {
            let watch = etcd.watch_for(table);
            scope.spawn(|| while apis[0].send("POST", "catalog/rebuild", "").status == 503 {});
            watch();
            cluster.process("c1").kill().unwrap();
        });
        cluster.revive("c1");
        cut_short += usize::from(apis[0].get("status").body["catalog"] == "old");
        rebuild(&apis[1]);
        assert_listed(&apis[0], &fleet.listed);
    }
    assert!(cut_short > 0, "every rebuild had ended when its controller was killed");
    fleet.check(&apis[2], &rebuild(&apis[2]));
}

#[test]
fn hosts_that_are_away_from_a_rebuild_fit_in_when_they_return() {
    let cluster = TestCluster::with(Shape { hosts: 3, ..Shape::default() });
    let api = &cluster.api;
    let stranded = api.vm("stranded", "h2", &["stranded"], GIB).exports;
    let waiting = api.vm("waiting", "h3", &["waiting"], GIB).exports;
    write(&stranded["stranded"], 5);
    ["idle", "deleted"].into_iter().for_each(|name| drop(create(api, name)));
    let disk = &api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(disk);
    wait_until("n3 had them all", || replicas(api, "n3") == 5);
    cluster.baton("node drain n3").ok();
    ["n3", "h2", "h3"].into_iter().for_each(|name| cluster.process(name).kill().unwrap());
    assert_eq!(api.delete("volumes/deleted").status, 204);

    lose_catalog(&cluster);
    cluster.revive("n3");
    let report = rebuild(api);
    assert_eq!(report.absent, ["host h2", "host h3"]);
    assert!(report.missing.is_empty() && report.volumes == 4, "{report:?}");
    assert_eq!(api.get("nodes/n3").ok::<Node>().mode, NodeMode::Draining);
    // A dead host's VM is rescued by its name.
    let rescued = api.begin("rescue", "stranded", "h1").exports;
    api.step("rescue", "finish").ok::<Migration>();
    assert_eq!(first_byte(&rescued["stranded"]), 5);

    ["h2", "h3"].into_iter().for_each(|name| cluster.revive(name));
    wait_until("the deleted volume had left n3", || replicas(api, "n3") == 4);
    wait_until("h2 had closed its disk", || Client::connect(&stranded["stranded"]).is_err());
    let exports = || api.get("attachments/waiting").ok::<Attachment>().exports;
    wait_until("h3 had said its socket", || exports() == waiting);
    write(&waiting["waiting"], 6);
    assert_eq!(api.get("status").ok::<Status>().catalog, CatalogState::Current);
    load.stop().assert_on(disk);
}

/// n1 starts without one of its three drives, and the catalog is rebuilt meanwhile.
fn lose_a_drive_and_the_catalog(has_log: bool) {
    let cluster = TestCluster::with(Shape { drives_per_node: 3, ..Shape::default() });
    let (api, node) = (&cluster.api, cluster.process("n1"));
    let uri = api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    write(&uri, 1);
    api.wait_healthy("disk");
    let drives = || api.get("nodes/n1/drives").ok::<Page<baton_api::Drive>>().items;
    let lost =
        drives().into_iter().find(|it| (it.log_bytes > 0) == has_log).expect("it has one log");
    node.kill().unwrap();
    lose_catalog(&cluster);
    fs::remove_dir_all(&lost.path).unwrap();
    node.start().unwrap();
    assert_held(api);
    assert_eq!(rebuild(api).absent, ["node n1"]);
    assert!(node.wait_ready(std::time::Duration::from_secs(15)).is_ok(), "it got no write-off");
    api.wait_healthy("disk");
    assert_eq!(first_byte(&uri), 1);
}

#[test]
fn a_node_that_waits_for_a_write_off_through_a_rebuild_gets_it() {
    lose_a_drive_and_the_catalog(false);
}

/// H17.
#[test]
fn a_node_that_has_lost_its_log_and_missed_a_rebuild_gets_its_write_off() {
    lose_a_drive_and_the_catalog(true);
}

#[test]
fn a_rebuild_without_a_majority_is_refused_and_is_whole_when_the_nodes_return() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "idle");
    wait_until("n1 had it", || replicas(api, "n1") == 1);
    cluster.process("n1").kill().unwrap();
    // n1 knows of none of this.
    let uris = api.vm("vm", "h1", &["idle", "late"], GIB).exports;
    write(&uris["late"], 7);
    api.snapshot("kept", &["idle"]);
    let listed = listing(api);
    ["n2", "n3"].into_iter().for_each(|name| cluster.process(name).kill().unwrap());
    lose_catalog(&cluster);
    cluster.revive("n1");
    assert_held(api);
    cluster.baton("catalog rebuild --retry-for 0").failed(7, "--expel n2,n3");
    // A host's exports are compared with the catalog each time that it joins.
    cluster.process("h1").kill().unwrap();
    cluster.revive("h1");
    wait_until("h1 had connected", || {
        let report = api.post("catalog/rebuild", json!({ "dry_run": true })).ok::<Rebuild>();
        !report.absent.contains(&"host h1".into())
    });

    ["n2", "n3"].into_iter().for_each(|name| cluster.revive(name));
    assert_held(api);
    assert!(rebuild(api).missing.is_empty());
    assert_listed(api, &listed);
    assert_eq!(first_byte(&uris["late"]), 7);
}

#[test]
fn a_rebuilt_catalog_is_a_witness_against_an_old_disk_and_shuts_out_the_revoked() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let disk = &api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    api.post("revocations", json!({ "role": "host", "name": "h2" })).ok::<Value>();
    let (data, old) = (cluster.process("n3").entry().data, cluster.dir().join("old"));
    let [data, old] = [&data, &old].map(|path| path.display());
    cluster.process("n3").kill().unwrap();
    run(&format!("cp -a --sparse=always {data} {old}")).ok();
    cluster.revive("n3");
    write(disk, 1);
    api.wait_healthy("disk");
    cluster.process("n3").kill().unwrap();

    lose_catalog(&cluster);
    cluster.revive("n3");
    rebuild(api);
    cluster.process("n3").kill().unwrap();
    let move_to_h2 = json!({ "id": "m", "attachment": "vm", "to": "h2" });
    assert_ne!(api.post("migrations", move_to_h2).status, 200);
    assert_eq!(items(api, "revocations").len(), 1);
    // Now nobody but the catalog can tell.
    ["n1", "n2"].into_iter().for_each(|name| cluster.process(name).kill().unwrap());
    run(&format!("rm -r {data}")).ok();
    run(&format!("mv {old} {data}")).ok();
    cluster.forget_boot("n3");
    cluster.revive("n3");
    let metrics = cluster.process("n3").url("/metrics");
    let is_found_out = |line: &str| line.contains("quarantines_total") && line.ends_with(" 1");
    wait_until("the disk was found to be old", || {
        fetch(&metrics).unwrap().replace(".0\n", "\n").lines().any(is_found_out)
    });
    // W281.
    wait_until("its copy was shown as old", || {
        cluster.baton("volume copies disk").stdout.contains("from an old disk")
    });
}

#[test]
fn a_move_that_is_under_way_at_the_loss_is_finished() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let api = &cluster.api;
    let disk = &api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(disk);
    let is_on = |node: &str| api.volume("disk").replicas.iter().any(|it| it.node == node);
    // These two share a rack.
    let [old, new] = if is_on("n1") { ["n1", "n4"] } else { ["n4", "n1"] };
    // It counts as up for a few seconds more, so the move begins, and can't end without it.
    cluster.process("n2").pause().unwrap();
    api.post(&format!("nodes/{old}/remove"), Value::Null).ok::<Node>();
    wait_until("the move had begun", || api.get("status").ok::<Status>().rebuilding.count == 1);
    wait_until("its target knew", || is_on(new));

    lose_catalog(&cluster);
    api.post("catalog/rebuild", json!({ "expel": ["n2"] })).ok::<Rebuild>();
    // The members may have changed already. Even so, the old copy stays until the volume is whole.
    let mode = || api.get(&format!("nodes/{old}")).ok::<Node>().mode;
    wait_until("it was admitted", || api.get(&format!("nodes/{old}")).body["up"] == true);
    assert_eq!(mode(), NodeMode::Removing);
    crate::roster::join_anew(&cluster, "n2");
    wait_until("the node was removed", || mode() == NodeMode::Removed);
    assert_eq!((is_on(old), is_on(new)), (false, true));
    load.stop().assert_on(disk);
}
