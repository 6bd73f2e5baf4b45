//! Hosts: showing them, and the commands that they take.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use baton_api::{self as api, Page, Paging};
use baton_proto::admin::{Command, CommandError, Done, Export};
use baton_proto::{Grant, HostId, Identity, Party, Role, Version};

use crate::attachments::last_writes::LastWrites;
use crate::catalog::rows::{Attachment, Disk, Exported, Host};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{CONTENDED, Failure, Result, check_name, known};
use crate::intent::Intent;
use crate::members::{Fleet, Links, Registrar, Roster, Versions};
use crate::part::part;

const UNEXPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A host answers once its volumes have, which may have to wait for a failover.
const HOST_TIMEOUT: Duration = Duration::from_secs(3);

/// Why a host is down.
#[derive(Clone, Copy, PartialEq)]
pub enum Absence {
    Disconnected,
    /// Its machine keeps the connection open, but its agent does not answer.
    Frozen,
}

pub type Absentees = BTreeMap<String, Absence>;

/// A migration's beginning must also have time for its destination.
const SUPERSEDED_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);

part! {
    pub struct Hosts {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        versions: Arc<Versions>,
        last_writes: Arc<LastWrites>,
    }
}

impl Hosts {
    pub async fn get(&self, name: &str) -> Result<api::Host> {
        let host: Host = self.catalog.known("host", name).await?;
        self.fleet.await_dialling(|| self.absence(host.id()).is_some()).await;
        Ok(self.show(host))
    }

    pub async fn change(
        &self,
        name: &str,
        change: api::HostChange,
        intent: &Intent,
    ) -> Result<api::Host> {
        check_name(name)?;
        if self.versions.in_force() < Version::SHARED_SETTINGS {
            return Err(Failure::Unfinalised("marking a host"));
        }
        let mut transaction = self.catalog.transaction();
        let mut host: Host = known(transaction.get(name).await?, "host", name)?;
        if host.is_under_maintenance.0 != change.maintenance {
            intent.check_cluster(&mut transaction).await?;
        }
        host.is_under_maintenance.0 = change.maintenance;
        transaction.put(&host);
        self.registrar.commit(transaction).await?;
        Ok(self.show(host))
    }

    /// Comes before a VM is attached to the host, or begins to move there.
    pub fn check_takes_vms(&self, name: &str) -> Result<()> {
        match self.fleet.roster().hosts_under_maintenance.contains(name) {
            true => Err(Failure::UnderMaintenance(name.to_owned())),
            false => Ok(()),
        }
    }

    pub async fn page(&self, paging: &Paging) -> Result<Page<api::Host>> {
        self.await_dialling().await;
        crate::paging::shown(&self.catalog, paging, |host| async { self.show(host) }).await
    }

    /// Comes before hosts are shown as up or down.
    pub async fn await_dialling(&self) {
        let is_any_absent = || !self.count_and_absentees(&self.fleet.roster()).1.is_empty();
        self.fleet.await_dialling(is_any_absent).await;
    }

    fn show(&self, host: Host) -> api::Host {
        api::Host {
            up: self.absence(host.id()).is_none(),
            maintenance: host.is_under_maintenance.0,
            name: host.name,
        }
    }

    fn absence(&self, host: HostId) -> Option<Absence> {
        match self.links.is_up(Party::Host(host)) {
            true => self.links.is_frozen(host).then_some(Absence::Frozen),
            false => Some(Absence::Disconnected),
        }
    }

    /// How many hosts there are, and which of them are down. Revoked ones don't count.
    pub fn count_and_absentees(&self, roster: &Roster) -> (usize, Absentees) {
        let mut hosts = Vec::from_iter(&roster.hosts);
        hosts.retain(|(_, name)| !roster.revoked.contains(&Identity::new(Role::Host, *name)));
        let absent = hosts.iter().filter_map(|&(&id, name)| Some((self.absence(id)?, name)));
        (hosts.len(), absent.map(|(absence, name)| (name.clone(), absence)).collect())
    }

    /// The id of a host that can be given an export now.
    pub async fn ready(&self, name: &str) -> Result<HostId> {
        let host = self.registrar.known_host(name).await?;
        self.check_up(host).map(|()| host)
    }

