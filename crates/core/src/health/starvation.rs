//! Whether the cluster's nodes have lately been starved of CPU.
//!
//! Unlike a bad drive or link, that passes by itself, and tends to visit one node after another. Nothing
//! tells the first such node from a sick or a dead one, so it loses its targets. They would gain nothing
//! by leaving each later one too. So a shard that has seen one waits out the next: it is slower to call
//! itself sick for lack of CPU, and to count a silent peer as lost. Both waits end once requests have been
//! held up for [`STUCK_AFTER`].

use std::time::Duration;

use baton_proto::limits::SILENCE;

use super::{FAR_SLOWER, SLACK_MAX};
use crate::tuning::{ANSWER_TIME, STUCK_AFTER};

/// Starvation is forgotten after one or two such periods without a sign of it.
const PERIOD: Duration = Duration::from_secs(300);
/// No silence is waited out for longer. A longer pause is an outage, and a failover the right answer.
const PAUSE_MAX: Duration = SILENCE.saturating_add(SLACK_MAX);

#[derive(Default)]
pub struct Starvation {
    /// The longest pause in this period and in the last. `None` if it had no sign of starvation.
    pauses: [Option<Duration>; 2],
    period_age: Duration,
}

impl Starvation {
    pub fn pass(&mut self, span: Duration) {
        self.period_age += span;
        if self.period_age >= PERIOD {
            *self = Self { pauses: [None, self.pauses[0]], period_age: Duration::ZERO };
        }
    }

    pub fn note_starved_node(&mut self) {
        self.pauses[0].get_or_insert_default();
    }

    /// A peer did not run for this long. The first pause to count is one that was taken for a death, or
    /// came of overload.
    pub fn note_pause(&mut self, pause: Duration, may_recur: bool) {
        if (ANSWER_TIME..=PAUSE_MAX).contains(&pause) && (may_recur || self.is_recent()) {
            self.pauses[0] = self.pauses[0].max(Some(pause));
        }
    }

    pub fn is_recent(&self) -> bool {
        self.leeway().is_some()
    }

    /// How much longer than [`SILENCE`] to wait for a peer. `None` if no node has been starved.
    pub fn leeway(&self) -> Option<Duration> {
        let longest = self.pauses[0].max(self.pauses[1])?;
        Some((FAR_SLOWER * longest).clamp(SILENCE, PAUSE_MAX) - SILENCE)
    }
}

/// The time that one peer has spent in long pauses, less the time between them. A request may have to
/// wait through them all, so they share one allowance.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stutter(Duration);

impl Stutter {
    /// Takes in the time between two of its heartbeats.
    pub fn note_gap(&mut self, gap: Duration, is_busy: bool) {
        self.0 = match gap >= SILENCE && !is_busy {
            true => (self.0 + gap).min(STUCK_AFTER),
            false => self.0.saturating_sub(gap),
        };
    }

    /// The most that it may still have of [`Starvation::leeway`].
    pub fn leeway_left(self) -> Duration {
        STUCK_AFTER.saturating_sub(self.0 + SILENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_short_pause_that_was_taken_for_a_death_begins_a_wait_and_calm_ends_it() {
        let (mut it, ms) = (Starvation::default(), Duration::from_millis);
        it.note_pause(ms(300), false);
        it.note_pause(ms(4000), true);
        assert_eq!(it.leeway(), None);
        it.note_pause(ms(200), true);
        assert_eq!(it.leeway(), Some(ms(400)));
        it.pass(PERIOD);
        it.note_pause(ms(700), false);
        it.pass(PERIOD);
        assert_eq!(it.leeway(), Some(SLACK_MAX));
        it.pass(PERIOD);
        assert_eq!(it.leeway(), None);
    }
}
