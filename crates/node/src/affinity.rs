//! Keeps a busy shard's thread and its io_uring workers on one CPU, unless the config names CPUs.
//!
//! Left alone, the kernel wakes each on whichever CPU is idle. Every commit then costs two wake-ups
//! across CPUs, with cold caches. That takes a quarter more CPU just when the machine has none to spare
//! (journal/the-wide-peak.md). But a thread that can't leave a crowded CPU loses its targets. So this
//! thread watches over them, and lets each go as soon as it is kept waiting or has little to do.

use std::collections::BTreeMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use std::{fs, thread};

use baton_proto::limits::HEARTBEAT_INTERVAL;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// A thread that runs for this part of its time keeps to its CPU, until it runs for half as much.
const BUSY: f64 = 0.25;
/// One that needs more than this with its workers is quicker on several.
const FULL: f64 = 0.95;
/// The time between two looks while any thread is busy, and while none is.
const WATCH: Duration = HEARTBEAT_INTERVAL;
const REST: Duration = WATCH.saturating_mul(20);
// A thread is let go at the second look at the latest, and so before its peers take it for silent.
const _: () = assert!(2 * WATCH.as_millis() < baton_proto::limits::SILENCE.as_millis());

/// Watches the threads that report to `shards`. It goes on until the process ends.
pub fn keep(shards: Receiver<Pid>) -> ! {
    // It must get a CPU whenever a shard would.
    let _ = rustix::process::nice(crate::driver::NICE);
    let mut shards = Vec::from_iter(shards.into_iter().map(Shard::new));
    while shards.is_empty() {
        thread::park();
    }
    let (mut tasks, mut looked_at) = (Tasks::default(), Instant::now());
    loop {
        thread::sleep(if shards.iter().any(|it| it.is_busy) { WATCH } else { REST });
        let span = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
        tasks.list();
        shards.iter_mut().for_each(|shard| shard.review(span, &mut tasks));
    }
}

struct Shard {
    thread: Pid,
    is_busy: bool,
    /// With the CPUs that the thread had before.
    claim: Option<(Claim, CpuSet)>,
}

impl Shard {
    fn new(thread: Pid) -> Self {
        Self { thread, is_busy: false, claim: None }
    }

    fn review(&mut self, span: Duration, tasks: &mut Tasks) {
        let [ran, waited] = tasks.take_times(self.thread).map(|it| it.div_duration_f64(span));
        let workers = tasks.workers_of(self.thread);
        let worked: Duration = workers.iter().map(|it| tasks.take_times(*it)[0]).sum();
        let load = Load { ran, waited, workers_ran: worked.div_duration_f64(span) };
        self.is_busy = ran >= BUSY / 2.0;
        // A worker may have ended, and before Linux 6.3 none can be moved.
        let _ = self.place(load.suits_one_cpu(self.claim.is_some()), &workers);
    }

    /// Whatever an operator has meanwhile set for the thread or the process stands.
    fn place(&mut self, is_kept: bool, workers: &[Pid]) -> rustix::io::Result<()> {
        let thread = Some(self.thread);
        let had = sched_getaffinity(thread)?;
        if let Some((claim, before)) = self.claim.take_if(|it| !is_kept || it.0.cpu != had) {
            if claim.cpu == had && sched_getaffinity(Some(rustix::process::getpid()))? != had {
                sched_setaffinity(thread, &before)?;
            }
        } else if is_kept
            && self.claim.is_none()
            && let Some(claim) = last_cpu(self.thread).and_then(Claim::take)
        {
            sched_setaffinity(thread, &claim.cpu)?;
            self.claim = Some((claim, had));
        }
        // A worker may have been born with CPUs that its thread once had.
        let has = sched_getaffinity(thread)?;
        let is_astray = |it: &&Pid| sched_getaffinity(Some(**it)).is_ok_and(|cpus| cpus != has);
        workers.iter().filter(is_astray).try_for_each(|it| sched_setaffinity(Some(*it), &has))
    }
}

/// Parts of the time since the last look.
struct Load {
    ran: f64,
    /// For a CPU, which its own workers may have had.
    waited: f64,
    workers_ran: f64,
}

impl Load {
    fn suits_one_cpu(&self, has_one: bool) -> bool {
        let (least, own_wait) = if has_one { (BUSY / 2.0, self.workers_ran) } else { (BUSY, 0.0) };
        self.ran >= least
            && self.ran + self.workers_ran <= FULL
            && self.waited - own_wait <= self.ran / 2.0
    }
}

/// No two shards keep to one core, even if they are of different nodes. Each holds a socket with its
/// core's name, which the kernel frees when the process ends. Nothing is read from it.
struct Claim {
    cpu: CpuSet,
    _name: UnixDatagram,
}

