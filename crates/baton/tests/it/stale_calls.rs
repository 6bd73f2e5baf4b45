//! Calls that run after their callers have given up, or after what they meant has changed.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use baton_api::{Attachment, Copies, Limits, Page, Snapshot, SnapshotExport, Standby, Volume};
use serde_json::{Value, json};

use crate::control_edges::{create, first_byte, kill, revive, visiting, write};
use crate::harness::{Answer, Api, GIB, TestCluster, wait_until};

/// Each call is sent to the paused controller, and its caller hangs up before that wakes.
pub fn abandon(cluster: &TestCluster, calls: &[(&str, &str, Value)]) {
    cluster.process("c1").pause().unwrap();
    for (method, path, body) in calls {
        let (token, body) = (cluster.token(), body.to_string());
        let request = format!(
            "{method} /v1/{path} HTTP/1.1\r\nHost: baton\r\nAuthorization: Bearer {token}\r\n\
             Content-Length: {}\r\n\r\n{body}",
            body.len()
        );
        // Whether the server first meets the call or the connection's end is a race.
        for _ in 0..16 {
            let mut stream = TcpStream::connect(cluster.api().replace("http://", "")).unwrap();
            stream.write_all(request.as_bytes()).unwrap();
        }
    }
    cluster.process("c1").resume().unwrap();
    cluster.api.get("volumes").ok::<Value>();
    // Nothing tells of a call that is not carried out.
    thread::sleep(Duration::from_secs(2));
}

#[track_caller]
pub fn assert_changed(answer: Answer) {
    assert_eq!((answer.status, &answer.body["code"]), (409, &json!("changed")), "{answer:?}");
}

/// Leaves `disk` with a remnant, beside an old volume that has a write which it lacks.
fn salvage_from_a_stale_copy(cluster: &TestCluster) {
    let api = &cluster.api;
    create(api, "disk");
    api.wait_healthy("disk");
    kill(cluster, &["n1"]);
    visiting(api, "disk", |uri| write(uri, 1));
    kill(cluster, &["n2", "n3"]);
    cluster.revive("n1");
    cluster.baton("volume salvage disk --node n1 --accept-data-loss").ok();
    revive(cluster, &["n2", "n3"]);
    api.wait_healthy("disk");
    assert_eq!(remnants(api), 1);
}

fn remnants(api: &Api) -> usize {
    let Copies { copies, .. } = api.get("volumes/disk/copies").ok();
    copies.iter().filter(|copy| copy.set_aside).count()
}

#[test]
fn a_controller_that_wakes_carries_out_no_call_whose_caller_has_hung_up() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    salvage_from_a_stale_copy(&cluster);
    ["deleted", "reverted"].into_iter().for_each(|name| drop(create(api, name)));
    api.snapshot("empty", &["reverted"]);
    api.snapshot("deleted", &["reverted"]);
    visiting(api, "reverted", |uri| write(uri, 7));
    api.vm("detached", "h1", &["limited"], GIB);
    api.vm("moved", "h1", &["moved"], GIB);
    api.begin("m", "moved", "h2");

    abandon(
        &cluster,
        &[
            ("DELETE", "volumes/deleted", Value::Null),
            ("POST", "volumes/reverted/revert", json!({ "snapshot": "empty" })),
            ("DELETE", "snapshots/deleted", Value::Null),
            ("DELETE", "attachments/detached", Value::Null),
            ("PATCH", "volumes/limited", json!({ "limits": { "iops": 1 } })),
            ("POST", "volumes/disk/discard", json!({})),
            ("POST", "migrations/m/finish", Value::Null),
        ],
    );
    let is_gone = |path| api.get(path).status == 404;
    let mut done = vec![
        ("delete", is_gone("volumes/deleted")),
        ("revert", visiting(api, "reverted", first_byte) != 7),
        ("snapshot's deletion", is_gone("snapshots/deleted")),
        ("detach", is_gone("attachments/detached")),
        ("limit", api.volume("limited").limits != Limits::default()),
        ("discard", remnants(api) != 1),
        ("finish", api.get("migrations/m").body["state"] != "open"),
    ];
    done.retain(|(_, is_done)| *is_done);
    assert_eq!(done, []);
}

