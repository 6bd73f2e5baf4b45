//! Keeping what hosts export in line with the catalog.

mod stray_devices;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_api::MigrationState;
use baton_proto::admin::{Command, CommandError, Done, Export, ExportedVolume, HeldExport};
use baton_proto::{FrontEnd, Generation, Grant, HostId, Party, Since, VhostUserDisk};
use futures_util::future::{join_all, join3};

use crate::catalog::rows::{
    Attachment, DISKS_MAX, Disk, DiskStage, Exported, Migration, Rebuilt, Unfinished, Volume,
    VolumeName, Work, is_nameless,
};
use crate::catalog::{Catalog, Row, Transaction};
use crate::failure::{CONTENDED, Failure, Result};
use crate::hosts::Hosts;
use crate::members::{Fleet, Links, Targets};
use crate::part::part;
use crate::recovery::Continuity;
use crate::repeat::repeat;
use crate::snapshots::exports::SnapshotExports;

/// A host may claim to export any number. The rest are left for the next round.
const UNEXPORTS_MAX: usize = 1024;

type Sockets = BTreeMap<Generation, String>;

part! {
    pub struct Exports {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        continuity: Arc<Continuity>,
        hosts: Arc<Hosts>,
        snapshot_exports: Arc<SnapshotExports>,
    }
}

impl Exports {
    fn export_of(
        &self,
        attachment: &str,
        grant: Grant,
        claimed: bool,
        disks: &[Disk],
        volumes: &[Volume],
    ) -> Export {
        let vhost_user = |volume: &Volume| {
            let disk = disks.iter().find(|it| it.id == volume.id)?;
            let serial = disk.serial.0.clone().unwrap_or_default();
            (disk.front_end.0 == FrontEnd::VhostUserBlk)
                .then_some(VhostUserDisk { slot: disk.slot, serial })
        };
        let exported = |volume: &Volume| ExportedVolume {
            id: volume.id,
            name: volume.name.clone(),
            size_blocks: volume.size_blocks,
            overhang: volume.overhang,
            shards: self.targets.shards(volume),
            limits: volume.limits,
            limits_version: volume.limits_version,
            salvages: self.fleet.roster().salvages.get(&volume.id).copied().unwrap_or(0),
            vhost_user: Since(vhost_user(volume)),
        };
        let volumes = volumes.iter().map(exported).collect();
        Export {
            attachment: attachment.to_owned(),
            grant,
            claimed,
            holds_writes: false,
            volumes,
            snapshot: None,
        }
    }

    pub fn for_destination(&self, migration: &Migration, volumes: &[Volume]) -> Export {
        let Migration { attachment, to, generation, holds_writes, .. } = migration;
        let export =
            self.export_of(attachment, grant(to, *generation), false, &migration.disks, volumes);
        Export { holds_writes: *holds_writes, ..export }
    }

    /// Tells an attachment's hosts its volumes' present sizes, limits and placement.
    pub async fn update(&self, attachment: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let row = transaction.get::<Attachment>(attachment).await?;
        let is_partial = row.as_ref().is_some_and(|it| it.is_partial);
        if let Some(Attachment { host, mut disks, .. }) = row {
            disks.retain(|disk| disk.stage == DiskStage::Leaving);
            self.hosts.finish_writes(&host, &disks).await?;
        }
        let mut exports = self.wanted_exports(&mut transaction, attachment).await?;
        exports.retain(|_| !is_partial);
        let sockets = self.export_unless_fenced(exports).await?;
        record_sockets(&mut transaction, attachment, &sockets).await?;
        transaction.delete(&Work::Update.on(attachment));
        Ok(transaction.commit().await?)
    }

