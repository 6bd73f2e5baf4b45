use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;

use baton_proto::BootId;
use baton_proto::Version;
use baton_proto::admin::AdminMessage;
use baton_proto::limits::FRAME_BYTES_MAX;
use rustls::{ClientConfig, ClientConnection, StreamOwned};

use super::*;
use crate::frame;
use crate::greeting::{Greeting, Hello};
use crate::pki::server_name;

/// Sends bytes of the test's choice inside TLS, and returns all that comes back until the close.
fn converse(config: ClientConfig, node: &mut Member, bytes: Vec<u8>) -> Vec<u8> {
    let name = server_name(Role::Node).try_into().unwrap();
    let tls = ClientConnection::new(config.into(), name).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(node.address()).unwrap());
    let client = thread::spawn(move || {
        let mut answer = Vec::new();
        let _ = stream.write_all(&bytes).and_then(|()| stream.read_to_end(&mut answer));
        answer
    });
    run_until([node], |_| client.is_finished());
    client.join().unwrap()
}

fn config_of(cluster: &Cluster, name: &str) -> ClientConfig {
    (*cluster.credentials(Role::Host, name).dialling()).clone()
}

fn hello() -> Vec<u8> {
    hello_in(Version::OLDEST_SERVED, [Version::OLDEST, Version::NEWEST])
}

fn hello_in(version: Version, [oldest, newest]: [Version; 2]) -> Vec<u8> {
    let hello =
        Greeting::Hello(Hello { oldest, newest, shard: 0, to: None, boot: BootId(1), serial: 1 });
    let mut bytes = Vec::new();
    frame::append(&mut bytes, |frame| version.stamp(frame, |it| hello.encode(it)));
    bytes
}

fn assert_unharmed(host: &mut Member, node: &mut Member) {
    host.endpoint.send(node.party, Message::Ping);
    run_until([host, node], |[_, node]| !node.messages.is_empty());
    assert_eq!((&host.links[..], &node.messages[..]), (&[Link::Up][..], &[Message::Ping][..]));
}

#[test]
fn a_dialler_with_another_clusters_certificate_is_refused() {
    let (cluster, other) = (Cluster::new(), Cluster::new());
    let mut node = cluster.start(Role::Node, "n1");
    let mut config = config_of(&cluster, "h1");
    config.client_auth_cert_resolver = config_of(&other, "h1").client_auth_cert_resolver;
    assert_eq!(converse(config, &mut node, hello()), []);
    assert_eq!((node.rejected(), node.links.len()), (1, 0));
}

#[test]
fn a_dialler_with_no_certificate_is_refused() {
    let cluster = Cluster::new();
    let mut node = cluster.start(Role::Node, "n1");
    let mut roots = rustls::RootCertStore::empty();
    let authority =
        rustls::pki_types::pem::PemObject::from_pem_file(cluster.folder.path().join("n1/ca.pem"));
    roots.add(authority.unwrap()).unwrap();
    let config =
        ClientConfig::builder_with_provider(config_of(&cluster, "h1").crypto_provider().clone());
    let config =
        config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    assert_eq!(converse(config.with_no_client_auth(), &mut node, hello()), []);
    assert_eq!((node.rejected(), node.links.len()), (1, 0));
}

#[test]
fn a_dialler_talks_only_to_the_shard_that_it_wanted() {
    let (cluster, other) = (Cluster::new(), Cluster::new());
    let wanted = cluster.start(Role::Node, "n1").shard();
    let impostors = [
        (other.credentials(Role::Node, "n1"), 0),
        (cluster.credentials(Role::Host, "n1"), 0),
        (cluster.credentials(Role::Node, "n2"), 0),
        (cluster.credentials(Role::Node, "n1"), 1),
    ];
    for (i, (credentials, shard)) in impostors.into_iter().enumerate() {
        let place = Place { address: LOOPBACK, listen: Some(0), shard };
        let mut impostor = cluster.start_at(&credentials, place);
        let mut host = cluster.start(Role::Host, &format!("h{i}"));
        host.dial_at(wanted, impostor.address());
        run_until([&mut host, &mut impostor], |[host, _]| host.rejected() > 0);
        assert!(host.links.is_empty() && impostor.links.is_empty(), "impostor {i}");
    }
}

