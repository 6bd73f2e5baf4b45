//! What a volume's copies add up to.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::admin::LoggedCopy;
use baton_proto::{Member, NodeId, ReplicaId, ShardId, Stamp, State, is_quorum, may_regain_quorum};

use super::Attendance;

/// How surely a rebuild knows a volume's facts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Its target has described it.
    Served,
    /// It has no target just now, but enough of its members have shown their logs. The longest has
    /// all that was committed. It may have more: any facts up to this entry.
    Logged { unapplied_fact: Option<Stamp> },
    /// Its creation was cut short, and nothing has happened to it since.
    Unfounded,
    /// It could have a quorum only with disks that are lost or unreadable.
    Stranded,
    /// Its members that are left can make no quorum, so its copies are remnants. They may be from long
    /// before its end, which may have been a deletion.
    Ended,
}

impl Standing {
    /// Whether nothing that was confirmed is missing from its state.
    pub fn is_sure(self) -> bool {
        !matches!(self, Self::Stranded | Self::Ended)
    }
}

/// All that has been heard of one volume. It has at least one copy.
#[derive(Default)]
pub(super) struct Copies {
    all: Vec<(ShardId, LoggedCopy)>,
    described: Option<State>,
    /// The highest member that each shard has erased.
    erased: BTreeMap<ShardId, ReplicaId>,
}

impl Copies {
    pub fn add(&mut self, shard: ShardId, copy: LoggedCopy) {
        self.all.push((shard, copy));
    }

    pub fn add_erased(&mut self, shard: ShardId, up_to: ReplicaId) {
        self.erased.insert(shard, up_to);
    }

    /// A target of a history that a salvage of version 18 has ended is ignored.
    pub fn add_description(&mut self, state: State) {
        if state.salvages() >= self.latest().state.salvages() {
            self.described = Some(state);
        }
    }

    pub fn state(&self) -> &State {
        self.described.as_ref().unwrap_or(&self.latest().state)
    }

    pub fn states(&self) -> impl Iterator<Item = &State> {
        self.all.iter().map(|(_, copy)| &copy.state).chain(&self.described)
    }

    /// Where its target may be.
    pub fn running(&self) -> impl Iterator<Item = ShardId> {
        let history = self.latest().state.salvages();
        let runs = move |copy: &LoggedCopy| copy.is_member && copy.state.salvages() == history;
        self.all.iter().filter(move |(_, copy)| runs(copy)).map(|(shard, _)| *shard)
    }

    /// The shards of its members that have shown no copy.
    pub fn missing(&self) -> BTreeSet<ShardId> {
        let members = self.configurations().into_iter().flatten();
        let members = members.filter(|it| self.described.is_none() && self.of(it).is_none());
        members.map(|member| member.shard).collect()
    }

    pub fn holders(&self) -> BTreeSet<NodeId> {
        self.all.iter().map(|(shard, _)| shard.node).collect()
    }

    pub fn standing(&self, attendance: &Attendance) -> Standing {
        let (latest, configurations) = (self.latest(), self.configurations());
        let is_left = |member: &Member| {
            !attendance.has_given_up(member)
                && self.erased.get(&member.shard).is_none_or(|&up_to| up_to < member.id)
                && self.of(member).is_none_or(|copy| !copy.is_remnant)
        };
        // A founder that has missed the creation has an empty log.
        let has_shown_log = |member: &Member| match self.of(member) {
            Some(copy) => copy.is_member,
            None => {
                self.erased.get(&member.shard).is_some_and(|&up_to| up_to < member.id)
                    && attendance.disk(member.shard) == Some(member.disk)
            }
        };
        // Of two voters, each has all that was committed. That is trusted once the other is gone for good.
        let is_accounted_for = |it: &Member| has_shown_log(it) || attendance.has_given_up(it);
        let shows_all = |members: &&[Member]| {
            is_quorum(members, has_shown_log)
                || !is_quorum(members, |it| !has_shown_log(it))
                    && members.iter().filter(|it| it.is_voter()).all(is_accounted_for)
        };
        if self.described.is_some() {
            Standing::Served
        } else if !configurations
            .iter()
            .any(|it| may_regain_quorum(it, &latest.state.placement, is_left))
        {
            Standing::Ended
        } else if !configurations.iter().all(shows_all) {
            Standing::Stranded
        } else if latest.state.applied.index == 0 {
            Standing::Unfounded
        } else {
            Standing::Logged { unapplied_fact: latest.unapplied_fact }
        }
    }

    /// Of equal logs, the one that has applied most says best what is committed. A remnant has what
    /// was amended after its log had ended.
    fn latest(&self) -> &LoggedCopy {
        let rank = |it: &&LoggedCopy| {
            (it.state.salvages(), it.state.applied, it.is_remnant, it.unapplied_fact.is_none())
        };
        self.all.iter().map(|(_, copy)| copy).max_by_key(rank).expect("it has a copy")
    }

    /// Its members, without and with any change that may not be committed.
    fn configurations(&self) -> [&[Member]; 2] {
        [&self.latest().applied_members, &self.latest().state.members]
    }

    fn of(&self, member: &Member) -> Option<&LoggedCopy> {
        let mut copies = self.all.iter().filter(|(shard, _)| *shard == member.shard);
        copies.find(|(_, copy)| copy.id == member.id).map(|(_, copy)| copy)
    }
}
