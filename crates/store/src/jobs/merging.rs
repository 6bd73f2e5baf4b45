//! Merging one row into the row below it.
//!
//! Most blocks stay where they are, and only change rows. Loose blocks keep their cells, however many they
//! are, and [go home later](crate::promotion) if the lower row has one for them. Data is copied here only
//! where both rows have a home for the same unit: the upper row's blocks then go through the log to the
//! lower's home. So a merge never takes more room.

use baton_proto::planted::Bug;
use bytes::Bytes;

use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::Engine;
use crate::index::{Change, Page, PagePointer, Place, RowMerge, Volume, unit_of};
use crate::layout::{EXTENT_UNITS, ExtentKey, RowId};

/// Where the row goes, if it may go now.
pub fn destination(volume: &Volume, row: RowId) -> Option<RowId> {
    volume.row_below(row).filter(|_| !volume.replica().unverified.contains(row.0))
}

/// Whether it can take the place of the row below, with no need of a page or a block.
pub fn goes_whole(volume: &Volume, row: RowId) -> bool {
    let upper = volume.map().extent(row);
    // Only rows of one layer may share a page.
    let may_move = !upper.row.page.is_some_and(PagePointer::is_shared);
    volume
        .row_below(row)
        .is_none_or(|below| may_move && (upper.held == Bits::ALL || !volume.map().has(below)))
}

/// The blocks that must move to the lower row's homes, now or by promotion.
pub fn moved(volume: &Volume, row: RowId, below: RowId) -> Bits {
    let (upper, lower) = (volume.map().extent(row), volume.map().extent(below));
    let left = lower.at_home() & lower.homed() & !upper.held;
    upper.at_home().iter().filter(|block| left.has_any_of_group(unit_of(*block))).collect()
}

/// Those of them that must move now, since they have no cells to wait in.
pub fn copied(volume: &Volume, row: RowId, below: RowId) -> Bits {
    moved(volume, row, below) & volume.map().extent(row).homed()
}

/// Returns whether the row is gone. It stays unless there is `data` for each block to be copied.
pub fn merge_down<Q: Queue>(
    engine: &mut Engine<Q>,
    key @ (id, row): ExtentKey,
    page: Option<&Page>,
    data: impl Fn(u8) -> Option<Bytes>,
) -> bool {
    let volume = engine.index().volume(id);
    let Some(below) = destination(volume, row) else { return false };
    if goes_whole(volume, row) {
        engine.merge_down(key, below, RowMerge::Whole);
        return true;
    }
    let (view, copied) = (volume.view(row, page), copied(volume, row, below));
    // A damaged block can't move, and its place may have the last good copy.
    if moved(volume, row, below).iter().any(|block| view.may_read_right(block)) {
        return false;
    }
    if Bug::MergeWaitsForAnyRepair.is_planted()
        && !volume.replica().missing_blocks.damaged_in_any_layer(row.extent()).is_empty()
    {
        return false;
    }
    let held = view.slots().filter(|(block, _)| view.extent.held.contains(*block));
    let held = held.map(|(block, slot)| (block, view.in_log(block).unwrap_or(slot)));
    let (copies, slots): (Vec<_>, Vec<_>) =
        held.partition(|(block, slot)| copied.contains(*block) && slot.place == Place::Home);
    let copies = copies.into_iter().map(|(block, slot)| Some((block, slot, data(block)?)));
    let Some(copies) = copies.collect::<Option<Vec<_>>>() else { return false };
    if !copies.is_empty() && !engine.takes_copies(copies.len() as u64) {
        return false;
    }
    let damaged = volume.replica().missing_blocks.damaged(row);
    let marked: Vec<_> = damaged.iter().filter_map(|it| Some((it, view.in_log(it)?))).collect();
    let loose = view.extent.at_home() & view.extent.loose.blocks();
    let staying = view.extent.at_home() & view.extent.homed() & !copied;
    let homes = (0..EXTENT_UNITS).filter(|unit| staying.has_any_of_group(*unit)).collect();

    // No snapshot lies between the two rows, so a crash may leave any of these copies below.
    for unit in copies.chunk_by(|a, b| unit_of(a.0) == unit_of(b.0)) {
        engine.stats_mut().merged_blocks += unit.len() as u64;
        engine.put_unit((id, below), unit.to_vec(), false, None);
    }
    engine.merge_down(key, below, RowMerge::Parts { homes, slots });
    let lower = engine.index().volume(id).map().extent(below);
    let promoted = (lower.stranded() & loose).len();
    let marked = marked.into_iter().filter(|(block, slot)| lower.delta(*block) == Some(*slot));
    let blocks: Bits = marked.map(|(block, _)| block).collect();
    engine.stats_mut().merged_blocks += promoted;
    if !blocks.is_empty() {
        engine.record(Change::DamagedInLog { key: (id, below), blocks });
    }
    true
}
