//! Standbys and schedules whose commands are cut short, or get in each other's way.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use baton_api::VolumeHealth;
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::control_edges::{kill, revive};
use crate::half_done::{lose_catalog, rebuild};
use crate::harness::{Api, MIB, TestCluster, noise, temporary_folder, wait_until};
use crate::upgrade::standbys::{FOLLOW, Pair};

fn save_next(api: &Api, mut record: Value, key: &str, value: Value) {
    (record["revision"], record[key]) = (json!(record["revision"].as_u64().unwrap() + 1), value);
    api.post("standbys", record).ok::<Value>();
}

/// A URL for the API, through which an update's last save arrives as a repeat would: after it has been
/// carried out, and after another follower has saved the next revision.
fn overtaking_the_last_save(cluster: &TestCluster) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (real, token) = (cluster.api(), cluster.token().to_owned());
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let mut far = TcpStream::connect(real.trim_start_matches("http://")).unwrap();
            let mut answers = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut answers.0, &mut answers.1));
            let (api, mut bytes) = (Api::new(&real, &token), [0; 4096]);
            thread::spawn(move || {
                while let Ok(count @ 1..) = near.read(&mut bytes) {
                    let body = bytes[..count].rsplit(|&it| it == b'\n').next().unwrap();
                    let record: Value = serde_json::from_slice(body).unwrap_or_default();
                    if record["applied"].is_object() && record["applying"].is_null() {
                        api.post("standbys", record.clone()).ok::<Value>();
                        save_next(&api, record, "state", json!("following"));
                    }
                    far.write_all(&bytes[..count]).unwrap();
                }
            });
        }
    });
    url
}

/// L95.
#[test]
fn a_follower_keeps_the_snapshot_of_a_save_whose_answer_was_lost() {
    let pair = Pair::new();
    pair.back_up(1);
    let url = overtaking_the_last_save(&pair.second);
    pair.run(&format!("{FOLLOW} --api {url}")).failed(4, "standby");
    assert_eq!(pair.items("snapshots")[0]["name"], pair.record()["applied"]["name"]);
}

/// L96.
#[test]
fn a_vm_that_has_run_on_a_standby_that_was_left_detached_keeps_its_writes() {
    let pair = Pair::at_version_19();
    pair.update(1);
    pair.detach();
    pair.boot(1, 2);
    pair.upgrade();
    pair.boot(2, 2);
    pair.back_up(3);
    pair.run(FOLLOW).failed(4, "has been in use");
    save_next(&pair.second.api, pair.record(), "state", json!("promoting"));
    pair.run("standby promote vm").failed(4, "has been in use");
    pair.run("standby delete vm").ok();
    pair.boot(2, 2);
}

/// H200.
#[test]
fn a_standby_that_the_last_release_has_only_exported_goes_on() {
    let pair = Pair::at_version_19();
    pair.update(1);
    pair.detach();
    let file = pair.folder.path().join("disk.raw");
    pair.run(&format!("volume export disk {} --host h1", file.display())).ok();
    pair.upgrade();
    pair.update(2);
    pair.run("standby promote vm").ok();
    pair.boot(2, 3);
}

/// W1150.
#[test]
fn a_volume_that_is_salvaged_during_an_update_is_unfinished() {
    salvage_during_an_update(|pair| revive(&pair.second, &["n1", "n2"]));
}

/// W1150.
#[test]
fn a_salvaged_update_is_unfinished_though_the_catalog_is_lost_before_it_has_a_second_node() {
    salvage_during_an_update(|pair| {
        lose_catalog(&pair.second);
        revive(&pair.second, &["n1", "n2"]);
        rebuild(&pair.second);
    });
}

