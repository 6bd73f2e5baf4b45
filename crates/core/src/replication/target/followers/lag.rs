//! Whether a follower is seconds behind. The target may still have all that it lacks in memory, but
//! those writes are a copy short, and an operator must not be told otherwise.

use baton_proto::{Index, Time};

use crate::tuning::{LASTING, STUCK_AFTER};

/// One entry at a time is timed, from when it was the log's last until the follower has it.
#[derive(Default)]
pub struct Lag {
    timed: Option<(Index, Time)>,
    was_long: bool,
}

impl Lag {
    pub fn is_long(&self, now: Time) -> bool {
        self.timed.is_some_and(|(_, since)| self.was_long || now - since > STUCK_AFTER)
    }

    /// Whether it may be only a hiccup.
    pub fn is_short(&self, now: Time) -> bool {
        self.timed.is_none_or(|(_, since)| !self.was_long && now - since <= LASTING)
    }

    /// Called whenever the follower has `matched` more, or the log has a new `last`.
    pub fn note(&mut self, now: Time, matched: Index, last: Index) {
        if self.timed.is_none_or(|(index, _)| index <= matched) {
            self.was_long = self.timed.is_some_and(|(_, since)| now - since > STUCK_AFTER);
            self.timed = (matched < last).then_some((last, now));
        }
    }
}
