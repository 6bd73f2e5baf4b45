//! `baton backup`: whole VMs in a [repository](baton_backup). Chains of qcow2 files are in [`crate::backup`].

mod choice;
mod create;
mod leftovers;
mod membership;
mod restore;
mod schedule;
mod serve;
mod snapshots;
pub mod standby;

use std::fs;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use baton_api::{Client, Retention};
use baton_backup::Error::{Damaged, Overtaken, Unreadable};
use baton_backup::{
    ABANDON_AFTER, BackupId, Expiry, History, Key, Location, Manifest, Progress, Repository,
    Summary, Vm,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use jiff::{Span, SpanRelativeTo, Timestamp};
use serde::Serialize;

use crate::draft::Draft;
use crate::error::Error;
use crate::output::{BYTES, Output, Row};
use crate::remote::Remote;
use crate::size;

const EXAMPLES: &str = "\
Examples:
  export BATON_REPOSITORY=s3://backups/site-a     # or a folder
  export AWS_ACCESS_KEY_ID=… AWS_SECRET_ACCESS_KEY=… AWS_ENDPOINT_URL=https://s3.example.com
  baton backup new-key backup.key
  export BATON_KEY_FILE=$PWD/backup.key
  baton backup create db --host h1
  baton backup list
  baton backup verify db
  baton backup restore db --host h1 --prefix restored-
  baton backup prune db --keep-daily 7 --keep-weekly 4
  baton backup delete db 20270110T092751.010Z-153462
  baton backup schedule --all --every 1d --keep-daily 7
  baton backup serve --host h1
  baton backup status
  baton backup unschedule --all";

const READS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Backups {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Back up all of a VM's disks at one instant; after the first time, only what has changed
    Create(create::Create),
    /// List the backups of a VM, or of all; this needs no cluster
    #[command(alias = "ls")]
    List { vm: Option<String> },
    /// Read and check all that a restore would; this needs no cluster
    Verify {
        /// [default: every VM]
        vm: Option<String>,
        /// [default: all of its backups]
        backup: Option<BackupId>,
    },
    /// Make new volumes from a backup, on any cluster
    Restore(restore::Restore),
    /// Delete backups, in any order, and free what only they have; this needs no cluster
    #[command(alias = "rm")]
    Delete {
        vm: String,
        #[arg(required = true)]
        backups: Vec<BackupId>,
    },
    /// Delete the backups that no --keep option keeps, and free what no backup needs
    ///
    /// Each volume's backups are counted apart from those of others that have had its name. Its newest
    /// and its last whole one are always kept, and with no --keep option all are. It is safe beside
    /// running backups and restores, and needs no cluster.
    Prune {
        /// [default: every VM]
        vm: Option<String>,
        #[command(flatten)]
        keep: Keep,
        /// Give up backups and restores that began this long ago; one that still runs fails [default: 7d]
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        abandon_after: Option<Duration>,
        /// Say which backups would be deleted, and change nothing
        #[arg(long)]
        dry_run: bool,
    },
    /// Have the cluster back up a VM, or all, again and again
    Schedule(schedule::Schedule),
    /// Delete a schedule; its backups stay
    Unschedule(schedule::Whom),
    /// Show the schedules, and each VM's last and next backup
    Status,
    /// Make this repository's scheduled backups as they fall due, until interrupted
    Serve(Box<serve::Serve>),
    /// Write a new key to a file; keep a copy elsewhere, since nothing restores without it
    NewKey { file: PathBuf },
}

#[derive(clap::Args)]
#[command(next_help_heading = "Repository", about = None, long_about = None)]
struct Place {
    /// A folder, or s3://BUCKET/PREFIX. A bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,
    /// and AWS_REGION or AWS_ENDPOINT_URL
    #[arg(long, short, global = true, env = "BATON_REPOSITORY", value_name = "PLACE")]
    repository: Option<Location>,
    /// The key that it is encrypted with
    #[arg(long, global = true, env = "BATON_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Keep {
    /// Keep this many of the newest
    #[arg(long, value_name = "COUNT", alias = "keep")]
    keep_last: Option<u32>,
    /// Keep the newest of each day, in UTC, for this many days that have one
    #[arg(long, value_name = "COUNT")]
    keep_daily: Option<u32>,
    /// The same for weeks
    #[arg(long, value_name = "COUNT")]
    keep_weekly: Option<u32>,
    /// The same for months
    #[arg(long, value_name = "COUNT")]
    keep_monthly: Option<u32>,
}

impl Backups {
    pub fn run(self) -> Result<(), Error> {
        let (place, remote) = (self.place, self.remote.on_many_threads());
        let open = async |create| place.open(create, &remote).await;
        match self.verb {
            Verb::Create(it) => remote.call(async |api, out| {
                let repository = place.open_to_write(api, it.new_repository, &remote);
                it.run(api, repository, out).await
            }),
            Verb::Restore(it) => {
                remote.call(async |api, out| it.run(api, &open(false).await?, out).await)
            }
            Verb::Serve(it) => remote.call(async |api, _| {
                let unopened = place.open_to_write(api, false, &remote).await?.afresh();
                it.run(api, &unopened).await
            }),
            Verb::Schedule(it) => remote.call(async |api, out| it.run(api, &place, out).await),
            Verb::Unschedule(whom) => remote.call(async |api, out| whom.unschedule(api, out).await),
            Verb::Status => remote.call(schedule::status),
            Verb::NewKey { file } => remote.run(async |out| new_key(&file, out)),
            Verb::List { vm } => {
                remote.run(async |out| list(vms(&open(false).await?, vm).await?, out).await)
            }
            Verb::Verify { vm, backup } => remote
                .run(async |out| verify(vms(&open(false).await?, vm).await?, backup, out).await),
            Verb::Delete { vm, backups } => remote.run(async |out| {
                let vm = open(false).await?.vm(&vm)?;
                let mut listed = vm.listed().await?;
                listed.retain(|id| backups.contains(id));
                out.one(delete(&vm, listed, ABANDON_AFTER).await?)
            }),
            Verb::Prune { vm, keep, abandon_after, dry_run } => remote.run(async |out| {
                let repository = open(false).await?;
                let vms = match vm {
                    Some(vm) => vec![repository.vm(&vm)?],
                    None => repository.vms().await?,
                };
                match dry_run {
                    true => list_expired(vms, keep.retention(), out).await,
                    false => {
                        prune(vms, keep.retention(), abandon_after.unwrap_or(ABANDON_AFTER), out)
                            .await
                    }
                }
            }),
        }
    }
}

impl Place {
    fn location(&self) -> Result<&Location, Error> {
        let advice = "which repository? Give --repository, or set BATON_REPOSITORY, to a folder or \
                      to s3://BUCKET/PREFIX";
        self.repository.as_ref().ok_or_else(|| Error::Usage(advice.into()))
    }

    async fn open(&self, create: bool, remote: &Remote) -> Result<Repository, Error> {
        let key = self.key_file.as_deref().map(Key::read).transpose()?;
        let repository = Repository::open(self.location()?, key, create, remote.patience()).await?;
        Ok(repository.on_mended(|news| eprintln!("warning: {news}. Check its storage")))
    }

    /// Begins a repository if there is none, unless there should be one: its folder may be unmounted.
    async fn open_to_write(
        &self,
        api: &Client,
        is_new: bool,
        remote: &Remote,
    ) -> Result<Repository, Error> {
        let is_absent = |it: &_| matches!(it, Err(Error::Backup(baton_backup::Error::NotFound(_))));
        let (opened, location) = (self.open(is_new, remote).await, self.location()?.to_string());
        if is_new || !is_absent(&opened) {
            return opened;
        }
        let known = snapshots::backed_up_to(api, &location).await?;
        // Another backup may have begun it meanwhile.
        match (self.open(known.is_none(), remote).await, known) {
            (opened, Some(vm)) if is_absent(&opened) => Err(Error::Conflict(format!(
                "{location} has no repository, though {vm} has been backed up to it. Is its storage \
                 mounted? To begin another there, run `baton backup create VM --new-repository`"
            ))),
            (opened, _) => opened,
        }
    }
}

impl Keep {
    fn retention(&self) -> Option<Retention> {
        let given = [self.keep_last, self.keep_daily, self.keep_weekly, self.keep_monthly];
        let [last, daily, weekly, monthly] = given.map(Option::unwrap_or_default);
        given.iter().any(Option::is_some).then_some(Retention { last, daily, weekly, monthly })
    }
}

/// The one that is named, which must have a backup, or else all.
async fn vms(repository: &Repository, named: Option<String>) -> Result<Vec<Vm>, Error> {
    let Some(name) = named else { return Ok(repository.vms().await?) };
    let vm = repository.vm(&name)?;
    if vm.listed().await?.is_empty() {
        return Err(vm.has_no_backup().into());
    }
    Ok(vec![vm])
}

/// The backup that a VM's name stands for. `to_choose` says how to give one by its id.
fn newest<'a>(vm: &Vm, history: &'a History, to_choose: &str) -> Result<&'a Summary, Error> {
    let newest = history.newest(Timestamp::now()).map_err(|doubt| {
        Error::Usage(format!("{} has no newest backup, since {doubt}. {to_choose}", vm.name()))
    });
    Ok(newest?.ok_or_else(|| vm.has_no_backup())?)
}

