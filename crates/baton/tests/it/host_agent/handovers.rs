//! `baton host restart`, and a restart by systemd. No client here ever connects anew (H302).

use std::io::{IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, thread};

use baton_api::{Attachment, Migration, socket_of};
use baton_local::{Program, Shape};
use baton_nbd_client::Client;
use baton_nbd_client::wire::{Command, REPLY_BYTES, Reply, Request, handshake};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::Signal;

use super::gauge;
use crate::harness::{BATON, Background, GIB, MIB, PATIENCE, TestCluster};
use crate::harness::{noise, temporary_folder, wait_until};
use crate::holds::held_write;

pub fn request(command: Command, cookie: u64, offset: u64, length: u64) -> [u8; 28] {
    Request { command, cookie, offset, length: length as u32 }.encode()
}

pub fn connect(uri: &str) -> UnixStream {
    let stream = Client::connect(uri).unwrap().into_stream();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream
}

pub fn take(stream: &mut UnixStream, length: usize) -> Vec<u8> {
    let mut data = vec![0; length];
    stream.read_exact(&mut data).unwrap();
    data
}

#[track_caller]
pub fn assert_answered(stream: &mut UnixStream, cookie: u64) {
    let reply = Reply::decode(&take(stream, REPLY_BYTES).try_into().unwrap()).unwrap();
    assert_eq!(reply, Reply { cookie, error: None });
}

#[test]
fn each_connection_goes_on_from_the_very_byte_with_no_controller() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let (old, new) = (noise(1, 8 * MIB as usize), noise(2, MIB as usize));
    Client::connect(uri).unwrap().write(0, &old).unwrap();
    cluster.process("c1").kill().unwrap();

    let mut greeted = UnixStream::connect(socket_of(uri).unwrap()).unwrap();
    let [mut reader, mut writer, mut header] = [(); 3].map(|()| connect(uri));
    reader.write_all(&request(Command::Read, 1, 0, 8 * MIB)).unwrap();
    assert_answered(&mut reader, 1);
    writer.write_all(&request(Command::Write, 2, 8 * MIB, MIB)).unwrap();
    let read_back = request(Command::Read, 3, 8 * MIB, MIB);
    for third in 0..3 {
        let part = |length: usize| third * length / 4..(third + 1) * length / 4;
        assert!(take(&mut reader, old.len() / 4) == old[part(old.len())]);
        writer.write_all(&new[part(new.len())]).unwrap();
        header.write_all(&read_back[part(28)]).unwrap();
        cluster.hand_over("h1").ok();
    }
    assert!(take(&mut reader, old.len() / 4) == old[old.len() / 4 * 3..]);
    writer.write_all(&new[new.len() / 4 * 3..]).unwrap();
    assert_answered(&mut writer, 2);
    header.write_all(&read_back[21..]).unwrap();
    assert_answered(&mut header, 3);
    assert!(take(&mut header, new.len()) == new);
    assert_eq!(handshake(&mut greeted, "disk").unwrap(), GIB);
}

#[test]
fn busy_clients_and_new_ones_see_no_error_and_no_wrong_byte() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        for place in (0..4).map(|it| it * 2 * MIB + 512) {
            scope.spawn(move || {
                let mut kept = Client::connect(uri).unwrap();
                for round in (1..).take_while(|_| !is_over.load(Relaxed)) {
                    // They overlap, and each is cut into several pieces.
                    let [first, last] = [0, 1].map(|it| noise(2 * round + it, 300 << 10));
                    kept.send_write(place, &first).unwrap();
                    kept.send_write(place, &last).unwrap();
                    (0..2).for_each(|_| drop(kept.receive().unwrap().1.unwrap()));
                    assert!(Client::connect(uri).unwrap().read(place, 300 << 10).unwrap() == last);
                }
            });
        }
        let _stop = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        let restart = || (0..5).for_each(|_| drop(cluster.hand_over("h1").ok()));
        thread::scope(|callers| {
            callers.spawn(restart);
            restart();
        });
    });
}

