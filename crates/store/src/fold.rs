//! Folding deltas into pages, lazily.
//!
//! Deltas gather in memory up to a budget. Beyond it, a cursor goes round the extents and writes a
//! new page for those that have at least their share, so each page that is written takes in many.
//! A page goes to a fresh place, and is recorded once it is durable.

use std::ops::Range;
use std::time::Duration;

use baton_proto::{Index, Time, VolumeId};

use crate::bits::Bits;
use crate::drive::{Buffer, Queue};
use crate::engine::{EXTENT_COST, Engine, METADATA_COST};
use crate::index::{Change, ExtentRef, Garbage, Page, PagePointer, Place, Slot, unit_of};
use crate::io::{Finished, Purpose, WriteBatch, run_length};
use crate::jobs::{Jobs, Permit, Task};
use crate::layout::ExtentKey;
use crate::sums::Sum;
use crate::unfold::{Search, unfold};

/// A large store holds this many deltas for each extent, apart from those of blocks in the log.
const DELTAS_PER_ROW: u64 = 2;
const BATCH_PAGES: usize = 32;
/// A batch is begun with fewer once this many extents have been looked at.
const BATCH_EXTENTS: usize = 8 * BATCH_PAGES;
/// The pause after a whole round that folded nothing, or a batch that failed.
const REST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Fold {
    cursor: ExtentKey,
    /// Whether this round has written any page.
    has_written: bool,
    rest_until: Time,
    /// Extents whose pages must move, however few their deltas.
    requested: Vec<ExtentKey>,
    /// The extents chosen so far, and how many were looked at. They pass through the rest in order.
    chosen: (Vec<ExtentKey>, usize),
    loading: Permit,
    loaded: Vec<(ExtentKey, Option<PagePointer>, Option<Page>)>,
    drafts: Vec<Draft>,
    batch: Option<Batch>,
    needless_pages: Search,
    /// The pages that are being loaded are those, and no new ones are made from them.
    is_unfolding: bool,
}

/// The writes of the drafts.
struct Batch {
    /// Which drafts each is for.
    operations: Vec<Range<usize>>,
    writes: WriteBatch,
    is_any_durable: bool,
}

struct Draft {
    key: ExtentKey,
    /// The row's page and version when this one was made from them.
    base: (Option<PagePointer>, Index),
    deltas: Vec<(u8, Slot)>,
    page: Page,
    pointer: PagePointer,
    /// Its place is lost; or its volume is gone, and another may have that id by now.
    is_lost: bool,
    is_orphan: bool,
    is_written: bool,
}

impl Fold {
    pub fn request(&mut self, key: ExtentKey) {
        self.requested.push(key);
    }

    /// The places that it has taken for pages, and has yet to record.
    pub fn unrecorded(&self) -> impl Iterator<Item = Garbage> {
        self.drafts.iter().filter(|it| !it.is_lost).map(|it| Garbage::Page(it.pointer))
    }

    pub fn takes_requests(&self) -> bool {
        self.requested.len() < BATCH_PAGES
    }

    /// Some of the space that the batch is being written to may be lost, and its numbers reused.
    pub fn abandon(&mut self, is_lost: impl Fn(PagePointer) -> bool) {
        for draft in &mut self.drafts {
            draft.is_lost |= is_lost(draft.pointer);
        }
    }

    pub fn abandon_volume(&mut self, volume: VolumeId) {
        self.loaded.retain(|(key, ..)| key.0 != volume);
        for draft in &mut self.drafts {
            draft.is_orphan |= draft.key.0 == volume;
        }
    }

