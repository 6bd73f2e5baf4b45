//! The volumes that wait for room, and how much would end the wait.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{self as api, Problem, Severity};
use baton_plan::room::{Need, Shortfall, Size};
use baton_proto::{ShardId, VolumeId};
use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{Room, mib};
use crate::catalog::rows::{Placed, VolumeName};
use crate::failure::Result;
use crate::metrics::Metrics;

const LISTED_MAX: usize = 50;
const NAMED_MAX: usize = 8;
/// For each step. Status must answer even if the catalog or a volume does not.
const PATIENCE: Duration = Duration::from_millis(500);
pub const GAUGE_INTERVAL: Duration = Duration::from_secs(5);
const NEEDS_AGE_MAX: Duration = Duration::from_secs(30);
const SHARDS_AT_ONCE: usize = 16;

/// The latest reading of the replicas that must be copied. Callers share one, and it outlasts them.
#[derive(Default)]
pub struct Needs {
    /// Locked while one is under way.
    began: tokio::sync::Mutex<Option<Instant>>,
    last: Mutex<Option<(Instant, Copies)>>,
}

type Copies = Vec<(VolumeId, Need)>;

pub struct Waits {
    pub volumes: api::Sample,
    /// What each node lacks, by its name.
    pub needed_bytes: BTreeMap<String, u64>,
}

impl Waits {
    pub fn problem(&self) -> Option<Problem> {
        let Self { volumes: api::Sample { count, first }, needed_bytes: needed } = self;
        let names = first[..first.len().min(NAMED_MAX)].join(", ");
        let more = if *count > NAMED_MAX as u64 { ", …" } else { "" };
        let total: u64 = needed.values().copied().map(mib).sum();
        let parts = needed.iter().map(|(node, &bytes)| format!("{} MiB on {node}", mib(bytes)));
        (*count > 0).then(|| Problem {
            severity: Severity::Warning,
            message: format!(
                "copies of {count} volumes wait for room, and {total} MiB more would end the wait: \
                 {names}{more}"
            ),
            advice: format!(
                "Free {}: delete or trim volumes, or delete snapshots. Or add drives or nodes. \
                 What is left there is kept for guests.",
                Vec::from_iter(parts).join(", ")
            ),
        })
    }
}

impl Room {
    /// The leader's work.
    pub async fn watch(self: &Arc<Self>, metrics: &Metrics) {
        let set = |volumes: u64, bytes: u64| {
            metrics.volumes_waiting_for_room.set(volumes as i64);
            metrics.room_needed_bytes.set(bytes as i64);
        };
        let _step_down = scopeguard::guard((), |()| set(0, 0));
        loop {
            sleep(GAUGE_INTERVAL).await;
            let Waits { volumes, needed_bytes } = self.waits().await;
            set(volumes.count, needed_bytes.values().sum());
        }
    }

    pub async fn waits(self: &Arc<Self>) -> Waits {
        let needs = self.needs().await;
        let forecast = self.fleet.cluster(self.upkeep.policy()).forecast();
        let Shortfall { waiting, mut lacked_bytes } = forecast.shortfall(needs);
        let (mut waiting, mut most) = (BTreeSet::from_iter(waiting), 0);
        for (shard, sighting) in self.fleet.sightings() {
            let stopped = sighting.report.room.0.as_ref().map(|it| &it.waiting);
            if let Some(stopped) = stopped.filter(|it| it.count > 0)
                && let Some(bytes @ 1..) = self.account(shard.node).map(|it| it.lacked_bytes())
            {
                lacked_bytes.entry(shard.node).or_insert(bytes);
                waiting.extend(&stopped.first);
                most = most.max(stopped.count.into());
            }
        }
        let name = async |id: VolumeId| {
            let row = timeout(PATIENCE, self.catalog.get::<VolumeName>(&id.to_string())).await;
            row.ok().and_then(|it| it.ok()?).map_or_else(|| id.to_string(), |it| it.name)
        };
        let count = most.max(waiting.len() as u64);
        let first = join_all(waiting.into_iter().take(LISTED_MAX).map(name)).await;
        let roster = self.fleet.roster();
        let named = |(node, bytes)| Some((roster.nodes.get(&node)?.name.clone(), bytes));
        let needed_bytes = lacked_bytes.into_iter().filter_map(named).collect();
        Waits { volumes: api::Sample { count, first }, needed_bytes }
    }

    /// A lost rack may have more replicas than can be read in time. The last reading then stands in.
    async fn needs(self: &Arc<Self>) -> Vec<(VolumeId, Need)> {
        let shards = self.fleet.recent_cluster(self.upkeep.policy()).leaving();
        if shards.is_empty() {
            *self.needs.last.lock() = None;
            return Vec::new();
        }
        let (this, asked_at) = (self.clone(), Instant::now());
        let reading = tokio::spawn(async move {
            let mut began = this.needs.began.lock().await;
            if began.is_none_or(|it| it < asked_at) {
                *began = Some(Instant::now());
                let needs = this.read_needs(&shards).await.unwrap_or_default();
                *this.needs.last.lock() = Some((Instant::now(), needs));
            }
        });
        drop(timeout(PATIENCE, reading).await);
        let last = self.needs.last.lock();
        last.iter()
            .filter(|it| it.0.elapsed() < NEEDS_AGE_MAX)
            .flat_map(|it| it.1.clone())
            .collect()
    }

    /// The replicas that are still placed on these shards, and whose volumes have targets.
    async fn read_needs(&self, shards: &[ShardId]) -> Result<Vec<(VolumeId, Need)>> {
        let read = async |shard: &ShardId| {
            let need = |it: Placed| (it.id, it.shard, it.shards);
            self.catalog.all_as(&format!("{shard}/"), need).await
        };
        let mut placed = Vec::new();
        for some in shards.chunks(SHARDS_AT_ONCE) {
            placed.extend(try_join_all(Vec::from_iter(some.iter().map(read))).await?.concat());
        }
        let wanted = HashSet::<_>::from_iter(placed.iter().map(|it| it.0));
        let sizes = self.reported_sizes(|id| wanted.contains(&id));
        let need = |(id, from, shards)| Some((id, Need { from, shards, size: *sizes.get(&id)? }));
        Ok(placed.into_iter().filter_map(need).collect())
    }

    pub(super) fn reported_sizes(
        &self,
        is_wanted: impl Fn(VolumeId) -> bool,
    ) -> HashMap<VolumeId, Size> {
        let sightings = self.fleet.sightings();
        let served = sightings.iter().flat_map(|(_, it)| &it.report.served.0);
        let wanted = served.filter(|it| is_wanted(it.volume));
        wanted.map(|it| (it.volume, Size { bytes: it.footprint_bytes, base: it.base.0 })).collect()
    }
}
