//! Sends one disk's requests, in order, until each has a final answer.
//!
//! Requests go out in rounds. Any doubt ends the round, and the next one repeats all that are
//! unanswered. A tag holds its round, so that a hundred requests turned away together make one
//! new round and not a hundred. A final answer counts whichever round it belongs to.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use baton_proto::{Answer, Message, Op, Outcome, Record, Refusal, Reply, Request, Stamp, Time};
use rand::RngExt;

use super::Context;
use super::limits::{FLIGHT_BYTES_MAX, FLIGHTS_MAX, PATIENCE_MAX, PATIENCE_MIN, TICK};
use super::route::{Leg, Route};

const ROUND_BITS: u32 = u8::BITS;

/// A request that has no final answer yet, with the sender's note of what it is for.
pub struct Flight<T> {
    pub number: u64,
    pub op: Op,
    pub errand: T,
}

pub struct Courier<T> {
    pub route: Route,
    /// In order of their numbers.
    flights: VecDeque<Flight<T>>,
    flight_bytes: usize,
    next_number: u64,
    /// The latest entry acknowledged to us.
    seen: Stamp,
    round: u8,
    leg: Option<Leg>,
    /// The first number that this round has yet to send, and the first that no round has sent.
    unsent: u64,
    never_sent: u64,
    /// The oldest flight, and since when it has been the oldest.
    oldest: (u64, Time),
    round_began_at: Time,
    patience: Duration,
}

impl<T> Courier<T> {
    pub fn new(cx: &mut Context, route: Route) -> Self {
        // Far from any number that an earlier run, or another disk of this volume, has used.
        let first = cx.rng.random_range(1..1 << (u64::BITS - ROUND_BITS - 1));
        Self {
            route,
            flights: VecDeque::new(),
            flight_bytes: 0,
            next_number: first,
            seen: Stamp::default(),
            round: 0,
            leg: None,
            unsent: first,
            never_sent: first,
            oldest: (0, cx.now),
            round_began_at: cx.now,
            patience: PATIENCE_MIN,
        }
    }

    pub fn has_room(&self) -> bool {
        self.flights.len() < FLIGHTS_MAX && self.flight_bytes < FLIGHT_BYTES_MAX
    }

    /// Oldest first.
    pub fn flights(&self) -> impl DoubleEndedIterator<Item = &Flight<T>> {
        self.flights.iter()
    }

    pub fn post(&mut self, op: Op, errand: T) {
        self.flight_bytes += weight(&op);
        self.flights.push_back(Flight { number: self.next_number, op, errand });
        self.next_number += 1;
    }

    /// Sends what is due, and says when to call again.
    pub fn dispatch(&mut self, cx: &mut Context) -> Option<Time> {
        let oldest = self.flights.front()?.number;
        if self.oldest.0 != oldest {
            self.oldest = (oldest, cx.now);
        }
        if self.leg.is_some() && cx.now - self.oldest.1.max(self.round_began_at) >= self.patience {
            self.patience = (self.patience * 2).min(PATIENCE_MAX);
            self.doubt();
        }
        let (leg, locate_at) = self.route.steer(cx);
        if leg != self.leg {
            (self.leg, self.unsent, self.round_began_at) = (leg, 0, cx.now);
            self.round = self.round.wrapping_add(1);
        }
        if let Some(leg) = leg {
            self.send_unsent(cx, leg);
        }
        super::earliest(locate_at, Some(cx.now + TICK))
    }

    /// The flight that this reply ends, if it ends one.
    pub fn settle(&mut self, now: Time, reply: &Reply) -> Option<Flight<T>> {
        let position = self.position(reply)?;
        if let Answer::Committed { index, .. } = reply.answer {
            self.seen = self.seen.max(Stamp { epoch: reply.epoch, index });
        }
        if !is_final(&self.flights[position].op, &reply.answer) {
            if reply.tag as u8 == self.round && self.leg.is_some() {
                self.doubt();
            }
            return None;
        }
        self.route.note_progress();
        let flight = self.remove(position);
        if flight.number == self.oldest.0 {
            // A target that is slow but working must not be sent everything twice.
            self.patience = ((now - self.oldest.1) * 4).clamp(PATIENCE_MIN, PATIENCE_MAX);
        }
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

    pub fn restart_timer(&mut self, now: Time) {
        self.round_began_at = now;
    }

    pub fn shrink(&mut self) {
        self.flights.shrink_to_fit();
    }

    fn doubt(&mut self) {
        self.route.doubt();
        self.leg = None;
    }

    fn send_unsent(&mut self, cx: &mut Context, leg: Leg) {
        let first = self.flights.partition_point(|flight| flight.number < self.unsent);
        for flight in self.flights.range(first..) {
            let request = Request {
                tag: flight.number << ROUND_BITS | u64::from(self.round),
                volume: self.route.volume,
                seen: self.seen,
                relay: leg.relay.is_some(),
                op: flight.op.clone(),
            };
            cx.stats.resends += u64::from(flight.number < self.never_sent);
            cx.stats.relayed += u64::from(request.relay);
            cx.paths.send(leg.shard, Message::Request(request));
        }
        (self.unsent, self.never_sent) = (self.next_number, self.next_number);
    }

    fn position(&self, reply: &Reply) -> Option<usize> {
        self.flights.binary_search_by_key(&(reply.tag >> ROUND_BITS), |flight| flight.number).ok()
    }

    fn remove(&mut self, position: usize) -> Flight<T> {
        let flight = self.flights.remove(position).expect("the position was just found");
        self.flight_bytes -= weight(&flight.op);
        flight
    }
}

/// The bytes that a request and its answer carry.
fn weight(op: &Op) -> usize {
    match op {
        Op::Commit(Record::Write { blocks, .. }) | Op::Read { blocks, .. } => blocks.bytes(),
        _ => 0,
    }
}

fn is_final(op: &Op, answer: &Answer) -> bool {
    match (op, answer) {
        // The agent checks each range itself, so this is a `Grow` that has yet to be committed.
        (_, Answer::Committed { outcome: Outcome::OutOfRange, .. }) => false,
        (_, Answer::Committed { outcome: Outcome::Early, .. }) => false,
        (Op::Commit(Record::Open { .. } | Record::Claim(_)), Answer::Refused(refusal)) => {
            matches!(refusal, Refusal::Fenced | Refusal::Denied)
        }
        (Op::Commit(_), Answer::Committed { .. })
        | (Op::Read { .. }, Answer::Data(_))
        | (Op::Allocation { .. }, Answer::Allocated(_))
        | (_, Answer::Refused(_)) => true,
        _ => false,
    }
}
