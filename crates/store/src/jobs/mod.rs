//! Work on one extent that may have to wait for the drives.
//!
//! ```text
//!  start ──▶ get the pages ─▶ choose blocks ──▶ read and check them ──▶ conclude
//!                ▲                                      │
//!                └── to mark damage, or to move them ───┘
//! ```
//!
//! A job asks for all of its pages at once, and a read [asks for its blocks](prefetch) along with them.
//!
//! A job chooses its blocks all at one moment, and their space is not reused while they are read.
//! Write-back may still overwrite a home meanwhile, once its block has a newer version. So a block
//! that fails its checksum is damaged only if the index still points to what was read.

mod heirs;
mod kept;
mod masking;
mod merging;
mod pages;
mod patch;
mod prefetch;
mod unreadable;
mod vacating;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_core::store::{Incomplete, StoreEvent, Ticket};
use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS};
use baton_proto::peer::{Content, Gaps, Patch, PatchBlock, Space, Want};
use baton_proto::planted::Bug;
use baton_proto::{Blocks, Extent, Index, Payload, Sectors, Since, SnapshotId, VolumeId, checksum};
use bytes::Bytes;
use lru::LruCache;
use rustc_hash::{FxBuildHasher, FxHashMap};

use self::heirs::Heirs;
use self::kept::{Kept, Overlay};
use self::pages::Pages;
use self::prefetch::Prefetch;
use self::unreadable::Unreadable;
pub use self::vacating::{Places, Route};
use crate::bits::Bits;
use crate::compaction::Lifted;
use crate::drive::Queue;
use crate::engine::{Engine, Source};
use crate::index::{
    ALL_VERSIONS, Change, Page, PagePointer, Place, Slot, StoredPage, Volume, is_base, within,
};
use crate::io::{Finished, Purpose, run_length};
use crate::layout::{BOTTOM, DriveNumber, ExtentKey, Location, RowId, header};
use crate::promotion::Run;
use crate::space::DriveLabel;
use crate::sums::{Sum, SumKey};

/// A large store keeps one page in memory for this many blocks,
const BLOCKS_PER_CACHED_PAGE: u64 = 96 * EXTENT_BLOCKS;
/// or under many snapshots this share of that.
const CACHE_SHARE_MIN: f64 = 0.25;

/// A copy is damaged once this many reads in a row have given the same wrong bytes.
const WRONG_READS: u8 = 8;

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// Those with a ticket look into whichever layers they need, and the others into one row.
#[expect(dead_code, reason = "a permit is only held")]
pub enum Task {
    Read(Ticket, Option<SnapshotId>, Blocks),
    Gather(Ticket, Want),
    GatherSnapshot(Ticket, Option<SnapshotId>, Bits),
    Merge(Ticket, Patch),
    /// Reads these blocks from the drive for the sake of finding damage, and with block 0 the row's page.
    /// All of them verify the extent.
    Check(Permit, Bits),
    /// The second half of that, if some of them have short sums: it gives those long ones.
    Lengthen(Permit),
    /// Moves the blocks out of these places, and lets the places go.
    Vacate(Permit, Places, Route),
    /// The second half of that, once the blocks have been read.
    Rewrite(Permit, Places, Route),
    /// Gives the row's blocks to the row below.
    MergeDown(Permit),
    /// The second half of that, once those that must be copied have been read.
    MergedDown(Permit),
    /// Ends in [`Jobs::take_loaded`].
    Load(Permit),
}

/// A row that [`Task::Load`] has found, with the page that it had then.
pub type Loaded = (ExtentKey, Option<PagePointer>, Option<Page>);

/// Each clone counts as one job under way until it is dropped.
#[derive(Clone, Default)]
pub struct Permit(Arc<()>);

