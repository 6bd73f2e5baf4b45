//! The processes, and the loop that always runs whichever is due first.

mod claims;
mod faults;
mod finish;
mod losses;
mod operate;

use std::time::Duration;

use baton_proto::limits::FRAME_BYTES_MAX;
use baton_proto::{HostId, Message, NodeId, Output, Party, RackId, ShardId, Time};
use baton_store::Config;

use self::claims::Claims;
pub use self::faults::Fault;
pub use self::losses::Backup;
use self::losses::Losses;
pub use self::operate::Shape;
use crate::check::{Verdict, Wiretap, require};
use crate::clock::{Clock, NEVER};
use crate::controller::{CONTROL, Controller};
use crate::dice::{Dice, us};
use crate::guest::{Load, Logbook};
use crate::host::Host;
use crate::network::{Input, Network, Pid, Presence, TICK};
use crate::node::Node;
use crate::trace::Trace;
use crate::traffic::{Kind, Traffic};

/// A process that asks for this many turns in a row, with no input and no wait, is spinning.
const IDLE_TURNS_MAX: u32 = 1000;

/// What every process has, whatever its role.
struct Machine {
    party: Party,
    clock: Clock,
    /// When its own timers, disk or guests next need a turn.
    wake_at: Time,
    /// A turn takes a while, in which input gathers into a batch.
    busy_until: Time,
    idle_turns: u32,
}

#[derive(Clone, Copy)]
enum Role {
    Node(usize),
    Host(usize),
    Controller,
}

/// Its processes are numbered: the nodes, the hosts, and last the controller.
pub struct World {
    now: Time,
    dice: Dice,
    trace: Trace,
    machines: Vec<Machine>,
    nodes: Vec<Node>,
    hosts: Vec<Host>,
    controller: Controller,
    network: Network,
    next_tick: Time,
    load: Load,
    /// The faults in force, each with when it ends.
    faults: Vec<(Time, Fault)>,
    losses: Losses,
    claims: Claims,
    logbook: Logbook,
    wiretap: Wiretap,
    traffic: Traffic,
    /// A kind of message to look out for, and who has sent one to whom.
    awaited: Option<Kind>,
    sighted: Option<(Pid, Pid)>,
}

impl World {
    fn empty(mut dice: Dice, shape: &Shape, store: &Config, trace: Trace) -> Self {
        let &Shape { nodes, hosts, memory, .. } = shape;
        let nodes: Vec<_> = (0..nodes)
            .map(|n| Node::new(shard_of(n), dice.fork(), memory, store.clone()))
            .collect();
        let host_ids = (nodes.len()..).take(hosts).map(|pid| HostId(pid as u64));
        let hosts: Vec<_> = host_ids.map(|id| Host::new(id, dice.fork())).collect();
        let parties = (nodes.iter().map(|node| Party::Shard(node.id)))
            .chain(hosts.iter().map(|host| Party::Host(host.id)))
            .chain([CONTROL]);
        let machine = |party| Machine {
            party,
            clock: Clock::new(Time(0), Time(0)),
            wake_at: NEVER,
            busy_until: Time(0),
            idle_turns: 0,
        };
        let machines: Vec<_> = parties.map(machine).collect();
        Self {
            now: Time(0),
            controller: Controller::new(dice.fork(), nodes.iter().map(|node| node.id).collect()),
            network: Network::new(dice.fork(), machines.len()),
            next_tick: Time(0),
            load: Load::IDLE,
            faults: Vec::new(),
            losses: Losses::default(),
            claims: Claims::default(),
            logbook: Logbook { trace: trace.clone(), ..Logbook::default() },
            wiretap: Wiretap::default(),
            traffic: Traffic::default(),
            awaited: None,
            sighted: None,
            dice,
            trace,
            machines,
            nodes,
            hosts,
        }
    }

    pub fn run_for(&mut self, span: Duration) -> Verdict {
        self.run_until(span, |_| false).map(drop)
    }

    /// Returns whether the condition came true in time. It is tried after every turn.
    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Verdict<bool> {
        let deadline = self.now + limit;
        while !done(self) {
            let turns = (0..self.machines.len()).map(|pid| (self.next_turn(pid), pid));
            let (turn_at, pid) = turns.min().expect("a world has processes");
            let mend_at = self.faults.iter().map(|&(until, _)| until).min().unwrap_or(NEVER);
            let next = turn_at.min(mend_at).min(self.next_tick);
            self.now = next.min(deadline).max(self.now);
            if next > deadline {
                return Ok(false);
            } else if next == mend_at {
                self.mend_due()?;
            } else if next == turn_at {
                self.turn(pid)?;
            } else {
                self.network.tick(self.now);
                self.next_tick = self.now + TICK;
            }
        }
        Ok(true)
    }

    /// Stops just after a message of this kind is sent, and says from whom to whom.
    pub fn run_until_sent(&mut self, limit: Duration, kind: Kind) -> Verdict<Option<(Pid, Pid)>> {
        self.awaited = Some(kind);
        self.run_until(limit, |world| world.sighted.is_some())?;
        self.awaited = None;
        Ok(self.sighted.take())
    }

    fn next_turn(&self, pid: Pid) -> Time {
        if self.network.presence(pid) != Presence::Running {
            return NEVER;
        }
        let machine = &self.machines[pid];
        let input = self.network.next_input(pid, |from| self.reads(pid, from));
        input.unwrap_or(NEVER).min(machine.wake_at).max(machine.busy_until)
    }

