//! Rebuilds, removals and fills on nodes that lack the room for all of them.

use std::thread;

use baton_api::{Attachment, Node, NodeMode, Page, ReplicaState, Status, Volume, VolumeHealth};
use baton_local::{Role, Shape};
use baton_nbd_client::Client;
use serde_json::json;

use crate::etcd::{Etcd, cluster_of};
use crate::failure_domains::delay_disk;
use crate::harness::{Answer, Api, GIB, MIB, TestCluster, noise, wait_until};
use crate::tight_pools::{configure, disk};

pub const CAPACITY: u64 = 400 * MIB;
const UNIT: u64 = 64 << 10;
const BLOCK: usize = 4096;
/// Half of the room that is kept for guests on each node.
pub const GROWTH: u64 = CAPACITY / 50;

fn shape(nodes: usize) -> Shape {
    let (capacity_bytes, repair_grace_s) = (Some(CAPACITY), Some(2));
    Shape { nodes, racks: nodes, hosts: 1, capacity_bytes, repair_grace_s, ..Shape::default() }
}

fn status(api: &Api) -> Status {
    api.get("status").ok()
}

pub fn fill(disk: &mut Client, from: u64, bytes: u64) {
    let write = |at| disk.write(at, &noise(at, MIB as usize)).unwrap();
    (from..from + bytes).step_by(MIB as usize).for_each(write);
}

pub fn try_to_clone(api: &Api, name: &str) -> Answer {
    try_to_clone_from(api, "base", name)
}

/// Clones of different snapshots share nothing.
fn try_to_clone_from(api: &Api, snapshot: &str, name: &str) -> Answer {
    api.post(
        "volumes",
        json!({ "name": name, "from": { "snapshot": snapshot, "volume": "image" } }),
    )
}

/// Four nodes that are 72% full, with sixteen volumes that each take 24 MiB.
struct Tenants {
    cluster: TestCluster,
    disks: Vec<Client>,
}

impl Tenants {
    const EACH: u64 = 24 * MIB;

    fn new(write: impl Fn(&Api, &str, &mut Client)) -> Self {
        let cluster = TestCluster::with(shape(4));
        let mut disks = Vec::from_iter((0..16).map(|it| disk(&cluster, &format!("v{it}"), GIB)));
        (0..).zip(&mut disks).for_each(|(it, disk)| write(&cluster.api, &format!("v{it}"), disk));
        Self { cluster, disks }
    }

    fn dense() -> Self {
        Self::new(|_, _, disk| fill(disk, 0, Self::EACH))
    }

    /// Guests overwrite until the copies that fit have been made, and the others are said to wait.
    fn overwrite_until_copies_wait(&mut self) -> Status {
        let mut last = None;
        wait_until("all that fits had been copied", || {
            self.disks.iter_mut().for_each(|disk| disk.write(0, &[7; BLOCK]).unwrap());
            let status = last.insert(status(&self.cluster.api));
            let is_done =
                |it: &Node| it.reserved_bytes == 0 && it.free_for_copies_bytes < Self::EACH + MIB;
            status.waiting_for_room.count > 0
                && status.nodes.iter().filter(|it| it.name != "n1").all(is_done)
        });
        last.unwrap()
    }

    /// Two more volumes fit on each node that is left.
    fn see_n1_go(&mut self) -> Status {
        let status = self.overwrite_until_copies_wait();
        assert_eq!(status.waiting_for_room.count, 6, "{status:?}");
        fill(&mut self.disks[0], GIB / 2, GROWTH);
        status
    }
}

/// H74.
#[test]
fn a_rebuild_stops_short_of_the_guests_room_and_ends_once_it_has_what_status_asks_for() {
    let mut tenants = Tenants::dense();
    tenants.cluster.process("n1").kill().unwrap();
    let waiting = tenants.see_n1_go();
    tenants.disks[0].trim(GIB / 2, GROWTH as u32).unwrap();
    assert!(waiting.problems.iter().any(|it| it.message.contains("MiB more would end the wait")));
    let needed: u64 = waiting.room_needed_bytes.values().sum();
    assert!((3 * Tenants::EACH..6 * Tenants::EACH).contains(&needed), "{waiting:?}");

    let cluster = &tenants.cluster;
    for (node, bytes) in &waiting.room_needed_bytes {
        cluster.process(node).kill().unwrap();
        // Copies get 87% of any capacity that is added.
        let capacity = (CAPACITY + bytes * 100 / 87).next_multiple_of(MIB) + MIB;
        configure(cluster.process(node), |config| config.capacity = Some(capacity));
        cluster.revive(node);
    }
    (0..16).for_each(|it| cluster.api.wait_healthy(&format!("v{it}")));
    assert_eq!(status(&cluster.api).waiting_for_room.count, 0);
}

