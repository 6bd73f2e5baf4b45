//! Drives that may hold a last copy, and that a node takes for empty.

use std::fs;

use baton_api::Node;
use baton_local::Shape;

use super::{
    LoopDevice, NODES, Tenants, ask, cluster_with, command, configure, digest, folder, restart_all,
    wait_until_n1_answers,
};
use crate::control_edges::{kill, revive};
use crate::harness::{GIB, MIB, TestCluster, fetch, run, wait_until};
use crate::salvage::name_once_replaced;
use crate::salvaged_snapshots::wait_until_level;

#[test]
fn a_node_without_its_data_folder_writes_nothing_to_drives_that_read_as_zeros() {
    let cluster = cluster_with(1, 1);
    Tenants::fill(&cluster, 1, MIB);
    kill(&cluster, &NODES);
    let (n1, drive) = (cluster.process("n1"), folder(&cluster, 0));
    let node = || cluster.api.get("nodes/n1").ok::<Node>();
    wait_until("n1 was down", || !node().up);
    let files = |folder: &std::path::Path| {
        folder.read_dir().unwrap().map(|it| it.unwrap().path()).filter(|it| it.is_file())
    };
    for path in files(&drive) {
        let length = path.metadata().unwrap().len();
        fs::File::create(path).unwrap().set_len(length).unwrap();
    }
    files(&n1.entry().data).for_each(|path| fs::remove_file(path).unwrap());
    let before = digest(&drive);
    n1.start().unwrap();
    wait_until("n1 had started, or asked", || {
        node().up || node().write_off.is_some() || fetch(&n1.url("/ready")).is_some()
    });
    assert!(digest(&drive) == before, "it has written to the drive");

    // Its volume is whole elsewhere, so it may go on.
    ["n2", "n3"].iter().for_each(|node| cluster.process(node).start().unwrap());
    wait_until("n1 was up", || node().up);
}

#[test]
fn a_blank_block_device_is_used_at_once_by_a_new_node_but_not_by_one_that_has_had_replicas() {
    let device = LoopDevice::new(GIB);
    let cluster = TestCluster::adjusted(&Shape::default(), |cluster| {
        configure(cluster, "n1", |config| config.drives = vec![device.path.clone()]);
    });
    let tenants = Tenants::fill(&cluster, 1, MIB);
    kill(&cluster, &NODES);
    let (n1, node) = (cluster.process("n1"), || cluster.api.get("nodes/n1").ok::<Node>());
    wait_until("n1 was down", || !node().up);
    n1.empty_data().unwrap();
    run(&format!("blkdiscard --force --zeroout {}", device.path.display())).ok();
    n1.start().unwrap();
    wait_until("n1 had started, or asked", || {
        node().up || node().write_off.is_some() || fetch(&n1.url("/ready")).is_some()
    });
    run(&format!("cmp --bytes={} {} /dev/zero", 4 * MIB, device.image.display())).ok();

    ["n2", "n3"].iter().for_each(|node| cluster.process(node).start().unwrap());
    tenants.wait_healthy();
    tenants.assert_intact();
}

#[test]
fn a_written_off_drive_is_not_emptied_unasked_while_no_node_has_its_blocks() {
    let cluster = cluster_with(2, 1);
    Tenants::fill(&cluster, 1, 8 * MIB);
    restart_all(&cluster, |drive| {
        fs::rename(drive, drive.with_extension("away")).unwrap();
        fs::create_dir(drive).unwrap();
    });
    let node = |name| cluster.api.get(&format!("nodes/{name}")).ok::<Node>();
    for name in NODES {
        wait_until("it asked, or started", || node(name).write_off.is_some() || node(name).up);
        if !node(name).up {
            cluster.baton(&format!("node drive write-off {name} --accept-data-loss"));
        }
        wait_until("it was up", || node(name).up);
    }
    wait_until_n1_answers(&cluster);
    let mut entries = cluster.process("n1").entry().data.read_dir().unwrap();
    let is_away = |path: &std::path::PathBuf| path.extension().is_some_and(|it| it == "away");
    let away = entries.find_map(|it| Some(it.unwrap().path()).filter(is_away)).unwrap();
    let before = digest(&away);
    let status = ask(&cluster, "", &away).status;
    assert!(status >= 300 || digest(&away) == before, "the last copy was emptied");

    ask(&cluster, "", &away).refused(409, "no node in reach has a whole copy of v0");
    let blank = folder(&cluster, 2);
    assert!(command(&cluster, "add", &blank).contains(blank.to_str().unwrap()));
    assert!(digest(&away) == before);
    let added = command(&cluster, "add --accept-data-loss", &away);
    assert!(added.contains(away.to_str().unwrap()));
}

/// L800.
#[test]
fn a_written_off_drive_is_not_emptied_unasked_while_it_may_have_a_remnants_blocks() {
    let cluster = cluster_with(2, 1);
    Tenants::fill(&cluster, 1, 8 * MIB);
    let old = name_once_replaced(&cluster, "v0");
    wait_until_level(&cluster.api, "v0");
    kill(&cluster, &["n2", "n3"]);
    cluster.baton("volume salvage v0 --node n1 --accept-data-loss").ok();
    revive(&cluster, &["n2", "n3"]);
    let wait_until_whole = || ["v0", &old].into_iter().for_each(|it| cluster.api.wait_healthy(it));
    wait_until_whole();

    kill(&cluster, &["n1"]);
    let (drive, node) = (folder(&cluster, 1), || cluster.api.get("nodes/n1").ok::<Node>());
    let away = drive.with_extension("away");
    fs::rename(&drive, &away).unwrap();
    fs::create_dir(&drive).unwrap();
    cluster.process("n1").start().unwrap();
    wait_until("it asked", || node().write_off.is_some());
    cluster.baton("node drive write-off n1 --accept-data-loss").ok();
    wait_until_n1_answers(&cluster);
    wait_until_whole();

    let before = digest(&away);
    ask(&cluster, "", &away).refused(409, "a remnant of v0");
    assert!(digest(&away) == before);
    cluster.baton("volume discard v0").ok();
    wait_until("it was added", || ask(&cluster, "", &away).status == 200);
}
