//! What a target does with logged writes that its followers turn out to have no room for.
//!
//! It logs a write by its peers' last heartbeats, and their room may be gone when the write arrives. The
//! entry could then be neither committed nor refused, and would hold up all that comes after it. So the
//! target ends its epoch in such a way that the next one's log lacks the entry. The hosts then send their
//! requests again, and the writes among those are refused. `journal/withdrawn-writes.md` has the argument.
//!
//! A follower that has only just become `Scarce` could still take such writes, but would have nothing left
//! for overwrites. It refuses them until its targets have heard, and those withdraw them at once.

use baton_proto::peer::{Body, Space};
use baton_proto::{Member, Record, is_quorum};
use roaring::RoaringBitmap;

use super::Target;
use super::need::Need;
use crate::context::Context;
use crate::replication::Fate;
use crate::replication::group::Group;
use crate::tuning::{LASTING, RECENT, STUCK_AFTER};

impl Target {
    pub(super) fn is_overfilled(&self, cx: &Context, group: &Group) -> bool {
        (self.waits_for_the_exhausted(cx, group) || self.would_exhaust_a_follower(cx, group))
            && group.applied == group.committed()
            && group.is_in_touch(cx)
    }

    /// Whether the log has long waited for a write that only exhausted followers could commit.
    fn waits_for_the_exhausted(&self, cx: &Context, group: &Group) -> bool {
        self.has_waited(cx, group, LASTING)
            && !group.reaches_majority(cx, |peer| Need::Overwrite.is_met_at(peer.health().space))
            && uncommitted_writes(group).next().is_some()
    }

    /// Whether writes that need room can be committed only by a follower that has filled since they were logged.
    fn would_exhaust_a_follower(&self, cx: &Context, group: &Group) -> bool {
        self.is_ready(group)
            && group.applied < group.log().last().index
            && group.reaches_majority(cx, |peer| peer.has_just_filled(cx.now))
            && !group.reaches_majority(cx, |peer| peer.health().space < Space::Scarce)
            && uncommitted_writes(group).any(|it| Need::of(cx, group, it) == Some(Need::Growth))
    }

    /// Ends the epoch if that can help, and says so.
    pub(super) fn withdraw(&self, cx: &mut Context, group: &mut Group) -> bool {
        let is_other = |it: &Member| it.id != group.me && cx.peers.reach(it).is_some();
        if self.is_ready(group) {
            if let Some(Record::Write { is_edge: true, .. }) = uncommitted_writes(group).next() {
                cx.edges_withdrawn_at.retain(|_, at| cx.now - *at < RECENT);
                cx.edges_withdrawn_at.insert(group.volume, cx.now);
            }
            // All that is left is of this epoch, so nobody else can have counted our copy of it.
            let (vote, state) = (cx.store.vote(group.volume), group.state(cx).clone());
            cx.store.install(group.volume, vote, state, &RoaringBitmap::new());
            group.fate = Fate::Reload;
        } else if is_quorum(&group.members, is_other) {
            // An earlier target may have committed it. If so, whoever the others elect has it too.
            group.stands_aside_until = cx.now + STUCK_AFTER;
            group.follow_nobody(cx, group.epoch());
        } else {
            return false;
        }
        tracing::warn!(volume = %group.volume, "withdrawing writes that too few replicas have room for");
        group.other_voters().for_each(|it| group.tell(cx, it.id, Body::Resigned));
        true
    }
}

fn uncommitted_writes(group: &Group) -> impl Iterator<Item = &Record> {
    (group.committed() + 1..=group.log().last().index)
        .filter_map(|index| Some(&group.log().get(index)?.record))
        .filter(|record| matches!(record, Record::Write { .. }))
}
