//! Growing, limiting and reverting a volume.

use std::sync::Arc;

use baton_api as api;
use baton_proto::admin::Limits;
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Label, Record};

use crate::attachments::exports::Exports;
use crate::catalog::rows::{Attachment, Deed, Volume, Work};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{Failure, Result, known};
use crate::hosts::Hosts;
use crate::intent::Intent;
use crate::members::Targets;
use crate::numbers::Numbers;
use crate::part::part;
use crate::snapshots::clones::Clones;
use crate::volumes::creation::blocks;
use crate::volumes::views::VolumeViews;

part! {
    pub struct VolumeChanges {
        catalog: Catalog,
        targets: Arc<Targets>,
        numbers: Arc<Numbers>,
        hosts: Arc<Hosts>,
        clones: Arc<Clones>,
        exports: Arc<Exports>,
        volume_views: Arc<VolumeViews>,
    }
}

impl VolumeChanges {
    pub async fn change(
        &self,
        name: &str,
        change: &api::VolumeChange,
        intent: &Intent,
    ) -> Result<api::Volume> {
        let size_blocks = change.size_bytes.map(blocks).transpose()?;
        if change.limits.is_some_and(|limits| [limits.iops, limits.bytes_per_s].contains(&Some(0)))
        {
            return Err(Failure::BadLimit);
        }
        let mut transaction = self.catalog.transaction();
        let mut volume: Volume = known(transaction.get(name).await?, "volume", name)?;
        if volume.founders.is_some() {
            return Err(volume.unfounded());
        }
        let mut limited = volume.limits;
        if let Some(api::Limits { iops, bytes_per_s }) = change.limits {
            (limited.iops, limited.bytes_per_s) = (iops, bytes_per_s);
        }
        let deed = change.limits.map(|_| Deed::Limit(limited));
        intent.check_volume(&volume, deed)?;
        if let Some(attachment) = &volume.attachment {
            // Its host could not be told.
            self.catalog.get(attachment).await?.as_ref().map_or(Ok(()), Attachment::check_whole)?;
        }
        if let Some(blocks) = size_blocks {
            if volume.growing_to.is_some_and(|earlier| earlier > blocks) {
                self.grow(&mut transaction, &mut volume).await?;
            }
            if blocks < volume.size_blocks {
                return Err(Failure::Shrinks(volume.size_blocks * BLOCK_BYTES as u64));
            }
            // The record may be committed with no answer, and then someone must go on.
            if volume.growing_to.replace(blocks) != Some(blocks) {
                transaction.put(&volume);
                transaction.put(&Work::Growth.on(name));
                transaction.commit().await?;
            }
            self.grow(&mut transaction, &mut volume).await?;
        }
        if let Some(api::Limits { iops, bytes_per_s }) = change.limits {
            volume.limits = Limits { iops, bytes_per_s };
            volume.limits_version = self.numbers.above(volume.limits_version).await?;
            let latest = self.targets.describe(&volume).await?.description.state.labels.volume;
            // Or a call that has paused since it read the row would replace a later call's label.
            transaction.commit().await?;
            volume.revise(deed);
            self.targets.relabel(&volume, Label::Volume(volume.label(latest.version + 1))).await?;
        }
        transaction.put(&volume);
        volume.attachment.iter().for_each(|name| transaction.put(&Work::Update.on(name)));
        transaction.commit().await?;
        if let Some(attachment) = &volume.attachment {
            // The reconciler tells a silent host when it is back. Until then it serves the old size.
            self.exports.update(attachment).await.map_err(|failure| match failure {
                Failure::Silent(host) => Failure::Untold(host),
                failure => failure,
            })?;
            if change.reconnect {
                let Attachment { host, disks, .. } =
                    self.catalog.known("attachment", attachment).await?;
                for disk in disks.iter().filter(|it| it.id == volume.id) {
                    self.hosts.reconnect(&host, disk).await?;
                }
            }
        }
        Ok(self.volume_views.show(volume).await)
    }

    pub async fn finish_growth(&self, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let Some(mut volume) = transaction.get::<Volume>(name).await? else {
            transaction.delete(&Work::Growth.on(name));
            return Ok(transaction.commit().await?);
        };
        self.grow(&mut transaction, &mut volume).await?;
        match &volume.attachment {
            Some(attachment) => self.exports.update(attachment).await,
            None => Ok(()),
        }
    }

    /// The replicas first, so that no host is ever told of space that they would refuse.
    async fn grow(&self, transaction: &mut Transaction, volume: &mut Volume) -> Result<()> {
        if let Some(blocks) = volume.growing_to.take() {
            self.targets.commit(volume, Record::Grow { blocks }).await?;
            volume.size_blocks = blocks;
            transaction.put(volume);
            volume.attachment.iter().for_each(|name| transaction.put(&Work::Update.on(name)));
        }
        transaction.delete(&Work::Growth.on(&volume.name));
        Ok(transaction.commit().await?)
    }

    pub async fn revert(
        &self,
        name: &str,
        to: &api::Revert,
        intent: &Intent,
    ) -> Result<api::Volume> {
        self.clones.revert(name, to, intent).await?;
        self.volume_views.get(name).await
    }
}
