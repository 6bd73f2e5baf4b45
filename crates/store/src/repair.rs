//! The two ends of a repair: gathering a patch, and merging one.

use baton_core::store::{StoreEvent, Ticket};
use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::{Content, Gaps, Patch, PatchBlock, Space, Want};
use baton_proto::{Index, Payload, union};

use crate::change::Change;
use crate::disk::Disk;
use crate::flaws::difference;
use crate::jobs::{Block, Task};
use crate::layout::ExtentKey;
use crate::map::{Place, Slot};
use crate::store::LogStore;

/// The blocks in one [`Change::Blocks`], so that it fits in a frame.
const REPAIR_BLOCKS_MAX: usize = 32;

impl<D: Disk> LogStore<D> {
    pub(crate) fn start_gather(&mut self, key: ExtentKey, ticket: Ticket, want: Want) {
        // A block that was written in a gap and again since has only its later version left. The
        // receiver may not have come that far, and must not take its own older one for current.
        let past_gaps = want.gaps.last().map_or(Index::MAX, |gap| gap.end);
        let wanted = |(number, slot): &(u8, Slot)| {
            slot.version >= past_gaps
                || want.gaps.iter().any(|gap| gap.contains(&slot.version))
                || want.damaged.contains(number)
        };
        let blocks = self.loaded(key).slots().filter(wanted).map(Block::new).collect();
        let replica = &self.tables.volume(key.0).replica;
        let (applied, gaps) = (replica.applied(), replica.flaws.gaps(key.1));
        let patch = Patch { want, applied, gaps, blocks: Vec::new() };
        self.fetch(key, Task::Gathering(ticket, patch), blocks);
    }

    pub(crate) fn finish_gather(
        &mut self,
        (volume, extent): ExtentKey,
        ticket: Ticket,
        mut patch: Patch,
        mut blocks: Vec<Block>,
    ) {
        if blocks.iter().any(|block| block.is_unreadable)
            && self.is_freshly_doubted((volume, extent))
        {
            blocks.retain(|block| !block.is_unreadable);
            patch.applied = 0;
        }
        patch.blocks = blocks.into_iter().map(to_patch).collect();
        self.events.push_back(StoreEvent::Gathered { ticket, volume, patch });
    }

    /// Answers for an extent whose page can't be read.
    pub(crate) fn gather_nothing(
        &mut self,
        (volume, extent): ExtentKey,
        ticket: Ticket,
        want: Want,
    ) {
        let applied = match self.is_freshly_doubted((volume, extent)) {
            true => 0,
            false => self.tables.volume(volume).replica.applied(),
        };
        let gaps = Vec::from_iter(Some(1..Index::MAX));
        let patch = Patch { want, applied, gaps, blocks: Vec::new() };
        self.events.push_back(StoreEvent::Gathered { ticket, volume, patch });
    }

    /// Whether merging the patch would bring back all that is lost with the extent's page.
    pub(crate) fn replaces_page(&self, (id, extent): ExtentKey, patch: &Patch) -> bool {
        let volume = self.tables.volume(id);
        let is_no_worse = |block: &PatchBlock| {
            from_patch(block.clone()).slot.place != Place::Damaged
                || volume.replica.flaws.damaged(extent).any(|(ours, _)| ours == block.block)
        };
        self.space() != Space::Exhausted
            && difference(union(vec![volume.span_of_page(extent)]), &spoken_for(patch)).is_empty()
            && patch.blocks.iter().all(is_no_worse)
    }

    /// The page may only be unreadable for now. So it goes last, and leaves no gap: a crash at any
    /// point leaves the replica with all that it had.
    pub(crate) fn replace_page(&mut self, key: ExtentKey, ticket: Ticket, patch: Patch) {
        self.take_patch(key, patch);
        self.record(Change::PageLost { key }, None);
        self.review_doubts(key);
        self.events.push_back(StoreEvent::Merged { ticket, volume: key.0 });
    }

    /// A full disk takes nothing from the patch, and so its extent stays flawed.
    pub(crate) fn finish_merge(&mut self, key: ExtentKey, ticket: Ticket, patch: Patch) {
        if self.space() != Space::Exhausted {
            self.take_patch(key, patch);
            self.review_doubts(key);
        }
        self.events.push_back(StoreEvent::Merged { ticket, volume: key.0 });
    }

    fn take_patch(&mut self, key: ExtentKey, patch: Patch) {
        let without_page = |_| self.tables.volume(key.0).map.view_without_page(key.1);
        let view = self.tables.view(key).unwrap_or_else(without_page);
        let spoken_for = spoken_for(&patch);
        let rank = |slot: Slot, is_doubted: bool| {
            (slot.version, slot.place != Place::Damaged, !is_doubted)
        };
        let better = |&Block { number, slot, .. }: &Block| {
            rank(slot, false) > rank(view.slot(number), self.doubts.has_block(key, number))
        };
        let blocks: Vec<_> = patch.blocks.into_iter().map(from_patch).filter(better).collect();
        for blocks in blocks.chunks(REPAIR_BLOCKS_MAX) {
            let mut slots: Vec<_> = blocks.iter().map(|block| (block.number, block.slot)).collect();
            let pointers = slots.iter_mut().filter_map(|(_, slot)| slot.pointer_mut());
            (0..).zip(pointers).for_each(|(offset, pointer)| pointer.location = offset);
            let payload: Vec<_> = blocks.iter().filter_map(|block| block.data.clone()).collect();
            self.stats.repaired_blocks += payload.len() as u64;
            self.record(Change::Blocks { key, slots }, payload);
        }

        // This comes after the blocks in the journal, so no crash closes a gap without them.
        let before = self.tables.volume(key.0).replica.flaws.gaps(key.1);
        let mut gaps = difference(before.clone(), &spoken_for);
        gaps.retain(|gap| !self.is_written_since(key, gap.end));
        if gaps != before {
            self.record(Change::Gaps { key, gaps }, None);
        }
    }

    /// Whether each block of the extent that lies in the volume has this version or a later one.
    fn is_written_since(&self, key: ExtentKey, version: Index) -> bool {
        let size_blocks = self.tables.volume(key.0).replica.state.size_blocks;
        let blocks = size_blocks.saturating_sub(u64::from(key.1) * EXTENT_BLOCKS) as usize;
        let is_new = |(_, slot): (u8, Slot)| slot.version >= version;
        self.tables.view(key).is_ok_and(|view| view.slots().take(blocks).all(is_new))
    }
}

/// The part of the gaps asked for that the patch fills.
fn spoken_for(patch: &Patch) -> Gaps {
    let mut unspoken = patch.gaps.clone();
    unspoken.push(patch.applied.saturating_add(1)..Index::MAX);
    difference(patch.want.gaps.clone(), &unspoken)
}

fn to_patch(Block { number, slot, data, .. }: Block) -> PatchBlock {
    let content = match (slot.place, data) {
        (Place::Data(at), Some(data)) => Content::Data(Payload { data, sums: vec![at.sum] }),
        (Place::Zeros, _) => Content::Zeros,
        _ => Content::Damaged,
    };
    PatchBlock { block: number, version: slot.version, content }
}

fn from_patch(PatchBlock { block, version, content }: PatchBlock) -> Block {
    let (slot, data) = match content {
        Content::Data(payload) if payload.blocks() == 1 && payload.is_intact() => {
            (Slot::data(version, 0, payload.sums[0]), Some(payload.data))
        }
        Content::Zeros => (Slot::zeros(version), None),
        Content::Data(_) | Content::Damaged => (Slot::damaged(version), None),
    };
    Block { data, ..Block::new((block, slot)) }
}
