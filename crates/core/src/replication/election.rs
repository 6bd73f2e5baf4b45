//! Failover: when a replica stands for target, and when another agrees to vote for it.
//!
//! Both must have lost the target themselves, and have heard each other without a break meanwhile.
//! So a target is not replaced because a host complains, or one link breaks, or the whole network
//! stops for a moment. A target that is sick counts as lost, if the others would do far better
//! without it. Raft keeps any election safe; these rules keep elections rare and quick.

use std::hash::BuildHasher;
use std::time::Duration;

use baton_proto::admin::Cause;
use baton_proto::health::{Diagnosis, Symptom, Verdict};
use baton_proto::limits::{HEARTBEAT_INTERVAL, SILENCE};
use baton_proto::peer::{Body, Envelope, Health, Round, Space, VoteRequest};
use baton_proto::planted::Bug;
use baton_proto::{Epoch, MemberRole, ReplicaId, ShardId, Stamp, Time, VolumeId};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use super::chooser::{self, Candidate};
use super::doubt::is_stuck;
use super::group::Group;
use crate::context::Context;
use crate::health::is_far_slower;
use crate::peers::{Life, Peer, Touch};
use crate::tuning::{
    ELECTION_TIME, HOLD_DOWN_MAX, JITTER, LASTING, RECENT, STALL_MAX, STUCK_AFTER, backoff,
};

/// The most that an election or a transfer is allowed for slow drives and distant voters.
pub const SLOWNESS_MAX: Duration = Duration::from_secs(4);
/// The elections of the volumes that hosts wait for begin within this, and the others after it.
const RUSH: Duration = JITTER.saturating_mul(3);

/// A vote is flushed after all that its store has queued. A full queue takes about this many flushes.
const QUEUE_FLUSHES_MAX: u32 = 32;

/// The longest that a vote may wait in this peer's store.
pub fn queue_time(peer: &Peer) -> Duration {
    QUEUE_FLUSHES_MAX * flush(peer.health())
}

/// The target that we last heard from.
#[derive(Clone, Copy, PartialEq)]
pub struct Followed {
    pub id: ReplicaId,
    pub shard: ShardId,
    epoch: Epoch,
    life: Option<Life>,
}

/// How well placed a replica is to be the target. The fields count in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    last: Stamp,
    repaired: bool,
    /// By its own account, so that two replicas agree on their order even if they see the cluster differently.
    is_favourite: bool,
    lot: u64,
}

impl Rank {
    fn new(
        volume: VolumeId,
        id: ReplicaId,
        last: Stamp,
        repaired: bool,
        is_favourite: bool,
    ) -> Self {
        Self { last, repaired, is_favourite, lot: lot(volume, id, last) }
    }
}

/// Spreads a lost shard's volumes over the survivors. A new volume goes to its first member.
fn lot(volume: VolumeId, id: ReplicaId, last: Stamp) -> u64 {
    if last.index == 0 { !id.0 } else { FxBuildHasher.hash_one((volume, last.epoch, id)) }
}

/// What ails a sick shard.
#[derive(Clone, Copy)]
struct Ailment {
    diagnosis: Diagnosis,
    /// Now, and not when it was condemned.
    latency: Duration,
    is_overloaded: bool,
}

impl Ailment {
    fn of(verdict: Verdict, latency: Duration, is_overloaded: bool) -> Option<Self> {
        let Verdict::Sick(diagnosis) = verdict else { return None };
        Some(Self { diagnosis, latency, is_overloaded })
    }

    fn of_peer(peer: &Peer) -> Option<Self> {
        Self::of(peer.verdict(), peer.latency(), peer.is_overloaded())
    }

    fn may_be_load(self) -> bool {
        match self.diagnosis.symptom {
            Symptom::Read | Symptom::Flush | Symptom::Cpu => true,
            Symptom::RoundTrip => self.is_overloaded,
            Symptom::Loss | Symptom::Silence => false,
        }
    }
}

