//! Answering a read that the target's own copy can't, without waiting for that copy to be mended.
//!
//! Repair needs room on the target's drive, and a drive that then reads all the blocks at one go. So a
//! read that repair doesn't soon serve also asks each member for its blocks, the target included. They
//! are read one by one, and each good one is kept until all are there. Nothing is stored.
//!
//! A read that the target's drive holds up does the same, but asks only members that are far quicker.
//!
//! A member reads only if it has applied all that the target had, in the target's own epoch. So each
//! block is as fresh as the target's would have been.

use baton_proto::limits::{HICCUP, IO_BLOCKS_MAX};
use baton_proto::peer::{Glean, Gleaned};
use baton_proto::{Blocks, Epoch, Payload, ReplicaId, SnapshotId, Time};

use super::group::Group;
use crate::context::Context;
use crate::health::is_far_slower;
use crate::store::Ticket;
use crate::tuning::{FETCH_TIME, JITTER, LASTING, STUCK_AFTER, backoff};

/// The most that a replica reads for others at once, so that a hung drive gathers no more.
const BLOCKS_MAX: usize = 16 * IO_BLOCKS_MAX as usize;

/// The target's end, for one read.
pub struct Gleaning {
    /// For all of the read's blocks.
    request: Glean,
    found: Vec<Option<Payload>>,
    begins_at: Time,
    /// The target's copy is only slow.
    is_hedge: bool,
    asked: Vec<Asked>,
}

struct Asked {
    id: ReplicaId,
    again_at: Time,
    tries: u32,
    /// At its last try it had none of the missing blocks.
    is_in_vain: bool,
}

impl Gleaning {
    pub fn new(
        cx: &mut Context,
        group: &Group,
        snapshot: Option<SnapshotId>,
        Blocks { first, count }: Blocks,
    ) -> Self {
        let blocks = (0..count).map(|nth| first + nth).collect();
        Self {
            request: Glean { tag: cx.ticket(), applied: group.applied, snapshot, blocks },
            found: vec![None; count as usize],
            begins_at: cx.now + LASTING / 2,
            is_hedge: false,
            asked: Vec::new(),
        }
    }

    pub fn into_hedge(self, now: Time) -> Self {
        Self { begins_at: now, is_hedge: true, ..self }
    }

    pub fn tag(&self) -> u64 {
        self.request.tag
    }

    /// The read has failed, and not for want of a little patience.
    pub fn hurry(&mut self, now: Time) {
        self.begins_at = if self.is_hedge { now } else { self.begins_at.min(now) };
        self.is_hedge = false;
    }

    /// The members to ask now, and for what. It sets the alarm for the next time.
    pub fn poll(&mut self, cx: &mut Context, group: &mut Group) -> Vec<(ReplicaId, Glean)> {
        if cx.now < self.begins_at {
            group.wake_by(cx, self.begins_at);
            return Vec::new();
        }
        let (mut due, mut next) = (Vec::new(), cx.now + HICCUP);
        let suits = |id: &ReplicaId| !self.is_hedge || quicker(cx, group).any(|it| it == *id);
        for id in in_reach(cx, group).filter(suits) {
            if self.asked.iter().all(|it| it.id != id) {
                self.asked.push(Asked { id, again_at: cx.now, tries: 0, is_in_vain: false });
            }
            let asked = self.asked.iter_mut().find(|it| it.id == id).expect("it is listed");
            if asked.again_at <= cx.now {
                asked.again_at = cx.now + FETCH_TIME / 2;
                let all = self.request.blocks.iter().zip(&self.found);
                let blocks = all.filter(|(_, it)| it.is_none()).map(|(block, _)| *block).collect();
                due.push((id, Glean { blocks, ..self.request }));
            }
            next = next.min(asked.again_at);
        }
        group.wake_by(cx, next);
        due
    }

