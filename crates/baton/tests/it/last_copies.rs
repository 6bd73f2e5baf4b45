//! Whatever gives up a node says first if a last copy may go with it, and needs `accept_data_loss`.

use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;
use std::{fs, thread};

use baton_api::{DriveState, Node, NodeMode};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::control_edges::{first_byte, kill, status, write};
use crate::half_done::{lose_catalog, rebuild_with};
use crate::harness::{GIB, Ran, TestCluster, baton, fetch, noise, post, wait_until};
use crate::replaced_machines::Successor;
use crate::salvage::name_once_replaced;

const FLAG: &str = "--accept-data-loss";

/// A volume on six nodes, whose third node is down and lacks a write of 7s. Also its export and its nodes.
fn written_beside_an_absent_node() -> (TestCluster, String, [String; 3]) {
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let uri = cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"].clone();
    cluster.api.wait_healthy("db");
    let replicas = cluster.api.volume("db").replicas;
    let nodes = [0, 1, 2].map(|at| replicas[at].node.clone());
    kill(&cluster, &[&nodes[2]]);
    write(&uri, 7);
    (cluster, uri, nodes)
}

/// L82.
#[test]
fn the_second_of_a_writes_two_copies_is_not_revoked_unasked() {
    let (cluster, uri, [first, second, third]) = written_beside_an_absent_node();
    // Or the first one's replica may be rebuilt in time, and the second could rightly go.
    for spare in
        (1..=6).map(|it| format!("n{it}")).filter(|it| ![&first, &second, &third].contains(&it))
    {
        cluster.baton(&format!("node drain {spare}")).ok();
    }
    // The volume would then need the vote of the third, which is down.
    cluster.baton(&format!("cert revoke node {first}")).failed(4, FLAG);
    cluster.baton(&format!("cert revoke node {first} {FLAG}")).ok();
    let revoke = |flag| cluster.baton(&format!("cert revoke node {second} {flag}"));
    revoke("").failed(4, FLAG);
    cluster.revive(&third);
    assert_eq!(first_byte(&uri), 7);
    // The third has the write now, but could not go on alone.
    revoke("").failed(4, "data in db");
    revoke(FLAG).ok();
    revoke("").ok();
}

