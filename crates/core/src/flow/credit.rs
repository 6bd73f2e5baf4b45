//! How many bytes a sender may have in flight on one path: its bandwidth times its delay.
//!
//! Both are measured from acknowledgements. The delay is the *base* round trip, which has no queue
//! in it, so distance widens the credit and only a queue narrows it. A request adds to the delay its
//! *patience*: the standing queue that it is willing to cause. Senders that share a bottleneck see
//! the same queue, so the one whose requests are the most patient gains on the others.
//!
//! The base falls with any shorter round trip. It must not rise merely because none has been short
//! lately: a standing queue would pass for distance, and grow. It rises only when holding back has
//! shortened no round trip, and most are near the shortest, as those in a queue seldom are. Beyond
//! [`SILENCE`] it is believed only if they are all alike.
//!
//! A path that stands still now and then has a short base and long round trips, with no queue. So writes
//! add its [`Pauses`] to the delay.
//!
//! Credit follows the rate that a sender has had, and so would keep a slow one slow. Therefore a volume
//! that has waited long also gets *turns*, which follow only the queue that all senders see.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::{HEARTBEAT_INTERVAL, HICCUP, SILENCE};
use baton_proto::peer::Health;

use super::estimate::Estimate;
use super::pauses::Pauses;
use crate::tuning::{ANSWER_TIME, FETCH_TIME, JITTER, LASTING, STUCK_AFTER};

/// The least patience. It is what a large write may add to the wait of its busy neighbours.
pub const PATIENCE_MIN: Duration = Duration::from_millis(2);
/// A standing queue longer than this is more than jitter. Background work makes way for it.
pub const QUEUED: Duration = JITTER.saturating_mul(4);
/// The patience of a request that is due.
pub const PATIENCE: Duration = HEARTBEAT_INTERVAL;
/// The patience of one that is long overdue. Heartbeats and votes wait in the same queue.
pub const PATIENCE_MAX: Duration = PATIENCE.saturating_mul(3);

/// So many round trips that are all alike are no accident.
const STEADY_COUNT: u32 = 4;
/// How fast the credit for late drives grows, since ten seconds are few of their round trips.
const LATE_GROWTH: f32 = 3.0;

const _: () = assert!(PATIENCE_MAX.as_millis() < HICCUP.as_millis());

#[derive(Debug)]
pub struct Credit {
    /// What due requests may always have in flight on a path that is not congested, so that an
    /// ordinary burst takes one round trip.
    burst_bytes: usize,
    estimate: Estimate,
    /// `None` until the first round trip.
    base: Option<Duration>,
    spell: Spell,
    backoff: Backoff,
    far_end: FarEnd,
    /// Until then, the link is taken to have no room for larger bursts.
    link_full_until: Time,
}

/// What is known of a path apart from its acknowledgements.
#[derive(Clone, Copy, Debug, Default)]
pub struct FarEnd {
    /// The latency of its drives, if that is long and they have bandwidth to spare. Otherwise zero.
    pub late: Duration,
    /// What their flushes take, with the queue.
    pub flush: Duration,
    /// The round trip of a message that waits for no drive.
    pub link: Duration,
    /// The network's own round trip, while either end is overloaded. Whatever takes much longer than this
    /// and the drives' latency then stands in a queue, however steady that is.
    pub overloaded_link: Option<Duration>,
    pub pauses: Pauses,
}

impl FarEnd {
    pub fn new(health: Health, link: Duration, overloaded_link: Option<Duration>) -> Self {
        let late = Duration::from_millis(health.late_ms.into());
        let flush = Duration::from_micros(health.flush_us.into());
        Self { late, flush, link, overloaded_link, pauses: Pauses::default() }
    }
}

/// How a sender's own writes fare on a path.
#[derive(Clone, Copy, Debug)]
pub struct Outflow {
    /// What they keep meeting, on the link or at the far drive.
    pub queue: Duration,
    pub bytes_per_s: usize,
}

/// The round trips of about a second, and the greatest patience that was refused meanwhile.
#[derive(Debug)]
struct Spell {
    began: Time,
    shortest: Duration,
    total: Duration,
    count: u32,
    refused: Option<Duration>,
    /// The longest that the base may become.
    ceiling: Duration,
}

