//! Presents each attached volume as a kernel block device, for hypervisors that can't speak NBD.
//!
//! The kernel is one more client of the export's socket, and its connection [lasts](crate::lasting). If that is
//! lost all the same, the kernel holds I/O until an agent gives it a new one.
//!
//! `/dev/nbdN` goes to another volume later. So users are given a link, whose name is never reused.
//! The kernel remembers that name as the device's backend, and is the only record of which is which.
//!
//! The kernel keeps a dead guest's writes, and can't say whose they are. So when a guest ends while its writes
//! are held, its devices are *renewed*: they are disconnected, and new ones take their links.
//!
//! These calls wait for the kernel, which may be waiting for the agent. So they have their own thread, the
//! [`keeper`]. Those that wait for a device's requests can't be interrupted, so other processes make them.

mod guests;
mod keeper;
mod kernel;
mod links;
mod loans;
mod owner;
mod resizer;
mod syncing;

use std::collections::{BTreeMap, VecDeque};
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, thread};

use baton_core::agent::{Agent, DiskKey};
use baton_proto::admin::{CommandError, Done, Export};
use baton_proto::{Generation, Time};

pub use self::guests::Note as GuestNote;
use self::keeper::Keeper;
pub use self::kernel::{DeviceCommand, Index, Kernel, writes_in_flight};
use self::loans::Loans;
pub use self::owner::claim_folder;
pub use self::resizer::{RESIZER_VERB, run_resizer};
pub use self::syncing::{SYNC_VERB, run_sync};
use crate::frontend::Frontend;
use crate::sockets::Sockets;

const KEEPER_RUNS: &str = "the devices' thread runs as long as the agent";

/// A generation, and the name of one of its volumes.
type Disk = (Generation, String);
type Answer<Caller> = (Caller, Result<Done, CommandError>);

enum Order<Caller> {
    /// These are now all of the generation's volumes.
    Present(Generation, Vec<String>),
    Locate(Caller, Disk),
    EndStrays(Caller, Vec<Disk>),
    Renew(Generation),
    /// The answer to a [`Report::Loan`].
    Loan(Disk, Result<UnixStream, String>),
    Sync(DiskKey, String),
}

enum Report<Caller> {
    Answer(Answer<Caller>),
    /// The devices that the generation had at an [`Order::Renew`] are disconnected.
    Retired(Generation),
    /// And whether that has succeeded.
    Synced(DiskKey, bool),
    Loan(Disk, loans::Request),
    /// The hook has noted that a guest has ended.
    GuestEnded,
}

pub struct Devices<Caller> {
    orders: Sender<Order<Caller>>,
    reports: Receiver<Report<Caller>>,
    sockets: Sockets,
    has_news_of_ends: bool,
    /// None of the generation's devices is older. It is zero if a run that has crashed made any.
    made_at: BTreeMap<Generation, Time>,
    /// Once for each renewal whose old devices may still be connected.
    retiring: Vec<Generation>,
    syncing: Vec<DiskKey>,
    /// Those for which a sync has failed. The kernel reports that only once.
    unsaved: Vec<DiskKey>,
    loans: Loans,
    answers: VecDeque<Answer<Caller>>,
}

impl<Caller: Send + 'static> Devices<Caller> {
    /// `wake` is called whenever there is more for [`poll_answer`](Self::poll_answer).
    pub fn start(
        sockets: Sockets,
        handed_over: &BTreeMap<Generation, Time>,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let inherited = kernel::devices()?.into_keys();
        let inherited = inherited.filter_map(|link| sockets.generation_at(&link));
        let made_at =
            inherited.map(|it| (it, handed_over.get(&it).copied().unwrap_or_default())).collect();
        let ((orders, inbox), (outbox, reports)) = (mpsc::channel(), mpsc::channel());
        let report = move |report| drop(outbox.send(report).map(|()| wake()));
        let keeper = Keeper::new(sockets.clone(), report)?;
        thread::Builder::new().name("devices".to_owned()).spawn(move || keeper.run(&inbox))?;
        let (retiring, syncing, unsaved, loans, answers) = Default::default();
        Ok(Self {
            orders,
            reports,
            sockets,
            has_news_of_ends: false,
            made_at,
            retiring,
            syncing,
            unsaved,
            loans,
            answers,
        })
    }

    /// Takes in an export whose socket is listening, or its new disks and sizes.
    pub fn present(&mut self, export: &Export) {
        if export.snapshot.is_none() {
            self.made_at.entry(export.grant.generation).or_insert_with(baton_net::now);
            let volumes = export.volumes.iter().map(|volume| volume.name.clone()).collect();
            self.send(Order::Present(export.grant.generation, volumes));
        }
    }

    /// Call it before the agent's turn, and again once replies have been sent.
    pub fn review_loans(&mut self, agent: &mut Agent, frontend: &mut Frontend) {
        if self.loans.has_work() {
            let answer =
                |disk, result| self.orders.send(Order::Loan(disk, result)).expect(KEEPER_RUNS);
            self.loans.review(agent, frontend, answer);
        }
    }

    /// Whether a resizer has a connection, which can't be handed over.
    pub fn is_resizing(&self) -> bool {
        self.loans.is_any_lent()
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

    pub fn made_at(&self) -> &BTreeMap<Generation, Time> {
        &self.made_at
    }

    /// Whether no guest can have ended unseen on the generation's devices: libvirt has been watched ever since they
    /// were made, or its hook is known to be at work.
    pub fn is_each_end_known(&self, generation: Generation, watched_since: Option<Time>) -> bool {
        let times = self.made_at.get(&generation).zip(watched_since);
        times.is_some_and(|(made_at, watched_since)| *made_at >= watched_since)
            || GuestNote::Started.generations(&self.sockets).contains(&generation)
    }

    pub fn has_news_of_ends(&self) -> bool {
        self.has_news_of_ends
    }

    /// The held generations whose guests have ended, by the hook's notes. Only a renewal voids such a note.
    pub fn take_ends(&mut self, is_held: impl Fn(Generation) -> bool) -> Vec<Generation> {
        self.has_news_of_ends = false;
        let ended = GuestNote::Ended.generations(&self.sockets).into_iter();
        let (mut held, free): (Vec<_>, Vec<_>) = ended.partition(|it| is_held(*it));
        free.into_iter().for_each(|it| GuestNote::Ended.remove(&self.sockets, it));
        held.retain(|it| !self.retiring.contains(it));
        held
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
                Report::Loan(disk, request) => self.loans.take(disk, request),
                Report::GuestEnded => self.has_news_of_ends = true,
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
        self.orders.send(order).expect(KEEPER_RUNS);
    }
}
