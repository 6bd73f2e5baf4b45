//! How many bytes a sender may have unanswered.
//!
//! No fixed number will do: what a fast disk clears in 10 ms is many seconds on a full link. So a
//! window follows the time that answers take, and what queues behind it is bounded in time.

use std::time::Duration;

use baton_proto::Time;

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Answers may be late for reasons that sending less won't mend.
    pub least_bytes: usize,
    /// What an idle sender may send at once. Ordinary bursts fit, and so never wait.
    pub resting_bytes: usize,
    pub most_bytes: usize,
    /// An answer that takes longer shows that too much is queued.
    pub late_after: Duration,
}

#[derive(Debug)]
pub struct Window {
    bounds: Bounds,
    bytes: usize,
    narrowed_at: Time,
}

impl Window {
    pub fn new(bounds: Bounds) -> Self {
        Self { bounds, bytes: bounds.resting_bytes, narrowed_at: Time(0) }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The sender has been idle, so what it had learnt is out of date.
    pub fn rest(&mut self) {
        self.bytes = self.bounds.resting_bytes;
    }

    pub fn widen_to(&mut self, bytes: usize) {
        self.bytes = bytes.clamp(self.bytes, self.bounds.most_bytes);
    }

    /// Takes in the answer to `bytes`, which were among the `unanswered_bytes`.
    pub fn hear(&mut self, now: Time, sent_at: Time, bytes: usize, unanswered_bytes: usize) {
        let Bounds { least_bytes, resting_bytes, most_bytes, late_after } = self.bounds;
        let took = now - sent_at;
        if took > late_after {
            // What was sent before the last narrowing says nothing of its effect.
            if sent_at >= self.narrowed_at {
                let share = late_after.div_duration_f32(took).min(0.9);
                let used_bytes = self.bytes.min(unanswered_bytes);
                self.bytes = least_bytes.max((used_bytes as f32 * share) as usize);
                self.narrowed_at = now;
            }
        } else if self.bytes < resting_bytes.max(2 * unanswered_bytes) {
            // It doubles with each round trip while answers are quick, and then only creeps, which
            // evens out the shares of senders that compete.
            let is_quick = took < late_after / 2;
            let growth = if is_quick { bytes } else { bytes * (least_bytes / 4) / self.bytes };
            self.bytes = most_bytes.min(self.bytes + growth);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOUNDS: Bounds = Bounds {
        least_bytes: 10_000,
        resting_bytes: 100_000,
        most_bytes: 10_000_000,
        late_after: Duration::from_millis(100),
    };

    #[test]
    fn a_full_window_comes_to_hold_about_as_much_time_at_any_pace() {
        for bytes_per_ms in [200, 5_000, 80_000] {
            let (mut window, mut now) = (Window::new(BOUNDS), Time(0));
            let mut took = Duration::ZERO;
            for _ in 0..30 {
                let (sent_at, bytes) = (now, window.bytes());
                took = Duration::from_millis((bytes / bytes_per_ms) as u64);
                now = now + took;
                window.hear(now, sent_at, bytes, bytes);
            }
            assert!((50..=120).contains(&took.as_millis()), "{bytes_per_ms}: {took:?}");
        }
    }

    #[test]
    fn a_window_that_is_not_used_does_not_grow_and_is_soon_back_after_a_stall() {
        let mut window = Window::new(BOUNDS);
        (0..100).for_each(|_| window.hear(Time(2), Time(1), 4096, 4096));
        assert_eq!(window.bytes(), BOUNDS.resting_bytes);
        (0..100).for_each(|_| window.hear(Time(5_000_000), Time(2), 4096, 4096));
        assert_eq!(window.bytes(), BOUNDS.least_bytes);
        (0..22).for_each(|_| window.hear(Time(5_000_002), Time(5_000_001), 4096, 4096));
        assert!(window.bytes() >= BOUNDS.resting_bytes);
    }
}
