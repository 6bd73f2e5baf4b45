//! Making a backup.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::hold::Kept;
use crate::page::{self, BLOCK_BYTES, ObjectId, PAGE_BLOCKS, Pack, Page, Place, RunId};
use crate::seal::random;
use crate::tasks::{PACKS_AT_ONCE, PAGES_AT_ONCE, blocking, each};
use crate::{BackupId, Disk, Error, Hold, Manifest, Map, Origin, Progress, Result, Source, Vm};

const PACK_BLOCKS: usize = (4 << 20) / BLOCK_BYTES;
/// A pack is shared only while one in this many of its blocks is still in use. So a restore fetches
/// at most four times its data, and over time backups send at most a third more than has changed.
const SPARSEST: u32 = 4;
/// A page that has more packs than this sheds the smaller half.
const PACKS_MAX: usize = 2 * SPARSEST as usize * PAGE_BLOCKS / PACK_BLOCKS;
const HOLDER: &str = "backup";

pub struct NewBackup {
    pub origin: Origin,
    /// The backup of the snapshot since which the sources tell their changes.
    pub parent: Option<Manifest>,
    pub disks: Vec<NewDisk>,
}

pub struct NewDisk {
    pub volume: String,
    pub size_bytes: u64,
    pub source: Arc<dyn Source>,
}

struct Writer {
    vm: Vm,
    run: RunId,
    /// What the repository had at the start.
    present: HashMap<ObjectId, u64>,
    progress: Arc<dyn Progress>,
    read_bytes: AtomicU64,
    sent_bytes: AtomicU64,
}

impl Vm {
    /// It is listed only once it is whole. If it is cut short its hold stays, and the next backup
    /// sends no pack again that this one has stored.
    pub async fn back_up(&self, new: NewBackup, progress: Arc<dyn Progress>) -> Result<Manifest> {
        const OVERTAKEN: Error =
            Error::Overtaken("another backup or a pruning of this VM has overtaken this backup");
        let NewBackup { origin, mut parent, disks } = new;
        let id = BackupId::new(&origin.created)?;
        let (hold, run, is_resumed, unfinished) = loop {
            let holds = self.kept_by(HOLDER).await?.into_iter();
            let unfinished = Vec::from_iter(holds.filter(|(_, it)| it.run.is_some()));
            let first = unfinished.iter().find(|(_, it)| !it.is_resumed);
            let (resumed, run) = first.and_then(|(name, it)| Some((name.clone(), it.run?))).unzip();
            let (run, is_resumed) = (run.unwrap_or_else(random), resumed.is_some());
            let parent_id = parent.as_ref().map(|it| it.id.to_string());
            let from = Vec::from_iter(resumed.into_iter().chain(parent_id.clone()));
            let kept = Kept { backup: parent.clone(), run: Some(run), is_resumed };
            if let Some(hold) = Hold::take_over(self, HOLDER, &kept, &from).await? {
                break (hold, run, is_resumed, unfinished);
            }
            if let Some(id) = parent_id
                && !self.has_root(&id).await?
            {
                parent = None;
            }
        };

        let (read_bytes, sent_bytes) = Default::default();
        let (vm, present) = (self.clone(), self.objects().await?);
        let writer = Arc::new(Writer { vm, run, present, progress, read_bytes, sent_bytes });
        let mut manifest = Manifest { id, origin, disks: Vec::new(), read_bytes: 0, sent_bytes: 0 };
        for disk in disks {
            let before = parent.as_ref().and_then(|it| it.disk(&disk.volume));
            match writer.disk(disk, before).await {
                Ok(disk) => manifest.disks.push(disk),
                Err(error) if !is_resumed => return Err(error),
                // One hold is enough to keep the run, however often it fails.
                Err(error) => {
                    hold.release().await;
                    return Err(error);
                }
            }
        }
        manifest.read_bytes = writer.read_bytes.load(Relaxed);
        manifest.sent_bytes = writer.sent_bytes.load(Relaxed);

        // Another backup may end a hold that has a run at any moment, but not this one.
        let kept = Kept { backup: Some(manifest.clone()), ..Kept::default() };
        let last = Hold::take_over(self, HOLDER, &kept, &[hold.name()]).await?.ok_or(OVERTAKEN)?;
        self.publish(&manifest).await?;
        if !self.has_root(&last.name()).await? {
            self.delete(id).await?;
            return Err(OVERTAKEN);
        }
        for name in unfinished.into_iter().map(|it| it.0).chain([hold.name(), last.name()]) {
            drop(self.delete_root(&name).await);
        }
        Ok(manifest)
    }
}

