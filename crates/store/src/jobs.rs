//! Work on one extent that may have to wait for the disk: first for the extent's page, and then
//! for some of its blocks.
//!
//! A task chooses its blocks all at one moment. They stay where they are until they have been
//! read, since a freed segment waits for every read of it.

use std::ops::Range;
use std::sync::Arc;

use baton_core::store::{Flawed, StoreEvent, Ticket};
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::peer::{Patch, Want};
use baton_proto::{Blocks, Payload, VolumeId, checksum};
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::change::Change;
use crate::disk::Disk;
use crate::io::{Purpose, Urgency};
use crate::layout::{ExtentKey, Location, Pointer};
use crate::map::{Page, Place, Slot};
use crate::store::LogStore;
use crate::volume::within;

/// The longest read. Longer ones would keep the device from commits.
const READ_BLOCKS_MAX: usize = 64;

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

pub type FetchId = u64;

#[derive(Default)]
pub struct Jobs {
    /// By the page that they wait for.
    waiting: FxHashMap<Pointer, Vec<Job>>,
    /// Those pages that have failed their checksum once, and are being read again.
    suspect: FxHashSet<Pointer>,
    fetches: FxHashMap<FetchId, Fetch>,
    next_fetch: FetchId,
}

impl Jobs {
    /// The volume may be back before their pages are, with a history that a patch is no part of.
    pub fn forget(&mut self, volume: VolumeId) {
        self.waiting.retain(|_, jobs| jobs[0].key.0 != volume);
    }
}

pub struct Job {
    key: ExtentKey,
    task: Task,
    /// To be made before the task.
    swaps: Vec<Swap>,
}

/// A new place for a block, unless the block has changed since it was read.
pub struct Swap {
    pub number: u8,
    pub old: Slot,
    pub new: Place,
}

pub enum Task {
    Read(Ticket, Blocks),
    Gather(Ticket, Want),
    /// A gather that has chosen its blocks. The patch has all but those.
    Gathering(Ticket, Patch),
    Merge(Ticket, Patch),
    /// Writes the extent's deltas into a new page.
    Fold(Permit),
    /// Moves what the cleaner's victim holds of the extent, from this block on.
    Evacuate(Permit, u8),
    /// Adds the extent to the recount.
    Count(Permit),
    /// Scrubs the extent, from this block on.
    Check(Permit, u8),
    /// Nothing is left but its swaps.
    Finish(Permit),
}

impl Task {
    fn urgency(&self) -> Urgency {
        match self {
            // Another replica waits for a gather, and sets its pace.
            Self::Read(..) | Self::Gathering(..) => Urgency::Foreground,
            _ => Urgency::Background,
        }
    }
}

/// Counts as one job under way until it is dropped.
#[derive(Clone, Default)]
pub struct Permit(Arc<()>);

