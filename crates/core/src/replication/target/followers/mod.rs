//! Keeping the other replicas up with the target's log, and falling silent once they are.

mod lag;
mod sending;
mod standing;

use std::time::Duration;

use baton_proto::peer::{Body, Envelope, Space};
use baton_proto::{Blocks, Condition, Index, Member, MemberRole, ReplicaId, Stamp, Time};

use self::lag::Lag;
use self::standing::Standing;
use crate::context::Context;
use crate::flow::{Call, Class, Demand, Hedge, PathId, QUEUED, Sender};
use crate::peers::{Life, Peer};
use crate::replication::group::{Group, Mode, Progress};
use crate::tuning::{ANSWER_TIME, on_the_heartbeat};

/// What the target knows of another member, beyond the Raft library's progress.
pub struct Follower {
    pub member: Member,
    standing: Standing,
    /// The highest round of confirmation that it has answered.
    pub confirmed: u64,
    applied: Index,
    repaired: bool,
    is_whole: bool,
    pub waits_for_room: bool,
    /// It has erased its replica.
    gone: bool,
    /// It has said that it follows nobody, and has answered no append since.
    has_resigned: bool,
    /// Which run of its shard last answered. After a restart it must be told who the target is.
    life: Option<Life>,
    floor_told: Index,
    /// The last snapshot sent listed the changes after the first of these, up to the second.
    snapshot_since: Index,
    snapshot_up_to: Index,
    /// Since when we have waited for it to take in more.
    waited_since: Time,
    lag: Lag,
    sender: Sender,
    /// What it has not been sent are third copies, which wait for company.
    awaits_company: bool,
    /// It has been sent entries since the target last admitted one.
    has_moved: bool,
    /// Since when the volume's VM has had requests waiting.
    backlogged_since: Time,
    probed_at: Time,
    probes: u32,
}

pub struct Followers {
    all: Vec<Follower>,
    /// The last entry sent on, and when.
    sent_up_to: Index,
    sent_at: Time,
    review_at: Time,
    backlogged_since: Time,
}

impl Followers {
    pub fn new(cx: &mut Context, group: &Group) -> Self {
        let (sent_up_to, now) = (group.log().last().index, cx.now);
        let mut followers = Self {
            all: Vec::new(),
            sent_up_to,
            sent_at: now,
            review_at: now,
            backlogged_since: now,
        };
        followers.match_members(cx, group);
        followers
    }

    pub fn iter(&self) -> impl Iterator<Item = &Follower> {
        self.all.iter()
    }

    pub fn get(&self, id: ReplicaId) -> Option<&Follower> {
        self.iter().find(|follower| follower.member.id == id)
    }

    /// Returns the members that have been removed.
    pub fn match_members(&mut self, cx: &mut Context, group: &Group) -> Vec<Member> {
        for &member in group.members.iter().filter(|member| member.id != group.me) {
            match self.get_mut(member.id) {
                Some(follower) => follower.member = member,
                None => self.all.push(Follower::new(cx, member)),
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
        let own = if group.repaired { Condition::Current } else { Condition::CatchingUp };
        let condition = move |id| self.get(id).map_or(own, |f| f.condition(cx, group));
        group.members.iter().map(move |member| (*member, condition(member.id)))
    }

    /// The members that follow the log, and lack nothing that another could give them.
    pub fn current<'a>(
        &'a self,
        cx: &'a Context,
        group: &'a Group,
    ) -> impl Iterator<Item = Member> {
        let is_current = |(_, condition): &(Member, Condition)| *condition == Condition::Current;
        self.conditions(cx, group).filter(is_current).map(|(member, _)| member)
    }

    /// Whether the three that are placed are among those, and vote. Until then a move is still copying.
    pub fn are_placed_current(&self, cx: &Context, group: &Group) -> bool {
        let is_placed = |it: &Member| it.is_new_voter() && group.placed.contains(&it.shard);
        self.current(cx, group).filter(is_placed).count() >= group.placed.len()
    }

    /// The current members whose copies are whole.
    pub fn whole<'a>(&'a self, cx: &'a Context, group: &'a Group) -> impl Iterator<Item = Member> {
        let is_whole = |it: &Member| self.get(it.id).map_or(group.is_whole, |it| it.is_whole);
        self.current(cx, group).filter(is_whole)
    }

    /// Whether the three that are placed are among those.
    pub fn are_placed_whole(&self, cx: &Context, group: &Group) -> bool {
        let placed = self.whole(cx, group).filter(|member| group.placed.contains(&member.shard));
        placed.count() >= group.placed.len()
    }

    pub fn set_backlogged_since(&mut self, since: Time) {
        self.backlogged_since = since;
        self.all.iter_mut().for_each(|follower| follower.backlogged_since = since);
    }

