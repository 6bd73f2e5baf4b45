//! Opening a repository, and getting, putting and listing its objects.
//!
//! Storage that is away may seem empty, and much is deleted or passed over for what is absent. So a job
//! uses a folder through [one handle](crate::folder), and an absence counts only once it is
//! [confirmed](Shared::confirmed).

mod label;
mod mending;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use baton_proto::{NAME_RULE, is_valid_name};
use futures_util::TryStreamExt;
use object_store::ObjectStoreExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::error::{CHANGED, MISSING};
use crate::folder::Folder;
use crate::hold::held_by_blank;
use crate::listing::{Entry, Stamp};
use crate::location::REQUEST_TIMEOUT;
use crate::markers::{Markers, Place};
use crate::page::{ObjectId, Pack, Page};
use crate::read::damage_apart;
use crate::seal::{Sealer, Sum};
use crate::storage::{Storage, in_folder};
use crate::tasks::{PACKS_AT_ONCE, blocking};
use crate::{BackupId, Error, Key, Location, Manifest, Result, Summary};

const PROBE: &str = "baton-backups.probe";
const SUSPECT: &str = ".suspect";
const PARITY: &str = ".parity";
const RECEIPT: &str = ".made";
/// An empty object among a VM's roots in a bucket. It is never deleted, so a listing that has nothing at
/// all is not to be believed. A folder has the folder of roots for that.
const ANCHOR: &str = "anchor";
pub(crate) const HOLD: &str = ".hold";

#[derive(Clone)]
pub struct Repository(Arc<Shared>);

struct Shared {
    location: Location,
    storage: Storage,
    sealer: Sealer,
    packs: Arc<Semaphore>,
    on_mended: OnceLock<fn(&str)>,
    /// The label fails every call, so its parity shows that the storage is there.
    is_label_unreadable: AtomicBool,
}

/// One VM's part of a repository. It shares nothing with the others.
#[derive(Clone)]
pub struct Vm {
    shared: Arc<Shared>,
    name: Arc<str>,
    steps: Arc<AtomicU64>,
    /// The keys have been refused a write, so a reader tries no more.
    is_read_only: Arc<AtomicBool>,
}

/// All that keeps a VM's pages and packs from being swept.
#[derive(Default, PartialEq)]
pub(crate) struct Roots {
    pub backups: BTreeSet<BackupId>,
    /// With when each was made, if the storage tells.
    pub holds: BTreeMap<String, Option<SystemTime>>,
    /// They keep nothing.
    pub markers: Markers,
    /// Those of the backups that are listed by their manifests, and not only by their receipts.
    pub manifests: BTreeSet<BackupId>,
    is_anchored: bool,
}

impl Roots {
    fn of(listed: Vec<Entry>) -> Self {
        let mut roots = Self::default();
        for Entry { name, modified, .. } in listed {
            if name.ends_with(HOLD) || held_by_blank(&name).is_some() {
                roots.holds.insert(name, modified);
            } else if let Some(marker) = Place::of_marker(&name) {
                roots.markers.insert(marker);
            } else if let Ok(id) = name.strip_suffix(RECEIPT).unwrap_or(&name).parse() {
                roots.backups.insert(id);
                roots.manifests.extend(Some(id).filter(|_| !name.ends_with(RECEIPT)));
            } else {
                roots.is_anchored |= name == ANCHOR;
            }
        }
        roots
    }

    pub fn is_empty(&self) -> bool {
        self.backups.is_empty() && self.holds.is_empty()
    }
}

/// An object that has been read, and has passed its checks.
struct Found<T> {
    value: T,
    /// What the storage holds, or should.
    stored: Vec<u8>,
    is_mended: bool,
}

/// A page or a pack, as it is listed.
#[derive(Default)]
pub(crate) struct Stored {
    pub stamp: Option<Stamp>,
    /// A reader has found it damaged.
    pub is_suspect: bool,
    pub parity_bytes: Option<u64>,
}

impl Stored {
    pub fn bytes(&self) -> u64 {
        self.stamp.as_ref().map_or(0, |it| it.bytes) + self.parity_bytes.unwrap_or(0)
    }
}

