//! The replica that serves a volume, for one epoch.
//!
//! A write's path: [`Target::handle_request`] checks it, `writes` queues and proposes it,
//! `followers` sends it on at the end of the turn while the store flushes it, and
//! [`Target::settle`] applies it once two have it, which checks the fence and gives the answer.

mod checks;
mod edges;
mod filled;
mod followers;
mod holds;
mod members;
mod meter;
mod need;
mod overwrites;
mod pending;
mod queries;
mod seals;
mod shortage;
mod stuck;
mod transfer;
mod withdrawal;
mod writes;

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::time::Duration;

use baton_proto::activity::Busy;
use baton_proto::admin::Report;
use baton_proto::limits::REPLICAS;
use baton_proto::peer::{Body, Envelope, Patch};
use baton_proto::planted::Bug;
use baton_proto::{
    Answer, Epoch, Index, Member, Message, Op, Party, Record, Refusal, ReplicaId, Request, ShardId,
    Time,
};
use rustc_hash::FxBuildHasher;

pub use self::checks::check;
use self::checks::has_seen;
use self::filled::Filled;
use self::followers::Followers;
use self::members::Reshaping;
use self::meter::Meter;
use self::pending::{Pending, has_copy};
use self::queries::{Queries, Question};
use self::shortage::Shortage;
use self::transfer::{Transfer, Tries};
use super::group::Group;
use crate::context::{Caller, Context};
use crate::flow::{Call, PathId, Sender};
use crate::tuning::{ELECTION_TIME, JITTER, LASTING};

pub struct Target {
    epoch: Epoch,
    /// This epoch's first entry. Until it is applied, the state may lack acknowledged writes.
    first: Index,
    pending: Pending,
    /// The entry that is next to be committed, and since when the log has been held without that.
    awaited: Option<(Index, Time)>,
    shortage: Shortage,
    followers: Followers,
    queries: Queries,
    reshaping: Reshaping,
    filled: Filled,
    transfer: Option<Transfer>,
    tries: Tries,
    /// It is in touch with a majority.
    working: bool,
    /// Its standing on the path to the shard's own drive, which admits writes to the log.
    sender: Sender,
    /// It is on the shard's `dirty` list, of targets with something to send at the turn's end.
    dirty: bool,
    /// What its log holds of the shard's budget.
    charged_bytes: usize,
    meter: Meter,
}

impl Target {
    pub fn new(cx: &mut Context, group: &mut Group) -> Self {
        tracing::debug!(volume = %group.volume, epoch = %group.epoch(), "became the target");
        cx.stats.elections += 1;
        announce(cx, group);
        group.wake_now(cx);
        Self {
            epoch: group.epoch(),
            first: group.log().last().index,
            pending: Pending::default(),
            awaited: None,
            shortage: Shortage::default(),
            followers: Followers::new(cx, group),
            queries: Queries::default(),
            reshaping: Reshaping::default(),
            filled: Filled::default(),
            transfer: None,
            tries: Tries::default(),
            working: true,
            sender: Sender::new(PathId::OWN_DRIVE),
            dirty: false,
            charged_bytes: 0,
            meter: Meter::default(),
        }
    }

    pub fn prefetch(&self) {
        self.followers.iter().for_each(baton_proto::prefetch);
    }

    pub fn still_leads(&self, group: &Group) -> bool {
        group.leads() && group.epoch() == self.epoch
    }

    pub fn resign(mut self, cx: &mut Context, group: &Group, successor: Option<ShardId>) {
        cx.budget_mut().charge_log(&mut self.charged_bytes, 0);
        self.turn_away_all(cx, group, successor);
    }

