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
        let voters = || others.iter().filter(|(_, it)| it.is_member && it.was_voter);
        let nodes = BTreeSet::from_iter(voters().map(|(shard, _)| shard.node));
        if nodes.len() < REPLICAS - 1 || !voters().any(|(_, it)| it.is_in_doubt) {
            return None;
        }
        let own = held.iter().filter(|it| it.volume == volume);
        let own = own.map(|it| Self { salvages: it.salvages, entry: it.at_stake });
        own.chain(voters().map(|(_, it)| Self::of_copy(it))).max()
    }

    pub fn is_met_by(self, copy: &VolumeCopy) -> bool {
        !copy.is_set_aside && copy.is_whole() && Self::of_copy(copy) >= self
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{Epoch, Generation, ReplicaId};

    use super::*;

    fn copy(epoch: u64, index: u64) -> VolumeCopy {
        VolumeCopy {
            id: ReplicaId(1),
            is_set_aside: false,
            was_voter: true,
            last: Stamp { epoch: Epoch(epoch), index },
            highest: Generation(1),
            ..VolumeCopy::default()
        }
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
        assert!(!bar.is_met_by(&VolumeCopy { is_set_aside: true, ..copy(2, 10) }));
    }
}
