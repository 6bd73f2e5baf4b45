//! The catalog in a local file, on redb, for a cluster with one controller.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use tokio::sync::mpsc;

use super::backend::{Backend, CatalogError, Queued, Swap, Value, answer_all, enqueue};

const ROWS: TableDefinition<&str, &[u8]> = TableDefinition::new("rows");
const CACHE_BYTES: usize = 256 << 20;
const BATCH_MAX: usize = 1024;
/// The disk may be a node's too. So under load a commit is followed by a rest of this many times
/// its length, in which swaps gather to share pages and a flush. That also paces the calls behind
/// them.
const REST_RATIO: u32 = 4;
const REST_MAX: Duration = Duration::from_millis(30);

pub struct Embedded {
    database: Arc<Database>,
    swaps: mpsc::Sender<Queued<Swap, bool>>,
}

impl Embedded {
    pub fn open(file: &Path) -> Result<Self, CatalogError> {
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(file);
        let database = Arc::new(database.map_err(CatalogError::unavailable)?);
        commit(&database, &[]).map_err(CatalogError::unavailable)?;
        let (swaps, queue) = mpsc::channel(BATCH_MAX);
        let writer = database.clone();
        std::thread::Builder::new()
            .name("catalog".into())
            .spawn(move || commit_in_groups(&writer, queue))
            .map_err(CatalogError::unavailable)?;
        Ok(Self { database, swaps })
    }

    /// Reads come from memory, and are too short to be worth another thread.
    fn read<T>(
        &self,
        read: impl FnOnce(redb::ReadOnlyTable<&str, &[u8]>) -> Result<T, redb::StorageError>,
    ) -> Result<T, CatalogError> {
        let snapshot = self.database.begin_read().map_err(CatalogError::unavailable)?;
        let table = snapshot.open_table(ROWS).map_err(CatalogError::unavailable)?;
        read(table).map_err(CatalogError::unavailable)
    }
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
}

fn commit_in_groups(database: &Database, mut queue: mpsc::Receiver<Queued<Swap, bool>>) {
    let mut batch = Vec::new();
    while queue.blocking_recv_many(&mut batch, BATCH_MAX) > 0 {
        let start = Instant::now();
        let outcomes = commit(database, &batch).map_err(CatalogError::unavailable);
        let was_shared = batch.len() > 1;
        answer_all(std::mem::take(&mut batch), outcomes);
        if was_shared {
            std::thread::sleep(REST_MAX.min(REST_RATIO * start.elapsed()));
        }
    }
}

fn commit(database: &Database, batch: &[Queued<Swap, bool>]) -> Result<Vec<bool>, redb::Error> {
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(ROWS)?;
    let outcomes = batch.iter().map(|swap| apply(&mut table, &swap.question));
    let outcomes = outcomes.collect::<Result<_, _>>()?;
    drop(table);
    transaction.commit()?;
    Ok(outcomes)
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
