//! What a run found. `docs/BENCHMARK.md` explains each field.

mod device;
mod stragglers;
mod summary;

use std::collections::BTreeMap;
use std::ops::Range;
use std::{fmt, mem};

use baton_local::Usage;
use serde::Serialize;

use crate::clock::{Micros, SECOND, seconds};
use crate::history::Handoff;
use crate::tally::{Latencies, LoadedDisk, Phase, Spread, Tally};
use crate::workload::MIB;
use crate::{Violation, Workload};

use device::{Device, Drives};
pub use device::{DeviceWork, DriveWork};
use stragglers::Finish;
pub use stragglers::Worker;
pub use summary::milliseconds;

const PAGE: &str = include_str!("page.html");
/// How long the cluster has to adapt to a fault, before its latency counts as `settled`.
const SETTLING_S: f64 = 5.0;

/// All that the coordinator gathers for the report.
#[derive(Default)]
pub struct Findings {
    pub setup: Micros,
    pub timed: Range<Micros>,
    pub timed_from_unix_s: f64,
    pub workers: Vec<Worker>,
    pub tally: Tally,
    pub violations: Vec<Violation>,
    pub failures: Vec<String>,
    pub happenings: Vec<Happening>,
    pub moves: Moves,
    pub move_us: Spread,
    pub snapshot_us: Spread,
    /// For each volume, when each new target first answered a host, if it did, and its node.
    pub target_changes: Vec<Vec<Option<(Micros, String)>>>,
    /// The volumes whose target came back to a node that it had left, each with its changes and their reasons.
    pub ways_back: BTreeMap<String, Vec<String>>,
    pub epoch_rises: u64,
    pub targets: BTreeMap<String, Targets>,
    /// At the start of the timed part, and at its end.
    pub usage: Option<(Usages, Usages)>,
    pub fill_work: Option<DeviceWork>,
    pub timed_work: Option<DeviceWork>,
    pub repairs: Vec<Repair>,
    pub peak_disk_bytes: Option<u64>,
    /// Each node's, before the load and after it.
    pub full_percent: BTreeMap<String, Vec<u64>>,
    pub balance: Option<Balance>,
}

/// One reading of a node: what it has fetched since the last, and how many of its targets are degraded.
pub struct Repair {
    pub at: Micros,
    pub node: usize,
    pub bytes: u64,
    pub degraded: u64,
}

/// How the load was spread, in a run that sets `hold_down_s`.
#[derive(Default, Serialize)]
pub struct Balance {
    /// For each second of the timed part: the busiest node's work, over the mean.
    pub imbalance: Vec<f64>,
    pub replica_moves: usize,
    pub target_transfers: usize,
    /// Those of both that took a volume back to a node that it had left.
    pub returns: usize,
    /// When the last of them began.
    pub last_step_s: Option<f64>,
}

pub struct Usages {
    pub roles: Roles<Vec<Usage>>,
    pub driver: Vec<Usage>,
}

#[derive(Serialize)]
pub struct Report {
    name: String,
    seed: u64,
    duration_s: f64,
    pub violations: Vec<Violation>,
    /// What could not be carried out.
    pub failures: Vec<String>,
    offered_iops: f64,
    achieved_iops: f64,
    mib_per_s: f64,
    #[serde(flatten)]
    all: Class,
    queued_write_us: Quantiles<u64>,
    served_write_us: Quantiles<u64>,
    classes: BTreeMap<String, Class>,
    /// The whole seconds before the first fault.
    calm: Class,
    handoff_us: Quantiles<u64>,
    held_handoff_us: Quantiles<u64>,
    unheld_handoff_us: Quantiles<u64>,
    move_ms: Quantiles<f64>,
    moves: Moves,
    snapshot_ms: Quantiles<f64>,
    stall_ms: Quantiles<f64>,
    target_changes: usize,
    max_target_changes: usize,
    targets_gone_back: usize,
    ways_back: BTreeMap<String, Vec<String>>,
    epoch_rises: u64,
    targets: BTreeMap<String, Targets>,
    fenced_writes: u64,
    errors: u64,
    errors_by_kind: BTreeMap<String, u64>,
    #[serde(flatten)]
    cost: Cost,
    device: Option<Device>,
    drives: Option<Drives>,
    fill_drives: Option<Drives>,
    balance: Option<Balance>,
    peak_disk_mib: Option<f64>,
    full_percent: BTreeMap<String, Vec<u64>>,
    setup_s: f64,
    timed_from_unix_s: f64,
    driver: Driver,
    phases: BTreeMap<Phase, Finish>,
    workers: Vec<Worker>,
    slowest_disks: Vec<LoadedDisk>,
    events: Vec<Event>,
    seconds: Vec<Second>,
    /// Each one's start in seconds, and its length in microseconds.
    handoffs: Vec<(f64, Micros)>,
}

