//! The catalog as a witness: how far each disk was once seen to have flushed.

use std::collections::HashMap;

use baton_proto::{DiskId, Mark};
use futures_util::future::join_all;
use parking_lot::Mutex;

use crate::catalog::rows::{WRITES_MAX, Witnessed};
use crate::catalog::{Catalog, CatalogError};

pub struct Marks {
    catalog: Catalog,
    seen: Mutex<HashMap<DiskId, Seen>>,
}

struct Seen {
    mark: Mark,
    is_saved: bool,
}

impl Marks {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, seen: Mutex::default() }
    }

    pub fn note(&self, disk: DiskId, mark: Mark) {
        let mut seen = self.seen.lock();
        if seen.get(&disk).is_none_or(|last| last.mark.height() < mark.height()) {
            seen.insert(disk, Seen { mark, is_saved: false });
        }
    }

    /// The answer must be no lower than any mark that any controller has saved. So without the
    /// catalog there is no answer.
    pub async fn highest(&self, disk: DiskId) -> Result<Option<Mark>, CatalogError> {
        let saved = self.catalog.get::<Witnessed>(&disk.to_string()).await?.map(|row| row.mark);
        let seen = self.seen.lock().get(&disk).map(|seen| seen.mark);
        Ok(seen.into_iter().chain(saved).max_by_key(Mark::height))
    }

    /// Saves the marks that have risen. Those that it can't are left for the next time.
    pub async fn save(&self) {
        let unsaved = |(&disk, seen): (_, &Seen)| (!seen.is_saved).then_some((disk, seen.mark));
        let unsaved: Vec<_> = self.seen.lock().iter().filter_map(unsaved).collect();
        join_all(unsaved.chunks(WRITES_MAX).map(|marks| self.save_together(marks))).await;
    }

    async fn save_together(&self, marks: &[(DiskId, Mark)]) -> Result<(), CatalogError> {
        let mut transaction = self.catalog.transaction();
        let keys: Vec<_> = marks.iter().map(|(disk, _)| disk.to_string()).collect();
        let saved = transaction.get_each::<Witnessed>(&keys).await?;
        for (&(disk, mark), saved) in marks.iter().zip(saved) {
            if saved.is_none_or(|saved| saved.mark.height() < mark.height()) {
                transaction.put(&Witnessed { disk, mark });
            }
        }
        // Every controller hears of each mark, so another may have saved them all already.
        if transaction.has_writes() {
            transaction.commit().await?;
        }
        let mut seen = self.seen.lock();
        for (disk, mark) in marks {
            seen.entry(*disk).and_modify(|seen| seen.is_saved = seen.mark == *mark);
        }
        Ok(())
    }
}
