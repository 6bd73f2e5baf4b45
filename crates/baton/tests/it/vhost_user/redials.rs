//! From 9.1, a QEMU that dials again starts its rings even if its guest is paused.

use std::time::{Duration, Instant};

use super::*;

/// A destination whose guest has arrived with a read and a write in its ring, and whose QEMU has dialled again.
/// The answer to the read shows that the agent has come to the write.
fn redialled(socket: &str) -> Vm {
    let mut device = Device::connect(socket).unwrap();
    device.size_bytes().unwrap();
    let mut vm = Vm { guest: Guest::new(SHAPE).unwrap(), device };
    vm.guest.submit(0, 1, Request::Read { offset: 0, length: 512 });
    vm.submit_write(2, 0, 9);
    vm.device = vm.device.reconnect(socket).unwrap();
    vm.device.start(&vm.guest).unwrap();
    assert_eq!(vm.answer(0).cookie, 1);
    vm
}

/// L917.
#[test]
fn a_paused_destination_that_dials_again_takes_no_disk_from_its_source() {
    let cluster = TestCluster::start();
    let mut source = Vm::boot(&attach(&cluster, "db"));
    let mut paused = redialled(&cluster.api.begin("move", "db", "h2").exports["db"]);
    source.write(0, 1);
    // QEMU asks for the size once the rings run, and the next agent must still know who has started them.
    paused.device.await_announcement().unwrap();
    paused.device.size_bytes().unwrap();
    cluster.process("h2").kill().unwrap();
    cluster.revive("h2");
    paused.device.size_bytes().unwrap();
    wait_until("both agents had withheld the write", || {
        std::fs::read_to_string(cluster.process("h2").log())
            .unwrap()
            .matches("its guest may be paused")
            .count()
            == 2
    });
    source.write(0, 2);
    assert_eq!(cluster.api.step("move", "abort").ok::<Migration>().state, MigrationState::Aborted);
    assert_eq!((source.read(0), paused.guest.poll(0)), (2, None));
}

#[test]
fn a_destination_that_has_dialled_again_writes_once_it_is_switched_to_or_seen_to_run() {
    let cluster = TestCluster::start();
    type GoOn = fn(&TestCluster, &mut Vm);
    let ways: [(&str, GoOn); 5] = [
        ("switched", |cluster, _| drop(cluster.api.step("switched", "switch").ok::<Migration>())),
        ("held", |cluster, _| drop(cluster.api.step("held", "finish").ok::<Migration>())),
        ("same-queue", |_, vm| vm.submit_write(3, 4096, 1)),
        ("other-queue", |_, vm| vm.guest.submit(1, 3, Request::Serial)),
        ("resumed", |_, vm| {
            vm.device.size_bytes().unwrap();
            vm.device.stop(&vm.guest).unwrap();
            vm.device.start(&vm.guest).unwrap();
        }),
    ];
    for (name, go_on) in ways {
        attach(&cluster, name);
        let migration = match name {
            "held" => cluster.api.begin_held(name, name, "h2"),
            _ => cluster.api.begin(name, name, "h2"),
        };
        let mut vm = redialled(&migration.exports[name]);
        go_on(&cluster, &mut vm);
        assert_eq!(vm.answer(0), Answer { cookie: 2, result: Ok(Vec::new()) }, "{name}");
    }
}

/// T1181.
#[test]
fn a_destination_that_has_dialled_again_needs_no_controller_once_a_step_has_been_answered() {
    let cluster = TestCluster::start();
    for step in ["switch", "finish"] {
        attach(&cluster, step);
        let mut vm = redialled(&cluster.api.begin(step, step, "h2").exports[step]);
        cluster.api.step(step, step).ok::<Migration>();
        cluster.process("c1").kill().unwrap();
        assert_eq!(vm.answer(0), Answer { cookie: 2, result: Ok(Vec::new()) }, "{step}");
        cluster.revive("c1");
    }
}

#[test]
fn nor_does_it_if_its_agent_was_away_during_that_step() {
    known_bug!("T1181" fails with "the write still waits");
    let cluster = TestCluster::start();
    attach(&cluster, "db");
    let mut vm = redialled(&cluster.api.begin("move", "db", "h2").exports["db"]);
    cluster.process("h2").kill().unwrap();
    cluster.api.step("move", "finish").ok::<Migration>();
    cluster.process("c1").kill().unwrap();
    cluster.process("h2").start().unwrap();
    vm.device.size_bytes().unwrap();
    let back_at = Instant::now();
    wait_until("the write was answered", || {
        assert!(back_at.elapsed() < Duration::from_secs(10), "the write still waits");
        vm.guest.poll(0).is_some()
    });
}
