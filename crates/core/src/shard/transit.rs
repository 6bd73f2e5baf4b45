//! How long messages queue on their way to a peer, and on their way back.
//!
//! A full link delays all who share it, though TCP leaves the shortfall to the busiest. So this is
//! how a sender that has no line of its own learns that it should make way.
//!
//! Distance is no queue, so only what a round trip takes beyond the shortest one counts.
//!
//! The two clocks differ by some offset. A one-way trip takes no less than zero and no more than
//! the round trip, so each heartbeat bounds that offset, and the estimate moves only as far as it must.
//! It is exact while the link is idle, and follows a clock that drifts or jumps.

use std::time::Duration;

use baton_proto::Time;

use super::tuning::{DISTANCE_GROWTH, JAMMED_AFTER_BEATS, QUEUED_AFTER};

#[derive(Default)]
pub struct Transit {
    /// The shortest round trip. It is slowly forgotten, since a route may become longer.
    distance: Option<Duration>,
    /// Our clock less the peer's.
    offset_us: i64,
    pub inbound: Delay,
    pub outbound: Delay,
}

/// The queueing in one direction.
#[derive(Default)]
pub struct Delay {
    latest: Duration,
    /// Rises with each heartbeat that has queued, and falls with each that has not.
    strain: u32,
    is_crowded: bool,
}

impl Transit {
    /// Takes in a heartbeat that was `sent` by the peer's clock.
    pub fn hear(&mut self, now: Time, sent: Time, round_trip: Duration) {
        let distance =
            self.distance.map_or(round_trip, |old| round_trip.min(old + DISTANCE_GROWTH));
        let queued = round_trip - *self.distance.insert(distance);
        let apparent_us = now.0.wrapping_sub(sent.0) as i64;
        let least_us = apparent_us.saturating_sub(queued.as_micros() as i64);
        self.offset_us = self.offset_us.clamp(least_us, apparent_us);
        let inbound = Duration::from_micros(apparent_us.abs_diff(self.offset_us));
        self.inbound.note(inbound);
        self.outbound.note(queued - inbound);
    }
}

impl Delay {
    pub fn is_queued(&self) -> bool {
        self.latest > QUEUED_AFTER
    }

    /// It has queued for longer than a hiccup would explain, and has not been clear for long since.
    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    fn note(&mut self, latest: Duration) {
        self.latest = latest;
        self.strain = match self.is_queued() {
            true => (self.strain + 1).min(2 * JAMMED_AFTER_BEATS),
            false => self.strain.saturating_sub(1),
        };
        self.is_crowded = self.strain >= JAMMED_AFTER_BEATS || (self.is_crowded && self.strain > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delays found, inbound and outbound, in milliseconds.
    fn hear(transit: &mut Transit, ahead_ms: u64, inbound_ms: u64, outbound_ms: u64) -> [u128; 2] {
        let (now, sent) = (Time(1000 * inbound_ms), Time(1000 * ahead_ms));
        transit.hear(now, sent, Duration::from_millis(inbound_ms + outbound_ms));
        [&transit.inbound, &transit.outbound].map(|delay| (delay.latest.as_micros() + 500) / 1000)
    }

    #[test]
    fn a_queue_is_put_down_to_the_right_direction_whatever_the_peers_clock_shows() {
        let mut transit = Transit::default();
        for ahead_ms in [90_000, 5, 700_000] {
            hear(&mut transit, ahead_ms, 0, 0);
            assert_eq!(hear(&mut transit, ahead_ms, 80, 0), [80, 0]);
            assert_eq!(hear(&mut transit, ahead_ms, 3, 60), [3, 60]);
        }
    }
}
