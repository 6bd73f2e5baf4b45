//! One backup: the snapshot that it is read from, and the earlier one that tells what has changed.

use std::sync::Arc;

use baton_api::{
    BackupPlace, Client, Code, Snapshot, SnapshotDisk, SnapshotExport, backup_snapshots,
    is_scaffolding,
};
use baton_backup::{
    BackupId, Late, Manifest, NewBackup, NewDisk, Origin, Progress, Repository, Vm,
};
use baton_net::Trust;

use super::{Bar, Listed, snapshots};
use crate::backup::turn_at_snapshot;
use crate::error::Error;
use crate::output::Output;
use crate::remote::if_found;
use crate::tool::{Interruptions, open_export, take_turn};

/// How many of the newest backups are tried as the parent.
const PARENTS_MAX: usize = 16;

#[derive(clap::Args)]
pub struct Create {
    /// An attachment, or else a volume
    pub vm: String,
    /// The host agent that runs on this machine; the VM may be on any
    #[arg(long)]
    pub host: String,
    /// Back up this snapshot under that name, and take no new one
    #[arg(long)]
    pub snapshot: Option<String>,
    /// Read and send everything, and share nothing with earlier backups
    #[arg(long)]
    pub full: bool,
    /// Begin a new repository, though this cluster has made backups to one in that place
    #[arg(long)]
    pub new_repository: bool,
}

impl Create {
    /// The repository is opened, and perhaps made, only if there is something to back up.
    pub async fn run(
        self,
        api: &Client,
        repository: impl Future<Output = Result<Repository, Error>>,
        out: Output,
    ) -> Result<(), Error> {
        api.host(&self.host).await?;
        match &self.snapshot {
            Some(name) => drop(api.snapshot(name).await?),
            None => drop(self.attached_volumes(api).await?),
        }
        let vm = repository.await?.vm(&self.vm)?;
        let bar = Bar::new(out, format!("backing up {}", self.vm));
        let volumes = self.all_volumes(api, &vm);
        let made = self.back_up(api, &vm, volumes, bar, &mut Interruptions::catch()?).await?;
        out.one(Listed::new(&vm, made))
    }

    pub async fn back_up(
        &self,
        api: &Client,
        vm: &Vm,
        volumes: impl Future<Output = Result<Vec<String>, Error>>,
        progress: Arc<dyn Progress>,
        interruptions: &mut Interruptions,
    ) -> Result<Manifest, Error> {
        let names = backup_snapshots(vm.name(), &vm.location().to_string());
        // Two at once would take each other's snapshot for a leftover, and so one would fail.
        let waiting = || progress.waits("for another backup of this VM");
        let _turn = interruptions.cut_short(take_turn(&names[0], waiting)).await?;
        let base = interruptions.cut_short(find_base(api, vm)).await?;
        if let Some(name) = &self.snapshot {
            let waiting = || progress.waits("for another backup of this snapshot");
            let turn = turn_at_snapshot(api, name, &self.host, waiting);
            let (snapshot, _turn) = interruptions.cut_short(turn).await?;
            let earlier = interruptions.cut_short(of_earlier_snapshots(api, vm, &snapshot)).await?;
            interruptions.cut_short(put_before(vm, &earlier, &snapshot)).await?;
            return self.copy(api, vm, &snapshot, base, progress, interruptions).await;
        }

        let volumes = interruptions.cut_short(volumes).await?;
        let listed = interruptions.cut_short(async { Ok(vm.backups().await?) }).await?;
        let (snapshot, earlier) =
            snapshots::take(api, &names, base.as_ref().map(|it| &it.0), &volumes).await?;
        let made = async {
            interruptions.cut_short(put_before(vm, &listed, &snapshot)).await?;
            self.copy(api, vm, &snapshot, base, progress, interruptions).await
        };
        let made = made.await;
        snapshots::tidy(api, if made.is_ok() { earlier } else { vec![snapshot] }).await;
        made
    }

    /// `None` if only a volume has the name.
    async fn attached_volumes(&self, api: &Client) -> Result<Option<Vec<String>>, Error> {
        match api.attachment(&self.vm).await {
            Err(error) if error.code() == Some(Code::NotFound) => {
                Ok(if_found(api.volume(&self.vm).await)?.map(|_| None).ok_or(error)?)
            }
            attachment => Ok(Some(attachment?.volumes)),
        }
    }

    /// A volume that only has the name of a stopped VM must not pass for all of it.
    async fn all_volumes(&self, api: &Client, vm: &Vm) -> Result<Vec<String>, Error> {
        if let Some(volumes) = self.attached_volumes(api).await? {
            return Ok(volumes);
        }
        let name = &self.vm;
        for other in known_volumes(vm).await?.iter().filter(|it| *it != name) {
            if if_found(api.volume(other).await)?.is_some() {
                return Err(Error::Conflict(format!(
                    "{name} is not attached, and the volume {name} is not all of it: a backup of it \
                     has {other}. Attach it first, or give --snapshot to back up just that"
                )));
            }
        }
        Ok(vec![name.clone()])
    }

