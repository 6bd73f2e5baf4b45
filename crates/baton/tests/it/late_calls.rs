//! Calls that come late, race each other, or lose their controller or a host half-way.

use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use baton_api::{Attachment, Change, Exports, History, Migration, MigrationState};
use baton_api::{Page, Status, Volume};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::harness::{Api, GIB, TestCluster, fetch, wait_until};

/// Well below any timeout that a call could have sat out.
const NO_WAIT: Duration = Duration::from_millis(2500);

fn writes(uri: &str) -> bool {
    Client::connect(uri).and_then(|mut disk| disk.write(0, &[1; 4096])).is_ok()
}

fn all_closed(exports: &Exports) -> bool {
    exports.values().all(|uri| Client::connect(uri).is_err())
}

/// The host that owns all of them, from their own logs. Unlike a look at a migration, this
/// completes nothing.
fn sole_owner(api: &Api, vm: &Attachment) -> Option<String> {
    let mut owners: Vec<_> = vm.volumes.iter().map(|volume| api.volume(volume).owner).collect();
    owners.dedup();
    owners.pop().flatten().filter(|_| owners.is_empty())
}

fn three_disk_vms(api: &Api, count: usize) -> Vec<Attachment> {
    let vm = |index| {
        let disks = ["a", "b", "c"].map(|disk| format!("vm{index}-{disk}"));
        api.vm(&format!("vm{index}"), "h1", &disks.each_ref().map(String::as_str), GIB)
    };
    (0..count).map(vm).collect()
}

#[test]
fn the_calls_of_an_earlier_migration_change_nothing_when_repeated_later() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["a", "b"], GIB);
    api.begin("given-up", "vm", "h2");
    api.step("given-up", "abort").ok::<Value>();
    // More moves than a volume remembers former owners.
    for round in 0..8 {
        api.begin(&format!("m{round}"), "vm", ["h2", "h1"][round % 2]);
        api.step(&format!("m{round}"), "finish").ok::<Value>();
    }
    let before: Attachment = api.get("attachments/vm").ok();
    let open = api.begin("open", "vm", "h2");

    assert_eq!(api.begin("given-up", "vm", "h2").state, MigrationState::Aborted);
    assert_eq!(api.step("given-up", "abort").ok::<Migration>().state, MigrationState::Aborted);
    for (id, to) in [("m0", "h2"), ("m6", "h2"), ("m7", "h1")] {
        assert_eq!(api.begin(id, "vm", to).state, MigrationState::Finished);
        for step in ["switch", "finish"] {
            assert_eq!(api.step(id, step).ok::<Migration>().state, MigrationState::Finished);
        }
        api.step(id, "abort").refused(409, "switched");
    }
    let other_arguments = json!({ "id": "m0", "attachment": "vm", "to": "h1" });
    api.post("migrations", other_arguments).refused(409, "other arguments");
    api.delete("attachments/vm").refused(409, "open");

    assert!(before.exports.values().all(|uri| writes(uri)));
    assert_eq!(api.get("migrations/open").ok::<Migration>(), open);
    let events = api.get("volumes/b/history").ok::<History>().events;
    let owners: Vec<_> = events.iter().filter(|event| event.change == Change::Owner).collect();
    assert!(owners.len() == 9 && owners.is_sorted_by(|a, b| a.number < b.number && a.to != b.to));
}

#[test]
fn the_api_shows_a_switch_that_the_first_write_made() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    for vm in three_disk_vms(api, 2) {
        let begun = api.begin(&vm.name, &vm.name, "h2");
        assert!(writes(&begun.exports[&vm.volumes[2]]));
        if vm.name == "vm0" {
            assert_eq!(api.get("migrations/vm0").ok::<Migration>().state, MigrationState::Switched);
        }
        let moved: Attachment = api.get(&format!("attachments/{}", vm.name)).ok();
        assert_eq!((moved.host, moved.exports), (begun.to, begun.exports));
    }
}

#[test]
fn finish_against_abort_has_one_winner_however_many_copies_race() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let vm = three_disk_vms(api, 1).remove(0);
    let (mut hosts, mut aborts) = (["h1", "h2"], 0);
    for round in 0..100 {
        let (id, start) = (format!("m{round}"), Barrier::new(4));
        let mut steps = ["finish", "abort", "finish", "abort"];
        steps.rotate_left(round % 2);
        let race = |step| {
            api.begin(&id, "vm0", hosts[1]);
            start.wait();
            (step, api.step(&id, step).status)
        };
        let answers = thread::scope(|scope| {
            steps.map(|step| scope.spawn(move || race(step))).map(|racer| racer.join().unwrap())
        });
        let state = api.get(&format!("migrations/{id}")).ok::<Migration>().state;
        let winner = if state == MigrationState::Aborted { "abort" } else { "finish" };
        assert_eq!(answers, steps.map(|step| (step, if step == winner { 200 } else { 409 })));
        match winner {
            "abort" => aborts += 1,
            _ => hosts.reverse(),
        }
        assert_eq!(sole_owner(api, &vm).as_deref(), Some(hosts[0]));
    }
    assert!((1..100).contains(&aborts), "there was no race: {aborts} aborts");
}

