use std::io::{self, Read, Write};
use std::net::TcpListener;
use std::thread;

use baton_proto::{Blocks, Generation, Grant, HostId, Op, Record, Request, SessionId, Writer};
use rustls::{CipherSuiteCommon, SupportedCipherSuite, Tls13CipherSuite};
use socket2::{Domain, Socket, Type};

use super::*;

fn exchange_many(host: &mut Member, node: &mut Member) {
    let sizes = [0, 1, 4, 1000, 64, 1, 1, 3].into_iter().cycle();
    let sent: Vec<_> = (0..40).zip(sizes).map(|(tag, blocks)| data(tag, blocks)).collect();
    for message in &sent {
        host.endpoint.send(node.party, message.clone());
        node.endpoint.send(host.party, message.clone());
    }
    run_until([host, node], |both| both.iter().all(|end| end.messages.contains(&sent[39])));
    host.messages.retain(|message| *message != Message::Pong);
    assert!(host.messages == sent && node.messages == sent);
    assert_eq!((&host.links[..], &node.links[..]), (&[Link::Up][..], &[Link::Up][..]));
}

#[test]
fn messages_of_every_size_arrive_in_order_through_full_sockets() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    exchange_many(&mut host, &mut node);
    assert_eq!(node.endpoint.identity(host.party), Some(&Identity::new(Role::Host, "h1")));
}

#[test]
fn a_connection_outlives_its_keys() {
    let real = rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap();
    let common = CipherSuiteCommon { confidentiality_limit: 100, ..real.common };
    let suite =
        SupportedCipherSuite::Tls13(Box::leak(Box::new(Tls13CipherSuite { common, ..*real })));
    let cluster = Cluster::new();
    let [mut host, mut node] = [(Role::Host, "h1"), (Role::Node, "n1")].map(|(role, name)| {
        let credentials = Credentials::load_for(&cluster.issue(role, name), suite);
        cluster.start_at(&credentials, Place { address: LOOPBACK, listen: Some(0), shard: 0 })
    });
    connect(&mut host, &mut node);
    exchange_many(&mut host, &mut node);
}

#[test]
fn a_host_that_is_paused_alone_gets_pongs_until_it_is_resumed() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    node.endpoint.pause_host(host.party);
    node.endpoint.resume_hosts_if(|party| party != host.party);
    (0..100).for_each(|_| host.endpoint.send(node.party, data(0, 64)));
    run_until([&mut host, &mut node], |[host, _]| host.messages.len() == 5);
    assert!(host.messages.iter().all(|it| *it == Message::Pong) && node.messages.is_empty());

    node.endpoint.resume_hosts_if(|_| true);
    run_until([&mut host, &mut node], |[_, node]| node.messages.len() == 100);
    assert_eq!(host.links, [Link::Up]);
}

#[test]
fn a_host_that_is_pushed_back_gets_pongs_and_keeps_its_connection() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    node.endpoint.pause_hosts(true);
    let message = data(0, 64);
    (0..100).for_each(|_| host.endpoint.send(node.party, message.clone()));
    run_until([&mut host, &mut node], |[host, _]| host.messages.len() == 25);
    assert!(host.messages.iter().all(|message| *message == Message::Pong));
    assert!(node.messages.is_empty());

    node.endpoint.pause_hosts(false);
    run_until([&mut host, &mut node], |[_, node]| node.messages.len() == 100);
    assert_eq!(host.links, [Link::Up]);
}

#[test]
fn a_flooding_host_delays_neither_a_shard_nor_another_host() {
    let cluster = Cluster::new();
    let (mut flooder, mut node) = host_and_node(&cluster);
    let (mut host, mut peer) = (cluster.start(Role::Host, "h2"), cluster.start(Role::Node, "n2"));
    connect(&mut host, &mut node);
    connect(&mut peer, &mut node);
    (0..2000).for_each(|tag| flooder.endpoint.send(node.party, data(tag, 1)));
    host.endpoint.send(node.party, Message::Ping);
    peer.endpoint.send(node.party, Message::Pong);
    [&mut flooder, &mut host, &mut peer, &mut node].into_iter().for_each(Member::turn);
    assert_eq!(node.messages[0], Message::Pong);
    assert!(node.messages.contains(&Message::Ping));
    assert!(node.messages.len() < 200);
}

