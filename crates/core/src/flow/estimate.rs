//! What a path has lately done: its delay and its rate, as its acknowledgements show them.
//!
//! A host's timers, its view of its own link, and all credit follow from this one type.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::{HEARTBEAT_INTERVAL, SILENCE};

use super::credit::QUEUED;
use crate::tuning::{JITTER, LASTING, RECENT};

/// Its times are in microseconds, since every request passes here several times.
#[derive(Clone, Copy, Debug, Default)]
pub struct Estimate {
    /// `None` until the first round trip.
    latest: Option<u32>,
    sampled_at: Time,
    /// Smoothed with TCP's weights (RFC 6298).
    mean: f32,
    deviation: f32,
    /// The shortest round trip lately, and when it ended.
    least: u32,
    least_at: Time,
    bytes_per_us: f32,
    round_bytes: f32,
}

const fn micros(span: Duration) -> u32 {
    span.as_micros() as u32
}

fn span(micros: f32) -> Duration {
    Duration::from_micros(micros as u64)
}

impl Estimate {
    /// So many bytes, sent at that time, have been acknowledged.
    pub fn sample(&mut self, now: Time, sent_at: Time, bytes: usize) {
        let since = |then: Time| u32::try_from(now.0.saturating_sub(then.0)).unwrap_or(u32::MAX);
        let (took, gap) = (since(sent_at), since(std::mem::replace(&mut self.sampled_at, now)));
        let is_first = self.latest.replace(took).is_none();

        // One very late answer must not leave the timers slack for long.
        let capped = took.min(micros(SILENCE)) as f32;
        if is_first {
            (self.mean, self.deviation) = (capped, capped / 2.0);
        } else {
            self.deviation += ((self.mean - capped).abs() - self.deviation) / 4.0;
            self.mean += (capped - self.mean) / 8.0;
        }
        if is_first || took <= self.least || since(self.least_at) > micros(RECENT) {
            (self.least, self.least_at) = (took.min(micros(LASTING)), now);
        }

        // The rate is averaged over a few round trips, since acknowledgements come in bursts.
        let (took, gap) = (took.max(1) as f32, gap.max(1) as f32);
        self.round_bytes = self.round_bytes * (took / (took + gap)) + bytes as f32;
        let over = (3.0 * took).max(micros(QUEUED) as f32);
        self.bytes_per_us = (self.bytes_per_us * over + bytes as f32) / (over + gap);
    }

    /// Something has gone unanswered for so long that it is no longer waited for.
    pub fn note_loss(&mut self) {
        self.bytes_per_us /= 2.0;
    }

    pub fn sampled_at(&self) -> Time {
        self.sampled_at
    }

    pub fn latest(&self) -> Duration {
        Duration::from_micros(self.latest.unwrap_or(0).into())
    }

    pub fn mean(&self) -> Duration {
        span(self.mean)
    }

    /// What the latest round trip took beyond the shortest.
    pub fn queue(&self) -> Duration {
        Duration::from_micros(self.latest.unwrap_or(0).saturating_sub(self.least).into())
    }

    /// What it delivers in this time.
    pub fn bytes_in(&self, time: Duration) -> usize {
        (self.bytes_per_us * micros(time) as f32) as usize
    }

    /// What it delivered within about the last round trip.
    pub fn round_bytes(&self) -> f32 {
        self.round_bytes
    }

    /// How long a wait may pass without a word before the other end is pinged.
    pub fn ping_after(&self) -> Duration {
        self.timeout().min(HEARTBEAT_INTERVAL)
    }

    /// How long a ping or a dial may go unanswered before the path counts as stalled.
    pub fn stall_after(&self) -> Duration {
        (2 * self.timeout()).min(SILENCE)
    }

    /// It stretches under load, when silence is most likely to be a queue, and a copy would do most harm.
    fn timeout(&self) -> Duration {
        self.latest
            .map_or(HEARTBEAT_INTERVAL, |_| JITTER.max(span(self.mean + 4.0 * self.deviation)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(samples_ms: impl IntoIterator<Item = u64>) -> [u128; 2] {
        let mut round_trip = Estimate::default();
        samples_ms.into_iter().for_each(|ms| round_trip.sample(Time(1000 * ms), Time(0), 0));
        [round_trip.ping_after(), round_trip.stall_after()].map(|it| it.as_millis())
    }

    #[test]
    fn timers_follow_the_answers_within_their_bounds() {
        assert_eq!(after([1; 100]), [5, 10]);
        assert_eq!(after([20; 100]), [20, 40]);
        assert_eq!(after([5000; 100]), [50, 400]);
    }

    #[test]
    fn a_longer_round_trip_is_a_queue_until_it_has_lasted_and_leaves_the_rate_alone() {
        let mut estimate = Estimate::default();
        let mut after = |millis: std::ops::Range<u64>, took_ms| {
            millis
                .for_each(|ms| estimate.sample(Time(1000 * ms), Time(1000 * (ms - took_ms)), 500));
            assert!(estimate.bytes_in(LASTING).abs_diff(500_000) < 5000);
            estimate.queue().as_millis()
        };
        assert_eq!(
            [after(10..1000, 2), after(1000..9000, 30), after(9000..12_000, 30)],
            [0, 28, 0]
        );
    }

    #[test]
    fn one_late_answer_stretches_the_timers_at_once_and_not_for_long() {
        let late = || [1; 100].into_iter().chain([60_000]);
        assert_eq!(after(late()), [50, 400]);
        assert_eq!(after(late().chain([1; 40])), [5, 10]);
    }
}
