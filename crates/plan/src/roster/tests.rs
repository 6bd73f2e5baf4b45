use baton_proto::Role;
use baton_proto::admin::Listing;
use baton_proto::roster::{MemberState, SignedRoster};

use super::*;

fn ids(nodes: &[u64]) -> BTreeSet<NodeId> {
    nodes.iter().map(|&it| NodeId(it)).collect()
}

fn node(number: u64) -> (Identity, Entry) {
    let (node_name, address) = (format!("n{number}"), ([127, 0, 0, 1], 1).into());
    let member = Identity::new(Role::Node, &node_name);
    let listing = Listing { node: NodeId(number), node_name, address, site: Default::default() };
    let node = Some(listing.into());
    (member, Entry { state: MemberState::Active, node, ..Entry::default() })
}

fn revoked(host: &str) -> (Identity, Entry) {
    (Identity::new(Role::Host, host), Entry { state: MemberState::Revoked, ..Entry::default() })
}

fn expelled(number: u64) -> (Identity, Entry) {
    let (member, mut entry) = node(number);
    entry.expel();
    (member, entry)
}

fn change(confirmed: &Roster, entries: impl IntoIterator<Item = (Identity, Entry)>) -> Roster {
    let members = confirmed.members.clone().into_iter().chain(entries).collect();
    propose(&confirmed.header, Some(&confirmed.nodes()), members, 0)
}

#[derive(Default)]
struct Nodes(BTreeMap<NodeId, Register>);

impl Nodes {
    fn founded(numbers: &[u64]) -> (Self, Roster) {
        let first = change(&Roster::default(), numbers.iter().map(|&it| node(it)));
        let mut nodes = Self::default();
        assert!(nodes.confirm(&first, numbers));
        (nodes, first)
    }

    fn confirm(&mut self, roster: &Roster, on: &[u64]) -> bool {
        let signed = SignedRoster { roster: roster.clone(), ..SignedRoster::default() };
        let mut saved = ids(on);
        saved.retain(|&node| self.0.entry(node).or_default().accept(signed.clone()));
        is_confirmed(roster, &saved)
    }

    fn muster(&mut self, answer: &[u64], expel: &[u64]) -> Result<Muster, Rivals> {
        let mut asked = self.0.clone();
        asked.retain(|node, _| answer.contains(&node.0));
        let muster = Muster::new(&asked, &Roster::default(), &ids(expel), answer[0])?;
        for node in muster.roster.nodes().iter().filter(|_| muster.absent.is_empty()) {
            self.0.get_mut(node).unwrap().promise(muster.roster.header.era);
        }
        Ok(muster)
    }
}

#[test]
fn a_rebuild_needs_every_node_since_a_quorum_may_have_an_old_disk() {
    let (mut nodes, first) = Nodes::founded(&[1, 2, 3]);
    let (old_disk, second) = (nodes.0[&NodeId(1)].clone(), change(&first, [revoked("h1")]));
    assert!(!nodes.confirm(&second, &[1]) && nodes.confirm(&second, &[1, 2]));
    nodes.0.insert(NodeId(1), old_disk);
    assert_eq!(nodes.muster(&[1, 3], &[]).unwrap().absent, ids(&[2]));
    assert!(nodes.muster(&[1, 2, 3], &[]).unwrap().roster.covers(&second));
}

#[test]
fn a_catalog_that_was_only_cut_off_confirms_nothing_once_a_rebuild_has_its_promises() {
    let (mut nodes, first) = Nodes::founded(&[1, 2, 3]);
    nodes.muster(&[1, 2, 3], &[]).unwrap();
    assert!(!nodes.confirm(&change(&first, [revoked("h1")]), &[1, 2, 3]));
    assert!(!nodes.confirm(&change(&first, [expelled(1), expelled(2)]), &[3]));
}

#[test]
fn a_promise_does_not_count_if_a_change_has_slipped_in_before_it() {
    let (mut nodes, first) = Nodes::founded(&[1]);
    let asked = nodes.0.clone();
    let muster = Muster::new(&asked, &Roster::default(), &ids(&[]), 0).unwrap();
    assert!(nodes.confirm(&change(&first, [revoked("h1")]), &[1]));
    let now = nodes.0.get_mut(&NodeId(1)).unwrap();
    now.promise(muster.roster.header.era);
    assert!(!muster.is_promised(&asked[&NodeId(1)], now));
}

#[test]
fn a_change_of_nodes_needs_a_majority_both_before_and_after_it() {
    let (mut nodes, first) = Nodes::founded(&[1, 2, 3]);
    let grown = change(&first, [node(4), node(5)]);
    assert!(!nodes.confirm(&grown, &[3, 4, 5]) && !nodes.confirm(&grown, &[2, 3]));
    assert!(nodes.confirm(&grown, &[2, 3, 4]));
}

#[test]
fn expelling_a_minority_keeps_the_incarnation_and_every_confirmed_change() {
    let (mut nodes, first) = Nodes::founded(&[1, 2, 3]);
    let second = change(&first, [revoked("h1")]);
    assert!(nodes.confirm(&second, &[1, 2]));
    let muster = nodes.muster(&[2, 3], &[1]).unwrap();
    assert!(muster.absent.is_empty() && !muster.is_new_incarnation);
    assert!(muster.roster.covers(&second) && muster.roster.is_expelled(NodeId(1)));
}

