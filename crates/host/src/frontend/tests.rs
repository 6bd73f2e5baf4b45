//! Clients on real sockets, and an agent that may stall between its wait and its reads.

use std::io::Write;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use baton_proto::admin::{ExportedVolume, Limits};
use baton_proto::{Grant, HostId, NodeId, ShardId};

use super::room::ROOM_RETRY;
use super::*;
use crate::handover::{Outgoing, Parcel, State, decode, encode, open};

const GRANT: Grant = Grant { generation: Generation(1), host: HostId(1) };
const HANDSHAKE: &[u8] = b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x04disk";
const DISCONNECT: &[u8; 28] = b"\x25\x60\x95\x13\0\0\0\x02\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
const OLD_BYTES: u32 = 512;
const NEW_BYTES: u32 = 1024;

struct Host {
    poll: mio::Poll,
    frontend: Frontend,
    agent: Agent,
    _folder: tempfile::TempDir,
}

impl Host {
    fn new() -> Self {
        Self::with(false)
    }

    fn with(is_held: bool) -> Self {
        let (poll, folder) = (mio::Poll::new().unwrap(), tempfile::tempdir().unwrap());
        let sockets = Sockets::prepare(folder.path(), "c", None).unwrap();
        let (registry, metrics) = (poll.registry().try_clone(), Metrics::new(&mut <_>::default()));
        let mut frontend = Frontend::new(registry.unwrap(), Token(0), sockets, metrics);
        let volumes = vec![ExportedVolume {
            id: VolumeId(1),
            name: "disk".into(),
            size_blocks: 256,
            overhang: Default::default(),
            shards: vec![ShardId { node: NodeId(1), index: 0 }],
            limits: Limits::default(),
            limits_version: 0,
            salvages: 0,
            vhost_user: Default::default(),
        }];
        let export = Export {
            attachment: "vm".into(),
            grant: GRANT,
            claimed: !is_held,
            holds_writes: is_held,
            volumes,
            snapshot: None,
        };
        frontend.open(&export);
        let mut agent = Agent::new(0, Time(0));
        agent.export(Time(0), export).unwrap();
        agent.turn(Time(0));
        Self { poll, frontend, agent, _folder: folder }
    }

    fn connect(&mut self) -> UnixStream {
        let (ours, mut client) = UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        self.frontend.welcome(GRANT.generation, mio::net::UnixStream::from_std(ours));
        client.write_all(HANDSHAKE).unwrap();
        self.turn(|| {});
        client
    }

    fn turn(&mut self, in_a_stall: impl FnOnce()) {
        let mut events = mio::Events::with_capacity(8);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| self.frontend.handle_ready(event));
        in_a_stall();
        self.frontend.receive(Time(0), &mut self.agent, &mut [0; READ_BYTES]);
        self.frontend.send();
    }

    /// The lengths of the requests that the agent has been given, in order.
    fn taken(&self) -> Vec<u32> {
        let Requests { pending, last_id, .. } = &self.frontend.requests;
        (1..=*last_id).map(|id| pending[&id].request.length).collect()
    }
}

fn write(length: u32) -> Vec<u8> {
    let header = b"\x25\x60\x95\x13\0\0\0\x01";
    [header, &[0; 16][..], &length.to_be_bytes(), &vec![1; length as usize]].concat()
}

#[test]
fn a_write_in_a_connection_that_closes_during_a_stall_is_never_taken_after_a_newer_one() {
    for closed in [0, 1] {
        let mut host = Host::new();
        let clients = [host.connect(), host.connect()];
        let (mut gone, mut next) = (&clients[closed], &clients[1 - closed]);
        let (old, new) = (write(OLD_BYTES), write(NEW_BYTES));
        // Each has something to be read when the wait ends.
        for mut client in &clients {
            client.write_all(&old[..4]).unwrap();
        }
        host.turn(|| {
            gone.write_all(&old[4..]).unwrap();
            gone.shutdown(Shutdown::Both).unwrap();
            next.write_all(&new[4..]).unwrap();
        });
        host.turn(|| {});
        assert_eq!(host.taken().last(), Some(&NEW_BYTES), "client {closed} closed");
    }
}

