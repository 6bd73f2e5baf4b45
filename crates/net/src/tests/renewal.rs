use baton_proto::admin::{AdminMessage, Certificates};
use rustls::{ClientConnection, Connection, ServerConnection};

use super::*;
use crate::{PkiError, Trust, trusting_only, unix_s};

fn start_overdue(cluster: &Cluster, role: Role, name: &str) -> (Credentials, Member) {
    let folder = cluster.folder.path().join(name);
    cluster.authority.issue_until(&Identity::new(role, name), &[], 60, &folder).unwrap();
    let credentials = Credentials::load(folder).unwrap();
    let member =
        cluster.start_at(&credentials, Place { address: LOOPBACK, listen: Some(0), shard: 0 });
    (credentials, member)
}

fn certificates(member: &Credentials, signer: &Authority, trusted: &[&Authority]) -> Certificates {
    let chain = signer.sign(
        member.identity(),
        &member.certificate().key,
        Default::default(),
        &[],
        unix_s() + 3600,
    );
    let trusted = trusted.iter().map(|authority| authority.trust().pem().to_owned()).collect();
    Certificates { chain: chain.unwrap(), trusted }
}

fn redial(host: &mut Member, node: &mut Member) {
    let opened = host.endpoint.stats().opened;
    node.endpoint.disconnect(host.party);
    run_until([host, node], |[host, _]| host.endpoint.stats().opened > opened);
}

#[test]
fn overdue_members_connect_and_their_session_outlives_a_renewal() {
    let cluster = Cluster::new();
    let (of_host, mut host) = start_overdue(&cluster, Role::Host, "h1");
    let (of_node, mut node) = start_overdue(&cluster, Role::Node, "n1");
    connect(&mut host, &mut node);
    redial(&mut host, &mut node);
    for member in [of_host, of_node] {
        member.renew(&certificates(&member, &cluster.authority, &[&cluster.authority])).unwrap();
        assert!(Credentials::load(member.folder()).unwrap().certificate().expires_s > unix_s());
    }
    redial(&mut host, &mut node);
    assert_eq!((host.endpoint.stats().opened, host.endpoint.stats().resumed), (3, 2));
}

#[test]
fn a_member_takes_certificates_from_a_controller_alone_and_says_when_it_has_them() {
    let cluster = Cluster::new();
    let (of_node, mut node) = start_overdue(&cluster, Role::Node, "n1");
    let (mut host, mut control) =
        (cluster.start(Role::Host, "h1"), cluster.start(Role::Control, "c1"));
    let (old, new) =
        (of_node.certificates(), certificates(&of_node, &cluster.authority, &[&cluster.authority]));
    // If a host could do this, it could add an authority of its own to a genuine chain.
    let mut planted = old.clone();
    planted.trusted += Authority::generate().unwrap().trust().pem();
    connect(&mut host, &mut node);
    host.endpoint.send(node.party, Message::Admin(AdminMessage::Certify(planted)));
    run_for([&mut host, &mut node], Duration::from_millis(300));

    node.endpoint.join(node.directory.clone(), &[control.address().into()]);
    run_until([&mut node, &mut control], |[_, control]| control.messages.len() == 1);
    control.endpoint.send(node.party, Message::Admin(AdminMessage::Certify(new.clone())));
    run_until([&mut node, &mut control], |[_, control]| control.messages.len() == 2);
    assert_eq!(control.messages, [old, new].map(|it| Message::Admin(AdminMessage::Holds(it))));
}

#[test]
fn a_member_that_knows_only_the_old_authority_works_until_that_is_retired() {
    let cluster = Cluster::new();
    let (old, new) = (&cluster.authority, &cluster.authority.successor().unwrap());
    let (of_host, mut host) = start_overdue(&cluster, Role::Host, "h1");
    let (of_node, mut node) = start_overdue(&cluster, Role::Node, "n1");
    of_node.renew(&certificates(&of_node, new, &[new, old])).unwrap();
    connect(&mut host, &mut node);

    of_node.renew(&certificates(&of_node, new, &[new])).unwrap();
    host.endpoint.send(node.party, Message::Ping);
    run_until([&mut host, &mut node], |[_, node]| node.rejected() > 0);
    assert_eq!(node.links, [Link::Up, Link::Down]);

    of_host.renew(&certificates(&of_host, new, &[new])).unwrap();
    run_until([&mut host, &mut node], |[_, node]| node.is_up());
}

