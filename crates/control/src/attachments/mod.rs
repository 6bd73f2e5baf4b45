//! A VM's volumes on a host: attaching, showing and detaching them.

pub mod connections;
pub mod disks;
pub mod exports;
pub mod holds;
pub mod last_writes;
pub mod migrations;
mod slots;
pub mod unsaved;
pub mod writes;

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_api::{self as api, Page, Paging};
use baton_proto::Generation;

use self::disks::{Disks, Subject, check_meant, record_unsettled};
use self::exports::uris;
use self::migrations::Migrations;
use crate::catalog::Catalog;
use crate::catalog::rows::{Attachment, DISKS_MAX, DiskStage};
use crate::copies::Copies;
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Failure, Result, check_name, known};
use crate::hosts::Hosts;
use crate::intent::Intent;
use crate::part::part;
use crate::repeat::repeat;

part! {
    pub struct Attachments {
        catalog: Catalog,
        hosts: Arc<Hosts>,
        deletions: Arc<Deletions>,
        copies: Arc<Copies>,
        disks: Arc<Disks>,
        migrations: Arc<Migrations>,
    }
}

impl Attachments {
    pub async fn attach(&self, new: &api::NewAttachment) -> Result<api::Attachment> {
        [&new.name, &new.host]
            .into_iter()
            .chain(&new.volumes)
            .try_for_each(|name| check_name(name))?;
        let distinct: BTreeSet<_> = new.volumes.iter().collect();
        if distinct.len() != new.volumes.len() || !(1..=DISKS_MAX).contains(&distinct.len()) {
            return Err(Failure::BadDisks("an attachment"));
        }
        let mut transaction = self.catalog.transaction();
        let attachment = match transaction.get::<Attachment>(&new.name).await? {
            None => {
                let mut attachment = Attachment::new(&new.name, &new.host);
                self.disks
                    .record_joining(
                        &mut transaction,
                        &mut attachment,
                        &new.volumes,
                        new.front_end.into(),
                    )
                    .await?;
                attachment
            }
            Some(old) if old.disks.iter().any(|disk| disk.stage == DiskStage::Leaving) => {
                self.disks.settle(transaction, old).await?;
                return Err(CONTENDED);
            }
            Some(old) if old.front_end() != new.front_end.into() => {
                return Err(Failure::Exists("attachment", old.name));
            }
            Some(old) if old.migration.is_some() => {
                let shown = self.get(&new.name).await?;
                let is_same = shown.host == new.host && shown.volumes == new.volumes;
                return match is_same {
                    // A rebuild could not learn the path.
                    true if shown.exports.len() < shown.volumes.len() => {
                        Err(Failure::Silent(format!("host {}", shown.host)))
                    }
                    true => Ok(shown),
                    false => Err(Failure::Exists("attachment", shown.name)),
                };
            }
            Some(old)
                if old.host == new.host && old.disks.iter().map(|d| &d.name).eq(&new.volumes) =>
            {
                self.hosts.check_not_superseded(&old).await?;
                old
            }
            Some(old) => return Err(Failure::Exists("attachment", old.name)),
        };
        self.disks.settle(transaction, attachment).await.map(|it| self.shown(it))
    }