#[test]
fn a_removal_stops_short_of_the_guests_room_and_ends_once_volumes_are_trimmed() {
    let mut tenants = Tenants::dense();
    tenants.cluster.api.post("nodes/n1/remove", json!(null)).ok::<Node>();
    tenants.see_n1_go();
    tenants.disks.iter_mut().for_each(|disk| disk.trim(0, 8 * MIB as u32).unwrap());
    wait_until("n1 was removed", || {
        tenants.cluster.api.get("nodes/n1").ok::<Node>().mode == NodeMode::Removed
    });
}

#[test]
fn a_rebuild_counts_the_units_of_sparse_volumes_and_of_their_snapshots() {
    let mut tenants = Tenants::new(|api, name, disk| {
        // Half of the volumes have a unit for each block, and the others loose blocks over a snapshot.
        let has_snapshot = name.ends_with(['1', '3', '5', '7', '9']);
        if has_snapshot {
            fill(disk, 0, Tenants::EACH / 2);
            api.snapshot(name, &[name]);
        }
        let data = vec![1; if has_snapshot { UNIT as usize / 2 } else { BLOCK }];
        (0..Tenants::EACH).step_by(UNIT as usize).for_each(|at| disk.write(at, &data).unwrap());
    });
    tenants.cluster.process("n1").kill().unwrap();
    tenants.see_n1_go();
}

/// W460.
#[test]
fn lists_by_space_begin_with_what_occupies_the_most_though_it_has_the_least_data() {
    let cluster = TestCluster::with(shape(3));
    let [mut dense, mut sparse] = ["dense", "sparse"].map(|name| disk(&cluster, name, GIB));
    fill(&mut dense, 0, MIB);
    (0..4 * MIB).step_by(UNIT as usize).for_each(|at| sparse.write(at, &[1; BLOCK]).unwrap());
    for (name, disk) in [("dense", &mut dense), ("sparse", &mut sparse)] {
        cluster.api.snapshot(name, &[name]);
        disk.trim(0, 4 * MIB as u32).unwrap();
    }
    let list = |what| cluster.baton(&format!("{what} list --by-space --json")).ok();
    let volumes: Vec<Volume> = serde_json::from_str(&list("volume")).unwrap();
    let volumes = volumes.iter().map(|it| (&*it.name, it.used_bytes, it.occupied_bytes / MIB));
    assert_eq!(Vec::from_iter(volumes), [("sparse", MIB / 4, 4), ("dense", MIB, 1)]);
    let snapshots: Vec<baton_api::Snapshot> = serde_json::from_str(&list("snapshot")).unwrap();
    let held = snapshots.iter().map(|it| (&*it.name, it.held_bytes().unwrap() / MIB));
    assert_eq!(Vec::from_iter(held), [("sparse", 4), ("dense", 1)]);
}

