//! Letting go of a volume's origin, once no member needs it.
//!
//! A clone waits for all of its members, since its source may be erased afterwards. A revert waits
//! only for those in touch, so that an absent node doesn't bar the next revert. A member that was
//! away gets the blocks from its peers, as it does any write that it has missed. So does one that has no
//! room to catch up, if the snapshot is deleted: only the revert's end can then free that room.
//!
//! Once a majority has been filled and whole for a while, a revert also goes on without a member that
//! has no room to fill, or can't flush. And the next revert waits for nobody, not even in a clone.

use baton_proto::peer::Space;
use baton_proto::{Index, Member, Record, ReplicaId, Time, is_quorum};

use super::Target;
use crate::context::Context;
use crate::replication::doubt::is_stuck;
use crate::replication::group::Group;
use crate::tuning::STUCK_AFTER;

/// The members that have all of one origin's blocks on disk.
#[derive(Default)]
pub struct Filled {
    version: Index,
    members: Vec<ReplicaId>,
    /// Since when those that are whole have been a majority.
    majority_since: Option<Time>,
    is_proposed: bool,
}

impl Target {
    /// A member repeats this until the origin is gone from its state.
    pub fn handle_filled(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        from: ReplicaId,
        version: Index,
    ) {
        let origin = group.state(cx).snapshots.origin().filter(|origin| origin.version == version);
        let Some(origin) = origin else { return };
        let is_revert = origin.source.is_none();
        let frees_room = group.state(cx).snapshots.get(origin.snapshot).is_none();
        if self.filled.version != version {
            self.filled = Filled { version, ..Filled::default() };
        }
        if !self.filled.members.contains(&from) {
            self.filled.members.push(from);
        }
        let has_waited = self.has_waited_for_laggards(cx, group);
        let is_filled = |member: &Member| self.filled.members.contains(&member.id);
        let is_excused = |member: &Member| {
            let (follower, peer) = (self.followers.get(member.id), cx.peers.reach(member));
            let waits_for_room = follower.map_or(group.lacks_room(), |it| it.waits_for_room);
            let is_away = member.id != group.me && peer.is_none();
            let space = peer.map_or(cx.health(), |it| it.health()).space;
            let cannot_store = space >= Space::Low || waits_for_room || is_stuck(cx, member);
            is_revert && (is_away || (frees_room && waits_for_room) || (has_waited && cannot_store))
        };
        if is_quorum(&group.members, is_filled)
            && group.members.iter().all(|member| is_filled(member) || is_excused(member))
        {
            self.end_fill(cx, group);
        }
    }

    /// A volume has one origin, so the last must end before a revert is logged.
    #[cold]
    pub(super) fn make_way_for_revert(&mut self, cx: &mut Context, group: &mut Group) {
        if group.origin_version(cx) == Some(self.filled.version)
            && self.has_waited_for_laggards(cx, group)
        {
            self.end_fill(cx, group);
        }
    }

    fn has_waited_for_laggards(&mut self, cx: &Context, group: &Group) -> bool {
        let Filled { members, majority_since, .. } = &mut self.filled;
        let is_whole = |it: &Member| self.followers.whole(cx, group).any(|whole| whole.id == it.id);
        let has_majority = is_quorum(&group.members, |it| members.contains(&it.id) && is_whole(it));
        *majority_since = has_majority.then(|| majority_since.unwrap_or(cx.now));
        majority_since.is_some_and(|since| cx.now - since >= STUCK_AFTER)
    }

    fn end_fill(&mut self, cx: &mut Context, group: &mut Group) {
        if !self.filled.is_proposed && self.transfer.is_none() {
            self.filled.is_proposed = true;
            group.propose(cx, Record::Filled { version: self.filled.version });
            self.mark_dirty(cx, group);
        }
    }
}
