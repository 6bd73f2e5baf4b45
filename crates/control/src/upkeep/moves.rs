//! Moving replicas and busy targets: carries facts to the planner, and its decisions to the catalog and the targets.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::Change;
use baton_plan::cluster::Cause;
use baton_plan::headroom::Transfer;
use baton_plan::moves::{self as plan, Decision, Page, Planner};
use baton_proto::{Op, Placement, Record, ShardId, Time, VolumeId};
use futures_util::future::{OptionFuture, join, join_all};
use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use crate::attachments::exports::Exports;
use crate::catalog::rows::{Happening, Left, Move, Placed, Volume, VolumeName, Work, event};
use crate::catalog::{Catalog, Transaction};
use crate::copies::Copies;
use crate::deletions::Deletions;
use crate::failure::Result;
use crate::members::{Described, Fleet, Links, Targets};
use crate::metrics::Metrics;
use crate::nodes::stakes::Stakes;
use crate::part::part;
use crate::recovery::Witnesses;
use crate::settings::SharedUpkeep;
use crate::snapshots::clones::Clones;

const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_INTERVAL: Duration = Duration::from_millis(200);
/// A round's looks begin this far apart, unless they would outlast it. Hundreds of changes of members
/// at one instant would stand in front of guests' requests.
const LOOK_INTERVAL: Duration = Duration::from_millis(1);
const PAGES_AT_ONCE: usize = 16;

part! {
    pub struct Mover {
        upkeep: SharedUpkeep,
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        metrics: Arc<Metrics>,
        deletions: Arc<Deletions>,
        copies: Arc<Copies>,
        stakes: Arc<Stakes>,
        clones: Arc<Clones>,
        exports: Arc<Exports>,
        witnesses: Arc<Witnesses>,
    }
}

