//! A worker: it asks the cluster which backups are due, makes them, and prunes after each.
//!
//! Its repository and keys are its own settings. Nothing that the cluster says can send data elsewhere.

use std::cell::Cell;
use std::num::NonZero;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use baton_api::{BACKUP_CLAIM_S, BackupJob, BackupReport, BackupSchedule, Client};
use baton_backup::Error::{Denied, NoRoom, Storage};
use baton_backup::{ABANDON_AFTER, BackupId, Expiry, Manifest, Progress, Repository, Vm};
use futures_util::future::try_join_all;
use tokio::time::sleep;

use super::create::{Create, cluster_id};
use super::{avoided, delete, has_rival, is_spared};
use crate::error::Error;
use crate::image::unique;
use crate::logging::Logging;
use crate::tool::Interruptions;

const POLL: Duration = Duration::from_secs(1);
/// A worker that can't open its agent's sockets rests for `RENEWAL`, and twice as long each time, up to this.
const REST_MAX: Duration = Duration::from_secs(15 * 60);
/// A VM that has lost one volume may be about to lose the rest. Part of it should then not be its newest backup.
const DELETION_MAX: Duration = Duration::from_secs(5);
const RENEWAL: Duration = Duration::from_secs(BACKUP_CLAIM_S / 4);

#[derive(clap::Args)]
pub struct Serve {
    /// The host agent that runs on this machine; the VMs may be on any
    #[arg(long, env = "BATON_HOST")]
    host: String,
    /// How many VMs it backs up at once
    #[arg(long, default_value = "2")]
    jobs: NonZero<u8>,
    #[command(flatten)]
    logging: Logging,
}

struct Worker<'a> {
    api: &'a Client,
    /// Each job opens it anew. So it can be unmounted or moved between jobs.
    repository: &'a Repository,
    host: String,
    /// After a failure it takes no job until it has seen that the fault is not its own.
    is_in_doubt: Cell<bool>,
    /// Since when, and for how long. There is no socket to try without taking a job.
    rest: Cell<Option<(Instant, Duration)>>,
}

/// Keeps the first damage that a backup meets, or else its rival, for the cluster's status.
#[derive(Default)]
struct Damage(OnceLock<String>);

impl Progress for Damage {
    fn avoids(&self, damage: &str) {
        tracing::warn!(damage, "an earlier backup is damaged");
        self.0.get_or_init(|| avoided(damage));
    }
}

impl Serve {
    pub async fn run(self, api: &Client, repository: &Repository) -> Result<(), Error> {
        self.logging.install();
        api.host(&self.host).await?;
        tracing::info!(repository = %repository.location(), "waiting for backups to fall due");
        let worker = Worker {
            api,
            repository,
            host: self.host,
            is_in_doubt: Cell::new(false),
            rest: Cell::new(None),
        };
        try_join_all((0..self.jobs.get()).map(|_| worker.run())).await.map(drop)
    }
}