/// A volume's memory of having left a target that its load may have made sick. It keeps the volume
/// from being chased from node to node. If the next target has the same trouble, the volume stays:
///
/// - for good, if that one is overloaded;
/// - otherwise for a while after the move, which doubles with each such move;
/// - but not at all if a request would wait there for a large part of P4's 10 s.
#[derive(Clone, Copy)]
struct Escape {
    /// The epoch that it escaped to.
    epoch: Epoch,
    /// The worst that has condemned a target that it left.
    latency: Duration,
    hold_down: Duration,
    left_at: Time,
    /// Overload that has followed the volume keeps the memory fresh.
    expires_at: Time,
}

impl Escape {
    fn after(last: Option<Self>, now: Time, epoch: Epoch, left: Ailment) -> Self {
        let latency = Duration::from_micros(left.diagnosis.latency_us.into());
        let (latency, hold_down) = match last.filter(|last| now < last.expires_at) {
            Some(last) if last.epoch == epoch => return last,
            Some(last) => (latency.max(last.latency), HOLD_DOWN_MAX.min(2 * last.hold_down)),
            None => (latency, RECENT),
        };
        Self { epoch, latency, hold_down, left_at: now, expires_at: now + HOLD_DOWN_MAX }
    }

    fn explains(self, now: Time, it: Ailment) -> bool {
        let (until, latency_max) = match it.is_overloaded {
            true => (self.expires_at, STUCK_AFTER),
            false => (self.left_at + self.hold_down, LASTING),
        };
        it.may_be_load()
            && now < until
            && it.latency < latency_max
            && !is_far_slower(it.latency, self.latency)
    }

    /// Takes in that the present target is sick.
    fn note_sickness(&mut self, now: Time, it: Ailment) {
        if self.explains(now, it) {
            self.expires_at = now + HOLD_DOWN_MAX;
        }
    }
}

fn flush(health: Health) -> Duration {
    Duration::from_micros(health.flush_us.into())
}

#[derive(Default)]
pub struct Election {
    followed: Option<Followed>,
    escape: Option<Escape>,
    /// Since when we have wanted another target.
    orphaned_at: Option<Time>,
    /// When we first found a voter again since then.
    met_at: Option<Time>,
    /// The end of the latest try to replace a target that is only sick.
    still_until: Time,
    /// When there was last an entry or a request.
    active_at: Option<Time>,
    /// When a host first turned to us, since the target last spoke.
    asked_at: Option<Time>,
    stand_at: Option<Time>,
    /// Until then an election is under way, ours or one that we back, and we start no other.
    patient_until: Time,
    /// Whose election that is, if it has asked for our vote.
    candidate: Option<ShardId>,
    /// When to repeat a request for votes, which may have been lost with a connection.
    repeat_at: Time,
    tries: u32,
    /// How many epochs we have begun since there was a target.
    candidacies: u32,
    /// The request for votes in the latest of those has left no sooner than this.
    requested_at: Time,
    /// Why we last stood. A replica that wins without having stood was told to take over.
    cause: Cause,
}

impl Election {
    pub fn new(cx: &Context, group: &Group) -> Self {
        // Only the first of a new volume's replicas waits for no word from a target, and so becomes it.
        let patience = match group.epoch() {
            Epoch(0) if group.members[0].id == group.me => Duration::ZERO,
            _ => SILENCE,
        };
        Self { patient_until: cx.now + patience, ..Self::default() }
    }

    /// The target, unless we have lost it.
    pub fn target(&self, cx: &Context, group: &Group) -> Option<Followed> {
        let followed = self.followed.filter(|followed| followed.epoch == group.epoch())?;
        let peer = cx.peers.get(followed.shard)?;
        let lives = peer.touch() > Touch::Lost && peer.life() == followed.life;
        lives.then_some(followed)
    }

    /// The target of the current epoch has spoken.
    pub fn hear_target(&mut self, cx: &Context, group: &mut Group, id: ReplicaId, shard: ShardId) {
        let (epoch, life) = (group.epoch(), cx.peers.life(shard));
        let followed = Some(Followed { id, shard, epoch, life });
        if self.followed != followed {
            self.note_move(cx, group, shard);
        } else if !self.has_sound_target(cx, group) && self.sickness(cx, group).is_some() {
            return;
        }
        let Self { escape, active_at, .. } = *self;
        *self = Self { followed, escape, active_at, ..Self::default() };
    }

