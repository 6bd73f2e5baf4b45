//! How fast the cleaner goes.
//!
//! It can be two thirds of all that the disk does, and nobody waits for it. So it stops whenever
//! flushes grow long, and fills the lulls. The further behind it is, the longer a flush it puts up
//! with. Meanwhile the journal lives on the ready segments, and after those on new space.

use std::time::Duration;

use crate::disk::Disk;
use crate::store::LogStore;

/// How many segments the cleaner stays behind on a disk that is at ease.
pub const ARREARS_AT_EASE: u64 = 3;
/// For each segment that it is behind, a flush may take this long before it stops.
const FLUSH_PER_SEGMENT: Duration = Duration::from_micros(400);
/// Past this, making way hasn't helped.
const FUTILE_FLUSH: Duration = Duration::from_millis(12);
/// What the journal needs to get by while the cleaner frees another.
const READY_SEGMENTS_MIN: u64 = 2;
/// Catching up any faster would bring the long flushes back.
const CATCH_UP_PACE: f64 = 1.5;
const PACE_MAX: f64 = 10.0;

fn makes_way(arrears: u64, ready_segments: u64, flush: Duration) -> bool {
    if flush <= FUTILE_FLUSH {
        flush > FLUSH_PER_SEGMENT * arrears as u32
    } else {
        // On some devices it is new space that is slow, so the journal gets no more of that.
        ready_segments > READY_SEGMENTS_MIN
    }
}

impl<D: Disk> LogStore<D> {
    /// At a pace of 1 the cleaner frees space just as fast as the foreground takes it.
    pub(super) fn cleaner_pace(&self, flush: Duration) -> f64 {
        let arrears = self.excess().max(self.young_excess()).max(1);
        let pace = arrears as f64 / ARREARS_AT_EASE as f64;
        let most = self.config.arrears_segments_max;
        if arrears > most || self.goal() + most > self.ceiling() {
            pace.min(PACE_MAX)
        } else if !self.upkeep.room.idle && makes_way(arrears, self.tables.segments.ready(), flush)
        {
            0.0
        } else {
            pace.min(CATCH_UP_PACE)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn if_making_way_does_not_help_it_ends_with_the_ready_segments() {
        let waits = |ready, flush_ms| makes_way(9, ready, Duration::from_millis(flush_ms));
        assert!(waits(0, 8) && waits(6, 50));
        assert!(!waits(0, 50) && !waits(6, 3));
    }
}
