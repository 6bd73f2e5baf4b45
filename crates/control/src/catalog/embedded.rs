//! The catalog in a local file, on redb, for a cluster with one controller.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};
use tokio::sync::mpsc;

use super::backend::{Backend, CatalogError, Queued, Swap, Value, answer_all, enqueue};
use super::guard::{Guard, run_key};

const ROWS: TableDefinition<&str, &[u8]> = TableDefinition::new("rows");
const CACHE_BYTES: usize = 256 << 20;
const BATCH_MAX: usize = 1024;
/// The disk may be a node's too. So under load a commit is followed by a rest of this many times
/// its length, in which swaps gather to share pages and a flush. That also paces the calls behind
/// them.
const REST_RATIO: u32 = 4;
const REST_MAX: Duration = Duration::from_millis(30);
const REOPEN_PAUSE: Duration = Duration::from_millis(500);

pub struct Embedded {
    file: Arc<Reopening>,
    swaps: mpsc::Sender<Queued<Swap, bool>>,
}

/// redb refuses everything after one I/O error, as from a full disk, until it is opened again.
struct Reopening {
    path: PathBuf,
    /// Or why it is closed.
    database: Mutex<Result<Arc<Database>, CatalogError>>,
    guard: OnceLock<Arc<Guard>>,
}

impl Embedded {
    pub fn open(path: &Path) -> Result<Self, CatalogError> {
        let path = std::path::absolute(path).map_err(CatalogError::unavailable)?;
        let database = create(&path).and_then(|()| open(&path));
        let database = Mutex::new(Ok(database.map_err(CatalogError::unavailable)?));
        Self::start(Arc::new(Reopening { path, database, guard: OnceLock::new() }), None)
    }

    fn start(file: Arc<Reopening>, guard: Option<Arc<Guard>>) -> Result<Self, CatalogError> {
        let (swaps, queue) = mpsc::channel(BATCH_MAX);
        let writer = file.clone();
        std::thread::Builder::new()
            .name("catalog".into())
            .spawn(move || commit_in_groups(&writer, guard.as_deref(), queue))
            .map_err(CatalogError::unavailable)?;
        Ok(Self { file, swaps })
    }

    /// Reads come from memory, and are too short to be worth another thread.
    fn read<T>(
        &self,
        read: impl FnOnce(
            redb::ReadOnlyTable<&'static str, &'static [u8]>,
        ) -> Result<T, redb::StorageError>,
    ) -> Result<T, CatalogError> {
        self.file.with(|database| Ok(read(database.begin_read()?.open_table(ROWS)?)?))
    }
}

impl Reopening {
    fn with<T>(
        self: &Arc<Self>,
        work: impl FnOnce(&Database) -> Result<T, redb::Error>,
    ) -> Result<T, CatalogError> {
        let database = self.database.lock().clone()?;
        work(&database).map_err(CatalogError::unavailable).inspect_err(|error| {
            let mut current = self.database.lock();
            if current.as_ref().is_ok_and(|it| Arc::ptr_eq(it, &database)) {
                let file = Arc::downgrade(self);
                // With no thread to spare, the next error tries again.
                if std::thread::Builder::new().spawn(move || Self::reopen(&file)).is_ok() {
                    tracing::error!(%error, "the catalog's file has failed, and will be opened again");
                    *current = Err(error.clone());
                }
            }
        })
    }

    fn reopen(file: &Weak<Self>) {
        loop {
            std::thread::sleep(REOPEN_PAUSE);
            let Some(file) = file.upgrade() else { return };
            let Ok(database) = open(&file.path) else { continue };
            // It may have gone back while it was closed, so it is judged as after a start.
            if let Some(guard) = file.guard.get()
                && let Ok(pass) = guard.pass()
            {
                guard.trip(pass.run);
            }
            *file.database.lock() = Ok(database);
            return;
        }
    }
}

/// Reads one value from a copy in memory, since redb writes to a file that it opens after a crash.
pub fn peek(path: &Path, key: &str) -> Result<Option<Value>, redb::Error> {
    let (bytes, copy) = (fs::read(path)?, redb::backends::InMemoryBackend::new());
    copy.set_len(bytes.len() as u64)?;
    copy.write(0, &bytes)?;
    drop(bytes);
    let database = Database::builder().set_cache_size(0).create_with_backend(copy)?;
    let table = database.begin_read()?.open_table(ROWS)?;
    Ok(table.get(key)?.map(|it| it.value().to_vec()))
}

