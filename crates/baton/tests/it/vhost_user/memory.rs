//! A guest's memory, which the agent writes while a migration copies it.

use std::os::unix::fs::FileExt;

use baton_vhost_client::PAGE_BYTES;

use super::*;

/// What a migration has sent so far.
struct Copy(Vec<u8>);

fn all_of(guest: &Guest) -> Vec<u8> {
    let mut memory = vec![0; SHAPE.memory_bytes() as usize];
    guest.file().read_exact_at(&mut memory, 0).unwrap();
    memory
}

impl Copy {
    /// The guest has eight reads in its ring, which the agent takes only once all memory has been sent.
    fn begin(cluster: &TestCluster, vm: &mut Vm) -> Self {
        vm.ask(0, Request::Write { offset: 0, data: &noise(1, 64 * 1024) }).unwrap();
        vm.device.begin_migration(&vm.guest).unwrap();
        cluster.process("h1").pause().unwrap();
        (0..8).for_each(|it| {
            vm.guest.submit(0, it, Request::Read { offset: it * 512, length: 9 * 1024 })
        });
        vm.device.take_dirty_pages();
        let copy = Self(all_of(&vm.guest));
        cluster.process("h1").resume().unwrap();
        // Its flags come first in a used ring, and then its index.
        wait_until("they were answered", || all_of(&vm.guest)[5 * PAGE_BYTES as usize + 2] == 9);
        copy
    }

    fn send_again(&mut self, vm: &Vm, pages: impl IntoIterator<Item = u64>) {
        for start in pages.into_iter().map(|page| page * PAGE_BYTES) {
            let page = &mut self.0[start as usize..][..PAGE_BYTES as usize];
            vm.guest.file().read_exact_at(page, start).unwrap();
        }
    }

    /// Stops the guest, and returns how many pages the log had.
    fn finish(&mut self, vm: &mut Vm) -> usize {
        vm.device.stop(&vm.guest).unwrap();
        let pages = vm.device.take_dirty_pages();
        self.send_again(vm, pages.clone());
        assert!(self.0 == all_of(&vm.guest), "the destination lacks a page");
        pages.len()
    }
}

fn arrive(cluster: &TestCluster, vm: &Vm, copy: &Copy) -> Vm {
    let socket = &cluster.api.begin("move", "db", "h2").exports["db"];
    Vm::resume(vm.guest.moved_to(&copy.0).unwrap(), socket)
}

#[test]
fn a_migration_is_told_of_each_page_that_was_written_though_the_agent_crashes() {
    let cluster = TestCluster::start();
    let mut vm = Vm::boot(&attach(&cluster, "db"));
    let mut copy = Copy::begin(&cluster, &mut vm);
    cluster.process("h1").kill().unwrap();
    // QEMU's messages wait for the next agent.
    let pages = std::thread::scope(|scope| {
        scope.spawn(|| cluster.revive("h1"));
        copy.finish(&mut vm)
    });
    assert!((32..48).contains(&pages), "{pages} pages were sent again");
    let mut arrived = arrive(&cluster, &vm, &copy);
    for at in 0..8 {
        assert!(arrived.answer(0).result.unwrap() == noise(1, 64 * 1024)[at * 512..][..9 * 1024]);
    }
    arrived.write(0, 1);
}

#[test]
fn all_memory_is_sent_again_if_the_connection_was_lost_during_the_migration() {
    let cluster = TestCluster::start();
    let socket = attach(&cluster, "db");
    let mut vm = Vm::boot(&socket);
    let mut copy = Copy::begin(&cluster, &mut vm);
    kill_with_relay(&cluster, "h1");
    wait_until("the connection was closed", || vm.is_closed());
    cluster.revive("h1");
    vm.device = vm.device.reconnect(&socket).unwrap();
    vm.device.start(&vm.guest).unwrap();
    assert_eq!(copy.finish(&mut vm) as u64, SHAPE.memory_bytes() / PAGE_BYTES);
    arrive(&cluster, &vm, &copy).read(MIB);
}