impl Permit {
    pub fn lent(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

struct Job {
    key: ExtentKey,
    task: Task,
    pages: Pages,
    /// What it has read so far.
    blocks: Vec<Block>,
    /// For a gather: its patch without the blocks, as of when those were chosen.
    outline: Option<Patch>,
    /// The patches that were kept for its extent when it began.
    overlay: Overlay,
    /// What its volume's base has given for it.
    of_base: Option<Box<Patch>>,
    /// `None` until it has had to wait for a page.
    prefetch: Option<Prefetch>,
    /// What its latest read of blocks has found. If that is all of them, they need not be joined.
    last_run: Bytes,
    /// Those that it waits for, of pages and of blocks.
    reads: usize,
}

struct Block {
    row: RowId,
    number: u8,
    slot: Slot,
    source: Source,
    /// If it has any, and that is intact.
    data: Option<Bytes>,
    /// Of that data.
    crc: u32,
    is_unreadable: bool,
    failures: Failures,
    /// It is marked as damaged, and is read only in case its drive was wrong at the time.
    is_marked: bool,
    /// It is a kept patch's, and so says nothing of the replica's own copy.
    is_kept: bool,
    /// The sectors that read as zeros, whatever its data has there.
    trimmed: Sectors,
}

/// The reads of one copy that have failed, or have given wrong bytes.
#[derive(Clone, Copy, Default)]
struct Failures {
    count: u8,
    /// Of the first one's bytes, if it gave any.
    crc: Option<u32>,
    /// They did not all end alike, so they say nothing of what is stored.
    differ: bool,
}

impl Failures {
    /// Returns whether to read again.
    fn add(&mut self, found: Option<&[u8]>) -> bool {
        let crc = found.map(checksum);
        // One bad sector fails the read of a whole run, so a first error is not this copy's.
        self.differ |= self.crc.is_some() && self.crc != crc;
        (self.count, self.crc) = (self.count + 1, self.crc.or(crc));
        self.count < if crc.is_some() { WRONG_READS } else { 2 }
    }
}

/// A read in flight.
enum Fetch {
    Page {
        pointer: PagePointer,
        failures: Failures,
    },
    /// Between two wrong reads, a copy of their drive's label.
    DriveLabel {
        copy: usize,
        then: Reread,
    },
    Blocks {
        job: u64,
        which: Range<usize>,
    },
    Prefetch {
        job: u64,
        read: usize,
    },
}

#[derive(Clone, Copy)]
enum Reread {
    Page { pointer: PagePointer, failures: Failures },
    Block { job: u64, at: usize },
}

pub struct Jobs {
    cache: LruCache<PagePointer, StoredPage, FxBuildHasher>,
    /// The jobs that wait for each page, with that page's row.
    waiting: FxHashMap<PagePointer, Vec<(u64, RowId)>>,
    /// Each wait has a new number, so a job that has left it is told nothing of its other reads.
    reading: FxHashMap<u64, Job>,
    next_job: u64,
    fetches: slab::Slab<Fetch>,
    /// Merges that wait for room in the log.
    held: VecDeque<Job>,
    kept: Kept,
    heirs: Heirs,
    unreadable: Unreadable,
    uptime: Duration,
    events: VecDeque<StoreEvent>,
    loaded: Vec<Loaded>,
    lifted: Vec<Lifted>,
    promoted: Vec<Run>,
}

impl Default for Jobs {
    fn default() -> Self {
        let (waiting, reading, next_job, fetches, held, unreadable, uptime, events, loaded) =
            Default::default();
        let cache = LruCache::unbounded_with_hasher(FxBuildHasher);
        Self {
            cache,
            waiting,
            reading,
            next_job,
            fetches,
            held,
            kept: Kept::default(),
            heirs: Heirs::default(),
            unreadable,
            uptime,
            events,
            loaded,
            lifted: Vec::new(),
            promoted: Vec::new(),
        }
    }
}

impl Jobs {
    pub fn start<Q: Queue>(&mut self, engine: &mut Engine<Q>, key: ExtentKey, task: Task) {
        if let (Task::Read(..), Some(volume)) = (&task, engine.index().get(key.0)) {
            volume.map().prefetch_stack(key.1.extent());
        }
        let overlay = match task {
            Task::Read(..) | Task::GatherSnapshot(..) => self.kept.overlay(key.0, key.1.extent()),
            _ => Overlay::default(),
        };
        self.begin(engine, Job::new(key, task, overlay));
    }

    /// Starts a read that alone sees the patch, as if that had been kept.
    pub fn start_with<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        key: ExtentKey,
        task: Task,
        patch: Patch,
    ) {
        let overlay = self.kept.overlay(key.0, key.1.extent()).and(patch);
        self.begin(engine, Job::new(key, task, overlay));
    }

    /// How many merges wait for a page, or for room in the log.
    pub fn merges(&self) -> u64 {
        let jobs = self.reading.values().chain(&self.held);
        jobs.filter(|job| matches!(job.task, Task::Merge(..))).count() as u64
    }

    pub fn take_lifted(&mut self) -> Vec<Lifted> {
        std::mem::take(&mut self.lifted)
    }

    pub fn take_promoted(&mut self) -> Vec<Run> {
        std::mem::take(&mut self.promoted)
    }

    /// For reads alone, in place of a merge.
    pub fn keep(&mut self, volume: VolumeId, patch: Patch) {
        self.kept.add(volume, patch, self.uptime);
    }

    pub fn step<Q: Queue>(&mut self, engine: &mut Engine<Q>, elapsed: Duration) {
        self.uptime += elapsed;
        self.kept.expire(self.uptime);
        while !self.held.is_empty()
            && may_merge(engine)
            && let Some(job) = self.held.pop_front()
        {
            self.resume(engine, job);
        }
    }

    pub fn finish<Q: Queue>(&mut self, engine: &mut Engine<Q>, number: usize, done: Finished) {
        let (drive, data) = (done.drive, done.into_data());
        match self.fetches.remove(number) {
            Fetch::Page { pointer, failures } => self.take_page(engine, pointer, data, failures),
            // A drive that garbles its label too says nothing of what it stores.
            Fetch::DriveLabel { copy, then } => {
                let is_garbled = data.is_none_or(|it| !DriveLabel::is_in(&it));
                match is_garbled && copy + 1 < header::LABELS.len() {
                    true => self.read_label(engine, drive, copy + 1, then),
                    false => self.reread(engine, then, is_garbled),
                }
            }
            Fetch::Blocks { job, which } => self.take_blocks(engine, job, which, data),
            Fetch::Prefetch { job, read } => self.count_read(engine, job, |job| {
                job.prefetch.as_mut().expect("it began this read").finish(read, data)
            }),
        }
    }

    pub fn poll_event<Q: Queue>(&mut self, engine: &mut Engine<Q>) -> Option<StoreEvent> {
        loop {
            let event = self.events.pop_front()?;
            if !is_base(event.volume()) {
                return Some(event);
            }
            if let Some(event) = self.pass_on(engine, event) {
                return Some(event);
            }
        }
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub fn report_damage(&mut self, volume: VolumeId) {
        self.events.push_back(StoreEvent::Damaged { volume });
    }

    pub fn take_loaded(&mut self) -> Vec<Loaded> {
        std::mem::take(&mut self.loaded)
    }

    pub fn cache<Q: Queue>(&mut self, engine: &Engine<Q>, pointer: PagePointer, page: StoredPage) {
        let tally = engine.index().tally();
        let share = tally.share_of_homed_rows().max(CACHE_SHARE_MIN);
        let limit = (share * (tally.room_blocks / BLOCKS_PER_CACHED_PAGE) as f64) as u64;
        let limit = limit.max(engine.config().cached_pages);
        while self.cache.len() as u64 >= limit.max(1) {
            self.cache.pop_lru();
        }
        self.cache.put(pointer, page);
    }

    /// The volume may be back before its jobs end, with a history that they are no part of.
    pub fn forget(&mut self, volume: VolumeId) {
        self.reading.retain(|_, job| job.key.0 != volume);
        self.held.retain(|job| job.key.0 != volume);
        self.kept.forget(volume);
        self.heirs.forget(volume);
        self.unreadable.forget(volume);
    }

    /// The volume has been rewound.
    pub fn forget_undone(&mut self, id: VolumeId, volume: &Volume) {
        self.kept.forget(id);
        self.unreadable.forget_rows(id, |row| volume.map().get(row).is_none());
    }

    // What can't be read.

    pub fn unreadable_extents(
        &self,
        volume: VolumeId,
        from: Extent,
    ) -> impl Iterator<Item = Extent> {
        self.unreadable.extents(volume, from)
    }

    /// Whether the row's merge needs a page or a block that is damaged or unreadable.
    pub fn does_merge_need_repair(&self, volume: &Volume, (id, row): ExtentKey) -> bool {
        let Some(below) = volume.row_below(row) else { return false };
        let bad = volume.replica().missing_blocks.damaged(row) | self.unreadable.blocks((id, row));
        !(merging::moved(volume, row, below) & bad).is_empty()
            || self.unreadable.pages(id, row.extent()).any(|it| it == row)
    }

    /// How many wait for a drive.
    pub fn reading(&self) -> u64 {
        self.reading.len() as u64
    }

    /// Whether a check has stopped at a bad page of this volume, which is no longer in its way.
    pub fn has_checkable(&self, volume: VolumeId) -> bool {
        self.unreadable.has_checkable(volume)
    }

    pub fn take_checkable(&mut self) -> Option<(VolumeId, Extent)> {
        self.unreadable.take_checkable()
    }

    pub fn has_unread(&self, volume: VolumeId, extent: Extent) -> bool {
        self.unreadable.has_any(volume, extent)
    }

    pub fn may_yet_read(&self, volume: VolumeId, extent: Extent) -> bool {
        self.unreadable.may_yet_read(volume, extent, self.uptime)
    }

    /// What the extent lacks, and what it would lack without the copies that can't be read.
    pub fn want<Q: Queue>(&self, engine: &Engine<Q>, id: VolumeId, extent: Extent) -> Want {
        let volume = engine.index().volume(id);
        let gaps = volume.gaps_without_pages(extent, self.unreadable.pages(id, extent));
        let damaged = volume.replica().missing_blocks.damaged_in_any_layer(extent)
            | self.unreadable.blocks_in_any_layer(id, extent);
        Want { extent, gaps, damaged: damaged.iter().collect(), from: 0 }
    }

    // Getting the pages.

    fn resume<Q: Queue>(&mut self, engine: &mut Engine<Q>, mut job: Job) {
        let Some(volume) = engine.index().get(job.key.0) else { return };
        let mut rows = job.rows(volume);
        rows.retain(|row| !self.can_spare_page(volume, &job, *row));
        // A patch may show that a page is needless, and yet have no block for its row.
        if let Task::Merge(..) = job.task {
            rows.extend(self.unreadable.rotten_pages(job.key.0, job.key.1.extent()));
        }
        let checks_page = matches!(job.task, Task::Check(_, blocks) if blocks.contains(0))
            && !Bug::CheckTrustsCachedPage.is_planted();
        let mut missing = Vec::new();
        for &row in &rows {
            let page = volume.map().extent(row).row.page;
            let Some(pointer) = page.filter(|it| !job.pages.have_tried(*it)) else { continue };
            match self.cache.get(&pointer).filter(|_| !checks_page) {
                Some(page) => job.pages.add(pointer, Some(page.open(pointer, row.extent()))),
                None => missing.push((row, pointer)),
            }
        }
        if !missing.is_empty() {
            return self.wait_for_pages(engine, job, missing);
        }
        self.review(volume, &job, &rows);
        rows.retain(|row| !patch::hidden(volume, *row).is_empty());
        for row in rows {
            if let Some(page) = job.pages.of(engine.index().volume(job.key.0), row) {
                patch::uncover(engine, (job.key.0, row), page);
            }
        }
        self.proceed(engine, job);
    }

    fn wait_for_pages<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        mut job: Job,
        pages: Vec<(RowId, PagePointer)>,
    ) {
        let id = self.next_job;
        self.next_job += 1;
        job.reads = pages.len();
        for (row, pointer) in pages {
            let waiters = self.waiting.entry(pointer).or_default();
            waiters.push((id, row));
            if waiters.len() == 1 {
                self.read_page(engine, pointer, Failures::default());
            }
        }
        if job.prefetch.is_none() && job.blocks.is_empty() {
            let volume = engine.index().volume(job.key.0);
            let prefetch = Prefetch::new(engine, volume, job.shares(volume));
            for (read, (start, count)) in prefetch.reads().enumerate() {
                self.read(engine, &mut job, Fetch::Prefetch { job: id, read }, start, count);
            }
            job.prefetch = Some(prefetch);
        }
        self.reading.insert(id, job);
    }

    /// One of the reads that [`Self::wait_for_pages`] began has ended.
    fn count_read<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        id: u64,
        take: impl FnOnce(&mut Job),
    ) {
        let Entry::Occupied(mut job) = self.reading.entry(id) else { return };
        take(job.get_mut());
        job.get_mut().reads -= 1;
        if job.get().reads == 0 {
            let job = job.remove();
            self.resume(engine, job);
        }
    }

