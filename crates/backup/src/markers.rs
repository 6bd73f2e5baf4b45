//! The dates of backups, as release 0.3.0 has corrected them.
//!
//! It gave a backup whose clock was ahead an empty marker, `ID_MILLISECOND_RANK.misdated`, by which that
//! sorts just before the next. Later releases record a [descent](crate::descent) instead.

use std::collections::BTreeSet;

use crate::repository::Roots;
use crate::write::HOLDER;
use crate::{BackupId, Result, Vm};

const MISDATED: &str = ".misdated";

/// Where a backup sorts by date: a time in milliseconds, a rank among those marked at that time, and its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place(i64, usize, BackupId);

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Markers(BTreeSet<Place>);

impl Place {
    /// `None` for any name that is not a marker's.
    pub fn of_marker(name: &str) -> Option<Self> {
        let (id, place) = name.strip_suffix(MISDATED)?.split_once('_')?;
        let (time, rank) = place.split_once('_')?;
        Some(Self(time.parse().ok()?, rank.parse().ok()?, id.parse().ok()?))
    }

    pub fn time_ms(self) -> i64 {
        self.0
    }
}

impl Markers {
    pub fn insert(&mut self, marker: Place) {
        self.0.insert(marker);
    }

    pub fn place(&self, id: BackupId) -> Place {
        let dated = Place(id.instant().as_millisecond(), usize::MAX, id);
        self.0.iter().copied().filter(|it| it.2 == id).fold(dated, Ord::min)
    }
}

impl Vm {
    pub(crate) async fn delete_needless_markers(&self, roots: &Roots) -> Result<()> {
        // A running backup may have stored its marker, and not yet its manifest.
        if roots.holds.keys().any(|it| it.starts_with(HOLDER)) {
            return Ok(());
        }
        // A standby may be as of a deleted backup, whose date would make the newest seem older.
        let newest = roots.backups.iter().map(|&id| roots.markers.place(id)).max();
        let is_needed = |id| roots.backups.contains(&id) || newest.is_some_and(|it| it.2 < id);
        for Place(time, rank, id) in roots.markers.0.iter().filter(|it| !is_needed(it.2)) {
            self.delete_root(&format!("{id}_{time}_{rank}{MISDATED}")).await?;
        }
        Ok(())
    }
}