    /// Whether `pid` is reading its connection to `from`.
    fn reads(&self, pid: Pid, from: Pid) -> bool {
        let shard = self.nodes.get(pid).and_then(|node| node.shard.as_ref());
        !matches!(self.role(from), Role::Host(_)) || shard.is_none_or(|s| s.accepts_host_input())
    }

    fn role(&self, pid: Pid) -> Role {
        match pid.checked_sub(self.nodes.len()) {
            None => Role::Node(pid),
            Some(host) if host < self.hosts.len() => Role::Host(host),
            Some(_) => Role::Controller,
        }
    }

    fn turn(&mut self, pid: Pid) -> Verdict {
        let (now, clock) = (self.now, self.machines[pid].clock);
        let mut had_input = false;
        let first = self.dice.index(self.machines.len());
        for from in (first..self.machines.len()).chain(0..first) {
            while let Some(input) = self.network.receive(now, from, pid, self.reads(pid, from)) {
                self.deliver(from, pid, input);
                had_input = true;
            }
        }
        let (outputs, wake_at) = match self.role(pid) {
            Role::Node(node) => self.turn_node(node, &clock)?,
            Role::Host(host) => {
                let Self { hosts, load, logbook, wiretap, .. } = self;
                hosts[host].turn((now, &clock), load, logbook, wiretap)?
            }
            Role::Controller => self.turn_controller()?,
        };
        self.emit(pid, outputs)?;
        let machine = &mut self.machines[pid];
        machine.wake_at = wake_at;
        machine.busy_until = now + self.dice.span(us(5), us(150));
        machine.idle_turns = if had_input || wake_at > now { 0 } else { machine.idle_turns + 1 };
        require!(Progress, machine.idle_turns < IDLE_TURNS_MAX, "process {pid} spins");
        Ok(())
    }

    fn deliver(&mut self, from: Pid, to: Pid, input: Input) {
        let (now, party) = (self.now, self.machines[from].party);
        let local = self.machines[to].clock.read(now);
        self.trace.note(now, format_args!("{to} from {from}: {input:?}"));
        match self.role(to) {
            Role::Node(node) => self.nodes[node].handle(local, party, input),
            Role::Host(host) => self.hosts[host].handle(now, local, party, input),
            Role::Controller => match input {
                Input::Message(message) => self.controller.handle_message(now, party, message),
                Input::Link(link) => self.controller.handle_link(party, link),
            },
        }
    }

    fn turn_node(&mut self, node: Pid, clock: &Clock) -> Verdict<(Vec<Output>, Time)> {
        let (mut outputs, wake_at) = self.nodes[node].turn(self.now, clock)?;
        // As the real network layer does, so that hosts which aren't being read don't give up.
        if !self.nodes[node].running().accepts_host_input() {
            let pong = |host: &Host| Output::Send(Party::Host(host.id), Message::Pong);
            outputs.extend(self.hosts.iter().map(pong));
        }
        Ok((outputs, wake_at))
    }

    fn turn_controller(&mut self) -> Verdict<(Vec<Output>, Time)> {
        for generation in self.controller.turn(self.now)? {
            self.wiretap.note_aborted(generation);
        }
        let sent = self.controller.take_sent().into_iter();
        let outputs = sent.map(|(to, message)| Output::Send(to, message)).collect();
        Ok((outputs, self.controller.poll_timeout().unwrap_or(NEVER)))
    }

    fn emit(&mut self, from: Pid, outputs: Vec<Output>) -> Verdict {
        for output in outputs {
            match output {
                Output::Connect(shard) => self.network.connect(self.now, from, pid_of(shard)),
                Output::Forget(shard) => self.network.forget(from, pid_of(shard)),
                Output::Send(party, message) => self.send(from, party, message)?,
            }
        }
        Ok(())
    }

    fn send(&mut self, from: Pid, party: Party, message: Message) -> Verdict {
        let to = match party {
            Party::Shard(shard) => pid_of(shard),
            Party::Host(HostId(pid)) => pid as Pid,
            Party::Control(_) => self.controller_pid(),
        };
        let kind = Kind::of(&message);
        if matches!(kind, Kind::Append | Kind::Snapshot | Kind::Patch) {
            let bytes = message.encoded_len();
            require!(BoundedMemory, bytes <= FRAME_BYTES_MAX, "{from} sent {bytes} bytes at once");
        }
        let verdict = self.wiretap.observe(self.machines[from].party, party, &message);
        verdict
            .and_then(|()| self.check_claim(from, &message))
            .inspect_err(|_| self.trace.note(self.now, format_args!("{from} sends {message:?}")))?;
        self.losses.overhear(from, &message);
        self.traffic.count(&message);
        if self.awaited == Some(kind) {
            self.sighted = Some((from, to));
        }
        self.network.send(self.now, from, to, message);
        Ok(())
    }
}

fn pid_of(shard: ShardId) -> Pid {
    shard.node.0 as Pid
}

/// Each node has a rack of its own.
pub fn rack_of(shard: ShardId) -> RackId {
    RackId(shard.node.0)
}

pub fn shard_of(node: Pid) -> ShardId {
    ShardId { node: NodeId(node as u64), index: 0 }
}
