//! Snapshots, their exports and their clones, on real clusters. `bench::faults` checks P8 under
//! faults, and `live_migration` with a real guest.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;

use baton_api::{Attachment, Copies, Node, Page, Snapshot, Status, Volume};
use baton_local::Shape;
use baton_nbd_client::{Client, Errno, Error};
use baton_proto::limits::SNAPSHOTS_MAX;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::api::repeated;
use crate::etcd::{Etcd, cluster_on};
use crate::failure_domains::delay_disk;
use crate::harness::{Api, GIB, Load, MIB, TestCluster, fetch, noise, run, wait_until};

const KIB: u64 = 1024;

fn disk(vm: &Attachment, volume: &str) -> Client {
    Client::connect(&vm.exports[volume]).unwrap()
}

#[track_caller]
fn head(uri: &str, length: usize) -> Vec<u8> {
    Client::connect(uri).unwrap().read(0, length as u32).unwrap()
}

/// Reads the start of a volume that is not attached.
#[track_caller]
fn head_of_volume(api: &Api, volume: &str, length: usize) -> Vec<u8> {
    let vm = json!({ "name": volume, "host": "h2", "volumes": [volume] });
    let data = head(&api.post("attachments", vm).ok::<Attachment>().exports[volume], length);
    api.delete(&format!("attachments/{volume}")).ok::<Value>();
    data
}

fn status(api: &Api) -> Status {
    api.get("status").ok()
}

fn delay_reads(cluster: &TestCluster, node: &str, ms: u32) {
    let url = cluster.process(node).url(&format!("/faults/disk-delay?read_ms={ms}"));
    run(&format!("curl -fsS --noproxy * -X POST {url}")).ok();
}

fn control_metric(cluster: &TestCluster, name: &str) -> Option<u64> {
    let (metrics, name) =
        (fetch(&cluster.process("c1").url("/metrics"))?, format!("baton_control_{name} "));
    metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok())
}

#[test]
fn each_call_is_safe_to_repeat_and_says_why_it_is_refused() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let post = |path: &str, body, keys: &[&str]| repeated(api, "POST", path, body, keys);
    let take = |name, volumes: &[&str]| json!({ "name": name, "volumes": volumes });
    api.vm("vm", "h1", &["a", "b"], GIB);
    api.vm("other", "h1", &["c"], GIB);

    let first = post("snapshots", take("first", &["a", "b"]), &["name", "volumes", "created"]);
    assert_eq!(first["created"], api.get("snapshots/first").body["created"]);
    post("snapshots", take("second", &["b", "a"]), &["created"]);
    post("snapshots", take("alone", &["c"]), &["created"]);
    api.post("snapshots", take("first", &["a"])).refused(409, "other arguments");
    api.post("snapshots", take("x", &["a", "c"])).refused(409, "one attachment");
    api.post("snapshots", take("x", &["a", "a"])).refused(400, "once");
    api.post("snapshots", take("x", &[])).refused(400, "1 to");
    api.post("snapshots", take("x", &["missing"])).refused(404, "missing");
    let page: Page<Snapshot> = api.get("snapshots?limit=2").ok();
    assert_eq!((page.items[0].name.as_str(), page.next.as_deref()), ("alone", Some("first")));

    let export = |host, since| json!({ "host": host, "since": since });
    post("snapshots/second/exports", export("h2", "first"), &["exports"]);
    api.post("snapshots/first/exports", export("h2", "second")).refused(409, "not an earlier");
    api.post("snapshots/second/exports", export("h2", "alone")).refused(409, "not an earlier");
    api.post("snapshots/second/exports", export("h2", "missing")).refused(404, "missing");
    api.post("snapshots/second/exports", export("h9", "first")).refused(404, "h9");
    api.delete("snapshots/second").refused(409, "exported on h2");

    let clone =
        |name, volume| json!({ "name": name, "from": { "snapshot": "first", "volume": volume } });
    let cloned = post("volumes", clone("copy", "a"), &["id", "size_bytes"]);
    api.post("volumes", clone("copy", "b")).refused(409, "other arguments");
    api.post("volumes", clone("x", "c")).refused(404, "not in snapshot first");
    let mut small = clone("x", "a");
    small["size_bytes"] = MIB.into();
    api.post("volumes", small).refused(400, "smaller");
    api.post("volumes", json!({ "name": "x" })).refused(400, "size_bytes");

    api.post("volumes/c/revert", json!({ "snapshot": "alone" })).refused(409, "attached");
    api.delete("attachments/other").ok::<Value>();
    api.post("volumes/c/revert", json!({ "snapshot": "first" })).refused(404, "not in snapshot");
    post("volumes/c/revert", json!({ "snapshot": "alone" }), &["id"]);

    repeated(api, "DELETE", "snapshots/first", Value::Null, &[]);
    assert_eq!(post("volumes", clone("copy", "a"), &["id", "size_bytes"]), cloned);
    repeated(api, "DELETE", "snapshots/second/exports/h2", Value::Null, &[]);
    for path in ["snapshots/second", "snapshots/alone"] {
        repeated(api, "DELETE", path, Value::Null, &[]);
        api.get(path).refused(404, "no snapshot");
    }
    wait_until("no volume had a snapshot", || status(api).snapshots == 0);
}

