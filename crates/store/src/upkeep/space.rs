//! How much of the disk the store may take, and when it counts as full.
//!
//! ```text
//!  0 ──────────────────────────── ceiling ─ pressed ─ Scarce ─ Exhausted ─── limit
//!    the cleaner's goal lies here         └────────────── reserve ───────────────┘
//! ```
//!
//! Space is `Low` once live data fills most of what lies below the ceiling, so the cleaner always has
//! something to gain. The reserve leaves room for it, and for trims and votes, to make progress.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::peer::Space;

use super::{REST, Turn};
use crate::disk::Disk;
use crate::layout::{blocks, bytes};
use crate::segments::Segments;
use crate::stand_ins::{STOCK_MAX, STOCK_MIN};
use crate::store::LogStore;

const RESERVE_SEGMENTS: u64 = 16;
const PRESSED_SEGMENTS: u64 = 12;
/// So a store that has only its stand-ins left takes no write that it need not.
const SCARCE_SEGMENTS: u64 = STOCK_MAX;
const EXHAUSTED_SEGMENTS: u64 = 3;
/// Of the space below the ceiling. Beyond it the cleaner would move six blocks for each one freed.
const LIVE_PERCENT_MAX: u64 = 85;
const SCARCE_LIVE_PERCENT: u64 = 90;
/// What a store tries to leave free on its device, which others may share. To that end it lets
/// its spread fall as low as this.
const LEFT_FREE_SEGMENTS: u64 = 512;
const THRIFTY_SPREAD_PERCENT: u64 = 130;
/// After this long without a write, a store gives up its slack.
const IDLE_AFTER: Duration = Duration::from_secs(10);
const IDLE_SLACK_SEGMENTS: u64 = 4;

pub struct Room {
    /// The segments that the store has, and those that the device could add.
    device_segments: u64,
    /// When that was measured, and how many segments the store had then.
    measured: (Time, u64),
    /// The blocks that had been appended, and when that last changed.
    appended: (u64, Time),
    pub idle: bool,
    /// Until then it counts as having data. One trim can empty a small store, and the next write
    /// may come before it could take its stand-ins again.
    stocked_until: Time,
}

impl Room {
    pub fn new(segments: &Segments, free_bytes: u64) -> Self {
        let device_segments = device_segments(segments, free_bytes);
        Self {
            device_segments,
            measured: (Time(0), 0),
            appended: (0, Time(0)),
            idle: false,
            stocked_until: Time(0),
        }
    }
}

fn device_segments(segments: &Segments, free_bytes: u64) -> u64 {
    segments.allocated() + blocks(free_bytes) / segments.geometry.segment_blocks
}

impl<D: Disk> LogStore<D> {
    pub(super) fn measure_room(&mut self, Turn { now, .. }: Turn) {
        if self.tables.size.total() > 0 {
            self.upkeep.room.stocked_until = now + IDLE_AFTER;
        }
        // Others may be filling the same device, so it is measured for each segment that the store
        // adds, and the less room there is the more often.
        let ample = self.segments_left() > 16 * RESERVE_SEGMENTS && !self.io.disk.is_failing();
        let (segments, room) = (&self.tables.segments, &mut self.upkeep.room);
        let (at, allocated) = room.measured;
        if segments.allocated() > allocated || now - at >= if ample { REST } else { REST / 50 } {
            let tails: u64 = segments.tails.iter().map(|tail| tail.end - tail.start).sum();
            let unwritten = bytes(self.journal.backlog_blocks() + tails);
            let free_bytes = self.io.disk.free_bytes().saturating_sub(unwritten);
            room.device_segments = device_segments(segments, free_bytes);
            room.measured = (now, segments.allocated());
            self.io.disk.keep_in_stock(self.stand_ins_wanted(now) as usize);
        }
        let room = &mut self.upkeep.room;
        if room.appended.0 != self.stats.appended_blocks || room.appended.1 == Time(0) {
            room.appended = (self.stats.appended_blocks, now);
        }
        room.idle = now - room.appended.1 >= IDLE_AFTER;
    }

