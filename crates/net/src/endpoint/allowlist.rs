//! Whom an endpoint admits while a revoked controller has the key of an authority that is accepted.
//!
//! That controller can certify any name, so a certificate then proves nothing. Only the keys that the
//! roster lists are admitted, until the authority has been replaced. That holds for gateways too, which
//! alone can give a member a roster or a new authority.
//!
//! Nothing binds before version 22 is finalised. Earlier releases admit unlisted keys, and keep no host's
//! list up to date.
//!
//! A member that has been away may lack the keys of those who have joined since. So whoever refuses a key
//! asks a listed node for its roster, and admits the keys of that one too.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use baton_proto::admin::AdminMessage;
use baton_proto::roster::{Header, Roster, SignedRoster};
use baton_proto::{Identity, Message, Party, Role, ShardId, Time};

use super::{Endpoint, Line};
use crate::dial::Goal;
use crate::{Directory, entropy};

/// How often an endpoint asks for a roster. A node answers each line twice as often at most.
const ASKING_INTERVAL: Duration = Duration::from_millis(500);
/// How many nodes are asked each time, since some may be down, or as far behind.
const ASKED_AT_ONCE: usize = 3;
/// How many of those that were refused are remembered, and for how long.
const REFUSED_MAX: usize = 16;
const REFUSED_MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Allowlist {
    /// On a controller, the members that it knows of, and whether those are certainly all.
    own: (Roster, bool),
    /// On a controller, what nodes have shown it. A member has that in its directory.
    hearsay: Roster,
    /// The directory's, when this was last reviewed.
    told: Option<Header>,
    rosters_wanted: u64,
    /// Whether the cluster's version let the list bind, when this was last reviewed.
    may_bind: bool,
    /// `None` while any certificate of the authority will do.
    listed: Option<Listed>,
    asked_at: Option<Time>,
    /// The nodes that have been dialled, to be asked once they answer.
    dialled: BTreeSet<ShardId>,
    refused: BTreeMap<Identity, Time>,
}

#[derive(PartialEq)]
struct Listed {
    /// The set is empty if a rebuild of the catalog has listed the member without a key.
    keys: BTreeMap<Identity, BTreeSet<u128>>,
    /// A peer's word bars no gateway, since only a gateway could put that right if it were forged.
    binds_gateways: bool,
}

impl Allowlist {
    pub fn refuses(&self, line: &Line) -> bool {
        let (Some(listed), Some(member), Some(certified)) =
            (&self.listed, line.identity(), line.certified)
        else {
            return false;
        };
        let is_dialled = matches!(line.goal, Some(Goal::Controller(_)));
        (listed.binds_gateways || !is_dialled) && !listed.has(member, certified.key)
    }

    pub fn set_own(&mut self, members: Roster, is_current: bool) {
        self.own = (members, is_current);
        if is_current {
            self.forget_hearsay();
        }
    }

    pub fn has_dialled(&self, goal: Goal) -> bool {
        matches!(goal, Goal::Shard(shard) if self.dialled.contains(&shard))
    }

    pub fn end_dial(&mut self, goal: Goal) {
        self.dialled.retain(|&shard| Goal::Shard(shard) != goal);
    }

    pub fn forget_hearsay(&mut self) {
        self.hearsay = Roster::default();
    }
}

impl Listed {
    fn has(&self, member: &Identity, key: u128) -> bool {
        let is_any = |keys: &BTreeSet<u128>| keys.is_empty() && member.role != Role::Control;
        self.keys.get(member).is_some_and(|keys| keys.contains(&key) || is_any(keys))
    }
}

impl Endpoint {
    /// Some of those that have lately been refused for a key that the roster does not list.
    pub fn unlisted(&self) -> impl Iterator<Item = &Identity> {
        let refused = self.allowlist.refused.iter();
        refused.filter(|(_, at)| self.now - **at < REFUSED_MEMORY).map(|(member, _)| member)
    }

