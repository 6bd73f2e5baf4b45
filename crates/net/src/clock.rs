//! The time and the randomness that drivers hand to the protocol.

use std::time::Duration;

use baton_proto::Time;
use rustix::time::{ClockId, clock_gettime};

/// The deadline of something that waits for nothing.
pub const NEVER: Time = Time(u64::MAX);

/// `CLOCK_MONOTONIC`, which all of a machine's processes share.
pub fn now() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    Time(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000)
}

/// The timeout for a poll that must end by `deadline`.
pub fn until(deadline: Time) -> Option<Duration> {
    (deadline != NEVER).then(|| deadline - now())
}

/// A fresh seed.
pub fn entropy() -> u64 {
    getrandom::u64().expect("the kernel provides randomness")
}
