//! A disk's retransmit queue: it sends requests, in order, until each has a final answer.
//!
//! Requests go out in rounds. Any sign that one was lost or turned away ends the round, and the
//! next round repeats all that are unanswered. Each request's tag says which round it was sent in,
//! so that a hundred requests turned away together start one new round and not a hundred. A final
//! answer counts whichever round it belongs to.
//!
//! A long wait is no such sign, and sending copies would only add to the queue that caused it.
//! Instead the target is asked whether it still has the oldest request, which costs it very little.
//! If the path itself has stalled, the route looks for another, and a change of path starts a round.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use baton_proto::limits::HICCUP;
use baton_proto::{
    Answer, Epoch, Message, Op, Outcome, ROUND_BITS, Record, Refusal, Reply, Request,
};
use baton_proto::{Seal, ShardId, Stamp, Time, UNASKED};
use rand::RngExt;

use super::Context;
use super::limits::{FLIGHTS_MIN, READ_QUEUES_FOR, REQUEST_BYTES, VM_QUEUE_DEPTH};
use super::route::{Leg, Route};
use crate::flow::{Allowance, Credit, FarEnd, LARGE_BYTES, Memory, PATIENCE_MAX, cost};
use crate::tuning::{LASTING, STUCK_AFTER};

/// A request that has no final answer yet, with the sender's note of what it is for.
pub struct Flight<T> {
    pub number: u64,
    pub op: Op,
    pub errand: T,
    pub is_resent: bool,
    first_sent_at: Time,
    /// When it was last sent.
    sent_at: Time,
}

impl<T> Flight<T> {
    /// Since it was first sent, if it has been.
    pub fn age_us(&self, now: Time) -> Option<u64> {
        (self.first_sent_at != Time(0)).then(|| now.0.saturating_sub(self.first_sent_at.0))
    }
}

impl<T> Flight<T> {
    fn is_record(&self) -> bool {
        matches!(self.op, Op::Commit(_))
    }
}

pub struct RetransmitQueue<T> {
    pub route: Route,
    /// In order of their numbers.
    flights: VecDeque<Flight<T>>,
    flight_bytes: usize,
    /// Of those bytes, the reads that wait for a replica, and so take no credit.
    held_bytes: usize,
    credit: Credit,
    /// What the flights cost their shards' CPUs, and what they may.
    flight_cost: u32,
    allowance: Allowance,
    /// How long the oldest of the other flights has waited.
    waited: Duration,
    /// Since when the VM has had requests waiting.
    backlogged_since: Time,
    next_number: u64,
    /// The latest entry acknowledged to us.
    seen: Stamp,
    /// The latest that was sealed too. Only a migration's destination gets any.
    proof: Option<Box<(Stamp, Seal)>>,
    round: u8,
    leg: Option<Leg>,
    /// The first number that this round has yet to send, and the first that no round has sent.
    unsent: u64,
    never_sent: u64,
    /// The oldest flight, and since when it has been the oldest or was last asked about.
    oldest: (u64, Time),
    round_began_at: Time,
    /// When it last had a final answer, or was last empty.
    moved_at: Time,
    /// When it had last sent a turn's worth, and what has been posted since.
    turn: (Time, usize),
    /// When the request that was last answered had been sent.
    answered_from: Time,
}

impl<T> RetransmitQueue<T> {
    pub fn new(cx: &mut Context, route: Route) -> Self {
        // Far from any number that an earlier run, or another disk of this volume, has used.
        let first = cx.rng.random_range(1..1 << (u64::BITS - ROUND_BITS - 1));
        Self {
            route,
            flights: VecDeque::new(),
            flight_bytes: 0,
            held_bytes: 0,
            credit: Credit::new(Memory::DEFAULT.burst_bytes()),
            flight_cost: 0,
            allowance: Allowance::default(),
            waited: Duration::ZERO,
            backlogged_since: cx.now,
            next_number: first,
            seen: Stamp::default(),
            proof: None,
            round: 0,
            leg: None,
            unsent: first,
            never_sent: first,
            oldest: (0, cx.now),
            round_began_at: cx.now,
            moved_at: cx.now,
            turn: (cx.now, 0),
            answered_from: Time(0),
        }
    }

