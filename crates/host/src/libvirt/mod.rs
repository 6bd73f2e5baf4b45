//! Asks this machine's libvirt whether a guest has left, so that its destination may write. At a
//! destination, hears of each guest that ends, so that its held writes never land.
//!
//! libvirt may be absent, restart, or hang for any time. So a thread does all the talking to each
//! daemon, and the agent never waits for it. An answer that doesn't come only leaves the destination's
//! writes held.

mod address;
mod departures;
mod domains;
mod launchers;
mod rpc;
#[cfg(test)]
mod tests;
mod watcher;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use baton_proto::admin::Whereabouts;
use baton_proto::{Generation, Time};
use prometheus_client::metrics::gauge::Gauge;
use serde::{Deserialize, Serialize};

pub use self::address::{Address, addresses};
pub use self::departures::{Departures, note_departure, note_start};
pub use self::domains::Subscription;
use self::domains::{Disks, Sighting};
use self::launchers::Launchers;
use self::rpc::Uuid;
use self::watcher::{Daemon, Outbox, Question, Report, Watcher};
use crate::handover::{Descriptor, Incoming, Outgoing};

/// libvirt reports post-copy as QEMU stops the guest, which is just before QEMU sends the last writes
/// in its queues. One of those would withdraw the offer from a guest that can't come back. So such an
/// answer is kept this long, and a write meanwhile merely voids it.
const DRAIN_TIME: Duration = Duration::from_millis(100);

#[derive(Debug, PartialEq)]
pub enum News<Asker> {
    /// This generation's guest is worth asking about.
    Prompt(Generation),
    Answer(Asker, Whereabouts),
    /// A guest that had this generation's disks has stopped, and has not migrated.
    Ended(Generation),
    /// Each guest that ended between this time and the question has been told of by now.
    WatchedSince(Asker, Option<Time>),
}

pub struct Libvirt<Asker> {
    watcher: Watcher<Asker>,
    launchers: Option<Launchers<Asker>>,
    reports: Receiver<Report<Asker>>,
    departures: Departures,
    /// Who is to be told of post-copy, and when.
    draining: VecDeque<(Time, Asker)>,
    failed: BTreeMap<Generation, bool>,
    pause: Pause,
    pauses: u64,
}

/// For a handover. The watcher goes on when the `Sender` is dropped.
enum Pause {
    None,
    Asked(Sender<()>),
    Begun { _until: Sender<()>, subscription: Option<Subscription> },
}

#[derive(Serialize, Deserialize)]
pub struct Saved {
    stream: Descriptor,
    active: BTreeMap<Uuid, Disks>,
}

impl Saved {
    pub fn restore(
        self,
        watched_since: Option<Time>,
        descriptors: &mut Incoming,
    ) -> io::Result<Subscription> {
        let stream = descriptors.take(self.stream)?;
        Ok(Subscription { stream, active: self.active, watched_since })
    }
}

