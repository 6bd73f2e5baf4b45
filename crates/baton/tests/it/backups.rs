//! `baton snapshot backup`, and restoring what it writes.

use std::process::Command;
use std::{fs, thread};

use baton_api::{Attachment, Snapshot};
use baton_nbd_client::Client;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{GIB, MIB, TestCluster, baton, noise, run, temporary_folder, wait_until};

#[test]
fn a_chain_of_backups_holds_only_changes_and_restores_on_another_cluster() {
    let (cluster, other, folder) = (TestCluster::start(), TestCluster::start(), temporary_folder());
    let (api, folder) = (&cluster.api, folder.path().display());
    let uri = &api.vm("vm", "h1", &["disk"], 2 * GIB + 4096).exports["disk"];
    let mut live = Client::connect(uri).unwrap();
    let back_up = |name: &str, options: &str| {
        api.snapshot(name, &["disk"]);
        let command = format!("snapshot backup {name} {folder} --host h2 --json {options}");
        let images: Value = serde_json::from_str(&cluster.baton(&command).ok()).unwrap();
        assert_eq!(api.get(&format!("snapshots/{name}")).ok::<Snapshot>().exported, []);
        let file = fs::metadata(images[0]["path"].as_str().unwrap()).unwrap();
        let copied = images[0]["copied_bytes"].as_u64().unwrap();
        assert!(file.len() < copied + MIB, "{} bytes hold {copied}", file.len());
        copied
    };

    live.write(0, &noise(1, 20 * MIB as usize)).unwrap();
    live.write(2 * GIB, &noise(2, 4096)).unwrap();
    assert_eq!(back_up("monday", ""), 20 * MIB + 4096);

    // Data that is trimmed or zeroed must not show through from the backing file.
    live.write(MIB + 512, &noise(3, 512)).unwrap();
    live.trim(2 * MIB + 4096, 8 * MIB as u32).unwrap();
    live.write(12 * MIB, &[0; MIB as usize]).unwrap();
    assert_eq!(back_up("tuesday", "--since monday"), MIB + 3 * 64 * 1024);

    api.call("PATCH", "volumes/disk", json!({ "size_bytes": 3 * GIB })).ok::<Value>();
    live.write(3 * GIB - MIB, &noise(4, MIB as usize)).unwrap();
    live.trim(2 * GIB, 4096).unwrap();
    assert!(back_up("wednesday", "--since tuesday") >= MIB);

    for name in ["monday", "tuesday", "wednesday"] {
        let file = format!("{folder}/disk@{name}.qcow2");
        run(&format!("qemu-img check {file}")).ok();
        other.baton(&format!("volume import {name} {file} --host h1")).ok();
        let vm = json!({ "name": name, "host": "h2", "volumes": [name] });
        let restored = &other.api.post("attachments", vm).ok::<Attachment>().exports[name];
        let original = &api.export(name, "h1", None)["disk"];
        run(&format!("qemu-img compare -f raw -F raw {original} {restored}")).ok();
    }
}

#[test]
fn a_backup_is_never_built_on_or_restored_with_another_snapshot_of_the_same_name() {
    let (cluster, dir) = (TestCluster::start(), temporary_folder());
    let (api, folder) = (&cluster.api, dir.path().display());
    api.vm("vm", "h1", &["disk"], GIB);
    let back_up = |words| cluster.baton(&format!("snapshot backup {words} {folder} --host h1"));
    api.snapshot("base", &["disk"]);
    api.snapshot("first", &["disk"]);
    back_up("--since base first").failed(4, "not a backup of");
    back_up("base").ok();
    back_up("base").failed(4, "exists");
    back_up("--since base first").ok();

    api.delete("snapshots/base").ok::<Value>();
    api.snapshot("base", &["disk"]);
    api.snapshot("second", &["disk"]);
    back_up("--since base second").failed(4, "not a backup of");

    fs::remove_file(dir.path().join("disk@base.qcow2")).unwrap();
    back_up("base").ok();
    let import = format!("volume import restored {folder}/disk@first.qcow2 --host h1");
    cluster.baton(&import).failed(4, "holds something else");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2, "a failure has left a file");
}

