//! Schedules, the [job](Job) of each VM that they cover, and which of those are due or overdue.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{
    BackupJob, BackupPlace, BackupReport, BackupSchedule, Meant, Page, Paging, Problem,
};
use baton_proto::{Since, Version, VolumeId};
use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::deposits::Deposits;
use super::job::Job;
use super::labels::Labeller;
use super::stopped::{self, awaits_successor, detached_among, detached_volumes, is_set_aside};
use super::{PAUSE_MAX, check_repository, pause_after, rebuilt, v19};
use crate::catalog::rows::{Attachment, Disk, DiskStage, Snapshot, now_ms};
use crate::catalog::{Catalog, Row, Transaction};
use crate::failure::{Failure, Result, check_name, known};
use crate::intent::{Caller, Intent, draw_id};
use crate::members::{Targets, Versions};
use crate::metrics::Metrics;
use crate::part::part;
use crate::problems::{LISTED_MAX, list, warning};
use crate::repeat::{CALL_TIMEOUT, repeat};
use crate::snapshots::Snapshots;
use crate::snapshots::exports::SnapshotExports;

const CHANGES_AT_ONCE: usize = 16;
/// An export that lasts this long after its job's end is taken for that of a backup which was killed.
const READING_MAX: Duration = Duration::from_secs(7 * 24 * 60 * 60);
const PATH_BYTES_MAX: usize = 4096;

part! {
    pub struct Schedules {
        catalog: Catalog,
        versions: Arc<Versions>,
        deposits: Arc<Deposits>,
        metrics: Arc<Metrics>,
        targets: Arc<Targets>,
        snapshots: Arc<Snapshots>,
        snapshot_exports: Arc<SnapshotExports>,
    }
    owns {
        seen: Mutex<Seen>,
        changed: Notify,
        leftovers: Mutex<Vec<(Vec<Snapshot>, Instant)>>,
        labelled: Mutex<BTreeSet<VolumeId>>,
    }
}

/// As of the last survey, and of this controller's own changes since.
#[derive(Default)]
struct Seen {
    /// All but those that rest.
    jobs: BTreeMap<String, Job>,
    /// Those that schedules name.
    repositories: Option<BTreeSet<String>>,
    /// The last worker that asked for work in any other, and when.
    stray: Option<(String, Instant)>,
    forgotten: Vec<Problem>,
}

impl Schedules {
    pub async fn set(&self, schedule: &BackupSchedule, intent: &Intent) -> Result<BackupSchedule> {
        if schedule.every_s > 0 || !schedule.repository.is_empty() {
            check_repository(&schedule.repository)?;
        }
        if let Some(vm) = &schedule.attachment {
            check_name(vm)?;
            self.catalog.known::<Attachment>("attachment", vm).await?;
        }
        let new = BackupSchedule { id: draw_id(), ..schedule.clone() };
        let mut transaction = self.catalog.transaction();
        let old = transaction.get::<BackupSchedule>(&new.key()).await?;
        let id = old.as_ref().and_then(|it| it.id.0).unwrap_or(0);
        let guard = match intent.named().id.is_some_and(|named| named != id) {
            true => Err(Failure::Changed("backup-schedule", new.key())),
            false => intent.check_cluster(&mut transaction).await,
        };
        // A repeat of a call that succeeded only waits for the nodes to have it.
        if guard.is_err() && old.map(without_id) == Some(without_id(new.clone())) {
            self.deposits.confirm::<BackupSchedule>(&new.key()).await?;
        } else {
            guard?;
            self.commit(transaction, &new.key(), Some(&new)).await?;
        }
        Ok(without_id(new))
    }

    /// Without a VM, the default.
    pub async fn get(&self, vm: Option<&str>) -> Result<BackupSchedule> {
        self.catalog.known("backup-schedule", key(vm)).await
    }

