//! Every machine reboots, and some come back with a blank drive.

use std::{fs, thread};

use baton_api::Node;
use baton_local::Shape;
use baton_nbd_client::Client;

use crate::control_edges::nodes_of;
use crate::harness::{GIB, PATIENCE, TestCluster, noise, post, wait_until};
use crate::last_copies::{places_of, rotten_volume};
use crate::old_disks::{attach, begin_read, kill, write};

/// T202. Those two are half of the nodes, so the controller needs their word too.
#[test]
fn only_the_volumes_that_are_on_both_nodes_wait() {
    let nodes = ["n1", "n2", "n3", "n4"];
    let shape =
        Shape { nodes: 4, racks: 4, drives_per_node: 2, cores_per_node: 1, ..Shape::default() };
    let cluster = TestCluster::with(shape);
    let (mut on_both, mut on_one) = (Vec::new(), Vec::new());
    while on_both.is_empty() || on_one.len() < 2 {
        let name = format!("v{}", on_both.len() + on_one.len());
        let uri = cluster.api.vm(&name, "h1", &[&name], GIB).exports[&name].clone();
        write(&uri, 1);
        cluster.api.wait_healthy(&name);
        crate::salvaged_snapshots::wait_until_level(&cluster.api, &name);
        let count =
            nodes_of(&cluster.api, &name).iter().filter(|it| nodes[..2].contains(&&***it)).count();
        if count == 2 { &mut on_both } else { &mut on_one }.push(uri);
    }
    kill(&cluster, &nodes);
    kill(&cluster, &["c1"]);
    for (node, drive) in nodes.into_iter().zip(0..2) {
        fs::remove_dir_all(&cluster.process(node).entry().drives[drive]).unwrap();
    }
    crate::rebuilds::reboot_controller(&cluster);
    cluster.process("c1").start().unwrap();
    for node in nodes {
        cluster.forget_boot(node);
        cluster.process(node).start().unwrap();
    }

    for uri in on_one {
        assert_eq!(begin_read(&uri).recv_timeout(PATIENCE), Ok(Some(1)));
        write(&uri, 2);
    }
    wait_until("both nodes still waited for their write-offs", || {
        let node = |it| cluster.api.get(&format!("nodes/{it}")).ok::<Node>();
        nodes[..2].iter().map(node).all(|it| !it.up && it.write_off.is_some())
    });
}

/// Another volume has rotted on both followers, so the write-off is never approved.
#[test]
fn a_volume_goes_on_though_only_a_node_that_cannot_start_has_logged_its_last_write() {
    // With only two drives, the loss of either may hide the end of the log.
    let cluster = super::cluster_with(3, 1);
    let (uri, block) = (attach(&cluster), noise(7, 4096));
    let target = cluster.api.volume("disk").target.unwrap();
    let followers = Vec::from_iter(super::NODES.into_iter().filter(|it| *it != target));
    let (rotten, _) = rotten_volume(&cluster, 1, [followers[0], followers[1]]);
    // Each write applies the one before. A start would find rot in one that is not applied.
    for byte in 1..4 {
        write(&rotten, byte);
        crate::salvaged_snapshots::wait_until_level(&cluster.api, "db");
    }
    for (node, drive) in followers.iter().flat_map(|node| [0, 1, 2].map(|drive| (node, drive))) {
        post(&cluster.process(node).url(&format!("/fault/drive?index={drive}")));
    }
    let (mut disk, written) = (Client::connect(&uri).unwrap(), block.clone());
    let writer = thread::spawn(move || disk.write(0, &written));
    wait_until("a node had logged it", || {
        super::NODES.iter().any(|node| !places_of(&cluster, node, &block).is_empty())
    });
    kill(&cluster, &super::NODES);
    fs::remove_dir_all(cluster.process(&target).entry().data.join("d1")).unwrap();
    for node in super::NODES {
        cluster.forget_boot(node);
        cluster.process(node).start().unwrap();
    }
    wait_until("the write was answered", || writer.is_finished());
    writer.join().unwrap().unwrap();
    assert_eq!(begin_read(&uri).recv_timeout(PATIENCE), Ok(Some(block[0])));
    assert!(!cluster.api.get(&format!("nodes/{target}")).ok::<Node>().up);
}
