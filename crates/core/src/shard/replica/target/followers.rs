//! Keeping the other replicas up with the target's log, and falling silent once they are.

use baton_proto::limits::{APPEND_BYTES_MAX, SILENCE};
use baton_proto::peer::{Body, Envelope, Health, Snapshot, Space};
use baton_proto::{Condition, Index, Member, ReplicaId, ShardId, Time};
use raft::{Progress, ProgressState};

use crate::shard::beats::on_the_beat;
use crate::shard::context::Context;
use crate::shard::lane::{Lane, Place};
use crate::shard::peers::{Life, Peer, is_far_slower};
use crate::shard::replica::group::Group;
use crate::shard::tuning::{LINE_PATIENCE, RESEND_AFTER, SETTLE_AFTER, STALLED_FLUSH_US};

/// What the target knows of another member, beyond the Raft library's progress.
pub struct Follower {
    pub member: Member,
    /// The highest round of confirmation that it has answered.
    pub confirmed: u64,
    applied: Index,
    whole: bool,
    /// It has erased its replica.
    gone: bool,
    /// Its shard's, when it last answered. After a restart it must be told who the target is.
    life: Option<Life>,
    floor_told: Index,
    /// The last snapshot sent listed the changes after the first of these, up to the second.
    snapshot_since: Index,
    snapshot_up_to: Index,
    /// Since when we have waited for it to take in more.
    waited_since: Time,
    /// In the lane to its shard.
    place: Place,
    /// How far behind it may be while that lane sets the pace. It begins as what the majority had
    /// gained by then, and shrinks by half of all that is sent, so that no write waits for it all.
    lag_bytes: usize,
    /// The voters with room make no majority, so it is sent writes even if it is short of room.
    is_needed: bool,
    prodded_at: Time,
    prods: u32,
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