fn new_key(file: &Path, out: Output) -> Result<(), Error> {
    let draft = Draft::create(&path::absolute(file).map_err(Error::file(file))?)?;
    fs::write(draft.target()?, Key::generate()).map_err(Error::file(file))?;
    draft.publish()?;
    let file = file.display();
    out.done(format!(
        "{file} has a new key. Keep a copy away from the cluster: nothing restores without it"
    ))
}

#[derive(Serialize)]
struct Listed {
    vm: String,
    id: BackupId,
    /// The snapshot's instant.
    created: String,
    disks: Vec<ListedDisk>,
    read_bytes: u64,
    sent_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    damage: Option<String>,
}

#[derive(Serialize)]
struct ListedDisk {
    volume: String,
    size_bytes: u64,
    data_bytes: u64,
}

impl Listed {
    fn bare(vm: &Vm, id: BackupId) -> Self {
        let (vm, created) = (vm.name().into(), format!("{:.3}", id.instant()));
        Self { vm, id, created, disks: Vec::new(), read_bytes: 0, sent_bytes: 0, damage: None }
    }

    fn new(vm: &Vm, Manifest { id, disks, read_bytes, sent_bytes, .. }: Manifest) -> Self {
        let disk = |baton_backup::Disk { volume, size_bytes, data_bytes, .. }| ListedDisk {
            volume,
            size_bytes,
            data_bytes,
        };
        Self {
            disks: disks.into_iter().map(disk).collect(),
            read_bytes,
            sent_bytes,
            ..Self::bare(vm, id)
        }
    }

