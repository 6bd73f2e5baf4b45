//! The queue that a shard puts on its own CPU.
//!
//! A shard that has a whole core and uses all of it is late because it is busy. That is no sickness: its
//! load would follow its targets. One that is late because its core is taken has no such excuse.

use std::time::Duration;

use crate::tuning::LASTING;

/// A shard is saturated if its turns take this much of the time, and its thread runs for as much.
const SATURATED: f32 = 0.8;
/// Anything that a shard measures waits for the turns that begin it, miss it and see it.
pub const TURNS_TO_MEASURE: u32 = 3;

#[derive(Default)]
pub struct CpuMonitor {
    /// Since the last heartbeat.
    busy: Duration,
    longest_turn: Duration,
    running: f32,
    /// How much longer it counts as saturated.
    saturated_for: Duration,
}

impl CpuMonitor {
    pub fn note_turn(&mut self, took: Duration, running: f32) {
        (self.busy, self.longest_turn) = (self.busy + took, self.longest_turn.max(took));
        self.running = running;
    }

    /// What its turns have taken since the last heartbeat.
    pub fn busy(&self) -> Duration {
        self.busy
    }

    pub fn is_saturated(&self) -> bool {
        !self.saturated_for.is_zero()
    }

    /// What its own work adds to anything that it measures.
    pub fn tick(&mut self, elapsed: Duration) -> Duration {
        let Self { busy, longest_turn, running, saturated_for } = std::mem::take(self);
        let is_saturated = running >= SATURATED && busy >= elapsed.mul_f32(SATURATED);
        self.saturated_for =
            if is_saturated { LASTING } else { saturated_for.saturating_sub(elapsed) };
        if is_saturated { TURNS_TO_MEASURE * longest_turn } else { Duration::ZERO }
    }
}