impl Repository {
    /// With `create`, a place that has no repository gets one. A request that fails is repeated for
    /// up to `patience`.
    pub async fn open(
        location: &Location,
        key: Option<Key>,
        create: bool,
        patience: Duration,
    ) -> Result<Self> {
        Self::on(location.connect(create, patience)?, location.clone(), key, create).await
    }

    pub(crate) async fn on(
        storage: Storage,
        location: Location,
        key: Option<Key>,
        create: bool,
    ) -> Result<Self> {
        let (sealer, packs) = (Sealer(key), Arc::new(Semaphore::new(PACKS_AT_ONCE)));
        let (on_mended, is_label_unreadable) = Default::default();
        let this = Self(Arc::new(Shared {
            location,
            storage,
            sealer,
            packs,
            on_mended,
            is_label_unreadable,
        }));
        this.check(create).await.map(|()| this)
    }

    /// For the next job of a process that runs for long: whatever is in that place by then. It has no handle
    /// until its first use, which must be a [check](Self::check).
    #[must_use]
    pub fn afresh(&self) -> Self {
        let Shared { location, storage, sealer, packs, on_mended, .. } = &*self.0;
        Self(Arc::new(Shared {
            location: location.clone(),
            storage: storage.afresh(),
            sealer: Sealer(sealer.0.clone()),
            packs: packs.clone(),
            on_mended: on_mended.clone(),
            is_label_unreadable: AtomicBool::default(),
        }))
    }

    /// Sees that it is there, and takes writes if it has room for them.
    pub async fn check_writable(&self) -> Result<()> {
        self.check(false).await?;
        match self.0.put_empty(PROBE).await {
            Err(Error::NoRoom(_)) => return Ok(()),
            put => put?,
        }
        drop(self.0.storage.delete(PROBE).await);
        Ok(())
    }

    /// `report` gets a sentence for each damaged object that its parity has made readable.
    pub fn on_mended(self, report: fn(&str)) -> Self {
        self.0.on_mended.get_or_init(|| report);
        self
    }

    pub fn location(&self) -> &Location {
        &self.0.location
    }

    pub fn vm(&self, name: &str) -> Result<Vm> {
        match is_valid_name(name) {
            true => Ok(Vm {
                shared: self.0.clone(),
                name: name.into(),
                steps: Arc::default(),
                is_read_only: Arc::default(),
            }),
            false => {
                Err(Error::Usage(format!("{name:?} is not a name, which must be {NAME_RULE}")))
            }
        }
    }

    /// In order of name. Some may have no backups.
    pub async fn vms(&self) -> Result<Vec<Vm>> {
        let names = BTreeSet::from_iter(
            self.0.list("vms", Arc::default()).await?.into_iter().map(|it| it.name),
        );
        Ok(names.iter().filter_map(|name| self.vm(name).ok()).collect())
    }
}

impl Shared {
    async fn put_empty(&self, path: &str) -> Result<()> {
        self.storage.put(path, Vec::new(), true).await
    }

    /// An answer of `None` stands only if the storage shows the label, and then gives that answer again.
    /// The label alone would not do, since the storage may have returned just before.
    async fn confirmed<T, F>(&self, ask: impl Fn() -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        if let Some(found) = ask().await? {
            return Ok(Some(found));
        }
        self.check_present().await?;
        ask().await
    }

    /// The inner error says why a call fails for this object alone. It must have failed again after the
    /// label was seen, or an outage that has just ended would pass for damage.
    async fn for_one_object<T, F>(&self, ask: impl Fn() -> F) -> Result<Result<Option<T>, String>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        let mut cause = String::new();
        for _ in 0..2 {
            match self.confirmed(&ask).await {
                Err(Error::Storage(its)) if self.check_present().await.is_ok() => cause = its,
                answer => return answer.map(Ok),
            }
        }
        Ok(Err(cause))
    }

    async fn list(&self, within: &str, steps: Arc<AtomicU64>) -> Result<Vec<Entry>> {
        let ask = || async {
            Ok(Some(self.storage.list(within, steps.clone()).await?).filter(|it| !it.is_empty()))
        };
        Ok(self.confirmed(ask).await?.unwrap_or_default())
    }
}

impl Vm {
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn location(&self) -> &Location {
        &self.shared.location
    }

    pub fn repository(&self) -> Repository {
        Repository(self.shared.clone())
    }

