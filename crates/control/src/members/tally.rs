//! Counting volumes from the shards' reports. Up to three replicas speak of each volume, and two
//! targets for a moment after a handover. So every figure is the size of a set, and never a sum.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use baton_proto::admin::{Report, Sample, Served};
use baton_proto::{ShardId, VolumeId};

/// The latest report of each shard that is up, all taken at one instant.
pub struct Reports {
    by_shard: BTreeMap<ShardId, Arc<Report>>,
    places: Arc<Places>,
}

/// Where the replicas of some volumes are, by the catalog. A report says whom a shard misses, but not for which volume.
pub type Places = BTreeMap<VolumeId, BTreeSet<ShardId>>;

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
        Self { by_shard: reports.into_iter().collect(), places: Arc::default() }
    }

    pub fn with_places(self, places: Arc<Places>) -> Self {
        Self { places, ..self }
    }

    /// Those that have a target, and pass for held unless their places show otherwise.
    pub fn perhaps_held(self) -> Vec<VolumeId> {
        let this = self.with_places(Arc::default());
        let held = this.held_in_doubt().listed;
        let served =
            this.by_shard.values().filter(|_| !held.is_empty()).flat_map(|it| &it.served.0);
        served.map(|it| it.volume).filter(|it| held.contains(it)).collect()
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

    /// The volumes whose I/O waits for a rebooted replica. That replica speaks only of whom it can reach,
    /// and the other two may well reach each other.
    pub fn held_in_doubt(&self) -> Tally {
        let mut doubters = BTreeMap::<_, Vec<_>>::new();
        for (&shard, report) in &self.by_shard {
            report
                .in_doubt
                .first
                .iter()
                .for_each(|it| doubters.entry(*it).or_default().push(shard));
        }
        let mut held = BTreeSet::from_iter(doubters.keys().copied());
        for (&target, report) in self.by_shard.iter().filter(|_| !doubters.is_empty()) {
            let degraded = BTreeSet::from_iter(&report.degraded.first);
            for Served { volume, .. } in &report.served.0 {
                if let Some(&[doubter]) = doubters.get(volume).map(Vec::as_slice)
                    && self.does_without(*volume, target, doubter, degraded.contains(volume))
                {
                    held.remove(volume);
                }
            }
        }
        held.extend(self.listed(|it| &it.in_doubt_for_good.0));
        at_least(held, self.by_shard.values().map(|it| &it.in_doubt))
    }

    /// Whether a target that is in touch with a majority has the third voter in it.
    fn does_without(
        &self,
        volume: VolumeId,
        target: ShardId,
        doubter: ShardId,
        is_degraded: bool,
    ) -> bool {
        let misses = |shard| self.by_shard[&target].missed.0.iter().any(|(it, _)| *it == shard);
        let Report { missed, stuck_peers, .. } = &*self.by_shard[&doubter];
        let may_be_third = |shard| self.places.get(&volume).is_none_or(|it| it.contains(&shard));
        let both_miss_third =
            is_degraded && missed.0.iter().any(|&(it, _)| may_be_third(it) && misses(it));
        let reaches_third = !missed.0.is_empty() && !both_miss_third;
        target != doubter && stuck_peers.0.is_empty() && (misses(doubter) || reaches_third)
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

    /// W944. Node 0 has the target, and node 2 has rebooted.
    #[test]
    fn a_rebooted_replica_holds_up_its_volume_only_if_the_other_two_are_apart() {
        let unavailable = |target_misses: &[u64], rebooted_misses: &[u64]| {
            let missed = |nodes: &[u64]| Since(nodes.iter().map(|it| (shard(*it), 9)).collect());
            let mut target = Report { missed: missed(target_misses), ..Report::default() };
            let mut rebooted = Report { missed: missed(rebooted_misses), ..Report::default() };
            target.add_served(served(VolumeId(1)));
            target.degraded.add(VolumeId(1));
            rebooted.in_doubt.add(VolumeId(1));
            let reports = Reports::new([(shard(0), target.into()), (shard(2), rebooted.into())]);
            let places = Places::from([(VolumeId(1), [0, 1, 2].map(shard).into())]);
            reports.with_places(places.into()).service(BTreeSet::new()).unavailable.count()
        };
        let found = [unavailable(&[2], &[0]), unavailable(&[], &[1]), unavailable(&[1], &[1])];
        assert_eq!(found, [0, 0, 1]);
        // Both miss node 3 too, which has no replica.
        assert_eq!([unavailable(&[3], &[1, 3]), unavailable(&[1, 3], &[1, 3])], [0, 1]);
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
