//! What would be lost with a node or a drive, by the catalog's records. The [`Judge`] decides.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use baton_api as api;
use baton_plan::release::Evidence;
use baton_proto::admin::{Command, Done};
use baton_proto::{DiskId, NodeId, Party, ShardId, State, VolumeId};
use futures_util::future::join_all;

use crate::catalog::Catalog;
use crate::catalog::rows::Node;
use crate::failure::{Failure, Result, known};
use crate::members::{Fleet, Links, Targets, Versions};
use crate::nodes::judge::{Judge, Loss, Records};
use crate::nodes::stakes::{ASKED_AT_ONCE, Stake, Stakes};
use crate::part::part;
use crate::problems::named;

/// How long one call waits for copies to be read through.
pub const READING_WAIT: Duration = Duration::from_secs(2);

part! {
    pub struct Losses {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        versions: Arc<Versions>,
        stakes: Arc<Stakes>,
    }
}

impl Losses {
    pub fn judge<'a>(&'a self, node: NodeId, loss: Loss<'a>) -> Judge<'a, Self> {
        Judge::new(&self.links, &self.fleet, self, node, loss)
    }

    pub fn evidence_for(&self, cause: u64) -> Evidence {
        Evidence::best(self.versions.in_force(), cause)
    }

    /// The first volumes found that can't do without the node. It has no voter of the `exempt` ones.
    pub async fn without(&self, node: &Node, exempt: BTreeSet<VolumeId>) -> Result<api::Sample> {
        let obstacles = self.judge(node.id(), Loss::Node).but_for(exempt).known().await?;
        Ok(named(&self.catalog, &obstacles.volumes().into()).await)
    }

    /// As [`without`](Self::without), and rot can't hide a loss: the other copies are read first.
    pub async fn surely_without(
        &self,
        node: &Node,
        exempt: BTreeSet<VolumeId>,
    ) -> Result<api::Sample> {
        let judge = self.judge(node.id(), Loss::Node).but_for(exempt);
        let obstacles = judge.surely(self.evidence_for(node.id().0), READING_WAIT).await?;
        match obstacles.only_unread() {
            Some(unread) => Err(Failure::Rereading(node.name.clone(), unread)),
            None => Ok(named(&self.catalog, &obstacles.volumes().into()).await),
        }
    }

    /// The volumes whose voter on the node is still the one on a disk of its `former` machine. The present
    /// machine has helped to commit nothing of theirs.
    pub async fn left_with(&self, node: &Node, former: IpAddr) -> Result<BTreeSet<VolumeId>> {
        let (disks, mut left) = (&node.former_disks.0, BTreeSet::new());
        if disks.iter().all(|(address, _)| *address != former) {
            return Ok(left);
        }
        let judge = self.judge(node.id(), Loss::Node).with_patience(Duration::ZERO);
        let witnesses = judge.witnesses().await;
        let if_left = async |stake: &Stake| {
            let others = judge.find(stake, &witnesses, Evidence::Known).await.others;
            let (shard, voters) = others.sure_voter()?;
            let question = Command::HeldCopies { after: VolumeId(stake.id.0.saturating_sub(1)) };
            let answer = self.links.command_if_alive(Party::Shard(shard), question).await;
            let Done::HeldCopies(held) = answer?.ok()? else { return None };
            let state = held.into_iter().find(|it| it.volume == stake.id && !it.is_remnant)?.state;
            let is_former = |id| {
                state.members.iter().any(|it| it.id == id && disks.contains(&(former, it.disk)))
            };
            let own = voters.iter().filter(|(_, on)| *on == node.id());
            // A voter that has missed a move knows nothing of what the later ones have done.
            let is_current =
                self.catalog.volume(stake.id).await.ok()??.placement == state.placement;
            (is_current && own.map(|&(id, _)| is_former(id)).min()?).then_some(stake.id)
        };
        for some in self.stakes.of(node).await?.chunks(ASKED_AT_ONCE) {
            left.extend(
                join_all(Vec::from_iter(some.iter().map(if_left))).await.into_iter().flatten(),
            );
        }
        Ok(left)
    }

    fn node(&self, id: NodeId) -> Result<Node> {
        known(self.fleet.roster().nodes.get(&id).cloned(), "node", &id.to_string())
    }
}

impl Records for Losses {
    fn shards_in_use(&self) -> BTreeMap<ShardId, DiskId> {
        let roster = self.fleet.roster();
        let nodes = roster.nodes_in_use().filter(|it| !roster.is_revoked(it));
        let disk = |shard| roster.shard(shard).map(|it| it.disk).unwrap_or_default();
        nodes.flat_map(Node::running_shards).map(|shard| (shard, disk(shard))).collect()
    }

    async fn stakes(&self, node: NodeId) -> Result<Vec<Stake>> {
        self.stakes.of(&self.node(node)?).await
    }

    async fn remnants(&self, node: NodeId) -> Result<BTreeSet<VolumeId>> {
        self.stakes.remnants_on(&self.node(node)?).await
    }

    async fn shards_of(&self, volume: VolumeId) -> BTreeSet<ShardId> {
        let volume = self.catalog.volume(volume).await.ok().flatten().into_iter();
        volume.flat_map(|it| it.placement.shards.into_iter().chain(it.leaving)).collect()
    }

    async fn served(&self, volume: VolumeId) -> Option<State> {
        let volume = self.catalog.volume(volume).await.ok()??;
        Some(self.targets.describe(&volume).await.ok()?.description.state)
    }

    async fn has_data(&self, volume: VolumeId) -> Result<bool> {
        Ok(self.catalog.volume(volume).await?.is_some_and(|it| it.founders.is_none()))
    }
}