    /// It rises for as long as the work of this handle, or of a clone of it, gets anywhere.
    pub fn steps(&self) -> u64 {
        self.steps.load(Relaxed)
    }

    pub(crate) fn step(&self) {
        self.steps.fetch_add(1, Relaxed);
    }

    /// The oldest first. One that was cut short is not among them.
    pub async fn backups(&self) -> Result<Vec<BackupId>> {
        Ok(self.read_manifests().await?.1.backups().map(|it| it.id).collect())
    }

    /// The same, but by date. It reads no manifest.
    pub async fn listed(&self) -> Result<Vec<BackupId>> {
        Ok(self.roots().await?.backups.into_iter().collect())
    }

    pub fn has_no_backup(&self) -> Error {
        Error::NotFound(format!("{} has no backup of {}", self.location(), self.name))
    }

    pub async fn manifest(&self, id: BackupId) -> Result<Manifest> {
        Ok(self.find_manifest(id).await?.value)
    }

    /// The same, and it sees to its parity where the keys allow.
    pub(crate) async fn check_manifest(&self, id: BackupId) -> Result<Manifest> {
        let Found { value, stored, .. } = self.find_manifest(id).await?;
        let renewal = async {
            let sent = self.renew_parity(&(self.root_path(id) + RECEIPT), stored).await?;
            // As in `publish`.
            if sent > 0 && !self.has_root(&id.to_string()).await? {
                self.delete(id).await?;
            }
            Ok(sent)
        };
        self.try_writing(renewal).await;
        Ok(value)
    }

    async fn find_manifest(&self, id: BackupId) -> Result<Found<Manifest>> {
        let (path, receipt) = (self.root_path(id), self.root_path(id) + RECEIPT);
        match self.get(&path, Some(&receipt), parse_root).await? {
            Some(found) => {
                if found.is_mended {
                    self.shared.report_mended(&path, self.try_writing(self.put_back(&found)).await);
                }
                Ok(found)
            }
            None if self.has_root(&format!("{id}{RECEIPT}")).await? => {
                Err(Error::damaged(path, MISSING))
            }
            None => Err(Error::NotFound(format!("{} has no backup {id}", self.name))),
        }
    }

    /// Fails unless the manifest of a backup that has been chosen could be read at the time. What made
    /// the choice has otherwise seen neither its cluster nor its disks.
    pub async fn check_known(&self, backup: &Summary) -> Result<()> {
        if backup.is_readable() {
            return Ok(());
        }
        self.manifest(backup.id).await?;
        Err(Error::Overtaken("a backup's manifest could not be read for a time"))
    }

    /// The next [sweep](Self::sweep) frees what only this backup has.
    pub async fn delete(&self, id: BackupId) -> Result<()> {
        let receipt = format!("{id}{RECEIPT}");
        self.anchor().await;
        self.delete_root(&receipt).await?;
        self.delete_root(&id.to_string()).await?;
        // Its maker or a verifier may have stored it between the two, and still have seen the manifest.
        if self.shared.storage.find(&self.root_path(&receipt)).await?.is_some() {
            self.delete_root(&receipt).await?;
        }
        Ok(())
    }

    /// Comes before a root is deleted, and should come before each backup, since a bucket may be full
    /// after that. If it fails, a sweep may free less.
    pub async fn anchor(&self) {
        let (path, shared) = (self.root_path(ANCHOR), &self.shared);
        if let Storage::Bucket(_) = shared.storage
            && matches!(shared.confirmed(|| shared.storage.find(&path)).await, Ok(None))
        {
            drop(shared.put_empty(&path).await);
        }
    }

    /// Comes before any data is stored.
    pub(crate) async fn make_private(&self) -> Result<()> {
        match (&self.shared.storage, self.shared.sealer.key_id()) {
            (Storage::Folder(it), None) => in_folder(it, "vms", Folder::shut_others_out).await,
            _ => Ok(()),
        }
    }

