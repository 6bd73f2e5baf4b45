//! The one commit in which a volume's name passes to a clone of its remnant.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_api::{Change, MigrationState};
use baton_proto::{
    Generation, Grant, Lineage, Reader, Remnant, Since, SnapshotId, VolumeId, name_with_id,
    with_suffix,
};
use futures_util::future::join_all;

use crate::attachments::migrations::drop_disk;
use crate::backups::guard::StandbyGuard;
use crate::backups::stopped;
use crate::catalog::rows::{
    Attachment, Deed, Ended, Happening, Left, Migration, Move, Source, Volume, VolumeName, Work,
    event, is_nameless, name_before_deletion, now_ms,
};
use crate::catalog::{Catalog, Transaction};
use crate::copies::Copies;
use crate::failure::{CONTENDED, Result};
use crate::hosts::Hosts;
use crate::intent::Caller;
use crate::members::{Fleet, Targets};
use crate::numbers::Numbers;
use crate::part::part;
use crate::snapshots::clones::Clones;

part! {
    pub struct Successions {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        numbers: Arc<Numbers>,
        hosts: Arc<Hosts>,
        copies: Arc<Copies>,
        standby_guard: Arc<StandbyGuard>,
    }
}

impl Successions {
    /// Returns the volume that now has the name. A deleted one has none to pass on: it is salvaged only
    /// so that the remnant stands in for its snapshots.
    pub async fn record(
        &self,
        name: &str,
        seen: &Volume,
        remnant: &Remnant,
        pinned: Option<(VolumeId, Generation)>,
    ) -> Result<Volume> {
        let mut transaction = self.catalog.transaction();
        let is_unchanged = |it: &Volume| (it.id, it.revision) == (seen.id, seen.revision);
        let mut old = transaction.get(&seen.name).await?.filter(is_unchanged).ok_or(CONTENDED)?;
        if transaction.get::<Volume>(name).await?.is_some_and(|it| it.id != old.id) {
            return Err(CONTENDED);
        }
        let source = remnant.id().volume;
        if source == old.id {
            old.has_had_snapshots = true;
        } else {
            let name = self.catalog.volume(source).await?.ok_or(CONTENDED)?.name;
            let row = transaction.get::<Volume>(&name).await?.filter(|it| it.id == source);
            transaction.put(&Volume { has_had_snapshots: true, ..row.ok_or(CONTENDED)? });
        }
        let before = old.clone();
        let ended = self.replace(&mut transaction, &mut old, name).await?;
        let mut new = None;
        if !is_nameless(name) {
            let (id, pin) = match pinned {
                Some(pinned) => pinned,
                None => {
                    let id = self.numbers.volume_id().await?;
                    (id, self.numbers.pin(std::slice::from_ref(&remnant.state)).await?)
                }
            };
            let source = Source::of_remnant(remnant.id(), remnant.state.applied, pin);
            Clones::begin(&mut transaction, id, &source);
            let mut clone = Volume { name: name.to_owned(), id, ..before.unplaced_clone(source) };
            if self.standby_guard.may_be_half_updated(&before, &remnant.state).await? {
                clone.mark_half_updated();
            }
            stopped::pass_on(&mut transaction, &before, &mut clone).await?;
            new = Some(self.add_successor(&mut transaction, clone, &before, remnant).await?);
        }
        Caller::check_current()?;
        transaction.commit().await?;
        tracing::warn!(volume = name, old = old.name, from = ?remnant.id(), "salvaged by an operator");
        self.close(ended).await;
        Ok(new.unwrap_or(old))
    }

    async fn add_successor(
        &self,
        transaction: &mut Transaction,
        mut new: Volume,
        old: &Volume,
        remnant: &Remnant,
    ) -> Result<Volume> {
        let (id, copy, name) = (new.id, remnant.id(), new.name.clone());
        // Guards against a copy of this commit that arrives after the volume's deletion.
        if transaction.get::<VolumeName>(&id.to_string()).await?.is_some() {
            return Err(CONTENDED);
        }
        let replaces = self.copies.lineage(old).await?.iter().map(|it| it.id).collect();
        new.lineage = Since(Lineage { former_name: None, replaces, source: Some(copy) });
        new.set_size(
            old.growing_to_bytes().unwrap_or(old.size_bytes()).max(remnant.state.size_bytes()),
        );
        new.revise(Some(Deed::Salvage(copy.shard, copy.copy)));
        let node = self.fleet.roster().node_name(copy.shard);
        let reason = format!("salvaged by an operator, from a copy of {}", copy.volume);
        transaction.put(&Happening::new(id, 0, event(Change::Replica, Some(&node), 0, reason)));
        transaction.put(&new);
        transaction.put(&Work::Creation.on(&name));
        transaction.put(&VolumeName { id, name, deleted: false, era: self.catalog.era().await? });
        Ok(new)
    }

    /// A salvaged volume that had yet to be founded is in no log, so a rebuilt catalog lacks it. Its pin
    /// on a remnant tells of it, and those salvages are recorded again in their order.
    pub async fn recover(&self, old: &Volume, remnants: &[Remnant]) -> Result<()> {
        let Some(name) = &old.lineage.0.former_name else { return Ok(()) };
        let mut successors = BTreeMap::new();
        for remnant in remnants {
            for pin in remnant.state.snapshots.pins() {
                if let Reader::Clone(id) = pin.reader
                    && pin.snapshot == SnapshotId::head_of(remnant.copy.id)
                {
                    successors.insert(id, (remnant, pin.generation));
                }
            }
        }
        for (id, (remnant, pin)) in successors {
            if self.catalog.get::<VolumeName>(&id.to_string()).await?.is_none() {
                let named = self.catalog.get::<Volume>(name).await?;
                let before = named.as_ref().unwrap_or(old);
                if before.id < id {
                    self.record(name, before, remnant, Some((id, pin))).await?;
                }
            }
        }
        Ok(())
    }

    /// Frees the name, in every row that has it. The volume keeps its attachment, unless that is
    /// migrating. Returns the grants to [`close`](Self::close) after the commit.
    async fn replace(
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
        set_dormant(transaction, volume, !self.targets.is_served(volume).await);
        Ok(ended)
    }

    /// No log tells the hosts of a dormant volume that these are over, so they would hold its I/O for ever.
    pub async fn close(&self, grants: Vec<Grant>) {
        join_all(grants.into_iter().map(|it| self.hosts.unexport(it)).collect::<Vec<_>>()).await;
    }
}

/// A dormant volume is placed nowhere. Its copies count as left behind, so no write-off of them is
/// approved without an operator.
pub fn set_dormant(transaction: &mut Transaction, volume: &Volume, is_dormant: bool) {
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
pub async fn rename_disk(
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
