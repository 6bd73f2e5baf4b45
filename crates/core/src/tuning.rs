//! The shard's budgets and timers. They decide when things happen and how much is held, but no
//! answer's correctness depends on them.

use std::ops::RangeInclusive;
use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::HEARTBEAT_INTERVAL;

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

/// The first heartbeat at or after `time`. Alarms that need no precision are set to one, so that they
/// never wake the shard by themselves.
pub fn on_the_heartbeat(time: Time) -> Time {
    Time(time.0.next_multiple_of(HEARTBEAT_INTERVAL.as_micros() as u64))
}

// Work per turn, so that thousands of elections or repairs never hold up I/O for long.

/// How many replicas are woken by alarms, called by the scheduler, or counted for a report.
pub const REPLICAS_PER_TURN: usize = 128;
/// Among how many of a volume's requests a copy is looked for. An honest host has fewer in flight,
/// and to miss one costs only a resend.
pub const COPIES_SOUGHT_AMONG: usize = 1024;

// Back-pressure.

/// An entry or a read that has waited this long no longer has a claim on the shard's memory, and a
/// follower that takes longer to get an entry is not current.
pub const STUCK_AFTER: Duration = ms(3000);
/// When memory is short, a refusal is dropped if its volume has this many queries already.
pub const REFUSALS_KEPT: usize = 64;

// Replication.

/// How long a target waits on a follower before it asks again.
pub const RESEND_AFTER: Backoff = Backoff { first: ms(100), longest: ms(1600) };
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
/// How many elections are kept for the next report. Any more go missing from their volumes' histories.
pub const TAKEOVERS_MAX: usize = 16 * 1024;

// Repair.

/// How long a source is waited for. A fetch that is awaited stands in no queue, and has a quarter of this.
pub const FETCH_TIME: Duration = ms(2000);
/// When to go over a volume's flaws again, if every replica was asked and none could help.
pub const RETRY_HOPELESS_AFTER: Duration = ms(60_000);
/// How long after one of the shard's reports a salvage that names it is still carried out.
pub const SALVAGE_WITHIN: Duration = ms(3000);