#[test]
fn only_an_orderly_disconnect_has_its_writes_taken_and_those_go_before_any_newer_one() {
    for (closed, is_orderly) in [(0, true), (1, true), (0, false), (1, false)] {
        let mut host = Host::new();
        let clients = [host.connect(), host.connect()];
        let (mut gone, mut next) = (&clients[closed], &clients[1 - closed]);
        let new = write(NEW_BYTES);
        next.write_all(&new[..4]).unwrap();
        host.turn(|| {
            gone.write_all(&write(OLD_BYTES).repeat(2)).unwrap();
            gone.write_all(if is_orderly { DISCONNECT } else { &DISCONNECT[..27] }).unwrap();
            gone.shutdown(Shutdown::Both).unwrap();
            next.write_all(&new[4..]).unwrap();
        });
        (0..3).for_each(|_| host.turn(|| {}));
        let all = [OLD_BYTES, OLD_BYTES, NEW_BYTES];
        assert_eq!(host.taken(), all[if is_orderly { 0 } else { 2 }..], "client {closed} closed");
    }
}

/// L64.
#[test]
fn the_lifting_of_a_hold_drops_a_client_whose_end_has_yet_to_be_read() {
    let ends: [fn(&mut UnixStream) -> io::Result<()>; 2] =
        [|it| it.shutdown(Shutdown::Write), |it| it.write_all(DISCONNECT)];
    for end in ends {
        let mut host = Host::new();
        let [mut leaving, mut staying] = [host.connect(), host.connect()];
        leaving.write_all(&write(OLD_BYTES)).unwrap();
        end(&mut leaving).unwrap();
        staying.write_all(&write(NEW_BYTES)).unwrap();
        host.frontend.release(Time(0), GRANT.generation, &mut host.agent);
        host.turn(|| {});
        assert_eq!(host.taken(), [NEW_BYTES]);
    }
}

#[test]
fn two_connections_to_one_disk_are_both_served_though_one_has_finished_sending() {
    let mut host = Host::new();
    let (mut finished, mut other) = (host.connect(), host.connect());
    finished.write_all(&write(OLD_BYTES)).unwrap();
    finished.shutdown(Shutdown::Write).unwrap();
    other.write_all(&write(NEW_BYTES)).unwrap();
    host.turn(|| {});
    assert_eq!(host.taken().len(), 2);
}

#[test]
fn only_a_devices_write_waits_for_room_and_only_while_its_connection_lasts() {
    for is_device in [false, true] {
        let mut host = Host::new();
        host.frontend.has_devices = is_device;
        let mut client = host.connect();
        client.write_all(&write(NEW_BYTES)).unwrap();
        host.turn(|| {});
        host.frontend.finish(Time(0), 1, Err(IoError::NoSpace));
        assert_eq!(host.frontend.requests.pending.contains_key(&1), is_device);

        host.frontend.receive(Time(0) + ROOM_RETRY, &mut host.agent, &mut [0; READ_BYTES]);
        assert!(host.frontend.requests.held.is_empty());
        assert_eq!(host.frontend.requests.pending.contains_key(&1), is_device);

        host.frontend.finish(Time(0) + ROOM_RETRY, 1, Err(IoError::NoSpace));
        drop(client);
        host.frontend.receive(Time(0) + 2 * ROOM_RETRY, &mut host.agent, &mut [0; READ_BYTES]);
        assert!(host.frontend.requests.pending.is_empty());
    }
}

/// The kernel sends nothing more, not even a read or a trim, while this many requests are unanswered.
const DEVICE_TAGS: usize = 128;

#[test]
fn writes_that_wait_for_room_leave_a_device_a_tag_for_reads_and_trims() {
    baton_known_bug::known_bug!("H347" fails with "no tag is left");
    let mut host = Host::new();
    host.frontend.has_devices = true;
    let mut client = host.connect();
    for id in 1..=DEVICE_TAGS as u64 {
        client.write_all(&write(NEW_BYTES)).unwrap();
        host.turn(|| {});
        host.frontend.finish(Time(0), id, Err(IoError::NoSpace));
    }
    assert!(host.frontend.requests.pending.len() < DEVICE_TAGS, "no tag is left");
}

