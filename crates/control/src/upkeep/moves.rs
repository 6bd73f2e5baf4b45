//! Moving replicas: off nodes that are lost or being removed, out of shared racks, and off the
//! fullest shards.
//!
//! The steward only says where a volume's replicas should be. Its target copies the data and
//! changes the members.

use std::collections::HashMap;
use std::time::Duration;

use baton_api::{Change, NodeMode};
use baton_plan::balance::{is_worth_moving, overfull};
use baton_proto::limits::REPLICAS;
use baton_proto::{Condition, Placement, Record, ShardId};
use futures_util::future::join_all;

use crate::catalog::rows::{DELETED, Happening, Move, Node, Placed, Volume, Work, event};
use crate::catalog::{Row, Transaction};
use crate::controller::Controller;
use crate::failure::Result;

const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_INTERVAL: Duration = Duration::from_millis(200);
/// How many of a shard's volumes a round looks at.
const LOOKED_AT: usize = 64;
/// The most moves under way in the cluster.
const MOVES_MAX: usize = 4096;

/// Why a shard's replicas should move, the most urgent first: a lost node's volumes are a copy
/// short, and the others are not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Lost,
    Removed,
    /// They were placed when there were too few racks.
    Crowded,
    Overfull,
}

struct Plan {
    placed: Placed,
    shards: [ShardId; REPLICAS],
    cause: Cause,
}

impl Controller {
    pub(super) async fn keep_moving(&self) {
        let mut cursors = HashMap::new();
        loop {
            let under_way = self.move_round(&mut cursors).await.unwrap_or(0);
            self.metrics.moves.set(under_way as i64);
            tokio::time::sleep(if under_way > 0 { BUSY_INTERVAL } else { IDLE_INTERVAL }).await;
        }
    }

    /// Returns how many moves are under way. `cursors` holds how far each shard's volumes have
    /// been looked through, so that those which can't move do not hold up the rest.
    async fn move_round(&self, cursors: &mut HashMap<ShardId, String>) -> Result<usize> {
        let moves = self.advance_moves().await?;
        let plans = self.plan_moves(&moves, cursors).await?;
        let starts: Vec<_> = plans.iter().map(|plan| self.start_move(plan)).collect();
        let started =
            join_all(starts).await.into_iter().filter(|started| *started == Ok(true)).count();
        self.complete_removals().await?;
        Ok(moves.len() + started)
    }

    /// Returns the moves that are still under way.
    async fn advance_moves(&self) -> Result<Vec<Move>> {
        let moves = self.catalog.all::<Move>("").await?;
        let advances: Vec<_> = moves.iter().map(|one| self.advance_move(one)).collect();
        let done = join_all(advances).await;
        let unfinished = moves.into_iter().zip(done).filter(|(_, done)| *done != Ok(true));
        Ok(unfinished.map(|(one, _)| one).collect())
    }

    /// Picks the moves to start, beside the `moves` that are under way.
    async fn plan_moves(
        &self,
        moves: &[Move],
        cursors: &mut HashMap<ShardId, String>,
    ) -> Result<Vec<Plan>> {
        let mut arriving = HashMap::<ShardId, usize>::new();
        moves.iter().flat_map(|one| &one.to).for_each(|&to| *arriving.entry(to).or_default() += 1);
        let mut plans: Vec<Plan> = Vec::new();
        for (cause, shard) in self.shards_to_relieve(moves.is_empty()) {
            for placed in self.next_candidates(cause, shard, cursors).await? {
                let is_moving = cause != Cause::Lost && moves.iter().any(|one| one.id == placed.id);
                let is_planned = plans.iter().any(|plan| plan.placed.id == placed.id);
                if !is_moving && !is_planned && moves.len() + plans.len() < MOVES_MAX {
                    plans.extend(self.plan(placed, cause, &mut arriving));
                }
            }
        }
        Ok(plans)
    }