    /// Returns the read's data, once that is complete.
    pub fn take(&mut self, now: Time, from: ReplicaId, answer: Gleaned) -> Option<Payload> {
        let (has_tried, mut has_helped) = (answer.blocks.is_some(), false);
        for (block, payload) in answer.blocks.into_iter().flatten() {
            if let Some(at) = self.request.blocks.iter().position(|it| *it == block)
                && self.found[at].is_none()
                && payload.blocks() == 1
                && payload.is_intact()
            {
                (self.found[at], has_helped) = (Some(payload), true);
            }
        }
        if let Some(asked) = self.asked.iter_mut().find(|it| it.id == from) {
            asked.tries = if has_helped { 0 } else { asked.tries + 1 };
            asked.again_at = now + backoff(JITTER, asked.tries);
            asked.is_in_vain = has_tried && !has_helped;
        }
        let all: Vec<_> = self.found.iter().map(Option::as_ref).collect::<Option<_>>()?;
        let data: Vec<_> = all.iter().map(|it| &it.data[..]).collect();
        Some(Payload {
            data: data.concat().into(),
            sums: all.iter().map(|it| it.sums[0]).collect(),
        })
    }

    /// Whether every member in reach has had its chance.
    pub fn is_in_vain(&self, cx: &Context, group: &Group) -> bool {
        let has_tried = |id| self.asked.iter().any(|it| it.id == id && it.is_in_vain);
        in_reach(cx, group).all(has_tried) || cx.now >= self.begins_at + STUCK_AFTER
    }
}

fn in_reach(cx: &Context, group: &Group) -> impl Iterator<Item = ReplicaId> {
    let members = group.members.iter();
    members.filter(|it| it.id == group.me || cx.peers.reach(it).is_some()).map(|it| it.id)
}

/// The other members at which a request would wait far less than here.
pub fn quicker(cx: &Context, group: &Group) -> impl Iterator<Item = ReplicaId> {
    let own = cx.peers.monitor().advertised_latency();
    let others = group.members.iter().filter(|it| it.id != group.me);
    others.filter_map(move |it| is_far_slower(own, cx.peers.reach(it)?.latency()).then_some(it.id))
}

/// A member's end.
#[derive(Default)]
pub struct Gleaner {
    reads: Vec<Read>,
}

/// A target, and its epoch.
type Asker = (ReplicaId, Epoch);

struct Read {
    asker: Asker,
    tag: u64,
    pending: Vec<(Ticket, u32)>,
    found: Vec<(u32, Payload)>,
}

impl Gleaner {
    /// Returns whether an answer will come of it.
    pub fn begin(&mut self, cx: &mut Context, group: &Group, asker: Asker, it: &Glean) -> bool {
        if self.reads.iter().any(|read| (read.asker, read.tag) == (asker, it.tag)) {
            return true;
        }
        let held: usize = self.reads.iter().map(|it| it.pending.len() + it.found.len()).sum();
        let is_fresh = group.applied_in == asker.1 && group.applied >= it.applied;
        if !is_fresh || it.blocks.is_empty() || held + it.blocks.len() > BLOCKS_MAX {
            return false;
        }
        let pending: Vec<_> = it.blocks.iter().map(|&block| (cx.ticket(), block)).collect();
        for &(ticket, first) in &pending {
            let block = Blocks { first, count: 1 };
            match it.snapshot {
                None => cx.store.read(ticket, group.volume, block),
                Some(id) => cx.store.read_snapshot(ticket, group.volume, id, block),
            }
        }
        self.reads.push(Read { asker, tag: it.tag, pending, found: Vec::new() });
        true
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.reads.iter().any(|read| read.pending.iter().any(|it| it.0 == ticket))
    }

    /// Returns an answer and whom it is for, if that was its last block.
    pub fn handle_read(
        &mut self,
        ticket: Ticket,
        data: Option<Payload>,
    ) -> Option<(Asker, Gleaned)> {
        for read in &mut self.reads {
            if let Some(at) = read.pending.iter().position(|it| it.0 == ticket) {
                let (_, block) = read.pending.swap_remove(at);
                read.found.extend(data.map(|payload| (block, payload)));
                break;
            }
        }
        let done = self.reads.iter().position(|read| read.pending.is_empty())?;
        let Read { asker, tag, found, .. } = self.reads.swap_remove(done);
        Some((asker, Gleaned { tag, blocks: Some(found) }))
    }
}
