//! Copies that a drive has failed to read.
//!
//! A read can fail and the next succeed, so such a copy is kept, and each read of it tries the drive
//! again. Its extent counts as incomplete, so that repair replaces it if another replica can. None of
//! this is in the log: after a restart, a read or the scrub finds it out anew.
//!
//! A page that *seems rotten* is kept in the same way, since its drive may only be wrong for a while.
//! But nobody waits for it: like a damaged block, it counts as lost for as long as it reads wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_proto::peer::Gaps;
use baton_proto::{Extent, VolumeId, union};

use crate::bits::Bits;
use crate::index::{PagePointer, Slot, View};
use crate::layout::{BOTTOM, ExtentKey, Layer, RowId};

/// For this long, whoever needs the copy waits for it. That outlasts the reset of a drive.
const PATIENCE: Duration = Duration::from_secs(30);

/// Times are the store's uptime, which a jump of the clock doesn't advance.
#[derive(Default)]
pub struct Unreadable {
    copies: BTreeMap<(VolumeId, Extent, Layer), Copies>,
    /// The extents in which a check has stopped at one of these pages.
    unchecked: BTreeSet<(VolumeId, Extent)>,
    /// Those that no such page is left in, so that they can be [checked again](crate::scrub).
    checkable: BTreeSet<(VolumeId, Extent)>,
}

/// Each with the time of its first failure.
#[derive(Default)]
struct Copies {
    page: Option<(PagePointer, Duration)>,
    /// Of that page, at its last read.
    seems_rotten: bool,
    /// The versions that other replicas have shown that they could give in its place.
    elsewhere: Gaps,
    blocks: BTreeMap<u8, (Slot, Duration)>,
}

impl Copies {
    /// Of the copies that are waited for.
    fn latest(&self) -> Option<Duration> {
        let page = self.page.filter(|_| !self.seems_rotten).map(|(_, since)| since);
        self.blocks.values().map(|(_, since)| *since).chain(page).max()
    }
}

impl Unreadable {
    pub fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    /// In order, each once.
    pub fn extents(&self, volume: VolumeId, from: Extent) -> impl Iterator<Item = Extent> {
        let first_from = move |from| {
            let mut rows =
                self.copies.range((volume, from, BOTTOM)..=(volume, Extent::MAX, Layer::MAX));
            rows.next().map(|((_, extent, _), _)| *extent)
        };
        std::iter::successors(first_from(from), move |extent| first_from(extent + 1))
    }

    pub fn blocks(&self, key: ExtentKey) -> Bits {
        self.copies
            .get(&by_extent(key))
            .into_iter()
            .flat_map(|it| it.blocks.keys().copied())
            .collect()
    }

    pub fn blocks_in_any_layer(&self, volume: VolumeId, extent: Extent) -> Bits {
        self.rows(volume, extent).flat_map(|(_, copies)| copies.blocks.keys().copied()).collect()
    }

    /// The extent's rows whose pages can't be read.
    pub fn pages(&self, volume: VolumeId, extent: Extent) -> impl Iterator<Item = RowId> {
        self.rows(volume, extent).filter(|(_, copies)| copies.page.is_some()).map(|(row, _)| row)
    }

    /// Those of them whose pages seem rotten.
    pub fn rotten_pages(&self, volume: VolumeId, extent: Extent) -> impl Iterator<Item = RowId> {
        let rows = self.rows(volume, extent);
        rows.filter(|(_, it)| it.page.is_some() && it.seems_rotten).map(|(row, _)| row)
    }

    /// Other than pages that seem rotten.
    pub fn has_any(&self, volume: VolumeId, extent: Extent) -> bool {
        self.rows(volume, extent).any(|(_, copies)| copies.latest().is_some())
    }

    pub fn may_yet_read(&self, volume: VolumeId, extent: Extent, now: Duration) -> bool {
        let mut failures = self.rows(volume, extent).filter_map(|(_, copies)| copies.latest());
        failures.any(|since| now < since + PATIENCE)
    }

    /// Returns whether that is news.
    pub fn add_page(
        &mut self,
        key: ExtentKey,
        page: PagePointer,
        seems_rotten: bool,
        now: Duration,
    ) -> bool {
        let copies = self.copies.entry(by_extent(key)).or_default();
        let is_news = copies.page.is_none_or(|(known, _)| known != page);
        if is_news {
            (copies.page, copies.elsewhere) = (Some((page, now)), Gaps::new());
        }
        copies.seems_rotten = seems_rotten;
        is_news
    }

