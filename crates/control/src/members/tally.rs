//! Counting volumes from the shards' reports. Up to three replicas speak of each volume, and two
//! targets for a moment after a handover. So every figure is the size of a set, and never a sum.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use baton_proto::admin::{Report, Sample, Served};
use baton_proto::{ShardId, VolumeId};

/// The latest report of each shard that is up, all taken at one instant.
pub struct Reports {
    by_shard: BTreeMap<ShardId, Arc<Report>>,
    /// The volumes whose targets have lately shown that they do without a replica that is in doubt.
    bypassed_doubts: BTreeSet<VolumeId>,
}

/// The volumes of some kind.
pub struct Tally {
    listed: BTreeSet<VolumeId>,
    unlisted: u64,
}

/// Which volumes have a working target, and what those have.
pub struct Service {
    pub served: u64,
    pub snapshots: u64,
    pub filling: u64,
    pub degraded: Tally,
    pub unavailable: Tally,
}

/// A bit for each id. Those are given out in runs, so a whole fleet's stay in a core's cache.
#[derive(Default)]
struct Ids(HashMap<u64, u64>);

impl Ids {
    /// Returns whether it is new.
    fn insert(&mut self, VolumeId(id): VolumeId) -> bool {
        let (word, bit) = (self.0.entry(id / 64).or_default(), 1 << (id % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }

    fn contains(&self, VolumeId(id): VolumeId) -> bool {
        self.0.get(&(id / 64)).is_some_and(|word| word & (1 << (id % 64)) != 0)
    }

    fn count(&self) -> u64 {
        self.0.values().map(|word| u64::from(word.count_ones())).sum()
    }
}

impl From<BTreeSet<VolumeId>> for Tally {
    fn from(listed: BTreeSet<VolumeId>) -> Self {
        Self { listed, unlisted: 0 }
    }
}

impl Tally {
    pub fn count(&self) -> u64 {
        self.listed.len() as u64 + self.unlisted
    }

    pub fn listed(&self) -> &BTreeSet<VolumeId> {
        &self.listed
    }

    pub fn without(self, other: &Self) -> Self {
        Self { listed: &self.listed - &other.listed, ..self }
    }
}

impl Reports {
    pub fn new(reports: impl IntoIterator<Item = (ShardId, Arc<Report>)>) -> Self {
        Self { by_shard: reports.into_iter().collect(), bypassed_doubts: BTreeSet::new() }
    }

    pub fn with_bypassed_doubts(self, bypassed_doubts: BTreeSet<VolumeId>) -> Self {
        Self { bypassed_doubts, ..self }
    }

    /// Of a kind that only a volume's target reports.
    pub fn by_targets(&self, of: fn(&Report) -> &Sample) -> Tally {
        let unlisted = self.by_shard.values().map(|it| unlisted(of(it))).sum();
        Tally { listed: self.listed(of).collect(), unlisted }
    }

    /// Of a kind that any of its replicas may report.
    pub fn by_replicas(&self, of: fn(&Report) -> &Sample) -> Tally {
        at_least(self.listed(of).collect(), self.by_shard.values().map(|it| of(it)))
    }

    /// The volumes whose I/O waits for a rebooted replica.
    pub fn held_in_doubt(&self) -> Tally {
        let mut held = BTreeSet::from_iter(self.listed(|it| &it.in_doubt));
        held.retain(|it| !self.bypassed_doubts.contains(it));
        held.extend(self.listed(|it| &it.in_doubt_for_good.0));
        at_least(held, self.by_shard.values().map(|it| &it.in_doubt))
    }

    /// The volumes that have a target and a replica in doubt, each with the former's shard and the latter's.
    pub fn doubted_with_targets(&self) -> BTreeMap<VolumeId, (ShardId, BTreeSet<ShardId>)> {
        let mut doubters = BTreeMap::<_, BTreeSet<_>>::new();
        for (&shard, report) in &self.by_shard {
            report
                .in_doubt
                .first
                .iter()
                .for_each(|it| _ = doubters.entry(*it).or_default().insert(shard));
        }
        let mut found = BTreeMap::new();
        for (&target, report) in self.by_shard.iter().filter(|_| !doubters.is_empty()) {
            for Served { volume, .. } in &report.served.0 {
                found.extend(doubters.get(volume).map(|it| (*volume, (target, it.clone()))));
            }
        }
        found
    }

    /// `unheld` are the volumes with no replica left to speak of them.
    pub fn service(&self, unheld: BTreeSet<VolumeId>) -> Service {
        // A target counts a rebooted replica towards its majority, though that confirms nothing yet.
        let waiting = self.held_in_doubt().listed;
        let mut degraded = self.by_targets(|it| &it.degraded);
        degraded.listed.retain(|it| !waiting.contains(it));

        let (mut served, mut snapshots, mut filling) = (Ids::default(), 0, 0);
        for it in self.by_shard.values().flat_map(|report| &report.served.0) {
            if !waiting.contains(&it.volume) && served.insert(it.volume) {
                snapshots += u64::from(it.snapshots);
                filling += u64::from(it.is_filling);
            }
        }
        // A replica that is cut off, or left over from a move, knows of no target though there is one.
        let idle = self.listed(|it| &it.leaderless).chain(self.listed(|it| &it.quarantined));
        let mut lost = BTreeSet::from_iter(idle.chain(unheld));
        lost.retain(|it| !served.contains(*it) && !degraded.listed.contains(it));
        lost.extend(waiting);
        Service {
            served: served.count(),
            snapshots,
            filling,
            degraded,
            unavailable: at_least(lost, self.by_shard.values().map(|it| &it.leaderless)),
        }
    }

    fn listed(&self, of: fn(&Report) -> &Sample) -> impl Iterator<Item = VolumeId> {
        self.by_shard.values().flat_map(move |report| &of(report).first).copied()
    }
}

/// A list that would not fit in a report is cut short.
fn unlisted(sample: &Sample) -> u64 {
    u64::from(sample.count).saturating_sub(sample.first.len() as u64)
}

/// No fewer than any one sample stands for. What that leaves out is taken to be like what it lists.
fn at_least<'a>(listed: BTreeSet<VolumeId>, samples: impl Iterator<Item = &'a Sample>) -> Tally {
    let counts = samples.filter(|it| unlisted(it) > 0).filter_map(|Sample { count, first }| {
        let kept = first.iter().filter(|it| listed.contains(it)).count() as u64;
        (u64::from(*count) * kept).checked_div(first.len() as u64)
    });
    Tally { unlisted: counts.max().unwrap_or(0).saturating_sub(listed.len() as u64), listed }
}

#[cfg(test)]
mod tests {
    use baton_proto::{NodeId, Since};

