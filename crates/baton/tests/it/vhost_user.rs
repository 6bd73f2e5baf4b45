//! The front end vhost-user-blk, with a scripted guest.

mod memory;
mod real_guests;
mod redials;

use std::os::fd::AsFd;

use baton_api::{Attachment, Migration, MigrationState, Volume};
use baton_known_bug::known_bug;
use baton_local::Shape as Cluster;
use baton_vhost_client::{Answer, Device, Guest, Request, Shape};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::half_done::{lose_catalog, rebuild};
use crate::harness::{MIB, TestCluster, fetch, noise, wait_until};

const SHAPE: Shape = Shape { queues: 2, queue_size: 16, request_bytes_max: 64 * 1024 };
const DISK_BYTES: u64 = 256 * MIB;
const FAILED: u8 = 1;

/// A guest, and its QEMU.
struct Vm {
    guest: Guest,
    device: Device,
}

impl Vm {
    fn boot(socket: &str) -> Self {
        Self::resume(Guest::new(SHAPE).unwrap(), socket)
    }

    fn resume(guest: Guest, socket: &str) -> Self {
        let mut device = Device::connect(socket).unwrap();
        device.size_bytes().unwrap();
        device.start(&guest).unwrap();
        Self { guest, device }
    }

    fn submit_write(&mut self, cookie: u64, offset: u64, byte: u8) {
        self.guest.submit(0, cookie, Request::Write { offset, data: &[byte; 4096] });
    }

    #[track_caller]
    fn answer(&mut self, queue: usize) -> Answer {
        let mut answer = None;
        wait_until("a request was answered", || {
            answer = self.guest.poll(queue);
            answer.is_some()
        });
        answer.unwrap()
    }

    #[track_caller]
    fn ask(&mut self, queue: usize, request: Request) -> Result<Vec<u8>, u8> {
        self.guest.submit(queue, u64::MAX, request);
        let answer = self.answer(queue);
        assert_eq!(answer.cookie, u64::MAX);
        answer.result
    }

    #[track_caller]
    fn write(&mut self, offset: u64, byte: u8) {
        self.ask(0, Request::Write { offset, data: &[byte; 4096] }).unwrap();
    }

    /// On the second queue, which nothing on the first holds up.
    #[track_caller]
    fn read(&mut self, offset: u64) -> u8 {
        let data = self.ask(1, Request::Read { offset, length: 4096 }).unwrap();
        assert!(data.iter().all(|it| *it == data[0]));
        data[0]
    }

    fn is_closed(&self) -> bool {
        let mut socket = [PollFd::from_borrowed_fd(self.device.as_fd(), PollFlags::HUP)];
        poll(&mut socket, Some(&Timespec::default())) != Ok(0)
    }
}

/// Returns the socket of its one disk.
fn attach(cluster: &TestCluster, name: &str) -> String {
    cluster.api.post("volumes", json!({ "name": name, "size_bytes": DISK_BYTES })).ok::<Volume>();
    let new =
        json!({ "name": name, "host": "h1", "volumes": [name], "front_end": "vhost-user-blk" });
    cluster.api.post("attachments", new).ok::<Attachment>().exports[name].clone()
}

fn wait_for_error(cluster: &TestCluster, host: &str, errno: &str) {
    wait_until(&format!("{host} had refused a request with {errno}"), || {
        let metrics = fetch(&cluster.process(host).url("/metrics")).unwrap();
        let is_it = |it: &str| it.starts_with("baton_host_errors") && it.contains(errno);
        metrics.lines().any(|it| is_it(it) && !it.ends_with(" 0"))
    });
}

/// Kills the relay that has this agent's connections, as well as the agent.
pub fn kill_with_relay(cluster: &TestCluster, host: &str) {
    // The agent's end of a connection names the process that has dialled.
    let (agent, address) = (cluster.process(host), cluster.process(host).entry().data);
    let sockets = crate::harness::run("ss -xpH").ok();
    let lines = Vec::from_iter(sockets.lines().map(|it| Vec::from_iter(it.split_whitespace())));
    let is_agents = |it: &&Vec<&str>| {
        it[4].starts_with(address.to_str().unwrap()) && it[4].contains("/relays.")
    };
    let peer = lines.iter().find(is_agents).expect("a relay is connected")[7];
    let owner = lines.iter().find(|it| it[5] == peer).unwrap()[8];
    let pid = owner.split(',').find_map(|it| it.strip_prefix("pid=")?.parse().ok()).unwrap();
    // The agent goes first, so that it starts no other.
    agent.kill().unwrap();
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
}

