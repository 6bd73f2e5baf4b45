//! Reads and writes by io_uring.
//!
//! The kernel uses a buffer until its operation has finished. So the operation stays in `lent`
//! until then, and dropping the ring waits for all of them.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use baton_proto::planted::Bug;
use io_uring::{IoUring, opcode, squeue, types};
use rustc_hash::FxHashMap;
use rustix::io::{Errno, ReadWriteFlags};
use rustix::thread::{CpuSet, sched_getaffinity};

use super::{Completion, FileDevice, Operation, Tag};

/// The most operations in the kernel's hands. The completion queue therefore never overflows.
const ENTRIES: u32 = 256;
/// The kernel starts an operation on the caller's thread, which is quickest. But when the device is
/// far behind, a file system may sleep there, and the whole shard with it. After a call this long,
const BLOCKED_AFTER: Duration = Duration::from_millis(20);
/// the kernel's own threads start them for this long.
const DELEGATED_FOR: Duration = Duration::from_secs(10);
/// Each operation may sleep once behind every thread that wants the device. So one call starts few
/// of them, and a shard with one drive has few threads.
const BATCH: usize = 16;
const THREADS_MAX: u32 = 8;

pub struct Ring {
    ring: IoUring,
    queued: VecDeque<(Tag, FileDevice, Operation)>,
    lent: FxHashMap<Tag, (FileDevice, Operation)>,
    /// The threads that have submitted to it.
    callers: Vec<ThreadId>,
    delegated_until: Instant,
    /// The kernel is given nothing to do, and is taken to have answered this.
    #[cfg(test)]
    pub feigned: Option<Result<usize, Errno>>,
}

pub enum Answer {
    Done(Completion),
    /// It has neither failed nor been done whole. A read or a write is safe to repeat.
    Unfinished(Tag, FileDevice, Operation),
}

