//! Tells a connection that keeps losing packets from one that has had a glitch.
//!
//! After a glitch it is quicker to dial again than to wait for TCP. Under steady loss it is not: a new
//! connection does no better, and all that was on its way must be sent again. There, nearly all of a
//! request's time goes in TCP's timeouts, so those are shortened.

use std::time::Duration;

use baton_proto::health::{Segments, TcpSample};

use crate::socket::USUAL_TIMEOUT;

/// About how many of the latest segments count.
const SEGMENTS_WEIGHED: f32 = 60.0;
/// Loss is steady from when this many of them were lost, until it is down to one.
const LOSSES_MIN: f32 = 3.0;
/// A second repeat gets its chance, and so does an answer on a path that has suddenly become long.
/// A new connection would cost three round trips, and all that was on its way.
const PATIENCE: Duration = USUAL_TIMEOUT.saturating_mul(3);
/// Under steady loss, several in a row are no sign of a glitch.
const STEADY_PATIENCE: Duration = Duration::from_secs(3);
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(5);
/// With a round trip this long, a window that each loss cuts takes seconds to grow back.
const FAR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Loss {
    lost: f32,
    is_steady: bool,
    /// Its timeout is then short for good.
    was_ever_steady: bool,
}

impl Loss {
    /// `needless` repeats don't count, or a short timeout would keep itself going.
    pub fn add(&mut self, Segments { sent, retransmitted }: Segments, needless: u32) {
        let kept = (1.0 - 1.0 / SEGMENTS_WEIGHED).powf(sent as f32);
        let share = (retransmitted as f32 - needless as f32) / sent.max(1) as f32;
        let weight = (SEGMENTS_WEIGHED * (1.0 - kept)).max(1.0);
        self.lost = (self.lost * kept + share * weight).max(0.0);
        self.is_steady = self.lost >= if self.is_steady { 1.0 } else { LOSSES_MIN };
        self.was_ever_steady |= self.is_steady;
    }

    /// How much longer to wait for an answer, once TCP has timed out.
    pub fn patience(&self) -> Duration {
        if self.is_steady { STEADY_PATIENCE } else { PATIENCE }
    }

    /// What a short timeout repeats in vain must not keep a node sick once its link is mended.
    pub fn without_own_repeats(&self, segments: Segments, needless: u32) -> Segments {
        let own = if self.was_ever_steady && !self.is_steady { needless } else { 0 };
        Segments { retransmitted: segments.retransmitted.saturating_sub(own), ..segments }
    }

    /// A long round trip is mostly a queue, which may grow by as much again.
    pub fn least_timeout(&self, round_trip: Duration) -> Option<Duration> {
        self.is_steady.then_some(round_trip.max(SHORTEST_TIMEOUT))
    }
}

/// Whether the connection needs a congestion control that keeps its rate through losses.
pub(crate) fn is_far_and_lossy(sample: TcpSample) -> bool {
    sample.round_trip >= FAR && sample.segments.retransmitted > 0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(mut loss: Loss, sent: u32, retransmitted: u32, needless: u32) -> Loss {
        (0..50).for_each(|_| loss.add(Segments { sent, retransmitted }, needless));
        loss
    }

    #[test]
    fn loss_is_steady_only_while_many_packets_are_truly_lost() {
        assert!(!after(Loss::default(), 1000, 10, 0).is_steady);
        assert!(!after(Loss::default(), 10, 5, 5).is_steady);
        for sent in [10, 1000] {
            let lossy = after(Loss::default(), sent, sent / 5, 0);
            assert!(lossy.is_steady);
            assert!(!after(lossy, 10, 2, 2).is_steady);
        }
    }
}
