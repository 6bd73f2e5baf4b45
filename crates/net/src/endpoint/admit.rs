//! How an endpoint's connections, its lines, open and close: dialling, accepting, greetings, and
//! keeping one line for each party.

use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;

use baton_proto::limits::{BULK_BYTES_MIN, FRAME_BYTES_MAX, REDIAL_TIME};
use baton_proto::{Identity, Link, NodeId, Party, Role, ShardId, Time, Version};
use mio::net::TcpStream;
use mio::{Interest, Token};
use tracing::{debug, info, warn};

use super::watch::{SWEEP_INTERVAL, Watch};
use super::{Endpoint, Event, Line, Readable, Stage};
use crate::connection::Connection;
use crate::dial::{Connect, Goal};
use crate::fault::Fault;
use crate::greeting::{Greeting, Hello, Refusal};
use crate::tls::{Ticket, Tls};
use crate::{Directory, NEVER, socket};

/// A step of a handshake takes as long as dozens of requests, so a storm of them is spread out.
const HANDSHAKE_STEPS_PER_TURN: usize = 4;
/// A turn that has read this much gets one step more, which takes about as long to serve. Otherwise
/// the first hosts to return from a glitch would make turns so long that the last could not get in.
const BYTES_PER_STEP: usize = 8 * 1024;
const ACCEPTS_PER_TURN: usize = 32;
/// More than this many handshakes wait in the kernel's backlog.
const HANDSHAKES_MAX: usize = 1024;
/// A message can take forty times its frame in memory, so a host's are kept short: those to a shard,
/// apart from their bulk, and those to a controller.
const REQUEST_FRAME_BYTES_MAX: usize = 2 * BULK_BYTES_MIN;
const ANSWER_FRAME_BYTES_MAX: usize = FRAME_BYTES_MAX / 4;

impl Endpoint {
    /// A turn's worth of opening lines.
    pub(super) fn admit(&mut self, bytes_read: usize) {
        let extra = bytes_read / BYTES_PER_STEP;
        for token in mem::take(&mut self.connected) {
            if let Some((goal, connect)) = self.dials.finish(self.now, token) {
                self.handle_connect(token, goal, connect);
            }
        }
        for goal in self.dials.take_due(self.now) {
            self.dial(goal);
        }
        for _ in 0..ACCEPTS_PER_TURN * self.turn_length() + extra {
            if self.now < self.next_accept() {
                break;
            }
            self.accept_at = self.accept();
        }
        for _ in 0..HANDSHAKE_STEPS_PER_TURN * self.turn_length() + extra {
            let Readable { dialled, strangers, .. } = &mut self.readable;
            let Some(token) = dialled.pop_front().or_else(|| strangers.pop_front()) else { break };
            self.read(token);
        }
    }

    pub(super) fn next_accept(&self) -> Time {
        if self.revocations.is_waiting() { NEVER } else { self.accept_at }
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.lines.len() - self.parties.len() >= HANDSHAKES_MAX
    }

    fn dial(&mut self, goal: Goal) {
        let address = match goal {
            Goal::Controller(address) => Some(address),
            Goal::Shard(shard) => self.directory.as_ref().and_then(|known| known.address(shard)),
        };
        let Some(address) = address else { return };
        match socket::connect(self.place.address, address).and_then(|new| self.register(new)) {
            Ok((token, stream)) => self.dials.started(self.now, goal, token, stream),
            Err(error) => {
                warn!(from = %self.place.address, to = %address, %error, "can't dial");
                self.dials.failed(self.now, goal, &error);
            }
        }
    }

    /// Opens a second line beside one that is up. `dials` learns of it only if it comes up too.
    /// With none up, it only hastens the next dial.
    #[cold]
    pub(super) fn redial(&mut self, shard: ShardId) {
        let goal = Goal::Shard(shard);
        self.dials.hasten(goal);
        if self.dials.connection(goal).is_some_and(|token| self.lines[&token].party().is_some()) {
            self.dial_once(shard);
        }
    }

