//! Checkpoints, which bound replay and let old segments go.
//!
//! A checkpoint is a frozen copy of the index, written into the log a piece at a time among the
//! changes that follow it. Once its end is flushed, the root points to its start.

use baton_proto::Position;

use crate::drive::Queue;
use crate::engine::{CHECKPOINT_SPACING, Engine};
use crate::index::{Change, Image};
use crate::layout::{Address, blocks};
use crate::log::Checkpoint;

/// How much of the image goes into each commit: this, and as much again as the commit before had
/// of other changes, up to eight times this.
const PIECE_BLOCKS: u64 = 8;

#[derive(Default)]
pub struct Checkpointer {
    stage: Stage,
    /// The start of the latest checkpoint that a durable root points to.
    start: Address,
}

#[derive(Default)]
enum Stage {
    #[default]
    Resting,
    Imaging {
        start: Address,
        image: Box<dyn Iterator<Item = Image> + Send>,
        has_lost_writes: bool,
        /// Where the last piece ended. The next waits until that is on its way to the drive.
        paused_at: Address,
    },
    Flushing {
        start: Address,
        last: Position,
        has_lost_writes: bool,
    },
    Rooting {
        start: Address,
        revision: u64,
    },
}

impl Checkpointer {
    pub fn new(start: Address) -> Self {
        Self { stage: Stage::Resting, start }
    }

    /// `has_lost_writes` is whether the shard has yet to act on a loss.
    pub fn step<Q: Queue>(&mut self, engine: &mut Engine<Q>, has_lost_writes: bool) {
        let geometry = engine.lease().geometry();
        leave_inactive_drives(engine);
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Resting if self.is_due(engine) => {
                let (start, image) =
                    (engine.log_mut().close_frame(), Box::new(engine.index().clone().into_image()));
                write_piece(engine, start, image, has_lost_writes, start)
            }
            Stage::Imaging { start, image, has_lost_writes, paused_at }
                if engine.log().written_end() >= paused_at =>
            {
                write_piece(engine, start, image, has_lost_writes, paused_at)
            }
            Stage::Flushing { start, last, has_lost_writes } if engine.log().flushed() >= last => {
                let checkpoint =
                    Checkpoint { start, slab: engine.log().segments().slab(start), last };
                Stage::Rooting {
                    start,
                    revision: engine.log_mut().set_checkpoint(checkpoint, has_lost_writes),
                }
            }
            Stage::Rooting { start, revision }
                if engine.log().is_root_durable(revision, engine.lease()) =>
            {
                engine.stats_mut().checkpoints += 1;
                self.start = start;
                Stage::Resting
            }
            unchanged => unchanged,
        };
        engine.release_segments(geometry.segment(self.start));
    }

    fn is_due<Q: Queue>(&self, engine: &Engine<Q>) -> bool {
        let (log, geometry) = (engine.log(), engine.lease().geometry());
        let (root, first) = (log.root(), geometry.segment(self.start));
        let since = log.end() - root.checkpoint.last.0.max(self.start);
        let is_worth_it = since >= CHECKPOINT_SPACING * engine.image_blocks();
        // Only replay keeps the empty ones. The first may never empty, if it can't be read.
        let mut empty = (first..geometry.segment(log.end())).map(|it| !engine.is_referred_to(it));
        let must_move = engine.is_leaving(first) && !engine.is_leaving(geometry.segment(log.end()));
        !root.detours.is_empty()
            || must_move
            || (is_worth_it && since >= blocks(engine.config().checkpoint_bytes))
            || (is_worth_it && empty.clone().next() == Some(true))
            || (!engine.has_log_room() && empty.any(|is_empty| is_empty))
    }
}

fn write_piece<Q: Queue>(
    engine: &mut Engine<Q>,
    start: Address,
    mut image: Box<dyn Iterator<Item = Image> + Send>,
    has_lost_writes: bool,
    paused_at: Address,
) -> Stage {
    let end = engine.log().end();
    let until = end + PIECE_BLOCKS + (end - paused_at).min(8 * PIECE_BLOCKS);
    let mut is_finished = false;
    while !is_finished && engine.log().end() < until {
        is_finished = image.next().map(|piece| engine.record(Change::Image(piece))).is_none();
    }
    // The segments before its start are all known only once that has been written.
    if is_finished && engine.log().written_end() > start {
        let earlier = engine.log().segments().iter().take_while(|(range, _)| range.start <= start);
        let slabs = earlier.chain(engine.cold_segments().iter());
        engine.record(Change::Image(Image::End(
            slabs.map(|(range, slab)| (range.start, slab)).collect(),
        )));
        return Stage::Flushing { start, last: engine.log_mut().sync(), has_lost_writes };
    }
    engine.log_mut().sync();
    Stage::Imaging { start, image, has_lost_writes, paused_at: engine.log().end() }
}

/// Skips the rest of a segment that is on a drive which is being drained, or has failed. The next
/// has its slab already, and may have to be skipped too.
fn leave_inactive_drives<Q: Queue>(engine: &mut Engine<Q>) {
    let head = engine.lease().geometry().segment(engine.log().end());
    if (engine.is_leaving(head) || engine.is_leaving(head + 1)) && engine.has_spare_slabs(2) {
        engine.log_mut().close_segment();
    }
}