#[test]
fn a_call_on_a_volume_spares_a_later_namesake_and_later_changes() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let delete = format!("volumes/disk?if_id={}", create(api, "disk").id);
    (0..2).for_each(|_| assert_eq!(api.delete(&delete).status, 204));
    create(api, "disk");
    assert_changed(api.delete(&delete));
    api.delete("volumes/disk?if_generation=1").refused(400, "if_generation");

    let (snapshot, back) = (api.snapshot("s", &["disk"]).id, json!({ "snapshot": "s" }));
    let as_seen = || format!("if_revision={}", api.volume("disk").revision);
    let revert = format!("volumes/disk/revert?{}&if_snapshot={snapshot}", as_seen());
    (0..2).for_each(|_| drop(api.post(&revert, back.clone()).ok::<Volume>()));
    let delete = format!("volumes/disk?{}", as_seen());
    let while_attached = visiting(api, "disk", |uri| {
        let seen = as_seen();
        write(uri, 7);
        seen
    });
    assert_changed(api.post(&revert, back.clone()));
    assert_changed(api.post(&format!("volumes/disk/revert?{while_attached}"), back.clone()));
    assert_changed(api.delete(&delete));
    assert_eq!(visiting(api, "disk", first_byte), 7);

    let limit = |seen: &str, iops: Option<u64>| {
        api.call("PATCH", &format!("volumes/disk?{seen}"), json!({ "limits": { "iops": iops } }))
    };
    let seen = as_seen();
    (0..2).for_each(|_| drop(limit(&seen, Some(100)).ok::<Volume>()));
    limit(&as_seen(), None).ok::<Volume>();
    assert_changed(limit(&seen, Some(100)));

    let delete = format!("snapshots/s?if_id={snapshot}");
    (0..2).for_each(|_| assert_eq!(api.delete(&delete).status, 204));
    api.snapshot("s", &["disk"]);
    assert_changed(api.delete(&delete));
    assert_changed(api.post(&format!("volumes/disk/revert?if_snapshot={snapshot}"), back));

    let export = || api.post("snapshots/s/exports", json!({ "host": "h1" })).ok::<SnapshotExport>();
    let close = format!("snapshots/s/exports/h1?if_generation={}", export().generation);
    assert_eq!(api.delete(&close).status, 204);
    let later = export();
    assert_eq!(api.delete(&close).status, 204);
    assert_eq!(api.get("snapshots/s").ok::<Snapshot>().exported, [later]);
}

#[test]
fn a_call_on_an_attachment_spares_a_later_namesake_and_a_disk_that_has_come_back() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let first = api.vm("vm", "h1", &["root", "extra"], GIB).generation;
    let remove = format!("attachments/vm/volumes/extra?if_generation={first}");
    (0..2).for_each(|_| drop(api.delete(&remove).ok::<Attachment>()));
    let back: Attachment = api.call("PUT", "attachments/vm/volumes/extra", Value::Null).ok();
    assert_changed(api.delete(&remove));

    let detach = format!("attachments/vm?if_generation={}", back.generation);
    (0..2).for_each(|_| assert_eq!(api.delete(&detach).status, 204));
    let later = api.vm("vm", "h2", &["root", "extra"], GIB);
    assert_changed(api.delete(&detach));
    let begin = json!({ "id": "m", "attachment": "vm", "to": "h1" });
    assert_changed(api.post(&format!("migrations?if_generation={first}"), begin));
    api.begin("m", "vm", "h1");
    assert_changed(api.step("m", &format!("finish?if_generation={first}")));
    later.exports.values().for_each(|uri| write(uri, 1));
}

#[test]
fn a_discard_or_a_salvage_that_was_asked_for_before_a_salvage_is_refused_after_it() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    salvage_from_a_stale_copy(&cluster);
    let seen = api.get("volumes/disk/copies").ok::<Copies>().revision;
    let salvage = |node: &str| {
        let body = json!({ "node": node, "accept_data_loss": true });
        api.post(&format!("volumes/disk/salvage?if_revision={seen}"), body)
    };
    visiting(api, "disk", |uri| write(uri, 2));
    assert_changed(salvage("n2"));
    cluster.baton("volume salvage disk --node n2 --accept-data-loss").ok();
    salvage("n2").ok::<Volume>();
    assert_changed(api.post(&format!("volumes/disk/discard?if_revision={seen}"), json!({})));
    assert!(remnants(api) > 0);
}

#[test]
fn a_late_deletion_spares_a_later_connection_of_that_name() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "disk");
    let connection = json!({ "name": "c", "attachment": "vm", "host": "h1" });
    let connect = || api.post("volumes/disk/connections", connection.clone()).ok::<Value>();
    connect();
    let id = api.get("attachments/vm").body["connections"][0]["id"].as_u64().unwrap_or(0);
    let late = format!("volumes/disk/connections/c?if_id={id}");
    assert_eq!(api.delete(&late).status, 204);
    connect();
    let answer = api.delete(&late);
    assert_eq!(api.get("attachments/vm").status, 200, "the later connection is gone");
    assert_changed(answer);
}

