//! The border with the `raft` crate: its settings, and its messages in Baton's terms.

use std::sync::LazyLock;

use baton_proto::peer::{Appended, Body, Envelope, Round, VoteRequest};
use baton_proto::{Entry, Epoch, Index, Member, MemberRole, Record, ReplicaId, Stamp, State};
use baton_proto::{VolumeId, is_joint};
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use raft::eraftpb::{ConfState, MessageType};
use raft::{Raft, RaftState};

use super::Group;
use super::log::{Log, outline};
use crate::context::Context;
use crate::store::Vote;

static NO_LOGGER: LazyLock<slog::Logger> =
    LazyLock::new(|| slog::Logger::root(slog::Discard, slog::o!()));

/// Starts the library from what the store has.
pub fn start(cx: &Context, volume: VolumeId, state: &State, vote: Vote) -> Option<Raft<Log>> {
    let initial = RaftState {
        hard_state: eraftpb::HardState {
            term: vote.epoch.0,
            vote: vote.voted_for.unwrap_or_default().0,
            commit: state.applied.index,
            ..Default::default()
        },
        conf_state: conf_state(&state.members),
    };
    let config = raft::Config {
        id: vote.me.0,
        pre_vote: true,
        skip_bcast_commit: true,
        max_inflight_msgs: cx.memory().appends_in_flight(),
        // The log limits an append by its payloads, which the library never sees.
        max_size_per_msg: u32::MAX.into(),
        ..Default::default()
    };
    let log = Log::new(state.applied, cx.store.unapplied(volume), initial);
    Raft::new(&config, log, &NO_LOGGER).ok()
}

fn conf_state(members: &[Member]) -> ConfState {
    let ids =
        |test: fn(&Member) -> bool| members.iter().filter(|m| test(m)).map(|m| m.id.0).collect();
    ConfState {
        voters: ids(Member::is_new_voter),
        voters_outgoing: if is_joint(members) { ids(Member::is_old_voter) } else { Vec::new() },
        learners: ids(|member| !member.is_voter()),
        learners_next: ids(|member| member.role == MemberRole::Outgoing),
        ..Default::default()
    }
}

/// The difference between two lists of members.
pub fn conf_change(old: &[Member], new: &[Member]) -> ConfChangeV2 {
    if is_joint(old) {
        // The only change to a joint configuration is to leave it, and that one is empty.
        return ConfChangeV2::default();
    }
    let change = |member: &Member, change_type| ConfChangeSingle {
        change_type,
        node_id: member.id.0,
        ..Default::default()
    };
    let removed = old.iter().filter(|member| new.iter().all(|kept| kept.id != member.id));
    let removed = removed.map(|member| change(member, ConfChangeType::RemoveNode));
    let is_changed =
        |member: &&Member| old.iter().all(|m| (m.id, m.role) != (member.id, member.role));
    let changed = new.iter().filter(is_changed).map(|member| match member.is_new_voter() {
        true => change(member, ConfChangeType::AddNode),
        false => change(member, ConfChangeType::AddLearnerNode),
    });
    let transition =
        if is_joint(new) { ConfChangeTransition::Explicit } else { ConfChangeTransition::Auto };
    ConfChangeV2 { transition, changes: removed.chain(changed).collect(), ..Default::default() }
}

impl Group {
    /// Gives the library a peer's message, and the store whatever that changed.
    pub(super) fn deliberate(&mut self, cx: &mut Context, envelope: Envelope) {
        let Envelope { from, epoch, body, .. } = envelope;
        let mut message = eraftpb::Message { from: from.0, term: epoch.0, ..Default::default() };
        let mut carried = Vec::new();
        message.msg_type = match body {
            Body::Append { previous, entries, commit, .. } => {
                (message.log_term, message.index) = (previous.epoch.0, previous.index);
                message.commit = commit;
                message.entries = entries.iter().map(|entry| outline(entry.stamp)).collect();
                carried = entries;
                MessageType::MsgAppend
            }
            Body::Appended(Appended { index, mismatch, .. }) => {
                let hint = mismatch.unwrap_or_default();
                (message.log_term, message.reject_hint) = (hint.epoch.0, hint.index);
                (message.index, message.reject) = (index, mismatch.is_some());
                MessageType::MsgAppendResponse
            }
            Body::VoteRequest(VoteRequest { round, last, .. }) => {
                (message.log_term, message.index) = (last.epoch.0, last.index);
                request_type(round)
            }
            Body::VoteReply { round, granted, .. } => {
                message.reject = !granted;
                raft::vote_resp_msg_type(request_type(round))
            }
            Body::TakeOver => MessageType::MsgTimeoutNow,
            _ => return,
        };
        // To the library, a message without a term is one of our own.
        if epoch > Epoch(0) {
            self.step(cx, message, carried);
        }
    }

