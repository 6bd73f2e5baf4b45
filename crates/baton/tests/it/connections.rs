//! Attaching and migrating one volume at a time, as Cinder does, still moves a VM's disks as one.

use std::thread;
use std::time::Duration;

use baton_api::{Attachment, Connected, Migration, Page};
use baton_nbd_client::Client;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::api::repeated;
use crate::control_edges::{kill, nodes_of, revive, status};
use crate::harness::{Answer, Api, GIB, Load, TestCluster, wait_until};
use crate::holds::held_write;

const DISKS: [&str; 3] = ["a", "b", "c"];

/// The connections that one stay of the VM on a host has, all of one name.
#[derive(Clone)]
struct Stay<'a> {
    api: &'a Api,
    name: String,
    host: &'static str,
    hold_writes: Option<bool>,
}

impl<'a> Stay<'a> {
    fn new(api: &'a Api, name: &str, host: &'static str) -> Self {
        Self { api, name: name.to_owned(), host, hold_writes: None }
    }

    /// Its first write is the switch, though the source has written meanwhile.
    fn unheld(self) -> Self {
        Self { hold_writes: Some(false), ..self }
    }

    /// Creates the VM on `h1`.
    fn first(api: &'a Api) -> (Self, [String; 3]) {
        let stay = Self::new(api, "first", "h1");
        for disk in DISKS {
            api.post("volumes", json!({ "name": disk, "size_bytes": GIB })).ok::<Value>();
        }
        let exports = DISKS.map(|disk| stay.connect(disk));
        (stay, exports)
    }

    fn body(&self) -> Value {
        json!({ "name": self.name, "attachment": "vm", "host": self.host, "hold_writes": self.hold_writes })
    }

    fn try_connect(&self, disk: &str) -> Answer {
        self.api.post(&format!("volumes/{disk}/connections"), self.body())
    }

    #[track_caller]
    fn connect(&self, disk: &str) -> String {
        self.try_connect(disk).ok::<Connected>().export
    }

    /// The agents here present no devices, so the call fails at its last step. Returns the export's socket.
    #[track_caller]
    fn connect_device(&self, disk: &str) -> String {
        let mut body = self.body();
        body["device"] = true.into();
        self.api.post(&format!("volumes/{disk}/connections"), body).refused(409, "devices = true");
        baton_api::socket_of(&self.connect(disk)).unwrap().to_owned()
    }

    fn path(&self, disk: &str) -> String {
        format!("volumes/{disk}/connections/{}", self.name)
    }

    #[track_caller]
    fn disconnect(&self, disk: &str) {
        let answer = self.api.delete(&self.path(disk));
        assert_eq!(answer.status, 204, "{answer:?}");
    }
}

/// It writes beyond the blocks that a [`Load`] checks.
fn writes(uri: &str) -> bool {
    Client::connect(uri).and_then(|mut disk| disk.write(GIB / 2, &[1; 4096])).is_ok()
}

fn owners(api: &Api) -> [String; 3] {
    DISKS.map(|disk| api.volume(disk).owner.unwrap_or_default())
}

fn vm(api: &Api) -> Attachment {
    api.get("attachments/vm").ok()
}

#[test]
fn the_first_write_takes_the_disks_that_have_yet_to_arrive() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let (source, exports) = Stay::first(api);
    let destination = Stay::new(api, "second", "h2").unheld();
    let early = destination.connect("b");
    let written = Load::start(&exports[2]).stop();
    assert!(writes(&early));
    assert_eq!(owners(api), ["h2"; 3]);
    assert!(!exports.iter().any(|uri| writes(uri)));

    source.try_connect("a").refused(409, "closed");
    written.assert_on(&destination.connect("c"));
    assert!(writes(&destination.connect("a")));
    // A repeat of the source's call does not call the VM back.
    source.try_connect("a").refused(409, "closed");
    DISKS.iter().for_each(|disk| source.disconnect(disk));
    let moved = vm(api);
    assert_eq!((moved.migration, moved.connections.len(), moved.volumes.len()), (None, 3, 3));
}

