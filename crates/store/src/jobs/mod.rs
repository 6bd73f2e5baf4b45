//! Work on one extent that may have to wait for the drives.
//!
//! ```text
//!  start ──▶ get the page ──▶ choose blocks ──▶ read and check them ──▶ conclude
//!                ▲                                      │
//!                └── to mark damage, or to move them ───┘
//! ```
//!
//! A job chooses its blocks all at one moment, and their space is not reused while they are read.
//! Write-back may still overwrite a home meanwhile, once its block has a newer version. So a block
//! that fails its checksum is damaged only if the index still points to what was read.

mod patch;
mod unreadable;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_core::store::{Flawed, StoreEvent, Ticket};
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::peer::{Patch, Space, Want};
use baton_proto::{Blocks, Extent, Index, Payload, VolumeId, checksum};
use bytes::Bytes;
use lru::LruCache;
use rustc_hash::{FxBuildHasher, FxHashMap};

use self::unreadable::Unreadable;
use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::{Engine, Source};
use crate::index::{Change, Page, PagePointer, Place, Slot, unit_of, within};
use crate::io::{Finished, Purpose, run_length};
use crate::layout::{ExtentKey, Location, Unit};

/// A large store keeps the pages of one extent in this many in memory.
const ROWS_PER_CACHED_PAGE: u64 = 96;

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

#[expect(dead_code, reason = "a permit is only held")]
pub enum Task {
    Read(Ticket, Blocks),
    Gather(Ticket, Want),
    Merge(Ticket, Patch),
    /// Reads these blocks for the sake of finding damage. All of them verify the extent.
    Check(Permit, Bits),
    /// Moves the blocks out of these homes, and lets the homes go.
    Vacate(Permit, Vec<Unit>),
    /// The second half of that, once the blocks have been read.
    Rewrite(Permit, Vec<Unit>),
    /// Ends in [`Jobs::take_loaded`].
    Load(Permit),
}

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
    /// What it has read so far.
    blocks: Vec<Block>,
    /// For a gather: its patch without the blocks, as of when those were chosen.
    outline: Option<Patch>,
    reads: usize,
}

struct Block {
    number: u8,
    slot: Slot,
    source: Source,
    /// If it has any, and that is intact.
    data: Option<Bytes>,
    is_unreadable: bool,
    is_read_again: bool,
}

/// A read in flight.
enum Fetch {
    Page { pointer: PagePointer, is_read_again: bool },
    Blocks { job: u64, which: Range<usize> },
}

pub struct Jobs {
    cache: LruCache<PagePointer, Page, FxBuildHasher>,
    /// By the page that they wait for.
    waiting: FxHashMap<PagePointer, Vec<Job>>,
    reading: FxHashMap<u64, Job>,
    next_job: u64,
    fetches: slab::Slab<Fetch>,
    /// Merges that wait for room in the log.
    held: VecDeque<Job>,
    unreadable: Unreadable,
    uptime: Duration,
    events: VecDeque<StoreEvent>,
    loaded: Vec<(ExtentKey, Option<PagePointer>, Option<Page>)>,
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
            unreadable,
            uptime,
            events,
            loaded,
        }
    }
}

impl Jobs {
    pub fn start<Q: Queue>(&mut self, engine: &mut Engine<Q>, key: ExtentKey, task: Task) {
        self.resume(engine, Job { key, task, blocks: Vec::new(), outline: None, reads: 0 });
    }

    pub fn step<Q: Queue>(&mut self, engine: &mut Engine<Q>, elapsed: Duration) {
        self.uptime += elapsed;
        while !self.held.is_empty()
            && may_merge(engine)
            && let Some(job) = self.held.pop_front()
        {
            self.resume(engine, job);
        }
    }

    pub fn finish<Q: Queue>(&mut self, engine: &mut Engine<Q>, number: usize, done: Finished) {
        let data = done.into_data();
        match self.fetches.remove(number) {
            Fetch::Page { pointer, is_read_again } => {
                self.take_page(engine, pointer, data, is_read_again)
            }
            Fetch::Blocks { job, which } => self.take_blocks(engine, job, which, data),
        }
    }

