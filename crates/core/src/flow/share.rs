//! Shares a shard's CPU, so that a few busy volumes don't make everyone wait.
//!
//! A shard serves all that has arrived in one turn. So a volume with a hundred requests in flight makes
//! every turn long, at its target and at its followers, and a neighbour's write waits out several.
//! No order within the shard helps, since those requests are ahead in the sockets too. They must
//! stay at their host.
//!
//! ```text
//!  follower's Sharing ── heartbeat ──▶ target's Sharing ── the least, in each reply ──▶ host's Allowance
//! ```
//!
//! The share is one number for all volumes: how much each may keep in flight. Those that want more
//! get equal parts of the CPU, and those that want less never meet it.

use std::time::Duration;

use baton_proto::limits::HICCUP;
pub use baton_proto::limits::REQUEST_COST_BYTES;
use baton_proto::{Time, VolumeId};
use rustc_hash::FxHashMap;

use super::credit::PATIENCE_MIN;
use super::queue::LARGE_BYTES;
use crate::tuning::{JITTER, STALL_MAX};

/// A shard that is busy for less of its time has room for all.
const BUSY: f32 = 0.75;
/// Light users are not spared a mean wait this short. It is about what waking a thread takes.
const WAIT_MIN: Duration = Duration::from_micros(100);
/// A volume is light if the heaviest has this many times its cost.
const LIGHTER: u32 = 4;
/// With less, turns would be too empty to be worth their fixed cost.
const SHARE_MIN: f32 = 16.0;
/// A share that has grown to this is lifted.
const SHARE_MAX: f32 = 256.0;
/// A disk that has fallen behind may go at this many times its usual rate,
const CATCH_UP_RATE: f32 = 2.0;
/// with up to this many shares in flight. That about doubles its neighbours' longest waits.
const CATCH_UP_SHARES: f32 = 2.5;
/// A disk that wants no more than this in flight, on average, is given all that its VM asks for.
const CALM_DEMAND: f32 = 1.5 * SHARE_MIN;
/// A usual rate fades over this long, in which the longest stall is made up for.
const USUAL_FOR: Duration = STALL_MAX.saturating_mul(6);

/// What a request with so much data costs. A small one costs 1.
pub fn cost(bytes: usize) -> u32 {
    1 + (bytes / REQUEST_COST_BYTES) as u32
}

/// A shard's side: it sets the share from the length of its turns, and from whom they served.
pub struct Sharing {
    /// All of these are since the last heartbeat.
    since: Time,
    costs: FxHashMap<VolumeId, u32>,
    /// The part of those costs that large requests had.
    large_cost: u32,
    busy_us: f32,
    /// The sum of the turns' squares, from which follows the wait for the turn under way.
    busy_squares: f32,
    share: f32,
    is_full_of_small: bool,
}

impl Sharing {
    pub fn new(now: Time) -> Self {
        let costs = FxHashMap::default();
        Self {
            since: now,
            costs,
            large_cost: 0,
            is_full_of_small: false,
            busy_us: 0.0,
            busy_squares: 0.0,
            share: SHARE_MAX,
        }
    }

    /// The cost that a volume may keep in flight. `None` is any.
    pub fn share(&self) -> Option<u16> {
        (self.share < SHARE_MAX).then_some(self.share as u16)
    }

    /// Whether small requests keep the CPU busy. They would then gain little if large ones made way.
    pub fn is_full_of_small(&self) -> bool {
        self.is_full_of_small
    }

    pub fn note_request(&mut self, volume: VolumeId, bytes: usize) {
        *self.costs.entry(volume).or_default() += cost(bytes);
        self.large_cost += if bytes >= LARGE_BYTES { cost(bytes) } else { 0 };
    }

    pub fn note_turn(&mut self, took: Duration) {
        let micros = took.as_micros() as f32;
        self.busy_us += micros;
        self.busy_squares += micros * micros;
    }