#[derive(Serialize)]
struct Class {
    write_us: Quantiles<u64>,
    read_us: Quantiles<u64>,
}

#[derive(Serialize)]
struct Quantiles<T> {
    count: u64,
    p50: T,
    p99: T,
    p999: T,
    max: T,
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct Moves {
    pub finished: u64,
    /// Of the finished, those that held the destination's writes, and those that did not.
    pub held: u64,
    pub unheld: u64,
    /// Of the held, those whose source's agent lifted the hold, with no call.
    pub yielded: u64,
    pub aborted: u64,
    pub failed: u64,
}

/// The targets that one node held before the load.
#[derive(Default, Serialize)]
pub struct Targets {
    pub held: usize,
    pub changed: usize,
    /// As the volumes' histories give them, each with its count.
    pub reasons: BTreeMap<String, usize>,
}

/// Unknown for a cluster that the run did not start.
#[derive(Default, Serialize)]
struct Cost {
    cpu_s: Option<Roles<f64>>,
    rss_mib: Option<Roles<f64>>,
    iops_per_busy_core: Option<f64>,
    disk_written_mib: Option<f64>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Roles<T> {
    pub nodes: T,
    pub hosts: T,
    pub control: T,
}

#[derive(Serialize)]
struct Driver {
    workers: usize,
    lateness_us: Quantiles<u64>,
    cpu_s: Option<f64>,
    checked_requests: u64,
    read_back_mib: f64,
}

/// An event as it was played. Times count from the start of the timed part.
#[derive(Serialize)]
pub struct Happening {
    pub event: &'static str,
    pub on: Vec<String>,
    pub from_s: f64,
    pub to_s: f64,
    #[serde(skip)]
    pub is_fault: bool,
}

/// An event, and how the whole fleet fared while it lasted.
#[derive(Serialize)]
struct Event {
    #[serde(flatten)]
    happening: Happening,
    /// The slowest request that was due in any second which the event touched.
    longest_ms: f64,
    settled: Class,
    target_changes: usize,
    max_target_changes: usize,
}

#[derive(Serialize)]
struct Second {
    iops: u64,
    write_p50_us: u64,
    write_p99_us: u64,
    read_p99_us: u64,
    longest_us: u64,
    degraded: u64,
    repaired_mib: f64,
    target_changes: usize,
}

impl Report {
    pub(crate) fn new(workload: &Workload, mut findings: Findings) -> Self {
        let (tally, start, duration_s) =
            (&findings.tally, findings.timed.start, workload.duration_s);
        let (mut all, none) = (Latencies::default(), Default::default());
        tally.classes.values().for_each(|class| all.add(class));
        let class = |(index, class): (usize, &crate::workload::Class)| {
            (class.class.clone(), Class::of(tally.classes.get(&index).unwrap_or(&none)))
        };
        let done: u64 = tally.seconds.values().map(|second| second.done).sum();
        let bytes: u64 = tally.seconds.values().map(|second| second.bytes).sum();
        let length = |it: &Handoff| it.span.end - it.span.start;
        let began = |it: &Handoff| seconds(it.span.start.saturating_sub(start));
        let handoffs = tally.handoffs.iter().map(|it| (began(it), length(it)));
        let handoff_us = |counts: fn(&&Handoff) -> bool| {
            let lengths = tally.handoffs.iter().filter(counts).map(|it| (length(it), 1));
            Quantiles::in_us(&Spread::from(lengths.collect::<Vec<_>>()))
        };
        findings.violations.sort_by(|a, b| (a.promise, &a.volume).cmp(&(b.promise, &b.volume)));
        findings.happenings.sort_by(|a, b| a.from_s.total_cmp(&b.from_s));
        let first_fault = findings.happenings.iter().find(|it| it.is_fault);
        let calm = findings.latencies(0..first_fault.map_or(duration_s, |it| it.from_s) as u64);
        let happenings = mem::take(&mut findings.happenings);
        let events = happenings.into_iter().map(|it| Event::of(it, &findings)).collect();
        let changes = || findings.target_changes.iter().map(Vec::len);
        let usage = findings.usage.as_ref();
        let (fill_work, timed_work) = (findings.fill_work.as_ref(), findings.timed_work.as_ref());
        Self {
            name: workload.name.clone(),
            seed: workload.seed,
            duration_s,
            offered_iops: round((all.writes.count() + all.reads.count()) as f64 / duration_s),
            achieved_iops: round(done as f64 / duration_s),
            mib_per_s: round(mib(bytes) / duration_s),
            all: Class::of(&all),
            queued_write_us: Quantiles::in_us(&tally.queued_writes),
            served_write_us: Quantiles::in_us(&tally.served_writes),
            classes: workload.vms.iter().enumerate().map(class).collect(),
            calm: Class::of(&calm),
            handoff_us: handoff_us(|_| true),
            held_handoff_us: handoff_us(|it| it.is_held),
            unheld_handoff_us: handoff_us(|it| !it.is_held),
            move_ms: Quantiles::in_ms(&findings.move_us),
            moves: findings.moves,
            snapshot_ms: Quantiles::in_ms(&findings.snapshot_us),
            stall_ms: Quantiles::in_ms(&tally.stalls),
            target_changes: changes().sum(),
            max_target_changes: changes().max().unwrap_or(0),
            targets_gone_back: findings.ways_back.len(),
            ways_back: findings.ways_back.clone(),
            epoch_rises: findings.epoch_rises,
            fenced_writes: tally.fenced_writes,
            errors: tally.errors.values().sum(),
            errors_by_kind: tally.errors.clone(),
            cost: usage.map(|(before, after)| Cost::of(before, after, done)).unwrap_or_default(),
            device: fill_work
                .map(|fill| Device::of(fill, timed_work.unwrap_or(&Default::default()))),
            drives: timed_work.map(Drives::of),
            fill_drives: fill_work.map(Drives::of),
            full_percent: findings.full_percent.clone(),
            peak_disk_mib: findings.peak_disk_bytes.map(mib),
            setup_s: round(seconds(findings.setup)),
            timed_from_unix_s: round(findings.timed_from_unix_s),
            driver: Driver {
                workers: findings.workers.len(),
                lateness_us: Quantiles::in_us(&tally.lateness),
                cpu_s: usage.map(|(before, after)| cpu_s(&before.driver, &after.driver)),
                checked_requests: tally.checked_ops,
                read_back_mib: mib(tally.read_back_bytes),
            },
            seconds: (0..duration_s.ceil() as u64)
                .map(|index| Second::of(index, &findings))
                .collect(),
            handoffs: handoffs.collect(),
            phases: stragglers::phases(&findings.workers),
            workers: findings.workers,
            slowest_disks: stragglers::slowest(findings.tally.disks),
            targets: findings.targets,
            balance: findings.balance,
            events,
            violations: findings.violations,
            failures: findings.failures,
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("every key is a string") + "\n"
    }

    /// One page that needs nothing else.
    pub fn to_html(&self) -> String {
        // No name in the report can then end the script that holds it.
        PAGE.replace("REPORT_JSON", &self.to_json().replace('<', "\\u003c"))
    }
}

impl Findings {
    /// Of the requests that were due in these seconds of the timed part.
    fn latencies(&self, seconds: Range<u64>) -> Latencies {
        let mut sum = Latencies::default();
        seconds.filter_map(|it| self.tally.seconds.get(&it)).for_each(|it| sum.add(&it.latencies));
        sum
    }

