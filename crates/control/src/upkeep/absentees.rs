//! The nodes that could not tell the last rebuild which volumes they hold, or have deleted.
//!
//! One whose drives hung was connected throughout, so its mark says nothing when they recover.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use baton_api::NodeMode;
use baton_proto::admin::{Command, Deletion, Done};
use baton_proto::{NodeId, Party, ReplicaId, ShardId, VolumeId};
use futures_util::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use super::leftovers;
use crate::catalog::rows::{
    Era, Left, Rebuilt, ReplacedKey, Snapshot, Volume, VolumeName, WRITES_MAX, is_nameless,
};
use crate::controller::Controller;
use crate::failure::{CONTENDED, Failure, Result};
use crate::members::Machine;

const INTERVAL: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);

pub async fn run(controller: &Controller) {
    loop {
        sleep(INTERVAL).await;
        let Ok(Some(rebuilt)) = controller.catalog.get::<Rebuilt>("").await else { continue };
        // What fails is looked at afresh in the next round.
        join_all(rebuilt.unlisted.iter().map(|&node| hear(controller, node))).await;
        let listed = rebuilt.behind.difference(&rebuilt.unlisted).copied();
        drop(clear_tombstones(controller, listed.collect()).await);
    }
}

async fn hear(controller: &Controller, id: NodeId) -> Result<()> {
    let roster = controller.fleet.roster();
    let Some(node) = roster.nodes.get(&id) else { return Ok(()) };
    if !node.running_shards().all(|shard| controller.links.is_responsive(Party::Shard(shard))) {
        return Ok(());
    }
    let mut transaction = controller.catalog.transaction();
    let rebuilt = transaction.get::<Rebuilt>("").await?;
    let Some(mut rebuilt) = rebuilt.filter(|it| it.unlisted.contains(&id)) else { return Ok(()) };
    let lists: Vec<_> = node.running_shards().map(|it| leftovers::list(controller, it)).collect();
    let held = timeout(TIMEOUT, try_join_all(lists)).await.map_err(|_| Failure::TimedOut)??;
    let mut held = BTreeSet::from_iter(held.into_iter().flatten());
    let mut knows_more = !rebuilt.report.missing.is_empty() && node.mode != NodeMode::Removed;
    let party = Machine::Node(id).party();
    let Some(Ok(Done::Recollection(said))) =
        controller.links.command_if_alive(party, Command::Recollect).await
    else {
        return Err(Failure::Silent(node.name.clone()));
    };
    // A node may hear of a revocation sooner than this controller, so the roster is read afterwards.
    let known = controller.registrar.refresh().await?;
    knows_more |= said.revoked.iter().any(|member| !known.revoked.contains(member));
    let mut replaced = said.replaced.iter().map(|(it, key)| ReplacedKey::new(it, (*key).into()));
    knows_more |= replaced.any(|key| !known.replaced.contains(&key));
    for volume in &held {
        knows_more = knows_more
            || controller.catalog.get::<VolumeName>(&volume.to_string()).await?.is_none();
    }
    if knows_more || knows_of_a_salvage(controller, party).await? {
        // Unless it has been rebuilt again meanwhile.
        transaction.commit().await?;
        let why = format!("node {} knows more than it does", node.name);
        return controller.continuity.condemn(why).await;
    }
    // The rebuild could not record its leftovers, and any of them may become a last copy.
    controller.placed_on(node).await?.iter().for_each(|placed| _ = held.remove(&placed.id));
    for some in Vec::from_iter(held).chunks(WRITES_MAX / 2) {
        let mut transaction = controller.catalog.transaction();
        some.iter().for_each(|&volume| transaction.put(&Left { node: id, id: volume }));
        transaction.commit().await?;
    }
    rebuilt.unlisted.remove(&id);
    transaction.put(&rebuilt);
    Ok(transaction.commit().await?)
}

/// Of one that the catalog lacks.
async fn knows_of_a_salvage(controller: &Controller, node: Party) -> Result<bool> {
    let mut after = VolumeId::default();
    loop {
        let answer = controller.links.command_if_alive(node, Command::Salvaged { after }).await;
        let Some(Ok(Done::Salvaged(page))) = answer else { return Err(Failure::TimedOut) };
        let Some(last) = page.last().filter(|last| last.volume > after) else { return Ok(false) };
        after = last.volume;
        let known = controller.registrar.refresh().await?;
        for news in page.iter().filter(|it| known.salvages.get(&it.volume) < Some(&it.count)) {
            let name = controller.catalog.get::<VolumeName>(&news.volume.to_string()).await?;
            if name.is_some_and(|name| !name.deleted) {
                return Ok(true);
            }
        }
    }
}

