//! A shard's queue to the real drives: io_uring, with threads for what that can't do.
//!
//! Each drive has a ring and threads of its own, so that one which hangs takes up nothing of another's.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustix::io::{Errno, read};

use super::alarm::Alarm;
use super::files::WeakDevice;
use super::ring::{Answer, Ring};
use super::workers::{Workers, raise};
use super::{Completion, FileDevice, Operation, Queue, Tag};

const RESUBMIT_PAUSE: Duration = Duration::from_millis(1);

/// Its descriptor is an eventfd that fires whenever there is something to poll. Register it
/// edge-triggered; it need never be read.
pub struct FileQueue {
    signal: Arc<OwnedFd>,
    has_rings: bool,
    lanes: Vec<Lane>,
    /// For each operation under way on a drive that is emulated or slowed: its earliest end, and what
    /// is added to its end.
    delays: BTreeMap<Tag, (Option<Instant>, Duration)>,
    /// Those that are sitting that out.
    delayed: BTreeMap<(Instant, Tag), Completion>,
    resubmit_at: Option<Instant>,
    alarm: Option<Alarm>,
}

struct Lane {
    /// It must not keep a drive open, and locked, that has left the pool.
    device: WeakDevice,
    ring: Option<Ring>,
    workers: Workers,
    under_way: usize,
}

impl Lane {
    /// What the ring leaves unfinished goes to a thread, which can wait for whatever was in its way.
    fn poll(&mut self) -> Option<Completion> {
        let done = loop {
            match self.ring.as_mut().and_then(Ring::poll) {
                Some(Answer::Done(done)) => break done,
                Some(Answer::Unfinished(tag, device, operation)) => {
                    self.workers.push(tag, device, operation)
                }
                None => break self.workers.poll()?,
            }
        };
        self.under_way -= 1;
        Some(done)
    }
}

impl FileQueue {
    pub fn new() -> io::Result<Self> {
        Ok(Self { has_rings: true, ..Self::with_threads()? })
    }

    /// What [`new`](Self::new) falls back to where io_uring is forbidden.
    pub fn with_threads() -> io::Result<Self> {
        let signal = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let (lanes, delays, delayed, resubmit_at, alarm) = Default::default();
        Ok(Self { signal, has_rings: false, lanes, delays, delayed, resubmit_at, alarm })
    }

    /// Waits for its descriptor alone, and returns whether there may be something to poll. The caller
    /// must then poll, since that firing is not reported again.
    pub fn wait(&self, timeout: Duration) -> io::Result<bool> {
        let timeout = timeout.try_into().map_err(io::Error::other)?;
        match poll(&mut [PollFd::new(self, PollFlags::IN)], Some(&timeout)) {
            Ok(0) => Ok(false),
            Ok(_) => Ok(read(self, &mut [0; 8])? > 0),
            // io_uring interrupts the wait in order to post completions.
            Err(Errno::INTR) => Ok(true),
            Err(error) => Err(error.into()),
        }
    }

    /// Without an alarm, the caller is woken at once, and so polls.
    fn set_alarm(&mut self) {
        let first = self.delayed.first_key_value().map(|((due, _), _)| *due);
        let Some(time) = first.into_iter().chain(self.resubmit_at).min() else { return };
        self.alarm = self.alarm.take().or_else(|| Alarm::new(self.signal.clone()).ok());
        match &mut self.alarm {
            Some(alarm) => alarm.set(time),
            None => raise(&self.signal),
        }
    }

    fn lane(&mut self, device: &FileDevice) -> &mut Lane {
        let at = self.lanes.iter().position(|lane| lane.device.is(device)).unwrap_or_else(|| {
            self.lanes.retain(|lane| lane.under_way > 0 || lane.device.is_open());
            let warn =
                |error: &_| tracing::warn!(%error, "no io_uring, so threads do the disk I/O");
            let ring = || Ring::new(self.signal.as_fd()).inspect_err(warn).ok();
            let ring = self.has_rings.then(ring);
            let (device, workers) = (device.downgrade(), Workers::new(self.signal.clone()));
            self.lanes.push(Lane { device, ring: ring.flatten(), workers, under_way: 0 });
            let others = self.lanes.len() - 1;
            self.lanes.iter().flat_map(|it| &it.ring).for_each(|ring| ring.allow_for(others));
            others
        });
        &mut self.lanes[at]
    }
}

impl Queue for FileQueue {
    type Device = FileDevice;

    fn push(&mut self, tag: Tag, device: &FileDevice, operation: Operation) {
        let delays = (device.admit(&operation), device.faults().delay(&operation));
        if delays != (None, Duration::ZERO) {
            self.delays.insert(tag, delays);
        }
        let suits_ring = matches!(operation, Operation::Read { .. } | Operation::Write { .. })
            && device.is_direct()
            && !device.faults().is_failing();
        let lane = self.lane(device);
        lane.under_way += 1;
        match &mut lane.ring {
            Some(ring) if suits_ring => ring.push(tag, device.clone(), operation),
            _ => lane.workers.push(tag, device.clone(), operation),
        }
    }