    /// This replica has become the target. Returns why.
    pub fn win(&mut self, cx: &Context, group: &mut Group) -> Cause {
        self.note_move(cx, group, cx.id);
        std::mem::replace(self, Self { escape: self.escape, ..Self::default() }).cause
    }

    fn note_move(&mut self, cx: &Context, group: &mut Group, to: ShardId) {
        group.tenures.note_target(cx.now, to.node);
        let monitor = cx.peers.monitor();
        let own = Ailment::of(cx.verdict(), monitor.advertised_latency(), monitor.is_overloaded());
        let others = group.members.iter().filter(|member| member.shard != to);
        let others = others.filter_map(|member| Ailment::of_peer(cx.peers.reach(member)?));
        let mut ailments = others.chain(own.filter(|_| cx.id != to));
        if let Some(left) = ailments.find(|it| it.may_be_load()) {
            self.escape = Some(Escape::after(self.escape, cx.now, group.epoch(), left));
        }
    }

    /// Whether to ignore the target's appends. While a sick one goes on sending them, each
    /// candidate's log is outgrown by its voter's. So both hold still, for the time of one election.
    /// An append would also end a pre-vote before a distant voter could grant it.
    pub fn is_holding_still(&self, cx: &Context, group: &Group) -> bool {
        let is_first = self.orphaned_at.is_some_and(|since| cx.now - since < ELECTION_TIME);
        (is_first || cx.now < self.still_until) && self.sickness(cx, group).is_some()
    }

    /// If the first try has failed, later ones hold still too. Writes get through in between.
    fn hold_still(&mut self, cx: &Context, group: &Group) {
        let has_lasted = self.orphaned_at.is_some_and(|since| cx.now - since >= LASTING);
        if has_lasted && cx.now >= self.still_until + LASTING {
            self.still_until = cx.now + self.election_time(cx, group);
        }
    }

    /// An election takes two round trips. The candidate flushes its vote and then the voter does,
    /// each behind a flush that is under way.
    fn election_time(&self, cx: &Context, group: &Group) -> Duration {
        let voters = group.other_voters().filter_map(|voter| {
            // The last target may be the one that hangs, so it counts only if no other is in reach.
            let is_old = self.followed.is_some_and(|old| old.id == voter.id);
            cx.peers.reach(voter).map(|peer| (is_old, peer.round_trip() + flush(peer.health())))
        });
        let quickest = voters.min().map(|(_, time)| time);
        let slowness = 2 * (flush(cx.health()) + quickest.unwrap_or_default());
        ELECTION_TIME + cx.peers.monitor().slack() + slowness.min(SLOWNESS_MAX)
    }

    /// What ails the target, if it is sick and a majority would do far better without it.
    fn sickness(&self, cx: &Context, group: &Group) -> Option<Diagnosis> {
        let ailment = self.ailment(cx, group);
        let ailment = ailment.filter(|it| !self.escape.is_some_and(|by| by.explains(cx.now, *it)));
        let Some(Ailment { diagnosis, latency, .. }) = ailment else {
            return self.stuck_log(cx, group);
        };
        // A full replica takes no writes, but it answers reads, which a target that hangs does not.
        let is_better = |verdict: Verdict, its: Duration, health: Health| {
            (!verdict.is_slow() || is_far_slower(latency, its))
                && (health.space < Space::Scarce || latency >= STUCK_AFTER)
        };
        let can_do_without =
            is_better(cx.verdict(), cx.peers.monitor().advertised_latency(), cx.health())
                && group
                    .reaches_majority(cx, |it| is_better(it.verdict(), it.latency(), it.health()));
        can_do_without.then_some(diagnosis).or_else(|| self.stuck_log(cx, group))
    }

