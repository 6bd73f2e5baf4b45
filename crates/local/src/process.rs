//! One process of a local cluster, across its restarts.

use std::fs::{self, File};
use std::net::SocketAddrV4;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use parking_lot::{Condvar, Mutex};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};

use crate::error::{At, Error};
use crate::{Entry, Role, Usage, http};

/// Holds the launcher's pid in the environment of what it starts.
const LAUNCHER: &str = "BATON_LAUNCHER";
const READY_POLL: Duration = Duration::from_millis(10);
const PAUSE_POLL: Duration = Duration::from_micros(200);
const PAUSE_PATIENCE: Duration = Duration::from_secs(60);
const LOG_TAIL_LINES: usize = 15;
/// How long a process has between SIGTERM and SIGKILL.
pub(crate) const STOP_GRACE: Duration = Duration::from_secs(5);

/// The `baton` binary that a cluster runs, and what to add to its environment.
#[derive(Clone, Debug)]
pub struct Program {
    pub path: PathBuf,
    pub env: Vec<(String, String)>,
}

impl Program {
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), env: Vec::new() }
    }

    pub fn current() -> Result<Self, Error> {
        env::current_exe().map(Self::at).at(Path::new("/proc/self/exe"))
    }
}

/// For a process's own start: if a [`Process`] launched it, it ends when the launcher does, even
/// by SIGKILL. Asking here, not between fork and exec, spares a large launcher the cost of a fork.
pub fn die_with_launcher() -> io::Result<()> {
    let Ok(launcher) = env::var(LAUNCHER) else { return Ok(()) };
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if launcher != std::os::unix::process::parent_id().to_string() {
        return Err(io::Error::other("the launcher has already ended"));
    }
    Ok(())
}

pub struct Process {
    /// All but its `pid`, which is in `life`.
    entry: Entry,
    metrics: SocketAddrV4,
    env: Vec<(String, String)>,
    life: Arc<Life>,
}

#[derive(Default)]
struct Life {
    run: Mutex<Run>,
    ended: Condvar,
}

/// The latest run. It is reaped under the lock, so while `alive` holds, `pid` is nobody else's.
#[derive(Default)]
struct Run {
    pid: u32,
    alive: bool,
    /// We have asked it to end, so that its end is no news.
    dismissed: bool,
    earlier: Usage,
}

impl Process {
    pub(crate) fn new(entry: Entry, metrics: SocketAddrV4, program: &Program) -> Self {
        Self { entry, metrics, env: program.env.clone(), life: Arc::default() }
    }

    pub fn entry(&self) -> Entry {
        Entry { pid: self.life.run.lock().pid, ..self.entry.clone() }
    }

    pub fn name(&self) -> &str {
        &self.entry.name
    }

    pub fn role(&self) -> Role {
        self.entry.role
    }

    pub fn log(&self) -> &Path {
        &self.entry.log
    }

    pub fn metrics(&self) -> SocketAddrV4 {
        self.metrics
    }

