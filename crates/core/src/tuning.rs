//! The time scales and sizes that all of `core` shares. They decide when things happen and how much is
//! held, but no answer's correctness depends on them.
//!
//! A new timer should take the scale that means what it means, and not a number of its own. Three more
//! scales are in `baton_proto::limits`, since both ends of a link must agree on them.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::{HEARTBEAT_INTERVAL, HICCUP, SILENCE};

/// A shorter delay is far more often a thread that waits for its CPU than a fault. Nothing is sent
/// again sooner, and a smaller difference between two shards means nothing.
pub const JITTER: Duration = Duration::from_millis(5);
/// By then a working peer has answered, if only with its next heartbeat.
pub const ANSWER_TIME: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// What an election or a target transfer is allowed, with its two flushes, before another is tried.
pub const ELECTION_TIME: Duration = Duration::from_millis(300);
/// What has gone on for this long is no passing hiccup: a sickness, a silence, an idle log, or the age
/// of a measurement. No retry waits longer.
pub const LASTING: Duration = Duration::from_secs(1);
/// How long the source of a repair is waited for. A fetch that is awaited stands in no queue, and has
/// a quarter of this.
pub const FETCH_TIME: Duration = Duration::from_secs(2);
/// What has waited this long is given up on. An entry or a read loses its claim on the shard's memory,
/// and a follower is no longer current.
pub const STUCK_AFTER: Duration = Duration::from_secs(3);
/// The longest that promise P4 lets a request wait.
pub const STALL_MAX: Duration = Duration::from_secs(10);
/// A VM that has had a queue for this long is served ahead of others, and at their cost.
pub const OVERDUE_AFTER: Duration = STALL_MAX.checked_div(5).expect("five is not zero");
/// How long an event counts as recent: a shard's sickness, a late heartbeat, or a volume's last request.
pub const RECENT: Duration = Duration::from_secs(10);
/// After this, a voter is demoted, and a rebuild no longer waits for the member that it replaces. That
/// one is still kept. Nor does a write wait any longer for its room.
pub const AWAY_FOR_GOOD: Duration = Duration::from_secs(30);
/// A sickness is forgotten after this long, and the hold-down that follows a relapse doubles up to it.
pub const HOLD_DOWN_MAX: Duration = Duration::from_secs(3600);
/// When to go over a volume's missing blocks again, if every replica was asked and none could help.
pub const RETRY_HOPELESS_AFTER: Duration = Duration::from_secs(60);

/// How many replicas one turn wakes, calls or counts, so that thousands of elections or repairs never
/// hold up I/O for long.
pub const REPLICAS_PER_TURN: usize = 128;
/// How many requests that carry no data a stuck volume may gather: its markers, or its refusals.
pub const SMALL_REQUESTS_MAX: usize = 64;
/// The longest list of ids in a message, and of those that are remembered in case one comes late.
pub const LIST_MAX: usize = 4096;
/// How many changes of target are kept until someone collects them.
pub const HISTORY_MAX: usize = 4 * LIST_MAX;

const _: () = {
    assert!(JITTER.as_millis() < HEARTBEAT_INTERVAL.as_millis());
    assert!(ANSWER_TIME.as_millis() < HICCUP.as_millis());
    // A failover is over before anything counts as lasting, and long before anything is given up on.
    assert!(SILENCE.as_millis() + ELECTION_TIME.as_millis() < LASTING.as_millis());
    assert!(LASTING.as_millis() < FETCH_TIME.as_millis());
    assert!(FETCH_TIME.as_millis() < STUCK_AFTER.as_millis());
    assert!(STUCK_AFTER.as_millis() < RECENT.as_millis());
};

/// A wait that doubles with each try.
pub fn backoff(first: Duration, tries: u32) -> Duration {
    first.saturating_mul(2u32.saturating_pow(tries)).min(LASTING)
}

/// How long to leave what has been tried in vain for this long. It grows until it is `at_most`, and so
/// adds at most an eighth to the whole wait.
pub fn pause_after(in_vain_for: Duration, at_most: Duration) -> Duration {
    at_most.min(in_vain_for / 8)
}

/// The first heartbeat at or after `time`. Alarms that need no precision are set to one, so that they
/// never wake the shard by themselves.
pub fn on_the_heartbeat(time: Time) -> Time {
    Time(time.0.next_multiple_of(HEARTBEAT_INTERVAL.as_micros() as u64))
}