    /// The same, whatever the verdicts, if the target's log is stuck and a majority's is not. Peers
    /// whose reads are slow make it look no worse than they are.
    fn stuck_log(&self, cx: &Context, group: &Group) -> Option<Diagnosis> {
        let (stuck, own) = (cx.peers.get(self.target(cx, group)?.shard)?.health(), cx.health());
        let is_better = |it: Health| is_far_slower(flush(stuck), flush(it));
        let can_do_without = flush(stuck) >= STUCK_AFTER
            && is_better(own)
            && group.reaches_majority(cx, |it| is_better(it.health()));
        let (latency_us, peers_latency_us) = (stuck.flush_us, own.flush_us);
        can_do_without.then_some(Diagnosis {
            symptom: Symptom::Flush,
            latency_us,
            peers_latency_us,
        })
    }

    fn ailment(&self, cx: &Context, group: &Group) -> Option<Ailment> {
        Ailment::of_peer(cx.peers.get(self.target(cx, group)?.shard)?)
    }

    fn wants_target(&self, cx: &Context, group: &Group) -> bool {
        self.target(cx, group).is_none() || self.sickness(cx, group).is_some()
    }

    /// This replica is not the target, whatever it was before.
    pub fn lose(&mut self, id: ReplicaId) {
        self.followed.take_if(|followed| followed.id == id);
    }

    pub fn hear_resignation(&mut self, id: ReplicaId, epoch: Epoch) {
        self.followed.take_if(|followed| followed.id == id && followed.epoch <= epoch);
    }

    /// A volume that someone is using goes ahead of the idle ones.
    pub fn note_activity(&mut self, now: Time) {
        self.active_at = Some(now);
        if self.tries == 0 {
            self.stand_at = None;
        }
    }

    /// One that a host waits for goes ahead of those.
    pub fn note_request(&mut self, now: Time) {
        self.asked_at.get_or_insert(now);
        self.note_activity(now);
    }

    /// How long after the loss of its target the volume lets others go first. Elections that all begin at
    /// once all end late, so they go in the order in which their hosts began to wait.
    fn precedence(&self, cx: &Context) -> Duration {
        let Some(asked_at) = self.asked_at else { return RUSH };
        let first = self.followed.and_then(|it| cx.peers.get(it.shard)?.unanswered_since());
        first.map_or(Duration::ZERO, |first| RUSH.min((asked_at - first) / 3))
    }

    /// Something has changed among the peers, so a failed try is worth repeating soon.
    pub fn reset_backoff(&mut self) {
        (self.tries, self.stand_at) = (0, None);
    }

    /// Sets the alarm for standing, if the target is lost and we could win, or for resigning.
    #[inline]
    pub fn plan(&mut self, cx: &mut Context, group: &mut Group) {
        let has_no_plan =
            self.orphaned_at.is_none() && self.stand_at.is_none() && self.candidate.is_none();
        if !(has_no_plan && self.has_sound_target(cx, group)) {
            self.plan_anew(cx, group);
        }
    }

    fn has_sound_target(&self, cx: &Context, group: &Group) -> bool {
        let peer = self.target(cx, group).and_then(|target| cx.peers.get(target.shard));
        peer.is_some_and(|it| !it.verdict().is_sick() && flush(it.health()) < STUCK_AFTER)
    }

    #[cold]
    fn plan_anew(&mut self, cx: &mut Context, group: &mut Group) {
        if let Some(ailment) = self.ailment(cx, group)
            && let Some(escape) = &mut self.escape
        {
            escape.note_sickness(cx.now, ailment);
            // Nothing else tells us when the reason to stay has gone.
            group.wake_after(cx, LASTING / 2);
        }
        // A candidate that is only silent may yet win, and another election would then depose it.
        if self.candidate.take_if(|it| cx.peers.get(*it).is_some_and(Peer::is_gone)).is_some() {
            self.patient_until = self.patient_until.min(cx.now);
        }
        let is_orphan = self.wants_target(cx, group);
        self.orphaned_at = is_orphan.then(|| self.orphaned_at.unwrap_or(cx.now));
        self.met_at = self.orphaned_at.and_then(|since| {
            let is_met = || group.reaches_majority(cx, |peer| peer.found_at() > since);
            self.met_at.or_else(|| is_met().then_some(cx.now))
        });
        if !self.should_stand(cx, group) && !self.should_resign(cx, group) {
            if is_orphan {
                cx.agenda.await_steady_peers(group.volume);
                if group.is_eligible() && group.reaches_majority(cx, |_| true) {
                    group.wake_after(cx, LASTING / 2);
                }
            }
            self.stand_at = None;
            return;
        }
        let idle = self.active_at.map(|at| cx.now - at).filter(|idle| *idle < RECENT);
        let earliest = self.orphaned_at.unwrap_or(cx.now) + self.precedence(cx);
        let choose = || match idle {
            _ if group.epoch() == Epoch(0) => cx.now,
            // The latest used go first. A host that waits asks more often than `SILENCE`.
            Some(idle) => {
                let staleness = idle.saturating_sub(SILENCE).div_duration_f32(RECENT);
                earliest.max(cx.now + ELECTION_TIME.mul_f32(staleness))
            }
            None => cx.jittered(HEARTBEAT_INTERVAL..=ELECTION_TIME),
        };
        let at = *self.stand_at.get_or_insert_with(choose);
        group.wake_by(cx, at.max(self.patient_until));
        if group.is_candidate() && self.repeat_at < self.patient_until {
            group.wake_by(cx, self.repeat_at);
        }
    }

