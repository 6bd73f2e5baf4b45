//! The two ends of a repair: choosing a patch's blocks, and merging one.

use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::{Content, Gaps, Patch, PatchBlock, Want};
use baton_proto::{Index, Payload, union};
use bytes::Bytes;

use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::Engine;
use crate::index::{Change, Page, Place, Slot, View, Volume, difference, unit_of};
use crate::layout::ExtentKey;

/// A block that was written in a gap and again since has only its later version left. The receiver
/// may not have come that far, and must not take its own older one for current. So that goes too.
pub fn wanted(want: &Want, view: &View) -> Bits {
    let past_gaps = want.gaps.last().map_or(Index::MAX, |gap| gap.end);
    let is_new = |slot: &Slot| {
        slot.version >= past_gaps || want.gaps.iter().any(|gap| gap.contains(&slot.version))
    };
    view.slots()
        .filter(|(_, slot)| is_new(slot))
        .map(|(block, _)| block)
        .chain(want.damaged.iter().copied())
        .collect()
}

pub fn to_patch(block: u8, slot: Slot, data: Option<Bytes>) -> PatchBlock {
    let content = match (slot.place, data) {
        (Place::Zeros, _) => Content::Zeros,
        (_, Some(data)) => Content::Data(Payload { data, sums: vec![slot.sum] }),
        (_, None) => Content::Damaged,
    };
    PatchBlock { block, version: slot.version, content }
}

/// Whether merging the patch would bring back all that is lost with the extent's page.
pub fn replaces_page(volume: &Volume, patch: &Patch) -> bool {
    let (extent, flaws) = (patch.want.extent, &volume.replica().flaws);
    let is_no_worse = |block: &PatchBlock| {
        from_patch(block).1.place != Place::Damaged || flaws.damaged(extent).contains(block.block)
    };
    difference(union(vec![volume.span_of_page(extent)]), &spoken_for(patch)).is_empty()
        && patch.blocks.iter().all(is_no_worse)
}

/// Keeps the higher version of each block, and of equal versions the better copy.
///
/// If the extent has a page that is not given, the patch [`replaces_page`]. That may only be
/// unreadable for now, so it goes last: a crash at any point leaves the replica with all that it had.
pub fn merge<Q: Queue>(
    engine: &mut Engine<Q>,
    key: ExtentKey,
    page: Option<&Page>,
    unreadable: Bits,
    patch: &Patch,
) {
    let volume = engine.index().volume(key.0);
    let (view, applied) = (volume.view(key.1, page), volume.applied());
    let lacks_page = page.is_none() && view.extent.row.page.is_some();
    let rank =
        |slot: Slot, is_readable: bool| (slot.version, slot.place != Place::Damaged, is_readable);
    let is_better = |(block, slot, _): &(u8, Slot, Bytes)| {
        rank(*slot, true) > rank(view.slot(*block), !unreadable.contains(*block))
    };
    let mut better: Vec<_> = patch.blocks.iter().map(from_patch).filter(is_better).collect();
    better.sort_by_key(|(block, slot, _)| (*block, !slot.version));
    better.dedup_by_key(|(block, ..)| *block);

    // They are recorded in order, so that a crash keeps a prefix of them.
    let are_alike = |a: &(u8, Slot, Bytes), b: &(u8, Slot, Bytes)| {
        unit_of(a.0) == unit_of(b.0) && a.2.is_empty() == b.2.is_empty()
    };
    for run in better.chunk_by(are_alike) {
        if run[0].2.is_empty() {
            let slots = run.iter().map(|(block, slot, _)| (*block, *slot)).collect();
            engine.record(Change::Put { key, homes: Vec::new(), slots });
        } else {
            engine.stats_mut().repaired_blocks += run.len() as u64;
            engine.put_unit(
                key,
                run.to_vec(),
                run.iter().all(|(_, slot, _)| slot.version <= applied),
                None,
            );
        }
    }

    // This comes after the blocks in the log, so no crash closes a gap without them.
    let volume = engine.index().volume(key.0);
    let (view, before) = (volume.view(key.1, page), volume.replica().flaws.gaps(key.1));
    let blocks =
        volume.replica().state.size_blocks.saturating_sub(u64::from(key.1) * EXTENT_BLOCKS);
    let oldest = view
        .slots()
        .take(blocks as usize)
        .map(|(_, slot)| slot.version)
        .min()
        .unwrap_or(Index::MAX);
    let mut gaps = difference(before.clone(), &spoken_for(patch));
    gaps.retain(|gap| gap.end > oldest);
    if gaps != before {
        engine.record(Change::Gaps { key, gaps });
    }
    if lacks_page {
        engine.record(Change::DropPage { key, is_replaced: true });
    }
}

/// The part of the gaps asked for that the patch fills.
fn spoken_for(patch: &Patch) -> Gaps {
    let mut unspoken = patch.gaps.clone();
    unspoken.push(patch.applied.saturating_add(1)..Index::MAX);
    difference(patch.want.gaps.clone(), &unspoken)
}

/// The bytes are empty unless it has data.
fn from_patch(&PatchBlock { block, version, ref content }: &PatchBlock) -> (u8, Slot, Bytes) {
    match content {
        Content::Data(payload) if payload.blocks() == 1 && payload.is_intact() => (
            block,
            Slot { version, place: Place::Home, sum: payload.sums[0] },
            payload.data.clone(),
        ),
        Content::Zeros => (block, Slot::zeros(version), Bytes::new()),
        Content::Data(_) | Content::Damaged => {
            (block, Slot::zeros(version).at(Place::Damaged), Bytes::new())
        }
    }
}