    /// Opens a line that is not dialled again if it fails. Returns whether it has.
    pub(super) fn dial_once(&mut self, shard: ShardId) -> bool {
        if let Some(address) = self.directory.as_ref().and_then(|known| known.address(shard))
            && let Ok((token, stream)) =
                socket::connect(self.place.address, address).and_then(|new| self.register(new))
        {
            self.open(token, stream, address, Some(Goal::Shard(shard)));
            return true;
        }
        false
    }

    fn handle_connect(&mut self, token: Token, goal: Goal, connect: Connect) {
        match (connect, goal) {
            (Connect::Made(stream, address), _) => {
                if matches!(goal, Goal::Controller(_)) && !self.has_controller() {
                    self.gateways.handle_answer(self.now, address);
                }
                self.open(token, stream, address, Some(goal));
            }
            (Connect::Refused, Goal::Shard(shard)) => {
                self.events.push_back(Event::Link(Party::Shard(shard), Link::Refused));
            }
            (_, Goal::Controller(address)) => self.gateways.handle_failure(address),
            _ => {}
        }
    }

    /// Accepts one connection, and returns when to try for another.
    fn accept(&mut self) -> Time {
        let Some(listener) = self.listener.as_ref().filter(|_| !self.is_crowded()) else {
            return self.now + SWEEP_INTERVAL;
        };
        match listener.accept().and_then(|(new, address)| Ok((self.register(new)?, address))) {
            Ok(((token, stream), address)) => {
                self.open(token, stream, address, None);
                self.now
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => NEVER,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => self.now,
            Err(error) => {
                warn!(%error, "can't accept a connection");
                self.now + SWEEP_INTERVAL
            }
        }
    }

    fn register(&mut self, mut stream: TcpStream) -> io::Result<(Token, TcpStream)> {
        self.last_token.0 += 1;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut stream, self.last_token, interest)?;
        Ok((self.last_token, stream))
    }

    fn open(&mut self, token: Token, stream: TcpStream, address: SocketAddr, goal: Option<Goal>) {
        let tls = match goal {
            Some(goal) => match self.dials.ticket(goal, &self.credentials) {
                Some(ticket) => Tls::dialler(ticket, goal.role()),
                None => Tls::dialler(&Ticket::blank(&self.credentials), goal.role()),
            },
            None => Tls::acceptor(&self.credentials),
        };
        let is_node = |known: &Directory| known.has_node_at(address.ip());
        let mut line = Box::new(Line {
            connection: Connection::new(stream, tls.expect("the credentials have been checked")),
            address,
            goal,
            urgent: goal.is_some() || self.directory.as_ref().is_some_and(is_node),
            stage: Stage::Securing,
            certified: None,
            since: self.now,
            heard: Version::OLDEST,
            watch: Watch::default(),
            pruned_to: 0,
            briefing: Default::default(),
            directory_asked_at: None,
            roster_shown_at: None,
            to_read: false,
            to_write: false,
        });
        line.schedule(token, &self.hosts, &mut self.readable, &mut self.writable);
        self.lines.insert(token, line);
        self.watch(token);
    }

