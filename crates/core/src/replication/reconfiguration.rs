//! The next change to a volume's members, on their way to where its placement says.
//!
//! This is where P1's failure domains are kept. There are never more than three voters on either
//! side of a change, and a learner never becomes a voter beside another in its failure domain: it
//! takes that one's place instead, by joint consensus. So every quorum spans two nodes, and two
//! racks or zones if the volume is placed in three, and the loss of any one domain leaves a quorum.
//! With a voter demoted for being away, the two that are left are still in two domains.
//!
//! The placement says where the votes end up, which a rebuild may take hours to reach. Meanwhile a vote
//! that is free, or whose holder is away, goes to any member that can use it, placed or not.

use baton_proto::MemberRole::{Demoted, Incoming, Learner, Outgoing, Voter};
use baton_proto::limits::REPLICAS;
use baton_proto::planted::Bug;
use baton_proto::{Condition, DiskId, Member, Placement, ReplicaId, ShardId, is_joint, is_quorum};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Add(Member),
    Promote(ReplicaId),
    EnterJoint {
        incoming: ReplicaId,
        outgoing: ReplicaId,
    },
    /// Enters a joint configuration in which this voter is outgoing, and none is incoming.
    Demote(ReplicaId),
    LeaveJoint,
    Remove(ReplicaId),
}

/// A volume's members as its target sees them.
pub struct Configuration {
    placement: Placement,
    members: Vec<Member>,
    conditions: Vec<Condition>,
    /// Those that are current, and whose copies may stand in for one that is erased.
    whole: Vec<ReplicaId>,
    /// Those that have been out of reach for longer than a restart takes.
    away: Vec<ReplicaId>,
    /// The demoted members that may take a free vote before they are current.
    returned: Vec<ReplicaId>,
    /// Those that run, and can't flush. One seems current for as long as nothing is written.
    stuck: Vec<ReplicaId>,
}

impl Configuration {
    pub fn new(
        placement: Placement,
        seen: impl Iterator<Item = (Member, Condition)>,
        whole: Vec<ReplicaId>,
        away: Vec<ReplicaId>,
    ) -> Self {
        let (mut members, conditions): (Vec<_>, _) = seen.unzip();
        // A node may have been carried to another rack since its replica was added.
        for (shard, rack) in placement.shards.iter().zip(placement.racks) {
            members.iter_mut().filter(|m| m.shard.node == shard.node).for_each(|m| m.rack = rack);
        }
        Self {
            placement,
            members,
            conditions,
            whole,
            away,
            returned: Vec::new(),
            stuck: Vec::new(),
        }
    }

    pub fn with_returned(self, returned: Vec<ReplicaId>) -> Self {
        Self { returned, ..self }
    }

    pub fn with_stuck(self, stuck: Vec<ReplicaId>) -> Self {
        Self { stuck, ..self }
    }

    /// A member that is added gets `new_id`. `disk_of` knows the disks of the shards in touch.
    pub fn next_change(
        &self,
        new_id: ReplicaId,
        disk_of: impl Fn(ShardId) -> Option<DiskId>,
    ) -> Option<Change> {
        if is_joint(&self.members) {
            return Some(Change::LeaveJoint);
        }
        let mut spares = Vec::from_iter(self.members.iter().filter(|it| !it.is_voter()));
        spares.sort_by_key(|it| !self.is_placed(it));
        let useless = self.members.iter().find(|member| self.is_useless(member));
        (useless.map(|member| Change::Remove(member.id)))
            .or_else(|| spares.into_iter().find_map(|it| self.promotion(it)))
            .or_else(|| self.addition(new_id, disk_of))
            .or_else(|| self.retirement())
    }

    /// The voter that is out of reach or stuck, if the other two are whole and the target is one of them.
    pub fn may_do_without(&self, target: ReplicaId) -> Option<Member> {
        let is_out = |it: &&Member| {
            self.condition(it) == Condition::Unreachable || self.stuck.contains(&it.id)
        };
        self.voters().find(is_out).filter(|it| self.are_whole_without(it, target)).copied()
    }

