//! Approving the write-offs that lose nothing. `baton_plan::write_off` says why that is so.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use baton_plan::write_off::Bar;
use baton_proto::NodeId;
use baton_proto::admin::Held;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::catalog::rows::{Node, Rebuilt, RemnantOn, Volume};
use crate::failure::Result;
use crate::members::{Fleet, Links, Targets, Wanted, WriteOffs};
use crate::nodes::drives::Drives;
use crate::nodes::stakes::{Stake, Stakes};
use crate::part::part;

const INTERVAL: Duration = Duration::from_millis(250);
const VOLUMES_AT_ONCE: usize = 32;

part! {
    pub struct Approvals {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        write_offs: Arc<WriteOffs>,
        stakes: Arc<Stakes>,
        drives: Arc<Drives>,
    }
}

impl Approvals {
    pub async fn run(&self) {
        loop {
            sleep(INTERVAL).await;
            // What fails is looked at afresh in the next round.
            join_all(self.write_offs.all().into_iter().map(|it| self.consider(it))).await;
        }
    }

    async fn consider(&self, wanted: Wanted) -> Result<()> {
        let roster = self.fleet.roster();
        // A catalog that has lost the node has lost its volumes too.
        let Some(node) = roster.nodes.get(&wanted.from.node) else { return Ok(()) };
        // A rebuild of version 18 that went without the node may lack a volume that only it has.
        let rebuilt = self.catalog.get::<Rebuilt>("").await?;
        if rebuilt.is_some_and(|rebuilt| rebuilt.unlisted.contains(&node.id())) {
            return Ok(());
        }
        let (stakes, held) = (self.stakes.of(node).await?, wanted.write_off.held.as_deref());
        let sharing: BTreeSet<_> =
            stakes.iter().flat_map(|it| &it.shards).map(|it| it.node).collect();
        let others =
            roster.nodes.values().filter(|it| sharing.contains(&it.id()) && it.id() != node.id());
        let if_sound =
            async |other: &Node| self.drives.do_all_work(other).await.then(|| other.id());
        let sound = join_all(others.map(if_sound).collect::<Vec<_>>()).await;
        let sound: BTreeSet<_> = sound.into_iter().flatten().collect();
        for some in stakes.chunks(VOLUMES_AT_ONCE) {
            let checks = some.iter().map(|it| self.is_whole_elsewhere(it, node.id(), held, &sound));
            if join_all(checks.collect::<Vec<_>>()).await.iter().any(|whole| *whole != Ok(true)) {
                return Ok(());
            }
        }
        // This comes last, since a salvage may just have frozen a copy.
        if self.may_hold_remnant(node).await? {
            return Ok(());
        }
        tracing::warn!(node = node.name, what = wanted.write_off.what, "it is all whole elsewhere");
        self.drives.approve(&node.name, &wanted).await.map(drop)
    }

    /// No other copy stands in for a remnant, so only an operator may give that up. The
    /// reports tell of those that a restored catalog has forgotten.
    async fn may_hold_remnant(&self, node: &Node) -> Result<bool> {
        let mut sightings = node.running_shards().filter_map(|shard| self.fleet.sighting(shard));
        if sightings.any(|it| it.report.remnants.count > 0) {
            return Ok(true);
        }
        Ok(!self.catalog.all::<RemnantOn>(&format!("{}/", node.id())).await?.is_empty())
    }

    async fn is_whole_elsewhere(
        &self,
        stake: &Stake,
        node: NodeId,
        held: Option<&[Held]>,
        sound: &BTreeSet<NodeId>,
    ) -> Result<bool> {
        let on_node = stake.shards.iter().filter(|shard| shard.node == node);
        let own: Vec<_> = on_node.map(|&shard| self.links.copies_on(shard, stake.id)).collect();
        let own: Option<Vec<_>> = join_all(own).await.into_iter().collect();
        // A node that runs has listed its replica by answering that it has none.
        let has_none = own.as_ref().is_some_and(|own| own.iter().all(Vec::is_empty));
        if let Some(held) = held.or(has_none.then_some(&[])) {
            let mut others = Vec::new();
            for &shard in stake.shards.iter().filter(|shard| sound.contains(&shard.node)) {
                let copies = self.links.copies_on(shard, stake.id).await;
                others.extend(copies.into_iter().flatten().map(|copy| (shard, copy)));
            }
            if let Some(bar) = Bar::of_doubted(stake.id, held, &others) {
                return Ok(bar.is_met_between(&others));
            }
        }
        let bar = match own.iter().flatten().flatten().map(Bar::of_copy).max() {
            Some(bar) => bar,
            None => {
                let volume = self.catalog.get::<Volume>(&stake.name).await?;
                let Some(volume) = volume.filter(|volume| volume.id == stake.id) else {
                    return Ok(false);
                };
                Bar::of_served(&self.targets.describe(&volume).await?.description.state)
            }
        };
        let mut others = Vec::new();
        for &shard in stake.shards.iter().filter(|shard| sound.contains(&shard.node)) {
            let copies = self.links.copies_on(shard, stake.id).await;
            others.extend(copies.into_iter().flatten().map(|copy| (shard, copy)));
            if bar.is_met_between(&others) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