    pub fn poll_event(&mut self) -> Option<StoreEvent> {
        self.events.pop_front()
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub fn report_damage(&mut self, volume: VolumeId) {
        self.events.push_back(StoreEvent::Damaged { volume });
    }

    /// The extents that [`Task::Load`] has found, each with the page that it had then.
    pub fn take_loaded(&mut self) -> Vec<(ExtentKey, Option<PagePointer>, Option<Page>)> {
        std::mem::take(&mut self.loaded)
    }

    pub fn cache<Q: Queue>(&mut self, engine: &Engine<Q>, pointer: PagePointer, page: Page) {
        let limit =
            engine.config().cached_pages.max(engine.index().tally().rows / ROWS_PER_CACHED_PAGE);
        while self.cache.len() as u64 >= limit.max(1) {
            self.cache.pop_lru();
        }
        self.cache.put(pointer, page);
    }

    /// The volume may be back before its jobs end, with a history that they are no part of.
    pub fn forget(&mut self, volume: VolumeId) {
        self.waiting.values_mut().for_each(|jobs| jobs.retain(|job| job.key.0 != volume));
        self.reading.retain(|_, job| job.key.0 != volume);
        self.held.retain(|job| job.key.0 != volume);
        self.unreadable.forget(volume);
    }

    // What can't be read.

    pub fn unreadable_extents(
        &self,
        volume: VolumeId,
        from: Extent,
    ) -> impl Iterator<Item = Extent> {
        self.unreadable.extents(volume, from)
    }

    pub fn may_yet_read(&self, key: ExtentKey) -> bool {
        self.unreadable.may_yet_read(key, self.uptime)
    }

    /// What the extent lacks, and what it would lack without the copies that can't be read.
    pub fn want<Q: Queue>(&self, engine: &Engine<Q>, key @ (id, extent): ExtentKey) -> Want {
        let volume = engine.index().volume(id);
        let flaws = &volume.replica().flaws;
        let gaps = if self.unreadable.has_page(key) {
            volume.gaps_without_page(extent)
        } else {
            flaws.gaps(extent)
        };
        Want {
            extent,
            gaps,
            damaged: (flaws.damaged(extent) | self.unreadable.blocks(key)).iter().collect(),
        }
    }

    // Getting the page.

    fn resume<Q: Queue>(&mut self, engine: &mut Engine<Q>, job: Job) {
        let Some(extent) = engine.index().extent(job.key) else { return };
        let Some(pointer) = extent.row.page else { return self.proceed(engine, job, None) };
        if let Some(page) = self.cache.get(&pointer).cloned() {
            return self.proceed(engine, job, Some(page));
        }
        if let Task::Read(_, blocks) = job.task
            && job.blocks.is_empty()
            && within(blocks, job.key.1).all(|block| extent.delta(block).is_some())
        {
            return self.choose(engine, job, None);
        }
        let is_first = !self.waiting.contains_key(&pointer);
        self.waiting.entry(pointer).or_default().push(job);
        if is_first {
            self.read_page(engine, pointer, false);
        }
    }

    fn read_page<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        pointer: PagePointer,
        is_read_again: bool,
    ) {
        let number = self.fetches.insert(Fetch::Page { pointer, is_read_again });
        engine.io_mut().read(Purpose::Job(number), pointer.location(), 1);
    }

