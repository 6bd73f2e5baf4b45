//! Whether a volume has ended: its members that are left, demoted ones included, can make no quorum,
//! so its log commits nothing more.
//!
//! A member is gone once its node is expelled, or says that it no longer runs it.

use baton_proto::{DiskId, Member, ShardId, State, may_regain_quorum};

/// What a shard that may have a member of the volume says.
pub enum Reach {
    Silent,
    /// It holds nothing of the volume, on this disk.
    NoCopy(DiskId),
    /// Its copies are remnants, or in quarantine.
    NoMember,
    Member(Box<State>),
}

/// `shards` are all that may have a member, less those of expelled nodes. `may_have_lone_voter` is
/// for a volume that version 18 has salvaged.
pub fn has_ended(shards: &[(ShardId, Reach)], may_have_lone_voter: bool) -> bool {
    let members = || {
        shards.iter().filter_map(|(_, reach)| match reach {
            Reach::Member(state) => Some(state),
            _ => None,
        })
    };
    let may_vote = |state: &State, member: &Member| {
        shards.iter().filter(|(shard, _)| *shard == member.shard).any(|(_, reach)| match reach {
            // Any member can set up a founder that has missed the creation.
            Reach::NoCopy(disk) => *disk == member.disk && state.founding_run(member.id).is_some(),
            reach => matches!(reach, Reach::Member(_)),
        })
    };
    match shards.iter().filter(|(_, reach)| matches!(reach, Reach::Silent)).count() {
        0 => (members().max_by_key(|state| state.applied)).is_none_or(|latest| {
            !may_regain_quorum(&latest.members, &latest.placement, |it| may_vote(latest, it))
        }),
        // A silent shard may know of other voters than the rest do, so any two could be a quorum.
        silent => !may_have_lone_voter && silent + members().count() < 2,
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{NodeId, RackId};

    use super::*;

    fn shard(node: u64) -> ShardId {
        ShardId { node: NodeId(node), index: 0 }
    }

    /// The voters are on nodes 1 to 3. Of the `empty` ones, only 3 has its founder's disk.
    fn ended(members: &[u64], silent: &[u64], empty: &[u64]) -> bool {
        let state = State::new(1, [1, 2, 3].map(|it| (shard(it), RackId(it), DiskId(it))));
        let members = members.iter().map(|&it| (shard(it), Reach::Member(state.clone().into())));
        let silent = silent.iter().map(|&it| (shard(it), Reach::Silent));
        let empty = empty.iter().map(|&it| (shard(it), Reach::NoCopy(DiskId(3))));
        has_ended(&Vec::from_iter(members.chain(silent).chain(empty)), false)
    }

    #[test]
    fn a_volume_has_not_ended_while_a_node_that_is_away_could_make_a_quorum() {
        assert!(!ended(&[1], &[2], &[3]) && !ended(&[], &[1, 2], &[]) && !ended(&[1, 2], &[], &[]));
        assert!(!ended(&[1], &[4], &[]), "it may have been promoted");
        assert!(!ended(&[1], &[], &[3]) && ended(&[1], &[], &[2]), "a founder can still be set up");
    }

    #[test]
    fn a_demoted_member_keeps_a_volume_alive_only_beside_one_of_its_two_voters() {
        let mut state = State::new(1, [1, 2, 3].map(|it| (shard(it), RackId(it), DiskId(it))));
        state.members[2].role = baton_proto::MemberRole::Demoted;
        let ended = |left: &[u64]| {
            let left = left.iter().map(|&it| (shard(it), Reach::Member(state.clone().into())));
            has_ended(&Vec::from_iter(left), false)
        };
        assert!(!ended(&[1, 3]) && ended(&[1]) && ended(&[3]));
    }

    #[test]
    fn a_volume_has_ended_once_two_voters_are_expelled_or_gone() {
        assert!(ended(&[1], &[], &[]) && ended(&[], &[1], &[2]) && ended(&[], &[], &[1, 2, 3]));
        assert!(ended(&[1, 4], &[], &[]), "a learner makes no quorum");
    }
}
