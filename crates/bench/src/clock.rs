//! The run's clock.
//!
//! Every time in a record is microseconds since the run's origin, read from one machine's monotonic
//! clock. A VM stays with one worker and on that worker's machine, so no check ever compares times
//! from two machines. Their clocks are aligned only so that they begin and end the load together.

use std::time::{Duration, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

pub type Micros = u64;

pub const SECOND: Micros = 1_000_000;
pub const NEVER: Micros = Micros::MAX;

pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / SECOND as f64
}

/// This machine's `CLOCK_MONOTONIC`, which host agents' records use too.
pub fn monotonic() -> i64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec * SECOND as i64 + now.tv_nsec / 1000
}

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Clock {
    /// On this machine's monotonic clock. Negative if the machine started during the run.
    pub origin: i64,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: monotonic() }
    }

    pub fn now(self) -> Micros {
        self.at(monotonic())
    }

    pub fn at(self, monotonic: i64) -> Micros {
        (monotonic - self.origin).max(0) as Micros
    }

    /// For matching a run with records that were kept outside it.
    pub fn unix_seconds(self, time: Micros) -> f64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() + seconds(time) - seconds(self.now())
    }

    pub async fn sleep_until(self, time: Micros) {
        tokio::time::sleep(Duration::from_micros(time.saturating_sub(self.now()))).await;
    }
}