#[test]
fn another_protocol_version_is_refused_and_told_ours() {
    let (ours, earlier, later) =
        (Version::OLDEST_SERVED, Version(Version::OLDEST.0 - 1), Version(Version::NEWEST.0 + 1));
    for bytes in [
        hello_in(later, [ours, later]),
        hello_in(earlier, [earlier, earlier]),
        hello_in(earlier, [earlier, ours]),
        hello_in(Version(19), [Version::OLDEST, Version(19)]),
    ] {
        let cluster = Cluster::new();
        let mut node = cluster.start(Role::Node, "n1");
        let answer = converse(config_of(&cluster, "h1"), &mut node, bytes);
        assert_eq!(answer[4], ours.0);
        assert_eq!((node.rejected(), node.links.len()), (1, 0));
    }
}

#[test]
fn a_host_cannot_speak_a_version_that_the_node_has_not_come_to() {
    let (cluster, later) = (Cluster::new(), Version::NEWEST);
    let earlier = Version(later.0 - 1);
    let mut node = cluster.start(Role::Node, "n1");
    node.endpoint.follow(baton_daemon::ClusterVersion::new(earlier, Vec::new()));
    let mut bytes = hello_in(later, [earlier, later]);
    frame::append(&mut bytes, |frame| later.stamp(frame, |it| Message::Ping.encode(it)));
    let name = server_name(Role::Node).try_into().unwrap();
    let tls = ClientConnection::new(config_of(&cluster, "h1").into(), name).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(node.address()).unwrap());
    let _host = thread::spawn(move || stream.write_all(&bytes).map(|()| stream));
    run_until([&mut node], |[node]| node.rejected() > 0 || !node.messages.is_empty());
    assert_eq!(node.messages, []);
}

#[test]
fn a_members_garbage_or_huge_frame_costs_only_its_own_connection() {
    let huge = (FRAME_BYTES_MAX as u32 + 1).to_le_bytes();
    for bad in [&huge[..], &[3, 0, 0, 0, Version::OLDEST.0, 0x7f, 0x7f]] {
        let cluster = Cluster::new();
        let (mut host, mut node) = host_and_node(&cluster);
        converse(config_of(&cluster, "h2"), &mut node, [&hello(), bad].concat());
        assert_eq!(node.rejected(), 1);
        assert_unharmed(&mut host, &mut node);
    }
}

#[test]
fn strangers_who_send_garbage_or_nothing_keep_no_member_out() {
    let cluster = Cluster::new();
    let (mut host, mut node) = (cluster.start(Role::Host, "h1"), cluster.start(Role::Node, "n1"));
    let mut strangers: Vec<_> =
        (0..300).map(|_| TcpStream::connect(node.address()).unwrap()).collect();
    for (i, stranger) in strangers.iter_mut().take(200).enumerate() {
        stranger.write_all(&[[22, 3, 3, 0, 9], [i as u8; 5]][i % 2]).unwrap();
        stranger.write_all(&[0; 9000]).unwrap();
    }
    connect(&mut host, &mut node);
    assert_unharmed(&mut host, &mut node);
    assert!(node.rejected() >= 190 && node.links == [Link::Up]);
}

#[test]
fn a_revoked_member_is_cut_off_and_stays_out_after_a_restart() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    let mut control = cluster.start(Role::Control, "c1");
    node.endpoint.join(node.directory.clone(), &[control.address().into()]);
    run_until([&mut node, &mut control], |[_, control]| control.is_up());

    let revoked = AdminMessage::Revoked(vec![Identity::new(Role::Host, "h1").into()]);
    control.endpoint.send(node.party, Message::Admin(revoked));
    run_until([&mut host, &mut node, &mut control], |[host, ..]| host.rejected() == 1);
    node.directory.save().unwrap();

    let mut node = cluster.start(Role::Node, "n1");
    host.dial(&node);
    run_until([&mut host, &mut node], |[_, node]| node.rejected() == 1);
    assert_eq!(host.links, [Link::Up, Link::Down]);
}

#[test]
fn a_session_from_before_a_revocation_lets_neither_end_back_in() {
    for (role, name) in [(Role::Host, "h1"), (Role::Node, "n1")] {
        let cluster = Cluster::new();
        let (mut host, mut node) = host_and_node(&cluster);
        node.endpoint.disconnect(host.party);
        run_until([&mut host, &mut node], |[host, _]| host.endpoint.stats().resumed == 1);

        let (judge, revoked) =
            if role == Role::Host { (&mut node, &mut host) } else { (&mut host, &mut node) };
        judge.endpoint.revoke(Identity::new(role, name));
        let rejected = judge.rejected();
        run_until([judge, revoked], |[judge, _]| judge.rejected() > rejected);
        assert_eq!(judge.links, [Link::Up, Link::Down, Link::Up, Link::Down]);
    }
}

