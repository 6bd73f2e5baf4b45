//! A page that is being written: which rows it is for, what it says of them, and whether it still fits them.

use baton_proto::{Index, Version, VolumeId};

use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::{EXTENT_COST, Engine};
use crate::index::{Change, ExtentRef, Garbage, Page, PagePointer, Place, SHARED_PAGE_SLOTS, Slot};
use crate::index::{StoredPage, is_same_chunk, unit_of};
use crate::io::WriteBatch;
use crate::jobs::{Jobs, Loaded};
use crate::layout::ExtentKey;
use crate::sums::Sum;

/// A row shares its page if it holds no more blocks than this. So at least eight rows fit in one.
const SHARING_BLOCKS_MAX: u64 = SHARED_PAGE_SLOTS as u64 / 8;

pub struct Draft {
    rows: Vec<Row>,
    page: StoredPage,
    pointer: PagePointer,
    /// Its place is lost; or its volume is gone, and another may have that id by now.
    pub is_lost: bool,
    pub is_orphan: bool,
    pub is_written: bool,
}

struct Row {
    key: ExtentKey,
    /// Its page and version when the draft was made from them.
    base: (Option<PagePointer>, Index),
    old_page: Option<Page>,
    deltas: Vec<(u8, Slot)>,
    held: Bits,
}

impl Draft {
    /// For the last of these rows, and those before it that can share its page. They are in reverse order.
    pub fn take_from<Q: Queue>(loaded: &mut Vec<Loaded>, engine: &mut Engine<Q>) -> Option<Self> {
        let mut rows = vec![Row::new(loaded.pop()?, engine)?];
        let (first, mut slots) = (rows[0].key, rows[0].held.len());
        let is_shared = may_share(engine, first);
        let mut fits = |(key, ..): &mut Loaded| {
            slots += engine.index().extent(*key).map_or(0, |it| it.held.len());
            are_companions(engine, first, *key) && slots <= SHARED_PAGE_SLOTS as u64
        };
        while let Some(next) = loaded.pop_if(&mut fits) {
            rows.extend(Row::new(next, engine));
        }
        engine.spend(EXTENT_COST * (rows.len() as u64 - 1));
        let page = match is_shared {
            true => StoredPage::shared(rows.iter().flat_map(|row| {
                row.held.iter().map(|block| (row.key.1.extent(), block, row.slot(block)))
            })),
            false => StoredPage::own((0..=u8::MAX).map(|block| rows[0].slot(block))),
        };
        rows.iter_mut().for_each(|row| row.old_page = None);
        let pointer = engine.take_page(first, engine.sum_key().sum(page.bytes()))?;
        let pointer = if is_shared { pointer.shared() } else { pointer };
        Some(Self { rows, page, pointer, is_lost: false, is_orphan: false, is_written: false })
    }

    pub fn volume(&self) -> VolumeId {
        self.rows[0].key.0
    }

    pub fn pointer(&self) -> PagePointer {
        self.pointer
    }

    pub fn bytes(&self) -> &[u8] {
        self.page.bytes()
    }

    /// Returns whether its page is durable. All of its rows take it in one step, since it is freed as soon as none has it.
    pub fn conclude<Q: Queue>(
        self,
        writes: &WriteBatch,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
    ) -> bool {
        if self.is_lost {
            return false;
        }
        let is_durable = self.is_written && writes.is_durable(engine.io(), self.pointer.unit.drive);
        let mut is_taken = false;
        for row in self.rows.iter().filter(|_| is_durable && !self.is_orphan) {
            let Some(folded) = row.folded(engine) else { continue };
            let version =
                row.deltas.iter().map(|(_, slot)| slot.version).fold(row.base.1, Index::max);
            engine.record(Change::Page { key: row.key, page: self.pointer, version, folded });
            is_taken = true;
        }
        engine.spend(EXTENT_COST * (self.rows.len() as u64 - 1));
        if is_taken {
            engine.stats_mut().pages_written += 1;
            jobs.cache(engine, self.pointer, self.page);
        } else {
            engine.free(Garbage::Page(self.pointer));
        }
        is_durable
    }
}

impl Row {
    fn new<Q: Queue>((key, old, old_page): Loaded, engine: &Engine<Q>) -> Option<Self> {
        let extent = engine.index().extent(key).filter(|extent| extent.row.page == old)?;
        let (base, deltas) =
            ((old, extent.row.version), Vec::from_iter(foldable(engine, key, extent)));
        (!deltas.is_empty() || old.is_some()).then_some(Self {
            key,
            base,
            old_page,
            deltas,
            held: extent.held,
        })
    }

    fn slot(&self, block: u8) -> (Index, Sum) {
        match self.deltas.binary_search_by_key(&block, |it| it.0) {
            Ok(at) => (self.deltas[at].1.version, self.deltas[at].1.sum),
            Err(_) => self.old_page.as_ref().map_or((self.base.1, Sum::NONE), |it| it.slot(block)),
        }
    }

    /// The blocks whose deltas the draft can replace. `None` if that no longer fits the extent, which is so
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

/// The row, and those that are to be folded with it.
pub fn companions<Q: Queue>(engine: &Engine<Q>, key: ExtentKey) -> Vec<ExtentKey> {
    let volume = engine.index().get(key.0).filter(|_| may_share(engine, key));
    let rows = volume.into_iter().flat_map(|it| it.map().neighbours(key.1));
    let others =
        rows.filter(|(_, it)| is_small(*it) && it.is_worth_a_page()).map(|(row, _)| (key.0, row));
    others.chain([key]).collect()
}

pub fn are_companions<Q: Queue>(engine: &Engine<Q>, a: ExtentKey, b: ExtentKey) -> bool {
    a.0 == b.0 && is_same_chunk(a.1, b.1) && may_share(engine, a) && may_share(engine, b)
}

fn may_share<Q: Queue>(engine: &Engine<Q>, key: ExtentKey) -> bool {
    engine.lease().version() >= Version::PACKED_ROWS
        && engine.index().extent(key).is_some_and(is_small)
}

/// No row of the bottom layer is, since it holds every block.
fn is_small(extent: ExtentRef) -> bool {
    extent.held.len() <= SHARING_BLOCKS_MAX
}

/// A page holds no version that is ahead of the applied entry, and no block that is in the log. A
/// direct write keeps its deltas until it is written, since it may yet need a rescue.
pub fn foldable<'a, Q: Queue>(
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