    /// Leaves out those that have been deleted meanwhile.
    async fn all(vm: &Vm, ids: Vec<BackupId>) -> Result<Vec<Self>, Error> {
        let one = async |id| match vm.manifest(id).await {
            Ok(manifest) => Ok(Some(Self::new(vm, manifest))),
            Err(baton_backup::Error::NotFound(_)) => Ok(None),
            Err(damage @ (Damaged { .. } | Unreadable { .. })) => {
                Ok(Some(Self { damage: Some(damage.to_string()), ..Self::bare(vm, id) }))
            }
            Err(error) => Err(error),
        };
        let listed: Vec<_> =
            stream::iter(ids).map(one).buffered(READS_AT_ONCE).try_collect().await?;
        Ok(listed.into_iter().flatten().collect())
    }
}

impl Row for Listed {
    const HEADER: &[&str] = &["VM", "BACKUP", "DISKS", "DATA", "READ", "SENT"];

    fn cells(&self) -> Vec<String> {
        let disks = Vec::from_iter(self.disks.iter().map(|disk| &*disk.volume)).join(",");
        let disks = if self.damage.is_some() { "(damaged)".into() } else { disks };
        let sizes =
            [self.disks.iter().map(|it| it.data_bytes).sum(), self.read_bytes, self.sent_bytes];
        [self.vm.clone(), self.id.to_string(), disks]
            .into_iter()
            .chain(sizes.map(size::show))
            .collect()
    }
}

