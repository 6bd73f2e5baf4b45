//! Making new volumes from a backup.

use baton_api::{Client, Code, FollowedBackup, Meant, Volume, VolumeChange};
use baton_backup::{BackupId, Before, Disk, History, Lost, Manifest, Repository, Vm};
use futures_util::future::try_join_all;

use super::{Bar, newest};
use crate::error::Error;
use crate::filler::Filler;
use crate::output::Output;
use crate::remote::if_found;
use crate::tool::{Interruptions, check_serves, open_export};

#[derive(clap::Args)]
pub struct Restore {
    vm: String,
    /// [default: its newest]
    backup: Option<BackupId>,
    /// The host agent that runs on this machine
    #[arg(long)]
    host: String,
    /// Put this before each volume's name, to restore beside the originals
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Only these of its volumes
    #[arg(long, value_name = "VOLUME", value_delimiter = ',')]
    only: Vec<String>,
    /// Restore what is readable of a damaged backup. The rest reads as zeros, and is listed
    #[arg(long)]
    accept_data_loss: bool,
}

impl Restore {
    pub async fn run(
        self,
        api: &Client,
        repository: &Repository,
        out: Output,
    ) -> Result<(), Error> {
        let vm = repository.vm(&self.vm)?;
        let history = vm.history().await?;
        let id = self.backup.map_or_else(|| self.by_name(&vm, &history), Ok)?;
        if let Some(chosen) = history.get(id).filter(|_| self.backup.is_none()) {
            vm.check_known(chosen).await?;
        }
        let (manifest, hold) = vm.hold(id, "restore").await?;
        let lacked = [&manifest.left_out[..], &manifest.never_included].concat();
        if self.only.is_empty() && !lacked.is_empty() {
            eprintln!("warning: backup {id} lacks {}, which the VM had too", lacked.join(", "));
        }
        let end = history.end_of_line(id).map_or(manifest.summary().position(), |it| it.position());
        let restored = self.restore(api, &vm, &manifest, end.label(vm.name()), out).await;
        hold.release().await;
        out.list(try_join_all(restored?.iter().map(|name| api.volume(name))).await?)
    }

    /// The newest, unless that is known to lack a disk which is asked for.
    fn by_name(&self, vm: &Vm, history: &History) -> Result<BackupId, Error> {
        let newest = newest(vm, history, "Restore one by its id")?;
        let is_wanted = |name: &&String| self.only.is_empty() || self.only.contains(name);
        let Some(lacked) = newest.left_out.iter().find(is_wanted) else { return Ok(newest.id) };
        let whole = history.last_of_all_disks(newest.id).map(|it| it.id);
        Err(Error::Usage(format!(
            "{}'s newest backup, {}, lacks its disk {lacked}. {}. Restore one by its id",
            vm.name(),
            newest.id,
            whole.map_or("None has all of its disks".into(), |id| {
                format!("The newest that has all of its disks is {id}")
            })
        )))
    }

