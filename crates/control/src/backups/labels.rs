//! Keeps each detached volume's log saying which VM it last left, and whether its last writes are owed
//! a backup. A [rebuild](super::rebuilt) makes the jobs again from that alone. It needs version 22.
//!
//! A volume is labelled as it leaves its VM. All else is worked out from the jobs at each survey, so a
//! label that can't be written now is written later.

use std::collections::BTreeSet;

use baton_api::{BackupSchedule, is_scaffolding};
use baton_plan::aside;
use baton_proto::{Label, LastVmLabel, VolumeId};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::job::Job;
use super::schedules::key;
use super::stopped::{detached_among, is_set_aside, is_vm};
use crate::catalog::Catalog;
use crate::catalog::rows::{Attachment, Volume};
use crate::failure::Result;
use crate::members::Targets;
use crate::repeat::CALL_TIMEOUT;

const JOBS_AT_ONCE: usize = 256;

/// The label for a volume that leaves this attachment.
pub async fn at_leaving(
    catalog: &Catalog,
    attachment: &Attachment,
    volume: &Volume,
) -> Result<Option<Label>> {
    let vm = match &volume.last_vm.0 {
        _ if is_scaffolding(&attachment.name) => return Ok(None),
        _ if !is_set_aside(volume) => &attachment.name,
        Some(vm) if attachment.name == aside::name(vm, volume.id) => vm,
        _ => return Ok(None),
    };
    let schedules = catalog.transaction().get_each::<BackupSchedule>(&[vm, key(None)]).await?;
    let is_owed = is_vm(vm) && matches!(&schedules[..], [None, Some(it)] if it.every_s > 0);
    let label = LastVmLabel { name: vm.clone(), generation: attachment.highest, is_owed };
    Ok(Some(Label::LastVm(label)))
}

pub struct Labeller<'a> {
    pub catalog: &'a Catalog,
    pub targets: &'a Targets,
    /// The volumes that are owed a backup, and have been seen to have a label.
    pub labelled: &'a Mutex<BTreeSet<VolumeId>>,
}

impl Labeller<'_> {
    /// What fails is left to the next survey.
    pub async fn follow(&self, jobs: &[Job]) {
        let owed = BTreeSet::from_iter(jobs.iter().flat_map(Job::owed).flatten());
        self.labelled.lock().retain(|it| owed.contains(it));
        let all = stream::iter(jobs).for_each_concurrent(JOBS_AT_ONCE, async |job| {
            _ = tokio::join!(self.label_owed(job), self.settle(job));
        });
        _ = timeout(CALL_TIMEOUT / 2, all).await;
    }

    /// A volume has no label if a salvage has made it, or if it left its VM before version 22.
    async fn label_owed(&self, job: &Job) -> Result<()> {
        for ids in job.owed().iter().filter(|_| job.schedule.attachment.is_none()) {
            if ids.is_subset(&self.labelled.lock()) {
                continue;
            }
            let mut volumes = detached_among(self.catalog, job, ids).await?;
            // Its fence labels one that is set aside.
            volumes.retain(|_, it| !is_set_aside(it));
            self.labelled.lock().extend(ids.iter().filter(|it| !volumes.contains_key(it)));
            let found = join_all(Vec::from_iter(volumes.values().map(|it| self.read(it)))).await;
            // One generation tells a rebuild that they are one VM's.
            let generation = found.iter().flatten().flatten().map(|it| it.generation).max();
            let highest = volumes.values().map(|it| it.highest).max().unwrap_or_default();
            let (name, generation) = (job.attachment.clone(), generation.unwrap_or(highest));
            let label = Label::LastVm(LastVmLabel { name, generation, is_owed: true });
            for (volume, found) in volumes.values().zip(found) {
                let Some(found) = found else { continue };
                if found.is_some() || self.write(volume, label.clone()).await {
                    self.labelled.lock().insert(volume.id);
                }
            }
        }
        Ok(())
    }

    /// If this fails for a job that is gone, a rebuild makes one backup too many.
    pub async fn settle(&self, job: &Job) -> Result<()> {
        let (vm, ids) = (&job.attachment, job.settled());
        if ids.is_empty() {
            return Ok(());
        }
        let rows =
            try_join_all(Vec::from_iter(ids.iter().map(|&it| self.catalog.volume(it)))).await?;
        // It is read after the volumes, so what it does not owe is settled up to their generations.
        let owed = self.catalog.get::<Job>(vm).await?.map(|it| it.owed()).unwrap_or_default();
        let settle = async |(&id, row): (&VolumeId, Option<Volume>)| {
            let Some(volume) = row.filter(|it| !it.is_replaced()) else { return Some(id) };
            let is_stale =
                |it: &LastVmLabel| it.is_owed && it.name == *vm && it.generation <= volume.highest;
            match self.read(&volume).await?.filter(is_stale) {
                _ if owed.iter().any(|it| it.contains(&id)) => None,
                Some(label) => {
                    let label = Label::LastVm(LastVmLabel { is_owed: false, ..label });
                    self.write(&volume, label).await.then_some(id)
                }
                None => Some(id),
            }
        };
        let done = join_all(Vec::from_iter(ids.iter().zip(rows).map(settle))).await;
        let done = BTreeSet::from_iter(done.into_iter().flatten());
        let mut transaction = self.catalog.transaction();
        if let Some(mut job) = transaction.get::<Job>(vm).await?.filter(|_| !done.is_empty()) {
            job.forget_settled(&done);
            transaction.put(&job);
            transaction.commit().await?;
        }
        Ok(())
    }

    /// The outer `None` means that the volume does not answer.
    async fn read(&self, volume: &Volume) -> Option<Option<LastVmLabel>> {
        let described = timeout(CALL_TIMEOUT / 6, self.targets.describe(volume)).await;
        Some(described.ok()?.ok()?.description.state.labels.last_vm().cloned())
    }

    async fn write(&self, volume: &Volume, label: Label) -> bool {
        timeout(CALL_TIMEOUT / 6, self.targets.label(volume, label)).await == Ok(Ok(()))
    }
}