    pub async fn detach(&self, name: &str, intent: &Intent) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let Some(mut attachment) = transaction.get::<Attachment>(name).await? else {
            self.disks.finish_aside(name, |_| true).await?;
            return self.deletions.check_absence_is_sure().await;
        };
        self.migrations.check_not_migrating(&attachment).await?;
        check_meant(intent, &attachment)?;
        if !intent.is_bare() {
            self.disks.keep_guard(&mut transaction, &attachment.name, &attachment.disks).await?;
        }
        attachment.disks.iter_mut().for_each(|disk| disk.stage = DiskStage::Leaving);
        attachment.connections.clear();
        record_unsettled(&mut transaction, &attachment).await?;
        if intent.is_forced() {
            self.hosts.last_writes().force(&attachment.disks);
        }
        self.disks.settle(transaction, attachment).await?;
        self.disks.finish_aside(name, |_| true).await
    }

    /// The attachment's volumes, if it exists.
    pub async fn volumes(&self, name: &str) -> Result<Vec<String>> {
        let disks = self.catalog.get::<Attachment>(name).await?.into_iter().flat_map(|it| it.disks);
        Ok(disks.map(|it| it.name).collect())
    }

    /// For the answer to a call that has detached these volumes, or else the attachment's. See [`unsaved`].
    pub async fn unsaved(
        &self,
        attachment: Option<&str>,
        volumes: &[String],
    ) -> Result<Vec<String>> {
        let volumes = match attachment {
            Some(name) if volumes.is_empty() => unsaved::recorded(&self.catalog, name).await?,
            _ => volumes.to_vec(),
        };
        unsaved::among(&self.catalog, volumes).await
    }

    pub async fn add_disk(&self, name: &str, volume: &str) -> Result<api::Attachment> {
        let mut transaction = self.catalog.transaction();
        let mut attachment: Attachment = known(transaction.get(name).await?, "attachment", name)?;
        check_not_connected(&attachment)?;
        // A migration's beginning may have completed this call's work.
        if attachment.migration.is_some() && attachment.disks.iter().any(|it| it.name == volume) {
            return self.get(name).await;
        }
        self.migrations.check_not_migrating(&attachment).await?;
        if attachment.disks.iter().any(|disk| disk.stage == DiskStage::Leaving) {
            self.disks.settle(transaction, attachment).await?;
            return Err(CONTENDED);
        }
        if attachment.disks.iter().all(|disk| disk.name != volume) {
            if attachment.disks.len() == DISKS_MAX {
                return Err(Failure::BadDisks("an attachment"));
            }
            let (names, front_end) = (&[volume.to_owned()], attachment.front_end());
            self.disks.record_joining(&mut transaction, &mut attachment, names, front_end).await?;
        }
        self.disks.settle(transaction, attachment).await.map(|it| self.shown(it))
    }

    pub async fn remove_disk(
        &self,
        name: &str,
        volume: &str,
        intent: &Intent,
    ) -> Result<api::Attachment> {
        let mut transaction = self.catalog.transaction();
        let mut attachment: Attachment = known(transaction.get(name).await?, "attachment", name)?;
        check_not_connected(&attachment)?;
        // A disk from before a salvage has another name than its caller knows.
        let has = |name: &&str| attachment.disks.iter().any(|disk| disk.name == *name);
        let earlier = self.copies.attached_before(volume).await?;
        let names = Vec::from_iter([volume].into_iter().chain(earlier.iter().map(String::as_str)));
        let volume = names.iter().copied().find(has).unwrap_or(volume);
        let fence = self.disks.finish_aside(name, |it| names.contains(&it));
        // A migration's beginning may have completed this call's work.
        if attachment.migration.is_some() && !has(&volume) {
            fence.await?;
            return self.get(name).await;
        }
        self.migrations.check_not_migrating(&attachment).await?;
        if has(&volume) {
            check_meant(intent, &attachment)?;
        }
        // So that this call never leaves an attachment with no disks.
        if attachment.disks[0].name == volume {
            return Err(Failure::LeadDisk(volume.to_owned()));
        }
        attachment.check_whole()?;
        if let Some(disk) = attachment.disks.iter_mut().find(|disk| disk.name == volume) {
            self.hosts.ready(&attachment.host).await?;
            self.disks.keep_guard(&mut transaction, name, std::slice::from_ref(disk)).await?;
            disk.stage = DiskStage::Leaving;
            let leaving = [disk.clone()];
            record_unsettled(&mut transaction, &attachment).await?;
            if intent.is_forced() {
                self.hosts.last_writes().force(&leaving);
            }
        }
        let (attachment, _) =
            self.disks.let_go(transaction, attachment, Subject::Attachment).await?;
        fence.await.map(|()| self.shown(attachment))
    }

    pub async fn get(&self, name: &str) -> Result<api::Attachment> {
        let attachment: Attachment = self.catalog.known("attachment", name).await?;
        let Some(migration) = &attachment.migration else { return Ok(self.shown(attachment)) };
        // The destination's first write may have switched it, and told nobody.
        self.migrations.get(migration).await?;
        self.catalog.known("attachment", name).await.map(|it| self.shown(it))
    }

    /// One whose migration can't be looked into just now goes by its lead volume, or says that it can't.
    pub async fn page(&self, paging: &Paging) -> Result<Page<api::Attachment>> {
        crate::paging::shown(&self.catalog, paging, |attachment: Attachment| async move {
            let glance = async {
                let id = attachment.migration.as_ref()?;
                Some(self.migrations.glance_at(self.catalog.get(id).await.ok()??).await)
            };
            let (looked, glanced) = tokio::join!(repeat(|| self.get(&attachment.name)), glance);
            looked.unwrap_or_else(|_| match (self.shown(attachment), glanced) {
                (
                    shown,
                    Some(api::Migration {
                        state: api::MigrationState::Switched,
                        to,
                        generation,
                        exports,
                        ..
                    }),
                ) => api::Attachment {
                    host: to,
                    generation,
                    revision: shown.revision.and(Some(generation)),
                    exports,
                    ..shown
                },
                (shown, glanced) => {
                    let unconfirmed =
                        glanced.map_or(shown.migration.is_some(), |it| it.unconfirmed);
                    api::Attachment { unconfirmed, ..shown }
                }
            })
        })
        .await
    }

    fn shown(&self, attachment: Attachment) -> api::Attachment {
        let revision = Some(attachment.revision());
        let exports = uris(&attachment.disks, |disk| match &disk.stage {
            DiskStage::Exported { socket } => Some(socket),
            _ => None,
        });
        let Generation(generation) = attachment.generation();
        let front_end = attachment.front_end().into();
        let Attachment { name, host, disks, migration, connections, .. } = attachment;
        let slots = disks.iter().map(|disk| (disk.name.clone(), disk.slot)).collect();
        let serials =
            disks.iter().filter_map(|it| Some((it.name.clone(), it.serial.0.clone()?))).collect();
        let discard_granularities = disks
            .iter()
            .filter_map(|it| Some((it.name.clone(), it.discard_granularity.0?)))
            .collect();
        let volumes = disks.into_iter().map(|disk| disk.name).collect();
        api::Attachment {
            name,
            generation,
            revision,
            host,
            volumes,
            slots,
            serials,
            discard_granularities,
            front_end,
            exports,
            migration,
            connections,
            unconfirmed: false,
            may_have_lost_writes: Vec::new(),
        }
    }
}

fn check_not_connected(attachment: &Attachment) -> Result<()> {
    match attachment.connections.is_empty() {
        true => Ok(()),
        false => Err(Failure::Connected(attachment.name.clone())),
    }
}
