//! What the drives keep of an image that clones share.

use std::fs::File;
use std::os::unix::fs::FileExt;

use baton_api::{Attachment, Status};
use baton_nbd_client::Client;
use serde_json::json;

use super::{NODES, restart};
use crate::harness::{GIB, MIB, TestCluster, noise, wait_until};

fn make_image(cluster: &TestCluster, data: &[u8]) {
    let uri = &cluster.api.vm("image", "h1", &["image"], GIB).exports["image"];
    Client::connect(uri).unwrap().write(0, data).unwrap();
    cluster.api.snapshot("gold", &["image"]);
    crate::salvaged_snapshots::wait_until_level(&cluster.api, "image");
}

fn clone(cluster: &TestCluster, name: &str) -> Client {
    let (api, vm) = (&cluster.api, json!({ "name": name, "host": "h1", "volumes": [name] }));
    api.clone_of("gold", "image", name);
    wait_until("it was full", || !api.volume(name).filling);
    Client::connect(&api.post("attachments", vm).ok::<Attachment>().exports[name]).unwrap()
}

#[test]
fn what_every_clone_has_replaced_is_freed_and_is_fetched_again_for_a_later_one() {
    let (cluster, image) = (TestCluster::start(), noise(1, 16 * MIB as usize));
    let wait_for_mib = |mib: u64| {
        wait_until(&format!("each node held {mib} MiB"), || {
            let nodes = cluster.api.get("status").ok::<Status>().nodes;
            nodes.iter().all(|it| it.used_bytes / MIB == mib)
        })
    };
    make_image(&cluster, &image);
    let (mut old, mut expected) = (clone(&cluster, "old"), image.clone());
    wait_for_mib(16 + 16);
    expected[..4 << 20].fill(7);
    expected[4 << 20..12 << 20].fill(0);
    old.write(0, &expected[..4 << 20]).unwrap();
    old.trim(4 * MIB, 8 << 20).unwrap();
    wait_for_mib(16 + 8);

    restart(&cluster, || cluster.process("n1").empty_data().unwrap());
    wait_until("n1 was rebuilt", || super::repaired_bytes(&cluster) >= 24 * MIB);
    cluster.api.wait_healthy("old");
    wait_for_mib(16 + 8);
    assert!(clone(&cluster, "new").read(0, 16 << 20).unwrap() == image);
    assert!(old.read(0, 16 << 20).unwrap() == expected);
}

#[test]
fn a_new_clone_reads_a_block_that_has_rotted_in_every_shared_copy_but_not_in_its_snapshot() {
    let (cluster, image) = (super::cluster_with(1, 1), noise(1, MIB as usize));
    let places = || {
        let mut found = Vec::new();
        let folders = NODES.map(|node| cluster.process(node).entry().data.join("d0"));
        for file in folders.iter().flat_map(|it| it.read_dir().unwrap()) {
            let path = file.unwrap().path();
            let bytes = std::fs::read(&path).unwrap();
            let copies = bytes.chunks(4096).zip(0u64..).filter(|it| it.0 == &image[..4096]);
            found.extend(copies.map(|(_, at)| (path.clone(), 4096 * at)));
        }
        found
    };
    make_image(&cluster, &image);
    let of_snapshot = places();
    clone(&cluster, "old");
    wait_until("each node had the shared copy", || places().len() >= of_snapshot.len() + 3);
    for (path, at) in places().into_iter().filter(|it| !of_snapshot.contains(it)) {
        File::options().write(true).open(path).unwrap().write_all_at(&[!image[0]], at).unwrap();
    }
    let found = clone(&cluster, "new").read(0, 4096);
    assert!(found.expect("the new clone lacks the block") == image[..4096]);
}
