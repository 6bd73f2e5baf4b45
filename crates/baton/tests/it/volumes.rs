//! What an operator does to volumes, by the command line.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::{Duration, Instant};

use baton_api::{Attachment, Node, Page, Volume};
use baton_local::Shape;
use baton_nbd_client::Client;

use crate::harness::{GIB, Load, MIB, Ran, TestCluster, wait_until};

#[test]
fn a_volume_grows_under_load_and_never_shrinks() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(uri);
    assert!(cluster.baton("volume grow disk --size 20G").ok().contains("20 GiB"));
    let mut grown = Client::connect(uri).unwrap();
    assert_eq!(grown.size(), 20 * GIB);
    assert_eq!(grown.read(19 * GIB, 4096).unwrap(), [0; 4096]);
    grown.write(20 * GIB - 4096, &[5; 4096]).unwrap();
    assert_ne!(cluster.baton("volume grow disk --size 2G").code, Some(0));
    let written = load.stop();

    let moved = &cluster.api.begin("move", "vm", "h2").exports["disk"];
    written.assert_on(moved);
    assert_eq!(Client::connect(moved).unwrap().read(20 * GIB - 4096, 4096).unwrap(), [5; 4096]);
}

#[test]
fn a_volume_that_is_created_beside_another_shares_its_nodes_unless_one_is_drained() {
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let create = |name: &str, options: &str| {
        cluster.baton(&format!("volume create {name} --size 1G{options}")).ok();
        BTreeSet::from_iter(cluster.api.volume(name).replicas.into_iter().map(|it| it.node))
    };
    let nodes = create("root", "");
    assert_eq!(create("data", " --beside root"), nodes);
    let drained = nodes.first().unwrap();
    cluster.baton(&format!("node drain {drained}")).ok();
    assert!(!create("logs", " --beside root").contains(drained));
    let ran = cluster.baton("volume create swap --size 1G --beside rot");
    assert!(ran.code != Some(0) && ran.stderr.contains("rot"), "{ran:?}");
}

#[test]
fn a_disk_that_is_being_written_moves_beside_another_unless_it_has_had_a_snapshot() {
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let nodes = |name: &str| {
        BTreeSet::from_iter(cluster.api.volume(name).replicas.into_iter().map(|it| it.node))
    };
    for name in ["root", "data"] {
        cluster.baton(&format!("volume create {name} --size 16M")).ok();
    }
    cluster.baton("volume create old --size 16M --beside data").ok();
    assert!(nodes("root").is_disjoint(&nodes("data")));
    let uri = &cluster.api.vm("vm", "h1", &["root", "data"], 16 * MIB).exports["data"];
    let load = Load::start(uri);

    (0..2).for_each(|_| _ = cluster.baton("volume move data --beside root").ok());
    wait_until("the disks are together", || nodes("data") == nodes("root"));
    load.stop().assert_on(uri);

    cluster.baton("snapshot create kept old").ok();
    let ran = cluster.baton("volume move old --beside root");
    assert!(ran.code != Some(0) && ran.stderr.contains("stays where it is"), "{ran:?}");
}

#[test]
fn growing_a_volume_succeeds_only_once_its_host_serves_the_new_size() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    cluster.process("h1").kill().unwrap();
    let ran = cluster.baton("volume grow disk --size 2G");
    assert!(ran.code != Some(0) && ran.stderr.contains("h1 has yet to hear"), "{ran:?}");
    cluster.revive("h1");
    cluster.baton("volume grow disk --size 2G").ok();
    assert_eq!(Client::connect(uri).unwrap().size(), 2 * GIB);
}

/// A new placement is owed to a host in the same way as a new size, which is easier to see.
#[test]
fn a_host_is_sent_the_update_that_it_missed_as_soon_as_it_joins() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    cluster.process("h1").kill().unwrap();
    assert_ne!(cluster.baton("volume grow disk --size 2G").code, Some(0));
    wait_until("the reconciler had tried in vain", || {
        let status: serde_json::Value = cluster.api.get("status").ok();
        status["problems"].to_string().contains("an update to the hosts of vm is held up")
    });
    let tried = Instant::now();
    cluster.revive("h1");
    wait_until("it served the new size", || {
        Client::connect(uri).is_ok_and(|client| client.size() == 2 * GIB)
    });
    // The reconciler's next try is at least 6 s after its last.
    assert!(tried.elapsed() < Duration::from_secs(5), "it took {:?}", tried.elapsed());
}

