//! What a restart can prove of its disk, and what a reboot can't.

use std::path::Path;
use std::process::Command;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{fs, thread};

use baton_api::{Doubts, Status};
use baton_local::{Program, Shape, Signal};
use baton_nbd_client::Client;
use baton_proto::limits::REPORT_INTERVAL;
use serde_json::json;

use crate::control_edges::nodes_of;
use crate::failure_domains::delay_disk;
use crate::harness::{BATON, GIB, MIB, PATIENCE, Ran, TestCluster, noise, post};
use crate::harness::{temporary_folder, wait_until};

/// P4's bound.
pub const IN_TIME: Duration = Duration::from_secs(10);

pub fn attach(cluster: &TestCluster) -> String {
    let uri = cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    write(&uri, 1);
    cluster.api.wait_healthy("disk");
    uri
}

pub fn write(uri: &str, byte: u8) {
    Client::connect(uri).unwrap().write(0, &[byte; 4096]).unwrap();
}

/// The answer is the first byte.
pub fn begin_read(uri: &str) -> Receiver<Option<u8>> {
    let ((answer, answered), uri) = (mpsc::channel(), uri.to_owned());
    thread::spawn(move || {
        answer.send(Client::connect(&uri).unwrap().read(0, 4096).ok().map(|it| it[0]))
    });
    answered
}

pub fn kill(cluster: &TestCluster, names: &[&str]) {
    names.iter().for_each(|name| cluster.process(name).kill().unwrap());
}

fn wait_until_status_says_why(cluster: &TestCluster) {
    wait_until("the status says why the volume waits", || {
        let problems = cluster.api.get("status").ok::<Status>().problems;
        problems.iter().any(|it| {
            it.message.contains("n1 rebooted")
                && it.message.ends_with(": disk")
                && it.advice.contains("baton node trust-disks")
        }) && problems.iter().all(|it| !it.advice.contains("baton volume salvage"))
    });
}

#[test]
fn a_restart_beside_a_dead_node_needs_no_controller() {
    let cluster = TestCluster::start();
    let uri = attach(&cluster);
    kill(&cluster, &["n3", "c1", "n1"]);
    cluster.process("n1").start().unwrap();
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(1)));
}

/// The node's last reboot is long past, and the controller has not seen it run.
#[test]
fn a_restarted_node_that_missed_a_creation_makes_a_majority() {
    let cluster = TestCluster::start();
    cluster.api.vm("first", "h1", &["first"], GIB);
    kill(&cluster, &["n3"]);
    cluster.forget_boot("n3");
    cluster.revive("n3");
    cluster.api.wait_healthy("first");
    // Its run reaches the catalog with its next reports.
    thread::sleep(4 * REPORT_INTERVAL);
    kill(&cluster, &["n3", "c1"]);
    cluster.revive("c1");
    let uri = cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    write(&uri, 1);
    kill(&cluster, &["n1"]);
    cluster.process("n3").start().unwrap();
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(1)));
}

#[test]
fn a_reboot_beside_a_dead_node_waits_for_an_operator_who_is_told_the_risk() {
    let cluster = TestCluster::start();
    let uri = attach(&cluster);
    kill(&cluster, &["n3", "n1"]);
    cluster.forget_boot("n1");
    cluster.revive("n1");
    let read = begin_read(&uri);
    wait_until_status_says_why(&cluster);

    let refusal = cluster.baton("node trust-disks");
    assert!(
        refusal.code != Some(0) && refusal.stderr.contains("loses acknowledged writes"),
        "{refusal:?}"
    );
    cluster.api.post("doubts/trust-disks", json!({})).refused(400, "accept_data_loss");
    // A word that was meant for an earlier run is of no effect.
    let boots = cluster.api.get("doubts").ok::<Doubts>().boots;
    kill(&cluster, &["n1"]);
    cluster.revive("n1");
    wait_until("the doubt has outlasted a restart", || {
        let now = cluster.api.get("doubts").ok::<Doubts>().boots;
        !now.is_empty() && now != boots
    });
    let late = json!({ "accept_data_loss": true, "boots": boots });
    cluster.api.post("doubts/trust-disks", late).ok::<Doubts>();
    assert!(read.recv_timeout(Duration::from_secs(2)).is_err());

    cluster.baton("node trust-disks --accept-data-loss").ok();
    assert_eq!(read.recv_timeout(IN_TIME), Ok(Some(1)));
    write(&uri, 2);
}

