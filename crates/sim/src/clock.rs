//! A process's monotonic clock, which agrees with no other.

use std::time::Duration;

use baton_proto::Time;

pub const NEVER: Time = Time(u64::MAX);
const TRUE_RATE: u64 = 1000;

#[derive(Clone, Copy)]
pub struct Clock {
    /// A moment of true time, and what the clock showed then.
    set_at: Time,
    showed: Time,
    /// Its microseconds to each thousand true ones.
    rate: u64,
}

impl Clock {
    pub fn new(now: Time, shows: Time) -> Self {
        Self { set_at: now, showed: shows, rate: TRUE_RATE }
    }

    pub fn read(&self, now: Time) -> Time {
        Time(self.showed.0 + (now.0 - self.set_at.0) * self.rate / TRUE_RATE)
    }

    /// The first true time at which it shows at least `time`.
    pub fn reaches(&self, time: Time) -> Time {
        let ahead = time.0.saturating_sub(self.showed.0).saturating_mul(TRUE_RATE);
        Time(self.set_at.0.saturating_add(ahead.div_ceil(self.rate)))
    }

    pub fn jump(&mut self, now: Time, forward: Duration) {
        (self.showed, self.set_at) = (self.read(now) + forward, now);
    }

    pub fn run_at(&mut self, now: Time, percent: u64) {
        *self = Self { rate: percent * TRUE_RATE / 100, ..Self::new(now, self.read(now)) };
    }
}
