//! Moving replicas: carries facts to the planner, and its decisions to the catalog and the targets.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{Change, NodeMode};
use baton_plan::cluster::Cause;
use baton_plan::moves::{self as plan, Decision, Page, Planner};
use baton_proto::{Identity, Placement, Record, Role, Time, VolumeId};
use futures_util::future::{OptionFuture, join, join_all};
use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use crate::catalog::Transaction;
use crate::catalog::rows::{DELETED, Happening, Move, Node, Placed, Volume, VolumeName};
use crate::catalog::rows::{Work, event};
use crate::controller::Controller;
use crate::failure::Result;

const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_INTERVAL: Duration = Duration::from_millis(200);
const PAGES_AT_ONCE: usize = 16;
const NEEDED_BY_MAX: usize = 16;

impl Controller {
    pub(super) async fn keep_moving(self: &Arc<Self>) {
        let planner = Arc::new(Mutex::new(Planner::new(self.upkeep.policy())));
        // Each volume has a task of its own, so that one with no target delays no round.
        let (mut tasks, mut looks) = (JoinSet::new(), HashMap::<VolumeId, AbortHandle>::new());
        let began = Instant::now();
        loop {
            let due = self.volumes_due(&planner, Time(0) + began.elapsed()).await;
            while tasks.try_join_next().is_some() {}
            looks.retain(|_, look| !look.is_finished());
            // What fails is looked at afresh in a later round.
            for (id, name) in due.unwrap_or_default() {
                let (this, planner) = (self.clone(), planner.clone());
                let look = async move { drop(this.look_at(&planner, id, &name).await) };
                looks.entry(id).or_insert_with(|| tasks.spawn(look));
            }
            sleep(BUSY_INTERVAL).await;
            if !planner.lock().is_busy() {
                sleep(IDLE_INTERVAL - BUSY_INTERVAL).await;
            }
        }
    }

    /// The volumes that are moving, and then those that perhaps should, the most urgent first.
    async fn volumes_due(
        &self,
        planner: &Mutex<Planner>,
        now: Time,
    ) -> Result<Vec<(VolumeId, String)>> {
        let moves = self.catalog.all::<Move>("").await?;
        self.metrics.moves.set(moves.len() as i64);
        let cluster = self.fleet.cluster(self.upkeep.policy());
        let pages =
            planner.lock().observe(now, cluster, moves.iter().map(|it| (it.id, it.shards())));
        let mut due: Vec<_> = moves.into_iter().map(|it| (it.id, it.name)).collect();
        for some in pages.chunks(PAGES_AT_ONCE) {
            let reads: Vec<_> = some.iter().map(|&page| self.read_page(page)).collect();
            for (&page, rows) in some.iter().zip(join_all(reads).await) {
                let Ok(rows) = rows else { continue };
                let volumes: Vec<_> = rows.iter().map(|row| (row.id, row.shards)).collect();
                let picks = planner.lock().pick(page, &volumes);
                let picked = rows.into_iter().filter(|row| picks.contains(&row.id));
                due.extend(picked.map(|row| (row.id, row.name)));
            }
        }
        Ok(due)
    }

    async fn read_page(&self, Page { shard, after, limit, .. }: Page) -> Result<Vec<Placed>> {
        let after = after.map(|id| format!("{shard}/{id}"));
        Ok(self.catalog.page(&format!("{shard}/"), after.as_deref(), limit).await?)
    }

    /// Asks the volume's target how it is, and does what the planner then decides.
    async fn look_at(&self, planner: &Mutex<Planner>, id: VolumeId, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let volume = transaction.get::<Volume>(name).await?.filter(|volume| volume.id == id);
        let moving = transaction.get::<Move>(&id.to_string()).await?;
        let Some(mut volume) = volume else {
            // Under another name, it is of a volume that has just become nameless, and lives on.
            let Some(moving) = moving.filter(|it| it.name == name) else { return Ok(()) };
            transaction.delete(&moving);
            transaction.commit().await?;
            self.remove_replicas(id, 0, DELETED, &moving.from).await;
            return Ok(());
        };
        if volume.founders.is_some() {
            return Ok(());
        }
        let description = self.targets.describe(&volume).await?.description;
        let shards = moving.as_ref().map(Move::shards);
        let decision = planner.lock().decide(id, &volume.placement, shards.as_ref(), &description);
        match decision {
            Decision::Wait => return Ok(()),
            Decision::Finish { leftovers } => {
                // A host that was attaching as the move began has yet to be told of it.
                volume.attachment.iter().for_each(|name| transaction.put(&Work::Update.on(name)));
                moving.iter().for_each(|moving| transaction.delete(moving));
                volume.leaving.clear();
                transaction.put(&volume);
                transaction.commit().await?;
                let salvages = description.state.salvages();
                self.remove_replicas(id, salvages, volume.placement.version, &leftovers).await;
                return Ok(());
            }
            Decision::Resend => {}
            Decision::Start { placement, next, cause, from, to } => {
                let mut new = placement.shards.to_vec();
                new.retain(|shard| !volume.placement.shards.contains(shard));
                self.check_staying(&mut transaction, &new).await?;
                let (roster, version) = (self.fleet.roster(), placement.version);
                record_placement(&mut transaction, &mut volume, placement);
                let reason = format!("{} {}", roster.node_name(from), explain(cause));
                let moved = event(Change::Replica, Some(&roster.node_name(to)), version, reason);
                transaction.put(&Happening::new(id, version, moved));
                let next = Move { id, name: name.to_owned(), from: next.from, to: next.to };
                transaction.put(&next);
                transaction.commit().await?;
                tracing::info!(volume = name, ?cause, from = ?next.from, to = ?next.to, "moving");
            }
        }
        // A move can be over before the sweep would come to the hosts. It tells those that miss this.
        let tell = volume.attachment.as_deref().map(|name| self.update_exports(name));
        let place = self.targets.commit(&volume, Record::Place(volume.placement.clone()));
        join(place, OptionFuture::from(tell)).await.0.map(drop)
    }

