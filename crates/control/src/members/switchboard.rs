//! The way to each member, and the calls that are under way. It has no sockets and reads no clock.
//!
//! A member is reached directly if this controller is its gateway, and otherwise through the peer
//! that is ([`baton_proto::gateway`]). A call outlives its route: it is sent again on the next.
//!
//! ```text
//!                     its last gateway is lost
//!  absent ──▶ linked ─────────────────────────▶ redialling ──▶ absent, if that takes too long
//!     ▲        │  ▲                                 │
//!     └────────┘  └─────────────────────────────────┘
//!   its last gateway          a gateway has it again
//!   says that it has left
//! ```

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_proto::admin::{AdminMessage, Command, Report};
use baton_proto::gateway::{ControlMessage, Forwarded, Gossip};
use baton_proto::limits::{GATEWAY_HEARTBEAT_INTERVAL, GATEWAY_SILENCE};
use baton_proto::{ControlId, HostId, Identity, Message, NodeId, Party, Reply, ShardId, Time};
use tokio::sync::oneshot;

use super::latency::STALL;
use super::screening::screen;

/// A member that owes an answer, and has said nothing at all for this long, is not waited for.
const SILENCE: Duration = Duration::from_millis(300);
/// How often a shard that owes an answer is pinged.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// How often each host is asked for a sign of life. An idle one says nothing by itself.
const ROLL_CALL_INTERVAL: Duration = Duration::from_secs(2);
/// A host that has let this many roll calls pass has been silent for as long as a stall takes.
const ROLL_CALLS_MISSED_MAX: u64 = STALL.as_secs() / ROLL_CALL_INTERVAL.as_secs();
/// How long the members of a lost gateway have to find another.
const REDIAL_TIME: Duration = GATEWAY_SILENCE.saturating_mul(2);
/// How long an agent's successor has to dial. A handover closes the agent's connection, as a crash does.
const HANDOVER_TIME: Duration = Duration::from_secs(3);
/// Keeps a list of members well within a frame.
const LINKED_MAX: usize = 64 * 1024;
/// How many of the peers' calls a host may leave unanswered before the oldest is forgotten.
const OWED_MAX: usize = 4096;

/// What has a connection of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Machine {
    Node(NodeId),
    Host(HostId),
}

/// What has happened unasked.
#[derive(Debug, PartialEq)]
pub enum Notice {
    /// This controller has become the machine's gateway.
    Connected(Machine, Identity),
    Disconnected(Machine),
    /// By a member whose gateway this controller is. A node speaks as its first shard.
    Said(Party, AdminMessage),
    Gossip(ControlId, Gossip),
    /// No controller reaches the member any more.
    Lost(Party),
}

/// What the endpoint is to do.
#[derive(Debug, PartialEq)]
pub enum Action {
    Send(Party, Message),
    Disconnect(Party),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Route {
    Direct,
    Via(ControlId),
}

#[derive(Default)]
struct Member {
    /// The best last: the direct one, or else the newest. There is none while it is redialling.
    routes: Vec<Route>,
    calls: HashMap<u64, (ControlMessage, oneshot::Sender<ControlMessage>)>,
    /// When the first call was made since the member last said anything.
    unheard_since: Option<Time>,
    pinged: Time,
    /// A host's: the tags of the roll calls, and of the peers' calls, that it has yet to answer.
    owed: VecDeque<u64>,
    /// A host's, since it last said anything. A time would count this controller's own pauses too.
    roll_calls: u64,
}

struct Peer {
    tag_prefix: Option<u32>,
    heard: Time,
}

pub struct Switchboard {
    tag_prefix: u32,
    last_tag: u32,
    /// Those whose gateway this is, each with its members that have been heard from.
    machines: HashMap<Machine, BTreeSet<Party>>,
    members: HashMap<Party, Member>,
    /// The members that have no route, and until when they are expected back.
    redialling: HashMap<Party, Time>,
    /// The hosts that have just hung up, and until when a successor may be starting.
    hung_up: HashMap<Party, Time>,
    peers: HashMap<ControlId, Peer>,
    /// Machines are sent heartbeats until then.
    fit_until: Time,
    next_heartbeat: Time,
    next_roll_call: Time,
    /// Each stems from an admitted call or from a message that was read, and those are bounded.
    actions: Vec<Action>,
    notices: Vec<Notice>,
}

impl Machine {
    /// Its end of its connection.
    pub fn party(self) -> Party {
        match self {
            Self::Node(node) => Party::Shard(ShardId { node, index: 0 }),
            Self::Host(host) => Party::Host(host),
        }
    }

