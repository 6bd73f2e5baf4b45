//! Disks that join and leave attachments. A call first marks them so in the catalog. Then `settle`
//! commits an Offer and a Claim on each joining volume, and a Withdraw and a Release on each leaving
//! one, and tells the host.
//!
//! A leaving volume may have no majority. Its disk is then set aside in an attachment of its own, and
//! only the calls that promise its fence wait for that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use baton_api::{BUFFERS_AT_STAKE, Change, LAST_WRITES_UNCONFIRMED, Meant, is_filler};
use baton_plan::aside;
use baton_proto::admin::Export;
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{
    ConnectionsLabel, FrontEnd, Generation, GrantLabel, HostId, Label, Outcome, Record, Since,
    Version, VolumeId, checksum,
};
use futures_util::future::{join_all, try_join_all};
use tokio::time::timeout;

use crate::attachments::exports::{Exports, generations, grant, volumes_of};
use crate::attachments::unsaved;
use crate::backups::guard::StandbyGuard;
use crate::backups::{labels, schedules, stopped};
use crate::catalog::rows::{
    Attachment, Connection, Disk, DiskStage, Exported, Happening, Volume, Work, event,
};
use crate::catalog::{Catalog, Row, Transaction};
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Failure, Result, known};
use crate::hosts::Hosts;
use crate::intent::{Caller, Intent};
use crate::members::{Targets, Versions};
use crate::numbers::Numbers;
use crate::part::part;

/// How long a fence may take before its disk is set aside. The call may have waited for a frozen host too.
const FENCE_PATIENCE: Duration = Duration::from_millis(1500);

/// What a call that lets disks go speaks of.
#[derive(Clone, Copy, PartialEq)]
pub enum Subject {
    Attachment,
    Connection,
}

part! {
    pub struct Disks {
        catalog: Catalog,
        targets: Arc<Targets>,
        versions: Arc<Versions>,
        numbers: Arc<Numbers>,
        hosts: Arc<Hosts>,
        deletions: Arc<Deletions>,
        exports: Arc<Exports>,
        standby_guard: Arc<StandbyGuard>,
    }
}

