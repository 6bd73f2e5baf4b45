//! The means from which a controller tells how much headroom a shard has left.
//!
//! The delay is the longer of two. Heartbeats measure the CPU, the link and the drives even of a shard that
//! has no targets. But flow control keeps those queues short, so overload shows in full only in how long the
//! targets hold their requests.

use std::time::Duration;

use baton_proto::activity::Strain;
use baton_proto::{Since, Time};

use crate::tuning::LASTING;

#[derive(Default)]
pub struct StrainMeter {
    heartbeats: u32,
    delay: Duration,
    elapsed: Duration,
    busy: Duration,
    /// The targets' waits have a geometric mean, so that one stuck volume does not speak for the shard.
    requests: u64,
    log_waits: f64,
    /// The requests whose VMs had a lasting queue.
    backlogged: u64,
}

impl StrainMeter {
    /// Called at each heartbeat. The shard's turns took `busy` of the time since the last.
    pub fn tick(&mut self, elapsed: Duration, busy: Duration, delay: Duration) {
        self.heartbeats += 1;
        self.delay += delay;
        self.elapsed += elapsed;
        self.busy += busy;
    }

    /// A request has come from a VM that has had some waiting for this long.
    pub fn note_backlog(&mut self, backlog: Duration) {
        self.backlogged += u64::from(backlog >= LASTING);
    }

    /// A target has held so many requests for this long, on average.
    pub fn note_served(&mut self, requests: u32, wait: Duration) {
        self.requests += u64::from(requests);
        self.log_waits += f64::from(requests) * (wait.as_micros().max(1) as f64).ln();
    }

    /// The means since the last call, if anything has been measured.
    pub fn take(&mut self, now: Time) -> Option<Strain> {
        let Self { heartbeats, delay, elapsed, busy, requests, log_waits, backlogged } =
            std::mem::take(self);
        let wait_us = (log_waits / requests.max(1) as f64).exp();
        Some(Strain {
            until: now,
            delay_us: wait_us.max(delay.checked_div(heartbeats)?.as_micros() as f64) as u32,
            busy_percent: (100.0 * busy.div_duration_f32(elapsed)).min(100.0) as u8,
            is_behind: Since(4 * backlogged > 3 * requests),
        })
    }
}
