//! Two clusters that back up VMs of one name to one repository.
//!
//! A VM may move to another cluster, by a restore or a standby, and be backed up from there. So another
//! cluster's backup shows nothing by itself. Two VMs have the name if the first then goes on.

use std::collections::BTreeSet;

use crate::read::damage_apart;
use crate::{BackupId, Error, Manifest, Result, Vm};

impl Manifest {
    /// False if either is too old to tell.
    pub fn is_of_other_cluster_than(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|backup| {
            let identities = backup.disks.iter().filter_map(|it| it.identity.as_ref());
            BTreeSet::from_iter(identities.filter_map(|it| Some(it.split_once('-')?.0)))
        });
        !own.is_empty() && !others.is_empty() && own.is_disjoint(&others)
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

    /// See [`Manifest::has_namesake`].
    pub(crate) async fn finds_namesake(&self, new: &Manifest, listed: &[BackupId]) -> Result<bool> {
        let last = new.disks.iter().find_map(|it| it.follows);
        let Some(rank) = listed.iter().position(|it| Some(*it) == last) else { return Ok(false) };
        let had_one = self.readable(listed[rank]).await?.is_some_and(|it| it.has_namesake);
        let others = if had_one { listed } else { &listed[rank + 1..] };
        Ok(self.last_foreign(new, others).await?.is_some())
    }

    async fn last_foreign(&self, own: &Manifest, ids: &[BackupId]) -> Result<Option<BackupId>> {
        for &id in ids.iter().rev() {
            if self.readable(id).await?.is_some_and(|it| it.is_of_other_cluster_than(own)) {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    async fn readable(&self, id: BackupId) -> Result<Option<Manifest>> {
        match damage_apart(self.manifest(id).await) {
            Err(Error::NotFound(_)) => Ok(None),
            read => read.map(Result::ok),
        }
    }
}