#[test]
fn an_export_is_read_only_and_unchanging_on_any_host_until_it_is_closed() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let uri = api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    let written = Load::start(&uri).stop();
    api.snapshot("then", &["disk"]);
    Client::connect(&uri).unwrap().write(0, &noise(1, 8 * MIB as usize)).unwrap();

    let export = &api.export("then", "h2", None)["disk"];
    written.assert_on(export);
    let info: Value = serde_json::from_str(&run(&format!("nbdinfo --json {export}")).ok()).unwrap();
    assert_eq!(info["exports"][0]["is_read_only"], true);
    let mut client = Client::connect(export).unwrap();
    for refused in [client.write(0, &[1; 4096]), client.trim(0, 4096)] {
        assert!(matches!(refused, Err(Error::Refused(Errno::PERM))), "{refused:?}");
    }

    // The agent needs no controller to bring it back, and a controller does not take it away.
    cluster.process("c1").kill().unwrap();
    cluster.process("h2").kill().unwrap();
    cluster.process("n1").kill().unwrap();
    cluster.process("h2").start().unwrap();
    wait_until("the export was back", || Client::connect(export).is_ok());
    written.assert_on(export);
    cluster.revive("c1");
    api.vm("other", "h2", &["other"], GIB);
    written.assert_on(export);

    // A host that has not heard of the closing is refused by the replicas.
    cluster.process("h2").kill().unwrap();
    api.delete("snapshots/then/exports/h2").ok::<Value>();
    cluster.process("c1").kill().unwrap();
    cluster.process("h2").start().unwrap();
    wait_until("the stale export was back", || Client::connect(export).is_ok());
    assert!(Client::connect(export).unwrap().read(0, 4096).unwrap_err().is_fenced());
    cluster.revive("c1");
    wait_until("the stale export was closed", || Client::connect(export).is_err());
}

#[test]
fn since_marks_trims_of_zeros_in_any_extent_that_was_ever_written() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let mut live = disk(&api.vm("vm", "h1", &["disk"], GIB), "disk");
    [0, MIB].into_iter().for_each(|at| live.write(at, &noise(1, 4096)).unwrap());
    live.trim(MIB, MIB as u32).unwrap();
    api.snapshot("monday", &["disk"]);
    let trimmed = [8 * KIB, MIB + 8 * KIB];
    trimmed.into_iter().for_each(|at| live.trim(at, 4096).unwrap());
    api.snapshot("tuesday", &["disk"]);

    let uri = &api.export("tuesday", "h2", Some("monday"))["disk"];
    let map = run(&format!("nbdinfo --json --map=qemu:dirty-bitmap:monday {uri}")).ok();
    let map: Vec<Value> = serde_json::from_str(&map).unwrap();
    for at in trimmed {
        let run = map.iter().rfind(|run| run["offset"].as_u64().unwrap() <= at);
        assert_eq!(run.unwrap()["description"], "dirty", "at {at}");
    }
}

/// Neither changes a byte, so backups are right all the same.
#[test]
fn since_marks_a_write_of_the_same_bytes_and_a_trim_of_zeros() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let mut live = disk(&api.vm("vm", "h1", &["disk"], GIB), "disk");
    live.write(0, &noise(1, 4096)).unwrap();
    api.snapshot("monday", &["disk"]);
    live.write(0, &noise(1, 4096)).unwrap();
    live.trim(8 * MIB, MIB as u32).unwrap();
    api.snapshot("tuesday", &["disk"]);

    let uri = &api.export("tuesday", "h2", Some("monday"))["disk"];
    let map = run(&format!("nbdinfo --json --map=qemu:dirty-bitmap:monday {uri}")).ok();
    let map: Vec<Value> = serde_json::from_str(&map).unwrap();
    let is_marked = |at: u64| {
        let run = map.iter().rfind(|run| run["offset"].as_u64().unwrap() <= at);
        run.unwrap()["description"] == "dirty"
    };
    assert!(is_marked(0), "a write of the same bytes is not marked");
    assert!(is_marked(8 * MIB), "a trim of zeros is not marked");
}