#[test]
fn only_a_controller_can_revoke_or_list() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    let listing = Listing {
        node: node.shard().node,
        node_name: "n1".into(),
        address: node.address(),
        site: Default::default(),
    };
    let revoked = AdminMessage::Revoked(vec![Identity::new(Role::Host, "h1").into()]);
    for message in [AdminMessage::Directory(vec![listing]), revoked] {
        host.endpoint.send(node.party, Message::Admin(message));
    }
    assert_unharmed(&mut host, &mut node);
    assert_eq!(node.directory.address(node.shard()), None);
}

/// A node that starts, knowing nothing, and one that has been revoked and is the first to dial it.
fn returning_and_revoked(cluster: &Cluster) -> (Member, Member) {
    let [mut node, mut revoked] = ["n3", "n4"].map(|name| cluster.start(Role::Node, name));
    node.endpoint.await_revocations(now());
    revoked.dial(&node);
    (node, revoked)
}

fn revocation_of(nodes: &[&str]) -> Message {
    let members = nodes.iter().map(|&name| Identity::new(Role::Node, name).into());
    Message::Admin(AdminMessage::Revoked(members.collect()))
}

/// A controller tells a node of these revocations, and is then gone.
fn inform(cluster: &Cluster, node: &mut Member, revoked: &[&str]) {
    let mut control = cluster.start(Role::Control, "c1");
    node.endpoint.join(node.directory.clone(), &[control.address().into()]);
    run_until([node, &mut control], |[_, control]| control.is_up());
    control.endpoint.send(node.party, revocation_of(revoked));
    run_until([node, &mut control], |[node, _]| node.directory.revoked().len() == revoked.len());
}

#[test]
fn a_revoked_node_that_is_first_is_not_heard_by_a_node_whose_controller_is_late() {
    let cluster = Cluster::new();
    let (mut node, mut revoked) = returning_and_revoked(&cluster);
    let mut control = cluster.start(Role::Control, "c1");
    node.endpoint.join(node.directory.clone(), &[control.address().into()]);
    run_until([&mut node, &mut revoked, &mut control], |all| all[1].is_up() && all[2].is_up());
    for lie in [Message::Admin(AdminMessage::Welcomed), Message::Pong] {
        revoked.endpoint.send(node.party, lie);
    }
    run_until([&mut node, &mut revoked], |[node, _]| node.endpoint.stats().messages_received == 2);

    let [fit, welcomed] = [AdminMessage::Heartbeat, AdminMessage::Welcomed].map(Message::Admin);
    for message in [fit, revocation_of(&["n4"]), welcomed] {
        control.endpoint.send(node.party, message);
    }
    let mut host = cluster.start(Role::Host, "h1");
    run_until([&mut node, &mut control], |[node, _]| node.directory.is_informed());
    connect(&mut host, &mut node);
    host.endpoint.send(node.party, Message::Ping);
    run_until([&mut node, &mut host, &mut revoked], |[node, ..]| !node.messages.is_empty());
    assert_eq!(node.messages, [Message::Ping]);
}

#[test]
fn with_no_controller_a_returning_node_takes_its_peers_word_over_a_revoked_nodes() {
    let cluster = Cluster::new();
    let (mut node, mut revoked) = returning_and_revoked(&cluster);
    run_until([&mut node, &mut revoked], |[_, revoked]| revoked.is_up());
    revoked.endpoint.send(node.party, revocation_of(&["n1", "n2"]));
    let [mut n1, mut n2] = ["n1", "n2"].map(|name| cluster.start(Role::Node, name));
    for peer in [&mut n1, &mut n2] {
        inform(&cluster, peer, &["n4"]);
        peer.dial(&node);
    }
    let to = node.party;
    run_until([&mut node], |[node]| {
        revoked.endpoint.send(to, Message::Pong);
        [&mut n1, &mut n2].into_iter().for_each(|it| it.endpoint.send(to, Message::Ping));
        [&mut n1, &mut n2, &mut revoked].into_iter().for_each(Member::turn);
        node.rejected() > 0 && node.messages.len() > 100
    });
    assert!(node.messages.iter().all(|message| *message == Message::Ping));
    assert_eq!(node.directory.revoked(), []);
}