#[test]
fn the_source_keeps_every_disk_until_its_last_connection_ends() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let (source, exports) = Stay::first(api);
    let destination = Stay::new(api, "second", "h2").unheld();
    let arrived = DISKS.map(|disk| destination.connect(disk));
    for disk in ["a", "b"] {
        source.disconnect(disk);
        assert!(writes(&exports[2]));
    }
    source.disconnect("c");
    assert_eq!((owners(api), vm(api).migration), (["h2"; 3].map(String::from), None));
    assert!(arrived.iter().all(|uri| writes(uri)));
}

#[test]
fn a_rollback_shuts_the_destination_out_of_every_disk_and_its_repeat_spares_the_next_try() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let (_, exports) = Stay::first(api);
    let load = Load::start(&exports[0]);
    let given_up = Stay::new(api, "given-up", "h2");
    let arrived = DISKS.map(|disk| given_up.connect(disk));
    given_up.disconnect("c");
    assert!(!arrived.iter().any(|uri| writes(uri)));
    given_up.try_connect("a").refused(409, "closed");

    let again = Stay::new(api, "again", "h2").unheld();
    let arrived = DISKS.map(|disk| again.connect(disk));
    DISKS.iter().for_each(|disk| given_up.disconnect(disk));
    let written = load.stop();
    assert!(arrived.iter().all(|uri| writes(uri)));
    written.assert_on(&arrived[0]);
}

#[test]
fn unplugging_a_disk_aborts_a_forgotten_migration_and_never_completes_it() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let (source, exports) = Stay::first(api);
    let forgotten = Stay::new(api, "forgotten", "h2").connect("b");
    let load = Load::start(&exports[2]);
    source.disconnect("a");
    load.stop();
    assert_eq!(owners(api), ["", "h1", "h1"]);
    assert_eq!([&exports[0], &exports[1], &forgotten].map(|uri| writes(uri)), [false, true, false]);
}

/// The calls are the same whether the VM has stayed, or has moved with the one disk that it still had.
#[test]
fn an_idle_vm_keeps_its_disks_on_whichever_host_it_is_though_only_some_have_arrived() {
    for has_moved in [true, false] {
        let cluster = TestCluster::start();
        let api = &cluster.api;
        let (source, exports) = Stay::first(api);
        let destination = Stay::new(api, "second", "h2");
        let arrived = destination.connect("b");
        source.disconnect("a");
        assert_eq!(owners(api)[1..], ["h1", "h1"]);
        let uri = if has_moved { &arrived } else { &exports[1] };
        assert!(writes(uri), "the VM has lost its disks");
        if has_moved {
            source.disconnect("b")
        } else {
            destination.disconnect("b")
        }
        wait_until("the unplugged disk had left", || vm(api).volumes == ["b", "c"]);
        assert_eq!([&arrived, &exports[1]].map(|uri| writes(uri)), [has_moved, !has_moved]);
    }
}

#[test]
fn an_idle_vm_that_has_moved_without_a_disk_that_is_stale_can_unplug_another() {
    let cluster = TestCluster::start();
    let _stale = Stay::first(&cluster.api);
    let destination = Stay::new(&cluster.api, "second", "h2");
    let arrived = ["b", "c"].map(|disk| destination.connect(disk));
    destination.disconnect("b");
    assert!(writes(&arrived[1]), "the VM has lost its disks");
}

#[test]
fn once_the_source_has_let_a_disk_go_the_vm_keeps_its_others_on_whichever_host_it_is() {
    for has_moved in [true, false] {
        let cluster = TestCluster::start();
        let api = &cluster.api;
        let (source, exports) = Stay::first(api);
        let destination = Stay::new(api, "second", "h2");
        let arrived = DISKS.map(|disk| destination.connect(disk));
        // One host's other connections are stale, and nothing says which.
        source.disconnect("a");
        destination.disconnect("a");
        Stay::new(api, "back", "h1").try_connect("b").refused(409, "under way");

        let (uri, stale, host) = match has_moved {
            true => (&arrived[1], &source, "h2"),
            false => (&exports[1], &destination, "h1"),
        };
        assert!(writes(uri), "the VM has lost its disks on {host}");
        ["b", "c"].into_iter().for_each(|disk| stale.disconnect(disk));
        wait_until("the unplugged disk had left", || vm(api).volumes == ["b", "c"]);
        assert_eq!(owners(api), ["", host, host]);
        assert!(writes(uri));
    }
}

