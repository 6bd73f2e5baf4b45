//! The figures in VMs' records, in a form that adds up across workers.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use strum::Display;

use crate::check::Context;
use crate::clock::{Micros, SECOND};
use crate::history::{Handoff, History, Kind, Op, Outcome, Purpose};

/// Values to three significant digits, rounded up. It travels as (value, count) pairs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Spread(Histogram<u64>);

impl Default for Spread {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are allowed"))
    }
}

impl From<Vec<(u64, u64)>> for Spread {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut spread = Self::default();
        counts.into_iter().for_each(|(value, count)| spread.record_many(value, count));
        spread
    }
}

impl From<Spread> for Vec<(u64, u64)> {
    fn from(spread: Spread) -> Self {
        spread.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect()
    }
}

impl Spread {
    pub fn record(&mut self, value: u64) {
        self.record_many(value, 1);
    }

    fn record_many(&mut self, value: u64, count: u64) {
        self.0.record_n(value, count).expect("the histogram grows as needed");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile(&self, quantile: f64) -> u64 {
        self.0.value_at_quantile(quantile)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies {
    pub writes: Spread,
    pub reads: Spread,
}

impl Latencies {
    pub fn record(&mut self, kind: Kind, latency: Micros) {
        if kind == Kind::Write { &mut self.writes } else { &mut self.reads }.record(latency);
    }

    pub fn longest(&self) -> Micros {
        self.writes.quantile(1.0).max(self.reads.quantile(1.0))
    }

    pub fn add(&mut self, other: &Self) {
        self.writes.add(&other.writes);
        self.reads.add(&other.reads);
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// Of the requests that were due in this second.
    pub latencies: Latencies,
    /// The requests that succeeded in this second, and their bytes.
    pub done: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "kebab-case")]
pub enum Phase {
    Fill,
    Load,
    Moves,
    ReadBack,
}

impl Phase {
    fn of(purpose: Purpose) -> Option<Self> {
        match purpose {
            Purpose::Fill => Some(Self::Fill),
            Purpose::Load => Some(Self::Load),
            Purpose::Handoff | Purpose::Migration | Purpose::AfterAbort => Some(Self::Moves),
            Purpose::ReadBack => Some(Self::ReadBack),
            Purpose::Zombie => None,
        }
    }
}

/// One disk's requests in the timed part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadedDisk {
    pub volume: String,
    /// Its VM's last host, and its replicas' nodes at the end.
    pub host: String,
    pub nodes: Vec<String>,
    pub requests: u64,
    /// From when they were sent, and so without the VM's queue.
    pub mean_served_us: Micros,
    pub longest_us: Micros,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The requests that were due in the timed part, and how late the driver was in seeing that.
    pub lateness: Spread,
    pub classes: BTreeMap<usize, Latencies>,
    pub seconds: BTreeMap<u64, Second>,
    /// Each loaded disk's slowest request.
    pub stalls: Spread,
    pub disks: Vec<LoadedDisk>,
    /// The two parts of a write's latency: until it was sent, and from then on.
    pub queued_writes: Spread,
    pub served_writes: Spread,
    /// From the first request of each to its last answer.
    pub phases: BTreeMap<Phase, Range<Micros>>,
    pub handoffs: Vec<Handoff>,
    pub fenced_writes: u64,
    /// How many there were of each kind.
    pub errors: BTreeMap<String, u64>,
    /// Of the whole run, and not just the timed part.
    pub checked_ops: u64,
    pub read_back_bytes: u64,
}

impl Tally {
    /// A request that has no answer by the run's end counts as having taken until then.
    pub fn count(&mut self, history: &History, class: usize, timed: &Range<Micros>, run: &Context) {
        self.handoffs.extend_from_slice(&history.handoffs);
        self.count_errors("the agent closed the connection".into(), history.hangups);
        for disk in &history.disks {
            self.checked_ops += disk.ops.len() as u64;
            let (mut slowest, mut requests, mut served) = (None, 0, 0);
            for op in &disk.ops {
                self.count_outcome(op, history);
                let end = op.answered.min(run.ended).max(op.due);
                if let Some(phase) = Phase::of(op.purpose) {
                    self.extend_phase(phase, op.due..end);
                }
                if op.purpose != Purpose::Load || op.outcome == Outcome::Resent {
                    continue;
                }
                if op.outcome == Outcome::Done && timed.contains(&op.answered) {
                    let second = self.second(op.answered, timed);
                    second.done += 1;
                    second.bytes += op.access.length;
                }
                if timed.contains(&op.due) {
                    let (kind, sent) = (op.access.kind, op.sent.clamp(op.due, end));
                    self.classes.entry(class).or_default().record(kind, end - op.due);
                    self.second(op.due, timed).latencies.record(kind, end - op.due);
                    slowest = slowest.max(Some(end - stalled_since(op, end, history)));
                    (requests, served) = (requests + 1, served + end - sent);
                    if kind == Kind::Write {
                        self.queued_writes.record(sent - op.due);
                        self.served_writes.record(end - sent);
                    }
                }
            }
            let (Some(longest_us), Some(last)) = (slowest, disk.ops.last()) else { continue };
            self.stalls.record(longest_us);
            let nodes = run.replicas.get(&disk.volume).into_iter().flatten();
            self.disks.push(LoadedDisk {
                volume: disk.volume.clone(),
                host: run.hosts[history.tenures[last.path.tenure as usize].host].clone(),
                nodes: nodes.map(|node| run.nodes[*node].clone()).collect(),
                requests,
                mean_served_us: served / requests,
                longest_us,
            });
        }
    }

    fn extend_phase(&mut self, phase: Phase, by: Range<Micros>) {
        let span = self.phases.entry(phase).or_insert(by.clone());
        *span = span.start.min(by.start)..span.end.max(by.end);
    }

    fn count_outcome(&mut self, op: &Op, history: &History) {
        let had_left = op.answered >= history.tenures[op.path.tenure as usize].left;
        match op.outcome {
            Outcome::Fenced | Outcome::Closed if had_left => {
                self.fenced_writes += u64::from(op.access.kind == Kind::Write);
            }
            Outcome::Fenced => self.count_errors("the owner was refused".into(), 1),
            Outcome::Failed { errno } => {
                let error = io::Error::from_raw_os_error(errno.cast_signed());
                self.count_errors(format!("{:?}: {error}", op.access.kind), 1);
            }
            Outcome::Done if op.purpose == Purpose::ReadBack => {
                self.read_back_bytes += op.access.length;
            }
            _ => {}
        }
    }

    fn count_errors(&mut self, kind: String, count: u64) {
        if count > 0 {
            *self.errors.entry(kind).or_default() += count;
        }
    }

    fn second(&mut self, time: Micros, timed: &Range<Micros>) -> &mut Second {
        self.seconds.entry((time - timed.start) / SECOND).or_default()
    }

    pub fn add(&mut self, other: Self) {
        self.lateness.add(&other.lateness);
        for (class, latencies) in &other.classes {
            self.classes.entry(*class).or_default().add(latencies);
        }
        for (index, theirs) in &other.seconds {
            let ours = self.seconds.entry(*index).or_default();
            ours.latencies.add(&theirs.latencies);
            ours.done += theirs.done;
            ours.bytes += theirs.bytes;
        }
        self.stalls.add(&other.stalls);
        self.disks.extend(other.disks);
        self.queued_writes.add(&other.queued_writes);
        self.served_writes.add(&other.served_writes);
        other.phases.into_iter().for_each(|(phase, span)| self.extend_phase(phase, span));
        self.handoffs.extend(other.handoffs);
        self.fenced_writes += other.fenced_writes;
        other.errors.into_iter().for_each(|(kind, count)| self.count_errors(kind, count));
        self.checked_ops += other.checked_ops;
        self.read_back_bytes += other.read_back_bytes;
    }
}

/// When the request was due; or, if its host was stopped or killed meanwhile, when that was over.
fn stalled_since(op: &Op, end: Micros, history: &History) -> Micros {
    let woke = history.tenures[op.path.tenure as usize].woke;
    let returns = history.resumed.iter().copied().chain([woke]);
    returns.filter(|time| *time <= end).fold(op.due, Ord::max)
}
