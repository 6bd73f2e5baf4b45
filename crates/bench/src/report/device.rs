//! What it costs the nodes' devices to store what they are sent.

use serde::Serialize;

/// Counts over some span, summed over the nodes.
#[derive(Clone, Copy, Default)]
pub struct DeviceWork {
    pub written_bytes: u64,
    pub read_bytes: u64,
    /// The part of `read_bytes` that was the data of VMs' own reads.
    pub client_read_bytes: u64,
    pub operations: u64,
    pub flushes: u64,
    /// What replicas were sent, as writes or as repairs.
    pub stored_bytes: u64,
    /// Each counts once, at its target.
    pub write_requests: u64,
}

impl DeviceWork {
    pub fn zip(self, other: Self, with: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            written_bytes: with(self.written_bytes, other.written_bytes),
            read_bytes: with(self.read_bytes, other.read_bytes),
            client_read_bytes: with(self.client_read_bytes, other.client_read_bytes),
            operations: with(self.operations, other.operations),
            flushes: with(self.flushes, other.flushes),
            stored_bytes: with(self.stored_bytes, other.stored_bytes),
            write_requests: with(self.write_requests, other.write_requests),
        }
    }
}

/// A figure is absent if nothing was written to divide it by.
#[derive(Clone, Copy, Serialize)]
pub struct Device {
    pub written: Option<f64>,
    pub read: Option<f64>,
    pub operations: Option<f64>,
    pub flushes: Option<f64>,
    pub fill_written: Option<f64>,
}

impl Device {
    pub fn of(fill: DeviceWork, timed: DeviceWork) -> Self {
        let ratio = |count: u64, per: u64| {
            (per > 0).then(|| (count as f64 / per as f64 * 1000.0).round() / 1000.0)
        };
        let own_read_bytes = timed.read_bytes.saturating_sub(timed.client_read_bytes);
        Self {
            written: ratio(timed.written_bytes, timed.stored_bytes),
            read: ratio(own_read_bytes, timed.stored_bytes),
            operations: ratio(timed.operations, timed.write_requests),
            flushes: ratio(timed.flushes, timed.write_requests),
            fill_written: ratio(fill.written_bytes, fill.stored_bytes),
        }
    }
}