/// The calls are those of a rollback, one for one.
#[test]
fn an_idle_vm_keeps_its_other_disks_though_all_of_the_sources_connections_are_stale() {
    let cluster = TestCluster::start();
    let _stale = Stay::first(&cluster.api);
    let destination = Stay::new(&cluster.api, "second", "h2");
    let arrived = DISKS.map(|disk| destination.connect(disk));
    destination.disconnect("a");
    assert!(writes(&arrived[1]), "the VM has lost its disks on h2");
}

#[test]
fn an_idle_vm_that_has_moved_unannounced_keeps_its_last_disk_whatever_is_cleared_away() {
    let cluster = TestCluster::start();
    let (stale, _) = Stay::first(&cluster.api);
    let destination = Stay::new(&cluster.api, "second", "h2");
    let arrived = DISKS.map(|disk| destination.connect(disk));
    ["a", "c"].into_iter().for_each(|disk| destination.disconnect(disk));
    stale.disconnect("a");
    assert!(writes(&arrived[1]), "the VM has lost its disks on h2");
    ["b", "c"].into_iter().for_each(|disk| stale.disconnect(disk));
    wait_until("the unplugged disks had left", || vm(&cluster.api).volumes == ["b"]);
}

#[test]
fn an_idle_vms_rollback_ends_with_the_destinations_last_connection() {
    let cluster = TestCluster::start();
    let (_, exports) = Stay::first(&cluster.api);
    let given_up = Stay::new(&cluster.api, "given-up", "h2");
    let arrived = DISKS.map(|disk| given_up.connect(disk));
    DISKS.iter().for_each(|disk| given_up.disconnect(disk));
    assert!(!arrived.iter().any(|uri| writes(uri)));
    assert!(exports.iter().all(|uri| writes(uri)));
    assert_eq!(vm(&cluster.api).migration, None);
}

#[test]
fn after_a_rollback_that_came_too_late_new_connections_bring_the_vm_back() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let (source, exports) = Stay::first(api);
    let destination = Stay::new(api, "second", "h2");
    let written = Load::start(&destination.connect("a")).stop();
    destination.disconnect("a");
    assert!(!exports.iter().any(|uri| writes(uri)));

    let again = Stay::new(api, "again", "h1");
    for disk in DISKS {
        source.disconnect(disk);
        again.connect(disk);
    }
    assert_eq!(owners(api), ["h1"; 3]);
    written.assert_on(&again.connect("a"));
}

#[test]
fn disks_leave_in_any_order_and_from_a_dead_host() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let (source, _) = Stay::first(api);
    // After a move they share one generation, whose lead is `a`.
    let destination = Stay::new(api, "second", "h2");
    let exports = DISKS.map(|disk| destination.connect(disk));
    DISKS.iter().for_each(|disk| source.disconnect(disk));
    let load = Load::start(&exports[2]);
    destination.disconnect("a");
    assert!(Client::connect(&exports[0]).is_err());
    load.wait_for_writes(10);

    cluster.process("h2").kill().unwrap();
    destination.disconnect("b");
    assert_eq!(owners(api), ["", "", "h2"]);
    cluster.revive("h2");
    assert!(!writes(&exports[1]));
    wait_until("the host closed the disk that had left", || Client::connect(&exports[1]).is_err());
    let written = load.stop();

    cluster.process("h2").kill().unwrap();
    destination.disconnect("c");
    api.get("attachments/vm").refused(404, "vm");
    written.assert_on(&Stay::new(api, "rescued", "h1").connect("c"));
}

