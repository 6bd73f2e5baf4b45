//! Passing the target's role to another member.
//!
//! The target stops admitting records, waits until its successor has the whole log, and tells it
//! to stand. If that takes too long it goes on serving.

use std::time::Duration;

use baton_proto::activity::COOL_DOWN;
use baton_proto::health::Verdict;
use baton_proto::peer::{Body, Space};
use baton_proto::{Condition, Member, ReplicaId, ShardId, Time, is_quorum};

use super::Target;
use crate::context::{Caller, Context};
use crate::peers::Peer;
use crate::replication::doubt::is_stuck;
use crate::replication::election::{SLOWNESS_MAX, queue_time};
use crate::replication::group::Group;
use crate::tuning::{ELECTION_TIME, STALL_MAX};

/// Full nodes have room by turns, whenever a little is freed, and a target that went to whichever had
/// some would never rest. So a node counts only once its room has lasted this long,
const HOLD_DOWN: Duration = Duration::from_secs(60);
/// or this long if writes lack room here. Once they have lacked it for as long, any room will do.
const URGENT_HOLD_DOWN: Duration = STALL_MAX.checked_div(2).expect("two is not zero");

pub struct Transfer {
    to: ReplicaId,
    until: Time,
    /// How long the successor is given to ask for votes, once it has been told to.
    vote_time: Duration,
    /// Since it was told to: until when its vote may be waiting in its store's queue.
    told: Option<Time>,
    pub caller: Option<Caller>,
}

impl Target {
    pub(super) fn transfer_on_request(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        caller: Caller,
        to: Option<ShardId>,
    ) {
        let suits = |member: &Member, _: &Peer| to.is_none_or(|to| to == member.shard);
        match self.begin_transfer(cx, group, Some(caller), suits) {
            true => group.gives_way_until = cx.now + COOL_DOWN,
            false => group.route_here(cx, caller),
        }
    }

    /// Hands over if our disk is short of room, and the others could commit without it. If it also
    /// lacks data, which it has no room to fetch, then any current follower serves reads better.
    pub(super) fn leave_if_full(&mut self, cx: &mut Context, group: &mut Group) {
        if cx.health().space == Space::Ample {
            return;
        }
        let may_leave = !group.repaired || others_have_room(cx, group);
        if may_leave && !self.leave_for_room(cx, group) && !group.repaired {
            self.begin_transfer(cx, group, None, |_, _| true);
        }
    }

    /// Hands over to a follower that has room, if we have none, and says whether it did. That helps even
    /// while we miss the other follower, since the successor may reach it.
    pub(super) fn leave_for_room(&mut self, cx: &mut Context, group: &mut Group) -> bool {
        let (now, hold_down) = (cx.now, self.hold_down(cx.now));
        cx.health().space != Space::Ample
            && self.begin_transfer(cx, group, None, |_, peer| peer.has_had_room_for(now, hold_down))
    }

    fn hold_down(&self, now: Time) -> Duration {
        match self.shortage.since() {
            None => HOLD_DOWN,
            Some(since) if now - since < URGENT_HOLD_DOWN => URGENT_HOLD_DOWN,
            Some(_) => Duration::ZERO,
        }
    }

    pub fn is_transferring(&self) -> bool {
        self.transfer.is_some()
    }

