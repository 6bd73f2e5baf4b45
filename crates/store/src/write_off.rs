//! Takes a drive that has been written off out of the index, a few rows at a time.
//!
//! ```text
//!  the pool writes it off ──▶ sweep each volume's rows ──▶ record the loss, and forget the drive
//! ```
//!
//! Until the sweep ends, the shard has the drive as it did while that was failing, and the node reports it so.
//! A row that has yet to be swept is unreadable there, and no pool gives the drive's number to another. The last
//! step is the same change as for a loss at a start. It has only the rows left to look at that have come to point
//! to the drive behind the sweep.

use std::sync::Arc;

use baton_proto::{Version, VolumeId};

use crate::drive::Queue;
use crate::engine::Engine;
use crate::index::{Change, Loss, Volume, is_base};
use crate::jobs::Jobs;
use crate::layout::RowId;

const END: RowId = RowId(u64::MAX);

#[derive(Default)]
pub struct WriteOff {
    loss: Option<Arc<Loss>>,
    cursor: VolumeId,
}

impl WriteOff {
    /// To be called while the pool's drives have changed. Returns whether the shard can now follow that in one turn.
    pub fn step<Q: Queue>(&mut self, engine: &mut Engine<Q>, jobs: &mut Jobs) -> bool {
        if self.sweep(engine, jobs).is_some() {
            return false;
        }
        let departed = engine.lease().departed();
        let loss = Arc::new(engine.loss_without(&Vec::from_iter(departed.iter().map(|it| it.0))));
        if loss.log.is_empty() && departed.iter().all(|(_, is_written_off)| !is_written_off) {
            // Nothing points to a drive that has been drained.
            let volumes = engine.index().volumes().map(|(id, _)| id).filter(|_| !loss.is_empty());
            Vec::from_iter(volumes).into_iter().for_each(|id| engine.note_swept(id, &loss, END));
        } else if engine.lease().version() >= Version::SLICED_WALKS
            && !self.loss.as_ref().is_some_and(|it| it.covers(&loss))
        {
            engine.move_entries(|logged| logged.is_hit_by(&loss));
            self.loss = Some(loss);
            return false;
        }
        // The last step would have to take those rows apart at once.
        let is_ready = loss.is_empty() || !engine.is_freeing_rows();
        self.loss.take_if(|_| is_ready);
        is_ready
    }

    /// `None` if no row is left.
    fn sweep<Q: Queue>(&mut self, engine: &mut Engine<Q>, jobs: &mut Jobs) -> Option<()> {
        let (loss, index) = (self.loss.as_ref()?, engine.index());
        // A volume may have come since, or have been renamed, with an id that it has passed.
        let mut volumes = index.volumes_from(self.cursor).chain(index.volumes());
        let (id, volume) = volumes.find(|(_, it)| it.unswept(loss) != END)?;
        drop(volumes);
        let (first, mut is_hit) = (volume.unswept(loss), false);
        let mut rows = volume.map().extents(first);
        rows.by_ref()
            .take(engine.config().swept_rows)
            .for_each(|(_, it)| is_hit = is_hit || loss.hits(it));
        let next = rows.next().map_or(END, |(row, _)| row);
        drop(rows);
        if is_hit {
            engine.record(Change::LostIn {
                volume: id,
                rows: first..next,
                loss: Loss::clone(loss),
            });
        }
        engine.note_swept(id, loss, next);
        if next == END && needs_repair(id, engine.index().volume(id)) {
            jobs.report_damage(id);
        }
        self.cursor = id;
        Some(())
    }
}

pub fn needs_repair(id: VolumeId, volume: &Volume) -> bool {
    let missing_blocks = &volume.replica().missing_blocks;
    !missing_blocks.extents().is_empty() || (is_base(id) && missing_blocks.has_any_gap())
}
