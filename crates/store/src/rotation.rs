//! Moves a shard's log from one drive to the next, so that they all wear alike.
//!
//! A restart loses the whole shard if it lacks any drive that replay needs. So the log stays long on each
//! drive, and a checkpoint follows as soon as it has arrived on the next.

use crate::drive::Queue;
use crate::engine::{CHECKPOINT_SPACING, Engine};
use crate::layout::{Address, DriveNumber, blocks};

/// A stay lasts for this many checkpoints at least, so that the one which follows a move adds little.
const STAY_CHECKPOINTS: u64 = 4;

pub struct Rotation {
    /// The log's end when it was last sent on.
    moved_at: Address,
    moved_to: Option<DriveNumber>,
}

impl Rotation {
    /// After a restart the log goes on where it is.
    pub fn new<Q: Queue>(engine: &mut Engine<Q>) -> Self {
        if let Some(slab) = engine.log().next_slab() {
            engine.lease_mut().set_log_drive(slab.drive_id);
        }
        Self { moved_at: engine.log().end(), moved_to: None }
    }

    pub fn step<Q: Queue>(&mut self, engine: &mut Engine<Q>) {
        let stay = blocks(engine.config().log_stay_bytes)
            .max(STAY_CHECKPOINTS * CHECKPOINT_SPACING * engine.image_blocks());
        if engine.log().end() >= self.moved_at + stay {
            let slabs = stay.div_ceil(engine.lease().geometry().slab_blocks);
            self.moved_to = engine.lease_mut().move_log(slabs);
            self.moved_at = engine.log().end();
        }
    }

    /// Whether the log has arrived on its drive, and replay would still begin on another.
    pub fn wants_checkpoint<Q: Queue>(&self, engine: &Engine<Q>) -> bool {
        let log = engine.log();
        self.moved_to.is_some_and(|drive| {
            log.root().checkpoint.slab.is_none_or(|it| it.drive != drive)
                && log.segments().slab(log.end()).is_some_and(|it| it.drive == drive)
        })
    }
}
