//! A Prometheus histogram of times, which takes a sample with no lock and no search.

use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::{MetricType, TypedMetric};

/// Each further bound is twice the one before, and the last bucket has none.
const FIRST_BOUND_NS: u64 = 62_500;
const BOUNDS: usize = 19;

#[derive(Clone, Debug, Default)]
pub struct Histogram(std::sync::Arc<Counts>);

#[derive(Debug, Default)]
struct Counts {
    sum_us: AtomicU64,
    buckets: [AtomicU64; BOUNDS + 1],
}

impl Histogram {
    pub fn observe(&self, time: Duration) {
        let micros = time.as_micros() as u64;
        let bucket = (1000 * micros).div_ceil(FIRST_BOUND_NS).next_power_of_two().ilog2();
        self.0.buckets[BOUNDS.min(bucket as usize)].fetch_add(1, Relaxed);
        self.0.sum_us.fetch_add(micros, Relaxed);
    }
}

impl TypedMetric for Histogram {
    const TYPE: MetricType = MetricType::Histogram;
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let bounds =
            (0..BOUNDS).map(|nth| (FIRST_BOUND_NS << nth) as f64 / 1e9).chain([f64::INFINITY]);
        let buckets: Vec<_> =
            bounds.zip(self.0.buckets.iter().map(|it| it.load(Relaxed))).collect();
        let count = buckets.iter().map(|(_, count)| count).sum();
        let sum = self.0.sum_us.load(Relaxed) as f64 / 1e6;
        encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        Self::TYPE
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::metrics::histogram::{self, exponential_buckets};
    use prometheus_client::registry::{Metric, Registry};

    use super::*;

    fn text(metric: impl Metric) -> String {
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register("seconds", "Times", metric);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        text.lines().filter(|line| !line.contains("_sum")).collect()
    }

    #[test]
    fn it_counts_as_the_librarys_histogram_does() {
        let ours = Histogram::default();
        let theirs = histogram::Histogram::new(exponential_buckets(62.5e-6, 2.0, 19));
        for micros in [0, 62, 63, 125, 126, 1000, 1001, 16_384_000, 16_384_001, 1 << 40] {
            ours.observe(Duration::from_micros(micros));
            theirs.observe(micros as f64 / 1e6);
        }
        assert_eq!(text(ours), text(theirs));
    }
}
