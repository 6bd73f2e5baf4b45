//! One backup: the snapshot that it is read from, and the earlier one that tells what has changed.

use std::sync::Arc;
use std::time::Duration;

use baton_api::{
    BackupJob, BackupPlace, Client, Code, Snapshot, SnapshotDisk, SnapshotExport, Standby,
    StandbyState, backup_snapshots, is_scaffolding,
};
use baton_backup::{
    BackupId, Evidence, History, Late, Manifest, NewBackup, NewDisk, Origin, Position, Progress,
    Repository, Summary, Vm,
};
use baton_net::Trust;

use super::membership::{Members, known_volumes, left_by};
use super::{Bar, Listed, has_rival, snapshots};
use crate::backup::turn_at_snapshot;
use crate::error::Error;
use crate::output::Output;
use crate::remote::if_found;
use crate::tool::{Interruptions, check_serves, open_export, take_turn};

/// How many of the newest backups are tried as the parent.
const PARENTS_MAX: usize = 16;
/// How often a snapshot is tried while the VM's disks come and go.
const TRIES_MAX: usize = 8;
const FENCE_POLL: Duration = Duration::from_secs(1);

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
    /// Count this VM as the successor of the one that another cluster has made this backup of
    #[arg(long, value_name = "ID", conflicts_with = "snapshot")]
    pub supersedes: Vec<BackupId>,
    /// Read and send everything, and share nothing with earlier backups
    #[arg(long)]
    pub full: bool,
    /// Begin a new repository, though this cluster has made backups to one in that place
    #[arg(long)]
    pub new_repository: bool,
    /// If a schedule asks for it: whether it is one more than the period's, as after a stop.
    #[arg(skip)]
    pub is_extra: Option<bool>,
}

