//! What a shard's drives add to a request, leaving out the queue that it puts on them itself.

use std::time::Duration;

use crate::store::DriveSample;
use crate::tuning::LASTING;

/// A drive is only as late as the time in which it moves this much. Otherwise the busiest drive
/// would seem sick, and so would the next one that its readers were moved to.
const BATCH_BYTES: f64 = (2 << 20) as f64;

pub fn batch_time(bytes_per_s: f64) -> Duration {
    Duration::from_secs_f64(BATCH_BYTES / bytes_per_s.max(1.0))
}

#[derive(Default)]
pub struct DriveMonitor {
    last: DriveSample,
    bytes_per_s: f64,
    /// The mean of the latest reads, and how long ago they finished.
    read: Duration,
    read_age: Duration,
}

impl DriveMonitor {
    /// Returns the latencies of a flush and of a read.
    pub fn tick(&mut self, elapsed: Duration, sample: DriveSample) -> (Duration, Duration) {
        let last = std::mem::replace(&mut self.last, sample);
        if !elapsed.is_zero() {
            let bytes_per_s =
                (sample.moved_bytes - last.moved_bytes) as f64 / elapsed.as_secs_f64();
            self.bytes_per_s += (bytes_per_s - self.bytes_per_s) / 4.0;
        }
        self.read_age += elapsed;
        if sample.reads > last.reads {
            self.read = (sample.read_time - last.read_time) / (sample.reads - last.reads) as u32;
            self.read_age = Duration::ZERO;
        } else if self.read_age >= LASTING / 2 {
            // One slow read, with no other after it, must not be enough to condemn.
            self.read = Duration::ZERO;
        }
        let batch_time = batch_time(self.bytes_per_s);
        (sample.flush.min(batch_time), self.read.max(sample.oldest_read).min(batch_time))
    }
}
