//! A backup that has been damaged is never restored as if it were good (W81).

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;

use baton_nbd_client::Client;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{MIB, Ran, TestCluster, baton, noise, run, temporary_folder};

const CLUSTER: u64 = 64 << 10;
/// The last cluster is a short one.
const SIZE: u64 = MIB + 4096;

/// The snapshots `a`, `b` and `c` of one disk, and a folder for their backups.
struct Rig {
    cluster: TestCluster,
    folder: TempDir,
    /// What `c` holds.
    data: Vec<u8>,
}

impl Rig {
    /// `a` and `b` are backed up.
    fn start() -> Self {
        let cluster = TestCluster::start();
        let api = &cluster.api;
        let mut disk =
            Client::connect(&api.vm("vm", "h1", &["disk"], SIZE).exports["disk"]).unwrap();
        disk.write(0, &noise(1, 4 * CLUSTER as usize)).unwrap();
        disk.write(MIB, &noise(2, 4096)).unwrap();
        api.snapshot("a", &["disk"]);
        disk.write(CLUSTER, &noise(3, 4096)).unwrap();
        disk.trim(2 * CLUSTER, CLUSTER as u32).unwrap();
        api.snapshot("b", &["disk"]);
        disk.write(3 * CLUSTER, &noise(4, 4096)).unwrap();
        api.snapshot("c", &["disk"]);
        let data = disk.read(0, SIZE as u32).unwrap();
        let rig = Self { cluster, folder: temporary_folder(), data };
        rig.back_up("a").ok();
        rig.back_up("b --since a").ok();
        rig
    }

    fn back_up(&self, words: &str) -> Ran {
        let folder = self.folder.path().display();
        self.cluster.baton(&format!("snapshot backup {words} {folder} --host h1"))
    }

    fn path(&self, snapshot: &str) -> PathBuf {
        self.folder.path().join(format!("disk@{snapshot}.qcow2"))
    }

    /// Asserts that a restore makes a volume with the data of `c`, or fails and makes none.
    #[track_caller]
    fn restore(&self, snapshot: &str) -> Ran {
        let (cluster, copy) = (&self.cluster, self.folder.path().join("restored.raw"));
        let path = self.path(snapshot);
        let ran = cluster.baton(&format!("volume import new {} --host h1", path.display()));
        if ran.code == Some(0) {
            cluster.baton(&format!("volume export new {} --host h1", copy.display())).ok();
            assert!(fs::read(&copy).unwrap() == self.data, "it has restored wrong data");
            fs::remove_file(copy).unwrap();
            cluster.baton("volume delete new").ok();
        }
        assert!(!ran.stderr.contains("panicked"), "{ran:?}");
        assert_eq!(cluster.api.get("volumes/new").status, 404);
        ran
    }

    fn verify(&self, snapshot: &str) -> Ran {
        Ran::from(baton("snapshot verify").arg(self.path(snapshot)))
    }

    fn flip(&self, snapshot: &str, at: u64, bits: u8) {
        let byte = fs::read(self.path(snapshot)).unwrap()[at as usize] ^ bits;
        let file = File::options().write(true).open(self.path(snapshot)).unwrap();
        file.write_all_at(&[byte], at).unwrap();
    }

    /// Where a file has its first table, its entry for one cluster, and that cluster's data.
    fn places(&self, snapshot: &str, cluster: u64) -> [u64; 3] {
        let bytes = fs::read(self.path(snapshot)).unwrap();
        let follow =
            |at: u64| u64::from_be_bytes(*bytes[at as usize..].first_chunk().unwrap()) & !(1 << 63);
        let entry = follow(follow(40)) + 8 * cluster;
        [follow(40), entry, follow(entry)]
    }

    fn labels(&self, snapshot: &str) -> Vec<String> {
        let info = run(&format!("qemu-img info --output=json {}", self.path(snapshot).display()));
        let info: Value = serde_json::from_str(&info.ok()).unwrap();
        let bitmaps = info["format-specific"]["data"]["bitmaps"].as_array().unwrap();
        bitmaps.iter().map(|it| it["name"].as_str().unwrap().into()).collect()
    }

    /// Leaves `a` and `b` as release 0.1.0 wrote them.
    fn remove_sums(&self) {
        for snapshot in ["a", "b"] {
            for label in self.labels(snapshot).iter().filter(|it| it.contains(" sum ")) {
                let mut remove = Command::new("qemu-img");
                remove.args(["bitmap", "--remove"]).arg(self.path(snapshot));
                Ran::from(remove.arg(label)).ok();
            }
        }
    }
}

#[test]
fn a_changed_byte_of_data_anywhere_in_a_chain_is_found_and_its_file_is_named() {
    let rig = Rig::start();
    rig.back_up("c --since b").ok();
    for (snapshot, cluster) in [("a", 0), ("a", MIB / CLUSTER), ("b", 1), ("c", 3)] {
        let at = rig.places(snapshot, cluster)[2] + 4095;
        rig.flip(snapshot, at, 1);
        rig.restore("c").failed(2, &format!("disk@{snapshot}.qcow2 is damaged"));
        rig.verify("c").failed(2, &format!("disk@{snapshot}.qcow2 is damaged"));
        rig.flip(snapshot, at, 1);
    }
    rig.restore("c").ok();
    rig.verify("c").ok();
}

/// L94.
#[test]
fn a_backup_does_not_build_on_a_damaged_chain() {
    let rig = Rig::start();
    rig.flip("a", rig.places("a", 0)[2], 1);
    rig.back_up("c --since b").failed(4, "disk@a.qcow2 is damaged");
    rig.back_up("c").ok();
    rig.restore("c").ok();
}

