//! A worker: it asks the cluster which backups are due, makes them, and prunes after each.
//!
//! Its repository and keys are its own settings. Nothing that the cluster says can send data elsewhere.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use baton_api::{BACKUP_CLAIM_S, BackupJob, BackupReport, Client};
use baton_backup::{ABANDON_AFTER, Manifest, Repository};
use futures_util::future::try_join_all;
use tokio::time::sleep;

use super::create::Create;
use super::{delete, expired};
use crate::error::Error;
use crate::image::unique;
use crate::logging::Logging;
use crate::tool::Interruptions;

const POLL: Duration = Duration::from_secs(1);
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
    repository: &'a Repository,
    host: String,
}

impl Serve {
    pub async fn run(self, api: &Client, repository: &Repository) -> Result<(), Error> {
        self.logging.install();
        api.host(&self.host).await?;
        tracing::info!(repository = %repository.location(), "waiting for backups to fall due");
        let worker = Worker { api, repository, host: self.host };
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
                Err(error) => tracing::warn!(%error, "the cluster gave no usable answer"),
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
        let renew = async {
            loop {
                sleep(RENEWAL).await;
                match self.api.claim_backup(&job.attachment, &worker).await {
                    Err(error) if !error.is_retryable() => return Err(error.into()),
                    _ => {}
                }
            }
        };
        let mut made = false;
        let outcome = tokio::select! {
            outcome = self.carry_out(&job, &mut made, interruptions) => outcome,
            lost = renew => lost,
        };
        let error = outcome.as_ref().err().map(ToString::to_string);
        if let Some(error) = &error {
            tracing::warn!(
                vm = job.attachment,
                made,
                error,
                "a scheduled backup or its pruning failed"
            );
        }
        let reported =
            self.api.report_backup(&job.attachment, &BackupReport { worker, made, error }).await;
        match outcome {
            Err(Error::Interrupted) => Err(Error::Interrupted),
            _ => Ok(reported.map(|_| true)?),
        }
    }

    async fn claim(&self, worker: &str) -> Result<Option<BackupJob>, Error> {
        let repository = self.repository.location().to_string();
        for job in self.api.due_backups(&repository).await? {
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
        made: &mut bool,
        interruptions: &mut Interruptions,
    ) -> Result<(), Error> {
        self.repository.check(true).await?;
        // A volume that only has the name of a VM that is gone must not pass for all of it.
        let vm = self.repository.vm(&self.api.attachment(&job.attachment).await?.name)?;
        let create = Create {
            vm: job.attachment.clone(),
            host: self.host.clone(),
            snapshot: None,
            full: false,
        };
        let Manifest { id, read_bytes, sent_bytes, .. } =
            create.back_up(self.api, &vm, Arc::new(()), interruptions).await?;
        tracing::info!(vm = vm.name(), %id, read_bytes, sent_bytes, "backed up");
        *made = true;
        let prune = async { delete(&vm, expired(&vm, job.keep).await?, ABANDON_AFTER).await };
        interruptions.cut_short(prune).await.map(drop)
    }
}