    pub(crate) async fn publish(&self, manifest: &Manifest) -> Result<()> {
        let path = self.root_path(manifest.id);
        let stored = self.put(&path, json(manifest)).await?;
        self.put_parity(&(path + RECEIPT), stored).await?;
        // It may have been pruned between the two, which must not look like a loss.
        if !self.has_root(&manifest.id.to_string()).await? {
            self.delete(manifest.id).await?;
            return Err(Error::Overtaken("this backup was deleted as it was made"));
        }
        // The handle may be on a folder that has been unmounted, or that the path no longer leads to.
        let there = self.repository().afresh();
        there.check(false).await?;
        let moved =
            Error::Overtaken("the repository has been moved or replaced during this backup");
        there.0.storage.find(&self.root_path(manifest.id)).await?.ok_or(moved)
    }

    pub(crate) async fn roots(&self) -> Result<Roots> {
        let path = self.root_path("");
        let list =
            async || self.shared.storage.list(&path, self.steps.clone()).await.map(Roots::of);
        let roots = list().await?;
        if !roots.is_empty() {
            return Ok(roots);
        }
        // As for any other absence.
        self.shared.check_present().await?;
        list().await
    }

    /// The names of the holds. Storage that is away may show none.
    pub(crate) async fn holds_in_sight(&self) -> Result<Vec<String>> {
        let listed = self.shared.storage.list(&self.root_path(""), self.steps.clone()).await?;
        Ok(Roots::of(listed).holds.into_keys().collect())
    }

    /// The folder of roots is made before any data is stored, and is never deleted.
    pub(crate) async fn check_folder_of_roots(&self, listed: &Roots) -> Result<()> {
        let (path, storage) = (self.root_path(""), &self.shared.storage);
        if let Storage::Bucket(_) = storage {
            let sign = "is missing, and so nothing of this VM is freed. Does the bucket show all that it \
                        has? If this VM's backups are gone for good, store an empty object of that name";
            return listed
                .is_anchored
                .then_some(())
                .ok_or_else(|| Error::damaged(path + ANCHOR, sign));
        }
        let sign = "is missing, and so nothing of this VM is freed. Put that folder back. If its backups \
                    are gone for good, make an empty one";
        storage.find(&path).await?.ok_or_else(|| Error::damaged(path.trim_end_matches('/'), sign))
    }

    pub(crate) async fn has_root(&self, name: &str) -> Result<bool> {
        let path = self.root_path(name);
        match self.shared.confirmed(|| self.shared.storage.find(&path)).await {
            // A manifest that has rotted may fail every call. Its receipt is a root too, and is deleted first.
            Err(Error::Storage(_))
                if matches!(self.shared.storage.find(&(path + RECEIPT)).await, Ok(Some(()))) =>
            {
                Ok(true)
            }
            found => Ok(found?.is_some()),
        }
    }

    pub(crate) async fn get_root<T>(&self, name: &str) -> Result<Option<T>>
    where
        T: DeserializeOwned + Send + 'static,
    {
        Ok(self.get(&self.root_path(name), None, parse_root).await?.map(|it| it.value))
    }

    pub(crate) async fn put_root(&self, name: &str, root: &impl Serialize) -> Result<()> {
        self.put(&self.root_path(name), json(root)).await.map(drop)
    }

    pub(crate) async fn put_empty_root(&self, name: &str) -> Result<()> {
        self.shared.put_empty(&self.root_path(name)).await
    }

    pub(crate) async fn delete_root(&self, name: &str) -> Result<()> {
        let path = self.root_path(name);
        let delete = || self.shared.for_one_object(|| self.shared.storage.delete(&path));
        let mut deleted = delete().await?;
        // A bucket may fail every call for an object that has rotted, but for one that replaces it.
        if deleted.is_err()
            && matches!(self.shared.storage.find(&path).await, Err(Error::Storage(_)))
            && self.shared.put_empty(&path).await.is_ok()
        {
            deleted = delete().await?;
        }
        deleted
            .map(drop)
            .map_err(|cause| Error::damaged(path, format!("can't be deleted: {cause}")))
    }

    /// Every page and pack. One that is missed is only kept, sent again or read.
    pub(crate) async fn objects(&self) -> Result<HashMap<ObjectId, Stored>> {
        let mut objects = HashMap::<ObjectId, Stored>::new();
        for Entry { name, stamp, .. } in
            self.shared.storage.list(&self.data_path(""), self.steps.clone()).await?
        {
            if let Some(id) = ObjectId::parse(&name) {
                objects.entry(id).or_default().stamp = stamp;
            } else if let Some(id) = name.strip_suffix(SUSPECT).and_then(ObjectId::parse) {
                objects.entry(id).or_default().is_suspect = true;
            } else if let Some(id) = name.strip_suffix(PARITY).and_then(ObjectId::parse) {
                objects.entry(id).or_default().parity_bytes = Some(stamp.map_or(0, |it| it.bytes));
            }
        }
        Ok(objects)
    }