#[test]
fn a_disk_takes_each_kind_of_request_on_each_queue_and_grows() {
    let cluster = TestCluster::start();
    let mut vm = Vm::boot(&attach(&cluster, "db"));
    assert_eq!(vm.device.size_bytes().unwrap(), DISK_BYTES);
    assert_eq!(vm.ask(1, Request::Serial).unwrap()[..3], *b"db\0");
    let mut data = noise(1, 64 * 1024);
    vm.ask(0, Request::Write { offset: 512, data: &data }).unwrap();
    vm.ask(1, Request::Discard { offset: 4096, length: 8192 }).unwrap();
    vm.ask(0, Request::WriteZeroes { offset: 16384, length: 512 }).unwrap();
    vm.ask(1, Request::Flush).unwrap();
    [4096 - 512..12288 - 512, 16384 - 512..16384].into_iter().for_each(|it| data[it].fill(0));
    assert!(vm.ask(1, Request::Read { offset: 512, length: data.len() }).unwrap() == data);
    assert_eq!(vm.ask(0, Request::Read { offset: DISK_BYTES, length: 512 }), Err(FAILED));
    assert_eq!(vm.ask(0, Request::Write { offset: 0, data: &[1; 100] }), Err(FAILED));

    cluster.baton("volume grow db --size 300M").ok();
    vm.device.await_announcement().unwrap();
    assert_eq!(vm.device.size_bytes().unwrap(), 300 * MIB);
    vm.write(DISK_BYTES, 7);
    cluster.baton("attachment delete db").ok();
    wait_until("the connection was closed", || vm.is_closed());
}

#[test]
fn a_guest_that_was_paused_through_a_growth_of_one_block_is_told_of_it_by_its_next_qemu() {
    known_bug!("W934" fails with "QEMU will tell its guest nothing");
    let cluster = TestCluster::start();
    let socket = attach(&cluster, "db");
    let mut source = Vm::boot(&socket);
    source.write(0, 1);
    source.device.stop(&source.guest).unwrap();
    cluster.baton(&format!("volume grow db --size {}", DISK_BYTES + 4096)).ok();
    let size_bytes = Vm::resume(source.guest, &socket).device.size_bytes().unwrap();
    assert!(size_bytes != DISK_BYTES + 4096, "QEMU will tell its guest nothing: it has that size");
}

#[test]
fn a_zeroing_is_carried_out_once_though_its_guest_is_paused_meanwhile() {
    known_bug!("T1100" fails with "it was carried out again");
    let cluster = TestCluster::start();
    let mut vm = Vm::boot(&attach(&cluster, "db"));
    let metric = |name: &str| -> u64 {
        let metrics = fetch(&cluster.process("h1").url("/metrics")).unwrap();
        metrics.lines().find_map(|it| it.strip_prefix(name)).unwrap().trim().parse().unwrap()
    };
    vm.write(0, 1);
    ["n1", "n2"].iter().for_each(|node| cluster.process(node).pause().unwrap());
    vm.guest.submit(0, 1, Request::WriteZeroes { offset: 0, length: MIB });
    wait_until("the agent took the zeroing", || metric("baton_host_window_bytes ") > 0);
    vm.device.stop(&vm.guest).unwrap();
    vm.device.start(&vm.guest).unwrap();
    ["n1", "n2"].iter().for_each(|node| cluster.process(node).resume().unwrap());
    assert_eq!(vm.answer(0).cookie, 1);
    let zeroed = || metric("baton_host_bytes_total{op=\"zero\"}");
    wait_until("the zeroing was counted", || zeroed() > 0);
    assert!(zeroed() == MIB, "it was carried out again");
}

