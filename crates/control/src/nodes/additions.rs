//! Adding a drive, which empties it. One that was written off may have the last copy of some blocks.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_api::{self as api, Page};
use baton_plan::release::{Evidence, is_replaceable};
use baton_proto::Version;
use baton_proto::admin::{CommandError, DriveCommand};
use baton_proto::limits::SILENCE;
use futures_util::future::join_all;

use crate::catalog::Catalog;
use crate::catalog::rows::Node;
use crate::failure::{Failure, Result};
use crate::members::Versions;
use crate::nodes::drives::Drives;
use crate::nodes::stakes::{ASKED_AT_ONCE, Stake, Stakes};
use crate::part::part;
use crate::problems::{list, named};
use crate::upkeep::write_offs::Approvals;

part! {
    pub struct DriveAdditions {
        catalog: Catalog,
        drives: Arc<Drives>,
        stakes: Arc<Stakes>,
        approvals: Arc<Approvals>,
        versions: Arc<Versions>,
    }
}

impl DriveAdditions {
    pub async fn add(&self, name: &str, call: &api::NewDrive) -> Result<Page<api::Drive>> {
        if !call.accept_data_loss {
            if let Some(drives) = self.add_if_harmless(name, &call.path).await? {
                return Ok(drives);
            }
            let node = self.catalog.known("node", name).await?;
            let lacking = self.not_whole(&node).await?;
            if lacking.count > 0 {
                return Err(Failure::EmptiesLastCopies(call.path.clone(), list(&lacking.first)));
            }
            // This comes last, since a salvage may just have frozen a copy.
            let kept = named(&self.catalog, &self.stakes.remnants_on(&node).await?.into()).await;
            if kept.count > 0 {
                return Err(Failure::EmptiesRemnants(call.path.clone(), list(&kept.first)));
            }
        }
        self.drives.change(name, &call.path, DriveCommand::Add).await
    }

    /// `None` if that may overwrite data. Before version 21 a node can't say whether a drive is blank.
    async fn add_if_harmless(&self, name: &str, path: &str) -> Result<Option<Page<api::Drive>>> {
        if self.versions.in_force() < Version::BLANK_DRIVES {
            let drives = self.drives.list(name).await?;
            let is_added = |it: &api::Drive| it.path == path && it.state != api::DriveState::Failed;
            return Ok(drives.items.iter().any(is_added).then_some(drives));
        }
        match self.drives.change(name, path, DriveCommand::AddBlank).await {
            Err(Failure::Command(_, CommandError::NotBlank)) => Ok(None),
            added => added.map(Some),
        }
    }

    /// The first of the node's volumes that have no whole, current copy in reach, on it or elsewhere.
    async fn not_whole(&self, node: &Node) -> Result<api::Sample> {
        let mut sound = self.approvals.sound_beside(node).await;
        sound.extend(self.drives.do_all_work(node).await.then(|| node.id()));
        let is_lacking = async |stake: &Stake| -> Result<bool> {
            let (own, all) = self
                .approvals
                .copies(stake, node.id(), None, &sound, Evidence::Known, SILENCE)
                .await;
            // One that has gone meanwhile, or has yet to be set up, has no data to lose.
            Ok(is_replaceable(own, &all).is_err()
                && self.catalog.volume(stake.id).await?.is_some_and(|it| it.founders.is_none()))
        };
        let mut lacking = BTreeSet::new();
        for some in self.stakes.of(node).await?.chunks(ASKED_AT_ONCE) {
            let verdicts = join_all(Vec::from_iter(some.iter().map(is_lacking))).await;
            for (stake, verdict) in some.iter().zip(verdicts) {
                lacking.extend(verdict?.then_some(stake.id));
            }
            if !lacking.is_empty() {
                break;
            }
        }
        Ok(named(&self.catalog, &lacking.into()).await)
    }
}