impl Worker<'_> {
    async fn run(&self) -> Result<(), Error> {
        let mut interruptions = Interruptions::catch()?;
        loop {
            match self.take_turn(&mut interruptions).await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(Error::Interrupted) => return Ok(()),
                Err(error) => tracing::warn!(%error, "no backup can be taken on"),
            }
            if interruptions.pause(POLL).await.is_err() {
                return Ok(());
            }
        }
    }

    /// Returns whether there was a job.
    async fn take_turn(&self, interruptions: &mut Interruptions) -> Result<bool, Error> {
        let worker = unique(&format!("{:.100}", self.host));
        let Some(job) = interruptions.cut_short(self.claim(&worker)).await? else {
            return Ok(false);
        };
        let repository = self.repository.afresh();
        let (vm, damage) = (repository.vm(&job.attachment)?, Arc::<Damage>::default());
        let mut made = false;
        let work = async {
            interruptions.cut_short(async { Ok(repository.check(false).await?) }).await?;
            self.carry_out(&job, &vm, damage.clone(), &mut made, interruptions).await
        };
        let outcome = tokio::select! {
            outcome = work => outcome,
            lost = self.keep_claim(&vm, &worker) => Err(lost),
        };
        self.is_in_doubt.set(outcome.is_err());
        let rest = self.rest.get().map_or(RENEWAL, |(_, last)| REST_MAX.min(2 * last));
        let is_shut_out = matches!(outcome, Err(Error::OutOfReach { .. }));
        self.rest.set(is_shut_out.then(|| (Instant::now(), rest)));
        let error = outcome.as_ref().err().map(ToString::to_string);
        if let Some(error) = &error {
            tracing::warn!(
                vm = job.attachment,
                made,
                error,
                "a scheduled backup or its pruning failed"
            );
        }
        let error = error.or(damage.0.get().cloned());
        let reported =
            self.api.report_backup(&job.attachment, &BackupReport { worker, made, error }).await;
        match outcome {
            Err(Error::Interrupted) => Err(Error::Interrupted),
            _ => Ok(reported.map(|_| true)?),
        }
    }

    /// Returns once the claim is lost, or the work has hung.
    async fn keep_claim(&self, vm: &Vm, worker: &str) -> Error {
        let (mut steps, mut since) = (vm.steps(), Instant::now());
        loop {
            sleep(RENEWAL).await;
            if vm.steps() != steps {
                (steps, since) = (vm.steps(), Instant::now());
            } else if since.elapsed() >= vm.location().silence_max() {
                let why = format!("it has got nowhere in {} s", since.elapsed().as_secs());
                return Error::Program(format!("the worker on {}", self.host), why);
            }
            match self.api.claim_backup(vm.name(), worker).await {
                Err(error) if !error.is_retryable() => return error.into(),
                _ => {}
            }
        }
    }

    /// A worker that fails at once would take most jobs from those that are well.
    async fn check_own_health(&self) -> Result<(), Error> {
        if self.rest.get().is_some_and(|(since, length)| since.elapsed() < length) {
            return Err(Error::Conflict(format!("the sockets of {} were out of reach", self.host)));
        }
        self.repository.afresh().check_writable().await?;
        match self.api.host(&self.host).await?.up {
            true => Ok(()),
            false => Err(Error::Conflict(format!("the agent {} is down", self.host))),
        }
    }

    async fn claim(&self, worker: &str) -> Result<Option<BackupJob>, Error> {
        let repository = self.repository.location().to_string();
        for job in self.api.due_backups(&repository).await? {
            if self.is_in_doubt.get() {
                self.check_own_health().await?;
                self.is_in_doubt.set(false);
            }
            match self.api.claim_backup(&job.attachment, worker).await {
                Ok(job) if job.repository == repository => return Ok(Some(job)),
                Err(error) if !matches!(error.code().map(|it| it.status()), Some(404 | 409)) => {
                    return Err(error.into());
                }
                _ => {}
            }
        }
        Ok(None)
    }

    async fn carry_out(
        &self,
        job: &BackupJob,
        vm: &Vm,
        damage: Arc<Damage>,
        made: &mut bool,
        interruptions: &mut Interruptions,
    ) -> Result<(), Error> {
        if !job.lost.is_empty() {
            interruptions.pause(DELETION_MAX).await?;
        }
        let create = Create {
            vm: job.attachment.clone(),
            host: self.host.clone(),
            snapshot: None,
            supersedes: Vec::new(),
            full: false,
            new_repository: false,
            is_extra: Some(job.stopped || job.extra),
        };
        let backup = create.back_up(self.api, vm, Some(job), damage.clone(), interruptions).await;
        // Each kind of bucket has its own way to say that it is full.
        if let Err(Error::Backup(NoRoom(_) | Denied(_) | Storage(_))) = backup {
            interruptions.cut_short(self.prune(job, vm)).await?;
        }
        let backup = backup?;
        has_rival(&backup).into_iter().for_each(|warning| drop(damage.0.set(warning)));
        let mut lacked = [&backup.left_out[..], &backup.never_included].concat();
        lacked.retain(|it| !job.lost.contains(it));
        if !lacked.is_empty() {
            let lacked = lacked.join(", ");
            damage.0.get_or_init(|| format!("it lacks {lacked}, which could not be snapshotted"));
        }
        let Manifest { id, read_bytes, sent_bytes, .. } = backup;
        tracing::info!(vm = vm.name(), %id, read_bytes, sent_bytes, "backed up");
        *made = true;
        interruptions.cut_short(self.prune(job, vm)).await
    }

    async fn prune(&self, job: &BackupJob, vm: &Vm) -> Result<(), Error> {
        delete(vm, self.expired(job, vm).await?, ABANDON_AFTER).await.map(drop)
    }

    /// A rule is for the backups that its author had in mind. The default knows no VM, so it leaves those
    /// of other clusters alone. A VM's own is also for those that it has taken over, by a restore or a promotion.
    async fn expired(&self, job: &BackupJob, vm: &Vm) -> Result<Vec<BackupId>, Error> {
        let Some(keep) = job.keep else { return Ok(Vec::new()) };
        let Some(schedule) = self.schedule(job).await? else { return Ok(Vec::new()) };
        let (history, cluster) = (vm.history().await?, cluster_id(self.api).await?);
        let (others, advice) = match schedule.attachment {
            Some(_) => (history.not_followed_by(&cluster), "`baton backup prune` counts them too"),
            None => (history.not_made_by(&cluster), "To prune them, give the VM its own schedule"),
        };
        let Expiry { mut expired, spared } = vm.expiry_sparing(keep, &others).await?;
        // One that is new, or could not be read, may be another cluster's too.
        expired
            .retain(|&id| history.get(id).is_some_and(|it| it.is_readable() || others.is_empty()));
        let (others, spared): (Vec<_>, Vec<_>) = spared.iter().partition(|it| others.contains(it));
        spared.into_iter().for_each(|&id| tracing::warn!("{}", is_spared(vm, id)));
        if !others.is_empty() {
            let backups = Vec::from_iter(others.iter().map(ToString::to_string)).join(" ");
            tracing::warn!(
                vm = vm.name(),
                backups,
                "these backups are kept, since another cluster may have made them. {advice}"
            );
        }
        // The schedule may have been changed meanwhile, to save these very backups.
        if !expired.is_empty() && self.schedule(job).await? != Some(schedule) {
            expired.clear();
        }
        Ok(expired)
    }

    /// `None` unless it is still as the job says, which follows it only after a while.
    async fn schedule(&self, job: &BackupJob) -> Result<Option<BackupSchedule>, Error> {
        let schedules = self.api.all::<BackupSchedule>().await?;
        let of = |vm| schedules.iter().find(|it| it.attachment.as_ref() == vm);
        let is_the_jobs = |it: &&BackupSchedule| {
            it.every_s > 0 && it.repository == job.repository && it.keep == job.keep
        };
        Ok(of(Some(&job.attachment)).or(of(None)).filter(is_the_jobs).cloned())
    }
}
