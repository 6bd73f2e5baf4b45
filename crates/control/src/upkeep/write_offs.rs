//! Approving the write-offs that lose nothing. `baton_plan::write_off` says why that is so.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_plan::write_off::Bar;
use baton_proto::{NodeId, ShardId};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::catalog::rows::{Node, Placed, Volume};
use crate::controller::Controller;
use crate::failure::Result;
use crate::members::Wanted;

const INTERVAL: Duration = Duration::from_millis(250);
const VOLUMES_AT_ONCE: usize = 32;

pub async fn run(controller: &Controller) {
    loop {
        sleep(INTERVAL).await;
        // What fails is looked at afresh in the next round.
        join_all(controller.write_offs.all().into_iter().map(|it| consider(controller, it))).await;
    }
}

async fn consider(controller: &Controller, wanted: Wanted) -> Result<()> {
    let roster = controller.fleet.roster();
    // A catalog that has lost the node has lost its volumes too.
    let Some(node) = roster.nodes.get(&wanted.from.node) else { return Ok(()) };
    let placed = controller.placed_on(node).await?;
    let sharing: BTreeSet<_> = placed.iter().flat_map(|it| it.shards).map(|it| it.node).collect();
    let others =
        roster.nodes.values().filter(|it| sharing.contains(&it.id()) && it.id() != node.id());
    let if_sound = async |other: &Node| controller.do_drives_work(other).await.then(|| other.id());
    let sound = join_all(others.map(if_sound).collect::<Vec<_>>()).await;
    let sound: BTreeSet<_> = sound.into_iter().flatten().collect();
    for some in placed.chunks(VOLUMES_AT_ONCE) {
        let checks = some.iter().map(|it| is_whole_elsewhere(controller, it, node.id(), &sound));
        if join_all(checks.collect::<Vec<_>>()).await.iter().any(|whole| *whole != Ok(true)) {
            return Ok(());
        }
    }
    tracing::warn!(node = node.name, what = wanted.write_off.what, "it is all whole elsewhere");
    controller.approve(node, &wanted).await.map(drop)
}

async fn is_whole_elsewhere(
    controller: &Controller,
    placed: &Placed,
    node: NodeId,
    sound: &BTreeSet<NodeId>,
) -> Result<bool> {
    let copies_on =
        async |shard: ShardId| controller.copies_on(shard, placed.id).await.unwrap_or_default();
    let own = placed.shards.into_iter().find(|shard| shard.node == node);
    let own = copies_on(own.expect("it is placed on the node")).await;
    let bar = match own.iter().find(|copy| !copy.is_set_aside) {
        Some(copy) => Bar::of_copy(copy),
        None => {
            let Some(volume) = controller.catalog.get::<Volume>(&placed.name).await? else {
                return Ok(false);
            };
            Bar::of_served(&controller.targets.describe(&volume).await?.description.state)
        }
    };
    for shard in placed.shards.into_iter().filter(|shard| sound.contains(&shard.node)) {
        if copies_on(shard).await.iter().any(|copy| bar.is_met_by(copy)) {
            return Ok(true);
        }
    }
    Ok(false)
}
