//! Drives that may hold a last copy, and that a node takes for empty.

use std::fs;

use baton_api::Node;

use super::{
    NODES, Tenants, ask, cluster_with, digest, folder, restart_all, wait_until_n1_answers,
};
use crate::control_edges::kill;
use crate::harness::{MIB, fetch, wait_until};

#[test]
fn a_node_without_its_data_folder_writes_nothing_to_drives_that_read_as_zeros() {
    baton_known_bug::known_bug!("L461" fails with "it has written to the drive");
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
}

#[test]
fn a_written_off_drive_is_not_emptied_unasked_while_no_node_has_its_blocks() {
    baton_known_bug::known_bug!("L462" fails with "the last copy was emptied");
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
}
