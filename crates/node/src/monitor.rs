//! What the node shows on its metrics port.

use std::fmt;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use baton_daemon::{ClusterVersion, Monitor, Response};
use baton_proto::Time;
use baton_proto::admin::DriveState;
use baton_proto::health::Verdict;
use baton_proto::peer::{Health, Space};
use baton_store::drive::Slowdown;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::keeper::{Keeper, Seen};
use crate::{Config, Error};

/// Even an idle shard takes many turns a second, so one that has taken none for this long is stuck.
const STUCK: Duration = Duration::from_secs(2);

/// How a shard stood at the end of a turn.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    pub at: Time,
    pub has_controller: bool,
    pub connections: usize,
    pub pushes_back: bool,
    pub congested_paths: usize,
    pub turns: u64,
    pub busy_us: u64,
    pub shard: baton_core::shard::Stats,
    pub store: baton_store::Stats,
    pub net: baton_net::Stats,
    pub health: Health,
    pub verdict: Verdict,
    pub latency: Duration,
    pub delay_us: u32,
    pub used_bytes: u64,
    pub reserved_bytes: u64,
    pub capacity_bytes: u64,
    pub replicas: u32,
    pub targets: u32,
    pub degraded: u32,
    pub leaderless: u32,
    pub quarantined: u32,
    pub incomplete_extents: u64,
}

/// A shard's latest reading.
#[derive(Clone, Debug, Default)]
pub struct Gauge(Arc<Mutex<Reading>>);

impl Gauge {
    /// Never waits. If the gauge is being read, the next turn will do.
    pub fn set(&self, reading: Reading) {
        if let Ok(mut latest) = self.0.try_lock() {
            *latest = reading;
        }
    }