#[test]
fn a_disk_joins_and_leaves_a_running_vm() {
    let cluster = TestCluster::start();
    let root = &cluster.api.vm("vm", "h1", &["root"], GIB).exports["root"];
    let load = Load::start(root);
    cluster.baton("volume create extra --size 1G").ok();
    cluster.baton("attachment add-disk vm extra").ok();
    let extra = &cluster.api.get("attachments/vm").ok::<Attachment>().exports["extra"];
    let mut disk = Client::connect(extra).unwrap();
    disk.write(0, &[1; 4096]).unwrap();

    cluster.baton("migration begin move --attachment vm --to h2").ok();
    cluster.baton("attachment remove-disk vm extra").failed(4, "move");
    cluster.baton("migration abort move").ok();
    cluster.baton("attachment remove-disk vm extra").ok();
    assert!(disk.write(0, &[2; 4096]).unwrap_err().is_fenced());
    let elsewhere = &cluster.api.vm("other", "h2", &["extra"], GIB).exports["extra"];
    assert_eq!(Client::connect(elsewhere).unwrap().read(0, 4096).unwrap(), [1; 4096]);
    load.stop().assert_on(root);
}

#[test]
fn a_vms_first_disk_stays_and_the_refusal_leaves_the_vm_free_to_move() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["root", "data"], GIB);
    let answer = api.send("DELETE", "attachments/vm/volumes/root", "");
    assert_eq!(api.begin("move", "vm", "h2").exports.len(), 2);
    answer.refused(409, "first");
}

#[test]
fn limits_slow_a_volume_on_every_host_until_they_are_lifted() {
    let cluster = TestCluster::start();
    let source = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let time_to_read = |uri: &str, requests: u32, bytes: u32| {
        let (mut disk, began) = (Client::connect(uri).unwrap(), Instant::now());
        (0..requests).for_each(|_| drop(disk.read(0, bytes).unwrap()));
        began.elapsed()
    };
    // Each of these is three seconds' worth, of which a burst may take one.
    let least = Duration::from_millis(1900);
    cluster.baton("volume limit disk --iops 50").ok();
    assert!(time_to_read(source, 150, 4096) > least);
    cluster.baton("volume limit disk --iops 0 --bandwidth 1M").ok();
    let destination = &cluster.api.begin("move", "vm", "h2").exports["disk"];
    cluster.baton("migration finish move").ok();
    assert!(time_to_read(destination, 24, 128 * 1024) > least);
    cluster.baton("volume limit disk --bandwidth 0").ok();
    assert!(time_to_read(destination, 60, MIB as u32) < Duration::from_secs(30));
}

#[test]
fn trim_gives_space_back() {
    const FILLED: u64 = 256 * MIB;
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let used_on_nodes = || {
        let nodes: Page<Node> = cluster.api.get("nodes").ok();
        nodes.items.into_iter().map(|node| node.used_bytes)
    };
    let mut disk = Client::connect(uri).unwrap();
    for offset in (0..FILLED).step_by(MIB as usize) {
        disk.write(offset, &vec![1; MIB as usize]).unwrap();
    }
    wait_until("the nodes counted the data", || used_on_nodes().all(|used| used >= FILLED));

    disk.trim(MIB, (FILLED - MIB) as u32).unwrap();
    assert_eq!(disk.read(MIB - 4096, 8192).unwrap(), [[1; 4096], [0; 4096]].concat());
    wait_until("the volume was smaller", || cluster.api.volume("disk").used_bytes == MIB);
    wait_until("the nodes had the room", || used_on_nodes().all(|used| used < FILLED / 4));
}

