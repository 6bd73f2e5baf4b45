//! Moving targets: off nodes that are drained, and off the busiest shards.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use baton_plan::balance::{hot, shed};
use baton_plan::placement::Load;
use baton_proto::{Op, ShardId, VolumeId};
use futures_util::future::join_all;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use crate::catalog::rows::Placed;
use crate::controller::Controller;
use crate::failure::Result;

const DRAIN_INTERVAL: Duration = Duration::from_millis(250);
/// Each hand-over costs an election. With only a few at a time, the shard's other I/O flows on.
const HANDOVERS_AT_ONCE: usize = 16;
/// Long enough for the last hand-over to show in the smoothed loads.
const BALANCE_INTERVAL: Duration = Duration::from_secs(30);
/// A target that was moved for balance stays for this long, whatever the loads do.
const COOL_DOWN: Duration = Duration::from_secs(30 * 60);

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
                handovers.extend(heir.map(|&heir| self.hand_over(placed.id, shard, heir)));
            }
            join_all(handovers).await;
        }
        Ok(())
    }

    pub(super) async fn keep_balancing_targets(&self) {
        let mut moved = BTreeMap::<VolumeId, Instant>::new();
        loop {
            sleep(BALANCE_INTERVAL.min(Duration::from_secs(self.upkeep.hold_down_s.max(1)))).await;
            moved.retain(|_, at| at.elapsed() < COOL_DOWN);
            if self.is_calm() {
                // What fails is looked at afresh in the next round.
                drop(self.balance_targets(&mut moved).await);
            }
        }
    }

    /// Each hot shard sheds one target at most.
    async fn balance_targets(&self, moved: &mut BTreeMap<VolumeId, Instant>) -> Result<()> {
        let mut loads = self.loads();
        for shard in hot(&loads) {
            let Some(sighting) = self.fleet.sighting(shard) else { continue };
            for &(id, requests) in &sighting.report.busiest {
                let key = format!("{shard}/{id}");
                if !moved.contains_key(&id)
                    && let Some(placed) = self.catalog.get::<Placed>(&key).await?
                    && let Some(heir) = shed(&mut loads, shard, &placed.shards, requests.into())
                {
                    tracing::info!(volume = placed.name, from = %shard, to = %heir, "balancing");
                    moved.insert(id, Instant::now());
                    self.hand_over(id, shard, heir).await;
                    break;
                }
            }
        }
        Ok(())
    }

    /// The load of each shard that is up, on a node that is active.
    pub(super) fn loads(&self) -> BTreeMap<ShardId, Load> {
        let roster = self.fleet.roster();
        let active =
            self.fleet.sightings().into_iter().filter(|(shard, _)| roster.is_active(*shard));
        active.map(|(shard, sighting)| (shard, sighting.load())).collect()
    }

    async fn hand_over(&self, volume: VolumeId, from: ShardId, to: ShardId) {
        self.links.request(from, volume, Op::HandOver { to: Some(to) }, false).await;
    }
}
