//! The thread that keeps a connection to libvirt, and answers questions over it.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError};
use std::{io, iter, thread};

use baton_proto::{Generation, Time};
use prometheus_client::metrics::gauge::Gauge;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use tracing::{info, warn};

use super::address::Address;
use super::domains::{Domains, Scope, Sighting, Subscription};
use super::launchers::Line;
use super::rpc::Connection;
use crate::sockets::Sockets;

const REDIAL_INTERVAL: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
/// While libvirt hangs, further questions are dropped. Those that still matter are asked again.
const QUESTIONS_MAX: usize = 1024;

#[derive(Clone, Copy)]
pub enum Question {
    Whereabouts(Generation),
    WatchedSince,
}

enum Order<Asker> {
    Ask(Asker, Question),
    /// The thread reports that it has paused, and is then silent until this is disconnected.
    Pause(u64, Receiver<()>),
}

pub enum Report<Asker> {
    Prompt(Generation),
    Ended(Generation),
    /// These are now all whose guests an I/O error has paused.
    Failed(BTreeMap<Generation, bool>),
    /// With the number of the pause, and the connection if there is one.
    Paused(u64, Option<Subscription>),
    Answer(Asker, Generation, Sighting),
    WatchedSince(Asker, Option<Time>),
}

/// Where every watcher's reports go.
pub struct Outbox<Asker> {
    reports: Sender<Report<Asker>>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl<Asker> Outbox<Asker> {
    pub fn new(wake: impl Fn() + Send + Sync + 'static) -> (Self, Receiver<Report<Asker>>) {
        let (reports, inbox) = mpsc::channel();
        (Self { reports, wake: Arc::new(wake) }, inbox)
    }

    pub fn send(&self, reports: impl IntoIterator<Item = Report<Asker>>) {
        if reports.into_iter().all(|report| self.reports.send(report).is_ok()) {
            (self.wake)();
        }
    }
}

impl<Asker> Clone for Outbox<Asker> {
    fn clone(&self) -> Self {
        Self { reports: self.reports.clone(), wake: self.wake.clone() }
    }
}

/// Which libvirt a watcher talks to.
pub enum Daemon {
    Machine { addresses: Vec<Address>, sockets: Sockets, is_connected: Gauge },
    Launcher(Arc<Line>),
}

impl Daemon {
    fn scope(&self) -> Scope {
        match self {
            Self::Machine { sockets, .. } => Scope::Machine(sockets.clone()),
            Self::Launcher(_) => Scope::Launcher,
        }
    }

    /// Each of its places, with a try to connect there.
    fn dial(&self) -> Box<dyn Iterator<Item = (String, io::Result<Connection>)> + '_> {
        match self {
            Self::Machine { addresses, .. } => Box::new(
                addresses.iter().map(|it| (it.socket.display().to_string(), Connection::open(it))),
            ),
            Self::Launcher(line) => {
                Box::new(iter::once((format!("pod {}", line.uid()), line.connect())))
            }
        }
    }

    fn show_connected(&self, is_now: bool) {
        if let Self::Machine { is_connected, .. } = self {
            is_connected.set(is_now.into());
        }
    }
}

pub struct Watcher<Asker> {
    orders: SyncSender<Order<Asker>>,
    bell: OwnedFd,
}

impl<Asker: Send + 'static> Watcher<Asker> {
    pub fn start(
        daemon: Daemon,
        inherited: Option<Subscription>,
        report: impl Fn(Report<Asker>) + Send + 'static,
    ) -> io::Result<Self> {
        let (orders, inbox) = mpsc::sync_channel(QUESTIONS_MAX);
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let (domains, problem, failed) = Default::default();
        let link = Link { daemon, bell: bell.try_clone()?, domains, problem, failed };
        thread::Builder::new()
            .name("libvirt".to_owned())
            .spawn(move || link.run(inherited, &inbox, report))?;
        Ok(Self { orders, bell })
    }

    pub fn ask(&self, asker: Asker, question: Question) {
        self.send(Order::Ask(asker, question));
    }

    /// It begins once all that has been asked is answered, and so never while libvirt hangs.
    /// It lasts until the result is dropped.
    pub fn pause(&self, number: u64) -> Sender<()> {
        let (until, end) = mpsc::channel();
        self.send(Order::Pause(number, end));
        until
    }

    fn send(&self, order: Order<Asker>) {
        if self.orders.try_send(order).is_ok() {
            rustix::io::write(&self.bell, &1u64.to_ne_bytes())
                .expect("an eventfd can always be written");
        }
    }
}