    /// The volumes that the VM's backups have had and that are still its own, but that the snapshot lacks.
    async fn left_out(
        &self,
        api: &Client,
        vm: &Vm,
        snapshot: &Snapshot,
    ) -> Result<Vec<String>, Error> {
        let mut left_out = Vec::new();
        if self.snapshot.is_none() {
            return Ok(left_out);
        }
        let attachment = if_found(api.attachment(&self.vm).await)?;
        for name in known_volumes(vm).await? {
            let is_left_out = match &attachment {
                _ if snapshot.disks.iter().any(|it| it.volume == name) => false,
                Some(attachment) => attachment.volumes.contains(&name),
                None => if_found(api.volume(&name).await)?
                    .is_some_and(|it| it.attachment.as_deref().is_none_or(is_scaffolding)),
            };
            left_out.extend(is_left_out.then_some(name));
        }
        Ok(left_out)
    }

    async fn late(
        &self,
        api: &Client,
        snapshot: &Snapshot,
        cluster: &str,
    ) -> Result<Option<Late>, Error> {
        if self.snapshot.is_none() {
            return Ok(None);
        }
        let mut holders = name_holders(api, snapshot).await?;
        holders.retain(|(disk, holder)| disk.volume_id != Some(*holder));
        let successors = holders.into_iter().filter_map(|it| identity(cluster, Some(it.1)));
        Ok(Some(Late { successors: successors.collect() }))
    }

    async fn copy(
        &self,
        api: &Client,
        vm: &Vm,
        snapshot: &Snapshot,
        base: Option<(Snapshot, Manifest)>,
        progress: Arc<dyn Progress>,
        interruptions: &mut Interruptions,
    ) -> Result<Manifest, Error> {
        let place = BackupPlace { repository: vm.location().to_string(), vm: vm.name().into() };
        // A controller of release 0.2.0 has no such call.
        if_found(api.note_backup_place(&place).await)?;
        let cluster = cluster_id(api).await?;
        let (mut since, parent) = base.clone().filter(|_| !self.full).unzip();
        let export = loop {
            match api
                .export_snapshot(&snapshot.name, &self.host, since.as_ref().map(|it| &*it.name))
                .await
            {
                // It is not an earlier snapshot of these volumes.
                Err(error) if error.code() == Some(Code::Conflict) && since.is_some() => {
                    since = None
                }
                export => break export?,
            }
        };
        let copy = async {
            // The export went by names, which may have passed to other snapshots meanwhile.
            for meant in since.iter().chain([snapshot]) {
                if api.snapshot(&meant.name).await?.id != meant.id {
                    return Err(Error::Conflict(format!("{} is another snapshot now", meant.name)));
                }
            }
            let (parent, disks) = (
                parent.filter(|_| since.is_some()),
                disks(snapshot, &export, base.as_ref(), &cluster)?,
            );
            let (origin, left_out) = (snapshot.into(), self.left_out(api, vm, snapshot).await?);
            let late = self.late(api, snapshot, &cluster).await?;
            let new = NewBackup { origin, cluster, parent, disks, left_out, late };
            Ok(vm.back_up(new, progress).await?)
        };
        let made = interruptions.cut_short(copy).await;
        // An export that was there before is somebody else's.
        if snapshot.exported.iter().all(|it| it.generation != export.generation)
            && let Err(error) =
                api.meaning(export.meant()).unexport_snapshot(&snapshot.name, &self.host).await
        {
            eprintln!("warning: {} is still exported on {}: {error}", snapshot.name, self.host);
        }
        made
    }
}

/// It outlasts a replacement of the authority.
async fn cluster_id(api: &Client) -> Result<String, Error> {
    Ok(Trust::parse(&api.authority().await?.pem)?.cluster().to_string())
}

/// Every cluster numbers its volumes from 1.
fn identity(cluster: &str, volume_id: Option<u64>) -> Option<String> {
    volume_id.map(|id| format!("{cluster:.16}-{id}"))
}

async fn put_before(vm: &Vm, earlier: &[BackupId], snapshot: &Snapshot) -> Result<(), Error> {
    if let Some(id) = vm.put_before(earlier, &snapshot.into()).await?.pop() {
        eprintln!(
            "warning: backup {id} is from the future, by a controller's clock, which says {}. It \
             counts as older than this one",
            snapshot.created
        );
    }
    Ok(())
}

/// Each of the snapshot's disks whose name a volume has now, with that volume's id.
async fn name_holders<'a>(
    api: &Client,
    snapshot: &'a Snapshot,
) -> Result<Vec<(&'a SnapshotDisk, u64)>, Error> {
    let mut holders = Vec::new();
    for disk in snapshot.disks.iter().filter(|it| it.volume_id.is_some()) {
        holders.extend(if_found(api.volume(&disk.volume).await)?.map(|it| (disk, it.id)));
    }
    Ok(holders)
}

