//! Volumes that wait for one of their only two voters, though the member that they had demoted is back.
//!
//! That member gets the vote once the voter is expelled, which only an operator does. A disk
//! that could return could also clear an old disk that has forgotten the change.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_api as api;
use baton_proto::admin::{AwaitedVoter, Command};
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{NodeId, Party};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::failure::{Failure, Result, known};
use crate::members::{Fleet, Links};
use crate::part::part;

part! {
    pub struct Votes {
        links: Arc<Links>,
        fleet: Arc<Fleet>,
    }
}

impl Votes {
    /// Tells the shards that wait for an expelled node.
    pub async fn run(&self) {
        loop {
            sleep(REPORT_INTERVAL / 2).await;
            let roster = self.fleet.roster();
            // This controller may have yet to hear of a node that has just joined.
            let is_out = |node| roster.nodes.contains_key(&node) && roster.is_expelled(node);
            self.tell(|awaited| is_out(awaited.shard.node)).await;
        }
    }

    /// Gives up the voters that a running node has lost, and that volumes now wait for.
    pub async fn expel_lost(&self, name: &str) -> Result<api::Expelled> {
        let node = known(self.fleet.roster().nodes.get(&NodeId::named(name)), "node", name)?.id();
        let told = self.tell(|awaited| awaited.is_lost && awaited.shard.node == node).await;
        told.map(|replicas| api::Expelled { replicas })
            .ok_or_else(|| Failure::Silent("a node that waits for it".into()))
    }

    /// Returns how many volumes that concerned, or `None` if a shard has not answered.
    async fn tell(&self, is_expelled: impl Fn(&AwaitedVoter) -> bool) -> Option<u64> {
        let (mut told, mut all) = (Vec::new(), BTreeSet::new());
        for (shard, sighting) in self.fleet.sightings() {
            for awaited in sighting.report.awaited_voters.0.iter().filter(|it| is_expelled(it)) {
                all.extend(awaited.members.iter().copied());
                let command = Command::Expelled(awaited.members.clone());
                told.push(self.links.command_if_alive(Party::Shard(shard), command));
            }
        }
        join_all(told).await.iter().all(|it| matches!(it, Some(Ok(_)))).then_some(all.len() as u64)
    }
}
