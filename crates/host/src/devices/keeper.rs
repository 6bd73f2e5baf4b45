//! The thread that brings the kernel's devices, and their links, in line with what is wanted.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, io, iter, thread};

use baton_nbd_client::Client;
use baton_proto::Generation;
use baton_proto::admin::{CommandError, Done};
use tracing::warn;

use super::kernel::{self, DeviceCommand, Index, Kernel};
use super::resizer::Turn;
use super::syncing::sync_aside;
use super::{Disk, GuestNote, Order, Report, links, loans};
use crate::client::has_hung_up;
use crate::helper::Helper;
use crate::sockets::Sockets;

/// How often each device is offered a new connection, in case it has lost its own.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// The first interval after a renewal, when the old devices are about to be closed. It then doubles.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(20);
/// The interval while something waits for a resizer.
const RESIZER_INTERVAL: Duration = Duration::from_millis(100);
/// How long after a refusal a growth is tried again.
const GROWTH_PAUSE: Duration = Duration::from_millis(500);
/// How long a question waits for a growth. A controller waits a little longer for its answer.
const QUESTION_WAIT_MAX: Duration = Duration::from_millis(2500);
const GROWING: &str = "it is waiting for its requests, so that it can grow";

pub struct Keeper<Caller> {
    /// It is opened only while no resizer runs, since that takes a command too.
    kernel: Option<Kernel>,
    sockets: Sockets,
    report: Arc<dyn Fn(Report<Caller>) + Send + Sync>,
    wanted: BTreeSet<Disk>,
    /// Only these are disconnected. A device that this run knows nothing of is left waiting, since
    /// the agent may have lost its data folder, and a controller then sends the export anew,
    /// or says that it is over.
    ended: BTreeSet<Disk>,
    /// Once for each order.
    renewals: Vec<Generation>,
    /// The backends of devices that have been [retired](links::retire) and disconnected, and that somebody still
    /// has open. They get no successors yet, since nothing would tell two devices of one backend apart.
    retired: BTreeSet<PathBuf>,
    growths: BTreeMap<Disk, Growth>,
    /// Why a device that is wanted can't be used.
    problems: BTreeMap<Disk, String>,
    questions: Vec<(Caller, Disk, Instant)>,
}

struct Growth {
    size_bytes: u64,
    /// Why it has not happened yet.
    problem: String,
    /// `None` while the connection is asked for, or lent.
    retry_at: Option<Instant>,
    /// What follows if this try fails.
    pause: Duration,
}

