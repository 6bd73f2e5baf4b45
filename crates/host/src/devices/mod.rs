//! Presents each attached volume as a kernel block device, for hypervisors that can't speak NBD.
//!
//! The kernel is one more client of the export's socket. It holds I/O while it has no connection,
//! so a restarted agent has only to give it a new one.
//!
//! `/dev/nbdN` goes to another volume later. So users are given a link, whose name is never reused.
//! The kernel remembers that name as the device's backend, and is the only record of which is which.
//!
//! The kernel keeps a dead guest's writes, and can't say whose they are. So when a guest ends while its writes
//! are held, its devices are *renewed*: they are disconnected, and new ones take their links.
//!
//! These calls wait for the kernel, which may be waiting for the agent. So they have their own thread.

mod kernel;
mod links;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{fs, io, iter, thread};

use baton_core::agent::DiskKey;
use baton_nbd_client::Client;
use baton_proto::admin::{CommandError, Done, Export};
use baton_proto::{Generation, Time};
use tracing::warn;

use self::kernel::{Index, Kernel};
use crate::sockets::Sockets;

/// How often each device is offered a new connection, in case it has lost its own.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// The first interval after a renewal, when the old devices are about to be closed. It then doubles.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(20);

/// A generation, and the name of one of its volumes.
type Disk = (Generation, String);
type Answer<Caller> = (Caller, Result<Done, CommandError>);

enum Order<Caller> {
    /// These are now all of the generation's volumes.
    Present(Generation, Vec<String>),
    Locate(Caller, Disk),
    EndStrays(Caller, Vec<Disk>),
    Renew(Generation),
    /// These are now all the generations whose writes are held.
    Held(Vec<Generation>),
    Sync(DiskKey, String),
}

enum Report<Caller> {
    Answer(Answer<Caller>),
    /// The devices that the generation had at an [`Order::Renew`] are disconnected.
    Retired(Generation),
    /// And whether that has succeeded.
    Synced(DiskKey, bool),
}

pub struct Devices<Caller> {
    orders: Sender<Order<Caller>>,
    reports: Receiver<Report<Caller>>,
    /// None of the generation's devices is older. It is zero if an earlier run made any.
    made_at: BTreeMap<Generation, Time>,
    /// Once for each renewal whose old devices may still be connected.
    retiring: Vec<Generation>,
    syncing: Vec<DiskKey>,
    /// Those for which a sync has failed. The kernel reports that only once.
    unsaved: Vec<DiskKey>,
    held: Vec<Generation>,
    answers: VecDeque<Answer<Caller>>,
}

impl<Caller: Send + 'static> Devices<Caller> {
    /// `wake` is called whenever there is more for [`poll_answer`](Self::poll_answer).
    pub fn start(sockets: Sockets, wake: impl Fn() + Clone + Send + 'static) -> io::Result<Self> {
        let keeper = Keeper::new(sockets)?;
        let inherited = kernel::devices()?.into_keys();
        let inherited = inherited.filter_map(|link| keeper.sockets.generation_at(&link));
        let made_at = inherited.map(|generation| (generation, Time(0))).collect();
        let ((orders, inbox), (outbox, reports)) = (mpsc::channel(), mpsc::channel());
        let report = move |report| drop(outbox.send(report).map(|()| wake()));
        thread::Builder::new()
            .name("devices".to_owned())
            .spawn(move || keeper.run(&inbox, report))?;
        let (retiring, syncing, unsaved, held, answers) = Default::default();
        Ok(Self { orders, reports, made_at, retiring, syncing, unsaved, held, answers })
    }

    /// Takes in an export whose socket is listening, or its new disks and sizes.
    pub fn present(&mut self, export: &Export, is_held: bool) {
        if export.snapshot.is_none() {
            if is_held && !self.held.contains(&export.grant.generation) {
                self.held.push(export.grant.generation);
                self.send(Order::Held(self.held.clone()));
            }
            self.made_at.entry(export.grant.generation).or_insert_with(baton_net::now);
            let volumes = export.volumes.iter().map(|volume| volume.name.clone()).collect();
            self.send(Order::Present(export.grant.generation, volumes));
        }
    }

    /// A device grows only once its writes are no longer held, since the kernel would wait for those.
    pub fn review_holds(&mut self, is_held: impl Fn(Generation) -> bool) {
        if self.held.extract_if(.., |it| !is_held(*it)).count() > 0 {
            self.send(Order::Held(self.held.clone()));
        }
    }

    pub fn remove(&mut self, generation: Generation) {
        self.made_at.remove(&generation);
        self.unsaved.retain(|it| it.generation != generation);
        self.send(Order::Present(generation, Vec::new()));
    }

    /// Fails all I/O of the generation's devices. Each gets a successor once nobody has it open.
    pub fn renew(&mut self, generation: Generation) {
        self.made_at.insert(generation, baton_net::now());
        self.retiring.push(generation);
        self.send(Order::Renew(generation));
    }

    /// Their devices must not be served. The kernel would send the old writes again, and can't
    /// disconnect a device while it waits to send one.
    pub fn retiring(&self) -> &[Generation] {
        &self.retiring
    }

    /// Has the kernel send what it has buffered for the disk. It does so at the last close, but kubelet and
    /// others keep a device open after its user has gone.
    pub fn sync(&mut self, key: DiskKey, volume: String) {
        if !self.is_syncing(key) {
            self.syncing.push(key);
            self.send(Order::Sync(key, volume));
        }
    }

    pub fn is_syncing(&self, key: DiskKey) -> bool {
        self.syncing.contains(&key)
    }

    pub fn has_failed_to_sync(&self, key: DiskKey) -> bool {
        self.unsaved.contains(&key)
    }

    /// Whether nobody can have used the generation's devices before this time.
    pub fn are_made_since(&self, generation: Generation, time: Time) -> bool {
        self.made_at.get(&generation).is_some_and(|made_at| *made_at >= time)
    }

    /// It is answered with the device's link, once that can be used.
    pub fn locate(&self, caller: Caller, generation: Generation, volume: String) {
        self.send(Order::Locate(caller, (generation, volume)));
    }

    /// Ends these, of the devices that an earlier run left and no export has claimed. It is answered
    /// with the rest of those.
    pub fn end_strays(&self, caller: Caller, over: Vec<Disk>) {
        self.send(Order::EndStrays(caller, over));
    }

    pub fn poll_answer(&mut self) -> Option<Answer<Caller>> {
        self.answers.pop_front()
    }

    pub fn take_in_reports(&mut self) {
        while let Ok(report) = self.reports.try_recv() {
            match report {
                Report::Answer(answer) => self.answers.push_back(answer),
                Report::Synced(key, is_saved) => {
                    self.syncing.retain(|it| *it != key);
                    if !is_saved && !self.has_failed_to_sync(key) {
                        self.unsaved.push(key);
                    }
                }
                Report::Retired(generation) => {
                    let index = self.retiring.iter().position(|it| *it == generation);
                    self.retiring.remove(index.expect("it was ordered"));
                }
            }
        }
    }

    fn send(&self, order: Order<Caller>) {
        self.orders.send(order).expect("the devices' thread runs as long as the agent");
    }
}

