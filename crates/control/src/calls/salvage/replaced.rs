//! A volume that has given up its name to a salvage.
//!
//! Its other replicas may be gone for good, or only cut off, with its VM still writing to them. While it
//! has no target it is *dormant*: nothing waits for it. It holds up no drain or removal, and its
//! attachment and pins end in the catalog alone. Whenever it has a target it is an ordinary
//! volume, and its log is brought in line with the catalog.

use baton_api::MigrationState;
use baton_proto::admin::Deletion;
use baton_proto::{Grant, Remnant, SnapshotId};
use baton_proto::{Label, Record, State, VolumeId, VolumeLabel, name_with_id, with_suffix};
use futures_util::future::join_all;

use super::Salvages;
use crate::calls::migrations::drop_disk;
use crate::catalog::rows::{
    Attachment, Ended, Left, Migration, Move, Placed, Snapshot, Unfinished,
};
use crate::catalog::rows::{Volume, VolumeName, Work, is_nameless, name_before_deletion, now_ms};
use crate::catalog::{Row, Transaction};
use crate::controller::repeat;
use crate::failure::{CONTENDED, Result};

impl Salvages<'_> {
    /// Frees the name, in every row that has it. The volume keeps its attachment, unless that is
    /// migrating. Returns the grants to [`close`](Self::close) after the commit.
    pub(super) async fn replace(
        &self,
        transaction: &mut Transaction,
        volume: &mut Volume,
        name: &str,
    ) -> Result<Vec<Grant>> {
        let (id, mut ended) = (volume.id, Vec::new());
        if volume.name == name && !is_nameless(name) {
            transaction.delete(volume);
            transaction.delete(&Work::Creation.on(name));
            transaction.delete(&Work::Growth.on(name));
            (volume.name, volume.growing_to) = (name_with_id(name, id), None);
            let mut suffix = format!(".{id}");
            while transaction.get::<Volume>(&volume.name).await?.is_some() {
                suffix.push('_');
                volume.name = with_suffix(name, &suffix);
            }
            let row: VolumeName = transaction.get(&id.to_string()).await?.ok_or(CONTENDED)?;
            transaction.put(&VolumeName { name: volume.name.clone(), ..row });
            volume.founders.iter().for_each(|_| transaction.put(&Work::Creation.on(&volume.name)));
            ended = rename_disk(transaction, volume, name).await?;
        }
        volume.lineage.0.former_name = Some(name_before_deletion(name).to_owned());
        volume.revise(None);
        transaction.put(volume);
        transaction.put(&Work::Salvage.on(&id.to_string()));
        set_dormant(transaction, volume, !self.0.targets.is_served(volume).await);
        Ok(ended)
    }

    /// No log tells the hosts of a dormant volume that these are over, so they would hold its I/O for ever.
    pub(super) async fn close(&self, grants: Vec<Grant>) {
        join_all(grants.into_iter().map(|it| self.0.unexport(it)).collect::<Vec<_>>()).await;
    }

    /// Labels them, so that a rebuild of the catalog finds that the volume has given up its name.
    pub(super) async fn tend_remnants(&self, id: VolumeId) -> Result<()> {
        let Some(volume) = self.0.catalog.volume(id).await?.filter(Volume::is_replaced) else {
            return Ok(());
        };
        let remnants = self.0.remnants().of(&volume).await;
        for remnant @ Remnant { state, .. } in &remnants {
            let renaming = new_label(&volume, state);
            let are_labelled =
                state.snapshots.live().all(|it| state.labels.snapshot(it.id).is_some());
            if renaming.is_some() || !are_labelled {
                for label in self.snapshot_labels(&volume, state).await?.into_iter().chain(renaming)
                {
                    self.0.remnants().amend(remnant.id(), label).await?;
                }
            }
        }
        self.recover_successors(&volume, &remnants).await
    }

    /// The copies that had heard of a deletion may all be gone, and a rebuild would then undo it. Of a
    /// snapshot from before the catalog's era, its absence proves nothing.
    pub(super) async fn note_missed_deletions(&self, id: VolumeId) -> Result<()> {
        let Some(volume) = self.0.catalog.volume(id).await?.filter(Volume::is_replaced) else {
            return Ok(());
        };
        for Remnant { shard, state, .. } in self.0.remnants().of(&volume).await {
            let (rows, era) =
                (self.0.catalog.all::<Snapshot>("").await?, self.0.catalog.era().await?);
            let is_deleted = |id: &SnapshotId| {
                id.0 > era
                    && state.labels.snapshot(*id).is_some()
                    && rows.iter().all(|it| it.id != *id)
            };
            let snapshots = state.snapshots.live().map(|it| it.id).filter(is_deleted);
            let mut deletions = Vec::from_iter(snapshots.map(Deletion::Snapshot));
            deletions.extend(is_nameless(&volume.name).then_some(Deletion::Name(id)));
            for deletion in deletions {
                self.0.deletions().note(deletion, &[shard]).await?;
            }
        }
        Ok(())
    }

    /// A rebuild opens again any migration that a remnant's log has open.
    async fn leave_migration(&self, id: VolumeId) -> Result<()> {
        let Some(Volume { name, .. }) = self.0.catalog.volume(id).await? else { return Ok(()) };
        let mut transaction = self.0.catalog.transaction();
        let mut volume: Volume = transaction.get(&name).await?.ok_or(CONTENDED)?;
        if volume.attachment.is_some() && self.0.targets.is_dormant(&volume).await {
            let ended = rename_disk(&mut transaction, &mut volume, &name).await?;
            transaction.put(&volume);
            transaction.commit().await?;
            self.close(ended).await;
        }
        Ok(())
    }

    /// Follows a rebuild of the catalog, so that every name is back by the time that it is answered.
    pub async fn recover(&self) -> Result<()> {
        for work in self.0.catalog.all::<Unfinished>(&Work::Salvage.on("").key()).await? {
            if let Some(row) = self.0.catalog.get::<VolumeName>(&work.name).await? {
                repeat(|| self.tend_remnants(row.id)).await?;
                repeat(|| self.leave_migration(row.id)).await?;
            }
        }
        Ok(())
    }

    /// The reconciler calls this for as long as the volume exists.
    pub async fn tend(&self, id: &str) -> Result<()> {
        let mut transaction = self.0.catalog.transaction();
        let name = transaction.get::<VolumeName>(id).await?.filter(|row| !row.deleted);
        let Some(VolumeName { id, name, .. }) = name else { return Ok(()) };
        let volume: Volume = transaction.get(&name).await?.ok_or(CONTENDED)?;
        if !volume.is_replaced() {
            return super::v18::finish(self.0, transaction, volume).await;
        }
        self.tend_remnants(id).await?;
        let is_served = self.0.targets.is_served(&volume).await;
        if transaction.get::<Placed>(&volume.placed()[0].key()).await?.is_some() != is_served {
            set_dormant(&mut transaction, &volume, !is_served);
            transaction.commit().await?;
        }
        if is_served {
            let state = self.0.targets.describe(&volume).await?.description.state;
            for record in self.missed(id, &state).await? {
                self.0.targets.commit(&volume, record).await?;
            }
        }
        Ok(())
    }

    /// The present names of the volumes that had this one before a salvage, and are still attached.
    pub async fn attached_before(&self, name: &str) -> Result<Vec<String>> {
        let Some(volume) = self.0.catalog.get::<Volume>(name).await? else { return Ok(Vec::new()) };
        let earlier = self.lineage(&volume).await?.into_iter().skip(1);
        Ok(earlier.filter(|it| it.attachment.is_some()).map(|it| it.name).collect())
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
        Ok(self.0.catalog.all::<Snapshot>("").await?.iter().filter_map(label).collect())
    }

    /// What a log has missed while its volume was dormant. The catalog has each grant and pin
    /// before the log does. So one that is in `state`, and is not in the catalog afterwards, has ended.
    async fn missed(&self, id: VolumeId, state: &State) -> Result<Vec<Record>> {
        let volume = self.0.catalog.volume(id).await?.ok_or(CONTENDED)?;
        let mut records = Vec::from_iter(new_label(&volume, state));
        if volume.attachment.is_none() {
            for holder in state.ownership.offered.iter().chain(&state.ownership.owner) {
                let generation = holder.grant.generation;
                records.extend([Record::Withdraw(generation), Record::Release(generation)]);
            }
        }
        for pin in state.snapshots.pins() {
            if !self.0.remnants().is_wanted(id, pin).await? {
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

/// A dormant volume is placed nowhere. Its copies count as left behind, so no write-off of them is
/// approved without an operator.
fn set_dormant(transaction: &mut Transaction, volume: &Volume, is_dormant: bool) {
    let (id, from) = (volume.id, Vec::from_iter(volume.leaving.iter().copied()));
    let moving = Move { id, name: volume.name.clone(), from, to: Vec::new() };
    if is_dormant {
        volume.placed().iter().for_each(|placed| transaction.delete(placed));
        transaction.delete(&moving);
        let shards = volume.placement.shards.iter().chain(&volume.leaving);
        shards.for_each(|shard| transaction.put(&Left { node: shard.node, id }));
    } else {
        volume.placed().iter().for_each(|placed| transaction.put(placed));
        if !moving.from.is_empty() {
            transaction.put(&moving);
        }
    }
}

/// A migration can't end without all of its disks, so a disk that is in one leaves its VM instead.
/// Returns the grants that this ends.
async fn rename_disk(
    transaction: &mut Transaction,
    volume: &mut Volume,
    former: &str,
) -> Result<Vec<Grant>> {
    let Some(vm) = volume.attachment.clone() else { return Ok(Vec::new()) };
    let mut attachment: Attachment = transaction.get(&vm).await?.ok_or(CONTENDED)?;
    if let Some(id) = attachment.migration.clone() {
        let migration: Migration = transaction.get(&id).await?.ok_or(CONTENDED)?;
        (volume.attachment, volume.highest) = (None, attachment.highest);
        let ended = drop_disk(transaction, attachment, volume).await?;
        if let [_] = migration.disks[..] {
            let state = match migration.state {
                MigrationState::Switched => MigrationState::Finished,
                _ => MigrationState::Unknown,
            };
            transaction.put(&Migration { state, ..migration });
            transaction.put(&Ended { at_ms: now_ms(), migration: id });
        } else {
            transaction.put(&Work::Update.on(&vm));
        }
        return Ok(ended);
    }
    let disks = attachment.disks.iter_mut().map(|disk| &mut disk.name);
    let names = disks.chain(attachment.connections.iter_mut().map(|it| &mut it.volume));
    names.filter(|name| *name == former).for_each(|name| name.clone_from(&volume.name));
    transaction.put(&attachment);
    Ok(Vec::new())
}