#[test]
fn no_change_to_a_header_or_a_table_and_no_cut_restores_wrong_data() {
    let rig = Rig::start();
    rig.back_up("c --since b").ok();
    // A cluster of data, one of zeros that hides data, and one of data that hides other data.
    for (snapshot, cluster) in [("a", 0), ("b", 2), ("c", 3)] {
        let (path, [table, entry, data]) = (rig.path(snapshot), rig.places(snapshot, cluster));
        let whole = fs::read(&path).unwrap();
        for at in (0..112).chain(table..table + 8).chain(entry..entry + 8) {
            // The byte is cleared, or set if it was clear.
            let bits = whole[at as usize].max(1);
            eprintln!("byte {at} of {snapshot}");
            rig.flip(snapshot, at, bits);
            rig.restore("c");
            rig.flip(snapshot, at, bits);
        }
        for at in [table, entry] {
            File::options().write(true).open(&path).unwrap().write_all_at(&[0; 8], at).unwrap();
            rig.restore("c").failed(2, "is damaged");
            fs::write(&path, &whole).unwrap();
        }
        for length in [0, data as usize + 512, whole.len() - CLUSTER as usize] {
            fs::write(&path, &whole[..length]).unwrap();
            rig.restore("c");
        }
        fs::write(&path, &whole).unwrap();
    }
    rig.restore("c").ok();
}

/// W98
#[test]
fn a_full_backup_that_has_lost_its_labels_does_not_pass_for_a_plain_image() {
    let rig = Rig::start();
    rig.flip("a", rig.places("a", 0)[2], 1);
    let whole = fs::read(rig.path("a")).unwrap();
    let extension = whole.windows(4).position(|it| it == b"\x23\x85\x28\x75").unwrap();
    for lost in [extension..extension + 1, 112..CLUSTER as usize] {
        let mut damaged = whole.clone();
        damaged[lost].fill(0);
        fs::write(rig.path("a"), damaged).unwrap();
        rig.restore("a").failed(2, "is damaged");
    }
}

#[test]
fn sums_go_with_a_file_that_is_copied_renamed_or_opened_by_qemu() {
    let rig = Rig::start();
    rig.back_up("c --since b").ok();
    fs::copy(rig.path("c"), rig.path("copy")).unwrap();
    for snapshot in ["a", "copy"] {
        Ran::from(Command::new("qemu-io").args(["-c", "read 0 4k"]).arg(rig.path(snapshot))).ok();
    }
    rig.restore("copy").ok();
    rig.flip("copy", rig.places("copy", 3)[2], 1);
    rig.restore("copy").failed(2, "does not match its sum");

    // Nor does it pass for an older backup if the label of its sum is damaged too.
    let bytes = fs::read(rig.path("copy")).unwrap();
    for (at, _) in bytes.windows(9).enumerate().filter(|(_, it)| it == b"baton sum") {
        rig.flip("copy", at as u64, 1);
    }
    rig.restore("copy").failed(2, "does not match its sum");
}

#[test]
fn a_link_that_is_swapped_for_one_with_the_same_labels_and_no_sums_is_refused() {
    let rig = Rig::start();
    rig.back_up("c --since b").ok();
    rig.remove_sums();
    rig.restore("c").ok();
    rig.flip("b", rig.places("b", 1)[2], 1);
    rig.restore("c").failed(2, "disk@b.qcow2 is damaged");
}

#[test]
fn a_chain_without_sums_restores_and_is_covered_by_those_of_the_backup_that_continues_it() {
    let rig = Rig::start();
    rig.remove_sums();
    rig.cluster.baton(&format!("volume import old {} --host h1", rig.path("b").display())).ok();
    rig.verify("b").failed(4, "has no sum");

    let flip = || rig.flip("a", rig.places("a", 0)[2], 1);
    flip();
    rig.back_up("c --since b").failed(4, "are damaged");
    flip();
    rig.back_up("c --since b").ok();
    rig.restore("c").ok();
    flip();
    rig.restore("c").failed(2, "is damaged");
}

/// Every later release must come to the same sums, or it would refuse these backups.
#[test]
fn the_sum_of_a_given_chain_never_changes() {
    let labels = Rig::start().labels("b");
    let sum = "baton sum 10a3d59311d0d07ebeda366c75f249bdcbc98b17b656fca1f847f04789c361bd";
    assert!(labels.iter().any(|it| it == sum), "{labels:?}");
}

/// L232.
#[test]
fn a_backup_that_is_spoiled_as_it_is_written_gets_no_name() {
    let (cluster, folder) = (TestCluster::start(), temporary_folder());
    let export = &cluster.api.vm("vm", "h1", &["disk"], SIZE).exports["disk"];
    Client::connect(export).unwrap().write(0, &noise(1, 4096)).unwrap();
    cluster.api.snapshot("a", &["disk"]);
    let (tool, dir) = (folder.path().join("qemu-io"), folder.path().display());
    let spoiler = r#"#!/bin/bash
        PATH=${PATH#*:}
        qemu-io "$@" && qemu-io -f qcow2 -c "$HARM" "${@: -1}" >/dev/null"#;
    fs::write(&tool, spoiler).unwrap();
    fs::set_permissions(&tool, fs::Permissions::from_mode(0o755)).unwrap();
    for harm in ["write 0 512", "write -z 0 64k"] {
        let mut command = baton(&format!("snapshot backup a {dir} --host h1"));
        command.env("BATON_API", cluster.api()).env("BATON_TOKEN", cluster.token());
        command.env("PATH", format!("{dir}:{}", std::env::var("PATH").unwrap()));
        Ran::from(command.env("HARM", harm)).failed(1, "differs from the snapshot");
        assert!(!folder.path().join("disk@a.qcow2").exists());
    }
}
