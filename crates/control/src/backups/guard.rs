//! Keeps VMs and snapshots off volumes that may be half written: those that a restore or an import has
//! yet to finish, and a standby's until it has been promoted.
//!
//! A volume's `creator` names its standby, so an attach reads one record at most. That is only a
//! pointer: the record says whether the volume is still the standby's.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use baton_api::{Change, NewSnapshot, Standby, StandbyState, is_standbys, last_writer};
use baton_plan::rebuild::{Contents, Standing};
use baton_proto::{State, VolumeId};

use super::PAUSE_MIN;
use crate::catalog::rows::{Happening, Snapshot, Unfinished, Volume, Work};
use crate::catalog::{Catalog, Row, Transaction, path};
use crate::failure::{CONTENDED, Failure, Result};
use crate::members::Targets;
use crate::part::part;
use crate::repeat::repeat;

part! {
    pub struct StandbyGuard {
        catalog: Catalog,
        targets: Arc<Targets>,
    }
    owns {
        has_marked_all: AtomicBool,
    }
}

impl StandbyGuard {
    pub async fn check_joining(
        &self,
        transaction: &mut Transaction,
        volume: &Volume,
        attachment: &str,
    ) -> Result<()> {
        let is_own =
            |filler| filler == attachment || filler == baton_api::filler_for_vm(attachment);
        if !volume.filler().is_none_or(is_own) {
            return Err(Failure::HalfFilled(volume.name.clone()));
        }
        if is_standbys(attachment) {
            check_update(transaction, volume, attachment).await?;
            return self.check_no_pending_snapshot(volume).await;
        }
        self.check_recorded(volume).await?;
        if let Some(standby) = self.standby_of(volume).await?
            && standby.state != StandbyState::Promoted
            && !self.is_outdated(&standby, volume).await?
        {
            return Err(Failure::Unpromoted { volume: volume.name.clone(), standby: standby.name });
        }
        Ok(())
    }

    /// For the transaction that records the snapshot.
    pub async fn check_snapshot(
        &self,
        transaction: &mut Transaction,
        volume: &Volume,
        new: &NewSnapshot,
    ) -> Result<()> {
        let is_fillers = |filler: &str| match volume.marked_filler().is_some() {
            true => new.creator.as_deref() == Some(filler),
            // An import that sets no mark gives no creator either, and names its snapshots thus.
            false => {
                filler.starts_with("unfinished-import-")
                    && new.name.starts_with(&format!("{}.", volume.name))
            }
        };
        self.check_recorded(volume).await?;
        if volume.filler().is_some_and(|filler| !is_fillers(filler)) {
            return Err(Failure::HalfFilled(volume.name.clone()));
        }
        let standby = self.standby_of(volume).await?;
        let Some(standby) = standby.filter(|it| it.state != StandbyState::Promoted) else {
            return Ok(());
        };
        // So no update begins before the snapshot is pending, and none writes while it is.
        if transaction.get::<Standby>(&standby.name).await?.as_ref() != Some(&standby) {
            return Err(CONTENDED);
        }
        let is_whole = match &standby.applying {
            Some(update) => update.name == new.name,
            None => standby.state == StandbyState::Following && standby.applied.is_some(),
        };
        if is_whole || self.is_outdated(&standby, volume).await? {
            return Ok(());
        }
        Err(Failure::HalfUpdated { volume: volume.name.clone(), standby: standby.name })
    }

    /// Whether this copy of the volume may hold part of a standby's update.
    pub async fn may_be_half_updated(&self, volume: &Volume, copy: &State) -> Result<bool> {
        let labels = || copy.snapshots.live().filter_map(|it| copy.labels.snapshot(it.id));
        let lacks = |update: &str| !labels().any(|it| it.name == update);
        // A rebuild records a salvage again, after the volume has lost its name.
        let name = volume.lineage.0.former_name.as_ref().unwrap_or(&volume.name).clone();
        let Some(standby) = self.standby_of(&Volume { name, ..volume.clone() }).await? else {
            // By then its standby may have been deleted.
            let owner = copy.ownership.owner.as_ref();
            let owner = owner.and_then(|it| copy.labels.grant(it.grant.generation));
            return Ok(owner.is_some_and(|it| is_standbys(&it.attachment) && lacks(&it.attachment)));
        };
        Ok(match (standby.state, standby.applied, standby.applying) {
            (StandbyState::Promoted, ..) => false,
            // The copy may be behind, and end within the last update.
            (StandbyState::Following, Some(applied), None) => lacks(&applied.name),
            _ => true,
        })
    }