#[test]
fn a_revoked_node_cannot_keep_out_the_peers_that_come_late_with_the_news() {
    let cluster = Cluster::new();
    let (mut node, mut revoked) = returning_and_revoked(&cluster);
    let to = node.party;
    run_until([&mut node], |[node]| {
        revoked.endpoint.send(to, revocation_of(&["n1", "n2"]));
        revoked.endpoint.send(to, Message::Pong);
        revoked.turn();
        !node.messages.is_empty()
    });

    let [mut n1, mut n2] = ["n1", "n2"].map(|name| cluster.start(Role::Node, name));
    for peer in [&mut n1, &mut n2] {
        inform(&cluster, peer, &["n4"]);
        peer.dial(&node);
    }
    let start = Instant::now();
    run_until([&mut node, &mut revoked, &mut n1, &mut n2], |[node, revoked, ..]| {
        assert!(start.elapsed().as_secs() < 5, "n4 is still believed, against two that know");
        !node.endpoint.is_up(revoked.party)
    });
}

/// They accuse it with no signature, with their own, and with a controller's on another list.
#[test]
fn one_peer_that_knows_outweighs_any_number_of_revoked_nodes_and_still_does_after_a_restart() {
    let cluster = Cluster::new();
    let mut node = cluster.start(Role::Node, "n3");
    let to = node.party;
    node.endpoint.await_revocations(now());
    let accused = vec![Identity::new(Role::Node, "n1").into()];
    let mut altered = cluster.credentials(Role::Control, "c1").sign_revocations(Vec::new());
    altered.members.clone_from(&accused);
    let own = cluster.credentials(Role::Node, "n4").sign_revocations(accused);
    let lies = [own, altered].map(|it| Message::Admin(AdminMessage::Revocations(it.into())));
    let mut revoked = ["n4", "n5", "n6"].map(|name| cluster.start(Role::Node, name));
    for liar in &mut revoked {
        connect(liar, &mut node);
        lies.iter()
            .chain([&revocation_of(&["n1"])])
            .for_each(|it| liar.endpoint.send(to, it.clone()));
        let count = node.endpoint.stats().messages_received + 3;
        // Lines close once, when the wait ends, and may take the lies with them.
        run_until([&mut node, liar], |[node, liar]| {
            node.endpoint.stats().messages_received >= count || liar.links.contains(&Link::Down)
        });
    }
    let mut peer = cluster.start(Role::Node, "n1");
    inform(&cluster, &mut peer, &["n4", "n5", "n6"]);
    peer.directory.save().unwrap();
    let mut peer = cluster.start(Role::Node, "n1");
    peer.dial(&node);

    run_until([&mut node], |[node]| {
        peer.endpoint.send(to, Message::Ping);
        revoked.iter_mut().for_each(|it| it.endpoint.send(to, Message::Pong));
        revoked.iter_mut().chain([&mut peer]).for_each(Member::turn);
        node.messages.len() > 100
            && node.messages.iter().rev().take(100).all(|it| *it == Message::Ping)
    });
    assert!(revoked.iter().all(|it| !node.endpoint.is_up(it.party)));
}

#[test]
fn a_flood_of_handshakes_from_a_nodes_address_does_not_hold_up_those_that_we_begin() {
    let cluster = Cluster::new();
    let [mut node, mut peer] = ["n3", "n1"].map(|name| cluster.start(Role::Node, name));
    node.dial(&peer);
    let mut flood = std::collections::VecDeque::new();
    for _ in 0..100 {
        for _ in 0..8 {
            let patience = Duration::from_millis(10);
            flood.extend(TcpStream::connect_timeout(&node.address(), patience));
        }
        flood.drain(..flood.len().saturating_sub(64));
        [&mut node, &mut peer].into_iter().for_each(Member::turn);
        if node.endpoint.is_up(peer.party) {
            return;
        }
    }
    panic!("the peer has not been heard");
}

#[test]
fn a_host_cannot_send_a_shard_a_long_list() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    let generations = vec![baton_proto::Generation(0); 1 << 20];
    host.endpoint.send(
        node.party,
        Message::Admin(AdminMessage::HostJoins { generations, may_be_old: false }),
    );
    run_until([&mut host, &mut node], |[_, node]| node.rejected() == 1);
    assert_eq!(node.messages, []);
}
