//! The account of room, in a cluster that has yet to be finalised.

use super::*;
use crate::harness::{MIB, post};
use crate::room::{CAPACITY, GROWTH, fill, try_to_clone};
use crate::tight_pools::disk;

/// Version 18's messages show a sixteenth of what this image takes, so too many clones are admitted.
#[test]
fn nodes_keep_the_guests_room_from_clones_and_take_overwrites_before_finalising() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::with_flags(folder.path(), &etcd, &format!("--capacity {CAPACITY}"));
    let (cluster, api) = (&site.cluster, &site.apis[0]);
    site.install(NEW);
    for process in cluster.processes() {
        process.stop().unwrap();
        cluster.revive(process.name());
    }
    api.get("top").refused(409, "finalise");
    api.get("capacity").refused(409, "finalise");
    api.post("racks/r1/drain", serde_json::json!({ "window_s": 60 })).refused(409, "finalise");
    let (mut image, mut vm) = (disk(cluster, "image", GIB), disk(cluster, "vm", GIB));
    (0..100 * MIB).step_by(64 << 10).for_each(|at| image.write(at, &[1; 4096]).unwrap());
    api.snapshot("base", &["image"]);
    // Once the first fills have taken the room, a clone is rightly refused. So until all five exist, the
    // image is in no cache, and the drives read slowly.
    let nodes = || cluster.with_role(baton_local::Role::Node);
    let delay_reads = |ms: u32| {
        nodes().for_each(|it| post(&it.url(&format!("/faults/disk-delay?read_ms={ms}"))));
    };
    for node in nodes() {
        node.stop().unwrap();
        cluster.revive(node.name());
    }
    api.wait_healthy("image");
    delay_reads(1000);
    (0..5).for_each(|it| _ = try_to_clone(api, &format!("c{it}")).ok::<Volume>());
    delay_reads(0);
    wait_until("the fills had stalled", || {
        let reasons = (0..5).filter_map(|it| api.volume(&format!("c{it}")).reason);
        // Any two may fit.
        reasons.filter(|it| it.contains("the rest of the snapshot")).count() >= 3
    });
    fill(&mut vm, 0, GROWTH);
    assert!(
        (GROWTH..GIB)
            .step_by(MIB as usize)
            .any(|at| vm.write(at, &noise(at, MIB as usize)).is_err())
    );
    fill(&mut vm, 0, GROWTH);
    assert_eq!(api.get("status").ok::<Status>().versions.cluster, OLD);
}

/// W127. Together the clones would take twice the nodes' room.
#[test]
fn clones_that_are_deleted_or_trimmed_give_their_room_back_before_finalising() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::with_flags(folder.path(), &etcd, &format!("--capacity {CAPACITY}"));
    let (cluster, api, bytes) = (&site.cluster, &site.apis[0], CAPACITY / 10);
    roll_all(&site, |_| ());
    fill(&mut disk(cluster, "image", GIB), 0, bytes);
    api.snapshot("base", &["image"]);
    for round in 0..20 {
        let name = format!("c{round}");
        try_to_clone(api, &name).ok::<Volume>();
        wait_until("it was full", || !api.volume(&name).filling);
        match round < 10 {
            true => assert_eq!(api.delete(&format!("volumes/{name}")).status, 204),
            false => {
                let vm = json!({ "name": name, "host": "h1", "volumes": [name] });
                let uri = &api.post("attachments", vm).ok::<Attachment>().exports[&name];
                Client::connect(uri).unwrap().trim(0, bytes as u32).unwrap();
            }
        }
        wait_until("the nodes had freed it", || {
            api.get("status").ok::<Status>().nodes.iter().all(|it| it.used_bytes < 4 * bytes)
        });
    }
}

/// H99, W330. The nodes still run the last release.
#[test]
fn clones_are_rebuilt_on_half_empty_nodes_before_finalising() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let flags = "--hosts 1 --nodes 4 --racks 4 --capacity 512M --repair-grace 3";
    let site = Site::founded_at(19, folder.path(), &etcd, flags);
    let cluster = &site.cluster;
    site.install(NEW);
    cluster.with_role(Role::Control).for_each(|it| site.restart(it));
    crate::shared_images::lose_a_node_of_clones(cluster, |it| {
        crate::shared_images::wait_until_each_node_is_spare(cluster);
        cluster.process(it).kill().unwrap();
    });
}

#[test]
fn trims_between_snapshots_take_no_more_room_after_a_rollback() {
    baton_known_bug::known_bug!("W329" fails with "the rollback has left");
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(19, folder.path(), &etcd, "--hosts 1 --nodes 3");
    let (cluster, api) = (&site.cluster, &site.apis[0]);
    // One node is upgraded, and the others show what the last release makes of the same replica.
    site.install(NEW);
    cluster.process("n1").stop().unwrap();
    cluster.revive("n1");
    let mut vm = disk(cluster, "vm", GIB);
    (0..20).for_each(|it| vm.write(it * MIB, &[1; 64 << 10]).unwrap());
    for block in 0..12 {
        api.snapshot(&format!("s{block}"), &["vm"]);
        (0..20).for_each(|it| vm.trim(it * MIB + block * 4096, 4096).unwrap());
    }
    let used = |node| api.get(&format!("nodes/{node}")).ok::<baton_api::Node>().used_bytes;
    wait_until("the last release had charged the trims", || used("n2") > used("n1") + 8 * MIB);
    api.wait_healthy("vm");
    let before = used("n1");
    site.install(19);
    cluster.process("n1").stop().unwrap();
    cluster.revive("n1");
    wait_until("the nodes agreed", || used("n1").abs_diff(used("n2")) < 4 * MIB);
    assert!(used("n1") < before + 2 * MIB, "the rollback has left n1 fuller");
}