    pub fn of(member: Party) -> Option<Self> {
        match member {
            Party::Shard(shard) => Some(Self::Node(shard.node)),
            Party::Host(host) => Some(Self::Host(host)),
            Party::Control(_) => None,
        }
    }

    fn at(connection: Party) -> Option<Self> {
        Self::of(connection).filter(|machine| machine.party() == connection)
    }
}

impl Switchboard {
    /// `seed` must be random, since a member may still answer a call of this controller's last run.
    pub fn new(seed: u64) -> Self {
        Self {
            tag_prefix: (seed >> u32::BITS) as u32,
            last_tag: seed as u32,
            machines: HashMap::new(),
            members: HashMap::new(),
            redialling: HashMap::new(),
            hung_up: HashMap::new(),
            peers: HashMap::new(),
            fit_until: Time(0),
            next_heartbeat: Time(0),
            next_roll_call: Time(0),
            actions: Vec::new(),
            notices: Vec::new(),
        }
    }

    pub fn is_up(&self, member: Party) -> bool {
        self.members.contains_key(&member)
    }

    pub fn is_responsive(&self, now: Time, member: Party) -> bool {
        let is_silent = |it: &Member| it.unheard_since.is_some_and(|since| now - since > SILENCE);
        self.members.get(&member).is_some_and(|it| !is_silent(it))
    }

    /// The host is down, but so lately that its agent may be handing over.
    pub fn may_hand_over(&self, host: Party) -> bool {
        self.hung_up.contains_key(&host)
    }

    /// The host is up, but its agent has long ignored the roll calls.
    pub fn is_frozen(&self, host: HostId) -> bool {
        self.members.get(&Party::Host(host)).is_some_and(|it| it.roll_calls > ROLL_CALLS_MISSED_MAX)
    }

