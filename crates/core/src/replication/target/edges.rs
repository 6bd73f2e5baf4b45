//! How a target logs the edge of a trim: a block of which only some sectors are trimmed.
//!
//! A host sends the whole block, with those sectors zeroed. To store that may take room, and trims must go
//! on without any. So unless every member is known to have room, only the zeroed sectors are logged.
//! `journal/sector-masks.md` has the reasons.

use baton_proto::peer::Space;
use baton_proto::{Member, Record, Sectors, Version};

use crate::context::Context;
use crate::replication::group::Group;

/// The record to log in place of this one. It has the same effect, since the block's other sectors are as
/// the host's earlier writes leave them.
pub fn to_log(cx: &Context, group: &Group, record: Record) -> Record {
    match record {
        Record::Write { writer, blocks, payload, is_edge: true }
            if cx.store.version() >= Version::SECTOR_MASKS && !have_all_room(cx, group) =>
        {
            let sectors = Sectors::zeros_of(&payload.data);
            Record::ZeroSectors { writer, block: blocks.first, sectors }
        }
        record => record,
    }
}

fn have_all_room(cx: &Context, group: &Group) -> bool {
    let space = |member: &Member| match member.id == group.me {
        true => Some(cx.health().space.max(cx.store.health(cx.now).space)),
        false => cx.peers.reach(member).map(|peer| peer.health().space),
    };
    group.members.iter().all(|member| space(member) == Some(Space::Ample))
}
