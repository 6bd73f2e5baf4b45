//! One member of a volume's Raft group: the `raft` crate, joined to the store and the wire.
//!
//! The library decides terms, votes, log matching and commitment. It is never ticked: when to
//! stand and when to resend follow from the shard's view of its peers, so an idle group costs
//! nothing.

use std::cmp::Reverse;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;
use std::time::Duration;

use baton_proto::limits::REPLICAS;
use baton_proto::peer::{Appended, Body, Canvass, Envelope, Round};
use baton_proto::planted::Bug;
use baton_proto::{Entry, Epoch, Index, Member, Outcome, Position, Record, ReplicaId, ShardId};
use baton_proto::{Stamp, State, Time, VolumeId};
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, MessageType};
use raft::{Raft, RaftState, StateRole};

use super::Fate;
use super::log::{Log, outline};
use crate::shard::beats::on_the_beat;
use crate::shard::context::{Context, Held};
use crate::shard::peers::Peer;
use crate::store::Vote;

static NO_LOGGER: LazyLock<slog::Logger> =
    LazyLock::new(|| slog::Logger::root(slog::Discard, slog::o!()));

pub struct Group {
    pub volume: VolumeId,
    pub me: ReplicaId,
    pub raft: Raft<Log>,
    /// As of the applied entry.
    pub members: Vec<Member>,
    pub placed: [ShardId; REPLICAS],
    pub applied: Index,
    /// Entries up to here are on every replica that the target waits for.
    pub floor: Index,
    /// It lacks no data that another replica could give it.
    pub whole: bool,
    pub fate: Fate,
    /// The sender of the message in hand, who may be a member too new for us to know.
    pub sender: Option<(ReplicaId, ShardId)>,
    /// The position that an acknowledgement must wait for.
    pub logged_at: Position,
    voted_at: Position,
    vote: Vote,
    alarm: Option<Time>,
}

impl Group {
    /// `None` if the store's copy belongs to no member on this disk.
    pub fn load(cx: &mut Context, volume: VolumeId) -> Option<Self> {
        let (state, vote) = (cx.store.state(volume)?, cx.store.vote(volume));
        state.member(vote.me).filter(|me| cx.is_home_of(me))?;
        let ids = |voter| state.members.iter().filter(move |m| m.voter == voter).map(|m| m.id.0);
        let initial = RaftState {
            hard_state: eraftpb::HardState {
                term: vote.epoch.0,
                vote: vote.voted_for.unwrap_or_default().0,
                commit: state.applied.index,
                ..Default::default()
            },
            conf_state: (ids(true), ids(false)).into(),
        };
        let config = raft::Config {
            id: vote.me.0,
            pre_vote: true,
            skip_bcast_commit: true,
            max_inflight_msgs: cx.budget.memory.appends_in_flight,
            // The log limits an append by its payloads, which the library never sees.
            max_size_per_msg: u32::MAX.into(),
            ..Default::default()
        };
        let log = Log::new(state.applied, cx.store.unapplied(volume), initial);
        let (members, applied) = (state.members.clone(), state.applied.index);
        let placed = state.placement.shards;
        let flushed_at = cx.store.sync();
        Some(Self {
            volume,
            me: vote.me,
            raft: Raft::new(&config, log, &NO_LOGGER).ok()?,
            members,
            placed,
            applied,
            floor: 0,
            whole: cx.store.flawed_extents(volume) == 0,
            fate: Fate::Lives,
            sender: None,
            logged_at: flushed_at,
            voted_at: flushed_at,
            vote,
            alarm: None,
        })
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(self.raft.term)
    }