/// W160
#[test]
fn a_closed_connection_does_not_keep_an_evacuated_vms_disks_on_the_old_host() {
    let cluster = TestCluster::with(baton_local::Shape { hosts: 3, ..Default::default() });
    let api = &cluster.api;
    let (closed, _) = Stay::first(api);
    let doomed = Stay::new(api, "second", "h2");
    let [zombie, ..] = DISKS.map(|disk| doomed.connect(disk));
    assert!(writes(&zombie));
    DISKS.iter().for_each(|disk| doomed.disconnect(disk));
    let rescued = Stay::new(api, "rescued", "h3").connect("a");
    assert!(!writes(&zombie), "the old host is not fenced");
    cluster.process("h2").kill().unwrap();
    assert!(writes(&rescued));
    closed.try_connect("a").refused(409, "closed");
}

#[test]
fn a_connection_that_would_split_a_vm_or_share_a_disk_is_refused() {
    let cluster = TestCluster::with(baton_local::Shape { hosts: 3, ..Default::default() });
    let api = &cluster.api;
    let (source, _) = Stay::first(api);
    api.vm("plain", "h1", &["taken"], GIB);
    api.post("volumes", json!({ "name": "spare", "size_bytes": GIB })).ok::<Value>();
    let post = |disk: &str, body| api.post(&format!("volumes/{disk}/connections"), body);
    source.try_connect("taken").refused(409, "attached to plain");
    post("spare", json!({ "name": "x", "attachment": "plain", "host": "h1" }))
        .refused(409, "exists");
    Stay::new(api, "first", "h2").try_connect("a").refused(409, "other arguments");
    Stay::new(api, "x", "h2").try_connect("spare").refused(409, "is on h1");
    api.delete("attachments/vm/volumes/b").refused(409, "connections");
    let with_device = json!({ "name": "first", "attachment": "vm", "host": "h1", "device": true });
    post("a", with_device).refused(409, "devices = true");

    Stay::new(api, "second", "h2").connect("a");
    Stay::new(api, "x", "h3").try_connect("b").refused(409, "under way");
    source.try_connect("spare").refused(409, "under way");
    assert_eq!(vm(api).connections.len(), 4);
}

#[test]
fn disks_that_arrive_at_once_and_repeatedly_make_one_migration() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let (source, _) = Stay::first(api);
    let body = Stay::new(api, "second", "h2").body();
    let at_once = |call: &(dyn Fn(&str) -> Value + Sync)| {
        thread::scope(|scope| {
            DISKS.map(|disk| scope.spawn(move || call(disk))).map(|it| it.join().unwrap())
        })
    };
    let arrived = at_once(&|disk| {
        repeated(api, "POST", &format!("volumes/{disk}/connections"), body.clone(), &["export"])
    });
    at_once(&|disk| json!([(); 2].map(|()| source.disconnect(disk))));
    assert_eq!(api.get("migrations").ok::<Page<Migration>>().items.len(), 1);
    assert_eq!(owners(api), ["h2"; 3]);
    assert!(arrived.iter().all(|it| writes(it["export"].as_str().unwrap())));
}

#[test]
fn whatever_the_race_and_wherever_the_controller_dies_one_host_has_every_disk() {
    race(false);
}

#[test]
fn whatever_races_with_an_idle_sources_yield_one_host_has_every_disk() {
    race(true);
}