    /// Leaves all of the volumes whole, or none of them.
    async fn restore(
        &self,
        api: &Client,
        vm: &Vm,
        manifest: &Manifest,
        follows: FollowedBackup,
        out: Output,
    ) -> Result<Vec<String>, Error> {
        if let Some(absent) = self.only.iter().find(|it| manifest.disk(it).is_none()) {
            let complaint = format!("backup {} has no volume {absent}", manifest.id);
            return Err(baton_backup::Error::NotFound(complaint).into());
        }
        let is_wanted = |disk: &&Disk| self.only.is_empty() || self.only.contains(&disk.volume);
        let disks = Vec::from_iter(manifest.disks.iter().filter(is_wanted));
        let names = Vec::from_iter(disks.iter().map(|it| format!("{}{}", self.prefix, it.volume)));
        api.host(&self.host).await?;
        for name in &names {
            if if_found(api.volume(name).await)?.is_some() {
                return Err(Error::Conflict(format!(
                    "{name} exists; give --prefix to restore beside it"
                )));
            }
        }

        let filler = Filler::new(api, "restore").await?;
        let (run, mut made) = (filler.name(), Vec::<Volume>::new());
        let (mut interruptions, mut left) = (Interruptions::catch()?, Vec::new());
        let copied = async {
            for (name, disk) in names.iter().zip(&disks) {
                let first = made.first().map(|it| it.name.as_str());
                let volume = filler.create(name, disk.size_bytes, first).await;
                if volume
                    .as_ref()
                    .is_err_and(|it| it.code().is_none_or(|it| it == Code::Unavailable))
                {
                    left.push(name.clone());
                }
                made.push(volume?);
            }
            let exports = api.attach(run, &self.host, &names).await?.exports;
            for volume in &made {
                if api.volume(&volume.name).await?.id != volume.id {
                    return Err(Error::Conflict(format!("{} is another volume now", volume.name)));
                }
            }
            interruptions.cut_short(check_serves(&exports, run, &self.host)).await?;
            let bar = Bar::new(out, format!("restoring {}", manifest.id));
            let copy = async |(name, disk): (&String, &&Disk)| {
                let sink = open_export(&exports[name], &self.host, None)?;
                if !self.accept_data_loss {
                    let restored = vm.restore(disk, Before::Zeros, sink, bar.clone()).await;
                    return restored.map(drop).map_err(offer_the_rest);
                }
                let lost = vm.restore_readable(disk, sink, bar.clone()).await?;
                if !lost.is_empty() {
                    // With read-only keys nothing holds the backup, and one that is pruned is not damaged.
                    vm.manifest(manifest.id).await?;
                    bar.0.suspend(|| lost.iter().for_each(|it| warn_of_loss(name, it)));
                }
                Ok(())
            };
            interruptions.cut_short(try_join_all(names.iter().zip(&disks).map(copy))).await?;
            // Last, so that no limit slows the copy.
            for (volume, disk) in made.iter().zip(&disks) {
                filler.finish(volume, settings(disk, volume, Some(follows.clone()))).await?;
            }
            Ok(())
        };
        let copied = copied.await;
        let detached = api.detach(run).await;
        let Err(cause) = copied else {
            let stuck = |error| {
                format!("the volumes are whole, but attachment {run} must be deleted: {error}")
            };
            return detached.map(|()| names).map_err(|error| Error::Conflict(stuck(error)));
        };
        for Volume { name, id, .. } in made {
            if api.meaning(Meant::id(id)).delete_volume(&name).await.is_err() {
                left.push(name);
            }
        }
        match left.is_empty() {
            true => Err(cause),
            false => Err(Error::Program(
                "the restore".into(),
                format!(
                    "{cause}. Delete what it has left of {}, which is incomplete",
                    left.join(", ")
                ),
            )),
        }
    }
}

/// What makes a volume of the right size as the backup describes it.
pub fn settings(disk: &Disk, volume: &Volume, follows: Option<FollowedBackup>) -> VolumeChange {
    // It names every field, so that no new setting is forgotten here.
    VolumeChange {
        limits: disk.limits.filter(|it| *it != volume.limits),
        follows,
        size_bytes: None,
        reconnect: false,
        finished: false,
    }
}

fn offer_the_rest(mut error: baton_backup::Error) -> Error {
    use baton_backup::Error::{Damaged, Unreadable};
    if let Damaged { sign: text, .. } | Unreadable { cause: text, .. } = &mut error {
        text.push_str(
            ". Restore another backup, or what is left of this one with --accept-data-loss",
        );
    }
    error.into()
}

fn warn_of_loss(volume: &str, Lost { damage, ranges }: &Lost) {
    let ranges = ranges.iter().map(|it| format!("{}+{}", it.start, it.end - it.start));
    eprintln!(
        "warning: the repository's object {damage}. So {volume} has zeros at these offsets and \
         lengths, in bytes: {}",
        Vec::from_iter(ranges).join(" ")
    );
}
