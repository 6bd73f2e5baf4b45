//! Schedules, the [job](Job) of each VM that they cover, and which of those are due or overdue.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use baton_api::{BackupJob, BackupReport, BackupSchedule, Meant, Page, Paging, Problem};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::deposits::Deposits;
use super::job::Job;
use super::{PAUSE_MAX, check_finalised, check_repository, pause_after, v19};
use crate::catalog::rows::{Attachment, Snapshot, now_ms};
use crate::catalog::{Catalog, Row};
use crate::failure::{Failure, Result, check_name, known};
use crate::intent::{Caller, Intent};
use crate::members::Versions;
use crate::metrics::Metrics;
use crate::part::part;
use crate::problems::{LISTED_MAX, list, warning};
use crate::repeat::repeat;
use crate::snapshots::Snapshots;
use crate::snapshots::exports::SnapshotExports;

const CHANGES_AT_ONCE: usize = 16;

part! {
    pub struct Schedules {
        catalog: Catalog,
        versions: Arc<Versions>,
        deposits: Arc<Deposits>,
        metrics: Arc<Metrics>,
        snapshots: Arc<Snapshots>,
        snapshot_exports: Arc<SnapshotExports>,
    }
    owns {
        seen: Mutex<Seen>,
        changed: Notify,
    }
}

/// As of the last survey, and of this controller's own changes since.
#[derive(Default)]
struct Seen {
    jobs: BTreeMap<String, Job>,
    /// Those that schedules name.
    repositories: Option<BTreeSet<String>>,
    /// The last worker that asked for work in any other, and when.
    stray: Option<(String, Instant)>,
    forgotten: Vec<Problem>,
}

impl Schedules {
    pub async fn set(&self, schedule: &BackupSchedule) -> Result<BackupSchedule> {
        if schedule.every_s > 0 {
            check_repository(&schedule.repository)?;
        }
        check_finalised(&self.versions)?;
        if let Some(vm) = &schedule.attachment {
            check_name(vm)?;
            self.catalog.known::<Attachment>("attachment", vm).await?;
        }
        self.commit(&schedule.key(), Some(schedule)).await?;
        Ok(schedule.clone())
    }

    /// Without a VM, the default.
    pub async fn delete(&self, vm: Option<&str>) -> Result<()> {
        self.commit(key(vm), None).await
    }