fn salvage_during_an_update(recover: fn(&Pair)) {
    let pair = Pair::new();
    pair.update(1);
    let update = json!({ "backup": "", "volumes": ["disk"], "name": "standby-0123456789abcdef" });
    save_next(&pair.second.api, pair.record(), "applying", update);
    kill(&pair.second, &["n1", "n2"]);
    pair.run("volume salvage disk --accept-data-loss").ok();
    recover(&pair);
    wait_until("it was placed", || pair.second.api.volume("disk").health == VolumeHealth::Healthy);
    pair.run("attachment create vm --host h1 disk").failed(4, "unfinished");
}

/// H240. The attach is what a follower sends next, after the save.
#[test]
fn an_overtaken_follower_attaches_nothing() {
    let pair = Pair::new();
    let (api, name) = (&pair.second.api, "standby-0123456789abcdef");
    pair.update(1);
    let update = json!({ "backup": "", "volumes": ["disk"], "name": name });
    save_next(api, pair.record(), "applying", update);
    for verb in ["promote", "delete"] {
        pair.run(&format!("standby {verb} vm")).ok();
        let late = json!({ "name": name, "host": "h1", "volumes": ["disk"] });
        assert_ne!(api.post("attachments", late).status, 200);
    }
    pair.boot(1, 2);
}

/// H241.
#[test]
fn a_volume_that_a_follower_had_just_made_is_its_own_after_a_rebuild() {
    let pair = Pair::new();
    let api = &pair.second.api;
    pair.update(1);
    pair.first.baton("volume create data --size 1M").ok();
    pair.first.baton("attachment add-disk vm data").ok();
    let name = "standby-0123456789abcdef";
    let update = json!({ "backup": "", "volumes": ["disk", "data"], "name": name });
    save_next(api, pair.record(), "applying", update);
    let volume = json!({ "name": "data", "size_bytes": MIB, "creator": pair.record()["id"] });
    api.post("volumes", volume).ok::<Value>();
    lose_catalog(&pair.second);
    rebuild(&pair.second);
    pair.update(2);
    assert!(pair.record()["volumes"]["data"].is_number());
}

/// H103.
#[test]
fn a_standby_whose_update_has_filled_its_cluster_is_promoted() {
    const SIZE: u64 = 200 * MIB;
    let small = TestCluster::with(Shape { capacity_bytes: Some(2 * SIZE), ..Shape::default() });
    let pair = Pair::with(small, temporary_folder());
    pair.first.api.call("PATCH", "volumes/disk", json!({ "size_bytes": SIZE })).ok::<Value>();
    let mut live = Client::connect(&pair.live).unwrap();
    let mut fill = |seed| {
        let bytes = noise(seed, MIB as usize);
        (0..SIZE).step_by(bytes.len()).for_each(|at| live.write(at, &bytes).unwrap());
    };
    pair.run("volume create probe --size 1M").ok();
    pair.second.api.snapshot("probe", &["probe"]);
    // A revert to the newest would need no room.
    pair.second.api.snapshot("later", &["probe"]);
    fill(1);
    pair.update(1);
    fill(2);
    pair.back_up(2);
    assert_ne!(pair.run(FOLLOW).code, Some(0), "the update has fitted");
    wait_until("the nodes were full", || {
        pair.second.api.post("volumes/probe/revert", json!({ "snapshot": "probe" })).status == 507
    });
    pair.run("standby promote vm").ok();
    let vm = json!({ "name": "vm", "host": "h2", "volumes": ["disk"] });
    let vm: baton_api::Attachment = pair.second.api.post("attachments", vm).ok();
    let (mut disk, whole) = (Client::connect(&vm.exports["disk"]).unwrap(), noise(1, MIB as usize));
    assert!((1..SIZE / MIB).all(|at| disk.read(at * MIB, MIB as _).unwrap() == whole));
}

