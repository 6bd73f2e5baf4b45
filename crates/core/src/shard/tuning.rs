//! The shard's budgets and timers. They decide when things happen and how much is held, but no
//! answer's correctness depends on them.

use std::ops::RangeInclusive;
use std::time::Duration;

use baton_proto::limits::{BLOCK_BYTES, HEARTBEAT_INTERVAL, IO_BLOCKS_MAX, SILENCE};

use crate::window::Bounds;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A wait that doubles with each try, up to a limit.
pub struct Backoff {
    pub first: Duration,
    longest: Duration,
}

impl Backoff {
    pub fn wait(&self, tries: u32) -> Duration {
        (self.first * (1 << tries.min(16))).min(self.longest)
    }
}

// Work per turn, so that thousands of elections or repairs never hold up I/O for long.

pub const WAKES_PER_TURN: usize = 64;
pub const ADMISSIONS_PER_TURN: usize = 256;
pub const CALLS_PER_TURN: usize = 256;
pub const COUNTS_PER_TURN: usize = 32;
pub const REPAIR_STEPS_PER_TURN: usize = 8;
/// Among how many of a volume's requests a copy is looked for. An honest host has fewer in flight,
/// and to miss one costs only a resend.
pub const COPIES_SOUGHT_AMONG: usize = 1024;

// Back-pressure.

/// How much a shard holds in memory before it pushes back.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// A volume's uncommitted writes. Any more wait their turn at the target.
    pub volume_window_bytes: usize,
    /// The same, while other volumes are writing, whose flushes a flood would lengthen.
    pub shared_window_bytes: usize,
    /// Past this much log in all its targets, a shard keeps none for followers that lag.
    pub laggard_log_bytes: usize,
    /// Past this much, it admits no write until its healthy followers have caught up.
    pub target_log_bytes: usize,
    /// Past this much in requests that it has taken and not begun or answered, it takes no more.
    pub pending_bytes: usize,
    /// Past this much unwritten in its store, a follower drops appends, and gets them again later.
    pub backlog_bytes: usize,
    pub appends_in_flight: usize,
    /// The window of a resting lane to a peer. All of a lane's sizes follow from it.
    pub lane_bytes: usize,
}

impl Default for Memory {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Memory {
    pub const DEFAULT: Self = Self {
        volume_window_bytes: 4 * MIB,
        shared_window_bytes: 512 * KIB,
        laggard_log_bytes: 16 * MIB,
        target_log_bytes: 32 * MIB,
        pending_bytes: 32 * MIB,
        backlog_bytes: 128 * MIB,
        appends_in_flight: 128,
        lane_bytes: 512 * KIB,
    };

    /// So little that a simulation meets every limit with a few requests.
    pub const TINY: Self = Self {
        volume_window_bytes: 16 * KIB,
        shared_window_bytes: 8 * KIB,
        laggard_log_bytes: 24 * KIB,
        target_log_bytes: 48 * KIB,
        pending_bytes: 48 * KIB,
        backlog_bytes: 192 * KIB,
        appends_in_flight: 3,
        lane_bytes: 16 * KIB,
    };

    pub(crate) const fn peer_window(&self) -> Bounds {
        Bounds {
            least_bytes: self.lane_bytes / 4,
            resting_bytes: self.lane_bytes,
            most_bytes: 32 * self.lane_bytes,
            late_after: LANE_LATE_AFTER,
        }
    }

    /// It rests wider, as it carries all of the shard's targets, and no heartbeat waits behind it.
    pub(crate) const fn own_window(&self) -> Bounds {
        Bounds { resting_bytes: 4 * self.lane_bytes, ..self.peer_window() }
    }

    /// What a volume may send when it is called from a line, give or take a write.
    pub(crate) const fn ration_bytes(&self) -> usize {
        self.lane_bytes / 16
    }

