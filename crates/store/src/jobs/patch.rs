//! The two ends of a repair: choosing a patch's blocks, and merging one.

use std::borrow::Cow;
use std::ops::Range;

use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::{Content, Gaps, Patch, PatchBlock, Want};
use baton_proto::planted::Bug;
use baton_proto::{Index, Mask, Payload, VolumeId, union};
use bytes::Bytes;

use super::pages::Pages;
use super::unreadable::Unreadable;
use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::Engine;
use crate::index::{Change, Page, Place, Slot, Volume, difference, unit_of};
use crate::layout::{ExtentKey, RowId};
use crate::sums::Sum;

/// The blocks of each row that go into a patch, and the first version that there is no room for.
///
/// A block that was written in a gap and again since has only its later version left. The receiver
/// may not have come that far, and must not take its own older one for current. So that goes too,
/// unless a snapshot lies between the two. So does a trim between two gaps, of which the receiver has
/// no record if the block was zeros already.
pub fn wanted(want: &Want, volume: &Volume, pages: &Pages) -> (Vec<(RowId, Bits)>, Option<Index>) {
    let past_gaps = want.gaps.last().map_or(Index::MAX, |gap| gap.end);
    let first = want.gaps.first().map_or(Index::MAX, |gap| gap.start);
    let is_new = |Slot { version, place, .. }| {
        version >= if place == Place::Zeros { first } else { past_gaps }
            || want.gaps.iter().any(|gap| gap.contains(&version))
    };
    let damaged: Bits = want.damaged.iter().copied().collect();
    let (mut chosen, mut count) = (Vec::new(), 0);
    for span in volume.spans_from(want.from) {
        let choose = |(row, share): (RowId, Bits)| {
            let view = pages.view(volume, row);
            let new = share.iter().filter(|it| span.start < past_gaps && is_new(view.slot(*it)));
            let known = match pages.lack(volume, row) {
                true => view.extent.deltas().map(|(block, _)| block).collect(),
                false => Bits::ALL,
            };
            (row, (new.collect::<Bits>() | (share & damaged)) & known)
        };
        let more: Vec<_> =
            volume.holders(want.extent, Bits::ALL, span.clone()).map(choose).collect();
        count += more.iter().map(|(_, blocks)| blocks.len()).sum::<u64>();
        if count > EXTENT_BLOCKS {
            return (chosen, Some(span.start));
        }
        chosen.extend(more);
    }
    (chosen, None)
}

/// The masks that go with those blocks. One in a gap may have given way to any later one.
pub fn masks(want: &Want, volume: &Volume, more_from: Option<Index>) -> Vec<Mask> {
    let Some(gap) = want.gaps.first().filter(|_| !Bug::PatchOmitsMasks.is_planted()) else {
        return Vec::new();
    };
    let versions = gap.start.max(want.from)..more_from.unwrap_or(Index::MAX);
    let all = volume.masks().of(want.extent).iter();
    all.filter(|it| versions.contains(&it.version)).copied().collect()
}

/// The rows that a merge looks at, in order.
pub fn rows(volume: &Volume, patch: &Patch) -> Vec<RowId> {
    let versions = patch.blocks.iter().map(|block| block.version).chain([patch.want.from]);
    let mut rows: Vec<_> = versions.map(|it| volume.row_for(patch.want.extent, it)).collect();
    rows.sort_unstable();
    rows.dedup();
    rows
}

pub fn to_patch(block: u8, slot: Slot, data: Option<Bytes>, crc: u32) -> PatchBlock {
    let content = match (slot.place, data) {
        (Place::Zeros, _) => Content::Zeros,
        (_, Some(data)) => Content::Data(Payload { data, sums: [crc][..].into() }),
        (_, None) => Content::Damaged,
    };
    PatchBlock { block, version: slot.version, content }
}

/// Whether the patch has the latest version of every block that a row's page speaks for.
fn covers_page(volume: &Volume, row: RowId, patch: &Patch) -> bool {
    difference(union(vec![volume.span_of_page(row)]), &spoken_for(patch)).is_empty()
}

/// The blocks that are damaged only on a patch's word, in a version that the row's page may have.
/// Their slots have no sum.
pub fn hidden(volume: &Volume, row: RowId) -> Bits {
    let damaged = volume.replica().missing_blocks.damaged(row);
    if damaged.is_empty() {
        return damaged;
    }
    let extent = volume.map().extent(row);
    let may_have = |slot: Slot| slot.sum == Sum::NONE && slot.version <= extent.row.version;
    let is_hidden = |block: &u8| extent.row.page.and(extent.delta(*block)).is_some_and(may_have);
    damaged.iter().filter(is_hidden).collect()
}