impl Claim {
    fn take(number: usize) -> Option<Self> {
        let siblings = format!("/sys/devices/system/cpu/cpu{number}/topology/thread_siblings_list");
        let core = fs::read_to_string(siblings).unwrap_or_else(|_| number.to_string());
        let name = SocketAddr::from_abstract_name(format!("baton/core/{}", core.trim())).ok()?;
        let (name, mut cpu) = (UnixDatagram::bind_addr(&name).ok()?, CpuSet::new());
        name.shutdown(std::net::Shutdown::Read).ok()?;
        cpu.set(number);
        Some(Self { cpu, _name: name })
    }
}

/// What the kernel says of this process's threads. One of which it says nothing counts as idle.
#[derive(Default)]
struct Tasks(BTreeMap<i32, Task>);

#[derive(Default)]
struct Task {
    /// How long it had run, and waited for a CPU.
    times: [Duration; 2],
    /// The thread whose io_uring worker it is.
    master: Option<i32>,
    /// A worker names itself only once it runs, so its name is read more than once.
    looks: u8,
}

impl Tasks {
    /// How long the thread has run, and waited for a CPU, since this was last asked.
    fn take_times(&mut self, thread: Pid) -> [Duration; 2] {
        let text = read(thread.as_raw_pid(), "schedstat");
        let mut fields = text.split(' ').map_while(|it| it.parse().ok()).map(Duration::from_nanos);
        self.0.entry(thread.as_raw_pid()).or_default().times.each_mut().map(|time| {
            let total = fields.next().unwrap_or_default();
            total.saturating_sub(std::mem::replace(time, total))
        })
    }

    fn list(&mut self) {
        let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let ids = entries.filter_map(|it| it.file_name().to_str()?.parse().ok());
        self.0 = ids.map(|id| (id, self.0.remove(&id).unwrap_or_default())).collect();
        for (&id, task) in self.0.iter_mut().filter(|(_, it)| it.looks < 3) {
            let name = read(id, "comm");
            task.master = name.trim().strip_prefix("iou-wrk-").and_then(|it| it.parse().ok());
            task.looks += 1;
        }
    }

    fn workers_of(&self, thread: Pid) -> Vec<Pid> {
        let own = self.0.iter().filter(|(_, task)| task.master == Some(thread.as_raw_pid()));
        own.filter_map(|(&id, _)| Pid::from_raw(id)).collect()
    }
}

fn last_cpu(thread: Pid) -> Option<usize> {
    // It is the 39th field, and the second is a name in brackets.
    let stat = read(thread.as_raw_pid(), "stat");
    stat.rsplit_once(") ")?.1.split(' ').nth(36)?.parse().ok().filter(|cpu| *cpu < CpuSet::MAX_CPU)
}

fn read(thread: i32, file: &str) -> String {
    fs::read_to_string(format!("/proc/self/task/{thread}/{file}")).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use rustix::thread::gettid;

    use super::*;

    #[test]
    fn a_thread_keeps_to_its_cpu_only_while_it_is_busy_fits_there_and_is_not_kept_waiting() {
        let suits = |ran, waited, workers_ran| {
            [false, true].map(|has_one| Load { ran, waited, workers_ran }.suits_one_cpu(has_one))
        };
        assert_eq!(suits(0.6, 0.2, 0.1), [true, true]);
        assert_eq!(suits(0.2, 0.0, 0.0), [false, true]);
        assert_eq!(suits(0.1, 0.0, 0.0), [false, false], "it is idle, or gets no CPU at all");
        assert_eq!(suits(0.4, 0.5, 0.1), [false, false], "its CPU is crowded");
        assert_eq!(suits(0.7, 0.0, 0.3), [false, false], "it needs more than one");
    }

    #[test]
    fn a_thread_and_its_workers_keep_to_a_core_that_no_other_has_and_are_let_go() {
        let (all, (sender, worker)) =
            (sched_getaffinity(None).unwrap(), std::sync::mpsc::sync_channel(0));
        thread::Builder::new()
            .name(format!("iou-wrk-{}", gettid().as_raw_pid()))
            .spawn(move || while sender.send(gettid()).is_ok() {})
            .unwrap();
        let (mut shard, workers) = (Shard::new(gettid()), [worker.recv().unwrap()]);
        let mut tasks = Tasks::default();
        tasks.list();
        assert_eq!(tasks.workers_of(gettid()), workers);
        assert!(all.is_set(last_cpu(gettid()).unwrap()));

        // A node beside this test may have any real core's name.
        let number = CpuSet::MAX_CPU - 1;
        let mut claim = Claim::take(number).unwrap();
        assert!(Claim::take(number).is_none());
        claim.cpu.unset(number);
        claim.cpu.set(last_cpu(gettid()).unwrap());
        let (one, cpus) =
            (claim.cpu, || [gettid(), workers[0]].map(|it| sched_getaffinity(Some(it)).unwrap()));
        shard.claim = Some((claim, all));
        sched_setaffinity(None, &one).unwrap();
        shard.place(true, &workers).unwrap();
        assert_eq!(cpus(), [one; 2]);
        shard.place(false, &workers).unwrap();
        assert_eq!(cpus(), [all; 2]);
        assert!(Claim::take(number).is_some());
    }
}