#[test]
fn stock_tools_see_the_blocks_that_were_written_or_trimmed_since() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let mut live = disk(&api.vm("vm", "h1", &["disk"], 3 * GIB), "disk");
    live.write(0, &noise(1, 4 * MIB as usize)).unwrap();
    api.snapshot("monday", &["disk"]);
    live.write(8 * KIB, &noise(2, 4096)).unwrap();
    live.trim(MIB, 2 * MIB as u32).unwrap();
    live.write(2 * GIB + 512, &noise(3, 512)).unwrap();
    api.post("volumes", json!({ "name": "added", "size_bytes": GIB })).ok::<Volume>();
    api.call("PUT", "attachments/vm/volumes/added", Value::Null).ok::<Value>();
    api.snapshot("tuesday", &["disk", "added"]);
    live.write(GIB, &noise(4, 4096)).unwrap();

    let exports = api.export("tuesday", "h2", Some("monday"));
    api.delete("snapshots/monday").ok::<Value>();
    let runs = |command: String, start: &str, is_dirty: fn(&Value) -> bool| {
        let map: Vec<Value> = serde_json::from_str(&run(&command).ok()).unwrap();
        let bytes = |run: &Value| [start, "length"].map(|key| run[key].as_u64().unwrap());
        map.iter().filter(|run| is_dirty(run)).map(bytes).collect::<Vec<_>>()
    };
    let by_nbdinfo = |volume: &str| {
        let command = format!("nbdinfo --json --map=qemu:dirty-bitmap:monday {}", exports[volume]);
        runs(command, "offset", |run| run["description"] == "dirty")
    };
    let changed = [[8 * KIB, 4 * KIB], [MIB, 2 * MIB], [2 * GIB, 4 * KIB]];
    assert_eq!(by_nbdinfo("disk"), changed);
    assert_eq!(by_nbdinfo("added"), [[0, GIB]]);

    let socket = baton_api::socket_of(&exports["disk"]).unwrap();
    let qemu_img = format!(
        "qemu-img map --output=json --image-opts driver=nbd,server.type=unix,server.path={socket},\
         export=disk,x-dirty-bitmap=qemu:dirty-bitmap:monday"
    );
    assert_eq!(runs(qemu_img, "start", |run| run["data"] == false), changed);
    let data =
        runs(format!("nbdinfo --json --map {}", exports["disk"]), "offset", |it| it["type"] == 0);
    assert_eq!(data, [[0, MIB], [3 * MIB, MIB], [2 * GIB, 4 * KIB]]);
    assert!(run(&format!("nbdinfo {}", exports["disk"])).ok().contains("qemu:dirty-bitmap:monday"));
}

#[test]
fn a_thousand_clones_spread_over_the_cluster_and_outlive_their_snapshot_and_its_volume() {
    const CLONES: usize = 1000;
    const THREADS: usize = 8;
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let api = &cluster.api;
    // Three copies of each clone are written, so the data is in small pieces over its 4 MiB.
    let mut image = vec![0; 4 * MIB as usize];
    let mut source = disk(&api.vm("builder", "h1", &["image"], 4 * MIB), "image");
    for offset in (0..image.len()).step_by(MIB as usize - 64 * KIB as usize) {
        image[offset..][..8192].copy_from_slice(&noise(offset as u64, 8192));
        source.write(offset as u64, &image[offset..][..8192]).unwrap();
    }
    api.snapshot("base", &["image"]);
    source.write(0, &[9; 4096]).unwrap();
    api.delete("attachments/builder").ok::<Value>();

    let for_each_clone = |work: &(dyn Fn(&str) + Sync)| {
        thread::scope(|scope| {
            for first in 0..THREADS {
                let names = (first..CLONES).step_by(THREADS).map(|index| format!("clone-{index}"));
                scope.spawn(move || names.for_each(|name| work(&name)));
            }
        });
    };
    for_each_clone(&|name| drop(api.clone_of("base", "image", name)));
    api.delete("volumes/image").ok::<Value>();
    api.delete("snapshots/base").ok::<Value>();
    for_each_clone(&|name| assert!(head_of_volume(api, name, image.len()) == image, "{name}"));

    wait_until("the clones were full, and their source erased", || {
        let status = status(api);
        (status.filling, status.snapshots, status.volumes) == (0, 0, CLONES as u64)
    });
    assert!(head_of_volume(api, "clone-999", image.len()) == image);
    let nodes: Page<Node> = api.get("nodes").ok();
    let replicas: BTreeMap<_, _> = nodes.items.iter().map(|it| (&it.name, it.replicas)).collect();
    assert!(replicas.values().all(|count| (400..=600).contains(count)), "{replicas:?}");
}

