//! Clones that share their image.

use baton_api::{Attachment, Status};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::harness::{Api, GIB, MIB, TestCluster, noise, wait_until};

const IMAGE_BYTES: u64 = 16 * MIB;

fn used_bytes(api: &Api) -> u64 {
    api.get("status").ok::<Status>().nodes.iter().map(|it| it.used_bytes).sum()
}

fn open(api: &Api, volume: &str) -> Client {
    let vm = json!({ "name": volume, "host": "h1", "volumes": [volume] });
    Client::connect(&api.post("attachments", vm).ok::<Attachment>().exports[volume]).unwrap()
}

/// Returns the data of an image, of which only these clones are left.
fn orphans(api: &Api, names: &[String]) -> Vec<u8> {
    let data = noise(1, IMAGE_BYTES as usize);
    let uri = &api.vm("image", "h1", &["image"], GIB).exports["image"];
    Client::connect(uri).unwrap().write(0, &data).unwrap();
    api.snapshot("base", &["image"]);
    names.iter().for_each(|name| drop(api.clone_of("base", "image", name)));
    wait_until("they were full", || names.iter().all(|name| !api.volume(name).filling));
    for path in ["attachments/image", "snapshots/base", "volumes/image"] {
        api.delete(path).ok::<Value>();
    }
    data
}

#[test]
fn a_hundred_clones_take_the_room_of_one_image_on_each_node_until_the_last_is_deleted() {
    let cluster = TestCluster::with(Shape { nodes: 6, cores_per_node: 4, ..Shape::default() });
    let (api, names) = (&cluster.api, Vec::from_iter((0..100).map(|it| format!("c{it}"))));
    let data = orphans(api, &names);
    wait_until("each node held one image", || used_bytes(api) / IMAGE_BYTES == 6);

    names[1..].iter().for_each(|it| drop(api.delete(&format!("volumes/{it}")).ok::<Value>()));
    wait_until("three nodes held it", || used_bytes(api) / IMAGE_BYTES == 3);
    assert!(open(api, "c0").read(0, IMAGE_BYTES as u32).unwrap() == data);
    ["attachments/c0", "volumes/c0"].iter().for_each(|it| drop(api.delete(it).ok::<Value>()));
    wait_until("none held it", || used_bytes(api) < IMAGE_BYTES / 2);
}

#[test]
fn clones_keep_their_image_and_their_own_writes_through_lost_disks_a_rebuild_and_a_salvage() {
    let cluster = TestCluster::start();
    let (api, names) = (&cluster.api, ["a", "b", "c"].map(String::from));
    let mut expected = vec![orphans(api, &names); names.len()];
    for ((name, data), nth) in names.iter().zip(&mut expected).zip(1..) {
        let (mut disk, at) = (open(api, name), nth << 13);
        disk.write(at as u64, &[nth as u8; 512]).unwrap();
        disk.trim(16 * at as u64, MIB as u32).unwrap();
        data[at..at + 512].fill(nth as u8);
        data[16 * at..][..MIB as usize].fill(0);
        api.delete(&format!("attachments/{name}")).ok::<Value>();
    }
    cluster.process("n1").kill().unwrap();
    cluster.process("n1").empty_data().unwrap();
    cluster.revive("n1");
    let n1 = || api.get("nodes/n1").ok::<baton_api::Node>();
    wait_until("it had the image again", || n1().used_bytes / IMAGE_BYTES == 1);
    names.iter().for_each(|name| api.wait_healthy(name));
    crate::half_done::lose_catalog(&cluster);
    crate::half_done::rebuild(&cluster);

    crate::salvaged_snapshots::wait_until_level(api, "a");
    ["n2", "n3"].iter().for_each(|node| cluster.process(node).kill().unwrap());
    cluster.baton("volume salvage a --accept-data-loss").ok();
    ["n2", "n3"].iter().for_each(|node| cluster.revive(node));
    for (name, data) in names.iter().zip(expected) {
        api.wait_healthy(name);
        assert!(open(api, name).read(0, IMAGE_BYTES as u32).unwrap() == data, "{name} differs");
    }
}