/// W200. There would be no room to copy the zeroed blocks back.
#[test]
fn a_promoted_standby_frees_the_room_of_an_update_that_would_also_have_zeroed_blocks() {
    const SIZE: u64 = 2048 * MIB;
    let small = TestCluster::with(Shape { capacity_bytes: Some(400 * MIB), ..Shape::default() });
    let pair = Pair::with(small, temporary_folder());
    pair.first.api.call("PATCH", "volumes/disk", json!({ "size_bytes": SIZE })).ok::<Value>();
    let fill = |disk: &mut Client, seed, bytes: std::ops::Range<u64>| {
        let data = noise(seed, MIB as usize);
        bytes.step_by(data.len()).for_each(|at| disk.write(at, &data).unwrap());
    };
    let mut live = Client::connect(&pair.live).unwrap();
    fill(&mut live, 1, 0..200 * MIB);
    pair.update(1);
    (1..100).for_each(|at| live.trim(at * MIB, MIB as _).unwrap());
    fill(&mut live, 2, SIZE - 250 * MIB..SIZE);
    pair.back_up(2);
    assert_ne!(pair.run(FOLLOW).code, Some(0), "the update has fitted");
    pair.run("standby promote vm").ok();
    wait_until("the update's room was free", || {
        let nodes: baton_api::Page<baton_api::Node> = pair.second.api.get("nodes").ok();
        !pair.second.api.volume("disk").filling
            && nodes.items.iter().all(|it| it.up && it.used_bytes < 220 * MIB)
    });
    let vm = json!({ "name": "vm", "host": "h2", "volumes": ["disk"] });
    let vm: baton_api::Attachment = pair.second.api.post("attachments", vm).ok();
    let (mut disk, whole) = (Client::connect(&vm.exports["disk"]).unwrap(), noise(1, MIB as usize));
    assert!((1..200).all(|at| disk.read(at * MIB, MIB as _).unwrap() == whole));
}

/// The standby has 40 MiB, and `meanwhile` runs. An update overwrites the last of them, trims the first
/// `trimmed` bytes, and dies. Then another volume fills the nodes. Returns that one.
fn fill_up_beside_half_an_update(pair: &Pair, trimmed: u64, meanwhile: impl FnOnce()) -> Client {
    let api = &pair.second.api;
    pair.first.api.call("PATCH", "volumes/disk", json!({ "size_bytes": 40 * MIB })).ok::<Value>();
    crate::room::fill(&mut Client::connect(&pair.live).unwrap(), 0, 40 * MIB);
    pair.update(1);
    meanwhile();
    pair.detach();
    let name = "standby-0123456789abcdef";
    let applying = json!({ "backup": "", "volumes": ["disk"], "name": name });
    save_next(api, pair.record(), "applying", applying);
    let update = json!({ "name": name, "host": "h1", "volumes": ["disk"] });
    let update: baton_api::Attachment = api.post("attachments", update).ok();
    let mut disk = Client::connect(&update.exports["disk"]).unwrap();
    disk.write(39 * MIB, &[2; MIB as usize]).unwrap();
    disk.trim(0, trimmed as u32).unwrap();
    pair.run("volume create probe --size 1M").ok();
    let other = api.vm("other", "h2", &["other"], 400 * MIB).exports["other"].clone();
    let mut other = Client::connect(&other).unwrap();
    // One at a time, so that no replica falls behind.
    let full = (0..400 * MIB).step_by(MIB as usize / 4).find(|&at| {
        wait_until("all had it", || api.volume("other").health == VolumeHealth::Healthy);
        other.write(at, &[3; MIB as usize / 4]).is_err()
    });
    assert!(full.is_some());
    let mut names = (0..).map(|nth| format!("probe-{nth}"));
    wait_until("the controller knew that the nodes were full", || {
        api.post("snapshots", json!({ "name": names.next(), "volumes": ["probe"] })).status == 507
    });
    other
}

fn promote_and_see_the_revert_end(pair: &Pair, other: &mut Client) {
    pair.run("standby promote vm").ok();
    wait_until("the revert had ended", || {
        other.write(0, &[4; 4096]).expect("an overwrite was refused");
        !pair.second.api.volume("disk").filling
    });
    let vm = json!({ "name": "vm", "host": "h2", "volumes": ["disk"] });
    let vm: baton_api::Attachment = pair.second.api.post("attachments", vm).ok();
    let mut disk = Client::connect(&vm.exports["disk"]).unwrap();
    for at in (MIB..40 * MIB).step_by(MIB as usize) {
        assert!(disk.read(at, MIB as _).unwrap() == noise(at, MIB as usize));
    }
}

