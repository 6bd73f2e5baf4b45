//! What a write needs of a replica's disk.

use baton_proto::peer::Space;
use baton_proto::{Member, Record, is_quorum};

use crate::context::Context;
use crate::replication::group::Group;

/// The least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Room in the log alone, which write-back gives back.
    Overwrite,
    /// Room for good.
    Growth,
}

impl Need {
    /// Only writes have one, and not the edge of a trim if that is one block in place of another.
    pub fn of(cx: &Context, group: &Group, record: &Record) -> Option<Self> {
        let Record::Write { blocks, is_edge, .. } = record else { return None };
        match cx.store.is_overwrite(group.volume, *blocks) {
            true => (!is_edge).then_some(Self::Overwrite),
            // A target that is behind may only have missed the block.
            false => (!is_edge
                || !group.state(cx).snapshots.kept().is_empty()
                || cx.store.allocated(group.volume, *blocks).is_empty())
            .then_some(Self::Growth),
        }
    }

    pub fn is_met_at(self, space: Space) -> bool {
        match self {
            Self::Overwrite => space < Space::Exhausted,
            Self::Growth => space == Space::Ample,
        }
    }

    /// Whether a majority has the room. A member that is out of reach has it `if_away`.
    pub fn is_met(self, cx: &Context, group: &Group, if_away: bool) -> bool {
        is_quorum(&group.members, |member: &Member| match member.id == group.me {
            true => self.is_met_at(cx.health().space),
            false => {
                cx.peers.reach(member).map_or(if_away, |peer| self.is_met_at(peer.health().space))
            }
        })
    }
}
