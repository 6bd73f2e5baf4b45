//! What a controller of version 18 may have left in the catalog.
//!
//! It rebuilt from whichever nodes were up, and gave a deletion to any nodes as a tombstone. So its
//! last rebuild may have left a volume out, or have brought a deleted one back.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_plan::rebuild::v18::is_used_since;
use baton_proto::admin::{Command, Deletion, Done, HeldCopy};
use baton_proto::{Label, NodeId, ReplicaId, ShardId, SnapshotId, VolumeId};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::catalog::rows::{Left, Node, Rebuilt, Snapshot, VolumeName, is_nameless};
use crate::controller::Controller;
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Failure, Result};
use crate::upkeep::leftovers;

const INTERVAL: Duration = Duration::from_secs(1);

/// That the catalog lacks a name proves nothing while nodes that its rebuild lacked may return.
pub async fn check_nothing_is_left_out(deletions: Deletions<'_>) -> Result<()> {
    let awaited = last_rebuild(deletions.catalog).await?.awaited;
    match awaited.into_iter().all(|node| deletions.fleet.roster().is_expelled(node)) {
        true => Ok(()),
        false => Err(Failure::MayBeLeftOut),
    }
}

/// Comes before a deletion from an earlier era erases these copies.
pub async fn check_erasure(
    deletions: Deletions<'_>,
    shard: ShardId,
    copies: &[HeldCopy],
    era: u64,
) -> Result<()> {
    if last_rebuild(deletions.catalog).await?.unlisted.contains(&shard.node) {
        return Err(CONTENDED);
    }
    match copies.iter().find(|it| is_used_since(&it.state, Deletion::Volume(it.volume), era)) {
        Some(HeldCopy { volume, .. }) => {
            let why = format!("volume {volume} has been used since a deletion that it has");
            deletions.continuity.condemn(why).await.and(Err(CONTENDED))
        }
        None => Ok(()),
    }
}

/// For a volume whose row has gone before its log was told.
pub async fn finish_erasure(deletions: Deletions<'_>, id: VolumeId) -> Result<()> {
    let roster = deletions.fleet.roster();
    let nodes = roster.nodes.values().filter(|node| !roster.is_expelled(node.id()));
    let shards: Vec<_> = nodes.flat_map(Node::running_shards).collect();
    match 2 * deletions.erase(id, &shards).await > shards.len() {
        true => Ok(()),
        false => Err(Failure::NoTarget(id.to_string())),
    }
}

/// Tells a volume's log that a rebuild has found it, or a snapshot of it, in use.
pub async fn finish_use(deletions: Deletions<'_>, name: &str) -> Result<()> {
    let numbers = name.split_once('/').and_then(|(a, b)| a.parse().ok().zip(b.parse().ok()));
    let (id, snapshot) = numbers.ok_or_else(|| Failure::BadName(name.to_owned()))?;
    let (snapshot, era) =
        ((snapshot > 0).then_some(SnapshotId(snapshot)), deletions.catalog.era().await?);
    match deletions.catalog.volume(VolumeId(id)).await? {
        Some(volume) => deletions.targets.label(&volume, Label::Used { snapshot, era }).await,
        None => Ok(()),
    }
}

/// The leader's part: takes in each node that the last rebuild went without, once it answers.
pub async fn take_in_absentees(controller: &Controller) {
    loop {
        sleep(INTERVAL).await;
        let Ok(rebuilt) = last_rebuild(&controller.catalog).await else { continue };
        // What fails is looked at afresh in the next round.
        let nodes = rebuilt.behind.union(&rebuilt.unlisted);
        join_all(nodes.map(|&node| take_in(controller, &rebuilt, node))).await;
    }
}

async fn take_in(controller: &Controller, rebuilt: &Rebuilt, id: NodeId) -> Result<()> {
    let (catalog, roster) = (&controller.catalog, controller.fleet.roster());
    let Some(node) = roster.nodes.get(&id) else { return Ok(()) };
    for shard in node.running_shards() {
        let held = leftovers::list(controller, shard).await?;
        let placed = BTreeSet::from_iter(controller.placed_on(node).await?.iter().map(|it| it.id));
        let mut knows_more = rebuilt.awaited.contains(&id);
        for volume in held.into_iter().filter(|volume| !placed.contains(volume)) {
            let mut transaction = catalog.transaction();
            knows_more |= transaction.get::<VolumeName>(&volume.to_string()).await?.is_none();
            transaction.put(&Left { node: id, id: volume });
            transaction.commit().await?;
        }
        if knows_more || has_a_later_history(controller, shard).await? {
            let why = format!("node {} knows more than it does", node.name);
            return controller.continuity.condemn(why).await;
        }
        forget_undone_deletions(controller, shard).await?;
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
async fn has_a_later_history(controller: &Controller, shard: ShardId) -> Result<bool> {
    let mut after = VolumeId::default();
    loop {
        let page = controller.deletions().held_after(shard, after).await?;
        for copy in page.iter().filter(|copy| copy.state.salvages() > 0) {
            let known = controller.registrar.refresh().await?.salvages.get(&copy.volume).copied();
            if known < Some(copy.state.salvages())
                && controller.catalog.volume(copy.volume).await?.is_some()
            {
                return Ok(true);
            }
        }
        let Some(last) = page.last().filter(|last| last.volume > after) else { return Ok(false) };
        after = last.volume;
    }
}

/// A tombstone of what a rebuild has brought back would keep its replica off the shard, and could
/// erase it in the next rebuild.
async fn forget_undone_deletions(controller: &Controller, shard: ShardId) -> Result<()> {
    let (catalog, era) = (&controller.catalog, controller.catalog.era().await?);
    let tombstones = tombstones(controller.deletions(), shard).await?;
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
                Some(it) => controller.targets.describe(&it).await?.description.state.last_member,
                None => continue,
            },
        };
        tracing::warn!(%shard, ?deletion, "it had been deleted, and a rebuild brought it back");
        controller.deletions().command(shard, Command::ForgetDeletion { deletion, up_to }).await?;
    }
    Ok(())
}

/// Each with the era of its deletion.
async fn tombstones(deletions: Deletions<'_>, shard: ShardId) -> Result<Vec<(VolumeId, u64)>> {
    let mut all: Vec<(VolumeId, u64)> = Vec::new();
    loop {
        let after = all.last().map(|last| last.0).unwrap_or_default();
        match deletions.command(shard, Command::Deleted { after }).await? {
            Done::Tombstones(page) if !page.is_empty() => all.extend(page),
            _ => return Ok(all),
        }
    }
}

async fn last_rebuild(catalog: &Catalog) -> Result<Rebuilt> {
    Ok(catalog.get("").await?.unwrap_or_default())
}
