//! Hands each message from another replica to the part that deals with it: the Raft group, the
//! election, catch-up or the target.

use baton_proto::peer::{Body, Envelope, Recalled, Round, VoteRequest};
use baton_proto::{Index, Member, MemberRole, ReplicaId, ShardId, Stamp};

use super::doubt::{self, Doubt};
use super::group::Group;
use super::{Fate, Replica, catch_up, demotion, renewal};
use crate::context::Context;

impl Replica {
    pub fn handle_envelope(&mut self, cx: &mut Context, sender: ShardId, envelope: Envelope) {
        if self.handle_doubts(cx, sender, &envelope) {
            return;
        }
        let caller = cx.peers.life(sender).map(|life| life.disk);
        if !self.vouched_for {
            self.check_vouchers(cx, caller);
        }
        if self.is_active() && (cx.identity.has_faced(caller) || !makes_majority(&envelope.body)) {
            let was_candidate = self.group.is_candidate();
            self.group.sender = Some((envelope.from, sender));
            self.dispatch(cx, sender, envelope);
            if !was_candidate && self.group.is_candidate() {
                self.election.note_candidacy(cx, &self.group);
            }
            self.settle(cx);
            self.group.sender = None;
        }
    }

    /// Returns whether the message was one of those that even an inactive replica takes.
    fn handle_doubts(&mut self, cx: &mut Context, sender: ShardId, envelope: &Envelope) -> bool {
        let Self { group, doubt, target, .. } = self;
        match (&envelope.body, doubt) {
            (&Body::Recall(recall), doubt) => {
                if let Some(doubt) = doubt {
                    doubt.note_caller(cx, group, sender);
                }
                group.sender = Some((envelope.from, sender));
                if envelope.epoch > group.epoch() {
                    group.follow_nobody(cx, envelope.epoch);
                }
                match target.as_mut().filter(|target| target.still_leads(group)) {
                    Some(target) => target.handle_recall(cx, group, envelope.from, recall),
                    None => self.learn_members(cx, recall.applied),
                }
                let group = &self.group;
                let mut copy = group.remembered(cx);
                if self.halted {
                    // Nobody will get the rest from it.
                    (copy.last, copy.leads) = (copy.applied, false);
                }
                let answer = doubt::answer(cx, group.volume, recall, Some(copy));
                group.tell(cx, envelope.from, answer);
                self.settle(cx);
                self.group.sender = None;
            }
            (Body::Recalled(answer), Some(doubt)) if answer.boot == cx.identity.boot => {
                doubt.handle_answer(cx, group, sender, Recalled::clone(answer));
                let is_latecomer = |it: &&Member| it.shard == sender && it.id > answer.tombstone;
                match (&answer.copy, group.members.iter().find(is_latecomer)) {
                    (Some(copy), _) => self.learn_members(cx, copy.applied),
                    (None, Some(member)) if member.disk == answer.disk && member.is_voter() => {
                        catch_up::introduce(cx, group, member.id);
                    }
                    (None, _) => {}
                }
                self.review_doubt(cx, Doubt::weigh);
            }
            (Body::Recalled(_), _) => {}
            (Body::Dismiss, Some(_)) => group.fate = Fate::Dismissed,
            (_, Some(doubt)) => {
                doubt.note_caller(cx, group, sender);
                return false;
            }
            _ => return false,
        }
        true
    }

    /// Replicas in doubt ask for no votes, which is how others pass on a change of members.
    fn learn_members(&mut self, cx: &mut Context, committed: Stamp) {
        if self.target.is_none() && self.group.learn_members(cx, committed) {
            self.group.apply_up_to(cx, Index::MAX);
        }
    }

