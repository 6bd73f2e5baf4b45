//! A node's labels, roots and lists, when there is no room for them, or they rot.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use baton_api::DriveState;
use baton_local::Shape;
use baton_nbd_client::Client;

use super::{
    SmallFileSystem, Tenants, ask, cluster_with, command, configure, drives, fail_first_drive,
    folder, restart, states, wait_until_n1_answers,
};
use crate::harness::{BATON, MIB, TestCluster, noise, run, temporary_folder, wait_until};

fn fill_up(disk: &SmallFileSystem) {
    let filler = disk.0.path().join("filler");
    run(&format!("dd if=/dev/zero of={} bs=4K oflag=append conv=notrunc", filler.display()))
        .failed(1, "No space");
}

/// The data folder of n1 is the disk, and its drive is a folder in that.
fn cluster_on(disk: &SmallFileSystem) -> TestCluster {
    TestCluster::adjusted(&Shape::default(), |cluster| {
        configure(cluster, "n1", |config| {
            config.data = disk.0.path().into();
            config.drives = vec![config.data.join("drive")];
        });
    })
}

#[track_caller]
fn add(cluster: &TestCluster, drive: &Path) {
    wait_until_n1_answers(cluster);
    assert!(ask(cluster, "", drive).status < 300, "the drive was not added");
}

#[test]
fn a_node_whose_file_system_is_full_takes_a_drive_and_remembers_it() {
    let (disk, new) = (SmallFileSystem::new(256 * MIB), temporary_folder());
    let cluster = cluster_on(&disk);
    restart(&cluster, || fill_up(&disk));
    fill_up(&disk);
    add(&cluster, new.path());
    restart(&cluster, || {});
    wait_until_n1_answers(&cluster);
    assert_eq!(drives(&cluster).len(), 2);
}

#[test]
fn the_drive_that_has_the_data_folder_is_replaced_when_it_dies() {
    let (disk, second, third) =
        (SmallFileSystem::new(256 * MIB), temporary_folder(), temporary_folder());
    let cluster = cluster_on(&disk);
    add(&cluster, second.path());
    let tenants = Tenants::fill(&cluster, 1, 16 * MIB);
    // No file can be saved while a folder has the name of its draft.
    for draft in ["drives.toml.new", "roster.new"] {
        fs::create_dir(disk.0.path().join(draft)).unwrap();
    }
    fail_first_drive(&cluster, "n1");
    wait_until("the drive was written off", || states(&cluster)[0] == DriveState::Failed);
    command(&cluster, "remove --retry-for 3", &disk.0.path().join("drive"));
    add(&cluster, third.path());
    assert_eq!(states(&cluster), [DriveState::Active; 2]);

    for draft in ["drives.toml.new", "roster.new"] {
        fs::remove_dir(disk.0.path().join(draft)).unwrap();
    }
    let roster = || fs::read_to_string(disk.0.path().join("roster")).unwrap();
    wait_until("the changes were saved", || roster().contains("former"));
    restart(&cluster, || {});
    wait_until_n1_answers(&cluster);
    assert_eq!(states(&cluster), [DriveState::Active; 2]);
    tenants.assert_all_on_n1();
}

#[test]
fn a_node_with_a_blank_data_folder_finds_the_drives_that_were_added_to_it() {
    let (cluster, added) = (cluster_with(1, 1), temporary_folder());
    add(&cluster, added.path());
    restart(&cluster, || cluster.process("n1").empty_data().unwrap());
    wait_until_n1_answers(&cluster);
    assert!(drives(&cluster).len() == 2, "the added drive is forgotten");
}

#[test]
fn a_drive_on_a_full_file_system_drains_after_a_start_with_more_cores() {
    let (disk, cluster) = (SmallFileSystem::new(100 * MIB), cluster_with(1, 1));
    let full = disk.0.path().join("drive");
    fs::create_dir(&full).unwrap();
    add(&cluster, &full);
    restart(&cluster, || {
        fill_up(&disk);
        configure(&cluster, "n1", |config| config.cores = 2);
    });
    wait_until_n1_answers(&cluster);
    command(&cluster, "drain --timeout 30", &full);
    command(&cluster, "remove", &full);
}

