//! The calls that a repository makes of its folder or its bucket. `None` means that an object is absent.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures_util::stream::{self, BoxStream, StreamExt};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode};

use crate::Result;
use crate::folder::Folder;
use crate::listing::Entry;
use crate::tasks::blocking;

/// In a folder. A bucket takes many in one request.
const DELETIONS_AT_ONCE: usize = 10;

#[derive(Clone)]
pub enum Storage {
    Folder(Arc<Folder>),
    Bucket(Arc<dyn ObjectStore>),
}

impl Storage {
    /// The same place, but not the same handle on it.
    pub fn afresh(&self) -> Self {
        match self {
            Self::Folder(folder) => Self::Folder(Arc::new(folder.afresh())),
            Self::Bucket(_) => self.clone(),
        }
    }

    /// With a `range`, just those bytes.
    pub async fn get(&self, path: &str, range: Option<Range<u64>>) -> Result<Option<Vec<u8>>> {
        match self {
            Self::Folder(it) => in_folder(it, path, |it, path| it.get(path, range)).await,
            Self::Bucket(it) => {
                let options = GetOptions::new().with_range(range);
                let bytes = async { it.get_opts(&path.into(), options).await?.bytes().await };
                Ok(if_found(bytes.await)?.map(Vec::from))
            }
        }
    }

    pub async fn find(&self, path: &str) -> Result<Option<()>> {
        match self {
            Self::Folder(it) => in_folder(it, path, Folder::find).await,
            Self::Bucket(it) => if_found(it.head(&path.into()).await.map(drop)),
        }
    }

    /// Unless it `may_replace`, it fails if there is such an object.
    pub async fn put(&self, path: &str, bytes: Vec<u8>, may_replace: bool) -> Result<()> {
        match self {
            Self::Folder(it) => {
                in_folder(it, path, move |it, path| it.put(path, &bytes, may_replace)).await
            }
            Self::Bucket(it) => {
                let mode = if may_replace { PutMode::Overwrite } else { PutMode::Create };
                Ok(it.put_opts(&path.into(), bytes.into(), mode.into()).await.map(drop)?)
            }
        }
    }

    pub async fn delete(&self, path: &str) -> Result<Option<()>> {
        match self {
            Self::Folder(it) => in_folder(it, path, Folder::delete).await,
            Self::Bucket(it) => if_found(it.delete(&path.into()).await),
        }
    }

    /// It has an item for each.
    pub fn delete_each(&self, paths: Vec<String>) -> BoxStream<'static, Result<Option<()>>> {
        match self.clone() {
            Self::Folder(it) => {
                let delete = move |path: String| {
                    let folder = it.clone();
                    blocking(move || folder.delete(&path))
                };
                stream::iter(paths).map(delete).buffered(DELETIONS_AT_ONCE).boxed()
            }
            Self::Bucket(it) => {
                let paths = stream::iter(paths).map(|path| Ok(path.into())).boxed();
                it.delete_stream(paths).map(|it| if_found(it.map(drop))).boxed()
            }
        }
    }

    /// The objects and the folders that are right within this one.
    pub async fn list(&self, within: &str, steps: Arc<AtomicU64>) -> Result<Vec<Entry>> {
        match self {
            Self::Folder(it) => in_folder(it, within, move |it, path| it.list(path, &steps)).await,
            Self::Bucket(it) => {
                let listed = it.list_with_delimiter(Some(&within.into())).await?;
                let folders = listed.common_prefixes.iter().filter_map(Path::filename);
                let folders = folders.map(|name| Entry::of_file(name.into(), None));
                Ok(folders.chain(listed.objects.into_iter().map(Entry::from)).collect())
            }
        }
    }
}

/// The work keeps the handle open, even if its caller gives up.
pub async fn in_folder<T: Send + 'static>(
    folder: &Arc<Folder>,
    path: &str,
    work: impl FnOnce(&Folder, &str) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (folder, path) = (folder.clone(), path.to_owned());
    blocking(move || work(&folder, &path)).await
}

/// What a bucket sends of an object, from this offset, before it fails.
pub async fn until_failure(bucket: &Arc<dyn ObjectStore>, path: &str, start: u64) -> Vec<u8> {
    let (mut bytes, options) = (Vec::new(), GetOptions::new().with_range(Some(start..)));
    if let Ok(answer) = bucket.get_opts(&path.into(), options).await {
        let mut parts = answer.into_stream();
        while let Some(Ok(part)) = parts.next().await {
            bytes.extend_from_slice(&part);
        }
    }
    bytes
}

fn if_found<T>(answer: object_store::Result<T>) -> Result<Option<T>> {
    match answer {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        answer => Ok(Some(answer?)),
    }
}