impl<Asker: Send + 'static> Libvirt<Asker> {
    /// `wake` is called whenever there may be more for [`poll_news`](Self::poll_news).
    pub fn start(
        addresses: Vec<Address>,
        inherited: Option<Subscription>,
        departures: Departures,
        kubelet: Option<&Path>,
        is_connected: Gauge,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let ((outbox, reports), sockets) = (Outbox::new(wake), departures.sockets().clone());
        let launchers = kubelet.map(|it| Launchers::start(it, sockets.clone(), outbox.clone()));
        let daemon = Daemon::Machine { addresses, sockets, is_connected };
        Ok(Self {
            launchers: launchers.transpose()?,
            watcher: Watcher::start(daemon, inherited, move |report| outbox.send([report]))?,
            reports,
            departures,
            draining: VecDeque::new(),
            failed: BTreeMap::new(),
            pause: Pause::None,
            pauses: 0,
        })
    }

    /// There is no answer while libvirt hangs.
    pub fn ask(&mut self, asker: Asker, generation: Generation) {
        self.put(asker, generation, Question::Whereabouts(generation));
    }

    /// It leads to a [`News::WatchedSince`], unless libvirt hangs.
    pub fn ask_about_ends(&mut self, asker: Asker, generation: Generation) {
        self.put(asker, generation, Question::WatchedSince);
    }

    fn put(&mut self, asker: Asker, generation: Generation, question: Question) {
        let unasked = match &self.launchers {
            Some(launchers) => launchers.ask(asker, generation, question),
            None => Some(asker),
        };
        if let Some(asker) = unasked {
            self.unpause();
            self.watcher.ask(asker, question);
        }
    }

    /// Has the watcher stop reading, until the next question. Says whether it has, and all its news has been taken.
    pub fn pause(&mut self) -> bool {
        if matches!(self.pause, Pause::None) {
            self.pauses += 1;
            self.pause = Pause::Asked(self.watcher.pause(self.pauses));
        }
        matches!(self.pause, Pause::Begun { .. }) && self.draining.is_empty()
    }

    /// The generations whose guests are paused, each with whether libvirt blames an I/O error.
    pub fn paused(&self) -> &BTreeMap<Generation, bool> {
        &self.failed
    }

    pub fn unpause(&mut self) {
        self.pause = Pause::None;
    }

    /// `None` unless it has [paused](Self::pause), with a connection.
    pub fn save<'a>(&'a self, descriptors: &mut Outgoing<'a>) -> Option<Saved> {
        let Pause::Begun { subscription: Some(it), .. } = &self.pause else { return None };
        Some(Saved { stream: descriptors.add(&it.stream), active: it.active.clone() })
    }

    /// What goes with [`save`](Self::save)'s connection.
    pub fn watched_since(&self) -> Option<Time> {
        let Pause::Begun { subscription: Some(it), .. } = &self.pause else { return None };
        it.watched_since
    }

    /// `written_at` says when a generation's VM last wrote to any disk, and `is_open` whether it has a client.
    pub fn poll_news(
        &mut self,
        now: Time,
        written_at: impl Fn(Generation) -> Time,
        is_open: impl Fn(Generation) -> bool,
    ) -> Option<News<Asker>> {
        while let Ok(report) = self.reports.try_recv() {
            let (asker, generation, sighting) = match report {
                Report::Prompt(generation) => return Some(News::Prompt(generation)),
                Report::Ended(generation) => return Some(News::Ended(generation)),
                Report::WatchedSince(asker, time) => return Some(News::WatchedSince(asker, time)),
                Report::Failed(failed) => {
                    self.failed = failed;
                    continue;
                }
                Report::Paused(number, subscription) => {
                    self.pause = match std::mem::replace(&mut self.pause, Pause::None) {
                        Pause::Asked(_until) if number == self.pauses => {
                            Pause::Begun { _until, subscription }
                        }
                        other => other,
                    };
                    continue;
                }
                Report::Answer(asker, generation, sighting) => (asker, generation, sighting),
            };
            let sighting = match (sighting, self.departures.migrated_at(generation)) {
                // The hook has run before the event, and knows of a stop that libvirt has forgotten.
                (Sighting::None | Sighting::Stopped, Some(at)) => Sighting::Migrated(at),
                _ => sighting,
            };
            let whereabouts = match sighting {
                Sighting::PostCopy => {
                    self.draining.push_back((now + DRAIN_TIME, asker));
                    continue;
                }
                Sighting::MigratedUnlessOpen(_) if is_open(generation) => Whereabouts::Unknown,
                // A later write is from some other user of the disks, which may still be here.
                Sighting::Migrated(at) | Sighting::MigratedUnlessOpen(at) => {
                    if written_at(generation) < at {
                        Whereabouts::Left
                    } else {
                        Whereabouts::Unknown
                    }
                }
                Sighting::None => Whereabouts::Unknown,
                Sighting::Here | Sighting::Stopped => Whereabouts::Stayed,
            };
            return Some(News::Answer(asker, whereabouts));
        }
        let (_, asker) = self.draining.pop_front_if(|(at, _)| *at <= now)?;
        Some(News::Answer(asker, Whereabouts::Left))
    }

    pub fn poll_timeout(&self) -> Time {
        self.draining.front().map_or(baton_net::NEVER, |(at, _)| *at)
    }
}