    pub fn has_room(&self, now: Time) -> bool {
        (self.held_bytes > 0 || self.allowance.has_room(self.flight_cost))
            && (self.flights.len() < FLIGHTS_MIN
                || (self.flight_bytes as u64) < self.credit_bytes(now) + self.held_bytes())
            || self.has_turn(now)
    }

    /// Whether one more request may go whatever the credit, so that the VM's queue keeps moving.
    /// A turn is one large request, or a few small ones.
    pub fn has_turn(&self, now: Time) -> bool {
        self.credit.allows_turn(FLIGHTS_MIN as u32, now - self.turn.0, self.waited)
            && self.flight_bytes < Memory::DEFAULT.volume_bytes()
            && self.turn.1 < LARGE_BYTES
            && !self.is_stuck(now)
    }

    /// So many more requests are waiting for room.
    pub fn note_unsent(&mut self, now: Time, count: usize) {
        self.allowance.note_demand(now, self.flight_cost + count as u32);
    }

    /// The room that a paced disk has, whatever its credit.
    pub fn has_room_for_a_queue(&self) -> bool {
        self.flights.len() < VM_QUEUE_DEPTH && self.flight_bytes < Memory::DEFAULT.volume_bytes()
    }

    pub fn set_backlogged_since(&mut self, since: Time) {
        self.backlogged_since = since;
    }

    pub fn flight_bytes(&self) -> u64 {
        self.flight_bytes as u64
    }

    /// Whether it has long had no final answer, and so waits for more than its turn.
    pub fn is_stuck(&self, now: Time) -> bool {
        !self.flights.is_empty() && now - self.moved_at >= STUCK_AFTER
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes as u64
    }

    /// The target orders the requests that it has, so a host only keeps its queue there short.
    pub fn credit_bytes(&self, now: Time) -> u64 {
        let bytes = self.credit.bytes(now, PATIENCE_MAX, self.waited);
        let late =
            self.credit.late_bytes(now, self.waited).min(Memory::DEFAULT.late_volume_bytes());
        bytes.min(Memory::DEFAULT.volume_bytes()).max(late) as u64
    }

    /// Oldest first.
    pub fn flights(&self) -> impl DoubleEndedIterator<Item = &Flight<T>> {
        self.flights.iter()
    }

    /// Those of the present round. A copy with any other is not needed.
    pub fn tags(&self) -> impl Iterator<Item = u64> {
        self.flights.iter().map(|flight| self.tag(flight.number))
    }

    pub fn post(&mut self, op: Op, errand: T) {
        self.flight_bytes += weight(&op);
        self.turn.1 += weight(&op);
        self.flight_cost += cost(weight(&op));
        self.allowance.note_sent(cost(weight(&op)));
        let (number, sent_at) = (self.next_number, Time(0));
        self.flights.push_back(Flight {
            number,
            op,
            errand,
            is_resent: false,
            first_sent_at: sent_at,
            sent_at,
        });
        self.next_number += 1;
    }

    /// Sends what is due, and says when to call again.
    pub fn dispatch(&mut self, cx: &mut Context) -> Option<Time> {
        let oldest = self.flights.front()?.number;
        if oldest >= self.never_sent && self.oldest.0 != oldest {
            self.moved_at = cx.now;
        }
        if self.oldest.0 != oldest {
            self.oldest = (oldest, cx.now);
        }
        let (leg, locate_at) = self.route.steer(cx);
        if leg != self.leg {
            (self.leg, self.unsent, self.round_began_at) = (leg, 0, cx.now);
            self.round = self.round.wrapping_add(1);
        }
        let Some(leg) = leg else { return locate_at };
        self.send_unsent(cx, leg);
        self.weigh_waits(cx.now);
        if !self.has_room(cx.now) {
            self.credit.note_refusal(PATIENCE_MAX);
        }
        // Only time in which the shard was heard counts, so a stall of either process starts nothing.
        if cx.paths.heard_at(leg.shard) - self.oldest.1.max(self.round_began_at) >= LASTING {
            self.oldest.1 = cx.now;
            self.inquire(cx, leg);
            // The target may be the last to hear that it has been replaced.
            self.route.locate_now(cx);
        }
        let ping_at = cx.paths.watch(cx.now, leg.shard, self.flights[0].sent_at);
        super::earliest(locate_at, Some(ping_at))
    }