#[test]
fn of_two_revocations_at_once_only_one_is_carried_out_if_a_volume_needs_either() {
    // No node is spare, so no rebuild lets the second go too.
    let cluster = TestCluster::start();
    write(&cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"], 7);
    cluster.api.wait_healthy("db");
    let mut answers = thread::scope(|scope| {
        let calls = ["n1", "n2"].map(|name| {
            let (api, body) = (&cluster.api, json!({ "role": "node", "name": name }));
            scope.spawn(move || api.post("revocations", body).status)
        });
        calls.map(|call| call.join().unwrap())
    });
    answers.sort_unstable();
    assert_eq!(answers, [200, 409]);
}

#[test]
fn a_rebuild_expels_no_two_nodes_unasked() {
    let (cluster, _, [first, second, third]) = written_beside_an_absent_node();
    kill(&cluster, &[&first, &second]);
    cluster.revive(&third);
    lose_catalog(&cluster);
    let expel = |flag| rebuild_with(&cluster, &format!("--expel {first},{second} {flag}"));
    assert!(expel("--dry-run").ok().contains(FLAG));
    expel("").failed(4, FLAG);
    expel(FLAG).ok();
}

/// L110. No report tells of a volume of which no replica runs.
#[test]
fn an_expulsion_names_a_volume_whose_nodes_are_all_down() {
    let (cluster, _, [first, second, _]) = written_beside_an_absent_node();
    kill(&cluster, &[&first, &second, "c1"]);
    cluster.revive("c1");
    cluster.baton(&format!("node expel {first} --revoke")).failed(4, "1 volumes: db");
}

/// L83, L145.
#[test]
fn a_node_that_is_down_is_not_removed_expelled_or_revoked_with_what_a_salvage_lacks() {
    let (cluster, _, [first, second, third]) = written_beside_an_absent_node();
    let (api, old) = (&cluster.api, name_once_replaced(&cluster, "db"));
    kill(&cluster, &[&first, &second]);
    cluster.process(&second).empty_data().unwrap();
    cluster.revive(&third);
    cluster.baton("volume salvage db --accept-data-loss").ok();
    [&first, &second].iter().for_each(|node| cluster.revive(node));
    api.wait_healthy("db");
    wait_until("the only copy of the write was back", || {
        let copies = api.get(&format!("volumes/{old}/copies")).ok::<baton_api::Copies>().copies;
        copies.iter().any(|it| it.node == first)
    });
    kill(&cluster, &[&first, "c1"]);
    cluster.revive("c1");

    let node = || api.get(&format!("nodes/{first}")).ok::<Node>();
    api.post(&format!("nodes/{first}/remove"), Value::Null).ok::<Node>();
    wait_until("the removal had got as far as it could", || {
        let Node { mode, problems, .. } = node();
        mode == NodeMode::Removed || problems.iter().any(|it| it.message.contains("the last copy"))
    });
    assert_eq!(node().mode, NodeMode::Removing);
    cluster.baton(&format!("node expel {first} --revoke")).failed(4, FLAG);
    cluster.baton(&format!("cert revoke node {first}")).failed(4, FLAG);
    let rebuilt = cluster.baton(&format!("catalog rebuild --force --expel {first}"));
    assert!(rebuilt.code != Some(0) && rebuilt.stderr.contains(FLAG), "{rebuilt:?}");
    cluster.baton(&format!("cert revoke node {first} {FLAG}")).ok();
    cluster.baton(&format!("node remove {first} --timeout 60")).ok();
}

/// L193.
#[test]
fn the_name_of_a_node_with_a_last_copy_goes_unasked_only_to_the_machine_that_has_its_data() {
    let (cluster, uri, [first, second, third]) = written_beside_an_absent_node();
    let (node, root) = (cluster.process(&first).entry(), cluster.dir().join("root"));
    let join = |flag: &str| {
        let invited = cluster.baton(&format!("invite {first} --as node --again"));
        let words =
            format!("{} --address {} {flag}", &invited.stdout["baton ".len()..], node.address);
        (Ran::from(baton(&words).arg("--root").arg(&root)), invited.stderr)
    };
    // While it runs, the volume's majority needs it.
    join("").0.failed(4, FLAG);
    kill(&cluster, &[&first, &second]);
    cluster.process(&second).empty_data().unwrap();
    cluster.revive(&second);
    let (refused, warning) = join("");
    refused.failed(4, "last copy of data in db");
    assert!(warning.contains(": db"), "{warning}");
    join(FLAG).0.ok();

    // The node's own machine has only lost its credentials.
    let credentials = cluster.dir().join("credentials").join(&first);
    [&root, &credentials].iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    for folder in [&root.join("etc/baton"), &root.join("var/lib/baton/credentials"), &credentials] {
        fs::create_dir_all(folder).unwrap();
    }
    symlink(credentials, root.join("var/lib/baton/credentials/node")).unwrap();
    fs::copy(node.argv.last().unwrap(), root.join("etc/baton/node.toml")).unwrap();
    join("").0.ok();
    [&first, &third].iter().for_each(|node| cluster.revive(node));
    assert_eq!(first_byte(&uri), 7);
}

/// H246.
#[test]
fn a_machine_takes_its_name_back_unasked_from_one_that_never_had_a_copy() {
    let cluster = TestCluster::start();
    // The old machine is refused only once this one has connected.
    let new = Successor::join(&cluster, "n1");
    let uri = &cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"];
    cluster.api.wait_healthy("db");
    kill(&cluster, &["n3"]);
    write(uri, 7);
    let address = || cluster.api.get("nodes/n1").ok::<Node>().address;
    let old = address();
    kill(&cluster, &["n1"]);
    let running = new.start();
    wait_until("the empty machine had the name", || address() != old);

    join_as_the_old_machine(&cluster).ok();
    drop(running);
    cluster.revive("n1");
    assert_eq!(first_byte(uri), 7);
}

#[test]
fn a_machine_does_not_take_its_name_back_unasked_from_one_that_has_a_last_copy() {
    let cluster = TestCluster::start();
    let new = Successor::join(&cluster, "n1");
    let address = || cluster.api.get("nodes/n1").ok::<Node>().address;
    let old = address();
    kill(&cluster, &["n1"]);
    let running = new.start();
    wait_until("the empty machine had the name", || address() != old);
    let uri = &cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"];
    cluster.api.wait_healthy("db");
    kill(&cluster, &["n3"]);
    write(uri, 7);
    drop(running);
    join_as_the_old_machine(&cluster).failed(4, "last copy of data in db");
}

#[test]
fn a_machine_that_starts_long_after_its_join_shuts_out_no_last_copy() {
    baton_known_bug::known_bug!("H303" fails with "the empty machine has the name");
    let cluster = TestCluster::start();
    let new = Successor::join(&cluster, "n1");
    let uri = &cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"];
    cluster.api.wait_healthy("db");
    kill(&cluster, &["n3"]);
    write(uri, 7);
    let address = || cluster.api.get("nodes/n1").ok::<Node>().address;
    let old = address();
    kill(&cluster, &["n1"]);
    let _running = new.start();
    wait_until("it was let in, or turned away", || {
        address() != old || cluster.baton("status").stdout.contains("join under another name")
    });
    assert_eq!(address(), old, "the empty machine has the name");
}

fn join_as_the_old_machine(cluster: &TestCluster) -> Ran {
    let (node, root) = (cluster.process("n1").entry(), cluster.dir().join("root"));
    for folder in ["etc/baton", "var/lib/baton/credentials"] {
        fs::create_dir_all(root.join(folder)).unwrap();
    }
    let credentials = cluster.dir().join("credentials/n1");
    symlink(credentials, root.join("var/lib/baton/credentials/node")).unwrap();
    fs::copy(node.argv.last().unwrap(), root.join("etc/baton/node.toml")).unwrap();
    let invited = cluster.baton("invite n1 --as node --again").ok();
    let words = format!("{} --address {}", &invited["baton ".len()..], node.address);
    Ran::from(baton(&words).arg("--root").arg(&root))
}

/// W246.
#[test]
fn a_rebuild_that_expels_one_of_two_voters_is_sure_of_what_the_other_has() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"];
    cluster.api.wait_healthy("db");
    kill(&cluster, &["n3"]);
    wait_until("n3 had lost its vote", || {
        let metrics = ["n1", "n2"].map(|it| fetch(&cluster.process(it).url("/metrics")));
        let mut lines = metrics.iter().flatten().flat_map(|it| it.lines());
        lines.any(|it| it.contains("demotions") && it.ends_with(" 1"))
    });
    write(uri, 7);
    kill(&cluster, &["n2"]);
    cluster.revive("n3");
    lose_catalog(&cluster);
    let said = rebuild_with(&cluster, "--expel n2").ok();
    assert!(!said.contains("salvage"), "{said}");
    assert_eq!(first_byte(uri), 7);
}

