//! Moving targets off nodes that are drained.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use baton_proto::admin::Report;
use baton_proto::{Op, ShardId};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::catalog::rows::{Move, Placed, Volume};
use crate::failure::Result;
use crate::members::{Fleet, Links};
use crate::part::part;

const DRAIN_INTERVAL: Duration = Duration::from_millis(250);
/// Each target transfer costs an election. With only a few at a time, the shard's other I/O flows on.
const HANDOVERS_AT_ONCE: usize = 16;

part! {
    pub struct Drains {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
    }
}

impl Drains {
    pub async fn run(&self) {
        loop {
            sleep(DRAIN_INTERVAL).await;
            let roster = self.fleet.roster();
            let mut shards = self.fleet.sightings();
            shards.retain(|(shard, sighting)| {
                !roster.is_active(*shard) && sighting.report.targets > 0
            });
            join_all(Vec::from_iter(
                shards.iter().map(|(shard, it)| self.drain(*shard, &it.report)),
            ))
            .await;
        }
    }

    /// Asks each of the shard's targets to hand over. They choose their own successors.
    async fn drain(&self, shard: ShardId, report: &Report) -> Result<()> {
        let placed = self.catalog.all::<Placed>(&format!("{shard}/")).await?;
        let mut held: Vec<_> = placed.into_iter().map(|it| (it.id, it.shards.to_vec())).collect();
        // A replica that is leaving may be the target until its move ends.
        let moves = self.catalog.all::<Move>("").await?.into_iter();
        for Move { id, name, from, .. } in moves.filter(|it| it.from.contains(&shard)) {
            let placed = self.catalog.get::<Volume>(&name).await?.map(|it| it.placement.shards);
            held.push((id, placed.into_iter().flatten().chain(from).collect()));
        }
        let targets = HashSet::<_>::from_iter(report.served.0.iter().map(|it| it.volume));
        held.retain(|(id, _)| targets.contains(id));
        for some in held.chunks(HANDOVERS_AT_ONCE) {
            let roster = self.fleet.roster();
            if roster.is_active(shard) {
                break;
            }
            let mut handovers = Vec::new();
            for (id, shards) in some {
                let mut heirs = shards.clone();
                heirs.retain(|&heir| roster.is_active(heir) && self.fleet.is_up(heir));
                heirs.sort_unstable();
                heirs.dedup();
                // A node of 0.4.0 knows of no drains, so it is told if it has only one way to go.
                let to = match heirs[..] {
                    [] => continue,
                    [heir] => Some(heir),
                    _ => None,
                };
                handovers.push(self.links.request(shard, *id, Op::Transfer { to }, false));
            }
            join_all(handovers).await;
        }
        Ok(())
    }
}