/// How often round trips have been [`QUEUED`], with no long break.
#[derive(Debug, Default)]
struct Backoff {
    strikes: u32,
    struck_at: Time,
    /// What the latest took beyond the base.
    queue: Duration,
    /// How long background work waits for, and until when.
    wait: Duration,
    until: Time,
}

impl Backoff {
    fn strikes(&self, now: Time) -> u32 {
        if now - self.until < HICCUP { self.strikes } else { 0 }
    }

    /// All that one hiccup held up counts once, and hardly stops anything. Background work that keeps
    /// meeting a queue comes to take about a tenth of the path's time.
    fn strike(&mut self, now: Time, sent_at: Time, queue: Duration) {
        if sent_at >= self.struck_at {
            (self.strikes, self.struck_at) = (self.strikes(sent_at).saturating_add(1), now);
        }
        let wait = (queue - QUEUED) * (2 * (self.strikes - 1).min(4));
        (self.queue, self.wait) = (queue, wait.clamp(QUEUED, LASTING));
        self.until = self.until.max(now + self.wait);
    }
}

impl Spell {
    fn new(began: Time) -> Self {
        Self {
            began,
            shortest: Duration::MAX,
            total: Duration::ZERO,
            count: 0,
            refused: None,
            ceiling: Duration::MAX,
        }
    }
}

impl Credit {
    pub fn new(burst_bytes: usize) -> Self {
        Self {
            burst_bytes,
            estimate: Estimate::default(),
            base: None,
            spell: Spell::new(Time(0)),
            backoff: Backoff::default(),
            far_end: FarEnd::default(),
            link_full_until: Time(0),
        }
    }

    /// A request may be sent while less than this is in flight, of which the oldest has `waited`.
    pub fn bytes(&self, now: Time, patience: Duration, waited: Duration) -> usize {
        self.bytes_with(Duration::ZERO, now, patience, waited)
    }

    /// The same, with enough to go on sending while the path stands still. A write may meet one pause on
    /// its way, and another at its flush.
    pub fn bytes_through_pauses(&self, now: Time, patience: Duration, waited: Duration) -> usize {
        self.bytes_with(2 * self.far_end.pauses.longest(), now, patience, waited)
    }

    fn bytes_with(
        &self,
        pauses: Duration,
        now: Time,
        patience: Duration,
        waited: Duration,
    ) -> usize {
        if self.is_late(waited, pauses + patience) {
            return self.least_bytes();
        }
        let measured = self.estimate.bytes_in(self.round_trip(pauses + patience));
        // A base at its ceiling may be a queue that never ended, which the round trips then don't show.
        let is_clear = self.standing_queue(now).is_zero() && self.base < Some(SILENCE);
        let may_burst = patience >= PATIENCE && is_clear && !self.is_overloaded();
        measured.saturating_add(self.least_bytes()).max(usize::from(may_burst) * self.burst_bytes)
    }

    /// The part of a round trip that is no queue.
    pub fn distance(&self) -> Duration {
        self.base.unwrap_or_default().max(self.far_end.late)
    }

    /// Whether even the base is [`SILENCE`] or more, and the link is why. Slow drives are not far.
    pub fn is_far(&self) -> bool {
        self.distance().min(self.far_end.link) >= SILENCE
    }

    /// Whether either end has more work than it can do.
    pub fn is_overloaded(&self) -> bool {
        self.far_end.overloaded_link.is_some()
    }

    pub fn set_far_end(&mut self, now: Time, far_end: FarEnd) {
        self.far_end = far_end;
        if let Some(link) = far_end.overloaded_link {
            self.spell.ceiling = link + far_end.late + ANSWER_TIME;
        }
        if far_end.link > PATIENCE_MAX {
            self.link_full_until = now + 2 * far_end.late.max(far_end.flush).min(LASTING);
        }
    }