    pub fn handle_alarm(&mut self, cx: &mut Context, group: &mut Group) {
        if group.is_candidate() && self.repeat_at <= cx.now {
            self.repeat_at = cx.now + LASTING / 2;
            match group.unflushed_vote(cx) {
                Some(_) => self.requested_at = cx.now,
                None => group.repeat_vote_request(cx),
            }
        }
        let is_due = self.stand_at.is_some_and(|at| at.max(self.patient_until) <= cx.now);
        if is_due && self.awaits_votes(cx, group) {
            self.patient_until = cx.now + ELECTION_TIME;
        } else if is_due && self.should_stand(cx, group) {
            self.stand(cx, group);
        } else if is_due && self.should_resign(cx, group) {
            self.back_off(cx);
            // A learner may have applied its promotion, though we have not.
            let others = group.members.iter().filter(|it| it.id != group.me);
            others.for_each(|it| group.tell(cx, it.id, Body::Resigned));
        }
    }

    /// Whether this epoch's election only waits for votes that are on their way to the drives.
    /// We then start no other and back no other, since its votes would only queue behind these.
    fn awaits_votes(&self, cx: &Context, group: &Group) -> bool {
        if Bug::ImpatientElections.is_planted() {
            return false;
        }
        if let Some(id) = group.unflushed_vote(cx) {
            return id == group.me
                || group.member(id).is_some_and(|it| cx.peers.reach(it).is_some());
        }
        // A voter that has refused may back us in another epoch, sooner than a slow one does in this.
        if !group.is_candidate() || group.was_refused_a_vote() {
            return false;
        }
        // It doubles with each epoch, for the delays that no peer reports.
        let doubling = 2u32.saturating_pow(self.candidacies.saturating_sub(1));
        let allowance = ELECTION_TIME.saturating_mul(doubling).min(STALL_MAX);
        // A stuck flush grows for as long as we wait, so it would never be overdue.
        group.reaches_majority(cx, |peer| {
            flush(peer.health()) < STUCK_AFTER
                && cx.now - self.requested_at < allowance + queue_time(peer)
        })
    }

    /// Decides whether a pre-vote goes on to the Raft library, which may then grant it.
    pub fn hear_pre_vote(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        sender: ShardId,
        envelope: &Envelope,
        request: VoteRequest,
    ) -> bool {
        if envelope.epoch <= group.epoch() {
            // It is behind, and will learn the epoch from the refusal.
            return true;
        }
        // A target that asks for votes has said that it no longer leads.
        self.lose(envelope.from);
        // An entry of a later epoch shows that ours was replaced. If it has been removed since, it
        // will never tell us, though its shard stays in touch.
        self.followed.take_if(|followed| followed.epoch < request.last.epoch);
        let can_elect = |peer| self.can_elect_with(cx, group, peer);
        if !self.wants_target(cx, group)
            || !cx.peers.get(sender).is_some_and(can_elect)
            || self.awaits_votes(cx, group)
        {
            return false;
        }
        self.hold_still(cx, group);
        // Both survivors notice at about the same time. If each backed the other they would split
        // the vote, so the better placed one answers by standing itself.
        // It must go by what it has told the other, or each could give way.
        let is_favourite = match group.is_pre_candidate() {
            true => group.is_favourite,
            false => Self::is_favourite(cx, group),
        };
        let ours =
            Rank::new(group.volume, group.me, group.log().last(), group.repaired, is_favourite);
        let theirs =
            Rank::new(group.volume, envelope.from, request.last, request.repaired, request.healthy);
        if ours > theirs && self.should_stand(cx, group) && cx.now >= self.patient_until {
            self.stand(cx, group);
            return false;
        }
        if group.log().last() <= request.last {
            if group.is_pre_candidate() {
                group.follow_nobody(cx, group.epoch());
            }
            self.candidate = None;
            self.be_patient(cx, group);
        }
        true
    }

