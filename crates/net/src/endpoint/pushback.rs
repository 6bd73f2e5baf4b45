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
use baton_proto::{Message, Op, Party, Request, Time};
use mio::Token;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{BACKLOG_BYTES_MAX, Endpoint, Event, Line};
use crate::connection::BATCH_BYTES;
use crate::fault::Fault;

/// A host with this much of its answers unsent waits. What the shard has begun comes on top.
const UNSENT_BYTES_MAX: usize = BACKLOG_BYTES_MAX / 12;
/// With this much unsent to all hosts together, each has a small share, against which the answers
/// that are being worked out count too. So hosts on narrow links leave room for those that keep up.
const CROWDED_BYTES: usize = BACKLOG_BYTES_MAX / 2;
const CROWDED_SHARE_BYTES: usize = 2 * BATCH_BYTES;
/// With this much, no host is served.
const FULL_BYTES: usize = 3 * CROWDED_BYTES;
/// What one host may have under way through one follower. No budget of the follower's counts it.
const RELAYED_BYTES_MAX: usize = UNSENT_BYTES_MAX;
/// A request may be lost, or held for long, and must not keep its room for ever.
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// A host that takes no byte for this long is not busy, but stopped.
const READER_PATIENCE: Duration = Duration::from_secs(3);

/// A line's part in it.
#[derive(Default)]
pub(super) struct Pushback {
    /// A host's messages that have been read, and not handed out.
    inbox: VecDeque<Message>,
    /// They are from an earlier turn, so no more are read.
    pub is_held: bool,
    /// The requests that may have been relayed, and those for data that were begun in a crowd.
    relayed: Unanswered,
    begun: Unanswered,
    /// Its backlog, as it stands in [`Hosts::unsent_bytes`].
    counted_bytes: usize,
    /// When the host last took anything, or had nothing to take.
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

    pub(super) fn hold(&mut self, token: Token, message: Message) {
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
        let message = line.pushback.take(self.now, self.hosts.is_crowded());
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
        line.connection.enqueue(self.version.spoken_on(self.me, line), message)?;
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
        if matches!(self.me, Party::Shard(_)) && self.hosts.is_crowded() {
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
        if self.hosts_paused || self.hosts.unsent_bytes >= FULL_BYTES {
            return None;
        }
        let may_ask = |line: &Line| line.pushback.may_ask(self.hosts.is_crowded());
        self.hosts.asking.iter().position(|it| self.lines.get(it).is_some_and(|it| may_ask(it)))
    }
}

impl Hosts {
    fn is_crowded(&self) -> bool {
        self.unsent_bytes >= CROWDED_BYTES
    }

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
    /// TCP has sent some of what the kernel holds, though it may take no more from us for long.
    pub fn note_moved(&mut self, now: Time) {
        self.moved_at = now;
    }

    fn may_ask(&self, is_crowded: bool) -> bool {
        let next = self.inbox.front();
        let waits_for_relays =
            self.relayed.bytes >= RELAYED_BYTES_MAX && next.and_then(relayed_size).is_some();
        let has_room = match is_crowded {
            true => {
                let begun_bytes = next.and_then(answer_size).map_or(0, |_| self.begun.bytes);
                self.counted_bytes + begun_bytes < CROWDED_SHARE_BYTES
            }
            false => self.counted_bytes < UNSENT_BYTES_MAX,
        };
        has_room && !waits_for_relays
    }

    fn hold_over(&mut self, now: Time) {
        self.is_held = true;
        self.relayed.expire(now);
        self.begun.expire(now);
    }

    fn take(&mut self, now: Time, is_crowded: bool) -> Message {
        let message = self.inbox.pop_front().expect("a line that asks has a message");
        self.relayed.add(now, relayed_size(&message));
        self.begun.add(now, answer_size(&message).filter(|_| is_crowded));
        if self.inbox.is_empty() {
            self.is_held = false;
            self.inbox.clear();
            self.inbox.shrink_to(BATCH_BYTES / BLOCK_BYTES);
        }
        message
    }

    fn note_answered(&mut self, tag: u64) {
        self.relayed.remove(tag);
        self.begun.remove(tag);
    }
}

/// The size of each of some requests, and when it was handed out, by its tag.
#[derive(Default)]
struct Unanswered {
    requests: FxHashMap<u64, (usize, Time)>,
    bytes: usize,
}

impl Unanswered {
    fn add(&mut self, now: Time, request: Option<(u64, usize)>) {
        if let Some((tag, bytes)) = request {
            self.remove(tag);
            self.requests.insert(tag, (bytes, now));
            self.bytes += bytes;
        }
    }

    fn remove(&mut self, tag: u64) {
        if self.bytes > 0 {
            self.bytes -= self.requests.remove(&tag).map_or(0, |(bytes, _)| bytes);
        }
    }

    fn expire(&mut self, now: Time) {
        let expired = self.requests.extract_if(|_, (_, at)| now - *at >= ANSWER_PATIENCE);
        self.bytes -= expired.map(|(_, (bytes, _))| bytes).sum::<usize>();
    }
}

/// The tag and the size of a request for data that asks to be relayed.
fn relayed_size(message: &Message) -> Option<(u64, usize)> {
    size(message, |request| request.relay)
}

/// Likewise, of one whose answer may be long.
fn answer_size(message: &Message) -> Option<(u64, usize)> {
    size(message, |request| !matches!(request.op, Op::Commit(_)))
}

fn size(message: &Message, counts: fn(&Request) -> bool) -> Option<(u64, usize)> {
    let Message::Request(request) = message else { return None };
    let bytes = request.op.data_bytes_max();
    (counts(request) && bytes >= BLOCK_BYTES).then_some((request.tag, bytes.min(RELAYED_BYTES_MAX)))
}