/// That is how Cinder clones a volume, and so an image in its cache.
#[test]
fn clones_by_way_of_a_snapshot_each_share_a_detached_volumes_image_until_that_changes() {
    let cluster = TestCluster::start();
    let (api, mut data) = (&cluster.api, noise(1, IMAGE_BYTES as usize));
    api.post("volumes", json!({ "name": "image", "size_bytes": GIB })).ok::<Value>();
    let mut clones = Vec::new();
    for round in 0..3 {
        let mut image = open(api, "image");
        match round {
            0 => image.write(0, &data).unwrap(),
            1 => image.write(0, &[1; 4096]).map(|()| data[..4096].fill(1)).unwrap(),
            _ => image.trim(0, 4096).map(|()| data[..4096].fill(0)).unwrap(),
        }
        api.delete("attachments/image").ok::<Value>();
        for name in (0..3).map(|nth| format!("c{round}-{nth}")) {
            api.snapshot(&name, &["image"]);
            api.clone_of(&name, "image", &name);
            clones.push((name, data.clone()));
        }
    }
    api.clone_of("c1-0", "image", "late");
    clones.push(("late".into(), clones[3].1.clone()));
    for (name, data) in clones {
        wait_until("it was full", || !api.volume(&name).filling);
        assert!(open(api, &name).read(0, IMAGE_BYTES as u32).unwrap() == data, "{name} differs");
    }
    wait_until("each node held it and four bases", || used_bytes(api) / IMAGE_BYTES == 3 * 5);
}

fn four_small_nodes() -> TestCluster {
    let shape = Shape { nodes: 4, racks: 4, capacity_bytes: Some(512 * MIB), ..Shape::default() };
    TestCluster::with(Shape { repair_grace_s: Some(3), ..shape })
}

/// Eight clones leave four nodes of 512 MiB about half full, and one node is lost.
pub fn lose_a_node_of_clones(cluster: &TestCluster, lose: impl FnOnce(&str)) {
    let (image_mib, own_mib) = (200, 9);
    let (api, names) = (&cluster.api, Vec::from_iter((0..8).map(|it| format!("c{it}"))));
    let fill = |volume: &str, mib: u64| {
        let mut disk = open(api, volume);
        (0..mib).for_each(|at| disk.write(at * MIB, &[1; MIB as usize]).unwrap());
    };
    api.post("volumes", json!({ "name": "image", "size_bytes": GIB })).ok::<Value>();
    fill("image", image_mib);
    api.snapshot("base", &["image"]);
    names.iter().for_each(|name| drop(api.clone_of("base", "image", name)));
    wait_until("they were full", || names.iter().all(|name| !api.volume(name).filling));
    for path in ["attachments/image", "snapshots/base", "volumes/image"] {
        api.delete(path).ok::<Value>();
    }
    wait_until("each node held one image", || used_bytes(api) < 5 * image_mib * MIB);
    names.iter().for_each(|name| fill(name, own_mib));
    let all_bytes = (4 * image_mib + 3 * 8 * own_mib) * MIB;
    wait_until("all of it was reported", || used_bytes(api) >= all_bytes - 4 * own_mib * MIB);

    let lost = &api.volume("c0").replicas[0].node;
    lose(lost);
    wait_until("every clone had left the lost node", || {
        names.iter().all(|name| api.volume(name).replicas.iter().all(|it| it.node != *lost))
    });
    names.iter().for_each(|name| api.wait_healthy(name));
}

/// H99.
#[test]
fn clones_of_a_large_image_are_rebuilt_on_half_empty_nodes_that_have_it() {
    let cluster = four_small_nodes();
    lose_a_node_of_clones(&cluster, |node| cluster.process(node).kill().unwrap());
}

#[test]
fn a_node_with_clones_of_a_large_image_can_be_removed_as_the_capacity_report_says() {
    let cluster = four_small_nodes();
    lose_a_node_of_clones(&cluster, |node| {
        wait_until_each_node_is_spare(&cluster);
        cluster.baton(&format!("node remove {node} --timeout 60")).ok();
    });
}

pub fn wait_until_each_node_is_spare(cluster: &TestCluster) {
    wait_until("each node could be spared", || {
        let racks = cluster.api.get("capacity").ok::<baton_api::Capacity>().racks;
        let mut nodes = racks.iter().flat_map(|it| &it.nodes);
        nodes.all(|it| it.if_lost.outlook == baton_api::Outlook::Repairable)
    });
}