    /// Returns when it wants another turn, other than for an operation's end.
    pub fn step<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
    ) -> Option<Time> {
        if let Some(batch) = &mut self.batch {
            if !batch.writes.flush(engine.io_mut(), Purpose::Fold(usize::MAX)) {
                return None;
            }
            while let Some(draft) = self.drafts.pop() {
                batch.is_any_durable |= draft.conclude(&batch.writes, engine, jobs);
                if !engine.spend(METADATA_COST / 2) {
                    return Some(now);
                }
            }
            match batch.is_any_durable {
                true => self.has_written = true,
                false => self.rest_until = now + REST,
            }
            self.batch = None;
        }
        if self.loading.lent() > 0 {
            return None;
        }
        self.loaded.extend(jobs.take_loaded().into_iter().rev());
        while let Some((key, old, page)) = self.loaded.pop() {
            if !self.is_unfolding {
                self.drafts.extend(Draft::new(key, old, page, engine));
            } else if let Some((pointer, page)) = old.zip(page) {
                unfold(engine, key, pointer, &page);
            }
            if self.loaded.is_empty() && !self.is_unfolding {
                self.batch = Some(Batch::begin(&mut self.drafts, engine));
            }
            if !engine.spend(METADATA_COST / 2) || self.loaded.is_empty() {
                return Some(now);
            }
        }
        // The rest of the batch has gone with its volume.
        if !self.drafts.is_empty() {
            self.batch = Some(Batch::begin(&mut self.drafts, engine));
            return Some(now);
        }
        let needless = self.needless_pages.next(engine, BATCH_PAGES);
        self.is_unfolding = needless.is_some();
        if let Some(keys) = needless {
            return self.load(now, engine, jobs, keys);
        }
        let tally = engine.index().tally();
        let foldable = tally.deltas - tally.logged - tally.pageless_trims;
        let is_due = foldable > engine.config().deltas.max(DELTAS_PER_ROW * tally.rows);
        if !is_due && self.requested.is_empty() {
            return None;
        }
        if now < self.rest_until {
            return Some(self.rest_until);
        }
        if is_due && !self.choose(now, engine, foldable / tally.rows) {
            return Some(now);
        }
        let (mut chosen, _) = std::mem::take(&mut self.chosen);
        chosen.append(&mut self.requested);
        chosen.sort_unstable();
        chosen.dedup();
        self.load(now, engine, jobs, chosen)
    }

    fn load<Q: Queue>(
        &self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
        keys: Vec<ExtentKey>,
    ) -> Option<Time> {
        keys.into_iter().for_each(|key| jobs.start(engine, key, Task::Load(self.loading.clone())));
        (self.loading.lent() == 0).then_some(now)
    }

    pub fn finish(&mut self, number: usize, done: &Finished) {
        let batch = self.batch.as_mut().expect("an operation belongs to a batch");
        batch.writes.finish(done);
        let drafts = &mut self.drafts[batch.operations.get(number).cloned().unwrap_or_default()];
        drafts.iter_mut().for_each(|draft| draft.is_written = done.result.is_ok());
    }

    /// Looks at some more extents, and returns whether that is enough for a batch.
    fn choose<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>, share: u64) -> bool {
        let (chosen, seen) = &mut self.chosen;
        while chosen.len() < BATCH_PAGES && *seen < BATCH_EXTENTS {
            let Some((key, extent)) = engine.index().extents(self.cursor).next() else {
                if !std::mem::take(&mut self.has_written) {
                    self.rest_until = now + REST;
                }
                self.cursor = ExtentKey::default();
                break;
            };
            (self.cursor, *seen) = ((key.0, key.1.next()), *seen + 1);
            if extent.is_worth_a_page()
                && foldable(engine, key, extent).nth(share.saturating_sub(1) as usize).is_some()
            {
                chosen.push(key);
            }
            if !engine.spend(EXTENT_COST) {
                return false;
            }
        }
        true
    }
}

impl Batch {
    fn begin<Q: Queue>(drafts: &mut Vec<Draft>, engine: &mut Engine<Q>) -> Self {
        drafts.retain(|draft| !draft.is_lost);
        drafts.sort_unstable_by_key(|draft| draft.pointer.location());
        let mut writes = WriteBatch::new(engine.io(), drafts.len(), BATCH_PAGES);
        let (mut operations, mut next) = (Vec::new(), 0);
        while let rest @ [first, ..] = &drafts[next..] {
            let locations = rest.iter().map(|it| it.pointer.location());
            let count = run_length(locations, 0, engine.lease().geometry().slab_blocks);
            let mut buffer = Buffer::with_capacity(count * first.page.bytes().len());
            rest[..count].iter().for_each(|draft| buffer.extend(draft.page.bytes()));
            let purpose = Purpose::Fold(operations.len());
            writes.write(engine.io_mut(), purpose, first.pointer.location(), buffer);
            operations.push(next..next + count);
            next += count;
        }
        Self { operations, writes, is_any_durable: false }
    }
}