impl Mover {
    pub async fn run(self: Arc<Self>) {
        // Each volume has a task of its own, so that one with no target delays no round.
        let (mut tasks, mut looks) = (JoinSet::new(), HashMap::<VolumeId, AbortHandle>::new());
        // What an earlier term of office has planned may be out of date.
        let planner = Arc::new(Mutex::new(Planner::new(self.upkeep.policy())));
        let began = Instant::now();
        loop {
            let due = self.volumes_due(&planner, Time(0) + began.elapsed()).await;
            while tasks.try_join_next().is_some() {}
            looks.retain(|_, look| !look.is_finished());
            let transfers = planner.lock().relieve();
            let interval = BUSY_INTERVAL / transfers.len().max(1) as u32;
            for (place, transfer) in (0..).zip(transfers) {
                let this = self.clone();
                tasks.spawn(async move {
                    sleep(interval * place).await;
                    this.transfer(transfer).await;
                });
            }
            // What fails is looked at afresh in a later round.
            for volumes in due.unwrap_or_default() {
                let interval = LOOK_INTERVAL.min(BUSY_INTERVAL / volumes.len().max(1) as u32);
                for (place, (id, name)) in (0..).zip(volumes) {
                    let (this, planner) = (self.clone(), planner.clone());
                    let look = async move {
                        sleep(interval * place).await;
                        drop(this.look_at(&planner, id, &name).await);
                    };
                    looks.entry(id).or_insert_with(|| tasks.spawn(look));
                }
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
    ) -> Result<[Vec<(VolumeId, String)>; 2]> {
        let moves = self.catalog.all::<Move>("").await?;
        self.metrics.moves.set(moves.len() as i64);
        let cluster = self.fleet.cluster(self.upkeep.policy());
        let pages =
            planner.lock().observe(now, cluster, moves.iter().map(|it| (it.id, it.shards())));
        let mut due = Vec::new();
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
        let busy = planner.lock().pick_busy();
        let rows =
            busy.iter().map(async |id| self.catalog.get::<VolumeName>(&id.to_string()).await);
        let rows = join_all(rows.collect::<Vec<_>>()).await;
        due.extend(rows.into_iter().flatten().flatten().map(|row| (row.id, row.name)));
        Ok([moves.into_iter().map(|it| (it.id, it.name)).collect(), due])
    }

    async fn transfer(&self, Transfer { volume, from, to }: Transfer) {
        let [source, target] = [from, to].map(|it| self.fleet.roster().node_name(it));
        tracing::info!(%volume, %source, %target, %from, %to, "transferring a busy target");
        self.links.request(from, volume, Op::Transfer { to: Some(to) }, false).await;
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
            self.deletions.erase(id, &moving.from).await;
            return Ok(());
        };
        if volume.founders.is_some() {
            return Ok(());
        }
        let Described { target, description, .. } = self.targets.describe(&volume).await?;
        let shards = moving.as_ref().map(Move::shards);
        let decision = planner.lock().decide(id, &volume.placement, shards.as_ref(), &description);
        let clones = Vec::from_iter(description.state.snapshots.clones());
        match decision {
            Decision::Wait => return Ok(()),
            Decision::Finish { leftovers } => {
                // A host that was attaching as the move began has yet to be told of it.
                volume.attachment.iter().for_each(|name| transaction.put(&Work::Update.on(name)));
                moving.iter().for_each(|moving| transaction.delete(moving));
                let left = |shard: &ShardId| Left { node: shard.node, id };
                leftovers.iter().for_each(|shard| transaction.put(&left(shard)));
                volume.leaving.clear();
                transaction.put(&volume);
                transaction.commit().await?;
                let salvages = description.state.salvages();
                self.deletions
                    .remove_replicas(id, salvages, volume.placement.version, &leftovers)
                    .await;
                for shard in &leftovers {
                    self.copies.forget_left(&left(shard)).await?;
                }
                return Ok(());
            }
            Decision::Transfer { to } => {
                self.transfer(Transfer { volume: id, from: target, to }).await;
                return Ok(());
            }
            Decision::Resend => {}
            // Its clones may know of the catalog's placement, which must not get two steps ahead.
            Decision::Start { .. }
                if !clones.is_empty() && description.state.placement != volume.placement => {}
            Decision::Start { placement, next, cause, from, to } => {
                let told = self.clones.tell_all(&clones).await;
                // A clone that can't be told holds up only a move that can wait.
                if self.fleet.is_up(from) && !matches!(cause, Cause::Starved | Cause::Full) {
                    told?;
                }
                let mut new = placement.shards.to_vec();
                new.retain(|shard| !volume.placement.shards.contains(shard));
                // A move that gives way goes back, even to a node whose removal waits for it.
                new.retain(|shard| !moving.iter().any(|it| it.from.contains(shard)));
                self.stakes.check_staying(&mut transaction, &new).await?;
                let (roster, version) = (self.fleet.roster(), placement.version);
                record_placement(&mut transaction, &mut volume, placement);
                let reason = format!("{} {}", roster.node_name(from), explain(cause));
                let moved = event(Change::Replica, Some(&roster.node_name(to)), version, reason);
                transaction.put(&Happening::new(id, version, moved));
                let next = Move { id, name: name.to_owned(), from: next.from, to: next.to };
                transaction.put(&next);
                transaction.commit().await?;
                let source = roster.node_name(from);
                tracing::info!(volume = name, ?cause, %source, from = ?next.from, to = ?next.to, "moving");
                self.witnesses.flush().await;
            }
        }
        // A move can be over before the reconciler would come to the hosts. It tells those that miss this.
        let tell = volume.attachment.as_deref().map(|name| self.exports.update(name));
        let place = self.targets.commit(&volume, Record::Place(volume.placement.clone()));
        join(place, OptionFuture::from(tell)).await.0.map(drop)
    }
}

impl Move {
    pub(super) fn shards(&self) -> plan::Move {
        plan::Move { from: self.from.clone(), to: self.to.clone() }
    }
}

fn explain(cause: Cause) -> &'static str {
    match cause {
        Cause::Lost => "was away for too long",
        Cause::Missed => "was away while another replica's node was full",
        Cause::Starved => "was full",
        Cause::Full => "was running out of room",
        Cause::Removed => "is being removed, or has fewer cores",
        Cause::Filling => "was filling far sooner than others",
        Cause::Crowded => "shared its rack or zone with another replica",
        Cause::Hot => "or the target's node was far busier than others",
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
