//! What a host agent owes its NBD clients, whatever they and the rest of the cluster do.

mod crashes;
mod crowds;
mod folders;
mod handovers;

use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;
use std::{fs, thread};

use baton_api::{Attachment, Exports, Migration};
use baton_local::{Role, Shape};
use baton_nbd_client::Client;
use baton_nbd_client::wire::{Command, Request};

use crate::harness::{GIB, MIB, TestCluster, fetch, noise, wait_until};

fn gauge(cluster: &TestCluster, name: &str) -> u64 {
    let metrics = fetch(&cluster.process("h1").url("/metrics")).unwrap();
    let value = metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    value.trim().parse().unwrap()
}

#[test]
fn a_restarted_agent_serves_the_same_exports_with_no_controller() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    Client::connect(uri).unwrap().write(0, &noise(1, 4096)).unwrap();

    cluster.process("c1").kill().unwrap();
    cluster.process("h1").kill().unwrap();
    cluster.process("h1").start().unwrap();
    wait_until("the export was back", || Client::connect(uri).is_ok());

    let mut client = Client::connect(uri).unwrap();
    client.write(4096, &noise(2, 512)).unwrap();
    assert_eq!(client.read(0, 4608).unwrap(), [noise(1, 4096), noise(2, 512)].concat());
}

/// W87.
#[test]
fn writes_before_an_orderly_disconnect_land_and_never_on_top_of_later_ones() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let [mut staying, mut leaving] = [(); 2].map(|()| Client::connect(uri).unwrap());
    // More than one read of the socket takes.
    let mut expected = noise(1, 24 * 4096);
    cluster.process("h1").pause().unwrap();
    for (block, data) in expected.chunks(4096).enumerate() {
        leaving.send_write(block as u64 * 4096, data).unwrap();
    }
    leaving.send_disconnect().unwrap();
    drop(leaving);
    expected[23 * 4096..].fill(2);
    staying.send_write(23 * 4096, &[2; 4096]).unwrap();
    cluster.process("h1").resume().unwrap();

    staying.receive().unwrap().1.unwrap();
    assert!(staying.read(0, 24 * 4096).unwrap() == expected);
}

/// L60.
#[test]
fn a_held_write_ends_with_its_client() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let mut source = Client::connect(uri).unwrap();
    cluster.baton("migration begin move --attachment vm --to h2 --hold-writes").ok();
    source.write(0, &[1; 4096]).unwrap();
    let uri = &cluster.api.get("migrations/move").ok::<Migration>().exports["disk"];
    let [killed, mut left, mut leaving, unnoticed, mut living] = [0, 1, 2, 3, 4].map(|block| {
        let mut client = Client::connect(uri).unwrap();
        client.send_write(block * 4096, &[2; 4096]).unwrap();
        client
    });
    left.send_disconnect().unwrap();
    drop((killed, left));
    leaving.send_disconnect().unwrap();
    assert!(leaving.receive().unwrap().1.is_err());

    // The agent learns of this hang-up and of the switch together.
    cluster.process("h2").pause().unwrap();
    drop(unnoticed);
    source.write(0, &[3; 4 * 4096]).unwrap();
    cluster.api.step("move", "switch").ok::<Migration>();
    cluster.process("h2").resume().unwrap();
    living.receive().unwrap().1.unwrap();
    assert!(living.read(0, 5 * 4096).unwrap() == [&[3; 4 * 4096][..], &[2; 4096]].concat());
}

/// W99, L230. The limit keeps the writes in the agent until well after the call has come.
#[test]
fn a_detach_lets_the_writes_before_an_orderly_disconnect_finish_but_does_not_wait_for_long() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    let exports = api.vm("vm", "h1", &["root", "data", "slow"], GIB).exports;
    let data = noise(1, 16 * 4096);
    let leave_and_delete = |volume: &str, limit: &str, path: &str| {
        cluster.baton(&format!("volume limit {volume} --iops {limit}")).ok();
        let mut client = Client::connect(&exports[volume]).unwrap();
        for (index, sectors) in data.chunks(1024).enumerate() {
            client.send_write(index as u64 * 1024, sectors).unwrap();
        }
        client.send_disconnect().unwrap();
        drop(client);
        assert!(api.delete(path).status < 300);
    };
    leave_and_delete("slow", "1", "attachments/vm/volumes/slow");
    leave_and_delete("data", "200", "attachments/vm/volumes/data");
    leave_and_delete("root", "200", "attachments/vm");

    cluster.baton("attachment create next --host h2 root data slow").ok();
    for uri in api.get("attachments/next").ok::<Attachment>().exports.values() {
        assert!(Client::connect(uri).unwrap().read(0, data.len() as u32).unwrap() == data);
    }
}

