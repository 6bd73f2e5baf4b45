//! Moving targets off nodes that are drained.

use std::time::Duration;

use baton_proto::{Op, ShardId, VolumeId};
use futures_util::future::join_all;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use crate::catalog::rows::{Move, Placed, Volume};
use crate::controller::Controller;
use crate::failure::Result;

const DRAIN_INTERVAL: Duration = Duration::from_millis(250);
/// Each target transfer costs an election. With only a few at a time, the shard's other I/O flows on.
const HANDOVERS_AT_ONCE: usize = 16;

pub async fn run(controller: &Controller) {
    loop {
        sleep(DRAIN_INTERVAL).await;
        let roster = controller.fleet.roster();
        let mut shards = controller.fleet.sightings();
        shards.retain(|(shard, sighting)| !roster.is_active(*shard) && sighting.report.targets > 0);
        join_all(shards.into_iter().map(|(shard, _)| drain(controller, shard))).await;
    }
}

/// Asks each of the shard's replicas to hand over. Those that aren't targets just say so.
async fn drain(controller: &Controller, shard: ShardId) -> Result<()> {
    let placed = controller.catalog.all::<Placed>(&format!("{shard}/")).await?;
    let mut held: Vec<_> = placed.into_iter().map(|it| (it.id, it.shards.to_vec())).collect();
    // A replica that is leaving may be the target until its move ends.
    let moves = controller.catalog.all::<Move>("").await?.into_iter();
    for Move { id, name, from, .. } in moves.filter(|it| it.from.contains(&shard)) {
        let placed = controller.catalog.get::<Volume>(&name).await?.map(|it| it.placement.shards);
        held.push((id, placed.into_iter().flatten().chain(from).collect()));
    }
    for some in held.chunks(HANDOVERS_AT_ONCE) {
        let roster = controller.fleet.roster();
        if roster.is_active(shard) {
            break;
        }
        let mut handovers = Vec::new();
        for (id, shards) in some {
            let mut heirs = shards.clone();
            heirs.retain(|&heir| roster.is_active(heir) && controller.fleet.is_up(heir));
            let heir = heirs.choose(&mut rand::rng());
            handovers.extend(heir.map(|&heir| transfer(controller, *id, shard, heir)));
        }
        join_all(handovers).await;
    }
    Ok(())
}

async fn transfer(controller: &Controller, volume: VolumeId, from: ShardId, to: ShardId) {
    controller.links.request(from, volume, Op::Transfer { to: Some(to) }, false).await;
}