impl Disks {
    pub async fn finish(&self, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        match transaction.get::<Attachment>(name).await? {
            Some(attachment) if !is_settled(&attachment) => {
                self.settle(transaction, attachment).await.map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Fences those of the VM's disks that have been set aside, and whose names are meant.
    pub async fn finish_aside(&self, vm: &str, is_meant: impl Fn(&str) -> bool) -> Result<()> {
        let mut all = self.catalog.all::<Attachment>(&aside::prefix(vm)).await?;
        all.retain(|it| it.disks.iter().any(|disk| is_meant(&disk.name)));
        try_join_all(Vec::from_iter(all.iter().map(|it| self.finish(&it.name)))).await.map(drop)
    }

    /// Refuses a volume that another attachment has. If it is leaving this VM, it does so, and the call
    /// starts again.
    pub async fn refuse_taken(&self, vm: &str, volume: String, attachment: String) -> Result<()> {
        match attachment.starts_with(&aside::prefix(vm)) {
            true => self.finish(&attachment).await.and(Err(CONTENDED)),
            false => Err(Failure::Attached { volume, attachment }),
        }
    }

    /// Settles it, if need be without the disks that are joining. A host that is down, frozen or cut
    /// off from the nodes would never take those.
    pub async fn settle_for_migration(&self, name: &str) -> Result<()> {
        match self.finish(name).await {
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
        self.finish(name).await
    }

    pub async fn record_joining(
        &self,
        transaction: &mut Transaction,
        attachment: &mut Attachment,
        names: &[String],
        front_end: FrontEnd,
    ) -> Result<()> {
        attachment.check_whole()?;
        if front_end != FrontEnd::Nbd && self.versions.in_force() < Version::VHOST_USER_BLK {
            return Err(Failure::Unfinalised("the front end vhost-user-blk"));
        }
        let mut volumes = Vec::new();
        for (volume, name) in transaction.get_each::<Volume>(names).await?.into_iter().zip(names) {
            let volume = known(volume, "volume", name)?;
            match volume.attachment {
                // A copy of this call has got ahead of it.
                Some(other) if other == attachment.name => return Err(CONTENDED),
                Some(other) => {
                    return self.refuse_taken(&attachment.name, volume.name, other).await;
                }
                None if volume.founders.is_some() => return Err(volume.unfounded()),
                None => {
                    self.standby_guard.check_joining(transaction, &volume, &attachment.name).await?
                }
            }
            volumes.push(volume);
        }
        if attachment.disks.is_empty() {
            self.hosts.check_takes_vms(&attachment.host)?;
        }
        self.hosts.ready(&attachment.host).await?;
        let floor = volumes.iter().map(|volume| volume.highest).fold(attachment.highest, Ord::max);
        let generation = self.numbers.generation(floor).await?;
        attachment.highest = generation;
        for mut volume in volumes {
            volume.attachment = Some(attachment.name.clone());
            volume.revise(None);
            transaction.put(&volume);
            let Volume { name, id, owner_changes, .. } = volume;
            let slot = attachment.slot_for(id);
            let has_granularity = self.versions.in_force() >= Version::DISCARD_GRANULARITY;
            attachment.disks.push(Disk {
                serial: Since(Some(serial(&name))),
                discard_granularity: Since(has_granularity.then_some(BLOCK_BYTES as u32)),
                front_end: Since(front_end),
                name,
                id,
                slot,
                generation,
                stage: DiskStage::Joining,
                owner_changes,
            });
        }
        self.remember_slots(attachment);
        let grant = grant(&attachment.host, generation);
        Caller::check_current()?;
        transaction.put(&Exported { grant, attachment: attachment.name.clone() });
        record_unsettled(transaction, attachment).await
    }

    fn remember_slots(&self, attachment: &mut Attachment) {
        if self.versions.in_force() >= Version::USED_SLOTS {
            attachment.remember_slots();
        }
    }

    /// For disks that another caller takes from a restore or an import. They may be half filled, and that
    /// attachment may be all that says so. So they get the mark, in their rows and then in their logs.
    pub async fn keep_guard(
        &self,
        transaction: &mut Transaction,
        attachment: &str,
        disks: &[Disk],
    ) -> Result<()> {
        let is_taken = |disk: &&Disk| is_filler(attachment) && disk.stage != DiskStage::Leaving;
        for disk in disks.iter().filter(is_taken) {
            let mut volume: Volume = transaction.get(&disk.name).await?.ok_or(CONTENDED)?;
            volume.mark_unfinished();
            transaction.put(&volume);
            // One that a salvage has replaced may never take a record again, and must be detached even so.
            if !volume.is_replaced() {
                let latest = self.targets.describe(&volume).await?.description.state.labels.volume;
                transaction.commit().await?;
                let label = Label::Volume(volume.label(latest.version + 1));
                self.targets.relabel(&volume, label).await?;
            }
        }
        Ok(())
    }

    /// Brings the volumes and the host in line with the attachment, and records that they are.
    pub async fn settle(
        &self,
        transaction: Transaction,
        attachment: Attachment,
    ) -> Result<Attachment> {
        let (attachment, joined) =
            self.let_go(transaction, attachment, Subject::Attachment).await?;
        joined.map(|()| attachment)
    }

    /// The same, but disks leave even if others can't join. The inner result is that of the joining.
    /// A disk that has left is sure to be fenced only after [`finish_aside`](Self::finish_aside).
    pub async fn let_go(
        &self,
        mut transaction: Transaction,
        mut attachment: Attachment,
        subject: Subject,
    ) -> Result<(Attachment, Result<()>)> {
        let was_settled = is_settled(&attachment);
        self.remember_slots(&mut attachment);
        let (leaving, staying): (Vec<_>, _) =
            attachment.disks.into_iter().partition(|disk| disk.stage == DiskStage::Leaving);
        attachment.disks = staying;
        self.hosts.finish_writes(&attachment.host, &leaving).await?;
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
        let heirs = self.settle_leaving(&mut transaction, &attachment, leaving, subject).await?;
        let version = self.versions.in_force();
        schedules::note_disks(&self.catalog, &mut transaction, &attachment, &heirs, version)
            .await?;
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
        let offer = |(position, disk): (u8, &Disk)| {
            let Disk { generation, slot, serial, discard_granularity, front_end, .. } =
                disk.clone();
            let (host, attachment) = (host.clone(), name.clone());
            let label = GrantLabel {
                generation,
                host,
                attachment,
                position,
                slot,
                migration: None,
                serial,
                discard_granularity,
                front_end,
            };
            (&volumes[usize::from(position)], label)
        };
        let outcomes =
            self.offer_and_claim(&Vec::from_iter(joining.map(offer)), is_connected).await?;
        if outcomes.iter().any(|it| matches!(it, Outcome::Fenced | Outcome::Forgotten)) {
            return Err(Failure::Fenced(name.clone()));
        }
        let growing = generations(disks.iter().filter(|disk| disk.stage == DiskStage::Joining));
        let is_needed = |generation| shrinking.is_empty() || growing.contains(&generation);
        let mut exports = self.exports.for_owner(transaction, name, host, disks).await?;
        exports.retain(|it| {
            is_needed(it.grant.generation) || shrinking.contains(&it.grant.generation)
        });
        // All at once, since a call has time to wait for a frozen host only once.
        let send =
            async |export: Export| (export.grant.generation, self.hosts.export(export).await);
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

    /// No claim comes before all of the offers, since a rebuild knows a call that was cut short only by
    /// an offer that is not claimed.
    async fn offer_and_claim(
        &self,
        disks: &[(&Volume, GrantLabel)],
        is_connected: bool,
    ) -> Result<Vec<Outcome>> {
        let (mut offers, mut claims) = (Vec::new(), Vec::new());
        for (volume, label) in disks {
            offers.push(self.targets.commit(volume, Record::LabelledOffer(label.clone().into())));
            claims.push(async move {
                // A rebuild keeps a disk that is claimed, and it could not leave without this.
                if is_connected {
                    self.label_connections(&volume.name).await?;
                }
                self.targets.commit(volume, Record::Claim(label.grant())).await
            });
        }
        let offered = try_join_all(offers).await?;
        if offered.contains(&Outcome::Fenced) { Ok(offered) } else { try_join_all(claims).await }
    }

    /// Returns the volumes that a salvage had replaced, each with the successor that is now the VM's.
    async fn settle_leaving(
        &self,
        transaction: &mut Transaction,
        attachment: &Attachment,
        disks: Vec<Disk>,
        subject: Subject,
    ) -> Result<Vec<(VolumeId, VolumeId)>> {
        let over = &generations(&disks) - &generations(&attachment.disks);
        let mut over: Vec<_> =
            over.into_iter().map(|generation| grant(&attachment.host, generation)).collect();
        let is_aside = attachment.name.starts_with(aside::PREFIX);
        if let (true, &[grant]) = (is_aside, &over[..]) {
            // Its VM may still be running on that export.
            let key = Exported { grant, attachment: String::new() }.key();
            let row = transaction.get::<Exported>(&key).await?;
            over.retain(|_| row.as_ref().is_none_or(|it| it.attachment == attachment.name));
        }
        let names: Vec<_> = disks.iter().map(|disk| disk.name.clone()).collect();
        let volumes = transaction.get_each::<Volume>(&names).await?;
        let undeleted = |(disk, volume): (Disk, Option<Volume>)| {
            Some((volume.filter(|v| v.id == disk.id)?, disk))
        };
        let leaving: Vec<_> = disks.into_iter().zip(volumes).filter_map(undeleted).collect();

        let may_go_aside = match subject {
            _ if is_aside => false,
            // An attachment that is gone must mean a detach that is complete.
            Subject::Attachment => !attachment.disks.is_empty(),
            Subject::Connection => true,
        };
        let releases: Vec<_> = leaving
            .iter()
            .map(|(volume, disk)| self.fence(attachment, volume, disk.generation, may_go_aside))
            .collect();
        let unexports: Vec<_> = over.iter().map(|&grant| self.hosts.unexport(grant)).collect();
        let fenced = tokio::join!(try_join_all(releases), join_all(unexports)).0?;

        for &grant in &over {
            self.hosts.forget_export(transaction, grant, &attachment.name);
        }
        let is_vm = !is_aside && !baton_api::is_scaffolding(&attachment.name);
        let (mut heirs, mut at_stake) = (Vec::new(), Vec::new());
        for ((mut volume, mut disk), is_fenced) in leaving.into_iter().zip(fenced) {
            if is_vm && self.versions.in_force() >= Version::LAST_BACKUPS {
                volume.last_vm = Since(Some(attachment.name.clone()));
                let heir = stopped::pass_on_at_leaving(transaction, &volume).await?;
                heirs.extend(heir.map(|heir| (volume.id, heir)));
            }
            if !is_fenced {
                let grant = grant(&attachment.host, disk.generation);
                let name = aside::name(&attachment.name, disk.id);
                transaction.put(&Work::Attachment.on(&name));
                let aside = set_aside(transaction, attachment, volume, disk, &name);
                transaction.put(&aside);
                if over.contains(&grant) {
                    transaction.put(&Exported { grant, attachment: name });
                }
                continue;
            }
            let mut reason = format!("detached from {}", attachment.name);
            if self.hosts.last_writes().may_be_lost(&disk) {
                tracing::warn!(
                    volume = disk.name,
                    host = attachment.host,
                    "{LAST_WRITES_UNCONFIRMED}"
                );
                reason += "; ";
                if self.hosts.last_writes().has_devices(HostId::named(&attachment.host)) {
                    reason += BUFFERS_AT_STAKE;
                    at_stake.push(disk.name.clone());
                }
                reason += LAST_WRITES_UNCONFIRMED;
            }
            record_owner(transaction, &mut disk, None, &reason);
            volume.attachment = None;
            volume.revise(None);
            volume.highest = attachment.highest;
            volume.owner_changes = disk.owner_changes;
            transaction.put(&volume);
        }
        if self.versions.in_force() >= Version::UNSAVED_DETACHES {
            unsaved::record(transaction, &attachment.name, at_stake);
        }
        Ok(heirs)
    }

    /// Says whether the fence is committed, which it must be unless the caller can go on without it.
    async fn fence(
        &self,
        attachment: &Attachment,
        volume: &Volume,
        generation: Generation,
        can_go_on: bool,
    ) -> Result<bool> {
        let fence = async {
            // It comes first, since the release takes the VM's name out of the log.
            if self.versions.in_force() >= Version::LAST_VM_LABELS
                && let Some(label) = labels::at_leaving(&self.catalog, attachment, volume).await?
            {
                self.deletions.commit(volume, Record::Label(Box::new(label))).await?;
            }
            self.deletions.end_grant(volume, generation).await
        };
        match can_go_on {
            true => Ok(timeout(FENCE_PATIENCE, fence).await == Ok(Ok(()))),
            false => fence.await.map(|()| true),
        }
    }

    /// Copies a volume's connections to its log. They are read after the label that they replace, so
    /// no later label has an earlier list.
    pub async fn label_connections(&self, name: &str) -> Result<()> {
        let volume: Volume = self.catalog.known("volume", name).await?;
        let last = self.targets.describe(&volume).await?.description.state.labels.connections;
        let Some(vm) = &volume.attachment else { return Ok(()) };
        let all = self.catalog.get::<Attachment>(vm).await?.ok_or(CONTENDED)?.connections;
        let labelled = |Connection { name, host, is_closed, id, .. }| baton_proto::Connection {
            name,
            host,
            is_closed,
            id,
        };
        let connections = all.into_iter().filter(|it| it.volume == name).map(labelled).collect();
        let label = Label::Connections(ConnectionsLabel { version: last.version + 1, connections });
        self.targets.relabel(&volume, label).await
    }
}

/// It is made from the name, so that a guest finds a restored or salvaged volume where the old one was.
/// Guests keep it in their `fstab`, so this rule must never change.
fn serial(volume: &str) -> String {
    const VIRTIO_BYTES_MAX: usize = 20;
    if volume.len() <= VIRTIO_BYTES_MAX {
        return volume.into();
    }
    let sum = format!("-{:08x}", checksum(volume.as_bytes()));
    format!("{}{sum}", &volume[..VIRTIO_BYTES_MAX - sum.len()])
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
    let revision = intent.named().revision.map(|_| attachment.revision());
    let found = Meant { revision, ..Meant::generation(attachment.generation().0) };
    intent.check("attachment", &attachment.name, found)
}

/// Moves a leaving disk, which has a generation of its own, into a new attachment, and returns that.
/// Its volume may have no majority, and a VM that never had it must not wait for one.
pub async fn split_off(
    transaction: &mut Transaction,
    mut vm: Attachment,
    index: usize,
) -> Result<Attachment> {
    let disk = vm.disks.remove(index);
    let name = format!("{}{:016x}", aside::PREFIX, rand::random::<u64>());
    let volume: Volume = transaction.get(&disk.name).await?.ok_or(CONTENDED)?;
    transaction
        .put(&Exported { grant: grant(&vm.host, disk.generation), attachment: name.clone() });
    match vm.disks.is_empty() {
        true => transaction.delete(&vm),
        false => transaction.put(&vm),
    }
    if is_settled(&vm) {
        transaction.delete(&Work::Attachment.on(&vm.name));
    }
    Ok(set_aside(transaction, &vm, volume, disk, &name))
}

/// Gives the volume to a new attachment, which the caller must record.
fn set_aside(
    transaction: &mut Transaction,
    vm: &Attachment,
    mut volume: Volume,
    disk: Disk,
    name: &str,
) -> Attachment {
    volume.attachment = Some(name.to_owned());
    volume.revise(None);
    transaction.put(&volume);
    Attachment { disks: vec![disk], highest: vm.highest, ..Attachment::new(name, &vm.host) }
}

pub async fn record_unsettled(
    transaction: &mut Transaction,
    attachment: &Attachment,
) -> Result<()> {
    transaction.put(attachment);
    transaction.put(&Work::Attachment.on(&attachment.name));
    Ok(transaction.commit().await?)
}