#[test]
fn a_clone_that_is_still_filling_keeps_its_deleted_source_until_it_is_full() {
    let cluster = TestCluster::start();
    let (api, data) = (&cluster.api, noise(1, 32 * MIB as usize));
    disk(&api.vm("vm", "h1", &["image"], GIB), "image").write(0, &data).unwrap();
    api.snapshot("base", &["image"]);
    api.delete("attachments/vm").ok::<Value>();
    let delay_all = |ms| ["n1", "n2", "n3"].iter().for_each(|it| delay_reads(&cluster, it, ms));
    delay_all(2000);
    api.clone_of("base", "image", "clone");
    api.delete("snapshots/base").ok::<Value>();
    api.delete("volumes/image").ok::<Value>();
    assert!(api.volume("clone").filling, "it was full before its source was deleted");
    delay_all(0);

    assert!(head_of_volume(api, "clone", data.len()) == data);
    wait_until("only the clone was left", || {
        status(api).nodes.iter().all(|node| node.replicas == 1) && !api.volume("clone").filling
    });
    assert!(head_of_volume(api, "clone", data.len()) == data);
}

#[test]
fn a_larger_clone_and_a_reverted_volume_each_go_their_own_way() {
    const BYTES: usize = 4 * MIB as usize;
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let mut live = disk(&api.vm("vm", "h1", &["disk"], BYTES as u64), "disk");
    let [old, new] = [1, 2].map(|seed| noise(seed, BYTES));
    live.write(0, &old).unwrap();
    cluster.baton("snapshot create old --attachment vm").ok();
    live.write(0, &new).unwrap();
    cluster.baton("snapshot create new disk").ok();

    cluster.baton("volume create larger --from old --size 8M").ok();
    let vm = json!({ "name": "second", "host": "h2", "volumes": ["larger"] });
    let mut clone = disk(&api.post("attachments", vm).ok(), "larger");
    clone.trim(0, MIB as u32).unwrap();
    clone.write(MIB + 512, &[7; 512]).unwrap();
    let mut expected = [&[0; MIB as usize], &old[MIB as usize..], &[0; BYTES]].concat();
    expected[MIB as usize + 512..][..512].fill(7);
    assert!(clone.read(0, 2 * BYTES as u32).unwrap() == expected);
    assert!(cluster.baton("volume show larger").ok().contains("old/disk"));

    cluster.baton("volume revert disk --to old").failed(4, "detach");
    cluster.baton("attachment delete vm").ok();
    for (snapshot, data) in [("old", &old), ("new", &new), ("old", &old)] {
        cluster.baton(&format!("volume revert disk --to {snapshot}")).ok();
        assert!(head_of_volume(api, "disk", BYTES) == *data, "after a revert to {snapshot}");
    }
    assert!(clone.read(0, 2 * BYTES as u32).unwrap() == expected);
}

#[test]
fn a_snapshot_outlives_its_volume_and_is_rebuilt_without_it() {
    let shape = Shape { nodes: 6, repair_grace_s: Some(1), ..Shape::default() };
    let cluster = TestCluster::with(shape);
    let (api, data) = (&cluster.api, noise(1, 2 * MIB as usize));
    disk(&api.vm("vm", "h1", &["disk"], GIB), "disk").write(0, &data).unwrap();
    api.snapshot("kept", &["disk"]);
    let replicas = api.volume("disk").replicas;
    let export = &api.export("kept", "h2", None)["disk"];
    api.delete("attachments/vm").ok::<Value>();
    api.delete("volumes/disk").ok::<Value>();
    assert_eq!(api.get("volumes").ok::<Page<Volume>>(), Page { items: vec![], next: None });

    // In the end none of the nodes that it began on is left.
    let replicas_up = |status: &Status| -> u64 {
        status.nodes.iter().filter(|node| node.up).map(|node| node.replicas).sum()
    };
    for replica in replicas {
        cluster.process(&replica.node).kill().unwrap();
        wait_until("the replica was rebuilt elsewhere", || {
            let status = status(api);
            let is_missed = status.nodes.iter().any(|node| node.name == replica.node && !node.up);
            is_missed && replicas_up(&status) == 3 && status.rebuilding.count == 0
        });
    }
    assert!(head(export, data.len()) == data);
    api.post("volumes", json!({ "name": "disk", "size_bytes": GIB })).ok::<Volume>();
    api.post("volumes/disk/revert", json!({ "snapshot": "kept" })).refused(404, "not in snapshot");
    api.clone_of("kept", "disk", "restored");
    api.delete("snapshots/kept/exports/h2").ok::<Value>();
    api.delete("snapshots/kept").ok::<Value>();
    wait_until("the deleted volume was erased", || {
        let status = status(api);
        (status.volumes, status.snapshots, status.filling, replicas_up(&status)) == (2, 0, 0, 6)
    });
    assert!(head_of_volume(api, "restored", data.len()) == data);
}

