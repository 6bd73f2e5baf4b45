//! The way from a shard to one drive: its own, or a peer's with the link that leads there.
//!
//! A connection and a log are first come, first served, so whatever is put into them delays all that
//! follows. A path lets in only what its [`Credit`] covers. The rest stays with its volume, which
//! has a place in the path's [`Queue`].

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::{Time, VolumeId};

use super::credit::{Credit, FarEnd, Outflow, PATIENCE_MAX};
use super::deferred_copies::Promptness;
use super::queue::{Claim, Class, Demand, Place, Queue, Ticket};
use crate::tuning::STALL_MAX;

/// How many turns a volume has in each round trip of a path that is full. With two, a drive has its
/// next commit waiting as one ends. More would only lengthen the queue that heartbeats stand in.
const TURNS: u32 = 2;
/// On a very long link, a volume has this many at a time. A VM's queue of 32 writes then passes in four
/// round trips, and not sixteen. Each turn takes at least one write, so all queues gain alike.
const FAR_TURNS: u32 = 4;
/// A shard that is late calls each volume once, and makes up a turn for each such time that it has
/// missed. So a VM's queue of 32 writes passes within two thirds of [`STALL_MAX`].
const MISSED_TURN: Duration = STALL_MAX.checked_div(50).expect("fifty is not zero");

/// What an acknowledgement names: a volume's last entry or its extent, or a position in the log.
pub type Key = (VolumeId, u64);

pub struct Path {
    queue: Queue,
    pipe: Pipe,
    /// The time between the last two heartbeats.
    tick_gap: Duration,
}

/// What is in flight, and what may be.
struct Pipe {
    credit: Credit,
    /// These arrive and are flushed in order, so each acknowledgement covers the earlier ones.
    writes: InFlight,
    /// These are read from the drive after their turn, and so in any order.
    patches: InFlight,
    /// The last round trip.
    latest: Duration,
    promptness: Promptness,
    background_sent_at: Time,
}

#[derive(Default)]
struct InFlight {
    sent: VecDeque<(Key, Time, usize)>,
    bytes: usize,
}

impl Path {
    pub fn new(burst_bytes: usize) -> Self {
        let (writes, patches, promptness) = Default::default();
        let (credit, latest) = (Credit::new(burst_bytes), Duration::ZERO);
        Self {
            queue: Queue::default(),
            tick_gap: Duration::ZERO,
            pipe: Pipe { credit, writes, patches, latest, promptness, background_sent_at: Time(0) },
        }
    }

    /// What a write that was sent now would take, as far as those in flight can tell.
    pub fn delay(&self, now: Time) -> Duration {
        match self.pipe.writes.bytes {
            0 => Duration::ZERO,
            _ => self.pipe.latest.max(self.pipe.writes.waited(now)),
        }
    }

    /// The time within which it nearly always acknowledges a write, if that is short and holds now.
    pub fn promptness(&self, now: Time) -> Option<Duration> {
        let holds =
            |usual: &Duration| self.pipe.writes.waited(now) <= *usual && !self.has_waiting();
        self.pipe.promptness.get().filter(holds)
    }

    /// It has a standing queue, or more to carry than it has credit for. Repair alone is no cause.
    pub fn is_congested(&self, now: Time) -> bool {
        self.pipe.credit.is_queued(now)
            || self.queue.has_waiting(Class::Write)
            || self.queue.has_waiting(Class::ThirdCopy)
    }

    /// Whether it could carry more just now.
    pub fn has_room(&self, now: Time) -> bool {
        !self.is_congested(now) || (self.pipe.writes.bytes == 0 && !self.has_waiting())
    }

    /// Whether it has met a queue just now, or keeps meeting one.
    pub fn is_backing_off(&self, now: Time) -> bool {
        self.pipe.credit.is_queued(now) || !self.standing_queue(now).is_zero()
    }

    pub fn standing_queue(&self, now: Time) -> Duration {
        self.pipe.credit.standing_queue(now)
    }

    pub fn outflow(&self, now: Time) -> Option<Outflow> {
        self.pipe.credit.outflow(now)
    }

    /// Whether a volume may send only a little in its turn. At an overloaded shard it competes with
    /// volumes that this path knows nothing of.
    pub fn has_short_turns(&self, now: Time) -> bool {
        let is_slow = || self.pipe.latest.max(self.delay(now)) > PATIENCE_MAX;
        self.has_waiting()
            || (self.pipe.credit.is_overloaded() && (self.is_backing_off(now) || is_slow()))
    }