#[test]
fn a_renewal_that_would_do_harm_changes_nothing() {
    let cluster = Cluster::new();
    let (old, new) = (&cluster.authority, &cluster.authority.successor().unwrap());
    let (node, stranger) = (cluster.credentials(Role::Node, "n1"), Authority::generate().unwrap());
    let stranger = &stranger.successor().unwrap();
    let good = certificates(&node, new, &[new, old]);
    node.renew(&good).unwrap();

    let renamed = new.sign(
        &Identity::new(Role::Control, "n1"),
        &node.certificate().key,
        Default::default(),
        &[],
        60,
    );
    let renamed = Certificates { chain: renamed.unwrap(), ..good.clone() };
    let other_key = certificates(&Cluster::new().credentials(Role::Node, "n1"), new, &[new]);
    assert!(matches!(node.renew(&certificates(&node, old, &[old])), Err(PkiError::Stale)));
    assert!(matches!(node.renew(&renamed), Err(PkiError::OtherMember { .. })));
    assert!(matches!(node.renew(&other_key), Err(PkiError::Invalid(_))));
    assert!(matches!(
        node.renew(&certificates(&node, stranger, &[stranger])),
        Err(PkiError::Invalid(_))
    ));
    assert_eq!(Credentials::load(node.folder()).unwrap().certificates(), good);
}

#[test]
fn an_authority_that_is_being_replaced_cannot_plant_another_beside_its_successor() {
    let cluster = Cluster::new();
    let (old, node) = (&cluster.authority, cluster.credentials(Role::Node, "n1"));
    let (real, forged) = (&old.successor().unwrap(), &old.successor().unwrap());
    let good = certificates(&node, real, &[real, old]);
    node.renew(&good).unwrap();
    let third = &forged.successor().unwrap();
    for planted in [&[real, forged][..], &[real, forged, old], &[third, real]] {
        assert!(node.renew(&certificates(&node, real, planted)).is_err());
    }
    assert_eq!(node.certificates(), good);
}

#[test]
fn connections_end_with_any_authority_that_leaves_the_trust_whatever_its_number() {
    let cluster = Cluster::new();
    let old = &cluster.authority;
    let (real, forged) = (&old.successor().unwrap(), &old.successor().unwrap());
    let (of_node, mut node) = start_overdue(&cluster, Role::Node, "n1");
    let mut host = cluster.start(Role::Host, "h1");
    of_node.renew(&certificates(&of_node, forged, &[forged, old])).unwrap();
    connect(&mut host, &mut node);
    of_node.renew(&certificates(&of_node, real, &[real, old])).unwrap();
    host.endpoint.send(node.party, Message::Ping);
    run_until([&mut host, &mut node], |[_, node]| node.links.contains(&Link::Down));
}

#[test]
fn credentials_load_after_a_crash_between_their_two_files() {
    let cluster = Cluster::new();
    let (node, new) =
        (cluster.credentials(Role::Node, "n1"), cluster.authority.successor().unwrap());
    std::fs::write(node.folder().join("cert.pem"), certificates(&node, &new, &[]).chain).unwrap();
    Credentials::load(node.folder()).unwrap();
}

#[test]
fn the_old_key_can_neither_pass_for_the_new_authority_nor_outlive_its_retirement() {
    let cluster = Cluster::new();
    let (old, node) = (&cluster.authority, cluster.credentials(Role::Node, "n1"));
    let (real, forged) = (old.successor().unwrap(), old.successor().unwrap());
    let both = Trust::parse(&certificates(&node, &real, &[&real, old]).trusted).unwrap();
    let [real_chain, forged_chain] = [&real, &forged].map(|it| certificates(&node, it, &[]).chain);
    assert_eq!([&real_chain, &forged_chain].map(|it| both.verify(it).unwrap().authority), [2, 1]);
    assert!(real.trust().verify(&forged_chain).is_err());

    assert_eq!(old.unseal(&old.seal(&real)).unwrap().to_pem(), real.to_pem());
    assert!(forged.unseal(&old.seal(&real)).is_err());
}

#[test]
fn a_joining_machine_talks_only_to_a_controller_of_its_tokens_authority() {
    let (cluster, other) = (Cluster::new(), Cluster::new());
    let accepts = |server: &Credentials| {
        let config = rustls::ServerConfig::builder_with_provider(
            server.accepting().crypto_provider().clone(),
        );
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let server = ServerConnection::new(config.with_cert_resolver(server.for_clients()).into());
        let pinned = trusting_only(cluster.authority.fingerprint()).into();
        let client = ClientConnection::new(pinned, "10.0.0.1".try_into().unwrap());
        let mut ends: [Connection; 2] = [client.unwrap().into(), server.unwrap().into()];
        (0..3).all(|_| {
            let mut bytes = Vec::new();
            while ends[0].write_tls(&mut bytes).unwrap() > 0 {}
            ends.reverse();
            let mut rest = &bytes[..];
            while !rest.is_empty() && ends[0].read_tls(&mut rest).unwrap() > 0 {}
            ends[0].process_new_packets().is_ok()
        })
    };
    assert!(accepts(&cluster.credentials(Role::Control, "c1")));
    assert!(!accepts(&cluster.credentials(Role::Host, "h1")));
    assert!(!accepts(&cluster.credentials(Role::Node, "n1")));

    // The real authority's certificate is public, so an impostor can show it too.
    let folder = other.issue(Role::Control, "c1");
    let both = [other.authority.trust().pem(), cluster.authority.trust().pem()].concat();
    std::fs::write(folder.join("ca.pem"), both).unwrap();
    assert!(!accepts(&Credentials::load(folder).unwrap()));
}