    /// Without a VM, the default.
    pub async fn delete(&self, vm: Option<&str>, intent: &Intent) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let found = transaction.get::<BackupSchedule>(key(vm)).await?;
        if let Some(found) = &found {
            intent.check("backup-schedule", key(vm), found.meant())?;
        }
        // The cluster's revision stops a late call that has found no schedule either.
        if found.is_some() || intent.named().id.is_some() {
            transaction.put(&crate::catalog::rows::RosterVersion(rand::random()));
        }
        self.commit(transaction, key(vm), None).await
    }

    async fn commit(
        &self,
        mut transaction: Transaction,
        key: &str,
        schedule: Option<&BackupSchedule>,
    ) -> Result<()> {
        transaction.get::<BackupSchedule>(key).await?;
        v19::end_doubt(&mut transaction, key).await?;
        Caller::check_current()?;
        self.deposits.commit(transaction, key, schedule).await?;
        self.changed.notify_one();
        Ok(())
    }

    pub async fn page(&self, paging: &Paging) -> Result<Page<BackupSchedule>> {
        let Page { items, next } = crate::paging::page(&self.catalog, paging).await?;
        Ok(Page { items: items.into_iter().map(without_id).collect(), next })
    }

    /// Remembers where a backup is made, with or without a schedule. Version 19 has no such rows.
    pub async fn note_place(&self, place: &BackupPlace) -> Result<BackupPlace> {
        check_name(&place.vm)?;
        if place.repository.len() > PATH_BYTES_MAX {
            return Err(Failure::Malformed("`repository` is longer than any path".into()));
        }
        let mut transaction = self.catalog.transaction();
        let noted = transaction.get::<BackupPlace>(&place.key()).await?;
        if noted.is_none() {
            self.deposits.commit(transaction, &place.key(), Some(place)).await?;
        }
        Ok(noted.unwrap_or_else(|| place.clone()))
    }

    pub async fn places(&self, paging: &Paging) -> Result<Page<BackupPlace>> {
        crate::paging::page(&self.catalog, paging).await
    }

    pub async fn jobs(&self, paging: &Paging) -> Result<Page<BackupJob>> {
        let Page { items, next } = crate::paging::page::<Job>(&self.catalog, paging).await?;
        let shown = items.into_iter().filter(|job| !job.is_resting()).map(|mut job| async move {
            self.follow_volumes(&mut job).await.map(|()| job.shown(now_ms()))
        });
        Ok(Page { items: try_join_all(Vec::from_iter(shown)).await?, next })
    }

    /// Those that have been due the longest. A caller with a read token is no worker.
    pub fn due(&self, repository: &str, is_worker: bool) -> Result<Page<BackupJob>> {
        check_repository(repository)?;
        let (mut seen, now) = (self.seen.lock(), now_ms());
        if is_worker && seen.repositories.as_ref().is_some_and(|named| !named.contains(repository))
        {
            seen.stray = Some((repository.to_owned(), Instant::now()));
        }
        let is_due = |job: &&Job| job.schedule.repository == repository && job.is_free_and_due(now);
        let mut due = Vec::from_iter(seen.jobs.values().filter(is_due));
        due.sort_by_cached_key(|job| job.due_ms(now));
        Ok(Page {
            items: due.iter().take(LISTED_MAX).map(|job| job.shown(now)).collect(),
            next: None,
        })
    }

    pub async fn claim(&self, vm: &str, worker: &str) -> Result<BackupJob> {
        check_name(worker)?;
        let row: Job = self.catalog.known("backup-job", vm).await?;
        let volumes = Vec::from_iter(detached_volumes(&self.catalog, &row).await?.into_values());
        // A stopped VM's disks can be snapshotted only once each is fenced.
        let is_fencing = volumes.iter().any(is_set_aside);
        // A claim on a VM that is gone would hold up the survey until it had lapsed.
        let is_gone = volumes.is_empty() && row.claimed_namesake().is_none();
        let is_ready = !(row.is_stopped()
            && (is_fencing || is_gone || awaits_successor(&self.catalog, &row).await?));
        let (job, is_granted) =
            self.change(vm, |job| is_ready && job.claim(worker, now_ms())).await?;
        let row: Job = self.catalog.known("backup-job", vm).await?;
        let namesake = row.claimed_namesake();
        let volumes =
            detached_among(&self.catalog, &row, namesake.unwrap_or(row.volumes())).await?;
        let is_last = job.stopped && namesake.is_none();
        if !is_granted || is_last && volumes.is_empty() {
            return Err(Failure::BackupNotDue(vm.to_owned()));
        }
        let lost = if is_last { row.lost_with(&volumes) } else { Vec::new() };
        let mut lost = stopped::names_of(&self.catalog, &lost).await?;
        lost.retain(|name| volumes.values().all(|it| it.name != *name));
        Ok(BackupJob {
            volumes: volumes.into_values().map(|it| it.name).chain(lost.clone()).collect(),
            lost,
            successors: row.successors().iter().map(|it| it.0).collect(),
            stopped: job.stopped || namesake.is_some(),
            extra: row.has_had_regular(now_ms()),
            ..job
        })
    }

    /// A detached VM is gone once each of its volumes is deleted, or has been another's.
    async fn is_gone(&self, job: &Job) -> Result<bool> {
        // A salvage that is recorded between the two changes the job, so its update begins again.
        Ok(!awaits_successor(&self.catalog, job).await?
            && detached_volumes(&self.catalog, job).await?.is_empty())
    }

    /// `None` before version 22.
    fn labeller(&self) -> Option<Labeller<'_>> {
        let (catalog, targets, labelled) = (&self.catalog, &*self.targets, &self.labelled);
        (self.versions.in_force() >= Version::LAST_VM_LABELS).then_some(Labeller {
            catalog,
            targets,
            labelled,
        })
    }

    pub async fn report(&self, vm: &str, report: &BackupReport) -> Result<BackupJob> {
        Ok(self.change(vm, |job| job.report(report, now_ms())).await?.0)
    }

    async fn change<T>(
        &self,
        vm: &str,
        change: impl FnOnce(&mut Job) -> T,
    ) -> Result<(BackupJob, T)> {
        let mut transaction = self.catalog.transaction();
        let before = transaction.get::<Job>(vm).await?.filter(|job| !job.is_resting());
        let before = known(before, "backup-job", vm)?;
        let mut job = before.clone();
        self.follow_volumes(&mut job).await?;
        let outcome = change(&mut job);
        if job != before {
            transaction.put(&job);
            transaction.commit().await?;
        }
        self.follow_volumes(&mut job).await?;
        let shown = job.shown(now_ms());
        self.seen.lock().jobs.insert(vm.to_owned(), job);
        Ok((shown, outcome))
    }

    pub fn problems(&self) -> Vec<Problem> {
        let (seen, now, mut problems) = (self.seen.lock(), now_ms(), Vec::new());
        let names = |is: &dyn Fn(&&Job) -> bool| {
            Vec::from_iter(seen.jobs.values().filter(is).map(|job| job.attachment.clone()))
        };
        let overdue = names(&|job| job.is_overdue(now));
        if !overdue.is_empty() {
            problems.push(warning(
                format!("the backups of {} VMs are overdue: {}", overdue.len(), list(&overdue)),
                "`baton backup status` names each. See that `baton backup serve` runs for their \
                 repository, on enough hosts.",
            ));
        }
        if let Some(error) = seen.jobs.values().find_map(Job::error) {
            let failed = names(&|job| job.error().is_some());
            problems.push(warning(
                format!(
                    "the last backup or pruning of {} VMs failed: {}",
                    failed.len(),
                    list(&failed)
                ),
                format!("It is tried again by itself. The first one's error: {error}"),
            ));
        }
        if let (Some((repository, at)), Some(named)) = (&seen.stray, &seen.repositories)
            && at.elapsed() < PAUSE_MAX
            && !named.contains(repository)
        {
            problems.push(warning(
                format!("a backup worker serves {repository}, but no schedule names that"),
                "Run `baton backup schedule`, or stop the worker.",
            ));
        }
        problems.extend(seen.forgotten.clone());
        problems
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            self.catalog.opened().await;
            let began = Instant::now();
            let mut indebted = Vec::new();
            if let Err(failure) = self.survey(&mut indebted).await {
                tracing::debug!(%failure, "the schedules of backups could not be surveyed");
            }
            let overdue =
                self.seen.lock().jobs.values().filter(|it| it.is_overdue(now_ms())).count();
            self.metrics.backups_overdue.set(overdue as i64);
            let pause = pause_after(began);
            if let Some(labeller) = self.labeller() {
                labeller.follow(&indebted).await;
            }
            self.delete_leftovers().await;
            let _ = timeout(pause, self.changed.notified()).await;
        }
    }

    /// Gives each VM that a schedule covers a job, and lets a detached VM's rest. `indebted` gets the
    /// jobs whose volumes' labels may have to change.
    async fn survey(&self, indebted: &mut Vec<Job>) -> Result<()> {
        let mut forgotten = v19::problems(&self.catalog).await?;
        let schedules = by_key(self.catalog.all::<BackupSchedule>("").await?);
        let mut jobs = by_key(self.catalog.all::<Job>("").await?);
        let attachments = match schedules.is_empty() {
            true => BTreeMap::new(),
            false => by_key(self.catalog.all::<Attachment>("").await?),
        };
        let is_stale = |vm: &&String| {
            let (job, attachment) = (jobs.get(*vm), attachments.get(*vm));
            let [own, default] = [Some(vm.as_str()), None].map(|it| schedules.get(key(it)));
            let volumes = attachment.and_then(|it| volumes_of(it, job));
            let life = if attachment.is_some() { Life::Attached } else { Life::Gone };
            // So `update` looks at each VM that has stopped, and sees whether its volumes are left.
            wanted(vm, job, own, default, life).as_ref() != job
                || job.is_some_and(|job| !job.namesakes().is_empty())
                || job.zip(volumes).is_some_and(|(job, volumes)| *job.volumes() != volumes)
        };
        let named = schedules.values().filter_map(|it| it.attachment.as_ref());
        let vms = BTreeSet::from_iter(named.chain(attachments.keys()).chain(jobs.keys()));
        let stale = Vec::from_iter(vms.into_iter().filter(is_stale).cloned());
        let is_covered = |vm: &str| {
            jobs.contains_key(vm) || attachments.contains_key(vm) || schedules.contains_key(vm)
        };
        let default = schedules.get(key(None));
        forgotten.extend(rebuilt::forgotten(&self.catalog, default, is_covered).await?);
        indebted.extend(jobs.values().filter(|job| job.has_debts()).cloned());
        jobs.retain(|_, job| !job.is_resting());
        {
            let mut seen = self.seen.lock();
            seen.repositories = Some(schedules.values().map(|it| it.repository.clone()).collect());
            (seen.jobs, seen.forgotten) = (jobs, forgotten);
        }
        let mut outcome = Ok(());
        for some in stale.chunks(CHANGES_AT_ONCE) {
            let updates = Vec::from_iter(some.iter().map(|vm| repeat(move || self.update(vm))));
            outcome = join_all(updates).await.into_iter().fold(outcome, Result::and);
        }
        outcome
    }

    /// It reads afresh, since the survey may be long past.
    async fn update(&self, vm: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let own = transaction.get::<BackupSchedule>(vm).await?;
        let default = transaction.get::<BackupSchedule>(key(None)).await?;
        // The job is read first, so that the commit fails if the VM is attached after that.
        let mut old = transaction.get::<Job>(vm).await?;
        let attachment = self.catalog.get::<Attachment>(vm).await?;
        let (mut is_attached, version) = (attachment.is_some(), self.versions.in_force());
        let stored = old.clone();
        if let Some(away) = old.as_ref().filter(|job| job.is_resting() || job.is_stopped()) {
            let has = attachment.as_ref().and_then(|it| volumes_of(it, None));
            if is_attached && has.is_none() && away.is_stopped() {
                // Its last backup is still owed, whether or not this attach succeeds.
                return Ok(());
            }
            transaction.delete(away);
            is_attached = has.is_some();
            if let Some(has) = has {
                old = old.and_then(|job| job.for_run_with(&has, version, now_ms()));
            }
        }
        if let Some(job) = old.as_mut().filter(|job| !job.namesakes().is_empty()) {
            self.follow_volumes(job).await?;
            if !is_attached
                && self.is_gone(job).await?
                && let Some(earlier) = job.pass_back(now_ms())
            {
                *job = earlier;
            }
        }
        let mut left = None;
        let life = match old.as_ref().filter(|job| !job.is_resting()) {
            _ if is_attached => Life::Attached,
            Some(job) if version >= Version::LAST_BACKUPS && !self.is_gone(job).await? => {
                Life::Stopped
            }
            _ => Life::Gone,
        };
        let mut new = wanted(vm, old.as_ref(), own.as_ref(), default.as_ref(), life);
        if new == stored && life == Life::Stopped {
            return Ok(());
        }
        let mut ended = None;
        // One that rests has let go of its snapshots, and any later ones are not its own.
        if let Some(old) = old.as_ref().filter(|job| !job.is_resting())
            && new.as_ref().is_none_or(|new| {
                new.is_resting() || new.schedule.repository != old.schedule.repository
            })
        {
            if old.worker(now_ms()).is_some() {
                return Ok(());
            }
            let snapshots = self.snapshots_of(old).await?;
            let deletion = self.delete_snapshots(&snapshots, |host| old.was_claimed_on(host));
            if !matches!(timeout(CALL_TIMEOUT / 2, deletion).await, Ok(Ok(()))) {
                left = Some((snapshots, Instant::now()));
            }
            transaction.delete(old);
            ended = Some(old.clone());
        }
        if let Some(job) = &mut new {
            self.follow_volumes(job).await?;
            if life == Life::Attached && stored.as_ref() == Some(job) {
                return Ok(());
            }
            transaction.put(&*job);
        }
        transaction.commit().await?;
        self.leftovers.lock().extend(left);
        match new.filter(|job| !job.is_resting()) {
            Some(job) => self.seen.lock().jobs.insert(vm.to_owned(), job),
            None => self.seen.lock().jobs.remove(vm),
        };
        if let Some((labeller, mut job)) = self.labeller().zip(ended) {
            job.rest(now_ms());
            _ = labeller.settle(&job).await;
        }
        Ok(())
    }

    /// Tells the job which volumes its VM has now. For a row of version 19, the snapshot that its
    /// last backup has left says which it had then.
    async fn follow_volumes(&self, job: &mut Job) -> Result<()> {
        if job.volumes().is_empty()
            && let Some(last_ms) = job.last_ms()
            && let snapshots = self.snapshots_of(job).await?
            && let Some(its) = snapshots.iter().min_by_key(|it| it.created_ms.abs_diff(last_ms))
        {
            job.set_volumes(its.volume_ids().collect());
        }
        let attachment = self.catalog.get::<Attachment>(&job.attachment).await?;
        if let Some(volumes) = attachment.and_then(|it| volumes_of(&it, Some(job))) {
            job.set_volumes(volumes.clone());
            if self.versions.in_force() >= Version::LAST_VM_LABELS {
                job.set_attached(volumes.clone());
            }
            for id in job.volumes() - &volumes {
                let found = self.catalog.volume(id).await?;
                if !found.is_some_and(|it| stopped::belongs_to(&it, &job.attachment)) {
                    job.forget_volume(id);
                }
            }
        }
        for volumes in job.namesakes().to_vec() {
            if detached_among(&self.catalog, job, &volumes).await?.is_empty() {
                job.forget_namesake(&volumes);
            }
        }
        Ok(())
    }

    async fn snapshots_of(&self, job: &Job) -> Result<Vec<Snapshot>> {
        let names = baton_api::backup_snapshots(&job.attachment, &job.schedule.repository);
        Ok(self.catalog.transaction().get_each(&names).await?.into_iter().flatten().collect())
    }

    /// Or they would keep a deleted VM's volumes for ever. All stay while a backup may be reading one,
    /// since it compares that with another.
    async fn delete_snapshots(
        &self,
        meant: &[Snapshot],
        is_dead: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let names = Vec::from_iter(meant.iter().map(|it| it.name.clone()));
        let found = self.catalog.transaction().get_each::<Snapshot>(&names).await?;
        let mut snapshots = Vec::from_iter(found.into_iter().flatten());
        snapshots.retain(|it| meant.iter().any(|meant| meant.id == it.id));
        for Snapshot { name, exports, .. } in &snapshots {
            if let Some(export) = exports.iter().find(|it| !is_dead(&it.host)) {
                return Err(Failure::Exported {
                    snapshot: name.clone(),
                    host: export.host.clone(),
                });
            }
        }
        let deletions = Vec::from_iter(snapshots.iter().map(|it| repeat(move || self.discard(it))));
        join_all(deletions).await.into_iter().collect()
    }

    async fn discard(&self, snapshot: &Snapshot) -> Result<()> {
        let intent = Intent::new(Meant::id(snapshot.id.0), Caller::new(|| true));
        for export in &snapshot.exports {
            self.snapshot_exports.close(&snapshot.name, &export.host, &intent).await?;
        }
        self.snapshots.delete(&snapshot.name, &intent).await
    }

    /// Tries again for the jobs that have ended while their snapshots were in use, or out of reach.
    async fn delete_leftovers(&self) {
        let leftovers = std::mem::take(&mut *self.leftovers.lock());
        let tries = leftovers.into_iter().map(|(snapshots, since)| async move {
            let is_dead = since.elapsed() > READING_MAX;
            if self.delete_snapshots(&snapshots, |_| is_dead).await.is_err() {
                self.leftovers.lock().push((snapshots, since));
            }
        });
        join_all(Vec::from_iter(tries)).await;
    }
}

