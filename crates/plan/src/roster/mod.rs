//! How the roster changes, so that no loss of the catalog undoes a change that was confirmed.
//!
//! The roster is one register on the nodes, with joint consensus for changes of those. The catalog
//! is its only writer, and a rebuild takes that role over as a new era.

#[cfg(test)]
mod tests;
pub mod v18;

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::planted::Bug;
use baton_proto::roster::{Entry, Header, Register, Roster};
use baton_proto::{Identity, NodeId};

/// The roster after the one with the header `last`. `confirmed` are that one's nodes, if it is
/// confirmed. Otherwise this takes its change in, and needs the same nodes to agree: a rebuild that
/// starts from that one must find this.
pub fn propose(
    last: &Header,
    confirmed: Option<&BTreeSet<NodeId>>,
    members: BTreeMap<Identity, Entry>,
    tag: u64,
) -> Roster {
    let before = confirmed.map_or_else(|| last.before.clone(), |nodes| vec![nodes.clone()]);
    let header = Header { number: last.number + 1, before, ..*last };
    let mut roster = Roster { header, members };
    note_nodes(&mut roster);
    if lacks_majority(&roster.header, &roster.nodes()) {
        roster.header.incarnation = last.incarnation.next(tag);
    }
    roster
}

/// The nodes that can help to confirm it.
pub fn voters(roster: &Roster) -> BTreeSet<NodeId> {
    roster.header.before.iter().flatten().copied().chain(roster.nodes()).collect()
}

/// Whether a change may be answered, once these nodes have flushed its roster: a majority, both
/// before and after it. Where it expels too many for that, it needs all who are left. So does a
/// rebuild, which may not know of every roster that it replaces.
pub fn is_confirmed(roster: &Roster, saved: &BTreeSet<NodeId>) -> bool {
    let nodes = roster.nodes();
    let is_rebuilt = roster.header.era.count > 0 && roster.header.number == 1;
    if is_rebuilt && !nodes.is_subset(saved) {
        return false;
    }
    let agree = |some| is_majority(saved, some) || (some & &nodes).is_subset(saved);
    agree(&nodes) && (roster.header.before.iter().all(agree) || Bug::RosterNotJoint.is_planted())
}

/// Whether a roster that these of its `nodes` have accepted lacks no confirmed change, though one of them
/// that is not `sure` may have gone back in time.
pub fn is_proven(
    nodes: &BTreeSet<NodeId>,
    accepted: &BTreeSet<NodeId>,
    sure: &BTreeSet<NodeId>,
) -> bool {
    let mut at_worst = nodes - accepted;
    at_worst.extend((nodes & accepted).difference(sure).next());
    nodes.is_subset(accepted) || !is_majority(&at_worst, nodes)
}

fn lacks_majority(header: &Header, witnesses: &BTreeSet<NodeId>) -> bool {
    header.before.iter().any(|before| !before.is_empty() && !is_majority(witnesses, before))
        && !Bug::MinorityKeepsIncarnation.is_planted()
}

pub fn is_majority(some: &BTreeSet<NodeId>, of: &BTreeSet<NodeId>) -> bool {
    2 * some.intersection(of).count() > of.len()
}

/// What a rebuild of the catalog makes of the nodes' registers.
#[derive(Debug)]
pub struct Muster {
    /// The first of a new era.
    pub roster: Roster,
    /// Those of its nodes that have not answered. The rebuild needs them all.
    pub absent: BTreeSet<NodeId>,
    pub is_new_incarnation: bool,
    /// The nodes of the latest roster that was found. A later one would be on a majority of them.
    electorate: BTreeSet<NodeId>,
    /// Those of them that have shown a roster.
    holders: BTreeSet<NodeId>,
}

/// Two groups of nodes have each gone on without the other. One of them must be expelled.
#[derive(Debug, PartialEq)]
pub struct Rivals(pub BTreeSet<NodeId>, pub BTreeSet<NodeId>);