#[test]
fn a_new_controller_completes_what_a_killed_one_left_at_any_step() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let vms = three_disk_vms(api, 24);
    // Each VM moves to and fro until the controller dies under it, and its caller then gives up.
    let shuttle = |vm: &Attachment, life: u32| {
        let mut at: Attachment = api.get(&format!("attachments/{}", vm.name)).ok();
        for round in 0.. {
            let (id, to) =
                (format!("{}-{life}-{round}", vm.name), if at.host == "h1" { "h2" } else { "h1" });
            let begin = json!({ "id": id, "attachment": vm.name, "to": to }).to_string();
            let step = if round % 2 == 0 { "finish" } else { "abort" };
            if api.send("POST", "migrations", &begin).status != 200
                || api.send("POST", &format!("migrations/{id}/{step}"), "").status != 200
            {
                break;
            }
            if step == "finish" {
                at.host = to.into();
            }
        }
    };
    // The callers share commits, and so keep in step. A kill can thus fall between all of their moves.
    let mut interruptions = 0;
    for life in 0..6 {
        let generations = || vms.iter().map(|vm| api.volume(&vm.volumes[0]).generation);
        let highest = generations().max().unwrap();
        thread::scope(|scope| {
            vms.iter().for_each(|vm| drop(scope.spawn(move || shuttle(vm, life))));
            wait_until("every VM had moved", || generations().all(|it| it > highest));
            cluster.process("c1").kill().unwrap();
        });
        cluster.revive("c1");

        // Status reads the catalog alone, so it is the reconciler that gets it there.
        let mut left = Vec::new();
        wait_until("the reconciler had been", || {
            left = api.get("status").ok::<Status>().migrations;
            let is_true = |it: &Migration| {
                let vm = vms.iter().find(|vm| vm.name == it.attachment).unwrap();
                let owner = if it.state == MigrationState::Open { &it.from } else { &it.to };
                !it.exports.is_empty() && sole_owner(api, vm).as_ref() == Some(owner)
            };
            left.iter().all(is_true)
        });
        interruptions += usize::from(!left.is_empty());
        for migration in left {
            let step = if migration.state == MigrationState::Open { "abort" } else { "finish" };
            api.step(&migration.id, step).ok::<Value>();
        }
        for vm in api.get("attachments").ok::<Page<Attachment>>().items {
            assert_eq!((sole_owner(api, &vm), &vm.migration), (Some(vm.host.clone()), &None));
            assert!(vm.exports.values().all(|uri| writes(uri)));
        }
        if interruptions == 3 {
            return;
        }
    }
    panic!("only {interruptions} of the kills interrupted a move");
}

#[test]
fn no_call_waits_for_a_host_that_is_stopped_and_it_is_put_right_when_it_returns() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let moved = api.vm("moved", "h1", &["a"], GIB);
    let detached = api.vm("detached", "h1", &["b"], GIB);
    let stayed = api.vm("stayed", "h2", &["c"], GIB);
    let kept = api.vm("kept", "h1", &["d"], GIB);
    let inbound = api.begin("inbound", "stayed", "h1");

    cluster.process("h1").pause().unwrap();
    let start = Instant::now();
    api.begin("outbound", "moved", "h2");
    api.step("outbound", "finish").ok::<Value>();
    api.step("inbound", "abort").ok::<Value>();
    assert_eq!(api.delete("attachments/detached").status, 204);
    assert!(start.elapsed() < NO_WAIT, "{:?}", start.elapsed());
    assert_eq!((api.volume("b").owner, writes(&stayed.exports["c"])), (None, true));

    // Killed as it is, it never reads those commands.
    cluster.process("h1").kill().unwrap();
    cluster.revive("h1");
    let over = [moved.exports, detached.exports, inbound.exports];
    wait_until("what was over was closed", || over.iter().all(all_closed));
    assert!(writes(&kept.exports["d"]));

    cluster.process("h1").kill().unwrap();
    cluster.process("h1").empty_data().unwrap();
    cluster.revive("h1");
    wait_until("the lost export was back", || writes(&kept.exports["d"]));
}

#[test]
fn a_migration_to_a_dead_host_is_refused_as_retryable_and_holds_nothing_up() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["disk"], GIB);
    cluster.process("h2").kill().unwrap();
    wait_until("h2 was missed", || api.get("hosts/h2").body["up"] == false);
    let begin = json!({ "id": "m", "attachment": "vm", "to": "h2" }).to_string();
    let answer = api.send("POST", "migrations", &begin);
    assert_eq!((answer.status, &answer.body["retryable"]), (503, &json!(true)));
    assert_eq!(api.delete("attachments/vm").status, 204);
}