    pub fn hears(&self, peer: ControlId) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.tag_prefix.is_some())
    }

    pub fn machines(&self) -> impl ExactSizeIterator<Item = Machine> {
        self.machines.keys().copied()
    }

    pub fn members(&self) -> impl Iterator<Item = Party> {
        self.members.keys().copied()
    }

    /// Begins a call, which [`hang_up`](Self::hang_up) must end. `None` if the member is not up.
    pub fn call(
        &mut self,
        now: Time,
        member: Party,
        message: impl FnOnce(u64) -> ControlMessage,
    ) -> Option<(u64, oneshot::Receiver<ControlMessage>)> {
        let tag = self.new_tag();
        let callee = self.members.get_mut(&member)?;
        let (message, (answer, answered)) = (message(tag), oneshot::channel());
        callee.calls.insert(tag, (message.clone(), answer));
        callee.unheard_since.get_or_insert(now);
        self.send(member, message);
        Some((tag, answered))
    }

    pub fn hang_up(&mut self, member: Party, tag: u64) {
        self.members.get_mut(&member).map(|it| it.calls.remove(&tag));
    }

    /// Pings a shard that owes an answer, to tell one that is slow from one that is gone.
    pub fn probe(&mut self, now: Time, member: Party) {
        if let (Party::Shard(_), Some(shard)) = (member, self.members.get_mut(&member)) {
            let since = *shard.unheard_since.get_or_insert(now);
            if now - since < SILENCE && now - shard.pinged >= PROBE_INTERVAL {
                shard.pinged = now;
                self.send(member, ControlMessage::Ping);
            }
        }
    }

    /// Asks each host for a sign of life, if it is time to. It sends a command that every agent
    /// answers at once, since a gateway passes on no host's `Pong`.
    pub fn call_roll(&mut self, now: Time) {
        if now < self.next_roll_call {
            return;
        }
        self.next_roll_call = now + ROLL_CALL_INTERVAL;
        let call = AdminMessage::Command { tag: self.new_tag(), command: Command::Exports };
        let call = ControlMessage::Admin(call);
        for host in Vec::from_iter(self.members().filter(|it| matches!(it, Party::Host(_)))) {
            self.members.entry(host).and_modify(|it| it.roll_calls += 1);
            if self.is_gateway_of(host) {
                self.note_owed(host, &call);
            }
            self.send(host, call.clone());
        }
    }

    /// Sends a message that has no answer, if the member has a route.
    pub fn send(&mut self, member: Party, message: ControlMessage) {
        let route = self.members.get(&member).and_then(|it| it.routes.last());
        self.actions.extend(route.map(|route| route.carry(member, message)));
    }

    /// A node passes the message to all of its shards.
    pub fn tell(&mut self, machine: Machine, message: AdminMessage) {
        self.actions.push(Action::Send(machine.party(), Message::Admin(message)));
    }

    pub fn gossip(&mut self, gossip: &Gossip) {
        self.actions.extend(self.peers.keys().map(|&peer| gossip_to(peer, gossip.clone())));
    }

    /// Passes a report on to the peers that the shard does not report to itself. Machines connect to
    /// several when controllers are overloaded, and that must not add to the load.
    pub fn share_report(&mut self, shard: ShardId, report: &Report) {
        let Some(Member { routes, .. }) = self.members.get(&Party::Shard(shard)) else { return };
        // Otherwise the peers have been told that it has left, and the report would revive it.
        if routes.contains(&Route::Direct) {
            let others = self.peers.keys().filter(|&&peer| !routes.contains(&Route::Via(peer)));
            let gossip = || Gossip::Report(shard, Box::new(report.clone()));
            self.actions.extend(others.map(|&peer| gossip_to(peer, gossip())));
        }
    }

    /// Machines look for another gateway unless this is called again before `until`.
    pub fn stay_fit(&mut self, now: Time, until: Time) {
        if mem::replace(&mut self.fit_until, until) <= now {
            self.next_heartbeat = now;
        }
    }

    pub fn handle_up(&mut self, now: Time, connection: Party, identity: Identity) {
        if let Party::Control(peer) = connection {
            self.peers.insert(peer, Peer { tag_prefix: None, heard: now });
            self.actions.push(gossip_to(peer, Gossip::Heartbeat { tag_prefix: self.tag_prefix }));
            let members: Vec<_> = self.machines.values().flatten().copied().collect();
            let lists = members.chunks(LINKED_MAX).map(|some| Gossip::Linked(some.into()));
            self.actions.extend(lists.map(|list| gossip_to(peer, list)));
        } else if let Some(machine) = Machine::at(connection) {
            self.machines.insert(machine, BTreeSet::new());
            self.notices.push(Notice::Connected(machine, identity));
            if now < self.fit_until {
                self.tell(machine, AdminMessage::Heartbeat);
            }
            if let Machine::Host(_) = machine {
                self.link_directly(machine, connection);
            }
        }
    }

    pub fn handle_down(&mut self, now: Time, connection: Party) {
        if let Party::Control(peer) = connection {
            self.lose_peer(now, peer);
        } else if let Some(machine) = Machine::at(connection)
            && let Some(members) = self.machines.remove(&machine)
        {
            self.notices.push(Notice::Disconnected(machine));
            members.iter().for_each(|&member| self.unlink(now, member, Route::Direct));
            self.gossip(&Gossip::Unlinked(members.into_iter().collect()));
        }
    }

    pub fn handle_message(&mut self, now: Time, connection: Party, message: Message) {
        if let Party::Control(peer) = connection {
            return self.hear_peer(now, peer, message);
        }
        let Some(machine) = Machine::at(connection) else { return };
        match (machine, message) {
            (Machine::Node(_), Message::Forwarded(forwarded)) => {
                if Machine::of(forwarded.member) == Some(machine) {
                    self.link_directly(machine, forwarded.member);
                    self.hear_member(forwarded.member, forwarded.message);
                }
            }
            (Machine::Node(_), Message::Admin(said)) => {
                self.notices.push(Notice::Said(connection, said));
            }
            (Machine::Node(_), _) => {}
            (Machine::Host(host), message) => match screen(message).map(ControlMessage::Admin) {
                Some(said)
                    if answered_tag(&said).is_none_or(|it| self.take_owed(connection, it)) =>
                {
                    self.hear_member(connection, said);
                }
                // Its caller may have given up.
                Some(_) => {}
                None => tracing::warn!(member = %host, "a message out of place"),
            },
        }
    }

    /// Call it only when what has arrived has been handled, or a stall of our own would look like
    /// the peers' silence.
    pub fn handle_timeout(&mut self, now: Time) {
        if now < self.next_heartbeat {
            return;
        }
        self.next_heartbeat = now + GATEWAY_HEARTBEAT_INTERVAL;
        self.gossip(&Gossip::Heartbeat { tag_prefix: self.tag_prefix });
        if now < self.fit_until {
            let heartbeat = || Message::Admin(AdminMessage::Heartbeat);
            self.actions
                .extend(self.machines.keys().map(|it| Action::Send(it.party(), heartbeat())));
        }
        let silent = self.peers.iter().filter(|(_, peer)| now - peer.heard > GATEWAY_SILENCE);
        self.actions.extend(silent.map(|(&peer, _)| Action::Disconnect(Party::Control(peer))));
        self.hung_up.retain(|_, until| now < *until);
        for (member, _) in self.redialling.extract_if(|_, until| *until <= now) {
            self.members.remove(&member);
            self.notices.push(Notice::Lost(member));
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if self.has_actions() { Time(0) } else { self.next_heartbeat }
    }

    pub fn has_actions(&self) -> bool {
        !self.actions.is_empty()
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        mem::take(&mut self.actions)
    }

    pub fn take_notices(&mut self) -> Vec<Notice> {
        mem::take(&mut self.notices)
    }

    fn new_tag(&mut self) -> u64 {
        self.last_tag = self.last_tag.wrapping_add(1);
        u64::from(self.tag_prefix) << u32::BITS | u64::from(self.last_tag)
    }

    fn is_gateway_of(&self, member: Party) -> bool {
        self.members.get(&member).is_some_and(|it| it.routes.last() == Some(&Route::Direct))
    }

    fn note_owed(&mut self, member: Party, call: &ControlMessage) {
        if let (Party::Host(_), ControlMessage::Admin(AdminMessage::Command { tag, .. })) =
            (member, call)
            && let Some(Member { owed, .. }) = self.members.get_mut(&member)
        {
            owed.drain(..(owed.len() + 1).saturating_sub(OWED_MAX));
            owed.push_back(*tag);
        }
    }

    /// Whether a host may answer with this tag. It could otherwise fill our connections to the peers.
    fn take_owed(&mut self, host: Party, tag: u64) -> bool {
        let Some(Member { owed, calls, .. }) = self.members.get_mut(&host) else { return false };
        let at = owed.iter().position(|it| *it == tag);
        at.and_then(|at| owed.remove(at)).is_some() || calls.contains_key(&tag)
    }

    /// A message from a member whose gateway this is.
    fn hear_member(&mut self, member: Party, message: ControlMessage) {
        let prefix = answered_tag(&message).map(|tag| (tag >> u32::BITS) as u32);
        for (&id, peer) in &self.peers {
            // A pong has no tag, and tells any controller that the shard lives.
            if message == ControlMessage::Pong || (prefix.is_some() && prefix == peer.tag_prefix) {
                self.actions.push(Route::Via(id).carry(member, message.clone()));
            }
        }
        match message {
            ControlMessage::Admin(said) if prefix.is_none() => {
                self.note_life(member);
                self.notices.push(Notice::Said(member, said));
            }
            answer => self.take_answer(member, answer),
        }
    }

    fn hear_peer(&mut self, now: Time, id: ControlId, message: Message) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.heard = now;
        match message {
            Message::Forwarded(forwarded) => {
                let Forwarded { member, message } = *forwarded;
                if message == ControlMessage::Pong || answered_tag(&message).is_some() {
                    self.take_answer(member, message);
                } else if self.is_gateway_of(member) && is_call(&message) {
                    self.note_owed(member, &message);
                    self.send(member, message);
                }
            }
            Message::Gossip(gossip) => match *gossip {
                Gossip::Heartbeat { tag_prefix } => peer.tag_prefix = Some(tag_prefix),
                Gossip::Linked(some) => {
                    some.into_iter().for_each(|it| self.link(it, Route::Via(id)))
                }
                Gossip::Unlinked(some) => {
                    some.into_iter().for_each(|it| self.unlink(now, it, Route::Via(id)));
                }
                gossip => {
                    if let Gossip::Report(shard, _) = gossip {
                        self.note_life(Party::Shard(shard));
                    }
                    self.notices.push(Notice::Gossip(id, gossip));
                }
            },
            _ => {}
        }
    }

    fn take_answer(&mut self, member: Party, message: ControlMessage) {
        let Some(callee) = self.note_life(member) else { return };
        if let Some((_, caller)) = answered_tag(&message).and_then(|tag| callee.calls.remove(&tag))
        {
            // It may have given up a moment ago.
            drop(caller.send(message));
        }
    }

    fn note_life(&mut self, member: Party) -> Option<&mut Member> {
        let member = self.members.get_mut(&member)?;
        (member.unheard_since, member.roll_calls) = (None, 0);
        Some(member)
    }

    fn link_directly(&mut self, machine: Machine, member: Party) {
        if self.machines.get_mut(&machine).is_some_and(|members| members.insert(member)) {
            self.gossip(&Gossip::Linked(vec![member]));
            self.link(member, Route::Direct);
        }
    }

    fn link(&mut self, member: Party, route: Route) {
        self.redialling.remove(&member);
        self.hung_up.remove(&member);
        self.members.entry(member).or_default();
        self.reroute(member, |routes| {
            routes.retain(|&other| other != route);
            routes.push(route);
            routes.sort_by_key(|&route| route == Route::Direct);
        });
    }

    /// The member itself has closed that connection, or has died.
    fn unlink(&mut self, now: Time, member: Party, route: Route) {
        if self.reroute(member, |routes| routes.retain(|&other| other != route)) {
            if let Party::Host(_) = member {
                self.hung_up.insert(member, now + HANDOVER_TIME);
            }
            self.members.remove(&member);
            self.notices.push(Notice::Lost(member));
        }
    }

    fn lose_peer(&mut self, now: Time, peer: ControlId) {
        self.peers.remove(&peer);
        for member in self.members.keys().copied().collect::<Vec<_>>() {
            if self.reroute(member, |routes| routes.retain(|&route| route != Route::Via(peer))) {
                self.redialling.insert(member, now + REDIAL_TIME);
            }
        }
    }

    /// Changes a member's routes, and sends its calls again if the best is now another. Returns
    /// whether the change took its last route.
    fn reroute(&mut self, party: Party, change: impl FnOnce(&mut Vec<Route>)) -> bool {
        let Some(member) = self.members.get_mut(&party) else { return false };
        let old = member.routes.last().copied();
        change(&mut member.routes);
        let Some(&new) = member.routes.last() else { return old.is_some() };
        if Some(new) != old {
            (member.unheard_since, member.roll_calls) = (None, 0);
            let calls = member.calls.values().map(|(message, _)| new.carry(party, message.clone()));
            self.actions.extend(calls);
        }
        false
    }
}