    pub fn demand(&self, group: &Group, class: Class, bytes: usize) -> Demand {
        Demand { volume: group.volume, class, bytes, backlogged_since: self.backlogged_since }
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
            follower.awaits_company = false;
        }
        self.try_two_copies(cx, group);
        self.all.iter_mut().for_each(|follower| follower.send_entries(cx, group));
        (self.sent_up_to, self.sent_at) = (last, cx.now);
        group.wake_after(cx, ANSWER_TIME);
    }

    /// Sends what has waited for this path, or with `None` for any.
    pub fn send_deferred_copies(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        path: Option<PathId>,
    ) {
        for follower in &mut self.all {
            if follower.awaits_company && path.is_none_or(|path| path == follower.sender.path()) {
                follower.awaits_company = false;
                follower.send_entries(cx, group);
            }
        }
    }

    /// If the new entries are writes and all is well, sends them to one follower, and lets the other's
    /// copy wait for company.
    fn try_two_copies(&mut self, cx: &mut Context, group: &mut Group) -> Option<()> {
        let ([a, b], last) =
            (<&mut [_; 2]>::try_from(&mut self.all[..]).ok()?, group.log().last().index);
        // A copy that waits keeps its log in memory, and further writes may be waiting for that.
        cx.budget().can_spare_log().then_some(())?;
        let own_time = cx.scheduler().promptness(PathId::OWN_DRIVE)?;
        let (a_time, b_time) = (a.promptness(cx)?, b.promptness(cx)?);
        (self.sent_up_to + 1..=last).all(|index| group.log().is_write(index)).then_some(())?;
        // The best costs no packet of its own, or takes the most along.
        let merit = |it: &Follower, time| {
            let (copies, path) = (&cx.deferred_copies, it.sender.path());
            let is_quick = time < 2 * a_time.min(b_time);
            (is_quick, copies.has_company(cx.now, path), copies.waiting_bytes(path))
        };
        let (second, time, third) =
            if merit(a, a_time) >= merit(b, b_time) { (a, a_time, b) } else { (b, b_time, a) };
        second.send_entries(cx, group);
        let (at, path) = (cx.now + time.max(own_time), third.sender.path());
        let hedge = Hedge { at, volume: group.volume, index: last, path };
        third.awaits_company = second.progress(group).next > last
            && cx.deferred_copies.try_hold(
                cx.now,
                hedge,
                group.log().weight_after(self.sent_up_to),
            );
        Some(())
    }

    pub fn handle_call(&mut self, cx: &mut Context, group: &mut Group, call: Call) {
        for follower in &mut self.all {
            if follower.sender.begin_turn(call) {
                follower.send_entries(cx, group);
                follower.sender.end_turn();
            }
        }
    }

    /// Whether new writes must wait for a follower in the quorum that lacks credit. One write is let in
    /// for each turn that it has, so that its backlog shrinks, and no write waits for all of that.
    pub fn hold_back(&self, cx: &mut Context, group: &mut Group) -> bool {
        let sets_the_pace = |follower: &&Follower| {
            follower.sender.is_waiting()
                && follower.standing == Standing::InQuorum
                && !follower.has_moved
                && follower.has_turns_to_send(cx, group)
                && !self.may_run_ahead_of(cx, group, follower)
        };
        let Some(follower) = self.iter().find(sets_the_pace) else { return false };
        // If it has stopped, nothing else would make us review it.
        let review_at = cx.now + follower.delay(cx, group).max(QUEUED) / 2;
        group.wake_by(cx, review_at);
        true
    }

    pub fn note_admitted(&mut self) {
        self.all.iter_mut().for_each(|follower| follower.has_moved = false);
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
        let (before, path) = (follower.progress(group), follower.sender.path());
        match &envelope.body {
            // The library goes by indexes alone below what a follower has committed.
            Body::Appended(answer) if group.has_diverged_from(cx, answer) => {
                group.tell(cx, envelope.from, Body::Diverged);
                follower.is_whole = false;
                std::mem::take(&mut follower.repaired)
            }
            Body::Appended(answer) if answer.index <= group.log().last().index => {
                let was = (follower.repaired, follower.life, follower.lag.is_long(cx.now));
                if let Some(mark) = answer.mark {
                    cx.identity.witness(follower.member.disk, mark);
                }
                if answer.mismatch.is_some() {
                    cx.scheduler_mut().handle_refused(path, group.volume);
                } else if answer.index > before.matched {
                    (follower.waited_since, follower.probes) = (cx.now, 0);
                    cx.scheduler_mut().handle_appended(path, group.volume, answer.index);
                }
                (follower.applied, follower.has_resigned) = (answer.applied, false);
                let waited_for_room =
                    std::mem::replace(&mut follower.waits_for_room, answer.waits_for_room.0);
                follower.repaired = answer.repaired && answer.applied >= follower.snapshot_up_to;
                let was_whole = follower.is_whole;
                follower.is_whole = answer.is_whole && follower.repaired;
                follower.life = cx.peers.life(follower.member.shard);
                group.receive(cx, envelope);
                let after = follower.progress(group);
                let last = group.log().last().index;
                follower.lag.note(cx.now, after.matched, last);
                let has_been_sent_all = after.mode == Mode::Replicate && after.next > last;
                if !has_been_sent_all {
                    follower.catch_up(cx, group);
                    if group.leads() {
                        follower.send_backlog(cx, group, sent_up_to);
                    }
                }
                was != (follower.repaired, follower.life, follower.lag.is_long(cx.now))
                    || (was_whole, waited_for_room) != (follower.is_whole, follower.waits_for_room)
                    || before.mode != after.mode
            }
            &Body::Absent { applied } => {
                cx.scheduler_mut().handle_refused(path, group.volume);
                follower.applied = applied;
                if before.mode != Mode::Snapshot || applied < follower.snapshot_since {
                    follower.send_snapshot(cx, group);
                }
                false
            }
            Body::Resend => {
                cx.scheduler_mut().handle_refused(path, group.volume);
                self.remind(cx, group, Some(envelope.from));
                false
            }
            Body::Gone => !std::mem::replace(&mut follower.gone, true),
            _ => false,
        }
    }

    /// Writes that it never answered would take the credit of the other volumes on its path.
    pub fn handle_resignation(&mut self, cx: &mut Context, group: &Group, id: ReplicaId) {
        if let Some(follower) = self.get_mut(id) {
            (follower.has_resigned, follower.repaired, follower.is_whole) = (true, false, false);
            cx.scheduler_mut().handle_refused(follower.sender.path(), group.volume);
        }
    }

    /// Takes back what a follower has acknowledged and no longer has, so that no commit counts it.
    pub fn take_back_beyond(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        id: ReplicaId,
        last: Stamp,
    ) {
        let Some(follower) = self.get_mut(id) else { return };
        let matched = follower.progress(group).matched;
        let is_ours = group.epoch_at(cx, last.index) == Some(last.epoch);
        if matched > 0 && (last.index < matched || !is_ours) {
            group.forget_acknowledgements(id);
            (follower.applied, follower.repaired, follower.is_whole) = (0, false, false);
            cx.scheduler_mut().handle_refused(follower.sender.path(), group.volume);
            group.wake_after(cx, ANSWER_TIME);
        }
    }

    /// A doubt ends only once the log has caught up, and a full disk is sent no writes. A snapshot has none.
    pub fn skip_ahead_if_spared(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        id: ReplicaId,
        last: Stamp,
    ) {
        let follower = self.get_mut(id).filter(|it| it.standing == Standing::Spared);
        if let Some(follower) = follower.filter(|_| last.index < group.applied) {
            follower.send_snapshot(cx, group);
        }
    }

    pub fn handle_confirmed(&mut self, from: ReplicaId, round: u64) {
        if let Some(follower) = self.get_mut(from) {
            follower.confirmed = follower.confirmed.max(round);
        }
    }

    /// The entry just applied has changed which of the volume's snapshots are kept. Those that are
    /// spared the log take no trim until they know of that, so they skip ahead before the next one.
    pub fn tell_of_snapshots(&mut self, cx: &mut Context, group: &mut Group) {
        for follower in &mut self.all {
            // Until one has answered, we can't tell which extents it lacks.
            if follower.standing == Standing::Spared
                && follower.life.is_some()
                && follower.progress(group).next <= group.applied
            {
                follower.send_snapshot(cx, group);
            }
        }
    }

    /// It has just been applied. Those that are spared the log need it most.
    pub fn tell_of_trim(&self, cx: &mut Context, group: &Group, blocks: Blocks) {
        let snapshots_changed_at = group.state(cx).snapshots.changed_at();
        for follower in &self.all {
            if follower.standing == Standing::Spared
                && follower.progress(group).next <= group.applied
            {
                group.tell(
                    cx,
                    follower.member.id,
                    Body::Trimmed { blocks, version: group.applied, snapshots_changed_at },
                );
            }
        }
    }

    /// Something that a standing depends on has changed.
    pub fn review_soon(&mut self) {
        self.review_at = Time(0);
    }

    pub fn reset_backoff(&mut self) {
        self.all.iter_mut().for_each(|follower| follower.probes = 0);
    }

    /// Sends an append right now to this follower, or with `None` to each of them.
    pub fn remind(&mut self, cx: &mut Context, group: &mut Group, id: Option<ReplicaId>) {
        for follower in self.all.iter_mut().filter(|f| id.is_none_or(|id| id == f.member.id)) {
            if follower.progress(group).mode != Mode::Snapshot {
                follower.probe(cx, group);
            }
        }
        group.wake_after(cx, ANSWER_TIME);
    }

    /// Asks again of each follower that has kept us waiting, and sets the alarm for the next time.
    /// Once all know all that we know, there is no alarm.
    pub fn probe(&mut self, cx: &mut Context, group: &mut Group) {
        self.review(cx, group);
        group.floor = self.floor(cx, group);
        for follower in &mut self.all {
            // A probe that the review has queued will carry this floor, which may be lower.
            follower.floor_told = follower.floor_told.min(group.floor);
            if follower.next_probe(cx, group, self.sent_at).is_some_and(|at| at <= cx.now) {
                follower.probe(cx, group);
            }
            if let Some(at) = follower.next_probe(cx, group, self.sent_at) {
                group.wake_by(cx, on_the_heartbeat(at));
            }
        }
    }

    /// How much of the log no follower is to be sent. Those that lack it get a snapshot.
    pub fn floor(&self, cx: &Context, group: &Group) -> Index {
        let awaited = self.iter().filter(|follower| match follower.standing {
            Standing::InQuorum => true,
            Standing::Trailing => cx.budget().can_spare_log(),
            Standing::Away | Standing::Behind | Standing::Spared | Standing::Needed => false,
        });
        awaited.map(|follower| follower.progress(group).reached).fold(group.committed(), Index::min)
    }

    fn get_mut(&mut self, id: ReplicaId) -> Option<&mut Follower> {
        self.all.iter_mut().find(|follower| follower.member.id == id)
    }
}

