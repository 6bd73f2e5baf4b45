//! Asks this machine's libvirt whether a guest has left, so that its destination may write.
//!
//! libvirt may be absent, restart, or hang for any time. So one thread does all the talking, and the
//! agent never waits for it. An answer that doesn't come only leaves the destination's writes held.

mod address;
mod domains;
mod rpc;
#[cfg(test)]
mod tests;
mod watcher;

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use baton_proto::admin::Whereabouts;
use baton_proto::{Generation, Time};
use prometheus_client::metrics::gauge::Gauge;

pub use self::address::{Address, addresses};
use self::domains::Sighting;
use self::watcher::{Report, Watcher};
use crate::sockets::Sockets;

/// libvirt reports post-copy as QEMU stops the guest, which is just before QEMU sends the last writes
/// in its queues. One of those would withdraw the offer from a guest that can't come back. So such an
/// answer is kept this long, and a write meanwhile merely voids it.
const DRAIN_TIME: Duration = Duration::from_millis(100);

#[derive(Debug, PartialEq)]
pub enum News<Asker> {
    /// This generation's guest is worth asking about.
    Prompt(Generation),
    Answer(Asker, Whereabouts),
}

pub struct Libvirt<Asker> {
    watcher: Watcher<Asker>,
    /// Answers that are due at a later time, unless another comes first.
    scheduled: VecDeque<(Time, Asker, Whereabouts)>,
}

impl<Asker: Copy + PartialEq + Send + 'static> Libvirt<Asker> {
    /// `wake` is called whenever there may be more for [`poll_news`](Self::poll_news).
    pub fn start(
        addresses: Vec<Address>,
        sockets: Sockets,
        is_connected: Gauge,
        wake: impl Fn() + Send + 'static,
    ) -> io::Result<Self> {
        let watcher = Watcher::start(addresses, sockets, is_connected, wake)?;
        Ok(Self { watcher, scheduled: VecDeque::new() })
    }

    /// If there is no answer by the deadline, `Unknown` is given first.
    pub fn ask(&mut self, asker: Asker, generation: Generation, deadline: Option<Time>) {
        self.watcher.ask(asker, generation);
        self.scheduled.extend(deadline.map(|at| (at, asker, Whereabouts::Unknown)));
    }

    /// `written_at` says when a generation was last sent a write.
    pub fn poll_news(
        &mut self,
        now: Time,
        written_at: impl Fn(Generation) -> Time,
    ) -> Option<News<Asker>> {
        while let Some(report) = self.watcher.poll_report() {
            let (asker, generation, sighting) = match report {
                Report::Prompt(generation) => return Some(News::Prompt(generation)),
                Report::Answer(asker, generation, sighting) => (asker, generation, sighting),
            };
            self.scheduled.retain(|(_, other, _)| *other != asker);
            let whereabouts = match sighting {
                Sighting::PostCopy => {
                    self.scheduled.push_back((now + DRAIN_TIME, asker, Whereabouts::Left));
                    continue;
                }
                // A later write is from some other user of the disks, which may still be here.
                Sighting::Migrated(at) if written_at(generation) < at => Whereabouts::Left,
                Sighting::Migrated(_) | Sighting::None => Whereabouts::Unknown,
                Sighting::Here | Sighting::Stopped => Whereabouts::Stayed,
            };
            return Some(News::Answer(asker, whereabouts));
        }
        let due = self.scheduled.iter().position(|(at, ..)| *at <= now)?;
        self.scheduled.remove(due).map(|(_, asker, whereabouts)| News::Answer(asker, whereabouts))
    }

    pub fn poll_timeout(&self) -> Time {
        self.scheduled.iter().map(|(at, ..)| *at).fold(baton_net::NEVER, Time::min)
    }
}