    /// What may be in flight to late drives, whatever [`bytes`](Self::bytes) says. It is a multiple of
    /// what was last delivered, so it grows only for as long as the drives and the link keep up.
    pub fn late_bytes(&self, now: Time, waited: Duration) -> usize {
        if waited >= self.late_round_trip() || now < self.link_full_until {
            return 0;
        }
        // Acknowledgements come in bursts, just after which the recent bytes are half too many.
        let transfer = |round_trip: Duration| {
            round_trip.saturating_sub(2 * self.far_end.late).max(PATIENCE_MIN)
        };
        let growth = transfer(self.late_round_trip())
            .div_duration_f32(transfer(self.estimate.latest().max(waited)))
            / 1.5;
        let grown = (growth.min(LATE_GROWTH) * self.estimate.round_bytes()) as usize;
        (grown + self.burst_bytes).min(32 * self.burst_bytes)
    }

    /// The longest that late drives account for: two commits, each with all the data that it may have.
    fn late_round_trip(&self) -> Duration {
        (2 * self.far_end.late + LASTING).min(6 * self.far_end.late).min(STUCK_AFTER)
    }

    /// What is granted however late the answers are, so that they go on coming.
    fn least_bytes(&self) -> usize {
        self.burst_bytes / 32
    }

    /// Whether a volume that has waited for its turn for as long as `overdue` may have it, whatever is
    /// in flight. The oldest of that has `waited`.
    ///
    /// It may have so many `turns` in each round trip. All senders meet the same queue at a bottleneck,
    /// so all their volumes come to wait equally long, whatever rates they have had until then.
    pub fn allows_turn(&self, turns: u32, overdue: Duration, waited: Duration) -> bool {
        // On a full link the base may itself be a queue, so only a drive's part of it is left out.
        let flushes = 2 * self.distance().min(self.far_end.flush);
        overdue >= PATIENCE_MAX && waited <= flushes + turns * overdue
    }

    /// After this long, what is unanswered is more likely to be lost than queued.
    pub fn timeout(&self) -> Duration {
        let FarEnd { late, flush, link, .. } = self.far_end;
        (LASTING + 2 * late.max(flush) + link).min(STUCK_AFTER)
    }

    /// Whether a queue has been met so lately that background work must make way.
    pub fn is_queued(&self, now: Time) -> bool {
        now < self.backoff.until
    }

    /// Whether it may go, having last gone at this time. Even if writes meet a queue all the time, it goes
    /// once in each wait, since that queue may be a drive that has become slow.
    pub fn allows_background(&self, now: Time, last: Time) -> bool {
        !self.is_queued(now) || now - last >= self.backoff.wait
    }

    /// The queue that requests keep meeting. It is zero if none, or only a hiccup, has been seen lately.
    pub fn standing_queue(&self, now: Time) -> Duration {
        if self.backoff.strikes(now) > 1 { self.backoff.queue } else { Duration::ZERO }
    }

    /// `None` unless something has been acknowledged lately.
    pub fn outflow(&self, now: Time) -> Option<Outflow> {
        let (queue, bytes_per_s) = (self.standing_queue(now), self.estimate.bytes_in(LASTING));
        let is_in_use = self.base.is_some() && now - self.estimate.sampled_at() < STUCK_AFTER;
        is_in_use.then_some(Outflow { queue, bytes_per_s })
    }

    /// Whether a round trip of this length has stood in a queue for longer than `patience`.
    fn is_late(&self, round_trip: Duration, patience: Duration) -> bool {
        round_trip > self.round_trip(patience)
    }

    pub fn acknowledge(&mut self, now: Time, sent_at: Time, bytes: usize) {
        self.acknowledge_after(now, sent_at, bytes, Duration::ZERO);
    }

    /// A patch is read from one drive and merged on another before it is flushed. That takes about
    /// another round trip, which on slow drives would pass for a queue.
    pub fn acknowledge_patch(&mut self, now: Time, sent_at: Time, bytes: usize) {
        self.acknowledge_after(now, sent_at, bytes, self.round_trip(Duration::ZERO));
    }

    fn acknowledge_after(&mut self, now: Time, sent_at: Time, bytes: usize, work: Duration) {
        let took = now - sent_at;
        if self.is_late(took, work + QUEUED) {
            if self.backoff.strikes(now) == 0 {
                // The route may have just changed, and earlier round trips would hide that.
                self.spell = Spell::new(now);
            }
            self.backoff.strike(now, sent_at, took - self.round_trip(work));
        }
        self.measure_base(now, took);
        self.estimate.sample(now, sent_at, bytes);
    }

