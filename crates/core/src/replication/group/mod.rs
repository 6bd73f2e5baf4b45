//! One member of a volume's Raft group: the `raft` crate, joined to the store and the wire.
//!
//! The library decides terms, votes, log matching and commitment. It is never ticked: when to
//! stand and when to resend follow from the shard's view of its peers, so an idle group costs
//! nothing. No other module names the library, or touches its fields.

mod library;
mod log;
mod outbox;
mod progress;
mod stream;

use std::time::Duration;

use baton_proto::limits::REPLICAS;
use baton_proto::peer::Appended;
use baton_proto::planted::{Bug, Tripwire};
use baton_proto::{
    Entry, Epoch, Generation, Index, Member, MemberRole, Outcome, Position, Record, ReplicaId,
    ShardId,
};
use baton_proto::{Grant, Pin, Stamp, State, Time, VolumeId, is_quorum};
use raft::{Raft, StateRole};

use self::log::Log;
pub use self::progress::{Mode, Progress};
use super::Fate;
use super::chooser::{Candidate, Tenures};
use crate::context::{AfterFlush, Context};
use crate::need::Need;
use crate::peers::Peer;
use crate::store::Vote;
use crate::tuning::{RECENT, on_the_heartbeat};

pub struct Group {
    pub volume: VolumeId,
    pub me: ReplicaId,
    raft: Raft<Log>,
    /// As of the applied entry.
    pub members: Vec<Member>,
    /// When it last learnt of a new one.
    joined_at: Time,
    /// The last voter that was demoted in this run. Another with that role may be a copy that is being built.
    pub former_voter: Option<ReplicaId>,
    pub placed: [ShardId; REPLICAS],
    pub applied: Index,
    pub applied_in: Epoch,
    /// Entries up to here are on every replica that the target waits for.
    pub floor: Index,
    /// It lacks no data that another member could give it now. That makes it fit to vote and serve.
    pub repaired: bool,
    /// It lacks none at all. Only that lets another copy be erased.
    pub is_whole: bool,
    /// Where the store's log ended when each of those two last became true. Until that is flushed,
    /// it is not true of the disk.
    pub repaired_at: Position,
    pub whole_at: Position,
    /// Since it was last sound, repair has found a block that no replica can give it.
    pub has_lost_blocks: bool,
    /// Repair has declined a patch for want of room, and has found none since.
    pub waits_for_room: bool,
    /// It votes, and its revert has stopped for want of room.
    pub revert_lacks_room: bool,
    /// Its repair has no room for the writes in its gaps, and has yet to take all of the trims there.
    pub seeks_trims: bool,
    /// Since when it has got no further with the origin of this version.
    pub fill_stalled_since: Option<(Index, Time)>,
    pub fate: Fate,
    /// Until then it lets the others elect a target without it.
    pub stands_aside_until: Time,
    pub tenures: Tenures,
    /// It took itself for the chooser's favourite when it last stood. Its requests for votes say so.
    pub is_favourite: bool,
    /// While it is in doubt: the longest log that it may have acknowledged. It backs no shorter one.
    pub recovery_point: Stamp,
    /// The sender of the message in hand, who may be a member too new for us to know.
    pub sender: Option<(ReplicaId, ShardId)>,
    /// The position that an acknowledgement must wait for.
    pub logged_at: Position,
    /// The data of the writes that it has logged since the last report.
    pub logged_bytes: u64,
    /// The latest entry logged in this run that is no I/O.
    last_change: Index,
    voted_at: Position,
    vote: Vote,
    alarm: Option<Time>,
}

