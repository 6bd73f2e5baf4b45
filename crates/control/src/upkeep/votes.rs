//! Volumes that wait for one of their only two voters, though the member that they had demoted is back.
//!
//! That member gets the vote once the voter's node is expelled, which only an operator does. A node
//! that could return could also clear an old disk that has forgotten the change.

use std::sync::Arc;

use baton_proto::Party;
use baton_proto::admin::Command;
use baton_proto::limits::REPORT_INTERVAL;
use futures_util::future::join_all;
use tokio::time::sleep;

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
            let (roster, mut told) = (self.fleet.roster(), Vec::new());
            for (shard, sighting) in self.fleet.sightings() {
                for awaited in &sighting.report.awaited_voters.0 {
                    // This controller may have yet to hear of a node that has just joined.
                    let node = awaited.shard.node;
                    if roster.nodes.contains_key(&node) && roster.is_expelled(node) {
                        let command = Command::Expelled { disk: awaited.disk };
                        told.push(self.links.command_if_alive(Party::Shard(shard), command));
                    }
                }
            }
            join_all(told).await;
        }
    }
}
