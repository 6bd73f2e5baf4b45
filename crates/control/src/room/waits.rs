//! The volumes that wait for room, and how much would end the wait.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use baton_api::{self as api, Problem, Severity};
use baton_plan::room::{Need, Shortfall, Size};
use baton_proto::VolumeId;
use futures_util::future::join_all;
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
    pub async fn watch(&self, metrics: &Metrics) {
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

    pub async fn waits(&self) -> Waits {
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

    /// The replicas that are still placed on lost or leaving shards, and whose volumes have targets.
    async fn needs(&self) -> Vec<(VolumeId, Need)> {
        let placed = timeout(PATIENCE, self.leaving()).await.ok().and_then(Result::ok);
        let Some(placed) = placed.filter(|it| !it.is_empty()) else { return Vec::new() };
        let sizes = self.reported_sizes();
        let need = |it: Placed| {
            Some((it.id, Need { from: it.shard, shards: it.shards, size: *sizes.get(&it.id)? }))
        };
        placed.into_iter().filter_map(need).collect()
    }

    pub(super) fn reported_sizes(&self) -> HashMap<VolumeId, Size> {
        let sightings = self.fleet.sightings();
        let served = sightings.iter().flat_map(|(_, it)| &it.report.served.0);
        served.map(|it| (it.volume, Size { bytes: it.footprint_bytes, base: it.base.0 })).collect()
    }

    async fn leaving(&self) -> Result<Vec<Placed>> {
        let shards = self.fleet.recent_cluster(self.upkeep.policy()).leaving();
        let mut placed = Vec::new();
        for shard in shards {
            placed.extend(self.catalog.all::<Placed>(&format!("{shard}/")).await?);
        }
        Ok(placed)
    }
}
