//! How fast the cleaner goes.
//!
//! It can be two thirds of all that the disk does, and nobody waits for it. So the longer flushes
//! take, the further it may fall behind, and it catches up when the disk has time again. Meanwhile
//! the journal lives on the ready segments, and after those on new space. Its segments then stay
//! young for longer, which leaves less in them to be moved.

use std::time::Duration;

use crate::disk::Disk;
use crate::store::LogStore;

/// How many segments the cleaner stays behind on a disk that is at ease.
pub const ARREARS_AT_EASE: u64 = 3;
/// For each this much that a flush takes, it may be one segment behind.
const FLUSH_PER_SEGMENT: Duration = Duration::from_micros(400);
/// Past this, making way hasn't helped.
const FUTILE_FLUSH: Duration = Duration::from_millis(12);
/// Catching up any faster would bring the long flushes back.
const CATCH_UP_PACE: f64 = 1.5;
const PACE_MAX: f64 = 10.0;

/// At a pace of 1 the cleaner frees space just as fast as the foreground takes it.
fn yielding_pace(arrears: u64, ready_segments: u64, flush: Duration) -> f64 {
    let allowed = if flush <= FUTILE_FLUSH {
        flush.div_duration_f64(FLUSH_PER_SEGMENT).max(ARREARS_AT_EASE as f64)
    } else {
        // On some devices it is new space that is slow, so the journal gets no more of that.
        arrears.max(ARREARS_AT_EASE + ready_segments) as f64
    };
    (arrears as f64 / allowed).min(CATCH_UP_PACE)
}

impl<D: Disk> LogStore<D> {
    pub(super) fn cleaner_pace(&self, flush: Duration) -> f64 {
        let arrears = self.excess().max(self.young_excess()).max(1);
        let most = self.config.arrears_segments_max;
        if arrears <= most && self.goal() + most <= self.ceiling() {
            yielding_pace(arrears, self.config.ready_segments, flush)
        } else {
            (arrears as f64 / ARREARS_AT_EASE as f64).min(PACE_MAX)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn if_making_way_does_not_help_it_ends_with_the_ready_segments() {
        let pace = |used, flush_ms| {
            yielding_pace(ARREARS_AT_EASE + used, 6, Duration::from_millis(flush_ms))
        };
        assert!(pace(6, 8) < 0.5 && pace(0, 50) < 0.5);
        assert_eq!([pace(6, 50), pace(20, 50)], [1.0; 2]);
    }
}
