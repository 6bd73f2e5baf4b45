//! Whatever befalls `volume grow`, its guest runs on, with its disk.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::fs::symlink;
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use rustix::net::sockopt::socket_peercred;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::json;
use tempfile::TempDir;

use super::{ask, order, size_in_guest};
use crate::harness::{Background, MIB, TestCluster, baton, temporary_folder, wait_until};

struct Scene {
    _qemu: Background,
    monitor: String,
    folder: TempDir,
    cluster: TestCluster,
}

impl Scene {
    /// QEMU reaches its socket through the link `sockets`. `prefix` gives the way to that from its folder.
    fn start(delay: u32, prefix: impl Fn(&str) -> &str) -> Self {
        let (cluster, folder) = (TestCluster::start(), temporary_folder());
        let uri = &cluster.api.vm("vm", "h1", &["disk"], 64 * MIB).exports["disk"];
        let (sockets, socket) = baton_api::socket_of(uri).unwrap().rsplit_once('/').unwrap();
        let home = folder.path().to_str().unwrap();
        symlink(sockets, format!("{home}/sockets")).unwrap();
        let (monitor, prefix) = (format!("{home}/qmp"), prefix(home));
        let qemu = format!(
            "qemu-system-x86_64 -accel tcg -m 32 -nodefaults -display none \
             -qmp unix:{monitor},server=on,wait=off -qmp unix:{monitor}.spare,server=on,wait=off \
             -blockdev driver=nbd,node-name=disk,server.type=unix,server.path={prefix}/sockets/{socket},export=disk,reconnect-delay={delay} \
             -device virtio-blk,drive=disk"
        );
        let _qemu = Background::spawn(Background::command(&qemu).current_dir(home));
        wait_until("QEMU listened", || UnixStream::connect(&monitor).is_ok());
        assert_eq!(size_in_guest(&monitor), 64 * MIB);
        Self { _qemu, monitor, folder, cluster }
    }

    fn is_running(&self) -> bool {
        ask(&self.monitor, "query-status")["status"] == "running"
    }

    /// The fault comes just as the guest has been paused. It is given the command, and who paused it.
    fn grow_with(&self, fault: impl FnOnce(Pid, Pid)) -> Background {
        self.grow_until("stop", fault)
    }

    /// The same, but the fault follows this order of the pause's.
    fn grow_until(&self, last_order: &str, fault: impl FnOnce(Pid, Pid)) -> Background {
        let last_order = format!("{last_order:?}");
        let [relay, spare] = ["relay", "spare"].map(|it| format!("{}.{it}", self.monitor));
        let listener = UnixListener::bind(&relay).unwrap();
        let ((tell, paused), (go_on, told)) = (mpsc::channel(), mpsc::channel::<()>());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let qemu = UnixStream::connect(&spare).unwrap();
                // QEMU gives its next client the answer that a killed one was owed.
                (&client).write_all(b"{\"return\": {}}\n").ok();
                thread::scope(|scope| {
                    scope.spawn(|| io::copy(&mut &qemu, &mut io::LineWriter::new(&client)));
                    let (mut order, mut has_stopped) = ([0; 4096], false);
                    while let Ok(length @ 1..) = (&client).read(&mut order) {
                        (&qemu).write_all(&order[..length]).ok();
                        let order = String::from_utf8_lossy(&order[..length]);
                        has_stopped |= order.contains("\"stop\"");
                        if has_stopped && order.contains(&last_order) {
                            tell.send(socket_peercred(&client).unwrap().pid).unwrap();
                            told.recv().ok();
                        }
                    }
                    qemu.shutdown(Shutdown::Both).ok();
                });
            }
        });
        let mut grow = baton(&format!("volume grow disk --size 128M --qmp {relay}"));
        grow.env("BATON_API", self.cluster.api()).env("BATON_TOKEN", self.cluster.token());
        let grow = Background::spawn(grow.process_group(0));
        let pauser = paused.recv_timeout(Duration::from_secs(60)).unwrap();
        wait_until("the guest was paused", || !self.is_running());
        fault(Pid::from_raw(grow.id() as i32).unwrap(), pauser);
        drop(go_on);
        grow
    }
}

/// H95 and H105.
#[test]
fn a_guest_runs_on_though_the_commands_whole_group_is_interrupted_stopped_or_killed() {
    for signal in [Signal::KILL, Signal::STOP, Signal::INT] {
        let scene = Scene::start(0, |home| home);
        let _grow = scene.grow_with(|command, _| kill_process_group(command, signal).unwrap());
        wait_until("the guest ran again", || scene.is_running());
        assert_eq!(size_in_guest(&scene.monitor), 128 * MIB);
    }
}

