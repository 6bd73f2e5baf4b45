//! Whether a node has caught up. A replica can't know what it has missed, so each volume's target is asked.

use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api as api;
use baton_plan::drain;
use baton_proto::NodeId;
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

    /// With no target to ask, a replica is not known to be current. Nothing waits for a dormant volume.
    async fn is_behind(&self, node: NodeId, stake: &Stake) -> Result<bool> {
        let volume = self.catalog.get::<Volume>(&stake.name).await?;
        let Some(volume) = volume.filter(|it| it.id == stake.id) else { return Ok(false) };
        if self.targets.is_dormant(&volume).await {
            return Ok(false);
        }
        let described = self.targets.describe(&volume).await;
        let replicas = &described.map(|it| it.description.replicas).unwrap_or_default();
        let (placed, leaving) = (volume.placement.shards, &Vec::from_iter(volume.leaving));
        Ok(!drain::Volume { replicas, placed, leaving }.has_back(node))
    }
}