/// What the repository had before the snapshot was taken.
struct Past {
    history: History,
    /// The newest backup whose snapshot this cluster still has.
    base: Option<(Snapshot, Manifest)>,
    superseded: Vec<Position>,
    members: Members,
    /// The ids of the volumes of later VMs of this name.
    successors: Vec<u64>,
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
            None => self.check_exists(api).await?,
        }
        let vm = repository.await?.vm(&self.vm)?;
        check_not_following(api, &vm).await?;
        let bar = Bar::new(out, format!("backing up {}", self.vm));
        let made = self.back_up(api, &vm, None, bar, &mut Interruptions::catch()?).await?;
        has_rival(&made).into_iter().for_each(|warning| eprintln!("warning: {warning}"));
        if self.snapshot.is_none() {
            for volume in made.left_out.iter().chain(&made.never_included) {
                eprintln!("warning: the backup lacks {volume}, which could not be snapshotted");
            }
        }
        out.one(Listed::new(&vm, made))
    }

    pub async fn back_up(
        &self,
        api: &Client,
        vm: &Vm,
        job: Option<&BackupJob>,
        progress: Arc<dyn Progress>,
        interruptions: &mut Interruptions,
    ) -> Result<Manifest, Error> {
        let names = backup_snapshots(vm.name(), &vm.location().to_string());
        // Two at once would take each other's snapshot for a leftover, and so one would fail.
        let waiting = || progress.waits("for another backup of this VM");
        let _turn = interruptions.cut_short(take_turn(&names[0], waiting)).await?;
        let mut past = interruptions.cut_short(self.past(api, vm)).await?;
        if let Some(name) = &self.snapshot {
            let members = Members::besides_snapshot(api, vm, &past.history);
            past.members = interruptions.cut_short(members).await?;
            let waiting = || progress.waits("for another backup of this snapshot");
            let turn = turn_at_snapshot(api, name, &self.host, waiting);
            let (snapshot, _turn) = interruptions.cut_short(turn).await?;
            return self.copy(api, vm, &snapshot, past, progress, interruptions).await;
        }

        let (snapshot, earlier) = take(api, vm, job, &names, &mut past, interruptions).await?;
        let is_its = |id: &u64| snapshot.disks.iter().any(|it| it.volume_id == Some(*id));
        if let Some(job) = job.filter(|it| !it.successors.iter().any(is_its)) {
            past.successors.clone_from(&job.successors);
        }
        // An earlier VM has no next backup, and leaves the present one its base.
        let is_next_base = past.successors.is_empty();
        let made = self.copy(api, vm, &snapshot, past, progress, interruptions).await;
        let needless = if made.is_ok() && is_next_base { earlier } else { vec![snapshot] };
        snapshots::tidy(api, needless).await;
        made
    }

    async fn past(&self, api: &Client, vm: &Vm) -> Result<Past, Error> {
        let history = vm.history().await?;
        let mut superseded = Vec::new();
        for &id in &self.supersedes {
            superseded.push(vm.manifest(id).await?.summary().position());
            superseded.extend(history.superseded_with(id));
        }
        let base = find_base(api, vm, &history).await?;
        Ok(Past { base, history, superseded, members: Members::default(), successors: Vec::new() })
    }

    /// Fails unless an attachment or a volume has the name.
    async fn check_exists(&self, api: &Client) -> Result<(), Error> {
        match api.attachment(&self.vm).await {
            Err(error) if error.code() == Some(Code::NotFound) => {
                Ok(if_found(api.volume(&self.vm).await)?.map(drop).ok_or(error)?)
            }
            attachment => Ok(attachment.map(drop)?),
        }
    }

    /// The VM's volumes that the snapshot lacks: those that its backups have had, and the others.
    async fn lacked(
        &self,
        api: &Client,
        history: &History,
        snapshot: &Snapshot,
        members: &Members,
    ) -> Result<(Vec<String>, Vec<String>), Error> {
        let (known, mut volumes) = (known_volumes(history), Vec::new());
        if self.snapshot.is_none() {
            volumes.clone_from(&members.lacked);
        } else if !members.names.is_empty() {
            volumes = [&members.names[..], &members.lacked].concat();
        } else {
            for name in &known {
                let found = if_found(api.volume(name).await)?;
                let is_free =
                    found.is_some_and(|it| it.attachment.as_deref().is_none_or(is_scaffolding));
                volumes.extend(is_free.then(|| name.clone()));
            }
            volumes
                .extend(left_by(api, &self.vm).await?.into_iter().filter(|it| !known.contains(it)));
        }
        volumes.retain(|name| !snapshot.volumes.contains(name));
        Ok(volumes
            .into_iter()
            .partition(|it| known.contains(it) && !members.long_gone.contains(it)))
    }

    async fn late(
        &self,
        api: &Client,
        snapshot: &Snapshot,
        cluster: &str,
        successors: &[u64],
    ) -> Result<Option<Late>, Error> {
        if self.snapshot.is_none() && successors.is_empty() {
            return Ok(None);
        }
        let mut late = Late::default();
        late.successors.extend(successors.iter().filter_map(|&it| identity(cluster, Some(it))));
        for disk in snapshot.disks.iter().filter(|it| it.volume_id.is_some()) {
            match if_found(api.volume(&disk.volume).await)? {
                Some(holder) if disk.volume_id == Some(holder.id) => {
                    late.kept_names.push(holder.name)
                }
                holder => late.successors.extend(identity(cluster, holder.map(|it| it.id))),
            }
        }
        Ok(Some(late))
    }

    async fn copy(
        &self,
        api: &Client,
        vm: &Vm,
        snapshot: &Snapshot,
        Past { history, base, superseded, members, successors }: Past,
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
            check_serves(&export.exports, &snapshot.name, &self.host).await?;
            // The export went by names, which may have passed to other snapshots meanwhile.
            if let Some(since) = &since {
                as_it_is_now(api, since).await?;
            }
            let snapshot = &as_it_is_now(api, snapshot).await?;
            let (parent, disks) = (
                parent.filter(|_| since.is_some()),
                disks(snapshot, &export, base.as_ref(), &cluster)?,
            );
            let (left_out, never_included) = self.lacked(api, &history, snapshot, &members).await?;
            // A VM may be given a disk of another, so only its first one speaks for it.
            let label = snapshot.disks[0].follows.as_ref();
            let restored_after = label.and_then(|it| Position::of_volume(it, vm.name()));
            let evidence = Evidence {
                history,
                base: base.as_ref().map(|it| it.1.id),
                follows: superseded.into_iter().chain(restored_after).collect(),
                late: self.late(api, snapshot, &cluster, &successors).await?,
            };
            let origin = snapshot.into();
            let new = NewBackup {
                origin,
                cluster,
                parent,
                disks,
                left_out,
                never_included,
                is_after_stop: self.is_extra.is_some_and(|it| it || members.has_newly_unplugged()),
                unplugged: members.unplugged(&snapshot.created),
                evidence,
            };
            vm.anchor().await;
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

/// Snapshots the VM's volumes, and notes in `past` which those are. Also returns the earlier snapshots.
async fn take(
    api: &Client,
    vm: &Vm,
    job: Option<&BackupJob>,
    names: &[String],
    Past { history, base, members, .. }: &mut Past,
    interruptions: &mut Interruptions,
) -> Result<(Snapshot, Vec<Snapshot>), Error> {
    let base = base.as_ref().map(|it| &it.0);
    *members = interruptions.cut_short(Members::of(api, vm, history, job)).await?;
    for _ in 1..TRIES_MAX {
        let taken = match members.is_fencing {
            true => Ok(interruptions.pause(FENCE_POLL).await?),
            false => match snapshots::take(api, names, base, members).await {
                Ok(taken) => return Ok(taken),
                Err(error) if error.is_unanswered() => return Err(error),
                Err(error) => Err(error),
            },
        };
        let now = interruptions.cut_short(Members::of(api, vm, history, job)).await?;
        *members = match taken {
            Err(error) if now == *members => {
                let is_too_old = matches!(&error, Error::Api(it)
                    if matches!(it.code(), Some(Code::Attached | Code::Malformed)));
                now.without_detached().filter(|_| is_too_old).ok_or(error)?
            }
            _ => now,
        };
    }
    snapshots::take(api, names, base, members).await
}

/// A standby's copy may be behind the VM, and must not pass for its newest backup.
async fn check_not_following(api: &Client, vm: &Vm) -> Result<(), Error> {
    let follows = |it: &Standby| {
        it.state != StandbyState::Promoted && it.repository == vm.location().to_string()
    };
    match if_found(api.standby(vm.name()).await)?.filter(follows) {
        Some(Standby { name, .. }) => Err(Error::Conflict(format!(
            "{name} is a standby here, which follows this very repository. Promote it first, or back \
             it up to another"
        ))),
        None => Ok(()),
    }
}

/// It outlasts a replacement of the authority.
pub async fn cluster_id(api: &Client) -> Result<String, Error> {
    Ok(Trust::parse(&api.authority().await?.pem)?.cluster().to_string())
}

/// Every cluster numbers its volumes from 1.
pub fn identity(cluster: &str, volume_id: Option<u64>) -> Option<String> {
    volume_id.map(|id| format!("{cluster:.16}-{id}"))
}

/// With the settings of its volumes, which the answer to its taking lacks.
async fn as_it_is_now(api: &Client, meant: &Snapshot) -> Result<Snapshot, Error> {
    let found = Some(api.snapshot(&meant.name).await?).filter(|it| it.id == meant.id);
    found.ok_or_else(|| Error::Conflict(format!("{} is another snapshot now", meant.name)))
}

fn disks(
    snapshot: &Snapshot,
    export: &SnapshotExport,
    base: Option<&(Snapshot, Manifest)>,
    cluster: &str,
) -> Result<Vec<NewDisk>, Error> {
    let disk =
        |SnapshotDisk { volume, volume_id, size_bytes, limits, began_blank, .. }: &SnapshotDisk| {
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
                began_blank: *began_blank,
                size_bytes: *size_bytes,
                limits: *limits,
                source: open_export(
                    &export.exports[volume],
                    &export.host,
                    export.since.as_deref(),
                )?,
            })
        };
    snapshot.disks.iter().map(disk).collect()
}

