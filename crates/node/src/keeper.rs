//! The thread that watches the drives and changes them, since both may have to wait for one.

use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use baton_proto::admin::{
    AdminMessage, CommandError, Done, DriveCommand, DriveReport, DriveState as Reported, WriteOff,
};
use baton_proto::{Party, Time};
use baton_store::drive::{Device, FileDevice, Provisioning};
use baton_store::{DriveCounts, DriveState, DriveStatus, Pool};

use crate::drives::{Drives, Entry};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// What a drive's latency is averaged over.
const LATENCY_WINDOW: Duration = Duration::from_secs(2);
/// A folder takes room a slab at a time, so a file system with less than this is full.
const FREE_BYTES_MIN: u64 = 8 << 20;
const ORDERS_MAX: usize = 64;
const LABEL_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// A controller's command, and where its answer goes.
pub struct Order {
    pub from: Party,
    pub tag: u64,
    pub command: DriveCommand,
    pub answers: Sender<Answer>,
}

pub type Answer = (Party, AdminMessage);

/// A drive at the latest look.
#[derive(Clone)]
pub struct Seen {
    pub report: DriveReport,
    pub counts: DriveCounts,
    pub allocated_bytes: u64,
    pub device: Option<FileDevice>,
    /// When the latency's window began, and the counts then.
    window: (Time, DriveCounts),
}

#[derive(Default)]
struct Look {
    drives: Arc<[Seen]>,
    write_off: Option<WriteOff>,
}

/// A handle that never waits for a drive.
#[derive(Clone)]
pub struct Keeper {
    orders: SyncSender<Order>,
    latest: Arc<Mutex<Look>>,
}

impl Keeper {
    /// Returns the handle, and what its thread must run.
    pub fn new(drives: Drives) -> (Self, impl FnOnce() + Send) {
        let (orders, inbox) = mpsc::sync_channel(ORDERS_MAX);
        let keeper = Self { orders, latest: Arc::default() };
        keeper.look(&drives);
        (keeper.clone(), move || keeper.run(drives, &inbox))
    }

    pub fn seen(&self) -> Arc<[Seen]> {
        self.lock().drives.clone()
    }

    pub fn wanted_write_off(&self) -> Option<WriteOff> {
        self.lock().write_off.clone()
    }

    pub fn reports(&self) -> Vec<DriveReport> {
        self.seen().iter().map(|drive| drive.report.clone()).collect()
    }

    pub fn order(&self, order: Order) {
        if let Err(mpsc::TrySendError::Full(order)) = self.orders.try_send(order) {
            order.answer(Err(CommandError::Failed("an earlier command waits for a drive".into())));
        }
    }

    fn lock(&self) -> MutexGuard<'_, Look> {
        self.latest.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn run(&self, mut drives: Drives, inbox: &Receiver<Order>) {
        let pool = drives.pool().clone();
        let thread = std::thread::Builder::new().name("labels".into());
        thread.spawn(move || mend_labels(&pool)).expect("a node that starts can make a thread");
        loop {
            let order = inbox.recv_timeout(LOOK_INTERVAL).ok();
            let obeyed = order.map(|order| {
                // A block device that is to be opened afresh must first be closed.
                let closed = |it: &Seen| Seen { device: None, ..it.clone() };
                let seen = self.seen().iter().map(closed).collect();
                self.lock().drives = seen;
                (drives.obey(&order.command), order)
            });
            drives.retry_saving();
            drives.close_failed();
            self.look(&drives);
            if let Some((result, order)) = obeyed {
                order.answer(result.map(|()| Done::Drives(self.reports())));
            }
        }
    }

    fn look(&self, drives: &Drives) {
        let (earlier, now) = (self.seen(), baton_net::now());
        let see = |(entry, status): (Entry, _)| {
            let earlier = earlier.iter().find(|it| it.report.path == entry.name());
            Seen::new(entry, status, earlier, now)
        };
        let seen = drives.survey().into_iter().map(see).collect();
        let write_off = drives.pool().wanted_write_off();
        *self.lock() = Look { drives: seen, write_off };
    }
}

/// It has a thread of its own, since a drive that hangs must not hold up its own write-off.
fn mend_labels(pool: &Pool<FileDevice>) {
    loop {
        pool.drive_ids().into_iter().for_each(|id| pool.mend_label(id));
        std::thread::sleep(LABEL_CHECK_INTERVAL);
    }
}

impl Order {
    fn answer(self, result: Result<Done, CommandError>) {
        let _ = self.answers.send((self.from, AdminMessage::Done { tag: self.tag, result }));
    }
}

impl Seen {
    fn new(entry: Entry, status: Option<DriveStatus>, earlier: Option<&Self>, now: Time) -> Self {
        let state = match status.as_ref().map(|status| (status.state, status.is_suspect)) {
            None | Some((DriveState::Failed, _)) => Reported::Failed,
            Some((DriveState::Drained, _)) => Reported::Drained,
            Some((_, true)) => Reported::Failing,
            Some((DriveState::Draining, _)) => Reported::Draining,
            Some((DriveState::Active, _)) => Reported::Active,
        };
        let figure = |of: fn(&DriveStatus) -> u64| status.as_ref().map_or(0, of);
        let counts = status.as_ref().map(|status| status.counts).unwrap_or_default();
        let (mut window, mut latency_us) =
            earlier.map_or(((now, counts), 0), |it| (it.window, it.report.latency_us));
        if now - window.0 >= LATENCY_WINDOW {
            let operations = counts.operations.saturating_sub(window.1.operations);
            let took_us = counts.latency_us.saturating_sub(window.1.latency_us);
            (window, latency_us) = ((now, counts), took_us.checked_div(operations).unwrap_or(0));
        }
        let is_pooled = status.as_ref().is_some_and(|it| it.id.is_some());
        let must_grow = !status.as_ref().is_some_and(|it| it.has_its_room);
        let problem = match entry.device.as_ref().map(Device::provisioning) {
            Err(why) if !is_pooled => Some(why.clone()),
            Ok(Provisioning::Thin { free_bytes: ..FREE_BYTES_MIN })
                if state != Reported::Failed && must_grow =>
            {
                Some("its file system is full".into())
            }
            _ if matches!(state, Reported::Failing | Reported::Failed) => (counts.no_space > 0)
                .then(|| {
                    "it answers ENOSPC, as if it had shrunk or lay on a full thin pool".into()
                }),
            _ => status.as_ref().filter(|it| it.refuses_room && must_grow).map(|_| {
                "its file system answers ENOSPC, as under a quota or on a full thin pool".into()
            }),
        };
        let report = DriveReport {
            path: entry.name(),
            state,
            problem,
            used_bytes: figure(|it| it.used_bytes),
            log_bytes: figure(|it| it.log_bytes),
            capacity_bytes: figure(|it| it.capacity_bytes),
            latency_us,
            errors: counts.errors,
        };
        let allocated_bytes = figure(|it| it.allocated_bytes);
        Self { report, counts, allocated_bytes, device: entry.device.ok(), window }
    }
}