    /// Whether a read can do without a page that the drive fails to read. With no gap, a block that
    /// has no data is zeros, whatever its version.
    fn can_spare_page(&self, volume: &Volume, job: &Job, row: RowId) -> bool {
        let (Task::Read(.., blocks), extent) = (&job.task, row.extent()) else { return false };
        let hidden = patch::hidden(volume, row);
        let is_known = |block| {
            let extent = volume.map().extent(row);
            extent.delta(block).is_some() || !extent.row.data.contains(block)
        };
        self.unreadable.pages(job.key.0, extent).any(|unreadable| unreadable == row)
            && job.blocks.is_empty()
            && !within(*blocks, extent).any(|block| hidden.contains(block))
            && volume.replica().missing_blocks.gaps(extent).is_empty()
            && within(*blocks, extent).all(is_known)
    }

    fn read_page<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        pointer: PagePointer,
        failures: Failures,
    ) {
        let number = self.fetches.insert(Fetch::Page { pointer, failures });
        engine.io_mut().read(Purpose::Job(number), pointer.location(), 1);
    }

    fn read_label<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        drive: DriveNumber,
        copy: usize,
        then: Reread,
    ) {
        let number = self.fetches.insert(Fetch::DriveLabel { copy, then });
        engine.io_mut().read(
            Purpose::Job(number),
            Location { drive, block: header::LABELS[copy] },
            1,
        );
    }

    fn reread<Q: Queue>(&mut self, engine: &mut Engine<Q>, what: Reread, is_label_garbled: bool) {
        match what {
            Reread::Page { pointer, mut failures } => {
                failures.differ |= is_label_garbled;
                self.read_page(engine, pointer, failures);
            }
            Reread::Block { job: id, at } => {
                let Some(mut job) = self.reading.remove(&id) else { return };
                job.reads -= 1;
                job.blocks[at].failures.differ |= is_label_garbled;
                self.read_run(engine, id, &mut job, at..at + 1);
                self.reading.insert(id, job);
            }
        }
    }

    fn take_page<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        pointer: PagePointer,
        data: Option<Bytes>,
        mut failures: Failures,
    ) {
        let page =
            data.as_ref().and_then(|data| StoredPage::verify(engine.sum_key(), pointer, data));
        if page.is_none() && failures.add(data.as_deref()) {
            if data.is_none() || failures.differ {
                return self.read_page(engine, pointer, failures);
            }
            return self.read_label(
                engine,
                pointer.unit.drive,
                0,
                Reread::Page { pointer, failures },
            );
        }
        if let Some(page) = &page {
            self.cache(engine, pointer, page.clone());
        } else if self.cache.pop(&pointer).is_some() {
            // A copy in memory must not pass for proof that the drive's is sound.
            self.reading.values_mut().for_each(|job| job.pages.forget(pointer));
        }
        let seems_rotten = data.is_some() && !failures.differ;
        if page.is_none() && !seems_rotten {
            engine.io_mut().note_misread(pointer.unit.drive);
        }
        for (id, row) in self.waiting.remove(&pointer).unwrap_or_default() {
            if let Some(page) = page.as_ref().map(|it| it.open(pointer, row.extent())) {
                self.count_read(engine, id, |job| job.pages.add(pointer, Some(page)));
                continue;
            }
            let Some(job) = self.reading.remove(&id) else { continue };
            let mut job = Job { prefetch: Some(Prefetch::default()), reads: 0, ..job };
            let key = (job.key.0, row);
            if engine.index().extent(key).is_none_or(|extent| extent.row.page != Some(pointer)) {
                self.resume(engine, job);
            } else {
                match self.unreadable.add_page(key, pointer, seems_rotten, self.uptime) {
                    true if seems_rotten => {
                        engine.stats_mut().damaged_pages += 1;
                        self.report_damage(key.0);
                    }
                    true => self.report_unreadable(engine, key.0),
                    false => {}
                }
                let can_do_without = match job.task {
                    Task::GatherSnapshot(..) | Task::Merge(..) => true,
                    Task::Gather(..) => seems_rotten,
                    _ => false,
                };
                let is_useless = seems_rotten || engine.index().needless(key) == Bits::ALL;
                if is_useless && self.may_drop_page(engine, key, &job.task) {
                    engine.record(Change::DropPage { key, is_replaced: false });
                    self.unreadable.review(key, &engine.index().volume(key.0).view(row, None));
                    self.resume(engine, job);
                } else if can_do_without {
                    job.pages.add(pointer, None);
                    self.resume(engine, job);
                } else {
                    self.give_up(engine, job);
                }
            }
        }
    }

    /// Whether to give up a page that seems rotten, though it may be stored right. It goes once it is
    /// needless, or if it may be another's. A drain waits for that.
    fn may_drop_page<Q: Queue>(&mut self, engine: &Engine<Q>, key: ExtentKey, task: &Task) -> bool {
        let (volume, row) = (engine.index().volume(key.0), key.1);
        if let Task::Merge(_, patch) = task {
            let vouched = patch::vouched_for(volume, row, patch, engine.index().needless(key));
            if patch::can_rebuild_page(volume, row, self.unreadable.add_elsewhere(key, vouched)) {
                return true;
            }
        }
        let mut units = volume.map().extent(row).units();
        patch::is_page_overwritten(volume, row)
            || volume.replica().unverified.contains(row.0)
            || (engine.index().needless(key) == Bits::ALL
                && units.any(|unit| !engine.lease().is_active(unit.drive)))
    }

    /// A page that it needs can't be read, or its snapshot is gone.
    fn give_up<Q: Queue>(&mut self, engine: &mut Engine<Q>, job: Job) {
        let (key @ (volume, _), extent) = (job.key, job.key.1.extent());
        let nothing = |want| {
            let is_final = !self.may_yet_read(volume, extent);
            let applied = if is_final { engine.index().volume(volume).applied() } else { 0 };
            let (gaps, has_unread) =
                (Vec::from_iter(Some(1..Index::MAX)), self.has_unread(volume, extent));
            Patch { want, applied, gaps, has_unread, ..Patch::default() }
        };
        let event = match job.task {
            Task::Read(ticket, ..) => StoreEvent::Read { ticket, volume, result: Err(Incomplete) },
            Task::Gather(ticket, want) => {
                StoreEvent::Gathered { ticket, volume, patch: nothing(want) }
            }
            Task::GatherSnapshot(ticket, ..) => StoreEvent::Gathered {
                ticket,
                volume,
                patch: nothing(Want { extent, ..Want::default() }),
            },
            Task::Merge(ticket, _) => StoreEvent::Merged { ticket, volume },
            Task::Check(_, blocks) => {
                self.unreadable.add_unchecked(volume, extent);
                return self.note_checked(engine, key, blocks);
            }
            Task::Lengthen(_)
            | Task::Vacate(..)
            | Task::Rewrite(..)
            | Task::MergeDown(_)
            | Task::MergedDown(_)
            | Task::Load(_) => return,
        };
        self.events.push_back(event);
    }

    // With the pages.

    /// Forgets the unreadable copies that these rows no longer point to.
    fn review(&mut self, volume: &Volume, job: &Job, rows: &[RowId]) {
        if self.unreadable.is_empty() {
            return;
        }
        for &row in rows.iter().filter(|row| !job.pages.lack(volume, **row)) {
            self.unreadable.review((job.key.0, row), &job.pages.view(volume, row));
        }
    }

    fn proceed<Q: Queue>(&mut self, engine: &mut Engine<Q>, mut job: Job) {
        let key @ (id, row) = job.key;
        let volume = engine.index().volume(id);
        let is_unchanged = |it: &Block| {
            let view = job.pages.view(volume, it.row);
            let place = if it.is_marked { view.last_place(it.number) } else { it.slot.place };
            view.slot(it.number) == it.slot && engine.source(&view, it.number, place) == it.source
        };
        job.blocks.retain(is_unchanged);
        let page = job.pages.of(volume, row).cloned();
        self.mark_damage(engine, id, &job.blocks);
        heirs::give_up_needless(engine, &job);
        match job.task {
            Task::Merge(..) => self.merge(engine, job),
            Task::Load(_) => {
                self.loaded.push((key, engine.index().extent(key).and_then(|it| it.row.page), page))
            }
            Task::Lengthen(_) if engine.takes_data() && engine.space() != Space::Exhausted => {
                let sum_key = engine.sum_key();
                let slots =
                    Vec::from_iter(job.blocks.iter().filter_map(|it| it.lengthened(sum_key)));
                if !slots.is_empty() {
                    engine.stats_mut().lengthened_sums += slots.len() as u64;
                    engine.record(Change::Put { key, homes: Vec::new(), slots });
                }
            }
            Task::Lengthen(_) => {}
            Task::Rewrite(_, places, route) => {
                self.rewrite(engine, key, page.as_ref(), (places, route), &job.blocks)
            }
            Task::MergedDown(_) => self.merge_down(engine, key, page.as_ref(), &job.blocks),
            _ => self.choose(engine, job),
        }
    }

    fn mark_damage<Q: Queue>(&mut self, engine: &mut Engine<Q>, id: VolumeId, blocks: &[Block]) {
        let damaged: Vec<_> = blocks.iter().filter(|block| block.is_damaged()).collect();
        for run in damaged.chunk_by(|a, b| a.row == b.row) {
            let key = (id, run[0].row);
            let is_in_log =
                |it: &&Block| matches!(it.slot.place, Place::Log(_)) && it.location().is_some();
            let (logged, others): (Vec<_>, Vec<_>) = run.iter().copied().partition(is_in_log);
            if !logged.is_empty() {
                let blocks = logged.iter().map(|it| it.number).collect();
                engine.record(Change::DamagedInLog { key, blocks });
            }
            if !others.is_empty() {
                let slots = others.iter().map(|it| (it.number, it.slot.at(Place::Damaged)));
                engine.record(Change::Put { key, homes: Vec::new(), slots: slots.collect() });
            }
            engine.stats_mut().damaged_blocks += run.len() as u64;
            self.report_damage(id);
        }
    }

    /// An exhausted store takes only trims. It keeps the patch for reads, and the extent stays incomplete.
    fn merge<Q: Queue>(&mut self, engine: &mut Engine<Q>, job: Job) {
        if !may_merge(engine) {
            return self.held.push_back(Job { pages: Pages::default(), ..job });
        }
        let ((id, _), Task::Merge(ticket, patch)) = (job.key, &job.task) else {
            unreachable!("it is a merge")
        };
        let patch = engine.index().volume(id).without_undone(patch);
        let is_exhausted = engine.space() == Space::Exhausted;
        let trims = is_exhausted.then(|| engine.index().volume(id).trims_that_free_room(&patch));
        if trims.as_ref().is_none_or(|it| !it.blocks.is_empty()) {
            let taken = trims.as_ref().unwrap_or(&patch);
            patch::merge(engine, id, &job.pages, &mut self.unreadable, taken);
            let volume = engine.index().volume(id);
            self.review(volume, &job, &job.rows(volume));
        }
        if is_exhausted && !(patch.want.gaps.is_empty() && patch.want.damaged.is_empty()) {
            self.keep(id, patch.into_owned());
        }
        self.events.push_back(StoreEvent::Merged { ticket: *ticket, volume: id });
    }

    fn merge_down<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        key: ExtentKey,
        page: Option<&Page>,
        read: &[Block],
    ) {
        let volume = engine.index().volume(key.0);
        let (below, held) = (volume.row_below(key.1), volume.map().extent(key.1).held);
        let data = |block| read.iter().find(|it| it.number == block)?.data.clone();
        if let Some(below) = below
            && merging::merge_down(engine, key, page, data)
        {
            let page = engine.index().volume(key.0).map().extent(below).row.page;
            self.unreadable.merge_down(key, below, held, page);
        }
    }

    fn choose<Q: Queue>(&mut self, engine: &mut Engine<Q>, mut job: Job) {
        let ((id, row), extent) = (job.key, job.key.1.extent());
        let volume = engine.index().volume(id);
        let gaps = volume.replica().missing_blocks.gaps(extent);
        let outline = |want, more_from| Patch {
            want,
            more_from,
            snapshots_changed_at: volume.replica().state.snapshots.changed_at(),
            applied: volume.applied(),
            gaps: gaps.clone(),
            ..Patch::default()
        };
        let versions = match job.task {
            Task::Read(_, snapshot, _) | Task::GatherSnapshot(_, snapshot, _) => {
                volume.versions_of(snapshot)
            }
            _ => Some(ALL_VERSIONS),
        };
        let Some(versions) = versions else { return self.give_up(engine, job) };
        // A block is sure to be the latest only if it is later than every gap that may hide one.
        let past = |gaps: &Gaps| {
            let last = gaps.iter().rfind(|gap| gap.start < versions.end);
            last.map_or(0, |gap| gap.end.min(versions.end))
        };
        let (mut past_own_gaps, mut past_gaps) = (0, 0);
        let mut read_through = |blocks| {
            (past_own_gaps, past_gaps) = (past(&gaps), past(&job.overlay.narrow(gaps.clone())));
            volume.holders(extent, blocks, versions.clone()).collect()
        };
        let chosen: Vec<_> = match &job.task {
            Task::Read(.., blocks) => read_through(within(*blocks, extent).collect()),
            Task::GatherSnapshot(.., blocks) => {
                let mut chosen: Vec<(RowId, Bits)> = read_through(*blocks);
                let mut patch = outline(Want { extent, ..Want::default() }, None);
                // Without a page, it can give only what is zeros or has a delta.
                for (row, blocks) in chosen.iter_mut().filter(|it| job.pages.lack(volume, it.0)) {
                    let extent = volume.map().extent(*row);
                    let known = extent.deltas().map(|(block, _)| block).collect::<Bits>();
                    (*blocks, patch.has_unread) = (*blocks & (known | !extent.row.data), true);
                }
                // A clone that took such a block for lost would let go of the snapshot.
                patch.has_unread |= chosen.iter().any(|(row, blocks)| {
                    let view = job.pages.view(volume, *row);
                    blocks.iter().any(|block| view.may_read_right(block))
                });
                job.outline = Some(patch);
                chosen
            }
            Task::Gather(_, want) => {
                let (chosen, more_from) = patch::wanted(want, volume, &job.pages);
                // Without a page, it has a gap for all that this speaks for.
                let rows = job.rows(volume).into_iter().filter(|it| job.pages.lack(volume, *it));
                let gaps = volume.gaps_without_pages(extent, rows);
                let masks = Since(patch::masks(want, volume, more_from));
                job.outline = Some(Patch { gaps, masks, ..outline(want.clone(), more_from) });
                chosen
            }
            Task::Check(_, blocks) => vec![(row, *blocks & volume.map().extent(row).row.data)],
            Task::Vacate(_, places, _) => vec![(row, places.blocks(volume.map().extent(row)))],
            Task::MergeDown(_) => match merging::destination(volume, row) {
                Some(below) => vec![(row, merging::copied(volume, row, below))],
                None => return,
            },
            Task::Merge(..)
            | Task::Load(_)
            | Task::Lengthen(_)
            | Task::Rewrite(..)
            | Task::MergedDown(_) => {
                unreachable!("they read no blocks")
            }
        };
        job.blocks.clear();
        let is_for_repair = matches!(job.task, Task::Gather(..));
        let tries_damaged = !matches!(job.task, Task::Check(..) | Task::MergeDown(_));
        if past_gaps == 0 {
            self.kept.note_served(&job.overlay);
        }
        let kept = job.overlay.latest(versions.end);
        for (row, numbers) in chosen {
            let view = job.pages.view(volume, row);
            // An inherited block is lacking, unless the base has given it.
            let is_inherited = row.layer() == BOTTOM && !is_for_repair && volume.inherits(extent);
            job.blocks.extend(numbers.iter().map(|number| {
                let slot = view.slot(number);
                let slot = if is_inherited { slot.at(Place::Damaged) } else { slot };
                if let Some(&Some(other)) = kept.get(usize::from(number)) {
                    // Only the page has the version of such zeros, and so could say which is the later.
                    if job.pages.lack(volume, row)
                        && view.extent.delta(number).is_none()
                        && other.version <= view.extent.row.version
                    {
                        let slot = if past_own_gaps > 0 { slot.at(Place::Damaged) } else { slot };
                        let source = engine.source(&view, number, slot.place);
                        return Block::new(engine.sum_key(), row, number, slot, source);
                    }
                    let is_readable = !self.unreadable.blocks((id, row)).contains(number);
                    let is_lacking = slot.version < past_own_gaps
                        || slot.place == Place::Damaged
                        || !is_readable;
                    if is_lacking && kept::outranks(other, slot, is_readable) {
                        return Block::kept(row, other, other.version >= past_gaps);
                    }
                }
                // The drive may only have been wrong for a while. Whoever needs the block tries it
                // again, and its sum vouches for it.
                let is_latest = slot.version >= past_gaps && !is_inherited;
                if slot.place == Place::Damaged
                    && slot.sum != Sum::NONE
                    && is_latest
                    && tries_damaged
                {
                    let source = engine.source(&view, number, view.last_place(number));
                    let block = Block::new(engine.sum_key(), row, number, slot, source);
                    return Block { is_marked: true, ..block };
                }
                let slot = if slot.version < past_gaps { slot.at(Place::Damaged) } else { slot };
                Block::new(
                    engine.sum_key(),
                    row,
                    number,
                    slot,
                    engine.source(&view, number, slot.place),
                )
            }));
        }
        if matches!(job.task, Task::Read(..) | Task::GatherSnapshot(..)) {
            let masks = volume.masks().of(extent).iter().chain(job.overlay.masks());
            masking::note(&mut job.blocks, masks, versions.end);
        }
        if let Task::Read(ticket, ..) = job.task
            && job.blocks.iter().any(|it| it.is_missing() && it.location().is_none())
        {
            return self.answer_read(ticket, id, Err(Incomplete));
        }
        // A copy in memory must not pass for proof that the drive's has become readable.
        if matches!(job.task, Task::Read(..))
            && self.unreadable.blocks_in_any_layer(id, extent).is_empty()
        {
            job.blocks.iter_mut().for_each(|block| block.look_in_cache(engine));
        }
        self.read_blocks(engine, job);
    }

    // Reading blocks.

    fn read_blocks<Q: Queue>(&mut self, engine: &mut Engine<Q>, mut job: Job) {
        let (id, slab_blocks) = (self.next_job, engine.lease().geometry().slab_blocks);
        self.next_job += 1;
        if let Some(prefetch) = job.prefetch.as_mut().map(std::mem::take) {
            job.blocks.iter_mut().for_each(|block| block.take_from(&prefetch, engine.sum_key()));
            job.last_run = prefetch.into_last().unwrap_or_default();
        }
        let mut first = 0;
        while first < job.blocks.len() {
            // One bad sector fails a whole read, so each block of one that failed is tried alone.
            let fresh = job.blocks[first..]
                .iter()
                .take_while(|block| block.data.is_none() && block.failures.count == 0);
            let count = run_length(fresh.map_while(Block::location), 0, slab_blocks)
                .max(usize::from(job.blocks[first].failures.count > 0));
            if count > 0 {
                self.read_run(engine, id, &mut job, first..first + count);
            }
            first += count.max(1);
        }
        self.wait_or_conclude(engine, id, job);
    }

    fn read_run<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        id: u64,
        job: &mut Job,
        which: Range<usize>,
    ) {
        let (start, count) =
            (job.blocks[which.start].location().expect("it is on a drive"), which.len() as u64);
        self.read(engine, job, Fetch::Blocks { job: id, which }, start, count);
    }

    fn read<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        job: &mut Job,
        fetch: Fetch,
        start: Location,
        count: u64,
    ) {
        if let Task::Read(..) = job.task {
            engine.stats_mut().client_read_bytes += count * BLOCK_BYTES as u64;
        }
        job.reads += 1;
        engine.io_mut().read(Purpose::Job(self.fetches.insert(fetch)), start, count);
    }

    fn take_blocks<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        id: u64,
        which: Range<usize>,
        data: Option<Bytes>,
    ) {
        let Some(mut job) = self.reading.remove(&id) else { return };
        job.reads -= 1;
        let mut chunks =
            data.iter().flat_map(|data| data.chunks(BLOCK_BYTES).map(|it| data.slice_ref(it)));
        for at in which {
            let block = &mut job.blocks[at];
            let found = chunks.next();
            block.take(engine.sum_key(), found.clone());
            // One bad sector fails a whole read, and bits can flip on their way from the drive.
            let has_failed = block.data.is_none() && !block.is_marked;
            let is_first_wrong = found.is_some() && block.failures.crc.is_none();
            let reads_again = has_failed && block.failures.add(found.as_deref());
            block.is_unreadable = has_failed && (found.is_none() || block.failures.differ);
            if let Some(at) = block.location().filter(|_| block.is_unreadable) {
                engine.io_mut().note_misread(at.drive);
            }
            // A drive may give the same wrong bytes, such as zeros, for all that it is asked.
            if let Some(Location { drive, .. }) =
                block.location().filter(|_| reads_again && is_first_wrong)
            {
                job.reads += 1;
                self.read_label(engine, drive, 0, Reread::Block { job: id, at });
            } else if reads_again {
                self.read_run(engine, id, &mut job, at..at + 1);
            }
        }
        job.last_run = data.clone().unwrap_or_default();
        self.wait_or_conclude(engine, id, job);
    }

    fn wait_or_conclude<Q: Queue>(&mut self, engine: &mut Engine<Q>, id: u64, mut job: Job) {
        if job.reads > 0 {
            self.reading.insert(id, job);
            return;
        }
        let key @ (volume, row) = job.key;
        for block in job.blocks.iter().filter(|block| !block.is_kept) {
            let key = (volume, block.row);
            if block.data.is_some() {
                self.unreadable.remove_block(key, block.number);
            } else if block.is_unreadable
                // Its row may have been merged meanwhile.
                && engine.index().volume(volume).map().get(block.row).is_some()
                && self.unreadable.add_block(key, block.number, block.slot, self.uptime)
            {
                self.report_unreadable(engine, volume);
            }
        }
        if job.blocks.iter().any(|it| it.is_damaged() || heirs::is_in_the_way(engine, key, it))
            && !matches!(job.task, Task::Vacate(..) | Task::MergeDown(_))
        {
            return self.resume(engine, job);
        }
        engine.stats_mut().masked_blocks += masking::apply(&mut job.blocks);
        let is_all_read = job.blocks.iter().all(|block| !block.is_unreadable);
        match job.task {
            Task::Read(ticket, ..) => {
                let is_whole = is_all_read && !job.blocks.iter().any(Block::is_missing);
                self.answer_read(
                    ticket,
                    volume,
                    is_whole.then(|| join(job.blocks, job.last_run)).ok_or(Incomplete),
                )
            }
            Task::Gather(ticket, _) | Task::GatherSnapshot(ticket, ..) => {
                let (mut patch, mut blocks) =
                    (job.outline.expect("its blocks were chosen"), job.blocks);
                patch.has_unread |= !is_all_read;
                if !is_all_read && self.may_yet_read(volume, row.extent()) {
                    blocks.retain(|block| !block.is_unreadable);
                    patch.applied = 0;
                }
                patch.blocks = blocks
                    .into_iter()
                    .map(|it| patch::to_patch(it.number, it.slot, it.data, it.crc))
                    .collect();
                if let Some(of_base) = job.of_base {
                    heirs::join(&mut patch, *of_base, matches!(job.task, Task::Gather(..)));
                }
                self.events.push_back(StoreEvent::Gathered { ticket, volume, patch });
            }
            Task::Check(permit, blocks) => {
                engine.stats_mut().scrubbed_blocks += job.blocks.len() as u64;
                self.note_checked(engine, key, blocks);
                if engine.sum_key().is_long() && job.blocks.iter().any(Block::has_short_sum_at_home)
                {
                    self.resume(engine, Job { task: Task::Lengthen(permit), ..job })
                }
            }
            Task::Vacate(permit, places, route) => {
                self.resume(engine, Job { task: Task::Rewrite(permit, places, route), ..job })
            }
            Task::MergeDown(permit) => {
                self.resume(engine, Job { task: Task::MergedDown(permit), ..job })
            }
            Task::Merge(..)
            | Task::Load(_)
            | Task::Lengthen(_)
            | Task::Rewrite(..)
            | Task::MergedDown(_) => {
                unreachable!("they read no blocks")
            }
        }
    }

    /// The end of a volume's verification is told as damage is, since it may now count as whole.
    fn note_checked<Q: Queue>(&mut self, engine: &mut Engine<Q>, key: ExtentKey, blocks: Bits) {
        let unverified = &engine.index().volume(key.0).replica().unverified;
        if blocks == Bits::ALL && unverified.contains(key.1.0) {
            if unverified.len() == 1 {
                self.report_damage(key.0);
            }
            engine.record(Change::Verified(key));
        }
    }

    fn answer_read(
        &mut self,
        ticket: Ticket,
        volume: VolumeId,
        result: Result<Payload, Incomplete>,
    ) {
        self.events.push_back(StoreEvent::Read { ticket, volume, result });
    }

    fn report_unreadable<Q: Queue>(&mut self, engine: &mut Engine<Q>, volume: VolumeId) {
        engine.stats_mut().unreadable_blocks += 1;
        self.report_damage(volume);
    }
}

