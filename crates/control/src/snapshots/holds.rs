//! What keeps a deleted volume's replicas, and how snapshots and pins end.
//!
//! Each snapshot, and each clone that is still filling, has a hold on the volume whose replicas have
//! its data. A volume that is deleted while it is held only loses its name. It is repaired and moved
//! like any other, and erased when its last hold ends.
//!
//! A snapshot or a pin ends in the catalog first. The same commit leaves a release: the record that
//! ends it in the volumes' logs too, which the reconciler repeats until each of them has it.

use std::sync::Arc;

use baton_proto::limits::PINS_MAX;
use baton_proto::{Pin, Record, SnapshotId, VolumeId};
use futures_util::future::join_all;

use crate::catalog::rows::{Hold, Release, VolumeName, Work, is_nameless};
use crate::catalog::{Catalog, Transaction};
use crate::deletions::Deletions;
use crate::failure::Result;
use crate::part::part;

part! {
    pub struct Holds {
        catalog: Catalog,
        deletions: Arc<Deletions>,
    }
}

impl Holds {
    /// The transaction must depend on the volume's name, or on another hold on it.
    pub fn begin(transaction: &mut Transaction, volume: VolumeId, number: u64) {
        transaction.put(&Hold::new(volume, number));
    }

    /// Ends a snapshot or a pin, and any holds that it has on these volumes.
    pub async fn end(
        transaction: &mut Transaction,
        number: u64,
        record: Record,
        volumes: Vec<VolumeId>,
    ) -> Result<()> {
        let ids: Vec<_> = volumes.iter().map(VolumeId::to_string).collect();
        for row in transaction.get_each::<VolumeName>(&ids).await?.into_iter().flatten() {
            transaction.delete(&Hold::new(row.id, number));
            if is_nameless(&row.name) && !row.deleted {
                transaction.put(&Work::Erasure.on(&row.name));
            }
        }
        transaction.put(&Release { number, record, volumes });
        transaction.put(&Work::Release.on(&number.to_string()));
        Ok(())
    }

    /// Once a nameless volume is found with no hold, it can never have another.
    pub async fn is_held(&self, volume: VolumeId) -> Result<bool> {
        Ok(!self.catalog.page::<Hold>(&format!("{volume}/"), None, 1).await?.is_empty())
    }

    /// Of the clones that are still filling from this volume.
    pub async fn pins_of_clones(&self, source: VolumeId) -> Result<Vec<Pin>> {
        let holds = self.catalog.all::<Hold>(&format!("{source}/")).await?;
        Ok(holds.into_iter().filter_map(|hold| hold.pin).collect())
    }

    /// The record that ends a snapshot which the catalog has given up, and which gets no more clones.
    /// The log may lack some of its clones' pins, so those go with it.
    pub async fn deletion(&self, volume: VolumeId, snapshot: SnapshotId) -> Result<Record> {
        let mut pins = self.pins_of_clones(volume).await?;
        pins.retain(|pin| pin.snapshot == snapshot);
        pins.sort_by_key(|pin| pin.generation);
        // A source takes no more, so the latest have yet to be founded.
        pins.truncate(PINS_MAX);
        Ok(match pins.is_empty() {
            true => Record::DeleteSnapshot(snapshot),
            false => Record::DeleteClonedSnapshot { snapshot, pins },
        })
    }

    /// What it can't do now is left to the reconciler.
    pub async fn try_to_release(&self, number: u64) {
        drop(self.release(&number.to_string()).await);
    }

    pub async fn release(&self, number: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let Some(release) = transaction.get::<Release>(number).await? else { return Ok(()) };
        let commit = async |&id| {
            let Some(volume) = self.catalog.volume(id).await? else { return Ok(()) };
            let record = match release.record {
                Record::DeleteSnapshot(it) => self.deletion(id, it).await?,
                ref record => record.clone(),
            };
            self.deletions.commit(&volume, record).await
        };
        let commits: Vec<_> = release.volumes.iter().map(commit).collect();
        join_all(commits).await.into_iter().collect::<Result<()>>()?;
        transaction.delete(&release);
        transaction.delete(&Work::Release.on(number));
        Ok(transaction.commit().await?)
    }
}
