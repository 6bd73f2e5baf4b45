//! What a target sends a follower, and whether it waits for it.
//!
//! ```text
//!                    ┌── several times slower ──▶ Trailing ── the log is dropped ──▶ Behind
//!  Away ◀──▶ InQuorum ◀── no longer, or the rest ────┘  ▲                              │
//!                 ▲       are as slow                   └──── its path is clear ───────┘
//!                 │
//!                 └──▶ Spared ◀──▶ Needed        (a full disk, without and with a need for it)
//! ```
//!
//! The question is always relative: could the other two commit much sooner without this one? Where
//! all are short alike they could not, so overload slows a volume and leaves it three copies.

use std::time::Duration;

use baton_proto::peer::{Health, Space};
use baton_proto::{Member, ReplicaId, ShardId, is_quorum};

use super::{Follower, Followers};
use crate::context::Context;
use crate::flow::{Class, PathId, QUEUED};
use crate::health::FAR_SLOWER;
use crate::replication::demotion::missed_for;
use crate::replication::group::{Group, Mode};
use crate::replication::target::need::Need;
use crate::tuning::{ANSWER_TIME, AWAY_FOR_GOOD, JITTER, STUCK_AFTER};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Out of reach. It is sent nothing, and no log is kept for it.
    Away,
    /// Its writes go first. The log is kept for it, and new writes wait once it lags by more than a hiccup.
    InQuorum,
    /// Outside the quorum. It gets what others leave of its path, and log is kept while memory lasts.
    Trailing,
    /// Outside the quorum, and behind the log. It gets no snapshot while its path is congested, since it
    /// would only fall behind again.
    Behind,
    /// Its disk is nearly full, and it is sent no write. If it spent its last room while the others could
    /// do without it, the loss of one of them would leave writes that can be neither finished nor refused.
    Spared,
    /// Nothing commits without it, and it lacks the room or the time for its backlog. So no log is kept
    /// for it, and it skips ahead by a snapshot.
    Needed,
}

impl Standing {
    /// The class of the writes that it is sent, if it is sent any.
    pub fn class(self) -> Option<Class> {
        match self {
            Self::InQuorum | Self::Needed => Some(Class::Write),
            Self::Trailing => Some(Class::ThirdCopy),
            Self::Away | Self::Behind | Self::Spared => None,
        }
    }

    fn is_outside(self) -> bool {
        matches!(self, Self::Trailing | Self::Behind)
    }
}

impl Followers {
    /// While all is well, what a standing depends on changes far more slowly than requests come.
    #[inline]
    pub fn review_if_due(&mut self, cx: &mut Context, group: &mut Group) {
        if cx.now >= self.review_at || !self.are_keeping_up() {
            self.review(cx, group);
        }
    }

    /// Whether all are in the quorum, and none lacks credit.
    pub fn are_keeping_up(&self) -> bool {
        self.iter().all(|it| it.standing == Standing::InQuorum && !it.sender.is_waiting())
    }

    /// The one place where a follower's standing changes.
    pub(super) fn review(&mut self, cx: &mut Context, group: &mut Group) {
        self.review_at = cx.now + JITTER;
        for at in 0..self.all.len() {
            let standing = self.judge(cx, group, &self.all[at]);
            let follower = &mut self.all[at];
            // The floor falls when a follower returns, and any append since has carried the lower one.
            follower.floor_told = follower.floor_told.min(group.floor);
            let before = std::mem::replace(&mut follower.standing, standing);
            if before == standing || standing.class().is_none() {
                continue;
            }
            if matches!(before, Standing::Spared | Standing::Behind) {
                follower.probe(cx, group);
                group.wake_after(cx, ANSWER_TIME);
            } else {
                follower.send_backlog(cx, group, self.sent_up_to);
            }
        }
    }

    /// Whether the target's own drive is outside the quorum, so that no write need wait for it.
    pub fn outrun_the_target(&self, cx: &Context, group: &Group) -> bool {
        let delay = cx.scheduler().delay(PathId::OWN_DRIVE);
        self.outrun(cx, group, PathId::OWN_DRIVE, delay) && cx.budget().can_spare_log()
    }

