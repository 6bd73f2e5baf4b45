//! Spreads a background task's work evenly over time.

use std::time::Duration;

use baton_proto::Time;

/// A task that is late may make up for this much time, and no more. So a stall is followed by no long burst.
const CATCH_UP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pace {
    next_at: Time,
}

impl Pace {
    /// When the task may take its next step.
    pub fn next_at(&self) -> Time {
        self.next_at
    }

    /// Counts from when the step was due, so that neither its own time nor a late turn slows the task.
    pub fn pay(&mut self, now: Time, cost: u64, per_second: u64) {
        let from = if now - self.next_at > CATCH_UP { now } else { self.next_at };
        self.next_at = from + Duration::from_secs_f64(cost as f64 / per_second.max(1) as f64);
    }

    pub fn rest(&mut self, until: Time) {
        self.next_at = self.next_at.max(until);
    }
}
