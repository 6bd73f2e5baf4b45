//! Passing the target's role to another member.
//!
//! The [chooser](crate::replication::chooser) says whether, and to which. The target stops admitting records, waits until its successor has the whole log, and tells it
//! to stand. If that takes too long it goes on serving.

use std::time::Duration;

use baton_proto::peer::{Body, Space};
use baton_proto::{Condition, ReplicaId, ShardId, Time, is_quorum};
use smallvec::SmallVec;

use super::Target;
use crate::context::{Caller, Context};
use crate::peers::Peer;
use crate::replication::chooser::{self, Candidate, ROOM_PATIENCE, Reason};
use crate::replication::doubt::is_stuck;
use crate::replication::election::{SLOWNESS_MAX, queue_time};
use crate::replication::group::Group;
use crate::tuning::{ELECTION_TIME, RECENT, STUCK_AFTER};

/// What a target remembers of its tries to hand over.
#[derive(Default)]
pub struct Tries {
    /// When it was first asked to leave, and when last.
    asked: Option<(Time, Time)>,
    /// The successor in the last that came to nothing, and when another may begin. Each holds up I/O.
    failed: Option<(ReplicaId, Time)>,
}

impl Tries {
    /// It is asked to leave. Returns for how long it has been.
    fn note_asked(&mut self, now: Time) -> Duration {
        let first = self.asked.filter(|(_, last)| now - *last < RECENT).map_or(now, |it| it.0);
        self.asked = Some((first, now));
        now - first
    }
}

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
        // On a drained node, a controller's choice is no more than a reminder.
        let reason = match to.filter(|_| !cx.is_drained(cx.id.node)) {
            Some(to) => Reason::Balance(to),
            None => Reason::Drain {
                waited: self.tries.note_asked(cx.now),
                is_fit: !cx.verdict().is_sick() && cx.health().space == Space::Ample,
            },
        };
        if !self.begin_transfer(cx, group, Some(caller), reason) {
            group.route_here(cx, caller);
        }
    }

    /// Hands over if our disk is short of room, and the others could commit without it. If it also
    /// lacks data, which it has no room to fetch, then any current follower serves reads better.
    pub(super) fn leave_if_full(&mut self, cx: &mut Context, group: &mut Group) {
        if cx.health().space == Space::Ample {
            return;
        }
        if !group.repaired {
            self.exit(cx, group);
        } else if others_have_room(cx, group) {
            self.leave_for_room(cx, group);
        }
    }

    /// Hands over to a follower that has room, if we have none, and says whether it did. That helps even
    /// while we miss the other follower, since the successor may reach it.
    pub(super) fn leave_for_room(&mut self, cx: &mut Context, group: &mut Group) -> bool {
        let starved = self.shortage.since().map(|since| starved_for(cx, since));
        let reason = Reason::Room { lacked: cx.now - cx.ample_at(), starved };
        cx.health().space != Space::Ample && self.begin_transfer(cx, group, None, reason)
    }

    /// To be called again and again by a target that can't stay.
    pub(super) fn exit(&mut self, cx: &mut Context, group: &mut Group) {
        let waited = self.tries.note_asked(cx.now);
        self.begin_transfer(cx, group, None, Reason::Exit { waited });
    }

    /// The followers to which balancing may pass its role.
    pub(super) fn heirs(&self, cx: &Context, group: &Group) -> Vec<ShardId> {
        let all = self.candidates(cx, group);
        let is_heir = |shard: &ShardId| {
            group.tenures.is_settled(cx.now)
                && chooser::successor(cx.now, Reason::Balance(*shard), &group.tenures, &all)
                    .is_some()
        };
        all.iter().map(|it| it.shard).filter(is_heir).collect()
    }

    fn candidates(&self, cx: &Context, group: &Group) -> SmallVec<[Candidate; 3]> {
        let voters = || {
            let followers = self.followers.iter();
            followers
                .filter(|it| it.member.is_new_voter() && group.placed.contains(&it.member.shard))
        };
        let count = voters().count() as u64;
        let candidates = voters().zip(0..).filter_map(|(follower, place)| {
            Some(Candidate {
                is_ready: follower.condition(cx, group) == Condition::Current,
                has_failed: self.tries.failed.is_some_and(|(id, _)| id == follower.member.id),
                lot: (place == group.volume.0 % count).into(),
                ..group.candidate(cx, &follower.member)?
            })
        });
        candidates.collect()
    }

    pub fn is_transferring(&self) -> bool {
        self.transfer.is_some()
    }

    pub fn begin_transfer(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        caller: Option<Caller>,
        reason: Reason,
    ) -> bool {
        if self.transfer.is_some() || self.tries.failed.is_some_and(|(_, next)| cx.now < next) {
            return false;
        }
        let chosen =
            chooser::successor(cx.now, reason, &group.tenures, &self.candidates(cx, group));
        let Some(&to) = chosen.and_then(|id| group.member(id)) else { return false };
        tracing::debug!(volume = %group.volume, to = %to.shard, ?reason, "handing the target over");
        // It flushes the log and then its vote, each behind a flush that is under way.
        let slowness = cx.peers.reach(&to).map_or(Duration::ZERO, |peer| {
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
        if let Some(transfer) = &expired {
            self.tries.failed = Some((transfer.to, cx.now + 3 * ELECTION_TIME));
        }
        if let Some(caller) = expired.and_then(|transfer| transfer.caller) {
            group.route_here(cx, caller);
        }
        if let Some(transfer) = &self.transfer {
            group.wake_by(cx, transfer.until);
        }
    }
}

/// Whether a full target may soon have handed over, when writes have lacked room since then. No write is
/// refused meanwhile. That allows for a few tries after the chooser's wait.
pub(super) fn awaits_successor(cx: &Context, group: &Group, since: Time) -> bool {
    cx.health().space != Space::Ample
        && starved_for(cx, since) < ROOM_PATIENCE + STUCK_AFTER
        && others_have_room(cx, group)
}

/// How much of the time since then writes have lacked room on this shard itself.
fn starved_for(cx: &Context, since: Time) -> Duration {
    cx.now - since.max(cx.ample_at())
}

/// Whether those that have make a majority without us.
fn others_have_room(cx: &Context, group: &Group) -> bool {
    let has_room = |peer: &Peer| peer.health().space == Space::Ample;
    is_quorum(&group.members, |it| it.id != group.me && cx.peers.reach(it).is_some_and(has_room))
}