#[test]
fn each_snapshot_up_to_the_limit_keeps_its_data_and_frees_what_it_holds_alone() {
    const BYTES: usize = 64 * KIB as usize;
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let mut live = disk(&api.vm("vm", "h1", &["disk"], GIB), "disk");
    live.write(MIB, &noise(0, MIB as usize)).unwrap();
    for number in 0..SNAPSHOTS_MAX {
        live.write(0, &noise(number as u64, BYTES)).unwrap();
        api.snapshot(&format!("s{number}"), &["disk"]);
    }
    api.post("snapshots", json!({ "name": "more", "volumes": ["disk"] })).refused(409, "limit");
    let held = |name| api.get(&format!("snapshots/{name}")).ok::<Snapshot>().held_bytes();
    assert_eq!([held("s0"), held("s127")], [Some(BYTES as u64), Some(0)]);
    assert!(cluster.baton("snapshot show s0").ok().contains("64 KiB"));

    for number in (0..SNAPSHOTS_MAX).map(|turn| turn * 37 % SNAPSHOTS_MAX) {
        let name = format!("s{number}");
        let found = head(&api.export(&name, "h2", None)["disk"], BYTES);
        assert!(found == noise(number as u64, BYTES), "{name}");
        api.delete(&format!("snapshots/{name}/exports/h2")).ok::<Value>();
        api.delete(&format!("snapshots/{name}")).ok::<Value>();
    }
    wait_until("the space was freed", || api.volume("disk").used_bytes <= MIB + BYTES as u64);
    api.snapshot("more", &["disk"]);
}

#[test]
fn a_full_cluster_refuses_a_snapshot_and_deleting_one_makes_room() {
    let cluster = TestCluster::with(Shape { capacity_bytes: Some(256 * MIB), ..Shape::default() });
    let (api, data) = (&cluster.api, noise(1, 8 * MIB as usize));
    let mut live = disk(&api.vm("vm", "h1", &["disk"], GIB), "disk");
    let mut offsets = (0..GIB).step_by(data.len());
    offsets.by_ref().take(8).for_each(|offset| live.write(offset, &data).unwrap());
    api.snapshot("kept", &["disk"]);
    // A revert to the newest would need no room.
    api.snapshot("later", &["disk"]);
    live.trim(0, 64 * MIB as u32).unwrap();
    let refused = offsets.find_map(|offset| live.write(offset, &data).err());
    assert!(matches!(refused, Some(Error::Refused(Errno::NOSPC))), "{refused:?}");

    wait_until("the nodes said that they were full", || {
        status(api).problems.iter().filter(|it| it.message.contains("is full")).count() >= 2
    });
    api.post("snapshots", json!({ "name": "more", "volumes": ["disk"] })).refused(507, "full");
    api.delete("attachments/vm").ok::<Value>();
    api.post("volumes/disk/revert", json!({ "snapshot": "kept" })).refused(507, "full");
    let mut live = disk(&api.vm("vm", "h1", &["disk"], GIB), "disk");
    assert!(head(&api.export("kept", "h2", None)["disk"], data.len()) == data);
    api.delete("snapshots/kept/exports/h2").ok::<Value>();
    api.delete("snapshots/kept").ok::<Value>();
    api.delete("snapshots/later").ok::<Value>();
    wait_until("there was room again", || live.write(0, &data).is_ok());
}

