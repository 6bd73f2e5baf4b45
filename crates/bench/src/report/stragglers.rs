//! Who finished last: the workers in each phase, and the slowest disks.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::{Quantiles, round};
use crate::clock::{Micros, seconds};
use crate::tally::{Latencies, LoadedDisk, Phase, Tally};

/// The report names one loaded disk in so many.
const SLOWEST_ONE_IN: usize = 100;

/// What one worker's VMs saw.
#[derive(Serialize)]
pub struct Worker {
    /// The first that it reaches.
    host: String,
    write_us: Quantiles<u64>,
    #[serde(skip)]
    phases: BTreeMap<Phase, Range<Micros>>,
}

/// When the workers finished a phase, in seconds from its first request.
#[derive(Debug, PartialEq, Serialize)]
pub struct Finish {
    pub half_s: f64,
    pub nine_tenths_s: f64,
    pub last_s: f64,
    /// That worker's place in the report's list.
    pub last_worker: usize,
}

impl Worker {
    pub fn of(host: String, tally: &Tally) -> Self {
        let mut all = Latencies::default();
        tally.classes.values().for_each(|class| all.add(class));
        Self { host, write_us: Quantiles::in_us(&all.writes), phases: tally.phases.clone() }
    }
}

pub fn phases(workers: &[Worker]) -> BTreeMap<Phase, Finish> {
    let mut spans = BTreeMap::<_, Vec<_>>::new();
    for (index, worker) in workers.iter().enumerate() {
        for (phase, span) in &worker.phases {
            spans.entry(*phase).or_default().push((index, span.clone()));
        }
    }
    spans.into_iter().map(|(phase, spans)| (phase, Finish::of(spans))).collect()
}

impl Finish {
    /// Takes the span of each worker that had a part in the phase.
    fn of(mut spans: Vec<(usize, Range<Micros>)>) -> Self {
        let began = spans.iter().map(|(_, span)| span.start).min().expect("a worker had a part");
        spans.sort_by_key(|(_, span)| span.end);
        let by = |tenths: usize| &spans[(spans.len() * tenths).div_ceil(10) - 1];
        let [half_s, nine_tenths_s, last_s] =
            [5, 9, 10].map(|tenths| round(seconds(by(tenths).1.end - began)));
        Self { half_s, nine_tenths_s, last_s, last_worker: by(10).0 }
    }
}

pub fn slowest(mut disks: Vec<LoadedDisk>) -> Vec<LoadedDisk> {
    disks.sort_by_key(|disk| std::cmp::Reverse(disk.longest_us));
    disks.truncate(disks.len().div_ceil(SLOWEST_ONE_IN));
    disks
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn a_phase_is_timed_from_its_first_request_on_any_worker() {
        let ends = [4, 30, 2, 3, 5, 6, 7, 8, 9, 10];
        let spans = ends.iter().enumerate().map(|(index, end)| {
            (index, if index == 3 { SECOND } else { 2 * SECOND }..end * SECOND)
        });
        let finish = Finish { half_s: 5.0, nine_tenths_s: 9.0, last_s: 29.0, last_worker: 1 };
        assert_eq!(Finish::of(spans.collect()), finish);
    }
}
