//! The roster: who the cluster's members are. A controller signs it, and every node keeps it, so
//! that it outlasts the catalog. `baton_plan::roster` says when a change to it is confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::{Deserialize, Serialize};

use crate::admin::{Listing, NodeMode};
use crate::planted::Bug;
use crate::{DiskId, Identity, NodeId, Role, Serial};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub header: Header,
    pub members: BTreeMap<Identity, Entry>,
}

/// A roster's place among the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// Changes when nodes are expelled without a majority. Those may go on as the old incarnation.
    pub incarnation: Ballot,
    /// Rises with each rebuild of the catalog.
    pub era: Ballot,
    /// Rises with each roster of an era.
    pub number: u64,
    /// The nodes of the last roster that was known to be confirmed, and of each since.
    pub before: Vec<BTreeSet<NodeId>>,
}

/// A count, and a random tag that tells apart two who have raised it at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub count: u64,
    pub tag: u64,
}

impl Ballot {
    pub fn next(self, tag: u64) -> Self {
        Self { count: self.count.saturating_add(1), tag }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub state: MemberState,
    pub enrolment: Enrolment,
    /// Of a node that has connected.
    pub node: Option<NodeEntry>,
}

/// ```text
///          connects          is removed              joins again, with empty disks
///  Joined ─────────▶ Active ───────────▶ Expelled ─────────────────────────────────▶ Active
/// ```
///
/// Any of them can become `Revoked`, which is for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberState {
    #[default]
    Joined,
    Active,
    Expelled,
    Revoked,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub listing: Listing,
    /// By the index of their shards.
    pub disks: BTreeMap<u16, DiskId>,
    /// A disk of its is gone, and volumes may still count that as a member.
    pub has_lost_disk: bool,
}

impl From<Listing> for NodeEntry {
    fn from(listing: Listing) -> Self {
        Self { listing, disks: BTreeMap::new(), has_lost_disk: false }
    }
}

/// What tells the certificates of one name apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certified {
    /// Its fingerprint.
    pub key: u128,
    pub serial: Serial,
}

/// Which machine has a name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Enrolment {
    /// The keys whose certificates are renewed: the machine's, and those of abandoned joins.
    pub keys: BTreeSet<u128>,
    /// Any other key is refused if its certificate has a lower serial.
    pub serial: Serial,
    /// The latest join, until its key connects. So a join that is abandoned stops nothing.
    pub next: Option<Certified>,
    /// Former keys, which can't join again. Nothing else bars those that version 18 has replaced.
    pub replaced: BTreeSet<u128>,
}

impl Enrolment {
    pub fn knows(&self, key: u128) -> bool {
        self.keys.contains(&key) || self.next.is_some_and(|next| next.key == key)
    }

    pub fn has_key(&self) -> bool {
        !self.keys.is_empty() || self.next.is_some()
    }

    /// Of a revoked controller. Its keys count as replaced once its authority has been retired.
    pub fn may_hold_authority(&self) -> bool {
        self.has_key() || self.replaced.is_empty()
    }

    /// A higher serial is never refused, so no stale roster bars a machine that has joined since.
    pub fn refuses(&self, Certified { key, serial }: Certified) -> bool {
        let is_replaced = self.serial == Serial(0) && self.replaced.contains(&key);
        !self.keys.contains(&key) && (serial < self.serial || is_replaced)
    }

    /// The highest serial that has been given out.
    pub fn latest(&self) -> Serial {
        self.next.map_or(self.serial, |next| next.serial)
    }

    pub fn join(&mut self, certified: Certified) {
        self.keys.extend(self.next.replace(certified).map(|abandoned| abandoned.key));
    }

    /// Gives the name to the machine that has last joined. Returns the keys that this shuts out.
    pub fn promote(&mut self) -> BTreeSet<u128> {
        let Some(Certified { key, serial }) = self.next.take() else { return BTreeSet::new() };
        let mut former = mem::replace(&mut self.keys, [key].into());
        former.remove(&key);
        self.replaced.extend(&former);
        self.serial = serial;
        former
    }
}

impl Entry {
    pub fn is_in(&self) -> bool {
        self.state <= MemberState::Active
    }

    pub fn expel(&mut self) {
        self.state = self.state.max(MemberState::Expelled);
        if let Some(NodeEntry { listing, has_lost_disk, .. }) = &mut self.node {
            *has_lost_disk |= listing.site.mode != NodeMode::Removed;
            listing.site.mode = NodeMode::Removed;
        }
    }

    /// No change of membership lowers it.
    fn rank(&self) -> impl Ord + use<> {
        let Self { state, enrolment, .. } = self;
        let machine = (enrolment.serial, enrolment.replaced.len());
        (*state == MemberState::Revoked, machine, *state, enrolment.latest())
    }

    fn shuts_out(&self) -> bool {
        !self.is_in() || self.enrolment.serial > Serial(0) || !self.enrolment.replaced.is_empty()
    }
}

impl Roster {
    /// Those that are neither expelled nor revoked.
    pub fn nodes(&self) -> BTreeSet<NodeId> {
        let members = self.members.values().filter(|entry| entry.is_in());
        members.filter_map(|entry| Some(entry.node.as_ref()?.listing.node)).collect()
    }

    /// Of every node that has ever connected.
    pub fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.members.values().filter_map(|entry| Some(&entry.node.as_ref()?.listing))
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeEntry> {
        self.entry_of(id)?.1.node.as_ref()
    }

    /// Also if it is revoked, or unknown.
    pub fn is_expelled(&self, node: NodeId) -> bool {
        !self.entry_of(node).is_some_and(|(_, entry)| entry.is_in())
    }

