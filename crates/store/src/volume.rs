//! One volume in memory, and what applying an entry does to it.

use std::collections::VecDeque;
use std::ops::Range;

use baton_core::store::Vote;
use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::Gaps;
use baton_proto::{Blocks, Entry, Extent, Index, Outcome, Record, State, VolumeId, union};
use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::flaws::Flaws;
use crate::layout::Location;
use crate::map::{Base, Cache, Map, Place, Row, Slot};
use crate::segments::{Account, Ledger};

pub struct Volume {
    pub replica: Replica,
    pub map: Map,
}

/// All of a volume but its map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replica {
    /// The id that the shard knows it by. See `names`.
    pub name: VolumeId,
    pub vote: Vote,
    pub state: State,
    pub unapplied: VecDeque<Logged>,
    pub flaws: Flaws,
}

/// An entry, with a write's data held apart from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Logged {
    pub entry: Entry,
    pub location: Location,
    #[serde(skip)]
    pub data: Bytes,
}

impl Logged {
    pub fn whole(&self) -> Entry {
        let mut entry = self.entry.clone();
        if let Record::Write { payload, .. } = &mut entry.record {
            payload.data = self.data.clone();
        }
        entry
    }
}

impl Replica {
    pub fn applied(&self) -> Index {
        self.state.applied.index
    }

    /// How many unapplied entries come before `index`, if an entry may be put there.
    pub fn offset(&self, index: Index) -> Option<usize> {
        let offset = index.checked_sub(self.applied() + 1)? as usize;
        (offset <= self.unapplied.len()).then_some(offset)
    }
}

impl Volume {
    pub fn new(name: VolumeId, vote: Vote, state: State, changed: RoaringBitmap) -> Self {
        let mut flaws = Flaws::default();
        flaws.add_gap(1..state.applied.index + 1, changed);
        let replica = Replica { name, vote, state, unapplied: VecDeque::new(), flaws };
        Self { replica, map: Map::default() }
    }

    pub fn install(&mut self, vote: Vote, state: State, changed: RoaringBitmap) {
        let replica = &mut self.replica;
        replica.flaws.add_gap(replica.applied() + 1..state.applied.index + 1, changed);
        (replica.vote, replica.state, replica.unapplied) = (vote, state, VecDeque::new());
    }

    /// `None` if there is no entry to apply.
    pub fn apply(&mut self, cache: &Cache, ledger: &mut Ledger) -> Option<Outcome> {
        let Logged { entry, location, .. } = self.replica.unapplied.pop_front()?;
        let version = entry.stamp.index;
        let outcome = self.replica.state.apply(&entry);
        match (&entry.record, outcome) {
            (Record::Write { blocks, payload, .. }, Outcome::Applied) => {
                let slots = (location..).zip(&payload.sums);
                let slots = slots.map(|(location, sum)| Slot::data(version, location, *sum));
                let extent = blocks.extent();
                self.put(extent, within(*blocks, extent).zip(slots), cache, ledger);
            }
            (Record::Zero { blocks, .. }, Outcome::Applied) => {
                self.zero(*blocks, version, cache, ledger);
            }
            _ => {}
        }
        Some(outcome)
    }

    pub fn put(
        &mut self,
        extent: Extent,
        slots: impl Iterator<Item = (u8, Slot)>,
        cache: &Cache,
        ledger: &mut Ledger,
    ) {
        let flaws = &mut self.replica.flaws;
        let slots = slots.inspect(|(block, slot)| flaws.observe(extent, *block, *slot));
        self.map.put(extent, slots, cache, &mut ledger.account(extent));
    }

    /// Gives the extent a map that already takes in all its deltas.
    pub fn rebase(&mut self, extent: Extent, base: Base, mapped: u16, account: &mut Account) {
        let version = self.map.version(extent);
        if let Base::Page(old) = self.map.rebase(extent, Row { base, version, mapped }).base {
            account.lose(old.location);
        }
        if let Base::Page(new) = base {
            account.gain(new.location);
        }
    }

