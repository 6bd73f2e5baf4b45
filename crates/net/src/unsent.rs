//! The bytes that a connection has yet to send: how long they wait, and how many the socket may hold.
//!
//! Nothing can pass those in the socket, and on a full link the kernel would take seconds' worth. So a
//! connection that stays backlogged leaves it only enough to go on sending until our next turn.

use std::mem;
use std::time::Duration;

use baton_proto::Time;

/// The largest packet that TCP makes, and more than any socket's buffer.
const LIMIT_MIN: usize = 64 * 1024;
const LIMIT_MAX: usize = 64 << 20;
/// The limit is this part of what was delivered between two inspections. That is about 25 ms of the
/// link's time, or more if our turns are slow.
const PARTS: u64 = 4;

pub(crate) struct Unsent {
    limit: usize,
    /// The last inspection, with TCP's total of delivered bytes.
    inspected: (Time, u64),
    /// The time and the bytes between that and the one before.
    interval: (Duration, u64),
    /// Since when each inspection has found unsent bytes in the socket.
    backlogged_since: Option<Time>,
}

impl Unsent {
    pub fn new() -> Self {
        let (inspected, interval, backlogged_since) = Default::default();
        Self { limit: LIMIT_MAX, inspected, interval, backlogged_since }
    }

    /// Takes in an inspection. Returns the socket's limit, if that has changed.
    pub fn review(&mut self, now: Time, delivered: u64, is_backlogged: bool) -> Option<usize> {
        let (then, before) = mem::replace(&mut self.inspected, (now, delivered));
        self.interval = (now - then, delivered.saturating_sub(before));
        let part = (self.interval.1 / PARTS) as usize;
        let limit = match self.backlogged_since {
            // The limit itself may be why it has run dry.
            _ if !is_backlogged => part.max(2 * self.limit),
            None => part.max(self.limit),
            Some(_) => part,
        };
        self.backlogged_since = is_backlogged.then(|| self.backlogged_since.unwrap_or(now));
        let limit = limit.clamp(LIMIT_MIN, LIMIT_MAX).next_power_of_two();
        (mem::replace(&mut self.limit, limit) != limit).then_some(limit)
    }

    /// About how long the oldest of so many unsent bytes has waited, as of the last inspection.
    pub fn wait(&self, bytes: usize) -> Duration {
        let (time, delivered) = self.interval;
        let at_most = self.backlogged_since.map_or(Duration::ZERO, |it| self.inspected.0 - it);
        let seconds = time.as_secs_f64() * bytes as f64 / delivered.max(1) as f64;
        Duration::from_secs_f64(seconds.min(at_most.as_secs_f64()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(125);

    fn at(inspection: u32) -> Time {
        Time(0) + inspection * INTERVAL
    }

    #[test]
    fn only_a_lasting_backlog_lowers_the_limit_and_it_follows_the_link_back_up() {
        let mut unsent = Unsent::new();
        assert_eq!(unsent.review(at(1), 0, true), None);
        assert_eq!(unsent.review(at(2), 1 << 20, true), Some(1 << 18));
        assert_eq!(unsent.review(at(3), 1 << 20, true), Some(LIMIT_MIN));
        assert_eq!(unsent.review(at(4), 1 << 20, false), Some(2 * LIMIT_MIN));
        assert_eq!(unsent.review(at(5), 65 << 20, true), Some(16 << 20));
    }

    #[test]
    fn bytes_have_waited_for_as_long_as_the_link_needs_for_them_unless_they_came_later() {
        let mut unsent = Unsent::new();
        let waits = [1, 2, 3, 4].map(|inspection| {
            unsent.review(at(inspection), u64::from(inspection) << 20, true);
            unsent.wait(2 << 20)
        });
        assert_eq!(waits, [0, 1, 2, 2].map(|intervals| intervals * INTERVAL));
    }
}
