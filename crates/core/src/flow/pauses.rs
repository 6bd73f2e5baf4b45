//! Tells a path that stands still now and then from one that has a queue.
//!
//! Both make answers late. Holding back shortens a queue, but after a pause it only costs another round
//! trip, which may meet another pause. The difference is in what comes meanwhile: a queue, however long,
//! keeps delivering, and a pause delivers not even a heartbeat.

use std::time::Duration;

use baton_proto::limits::{HEARTBEAT_INTERVAL, SILENCE};

use super::credit::PATIENCE;
use crate::tuning::LASTING;

/// How long a shard, or a peer and the network that leads to it, has lately stood still at a time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pauses {
    longest: Duration,
}

impl Pauses {
    /// Nothing has come for this long. A pause of over [`SILENCE`] is an outage, and says nothing of the next.
    pub fn note_silence(&mut self, span: Duration) {
        if span > self.longest + HEARTBEAT_INTERVAL && span <= SILENCE + HEARTBEAT_INTERVAL {
            self.longest = span - HEARTBEAT_INTERVAL;
        }
    }

    /// Called at each heartbeat, with the time since the last.
    pub fn fade(&mut self, span: Duration) {
        self.longest = self.longest.mul_f32((-span.div_duration_f32(LASTING)).exp());
    }

    pub fn longest(self) -> Duration {
        self.longest
    }

    /// The same, if it is long enough to cost a host its credit. Otherwise zero.
    pub fn long_ms(self) -> u16 {
        if self.longest < PATIENCE { 0 } else { self.longest.as_millis() as u16 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(gaps_ms: impl IntoIterator<Item = u64>) -> u128 {
        let mut pauses = Pauses::default();
        for gap in gaps_ms.into_iter().map(Duration::from_millis) {
            pauses.fade(gap);
            pauses.note_silence(gap);
        }
        pauses.longest().as_millis()
    }

    #[test]
    fn a_pause_counts_at_once_and_not_for_long_and_an_outage_does_not() {
        assert_eq!(after([50; 10]), 0);
        assert_eq!(after([50, 250]), 200);
        assert_eq!(after([250].into_iter().chain([50; 120])), 0);
        assert_eq!(after([50, 5000]), 0);
    }
}
