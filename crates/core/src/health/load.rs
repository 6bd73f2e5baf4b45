//! Whether a shard's own load may be why it is slow.
//!
//! Load makes a sound shard slow only by rising. A fault makes it slow at the load that it had, or less.

use std::time::Duration;

use crate::flow::REQUEST_COST_BYTES;
use crate::tuning::{LASTING, STUCK_AFTER};

/// Any sound drive does this much: about a hundred small requests a second.
const LIGHT_BYTES_PER_S: f64 = (2 << 20) as f64;
/// A smaller rise is noise.
const RISE: f64 = 1.25;

#[derive(Default)]
pub struct LoadMonitor {
    /// Since the last weighing.
    bytes: f64,
    /// The rate while nothing was amiss, and in the slow moments since.
    calm: f64,
    slow: Option<f64>,
    /// How much more slowness the last rise explains, since its backlog takes time to clear.
    excuse: Duration,
}

impl LoadMonitor {
    pub fn note_request(&mut self, bytes: usize) {
        self.bytes += (REQUEST_COST_BYTES + bytes) as f64;
    }

    /// Takes in how the shard was in the `span` just past. If it was not slow, it may have been lately.
    pub fn weigh(&mut self, span: Duration, is_slow: bool, is_in_doubt: bool) {
        if span.is_zero() {
            return;
        }
        let rate = std::mem::take(&mut self.bytes) / span.as_secs_f64();
        let mean = |old: f64, over| old + (rate - old) * span.div_duration_f64(over).min(1.0);
        if is_slow {
            let slow = *self.slow.insert(mean(self.slow.unwrap_or(self.calm), LASTING));
            let has_risen = slow > LIGHT_BYTES_PER_S.max(RISE * self.calm);
            self.excuse = if has_risen { STUCK_AFTER } else { self.excuse.saturating_sub(span) };
        } else if !is_in_doubt {
            *self = Self { calm: mean(self.calm, STUCK_AFTER), ..Self::default() };
        }
    }

    pub fn is_overloaded(&self) -> bool {
        !self.excuse.is_zero()
    }
}
