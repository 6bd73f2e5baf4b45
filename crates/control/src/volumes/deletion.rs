//! Deleting a volume. It loses its name first, and is erased once nothing holds it.

use std::sync::Arc;

use baton_proto::admin::Deletion;
use baton_proto::{Label, Record, Salvaged};

use crate::attachments::migrations::drop_disk;
use crate::catalog::rows::{
    Attachment, DiskStage, Happening, Move, Unfinished, Volume, VolumeName, Work, is_nameless,
    nameless,
};
use crate::catalog::{Catalog, Row, Transaction};
use crate::copies::Copies;
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Failure, Result};
use crate::intent::{Caller, Intent};
use crate::members::Targets;
use crate::part::part;
use crate::snapshots::Snapshots;
use crate::snapshots::clones::Clones;
use crate::snapshots::holds::Holds;
use crate::volumes::v18::OldDeletions;

part! {
    pub struct VolumeDeletions {
        catalog: Catalog,
        targets: Arc<Targets>,
        deletions: Arc<Deletions>,
        copies: Arc<Copies>,
        holds: Arc<Holds>,
        snapshots: Arc<Snapshots>,
        old_deletions: Arc<OldDeletions>,
    }
}

impl VolumeDeletions {
    pub async fn delete(&self, name: &str, intent: &Intent) -> Result<()> {
        let (mut transaction, deletions) = (self.catalog.transaction(), &self.deletions);
        let volume = transaction.get::<Volume>(name).await?;
        let Some(volume) = volume.filter(|it| !intent.began_on_other_than(it.id.0)) else {
            for work in deletions.unfinished("volume", name).await? {
                self.finish(&work).await?;
            }
            return Ok(());
        };
        if let Some(attachment) = volume.attachment.clone() {
            let row: Attachment = transaction.get(&attachment).await?.ok_or(CONTENDED)?;
            // A migration can't end without its volumes, and one with no copy can't be salvaged.
            if row.migration.is_some() && self.copies.is_lost_for_good(&volume).await? {
                drop_disk(&mut transaction, row, &volume).await?;
            } else if let Some(disk) = row.disks.iter().find(|disk| disk.id == volume.id) {
                if disk.stage != DiskStage::Leaving {
                    return Err(Failure::Attached { volume: volume.name, attachment });
                }
                // Its detachment is confirmed as soon as the volume has lost its name.
                deletions.end_grant(&volume, disk.generation).await?;
            }
        }
        intent.check_volume(&volume, None)?;
        deletions.check_reach(&volume).await?;
        let work = deletions.work("volume", name, Deletion::Name(volume.id)).await?;
        transaction.put(&work);
        Caller::check_current()?;
        take_name(transaction, volume, self.catalog.era().await?).await?;
        self.finish(&work).await
    }

    pub async fn finish(&self, work: &Unfinished) -> Result<()> {
        let deletions = &self.deletions;
        match Deletions::of(work)? {
            Deletion::Name(id) => {
                if let Some(volume) = self.catalog.volume(id).await? {
                    self.erase_unless_held(&volume.name).await?;
                }
            }
            Deletion::Snapshot(_) => return self.snapshots.finish_deletion(work).await,
            Deletion::Volume(id) => self.old_deletions.finish_erasure(id).await?,
            Deletion::SuccessorOf(_) => {}
        }
        deletions.strike_off(work).await
    }

    /// Commits the deletion of a nameless volume, and then erases it, unless it has a hold.
    pub async fn erase_unless_held(&self, nameless: &str) -> Result<()> {
        let (mut transaction, work) = (self.catalog.transaction(), Work::Erasure.on(nameless));
        // A hold that ends after this writes the row again, and so keeps it from being deleted.
        transaction.get::<Unfinished>(&work.key()).await?;
        transaction.delete(&work);
        let volume = transaction.get::<Volume>(nameless).await?;
        if let Some(volume) = volume.filter(|volume| is_nameless(&volume.name)) {
            self.deletions.commit(&volume, Record::Label(Label::Deleted.into())).await?;
            self.deletions.note_elsewhere(&volume).await?;
            if !self.holds.is_held(volume.id).await? {
                self.deletions.note_replaced(&volume).await?;
                return self.erase(transaction, &volume).await;
            }
        }
        Ok(transaction.commit().await?)
    }

    /// A replica that this misses is found once it reports trouble, or else when the leader next
    /// lists its shard.
    pub async fn erase(&self, mut transaction: Transaction, volume: &Volume) -> Result<()> {
        let history = self.catalog.all::<Happening>(&format!("{}/", volume.id)).await?;
        history.iter().for_each(|happening| transaction.delete(happening));
        volume.placed().iter().for_each(|placed| transaction.delete(placed));
        transaction.delete(volume);
        if let Some(source) = &volume.source {
            Clones::end(&mut transaction, volume.id, source).await?;
        }
        transaction.delete(&Salvaged { volume: volume.id, count: volume.salvages });
        transaction.delete(&Work::Creation.on(&volume.name));
        transaction.delete(&Work::Salvage.on(&volume.id.to_string()));
        let era = self.catalog.era().await?;
        transaction.put(&VolumeName {
            id: volume.id,
            name: volume.name.clone(),
            deleted: true,
            era,
        });
        transaction.commit().await?;
        self.targets.forget(volume.id);
        let shards = Vec::from_iter(volume.placement.shards.iter().chain(&volume.leaving).copied());
        self.deletions.erase(volume.id, &shards).await;
        Ok(())
    }
}

/// Makes a volume nameless in every row that names it, and returns what stands for its name.
async fn take_name(mut transaction: Transaction, mut volume: Volume, era: u64) -> Result<String> {
    let (id, name) = (volume.id, nameless(&volume));
    transaction.delete(&volume);
    transaction.delete(&Work::Creation.on(&volume.name));
    (volume.name, volume.attachment, volume.founders) = (name.clone(), None, None);
    transaction.put(&volume);
    transaction.put(&VolumeName { id, name: name.clone(), deleted: false, era });
    volume.placed().iter().for_each(|placed| transaction.put(placed));
    if let Some(moving) = transaction.get::<Move>(&id.to_string()).await? {
        transaction.put(&Move { name: name.clone(), ..moving });
    }
    transaction.put(&Work::Erasure.on(&name));
    transaction.commit().await?;
    Ok(name)
}
