//! The order in which volumes get a path's credit.
//!
//! | Class | Goes | Patience |
//! | --- | --- | --- |
//! | Heartbeats, votes, changes of owner, repairs that a read waits for | At once: they never ask | |
//! | [`Class::Write`] | Light users first | Grows as they wait |
//! | [`Class::ThirdCopy`], then [`Class::Repair`] | When no write waits; and each has a small share | Little |
//!
//! A small write is due at once. A large one is due some time after the volume's last, and until then
//! goes only if the path has little queue. So when a path is just too slow, bulk writers wait and small
//! writes don't. A volume has one place in the queue, and goes to the back after each turn. So in deep
//! overload all get equal turns, which is what P4 needs: a VM queues so many requests, not so many bytes.
//! But small writes may also share an eighth of a round, so that a deep queue of them need not sit through a round
//! of large ones for each.
//!
//! A volume that writes more bytes in small writes than in large ones is no bulk writer. Its large writes
//! are due at once too, since its log is in order and its small ones would wait behind them.
//!
//! When it is the CPU that is short, all writes are due at once, and share the path by cost, as in
//! self-clocked fair queueing. So a volume that has had less than the others goes ahead of them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_proto::limits::{BLOCK_BYTES, EXTENT_BYTES};
use baton_proto::{Time, VolumeId};

use super::credit::{PATIENCE, PATIENCE_MAX, QUEUED};
use super::share::REQUEST_COST_BYTES;
use crate::tuning::OVERDUE_AFTER;

/// A request of this size is large.
pub const LARGE_BYTES: usize = 32 * 1024;
/// A volume's large writes are due this far apart, and sixteen times as often once its VM is overdue.
const LARGE_INTERVAL: Duration = PATIENCE.saturating_mul(4);
/// The most in large writes that a volume's small ones can make due at once.
const SMALL_BYTES_MAX: usize = 8 * LARGE_BYTES;
/// Small writes have extra turns, for one byte in so many of those that wait.
const EXTRA_SHARE: usize = 8;
/// How much of its share a volume may save up, to go ahead with.
const SAVED_BYTES_MAX: u64 = 4 * REQUEST_COST_BYTES as u64;
/// Each background class is sure of one byte for every so many that the classes above it send.
const BACKGROUND_SHARE: usize = 16;
/// The same for a replica's missed writes while it is the CPU that is short, of which a patch's bytes
/// take little. On a full link or drive this would cost the writes a third. A rebuild may take hours,
/// and gets no more than other background work.
const CATCH_UP_SHARE: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// A write that a majority may need.
    Write,
    /// A write for a follower outside the quorum.
    ThirdCopy,
    Repair,
}

/// What a volume would send next.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub volume: VolumeId,
    pub class: Class,
    pub bytes: usize,
    /// Since when its VM has had requests waiting.
    pub backlogged_since: Time,
}

/// Tells one wait in a queue from any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// One sender's standing in one queue.
#[derive(Debug, Default)]
pub struct Place {
    stage: Stage,
    large_sent_at: Time,
    /// By how much its small writes have lately outweighed its large ones.
    small_bytes: usize,
    /// How far it has used its share, on the scale of [`Queue::served`].
    served: u64,
    /// What is left of the turns that its last call gave it.
    spare_turns: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Stage {
    #[default]
    Outside,
    Waiting(Ticket, Class),
    Called,
}

impl Place {
    pub fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting(..))
    }

    /// Returns whether the call is for this place. If so it may send once, until it [`leave`]s. It keeps
    /// the rest of its `turns` for its next writes, which may have yet to enter its log.
    ///
    /// [`leave`]: Self::leave
    pub fn answer(&mut self, call: Ticket, turns: u32) -> bool {
        let is_called = matches!(self.stage, Stage::Waiting(ticket, _) if ticket == call);
        if is_called {
            (self.stage, self.spare_turns) = (Stage::Called, turns - 1);
        }
        is_called
    }

    pub fn forfeit_spare_turns(&mut self) {
        self.spare_turns = 0;
    }

    pub fn leave(&mut self) {
        if self.stage == Stage::Called {
            self.stage = Stage::Outside;
        }
    }

    fn urgency(&self, now: Time, demand: &Demand, ignores_size: bool) -> Urgency {
        let interval = match now - demand.backlogged_since >= OVERDUE_AFTER {
            _ if ignores_size || demand.bytes < LARGE_BYTES => Duration::ZERO,
            _ if demand.bytes <= self.small_bytes => Duration::ZERO,
            true => LARGE_INTERVAL / 16,
            false => LARGE_INTERVAL,
        };
        Urgency { due: now.max(self.large_sent_at + interval), since: self.large_sent_at }
    }
}