    pub fn begin_transfer(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        caller: Option<Caller>,
        suits: impl Fn(&Member, &Peer) -> bool,
    ) -> bool {
        if self.transfer.is_some() || cx.now < self.next_transfer {
            return false;
        }
        let placed = group.placed;
        let candidates = self.followers.iter().filter(|follower| {
            let member = &follower.member;
            member.is_new_voter()
                && placed.contains(&member.shard)
                && follower.condition(cx, group) == Condition::Current
                && cx.peers.reach(member).is_some_and(|peer| suits(member, peer))
        });
        let mut candidates: Vec<_> = candidates.map(|follower| follower.member).collect();
        let is_healthy = |member: &Member| {
            cx.peers.reach(member).is_some_and(|it| it.verdict() == Verdict::Healthy)
        };
        if self.failed_transfers == 0 && candidates.iter().any(is_healthy) {
            candidates.retain(is_healthy);
        }
        if candidates.is_empty() {
            return false;
        }
        // Spreads the shard's volumes over the candidates, and tries another after each failure.
        let to = &candidates[(group.volume.0 as usize + self.failed_transfers) % candidates.len()];
        // It flushes the log and then its vote, each behind a flush that is under way.
        let slowness = cx.peers.reach(to).map_or(Duration::ZERO, |peer| {
            4 * (Duration::from_micros(peer.health().flush_us.into()) + peer.round_trip())
        });
        let until = cx.now + ELECTION_TIME + slowness.min(SLOWNESS_MAX);
        let vote_time = ELECTION_TIME + slowness.min(SLOWNESS_MAX / 2);
        self.transfer = Some(Transfer { to: to.id, until, vote_time, told: None, caller });
        group.wake_by(cx, until);
        true
    }

    /// Once the successor has the whole log, and every write in it has been answered, it may stand.
    pub(super) fn press_transfer(&mut self, cx: &mut Context, group: &Group) {
        let Some(transfer) = self.transfer.as_mut().filter(|it| it.told.is_none()) else { return };
        let last = group.log().last().index;
        let has_all =
            self.followers.get(transfer.to).is_some_and(|f| f.progress(group).matched == last);
        if has_all && group.applied == last {
            let successor = group.member(transfer.to).and_then(|it| cx.peers.reach(it));
            transfer.told = Some(cx.now + successor.map_or(Duration::ZERO, queue_time));
            // A write that is admitted before it has flushed its vote costs it the election.
            transfer.until = transfer.until.max(cx.now + transfer.vote_time);
            cx.stats.transfers += 1;
            group.tell(cx, transfer.to, Body::TakeOver);
        }
    }

    /// A successor whose vote is only queued will depose us anyway. If we served on meanwhile, it would
    /// lose for its shorter log, and I/O would wait for a second election.
    fn prolong_transfer(&mut self, cx: &mut Context, group: &Group) {
        let Some(transfer) = self.transfer.as_mut().filter(|it| it.until <= cx.now) else { return };
        let is_working = self.followers.get(transfer.to).is_some_and(|it| {
            it.condition(cx, group) == Condition::Current && !is_stuck(cx, &it.member)
        });
        if is_working && transfer.told.is_some_and(|queued_until| cx.now < queued_until) {
            transfer.until = cx.now + ELECTION_TIME;
            // The order may have been lost with a connection.
            group.tell(cx, transfer.to, Body::TakeOver);
        }
    }

    pub(super) fn watch_transfer(&mut self, cx: &mut Context, group: &mut Group) {
        self.prolong_transfer(cx, group);
        // A successor that has been told may be standing, though we have lost touch with it.
        let is_lost = |id| group.member(id).is_none_or(|member| cx.peers.reach(member).is_none());
        let expired =
            self.transfer.take_if(|it| it.until <= cx.now || (it.told.is_none() && is_lost(it.to)));
        if expired.is_some() {
            self.failed_transfers += 1;
            self.next_transfer = cx.now + 3 * ELECTION_TIME;
        }
        if let Some(caller) = expired.and_then(|transfer| transfer.caller) {
            group.route_here(cx, caller);
        }
        if let Some(transfer) = &self.transfer {
            group.wake_by(cx, transfer.until);
        }
    }
}

/// Whether only the hold-down keeps a full target from handing over, when writes have lacked room since
/// then. No write is refused for that.
pub(super) fn is_held_down(cx: &Context, group: &Group, since: Time) -> bool {
    cx.now - since < URGENT_HOLD_DOWN
        && cx.health().space != Space::Ample
        && others_have_room(cx, group)
}

/// Whether those that have make a majority without us.
fn others_have_room(cx: &Context, group: &Group) -> bool {
    let has_room = |peer: &Peer| peer.health().space == Space::Ample;
    is_quorum(&group.members, |it| it.id != group.me && cx.peers.reach(it).is_some_and(has_room))
}
