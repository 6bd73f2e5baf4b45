//! One backup: the snapshot that it is read from, and the earlier one that tells what has changed.

use std::sync::Arc;

use baton_api::{Client, Code, Snapshot, SnapshotExport, backup_snapshots};
use baton_backup::{Manifest, NewBackup, NewDisk, Origin, Progress, Repository, Vm};
use jiff::Timestamp;

use super::{Bar, Listed};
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
        self.volumes(api).await?;
        let vm = repository.await?.vm(&self.vm)?;
        let bar = Bar::new(out, format!("backing up {}", self.vm));
        out.one(Listed::new(&vm, self.back_up(api, &vm, bar, &mut Interruptions::catch()?).await?))
    }

    pub async fn back_up(
        &self,
        api: &Client,
        vm: &Vm,
        progress: Arc<dyn Progress>,
        interruptions: &mut Interruptions,
    ) -> Result<Manifest, Error> {
        let names = backup_snapshots(vm.name(), &vm.location().to_string());
        // Two at once would take each other's snapshot for a leftover, and so one would fail.
        let waiting = || progress.waits("for another backup of this VM");
        let _turn = interruptions.cut_short(take_turn(&names[0], waiting)).await?;
        let base = find_base(api, vm).await?;
        if let Some(name) = &self.snapshot {
            return self
                .copy(api, vm, &api.snapshot(name).await?, base, progress, interruptions)
                .await;
        }

        let [mut next, mut other] = names;
        if base.as_ref().is_some_and(|(snapshot, _)| snapshot.name == next) {
            std::mem::swap(&mut next, &mut other);
        }
        // One that was cut short has left it.
        discard(api, if_found(api.snapshot(&next).await)?).await?;
        let previous = if_found(api.snapshot(&other).await)?;
        let snapshot = api.take_snapshot(&next, &self.volumes(api).await?).await?;
        let made = self.copy(api, vm, &snapshot, base, progress, interruptions).await;
        // If this fails, the next backup does it.
        drop(discard(api, if made.is_ok() { previous } else { Some(snapshot) }).await);
        made
    }

    async fn volumes(&self, api: &Client) -> Result<Vec<String>, Error> {
        if let Some(name) = &self.snapshot {
            return Ok(api.snapshot(name).await?.volumes);
        }
        match api.attachment(&self.vm).await {
            Err(error) if error.code() == Some(Code::NotFound) => {
                Ok(vec![if_found(api.volume(&self.vm).await)?.ok_or(error)?.name])
            }
            attachment => Ok(attachment?.volumes),
        }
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
        // Or an old backup would pass for the newest, and pruning would delete this one.
        if let (None, Some(newest)) = (&self.snapshot, vm.backups().await?.pop())
            && snapshot.created.parse().is_ok_and(|now: Timestamp| now < newest.instant())
        {
            return Err(Error::Conflict(format!(
                "backup {newest} is from the future, by a controller's clock, which says {}. Set \
                 that clock right, or delete that backup",
                snapshot.created
            )));
        }
        let (mut since, parent) = base.filter(|_| !self.full).unzip();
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
            let (parent, disks) = (parent.filter(|_| since.is_some()), disks(snapshot, &export)?);
            Ok(vm.back_up(NewBackup { origin: snapshot.into(), parent, disks }, progress).await?)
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

fn disks(snapshot: &Snapshot, export: &SnapshotExport) -> Result<Vec<NewDisk>, Error> {
    let disk = |disk: &baton_api::SnapshotDisk| {
        let source =
            open_export(&export.exports[&disk.volume], &export.host, export.since.as_deref())?;
        Ok(NewDisk { volume: disk.volume.clone(), size_bytes: disk.size_bytes, source })
    };
    snapshot.disks.iter().map(disk).collect()
}

/// The newest backup whose snapshot this cluster still has.
async fn find_base(api: &Client, vm: &Vm) -> Result<Option<(Snapshot, Manifest)>, Error> {
    for id in vm.backups().await?.into_iter().rev().take(PARENTS_MAX) {
        let manifest = match vm.manifest(id).await {
            Err(baton_backup::Error::NotFound(_) | baton_backup::Error::Damaged { .. }) => continue,
            manifest => manifest?,
        };
        let snapshot = if_found(api.snapshot(&manifest.origin.snapshot).await)?;
        if let Some(snapshot) = snapshot.filter(|it| Origin::from(it) == manifest.origin) {
            return Ok(Some((snapshot, manifest)));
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
