//! Finding the volumes that no running shard holds. No report tells of those, so each controller
//! compares the catalog with the shards that are down, and with those that have just come up.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_proto::limits::REPLICAS;
use baton_proto::{ShardId, VolumeId};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::catalog::rows::{Placed, Unfinished, Volume, Work};
use crate::catalog::{Catalog, Row};
use crate::failure::Result;
use crate::members::{Fleet, Targets};
use crate::part::part;
use crate::upkeep::leftovers::Leftovers;

const INTERVAL: Duration = Duration::from_secs(1);
/// How often the catalog is read again for a shard that lacks some of its volumes.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const SHARDS_AT_ONCE: usize = 32;
/// A volume may have a target where it is not placed. Beyond this many, none is looked for.
const ASKED_MAX: usize = 256;

part! {
    pub struct Unheld {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        leftovers: Arc<Leftovers>,
    }
    owns {
        found: Mutex<BTreeSet<VolumeId>>,
        as_of: watch::Sender<Option<Instant>>,
        wake: Notify,
    }
}

impl Unheld {
    pub fn list(&self) -> BTreeSet<VolumeId> {
        self.found.lock().clone()
    }

    /// Waits until the list allows for every shard that has come or gone.
    pub async fn catch_up(&self) {
        let changed_at = Some(self.fleet.unsettled_at());
        if self.catalog.is_open() && *self.as_of.borrow() < changed_at {
            self.wake.notify_one();
            drop(self.as_of.subscribe().wait_for(|it| *it >= changed_at).await);
        }
    }

    pub async fn watch(self: Arc<Self>) {
        let mut lacking = HashMap::new();
        loop {
            drop(timeout(INTERVAL, self.wake.notified()).await);
            if self.catalog.is_open() {
                let began = Instant::now();
                self.refresh(&mut lacking).await;
                let mut unheld = self.confirm(&lacking).await;
                unheld.extend(self.unplaced().await.unwrap_or_default());
                *self.found.lock() = unheld;
                self.as_of.send_replace(Some(began));
            }
        }
    }

    async fn refresh(&self, lacking: &mut HashMap<ShardId, Lacking>) {
        let roster = self.fleet.roster();
        let since = |shard| self.fleet.sighting(shard).filter(|it| it.up).map(|it| it.since);
        lacking.retain(|&shard, known| known.since == since(shard));
        let mut due: Vec<_> =
            roster.nodes_with_replicas().flat_map(|node| node.running_shards()).collect();
        due.retain(|shard| {
            lacking.get(shard).is_none_or(|known| {
                let may_change = known.since.is_none() || !known.volumes.is_empty();
                may_change && known.found_at.elapsed() > REFRESH_INTERVAL
            })
        });
        due.sort_by_key(|shard| lacking.get(shard).map(|known| known.found_at));
        let find = async |shard: ShardId| -> Result<_> {
            let since = since(shard);
            let mut volumes = self.catalog.all::<Placed>(&format!("{shard}/")).await?;
            if since.is_some() && !volumes.is_empty() {
                let held = BTreeSet::from_iter(self.leftovers.list(shard).await?);
                volumes.retain(|placed| !held.contains(&placed.id));
            }
            Ok((shard, Lacking { since, found_at: Instant::now(), volumes }))
        };
        // Each that has come or gone is looked at now, and the rest in turn.
        let changed = due.iter().filter(|shard| !lacking.contains_key(shard)).count();
        due.truncate(changed.max(SHARDS_AT_ONCE));
        for some in due.chunks(SHARDS_AT_ONCE) {
            let found = Vec::from_iter(some.iter().copied().map(find));
            // What fails is looked at afresh in the next round.
            lacking.extend(join_all(found).await.into_iter().flatten());
        }
    }

    async fn confirm(&self, lacking: &HashMap<ShardId, Lacking>) -> BTreeSet<VolumeId> {
        let mut lacks = HashMap::new();
        for placed in lacking.values().flat_map(|known| &known.volumes) {
            lacks.entry(placed.id).or_insert((&placed.name, 0)).1 += 1;
        }
        lacks.retain(|_, (_, count)| *count >= REPLICAS);
        let lacks =
            BTreeSet::from_iter(lacks.into_iter().map(|(id, (name, _))| (id, name.clone())));
        let confirm = async |(rank, (id, name)): (usize, (VolumeId, String))| {
            if rank < ASKED_MAX {
                let volume = self.catalog.get::<Volume>(&name).await.ok()??;
                let is_founded = volume.id == id && volume.founders.is_none();
                let mut shards = volume.placement.shards.iter().chain(&volume.leaving);
                let may_have_target = shards.any(|&shard| self.fleet.is_up(shard));
                if !is_founded || may_have_target && self.targets.describe(&volume).await.is_ok() {
                    return None;
                }
            }
            Some(id)
        };
        let confirmed: Vec<_> = lacks.into_iter().enumerate().map(confirm).collect();
        join_all(confirmed).await.into_iter().flatten().collect()
    }

    /// The salvaged volumes that wait for a second node.
    pub async fn unplaced(&self) -> Result<Vec<VolumeId>> {
        let mut waiting = Vec::new();
        if self.fleet.reports().by_replicas(|report| &report.remnants).count() > 0 {
            for work in self.catalog.all::<Unfinished>(&Work::Creation.on("").key()).await? {
                let volume = self.catalog.get::<Volume>(&work.name).await?;
                waiting.extend(volume.filter(Volume::is_unplaced).map(|it| it.id));
            }
        }
        Ok(waiting)
    }
}

/// The volumes that are placed on a shard, and that it does not hold.
struct Lacking {
    /// When the shard came up, or `None` if it is down.
    since: Option<Instant>,
    found_at: Instant,
    volumes: Vec<Placed>,
}