    pub(super) async fn keep_completing_removals(&self) {
        loop {
            sleep(BUSY_INTERVAL).await;
            let roster = self.fleet.roster();
            let removing = || roster.nodes.values().filter(|node| node.mode == NodeMode::Removing);
            // What fails is looked at afresh in the next round.
            join_all(removing().map(|node| self.complete_removal(node)).collect::<Vec<_>>()).await;
            if removing().any(|node| !node.needed_by.is_empty()) {
                sleep(IDLE_INTERVAL).await;
            }
        }
    }

    async fn complete_removal(&self, node: &Node) -> Result<()> {
        if !self.is_vacated(node).await? {
            return Ok(());
        }
        // It may hold replicas that a catalog from a backup has yet to learn of.
        join_all(node.running_shards().map(|shard| self.audit_shard_in_time(shard))).await;
        if !self.is_vacated(node).await? {
            return Ok(());
        }
        let needed_by = self.volumes_that_need(node).await?;
        let mode = if needed_by.is_empty() { NodeMode::Removed } else { NodeMode::Removing };
        let next = Node { mode, needed_by, ..node.clone() };
        let mut transaction = self.catalog.transaction();
        if next != *node && transaction.get::<Node>(&node.name).await?.as_ref() == Some(node) {
            transaction.put(&next);
            self.registrar.commit(transaction).await?;
            tracing::info!(node = node.name, %mode, needed_by = ?next.needed_by, "vacated");
        }
        Ok(())
    }

    /// Whatever an audit has left on a node may be the only copy of some write: a copy that is set
    /// aside, one that a volume was salvaged from, or a leftover of a volume that is not whole.
    async fn volumes_that_need(&self, node: &Node) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        if self.fleet.roster().revoked.contains(&Identity::new(Role::Node, &node.name)) {
            return Ok(names);
        }
        for shard in node.running_shards() {
            if !self.fleet.is_up(shard) {
                names.extend(node.needed_by.iter().cloned());
                continue;
            }
            for id in self.list(shard).await? {
                if names.len() >= NEEDED_BY_MAX {
                    break;
                }
                let row = self.catalog.get::<VolumeName>(&id.to_string()).await?;
                names.extend(row.filter(|row| !row.deleted).map(|row| row.name));
            }
        }
        Ok(names)
    }

    async fn is_vacated(&self, node: &Node) -> Result<bool> {
        let placed = self.catalog.page::<Placed>(&format!("{}/", node.id()), None, 1).await?;
        let moves = self.catalog.all::<Move>("").await?;
        Ok(plan::is_vacated(node.id(), !placed.is_empty(), moves.iter().map(Move::shards)))
    }
}

impl Move {
    fn shards(&self) -> plan::Move {
        plan::Move { from: self.from.clone(), to: self.to.clone() }
    }
}

fn explain(cause: Cause) -> &'static str {
    match cause {
        Cause::Lost => "was away for too long",
        Cause::Starved => "was full",
        Cause::Full => "was running out of room",
        Cause::Removed => "is being removed, or has fewer cores",
        Cause::Crowded => "shared its rack with another replica",
        Cause::Uneven => "was fuller than others",
    }
}

/// Its hosts are to be told too: one that hears from no old replica has no other way to the new.
pub fn record_placement(transaction: &mut Transaction, volume: &mut Volume, placement: Placement) {
    volume.placed().iter().for_each(|placed| transaction.delete(placed));
    volume.leaving.extend(volume.placement.shards);
    volume.leaving.retain(|shard| !placement.shards.contains(shard));
    volume.placement = placement;
    volume.placed().iter().for_each(|placed| transaction.put(placed));
    volume.attachment.iter().for_each(|name| transaction.put(&Work::Update.on(name)));
    transaction.put(volume);
}