#[test]
fn a_controller_that_has_lost_its_catalog_does_not_say_that_nothing_waits() {
    let cluster = TestCluster::start();
    let uri = attach(&cluster);
    kill(&cluster, &["n3", "n1", "c1"]);
    cluster.forget_boot("n1");
    cluster.process("c1").empty_data().unwrap();
    ["c1", "n1"].into_iter().for_each(|name| cluster.revive(name));
    let read = begin_read(&uri);
    wait_until("the catalog was found out", || {
        cluster.api.get("status").ok::<Status>().catalog == baton_api::CatalogState::Old
    });
    let ran = cluster.baton("node trust-disks --accept-data-loss");
    assert!(ran.code != Some(0) && ran.stderr.contains("rebuild"), "{ran:?}");

    cluster.baton("catalog rebuild --expel n3 --accept-data-loss").ok();
    wait_until("the doubt was seen", || !cluster.api.get("doubts").ok::<Doubts>().boots.is_empty());
    cluster.baton("node trust-disks --accept-data-loss").ok();
    assert_eq!(read.recv_timeout(IN_TIME), Ok(Some(1)));
}

#[test]
fn the_status_names_the_clones_that_wait_with_their_source() {
    let cluster = TestCluster::with(Shape { nodes: 6, racks: 3, ..Shape::default() });
    let mut disk = Client::connect(&attach(&cluster)).unwrap();
    (0..64).for_each(|at| disk.write(at * MIB, &noise(at, MIB as usize)).unwrap());
    cluster.api.snapshot("base", &["disk"]);
    let mut nodes = nodes_of(&cluster.api, "disk");
    // This keeps the clone filling, as a large one would be.
    for node in &nodes {
        post(&cluster.process(node).url("/faults/disk-delay?read_ms=2000"));
    }
    cluster.api.clone_of("base", "disk", "clone");
    // One that shares those nodes would be in doubt itself.
    let shared = nodes_of(&cluster.api, "clone");
    nodes.sort_by_key(|node| shared.contains(node));
    assert!(!shared.contains(&nodes[0]), "the clone is placed with its source");
    kill(&cluster, &[&nodes[0], &nodes[1]]);
    cluster.forget_boot(&nodes[0]);
    cluster.revive(&nodes[0]);
    wait_until("the status names the clone", || {
        let problems = cluster.api.get("status").ok::<Status>().problems;
        problems.iter().any(|it| it.message.ends_with("may wait too: clone"))
    });
}

/// n1 forgets a write that n3 never had. No witness that could tell is left, and nor is the agent.
fn go_back_beside_a_laggard(reboots: bool) {
    let cluster = TestCluster::start();
    let (uri, data) = (attach(&cluster), cluster.process("n1").entry().data);
    let copy = data.with_extension("old");
    kill(&cluster, &["c1", "n3", "n1"]);
    let copied = Command::new("cp").args(["-a", "--sparse=always"]).args([&data, &copy]).status();
    assert!(copied.unwrap().success());
    cluster.process("n1").start().unwrap();
    write(&uri, 2);
    kill(&cluster, &["n2", "n1", "h1"]);
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&copy, &data)).unwrap();
    if reboots {
        cluster.forget_boot("n1");
    }
    ["c1", "n1", "n3", "h1"].into_iter().for_each(|name| cluster.process(name).start().unwrap());
    for name in ["c1", "n1", "n3", "h1"] {
        cluster.process(name).wait_ready(PATIENCE).unwrap();
    }

    let read = begin_read(&uri);
    if reboots {
        wait_until_status_says_why(&cluster);
    }
    assert_eq!(read.recv_timeout(Duration::from_secs(4)).ok(), None, "it was answered too soon");
    cluster.revive("n2");
    assert_eq!(read.recv_timeout(IN_TIME), Ok(Some(2)));
    cluster.api.wait_healthy("disk");
}

#[test]
fn a_disk_that_goes_back_in_a_restart_loses_nothing() {
    go_back_beside_a_laggard(false);
}

#[test]
fn a_disk_that_goes_back_in_a_reboot_loses_nothing() {
    go_back_beside_a_laggard(true);
}

/// L401. As above, but `runtime` goes back too, and both folders are written over in place.
#[test]
fn a_node_whose_files_are_all_restored_in_place_loses_nothing() {
    let cluster = TestCluster::start();
    let (uri, n1) = (attach(&cluster), cluster.process("n1"));
    let folders = [n1.entry().data, n1.entry().runtime.unwrap()].map(|it| (it, temporary_folder()));
    let copy = |from: &Path, to: &Path| {
        let mut cp = Command::new("cp");
        Ran::from(cp.args(["-a", "--sparse=always"]).arg(from.join(".")).arg(to)).ok();
    };
    kill(&cluster, &["c1", "n3"]);
    write(&uri, 1);
    n1.signal(Signal::STOP).unwrap();
    folders.iter().for_each(|(folder, backup)| copy(folder, backup.path()));
    n1.signal(Signal::CONT).unwrap();
    write(&uri, 2);
    kill(&cluster, &["n2", "n1", "h1"]);
    folders.iter().for_each(|(folder, backup)| copy(backup.path(), folder));
    ["c1", "n1", "n3", "h1"].into_iter().for_each(|name| cluster.process(name).start().unwrap());
    cluster.process("h1").wait_ready(PATIENCE).unwrap();

    let read = begin_read(&uri);
    assert_eq!(read.recv_timeout(Duration::from_secs(4)).ok(), None, "it was answered too soon");
    cluster.revive("n2");
    assert_eq!(read.recv_timeout(IN_TIME), Ok(Some(2)));
}