    /// Sends the new entries.
    pub fn replicate(&mut self, cx: &mut Context, group: &mut Group) {
        let last = group.log().last().index;
        if last == self.sent_up_to {
            return;
        }
        for follower in &mut self.all {
            if follower.progress(group).matched >= self.sent_up_to {
                follower.waited_since = cx.now;
            }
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

    /// Whether the volume must wait for a follower that its lane can't carry any more to. Short of
    /// that, a majority goes on ahead, and a third replica's hiccup delays nothing.
    pub fn hold_back(&self, cx: &Context, group: &Group) -> bool {
        self.all.iter().any(|follower| {
            follower.unsent_bytes(group) >= follower.lag_bytes.max(cx.budget.memory.ration_bytes())
                && cx.budget.is_paced_by(follower.member.shard)
                && cx.peers.reach(&follower.member).is_some_and(|p| follower.keeps_up(cx, group, p))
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
                let was = (follower.whole, follower.life);
                if let Some(mark) = answer.mark {
                    cx.identity.witness(follower.member.disk, mark);
                }
                if answer.index > follower.progress(group).matched && answer.mismatch.is_none() {
                    (follower.waited_since, follower.prods) = (cx.now, 0);
                    cx.budget.lanes.hear(cx.now, follower.member.shard, group.volume, answer.index);
                }
                follower.applied = answer.applied;
                follower.whole = answer.whole && answer.applied >= follower.snapshot_up_to;
                follower.life = cx.peers.life(follower.member.shard);
                group.receive(cx, envelope);
                follower.catch_up(cx, group);
                if group.leads() {
                    follower.send_backlog(cx, group, sent_up_to);
                }
                was != (follower.whole, follower.life) || before != follower.progress(group).state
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

    pub fn reset_backoff(&mut self) {
        self.all.iter_mut().for_each(|follower| follower.prods = 0);
    }

    /// Has this follower, or with `None` each of them, hear from us now.
    pub fn remind(&mut self, cx: &mut Context, group: &mut Group, id: Option<ReplicaId>) {
        for follower in self.all.iter_mut().filter(|f| id.is_none_or(|id| id == f.member.id)) {
            if follower.progress(group).state != ProgressState::Snapshot {
                follower.prod(cx, group);
            }
        }
        group.wake_after(cx, RESEND_AFTER.first);
    }

    /// Asks again of each follower that has kept us waiting, and sets the alarm for the next time.
    /// Once all know all that we know, there is no alarm.
    pub fn prod(&mut self, cx: &mut Context, group: &mut Group) {
        group.floor = self.floor(cx, group);
        let all_are_needed = !self.have_majority_with_room(cx, group);
        for follower in &mut self.all {
            let was_spared = follower.is_spared(cx);
            follower.is_needed = all_are_needed && follower.member.voter;
            if (was_spared && follower.is_needed)
                || follower.next_prod(cx, group, self.sent_at).is_some_and(|at| at <= cx.now)
            {
                follower.prod(cx, group);
            }
            if let Some(at) = follower.next_prod(cx, group, self.sent_at) {
                group.wake_by(cx, on_the_beat(at));
            }
        }
    }

    /// How much of the log no follower needs. One that is lost gets a snapshot when it returns. So
    /// does one that is short of room, and one that lags once the shard is short of memory. The others
    /// set the volume's pace.
    pub fn floor(&self, cx: &Context, group: &Group) -> Index {
        let has_memory = cx.budget.has_laggard_room();
        let needs = self.all.iter().filter_map(|follower| {
            let (peer, progress) = (cx.peers.reach(&follower.member)?, follower.progress(group));
            let has_room = peer.health.space < Space::Scarce;
            let waits = (has_memory && has_room) || follower.keeps_up(cx, group, peer);
            waits.then_some(progress.matched.max(progress.pending_snapshot))
        });
        needs.fold(group.committed(), Index::min)
    }

    /// Whether a write could be committed only by a follower that is short of room.
    pub fn lean_on_a_full_disk(&self, cx: &Context, group: &Group) -> bool {
        self.iter().any(|follower| follower.is_needed && follower.is_short_of_room(cx))
            && !self.have_majority_with_room(cx, group)
    }

    fn have_majority_with_room(&self, cx: &Context, group: &Group) -> bool {
        let is_stalled = |follower: &Follower| {
            follower.progress(group).matched < group.log().last().index
                && cx.now - follower.waited_since >= LINE_PATIENCE
        };
        let has_room = |health: Health| health.space < Space::Scarce && is_flushing(health);
        let fellows = group.fellows().filter(|fellow| {
            cx.peers.reach(fellow).is_some_and(|peer| has_room(peer.health))
                && !self.get(fellow.id).is_some_and(is_stalled)
        });
        // The target's own disk has made room for its log already.
        2 * (usize::from(is_flushing(cx.health)) + fellows.count()) > 1 + group.fellows().count()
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
            place: Place::default(),
            lag_bytes: 0,
            is_needed: false,
            prodded_at: now,
            prods: 0,
        }
    }

    pub fn progress<'a>(&self, group: &'a Group) -> &'a Progress {
        group.raft.prs().get(self.member.id.0).expect("each member has a progress")
    }

    pub fn has_applied(&self, index: Index) -> bool {
        self.applied >= index
    }

    pub fn condition(&self, cx: &Context, group: &Group) -> Condition {
        let follows = self.progress(group).matched >= group.log().base().max(1);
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

    fn keeps_up(&self, cx: &Context, group: &Group, peer: &Peer) -> bool {
        let patience = if self.has_strained_lane(cx) { LINE_PATIENCE } else { SILENCE };
        self.progress(group).state == ProgressState::Replicate
            && cx.now - self.waited_since < patience
            && peer.health.space < Space::Scarce
            && !is_far_slower(peer.health, cx.health)
    }

    /// It is sent no write and no snapshot. If it spent its last room while the others could do
    /// without it, the loss of one of them would leave writes that can be neither finished nor refused.
    fn is_spared(&self, cx: &Context) -> bool {
        !self.is_needed && self.is_short_of_room(cx)
    }

    fn is_short_of_room(&self, cx: &Context) -> bool {
        cx.peers.reach(&self.member).is_some_and(|peer| peer.health.space >= Space::Scarce)
    }

    fn has_strained_lane(&self, cx: &Context) -> bool {
        cx.budget.lanes.get(self.member.shard).is_some_and(Lane::is_strained)
    }

    fn unsent_bytes(&self, group: &Group) -> usize {
        group.log().weight_after(self.progress(group).next_idx - 1)
    }

    fn next_prod(&self, cx: &Context, group: &Group, sent_at: Time) -> Option<Time> {
        let peer = cx.peers.reach(&self.member).filter(|_| !self.gone)?;
        let again = self.prodded_at + RESEND_AFTER.wait(self.prods.saturating_sub(1));
        let lacks_entries = self.progress(group).matched < group.log().last().index;
        let lacks_news = self.applied < group.committed() || self.floor_told < group.floor;
        if lacks_entries || self.life != peer.life {
            // On a strained lane, the wait is no sign of a loss.
            let tries = if self.has_strained_lane(cx) { u32::MAX } else { 0 };
            Some(again.max(self.waited_since + RESEND_AFTER.wait(tries)))
        } else if lacks_news || !self.whole {
            Some(again.max(sent_at + SETTLE_AFTER))
        } else {
            None
        }
    }

    /// Sends an append with no writes. The answer shows whether any were lost.
    fn prod(&mut self, cx: &mut Context, group: &mut Group) {
        (self.prodded_at, self.floor_told) = (cx.now, group.floor);
        self.prods += 1;
        let base = group.log().base();
        let progress = self.progress_mut(group);
        match progress.state {
            ProgressState::Replicate if progress.ins.full() => progress.ins.free_first_one(),
            ProgressState::Snapshot => progress.become_probe(),
            _ => progress.resume(),
        }
        if progress.next_idx <= base {
            // Its answer will say how much it has, and so what a snapshot must list.
            progress.become_probe();
            progress.next_idx = base + 1;
        }
        group.raft.send_append(self.member.id.0);
    }

    /// This turn's new entries are left for its end, to go together.
    fn send_backlog(&mut self, cx: &mut Context, group: &mut Group, sent_up_to: Index) {
        if self.progress(group).next_idx <= sent_up_to {
            self.send_entries(cx, group);
        }
    }

    fn send_entries(&mut self, cx: &mut Context, group: &mut Group) {
        if cx.peers.reach(&self.member).is_none() {
            return;
        }
        while self.send_append(cx, group) {}
        let unsent_bytes = self.unsent_bytes(group);
        if unsent_bytes == 0 || !cx.budget.is_paced_by(self.member.shard) {
            self.lag_bytes = unsent_bytes;
        }
    }

    /// Returns whether another may follow.
    fn send_append(&mut self, cx: &mut Context, group: &mut Group) -> bool {
        let (progress, log) = (self.progress(group), group.log());
        if progress.is_paused() || progress.next_idx > log.last().index {
            return false;
        }
        let is_behind_log = progress.next_idx <= log.base();
        if (is_behind_log || log.is_write(progress.next_idx)) && self.is_spared(cx) {
            return false;
        }
        if is_behind_log {
            self.prod(cx, group);
            return false;
        }
        if !log.is_write(progress.next_idx) {
            // A change of owner stands in no line.
            group.append_to(self.member.id, 0);
            return true;
        }
        let (first, ration_bytes) = (progress.next_idx, cx.budget.memory.ration_bytes());
        let lane = cx.budget.lanes.open(self.member.shard);
        if !lane.ask(group.volume, &mut self.place, lane.has_room()) {
            return false;
        }
        let bytes = if lane.has_line() { ration_bytes } else { APPEND_BYTES_MAX };
        let (last, weight) = group.append_to(self.member.id, bytes);
        lane.note_sent(cx.now, &mut self.place, (group.volume, last), weight, last + 1 - first);
        self.lag_bytes = self.lag_bytes.saturating_sub(weight / 2);
        true
    }

    /// After an answer: sends a snapshot if the log no longer reaches back to what it needs.
    fn catch_up(&mut self, cx: &mut Context, group: &mut Group) {
        let base = group.log().base();
        let progress = self.progress_mut(group);
        // A late rejection can take the library's `next_idx` below what is known to match.
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        let needs_snapshot = match progress.state {
            ProgressState::Snapshot => self.applied < self.snapshot_since,
            _ => progress.next_idx <= base,
        };
        if needs_snapshot && !self.is_spared(cx) {
            self.send_snapshot(cx, group);
        }
    }

    fn send_snapshot(&mut self, cx: &mut Context, group: &mut Group) {
        let state = Box::new(group.state(cx).clone());
        let since = if self.applied < state.salvaged_at { 0 } else { self.applied };
        let changed = cx.store.changed_since(group.volume, since);
        (self.snapshot_since, self.snapshot_up_to) = (since, state.applied.index);
        (self.whole, self.prodded_at) = (false, cx.now);
        self.progress_mut(group).become_snapshot(state.applied.index);
        group.tell(cx, self.member.id, Body::Snapshot(Snapshot { state, since, changed }));
        group.wake_after(cx, RESEND_AFTER.first);
    }
}

fn is_flushing(health: Health) -> bool {
    health.flush_us < STALLED_FLUSH_US
}
