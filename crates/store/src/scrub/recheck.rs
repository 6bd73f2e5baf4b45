//! A check stops at a page that it can't read. The extent is checked again once that page has been
//! replaced or reads right, since a repair replaces only the blocks that the page spoke for.

use baton_proto::{Extent, Index, VolumeId};

use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::Engine;
use crate::jobs::{Jobs, Permit, Task};
use crate::layout::{Layer, RowId};

/// It takes one row at a time, the highest first, for the sake of the [order](super::order).
#[derive(Default)]
pub struct Recheck {
    /// With the last layer that was begun.
    extent: Option<(VolumeId, Extent, Option<Layer>)>,
    reading: Permit,
}

impl Recheck {
    pub fn is_due(&self, jobs: &Jobs, volume: VolumeId) -> bool {
        self.extent.is_some_and(|it| it.0 == volume) || jobs.has_checkable(volume)
    }

    /// Returns whether it has more to start at once.
    pub fn step<Q: Queue>(&mut self, engine: &mut Engine<Q>, jobs: &mut Jobs) -> bool {
        if self.reading.lent() > 0 {
            return false;
        }
        let next = || jobs.take_checkable().map(|(volume, extent)| (volume, extent, None));
        let Some((id, extent, last)) = self.extent.take().or_else(next) else { return false };
        let rows = engine.index().get(id).into_iter().flat_map(|it| it.rows(extent, 0..Index::MAX));
        let layers = rows.map(|(row, _)| row.layer());
        if let Some(layer) = layers.filter(|it| last.is_none_or(|last| *it < last)).max() {
            self.extent = Some((id, extent, Some(layer)));
            let task = Task::Check(self.reading.clone(), Bits::ALL);
            jobs.start(engine, (id, RowId::new(layer, extent)), task);
        }
        true
    }
}
