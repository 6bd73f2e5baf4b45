//! Backups of a model disk, in storage that can fail, pause and rot.

mod absence;
mod damage;
mod mending;
mod order;
mod retention_rules;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use baton_api::Retention;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{self as os, ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;
use tokio::sync::Notify;

use crate::page::{BLOCK_BYTES, PAGE_BLOCKS};
use crate::storage::Storage;
use crate::*;

const BLOCK: u64 = BLOCK_BYTES as u64;
const PAGE: u64 = PAGE_BLOCKS as u64;
const BLOCKS: u64 = PAGE + 3000;

/// Each block is one number, repeated. Those that are not listed have never been written.
type Blocks = BTreeMap<u64, u64>;

#[derive(Clone, Default)]
struct Model {
    blocks: Blocks,
    changed: BTreeSet<u64>,
    writes: u64,
    snapshots: u64,
}

impl Model {
    fn write(&mut self, blocks: impl IntoIterator<Item = u64>) {
        for block in blocks {
            self.writes += 1;
            self.blocks.insert(block, self.writes);
            self.changed.insert(block);
        }
    }

    fn zero(&mut self, blocks: Range<u64>, keeps_space: bool) {
        self.blocks.retain(|block, _| !blocks.contains(block));
        self.blocks.extend(blocks.clone().filter(|_| keeps_space).map(|block| (block, 0)));
        self.changed.extend(blocks);
    }

    fn data(&self) -> Blocks {
        self.blocks.clone().into_iter().filter(|(_, value)| *value != 0).collect()
    }

    fn snapshot(&mut self, parent: Option<&Manifest>) -> NewBackup {
        self.snapshots += 1;
        let created = jiff::Timestamp::from_second(self.snapshots as i64).unwrap().to_string();
        let source = Arc::new(self.clone());
        self.changed.clear();
        NewBackup {
            origin: Origin { snapshot: "s".into(), id: self.snapshots, created },
            cluster: "a".into(),
            parent: parent.cloned(),
            left_out: Vec::new(),
            never_included: Vec::new(),
            is_after_stop: false,
            unplugged: Default::default(),
            evidence: Evidence::default(),
            disks: vec![NewDisk {
                volume: "disk".into(),
                identity: Some("1".into()),
                follows: None,
                began_blank: true,
                size_bytes: BLOCKS * BLOCK,
                limits: None,
                source,
            }],
        }
    }

    async fn back_up(&mut self, vm: &Vm, parent: Option<&Manifest>) -> Result<Manifest> {
        vm.back_up(self.snapshot(parent), Arc::new(())).await
    }
}

impl Source for Model {
    fn map(&self, bytes: Range<u64>) -> Result<Map> {
        let within = bytes.start / BLOCK..bytes.end / BLOCK;
        let data = page::ranges(0, self.blocks.range(within.clone()).map(|it| *it.0 as usize));
        Ok(Map {
            data,
            changed: page::ranges(0, self.changed.range(within).map(|it| *it as usize)),
        })
    }

    fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<u8>> {
        let blocks = ranges.iter().flat_map(|it| it.start / BLOCK..it.end / BLOCK);
        Ok(Vec::from_iter(blocks.map(|block| filled(self.blocks[&block]))).concat())
    }
}

fn filled(value: u64) -> Vec<u8> {
    value.to_le_bytes().repeat(BLOCK_BYTES / 8)
}

impl Sink for Mutex<Blocks> {
    fn write(&self, data: &[u8], parts: &[(u64, Range<usize>)]) -> Result<()> {
        for (offset, part) in parts {
            for (block, bytes) in (offset / BLOCK..).zip(data[part.clone()].chunks(BLOCK_BYTES)) {
                let value = u64::from_le_bytes(*bytes.first_chunk().unwrap());
                assert!(bytes == filled(value));
                self.lock().insert(block, value);
            }
        }
        Ok(())
    }