#[test]
fn writes_that_wait_for_a_majority_keep_their_order_though_their_client_has_left() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let [mut leaving, mut staying] = [(); 2].map(|()| Client::connect(uri).unwrap());
    ["n1", "n2"].into_iter().for_each(|node| cluster.process(node).pause().unwrap());
    leaving.send_write(0, &[1; 8192]).unwrap();
    leaving.send_disconnect().unwrap();
    drop(leaving);
    staying.send_write(4096, &[2; 4096]).unwrap();
    // Each takes its data, and one block more.
    wait_until("the agent had both", || gauge(&cluster, "baton_host_window_bytes ") == 5 * 4096);
    (0..2).for_each(|_| drop(cluster.hand_over("h1").ok()));
    ["n1", "n2"].into_iter().for_each(|node| cluster.process(node).resume().unwrap());
    staying.receive().unwrap().1.unwrap();
    assert!(staying.read(0, 8192).unwrap() == [[1; 4096], [2; 4096]].concat());
}

/// L450.
#[test]
fn a_detach_waits_for_the_writes_that_a_successor_has_taken_over() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    cluster.baton("volume limit disk --iops 1").ok();
    let (mut leaving, data) = (Client::connect(uri).unwrap(), noise(1, 8 * 4096));
    for (index, sectors) in data.chunks(512).enumerate() {
        leaving.send_write(index as u64 * 512, sectors).unwrap();
    }
    leaving.send_disconnect().unwrap();
    drop(leaving);
    let log = cluster.process("h1").entry().log;
    thread::scope(|scope| {
        let restart = scope.spawn(|| cluster.hand_over("h1").ok());
        // The gap is shorter than the harness's usual pause.
        while !restart.is_finished() && !fs::read_to_string(&log).unwrap().contains("handing over")
        {
            thread::yield_now();
        }
        assert!(cluster.api.delete("attachments/vm").status < 300);
    });
    cluster.baton("attachment create next --host h2 disk").ok();
    let uri = &cluster.api.get("attachments/next").ok::<Attachment>().exports["disk"];
    assert!(Client::connect(uri).unwrap().read(0, data.len() as u32).unwrap() == data);
}

#[test]
fn a_held_write_stays_held_and_ends_with_its_client() {
    let cluster = TestCluster::start();
    let old = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let new = &cluster.api.begin_held("m", "vm", "h2").exports["disk"];
    let mut source = Client::connect(old).unwrap();
    source.write(0, &[1; 8192]).unwrap();
    let mut doomed = Client::connect(new).unwrap();
    doomed.send_write(4096, &[2; 4096]).unwrap();
    let held = held_write(&cluster, new, 3);
    ["h1", "h2", "h2"].into_iter().for_each(|host| drop(cluster.hand_over(host).ok()));
    source.write(8192, &[4; 4096]).unwrap();
    assert_eq!(Client::connect(new).unwrap().read(0, 4096).unwrap()[0], 1);
    assert!(!held.is_finished());

    drop(doomed);
    cluster.api.step("m", "switch").ok::<Migration>();
    held.join().unwrap().unwrap();
    let found = Client::connect(new).unwrap().read(0, 3 * 4096).unwrap();
    assert!(found == [[3; 4096], [1; 4096], [4; 4096]].concat());
}

