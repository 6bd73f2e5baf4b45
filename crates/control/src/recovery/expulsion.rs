//! What a rebuild of the catalog would lose with the nodes that it can't hear, by its survey.
//! The [`Judge`] decides, as it does while there is a catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_plan::rebuild::{Attendance, Contents, Obstacle, Standing};
use baton_plan::release::Evidence;
use baton_proto::{DiskId, NodeId, ShardId, State, Version, VolumeId};
use futures_util::future::try_join_all;

use crate::catalog::rows::RemnantOn;
use crate::failure::Result;
use crate::members::{Fleet, Links};
use crate::nodes::judge::{Judge, Loss, Records};
use crate::nodes::stakes::Stake;

/// How long one try waits for copies to be read through. A volume that has no target begins only after
/// three seconds.
const READING_WAIT: Duration = Duration::from_secs(5);

pub struct Survey<'a> {
    pub attendance: &'a Attendance,
    pub contents: &'a Contents,
    /// By the deposits, and by what is left of the catalog.
    pub remnants: &'a [RemnantOn],
}

impl Survey<'_> {
    /// `None` if the cluster can do without all of these nodes.
    pub async fn obstacle_to_expelling(
        &self,
        links: &Links,
        fleet: &Fleet,
        nodes: &BTreeSet<NodeId>,
        version: Version,
    ) -> Result<Option<Obstacle>> {
        let judge = async |&node: &NodeId| {
            let judge = Judge::new(links, fleet, self, node, Loss::Node);
            judge.surely(Evidence::best(version, node.0), READING_WAIT).await
        };
        let mut found = try_join_all(Vec::from_iter(nodes.iter().map(judge))).await?;
        found.retain(|it| !it.is_empty());
        Ok(match found.iter().map(|it| it.only_unread()).sum() {
            Some(0) => None,
            Some(unread) => Some(Obstacle::Unread(nodes.clone(), unread)),
            None => Some(Obstacle::LastCopies(nodes.clone())),
        })
    }

    /// A node that waits for a write-off can't show its remnants, so the catalog would lack their snapshots.
    pub fn hidden_remnants(&self) -> Option<Obstacle> {
        let mut keepers = self.attendance.silent();
        keepers.retain(|&node| !self.remnants_on(node).is_empty());
        (!keepers.is_empty()).then_some(Obstacle::Unreadable(keepers))
    }

    fn remnants_on(&self, node: NodeId) -> BTreeSet<VolumeId> {
        let recorded = self.remnants.iter().filter(|it| it.node == node).map(|it| it.id);
        let mut all = self.contents.sources_on(node);
        all.extend(recorded.filter(|id| !self.contents.deleted.contains_key(id)));
        all
    }

    fn shards(&self, id: VolumeId) -> BTreeSet<ShardId> {
        let volume = self.contents.volumes.get(&id).into_iter();
        volume.flat_map(|it| it.leaving.iter().copied().chain(it.state.placement.shards)).collect()
    }
}

impl Records for Survey<'_> {
    fn shards_in_use(&self) -> BTreeMap<ShardId, DiskId> {
        self.attendance.expected().clone()
    }

    async fn stakes(&self, node: NodeId) -> Result<Vec<Stake>> {
        let volumes = self.contents.volumes.iter();
        let all =
            volumes.map(|(&id, it)| Stake { id, name: it.name.clone(), shards: self.shards(id) });
        Ok(all.filter(|stake| stake.shards.iter().any(|it| it.node == node)).collect())
    }

    async fn remnants(&self, node: NodeId) -> Result<BTreeSet<VolumeId>> {
        Ok(self.remnants_on(node))
    }

    async fn shards_of(&self, volume: VolumeId) -> BTreeSet<ShardId> {
        self.shards(volume)
    }

    async fn served(&self, volume: VolumeId) -> Option<State> {
        let volume = &self.contents.volumes[&volume];
        (volume.standing == Standing::Served).then(|| volume.state.clone())
    }

    async fn has_data(&self, volume: VolumeId) -> Result<bool> {
        Ok(self.contents.volumes[&volume].standing != Standing::Unfounded)
    }
}