/// W225.
#[test]
fn a_full_cluster_reverts_to_the_newest_snapshot_and_so_gains_room_though_it_undoes_a_trim() {
    let cluster = TestCluster::with(Shape { capacity_bytes: Some(128 * MIB), ..Shape::default() });
    let (api, data) = (&cluster.api, noise(1, 8 * MIB as usize));
    let mut live = disk(&api.vm("vm", "h1", &["disk"], GIB), "disk");
    live.write(0, &data).unwrap();
    api.snapshot("kept", &["disk"]);
    live.trim(0, data.len() as u32).unwrap();
    let refused = (1..).find_map(|nth| live.write(nth * data.len() as u64, &data).err());
    assert!(matches!(refused, Some(Error::Refused(Errno::NOSPC))), "{refused:?}");

    api.delete("attachments/vm").ok::<Value>();
    api.post("volumes/disk/revert", json!({ "snapshot": "kept" })).ok::<Volume>();
    api.delete("snapshots/kept").ok::<Value>();
    wait_until("the room was free", || status(api).nodes.iter().all(|it| it.used_bytes < 16 * MIB));
    let expected = [data, vec![0; 8 * MIB as usize]].concat();
    assert!(head_of_volume(api, "disk", expected.len()) == expected);
}

/// W315.
#[test]
fn a_full_cluster_trims_sectors_under_a_snapshot_and_a_later_write_keeps_them_zeros() {
    let cluster = TestCluster::with(Shape { capacity_bytes: Some(128 * MIB), ..Shape::default() });
    let (api, data) = (&cluster.api, noise(1, 8 * MIB as usize));
    let mut live = disk(&api.vm("vm", "h1", &["disk"], GIB), "disk");
    live.write(0, &data).unwrap();
    api.snapshot("kept", &["disk"]);
    let refused = (1..).find_map(|nth| live.write(nth * data.len() as u64, &data).err());
    assert!(matches!(refused, Some(Error::Refused(Errno::NOSPC))), "{refused:?}");

    let mut expected = data.clone();
    for offset in (3584..data.len()).step_by(64 * KIB as usize) {
        live.trim(offset as u64, 1024).unwrap();
        expected[offset..][..1024].fill(0);
    }
    assert!(live.read(0, data.len() as u32).unwrap() == expected);
    assert!(head(&api.export("kept", "h2", None)["disk"], data.len()) == data);

    live.trim(data.len() as u64, 256 * MIB as u32).unwrap();
    wait_until("there was room again", || live.write(3584, &data[3584..4096]).is_ok());
    expected[3584..4096].copy_from_slice(&data[3584..4096]);
    cluster.process("n1").kill().unwrap();
    assert!(live.read(0, data.len() as u32).unwrap() == expected);
}

fn wait_until_level(api: &Api, volume: &str) {
    wait_until("each replica had all of it", || {
        let Copies { copies, .. } = api.get(&format!("volumes/{volume}/copies")).ok();
        copies.iter().all(|it| it.last_entry == copies[0].last_entry && it.unreadable_bytes == 0)
    });
}

fn kill_all_but_n1(cluster: &TestCluster) {
    ["n2", "n3"].iter().for_each(|node| cluster.process(node).kill().unwrap());
}

#[test]
fn a_salvage_brings_back_no_snapshot_or_export_that_has_ended_and_backups_go_on() {
    let cluster = TestCluster::start();
    let (api, data) = (&cluster.api, noise(1, MIB as usize));
    let mut live = disk(&api.vm("vm", "h1", &["disk"], GIB), "disk");
    live.write(0, &data).unwrap();
    ["kept", "deleted"].iter().for_each(|name| drop(api.snapshot(name, &["disk"])));
    let closed = &api.export("kept", "h2", None)["disk"];
    live.write(0, &noise(2, 2 * MIB as usize)).unwrap();
    wait_until_level(api, "disk");
    ["n1", "h2"].iter().for_each(|name| cluster.process(name).kill().unwrap());
    api.delete("snapshots/kept/exports/h2").ok::<Value>();
    api.delete("snapshots/deleted").ok::<Value>();
    api.snapshot("lost", &["disk"]);
    kill_all_but_n1(&cluster);
    cluster.revive("n1");
    cluster.baton("volume salvage disk --node n1 --accept-data-loss").ok();
    ["n2", "n3"].iter().for_each(|node| cluster.revive(node));
    api.wait_healthy("disk");
    wait_until("the old volume had those two alone", || status(api).snapshots == 2);

    api.snapshot("next", &["disk"]);
    for since in ["kept", "lost"] {
        let uri = &api.export("next", "h1", Some(since))["disk"];
        let totals = run(&format!("nbdinfo --totals --map=qemu:dirty-bitmap:{since} {uri}")).ok();
        assert!(totals.contains("100.0%") && totals.contains("dirty"), "since {since}: {totals}");
    }
    assert!(head(&api.export("kept", "h1", None)["disk"], data.len()) == data);
    wait_until("the new snapshot was counted too", || status(api).snapshots == 3);

    // No controller tells this host that its export was closed.
    cluster.process("c1").kill().unwrap();
    cluster.process("h2").start().unwrap();
    wait_until("the stale export was back", || Client::connect(closed).is_ok());
    assert!(Client::connect(closed).unwrap().read(0, 4096).unwrap_err().is_fenced());
}