async fn find_base(
    api: &Client,
    vm: &Vm,
    history: &History,
) -> Result<Option<(Snapshot, Manifest)>, Error> {
    use baton_backup::Error::{Damaged, NotFound, Unreadable};
    let cluster = cluster_id(api).await?;
    let may_be_own =
        |it: &&Summary| it.is_readable() && it.cluster.as_ref().is_none_or(|it| *it == cluster);
    for backup in Vec::from_iter(history.backups().rev().filter(may_be_own).take(PARENTS_MAX)) {
        if let Some(snapshot) = snapshot_of(api, backup).await? {
            match vm.manifest(backup.id).await {
                Err(NotFound(_) | Damaged { .. } | Unreadable { .. }) => {}
                manifest => return Ok(Some((snapshot, manifest?))),
            }
        }
    }
    Ok(None)
}

/// The snapshot that a backup was made of, if this cluster has it.
async fn snapshot_of(api: &Client, backup: &Summary) -> Result<Option<Snapshot>, Error> {
    let snapshot = if_found(api.snapshot(&backup.origin.snapshot).await)?;
    Ok(snapshot.filter(|it| Origin::from(it) == backup.origin))
}

/// Closes its exports too.
pub async fn discard(api: &Client, snapshot: Option<Snapshot>) -> Result<(), Error> {
    let Some(snapshot) = snapshot else { return Ok(()) };
    for export in &snapshot.exported {
        api.meaning(export.meant()).unexport_snapshot(&snapshot.name, &export.host).await?;
    }
    Ok(api.meaning(snapshot.meant()).delete_snapshot(&snapshot.name).await?)
}
