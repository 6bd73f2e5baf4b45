//! Copies that the disk has failed to read.
//!
//! A read can fail and the next succeed, so such a copy is kept, and each read of it tries the disk
//! again. Its extent counts as flawed, so that repair replaces it if another replica can. None of
//! this is in the journal: after a restart, a read or the scrub finds it out anew.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_core::store::StoreEvent;
use baton_proto::peer::Want;
use baton_proto::{Extent, Time, VolumeId};

use crate::disk::Disk;
use crate::jobs::Block;
use crate::layout::ExtentKey;
use crate::map::Slot;
use crate::store::LogStore;

/// For this long, whoever needs the copy waits for it. That outlasts the reset of a device.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Doubts(BTreeMap<ExtentKey, Doubt>);

/// Each copy with the time of its first failure.
#[derive(Default)]
struct Doubt {
    page: Option<Time>,
    blocks: BTreeMap<u8, (Slot, Time)>,
}

impl Doubt {
    fn latest(&self) -> Option<Time> {
        self.blocks.values().map(|(_, since)| *since).chain(self.page).max()
    }
}

impl Doubts {
    pub fn extents(&self, volume: VolumeId, from: Extent) -> impl Iterator<Item = Extent> {
        self.0.range((volume, from)..=(volume, Extent::MAX)).map(|((_, extent), _)| *extent)
    }

    pub fn has_block(&self, key: ExtentKey, number: u8) -> bool {
        self.0.get(&key).is_some_and(|doubt| doubt.blocks.contains_key(&number))
    }

    pub fn is_fresh(&self, key: ExtentKey, now: Time) -> bool {
        self.0.get(&key).and_then(Doubt::latest).is_some_and(|since| now - since < PATIENCE)
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.0.retain(|key, _| key.0 != volume);
    }

    fn drop_if_empty(&mut self, key: ExtentKey) {
        if self.0.get(&key).is_some_and(|doubt| doubt.latest().is_none()) {
            self.0.remove(&key);
        }
    }
}

impl<D: Disk> LogStore<D> {
    pub(crate) fn doubt_page(&mut self, key: ExtentKey) {
        let doubt = self.doubts.0.entry(key).or_default();
        if doubt.page.is_none() {
            doubt.page = Some(self.upkeep.uptime());
            self.report_unreadable(key.0);
        }
    }

    /// Takes note of which of these blocks could be read.
    pub(crate) fn doubt_blocks(&mut self, key: ExtentKey, blocks: &[Block]) {
        if let Some(doubt) = self.doubts.0.get_mut(&key) {
            for block in blocks.iter().filter(|block| block.data.is_some()) {
                doubt.blocks.remove(&block.number);
            }
        }
        for block in blocks.iter().filter(|block| block.is_unreadable) {
            if self.tables.volumes.contains_key(&key.0) {
                let doubt = self.doubts.0.entry(key).or_default();
                if doubt.blocks.get(&block.number).is_none_or(|(slot, _)| *slot != block.slot) {
                    doubt.blocks.insert(block.number, (block.slot, self.upkeep.uptime()));
                    self.report_unreadable(key.0);
                }
            }
        }
        self.doubts.drop_if_empty(key);
    }

    /// The extent's page is loaded. Only those blocks stay in doubt that it still points to.
    pub(crate) fn review_doubts(&mut self, key: ExtentKey) {
        if let Some(mut doubt) = self.doubts.0.remove(&key) {
            let view = self.loaded(key);
            doubt.page = None;
            doubt.blocks.retain(|number, (slot, _)| view.slot(*number) == *slot);
            self.doubts.0.insert(key, doubt);
            self.doubts.drop_if_empty(key);
        }
    }

    /// What the extent lacks, and what it would lack without the copies in doubt.
    pub(crate) fn want(&self, key @ (id, extent): ExtentKey) -> Want {
        let (volume, doubt) = (self.tables.volume(id), self.doubts.0.get(&key));
        let flaws = &volume.replica.flaws;
        let gaps = match doubt {
            Some(Doubt { page: Some(_), .. }) => volume.gaps_without_page(extent),
            _ => flaws.gaps(extent),
        };
        let doubted = doubt.into_iter().flat_map(|doubt| doubt.blocks.keys().copied());
        let damaged = flaws.damaged(extent).map(|(block, _)| block).chain(doubted).collect();
        Want { extent, gaps, damaged }
    }

    pub(crate) fn is_freshly_doubted(&self, key: ExtentKey) -> bool {
        self.doubts.is_fresh(key, self.upkeep.uptime())
    }

    fn report_unreadable(&mut self, volume: VolumeId) {
        self.stats.unreadable_blocks += 1;
        self.events.push_back(StoreEvent::Damaged { volume });
    }
}