impl Route {
    fn carry(self, member: Party, message: ControlMessage) -> Action {
        match (self, member) {
            (Self::Via(peer), _) => {
                Action::Send(Party::Control(peer), Forwarded::wrap(member, message))
            }
            (Self::Direct, Party::Shard(shard)) => {
                Action::Send(Machine::Node(shard.node).party(), Forwarded::wrap(member, message))
            }
            (Self::Direct, _) => Action::Send(member, message.into()),
        }
    }
}

fn gossip_to(peer: ControlId, gossip: Gossip) -> Action {
    Action::Send(Party::Control(peer), Message::Gossip(Box::new(gossip)))
}

/// Whether a peer may send it by way of this gateway. A host believes what its gateway says about
/// certificates and members, and can't tell who said it first.
fn is_call(message: &ControlMessage) -> bool {
    use AdminMessage::{Command, Witness};
    matches!(
        message,
        ControlMessage::Request(_)
            | ControlMessage::Ping
            | ControlMessage::Admin(Command { .. } | Witness { .. })
    )
}

/// The tag of the call that the message answers, if it is an answer.
fn answered_tag(message: &ControlMessage) -> Option<u64> {
    match message {
        ControlMessage::Reply(Reply { tag, .. })
        | ControlMessage::Admin(AdminMessage::Done { tag, .. }) => Some(*tag),
        _ => None,
    }
}

#[cfg(test)]
mod tests;