impl Group {
    /// `None` if the store's copy belongs to no member on this disk.
    pub fn load(cx: &mut Context, volume: VolumeId) -> Option<Self> {
        let (state, vote) = (cx.store.state(volume)?, cx.store.vote(volume));
        state.member(vote.me).filter(|me| cx.is_home_of(me))?;
        Tripwire::cross(volume, vote.me);
        let raft = library::start(cx, volume, state, vote)?;
        let (members, applied) = (state.members.clone(), state.applied.index);
        let (placed, applied_in) = (state.placement.shards, state.applied.epoch);
        let highest = state.ownership.highest.max(Generation(state.snapshots.highest_number()));
        // Whom it last voted for is all that a restart leaves of the targets that there have been.
        let mut tenures = Tenures::default();
        if let Some(last) = vote.voted_for.and_then(|id| state.member(id)) {
            tenures.note_target(cx.now, last.shard.node);
        }
        if state.snapshots.origin().is_some() {
            cx.need(volume, Need::Fill);
        }
        cx.note_generation(highest);
        let flushed_at = cx.store.sync();
        Some(Self {
            volume,
            me: vote.me,
            raft,
            members,
            joined_at: cx.now,
            former_voter: None,
            placed,
            applied,
            applied_in,
            floor: 0,
            repaired: cx.store.is_sound(volume),
            is_whole: cx.store.outline(volume).is_whole(),
            repaired_at: flushed_at,
            whole_at: flushed_at,
            has_lost_blocks: false,
            waits_for_room: false,
            revert_lacks_room: false,
            seeks_trims: false,
            fill_stalled_since: None,
            fate: Fate::Lives,
            stands_aside_until: Time(0),
            tenures,
            is_favourite: false,
            recovery_point: Stamp::default(),
            sender: None,
            logged_at: flushed_at,
            logged_bytes: 0,
            last_change: 0,
            voted_at: flushed_at,
            vote,
            alarm: None,
        })
    }

    pub fn prefetch(&self) {
        baton_proto::prefetch(&self.members[..]);
        self.log().prefetch();
        if self.leads() {
            self.raft.prs().iter().for_each(|(_, progress)| baton_proto::prefetch(progress));
        }
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(self.raft.term)
    }