    /// Whether a write could be committed only by a follower that is short of room for it.
    /// `fits_behind` is whether one that is behind has the blocks of an overwrite.
    pub fn lean_on_a_full_disk(
        &self,
        cx: &Context,
        group: &Group,
        need: Need,
        fits_behind: impl Fn(ReplicaId) -> bool,
    ) -> bool {
        let lacks_room = |it: &Follower| {
            cx.peers
                .reach(&it.member)
                .is_some_and(|peer| !it.has_room(group, peer.health(), need, &fits_behind))
        };
        // If none lacks room, a slow or silent follower is a reason to wait and not to refuse.
        self.iter().any(|follower| follower.member.is_voter() && lacks_room(follower))
            && !self.have_majority_with_room(cx, group, need, fits_behind)
    }

    /// The voters that have room for an overwrite only if they have its blocks.
    pub fn full_and_behind<'a>(
        &'a self,
        cx: &'a Context,
        group: &'a Group,
    ) -> impl Iterator<Item = Member> {
        let is_scarce = |it: &Member| {
            cx.peers.reach(it).is_some_and(|peer| peer.health().space == Space::Scarce)
        };
        let behind = self.iter().filter(|it| !it.is_in_step(group)).map(|it| it.member);
        behind.filter(move |it| it.is_voter() && is_scarce(it))
    }

    /// Whether a majority would have the room, if the members that have lately gone away or stopped
    /// flushing came back with some, or those that are being built had their votes.
    pub fn may_yet_have_room(
        &self,
        cx: &Context,
        group: &Group,
        need: Need,
        fits_behind: impl Fn(ReplicaId) -> bool,
    ) -> bool {
        let may_have = |member: &Member| match (self.get(member.id), cx.peers.reach(member)) {
            (None, _) => need.is_met_at(cx.health().space.max(cx.store.health(cx.now).space)),
            (Some(_), None) => missed_for(cx, member) < Some(AWAY_FOR_GOOD),
            (Some(follower), Some(peer)) => {
                let health = peer.health();
                need.is_met_at(health.space)
                    && follower.has_room(group, health, need, &fits_behind)
                    && Duration::from_micros(health.flush_us.into()) < AWAY_FOR_GOOD
            }
        };
        let is_being_built = |it: &Member| {
            cx.peers.reach(it).is_some() && self.get(it.id).is_some_and(|it| !it.waits_for_room)
        };
        let will_have = |shard: &&ShardId| {
            let mut members = group.members.iter().filter(|it| it.shard == **shard);
            members.any(|it| (it.is_voter() || is_being_built(it)) && may_have(it))
        };
        is_quorum(&group.members, may_have)
            || group.placed.iter().filter(will_have).count() > group.placed.len() / 2
    }

    fn judge(&self, cx: &Context, group: &Group, follower: &Follower) -> Standing {
        let peer = cx.peers.reach(&follower.member).filter(|_| !follower.has_resigned);
        let Some(peer) = peer else { return Standing::Away };
        // To a replica that is being built, even an overwrite is new data.
        if follower.waits_for_room && !follower.member.is_voter() {
            return Standing::Spared;
        }
        // A full volume takes only overwrites, which cost nothing to a follower that has all the rest.
        // One that is behind may have missed nothing else, and says so if it has.
        let space = peer.health().space;
        let keeps_up = space == Space::Scarce
            && (follower.is_in_step(group) || !follower.waits_for_room)
            && !Need::Growth.is_met(cx, group, false);
        if space >= Space::Scarce && !keeps_up {
            // To one that waits for room, the overwrites that the others can take may be new data.
            let need = if follower.waits_for_room { Need::Overwrite } else { Need::Growth };
            let is_needed = follower.member.is_voter()
                && !self.have_majority_with_room(cx, group, need, |_| false);
            return if is_needed { Standing::Needed } else { Standing::Spared };
        }
        let (path, delay) = (follower.sender.path(), follower.delay(cx, group));
        // These are sent little, so a short round trip says little of them.
        // But on a well shard that is being repaired, the queue is the repair's own. To leave the
        // follower behind for that would give it more to repair, without end.
        let is_repairing = !follower.repaired && !peer.verdict().is_slow();
        let is_known_to_lag = peer.verdict().is_sick()
            || (follower.standing.is_outside()
                && cx.scheduler().is_backing_off(path)
                && !is_repairing);
        let may_do_without = match is_known_to_lag {
            true => self
                .majority_without(cx, group, path, |_, its| its <= QUEUED.max(delay / FAR_SLOWER)),
            false => self.outrun(cx, group, path, delay),
        };
        if may_do_without {
            let is_behind = follower.progress(group).reached < group.log().base()
                && cx.scheduler().is_congested(path);
            return if is_behind { Standing::Behind } else { Standing::Trailing };
        }
        let is_in_reach = |it: &Member| *it != follower.member && cx.peers.reach(it).is_some();
        let must_skip = follower.sender.is_waiting()
            && follower.committed_backlog_bytes(group) > 8 * cx.memory().turn_bytes()
            && !group.has_majority(is_in_reach);
        if must_skip { Standing::Needed } else { Standing::InQuorum }
    }

    /// Whether a majority is several times quicker than this path, and could carry more. The first alone
    /// would not do, since under overload any one round trip may be short.
    fn outrun(&self, cx: &Context, group: &Group, path: PathId, delay: Duration) -> bool {
        let is_ahead = |other, its| its <= delay / FAR_SLOWER && cx.scheduler().has_room(other);
        delay > QUEUED && self.majority_without(cx, group, path, is_ahead)
    }

    /// Whether the log can take up a follower's hiccup, while a quicker majority that has credit goes on.
    pub(super) fn may_run_ahead_of(&self, cx: &Context, group: &Group, slow: &Follower) -> bool {
        let delay = slow.delay(cx, group);
        let is_ahead = |other, its| its <= delay / 2 && !cx.scheduler().has_waiting(other);
        slow.lag.is_short(cx.now)
            && cx.budget().can_spare_log()
            && self.majority_without(cx, group, slow.sender.path(), is_ahead)
    }

    /// Whether the members in the quorum, on other paths, are a majority whose paths and delays suit.
    fn majority_without(
        &self,
        cx: &Context,
        group: &Group,
        path: PathId,
        suits: impl Fn(PathId, Duration) -> bool,
    ) -> bool {
        is_quorum(&group.members, |member| {
            let (other, delay) = match self.get(member.id) {
                None => (PathId::OWN_DRIVE, cx.scheduler().delay(PathId::OWN_DRIVE)),
                Some(it) if it.standing.class() == Some(Class::Write) => {
                    (it.sender.path(), it.delay(cx, group))
                }
                Some(_) => return false,
            };
            other != path && suits(other, delay)
        })
    }

    /// A disk's last room is not spent for speed, so any majority that is moving at all will do.
    fn have_majority_with_room(
        &self,
        cx: &Context,
        group: &Group,
        need: Need,
        fits_behind: impl Fn(ReplicaId) -> bool,
    ) -> bool {
        let is_stalled = |follower: &Follower| {
            follower.progress(group).matched < self.sent_up_to
                && cx.now - follower.waited_since >= STUCK_AFTER
        };
        let has_room = |follower: &Follower, health: Health| {
            follower.has_room(group, health, need, &fits_behind) && is_flushing(health)
        };
        is_quorum(&group.members, |member| match self.get(member.id) {
            Some(follower) => {
                cx.peers.reach(member).is_some_and(|peer| has_room(follower, peer.health()))
                    && !is_stalled(follower)
            }
            // The target's own disk has made room for its log already.
            None => is_flushing(cx.health()),
        })
    }
}