    /// Whether this has put the node out, and `other` has yet to hear of that.
    pub fn expels_unknown_to(&self, other: &Self, node: NodeId) -> bool {
        self.entry_of(node).is_some_and(|(member, it)| !it.is_in() && !other.has(member, it))
    }

    pub fn revoked(&self) -> impl Iterator<Item = &Identity> {
        self.members.iter().filter(|(_, it)| it.state == MemberState::Revoked).map(|(it, _)| it)
    }

    /// The revoked controllers that may have the key of an authority which is still accepted.
    pub fn key_holders(&self) -> impl Iterator<Item = &Identity> {
        let holds_key = |it: &&Identity| self.members[*it].enrolment.may_hold_authority();
        self.revoked().filter(|it| it.role == Role::Control).filter(holds_key)
    }

    /// Whether this shows that one of `other`'s [key holders](Self::key_holders) is none: its authority
    /// has been retired since, or a rebuild has dropped a revocation that was never confirmed.
    pub fn clears(&self, other: &Self, holder: &Identity) -> bool {
        match self.members.get(holder).filter(|it| it.state == MemberState::Revoked) {
            Some(it) => self.header.era >= other.header.era && !it.enrolment.may_hold_authority(),
            None => self.header.era > other.header.era,
        }
    }

    /// The entries that refuse some certificate. They are all that hosts need, and seldom change.
    pub fn shut_outs(&self) -> Self {
        let members = self.members.iter().filter(|(_, entry)| entry.shuts_out());
        let short = |entry: &Entry| Entry { node: None, ..entry.clone() };
        Self {
            header: Header { era: self.header.era, ..Header::default() },
            members: members.map(|(it, entry)| (it.clone(), short(entry))).collect(),
        }
    }

    /// Whether it has every change of membership that `other` has.
    pub fn covers(&self, other: &Self) -> bool {
        other.members.iter().all(|(member, entry)| self.has(member, entry))
    }

    /// Takes in the changes of membership that only `other` has.
    pub fn absorb(&mut self, other: &Self) {
        for (member, entry) in &other.members {
            if !self.has(member, entry) {
                self.members.insert(member.clone(), entry.clone());
            }
        }
    }

    /// Whether it may take the place of `held`. A catalog from a backup counts on from where it
    /// was, so within an era the number alone can't tell.
    pub fn follows(&self, held: &Self) -> bool {
        let (new, old) = (&self.header, &held.header);
        new.era > old.era || (new.era == old.era && new.number >= old.number && self.covers(held))
    }

    fn has(&self, member: &Identity, entry: &Entry) -> bool {
        self.members.get(member).is_some_and(|own| own.rank() >= entry.rank())
    }

    fn entry_of(&self, node: NodeId) -> Option<(&Identity, &Entry)> {
        let is_it = |entry: &Entry| entry.node.as_ref().is_some_and(|it| it.listing.node == node);
        self.members.iter().find(|(_, entry)| is_it(entry))
    }
}

/// Any node can carry it, and none can forge it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SignedRoster {
    pub roster: Roster,
    /// The signer's, as in [`Certificates`](crate::admin::Certificates).
    pub chain: String,
    pub signature: Vec<u8>,
}

/// What a node keeps of the roster. It flushes each change before it answers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Register {
    /// No roster of an earlier era is accepted.
    pub promised: Ballot,
    pub held: Option<SignedRoster>,
}

impl Register {
    pub fn promise(&mut self, era: Ballot) {
        self.promised = self.promised.max(era);
    }

    /// Returns false if the roster is from a catalog that is out of date.
    pub fn accept(&mut self, signed: SignedRoster) -> bool {
        let roster = &signed.roster;
        let is_accepted = (roster.header.era >= self.promised || Bug::EraNotPromised.is_planted())
            && self.held.as_ref().is_none_or(|held| roster.follows(&held.roster));
        if is_accepted {
            self.promise(roster.header.era);
            self.held = Some(signed);
        }
        is_accepted
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RosterCommand {
    /// Answered with the [`Register`].
    Show,
    /// Likewise.
    Promise(Ballot),
    /// Answered with whether it has been accepted.
    Save {
        whole: Box<SignedRoster>,
        shut_outs: Box<SignedRoster>,
        /// The nodes have shown that the sender's catalog lacks no confirmed change.
        is_proven: crate::Since<20, bool>,
    },
    /// Answered with whether the node can tell that its register has not gone back in time. Since version 20.
    IsSure,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn certified(key: u128, serial: u64) -> Certified {
        Certified { key, serial: Serial(serial) }
    }

    #[test]
    fn a_lower_serial_is_refused_once_the_later_join_has_connected_and_a_higher_one_never() {
        let mut enrolment = Enrolment { keys: [1].into(), ..Enrolment::default() };
        let (first, abandoned, unknown) = (certified(1, 0), certified(2, 5), certified(9, 6));
        enrolment.join(abandoned);
        enrolment.join(certified(3, 7));
        assert!([first, abandoned, unknown].iter().all(|&it| !enrolment.refuses(it)));
        assert_eq!(enrolment.promote(), [1, 2].into());
        assert!([first, abandoned, unknown].iter().all(|&it| enrolment.refuses(it)));
        assert!(!enrolment.refuses(certified(3, 7)) && !enrolment.refuses(certified(1, 8)));
    }

    #[test]
    fn a_machine_that_joins_again_with_its_key_keeps_the_certificate_that_it_is_running_with() {
        let mut enrolment = Enrolment { keys: [1].into(), ..Enrolment::default() };
        enrolment.join(certified(1, 5));
        assert!(enrolment.promote().is_empty() && !enrolment.refuses(certified(1, 0)));
    }
}
