//! Who keeps a snapshot's data: its volumes' targets, or else their remnants.

use std::sync::Arc;

use baton_proto::limits::REPLICAS;
use baton_proto::{Remnant, State};
use futures_util::future::try_join_all;

use crate::catalog::rows::{Snapshot, Volume};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{CONTENDED, Failure, Result, known};
use crate::members::{Fleet, Targets};
use crate::part::part;
use crate::remnants::Remnants;

part! {
    pub struct Keepers {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        remnants: Arc<Remnants>,
    }
}

impl Keepers {
    /// None of them is erased before the snapshot is deleted.
    pub async fn volumes_of(&self, snapshot: &Snapshot) -> Result<Vec<Volume>> {
        let volumes: Vec<_> = snapshot.volume_ids().map(|id| self.catalog.volume(id)).collect();
        try_join_all(volumes).await?.into_iter().collect::<Option<_>>().ok_or(CONTENDED)
    }

    /// Who has this volume's part of a snapshot, and in what state: its target, or else a remnant.
    pub async fn keeper(
        &self,
        volume: &Volume,
        snapshot: &Snapshot,
    ) -> Result<(State, Option<Remnant>)> {
        let disk = snapshot.disks.iter().find(|disk| disk.id == volume.id);
        let disk = disk.expect("the volume is one of the snapshot's");
        let keeper = if self.targets.is_dormant(volume).await {
            let is_committed = |entry| Some(entry) == disk.entry;
            let remnant = self.remnants.with_snapshot(volume, snapshot.id, is_committed).await;
            remnant.map(|it| (it.state.clone(), Some(it)))
        } else {
            let state = self.targets.describe(volume).await?.description.state;
            state.snapshots.get(snapshot.id).is_some().then_some((state, None))
        };
        keeper.ok_or_else(|| Failure::SnapshotLost(snapshot.name.clone(), disk.volume.clone()))
    }

    pub async fn states(&self, volumes: &[Volume]) -> Result<Vec<State>> {
        let described: Vec<_> = volumes.iter().map(|it| self.targets.describe(it)).collect();
        Ok(try_join_all(described).await?.into_iter().map(|it| it.description.state).collect())
    }

    /// Whether most of its replicas are on full nodes.
    pub fn are_full(&self, volume: &Volume) -> bool {
        let sightings = volume.placement.shards.iter().filter_map(|&it| self.fleet.sighting(it));
        sightings.filter(|sighting| sighting.load().cramped).count() > REPLICAS / 2
    }

    pub fn check_room(&self, volume: &Volume, why: &'static str) -> Result<()> {
        match self.are_full(volume) {
            true => Err(Failure::FullNodes(volume.name.clone(), why)),
            false => Ok(()),
        }
    }
}

pub async fn taken(transaction: &mut Transaction, name: &str) -> Result<Snapshot> {
    known(transaction.get::<Snapshot>(name).await?.filter(|it| it.is_taken), "snapshot", name)
}