    async fn commit(&self, key: &str, schedule: Option<&BackupSchedule>) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        transaction.get::<BackupSchedule>(key).await?;
        v19::end_doubt(&mut transaction).await?;
        Caller::check_current()?;
        self.deposits.commit(transaction, key, schedule).await?;
        self.changed.notify_one();
        Ok(())
    }

    pub async fn page(&self, paging: &Paging) -> Result<Page<BackupSchedule>> {
        crate::paging::page(&self.catalog, paging).await
    }

    pub async fn jobs(&self, paging: &Paging) -> Result<Page<BackupJob>> {
        crate::paging::shown(&self.catalog, paging, async |job: Job| job.shown(now_ms())).await
    }

    /// Those that have been due the longest.
    pub fn due(&self, repository: &str) -> Result<Page<BackupJob>> {
        check_repository(repository)?;
        let (mut seen, now) = (self.seen.lock(), now_ms());
        if seen.repositories.as_ref().is_some_and(|named| !named.contains(repository)) {
            seen.stray = Some((repository.to_owned(), Instant::now()));
        }
        let is_due = |job: &&Job| job.schedule.repository == repository && job.is_free_and_due(now);
        let mut due = Vec::from_iter(seen.jobs.values().filter(is_due));
        due.sort_by_cached_key(|job| job.due_ms());
        Ok(Page {
            items: due.iter().take(LISTED_MAX).map(|job| job.shown(now)).collect(),
            next: None,
        })
    }

    pub async fn claim(&self, vm: &str, worker: &str) -> Result<BackupJob> {
        check_name(worker)?;
        let (job, is_granted) = self.change(vm, |job| job.claim(worker, now_ms())).await?;
        is_granted.then_some(job).ok_or_else(|| Failure::BackupNotDue(vm.to_owned()))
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
        let before: Job = known(transaction.get(vm).await?, "backup-job", vm)?;
        let mut job = before.clone();
        let outcome = change(&mut job);
        if job != before {
            transaction.put(&job);
            transaction.commit().await?;
        }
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
            if check_finalised(&self.versions).is_ok()
                && let Err(failure) = self.survey().await
            {
                tracing::debug!(%failure, "the schedules of backups could not be surveyed");
            }
            let overdue =
                self.seen.lock().jobs.values().filter(|it| it.is_overdue(now_ms())).count();
            self.metrics.backups_overdue.set(overdue as i64);
            let _ = timeout(pause_after(began), self.changed.notified()).await;
        }
    }

    /// Gives each VM that a schedule covers a job, and no other.
    async fn survey(&self) -> Result<()> {
        let forgotten = v19::problems(&self.catalog).await?;
        let schedules = by_key(self.catalog.all::<BackupSchedule>("").await?);
        let jobs = by_key(self.catalog.all::<Job>("").await?);
        let mut wanted = BTreeMap::new();
        if let Some(default) = schedules.get(key(None)) {
            wanted.extend(
                self.catalog.all::<Attachment>("").await?.into_iter().map(|it| (it.name, default)),
            );
            wanted.retain(|vm, _| !baton_api::is_scaffolding(vm));
        }
        wanted.extend(schedules.values().filter_map(|it| Some((it.attachment.clone()?, it))));
        wanted.retain(|_, schedule| schedule.every_s > 0);
        let is_stale =
            |vm: &&String| jobs.get(*vm).map(|job| &job.schedule) != wanted.get(*vm).copied();
        let stale = BTreeSet::from_iter(wanted.keys().chain(jobs.keys()).filter(is_stale).cloned());
        {
            let mut seen = self.seen.lock();
            seen.repositories = Some(schedules.values().map(|it| it.repository.clone()).collect());
            (seen.jobs, seen.forgotten) = (jobs, forgotten);
        }
        let mut outcome = Ok(());
        for some in Vec::from_iter(stale).chunks(CHANGES_AT_ONCE) {
            let updates = Vec::from_iter(some.iter().map(|vm| repeat(move || self.update(vm))));
            outcome = join_all(updates).await.into_iter().fold(outcome, Result::and);
        }
        outcome
    }

    /// It reads afresh, since the survey may be long past.
    async fn update(&self, vm: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let mut schedule = transaction.get::<BackupSchedule>(vm).await?;
        if schedule.is_none()
            && !baton_api::is_scaffolding(vm)
            && self.catalog.get::<Attachment>(vm).await?.is_some()
        {
            schedule = transaction.get(key(None)).await?;
        }
        let (old, schedule) =
            (transaction.get::<Job>(vm).await?, schedule.filter(|it| it.every_s > 0));
        let new = match (old, schedule) {
            (Some(mut job), Some(schedule)) if job.schedule.repository == schedule.repository => {
                job.schedule = schedule;
                Some(job)
            }
            (Some(job), _) if job.worker(now_ms()).is_some() => return Ok(()),
            (old, schedule) => {
                if let Some(job) = old {
                    self.delete_snapshots(&job).await?;
                    transaction.delete(&job);
                }
                schedule.map(|schedule| Job::new(vm, &schedule, now_ms()))
            }
        };
        new.iter().for_each(|job| transaction.put(job));
        transaction.commit().await?;
        match new {
            Some(job) => self.seen.lock().jobs.insert(vm.to_owned(), job),
            None => self.seen.lock().jobs.remove(vm),
        };
        Ok(())
    }

    /// Or they would keep a deleted VM's volumes for ever.
    async fn delete_snapshots(&self, job: &Job) -> Result<()> {
        for name in baton_api::backup_snapshots(&job.attachment, &job.schedule.repository) {
            let Some(snapshot) = self.catalog.get::<Snapshot>(&name).await? else { continue };
            let intent = Intent::new(Meant::id(snapshot.id.0), Caller::new(|| true));
            for export in &snapshot.exports {
                self.snapshot_exports.close(&name, &export.host, &intent).await?;
            }
            self.snapshots.delete(&name, &intent).await?;
        }
        Ok(())
    }
}

/// A schedule's key in the catalog. That of the default is no VM's name.
pub fn key(vm: Option<&str>) -> &str {
    vm.unwrap_or("*")
}

fn by_key<R: Row>(rows: Vec<R>) -> BTreeMap<String, R> {
    rows.into_iter().map(|row| (row.key(), row)).collect()
}
