//! Which backups have expired, and freeing what no backup needs.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use baton_api::Retention;
use jiff::civil::Date;
use jiff::tz::Offset;

use crate::hold::Kept;
use crate::page::{ObjectId, RunId};
use crate::read::damage_apart;
use crate::repository::Roots;
use crate::{BackupId, Error, Result, Vm};

/// Longer than any backup or restore takes.
pub const ABANDON_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);
const TRIES: usize = 8;

#[derive(Debug, Default)]
pub struct Swept {
    pub freed_bytes: u64,
    pub kept_bytes: u64,
    /// Those of standbys, and of backups and restores that are running or were cut short.
    pub holds: usize,
}

#[derive(Default)]
struct Reached {
    objects: HashSet<ObjectId>,
    runs: HashSet<RunId>,
}

/// Those of a VM's backups, the oldest first, that no rule keeps.
pub fn expired(backups: &[BackupId], keep: Retention) -> Vec<BackupId> {
    type Period = fn(Date) -> (i16, i16);
    let rules: [(u32, Period); 3] = [
        (keep.daily, |date| (date.year(), date.day_of_year())),
        (keep.weekly, |date| (date.iso_week_date().year(), date.iso_week_date().week().into())),
        (keep.monthly, |date| (date.year(), date.month().into())),
    ];
    let mut kept = BTreeSet::from_iter(backups.iter().rev().take(keep.last.max(1) as usize));
    for (count, period) in rules {
        let period = |id: &BackupId| period(Offset::UTC.to_datetime(id.instant()).date());
        let periods = backups.chunk_by(|a, b| period(a) == period(b));
        kept.extend(periods.rev().take(count as usize).filter_map(<[_]>::last));
    }
    backups.iter().filter(|id| !kept.contains(id)).copied().collect()
}

impl Vm {
    /// Deletes the pages and packs that no [root](crate::hold) reaches. Holds that are older than
    /// `abandon_after` are given up first.
    pub async fn sweep(&self, abandon_after: Duration) -> Result<Swept> {
        for (hold, made) in self.roots().await?.holds {
            if made.elapsed().unwrap_or_default() >= abandon_after {
                self.delete_root(&hold).await?;
            }
        }
        // Before the roots, so that the hold of whoever stored each of these is seen.
        let objects = self.objects().await?;
        let mut roots = self.roots().await?;
        for _ in 0..TRIES {
            let reached = self.mark(&roots).await?;
            // If a root has handed over to another meanwhile, both may have been missed.
            let again = self.roots().await?;
            if std::mem::replace(&mut roots, again) != roots {
                continue;
            }
            let sign = "and so nothing of this VM is freed. Delete the backups that `baton backup verify` names";
            let reached = reached.map_err(|damage| Error::damaged(damage + ",", sign))?;
            let (kept, freed): (Vec<_>, Vec<_>) = objects
                .into_iter()
                .partition(|(id, _)| reached.objects.contains(id) || reached.runs.contains(&id.0));
            let [kept_bytes, freed_bytes] =
                [&kept, &freed].map(|it| it.iter().map(|it| it.1).sum());
            self.delete_objects(freed.into_iter().map(|(id, _)| id).collect()).await?;
            return Ok(Swept { freed_bytes, kept_bytes, holds: roots.holds.len() });
        }
        Err(Error::Overtaken("this VM's backups keep changing, so nothing of it is freed"))
    }

    /// Or the damage that hides what a backup needs. That object may yet be put back.
    async fn mark(&self, roots: &Roots) -> Result<Result<Reached, String>> {
        let (mut reached, mut listed) = (Reached::default(), HashSet::new());
        for &id in &roots.backups {
            match damage_apart(self.manifest(id).await) {
                Ok(Ok(manifest)) => listed.extend(manifest.pages()),
                Ok(Err(damage)) | Err(Error::NotFound(damage)) => return Ok(Err(damage)),
                Err(error) => return Err(error),
            }
        }
        reached.objects.extend(&listed);
        for name in roots.holds.keys() {
            let Kept { backup, run, .. } = match damage_apart(self.get_root(name).await)? {
                Ok(Some(kept)) => kept,
                Ok(None) => return Ok(Err(format!("{name} is listed but missing"))),
                Err(damage) => return Ok(Err(damage)),
            };
            reached.objects.extend(backup.iter().flat_map(|it| it.pages()));
            reached.runs.extend(run);
        }
        let pages = Vec::from_iter(reached.objects.iter().copied());
        for (page, packs) in pages.iter().zip(self.packs_of(&pages).await?) {
            match packs {
                Ok(packs) => reached.objects.extend(packs.iter().map(|pack| pack.id)),
                Err(damage) if listed.contains(page) => return Ok(Err(damage)),
                // A hold that came too late to take anything over.
                Err(_) => {}
            }
        }
        Ok(Ok(reached))
    }
}