    /// They make way in good time if the store nears its capacity. One with no data does with one,
    /// unless room is short.
    fn stand_ins_wanted(&self, now: Time) -> u64 {
        let allocated = self.tables.segments.allocated();
        let is_short = self.upkeep.room.device_segments < allocated + RESERVE_SEGMENTS;
        let least = if self.tables.volumes.is_empty() { 0 } else { STOCK_MIN };
        let wanted =
            if now < self.upkeep.room.stocked_until || is_short { STOCK_MAX } else { least };
        wanted.min(self.capacity().saturating_sub(allocated + STOCK_MAX / 2))
    }

    /// What a store gives back, another may take at once. So it keeps its reserve in hand.
    pub(super) fn may_give_back(&self) -> bool {
        self.upkeep.room.device_segments > self.occupied() + RESERVE_SEGMENTS
    }

    pub(crate) fn space(&self) -> Space {
        let (left, live) = (self.segments_left(), self.tables.size.total());
        if left <= EXHAUSTED_SEGMENTS {
            Space::Exhausted
        } else if left <= SCARCE_SEGMENTS || live >= self.share_of_ceiling(SCARCE_LIVE_PERCENT) {
            Space::Scarce
        } else if live >= self.usable_blocks() {
            Space::Low
        } else {
            Space::Ample
        }
    }

    /// The cleaner has work, and must do it at any cost if the store is not to run low.
    pub(crate) fn is_pressed(&self) -> bool {
        self.upkeep.cleaner.is_working() && self.segments_left() <= PRESSED_SEGMENTS
    }

    /// How much live data fits.
    pub(crate) fn usable_blocks(&self) -> u64 {
        self.share_of_ceiling(LIVE_PERCENT_MAX)
    }

    fn share_of_ceiling(&self, percent: u64) -> u64 {
        self.ceiling().saturating_mul(self.segment_blocks()) / 100 * percent
    }

    /// How many segments may be occupied before the cleaner sets to work.
    pub(super) fn goal(&self) -> u64 {
        let affordable = self.affordable().max(self.spread(THRIFTY_SPREAD_PERCENT));
        self.spread(self.config.spread_percent).min(affordable).min(self.ceiling())
    }

    /// This share of the live data, and the slack, in segments.
    fn spread(&self, percent: u64) -> u64 {
        let slack_max = if self.upkeep.room.idle { IDLE_SLACK_SEGMENTS } else { u64::MAX };
        let slack = self.config.slack_segments.min(slack_max);
        (self.tables.size.total() * percent / 100).div_ceil(self.segment_blocks()) + slack
    }

    /// The segments that the store can have, and still leave its device well short of full.
    pub(super) fn affordable(&self) -> u64 {
        self.upkeep.room.device_segments.saturating_sub(LEFT_FREE_SEGMENTS)
    }

    /// The segments occupied beyond the goal.
    pub(super) fn excess(&self) -> u64 {
        self.occupied().saturating_sub(self.goal())
    }

    pub(super) fn ceiling(&self) -> u64 {
        self.limit().saturating_sub(RESERVE_SEGMENTS)
    }

    pub(super) fn segment_blocks(&self) -> u64 {
        self.superblock.geometry.segment_blocks
    }

    fn segments_left(&self) -> u64 {
        self.limit().saturating_sub(self.occupied())
    }

    fn occupied(&self) -> u64 {
        self.tables.segments.occupied() - self.upkeep.pool.retiring()
    }

    fn limit(&self) -> u64 {
        self.upkeep.room.device_segments.min(self.capacity())
    }

    fn capacity(&self) -> u64 {
        blocks(self.config.capacity_bytes.unwrap_or(u64::MAX)) / self.segment_blocks()
    }
}