#[derive(Clone, Copy)]
struct Urgency {
    due: Time,
    /// When the volume last sent a large write.
    since: Time,
}

impl Urgency {
    /// A write's patience grows toward [`QUEUED`] until it is due, and then from [`PATIENCE`] on.
    fn claim(self, now: Time) -> Claim {
        if now < self.due {
            let progress = (now - self.since).div_duration_f32(LARGE_INTERVAL);
            return Claim::Early(QUEUED.mul_f32(progress / 2.0));
        }
        let overdue = now - self.due;
        Claim::Due { patience: (PATIENCE + overdue / 2).min(PATIENCE_MAX), overdue }
    }
}

/// What a path would have to grant, for the queue to move.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Claim {
    /// Credit at this patience, for a write that has been due for as long as `overdue`.
    Due { patience: Duration, overdue: Duration },
    /// Credit at this much more than the least patience, for a write that is not yet due.
    Early(Duration),
    /// The same, of capacity that nobody else wants.
    Leftover(Duration),
}

impl Claim {
    /// Third copies that fall behind must be repaired, so they are the more patient.
    fn leftover(class: Class) -> Self {
        Self::Leftover(if class == Class::ThirdCopy { QUEUED / 2 } else { Duration::ZERO })
    }

    /// `slack` is the least patience.
    pub fn patience(self, slack: Duration) -> Duration {
        match self {
            Self::Due { patience, .. } => patience,
            Self::Early(more) | Self::Leftover(more) => slack + more,
        }
    }
}

#[derive(Default)]
pub struct Queue {
    /// In the order in which they are due.
    writes: BTreeMap<(Time, Ticket), Waiter>,
    /// The sum of their sizes, and how many are small.
    waiting_bytes: usize,
    small_writes: usize,
    /// Those that came while size was ignored, and when, in the order in which their shares cover them.
    fair_order: BTreeMap<(u64, Ticket), Time>,
    /// The cost that a volume would have been served by now, had it always been waiting.
    served: u64,
    /// Third copies, and repairs.
    background: [Background; 2],
    /// What the last patch was charged.
    patch_bytes: Option<usize>,
    tickets: u64,
    ignores_size: bool,
}

struct Waiter {
    /// What [`Queue::served`] will be once its share covers it.
    covered_at: u64,
    since: Time,
    volume: VolumeId,
    bytes: usize,
}

