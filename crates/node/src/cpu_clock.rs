//! How much of the time a shard's thread has had a core.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::HICCUP;
use rustix::time::{ClockId, clock_gettime};

#[derive(Default)]
pub struct CpuClock {
    read_at: Time,
    ran: Duration,
    running: f32,
}

impl CpuClock {
    /// The clock takes a system call, so it is seldom read. If the shard has changed threads meanwhile,
    /// that one figure is wrong, which is too few for a verdict.
    pub fn running(&mut self, now: Time) -> f32 {
        if now - self.read_at >= HICCUP {
            let ran = thread_time();
            let running = ran.saturating_sub(self.ran).div_duration_f32(now - self.read_at);
            *self = Self { read_at: now, ran, running };
        }
        self.running
    }
}

/// How long this thread has run. It takes a system call.
pub fn thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