    fn dispatch(&mut self, cx: &mut Context, sender: ShardId, envelope: Envelope) {
        let Self { group, election, target, .. } = self;
        let (from, epoch) = (envelope.from, envelope.epoch);
        if matches!(envelope.body, Body::Gone) {
            self.reinstatement.handle_ended(cx, group, from);
        }
        match (envelope.body, target) {
            (Body::Trimmed { snapshots_changed_at, .. }, _)
                if snapshots_changed_at > group.applied => {}
            (Body::Trimmed { blocks, version, .. }, _) => {
                cx.store.trim(group.volume, blocks, version)
            }
            (Body::Filled { version }, Some(target)) => {
                target.handle_filled(cx, group, from, version)
            }
            (Body::Filled { .. }, None) => {}
            (Body::Dismiss, _) => group.fate = Fate::Dismissed,
            (Body::Diverged, None) if epoch == group.epoch() => group.fate = Fate::Diverged,
            (Body::Gone, None) => election.lose(from),
            (Body::Resigned, None) => election.hear_resignation(from, epoch),
            (Body::Misses(absent), None) => demotion::second(cx, group, from, absent),
            (Body::MayRenew { footprint_bytes, replaced_base_bytes }, None) => {
                renewal::consider(cx, group, from, footprint_bytes, replaced_base_bytes.0)
            }
            (Body::Absent { .. }, None) => catch_up::introduce(cx, group, from),

            // A deposed target learns of the later epoch from any answer.
            (Body::Confirm { .. } | Body::Append { .. } | Body::Snapshot(_), _)
                if epoch < group.epoch() =>
            {
                group.tell(cx, from, group.appended(0, None));
            }
            (Body::Confirm { round }, _) => {
                let confirmed = group.envelope(from, Body::Confirmed { round });
                group.send(cx, Envelope { epoch, ..confirmed });
            }
            (Body::Snapshot(snapshot), _) => {
                group.follow(cx, epoch, from);
                election.hear_target(cx, group, from, sender);
                catch_up::install(cx, group, from, snapshot);
            }
            (Body::TakeOver, _) if group.log().last() < group.recovery_point => {}
            (Body::TakeOver, None) if epoch == group.epoch() => {
                // A pre-vote that nobody answers never ends, and the library takes this only from
                // a follower.
                group.follow(cx, epoch, from);
                group.receive(cx, Envelope { body: Body::TakeOver, ..envelope });
            }
            // The target repeats what goes unanswered, but tells of a floor only once.
            (Body::Append { floor, .. }, None)
                if epoch == group.epoch() && election.is_holding_still(cx, group) =>
            {
                group.floor = floor
            }
            (body @ Body::Append { .. }, _) => {
                self.handle_append(cx, sender, Envelope { body, ..envelope });
            }

            (Body::Resigned, Some(target)) => target.handle_resignation(cx, group, from),
            (Body::VoteRequest(VoteRequest { round: Round::PreVote, .. }), Some(target)) => {
                target.handle_stray(cx, group, from);
            }
            (
                Body::VoteRequest(VoteRequest { round: Round::PreVote, committed, .. })
                | Body::VoteReply { round: Round::PreVote, committed, .. },
                None,
            ) if group.learn_members(cx, committed) => {}
            // The library refuses a stale request only if it is a pre-vote. Without that news of
            // the later epoch, the candidate would go on waiting for votes.
            (Body::VoteRequest(request), _)
                if epoch < group.epoch() && request.round == Round::Vote =>
            {
                let body = Body::VoteRequest(VoteRequest { round: Round::PreVote, ..request });
                group.receive(cx, Envelope { body, ..envelope });
            }
            (Body::VoteRequest(request), _) if !may_back(group, from, request) => {}
            (body @ Body::VoteRequest(request), _) => {
                let envelope = Envelope { body, ..envelope };
                if request.round == Round::PreVote {
                    if !election.hear_pre_vote(cx, group, sender, &envelope, request) {
                        return;
                    }
                } else if epoch > group.epoch() {
                    election.hear_candidate(cx, group, sender);
                } else if epoch == group.epoch() && request.last < group.log().last() {
                    election.hear_outrun_candidate(cx, group, from);
                }
                group.receive(cx, envelope);
            }
            (Body::VoteReply { round, granted, .. }, _)
                if !election.hear_vote_reply(cx, group, (from, epoch), round, granted) => {}

            (body, Some(target)) if epoch == group.epoch() => {
                target.handle_answer(cx, group, Envelope { body, ..envelope });
            }
            (body, _) => group.receive(cx, Envelope { body, ..envelope }),
        }
    }

    fn handle_append(&mut self, cx: &mut Context, sender: ShardId, mut envelope: Envelope) {
        let Body::Append { previous, entries, floor, .. } = &envelope.body else { return };
        let mut numbered = entries.iter().zip(previous.index + 1..);
        if numbered.any(|(entry, index)| entry.stamp.index != index) {
            return;
        }
        if !entries.is_empty() {
            self.election.note_activity(cx.now);
        }
        self.group.floor = *floor;
        self.intake.screen(cx, &mut self.group, envelope.epoch, &mut envelope.body);
        let from = envelope.from;
        self.group.receive(cx, envelope);
        self.election.hear_target(cx, &mut self.group, from, sender);
    }

    /// The store takes writes again, and this follower has kept some.
    pub fn resume_appends(&mut self, cx: &mut Context) {
        let is_active = self.is_active();
        let Self { group, election, intake, .. } = self;
        let follows = |_: &_| is_active && !election.is_holding_still(cx, group);
        let Some(target) = election.target(cx, group).filter(follows) else {
            return intake.abandon(cx);
        };
        if let Some(append) = intake.resume(cx, group, target) {
            let envelope = Envelope { from: target.id, ..group.envelope(group.me, append) };
            group.sender = Some((target.id, target.shard));
            group.receive(cx, envelope);
            self.settle(cx);
            self.group.sender = None;
        }
    }
}

/// Whether to heed this would put its sender and us in a majority.
fn makes_majority(body: &Body) -> bool {
    matches!(
        body,
        Body::VoteRequest(_) | Body::VoteReply { .. } | Body::Append { .. } | Body::Confirm { .. }
    )
}

/// A candidate that has yet to hear of its demotion may hold a vote that a replica in doubt has
/// forgotten. That one need not wait for it, since it gets none here.
fn may_back(group: &Group, candidate: ReplicaId, request: VoteRequest) -> bool {
    let is_demoted = group.member(candidate).is_some_and(|it| it.role == MemberRole::Demoted)
        && request.committed.index <= group.applied;
    request.last >= group.recovery_point && !(is_demoted && request.round == Round::Vote)
}
