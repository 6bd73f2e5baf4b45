//! A node's drives. The node alone keeps their list, so each call is a command to it.

use std::sync::Arc;

use baton_api::{self as api, Meant, Page};
use baton_proto::admin::{Command, CommandError, Done, DriveCommand, DriveReport, DriveState};
use baton_proto::{NodeId, Party, ShardId};

use crate::catalog::Catalog;
use crate::catalog::rows::Node;
use crate::failure::{Failure, Result};
use crate::intent::Intent;
use crate::members::{Fleet, Links, Wanted, WriteOffs};
use crate::part::part;

part! {
    pub struct Drives {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        write_offs: Arc<WriteOffs>,
    }
}

impl Drives {
    /// Only by the node's own word, since whoever waits for a drain goes by this.
    pub async fn list(&self, name: &str) -> Result<Page<api::Drive>> {
        let node = self.catalog.known("node", name).await?;
        Ok(Page { items: self.list_drives(&node).await?, next: None })
    }

    pub async fn change(
        &self,
        name: &str,
        path: &str,
        change: fn(String) -> DriveCommand,
    ) -> Result<Page<api::Drive>> {
        let node: Node = self.catalog.known("node", name).await?;
        let items =
            self.command_drives(&node.name, first_shard(&node), change(path.into()), path).await?;
        Ok(Page { items, next: None })
    }

    pub fn wanted_write_off(&self, name: &str) -> Option<api::WriteOff> {
        let wanted = self.write_offs.of(NodeId::named(name))?.write_off;
        Some(api::WriteOff { id: wanted.id, what: wanted.what })
    }

    /// On an operator's word, whatever is lost by it. A node that wants none is left as it is.
    /// It needs no catalog, since a rebuild of that may be waiting for it.
    pub async fn write_off(&self, name: &str, intent: &Intent) -> Result<Page<api::Drive>> {
        let items = match self.write_offs.of(NodeId::named(name)) {
            Some(wanted) => {
                intent.check("write-off of node", name, Meant::id(wanted.write_off.id))?;
                self.approve(name, &wanted).await?
            }
            None => self.list_drives(&self.catalog.known("node", name).await?).await?,
        };
        Ok(Page { items, next: None })
    }

    pub async fn approve(&self, node: &str, wanted: &Wanted) -> Result<Vec<api::Drive>> {
        let command = DriveCommand::WriteOff(wanted.write_off.id);
        let drives = self.command_drives(node, wanted.from, command, "").await?;
        self.write_offs.forget(wanted.from.node);
        Ok(drives)
    }

    async fn list_drives(&self, node: &Node) -> Result<Vec<api::Drive>> {
        self.command_drives(&node.name, first_shard(node), DriveCommand::List, "").await
    }

    pub fn reported(&self, node: &Node) -> Vec<api::Drive> {
        let sighting = self.fleet.sighting(first_shard(node));
        sighting.iter().flat_map(|it| &it.report.drives).cloned().map(shown).collect()
    }

    async fn command_drives(
        &self,
        node: &str,
        through: ShardId,
        command: DriveCommand,
        path: &str,
    ) -> Result<Vec<api::Drive>> {
        let (party, name) = (Party::Shard(through), node.to_owned());
        match self.links.command_if_alive(party, Command::Drive(command)).await {
            Some(Ok(Done::Drives(drives))) => Ok(drives.into_iter().map(shown).collect()),
            Some(Err(CommandError::NoDrive)) => Err(Failure::NoDrive(name, path.into())),
            Some(Err(CommandError::Refused(why))) => Err(Failure::DriveRefused(name, why)),
            Some(Err(error)) => Err(Failure::Command(format!("node {name}"), error)),
            Some(Ok(_)) | None => Err(Failure::Silent(format!("node {name}"))),
        }
    }
}

/// As of now, by the node's own word.
pub async fn do_all_work(links: &Links, node: NodeId) -> bool {
    let (party, list) = (Party::Shard(ShardId { node, index: 0 }), DriveCommand::List);
    match links.command_if_alive(party, Command::Drive(list)).await {
        Some(Ok(Done::Drives(drives))) => drives.iter().all(|it| it.state != DriveState::Failing),
        _ => false,
    }
}

fn first_shard(node: &Node) -> ShardId {
    ShardId { node: node.id(), index: 0 }
}

fn shown(drive: DriveReport) -> api::Drive {
    api::Drive {
        path: drive.path,
        state: match drive.state {
            DriveState::Active => api::DriveState::Active,
            DriveState::Draining => api::DriveState::Draining,
            DriveState::Drained => api::DriveState::Drained,
            DriveState::Failing => api::DriveState::Failing,
            DriveState::Failed => api::DriveState::Failed,
        },
        problem: drive.problem,
        used_bytes: drive.used_bytes,
        log_bytes: drive.log_bytes,
        capacity_bytes: drive.capacity_bytes,
        latency_us: drive.latency_us,
        errors: drive.errors,
    }
}