    /// Returns once each block device of the volume has the size that its host was last told.
    pub async fn await_devices(&self, attachment: &str, volume: &Volume) -> Result<()> {
        let mut exports = self.wanted_exports(&mut self.catalog.transaction(), attachment).await?;
        exports.retain(|export| export.volumes.iter().any(|it| it.id == volume.id));
        let ask = async |export: &Export| match self.hosts.device(export.grant, &volume.name).await
        {
            Err(Failure::NoDevices(_) | Failure::Command(_, CommandError::Fenced)) => Ok(()),
            answer => answer.map(drop),
        };
        join_all(Vec::from_iter(exports.iter().map(ask))).await.into_iter().collect()
    }

    /// Sends the updates that are pending for the host's attachments, or those for all of them.
    pub async fn resend_updates(&self, host: HostId, all: bool) -> Result<()> {
        let rows = self.catalog.all::<Exported>(&format!("{host}/")).await?;
        let attachments: BTreeSet<_> = rows.into_iter().map(|row| row.attachment).collect();
        let resend = async |name: &String| match self
            .catalog
            .get::<Unfinished>(&Work::Update.on(name).key())
            .await?
        {
            None if !all => Ok(()),
            _ => repeat(|| self.update(name)).await,
        };
        let resends: Vec<_> = attachments.iter().map(resend).collect();
        join_all(resends).await.into_iter().collect()
    }

    /// Closes what a host exports though it is over, and opens what the host has lost. `exported`
    /// must be from before this call: then the catalog has all of them that are still wanted.
    pub async fn reconcile(&self, host: HostId, exported: &[Generation]) -> Result<()> {
        let rows = self.catalog.all::<Exported>(&format!("{host}/")).await?;
        let mut wanted: BTreeMap<_, _> =
            rows.iter().map(|row| (row.grant.generation, row)).collect();
        let mut over = exported.to_vec();
        over.retain(|generation| wanted.remove(generation).is_none());
        let snapshots = &self.snapshot_exports;
        let pinned = snapshots.on(host).await?;
        over.retain(|generation| pinned.iter().all(|it| it.grant.generation != *generation));
        if !over.is_empty()
            && let Some(Rebuilt { report, .. }) = self.catalog.get("").await?
            && !report.missing.is_empty()
        {
            // It may be wanted all the same, by a volume that the rebuild could not ask.
            over.retain(|generation| generation.0 > report.ids_above);
        }
        over.truncate(UNEXPORTS_MAX);
        let restore = async |lost: &Exported| {
            let mut transaction = self.catalog.transaction();
            let mut exports = self.wanted_exports(&mut transaction, &lost.attachment).await?;
            // Some of an owner's disks are better than none, but a destination would switch them.
            let attachment = transaction.get::<Attachment>(&lost.attachment).await?;
            let is_whole = attachment.is_some_and(|it| !it.is_partial);
            exports.retain(|export| export.grant == lost.grant && (is_whole || export.claimed));
            let sockets = self.export_unless_fenced(exports).await?;
            record_sockets(&mut transaction, &lost.attachment, &sockets).await?;
            if transaction.has_writes() {
                transaction.commit().await?;
            }
            Ok(())
        };
        let lost = wanted.keys().copied().collect();
        let restorations: Vec<_> = wanted.into_values().map(restore).collect();
        let resends: Vec<_> = pinned.iter().map(|pinned| snapshots.resend(pinned)).collect();
        let (closed, restored, resent) =
            join3(self.close_if_over(host, &over), join_all(restorations), join_all(resends)).await;
        let ended = self.end_stray_devices(host, &lost).await;
        restored.into_iter().chain(resent).chain([closed, ended]).collect()
    }

    /// The catalog lacks these exports, but it may be old. So each is closed only on the word of one
    /// of its volumes' logs, or because they have all been deleted.
    async fn close_if_over(&self, host: HostId, unwanted: &[Generation]) -> Result<()> {
        if unwanted.is_empty() {
            return Ok(());
        }
        let answer = self.links.command_if_alive(Party::Host(host), Command::HeldExports).await;
        let Some(Ok(Done::HeldExports(mut held))) = answer else {
            return Err(Failure::Silent(host.to_string()));
        };
        let mut unwanted = BTreeSet::from_iter(unwanted);
        held.retain(|export| unwanted.remove(&export.generation));
        let close = async |export: &HeldExport| {
            let grant = Grant { generation: export.generation, host };
            if self.is_over(grant, export).await? {
                self.hosts.unexport(grant).await;
            }
            Ok(())
        };
        join_all(held.iter().map(close).collect::<Vec<_>>()).await.into_iter().collect()
    }

