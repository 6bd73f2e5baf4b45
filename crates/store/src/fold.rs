//! Folding deltas into pages, lazily.
//!
//! Deltas gather in memory up to a budget. Beyond it, a cursor goes round the extents and writes a
//! new page for those that have at least their share, so each page that is written takes in many.
//! A page goes to a fresh place, and is recorded once it is durable. Neighbouring rows that hold few
//! blocks are folded together, into a page that they [share](crate::index::StoredPage).

mod draft;

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use baton_proto::{Time, VolumeId};

use self::draft::{Draft, are_companions, companions, foldable};
use crate::drive::{Buffer, Queue};
use crate::engine::{EXTENT_COST, Engine, METADATA_COST};
use crate::index::{Garbage, PagePointer, Tally};
use crate::io::{Finished, Purpose, WriteBatch, run_length};
use crate::jobs::{Jobs, Loaded, Permit, Task};
use crate::layout::ExtentKey;
use crate::unfold::{Search, unfold};

/// A large store without snapshots holds this many deltas for each extent, apart from those of blocks in the log.
const DELTAS_PER_ROW: u64 = 2;
/// Loose blocks' pages are shared, and so each takes in many deltas even if there is only one for this many of them.
const LOOSE_BLOCKS_PER_DELTA: u64 = 64;
/// So many chunks that have no deltas are passed over for what it costs to look at an extent.
const CHUNKS_PER_COST: usize = 64;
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
    to_load: Vec<ExtentKey>,
    loading: Permit,
    loaded: Vec<Loaded>,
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

impl Fold {
    pub fn request(&mut self, key: ExtentKey) {
        self.requested.push(key);
    }

    /// The places that it has taken for pages, and has yet to record.
    pub fn unrecorded(&self) -> impl Iterator<Item = Garbage> {
        self.drafts.iter().filter(|it| !it.is_lost).map(|it| Garbage::Page(it.pointer()))
    }

    pub fn takes_requests(&self) -> bool {
        self.requested.len() < BATCH_PAGES
    }

    /// Some of the space that the batch is being written to may be lost, and its numbers reused.
    pub fn abandon(&mut self, is_lost: impl Fn(PagePointer) -> bool) {
        for draft in &mut self.drafts {
            draft.is_lost |= is_lost(draft.pointer());
        }
    }

    pub fn abandon_volume(&mut self, volume: VolumeId) {
        self.loaded.retain(|(key, ..)| key.0 != volume);
        for draft in &mut self.drafts {
            draft.is_orphan |= draft.volume() == volume;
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
        while let Some(key) = self.to_load.pop() {
            jobs.start(engine, key, Task::Load(self.loading.clone()));
            if !engine.spend(EXTENT_COST) {
                return Some(now);
            }
        }
        if self.loading.lent() > 0 {
            return None;
        }
        self.loaded.extend(jobs.take_loaded());
        self.loaded.sort_by_key(|(key, ..)| Reverse(*key));
        while !self.loaded.is_empty() {
            if !self.is_unfolding {
                self.drafts.extend(Draft::take_from(&mut self.loaded, engine));
            } else if let Some((key, Some(pointer), Some(page))) = self.loaded.pop() {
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
            self.to_load = keys;
            return Some(now);
        }
        let tally = engine.index().tally();
        let foldable = tally.deltas - tally.logged - tally.pageless_trims;
        let is_due = foldable > engine.config().deltas.max(deltas_max(tally));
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
        self.to_load = Vec::from_iter(chosen.into_iter().flat_map(|key| companions(engine, key)));
        self.to_load.sort_unstable_by_key(|key| Reverse(*key));
        self.to_load.dedup();
        Some(now)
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
            let mut chunks = engine.index().chunks(self.cursor).enumerate();
            let found = chunks.find(|(nth, (_, it))| it.has_deltas() || *nth == CHUNKS_PER_COST);
            let from = found.map(|(_, (first, _))| first.max(self.cursor));
            drop(chunks);
            let Some((key, extent)) = from.and_then(|it| engine.index().extents(it).next()) else {
                if !std::mem::take(&mut self.has_written) {
                    self.rest_until = now + REST;
                }
                self.cursor = ExtentKey::default();
                break;
            };
            (self.cursor, *seen) = ((key.0, key.1.next()), *seen + 1);
            if extent.is_worth_a_page()
                && foldable(engine, key, extent).nth(share.saturating_sub(1) as usize).is_some()
                && chosen.last().is_none_or(|last| !are_companions(engine, *last, key))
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
        drafts.sort_unstable_by_key(|draft| draft.pointer().location());
        let mut writes = WriteBatch::new(engine.io(), drafts.len(), BATCH_PAGES);
        let (mut operations, mut next) = (Vec::new(), 0);
        while let rest @ [first, ..] = &drafts[next..] {
            let locations = rest.iter().map(|it| it.pointer().location());
            let count = run_length(locations, 0, engine.lease().geometry().slab_blocks);
            let mut buffer = Buffer::with_capacity(count * first.bytes().len());
            rest[..count].iter().for_each(|draft| buffer.extend(draft.bytes()));
            let purpose = Purpose::Fold(operations.len());
            writes.write(engine.io_mut(), purpose, first.pointer().location(), buffer);
            operations.push(next..next + count);
            next += count;
        }
        Self { operations, writes, is_any_durable: false }
    }
}

fn deltas_max(tally: Tally) -> u64 {
    let of_homed_rows = (DELTAS_PER_ROW * (tally.rows - tally.loose_rows)) as f64;
    (of_homed_rows * tally.share_of_homed_rows()) as u64
        + tally.loose_blocks / LOOSE_BLOCKS_PER_DELTA
}