    pub fn get(&self) -> Reading {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub fn serve(
    config: &Config,
    credentials: &baton_net::Credentials,
    version: &ClusterVersion,
    gauges: Vec<Gauge>,
    keeper: Keeper,
) -> Result<(), Error> {
    let mut registry = Registry::with_prefix("baton");
    registry.register_collector(credentials.metrics());
    registry.register_collector(version.metrics());
    for (prefix, counters, levels) in
        [("node", COUNTERS, GAUGES), ("device", DEVICE, &[]), ("client", CLIENT, &[])]
    {
        let shards = Shards { readings: gauges.clone(), counters, gauges: levels };
        registry.sub_registry_with_prefix(prefix).register_collector(Box::new(shards));
    }
    registry.sub_registry_with_prefix("drive").register_collector(Box::new(Drives(keeper.clone())));
    let is_ready =
        |reading: Reading| reading.has_controller && baton_net::now() - reading.at < STUCK;
    let mut monitor = Monitor::new(registry, credentials.metrics_guard(version), move || {
        gauges.iter().map(Gauge::get).all(is_ready)
    });
    if config.fault_injection {
        let slowed = keeper.clone();
        monitor = monitor
            .route("POST", "/faults/disk-delay", move |query| slow_drives(&slowed, query))
            .route("POST", "/fault/drive", move |query| fail_drive(&keeper, query));
    }
    let address = SocketAddr::new(config.address, config.metrics_port);
    monitor.serve(address).map(drop).map_err(|error| Error::Listen { address, error })
}

fn slow_drives(keeper: &Keeper, query: &str) -> Response {
    let mut slowdown = Slowdown::default();
    for pair in query.split_terminator('&') {
        match pair.split_once('=').map(|(key, value)| (key, value.parse::<u32>())) {
            Some(("ms", Ok(ms))) => slowdown.delay = Duration::from_millis(ms.into()),
            Some(("read_ms", Ok(ms))) => slowdown.read_delay = Duration::from_millis(ms.into()),
            Some(("iops", Ok(iops))) => slowdown.iops = NonZeroU32::new(iops),
            _ => {
                return Response::text(400, "give whole numbers, as in ?ms=5&read_ms=50&iops=30\n");
            }
        }
    }
    tracing::warn!(?slowdown, "injecting a delay into disk operations");
    for device in keeper.seen().iter().filter_map(|drive| drive.device.as_ref()) {
        device.faults().set_slowdown(slowdown);
    }
    Response::text(200, "ok\n")
}

fn fail_drive(keeper: &Keeper, query: &str) -> Response {
    let index = query.strip_prefix("index=").and_then(|it| it.parse::<usize>().ok());
    let Some(device) = index.and_then(|index| keeper.seen().get(index)?.device.clone()) else {
        return Response::text(400, "give a drive's place in `drives`, as in ?index=0\n");
    };
    tracing::warn!(index, "injecting an error into each operation of a drive");
    device.faults().set_failing(true);
    Response::text(200, "ok\n")
}

/// A name, its help text, and its value for one shard or drive.
type Metric<Of = Reading> = (&'static str, &'static str, fn(&Of) -> f64);

#[rustfmt::skip]
const COUNTERS: &[Metric] = &[
    ("requests", "Reads and writes served as a target", |r| (r.shard.reads + r.shard.writes) as f64),
    ("reads", "Reads served as a target", |r| r.shard.reads as f64),
    ("writes", "Writes served as a target", |r| r.shard.writes as f64),
    ("fenced_writes", "Writes refused to an earlier owner", |r| r.shard.fenced_writes as f64),
    ("relayed", "Requests passed on to a target", |r| r.shard.relayed as f64),
    ("elections", "Elections won", |r| r.shard.elections as f64),
    ("demotions", "Voters demoted for being away", |r| r.shard.demotions as f64),
    ("transfers", "Targets handed to another replica", |r| r.shard.transfers as f64),
    ("snapshots", "Catch-ups that the log alone could not do", |r| r.shard.snapshots_installed as f64),
    ("repaired_blocks", "Blocks fetched from other replicas", |r| r.shard.repaired_blocks as f64),
    ("filled_extents", "Extents that clones and reverted volumes took from snapshots", |r| r.shard.filled_extents as f64),
    ("damaged_reads", "Reads for which no replica had a good copy", |r| r.shard.damaged_reads as f64),
    ("quarantines", "Times that the disk was found to be old", |r| r.shard.quarantines as f64),
    ("halts", "Targets stopped for lacking an acknowledged write", |r| r.shard.halts as f64),
    ("replica_panics", "Replicas restarted after a panic", |r| r.shard.panics as f64),
    ("commits", "Flushes of the log", |r| r.store.commits as f64),
    ("log_blocks", "Blocks written to the log, for any reason", |r| r.store.log_blocks as f64),
    ("appended_blocks", "Blocks of volumes' writes", |r| r.store.appended_blocks as f64),
    ("direct_blocks", "Blocks that went straight to fresh units", |r| r.store.direct_blocks as f64),
    ("written_back_blocks", "Blocks moved from the log to their homes", |r| r.store.written_back_blocks as f64),
    ("cold_blocks", "Blocks moved to the cold log, and not to their homes", |r| r.store.cold_blocks as f64),
    ("adopted_segments", "Segments of the log that joined the cold log without a copy", |r| r.store.adopted_segments as f64),
    ("relogged_blocks", "Blocks that could not go home, and were logged again", |r| r.store.relogged_blocks as f64),
    ("sunk_blocks", "Blocks copied in order to free deleted snapshots", |r| r.store.merged_blocks as f64),
    ("written_pages", "Map pages written", |r| r.store.pages_written as f64),
    ("scrubbed_blocks", "Blocks checked by the scrub", |r| r.store.scrubbed_blocks as f64),
    ("damaged_blocks", "Blocks that failed their checksum", |r| r.store.damaged_blocks as f64),
    ("unreadable_blocks", "Blocks that the disk failed to read", |r| r.store.unreadable_blocks as f64),
    ("damaged_pages", "Map pages that failed their checksum", |r| r.store.damaged_pages as f64),
    ("checkpoints", "Checkpoints of the store", |r| r.store.checkpoints as f64),
    ("received_bytes", "Bytes read from the network", |r| r.net.bytes_received as f64),
    ("sent_bytes", "Bytes written to the network", |r| r.net.bytes_sent as f64),
    ("received_messages", "Messages from hosts and other shards", |r| r.net.messages_received as f64),
    ("sent_messages", "Messages to hosts and other shards", |r| r.net.messages_sent as f64),
    ("sent_batches", "Writes to a connection, each of one turn's messages", |r| r.net.batches_sent as f64),
    ("opened_connections", "Connections that came up", |r| r.net.opened as f64),
    ("resumed_connections", "Those that resumed a TLS session", |r| r.net.resumed as f64),
    ("rejected_connections", "Bad certificates, versions and frames", |r| r.net.rejected as f64),
    ("lossy_connections", "Connections given up for lost packets", |r| r.net.lossy as f64),
    ("overflowed_connections", "Connections closed for not being read", |r| r.net.overflowed as f64),
    ("turns", "Turns of the event loop", |r| r.turns as f64),
    ("busy_seconds", "Time spent in turns", |r| r.busy_us as f64 / 1e6),
];

#[rustfmt::skip]
const GAUGES: &[Metric] = &[
    ("replicas", "Replicas held", |r| r.replicas.into()),
    ("targets", "Replicas that are their volume's target", |r| r.targets.into()),
    ("degraded_volumes", "Targets with a replica that is not current", |r| r.degraded.into()),
    ("leaderless_replicas", "Replicas that know of no working target", |r| r.leaderless.into()),
    ("quarantined_replicas", "Replicas kept from an old disk", |r| r.quarantined.into()),
    ("flawed_extents", "Extents yet to be fetched", |r| r.incomplete_extents as f64),
    ("sinking_layers", "Deleted snapshots whose space is yet to be freed", |r| r.store.merging_layers as f64),
    ("pending_blocks", "Blocks in the logs that have yet to be written home", |r| r.store.pending_blocks as f64),
    ("loose_blocks", "Blocks that take 4 KiB each, and not a unit of 64 KiB", |r| r.store.loose_blocks as f64),
    ("map_rows", "Rows of volumes' maps in memory, one for each MiB in each layer", |r| r.store.rows as f64),
    ("used_bytes", "Live data", |r| r.used_bytes as f64),
    ("reserved_bytes", "Room promised to rebuilds, moves and fills", |r| r.reserved_bytes as f64),
    ("capacity_bytes", "Room for live data", |r| r.capacity_bytes as f64),
    ("out_of_space", "1 while writes are refused", |r| (r.health.space != Space::Ample).into()),
    ("flush_seconds", "What a flush has lately taken", |r| f64::from(r.health.flush_us) / 1e6),
    ("latency_seconds", "What a request would wait for here: network, CPU and drive", |r| r.latency.as_secs_f64()),
    ("sick", "1 while that is several times its peers', so that its targets leave", |r| r.verdict.is_sick().into()),
    ("delay_seconds", "The latency with the queues of its own load, over the last second. Busy targets go where it is shorter", |r| f64::from(r.delay_us) / 1e6),
    ("pushing_back", "1 while hosts' requests are left unread", |r| r.pushes_back.into()),
    ("congested_paths", "Links and drives that can't keep up", |r| r.congested_paths as f64),
    ("connections", "Connections that are up", |r| r.connections as f64),
    ("controller_connected", "1 while a controller is in touch", |r| r.has_controller.into()),
];

#[rustfmt::skip]
const DEVICE: &[Metric] = &[
    ("written_bytes", "Bytes written to the drives", |r| r.store.device.written_bytes as f64),
    ("read_bytes", "Bytes read from the drives", |r| r.store.device.read_bytes as f64),
    ("operations", "Operations that the drives have finished", |r| r.store.device.operations as f64),
    ("flushes", "Flushes and durable writes", |r| r.store.device.flushes as f64),
];

#[rustfmt::skip]
const CLIENT: &[Metric] = &[
    ("read_bytes", "Device bytes read as the data of VMs' reads", |r| r.store.client_read_bytes as f64),
];

#[rustfmt::skip]
const DRIVE_COUNTERS: &[Metric<Seen>] = &[
    ("operations", "Operations that it has finished", |d| d.counts.operations as f64),
    ("operation_seconds", "The time that they took, added up", |d| d.counts.latency_us as f64 / 1e6),
    ("errors", "Those of them that failed", |d| d.counts.errors as f64),
    ("flushes", "Flushes and durable writes", |d| d.counts.flushes as f64),
    ("written_bytes", "Bytes written", |d| d.counts.written_bytes as f64),
    ("read_bytes", "Bytes read", |d| d.counts.read_bytes as f64),
];

#[rustfmt::skip]
const DRIVE_GAUGES: &[Metric<Seen>] = &[
    ("failed", "1 once it has been written off, or if it can't be opened", |d| (d.report.state == DriveState::Failed).into()),
    ("failing", "1 while its operations all fail, until it is written off", |d| (d.report.state == DriveState::Failing).into()),
    ("draining", "1 while what it holds moves to the others", |d| (d.report.state == DriveState::Draining).into()),
    ("drained", "1 once it can be removed", |d| (d.report.state == DriveState::Drained).into()),
    ("used_bytes", "Volumes' data and their maps", |d| d.report.used_bytes as f64),
    ("log_bytes", "What the shards' logs take", |d| d.report.log_bytes as f64),
    ("allocated_bytes", "What a folder takes of its file system", |d| d.allocated_bytes as f64),
    ("capacity_bytes", "Room for data and logs", |d| d.report.capacity_bytes as f64),
    ("latency_seconds", "What an operation has lately taken", |d| d.report.latency_us as f64 / 1e6),
];

#[derive(Debug)]
struct Shards {
    readings: Vec<Gauge>,
    counters: &'static [Metric],
    gauges: &'static [Metric],
}

impl Collector for Shards {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let label = |(index, gauge): (usize, &Gauge)| (index.to_string(), gauge.get());
        let readings: Vec<_> = self.readings.iter().enumerate().map(label).collect();
        encode_all(encoder, "shard", &readings, self.counters, self.gauges)
    }
}

struct Drives(Keeper);

impl fmt::Debug for Drives {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Drives")
    }
}

