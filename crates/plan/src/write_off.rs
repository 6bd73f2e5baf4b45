//! Whether a node may write off data that it can't read.
//!
//! It may, if each of its volumes has a whole copy on another node whose drives all work. That node
//! is asked after the request was made. So of nodes that want write-offs at once, none can pass for
//! another's whole copy, and the last one with the data keeps it.

use std::collections::BTreeSet;

use baton_proto::admin::Held;
use baton_proto::limits::REPLICAS;
use baton_proto::{Stamp, State, VolumeCopy, VolumeId};

use crate::salvage::Found;

/// How far another copy must have come to hold all that the node's may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bar {
    salvages: u16,
    entry: Stamp,
}

impl Bar {
    /// From the node's own copy, if it runs and can say.
    pub fn of_copy(copy: &VolumeCopy) -> Self {
        Self { salvages: copy.id.salvages(), entry: copy.last }
    }

    /// Otherwise from the volume's target, which has every acknowledged write.
    pub fn of_served(state: &State) -> Self {
        Self { salvages: state.salvages(), entry: state.applied }
    }

    /// Or, if the volume has no target because a replica in doubt waits for this very node, from the
    /// node's list and the `others`' copies. Both other voters must be there, so that the volume can
    /// go on whatever the write-off costs the node's own.
    pub fn of_doubted(volume: VolumeId, held: &[Held], others: &[Found]) -> Option<Self> {
        let members = || others.iter().filter(|(_, it)| it.is_member);
        // One that is behind may have yet to hear that it is promoted.
        let latest = &members().max_by_key(|(_, it)| (it.id.salvages(), it.applied))?.1;
        let voters = || members().filter(|(_, it)| it.was_voter || latest.voters.contains(&it.id));
        let nodes = BTreeSet::from_iter(voters().map(|(shard, _)| shard.node));
        if nodes.len() < REPLICAS - 1 || !voters().any(|(_, it)| it.is_in_doubt) {
            return None;
        }
        let own = held.iter().filter(|it| it.volume == volume);
        let own = own.map(|it| Self { salvages: it.salvages, entry: it.at_stake });
        own.chain(voters().map(|(_, it)| Self::of_copy(it))).max()
    }

    /// No repair runs while a member is in doubt, so it is then enough that one could make another whole.
    pub fn is_met_between(self, others: &[Found]) -> bool {
        let members = || others.iter().map(|(_, copy)| copy).filter(|it| it.is_member);
        let is_mendable = |copy: &VolumeCopy| members().any(|it| copy.can_be_made_whole_by(it));
        let is_met_together = members().any(|it| it.is_in_doubt)
            && members().any(|copy| Self::of_copy(copy) >= self && is_mendable(copy));
        is_met_together || others.iter().any(|(_, copy)| self.is_met_by(copy))
    }

    pub fn is_met_by(self, copy: &VolumeCopy) -> bool {
        !copy.is_remnant && copy.is_whole() && Self::of_copy(copy) >= self
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{Epoch, Generation, NodeId, ReplicaId, ShardId};

    use super::*;

    fn copy(epoch: u64, index: u64) -> VolumeCopy {
        VolumeCopy {
            id: ReplicaId(1),
            is_remnant: false,
            was_voter: true,
            last: Stamp { epoch: Epoch(epoch), index },
            highest: Generation(1),
            ..VolumeCopy::default()
        }
    }

    fn found(copies: [VolumeCopy; 2]) -> Vec<Found> {
        let found = |(id, copy)| {
            let copy = VolumeCopy { id: ReplicaId(id), is_member: true, is_in_doubt: true, ..copy };
            (ShardId { node: NodeId(id), index: 0 }, copy)
        };
        (1..).zip(copies).map(found).collect()
    }

    #[test]
    fn a_replica_that_has_not_heard_of_its_promotion_counts_as_a_voter() {
        let bar = |voters: &[u64]| {
            let voters = voters.iter().map(|&id| ReplicaId(id)).collect();
            let ahead = VolumeCopy { applied: 9, voters, ..copy(1, 10) };
            let behind = VolumeCopy { was_voter: false, ..copy(1, 5) };
            Bar::of_doubted(VolumeId(1), &[], &found([ahead, behind]))
        };
        assert_eq!((bar(&[1, 2, 3]), bar(&[1, 3, 4])), (Some(Bar::of_copy(&copy(1, 10))), None));
    }

    #[test]
    fn two_replicas_stand_in_together_only_if_one_has_all_that_the_other_lacks() {
        let is_met = |copies| Bar::of_copy(&copy(1, 10)).is_met_between(&found(copies));
        let long =
            VolumeCopy { has_gaps: true, flawed_extents: 1, gaps_end: Some(8), ..copy(1, 10) };
        let short = VolumeCopy { applied: 7, ..copy(1, 9) };
        assert!(is_met([long.clone(), short.clone()]));
        assert!(is_met([long.clone(), VolumeCopy { applied: 6, ..copy(1, 7) }]));
        assert!(!is_met([long.clone(), VolumeCopy { applied: 6, ..copy(1, 6) }]));
        assert!(!is_met([long.clone(), VolumeCopy { flawed_extents: 1, ..short.clone() }]));
        assert!(!is_met([VolumeCopy { gaps_end: None, ..long.clone() }, short.clone()]));
        assert!(!is_met([VolumeCopy { is_verifying: true, ..long.clone() }, short.clone()]));
        assert!(!is_met([VolumeCopy { last: short.last, ..long }, short]));
    }

    #[test]
    fn two_replicas_stand_in_together_if_one_has_logged_all_that_the_other_lacks() {
        baton_known_bug::known_bug!("H27" fails with "the write-off waits");
        let long =
            VolumeCopy { has_gaps: true, flawed_extents: 1, gaps_end: Some(8), ..copy(2, 10) };
        // The later epoch began with entry 10.
        let others = found([long, VolumeCopy { applied: 6, ..copy(1, 7) }]);
        assert!(Bar::of_copy(&copy(2, 10)).is_met_between(&others), "the write-off waits");
    }

    #[test]
    fn only_a_replica_that_is_whole_and_no_less_current_stands_in_for_another() {
        let bar = Bar::of_copy(&copy(2, 10));
        assert!(bar.is_met_by(&copy(2, 10)) && bar.is_met_by(&copy(3, 9)));
        assert!(!bar.is_met_by(&copy(2, 9)) && !bar.is_met_by(&copy(1, 11)));
        assert!(!bar.is_met_by(&VolumeCopy { flawed_extents: 1, ..copy(2, 10) }));
        assert!(!bar.is_met_by(&VolumeCopy { unfilled_extents: 1, ..copy(2, 10) }));
        assert!(!bar.is_met_by(&VolumeCopy { ahead_extents: 1, ..copy(2, 10) }));
        assert!(!bar.is_met_by(&VolumeCopy { is_verifying: true, ..copy(2, 10) }));
        assert!(!bar.is_met_by(&VolumeCopy { is_remnant: true, ..copy(2, 10) }));
    }
}
