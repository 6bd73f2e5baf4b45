//! Folding deltas into pages, lazily.
//!
//! Deltas gather in memory up to a budget. Beyond it, a cursor goes round the extents and writes a
//! new page for those that have at least their share, so each page that is written takes in many.
//! A page goes to a fresh place, and is recorded once it is durable.

use std::time::Duration;

use baton_proto::{Index, Time, VolumeId};

use crate::bits::Bits;
use crate::drive::{Buffer, Queue};
use crate::engine::Engine;
use crate::index::{Change, ExtentRef, Page, PagePointer, Place, Slot, unit_of};
use crate::io::{Finished, Purpose, WriteBatch, run_length};
use crate::jobs::{Jobs, Permit, Task};
use crate::layout::ExtentKey;

/// A large store holds this many deltas for each extent, apart from those of blocks in the log.
const DELTAS_PER_ROW: u64 = 2;
const BATCH_PAGES: usize = 32;
const EXTENTS_PER_TURN: usize = 256;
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
    loading: Permit,
    batch: Option<Batch>,
}

struct Batch {
    drafts: Vec<Draft>,
    /// How many drafts each write has, in order, and whether it has succeeded.
    operations: Vec<(usize, bool)>,
    writes: WriteBatch,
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
}

impl Fold {
    pub fn request(&mut self, key: ExtentKey) {
        self.requested.push(key);
    }

    pub fn takes_requests(&self) -> bool {
        self.requested.len() < BATCH_PAGES
    }

    /// Some of the space that the batch is being written to may be lost, and its numbers reused.
    pub fn abandon(&mut self, is_lost: impl Fn(PagePointer) -> bool) {
        for draft in self.batch.iter_mut().flat_map(|batch| &mut batch.drafts) {
            draft.is_lost |= is_lost(draft.pointer);
        }
    }

    pub fn abandon_volume(&mut self, volume: VolumeId) {
        for draft in self.batch.iter_mut().flat_map(|batch| &mut batch.drafts) {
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
        let is_over =
            |batch: &mut Batch| batch.writes.flush(engine.io_mut(), Purpose::Fold(usize::MAX));
        if let Some(batch) = self.batch.take_if(is_over) {
            match batch.conclude(engine, jobs) {
                true => self.has_written = true,
                false => self.rest_until = now + REST,
            }
        }
        if self.batch.is_some() || self.loading.lent() > 0 {
            return None;
        }
        let loaded = jobs.take_loaded();
        if !loaded.is_empty() {
            self.batch = Some(Batch::begin(loaded, engine));
            return Some(now);
        }
        let tally = engine.index().tally();
        let foldable = tally.deltas - tally.logged;
        let is_due = foldable > engine.config().deltas.max(DELTAS_PER_ROW * tally.rows);
        if !is_due && self.requested.is_empty() {
            return None;
        }
        if now < self.rest_until {
            return Some(self.rest_until);
        }
        let mut chosen = std::mem::take(&mut self.requested);
        if is_due {
            self.choose(now, engine, foldable / tally.rows, &mut chosen);
        }
        chosen.sort_unstable();
        chosen.dedup();
        chosen
            .into_iter()
            .for_each(|key| jobs.start(engine, key, Task::Load(self.loading.clone())));
        (self.loading.lent() == 0).then_some(now)
    }

    pub fn finish(&mut self, number: usize, done: &Finished) {
        let batch = self.batch.as_mut().expect("an operation belongs to a batch");
        batch.writes.finish(done);
        batch
            .operations
            .get_mut(number)
            .into_iter()
            .for_each(|(_, is_done)| *is_done = done.result.is_ok());
    }

    fn choose<Q: Queue>(
        &mut self,
        now: Time,
        engine: &Engine<Q>,
        share: u64,
        chosen: &mut Vec<ExtentKey>,
    ) {
        let mut extents = engine.index().extents(self.cursor);
        for _ in 0..EXTENTS_PER_TURN {
            let Some((key, extent)) = extents.next() else {
                if !std::mem::take(&mut self.has_written) {
                    self.rest_until = now + REST;
                }
                return self.cursor = ExtentKey::default();
            };
            self.cursor = (key.0, key.1.next());
            if foldable(engine, key, extent).count() as u64 >= share.max(1) {
                chosen.push(key);
            }
            if chosen.len() >= BATCH_PAGES {
                return;
            }
        }
    }
}

impl Batch {
    fn begin<Q: Queue>(
        loaded: Vec<(ExtentKey, Option<PagePointer>, Option<Page>)>,
        engine: &mut Engine<Q>,
    ) -> Self {
        let mut drafts: Vec<_> = loaded
            .into_iter()
            .filter_map(|(key, old, page)| Draft::new(key, old, page, engine))
            .collect();
        drafts.sort_unstable_by_key(|draft| draft.pointer.location());
        let (mut operations, mut writes, mut rest) =
            (Vec::new(), WriteBatch::new(engine.io(), drafts.len(), BATCH_PAGES), &drafts[..]);
        while let Some(first) = rest.first() {
            let count = run_length(
                rest.iter().map(|it| it.pointer.location()),
                0,
                engine.lease().geometry().slab_blocks,
            );
            let mut buffer = Buffer::with_capacity(count * first.page.bytes().len());
            rest.split_off(..count)
                .into_iter()
                .flatten()
                .for_each(|draft| buffer.extend(draft.page.bytes()));
            writes.write(
                engine.io_mut(),
                Purpose::Fold(operations.len()),
                first.pointer.location(),
                buffer,
            );
            operations.push((count, false));
        }
        Self { drafts, operations, writes }
    }

    /// Returns whether any page was written.
    fn conclude<Q: Queue>(self, engine: &mut Engine<Q>, jobs: &mut Jobs) -> bool {
        let results = self
            .operations
            .into_iter()
            .flat_map(|(count, is_done)| std::iter::repeat_n(is_done, count));
        let mut is_any_written = false;
        for (draft, is_written) in
            self.drafts.into_iter().zip(results).filter(|(draft, _)| !draft.is_lost)
        {
            let is_durable =
                is_written && self.writes.is_durable(engine.io(), draft.pointer.unit.drive);
            is_any_written |= is_durable;
            match draft.folded(engine).filter(|_| is_durable && !draft.is_orphan) {
                Some(folded) => {
                    let version = draft
                        .deltas
                        .iter()
                        .map(|(_, slot)| slot.version)
                        .fold(draft.base.1, Index::max);
                    engine.stats_mut().pages_written += 1;
                    engine.record(Change::Page {
                        key: draft.key,
                        page: draft.pointer,
                        version,
                        folded,
                    });
                    jobs.cache(engine, draft.pointer, draft.page);
                }
                None => engine.free_page(draft.pointer),
            }
        }
        is_any_written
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
            old_page.as_ref().map_or((base.1, 0), |it| it.slot(block as u8))
        });
        deltas
            .iter()
            .for_each(|(block, slot)| slots[usize::from(*block)] = (slot.version, slot.sum));
        let page = Page::new(slots.into_iter());
        let pointer = engine.take_page(key, engine.sum_key().sum(page.bytes()))?;
        Some(Self { key, base, deltas, page, pointer, is_lost: false, is_orphan: false })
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
