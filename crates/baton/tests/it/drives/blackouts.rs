//! Every machine reboots, and two nodes each come back with a blank drive.

use std::fs;

use baton_api::Node;
use baton_local::Shape;

use crate::control_edges::nodes_of;
use crate::harness::{GIB, PATIENCE, TestCluster, wait_until};
use crate::old_disks::{begin_read, kill, write};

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
