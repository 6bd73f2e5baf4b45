//! Moving targets: off nodes that are drained, and off the busiest shards.

use std::time::{Duration, Instant};

use baton_plan::balance::TargetBalancer;
use baton_proto::{Op, ShardId, Time, VolumeId};
use futures_util::future::join_all;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use crate::catalog::rows::Placed;
use crate::controller::Controller;
use crate::failure::Result;

const DRAIN_INTERVAL: Duration = Duration::from_millis(250);
/// Each target transfer costs an election. With only a few at a time, the shard's other I/O flows on.
const HANDOVERS_AT_ONCE: usize = 16;
/// Long enough for the last target transfer to show in the smoothed loads.
const BALANCE_INTERVAL: Duration = Duration::from_secs(30);

impl Controller {
    pub(super) async fn keep_draining(&self) {
        loop {
            sleep(DRAIN_INTERVAL).await;
            let roster = self.fleet.roster();
            let mut shards = self.fleet.sightings();
            shards.retain(|(shard, sighting)| {
                !roster.is_active(*shard) && sighting.report.targets > 0
            });
            join_all(shards.into_iter().map(|(shard, _)| self.drain(shard))).await;
        }
    }

    /// Asks each of the shard's replicas to hand over. Those that aren't targets just say so.
    async fn drain(&self, shard: ShardId) -> Result<()> {
        let placed = self.catalog.all::<Placed>(&format!("{shard}/")).await?;
        for some in placed.chunks(HANDOVERS_AT_ONCE) {
            let roster = self.fleet.roster();
            if roster.is_active(shard) {
                break;
            }
            let mut handovers = Vec::new();
            for placed in some {
                let mut heirs = placed.shards.to_vec();
                heirs.retain(|&heir| roster.is_active(heir) && self.fleet.is_up(heir));
                let heir = heirs.choose(&mut rand::rng());
                handovers.extend(heir.map(|&heir| self.transfer(placed.id, shard, heir)));
            }
            join_all(handovers).await;
        }
        Ok(())
    }

    pub(super) async fn keep_balancing_targets(&self) {
        let (mut balancer, began) = (TargetBalancer::default(), Instant::now());
        loop {
            sleep(BALANCE_INTERVAL.min(Duration::from_secs(self.upkeep.hold_down_s.max(1)))).await;
            let now = Time(0) + began.elapsed();
            let hot = balancer.observe(now, &self.fleet.cluster(self.upkeep.policy()));
            for shard in hot {
                // What fails is looked at afresh in the next round.
                drop(self.shed_a_target(&mut balancer, shard).await);
            }
        }
    }

    async fn shed_a_target(&self, balancer: &mut TargetBalancer, shard: ShardId) -> Result<()> {
        let Some(sighting) = self.fleet.sighting(shard) else { return Ok(()) };
        for &(id, requests) in &sighting.report.busiest {
            if let Some(placed) = self.catalog.get::<Placed>(&format!("{shard}/{id}")).await?
                && let Some(heir) = balancer.heir(id, shard, &placed.shards, requests.into())
            {
                tracing::info!(volume = placed.name, from = %shard, to = %heir, "balancing");
                self.transfer(id, shard, heir).await;
                break;
            }
        }
        Ok(())
    }

    async fn transfer(&self, volume: VolumeId, from: ShardId, to: ShardId) {
        self.links.request(from, volume, Op::Transfer { to: Some(to) }, false).await;
    }
}
