//! The catalog: typed rows over a key-value store with compare-and-swap. No VM's I/O waits
//! for it.

mod backend;
pub mod counter;
mod embedded;
mod etcd;
mod filling;
mod grpc;
mod guard;
pub mod rewrite;
pub mod rows;
#[cfg(test)]
mod scale;
mod signposts;
mod stamp;
#[cfg(test)]
mod tests;
mod vacancies;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use baton_proto::VolumeId;
use baton_proto::admin::CatalogMark;
use futures_util::future::try_join_all;

pub use backend::CatalogError;
pub use backend::Member;
use backend::{Backend, Swap, Value};
pub use guard::Guard;
use guard::{Pass, run_key};
pub use rows::Row;
use rows::{Era, Volume, VolumeName};

use crate::failure::{CONTENDED, Failure, known};

const PAGE_ROWS: usize = 1000;

#[derive(Clone)]
pub struct Catalog {
    backend: Arc<dyn Backend>,
    /// With the backend that is not behind it.
    guard: Option<(Arc<Guard>, Arc<dyn Backend>)>,
}

impl Catalog {
    pub fn embedded(file: &Path) -> Result<Self, CatalogError> {
        Ok(Self { backend: Arc::new(embedded::Embedded::open(file)?), guard: None })
    }

    /// That of an embedded catalog, if it has one that can be read. The file is left as it is.
    pub fn version_in(file: &Path) -> Option<baton_proto::Version> {
        let value = embedded::peek(file, &path::<rows::Format>("")).ok()??;
        decode(&value).ok().map(|rows::Format(version)| version)
    }

    /// Clusters that share one etcd keep apart by their `namespace`.
    pub fn etcd(urls: &[String], namespace: &str, tls: rustls::ClientConfig) -> Self {
        Self { backend: Arc::new(etcd::Etcd::new(urls, namespace, tls)), guard: None }
    }

    /// A catalog that answers only while the guard is open.
    pub fn guarded(self, guard: Arc<Guard>) -> Result<Self, CatalogError> {
        let backend = self.backend.guarded(guard.clone())?;
        Ok(Self { backend, guard: Some((guard, self.backend)) })
    }

    /// Panics if it is not guarded.
    pub fn guard(&self) -> &Arc<Guard> {
        &self.guard.as_ref().expect("the catalog is guarded").0
    }

    /// The same rows, even if they are old.
    pub fn unguarded(&self) -> Self {
        let backend = self.guard.as_ref().map_or(&self.backend, |(_, backend)| backend).clone();
        Self { backend, guard: None }
    }

    /// Whether it is known to be current.
    pub fn is_open(&self) -> bool {
        self.guard.as_ref().is_none_or(|(guard, _)| guard.check().is_ok())
    }

    pub async fn opened(&self) {
        if let Some((guard, _)) = &self.guard {
            guard.opened().await;
        }
    }

    /// No number up to this one may be given out. It is 0 until the catalog is rebuilt.
    pub async fn era(&self) -> Result<u64, CatalogError> {
        self.admit().await?;
        Ok(self.guard.as_ref().and_then(|(guard, _)| guard.mark()).map_or(0, |mark| mark.era))
    }

    /// Those of its etcd that are named after one of these controllers, as `baton init` and `join` name them.
    pub async fn members(&self, controllers: &[String]) -> Vec<Member> {
        self.backend.members(controllers).await
    }

    pub async fn commits_of(&self, run: u64) -> Result<u64, CatalogError> {
        self.backend.count(run_key(run)).await
    }

    /// Opens the guard, unless the era has changed since this unguarded transaction read it.
    pub async fn begin_run(&self, mut transaction: Transaction) -> Result<(), CatalogError> {
        let (era, run) = (transaction.get::<Era>("").await?.unwrap_or_default(), rand::random());
        let pass = Pass { era: transaction.seen[&path::<Era>("")].clone(), run };
        transaction.writes.insert(run_key(run), Some(b"1".into()));
        transaction.commit().await?;
        self.guard().open(pass, CatalogMark { era: era.number, run, commits: 1 });
        Ok(())
    }

    /// Returns the run that the guard is open for.
    async fn admit(&self) -> Result<u64, CatalogError> {
        match &self.guard {
            Some((guard, _)) => guard.admit().await,
            None => Ok(0),
        }
    }

    pub async fn get<R: Row>(&self, key: &str) -> Result<Option<R>, CatalogError> {
        self.admit().await?;
        let path = path::<R>(key);
        self.backend.get(path.clone()).await?.map(|value| decode_at(&path, &value)).transpose()
    }

