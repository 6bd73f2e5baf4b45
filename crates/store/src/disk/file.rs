//! The real disk: a few large files in one folder.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use baton_proto::planted::Bug;
use rustix::event::{EventfdFlags, eventfd};

use super::files::Files;
use super::ring::Ring;
use super::workers::Workers;
use super::{Completion, Disk, Operation, Tag};

const RESUBMIT_PAUSE: Duration = Duration::from_millis(1);

/// Its descriptor is an eventfd that fires whenever there is something to poll. Register it
/// edge-triggered; it need never be read.
pub struct FileDisk {
    files: Arc<Files>,
    signal: Arc<OwnedFd>,
    ring: Option<Ring>,
    workers: Workers,
    delay: Delay,
    /// Finished operations that are sitting out the delay.
    delayed: VecDeque<(Instant, Completion)>,
}

/// Extra time for each operation, to stand in for a slow disk. Any thread may set it.
#[derive(Clone, Debug, Default)]
pub struct Delay(Arc<AtomicU64>);

impl Delay {
    pub fn set(&self, delay: Duration) {
        self.0.store(delay.as_micros().try_into().unwrap_or(u64::MAX), Ordering::Relaxed);
    }

    fn get(&self) -> Duration {
        Duration::from_micros(self.0.load(Ordering::Relaxed))
    }
}

impl FileDisk {
    /// Creates the folder if need be. Fails with [`io::ErrorKind::WouldBlock`] if it is in use, and
    /// with [`io::ErrorKind::NotFound`] if it has lost a file.
    pub fn open(folder: &Path, delay: Delay) -> io::Result<Self> {
        let mut disk = Self::open_with_threads(folder, delay)?;
        if disk.files.are_direct() {
            let warn =
                |error: &_| tracing::warn!(%error, "no io_uring, so threads do the disk I/O");
            disk.ring = Ring::new(disk.files.clone(), disk.signal.as_fd()).inspect_err(warn).ok();
        }
        Ok(disk)
    }

    /// What [`open`](Self::open) falls back to where io_uring is forbidden, or I/O is not direct.
    pub fn open_with_threads(folder: &Path, delay: Delay) -> io::Result<Self> {
        let files = Arc::new(Files::open(folder)?);
        let signal = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let workers = Workers::new(files.clone(), signal.clone());
        Ok(Self { files, signal, ring: None, workers, delay, delayed: VecDeque::new() })
    }

    /// The size of the file system that it lies on.
    pub fn total_bytes(&self) -> io::Result<u64> {
        self.files.total_bytes()
    }
}

impl Disk for FileDisk {
    fn push(&mut self, tag: Tag, mut operation: Operation) {
        if let Operation::Write { durable, .. } = &mut operation {
            *durable &= !Bug::NoFlush.is_planted();
        }
        match (&mut self.ring, &operation) {
            (Some(ring), Operation::Read { .. } | Operation::Write { .. }) => {
                ring.push(tag, operation);
            }
            _ => self.workers.push(tag, operation),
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
            let delay = self.delay.get();
            if delay.is_zero() {
                return Some(done);
            }
            let due = Instant::now() + delay;
            self.workers.set_alarm(due);
            self.delayed.push_back((due, done));
        }
        self.delayed.pop_front_if(|(due, _)| *due <= Instant::now()).map(|(_, done)| done)
    }

    fn run(&mut self, operation: &mut Operation) -> io::Result<()> {
        self.files.run(operation)
    }

    fn free_bytes(&self) -> u64 {
        self.files.free_bytes().unwrap_or(0)
    }
}

impl AsFd for FileDisk {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.signal.as_fd()
    }
}

impl AsRawFd for FileDisk {
    fn as_raw_fd(&self) -> RawFd {
        self.signal.as_raw_fd()
    }
}