    /// Takes another member's word for what is committed, if that changes the members, and returns
    /// whether it does. With no target to say so, we might seek a majority of the old ones for ever.
    pub fn learn_members(&mut self, cx: &mut Context, committed: Stamp) -> bool {
        let log = self.log();
        let changes_members =
            |index| log.get(index).is_some_and(|entry| matches!(entry.record, Record::Members(_)));
        let is_news = log.get(committed.index).is_some_and(|entry| entry.stamp == committed)
            && (self.committed() + 1..=committed.index).any(changes_members);
        if is_news {
            // The voters must not change in the middle of a count.
            self.follow_nobody(cx, self.epoch());
            self.raft.raft_log.commit_to(committed.index);
        }
        is_news
    }

    /// Starts a pre-vote.
    pub fn stand(&mut self, cx: &mut Context) {
        let message = eraftpb::Message { msg_type: MessageType::MsgHup, ..Default::default() };
        self.step(cx, message, Vec::new());
    }

    /// The library asks only once in each epoch. A voter answers a repeat as it did before.
    pub fn repeat_vote_request(&self, cx: &mut Context) {
        let (commit, commit_epoch) = self.raft.raft_log.commit_info();
        let committed = Stamp { epoch: Epoch(commit_epoch), index: commit };
        for voter in self.other_voters() {
            let request = self.vote_request(Round::Vote, self.log().last(), committed);
            self.tell(cx, voter.id, request);
        }
    }

    fn vote_request(&self, round: Round, last: Stamp, committed: Stamp) -> Body {
        let (repaired, healthy) = (self.repaired, self.is_favourite);
        Body::VoteRequest(VoteRequest { round, last, repaired, healthy, committed })
    }

    /// Sends all that the library has queued. It must run before the log is next trimmed.
    #[inline]
    pub fn send_messages(&mut self, cx: &mut Context) {
        if !self.raft.msgs.is_empty() {
            self.send_queued(cx);
        }
    }

    #[cold]
    fn send_queued(&mut self, cx: &mut Context) {
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            if let Some(body) = self.translate(&message) {
                let envelope = self.envelope(ReplicaId(message.to), body);
                self.send(cx, Envelope { epoch: Epoch(message.term), ..envelope });
            }
        }
        self.raft.msgs = messages;
    }

    fn translate(&self, message: &eraftpb::Message) -> Option<Body> {
        let stamp = |index| Stamp { epoch: Epoch(message.log_term), index };
        let committed = Stamp { epoch: Epoch(message.commit_term), index: message.commit };
        let request = |round| self.vote_request(round, stamp(message.index), committed);
        let ballot = |round| Body::VoteReply { round, granted: !message.reject, committed };
        Some(match message.msg_type {
            MessageType::MsgAppend => {
                // One that has just been removed would erase itself before the others knew.
                self.member(ReplicaId(message.to))?;
                let entries = message.entries.iter().map(|e| self.log().get(e.index).cloned());
                let entries = entries.collect::<Option<_>>()?;
                let (commit, floor) = (message.commit, self.floor);
                Body::Append { previous: stamp(message.index), entries, commit, floor }
            }
            MessageType::MsgAppendResponse if message.reject => {
                self.appended(message.index, Some(stamp(message.reject_hint)))
            }
            MessageType::MsgAppendResponse => self.acknowledgement(message.index),
            MessageType::MsgRequestPreVote => request(Round::PreVote),
            MessageType::MsgRequestVote => request(Round::Vote),
            MessageType::MsgRequestPreVoteResponse => ballot(Round::PreVote),
            MessageType::MsgRequestVoteResponse => ballot(Round::Vote),
            _ => return None,
        })
    }

    pub(super) fn acknowledgement(&self, index: Index) -> Body {
        self.appended(self.promotion_before(index).unwrap_or(index), None)
    }

    /// The unapplied entry that gives this replica a vote with no joint configuration. It acknowledges
    /// nothing beyond that until it has applied it. Otherwise it could have the only honest copy of a
    /// write while no replica knows it for a voter, so that it can neither stand nor set a recovery
    /// point.
    fn promotion_before(&self, end: Index) -> Option<Index> {
        if self.member(self.me).is_some_and(Member::is_voter) {
            return None;
        }
        let is_promoted = |it: &Member| it.id == self.me && it.role == MemberRole::Voter;
        (self.applied + 1..end).find(|&index| {
            matches!(self.log().get(index).map(|entry| &entry.record),
                Some(Record::Members(members)) if members.iter().any(is_promoted))
        })
    }

    fn step(&mut self, cx: &mut Context, message: eraftpb::Message, carried: Vec<Entry>) {
        let led = self.leads();
        self.raft.step(message).expect("only a proposal can be turned down");
        self.save_vote(cx);
        let unstable = &self.raft.raft_log.unstable;
        let Some(last) = unstable.entries.last() else { return };
        let (first, stamp) =
            (unstable.offset, Stamp { epoch: Epoch(last.term), index: last.index });
        if !led && self.leads() {
            self.save_entries(cx, [Entry { stamp, record: Record::Noop }]);
        } else {
            self.save_entries(cx, carried.into_iter().filter(|entry| entry.stamp.index >= first));
        }
        self.raft.raft_log.stable_entries(stamp.index, stamp.epoch.0);
    }
}

fn request_type(round: Round) -> MessageType {
    match round {
        Round::PreVote => MessageType::MsgRequestPreVote,
        Round::Vote => MessageType::MsgRequestVote,
    }
}