    pub fn leads(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn log(&self) -> &Log {
        &self.raft.raft_log.store
    }

    pub fn committed(&self) -> Index {
        self.raft.raft_log.committed
    }

    /// The bytes of log that wait for a majority.
    pub fn uncommitted_bytes(&self) -> usize {
        self.log().weight_after(self.committed())
    }

    pub fn state<'a>(&self, cx: &'a Context) -> &'a State {
        cx.store.state(self.volume).expect("a replica's volume is in the store")
    }

    pub fn member(&self, id: ReplicaId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.members.iter().map(|member| member.shard).collect()
    }

    /// The other voters.
    pub fn fellows(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().filter(|member| member.voter && member.id != self.me)
    }

    /// Whether this voter, with the fellows that `agree`, makes a majority.
    pub fn has_majority(&self, agree: impl Fn(&Member) -> bool) -> bool {
        2 * (1 + self.fellows().filter(|fellow| agree(fellow)).count()) > 1 + self.fellows().count()
    }

    /// The same, for fellows that are in touch and whose shards pass a test.
    pub fn reaches_majority(&self, cx: &Context, test: impl Fn(&Peer) -> bool) -> bool {
        self.has_majority(|fellow| cx.peers.reach(fellow).is_some_and(&test))
    }

    pub fn is_in_touch(&self, cx: &Context) -> bool {
        self.reaches_majority(cx, |_| true)
    }

    /// Asks to be woken at `time`, unless that will happen earlier anyway.
    pub fn wake_by(&mut self, cx: &mut Context, time: Time) {
        if self.alarm.is_none_or(|alarm| time < alarm) {
            self.alarm = Some(time);
            cx.alarms.push(Reverse((time, self.volume)));
        }
    }

    pub fn wake_now(&mut self, cx: &mut Context) {
        let now = cx.now;
        self.wake_by(cx, now);
    }

    /// For a timer that needs no precision, and so need not wake the shard by itself.
    pub fn wake_after(&mut self, cx: &mut Context, span: Duration) {
        let time = on_the_beat(cx.now + span);
        self.wake_by(cx, time);
    }

    /// Whether the alarm that rang is still the one wanted.
    pub fn take_alarm(&mut self, time: Time) -> bool {
        self.alarm.take_if(|alarm| *alarm == time).is_some()
    }

    pub fn envelope(&self, to: ReplicaId, body: Body) -> Envelope {
        Envelope { volume: self.volume, from: self.me, to, epoch: self.epoch(), body }
    }

    /// Sends a message, once whatever it promises is durable.
    pub fn send(&self, cx: &mut Context, envelope: Envelope) {
        let sender = self.sender.filter(|(id, _)| *id == envelope.to).map(|(_, shard)| shard);
        let Some(shard) = sender.or(self.member(envelope.to).map(|member| member.shard)) else {
            return;
        };
        let position = match envelope.body {
            Body::Appended(_) => self.logged_at.max(self.voted_at),
            Body::Canvass(Canvass { round: Round::Vote, .. })
            | Body::Ballot { round: Round::Vote, .. }
            | Body::Append { .. }
            | Body::Snapshot(_) => self.voted_at,
            _ => Position(0),
        };
        cx.send_once_flushed(position, shard, envelope);
    }

    pub fn tell(&self, cx: &mut Context, to: ReplicaId, body: Body) {
        self.send(cx, self.envelope(to, body));
    }

    pub fn appended(&self, index: Index, mismatch: Option<Stamp>) -> Body {
        let (applied, whole) = (self.applied, self.whole);
        Body::Appended(Appended { index, mismatch, applied, whole, mark: None })
    }

    /// Gives the library a peer's message, and the store whatever that changed.
    pub fn receive(&mut self, cx: &mut Context, envelope: Envelope) {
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
            Body::Canvass(Canvass { round, last, .. }) => {
                (message.log_term, message.index) = (last.epoch.0, last.index);
                request_type(round)
            }
            Body::Ballot { round, granted } => {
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

    /// Starts a pre-vote.
    pub fn stand(&mut self, cx: &mut Context) {
        let message = eraftpb::Message { msg_type: MessageType::MsgHup, ..Default::default() };
        self.step(cx, message, Vec::new());
    }

    pub fn follow(&mut self, cx: &mut Context, epoch: Epoch, target: ReplicaId) {
        self.raft.become_follower(epoch.0, target.0);
        self.save_vote(cx);
    }

    /// Adds a record to the target's log. It goes to the followers at the end of the turn.
    pub fn propose(&mut self, cx: &mut Context, record: Record) -> Index {
        let stamp = Stamp { epoch: self.epoch(), index: self.log().last().index + 1 };
        assert!(self.leads() && self.raft.append_entry(&mut [outline(stamp)]));
        self.save_entries(cx, [Entry { stamp, record }]);
        stamp.index
    }

    pub fn handle_logged(&mut self, stamp: Stamp) {
        self.raft.on_persist_entries(stamp.index, stamp.epoch.0);
        if Bug::AckBeforeMajority.is_planted() && self.leads() {
            self.raft.raft_log.maybe_commit(stamp.index, stamp.epoch.0);
        }
    }

    /// Applies the next committed entry, up to `limit`. This waits for no local flush, so a
    /// target's own slow disk delays nothing that its two followers have committed.
    pub fn apply_next(&mut self, cx: &mut Context, limit: Index) -> Option<Outcome> {
        if self.applied >= self.committed().min(limit) {
            return None;
        }
        self.applied += 1;
        let outcome = cx.store.apply(self.volume);
        match self.log().get(self.applied).map(|entry| &entry.record) {
            Some(Record::Members(members)) => self.change_members(cx, members.clone()),
            Some(Record::Place(_)) => {
                self.placed = self.state(cx).placement.shards;
                self.need_peers(cx);
            }
            _ => {}
        }
        Some(outcome)
    }

    /// The same for all of them, when nobody waits for their outcomes.
    pub fn apply_up_to(&mut self, cx: &mut Context, limit: Index) {
        while self.apply_next(cx, limit).is_some() {}
    }

    /// Frees the entries that nobody needs any more.
    pub fn trim_log(&mut self) {
        let done = self.applied.min(self.raft.raft_log.persisted);
        self.raft.commit_apply(done);
        self.raft.mut_store().drop_up_to(done.min(self.floor));
    }

    pub fn free_buffers(&mut self) {
        self.raft.maybe_free_inflight_buffers();
        self.raft.msgs.shrink_to_fit();
        self.raft.raft_log.unstable.entries.shrink_to_fit();
        self.raft.mut_store().shrink();
    }

    pub fn need_peers(&self, cx: &mut Context) {
        self.involved().for_each(|shard| cx.need_peer(shard));
    }

    /// The shards that have a member, and those that should.
    pub fn involved(&self) -> impl Iterator<Item = ShardId> {
        let unplaced = self.members.iter().map(|m| m.shard).filter(|s| !self.placed.contains(s));
        self.placed.into_iter().chain(unplaced)
    }

    /// Sends all that the library has queued. It must run before the log is next trimmed.
    pub fn send_messages(&mut self, cx: &mut Context) {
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
        let canvass =
            |round| Body::Canvass(Canvass { round, last: stamp(message.index), whole: self.whole });
        let ballot = |round| Body::Ballot { round, granted: !message.reject };
        Some(match message.msg_type {
            MessageType::MsgAppend => {
                let entries = message.entries.iter().map(|e| self.log().get(e.index).cloned());
                let entries = entries.collect::<Option<_>>()?;
                let (commit, floor) = (message.commit, self.floor);
                Body::Append { previous: stamp(message.index), entries, commit, floor }
            }
            MessageType::MsgAppendResponse => {
                self.appended(message.index, message.reject.then(|| stamp(message.reject_hint)))
            }
            MessageType::MsgRequestPreVote => canvass(Round::PreVote),
            MessageType::MsgRequestVote => canvass(Round::Vote),
            MessageType::MsgRequestPreVoteResponse => ballot(Round::PreVote),
            MessageType::MsgRequestVoteResponse => ballot(Round::Vote),
            _ => return None,
        })
    }

    fn step(&mut self, cx: &mut Context, message: eraftpb::Message, carried: Vec<Entry>) {
        let led = self.leads();
        // The library panics on what it thinks impossible. That costs one replica a restart from
        // the store, which the library has not touched, and the shard's other volumes nothing.
        if catch_unwind(AssertUnwindSafe(|| self.raft.step(message))).is_err() {
            tracing::error!(volume = %self.volume, "the Raft library panicked; restarting the replica");
            cx.stats.panics += 1;
            self.fate = Fate::Reload;
            return;
        }
        self.save_vote(cx);
        if !led && self.leads() {
            let stamp = Stamp { epoch: self.epoch(), index: self.raft.raft_log.last_index() };
            self.save_entries(cx, [Entry { stamp, record: Record::Noop }]);
        } else {
            self.save_entries(cx, carried);
        }
    }

    fn save_vote(&mut self, cx: &mut Context) {
        let voted_for = Some(ReplicaId(self.raft.vote)).filter(|id| id.0 != raft::INVALID_ID);
        let vote = Vote { me: self.me, epoch: self.epoch(), voted_for };
        if std::mem::replace(&mut self.vote, vote) != vote {
            self.voted_at = cx.store.save_vote(self.volume, vote);
        }
    }

    /// Stores those of these entries that the library has just taken into its log.
    fn save_entries(&mut self, cx: &mut Context, entries: impl IntoIterator<Item = Entry>) {
        let Some(first) = self.raft.raft_log.unstable_entries().first().map(|e| e.index) else {
            return;
        };
        for entry in entries.into_iter().filter(|entry| entry.stamp.index >= first) {
            if matches!(entry.record, Record::Members(_)) {
                // Members change as entries are applied. Unless the last change is durably applied
                // by the time this one is logged, a restart could leave us two changes behind,
                // with a majority that need not overlap the true one.
                self.apply_up_to(cx, entry.stamp.index - 1);
            }
            self.logged_at = cx.store.append(self.volume, entry.clone());
            self.raft.mut_store().push(entry);
        }
        let last = self.log().last();
        self.raft.raft_log.stable_entries(last.index, last.epoch.0);
        cx.hold(self.logged_at, Held::Logged(self.volume, last));
        cx.budget.note_write(cx.now, self.volume);
    }

    fn change_members(&mut self, cx: &mut Context, members: Vec<Member>) {
        // A removed member erases itself once we say that we have applied this. If a restart then
        // took us back, we would wait for its vote for ever.
        self.logged_at = cx.store.sync();
        let old = std::mem::replace(&mut self.members, members);
        let removed = old.iter().filter(|member| self.member(member.id).is_none());
        let removed = removed.map(|member| (member.id, ConfChangeType::RemoveNode));
        let added = self.members.iter().filter(|member| !old.contains(member)).map(|member| {
            let kind = [ConfChangeType::AddLearnerNode, ConfChangeType::AddNode];
            (member.id, kind[usize::from(member.voter)])
        });
        let changes = removed.chain(added).map(|(id, change_type)| ConfChangeSingle {
            change_type,
            node_id: id.0,
            ..Default::default()
        });
        let change = ConfChangeV2 { changes: changes.collect(), ..Default::default() };
        if self.member(self.me).is_none() {
            self.fate = Fate::Dismissed;
        } else if self.raft.apply_conf_change(&change).is_err() {
            self.fate = Fate::Reload;
        }
        self.need_peers(cx);
    }
}

fn request_type(round: Round) -> MessageType {
    match round {
        Round::PreVote => MessageType::MsgRequestPreVote,
        Round::Vote => MessageType::MsgRequestVote,
    }
}