async fn list(vms: Vec<Vm>, out: Output) -> Result<(), Error> {
    let one = async |vm: Vm| Listed::all(&vm, vm.backups().await?).await;
    out.list(stream::iter(vms).map(one).buffered(READS_AT_ONCE).try_concat().await?)
}

async fn list_expired(vms: Vec<Vm>, keep: Option<Retention>, out: Output) -> Result<(), Error> {
    let one = async |vm: Vm| Listed::all(&vm, expired(&vm, keep).await?).await;
    out.list(stream::iter(vms).map(one).buffered(READS_AT_ONCE).try_concat().await?)
}

#[derive(Serialize)]
struct Verified {
    vm: String,
    id: BackupId,
    damage: Vec<String>,
}

impl Row for Verified {
    const HEADER: &[&str] = &["VM", "BACKUP", "STATE"];

    fn cells(&self) -> Vec<String> {
        let state = match &self.damage[..] {
            [] => "whole".into(),
            [only] => only.clone(),
            [first, rest @ ..] => format!("{first}; and {} more", rest.len()),
        };
        vec![self.vm.clone(), self.id.to_string(), state]
    }
}

async fn verify(vms: Vec<Vm>, only: Option<BackupId>, out: Output) -> Result<(), Error> {
    let (bar, mut all) = (Bar::new(out, "verifying".into()), Vec::new());
    for vm in vms {
        let mut ids = vm.backups().await?;
        ids.retain(|id| only.is_none_or(|only| only == *id));
        for verdict in vm.verify(&ids, bar.clone()).await? {
            all.push(Verified {
                vm: vm.name().into(),
                id: verdict.id,
                damage: Vec::from_iter(verdict.damage),
            });
        }
    }
    drop(bar);
    let (count, damaged) = (all.len(), all.iter().filter(|it| !it.damage.is_empty()).count());
    if count == 0 {
        return Err(
            baton_backup::Error::NotFound("there is no such backup to verify".into()).into()
        );
    }
    out.list(all)?;
    match damaged {
        0 => Ok(()),
        _ => Err(Error::Usage(format!(
            "{damaged} of {count} backups are damaged, and do not restore. Run `baton backup create \
             --full` for their VMs, so that no later backup shares the damage"
        ))),
    }
}

#[derive(Serialize)]
struct Pruned {
    vm: String,
    deleted: Vec<BackupId>,
    freed_bytes: u64,
    /// Deleted, but kept by the bucket as old versions.
    noncurrent_bytes: u64,
    kept_bytes: u64,
    /// Standbys, and backups and restores that are running or were cut short. What they need is kept.
    holds: usize,
}

impl Row for Pruned {
    const HEADER: &[&str] = &["VM", "DELETED", "FREED", "KEPT", "HOLDS"];

    fn cells(&self) -> Vec<String> {
        let [freed, kept] = [self.freed_bytes, self.kept_bytes].map(size::show);
        vec![self.vm.clone(), self.deleted.len().to_string(), freed, kept, self.holds.to_string()]
    }
}

