//! A volume's replicas: where they should be, which of them vote, and what makes a quorum.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::limits::REPLICAS;
use crate::{DiskId, NodeId, RackId, ReplicaId, ShardId, Since, ZoneId};

/// Where the catalog wants a volume's replicas.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    /// Rises with each change, so that a late record changes nothing.
    pub version: u64,
    pub shards: [ShardId; REPLICAS],
    /// The rack of each of those shards.
    pub racks: [RackId; REPLICAS],
    /// Set for a move into three zones: those of the shards' nodes, and of the nodes that the volume is
    /// leaving. A member does not record its zone, since it may be older than the zones.
    #[serde(default)]
    pub zones: Since<21, Option<Box<BTreeMap<NodeId, ZoneId>>>>,
}

impl Placement {
    pub fn new(version: u64, shards: [ShardId; REPLICAS], racks: [RackId; REPLICAS]) -> Self {
        Self { version, shards, racks, zones: Since(None) }
    }

    pub fn is_well_formed(&self) -> bool {
        are_distinct(&self.shards.map(|shard| shard.node))
    }

    pub fn is_in_three_racks(&self) -> bool {
        are_distinct(&self.racks)
    }

    /// Whether one fault that this placement is meant to survive could take both members.
    pub fn shares_failure_domain(&self, a: &Member, b: &Member) -> bool {
        let zone = |member: &Member| self.zones.0.as_ref()?.get(&member.shard.node);
        match zone(a).zip(zone(b)) {
            Some((a, b)) => a == b,
            None => a.shard.node == b.shard.node || (self.is_in_three_racks() && a.rack == b.rack),
        }
    }
}

fn are_distinct<T: PartialEq>(all: &[T]) -> bool {
    (1..all.len()).all(|i| !all[..i].contains(&all[i]))
}

/// One replica. It is bound to a disk: another disk in the same shard is another member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub id: ReplicaId,
    pub shard: ShardId,
    pub rack: RackId,
    pub disk: DiskId,
    pub role: MemberRole,
}

/// A voter is replaced by joint consensus (Raft, section 6). While one member is `Incoming` and
/// another `Outgoing`, a quorum is a majority of the old voters and a majority of the new.
///
/// ```text
///  Learner ──▶ Incoming ──▶ Voter ──▶ Outgoing ──▶ Demoted
///     └── to fill a vacancy ──▲◀──────────────────────┘
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MemberRole {
    /// It is being built, and counts toward no quorum.
    Learner,
    Incoming,
    Voter,
    Outgoing,
    /// It counts toward no quorum, but may hold one of only two copies of a write that it once
    /// acknowledged. So it is kept, and repairs draw on it, until the voters are whole. Once
    /// it is current it takes any vote that is free, whether it is still placed or not.
    Demoted,
}

impl Member {
    pub fn is_voter(&self) -> bool {
        self.is_old_voter() || self.is_new_voter()
    }

    /// It is a voter on the old side of a joint configuration. Outside one, the sides are the same.
    pub fn is_old_voter(&self) -> bool {
        matches!(self.role, MemberRole::Voter | MemberRole::Outgoing)
    }

    pub fn is_new_voter(&self) -> bool {
        matches!(self.role, MemberRole::Voter | MemberRole::Incoming)
    }
}

/// Whether the members are in a joint configuration.
pub fn is_joint(members: &[Member]) -> bool {
    members.iter().any(|member| member.is_old_voter() != member.is_new_voter())
}

/// One of a volume's only two voters is gone for good, and a member that is demoted, or else a learner,
/// can take that one's vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Succession {
    pub gone: Member,
    pub heir: Member,
}

impl Succession {
    pub fn find(
        members: &[Member],
        placement: &Placement,
        is_gone: impl Fn(&Member) -> bool,
        is_here: impl Fn(&Member) -> bool,
    ) -> Option<Self> {
        let mut voters = members.iter().filter(|it| it.is_new_voter());
        let (gone, left) = match (voters.next()?, voters.next()?, voters.next()) {
            (a, b, None) if is_gone(a) && !is_gone(b) => (a, b),
            (a, b, None) if is_gone(b) && !is_gone(a) => (b, a),
            _ => return None,
        };
        let role = if is_joint(members) { MemberRole::Outgoing } else { MemberRole::Demoted };
        let heirs = || {
            members
                .iter()
                .filter(|it| it.role == role && it.shard.node != left.shard.node && !is_gone(it))
        };
        // A move may have left another behind, in a voter's failure domain. That one is a last resort.
        let is_apart =
            |it: &Member| [gone, left].iter().all(|of| !placement.shares_failure_domain(it, of));
        let is_any_apart = heirs().any(is_apart);
        let heirs = heirs().filter(|it| is_here(it) && is_apart(it) == is_any_apart);
        let is_placed = |it: &&Member| placement.shards.contains(&it.shard);
        // A learner can get all that it lacks from the voter that is left, unless an outgoing one has more.
        let learners = members.iter().filter(|it| {
            (it.role, role) == (MemberRole::Learner, MemberRole::Demoted)
                && !placement.shares_failure_domain(it, left)
                && !is_gone(it)
                && is_here(it)
        });
        let heir = heirs.max_by_key(is_placed).or_else(|| learners.max_by_key(is_placed))?;
        Some(Self { gone: *gone, heir: *heir })
    }

    /// The same members, with a vote for the heir.
    pub fn with_heir(&self, members: &[Member]) -> Vec<Member> {
        with_role(members, self.heir.id, MemberRole::Voter)
    }

    /// The same members, with no vote for the one that is gone.
    pub fn without_gone(&self, members: &[Member]) -> Vec<Member> {
        with_role(members, self.gone.id, MemberRole::Demoted)
    }
}

fn with_role(members: &[Member], id: ReplicaId, role: MemberRole) -> Vec<Member> {
    members.iter().map(|&it| if it.id == id { Member { role, ..it } } else { it }).collect()
}

/// Whether the members that are left could ever commit an entry, counting one that could inherit a vote.
pub fn may_regain_quorum(
    members: &[Member],
    placement: &Placement,
    is_left: impl Fn(&Member) -> bool,
) -> bool {
    is_quorum(members, &is_left)
        || Succession::find(members, placement, |it| !is_left(it), &is_left).is_some()
}

/// Whether the members that `agree` can commit an entry or elect a target.
pub fn is_quorum(members: &[Member], agree: impl Fn(&Member) -> bool) -> bool {
    let (mut old_lead, mut new_lead) = (0, 0);
    for member in members.iter().filter(|member| member.is_voter()) {
        let vote = if agree(member) { 1 } else { -1 };
        old_lead += vote * i32::from(member.is_old_voter());
        new_lead += vote * i32::from(member.is_new_voter());
    }
    old_lead > 0 && new_lead > 0
}