/// W1276. The limit keeps the writes in the agent.
#[test]
fn a_detach_that_gives_up_on_a_silent_agents_writes_says_so() {
    let cluster = TestCluster::start();
    let exports = cluster.api.vm("vm", "h1", &["root"], GIB).exports;
    cluster.baton("volume limit root --iops 1").ok();
    let mut client = Client::connect(&exports["root"]).unwrap();
    (0..64).for_each(|at| _ = client.send_write(at * 4096, &[7; 4096]).unwrap());
    client.send_disconnect().unwrap();
    drop(client);
    cluster.process("h1").pause().unwrap();
    assert!(cluster.api.delete("attachments/vm").status < 300);
    assert!(cluster.baton("volume history root").stdout.contains("may be lost"));
}

/// Moves a VM from h1 to h2, short of the switch. Returns its exports there, a disk that is not its
/// lead, and two nodes which that disk's majority needs and the lead's does not.
fn begin_with_disks_apart(cluster: &TestCluster) -> (Exports, String, Vec<String>) {
    let names = ["lead", "a", "b", "c"];
    cluster.api.vm("vm", "h1", &names, GIB);
    let nodes = |name| cluster.api.volume(name).replicas.into_iter().map(|it| it.node);
    let apart = |name| {
        let mut own: Vec<_> = nodes(name).collect();
        own.sort_by_key(|node| nodes("lead").any(|it| it == *node));
        own.truncate(2);
        (!nodes("lead").any(|it| it == own[0])).then(|| (name.to_owned(), own))
    };
    let (sibling, majority) = names.into_iter().find_map(apart).expect("the volumes are spread");
    (cluster.api.begin("move", "vm", "h2").exports, sibling, majority)
}

fn restart_destination(cluster: &TestCluster, uri: &str) -> Client {
    cluster.process("h2").kill().unwrap();
    cluster.process("h2").start().unwrap();
    wait_until("the export was back", || Client::connect(uri).is_ok());
    Client::connect(uri).unwrap()
}

fn wait_until_saved_as_claimed(cluster: &TestCluster) {
    let slots = ["exports.0", "exports.1"].map(|it| cluster.process("h2").entry().data.join(it));
    let is_claimed =
        |slot| String::from_utf8_lossy(&fs::read(slot).unwrap()).contains(r#""claimed":true"#);
    wait_until("the switch was saved", || slots.iter().any(is_claimed));
}

/// The write must be answered while the nodes are paused.
fn assert_waits_for_no_sibling(cluster: &TestCluster, uri: &str, majority: &[String]) {
    cluster.process("c1").kill().unwrap();
    majority.iter().for_each(|node| cluster.process(node).pause().unwrap());
    let mut client = restart_destination(cluster, uri);
    let write = thread::spawn(move || client.write(0, &noise(2, 4096)).unwrap());
    wait_until("the healthy disk answered", || write.is_finished());
    write.join().unwrap();
}

#[test]
fn after_a_switch_by_its_first_write_a_restarted_agent_waits_for_no_sibling() {
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let (exports, _, majority) = begin_with_disks_apart(&cluster);
    cluster.process("c1").pause().unwrap();
    Client::connect(&exports["lead"]).unwrap().write(0, &noise(1, 4096)).unwrap();
    wait_until_saved_as_claimed(&cluster);
    assert_waits_for_no_sibling(&cluster, &exports["lead"], &majority);
}

#[test]
fn after_a_switch_by_a_controller_a_restarted_agent_waits_for_no_sibling() {
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let (exports, _, majority) = begin_with_disks_apart(&cluster);
    cluster.api.step("move", "finish").ok::<Migration>();
    wait_until_saved_as_claimed(&cluster);
    assert_waits_for_no_sibling(&cluster, &exports["lead"], &majority);
}

#[test]
fn a_restart_in_mid_switch_acknowledges_nothing_until_the_source_is_fenced_on_every_disk() {
    let cluster = TestCluster::with(Shape { nodes: 6, ..Shape::default() });
    let (exports, sibling, majority) = begin_with_disks_apart(&cluster);
    let source: Attachment = cluster.api.get("attachments/vm").ok();
    let mut source = Client::connect(&source.exports[&sibling]).unwrap();
    cluster.process("c1").pause().unwrap();
    majority.iter().for_each(|node| cluster.process(node).pause().unwrap());

    // Each write is seen to have landed, and the agent has time to save whatever it means to.
    let uri = &exports["lead"];
    let write = |seed| {
        let mut client = restart_destination(&cluster, uri);
        let write = thread::spawn(move || client.write(0, &noise(seed, 4096)));
        let mut reader = Client::connect(uri).unwrap();
        wait_until("it landed", || reader.read(0, 4096).unwrap() == noise(seed, 4096));
        thread::sleep(Duration::from_secs(1));
        assert!(!write.is_finished(), "the source still owns {sibling}");
        write
    };
    write(1);
    let held = write(2);
    majority.iter().for_each(|node| cluster.process(node).resume().unwrap());
    held.join().unwrap().unwrap();
    assert!(source.write(0, &noise(3, 4096)).is_err_and(|error| error.is_fenced()));
}

#[test]
fn a_client_that_reads_no_reply_costs_little_memory_and_holds_up_no_other() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let mut deaf = Client::connect(uri).unwrap().into_stream();
    let read = Request { command: Command::Read, cookie: 0, offset: 0, length: MIB as u32 };
    deaf.write_all(&read.encode().repeat(2000)).unwrap();

    let mut other = Client::connect(uri).unwrap();
    for seed in 0..200 {
        other.write(0, &noise(seed, 4096)).unwrap();
    }
    wait_until("the agent came to rest", || gauge(&cluster, "baton_host_window_bytes") == 0);
    assert!(gauge(&cluster, "baton_host_bytes_total{op=\"read\"}") < 32 * MIB);
}

