//! Each disk's requests in the last few seconds, for `baton top` and `baton why`. Nothing is sent
//! until a controller asks.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_core::agent::{Agent, DiskKey, Lately};
use baton_proto::Time;
use baton_proto::admin::{ExportedVolume, Latencies};
use baton_proto::usage::{DiskWaits, Figures, Grouping, Subject, Usage};
use hdrhistogram::Histogram;
use rustc_hash::FxHashMap;

use crate::latency;
use crate::nbd::{Command, Request};
use crate::volume_metrics::{Totals, VolumeMetrics, VolumeRow};

#[derive(Default)]
pub struct Meters(FxHashMap<DiskKey, Meter>);

#[derive(Default)]
struct Meter {
    lately: Lately<Tally>,
    reads: Totals,
    writes: Totals,
}

/// The meters at one moment, of the disks that are in use.
pub struct Reading {
    now: Time,
    disks: FxHashMap<DiskKey, Tally>,
}

struct Tally {
    requests: u64,
    bytes: u64,
    reads: Histogram<u32>,
    /// With trims and writes of zeros.
    writes: Histogram<u32>,
}

impl Meters {
    pub fn record(&mut self, now: Time, key: DiskKey, request: &Request, latency: Duration) {
        let Meter { lately, reads, writes } = self.0.entry(key).or_default();
        let tally = lately.current(now);
        if !tally.time(request.command, latency) {
            return;
        }
        let (totals, bytes) = match request.command {
            Command::Read => (reads, request.length.into()),
            Command::Write => (writes, request.length.into()),
            _ => (writes, 0),
        };
        tally.requests += 1;
        tally.bytes += bytes;
        totals.requests += 1;
        totals.bytes += bytes;
        totals.waited_us += latency.as_micros() as u64;
    }

    pub fn by_volume(&self, now: Time, agent: &Agent) -> VolumeMetrics {
        let mut disks: Vec<_> = disks_of_vms(agent).collect();
        // An earlier generation's export may have yet to be closed.
        disks.sort_by_key(|(_, key, _)| (key.volume, std::cmp::Reverse(key.generation)));
        disks.dedup_by_key(|(_, key, _)| key.volume);
        let row = |(vm, key, volume): (_, _, ExportedVolume)| {
            let (reads, writes) =
                self.0.get(&key).map(|it| (it.reads, it.writes)).unwrap_or_default();
            let throttled =
                agent.throttled_lately(now, key).div_duration_f64(Lately::<Tally>::span(now));
            VolumeRow {
                volume: volume.name,
                vm,
                reads,
                writes,
                throttled_share: throttled.min(1.0),
            }
        };
        VolumeMetrics(disks.into_iter().map(row).collect())
    }

    pub fn retain(&mut self, is_kept: impl Fn(DiskKey) -> bool) {
        self.0.retain(|&key, _| is_kept(key));
    }

    /// A request that is still `unanswered` counts with its wait so far, so that a stall shows at once.
    pub fn read(
        &self,
        now: Time,
        unanswered: impl Iterator<Item = (DiskKey, Command, Time)>,
    ) -> Reading {
        let mut disks = FxHashMap::<_, Tally>::default();
        for (&key, meter) in &self.0 {
            meter.lately.parts(now).for_each(|part| disks.entry(key).or_default().add(part));
        }
        for (key, command, since) in unanswered {
            disks.entry(key).or_default().time(command, now - since);
        }
        disks.retain(|_, it| !(it.reads.is_empty() && it.writes.is_empty()));
        Reading { now, disks }
    }
}

impl Reading {
    pub fn usage(self, agent: &Agent, grouping: Grouping) -> Vec<Usage> {
        let mut groups = BTreeMap::<_, (Tally, Duration)>::new();
        for (attachment, key, volume) in disks_of_vms(agent) {
            let Some(tally) = self.disks.get(&key) else { continue };
            let subject = match (grouping, volume.shards.first()) {
                (Grouping::Volume, _) => Subject::Volume { name: volume.name, attachment },
                (Grouping::Vm, _) => Subject::Vm(attachment),
                (Grouping::Host, _) => Subject::Host,
                (Grouping::Node, Some(target)) => Subject::Node(target.node),
                (Grouping::Node, None) => continue,
            };
            let (sum, throttled) = groups.entry(subject).or_default();
            sum.add(tally);
            *throttled = agent.throttled_lately(self.now, key).max(*throttled);
        }
        let usage = |(subject, (mut sum, throttled)): (_, (Tally, _))| Usage {
            figures: sum.figures(self.now, throttled),
            times: match subject {
                Subject::Node(_) => Latencies {
                    reads: latency::take(&mut sum.reads),
                    writes: latency::take(&mut sum.writes),
                },
                _ => Latencies::default(),
            },
            subject,
        };
        groups.into_iter().map(usage).collect()
    }

    pub fn waits(mut self, agent: &Agent, attachment: &str) -> Vec<DiskWaits> {
        let waits = |(_, key, volume): (_, _, ExportedVolume)| {
            let tally = self.disks.remove(&key).unwrap_or_default();
            let [read_us, write_us] =
                [&tally.reads, &tally.writes].map(|it| it.mean() * it.len() as f64);
            let count = tally.reads.len() + tally.writes.len();
            DiskWaits {
                volume: volume.name,
                figures: tally.figures(self.now, agent.throttled_lately(self.now, key)),
                mean_us: (count > 0).then(|| ((read_us + write_us) / count as f64) as u32),
                mostly_writes: write_us > read_us,
                shards: volume.shards,
                path: agent.path_state(self.now, key),
            }
        };
        disks_of_vms(agent).filter(|it| it.0 == attachment).map(waits).collect()
    }
}

/// Each with its attachment's name.
fn disks_of_vms(agent: &Agent) -> impl Iterator<Item = (String, DiskKey, ExportedVolume)> {
    let exports = agent.generations().filter_map(|it| agent.exported(it));
    exports.filter(|it| it.snapshot.is_none()).flat_map(|export| {
        let (vm, generation) = (export.attachment, export.grant.generation);
        let disk =
            move |it: ExportedVolume| (vm.clone(), DiskKey { volume: it.id, generation }, it);
        export.volumes.into_iter().map(disk)
    })
}

impl Default for Tally {
    fn default() -> Self {
        Self { requests: 0, bytes: 0, reads: latency::histogram(), writes: latency::histogram() }
    }
}

impl Tally {
    /// Says whether that kind of request counts. A flush doesn't, since it has nothing to do.
    fn time(&mut self, command: Command, latency: Duration) -> bool {
        let times = match command {
            Command::Read => &mut self.reads,
            _ if command.changes_data() => &mut self.writes,
            _ => return false,
        };
        times.saturating_record(latency.as_micros() as u64);
        true
    }

    fn add(&mut self, more: &Self) {
        self.requests += more.requests;
        self.bytes += more.bytes;
        self.reads += &more.reads;
        self.writes += &more.writes;
    }

    fn figures(&self, now: Time, throttled: Duration) -> Figures {
        let span = Lately::<Self>::span(now);
        let p99 = |it: &Histogram<u32>| it.value_at_quantile(0.99).try_into().unwrap_or(u32::MAX);
        Figures {
            span_us: span.as_micros() as u32,
            requests: self.requests,
            bytes: self.bytes,
            read_p99_us: p99(&self.reads),
            write_p99_us: p99(&self.writes),
            throttled_us: throttled.min(span).as_micros() as u32,
        }
    }
}