/// In each round the disks arrive in some order, the destination's first write races with them and
/// perhaps with a rollback, and the controller is killed somewhere in between.
fn race(hold_writes: bool) {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let control = cluster.with_role(baton_local::Role::Control).next().unwrap();
    let (mut here, mut exports) = Stay::first(api);
    let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
    let until_answered = |method, path: &str, body: Value| {
        let mut answer = None;
        wait_until("the call was answered", || {
            answer.insert(api.call(method, path, body.clone())).status != 0
        });
        answer.unwrap()
    };
    for round in 0..16 {
        let there =
            Stay::new(api, &format!("r{round}"), if here.host == "h1" { "h2" } else { "h1" });
        let there = Stay { hold_writes: Some(hold_writes), ..there };
        let mut order = DISKS;
        order.shuffle(&mut rng);
        let [write_at, kill_at] =
            [(); 2].map(|()| Duration::from_micros(rng.random_range(0..30_000)));
        let (first, rolls_back) = (there.connect(order[0]), round % 2 == 0);
        let has_written = thread::scope(|scope| {
            let write = scope.spawn(|| {
                thread::sleep(write_at);
                writes(&first)
            });
            let calls = scope.spawn(|| {
                for disk in &order[1..] {
                    until_answered("POST", &format!("volumes/{disk}/connections"), there.body())
                        .ok::<Value>();
                }
                for disk in order {
                    let path = if rolls_back { there.path(disk) } else { here.path(disk) };
                    assert_eq!(until_answered("DELETE", &path, Value::Null).status, 204);
                }
            });
            if round % 4 < 2 {
                thread::sleep(kill_at);
                control.kill().unwrap();
                cluster.revive(control.name());
            }
            calls.join().unwrap();
            write.join().unwrap()
        });

        let settled = vm(api);
        assert_eq!((&settled.migration, settled.connections.len()), (&None, 3), "round {round}");
        assert_eq!(owners(api), [settled.host.as_str(); 3], "round {round}");
        let has_moved = settled.host == there.host;
        assert!(has_moved || (rolls_back && !has_written), "round {round}");
        assert_eq!(exports.each_ref().map(|uri| writes(uri)), [!has_moved; 3], "round {round}");
        if has_moved {
            let there = Stay {
                name: format!("r{round}{}", if rolls_back { "-again" } else { "" }),
                ..there
            };
            exports = DISKS.map(|disk| there.connect(disk));
            DISKS.iter().for_each(|disk| here.disconnect(disk));
            here = there;
        }
    }
}

/// As under Nova, when the source misses the end of the copy.
#[test]
fn a_vm_that_has_gone_on_at_its_source_is_not_overwritten_by_its_connected_copy() {
    let cluster = TestCluster::start();
    let (_, [source, ..]) = Stay::first(&cluster.api);
    let destination = Stay::new(&cluster.api, "second", "h2");
    let [stale, ..] = DISKS.map(|disk| destination.connect(disk));
    // The copy starts here, with the memory that the guest has now.
    Client::connect(&stale).unwrap().read(GIB / 2, 4096).unwrap();
    assert!(writes(&source));
    let held = held_write(&cluster, &stale, 2);
    DISKS.iter().for_each(|disk| destination.disconnect(disk));
    assert!(held.join().unwrap().is_err_and(|it| it.is_fenced()));
    assert_eq!(Client::connect(&source).unwrap().read(0, 4096).unwrap(), [0; 4096]);
    assert!(writes(&source));
}

/// L75. These hosts have no libvirt.
#[test]
fn the_end_of_a_written_sources_last_connection_lets_no_stale_copy_write() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let (source, [old, ..]) = Stay::first(api);
    let stale = Stay::new(api, "second", "h2").connect("a");
    let write = |byte| Client::connect(&old).unwrap().write(0, &[byte; 4096]).unwrap();
    write(1);
    let held = held_write(&cluster, &stale, 2);
    for disk in ["b", "c"] {
        source.disconnect(disk);
        write(3);
    }
    for way_on in ["migration switch", "migration finish", "migration abort", "hold_writes"] {
        api.delete(&source.path("a")).refused(409, way_on);
    }
    api.step(&vm(api).migration.unwrap(), "abort").ok::<Migration>();
    assert!(held.join().unwrap().is_err_and(|it| it.is_fenced()));
    assert_eq!(Client::connect(&old).unwrap().read(0, 4096).unwrap(), [3; 4096]);
}

#[test]
fn a_silent_source_that_has_written_is_not_taken_to_have_let_go() {
    for has_written in [true, false] {
        let cluster = TestCluster::start();
        let api = &cluster.api;
        let (source, exports) = Stay::first(api);
        let _guest = Client::connect(&Stay::new(api, "second", "h2").connect("a")).unwrap();
        assert!(!has_written || writes(&exports[1]));
        ["a", "b"].into_iter().for_each(|disk| source.disconnect(disk));
        cluster.process("h1").pause().unwrap();
        if has_written {
            let assert_put_off = || {
                let Answer { status, body } = api.send("DELETE", &source.path("c"), "");
                assert!(status == 503 && body.to_string().contains("migration finish"), "{body}");
            };
            assert_put_off();
            cluster.process("h1").kill().unwrap();
            assert_put_off();
            assert_eq!(owners(api), ["h1"; 3]);
            cluster.revive("h1");
            api.delete(&source.path("c")).refused(409, "migration finish");
            api.step(&vm(api).migration.unwrap(), "finish").ok::<Migration>();
        }
        source.disconnect("c");
        assert_eq!(owners(api)[0], "h2");
    }
}