#[test]
fn a_rebuild_under_way_gives_its_room_back_to_a_guest_that_grows() {
    let cluster = TestCluster::with(shape(4));
    let api = &cluster.api;
    let (mut large, mut growing) = (disk(&cluster, "large", GIB), disk(&cluster, "growing", GIB));
    let only_of = |volume, other| {
        let [own, others] = [volume, other].map(|it| api.volume(it).replicas);
        own.into_iter().map(|it| it.node).find(|node| others.iter().all(|it| it.node != *node))
    };
    let (lost, spare) =
        (only_of("large", "growing").unwrap(), only_of("growing", "large").unwrap());
    for node in cluster.with_role(Role::Node).filter(|it| it.name() != spare) {
        node.kill().unwrap();
        configure(node, |config| config.capacity = Some(GIB));
        cluster.revive(node.name());
    }
    fill(&mut large, 0, 60 * MIB);
    fill(&mut growing, 0, 280 * MIB);
    ["large", "growing"].into_iter().for_each(|volume| api.wait_healthy(volume));

    // Its sources are slow, so that the guest is the first to finish.
    let sources = Vec::from_iter(
        api.volume("large").replicas.into_iter().map(|it| it.node).filter(|it| *it != lost),
    );
    sources.iter().for_each(|node| delay_disk(&cluster, node, 200));
    cluster.process(&lost).kill().unwrap();
    let node = || api.get(&format!("nodes/{spare}")).ok::<Node>();
    wait_until("the rebuild had begun", || node().reserved_bytes > 0);
    cluster.process(&spare).kill().unwrap();
    sources.iter().for_each(|node| delay_disk(&cluster, node, 0));
    fill(&mut growing, 280 * MIB, 20 * MIB);
    fill(&mut large, 60 * MIB, 60 * MIB);
    cluster.revive(&spare);

    api.wait_healthy("growing");
    wait_until("the rebuild had given way", || {
        let Node { replicas, reserved_bytes, up, .. } = node();
        up && (replicas, reserved_bytes) == (1, 0)
            && status(api).waiting_for_room.first == ["large"]
    });
    fill(&mut growing, 300 * MIB, 60 * MIB);
    api.wait_healthy("growing");
    (0..10).for_each(|at| growing.trim(at * 20 * MIB, 20 * MIB as u32).unwrap());
    api.wait_healthy("large");
}

#[test]
fn a_node_that_is_refilled_on_a_smaller_disk_keeps_the_guests_room_with_no_controller() {
    let cluster = TestCluster::with(shape(3));
    let mut disks = Vec::from_iter((0..4).map(|it| disk(&cluster, &format!("v{it}"), GIB)));
    disks.iter_mut().for_each(|disk| fill(disk, 0, 84 * MIB));
    let (n1, capacity) = (cluster.process("n1"), 300 * MIB);
    n1.kill().unwrap();
    n1.empty_data().unwrap();
    configure(n1, |config| config.capacity = Some(capacity));
    cluster.revive("n1");
    cluster.process("c1").kill().unwrap();
    // To the replicas that are being built, all of this is new.
    disks.iter_mut().for_each(|disk| (0..2).for_each(|_| fill(disk, 0, 84 * MIB)));
    cluster.revive("c1");
    wait_until("the refill had stopped", || {
        status(&cluster.api).room_needed_bytes.contains_key("n1")
    });
    let used_bytes = cluster.api.get("nodes/n1").ok::<Node>().used_bytes;
    assert!(used_bytes < capacity * 91 / 100, "it holds {} MiB", used_bytes / MIB);

    // On a disk of the old size it ends at 84%.
    n1.kill().unwrap();
    configure(n1, |config| config.capacity = Some(CAPACITY));
    cluster.revive("n1");
    (0..4).for_each(|it| cluster.api.wait_healthy(&format!("v{it}")));
}

#[test]
fn a_replaced_drive_is_refilled_to_85_percent_and_no_clone_is_promised_its_room_meanwhile() {
    let cluster = TestCluster::with(Shape { drives_per_node: 2, ..shape(3) });
    for node in ["n2", "n3"] {
        cluster.process(node).kill().unwrap();
        configure(cluster.process(node), |config| config.capacity = Some(GIB));
        cluster.revive(node);
    }
    fill(&mut disk(&cluster, "image", GIB), 0, 40 * MIB);
    fill(&mut disk(&cluster, "rest", GIB), 0, 300 * MIB);
    cluster.api.snapshot("base", &["image"]);
    let n1 = cluster.process("n1");
    n1.kill().unwrap();
    crate::drives::empty(&n1.entry().drives[1]);
    ["n2", "n3"].into_iter().for_each(|node| delay_disk(&cluster, node, 100));
    cluster.revive("n1");
    // A lost unit counts as used while its page is left, and as reserved if that is lost too.
    wait_until("it counted what it had lost", || {
        let Node { used_bytes, reserved_bytes, .. } = cluster.api.get("nodes/n1").ok();
        used_bytes + reserved_bytes >= 330 * MIB
    });
    try_to_clone(&cluster.api, "clone").refused(507, "needs 41 MiB");
    ["n2", "n3"].into_iter().for_each(|node| delay_disk(&cluster, node, 0));
    ["image", "rest"].into_iter().for_each(|volume| cluster.api.wait_healthy(volume));
}

