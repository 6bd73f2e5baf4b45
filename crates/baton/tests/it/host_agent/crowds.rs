//! Clients that use up an agent's memory, places or descriptors.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::thread;
use std::time::Duration;

use baton_api::Migration;
use baton_nbd_client::Client;
use baton_nbd_client::wire::{self, REPLY_BYTES, Request};

use crate::harness::{GIB, MIB, Ran, TestCluster, run, wait_until};

fn ask_for_the_longest_read(uri: &str) -> UnixStream {
    let read =
        Request { command: wire::Command::Read, cookie: 0, offset: 0, length: 32 * MIB as u32 };
    let mut stream = Client::connect(uri).unwrap().into_stream();
    stream.write_all(&read.encode()).unwrap();
    stream
}

/// H233.
#[test]
fn a_hypervisor_that_stalls_with_replies_unread_keeps_all_of_its_disks() {
    let cluster = TestCluster::start();
    let exports = cluster.api.vm("vm", "h1", &["a", "b", "c", "d"], GIB).exports;
    let longest = 32 * MIB as usize;
    let ask = |disk: &str| ask_for_the_longest_read(&exports[disk]);
    let mut streams = Vec::from(["a", "b"].map(ask));
    streams.iter_mut().for_each(|it| it.read_exact(&mut [0]).unwrap());
    streams.push(ask("c"));
    thread::sleep(Duration::from_secs(6));
    Client::connect(&exports["d"]).unwrap().read(0, MIB as u32).unwrap();
    for mut stream in streams {
        stream.read_exact(&mut vec![0; longest + REPLY_BYTES - 1]).expect("it has been closed");
    }
}

#[test]
fn a_stalled_client_is_closed_for_another_process_that_needs_its_memory() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let _stalled = [(); 2].map(|()| {
        let mut stream = ask_for_the_longest_read(uri);
        stream.read_exact(&mut [0]).unwrap();
        stream
    });
    Ran::from(Command::new("timeout").args([
        "60",
        "qemu-io",
        "-f",
        "raw",
        "-c",
        "read 0 32M",
        uri,
    ]))
    .ok();
}

/// H234.
#[test]
fn probes_of_a_full_disk_that_have_closed_keep_no_place() {
    let cluster = TestCluster::start();
    let source = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    cluster.baton("migration begin move --attachment vm --to h2 --hold-writes").ok();
    Client::connect(source).unwrap().write(0, &[1; 4096]).unwrap();
    let uri = &cluster.api.get("migrations/move").ok::<Migration>().exports["disk"];
    let mut held = Client::connect(uri).unwrap();
    held.send_write(0, &vec![2; 32 * MIB as usize]).unwrap();
    for _ in 0..600 {
        Client::connect(uri).expect("a probe was turned away").send_disconnect().unwrap();
    }
}

/// T95.
#[test]
fn clients_leave_an_agent_the_descriptors_for_its_nodes() {
    let cluster = TestCluster::start();
    let [quiet, greedy] =
        ["a", "b"].map(|it| cluster.api.vm(it, "h1", &[it], GIB).exports[it].clone());
    let (agent, mut disk) = (cluster.process("h1"), Client::connect(&quiet).unwrap());
    disk.write(0, &[1; 4096]).unwrap();
    run(&format!("prlimit --pid {} --nofile=100:", agent.entry().pid)).ok();
    let connect = |_| UnixStream::connect(baton_api::socket_of(&greedy).unwrap()).unwrap();
    let _crowd: Vec<_> = (0..120).map(connect).collect();
    wait_until("it took no more", || agent.log_tail().contains("can't accept a client"));
    let open = std::fs::read_dir(format!("/proc/{}/fd", agent.entry().pid)).unwrap().count();
    assert!(open <= 90, "it has {open} of its 100 descriptors open");
    for node in ["n1", "n2", "n3"] {
        cluster.process(node).kill().unwrap();
        // Long enough for a client to be given the descriptor.
        thread::sleep(Duration::from_millis(500));
        cluster.revive(node);
    }
    let write = thread::spawn(move || disk.write(0, &[1; 4096]));
    wait_until("the write was answered", || write.is_finished());
    write.join().unwrap().unwrap();
}
