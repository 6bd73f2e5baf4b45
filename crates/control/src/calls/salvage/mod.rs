//! A salvage makes a new volume. `baton_plan::salvage` makes the decisions.
//!
//! ```text
//!  freeze the best copy ──▶ one commit: rename the old volume, ──▶ pin the remnant ──▶ place and found
//!                           and give its name to a clone                               the clone, once
//!                                                                                      two nodes are up
//! ```
//!
//! A call that stops before the commit leaves only a remnant, which a repeat finds. From the commit on,
//! the reconciler does the rest. Nothing is erased, and nothing is asked of the old volume's other
//! replicas or of its host. If they live, it goes on under its new name: see [`replaced`].

mod copies;
mod exports;
mod replaced;
mod v18;

use std::collections::BTreeMap;

use baton_api::{self as api, Change};
use baton_plan::salvage::{self, Plan, Refusal};
use baton_proto::{
    Generation, Lineage, NodeId, Reader, Remnant, Since, SnapshotId, State, Version, VolumeId,
};

use self::copies::Survey;
pub use self::copies::extent_bytes;
use super::known;
use crate::catalog::rows::{Deed, Happening, Source, Volume, VolumeName, Work};
use crate::catalog::rows::{Unfinished, event, is_nameless};
use crate::catalog::{Row, Transaction};
use crate::controller::Controller;
use crate::failure::{CONTENDED, Failure, Result};
use crate::intent::Intent;
use crate::snapshots::Clones;

#[derive(Clone, Copy)]
pub struct Salvages<'a>(pub &'a Controller);

/// A salvage that has yet to be carried out, and what it would lose.
struct Outlook {
    plan: Plan,
    from: api::VolumeCopy,
    losses: Vec<String>,
}

