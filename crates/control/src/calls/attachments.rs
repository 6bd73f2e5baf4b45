//! Attaching and detaching. A call first marks disks in the catalog as joining or leaving. Then
//! `settle` commits an Offer and a Claim on each joining volume, and a Withdraw and a Release on
//! each leaving one, and tells the host.

use std::collections::BTreeSet;

use baton_api::{self as api, Change, Meant, Page, Paging};
use baton_proto::admin::Export;
use baton_proto::{Generation, GrantLabel, Outcome, Record};
use futures_util::future::{join_all, try_join_all};

use super::exports::{generations, grant, uris, volumes_of};
use super::known;
use crate::catalog::Transaction;
use crate::catalog::rows::{Attachment, DISKS_MAX, Disk, DiskStage, Exported, Happening};
use crate::catalog::rows::{Volume, Work, event};
use crate::controller::Controller;
use crate::controller::repeat;
use crate::failure::{CONTENDED, Failure, Result, check_name};
use crate::intent::{Caller, Intent};

impl Controller {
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
                self.record_joining(&mut transaction, &mut attachment, &new.volumes).await?;
                attachment
            }
            Some(old) if old.disks.iter().any(|disk| disk.stage == DiskStage::Leaving) => {
                self.settle(transaction, old).await?;
                return Err(CONTENDED);
            }
            Some(old) if old.migration.is_some() => {
                let shown = self.attachment(&new.name).await?;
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
                old
            }
            Some(old) => return Err(Failure::Exists("attachment", old.name)),
        };
        self.settle(transaction, attachment).await.map(shown)
    }

    pub async fn detach(&self, name: &str, intent: &Intent) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let Some(mut attachment) = transaction.get::<Attachment>(name).await? else {
            return self.deletions().check_absence_is_sure().await;
        };
        self.check_not_migrating(&attachment).await?;
        check_meant(intent, &attachment)?;
        attachment.disks.iter_mut().for_each(|disk| disk.stage = DiskStage::Leaving);
        attachment.connections.clear();
        record_unsettled(&mut transaction, &attachment).await?;
        self.settle(transaction, attachment).await.map(drop)
    }

    pub async fn add_disk(&self, name: &str, volume: &str) -> Result<api::Attachment> {
        let mut transaction = self.catalog.transaction();
        let mut attachment: Attachment = known(transaction.get(name).await?, "attachment", name)?;
        check_not_connected(&attachment)?;
        self.check_not_migrating(&attachment).await?;
        if attachment.disks.iter().any(|disk| disk.stage == DiskStage::Leaving) {
            self.settle(transaction, attachment).await?;
            return Err(CONTENDED);
        }
        if attachment.disks.iter().all(|disk| disk.name != volume) {
            if attachment.disks.len() == DISKS_MAX {
                return Err(Failure::BadDisks("an attachment"));
            }
            self.record_joining(&mut transaction, &mut attachment, &[volume.to_owned()]).await?;
        }
        self.settle(transaction, attachment).await.map(shown)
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
        self.check_not_migrating(&attachment).await?;
        // A disk from before a salvage has another name than its caller knows.
        let has = |name: &&str| attachment.disks.iter().any(|disk| disk.name == *name);
        let earlier = self.salvages().attached_before(volume).await?;
        let names = [volume].into_iter().chain(earlier.iter().map(String::as_str));
        let volume = Vec::from_iter(names).into_iter().find(has).unwrap_or(volume);
        if has(&volume) {
            check_meant(intent, &attachment)?;
        }
        // So that this call never leaves an attachment with no disks.
        if attachment.disks[0].name == volume {
            return Err(Failure::LeadDisk(volume.to_owned()));
        }
        attachment.check_whole()?;
        if let Some(disk) = attachment.disks.iter_mut().find(|disk| disk.name == volume) {
            self.ready_host(&attachment.host).await?;
            disk.stage = DiskStage::Leaving;
            record_unsettled(&mut transaction, &attachment).await?;
        }
        self.let_go(transaction, attachment).await.map(|(attachment, _)| shown(attachment))
    }

    pub async fn attachment(&self, name: &str) -> Result<api::Attachment> {
        let attachment: Attachment = self.row("attachment", name).await?;
        let Some(migration) = &attachment.migration else { return Ok(shown(attachment)) };
        // The destination's first write may have switched it, and told nobody.
        self.migration(migration).await?;
        self.row("attachment", name).await.map(shown)
    }

    /// One whose migration can't be looked into just now goes by its lead volume, or says that it can't.
    pub async fn attachments(&self, paging: &Paging) -> Result<Page<api::Attachment>> {
        self.page(paging, |attachment: Attachment| async move {
            let glance = async {
                let id = attachment.migration.as_ref()?;
                Some(self.glance_at(self.catalog.get(id).await.ok()??).await)
            };
            let (looked, glanced) =
                tokio::join!(repeat(|| self.attachment(&attachment.name)), glance);
            looked.unwrap_or_else(|_| match (shown(attachment), glanced) {
                (
                    shown,
                    Some(api::Migration {
                        state: api::MigrationState::Switched,
                        to,
                        generation,
                        exports,
                        ..
                    }),
                ) => api::Attachment { host: to, generation, exports, ..shown },
                (shown, glanced) => {
                    let unconfirmed =
                        glanced.map_or(shown.migration.is_some(), |it| it.unconfirmed);
                    api::Attachment { unconfirmed, ..shown }
                }
            })
        })
        .await
    }

    pub async fn finish_attachment(&self, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        match transaction.get::<Attachment>(name).await? {
            Some(attachment) if !is_settled(&attachment) => {
                self.settle(transaction, attachment).await.map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Settles it, if need be without the disks that are joining. A host that is down, frozen or cut
    /// off from the nodes would never take those.
    pub(super) async fn settle_for_migration(&self, name: &str) -> Result<()> {
        match self.finish_attachment(name).await {
            Err(Failure::Silent(_) | Failure::Command(..)) => {}
            settled => return settled,
        }
        let mut transaction = self.catalog.transaction();
        let Some(mut attachment) = transaction.get::<Attachment>(name).await? else {
            return Ok(());
        };
        let is_joining = |disk: &Disk| disk.stage == DiskStage::Joining;
        let Attachment { disks, connections, .. } = &mut attachment;
        if disks.iter().any(is_joining) && !disks.iter().all(is_joining) {
            for disk in disks.iter_mut().filter(|disk| is_joining(disk)) {
                disk.stage = DiskStage::Leaving;
                connections.retain(|connection| connection.volume != disk.name);
            }
            record_unsettled(&mut transaction, &attachment).await?;
        }
        self.finish_attachment(name).await
    }

    /// An abort that stopped half-way is completed here, and so holds nothing up.
    pub(super) async fn check_not_migrating(&self, attachment: &Attachment) -> Result<()> {
        let Some(id) = &attachment.migration else { return Ok(()) };
        match self.migration(id).await?.state {
            api::MigrationState::Open | api::MigrationState::Switched => {
                Err(Failure::Migrating(id.clone()))
            }
            _ => Err(CONTENDED),
        }
    }

    /// It is above all that the shards have reported too, since a catalog that was restored from a
    /// backup doesn't know the latest generations.
    pub(super) async fn new_generation(&self, above: Generation) -> Result<Generation> {
        let floor = above.max(self.fleet.last_generation());
        Ok(Generation(self.generations.next_above(floor.0).await?))
    }

    pub(super) async fn record_joining(
        &self,
        transaction: &mut Transaction,
        attachment: &mut Attachment,
        names: &[String],
    ) -> Result<()> {
        attachment.check_whole()?;
        let mut volumes = Vec::new();
        for (volume, name) in transaction.get_each::<Volume>(names).await?.into_iter().zip(names) {
            let volume = known(volume, "volume", name)?;
            match volume.attachment {
                // A copy of this call has got ahead of it.
                Some(other) if other == attachment.name => return Err(CONTENDED),
                Some(attachment) => {
                    return Err(Failure::Attached { volume: volume.name, attachment });
                }
                None if volume.founders.is_some() => return Err(volume.unfounded()),
                None => volumes.push(volume),
            }
        }
        self.ready_host(&attachment.host).await?;
        let floor = volumes.iter().map(|volume| volume.highest).fold(attachment.highest, Ord::max);
        let generation = self.new_generation(floor).await?;
        attachment.highest = generation;
        for mut volume in volumes {
            volume.attachment = Some(attachment.name.clone());
            volume.revise(None);
            transaction.put(&volume);
            let Volume { name, id, owner_changes, .. } = volume;
            let is_free = |slot: &u8| attachment.disks.iter().all(|disk| disk.slot != *slot);
            let slot = (0..=u8::MAX).find(is_free).expect("there are more slots than disks");
            attachment.disks.push(Disk {
                name,
                id,
                slot,
                generation,
                stage: DiskStage::Joining,
                owner_changes,
            });
        }
        let grant = grant(&attachment.host, generation);
        Caller::check_current()?;
        transaction.put(&Exported { grant, attachment: attachment.name.clone() });
        record_unsettled(transaction, attachment).await
    }

    /// Brings the volumes and the host in line with the attachment, and records that they are.
    pub(super) async fn settle(
        &self,
        transaction: Transaction,
        attachment: Attachment,
    ) -> Result<Attachment> {
        let (attachment, joined) = self.let_go(transaction, attachment).await?;
        joined.map(|()| attachment)
    }

    /// The same, but disks leave even if others can't join. The inner result is that of the joining.
    pub(super) async fn let_go(
        &self,
        mut transaction: Transaction,
        mut attachment: Attachment,
    ) -> Result<(Attachment, Result<()>)> {
        let was_settled = is_settled(&attachment);
        let (leaving, staying): (Vec<_>, _) =
            attachment.disks.into_iter().partition(|disk| disk.stage == DiskStage::Leaving);
        attachment.disks = staying;
        self.finish_writes(&attachment.host, &leaving).await;
        let joined = match attachment.is_partial {
            true => Ok(()),
            false => {
                self.settle_staying(&mut transaction, &mut attachment, &generations(&leaving)).await
            }
        };
        if leaving.is_empty() || matches!(joined, Err(Failure::Catalog(_))) {
            joined.clone()?;
        }
        if was_settled {
            return Ok((attachment, joined));
        }
        self.settle_leaving(&mut transaction, &attachment, leaving).await?;
        match attachment.disks.is_empty() {
            true => transaction.delete(&attachment),
            false => transaction.put(&attachment),
        }
        match joined {
            Ok(()) => transaction.delete(&Work::Attachment.on(&attachment.name)),
            // The host may not have been told of the disks that have left.
            Err(_) => transaction.put(&Work::Update.on(&attachment.name)),
        }
        transaction.commit().await?;
        Ok((attachment, joined))
    }

    /// `shrinking` has the generations that are losing disks.
    async fn settle_staying(
        &self,
        transaction: &mut Transaction,
        attachment: &mut Attachment,
        shrinking: &BTreeSet<Generation>,
    ) -> Result<()> {
        let Attachment { name, host, disks, connections, .. } = attachment;
        let is_connected = !connections.is_empty();
        let volumes = volumes_of(transaction, disks).await?;
        let joining = (0..).zip(&*disks).filter(|(_, disk)| disk.stage == DiskStage::Joining);
        let claim = |(position, &Disk { generation, slot, .. }): (u8, _)| {
            let (host, attachment) = (host.clone(), name.clone());
            let label =
                GrantLabel { generation, host, attachment, position, slot, migration: None };
            self.offer_and_claim(&volumes[usize::from(position)], label, is_connected)
        };
        let claims: Vec<_> = joining.map(claim).collect();
        let outcomes = try_join_all(claims).await?;
        if outcomes.iter().any(|it| matches!(it, Outcome::Fenced | Outcome::Forgotten)) {
            return Err(Failure::Fenced(name.clone()));
        }
        let growing = generations(disks.iter().filter(|disk| disk.stage == DiskStage::Joining));
        let is_needed = |generation| shrinking.is_empty() || growing.contains(&generation);
        let mut exports = self.owner_exports(transaction, name, host, disks).await?;
        exports.retain(|it| {
            is_needed(it.grant.generation) || shrinking.contains(&it.grant.generation)
        });
        // All at once, since a call has time to wait for a frozen host only once.
        let send = async |export: Export| (export.grant.generation, self.export(export).await);
        for (generation, socket) in
            join_all(exports.into_iter().map(send).collect::<Vec<_>>()).await
        {
            if !is_needed(generation) {
                // A disk leaves even a dead host: its Release fences it, and the sweep tells the host.
                if socket.is_err() {
                    transaction.put(&Work::Update.on(name));
                }
                continue;
            }
            let socket = socket?;
            for disk in disks.iter_mut().filter(|disk| disk.generation == generation) {
                if disk.stage == DiskStage::Joining {
                    record_owner(transaction, disk, Some(host), &format!("attached to {name}"));
                }
                disk.stage = DiskStage::Exported { socket: socket.clone() };
            }
        }
        Ok(())
    }

    async fn offer_and_claim(
        &self,
        volume: &Volume,
        label: GrantLabel,
        is_connected: bool,
    ) -> Result<Outcome> {
        let grant = label.grant();
        match self.targets.commit(volume, Record::LabelledOffer(Box::new(label))).await? {
            Outcome::Fenced => Ok(Outcome::Fenced),
            _ => {
                // A rebuild keeps a disk that is claimed, and it could not leave without this.
                if is_connected {
                    self.label_connections(&volume.name).await?;
                }
                self.targets.commit(volume, Record::Claim(grant)).await
            }
        }
    }

    async fn settle_leaving(
        &self,
        transaction: &mut Transaction,
        attachment: &Attachment,
        disks: Vec<Disk>,
    ) -> Result<()> {
        let over = &generations(&disks) - &generations(&attachment.disks);
        let over: Vec<_> =
            over.into_iter().map(|generation| grant(&attachment.host, generation)).collect();
        let names: Vec<_> = disks.iter().map(|disk| disk.name.clone()).collect();
        let volumes = transaction.get_each::<Volume>(&names).await?;
        let undeleted = |(disk, volume): (Disk, Option<Volume>)| {
            Some((volume.filter(|v| v.id == disk.id)?, disk))
        };
        let leaving: Vec<_> = disks.into_iter().zip(volumes).filter_map(undeleted).collect();

        let deletions = self.deletions();
        let releases: Vec<_> = leaving
            .iter()
            .map(|(volume, disk)| deletions.end_grant(volume, disk.generation))
            .collect();
        let unexports: Vec<_> = over.iter().map(|&grant| self.unexport(grant)).collect();
        tokio::join!(try_join_all(releases), join_all(unexports)).0?;

        for (mut volume, mut disk) in leaving {
            record_owner(
                transaction,
                &mut disk,
                None,
                &format!("detached from {}", attachment.name),
            );
            volume.attachment = None;
            volume.revise(None);
            volume.highest = attachment.highest;
            volume.owner_changes = disk.owner_changes;
            transaction.put(&volume);
        }
        for grant in over {
            transaction.delete(&Exported { grant, attachment: attachment.name.clone() });
        }
        Ok(())
    }
}

pub fn is_settled(attachment: &Attachment) -> bool {
    attachment.disks.iter().all(|disk| matches!(disk.stage, DiskStage::Exported { .. }))
}

pub fn record_owner(
    transaction: &mut Transaction,
    disk: &mut Disk,
    owner: Option<&str>,
    reason: &str,
) {
    disk.owner_changes += 1;
    let event = event(Change::Owner, owner, disk.generation.0, reason);
    transaction.put(&Happening::new(disk.id, disk.owner_changes, event));
}

pub fn check_meant(intent: &Intent, attachment: &Attachment) -> Result<()> {
    intent.check("attachment", &attachment.name, Meant::generation(attachment.generation().0))
}

fn check_not_connected(attachment: &Attachment) -> Result<()> {
    match attachment.connections.is_empty() {
        true => Ok(()),
        false => Err(Failure::Connected(attachment.name.clone())),
    }
}

pub async fn record_unsettled(
    transaction: &mut Transaction,
    attachment: &Attachment,
) -> Result<()> {
    transaction.put(attachment);
    transaction.put(&Work::Attachment.on(&attachment.name));
    Ok(transaction.commit().await?)
}

fn shown(attachment: Attachment) -> api::Attachment {
    let exports = uris(&attachment.disks, |disk| match &disk.stage {
        DiskStage::Exported { socket } => Some(socket),
        _ => None,
    });
    let Generation(generation) = attachment.generation();
    let Attachment { name, host, disks, migration, connections, .. } = attachment;
    let slots = disks.iter().map(|disk| (disk.name.clone(), disk.slot)).collect();
    let volumes = disks.into_iter().map(|disk| disk.name).collect();
    api::Attachment {
        name,
        generation,
        host,
        volumes,
        slots,
        exports,
        migration,
        connections,
        unconfirmed: false,
    }
}