    fn take_page<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        pointer: PagePointer,
        data: Option<Bytes>,
        is_read_again: bool,
    ) {
        let page = data.as_ref().and_then(|data| Page::verify(pointer, data));
        if page.is_none() && !is_read_again {
            return self.read_page(engine, pointer, true);
        }
        if let Some(page) = &page {
            self.cache(engine, pointer, page.clone());
        }
        for job in self.waiting.remove(&pointer).unwrap_or_default() {
            let key = job.key;
            if engine.index().extent(key).is_none_or(|extent| extent.row.page != Some(pointer)) {
                self.resume(engine, job);
            } else if page.is_some() {
                self.proceed(engine, job, page.clone());
            } else if data.is_some() {
                engine.stats_mut().damaged_pages += 1;
                engine.record(Change::DropPage { key, is_replaced: false });
                self.report_damage(key.0);
                self.resume(engine, job);
            } else {
                self.end_without_page(engine, job, pointer);
            }
        }
    }

    fn end_without_page<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        job: Job,
        pointer: PagePointer,
    ) {
        let key @ (volume, _) = job.key;
        if let Task::Merge(_, patch) = &job.task
            && patch::replaces_page(engine.index().volume(volume), patch)
        {
            return self.merge(engine, job, None);
        }
        if self.unreadable.add_page(key, pointer, self.uptime) {
            self.report_unreadable(engine, volume);
        }
        match job.task {
            Task::Read(ticket, _) => self.answer_read(ticket, volume, Err(Flawed)),
            Task::Gather(ticket, want) => {
                let applied = if self.may_yet_read(key) {
                    0
                } else {
                    engine.index().volume(volume).applied()
                };
                let patch = Patch {
                    want,
                    applied,
                    gaps: Vec::from_iter(Some(1..Index::MAX)),
                    blocks: Vec::new(),
                };
                self.events.push_back(StoreEvent::Gathered { ticket, volume, patch });
            }
            Task::Merge(ticket, _) => self.events.push_back(StoreEvent::Merged { ticket, volume }),
            Task::Check(_, blocks) => self.note_checked(engine, key, blocks),
            Task::Vacate(..) | Task::Rewrite(..) | Task::Load(_) => {}
        }
    }

    // With the page.

    fn proceed<Q: Queue>(&mut self, engine: &mut Engine<Q>, mut job: Job, page: Option<Page>) {
        let key = job.key;
        let view = engine.index().volume(key.0).view(key.1, page.as_ref());
        self.unreadable.review(key, &view);
        let is_unchanged = |it: &Block| {
            view.slot(it.number) == it.slot
                && engine.source(&view, it.number, it.slot.place) == it.source
        };
        job.blocks.retain(is_unchanged);
        let damaged = job.blocks.iter().filter(|block| block.is_damaged());
        let slots: Vec<_> =
            damaged.map(|block| (block.number, block.slot.at(Place::Damaged))).collect();
        if !slots.is_empty() {
            engine.stats_mut().damaged_blocks += slots.len() as u64;
            engine.record(Change::Put { key, homes: Vec::new(), slots });
            self.report_damage(key.0);
        }
        match job.task {
            Task::Merge(..) => self.merge(engine, job, page.as_ref()),
            Task::Load(_) => {
                self.loaded.push((key, engine.index().extent(key).and_then(|it| it.row.page), page))
            }
            Task::Rewrite(_, homes) => vacate(engine, key, page.as_ref(), &homes, job.blocks),
            _ => self.choose(engine, job, page.as_ref()),
        }
    }

    /// A full node takes nothing from the patch, and so its extent stays flawed.
    fn merge<Q: Queue>(&mut self, engine: &mut Engine<Q>, job: Job, page: Option<&Page>) {
        if !may_merge(engine) {
            return self.held.push_back(job);
        }
        let (key, Task::Merge(ticket, patch)) = (job.key, job.task) else {
            unreachable!("it is a merge")
        };
        if engine.space() != Space::Exhausted {
            patch::merge(engine, key, page, self.unreadable.blocks(key), &patch);
            self.unreadable.review(key, &engine.index().volume(key.0).view(key.1, page));
        }
        self.events.push_back(StoreEvent::Merged { ticket, volume: key.0 });
    }

    fn choose<Q: Queue>(&mut self, engine: &mut Engine<Q>, mut job: Job, page: Option<&Page>) {
        let (id, extent) = job.key;
        let volume = engine.index().volume(id);
        let (view, gaps) = (volume.view(extent, page), volume.replica().flaws.gaps(extent));
        let chosen = match &job.task {
            Task::Read(ticket, blocks) => {
                let past_gaps = gaps.last().map_or(0, |gap| gap.end);
                let is_sound =
                    |slot: Slot| slot.place != Place::Damaged && slot.version >= past_gaps;
                if !within(*blocks, extent).all(|block| is_sound(view.slot(block))) {
                    return self.answer_read(*ticket, id, Err(Flawed));
                }
                within(*blocks, extent).collect()
            }
            Task::Gather(_, want) => {
                job.outline = Some(Patch {
                    want: want.clone(),
                    applied: volume.applied(),
                    gaps,
                    blocks: Vec::new(),
                });
                patch::wanted(want, &view)
            }
            Task::Check(_, blocks) => *blocks & view.extent.row.data,
            Task::Vacate(_, homes) => view
                .extent
                .at_home()
                .iter()
                .filter(|it| view.home(*it).is_some_and(|home| homes.contains(&home)))
                .collect(),
            Task::Merge(..) | Task::Load(_) | Task::Rewrite(..) => {
                unreachable!("they read no blocks")
            }
        };
        let block = |number| {
            let slot = view.slot(number);
            Block::new(number, slot, engine.source(&view, number, slot.place))
        };
        job.blocks = chosen.iter().map(block).collect();
        self.read_blocks(engine, job);
    }

    // Reading blocks.

    fn read_blocks<Q: Queue>(&mut self, engine: &mut Engine<Q>, mut job: Job) {
        let (id, slab_blocks) = (self.next_job, engine.lease().geometry().slab_blocks);
        self.next_job += 1;
        let mut first = 0;
        while first < job.blocks.len() {
            let count =
                run_length(job.blocks[first..].iter().map_while(Block::location), 0, slab_blocks);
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
        if let Task::Read(..) = job.task {
            engine.stats_mut().client_read_bytes += count * BLOCK_BYTES as u64;
        }
        job.reads += 1;
        let number = self.fetches.insert(Fetch::Blocks { job: id, which });
        engine.io_mut().read(Purpose::Job(number), start, count);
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
            block.data = chunks.next().filter(|data| checksum(data) == block.slot.sum);
            block.is_unreadable = data.is_none();
            // One bad sector fails a whole read, and bits can flip on their way from the drive.
            if block.data.is_none() && !std::mem::replace(&mut block.is_read_again, true) {
                self.read_run(engine, id, &mut job, at..at + 1);
            }
        }
        self.wait_or_conclude(engine, id, job);
    }

    fn wait_or_conclude<Q: Queue>(&mut self, engine: &mut Engine<Q>, id: u64, job: Job) {
        if job.reads > 0 {
            self.reading.insert(id, job);
            return;
        }
        let key @ (volume, _) = job.key;
        for block in &job.blocks {
            if block.data.is_some() {
                self.unreadable.remove_block(key, block.number);
            } else if block.is_unreadable
                && self.unreadable.add_block(key, block.number, block.slot, self.uptime)
            {
                self.report_unreadable(engine, volume);
            }
        }
        if job.blocks.iter().any(Block::is_damaged) && !matches!(job.task, Task::Vacate(..)) {
            return self.resume(engine, job);
        }
        let is_all_read = job.blocks.iter().all(|block| !block.is_unreadable);
        match job.task {
            Task::Read(ticket, _) => self.answer_read(
                ticket,
                volume,
                is_all_read.then(|| join(job.blocks)).ok_or(Flawed),
            ),
            Task::Gather(ticket, _) => {
                let (mut patch, mut blocks) =
                    (job.outline.expect("its blocks were chosen"), job.blocks);
                if !is_all_read && self.may_yet_read(key) {
                    blocks.retain(|block| !block.is_unreadable);
                    patch.applied = 0;
                }
                patch.blocks = blocks
                    .into_iter()
                    .map(|it| patch::to_patch(it.number, it.slot, it.data))
                    .collect();
                self.events.push_back(StoreEvent::Gathered { ticket, volume, patch });
            }
            Task::Check(_, blocks) => {
                engine.stats_mut().scrubbed_blocks += job.blocks.len() as u64;
                self.note_checked(engine, key, blocks);
            }
            Task::Vacate(permit, homes) => {
                self.resume(engine, Job { task: Task::Rewrite(permit, homes), ..job })
            }
            Task::Merge(..) | Task::Load(_) | Task::Rewrite(..) => {
                unreachable!("they read no blocks")
            }
        }
    }

    /// The end of a volume's verification is told as damage is, since it may now count as whole.
    fn note_checked<Q: Queue>(&mut self, engine: &mut Engine<Q>, key: ExtentKey, blocks: Bits) {
        let unverified = &engine.index().volume(key.0).replica().unverified;
        if blocks == Bits::ALL && unverified.contains(key.1) {
            if unverified.len() == 1 {
                self.report_damage(key.0);
            }
            engine.record(Change::Verified(key));
        }
    }

    fn answer_read(&mut self, ticket: Ticket, volume: VolumeId, result: Result<Payload, Flawed>) {
        self.events.push_back(StoreEvent::Read { ticket, volume, result });
    }

    fn report_unreadable<Q: Queue>(&mut self, engine: &mut Engine<Q>, volume: VolumeId) {
        engine.stats_mut().unreadable_blocks += 1;
        self.report_damage(volume);
    }
}

