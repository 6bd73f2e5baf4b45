//! Threads that do what would block: all of it where there is no io_uring, and otherwise only
//! flushes, allocations and discards.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use crossbeam_channel::{Receiver, Sender};
use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{sched_getaffinity, sched_setaffinity};

use super::{Completion, Device, FileDevice, Operation, Tag};

const THREADS_MAX: usize = 16;

type Channel<T> = (Sender<T>, Receiver<T>);

pub struct Workers {
    signal: Arc<OwnedFd>,
    work: Channel<(Tag, FileDevice, Operation)>,
    done: Channel<Completion>,
    under_way: usize,
    /// Started as they are needed.
    threads: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn new(signal: Arc<OwnedFd>) -> Self {
        let (work, done) = (crossbeam_channel::unbounded(), crossbeam_channel::unbounded());
        Self { signal, work, done, under_way: 0, threads: Vec::new() }
    }

    pub fn push(&mut self, tag: Tag, device: FileDevice, mut operation: Operation) {
        self.under_way += 1;
        if self.threads.len() < self.under_way.min(THREADS_MAX) {
            let signal = self.signal.clone();
            let (work, done) = (self.work.1.clone(), self.done.0.clone());
            let started = thread::Builder::new().spawn(move || {
                leave_the_shards_cpu();
                for (tag, device, mut operation) in work {
                    let result = device.run(&mut operation);
                    done.send(Completion { tag, operation, result }).ok();
                    raise(&signal);
                }
            });
            self.threads.extend(started);
        }
        // The machine has no thread to give, so the shard waits for this one.
        if self.threads.is_empty() {
            let result = device.run(&mut operation);
            self.done.0.send(Completion { tag, operation, result }).ok();
            return raise(&self.signal);
        }
        self.work.0.send((tag, device, operation)).expect("the channel's other end is ours too");
    }

    pub fn poll(&mut self) -> Option<Completion> {
        let done = (self.under_way > 0).then(|| self.done.1.try_recv().ok())??;
        self.under_way -= 1;
        Some(done)
    }
}

/// Waits, so that no write lands after the disk has been closed.
impl Drop for Workers {
    fn drop(&mut self) {
        self.work = crossbeam_channel::unbounded();
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
    }
}

/// A thread inherits its shard's CPU, where milliseconds spent on an allocation would hold up every
/// request. So it takes the main thread's CPUs instead, and its priority.
fn leave_the_shards_cpu() {
    if let Ok(cpus) = sched_getaffinity(Some(rustix::process::getpid())) {
        sched_setaffinity(None, &cpus).ok();
    }
    if let Ok(priority) = getpriority_process(Some(rustix::process::getpid())) {
        setpriority_process(None, priority).ok();
    }
}

/// It fails only if the eventfd's counter is full, and then it is readable anyway.
pub fn raise(signal: &OwnedFd) {
    rustix::io::write(signal, &1u64.to_ne_bytes()).ok();
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::process::Command;

    use rustix::event::{EventfdFlags, eventfd};

    use super::*;
    use crate::drive::Buffer;

    /// H976. It runs itself again, in a process whose threads would need too large a stack.
    #[test]
    fn work_is_done_though_no_thread_can_be_started() {
        if thread::Builder::new().spawn(|| {}).is_ok() {
            let mut again = Command::new(env::current_exe().unwrap());
            again.args(["--test-threads=1", "work_is_done_though_no_thread_can_be_started"]);
            assert!(env::var_os("HAS_NO_THREADS").is_none());
            again.env("RUST_MIN_STACK", (1u64 << 60).to_string()).env("HAS_NO_THREADS", "1");
            return assert!(again.status().unwrap().success());
        }
        let folder = tempfile::tempdir().unwrap();
        let mut workers = Workers::new(eventfd(0, EventfdFlags::CLOEXEC).unwrap().into());
        let buffer = Buffer::zeroed(4096).into();
        let write = Operation::Write { offset: 0, buffer, durable: true };
        workers.push(0, FileDevice::open(folder.path()).unwrap(), write);
        workers.poll().unwrap().result.unwrap();
    }
}
