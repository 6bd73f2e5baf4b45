//! A guest's connection outlives a crash of its agent (H302, L918). No client here ever connects anew.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{env, fs, thread};

use baton_api::{Attachment, Migration, socket_of};
use baton_nbd_client::wire::{Command, REPLY_BYTES, Reply};
use baton_nbd_client::{Client, Errno};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use super::gauge;
use super::handovers::{assert_answered, connect, request, take};
use crate::harness::{GIB, MIB, TestCluster, noise, wait_until};

/// A cluster with one disk on h1, for which this process passes as a QEMU.
fn start() -> (TestCluster, String) {
    fs::write("/proc/self/comm", "qemu-system-it").unwrap();
    let cluster = TestCluster::start();
    let uri = cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    (cluster, uri)
}

#[test]
fn a_guests_qemu_cannot_open_another_guests_disk() {
    baton_known_bug::known_bug!("K995" fails with "has opened another's");
    let (cluster, uri) = start();
    let others = cluster.api.vm("other", "h1", &["others"], GIB).exports["others"].clone();
    let _own = connect(&uri);
    assert!(Client::connect(&others).is_err(), "one guest's QEMU has opened another's disk");
}

fn await_holder(cluster: &TestCluster, connections: usize) {
    wait_until("the holder had the connections", || cluster.held_connections("h1") == connections);
}

fn crash(cluster: &TestCluster) {
    cluster.process("h1").kill().unwrap();
    cluster.revive("h1");
}

#[track_caller]
fn assert_closed(stream: &mut UnixStream) {
    let read = stream.read(&mut [0]).map_err(|it| it.kind());
    assert!(matches!(read, Ok(0) | Err(std::io::ErrorKind::ConnectionReset)), "{read:?}");
}

#[test]
fn each_connection_goes_on_from_the_very_byte() {
    let (cluster, uri) = start();
    let (old, new) = (noise(1, 8 * MIB as usize), noise(2, MIB as usize));
    let [mut reader, mut writer, mut header] = [(); 3].map(|()| connect(&uri));
    writer.write_all(&[&request(Command::Write, 0, 0, 8 * MIB)[..], &old].concat()).unwrap();
    assert_answered(&mut writer, 0);
    await_holder(&cluster, 3);

    reader.write_all(&request(Command::Read, 1, 0, 8 * MIB)).unwrap();
    assert_answered(&mut reader, 1);
    writer.write_all(&request(Command::Write, 2, 8 * MIB, MIB)).unwrap();
    let read_back = request(Command::Read, 3, 8 * MIB, MIB);
    for third in 0..3 {
        let part = |length: usize| third * length / 4..(third + 1) * length / 4;
        assert!(take(&mut reader, old.len() / 4) == old[part(old.len())]);
        writer.write_all(&new[part(new.len())]).unwrap();
        header.write_all(&read_back[part(28)]).unwrap();
        // The next agent makes new records of what it is handed.
        if third == 1 {
            cluster.hand_over("h1").ok();
            await_holder(&cluster, 3);
        }
        crash(&cluster);
    }
    assert!(take(&mut reader, old.len() / 4) == old[old.len() / 4 * 3..]);
    writer.write_all(&new[new.len() / 4 * 3..]).unwrap();
    assert_answered(&mut writer, 2);
    header.write_all(&read_back[21..]).unwrap();
    assert_answered(&mut header, 3);
    assert!(take(&mut header, new.len()) == new);
}