    /// A request with this patience is waiting for credit.
    pub fn note_refusal(&mut self, patience: Duration) {
        // One that is due is on its way to the greatest patience, which may yet be enough.
        let patience = if patience >= PATIENCE { PATIENCE_MAX } else { patience };
        self.spell.refused = self.spell.refused.max(Some(patience));
    }

    /// The other end has restarted, perhaps on other drives, so the base is measured afresh.
    pub fn forget_base(&mut self) {
        *self = Self::new(self.burst_bytes);
    }

    /// Something has gone unanswered for so long that it is no longer waited for.
    pub fn give_up(&mut self) {
        self.estimate.note_loss();
    }

    /// A write that just misses a drive's flush waits for that one and its own, so the base counts
    /// twice. It also lets the credit double in each round trip while there is no queue.
    fn round_trip(&self, patience: Duration) -> Duration {
        2 * self.base.unwrap_or_default() + patience
    }

    fn measure_base(&mut self, now: Time, took: Duration) {
        if now - self.spell.began > LASTING {
            let Spell { shortest, total, count, refused, ceiling, .. } = self.spell;
            let spread = total.checked_div(count).map(|mean| mean - shortest);
            let is_steady = |within| spread.is_some_and(|spread| spread <= within);
            if refused.is_some_and(|patience| self.is_late(shortest, patience))
                && is_steady((shortest / 2).saturating_mul(3))
            {
                let are_alike = is_steady(QUEUED) && count >= STEADY_COUNT;
                let most = ceiling.min(if are_alike { FETCH_TIME } else { SILENCE });
                self.base = Some(shortest.min(most));
            }
            self.spell = Spell::new(now);
        }
        self.spell.shortest = self.spell.shortest.min(took);
        (self.spell.total, self.spell.count) = (self.spell.total + took, self.spell.count + 1);
        self.base = Some(self.base.unwrap_or(SILENCE).min(took));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PIECE: usize = 16 * 1024;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// Senders that always have more, behind one first-come bottleneck.
    struct Link {
        now: Time,
        free_at: Time,
        bytes_per_us: usize,
        distance: Duration,
        senders: Vec<Greedy>,
    }

    struct Greedy {
        credit: Credit,
        patience: Duration,
        /// When each piece left, and when it is acknowledged.
        in_flight: VecDeque<(Time, Time)>,
    }

    impl Link {
        fn new(bytes_per_us: usize, distance: Duration, patiences: &[Duration]) -> Self {
            let greedy = |&patience| Greedy {
                credit: Credit::new(1 << 20),
                patience,
                in_flight: VecDeque::new(),
            };
            let senders = patiences.iter().map(greedy).collect();
            Self { now: Time(0), free_at: Time(0), bytes_per_us, distance, senders }
        }

        /// Returns each sender's percentage of the bandwidth, and the longest round trip.
        fn run(&mut self, span: Duration) -> (Vec<usize>, Duration) {
            let (end, mut longest) = (self.now + span, Duration::ZERO);
            let mut delivered = vec![0; self.senders.len()];
            while self.now < end {
                self.now = self.now + Duration::from_micros(250);
                let now = self.now;
                for (it, delivered) in self.senders.iter_mut().zip(&mut delivered) {
                    while let Some((sent_at, _)) = it.in_flight.pop_front_if(|(_, at)| *at <= now) {
                        it.credit.acknowledge(now, sent_at, PIECE);
                        (*delivered, longest) = (*delivered + PIECE, longest.max(now - sent_at));
                    }
                    let waited = it.in_flight.front().map_or(Duration::ZERO, |(at, _)| now - *at);
                    while it.in_flight.len() * PIECE < it.credit.bytes(now, it.patience, waited) {
                        self.free_at =
                            Time(self.free_at.max(now).0 + (PIECE / self.bytes_per_us) as u64);
                        it.in_flight.push_back((now, self.free_at + self.distance));
                    }
                    it.credit.note_refusal(it.patience);
                }
            }
            let capacity = self.bytes_per_us * span.as_micros() as usize;
            (delivered.iter().map(|bytes| 100 * bytes / capacity).collect(), longest)
        }
    }

    #[test]
    fn a_path_is_kept_full_with_a_short_queue_at_any_bandwidth_and_distance() {
        for (bytes_per_us, distance) in [(2, 1), (2, 100), (50, 1), (50, 20), (400, 200)] {
            let mut link = Link::new(bytes_per_us, ms(distance), &[PATIENCE]);
            link.run(ms(15_000));
            let (shares, longest) = link.run(ms(4000));
            assert!(shares[0] >= 90, "{bytes_per_us} MB/s, {distance} ms: {shares:?}");
            assert!(longest <= 3 * ms(distance) + 2 * PATIENCE, "{distance} ms: {longest:?}");
        }
    }

    #[test]
    fn a_standing_queue_never_passes_for_distance() {
        let mut link = Link::new(10, ms(1), &[PATIENCE]);
        link.run(ms(60_000));
        assert!(link.run(ms(2000)).1 <= 2 * PATIENCE);
    }

    #[test]
    fn a_queue_that_has_lifted_the_base_to_its_ceiling_allows_no_burst() {
        let (mut credit, start) = (Credit::new(1 << 20), Time(0) + LASTING);
        let now = start + 2 * SILENCE;
        credit.acknowledge(now, start, PIECE);
        assert!(credit.bytes(now, PATIENCE, ms(0)) < 1 << 17);
        credit.acknowledge(now + ms(1), now, PIECE);
        assert_eq!(credit.bytes(now + ms(1), PATIENCE, ms(0)), 1 << 20);
    }

    #[test]
    fn a_route_that_has_become_longer_is_filled_again() {
        let mut link = Link::new(50, ms(1), &[PATIENCE_MIN]);
        link.run(ms(1000));
        link.distance = ms(40);
        link.run(ms(6000));
        assert!(link.run(ms(1000)).0[0] >= 90);
    }

    #[test]
    fn the_more_patient_of_two_senders_gets_most_of_their_bottleneck() {
        let mut link = Link::new(20, ms(1), &[PATIENCE, PATIENCE_MAX]);
        link.run(ms(2000));
        let (shares, _) = link.run(ms(4000));
        assert!(shares[0] > 0 && shares[1] >= 60, "{shares:?}");
    }

    #[test]
    fn a_turn_comes_in_proportion_to_the_queue_whatever_the_rate_has_been() {
        let credit = Credit::new(1 << 20);
        let first_turn =
            |queue| (0..).find(|&overdue| credit.allows_turn(2, ms(overdue), ms(queue)));
        assert_eq!([0, 600, 2000].map(first_turn), [150, 300, 1000].map(Some));
    }

    #[test]
    fn a_very_long_route_is_believed_only_if_its_round_trips_are_all_alike() {
        let believed = |jitter| {
            let mut credit = Credit::new(1 << 20);
            credit.acknowledge(Time(1000), Time(0), PIECE);
            for turn in 5..20 {
                let sent_at = Time(0) + ms(200 * turn);
                credit.acknowledge(sent_at + ms(820 + turn % 2 * jitter), sent_at, PIECE);
                credit.note_refusal(PATIENCE);
            }
            credit.distance()
        };
        assert_eq!([10, 100].map(believed), [ms(820), SILENCE]);
    }

    #[test]
    fn one_hiccup_is_no_standing_queue_and_hardly_stops_background_work() {
        let (mut credit, start) = (Credit::new(1 << 20), Time(0) + LASTING);
        credit.acknowledge(start, start, PIECE);
        let end = start + ms(500);
        (0..100).for_each(|sent| credit.acknowledge(end, start + ms(sent), PIECE));
        assert!(credit.standing_queue(end).is_zero() && !credit.is_queued(end + QUEUED));

        credit.acknowledge(end + ms(100), end, PIECE);
        assert!(credit.standing_queue(end + ms(200)) == ms(100) && credit.is_queued(end + ms(200)));
    }
}
