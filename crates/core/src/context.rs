//! All that a shard's replicas share: the store, the peers, the clock, budgets and outgoing
//! messages.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use baton_proto::admin::{AdminMessage, Takeover};
use baton_proto::health::Verdict;
use baton_proto::peer::{Body, Envelope, Health, PeerMessage, Space};
use baton_proto::{BootId, ControlId, DiskId, Member, Message, Output, Party, Position, Reply};
use baton_proto::{Generation, NodeId, Record, Request, ShardId, Stamp, Time, VolumeId};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::absences::Absences;
use crate::agenda::Agenda;
use crate::flow::{
    Account, Backlogs, Budget, DeferredCopies, FarEnd, LongReads, Memory, PathId, Repairs,
    Scheduler, Sharing,
};
use crate::identity::{Bookmark, Identity, Witness};
use crate::need::Need;
use crate::outlook::Outlook;
use crate::peers::Peers;
use crate::rereads::Rereads;
use crate::store::{Store, Ticket};
use crate::tuning::{HISTORY_MAX, LIST_MAX};

/// Counts since the shard started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub reads: u64,
    /// Turns that volumes have waited for to begin a long read.
    pub paced_reads: u64,
    pub writes: u64,
    pub fenced_writes: u64,
    pub relayed: u64,
    /// Elections won.
    pub elections: u64,
    pub transfers: u64,
    /// Voters that targets here have begun to demote for being away.
    pub demotions: u64,
    /// Demoted members that have been given the vote of one that is gone for good.
    pub reinstatements: u64,
    pub snapshots_installed: u64,
    pub repaired_blocks: u64,
    /// Extents that clones and reverted volumes have taken from their origins.
    pub filled_extents: u64,
    /// Reads refused because no replica had a good copy.
    pub damaged_reads: u64,
    /// Times that the disk was found to be old.
    pub quarantines: u64,
    /// Targets that stopped because an owner had seen an entry that they lack.
    pub halts: u64,
    /// Panics, each of which restarted one replica.
    pub panics: u64,
}

/// Who has sent a request, and where its reply goes.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub party: Party,
    pub volume: VolumeId,
    pub tag: u64,
    /// The shard that relayed the request.
    pub via: Option<ShardId>,
}

impl Caller {
    pub fn of(request: &Request, party: Party, via: Option<ShardId>) -> Self {
        Self { party, volume: request.volume, tag: request.tag, via }
    }

    pub fn account(self) -> Account {
        if self.via.is_some() { Account::Relayed(self.volume) } else { Account::Sender(self.party) }
    }
}

/// Something that may happen only once the store has flushed.
pub enum AfterFlush {
    /// A vote or an acknowledgement: a promise that a power cut must not take back.
    Send(ShardId, Envelope),
    /// A replica's own log is durable up to here.
    Logged(VolumeId, Stamp),
    /// The answer to a command.
    Done(ControlId, AdminMessage),
}

pub struct Context<S: ?Sized = dyn Store> {
    pub id: ShardId,
    pub now: Time,
    pub identity: Identity,
    pub peers: Peers,
    pub agenda: Agenda,
    pub absences: Absences,
    pub rereads: Rereads,
    pub outlook: Outlook,
    pub sharing: Sharing,
    pub long_reads: LongReads,
    pub stats: Stats,
    pub deferred_copies: DeferredCopies,
    /// When targets here lately withdrew the edge of a trim. A withdrawal loads its replica anew.
    pub edges_withdrawn_at: BTreeMap<VolumeId, Time>,
    scheduler: Scheduler,
    budget: Budget,
    backlogs: Backlogs,
    repairs: Repairs,
    health: Health,
    /// The last heartbeat that told of no shortage of room.
    had_room_at: Time,
    /// The last heartbeat that told of ample room, and the last that told of less.
    ample_at: Time,
    short_at: Option<Time>,
    /// The nodes that are drained or being removed, as a controller last said.
    drained: BTreeSet<NodeId>,
    outputs: VecDeque<Output>,
    /// What waits for the store to flush, in order of position.
    held: VecDeque<(Position, AfterFlush)>,
    /// The latest messages to or from removed replicas, oldest first. See `send_farewell`.
    farewells: VecDeque<(ShardId, Envelope)>,
    takeovers: VecDeque<Takeover>,
    last_generation: Generation,
    rng: Pcg64Mcg,
    last_ticket: Ticket,
    pub store: S,
}

