//! What bounds a connection between a host and a shard, so that none is closed for being busy.
//!
//! A shard is handed a host's messages one at a time, and only while there is room for the answers.
//! The rest wait here, and the host's socket is not read until they are gone. What TCP then leaves
//! with the host is data that its agent holds anyway, less the copies that it no longer needs.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::peer::PeerMessage;
use baton_proto::{Message, Party, Time};
use mio::Token;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{BACKLOG_BYTES_MAX, Endpoint, Event, Line};
use crate::connection::BATCH_BYTES;
use crate::fault::Fault;

/// A host with this much of its answers unsent waits. What the shard has begun comes on top.
const UNSENT_BYTES_MAX: usize = BACKLOG_BYTES_MAX / 12;
/// With this much unsent to all hosts together, only those that keep up are served.
const CROWDED_BYTES: usize = BACKLOG_BYTES_MAX / 2;
/// With this much, none is.
const FULL_BYTES: usize = BACKLOG_BYTES_MAX;
/// What one host may have under way through one follower. No budget of the follower's counts it.
const RELAYED_BYTES_MAX: usize = UNSENT_BYTES_MAX;
/// A relayed request may be lost, or held for long, and must not keep its room for ever.
const RELAY_PATIENCE: Duration = Duration::from_secs(1);
/// A host that takes no byte for this long is not busy, but stopped.
const READER_PATIENCE: Duration = Duration::from_secs(3);

/// A line's part in it.
#[derive(Default)]
pub(super) struct Pushback {
    /// A host's messages that have been read, and not handed out.
    inbox: VecDeque<Message>,
    /// They are from an earlier turn, so no more are read.
    pub is_held: bool,
    /// The size of each request that may have been relayed and has no answer yet, by its tag.
    relayed: FxHashMap<u64, (usize, Time)>,
    relayed_bytes: usize,
    /// Its backlog, as it stands in [`Hosts::unsent_bytes`].
    counted_bytes: usize,
    /// When the backlog last shrank, or was empty.
    moved_at: Time,
    /// On a host, what was left when stale requests were last dropped.
    pruned_to: usize,
}

/// A shard's lines to hosts.
#[derive(Default)]
pub(super) struct Hosts {
    /// Those with something in their inbox, in the order of their turns.
    asking: VecDeque<Token>,
    unsent_bytes: usize,
}

impl Endpoint {
    /// On a host: drops the messages that wait on a long backlog, but for requests with these tags.
    pub fn drop_stale_requests(&mut self, awaited: impl Fn() -> FxHashSet<u64>) {
        for token in mem::take(&mut self.overfull) {
            let Some(line) = self.lines.get_mut(&token) else { continue };
            let tags = awaited();
            line.connection.retain(
                |message| matches!(message, Message::Request(it) if tags.contains(&it.tag)),
            );
            line.pushback.pruned_to = line.connection.backlog_bytes();
        }
    }

    pub(super) fn hold(&mut self, host: Party, message: Message) {
        let Some(&token) = self.parties.get(&host) else { return };
        let inbox = &mut self.line(token).pushback.inbox;
        inbox.push_back(message);
        if inbox.len() == 1 {
            self.hosts.asking.push_back(token);
        }
    }

    /// Called before a turn's reads.
    pub(super) fn note_held(&mut self) {
        self.hosts.asking.retain(|token| {
            self.lines.get_mut(token).map(|line| line.pushback.hold_over(self.now)).is_some()
        });
    }

    pub(super) fn has_host_message(&self) -> bool {
        self.next_asking().is_some()
    }

    pub(super) fn poll_host_message(&mut self) -> Option<Event> {
        let at = self.next_asking()?;
        self.hosts.asking.rotate_left(at);
        let token = self.hosts.asking.pop_front()?;
        let line = self.lines.get_mut(&token).expect("it was just found");
        let message = line.pushback.take(self.now);
        if line.pushback.inbox.is_empty() {
            line.schedule(token, &mut self.readable, &mut self.writable);
        } else {
            self.hosts.asking.push_back(token);
        }
        Some(Event::Message(line.party().expect("it is up"), message))
    }

    /// The hosts whose input is waiting for us.
    pub(super) fn hosts_kept_waiting(&self) -> impl Iterator<Item = &Token> {
        self.readable.hosts.iter().chain(&self.hosts.asking)
    }