    pub fn has_waiting(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Whether the volume may send now. If not, it will be called. `slack` is the least patience,
    /// and `None` while the path must take nothing.
    pub fn ask(
        &mut self,
        now: Time,
        slack: Option<Duration>,
        place: &mut Place,
        demand: &Demand,
    ) -> bool {
        if slack.is_none() {
            place.forfeit_spare_turns();
        }
        let grants = |claim| slack.is_some_and(|slack| self.pipe.grants(now, slack, claim));
        self.queue.ask(now, place, demand, grants)
    }

    pub fn may_call(&self, now: Time, slack: Duration) -> bool {
        self.next(now, slack).is_some()
    }

    /// Whose turn it is, and how many turns it has.
    pub fn call(&mut self, now: Time, slack: Duration) -> Option<(Ticket, VolumeId, u32)> {
        let (class, claim) = self.next(now, slack)?;
        let missed = match (class, claim) {
            (Class::Write, Claim::Due { overdue, .. }) => overdue.min(self.tick_gap),
            _ => Duration::ZERO,
        };
        let usual = if self.pipe.credit.is_far() { FAR_TURNS } else { 1 };
        let usual = if class == Class::Write { usual.max(self.queue.cheap_turns()) } else { usual };
        let (ticket, volume) = self.queue.pop(class);
        Some((ticket, volume, usual.max(missed.div_duration_f32(MISSED_TURN) as u32)))
    }

    pub fn note_sent(
        &mut self,
        now: Time,
        place: &mut Place,
        demand: &Demand,
        key: Key,
        bytes: usize,
    ) {
        self.queue.note_sent(now, place, demand, bytes);
        if demand.class != Class::Write {
            self.pipe.background_sent_at = now;
        }
        let Pipe { writes, patches, .. } = &mut self.pipe;
        let in_flight = if demand.class == Class::Repair { patches } else { writes };
        in_flight.sent.push_back((key, now, bytes));
        in_flight.bytes += bytes;
    }

    /// A patch's size is known only once it has been read.
    pub fn resize_patch(&mut self, key: Key, bytes: usize, is_catch_up: bool) {
        let patches = &mut self.pipe.patches;
        if let Some(at) = patches.position(key) {
            let estimate = std::mem::replace(&mut patches.sent[at].2, bytes);
            patches.bytes = patches.bytes - estimate + bytes;
            self.queue.note_patch(bytes, is_catch_up);
        }
    }

    pub fn acknowledge_patch(&mut self, now: Time, key: Key) {
        if let Some(at) = self.pipe.patches.position(key) {
            let (sent_at, bytes) = self.pipe.patches.remove(at);
            self.pipe.credit.acknowledge_patch(now, sent_at, bytes);
            self.pipe.latest = now - sent_at;
        }
    }

    pub fn acknowledge_write(&mut self, now: Time, key: Key) {
        let count = self.pipe.writes.position(key).map_or(0, |at| at + 1);
        self.pipe.acknowledge_writes(now, count);
    }

    /// For a path whose keys rise.
    pub fn acknowledge_up_to(&mut self, now: Time, last: u64) {
        let sent = self.pipe.writes.sent.iter();
        let count = sent.take_while(|((_, number), ..)| *number <= last).count();
        self.pipe.acknowledge_writes(now, count);
    }

    /// The volume's writes in flight have been turned down, and will have no acknowledgement.
    pub fn forget_writes(&mut self, volume: VolumeId) {
        let InFlight { sent, bytes } = &mut self.pipe.writes;
        sent.retain(|((its, _), ..)| *its != volume);
        *bytes = sent.iter().map(|(.., bytes)| bytes).sum();
    }

    /// All that was in flight has been lost with its connection.
    pub fn forget(&mut self) {
        (self.pipe.writes, self.pipe.patches, self.pipe.latest) = Default::default();
    }

    pub fn forget_base(&mut self) {
        self.pipe.credit.forget_base();
    }

    pub fn set_far_end(&mut self, now: Time, far_end: FarEnd) {
        self.pipe.credit.set_far_end(now, far_end);
    }

    /// A replica may drop a message and say nothing. That must not close the path to the rest.
    pub fn give_up_on_silence(&mut self, now: Time) {
        let Pipe { credit, writes, patches, .. } = &mut self.pipe;
        for in_flight in [writes, patches] {
            while in_flight.waited(now) > credit.timeout() {
                in_flight.remove(0);
                credit.give_up();
            }
        }
    }

    /// Called at each heartbeat, with the time since the last.
    pub fn tick(&mut self, now: Time, gap: Duration, slack: Duration, ignores_size: bool) {
        self.queue.set_ignores_size(ignores_size);
        self.tick_gap = gap;
        if let Some((_, claim)) = self.queue.next(now)
            && !self.pipe.grants(now, slack, claim)
        {
            self.pipe.credit.note_refusal(claim.patience(slack));
        }
    }

    fn next(&self, now: Time, slack: Duration) -> Option<(Class, Claim)> {
        let (class, claim) = self.queue.next(now)?;
        self.pipe.grants(now, slack, claim).then_some((class, claim))
    }
}

impl Pipe {
    /// Patches take none of the writes' credit. They make way as soon as any write waits.
    fn grants(&self, now: Time, slack: Duration, claim: Claim) -> bool {
        let waited = self.writes.waited(now);
        let credit = match claim {
            // Holding these back costs no request anything, and they would stand ahead of writes.
            Claim::Leftover(_) => self.credit.bytes(now, claim.patience(slack), waited),
            _ => self.credit.bytes_through_pauses(now, claim.patience(slack), waited),
        };
        match claim {
            Claim::Due { .. } | Claim::Early(_)
                if self.writes.bytes < self.credit.late_bytes(now, waited) =>
            {
                true
            }
            Claim::Due { overdue, .. } => {
                self.writes.bytes < credit || self.credit.allows_turn(TURNS, overdue, waited)
            }
            Claim::Early(_) => self.writes.bytes < credit,
            Claim::Leftover(_) => {
                self.credit.allows_background(now, self.background_sent_at)
                    && self.writes.bytes + self.patches.bytes < credit
            }
        }
    }