#[test]
fn a_guest_that_arrives_with_pages_missing_gets_no_request_served() {
    let cluster = TestCluster::start();
    let socket = attach(&cluster, "db");
    let mut vm = Vm::boot(&socket);
    let mut copy = Copy::begin(&cluster, &mut vm);
    kill_with_relay(&cluster, "h1");
    // QEMU sends the used rings even so.
    copy.send_again(&vm, [5]);
    cluster.revive("h1");

    let mut torn = arrive(&cluster, &vm, &copy);
    torn.submit_write(8, MIB, 9);
    cluster.hand_over("h2").ok();
    assert_eq!(torn.device.stop(&torn.guest).unwrap(), [9, 0]);
    assert!(cluster.process("h2").log_tail().contains("part of its memory out of date"));
    cluster.api.step("move", "abort").ok::<Migration>();

    // Its source has lost nothing.
    vm.device = vm.device.reconnect(&socket).unwrap();
    vm.device.cancel_migration().unwrap();
    vm.device.start(&vm.guest).unwrap();
    assert_eq!(vm.read(MIB), 0);
}

/// The agent and its relay die as QEMU waits for the answer to its last stop, so QEMU drops the log.
#[test]
fn a_guest_whose_log_is_lost_just_as_its_last_ring_stops_gets_no_request_served() {
    known_bug!("L926" fails with "has been served");
    let cluster = TestCluster::start();
    let mut vm = Vm::boot(&attach(&cluster, "db"));
    let mut copy = Copy::begin(&cluster, &mut vm);
    vm.device.stop(&vm.guest).unwrap();
    // QEMU sends the used rings even so. Those are the pages that begin with the flag of a migration.
    let pages = (0..).zip(copy.0.chunks(PAGE_BYTES as usize));
    let used = Vec::from_iter(pages.filter(|(_, it)| it[..2] == [0, 0x80]).map(|it| it.0));
    copy.send_again(&vm, used);
    assert!(copy.0 != all_of(&vm.guest));

    let mut torn = arrive(&cluster, &vm, &copy);
    torn.guest.submit(1, 0, Request::Serial);
    wait_until("it was refused", || {
        assert!(torn.guest.poll(1).is_none(), "a guest with stale memory has been served");
        cluster.process("h2").log_tail().contains("part of its memory out of date")
    });
}

/// H962. QEMU does not stop the rings of a guest that is paused already.
#[test]
fn a_guest_whose_rings_a_redial_has_started_is_flagged_only_once_it_is_answered() {
    let cluster = TestCluster::start();
    let socket = attach(&cluster, "db");
    let mut vm = Vm::boot(&socket);
    vm.device.stop(&vm.guest).unwrap();
    vm.device = vm.device.reconnect(&socket).unwrap();
    vm.device.start(&vm.guest).unwrap();
    vm.device.begin_migration(&vm.guest).unwrap();
    assert_eq!(arrive(&cluster, &vm, &Copy(all_of(&vm.guest))).read(0), 0);

    // The script looks only at the first queue.
    vm.read(0);
    assert_eq!(all_of(&vm.guest)[5 * PAGE_BYTES as usize + 1], 0x80);
}

#[test]
fn a_qemu_that_takes_its_memory_away_loses_only_its_own_connection() {
    let cluster = TestCluster::start();
    let socket = attach(&cluster, "db");
    let (mut vm, mut other) = (Vm::boot(&socket), Vm::boot(&attach(&cluster, "other")));
    vm.write(0, 1);
    cluster.process("h1").pause().unwrap();
    vm.submit_write(1, 0, 2);
    // Its ring and its request's header stay, and that request's data goes.
    vm.guest.file().set_len(9 * PAGE_BYTES).unwrap();
    cluster.process("h1").resume().unwrap();
    wait_until("the connection was closed", || vm.is_closed());
    other.write(0, 3);
    assert_eq!(Vm::boot(&socket).read(0), 1);
}
