//! Holds, which let backups, restores and sweeps run side by side with no lock.
//!
//! Manifests and holds are *roots*. A sweep deletes the objects that no root reaches. That is safe
//! however long it pauses, because such an object is never needed again:
//!
//! - A new root takes objects over only from another root, and counts only if that other is still
//!   there after the new one is stored.
//! - New objects are named by a run, which a hold keeps from before the first is stored. A run is
//!   taken over in the same way, and only from the hold that began it, since any other may have come too
//!   late. So one that has lost its last hold is never used again.
//!
//! Clocks decide only when a hold is given up. A backup that has lost its hold fails.

use serde::{Deserialize, Serialize};

use crate::page::RunId;
use crate::repository::HOLD;
use crate::seal::random;
use crate::{BackupId, Error, Manifest, Result, Vm};

/// Ends the name of a hold that is empty for want of room. Its backup does not expire. If that is
/// deleted all the same, nothing tells what it needs, and so all of the VM's objects are kept.
const BLANK: &str = ".blank";

/// The backup that a blank hold is for. `None` for any other name.
pub(crate) fn held_by_blank(name: &str) -> Option<BackupId> {
    name.strip_suffix(BLANK)?.rsplit_once('_')?.1.parse().ok()
}

/// What a hold keeps. Stored as JSON.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Kept {
    /// All that this reaches.
    pub backup: Option<Manifest>,
    /// All that is named by this.
    pub run: Option<RunId>,
    /// Another hold began that run.
    #[serde(default)]
    pub is_resumed: bool,
}

/// Until it is released or given up, what it keeps is not swept.
#[must_use]
pub struct Hold {
    vm: Vm,
    /// A reader that may not write has none.
    name: Option<String>,
}

impl Hold {
    /// `None` if one of the roots that it takes over from has gone.
    pub(crate) async fn take_over(
        vm: &Vm,
        holder: &str,
        kept: &Kept,
        from: &[String],
    ) -> Result<Option<Self>> {
        let name = format!("{holder}.{}{HOLD}", hex::encode(random::<8>()));
        vm.put_root(&name, kept).await?;
        Self { vm: vm.clone(), name: Some(name) }.if_in_time(from).await
    }

    async fn if_in_time(self, from: &[String]) -> Result<Option<Self>> {
        for root in from {
            if !self.vm.has_root(root).await? {
                self.release().await;
                return Ok(None);
            }
        }
        Ok(Some(self))
    }

    pub(crate) fn name(&self) -> String {
        self.name.clone().expect("a writer's hold is stored")
    }

    /// If this fails, a later sweep gives the hold up.
    pub async fn release(self) {
        if let Some(name) = &self.name {
            drop(self.vm.delete_root(name).await);
        }
    }

    /// Leaves it in place, and releases all others of this holder. A blank one keeps too much to stay.
    pub async fn keep_alone(self, holder: &str) {
        if self.name.as_ref().is_some_and(|it| it.ends_with(BLANK)) {
            return self.release().await;
        }
        for name in self.vm.holds_of(holder).await.unwrap_or_default() {
            if self.name.as_ref().is_some_and(|own| *own != name) {
                drop(self.vm.delete_root(&name).await);
            }
        }
    }
}

impl Vm {
    /// Keeps a backup readable, even if it is deleted. Where nothing can be written there is no
    /// hold, and a read of a backup that is pruned meanwhile fails.
    pub async fn hold(&self, id: BackupId, holder: &str) -> Result<(Manifest, Hold)> {
        let manifest = self.manifest(id).await?;
        let kept = Kept { backup: Some(manifest.clone()), ..Kept::default() };
        let hold = match Hold::take_over(self, holder, &kept, &[id.to_string()]).await {
            Ok(hold) => hold,
            Err(_) => {
                let name = format!("{holder}.{}_{id}{BLANK}", hex::encode(random::<8>()));
                let name = self.put_empty_root(&name).await.ok().map(|()| name);
                Hold { vm: self.clone(), name }.if_in_time(&[id.to_string()]).await?
            }
        };
        let gone = || Error::NotFound(format!("backup {id} has just been deleted"));
        Ok((manifest, hold.ok_or_else(gone)?))
    }

    /// A backup that is listed, or that this holder still keeps.
    pub async fn find_held(&self, id: BackupId, holder: &str) -> Result<Option<Manifest>> {
        match (
            self.held_by(holder).await?.into_iter().find(|it| it.id == id),
            self.manifest(id).await,
        ) {
            (Some(manifest), _) | (_, Ok(manifest)) => Ok(Some(manifest)),
            (_, Err(Error::NotFound(_) | Error::Damaged { .. })) => Ok(None),
            (_, Err(error)) => Err(error),
        }
    }

    pub async fn held_by(&self, holder: &str) -> Result<Vec<Manifest>> {
        Ok(self.kept_by(holder).await?.into_iter().filter_map(|(_, it)| it.backup).collect())
    }

    /// That holder's holds that can be read, by name.
    pub(crate) async fn kept_by(&self, holder: &str) -> Result<Vec<(String, Kept)>> {
        let mut holds = Vec::new();
        for name in self.holds_of(holder).await? {
            match self.get_root(&name).await {
                Ok(None) | Err(Error::Damaged { .. } | Error::Unreadable { .. }) => {}
                Ok(Some(kept)) => holds.push((name, kept)),
                Err(error) => return Err(error),
            }
        }
        Ok(holds)
    }

    /// One that is missed is only not made use of, or is left for a sweep to give up.
    async fn holds_of(&self, holder: &str) -> Result<Vec<String>> {
        let prefix = format!("{holder}.");
        Ok(self.holds_in_sight().await?.into_iter().filter(|it| it.starts_with(&prefix)).collect())
    }
}
