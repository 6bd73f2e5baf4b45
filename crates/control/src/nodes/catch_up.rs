//! Whether a node has caught up. A replica can't know what it has missed, so each volume's target is asked.

use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api as api;
use baton_proto::{Condition, NodeId, ShardId};
use futures_util::future::try_join_all;

use crate::catalog::Catalog;
use crate::catalog::rows::{Node, Volume};
use crate::failure::Result;
use crate::members::{Fleet, Targets};
use crate::nodes::stakes::{ASKED_AT_ONCE, Stake, Stakes};
use crate::part::part;

/// After this long, a call leaves the other volumes to the next, and so ends well within its time.
const ASKING_TIME: Duration = Duration::from_secs(1);

part! {
    pub struct CatchUps {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        stakes: Arc<Stakes>,
    }
}

impl CatchUps {
    pub async fn check(&self, name: &str, from_id: u64) -> Result<api::CatchUp> {
        let node: Node = self.catalog.known("node", name).await?;
        let (stakes, began) = (self.stakes.of(&node).await?, Instant::now());
        let mut rest = &stakes[stakes.partition_point(|it| it.id.0 < from_id)..];
        let mut behind = Vec::new();
        while !rest.is_empty() && behind.is_empty() && began.elapsed() < ASKING_TIME {
            let some;
            (some, rest) = rest.split_at(rest.len().min(ASKED_AT_ONCE));
            let asked: Vec<_> = some.iter().map(|it| self.is_behind(node.id(), it)).collect();
            let answers = try_join_all(asked).await?.into_iter().zip(some);
            behind.extend(answers.filter_map(|(is_behind, stake)| is_behind.then_some(stake)));
        }
        let next = behind.first().copied().or(rest.first());
        if next.is_none() {
            // So that a status which is asked for next agrees.
            self.fleet.await_reports().await;
        }
        Ok(api::CatchUp {
            left: (behind.len() + rest.len()) as u64,
            next_id: next.map(|it| it.id.0),
        })
    }

    /// With no target to ask, a replica is not known to be current.
    async fn is_behind(&self, node: NodeId, stake: &Stake) -> Result<bool> {
        let volume = self.catalog.get::<Volume>(&stake.name).await?;
        let Some(volume) = volume.filter(|it| it.id == stake.id) else { return Ok(false) };
        let is_here = |shard: &ShardId| shard.node == node;
        let placed = volume.placement.shards;
        let Ok(described) = self.targets.describe(&volume).await else {
            return Ok(placed.iter().chain(&volume.leaving).any(is_here));
        };
        let voters =
            || described.description.replicas.iter().filter(|(member, _)| member.is_voter());
        let is_current =
            |shard| voters().any(|it| it.0.shard == shard && it.1 == Condition::Current);
        // One on an empty disk is placed here, but is no voter yet. One that is moving away still is.
        let mut own = voters().map(|(member, _)| member.shard).chain(placed).filter(is_here);
        Ok(!own.all(is_current))
    }
}