    const fn is_consistent(&self) -> bool {
        self.shared_window_bytes <= self.volume_window_bytes
            && self.laggard_log_bytes + self.volume_window_bytes < self.target_log_bytes
            && self.target_log_bytes < self.backlog_bytes
    }
}

/// How long after another volume's write the shard counts as shared.
pub const SHARED_FOR: Duration = ms(100);
/// An entry or a read that has waited this long no longer has a claim on the shard's memory.
pub const STUCK_AFTER: Duration = ms(3000);
/// When memory is short, a refusal is dropped if its volume has this many queries already.
pub const REFUSALS_KEPT: usize = 64;

// Lanes.

/// About how long a full lane lets an append queue, on its link and for its disk.
const LANE_LATE_AFTER: Duration = ms(150);
/// An append that has reached its shard, and has no answer this long after it was sent, gets none.
pub const ANSWER_TIME: Duration = ms(400);
/// The most that one write counts for in a line: about the usual write. By bytes alone, a volume of
/// large writes would get so few turns that its VM's queue would wait for longer than P4 allows.
pub const ENTRY_CHARGE_MAX: u64 = 8 * KIB as u64;
/// A follower that sets its volume's pace catches up with this share of its turns.
pub const CATCH_UP_SHARE: f32 = 0.25;
/// Copies that no write waits for may fill one part in this many of a lane.
pub const SURPLUS_SHARE: usize = 4;
/// A heartbeat that takes longer than this, one way, has stood in a queue.
pub const QUEUED_AFTER: Duration = ms(20);
/// With each heartbeat, this much more of a delay that never eases is put down to distance.
pub const DISTANCE_GROWTH: Duration = Duration::from_micros(20);
/// The most room that a lane makes for its line even when it is late. Heartbeats may wait behind it.
pub const LINE_FITTED_BYTES: usize = 2 * MIB;
pub const LANE_RESTS_AFTER: Duration = ms(1000);
/// After a line has stood this long, its volumes either do without the lane or slow to its pace.
pub const JAMMED_AFTER_BEATS: u32 = 10;
/// How long a volume waits for a follower on a strained lane, before it may leave that behind.
pub const LINE_PATIENCE: Duration = ms(3000);

// Bulk writers.

/// A request of this size is large, and a volume whose writes average this much is a bulk writer.
pub const BULK_BYTES: usize = 32 * KIB;
/// A bulk writer's uncommitted writes, while there are small requests about: one of the longest.
pub const BULK_WINDOW_BYTES: usize = IO_BLOCKS_MAX as usize * BLOCK_BYTES;
pub const SMALL_REQUESTS_COUNT_FOR: Duration = ms(1000);
/// Flushes that take longer than this, for this many heartbeats in a row, start the pauses.
pub const LONG_FLUSH_US: u32 = 4000;
pub const LONG_FOR_BEATS: u32 = 3;
/// Only flushes longer than this bring long pauses. A write waits for up to two, and a VM with 32
/// in flight can then just keep up 1,200 a second.
pub const RUNAWAY_FLUSH_US: u32 = 13_000;
/// The longest is safe for P4 only because a host urges its writes on once they have waited.
pub const BULK_PAUSE: RangeInclusive<Duration> = ms(1)..=ms(250);
/// A host repeats its urging a little more often than this.
pub const URGED_FOR: Duration = ms(1200);
/// How long the longest pauses are given to work.
pub const FUTILE_AFTER: Duration = ms(2000);

// Replication.

/// How long a target waits on a follower before it asks again.
pub const RESEND_AFTER: Backoff = Backoff { first: ms(100), longest: ms(1600) };
/// A follower that takes longer than this to get an entry is not current.
pub const LAG_MAX: Duration = ms(3000);
/// How long a read waits for one follower to confirm the epoch before all are asked.
pub const HEDGE_AFTER: Duration = ms(5);
/// How long after its last entry a target tells its followers the commit index, and falls silent.
/// Until then that rides on the next append for free.
pub const SETTLE_AFTER: Duration = ms(1000);
/// How many final messages, to or from removed replicas, are kept in case they must be sent again.
pub const FAREWELLS_MAX: usize = 1024;

// Elections.

/// The wait before a pre-vote is tried again.
pub const PRE_VOTE_AFTER: Backoff = Backoff { first: ms(4), longest: ms(1000) };
/// How long two replicas with no target wait for their link to be steady, before they elect one
/// anyway. An overloaded link may never be.
pub const UNSTEADY_PATIENCE: Duration = ms(1000);
/// The time allowed for an election, with its two flushes, before anyone tries another.
pub const ELECTION_TIME: Duration = ms(300);
/// A volume with an entry this recent is elected first. The rest are spread over `IDLE_ELECTIONS`.
pub const BUSY_FOR: Duration = ms(10_000);
pub const IDLE_ELECTIONS: RangeInclusive<Duration> = ms(30)..=ms(300);
/// How long a replica that has just started waits to hear from a target. Only the first of a new
/// volume's replicas doesn't wait, and so becomes its target.
pub const FIRST_WORD_TIME: Duration = ms(400);
pub const TRANSFER_TIME: Duration = ms(300);

// Slow disks.

/// A disk is slow when its flushes take this long, and this many times as long as another's.
pub const SLOW_FLUSH_US: u32 = 25_000;
pub const SLOW_RATIO: u32 = 8;
/// Beside a disk whose flush has taken this long, even a full one must take the writes under way.
pub const STALLED_FLUSH_US: u32 = 1_000_000;

// Repair.

pub const FETCH_TIME: Duration = ms(500);
/// A patch that comes after its time is thrown away, which a crowded link can least afford.
pub const CROWDED_FETCH_TIME: Duration = ms(2000);
pub const REPAIRS_AT_ONCE: usize = 4;
/// The pace of repair on a shard that is also serving I/O. An idle one is not paced.
pub const REPAIR_BYTES_PER_S: u64 = 32 * MIB as u64;
/// Over a crowded link, a replica that has its vote already goes this many times slower.
pub const CROWDED_REPAIR_COST: usize = 32;
/// And this many, while its disk's flushes are slow.
pub const SLOW_DISK_REPAIR_COST: usize = 8;
/// How much of that pace a repair may use up at its start.
pub const REPAIR_HEAD_START: Duration = ms(1000);
/// However much has been saved up, patches are spread out to this pace, so that a commit of a busy
/// shard has no more than one.
pub const REPAIR_PEAK_BYTES_PER_S: u64 = 128 * MIB as u64;
/// What each patch is charged besides its data.
pub const PATCH_OVERHEAD_BYTES: usize = 16 * KIB;
/// When to go over a volume's flaws again, if some replica could not be asked.
pub const RETRY_POSTPONED_AFTER: Duration = ms(500);
/// The same, if all were asked and none could help.
pub const RETRY_HOPELESS_AFTER: Duration = ms(60_000);
/// How long after one of the shard's reports a salvage that names it is still carried out.
pub const SALVAGE_WITHIN: Duration = ms(3000);

const _: () = {
    assert!(IO_BLOCKS_MAX as usize * BLOCK_BYTES <= Memory::DEFAULT.shared_window_bytes);
    // A peer that has stopped is lost before anyone slows down for it.
    assert!(JAMMED_AFTER_BEATS as u128 * HEARTBEAT_INTERVAL.as_millis() > SILENCE.as_millis());
    assert!(Memory::DEFAULT.is_consistent() && Memory::TINY.is_consistent());
};