/// W934. QEMU tells its guest only of a size that differs from the last one that it has heard.
#[test]
fn a_guest_that_was_paused_through_a_growth_is_told_of_it_by_its_next_qemu() {
    let cluster = TestCluster::start();
    let socket = attach(&cluster, "db");
    let mut source = Vm::boot(&socket);
    source.write(0, 1);
    source.device.stop(&source.guest).unwrap();
    cluster.baton("volume grow db --size 300M").ok();
    let mut arrived = Vm::resume(source.guest, &socket);
    for size_bytes in [300 * MIB - 512, 300 * MIB] {
        arrived.device.await_announcement().unwrap();
        assert_eq!(arrived.device.size_bytes().unwrap(), size_bytes);
    }

    arrived.write(0, 2);
    arrived.device.stop(&arrived.guest).unwrap();
    let mut again = Vm::resume(arrived.guest, &socket);
    assert_eq!(again.device.size_bytes().unwrap(), 300 * MIB);
}

/// W935. The read is in the ring at its start, so it also waits for all parts of the write.
#[test]
fn a_request_longer_than_the_agent_takes_is_carried_out_in_parts() {
    let cluster = TestCluster::start();
    let data = noise(1, 33 * MIB as usize);
    let shape = Shape { queues: 1, queue_size: 2, request_bytes_max: data.len() as u64 };
    let mut guest = Guest::new(shape).unwrap();
    guest.submit(0, 1, Request::Write { offset: 512, data: &data });
    guest.submit(0, 2, Request::Read { offset: 512, length: data.len() });
    let mut vm = Vm::resume(guest, &attach(&cluster, "db"));
    assert_eq!(vm.answer(0).result, Ok(Vec::new()));
    assert!(vm.answer(0).result == Ok(data));
}

#[test]
fn an_attachment_keeps_its_front_end_for_new_disks_and_through_a_rebuild() {
    let cluster = TestCluster::start();
    attach(&cluster, "db");
    cluster.baton("attachment create db --host h1 db").failed(4, "exists");
    cluster.baton("attachment show db --only qemu --luks key").failed(2, "needs the front end nbd");
    cluster.baton("volume create logs --size 1G").ok();
    cluster.baton("attachment add-disk db logs").ok();
    let shown = || cluster.api.get("attachments/db").ok::<Attachment>();
    let before = shown();
    lose_catalog(&cluster);
    rebuild(&cluster);
    assert_eq!((shown().front_end, shown().exports), (before.front_end, before.exports.clone()));
    let mut vm = Vm::boot(&before.exports["logs"]);
    assert_eq!(vm.ask(0, Request::Serial).unwrap()[..5], *b"logs\0");
    cluster.baton("attachment remove-disk db logs").ok();
    wait_until("its socket had gone", || !std::path::Path::new(&before.exports["logs"]).exists());
    Vm::boot(&before.exports["db"]).write(0, 1);
}

#[test]
fn a_connection_and_its_requests_outlive_a_crash_and_a_restart_of_the_agent() {
    let cluster = TestCluster::start();
    let mut vm = Vm::boot(&attach(&cluster, "db"));
    for (byte, is_crash) in [(1, true), (3, false), (5, true)] {
        let nodes = ["n1", "n2"].map(|it| cluster.process(it));
        nodes.iter().for_each(|it| it.pause().unwrap());
        vm.submit_write(1, 0, byte);
        assert!(vm.ask(1, Request::Serial).is_ok());
        if is_crash {
            cluster.process("h1").kill().unwrap();
        } else {
            cluster.hand_over("h1").ok();
        }
        vm.submit_write(2, 0, byte + 1);
        nodes.iter().for_each(|it| it.resume().unwrap());
        if is_crash {
            cluster.revive("h1");
        }
        assert_eq!(
            [vm.answer(0), vm.answer(0)].map(|it| (it.cookie, it.result.is_ok())),
            [(1, true), (2, true)]
        );
        assert_eq!(vm.read(0), byte + 1);
    }
    assert!(!vm.is_closed());
}

#[test]
fn a_fenced_guests_write_is_answered() {
    known_bug!("H1563" fails with "the write has waited");
    let cluster = TestCluster::start();
    let mut source = Vm::boot(&attach(&cluster, "db"));
    cluster.api.begin_held("move", "db", "h2");
    cluster.api.step("move", "switch").ok::<Migration>();
    source.submit_write(1, 0, 8);
    let began = std::time::Instant::now();
    wait_until("the write was answered", || {
        assert!(began.elapsed().as_secs() < 10, "the write has waited for 10 s");
        source.guest.poll(0).is_some()
    });
}

