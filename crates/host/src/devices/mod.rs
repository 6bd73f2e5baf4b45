//! Presents each attached volume as a kernel block device, for hypervisors that can't speak NBD.
//!
//! The kernel is one more client of the export's socket. It holds I/O while it has no connection,
//! so a restarted agent has only to give it a new one.
//!
//! `/dev/nbdN` goes to another volume later. So users are given a link, whose name is never reused.
//! The kernel remembers that name as the device's backend, and is the only record of which is which.
//!
//! These calls wait for the kernel, which may be waiting for the agent. So they have their own thread.

mod kernel;

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{fs, io, iter, thread};

use baton_nbd_client::Client;
use baton_proto::Generation;
use baton_proto::admin::{CommandError, Done, Export};
use tracing::{info, warn};

use self::kernel::{Index, Kernel};
use crate::sockets::Sockets;

/// How often each device is offered a new connection, in case it has lost its own.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);

/// A generation, and the name of one of its volumes.
type Disk = (Generation, String);
type Answer<Caller> = (Caller, Result<Done, CommandError>);

enum Order<Caller> {
    /// These are now all of the generation's volumes.
    Present(Generation, Vec<String>),
    Locate(Caller, Disk),
    EndStrays(Caller, Vec<Disk>),
}

pub struct Devices<Caller> {
    orders: Sender<Order<Caller>>,
    answers: Receiver<Answer<Caller>>,
}

impl<Caller: Send + 'static> Devices<Caller> {
    /// `wake` is called whenever there is more for [`poll_answer`](Self::poll_answer).
    pub fn start(sockets: Sockets, wake: impl Fn() + Send + 'static) -> io::Result<Self> {
        let keeper = Keeper::new(sockets)?;
        let ((orders, inbox), (outbox, answers)) = (mpsc::channel(), mpsc::channel());
        let answer = move |answer| drop(outbox.send(answer).map(|()| wake()));
        thread::Builder::new()
            .name("devices".to_owned())
            .spawn(move || keeper.run(&inbox, answer))?;
        Ok(Self { orders, answers })
    }

    /// Takes in an export whose socket is listening, or its new disks and sizes.
    pub fn present(&self, export: &Export) {
        if export.snapshot.is_none() {
            let volumes = export.volumes.iter().map(|volume| volume.name.clone()).collect();
            self.send(Order::Present(export.grant.generation, volumes));
        }
    }

    pub fn remove(&self, generation: Generation) {
        self.send(Order::Present(generation, Vec::new()));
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

    pub fn poll_answer(&self) -> Option<Answer<Caller>> {
        self.answers.try_recv().ok()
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
    /// Why a device that is wanted can't be used.
    problems: BTreeMap<Disk, String>,
}

impl Keeper {
    fn new(sockets: Sockets) -> io::Result<Self> {
        fs::create_dir_all(sockets.links())?;
        let (wanted, ended, problems) = Default::default();
        Ok(Self { kernel: Kernel::open()?, sockets, wanted, ended, problems })
    }

    fn run<Caller>(mut self, inbox: &Receiver<Order<Caller>>, answer: impl Fn(Answer<Caller>)) {
        loop {
            let first = match inbox.recv_timeout(ROUND_INTERVAL) {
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
                }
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
        let devices = kernel::devices()?;
        // In case it has been removed. If that fails, so does the reading below.
        fs::create_dir(self.sockets.links()).ok();
        let device = |disk: &Disk| devices.get(&self.link(disk)).copied();
        // First, since a stale link could lead to the device that is connected next.
        let ended: BTreeSet<_> = self.ended.iter().map(|disk| self.link(disk)).collect();
        for link in fs::read_dir(self.sockets.links())? {
            let link = link?.path();
            let is_right = devices.get(&link).map(|it| it.path()) == fs::read_link(&link).ok();
            if !is_right || ended.contains(&link) {
                fs::remove_file(link)?;
            }
        }
        let is_left = |disk: &&Disk| {
            let result = device(disk).map_or(Ok(()), |index| self.kernel.disconnect(index));
            result.inspect_err(|error| warn!(?disk, %error, "can't remove a device")).is_err()
        };
        let left = self.ended.iter().filter(is_left).cloned().collect();
        let problem = |disk: &Disk| {
            let error = self.serve(disk, device(disk)).err()?.to_string();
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
        let uri = format!("nbd+unix:///{}?socket={}", disk.1, self.sockets.path(disk.0).display());
        let client = Client::connect(&uri).map_err(io::Error::other)?;
        let (size_bytes, socket) = (client.size(), client.into_stream());
        socket.set_read_timeout(None)?;
        socket.set_write_timeout(None)?;
        let index = match device {
            Some(index) => {
                self.kernel.reconfigure(index, &link, &socket, size_bytes).map(|()| index)?
            }
            None => {
                self.kernel.connect(&link, &socket, size_bytes)?;
                kernel::devices()?.remove(&link).ok_or(io::ErrorKind::NotFound)?
            }
        };
        if !link.is_symlink() {
            index.resend_promptly()?;
            symlink(index.path(), &link)?;
            info!(link = %link.display(), device = %index.path().display(), "presenting");
        }
        Ok(())
    }

    fn link(&self, (generation, volume): &Disk) -> PathBuf {
        self.sockets.link(*generation, volume)
    }
}
