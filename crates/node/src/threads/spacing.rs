//! How far apart a busy thread's looks at the network are.
//!
//! A thread that looks whenever it can takes more turns as they get quicker, and emptier ones, until
//! its core is full. So one that serves many leaves a gap between its looks, which grows while it works
//! for over [`BUSY`] of its time. What arrives in a gap wakes nobody, and shares one turn and one commit.

use std::time::Duration;

use baton_proto::Time;

use super::BURST;
use super::packing::PACKED;

/// Below this, turns are filled by sharing a thread instead.
const BUSY: f64 = PACKED;
const GAP_MAX: Duration = BURST.checked_div(5).unwrap();

#[derive(Default)]
pub struct Spacing {
    /// The part of [`GAP_MAX`] that is in use.
    part: f64,
    next_look: Time,
}

impl Spacing {
    /// A few clients wait for each answer before they ask again, so a gap would only slow them.
    pub fn note_share(&mut self, share: f64, serves_many: bool) {
        self.part = if serves_many { (self.part + share - BUSY).clamp(0.0, 1.0) } else { 0.0 };
    }

    pub fn note_look(&mut self, now: Time) {
        self.next_look = now + GAP_MAX.mul_f64(self.part);
    }

    /// When the gap that it is in ends. Work that is due before then does not wait for it.
    pub fn gap_end(&self, now: Time, due: Time) -> Option<Time> {
        Some(self.next_look).filter(|end| now < *end && *end <= due)
    }
}

#[cfg(test)]
mod tests {
    use baton_net::NEVER;

    use super::*;

    fn gap_after(spacing: &mut Spacing, share: f64, serves_many: bool) -> Duration {
        (0..20).for_each(|_| spacing.note_share(share, serves_many));
        spacing.note_look(Time(0));
        spacing.gap_end(Time(0), NEVER).map_or(Duration::ZERO, |end| end - Time(0))
    }

    #[test]
    fn only_a_busy_thread_that_serves_many_leaves_gaps() {
        let mut spacing = Spacing::default();
        let loads = [(0.4, true), (0.9, true), (0.4, true), (0.9, true), (0.9, false)];
        let gaps = loads.map(|(share, serves_many)| gap_after(&mut spacing, share, serves_many));
        assert_eq!(gaps, [Duration::ZERO, GAP_MAX, Duration::ZERO, GAP_MAX, Duration::ZERO]);
    }

    #[test]
    fn a_long_turn_or_work_that_is_due_leaves_no_gap() {
        let mut spacing = Spacing::default();
        gap_after(&mut spacing, 1.0, true);
        assert_eq!(spacing.gap_end(Time(0) + GAP_MAX, NEVER), None);
        assert_eq!(spacing.gap_end(Time(1), Time(1)), None);
    }
}