    pub fn leads(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// It is asking whether it could win, and has not raised its epoch.
    pub fn is_pre_candidate(&self) -> bool {
        self.raft.state == StateRole::PreCandidate
    }

    pub fn is_candidate(&self) -> bool {
        self.raft.state == StateRole::Candidate
    }

    /// Whether any voter has turned this candidate down.
    pub fn was_refused_a_vote(&self) -> bool {
        self.raft.prs().votes().values().any(|is_granted| !is_granted)
    }

    /// Whom it has voted for, while that is not yet on its disk, and so has not been sent.
    pub fn unflushed_vote(&self, cx: &Context) -> Option<ReplicaId> {
        self.vote.voted_for.filter(|_| self.voted_at > cx.store.flushed())
    }

    /// Whether it is a voter, and so may be elected.
    pub fn is_eligible(&self) -> bool {
        self.raft.promotable()
    }

    /// Whether this member is known to be the target in the present epoch.
    pub fn is_led_by(&self, member: ReplicaId) -> bool {
        self.raft.leader_id == member.0
    }

    /// Whether all of its log is on its disk.
    pub fn is_flushed(&self) -> bool {
        self.raft.raft_log.persisted == self.log().last().index
    }

    pub fn log(&self) -> &Log {
        &self.raft.raft_log.store
    }

    pub fn committed(&self) -> Index {
        self.raft.raft_log.committed
    }

    /// Takes a snapshot's word that the log is committed up to this entry.
    pub fn commit_to(&mut self, index: Index) {
        self.raft.raft_log.commit_to(index);
    }

    /// The bytes of log that wait for a majority.
    pub fn uncommitted_bytes(&self) -> usize {
        self.log().weight_after(self.committed())
    }

    pub fn state<'a>(&self, cx: &'a Context) -> &'a State {
        cx.store.state(self.volume).expect("a replica's volume is in the store")
    }

    /// The extents that can't be read in full, now that there is nobody left to ask.
    pub fn unreadable_extents(&self, cx: &Context) -> u64 {
        let is_final = self.has_lost_blocks || self.other_voters().next().is_none();
        match is_final && !Bug::UnreadableIsHealthy.is_planted() {
            true => cx.store.incomplete_extents(self.volume),
            false => 0,
        }
    }

    /// Notes whether the copy is whole. Blocks that are ahead of its log don't count against a
    /// member, which stands in for another only while it follows that log.
    pub fn review_copy(&mut self, cx: &mut Context) {
        let is_whole = self.repaired && cx.store.outline(self.volume).is_whole();
        if is_whole && !self.is_whole && !Bug::WholeBeforeDurable.is_planted() {
            self.logged_at = cx.store.sync();
            self.whole_at = self.logged_at;
        }
        self.is_whole = is_whole;
    }

    /// The version of its origin's blocks, if it has one.
    pub fn origin_version(&self, cx: &Context) -> Option<Index> {
        self.state(cx).snapshots.origin().map(|origin| origin.version)
    }

    pub fn lacks_room(&self) -> bool {
        self.waits_for_room || self.revert_lacks_room
    }

    pub fn note_fill_in_vain(&mut self, cx: &Context) {
        let version = self.origin_version(cx);
        if self.fill_stalled_since.map(|(of, _)| of) != version {
            self.fill_stalled_since = version.map(|version| (version, cx.now));
        }
    }

    pub fn is_fill_stalled(&self, cx: &Context) -> bool {
        let is_long = |(of, since)| Some(of) == self.origin_version(cx) && cx.now - since >= RECENT;
        !self.is_whole && self.fill_stalled_since.is_some_and(is_long)
    }

    /// Unless the log ends sooner, or that entry is too long ago.
    pub fn epoch_at(&self, cx: &Context, index: Index) -> Option<Epoch> {
        self.log().stamp(index).map(|it| it.epoch).or_else(|| self.state(cx).epoch_at(index))
    }

    /// Whether a follower has applied an entry that this target's log lacks, or can't be checked.
    pub fn has_diverged_from(&self, cx: &Context, answer: &Appended) -> bool {
        answer.applied > self.log().last().index
            || self.epoch_at(cx, answer.applied).is_some_and(|it| it != answer.applied_in)
            || (answer.applied < self.log().base() && self.state(cx).has_outrun(answer.applied))
    }

    pub fn member(&self, id: ReplicaId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    /// Whether the member's shard has shown another disk, in a round trip that began after we knew of the member.
    /// An older one may be of the disk that the member's has replaced.
    pub fn has_lost_disk(&self, cx: &Context, member: &Member) -> bool {
        cx.peers.has_other_disk(member)
            && cx.peers.get(member.shard).is_some_and(|it| it.echoed() > self.joined_at)
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.members.iter().map(|member| member.shard).collect()
    }

    /// Whether its members are three voters, on the shards where they should be.
    pub fn is_as_placed(&self) -> bool {
        let is_placed =
            |it: &Member| it.role == MemberRole::Voter && self.placed.contains(&it.shard);
        self.members.len() == REPLICAS && self.members.iter().all(is_placed)
    }

    /// What the chooser is told of a member's shard, if that is this one or in touch.
    pub fn candidate(&self, cx: &Context, member: &Member) -> Option<Candidate> {
        let (verdict, room, is_overloaded, latency) = if member.id == self.me {
            let own = cx.peers.monitor();
            (own.verdict(), cx.room_for(), own.is_overloaded(), own.advertised_latency())
        } else {
            let peer = cx.peers.reach(member)?;
            (peer.verdict(), peer.room_for(cx.now), peer.is_overloaded(), peer.latency())
        };
        Some(Candidate {
            id: member.id,
            shard: member.shard,
            verdict,
            room,
            is_drained: cx.is_drained(member.shard.node),
            is_overloaded,
            latency,
            is_ready: true,
            has_failed: false,
            lot: 0,
        })
    }

    /// The other voters.
    pub fn other_voters(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().filter(|member| member.is_voter() && member.id != self.me)
    }

    /// Whether this replica, with the other voters that `agree`, makes a majority. It counts only
    /// if it is a voter itself, which a target that is about to be removed is not.
    pub fn has_majority(&self, agree: impl Fn(&Member) -> bool) -> bool {
        is_quorum(&self.members, |member| member.id == self.me || agree(member))
    }

    /// The same, for peers that are in touch and whose shards pass a test.
    pub fn reaches_majority(&self, cx: &Context, test: impl Fn(&Peer) -> bool) -> bool {
        self.has_majority(|peer| cx.peers.reach(peer).is_some_and(&test))
    }

    pub fn is_in_touch(&self, cx: &Context) -> bool {
        self.reaches_majority(cx, |_| true)
    }

    /// Asks to be woken at `time`, unless that will happen earlier anyway.
    pub fn wake_by(&mut self, cx: &mut Context, time: Time) {
        if self.alarm.is_none_or(|alarm| time < alarm) {
            self.alarm = Some(time);
            cx.agenda.set_alarm(time, self.volume);
        }
    }

    pub fn wake_now(&mut self, cx: &mut Context) {
        let now = cx.now;
        self.wake_by(cx, now);
    }

    /// For a timer that needs no precision, and so need not wake the shard by itself.
    pub fn wake_after(&mut self, cx: &mut Context, span: Duration) {
        let time = on_the_heartbeat(cx.now + span);
        self.wake_by(cx, time);
    }

    /// Whether the alarm that rang is still the one wanted.
    pub fn take_alarm(&mut self, time: Time) -> bool {
        self.alarm.take_if(|alarm| *alarm == time).is_some()
    }

    pub fn follow(&mut self, cx: &mut Context, epoch: Epoch, target: ReplicaId) {
        self.raft.become_follower(epoch.0, target.0);
        self.save_vote(cx);
    }

    /// Becomes a follower that knows of no target.
    pub fn follow_nobody(&mut self, cx: &mut Context, epoch: Epoch) {
        self.follow(cx, epoch, ReplicaId(raft::INVALID_ID));
    }

    /// Moves on to this epoch, if it is later, and gives no vote in it that is not on record.
    pub fn abstain(&mut self, cx: &mut Context, epoch: Epoch) {
        if epoch > self.epoch() {
            self.raft.become_follower(epoch.0, raft::INVALID_ID);
        }
        if self.raft.vote == raft::INVALID_ID && self.epoch() > Epoch(0) {
            self.raft.vote = self.me.0;
        }
        self.save_vote(cx);
    }

    pub fn handle_logged(&mut self, stamp: Stamp) {
        self.raft.on_persist_entries(stamp.index, stamp.epoch.0);
        if Bug::AckBeforeMajority.is_planted() && self.leads() {
            self.raft.raft_log.maybe_commit(stamp.index, stamp.epoch.0);
        }
    }

    /// Whether the next entry to apply is committed, and removes this replica. That one is never
    /// applied: the rest may not know of it, and would then need our vote.
    pub fn is_removed(&self) -> bool {
        self.applied < self.committed()
            && matches!(self.log().get(self.applied + 1).map(|entry| &entry.record), Some(Record::Members(members))
            if members.iter().all(|member| member.id != self.me))
    }

    /// Applies the next committed entry, up to `limit`. This waits for no local flush, so a
    /// target's own slow disk delays nothing that its two followers have committed.
    pub fn apply_next(&mut self, cx: &mut Context, limit: Index) -> Option<Outcome> {
        if self.applied >= self.committed().min(limit) || self.is_removed() {
            return None;
        }
        self.applied += 1;
        let was_unfilled = !self.is_whole && cx.store.next_unfilled(self.volume, 0).is_some();
        self.applied_in = self.log().stamp(self.applied).expect("it is committed").epoch;
        Tripwire::cross(self.volume, self.me);
        let outcome = cx.store.apply(self.volume);
        Tripwire::cross(self.volume, self.me);
        match self.log().get(self.applied).map(|entry| &entry.record) {
            Some(Record::Members(members)) => self.change_members(cx, members.clone()),
            Some(Record::HeldOffer(offer)) => cx.note_generation(offer.grant.generation),
            Some(Record::LabelledOffer(label)) => cx.note_generation(label.generation),
            Some(
                &(Record::Offer(Grant { generation, .. })
                | Record::Withdraw(generation)
                | Record::Rewind { generation, .. }
                | Record::Pin(Pin { generation, .. })),
            ) => {
                cx.note_generation(generation);
            }
            Some(&Record::Revert { generation, .. }) => {
                cx.note_generation(generation);
                cx.need(self.volume, Need::Fill);
                self.review_copy(cx);
            }
            // What was unfilled is now a gap like any other.
            Some(Record::Filled { .. } | Record::WriteOffOrigin { .. }) if was_unfilled => {
                self.repaired &= cx.store.is_sound(self.volume);
            }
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
        if done > self.raft.raft_log.applied {
            self.raft.commit_apply(done);
        }
        self.raft.mut_store().drop_up_to(done.min(self.floor));
    }

    pub fn free_buffers(&mut self) {
        self.raft.maybe_free_inflight_buffers();
        self.raft.msgs.shrink_to_fit();
        self.raft.raft_log.unstable.entries.shrink_to_fit();
        self.raft.mut_store().shrink();
    }

    pub fn need_peers(&self, cx: &mut Context) {
        Tripwire::cross(self.volume, self.me);
        self.involved().for_each(|shard| cx.need_peer(shard));
    }

    /// The shards that have a member, and those that should.
    pub fn involved(&self) -> impl Iterator<Item = ShardId> {
        let unplaced = self.members.iter().map(|m| m.shard).filter(|s| !self.placed.contains(s));
        self.placed.into_iter().chain(unplaced)
    }

    fn save_vote(&mut self, cx: &mut Context) {
        let voted_for = Some(ReplicaId(self.raft.vote)).filter(|id| id.0 != raft::INVALID_ID);
        let vote = Vote { me: self.me, epoch: self.epoch(), voted_for };
        if std::mem::replace(&mut self.vote, vote) != vote {
            Tripwire::cross(self.volume, self.me);
            self.voted_at = cx.store.save_vote(self.volume, vote);
        }
    }

    fn save_entries(&mut self, cx: &mut Context, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            if matches!(entry.record, Record::Members(_)) {
                // Members change as entries are applied. Unless the last change is durably applied
                // by the time this one is logged, a restart could leave us two changes behind,
                // with a majority that need not overlap the true one.
                self.apply_up_to(cx, entry.stamp.index - 1);
            }
            if let Record::Write { blocks, .. } = entry.record {
                cx.note_request(self.volume, blocks.bytes());
                self.logged_bytes += blocks.bytes() as u64;
                cx.long_reads.note_other(cx.now, blocks.bytes());
            } else if !entry.record.is_io() {
                self.last_change = entry.stamp.index;
            }
            self.logged_at = cx.store.append(self.volume, entry.clone());
            Tripwire::cross(self.volume, self.me);
            self.raft.mut_store().push(entry);
        }
        let last = self.log().last();
        cx.hold(self.logged_at, AfterFlush::Logged(self.volume, last));
    }

    /// Leaves a joint configuration for these voters, with no entry to say so. It lasts until the
    /// next change is applied, or the replica is loaded again.
    pub fn count_votes_as(&mut self, cx: &mut Context, members: Vec<Member>) {
        self.follow_nobody(cx, self.epoch());
        self.change_members(cx, super::reconfiguration::after_joint(&self.members));
        self.change_members(cx, members);
    }

    fn change_members(&mut self, cx: &mut Context, members: Vec<Member>) {
        // A removed member erases itself once we say that we have applied this. If a restart then
        // took us back, we would wait for its vote for ever.
        self.logged_at = cx.store.sync();
        let old = std::mem::replace(&mut self.members, members);
        if self.members.iter().any(|new| old.iter().all(|it| it.id != new.id)) {
            self.joined_at = cx.now;
        }
        let is_demoted = |id| self.member(id).is_some_and(|it| !it.is_voter());
        let mut voters = old.iter().filter(|it| it.is_voter()).map(|it| it.id);
        self.former_voter = voters.find(|&id| is_demoted(id)).or(self.former_voter);
        let change = library::conf_change(&old, &self.members);
        if self.raft.apply_conf_change(&change).is_err() {
            self.fate = Fate::Reload;
        }
        self.need_peers(cx);
    }
}