    /// Likewise, a member that is placed and in reach, and is behind.
    pub fn spare_laggard(&self, target: ReplicaId) -> Option<Member> {
        let mut placed = self.members.iter().filter(|it| self.is_placed(it));
        let laggard = placed.find(|it| self.condition(it) == Condition::CatchingUp)?;
        self.are_whole_without(laggard, target).then_some(*laggard)
    }

    fn are_whole_without(&self, member: &Member, target: ReplicaId) -> bool {
        let whole = || self.voters().filter(|it| it.id != member.id && self.is_whole(it));
        whole().count() >= REPLICAS - 1 && whole().any(|it| it.id == target)
    }

    pub fn into_members_after(self, change: Change) -> Vec<Member> {
        if change == Change::LeaveJoint {
            return after_joint(&self.members);
        }
        let mut members = self.members;
        for member in &mut members {
            member.role = match (change, member.role) {
                (Change::Promote(id), _) if id == member.id => Voter,
                (Change::EnterJoint { incoming, .. }, _) if incoming == member.id => Incoming,
                (Change::EnterJoint { outgoing, .. }, _) if outgoing == member.id => Outgoing,
                (Change::Demote(id), _) if id == member.id => {
                    if Bug::DemotionNotJoint.is_planted() { Demoted } else { Outgoing }
                }
                (_, role) => role,
            };
        }
        match change {
            Change::Add(member) => members.push(member),
            Change::Remove(id) => members.retain(|member| member.id != id),
            _ => {}
        }
        members
    }

    /// One of two voters is never removed, even if it seems lost: the other would commit alone.
    fn is_useless(&self, member: &Member) -> bool {
        let is_lost = self.condition(member) == Condition::Lost;
        match member.role {
            // It may have been given what the voters have lost since.
            Learner => {
                let is_wanted = self.is_placed(member) || self.promotion(member).is_some();
                is_lost || (!is_wanted && self.voters().any(|it| self.is_whole(it)))
            }
            Demoted => is_lost,
            _ => is_lost && self.voters().count() >= REPLICAS,
        }
    }

    fn promotion(&self, learner: &Member) -> Option<Change> {
        let is_ready = self.is_current(learner) || self.returned.contains(&learner.id);
        if !is_ready || (learner.role == Demoted && self.stuck.contains(&learner.id)) {
            return None;
        }
        let is_rival = |voter: &Member| self.placement.shares_failure_domain(learner, voter);
        let has_vacancy = self.voters().count() < REPLICAS && !self.voters().any(is_rival);
        if has_vacancy || Bug::VotersShareADomain.is_planted() {
            return Some(Change::Promote(learner.id));
        }
        // One of only two is kept even if it is not current: any restart makes it so for a moment.
        if self.voters().count() < REPLICAS || !self.is_current(learner) {
            return None;
        }
        let may_go = |outgoing: &&Member| {
            let staying = || self.voters().filter(|voter| voter.id != outgoing.id);
            // With one voter in trouble, a joint quorum would depend on all of the rest, and
            // the volume on a replica that it has not needed so far.
            let sound = staying().filter(|voter| self.is_current(voter)).count();
            let is_no_risk = !self.is_current(outgoing) || sound == REPLICAS - 1;
            let is_move = self.is_placed(learner) && !self.is_placed(outgoing) && is_no_risk;
            let stands_in = self.is_whole(learner) && self.away.contains(&outgoing.id);
            (is_move || stands_in) && !staying().any(is_rival)
        };
        let outgoing = self.voters().filter(may_go).min_by_key(|voter| self.is_current(voter))?;
        Some(Change::EnterJoint { incoming: learner.id, outgoing: outgoing.id })
    }

    fn addition(
        &self,
        id: ReplicaId,
        disk_of: impl Fn(ShardId) -> Option<DiskId>,
    ) -> Option<Change> {
        let placed = self.placement.shards.into_iter().zip(self.placement.racks);
        let mut vacant = placed.filter(|(shard, _)| self.members.iter().all(|m| m.shard != *shard));
        vacant.find_map(|(shard, rack)| {
            Some(Change::Add(Member { id, shard, rack, disk: disk_of(shard)?, role: Learner }))
        })
    }