    async fn is_over(&self, grant: Grant, export: &HeldExport) -> Result<bool> {
        let mut are_deleted = true;
        for id in export.volumes.iter().take(DISKS_MAX) {
            let name = self.catalog.get::<VolumeName>(&id.to_string()).await?;
            if id.is_remnant() || name.as_ref().is_some_and(|name| name.deleted) {
                continue;
            }
            let were_deleted = std::mem::take(&mut are_deleted);
            let Some(VolumeName { name, .. }) = name else { continue };
            let volume: Volume = self.catalog.get(&name).await?.ok_or(CONTENDED)?;
            let Ok(described) = self.targets.describe(&volume).await else {
                // A dormant volume is detached in the catalog alone.
                are_deleted = were_deleted && volume.is_replaced() && volume.attachment.is_none();
                continue;
            };
            let state = described.description.state;
            // A volume can be deleted before its grant's release, and a salvage ends all grants.
            let salvaged = self.fleet.roster().salvages.get(id).copied().unwrap_or(0);
            let is_current = !is_nameless(&name) && state.salvages() >= salvaged;
            // The log has never had this grant, so a node that the rebuild missed may have a later history.
            if is_current
                && !export.is_of_snapshot()
                && grant.generation > state.ownership.highest
                && let Some(Rebuilt { report, unlisted, .. }) = self.catalog.get("").await?
                && !unlisted.is_empty()
                && grant.generation.0 <= report.ids_above
            {
                let why = format!("a host has a later attachment of volume {name}");
                return self.continuity.condemn(why).await.map(|()| false);
            }
            if !is_current || !state.ownership.may_read(grant) {
                return Ok(state.snapshots.pin_of(grant).is_none());
            }
            // The catalog records a grant before the log does, and forgets it afterwards. So it must
            // have the row between two times at which the log has the grant.
            let row = Exported { grant, attachment: String::new() }.key();
            let is_missing = self.catalog.get::<Exported>(&row).await?.is_none();
            if is_missing && self.is_leaving(&name, grant.generation).await? {
                continue;
            }
            if grant.generation.0 > self.catalog.era().await?
                && is_missing
                && self.targets.describe(&volume).await?.description.state.ownership.may_read(grant)
            {
                self.continuity.condemn(format!("it lacks an attachment of volume {name}")).await?;
            }
            return Ok(false);
        }
        Ok(are_deleted)
    }

    /// A disk that has been set aside may keep its grant for longer than its VM keeps the export.
    async fn is_leaving(&self, volume: &str, generation: Generation) -> Result<bool> {
        let row = self.catalog.get::<Volume>(volume).await?;
        let Some(name) = row.and_then(|it| it.attachment) else { return Ok(false) };
        let attachment = self.catalog.get::<Attachment>(&name).await?;
        let mut disks = attachment.into_iter().flat_map(|it| it.disks);
        Ok(disks.any(|it| it.generation == generation && it.stage == DiskStage::Leaving))
    }

    /// The exports that have been made for an attachment. Those still to be made are left to the
    /// call that makes them, since none may come before its offers.
    async fn wanted_exports(
        &self,
        transaction: &mut Transaction,
        name: &str,
    ) -> Result<Vec<Export>> {
        let Some(attachment) = transaction.get::<Attachment>(name).await? else {
            return Ok(Vec::new());
        };
        let mut disks = attachment.disks;
        disks.retain(|disk| matches!(disk.stage, DiskStage::Exported { .. }));
        let mut exports = self.for_owner(transaction, name, &attachment.host, &disks).await?;
        if let Some(id) = &attachment.migration
            && let Some(migration) = transaction.get::<Migration>(id).await?
            && migration.state == MigrationState::Open
            && migration.socket.is_some()
        {
            let volumes = volumes_of(transaction, &migration.disks).await?;
            exports.push(self.for_destination(&migration, &volumes));
        }
        Ok(exports)
    }