impl Block {
    fn new(number: u8, slot: Slot, source: Source) -> Self {
        let data = match &source {
            Source::Memory(data) if checksum(data) == slot.sum => Some(data.clone()),
            _ => None,
        };
        Self { number, slot, source, data, is_unreadable: false, is_read_again: false }
    }

    fn location(&self) -> Option<Location> {
        if let Source::Drive(location) = self.source { Some(location) } else { None }
    }

    /// Whether it should have data, and what was found fails its checksum.
    fn is_damaged(&self) -> bool {
        matches!(self.slot.place, Place::Home | Place::Log(_))
            && self.data.is_none()
            && !self.is_unreadable
    }
}

fn may_merge<Q: Queue>(engine: &Engine<Q>) -> bool {
    engine.has_log_room() || engine.space() == Space::Exhausted
}

/// Lets go of each of those homes whose blocks have all been read, and have not changed since.
fn vacate<Q: Queue>(
    engine: &mut Engine<Q>,
    key: ExtentKey,
    page: Option<&Page>,
    homes: &[Unit],
    read: Vec<Block>,
) {
    let view = engine.index().volume(key.0).view(key.1, page);
    let chosen = view
        .extent
        .row
        .homes
        .iter()
        .enumerate()
        .filter(|(_, home)| home.is_some_and(|it| homes.contains(&it)));
    let moves = chosen.filter_map(|(at, _)| {
        let needed =
            view.slots().filter(|(block, slot)| unit_of(*block) == at && slot.place == Place::Home);
        let with_data = |(block, slot)| {
            Some((block, slot, read.iter().find(|it| it.number == block)?.data.clone()?))
        };
        Some((at, needed.map(with_data).collect::<Option<Vec<_>>>()?))
    });
    for (at, blocks) in moves.collect::<Vec<_>>() {
        if engine.has_log_room() {
            engine.put_unit(key, blocks, true, Some(at));
        }
    }
}

fn join(blocks: Vec<Block>) -> Payload {
    let sums = blocks
        .iter()
        .map(|it| if it.data.is_some() { it.slot.sum } else { checksum(&ZEROS) })
        .collect();
    if let [Block { data: Some(data), .. }] = &blocks[..] {
        return Payload { data: data.clone(), sums };
    }
    let parts: Vec<_> = blocks.iter().map(|it| it.data.as_deref().unwrap_or(&ZEROS)).collect();
    Payload { data: parts.concat().into(), sums }
}
