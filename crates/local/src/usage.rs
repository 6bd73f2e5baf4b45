//! The CPU time, memory and disk writes of a process, from `/proc`.

use std::time::Duration;

/// What a process has used, over all its runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// User and system time, of all its threads.
    pub cpu: Duration,
    /// Zero while it is down.
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    /// Sent to storage.
    pub written_bytes: u64,
}

impl Usage {
    /// One run's usage. A process that has ended but is not yet reaped still tells its CPU time.
    pub fn of(pid: u32) -> Option<Self> {
        let process = procfs::process::Process::new(pid.cast_signed()).ok()?;
        let (stat, status) = (process.stat().ok()?, process.status().ok()?);
        let ticks = stat.utime + stat.stime;
        Some(Self {
            cpu: Duration::from_millis(ticks * 1000 / procfs::ticks_per_second()),
            rss_bytes: status.vmrss.unwrap_or(0) * 1024,
            peak_rss_bytes: status.vmhwm.unwrap_or(0) * 1024,
            written_bytes: process.io().map_or(0, |io| io.write_bytes),
        })
    }

    pub(crate) fn followed_by(self, run: Self) -> Self {
        Self {
            cpu: self.cpu + run.cpu,
            rss_bytes: run.rss_bytes,
            peak_rss_bytes: self.peak_rss_bytes.max(run.peak_rss_bytes),
            written_bytes: self.written_bytes + run.written_bytes,
        }
    }
}