/// W400.
#[test]
fn a_rebuild_beside_a_running_node_with_a_dead_drive_gives_up_and_names_the_drive() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"];
    cluster.api.wait_healthy("db");
    post(&cluster.process("n3").url("/fault/drive?index=0"));
    write(uri, 7);
    lose_catalog(&cluster);
    rebuild_with(&cluster, "--retry-for 8").failed(7, "a drive has failed");
    kill(&cluster, &["n3"]);
    rebuild_with(&cluster, "--expel n3").ok();
    assert_eq!(first_byte(uri), 7);
}

/// Only n1 has a good copy of a block, and nobody knows. Also returns the volume's export, and that block.
fn rotten_but_on_n1() -> (TestCluster, String, Vec<u8>) {
    let cluster = crate::drives::cluster_with(2, 1);
    // That much is spread over both drives.
    let (uri, block) = rotten_volume(&cluster, 8, ["n2", "n3"]);
    (cluster, uri, block)
}

/// Makes `db`, with so many MiB of one block, which then rots on these nodes. Returns its export, and that block.
pub fn rotten_volume(cluster: &TestCluster, mib: usize, nodes: [&str; 2]) -> (String, Vec<u8>) {
    let block = noise(1 << 32, 4096);
    let uri = cluster.api.vm("rotten", "h1", &["db"], GIB).exports["db"].clone();
    // The writes are too large to stay in memory.
    let mut disk = Client::connect(&uri).unwrap();
    (0..mib as u64).for_each(|at| disk.write(at << 20, &block.repeat(256)).unwrap());
    cluster.api.wait_healthy("db");
    for node in nodes {
        wait_until("it had every block", || places_of(cluster, node, &block).len() >= mib * 256);
        for (path, at) in places_of(cluster, node, &block) {
            fs::File::options()
                .write(true)
                .open(path)
                .unwrap()
                .write_all_at(&[!block[0]], at)
                .unwrap();
        }
    }
    (uri, block)
}

