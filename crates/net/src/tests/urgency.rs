//! What passes what, once a connection has more than its link can carry.

use baton_proto::peer::{Body, Envelope, PeerMessage, Round};
use baton_proto::{Blocks, Entry, Generation, Grant, HostId, Record, ReplicaId, SessionId};
use baton_proto::{Stamp, Version, Writer};

use super::flow::narrow_link_to;
use super::*;
use crate::frame::{Deframer, Framer};

const GRANT: Grant = Grant { generation: Generation(1), host: HostId(1) };
const WRITE_BLOCKS: u32 = 4;
const WRITE_BYTES: usize = WRITE_BLOCKS as usize * 4096;

fn envelope(volume: u64, body: Body) -> Message {
    let (volume, from, to, epoch) = (VolumeId(volume as _), ReplicaId(1), ReplicaId(2), Epoch(1));
    Message::Peer(PeerMessage::Replica(Envelope { volume, from, to, epoch, body }))
}

fn append(volume: u64, record: Record) -> Message {
    let (previous, entries) = (Stamp::default(), vec![Entry { stamp: Stamp::default(), record }]);
    envelope(volume, Body::Append { previous, entries, commit: 0, floor: 0 })
}

fn write(volume: u64, sequence: u64) -> Message {
    let writer = Writer { grant: GRANT, session: SessionId(1), sequence };
    let blocks = Blocks { first: 0, count: WRITE_BLOCKS };
    let payload = Payload::new(vec![7; WRITE_BYTES].into());
    append(volume, Record::Write { writer, blocks, payload, is_edge: false })
}

fn vote(volume: u64) -> Message {
    let committed = Stamp::default();
    envelope(volume, Body::VoteReply { round: Round::Vote, granted: true, committed })
}

fn confirm(volume: u64) -> Message {
    envelope(volume, Body::Confirm { round: 1 })
}

fn heartbeat() -> Message {
    Message::Peer(PeerMessage::Heartbeat(Box::default()))
}

/// One whose rounds have one write.
fn framer_with(messages: &[Message]) -> Framer {
    let mut framer = Framer::default();
    framer.round_bytes = Some(WRITE_BYTES);
    messages.iter().for_each(|it| framer.push(Version::NEWEST, it.clone()).unwrap());
    framer
}

fn take_batch(framer: &mut Framer) -> Vec<Message> {
    let (mut stream, mut found) = (Vec::new(), Vec::new());
    framer.take(usize::MAX, &mut stream);
    let deliver = |frame: &[u8], bulk| {
        found.push(Message::decode(&frame[1..])?.with_bulk(bulk)?);
        Ok(())
    };
    Deframer::default().feed(&stream, deliver).unwrap();
    found
}

/// The places in `sent` of the messages, as they leave.
fn order(mut framer: Framer, sent: &[Message]) -> Vec<usize> {
    let mut left = Vec::new();
    while !framer.is_empty() {
        left.extend(take_batch(&mut framer));
    }
    assert_eq!(framer.backlog_bytes(), 0);
    left.iter().map(|it| sent.iter().position(|sent| sent == it).unwrap()).collect()
}

#[test]
fn a_change_of_owner_passes_other_volumes_writes_and_takes_its_own_along() {
    let claim = append(2, Record::Claim(GRANT));
    let sent = [write(1, 0), write(1, 1), write(2, 0), write(1, 2), claim, write(2, 1)];
    assert_eq!(order(framer_with(&sent), &sent), [0, 2, 4, 1, 3, 5]);

    // The same, if some came while the connection was lent.
    for lent_at in 1..sent.len() {
        let mut framer = framer_with(&sent[..lent_at]);
        framer.append(framer_with(&sent[lent_at..]));
        assert_eq!(order(framer, &sent), [0, 2, 4, 1, 3, 5]);
    }
}

#[test]
fn a_read_gains_its_volumes_writes_no_place() {
    let sent = [write(1, 0), write(1, 1), write(2, 0), confirm(2), confirm(3)];
    assert_eq!(order(framer_with(&sent), &sent), [0, 4, 1, 2, 3]);
}

#[test]
fn heartbeats_get_through_only_with_data_between_them() {
    let mut framer = framer_with(&Vec::from_iter((0..5).map(|it| write(1, it))));
    assert_eq!(take_batch(&mut framer), [write(1, 0)]);
    for sequence in 1..5 {
        framer.push(Version::NEWEST, heartbeat()).unwrap();
        assert_eq!(take_batch(&mut framer), [heartbeat(), write(1, sequence)]);
    }
}

/// Left to itself, the kernel takes four megabytes, which is 12 s of this link.
#[test]
fn a_vote_waits_for_little_of_what_a_narrow_link_has_yet_to_carry() {
    let cluster = Cluster::new();
    let [mut far, mut node] = ["n1", "n2"].map(|name| cluster.start(Role::Node, name));
    far.dial_at(node.shard(), narrow_link_to(node.address()));
    let party = far.party;
    run_until([&mut far, &mut node], |[far, node]| far.is_up() && node.endpoint.is_up(party));
    // The sender keeps the link full, until it has seen that for some inspections.
    let mut sent = 0;
    node.samples = 0;
    while node.samples < 4 {
        node.endpoint.send(party, write(1, sent));
        sent += 1;
        run_until([&mut far, &mut node], |[far, _]| far.messages.len() as u64 + 40 > sent);
    }
    let arrived = far.messages.len();
    (sent..500).for_each(|it| node.endpoint.send(party, write(1, it)));
    node.turn();
    node.endpoint.send(party, vote(2));
    run_until([&mut far, &mut node], |[far, _]| far.messages.contains(&vote(2)));
    let first = far.messages.iter().position(|it| *it == vote(2)).unwrap() - arrived;
    assert!(first < 100, "{first} writes went first");
}