    /// The URL of a path on its metrics port, such as `/ready`.
    pub fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.metrics)
    }

    pub fn is_running(&self) -> bool {
        self.life.run.lock().alive
    }

    pub fn usage(&self) -> Usage {
        let run = self.life.run.lock();
        run.earlier.followed_by(run.usage())
    }

    /// Starts it, without waiting until it is ready.
    pub fn start(&self) -> Result<(), Error> {
        let mut run = self.life.run.lock();
        if run.alive {
            return Err(Error::Started(self.name().into()));
        }
        let mut command = self.command()?;
        let (life, name) = (self.life.clone(), self.name().to_owned());
        let (report, started) = mpsc::channel();
        // The thread that starts a child must last as long as it does: the kernel sends the signal
        // of `die_with_launcher` when that thread ends.
        let parent = move || {
            let child = command.spawn();
            drop(command);
            match child {
                Ok(child) => {
                    let _ = report.send(Ok(child.id()));
                    life.reap(child, &name);
                }
                Err(error) => drop(report.send(Err(error))),
            }
        };
        let program = Path::new(&self.entry.argv[0]);
        thread::Builder::new().name(self.name().into()).spawn(parent).at(program)?;
        let pid = started.recv().expect("the thread reports before it ends").at(program)?;
        *run = Run { pid, alive: true, dismissed: false, earlier: run.earlier };
        Ok(())
    }

    /// Has a host agent hand its connections to a new process, which keeps its id.
    pub fn hand_over(&self) -> Result<(), Error> {
        let [program, role, _run, options @ ..] = &self.entry.argv[..] else {
            panic!("it has a role")
        };
        let ran = Command::new(program).args([role, "restart"]).args(options).output();
        let refusal = |it: Output| io::Error::other(String::from_utf8_lossy(&it.stderr).trim());
        let ran = ran.and_then(|it| if it.status.success() { Ok(()) } else { Err(refusal(it)) });
        ran.at(Path::new(program))
    }

    fn command(&self) -> Result<Command, Error> {
        let log = File::options().create(true).append(true).open(self.log()).at(self.log())?;
        let mut command = Command::new(&self.entry.argv[0]);
        command
            .args(&self.entry.argv[1..])
            .envs(self.env.iter().cloned())
            .env(LAUNCHER, std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(log.try_clone().at(self.log())?)
            .stderr(log)
            // Ctrl-C reaches only the launcher, which then stops the others.
            .process_group(0);
        Ok(command)
    }

    pub fn wait_ready(&self, timeout: Duration) -> Result<(), Error> {
        self.wait_until(timeout, || self.is_ready())
    }

    pub(crate) fn is_ready(&self) -> bool {
        http::get(&self.url("/ready"), None).is_some()
    }

    /// Gives up at once if the process ends.
    pub(crate) fn wait_until(
        &self,
        timeout: Duration,
        ready: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let began = Instant::now();
        while !ready() {
            let (name, log) = (self.name().into(), self.log().into());
            if !self.is_running() {
                return Err(Error::Ended { name, log, tail: self.log_tail() });
            }
            if began.elapsed() > timeout {
                return Err(Error::NotReady { name, waited: timeout, log, tail: self.log_tail() });
            }
            thread::sleep(READY_POLL);
        }
        Ok(())
    }

    pub fn log_tail(&self) -> String {
        let log = fs::read(self.log()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }

    pub fn signal(&self, signal: Signal) -> Result<(), Error> {
        let mut run = self.life.run.lock();
        if !run.alive {
            return Err(Error::Stopped(self.name().into()));
        }
        if signal == Signal::KILL || signal == Signal::TERM {
            run.dismissed = true;
            // The kernel forgets a process's peak as it ends.
            run.earlier.peak_rss_bytes = run.earlier.peak_rss_bytes.max(run.usage().peak_rss_bytes);
        }
        let pid = Pid::from_raw(run.pid.cast_signed()).expect("a child has a pid");
        rustix::process::kill_process(pid, signal).at(Path::new(self.name()))
    }

    /// SIGSTOP. Returns once no thread runs: all go on until one of them has had a CPU to take it.
    pub fn pause(&self) -> Result<(), Error> {
        self.signal(Signal::STOP)?;
        let (pid, began) = (self.entry().pid, Instant::now());
        while self.is_running() && !has_stopped(pid) {
            if began.elapsed() > PAUSE_PATIENCE {
                let error = io::Error::new(io::ErrorKind::TimedOut, "it does not take SIGSTOP");
                return Err(error).at(Path::new(self.name()));
            }
            thread::sleep(PAUSE_POLL);
        }
        Ok(())
    }

    pub fn resume(&self) -> Result<(), Error> {
        self.signal(Signal::CONT)
    }

    /// SIGKILL. Returns once the process is gone.
    pub fn kill(&self) -> Result<(), Error> {
        self.signal(Signal::KILL)?;
        self.wait_gone();
        Ok(())
    }

    /// SIGTERM, and SIGKILL if that is not enough. Returns once the process is gone.
    pub fn stop(&self) -> Result<(), Error> {
        self.ask_to_stop()?;
        self.end_by(Instant::now() + STOP_GRACE);
        Ok(())
    }

    pub(crate) fn ask_to_stop(&self) -> Result<(), Error> {
        self.signal(Signal::TERM)?;
        // A paused process handles no signal until it is resumed. Any other may be gone by now.
        let _ = self.resume();
        Ok(())
    }

    /// Waits for its end until the deadline, and then kills it.
    pub(crate) fn end_by(&self, deadline: Instant) {
        self.life.ended.wait_while_until(&mut self.life.run.lock(), |run| run.alive, deadline);
        let _ = self.kill();
    }

    pub fn wait_gone(&self) {
        self.life.ended.wait_while(&mut self.life.run.lock(), |run| run.alive);
    }

    /// Replaces its disk with an empty one.
    pub fn empty_data(&self) -> Result<(), Error> {
        if self.is_running() {
            return Err(Error::Started(self.name().into()));
        }
        let data = &self.entry.data;
        fs::remove_dir_all(data).and_then(|()| fs::create_dir(data)).at(data)
    }
}

/// Once one thread has stopped, one that waits for a hung drive will stop before it runs again.
fn has_stopped(pid: u32) -> bool {
    let tasks = procfs::process::Process::new(pid.cast_signed()).and_then(|it| it.tasks());
    let states = tasks.into_iter().flatten().filter_map(|task| Some(task.ok()?.stat().ok()?.state));
    let states: String = states.collect();
    states.contains(['T', 't']) && !states.contains(['R', 'S'])
}

impl Life {
    fn reap(&self, mut child: Child, name: &str) {
        let (pid, unreaped) =
            (Pid::from_child(&child), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
        let _ = rustix::io::retry_on_intr(|| rustix::process::waitid(WaitId::Pid(pid), unreaped));
        let mut run = self.run.lock();
        run.earlier = run.earlier.followed_by(run.usage());
        run.alive = false;
        if let (Ok(status), false) = (child.wait(), run.dismissed) {
            tracing::warn!("{name} has ended ({status}), and is not restarted");
        }
        self.ended.notify_all();
    }
}

impl Run {
    fn usage(&self) -> Usage {
        self.alive.then(|| Usage::of(self.pid)).flatten().unwrap_or_default()
    }
}