/// W225.
#[test]
fn a_promotion_that_undoes_a_trim_ends_on_full_nodes_before_they_are_finalised() {
    let pair = Pair::at_version(20, "--capacity 400M");
    pair.upgrade();
    let mut other = fill_up_beside_half_an_update(&pair, 3 * MIB, || {});
    promote_and_see_the_revert_end(&pair, &mut other);
}

/// W225.
#[test]
fn a_promotion_whose_revert_could_never_end_is_refused_and_names_the_way_on() {
    let small = TestCluster::with(Shape { capacity_bytes: Some(200 * MIB), ..Shape::default() });
    let pair = Pair::with(small, temporary_folder());
    let take_another = || drop(pair.second.api.snapshot("later", &["disk"]));
    let mut other = fill_up_beside_half_an_update(&pair, 38 * MIB, take_another);
    assert!(pair.run("standby promote vm").stderr.contains("delete its later snapshots"));
    pair.run("snapshot delete later").ok();
    promote_and_see_the_revert_end(&pair, &mut other);
}

/// W145.
#[test]
fn no_vm_gets_a_standbys_volumes_before_its_promotion_has_ended() {
    let pair = Pair::new();
    let api = &pair.second.api;
    pair.update(1);
    save_next(api, pair.record(), "state", json!("promoting"));
    pair.detach();
    pair.check_guarded();
    api.vm("other", "h2", &["other"], MIB);
    pair.run("attachment add-disk other disk").failed(4, "baton standby promote vm");
    pair.run("standby promote vm").ok();
    pair.boot(1, 2);
}

/// W190.
#[test]
fn deleting_a_standby_that_is_half_promoted_leaves_its_volumes_whole() {
    let pair = Pair::new();
    pair.update(1);
    pair.detach();
    let name = "standby-0123456789abcdef";
    let applying = json!({ "backup": "", "volumes": ["disk"], "name": name });
    save_next(&pair.second.api, pair.record(), "applying", applying);
    let update = json!({ "name": name, "host": "h1", "volumes": ["disk"] });
    let update: baton_api::Attachment = pair.second.api.post("attachments", update).ok();
    save_next(&pair.second.api, pair.record(), "applying", Value::Null);
    Client::connect(&update.exports["disk"]).unwrap().write(0, &[2; 4096]).unwrap();
    save_next(&pair.second.api, pair.record(), "state", json!("promoting"));
    pair.detach();
    pair.run("standby delete vm").ok();
    pair.boot(1, 3);
    assert_eq!(pair.items("snapshots"), json!([]));
}

/// H126.
#[test]
fn a_standbys_deletion_takes_a_snapshot_that_a_killed_follower_has_left() {
    let pair = Pair::new();
    pair.update(1);
    pair.second.api.snapshot("standby-0123456789abcdef", &["disk"]);
    pair.run("standby delete vm").ok();
    assert_eq!(pair.items("snapshots"), json!([]), "a snapshot is left");
}

/// H126.
#[test]
fn a_follower_and_a_promotion_take_such_a_snapshot_too_and_no_other() {
    let pair = Pair::new();
    pair.update(1);
    pair.second.api.snapshot("mine", &["disk"]);
    for (command, left) in
        [(FOLLOW, 2), ("standby follow --all --host h1 --once", 2), ("standby promote vm", 1)]
    {
        pair.second.api.snapshot("standby-0123456789abcdef", &["disk"]);
        pair.run(command).ok();
        assert_eq!(pair.items("snapshots").as_array().unwrap().len(), left, "{command}");
    }
    pair.boot(1, 2);
}