#[test]
fn a_backup_fails_if_its_snapshots_names_pass_to_others_while_it_waits_for_its_export() {
    let (cluster, dir) = (TestCluster::start(), temporary_folder());
    let (api, folder) = (&cluster.api, dir.path().display());
    let mut disk = Client::connect(&api.vm("vm", "h1", &["disk"], GIB).exports["disk"]).unwrap();
    let mut take_both = |first: u64| {
        for (name, at) in [("before", first), ("now", first + 1)] {
            disk.write(at * MIB, &noise(at, 4096)).unwrap();
            api.snapshot(name, &["disk"]);
        }
    };
    take_both(0);
    cluster.baton(&format!("snapshot backup before {folder} --host h1")).ok();
    cluster.process("h2").kill().unwrap();
    wait_until("it was missed", || api.get("hosts/h2").body["up"] == false);
    let log = || fs::read_to_string(cluster.process("c1").log()).unwrap();
    let tries = || log().matches("snapshots/now/exports").count();
    let mut backup = baton(&format!("snapshot backup now {folder} --host h2 --since before"));
    backup.env("BATON_API", cluster.api()).env("BATON_TOKEN", cluster.token());
    let mut backup = backup.spawn().unwrap();
    wait_until("it had asked for its export", || tries() > 0);
    // So that it does not ask while the names are free.
    kill_process(Pid::from_child(&backup), Signal::STOP).unwrap();
    for name in ["now", "before"] {
        let path = format!("snapshots/{name}");
        wait_until("it was deleted", || api.delete(&path).status == 204);
    }
    take_both(2);
    cluster.revive("h2");
    kill_process(Pid::from_child(&backup), Signal::CONT).unwrap();
    assert!(!backup.wait().unwrap().success(), "it holds the changes between two other snapshots");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn a_backup_that_loses_its_export_fails_and_leaves_no_file() {
    let (cluster, dir) = (TestCluster::start(), temporary_folder());
    let (api, folder) = (&cluster.api, dir.path().display());
    let uri = &api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    Client::connect(uri).unwrap().write(0, &noise(1, 32 * MIB as usize)).unwrap();
    api.snapshot("cut", &["disk"]);
    for node in ["n1", "n2", "n3"] {
        let url = cluster.process(node).url("/faults/disk-delay?ms=500");
        run(&format!("curl -fsS --noproxy * -X POST {url}")).ok();
    }
    thread::scope(|scope| {
        let backup =
            scope.spawn(|| cluster.baton(&format!("snapshot backup cut {folder} --host h2")));
        let draft = dir.path().join("disk@cut.qcow2.partial");
        wait_until("it had copied some", || fs::metadata(&draft).is_ok_and(|it| it.len() > MIB));
        cluster.process("h2").kill().unwrap();
        backup.join().unwrap().failed(1, "qemu-io failed");
    });
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    assert_eq!(api.get("snapshots/cut").ok::<Snapshot>().exported, []);
}

#[test]
fn a_backup_that_has_been_written_to_and_an_image_that_is_cut_short_are_refused() {
    let (cluster, dir) = (TestCluster::start(), temporary_folder());
    let (api, folder) = (&cluster.api, dir.path().display());
    let mut disk = Client::connect(&api.vm("vm", "h1", &["disk"], GIB).exports["disk"]).unwrap();
    disk.write(0, &noise(1, 2 * MIB as usize)).unwrap();
    for name in ["monday", "tuesday", "wednesday"] {
        api.snapshot(name, &["disk"]);
    }
    let back_up =
        |words: &str| cluster.baton(&format!("snapshot backup {words} {folder} --host h1"));
    let import =
        |file: &str| cluster.baton(&format!("volume import new {folder}/{file} --host h1"));
    back_up("monday").ok();
    let monday = format!("{folder}/disk@monday.qcow2");
    let qemu_io = |command| Command::new("qemu-io").args(["-c", command, &monday]).output();
    assert!(qemu_io("read 0 4k").unwrap().status.success());
    back_up("tuesday --since monday").ok();
    assert!(qemu_io("write 0 4k").unwrap().status.success());
    import("disk@tuesday.qcow2").failed(2, "has been written to");
    back_up("wednesday --since tuesday").failed(2, "has been written to");

    api.delete("attachments/vm").ok::<Value>();
    cluster.baton(&format!("volume export disk {folder}/whole.qcow2 --host h1")).ok();
    run(&format!("truncate --size=-1M {folder}/whole.qcow2")).ok();
    import("whole.qcow2").failed(2, "cut short");
}

/// Packaged agents all have the same folder for their sockets.
#[test]
fn an_export_of_one_cluster_never_has_the_socket_of_another_clusters() {
    let sockets = [(); 2].map(|()| {
        let uri = TestCluster::start().api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
        uri.rsplit_once('/').unwrap().1.to_owned()
    });
    assert_ne!(
        sockets[0], sockets[1],
        "an import on the wrong machine would overwrite a VM's disk"
    );
}