impl Writer {
    async fn disk(self: &Arc<Self>, new: NewDisk, before: Option<&Disk>) -> Result<Disk> {
        let NewDisk { volume, size_bytes, source } = new;
        assert!(size_bytes.is_multiple_of(BLOCK_BYTES as u64), "a volume is whole blocks long");
        let job = |(number, span)| {
            let before = before.and_then(|it| it.pages.get(&number)).copied();
            self.clone().page(source.clone(), span, before)
        };
        let written = each(PAGES_AT_ONCE, page::spans(size_bytes).map(job).collect()).await?;
        let data_bytes = written.iter().flatten().map(|(_, bytes)| bytes).sum();
        let pages = (0..).zip(written).filter_map(|(number, page)| Some((number, page?.0)));
        Ok(Disk { volume, size_bytes, data_bytes, pages: BTreeMap::from_iter(pages) })
    }

    /// Returns the page and how much data it has, unless that is none.
    async fn page(
        self: Arc<Self>,
        source: Arc<dyn Source>,
        span: Range<u64>,
        before: Option<ObjectId>,
    ) -> Result<Option<(ObjectId, u64)>> {
        let (start, mapped) = (span.start, source.clone());
        let map = blocking(move || mapped.map(span)).await?;
        if map.data.is_empty() {
            return Ok(None);
        }
        let old = match before {
            Some(id) => match self.vm.get_page(id).await {
                Err(Error::Damaged { .. }) => None,
                page => Some(page?),
            },
            None => None,
        };
        let (mut places, wanted) =
            plan(start, &map, old.as_ref(), |it| self.present.contains_key(it));
        self.progress.found((wanted.len() * BLOCK_BYTES) as u64);

        let job = |blocks| self.clone().pack(source.clone(), start, blocks);
        let written = each(PACKS_AT_ONCE, cut(&wanted).into_iter().map(job).collect()).await?;
        let mut packs = old.as_ref().map_or(Vec::new(), |it| it.packs.clone());
        for (pack, blocks) in written.into_iter().flatten() {
            for (rank, block) in (0..).zip(blocks) {
                places[block] = Some(Place { pack: packs.len() as u32, block: rank });
            }
            packs.push(pack);
        }
        let page = Page::new(&packs, &places);
        let id = match before {
            _ if page.packs.is_empty() => return Ok(None),
            Some(id) if old.as_ref() == Some(&page) => id,
            _ => {
                let contents = page.encode();
                self.store(ObjectId(self.run, self.vm.sum(&contents)), contents).await?
            }
        };
        Ok(Some((id, page.data_bytes())))
    }

    /// Stores those of the blocks that are not zeros, and says which they are.
    async fn pack(
        self: Arc<Self>,
        source: Arc<dyn Source>,
        start: u64,
        blocks: Vec<usize>,
    ) -> Result<Option<(Pack, Vec<usize>)>> {
        let _room = self.vm.room_for_pack().await;
        let (vm, bytes) = (self.vm.clone(), (blocks.len() * BLOCK_BYTES) as u64);
        let (sum, data, blocks) = blocking(move || {
            let mut data = source.read(&page::ranges(start, blocks.iter().copied()))?;
            let blocks = drop_zeros(&mut data, blocks);
            Ok((vm.sum(&data), data, blocks))
        })
        .await?;
        let mut pack = None;
        if !blocks.is_empty() {
            let id = self.store(ObjectId(self.run, sum), data).await?;
            pack = Some((Pack { id, blocks: blocks.len() as u32 }, blocks));
        }
        self.read_bytes.fetch_add(bytes, Relaxed);
        self.progress.done(bytes);
        Ok(pack)
    }