/// Brings back those of them that the page does have, now that it has been read.
pub fn uncover<Q: Queue>(engine: &mut Engine<Q>, key @ (id, row): ExtentKey, page: &Page) {
    let volume = engine.index().volume(id);
    let (extent, blocks) = (volume.map().extent(row), hidden(volume, row));
    let found = blocks.iter().filter_map(|block| {
        let (version, sum) = page.slot(block);
        let is_there = extent.delta(block)?.version == version
            && sum != Sum::NONE
            && extent.cell(block).is_some();
        is_there.then_some((block, Slot { version, place: Place::Home, sum }))
    });
    let slots: Vec<_> = found.collect();
    if !slots.is_empty() {
        engine.record(Change::Put { key, homes: Vec::new(), slots });
    }
}

/// Whether merging the patch would bring back all that is lost with that page.
fn replaces_page(volume: &Volume, row: RowId, patch: &Patch, needless: Bits) -> bool {
    covers_page(volume, row, patch) && has_no_worse_block(volume, row, patch, needless)
}

/// The versions for which the patch could stand in for that page.
pub fn vouched_for(volume: &Volume, row: RowId, patch: &Patch, needless: Bits) -> Gaps {
    if has_no_worse_block(volume, row, patch, needless) { spoken_for(patch) } else { Gaps::new() }
}

/// Whether those versions, and what the volume's origin still keeps, are all that the page speaks for.
pub fn can_rebuild_page(volume: &Volume, row: RowId, mut elsewhere: Gaps) -> bool {
    let origin = volume.replica().state.snapshots.origin();
    elsewhere.extend(origin.map(|it| it.version..it.version + 1));
    difference(union(vec![volume.span_of_page(row)]), &elsewhere).is_empty()
}

/// Whether every block has a later version than the row's page can have.
pub fn is_page_overwritten(volume: &Volume, row: RowId) -> bool {
    let (extent, first) = (volume.map().extent(row), u64::from(row.extent()) * EXTENT_BLOCKS);
    let blocks = volume.replica().state.size_blocks.saturating_sub(first).min(EXTENT_BLOCKS);
    let is_later = |block| extent.delta(block).is_some_and(|it| it.version > extent.row.version);
    (0..=u8::MAX).take(blocks as usize).all(is_later)
}

/// A damaged block may yet read right, so it is worse to lose the page that has its sum.
/// A base need not keep its page for blocks that are [needless](crate::index::Index::needless).
fn has_no_worse_block(volume: &Volume, row: RowId, patch: &Patch, needless: Bits) -> bool {
    let with_slots = volume.map().extent(row).deltas().map(|(block, _)| block).collect();
    let damaged = volume.replica().missing_blocks.damaged(row) & with_slots & !hidden(volume, row);
    let is_no_worse = |(block, slot, _): (u8, Slot, _)| {
        slot.place != Place::Damaged || (damaged | needless).contains(block)
    };
    blocks_for(volume, row, patch).all(is_no_worse)
}