    /// Refuses a volume that an update has made, and has yet to record and fill.
    async fn check_recorded(&self, volume: &Volume) -> Result<()> {
        if volume.creator.as_deref().is_some_and(is_standbys)
            && self.targets.describe(volume).await?.description.state.ownership.highest.0 == 0
        {
            return Err(Failure::HalfFilled(volume.name.clone()));
        }
        Ok(())
    }

    /// A pending snapshot may yet reach the volume's log, and would then have part of the update.
    async fn check_no_pending_snapshot(&self, volume: &Volume) -> Result<()> {
        for work in self.catalog.all::<Unfinished>(&Work::Snapshot.on("").key()).await? {
            let snapshot = self.catalog.get::<Snapshot>(&work.name).await?;
            if snapshot.is_some_and(|it| !it.is_taken && it.volume_ids().any(|id| id == volume.id))
            {
                return Err(CONTENDED);
            }
        }
        Ok(())
    }

    pub async fn standby_of(&self, volume: &Volume) -> Result<Option<Standby>> {
        let creator = volume.creator.as_deref();
        let may_lack_mark = !self.has_marked_all.load(Ordering::Relaxed)
            && creator.map_or(volume.id.0 <= self.catalog.era().await?, is_standbys);
        let candidates = match marked(volume) {
            Some(name) => Vec::from_iter(self.catalog.get(name).await?),
            None if may_lack_mark => self.catalog.all::<Standby>("").await?,
            None => Vec::new(),
        };
        Ok(candidates.into_iter().find(|it| it.volumes.get(&volume.name) == Some(&volume.id.0)))
    }

    /// Whether the volume has passed to a VM, whatever the record says. Release 0.2.0 attached it to
    /// any, and its rebuild could bring back the record from before a promotion.
    async fn is_outdated(&self, standby: &Standby, volume: &Volume) -> Result<bool> {
        let owners = format!("{}/{}/", volume.id, Change::Owner);
        let owners = self.catalog.all::<Happening>(&owners).await?;
        let last = last_writer(&Vec::from_iter(owners.into_iter().map(|it| it.event)));
        if let Some((_, true)) = last {
            return Ok(true);
        }
        let state = self.targets.describe(volume).await?.description.state;
        let is_whole = standby.applied.is_some() && standby.applying.is_none();
        if !is_whole && last == Some((state.ownership.highest.0, false)) {
            return Ok(false);
        }
        // A promotion ends by deleting the last update's snapshot.
        let mut labels = state.snapshots.live().filter_map(|it| state.labels.snapshot(it.id));
        Ok(state.snapshots.highest_number() > 0 && !labels.any(|it| is_standbys(&it.name)))
    }

    /// Points the record's volumes to it. This comes before the record is stored.
    pub async fn mark(&self, standby: &Standby) -> Result<()> {
        let creator = Some(creator(standby));
        for (name, &id) in &standby.volumes {
            let mut transaction = self.catalog.transaction();
            let volume = transaction.get::<Volume>(name).await?;
            if let Some(volume) = volume.filter(|it| it.id.0 == id && it.creator != creator) {
                transaction.put(&Volume { creator: creator.clone(), ..volume });
                transaction.commit().await?;
            }
        }
        Ok(())
    }

    /// Marks the volumes of the records that release 0.2.0 has stored, and then idles.
    pub async fn run(self: Arc<Self>) {
        while let Err(failure) = self.mark_all().await {
            tracing::debug!(%failure, "the standbys' volumes could not be marked");
            tokio::time::sleep(PAUSE_MIN).await;
        }
        self.has_marked_all.store(true, Ordering::Relaxed);
        std::future::pending().await
    }