    /// A replica that has voted is removed only once the three that are placed are whole.
    fn retirement(&self) -> Option<Change> {
        let settled = self.voters().filter(|voter| self.is_placed(voter) && self.is_whole(voter));
        let spare = self.members.iter().find(|member| !self.is_placed(member))?;
        (settled.count() == REPLICAS).then_some(Change::Remove(spare.id))
    }

    /// Whether this member is kept only because those three are not whole.
    pub fn is_kept(&self, id: ReplicaId) -> bool {
        let settled = self.voters().filter(|voter| self.is_placed(voter) && self.is_current(voter));
        settled.count() == REPLICAS
            && self.members.iter().any(|member| member.id == id && !self.is_placed(member))
    }

    fn is_whole(&self, member: &Member) -> bool {
        self.whole.contains(&member.id)
    }

    fn voters(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.is_voter())
    }

    fn is_placed(&self, member: &Member) -> bool {
        self.placement.shards.contains(&member.shard)
    }

    fn is_current(&self, member: &Member) -> bool {
        self.condition(member) == Condition::Current
    }

    fn condition(&self, member: &Member) -> Condition {
        let at = self.members.iter().position(|other| other.id == member.id);
        self.conditions[at.expect("it is one of the members")]
    }
}

/// The members once they have left a joint configuration.
pub fn after_joint(members: &[Member]) -> Vec<Member> {
    let after = |&member: &Member| match member.role {
        Incoming => Member { role: Voter, ..member },
        Outgoing => Member { role: Demoted, ..member },
        _ => member,
    };
    members.iter().map(after).collect()
}

/// Panics unless the log may go from these members to those in one entry. That stops the replica
/// before it has logged a change that could fork the volume, or leave its writes on one node.
pub fn assert_safe_step(before: &[Member], after: &[Member]) {
    assert_quorums_meet(before, after);
    let is_a_node_a_quorum = |members: &[Member]| {
        members.iter().any(|one| is_quorum(members, |it| it.shard.node == one.shard.node))
    };
    // A volume that version 18 has salvaged begins with one voter.
    let is_excused = is_a_node_a_quorum(before) || Bug::VotersShareADomain.is_planted();
    assert!(is_excused || !is_a_node_a_quorum(after), "one node is a quorum of {after:?}");
}

pub fn assert_quorums_meet(before: &[Member], after: &[Member]) {
    let voters = Vec::from_iter(before.iter().filter(|it| it.is_voter()).map(|it| it.id));
    assert!(voters.len() <= 2 * REPLICAS, "{before:?} has too many voters");
    let could_fork = (0..1_u32 << voters.len()).any(|side| {
        let is_on_side = |it: &Member| {
            voters.iter().position(|&id| id == it.id).is_some_and(|at| side >> at & 1 == 1)
        };
        is_quorum(before, is_on_side) && is_quorum(after, |it| !is_on_side(it))
    });
    assert!(!could_fork, "{before:?} and {after:?} have quorums that don't meet");
}

#[cfg(test)]
mod tests {
    use baton_proto::{NodeId, RackId, State};
    use proptest::prelude::*;

    use super::*;

    /// Four racks of two nodes of two shards.
    fn site(number: u64) -> (ShardId, RackId, DiskId) {
        let shard = ShardId { node: NodeId(number / 2), index: (number % 2) as u16 };
        (shard, RackId(number / 4), DiskId(number))
    }

    fn volumes() -> impl Strategy<Value = State> {
        let anywhere = [0..16u64, 0..16, 0..16].prop_map(|sites| State::new(1, sites.map(site)));
        anywhere.prop_filter("on three nodes", |state| state.placement.is_well_formed())
    }

    fn conditions() -> impl Strategy<Value = Condition> {
        use Condition::*;
        prop_oneof![6 => Just(Current), 1 => Just(CatchingUp), 1 => Just(Unreachable), 1 => Just(Lost)]
    }

