//! The catalog's marks that this node has flushed for the controllers, which show a catalog to be older
//! than a call that it has answered.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use baton_proto::admin::{CatalogMark, CommandError, Done};

use crate::drives::ballast;

const FILE: &str = "catalog-marks";
/// Marks of different runs have no order, so one is kept for each of the latest. It is well above the
/// number of controllers.
const RUNS_MAX: usize = 32;

/// A handle that the uplink shares with the thread which waits for the disk.
#[derive(Clone)]
pub struct CatalogMarks {
    data: PathBuf,
    /// The latest is last.
    flushed: Arc<Mutex<Vec<CatalogMark>>>,
}

impl CatalogMarks {
    pub fn open(data: &Path) -> Self {
        let flushed = ballast::read_summed(&data.join(FILE)).unwrap_or_default();
        Self { data: data.into(), flushed: Arc::new(Mutex::new(flushed)) }
    }

    pub fn list(&self) -> Vec<CatalogMark> {
        self.flushed().clone()
    }

    /// It waits for the disk. Only one thread may call it.
    pub fn flush(&self, mut new: CatalogMark) -> Result<Done, CommandError> {
        let mut marks = self.list();
        for earlier in marks.extract_if(.., |it| it.run == new.run) {
            new.commits = new.commits.max(earlier.commits);
        }
        marks.drain(..marks.len().saturating_sub(RUNS_MAX - 1));
        marks.push(new);
        ballast::save_summed(&self.data, &self.data.join(FILE), &marks)
            .map_err(|error| CommandError::Failed(format!("it can't save a mark: {error}")))?;
        *self.flushed() = marks;
        Ok(Done::Ok)
    }

    fn flushed(&self) -> MutexGuard<'_, Vec<CatalogMark>> {
        self.flushed.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_outlasts_a_late_one_and_those_of_other_controllers() {
        let data = tempfile::tempdir().unwrap();
        let mark = |run, commits| CatalogMark { era: 0, run, commits };
        let marks = CatalogMarks::open(data.path());
        let others = (0..2 * RUNS_MAX as u64).map(|commits| mark(2, commits));
        for it in [mark(1, 9), mark(1, 7)].into_iter().chain(others).chain([mark(2, 99)]) {
            marks.flush(it).unwrap();
        }
        assert_eq!(CatalogMarks::open(data.path()).list(), [mark(1, 9), mark(2, 99)]);
    }

    #[test]
    fn the_saved_marks_match_the_samples() {
        let mark = CatalogMark { era: 1, run: 2, commits: 3 };
        baton_samples::archive(
            FILE,
            |data| _ = CatalogMarks::open(data).flush(mark).unwrap(),
            |data, _| assert_eq!(CatalogMarks::open(data).list(), [mark]),
        );
    }
}