/// Each half of its place in turn gets writes and trims that overlap, while the other is read and checked.
fn keep_busy(mut stream: UnixStream, number: u64, rounds: &AtomicU64, is_over: &AtomicBool) {
    const HALF: usize = 512 << 10;
    let (mut random, mut model) = (Pcg64::seed_from_u64(number), vec![0; 2 * HALF]);
    let (base, mut cookies) = (number * 2 * MIB, 0..);
    for written in [0, HALF].into_iter().cycle().take_while(|_| !is_over.load(Relaxed)) {
        let (mut awaited, mut bytes) = (BTreeMap::new(), Vec::new());
        let mut send = |command, place: std::ops::Range<usize>, data: &[u8]| {
            let (cookie, offset) = (cookies.next().unwrap(), base + place.start as u64);
            bytes
                .extend([&request(command, cookie, offset, place.len() as u64)[..], data].concat());
            awaited.insert(cookie, if command == Command::Read { place } else { 0..0 });
        };
        for quarter in (HALF - written..).step_by(HALF / 4).take(4) {
            for _ in 0..random.random_range(0..4) {
                let most = [1, 8, 64, 800][random.random_range(0..4)];
                let length = 512 * random.random_range(1..=most);
                let start = written + 512 * random.random_range(0..=(HALF - length) / 512);
                let is_trim = random.random_ratio(1, 6);
                let data = if is_trim { vec![0; length] } else { noise(random.random(), length) };
                model[start..start + length].copy_from_slice(&data);
                match is_trim {
                    true => send(Command::WriteZeroes, start..start + length, &[]),
                    false => send(Command::Write, start..start + length, &data),
                }
            }
            send(Command::Read, quarter..quarter + HALF / 4, &[]);
        }
        let mut unsent = &bytes[..];
        while !unsent.is_empty() {
            let some = unsent.split_off(..random.random_range(1..=unsent.len())).unwrap();
            stream.write_all(some).unwrap();
        }
        while !awaited.is_empty() {
            let reply = Reply::decode(&take(&mut stream, REPLY_BYTES).try_into().unwrap()).unwrap();
            let place = awaited.remove(&reply.cookie).expect("each request gets one reply");
            assert_eq!(reply.error, None);
            assert!(take(&mut stream, place.len()) == model[place.clone()], "{number}: {place:?}");
        }
        rounds.fetch_add(1, Relaxed);
    }
}

/// `BATON_KILLS` makes it longer.
#[test]
fn busy_guests_see_no_error_and_no_wrong_byte_whenever_their_agent_or_its_holder_is_killed() {
    let (cluster, uri) = start();
    let kills = env::var("BATON_KILLS").map_or(20, |it| it.parse().unwrap());
    let (rounds, is_over, mut random) = (&AtomicU64::new(0), &AtomicBool::new(false), rand::rng());
    let (streams, agent) = ([(); 4].map(|()| connect(&uri)), cluster.process("h1"));
    await_holder(&cluster, 4);
    thread::scope(|scope| {
        let _stop = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        let start =
            |(stream, number)| scope.spawn(move || keep_busy(stream, number, rounds, is_over));
        let guests = Vec::from_iter(streams.into_iter().zip(0..).map(start));
        for kill in 0..kills {
            if kill % 100 == 10 {
                cluster.kill_holder("h1");
                await_holder(&cluster, 4);
            }
            agent.kill().and_then(|()| agent.start()).unwrap();
            // Some are killed as they start, or as they replay.
            if kill % 4 != 0 {
                let goal = rounds.load(Relaxed) + 4;
                wait_until("the guests went on", || {
                    assert!(!guests.iter().any(|it| it.is_finished()), "at kill {kill}");
                    rounds.load(Relaxed) >= goal
                });
            }
            thread::sleep(Duration::from_micros(random.random_range(0..30_000)));
        }
    });
    println!("{} rounds", rounds.load(Relaxed));
}

/// A replay of the first would undo the second.
#[test]
fn a_write_is_not_acknowledged_before_an_earlier_one_that_it_overlaps() {
    let (cluster, uri) = start();
    let mut client = Client::connect(&uri).unwrap();
    // The first must read its last block, while the second need read none.
    for round in 1..=20 {
        let first = client.send_write(0, &vec![round; 4 * MIB as usize + 512]).unwrap();
        client.send_write(0, &[0; 4096]).unwrap();
        assert_eq!(client.receive().unwrap().0, first);
        client.receive().unwrap().1.unwrap();
    }
    drop(client);
    await_holder(&cluster, 0);
}

/// Returns a client whose zeroing has cleared the disk's first block, and will take seconds more, and another client.
fn begin_slow_zeroing(cluster: &TestCluster, uri: &str) -> (UnixStream, Client) {
    let (mut zeroing, mut other) = (connect(uri), Client::connect(uri).unwrap());
    other.write(0, &vec![1; 4 * MIB as usize]).unwrap();
    cluster.baton("volume limit disk --bandwidth 1M").ok();
    zeroing.write_all(&slow_zeroing()).unwrap();
    wait_until("it had begun", || other.read(0, 512).unwrap()[0] == 0);
    (zeroing, other)
}

/// It has the flag `NO_HOLE`.
fn slow_zeroing() -> Vec<u8> {
    let mut zeroing = request(Command::WriteZeroes, 1, 0, 4 * MIB).to_vec();
    zeroing[5] = 2;
    zeroing
}