impl<S: Store> Context<S> {
    pub fn new(
        id: ShardId,
        (mut store, bookmark): (S, Option<Bookmark>),
        seed: u64,
        now: Time,
        memory: Memory,
    ) -> Self {
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let (boot, spare) = (BootId(rng.random()), DiskId(rng.random()));
        let identity = Identity::start(&mut store, boot, spare, bookmark);
        Self {
            id,
            now,
            identity,
            peers: Peers::default(),
            absences: Absences::new(now),
            rereads: Rereads::default(),
            outlook: Outlook::default(),
            sharing: Sharing::new(now),
            long_reads: LongReads::default(),
            budget: Budget::new(memory),
            backlogs: Backlogs::new(memory),
            repairs: Repairs::default(),
            scheduler: Scheduler::new(now, memory),
            health: store.health(now),
            edges_withdrawn_at: BTreeMap::new(),
            had_room_at: now,
            ample_at: now,
            short_at: None,
            drained: BTreeSet::new(),
            stats: Stats::default(),
            deferred_copies: DeferredCopies::default(),
            outputs: VecDeque::new(),
            held: VecDeque::new(),
            farewells: VecDeque::new(),
            agenda: Agenda::default(),
            takeovers: VecDeque::new(),
            last_generation: Generation::default(),
            rng,
            last_ticket: 0,
            store,
        }
    }
}

impl<S: Store + ?Sized> Context<S> {
    /// On this shard itself.
    pub fn verdict(&self) -> Verdict {
        self.peers.monitor().verdict()
    }

    /// Whether there is room, in memory and in the store's log, for a target to log another write.
    pub fn may_admit_writes(&self) -> bool {
        self.budget.has_log_room() && self.store.takes_writes()
    }

    /// Whether some volume's turn has come, on a path or at the log. The store is asked only if one waits for it.
    pub fn may_call(&self) -> bool {
        self.may_resume_appends()
            || (self.scheduler.may_call(true) && self.scheduler.may_call(self.may_admit_writes()))
    }

    /// Whether the store's next room is owed to writes that are waiting for it.
    pub fn is_log_awaited(&self) -> bool {
        let is_any_waiting =
            !self.backlogs.is_empty() || self.scheduler.has_waiting(PathId::OWN_DRIVE);
        is_any_waiting && (!self.store.takes_writes() || self.may_resume_appends())
    }

    /// Whether there is room for a follower to log another write.
    pub fn takes_appends(&self) -> bool {
        self.store.takes_writes()
            && self.store.usage().backlog_bytes <= self.memory().backlog_bytes()
    }

    /// Whether there is room for this many edges of trims, if each takes a new unit. They may have
    /// more than a write, but leave what the store needs to commit.
    pub fn has_room_for_edges(&self, count: u64) -> bool {
        self.store.health(self.now).space < Space::Exhausted
            || self.store.has_room_for(count, count)
    }

    pub fn backlogs(&self) -> &Backlogs {
        &self.backlogs
    }

    pub fn backlogs_mut(&mut self) -> &mut Backlogs {
        &mut self.backlogs
    }

    pub fn may_resume_appends(&self) -> bool {
        !self.backlogs.is_empty() && self.takes_appends()
    }

    /// The shard has taken a read as a target, or a write as any member.
    pub fn note_request(&mut self, volume: VolumeId, bytes: usize) {
        self.sharing.note_request(volume, bytes);
        self.scheduler.note_request(bytes);
        self.peers.note_request(bytes);
    }

    pub fn scheduler(&self) -> &Scheduler {
        &self.scheduler
    }