impl Collector for Drives {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let escape =
            |path: &str| path.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        let label = |drive: &Seen| (escape(&drive.report.path), drive.clone());
        let drives: Vec<_> = self.0.seen().iter().map(label).collect();
        encode_all(encoder, "drive", &drives, DRIVE_COUNTERS, DRIVE_GAUGES)
    }
}

/// Each subject comes with its value of `label`.
fn encode_all<Of>(
    mut encoder: DescriptorEncoder,
    label: &str,
    subjects: &[(String, Of)],
    counters: &[Metric<Of>],
    gauges: &[Metric<Of>],
) -> fmt::Result {
    for (kind, metrics) in [(MetricType::Counter, counters), (MetricType::Gauge, gauges)] {
        for (name, help, value) in metrics {
            let mut family = encoder.encode_descriptor(name, help, None, kind)?;
            for (which, subject) in subjects {
                let labels = [(label, which.as_str())];
                encode_one(family.encode_family(&labels)?, kind, value(subject))?;
            }
        }
    }
    Ok(())
}

/// Counts are shown as integers, for the sake of simple readers.
fn encode_one(sample: MetricEncoder, kind: MetricType, value: f64) -> fmt::Result {
    match (kind, value.fract() == 0.0) {
        (MetricType::Counter, true) => ConstCounter::new(value as u64).encode(sample),
        (MetricType::Counter, false) => ConstCounter::new(value).encode(sample),
        (_, true) => ConstGauge::new(value as i64).encode(sample),
        (_, false) => ConstGauge::new(value).encode(sample),
    }
}
