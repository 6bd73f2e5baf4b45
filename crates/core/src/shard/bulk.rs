//! When the disks can't quite keep up, bulk writers wait so that nobody else has to.
//!
//! All that a shard writes shares its commits. A disk that is short by a tenth makes those grow
//! until every volume waits for seconds. But a few volumes with large writes, such as logs and file
//! copies, make a large share of the bytes. So while flushes are long, each such volume must pause
//! between its writes, for as long as it takes to make them short again. With no small request to
//! protect, nobody pauses.

use std::time::Duration;

use baton_proto::Time;

use super::tuning::{
    BULK_BYTES, BULK_PAUSE, BULK_WINDOW_BYTES, LONG_FLUSH_US, SMALL_REQUESTS_COUNT_FOR,
};
use super::tuning::{FUTILE_AFTER, LONG_FOR_BEATS, RUNAWAY_FLUSH_US, URGED_FOR};

/// How long the shard's bulk writers must pause between writes.
#[derive(Default)]
pub struct BulkPace {
    pause: Duration,
    /// What flushes take even with the longest pauses, if that is long. The disks are then just
    /// slow, or far too slow, and to starve the bulk writers would help nobody.
    unavoidable_us: u32,
    long_beats: u32,
    /// Since when the longest pauses have not helped, and what a flush took then.
    futile_since: Option<(Time, u32)>,
    small_request_at: Option<Time>,
}

/// What one volume has written lately, which decides whether it counts as a bulk writer.
#[derive(Default)]
pub struct Writer {
    /// A moving average. Small writes can't pass large ones, so a volume of mostly small writes
    /// never pauses.
    usual_bytes: usize,
    wrote_at: Time,
    urged_until: Time,
    stride_bytes: usize,
}

impl BulkPace {
    pub fn pause(&self) -> Duration {
        self.pause
    }

    pub fn note_request(&mut self, now: Time, bytes: usize) {
        if bytes < BULK_BYTES {
            self.small_request_at = Some(now);
        }
    }

    /// Called at each heartbeat, with what a flush takes on most disks around.
    pub fn tick(&mut self, now: Time, flush_us: u32) {
        let (shortest, longest) = (*BULK_PAUSE.start(), *BULK_PAUSE.end());
        let excess = flush_us as f32 / self.bearable_flush_us() as f32;
        self.long_beats = if excess > 1.0 { self.long_beats + 1 } else { 0 };
        self.learn_unavoidable(now, flush_us, excess > 1.0 && self.pause == longest);

        let pause = self.pause.mul_f32((excess * excess).clamp(0.8, 3.0)).min(longest);
        self.pause = match pause {
            _ if !self.has_neighbours(now) => Duration::ZERO,
            _ if pause >= shortest => pause,
            _ if self.long_beats >= LONG_FOR_BEATS => 2 * shortest,
            _ => Duration::ZERO,
        };
    }

    fn has_neighbours(&self, now: Time) -> bool {
        self.small_request_at.is_some_and(|at| now - at < SMALL_REQUESTS_COUNT_FOR)
    }

    /// Short pauses touch only a flood, and are worth it to spare the others a few milliseconds.
    /// Long ones hold up ordinary logs for seconds, and must be reserved for flushes that are
    /// running away.
    fn bearable_flush_us(&self) -> u32 {
        let by_pause = LONG_FLUSH_US + self.pause.as_micros() as u32 / 3;
        by_pause.min(RUNAWAY_FLUSH_US).max(self.unavoidable_us / 2 * 3)
    }

    fn learn_unavoidable(&mut self, now: Time, flush_us: u32, seems_futile: bool) {
        self.unavoidable_us -= self.unavoidable_us.saturating_sub(flush_us).div_ceil(16);
        self.futile_since = match self.futile_since {
            _ if !seems_futile => None,
            // Unless a backlog is still shrinking.
            Some((since, then_us)) if flush_us > then_us / 4 * 3 => {
                if now - since >= FUTILE_AFTER {
                    self.unavoidable_us = flush_us.min(then_us);
                }
                self.futile_since.filter(|_| now - since < FUTILE_AFTER)
            }
            _ => Some((now, flush_us)),
        };
    }
}

impl Writer {
    /// When a write of this size may enter the log, if it must pause at all.
    pub fn resumes_at(&self, pace: &BulkPace, bytes: usize) -> Option<Time> {
        let pauses = !pace.pause.is_zero() && bytes.min(self.usual_bytes) >= BULK_BYTES;
        (pauses && self.wrote_at >= self.urged_until).then(|| self.wrote_at + pace.pause)
    }

    /// Whether it has put as much in front of small requests as it may, even with no pause.
    pub fn has_had_its_share(&self, pace: &BulkPace, now: Time, uncommitted_bytes: usize) -> bool {
        uncommitted_bytes >= BULK_WINDOW_BYTES
            && self.usual_bytes >= BULK_BYTES
            && pace.has_neighbours(now)
            && now >= self.urged_until
    }

    pub fn urge(&mut self, now: Time, stride_bytes: usize) {
        (self.urged_until, self.stride_bytes) = (now + URGED_FOR, stride_bytes);
    }

    /// What its host has asked to have under way, however narrow the windows are.
    pub fn stride_bytes(&self, now: Time) -> usize {
        if now < self.urged_until { self.stride_bytes } else { 0 }
    }

    pub fn note_write(&mut self, now: Time, bytes: usize) {
        (self.usual_bytes, self.wrote_at) = ((7 * self.usual_bytes + bytes) / 8, now);
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::limits::HEARTBEAT_INTERVAL;

    use super::*;

    /// The pause after each heartbeat.
    fn pauses(flushes_us: impl IntoIterator<Item = u32>, request_bytes: usize) -> Vec<Duration> {
        let (mut pace, mut now) = (BulkPace::default(), Time(0));
        let heartbeat = |flush_us| {
            now = now + HEARTBEAT_INTERVAL;
            pace.note_request(now, request_bytes);
            pace.tick(now, flush_us);
            pace.pause
        };
        flushes_us.into_iter().map(heartbeat).collect()
    }

    #[test]
    fn nobody_pauses_for_a_hiccup_or_with_only_bulk_writers_about() {
        assert!(pauses([1000, 40_000, 20_000, 1000], 4096).iter().all(Duration::is_zero));
        assert!(pauses([40_000; 100], BULK_BYTES).iter().all(Duration::is_zero));
    }

    #[test]
    fn disks_that_are_somewhat_slow_bring_only_short_pauses() {
        let flushes_us = [5000, 9000, 7000].into_iter().cycle().take(200);
        assert!(pauses(flushes_us, 4096).iter().all(|pause| pause.as_millis() < 20));
    }

    #[test]
    fn pauses_end_if_the_disks_turn_out_to_be_slow_whatever_they_are_given() {
        let pauses = pauses([20_000; 200], 4096);
        assert_eq!(pauses[15], *BULK_PAUSE.end());
        assert!(pauses[100..].iter().all(Duration::is_zero));
    }
}