impl Follower {
    fn new(cx: &mut Context, member: Member) -> Self {
        let (now, path) = (cx.now, cx.scheduler_mut().path_to(member.shard));
        Self {
            member,
            standing: Standing::Away,
            confirmed: 0,
            applied: 0,
            repaired: false,
            is_whole: false,
            waits_for_room: false,
            gone: false,
            has_resigned: false,
            life: None,
            floor_told: 0,
            snapshot_since: 0,
            snapshot_up_to: 0,
            waited_since: now,
            lag: Lag::default(),
            sender: Sender::new(path),
            awaits_company: false,
            has_moved: false,
            backlogged_since: now,
            probed_at: now,
            probes: 0,
        }
    }

    pub fn progress(&self, group: &Group) -> Progress {
        group.progress(self.member.id)
    }

    pub fn applied(&self) -> Index {
        self.applied
    }

    pub fn has_applied(&self, index: Index) -> bool {
        self.applied >= index
    }

    pub fn condition(&self, cx: &Context, group: &Group) -> Condition {
        match cx.peers.reach(&self.member) {
            _ if self.gone || group.has_lost_disk(cx, &self.member) => Condition::Lost,
            None => Condition::Unreachable,
            Some(_) if self.repaired && self.follows_log(cx, group) => Condition::Current,
            Some(_) => Condition::CatchingUp,
        }
    }

