//! Keeps a controller from using a catalog that may be empty or old.
//!
//! While the guard is closed, every read and commit fails as it would in an outage, which all calls
//! and all upkeep are built to sit out. While it is open, the backend checks with each request that
//! the catalog has not gone back behind this run's commits, and is still in the same era.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use baton_proto::admin::CatalogMark;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::failure::CatalogError;

/// How long a request waits for the nodes to vouch for the catalog, as they do soon after a start.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(1);

pub struct Guard {
    state: watch::Sender<Result<Pass, CatalogError>>,
    /// The latest mark of this controller's, in this process or an earlier one.
    mark: Mutex<Option<CatalogMark>>,
    file: File,
    /// A second copy of the mark, which is void after a reboot, or once its file has been replaced.
    bookmark: Option<File>,
    /// What that held at the start.
    remembered: Option<CatalogMark>,
}

/// Of a mark in a file. In the bookmark, the ids of the machine's boot and of the file follow.
const MARK_BYTES: usize = 24;

/// When the bookmark last changed, which no copy can keep, even in place. It follows the other mark.
type Seal = [[u8; 8]; 2];

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

fn read_mark(file: &File) -> Option<CatalogMark> {
    let mut words = [[0; 8]; MARK_BYTES / 8];
    file.read_exact_at(words.as_flattened_mut(), 0).ok()?;
    let [era, run, commits] = words.map(u64::from_le_bytes);
    (commits > 0).then_some(CatalogMark { era, run, commits })
}

/// What the catalog must still hold.
#[derive(Clone)]
pub struct Pass {
    /// The row of the [`Era`](super::rows::Era), byte for byte.
    pub era: Option<Vec<u8>>,
    pub run: u64,
}

/// Where the catalog counts a run's commits.
pub fn run_key(run: u64) -> String {
    format!("runs/{run:016x}")
}

impl Guard {
    /// It starts closed. The file must not be backed up and restored together with the catalog.
    pub fn new(path: &Path) -> io::Result<Self> {
        let file = open(path)?;
        File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;
        let state = watch::Sender::new(Err(CatalogError::Unconfirmed));
        Ok(Self {
            state,
            mark: Mutex::new(read_mark(&file)),
            file,
            bookmark: None,
            remembered: None,
        })
    }

    pub fn open_bookmark(&mut self, path: &Path) -> io::Result<()> {
        let (file, boot) = (open(path)?, fs::read_to_string(baton_daemon::BOOT_ID)?);
        let ids = boot + &baton_daemon::file_id(&file)?;
        if fs::read(path)?.get(MARK_BYTES..) != Some(ids.as_bytes()) {
            file.set_len(0)?;
            file.write_all_at(ids.as_bytes(), MARK_BYTES as u64)?;
        }
        (self.remembered, self.bookmark) = (read_mark(&file), Some(file));
        Ok(())
    }

    /// Whether the mark may have gone back with the catalog, before this process started. Release
    /// 0.2.0 kept no bookmark, so nothing tells an upgrade from the restore of one of its backups.
    pub fn may_be_restored(&self) -> bool {
        let mut kept = Seal::default();
        let is_sealed = self.file.read_exact_at(kept.as_flattened_mut(), MARK_BYTES as u64).is_ok()
            && self.seal() == Some(kept);
        self.remembered.is_none() || !is_sealed
    }

    fn seal(&self) -> Option<Seal> {
        let metadata = self.bookmark.as_ref()?.metadata().ok()?;
        Some([metadata.ctime(), metadata.ctime_nsec()].map(i64::to_le_bytes))
    }

    /// The last mark of an earlier process, unless the machine has rebooted since.
    pub fn remembered(&self) -> Option<CatalogMark> {
        self.remembered
    }

    pub fn mark(&self) -> Option<CatalogMark> {
        *self.mark.lock()
    }

    /// Why it is closed, if it is.
    pub fn check(&self) -> Result<(), CatalogError> {
        self.pass().map(drop)
    }

    pub fn close(&self, why: CatalogError) {
        self.state.send_replace(Err(why)).ok();
    }

    pub async fn opened(&self) {
        drop(self.state.subscribe().wait_for(Result::is_ok).await);
    }

    /// The pass is for a run whose first commit `mark` counts.
    pub(super) fn open(&self, pass: Pass, mark: CatalogMark) {
        self.save(&mut self.mark.lock(), mark);
        self.file.sync_data().ok();
        self.state.send_replace(Ok(pass)).ok();
    }

    pub(super) fn pass(&self) -> Result<Pass, CatalogError> {
        self.state.borrow().clone()
    }

    pub(super) async fn admit(&self) -> Result<u64, CatalogError> {
        if self.check() == Err(CatalogError::Unconfirmed) {
            let mut state = self.state.subscribe();
            let judged = state.wait_for(|it| !matches!(it, Err(CatalogError::Unconfirmed)));
            drop(tokio::time::timeout(CONFIRMATION_WAIT, judged).await);
        }
        Ok(self.pass()?.run)
    }

    /// The catalog now counts this many commits of that run.
    pub(super) fn note(&self, run: u64, commits: u64) {
        let mut mark = self.mark.lock();
        if let Some(last) = mark.filter(|last| last.run == run && last.commits < commits) {
            self.save(&mut mark, CatalogMark { commits, ..last });
        }
    }

    /// The catalog no longer holds what that run's pass says.
    pub(super) fn trip(&self, run: u64) -> CatalogError {
        self.state.send_if_modified(|state| {
            let is_current = state.as_ref().is_ok_and(|pass| pass.run == run);
            if is_current {
                *state = Err(CatalogError::Unconfirmed);
            }
            is_current
        });
        CatalogError::Unconfirmed
    }

    /// With no flush, and in place. A mark that a power cut sets back is only a weaker witness.
    fn save(&self, kept: &mut Option<CatalogMark>, mark: CatalogMark) {
        *kept = Some(mark);
        let words = [mark.era, mark.run, mark.commits].map(u64::to_le_bytes);
        if let Some(bookmark) = &self.bookmark {
            bookmark.write_all_at(words.as_flattened(), 0).ok();
        }
        let sealed = [&words[..], &self.seal().unwrap_or_default()].concat();
        self.file.write_all_at(sealed.as_flattened(), 0).ok();
    }
}