#[test]
fn a_host_that_reads_nothing_is_cut_off_before_it_costs_too_much_memory() {
    let cluster = Cluster::new();
    let (host, mut node) = host_and_node(&cluster);
    let message = data(0, 256);
    for _ in 0..120 {
        node.endpoint.send(host.party, message.clone());
        node.turn();
    }
    assert_eq!(node.links, [Link::Up, Link::Down]);
    assert_eq!(node.endpoint.stats().overflowed, 1);
}

#[test]
fn tiny_messages_count_for_the_memory_that_they_take_in_the_queue() {
    let cluster = Cluster::new();
    let (host, mut node) = host_and_node(&cluster);
    (0..(120 << 20) / size_of::<Message>())
        .for_each(|_| node.endpoint.send(host.party, Message::Pong));
    assert_eq!(node.endpoint.stats().overflowed, 1);
}

const GRANT: Grant = Grant { generation: Generation(1), host: HostId(1) };
const LONGEST: Blocks = Blocks { first: 0, count: 64 };

fn request(tag: u64, relay: bool, op: Op) -> Message {
    let (volume, seen) = (VolumeId(1), Default::default());
    Message::Request(Request { tag, volume, seen, relay, backlog_ms: 0, op })
}

fn read(tag: u64, relay: bool) -> Message {
    request(tag, relay, Op::Read { grant: GRANT, blocks: LONGEST })
}

fn write(tag: u64, payload: &Payload) -> Message {
    let writer = Writer { grant: GRANT, session: SessionId(1), sequence: tag };
    let write = Record::Write { writer, blocks: LONGEST, payload: payload.clone(), is_edge: false };
    request(tag, false, Op::Commit(write))
}

/// A turn in which each request is answered at once. Returns how many were.
fn serve(node: &mut Member, answer: &Message) -> usize {
    node.poll();
    node.endpoint.receive(now());
    let mut served = 0;
    while let Some(event) = node.endpoint.poll_event() {
        if let Event::Message(host, Message::Request(_)) = event {
            node.endpoint.send(host, answer.clone());
            served += 1;
        }
    }
    node.endpoint.flush(now());
    served
}

#[test]
fn a_host_that_asks_for_more_than_a_backlog_may_hold_waits_alone_and_gets_it_all() {
    let cluster = Cluster::new();
    let (mut greedy, mut node) = host_and_node(&cluster);
    let (mut host, answer) = (cluster.start(Role::Host, "h2"), data(0, 64));
    connect(&mut host, &mut node);
    (0..1000).for_each(|tag| greedy.endpoint.send(node.party, read(tag, false)));
    greedy.turn();
    let served: usize = (0..100).map(|_| serve(&mut node, &answer)).sum();
    assert!((1..200).contains(&served), "{served} were served");

    host.endpoint.send(node.party, read(0, false));
    run_until([&mut host], |[host]| {
        serve(&mut node, &answer);
        host.messages.contains(&answer)
    });
    run_until([&mut greedy], |[greedy]| {
        serve(&mut node, &answer);
        greedy.messages.iter().filter(|it| **it != Message::Pong).count() == 1000
    });
    assert_eq!(greedy.links, [Link::Up]);
}

#[test]
fn hosts_that_have_stopped_do_not_keep_the_room_that_another_needs() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    let mut stopped = ["h2", "h3", "h4"].map(|name| cluster.start(Role::Host, name));
    stopped.iter_mut().for_each(|it| connect(it, &mut node));
    let answer = data(0, 256);
    for it in &stopped {
        (0..60).for_each(|_| node.endpoint.send(it.party, answer.clone()));
    }
    host.endpoint.send(node.party, Message::Ping);
    run_until([&mut host, &mut node], |[_, node]| node.messages == [Message::Ping]);
    assert!(node.endpoint.stats().overflowed > 0);
    assert_eq!(host.links, [Link::Up]);
}

#[test]
fn beside_hosts_that_lag_another_is_served_a_little_at_a_time() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    let mut lagging = ["h2", "h3"].map(|name| cluster.start(Role::Host, name));
    lagging.iter_mut().for_each(|it| connect(it, &mut node));
    let answer = data(0, 256);
    for it in &lagging {
        (0..60).for_each(|_| node.endpoint.send(it.party, answer.clone()));
    }
    (0..100).for_each(|tag| host.endpoint.send(node.party, read(tag, false)));
    run_until([&mut host, &mut node], |[_, node]| !node.messages.is_empty());
    assert_eq!((node.messages.len(), node.endpoint.stats().overflowed), (2, 0));
}