/// It has each kind of client and of request. The next release must take over from this one.
#[test]
fn the_handovers_match_the_samples() {
    let make = |folder: &std::path::Path| {
        let mut host = Host::new();
        let [mut busy, mut halfway] = [host.connect(), host.connect()];
        let (ours, _greeted) = mio::net::UnixStream::pair().unwrap();
        host.frontend.welcome(GRANT.generation, ours);
        for command in [0, 4, 6] {
            let mut request = write(4096);
            request[7] = command;
            busy.write_all(&request[..28]).unwrap();
        }
        busy.write_all(&write(NEW_BYTES)).unwrap();
        halfway.write_all(&write(OLD_BYTES)[..100]).unwrap();
        host.turn(|| {});
        let state = State {
            packed_at: Time(1),
            exports: serde_json::to_string(&[host.agent.exported(GRANT.generation)]).unwrap(),
            shut_outs: Some("[]".into()),
            agent: host.agent.hand_over(),
            frontend: host.frontend.save(&mut Outgoing::default()),
            libvirt: None,
            caller: None,
        };
        std::fs::write(folder.join("state"), encode(&state).unwrap()).unwrap();
    };
    baton_samples::archive("handover", make, |folder, _| {
        let state: State = decode(&std::fs::read(folder.join("state")).unwrap()).unwrap();
        let handed = format!("{:?}", state.agent);
        for io in ["Read {", "keeps_space: false", "Write {"] {
            assert!(handed.contains(io), "{handed}");
        }
        let mut host = Host::new();
        let ends = [(); 3].map(|()| UnixStream::pair().unwrap());
        let mut outgoing = Outgoing::default();
        ends.iter().for_each(|(ours, _)| _ = outgoing.add(ours));
        let ((), mut incoming) = open(Parcel::pack(&(), &outgoing).unwrap()).unwrap();
        host.agent.take_over(state.agent);
        host.frontend.restore(state.frontend, &mut incoming).unwrap();
        assert_eq!(host.taken(), [4096, 4096, 4096, NEW_BYTES]);
        assert_eq!(host.frontend.clients.values().filter_map(Client::volume).count(), 2);
    });
}

/// L1240.
#[test]
fn a_devices_write_that_has_passed_one_that_lacked_room_is_done_again_behind_that() {
    let mut host = Host::new();
    host.frontend.has_devices = true;
    let mut device = host.connect();
    device.write_all(&[write(OLD_BYTES), write(NEW_BYTES)].concat()).unwrap();
    host.turn(|| {});
    let (Host { frontend, agent, .. }, later) = (&mut host, Time(0) + ROOM_RETRY);
    frontend.finish(Time(0), 1, Err(IoError::NoSpace));
    frontend.finish(Time(0), 2, Ok(Completion::Ok));
    for (id, held) in [(1, &[2][..]), (2, &[])] {
        frontend.receive(later, agent, &mut [0; READ_BYTES]);
        assert!(frontend.requests.pending.contains_key(&2), "it is acknowledged too soon");
        assert_eq!(frontend.requests.held, held);
        frontend.finish(later, id, Ok(Completion::Ok));
    }
    assert!(frontend.requests.pending.is_empty());
}

#[test]
fn held_writes_are_not_all_sent_again_to_nodes_that_are_still_full() {
    baton_known_bug::known_bug!("H1122" fails with "all are sent again");
    let mut host = Host::new();
    host.frontend.has_devices = true;
    let mut device = host.connect();
    for id in 1..=8u64 {
        let mut request = write(4096);
        request[16..24].copy_from_slice(&(4096 * id).to_be_bytes());
        device.write_all(&request).unwrap();
        host.turn(|| {});
        host.frontend.finish(Time(0), id, Err(IoError::NoSpace));
    }
    let Host { frontend, agent, .. } = &mut host;
    assert_eq!(frontend.requests.held.len(), 8);
    frontend.receive(Time(0) + ROOM_RETRY, agent, &mut [0; READ_BYTES]);
    assert!(!frontend.requests.held.is_empty(), "all are sent again");
}

/// The device keeps four writes of the same bytes in flight, and only the first lacks room.
#[test]
fn overlapping_writes_catch_up_once_there_is_room() {
    baton_known_bug::known_bug!("T1303" fails with "they never catch up");
    let mut host = Host::new();
    host.frontend.has_devices = true;
    let mut device = host.connect();
    let mut result = Err(IoError::NoSpace);
    for _ in 0..100 {
        (host.frontend.requests.pending.len()..4)
            .for_each(|_| device.write_all(&write(NEW_BYTES)).unwrap());
        host.turn(|| {});
        let Host { frontend, agent, .. } = &mut host;
        frontend.receive(Time(0) + ROOM_RETRY, agent, &mut [0; READ_BYTES]);
        let Requests { pending, held, .. } = &frontend.requests;
        let mut tried = Vec::from_iter(pending.keys().copied().filter(|it| !held.contains(it)));
        tried.sort_unstable();
        for id in tried {
            frontend.finish(Time(0), id, std::mem::replace(&mut result, Ok(Completion::Ok)));
        }
    }
    assert!(host.frontend.requests.held.is_empty(), "they never catch up");
}

