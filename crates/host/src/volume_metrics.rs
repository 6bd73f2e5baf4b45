//! Each volume's figures, for Prometheus. A fleet has too many for `/metrics`, so they have a path of
//! their own (journal/fleet-tools-for-watching.md).

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

/// One kind of request, since the disk came to this agent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub requests: u64,
    pub bytes: u64,
    pub waited_us: u64,
}

#[derive(Debug)]
pub struct VolumeRow {
    pub volume: String,
    pub vm: String,
    pub reads: Totals,
    pub writes: Totals,
    pub throttled_share: f64,
}

type Series = (&'static str, &'static str, MetricType, fn(&VolumeRow) -> f64);

const SERIES: [Series; 7] = [
    ("reads", "Reads answered", Counter, |it| it.reads.requests as f64),
    ("writes", "Writes, trims and writes of zeros answered", Counter, |it| {
        it.writes.requests as f64
    }),
    ("read_bytes", "Data read", Counter, |it| it.reads.bytes as f64),
    ("written_bytes", "Data written", Counter, |it| it.writes.bytes as f64),
    ("read_seconds", "The reads' times, added up", Counter, |it| it.reads.waited_us as f64 / 1e6),
    ("write_seconds", "The writes' times, added up", Counter, |it| {
        it.writes.waited_us as f64 / 1e6
    }),
    ("throttled_ratio", "The share of the last 2 to 4 s in which a limit held it", Gauge, |it| {
        it.throttled_share
    }),
];

#[derive(Debug)]
pub struct VolumeMetrics(pub Vec<VolumeRow>);

impl Collector for VolumeMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, help, kind, value) in SERIES {
            let mut family = encoder.encode_descriptor(name, help, None, kind)?;
            for row in &self.0 {
                let labels = [("volume", row.volume.as_str()), ("vm", row.vm.as_str())];
                let series = family.encode_family(&labels)?;
                match kind {
                    Counter => ConstCounter::new(value(row)).encode(series)?,
                    _ => ConstGauge::new(value(row)).encode(series)?,
                }
            }
        }
        Ok(())
    }
}