impl Muster {
    /// `registers` hold only rosters whose signatures are good. `catalog` is what is left of that.
    pub fn new(
        registers: &BTreeMap<NodeId, Register>,
        catalog: &Roster,
        expel: &BTreeSet<NodeId>,
        tag: u64,
    ) -> Result<Self, Rivals> {
        let held = held(registers);
        let mut roster = newest(&held, expel)?.unwrap_or(catalog).clone();
        let Header { incarnation, era, number, .. } = roster.header;
        // The catalog may be a change ahead. And one from a backup may have reused numbers.
        for other in held.values().copied().chain([catalog]) {
            if (other.header.incarnation, other.header.era) == (incarnation, era) {
                note_nodes(&mut roster);
                roster.absorb(other);
            }
        }
        note_nodes(&mut roster);
        let electorate = roster.nodes();
        let holders = &electorate & &held.keys().copied().collect();
        for entry in roster.members.values_mut() {
            if entry.node.as_ref().is_some_and(|it| expel.contains(&it.listing.node)) {
                entry.expel();
            }
        }

        let nodes = roster.nodes();
        let promised = nodes.iter().filter_map(|node| Some(registers.get(node)?.promised));
        let eras = promised.chain(held.values().map(|it| it.header.era));
        (roster.header.era, roster.header.number) = (eras.fold(era, Ord::max).next(tag), 1);
        // A node that has since saved another incarnation's roster has forgotten this one's.
        let has_left =
            |it: &Header| it.incarnation != incarnation && (it.era, it.number) >= (era, number);
        let mut witnesses = nodes.clone();
        witnesses.retain(|node| !held.get(node).is_some_and(|it| has_left(&it.header)));
        let is_new_incarnation = lacks_majority(&roster.header, &witnesses);
        if is_new_incarnation {
            roster.header.incarnation = incarnation.next(tag);
        }
        let mut absent = &nodes - &registers.keys().copied().collect();
        if Bug::RebuildFromQuorum.is_planted() && 2 * absent.len() < nodes.len() {
            absent.clear();
        }
        Ok(Self { roster, absent, is_new_incarnation, electorate, holders })
    }

    /// The nodes that may have been the only ones to save a change which this lacks, if they could have
    /// confirmed one: those with no roster to show, and those that are not `sure` of theirs. One old disk
    /// is allowed for.
    pub fn blind_spot(&self, sure: &BTreeSet<NodeId>) -> Option<BTreeSet<NodeId>> {
        let (lost, unsure) = (&self.electorate - &self.holders, &self.holders - sure);
        let old = unsure.first().filter(|_| !Bug::OldRosterIsTrusted.is_planted());
        let at_worst = lost.iter().chain(old).copied().collect();
        // Version 18 has left no rosters.
        (!self.holders.is_empty() && is_majority(&at_worst, &self.electorate))
            .then(|| &lost | &unsure)
    }

    /// Whether a node has promised the era, and had accepted no other roster since it was `asked`.
    /// Once all have, no earlier catalog can confirm a change that this muster lacks.
    pub fn is_promised(&self, asked: &Register, now: &Register) -> bool {
        let [then, held] = [asked, now].map(|it| it.held.as_ref().map(|signed| &signed.roster));
        now.promised == self.roster.header.era && then == held
    }
}

/// Has a majority of its present nodes confirm it, whatever it becomes.
fn note_nodes(roster: &mut Roster) {
    let nodes = roster.nodes();
    if !roster.header.before.contains(&nodes) {
        roster.header.before.push(nodes);
    }
}

fn held(registers: &BTreeMap<NodeId, Register>) -> BTreeMap<NodeId, &Roster> {
    registers.iter().filter_map(|(&node, it)| Some((node, &it.held.as_ref()?.roster))).collect()
}

/// The newest roster of the latest incarnation that has a node which is to stay.
fn newest<'a>(
    held: &BTreeMap<NodeId, &'a Roster>,
    expel: &BTreeSet<NodeId>,
) -> Result<Option<&'a Roster>, Rivals> {
    // An empty catalog may have founded one with a new node, and that knows none of the others.
    let known =
        |roster: &Roster| roster.listings().filter(|it| held.contains_key(&it.node)).count();
    let latest = held.iter().max_by_key(|(node, it)| {
        (!expel.contains(node), it.header.incarnation.count, known(it), it.header.incarnation)
    });
    let Some(incarnation) = latest.map(|(_, it)| it.header.incarnation) else { return Ok(None) };
    let (ours, mut others): (BTreeMap<_, &Roster>, BTreeMap<_, &Roster>) =
        held.iter().partition(|(_, it)| it.header.incarnation == incarnation);
    let newest = ours.values().max_by_key(|it| (it.header.era, it.header.number));
    let newest = *newest.expect("some node holds that incarnation");
    let stay = &(&newest.nodes() & &ours.into_keys().collect()) - expel;
    others.retain(|node, other| {
        !expel.contains(node) && stay.iter().any(|&it| other.expels_unknown_to(newest, it))
    });
    if others.is_empty() {
        Ok(Some(newest))
    } else {
        Err(Rivals(stay, others.into_keys().collect()))
    }
}
