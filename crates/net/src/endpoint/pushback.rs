//! What bounds a shard's connections to hosts, so that none is closed for being busy.
//!
//! A shard is handed a host's messages one at a time, and only while there is room for the answers.
//! The rest wait here, and the host's socket is not read until they are gone. What TCP then leaves
//! with the host is data that its agent holds anyway, less the copies that it no longer needs.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Message, Op, Party, Request, Time};
use mio::Token;
use rustc_hash::{FxHashMap, FxHashSet};

use super::BACKLOG_BYTES_MAX;
use crate::connection::BATCH_BYTES;

/// A host with this much of its answers unsent waits. What the shard has begun comes on top.
const UNSENT_BYTES_MAX: usize = BACKLOG_BYTES_MAX / 12;
/// With this much unsent to all hosts together, each has a small share, against which the answers
/// that are being worked out count too. So hosts on narrow links leave room for those that keep up.
const BACKLOGGED_BYTES: usize = BACKLOG_BYTES_MAX / 2;
const BACKLOGGED_SHARE_BYTES: usize = 2 * BATCH_BYTES;
/// With this much, no host is served.
const FULL_BYTES: usize = 3 * BACKLOGGED_BYTES;
/// What one host may have under way through one follower. No budget of the follower's counts it.
/// A write takes none of the follower's memory once it has been sent on, so it counts only while some
/// peer has this much unsent. Otherwise the host's whole line would wait for one target's queue.
const RELAYED_BYTES_MAX: usize = UNSENT_BYTES_MAX;
/// A request may be lost, or held for long, and must not keep its room for ever.
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// A host that takes no byte for this long is not busy, but stopped.
const READER_PATIENCE: Duration = Duration::from_secs(3);

/// One host's line.
struct Pushback {
    party: Party,
    /// A host's messages that have been read, and not handed out.
    inbox: VecDeque<Message>,
    /// They are from an earlier turn, so no more are read.
    is_held: bool,
    /// The requests that may have been relayed, and those for data that were begun in a backlog.
    relayed: Unanswered,
    begun: Unanswered,
    /// Its backlog, as it stands in [`Hosts::unsent_bytes`].
    counted_bytes: usize,
    /// When the host last took anything, or had nothing to take.
    moved_at: Time,
}

/// The lines to hosts that are up, each by its token.
#[derive(Default)]
pub(super) struct Hosts {
    lines: FxHashMap<Token, Pushback>,
    /// Those with something in their inbox, in the order of their turns.
    asking: VecDeque<Token>,
    unsent_bytes: usize,
    /// The other lines that have [`RELAYED_BYTES_MAX`] unsent.
    backlogged_peers: FxHashSet<Token>,
    pub is_paused: bool,
    /// Those that are paused while the others are served.
    pub paused: FxHashSet<Party>,
}

impl Hosts {
    pub fn add(&mut self, token: Token, party: Party) {
        let (inbox, is_held, relayed, begun, counted_bytes, moved_at) = Default::default();
        let line = Pushback { party, inbox, is_held, relayed, begun, counted_bytes, moved_at };
        self.lines.insert(token, line);
    }

    pub fn remove(&mut self, token: Token) {
        self.backlogged_peers.remove(&token);
        if let Some(line) = self.lines.remove(&token) {
            self.unsent_bytes -= line.counted_bytes;
            self.asking.retain(|it| *it != token);
        }
    }

    pub fn push(&mut self, token: Token, message: Message) {
        let Some(Pushback { inbox, .. }) = self.lines.get_mut(&token) else { return };
        inbox.push_back(message);
        if inbox.len() == 1 {
            self.asking.push_back(token);
        }
    }

    /// Called before a turn's reads.
    pub fn begin_turn(&mut self, now: Time) {
        for token in &self.asking {
            self.lines.get_mut(token).expect("only an open line asks").hold_over(now);
        }
    }

    /// Whether its socket must be left unread.
    pub fn is_held(&self, token: Token) -> bool {
        self.lines.get(&token).is_some_and(|line| line.is_held)
    }

    pub fn has_message(&self) -> bool {
        self.next_asking().is_some()
    }

    /// The next message that may be served. If it was its line's last, that line's token comes with it.
    pub fn poll_message(&mut self, now: Time) -> Option<(Party, Message, Option<Token>)> {
        let at = self.next_asking()?;
        self.asking.rotate_left(at);
        let token = self.asking.pop_front()?;
        let is_backlogged = self.is_backlogged();
        let line = self.lines.get_mut(&token).expect("only an open line asks");
        let message = line.take(now, is_backlogged, !self.backlogged_peers.is_empty());
        if !line.inbox.is_empty() {
            self.asking.push_back(token);
        }
        Some((line.party, message, line.inbox.is_empty().then_some(token)))
    }

    pub fn asking(&self) -> impl Iterator<Item = &Token> {
        self.asking.iter()
    }

    pub fn note_answered(&mut self, token: Token, tag: u64) {
        if let Some(line) = self.lines.get_mut(&token) {
            line.relayed.remove(tag);
            line.begun.remove(tag);
        }
    }

    pub fn note_backlog(&mut self, now: Time, token: Token, backlog: usize) {
        if let Some(line) = self.lines.get_mut(&token) {
            let before = mem::replace(&mut line.counted_bytes, backlog);
            self.unsent_bytes = self.unsent_bytes - before + backlog;
            if before == 0 || backlog < before {
                line.moved_at = now;
            }
        } else if backlog >= RELAYED_BYTES_MAX {
            self.backlogged_peers.insert(token);
        } else if !self.backlogged_peers.is_empty() {
            self.backlogged_peers.remove(&token);
        }
    }

