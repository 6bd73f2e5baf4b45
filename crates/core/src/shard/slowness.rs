//! Whether the shard's own disk has been slow for so long that its targets should leave.
//!
//! A capped disk is not slow all the time: it is as quick as any until its ration is spent, and then
//! stops until the next. So a quick flush takes back only part of what a slow one has shown.

use std::time::Duration;

use super::tuning::{SLOW_BEAT_WEIGHT, SLOW_FLUSH_US, SLOW_FOR_BEATS};

const ENOUGH: u32 = SLOW_FOR_BEATS * SLOW_BEAT_WEIGHT;

#[derive(Default)]
pub struct Slowness {
    evidence: u32,
}

impl Slowness {
    /// Called at each heartbeat, with how late it is. Returns whether the disk is slow just now.
    pub fn note(&mut self, flush_us: u32, lateness: Duration) -> bool {
        // A flush is timed from one turn to another, so a shard that runs late makes its disk seem
        // slow.
        let may_be_us = 3 * lateness.as_micros() >= flush_us.into();
        let seems_slow = flush_us >= SLOW_FLUSH_US;
        self.evidence = match (seems_slow, may_be_us) {
            (true, false) => (self.evidence + SLOW_BEAT_WEIGHT).min(2 * ENOUGH),
            (true, true) => self.evidence / 2,
            (false, _) => self.evidence.saturating_sub(1),
        };
        seems_slow && !may_be_us
    }

    pub fn has_lasted(&self) -> bool {
        self.evidence > ENOUGH
    }
}