impl Ring {
    /// Fails where io_uring is missing or forbidden.
    pub fn new(signal: BorrowedFd) -> io::Result<Self> {
        // Completions then wait for the thread's next system call, instead of interrupting it.
        let ring = IoUring::builder().setup_coop_taskrun().build(ENTRIES);
        let ring = ring.or_else(|_| IoUring::new(ENTRIES))?;
        let mut probe = io_uring::Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Write::CODE) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        ring.submitter().register_eventfd(signal.as_raw_fd())?;
        let (queued, lent, callers) = Default::default();
        Ok(Self {
            ring,
            queued,
            lent,
            callers,
            delegated_until: Instant::now(),
            #[cfg(test)]
            feigned: None,
        })
    }

    /// The kernel's workers are shared by all the rings that a thread drives, of whichever shard, and a
    /// drive that hangs keeps one for each operation. So beside `others`, only the rings' sizes limit them.
    pub fn allow_for(&self, others: usize) {
        let workers = if others == 0 { THREADS_MAX } else { i32::MAX as u32 };
        // Since Linux 5.15.
        let _ = self.ring.submitter().register_iowq_max_workers(&mut [workers; 2]);
    }

    pub fn push(&mut self, tag: Tag, device: FileDevice, operation: Operation) {
        // Someone is waiting for a commit, so it goes ahead of reads.
        match operation {
            Operation::Write { durable: true, .. } => {
                self.queued.push_front((tag, device, operation))
            }
            _ => self.queued.push_back((tag, device, operation)),
        }
    }

    /// What an error leaves in the queue goes with the next call.
    pub fn submit(&mut self) -> io::Result<()> {
        while self.may_lend() || !self.ring.submission().is_empty() {
            if !self.callers.contains(&thread::current().id()) {
                self.callers.push(thread::current().id());
                let _ = self.keep_workers_near();
            }
            if self.submit_batch()? == 0 {
                break;
            }
        }
        Ok(())
    }

    pub fn poll(&mut self) -> Option<Answer> {
        let entry = self.ring.completion().next()?;
        let tag = entry.user_data();
        let (device, operation) =
            self.lent.remove(&tag).expect("the kernel finishes what it was lent");
        let moved =
            usize::try_from(entry.result()).map_err(|_| Errno::from_raw_os_error(-entry.result()));
        #[cfg(test)]
        let moved = self.feigned.unwrap_or(moved);
        Some(match device.judge(&operation, moved) {
            Some(result) => Answer::Done(Completion { tag, operation, result }),
            None => Answer::Unfinished(tag, device, operation),
        })
    }

    /// What a file system can't start without waiting goes to a worker of the caller's. By default that
    /// runs on any idle CPU, which must be woken, and which must then wake the caller's. On the caller's
    /// own CPU it costs two switches (journal/handing-io-to-the-kernel.md).
    fn keep_workers_near(&self) -> io::Result<()> {
        let (submitter, cpus) = (self.ring.submitter(), sched_getaffinity(None)?);
        // A thread has a pool of workers only once it has tried to submit.
        // SAFETY: no argument is passed, and all that the queue may hold has been lent.
        unsafe { submitter.enter::<()>(1, 0, 0, None)? };
        // SAFETY: both are the kernel's mask of CPUs, in which any bits are valid.
        submitter
            .register_iowq_aff(&unsafe { std::mem::transmute::<CpuSet, libc::cpu_set_t>(cpus) })
    }

    fn may_lend(&self) -> bool {
        !self.queued.is_empty() && self.lent.len() < ENTRIES as usize
    }

    /// Returns how many operations the kernel took.
    fn submit_batch(&mut self) -> io::Result<usize> {
        let began = Instant::now();
        let mut flags = squeue::Flags::empty();
        flags.set(squeue::Flags::ASYNC, began < self.delegated_until);
        let room = BATCH.min(ENTRIES as usize - self.lent.len());
        for _ in 0..room.min(self.queued.len()) {
            let (tag, device, operation) = self.queued.pop_front().expect("they were counted");
            self.lend(tag, device, operation, flags);
        }
        let taken = self.ring.submit()?;
        if began.elapsed() >= BLOCKED_AFTER {
            self.delegated_until = Instant::now() + DELEGATED_FOR;
        }
        Ok(taken)
    }

    fn lend(
        &mut self,
        tag: Tag,
        device: FileDevice,
        mut operation: Operation,
        flags: squeue::Flags,
    ) {
        let locate = |offset| {
            let (file, offset) = device.locate(offset);
            (types::Fd(file.as_raw_fd()), offset)
        };
        let entry = match &mut operation {
            Operation::Read { offset, buffer } => {
                let (file, offset) = locate(*offset);
                let read = opcode::Read::new(file, buffer.as_mut_ptr(), buffer.len() as u32);
                read.offset(offset).build()
            }
            Operation::Write { offset, buffer, durable } => {
                let (file, offset) = locate(*offset);
                let is_durable = *durable && !Bug::NoFlush.is_planted();
                let flags = if is_durable { ReadWriteFlags::DSYNC.bits() } else { 0 };
                let write = opcode::Write::new(file, buffer.as_ptr(), buffer.len() as u32);
                write.offset(offset).rw_flags(flags as _).build()
            }
            _ => unreachable!("those go to the workers"),
        };
        #[cfg(test)]
        let entry = if self.feigned.is_some() { opcode::Nop::new().build() } else { entry };
        assert!(!self.lent.contains_key(&tag), "a tag names one operation at a time");
        self.lent.insert(tag, (device, operation));
        // SAFETY: the buffer's bytes are on the heap, where moving the operation leaves them, and
        // nothing touches them while it is in `lent`. The device there keeps the file open.
        let pushed = unsafe { self.ring.submission().push(&entry.flags(flags).user_data(tag)) };
        pushed.expect("the queue has an entry for each operation lent");
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        while !self.lent.is_empty() {
            match self.ring.submit_and_wait(1) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    // The kernel may yet use the buffers, so they must never be freed.
                    return std::mem::forget(std::mem::take(&mut self.lent));
                }
                _ => while self.poll().is_some() {},
            }
        }
    }
}