/// L235.
#[test]
fn a_held_write_is_handed_back_at_once_and_ends_with_its_guest() {
    let cluster = TestCluster::start();
    let mut source = Vm::boot(&attach(&cluster, "db"));
    let socket = cluster.api.begin_held("move", "db", "h2").exports["db"].clone();
    source.write(0, 1);
    let (mut stopped, mut dead) = (Vm::boot(&socket), Vm::boot(&socket));
    for vm in [&mut stopped, &mut dead] {
        vm.submit_write(1, 0, 9);
        assert_eq!(vm.read(0), 1);
    }
    assert_eq!(stopped.device.stop(&stopped.guest).unwrap(), [0, 1]);
    drop(dead);
    source.write(0, 2);

    let mut arrived = Vm::boot(&socket);
    arrived.submit_write(1, 4096, 3);
    assert_eq!(cluster.api.get("migrations/move").ok::<Migration>().state, MigrationState::Open);
    cluster.api.step("move", "switch").ok::<Migration>();
    assert!(arrived.answer(0).result.is_ok());
    assert_eq!([0, 4096].map(|it| arrived.read(it)), [2, 3]);

    // The guest that is left behind gets no answer, and can still be stopped.
    source.submit_write(1, 0, 8);
    wait_for_error(&cluster, "h1", "EPERM");
    assert_eq!(source.device.stop(&source.guest).unwrap(), [2, 0]);
    assert_eq!((source.guest.poll(0), arrived.read(0)), (None, 2));
}

/// W1101. A long zeroing is repeated from its start.
#[test]
fn a_write_that_is_repeated_does_not_land_on_another_queues_later_one() {
    let cluster = TestCluster::start();
    let socket = attach(&cluster, "db");
    let mut vm = Vm::boot(&socket);
    for block in 0..64 {
        vm.ask(0, Request::Write { offset: block << 16, data: &[1; 1 << 16] }).unwrap();
    }
    cluster.baton("volume limit db --bandwidth 1M").ok();
    // Its queue is the last to be started.
    vm.guest.submit(1, 1, Request::WriteZeroes { offset: 0, length: 4 << 20 });
    let first_block = |vm: &mut Vm| vm.ask(0, Request::Read { offset: 0, length: 512 }).unwrap()[0];
    wait_until("it had begun", || first_block(&mut vm) == 0);
    vm.submit_write(2, 0, 2);
    vm.device.stop(&vm.guest).unwrap();
    cluster.baton("volume limit db --bandwidth 0").ok();

    let mut vm = Vm::resume(vm.guest, &socket);
    assert_eq!([0, 1].map(|queue| vm.answer(queue).result.is_ok()), [true; 2]);
    assert_eq!(vm.read(0), 2, "the zeroing has landed on it");
}

/// W730. A write of part of a block is sent only once the rest has been read, so a read could pass it.
#[test]
fn a_guest_that_resets_its_disk_reads_what_its_stalled_writes_leave() {
    let cluster = TestCluster::start();
    let mut vm = Vm::boot(&attach(&cluster, "db"));
    vm.write(0, 1);
    for (byte, hands_over) in [(2, false), (3, true)] {
        let nodes = ["n1", "n2"].map(|it| cluster.process(it));
        nodes.iter().for_each(|it| it.pause().unwrap());
        vm.guest.submit(0, 1, Request::Write { offset: 0, data: &[byte; 512] });
        assert!(vm.ask(1, Request::Serial).is_ok());
        vm.device.stop(&vm.guest).unwrap();
        vm.guest = Guest::new(SHAPE).unwrap();
        vm.device.start(&vm.guest).unwrap();
        vm.guest.submit(0, 2, Request::Read { offset: 0, length: 512 });
        assert!(vm.ask(1, Request::Serial).is_ok());
        if hands_over {
            cluster.hand_over("h1").ok();
        }
        nodes.iter().for_each(|it| it.resume().unwrap());
        assert!(vm.answer(0).result == Ok(vec![byte; 512]), "it has read what was there before");
    }
}