    pub fn scheduler_mut(&mut self) -> &mut Scheduler {
        &mut self.scheduler
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    pub fn budget_mut(&mut self) -> &mut Budget {
        &mut self.budget
    }

    pub fn memory(&self) -> Memory {
        self.budget.memory()
    }

    pub fn repairs(&self) -> &Repairs {
        &self.repairs
    }

    pub fn repairs_mut(&mut self) -> &mut Repairs {
        self.agenda.stir();
        &mut self.repairs
    }

    /// The store's health, as of the last heartbeat.
    pub fn health(&self) -> Health {
        self.health
    }

    /// The longest wait at these members that sending less would not shorten: [`Health::late_ms`], or a
    /// peer's long pause. Zero if a majority has none. The cure for this shard's own pauses is another target.
    pub fn late_ms(&self, members: &[Member]) -> u16 {
        if !self.scheduler.is_any_late() {
            return 0;
        }
        let pause_ms =
            |it| if self.scheduler.is_unsteady() { 0 } else { self.peers.pauses(it).long_ms() };
        let of = |member: &Member| match member.shard == self.id {
            true => Some(self.health.late_ms),
            false => self.peers.reach(member).map(|it| it.health().late_ms.max(pause_ms(it))),
        };
        match baton_proto::is_quorum(members, |member| of(member) == Some(0)) {
            true => 0,
            false => members.iter().filter_map(of).max().unwrap_or(0),
        }
    }

    /// The least share of this shard and these members. One that is slow sets nobody's pace.
    pub fn share(&self, members: &[Member]) -> Option<u16> {
        let members = if self.peers.has_any_share() { members } else { &[] };
        let peers = members.iter().filter_map(|member| self.peers.reach(member));
        let shares = peers.filter(|peer| !peer.verdict().is_slow()).filter_map(|peer| peer.share());
        shares.chain(self.sharing.share()).min()
    }

    /// Called at each heartbeat.
    pub fn tick_scheduler(&mut self) {
        self.sharing.tick(self.now);
        let is_saturated = self.peers.monitor().is_saturated();
        let own = FarEnd::new(self.health, Duration::ZERO, is_saturated.then_some(Duration::ZERO));
        self.scheduler.tick(self.sharing.is_full_of_small(), own, |shard| {
            let peer = self.peers.get(shard)?;
            let bare = (is_saturated || peer.is_overloaded()).then(|| peer.bare_round_trip());
            Some(FarEnd {
                pauses: self.peers.pauses(peer),
                ..FarEnd::new(peer.health(), peer.round_trip(), bare)
            })
        });
        self.peers.note_outflows(|shard| self.scheduler.outflow(shard));
    }

    pub fn poll_health(&mut self) {
        self.health = self.store.health(self.now);
        if self.health.space < Space::Scarce {
            self.had_room_at = self.now;
        }
        match self.health.space {
            Space::Ample => self.ample_at = self.now,
            _ => self.short_at = Some(self.now),
        }
    }

    pub fn ample_at(&self) -> Time {
        self.ample_at
    }

    /// If it has ample room: how long since it lacked that.
    pub fn room_for(&self) -> Option<Duration> {
        let span = self.short_at.map_or(Duration::MAX, |at| self.now - at);
        (self.health.space == Space::Ample).then_some(span)
    }

    pub fn is_drained(&self, node: NodeId) -> bool {
        self.drained.contains(&node)
    }

    pub fn set_drained(&mut self, nodes: BTreeSet<NodeId>) {
        self.drained = nodes;
    }

    pub fn short_of_room_for(&self) -> Duration {
        self.now - self.had_room_at
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// The shard begins the fetch before this turn ends.
    pub fn need(&mut self, volume: VolumeId, need: Need) {
        self.agenda.push_need(volume, need);
    }

    /// Keeps the latest takeovers for the next report.
    pub fn note_takeover(&mut self, takeover: Takeover) {
        if self.takeovers.len() == HISTORY_MAX {
            self.takeovers.pop_front();
        }
        self.takeovers.push_back(takeover);
    }

    pub fn take_takeovers(&mut self) -> Vec<Takeover> {
        self.takeovers.drain(..).collect()
    }

    /// The highest generation that any replica here has seen.
    pub fn last_generation(&self) -> Generation {
        self.last_generation
    }

    pub fn note_generation(&mut self, generation: Generation) {
        self.last_generation = self.last_generation.max(generation);
    }

    /// Something that was held until the store had flushed no further than this.
    pub fn pop_held(&mut self, flushed: Position) -> Option<AfterFlush> {
        self.held.pop_front_if(|(at, _)| *at <= flushed).map(|(_, held)| held)
    }

    /// Ends the connections to the peers that no replica has needed since then.
    pub fn prune_peers(&mut self, since: Time) {
        self.outputs.extend(self.peers.prune(since).into_iter().map(Output::Forget));
    }

    pub fn redial_the_mute(&mut self) {
        self.outputs.extend(std::iter::from_fn(|| self.peers.poll_redial()).map(Output::Redial));
    }
}

impl Context {
    pub fn send(&mut self, to: Party, message: Message) {
        self.outputs.push_back(Output::Send(to, message));
    }

    pub fn send_peer(&mut self, to: ShardId, message: PeerMessage) {
        self.send(Party::Shard(to), Message::Peer(message));
    }

    pub fn send_envelope(&mut self, to: ShardId, mut envelope: Envelope) {
        if let Body::Appended(appended) = &mut envelope.body
            && let Some(life) = self.peers.life(to)
        {
            appended.mark = self.identity.mark_for(Witness::Peer(life.disk), self.store.flushed());
        }
        self.pass_on_marks(to, &envelope.body);
        if let Body::Recalled(_) = envelope.body {
            // The asker's run may be that of a copy, whose original we must be able to tell.
            let position = self.identity.save_witnessed_runs(&mut self.store);
            if position > self.store.flushed() {
                return self.hold(position, AfterFlush::Send(to, envelope));
            }
        }
        self.send_peer(to, PeerMessage::Replica(envelope));
    }

    /// Whoever learns of a change of members may get a vote by it, and must then be as good a witness
    /// as the voters before it. So our marks of the members' disks go ahead of that news.
    fn pass_on_marks(&mut self, to: ShardId, body: &Body) {
        let members = match body {
            Body::Snapshot(snapshot) => Some(&snapshot.state.members),
            Body::Append { entries, .. } => entries.iter().rev().find_map(|it| match &it.record {
                Record::Members(members) => Some(members),
                _ => None,
            }),
            _ => None,
        };
        let others = members.into_iter().flatten().filter(|it| it.shard != to);
        let mark = |it: &Member| Some((it.disk, self.identity.testimony(it.disk)?));
        let marks = Vec::from_iter(others.filter_map(mark));
        if !marks.is_empty() {
            self.send_peer(to, PeerMessage::Marks(marks));
        }
    }

    /// Sends a message to or from a replica that has been removed. Nobody will answer it, so it is
    /// sent again on each new connection, in case it was lost with the last.
    pub fn send_farewell(&mut self, to: ShardId, envelope: Envelope) {
        self.farewells.drain(..self.farewells.len().saturating_sub(LIST_MAX));
        self.farewells.push_back((to, envelope.clone()));
        self.send_envelope(to, envelope);
    }

    pub fn forget_farewells(&mut self, volume: VolumeId) {
        self.farewells.retain(|(_, envelope)| envelope.volume != volume);
    }

    pub fn repeat_farewells(&mut self, to: ShardId) {
        for (_, envelope) in self.farewells.iter().filter(|(shard, _)| *shard == to) {
            let message = Message::Peer(PeerMessage::Replica(envelope.clone()));
            self.outputs.push_back(Output::Send(Party::Shard(to), message));
        }
    }

    pub fn send_once_flushed(&mut self, position: Position, to: ShardId, envelope: Envelope) {
        if position <= self.store.flushed() {
            self.send_envelope(to, envelope);
        } else {
            self.hold(position, AfterFlush::Send(to, envelope));
        }
    }

    pub fn hold(&mut self, position: Position, held: AfterFlush) {
        if self.held.back().is_none_or(|(last, _)| *last <= position) {
            return self.held.push_back((position, held));
        }
        let at = self.held.partition_point(|(earlier, _)| *earlier <= position);
        self.held.insert(at, (position, held));
    }

    pub fn reply(&mut self, caller: Caller, reply: Reply) {
        match caller.via {
            None => self.send(caller.party, Message::Reply(reply)),
            Some(via) => self.send_peer(via, PeerMessage::Relayed { origin: caller.party, reply }),
        }
    }

    /// Keeps heartbeats going with this shard, until no replica has needed it for a while.
    pub fn need_peer(&mut self, shard: ShardId) {
        if shard != self.id && self.peers.need(self.now, shard) {
            self.outputs.push_back(Output::Connect(shard));
        }
    }

    pub fn renew_identity(&mut self) {
        self.identity.renew(&mut self.store, DiskId(self.rng.random()));
    }

    pub fn drop_held(&mut self) {
        self.held.clear();
    }

    pub fn disk(&self) -> DiskId {
        self.identity.disk()
    }

    /// Whether this member is the one on our shard and disk.
    pub fn is_home_of(&self, member: &Member) -> bool {
        (member.shard, member.disk) == (self.id, self.disk())
    }

    pub fn ticket(&mut self) -> Ticket {
        self.last_ticket += 1;
        self.last_ticket
    }

    /// The end of a wait whose length is drawn from this range.
    pub fn jittered(&mut self, wait: RangeInclusive<Duration>) -> Time {
        let (earliest, latest) = (self.now + *wait.start(), self.now + *wait.end());
        Time(self.rng.random_range(earliest.0..=latest.0))
    }
}