    /// Makes the next change, and returns whether there was one.
    fn step(state: &mut State, conditions: impl Iterator<Item = Condition>) -> bool {
        let seen: Vec<_> = state.members.iter().copied().zip(conditions).collect();
        let those = |are| seen.iter().filter(|it| it.1 == are).map(|it| it.0.id).collect();
        let (whole, away) = (those(Condition::Current), those(Condition::Unreachable));
        let configuration =
            Configuration::new(state.placement.clone(), seen.into_iter(), whole, away);
        state.last_member.0 += 1;
        let Some(change) = configuration.next_change(state.last_member, |_| Some(DiskId(0))) else {
            return false;
        };
        let members = configuration.into_members_after(change);
        assert_safe_step(&state.members, &members);
        state.members = members;
        true
    }

    #[test]
    #[should_panic = "have quorums that don't meet"]
    fn a_voter_is_not_replaced_in_one_step() {
        let before = State::new(1, [0, 4, 8].map(site)).members;
        assert_safe_step(
            &before,
            &[before[0], before[1], Member { id: ReplicaId(4), ..before[2] }],
        );
    }

    #[test]
    #[should_panic = "one node is a quorum"]
    fn one_of_two_voters_is_not_removed() {
        let members = State::new(1, [0, 4, 8].map(site)).members;
        assert_safe_step(&members[..2], &members[..1]);
    }

    #[test]
    fn a_member_outside_the_placement_is_kept_until_whole_copies_stand_in_for_it() {
        for (role, needed) in [(Demoted, 3), (Learner, 1)] {
            let mut state = State::new(1, [0, 4, 8].map(site));
            let ((shard, rack, disk), id) = (site(12), ReplicaId(4));
            state.members.push(Member { id, shard, rack, disk, role });
            for count in 0..=3 {
                let seen = state.members.iter().map(|member| (*member, Condition::Current));
                let whole = (1..=count).map(ReplicaId).collect();
                let change = Configuration::new(state.placement.clone(), seen, whole, Vec::new())
                    .next_change(ReplicaId(5), |_| None);
                assert_eq!(change, (count >= needed).then_some(Change::Remove(id)), "{role:?}");
            }
        }
    }

    #[test]
    fn a_member_outside_the_placement_takes_a_free_vote_unless_it_is_in_a_voters_rack() {
        for role in [Demoted, Learner] {
            for (number, votes) in [(12, true), (2, false)] {
                let mut state = State::new(1, [0, 4, 8].map(site));
                let (shard, rack, disk) = site(number);
                state.members[2] = Member { shard, rack, disk, role, ..state.members[2] };
                step(&mut state, std::iter::repeat(Condition::Current));
                let has_vote = state.members.iter().any(|it| it.shard == shard && it.is_voter());
                assert_eq!(has_vote, votes, "{role:?} at {number}");
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]

        #[test]
        fn no_node_or_rack_is_ever_a_quorum_and_the_members_end_up_as_placed(
            mut state in volumes(),
            moves in prop::collection::vec((volumes(), prop::collection::vec(conditions(), 0..48)), 1..5),
        ) {
            let mut spans_three_racks = state.placement.is_in_three_racks();
            for (next, seen) in moves {
                state.placement = next.placement;
                spans_three_racks &= state.placement.is_in_three_racks();
                for seen in seen.chunks(6) {
                    step(&mut state, seen.iter().copied().cycle());
                    let members = &state.members;
                    let has_three = members.iter().filter(|m| m.is_new_voter()).count() == REPLICAS;
                    for lost in members {
                        let goes_too = |member: &Member| {
                            member.shard.node == lost.shard.node
                                || (spans_three_racks && member.rack == lost.rack)
                        };
                        prop_assert!(!is_quorum(members, goes_too), "{members:?}");
                        prop_assert!(!has_three || is_quorum(members, |m| !goes_too(m)), "{members:?}");
                    }
                }
            }
            let ends = (0..32).any(|_| !step(&mut state, std::iter::repeat(Condition::Current)));
            let is_settled = |m: &Member| m.role == Voter && state.placement.shards.contains(&m.shard);
            prop_assert!(ends && state.members.len() == REPLICAS, "{:?}", state.members);
            prop_assert!(state.members.iter().all(is_settled), "{:?}", state.members);
        }
    }
}