impl Draft {
    fn new<Q: Queue>(
        key: ExtentKey,
        old: Option<PagePointer>,
        old_page: Option<Page>,
        engine: &mut Engine<Q>,
    ) -> Option<Self> {
        let extent = engine.index().extent(key).filter(|extent| extent.row.page == old)?;
        let (base, deltas) =
            ((old, extent.row.version), foldable(engine, key, extent).collect::<Vec<_>>());
        if deltas.is_empty() && old.is_none() {
            return None;
        }
        let mut slots: [_; 256] = std::array::from_fn(|block| {
            old_page.as_ref().map_or((base.1, Sum::NONE), |it| it.slot(block as u8))
        });
        deltas
            .iter()
            .for_each(|(block, slot)| slots[usize::from(*block)] = (slot.version, slot.sum));
        let page = Page::new(slots.into_iter());
        let pointer = engine.take_page(key, engine.sum_key().sum(page.bytes()))?;
        Some(Self {
            key,
            base,
            deltas,
            page,
            pointer,
            is_lost: false,
            is_orphan: false,
            is_written: false,
        })
    }

    /// Returns whether its page is durable.
    fn conclude<Q: Queue>(
        self,
        writes: &WriteBatch,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
    ) -> bool {
        if self.is_lost {
            return false;
        }
        let is_durable = self.is_written && writes.is_durable(engine.io(), self.pointer.unit.drive);
        match self.folded(engine).filter(|_| is_durable && !self.is_orphan) {
            Some(folded) => {
                let versions = self.deltas.iter().map(|(_, slot)| slot.version);
                let version = versions.fold(self.base.1, Index::max);
                engine.stats_mut().pages_written += 1;
                engine.record(Change::Page { key: self.key, page: self.pointer, version, folded });
                jobs.cache(engine, self.pointer, self.page);
            }
            None => engine.free(Garbage::Page(self.pointer)),
        }
        is_durable
    }

    /// The blocks whose deltas it can replace. `None` if it no longer fits the extent, which is so
    /// unless each block that it took from a delta still has one.
    fn folded<Q: Queue>(&self, engine: &Engine<Q>) -> Option<Bits> {
        let extent = engine
            .index()
            .extent(self.key)
            .filter(|it| (it.row.page, it.row.version) == self.base)?;
        let is_no_older = |(block, slot): &(u8, Slot)| {
            extent.delta(*block).is_some_and(|now| now.version >= slot.version)
        };
        let foldable: Vec<_> = foldable(engine, self.key, extent).collect();
        let unchanged = self.deltas.iter().filter(|delta| {
            foldable
                .binary_search_by_key(&delta.0, |it| it.0)
                .is_ok_and(|at| foldable[at] == **delta)
        });
        self.deltas.iter().all(is_no_older).then(|| unchanged.map(|(block, _)| *block).collect())
    }
}

/// A page holds no version that is ahead of the applied entry, and no block that is in the log. A
/// direct write keeps its deltas until it is written, since it may yet need a rescue.
fn foldable<'a, Q: Queue>(
    engine: &'a Engine<Q>,
    key: ExtentKey,
    extent: ExtentRef<'a>,
) -> impl Iterator<Item = (u8, Slot)> + 'a {
    let applied = engine.index().volume(key.0).applied();
    extent.deltas().filter(move |(block, slot)| {
        let is_unwritten = || {
            extent.row.homes[unit_of(*block)]
                .is_some_and(|it| engine.log().unwritten_unit(it).is_some())
        };
        slot.version.max(extent.row.version) <= applied
            && !matches!(slot.place, Place::Log(_))
            && !is_unwritten()
    })
}
