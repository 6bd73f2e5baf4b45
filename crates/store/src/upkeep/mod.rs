//! Work in the background, and its pace.
//!
//! What it writes rides in the foreground's commits, so it costs no flush of its own. To keep out
//! of the tail it goes a few blocks at a time, in step with the foreground's writes; the clock
//! drives it too, slowly, so that an idle store also gets its work done.

mod checkpoint;
mod cleaner;
mod pool;
mod scrub;
mod space;

use std::time::Duration;

use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::{Blocks, Time};

use crate::Recovery;
use crate::disk::Disk;
use crate::layout::blocks;
use crate::segments::Segments;
use crate::store::LogStore;

/// How soon to go on with work that is under way, if nothing else happens.
const STEP: Duration = Duration::from_millis(2);
/// How often to look for work otherwise.
const REST: Duration = Duration::from_secs(1);
/// The most jobs that one kind of work has waiting for the disk.
const JOBS_MAX: usize = 32;
/// The most steps that one kind of work takes in a turn, which bounds how long it holds the loop.
const STEPS_MAX: usize = 32;

pub struct Upkeep {
    checkpointer: checkpoint::Checkpointer,
    cleaner: cleaner::Cleaner,
    pool: pool::Pool,
    scrub: scrub::Scrub,
    room: space::Room,
    last_turn: Time,
    /// The blocks that the foreground had put in the journal by then.
    foreground_blocks: u64,
    timeout: Time,
}

/// What has happened since the last turn.
#[derive(Clone, Copy)]
struct Turn {
    now: Time,
    elapsed_ms: f64,
    /// Blocks that the foreground has put in the journal.
    written: f64,
}

/// An allowance, in blocks. A step may overdraw it, and the next then waits.
#[derive(Default)]
struct Credit(f64);

impl Credit {
    /// What may be saved up while jobs wait for the disk.
    const MAX: f64 = 1024.0;

    fn earn(&mut self, blocks: f64) {
        self.0 = (self.0 + blocks).min(Self::MAX);
    }

    fn spend(&mut self, blocks: f64) {
        self.0 -= blocks;
    }

    fn is_left(&self) -> bool {
        self.0 > 0.0
    }
}

impl Upkeep {
    pub fn new(segments: &Segments, free_bytes: u64, recovery: &Recovery) -> Self {
        Self {
            checkpointer: checkpoint::Checkpointer::new(blocks(recovery.replayed_bytes)),
            cleaner: Default::default(),
            pool: Default::default(),
            scrub: Default::default(),
            room: space::Room::new(segments, free_bytes),
            last_turn: Time::default(),
            foreground_blocks: 0,
            timeout: Time::default(),
        }
    }

    pub fn timeout(&self) -> Time {
        self.timeout
    }

    /// Zeroing takes next to nothing in the journal, but leaves deltas at both its ends.
    pub fn note_zeroing(&mut self, blocks: Blocks) {
        self.checkpointer.owe(u64::from(blocks.count).min(2 * EXTENT_BLOCKS) / 8);
    }

    fn wake_by(&mut self, time: Time) {
        self.timeout = self.timeout.min(time);
    }
}

impl<D: Disk> LogStore<D> {
    pub(crate) fn keep_up(&mut self, now: Time) {
        let background = self.stats.moved_blocks + self.stats.pages_written;
        let foreground = self.journal.blocks() - background;
        let turn = Turn {
            now,
            elapsed_ms: (now - self.upkeep.last_turn).min(4 * STEP).as_secs_f64() * 1e3,
            written: (foreground - self.upkeep.foreground_blocks) as f64,
        };
        (self.upkeep.last_turn, self.upkeep.foreground_blocks) = (now, foreground);
        self.upkeep.timeout = now + REST;

        self.measure_room(turn);
        self.tend_pool(turn);
        // A disk that is stuck or failing must not have memory fill up behind it.
        if self.journal.backlog_blocks() < 16 * blocks(self.config.commit_bytes_max) {
            self.checkpoint(turn);
            self.clean(turn);
            self.scrub(turn);
        }
    }
}