    fn submit(&mut self) {
        self.resubmit_at = None;
        for lane in self.lanes.iter_mut().filter(|lane| lane.under_way > 0) {
            if let Some(Err(error)) = lane.ring.as_mut().map(Ring::submit) {
                tracing::debug!(%error, "the kernel took no more operations");
                self.resubmit_at = Some(Instant::now() + RESUBMIT_PAUSE);
            }
        }
        self.set_alarm();
    }

    fn poll(&mut self) -> Option<Completion> {
        for lane in self.lanes.iter_mut().filter(|lane| lane.under_way > 0) {
            while let Some(done) = lane.poll() {
                let Some((end, delay)) = self.delays.remove(&done.tag) else { return Some(done) };
                let now = Instant::now();
                self.delayed.insert((end.unwrap_or(now).max(now) + delay, done.tag), done);
            }
        }
        let due = self.delayed.first_entry().filter(|first| first.key().0 <= Instant::now());
        let done = due.map(|it| it.remove());
        if done.is_none() {
            self.set_alarm();
        }
        done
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

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;
    use crate::drive::{Buffer, Device};

    const BYTES: usize = 16 << 10;

    fn run(queue: &mut FileQueue, device: &FileDevice, operation: Operation) -> Operation {
        queue.push(0, device, operation);
        queue.submit();
        loop {
            if let Some(done) = queue.poll() {
                done.result.unwrap();
                return done.operation;
            }
            std::thread::yield_now();
        }
    }

    fn write(fill: u8, bytes: usize) -> Operation {
        let mut buffer = Buffer::zeroed(bytes);
        buffer.fill(fill);
        Operation::Write { offset: 0, buffer: buffer.into(), durable: true }
    }

    fn read(queue: &mut FileQueue, device: &FileDevice) -> Buffer {
        let mut buffer = Buffer::zeroed(BYTES);
        buffer.fill(u8::MAX);
        run(queue, device, Operation::Read { offset: 0, buffer }).into_buffer().unwrap()
    }

    #[test]
    fn a_transfer_that_is_put_off_interrupted_or_partial_is_finished_and_fails_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (device, mut queue) =
            (FileDevice::open(folder.path()).unwrap(), FileQueue::new().unwrap());
        let answers = [Err(Errno::AGAIN), Err(Errno::INTR), Err(Errno::CANCELED), Ok(4096), Ok(0)];
        for (answer, fill) in answers.into_iter().zip(1..) {
            queue.lane(&device).ring.as_mut().unwrap().feigned = Some(answer);
            run(&mut queue, &device, write(fill, BYTES));
            assert!(read(&mut queue, &device)[..] == [fill; BYTES], "after {answer:?}");
        }
        assert_eq!(device.failed_flushes(), 0);
    }

    #[test]
    fn the_kernels_workers_keep_to_the_cpu_of_whichever_thread_submits() {
        use rustix::thread::{CpuSet, gettid, sched_getcpu, sched_setaffinity};
        let folder = tempfile::tempdir().unwrap();
        let (device, mut queue) =
            (FileDevice::open(folder.path()).unwrap(), FileQueue::new().unwrap());
        for length in [BYTES, 2 * BYTES] {
            let submit = || {
                let (cpu, mut cpus) = (sched_getcpu(), CpuSet::new());
                cpus.set(cpu);
                sched_setaffinity(None, &cpus).unwrap();
                // No file system lengthens a file without waiting.
                run(&mut queue, &device, write(1, length));
                let name = format!("iou-wrk-{}\n", gettid().as_raw_nonzero());
                let mut threads = std::fs::read_dir("/proc/self/task")
                    .unwrap()
                    .filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("status")).ok());
                let worker = threads.find(|status| status.contains(&name)).unwrap();
                assert!(worker.contains(&format!("Cpus_allowed_list:\t{cpu}\n")), "{worker}");
            };
            std::thread::scope(|scope| scope.spawn(submit).join().unwrap());
        }
    }

    #[test]
    fn a_read_that_crosses_the_end_of_a_file_ends_in_zeros() {
        for queue in [FileQueue::new(), FileQueue::with_threads()] {
            let (folder, mut queue) = (tempfile::tempdir().unwrap(), queue.unwrap());
            let device = FileDevice::open(folder.path()).unwrap();
            run(&mut queue, &device, write(1, BYTES / 2));
            assert!(read(&mut queue, &device)[..] == [[1; BYTES / 2], [0; BYTES / 2]].concat());
        }
    }
}
