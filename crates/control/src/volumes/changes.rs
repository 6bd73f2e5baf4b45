//! Growing, limiting, finishing and reverting a volume.

use std::sync::Arc;

use baton_api as api;
use baton_proto::{Label, Record, Version};

use crate::attachments::exports::Exports;
use crate::catalog::rows::{Attachment, Deed, Volume, Work};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{Failure, Result, check_name, known};
use crate::hosts::Hosts;
use crate::intent::Intent;
use crate::members::{Targets, Versions};
use crate::numbers::Numbers;
use crate::part::part;
use crate::snapshots::clones::Clones;
use crate::volumes::creation::check_size;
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
        versions: Arc<Versions>,
    }
}

impl VolumeChanges {
    pub async fn change(
        &self,
        name: &str,
        change: &api::VolumeChange,
        intent: &Intent,
    ) -> Result<api::Volume> {
        let has_acted = intent.has_acted();
        match self.try_to_change(name, change, intent).await {
            Err(failure)
                if has_acted
                    && api::ApiError::from(failure.clone()).code != api::Code::Unavailable =>
            {
                Err(Failure::TimedOut)
            }
            answer => answer,
        }
    }

    async fn try_to_change(
        &self,
        name: &str,
        change: &api::VolumeChange,
        intent: &Intent,
    ) -> Result<api::Volume> {
        change.size_bytes.map(|it| check_size(it, self.versions.in_force())).transpose()?;
        if change.limits.is_some_and(|limits| [limits.iops, limits.bytes_per_s].contains(&Some(0)))
        {
            return Err(Failure::BadLimit);
        }
        let follows = change.follows.clone().map(baton_proto::FollowedBackup::from);
        follows.iter().flat_map(|it| it.names()).try_for_each(|name| check_name(name))?;
        if follows.is_some() && self.versions.in_force() < Version::RESTORED_VOLUMES {
            return Err(Failure::Unfinalised("naming the backup that a volume follows"));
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
        if let Some(bytes) = change.size_bytes {
            if volume.growing_to_bytes().is_some_and(|earlier| earlier > bytes) {
                self.grow(&mut transaction, &mut volume).await?;
            }
            if bytes < volume.size_bytes() && !intent.has_acted() {
                return Err(Failure::Shrinks(volume.size_bytes()));
            }
            // Another call may have grown it further since this one did.
            let bytes = Some(bytes.max(volume.size_bytes()));
            // The record may be committed with no answer, and then someone must go on.
            if volume.growing_to_bytes() != bytes {
                volume.set_growing_to(bytes);
                transaction.put(&volume);
                transaction.put(&Work::Growth.on(name));
                transaction.commit().await?;
            }
            intent.note_acted();
            self.grow(&mut transaction, &mut volume).await?;
        }
        if change.limits.is_some() || change.finished || follows.is_some() {
            if change.finished {
                volume.mark_finished();
            }
            volume.follows.0 = follows.map(Box::new).or(volume.follows.0);
            if change.limits.is_some() {
                volume.limits = limited;
                volume.limits_version = self.numbers.above(volume.limits_version).await?;
                volume.revise(deed);
            }
            let latest = self.targets.describe(&volume).await?.description.state.labels.volume;
            // Or a call that has paused since it read the row would replace a later call's label.
            transaction.commit().await?;
            self.targets.relabel(&volume, Label::Volume(volume.label(latest.version + 1))).await?;
        }
        transaction.put(&volume);
        volume.attachment.iter().for_each(|name| transaction.put(&Work::Update.on(name)));
        transaction.commit().await?;
        if let Some(attachment) = &volume.attachment {
            // The reconciler tells a silent host when it is back. Until then it serves the old size.
            let tell = async {
                self.exports.update(attachment).await?;
                match change.size_bytes {
                    // KubeVirt looks at a device's size just once, when it hears of the growth.
                    Some(_) => self.exports.await_devices(attachment, &volume).await,
                    None => Ok(()),
                }
            };
            tell.await.map_err(|failure| match failure {
                Failure::Silent(host) => Failure::Untold(host),
                failure => failure,
            })?;
            if change.reconnect
                && let Some(Attachment { host, disks, .. }) = self.catalog.get(attachment).await?
            {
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
        if let Some(bytes) = volume.growing_to_bytes() {
            self.targets.commit(volume, Record::grow_to(bytes)).await?;
            volume.set_growing_to(None);
            volume.set_size(bytes);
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
        let volume = self.clones.revert(name, to, intent).await?;
        Ok(self.volume_views.show(volume).await)
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::admin::Command;
    use serde_json::{from_value, json};

    use super::*;
    use crate::intent::Caller;
    use crate::repeat::repeat;
    use crate::rig::Rig;

    fn intent() -> Intent {
        Intent::new(api::Meant::default(), Caller::new(|| true))
    }

    /// The call is not polled between the sending of its record and the end of the volume's row.
    async fn deleted_during<T>(rig: &Rig, call: impl Future<Output = T>) -> T {
        let mut call = Box::pin(call);
        tokio::select! {
            biased;
            () = rig.until_a_record_is_delayed() => {}
            _ = &mut call => panic!("the call has not waited for its record"),
        }
        rig.members.lock().deliver_delayed();
        let mut transaction = rig.catalog.transaction();
        let volume: Volume = transaction.get("disk").await.unwrap().unwrap();
        transaction.delete(&volume);
        transaction.commit().await.unwrap();
        call.await
    }

    /// W327.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_revert_that_took_effect_is_not_refused() {
        let (rig, intent) = (Rig::new().await, intent());
        rig.add_volume("disk").await;
        let snapshot = from_value(json!({ "name": "s", "volumes": ["disk"] })).unwrap();
        rig.calls.snapshots.take(&snapshot).await.unwrap();
        rig.members.lock().delay_next =
            Some(|it| matches!(it, Record::Revert { .. } | Record::Rewind { .. }));
        let to = from_value(json!({ "snapshot": "s" })).unwrap();
        let call = rig.calls.volume_changes.revert("disk", &to, &intent);
        assert_no_refusal(deleted_during(&rig, call).await);
    }

    /// W327.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_growth_that_took_effect_is_not_refused() {
        let (rig, intent) = (Rig::new().await, intent());
        rig.add_volume("disk").await;
        rig.members.lock().delay_next = Some(|it| matches!(it, Record::Grow { .. }));
        let change = from_value(json!({ "size_bytes": 2 << 20 })).unwrap();
        let call = repeat(|| rig.calls.volume_changes.change("disk", &change, &intent));
        assert_no_refusal(deleted_during(&rig, call).await);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_growth_is_answered_only_after_the_devices_on_both_hosts_of_a_migration() {
        let rig = Rig::new().await;
        rig.add_volume("disk").await;
        for host in ["h1", "h2"] {
            let new =
                from_value(json!({ "name": host, "attachment": "vm", "host": host })).unwrap();
            repeat(|| rig.calls.connections.connect("disk", &new)).await.unwrap();
        }
        rig.members.lock().commands.clear();
        let (change, intent) = (from_value(json!({ "size_bytes": 2 << 20 })).unwrap(), intent());
        repeat(|| rig.calls.volume_changes.change("disk", &change, &intent)).await.unwrap();
        let commands = rig.members.lock().commands.clone();
        let order = commands.iter().filter_map(|command| match command {
            Command::Export(_) => Some("export"),
            Command::Device { .. } => Some("device"),
            _ => None,
        });
        assert_eq!(Vec::from_iter(order), ["export", "export", "device", "device"]);
    }

    fn assert_no_refusal(answer: Result<api::Volume>) {
        if let Err(failure) = answer {
            assert_eq!(api::ApiError::from(failure).code, api::Code::Unavailable);
        }
    }
}