    /// Acts on what a node's other threads have put in the directory.
    pub(super) fn follow_rosters(&mut self) {
        let Some(directory) = self.directory.as_ref().filter(|_| self.listener.is_some()) else {
            return;
        };
        let (told, wanted) = (directory.roster_header(), directory.rosters_wanted());
        // Whoever asked at the first sight of these may have been too early.
        if mem::replace(&mut self.allowlist.told, told.clone()) != told
            && self.allowlist.listed.is_some()
        {
            self.parties().collect::<Vec<_>>().into_iter().for_each(|it| self.show_shut_outs(it));
        }
        if mem::replace(&mut self.allowlist.rosters_wanted, wanted) != wanted
            && self.place.shard == 0
        {
            self.ask_nodes();
        }
    }

    pub(super) fn follow_finalisation(&mut self) {
        if self.allowlist.may_bind != self.version.lists_keys() {
            self.review_shut_out();
        }
    }

    /// Works out the list afresh, and returns whether it has changed.
    pub(super) fn review_allowlist(&mut self) -> bool {
        self.allowlist.may_bind = self.version.lists_keys();
        let listed = self.allowlist.may_bind.then(|| self.make_allowlist()).flatten();
        let has_changed = listed != self.allowlist.listed;
        self.allowlist.listed = listed;
        has_changed
    }

    fn make_allowlist(&self) -> Option<Listed> {
        let (own, hearsay) = (&self.allowlist.own.0, &self.hearsay());
        let shut_outs = self.directory.as_ref().and_then(Directory::shut_outs);
        // Hosts are given the whole roster only while it is needed, so the end shows in the shut-outs.
        let is_closed = |roster: &Roster| {
            let others = || shut_outs.iter().map(|it| &it.roster).chain([own, hearsay]);
            roster.key_holders().any(|it| !others().any(|other| other.clears(roster, it)))
        };
        let is_needed = |it: &Roster| is_closed(it) || is_closed(hearsay);
        let held = self.directory.as_ref().and_then(|it| it.roster_if(is_needed));
        let held = held.as_ref().map_or(own, |it| &it.roster);
        let is_told = is_closed(held);
        if !is_told && !is_closed(hearsay) {
            return None;
        }

        let mut keys = BTreeMap::<_, BTreeSet<_>>::new();
        for (member, entry) in held.members.iter().chain(&hearsay.members) {
            let next = entry.enrolment.next.map(|it| it.key);
            let own = keys.entry(member.clone()).or_default();
            own.extend(entry.enrolment.keys.iter().copied().chain(next));
        }
        // A controller that has rebuilt the catalog may not be in its own first roster.
        let trust = self.credentials.trust();
        if let Some(gateway) = shut_outs.as_ref().and_then(|it| trust.verify(&it.chain).ok()) {
            let key = gateway.certified().key;
            keys.entry(gateway.identity).or_default().insert(key);
        }
        held.revoked().chain(hearsay.revoked()).for_each(|it| _ = keys.remove(it));
        // New credentials are an operator's word, for a member that knows none of today's controllers.
        let own = self.credentials.certificate().certified();
        let is_reissued = self.directory.as_ref().is_some_and(|it| it.was_briefed_as_another(own));
        Some(Listed { keys, binds_gateways: is_told && !is_reissued })
    }

    fn hearsay(&self) -> Roster {
        self.directory.as_ref().map_or_else(|| self.allowlist.hearsay.clone(), Directory::hearsay)
    }

    pub(super) fn note_unlisted(&mut self, member: Identity) {
        let (now, refused) = (self.now, &mut self.allowlist.refused);
        refused.retain(|it, at| now - *at < REFUSED_MEMORY && *it != member);
        if refused.len() < REFUSED_MAX {
            refused.insert(member, now);
        }
        match (&self.directory, self.me, &self.listener) {
            // A node's uplink has the name of its first shard, and would take over that one's lines.
            (Some(directory), Party::Shard(_), None) => directory.want_roster(),
            _ => self.ask_nodes(),
        }
    }

