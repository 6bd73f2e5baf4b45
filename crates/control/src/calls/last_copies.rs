//! What a volume keeps because it may be the last copy of some block: the old replicas after a move,
//! and the snapshot that it fills from. Only an operator gives those up.

use std::collections::BTreeSet;

use baton_api::{self as api, Problem};
use baton_proto::{Description, Outcome, Record};

use super::status::{list, or_else, warning};
use crate::catalog::rows::{Move, Volume};
use crate::controller::Controller;
use crate::failure::{Failure, Result};
use crate::members::Reports;

impl Controller {
    pub async fn plan_volume_write_off(&self, name: &str, fill: bool) -> Result<api::WriteOffPlan> {
        Ok(self.stake(&self.row("volume", name).await?, fill).await?.1)
    }

    /// The record names a placement or an origin, so one that comes late gives up nothing else.
    pub async fn write_off_volume(
        &self,
        name: &str,
        call: &api::VolumeWriteOff,
    ) -> Result<api::Volume> {
        let volume: Volume = self.row("volume", name).await?;
        let (record, plan) = self.stake(&volume, call.fill).await?;
        let changed = || Failure::NoStake(volume.name.clone(), "what is at stake has changed");
        if call.stake.as_ref().is_some_and(|stake| *stake != plan.stake) {
            return Err(changed());
        }
        if !call.accept_data_loss {
            return Err(Failure::WriteOffNotAccepted(plan.loss));
        }
        if self.targets.commit(&volume, record).await? == Outcome::Fenced {
            return Err(changed());
        }
        tracing::warn!(volume = name, loss = plan.loss, "written off by an operator");
        let described = self.targets.describe(&volume).await?;
        Ok(self.volume_as_described(volume, &described))
    }

    async fn stake(&self, volume: &Volume, fill: bool) -> Result<(Record, api::WriteOffPlan)> {
        let description = self.targets.describe(volume).await?.description;
        let Description { state, are_copies_whole, is_fill_stalled, .. } = &description;
        let refuse = |why| Failure::NoStake(volume.name.clone(), why);
        let plan = |what: &str, version: u64, loss| api::WriteOffPlan {
            stake: format!("{}.{what}.{version}", volume.id),
            loss,
        };
        if fill {
            let origin = state.snapshots.origin().filter(|_| *is_fill_stalled);
            let version = origin.ok_or_else(|| refuse("it has no fill that has stalled"))?.version;
            let loss = "The volume lets go of the snapshot that it fills from. Whatever none of its \
                        replicas has copied can never be read";
            return Ok((Record::WriteOffOrigin { version }, plan("fill", version, loss.into())));
        }
        if *are_copies_whole {
            return Err(refuse("its replicas are whole"));
        }
        if !description.has_placed_voters() {
            return Err(refuse("some of its replicas are not current, and may yet get more"));
        }
        let (roster, placement) = (self.fleet.roster(), &state.placement);
        let old = state.members.iter().map(|member| member.shard).chain(volume.leaving.clone());
        let old = old.filter(|shard| !placement.shards.contains(shard));
        let nodes = Vec::from_iter(BTreeSet::from_iter(old.map(|shard| roster.node_name(shard))));
        let loss = format!(
            "Every old replica is erased{}. Blocks that only those have can never be read",
            if nodes.is_empty() { String::new() } else { format!(", as on {}", list(&nodes)) }
        );
        let record = Record::WriteOffLeftovers { placement: placement.version };
        Ok((record, plan("move", placement.version, loss)))
    }

    pub(super) async fn last_copy_problems(&self, reports: &Reports) -> Vec<Problem> {
        let stalled = reports.by_replicas(|report| &report.stalled_fills);
        let short = reports.by_targets(|report| &report.lacking).listed() | stalled.listed();
        let moves = match short.is_empty() {
            true => None,
            false => or_else(async { self.catalog.all::<Move>("").await.ok() }, || None).await,
        };
        let kept = moves.into_iter().flatten().filter(|it| short.contains(&it.id));
        let kept = Vec::from_iter(BTreeSet::from_iter(kept.map(|it| it.name)));
        let mut problems = Vec::new();
        if !kept.is_empty() {
            problems.push(warning(
                format!(
                    "{} volumes keep an old replica, which may have the last copy of some blocks, so \
                     their moves can't end: {}",
                    kept.len(),
                    list(&kept)
                ),
                "Bring back its node or its drives, and they go on by themselves. To go on without \
                 that data: `baton volume write-off NAME --accept-data-loss`.",
            ));
        }
        let api::Sample { count, first } = self.named(&stalled).await;
        if count > 0 {
            problems.push(warning(
                format!("{count} volumes can't get the rest of the snapshot that they fill from: {}", list(&first)),
                "Bring back the nodes and drives of that snapshot's volume, or make room on their own. \
                 To go on without that data: `baton volume write-off NAME --fill --accept-data-loss`.",
            ));
        }
        problems
    }
}
