//! Where a volume's blocks are.
//!
//! Each extent that was ever written has a small row in memory. The row points to a page on the
//! disk, which may be in the cache. Changes since that page was written are kept in memory as
//! deltas, so a write never waits for a page to be read. When a delta and its page do meet, the
//! slot with the higher version wins, and at a tie the delta.

mod page;

use std::collections::BTreeMap;
use std::ops::{AddAssign, Bound, RangeBounds, SubAssign};

use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::{Extent, Index};
use lru::LruCache;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

pub use page::{Page, Place, Slot};

use crate::layout::Pointer;
use crate::segments::Account;

/// The rows and deltas in one piece of a checkpoint, give or take an extent.
const IMAGE_ITEMS: usize = 160;

pub type Cache = LruCache<Pointer, Page, FxBuildHasher>;

#[derive(Default)]
pub struct Map {
    rows: BTreeMap<Extent, Row>,
    /// Each list is sorted by block.
    deltas: BTreeMap<Extent, Vec<Delta>>,
    size: Size,
}

/// What some extents need of the disk, in blocks.
#[derive(Clone, Copy, Default)]
pub struct Size {
    pub data: u64,
    /// One for each extent with data, whether it is written yet or not.
    pub pages: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Row {
    pub base: Base,
    /// The highest in its base. Its deltas may have higher ones.
    pub version: Index,
    /// Blocks with data. One that is under a blind delta may count twice.
    pub mapped: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    /// Zeros throughout, of this version.
    Blank(Index),
    Page(Pointer),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Delta {
    block: u8,
    slot: Slot,
    /// It was made without the page, so the slot that it hides still counts as live.
    blind: bool,
}

/// All the rows in a range of extents.
#[derive(Debug, Serialize, Deserialize)]
pub struct MapImage {
    from: Extent,
    pub until: Option<Extent>,
    rows: Vec<(Extent, Row, Vec<Delta>)>,
}

/// An extent whose every slot is at hand.
pub struct View<'a> {
    page: Option<&'a Page>,
    blank: Index,
    deltas: &'a [Delta],
}

impl Size {
    pub fn total(self) -> u64 {
        self.data + self.pages
    }
}

impl AddAssign for Size {
    fn add_assign(&mut self, other: Self) {
        *self = Self { data: self.data + other.data, pages: self.pages + other.pages };
    }
}

impl SubAssign for Size {
    fn sub_assign(&mut self, other: Self) {
        *self = Self { data: self.data - other.data, pages: self.pages - other.pages };
    }
}

impl Row {
    const NEW: Self = Self { base: Base::Blank(0), version: 0, mapped: 0 };

    fn size(&self) -> Size {
        Size { data: EXTENT_BLOCKS.min(self.mapped.into()), pages: (self.mapped > 0).into() }
    }

    fn gain(&mut self, slot: Slot, account: &mut Account) {
        if let Some(pointer) = slot.pointer() {
            self.mapped += 1;
            account.gain(pointer.location);
        }
    }

    fn lose(&mut self, slot: Slot, account: &mut Account) {
        if let Some(pointer) = slot.pointer() {
            self.mapped = self.mapped.saturating_sub(1);
            account.lose(pointer.location);
        }
    }
}

impl Map {
    pub fn size(&self) -> Size {
        self.size
    }

    pub fn rows(&self, range: impl RangeBounds<Extent>) -> impl Iterator<Item = (Extent, &Row)> {
        self.rows.range(range).map(|(extent, row)| (*extent, row))
    }

    pub fn row(&self, extent: Extent) -> &Row {
        self.rows.get(&extent).unwrap_or(&Row::NEW)
    }

    /// The highest version of any of the extent's blocks.
    pub fn version(&self, extent: Extent) -> Index {
        let versions = self.deltas(extent).iter().map(|delta| delta.slot.version);
        versions.fold(self.row(extent).version, Index::max)
    }

    /// The extents that have a block of a later version than `index`.
    pub fn changed_since(&self, index: Index) -> impl Iterator<Item = Extent> {
        let bases = self.rows(..).filter(move |(_, row)| row.version > index);
        let deltas = self.dirty(0).filter(move |&extent| self.version(extent) > index);
        bases.map(|(extent, _)| extent).chain(deltas)
    }

    /// The extents that have deltas.
    pub fn dirty(&self, from: Extent) -> impl Iterator<Item = Extent> {
        self.deltas.range(from..).map(|(extent, _)| *extent)
    }

    pub fn dirty_extents(&self) -> usize {
        self.deltas.len()
    }

    /// All of the extent's slots, or else the page that must be loaded first.
    pub fn view<'a>(&'a self, extent: Extent, cache: &'a Cache) -> Result<View<'a>, Pointer> {
        View::new(self.row(extent).base, self.deltas(extent), cache)
    }