/// L771. Each disk has a generation of its own. The guest migrates in vain, and may then run here again.
#[test]
fn a_write_to_any_disk_voids_the_note_that_a_guest_has_migrated() {
    for has_come_back in [true, false] {
        let cluster = TestCluster::start();
        let api = &cluster.api;
        let (source, exports) = Stay::first(api);
        Stay::new(api, "second", "h2").connect("a");
        assert!(writes(&exports[0]));
        let disk =
            |uri| format!("<disk><source socket='{}'/></disk>", baton_api::socket_of(uri).unwrap());
        let disks: String = exports.iter().map(|it| disk(it)).collect();
        let log = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&log, "2026-05-01 10:00:00.000+0000: shutting down, reason=migrated")
            .unwrap();
        baton_host::note_departure(&format!("<devices>{disks}</devices>"), log.path()).unwrap();
        assert!(!has_come_back || writes(&exports[0]));
        ["a", "b"].into_iter().for_each(|disk| source.disconnect(disk));
        match has_come_back {
            true => api.delete(&source.path("c")).refused(409, "has not migrated"),
            false => source.disconnect("c"),
        }
    }
}

/// H143. A guest that was at the destination when its agent restarted may have yet to connect again.
#[test]
fn a_source_that_dies_before_its_guest_has_arrived_is_fenced_and_its_migration_aborted() {
    for has_destination_restarted in [false, true] {
        let cluster = TestCluster::start();
        let api = &cluster.api;
        let (source, exports) = Stay::first(api);
        let destination = Stay::new(api, "second", "h2").connect("a");
        let id = vm(api).migration.unwrap();
        assert!(writes(&exports[1]));
        ["a", "b"].into_iter().for_each(|disk| source.disconnect(disk));
        cluster.process("h1").kill().unwrap();
        if has_destination_restarted {
            cluster.process("h2").kill().unwrap();
            cluster.revive("h2");
            assert_eq!(api.send("DELETE", &source.path("c"), "").status, 503);
            continue;
        }
        source.disconnect("c");
        let migration: Migration = api.get(&format!("migrations/{id}")).ok();
        assert_eq!(migration.state, baton_api::MigrationState::Aborted);
        cluster.revive("h1");
        assert!(!writes(&exports[0]) && !writes(&destination));
        assert!(writes(&Stay::new(api, "evacuated", "h2").connect("a")));
    }
}

#[test]
fn each_attempt_through_a_block_device_has_a_generation_of_its_own() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    Stay::first(api);
    let attempt = |name: &str| {
        let stay = Stay::new(api, name, "h2");
        DISKS.map(|disk| stay.connect_device(disk))
    };
    let [first, second] = ["failed", "again"].map(attempt);
    assert!(first[0] != second[0] && second.iter().all(|socket| *socket == second[0]));
    assert_eq!([&first[0], &second[0]].map(|it| writes(&baton_api::uri("a", it))), [false, true]);
}

/// L402. The source is idle, so the end of one connection does not end the first attempt.
#[test]
fn an_attempt_that_replaces_its_connections_disk_by_disk_has_a_generation_of_its_own() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    Stay::first(api);
    let mut last = Stay::new(api, "failed", "h2");
    let mut stale = DISKS.map(|disk| last.connect_device(disk));
    for (name, loses_catalog) in [("second", false), ("third", true)] {
        let next = Stay::new(api, name, "h2");
        let sockets = DISKS.map(|disk| {
            last.disconnect(disk);
            if loses_catalog && disk == DISKS[0] {
                rebuild_catalog(&cluster);
            }
            next.connect_device(disk)
        });
        assert!(sockets.iter().all(|it| *it == sockets[0] && *it != stale[0]), "{name} attempt");
        (last, stale) = (next, sockets);
    }
}

