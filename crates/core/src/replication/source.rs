//! The other end of a repair: answering another replica's fetches.
//!
//! A fetch that nobody waits for stands in the queue of the path to its asker, and is read from the
//! drive only when its turn comes. So a rebuild takes what writes leave of that link and both drives.

use baton_proto::limits::{BLOCK_BYTES, EXTENT_BYTES};
use baton_proto::peer::{Body, Content, Patch, Want};
use baton_proto::{Extent, ReplicaId, ShardId, Time};

use super::group::Group;
use crate::context::Context;
use crate::flow::{Call, Class, Demand, PathId, Sender};
use crate::store::Ticket;
use crate::tuning::FETCH_TIME;

struct Fetch {
    asker: ReplicaId,
    want: Want,
    /// After this, the asker would have given up by the time that it had the patch.
    expires_at: Time,
    sender: Sender,
}

#[derive(Default)]
pub struct Source {
    waiting: Vec<Fetch>,
    gathering: Vec<(Ticket, ReplicaId, PathId)>,
}

impl Source {
    pub fn handle_fetch(
        &mut self,
        cx: &mut Context,
        group: &Group,
        (asker, shard): (ReplicaId, ShardId),
        want: Want,
        is_awaited: bool,
    ) {
        let is_replaced = |it: &Fetch| (it.asker, it.want.extent) == (asker, want.extent);
        self.waiting.retain(|fetch| cx.now < fetch.expires_at && !is_replaced(fetch));
        let mut sender = Sender::new(cx.scheduler_mut().path_to(shard));
        let demand = demand(cx, group);
        let may_go = is_awaited || cx.scheduler_mut().ask(&mut sender, &demand, true).is_some();
        let fetch = Fetch { asker, want, expires_at: cx.now + FETCH_TIME / 2, sender };
        if may_go { self.gather(cx, group, fetch) } else { self.waiting.push(fetch) }
    }

    pub fn handle_call(&mut self, cx: &mut Context, group: &Group, call: Call) {
        if let Some(at) = self.waiting.iter_mut().position(|fetch| fetch.sender.begin_turn(call)) {
            let fetch = self.waiting.swap_remove(at);
            if cx.now < fetch.expires_at {
                self.gather(cx, group, fetch);
            }
        }
    }

    pub fn handle_gathered(
        &mut self,
        cx: &mut Context,
        group: &Group,
        ticket: Ticket,
        patch: Patch,
    ) {
        let Some(at) = self.gathering.iter().position(|(its, ..)| *its == ticket) else { return };
        let (_, asker, path) = self.gathering.swap_remove(at);
        let data = patch.blocks.iter().filter(|block| matches!(block.content, Content::Data(_)));
        let bytes = data.count().max(1) * BLOCK_BYTES;
        cx.scheduler_mut().handle_gathered(path, group.volume, patch.want.extent, bytes);
        group.tell(cx, asker, Body::Patch(patch));
    }

    pub fn handle_patched(cx: &mut Context, group: &Group, asker: ShardId, extent: Extent) {
        let path = cx.scheduler_mut().path_to(asker);
        cx.scheduler_mut().handle_patched(path, group.volume, extent);
    }

    fn gather(&mut self, cx: &mut Context, group: &Group, mut fetch: Fetch) {
        let (ticket, demand, extent) = (cx.ticket(), demand(cx, group), fetch.want.extent);
        cx.scheduler_mut().note_sent(&mut fetch.sender, &demand, extent.into(), demand.bytes);
        self.gathering.push((ticket, fetch.asker, fetch.sender.path()));
        cx.store.gather(ticket, group.volume, fetch.want);
    }
}

/// Until it has been read, a patch counts as a whole extent.
fn demand(cx: &Context, group: &Group) -> Demand {
    Demand {
        volume: group.volume,
        class: Class::Repair,
        bytes: EXTENT_BYTES,
        backlogged_since: cx.now,
    }
}