/// Runs a command, and returns the path and query of its last deletion.
fn deletion_by(cluster: &TestCluster, command: &str) -> String {
    last_call_by(cluster, command, "DELETE")
}

fn last_call_by(cluster: &TestCluster, command: &str, method: &str) -> String {
    let log = || fs::read_to_string(cluster.process("c1").log()).unwrap();
    let before = log().len();
    cluster.baton(command).ok();
    let path = || {
        let log = log();
        let line = log[before..].split_inclusive('\n').rfind(|it| it.contains(method))?;
        let after = |start| Some(line.split_once(start)?.1.split_once('"')?.0);
        let path = format!("{}?{}", after("/v1/")?, after("query=\"").unwrap_or_default());
        line.ends_with('\n').then_some(path)
    };
    wait_until("its call was logged", || path().is_some());
    path().unwrap()
}

/// L271.
#[test]
fn a_late_copy_of_the_command_lines_disconnect_spares_a_later_connection() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "disk");
    let connect = || {
        let connection = json!({ "name": "c", "attachment": "vm", "host": "h1" });
        api.post("volumes/disk/connections", connection).ok::<Value>()
    };
    // The first finds nothing to end.
    for _ in 0..2 {
        let late = deletion_by(&cluster, "attachment disconnect disk c");
        assert_eq!(api.get("attachments/vm").status, 404);
        connect();
        assert_changed(api.delete(&late));
    }
    api.wait_healthy("disk");
    kill(&cluster, &["n2", "n3"]);
    cluster.baton("volume salvage disk --node n1 --accept-data-loss").ok();
    revive(&cluster, &["n2", "n3"]);
    assert_eq!(api.get("attachments/vm").status, 200);
    let late = deletion_by(&cluster, "attachment disconnect disk c");
    assert_eq!(api.get("attachments/vm").status, 404);
    connect();
    assert_changed(api.delete(&late));
}

/// L271.
#[test]
fn a_late_deletion_spares_a_later_schedule() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["disk"], GIB);
    let count = || api.get("backup-schedules").ok::<Page<Value>>().items.len();
    for (vm, whom) in [(Some("vm"), "vm"), (None, "--all")] {
        let schedule = json!({ "attachment": vm, "repository": "/b", "every_s": 60, "keep": null });
        let unschedule = || deletion_by(&cluster, &format!("backup unschedule {whom}"));
        // The first finds nothing to delete.
        for _ in 0..2 {
            let late = unschedule();
            assert_eq!((count(), api.delete(&late).status), (0, 204));
            // Release 0.2.0's command line refuses any other field.
            assert_eq!(api.post("backup-schedules", schedule.clone()).ok::<Value>(), schedule);
            assert_changed(api.delete(&late));
            assert_eq!(api.get("backup-schedules").body["items"], json!([schedule]));
        }
        unschedule();
    }
}

/// L271.
#[test]
fn a_late_deletion_spares_a_later_standby_and_one_that_has_gone_on() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let put = |id: &str, revision: u64| {
        let record = json!({
            "name": "vm", "id": id, "revision": revision, "repository": "/b",
            "state": "following", "volumes": {},
        });
        api.post("standbys", record).ok::<Standby>().meant()
    };
    put("first", 1);
    let late = deletion_by(&cluster, "standby delete vm");
    assert_eq!((api.get("standbys/vm").status, api.delete(&late).status), (404, 204));
    let mut id = 0;
    for revision in 1..=4 {
        id = put("second", revision).id.unwrap();
        assert_changed(api.delete(&late));
    }
    assert_changed(api.delete(&format!("standbys/vm?if_id={id}&if_revision=3")));
    assert_eq!(api.get("standbys/vm").status, 200);
}

/// W256. The command line sends `of`, and repeats its call after a 503.
#[test]
fn a_salvage_that_names_its_own_volume_can_be_repeated() {
    let cluster = TestCluster::start();
    salvage_from_a_stale_copy(&cluster);
    let id = cluster.api.volume("disk").id;
    let body = json!({ "node": "n1", "of": "disk", "accept_data_loss": true });
    assert_eq!(cluster.api.post("volumes/disk/salvage", body).ok::<Volume>().id, id);
}

