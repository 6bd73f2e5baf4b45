//! The way from a shard's targets to one disk: a peer's, or the shard's own.
//!
//! A connection and a journal are first come, first served, so whatever is put into them delays
//! all that follows, heartbeats included. A lane lets in only a window's worth. The rest stays with its
//! volume, and the volumes stand in line. The line is start-time fair queueing: whichever volume
//! has sent least lately goes next, so the heaviest wait and a light one hardly does. Behind them
//! all stand the copies that no write is waiting for.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use baton_proto::{Time, VolumeId};

use super::tuning::{
    ENTRY_CHARGE_MAX, JAMMED_AFTER_BEATS, LANE_RESTS_AFTER, LINE_FITTED_BYTES, SURPLUS_SHARE,
};
use crate::window::{Bounds, Window};

/// `K` is the key by which an answer says what it answers.
pub struct Lane<K> {
    window: Window,
    /// Oldest first.
    unanswered: VecDeque<Parcel<K>>,
    unanswered_bytes: usize,
    sent_at: Time,
    line: BinaryHeap<Reverse<Waiter>>,
    arrivals: u64,
    /// The start of the last volume called: how many bytes one that never paused would have sent.
    pub clock: u64,
    /// Rises with each heartbeat that finds a line, and falls with each that finds none.
    strain: u32,
    /// The link to the disk had a queue at the last heartbeat, whoever's it was.
    pub is_queued: bool,
}

/// The fields give the order of the line.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Waiter {
    need: Need,
    start: u64,
    arrival: u64,
    volume: VolumeId,
    bytes: usize,
}

struct Parcel<K> {
    key: K,
    sent_at: Time,
    bytes: usize,
}

/// How much a volume depends on a lane.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    #[default]
    Pressing,
    /// It has a majority without this lane, and so gets only the room that is left over.
    Surplus,
}

/// One volume's standing in a lane.
#[derive(Default)]
pub struct Place {
    pub need: Need,
    /// The size of the next write that it has to send.
    pub next_bytes: usize,
    /// What it must send in each round trip, while its host urges a long write on.
    pub stride_bytes: usize,
    /// Where the lane's clock must be for it to have had no more than its share.
    start: u64,
    stage: Stage,
}

#[derive(Default, PartialEq)]
enum Stage {
    #[default]
    Outside,
    InLine(Need),
    Called,
}

impl Place {
    pub fn is_in_line(&self) -> bool {
        matches!(self.stage, Stage::InLine(_))
    }

    /// The lane has called this volume. It may send once, if it does so before it leaves.
    pub fn answer_call(&mut self) {
        self.stage = Stage::Called;
    }

    pub fn leave(&mut self) {
        if self.stage == Stage::Called {
            self.stage = Stage::Outside;
        }
    }
}

impl<K> Lane<K> {
    pub fn new(bounds: Bounds) -> Self {
        Self {
            window: Window::new(bounds),
            unanswered: VecDeque::new(),
            unanswered_bytes: 0,
            sent_at: Time(0),
            line: BinaryHeap::new(),
            arrivals: 0,
            clock: 0,
            strain: 0,
            is_queued: false,
        }
    }

    /// The link is shared with other connections, which may need it. So surplus fills little of it.
    pub fn has_room(&self, need: Need) -> bool {
        match need {
            Need::Pressing => self.unanswered_bytes < self.window.bytes(),
            Need::Surplus => {
                !self.is_queued && self.unanswered_bytes < self.window.bytes() / SURPLUS_SHARE
            }
        }
    }

    /// The need of whoever is first in line.
    pub fn next_need(&self) -> Option<Need> {
        self.line.peek().map(|Reverse(waiter)| waiter.need)
    }

    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    /// It has a line, or had one lately.
    pub fn is_strained(&self) -> bool {
        self.strain > 0 || self.has_line()
    }

    /// It has had a line for longer than a hiccup would explain.
    pub fn is_jammed(&self) -> bool {
        self.strain >= JAMMED_AFTER_BEATS
    }