/// A new file gets its name once it is whole, since redb refuses one whose creation was cut short.
fn create(path: &Path) -> Result<(), redb::Error> {
    if !path.try_exists()? || path.metadata()?.len() == 0 {
        let draft = path.with_added_extension("new");
        fs::remove_file(&draft).ok();
        Database::create(&draft)?.close()?;
        fs::rename(&draft, path)?;
    }
    // Even if it exists: an earlier process may have died just before this.
    Ok(File::open(path.with_file_name(""))?.sync_all()?)
}

/// Its commit makes durable whatever a failed one has left visible.
fn open(path: &Path) -> Result<Arc<Database>, redb::Error> {
    let database = Database::builder().set_cache_size(CACHE_BYTES).open(path)?;
    commit(&database, &[], None)?;
    Ok(Arc::new(database))
}

#[async_trait::async_trait]
impl Backend for Embedded {
    async fn get(&self, key: String) -> Result<Option<Value>, CatalogError> {
        self.read(|table| Ok(table.get(key.as_str())?.map(|value| value.value().to_vec())))
    }

    async fn range(&self, keys: Range<String>, limit: usize) -> Result<Vec<Value>, CatalogError> {
        self.read(|table| {
            let rows = table.range(keys.start.as_str()..keys.end.as_str())?;
            rows.take(limit).map(|row| Ok(row?.1.value().to_vec())).collect()
        })
    }

    async fn swap(&self, swap: Swap) -> Result<bool, CatalogError> {
        enqueue(&self.swaps, swap).await
    }

    /// The file can't change while it is open, so there is only the counting to do.
    fn guarded(&self, guard: Arc<Guard>) -> Result<Arc<dyn Backend>, CatalogError> {
        self.file.guard.get_or_init(|| guard.clone());
        Ok(Arc::new(Self::start(self.file.clone(), Some(guard))?))
    }

    async fn count(&self, key: String) -> Result<u64, CatalogError> {
        self.read(|table| count(&table, &key))
    }
}

fn commit_in_groups(
    file: &Arc<Reopening>,
    guard: Option<&Guard>,
    mut queue: mpsc::Receiver<Queued<Swap, bool>>,
) {
    let mut batch = Vec::new();
    while queue.blocking_recv_many(&mut batch, BATCH_MAX) > 0 {
        let start = Instant::now();
        let outcomes = guard.map(Guard::pass).transpose().and_then(|pass| {
            let run = pass.map(|pass| pass.run);
            let (outcomes, commits) = file.with(|database| commit(database, &batch, run))?;
            guard.zip(run).into_iter().for_each(|(guard, run)| guard.note(run, commits));
            Ok(outcomes)
        });
        let was_shared = batch.len() > 1;
        answer_all(std::mem::take(&mut batch), outcomes);
        if was_shared {
            std::thread::sleep(REST_MAX.min(REST_RATIO * start.elapsed()));
        }
    }
}

/// Returns each swap's outcome, and the run's count.
fn commit(
    database: &Database,
    batch: &[Queued<Swap, bool>],
    run: Option<u64>,
) -> Result<(Vec<bool>, u64), redb::Error> {
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(ROWS)?;
    let outcomes = batch.iter().map(|swap| apply(&mut table, &swap.question));
    let outcomes = outcomes.collect::<Result<_, _>>()?;
    let mut commits = 0;
    if let Some(key) = run.map(run_key) {
        commits = count(&table, &key)? + 1;
        table.insert(key.as_str(), commits.to_string().as_bytes())?;
    }
    drop(table);
    transaction.commit()?;
    Ok((outcomes, commits))
}

fn count(
    table: &impl ReadableTable<&'static str, &'static [u8]>,
    key: &str,
) -> Result<u64, redb::StorageError> {
    let parse = |digits: &[u8]| str::from_utf8(digits).ok()?.parse().ok();
    Ok(table.get(key)?.and_then(|found| parse(found.value())).unwrap_or(0))
}

fn apply(table: &mut redb::Table<&str, &[u8]>, swap: &Swap) -> Result<bool, redb::StorageError> {
    for (key, expected) in &swap.expected {
        if table.get(key.as_str())?.as_ref().map(|found| found.value()) != expected.as_deref() {
            return Ok(false);
        }
    }
    for (key, value) in &swap.writes {
        match value {
            Some(value) => table.insert(key.as_str(), value.as_slice())?,
            None => table.remove(key.as_str())?,
        };
    }
    Ok(true)
}
