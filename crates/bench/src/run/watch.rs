//! Watching a run: its progress, its processes, and what they use.

use std::cell::Cell;
use std::time::Duration;

use baton_local::{Role, Usage};
use indicatif::{ProgressBar, ProgressStyle};

use super::Run;
use super::scratch::bytes_under;
use super::stage::blocking;
use crate::Error;
use crate::check::stalls::STALL_MAX;
use crate::clock::{Micros, SECOND, seconds};
use crate::protocol::{Answer, Order, ProcessState, Progress};
use crate::report::{Roles, Usages, milliseconds};

const SETTLE_POLL: Duration = Duration::from_millis(100);
const LOAD_POLL: Duration = Duration::from_secs(1);
/// In polls of the load: how often disk space is measured, and progress is printed to a log.
const SELDOM: u64 = 5;
/// Long enough that whatever is still unanswered has broken P4.
const SILENCE_MAX: Micros = STALL_MAX + 2 * SECOND;

/// A progress bar on a terminal, and plain lines elsewhere.
pub struct Watch {
    bar: ProgressBar,
    polled: Cell<Micros>,
}

impl Watch {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{spinner} {prefix} {bar:20} {wide_msg}");
        let bar = ProgressBar::new(1).with_style(style.expect("the template is valid"));
        bar.enable_steady_tick(Duration::from_millis(200));
        Self { bar, polled: Cell::new(0) }
    }

    pub fn phase(&self, name: &'static str) {
        self.count_to(1);
        self.bar.set_prefix(name);
        self.bar.set_message("");
        if self.bar.is_hidden() {
            eprintln!("{name} (after {:.1?})", self.bar.elapsed());
        }
    }

    pub fn count_to(&self, length: u64) {
        self.bar.set_position(0);
        self.bar.set_length(length);
    }

    pub fn count_one(&self) {
        self.bar.inc(1);
    }

    pub fn say(&self, line: &str) {
        self.bar.suspend(|| eprintln!("{line}"));
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

impl Run {
    /// Shows the load's progress until `work` is done.
    pub async fn watching<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let watch = async {
            for polls in 1.. {
                tokio::time::sleep(LOAD_POLL).await;
                self.show_load(polls % SELDOM == 0).await?;
            }
            unreachable!("the count does not run out")
        };
        tokio::select! {
            done = work => Ok(done),
            failed = watch => failed,
        }
    }

    async fn show_load(&self, in_full: bool) -> Result<(), Error> {
        let (last, Progress { pending, answered, latencies }) =
            (self.watch.polled.get(), self.poll().await?);
        let (now, timed, moves) = (self.clock.now(), self.timed(), self.findings.borrow().moves);
        let line = format!(
            "{:5.1} s  {:.0} IOPS, write p99 {}, {pending} pending, {} moved",
            seconds(now) - seconds(timed.start),
            answered as f64 / seconds(now - last),
            milliseconds(latencies.writes.quantile(0.99)),
            moves.finished,
        );
        self.watch.count_to(timed.end - timed.start);
        self.watch.bar.set_position(now.saturating_sub(timed.start));
        if in_full && self.watch.bar.is_hidden() {
            self.watch.say(&line);
        }
        self.watch.bar.set_message(line);
        if in_full {
            self.measure_space().await;
        }
        Ok(())
    }

    /// Waits until nothing is pending. Returns false if the answers stop before that.
    pub async fn settle(&self) -> Result<bool, Error> {
        let (mut heard, mut most) = (self.clock.now(), 0);
        loop {
            let Progress { pending, answered, .. } = self.poll().await?;
            most = pending.max(most);
            self.watch.count_to(most);
            self.watch.bar.set_position(most - pending);
            if pending == 0 {
                self.measure_space().await;
                return Ok(true);
            } else if answered > 0 {
                heard = self.clock.now();
            } else if self.clock.now() > heard + SILENCE_MAX {
                self.fail(format!("{pending} requests were left with no answer"));
                return Ok(false);
            }
            tokio::time::sleep(SETTLE_POLL).await;
        }
    }

    async fn poll(&self) -> Result<Progress, Error> {
        self.check_processes();
        self.watch.polled.set(self.clock.now());
        let mut sum = Progress::default();
        for answer in self.workers.order_all(Order::Progress).await? {
            let Answer::Progress(progress) = answer else { return Err(Error::WorkerLost) };
            sum.pending += progress.pending;
            sum.answered += progress.answered;
            sum.latencies.add(&progress.latencies);
        }
        Ok(sum)
    }

    /// A process that ends by itself fails the run, even if the others cover for it.
    pub fn check_processes(&self) {
        let Some(local) = self.stage.cluster.as_ref().filter(|_| !self.holds.is_changing()) else {
            return;
        };
        for role in [Role::Control, Role::Node, Role::Host] {
            for (index, process) in local.cluster.with_role(role).enumerate() {
                if !process.is_running() && self.holds.state(role, index) != ProcessState::Killed {
                    let (name, tail) = (process.name(), process.log_tail());
                    self.fail(format!("{name} ended by itself; its log ends with:\n{tail}"));
                }
            }
        }
    }

    async fn measure_space(&self) {
        let Some(local) = self.stage.cluster.clone() else { return };
        let folders = move || {
            local.cluster.with_role(Role::Node).map(|it| bytes_under(&it.entry().data)).sum()
        };
        let bytes = blocking(folders).await;
        let peak = &mut self.findings.borrow_mut().peak_disk_bytes;
        *peak = Some(bytes).max(*peak);
    }

    /// What the run's own processes have used so far. Asking hundreds of them must delay no event.
    pub async fn usage(&self) -> Option<Usages> {
        let local = self.stage.cluster.clone()?;
        let driver: Vec<_> = self.workers.pids().chain([std::process::id()]).collect();
        blocking(move || {
            let of = |role| local.cluster.with_role(role).map(|process| process.usage()).collect();
            let roles =
                Roles { nodes: of(Role::Node), hosts: of(Role::Host), control: of(Role::Control) };
            Some(Usages { roles, driver: driver.into_iter().filter_map(Usage::of).collect() })
        })
        .await
    }
}
