//! The order of a VM's backups.
//!
//! It is that of their dates, unless a clock was wrong. Those that were listed before a snapshot was
//! taken are older than it, whatever their dates say. Each such one with a later date gets an empty
//! marker, `ID_MILLISECOND_RANK.misdated`, by which it sorts just before that snapshot.

use std::cmp::Ordering;

use crate::repository::Roots;
use crate::write::HOLDER;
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

/// What is known of a snapshot that was taken some time before its backup.
#[derive(Default)]
pub struct Late {
    /// The identities of the volumes that have since taken the names of its own.
    pub successors: Vec<String>,
}

impl Late {
    /// When another backup's snapshot was taken, compared with the new one's, if that can be told.
    /// `passed` are those after it that were found not to be earlier.
    fn compare(&self, other: &Manifest, new: &Manifest, passed: &[Manifest]) -> Option<Ordering> {
        let mut same = passed.iter().filter(|it| it.shares_a_volume_with(new)).chain([new]);
        let is_followed = same.any(|it| it.follows(other.id));
        // Release 0.2.0 recorded no identities, and `follows` names only one of its backups.
        let is_between = passed.last().is_some_and(|later| {
            (new.origin.id + 1..=later.origin.id).contains(&other.origin.id)
                && other
                    .disks
                    .iter()
                    .any(|it| it.identity.is_none() && new.disk(&it.volume).is_some())
        });
        if other.shares_a_volume_with(new)
            || other.origin == new.origin
            || is_followed
            || is_between
        {
            // One volume's snapshots are numbered in order.
            return Some(other.origin.id.cmp(&new.origin.id));
        }
        let mut identities = other.disks.iter().flat_map(|it| &it.identity);
        identities.any(|it| self.successors.contains(it)).then_some(Ordering::Greater)
    }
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

    /// Sees that a backup of an old snapshot, and any other of that snapshot, sorts before those of
    /// later ones. It need not be listed yet.
    pub(crate) async fn put_before_later(&self, new: &Manifest, late: &Late) -> Result<()> {
        let (roots, mut twins) = (self.roots().await?, vec![new.id]);
        let own = roots.place(new.id);
        let (mut place, mut passed) = (own.0, Vec::new());
        for id in roots.in_order().into_iter().rev().skip_while(|&id| roots.place(id) >= own) {
            let Some(backup) = self.readable(id).await? else { continue };
            match late.compare(&backup, new, &passed) {
                Some(Ordering::Less) => break,
                Some(Ordering::Equal) => {
                    place = place.min(roots.place(id).0);
                    twins.push(id);
                }
                Some(Ordering::Greater) => {
                    place = match roots.place(id).0 {
                        (time, 0) => (time - 1, usize::MAX),
                        (time, rank) => (time, rank - 1),
                    };
                }
                None => continue,
            }
            passed.push(backup);
        }
        for id in twins.into_iter().rev().filter(|&id| roots.place(id).0 > place) {
            self.put_empty_root(&marker(id, place)).await?;
        }
        Ok(())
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
        // A running backup may have stored its marker, and not yet its manifest.
        if roots.holds.keys().any(|it| it.starts_with(HOLDER)) {
            return Ok(());
        }
        // A standby may be as of a deleted backup, whose date would make the newest seem older.
        let newest = roots.in_order().pop();
        let is_needed = |id| roots.backups.contains(&id) || newest.is_some_and(|it| it < id);
        for &(id, place) in roots.markers.iter().filter(|it| !is_needed(it.0)) {
            self.delete_root(&marker(id, place)).await?;
        }
        Ok(())
    }
}
