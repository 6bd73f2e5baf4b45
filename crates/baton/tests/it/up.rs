//! `baton up`, as a script sees it.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use baton_api::Attachment;
use baton_local::{Entry, Manifest, Signal};
use baton_nbd_client::Client;
use rustix::process::{Pid, kill_process};
use serde_json::{Value, json};

use crate::harness::{
    Api, BATON, Background, GIB, Load, Ran, baton, fetch, temporary_folder, wait_until,
};

/// Starts the cluster in `parent/c`, by a relative path.
fn up(parent: &Path, options: &str) -> (Background, Manifest, Api) {
    let stale = Manifest::read(&parent.join("c")).ok();
    let mut up = Background::command(&format!("{BATON} up --dir c {options}"));
    let mut up = Background::spawn(up.current_dir(parent));
    let mut manifest = None;
    wait_until("cluster.json was written", || {
        assert!(up.is_running());
        manifest = Manifest::read(&parent.join("c")).ok();
        manifest.is_some() && manifest != stale
    });
    let manifest = manifest.unwrap();
    let api = Api::new(&manifest.api, &manifest.token);
    (up, manifest, api)
}

fn signal(process: &Entry, signal: Signal) {
    kill_process(Pid::from_raw(process.pid.cast_signed()).unwrap(), signal).unwrap();
}

/// A zombie exists too.
fn exists(process: &Entry) -> bool {
    Path::new(&format!("/proc/{}", process.pid)).exists()
}

