//! A shard's queue to the real drives: io_uring, with threads for what that can't do.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, eventfd};

use super::ring::Ring;
use super::workers::Workers;
use super::{Completion, FileDevice, Operation, Queue, Tag};

const RESUBMIT_PAUSE: Duration = Duration::from_millis(1);

/// Its descriptor is an eventfd that fires whenever there is something to poll. Register it
/// edge-triggered; it need never be read.
pub struct FileQueue {
    signal: Arc<OwnedFd>,
    ring: Option<Ring>,
    workers: Workers,
    /// The operations under way on drives that a test has slowed, and those that are sitting that out.
    delays: BTreeMap<Tag, Duration>,
    delayed: BTreeMap<(Instant, Tag), Completion>,
}

impl FileQueue {
    pub fn new() -> io::Result<Self> {
        let mut queue = Self::with_threads()?;
        let warn = |error: &_| tracing::warn!(%error, "no io_uring, so threads do the disk I/O");
        queue.ring = Ring::new(queue.signal.as_fd()).inspect_err(warn).ok();
        Ok(queue)
    }

    /// What [`new`](Self::new) falls back to where io_uring is forbidden.
    pub fn with_threads() -> io::Result<Self> {
        let signal = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let (workers, (delays, delayed)) = (Workers::new(signal.clone()), Default::default());
        Ok(Self { signal, ring: None, workers, delays, delayed })
    }
}

impl Queue for FileQueue {
    type Device = FileDevice;

    fn push(&mut self, tag: Tag, device: &FileDevice, operation: Operation) {
        self.delays.extend(
            Some((tag, device.faults().delay(&operation))).filter(|(_, delay)| !delay.is_zero()),
        );
        let suits_ring = matches!(operation, Operation::Read { .. } | Operation::Write { .. })
            && device.is_direct()
            && !device.faults().is_failing();
        match &mut self.ring {
            Some(ring) if suits_ring => ring.push(tag, device.clone(), operation),
            _ => self.workers.push(tag, device.clone(), operation),
        }
    }

    fn submit(&mut self) {
        if let Some(Err(error)) = self.ring.as_mut().map(Ring::submit) {
            tracing::debug!(%error, "the kernel took no more operations");
            self.workers.set_alarm(Instant::now() + RESUBMIT_PAUSE);
        }
    }

    fn poll(&mut self) -> Option<Completion> {
        while let Some(done) =
            self.ring.as_mut().and_then(Ring::poll).or_else(|| self.workers.poll())
        {
            let Some(delay) = self.delays.remove(&done.tag) else { return Some(done) };
            let due = Instant::now() + delay;
            self.workers.set_alarm(due);
            self.delayed.insert((due, done.tag), done);
        }
        self.delayed
            .first_entry()
            .filter(|first| first.key().0 <= Instant::now())
            .map(|it| it.remove())
    }
}

impl AsFd for FileQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.signal.as_fd()
    }
}

impl AsRawFd for FileQueue {
    fn as_raw_fd(&self) -> RawFd {
        self.signal.as_raw_fd()
    }
}