impl Job {
    fn new(key: ExtentKey, task: Task, overlay: Overlay) -> Self {
        let (pages, blocks, outline, of_base, prefetch, last_run, reads) = Default::default();
        Self { key, task, pages, blocks, outline, overlay, of_base, prefetch, last_run, reads }
    }

    /// For a task that reads through the layers: its blocks, by the rows that hold them.
    fn shares<'a>(&self, volume: &'a Volume) -> impl Iterator<Item = (RowId, Bits)> + use<'a> {
        let extent = self.key.1.extent();
        let (versions, blocks) = match self.task {
            Task::Read(_, id, blocks) => (volume.versions_of(id), within(blocks, extent).collect()),
            Task::GatherSnapshot(_, id, blocks) => (volume.versions_of(id), blocks),
            _ => (None, Bits::NONE),
        };
        volume.holders(extent, blocks, versions.unwrap_or(0..0))
    }

    /// The rows that it looks at.
    fn rows(&self, volume: &Volume) -> Vec<RowId> {
        let (row, extent) = (self.key.1, self.key.1.extent());
        match &self.task {
            // A block with a delta needs no page, unless it has been found damaged.
            Task::Read(..) => self
                .shares(volume)
                .filter(|(row, share)| {
                    let extent = volume.map().extent(*row);
                    !self.blocks.is_empty()
                        || !(*share & patch::hidden(volume, *row)).is_empty()
                        || share.iter().any(|it| extent.delta(it).is_none())
                })
                .map(|(row, _)| row)
                .collect(),
            Task::GatherSnapshot(..) => self.shares(volume).map(|(row, _)| row).collect(),
            Task::Gather(_, want) => {
                let first = volume.spans_from(want.from).next().map_or(0, |span| span.start);
                volume.rows(extent, first..Index::MAX).map(|(row, _)| row).collect()
            }
            Task::Merge(_, patch) => patch::rows(volume, patch),
            Task::MergeDown(_) | Task::MergedDown(_) if merging::goes_whole(volume, row) => {
                Vec::new()
            }
            Task::Vacate(_, places, Route::Home) | Task::Rewrite(_, places, Route::Home) => {
                let extent = volume.map().extent(row);
                Vec::from_iter(
                    places.loose.iter().any(|it| extent.delta(it).is_none()).then_some(row),
                )
            }
            _ => vec![row],
        }
    }
}