    /// The row that a caller has named.
    pub async fn known<R: Row>(&self, kind: &'static str, name: &str) -> Result<R, Failure> {
        known(self.get(name).await?, kind, name)
    }

    /// By its id, since it may have lost its name. `None` once it has been erased.
    pub async fn volume(&self, id: VolumeId) -> Result<Option<Volume>, Failure> {
        let name = self.get::<VolumeName>(&id.to_string()).await?;
        let Some(name) = name.filter(|row| !row.deleted) else { return Ok(None) };
        let volume = self.get::<Volume>(&name.name).await?;
        volume.filter(|volume| volume.id == id).map(Some).ok_or(CONTENDED)
    }

    /// The rows whose keys start with `prefix` and come after `after`, in order.
    pub async fn page<R: Row>(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<R>, CatalogError> {
        self.admit().await?;
        // Keys are printable ASCII, so these two bytes sort before and after all of them.
        let first = after.map_or_else(|| path::<R>(prefix), |after| path::<R>(after) + "\0");
        let keys = first..path::<R>(prefix) + "\x7f";
        let values = match R::IS_LONG {
            true => signposts::range(&*self.backend, keys, limit).await?,
            false => self.backend.range(keys, limit).await?,
        };
        values.iter().map(decode).collect()
    }

    /// The first rows whose keys come before `end`. etcd walks no further than that.
    pub async fn before<R: Row>(&self, end: &str, limit: usize) -> Result<Vec<R>, CatalogError> {
        self.admit().await?;
        let (mut rows, mut first) = (Vec::<R>::new(), path::<R>(""));
        loop {
            let wanted = PAGE_ROWS.min(limit - rows.len());
            let page = self.backend.range(first..path::<R>(end), wanted).await?;
            rows.extend(page.iter().map(decode).collect::<Result<Vec<_>, _>>()?);
            match rows.last().filter(|_| page.len() == wanted && rows.len() < limit) {
                Some(last) => first = path::<R>(&last.key()) + "\0",
                None => return Ok(rows),
            }
        }
    }

    pub async fn all<R: Row>(&self, prefix: &str) -> Result<Vec<R>, CatalogError> {
        self.all_as(prefix, |row| row).await
    }

    /// What `keep` makes of each row. Only a page of the rows themselves is held at a time.
    pub async fn all_as<R: Row, T>(
        &self,
        prefix: &str,
        mut keep: impl FnMut(R) -> T,
    ) -> Result<Vec<T>, CatalogError> {
        let (mut kept, mut after) = (Vec::new(), None);
        loop {
            let page: Vec<R> = self.page(prefix, after.as_deref(), PAGE_ROWS).await?;
            after = page.get(PAGE_ROWS - 1).map(Row::key);
            kept.extend(page.into_iter().map(&mut keep));
            if after.is_none() {
                return Ok(kept);
            }
            // The embedded catalog's reads never wait, and would keep this thread from its other tasks.
            tokio::task::yield_now().await;
        }
    }

    /// About how many rows a long table has, at a hundredth of the cost of counting them.
    pub async fn estimate<R: Row>(&self) -> Result<usize, CatalogError> {
        const { assert!(R::IS_LONG) };
        self.admit().await?;
        signposts::estimate(&*self.backend, path::<R>("")..path::<R>("\x7f")).await
    }

    /// How many rows have keys that start with `prefix`. It decodes only one of each page.
    pub async fn count<R: Row>(&self, prefix: &str) -> Result<u64, CatalogError> {
        self.admit().await?;
        let (mut count, mut first) = (0, path::<R>(prefix));
        loop {
            let page = self.backend.range(first..path::<R>(prefix) + "\x7f", PAGE_ROWS).await?;
            count += page.len() as u64;
            match page.get(PAGE_ROWS - 1) {
                Some(last) => first = path::<R>(&decode::<R>(last)?.key()) + "\0",
                None => return Ok(count),
            }
        }
    }

    pub fn transaction(&self) -> Transaction {
        Transaction {
            catalog: self.clone(),
            run: None,
            seen: BTreeMap::new(),
            writes: BTreeMap::new(),
            after_commit: Vec::new(),
        }
    }
}

/// Writes that take effect together, and only if every row read is still as it was read.
///
/// It stays usable after a commit, and goes on guarding those rows. So an operation records its
/// intent, acts, and records the result only if nobody has changed that intent meanwhile.
pub struct Transaction {
    catalog: Catalog,
    /// The run in which it was first used. What it has read counts for nothing after a rebuild.
    run: Option<u64>,
    seen: BTreeMap<String, Option<Value>>,
    writes: BTreeMap<String, Option<Value>>,
    after_commit: Vec<Box<dyn FnOnce() + Send + Sync>>,
}

impl Transaction {
    pub async fn get<R: Row>(&mut self, key: &str) -> Result<Option<R>, CatalogError> {
        let row = self.get_each(&[key]).await?.pop().flatten();
        if let Some(key) = vacancies::key::<R>(key).filter(|_| row.is_none())
            && !self.seen.contains_key(&key)
        {
            self.seen.insert(key.clone(), self.catalog.backend.get(key).await?);
        }
        Ok(row)
    }