    /// Without its page, an extent may lack any write up to the latest that the page had. The gap
    /// goes no further, so that a replica which has missed the writes since can still fill it.
    pub fn gaps_without_page(&self, extent: Extent) -> Gaps {
        let mut gaps = self.replica.flaws.gaps(extent);
        gaps.push(self.span_of_page(extent));
        union(gaps)
    }

    pub fn span_of_page(&self, extent: Extent) -> Range<Index> {
        1..self.map.row(extent).version.min(self.replica.applied()) + 1
    }

    pub fn lose_page(&mut self, extent: Extent, cache: &Cache, ledger: &mut Ledger) {
        let mut known = self.map.changes(extent);
        let damaged = self.replica.flaws.damaged(extent);
        known.extend(damaged.map(|(block, version)| (block, Slot::damaged(version))));
        self.blank(extent, 0, ledger);
        self.map.put(extent, known.into_iter(), cache, &mut ledger.account(extent));
    }

    /// Runs that cover all of `blocks` that may be other than zeros.
    pub fn allocated(&self, blocks: Blocks, cache: &Cache) -> Vec<Blocks> {
        let mut runs = Vec::<Blocks>::new();
        for extent in &self.known_extents(blocks) {
            let mut add = |block: u8, count: usize| {
                let (first, count) =
                    (extent * EXTENT_BLOCKS as u32 + u32::from(block), count as u32);
                match runs.last_mut() {
                    Some(run) if run.range().end == u64::from(first) => run.count += count,
                    _ => runs.push(Blocks { first, count }),
                }
            };
            let flawed = self.replica.flaws.extents().contains(extent);
            let mapped = u64::from(self.map.row(extent).mapped);
            let mut asked = within(blocks, extent);
            match self.map.view(extent, cache) {
                _ if !flawed && mapped == 0 => {}
                Ok(view) if !flawed && mapped < EXTENT_BLOCKS => {
                    asked.filter(|b| view.slot(*b).place != Place::Zeros).for_each(|b| add(b, 1));
                }
                _ => asked.next().into_iter().for_each(|first| add(first, 1 + asked.len())),
            }
        }
        runs
    }

    pub fn zero(&mut self, blocks: Blocks, version: Index, cache: &Cache, ledger: &mut Ledger) {
        let zeros = Slot::zeros(version);
        for extent in &self.known_extents(blocks) {
            let whole = within(blocks, extent).len() == EXTENT_BLOCKS as usize;
            if whole && self.map.version(extent) <= version {
                for (block, _) in self.replica.flaws.damaged(extent).collect::<Vec<_>>() {
                    self.replica.flaws.observe(extent, block, zeros);
                }
                self.blank(extent, version, ledger);
            } else {
                self.put(extent, within(blocks, extent).map(|b| (b, zeros)), cache, ledger);
            }
        }
    }

    fn blank(&mut self, extent: Extent, blank: Index, ledger: &mut Ledger) {
        let version = self.map.version(extent).max(blank);
        let old = self.map.rebase(extent, Row { base: Base::Blank(blank), version, mapped: 0 });
        ledger.write_off(u64::from(old.mapped) + u64::from(matches!(old.base, Base::Page(_))));
    }

    /// The extents under `blocks` that some replica may have data for. The others have never
    /// been written, so zeroing them needs no record.
    fn known_extents(&self, blocks: Blocks) -> RoaringBitmap {
        let end = blocks.range().end.div_ceil(EXTENT_BLOCKS) as Extent;
        let range = blocks.extent()..end;
        let mapped = self.map.rows(range.clone()).map(|(extent, _)| extent);
        mapped.chain(self.replica.flaws.extents().range(range)).collect()
    }
}

/// Those of `blocks` that lie in `extent`, numbered within it.
pub fn within(blocks: Blocks, extent: Extent) -> impl ExactSizeIterator<Item = u8> {
    let start = u64::from(extent) * EXTENT_BLOCKS;
    let clamp = |block: u64| block.saturating_sub(start).min(EXTENT_BLOCKS) as u16;
    (clamp(blocks.range().start)..clamp(blocks.range().end)).map(|block| block as u8)
}