    /// Moves a line that isn't up yet as far on as its last read allows.
    #[cold]
    pub(super) fn advance(&mut self, token: Token) -> Result<(), Fault> {
        let line = &self.lines[&token];
        let goal = line.goal;
        let Some(peer) = line.connection.peer() else { return Ok(()) };
        let (identity, certified) = (peer.identity.clone(), peer.certified);
        if let Stage::Securing = line.stage {
            let line = self.line(token);
            (line.stage, line.certified) = (Stage::Greeting(identity.clone()), Some(certified));
            if identity.role == Role::Host {
                let is_shard = matches!(self.me, Party::Shard(_));
                let bytes = if is_shard { REQUEST_FRAME_BYTES_MAX } else { ANSWER_FRAME_BYTES_MAX };
                self.line(token).connection.limit_frames(bytes);
            }
            if let Some(goal) = goal {
                check_answerer(goal, &identity)?;
                // A late answer to a redial shows that the peer was slow, and not the old line.
                if matches!(goal, Goal::Shard(_))
                    && self.dials.connection(goal) != Some(token)
                    && !self.allowlist.has_dialled(goal)
                    && self.now - self.lines[&token].since > REDIAL_TIME
                {
                    return Err(Fault::Replaced);
                }
                self.say_hello(token)?;
            }
        }
        let hello = match self.scratch.greeting {
            None => return Ok(()),
            Some(Greeting::Refused(refusal)) => return Err(Fault::Refused(refusal)),
            Some(Greeting::Hello(hello)) => hello,
        };
        let party = identity.party(hello.shard);
        if matches!(goal, Some(Goal::Shard(wanted)) if party != Party::Shard(wanted)) {
            return Err(Fault::Impostor(identity));
        }
        self.judge(token, party, &hello).map_err(Fault::Refusing)?;
        if goal.is_none() {
            self.say_hello(token)?;
        }
        self.bring_up(token, identity, party, hello);
        Ok(())
    }

    fn say_hello(&mut self, token: Token) -> Result<(), Fault> {
        self.hellos += 1;
        let line = self.lines.get_mut(&token).expect("the line is being read");
        let to = if let Some(Goal::Shard(shard)) = line.goal { Some(shard) } else { None };
        let oldest = self.version.oldest_admitted(self.me);
        let (newest, shard) = (Version::NEWEST, self.place.shard);
        let hello = Hello { oldest, newest, shard, to, boot: self.boot, serial: self.hellos };
        let carries_data = !matches!(self.me, Party::Control(_))
            && line.identity().is_some_and(|it| it.role != Role::Control);
        let (version, hello) = (self.version.spoken(), Greeting::Hello(hello));
        line.connection.greet(version, hello, carries_data, &mut self.scratch)
    }

    fn judge(&self, token: Token, party: Party, hello: &Hello) -> Result<(), Refusal> {
        if let Some(refusal) = self.bar(&self.lines[&token]) {
            return Err(refusal);
        }
        let theirs = self.scratch.version.expect("a hello is in a version");
        if !self.version.admits(self.me, party, hello, theirs) {
            return Err(Refusal::Version);
        }
        if party == self.me || hello.to.is_some_and(|shard| Party::Shard(shard) != self.me) {
            return Err(Refusal::WrongNumber);
        }
        // A newer connection replaces an older one, but they may be heard from in either order.
        let current = self.parties.get(&party).map(|token| &self.lines[token].stage);
        if matches!(current, Some(Stage::Up { hello: current, .. }) if hello.precedes(current)) {
            return Err(Refusal::Duplicate);
        }
        // If two shards' hellos have crossed, both ends keep the line that the lower one dialled.
        if let Party::Shard(shard) = party
            && let Some(ours) = self.attempt(shard).filter(|ours| *ours != token)
            && matches!(self.lines[&ours].stage, Stage::Greeting(_))
            && self.me < party
        {
            return Err(Refusal::Duplicate);
        }
        Ok(())
    }

    /// The line that we have dialled to that shard, if it isn't up yet.
    pub(super) fn attempt(&self, shard: ShardId) -> Option<Token> {
        self.dials
            .connection(Goal::Shard(shard))
            .filter(|token| self.lines[token].party().is_none())
    }

    fn bring_up(&mut self, token: Token, identity: Identity, party: Party, hello: Hello) {
        let mut rivals = vec![self.parties.get(&party).copied()];
        if let Party::Shard(shard) = party {
            rivals.push(self.attempt(shard).filter(|ours| *ours != token));
            self.dials.reached(Goal::Shard(shard), token);
        }
        for rival in rivals.into_iter().flatten() {
            self.close(rival, Fault::Replaced);
        }
        let now = self.now;
        let line = self.lines.get_mut(&token).expect("the line is being read");
        debug!(peer = %identity, address = %line.address, "connected");
        (line.stage, line.since) = (Stage::Up { identity, party, hello }, now);
        self.stats.resumed += u64::from(line.connection.peer().is_some_and(|it| it.is_resumed));
        self.parties.insert(party, token);
        if let Party::Host(_) = party {
            self.hosts.add(token, party);
        }
        self.controllers += usize::from(matches!(party, Party::Control(_)));
        self.stats.opened += 1;
        self.events.push_back(Event::Link(party, Link::Up));
        self.show_shut_outs(party);
        self.show_revocations(party);
        self.exchange_rosters(party);
        self.show_certificates(party);
        self.show_build(party);
    }