    pub async fn get_each<R: Row>(
        &mut self,
        keys: &[impl AsRef<str>],
    ) -> Result<Vec<Option<R>>, CatalogError> {
        self.admit().await?;
        let paths: Vec<_> = keys.iter().map(|key| path::<R>(key.as_ref())).collect();
        let mut unseen = paths.clone();
        unseen.retain(|path| !self.seen.contains_key(path));
        let values =
            try_join_all(unseen.iter().map(|path| self.catalog.backend.get(path.clone()))).await?;
        self.seen.extend(unseen.into_iter().zip(values));
        let row = |path: &String| self.seen[path].as_ref().map(|value| decode_at(path, value));
        paths.iter().map(|path| row(path).transpose()).collect()
    }

    pub fn put<R: Row>(&mut self, row: &R) {
        let value = stamp::add(serde_json::to_vec(row).expect("rows have plain keys"));
        let path = path::<R>(&row.key());
        let is_new = self.seen.get(&path) == Some(&None);
        if let Some((key, value)) = signposts::of(&path).filter(|_| R::IS_LONG && is_new) {
            self.writes.insert(key, Some(value));
        }
        self.writes.insert(path, Some(value));
    }

    pub fn delete<R: Row>(&mut self, row: &R) {
        let path = path::<R>(&row.key());
        if let Some((key, _)) = signposts::of(&path).filter(|_| R::IS_LONG) {
            self.writes.insert(key, None);
        }
        // Only a rebuild deletes without the guard, and its new era stops every late commit.
        if let Some(key) = vacancies::key::<R>(&row.key()).filter(|_| self.catalog.guard.is_some())
        {
            self.writes.insert(key, Some(vacancies::stamp()));
        }
        self.writes.insert(path, None);
    }

    /// The work is done once the next commit has been tried, since even one that fails may be in effect.
    pub fn after_commit(&mut self, work: impl FnOnce() + Send + Sync + 'static) {
        self.after_commit.push(Box::new(work));
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// After [`CatalogError::Contended`] the writes may or may not be in effect, since an earlier
    /// copy of this very commit can be what got in its way.
    pub async fn commit(&mut self) -> Result<(), CatalogError> {
        let writes = std::mem::take(&mut self.writes);
        self.admit().await?;
        let swap = Swap { expected: self.seen.clone(), writes: writes.clone() };
        let is_done = self.catalog.backend.swap(swap).await;
        self.after_commit.drain(..).for_each(|work| work());
        if !is_done? {
            return Err(CatalogError::Contended);
        }
        for (path, value) in writes {
            self.seen.entry(path).and_modify(|seen| *seen = value);
        }
        Ok(())
    }

    async fn admit(&mut self) -> Result<(), CatalogError> {
        let run = self.catalog.admit().await?;
        if *self.run.get_or_insert(run) == run { Ok(()) } else { Err(CatalogError::Contended) }
    }
}

pub fn path<R: Row>(key: &str) -> String {
    format!("{}/{key}", R::TABLE)
}

/// A key can rot into another's.
fn decode_at<R: Row>(at: &str, value: &Value) -> Result<R, CatalogError> {
    let row: R = decode(value)?;
    if path::<R>(&row.key()) == at { Ok(row) } else { Err(damaged::<R>()) }
}

fn damaged<R: Row>() -> CatalogError {
    CatalogError::Unavailable(format!("a row of its {} is damaged: see RECOVERY.md", R::TABLE))
}

pub fn decode<R: Row>(value: &Value) -> Result<R, CatalogError> {
    if !stamp::is_sound(value) {
        return Err(damaged::<R>());
    }
    // Unlike `serde_json::from_slice`, this ignores what follows the JSON: the stamp.
    R::deserialize(&mut serde_json::Deserializer::from_slice(value))
        .map_err(|error| CatalogError::Unreadable { table: R::TABLE, why: error.to_string() })
}