    pub(crate) async fn get_page(&self, id: ObjectId) -> Result<Page> {
        Ok(self.find_page(id).await?.value)
    }

    pub(crate) async fn get_pack(&self, pack: Pack) -> Result<Vec<u8>> {
        Ok(self.find_pack(pack).await?.value)
    }

    /// As [`get_page`](Self::get_page), and it sees to its parity where the keys allow.
    pub(crate) async fn check_page(&self, id: ObjectId) -> Result<Page> {
        let Found { value, stored, .. } = self.find_page(id).await?;
        self.try_writing(self.renew_parity(&(self.data_path(id) + PARITY), stored)).await;
        Ok(value)
    }

    /// The same for a pack.
    pub(crate) async fn check_pack(&self, pack: Pack) -> Result<()> {
        let stored = self.find_pack(pack).await?.stored;
        self.try_writing(self.renew_parity(&(self.data_path(pack.id) + PARITY), stored)).await;
        Ok(())
    }

    /// For an object that an earlier attempt has stored. Returns the bytes that had to be sent for its
    /// parity, unless it is damaged.
    pub(crate) async fn complete_object(&self, id: ObjectId) -> Result<Option<u64>> {
        match damage_apart(self.get_object(id, |_| Some(())).await)? {
            Ok(found) => {
                self.renew_parity(&(self.data_path(id) + PARITY), found.stored).await.map(Some)
            }
            Err(_) => Ok(None),
        }
    }

    /// Returns the bytes that it takes, and those of its parity.
    pub(crate) async fn put_object(&self, id: ObjectId, contents: Vec<u8>) -> Result<[u64; 2]> {
        let path = self.data_path(id);
        let stored = self.put(&path, contents).await?;
        Ok([stored.len() as u64, self.put_parity(&(path + PARITY), stored).await?])
    }

    /// Whether the bucket would keep this object's bytes, as an old version, once it is deleted. One
    /// that was stored before versioning began has no version, so a new object is tried too.
    pub(crate) async fn outlasts_deletion(&self, id: ObjectId) -> bool {
        let Storage::Bucket(store) = &self.shared.storage else { return false };
        let is_version = |it: Option<String>| it.is_some_and(|it| it != "null");
        if store.head(&self.data_path(id).into()).await.is_ok_and(|it| is_version(it.version)) {
            return true;
        }
        let probe = store.put(&PROBE.into(), Vec::new().into()).await;
        drop(store.delete(&PROBE.into()).await);
        probe.is_ok_and(|it| is_version(it.version))
    }

    pub(crate) async fn delete_objects(&self, objects: Vec<(ObjectId, Stored)>) -> Result<()> {
        let mut paths = Vec::new();
        for (id, Stored { is_suspect, parity_bytes, .. }) in objects {
            paths.push(self.data_path(id));
            paths.extend(is_suspect.then(|| self.data_path(id) + SUSPECT));
            paths.extend(parity_bytes.map(|_| self.data_path(id) + PARITY));
        }
        let mut deletions = self.shared.storage.delete_each(paths);
        while deletions.try_next().await?.is_some() {
            self.step();
        }
        let Storage::Folder(folder) = &self.shared.storage else { return Ok(()) };
        let steps = self.steps.clone();
        in_folder(folder, &self.data_path(""), move |it, path| {
            it.remove_partial_files(path, REQUEST_TIMEOUT, &steps);
            Ok(())
        })
        .await
    }

    pub(crate) fn sum(&self, contents: &[u8]) -> Sum {
        self.shared.sealer.sum(contents)
    }