#[test]
fn a_clone_outlives_the_salvage_of_its_source_from_a_copy_that_never_heard_of_it() {
    let cluster = TestCluster::with(Shape { nodes: 4, racks: 4, ..Shape::default() });
    let (api, data) = (&cluster.api, noise(1, 32 * MIB as usize));
    disk(&api.vm("vm", "h1", &["image"], GIB), "image").write(0, &data).unwrap();
    api.snapshot("base", &["image"]);
    wait_until_level(api, "image");
    let nodes: Vec<_> = api.volume("image").replicas.into_iter().map(|it| it.node).collect();
    let (behind, others) = nodes.split_first().unwrap();
    cluster.process(behind).kill().unwrap();
    others.iter().for_each(|node| delay_reads(&cluster, node, 2000));
    api.clone_of("base", "image", "clone");
    api.delete("snapshots/base").ok::<Value>();
    assert!(api.volume("clone").filling, "it was full before its source was lost");
    others.iter().for_each(|node| cluster.process(node).kill().unwrap());

    cluster.revive(behind);
    cluster.baton(&format!("volume salvage image --node {behind} --accept-data-loss")).ok();
    others.iter().for_each(|node| cluster.revive(node));
    assert!(head_of_volume(api, "clone", data.len()) == data);
    wait_until("the snapshot had gone", || status(api).snapshots == 0);
}

#[test]
fn a_snapshot_of_a_deleted_volume_can_be_salvaged() {
    let cluster = TestCluster::start();
    let (api, data) = (&cluster.api, noise(1, MIB as usize));
    disk(&api.vm("vm", "h1", &["disk"], GIB), "disk").write(0, &data).unwrap();
    api.snapshot("kept", &["disk"]);
    let name = format!("~disk.v{}", api.volume("disk").id);
    for path in ["attachments/vm", "volumes/disk"] {
        api.delete(path).ok::<Value>();
    }
    wait_until_level(api, &name);
    kill_all_but_n1(&cluster);
    cluster.baton(&format!("volume salvage {name} --node n1 --accept-data-loss")).ok();
    assert!(head(&api.export("kept", "h2", None)["disk"], data.len()) == data);
    api.delete(&format!("volumes/{name}")).refused(400, "not a name");
}

/// Calls for a snapshot of a VM whose markers are held up, and kills the controller while it waits.
fn orphan_a_snapshot(cluster: &TestCluster, hold_up: impl FnOnce()) {
    let vm = cluster.api.vm("vm", "h1", &["a", "b"], GIB);
    disk(&vm, "b").write(0, &[1; 4096]).unwrap();
    hold_up();
    let body = json!({ "name": "orphan", "volumes": ["a", "b"] }).to_string();
    thread::scope(|scope| {
        let call = scope.spawn(|| cluster.api.send("POST", "snapshots", &body));
        wait_until("it was pending", || control_metric(cluster, "unfinished") == Some(1));
        cluster.api.get("snapshots/orphan").refused(404, "no snapshot");
        cluster.process("c1").kill().unwrap();
        assert_eq!(call.join().unwrap().status, 0);
    });
}

#[test]
fn a_snapshot_whose_controller_died_is_finished_if_its_markers_landed() {
    let cluster = TestCluster::start();
    let delay_all = |ms| ["n1", "n2", "n3"].iter().for_each(|it| delay_disk(&cluster, it, ms));
    orphan_a_snapshot(&cluster, || delay_all(2500));
    delay_all(0);
    cluster.revive("c1");
    wait_until("it was there", || cluster.api.get("snapshots/orphan").status == 200);
    assert_eq!(head(&cluster.api.export("orphan", "h2", None)["b"], 4096), [1; 4096]);
}

#[test]
fn a_snapshot_whose_controller_died_is_undone_and_its_late_markers_take_nothing() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    orphan_a_snapshot(&cluster, || cluster.process("h1").pause().unwrap());
    cluster.revive("c1");
    wait_until("it was undone", || control_metric(&cluster, "snapshots_undone_total") == Some(1));
    wait_until("the volumes knew", || control_metric(&cluster, "unfinished") == Some(0));
    cluster.process("h1").resume().unwrap();
    api.get("snapshots/orphan").refused(404, "no snapshot");

    // These markers follow the late ones, and a later snapshot shows that the count is fresh.
    api.snapshot("orphan", &["a", "b"]);
    api.snapshot("later", &["a"]);
    wait_until("the volumes had just those two", || status(api).snapshots == 3);
}

