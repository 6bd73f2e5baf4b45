//! Replicas that a shard holds, though the catalog does not place them there.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use baton_proto::admin::{Command, DELETED, Done};
use baton_proto::{Party, ShardId, VolumeId};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use crate::catalog::Catalog;
use crate::catalog::rows::{Left, Placed, Volume, VolumeName};
use crate::copies::Copies;
use crate::deletions::Deletions;
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Links, Targets};
use crate::part::part;
use crate::recovery::Continuity;
use crate::upkeep::moves::record_placement;

const TIMEOUT: Duration = Duration::from_secs(10);
/// A node that returns after its replicas were rebuilt has thousands.
const AT_ONCE: usize = 32;

part! {
    pub struct Leftovers {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        continuity: Arc<Continuity>,
        deletions: Arc<Deletions>,
        copies: Arc<Copies>,
    }
}

impl Leftovers {
    /// Removes the shard's leftovers, and says whether none remains.
    pub async fn clear(&self, shard: ShardId) -> bool {
        timeout(TIMEOUT, self.try_to_clear(shard)).await == Ok(Ok(true))
    }

    async fn try_to_clear(&self, shard: ShardId) -> Result<bool> {
        let held = self.list(shard).await?;
        let placed = self.catalog.all::<Placed>(&format!("{shard}/")).await?;
        let placed: HashSet<_> = placed.into_iter().map(|placed| placed.id).collect();
        let strays = held.into_iter().filter(|id| !placed.contains(id));
        let removals = stream::iter(strays).map(|id| self.remove_if_leftover(id, shard));
        let are_gone: Vec<_> = removals.buffer_unordered(AT_ONCE).collect().await;
        let left = stream::iter(self.catalog.all::<Left>(&format!("{}/", shard.node)).await?);
        let forget = |left| async move { self.copies.forget_left(&left).await };
        left.map(forget).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        Ok(!are_gone.contains(&false))
    }

    async fn remove_if_leftover(&self, id: VolumeId, shard: ShardId) -> bool {
        let Ok(Some((salvages, as_of))) = self.leftover_as_of(id, shard).await else {
            return false;
        };
        tracing::info!(%shard, volume = %id, "removing a leftover replica");
        if as_of == DELETED {
            return self.deletions.erase(id, &[shard]).await > 0;
        }
        self.deletions.remove_replicas(id, salvages, as_of, &[shard]).await;
        true
    }

    /// A replica is a leftover if its volume has been deleted, or is whole without it. If so, this
    /// returns the history and the version of the placement that show it. A placement that is newer
    /// than the catalog's, as after a restore, is recorded on the way.
    pub async fn leftover_as_of(&self, id: VolumeId, shard: ShardId) -> Result<Option<(u16, u64)>> {
        let name = match self.catalog.get::<VolumeName>(&id.to_string()).await? {
            Some(VolumeName { deleted: false, name, .. }) => name,
            Some(_) => return Ok(Some((0, DELETED))),
            None => {
                // A volume is in the catalog before any node has it, and its name's row outlives it.
                let node = self.fleet.roster().node_name(shard);
                self.continuity.condemn(format!("node {node} knows more than it does")).await?;
                return Ok(None);
            }
        };
        let mut transaction = self.catalog.transaction();
        let volume = transaction.get::<Volume>(&name).await?;
        let Some(mut volume) =
            volume.filter(|v| v.id == id && !v.placement.shards.contains(&shard))
        else {
            return Ok(None);
        };
        let description = self.targets.describe(&volume).await?.description;
        if description.state.placement.version > volume.placement.version {
            record_placement(&mut transaction, &mut volume, description.state.placement);
            transaction.commit().await?;
            return Ok(None);
        }
        let as_of = (description.state.salvages(), volume.placement.version);
        Ok(description.has_come_to(&volume.placement).then_some(as_of))
    }

    pub async fn list(&self, shard: ShardId) -> Result<Vec<VolumeId>> {
        let mut held = Vec::new();
        loop {
            let list = Command::List { after: held.last().copied().unwrap_or_default() };
            match self.links.command_if_alive(Party::Shard(shard), list).await {
                Some(Ok(Done::Volumes(page))) if page.is_empty() => return Ok(held),
                Some(Ok(Done::Volumes(page))) => held.extend(page),
                _ => return Err(Failure::Silent(shard.to_string())),
            }
        }
    }
}