    fn acknowledge_writes(&mut self, now: Time, count: usize) {
        for _ in 0..count {
            let (sent_at, bytes) = self.writes.remove(0);
            self.acknowledge(now, sent_at, bytes);
        }
    }

    fn acknowledge(&mut self, now: Time, sent_at: Time, bytes: usize) {
        self.credit.acknowledge(now, sent_at, bytes);
        self.promptness.note(now - sent_at);
        self.latest = now - sent_at;
    }
}

impl InFlight {
    /// How long the oldest has been in flight.
    fn waited(&self, now: Time) -> Duration {
        self.sent.front().map_or(Duration::ZERO, |(_, sent_at, _)| now - *sent_at)
    }

    fn position(&self, key: Key) -> Option<usize> {
        self.sent.iter().position(|(its, ..)| *its == key)
    }

    fn remove(&mut self, at: usize) -> (Time, usize) {
        let (_, sent_at, bytes) = self.sent.remove(at).expect("it is in flight");
        self.bytes -= bytes;
        (sent_at, bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flow::credit::PATIENCE_MIN;
    use crate::tuning::LASTING;

    const BURST: usize = 1 << 20;

    fn send(path: &mut Path, now: Time, class: Class, key: Key, bytes: usize) -> bool {
        let demand = Demand { volume: key.0, class, bytes: 4096, backlogged_since: now };
        let mut place = Place::default();
        let may_send = path.ask(now, Some(PATIENCE_MIN), &mut place, &demand);
        if may_send {
            path.note_sent(now, &mut place, &demand, key, bytes);
        }
        may_send
    }

    #[test]
    fn credit_returns_with_a_later_acknowledgement_a_refusal_or_a_long_silence() {
        let (lost, next) = ((VolumeId(1), 7), (VolumeId(2), 3));
        let endings: [fn(&mut Path); 3] = [
            |path| path.acknowledge_write(Time(1), (VolumeId(2), 3)),
            |path| path.forget_writes(VolumeId(1)),
            |path| path.give_up_on_silence(Time(1) + LASTING),
        ];
        for ending in endings {
            let mut path = Path::new(BURST);
            assert!(send(&mut path, Time(0), Class::Write, lost, BURST - 1));
            assert!(send(&mut path, Time(0), Class::Write, next, BURST / 16));
            assert!(!send(&mut path, Time(0), Class::Write, (VolumeId(3), 1), 1));
            assert!(!path.may_call(Time(1), PATIENCE_MIN));
            ending(&mut path);
            assert_eq!(path.call(Time(1), PATIENCE_MIN).map(|it| it.1), Some(VolumeId(3)));
        }
    }

    #[test]
    fn a_patch_holds_up_other_patches_and_no_write() {
        let (mut path, key) = (Path::new(BURST), (VolumeId(1), 0));
        assert!(send(&mut path, Time(0), Class::Repair, key, 2 * BURST));
        assert!(!send(&mut path, Time(0), Class::Repair, (VolumeId(1), 1), BURST));
        assert!(send(&mut path, Time(0), Class::Write, key, 4096));
        path.acknowledge_write(Time(1), key);
        assert!(!path.may_call(Time(1), PATIENCE_MIN));
        path.acknowledge_patch(Time(1), key);
        assert!(path.may_call(Time(1), PATIENCE_MIN));
    }
}
