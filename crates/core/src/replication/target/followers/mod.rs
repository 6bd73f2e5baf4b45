//! Keeping the other replicas up with the target's log, and falling silent once they are.

mod lag;
mod need;
mod sending;

use baton_proto::limits::SILENCE;
use baton_proto::peer::{Body, Envelope, Space};
use baton_proto::{Blocks, Condition, Index, Member, ReplicaId, ShardId, Time};
use raft::{Progress, ProgressState};

use self::lag::Lag;
use crate::replication::group::Group;
use crate::shard::context::Context;
use crate::shard::heartbeat::on_the_heartbeat;
use crate::shard::lane::{Lane, Need, Place};
use crate::shard::lanes::PeerLane;
use crate::shard::peers::{Life, is_far_slower};
use crate::shard::tuning::{LINE_PATIENCE, RESEND_AFTER};

/// What the target knows of another member, beyond the Raft library's progress.
pub struct Follower {
    pub member: Member,
    /// The highest round of confirmation that it has answered.
    pub confirmed: u64,
    applied: Index,
    whole: bool,
    /// It has erased its replica.
    gone: bool,
    /// Which run of its shard last answered. After a restart it must be told who the target is.
    life: Option<Life>,
    floor_told: Index,
    /// The last snapshot sent listed the changes after the first of these, up to the second.
    snapshot_since: Index,
    snapshot_up_to: Index,
    /// Since when we have waited for it to take in more.
    waited_since: Time,
    lag: Lag,
    /// The volume's standing in the lane to this follower's shard.
    place: Place,
    /// How far behind it may be while that lane sets the pace. It begins as what the majority had
    /// gained by then, and shrinks by a part of all that is sent, so that no write waits for it all.
    /// It counts entries, as the lane does. By bytes, a large write would wait for many turns.
    lag_entries: f32,
    probed_at: Time,
    probes: u32,
}

pub struct Followers {
    all: Vec<Follower>,
    /// The last entry sent on, and when.
    sent_up_to: Index,
    sent_at: Time,
}

impl Followers {
    pub fn new(now: Time, group: &Group) -> Self {
        let mut followers =
            Self { all: Vec::new(), sent_up_to: group.log().last().index, sent_at: now };
        followers.match_members(now, group);
        followers
    }

    pub fn iter(&self) -> impl Iterator<Item = &Follower> {
        self.all.iter()
    }

    pub fn get(&self, id: ReplicaId) -> Option<&Follower> {
        self.iter().find(|follower| follower.member.id == id)
    }

    /// Returns the members that have been removed.
    pub fn match_members(&mut self, now: Time, group: &Group) -> Vec<Member> {
        for &member in group.members.iter().filter(|member| member.id != group.me) {
            match self.get_mut(member.id) {
                Some(follower) => follower.member = member,
                None => self.all.push(Follower::new(now, member)),
            }
        }
        let removed = self.all.extract_if(.., |f| group.member(f.member.id).is_none());
        removed.map(|follower| follower.member).collect()
    }

