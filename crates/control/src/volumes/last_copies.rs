//! What a volume keeps because it may be the last copy of some block: the old replicas after a move,
//! and the snapshot that it fills from. Only an operator gives those up.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_api as api;
use baton_proto::{Description, Outcome, Record};

use crate::catalog::Catalog;
use crate::catalog::rows::Volume;
use crate::failure::{Failure, Result};
use crate::intent::Intent;
use crate::members::{Fleet, Targets};
use crate::part::part;
use crate::problems::list;
use crate::volumes::views::VolumeViews;

part! {
    pub struct LastCopies {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        volume_views: Arc<VolumeViews>,
    }
}

impl LastCopies {
    pub async fn plan(&self, name: &str, fill: bool) -> Result<api::WriteOffPlan> {
        Ok(self.stake(&self.catalog.known("volume", name).await?, fill).await?.1)
    }

    /// The record names a placement or an origin, so one that comes late gives up nothing else.
    pub async fn write_off(
        &self,
        name: &str,
        call: &api::VolumeWriteOff,
        intent: &Intent,
    ) -> Result<api::Volume> {
        let volume: Volume = self.catalog.known("volume", name).await?;
        let (record, plan) = self.stake(&volume, call.fill).await?;
        intent.check_volume(&volume, None)?;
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
        Ok(self.volume_views.as_described(volume, &described))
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
}
