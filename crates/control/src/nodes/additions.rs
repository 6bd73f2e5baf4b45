//! Adding a drive, which empties it, and forgetting one. A drive that was written off may have the last copy of some blocks.

use std::path::Path;
use std::sync::Arc;

use baton_api::{self as api, Page};
use baton_plan::release::Wait;
use baton_proto::Version;
use baton_proto::admin::{CommandError, DriveCommand};

use crate::catalog::Catalog;
use crate::catalog::rows::Node;
use crate::failure::{Failure, Result};
use crate::intent::Intent;
use crate::members::{Registrar, Versions};
use crate::nodes::drives::Drives;
use crate::nodes::judge::Loss;
use crate::nodes::losses::Losses;
use crate::part::part;
use crate::problems::{list, named};

part! {
    pub struct DriveAdditions {
        catalog: Catalog,
        registrar: Arc<Registrar>,
        drives: Arc<Drives>,
        losses: Arc<Losses>,
        versions: Arc<Versions>,
    }
}

impl DriveAdditions {
    pub async fn add(
        &self,
        name: &str,
        call: &api::NewDrive,
        intent: &Intent,
    ) -> Result<Page<api::Drive>> {
        let drives = match self.add_if_harmless(name, &call.path).await? {
            Some(drives) => drives,
            None => self.overwrite(name, call, intent).await?,
        };
        self.revise().await.map(|()| drives)
    }

    pub async fn remove(
        &self,
        name: &str,
        path: &str,
        intent: &Intent,
    ) -> Result<Page<api::Drive>> {
        if let Err(changed) = intent.check_cluster(&mut self.catalog.transaction()).await {
            let drives = self.drives.list(name).await?;
            let is_listed = drives.items.iter().any(|it| Path::new(&it.path) == Path::new(path));
            return if is_listed { Err(changed) } else { Ok(drives) };
        }
        let drives = self.drives.change(name, path, DriveCommand::Remove).await?;
        self.revise().await.map(|()| drives)
    }

    pub async fn set_draining(
        &self,
        name: &str,
        path: &str,
        drains: bool,
        intent: &Intent,
    ) -> Result<Page<api::Drive>> {
        if let Err(changed) = intent.check_cluster(&mut self.catalog.transaction()).await {
            let drives = self.drives.list(name).await?;
            let is_so = |it: &api::Drive| {
                let is_draining =
                    matches!(it.state, api::DriveState::Draining | api::DriveState::Drained);
                Path::new(&it.path) == Path::new(path) && is_draining == drains
            };
            return if drives.items.iter().any(is_so) { Ok(drives) } else { Err(changed) };
        }
        let command = if drains { DriveCommand::Drain } else { DriveCommand::Undrain };
        let drives = self.drives.change(name, path, command).await?;
        self.revise().await.map(|()| drives)
    }

    /// The drive is no longer as any earlier call has meant it.
    async fn revise(&self) -> Result<()> {
        self.registrar.commit(self.catalog.transaction()).await.map(drop)
    }

    async fn overwrite(
        &self,
        name: &str,
        call: &api::NewDrive,
        intent: &Intent,
    ) -> Result<Page<api::Drive>> {
        if !call.accept_data_loss {
            let node: Node = self.catalog.known("node", name).await?;
            let obstacles = self.losses.judge(node.id(), Loss::FormerDrive).known().await?;
            let lacking = obstacles.of(&[Wait::Unknown, Wait::Writes, Wait::Blocks]);
            let lacking = named(&self.catalog, &lacking.into()).await;
            if lacking.count > 0 {
                return Err(Failure::EmptiesLastCopies(call.path.clone(), list(&lacking.first)));
            }
            let kept = named(&self.catalog, &obstacles.volumes().into()).await;
            if kept.count > 0 {
                return Err(Failure::EmptiesRemnants(call.path.clone(), list(&kept.first)));
            }
        }
        intent.check_cluster(&mut self.catalog.transaction()).await?;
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
}
