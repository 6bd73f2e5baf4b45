//! How long VMs wait, by their hosts' reports.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use baton_api::{Latency, Percentiles};
use baton_proto::HostId;
use baton_proto::admin::Latencies;
use hdrhistogram::Histogram;
use parking_lot::Mutex;

/// A report counts for this long. A busy host sends another before then, and an idle one none.
const FRESH_FOR: Duration = Duration::from_secs(2);
/// An honest agent's histogram has fewer buckets than this.
const TIMES_MAX: usize = 1024;
const DIGITS: u8 = 2;

#[derive(Default)]
pub struct Waits {
    latest: Mutex<HashMap<HostId, (Instant, Latencies)>>,
    summary: Mutex<Latency>,
}

impl Waits {
    pub fn note(&self, host: HostId, report: Latencies) {
        if report.reads.len().max(report.writes.len()) <= TIMES_MAX {
            self.latest.lock().insert(host, (Instant::now(), report));
        }
    }

    /// Works out the summary, once for however many will ask for it.
    pub fn digest(&self) {
        let mut latest = self.latest.lock();
        latest.retain(|_, (at, _)| at.elapsed() < FRESH_FOR);
        let reports = || latest.values().map(|(_, report)| report);
        *self.summary.lock() = Latency {
            reads: percentiles(reports().flat_map(|report| &report.reads)),
            writes: percentiles(reports().flat_map(|report| &report.writes)),
        };
    }

    pub fn summary(&self) -> Latency {
        *self.summary.lock()
    }
}

fn percentiles<'a>(counts: impl Iterator<Item = &'a (u32, u32)>) -> Option<Percentiles> {
    let mut all = Histogram::<u64>::new_with_max(u32::MAX.into(), DIGITS).expect("valid bounds");
    counts.for_each(|&(time_us, count)| all.saturating_record_n(time_us.into(), count.into()));
    let [p50_us, p99_us, max_us] = [0.5, 0.99, 1.0].map(|share| all.value_at_quantile(share));
    (!all.is_empty()).then_some(Percentiles { p50_us, p99_us, max_us })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_request_counts_alike_and_only_in_its_hosts_latest_report() {
        let waits = Waits::default();
        let note = |host, writes: &[_]| {
            waits.note(HostId::named(host), Latencies { reads: vec![], writes: writes.into() });
        };
        note("busy", &[(250, 1000)]);
        note("busy", &[(10, 980), (50, 15)]);
        note("quiet", &[(200, 5)]);
        waits.digest();
        let writes = Some(Percentiles { p50_us: 10, p99_us: 50, max_us: 200 });
        assert_eq!(waits.summary(), Latency { reads: None, writes });
    }
}
