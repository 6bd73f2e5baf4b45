//! The nodes that a rebuild of version 18 went without.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use baton_proto::admin::{Command, Deletion, Done};
use baton_proto::{NodeId, ReplicaId, ShardId, VolumeId};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::catalog::rows::{Left, Rebuilt, Snapshot, VolumeName, is_nameless};
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Result};
use crate::members::{Fleet, Registrar, Targets};
use crate::nodes::stakes::Stakes;
use crate::part::part;
use crate::recovery::Continuity;
use crate::recovery::v18::last_rebuild;
use crate::upkeep::leftovers::Leftovers;

const INTERVAL: Duration = Duration::from_secs(1);

part! {
    pub struct Absentees {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        continuity: Arc<Continuity>,
        deletions: Arc<Deletions>,
        stakes: Arc<Stakes>,
        leftovers: Arc<Leftovers>,
    }
}

impl Absentees {
    /// The leader's part: takes in each node that the last rebuild went without, once it answers.
    pub async fn run(&self) {
        loop {
            sleep(INTERVAL).await;
            let Ok(rebuilt) = last_rebuild(&self.catalog).await else { continue };
            // What fails is looked at afresh in the next round.
            let nodes = rebuilt.behind.union(&rebuilt.unlisted);
            join_all(nodes.map(|&node| self.take_in(&rebuilt, node))).await;
        }
    }

    async fn take_in(&self, rebuilt: &Rebuilt, id: NodeId) -> Result<()> {
        let (catalog, roster) = (&self.catalog, self.fleet.roster());
        let Some(node) = roster.nodes.get(&id) else { return Ok(()) };
        for shard in node.running_shards() {
            let held = self.leftovers.list(shard).await?;
            let placed =
                BTreeSet::from_iter(self.stakes.placed_on(node).await?.iter().map(|it| it.id));
            let mut knows_more = rebuilt.awaited.contains(&id);
            for volume in held.into_iter().filter(|volume| !placed.contains(volume)) {
                let mut transaction = catalog.transaction();
                knows_more |= transaction.get::<VolumeName>(&volume.to_string()).await?.is_none();
                transaction.put(&Left { node: id, id: volume });
                transaction.commit().await?;
            }
            if knows_more || self.has_a_later_history(shard).await? {
                let why = format!("node {} knows more than it does", node.name);
                return self.continuity.condemn(why).await;
            }
            self.forget_undone_deletions(shard).await?;
        }
        let mut transaction = catalog.transaction();
        let row = transaction.get::<Rebuilt>("").await?;
        let mut row = row.filter(|row| row.report == rebuilt.report).ok_or(CONTENDED)?;
        row.unlisted.remove(&id);
        row.behind.remove(&id);
        transaction.put(&row);
        Ok(transaction.commit().await?)
    }

    /// Whether the shard has a copy from a salvage that the catalog lacks.
    async fn has_a_later_history(&self, shard: ShardId) -> Result<bool> {
        let mut after = VolumeId::default();
        loop {
            let page = self.deletions.held_after(shard, after).await?;
            for copy in page.iter().filter(|copy| copy.state.salvages() > 0) {
                let known = self.registrar.refresh().await?.salvages.get(&copy.volume).copied();
                if known < Some(copy.state.salvages())
                    && self.catalog.volume(copy.volume).await?.is_some()
                {
                    return Ok(true);
                }
            }
            let Some(last) = page.last().filter(|last| last.volume > after) else {
                return Ok(false);
            };
            after = last.volume;
        }
    }

    /// A tombstone of what a rebuild has brought back would keep its replica off the shard, and could
    /// erase it in the next rebuild.
    async fn forget_undone_deletions(&self, shard: ShardId) -> Result<()> {
        let (catalog, era) = (&self.catalog, self.catalog.era().await?);
        let tombstones = self.tombstones(shard).await?;
        let snapshots = catalog.all::<Snapshot>("").await?;
        let snapshots = BTreeSet::from_iter(snapshots.iter().map(|it| it.id));
        for (tombstone, _) in tombstones.into_iter().filter(|&(_, dated)| dated < era) {
            let deletion = Deletion::of(tombstone);
            let up_to = match deletion {
                Deletion::Snapshot(id) if snapshots.contains(&id) => ReplicaId::default(),
                Deletion::Snapshot(_) => continue,
                Deletion::SuccessorOf(_) => continue,
                Deletion::Name(id) => match catalog.volume(id).await? {
                    Some(volume) if !is_nameless(&volume.name) => ReplicaId::default(),
                    _ => continue,
                },
                Deletion::Volume(id) => match catalog.volume(id).await? {
                    Some(it) => self.targets.describe(&it).await?.description.state.last_member,
                    None => continue,
                },
            };
            tracing::warn!(%shard, ?deletion, "it had been deleted, and a rebuild brought it back");
            self.deletions.command(shard, Command::ForgetDeletion { deletion, up_to }).await?;
        }
        Ok(())
    }

    /// Each with the era of its deletion.
    async fn tombstones(&self, shard: ShardId) -> Result<Vec<(VolumeId, u64)>> {
        let mut all: Vec<(VolumeId, u64)> = Vec::new();
        loop {
            let after = all.last().map(|last| last.0).unwrap_or_default();
            match self.deletions.command(shard, Command::Deleted { after }).await? {
                Done::Tombstones(page) if !page.is_empty() => all.extend(page),
                _ => return Ok(all),
            }
        }
    }
}