#[test]
fn a_rotten_copy_of_a_label_is_mended_before_the_other_rots() {
    let cluster = cluster_with(1, 1);
    let tenants = Tenants::fill(&cluster, 1, MIB);
    let path = folder(&cluster, 0).join("homes-0");
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    for at in [300, 513 * 4096 + 200] {
        let read = || {
            let mut byte = [0];
            file.read_exact_at(&mut byte, at).map(|()| byte[0]).unwrap()
        };
        let right = read();
        restart(&cluster, || file.write_all_at(&[right ^ 16], at).unwrap());
        wait_until("the label was mended", || read() == right);
    }
    tenants.assert_all_on_n1();
}

#[test]
fn a_rotten_roster_is_made_up_as_a_lost_one_is() {
    let cluster = cluster_with(2, 1);
    let path = cluster.process("n1").entry().data.join("roster");
    let right = fs::read(&path).unwrap();
    for bit in [0x10, 0x80] {
        let rotten = [&[right[0] ^ bit], &right[1..]].concat();
        restart(&cluster, || fs::write(&path, rotten).unwrap());
        wait_until_n1_answers(&cluster);
        assert_eq!(fs::read(&path).unwrap(), right);
    }
}

#[test]
fn a_node_says_so_if_its_file_system_cannot_reserve_room() {
    let (disk, cluster) = (SmallFileSystem(temporary_folder()), cluster_with(1, 1));
    run(&format!("mount -t ramfs baton {}", disk.0.path().display())).ok();
    cluster.process("n1").kill().unwrap();
    configure(&cluster, "n1", |config| config.drives = vec![disk.0.path().into()]);
    let arguments = cluster.process("n1").entry().argv[1..].join(" ");
    run(&format!("timeout 20 {BATON} {arguments}")).failed(1, "has no fallocate");
}

#[test]
fn a_volume_outlasts_a_rotten_log_header_on_each_of_two_nodes_that_then_restart() {
    baton_known_bug::known_bug!("H257" fails with "the volume was served again");
    // A write that shares its frame has no header just before it, so one round may miss.
    (0..6).for_each(|_| rot_a_log_header_on_two_nodes());
}

fn rot_a_log_header_on_two_nodes() {
    let cluster = cluster_with(1, 1);
    let uri = &cluster.api.vm("v", "h1", &["v"], 64 * MIB).exports["v"];
    let mut disk = Client::connect(uri).unwrap();
    (0..30).for_each(|at| disk.write(4096 * at, &noise(at, 4096)).unwrap());
    crate::salvaged_snapshots::wait_until_level(&cluster.api, "v");
    ["n1", "n2"].iter().for_each(|node| cluster.process(node).kill().unwrap());
    wait_until("it had no target", || cluster.api.volume("v").target.is_none());
    for (node, write) in [("n1", 14), ("n2", 16)] {
        let folder = cluster.process(node).entry().data.join("d0");
        for (path, at) in super::places_on(&folder, &noise(write, 4096)) {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(b"rot", at - 4096 + 30).unwrap();
        }
        cluster.process(node).start().unwrap();
    }
    wait_until("the volume was served again", || cluster.api.volume("v").target.is_some());
}

#[test]
fn a_rotten_id_in_a_roster_is_not_taken_for_a_lost_drive() {
    let cluster = cluster_with(2, 1);
    let tenants = Tenants::fill(&cluster, 1, MIB);
    crate::salvaged_snapshots::wait_until_level(&cluster.api, "v0");
    ["n3", "n1"].iter().for_each(|node| cluster.process(node).kill().unwrap());
    wait_until("it had no target", || cluster.api.volume("v0").target.is_none());
    let path = cluster.process("n1").entry().data.join("roster");
    let text = fs::read_to_string(&path).unwrap();
    let (line, mut roster) = (text.find("current").unwrap(), text.into_bytes());
    *roster[line..].iter_mut().find(|it| it.is_ascii_digit()).unwrap() ^= 1;
    fs::write(path, roster).unwrap();
    cluster.process("n1").start().unwrap();
    wait_until("the volume was served again", || cluster.api.volume("v0").target.is_some());
    tenants.assert_intact();
}