/// H75.
#[test]
fn clones_that_race_through_three_controllers_and_their_restarts_get_only_the_room_that_there_is() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_of(shape(3), &etcd);
    let (mut image, mut vm) = (disk(&cluster, "image", GIB), disk(&cluster, "vm", GIB));
    // Its data is a sixteenth of the 80 MiB that it takes.
    (0..80 * MIB).step_by(UNIT as usize).for_each(|at| image.write(at, &[1; BLOCK]).unwrap());
    cluster.api.snapshot("base", &["image"]);
    (0..18).for_each(|it| drop(cluster.api.snapshot(&format!("c{it}"), &["image"])));
    let nodes = ["n1", "n2", "n3"];
    nodes.iter().for_each(|node| delay_disk(&cluster, node, 100));

    let answers: Vec<_> = thread::scope(|scope| {
        let call = |(it, api)| {
            scope.spawn(move || try_to_clone_from(api, &format!("c{it}"), &format!("c{it}")))
        };
        let calls: Vec<_> = (0..18).zip(apis.iter().cycle()).map(call).collect();
        calls.into_iter().map(|call| call.join().unwrap()).collect()
    });
    let refusals = answers.iter().filter(|answer| answer.status >= 300);
    assert_eq!(refusals.inspect(|it| it.refused(507, "needs 81 MiB")).count(), 15);
    for controller in ["c1", "c2", "c3"] {
        cluster.process(controller).kill().unwrap();
        cluster.revive(controller);
    }
    try_to_clone(&cluster.api, "late").refused(507, "needs 81 MiB");

    nodes.iter().for_each(|node| delay_disk(&cluster, node, 0));
    let volumes = || cluster.api.get("volumes").ok::<Page<Volume>>().items;
    wait_until("the clones were full", || {
        volumes().iter().all(|it| !it.filling && it.health == VolumeHealth::Healthy)
    });
    fill(&mut vm, 0, GROWTH);
    // One more of a snapshot that has a clone needs no room.
    try_to_clone_from(&cluster.api, &volumes()[1].name, "sibling").ok::<Volume>();
    assert_eq!(cluster.api.delete(&format!("volumes/{}", volumes()[0].name)).status, 204);
    wait_until("another had its room", || try_to_clone(&cluster.api, "late").status < 300);
}

#[test]
fn a_node_remembers_through_a_restart_how_much_a_sparse_clone_needs() {
    let cluster = TestCluster::with(shape(3));
    let mut image = disk(&cluster, "image", GIB);
    (0..GIB).step_by(MIB as usize).for_each(|at| image.write(at, &[1; BLOCK]).unwrap());
    cluster.api.snapshot("base", &["image"]);
    delay_disk(&cluster, "n1", 100);
    try_to_clone(&cluster.api, "clone").ok::<Volume>();
    let n1 = || cluster.api.get("nodes/n1").ok::<Node>();
    wait_until("it had begun to fill", || n1().used_bytes > 69 * MIB);
    // Each takes 68 MiB, so there is no longer room for both.
    cluster.process("n1").kill().unwrap();
    configure(cluster.process("n1"), |config| config.capacity = Some(120 * MIB));
    cluster.revive("n1");
    wait_until("the fill waited", || status(&cluster.api).waiting_for_room.first == ["clone"]);
    let Node { used_bytes, reserved_bytes, .. } = n1();
    assert!((125..=137).contains(&((used_bytes + reserved_bytes) / MIB)), "{:?}", n1());
}

#[test]
fn a_node_that_is_paused_while_sparse_clones_are_made_reserves_only_what_they_need() {
    let cluster = TestCluster::with(shape(3));
    let mut image = disk(&cluster, "image", GIB);
    (0..GIB / 2).step_by(MIB as usize).for_each(|at| image.write(at, &[1; BLOCK]).unwrap());
    let names = ["a", "b", "c", "d", "e"];
    names.iter().for_each(|name| drop(cluster.api.snapshot(name, &["image"])));
    // Each takes 34 MiB, so this node will refuse most of the reservations, too late to be heard.
    cluster.process("n1").kill().unwrap();
    configure(cluster.process("n1"), |config| config.capacity = Some(150 * MIB));
    cluster.revive("n1");
    let n1 = || cluster.api.get("nodes/n1").ok::<Node>();
    wait_until("it had reported", || n1().capacity_bytes <= 150 * MIB);
    delay_disk(&cluster, "n1", 100);
    cluster.process("n1").pause().unwrap();
    thread::scope(|scope| {
        for name in names {
            scope.spawn(|| try_to_clone_from(&cluster.api, name, name).ok::<Volume>());
        }
    });
    cluster.process("n1").resume().unwrap();
    wait_until("it counted them all", || {
        let Node { used_bytes, reserved_bytes, .. } = n1();
        assert!(reserved_bytes <= 5 * 35 * MIB, "{} MiB are reserved", reserved_bytes / MIB);
        used_bytes + reserved_bytes >= 6 * 32 * MIB
    });
}