/// T1303.
#[test]
fn a_write_that_is_held_behind_another_has_that_one_tried_at_once() {
    let mut host = Host::new();
    host.frontend.has_devices = true;
    let mut device = host.connect();
    device.write_all(&[write(OLD_BYTES), write(NEW_BYTES)].concat()).unwrap();
    host.turn(|| {});
    let Host { frontend, agent, .. } = &mut host;
    frontend.finish(Time(0), 1, Err(IoError::NoSpace));
    frontend.finish(Time(0), 2, Ok(Completion::Ok));
    frontend.receive(Time(0), agent, &mut [0; READ_BYTES]);
    assert_eq!(frontend.requests.held, [2]);
}

/// The ids of the requests that the agent has.
fn given(host: &Host) -> Vec<u64> {
    let Requests { pending, last_id, overlaps, .. } = &host.frontend.requests;
    (1..=*last_id).filter(|id| pending.contains_key(id) && !overlaps.is_waiting(*id)).collect()
}

/// L1301.
#[test]
fn a_write_waits_for_another_connections_of_the_same_bytes_even_through_a_handover() {
    for has_devices in [false, true] {
        let mut old = Host::new();
        old.frontend.has_devices = has_devices;
        let clients = [old.connect(), old.connect()];
        for mut client in [&clients[0], &clients[1], &clients[1]] {
            client.write_all(&write(NEW_BYTES)).unwrap();
            old.turn(|| {});
        }
        assert_eq!(given(&old), [1]);

        let (mut host, mut outgoing) = (Host::new(), Outgoing::default());
        let saved = old.frontend.save(&mut outgoing);
        let (saved, mut incoming) = open(Parcel::pack(&saved, &outgoing).unwrap()).unwrap();
        host.agent.take_over(old.agent.hand_over());
        host.frontend.restore(saved, &mut incoming).unwrap();
        host.turn(|| {});
        assert_eq!(given(&host), [1]);
        for id in [1, 2] {
            host.frontend.finish(Time(0), id, Ok(Completion::Ok));
            assert!(host.frontend.can_receive(&host.agent));
            host.turn(|| {});
            assert_eq!(given(&host), [id + 1]);
        }
    }
}

#[test]
fn a_write_that_waits_for_another_connections_goes_to_the_agent_as_its_client_leaves() {
    let mut host = Host::new();
    let clients = [host.connect(), host.connect()];
    for mut client in &clients {
        client.write_all(&write(NEW_BYTES)).unwrap();
        host.turn(|| {});
    }
    (&clients[1]).write_all(DISCONNECT).unwrap();
    host.turn(|| {});
    assert_eq!(given(&host), [1, 2]);
}

/// Its guest has ended, and neither libvirt nor its hook has said so. The device's connection stays open.
#[test]
fn a_devices_held_write_is_not_let_go_for_a_guest_that_has_ended_unseen() {
    baton_known_bug::known_bug!("L921" fails with "a dead guest's write is on its way");
    let mut host = Host::with(true);
    host.frontend.has_devices = true;
    let mut device = host.connect();
    device.write_all(&write(OLD_BYTES)).unwrap();
    host.turn(|| {});
    assert!(host.agent.is_held(GRANT.generation));
    host.frontend.release(Time(0), GRANT.generation, &mut host.agent);
    assert!(given(&host).is_empty(), "a dead guest's write is on its way");
}

/// L1524.
#[test]
fn a_growth_keeps_no_device_from_resending_its_requests() {
    let mut host = Host::new();
    host.frontend.has_devices = true;
    let mut device = host.connect();
    let resends = crate::client::Resends::new(Time(0), <_>::default(), 1);
    host.frontend.clients.values_mut().next().unwrap().resends = Some(Box::new(resends));
    _ = host.frontend.lend(DiskKey { volume: VolumeId(1), generation: GRANT.generation }, false);
    device.write_all(&write(OLD_BYTES)).unwrap();
    host.turn(|| {});
    assert!(!host.frontend.clients.values().any(Client::is_unused), "it has not been read");
}