/// A volume is back if only absent nodes knew of its deletion, and may be in use. Its tombstones must
/// go, or they would keep its replicas off those shards.
async fn clear_tombstones(controller: &Controller, mut nodes: Vec<NodeId>) -> Result<()> {
    let roster = controller.fleet.roster();
    let shards = |id| roster.nodes.get(&id).into_iter().flat_map(|node| node.running_shards());
    nodes.retain(|&id| shards(id).all(|it| controller.links.is_responsive(Party::Shard(it))));
    if nodes.is_empty() {
        return Ok(());
    }
    let mut transaction = controller.catalog.transaction();
    let Some(mut rebuilt) = transaction.get::<Rebuilt>("").await? else { return Ok(()) };
    let count = rebuilt.behind.len();
    let all: Vec<_> = nodes.iter().flat_map(|&id| shards(id)).collect();
    let uncleared = clear_shards(controller, &all).await?;
    rebuilt.behind.retain(|id| !nodes.contains(id) || uncleared.iter().any(|it| it.node == *id));
    if rebuilt.behind.len() < count {
        transaction.put(&rebuilt);
        transaction.commit().await?;
    }
    Ok(())
}

/// Returns those that may still have such a tombstone. The audit of a shard calls it too, since a node
/// that answered the rebuild may have done so from other drives.
pub async fn clear_shards(controller: &Controller, shards: &[ShardId]) -> Result<Vec<ShardId>> {
    let era = controller.catalog.get::<Era>("").await?.unwrap_or_default().number;
    if era == 0 {
        return Ok(Vec::new());
    }
    let lists: Vec<_> = shards.iter().map(|&it| deletions_before(controller, it, era)).collect();
    let lists = join_all(lists).await;
    let names = match lists.iter().flatten().any(|list| !list.is_empty()) {
        true => controller.catalog.all::<VolumeName>("").await?,
        false => Vec::new(),
    };
    let live: HashMap<_, _> = names.iter().filter(|it| !it.deleted).map(|it| (it.id, it)).collect();
    let is_snapshots = |it: &Deletion| matches!(it, Deletion::Snapshot(_));
    let snapshots = match lists.iter().flatten().flatten().any(is_snapshots) {
        true => controller.catalog.all::<Snapshot>("").await?,
        false => Vec::new(),
    };
    let snapshots: BTreeSet<_> =
        snapshots.iter().filter(|it| it.is_taken).map(|it| it.id).collect();
    let (mut uncleared, mut undone) = (Vec::new(), Vec::new());
    for (&shard, list) in shards.iter().zip(lists) {
        uncleared.extend(list.is_err().then_some(shard));
        for deletion in list.unwrap_or_default() {
            if let Deletion::Volume(id) | Deletion::Name(id) = deletion
                && let Some(&row) = live.get(&id)
                && !(deletion == Deletion::Name(id) && is_nameless(&row.name))
            {
                undone.push((shard, deletion, Some(row)));
            } else if matches!(deletion, Deletion::Snapshot(id) if snapshots.contains(&id)) {
                undone.push((shard, deletion, None));
            }
        }
    }
    // All at once, so that a volume with no majority holds up no other.
    let (mut of, mut forgotten) = (Vec::new(), Vec::new());
    for (shard, deletion, row) in undone {
        of.push(shard);
        forgotten.push(timeout(TIMEOUT, forget(controller, shard, deletion, row)));
    }
    let results = of.into_iter().zip(join_all(forgotten).await);
    uncleared.extend(results.filter(|(_, it)| *it != Ok(Ok(()))).map(|(shard, _)| shard));
    Ok(uncleared)
}

async fn deletions_before(
    controller: &Controller,
    shard: ShardId,
    era: u64,
) -> Result<Vec<Deletion>> {
    let (mut all, mut after) = (Vec::new(), VolumeId::default());
    loop {
        let list = Command::Deleted { after };
        let answer = controller.links.command_if_alive(Party::Shard(shard), list).await;
        let Some(Ok(Done::Tombstones(page))) = answer else {
            return Err(Failure::Silent(shard.to_string()));
        };
        let Some(&(last, _)) = page.last().filter(|last| last.0 > after) else { return Ok(all) };
        after = last;
        all.extend(page.iter().filter(|it| it.1 < era).map(|it| Deletion::of(it.0)));
    }
}

/// A deletion is in the catalog before any shard has it. So one is undone if its volume's row is there
/// after the tombstone has been seen.
async fn forget(
    controller: &Controller,
    shard: ShardId,
    deletion: Deletion,
    row: Option<&VolumeName>,
) -> Result<()> {
    let mut up_to = ReplicaId::default();
    if let Some(row) = row {
        let volume = controller.catalog.get::<Volume>(&row.name).await?;
        let volume = volume.filter(|volume| volume.id == row.id).ok_or(CONTENDED)?;
        if let Deletion::Volume(_) = deletion {
            up_to = controller.targets.describe(&volume).await?.description.state.last_member;
        }
    }
    let volume = row.map(|row| row.name.as_str());
    tracing::warn!(%shard, volume, ?deletion, "it had been deleted, and a rebuild brought it back");
    let command = Command::ForgetDeletion { deletion, up_to };
    match controller.links.command_if_alive(Party::Shard(shard), command).await {
        Some(Ok(_)) => Ok(()),
        _ => Err(Failure::Silent(shard.to_string())),
    }
}
