//! Approving the write-offs that lose nothing. `baton_plan::write_off` says why that is so.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_plan::write_off::Bar;
use baton_proto::NodeId;
use baton_proto::admin::Held;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::calls::Stake;
use crate::catalog::rows::{Node, Rebuilt, RemnantOn, Volume};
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
    // A rebuild of version 18 that went without the node may lack a volume that only it has.
    let rebuilt = controller.catalog.get::<Rebuilt>("").await?;
    if rebuilt.is_some_and(|rebuilt| rebuilt.unlisted.contains(&node.id())) {
        return Ok(());
    }
    let (stakes, held) = (controller.stakes(node).await?, wanted.write_off.held.as_deref());
    let sharing: BTreeSet<_> = stakes.iter().flat_map(|it| &it.shards).map(|it| it.node).collect();
    let others =
        roster.nodes.values().filter(|it| sharing.contains(&it.id()) && it.id() != node.id());
    let if_sound = async |other: &Node| controller.do_drives_work(other).await.then(|| other.id());
    let sound = join_all(others.map(if_sound).collect::<Vec<_>>()).await;
    let sound: BTreeSet<_> = sound.into_iter().flatten().collect();
    for some in stakes.chunks(VOLUMES_AT_ONCE) {
        let checks =
            some.iter().map(|it| is_whole_elsewhere(controller, it, node.id(), held, &sound));
        if join_all(checks.collect::<Vec<_>>()).await.iter().any(|whole| *whole != Ok(true)) {
            return Ok(());
        }
    }
    // This comes last, since a salvage may just have frozen a copy.
    if may_hold_remnant(controller, node).await? {
        return Ok(());
    }
    tracing::warn!(node = node.name, what = wanted.write_off.what, "it is all whole elsewhere");
    controller.approve(&node.name, &wanted).await.map(drop)
}

/// No other copy stands in for a remnant, so only an operator may give that up. The
/// reports tell of those that a restored catalog has forgotten.
async fn may_hold_remnant(controller: &Controller, node: &Node) -> Result<bool> {
    let mut sightings = node.running_shards().filter_map(|shard| controller.fleet.sighting(shard));
    if sightings.any(|it| it.report.remnants.count > 0) {
        return Ok(true);
    }
    Ok(!controller.catalog.all::<RemnantOn>(&format!("{}/", node.id())).await?.is_empty())
}

async fn is_whole_elsewhere(
    controller: &Controller,
    stake: &Stake,
    node: NodeId,
    held: Option<&[Held]>,
    sound: &BTreeSet<NodeId>,
) -> Result<bool> {
    let on_node = stake.shards.iter().filter(|shard| shard.node == node);
    let own: Vec<_> = on_node.map(|&shard| controller.links.copies_on(shard, stake.id)).collect();
    let own: Option<Vec<_>> = join_all(own).await.into_iter().collect();
    // A node that runs has listed its replica by answering that it has none.
    let has_none = own.as_ref().is_some_and(|own| own.iter().all(Vec::is_empty));
    if let Some(held) = held.or(has_none.then_some(&[])) {
        let mut others = Vec::new();
        for &shard in stake.shards.iter().filter(|shard| sound.contains(&shard.node)) {
            let copies = controller.links.copies_on(shard, stake.id).await;
            others.extend(copies.into_iter().flatten().map(|copy| (shard, copy)));
        }
        if let Some(bar) = Bar::of_doubted(stake.id, held, &others) {
            return Ok(bar.is_met_between(&others));
        }
    }
    let bar = match own.iter().flatten().flatten().map(Bar::of_copy).max() {
        Some(bar) => bar,
        None => {
            let volume = controller.catalog.get::<Volume>(&stake.name).await?;
            let Some(volume) = volume.filter(|volume| volume.id == stake.id) else {
                return Ok(false);
            };
            Bar::of_served(&controller.targets.describe(&volume).await?.description.state)
        }
    };
    let mut others = Vec::new();
    for &shard in stake.shards.iter().filter(|shard| sound.contains(&shard.node)) {
        let copies = controller.links.copies_on(shard, stake.id).await;
        others.extend(copies.into_iter().flatten().map(|copy| (shard, copy)));
        if bar.is_met_between(&others) {
            return Ok(true);
        }
    }
    Ok(false)
}
