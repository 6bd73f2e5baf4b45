//! The roster's shut-outs: who is believed about them, and whom they bar.

use baton_proto::Serial;
use baton_proto::admin::AdminMessage;
use baton_proto::roster::{Enrolment, Entry, MemberState, Roster, SignedRoster};

use super::*;

fn roster(role: Role, name: &str, entry: Entry) -> Roster {
    Roster { members: [(Identity::new(role, name), entry)].into(), ..Roster::default() }
}

fn revoking(node: &str) -> Roster {
    roster(Role::Node, node, Entry { state: MemberState::Revoked, ..Entry::default() })
}

fn signed(cluster: &Cluster, roster: Roster) -> SignedRoster {
    cluster.credentials(Role::Control, "c1").sign_roster(roster)
}

fn inform(cluster: &Cluster, member: &mut Member, roster: Roster) {
    member.directory.keep_shut_outs(signed(cluster, roster));
    member.directory.save().unwrap();
    member.endpoint.reread_directory();
}

#[test]
fn a_lower_serial_is_refused_after_a_restart_too_and_a_higher_one_is_not() {
    let cluster = Cluster::new();
    let (mut old, mut node) = host_and_node(&cluster);
    let enrolment = Enrolment { serial: Serial(1), ..Enrolment::default() };
    inform(&cluster, &mut node, roster(Role::Host, "h1", Entry { enrolment, ..Entry::default() }));
    assert!(!node.endpoint.is_up(old.party));
    let mut node = cluster.start(Role::Node, "n1");
    old.dial(&node);
    run_until([&mut old, &mut node], |[_, node]| node.rejected() == 1);

    let folder = cluster.folder.path().join("new");
    cluster.authority.issue_again(&Identity::new(Role::Host, "h1"), &folder).unwrap();
    let place = Place { address: LOOPBACK, listen: None, shard: 0 };
    connect(&mut cluster.start_at(&Credentials::load(folder).unwrap(), place), &mut node);
}

/// It accuses that peer with its own signature, with a controller's on another roster, and with a
/// genuine roster of an earlier era.
#[test]
fn a_returning_node_believes_one_peer_with_the_signed_shut_outs_and_never_a_revoked_node() {
    let cluster = Cluster::new();
    let [mut node, mut peer, mut revoked] =
        ["n3", "n1", "n4"].map(|it| cluster.start(Role::Node, it));
    let rebuilt = |mut roster: Roster| {
        roster.header.era.count = 1;
        roster
    };
    inform(&cluster, &mut node, rebuilt(Roster::default()));
    inform(&cluster, &mut peer, rebuilt(revoking("n4")));
    let own = cluster.credentials(Role::Node, "n4").sign_roster(rebuilt(revoking("n1")));
    let altered =
        SignedRoster { roster: own.roster.clone(), ..signed(&cluster, Roster::default()) };
    connect(&mut revoked, &mut node);
    for lie in [own, altered, signed(&cluster, revoking("n1"))] {
        revoked.endpoint.send(node.party, Message::Admin(AdminMessage::ShutOuts(lie.into())));
    }
    run_until([&mut node, &mut revoked], |[node, _]| node.endpoint.stats().messages_received == 3);
    assert!(node.directory.enforced().members.is_empty());

    node.endpoint.await_revocations(now());
    peer.dial(&node);
    let to = node.party;
    run_until([&mut node], |[node]| {
        peer.endpoint.send(to, Message::Ping);
        revoked.endpoint.send(to, Message::Pong);
        [&mut peer, &mut revoked].into_iter().for_each(Member::turn);
        node.messages.len() > 100
    });
    assert!(node.messages.iter().all(|message| *message == Message::Ping));
}

/// K40.
#[test]
fn a_member_leaves_a_revoked_gateway_soon_after_a_peer_has_shown_it_the_revocation() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    let [mut c1, mut c2] = ["c1", "c2"].map(|it| cluster.start(Role::Control, it));
    host.endpoint.join(host.directory.clone(), &[c1.address().into(), c2.address().into()]);
    run_until([&mut host, &mut c1, &mut c2], |[_, c1, c2]| c1.is_up() || c2.is_up());
    let (name, mut revoked, mut honest) = if c1.is_up() { ("c1", c1, c2) } else { ("c2", c2, c1) };
    let entry = Entry { state: MemberState::Revoked, ..Entry::default() };
    let revocation = signed(&cluster, roster(Role::Control, name, entry));
    inform(&cluster, &mut node, revocation.roster.clone());

    let (to, gateway) = (host.party, revoked.party);
    run_until([&mut host, &mut node], |[host, _]| {
        revoked.endpoint.send(to, Message::Admin(AdminMessage::Heartbeat));
        honest.endpoint.send(to, Message::Admin(AdminMessage::ShutOuts(revocation.clone().into())));
        [&mut revoked, &mut honest].into_iter().for_each(Member::turn);
        !host.endpoint.is_up(gateway) && host.directory.enforced().revoked().count() == 1
    });
}
