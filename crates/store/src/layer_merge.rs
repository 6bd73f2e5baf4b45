//! Frees the space of deleted snapshots. Each row of a layer that no snapshot keeps apart any more
//! merges into the row below it, and whatever it hid there is let go. So is what clones hide of their [`bases`].
//!
//! Guests share the drives and the core with this, so it keeps to a pace unless the node needs the room.

mod bases;

use std::time::Duration;

use baton_proto::peer::Space;
use baton_proto::{Time, VolumeId};

use self::bases::BaseShrinker;
use crate::drive::Queue;
use crate::engine::{EXTENT_COST, Engine};
use crate::index::Volume;
use crate::jobs::{Jobs, Permit, Task};
use crate::layout::{ExtentKey, RowId, blocks};
use crate::pace::Pace;

/// How many rows are read at once: one for each drive, or this many.
const WIDTH_MIN: usize = 2;
/// It runs ahead of its pace by this much for each drive but the first, up to a limit. Rows that are begun
/// together share their turns, and each turn wakes the thread.
const LEAD: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(25));
/// It waits while this many rows have yet to be promoted, since only that frees their cells.
const PROMOTIONS_MAX: usize = 16;
/// The pace counts an operation on a drive as this many blocks.
const OPERATION_BLOCKS: u64 = 4;
/// A large store's pace would cover all of its data in this time. That is three times what dailies need,
/// if they replace 5% of it in small writes.
const ALL_DATA_TIME: Duration = Duration::from_secs(2 * 24 * 3600);
/// The pause between two rounds. The second finds what was in flux during the first.
const REST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct LayerMerger {
    cursor: ExtentKey,
    pace: Pace,
    /// It goes on until its pace has come this far.
    burst_end: Time,
    merging: Permit,
    bases: BaseShrinker,
}

impl LayerMerger {
    /// Returns when it wants another turn, other than for an operation's end.
    pub fn step<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
    ) -> Option<Time> {
        let merge_at = self.merge(now, engine, jobs);
        self.bases.step(now, engine, jobs).then_some(now).or(merge_at)
    }

    fn merge<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
    ) -> Option<Time> {
        while engine.index().tally().merging_layers > 0 {
            let drives = engine.lease().drives().len();
            if now >= self.pace.next_at() {
                self.burst_end = now + LEAD.1.min(LEAD.0 * drives.saturating_sub(1) as u32);
            } else if self.pace.next_at() >= self.burst_end {
                return Some(self.pace.next_at());
            }
            let is_behind = engine.log().backlog_blocks()
                > blocks(engine.config().commit_bytes_max)
                || engine.promotions().backlog() >= PROMOTIONS_MAX;
            if self.merging.lent() >= drives.max(WIDTH_MIN) || is_behind {
                return None;
            }
            let Some((id, volume)) = engine.index().volumes_from(self.cursor.0).next() else {
                self.cursor = ExtentKey::default();
                self.pace.rest(now + REST);
                continue;
            };
            let from = if id == self.cursor.0 { self.cursor.1 } else { RowId::default() };
            if let Some(row) = volume.next_merging(from) {
                self.cursor = (id, row.next());
                if engine.space() == Space::Ample {
                    self.pace.pay(now, cost(volume, row), blocks_per_s(engine, volume));
                }
                jobs.start(engine, (id, row), Task::MergeDown(self.merging.clone()));
            } else {
                self.cursor = (VolumeId(id.0 + 1), RowId::default());
            }
            if !engine.spend(EXTENT_COST) {
                return Some(now);
            }
        }
        None
    }
}

/// In blocks: those of the row that may have to be copied, and an operation for each run of them and for its page.
fn cost(volume: &Volume, row: RowId) -> u64 {
    let extent = volume.map().extent(row);
    let whole = !(!extent.held).whole_groups();
    let copied = extent.row.data & !whole;
    copied.len() + OPERATION_BLOCKS * (copied.runs().count() as u64 + 1)
}

/// A volume whose next snapshot was deleted before the last had merged is falling behind, and so goes faster.
fn blocks_per_s<Q: Queue>(engine: &Engine<Q>, volume: &Volume) -> u64 {
    let in_time = engine.index().tally().data_blocks / ALL_DATA_TIME.as_secs();
    blocks(engine.config().merge_bytes_per_s).max(in_time) * volume.tally().merging_layers
}