    /// One export for each generation among these disks, which `host` has claimed.
    pub async fn for_owner(
        &self,
        transaction: &mut Transaction,
        attachment: &str,
        host: &str,
        disks: &[Disk],
    ) -> Result<Vec<Export>> {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (disk, volume) in disks.iter().zip(volumes_of(transaction, disks).await?) {
            groups.entry(disk.generation).or_default().push(volume);
        }
        let export = |(generation, volumes): (_, Vec<_>)| {
            self.export_of(attachment, grant(host, generation), true, disks, &volumes)
        };
        Ok(groups.into_iter().map(export).collect())
    }

    /// A generation may be over before the catalog knows it.
    async fn export_unless_fenced(&self, exports: Vec<Export>) -> Result<Sockets> {
        let export = async |it: Export| Ok((it.grant.generation, self.hosts.export(it).await?));
        let results = join_all(exports.into_iter().map(export).collect::<Vec<_>>()).await;
        results.into_iter().filter(|result| !matches!(result, Err(Failure::Fenced(_)))).collect()
    }
}

pub fn grant(host: &str, generation: Generation) -> Grant {
    Grant { generation, host: HostId::named(host) }
}

pub fn generations<'a>(disks: impl IntoIterator<Item = &'a Disk>) -> BTreeSet<Generation> {
    disks.into_iter().map(|disk| disk.generation).collect()
}

/// Each disk's URI, or the path of its vhost-user socket, of those for which `socket` has one.
pub fn uris<'a>(
    disks: &'a [Disk],
    socket: impl Fn(&'a Disk) -> Option<&'a String>,
) -> baton_api::Exports {
    let uri = |disk: &'a Disk| {
        let socket = socket(disk).filter(|it| !it.is_empty())?;
        Some(match disk.front_end.0 {
            FrontEnd::Nbd => baton_api::uri(&disk.name, socket),
            FrontEnd::VhostUserBlk => baton_proto::vhost_user_socket(socket, disk.slot),
        })
    };
    disks.iter().filter_map(|disk| Some((disk.name.clone(), uri(disk)?))).collect()
}

/// The volumes of disks that are not leaving, and so can't have been deleted.
pub async fn volumes_of(transaction: &mut Transaction, disks: &[Disk]) -> Result<Vec<Volume>> {
    let names: Vec<_> = disks.iter().map(|disk| disk.name.as_str()).collect();
    let volumes = transaction.get_each::<Volume>(&names).await?;
    let still = |(volume, disk): (Option<Volume>, &Disk)| volume.filter(|v| v.id == disk.id);
    volumes.into_iter().zip(disks).map(still).collect::<Option<_>>().ok_or(CONTENDED)
}

/// Records the paths that a rebuild could not learn, or that have changed with the host's config.
async fn record_sockets(
    transaction: &mut Transaction,
    name: &str,
    sockets: &Sockets,
) -> Result<()> {
    let Some(mut attachment) = transaction.get::<Attachment>(name).await? else { return Ok(()) };
    let learn = |path: &mut String, generation| {
        let found = sockets.get(&generation).filter(|found| *found != path);
        found.map(|found| path.clone_from(found)).is_some()
    };
    let learnt = attachment.disks.iter_mut().filter_map(|disk| match &mut disk.stage {
        DiskStage::Exported { socket } => learn(socket, disk.generation).then_some(()),
        _ => None,
    });
    if learnt.count() > 0 {
        transaction.put(&attachment);
    }
    if let Some(id) = &attachment.migration
        && let Some(mut migration) = transaction.get::<Migration>(id).await?
        && migration.socket.as_mut().is_some_and(|path| learn(path, migration.generation))
    {
        transaction.put(&migration);
    }
    Ok(())
}
