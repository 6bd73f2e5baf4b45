//! Whether a volume can do without a follower that is in trouble.
//!
//! Such a follower is surplus. If its link is too small, it gets what others leave of that link. If
//! its disk is nearly full, it gets no writes at all.

use baton_proto::is_quorum;
use baton_proto::peer::{Health, Space};

use super::{Follower, Followers};
use crate::replication::group::Group;
use crate::shard::context::Context;
use crate::shard::lane::{Lane, Need};
use crate::shard::peers::Peer;
use crate::shard::tuning::{LINE_PATIENCE, RESEND_AFTER, STALLED_FLUSH_US};

impl Followers {
    pub fn weigh_needs(&mut self, cx: &mut Context, group: &mut Group) {
        let spares_links = cx.budget.has_narrow_peer && self.have_majority_at_ease(cx, group);
        let spares_disks = !self.lean_on_a_full_disk(cx, group);
        for follower in &mut self.all {
            let was_spared = follower.is_spared(cx);
            let is_surplus = match follower.is_short_of_room(cx) {
                true => spares_disks || !follower.member.is_voter(),
                false => spares_links && follower.is_narrow(cx),
            };
            follower.place.need = if is_surplus { Need::Surplus } else { Need::Pressing };
            if was_spared && !is_surplus {
                follower.probe(cx, group);
                group.wake_after(cx, RESEND_AFTER.first);
            }
        }
    }

    /// Whether a write could be committed only by a follower that is short of room.
    pub fn lean_on_a_full_disk(&self, cx: &Context, group: &Group) -> bool {
        self.iter().any(|follower| follower.member.is_voter() && follower.is_short_of_room(cx))
            && !self.have_majority_with_room(cx, group)
    }

    /// Where all links are short, leaving one follower behind would gain nothing.
    fn have_majority_at_ease(&self, cx: &Context, group: &Group) -> bool {
        let is_at_ease = |follower: &Follower| {
            let is_idle =
                follower.reached(group) >= self.sent_up_to && follower.is_sent_to(cx, group);
            (is_idle || follower.keeps_up(cx, group))
                && !follower.has_strained_lane(cx)
                && !follower.is_narrow(cx)
                && !follower.is_short_of_room(cx)
        };
        !cx.budget.own_lane.is_strained()
            && group.has_majority(|member| self.get(member.id).is_some_and(is_at_ease))
    }

    /// A disk's last room is not spent for speed, so any majority that is moving at all will do.
    fn have_majority_with_room(&self, cx: &Context, group: &Group) -> bool {
        let is_stalled = |follower: &Follower| {
            follower.progress(group).matched < self.sent_up_to
                && cx.now - follower.waited_since >= LINE_PATIENCE
        };
        let has_room = |health: Health| health.space < Space::Scarce && is_flushing(health);
        is_quorum(&group.members, |member| match self.get(member.id) {
            Some(follower) => {
                cx.peers.reach(member).is_some_and(|peer| has_room(peer.health))
                    && !is_stalled(follower)
            }
            // The target's own disk has made room for its log already.
            None => is_flushing(cx.health),
        })
    }
}

impl Follower {
    /// A surplus follower that has fallen behind the log stays there until it is needed or its
    /// lane has room. Any sooner, it would only fall behind again.
    pub(super) fn is_left_behind(&self, group: &Group) -> bool {
        self.place.need == Need::Surplus && self.reached(group) < group.log().base()
    }

    /// It is sent no write and no snapshot. If it spent its last room while the others could do
    /// without it, the loss of one of them would leave writes that can be neither finished nor
    /// refused.
    pub(super) fn is_spared(&self, cx: &Context) -> bool {
        self.place.need == Need::Surplus && self.is_short_of_room(cx)
    }

    pub(super) fn is_short_of_room(&self, cx: &Context) -> bool {
        cx.peers.reach(&self.member).is_some_and(|peer| peer.health.space >= Space::Scarce)
    }

    pub(super) fn is_narrow(&self, cx: &Context) -> bool {
        self.lane(cx).is_some_and(Lane::is_jammed)
            || cx.peers.get(self.member.shard).is_some_and(Peer::is_crowded)
    }
}

fn is_flushing(health: Health) -> bool {
    health.flush_us < STALLED_FLUSH_US
}
