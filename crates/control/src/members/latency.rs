//! How long VMs wait, by their hosts' reports.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use baton_api::{Latency, Percentiles};
use baton_proto::admin::Latencies;
use baton_proto::{ControlId, HostId, Party};
use hdrhistogram::Histogram;
use parking_lot::Mutex;

/// A report counts for this long. A busy host sends another before then, and an idle one none.
pub const FRESH_FOR: Duration = Duration::from_secs(2);
/// An honest agent's histogram has fewer buckets than this.
pub const TIMES_MAX: usize = 1024;
const SUMMED_TIMES_MAX: usize = 64 * TIMES_MAX;
const DIGITS: u8 = 2;
/// No request should wait for so long.
pub const STALL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Waits {
    /// From the hosts whose gateway this is, and from each peer for all of its own.
    latest: Mutex<HashMap<Party, (Instant, Latencies)>>,
    summary: Mutex<Latency>,
    /// The hosts that each peer has last called stalled.
    stalled: Mutex<HashMap<ControlId, (Instant, Vec<HostId>)>>,
}

impl Waits {
    pub fn note(&self, from: Party, report: Latencies) {
        let is_short = report.reads.len().max(report.writes.len()) <= TIMES_MAX;
        if is_short || matches!(from, Party::Control(_)) {
            self.latest.lock().insert(from, (Instant::now(), report));
        }
    }

    /// Works out the summary, once for however many will ask for it. Returns the sum of this
    /// controller's own hosts, for its peers.
    pub fn digest(&self) -> Latencies {
        let mut latest = self.latest.lock();
        latest.retain(|_, (at, _)| at.elapsed() < FRESH_FOR);
        let (peers, hosts): (Vec<_>, Vec<_>) =
            latest.iter().partition(|(from, _)| matches!(from, Party::Control(_)));
        let own = Latencies {
            reads: sum(hosts.iter().flat_map(|(_, (_, report))| &report.reads)),
            writes: sum(hosts.iter().flat_map(|(_, (_, report))| &report.writes)),
        };
        let reports = || peers.iter().map(|(_, (_, report))| report).chain([&own]);
        *self.summary.lock() = Latency {
            reads: percentiles(reports().flat_map(|report| &report.reads)),
            writes: percentiles(reports().flat_map(|report| &report.writes)),
        };
        own
    }

    pub fn note_stalled(&self, peer: ControlId, hosts: Vec<HostId>) {
        self.stalled.lock().insert(peer, (Instant::now(), hosts));
    }

    /// Those of this controller's own hosts that have a request which has waited for [`STALL`].
    pub fn stalled_here(&self) -> Vec<HostId> {
        let is_long = |&(time_us, _): &(u32, u32)| u128::from(time_us) >= STALL.as_micros();
        let stalled = |(from, (_, report)): (&Party, &(Instant, Latencies))| match from {
            Party::Host(host) => {
                report.reads.iter().chain(&report.writes).any(is_long).then_some(*host)
            }
            _ => None,
        };
        self.latest.lock().iter().filter_map(stalled).collect()
    }

    pub fn stalled(&self) -> BTreeSet<HostId> {
        let (here, mut peers) = (self.stalled_here(), self.stalled.lock());
        peers.retain(|_, (at, _)| at.elapsed() < FRESH_FOR);
        peers.values().flat_map(|(_, hosts)| hosts).copied().chain(here).collect()
    }

    pub fn summary(&self) -> Latency {
        *self.summary.lock()
    }
}

fn sum<'a>(counts: impl Iterator<Item = &'a (u32, u32)>) -> Vec<(u32, u32)> {
    let mut sums = HashMap::<u32, u32>::new();
    for &(time_us, count) in counts {
        sums.entry(time_us).and_modify(|sum| *sum = sum.saturating_add(count)).or_insert(count);
    }
    // Only dishonest hosts can make it longer than a frame.
    sums.into_iter().take(SUMMED_TIMES_MAX).collect()
}

pub fn percentiles<'a>(counts: impl Iterator<Item = &'a (u32, u32)>) -> Option<Percentiles> {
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
            waits.note(
                Party::Host(HostId::named(host)),
                Latencies { reads: vec![], writes: writes.into() },
            );
        };
        note("busy", &[(250, 1000)]);
        note("busy", &[(10, 980), (50, 15)]);
        note("quiet", &[(200, 5)]);
        let own = waits.digest();
        let writes = Some(Percentiles { p50_us: 10, p99_us: 50, max_us: 200 });
        assert_eq!(waits.summary(), Latency { reads: None, writes });

        let peer = Waits::default();
        peer.note(Party::Control(ControlId(1)), own);
        assert_eq!(peer.digest(), Latencies::default());
        assert_eq!(peer.summary(), waits.summary());
    }
}
