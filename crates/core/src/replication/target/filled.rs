//! Letting go of a volume's origin, once no member needs it.

use baton_proto::{Index, Record, ReplicaId};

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
        if group.state(cx).snapshots.origin().is_none_or(|origin| origin.version != version) {
            return;
        }
        if self.filled.version != version {
            self.filled = Filled { version, ..Filled::default() };
        }
        let Filled { members, is_proposed, .. } = &mut self.filled;
        if !members.contains(&from) {
            members.push(from);
        }
        let are_all_filled = group.members.iter().all(|member| members.contains(&member.id));
        if are_all_filled && !*is_proposed && self.transfer.is_none() {
            *is_proposed = true;
            group.propose(cx, Record::Filled { version });
            self.mark_dirty(cx, group);
        }
    }
}