async fn expired(vm: &Vm, keep: Option<Retention>) -> Result<Vec<BackupId>, Error> {
    let Some(keep) = keep else { return Ok(Vec::new()) };
    let Expiry { expired, spared } = vm.expiry(keep).await?;
    spared.into_iter().for_each(|id| eprintln!("warning: {}", is_spared(vm, id)));
    Ok(expired)
}

fn is_spared(vm: &Vm, id: BackupId) -> String {
    format!(
        "backup {id} of {} is kept, since no later one that is whole takes its place",
        vm.name()
    )
}

async fn delete(vm: &Vm, deleted: Vec<BackupId>, abandon_after: Duration) -> Result<Pruned, Error> {
    for &id in &deleted {
        vm.delete(id).await?;
    }
    let baton_backup::Swept { freed_bytes, noncurrent_bytes, kept_bytes, holds, damaged_holds } =
        vm.sweep(abandon_after).await?;
    for hold in damaged_holds {
        eprintln!(
            "warning: hold {hold} is damaged, so nothing of {} is freed until it is as old as \
             --abandon-after",
            vm.name()
        );
    }
    if noncurrent_bytes > 0 {
        eprintln!(
            "warning: the bucket has versioning, and still holds the {} that were deleted of {}. To free \
             them, give it a lifecycle rule with NoncurrentVersionExpiration",
            size::show(noncurrent_bytes),
            vm.name()
        );
    }
    Ok(Pruned { vm: vm.name().into(), deleted, freed_bytes, noncurrent_bytes, kept_bytes, holds })
}

/// One VM's damage keeps no other from being pruned.
async fn prune(
    vms: Vec<Vm>,
    keep: Option<Retention>,
    abandon_after: Duration,
    out: Output,
) -> Result<(), Error> {
    let bar = out.progress("pruning".into(), vms.len() as u64, "{pos} of {len} VMs");
    let (mut pruned, mut outcome) = (Vec::new(), Ok(()));
    for vm in bar.wrap_iter(vms.iter()) {
        match async { delete(vm, expired(vm, keep).await?, abandon_after).await }.await {
            Err(error @ Error::Backup(Damaged { .. } | Unreadable { .. } | Overtaken(_))) => {
                outcome = outcome.and(Err(error))
            }
            done => pruned.push(done?),
        }
    }
    bar.finish_and_clear();
    out.list(pruned).and(outcome)
}

fn has_rival(made: &Manifest) -> Option<String> {
    let rival = made.rival()?;
    Some(format!(
        "backup {rival} may be of another cluster's VM of this name, so a restore needs a backup's id. If \
         this VM has taken its place, run `baton backup create` once with `--supersedes {rival}`. \
         Otherwise give each cluster a repository of its own"
    ))
}

fn avoided(damage: &str) -> String {
    format!(
        "the repository's object {damage}. Its data is sent again, but earlier backups may not restore: run `baton backup verify`"
    )
}

/// It leaves the screen when it is dropped.
struct Bar(ProgressBar, Output);

impl Bar {
    fn new(out: Output, label: String) -> Arc<Self> {
        Arc::new(Self(out.progress(label, 0, BYTES), out))
    }
}

impl Progress for Bar {
    fn waits(&self, for_what: &str) {
        if !self.1.json {
            self.0.suspend(|| eprintln!("waiting {for_what}"));
        }
    }

    fn avoids(&self, damage: &str) {
        self.0.suspend(|| eprintln!("warning: {}", avoided(damage)));
    }

    fn found(&self, bytes: u64) {
        self.0.inc_length(bytes);
    }

    fn done(&self, bytes: u64) {
        self.0.inc(bytes);
    }
}

pub fn parse_time(text: &str) -> Result<Duration, String> {
    let length = text
        .trim()
        .parse()
        .and_then(|it: Span| it.to_duration(SpanRelativeTo::days_are_24_hours()));
    length
        .and_then(Duration::try_from)
        .map_err(|_| "write a time such as 90s, 15m, 6h, 1d or 1w".into())
}