/// As a follower leaves it that is killed once it has made its first volume.
fn with_unrecorded_volume(pair: &Pair, creator: &str) {
    let update = json!({ "backup": "", "volumes": ["disk"], "name": "standby-0123456789abcdef" });
    let record = json!({
        "name": "vm", "id": "ours", "revision": 1, "state": "following", "volumes": {},
        "repository": pair.folder.path().join("repository"), "applied": null, "applying": update,
    });
    pair.second.api.post("standbys", record).ok::<Value>();
    let volume = json!({ "name": "disk", "size_bytes": 16 * MIB, "creator": creator });
    pair.second.api.post("volumes", volume).ok::<Value>();
}

/// H126.
#[test]
fn a_standbys_deletion_takes_a_volume_that_a_killed_follower_has_left_and_no_other() {
    let pair = Pair::new();
    for (creator, left) in [("ours", 0), ("other", 1)] {
        with_unrecorded_volume(&pair, creator);
        pair.run("standby delete vm").ok();
        assert_eq!(pair.items("volumes").as_array().unwrap().len(), left);
    }
}

/// L125.
#[test]
fn a_follower_spares_such_a_volume_once_a_vm_has_had_it() {
    let pair = Pair::new();
    pair.back_up(1);
    with_unrecorded_volume(&pair, "ours");
    pair.boot(0, 2);
    let followed = pair.run(FOLLOW);
    followed.failed(4, "of its own");
    pair.run("standby delete vm").ok();
    pair.boot(2, 2);
}

/// H125.
#[test]
fn the_end_of_a_schedule_spares_the_snapshot_that_a_backup_is_reading() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let jobs = || api.get("backup-jobs").body["items"].as_array().unwrap().len();
    api.vm("vm", "h1", &["disk"], MIB);
    cluster.baton("backup schedule vm --every 1d --repository /backups").ok();
    wait_until("it had a job", || jobs() == 1);
    let name = &baton_api::backup_snapshots("vm", "/backups")[0];
    api.snapshot(name, &["disk"]);
    let mut export = Client::connect(&api.export(name, "h1", None)["disk"]).unwrap();
    cluster.baton("backup unschedule vm").ok();
    wait_until("its job had ended", || jobs() == 0);
    export.read(0, 4096).expect("its export is closed");
    cluster.baton(&format!("snapshot unexport {name} --host h1")).ok();
    wait_until("it was deleted", || api.get(&format!("snapshots/{name}")).status == 404);
}

/// H173.
#[test]
fn a_job_ends_though_its_snapshots_are_out_of_reach_and_they_go_later() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let count = |collection| api.get(collection).body["items"].as_array().map(Vec::len);
    api.vm("vm", "h1", &["disk"], MIB);
    cluster.baton("backup schedule vm --every 1d --repository /backups").ok();
    wait_until("it had a job", || count("backup-jobs") == Some(1));
    for name in baton_api::backup_snapshots("vm", "/backups") {
        api.snapshot(&name, &["disk"]);
    }
    kill(&cluster, &["n1", "n2"]);
    cluster.baton("backup unschedule vm --retry-for 1").failed(7, "no majority");
    wait_until("its job had ended", || count("backup-jobs") == Some(0));
    revive(&cluster, &["n1", "n2"]);
    wait_until("they were deleted", || count("snapshots") == Some(0));
}

/// L127.
#[test]
fn a_vms_writes_to_a_half_promoted_standby_of_the_last_release_outlast_the_catalog() {
    let pair = Pair::at_version_19();
    pair.update(1);
    pair.detach();
    pair.boot(1, 2);
    pair.upgrade();
    pair.run("upgrade finalise").ok();
    save_next(&pair.second.api, pair.record(), "state", json!("promoting"));
    lose_catalog(&pair.second);
    rebuild(&pair.second);
    assert_ne!(pair.run("standby promote vm").code, Some(0), "its writes are reverted");
    pair.run("standby delete vm").ok();
    pair.boot(2, 2);
}