/// L191.
#[test]
fn going_back_to_a_remnant_or_to_the_old_volume_is_not_taken_for_a_repeat() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    salvage_from_a_stale_copy(&cluster);
    let Copies { copies, .. } = api.get("volumes/disk/copies").ok();
    let remnant = copies.iter().find(|it| it.set_aside).unwrap();
    let go_back = |which: String| {
        let ids = [(); 2].map(|()| {
            cluster.baton(&format!("volume salvage disk --accept-data-loss {which}")).ok();
            api.wait_healthy("disk");
            api.volume("disk").id
        });
        assert_eq!(ids[0], ids[1], "a repeat has made another volume");
        visiting(api, "disk", first_byte)
    };
    visiting(api, "disk", |uri| write(uri, 2));
    let late_repeat = json!({ "node": "n1", "accept_data_loss": true });
    api.post("volumes/disk/salvage", late_repeat).ok::<Volume>();
    assert_eq!(visiting(api, "disk", first_byte), 2);
    let of = format!("--of {}", remnant.volume);
    assert_eq!([format!("{of} --node n1 --copy {}", remnant.id), of].map(go_back), [0, 1]);
}

#[test]
fn the_command_line_names_what_it_means() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["root", "extra"], GIB);
    cluster.api.snapshot("s", &["root"]);
    cluster.api.export("s", "h1", None);
    for (command, named) in [
        ("migration begin a --attachment vm --to h2", "if_generation"),
        ("migration abort a", "if_generation"),
        ("migration begin m --attachment vm --to h2", "if_generation"),
        ("migration switch m", "if_generation"),
        ("migration finish m", "if_generation"),
        ("attachment remove-disk vm extra", "if_generation"),
        ("attachment delete vm", "if_generation"),
        ("volume limit root --iops 100", "if_revision"),
        ("volume revert root --to s", "if_snapshot"),
        ("volume discard root", "if_revision"),
        ("snapshot unexport s --host h1", "if_generation"),
        ("snapshot delete s", "if_id"),
        ("volume delete root", "if_revision"),
    ] {
        let log = || fs::read_to_string(cluster.process("c1").log()).unwrap();
        let before = log().len();
        cluster.baton(command).ok();
        wait_until(&format!("`{command}` was logged with {named}"), || {
            log()[before..].contains(named)
        });
    }
}

/// A repeat at another controller may have made the same thing meanwhile, and a call have deleted it.
#[test]
fn a_call_whose_caller_hangs_up_while_it_waits_for_the_nodes_makes_nothing() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "db");
    api.snapshot("base", &["db"]);
    let lines = || {
        let log = fs::read_to_string(cluster.process("c1").log()).unwrap();
        log.lines().filter(|it| it.contains("audit") && it.contains("late")).count()
    };
    let from = json!({ "snapshot": "base", "volume": "db" });
    for (kind, body) in [
        ("snapshots", json!({ "name": "late", "volumes": ["db"] })),
        ("volumes", json!({ "name": "late", "from": from })),
    ] {
        api.wait_healthy("db");
        let (nodes, before) = (["n1", "n2", "n3"].map(|it| cluster.process(it)), lines());
        nodes.iter().for_each(|node| node.pause().unwrap());
        let (token, body) = (cluster.token(), body.to_string());
        let request = format!(
            "POST /v1/{kind} HTTP/1.1\r\nHost: baton\r\nAuthorization: Bearer {token}\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        let mut stream = TcpStream::connect(cluster.api().replace("http://", "")).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        wait_until("it had begun", || lines() > before);
        drop(stream);
        nodes.iter().for_each(|node| node.resume().unwrap());
        wait_until("it had ended", || lines() > before + 1);
        assert_eq!(api.get(&format!("{kind}/late")).status, 404, "it is among the {kind}");
    }
}

/// The limit that L271 and W294 leave: such a call is byte for byte a new one.
#[test]
fn a_late_call_without_its_guard_acts_on_whatever_has_the_name() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    create(api, "connected");
    for _ in 0..2 {
        let connection = json!({ "name": "c", "attachment": "other", "host": "h1" });
        api.post("volumes/connected/connections", connection).ok::<Value>();
        assert_eq!(api.delete("volumes/connected/connections/c").status, 204);
        assert_eq!(api.get("attachments/other").status, 404);
    }

    let seen = api.vm("vm", "h1", &["disk"], GIB);
    api.begin("first", "vm", "h2");
    api.step("first", "abort").ok::<Value>();
    let late = json!({ "id": "late", "attachment": "vm", "to": "h2" });
    let path = format!("migrations?if_generation={}", seen.generation);
    let guarded = format!("{path}&if_revision={}", seen.revision.unwrap());
    assert_changed(api.post(&guarded, late.clone()));
    assert_eq!(api.post(&path, late).ok::<Value>()["state"], "open");
    assert_eq!(api.get("attachments/vm").ok::<Attachment>().host, "h1", "it moves no disk");
}