    /// A target of an earlier epoch then sends each request elsewhere.
    pub fn shun_epochs_before(&mut self, epoch: Epoch) {
        self.seen = self.seen.max(Stamp { epoch, index: 0 });
    }

    pub fn keep_proof(&mut self, stamp: Stamp, seal: Seal) {
        if self.proof.as_ref().is_none_or(|it| it.0 < stamp) {
            self.proof = Some(Box::new((stamp, seal)));
        }
    }

    /// A target that turns us away may have gone back to a time when the volume was only offered to us.
    fn prove(&self, cx: &mut Context, leg: Leg) {
        if let Some(&(seen, seal)) = self.proof.as_deref() {
            let (volume, relay, op) = (self.route.volume, leg.relay.is_some(), Op::Prove(seal));
            let request = Request { tag: UNASKED, volume, seen, relay, backlog_ms: 0, op };
            cx.paths.send(leg.shard, Message::Request(request));
        }
    }

    /// The flight that this reply ends, if it ends one.
    pub fn settle(&mut self, cx: &mut Context, from: ShardId, reply: &Reply) -> Option<Flight<T>> {
        let now = cx.now;
        let position = self.position(reply)?;
        if let Answer::Committed { index, .. } = reply.answer {
            self.seen = self.seen.max(Stamp { epoch: reply.epoch, index });
        }
        if !is_final(&self.flights[position].op, &reply.answer) {
            if let Some(leg) = self.leg.filter(|_| reply.tag as u8 == self.round) {
                if reply.target.is_none() {
                    self.prove(cx, leg);
                }
                self.doubt();
            }
            return None;
        }
        self.route.note_progress();
        self.moved_at = now;
        // While the agent itself is stopped, answers wait in no queue that sending less would shorten.
        let stopped = cx.shortage.lateness(now);
        let late = Duration::from_millis(reply.late_ms.into()) + stopped;
        let link = cx.paths.ping_trip(from).saturating_sub(stopped);
        self.credit.set_far_end(now, FarEnd { late, flush: late, link, ..FarEnd::default() });
        self.time(cx, from, reply, &self.flights[position]);
        self.allowance.set_share(reply.share.0, self.credit.distance());
        let flight = self.remove(position);
        self.answered_from = flight.first_sent_at;
        // The answer to a resend may be the answer to any copy, and so times nothing.
        if !flight.is_resent {
            self.credit.acknowledge(now, flight.sent_at, weight(&flight.op));
        }
        self.weigh_waits(now);
        Some(flight)
    }

    /// Ends the flights with these numbers that `pick` chooses, oldest first.
    pub fn recall(&mut self, numbers: Range<u64>, pick: impl Fn(&T) -> bool) -> Vec<Flight<T>> {
        let mut recalled = Vec::new();
        let mut position = self.flights.partition_point(|flight| flight.number < numbers.start);
        while let Some(flight) = self.flights.get(position).filter(|f| f.number < numbers.end) {
            if pick(&flight.errand) {
                recalled.push(self.remove(position));
            } else {
                position += 1;
            }
        }
        recalled
    }

    pub fn rest(&mut self) {
        self.flights.shrink_to_fit();
    }

    /// A detour that is answered quickly shows a loss, and leaves the target's timers short. An answer
    /// to an earlier round shows that the resend was needless, and stretches them by the whole wait.
    fn time(&self, cx: &mut Context, from: ShardId, reply: &Reply, flight: &Flight<T>) {
        let is_latest = reply.tag as u8 == self.round;
        let sent_at = if is_latest { flight.sent_at } else { flight.first_sent_at };
        for shard in reply.target.filter(|&target| target != from).into_iter().chain([from]) {
            cx.paths.note_round_trip(cx.now, shard, sent_at);
        }
    }

    fn weigh_waits(&mut self, now: Time) {
        (self.held_bytes, self.waited) = (0, Duration::ZERO);
        for flight in self.flights.iter().take_while(|flight| flight.number < self.unsent) {
            let waited = now - flight.sent_at;
            // What was sent well after it has been answered, so it stands in no queue.
            let is_overtaken = self.answered_from - flight.sent_at >= HICCUP;
            if flight.is_record() || (waited < READ_QUEUES_FOR && !is_overtaken) {
                self.waited = waited;
                break;
            }
            self.held_bytes += weight(&flight.op);
        }
    }