fn rebuild_catalog(cluster: &TestCluster) {
    let controller = cluster.process("c1");
    controller.kill().and_then(|()| controller.empty_data()).unwrap();
    cluster.revive("c1");
    wait_until("the catalog was found out", || cluster.api.get("status").body["catalog"] == "old");
    cluster.baton("catalog rebuild").ok();
}

/// The catalog is lost after each of the calls of two stories in which nothing says where the VM is.
#[test]
fn an_idle_vm_keeps_its_disks_on_whichever_host_it_is_through_rebuilds() {
    let story = |has_moved: bool| {
        let cluster = TestCluster::start();
        let api = &cluster.api;
        let rebuild = || rebuild_catalog(&cluster);
        let (source, exports) = Stay::first(api);
        let destination = Stay::new(api, "second", "h2");
        let arrived = ["b", "c"].map(|disk| destination.connect(disk));
        for (stay, disk) in [(&destination, "b"), (&source, "a"), (&source, "b")] {
            rebuild();
            stay.disconnect(disk);
        }
        rebuild();
        let (uri, stale) =
            if has_moved { (&arrived[1], source) } else { (&exports[2], destination) };
        assert!(writes(uri), "the VM has lost its disks");
        stale.disconnect("c");
        wait_until("the unplugged disks had left", || vm(api).volumes == ["c"]);
        assert!(writes(uri));
    };
    thread::scope(|scope| [true, false].map(|it| scope.spawn(move || story(it))).map(drop));
}

#[test]
fn a_disk_leaves_a_silent_host_though_another_is_waiting_to_join_it() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let (stay, _) = Stay::first(api);
    api.post("volumes", json!({ "name": "d", "size_bytes": GIB })).ok::<Value>();
    cluster.process("h1").pause().unwrap();
    assert_eq!(api.send("POST", "volumes/d/connections", &stay.body().to_string()).status, 503);
    cluster.process("h1").kill().unwrap();
    DISKS.into_iter().for_each(|disk| stay.disconnect(disk));
    assert_eq!(owners(api), ["", "", ""]);

    cluster.revive("h1");
    assert!(writes(&stay.connect("d")));
    assert_eq!(vm(api).volumes, ["d"]);
}

/// H146. The two disks share a generation, and so an export.
#[test]
fn an_unfinished_unplug_neither_pins_its_vm_nor_takes_its_export() {
    for does_move in [false, true] {
        let cluster = TestCluster::with(baton_local::Shape { nodes: 6, ..Default::default() });
        let api = &cluster.api;
        let create = |name: &str| {
            api.post("volumes", json!({ "name": name, "size_bytes": 1 << 20 })).ok::<Value>();
            nodes_of(api, name)
        };
        let own = create("root");
        let elsewhere = (0..100).map(|it| format!("v{it}")).find_map(|name| {
            let lost = Vec::from_iter(create(&name).into_iter().filter(|it| !own.contains(it)));
            (lost.len() >= 2).then_some((name, lost))
        });
        let (other, lost) = elsewhere.unwrap();
        let lost = Vec::from_iter(lost.iter().map(String::as_str));
        let new = json!({ "name": "vm", "host": "h1", "volumes": ["root", other] });
        let mut exports = api.post("attachments", new).ok::<Attachment>().exports;
        kill(&cluster, &lost);
        let unplug = format!("attachments/vm/volumes/{other}");
        assert_eq!(api.send("DELETE", &unplug, "").status, 503);
        if does_move {
            // It comes back with an export that the catalog has forgotten.
            kill(&cluster, &["h1"]);
            exports = api.begin("move", "vm", "h2").exports;
            api.step("move", "finish").ok::<Migration>();
            cluster.revive("h1");
        }
        assert_eq!(api.send("DELETE", &unplug, "").status, 503, "it is confirmed with no fence");
        let mut root = Client::connect(&exports["root"]).unwrap();
        revive(&cluster, &lost);
        wait_until("it had left", || api.volume(&other).attachment.is_none());
        root.write(0, &[1; 4096]).unwrap();
        assert_eq!(api.delete(&unplug).ok::<Attachment>().volumes, ["root"]);
        assert_ne!(status(api).catalog, baton_api::CatalogState::Old);
    }
}