struct Link {
    daemon: Daemon,
    bell: OwnedFd,
    domains: Option<Domains>,
    /// Why the last try to connect failed, so that it is logged once.
    problem: Option<String>,
    /// As it was last reported.
    failed: BTreeMap<Generation, bool>,
}

impl Link {
    fn run<Asker>(
        mut self,
        inherited: Option<Subscription>,
        inbox: &Receiver<Order<Asker>>,
        report: impl Fn(Report<Asker>),
    ) {
        self.domains = inherited.and_then(|it| Domains::resume(it, self.daemon.scope()).ok());
        self.daemon.show_connected(self.domains.is_some());
        self.pass_on(&report);
        loop {
            if self.domains.is_none() {
                self.domains = self.connect();
                self.daemon.show_connected(self.domains.is_some());
                self.pass_on(&report);
            }
            match inbox.try_recv() {
                Ok(Order::Ask(asker, Question::WatchedSince)) => {
                    report(Report::WatchedSince(asker, self.talk(Domains::catch_up, &report)));
                }
                Ok(Order::Ask(asker, Question::Whereabouts(generation))) => {
                    let sighting = self.talk(|domains| domains.locate(generation), &report);
                    report(Report::Answer(asker, generation, sighting.unwrap_or(Sighting::None)));
                }
                Ok(Order::Pause(number, end)) => {
                    report(Report::Paused(number, self.talk(Domains::subscription, &report)));
                    end.recv().ok();
                }
                Err(TryRecvError::Empty) => self.wait(&report),
                Err(TryRecvError::Disconnected) => return,
            }
        }
    }

    fn connect(&mut self) -> Option<Domains> {
        let mut problem = None;
        for (socket, connection) in self.daemon.dial() {
            match connection.and_then(|it| Domains::survey(it, self.daemon.scope())) {
                Ok(domains) => {
                    info!(%socket, "watching libvirt");
                    self.problem = None;
                    return Some(domains);
                }
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => _ = problem.get_or_insert(format!("{socket}: {error}")),
            }
        }
        if let Some(error) = problem.as_ref().filter(|_| problem != self.problem) {
            warn!(
                error,
                "can't ask libvirt, so a guest that leaves may wait for `baton migration switch`"
            );
        }
        self.problem = problem;
        None
    }

    /// For a question, for an event, or until it is time to dial again.
    fn wait<Asker>(&mut self, report: &impl Fn(Report<Asker>)) {
        let socket = self.domains.as_ref().map(|it| it.connection().as_fd());
        let timeout = socket.is_none().then_some(&REDIAL_INTERVAL);
        let files = socket.into_iter().chain([self.bell.as_fd()]);
        let mut files: Vec<_> =
            files.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)).collect();
        let has_event = poll(&mut files, timeout).is_ok() && !files[0].revents().is_empty();
        _ = rustix::io::read(&self.bell, &mut [0; 8]);
        if has_event {
            self.talk(Domains::receive, report);
        }
    }

    fn pass_on<Asker>(&mut self, report: &impl Fn(Report<Asker>)) {
        let failed = self.domains.as_ref().map(Domains::paused).unwrap_or_default();
        if failed != self.failed {
            self.failed = failed.clone();
            report(Report::Failed(failed));
        }
        let Some(domains) = &mut self.domains else { return };
        iter::from_fn(|| domains.poll_end()).map(Report::Ended).for_each(report);
        iter::from_fn(|| domains.poll_prompt()).map(Report::Prompt).for_each(report);
    }

    /// What it hears meanwhile is reported before it returns.
    fn talk<T, Asker>(
        &mut self,
        talk: impl FnOnce(&mut Domains) -> io::Result<T>,
        report: &impl Fn(Report<Asker>),
    ) -> Option<T> {
        let result = talk(self.domains.as_mut()?);
        self.pass_on(report);
        if let Err(error) = &result {
            warn!(%error, "lost libvirt");
            self.domains = None;
            self.daemon.show_connected(false);
        }
        result.ok()
    }
}