    async fn next_candidates(
        &self,
        cause: Cause,
        shard: ShardId,
        cursors: &mut HashMap<ShardId, String>,
    ) -> Result<Vec<Placed>> {
        let (prefix, after) = (format!("{shard}/"), cursors.remove(&shard));
        if cause == Cause::Crowded {
            let mut all = self.catalog.all::<Placed>(&prefix).await?;
            all.retain(|placed| self.fleet.placer().is_crowded(shard, &placed.shards));
            if all.is_empty() {
                self.crowded.lock().remove(&shard);
            }
            return Ok(all);
        }
        let limit = if cause == Cause::Overfull { 1 } else { LOOKED_AT };
        let page = self.catalog.page::<Placed>(&prefix, after.as_deref(), limit).await?;
        if page.len() == limit {
            cursors.extend(page.last().map(|last| (shard, last.key())));
        }
        Ok(page)
    }

    fn shards_to_relieve(&self, is_idle: bool) -> Vec<(Cause, ShardId)> {
        let mut shards = Vec::new();
        for node in self.fleet.roster().nodes_in_use() {
            for shard in node.shard_ids() {
                if self.is_lost(shard) {
                    shards.push((Cause::Lost, shard));
                } else if node.mode == NodeMode::Removing {
                    shards.push((Cause::Removed, shard));
                }
            }
        }
        if is_idle && self.is_calm() {
            shards.extend(self.crowded.lock().iter().map(|&shard| (Cause::Crowded, shard)));
            shards
                .extend(overfull(&self.loads()).into_iter().map(|shard| (Cause::Overfull, shard)));
        }
        shards.sort();
        shards
    }

    /// New shards for this replica, and for any other of the volume's that is lost: its target
    /// would wait for that one for ever. `None` if there is no place, or that place is busy.
    fn plan(
        &self,
        placed: Placed,
        cause: Cause,
        arriving: &mut HashMap<ShardId, usize>,
    ) -> Option<Plan> {
        let leaves = |shard: ShardId| shard == placed.shard || self.is_lost(shard);
        let (leaving, mut kept): (Vec<ShardId>, Vec<ShardId>) =
            placed.shards.iter().partition(|&&s| leaves(s));
        if kept.is_empty() {
            return None;
        }
        let mut shards = placed.shards;
        for shard in shards.iter_mut().filter(|shard| leaving.contains(shard)) {
            *shard = self.fleet.placer().replacement(&kept, &leaving)?;
            kept.push(*shard);
        }
        let new = &kept[REPLICAS - leaving.len()..];
        if new.iter().any(|to| arriving.get(to) >= Some(&self.upkeep.rebuilds_per_shard)) {
            return None;
        }
        for &to in new {
            *arriving.entry(to).or_default() += 1;
            self.fleet.placer().count_replica(to);
        }
        Some(Plan { placed, shards, cause })
    }