impl Block {
    fn new(key: SumKey, row: RowId, number: u8, slot: Slot, source: Source) -> Self {
        let found = if let Source::Memory(data) = &source { Some(data.clone()) } else { None };
        let (data, crc, is_unreadable, failures, is_marked, is_kept) = Default::default();
        let mut block = Self {
            row,
            number,
            slot,
            source,
            data,
            crc,
            is_unreadable,
            failures,
            is_marked,
            is_kept,
            trimmed: Sectors::default(),
        };
        block.take(key, found);
        block
    }

    /// `is_latest` says that no gap may hide a later version.
    fn kept(row: RowId, block: &PatchBlock, is_latest: bool) -> Self {
        let (place, data, crc) = match &block.content {
            Content::Data(it) if is_latest => (Place::Home, Some(it.data.clone()), it.sums[0]),
            Content::Zeros if is_latest => (Place::Zeros, None, 0),
            _ => (Place::Damaged, None, 0),
        };
        Self {
            row,
            number: block.block,
            slot: Slot::zeros(block.version).at(place),
            source: Source::Memory(data.clone().unwrap_or_default()),
            data,
            crc,
            is_unreadable: false,
            failures: Failures::default(),
            is_marked: false,
            is_kept: true,
            trimmed: Sectors::default(),
        }
    }

