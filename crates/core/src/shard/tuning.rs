//! The shard's budgets and timers. None of them bears on what is true, only on when and how much.

use std::time::Duration;

use baton_proto::limits::{BLOCK_BYTES, IO_BLOCKS_MAX};

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// Work per turn, so that thousands of elections or repairs never hold up I/O for long.

pub const WAKES_PER_TURN: usize = 64;
pub const ADMISSIONS_PER_TURN: usize = 256;
pub const REPAIR_STEPS_PER_TURN: usize = 8;

// Back-pressure.

/// A volume's uncommitted writes. Any more wait their turn at the target.
pub const VOLUME_WINDOW_BYTES: usize = 4 * MIB;
/// The same, while other volumes are writing, whose flushes a flood would lengthen.
pub const SHARED_WINDOW_BYTES: usize = 512 * KIB;
/// How long after another volume's write the shard counts as shared.
pub const SHARED_FOR: Duration = ms(100);
/// Past this much log in all its targets, a shard keeps none for followers that lag.
pub const LAGGARD_LOG_BYTES: usize = 16 * MIB;
/// Past this much, it admits no write until its healthy followers have caught up.
pub const TARGET_LOG_BYTES: usize = 32 * MIB;
/// Past this much in requests that it has taken and not begun or answered, it takes no more.
pub const PENDING_BYTES: usize = 32 * MIB;
/// Past this much unwritten in its store, a follower drops appends, and gets them again later.
pub const BACKLOG_BYTES: usize = 128 * MIB;
pub const APPENDS_IN_FLIGHT: usize = 128;

// Replication.

/// How long a target waits on a follower before it asks again. It doubles up to the second.
pub const RESEND_AFTER: (Duration, Duration) = (ms(100), ms(1600));
/// How long a read waits for one follower to confirm the epoch before all are asked.
pub const HEDGE_AFTER: Duration = ms(5);
/// How long after its last entry a target tells its followers the commit index, and falls silent.
/// Until then that rides on the next append for free.
pub const SETTLE_AFTER: Duration = ms(1000);
/// How many last words, to or from removed replicas, are kept to be said again.
pub const FAREWELLS_MAX: usize = 1024;

// Elections.

/// The wait before a pre-vote is tried again. It doubles up to the second.
pub const CANVASS_AFTER: (Duration, Duration) = (ms(4), ms(1000));
/// The time allowed for an election, with its two flushes, before anyone tries another.
pub const ELECTION_TIME: Duration = ms(300);
/// A volume with an entry this recent is elected first. The rest are spread over `IDLE_ELECTIONS`.
pub const BUSY_FOR: Duration = ms(10_000);
pub const IDLE_ELECTIONS: (Duration, Duration) = (ms(30), ms(300));
/// How long a replica that has just started waits to hear from a target. Only the first of a new
/// volume's replicas doesn't wait, and so becomes its target.
pub const FIRST_WORD_TIME: Duration = ms(400);
pub const HAND_OVER_TIME: Duration = ms(300);
pub const HAND_OVERS_PER_BEAT: u32 = 64;

// Slow disks.

/// A disk is slow when its flushes take this long, and this many times as long as another's.
pub const SLOW_FLUSH_US: u32 = 25_000;
pub const SLOW_RATIO: u32 = 8;
/// A target hands over only when its disk has been so for this long.
pub const SLOW_FOR: Duration = ms(1500);

// Repair.

pub const FETCH_TIME: Duration = ms(500);
pub const REPAIRS_AT_ONCE: usize = 4;
/// The pace of repair on a shard that is also serving I/O. An idle one is not paced.
pub const REPAIR_BYTES_PER_S: u64 = 32 * MIB as u64;
/// What each patch is charged besides its data.
pub const PATCH_OVERHEAD_BYTES: usize = 16 * KIB;
/// When to go over a volume's flaws again: if some replica could not be asked, and if all were.
pub const REPAIR_AGAIN_AFTER: (Duration, Duration) = (ms(500), ms(60_000));

const _: () = {
    assert!(IO_BLOCKS_MAX as usize * BLOCK_BYTES <= SHARED_WINDOW_BYTES);
    assert!(SHARED_WINDOW_BYTES <= VOLUME_WINDOW_BYTES);
    assert!(LAGGARD_LOG_BYTES + VOLUME_WINDOW_BYTES < TARGET_LOG_BYTES);
    assert!(TARGET_LOG_BYTES < BACKLOG_BYTES);
};

/// The wait before try number `tries` of something that backs off between these two bounds.
pub fn backoff((first, longest): (Duration, Duration), tries: u32) -> Duration {
    (first * (1 << tries.min(16))).min(longest)
}
