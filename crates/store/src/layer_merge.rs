//! Frees the space of deleted snapshots. Each row of a layer that no snapshot keeps apart any more
//! merges into the row below it, and whatever it hid there is let go. So is what clones hide of their [`bases`].

mod bases;

use std::time::Duration;

use baton_proto::{Time, VolumeId};

use self::bases::BaseShrinker;
use crate::drive::Queue;
use crate::engine::Engine;
use crate::jobs::{Jobs, Permit, Task};
use crate::layout::{ExtentKey, RowId, blocks};

/// How many rows are read at once.
const WIDTH: usize = 2;
/// How many rows, or volumes that have none to merge, are looked at in a turn.
const STEPS_PER_TURN: usize = 64;
/// The pause between two rounds. The second finds what was in flux during the first.
const REST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct LayerMerger {
    cursor: ExtentKey,
    rest_until: Time,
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
        if now < self.rest_until || engine.index().tally().merging_layers == 0 {
            return Some(self.rest_until).filter(|at| now < *at);
        }
        for _ in 0..STEPS_PER_TURN {
            let is_behind =
                engine.log().backlog_blocks() > blocks(engine.config().commit_bytes_max);
            if self.merging.lent() >= WIDTH || is_behind {
                return None;
            }
            let Some((id, volume)) = engine.index().volumes_from(self.cursor.0).next() else {
                (self.cursor, self.rest_until) = (ExtentKey::default(), now + REST);
                return Some(self.rest_until);
            };
            let from = if id == self.cursor.0 { self.cursor.1 } else { RowId::default() };
            if let Some(row) = volume.next_merging(from) {
                self.cursor = (id, row.next());
                jobs.start(engine, (id, row), Task::MergeDown(self.merging.clone()));
            } else {
                self.cursor = (VolumeId(id.0 + 1), RowId::default());
            }
        }
        Some(now)
    }
}