/// An address that leads to the node, and carries 320 KiB a second back from it.
pub fn narrow_link_to(node: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind((LOOPBACK, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || -> io::Result<()> {
        let far = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        far.set_recv_buffer_size(16 << 10)?;
        let (near, _) = listener.accept()?;
        far.connect(&node.into())?;
        let (mut from, mut to) = (near.try_clone()?, far.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        let mut bytes = [0; 8 << 10];
        while let count @ 1.. = (&far).read(&mut bytes)? {
            (&near).write_all(&bytes[..count])?;
            thread::sleep(Duration::from_millis(25));
        }
        Ok(())
    });
    address
}

/// The kernel takes more from us only once a third of its buffer is free, which takes this link 4 s.
#[test]
fn a_host_on_a_narrow_link_keeps_its_connection_in_a_backlog() {
    let cluster = Cluster::new();
    let (mut host, mut node) = (cluster.start(Role::Host, "h1"), cluster.start(Role::Node, "n1"));
    host.dial_at(node.shard(), narrow_link_to(node.address()));
    let party = host.party;
    run_until([&mut host, &mut node], |[host, node]| host.is_up() && node.endpoint.is_up(party));
    let answer = data(0, 64);
    (0..280).for_each(|_| node.endpoint.send(party, answer.clone()));
    run_until([&mut host, &mut node], |[host, node]| {
        host.messages.len() >= 8 || node.endpoint.stats().overflowed > 0
    });
    assert_eq!((node.endpoint.stats().overflowed, &host.links[..]), (0, &[Link::Up][..]));
}

#[test]
fn requests_to_be_relayed_wait_for_the_answers_to_earlier_ones_but_not_for_ever() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    (0..100).for_each(|tag| host.endpoint.send(node.party, read(tag, true)));
    run_until([&mut host, &mut node], |[_, node]| !node.messages.is_empty());
    assert_eq!(node.messages.len(), 32);
    node.endpoint.send(host.party, data(0, 1));
    assert_eq!(node.endpoint.poll_event(), Some(Event::Message(host.party, read(32, true))));
    assert_eq!(node.endpoint.poll_event(), None);
    run_until([&mut host, &mut node], |[_, node]| node.messages.len() == 99);
}

#[test]
fn relayed_answers_never_close_a_connection_between_shards() {
    let cluster = Cluster::new();
    let [mut node, mut peer] = ["n1", "n2"].map(|name| cluster.start(Role::Node, name));
    connect(&mut node, &mut peer);
    let (origin, Message::Reply(reply)) = (Party::Host(GRANT.host), data(0, 64)) else { panic!() };
    let relayed = Message::Peer(baton_proto::peer::PeerMessage::Relayed { origin, reply });
    (0..1000).for_each(|_| node.endpoint.send(peer.party, relayed.clone()));
    node.endpoint.send(peer.party, Message::Pong);
    run_until([&mut node, &mut peer], |[_, peer]| peer.messages.last() == Some(&Message::Pong));
    assert_eq!(node.links, [Link::Up]);
}

#[test]
fn a_hosts_long_backlog_loses_its_stale_copies_and_nothing_else() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    let payload = Payload::new(vec![7; LONGEST.bytes()].into());
    (0..1500).for_each(|tag| host.endpoint.send(node.party, write(tag, &payload)));
    host.turn();
    let awaited = || (200..1500).step_by(3);
    host.endpoint.drop_stale_requests(|| awaited().collect());
    let last = write(awaited().last().unwrap(), &payload);
    run_until([&mut host, &mut node], |[_, node]| node.messages.last() == Some(&last));

    let sent_already = (node.messages.len() - awaited().count()) as u64;
    assert!(sent_already < 200);
    let expected = (0..sent_already).chain(awaited()).map(|tag| write(tag, &payload));
    assert!(expected.eq(node.messages));
    assert_eq!(host.links, [Link::Up]);
}

#[test]
fn an_idle_endpoint_has_no_timer() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    run_until([&mut host, &mut node], |both| {
        both.iter().all(|end| end.endpoint.poll_timeout() == crate::NEVER)
    });
}