#[test]
fn asking_a_dead_host_to_give_up_a_disk_does_not_keep_its_vm_from_moving() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["root", "extra"], GIB);
    cluster.process("h1").kill().unwrap();
    wait_until("h1 was missed", || api.get("hosts/h1").body["up"] == false);
    assert_eq!(api.send("DELETE", "attachments/vm/volumes/extra", "").status, 503);

    api.begin("rescue", "vm", "h2");
    api.step("rescue", "finish").ok::<Value>();
    let moved: Attachment = api.delete("attachments/vm/volumes/extra").ok();
    assert_eq!(moved.volumes, ["root"]);
    assert!(writes(&moved.exports["root"]));
}

#[test]
fn a_switch_whose_beginning_was_cut_short_can_be_finished_without_its_destination() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["disk"], GIB);
    // A stopped host holds the call up, which leaves time to kill the controller under it.
    let cut_short = |host: &str, path: &str, body: Value, has_begun: &dyn Fn() -> bool| {
        cluster.process(host).pause().unwrap();
        thread::scope(|scope| {
            scope.spawn(|| api.send("POST", path, &body.to_string()));
            wait_until("the call had begun", has_begun);
            cluster.process("c1").kill().unwrap();
        });
        cluster.process(host).resume().unwrap();
    };
    let begin = json!({ "id": "m", "attachment": "vm", "to": "h2" });
    cut_short("h2", "migrations", begin, &|| api.get("migrations/m").status == 200);
    cluster.revive("c1");
    for host in ["hosts/h1", "hosts/h2"] {
        wait_until("the host was back", || api.get(host).body["up"] == true);
    }
    let has_switched = || api.volume("disk").owner.as_deref() == Some("h2");
    cut_short("h1", "migrations/m/finish", Value::Null, &has_switched);
    cluster.process("h2").kill().unwrap();
    cluster.revive("c1");

    assert_eq!(api.step("m", "finish").ok::<Migration>().state, MigrationState::Finished);
    assert!(writes(&api.begin("back", "vm", "h1").exports["disk"]));
}

#[test]
fn a_controller_that_has_lost_its_catalog_erases_and_closes_nothing() {
    let cluster = TestCluster::start();
    let vm = cluster.api.vm("vm", "h1", &["disk"], GIB);
    cluster.process("c1").kill().unwrap();
    cluster.process("c1").empty_data().unwrap();
    cluster.revive("c1");
    let metrics = cluster.process("c1").url("/metrics");
    wait_until("every node and host was back", || {
        fetch(&metrics).is_some_and(|it| it.contains("baton_control_machines 5\n"))
    });
    wait_until("status said what to do", || {
        let problems = cluster.api.get("status").ok::<Status>().problems;
        problems.iter().any(|problem| problem.advice.contains("baton catalog rebuild`"))
    });
    let new = json!({ "name": "new", "size_bytes": GIB }).to_string();
    assert_eq!(cluster.api.send("POST", "volumes", &new).status, 503);
    assert!(writes(&vm.exports["disk"]));
}

#[test]
fn a_controller_that_has_lost_its_catalog_vouches_for_no_disk() {
    let cluster = TestCluster::start();
    let uri = cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    ["c1", "n2", "n3"].into_iter().for_each(|name| cluster.process(name).kill().unwrap());
    cluster.process("c1").empty_data().unwrap();
    cluster.forget_boot("n2");
    ["c1", "n2"].into_iter().for_each(|name| cluster.revive(name));
    let write = thread::spawn(move || writes(&uri));
    thread::sleep(2 * NO_WAIT);
    assert!(!write.is_finished(), "n2 took part on the word of n1 alone");
    cluster.revive("n3");
    assert!(write.join().unwrap());
}

/// Beside a voter whose disk is gone, the catalog's word is all that a rebooted node waits for.
#[test]
fn a_controller_that_has_lost_its_catalog_vouches_for_no_disk_beside_one_that_is_emptied() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let uri = api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    api.wait_healthy("disk");
    ["c1", "n2", "n3"].into_iter().for_each(|name| cluster.process(name).kill().unwrap());
    ["c1", "n3"].into_iter().for_each(|name| cluster.process(name).empty_data().unwrap());
    cluster.forget_boot("n2");
    ["c1", "n3", "n2"].into_iter().for_each(|name| cluster.revive(name));
    let write = thread::spawn(move || writes(&uri));
    thread::sleep(3 * NO_WAIT);
    assert!(!write.is_finished(), "n2 took part on the word of n1 alone");
    cluster.baton("catalog rebuild").ok();
    wait_until("the rebuilt catalog had vouched for it", || write.is_finished());
    assert!(write.join().unwrap());
}

