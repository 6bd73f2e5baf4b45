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

pub mod exports;
pub mod replaced;
pub mod succession;
pub mod v18;

use std::sync::Arc;

use baton_api as api;
use baton_plan::salvage;
use baton_plan::salvage::{Filter, Plan, Refusal};
use baton_proto::Generation;

use self::replaced::Replaced;
use self::succession::Successions;
use crate::catalog::Catalog;
use crate::catalog::rows::{Deed, Volume, is_nameless};
use crate::copies::{Copies, Survey};
use crate::failure::{Failure, Result, known};
use crate::intent::Intent;
use crate::members::Targets;
use crate::part::part;
use crate::remnants::Remnants;
use crate::volumes::creation::Creations;
use crate::volumes::views::VolumeViews;

/// A salvage that has yet to be carried out, and what it would lose.
struct Outlook {
    plan: Plan,
    from: api::VolumeCopy,
    losses: Vec<String>,
}

part! {
    pub struct Salvages {
        catalog: Catalog,
        targets: Arc<Targets>,
        remnants: Arc<Remnants>,
        copies: Arc<Copies>,
        volume_views: Arc<VolumeViews>,
        creations: Arc<Creations>,
        successions: Arc<Successions>,
        replaced: Arc<Replaced>,
    }
}

impl Salvages {
    pub async fn plan(&self, name: &str, of: &api::CopyFilter) -> Result<api::SalvagePlan> {
        let volume = self.last_named(name).await?;
        let (from, losses) =
            self.outlook(name, &volume, of, true).await?.map(|it| (it.from, it.losses)).unzip();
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
        let has_seen_it = intent.named().revision == Some(volume.revision)
            || intent.named().id == Some(volume.id.0);
        let outlook = self.outlook(name, &volume, &call.filter(), has_seen_it).await;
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
            volume = self
                .successions
                .record(name, &volume, &self.remnants.freeze(copy).await?, None)
                .await?;
        }
        for &old in volume.lineage.0.replaces.first().into_iter().chain([&volume.id]) {
            self.replaced.tend_remnants(old).await?;
            self.replaced.note_missed_deletions(old).await?;
        }
        if volume.founders.is_some() {
            match self.creations.finish(name).await {
                // The answer says what it waits for.
                Ok(()) | Err(Failure::NoSecondNode(_) | Failure::NoTarget(_)) => {}
                Err(failure) => return Err(failure),
            }
        }
        // The name may have gone meanwhile, or passed to another volume.
        let volume = self.catalog.volume(volume.id).await?.unwrap_or(volume);
        Ok(self.volume_views.show(volume).await)
    }

    /// The volume that has this name, or else the last to have given it up.
    async fn last_named(&self, name: &str) -> Result<Volume> {
        if let Some(volume) = self.catalog.get(name).await? {
            return Ok(volume);
        }
        let mut former = self.catalog.all::<Volume>(&format!("{name}.v")).await?;
        former.retain(|it| it.lineage.0.former_name.as_deref() == Some(name));
        known(former.into_iter().max_by_key(|it| it.id), "volume", name)
    }

    /// `None` if this very salvage has been carried out already. A caller who has seen the present
    /// volume is not the one that made it, and gets the same copy again if that has been used since.
    async fn outlook(
        &self,
        name: &str,
        volume: &Volume,
        of: &api::CopyFilter,
        has_seen_it: bool,
    ) -> Result<Option<Outlook>> {
        let lineage = self.copies.lineage(volume).await?;
        let filter = self.copies.filter(&lineage, of)?;
        let state = match volume.is_unplaced() {
            true => None,
            false => self.targets.describe(volume).await.ok().map(|it| it.description.state),
        };
        let is_served = state.is_some();
        // By its log, which a rebuild of the catalog leaves as it is.
        let is_used = state.is_some_and(|it| it.ownership.highest > Generation(0));
        let may_be_repeat = if filter.is_open() { volume.source.is_some() } else { !has_seen_it };
        // In a repeat, the volume's own name means the one that had it then.
        let as_then = match !has_seen_it && filter.volume == Some(volume.id) {
            true => Filter { volume: volume.lineage.0.replaces.first().copied(), ..filter },
            false => filter,
        };
        if volume.lineage.0.source.is_some_and(|source| as_then.admits(source))
            && !volume.is_replaced()
            && (is_served || volume.founders.is_some())
            && (!is_used || may_be_repeat)
            && !self.goes_back_to_a_better_copy(&lineage, filter).await?
        {
            return Ok(None);
        }
        let surveys = self.copies.surveys(&lineage).await?;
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
        let from = self.copies.show_copy(survey.volume, &plan.from);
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

    /// Whether the filter names the old volume that the first of `lineage` came from, and that has a
    /// better copy now. Its replicas move on, so one that was frozen by going back is not outdone.
    async fn goes_back_to_a_better_copy(&self, lineage: &[Volume], filter: Filter) -> Result<bool> {
        let [volume, earlier @ ..] = lineage else { return Ok(false) };
        let Some(source) = volume.lineage.0.source else { return Ok(false) };
        let is_from_its_salvage = volume.lineage.0.replaces.first() == Some(&source.volume)
            || earlier.iter().any(|it| it.lineage.0.source == Some(source));
        if filter.volume != Some(source.volume) || !is_from_its_salvage {
            return Ok(false);
        }
        let surveys = self.copies.surveys(earlier).await?;
        let copies = Vec::from_iter(surveys.into_iter().map(|it| (it.volume.id, it.copies)));
        let rank =
            |filter| Some(salvage::rank(&salvage::choose(&copies, filter, false).ok()?.from.1));
        let own = Filter { node: Some(source.shard.node), copy: Some(source.copy), ..filter };
        Ok(rank(filter) > rank(own))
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
        if from.quarantined {
            losses.push("That copy is from a disk that went back in time".into());
        }
        if from.verifying {
            losses.push("That copy is still being verified, and may prove to be damaged".into());
        }
        let show = |found| self.copies.show_copy(survey.volume, found);
        if let Some(api::VolumeCopy { id, node, last_entry, .. }) = plan.ahead.first().map(show) {
            let count = last_entry.saturating_sub(from.last_entry);
            losses.push(format!("Copy {id} on {node} has {count} later entries"));
        }
        if let Some(api::VolumeCopy { id, node, .. }) = plan.better.as_ref().map(show) {
            losses.push(format!("Copy {id} on {node} is a better one"));
        }
        if !survey.on_other_disks.is_empty() {
            let nodes = Vec::from_iter(survey.on_other_disks.iter().map(String::as_str)).join(", ");
            losses.push(format!("The former disks of {nodes} may have later acknowledged writes"));
        }
        if !survey.silent.is_empty() {
            let nodes = Vec::from_iter(survey.silent.iter().map(String::as_str)).join(", ");
            losses
                .push(format!("No answer from {nodes}, which may have later acknowledged writes"));
        }
        losses
    }
}