    fn zero(&self, ranges: &[Range<u64>]) -> Result<()> {
        assert!(ranges.iter().all(|it| it.end <= BLOCKS * BLOCK));
        self.lock().retain(|block, _| !ranges.iter().any(|it| it.contains(&(block * BLOCK))));
        Ok(())
    }
}

async fn apply(
    vm: &Vm,
    backup: &Manifest,
    before: Before<&Disk>,
    to: Blocks,
) -> Result<(Blocks, u64)> {
    let sink = Arc::new(Mutex::new(to));
    let written = vm.restore(&backup.disks[0], before, sink.clone(), Arc::new(())).await?;
    Ok((sink.lock().clone(), written))
}

async fn restore(vm: &Vm, id: BackupId) -> Result<Blocks> {
    let (manifest, hold) = vm.hold(id, "restore").await?;
    let restored = apply(vm, &manifest, Before::Zeros, Blocks::new()).await;
    hold.release().await;
    Ok(restored?.0)
}

/// One client's way to the storage. After some calls it dies, or one of its calls waits to be woken.
#[derive(Clone, Debug)]
struct Link {
    store: Arc<InMemory>,
    calls_left: Arc<AtomicI64>,
    dies: bool,
    /// If not 0 it does not wait, but leads to an empty bucket for so many calls.
    empty_for: i64,
    nowhere: Arc<InMemory>,
    /// If not 0 it does not wait, but fails so many calls.
    fails_for: i64,
    is_full: bool,
    /// Reads of this object's first sector fail.
    bad_sector: Option<Path>,
    /// Nor can it be deleted, until it is replaced by an empty one.
    is_stuck: bool,
    /// Whether a call finds nothing at this path.
    hides: Option<Hiding>,
    paused: Arc<Notify>,
    woken: Arc<Notify>,
}

#[derive(Clone, Debug)]
enum Hiding {
    Folder(&'static str),
    /// Each call but those for the label, if this draws so.
    AtRandom(Arc<Mutex<Pcg64>>),
}

impl Link {
    fn new(store: &Arc<InMemory>, dies: bool) -> Self {
        let (calls_left, (paused, woken)) = (Arc::new(i64::MAX.into()), Default::default());
        Self {
            store: store.clone(),
            calls_left,
            dies,
            empty_for: 0,
            fails_for: 0,
            nowhere: Arc::default(),
            is_full: false,
            bad_sector: None,
            is_stuck: false,
            hides: None,
            paused,
            woken,
        }
    }

    async fn open(&self, calls: i64) -> Vm {
        let vm = open(Arc::new(self.clone()), None).await.unwrap();
        self.calls_left.store(calls, Relaxed);
        vm
    }

    async fn pass(&self) -> os::Result<&InMemory> {
        match self.calls_left.fetch_sub(1, Relaxed) {
            ..=0 if self.dies => {
                return Err(os::Error::Generic { store: "link", source: "dead".into() });
            }
            left if (1 - self.fails_for..=0).contains(&left) => {
                return Err(os::Error::Generic { store: "link", source: "out".into() });
            }
            left if (1 - self.empty_for..=0).contains(&left) => return Ok(&self.nowhere),
            0 => {
                self.paused.notify_one();
                self.woken.notified().await;
            }
            _ => {}
        }
        Ok(&self.store)
    }

    async fn pass_to(&self, path: &Path) -> os::Result<&InMemory> {
        let is_hidden = match &self.hides {
            Some(Hiding::Folder(folder)) => path.as_ref().starts_with(folder),
            Some(Hiding::AtRandom(random)) => {
                path.as_ref().starts_with("vms") && random.lock().random_bool(0.3)
            }
            None => false,
        };
        if is_hidden { Ok(&self.nowhere) } else { self.pass().await }
    }

    async fn is_stuck_at(&self, path: &Path) -> bool {
        self.is_stuck
            && self.bad_sector.as_ref() == Some(path)
            && self.store.head(path).await.is_ok_and(|it| it.size > 0)
    }

    /// Runs `work` until it is paused, unless it ends first.
    async fn pauses(&self, work: impl Future) -> bool {
        tokio::select! {
            _ = work => false,
            () = self.paused.notified() => true,
        }
    }

