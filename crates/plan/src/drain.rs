//! Whether a volume can do without a node that is to be drained, and whether it has that node back.

use baton_proto::limits::REPLICAS;
use baton_proto::{Condition, Member, NodeId, ShardId, is_quorum};

/// What is known of a shard, whatever the volume.
#[derive(Clone, Copy)]
pub struct Fitness {
    /// Its node is drained, and so may be stopped at any moment.
    pub may_stop: bool,
    /// An idle volume's replica is current though its node could commit nothing.
    pub commits: bool,
    pub has_room: bool,
}

pub struct Volume<'a> {
    /// As its target describes them. There are none if it has no target.
    pub replicas: &'a [(Member, Condition)],
    pub placed: [ShardId; REPLICAS],
    /// The shards of its earlier placements, until a move ends.
    pub leaving: &'a [ShardId],
}

impl Volume<'_> {
    /// It must have a majority elsewhere that is current, here to stay, and in touch with one of its own.
    /// The target knows only of its own links, so `are_linked` tells of the others.
    pub fn can_spare(
        &self,
        node: NodeId,
        fitness: impl Fn(ShardId) -> Fitness,
        are_linked: impl Fn(ShardId, ShardId) -> bool,
    ) -> bool {
        let &Self { replicas, placed, leaving } = self;
        let members: Vec<_> = replicas.iter().map(|(member, _)| *member).collect();
        let is_here = |shard: ShardId| shard.node == node;
        // With no target to name the members, any shard that it is leaving may have one.
        let is_leaving = members.is_empty() && leaving.iter().copied().any(is_here);
        if !is_leaving && !members.iter().map(|it| it.shard).chain(placed).any(is_here) {
            return true;
        }
        let stays = |shard| !is_here(shard) && !fitness(shard).may_stop;
        // A volume that takes no writes as it is loses none, and its nodes may need restarts for room.
        let is_full = !is_quorum(&members, |it| fitness(it.shard).has_room);
        let counts = |it: &Member| {
            let Fitness { commits, has_room, .. } = fitness(it.shard);
            stays(it.shard)
                && replicas.contains(&(*it, Condition::Current))
                && commits
                && (is_full || has_room)
        };
        let has_majority = members.iter().filter(|it| it.is_voter() && counts(it)).any(|next| {
            is_quorum(&members, |it| counts(it) && (it == next || are_linked(next.shard, it.shard)))
        });
        // A move may end while the node is away.
        let will_have = !placed.into_iter().any(is_here)
            || placed.into_iter().filter(|&shard| stays(shard)).count() > REPLICAS / 2;
        has_majority && will_have
    }

    /// Whether each of the node's replicas is current, and has a vote that it is not about to lose.
    pub fn has_back(&self, node: NodeId) -> bool {
        let voters = || self.replicas.iter().filter(|(member, _)| member.is_voter());
        let is_current = |shard| {
            voters()
                .any(|it| it.0.shard == shard && it.0.is_new_voter() && it.1 == Condition::Current)
        };
        // With no target to name the members, any shard that it is leaving may have one.
        let leaving = self.leaving.iter().copied().filter(|_| self.replicas.is_empty());
        // One on an empty disk is placed here, but is no voter yet. One that is moving away still is.
        let shards = voters().map(|(member, _)| member.shard).chain(self.placed).chain(leaving);
        shards.filter(|shard| shard.node == node).all(is_current)
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{DiskId, MemberRole, RackId, State};

    use super::*;

    const FIT: Fitness = Fitness { may_stop: false, commits: true, has_room: true };

    fn shard(node: u64) -> ShardId {
        ShardId { node: NodeId(node), index: 0 }
    }

    /// Whether a volume whose members are on nodes 0 to 2 can spare node 0.
    fn can_spare(second: Condition, placed: [u64; 3], nodes: [Fitness; 4]) -> bool {
        let members = State::new(1, [0, 1, 2].map(|it| (shard(it), RackId(0), DiskId(0)))).members;
        let conditions = [Condition::Current, second, Condition::Current];
        let replicas = &Vec::from_iter(members.into_iter().zip(conditions));
        let volume = Volume { replicas, placed: placed.map(shard), leaving: &[] };
        volume.can_spare(NodeId(0), |it| nodes[it.node.0 as usize], |_, _| true)
    }

    #[test]
    fn both_other_replicas_must_be_current_and_fit() {
        assert!(can_spare(Condition::Current, [0, 1, 2], [FIT; 4]));
        assert!(!can_spare(Condition::CatchingUp, [0, 1, 2], [FIT; 4]));
        for unfit in [
            Fitness { may_stop: true, ..FIT },
            Fitness { commits: false, ..FIT },
            Fitness { has_room: false, ..FIT },
        ] {
            assert!(!can_spare(Condition::Current, [0, 1, 2], [FIT, unfit, FIT, FIT]));
        }
    }

    #[test]
    fn a_cut_link_holds_up_the_drain_of_the_node_that_is_at_neither_end() {
        let members = State::new(1, [0, 1, 2].map(|it| (shard(it), RackId(0), DiskId(0)))).members;
        let replicas = &Vec::from_iter(members.iter().map(|&it| (it, Condition::Current)));
        let volume = Volume { replicas, placed: [0, 1, 2].map(shard), leaving: &[] };
        let are_linked = |a, b| [a, b].contains(&shard(0));
        let spared = [0, 1, 2].map(|it| volume.can_spare(NodeId(it), |_| FIT, are_linked));
        assert_eq!(spared, [false, true, true]);
    }

    #[test]
    fn a_volume_that_is_full_already_holds_up_no_drain() {
        let full = Fitness { has_room: false, ..FIT };
        assert!(can_spare(Condition::Current, [0, 1, 2], [full, full, FIT, FIT]));
    }

    #[test]
    fn a_move_to_a_drained_node_holds_it_up() {
        let drained = Fitness { may_stop: true, ..FIT };
        assert!(can_spare(Condition::Current, [0, 1, 3], [FIT; 4]));
        assert!(!can_spare(Condition::Current, [0, 1, 3], [FIT, FIT, FIT, drained]));
    }

    #[test]
    fn a_volume_with_no_target_needs_the_nodes_that_it_is_leaving() {
        let volume = Volume { replicas: &[], placed: [1, 2, 3].map(shard), leaving: &[shard(0)] };
        assert_eq!(
            [0, 1, 4].map(|it| volume.can_spare(NodeId(it), |_| FIT, |_, _| true)),
            [false, false, true]
        );
        assert_eq!([0, 1, 4].map(|it| volume.has_back(NodeId(it))), [false, false, true]);
    }

    #[test]
    fn a_demoted_replica_holds_up_an_undrain_and_the_next_drain_though_it_is_current() {
        let mut members =
            State::new(1, [0, 1, 2].map(|it| (shard(it), RackId(0), DiskId(0)))).members;
        for (role, has_vote) in
            [(MemberRole::Demoted, false), (MemberRole::Outgoing, false), (MemberRole::Voter, true)]
        {
            members[1].role = role;
            let replicas = &Vec::from_iter(members.iter().map(|&it| (it, Condition::Current)));
            let volume = Volume { replicas, placed: [0, 1, 2].map(shard), leaving: &[] };
            assert_eq!(volume.has_back(NodeId(1)), has_vote, "{role:?}");
            assert_eq!(volume.can_spare(NodeId(0), |_| FIT, |_, _| true), has_vote, "{role:?}");
        }
    }
}
