//! Copies that a drive has failed to read.
//!
//! A read can fail and the next succeed, so such a copy is kept, and each read of it tries the drive
//! again. Its extent counts as flawed, so that repair replaces it if another replica can. None of
//! this is in the log: after a restart, a read or the scrub finds it out anew.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::{Extent, VolumeId};

use crate::bits::Bits;
use crate::index::{PagePointer, Slot, View};
use crate::layout::{BOTTOM, ExtentKey, Layer, RowId};

/// For this long, whoever needs the copy waits for it. That outlasts the reset of a drive.
const PATIENCE: Duration = Duration::from_secs(30);

/// Times are the store's uptime, which a jump of the clock doesn't advance.
#[derive(Default)]
pub struct Unreadable(BTreeMap<(VolumeId, Extent, Layer), Copies>);

/// Each with the time of its first failure.
#[derive(Default)]
struct Copies {
    page: Option<(PagePointer, Duration)>,
    blocks: BTreeMap<u8, (Slot, Duration)>,
}

impl Copies {
    fn latest(&self) -> Option<Duration> {
        self.blocks.values().map(|(_, since)| *since).chain(self.page.map(|(_, since)| since)).max()
    }
}

impl Unreadable {
    /// In order, each once.
    pub fn extents(&self, volume: VolumeId, from: Extent) -> impl Iterator<Item = Extent> {
        let first_from = move |from| {
            let mut rows = self.0.range((volume, from, BOTTOM)..=(volume, Extent::MAX, Layer::MAX));
            rows.next().map(|((_, extent, _), _)| *extent)
        };
        std::iter::successors(first_from(from), move |extent| first_from(extent + 1))
    }

    pub fn blocks(&self, key: ExtentKey) -> Bits {
        self.0.get(&by_extent(key)).into_iter().flat_map(|it| it.blocks.keys().copied()).collect()
    }

    pub fn blocks_in_any_layer(&self, volume: VolumeId, extent: Extent) -> Bits {
        self.rows(volume, extent).flat_map(|(_, copies)| copies.blocks.keys().copied()).collect()
    }

    /// The extent's rows whose pages can't be read.
    pub fn pages(&self, volume: VolumeId, extent: Extent) -> impl Iterator<Item = RowId> {
        self.rows(volume, extent).filter(|(_, copies)| copies.page.is_some()).map(|(row, _)| row)
    }

    pub fn may_yet_read(&self, volume: VolumeId, extent: Extent, now: Duration) -> bool {
        let mut failures = self.rows(volume, extent).filter_map(|(_, copies)| copies.latest());
        failures.any(|since| now < since + PATIENCE)
    }

    /// Returns whether that is news.
    pub fn add_page(&mut self, key: ExtentKey, page: PagePointer, now: Duration) -> bool {
        let known = &mut self.0.entry(by_extent(key)).or_default().page;
        let is_news = known.is_none_or(|(known, _)| known != page);
        if is_news {
            *known = Some((page, now));
        }
        is_news
    }

    /// Likewise.
    pub fn add_block(&mut self, key: ExtentKey, block: u8, slot: Slot, now: Duration) -> bool {
        let blocks = &mut self.0.entry(by_extent(key)).or_default().blocks;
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
    }

    pub fn forget_row(&mut self, key: ExtentKey) {
        self.0.remove(&by_extent(key));
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.0.retain(|key, _| key.0 != volume);
    }

    fn rows(&self, volume: VolumeId, extent: Extent) -> impl Iterator<Item = (RowId, &Copies)> {
        let rows = self.0.range((volume, extent, BOTTOM)..=(volume, extent, Layer::MAX));
        rows.map(move |((.., layer), copies)| (RowId::new(*layer, extent), copies))
    }

    fn edit(&mut self, key: ExtentKey, change: impl FnOnce(&mut Copies)) {
        let Some(copies) = self.0.get_mut(&by_extent(key)) else { return };
        change(copies);
        if copies.latest().is_none() {
            self.0.remove(&by_extent(key));
        }
    }
}

fn by_extent((volume, row): ExtentKey) -> (VolumeId, Extent, Layer) {
    (volume, row.extent(), row.layer())
}