#[test]
fn the_manifest_lists_every_process_ready_on_an_address_of_its_own() {
    let parent = temporary_folder();
    let (_up, manifest, api) = up(parent.path(), "--nodes 4 --hosts 3 --cores-per-node 2");
    let text = fs::read(parent.path().join("c/cluster.json")).unwrap();
    let listed: Value = serde_json::from_slice(&text).unwrap();
    let listed = listed["processes"].as_array().unwrap();
    let n4 = listed.iter().find(|it| it["name"] == "n4").unwrap();
    assert_eq!([&n4["role"], &n4["rack"]], ["node", "r1"]);
    assert_eq!(n4["data"], json!(parent.path().join("c/n4")));

    let addresses: HashSet<_> = manifest.processes.iter().map(|it| it.address).collect();
    assert_eq!((listed.len(), addresses.len()), (8, 8));
    for process in &manifest.processes {
        assert!(fetch(&process.metrics).unwrap().contains("\nbaton_"), "{}", process.name);
    }
    let first_try = api.send("POST", "volumes", r#"{"name": "disk", "size_bytes": 4096}"#);
    assert_eq!(first_try.ok::<Value>()["replicas"].as_array().unwrap().len(), 3);
}

#[test]
fn the_same_cluster_comes_back_with_its_data_attachments_and_migrations() {
    let parent = temporary_folder();
    let (mut running, first, api) = up(parent.path(), "--hosts 3");
    let attachment = api.vm("vm", "h1", &["disk"], GIB);
    let migration = api.begin("move", "vm", "h3");
    let written = Load::start(&attachment.exports["disk"]).stop();

    for signal in [Signal::TERM, Signal::KILL] {
        running.end_with(signal);
        wait_until("every process had ended", || {
            first.processes.iter().all(|process| fetch(&process.metrics).is_none())
        });
        let again;
        (running, again, _) = up(parent.path(), "");
        assert_eq!((&again.api, &again.token), (&first.api, &first.token));
        assert_eq!(api.get("attachments/vm").ok::<Attachment>().exports, attachment.exports);
        written.assert_on(&attachment.exports["disk"]);
    }
    api.step("move", "finish").ok::<Value>();
    written.assert_on(&migration.exports["disk"]);

    running.end_with(Signal::TERM);
    Ran::from(baton("up --dir c --hosts 2").current_dir(parent.path())).failed(1, "hosts = 3");
}

#[test]
fn a_signal_stops_every_process_even_a_paused_one() {
    for ending in [Signal::INT, Signal::TERM] {
        let parent = temporary_folder();
        let (up, manifest, _) = up(parent.path(), "");
        manifest.processes.iter().step_by(2).for_each(|process| signal(process, Signal::STOP));
        assert!(up.end_with(ending).success());
        assert!(!manifest.processes.iter().any(exists));
        Ran::from(baton("status --dir c").current_dir(parent.path())).failed(1, "baton up");
    }
}

#[test]
fn each_drive_of_a_node_is_a_folder_within_its_data() {
    let parent = temporary_folder();
    let (_up, manifest, api) = up(parent.path(), "--drives-per-node 3 --capacity 3G");
    api.vm("vm", "h1", &["disk"], GIB);
    for process in &manifest.processes {
        assert_eq!(process.drives.len(), if process.name.starts_with('n') { 3 } else { 0 });
        for drive in &process.drives {
            assert_eq!(drive.parent(), Some(&*process.data));
            assert!(fs::read_dir(drive).unwrap().next().is_some(), "{drive:?} is not in use");
        }
    }
}

#[test]
fn a_killed_process_stays_gone_until_its_argv_is_run() {
    let parent = temporary_folder();
    let (mut up, manifest, api) = up(parent.path(), "");
    let uri = &api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let written = Load::start(uri).stop();
    api.wait_healthy("disk");

    let mut restarted = Vec::new();
    for name in ["c1", "h1", "n1"] {
        let process = manifest.processes.iter().find(|process| process.name == name).unwrap();
        signal(process, Signal::KILL);
        wait_until("it was reaped", || !exists(process));
        assert!(up.is_running() && fetch(&process.metrics).is_none());
        if name == "n1" {
            fs::remove_dir_all(&process.data).and_then(|()| fs::create_dir(&process.data)).unwrap();
        }
        let mut argv = Background::command("");
        restarted.push(Background::spawn(argv.args(&process.argv).current_dir("/")));
        wait_until("it was ready", || {
            fetch(&process.metrics.replace("metrics", "ready")).is_some()
        });
    }
    written.assert_on(uri);
    Client::connect(uri).unwrap().write(0, &[1; 4096]).unwrap();
    api.wait_healthy("disk");
}

#[test]
fn a_shape_that_cannot_work_is_refused_before_anything_is_laid_out() {
    let parent = temporary_folder();
    for (options, complaint) in [("--nodes 0", "nodes must be"), ("--controllers 3", "etcd")] {
        let mut up = baton(&format!("up --dir c {options}"));
        Ran::from(up.current_dir(parent.path())).failed(1, complaint);
        assert!(!parent.path().join("c/layout.json").exists());
    }
}

#[test]
fn a_cluster_comes_up_again_without_the_members_that_have_been_revoked() {
    let parent = temporary_folder();
    let (first, _, api) = up(parent.path(), "--nodes 4 --hosts 3");
    let uri = &api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let written = Load::start(uri).stop();
    for (role, name) in [("host", "h2"), ("node", "n4"), ("host", "n1")] {
        api.post("revocations", json!({ "role": role, "name": name, "in_advance": true }))
            .ok::<Value>();
    }
    first.end_with(Signal::TERM);
    let (_up, _, api) = up(parent.path(), "");
    assert_eq!(api.get("hosts/h3").ok::<Value>()["up"], true);
    written.assert_on(uri);
}

#[test]
fn a_cluster_comes_up_again_without_a_controller_that_has_been_revoked() {
    let (parent, etcd) = (temporary_folder(), crate::etcd::Etcd::start());
    let options = format!("--controllers 3 --etcd {}", etcd.urls().join(","));
    let (first, manifest, _) = up(parent.path(), &options);
    let c2 = manifest.processes.iter().find(|it| it.name == "c2").unwrap();
    let c2 = Api::new(c2.api.as_ref().unwrap(), &manifest.token);
    c2.post("revocations", json!({ "role": "control", "name": "c1" })).ok::<Value>();
    first.end_with(Signal::TERM);
    let (_up, _, api) = up(parent.path(), "");
    api.vm("vm", "h1", &["disk"], GIB);
}