    /// Records the new placement, unless the volume's target gives a reason not to.
    async fn start_move(&self, &Plan { ref placed, shards, cause }: &Plan) -> Result<bool> {
        let mut transaction = self.catalog.transaction();
        let volume = transaction.get::<Volume>(&placed.name).await?;
        let Some(mut volume) =
            volume.filter(|v| v.id == placed.id && v.placement.shards == placed.shards)
        else {
            return Ok(false);
        };
        let from: Vec<_> = placed.shards.into_iter().filter(|s| !shards.contains(s)).collect();
        let to: Vec<_> = shards.into_iter().filter(|s| !placed.shards.contains(s)).collect();
        let described = self.targets.describe(&volume).await?;
        let description = &described.description;
        let is_due = match cause {
            // Perhaps only this controller has lost touch with the shard, so the target must agree.
            Cause::Lost => description.replicas.iter().all(|(member, condition)| {
                member.shard != placed.shard || *condition == Condition::Unreachable
            }),
            Cause::Removed => true,
            Cause::Crowded => description.is_whole(),
            Cause::Overfull => {
                let load = |shard| self.fleet.sighting(shard).map(|s| s.load()).unwrap_or_default();
                description.is_whole()
                    && is_worth_moving(description.used_bytes, load(placed.shard), load(to[0]))
            }
        };
        if !is_due || volume.founders.is_some() {
            return Ok(false);
        }

        let version = volume.placement.version + 1;
        let roster = self.fleet.roster();
        let racks = shards.map(|shard| roster.rack(shard));
        record_placement(&mut transaction, &mut volume, Placement { version, shards, racks });
        let why = match cause {
            Cause::Lost => "was away for too long",
            Cause::Removed => "is being removed",
            Cause::Crowded => "shared its rack with another replica",
            Cause::Overfull => "was fuller than others",
        };
        let reason = format!("{} {why}", roster.node_name(placed.shard));
        let moved = event(Change::Replica, Some(&roster.node_name(to[0])), version, reason);
        transaction.put(&Happening::new(volume.id, version, moved));
        let mut next = Move { id: volume.id, name: volume.name.clone(), from, to };
        if let Some(earlier) = transaction.get::<Move>(&next.key()).await? {
            next.from.extend(earlier.from.into_iter().filter(|s| !shards.contains(s)));
            next.to.extend(earlier.to.into_iter().filter(|s| shards.contains(s)));
        }
        transaction.put(&next);
        transaction.commit().await?;
        tracing::info!(volume = volume.name, ?cause, from = ?next.from, to = ?next.to, "moving");
        self.targets.commit(&volume, Record::Place(volume.placement.clone())).await?;
        Ok(true)
    }

    /// Takes the move a step further, and says whether it is over.
    async fn advance_move(&self, one: &Move) -> Result<bool> {
        let mut transaction = self.catalog.transaction();
        let volume =
            transaction.get::<Volume>(&one.name).await?.filter(|volume| volume.id == one.id);
        let mut leftovers = one.from.clone();
        let as_of = volume.as_ref().map_or(DELETED, |volume| volume.placement.version);
        if let Some(volume) = volume {
            let described = self.targets.describe(&volume).await?;
            if described.description.state.placement != volume.placement {
                self.targets.commit(&volume, Record::Place(volume.placement.clone())).await?;
                return Ok(false);
            }
            if !described.description.has_come_to(&volume.placement) {
                return Ok(false);
            }
            leftovers.retain(|shard| !volume.placement.shards.contains(shard));
            // A host that was down through enough moves would know none of the members.
            volume.attachment.iter().for_each(|name| transaction.put(&Work::Update.on(name)));
        }
        transaction.delete(one);
        transaction.commit().await?;
        self.remove_replicas(one.id, as_of, &leftovers).await;
        Ok(true)
    }

    async fn complete_removals(&self) -> Result<()> {
        let roster = self.fleet.roster();
        for node in roster.nodes.values().filter(|node| node.mode == NodeMode::Removing) {
            if !self.is_vacated(node).await? {
                continue;
            }
            // It may hold replicas that a catalog from a backup has yet to learn of.
            join_all(node.shard_ids().map(|shard| self.audit_shard_in_time(shard))).await;
            if !self.is_vacated(node).await? {
                continue;
            }
            let mut transaction = self.catalog.transaction();
            if transaction.get::<Node>(&node.name).await?.as_ref() == Some(node) {
                transaction.put(&Node { mode: NodeMode::Removed, ..node.clone() });
                self.commit_roster(transaction).await?;
                tracing::info!(node = node.name, "removed");
            }
        }
        Ok(())
    }

    async fn is_vacated(&self, node: &Node) -> Result<bool> {
        let is_left = |one: &Move| one.from.iter().any(|shard| shard.node == node.id());
        let placed = self.catalog.page::<Placed>(&format!("{}/", node.id()), None, 1).await?;
        Ok(placed.is_empty() && !self.catalog.all::<Move>("").await?.iter().any(is_left))
    }
}

pub fn record_placement(transaction: &mut Transaction, volume: &mut Volume, placement: Placement) {
    volume.placed().iter().for_each(|placed| transaction.delete(placed));
    volume.placement = placement;
    volume.placed().iter().for_each(|placed| transaction.put(placed));
    transaction.put(volume);
}