/// One call with names drawn from a few, so that it races with the others. Every volume descends
/// from `root`, and is never written. Returns whether it read a snapshot's data.
fn call_at_random(api: &Api, rng: &mut impl rand::Rng, data: &[u8]) -> bool {
    let [volume, other] = [(); 2].map(|()| *["v0", "v1", "v2"].choose(rng).unwrap());
    let snapshot = *["s0", "s1", "s2"].choose(rng).unwrap();
    let from = |snapshot, volume| json!({ "snapshot": snapshot, "volume": volume });
    let (method, path, body) = match rng.random_range(0..10) {
        0 => ("POST", "volumes".into(), json!({ "name": volume, "from": from("root", "root") })),
        1 => ("POST", "volumes".into(), json!({ "name": volume, "from": from(snapshot, other) })),
        2 => ("DELETE", format!("volumes/{volume}"), Value::Null),
        3 => ("POST", format!("volumes/{volume}/revert"), json!({ "snapshot": snapshot })),
        4 => ("POST", "snapshots".into(), json!({ "name": snapshot, "volumes": [volume] })),
        5 => ("POST", "snapshots".into(), json!({ "name": snapshot, "volumes": ["a", "b"] })),
        6 => ("DELETE", format!("snapshots/{snapshot}"), Value::Null),
        7 => ("POST", format!("snapshots/{snapshot}/exports"), json!({ "host": "h2" })),
        _ => ("DELETE", format!("snapshots/{snapshot}/exports/h2"), Value::Null),
    };
    let answer = api.send(method, &path, &body.to_string());
    let is_lost = answer.body["message"].as_str().is_some_and(|it| it.contains("no longer has"));
    assert!(matches!(answer.status, 0 | 200 | 204 | 404 | 409 | 503) && !is_lost, "{answer:?}");
    let Some(uri) = answer.body["exports"].as_object().and_then(|it| it.values().next()) else {
        return false;
    };
    match Client::connect(uri.as_str().unwrap()).and_then(|mut it| it.read(0, data.len() as u32)) {
        Ok(found) => assert!(found == data, "{snapshot} has the wrong data"),
        Err(error) => assert!(error.is_fenced(), "{snapshot}: {error}"),
    }
    true
}

#[test]
fn calls_that_race_on_three_controllers_which_keep_dying_lose_no_data_and_leave_nothing_behind() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    let (api, data) = (&cluster.api, noise(1, 256 * KIB as usize));
    let vm = api.vm("vm", "h1", &["root", "a", "b"], GIB);
    vm.volumes.iter().for_each(|volume| disk(&vm, volume).write(0, &data).unwrap());
    api.snapshot("root", &["root"]);

    let (reads, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        let _end = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        for seed in 0..8 {
            let (apis, data, reads, is_over) = (&apis, &data, &reads, &is_over);
            scope.spawn(move || {
                let _end = scopeguard::guard((), |()| is_over.store(true, Relaxed));
                let rng = &mut rand_pcg::Pcg64::seed_from_u64(seed);
                while !is_over.load(Relaxed) {
                    let api = apis.choose(rng).unwrap();
                    reads.fetch_add(call_at_random(api, rng, data).into(), Relaxed);
                }
            });
        }
        for controller in ["c1", "c2", "c3"].repeat(3) {
            let goal = reads.load(Relaxed) + 5;
            wait_until("more were read", || reads.load(Relaxed) >= goal || is_over.load(Relaxed));
            cluster.process(controller).kill().unwrap();
            cluster.revive(controller);
        }
    });

    for index in 0..3 {
        if api.get(&format!("volumes/v{index}")).status == 200 {
            assert!(head_of_volume(api, &format!("v{index}"), data.len()) == data);
        }
        for path in ["volumes/vN", "snapshots/sN/exports/h2", "snapshots/sN"] {
            api.delete(&path.replace('N', &index.to_string())).ok::<Value>();
        }
    }
    wait_until("only the first volumes and their one snapshot were left", || {
        let status = status(api);
        let replicas: u64 = status.nodes.iter().map(|node| node.replicas).sum();
        (replicas, status.snapshots, control_metric(&cluster, "unfinished")) == (9, 1, Some(0))
    });
    // No hold is left on that one either.
    for path in ["attachments/vm", "volumes/root", "volumes/a", "volumes/b", "snapshots/root"] {
        api.delete(path).ok::<Value>();
    }
    wait_until("nothing was left", || status(api).nodes.iter().all(|node| node.replicas == 0));
}
