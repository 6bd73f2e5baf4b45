//! Freeing what no backup needs.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use crate::error::MISSING;
use crate::hold::{Kept, held_by_blank};
use crate::page::{ObjectId, RunId};
use crate::read::damage_apart;
use crate::repository::{Roots, Stored};
use crate::{Error, Result, Vm};

/// Longer than any backup or restore takes.
pub const ABANDON_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);
const TRIES: usize = 8;

#[derive(Debug, Default)]
pub struct Swept {
    pub freed_bytes: u64,
    /// Deleted too, but the bucket has versioning, and keeps them until its lifecycle rule ends that.
    pub noncurrent_bytes: u64,
    pub kept_bytes: u64,
    /// Those of standbys, and of backups and restores that are running or were cut short.
    pub holds: usize,
    /// While there is one, nothing is freed.
    pub damaged_holds: Vec<String>,
}

#[derive(Default)]
struct Reached {
    objects: HashSet<ObjectId>,
    runs: HashSet<RunId>,
    is_all: bool,
    damaged_holds: Vec<String>,
}

impl Reached {
    fn contains(&self, id: &ObjectId) -> bool {
        self.is_all || self.objects.contains(id) || self.runs.contains(&id.0)
    }
}

impl Vm {
    /// Deletes the pages and packs that no [root](crate::hold) reaches. Holds that are older than
    /// `abandon_after` are given up first.
    pub async fn sweep(&self, abandon_after: Duration) -> Result<Swept> {
        for (hold, made) in self.roots().await?.holds {
            if made.is_some_and(|it| it.elapsed().unwrap_or_default() >= abandon_after) {
                self.anchor().await;
                self.delete_root(&hold).await?;
            }
        }
        // Before the roots, so that the hold of whoever stored each of these is seen.
        let objects = self.objects().await?;
        let mut roots = self.roots().await?;
        for _ in 0..TRIES {
            let reached = self.mark(&roots, &objects).await?;
            // If a root has handed over to another meanwhile, both may have been missed.
            let again = self.roots().await?;
            if std::mem::replace(&mut roots, again) != roots {
                continue;
            }
            if !objects.is_empty() && roots.is_empty() {
                // As with the label: the folder is seen, and then found empty once more.
                self.check_folder_of_roots(&roots).await?;
                if self.roots().await? != roots {
                    continue;
                }
            }
            let sign = "and so nothing of this VM is freed. Delete the backups that `baton backup verify` names";
            let reached = reached.map_err(|damage| Error::damaged(damage + ",", sign))?;
            let (kept, freed): (Vec<_>, Vec<_>) =
                objects.into_iter().partition(|(id, _)| reached.contains(id));
            let [kept_bytes, deleted_bytes] =
                [&kept, &freed].map(|it| it.iter().map(|it| it.1.bytes()).sum());
            let noncurrent_bytes = match freed.first() {
                Some(&(id, _)) if self.outlasts_deletion(id).await => deleted_bytes,
                _ => 0,
            };
            self.delete_objects(freed).await?;
            self.delete_needless_markers(&roots).await?;
            return Ok(Swept {
                freed_bytes: deleted_bytes - noncurrent_bytes,
                noncurrent_bytes,
                kept_bytes,
                holds: roots.holds.len(),
                damaged_holds: reached.damaged_holds,
            });
        }
        Err(Error::Overtaken("this VM's backups keep changing, so nothing of it is freed"))
    }

    /// Or the damage that hides what a backup needs. That object may yet be put back.
    async fn mark(
        &self,
        roots: &Roots,
        stored: &HashMap<ObjectId, Stored>,
    ) -> Result<Result<Reached, String>> {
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
            if let Some(id) = held_by_blank(name) {
                reached.is_all |= !roots.backups.contains(&id);
                continue;
            }
            let Kept { backup, run, .. } = match damage_apart(self.get_root(name).await)? {
                Ok(Some(kept)) => kept,
                Ok(None) => return Ok(Err(format!("{name} is listed but missing"))),
                // Nothing tells what it keeps, until it is released or given up.
                Err(_) => {
                    reached.is_all = true;
                    reached.damaged_holds.push(name.clone());
                    continue;
                }
            };
            reached.objects.extend(backup.iter().flat_map(|it| it.pages()));
            reached.runs.extend(run);
        }
        let pages = Vec::from_iter(reached.objects.iter().copied());
        for (page, packs) in pages.iter().zip(self.packs_of(&pages).await?) {
            match packs {
                Ok(packs) => reached.objects.extend(packs.iter().map(|pack| pack.id)),
                Err(damage) if listed.contains(page) => return Ok(Err(damage)),
                // The listing has it, so the storage may have been away.
                Err(damage) if damage.ends_with(MISSING) && stored.contains_key(page) => {
                    reached.is_all = true
                }
                // A hold that came too late to take anything over.
                Err(_) => {}
            }
        }
        Ok(Ok(reached))
    }
}