    async fn store(&self, id: ObjectId, contents: Vec<u8>) -> Result<ObjectId> {
        if !self.present.contains_key(&id) {
            self.sent_bytes.fetch_add(self.vm.put_object(id, contents).await?, Relaxed);
        }
        Ok(id)
    }
}

/// The places that the new page takes from the old one, and the blocks that have to be read.
fn plan(
    start: u64,
    map: &Map,
    old: Option<&Page>,
    is_present: impl Fn(&ObjectId) -> bool,
) -> (Vec<Option<Place>>, Vec<usize>) {
    let blocks = |bytes: &Range<u64>| {
        (bytes.start - start) as usize / BLOCK_BYTES
            ..((bytes.end - start) as usize).div_ceil(BLOCK_BYTES)
    };
    let (mut places, data) = (vec![None; PAGE_BLOCKS], map.data.iter().flat_map(blocks));
    let Some(old) = old else { return (places, data.collect()) };

    let mut is_changed = vec![false; PAGE_BLOCKS];
    map.changed.iter().for_each(|bytes| is_changed[blocks(bytes)].fill(true));
    let (before, mut used) = (old.places(), vec![0; old.packs.len()]);
    for place in data.clone().filter(|&block| !is_changed[block]).filter_map(|it| before[it]) {
        used[place.pack as usize] += 1;
    }
    let mut shared = Vec::from_iter((0..used.len()).filter(|&pack| {
        used[pack] * SPARSEST >= old.packs[pack].blocks && is_present(&old.packs[pack].id)
    }));
    if shared.len() > PACKS_MAX {
        shared.sort_by_key(|&pack| std::cmp::Reverse(used[pack]));
        shared.truncate(PACKS_MAX / 2);
    }
    let mut is_shared = vec![false; used.len()];
    shared.into_iter().for_each(|pack| is_shared[pack] = true);

    let mut wanted = Vec::new();
    for block in data {
        match before[block] {
            _ if is_changed[block] => wanted.push(block),
            Some(place) if !is_shared[place.pack as usize] => wanted.push(block),
            place => places[block] = place,
        }
    }
    (places, wanted)
}

/// Cuts blocks into packs, only at multiples of a pack's size on the disk. So a backup that resumes
/// from a later snapshot makes mostly the same packs.
fn cut(blocks: &[usize]) -> Vec<Vec<usize>> {
    let mut packs = Vec::<Vec<usize>>::new();
    for near in blocks.chunk_by(|a, b| a / PACK_BLOCKS == b / PACK_BLOCKS) {
        match packs.last_mut() {
            Some(last) if last.len() + near.len() <= PACK_BLOCKS => last.extend(near),
            _ => packs.push(near.to_vec()),
        }
    }
    packs
}

/// Returns the blocks that are left.
fn drop_zeros(data: &mut Vec<u8>, blocks: Vec<usize>) -> Vec<usize> {
    assert_eq!(data.len(), blocks.len() * BLOCK_BYTES, "a source returns what it is asked for");
    let mut left = Vec::with_capacity(blocks.len());
    for (rank, block) in blocks.into_iter().enumerate() {
        let bytes = rank * BLOCK_BYTES..(rank + 1) * BLOCK_BYTES;
        if data[bytes.clone()] != [0; BLOCK_BYTES] {
            if rank != left.len() {
                data.copy_within(bytes, left.len() * BLOCK_BYTES);
            }
            left.push(block);
        }
    }
    data.truncate(left.len() * BLOCK_BYTES);
    left
}
