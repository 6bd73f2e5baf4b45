//! What the agent tells Prometheus.

use std::sync::atomic::Ordering;
use std::time::Duration;

use baton_core::agent::Stats;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::histogram::Histogram;
use crate::nbd::{Command, Errno, Request};

type Label = [(&'static str, &'static str); 1];

/// A counter of the agent's own: its name, its help, and where to find it.
type Tally = (&'static str, &'static str, fn(&Stats) -> u64);

const TALLIES: [Tally; 5] = [
    ("resends", "Requests sent to a shard more than once", |s| s.resends),
    ("relayed", "Requests sent by way of a replica other than the target", |s| s.relayed),
    ("locates", "Questions to replicas about who the target is", |s| s.locates),
    ("widening_reads", "Blocks read in order to write part of them", |s| s.read_modify_writes),
    ("corrupt_reads", "Answers whose data failed its checksums", |s| s.corrupt_reads),
];

/// The series of one kind of request, looked up once and not for each request.
#[derive(Clone)]
struct Series {
    seconds: Histogram,
    bytes: Counter,
}

#[derive(Clone)]
pub struct Metrics {
    reads: Series,
    writes: Series,
    zeros: Series,
    errors: Family<Label, Counter>,
    /// Each with its value, so that one that has not changed is not touched.
    tallies: [(Counter, u64); TALLIES.len()],
    window_bytes: Gauge,
    attachments: Gauge,
    clients: Gauge,
    pub libvirt_connected: Gauge,
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("baton_host");
        let seconds = Family::<Label, Histogram>::default();
        let bytes = Family::<Label, Counter>::default();
        let [reads, writes, zeros] = ["read", "write", "zero"].map(|op| Series {
            seconds: seconds.get_or_create_owned(&[("op", op)]),
            bytes: bytes.get_or_create_owned(&[("op", op)]),
        });
        registry.register("request_seconds", "From a client's request to its success", seconds);
        registry.register("bytes", "What clients' requests have covered", bytes);

        let errors = Family::<Label, Counter>::default();
        for errno in [Errno::Perm, Errno::Io, Errno::Inval, Errno::NoSpc] {
            errors.get_or_create_owned(&label(errno));
        }
        registry.register("errors", "Clients' requests that failed", errors.clone());

        let tallies = TALLIES.map(|(name, help, _)| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            (counter, 0)
        });
        let [window_bytes, attachments, clients, libvirt_connected] = [
            ("window_bytes", "What is held for requests that have no answer yet"),
            ("attachments", "Attachments and snapshots exported"),
            ("clients", "NBD connections"),
            ("libvirt_connected", "Whether libvirt can be asked if a guest has left"),
        ]
        .map(|(name, help)| {
            let gauge = Gauge::default();
            registry.register(name, help, gauge.clone());
            gauge
        });
        Self {
            reads,
            writes,
            zeros,
            errors,
            tallies,
            window_bytes,
            attachments,
            clients,
            libvirt_connected,
        }
    }

    pub fn observe(&self, request: &Request, error: Option<Errno>, latency: Duration) {
        if let Some(errno) = error {
            // A client that is told ENOTSUP has only asked, and goes on to write.
            self.errors.get_or_create(&label(errno)).inc_by((errno != Errno::NotSup).into());
            return;
        }
        let series = match request.command {
            Command::Read => &self.reads,
            Command::Write => &self.writes,
            Command::Trim | Command::WriteZeroes => &self.zeros,
            _ => return,
        };
        series.seconds.observe(latency);
        series.bytes.inc_by(request.length.into());
    }

    pub fn set_stats(&mut self, stats: &Stats) {
        for ((counter, shown), (_, _, value)) in self.tallies.iter_mut().zip(TALLIES) {
            if std::mem::replace(shown, value(stats)) != *shown {
                counter.inner().store(*shown, Ordering::Relaxed);
            }
        }
        self.window_bytes.set(stats.window_bytes as i64);
    }

    pub fn set_served(&self, attachments: usize, clients: usize) {
        self.attachments.set(attachments as i64);
        self.clients.set(clients as i64);
    }
}

fn label(errno: Errno) -> Label {
    let name = match errno {
        Errno::Perm => "EPERM",
        Errno::Io => "EIO",
        Errno::Inval => "EINVAL",
        Errno::NoSpc => "ENOSPC",
        Errno::NotSup => "ENOTSUP",
    };
    [("errno", name)]
}