#[test]
fn a_guests_small_write_does_not_wait_for_all_of_a_slow_zeroing() {
    baton_known_bug::known_bug!("T1525" fails with "has waited for the whole zeroing");
    let (cluster, uri) = start();
    let (mut guest, _other) = begin_slow_zeroing(&cluster, &uri);
    guest.write_all(&[&request(Command::Write, 2, 0, 4096)[..], &[2; 4096]].concat()).unwrap();
    let cookie = take(&mut guest, REPLY_BYTES)[8..].to_vec();
    assert!(cookie == 2u64.to_be_bytes(), "it has waited for the whole zeroing");
}

/// L1301.
#[test]
fn a_write_is_not_acknowledged_while_another_connections_could_land_on_it_again() {
    let cluster = TestCluster::start();
    let uri = cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    let (mut zeroing, mut other) = begin_slow_zeroing(&cluster, &uri);
    other.write(0, &[2; 4096]).unwrap();
    zeroing.set_nonblocking(true).unwrap();
    assert!(zeroing.read(&mut [0; REPLY_BYTES]).is_ok(), "its client would send it again");
}

/// The client does what a QEMU with a `reconnect-delay` does.
#[test]
fn a_write_that_its_client_sends_again_after_a_crash_does_not_land_on_a_later_one() {
    baton_known_bug::known_bug!("L1301" fails with "has landed twice");
    let cluster = TestCluster::start();
    let uri = cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    let _clients = begin_slow_zeroing(&cluster, &uri);
    crash(&cluster);
    cluster.baton("volume limit disk --bandwidth 0").ok();
    let (mut other, mut again) = (Client::connect(&uri).unwrap(), connect(&uri));
    other.write(0, &[2; 4096]).unwrap();
    again.write_all(&slow_zeroing()).unwrap();
    assert_answered(&mut again, 1);
    assert!(other.read(0, 512).unwrap()[0] == 2, "the zeroing has landed twice");
}

#[test]
fn a_replayed_write_that_meets_the_fence_may_have_landed_and_says_so() {
    let (cluster, uri) = start();
    let mut client = Client::connect(&uri).unwrap();
    client.write(0, &[1; 4096]).unwrap();
    await_holder(&cluster, 1);
    let (nodes, window) = (["n1", "n2"].map(|it| cluster.process(it)), "baton_host_window_bytes ");
    nodes.iter().for_each(|it| it.pause().unwrap());
    client.send_write(0, &[2; 4096]).unwrap();
    wait_until("the agent had it", || gauge(&cluster, window) > 0);
    cluster.process("h1").kill().unwrap();
    nodes.iter().for_each(|it| it.resume().unwrap());

    cluster.api.begin("rescue", "vm", "h2");
    let there = &cluster.api.step("rescue", "finish").ok::<Migration>().exports["disk"];
    let mut next = Client::connect(there).unwrap();
    next.write(0, &[3; 4096]).unwrap();
    cluster.revive("h1");
    // Or its export has been closed first.
    assert!(client.receive().ok().is_none_or(|it| it.1 == Err(Errno::IO)));
    assert_eq!(next.read(0, 4096).unwrap(), [3; 4096]);
}

#[test]
fn what_a_guest_has_left_as_it_died_is_not_replayed() {
    let (cluster, uri) = start();
    let mut dead = Client::connect(&uri).unwrap();
    await_holder(&cluster, 1);
    cluster.process("h1").kill().unwrap();
    dead.send_write(0, &[1; 4096]).unwrap();
    drop(dead);
    cluster.revive("h1");
    assert_eq!(Client::connect(&uri).unwrap().read(0, 4096).unwrap(), [0; 4096]);
}

#[test]
fn a_detach_closes_a_connection_that_the_holder_has() {
    let (cluster, uri) = start();
    let mut stream = connect(&uri);
    await_holder(&cluster, 1);
    crash(&cluster);
    assert!(cluster.api.get("attachments/vm").ok::<Attachment>().exports["disk"] == uri);
    cluster.baton("attachment delete vm --force").ok();
    assert_closed(&mut stream);
    await_holder(&cluster, 0);
}

#[test]
fn a_connection_that_no_agent_will_ask_for_closes() {
    let (cluster, uri) = start();
    let mut stream = connect(&uri);
    await_holder(&cluster, 1);
    cluster.process("h1").kill().unwrap();
    // As 0.4.0 does.
    let socket = socket_of(&uri).unwrap();
    fs::remove_file(socket).unwrap();
    let _stranger = UnixListener::bind(socket).unwrap();
    // Sooner than a guest's would if no agent came at all.
    stream.set_read_timeout(Some(Duration::from_secs(14))).unwrap();
    assert_closed(&mut stream);
    wait_until("the holder had ended", || cluster.holders("h1").is_empty());
}