impl Permit {
    /// How many clones of it there are.
    pub fn lent(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// A block of an extent, with its data if it has any and that is intact.
pub struct Block {
    pub number: u8,
    pub slot: Slot,
    pub data: Option<Bytes>,
    pub is_unreadable: bool,
    pub is_read_again: bool,
}

impl Block {
    pub fn new((number, slot): (u8, Slot)) -> Self {
        Self { number, slot, data: None, is_unreadable: false, is_read_again: false }
    }

    /// What marks it as damaged, if what was read of it fails its checksum.
    fn damage(&self) -> Option<Swap> {
        let missing = self.slot.pointer().is_some() && self.data.is_none() && !self.is_unreadable;
        missing.then_some(Swap { number: self.number, old: self.slot, new: Place::Damaged })
    }

    fn fill(&mut self, data: Bytes) {
        let sum = self.slot.pointer().map(|pointer| pointer.sum);
        self.data = Some(data).filter(|data| Some(checksum(data)) == sum);
    }
}

struct Fetch {
    key: ExtentKey,
    task: Task,
    blocks: Vec<Block>,
    reads: usize,
}

impl<D: Disk> LogStore<D> {
    pub(crate) fn start(&mut self, key: ExtentKey, task: Task) {
        self.swap_then(key, Vec::new(), task);
    }

    pub(crate) fn swap_then(&mut self, key: ExtentKey, swaps: Vec<Swap>, task: Task) {
        self.resume(Job { key, task, swaps });
    }

    fn resume(&mut self, job: Job) {
        if !self.tables.volumes.contains_key(&job.key.0) {
            return;
        }
        if let Some(pointer) = self.tables.page_of(job.key)
            && self.tables.cache.get(&pointer).is_none()
        {
            return self.load_page(pointer, job);
        }
        let Job { key, task, swaps } = job;
        self.swap(key, swaps);
        self.review_doubts(key);
        match task {
            Task::Read(ticket, blocks) => self.start_read(key, ticket, blocks),
            Task::Gather(ticket, want) | Task::Gathering(ticket, Patch { want, .. }) => {
                self.start_gather(key, ticket, want);
            }
            Task::Merge(ticket, patch) => self.finish_merge(key, ticket, patch),
            Task::Fold(_permit) if self.tables.is_dirty(key) => self.fold(key),
            Task::Evacuate(permit, from) => self.evacuate(key, permit, from),
            Task::Count(_permit) => self.count(key),
            Task::Check(permit, from) => self.check(key, permit, from),
            Task::Fold(_permit) | Task::Finish(_permit) => {}
        }
    }

    fn load_page(&mut self, pointer: Pointer, job: Job) {
        let waiting = self.jobs.waiting.entry(pointer).or_default();
        waiting.push(job);
        if waiting.len() == 1 {
            match self.journal.unwritten(pointer.location) {
                Some(data) => self.take_page(pointer, Some(data)),
                None => self.read_page(pointer),
            }
        }
    }

    fn read_page(&mut self, pointer: Pointer) {
        self.io.read(Purpose::Page(pointer), Urgency::Foreground, pointer.location, 1);
    }

    pub(crate) fn take_page(&mut self, pointer: Pointer, data: Option<Bytes>) {
        let is_wrong = data.as_ref().is_some_and(|data| checksum(data) != pointer.sum);
        if !self.jobs.suspect.remove(&pointer) && is_wrong {
            self.jobs.suspect.insert(pointer);
            return self.read_page(pointer);
        }
        let Some(mut jobs) = self.jobs.waiting.remove(&pointer) else { return };
        let key = jobs[0].key;
        if self.tables.page_of(key) == Some(pointer) {
            match data {
                // Copied, because a read's buffer is twice the size.
                Some(data) if !is_wrong => {
                    self.tables.admit(key, pointer, Page(data.to_vec().into()));
                }
                Some(_) => {
                    self.stats.damaged_pages += 1;
                    self.lose_page(key);
                    self.events.push_back(StoreEvent::Damaged { volume: key.0 });
                }
                None => {
                    let whole = jobs.extract_if(.., |job| self.brings_all_of_page(job)).next();
                    let Some(Job { task: Task::Merge(ticket, patch), .. }) = whole else {
                        self.doubt_page(key);
                        return jobs.into_iter().for_each(|job| self.end_without_page(job));
                    };
                    self.replace_page(key, ticket, patch);
                }
            }
        }
        jobs.into_iter().for_each(|job| self.resume(job));
    }

    fn lose_page(&mut self, key: ExtentKey) {
        let gaps = self.tables.volume(key.0).gaps_without_page(key.1);
        self.record(Change::Gaps { key, gaps }, None);
        self.record(Change::PageLost { key }, None);
    }

    fn brings_all_of_page(&self, job: &Job) -> bool {
        matches!(&job.task, Task::Merge(_, patch) if self.replaces_page(job.key, patch))
    }

    fn end_without_page(&mut self, Job { key: key @ (volume, _), task, .. }: Job) {
        match task {
            Task::Read(ticket, _) => self.refuse_read(ticket, volume),
            Task::Gather(ticket, want) | Task::Gathering(ticket, Patch { want, .. }) => {
                self.gather_nothing(key, ticket, want);
            }
            Task::Merge(ticket, _) => self.events.push_back(StoreEvent::Merged { ticket, volume }),
            Task::Evacuate(..) | Task::Finish(_) => self.upkeep.cleaner.keep_victim(),
            Task::Count(_) => self.count(key),
            Task::Fold(_) | Task::Check(..) => {}
        }
    }

    /// Reads and checks the blocks' data, and then goes on with the task.
    pub(crate) fn fetch(&mut self, key: ExtentKey, task: Task, mut blocks: Vec<Block>) {
        let mut runs = Vec::<(usize, Location, usize)>::new();
        for (at, block) in blocks.iter_mut().enumerate() {
            let Some(Pointer { location, .. }) = block.slot.pointer() else { continue };
            let copied = self
                .upkeep
                .cleaner
                .copy_of(location)
                .filter(|_| matches!(task, Task::Evacuate(..)));
            copied.into_iter().for_each(|data| block.fill(data));
            if block.data.is_some() {
                continue;
            }
            if let Some(data) = self.journal.unwritten(location) {
                block.fill(data);
            } else if let Some((first, start, count)) = runs.last_mut()
                && (*first + *count, *start + *count as u64) == (at, location)
                && *count < READ_BLOCKS_MAX
            {
                *count += 1;
            } else {
                runs.push((at, location, 1));
            }
        }
        let urgency = task.urgency();
        let fetch = Fetch { key, task, blocks, reads: runs.len() };
        if runs.is_empty() {
            return self.finish_fetch(fetch);
        }
        let id = self.jobs.next_fetch;
        self.jobs.next_fetch += 1;
        self.jobs.fetches.insert(id, fetch);
        for (first, location, count) in runs {
            self.io.read(
                Purpose::Blocks(id, first, first + count),
                urgency,
                location,
                count as u64,
            );
        }
    }

    pub(crate) fn take_blocks(&mut self, id: FetchId, run: Range<usize>, data: Option<Bytes>) {
        let mut fetch = self.jobs.fetches.remove(&id).expect("blocks are read for a fetch");
        if matches!(fetch.task, Task::Read(..)) {
            self.io.stats.client_read_bytes += data.as_ref().map_or(0, |data| data.len() as u64);
        }
        let mut chunks =
            data.iter().flat_map(|data| data.chunks(BLOCK_BYTES).map(|c| data.slice_ref(c)));
        for at in run {
            let block = &mut fetch.blocks[at];
            chunks.next().into_iter().for_each(|chunk| block.fill(chunk));
            block.is_unreadable = data.is_none();
            // One bad sector fails a whole read, and bits can flip on their way from the disk.
            if block.data.is_none() && !std::mem::replace(&mut block.is_read_again, true) {
                let location = block.slot.pointer().expect("it has been read from").location;
                self.io.read(Purpose::Blocks(id, at, at + 1), fetch.task.urgency(), location, 1);
                fetch.reads += 1;
            }
        }
        fetch.reads -= 1;
        if fetch.reads == 0 {
            self.finish_fetch(fetch);
        } else {
            self.jobs.fetches.insert(id, fetch);
        }
    }

    fn finish_fetch(&mut self, Fetch { key, task, mut blocks, .. }: Fetch) {
        let damaged: Vec<_> = blocks.iter().filter_map(Block::damage).collect();
        let (volume, intact) = (key.0, damaged.is_empty());
        let all_read = blocks.iter().all(|block| !block.is_unreadable);
        self.doubt_blocks(key, &blocks);
        match task {
            Task::Read(ticket, _) if intact && !all_read => self.refuse_read(ticket, volume),
            Task::Read(ticket, _) if intact => {
                let result = Ok(join(blocks));
                self.events.push_back(StoreEvent::Read { ticket, volume, result });
            }
            Task::Gathering(ticket, patch) if intact => {
                self.finish_gather(key, ticket, patch, blocks);
            }
            Task::Evacuate(permit, _) => {
                if !all_read {
                    self.upkeep.cleaner.keep_victim();
                }
                blocks.retain(|block| block.data.is_some());
                self.send_round_again(key, &mut blocks);
                self.upkeep.cold.add(key, blocks);
                self.swap_then(key, damaged, Task::Finish(permit));
            }
            task => self.swap_then(key, damaged, task),
        }
    }

    fn start_read(&mut self, key @ (volume, extent): ExtentKey, ticket: Ticket, range: Blocks) {
        let view = self.loaded(key);
        let slots = within(range, extent).map(|number| (number, view.slot(number)));
        let blocks: Vec<_> = slots.map(Block::new).collect();
        let gaps = self.tables.volume(volume).replica.flaws.gaps(extent);
        let past_gaps = gaps.last().map_or(0, |gap| gap.end);
        let sound = |slot: Slot| slot.place != Place::Damaged && slot.version >= past_gaps;
        if blocks.iter().all(|block| sound(block.slot)) {
            self.fetch(key, Task::Read(ticket, range), blocks);
        } else {
            self.refuse_read(ticket, volume);
        }
    }

    fn refuse_read(&mut self, ticket: Ticket, volume: VolumeId) {
        self.events.push_back(StoreEvent::Read { ticket, volume, result: Err(Flawed) });
    }

    fn swap(&mut self, key: ExtentKey, swaps: Vec<Swap>) {
        let view = self.loaded(key);
        let current = swaps.into_iter().filter(|swap| view.slot(swap.number) == swap.old);
        let slots: Vec<_> = current.map(|s| (s.number, Slot { place: s.new, ..s.old })).collect();
        let damaged = slots.iter().filter(|(_, slot)| slot.place == Place::Damaged).count();
        if damaged > 0 {
            self.stats.damaged_blocks += damaged as u64;
            self.events.push_back(StoreEvent::Damaged { volume: key.0 });
        }
        if !slots.is_empty() {
            self.record(Change::Swap { key, slots }, None);
        }
    }
}

fn join(blocks: Vec<Block>) -> Payload {
    let sum = |block: &Block| block.slot.pointer().map_or_else(|| checksum(&ZEROS), |at| at.sum);
    let sums = blocks.iter().map(sum).collect();
    if let [Block { data: Some(data), .. }] = &blocks[..] {
        return Payload { data: data.clone(), sums };
    }
    let parts: Vec<_> = blocks.iter().map(|b| b.data.as_deref().unwrap_or(&ZEROS)).collect();
    Payload { data: parts.concat().into(), sums }
}
