use rustls::{CipherSuiteCommon, SupportedCipherSuite, Tls13CipherSuite};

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

#[test]
fn an_idle_endpoint_has_no_timer() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    run_until([&mut host, &mut node], |both| {
        both.iter().all(|end| end.endpoint.poll_timeout() == crate::NEVER)
    });
}
