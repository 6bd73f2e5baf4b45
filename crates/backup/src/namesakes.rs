//! Two clusters that back up VMs of one name to one repository.
//!
//! A VM may move to another cluster, by a restore or a standby, and be backed up from there. So another
//! cluster's backup shows nothing by itself. Two VMs have the name if the first then goes on.

use crate::read::damage_apart;
use crate::{BackupId, Error, Manifest, Result, Vm};

impl Manifest {
    /// False if either is too old to tell.
    pub fn is_of_other_cluster_than(&self, other: &Self) -> bool {
        let clusters = self.cluster.as_ref().zip(other.cluster.as_ref());
        clusters.is_some_and(|(own, others)| own != others) && !self.shares_a_volume_with(other)
    }

    /// False if either is too old to tell.
    pub fn shares_a_volume_with(&self, other: &Self) -> bool {
        let mut identities = self.disks.iter().map(|it| &it.identity).filter(|it| it.is_some());
        identities.any(|identity| other.disks.iter().any(|it| it.identity == *identity))
    }

    /// Whether that backup was known to have one of its volumes.
    pub(crate) fn follows(&self, id: BackupId) -> bool {
        self.disks.iter().any(|it| it.follows == Some(id))
    }
}

impl Vm {
    /// Refuses to let this backup stand for the name, if another VM's may be meant.
    pub async fn check_only_vm(&self, backup: &Manifest) -> Result<()> {
        if backup.has_namesake
            && let Some(other) = self.last_foreign(backup, &self.backups().await?).await?
        {
            return Err(Error::Usage(format!(
                "two clusters back up a VM named {} here, and their newest backups are {} and \
                 {other}. Restore one by its id, and give each cluster a repository of its own",
                self.name(),
                backup.id
            )));
        }
        Ok(())
    }

    /// Whether `next` may be from another cluster than a backup that has been pruned.
    ///
    /// Pruning leaves a later backup of the same volumes. So if all the later ones are from one
    /// cluster, the pruned one was too.
    pub async fn may_be_foreign_to(&self, pruned: BackupId, next: &Manifest) -> Result<bool> {
        let roots = self.roots().await?;
        let mut later = roots.in_order();
        // If a wrong clock has dated it after `next`, any of them may be later.
        if roots.place(pruned) < roots.place(next.id) {
            later.retain(|&id| roots.place(pruned) < roots.place(id));
        }
        Ok(self.last_foreign(next, &later).await?.is_some())
    }

    /// See [`Manifest::has_namesake`].
    pub(crate) async fn finds_namesake(&self, new: &Manifest, listed: &[BackupId]) -> Result<bool> {
        let (mut is_foreign_between, mut newest) = (false, None);
        for &id in listed.iter().rev() {
            let backup = self.readable(id).await?;
            if new.follows(id) || backup.as_ref().is_some_and(|it| it.shares_a_volume_with(new)) {
                let had_one = backup.is_some_and(|it| it.has_namesake);
                return Ok(is_foreign_between
                    || had_one && self.last_foreign(new, listed).await?.is_some());
            }
            is_foreign_between |=
                backup.as_ref().is_some_and(|it| it.is_of_other_cluster_than(new));
            newest = newest.or(backup.filter(|it| it.cluster.is_some()));
        }
        // Its volumes are all new, as after a restore. That neither raises a doubt nor ends one.
        match newest.filter(|it| it.has_namesake) {
            Some(newest) => Ok(self.last_foreign(&newest, listed).await?.is_some()),
            None => Ok(false),
        }
    }

    async fn last_foreign(&self, own: &Manifest, ids: &[BackupId]) -> Result<Option<BackupId>> {
        for &id in ids.iter().rev() {
            if self.readable(id).await?.is_some_and(|it| it.is_of_other_cluster_than(own)) {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// `None` if the backup is gone or damaged.
    pub async fn readable(&self, id: BackupId) -> Result<Option<Manifest>> {
        match damage_apart(self.manifest(id).await) {
            Err(Error::NotFound(_)) => Ok(None),
            read => read.map(Result::ok),
        }
    }
}