    /// Called at each heartbeat.
    pub fn tick(&mut self, now: Time) {
        let span_us = (now - std::mem::replace(&mut self.since, now)).as_micros().max(1) as f32;
        let heaviest = self.costs.values().copied().max().unwrap_or(0);
        let (mut light, mut heavy) = (0, 0);
        for (_, cost) in self.costs.drain() {
            *if cost * LIGHTER <= heaviest { &mut light } else { &mut heavy } += cost;
        }
        let is_busy = std::mem::take(&mut self.busy_us) >= BUSY * span_us;
        let wait_us = std::mem::take(&mut self.busy_squares) / (2.0 * span_us);
        self.is_full_of_small = 2 * std::mem::take(&mut self.large_cost) < light + heavy && is_busy;
        // Short turns cost the heavy users. So the fewer the light ones, the longer they may wait.
        let allowed_us = (span_us / light.max(1) as f32).max(WAIT_MIN.as_micros() as f32);
        let change = if is_busy && heavy > light { allowed_us / wait_us } else { f32::MAX };
        self.share = (self.share * change.clamp(0.5, 1.125)).clamp(SHARE_MIN, SHARE_MAX);
    }
}

/// A host's side, for one disk. A burst passes whole, and so does the backlog of a hiccup. Only a disk
/// that keeps wanting more than its share is held to it.
///
/// One that has merely fallen behind wants more too. When round trips are long, a share carries less than
/// its VM goes on asking for, so it would never catch up. Its [`UsualRate`] tells it from a greedy one.
#[derive(Default)]
pub struct Allowance {
    share: Option<u32>,
    /// The time for which it has wanted more, less that for which it has not.
    excess: Duration,
    wants_more: bool,
    demand: u32,
    noted_at: Time,
    usual: UsualRate,
}

impl Allowance {
    /// A request that is long on its way, or at a drive, takes no CPU meanwhile. So on such a path the
    /// share is of each [`PATIENCE_MIN`], and not of each round trip.
    pub fn set_share(&mut self, share: Option<u16>, distance: Duration) {
        let scale = || distance.div_duration_f32(PATIENCE_MIN).max(1.0);
        self.share = share.map(|share| (f32::from(share) * scale()) as u32);
    }

    /// The disk has requests of this cost in flight or waiting.
    pub fn note_demand(&mut self, now: Time, cost: u32) {
        let span = now - std::mem::replace(&mut self.noted_at, now);
        self.excess = match self.wants_more {
            // A stall is not the disk's doing.
            true => HICCUP.min(self.excess + span.min(JITTER)),
            false => self.excess.saturating_sub(span),
        };
        self.usual.pass(span, std::mem::replace(&mut self.demand, cost));
        self.wants_more = self.share.is_some_and(|share| cost > share);
    }

    pub fn note_sent(&mut self, cost: u32) {
        self.usual.note_sent(cost);
    }

    /// Whether another request may follow those in flight.
    pub fn has_room(&self, flight_cost: u32) -> bool {
        let shares = if self.usual.allows_more() { CATCH_UP_SHARES } else { 1.0 };
        self.excess < HICCUP / 2
            || self.share.is_none_or(|share| flight_cost < (share as f32 * shares) as u32)
    }
}

/// The highest cost per second that a disk has lately sent while it had no standing queue.
#[derive(Default)]
struct UsualRate {
    per_s: f32,
    /// The cost that it may send beyond its share.
    tokens: f32,
    /// The sample under way: its length, the cost sent, and the demand summed over its seconds.
    span: Duration,
    sent: f32,
    demand_s: f32,
}

impl UsualRate {
    /// The disk has had this demand for this long.
    fn pass(&mut self, span: Duration, demand: u32) {
        let (seconds, rate) = (span.as_secs_f32(), CATCH_UP_RATE * self.per_s);
        self.tokens = (self.tokens + rate * seconds).min(rate * HICCUP.as_secs_f32());
        self.demand_s += demand as f32 * seconds;
        self.span += span;
        if self.span >= HICCUP / 2 {
            let seconds = self.span.as_secs_f32();
            let faded = self.per_s * (1.0 - self.span.div_duration_f32(USUAL_FOR));
            let is_calm = self.demand_s <= CALM_DEMAND * seconds;
            let per_s = faded.max(if is_calm { self.sent / seconds } else { 0.0 });
            *self = Self { per_s, tokens: self.tokens, ..Self::default() };
        }
    }

    fn note_sent(&mut self, cost: u32) {
        self.sent += cost as f32;
        self.tokens = (self.tokens - cost as f32).max(0.0);
    }

