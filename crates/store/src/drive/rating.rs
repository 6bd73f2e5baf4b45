//! Makes a quick device, such as memory, as slow as a drive with given figures.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Operation;

/// The drive serves one operation at a time, in order, for as long as the tighter of its two limits
/// says. Each then takes `latency` more, side by side with the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rating {
    pub latency: Duration,
    pub bytes_per_s: Option<NonZeroU64>,
    pub iops: Option<NonZeroU64>,
}

/// One drive's queue, which all shards share.
#[derive(Debug)]
pub(super) struct Rated {
    rating: Rating,
    free_at: Mutex<Instant>,
}

impl Rated {
    pub fn new(rating: Rating, now: Instant) -> Self {
        Self { rating, free_at: Mutex::new(now) }
    }

    /// When an operation ends that begins now. Taking room and giving it back cost the drive nothing.
    pub fn admit(&self, operation: &Operation, now: Instant) -> Instant {
        let bytes = match operation {
            Operation::Allocate { .. } | Operation::Discard { .. } => return now,
            _ => operation.range().end - operation.range().start,
        };
        let time = |amount: u64, per_s: Option<NonZeroU64>| {
            Duration::from_nanos(per_s.map_or(0, |per_s| amount * 1_000_000_000 / per_s))
        };
        let Rating { latency, bytes_per_s, iops } = self.rating;
        let mut free_at = self.free_at.lock();
        *free_at = now.max(*free_at) + time(bytes, bytes_per_s).max(time(1, iops));
        *free_at + latency
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operations_queue_for_the_tighter_limit_and_wait_out_the_latency_together() {
        let (start, us) = (Instant::now(), Duration::from_micros);
        let [bytes_per_s, iops] = [4096 * 1_000_000, 100_000].map(NonZeroU64::new);
        let drive = Rated::new(Rating { latency: us(80), bytes_per_s, iops }, start);
        let ends = |blocks, at| drive.admit(&Operation::read(0, blocks), start + us(at)) - start;
        assert_eq!([ends(1, 0), ends(1, 0), ends(64, 0)], [90, 100, 164].map(us));
        // An idle drive saves nothing up.
        assert_eq!([ends(1, 5000), ends(1, 5000)], [5090, 5100].map(us));
    }
}
