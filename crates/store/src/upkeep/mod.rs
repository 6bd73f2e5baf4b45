//! Work in the background, and its pace.
//!
//! To keep out of the tail it goes a few blocks at a time, in step with the foreground's writes.
//! The clock drives it too, slowly, so that an idle store also gets its work done.

mod checkpoint;
mod cleaner;
mod cold;
mod heat;
mod pace;
mod pool;
mod primer;
mod scrub;
mod space;
mod victim;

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
/// The jobs that one kind of work may have waiting for the disk, and the steps that it may take in
/// a turn. That bounds how long it holds the loop.
const WIDTH: usize = 32;
/// The same, when the foreground's turns are long too, or when space is about to run out.
const WIDTH_MAX: usize = 1024;

/// The reads that all background work together may have in the device.
const READS_MIN: usize = 4;
const READS_MAX: usize = 32;
/// The faster the cleaner must go, the more of the device's queue it may take.
const READS_PER_PACE: f64 = 3.0;

pub struct Upkeep {
    checkpointer: checkpoint::Checkpointer,
    pub cleaner: cleaner::Cleaner,
    pub cold: cold::Cold,
    pub heats: heat::Heats,
    pool: pool::Pool,
    pub primer: primer::Primer,
    scrub: scrub::Scrub,
    room: space::Room,
    last_turn: Time,
    uptime: Time,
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
    width: usize,
}

/// When the next operation of some kind may start.
#[derive(Clone, Copy, Default)]
enum Pause {
    #[default]
    No,
    Until(Time),
    UnderWay,
}

impl Pause {
    fn is_over(self, now: Time) -> bool {
        match self {
            Self::No => true,
            Self::Until(time) => time <= now,
            Self::UnderWay => false,
        }
    }
}

/// An allowance, in blocks. A step may overdraw it, and the next then waits.
#[derive(Default)]
struct Credit(f64);

impl Credit {
    /// What may be saved up while jobs wait for the disk.
    const MAX: f64 = 4096.0;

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
            cold: Default::default(),
            heats: Default::default(),
            pool: Default::default(),
            primer: Default::default(),
            scrub: Default::default(),
            room: space::Room::new(segments, free_bytes),
            last_turn: Time::default(),
            uptime: Time::default(),
            foreground_blocks: 0,
            timeout: Time::default(),
        }
    }

    /// The time for which the store has been running. A pause adds little to it, and so does a
    /// clock that jumps.
    pub fn uptime(&self) -> Time {
        self.uptime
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
        let foreground = self.journal.blocks() - self.stats.pages_written;
        let written = foreground - self.upkeep.foreground_blocks;
        let width = if self.is_pressed() { WIDTH_MAX } else { written as usize };
        let turn = Turn {
            now,
            elapsed_ms: (now - self.upkeep.last_turn).min(4 * STEP).as_secs_f64() * 1e3,
            written: written as f64,
            width: width.clamp(WIDTH, WIDTH_MAX),
        };
        self.upkeep.uptime = self.upkeep.uptime + (now - self.upkeep.last_turn).min(REST);
        (self.upkeep.last_turn, self.upkeep.foreground_blocks) = (now, foreground);
        self.upkeep.timeout = now + REST;

        self.measure_room(turn);
        self.cool(turn);
        let pace = self.cleaner_pace(self.committer.flush_time(now));
        let reads = if self.is_pressed() { READS_MAX } else { (READS_PER_PACE * pace) as usize };
        self.io.background_reads_max = reads.clamp(READS_MIN, READS_MAX);
        self.tend_pool(turn);
        self.prime(turn);
        // A disk that is stuck or failing must not have memory fill up behind it.
        if self.journal.backlog_blocks() < 16 * blocks(self.config.commit_bytes_max) {
            self.checkpoint(turn);
            self.clean(turn, pace);
            self.scrub(turn);
        }
    }
}