#[derive(Default)]
struct Background {
    waiting: VecDeque<(Ticket, VolumeId)>,
    /// Its share of what those have sent while it waited, less what it has sent since.
    owed_bytes: isize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.background.iter().all(|class| class.waiting.is_empty())
    }

    /// While this is set, large writes are due at once too.
    pub fn set_ignores_size(&mut self, ignores_size: bool) {
        self.ignores_size = ignores_size;
    }

    pub fn has_waiting(&self, class: Class) -> bool {
        match class {
            Class::Write => !self.writes.is_empty(),
            _ => !self.background[class as usize - 1].waiting.is_empty(),
        }
    }

    /// Whether the volume may send now. If not, it has a place, and will be called.
    pub fn ask(
        &mut self,
        now: Time,
        place: &mut Place,
        demand: &Demand,
        grants: impl Fn(Claim) -> bool,
    ) -> bool {
        match place.stage {
            Stage::Called => return true,
            Stage::Outside if place.spare_turns > 0 && demand.class == Class::Write => {
                place.spare_turns -= 1;
                return true;
            }
            // One whose class has risen takes a new place, and the call to its old one goes unanswered.
            Stage::Waiting(_, class) if class <= demand.class => return false,
            _ => {}
        }
        let urgency = place.urgency(now, demand, self.ignores_size);
        let may_pass = match demand.class {
            Class::Write => {
                self.first().is_none_or(|first| urgency.due < first.due)
                    && grants(urgency.claim(now))
            }
            class => self.is_empty() && grants(Claim::leftover(class)),
        };
        if !may_pass {
            self.tickets += 1;
            let ticket = Ticket(self.tickets);
            match demand.class {
                Class::Write => {
                    let (Urgency { due, since }, volume) = (urgency, demand.volume);
                    let covered_at = self.covered_at(place, demand.bytes);
                    if self.ignores_size {
                        self.fair_order.insert((covered_at, ticket), due);
                    }
                    let bytes = demand.bytes;
                    self.waiting_bytes += bytes;
                    self.small_writes += usize::from(bytes < LARGE_BYTES);
                    self.writes.insert((due, ticket), Waiter { covered_at, since, volume, bytes });
                }
                class => self.of(class).waiting.push_back((ticket, demand.volume)),
            }
            place.stage = Stage::Waiting(ticket, demand.class);
        }
        may_pass
    }

    /// The class whose turn it is, and what it claims.
    pub fn next(&self, now: Time) -> Option<(Class, Claim)> {
        let first = self.first();
        let mut waiting = [Class::ThirdCopy, Class::Repair]
            .into_iter()
            .zip(&self.background)
            .filter(|(_, class)| !class.waiting.is_empty());
        Some(match (waiting.clone().find(|(_, it)| it.owed_bytes > 0), first) {
            (Some((class, _)), _) => (
                class,
                Urgency { due: first.map_or(now, |it| it.due.min(now)), since: now }.claim(now),
            ),
            (None, Some(first)) => (Class::Write, first.claim(now)),
            (None, None) => waiting.next().map(|(class, _)| (class, Claim::leftover(class)))?,
        })
    }

    /// How many writes like the next one fit in its part of the [`EXTRA_SHARE`]. None do while writes share by cost.
    pub fn cheap_turns(&self) -> u32 {
        let next = self.writes.first_key_value().map(|(_, it)| it.bytes);
        let small = next.filter(|&bytes| bytes < LARGE_BYTES && self.fair_order.is_empty());
        let turns = |bytes: usize| {
            self.waiting_bytes / EXTRA_SHARE / self.small_writes / bytes.max(BLOCK_BYTES)
        };
        small.map_or(0, turns) as u32
    }

    pub fn pop(&mut self, class: Class) -> (Ticket, VolumeId) {
        let first = match class {
            Class::Write => self.pop_write(),
            _ => self.of(class).waiting.pop_front(),
        };
        first.expect("only a class that waits has a turn")
    }

    /// The volume has used its turn, to send so many bytes.
    pub fn note_sent(&mut self, now: Time, place: &mut Place, demand: &Demand, bytes: usize) {
        place.stage = Stage::Outside;
        place.served = self.covered_at(place, bytes).min(self.served);
        if demand.bytes >= LARGE_BYTES {
            place.large_sent_at = now;
            place.small_bytes = place.small_bytes.saturating_sub(bytes);
        } else {
            place.small_bytes = (place.small_bytes + bytes).min(SMALL_BYTES_MAX);
        }
        self.charge(demand.class, bytes);
    }

    /// A patch's size is known only once it has been read, and the next must not wait for that. So each
    /// is charged what the last has cost.
    pub fn note_patch(&mut self, bytes: usize, is_catch_up: bool) {
        let is_favoured = is_catch_up && self.ignores_size;
        let share = if is_favoured { CATCH_UP_SHARE } else { BACKGROUND_SHARE };
        self.patch_bytes = Some(bytes * share / BACKGROUND_SHARE);
    }

    fn charge(&mut self, class: Class, bytes: usize) {
        let bytes = self.patch_bytes.filter(|_| class == Class::Repair).unwrap_or(bytes);
        if class != Class::Write {
            let owed_bytes = &mut self.of(class).owed_bytes;
            *owed_bytes = (*owed_bytes).clamp(0, EXTENT_BYTES as isize) - bytes as isize;
        }
        let lower = self.background[class as usize..].iter_mut();
        for class in lower.filter(|class| !class.waiting.is_empty()) {
            class.owed_bytes += (bytes / BACKGROUND_SHARE) as isize;
        }
    }

    fn first(&self) -> Option<Urgency> {
        self.writes.first_key_value().map(|(&(due, _), it)| Urgency { due, since: it.since })
    }

    fn covered_at(&self, place: &Place, bytes: usize) -> u64 {
        let start = place.served.max(self.served.saturating_sub(SAVED_BYTES_MAX));
        start + (bytes + REQUEST_COST_BYTES) as u64
    }

    /// The write that has been due the longest goes, unless it is among those that share by cost.
    fn pop_write(&mut self) -> Option<(Ticket, VolumeId)> {
        let (&earliest, waiter) = self.writes.first_key_value()?;
        let fairest = self.fair_order.first_key_value().map(|(&(covered_at, ticket), &due)| {
            self.served = self.served.max(covered_at);
            (due, ticket)
        });
        let is_shared = self.fair_order.contains_key(&(waiter.covered_at, earliest.1));
        let (due, ticket) = fairest.filter(|_| is_shared).unwrap_or(earliest);
        let waiter = self.writes.remove(&(due, ticket)).expect("it is waiting");
        self.fair_order.remove(&(waiter.covered_at, ticket));
        self.waiting_bytes -= waiter.bytes;
        self.small_writes -= usize::from(waiter.bytes < LARGE_BYTES);
        Some((ticket, waiter.volume))
    }

    fn of(&mut self, class: Class) -> &mut Background {
        &mut self.background[class as usize - 1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(60_000_000);
    const SMALL: usize = 4096;

    /// Volumes that always have more to send, on a path that takes one turn at each `interval`.
    /// Returns how many of a thousand turns each had.
    fn turns(volumes: &[(Class, usize)], interval: Duration, has_backlog: bool) -> Vec<usize> {
        turns_in(Queue::default(), volumes, interval, has_backlog)
    }

    fn turns_in(
        mut queue: Queue,
        volumes: &[(Class, usize)],
        interval: Duration,
        has_backlog: bool,
    ) -> Vec<usize> {
        let mut now = START;
        let mut places: Vec<_> = volumes.iter().map(|_| Place::default()).collect();
        let mut turns = vec![0; volumes.len()];
        let demand = |at: usize, now| {
            let (volume, (class, bytes)) = (VolumeId(at as u64), volumes[at]);
            Demand {
                volume,
                class,
                bytes,
                backlogged_since: if has_backlog { Time(0) } else { now },
            }
        };
        for _ in 0..1000 {
            for (at, place) in places.iter_mut().enumerate() {
                assert!(!queue.ask(now, place, &demand(at, now), |_| false));
            }
            now = now + interval;
            let (ticket, volume) = queue.pop(queue.next(now).expect("all wait").0);
            let at = volume.0 as usize;
            assert!(places[at].answer(ticket, 1));
            queue.note_sent(now, &mut places[at], &demand(at, now), volumes[at].1);
            turns[at] += 1;
        }
        turns
    }

    #[test]
    fn large_writes_make_way_for_small_ones_until_they_are_due() {
        let volumes = [(Class::Write, SMALL), (Class::Write, LARGE_BYTES)];
        assert_eq!(turns(&volumes, Duration::from_millis(1), false), [995, 5]);
        assert!((65..=80).contains(&turns(&volumes, Duration::from_millis(1), true)[1]));
    }

    #[test]
    fn a_large_write_among_many_small_ones_is_due_at_once() {
        let (mut queue, mut place) = (Queue::default(), Place::default());
        let mut is_due = |bytes| {
            let (volume, class) = (VolumeId(1), Class::Write);
            let demand = Demand { volume, class, bytes, backlogged_since: START };
            let is_due = place.urgency(START, &demand, false).due == START;
            queue.note_sent(START, &mut place, &demand, bytes);
            is_due
        };
        assert!(is_due(LARGE_BYTES) && !is_due(LARGE_BYTES));
        assert!((0..LARGE_BYTES / SMALL).all(|_| is_due(SMALL)));
        assert!(is_due(LARGE_BYTES) && !is_due(LARGE_BYTES));
    }

    #[test]
    fn writes_that_are_all_due_get_turns_of_equal_cost() {
        let queue = Queue { ignores_size: true, ..Queue::default() };
        let volumes = [(Class::Write, SMALL), (Class::Write, 2 * LARGE_BYTES)];
        assert_eq!(turns_in(queue, &volumes, Duration::from_millis(1), false), [800, 200]);
    }

    #[test]
    fn a_light_user_goes_ahead_of_those_that_always_wait() {
        let mut queue = Queue { ignores_size: true, ..Queue::default() };
        let mut places = [(); 20].map(|()| Place::default());
        let demand = |at: usize, bytes| Demand {
            volume: VolumeId(at as u64),
            class: Class::Write,
            bytes,
            backlogged_since: START,
        };
        for _ in 0..200 {
            (0..20).for_each(|at| {
                _ = queue.ask(START, &mut places[at], &demand(at, SMALL), |_| false)
            });
            let at = queue.pop(Class::Write).1.0 as usize;
            queue.note_sent(START, &mut places[at], &demand(at, SMALL), SMALL);
        }
        for bytes in [SMALL, LARGE_BYTES] {
            assert!(!queue.ask(START, &mut Place::default(), &demand(99, bytes), |_| false));
            assert_eq!(queue.pop(Class::Write).1, VolumeId(99));
        }
    }

    #[test]
    fn in_deep_overload_volumes_get_equal_turns_whatever_they_write() {
        let volumes = [(Class::Write, SMALL), (Class::Write, 8 * LARGE_BYTES)];
        assert_eq!(turns(&volumes, Duration::from_millis(100), true), [500, 500]);
    }

    #[test]
    fn small_writes_share_an_eighth_of_a_round() {
        let cheap_turns = |small, large| {
            let mut queue = Queue::default();
            for bytes in [vec![SMALL; small], vec![64 * SMALL; large]].concat() {
                let (volume, class) = (VolumeId(1), Class::Write);
                let demand = Demand { volume, class, bytes, backlogged_since: START };
                assert!(!queue.ask(START, &mut Place::default(), &demand, |_| false));
            }
            queue.cheap_turns()
        };
        assert_eq!(
            [(1, 4), (8, 4), (100, 4), (0, 4)].map(|(a, b)| cheap_turns(a, b)),
            [32, 4, 0, 0]
        );
    }

    #[test]
    fn each_background_class_has_its_share_and_all_that_is_left() {
        let volumes = [Class::Write, Class::ThirdCopy, Class::Repair].map(|class| (class, SMALL));
        let shares = turns(&volumes, Duration::from_millis(1), false);
        assert!(shares[1..].iter().all(|turns| (45..=60).contains(turns)), "{shares:?}");
        assert_eq!(turns(&volumes[2..], Duration::from_millis(1), false), [1000]);
    }

    #[test]
    fn a_catch_up_has_a_larger_share_only_while_the_cpu_is_short() {
        let volumes = [Class::Write, Class::Repair].map(|class| (class, SMALL));
        let percent = |ignores_size, is_catch_up| {
            let mut queue = Queue { ignores_size, ..Queue::default() };
            queue.note_patch(SMALL, is_catch_up);
            turns_in(queue, &volumes, Duration::from_millis(1), false)[1] / 10
        };
        assert_eq!([percent(true, true), percent(false, true), percent(true, false)], [33, 5, 5]);
    }

    #[test]
    fn repair_has_its_share_of_a_path_that_carries_only_third_copies() {
        let volumes = [Class::ThirdCopy, Class::Repair].map(|class| (class, SMALL));
        assert!((45..=60).contains(&turns(&volumes, Duration::from_millis(1), false)[1]));
    }

    #[test]
    fn a_third_copy_that_comes_to_be_needed_goes_ahead_and_has_one_turn() {
        let (mut queue, mut place) = (Queue::default(), Place::default());
        for class in [Class::ThirdCopy, Class::Write, Class::Write] {
            let demand =
                Demand { volume: VolumeId(1), class, bytes: SMALL, backlogged_since: START };
            assert!(!queue.ask(START, &mut place, &demand, |_| false));
        }
        assert_eq!(queue.next(START).map(|(class, _)| class), Some(Class::Write));
        assert!(!place.answer(queue.pop(Class::ThirdCopy).0, 1));
        assert!(place.answer(queue.pop(Class::Write).0, 1) && queue.is_empty());
    }
}