#[test]
fn a_node_that_is_down_during_a_sparse_revert_reserves_only_what_that_needs() {
    miss_a_sparse_revert(UNIT as usize, 24 * MIB, 26 * MIB);
}

/// A row's first block takes a unit, and each later one only itself. With their pages that is 84 KiB.
#[test]
fn a_node_that_is_down_during_a_revert_of_single_blocks_reserves_only_what_that_needs() {
    miss_a_sparse_revert(BLOCK, 9 * MIB, 11 * MIB);
}

/// Each of 128 rows is held twice, and the revert needs room for it once more.
fn miss_a_sparse_revert(row_bytes: usize, counted_min: u64, reserved_max: u64) {
    let cluster = TestCluster::with(shape(3));
    let mut disk = disk(&cluster, "v", GIB);
    for day in ["monday", "tuesday"] {
        (0..128).for_each(|at| disk.write(at * MIB, &vec![1; row_bytes]).unwrap());
        cluster.api.snapshot(day, &["v"]);
    }
    assert_eq!(cluster.api.delete("attachments/v").status, 204);
    cluster.process("n1").kill().unwrap();
    // The others must still be filling when it returns.
    ["n2", "n3"].into_iter().for_each(|node| delay_disk(&cluster, node, 100));
    cluster.api.post("volumes/v/revert", json!({ "snapshot": "monday" })).ok::<Volume>();
    cluster.revive("n1");
    delay_disk(&cluster, "n1", 100);
    wait_until("it counted the revert", || {
        let Node { used_bytes, reserved_bytes, .. } = cluster.api.get("nodes/n1").ok();
        println!("{used_bytes} bytes are used, and {reserved_bytes} reserved");
        assert!(reserved_bytes <= reserved_max, "{reserved_bytes} bytes are reserved");
        used_bytes + reserved_bytes >= counted_min
    });
}

#[test]
fn a_salvage_of_a_sparse_volume_reserves_only_what_it_needs() {
    let cluster = TestCluster::with(shape(3));
    let mut disk = disk(&cluster, "v", GIB);
    (0..256).for_each(|at| disk.write(at * MIB, &[1; BLOCK]).unwrap());
    assert_eq!(cluster.api.delete("attachments/v").status, 204);
    crate::salvaged_snapshots::wait_until_level(&cluster.api, "v");
    // This keeps the new volume filling, as a large one would be.
    crate::harness::post(&cluster.process("n1").url("/faults/disk-delay?read_ms=2000"));
    crate::control_edges::kill(&cluster, &["n2", "n3"]);
    cluster.baton("volume salvage v --accept-data-loss").ok();
    crate::control_edges::revive(&cluster, &["n2", "n3"]);
    wait_until("it counted the salvage", || {
        let Node { used_bytes, reserved_bytes, .. } = cluster.api.get("nodes/n1").ok();
        assert!(reserved_bytes <= 18 * MIB, "{} MiB are reserved", reserved_bytes / MIB);
        used_bytes + reserved_bytes >= 32 * MIB
    });
}

/// H446.
#[test]
fn a_revert_ends_a_fill_that_waits_only_for_a_dead_node() {
    let cluster = TestCluster::with(shape(3));
    let api = &cluster.api;
    fill(&mut disk(&cluster, "image", GIB), 0, MIB);
    api.snapshot("base", &["image"]);
    cluster.process("n3").kill().unwrap();
    wait_until("the clone was made", || try_to_clone(api, "vm").status == 200);
    api.snapshot("first", &["vm"]);
    assert!(api.volume("vm").filling);
    wait_until("it was reverted", || {
        api.post("volumes/vm/revert", json!({ "snapshot": "first" })).status == 200
    });
}

