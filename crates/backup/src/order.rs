//! The order of a VM's backups.
//!
//! It is that of their dates, unless a clock was wrong. Those that were listed before a snapshot was
//! taken are older than it, whatever their dates say. Each such one with a later date gets an empty
//! marker, `ID_MILLISECOND_RANK.misdated`, by which it sorts just before that snapshot.

use crate::repository::Roots;
use crate::{BackupId, Manifest, Origin, Result, Vm};

const MISDATED: &str = ".misdated";

/// A time in milliseconds, and a rank among those that were marked at that time.
pub(crate) type Place = (i64, usize);

/// `None` for any name that is not a marker's.
pub(crate) fn marked(name: &str) -> Option<(BackupId, Place)> {
    let (id, place) = name.strip_suffix(MISDATED)?.split_once('_')?;
    let (time, rank) = place.split_once('_')?;
    Some((id.parse().ok()?, (time.parse().ok()?, rank.parse().ok()?)))
}

impl Roots {
    pub(crate) fn place(&self, id: BackupId) -> (Place, BackupId) {
        let markers = self.markers.iter().filter(|it| it.0 == id).map(|it| it.1);
        (markers.fold((id.instant().as_millisecond(), usize::MAX), Ord::min), id)
    }

    pub(crate) fn in_order(&self) -> Vec<BackupId> {
        let mut ids = Vec::from_iter(self.backups.iter().copied());
        ids.sort_by_cached_key(|&id| self.place(id));
        ids
    }
}

fn marker(id: BackupId, (time, rank): Place) -> String {
    format!("{id}_{time}_{rank}{MISDATED}")
}

impl Vm {
    /// Sees that these backups, which were listed before the snapshot was taken, sort before its own.
    /// Returns those that did not.
    pub async fn put_before(
        &self,
        earlier: &[BackupId],
        snapshot: &Origin,
    ) -> Result<Vec<BackupId>> {
        let time = BackupId::new(&snapshot.created)?.instant().as_millisecond();
        let roots = self.roots().await?;
        let mut misdated = roots.in_order();
        misdated.retain(|id| roots.place(*id).0.0 > time && earlier.contains(id));
        // The oldest first, so that they stay in order if this is cut short.
        for (rank, &id) in misdated.iter().enumerate() {
            self.put_empty_root(&marker(id, (time, rank))).await?;
        }
        Ok(misdated)
    }

    /// Sees that a backup of an old snapshot sorts before those of its volumes' later snapshots.
    pub async fn put_before_later(&self, new: &Manifest) -> Result<()> {
        let (roots, mut first_later) = (self.roots().await?, None);
        for id in roots.in_order().into_iter().rev().skip_while(|id| *id != new.id).skip(1) {
            match self.readable(id).await?.filter(|it| it.shares_a_volume_with(new)) {
                Some(backup) if backup.origin.id > new.origin.id => first_later = Some(id),
                Some(backup) if backup.origin.id < new.origin.id => break,
                _ => {}
            }
        }
        let place = match first_later.map(|id| roots.place(id).0) {
            Some((time, 0)) => (time - 1, usize::MAX),
            Some((time, rank)) => (time, rank - 1),
            None => return Ok(()),
        };
        self.put_empty_root(&marker(new.id, place)).await
    }

    pub async fn dated_after(&self, snapshot: &Origin) -> Result<Vec<BackupId>> {
        let instant = BackupId::new(&snapshot.created)?.instant();
        Ok(self.backups().await?.into_iter().filter(|it| it.instant() > instant).collect())
    }

    pub async fn is_before(&self, one: BackupId, other: BackupId) -> Result<bool> {
        let roots = self.roots().await?;
        Ok(roots.place(one) < roots.place(other))
    }

    pub(crate) async fn delete_needless_markers(&self, roots: &Roots) -> Result<()> {
        for &(id, place) in roots.markers.iter().filter(|it| !roots.backups.contains(&it.0)) {
            self.delete_root(&marker(id, place)).await?;
        }
        Ok(())
    }
}
