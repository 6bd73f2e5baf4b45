//! The two ends of a repair: gathering a patch, and merging one.

use baton_core::store::{StoreEvent, Ticket};
use baton_proto::peer::{Content, Patch, PatchBlock, Space, Want};
use baton_proto::{Index, Payload, VolumeId};

use crate::change::Change;
use crate::disk::Disk;
use crate::flaws::difference;
use crate::jobs::{Block, Task};
use crate::layout::Owner;
use crate::map::{Place, Slot};
use crate::store::LogStore;

/// The blocks in one [`Change::Repair`], so that it fits in a frame.
const REPAIR_BLOCKS_MAX: usize = 32;

impl<D: Disk> LogStore<D> {
    pub(crate) fn start_gather(&mut self, owner: Owner, ticket: Ticket, want: Want) {
        // A block that was written in a gap and again since has only its later version left. The
        // receiver may not have come that far, and must not take its own older one for current.
        let past_gaps = want.gaps.last().map_or(Index::MAX, |gap| gap.end);
        let wanted = |(number, slot): &(u8, Slot)| {
            slot.version >= past_gaps
                || want.gaps.iter().any(|gap| gap.contains(&slot.version))
                || want.damaged.contains(number)
        };
        let blocks = self.loaded(owner).slots().filter(wanted).map(Block::new).collect();
        let replica = &self.tables.volume(owner.0).replica;
        let (applied, gaps) = (replica.applied(), replica.flaws.gaps(owner.1));
        let patch = Patch { want, applied, gaps, blocks: Vec::new() };
        self.fetch(owner, Task::Gathering(ticket, patch), blocks);
    }

    pub(crate) fn finish_gather(
        &mut self,
        volume: VolumeId,
        ticket: Ticket,
        mut patch: Patch,
        blocks: Vec<Block>,
    ) {
        patch.blocks = blocks.into_iter().map(to_patch).collect();
        self.events.push_back(StoreEvent::Gathered { ticket, volume, patch });
    }

    /// A full disk takes nothing from the patch, and so its extent stays flawed.
    pub(crate) fn finish_merge(&mut self, owner: Owner, ticket: Ticket, patch: Patch) {
        if self.space() != Space::Exhausted {
            self.take_patch(owner, patch);
        }
        self.events.push_back(StoreEvent::Merged { ticket, volume: owner.0 });
    }

    fn take_patch(&mut self, owner: Owner, patch: Patch) {
        let view = self.loaded(owner);
        let rank = |slot: Slot| (slot.version, slot.place != Place::Damaged);
        let better = |block: &Block| rank(block.slot) > rank(view.slot(block.number));
        let blocks: Vec<_> = patch.blocks.into_iter().map(from_patch).filter(better).collect();
        for blocks in blocks.chunks(REPAIR_BLOCKS_MAX) {
            let mut slots: Vec<_> = blocks.iter().map(|block| (block.number, block.slot)).collect();
            let pointers = slots.iter_mut().filter_map(|(_, slot)| slot.pointer_mut());
            (0..).zip(pointers).for_each(|(offset, pointer)| pointer.location = offset);
            let payload: Vec<_> = blocks.iter().filter_map(|block| block.data.clone()).collect();
            self.stats.repaired_blocks += payload.len() as u64;
            self.record(Change::Repair { owner, slots }, payload);
        }

        // This comes after the blocks in the journal, so no crash closes a gap without them.
        let mut unspoken = patch.gaps;
        unspoken.push(patch.applied.saturating_add(1)..Index::MAX);
        let before = self.tables.volume(owner.0).replica.flaws.gaps(owner.1);
        let gaps = difference(before.clone(), &difference(patch.want.gaps, &unspoken));
        if gaps != before {
            self.record(Change::Gaps { owner, gaps }, None);
        }
    }
}

fn to_patch(Block { number, slot, data }: Block) -> PatchBlock {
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
    Block { number: block, slot, data }
}