    async fn mark_all(&self) -> Result<()> {
        self.catalog.opened().await;
        for standby in self.catalog.all::<Standby>("").await? {
            repeat(|| self.mark(&standby)).await?;
        }
        Ok(())
    }
}

/// Refuses an update that another, or a promotion, has overtaken.
async fn check_update(transaction: &mut Transaction, volume: &Volume, update: &str) -> Result<()> {
    let Some(name) = marked(volume) else { return Ok(()) };
    let applying = transaction.get::<Standby>(name).await?.and_then(|it| it.applying);
    match applying {
        Some(applying) if applying.name == update => Ok(()),
        _ => Err(Failure::Changed("standby", name.into())),
    }
}

/// For a rebuild of the catalog. An update records the volumes that it has made before it attaches
/// them, so one that it has yet to record is blank.
pub fn creators(standbys: &[Standby], contents: &Contents) -> HashMap<VolumeId, String> {
    let blank = contents.volumes.iter().filter(|(_, it)| {
        it.state.ownership.highest.0 == 0
            && it.state.labels.volume.from.is_none()
            && it.state.labels.volume.lineage.0.replaces.is_empty()
            && it.state.salvages() == 0
            && !it.state.labels.is_deleted
            && (it.standing.is_sure() || it.standing == Standing::Unfounded)
    });
    let blank = HashMap::<_, _>::from_iter(blank.map(|(&id, it)| (&it.name, id)));
    let mut creators = HashMap::new();
    for standby in standbys {
        let wanted = standby.applying.iter().flat_map(|it| &it.volumes);
        creators.extend(wanted.filter_map(|name| Some((*blank.get(name)?, standby.id.clone()))));
    }
    for standby in standbys {
        creators.extend(standby.volumes.values().map(|&id| (VolumeId(id), creator(standby))));
    }
    creators
}

/// The name of the standby that the volume points to.
fn marked(volume: &Volume) -> Option<&str> {
    volume.creator.as_deref()?.strip_prefix(&path::<Standby>(""))
}

/// It has a slash, so no call can give it.
fn creator(standby: &Standby) -> String {
    path::<Standby>(&standby.key())
}

#[cfg(test)]
mod tests {
    use baton_proto::Record;
    use serde_json::{from_value, json};

    use super::*;
    use crate::rig::Rig;

    /// L400.
    #[tokio::test(flavor = "multi_thread")]
    async fn an_update_waits_for_a_snapshot_that_is_pending() {
        const UPDATE: &str = "standby-0123456789abcdef";
        let rig = Rig::new().await;
        rig.add_volume("disk").await;
        let update = |name| json!({ "backup": "", "volumes": ["disk"], "name": name });
        let save = async |revision, applying| {
            let record = json!({
                "name": "vm", "id": "id", "revision": revision, "repository": "/r", "state": "following",
                "volumes": { "disk": 1 }, "applied": update("earlier"), "applying": applying,
            });
            let (record, mut transaction) =
                (from_value(record).unwrap(), rig.catalog.transaction());
            let volume: Volume = transaction.get("disk").await.unwrap().unwrap();
            transaction.put(&Volume { creator: Some(creator(&record)), ..volume });
            transaction.put::<Standby>(&record);
            transaction.commit().await.unwrap();
        };
        save(1, json!(null)).await;
        rig.members.lock().delay_next = Some(|it| matches!(it, Record::Snapshot(_)));
        let snapshot = from_value(json!({ "name": "s", "volumes": ["disk"] })).unwrap();
        tokio::select! {
            ended = rig.calls.snapshots.take(&snapshot) => panic!("{ended:?}"),
            () = rig.until_a_record_is_delayed() => {}
        }
        save(2, update(UPDATE)).await;
        let new = from_value(json!({ "name": UPDATE, "host": "h1", "volumes": ["disk"] })).unwrap();
        assert_eq!(rig.calls.attachments.attach(&new).await.err(), Some(CONTENDED));
        rig.calls.snapshots.finish("s").await.unwrap();
        rig.calls.attachments.attach(&new).await.unwrap();
    }
}
