//! `baton capacity` says ahead of time which losses could not be repaired.

use baton_api::{Capacity, NodeCapacity, Outlook};
use baton_local::Shape;
use baton_nbd_client::Client;

use crate::control_edges::{kill, status};
use crate::drives::configure;
use crate::harness::{GIB, MIB, TestCluster, fetch, wait_until};

fn capacity(cluster: &TestCluster) -> Capacity {
    cluster.api.get("capacity").ok()
}

fn node(cluster: &TestCluster, name: &str) -> NodeCapacity {
    capacity(cluster).racks.into_iter().flat_map(|it| it.nodes).find(|it| it.name == name).unwrap()
}

fn fill(cluster: &TestCluster, mib: u64) {
    let mut disk =
        Client::connect(&cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"]).unwrap();
    (0..mib).for_each(|at| disk.write(at * MIB, &[1; MIB as usize]).unwrap());
    cluster.api.wait_healthy("disk");
}

#[test]
fn a_loss_that_is_said_to_lack_room_does_wait_for_that_much() {
    let shape = Shape { nodes: 4, capacity_bytes: Some(GIB), ..Shape::default() };
    let cluster = TestCluster::with(Shape { repair_grace_s: Some(3), ..shape });
    fill(&cluster, 480);
    // These two share a rack.
    let is_on_n1 = cluster.api.volume("disk").replicas.iter().any(|it| it.node == "n1");
    let [holder, spare] = if is_on_n1 { ["n1", "n4"] } else { ["n4", "n1"] };
    wait_until("it is reported", || node(&cluster, holder).if_lost.copied_bytes >= 480 * MIB);
    assert_eq!(node(&cluster, holder).if_lost.outlook, Outlook::Repairable);
    assert_eq!(node(&cluster, "n2").if_lost.outlook, Outlook::NoNode);
    assert_eq!(capacity(&cluster).total.provisioned_bytes, 3 * GIB);

    kill(&cluster, &[spare]);
    configure(&cluster, spare, |config| config.capacity = Some(512 * MIB));
    cluster.revive(spare);
    wait_until("room is short", || node(&cluster, holder).if_lost.outlook == Outlook::NoRoom);
    assert!(cluster.baton("capacity").ok().contains("MiB short"));
    let needed = node(&cluster, holder).if_lost.room_needed_bytes;
    wait_until("the gauge has risen", || {
        let metrics = fetch(&cluster.process("c1").url("/metrics")).unwrap();
        let mut values = metrics
            .lines()
            .filter_map(|it| it.strip_prefix("baton_control_node_loss_room_needed_bytes "));
        values.any(|it| it != "0")
    });

    kill(&cluster, &[holder]);
    wait_until("the rebuild waits for that much", || {
        status(&cluster.api)
            .room_needed_bytes
            .get(spare)
            .is_some_and(|it| it.abs_diff(needed) < 8 * MIB)
    });
}

#[test]
fn what_clones_share_is_shown() {
    let cluster = TestCluster::start();
    fill(&cluster, 32);
    assert_eq!(capacity(&cluster).total.shared_bytes, 0);
    cluster.api.snapshot("image", &["disk"]);
    for name in ["a", "b", "c"] {
        cluster.api.clone_of("image", "disk", name);
    }
    wait_until("two of three copies are saved", || {
        (56 * MIB..72 * MIB).contains(&node(&cluster, "n1").space.shared_bytes)
    });
}
