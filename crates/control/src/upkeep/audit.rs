//! Slow rounds that compare what members hold with the catalog, and clear away what is over.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_proto::admin::{Command, Done};
use baton_proto::{HostId, Party, ShardId, VolumeId};
use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use crate::attachments::exports::Exports;
use crate::catalog::Catalog;
use crate::catalog::rows::VolumeName;
use crate::deletions::Deletions;
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Links};
use crate::metrics::Metrics;
use crate::part::part;
use crate::remnants::Remnants;
use crate::upkeep::leftovers::Leftovers;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const AUDIT_TIMEOUT: Duration = Duration::from_secs(10);
/// A shard is audited when it comes up, and then this often.
const SHARD_INTERVAL: Duration = Duration::from_secs(30 * 60);
/// Or this often, while it has leftovers that can't go yet.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const SHARDS_PER_ROUND: usize = 8;
/// Each costs a read of the catalog, and after a failure there are thousands.
const TROUBLED_PER_ROUND: usize = 32;
/// A host is reconciled when it connects, and then every this many rounds.
const HOST_ROUNDS: u64 = 60;

struct Audited {
    at: Instant,
    again_after: Duration,
}

part! {
    pub struct Auditor {
        catalog: Catalog,
        metrics: Arc<Metrics>,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        deletions: Arc<Deletions>,
        remnants: Arc<Remnants>,
        exports: Arc<Exports>,
        leftovers: Arc<Leftovers>,
    }
}

impl Auditor {
    pub async fn run(&self) {
        let (mut audited, mut deposited) = (HashMap::new(), None);
        // Whatever fails in one round is found again in a later one.
        for round in 0_u64.. {
            sleep(ROUND_INTERVAL).await;
            self.audit_shards(&mut audited).await;
            drop(timeout(AUDIT_TIMEOUT, self.audit_troubled_replicas()).await);
            drop(timeout(AUDIT_TIMEOUT, self.audit_remnants()).await);
            drop(timeout(AUDIT_TIMEOUT, self.remnants.forget_discarded()).await);
            drop(timeout(AUDIT_TIMEOUT, self.deposit_remnants(&mut deposited)).await);
            let mut hosts: Vec<_> = self.fleet.roster().hosts.keys().copied().collect();
            hosts.retain(|host| host.0 % HOST_ROUNDS == round % HOST_ROUNDS);
            join_all(hosts.into_iter().map(|host| timeout(AUDIT_TIMEOUT, self.audit_host(host))))
                .await;
        }
    }

    async fn audit_shards(&self, audited: &mut HashMap<ShardId, Audited>) {
        let mut due = self.fleet.sightings();
        due.retain(|(shard, sighting)| {
            audited
                .get(shard)
                .is_none_or(|last| last.at < sighting.since || last.at.elapsed() > last.again_after)
        });
        due.sort_by_key(|(shard, _)| audited.get(shard).map(|last| last.at));
        let due: Vec<_> = due.into_iter().take(SHARDS_PER_ROUND).map(|(shard, _)| shard).collect();
        let at = Instant::now();
        let audits: Vec<_> = due.iter().map(|&shard| self.leftovers.clear(shard)).collect();
        for (&shard, is_clean) in due.iter().zip(join_all(audits).await) {
            let again_after = if is_clean { SHARD_INTERVAL } else { RETRY_INTERVAL };
            audited.insert(shard, Audited { at, again_after });
        }
        let clean = audited.values().filter(|it| it.again_after == SHARD_INTERVAL).count();
        self.metrics.shards_audited.set(clean as i64);
    }

    /// A replica that missed its volume's deletion reports that the others are gone. The return of
    /// a node waits for such reports to end, so it can't wait for its shard's turn.
    async fn audit_troubled_replicas(&self) {
        let sightings = self.fleet.sightings();
        let troubled = sightings.iter().flat_map(|(shard, sighting)| {
            let report = &sighting.report;
            report.degraded.first.iter().chain(&report.leaderless.first).map(|&id| (id, *shard))
        });
        let chosen = troubled.sample(&mut rand::rng(), TROUBLED_PER_ROUND);
        let remove_if_deleted = async |(id, shard): (VolumeId, ShardId)| {
            let row = self.catalog.get::<VolumeName>(&id.to_string()).await;
            if matches!(row, Ok(Some(VolumeName { deleted: true, .. }))) {
                tracing::info!(%shard, volume = %id, "removing a deleted volume's replica");
                self.deletions.erase(id, &[shard]).await;
            }
        };
        join_all(chosen.into_iter().map(remove_if_deleted).collect::<Vec<_>>()).await;
    }

    /// A remnant goes only at an operator's word, which its volume's deletion is.
    async fn audit_remnants(&self) {
        let sightings = self.fleet.sightings();
        let all = sightings.iter().flat_map(|(shard, sighting)| {
            sighting.report.remnants.first.iter().map(|&id| (id, *shard))
        });
        let chosen = all.sample(&mut rand::rng(), TROUBLED_PER_ROUND);
        let audit = async |(id, shard): (VolumeId, ShardId)| -> Result<()> {
            match self.catalog.get::<VolumeName>(&id.to_string()).await? {
                Some(row) if row.deleted => {
                    self.deletions.erase(id, &[shard]).await;
                }
                Some(_) => self.remnants.audit(shard, id).await?,
                None => {}
            }
            Ok(())
        };
        join_all(chosen.into_iter().map(audit).collect::<Vec<_>>()).await;
    }

    /// The deposits are read again only after a failure, since they may be large.
    async fn deposit_remnants(&self, known: &mut Option<BTreeSet<String>>) -> Result<()> {
        let mut deposited = match known.take() {
            Some(deposited) => deposited,
            None => self.remnants.deposited().await?,
        };
        self.remnants.deposit(&mut deposited).await?;
        *known = Some(deposited);
        Ok(())
    }

    async fn audit_host(&self, host: HostId) -> Result<()> {
        match self.links.command_if_alive(Party::Host(host), Command::Exports).await {
            Some(Ok(Done::Generations(exported))) => self.exports.reconcile(host, &exported).await,
            _ => Err(Failure::Silent(host.to_string())),
        }
    }
}