    /// Runs `other` while `work` is paused. Returns `None` for it if `work` ends before that call.
    async fn around<A, B>(
        &self,
        work: impl Future<Output = A>,
        other: impl Future<Output = B>,
    ) -> (A, Option<B>) {
        let mut work = std::pin::pin!(work);
        tokio::select! {
            ended = &mut work => return (ended, None),
            () = self.paused.notified() => {}
        }
        let other = other.await;
        self.woken.notify_one();
        (work.await, Some(other))
    }
}

impl std::fmt::Display for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("link")
    }
}

#[async_trait]
impl ObjectStore for Link {
    async fn put_opts(
        &self,
        at: &Path,
        data: os::PutPayload,
        how: os::PutOptions,
    ) -> os::Result<os::PutResult> {
        if self.is_full && data.content_length() > 0 {
            return Err(os::Error::Generic { store: "link", source: "full".into() });
        }
        self.pass().await?.put_opts(at, data, how).await
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: os::PutMultipartOptions,
    ) -> os::Result<Box<dyn os::MultipartUpload>> {
        self.pass().await?.put_multipart_opts(at, how).await
    }

    async fn get_opts(&self, at: &Path, how: os::GetOptions) -> os::Result<os::GetResult> {
        use os::GetRange::{Bounded, Offset};
        let is_beyond = matches!(how.range, Some(Bounded(Range { start, .. }) | Offset(start)) if start >= BLOCK);
        if self.bad_sector.as_ref() == Some(at) && !is_beyond {
            return Err(os::Error::Generic { store: "link", source: "bad sector".into() });
        }
        self.pass_to(at).await?.get_opts(at, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, os::Result<Path>>,
    ) -> BoxStream<'static, os::Result<Path>> {
        let this = self.clone();
        let delete = move |path| {
            let this = this.clone();
            async move {
                if this.is_stuck_at(&path).await {
                    return Err(os::Error::Generic { store: "link", source: "stuck".into() });
                }
                this.pass().await?.delete(&path).await.map(|()| path)
            }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, os::Result<ObjectMeta>> {
        let (this, prefix) = (self.clone(), prefix.cloned());
        stream::once(async move { this.pass().await.map(|it| it.list(prefix.as_ref())) })
            .try_flatten()
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> os::Result<os::ListResult> {
        self.pass_to(&prefix.cloned().unwrap_or_default()).await?.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: os::CopyOptions) -> os::Result<()> {
        self.pass().await?.copy_opts(from, to, how).await
    }
}

async fn open(store: Arc<dyn ObjectStore>, key: Option<Key>) -> Result<Vm> {
    Repository::on(Storage::Bucket(store), "s3://memory".parse()?, key, true).await?.vm("vm")
}

#[tokio::test]
async fn of_two_that_begin_a_repository_at_once_with_different_keys_only_one_opens_it() {
    for calls in 0.. {
        let store = Arc::new(InMemory::new());
        let link = Link::new(&store, false);
        link.calls_left.store(calls, Relaxed);
        let (first, second) =
            link.around(open(Arc::new(link.clone()), key()), open(store.clone(), None)).await;
        let Some(second) = second else { return assert!(calls > 2) };
        assert!(first.is_ok() != second.is_ok(), "with a pause after {calls} calls");
    }
}

/// All but the anchor, which is empty and stays for good.
async fn paths(store: &dyn ObjectStore) -> Vec<Path> {
    let all: Vec<_> = store.list(None).map_ok(|it| it.location).try_collect().await.unwrap();
    all.into_iter().filter(|it| it.as_ref() != "vms/vm/backups/anchor").collect()
}

/// What is left once every backup is deleted.
fn label_and_parity() -> [Path; 2] {
    ["baton-backups.json", "baton-backups.json.parity"].map(Path::from)
}

fn key() -> Option<Key> {
    Key::parse("0123456789abcdef".repeat(4).as_bytes())
}

/// Two backups that share a pack, with what each holds. The stored samples are of this story.
async fn two_backups(vm: &Vm) -> (Model, [(Manifest, Blocks); 2]) {
    let mut disk = Model::default();
    disk.write((0..1100).chain(PAGE - 2..PAGE + 2).chain([BLOCKS - 1]));
    let first = (disk.back_up(vm, None).await.unwrap(), disk.data());
    disk.write([7, 500]);
    disk.zero(1024..1090, false);
    let second = (disk.back_up(vm, Some(&first.0)).await.unwrap(), disk.data());
    (disk, [first, second])
}

#[tokio::test]
async fn backups_of_random_changes_restore_and_update_a_standby_whichever_others_are_deleted() {
    for seed in 0..4 {
        let (mut random, store) = (Pcg64::seed_from_u64(seed), Arc::new(InMemory::new()));
        let vm = open(store.clone(), key().filter(|_| seed % 2 == 0)).await.unwrap();
        let (mut disk, mut kept, mut parent) =
            (Model::default(), Vec::<(Manifest, Blocks)>::new(), None);
        for _ in 0..25 {
            for _ in 0..random.random_range(0..8) {
                let start =
                    [0, PAGE - 300][random.random_range(0..2)] + random.random_range(0..3000);
                let blocks = start..BLOCKS.min(start + (1 << random.random_range(0..12)));
                match random.random_range(0..5) {
                    0 | 1 => disk.zero(blocks, random.random()),
                    step => disk.write(blocks.step_by(step - 1)),
                }
            }
            let backup = parent.insert(disk.back_up(&vm, parent.as_ref()).await.unwrap());
            assert_eq!(backup.disks[0].data_bytes, disk.data().len() as u64 * BLOCK);
            if let Some((old, blocks)) = kept.first() {
                for before in [Before::Backup(&old.disks[0]), Before::Unknown] {
                    assert!(
                        apply(&vm, backup, before, blocks.clone()).await.unwrap().0 == disk.data()
                    );
                }
            }
            kept.push((backup.clone(), disk.data()));
            if kept.len() > 3 {
                vm.delete(kept.remove(random.random_range(0..4)).0.id).await.unwrap();
                vm.sweep(ABANDON_AFTER).await.unwrap();
            }
            for (backup, blocks) in &kept {
                assert!(restore(&vm, backup.id).await.unwrap() == *blocks, "seed {seed}");
            }
        }
        for (backup, _) in kept {
            vm.delete(backup.id).await.unwrap();
        }
        vm.sweep(ABANDON_AFTER).await.unwrap();
        assert_eq!(paths(&store).await, label_and_parity());
    }
}

#[tokio::test]
async fn scattered_writes_cost_their_own_size_and_dead_blocks_do_not_pile_up() {
    let (vm, mut disk) = (open(Arc::new(InMemory::new()), None).await.unwrap(), Model::default());
    let (mut random, mut changed, mut read) = (Pcg64::seed_from_u64(1), 0, 0);
    disk.write(0..4096);
    let mut last = disk.back_up(&vm, None).await.unwrap();
    for round in 0..60 {
        let before = disk.data();
        disk.write((0..400).map(|_| random.random_range(0..4096)));
        changed += disk.changed.len() as u64 * BLOCK;
        let next = disk.back_up(&vm, Some(&last)).await.unwrap();
        read += next.read_bytes;
        assert!(round > 8 || read == changed);
        let updated = apply(&vm, &next, Before::Backup(&last.disks[0]), before).await.unwrap();
        assert!(updated == (disk.data(), next.read_bytes));
        last = next;
    }
    let packs = vm.get_page(last.disks[0].pages[&0]).await.unwrap().packs;
    let fetched: u32 = packs.iter().map(|pack| pack.blocks).sum();
    println!(
        "read {read} bytes for {changed} changed; a restore fetches {fetched} blocks for 4096"
    );
    assert!(3 * read <= 4 * changed && fetched < 3 * 4096);
}

#[tokio::test]
async fn a_backup_that_dies_at_any_call_is_whole_or_unlisted_and_the_next_sends_only_the_rest() {
    let mut savings = BTreeSet::new();
    for calls in 0.. {
        let (store, mut disk) = (Arc::new(InMemory::new()), Model::default());
        disk.write(0..5000);
        if disk.back_up(&Link::new(&store, true).open(calls).await, None).await.is_ok() {
            break;
        }
        let vm = open(store.clone(), None).await.unwrap();
        for id in vm.backups().await.unwrap() {
            assert!(restore(&vm, id).await.unwrap() == disk.data());
        }
        let stored = vm.objects().await.unwrap().values().map(|it| it.bytes()).sum::<u64>();
        assert_eq!(vm.sweep(ABANDON_AFTER).await.unwrap().freed_bytes, 0);
        let resumed = disk.back_up(&vm, None).await.unwrap();
        assert_eq!(vm.sweep(ABANDON_AFTER).await.unwrap().kept_bytes, stored + resumed.sent_bytes);
        assert!(restore(&vm, resumed.id).await.unwrap() == disk.data());
        savings.insert(stored);
    }
    assert!(savings.len() > 3, "{savings:?}");
}

#[tokio::test]
async fn a_backup_that_is_paused_at_any_call_outlives_its_parent_and_fails_if_it_loses_its_hold() {
    for (abandon_after, has_rival) in
        [(ABANDON_AFTER, false), (ABANDON_AFTER, true), (Duration::ZERO, false)]
    {
        for calls in 0.. {
            let store = Arc::new(InMemory::new());
            let (vm, link) = (open(store.clone(), None).await.unwrap(), Link::new(&store, false));
            let (mut disk, [(first, _), (parent, _)]) = two_backups(&vm).await;
            disk.write(2000..3100);
            let (slow, mut rival) = (link.open(calls).await, disk.clone());
            let prune = async {
                if has_rival {
                    vm.delete(rival.back_up(&vm, Some(&parent)).await?.id).await?;
                }
                vm.delete(first.id).await.and(vm.delete(parent.id).await)?;
                vm.sweep(abandon_after).await
            };
            let (made, Some(pruned)) = link.around(disk.back_up(&slow, Some(&parent)), prune).await
            else {
                break;
            };
            pruned.and(vm.sweep(abandon_after).await).unwrap();
            match made {
                Ok(backup) => assert!(restore(&vm, backup.id).await.unwrap() == disk.data()),
                Err(Error::Overtaken(_)) if has_rival || abandon_after.is_zero() => {
                    assert_eq!(vm.backups().await.unwrap(), [])
                }
                Err(error) => panic!("at call {calls}: {error}"),
            }
        }
    }
}

#[tokio::test]
async fn a_sweep_that_is_paused_at_any_call_harms_no_later_backup() {
    for calls in 0.. {
        let store = Arc::new(InMemory::new());
        let (vm, link) = (open(store.clone(), None).await.unwrap(), Link::new(&store, false));
        let (mut disk, [(first, blocks), (parent, _)]) = two_backups(&vm).await;
        vm.delete(first.id).await.unwrap();
        // The very contents that the sweep is to delete come back.
        disk.changed.extend([7, 500].into_iter().chain(1024..PAGE));
        disk.blocks = blocks;
        let slow = link.open(calls).await;
        let meanwhile = async {
            let backup = disk.back_up(&vm, Some(&parent)).await?;
            vm.delete(parent.id).await.map(|()| backup.id)
        };
        let (swept, Some(made)) = link.around(slow.sweep(ABANDON_AFTER), meanwhile).await else {
            break;
        };
        assert!(swept.unwrap().freed_bytes > 0);
        assert!(restore(&vm, made.unwrap()).await.unwrap() == disk.data());
    }
}

/// L69.
#[tokio::test]
async fn a_hold_that_came_too_late_does_not_bring_back_a_run_that_is_being_swept() {
    for (sweep_calls, before, after) in
        (0..12).flat_map(|a| (0..6).flat_map(move |b| (0..6).map(move |c| (a, b, c))))
    {
        let (store, mut disk) = (Arc::new(InMemory::new()), Model::default());
        let vm = open(store.clone(), None).await.unwrap();
        disk.write(0..10);
        disk.back_up(&Link::new(&store, true).open(4).await, None).await.unwrap_err();
        assert_eq!(vm.objects().await.unwrap().len(), 1);

        let [late, slow] = [(); 2].map(|()| Link::new(&store, false));
        let (late_vm, slow_vm) = (late.open(before).await, slow.open(sweep_calls).await);
        let mut killed = Box::pin(late_vm.back_up(disk.snapshot(None), Arc::new(())));
        let mut sweep = Box::pin(slow_vm.sweep(Duration::ZERO));
        if !(late.pauses(&mut killed).await && slow.pauses(&mut sweep).await) {
            continue;
        }
        late.calls_left.store(after, Relaxed);
        late.woken.notify_one();
        late.pauses(killed).await;
        let made = disk.back_up(&vm, None).await.unwrap();
        slow.woken.notify_one();
        sweep.await.unwrap();
        let restored = restore(&vm, made.id).await;
        assert!(restored.is_ok_and(|it| it == disk.data()), "{sweep_calls} {before} {after}");
    }
}

#[tokio::test]
async fn a_restore_that_has_begun_ends_well_though_its_backup_is_pruned() {
    for calls in 0.. {
        let store = Arc::new(InMemory::new());
        let (vm, link) = (open(store.clone(), None).await.unwrap(), Link::new(&store, false));
        let (_, [(first, _), (second, blocks)]) = two_backups(&vm).await;
        let slow = link.open(calls).await;
        let prune = async {
            vm.delete(first.id).await.and(vm.delete(second.id).await).unwrap();
            vm.sweep(ABANDON_AFTER).await.unwrap()
        };
        match link.around(restore(&slow, second.id), prune).await {
            (_, None) => break,
            (Err(Error::NotFound(_)), _) if calls < 3 => {}
            (restored, _) => assert!(restored.unwrap() == blocks),
        }
    }
}

#[tokio::test]
async fn any_object_without_parity_that_is_changed_cut_swapped_or_missing_is_found_and_never_restored()
 {
    for key in [None, key()] {
        let good = Arc::new(InMemory::new());
        let (_, backups) = two_backups(&open(good.clone(), key.clone()).await.unwrap()).await;
        for path in paths(&good).await {
            match path.extension() {
                Some("parity") => good.delete(&path).await.unwrap(),
                Some("made") => drop(good.put(&path, "".into()).await.unwrap()),
                _ => {}
            }
        }
        let mut all = paths(&good).await;
        all.retain(|path| path.extension() != Some("made"));
        let read = async |path| good.get(path).await.unwrap().bytes().await.unwrap().to_vec();
        for (path, neighbour) in all.iter().zip(all.iter().cycle().skip(1)) {
            let (whole, mut flipped) = (read(path).await, read(path).await);
            flipped[whole.len() / 2] ^= 1;
            let cut = whole[..whole.len() - 1].to_vec();
            for bad in [Some(flipped), Some(cut), Some(vec![]), Some(read(neighbour).await), None] {
                let store = Arc::new(good.fork());
                match bad {
                    Some(bytes) => drop(store.put(path, bytes.into()).await.unwrap()),
                    None => store.delete(path).await.unwrap(),
                }
                let vm = match open(store.clone(), key.clone()).await {
                    Err(Error::Damaged { object, .. }) if object == path.as_ref() => continue,
                    vm => vm.unwrap(),
                };
                let verdicts = vm.verify(&vm.backups().await.unwrap(), Arc::new(())).await.unwrap();
                assert!(
                    verdicts
                        .iter()
                        .flat_map(|it| &it.damage)
                        .any(|it| it.starts_with(path.as_ref()))
                );
                for (verdict, (backup, blocks)) in verdicts.iter().zip(&backups) {
                    match restore(&vm, backup.id).await {
                        Err(Error::Damaged { .. }) => assert!(!verdict.damage.is_empty()),
                        restored => {
                            assert!(verdict.damage.is_empty() && restored.unwrap() == *blocks)
                        }
                    }
                }
                assert!(!vm.sweep(ABANDON_AFTER).await.is_ok_and(|it| it.freed_bytes > 0));
            }
        }
    }
}

#[tokio::test]
async fn a_backup_reads_again_whatever_its_parent_has_lost() {
    let good = Arc::new(InMemory::new());
    let (disk, [_, (parent, blocks)]) = two_backups(&open(good.clone(), None).await.unwrap()).await;
    for path in paths(&good).await.iter().filter(|it| it.as_ref().starts_with("vms/")) {
        let store = Arc::new(good.fork());
        store.delete(path).await.unwrap();
        let vm = open(store, None).await.unwrap();
        let backup = disk.clone().back_up(&vm, Some(&parent)).await.unwrap();
        assert!(restore(&vm, backup.id).await.unwrap() == blocks);
    }
}

#[tokio::test]
async fn a_repository_opens_only_with_the_key_that_it_was_made_with_and_shows_no_data() {
    let other = Key::parse(Key::generate().as_bytes());
    for (own, wrong) in [(key(), None), (key(), other), (None, key())] {
        let (store, is_plain) = (Arc::new(InMemory::new()), own.is_none());
        two_backups(&open(store.clone(), own).await.unwrap()).await;
        assert!(matches!(open(store.clone(), wrong).await, Err(Error::Usage(_))));
        for path in paths(&store).await.iter().filter(|it| it.as_ref().contains("/data/")) {
            let bytes = store.get(path).await.unwrap().bytes().await.unwrap();
            let is_frame = zstd::zstd_safe::find_frame_compressed_size(&bytes).is_ok();
            assert_eq!(is_frame, is_plain && path.extension().is_none());
        }
    }
}

#[test]
fn a_key_may_be_typed_in_any_editor_but_a_password_is_no_key() {
    let id = |file: &[u8]| seal::Sealer(Key::parse(file)).key_id();
    let typed = "\u{feff}".to_owned() + &"01234567 89ABCDEF\r\n".repeat(4);
    let utf16 = Vec::from_iter(typed.encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!([id(typed.as_bytes()), id(&utf16)], [(); 2].map(|()| seal::Sealer(key()).key_id()));
    assert_eq!([id(b""), id(b"hunter2"), id(&[b'a'; 62])], [None, None, None]);
}

#[test]
fn retention_keeps_the_newest_of_each_period_and_always_the_newest_of_all() {
    let times =
        ["11-30T01", "12-20T01", "12-26T01", "12-27T01", "12-28T01", "12-29T01", "12-29T02"];
    let ids = times.map(|it| BackupId::new(&format!("2026-{it}:00:00Z")).unwrap());
    let kept = |keep| {
        Vec::from_iter(
            (0..ids.len()).filter(|&it| retention::kept_by_rules(&ids, keep).contains(&ids[it])),
        )
    };
    let none = Retention::default();
    assert_eq!(kept(none), [6]);
    assert_eq!(kept(Retention { last: 2, daily: 2, ..none }), [4, 5, 6]);
    assert_eq!(kept(Retention { weekly: 3, ..none }), [1, 3, 6]);
    assert_eq!(kept(Retention { monthly: 9, ..none }), [0, 6]);
}

fn sample(name: &str) -> String {
    format!("{}/../../samples/backups/{name}", env!("CARGO_MANIFEST_DIR"))
}

fn samples_with_parity() -> [(&'static str, Option<Key>); 2] {
    [("1-parity-plain", None), ("1-parity-encrypted", key())]
}

/// These samples are never written again. A new format gets samples of its own.
#[tokio::test]
async fn the_stored_samples_restore() {
    let first = [("1-plain", None), ("1-encrypted", key())];
    for (name, key) in first.into_iter().chain(samples_with_parity()) {
        let folder = sample(name);
        let is_new =
            std::env::var_os("BATON_WRITE_SAMPLES").is_some() && !std::fs::exists(&folder).unwrap();
        let repository =
            Repository::open(&folder.parse().unwrap(), key, is_new, Duration::ZERO).await;
        let vm = repository.unwrap().vm("vm").unwrap();
        let scratch = open(Arc::new(InMemory::new()), None).await.unwrap();
        let (_, expected) = two_backups(if is_new { &vm } else { &scratch }).await;
        let ids = vm.backups().await.unwrap();
        assert_eq!(ids.len(), 2);
        for (id, (_, blocks)) in ids.into_iter().zip(expected) {
            let backup = vm.manifest(id).await.unwrap();
            assert!(apply(&vm, &backup, Before::Zeros, Blocks::new()).await.unwrap().0 == blocks);
        }
    }
}