    /// Keeps what was found only if it is what was stored.
    fn take(&mut self, key: SumKey, found: Option<Bytes>) {
        let crc = found.as_ref().and_then(|data| key.verify(data, self.slot.sum));
        (self.data, self.crc) = (crc.and(found), crc.unwrap_or_default());
    }

    /// Wrong bytes count for nothing, since they were read before this version was chosen.
    fn take_from(&mut self, prefetch: &Prefetch, key: SumKey) {
        match self.location().and_then(|at| prefetch.found(at)) {
            Some(None) => _ = self.failures.add(None),
            Some(found) => self.take(key, found),
            None => {}
        }
    }

    /// Spares the drive a read of what the log still has in memory. It is copied, since a reply that
    /// waits for a slow host would otherwise hold on to a whole commit.
    fn look_in_cache<Q: Queue>(&mut self, engine: &Engine<Q>) {
        if let (Place::Log(address), Source::Drive(_)) = (self.slot.place, &self.source)
            && let Some(data) = engine.log().cache().block(address)
            && let Some(crc) = engine.sum_key().verify(&data, self.slot.sum)
        {
            let data = Bytes::copy_from_slice(&data);
            (self.source, self.data, self.crc) = (Source::Memory(data.clone()), Some(data), crc);
        }
    }