#[test]
fn a_change_that_expels_a_majority_begins_an_incarnation_and_needs_all_who_are_left() {
    let (mut nodes, first) = Nodes::founded(&[1, 2, 3, 4, 5, 6]);
    let rump = change(&first, [1, 2, 3].map(expelled));
    assert!(rump.header.incarnation > first.header.incarnation);
    assert!(!nodes.confirm(&rump, &[4, 5]) && nodes.confirm(&rump, &[4, 5, 6]));
}

#[test]
fn two_incarnations_never_merge() {
    let (mut nodes, first) = Nodes::founded(&[1, 2, 3]);
    let rump = nodes.muster(&[3], &[1, 2]).unwrap();
    assert!(rump.is_new_incarnation && nodes.confirm(&rump.roster, &[3]));
    let old = change(&first, [revoked("h1")]);
    assert!(nodes.confirm(&old, &[1, 2]));
    let again = nodes.muster(&[1, 2, 3], &[]).unwrap().roster;
    assert_eq!((again.nodes(), again.revoked().count()), (ids(&[3]), 0));

    // Now each has expelled the other, and only an operator can say which is the cluster.
    assert!(nodes.confirm(&change(&old, [expelled(3)]), &[1, 2]));
    assert_eq!(nodes.muster(&[1, 2, 3], &[]).unwrap_err(), Rivals(ids(&[3]), ids(&[1, 2])));
    let chosen = nodes.muster(&[1, 2, 3], &[3]).unwrap().roster;
    assert_eq!((chosen.nodes(), chosen.revoked().count()), (ids(&[1, 2]), 1));
}

#[test]
fn a_catalog_from_a_backup_undoes_no_change_however_far_it_counts() {
    let (mut nodes, backup) = Nodes::founded(&[1, 2, 3]);
    let confirmed = change(&backup, [revoked("h1")]);
    assert!(nodes.confirm(&confirmed, &[2, 3]));
    let forked = change(&change(&backup, [revoked("h2")]), [revoked("h3")]);
    assert!(!nodes.confirm(&forked, &[1, 2, 3]));
    assert!(nodes.muster(&[1, 2, 3], &[]).unwrap().roster.covers(&confirmed));
}

/// W111.
#[test]
fn a_change_behind_an_unconfirmed_expulsion_needs_the_nodes_that_this_leaves() {
    let (mut nodes, first) = Nodes::founded(&[1, 2, 3]);
    let (old_disk, expulsion) = (nodes.0[&NodeId(1)].clone(), change(&first, [expelled(2)]));
    assert!(!nodes.confirm(&expulsion, &[3]));
    let members = expulsion.members.clone().into_iter().chain([node(4)]).collect();
    let join = propose(&expulsion.header, None, members, 0);
    assert!(!nodes.confirm(&join, &[1, 2, 4]) && nodes.confirm(&join, &[1, 3]));
    nodes.0.insert(NodeId(1), old_disk);
    assert!(nodes.muster(&[1, 3], &[]).unwrap().roster.covers(&join));
}

/// W111.
#[test]
fn a_rebuild_is_confirmed_only_once_every_node_has_saved_it() {
    let (mut nodes, _) = Nodes::founded(&[1, 2, 3]);
    let rebuilt = nodes.muster(&[1, 2, 3], &[]).unwrap().roster;
    assert!(!nodes.confirm(&rebuilt, &[1, 2]) && nodes.confirm(&rebuilt, &[1, 2, 3]));
    assert!(nodes.confirm(&change(&rebuilt, [revoked("h1")]), &[1, 2]));
}

/// W111.
#[test]
fn a_node_that_has_gone_over_to_another_incarnation_is_no_part_of_a_majority() {
    let (mut nodes, first) = Nodes::founded(&[1, 2, 3, 4, 5, 6]);
    let [ours, theirs] = [[4, 5, 6], [1, 2, 3]].map(|out| {
        let members = first.members.clone().into_iter().chain(out.map(expelled)).collect();
        propose(&first.header, Some(&first.nodes()), members, out[0])
    });
    assert!(nodes.confirm(&ours, &[1, 2, 3]) && nodes.confirm(&theirs, &[4, 5, 6]));
    assert!(nodes.confirm(&change(&ours, [revoked("h1")]), &[1, 2]));
    let rebuilt = nodes.muster(&[4, 5, 6], &[]).unwrap().roster;
    assert!(nodes.confirm(&rebuilt, &[1, 4, 5, 6]));
    assert!(nodes.muster(&[1, 3], &[2]).unwrap().is_new_incarnation);
}

/// K31.
#[test]
fn a_rebooted_node_and_one_that_was_away_do_not_prove_a_roster() {
    let nodes = |ids: &[u64]| BTreeSet::from_iter(ids.iter().map(|&id| NodeId(id)));
    let proves = |accepted, sure| is_proven(&nodes(&[1, 2, 3]), &nodes(accepted), &nodes(sure));
    assert!(!proves(&[1], &[1]) && !proves(&[1, 3], &[3]));
    assert!(proves(&[1, 3], &[1, 3]) && proves(&[1, 2, 3], &[]));
}