#[test]
fn a_guest_runs_on_though_the_process_that_paused_it_is_killed() {
    let scene = Scene::start(0, |home| home);
    let _grow = scene.grow_with(|_, pauser| kill_process(pauser, Signal::KILL).unwrap());
    wait_until("the guest ran again", || scene.is_running());
}

/// H156.
#[test]
fn a_second_growth_resumes_a_guest_whose_first_had_both_its_processes_killed() {
    for last_order in ["stop", "qom-set"] {
        let scene = Scene::start(0, |home| home);
        let _grow = scene.grow_until(last_order, kill_both);
        scene.cluster.baton(&format!("volume grow disk --size 128M --qmp {}", scene.monitor)).ok();
        assert!(scene.is_running(), "the guest stays paused");
        assert_eq!(size_in_guest(&scene.monitor), 128 * MIB);

        ask(&scene.monitor, "stop");
        scene.cluster.baton(&format!("volume grow disk --size 192M --qmp {}", scene.monitor)).ok();
        assert!(!scene.is_running(), "an operator's pause was ended");
    }
}

#[test]
fn a_second_growth_leaves_a_guest_that_an_operator_has_resumed_and_paused_since() {
    let scene = Scene::start(0, |home| home);
    let _grow = scene.grow_until("block_resize", kill_both);
    // This guest is idle, so a reset stands for its progress.
    for order in ["cont", "stop", "system_reset", "cont", "stop"] {
        ask(&scene.monitor, order);
    }
    scene.cluster.baton(&format!("volume grow disk --size 128M --qmp {}", scene.monitor)).ok();
    assert!(!scene.is_running(), "an operator's pause was ended");
}

/// L924. The command is seen to ask for the note again, on a connection of its own each time.
#[test]
fn a_growth_waits_for_that_of_another_machine() {
    let scene = Scene::start(60, |home| home);
    let note = json!({ "qom-type": "authz-simple", "id": "baton-growth", "identity": "another" });
    order(&scene.monitor, json!({ "execute": "object-add", "arguments": note }));
    let [relay, spare] = ["relay", "spare"].map(|it| format!("{}.{it}", scene.monitor));
    let (listener, (tell, calls)) = (UnixListener::bind(&relay).unwrap(), mpsc::channel());
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let qemu = UnixStream::connect(&spare).unwrap();
            tell.send(()).ok();
            thread::scope(|scope| {
                scope.spawn(|| io::copy(&mut &qemu, &mut io::LineWriter::new(&client)));
                io::copy(&mut &client, &mut &qemu).ok();
                qemu.shutdown(Shutdown::Both).ok();
            });
        }
    });
    let mut grow = baton(&format!("volume grow disk --size 128M --qmp {relay}"));
    grow.env("BATON_API", scene.cluster.api()).env("BATON_TOKEN", scene.cluster.token());
    let mut grow = Background::spawn(&mut grow);
    wait_until("it had waited, or ended", {
        let (mut count, grow) = (0, &mut grow);
        move || {
            count += calls.try_iter().count();
            count > 6 || !grow.is_running()
        }
    });
    assert_eq!(size_in_guest(&scene.monitor), 64 * MIB);
    let note = json!({ "id": "baton-growth" });
    order(&scene.monitor, json!({ "execute": "object-del", "arguments": note }));
    grow.wait_for_success();
    assert_eq!(size_in_guest(&scene.monitor), 128 * MIB);
}

fn kill_both(command: Pid, pauser: Pid) {
    [command, pauser].into_iter().for_each(|it| kill_process(it, Signal::KILL).unwrap());
}

/// H105.
#[test]
fn a_paused_guest_waits_for_no_controller() {
    let scene = Scene::start(0, |home| home);
    scene.grow_with(|_, _| scene.cluster.process("c1").kill().unwrap()).wait_for_success();
    assert!(scene.is_running());
    assert_eq!(size_in_guest(&scene.monitor), 128 * MIB);
}

/// H105. The command would cut off the first, and the agent the second.
#[test]
fn a_qemu_that_could_not_connect_again_keeps_its_connection() {
    for scene in [Scene::start(0, |home| home), Scene::start(60, |_| ".")] {
        fs::remove_file(scene.folder.path().join("sockets")).unwrap();
        let grow = format!("volume grow disk --size 128M --qmp {}", scene.monitor);
        scene.cluster.baton(&grow).failed(4, "QEMU can't connect anew");
        assert!(scene.is_running());
        let metrics = crate::harness::fetch(&scene.cluster.process("h1").url("/metrics")).unwrap();
        assert!(metrics.contains("baton_host_clients 1"), "{metrics}");
    }
}