    /// Whether a host has been acknowledged an entry that this log lacks.
    pub fn lacks(&self, cx: &Context, group: &Group, caller: Caller, request: &Request) -> bool {
        request.seen.epoch <= self.epoch
            && !has_seen(cx, group, request)
            && matches!(caller.party, Party::Host(host) if seals::is_believed(cx, group, host, request))
    }

    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        caller: Caller,
        request: Request,
    ) {
        let is_read = matches!(request.op, Op::Read { .. });
        let trusts_itself = is_read && Bug::DeposedRead.is_planted();
        let may_serve = self.working && has_seen(cx, group, &request);
        if !may_serve && !trusts_itself && !matches!(request.op, Op::Prove(_)) {
            return group.route(cx, caller, None);
        }
        if let Err(refusal) = check(caller.party, &request.op) {
            return group.answer(cx, caller, Answer::Refused(refusal));
        }
        let backlog = Duration::from_millis(request.backlog_ms.into());
        cx.peers.note_backlog(backlog);
        match request.op {
            // A new target may have yet to apply the offer, and a refusal would end the grant for good.
            Op::Commit(
                Record::Open { grant, .. }
                | Record::Claim(grant)
                | Record::ClaimWithKey(grant, _)
                | Record::LiftHold(grant),
            ) if matches!(caller.party, Party::Host(_))
                && grant.generation > group.state(cx).ownership.highest =>
            {
                group.route(cx, caller, None);
            }
            // The agent repeats a claim after this answer.
            Op::Commit(Record::Claim(grant) | Record::ClaimWithKey(grant, _))
                if matches!(caller.party, Party::Host(_))
                    && checks::awaits_controller(group.state(cx), grant) =>
            {
                group.answer(cx, caller, Answer::Refused(Refusal::Invalid));
            }
            Op::Commit(record) if self.is_from_stranger(cx, group, caller, &record) => {
                let ownership = &group.state(cx).ownership;
                let refusal = match record.grant() {
                    Some(grant) if ownership.may_have_forgotten(grant) => Refusal::Forgotten,
                    _ => Refusal::Fenced,
                };
                self.ask(cx, group, caller, Question::Refuse(refusal));
            }
            Op::Commit(Record::Write { .. }) if self.pending.drop_if_copy(caller) => {}
            Op::Commit(
                record @ (Record::Write { .. } | Record::Zero { .. } | Record::Marker { .. }),
            ) => {
                self.followers.set_backlogged_since(cx.now.saturating_sub(backlog));
                self.take_write(cx, group, caller, record);
            }
            Op::Commit(record) => self.take_change(cx, group, caller, record),
            // No memory is set aside for data that will never be read.
            Op::Read { grant, .. } | Op::Allocation { grant, .. } | Op::Hold(grant)
                if self.is_ready(group) && group.state(cx).access(grant).is_none() =>
            {
                self.ask(cx, group, caller, Question::Refuse(Refusal::Fenced));
            }
            Op::Read { grant, blocks } => {
                self.count_request(cx, group, blocks.bytes());
                cx.stats.reads += 1;
                cx.note_request(group.volume, blocks.bytes());
                self.ask(cx, group, caller, Question::Read { grant, blocks });
            }
            Op::Allocation { grant, blocks } => {
                self.ask(cx, group, caller, Question::Allocation { grant, blocks });
            }
            Op::Describe => self.ask(cx, group, caller, Question::Describe),
            Op::Hold(grant) => {
                holds::tell_source(cx, group, grant);
                self.ask(cx, group, caller, Question::Hold(grant));
            }
            Op::Changes { grant, blocks } => {
                self.ask(cx, group, caller, Question::Changes { grant, blocks });
            }
            Op::Extents { snapshot } => self.ask(cx, group, caller, Question::Extents(snapshot)),
            Op::GrowthByRevert { snapshot, from } => {
                self.ask(cx, group, caller, Question::GrowthByRevert { snapshot, from });
            }
            Op::Base { snapshot } => self.ask(cx, group, caller, Question::Base(snapshot)),
            Op::GrowthByClone { snapshot } => {
                self.ask(cx, group, caller, Question::GrowthByClone(snapshot));
            }
            Op::HeldAlone { snapshot, from } => {
                self.ask(cx, group, caller, Question::HeldAlone { snapshot, from });
            }
            Op::Locate => group.route_here(cx, caller),
            Op::Prove(_) => {}
            Op::Inquire
                if self.pending.holds(caller) || has_copy(self.queries.callers(), caller) => {}
            Op::Inquire => group.route_here(cx, caller),
            Op::Transfer { to } => self.transfer_on_request(cx, group, caller, to),
        }
    }

    /// A message of this epoch from a follower.
    pub fn handle_answer(&mut self, cx: &mut Context, group: &mut Group, envelope: Envelope) {
        match envelope.body {
            Body::Confirmed { round } => self.followers.handle_confirmed(envelope.from, round),
            Body::Misses(member) => self.handle_sighting(cx, group, envelope.from, member),
            Body::MissesToo(absent) => self.handle_seconded(cx, group, absent),
            Body::Renew => self.handle_renew(group, envelope.from),
            _ => {
                if self.followers.handle_answer(cx, group, envelope) {
                    self.reshaping.due = true;
                    self.followers.review_soon();
                }
            }
        }
    }

    /// A follower has sent some of its blocks.
    pub fn handle_patch(&mut self, cx: &Context, group: &Group, from: ReplicaId, patch: &Patch) {
        self.shortage.handle_patch(cx, group, from, patch);
    }

    /// A member follows nobody: it has stopped after a panic, or has been demoted and lost us.
    pub fn handle_resignation(&mut self, cx: &mut Context, group: &mut Group, from: ReplicaId) {
        self.followers.handle_resignation(cx, group, from);
        self.followers.review_soon();
        self.handle_stray(cx, group, from);
    }

    pub fn handle_call(&mut self, cx: &mut Context, group: &mut Group, call: Call) {
        if self.sender.begin_turn(call) {
            self.admit(cx, group);
            self.sender.end_turn();
        } else {
            self.followers.handle_call(cx, group, call);
        }
    }

    pub fn handle_peers_changed(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        changed: &[ShardId],
    ) {
        if group.involved().any(|shard| changed.contains(&shard)) {
            self.followers.reset_backoff();
            self.reshaping.due = true;
            self.followers.review_soon();
            // One that nobody waits for makes way for the elections that a lost shard causes. Nor do
            // thousands catch a returning shard up in the same few turns.
            match self.working && !self.has_work(group) && self.transfer.is_none() {
                true => {
                    let lot = FxBuildHasher.hash_one(group.volume) % 256;
                    let at = cx.now + 2 * JITTER + ELECTION_TIME * lot as u32 / 256;
                    group.wake_by(cx, at);
                }
                false => group.wake_now(cx),
            }
        }
    }

    pub fn handle_alarm(&mut self, cx: &mut Context, group: &mut Group) {
        let working = group.is_in_touch(cx);
        match (std::mem::replace(&mut self.working, working), working) {
            // What is in the log may yet commit, and is then answered after all. If only its
            // resend were, nothing would end while a link flapped faster than those are served.
            (true, false) => self.turn_away_all(cx, group, None),
            (false, true) => announce(cx, group),
            _ => {}
        }
        if !working && group.member(group.me).is_some_and(|me| !me.is_old_voter()) {
            // The voters that it still reaches may be a majority, and elect nobody while they follow it.
            return group.follow_nobody(cx, group.epoch());
        }
        if self.is_overfilled(cx, group) && self.withdraw(cx, group) {
            return;
        }
        self.watch_transfer(cx, group);
        if self.shortage.has_dropped() || self.pending.waiting() > 0 {
            self.leave_if_full(cx, group);
            if self.transfer.is_none() {
                self.shortage.review(cx, group, &self.followers, &mut self.pending);
            }
        }
        self.followers.probe(cx, group);
        self.retry_queries(cx, group);
        // A busy volume's alarm rings at nearly every heartbeat.
        let is_calm = self.followers.are_keeping_up() && group.is_as_placed();
        self.reshaping.due |= self.reshaping.demoter.handle_alarm();
        self.reshaping.due |= !is_calm || cx.now - self.reshaping.weighed_at >= LASTING;
    }

    pub fn settle(&mut self, cx: &mut Context, group: &mut Group) {
        self.followers.review_if_due(cx, group);
        if group.applied < group.committed() {
            cx.deferred_copies.note_committed(group.volume, group.committed());
        }
        if self.transfer.is_some() {
            self.followers.send_deferred_copies(cx, group, None);
        }
        while let Some(outcome) = group.apply_next(cx, Index::MAX) {
            self.acknowledge(cx, group, outcome);
        }
        self.answer_queries(cx, group);
        self.reshape(cx, group);
        group.send_messages(cx);

        if group.log().base() < group.applied {
            group.floor = self.followers.floor(cx, group);
            group.trim_log();
        }
        self.charge(cx, group);
        if self.pending.waiting() > 0 {
            self.admit(cx, group);
            self.shed_if_stuck(cx, group);
        }
        self.meter.note_held(cx.now, self.pending.count() + self.queries.count());
    }

    pub fn end_turn(&mut self, cx: &mut Context, group: &mut Group) {
        self.dirty = false;
        self.followers.replicate(cx, group);
        self.seek_confirmation(cx, group);
        group.send_messages(cx);
        self.admit(cx, group);
    }

    pub fn send_deferred_copies(&mut self, cx: &mut Context, group: &mut Group, path: PathId) {
        self.followers.send_deferred_copies(cx, group, Some(path));
        group.send_messages(cx);
    }

    /// Returns whether it is idle and has nothing to tell.
    pub fn add_to_report(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        report: &mut Report,
    ) -> bool {
        let served = self.meter.take(cx.now);
        cx.peers.strain_mut().note_served(served.requests, served.wait);
        let heirs = || self.heirs(cx, group);
        report.activity.add_movable(group.volume, served.lasting_work, heirs);
        let is_idle = served.requests == 0 && self.charged_bytes == 0;
        if is_idle {
            group.free_buffers();
            self.pending.free_buffers();
            self.shortage.free_buffers();
        }
        let current_voters = self.followers.current(cx, group).filter(Member::is_new_voter);
        let are_current = current_voters.count() >= REPLICAS;
        let is_whole = self.followers.are_placed_whole(cx, group);
        let is_only_filling = group.origin_version(cx).is_some() && cx.store.is_sound(group.volume);
        if !self.working {
            report.leaderless.add(group.volume);
        } else if !are_current {
            report.degraded.add(group.volume);
        } else if !is_whole && !is_only_filling && self.followers.are_placed_current(cx, group) {
            report.lacking.add(group.volume);
        }
        let is_readable = group.unreadable_extents(cx) == 0;
        if self.working && !is_readable {
            report.unreadable.add(group.volume);
        }
        is_idle && self.working && are_current && is_whole && is_readable && !self.has_work(group)
    }

    /// Whether it is in touch with a majority.
    pub fn is_working(&self) -> bool {
        self.working
    }

    /// Its part of the replica's work since the last report.
    pub fn served(&self) -> Busy {
        self.meter.served()
    }

    fn has_work(&self, group: &Group) -> bool {
        group.applied < group.log().last().index
            || self.pending.waiting() > 0
            || !self.queries.is_empty()
    }

    fn is_ready(&self, group: &Group) -> bool {
        group.applied >= self.first
    }

    /// Such a record takes no turn in the log, so that a host can't load another's disks. A host
    /// learns of its grant only once the offer has been applied.
    fn is_from_stranger(
        &self,
        cx: &Context,
        group: &Group,
        caller: Caller,
        record: &Record,
    ) -> bool {
        matches!(caller.party, Party::Host(_))
            && self.is_ready(group)
            && record.grant().is_some_and(|grant| !group.state(cx).ownership.knows(grant))
    }

    fn count_request(&mut self, cx: &mut Context, group: &mut Group, sent_bytes: usize) {
        self.meter.note_request(sent_bytes);
        self.leave_if_full(cx, group);
    }

    fn mark_dirty(&mut self, cx: &mut Context, group: &Group) {
        if !std::mem::replace(&mut self.dirty, true) {
            cx.agenda.mark_dirty(group.volume);
        }
    }

    fn turn_away_all(&mut self, cx: &mut Context, group: &Group, successor: Option<ShardId>) {
        let mut callers = self.pending.abandon(cx.budget_mut());
        callers.extend(self.queries.abandon(cx).chain(self.shortage.take_dropped()));
        callers.extend(self.transfer.take().and_then(|transfer| transfer.caller));
        callers.into_iter().for_each(|caller| group.route(cx, caller, successor));
    }
}

/// Tells the volume's hosts where it is served, so that none has to wait for its own next try.
fn announce(cx: &mut Context, group: &Group) {
    let state = group.state(cx);
    let hosts: BTreeSet<_> = state.ownership.hosts().chain(state.snapshots.hosts()).collect();
    for host in hosts {
        let (volume, epoch, shards) = (group.volume, group.epoch(), group.shards());
        cx.send(Party::Host(host), Message::Serving { volume, epoch, shards });
    }
}
