//! What a host agent owes its NBD clients, whatever they and the rest of the cluster do.

use std::io::Write;
use std::net::Shutdown;

use baton_local::Role;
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
        let status = std::fs::read_to_string(format!("/proc/{}/status", agent.entry().pid));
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