/// W940.
#[test]
fn a_clone_is_made_beside_one_full_node_of_three() {
    let cluster = TestCluster::with(shape(3));
    let api = &cluster.api;
    cluster.process("n3").kill().unwrap();
    configure(cluster.process("n3"), |config| config.capacity = Some(128 * MIB));
    cluster.revive("n3");
    fill(&mut disk(&cluster, "image", GIB), 0, MIB);
    api.snapshot("base", &["image"]);
    let (mut hog, mut written) = (disk(&cluster, "hog", GIB), 0);
    wait_until("n3 was full", || {
        if written < 160 * MIB {
            fill(&mut hog, written, 8 * MIB);
            written += 8 * MIB;
        }
        status(api).problems.iter().any(|it| it.message.contains("n3 is full"))
    });
    assert_ne!(try_to_clone(api, "vm").ok::<Volume>().target.unwrap(), "n3");
}

#[test]
fn reverts_that_race_get_only_the_room_that_there_is() {
    let cluster = TestCluster::with(shape(3));
    let (api, names) = (&cluster.api, ["a", "b", "c"]);
    for name in names {
        let mut disk = disk(&cluster, name, GIB);
        for day in ["monday", "tuesday"] {
            fill(&mut disk, 0, 46 * MIB);
            api.snapshot(&format!("{name}-{day}"), &[name]);
        }
        assert_eq!(api.delete(&format!("attachments/{name}")).status, 204);
    }
    let revert = |name| {
        api.post(&format!("volumes/{name}/revert"), json!({ "snapshot": format!("{name}-monday") }))
    };
    let mut statuses = thread::scope(|scope| {
        names.map(|name| scope.spawn(move || revert(name).status)).map(|it| it.join().unwrap())
    });
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 507, 507]);
}

#[test]
fn full_nodes_take_overwrites_without_end_and_catch_up_on_those_that_they_miss() {
    let cluster = TestCluster::with(shape(3));
    let mut hog = disk(&cluster, "hog", GIB);
    let is_refused = |at: &u64| {
        // A replica that fell behind near the end would have no room to catch up on new data.
        if at * MIB >= CAPACITY * 85 / 100 {
            crate::salvaged_snapshots::wait_until_level(&cluster.api, "hog");
        }
        hog.write(at * MIB, &noise(*at, MIB as usize)).is_err()
    };
    let full = (0..).find(is_refused).unwrap();
    fill(&mut hog, 0, 100 * MIB);
    for (turn, node) in (0..).zip(["n1", "n2", "n3"]) {
        cluster.process(node).kill().unwrap();
        hog.write(turn * MIB + 512, &noise(turn, 3 * UNIT as usize)).unwrap();
        // Each comes back 95% full.
        configure(cluster.process(node), |config| config.capacity = Some(full * MIB * 100 / 95));
        cluster.revive(node);
        cluster.api.wait_healthy("hog");
    }
    fill(&mut hog, 100 * MIB, 100 * MIB);
    cluster.api.wait_healthy("hog");
    for turn in 0..3 {
        assert!(
            hog.read(turn * MIB + 512, 3 * UNIT as u32).unwrap() == noise(turn, 3 * UNIT as usize)
        );
    }
    // The first of these needs room, and the others are in flight behind it.
    [GIB / 2, 0, MIB, 2 * MIB]
        .into_iter()
        .for_each(|at| _ = hog.send_write(at, &[1; BLOCK]).unwrap());
    for (request, answer) in (0..4).map(|_| hog.receive().unwrap()) {
        assert_eq!(answer.is_err(), request.offset == GIB / 2);
    }
}

/// n1 is full and n3 is dead. The client has a write of the block at `GIB / 2` parked.
fn with_a_parked_write() -> (TestCluster, Client) {
    let cluster = TestCluster::adjusted(&shape(3), |cluster| {
        let n1 = cluster.with_role(Role::Node).next().unwrap();
        configure(n1, |config| config.capacity = Some(100 * MIB));
    });
    let mut disk = disk(&cluster, "disk", GIB);
    fill(&mut disk, 0, 120 * MIB);
    wait_until("status named the full node", || {
        status(&cluster.api).problems.iter().any(|it| it.message.contains("node n1 is full"))
    });

    cluster.process("n3").kill().unwrap();
    wait_until("the target missed n3", || {
        let replicas = cluster.api.volume("disk").replicas;
        replicas.iter().any(|it| it.node == "n3" && it.state == ReplicaState::Unreachable)
    });
    disk.send_write(GIB / 2, &[1; BLOCK]).unwrap();
    // It lies behind the write, so it is answered only once that has been parked.
    disk.send_trim(0, BLOCK as u32).unwrap();
    let (request, answer) = disk.receive().unwrap();
    assert_eq!((request.offset, answer.is_ok()), (0, true));
    (cluster, disk)
}

