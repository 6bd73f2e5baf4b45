//! What it costs the nodes' devices to store what they are sent.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{mib, round};

/// Counts over some span, summed over the nodes.
#[derive(Clone, Default)]
pub struct DeviceWork {
    pub written_bytes: u64,
    pub read_bytes: u64,
    /// The part of `read_bytes` that was the data of VMs' own reads.
    pub client_read_bytes: u64,
    pub operations: u64,
    pub flushes: u64,
    /// What replicas were sent, as writes or as repairs.
    pub stored_bytes: u64,
    pub repaired_bytes: u64,
    /// The growth of what the logs have yet to write home.
    pub pending_bytes: u64,
    /// Each counts once, at its target.
    pub write_requests: u64,
    /// By node, and by the drive's place on its list.
    pub drives: BTreeMap<(String, usize), DriveWork>,
}

#[derive(Clone, Copy, Default)]
pub struct DriveWork {
    pub written_bytes: u64,
    pub read_bytes: u64,
    pub operations: u64,
    pub flushes: u64,
    /// What the operations took, added up.
    pub micros: u64,
}

impl DriveWork {
    fn zip(self, other: Self, with: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            written_bytes: with(self.written_bytes, other.written_bytes),
            read_bytes: with(self.read_bytes, other.read_bytes),
            operations: with(self.operations, other.operations),
            flushes: with(self.flushes, other.flushes),
            micros: with(self.micros, other.micros),
        }
    }
}

impl DeviceWork {
    pub fn zip(mut self, other: &Self, with: impl Fn(u64, u64) -> u64) -> Self {
        for (drive, theirs) in &other.drives {
            let ours = self.drives.entry(drive.clone()).or_default();
            *ours = ours.zip(*theirs, &with);
        }
        Self {
            drives: self.drives,
            written_bytes: with(self.written_bytes, other.written_bytes),
            read_bytes: with(self.read_bytes, other.read_bytes),
            client_read_bytes: with(self.client_read_bytes, other.client_read_bytes),
            operations: with(self.operations, other.operations),
            flushes: with(self.flushes, other.flushes),
            stored_bytes: with(self.stored_bytes, other.stored_bytes),
            repaired_bytes: with(self.repaired_bytes, other.repaired_bytes),
            pending_bytes: with(self.pending_bytes, other.pending_bytes),
            write_requests: with(self.write_requests, other.write_requests),
        }
    }
}

/// A figure is absent if nothing was written to divide it by.
#[derive(Clone, Copy, Serialize)]
pub struct Device {
    pub written: Option<f64>,
    pub put_off: Option<f64>,
    pub read: Option<f64>,
    pub operations: Option<f64>,
    pub flushes: Option<f64>,
    pub fill_written: Option<f64>,
}

impl Device {
    pub fn of(fill: &DeviceWork, timed: &DeviceWork) -> Self {
        let ratio = |count: u64, per: u64| {
            (per > 0).then(|| (count as f64 / per as f64 * 1000.0).round() / 1000.0)
        };
        let own_read_bytes = timed.read_bytes.saturating_sub(timed.client_read_bytes);
        Self {
            written: ratio(timed.written_bytes, timed.stored_bytes),
            put_off: ratio(timed.pending_bytes, timed.stored_bytes),
            read: ratio(own_read_bytes, timed.stored_bytes),
            operations: ratio(timed.operations, timed.write_requests),
            flushes: ratio(timed.flushes, timed.write_requests),
            fill_written: ratio(fill.written_bytes, fill.stored_bytes),
        }
    }
}

/// What each drive did over some span.
#[derive(Serialize)]
pub struct Drives {
    /// The most by which a drive's bytes, read and written, exceed the mean of its node's.
    pub busiest_over_mean: f64,
    pub nodes: BTreeMap<String, Vec<Drive>>,
}

#[derive(Serialize)]
pub struct Drive {
    written_mib: f64,
    read_mib: f64,
    operations: u64,
    flushes: u64,
    mean_latency_us: u64,
}

impl Drives {
    pub fn of(work: &DeviceWork) -> Self {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        for ((node, _), work) in &work.drives {
            nodes.entry(node.clone()).or_default().push(Drive {
                written_mib: mib(work.written_bytes),
                read_mib: mib(work.read_bytes),
                operations: work.operations,
                flushes: work.flushes,
                mean_latency_us: work.micros.checked_div(work.operations).unwrap_or(0),
            });
        }
        let excess = |drives: &Vec<Drive>| {
            let moved = drives.iter().map(|it| it.written_mib + it.read_mib);
            moved.clone().fold(0.0, f64::max) * drives.len() as f64 / moved.sum::<f64>()
        };
        // That of an idle node is no number, which `max` passes over.
        Self { busiest_over_mean: round(nodes.values().map(excess).fold(1.0, f64::max)), nodes }
    }
}