    fn allows_more(&self) -> bool {
        self.tokens >= 1.0
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::limits::HEARTBEAT_INTERVAL;

    use super::*;

    /// A shard that takes 20 µs for a request, and whose turns each serve all that one volume has in
    /// flight, and then `pause`. Returns the share after two seconds.
    fn settle(sharing: &mut Sharing, light_per_tick: u64, pause_us: u64) -> Option<u16> {
        for _ in 0..40 {
            let depth = u64::from(sharing.share().unwrap_or(128).min(128));
            for _ in 0..HEARTBEAT_INTERVAL.as_micros() as u64 / (20 * depth + pause_us) {
                (0..depth).for_each(|_| sharing.note_request(VolumeId(0), 4096));
                sharing.note_turn(Duration::from_micros(20 * depth));
            }
            (1..=light_per_tick).for_each(|it| sharing.note_request(VolumeId(it), 4096));
            sharing.tick(sharing.since + HEARTBEAT_INTERVAL);
        }
        sharing.share()
    }

    #[test]
    fn a_heavy_volume_is_held_back_only_while_light_ones_wait_for_a_busy_cpu() {
        let sharing = &mut Sharing::new(Time(0));
        assert_eq!(settle(sharing, 0, 0), None, "it is alone");
        assert_eq!(settle(sharing, 2, 0), None, "it is nearly alone");
        assert_eq!(settle(sharing, 200, 5000), None, "it mostly waits for its drive");
        assert_eq!(settle(sharing, 4000, 0), None, "the load is the light ones' own");
        assert!(settle(sharing, 200, 0).is_some_and(|share| share <= 32));
        assert_eq!(settle(sharing, 0, 0), None, "they have gone");
    }

    #[test]
    fn bursts_and_stalls_pass_and_a_standing_queue_is_held_to_its_share() {
        let (mut allowance, mut now) = (Allowance::default(), Time(0));
        allowance.set_share(Some(8), Duration::ZERO);
        let mut has_room_after = |cost, steps, step_ms| {
            for _ in 0..steps {
                allowance.note_demand(now, cost);
                now = now + Duration::from_millis(step_ms);
            }
            assert!(allowance.has_room(7));
            allowance.has_room(8)
        };
        assert!(has_room_after(100, 50, 1) && has_room_after(1, 50, 1));
        assert!(has_room_after(100, 2, 1000));
        assert!(!has_room_after(100, 200, 1));
        assert!(!has_room_after(0, 2, 1), "all of its requests may be answered at once");
        assert!(has_room_after(1, 200, 1));
    }

    /// A VM's disk with a share of 16, whose requests all take the same time.
    #[derive(Default)]
    struct Disk {
        allowance: Allowance,
        now: Time,
        answers_at: std::collections::VecDeque<Time>,
        backlog: u32,
    }

    impl Disk {
        /// Returns how many requests it has sent each second.
        fn run(&mut self, per_ms: u32, round_trip_ms: u64, seconds: u32) -> u32 {
            self.allowance.set_share(Some(16), Duration::ZERO);
            let mut sent = 0;
            for _ in 0..1000 * seconds {
                self.now = self.now + Duration::from_millis(1);
                self.answers_at.retain(|at| *at > self.now);
                self.backlog += per_ms;
                while self.backlog > 0 && self.allowance.has_room(self.answers_at.len() as u32) {
                    self.answers_at.push_back(self.now + Duration::from_millis(round_trip_ms));
                    self.allowance.note_sent(1);
                    (self.backlog, sent) = (self.backlog - 1, sent + 1);
                }
                self.allowance.note_demand(self.now, self.answers_at.len() as u32 + self.backlog);
            }
            sent / seconds
        }
    }

    /// T41. At 4 ms its share carries only four fifths of what it needs.
    #[test]
    fn a_busy_disk_that_has_fallen_behind_catches_up() {
        let mut disk = Disk::default();
        disk.run(5, 2, 1);
        disk.run(5, 40, 5);
        assert!(disk.backlog > 10_000);
        disk.run(5, 4, 6);
        assert_eq!(disk.backlog, 0);
    }

    #[test]
    fn a_disk_that_turns_greedy_gets_twice_its_usual_rate_at_most_and_then_its_share() {
        let (mut idle, mut busy) = (Disk::default(), Disk::default());
        idle.run(0, 2, 1);
        busy.run(5, 2, 1);
        let rates = [&mut idle, &mut busy].map(|disk| [1, 1, 60, 1].map(|s| disk.run(50, 4, s)));
        assert!(matches!(rates, [[_, 4000, 4000, 4000], [_, 9000..=10_000, _, 4000]]), "{rates:?}");
    }
}