/// Every node reboots, and n3 comes back without one of its drives.
fn lose_a_drive_in_a_power_cut(lose: fn(&Path)) -> (TestCluster, Receiver<Option<u8>>) {
    let cluster = TestCluster::with(Shape { drives_per_node: 3, ..Shape::default() });
    let (uri, nodes) = (attach(&cluster), ["n1", "n2", "n3"]);
    kill(&cluster, &nodes);
    lose(&cluster.process("n3").entry().drives[0]);
    for node in nodes {
        cluster.forget_boot(node);
        cluster.process(node).start().unwrap();
    }
    (cluster, begin_read(&uri))
}

#[test]
fn a_power_cut_that_kills_a_drive_needs_no_operator() {
    let (_cluster, read) = lose_a_drive_in_a_power_cut(|drive| fs::remove_dir_all(drive).unwrap());
    assert_eq!(read.recv_timeout(IN_TIME).expect("the read waits"), Some(1));
}

/// The drive can't be opened, and may be intact.
#[test]
fn one_word_ends_the_wait_after_a_power_cut_that_has_killed_a_drive() {
    let (cluster, read) =
        lose_a_drive_in_a_power_cut(|drive| fs::remove_file(drive.join("logs-3")).unwrap());
    wait_until("both say that they wait", || {
        cluster.api.get("doubts").ok::<Doubts>().nodes == ["n1", "n2"]
    });
    assert!(read.recv_timeout(Duration::from_secs(2)).is_err(), "it has not waited");
    cluster.baton("node trust-disks --accept-data-loss").ok();
    assert_eq!(read.recv_timeout(IN_TIME), Ok(Some(1)));
    cluster.api.wait_healthy("disk");
}

/// The drive's folder was on another file system, and what is at its path now is empty.
#[test]
fn a_drive_that_is_not_mounted_after_a_power_cut_does_not_pass_for_destroyed() {
    let (cluster, read) = lose_a_drive_in_a_power_cut(|drive| {
        fs::remove_dir_all(drive).unwrap();
        let mounts = drive.ancestors().map(|it| it.join("mounts")).find(|it| it.exists()).unwrap();
        let (saved, own) = (fs::read_to_string(&mounts).unwrap(), format!("{drive:?} "));
        let others = saved.lines().filter(|line| !line.starts_with(&own));
        let others: String = others.map(|line| format!("{line}\n")).collect();
        fs::write(mounts, format!("{others}{own}Some({drive:?})\n")).unwrap();
    });
    wait_until("both say that they wait", || {
        cluster.api.get("doubts").ok::<Doubts>().nodes == ["n1", "n2"]
    });
    assert!(read.recv_timeout(Duration::from_secs(2)).is_err(), "it has not waited");
}

/// The catalog no longer places the volume on that node, whose replica still votes.
#[test]
fn reboots_beside_a_lost_drive_need_no_operator_while_its_replica_is_being_moved() {
    let shape = Shape { nodes: 4, drives_per_node: 3, ..Shape::default() };
    let cluster = TestCluster::on_volatile_disks(&shape, &Program::at(BATON));
    let uri = attach(&cluster);
    let is_on_n1 = nodes_of(&cluster.api, "disk").contains(&"n1".into());
    let [lost, spare] = if is_on_n1 { ["n1", "n4"] } else { ["n4", "n1"] };
    kill(&cluster, &[lost]);
    let drive = &cluster.process(lost).entry().drives[0];
    fs::rename(drive, drive.with_extension("gone")).unwrap();
    write(&uri, 2);

    // This keeps the move from ending.
    [spare, "n2", "n3"].into_iter().for_each(|node| delay_disk(&cluster, node, 3000));
    cluster.api.post(&format!("nodes/{lost}/remove"), json!({})).ok::<serde_json::Value>();
    wait_until("the move began", || cluster.api.get("status").ok::<Status>().rebuilding.count == 1);
    kill(&cluster, &["n2", "n3"]);
    delay_disk(&cluster, spare, 0);
    for node in [lost, "n2", "n3"] {
        cluster.forget_boot(node);
        cluster.process(node).start().unwrap();
    }
    assert_eq!(begin_read(&uri).recv_timeout(PATIENCE).expect("the read waits"), Some(2));
    cluster.api.wait_healthy("disk");
}