    /// A read may be held for as long as a replica is away, and must not hide a loss behind it.
    fn inquire(&self, cx: &mut Context, leg: Leg) {
        for flight in &self.flights {
            if cx.now - flight.sent_at >= LASTING {
                self.send(cx, leg, flight.number, Op::Inquire);
            }
            if flight.is_record() {
                break;
            }
        }
    }

    fn doubt(&mut self) {
        self.route.doubt();
        self.leg = None;
    }

    fn send_unsent(&mut self, cx: &mut Context, leg: Leg) {
        let first = self.flights.partition_point(|flight| flight.number < self.unsent);
        for position in first..self.flights.len() {
            let flight = &mut self.flights[position];
            flight.sent_at = cx.now;
            flight.is_resent = flight.number < self.never_sent;
            if !flight.is_resent {
                flight.first_sent_at = cx.now;
            }
            cx.stats.resends += u64::from(flight.is_resent);
            cx.stats.relayed += u64::from(leg.relay.is_some());
            let (number, op) = (flight.number, flight.op.clone());
            self.send(cx, leg, number, op);
        }
        (self.unsent, self.never_sent) = (self.next_number, self.next_number);
        if self.turn.1 >= LARGE_BYTES {
            self.turn = (cx.now, 0);
        }
    }

    fn send(&self, cx: &mut Context, leg: Leg, number: u64, op: Op) {
        let (tag, volume) = (self.tag(number), self.route.volume);
        let relay = leg.relay.is_some();
        let backlog_ms =
            (cx.now - self.backlogged_since).as_millis().try_into().unwrap_or(u16::MAX);
        let request = Request { tag, volume, seen: self.seen, relay, backlog_ms, op };
        cx.paths.send(leg.shard, Message::Request(request));
    }

    fn tag(&self, number: u64) -> u64 {
        number << ROUND_BITS | u64::from(self.round)
    }

    fn position(&self, reply: &Reply) -> Option<usize> {
        self.flights.binary_search_by_key(&(reply.tag >> ROUND_BITS), |flight| flight.number).ok()
    }

    fn remove(&mut self, position: usize) -> Flight<T> {
        let flight = self.flights.remove(position).expect("the position was just found");
        self.flight_bytes -= weight(&flight.op);
        self.flight_cost -= cost(weight(&flight.op));
        flight
    }
}

/// What a request takes of the credit.
fn weight(op: &Op) -> usize {
    let data_bytes = match op {
        Op::Commit(Record::Write { blocks, .. }) | Op::Read { blocks, .. } => blocks.bytes(),
        Op::Commit(Record::Zero { blocks, .. }) => blocks.range_weight(),
        Op::Allocation { blocks, .. } | Op::Changes { blocks, .. } => blocks.runs_bytes_max(),
        _ => 0,
    };
    REQUEST_BYTES as usize + data_bytes
}

fn is_final(op: &Op, answer: &Answer) -> bool {
    match (op, answer) {
        // The agent checks each range itself, so this is a `Grow` that has yet to be committed.
        (_, Answer::Committed { outcome: Outcome::OutOfRange, .. }) => false,
        (_, Answer::Committed { outcome: Outcome::Early, .. }) => false,
        // The lead has left the VM with its key, so a controller must make this disk the lead, or switch it.
        (_, Answer::Committed { outcome: Outcome::Locked, .. }) => false,
        // No write can follow these until they have landed, so nothing less than the fence ends them.
        (
            Op::Commit(
                Record::Open { .. }
                | Record::Claim(_)
                | Record::ClaimWithKey(..)
                | Record::LiftHold(_)
                | Record::Marker { .. }
                | Record::Yield(_)
                | Record::WithdrawAsOwner(_),
            )
            | Op::Hold(_),
            Answer::Refused(refusal),
        ) => {
            matches!(refusal, Refusal::Fenced | Refusal::Forgotten | Refusal::Denied)
        }
        (Op::Commit(_), Answer::Committed { .. })
        | (Op::Read { .. }, Answer::Data(_))
        | (Op::Allocation { .. } | Op::Changes { .. }, Answer::Allocated(_))
        | (Op::Hold(_), Answer::Hold(_))
        | (_, Answer::Refused(_)) => true,
        _ => false,
    }
}