struct Keeper {
    kernel: Kernel,
    sockets: Sockets,
    wanted: BTreeSet<Disk>,
    /// Only these are disconnected. A device that this run knows nothing of is left waiting, since
    /// the agent may have lost its data folder, and a controller then sends the export anew,
    /// or says that it is over.
    ended: BTreeSet<Disk>,
    /// Once for each order.
    renewals: Vec<Generation>,
    /// The backends of devices that a renewal has disconnected, and that somebody still has open. They get no
    /// successors yet, since nothing would tell two devices of one backend apart. Each has a [mark](links::retire).
    retired: BTreeSet<PathBuf>,
    held: Vec<Generation>,
    /// Why a device that is wanted can't be used.
    problems: BTreeMap<Disk, String>,
}

impl Keeper {
    fn new(sockets: Sockets) -> io::Result<Self> {
        fs::create_dir_all(sockets.links())?;
        let (wanted, ended, renewals, retired, held, problems) = Default::default();
        Ok(Self {
            kernel: Kernel::open()?,
            sockets,
            wanted,
            ended,
            renewals,
            retired,
            held,
            problems,
        })
    }

    fn run<Caller>(
        mut self,
        inbox: &Receiver<Order<Caller>>,
        report: impl Fn(Report<Caller>) + Clone + Send + 'static,
    ) {
        let answer = |answer| report(Report::Answer(answer));
        let mut interval = ROUND_INTERVAL;
        loop {
            let first = match inbox.recv_timeout(interval) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            let (mut questions, mut sweeps) = (Vec::new(), Vec::new());
            for order in iter::chain(first, inbox.try_iter()) {
                match order {
                    Order::Present(generation, volumes) => self.want(generation, volumes),
                    Order::Locate(caller, disk) => questions.push((caller, disk)),
                    Order::EndStrays(caller, over) => {
                        self.ended.extend(over.into_iter().filter(|it| !self.wanted.contains(it)));
                        sweeps.push(caller);
                    }
                    Order::Renew(generation) => self.renewals.push(generation),
                    Order::Held(generations) => self.held = generations,
                    Order::Sync(key, volume) => {
                        let report = report.clone();
                        sync_aside(self.link(&(key.generation, volume)), move |is_saved| {
                            report(Report::Synced(key, is_saved))
                        });
                    }
                }
            }
            interval = ROUND_INTERVAL.min(2 * interval);
            while let Some(&generation) = self.renewals.last() {
                if let Err(error) = self.retire(generation) {
                    warn!(%generation, %error, "can't disconnect the devices of a guest that has ended");
                    break;
                }
                self.renewals.pop();
                report(Report::Retired(generation));
                interval = RENEWAL_INTERVAL;
            }
            if let Err(error) = self.round() {
                warn!(%error, "can't look after the devices");
                continue;
            }
            questions.into_iter().for_each(|(caller, disk)| answer((caller, self.locate(&disk))));
            sweeps.into_iter().for_each(|caller| answer((caller, self.strays())));
        }
    }