/// Keeps the higher version of each block in each row, and of equal versions the better copy.
///
/// A page that is not given may only be unreadable for now. The patch must replace it, and it goes
/// last: a crash at any point leaves the replica with all that it had. A patch that covers it, but
/// has a bad block that the page may have, gives just the others. Those then need no page, and the page
/// stays for the rest. If such a block is from a gap, the page may have an older version. So it is marked
/// as damaged, until the page can be read and [shows otherwise](uncover). A patch that does not cover it
/// gives only the blocks that are later than all that it leaves out.
pub fn merge<Q: Queue>(
    engine: &mut Engine<Q>,
    id: VolumeId,
    pages: &Pages,
    unreadable: &mut Unreadable,
    patch: &Patch,
) {
    let (volume, extent) = (engine.index().volume(id), patch.want.extent);
    let rows = rows(volume, patch);
    let pageless: Vec<_> = rows.iter().copied().filter(|row| pages.lack(volume, *row)).collect();
    let covers_pages = pageless.iter().all(|row| covers_page(volume, *row, patch));
    let is_replaced = |&row| replaces_page(volume, row, patch, engine.index().needless((id, row)));
    let keeps_pages = !pageless.iter().all(is_replaced);
    let mut taken = Cow::Borrowed(patch);
    if keeps_pages {
        let (gaps, spoken) = (volume.replica().missing_blocks.gaps(extent), spoken_for(patch));
        let row_of = |it: &PatchBlock| volume.row_for(extent, it.version);
        // Whether the page may have a later version of the block, or a better copy of this one.
        let is_withheld = |it: &&PatchBlock| {
            let span = volume.span_of_page(row_of(it));
            let is_missed =
                it.version > volume.applied() || gaps.iter().any(|gap| gap.contains(&it.version));
            let later = it.version.saturating_add(1)..span.end;
            let is_bad = from_patch(it).1.place == Place::Damaged;
            pageless.contains(&row_of(it))
                && (!difference(union(vec![later]), &spoken).is_empty()
                    || (is_bad && span.contains(&it.version) && !(is_missed && covers_pages)))
        };
        let withheld: Vec<_> = patch.blocks.iter().filter(is_withheld).collect();
        taken.to_mut().blocks.retain(|it| {
            !withheld.iter().any(|other| {
                other.block == it.block
                    && other.version >= it.version
                    && row_of(other) == row_of(it)
            })
        });
    }
    // They go first, so that the blocks which have replaced any of them take those away.
    let held = volume.masks().of(extent);
    let masks = patch.masks.0.iter().filter(|it| held.binary_search(it).is_err());
    if let masks @ [_, ..] = &Vec::from_iter(masks.copied())[..] {
        engine.record(Change::Masks { volume: id, extent, masks: masks.to_vec() });
    }
    for row in rows {
        merge_row(engine, id, row, pages, unreadable, &taken);
    }
    if !covers_pages {
        return;
    }

    // This comes after the blocks in the log, so no crash closes a gap without them.
    let volume = engine.index().volume(id);
    let before = volume.replica().missing_blocks.gaps(extent);
    let blocks =
        volume.replica().state.size_blocks.saturating_sub(u64::from(extent) * EXTENT_BLOCKS);
    let is_overwritten = |gap: &Range<Index>| {
        let view = pages.view(volume, volume.row_for(extent, gap.start));
        view.slots().take(blocks as usize).all(|(_, slot)| slot.version >= gap.end)
    };
    let mut gaps = difference(before.clone(), &spoken_for(patch));
    gaps.retain(|gap| !is_overwritten(gap));
    if gaps != before {
        engine.record(Change::Gaps { volume: id, extent, gaps });
    }
    for row in pageless.into_iter().filter(|_| !keeps_pages) {
        engine.record(Change::DropPage { key: (id, row), is_replaced: true });
    }
}

fn merge_row<Q: Queue>(
    engine: &mut Engine<Q>,
    id: VolumeId,
    row: RowId,
    pages: &Pages,
    unreadable: &mut Unreadable,
    patch: &Patch,
) {
    let (key, volume) = ((id, row), engine.index().volume(id));
    let (view, applied) = (pages.view(volume, row), volume.applied());
    let failed = unreadable.blocks(key);
    let rank =
        |slot: Slot, is_readable: bool| (slot.version, slot.place != Place::Damaged, is_readable);
    let is_better = |(block, slot, _): &(u8, Slot, Bytes)| {
        rank(*slot, true) > rank(view.slot(*block), !failed.contains(*block))
    };
    let mut better: Vec<_> = blocks_for(volume, row, patch).filter(is_better).collect();
    better.sort_by_key(|(block, slot, _)| (*block, !slot.version));
    better.dedup_by_key(|(block, ..)| *block);
    for (_, slot, data) in better.iter_mut().filter(|(.., data)| !data.is_empty()) {
        slot.sum = engine.sum_key().convert(data, slot.sum.lower());
    }
    // A copy that goes to a fresh home has the very slot of the one that it replaces.
    better.iter().for_each(|(block, ..)| unreadable.remove_block(key, *block));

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
}

fn blocks_for(
    volume: &Volume,
    row: RowId,
    patch: &Patch,
) -> impl Iterator<Item = (u8, Slot, Bytes)> {
    let blocks = patch.blocks.iter();
    blocks.filter(move |it| volume.row_for(row.extent(), it.version) == row).map(from_patch)
}

/// The part of the gaps asked for that the patch fills.
pub fn spoken_for(patch: &Patch) -> Gaps {
    let mut unspoken = patch.gaps.clone();
    unspoken.push(0..patch.want.from);
    unspoken.push(patch.applied.saturating_add(1)..Index::MAX);
    unspoken.extend(patch.more_from.map(|first| first..Index::MAX));
    difference(patch.want.gaps.clone(), &unspoken)
}

/// The bytes are empty unless it has data. The slot has their CRC, and not yet their stored sum.
fn from_patch(&PatchBlock { block, version, ref content }: &PatchBlock) -> (u8, Slot, Bytes) {
    match content {
        Content::Data(payload) if payload.blocks() == 1 && payload.is_intact() => (
            block,
            Slot { version, place: Place::Home, sum: Sum::short(payload.sums[0]) },
            payload.data.clone(),
        ),
        Content::Zeros => (block, Slot::zeros(version), Bytes::new()),
        Content::Data(_) | Content::Damaged => {
            (block, Slot::zeros(version).at(Place::Damaged), Bytes::new())
        }
    }
}
