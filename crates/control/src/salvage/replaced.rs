//! A volume that has given up its name to a salvage.
//!
//! Its other replicas may be gone for good, or only cut off, with its VM still writing to them. While it
//! has no target it is *dormant*: nothing waits for it. It holds up no drain or removal, and its
//! attachment and pins end in the catalog alone. Whenever it has a target it is an ordinary
//! volume, and its log is brought in line with the catalog.

use std::sync::Arc;

use baton_api::NodeMode;
use baton_proto::admin::Deletion;
use baton_proto::{Label, Record, Remnant, Since, SnapshotId, State, VolumeId, VolumeLabel};

use crate::catalog::rows::{
    Erased, Node, Placed, Snapshot, Unfinished, Volume, VolumeName, Work, is_nameless,
    name_before_deletion,
};
use crate::catalog::{Catalog, Row};
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Result};
use crate::members::{Registrar, Targets};
use crate::part::part;
use crate::remnants::Remnants;
use crate::repeat::repeat;
use crate::salvage::succession::{Successions, rename_disk, set_dormant};
use crate::salvage::v18::OldSalvages;

part! {
    pub struct Replaced {
        catalog: Catalog,
        targets: Arc<Targets>,
        registrar: Arc<Registrar>,
        deletions: Arc<Deletions>,
        remnants: Arc<Remnants>,
        successions: Arc<Successions>,
        old_salvages: Arc<OldSalvages>,
    }
}

impl Replaced {
    /// Labels them, so that a rebuild of the catalog finds that the volume has given up its name.
    pub async fn tend_remnants(&self, id: VolumeId) -> Result<()> {
        let Some(volume) = self.catalog.volume(id).await?.filter(Volume::is_replaced) else {
            return Ok(());
        };
        let remnants = self.remnants.of(&volume).await;
        for remnant @ Remnant { state, .. } in &remnants {
            let renaming = new_label(&volume, state);
            let are_labelled =
                state.snapshots.live().all(|it| state.labels.snapshot(it.id).is_some());
            if renaming.is_some() || !are_labelled {
                for label in self.snapshot_labels(&volume, state).await?.into_iter().chain(renaming)
                {
                    self.remnants.amend(remnant.id(), label).await?;
                }
            }
        }
        self.successions.recover(&volume, &remnants).await
    }

    /// The copies that had heard of a deletion may all be gone, and a rebuild would then undo it. Of a
    /// snapshot from before the catalog's era, only a row of its deletion is proof.
    pub async fn note_missed_deletions(&self, id: VolumeId) -> Result<()> {
        let Some(volume) = self.catalog.volume(id).await?.filter(Volume::is_replaced) else {
            return Ok(());
        };
        for Remnant { shard, state, .. } in self.remnants.of(&volume).await {
            let (rows, era) = (self.catalog.all::<Snapshot>("").await?, self.catalog.era().await?);
            let erased = self.catalog.all::<Erased>("").await?;
            let is_deleted = |id: &SnapshotId| {
                (id.0 > era || erased.iter().any(|it| it.snapshot == *id))
                    && state.labels.snapshot(*id).is_some()
                    && rows.iter().all(|it| it.id != *id)
            };
            let snapshots = state.snapshots.live().map(|it| it.id).filter(is_deleted);
            let mut deletions = Vec::from_iter(snapshots.map(Deletion::Snapshot));
            deletions.extend(is_nameless(&volume.name).then_some(Deletion::Name(id)));
            for deletion in deletions {
                self.deletions.note(deletion, &[shard]).await?;
            }
        }
        Ok(())
    }

    /// A rebuild opens again any migration that a remnant's log has open.
    async fn leave_migration(&self, id: VolumeId) -> Result<()> {
        let Some(Volume { name, .. }) = self.catalog.volume(id).await? else { return Ok(()) };
        let mut transaction = self.catalog.transaction();
        let mut volume: Volume = transaction.get(&name).await?.ok_or(CONTENDED)?;
        if volume.attachment.is_some() && self.targets.is_dormant(&volume).await {
            let ended = rename_disk(&mut transaction, &mut volume, &name).await?;
            transaction.put(&volume);
            transaction.commit().await?;
            self.successions.close(ended).await;
        }
        Ok(())
    }