    /// A check has stopped at a page that has been added.
    pub fn add_unchecked(&mut self, volume: VolumeId, extent: Extent) {
        self.unchecked.insert((volume, extent));
    }

    pub fn has_checkable(&self, volume: VolumeId) -> bool {
        self.checkable.range((volume, 0)..=(volume, Extent::MAX)).next().is_some()
    }

    pub fn take_checkable(&mut self) -> Option<(VolumeId, Extent)> {
        self.checkable.pop_first()
    }

    /// For a page that has been added. Returns all such versions so far.
    pub fn add_elsewhere(&mut self, key: ExtentKey, versions: Gaps) -> Gaps {
        let known = &mut self.copies.entry(by_extent(key)).or_default().elsewhere;
        *known = union([&known[..], &versions].concat());
        known.clone()
    }

    /// Returns whether that is news.
    pub fn add_block(&mut self, key: ExtentKey, block: u8, slot: Slot, now: Duration) -> bool {
        let blocks = &mut self.copies.entry(by_extent(key)).or_default().blocks;
        let is_news = blocks.get(&block).is_none_or(|(known, _)| *known != slot);
        if is_news {
            blocks.insert(block, (slot, now));
        }
        is_news
    }

    pub fn remove_block(&mut self, key: ExtentKey, block: u8) {
        self.edit(key, |copies| _ = copies.blocks.remove(&block));
    }

    /// The view has its page. Only those blocks stay unreadable that it still points to.
    pub fn review(&mut self, key: ExtentKey, view: &View) {
        self.edit(key, |copies| {
            copies.page = None;
            copies.blocks.retain(|block, (slot, _)| view.slot(*block) == *slot);
        });
        self.note_if_checkable(key.0, key.1.extent());
    }

    pub fn forget_row(&mut self, key: ExtentKey) {
        self.copies.remove(&by_extent(key));
        self.note_if_checkable(key.0, key.1.extent());
    }

    /// The row has given the blocks that it `held` to the one below, which is left with this page. What
    /// could not be read is still so there, or the copy would pass for whole.
    pub fn merge_down(
        &mut self,
        key: ExtentKey,
        below: RowId,
        held: Bits,
        page: Option<PagePointer>,
    ) {
        let [upper, mut lower] = [key, (key.0, below)]
            .map(|key| self.copies.remove(&by_extent(key)).unwrap_or_default());
        let is_kept = |it: &(PagePointer, Duration)| Some(it.0) == page;
        lower.page = lower.page.filter(is_kept);
        if upper.page.as_ref().is_some_and(is_kept) {
            (lower.page, lower.seems_rotten) = (upper.page, upper.seems_rotten);
        }
        lower.elsewhere.clear();
        lower.blocks.retain(|block, _| !held.contains(*block));
        lower.blocks.extend(upper.blocks);
        if lower.page.is_some() || !lower.blocks.is_empty() {
            self.copies.insert(by_extent((key.0, below)), lower);
        }
        self.note_if_checkable(key.0, below.extent());
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.forget_rows(volume, |_| true);
    }

    pub fn forget_rows(&mut self, volume: VolumeId, which: impl Fn(RowId) -> bool) {
        self.copies
            .retain(|&(id, extent, layer), _| id != volume || !which(RowId::new(layer, extent)));
        let unchecked = self.unchecked.range((volume, 0)..=(volume, Extent::MAX));
        for (_, extent) in Vec::from_iter(unchecked.copied()) {
            self.note_if_checkable(volume, extent);
        }
    }

    fn note_if_checkable(&mut self, volume: VolumeId, extent: Extent) {
        let key = (volume, extent);
        if self.unchecked.contains(&key) && self.pages(volume, extent).next().is_none() {
            self.unchecked.remove(&key);
            self.checkable.insert(key);
        }
    }

    fn rows(&self, volume: VolumeId, extent: Extent) -> impl Iterator<Item = (RowId, &Copies)> {
        let rows = self.copies.range((volume, extent, BOTTOM)..=(volume, extent, Layer::MAX));
        rows.map(move |((.., layer), copies)| (RowId::new(*layer, extent), copies))
    }

    fn edit(&mut self, key: ExtentKey, change: impl FnOnce(&mut Copies)) {
        let Some(copies) = self.copies.get_mut(&by_extent(key)) else { return };
        change(copies);
        if copies.page.is_none() && copies.blocks.is_empty() {
            self.copies.remove(&by_extent(key));
        }
    }
}

fn by_extent((volume, row): ExtentKey) -> (VolumeId, Extent, Layer) {
    (volume, row.extent(), row.layer())
}