impl<Caller: Send + 'static> Keeper<Caller> {
    pub fn new(
        sockets: Sockets,
        report: impl Fn(Report<Caller>) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        fs::create_dir_all(sockets.links())?;
        let (wanted, ended, renewals, retired, growths, problems, questions) = Default::default();
        let (kernel, report) = (None, Arc::new(report));
        let mut this = Self {
            kernel,
            sockets,
            report,
            wanted,
            ended,
            renewals,
            retired,
            growths,
            problems,
            questions,
        };
        this.reach_kernel()?;
        Ok(this)
    }

    pub fn run(mut self, inbox: &Receiver<Order<Caller>>) {
        let mut interval = ROUND_INTERVAL;
        loop {
            let first = match inbox.recv_timeout(interval) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            let orders = iter::chain(first, inbox.try_iter());
            let sweeps = Vec::from_iter(orders.filter_map(|order| self.take(order)));
            interval = match self.renewals.is_empty() {
                true => ROUND_INTERVAL.min(2 * interval),
                false => RENEWAL_INTERVAL,
            };
            let has_run = match self.review() {
                Ok(has_run) => has_run,
                Err(error) => {
                    warn!(%error, "can't look after the devices");
                    self.questions.clear();
                    interval = ROUND_INTERVAL;
                    continue;
                }
            };
            if !GuestNote::Ended.generations(&self.sockets).is_empty() {
                (self.report)(Report::GuestEnded);
            }
            self.answer_questions(has_run);
            sweeps.into_iter().for_each(|it| (self.report)(Report::Answer((it, self.strays()))));
            if !(has_run && self.questions.is_empty()) {
                interval = interval.min(RESIZER_INTERVAL);
            }
        }
    }

    /// Returns the caller, if it asks for the strays.
    fn take(&mut self, order: Order<Caller>) -> Option<Caller> {
        match order {
            Order::Present(generation, volumes) => self.want(generation, volumes),
            Order::Locate(caller, disk) => self.questions.push((caller, disk, Instant::now())),
            Order::EndStrays(caller, over) => {
                self.ended.extend(over.into_iter().filter(|it| !self.wanted.contains(it)));
                return Some(caller);
            }
            Order::Renew(generation) => self.renewals.push(generation),
            Order::Loan(disk, Ok(connection)) => {
                if let Err(error) = self.resize(&disk, connection) {
                    warn!(?disk, %error, "can't start the process that grows a device");
                    self.give_back(disk);
                }
            }
            Order::Loan(disk, Err(problem)) => {
                let growth = self.growths.get_mut(&disk).expect("it was asked for");
                growth.retry_at = Some(Instant::now() + growth.pause);
                growth.problem = problem;
            }
            Order::Sync(key, volume) => {
                let report = self.report.clone();
                let then = move |is_saved| report(Report::Synced(key, is_saved));
                if let Err(error) = sync_aside(self.link(&(key.generation, volume)), then) {
                    warn!(?key, %error, "can't start to sync a device that is being detached");
                    (self.report)(Report::Synced(key, false));
                }
            }
        }
        None
    }

    fn want(&mut self, generation: Generation, volumes: Vec<String>) {
        self.ended.extend(self.wanted.extract_if(.., |disk| disk.0 == generation));
        self.wanted.extend(volumes.into_iter().map(|volume| (generation, volume)));
        self.ended.retain(|disk| !self.wanted.contains(disk));
    }

    fn resize(&mut self, disk: &Disk, connection: UnixStream) -> io::Result<()> {
        let (link, uri, turn) = (self.link(disk), self.uri(disk), self.take_turn()?);
        let growth = self.growths.get_mut(disk).expect("it was asked for");
        // One that is closed was only an offer, or the kernel's last but one.
        let Some(turn) = turn.filter(|_| !has_hung_up(&connection)) else {
            growth.pause = Duration::ZERO;
            self.give_back(disk.clone());
            return Ok(());
        };
        let (report, disk, size_bytes) = (self.report.clone(), disk.clone(), growth.size_bytes);
        // The thread comes first, since a resizer must not be left without one.
        let (adopt, child) = mpsc::channel::<std::process::Child>();
        thread::Builder::new().spawn(move || {
            if let Ok(mut child) = child.recv() {
                let is_intact = child.wait().is_ok_and(|it| it.success());
                report(Report::Loan(disk, loans::Request::Return { is_intact }));
            }
        })?;
        adopt.send(turn.resize(connection, &link, &uri, size_bytes)?).expect("it is waiting");
        Ok(())
    }

    fn give_back(&self, disk: Disk) {
        (self.report)(Report::Loan(disk, loans::Request::Return { is_intact: true }));
    }

    fn answer_questions(&mut self, has_run: bool) {
        for (caller, disk, asked_at) in std::mem::take(&mut self.questions) {
            let answer = self.locate(&disk, has_run);
            let is_growing = self.growths.get(&disk).is_some_and(|it| it.retry_at.is_none());
            let may_pass =
                matches!(answer, Err(CommandError::Failed(_))) && (is_growing || !has_run);
            match may_pass && asked_at.elapsed() < QUESTION_WAIT_MAX {
                true => self.questions.push((caller, disk, asked_at)),
                false => (self.report)(Report::Answer((caller, answer))),
            }
        }
    }

    fn locate(&self, disk: &Disk, has_run: bool) -> Result<Done, CommandError> {
        match self.problems.get(disk) {
            _ if !self.wanted.contains(disk) => Err(CommandError::Fenced),
            _ if !has_run => {
                Err(CommandError::Failed("the kernel is busy growing a device".into()))
            }
            Some(problem) => Err(CommandError::Failed(format!("it has no device: {problem}"))),
            None => Ok(Done::Device { path: self.link(disk).display().to_string() }),
        }
    }

    fn strays(&self) -> Result<Done, CommandError> {
        let devices = kernel::devices().map_err(|error| CommandError::Failed(error.to_string()))?;
        let disk = |link: &PathBuf| {
            let (_, volume) = link.file_name()?.to_str()?.split_once('.')?;
            Some((self.sockets.generation_at(link)?, volume.to_owned()))
        };
        let strays = devices.keys().filter_map(disk).filter(|it| !self.wanted.contains(it));
        Ok(Done::StrayDevices(strays.collect()))
    }

    /// Says whether it could give the kernel its commands.
    fn review(&mut self) -> io::Result<bool> {
        let is_in_reach = self.reach_kernel()?;
        for (link, index) in kernel::devices()? {
            let is_renewed =
                self.sockets.generation_at(&link).is_some_and(|it| self.renewals.contains(&it));
            // A resizer may be waiting for a request of one that has ended.
            let is_over = !is_in_reach && self.ended.iter().any(|disk| self.link(disk) == link);
            if is_renewed || is_over {
                links::retire(&link, index)?;
            }
        }
        if is_in_reach {
            self.round()?;
        }
        Ok(is_in_reach)
    }

    fn reach_kernel(&mut self) -> io::Result<bool> {
        let is_in_reach = self.take_turn()?.is_some();
        if is_in_reach && self.kernel.is_none() {
            self.kernel = Some(Kernel::open(Helper::of_this_process())?);
        }
        Ok(is_in_reach)
    }

    fn take_turn(&self) -> io::Result<Option<Turn>> {
        Turn::take(&self.sockets.links().with_extension("lock"))
    }

    fn kernel(&self) -> &Kernel {
        self.kernel.as_ref().expect("a round runs only once it is in reach")
    }

    fn round(&mut self) -> io::Result<()> {
        let mut devices = kernel::devices()?;
        for (link, index) in &devices {
            // An earlier run may have retired it, and ended before the disconnect.
            let is_ours = || self.sockets.generation_at(link).is_some();
            if !self.retired.contains(link) && links::is_retired(link) && is_ours() {
                self.kernel().carry_out(link, DeviceCommand::Disconnect(*index), None)?;
                self.retired.insert(link.clone());
            }
        }
        self.renewals.drain(..).for_each(|it| (self.report)(Report::Retired(it)));
        self.retired.retain(|link| devices.remove(link).is_some());
        let ended = |disk: &Disk| Some((disk.clone(), devices.remove(&self.link(disk))?));
        let ended = Vec::from_iter(self.ended.iter().filter_map(ended));
        // First, since a stale link could lead to the device that is connected next.
        links::end_all_but(&self.sockets.links(), &devices, &self.retired)?;
        let is_left = |(disk, index): &(Disk, Index)| {
            let command = DeviceCommand::Disconnect(*index);
            let result = self.kernel().carry_out(&self.link(disk), command, None);
            result.inspect_err(|error| warn!(?disk, %error, "can't remove a device")).is_err()
        };
        self.ended = ended.into_iter().filter(is_left).map(|it| it.0).collect();
        let known = std::mem::take(&mut self.problems);
        for disk in self.wanted.clone() {
            let error = match self.serve(&disk, devices.get(&self.link(&disk)).copied()) {
                Ok(None) => continue,
                Ok(Some(size_bytes)) => self.grow(&disk, size_bytes),
                Err(error) => error.to_string(),
            };
            if known.get(&disk) != Some(&error) && error != GROWING {
                warn!(?disk, error, "can't serve a device");
            }
            self.problems.insert(disk, error);
        }
        self.growths.retain(|disk, it| it.retry_at.is_none() || self.problems.contains_key(disk));
        Ok(())
    }

    /// Returns the size that the device should have, if it has another.
    fn serve(&self, disk: &Disk, device: Option<Index>) -> io::Result<Option<u64>> {
        let link = self.link(disk);
        if self.retired.contains(&link) {
            return Err(io::Error::other("the device of a guest that has ended is still open"));
        }
        let client = Client::connect(&self.uri(disk)).map_err(io::Error::other)?;
        let (size_bytes, socket) = (client.size(), client.into_stream());
        socket.set_read_timeout(None)?;
        socket.set_write_timeout(None)?;
        let command = |command| self.kernel().carry_out(&link, command, Some(&socket));
        let index = match device {
            Some(index) => command(DeviceCommand::Reconnect(index)).map(|()| index)?,
            None => {
                command(DeviceCommand::Connect(size_bytes))?;
                kernel::devices()?.remove(&link).ok_or(io::ErrorKind::NotFound)?
            }
        };
        if !links::is_made(&link) {
            self.kernel().carry_out(&link, DeviceCommand::ResendPromptly(index), None)?;
            links::make(&link, index)?;
        }
        Ok((index.size_bytes()? != size_bytes).then_some(size_bytes))
    }

    /// Asks for the device's connection, if it is time to. Returns why it has not grown yet.
    fn grow(&mut self, disk: &Disk, size_bytes: u64) -> String {
        let (now, pause) = (Instant::now(), GROWTH_PAUSE);
        let new = || Growth { size_bytes, problem: GROWING.into(), retry_at: Some(now), pause };
        let growth = self.growths.entry(disk.clone()).or_insert_with(new);
        growth.size_bytes = size_bytes;
        if growth.retry_at.take_if(|at| *at <= now).is_some() {
            growth.pause = pause;
            (self.report)(Report::Loan(disk.clone(), loans::Request::Borrow));
        }
        growth.problem.clone()
    }

    fn link(&self, (generation, volume): &Disk) -> PathBuf {
        self.sockets.link(*generation, volume)
    }

    fn uri(&self, (generation, volume): &Disk) -> String {
        format!("nbd+unix:///{volume}?socket={}", self.sockets.path(*generation).display())
    }
}