    /// To be kept while a pack is in memory.
    pub(crate) async fn room_for_pack(&self) -> SemaphorePermit<'_> {
        self.shared.packs.acquire().await.expect("it is never closed")
    }

    fn root_path(&self, name: impl std::fmt::Display) -> String {
        format!("vms/{}/backups/{name}", self.name)
    }

    fn data_path(&self, name: impl std::fmt::Display) -> String {
        format!("vms/{}/data/{name}", self.name)
    }

    async fn find_page(&self, id: ObjectId) -> Result<Found<Page>> {
        self.get_object(id, |contents| Page::decode(&contents)).await
    }

    /// One that is found damaged is marked, where the keys allow, so that the next backup reads it too.
    async fn find_pack(&self, pack: Pack) -> Result<Found<Vec<u8>>> {
        let decode = move |it: Vec<u8>| (it.len() as u64 == pack.bytes()).then_some(it);
        let read = self.get_object(pack.id, decode).await;
        let is_changed = matches!(&read, Err(Error::Damaged { sign, .. }) if sign == CHANGED);
        if is_changed || matches!(read, Err(Error::Unreadable { .. })) {
            drop(self.shared.put_empty(&(self.data_path(pack.id) + SUSPECT)).await);
        }
        read
    }

    async fn get_object<T: Send + 'static>(
        &self,
        id: ObjectId,
        decode: impl Fn(Vec<u8>) -> Option<T> + Copy + Send + 'static,
    ) -> Result<Found<T>> {
        let check = move |sealer: &Sealer, contents: Vec<u8>| {
            Some(contents).filter(|it| sealer.sum(it) == id.1).and_then(decode)
        };
        let (path, parity) = (self.data_path(id), self.data_path(id) + PARITY);
        let found = self.get(&path, Some(&parity), check).await?;
        let found = found.ok_or_else(|| Error::damaged(&path, MISSING))?;
        if found.is_mended {
            let is_put_back = self.try_writing(self.put_bytes(&path, found.stored.clone())).await;
            self.shared.report_mended(&path, is_put_back);
        }
        Ok(found)
    }

    /// One that is damaged is mended, if it has `parity` and that is enough.
    async fn get<T: Send + 'static>(
        &self,
        path: &str,
        parity: Option<&str>,
        decode: impl Fn(&Sealer, Vec<u8>) -> Option<T> + Copy + Send + 'static,
    ) -> Result<Option<Found<T>>> {
        let open = |stored: Vec<u8>, is_mended| {
            let (shared, path) = (self.shared.clone(), path.to_owned());
            blocking(move || {
                let contents = shared.sealer.open(&path, stored.clone());
                Ok(match contents.and_then(|it| decode(&shared.sealer, it)) {
                    Some(value) => Ok(Found { value, stored, is_mended }),
                    None => Err(stored),
                })
            })
        };
        let (damaged, damage) = match self.get_stored(path).await {
            Ok(None) => return Ok(None),
            Ok(Some(stored)) => match open(stored, false).await? {
                Ok(found) => return Ok(Some(found)),
                Err(stored) => (Some(stored), Error::damaged(path, CHANGED)),
            },
            Err(error @ Error::Unreadable { .. }) => (None, error),
            Err(error) => return Err(error),
        };
        let Some(parity) = parity else { return Err(damage) };
        let Some(mended) = self.mend(path, parity, damaged).await? else { return Err(damage) };
        open(mended, true).await?.map(Some).map_err(|_| damage)
    }

    async fn get_stored(&self, path: &str) -> Result<Option<Vec<u8>>> {
        let stored = self.shared.for_one_object(|| self.shared.storage.get(path, None)).await?;
        self.step();
        stored.map_err(|cause| Error::Unreadable { object: path.into(), cause })
    }

    /// Returns what it has stored.
    async fn put(&self, path: &str, contents: Vec<u8>) -> Result<Vec<u8>> {
        let (shared, name) = (self.shared.clone(), path.to_owned());
        let stored = blocking(move || Ok(shared.sealer.seal(&name, &contents))).await?;
        self.put_bytes(path, stored.clone()).await.map(|_| stored)
    }

    async fn put_bytes(&self, path: &str, stored: Vec<u8>) -> Result<u64> {
        let bytes = stored.len() as u64;
        self.shared.storage.put(path, stored, true).await?;
        self.step();
        Ok(bytes)
    }
}

fn parse_root<T: DeserializeOwned>(_: &Sealer, contents: Vec<u8>) -> Option<T> {
    serde_json::from_slice(&contents).ok()
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}