    /// Queues a message, and sees to it that the backlog stays within its bound.
    pub(super) fn enqueue(&mut self, token: Token, message: Message) -> Result<(), Fault> {
        let line = self.lines.get_mut(&token).expect("a party has a line");
        match &message {
            Message::Reply(reply) => line.pushback.note_answered(reply.tag),
            // A peer's socket is always read, so only this pushes back. The host asks again.
            Message::Peer(PeerMessage::Relay { .. } | PeerMessage::Relayed { .. })
                if line.connection.backlog_bytes() > BACKLOG_BYTES_MAX / 2 =>
            {
                return Ok(());
            }
            _ => {}
        }
        line.connection.enqueue(self.version.spoken(), message)?;
        line.schedule(token, &mut self.readable, &mut self.writable);
        let backlog = line.connection.backlog_bytes();
        match (self.me, line.party()) {
            (Party::Host(_), Some(Party::Shard(_))) => {
                let pruned_to = &mut line.pushback.pruned_to;
                *pruned_to = backlog.min(*pruned_to);
                if backlog > *pruned_to + BACKLOG_BYTES_MAX && !self.overfull.contains(&token) {
                    self.overfull.push(token);
                }
            }
            _ if backlog > BACKLOG_BYTES_MAX => return Err(Fault::Overflow),
            _ => self.hosts.count(self.now, line),
        }
        Ok(())
    }

    /// Hosts that have stopped must not keep the room that the others need.
    pub(super) fn shed_stopped_hosts(&mut self) {
        if matches!(self.me, Party::Shard(_)) && self.hosts.unsent_bytes >= CROWDED_BYTES {
            let stopped = self.lines.iter().filter(|(_, line)| {
                line.pushback.counted_bytes >= BATCH_BYTES
                    && self.now - line.pushback.moved_at >= READER_PATIENCE
            });
            if let Some((&token, _)) = stopped.max_by_key(|(_, it)| it.pushback.counted_bytes) {
                self.close(token, Fault::Overflow);
            }
        }
    }

    /// The place in `asking` of the first host that may be served.
    fn next_asking(&self) -> Option<usize> {
        let unsent_max = match self.hosts.unsent_bytes {
            _ if self.hosts_paused => return None,
            FULL_BYTES.. => return None,
            CROWDED_BYTES.. => BATCH_BYTES,
            _ => UNSENT_BYTES_MAX,
        };
        let may_ask = |line: &Line| line.pushback.may_ask(unsent_max);
        self.hosts.asking.iter().position(|it| self.lines.get(it).is_some_and(|it| may_ask(it)))
    }
}

impl Hosts {
    /// Takes in a change of the line's backlog.
    pub fn count(&mut self, now: Time, line: &mut Line) {
        if let Some(Party::Host(_)) = line.party() {
            let backlog = line.connection.backlog_bytes();
            let before = mem::replace(&mut line.pushback.counted_bytes, backlog);
            self.unsent_bytes = self.unsent_bytes - before + backlog;
            if before == 0 || backlog < before {
                line.pushback.moved_at = now;
            }
        }
    }

    pub fn forget(&mut self, line: &Line) {
        self.unsent_bytes -= line.pushback.counted_bytes;
    }
}

impl Pushback {
    fn may_ask(&self, unsent_max: usize) -> bool {
        let waits_for_relays = self.relayed_bytes >= RELAYED_BYTES_MAX
            && self.inbox.front().and_then(relayed_size).is_some();
        self.counted_bytes < unsent_max && !waits_for_relays
    }

    fn hold_over(&mut self, now: Time) {
        self.is_held = true;
        if self.relayed_bytes >= RELAYED_BYTES_MAX {
            self.relayed.retain(|_, (_, at)| now - *at < RELAY_PATIENCE);
            self.relayed_bytes = self.relayed.values().map(|(bytes, _)| bytes).sum();
        }
    }

    fn take(&mut self, now: Time) -> Message {
        let message = self.inbox.pop_front().expect("a line that asks has a message");
        if let Some((tag, bytes)) = relayed_size(&message) {
            self.note_answered(tag);
            self.relayed.insert(tag, (bytes, now));
            self.relayed_bytes += bytes;
        }
        if self.inbox.is_empty() {
            self.is_held = false;
            self.inbox.shrink_to(BATCH_BYTES / BLOCK_BYTES);
        }
        message
    }

    fn note_answered(&mut self, tag: u64) {
        if self.relayed_bytes > 0 {
            self.relayed_bytes -= self.relayed.remove(&tag).map_or(0, |(bytes, _)| bytes);
        }
    }
}

/// The tag and the size of a request for data that asks to be relayed.
fn relayed_size(message: &Message) -> Option<(u64, usize)> {
    let Message::Request(request) = message else { return None };
    let bytes = request.op.data_bytes_max();
    (request.relay && bytes >= BLOCK_BYTES).then_some((request.tag, bytes.min(RELAYED_BYTES_MAX)))
}