    /// Follows a rebuild of the catalog, so that every name is back by the time that it is answered.
    pub async fn recover(&self) -> Result<()> {
        for work in self.catalog.all::<Unfinished>(&Work::Salvage.on("").key()).await? {
            if let Some(row) = self.catalog.get::<VolumeName>(&work.name).await? {
                repeat(|| self.tend_remnants(row.id)).await?;
                repeat(|| self.leave_migration(row.id)).await?;
            }
        }
        Ok(())
    }

    /// The reconciler calls this for as long as the volume exists.
    pub async fn tend(&self, id: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let name = transaction.get::<VolumeName>(id).await?.filter(|row| !row.deleted);
        let Some(VolumeName { id, name, .. }) = name else { return Ok(()) };
        let volume: Volume = transaction.get(&name).await?.ok_or(CONTENDED)?;
        if !volume.is_replaced() {
            return self.old_salvages.finish(transaction, volume).await;
        }
        self.tend_remnants(id).await?;
        let is_served = self.targets.is_served(&volume).await;
        if transaction.get::<Placed>(&volume.placed()[0].key()).await?.is_some() != is_served {
            set_dormant(&mut transaction, &volume, !is_served);
            transaction.commit().await?;
        }
        if is_served {
            self.note_lost_replicas(&volume).await?;
            let state = self.targets.describe(&volume).await?.description.state;
            for record in self.missed(id, &state).await? {
                self.targets.commit(&volume, record).await?;
            }
        }
        Ok(())
    }

    /// A removal does not wait for a dormant volume, and the planner looks at a removed node only while
    /// that counts as having lost a disk.
    async fn note_lost_replicas(&self, volume: &Volume) -> Result<()> {
        let is_overlooked = |node: &Node| node.mode == NodeMode::Removed && !node.has_lost_disk.0;
        let roster = self.registrar.refresh().await?;
        let nodes = volume.placement.shards.iter().filter_map(|it| roster.nodes.get(&it.node));
        for Node { name, .. } in nodes.filter(|it| is_overlooked(it)) {
            let mut transaction = self.catalog.transaction();
            if let Some(node) = transaction.get(name).await?.filter(is_overlooked) {
                transaction.put(&Node { has_lost_disk: Since(true), ..node });
                self.registrar.commit(transaction).await?;
            }
        }
        Ok(())
    }

    /// Without its label, a rebuild would take a snapshot for one that was never whole. And an earlier
    /// rebuild may have renamed it.
    async fn snapshot_labels(&self, volume: &Volume, state: &State) -> Result<Vec<Record>> {
        let label = |row: &Snapshot| {
            let entry = state.snapshots.get(row.id)?.entry();
            let position =
                row.disks.iter().position(|it| (it.id, it.entry) == (volume.id, Some(entry)))?;
            Some(Record::Label(Label::Snapshot(row.label(position, volume)).into()))
        };
        Ok(self.catalog.all::<Snapshot>("").await?.iter().filter_map(label).collect())
    }

    /// What a log has missed while its volume was dormant. The catalog has each grant and pin
    /// before the log does. So one that is in `state`, and is not in the catalog afterwards, has ended.
    async fn missed(&self, id: VolumeId, state: &State) -> Result<Vec<Record>> {
        let volume = self.catalog.volume(id).await?.ok_or(CONTENDED)?;
        let mut records = Vec::from_iter(new_label(&volume, state));
        if volume.attachment.is_none() {
            for holder in state.ownership.offered.iter().chain(&state.ownership.owner) {
                let generation = holder.grant.generation;
                records.extend([Record::Withdraw(generation), Record::Release(generation)]);
            }
        }
        for pin in state.snapshots.pins() {
            if !self.remnants.is_wanted(id, pin).await? {
                records.push(Record::Unpin(pin.generation));
            }
        }
        Ok(records)
    }
}

/// `None` if the state has the volume's present name.
fn new_label(volume: &Volume, state: &State) -> Option<Record> {
    let (old, name) = (&state.labels.volume, name_before_deletion(&volume.name).to_owned());
    let new = VolumeLabel { name, lineage: volume.lineage.clone(), ..old.clone() };
    let next = || Label::Volume(VolumeLabel { version: old.version + 1, ..new.clone() });
    (new != *old).then(|| Record::Label(next().into()))
}