impl Follower {
    /// What its path takes, or what the replica itself has kept us waiting if that is more.
    pub(super) fn delay(&self, cx: &Context, group: &Group) -> Duration {
        let progress = self.progress(group);
        let owes_answer = progress.mode != Mode::Replicate || progress.next > progress.matched + 1;
        let waited = if owes_answer { cx.now - self.waited_since } else { Duration::ZERO };
        cx.scheduler().delay(self.sender.path()).max(waited)
    }

    fn committed_backlog_bytes(&self, group: &Group) -> usize {
        group
            .log()
            .weight_after(self.progress(group).reached)
            .saturating_sub(group.uncommitted_bytes())
    }

    /// Whether it holds all that the target does, or will by the log alone.
    fn is_in_step(&self, group: &Group) -> bool {
        self.is_whole && self.progress(group).reached >= group.log().base()
    }

    /// Whether it can take such a write without spending its last room.
    fn has_room(
        &self,
        group: &Group,
        health: Health,
        need: Need,
        fits_behind: impl Fn(ReplicaId) -> bool,
    ) -> bool {
        health.space < Space::Scarce
            || (need.is_met_at(health.space)
                && (self.is_in_step(group) || fits_behind(self.member.id)))
    }
}

/// Beside a disk that is not, even a full one must take the writes under way, before they are stuck.
fn is_flushing(health: Health) -> bool {
    Duration::from_micros(health.flush_us.into()) < STUCK_AFTER / 3
}