    /// Whether it was demoted, and is now as fit to vote as a voter that has been away for a moment. It
    /// may have much to repair, but the survivors each have all of that.
    pub fn has_returned(&self, cx: &Context, group: &Group) -> bool {
        let has_room = |peer: &Peer| peer.health().space == Space::Ample && !self.waits_for_room;
        self.member.role == MemberRole::Demoted
            && group.former_voter == Some(self.member.id)
            && group.placed.contains(&self.member.shard)
            && !self.gone
            && cx.peers.reach(&self.member).is_some_and(has_room)
            && self.follows_log(cx, group)
    }

    fn follows_log(&self, cx: &Context, group: &Group) -> bool {
        self.progress(group).matched >= group.log().base().max(1)
            && !self.lag.is_long(cx.now)
            && cx.peers.reach(&self.member).is_some_and(|peer| self.life == peer.life())
    }

    /// How soon it nearly always acknowledges a write, if it is a sound voter on a prompt path.
    fn promptness(&self, cx: &Context) -> Option<Duration> {
        let is_sound = self.standing == Standing::InQuorum
            && self.member.role == MemberRole::Voter
            && self.repaired;
        cx.scheduler().promptness(self.sender.path()).filter(|_| is_sound)
    }

    /// Whether it lacks more than it could be sent in one turn.
    fn has_turns_to_send(&self, cx: &Context, group: &Group) -> bool {
        let (next, log) = (self.progress(group).next, group.log());
        next < log.last().index && log.weight_after(next - 1) > cx.memory().turn_bytes()
    }
}
