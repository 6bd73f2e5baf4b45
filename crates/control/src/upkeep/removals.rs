//! Marking a node as removed, once nothing is placed on it and nothing needs what it holds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use baton_api::NodeMode;
use baton_plan::moves as plan;
use baton_proto::{Identity, Role, ShardId, VolumeId};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::catalog::rows::{Left, Move, Node, Placed, RemnantOn, VolumeName};
use crate::failure::Result;
use crate::members::{Fleet, Registrar};
use crate::nodes::losses::Losses;
use crate::part::part;
use crate::upkeep::leftovers::Leftovers;

const INTERVAL: Duration = Duration::from_millis(200);
const HELD_UP_INTERVAL: Duration = Duration::from_secs(1);
const NEEDED_BY_MAX: usize = 16;
/// A shard whose flush has taken this long is no longer waited for.
const STUCK_FLUSH_US: u32 = 10_000_000;

part! {
    pub struct Removals {
        catalog: Catalog,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        leftovers: Arc<Leftovers>,
        losses: Arc<Losses>,
    }
}

impl Removals {
    pub async fn run(&self) {
        loop {
            sleep(INTERVAL).await;
            let roster = self.fleet.roster();
            let removing = || roster.nodes.values().filter(|node| node.mode == NodeMode::Removing);
            // What fails is looked at afresh in the next round.
            join_all(removing().map(|node| self.complete_removal(node)).collect::<Vec<_>>()).await;
            if removing().any(|node| !node.needed_by.is_empty()) {
                sleep(HELD_UP_INTERVAL).await;
            }
        }
    }

    async fn complete_removal(&self, node: &Node) -> Result<()> {
        // The row is read first. Nothing can be placed on the node unless that changes, and then the
        // commit fails, even if it has been changed back.
        let mut transaction = self.catalog.transaction();
        let is_current = transaction.get::<Node>(&node.name).await?.as_ref() == Some(node);
        if !is_current || !self.is_vacated(node).await? {
            return Ok(());
        }
        // It may hold replicas that a catalog from a backup has yet to learn of.
        join_all(node.running_shards().map(|shard| self.leftovers.clear(shard))).await;
        if !self.is_vacated(node).await? {
            return Ok(());
        }
        let needed_by = self.volumes_that_need(node).await?;
        let mode = if needed_by.is_empty() { NodeMode::Removed } else { NodeMode::Removing };
        let next = Node { mode, needed_by, ..node.clone() };
        if next != *node {
            transaction.put(&next);
            self.registrar.commit(transaction).await?;
            tracing::info!(node = node.name, %mode, needed_by = ?next.needed_by, "vacated");
        }
        Ok(())
    }

    /// Whatever an audit has left on a node may be the only copy of some write: a remnant, or a
    /// leftover of a volume that is not whole.
    async fn volumes_that_need(&self, node: &Node) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        if self.fleet.roster().revoked.contains(&Identity::new(Role::Node, &node.name)) {
            return Ok(names);
        }
        let (up, down): (Vec<_>, Vec<_>) =
            node.running_shards().partition(|&shard| self.fleet.is_up(shard));
        if !down.is_empty() {
            let at_risk = self.losses.without(node, BTreeSet::new()).await?;
            names.extend(at_risk.first.into_iter().take(NEEDED_BY_MAX));
        }
        for shard in up {
            let held = match (self.leftovers.list(shard).await, self.fleet.sighting(shard)) {
                (Err(_), Some(seen)) if seen.report.health.flush_us >= STUCK_FLUSH_US => {
                    let mut held = seen.report.remnants.first.clone();
                    held.extend(self.needed_by_the_catalog(shard).await?);
                    held
                }
                (listed, _) => listed?,
            };
            for id in held {
                if names.len() >= NEEDED_BY_MAX {
                    break;
                }
                let row = self.catalog.get::<VolumeName>(&id.to_string()).await?;
                names.extend(row.filter(|row| !row.deleted).map(|row| row.name));
            }
        }
        Ok(names)
    }

    /// For a shard that can't commit, and so neither lists nor erases anything.
    async fn needed_by_the_catalog(&self, shard: ShardId) -> Result<Vec<VolumeId>> {
        let (catalog, prefix) = (&self.catalog, format!("{}/", shard.node));
        let mut ids =
            Vec::from_iter(catalog.all::<RemnantOn>(&prefix).await?.iter().map(|it| it.id));
        for Left { id, .. } in catalog.all(&prefix).await? {
            if ids.len() >= NEEDED_BY_MAX {
                break;
            }
            if !matches!(self.leftovers.leftover_as_of(id, shard).await, Ok(Some(_))) {
                ids.push(id);
            }
        }
        Ok(ids)
    }

    async fn is_vacated(&self, node: &Node) -> Result<bool> {
        let placed = self.catalog.page::<Placed>(&format!("{}/", node.id()), None, 1).await?;
        let moves =
            if placed.is_empty() { self.catalog.all::<Move>("").await? } else { Vec::new() };
        Ok(plan::is_vacated(node.id(), !placed.is_empty(), moves.iter().map(Move::shards)))
    }
}