/// W319.
#[test]
fn a_write_waits_beside_a_full_node_for_one_that_is_away_and_a_trim_passes_it() {
    let (cluster, mut disk) = with_a_parked_write();
    cluster.revive("n3");
    disk.receive().unwrap().1.unwrap();
    assert!(disk.read(GIB / 2, BLOCK as u32).unwrap() == [1; BLOCK]);
}

/// W530.
#[test]
fn a_dead_guests_parked_write_does_not_land_under_the_next_guest() {
    let (cluster, dead) = with_a_parked_write();
    drop(dead);
    let uri = &cluster.api.get("attachments/disk").ok::<Attachment>().exports["disk"];
    let mut next = Client::connect(uri).unwrap();
    assert!(next.read(GIB / 2, BLOCK as u32).unwrap() == [0; BLOCK]);
    cluster.revive("n3");
    // It is answered only after any earlier write to its block, and leaves most of that as it was.
    next.trim(GIB / 2, 512).unwrap();
    assert!(next.read(GIB / 2, BLOCK as u32).unwrap() == [0; BLOCK]);
}

/// H97. A node has room for the image and for the clones' one copy of it, and not for a third.
#[test]
fn a_node_that_is_down_is_not_charged_again_for_the_image_that_its_clones_share() {
    let cluster = TestCluster::with(shape(3));
    let (api, bytes) = (&cluster.api, 120 * MIB);
    fill(&mut disk(&cluster, "image", GIB), 0, bytes);
    api.snapshot("base", &["image"]);
    try_to_clone(api, "first").ok::<Volume>();
    wait_until("every node had both copies", || {
        status(api).nodes.iter().all(|it| it.used_bytes >= 2 * bytes)
    });
    cluster.process("n3").kill().unwrap();
    try_to_clone(api, "second").ok::<Volume>();
    cluster.revive("n3");
    wait_until("it was full", || !api.volume("second").filling);
    api.wait_healthy("second");
}

/// n4 has room for all that the clone holds, but not for its image as well.
/// H259.
#[test]
fn a_clone_that_has_replaced_its_image_is_rebuilt_where_it_fits() {
    let cluster = TestCluster::with(shape(4));
    let (api, bytes) = (&cluster.api, 150 * MIB);
    let node = |name| api.get(&format!("nodes/{name}")).ok::<Node>();
    let has_one_copy = |name| node(name).used_bytes / MIB == bytes / MIB;
    cluster.process("n4").kill().unwrap();
    wait_until("n4 was down", || !node("n4").up);
    fill(&mut disk(&cluster, "image", bytes), 0, bytes);
    api.snapshot("base", &["image"]);
    crate::salvaged_snapshots::wait_until_level(api, "image");
    try_to_clone(api, "vm").ok::<Volume>();
    wait_until("it was full", || !api.volume("vm").filling);
    for path in ["attachments/image", "snapshots/base", "volumes/image"] {
        assert!(api.delete(path).status < 300);
    }
    wait_until("the image was gone", || ["n1", "n2", "n3"].into_iter().all(has_one_copy));
    let vm = json!({ "name": "vm", "host": "h1", "volumes": ["vm"] });
    let vm: Attachment = api.post("attachments", vm).ok();
    fill(&mut Client::connect(&vm.exports["vm"]).unwrap(), 0, bytes);
    crate::salvaged_snapshots::wait_until_level(api, "vm");
    wait_until("the base was freed", || ["n1", "n2", "n3"].into_iter().all(has_one_copy));

    configure(cluster.process("n4"), |config| config.capacity = Some(256 * MIB));
    cluster.revive("n4");
    wait_until("n4 had room", || node("n4").up && node("n4").free_for_copies_bytes > bytes);
    cluster.process("n3").kill().unwrap();
    wait_until("n4 had the clone", || {
        let is_kept_waiting = status(api).waiting_for_room.count > 0;
        assert!(!is_kept_waiting, "the clone waits for room");
        has_one_copy("n4")
    });
    api.wait_healthy("vm");
}
