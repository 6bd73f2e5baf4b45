//! An agent's folders are read-only, emptied, in the way or hidden.

use std::fs;
use std::path::Path;
use std::process::Command;

use baton_nbd_client::Client;

use crate::harness::{BATON, Background, GIB, Ran, TestCluster, wait_until};

fn wait_until_served(uri: &str) {
    wait_until("the export was back", || Client::connect(uri).is_ok());
    let mut disk = Client::connect(uri).unwrap();
    let write = std::thread::spawn(move || disk.write(0, &[1; 4096]));
    wait_until("it answered", || write.is_finished());
    write.join().unwrap().unwrap();
}

fn move_sockets(cluster: &TestCluster, folder: &str) {
    let (path, sockets) = (cluster.dir().join("config/h1.toml"), cluster.dir().join(folder));
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config.insert("sockets".into(), sockets.to_str().unwrap().into());
    fs::write(path, config.to_string()).unwrap();
}

/// Kills h1's agent, and returns what starts it again under mounts of its own.
fn agent_under(cluster: &TestCluster, mounts: &str) -> Command {
    cluster.process("h1").kill().unwrap();
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &format!("{mounts} \"$@\""), "sh"]);
    command.args(cluster.process("h1").entry().argv);
    command
}

/// H230.
#[test]
fn an_agent_restarts_from_a_read_only_folder() {
    let cluster = TestCluster::start();
    cluster.process("h1").kill().unwrap();
    move_sockets(&cluster, "run");
    cluster.revive("h1");
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let data = cluster.process("h1").entry().data;
    let mounts = format!("mount --bind -o ro {0} {0} && exec", data.display());
    let _agent = Background::spawn(&mut agent_under(&cluster, &mounts));
    wait_until_served(uri);
}

/// H231.
#[test]
fn a_running_agent_whose_folder_is_emptied_saves_old_and_new_exports_again() {
    for attaches_anew in [true, false] {
        let cluster = TestCluster::start();
        let mut exports = cluster.api.vm("old", "h1", &["old"], GIB).exports;
        let data = cluster.process("h1").entry().data;
        fs::rename(&data, cluster.dir().join("removed")).unwrap();
        fs::create_dir_all(&data).unwrap();
        if attaches_anew {
            exports.extend(cluster.api.vm("new", "h1", &["new"], GIB).exports);
        } else {
            let has = |name| fs::metadata(data.join(name)).is_ok_and(|it| it.len() > 0);
            wait_until("it had saved", || {
                has("directory") && (has("exports.0") || has("exports.1"))
            });
        }
        ["c1", "h1"].into_iter().for_each(|name| cluster.process(name).kill().unwrap());
        cluster.process("h1").start().unwrap();
        exports.values().for_each(|uri| wait_until_served(uri));
    }
}

/// H232.
#[test]
fn a_socket_that_cannot_be_made_at_first_is_made_later_and_stops_no_other_export() {
    for has_lost_exports in [true, false] {
        let cluster = TestCluster::start();
        let [blocked, other] =
            ["a", "b"].map(|it| cluster.api.vm(it, "h1", &[it], GIB).exports[it].clone());
        let (agent, socket) = (cluster.process("h1"), baton_api::socket_of(&blocked).unwrap());
        agent.kill().unwrap();
        for slot in ["exports.0", "exports.1"].into_iter().filter(|_| has_lost_exports) {
            fs::remove_file(agent.entry().data.join(slot)).unwrap();
        }
        fs::remove_file(socket).and_then(|()| fs::create_dir(socket)).unwrap();
        agent.start().unwrap();
        wait_until("it had failed", || {
            fs::read_to_string(agent.log()).unwrap().contains("can't listen")
        });
        wait_until_served(&other);
        fs::remove_dir(socket).unwrap();
        wait_until_served(&blocked);
    }
}

/// H235. The mount is the one that systemd makes for `PrivateTmp`.
#[test]
fn an_agent_refuses_a_folder_that_needs_a_link_in_a_private_tmp() {
    let cluster = TestCluster::start();
    move_sockets(&cluster, &"long".repeat(20));
    let tmp = tempfile::tempdir().unwrap();
    let private = format!("{}/systemd-private-0-baton-host.service-0/tmp", tmp.path().display());
    let mut mounts = format!("mkdir -p {private}");
    // H510. The cluster's own folder may be in /tmp, and so may the program's.
    for folder in [cluster.dir(), fs::canonicalize(BATON).unwrap().parent().unwrap()] {
        if let Ok(it) = folder.strip_prefix("/tmp").map(Path::display) {
            mounts += &format!(" && mount --mkdir --bind '/tmp/{it}' '{private}/{it}'");
        }
    }
    mounts += &format!(" && mount --rbind {private} /tmp && exec timeout 30");
    Ran::from(&mut agent_under(&cluster, &mounts)).failed(1, "PrivateTmp");
}