    /// Each member's condition, the target's own included.
    pub fn conditions<'a>(
        &'a self,
        cx: &'a Context,
        group: &'a Group,
    ) -> impl Iterator<Item = (Member, Condition)> + 'a {
        let own = if group.whole { Condition::Current } else { Condition::CatchingUp };
        let condition = move |id| self.get(id).map_or(own, |f| f.condition(cx, group));
        group.members.iter().map(move |member| (*member, condition(member.id)))
    }

    /// The members that follow the log and lack no data.
    pub fn current<'a>(
        &'a self,
        cx: &'a Context,
        group: &'a Group,
    ) -> impl Iterator<Item = Member> {
        let is_current = |(_, condition): &(Member, Condition)| *condition == Condition::Current;
        self.conditions(cx, group).filter(is_current).map(|(member, _)| member)
    }

    pub fn set_stride(&mut self, bytes: usize) {
        self.all.iter_mut().for_each(|follower| follower.place.stride_bytes = bytes);
    }

    /// Sends the new entries.
    pub fn replicate(&mut self, cx: &mut Context, group: &mut Group) {
        let last = group.log().last().index;
        if last == self.sent_up_to {
            return;
        }
        for follower in &mut self.all {
            let matched = follower.progress(group).matched;
            if matched >= self.sent_up_to {
                follower.waited_since = cx.now;
            }
            follower.lag.note(cx.now, matched, last);
            follower.send_entries(cx, group);
        }
        (self.sent_up_to, self.sent_at) = (last, cx.now);
        group.wake_after(cx, RESEND_AFTER.first);
    }

    pub fn handle_call(&mut self, cx: &mut Context, group: &mut Group, shard: ShardId) {
        // A member and its replacement may be on the same shard, and then have a turn each.
        let is_called = |f: &&mut Follower| f.member.shard == shard && f.place.is_in_line();
        if let Some(follower) = self.all.iter_mut().find(is_called) {
            follower.place.answer_call();
            follower.send_entries(cx, group);
            follower.place.leave();
        }
    }

    /// Whether new writes must wait for a follower whose lane can take no more. Short of
    /// that, a majority goes on ahead, and a third replica's hiccup delays nothing.
    pub fn hold_back(&self, cx: &Context, group: &Group) -> bool {
        self.all.iter().any(|follower| {
            follower.unsent_entries(group) as f32 >= follower.lag_entries
                && follower.unsent_bytes(group) >= cx.budget.memory.ration_bytes()
                && follower.sets_the_pace(cx, group)
        })
    }

    /// Returns whether the follower's condition may have changed.
    pub fn handle_answer(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        envelope: Envelope,
    ) -> bool {
        let sent_up_to = self.sent_up_to;
        let Some(follower) = self.get_mut(envelope.from) else { return false };
        let before = follower.progress(group).state;
        match &envelope.body {
            Body::Appended(answer) if answer.index <= group.log().last().index => {
                let was = (follower.whole, follower.life, follower.lag.is_long(cx.now));
                if let Some(mark) = answer.mark {
                    cx.identity.witness(follower.member.disk, mark);
                }
                if answer.index > follower.progress(group).matched && answer.mismatch.is_none() {
                    (follower.waited_since, follower.probes) = (cx.now, 0);
                    cx.budget.lanes.hear(cx.now, follower.member.shard, group.volume, answer.index);
                }
                follower.applied = answer.applied;
                follower.whole = answer.whole && answer.applied >= follower.snapshot_up_to;
                follower.life = cx.peers.life(follower.member.shard);
                group.receive(cx, envelope);
                follower.lag.note(
                    cx.now,
                    follower.progress(group).matched,
                    group.log().last().index,
                );
                follower.catch_up(cx, group);
                if group.leads() {
                    follower.send_backlog(cx, group, sent_up_to);
                }
                was != (follower.whole, follower.life, follower.lag.is_long(cx.now))
                    || before != follower.progress(group).state
            }
            &Body::Absent { applied } => {
                follower.applied = applied;
                if before != ProgressState::Snapshot || applied < follower.snapshot_since {
                    follower.send_snapshot(cx, group);
                }
                false
            }
            &Body::Resend { last } => {
                // Nothing else answers that append, and it would keep its room in the lane.
                cx.budget.lanes.hear(cx.now, follower.member.shard, group.volume, last);
                self.remind(cx, group, Some(envelope.from));
                false
            }
            Body::Gone => !std::mem::replace(&mut follower.gone, true),
            _ => false,
        }
    }

    pub fn handle_confirmed(&mut self, from: ReplicaId, round: u64) {
        if let Some(follower) = self.get_mut(from) {
            follower.confirmed = follower.confirmed.max(round);
        }
    }

    /// It has just been applied. Those that are spared the log need it most.
    pub fn tell_of_trim(&self, cx: &mut Context, group: &Group, blocks: Blocks) {
        let snapshots_changed_at = group.state(cx).snapshots.changed_at();
        for follower in &self.all {
            if follower.is_spared(cx) && follower.progress(group).next_idx <= group.applied {
                group.tell(
                    cx,
                    follower.member.id,
                    Body::Trimmed { blocks, version: group.applied, snapshots_changed_at },
                );
            }
        }
    }

    pub fn reset_backoff(&mut self) {
        self.all.iter_mut().for_each(|follower| follower.probes = 0);
    }

    /// Sends an append right now to this follower, or with `None` to each of them.
    pub fn remind(&mut self, cx: &mut Context, group: &mut Group, id: Option<ReplicaId>) {
        for follower in self.all.iter_mut().filter(|f| id.is_none_or(|id| id == f.member.id)) {
            if follower.progress(group).state != ProgressState::Snapshot {
                follower.probe(cx, group);
            }
        }
        group.wake_after(cx, RESEND_AFTER.first);
    }

    /// Asks again of each follower that has kept us waiting, and sets the alarm for the next time.
    /// Once all know all that we know, there is no alarm.
    pub fn probe(&mut self, cx: &mut Context, group: &mut Group) {
        group.floor = self.floor(cx, group);
        for follower in &mut self.all {
            if follower.next_probe(cx, group, self.sent_at).is_some_and(|at| at <= cx.now) {
                follower.probe(cx, group);
            }
            if let Some(at) = follower.next_probe(cx, group, self.sent_at) {
                group.wake_by(cx, on_the_heartbeat(at));
            }
        }
    }

    /// How much of the log no follower needs. One that is lost gets a snapshot when it returns. So
    /// does one that is short of room, and one that lags once the shard is short of memory. The
    /// others set the volume's pace.
    pub fn floor(&self, cx: &Context, group: &Group) -> Index {
        let has_memory = cx.budget.has_laggard_room();
        let is_awaited = |follower: &&Follower| match has_memory {
            true => follower.is_sent_to(cx, group) && !follower.is_short_of_room(cx),
            false => follower.keeps_up(cx, group),
        };
        let awaited = self.all.iter().filter(is_awaited).filter(|f| !f.must_skip_ahead(cx, group));
        awaited.map(|follower| follower.reached(group)).fold(group.committed(), Index::min)
    }

    fn get_mut(&mut self, id: ReplicaId) -> Option<&mut Follower> {
        self.all.iter_mut().find(|follower| follower.member.id == id)
    }
}