    /// The slots that the extent would be left with if its page were lost.
    pub fn view_without_page(&self, extent: Extent) -> View<'_> {
        View { page: None, blank: 0, deltas: self.deltas(extent) }
    }

    pub fn put(
        &mut self,
        extent: Extent,
        slots: impl Iterator<Item = (u8, Slot)>,
        cache: &Cache,
        account: &mut Account,
    ) {
        let row = self.rows.entry(extent).or_insert(Row::NEW);
        let deltas = self.deltas.entry(extent).or_default();
        let base = View::new(row.base, &[], cache).ok();
        self.size -= row.size();
        for (block, slot) in slots {
            let found = deltas.binary_search_by_key(&block, |delta| delta.block);
            let old = match found {
                Ok(at) => Some(deltas[at].slot),
                Err(_) => base.as_ref().map(|base| base.slot(block)),
            };
            if let Some(old) = old {
                if old.version > slot.version {
                    continue;
                }
                row.lose(old, account);
            }
            row.gain(slot, account);
            match found {
                Ok(at) => deltas[at].slot = slot,
                Err(at) => deltas.insert(at, Delta { block, slot, blind: old.is_none() }),
            }
        }
        self.size += row.size();
    }

    /// Squares the extent's blind deltas with its page, which has just been loaded.
    pub fn settle(&mut self, extent: Extent, page: &Page, account: &mut Account) {
        let (Some(row), Some(deltas)) = (self.rows.get_mut(&extent), self.deltas.get_mut(&extent))
        else {
            return;
        };
        self.size -= row.size();
        deltas.retain_mut(|delta| {
            if !std::mem::take(&mut delta.blind) {
                return true;
            }
            let hidden = page.slot(delta.block);
            let wins = delta.slot.version >= hidden.version;
            row.lose(if wins { hidden } else { delta.slot }, account);
            wins
        });
        self.size += row.size();
    }

    /// Replaces the extent's page and deltas alike. Returns the row as it was.
    pub fn rebase(&mut self, extent: Extent, new: Row) -> Row {
        self.deltas.remove(&extent);
        let old = self.rows.insert(extent, new).unwrap_or(Row::NEW);
        self.size += new.size();
        self.size -= old.size();
        old
    }

    /// The slots that have changed since the extent's page was written.
    pub fn changes(&self, extent: Extent) -> Vec<(u8, Slot)> {
        self.deltas(extent).iter().map(|delta| (delta.block, delta.slot)).collect()
    }

    pub fn image(&self, from: Extent) -> MapImage {
        let mut image = MapImage { from, until: None, rows: Vec::new() };
        let mut items = 0;
        for (extent, row) in self.rows(from..) {
            if items >= IMAGE_ITEMS {
                image.until = Some(extent);
                break;
            }
            let deltas = self.deltas(extent).to_vec();
            items += 1 + deltas.len();
            image.rows.push((extent, *row, deltas));
        }
        image
    }

    pub fn restore(&mut self, image: MapImage) {
        let end = image.until.map_or(Bound::Unbounded, Bound::Excluded);
        let range = (Bound::Included(image.from), end);
        self.deltas.extract_if(range, |_, _| true).for_each(drop);
        for (_, row) in self.rows.extract_if(range, |_, _| true) {
            self.size -= row.size();
        }
        for (extent, row, deltas) in image.rows {
            self.rebase(extent, row);
            if !deltas.is_empty() {
                self.deltas.insert(extent, deltas);
            }
        }
    }

    fn deltas(&self, extent: Extent) -> &[Delta] {
        self.deltas.get(&extent).map_or(&[], Vec::as_slice)
    }
}

impl<'a> View<'a> {
    fn new(base: Base, deltas: &'a [Delta], cache: &'a Cache) -> Result<Self, Pointer> {
        Ok(match base {
            Base::Blank(blank) => Self { page: None, blank, deltas },
            Base::Page(at) => Self { page: Some(cache.peek(&at).ok_or(at)?), blank: 0, deltas },
        })
    }

    pub fn slot(&self, block: u8) -> Slot {
        let found = self.deltas.binary_search_by_key(&block, |delta| delta.block);
        self.resolve(block, found.ok().map(|at| &self.deltas[at]))
    }

    pub fn slots(&self) -> impl Iterator<Item = (u8, Slot)> {
        let mut deltas = self.deltas.iter().peekable();
        (0..=u8::MAX)
            .map(move |block| (block, self.resolve(block, deltas.next_if(|d| d.block == block))))
    }

    fn resolve(&self, block: u8, delta: Option<&Delta>) -> Slot {
        let base = || self.page.map_or(Slot::zeros(self.blank), |page| page.slot(block));
        match delta {
            Some(delta) if !delta.blind || delta.slot.version >= base().version => delta.slot,
            _ => base(),
        }
    }
}