#[test]
fn a_guest_that_resets_its_disk_and_migrates_reads_what_its_stalled_write_leaves() {
    known_bug!("W950" fails with "it has changed under the guest");
    let cluster = TestCluster::start();
    let mut source = Vm::boot(&attach(&cluster, "db"));
    source.write(0, 1);
    let socket = cluster.api.begin_held("move", "db", "h2").exports["db"].clone();
    let nodes = ["n1", "n2", "n3"].map(|it| cluster.process(it));
    nodes.iter().for_each(|it| it.pause().unwrap());
    source.guest.submit(0, 1, Request::Write { offset: 0, data: &[2; 512] });
    assert!(source.ask(1, Request::Serial).is_ok());
    source.device.stop(&source.guest).unwrap();
    cluster.process("h1").pause().unwrap();
    nodes.iter().for_each(|it| it.resume().unwrap());

    let mut arrived = Vm::boot(&socket);
    let mut read = || arrived.ask(0, Request::Read { offset: 0, length: 512 }).unwrap()[0];
    let first = read();
    cluster.process("h1").resume().unwrap();
    wait_until("the write had landed", || read() == 2);
    assert!(first == 2, "it has changed under the guest");
}

/// Returns how many writes it has made in queue 0, of which some wait for room that `hog` has taken.
fn hold_a_write_for_room() -> (TestCluster, Vm, u64) {
    let cluster =
        TestCluster::with(Cluster { capacity_bytes: Some(256 * MIB), ..Cluster::default() });
    let mut vm = Vm::boot(&attach(&cluster, "db"));
    let hog = cluster.api.vm("hog", "h2", &["hog"], 1024 * MIB).exports["hog"].clone();
    let mut hog = baton_nbd_client::Client::connect(&hog).unwrap();
    let data = noise(1, MIB as usize);
    (0..1024).find(|at| hog.write(at * MIB, &data).is_err()).expect("the nodes fill");
    let mut writes = 0;
    wait_until("a write was held", || {
        while let Some(answer) = vm.guest.poll(0) {
            assert!(answer.result.is_ok());
        }
        while vm.guest.has_room(0) {
            vm.submit_write(writes, writes % 4096 * 64 * 1024, 5);
            writes += 1;
        }
        let metrics = fetch(&cluster.process("h1").url("/metrics")).unwrap();
        metrics
            .lines()
            .any(|it| it.contains("ENOSPC") && !it.ends_with(" 0") && !it.starts_with('#'))
    });
    (cluster, vm, writes)
}

#[test]
fn a_read_goes_on_behind_a_write_that_lacks_room() {
    baton_known_bug::known_bug!("T1560" fails with "the read has waited");
    let (_cluster, mut vm, _) = hold_a_write_for_room();
    for cookie in 0..4 {
        let (offset, data) = (DISK_BYTES - (1 + cookie) * MIB, &[5; 64 * 1024]);
        vm.guest.submit(1, cookie, Request::Write { offset, data });
    }
    vm.guest.submit(1, u64::MAX, Request::Read { offset: DISK_BYTES / 2, length: 4096 });
    let began = std::time::Instant::now();
    wait_until("the read was answered", || {
        assert!(began.elapsed().as_secs() < 10, "the read has waited for 10 s");
        vm.guest.poll(1).is_some_and(|it| it.cookie == u64::MAX)
    });
}

#[test]
fn a_write_that_lacks_room_waits_until_there_is_some() {
    let (cluster, mut vm, writes) = hold_a_write_for_room();
    // W945. Each try is quick, and the guest's wait is not.
    wait_until("its wait was shown", || {
        let top = cluster.api.get("top").body["volumes"].clone();
        let mut rows = top.as_array().unwrap().iter();
        rows.any(|it| it["name"] == "db" && it["write_p99_us"].as_u64() > Some(2_000_000))
    });
    cluster.api.delete("attachments/hog").ok::<Value>();
    cluster.api.delete("volumes/hog").ok::<Value>();
    while let answer = vm.answer(0)
        && answer.cookie + 1 < writes
    {
        assert!(answer.result.is_ok());
    }
    assert_eq!(vm.read((writes - 1) % 4096 * 64 * 1024), 5);
}