    fn location(&self) -> Option<Location> {
        if let Source::Drive(location) = self.source { Some(location) } else { None }
    }

    /// One in the log keeps its short sum until it has gone home.
    fn has_short_sum_at_home(&self) -> bool {
        self.slot.place == Place::Home && !self.slot.sum.is_long()
    }

    /// Its slot with the sum that `key` makes, if it has been read and that is to replace a short one.
    fn lengthened(&self, key: SumKey) -> Option<(u8, Slot)> {
        let data = self.data.as_ref().filter(|_| self.has_short_sum_at_home())?;
        Some((self.number, Slot { sum: key.convert(data, self.crc), ..self.slot }))
    }

    /// Whether the index knows of no good copy, and no read has found one.
    fn is_missing(&self) -> bool {
        self.slot.place == Place::Damaged && self.data.is_none()
    }

    /// Whether it should have data, and what was found fails its checksum.
    fn is_damaged(&self) -> bool {
        matches!(self.slot.place, Place::Home | Place::Log(_))
            && self.data.is_none()
            && !self.is_unreadable
    }
}

fn may_merge<Q: Queue>(engine: &Engine<Q>) -> bool {
    engine.takes_data() || engine.space() == Space::Exhausted
}

fn join(mut blocks: Vec<Block>, run: Bytes) -> Payload {
    blocks.sort_by_key(|block| block.number);
    let sums =
        blocks.iter().map(|it| if it.data.is_some() { it.crc } else { checksum(&ZEROS) }).collect();
    if let [Block { data: Some(data), .. }] = &blocks[..] {
        return Payload { data: data.clone(), sums };
    }
    let starts = blocks.iter().map(|it| it.data.as_deref().map(<[u8]>::as_ptr));
    if starts.eq(run.chunks(BLOCK_BYTES).map(|it| Some(it.as_ptr()))) {
        return Payload { data: run, sums };
    }
    let parts: Vec<_> = blocks.iter().map(|it| it.data.as_deref().unwrap_or(&ZEROS)).collect();
    Payload { data: parts.concat().into(), sums }
}
