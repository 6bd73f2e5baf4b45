//! What a write needs of a replica's disk.

use baton_proto::peer::Space;
use baton_proto::{Blocks, Member, Record, is_quorum};

use crate::context::Context;
use crate::replication::group::Group;
use crate::tuning::RECENT;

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
        let is_exempt = *is_edge && !are_edges_refused(cx, group);
        if cx.store.is_overwrite(group.volume, *blocks) {
            return (!is_exempt).then_some(Self::Overwrite);
        }
        let takes_last_room =
            is_exempt && replaces_a_block(cx, group, *blocks) && cx.has_room_for_edges(1);
        (!takes_last_room).then_some(Self::Growth)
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

/// Whether the volume would keep no older version of this block, for which the target has no unit.
/// A snapshot and a clone's base keep theirs. A target that is behind may only have missed the block.
fn replaces_a_block(cx: &Context, group: &Group, block: Blocks) -> bool {
    let (store, state) = (&cx.store, group.state(cx));
    state.snapshots.kept().is_empty()
        && !store.allocated(group.volume, block).is_empty()
        && (state.base().is_none() || store.missing_block(group.volume, block.extent()).is_some())
}

/// An edge that is an overwrite here takes a new unit on a follower that has missed the block. The
/// target learns that there was no room for one only by having to withdraw it.
fn are_edges_refused(cx: &Context, group: &Group) -> bool {
    cx.edges_withdrawn_at.get(&group.volume).is_some_and(|&at| cx.now - at < RECENT)
        && !group.reaches_majority(cx, |peer| Need::Overwrite.is_met_at(peer.health().space))
}