    /// Whether the volume may send now. If not, it is in line, and will be called.
    pub fn ask(&mut self, volume: VolumeId, place: &mut Place, has_room: bool) -> bool {
        let is_first = self.next_need().is_none_or(|need| place.need < need);
        match place.stage {
            Stage::Called => return true,
            // One that is no longer surplus leaves its old place, and the call to that is ignored.
            Stage::InLine(need) if need <= place.need => return false,
            _ if has_room && is_first => return true,
            _ => {}
        }
        self.arrivals += 1;
        self.line.push(Reverse(Waiter {
            need: place.need,
            start: place.start.max(self.clock),
            arrival: self.arrivals,
            volume,
            bytes: place.next_bytes.max(place.stride_bytes),
        }));
        place.stage = Stage::InLine(place.need);
        false
    }

    pub fn call_next(&mut self) -> Option<VolumeId> {
        let Reverse(Waiter { start, volume, .. }) = self.line.pop()?;
        self.clock = self.clock.max(start);
        Some(volume)
    }

    pub fn note_sent(&mut self, now: Time, place: &mut Place, key: K, bytes: usize, entries: u64) {
        let charge = (bytes as u64).min(entries * ENTRY_CHARGE_MAX);
        (place.start, place.stage) = (self.clock + charge, Stage::Outside);
        self.unanswered.push_back(Parcel { key, sent_at: now, bytes });
        self.unanswered_bytes += bytes;
        self.sent_at = now;
    }

    /// Takes in the answers to the oldest parcels, for as long as they pass the test.
    pub fn hear_while(&mut self, now: Time, is_answered: impl Fn(&K, Time) -> bool) {
        while self.unanswered.front().is_some_and(|it| is_answered(&it.key, it.sent_at)) {
            self.hear_oldest(now);
        }
    }

    /// All is delivered and flushed in order, so an answer speaks for every earlier parcel too.
    pub fn hear(&mut self, now: Time, key: &K)
    where
        K: PartialEq,
    {
        if let Some(last) = self.unanswered.iter().position(|parcel| parcel.key == *key) {
            (0..=last).for_each(|_| self.hear_oldest(now));
        }
    }

    /// What is unanswered has been lost with its connection.
    pub fn forget(&mut self) {
        self.unanswered.clear();
        self.unanswered_bytes = 0;
    }

    /// Called at each heartbeat. Returns whether the lane is in use.
    pub fn tick(&mut self, now: Time) -> bool {
        self.strain = match self.has_line() {
            true => (self.strain + 1).min(2 * JAMMED_AFTER_BEATS),
            false => self.strain.saturating_sub(1),
        };
        self.fit_line();
        let is_idle = self.unanswered.is_empty() && now - self.sent_at >= LANE_RESTS_AFTER;
        if is_idle {
            self.window.rest();
        }
        !is_idle || self.is_strained()
    }

    /// Windows that all shrank alike would share a link or a disk by lane, however many volumes
    /// each carries. So there is room for a write from each that waits, in every round trip.
    fn fit_line(&mut self) {
        let waiting = self.line.iter().filter(|Reverse(waiter)| waiter.need == Need::Pressing);
        let wanted = waiting.map(|Reverse(waiter)| waiter.bytes.max(ENTRY_CHARGE_MAX as usize));
        self.window.widen_to(wanted.sum::<usize>().min(LINE_FITTED_BYTES));
    }

    fn hear_oldest(&mut self, now: Time) {
        if let Some(Parcel { sent_at, bytes, .. }) = self.unanswered.pop_front() {
            self.window.hear(now, sent_at, bytes, self.unanswered_bytes);
            self.unanswered_bytes -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::Memory;

    #[test]
    fn volumes_in_line_get_equal_bytes_and_a_newcomer_goes_first() {
        let mut lane = Lane::new(Memory::DEFAULT.peer_window());
        let (sizes, mut places, mut sent) = ([4, 64], [Place::default(), Place::default()], [0, 0]);
        for (volume, place) in (0..).zip(&mut places) {
            assert!(!lane.ask(VolumeId(volume), place, false));
        }
        for _ in 0..170 {
            let volume = lane.call_next().unwrap();
            let at = volume.0 as usize;
            lane.note_sent(Time(0), &mut places[at], (), sizes[at], 1);
            sent[at] += sizes[at];
            assert!(!lane.ask(volume, &mut places[at], true), "it passed the other");
        }
        assert_eq!(sent, [640, 640]);
        assert!(!lane.ask(VolumeId(2), &mut Place::default(), true));
        assert_eq!(lane.call_next(), Some(VolumeId(2)));
    }
}
