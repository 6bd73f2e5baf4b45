//! Which volumes a node may have copies of, and whether it may be given more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_proto::{ShardId, VolumeId};

use crate::catalog::rows::{
    Left, Move, Node, Placed, RemnantOn, RosterVersion, Volume, VolumeName,
};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{CONTENDED, Result};
use crate::members::{Fleet, Registrar, Roster};
use crate::part::part;

/// How many volumes a drain asks at a time whether they can spare the node.
pub const ASKED_AT_ONCE: usize = 256;

/// A volume that a node may have a copy of.
pub struct Stake {
    pub id: VolumeId,
    pub name: String,
    /// Where it is placed, where it is moving from, and where on that node it may have been left.
    pub shards: BTreeSet<ShardId>,
}

part! {
    pub struct Stakes {
        catalog: Catalog,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
    }
}

impl Stakes {
    pub async fn placed_on(&self, node: &Node) -> Result<Vec<Placed>> {
        Ok(self.catalog.all(&format!("{}/", node.id())).await?)
    }

    pub async fn count_placed_on(&self, node: &Node) -> Result<u64> {
        Ok(self.catalog.count::<Placed>(&format!("{}/", node.id())).await?)
    }

    /// A replica that is being moved is placed elsewhere already, but it votes until the move ends.
    /// The tables are read in the order in which a copy passes through them, so none is missed.
    pub async fn of(&self, node: &Node) -> Result<Vec<Stake>> {
        let placed = self.placed_on(node).await?.into_iter();
        let mut all: Vec<_> = placed.map(|it| (it.id, it.name, it.shards.to_vec())).collect();
        for Move { id, name, from, to } in self.catalog.all("").await? {
            let mut shards = [from, to].concat();
            // A move does not name the replicas that stay where they are.
            if shards.iter().any(|shard| shard.node == node.id()) {
                let volume = self.catalog.get::<Volume>(&name).await?.filter(|it| it.id == id);
                shards.extend(volume.into_iter().flat_map(|it| it.placement.shards));
            }
            all.push((id, name, shards));
        }
        for Left { id, .. } in self.catalog.all(&format!("{}/", node.id())).await? {
            let name = self.catalog.get::<VolumeName>(&id.to_string()).await?;
            if let Some(VolumeName { name, deleted: false, .. }) = name {
                let volume: Volume = self.catalog.get(&name).await?.ok_or(CONTENDED)?;
                let shards = volume.placement.shards.into_iter().chain(volume.leaving);
                all.push((id, name, shards.chain(node.running_shards()).collect()));
            }
        }
        let mut stakes = BTreeMap::new();
        for (id, name, shards) in all {
            let stake = stakes.entry(id).or_insert(Stake { id, name, shards: BTreeSet::new() });
            stake.shards.extend(shards);
        }
        let is_own = |stake: &Stake| stake.shards.iter().any(|shard| shard.node == node.id());
        Ok(stakes.into_values().filter(is_own).collect())
    }

    /// No other copy stands in for a remnant, so only an operator may give that up. The
    /// reports tell of those that a restored catalog has forgotten.
    pub async fn remnants_on(&self, node: &Node) -> Result<BTreeSet<VolumeId>> {
        let rows = self.catalog.all::<RemnantOn>(&format!("{}/", node.id())).await?;
        let sightings = node.running_shards().filter_map(|shard| self.fleet.sighting(shard));
        let reported = sightings.flat_map(|it| it.report.remnants.first.clone());
        Ok(reported.chain(rows.iter().map(|it| it.id)).collect())
    }

    /// Comes before the check that a node's copies can go. That counts on other nodes' copies, which a
    /// revocation may be giving up meanwhile. Whichever of the two commits second must check again.
    pub async fn begin_giving_up(&self, transaction: &mut Transaction) -> Result<Arc<Roster>> {
        transaction.get::<RosterVersion>("").await?;
        self.registrar.refresh().await
    }

    pub async fn give_up(&self, transaction: Transaction) -> Result<()> {
        self.registrar.commit(transaction).await.map(drop)
    }

    /// The placer may have yet to hear of a removal, and nothing moves a replica off a node whose
    /// removal is complete. So the transaction commits only while these shards' nodes are to stay.
    pub async fn check_staying(
        &self,
        transaction: &mut Transaction,
        shards: &[ShardId],
    ) -> Result<()> {
        let roster = self.fleet.roster();
        let names: Vec<_> = shards.iter().map(|&shard| roster.node_name(shard)).collect();
        if transaction.get_each::<Node>(&names).await?.iter().flatten().all(Node::is_staying) {
            return Ok(());
        }
        self.registrar.refresh().await?;
        Err(CONTENDED)
    }
}