    /// Nodes show a controller their rosters unasked.
    fn ask_nodes(&mut self) {
        let Some(directory) = &self.directory else { return };
        if self.allowlist.asked_at.is_some_and(|at| self.now - at < ASKING_INTERVAL) {
            return;
        }
        self.allowlist.asked_at = Some(self.now);
        let nodes = directory.fleet().into_keys().map(|node| ShardId { node, index: 0 });
        let mut nodes = Vec::from_iter(nodes.filter(|&it| Party::Shard(it) != self.me));
        nodes.sort_by_cached_key(|_| entropy());
        for shard in nodes.into_iter().take(ASKED_AT_ONCE) {
            if self.is_up(Party::Shard(shard)) {
                self.ask_for_roster(Party::Shard(shard));
            } else if !self.is_informed()
                && !self.allowlist.dialled.contains(&shard)
                && self.dial_once(shard)
            {
                self.allowlist.dialled.insert(shard);
            }
        }
    }

    /// An empty roster asks for the node's own. Earlier releases ignore it.
    fn ask_for_roster(&mut self, node: Party) {
        self.send(node, Message::Admin(AdminMessage::Roster(Box::default())));
    }

    /// A node has shown its shut-outs, which may tell of a revoked controller.
    pub(super) fn follow_shut_outs(&mut self, node: Party, shown: &Roster) {
        if self.allowlist.listed.is_none() && shown.key_holders().next().is_some() {
            self.ask_for_roster(node);
        }
    }

    /// Goes first on each line.
    pub(super) fn exchange_rosters(&mut self, party: Party) {
        match party {
            Party::Shard(shard) if self.allowlist.dialled.remove(&shard) => {
                self.ask_for_roster(party);
            }
            // Its catalog may be lost, or old.
            Party::Control(_) => self.show_roster(party),
            _ => {}
        }
    }

    /// Only once a controller has been revoked, since nobody needs it before.
    fn show_roster(&mut self, to: Party) {
        let is_needed = |it: &Roster| it.revoked().any(|it| it.role == Role::Control);
        let directory = self.directory.as_ref().filter(|_| matches!(self.me, Party::Shard(_)));
        if let Some(signed) = directory.and_then(|it| it.roster_if(is_needed))
            && let Some(&token) = self.parties.get(&to)
        {
            self.line(token).roster_shown_at = Some(self.now);
            self.send(to, Message::Admin(AdminMessage::Roster(signed.into())));
        }
    }

    pub(super) fn hear_roster(&mut self, from: Party, signed: SignedRoster) {
        if self.is_gateway(from) {
            self.directory.iter().for_each(|it| it.keep_roster(signed.clone()));
            self.review_shut_out();
        } else if signed == SignedRoster::default() {
            let (now, line) = (self.now, self.line(self.parties[&from]));
            if line.roster_shown_at.is_none_or(|at| now - at >= ASKING_INTERVAL / 2) {
                self.show_roster(from);
            }
        } else if matches!(from, Party::Shard(_)) && self.believes(&signed) {
            let mut hearsay = self.hearsay();
            hearsay.header.era = signed.roster.header.era;
            hearsay.absorb(&signed.roster);
            match &self.directory {
                Some(directory) => directory.set_hearsay(hearsay),
                None => self.allowlist.hearsay = hearsay,
            }
            self.review_shut_out();
        }
    }

    /// Whether to take in the roster that an admitted node has shown.
    fn believes(&self, signed: &SignedRoster) -> bool {
        let (is_current, hearsay) = (self.allowlist.own.1, self.hearsay());
        let held = self.directory.as_ref().and_then(|it| it.roster_if(|_| true));
        let is_later = held.is_none_or(|it| signed.roster.follows(&it.roster))
            && signed.roster.header.era >= hearsay.header.era;
        // With no gateway, the node's word must do: all of the listed controllers may be gone.
        !is_current && is_later && self.is_signed_soundly(signed, !self.is_informed())
    }

    /// Whether a controller has signed it that is not revoked, and is listed unless `may_be_new`.
    pub(super) fn is_signed_soundly(&self, signed: &SignedRoster, may_be_new: bool) -> bool {
        self.credentials.trust().signer_of(signed).is_some_and(|signer| {
            let (member, listed) = (&signer.identity, self.allowlist.listed.as_ref());
            let is_revoked = self.revocations.shuts_out(member.party(0));
            !is_revoked
                && (may_be_new || listed.is_none_or(|it| it.has(member, signer.certified().key)))
        })
    }
}