    /// For each volume, how often its target changed in these seconds of the timed part.
    ///
    /// A target on a node that was `dead` by then was elected earlier, however late its first answer came.
    fn changes(&self, seconds: Range<u64>, dead: &[String]) -> impl Iterator<Item = usize> {
        let second = |time: &Micros| time.saturating_sub(self.timed.start) / SECOND;
        self.target_changes.iter().map(move |times| {
            let known = times.iter().flatten();
            known
                .filter(|(time, node)| seconds.contains(&second(time)) && !dead.contains(node))
                .count()
        })
    }
}

impl Event {
    fn of(happening: Happening, findings: &Findings) -> Self {
        let touched = happening.from_s as u64..happening.to_s.ceil() as u64;
        let settled = (happening.from_s + SETTLING_S).round() as u64..happening.to_s as u64;
        let dead = if happening.event == "kill" { &happening.on[..] } else { &[] };
        Self {
            longest_ms: findings.latencies(touched.clone()).longest() as f64 / 1000.0,
            settled: Class::of(&findings.latencies(settled)),
            target_changes: findings.changes(touched.clone(), dead).sum(),
            max_target_changes: findings.changes(touched, dead).max().unwrap_or(0),
            happening,
        }
    }
}

impl Class {
    fn of(latencies: &Latencies) -> Self {
        Self {
            write_us: Quantiles::in_us(&latencies.writes),
            read_us: Quantiles::in_us(&latencies.reads),
        }
    }
}

impl<T> Quantiles<T> {
    fn of(spread: &Spread, unit: impl Fn(Micros) -> T) -> Self {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|it| unit(spread.quantile(it)));
        Self { count: spread.count(), p50, p99, p999, max }
    }
}

impl Quantiles<u64> {
    fn in_us(spread: &Spread) -> Self {
        Self::of(spread, |micros| micros)
    }
}

impl Quantiles<f64> {
    fn in_ms(spread: &Spread) -> Self {
        Self::of(spread, |micros| micros as f64 / 1000.0)
    }
}

impl Cost {
    fn of(before: &Usages, after: &Usages, requests: u64) -> Self {
        let (before, after) = (&before.roles, &after.roles);
        let cpu = Roles {
            nodes: cpu_s(&before.nodes, &after.nodes),
            hosts: cpu_s(&before.hosts, &after.hosts),
            control: cpu_s(&before.control, &after.control),
        };
        let [nodes, hosts, control] = [&after.nodes, &after.hosts, &after.control]
            .map(|all| mib(all.iter().map(|usage| usage.peak_rss_bytes).max().unwrap_or(0)));
        let written = |nodes: &[Usage]| nodes.iter().map(|usage| usage.written_bytes).sum::<u64>();
        Self {
            cpu_s: Some(cpu),
            rss_mib: Some(Roles { nodes, hosts, control }),
            iops_per_busy_core: Some(
                (requests as f64 / (cpu.nodes + cpu.hosts + cpu.control)).round(),
            ),
            disk_written_mib: Some(mib(
                written(&after.nodes).saturating_sub(written(&before.nodes))
            )),
        }
    }
}

impl Second {
    fn of(index: u64, findings: &Findings) -> Self {
        let none = Default::default();
        let second = findings.tally.seconds.get(&index).unwrap_or(&none);
        let start = findings.timed.start + index * SECOND;
        let repairs = findings.repairs.iter().filter(|it| (start..start + SECOND).contains(&it.at));
        let degraded: BTreeMap<_, _> = repairs.clone().map(|it| (it.node, it.degraded)).collect();
        Self {
            degraded: degraded.values().sum(),
            repaired_mib: mib(repairs.map(|it| it.bytes).sum()),
            iops: second.done,
            write_p50_us: second.latencies.writes.quantile(0.5),
            write_p99_us: second.latencies.writes.quantile(0.99),
            read_p99_us: second.latencies.reads.quantile(0.99),
            longest_us: second.latencies.longest(),
            target_changes: findings.changes(index..index + 1, &[]).sum(),
        }
    }
}

impl fmt::Display for Happening {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.on.len() {
            0 => write!(f, "{}", self.event),
            1..=8 => write!(f, "{}: {}", self.event, self.on.join(" ")),
            count => write!(f, "{}: {} and {} more", self.event, self.on[..4].join(" "), count - 4),
        }
    }
}

fn cpu_s(before: &[Usage], after: &[Usage]) -> f64 {
    let total = |all: &[Usage]| all.iter().map(|usage| usage.cpu.as_secs_f64()).sum::<f64>();
    round(total(after) - total(before))
}

fn mib(bytes: u64) -> f64 {
    round(bytes as f64 / MIB as f64)
}

fn round(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