impl Salvages<'_> {
    pub async fn plan(&self, name: &str, of: &api::CopyFilter) -> Result<api::SalvagePlan> {
        let volume = self.last_named(name).await?;
        let (from, losses) =
            self.outlook(name, &volume, of).await?.map(|it| (it.from, it.losses)).unzip();
        let (losses, revision) = (losses.unwrap_or_default(), volume.revision);
        Ok(api::SalvagePlan { from, losses, may_run_on: Vec::new(), revision })
    }

    pub async fn salvage(
        &self,
        name: &str,
        call: &api::Salvage,
        intent: &Intent,
    ) -> Result<api::Volume> {
        let mut volume = self.last_named(name).await?;
        intent.begin_on(&volume);
        let outlook = self.outlook(name, &volume, &call.filter()).await;
        if !call.accept_data_loss {
            let losses = outlook.ok().flatten().map(|it| it.losses.join(". "));
            return Err(Failure::LossNotAccepted(
                losses.unwrap_or("It takes one copy alone".into()),
            ));
        }
        if let Some(Outlook { plan, from, .. }) = outlook? {
            intent.check_volume(&volume, None).map_err(|failure| {
                match (failure, volume.last_deed) {
                    // A repeat would take the name from the volume that the other has just made.
                    (Failure::Overtaken(_, name), Some(Deed::Salvage(..))) => {
                        Failure::OtherSalvage(name)
                    }
                    (failure, _) => failure,
                }
            })?;
            let part_built = |_| Failure::PartBuilt(from.node.clone(), from.unbuilt_bytes() >> 20);
            let copy = plan.accept(call.accept_part_built).map_err(part_built)?;
            volume =
                self.record(name, &volume, &self.0.remnants().freeze(copy).await?, None).await?;
        }
        for &old in volume.lineage.0.replaces.first().into_iter().chain([&volume.id]) {
            self.tend_remnants(old).await?;
            self.note_missed_deletions(old).await?;
        }
        if volume.founders.is_some() {
            match self.0.finish_creation(name).await {
                // The answer says what it waits for.
                Ok(()) | Err(Failure::NoSecondNode(_) | Failure::NoTarget(_)) => {}
                Err(failure) => return Err(failure),
            }
        }
        self.0.volume(name).await
    }

    /// Chooses the founders of a salvaged volume, and commits them.
    pub async fn place(&self, transaction: &mut Transaction, volume: &mut Volume) -> Result<()> {
        let source = volume.lineage.0.source.expect("it is a clone of a remnant");
        let old = self.0.catalog.volume(source.volume).await?.ok_or(CONTENDED)?.placement;
        let (fleet, roster) = (&self.0.fleet, self.0.fleet.roster());
        let head = baton_proto::SnapshotId::head_of(source.copy);
        let bytes = self.0.remnants().growth_by_clone(source, head).await?;
        let lacks_room = |node: &NodeId| {
            self.0.room().account(*node).is_some_and(|it| it.reserving(bytes).lacked_bytes() > 0)
        };
        let full = Vec::from_iter(roster.nodes.keys().copied().filter(lacks_room));
        let place = |full| salvage::place(&mut fleet.placer(), &old, full, |it| roster.rack(it));
        // A fill that waits for room is better than no volume.
        let shards = place(&full)
            .or_else(|_| place(&[]))
            .map_err(|_| Failure::NoSecondNode(volume.name.clone()))?;
        self.0.check_staying(transaction, &shards[..2]).await?;
        let founders = shards.map(|shard| {
            // A node that is just back with a new disk reports that before the roster has it.
            let disk = fleet.sighting(shard).map(|sighting| sighting.report.disk);
            let disk = disk.or(roster.shard(shard).map(|it| it.disk));
            (shard, roster.rack(shard), disk.unwrap_or_default())
        });
        volume.placement = State::new(volume.size_blocks, founders).placement;
        volume.founders = Some(founders);
        volume.placed().iter().for_each(|placed| transaction.put(placed));
        transaction.put(volume);
        Ok(transaction.commit().await?)
    }

    /// The salvaged volumes that wait for a second node.
    pub async fn unplaced(&self) -> Result<Vec<VolumeId>> {
        let mut waiting = Vec::new();
        if self.0.fleet.reports().by_replicas(|report| &report.remnants).count() > 0 {
            for work in self.0.catalog.all::<Unfinished>(&Work::Creation.on("").key()).await? {
                let volume = self.0.catalog.get::<Volume>(&work.name).await?;
                waiting.extend(volume.filter(Volume::is_unplaced).map(|it| it.id));
            }
        }
        Ok(waiting)
    }

    /// The volume that has this name, or else the last to have given it up.
    async fn last_named(&self, name: &str) -> Result<Volume> {
        if let Some(volume) = self.0.catalog.get(name).await? {
            return Ok(volume);
        }
        let mut former = self.0.catalog.all::<Volume>(&format!("{name}.v")).await?;
        former.retain(|it| it.lineage.0.former_name.as_deref() == Some(name));
        known(former.into_iter().max_by_key(|it| it.id), "volume", name)
    }

    fn check_version(&self) -> Result<()> {
        match self.0.versions.in_force() >= Version::REMNANTS {
            true => Ok(()),
            false => Err(Failure::SalvageUnfinalised),
        }
    }

    /// `None` if this very salvage has been carried out already.
    async fn outlook(
        &self,
        name: &str,
        volume: &Volume,
        of: &api::CopyFilter,
    ) -> Result<Option<Outlook>> {
        self.check_version()?;
        let lineage = self.lineage(volume).await?;
        let filter = self.filter(&lineage, of)?;
        let is_served = !volume.is_unplaced() && self.0.targets.describe(volume).await.is_ok();
        let is_new = volume.source.is_some() || matches!(volume.last_deed, Some(Deed::Salvage(..)));
        if volume.lineage.0.source.is_some_and(|source| filter.admits(source))
            && !volume.is_replaced()
            && (is_served || volume.founders.is_some())
            && (is_new || !filter.is_open())
        {
            return Ok(None);
        }
        let surveys = self.surveys(&lineage).await?;
        let copies: Vec<_> = surveys.iter().map(|it| (it.volume.id, it.copies.clone())).collect();
        // Nothing has the name, so any copy of the last volume that had it may be named.
        let is_needless = is_served && (volume.name == name || filter.is_open());
        let plan =
            salvage::choose(&copies, filter, is_needless).map_err(|refusal| match refusal {
                Refusal::HasMajority => Failure::HasMajority(volume.name.clone()),
                _ => Failure::NoCopy(volume.name.clone()),
            })?;
        if is_nameless(&volume.name) && volume.is_replaced() && plan.from.1.is_remnant {
            return Ok(None);
        }
        let survey = surveys.iter().find(|it| it.volume.id == plan.volume);
        let survey = survey.expect("the plan is of one of them");
        let from = self.show_copy(survey.volume, &plan.from);
        let mut losses = self.losses(&plan, &from, survey);
        if volume.has_had_snapshots {
            losses.push(
                "Snapshots stay with the old volume, and the new one begins with none".into(),
            );
        }
        if !is_nameless(&volume.name) {
            losses.push(format!(
                "The old volume is kept as {}. Wherever it has a majority, its VM goes on writing to it",
                volume.name_once_replaced()
            ));
        }
        Ok(Some(Outlook { plan, from, losses }))
    }

    fn losses(&self, plan: &Plan, from: &api::VolumeCopy, survey: &Survey) -> Vec<String> {
        let mut losses = vec![format!(
            "A new volume is made from copy {} of {} on {}, and lacks every write after its entry {}",
            from.id, from.volume, from.node, from.last_entry
        )];
        if from.unreadable_bytes > 0 {
            let state = if from.part_built { "part-built" } else { "damaged" };
            let mib = from.unreadable_bytes >> 20;
            losses.push(format!("That copy is {state}: up to {mib} MiB can't be read"));
        }
        if from.unfilled_bytes > 0 {
            losses.push(format!(
                "That copy has yet to fill {} MiB from its snapshot, which are lost if that is gone",
                from.unfilled_bytes >> 20
            ));
        }
        if from.ahead_bytes > 0 {
            losses.push(format!(
                "In {} MiB that copy has some later trims or writes and lacks others, so it is not \
                 the disk as it ever was",
                from.ahead_bytes >> 20
            ));
        }
        if from.verifying {
            losses.push("That copy is still being verified, and may prove to be damaged".into());
        }
        let show = |found| self.show_copy(survey.volume, found);
        if let Some(api::VolumeCopy { id, node, last_entry, .. }) = plan.ahead.first().map(show) {
            let count = last_entry.saturating_sub(from.last_entry);
            losses.push(format!("Copy {id} on {node} has {count} later entries"));
        }
        if let Some(api::VolumeCopy { id, node, .. }) = plan.better.as_ref().map(show) {
            losses.push(format!("Copy {id} on {node} is a better one"));
        }
        if !survey.silent.is_empty() {
            let nodes = Vec::from_iter(survey.silent.iter().map(String::as_str)).join(", ");
            losses
                .push(format!("No answer from {nodes}, which may have later acknowledged writes"));
        }
        losses
    }

    /// Returns the volume that now has the name. A deleted one has none to pass on: it is salvaged only
    /// so that the remnant stands in for its snapshots.
    async fn record(
        &self,
        name: &str,
        seen: &Volume,
        remnant: &Remnant,
        pinned: Option<(VolumeId, Generation)>,
    ) -> Result<Volume> {
        let mut transaction = self.0.catalog.transaction();
        let is_unchanged = |it: &Volume| (it.id, it.revision) == (seen.id, seen.revision);
        let mut old = transaction.get(&seen.name).await?.filter(is_unchanged).ok_or(CONTENDED)?;
        if transaction.get::<Volume>(name).await?.is_some_and(|it| it.id != old.id) {
            return Err(CONTENDED);
        }
        let source = remnant.id().volume;
        if source == old.id {
            old.has_had_snapshots = true;
        } else {
            let name = self.0.catalog.volume(source).await?.ok_or(CONTENDED)?.name;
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
                    let id = self.0.volume_ids.next_above(self.0.fleet.last_volume().0).await?;
                    (VolumeId(id), self.0.snapshots().new_pin(&remnant.state).await?)
                }
            };
            let source = Source::of_remnant(remnant.id(), remnant.state.applied, pin);
            Clones::begin(&mut transaction, id, &source);
            let clone = Volume { name: name.to_owned(), id, ..before.unplaced_clone(source) };
            new = Some(self.add_successor(&mut transaction, clone, &before, remnant).await?);
        }
        crate::intent::Caller::check_current()?;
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
        let replaces = self.lineage(old).await?.iter().map(|it| it.id).collect();
        new.lineage = Since(Lineage { former_name: None, replaces, source: Some(copy) });
        new.size_blocks = old.growing_to.unwrap_or(old.size_blocks).max(remnant.state.size_blocks);
        new.revise(Some(Deed::Salvage(copy.shard, copy.copy)));
        let node = self.0.fleet.roster().node_name(copy.shard);
        let reason = format!("salvaged by an operator, from a copy of {}", copy.volume);
        transaction.put(&Happening::new(id, 0, event(Change::Replica, Some(&node), 0, reason)));
        transaction.put(&new);
        transaction.put(&Work::Creation.on(&name));
        transaction.put(&VolumeName { id, name, deleted: false, era: self.0.catalog.era().await? });
        Ok(new)
    }

    /// A salvaged volume that had yet to be founded is in no log, so a rebuilt catalog lacks it. Its pin
    /// on a remnant tells of it, and those salvages are recorded again in their order.
    async fn recover_successors(&self, old: &Volume, remnants: &[Remnant]) -> Result<()> {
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
            if self.0.catalog.get::<VolumeName>(&id.to_string()).await?.is_none() {
                let named = self.0.catalog.get::<Volume>(name).await?;
                let before = named.as_ref().unwrap_or(old);
                if before.id < id {
                    self.record(name, before, remnant, Some((id, pin))).await?;
                }
            }
        }
        Ok(())
    }
}