    fn want(&mut self, generation: Generation, volumes: Vec<String>) {
        self.ended.extend(self.wanted.extract_if(.., |disk| disk.0 == generation));
        self.wanted.extend(volumes.into_iter().map(|volume| (generation, volume)));
        self.ended.retain(|disk| !self.wanted.contains(disk));
    }

    fn retire(&mut self, generation: Generation) -> io::Result<()> {
        for (link, index) in kernel::devices()? {
            if self.sockets.generation_at(&link) == Some(generation)
                && !self.retired.contains(&link)
            {
                links::retire(&link, index)?;
                self.kernel.disconnect(index)?;
                self.retired.insert(link);
            }
        }
        Ok(())
    }

    fn locate(&self, disk: &Disk) -> Result<Done, CommandError> {
        match self.problems.get(disk) {
            _ if !self.wanted.contains(disk) => Err(CommandError::Fenced),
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

    /// Brings the kernel and the links in line with what is wanted.
    fn round(&mut self) -> io::Result<()> {
        let mut devices = kernel::devices()?;
        for (link, index) in &devices {
            // An earlier run has retired it, and may have ended before the disconnect.
            if !self.retired.contains(link) && links::is_retired(link) {
                self.kernel.disconnect(*index)?;
                self.retired.insert(link.clone());
            }
        }
        self.retired.retain(|link| devices.remove(link).is_some());
        let ended = |disk: &Disk| Some((disk.clone(), devices.remove(&self.link(disk))?));
        let ended = Vec::from_iter(self.ended.iter().filter_map(ended));
        // First, since a stale link could lead to the device that is connected next.
        links::remove_all_but(&self.sockets.links(), &devices, &self.retired)?;
        let is_left = |(disk, index): &(Disk, Index)| {
            let result = self.kernel.disconnect(*index);
            result.inspect_err(|error| warn!(?disk, %error, "can't remove a device")).is_err()
        };
        let left = ended.into_iter().filter(is_left).map(|it| it.0).collect();
        let problem = |disk: &Disk| {
            let error = self.serve(disk, devices.get(&self.link(disk)).copied()).err()?.to_string();
            if self.problems.get(disk) != Some(&error) {
                warn!(?disk, error, "can't serve a device");
            }
            Some((disk.clone(), error))
        };
        let problems = self.wanted.iter().filter_map(problem).collect();
        (self.ended, self.problems) = (left, problems);
        Ok(())
    }

    fn serve(&self, disk: &Disk, device: Option<Index>) -> io::Result<()> {
        let link = self.link(disk);
        if self.retired.contains(&link) || self.renewals.contains(&disk.0) {
            return Err(io::Error::other("the device of a guest that has ended is still open"));
        }
        let uri = format!("nbd+unix:///{}?socket={}", disk.1, self.sockets.path(disk.0).display());
        let client = Client::connect(&uri).map_err(io::Error::other)?;
        let (size_bytes, socket) = (client.size(), client.into_stream());
        socket.set_read_timeout(None)?;
        socket.set_write_timeout(None)?;
        let index = match device {
            Some(index) => self.kernel.reconnect(index, &link, &socket).map(|()| index)?,
            None => {
                self.kernel.connect(&link, &socket, size_bytes)?;
                kernel::devices()?.remove(&link).ok_or(io::ErrorKind::NotFound)?
            }
        };
        if !link.is_symlink() {
            index.resend_promptly()?;
            links::make(&link, index)?;
        }
        // Last, since the requests that it waits for need the connection.
        if index.size_bytes()? != size_bytes {
            if self.held.contains(&disk.0) {
                return Err(io::Error::other("it can grow only once its migration has ended"));
            }
            self.kernel.resize(index, &link, size_bytes)?;
        }
        Ok(())
    }

    fn link(&self, (generation, volume): &Disk) -> PathBuf {
        self.sockets.link(*generation, volume)
    }
}

/// Another process does it. A thread that waited for the device could not be ended, so after a crash it would
/// keep this agent's sockets from the next, which alone could serve it.
fn sync_aside(link: PathBuf, then: impl FnOnce(bool) + Send + 'static) {
    thread::spawn(move || {
        let sync = || {
            // The link may lead to a mapping, which the agent may not open.
            let Some(index) = kernel::devices()?.remove(&link) else { return Ok(()) };
            kernel::run(Command::new("sync").arg(index.path()))
        };
        let synced = sync().inspect_err(|error| {
            warn!(link = %link.display(), %error, "can't sync a device that is being detached")
        });
        then(synced.is_ok());
    });
}
