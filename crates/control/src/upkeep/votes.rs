//! Volumes that wait for one of their only two voters, though the member that they had demoted is back.
//!
//! That member gets the vote once the voter is expelled, which only an operator does. A disk
//! that could return could also clear an old disk that has forgotten the change.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_api as api;
use baton_proto::admin::{AwaitedVoter, Command};
use baton_proto::limits::{REPLICAS, REPORT_INTERVAL};
use baton_proto::{NodeId, Party, ShardId, VolumeId};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::catalog::rows::Node;
use crate::failure::{Failure, Result, known};
use crate::intent::Intent;
use crate::members::{Fleet, Links, Registrar, Sighting, Wanted, WriteOffs};
use crate::nodes::judge::{Awaited, Loss};
use crate::nodes::losses::{Losses, READING_WAIT};
use crate::nodes::stakes::{Stake, Stakes};
use crate::part::part;
use crate::problems::named;

part! {
    pub struct Votes {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        write_offs: Arc<WriteOffs>,
        stakes: Arc<Stakes>,
        losses: Arc<Losses>,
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
            let has_left = |it: &Node| it.mode == api::NodeMode::Removed || roster.is_revoked(it);
            for node in roster.nodes.values() {
                if has_left(node) && !is_out(node.id()) {
                    // What fails is looked at afresh in the next round.
                    drop(self.tell_ahead_of_a_majority(node).await);
                }
            }
        }
    }

    /// Too few nodes are up to confirm that this one is out. A volume need not wait for that once its
    /// survivor and its heir have saved it. A rebuild of the catalog takes in every node's roster, so
    /// it could forget this one only by giving up both of the volume's voters.
    async fn tell_ahead_of_a_majority(&self, node: &Node) -> Result<()> {
        let waiting = Awaited::of(&self.fleet, node.id()).waiting;
        if waiting.is_empty() {
            return Ok(());
        }
        let mut stakes = self.stakes.of(node).await?;
        stakes.retain(|it| waiting.contains(&it.id));
        let nodes = stakes.iter().flat_map(|it| &it.shards).map(|it| it.node).collect();
        let saved = self.registrar.save_expulsion(node.id(), &nodes).await;
        let mut told = Vec::new();
        for (survivor, Sighting { report, .. }) in self.fleet.sightings() {
            // The heir may be on any of the volume's shards that the survivor reaches.
            let is_saved = |stake: &&Stake| {
                let is_missed = |it: ShardId| report.missed.0.iter().any(|missed| missed.0 == it);
                let reached =
                    stake.shards.iter().filter(|it| it.node != node.id() && !is_missed(**it));
                let nodes = BTreeSet::from_iter(reached.chain([&survivor]).map(|it| it.node));
                nodes.len() >= REPLICAS - 1 && nodes.is_subset(&saved)
            };
            for awaited in report.awaited_voters.0.iter().filter(|it| it.shard.node == node.id()) {
                let safe = BTreeSet::from_iter(stakes.iter().filter(is_saved).map(|it| it.id));
                let members = awaited.members.iter().copied().filter(|it| safe.contains(&it.0));
                let command = Command::Expelled(members.collect());
                told.push(self.links.command_if_alive(Party::Shard(survivor), command));
            }
        }
        join_all(told).await;
        Ok(())
    }

    /// What expelling the node would end, and what it might cost.
    pub async fn plan_expulsion(&self, name: &str) -> Result<api::ExpulsionPlan> {
        let roster = self.fleet.roster();
        let node = known(roster.nodes.get(&NodeId::named(name)), "node", name)?;
        let Awaited { waiting, at_risk } = Awaited::of(&self.fleet, node.id());
        let is_running = self.links.nodes().contains_key(&node.id());
        let at_risk = match is_running {
            true => self.with_lost_drives(node, &waiting, at_risk).await?,
            false => self.losses.without(node, BTreeSet::new()).await?,
        };
        Ok(api::ExpulsionPlan { waiting: waiting.len() as u64, is_running, at_risk })
    }

    /// A node that runs stays a member, and gives up only what it has lost.
    async fn with_lost_drives(
        &self,
        node: &Node,
        waiting: &BTreeSet<VolumeId>,
        mut at_risk: BTreeSet<VolumeId>,
    ) -> Result<api::Sample> {
        if !node.running_shards().all(|shard| self.fleet.is_up(shard)) {
            // Any other volume that has no majority, or lacks blocks, may need the node too.
            let reports = self.fleet.reports();
            at_risk.extend(reports.service(BTreeSet::new()).unavailable.listed() - waiting);
            at_risk.extend(reports.by_targets(|it| &it.unreadable).listed());
        }
        if let Some(Wanted { write_off, .. }) = self.write_offs.of(node.id()) {
            let judge = self.losses.judge(node.id(), Loss::DrivesAndVotes(&write_off));
            // The expulsion approves that write-off. A volume that is still being read is at risk.
            let obstacles = match at_risk.is_empty() && !waiting.is_empty() {
                true => judge.surely(self.losses.evidence_for(write_off.id), READING_WAIT).await?,
                false => judge.known().await?,
            };
            at_risk.extend(obstacles.volumes());
        }
        Ok(named(&self.catalog, &at_risk.into()).await)
    }

    /// Gives up the voters that a running node has lost, and that volumes now wait for.
    pub async fn expel_lost(
        &self,
        name: &str,
        order: &api::ExpelLost,
        intent: &Intent,
    ) -> Result<api::Expelled> {
        intent.check_cluster(&mut self.catalog.transaction()).await?;
        let node = known(self.fleet.roster().nodes.get(&NodeId::named(name)), "node", name)?.id();
        let is_accepted = |it: &AwaitedVoter| order.accept_data_loss || !it.may_have_last_copy;
        let told = self.tell(|it| it.is_lost && it.shard.node == node && is_accepted(it)).await;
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