pub fn places_of(cluster: &TestCluster, node: &str, block: &[u8]) -> Vec<(PathBuf, u64)> {
    let mut found = Vec::new();
    let folders = ["d0", "d1", "d2"].map(|it| cluster.process(node).entry().data.join(it));
    for path in folders.iter().flat_map(|it| it.read_dir()).flatten().map(|it| it.unwrap().path()) {
        let bytes = fs::read(&path).unwrap();
        let copies = bytes.chunks(4096).zip(0..).filter(|it| it.0 == block);
        found.extend(copies.map(|(_, at)| (path.clone(), 4096 * at)));
    }
    found
}

fn assert_whole(uri: &str, block: &[u8]) {
    let found = Client::connect(uri).unwrap().read(0, 8 << 20);
    assert!(found.expect("the last good copy has gone") == block.repeat(8 * 256));
}

/// L436.
#[test]
fn a_node_is_not_revoked_with_the_last_copy_of_blocks_that_have_rotted_unnoticed() {
    let (cluster, uri, block) = rotten_but_on_n1();
    kill(&cluster, &["n1"]);
    let revoke = || cluster.api.post("revocations", json!({ "role": "node", "name": "n1" }));
    revoke().refused(409, "last copy of data in db");
    cluster.revive("n1");
    wait_until("the others were mended from it", || revoke().status == 200);
    kill(&cluster, &["n1"]);
    assert_whole(&uri, &block);
}

/// L436.
#[test]
fn a_failing_drive_is_not_written_off_with_the_last_copy_of_blocks_that_have_rotted_unnoticed() {
    let (cluster, uri, block) = rotten_but_on_n1();
    crate::drives::fail_first_drive(&cluster, "n1");
    let mut scratch = Client::connect(&uri).unwrap();
    wait_until("the write-off was held up", || {
        scratch.write(16 << 20, &noise(2, 1 << 20)).unwrap();
        let node = cluster.api.get("nodes/n1").ok::<Node>();
        assert!(node.drives.iter().all(|it| it.state != DriveState::Failed), "it was written off");
        status(&cluster.api)
            .problems
            .iter()
            .any(|it| it.message.contains("last copy of blocks of db"))
    });
    // That ends the fault.
    kill(&cluster, &["n1"]);
    cluster.revive("n1");
    assert_whole(&uri, &block);
}

/// L460.
#[test]
fn a_node_that_cannot_start_gives_up_no_last_copy_of_blocks_that_have_rotted_unnoticed() {
    let (cluster, uri, block) = rotten_but_on_n1();
    kill(&cluster, &["n1"]);
    let drives = ["d0", "d1"].map(|it| cluster.process("n1").entry().data.join(it));
    for drive in &drives {
        fs::rename(drive, drive.with_extension("away")).unwrap();
        fs::create_dir(drive).unwrap();
    }
    let node = || cluster.api.get("nodes/n1").ok::<Node>();
    wait_until("n1 was down", || !node().up);
    cluster.process("n1").start().unwrap();
    wait_until("the write-off was approved, or held up", || {
        node().up || cluster.baton("status").stdout.contains("last copy of blocks of db")
    });
    if !node().up {
        kill(&cluster, &["n1"]);
        for drive in &drives {
            fs::remove_dir_all(drive).unwrap();
            fs::rename(drive.with_extension("away"), drive).unwrap();
        }
        cluster.revive("n1");
    }
    assert_whole(&uri, &block);
}

/// L460.
#[test]
fn a_rebuild_expels_no_node_with_the_last_copy_of_blocks_that_have_rotted_unnoticed() {
    let (cluster, uri, block) = rotten_but_on_n1();
    kill(&cluster, &["n1"]);
    lose_catalog(&cluster);
    rebuild_with(&cluster, "--expel n1 --retry-for 60").failed(4, "last copies of some writes");
    cluster.revive("n1");
    rebuild_with(&cluster, "--retry-for 60").ok();
    assert_whole(&uri, &block);
}