#[test]
fn the_program_now_at_its_path_takes_over_and_one_that_cannot_changes_nothing() {
    let bin = temporary_folder();
    let path = bin.path().join("baton");
    symlink(BATON, &path).unwrap();
    let cluster = TestCluster::running(&Shape::default(), &Program::at(&path));
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let mut client = Client::connect(uri).unwrap();
    let install = |script: &str| {
        fs::remove_file(&path).unwrap();
        fs::write(&path, format!("#!/bin/sh\n{script}\n")).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    };

    // As 0.3.0 answers.
    install("echo \"error: unexpected argument '--can-take-over' found\" >&2; exit 2");
    cluster.hand_over("h1").failed(1, "is of a release that can't take over");
    // It agrees, and has gone when it is to be started.
    install("rm \"$0\"");
    cluster.hand_over("h1").failed(1, "can't start the successor");
    cluster.hand_over("h1").failed(1, "can't run");
    client.write(0, &[1; 4096]).unwrap();

    symlink(BATON, &path).unwrap();
    let config = cluster.config_of("h1");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(&config, format!("devices = true\n{text}")).unwrap();
    cluster.hand_over("h1").failed(1, "the config has another");
    fs::write(&config, text).unwrap();

    let seen = bin.path().join("seen");
    install(&format!("echo \"$@\" >{}; exec {BATON} \"$@\"", seen.display()));
    cluster.hand_over("h1").ok();
    assert!(fs::read_to_string(seen).unwrap().ends_with(" --take-over\n"));
    assert_eq!(client.read(0, 4096).unwrap(), [1; 4096]);

    cluster.process("h1").kill().unwrap();
    assert!(client.read(0, 4096).is_err());
    cluster.hand_over("h1").failed(1, "can't reach an agent");
}

/// Plays systemd's part in starting the agent, with the descriptor that it has kept for it.
fn start_unit(config: &str, notices: &Path, stored: Option<&OwnedFd>) -> Background {
    let mut command = Background::command("sh -c");
    let passed =
        "exec 3<&0 0</dev/null; export LISTEN_PID=$$ LISTEN_FDS=1 LISTEN_FDNAMES=handover;";
    let passed = stored.map_or("", |_| passed);
    command.arg(format!("{passed} exec {BATON} host run --config {config}"));
    if let Some(stored) = stored {
        command.stdin(stored.try_clone().unwrap());
    }
    Background::spawn(command.env("NOTIFY_SOCKET", notices))
}

/// Waits for a notice with these words, and returns the descriptor that came with it.
fn await_notice(socket: &UnixDatagram, words: &str) -> Option<OwnedFd> {
    loop {
        let (mut text, mut space) = ([0; 256], [MaybeUninit::uninit(); 64]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC;
        recvmsg(socket, &mut [IoSliceMut::new(&mut text)], &mut control, flags).unwrap();
        if String::from_utf8_lossy(&text).contains(words) {
            let Some(RecvAncillaryMessage::ScmRights(mut sent)) = control.drain().next() else {
                return None;
            };
            return sent.next();
        }
    }
}

#[test]
fn systemd_keeps_the_connections_for_one_start_and_no_other() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    cluster.process("h1").kill().unwrap();
    let (config, folder) = (cluster.config_of("h1"), temporary_folder());
    let notices = folder.path().join("notify");
    let systemd = UnixDatagram::bind(&notices).unwrap();
    systemd.set_read_timeout(Some(PATIENCE)).unwrap();
    let start = |stored: Option<&OwnedFd>| {
        let agent = start_unit(&config, &notices, stored);
        await_notice(&systemd, "READY=1");
        agent
    };

    let agent = start(None);
    let mut client = Client::connect(uri).unwrap();
    assert!(agent.end_with(Signal::TERM).success());
    let stored = await_notice(&systemd, "FDSTORE=1").unwrap();
    client.send_write(0, &[1; 4096]).unwrap();
    let agent = start(Some(&stored));
    client.receive().unwrap().1.unwrap();

    // After a crash nobody knows the stream's place, whatever systemd has kept.
    agent.end_with(Signal::KILL);
    let agent = start(Some(&stored));
    assert!(client.read(0, 4096).is_err());

    // A unit that is only stopped has its store closed.
    let mut client = Client::connect(uri).unwrap();
    assert_eq!(client.read(0, 4096).unwrap(), [1; 4096]);
    assert!(agent.end_with(Signal::TERM).success());
    drop(await_notice(&systemd, "FDSTORE=1").unwrap());
    assert!(client.read(0, 4096).is_err());
}
