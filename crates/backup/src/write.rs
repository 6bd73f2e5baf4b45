//! Making a backup.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use baton_api::Limits;

use crate::audit::Audit;
use crate::disk::WholeBlocks;
use crate::hold::Kept;
use crate::page::{self, BLOCK_BYTES, ObjectId, PAGE_BLOCKS, Pack, Page, Place, RunId};
use crate::read::damage_apart;
use crate::seal::random;
use crate::tasks::{PACKS_AT_ONCE, PAGES_AT_ONCE, blocking, each};
use crate::{
    ABANDON_AFTER, BackupId, Disk, Error, Evidence, Hold, Manifest, Map, Origin, Progress, Result,
    Source, Vm,
};

const PACK_BLOCKS: usize = (4 << 20) / BLOCK_BYTES;
/// A pack is shared only while one in this many of its blocks is still in use. So a restore fetches
/// at most four times its data, and over time backups send at most a third more than has changed.
const SPARSEST: u32 = 4;
/// A page that has more packs than this sheds the smaller half.
const PACKS_MAX: usize = 2 * SPARSEST as usize * PAGE_BLOCKS / PACK_BLOCKS;
pub(crate) const HOLDER: &str = "backup";

pub struct NewBackup {
    pub origin: Origin,
    /// See [`Manifest::cluster`].
    pub cluster: String,
    /// The backup of the snapshot since which the sources tell their changes.
    pub parent: Option<Manifest>,
    pub disks: Vec<NewDisk>,
    /// See [`Manifest::left_out`].
    pub left_out: Vec<String>,
    /// See [`Manifest::never_included`].
    pub never_included: Vec<String>,
    /// A schedule makes it for a stop, a restart or a change of disks.
    pub is_after_stop: bool,
    /// See [`Manifest::unplugged`].
    pub unplugged: BTreeMap<String, crate::Unplugged>,
    pub evidence: Evidence,
}

pub struct NewDisk {
    pub volume: String,
    /// See [`Disk::identity`].
    pub identity: Option<String>,
    /// An earlier backup whose disk of this name is known to be the same volume.
    pub follows: Option<BackupId>,
    /// The volume is known to have been created empty.
    pub began_blank: bool,
    pub size_bytes: u64,
    pub limits: Option<Limits>,
    pub source: Arc<dyn Source>,
}

struct Writer {
    vm: Vm,
    run: RunId,
    audit: Audit,
    progress: Arc<dyn Progress>,
    read_bytes: AtomicU64,
    sent_bytes: AtomicU64,
}

struct WrittenPage {
    id: ObjectId,
    packs: Vec<Pack>,
    data_bytes: u64,
}

impl Vm {
    /// It is listed only once it is whole. If it is cut short its hold stays, and the next backup
    /// sends no pack again that this one has stored. One that runs out of room frees those instead.
    pub async fn back_up(&self, new: NewBackup, progress: Arc<dyn Progress>) -> Result<Manifest> {
        const OVERTAKEN: Error =
            Error::Overtaken("another backup or a pruning of this VM has overtaken this backup");
        let NewBackup {
            origin,
            cluster,
            mut parent,
            mut disks,
            left_out,
            never_included,
            is_after_stop,
            unplugged,
            evidence,
        } = new;
        for identity in disks.iter_mut().flat_map(|it| &mut it.identity) {
            if evidence.has_gone_back(identity, origin.id) {
                *identity = format!("{identity:.100}-{}", hex::encode(random::<4>()));
            }
        }
        let id = BackupId::new(&origin.created)?;
        self.make_private().await?;
        let (hold, run, is_resumed, unfinished) = loop {
            let holds = self.kept_by(HOLDER).await?.into_iter();
            let (unfinished, last): (Vec<_>, Vec<_>) = holds.partition(|(_, it)| it.run.is_some());
            // Keys that may not delete leave the holds of backups that have ended well.
            let made = last.iter().filter_map(|(_, it)| it.backup.as_ref());
            let ended: HashSet<RunId> = made.flat_map(Manifest::pages).map(|it| it.0).collect();
            let can_resume =
                |it: &Kept| !it.is_resumed && it.run.is_some_and(|it| !ended.contains(&it));
            let first = unfinished.iter().find(|(_, it)| can_resume(it));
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
        let (vm, audit) = (self.clone(), Audit::begin(self, parent.as_ref()).await?);
        let writer = Arc::new(Writer { vm, run, audit, progress, read_bytes, sent_bytes });
        let disks = writer.disks(disks, parent.as_ref()).await;
        if matches!(disks, Err(Error::Damaged { .. })) && !self.has_root(&hold.name()).await? {
            return Err(OVERTAKEN);
        }
        // Or what it has stored would keep the repository full for every other VM.
        if matches!(disks, Err(Error::NoRoom(_))) {
            let of_its_run = unfinished.iter().filter(|(_, it)| it.run == Some(run));
            for name in of_its_run.map(|it| it.0.clone()).chain([hold.name()]) {
                drop(self.delete_root(&name).await);
            }
            drop(self.sweep(ABANDON_AFTER).await);
        }
        // One hold is enough to keep the run, however often it fails.
        if disks.is_err() && is_resumed {
            drop(self.delete_root(&hold.name()).await);
        }
        let (disks, listed) = (disks?, self.listed().await?);
        let mut manifest = Manifest {
            disks,
            id: id.after(&listed),
            origin,
            cluster: Some(cluster),
            read_bytes: writer.read_bytes.load(Relaxed),
            sent_bytes: writer.sent_bytes.load(Relaxed),
            left_out,
            never_included,
            is_after_stop,
            unplugged,
            parent: parent.map(|it| it.id),
            depth: writer.audit.depth(),
            has_namesake: false,
            descent: None,
        };
        manifest.descent = Some(evidence.descent(manifest.summary()));
        manifest.has_namesake = manifest.rival().is_some();

        // Another backup may end a hold that has a run at any moment, but not this one.
        let kept = Kept { backup: Some(manifest.clone()), ..Kept::default() };
        let last = Hold::take_over(self, HOLDER, &kept, &[hold.name()]).await?.ok_or(OVERTAKEN)?;
        self.publish(&manifest).await?;
        if !self.has_root(&last.name()).await? {
            self.delete(manifest.id).await?;
            return Err(OVERTAKEN);
        }
        for name in unfinished.into_iter().map(|it| it.0).chain([hold.name(), last.name()]) {
            drop(self.delete_root(&name).await);
        }
        self.protect_label().await;
        Ok(manifest)
    }
}

impl Writer {
    async fn disks(
        self: &Arc<Self>,
        new: Vec<NewDisk>,
        parent: Option<&Manifest>,
    ) -> Result<Vec<Disk>> {
        let mut written = Vec::new();
        for disk in &new {
            written.push(self.pages(disk, parent.and_then(|it| it.disk(&disk.volume))).await?);
        }
        let (closing, mut disks) = (self.audit.close().await?, Vec::new());
        for (new, written) in new.into_iter().zip(written) {
            let NewDisk { volume, identity, follows, began_blank, size_bytes, limits, .. } = new;
            let (mut data_bytes, mut pages, mut fingerprints) =
                (0, BTreeMap::new(), BTreeMap::new());
            for (number, page) in (0..).zip(written) {
                let Some(page) = page else { continue };
                fingerprints
                    .extend(closing.check(page.id, &page.packs).await?.map(|it| (number, it)));
                pages.insert(number, page.id);
                data_bytes += page.data_bytes;
            }
            disks.push(Disk {
                volume,
                identity,
                follows,
                began_blank,
                size_bytes,
                limits,
                data_bytes,
                pages,
                fingerprints,
            });
        }
        Ok(disks)
    }