impl Follower {
    fn new(now: Time, member: Member) -> Self {
        Self {
            member,
            confirmed: 0,
            applied: 0,
            whole: false,
            gone: false,
            life: None,
            floor_told: 0,
            snapshot_since: 0,
            snapshot_up_to: 0,
            waited_since: now,
            lag: Lag::default(),
            place: Place::default(),
            lag_entries: 0.0,
            probed_at: now,
            probes: 0,
        }
    }

    pub fn progress<'a>(&self, group: &'a Group) -> &'a Progress {
        group.raft.prs().get(self.member.id.0).expect("each member has a progress")
    }

    pub fn has_applied(&self, index: Index) -> bool {
        self.applied >= index
    }

    pub fn condition(&self, cx: &Context, group: &Group) -> Condition {
        let follows =
            self.progress(group).matched >= group.log().base().max(1) && !self.lag.is_long(cx.now);
        match cx.peers.reach(&self.member) {
            _ if self.gone || cx.peers.has_lost_disk(&self.member) => Condition::Lost,
            None => Condition::Unreachable,
            Some(peer) if self.whole && follows && self.life == peer.life => Condition::Current,
            Some(_) => Condition::CatchingUp,
        }
    }

    fn progress_mut<'a>(&self, group: &'a mut Group) -> &'a mut Progress {
        group.raft.mut_prs().get_mut(self.member.id.0).expect("each member has a progress")
    }

    /// The last entry that it has, or has been sent a snapshot of.
    fn reached(&self, group: &Group) -> Index {
        let progress = self.progress(group);
        progress.matched.max(progress.pending_snapshot)
    }

    /// No write can commit until it has caught up, and its backlog would take seconds on that link.
    fn must_skip_ahead(&self, cx: &Context, group: &Group) -> bool {
        let backlog_bytes =
            || group.log().weight_after(self.reached(group)) - group.uncommitted_bytes();
        cx.budget.has_narrow_peer
            && self.is_narrow(cx)
            && !group.has_majority(|other| *other != self.member && cx.peers.reach(other).is_some())
            && self.reached(group) < group.committed()
            && backlog_bytes() > cx.budget.memory.ration_bytes()
    }

    fn is_sent_to(&self, cx: &Context, group: &Group) -> bool {
        cx.peers.reach(&self.member).is_some() && !self.is_left_behind(group)
    }

    fn sets_the_pace(&self, cx: &Context, group: &Group) -> bool {
        cx.budget.is_paced_by(self.member.shard) && self.keeps_up(cx, group)
    }

    fn keeps_up(&self, cx: &Context, group: &Group) -> bool {
        let Some(peer) = cx.peers.reach(&self.member) else { return false };
        let patience = if self.has_strained_lane(cx) { LINE_PATIENCE } else { SILENCE };
        self.progress(group).state == ProgressState::Replicate
            && self.place.need == Need::Pressing
            && cx.now - self.waited_since < patience
            && peer.health.space < Space::Scarce
            && !is_far_slower(peer.health, cx.health)
    }

    fn lane<'a>(&self, cx: &'a Context) -> Option<&'a PeerLane> {
        cx.budget.lanes.get(self.member.shard)
    }

    fn has_strained_lane(&self, cx: &Context) -> bool {
        self.lane(cx).is_some_and(Lane::is_strained)
    }

    fn unsent_entries(&self, group: &Group) -> u64 {
        (group.log().last().index + 1).saturating_sub(self.progress(group).next_idx)
    }

    fn unsent_bytes(&self, group: &Group) -> usize {
        group.log().weight_after(self.progress(group).next_idx - 1)
    }
}