    #[cold]
    pub(super) fn close(&mut self, token: Token, fault: Fault) {
        let Some(mut line) = self.lines.remove(&token) else { return };
        self.report(&line, &fault);
        self.hosts.remove(token);
        let party = line.party();
        match party {
            Some(party) => {
                self.parties.remove(&party);
                self.controllers -= usize::from(matches!(party, Party::Control(_)));
                self.events.push_back(Event::Link(party, Link::Down));
            }
            None => self.explain(&mut line, &fault),
        }
        let goal = if let Some(Party::Shard(shard)) = party {
            Some(Goal::Shard(shard))
        } else {
            line.goal
        };
        if let Some(goal) = goal.filter(|goal| self.dials.connection(*goal) == Some(token)) {
            let was_up_for = party.map(|_| self.now - line.since);
            self.dials.closed(self.now, goal, was_up_for, fault.is_misconduct());
            if let Goal::Controller(address) = goal {
                self.gateways.handle_failure(address);
            }
        }
        line.goal.into_iter().for_each(|goal| self.allowlist.end_dial(goal));
        if let (Fault::Refusing(Refusal::Unlisted), Some(member)) = (fault, line.identity()) {
            self.note_unlisted(member.clone());
        }
    }

    /// Tells the other end why it isn't admitted, for the sake of its log. If that fails, so be it.
    fn explain(&mut self, line: &mut Line, fault: &Fault) {
        let refusal = match fault {
            Fault::Refusing(Refusal::Unlisted)
                if self.version.spoken() < Version::UNLISTED_KEYS =>
            {
                None
            }
            Fault::Refusing(refusal) => Some(*refusal),
            Fault::Version(_) => Some(Refusal::Version),
            Fault::Tls(_) => None,
            _ => return,
        };
        if let (Some(refusal), None) = (refusal, line.goal) {
            let (version, refused) = (self.version.spoken(), Greeting::Refused(refusal));
            let _ = line.connection.greet(version, refused, false, &mut self.scratch);
        }
        let _ = line.connection.write(&mut self.scratch);
    }

    fn report(&mut self, line: &Line, fault: &Fault) {
        self.stats.rejected += u64::from(fault.is_misconduct());
        self.stats.lossy += u64::from(matches!(fault, Fault::Lossy));
        self.stats.overflowed += u64::from(matches!(fault, Fault::Overflow));
        let (peer, address) = (line.identity().map(tracing::field::display), line.address);
        if fault.is_misconduct() || matches!(fault, Fault::Overflow) {
            warn!(peer, %address, "closed a connection: {fault}");
        } else if let Some(Party::Shard(_) | Party::Control(_)) = line.party() {
            info!(peer, %address, "lost a connection: {fault}");
        } else {
            debug!(peer, %address, "lost a connection: {fault}");
        }
    }

    pub(super) fn line(&mut self, token: Token) -> &mut Line {
        self.lines.get_mut(&token).expect("the line is being read")
    }
}

/// Whether the certificate of whoever answered is that of the member that we dialled.
fn check_answerer(goal: Goal, identity: &Identity) -> Result<(), Fault> {
    match (goal, identity.role) {
        (Goal::Controller(_), Role::Control) => Ok(()),
        (Goal::Shard(shard), Role::Node) if shard.node == NodeId::named(&identity.name) => Ok(()),
        _ => Err(Fault::Impostor(identity.clone())),
    }
}
