//! How long requests may have waited in the VM, where the agent can't see them.
//!
//! A VM that has a queue fills any room at once. So room that stays free shows that it has none,
//! and no request is older than the last time that was seen.

use baton_proto::Time;

use crate::agent::limits::REFILL_TIME;

pub struct Backlog {
    empty_at: Time,
    has_room_since: Option<Time>,
}

impl Backlog {
    pub fn new(now: Time) -> Self {
        Self { empty_at: now, has_room_since: Some(now) }
    }

    /// The VM sent nothing before this that the agent has yet to take.
    pub fn empty_at(&self) -> Time {
        self.empty_at
    }

    pub fn note(&mut self, now: Time, is_full: bool) {
        if self.has_room_since.is_some_and(|since| now - since >= REFILL_TIME) {
            self.empty_at = now;
        }
        self.has_room_since = (!is_full).then(|| self.has_room_since.unwrap_or(now));
    }
}