    /// Decides whether a vote goes on to the Raft library.
    pub fn hear_vote_reply(
        &mut self,
        cx: &mut Context,
        group: &Group,
        (voter, epoch): (ReplicaId, Epoch),
        round: Round,
        granted: bool,
    ) -> bool {
        let is_ours = group.is_candidate() && epoch == group.epoch();
        let may_win = group.has_majority(|it| it.id != voter && cx.peers.reach(it).is_some());
        if is_ours && round == Round::Vote && !granted && !may_win {
            self.patient_until = self.patient_until.min(cx.jittered(JITTER..=ELECTION_TIME));
        }
        // The target may have come back while the pre-vote was on its way.
        round == Round::Vote || !granted || self.should_stand(cx, group)
    }

    /// This replica has begun a real election.
    pub fn note_candidacy(&mut self, cx: &mut Context, group: &Group) {
        (self.candidacies, self.requested_at) = (self.candidacies.saturating_add(1), cx.now);
        self.be_patient(cx, group);
    }

    /// A replica on this shard has begun a real election.
    pub fn hear_candidate(&mut self, cx: &mut Context, group: &Group, shard: ShardId) {
        self.be_patient(cx, group);
        self.candidate = Some(shard);
    }

    /// A candidate asks for a vote that we can't give, since our log is longer. A voter whose log is stuck
    /// may have backed it in the pre-vote, but can flush no vote. Such an election is not waited for.
    pub fn hear_outrun_candidate(&mut self, cx: &Context, group: &Group, candidate: ReplicaId) {
        let mut others = group.other_voters().filter(|it| it.id != candidate);
        if others.all(|it| is_stuck(cx, it))
            && flush(cx.health()) < STUCK_AFTER
            && !group.is_candidate()
        {
            self.patient_until = self.patient_until.min(cx.now);
        }
    }

    /// Gives a real election, which has just begun here, the time to finish.
    pub fn be_patient(&mut self, cx: &mut Context, group: &Group) {
        let time = self.election_time(cx, group);
        // A slow election is worth the time to ask again for a vote that was lost at its very end.
        let time = time + if time >= LASTING { LASTING } else { Duration::ZERO };
        self.patient_until = cx.jittered(time..=time + ELECTION_TIME.min(time / 2));
        self.repeat_at = cx.now + LASTING / 2;
    }

    /// Whether the chooser would have this replica, of the voters that are in touch.
    fn is_favourite(cx: &Context, group: &Group) -> bool {
        let voters = group.members.iter().filter(|it| it.is_voter());
        let candidates = SmallVec::<[_; 4]>::from_iter(voters.filter_map(|it| {
            let lot = lot(group.volume, it.id, group.log().last());
            Some(Candidate { lot, ..group.candidate(cx, it)? })
        }));
        chooser::is_favourite(cx.now, &group.tenures, group.me, &candidates)
    }

    fn should_stand(&self, cx: &Context, group: &Group) -> bool {
        // A replica with data still to fetch would be no better than a target that is only sick.
        let may_stand =
            self.target(cx, group).is_none() || (group.repaired && self.wants_target(cx, group));
        !group.leads()
            && may_stand
            && cx.now >= group.stands_aside_until
            && group.is_eligible()
            && group.log().last() >= group.recovery_point
            && group.reaches_majority(cx, |peer| self.can_elect_with(cx, group, peer))
    }

