//! The thread that keeps a connection to libvirt, and answers questions over it.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::{io, iter, thread};

use baton_proto::{Generation, Time};
use prometheus_client::metrics::gauge::Gauge;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use tracing::{info, warn};

use super::address::Address;
use super::domains::{Domains, Sighting};
use super::rpc::Connection;
use crate::sockets::Sockets;

const REDIAL_INTERVAL: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
/// While libvirt hangs, further questions are dropped. Those that still matter are asked again.
const QUESTIONS_MAX: usize = 1024;

pub enum Question {
    Whereabouts(Generation),
    WatchedSince,
}

pub enum Report<Asker> {
    Prompt(Generation),
    Ended(Generation),
    Answer(Asker, Generation, Sighting),
    WatchedSince(Asker, Option<Time>),
}

pub struct Watcher<Asker> {
    questions: SyncSender<(Asker, Question)>,
    bell: OwnedFd,
    reports: Receiver<Report<Asker>>,
}

impl<Asker: Send + 'static> Watcher<Asker> {
    pub fn start(
        addresses: Vec<Address>,
        sockets: Sockets,
        is_connected: Gauge,
        wake: impl Fn() + Send + 'static,
    ) -> io::Result<Self> {
        let ((questions, inbox), (outbox, reports)) =
            (mpsc::sync_channel(QUESTIONS_MAX), mpsc::channel());
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let (domains, problem) = (None, None);
        let link =
            Link { addresses, sockets, is_connected, bell: bell.try_clone()?, domains, problem };
        let report = move |report| drop(outbox.send(report).map(|()| wake()));
        thread::Builder::new()
            .name("libvirt".to_owned())
            .spawn(move || link.run(&inbox, report))?;
        Ok(Self { questions, bell, reports })
    }

    pub fn ask(&self, asker: Asker, question: Question) {
        if self.questions.try_send((asker, question)).is_ok() {
            rustix::io::write(&self.bell, &1u64.to_ne_bytes())
                .expect("an eventfd can always be written");
        }
    }

    pub fn poll_report(&self) -> Option<Report<Asker>> {
        self.reports.try_recv().ok()
    }
}

struct Link {
    addresses: Vec<Address>,
    sockets: Sockets,
    is_connected: Gauge,
    bell: OwnedFd,
    domains: Option<Domains>,
    /// Why the last try to connect failed, so that it is logged once.
    problem: Option<String>,
}

impl Link {
    fn run<Asker>(mut self, inbox: &Receiver<(Asker, Question)>, report: impl Fn(Report<Asker>)) {
        loop {
            if self.domains.is_none() {
                self.domains = self.connect();
                self.is_connected.set(self.domains.is_some().into());
                self.pass_on(&report);
            }
            match inbox.try_recv() {
                Ok((asker, Question::WatchedSince)) => {
                    report(Report::WatchedSince(asker, self.talk(Domains::catch_up, &report)));
                }
                Ok((asker, Question::Whereabouts(generation))) => {
                    let sighting = self.talk(|domains| domains.locate(generation), &report);
                    report(Report::Answer(asker, generation, sighting.unwrap_or(Sighting::None)));
                }
                Err(TryRecvError::Empty) => self.wait(&report),
                Err(TryRecvError::Disconnected) => return,
            }
        }
    }

    fn connect(&mut self) -> Option<Domains> {
        let mut problem = None;
        for address in &self.addresses {
            let socket = address.socket.display();
            match Connection::open(address).and_then(|it| Domains::survey(it, self.sockets.clone()))
            {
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
            self.is_connected.set(0);
        }
        result.ok()
    }
}