/// L909.
#[test]
fn a_late_schedule_spares_a_later_one_and_does_not_undo_a_deletion() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let set = |keep: u32| {
        let command =
            format!("backup schedule --all --every 1h --keep-last {keep} --repository /b");
        let call = last_call_by(&cluster, &command, "POST");
        (call, api.get("backup-schedules").body["items"][0].take())
    };
    let (first, second) = (set(1), set(2));
    api.post(&second.0, second.1.clone()).ok::<Value>();
    let kept = set(100).1;
    for (call, body) in [&first, &second] {
        assert_changed(api.post(call, body.clone()));
    }
    assert_eq!(api.get("backup-schedules").body["items"], json!([kept]));
    cluster.baton("backup unschedule --all").ok();
    assert_changed(api.post(&first.0, first.1));
}

/// L909.
#[test]
fn a_late_drain_or_setting_does_not_undo_a_later_one() {
    let shape = baton_local::Shape { nodes: 4, drives_per_node: 2, ..Default::default() };
    let cluster = TestCluster::with(shape);
    let api = &cluster.api;
    let rack = api.get("nodes/n1").body["rack"].as_str().unwrap().to_owned();
    let drive = cluster.process("n1").entry().drives[1].display().to_string();
    let (window, path) = (json!({ "window_s": 60 }), json!({ "path": drive }));
    let drives = |verb: &str| format!("node drive {verb} n1 {drive}");
    for (late, body, later) in [
        ("node drain n1".into(), Value::Null, "node undrain n1".into()),
        (format!("rack undrain {rack}"), Value::Null, format!("rack drain {rack}")),
        (format!("rack drain {rack}"), window, format!("rack undrain {rack}")),
        (drives("drain"), path.clone(), drives("undrain")),
        (drives("undrain"), path, drives("drain")),
    ] {
        let call = last_call_by(&cluster, &late, "if_revision");
        cluster.baton(&later).ok();
        assert_changed(api.post(&call, body));
    }
    for (late, body, later) in [
        ("upkeep --grace 1", json!({ "grace_s": 1 }), "upkeep --grace 900"),
        ("host maintenance h1 on", json!({ "maintenance": true }), "host maintenance h1 off"),
    ] {
        let call = last_call_by(&cluster, late, "PATCH");
        api.call("PATCH", &call, body.clone()).ok::<Value>();
        cluster.baton(later).ok();
        assert_changed(api.call("PATCH", &call, body));
    }
}

#[test]
fn a_late_schedule_with_no_guard_spares_a_later_one() {
    baton_known_bug::known_bug!("L909" fails with "the late call has put its rule back");
    let cluster = TestCluster::start();
    let set = |keep: u32| {
        cluster
            .baton(&format!("backup schedule --all --every 1h --keep-last {keep} --repository /b"))
            .ok();
        cluster.api.get("backup-schedules").body["items"][0].take()
    };
    let (late, later) = (set(1), set(100));
    cluster.api.post("backup-schedules", late);
    let kept = cluster.api.get("backup-schedules").body["items"][0].take();
    assert_eq!(kept, later, "the late call has put its rule back");
}

/// L909.
#[test]
fn a_late_call_on_a_member_or_a_drive_is_refused_once_the_cluster_has_changed() {
    let shape = baton_local::Shape { nodes: 4, drives_per_node: 2, ..Default::default() };
    let cluster = TestCluster::with(shape);
    let api = &cluster.api;
    cluster.baton("node drain n1").ok();
    let undrain = last_call_by(&cluster, "node undrain n1", "POST");
    cluster.baton("node drain n1").ok();
    assert_changed(api.post(&undrain, Value::Null));

    let guard = undrain.split_once('?').unwrap().1;
    let drive = json!({ "path": cluster.process("n4").entry().drives[1] });
    for (path, body) in [
        ("nodes/n4/remove", Value::Null),
        ("nodes/n4/expel-lost", json!({ "accept_data_loss": true })),
        ("nodes/n4/drives/remove", drive),
        ("revocations", json!({ "role": "node", "name": "n4", "accept_data_loss": true })),
    ] {
        assert_changed(api.post(&format!("{path}?{guard}"), body));
    }
    for (command, body) in [
        ("node remove n4", Value::Null),
        ("cert revoke host h1", json!({ "role": "host", "name": "h1" })),
    ] {
        let call = last_call_by(&cluster, command, "POST");
        assert!(call.contains("if_revision"), "{call}");
        api.post(&call, body).ok::<Value>();
    }
}