    /// Refuses an attachment whose guest is stale, by its host's word. A host that is silent holds nothing up.
    pub async fn check_not_superseded(&self, attachment: &Attachment) -> Result<()> {
        // An agent of 0.3.0 would hang up at the question.
        if self.versions.in_force() < baton_proto::Version::VACANT_DESTINATIONS {
            return Ok(());
        }
        let host = Party::Host(HostId::named(&attachment.host));
        let ask =
            |generation| self.links.command_if_alive(host, Command::CheckVacant { generation });
        let generations = BTreeSet::from_iter(attachment.disks.iter().map(|it| it.generation));
        let answers =
            futures_util::future::join_all(Vec::from_iter(generations.into_iter().map(ask)));
        let answers = tokio::time::timeout(SUPERSEDED_TIMEOUT, answers).await.unwrap_or_default();
        match answers.iter().any(|it| matches!(it, Some(Err(CommandError::Refused(_))))) {
            true => Err(Failure::ServedElsewhere(attachment.name.clone())),
            false => Ok(()),
        }
    }

    /// Returns the path of the export's socket.
    pub async fn export(&self, export: Export) -> Result<String> {
        let (host, attachment) = (export.grant.host, export.attachment.clone());
        let name = || self.host_name(host);
        let answer = self.links.command(Party::Host(host), Command::Export(Box::new(export)));
        match tokio::time::timeout(HOST_TIMEOUT, answer).await.ok().flatten() {
            Some(Ok(Done::Exported { socket })) => Ok(socket),
            Some(Err(CommandError::Fenced)) => Err(Failure::Fenced(attachment)),
            Some(Err(error)) => Err(Failure::Command(name(), error)),
            _ => Err(Failure::Silent(name())),
        }
    }

    /// Returns the path of an exported volume's block device.
    pub async fn device(&self, grant: Grant, volume: &str) -> Result<String> {
        let name = || self.host_name(grant.host);
        let command = Command::Device { generation: grant.generation, volume: volume.to_owned() };
        let answer = self.links.command(Party::Host(grant.host), command);
        match tokio::time::timeout(HOST_TIMEOUT, answer).await.ok().flatten() {
            Some(Ok(Done::Device { path })) => {
                self.last_writes.note_device(grant.host);
                Ok(path)
            }
            Some(Err(CommandError::Unsupported)) => Err(Failure::NoDevices(name())),
            Some(Err(error)) => Err(Failure::Command(name(), error)),
            _ => Err(Failure::Silent(name())),
        }
    }

    /// A client may disconnect without waiting for its writes, and a fence would cut those short. So
    /// would an export that lacks their disk. This must come before either.
    pub async fn finish_writes(&self, host: &str, leaving: &[Disk]) -> Result<()> {
        self.last_writes.wait(HostId::named(host), leaving).await
    }

    pub fn last_writes(&self) -> &Arc<LastWrites> {
        &self.last_writes
    }

    /// Hangs up on the disk's clients that don't know its size.
    pub async fn reconnect(&self, host: &str, disk: &Disk) -> Result<()> {
        let command = Command::Reconnect { volume: disk.id, generation: disk.generation };
        self.command(HostId::named(host), command).await.map(drop)
    }

    /// Waits for a live host only. Any other is reconciled when it is back.
    pub async fn unexport(&self, grant: Grant) {
        unexport(&self.links, grant).await
    }

    /// Deletes the row of an export that its host has been told to close, and tells it again after the commit.
    /// A host that has come back in between was reconciled with that row, and has kept the export.
    pub fn forget_export(&self, transaction: &mut Transaction, grant: Grant, attachment: &str) {
        transaction.delete(&Exported { grant, attachment: attachment.to_owned() });
        let links = self.links.clone();
        transaction.after_commit(move || {
            tokio::spawn(async move { unexport(&links, grant).await });
        });
    }

    pub fn check_up(&self, host: HostId) -> Result<()> {
        let is_up = self.links.is_up(Party::Host(host));
        if is_up { Ok(()) } else { Err(Failure::Silent(self.host_name(host))) }
    }

    pub async fn command(&self, host: HostId, command: Command) -> Result<Done> {
        let answer = self.links.command(Party::Host(host), command);
        match tokio::time::timeout(HOST_TIMEOUT, answer).await.ok().flatten() {
            Some(Ok(done)) => Ok(done),
            Some(Err(CommandError::Fenced)) => Err(CONTENDED),
            Some(Err(error)) => Err(Failure::Command(self.host_name(host), error)),
            None => Err(Failure::Silent(self.host_name(host))),
        }
    }

    pub fn host_name(&self, host: HostId) -> String {
        format!("host {}", self.fleet.roster().host_name(host))
    }
}

async fn unexport(links: &Links, grant: Grant) {
    let command = Command::Unexport { generation: grant.generation };
    let answer = links.command_if_alive(Party::Host(grant.host), command);
    tokio::time::timeout(UNEXPORT_TIMEOUT, answer).await.ok();
}