    /// TCP has sent some of what the kernel holds, though it may take no more from us for long.
    pub fn note_moved(&mut self, now: Time, token: Token) {
        if let Some(line) = self.lines.get_mut(&token) {
            line.moved_at = now;
        }
    }

    /// A line to close, since its host has stopped and keeps room that the others need.
    pub fn worst_stopped(&self, now: Time) -> Option<Token> {
        let stopped = self.is_backlogged().then_some(&self.lines)?.iter().filter(|(_, line)| {
            line.counted_bytes >= BATCH_BYTES && now - line.moved_at >= READER_PATIENCE
        });
        stopped.max_by_key(|(_, line)| line.counted_bytes).map(|(token, _)| *token)
    }

    fn is_backlogged(&self) -> bool {
        self.unsent_bytes >= BACKLOGGED_BYTES
    }

    /// The place in `asking` of the first host that may be served.
    fn next_asking(&self) -> Option<usize> {
        if self.is_paused || self.unsent_bytes >= FULL_BYTES {
            return None;
        }
        let may_ask = |line: &Pushback| {
            !self.paused.contains(&line.party) && line.may_ask(self.is_backlogged())
        };
        self.asking.iter().position(|token| may_ask(&self.lines[token]))
    }
}

impl Pushback {
    fn may_ask(&self, is_backlogged: bool) -> bool {
        let next = self.inbox.front();
        let waits_for_relays =
            self.relayed.bytes >= RELAYED_BYTES_MAX && next.and_then(relayed_size).is_some();
        let has_room = match is_backlogged {
            true => {
                let begun_bytes = next.and_then(answer_size).map_or(0, |_| self.begun.bytes);
                self.counted_bytes + begun_bytes < BACKLOGGED_SHARE_BYTES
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

    fn take(&mut self, now: Time, is_backlogged: bool, counts_writes: bool) -> Message {
        let message = self.inbox.pop_front().expect("a line that asks has a message");
        let answer = answer_size(&message);
        self.relayed.add(now, relayed_size(&message).filter(|_| counts_writes || answer.is_some()));
        self.begun.add(now, answer.filter(|_| is_backlogged));
        if self.inbox.is_empty() {
            self.is_held = false;
            self.inbox.clear();
            self.inbox.shrink_to(BATCH_BYTES / BLOCK_BYTES);
        }
        message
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

#[cfg(test)]
mod tests {
    use baton_proto::{
        Blocks, Generation, Grant, HostId, Payload, Record, SessionId, VolumeId, Writer,
    };

    use super::*;

    /// Two hosts, with two messages each.
    fn hosts() -> Hosts {
        let mut hosts = Hosts::default();
        for number in [1, 2] {
            hosts.add(Token(number), Party::Host(HostId(number as u64)));
            (0..2).for_each(|_| hosts.push(Token(number), Message::Ping));
        }
        hosts
    }

    fn serve(hosts: &mut Hosts) -> Vec<Party> {
        std::iter::from_fn(|| hosts.poll_message(Time(0))).map(|(party, ..)| party).collect()
    }

    fn relayed_write(tag: u64) -> Message {
        let grant = Grant { generation: Generation(1), host: HostId(1) };
        let writer = Writer { grant, session: SessionId(1), sequence: tag };
        let blocks = Blocks { first: 0, count: 64 };
        let payload = Payload::new(vec![7; blocks.bytes()].into());
        let op = Op::Commit(Record::Write { writer, blocks, payload, is_edge: false });
        let (volume, seen) = (VolumeId(1), Default::default());
        Message::Request(Request { tag, volume, seen, relay: true, backlog_ms: 0, op })
    }

    #[test]
    fn hosts_take_turns() {
        assert_eq!(serve(&mut hosts()), [1, 2, 1, 2].map(|it| Party::Host(HostId(it))));
    }

    #[test]
    fn a_host_with_a_long_backlog_is_neither_served_nor_read_until_that_has_gone() {
        let mut hosts = hosts();
        hosts.note_backlog(Time(0), Token(1), UNSENT_BYTES_MAX);
        assert_eq!(serve(&mut hosts), [Party::Host(HostId(2)); 2]);
        hosts.begin_turn(Time(0));
        assert!(hosts.is_held(Token(1)) && !hosts.is_held(Token(2)));
        hosts.note_backlog(Time(0), Token(1), 0);
        assert_eq!(serve(&mut hosts), [Party::Host(HostId(1)); 2]);
        assert!(!hosts.is_held(Token(1)));
    }

    /// T1500.
    #[test]
    fn relayed_writes_wait_for_answers_only_while_a_peer_is_backlogged() {
        let served = |peer_backlog| {
            let mut hosts = Hosts::default();
            hosts.add(Token(1), Party::Host(HostId(1)));
            hosts.note_backlog(Time(0), Token(2), RELAYED_BYTES_MAX);
            hosts.note_backlog(Time(0), Token(2), peer_backlog);
            (0..100).for_each(|tag| hosts.push(Token(1), relayed_write(tag)));
            serve(&mut hosts).len()
        };
        assert_eq!([served(0), served(RELAYED_BYTES_MAX)], [100, 32]);
    }

    #[test]
    fn a_stopped_host_is_given_up_only_in_a_backlog() {
        let (mut hosts, later) = (hosts(), Time(0) + READER_PATIENCE);
        hosts.note_backlog(Time(0), Token(1), UNSENT_BYTES_MAX);
        assert_eq!(hosts.worst_stopped(later), None);
        hosts.note_backlog(later, Token(2), BACKLOGGED_BYTES - 1);
        assert_eq!(hosts.worst_stopped(later), Some(Token(1)));
        hosts.remove(Token(1));
        assert!(!hosts.is_backlogged() && hosts.asking().eq([&Token(2)]));
    }
}