    /// A target is demoted before it hands over. If its successor then fails to win, the voters may
    /// still follow it, since its shard stays in touch. So it is if it gives way while it regains its vote.
    fn should_resign(&self, cx: &Context, group: &Group) -> bool {
        !group.leads()
            && self.target(cx, group).is_none()
            && group
                .member(group.me)
                .is_some_and(|me| matches!(me.role, MemberRole::Demoted | MemberRole::Incoming))
            && group.members.iter().any(|it| it.id != group.me && cx.peers.reach(it).is_some())
    }

    /// Whether we have heard the peer well enough to know that it is the target that is missing.
    fn can_elect_with(&self, cx: &Context, group: &Group, peer: &Peer) -> bool {
        // One that stalls is lost and found again and again, and counts from the first time.
        let found_at =
            peer.found_at().min(self.met_at.unwrap_or(cx.now)) + cx.peers.monitor().slack();
        // An overloaded link may never be steady, so that is not waited for without end.
        let is_overdue = |since: Time| cx.now >= since.max(found_at) + LASTING;
        // A volume that has never had a target has none to wait for.
        let is_new = group.log().last().index == 0;
        match peer.touch() {
            Touch::Lost => false,
            Touch::Recent => is_new || self.orphaned_at.is_some_and(is_overdue),
            Touch::Steady => true,
        }
    }

    fn back_off(&mut self, cx: &mut Context) {
        let wait = backoff(JITTER, self.tries);
        self.stand_at = Some(cx.jittered(wait..=wait * 2));
        self.tries += 1;
    }

    fn stand(&mut self, cx: &mut Context, group: &mut Group) {
        self.candidate = None;
        // The target has had its time to be heard, and gets no more if a voter is lost and found.
        self.met_at = Some(Time(0));
        self.back_off(cx);
        self.hold_still(cx, group);
        self.cause = match self.followed {
            _ if group.log().last().index == 0 => Cause::Founded,
            Some(old) if cx.peers.life(old.shard) != old.life => Cause::TargetRestarted,
            Some(old) if cx.peers.touch(old.shard) == Touch::Lost => Cause::TargetLost,
            Some(old) => (self.sickness(cx, group))
                .map_or(Cause::NoTarget, |diagnosis| Cause::TargetSick(old.shard, diagnosis)),
            None => Cause::NoTarget,
        };
        group.is_favourite = Self::is_favourite(cx, group);
        // A lone voter wins on the spot, and the library wants a leader's log flushed.
        let is_flushed = group.is_flushed();
        if is_flushed || group.other_voters().next().is_some() {
            group.stand(cx);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slow_flushes(is_overloaded: bool) -> Ailment {
        let diagnosis =
            Diagnosis { symptom: Symptom::Flush, latency_us: 50_000, peers_latency_us: 1000 };
        Ailment { diagnosis, latency: Duration::from_millis(50), is_overloaded }
    }

    #[test]
    fn trouble_that_followed_a_volume_is_forgotten_once_its_target_has_long_been_well() {
        let (load, followed_at) = (slow_flushes(true), Time(0) + RECENT / 2);
        let mut escape = Escape::after(None, Time(0), Epoch(2), load);
        assert!(!escape.explains(Time(0) + RECENT, slow_flushes(false)));

        escape.note_sickness(followed_at, load);
        assert!(escape.explains(followed_at + HOLD_DOWN_MAX / 2, load));
        assert!(!escape.explains(followed_at + HOLD_DOWN_MAX, load));
    }

    #[test]
    fn trouble_that_is_not_seen_to_be_load_moves_a_volume_ever_more_rarely() {
        let (ailment, mut escape, mut moves) = (slow_flushes(false), None, 0);
        for now in (0..3600).map(|second| Time(0) + second * LASTING) {
            if !escape.is_some_and(|it: Escape| it.explains(now, ailment)) {
                moves += 1;
                escape = Some(Escape::after(escape, now, Epoch(moves), ailment));
            }
        }
        assert_eq!(moves, 9);
    }
}
