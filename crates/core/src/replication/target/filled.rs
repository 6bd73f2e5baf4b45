//! Letting go of a volume's origin, once no member needs it.
//!
//! A clone waits for all of its members, since its source may be erased afterwards. A revert waits
//! only for those in touch, so that an absent node doesn't bar the next revert. A member that was
//! away gets the blocks from its peers, as it does any write that it has missed. So does one that has no
//! room to catch up, if the snapshot is deleted: only the revert's end can then free that room.

use baton_proto::{Index, Member, Record, ReplicaId, is_quorum};

use super::Target;
use crate::context::Context;
use crate::replication::group::Group;

/// The members that have all of one origin's blocks on disk.
#[derive(Default)]
pub struct Filled {
    version: Index,
    members: Vec<ReplicaId>,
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
        let Filled { members, is_proposed, .. } = &mut self.filled;
        if !members.contains(&from) {
            members.push(from);
        }
        let is_filled = |member: &Member| members.contains(&member.id);
        let is_excused = |member: &Member| {
            let follower = self.followers.get(member.id);
            let waits_for_room = follower.map_or(group.waits_for_room, |it| it.waits_for_room);
            let is_away = member.id != group.me && cx.peers.reach(member).is_none();
            is_revert && (is_away || (frees_room && waits_for_room))
        };
        let is_over = is_quorum(&group.members, is_filled)
            && group.members.iter().all(|member| is_filled(member) || is_excused(member));
        if is_over && !*is_proposed && self.transfer.is_none() {
            *is_proposed = true;
            group.propose(cx, Record::Filled { version });
            self.mark_dirty(cx, group);
        }
    }
}