    use super::*;

    const VOLUMES: u64 = 40_000;
    const SHARDS: usize = 24;

    /// Each volume is on three neighbouring shards, and `tell` gets the reports of the first few.
    fn reports(replicas: usize, tell: impl Fn(&mut Report, VolumeId, usize)) -> Reports {
        let mut reports = vec![Report::default(); SHARDS];
        for id in 0..VOLUMES {
            for rank in 0..replicas {
                tell(&mut reports[(id as usize + rank) % SHARDS], VolumeId(id), rank);
            }
        }
        Reports::new((0..).map(shard).zip(reports.into_iter().map(Arc::new)))
    }

    fn shard(node: u64) -> ShardId {
        ShardId { node: NodeId(node), index: 0 }
    }

    /// W944, W1546. Node 0 has the target, and node 2 has rebooted.
    #[test]
    fn a_rebooted_replica_holds_up_its_volume_unless_the_target_has_shown_otherwise() {
        let (mut target, mut rebooted) = (Report::default(), Report::default());
        target.add_served(served(VolumeId(1)));
        target.missed = Since([(shard(2), 9)].into());
        rebooted.in_doubt.add(VolumeId(1));
        let reports = Reports::new([(shard(0), target.into()), (shard(2), rebooted.into())]);
        assert_eq!(reports.doubted_with_targets()[&VolumeId(1)], (shard(0), [shard(2)].into()));
        assert_eq!(reports.service(BTreeSet::new()).unavailable.count(), 1);
        let reports = reports.with_bypassed_doubts([VolumeId(1)].into());
        assert_eq!(reports.service(BTreeSet::new()).unavailable.count(), 0);
    }

    /// W85
    #[test]
    fn a_volume_counts_once_however_many_of_its_replicas_report_it() {
        let reports = reports(2, |report, volume, _| {
            report.leaderless.add(volume);
            report.in_doubt.add(volume);
        });
        assert_eq!(reports.by_replicas(|it| &it.in_doubt).count(), VOLUMES);
        let unheld = [VolumeId(VOLUMES - 1), VolumeId(VOLUMES)];
        assert_eq!(reports.service(unheld.into()).unavailable.count(), VOLUMES + 1);
    }

    /// W85
    #[test]
    fn a_volume_counts_once_while_its_old_and_new_targets_both_report_it() {
        let reports = reports(2, |report, volume, _| {
            report.add_served(Served {
                volume,
                snapshots: 2,
                is_filling: volume.0 < 7,
                footprint_bytes: 0,
                base: Default::default(),
            });
        });
        let Service { served, snapshots, filling, .. } = reports.service(BTreeSet::new());
        assert_eq!([served, snapshots, filling], [VOLUMES, 2 * VOLUMES, 7]);
    }

    /// W510
    #[test]
    fn a_volume_that_has_only_quarantined_copies_is_unavailable() {
        let reports = reports(3, |report, volume, rank| match rank {
            0 if volume.0 >= 5 => report.add_served(served(volume)),
            _ => report.quarantined.add(volume),
        });
        assert_eq!(reports.service(BTreeSet::new()).unavailable.count(), 5);
    }

    fn served(volume: VolumeId) -> Served {
        let base = Default::default();
        Served { volume, snapshots: 0, is_filling: false, footprint_bytes: 0, base }
    }

    /// W90
    #[test]
    fn a_healthy_volume_is_not_unavailable_for_a_leftover_replica_that_knows_of_no_target() {
        let reports = reports(2, |report, volume, rank| match rank {
            0 if volume.0 >= 5 => report.add_served(served(volume)),
            _ => report.leaderless.add(volume),
        });
        let service = reports.service(BTreeSet::new());
        assert_eq!([service.served, service.unavailable.count()], [VOLUMES - 5, 5]);
    }

    #[test]
    fn lists_that_are_cut_short_add_up_to_no_more_volumes_than_there_are() {
        let report = |from: u64| {
            let sample = Sample { count: 300, first: (from..from + 64).map(VolumeId).collect() };
            Arc::new(Report { leaderless: sample, ..Report::default() })
        };
        let service =
            Reports::new([0, 100].map(|it| (shard(it), report(it)))).service(BTreeSet::new());
        assert_eq!(service.unavailable.count(), 300);
    }
}