/// Returns the answer to a plain rebuild, once every member has been heard.
fn rebuild_beside_a_reboot_and_an_empty_disk(cluster: &TestCluster) -> (u16, String) {
    let api = &cluster.api;
    api.vm("vm", "h1", &["disk"], GIB);
    api.wait_healthy("disk");
    ["c1", "n2", "n3"].into_iter().for_each(|name| cluster.process(name).kill().unwrap());
    ["c1", "n3"].into_iter().for_each(|name| cluster.process(name).empty_data().unwrap());
    cluster.forget_boot("n2");
    ["c1", "n3", "n2"].into_iter().for_each(|name| cluster.revive(name));
    wait_until("all had answered", || {
        let report = api.send("POST", "catalog/rebuild", r#"{"dry_run":true}"#).body;
        report["nodes"] == 3 && report["absent"] == json!([])
    });
    let answer = std::cell::RefCell::new((0, String::new()));
    wait_until("the rebuild had ended", || {
        let it = api.send("POST", "catalog/rebuild", "{}");
        let body = it.body.to_string();
        let has_ended = it.status == 200 || body.contains("needs every");
        answer.replace((it.status, body));
        has_ended
    });
    answer.into_inner()
}

/// H61.
#[test]
fn a_rebuild_beside_a_reboot_and_an_empty_disk_needs_no_operators_word() {
    let (status, body) = rebuild_beside_a_reboot_and_an_empty_disk(&TestCluster::start());
    assert_eq!(status, 200, "it is refused: {body}");
}

/// Stops the controller to copy its catalog, or to put the copy back and have it rebuilt.
fn copy_catalog(cluster: &TestCluster, is_restoring: bool) {
    let controller = cluster.process("c1");
    let (catalog, backup) = (controller.entry().data.join("catalog.redb"), cluster.dir().join("b"));
    let (from, to) = if is_restoring { (backup, catalog) } else { (catalog, backup) };
    controller.kill().unwrap();
    std::fs::copy(from, to).unwrap();
    cluster.revive("c1");
    cluster.api.post("catalog/rebuild", Value::Null).ok::<Value>();
    wait_until("h2 was back", || cluster.api.get("hosts/h2").body["up"] == true);
}

#[test]
fn a_vm_that_has_moved_since_the_catalogs_backup_can_be_attached_again_with_its_data() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["disk"], GIB);
    copy_catalog(&cluster, false);
    let moved = api.begin("m", "vm", "h2").exports;
    api.step("m", "finish").ok::<Migration>();
    assert!(writes(&moved["disk"]));
    copy_catalog(&cluster, true);
    assert!(writes(&moved["disk"]));

    assert_eq!(api.delete("attachments/vm").status, 204);
    assert!(all_closed(&moved));
    let again = json!({ "name": "vm", "host": "h2", "volumes": ["disk"] });
    let uri = &api.post("attachments", again).ok::<Attachment>().exports["disk"];
    assert_eq!(Client::connect(uri).unwrap().read(0, 4096).unwrap(), [1; 4096]);
    assert!(writes(uri));
}

#[test]
fn a_catalog_from_a_backup_never_gives_a_new_volume_the_data_of_one_that_it_lacks() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    copy_catalog(&cluster, false);
    assert!(writes(&api.vm("vm", "h1", &["secret"], GIB).exports["secret"]));
    let secret = api.volume("secret");
    copy_catalog(&cluster, true);

    let new = api.post("volumes", json!({ "name": "new", "size_bytes": GIB })).ok::<Volume>();
    assert_ne!(new.id, secret.id);
    let uri = &api.vm("other", "h2", &["new"], GIB).exports["new"];
    assert_eq!(Client::connect(uri).unwrap().read(0, 4096).unwrap(), [0; 4096]);
}

#[test]
fn a_node_is_not_removed_with_a_replica_that_has_come_to_it_since_the_catalogs_backup() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let api = &cluster.api;
    assert!(writes(&api.vm("vm", "h1", &["disk"], GIB).exports["disk"]));
    let is_on = |node: &str| api.volume("disk").replicas.iter().any(|it| it.node == node);
    // These two share a rack.
    let [old, new] = if is_on("n1") { ["n1", "n4"] } else { ["n4", "n1"] };
    copy_catalog(&cluster, false);
    cluster.baton(&format!("node remove {old} --timeout 60")).ok();
    copy_catalog(&cluster, true);

    // The rebuild has recovered the first removal too.
    api.post(&format!("nodes/{old}/undrain"), Value::Null).refused(409, "expelled");
    crate::roster::join_anew(&cluster, old);
    cluster.baton(&format!("node remove {new} --timeout 60")).ok();
    assert_eq!((is_on(old), is_on(new)), (true, false));
}