/// Brings a VM's job in line with its disks, in the commit in which they join or leave. A survey would
/// miss whatever is over before the next. `heirs` has salvaged volumes that leave, with their successors.
pub async fn note_disks(
    catalog: &Catalog,
    transaction: &mut Transaction,
    attachment: &Attachment,
    heirs: &[(VolumeId, VolumeId)],
    version: Version,
) -> Result<()> {
    let vm = attachment.name.as_str();
    // They are left unguarded, since a survey follows their changes.
    let schedules = catalog.transaction().get_each::<BackupSchedule>(&[vm, key(None)]).await?;
    let (own, default) = (schedules[0].as_ref(), schedules[1].as_ref());
    if own.or(default.filter(|_| stopped::is_vm(vm))).is_none() {
        return Ok(());
    }
    let mut old = transaction.get::<Job>(vm).await?;
    if let Some(job) = &mut old {
        heirs.iter().for_each(|&(old, new)| job.replace_volume(old, new));
    }
    let Some(volumes) = volumes_of(attachment, old.as_ref()) else {
        if let Some(mut job) = old.filter(|_| attachment.disks.is_empty()) {
            if own.is_none() && version >= Version::LAST_BACKUPS {
                job.stop();
            }
            transaction.put(&job);
        }
        return Ok(());
    };
    let old = old.and_then(|job| job.for_run_with(&volumes, version, now_ms()));
    let new = wanted(vm, old.as_ref(), own, default, Life::Attached);
    // A survey ends a job in another repository, since that has snapshots to delete.
    let is_other = |new: &Job| {
        old.as_ref().is_some_and(|old| {
            !old.is_resting() && old.schedule.repository != new.schedule.repository
        })
    };
    if let Some(mut job) = new.filter(|new| !is_other(new)) {
        // A row of version 19 learns its volumes from its last backup's snapshot.
        if !job.volumes().is_empty() || job.last_ms().is_none() {
            job.set_volumes(volumes.clone());
        }
        job.set_attached(volumes);
        transaction.put(&job);
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Life {
    Attached,
    /// It is detached, and its volumes can still be backed up.
    Stopped,
    Gone,
}

/// What becomes of a VM's job, by its own schedule or else by the default.
fn wanted(
    vm: &str,
    old: Option<&Job>,
    own: Option<&BackupSchedule>,
    default: Option<&BackupSchedule>,
    life: Life,
) -> Option<Job> {
    let default = default.filter(|_| stopped::is_vm(vm));
    let (schedule, now) = (own.or(default).filter(|it| it.every_s > 0)?, now_ms());
    let schedule = &without_id(schedule.clone());
    let old = old.and_then(|job| match job.schedule.repository == schedule.repository {
        true => Some(job.clone()),
        false => job.moved_to(schedule, now),
    });
    if own.is_none() && life != Life::Attached {
        let mut job = old.filter(|job| !job.has_expired(now))?;
        if life == Life::Stopped && job.stop() {
            job.schedule.clone_from(schedule);
        } else {
            job.rest(now);
        }
        return Some(job);
    }
    let mut job = old.unwrap_or_else(|| Job::new(vm, schedule, now));
    job.schedule.clone_from(schedule);
    job.wake(now);
    Some(job)
}

/// Release 0.2.0's command line refuses a schedule that has an id, and a job has no use for it.
pub fn without_id(schedule: BackupSchedule) -> BackupSchedule {
    BackupSchedule { id: Since(None), ..schedule }
}

/// `None` while all of its disks are joining or leaving. One that the job has is the VM's until it has
/// left, since its last writes may still be landing.
fn volumes_of(attachment: &Attachment, job: Option<&Job>) -> Option<BTreeSet<VolumeId>> {
    let is_exported = |it: &Disk| matches!(it.stage, DiskStage::Exported { .. });
    let is_leaving = |it: &Disk| {
        it.stage == DiskStage::Leaving && job.is_some_and(|job| job.volumes().contains(&it.id))
    };
    let disks = attachment.disks.iter().filter(|it| is_exported(it) || is_leaving(it));
    attachment.disks.iter().any(is_exported).then(|| disks.map(|disk| disk.id).collect())
}

/// A schedule's key in the catalog. That of the default is no VM's name.
pub fn key(vm: Option<&str>) -> &str {
    vm.unwrap_or("*")
}

fn by_key<R: Row>(rows: Vec<R>) -> BTreeMap<String, R> {
    rows.into_iter().map(|row| (row.key(), row)).collect()
}

#[cfg(test)]
mod tests;
