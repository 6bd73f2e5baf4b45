use std::io::{Read, Write};
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixListener;
use std::{fs, thread};

use serde_json::json;
use tempfile::TempDir;

use super::*;
use crate::devices::Index;

const RUNTIME: &str = "volumes/kubernetes.io~empty-dir/libvirt-runtime";

/// Its kubelet's folder is the one that is returned.
fn start_helper(devices: bool) -> (TempDir, Helper) {
    let dir = tempfile::tempdir_in("/tmp").unwrap();
    let config = json!({
        "name": "h1", "address": "127.0.0.1", "credentials": dir.path(), "data": dir.path(),
        "metrics_port": 1, "controllers": [], "kubelet": dir.path(), "devices": devices,
    });
    let (config, helper) = (serde_json::from_value(config).unwrap(), Helper(dir.path().join("s")));
    let socket = helper.0.clone();
    thread::spawn(move || run_helper(config, || None, Some(&socket)).unwrap());
    while helper.find_pods(BTreeSet::new()).is_err() {
        thread::sleep(Duration::from_millis(1));
    }
    (dir, helper)
}

/// K995.
#[test]
fn it_passes_on_a_launchers_connection_unread_and_dials_nothing_else() {
    let (dir, helper) = start_helper(false);
    let runtime = |pod: &str| dir.path().join("pods").join(pod).join(RUNTIME);
    ["a", "b", "../c"].iter().for_each(|it| fs::create_dir_all(runtime(it)).unwrap());
    let socket = |pod| runtime(pod).join("virtqemud-sock");
    let [libvirt, _other] = ["a", "../c"].map(|it| UnixListener::bind(socket(it)).unwrap());
    symlink(socket("../c"), socket("b")).unwrap();
    let pods = Pods { kubelet: "/not-the-agents-to-choose".into(), helper: Some(helper) };

    let uids = |uids: &[&str]| uids.iter().map(|it| (*it).to_owned()).collect();
    assert_eq!(pods.find(uids(&["a", "gone"])).unwrap(), uids(&["a"]));
    let (mut stream, mut heard) = (pods.dial("a").unwrap(), String::new());
    libvirt.accept().unwrap().0.write_all(b"hello").unwrap();
    stream.read_to_string(&mut heard).unwrap();
    assert_eq!(heard, "hello");

    assert_eq!(pods.dial("gone").unwrap_err().kind(), io::ErrorKind::NotFound);
    assert!(pods.dial("b").is_err() && pods.dial("../c").is_err());
    assert!(pods.find(uids(&["../c"])).is_err());
}

#[test]
fn it_commands_only_an_agents_devices_and_only_if_its_config_has_those() {
    for (devices, refusal) in [(false, "no `devices`"), (true, "no agent's device")] {
        let (dir, helper) = start_helper(devices);
        let command = DeviceCommand::Sync(Index::default());
        let error = helper.command_device(&dir.path().join("g1.a"), command, None).unwrap_err();
        assert!(error.to_string().contains(refusal), "{error}");
    }
}

/// Its absence must not pass for that of a pod, or of a pod's libvirt.
#[test]
fn a_helper_that_is_down_is_named() {
    let dir = tempfile::tempdir().unwrap();
    let error = Helper(dir.path().join("s")).dial("a").unwrap_err();
    assert!(error.kind() == io::ErrorKind::Other && error.to_string().contains("baton-helper"));
}