#[test]
fn a_write_that_was_taken_from_a_client_lands_even_if_the_client_goes() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let mut gone = Client::connect(uri).unwrap();
    cluster.with_role(Role::Node).for_each(|node| node.pause().unwrap());
    gone.send_write(0, &noise(1, 4096)).unwrap();
    wait_until("the agent took the write", || gauge(&cluster, "baton_host_window_bytes") > 0);
    drop(gone);
    wait_until("the agent saw it go", || gauge(&cluster, "baton_host_clients") == 0);
    cluster.with_role(Role::Node).for_each(|node| node.resume().unwrap());

    let mut next = Client::connect(uri).unwrap();
    next.write(4096, &noise(2, 4096)).unwrap();
    assert_eq!(next.read(0, 8192).unwrap(), [noise(1, 4096), noise(2, 4096)].concat());
}

#[test]
fn a_write_left_unread_in_a_closed_connection_never_lands() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let mut gone = Client::connect(uri).unwrap();
    let agent = cluster.process("h1");
    agent.pause().unwrap();
    wait_until("the agent was stopped", || {
        let status = fs::read_to_string(format!("/proc/{}/status", agent.entry().pid));
        status.unwrap().contains("(stopped)")
    });
    gone.send_write(0, &noise(1, 4096)).unwrap();
    // Dropping it would not close it while another test's new child process has a copy.
    gone.into_stream().shutdown(Shutdown::Both).unwrap();
    agent.resume().unwrap();

    let mut next = Client::connect(uri).unwrap();
    next.write(4096, &noise(2, 4096)).unwrap();
    assert_eq!(next.read(0, 4096).unwrap(), [0; 4096]);
}

#[test]
fn the_api_follows_an_agent_whose_sockets_have_moved() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    cluster.api.snapshot("then", &["disk"]);
    cluster.api.export("then", "h1", None);
    let host = cluster.process("h1");
    // The second time, it has lost its exports too.
    for (folder, is_emptied) in [("first", false), ("second", true)] {
        host.kill().unwrap();
        if is_emptied {
            host.empty_data().unwrap();
        }
        let (path, sockets) = (cluster.dir().join("config/h1.toml"), cluster.dir().join(folder));
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config.insert("sockets".into(), sockets.to_str().unwrap().into());
        fs::write(path, config.to_string()).unwrap();
        cluster.revive("h1");
        let uri = || cluster.api.get("attachments/vm").ok::<Attachment>().exports["disk"].clone();
        wait_until("the attachment had the new path", || uri().contains(folder));
        Client::connect(&uri()).unwrap().write(0, &[1; 4096]).unwrap();
        wait_until("the snapshot's export had it", || {
            cluster.api.get("snapshots/then").body.to_string().contains(folder)
        });
    }
}