#[test]
fn an_image_comes_back_as_it_went_in() {
    let cluster = TestCluster::start();
    let dir = cluster.dir().display();
    let qemu_img = |words: String| Ran::from(Command::new("qemu-img").args(words.split(' '))).ok();
    // Sparse, and not a whole number of blocks.
    let raw = File::create(format!("{dir}/in.raw")).unwrap();
    raw.write_all_at(&(0..3 * MIB).map(|n| (n % 251) as u8).collect::<Vec<_>>(), 512).unwrap();
    raw.write_all_at(&[9; 512], 2 * GIB).unwrap();
    qemu_img(format!("convert -O qcow2 {dir}/in.raw {dir}/in.qcow2"));

    for (from, to) in [("raw", "qcow2"), ("qcow2", "raw")] {
        cluster.baton(&format!("volume import {from} {dir}/in.{from} --host h1")).ok();
        let volume = cluster.api.volume(from);
        assert_eq!((volume.size_bytes, volume.attachment), (2 * GIB + 512, None));
        assert!(volume.used_bytes < 8 * MIB, "the holes were filled");
        cluster.baton(&format!("volume export {from} {dir}/out.{to} --host h2")).ok();
        qemu_img(format!("compare -f raw -F {to} {dir}/in.raw {dir}/out.{to}"));
        assert!(qemu_img(format!("info {dir}/out.{to}")).contains(&format!("format: {to}")));
    }
}

#[test]
fn a_failed_import_or_export_overwrites_nothing_and_leaves_nothing() {
    let cluster = TestCluster::start();
    let dir = cluster.dir().display();
    fs::write(format!("{dir}/image"), [1; 8192]).unwrap();
    cluster.api.vm("vm", "h1", &["disk"], 8192);
    cluster.baton(&format!("volume import disk {dir}/image --host h1")).failed(4, "exists");
    cluster.baton(&format!("volume import new {dir}/missing --host h1")).failed(1, "missing");
    cluster.baton(&format!("volume import new {dir}/image --host h9")).failed(3, "h9");
    cluster.baton(&format!("volume import new {dir}/image --host h1 --size 4K")).failed(2, "8 KiB");
    cluster.baton(&format!("volume export disk {dir}/image --host h1")).failed(4, "exists");
    cluster.baton(&format!("volume export disk {dir}/copy --host h1")).failed(4, "vm");
    assert_eq!(cluster.api.get("volumes").ok::<Page<Volume>>().items.len(), 1);
    assert_eq!(fs::read(format!("{dir}/image")).unwrap(), [1; 8192]);
    assert!(!cluster.dir().join("copy").exists());
}

#[test]
fn an_import_that_may_have_left_an_empty_volume_says_so_and_asks_for_no_plain_repeat() {
    let cluster = TestCluster::start();
    let image = cluster.dir().join("image");
    fs::write(&image, [1; 8192]).unwrap();
    ["n1", "n2"].into_iter().for_each(|name| cluster.process(name).pause().unwrap());
    let import = format!("volume import disk {} --host h1", image.display());
    cluster.baton(&import).failed(1, "disk may be left");
}

#[test]
fn an_import_without_a_catalog_takes_no_volume_for_its_leftover() {
    let cluster = TestCluster::start();
    let image = cluster.dir().join("image");
    fs::write(&image, [1; 8192]).unwrap();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    assert_eq!(cluster.api.send("POST", "catalog/distrust", "").status, 204);
    let ran = cluster.baton(&format!("volume import disk {} --host h1", image.display()));
    assert!(ran.code != Some(0) && !ran.stderr.contains("may be left"), "{ran:?}");
}

#[test]
fn salvage_goes_on_from_one_replica_only_when_told_to_accept_the_loss() {
    let cluster = TestCluster::start();
    let written = Load::start(&cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"]).stop();
    cluster.api.wait_healthy("disk");
    cluster.baton("volume salvage disk --node n1 --accept-data-loss").failed(4, "");
    // The target is sure to have every acknowledged write.
    let survivor = cluster.api.volume("disk").target.unwrap();
    for node in ["n1", "n2", "n3"].into_iter().filter(|node| *node != survivor) {
        cluster.process(node).kill().unwrap();
    }
    wait_until("status said why I/O is held", || {
        let status = cluster.baton("status").ok();
        status.contains("critical") && status.contains("salvage") && status.contains("disk")
    });

    cluster.baton(&format!("volume salvage disk --node {survivor}")).failed(2, "loses");
    cluster.baton(&format!("volume salvage disk --node {survivor} --accept-data-loss")).ok();
    cluster.baton("attachment delete vm").ok();
    let second = if survivor == "n1" { "n2" } else { "n1" };
    cluster.process(second).empty_data().unwrap();
    cluster.revive(second);
    let uri = &cluster.api.vm("vm", "h2", &["disk"], GIB).exports["disk"];
    written.assert_on(uri);
    Client::connect(uri).unwrap().write(0, &[1; 4096]).unwrap();
}