    async fn pages(
        self: &Arc<Self>,
        new: &NewDisk,
        before: Option<&Disk>,
    ) -> Result<Vec<Option<WrittenPage>>> {
        let source: Arc<dyn Source> =
            Arc::new(WholeBlocks::new(new.source.clone(), new.size_bytes));
        let job = |(number, span)| {
            let fingerprint = before.and_then(|it| it.fingerprints.get(&number)).cloned();
            let before = before.and_then(|it| it.pages.get(&number)).copied();
            self.clone().page(source.clone(), span, before, fingerprint)
        };
        each(PAGES_AT_ONCE, page::spans(new.size_bytes).map(job).collect()).await
    }

    /// `None` if it has no data.
    async fn page(
        self: Arc<Self>,
        source: Arc<dyn Source>,
        span: Range<u64>,
        before: Option<ObjectId>,
        fingerprint: Option<String>,
    ) -> Result<Option<WrittenPage>> {
        let (start, mapped) = (span.start, source.clone());
        let map = blocking(move || mapped.map(span)).await?;
        self.vm.step();
        if map.data.is_empty() {
            return Ok(None);
        }
        let old = match before {
            Some(id) => {
                let page = damage_apart(self.vm.check_page(id).await)?;
                page.inspect_err(|damage| self.progress.avoids(damage)).ok()
            }
            None => None,
        };
        let (mut places, mut wanted) = plan(start, &map, old.as_ref());
        if let Some(old) = &old {
            let damaged = self.damaged(&old.packs, &places, fingerprint.as_deref()).await?;
            if !damaged.is_empty() {
                let is_lost = |it: &mut Place| damaged.contains(&old.packs[it.pack as usize]);
                wanted.extend((0..PAGE_BLOCKS).filter(|&it| places[it].take_if(is_lost).is_some()));
                wanted.sort_unstable();
            }
        }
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
        Ok(Some(WrittenPage { id, data_bytes: page.data_bytes(), packs: page.packs }))
    }

    /// Those of the packs that these places are in, and that the audit finds damaged.
    async fn damaged(
        &self,
        packs: &[Pack],
        places: &[Option<Place>],
        fingerprint: Option<&str>,
    ) -> Result<BTreeSet<Pack>> {
        let (mut doubts, mut doubted) = (self.audit.doubts(packs, fingerprint), Vec::new());
        for place in places.iter().flatten() {
            if std::mem::take(&mut doubts[place.pack as usize]) {
                doubted.push(packs[place.pack as usize]);
            }
        }
        let mut damaged = BTreeSet::new();
        for (pack, damage) in self.vm.check_packs(doubted, self.progress.clone()).await? {
            if let Some(damage) = damage
                && damaged.insert(pack)
            {
                self.progress.avoids(&damage);
            }
        }
        Ok(damaged)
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
        self.vm.step();
        self.progress.done(bytes);
        Ok(pack)
    }

    async fn store(&self, id: ObjectId, contents: Vec<u8>) -> Result<ObjectId> {
        if self.audit.was_there(id)
            && let Some(bytes) = self.vm.complete_object(id).await?
        {
            self.sent_bytes.fetch_add(bytes, Relaxed);
            return Ok(id);
        }
        let [bytes, parity_bytes] = self.vm.put_object(id, contents).await?;
        self.audit.note_sent(id, bytes);
        self.sent_bytes.fetch_add(bytes + parity_bytes, Relaxed);
        Ok(id)
    }
}

/// The places that the new page takes from the old one, and the blocks that have to be read.
fn plan(start: u64, map: &Map, old: Option<&Page>) -> (Vec<Option<Place>>, Vec<usize>) {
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
    let mut shared = Vec::from_iter(
        (0..used.len()).filter(|&pack| used[pack] * SPARSEST >= old.packs[pack].blocks),
    );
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