/// The backups that are dated after this snapshot, though they are of earlier ones of its volumes, or
/// of the volumes that those have replaced.
async fn of_earlier_snapshots(
    api: &Client,
    vm: &Vm,
    snapshot: &Snapshot,
) -> Result<Vec<BackupId>, Error> {
    let (cluster, mut earlier) = (cluster_id(api).await?, Vec::new());
    let identities = |snapshot: &Snapshot| {
        Vec::from_iter(snapshot.disks.iter().filter_map(|it| identity(&cluster, it.volume_id)))
    };
    let (own, mut live) = (identities(snapshot), name_holders(api, snapshot).await?);
    live.retain(|(disk, holder)| disk.volume_id == Some(*holder));
    for id in vm.dated_after(&snapshot.into()).await? {
        let Some(backup) = vm.readable(id).await? else { continue };
        // One volume's snapshots are numbered in order.
        let has_lower_number = backup.origin.id < snapshot.id;
        let mut its = Vec::from_iter(backup.disks.iter().filter_map(|it| it.identity.clone()));
        let mut is_of_this_cluster = backup.cluster.as_ref() == Some(&cluster);
        if has_lower_number && let Some(snapshot) = snapshot_of(api, &backup).await? {
            (its, is_of_this_cluster) = (identities(&snapshot), true);
        }
        let is_earlier = if its.iter().any(|it| own.contains(it)) {
            has_lower_number
        } else {
            // A volume that still has its name has had it since the snapshot. So any other of this
            // cluster had it before. Only the dates order another cluster's.
            live.iter().any(|(disk, _)| backup.disk(&disk.volume).is_some())
                && (has_lower_number || !its.is_empty())
                && is_of_this_cluster
        };
        earlier.extend(is_earlier.then_some(id));
    }
    Ok(earlier)
}

async fn snapshot_of(api: &Client, backup: &Manifest) -> Result<Option<Snapshot>, Error> {
    let snapshot = if_found(api.snapshot(&backup.origin.snapshot).await)?;
    Ok(snapshot.filter(|it| Origin::from(it) == backup.origin))
}

fn disks(
    snapshot: &Snapshot,
    export: &SnapshotExport,
    base: Option<&(Snapshot, Manifest)>,
    cluster: &str,
) -> Result<Vec<NewDisk>, Error> {
    let disk = |SnapshotDisk { volume, volume_id, size_bytes, .. }: &SnapshotDisk| {
        let is_same = |it: &SnapshotDisk| {
            volume_id.is_some() && (&it.volume, &it.volume_id) == (volume, volume_id)
        };
        let earlier =
            base.filter(|(snapshot, _)| snapshot.disks.iter().any(is_same)).map(|it| &it.1);
        // A volume keeps the identity that its first backup gave it.
        let inherited = earlier.and_then(|it| it.disk(volume)?.identity.clone());
        Ok(NewDisk {
            volume: volume.clone(),
            identity: inherited.or(identity(cluster, *volume_id)),
            follows: earlier.map(|it| it.id),
            size_bytes: *size_bytes,
            source: open_export(&export.exports[volume], &export.host, export.since.as_deref())?,
        })
    };
    snapshot.disks.iter().map(disk).collect()
}

/// The newest backup whose snapshot this cluster still has.
async fn find_base(api: &Client, vm: &Vm) -> Result<Option<(Snapshot, Manifest)>, Error> {
    find_newest(vm, async |manifest| {
        Ok(snapshot_of(api, &manifest).await?.map(|it| (it, manifest)))
    })
    .await
}

/// Those that the VM had at its last backup.
async fn known_volumes(vm: &Vm) -> Result<Vec<String>, Error> {
    let all = async |it: Manifest| {
        Ok(Some(it.disks.into_iter().map(|disk| disk.volume).chain(it.left_out).collect()))
    };
    Ok(find_newest(vm, all).await?.unwrap_or_default())
}

async fn find_newest<T>(
    vm: &Vm,
    pick: impl AsyncFn(Manifest) -> Result<Option<T>, Error>,
) -> Result<Option<T>, Error> {
    use baton_backup::Error::{Damaged, NotFound, Unreadable};
    for id in vm.backups().await?.into_iter().rev().take(PARENTS_MAX) {
        let manifest = match vm.manifest(id).await {
            Err(NotFound(_) | Damaged { .. } | Unreadable { .. }) => continue,
            manifest => manifest?,
        };
        if let Some(found) = pick(manifest).await? {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// Closes its exports too.
pub async fn discard(api: &Client, snapshot: Option<Snapshot>) -> Result<(), Error> {
    let Some(snapshot) = snapshot else { return Ok(()) };
    for export in &snapshot.exported {
        api.meaning(export.meant()).unexport_snapshot(&snapshot.name, &export.host).await?;
    }
    Ok(api.meaning(snapshot.meant()).delete_snapshot(&snapshot.name).await?)
}
