//! How long VMs have waited lately, for the controllers' status and live page.

use std::time::Duration;

use baton_net::NEVER;
use baton_proto::Time;
use baton_proto::admin::Latencies;
use baton_proto::limits::REPORT_INTERVAL;
use hdrhistogram::Histogram;

use crate::nbd::Command;

/// Times are rounded up by a sixteenth at most, and a report has a few hundred of them at most.
const DIGITS: u8 = 1;

pub struct Recorder {
    reads: Histogram<u32>,
    writes: Histogram<u32>,
    due: Time,
}

impl Recorder {
    pub fn new() -> Self {
        Self { reads: histogram(), writes: histogram(), due: NEVER }
    }

    pub fn record(&mut self, now: Time, command: Command, latency: Duration) {
        let histogram = match command {
            Command::Read => &mut self.reads,
            Command::Write => &mut self.writes,
            _ => return,
        };
        histogram.saturating_record(latency.as_micros() as u64);
        self.expect_report(now);
    }

    pub fn expect_report(&mut self, now: Time) {
        self.due = self.due.min(now + REPORT_INTERVAL);
    }

    /// When a report is due. An idle host makes none.
    pub fn poll_timeout(&self) -> Time {
        self.due
    }

    /// A request that is still `unanswered` counts with its wait so far, or a stall would show only
    /// once it was over.
    pub fn poll_report(
        &mut self,
        now: Time,
        unanswered: impl Iterator<Item = (Command, Time)>,
    ) -> Option<Latencies> {
        (now >= self.due).then(|| {
            unanswered.for_each(|(command, since)| self.record(now, command, now - since));
            self.due = NEVER;
            Latencies { reads: take(&mut self.reads), writes: take(&mut self.writes) }
        })
    }
}

pub fn histogram() -> Histogram<u32> {
    Histogram::new_with_max(u32::MAX.into(), DIGITS).expect("the bounds are valid")
}

pub fn take(histogram: &mut Histogram<u32>) -> Vec<(u32, u32)> {
    let steps = histogram.iter_recorded();
    let counts = steps.map(|it| (it.value_iterated_to() as u32, it.count_at_value())).collect();
    histogram.reset();
    counts
}
