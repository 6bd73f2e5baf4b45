//! Which thread runs which shard, from how busy each thread has been.

use std::time::Duration;

use baton_proto::Time;

use super::BURST;

/// A thread that has worked for this share of a [`BURST`] keeps requests waiting.
const BURSTING: f64 = 0.9;
/// Shards share a thread if together they would work for no more than this share of its time.
pub const PACKED: f64 = BURSTING / 2.0;
/// That is judged over this long, so that moving costs next to nothing.
const PERIOD: Duration = BURST.saturating_mul(16);

/// How much of its time one thread works.
pub struct Load {
    burst: Span,
    period: Span,
    now: Time,
}

struct Span {
    began: Time,
    worked: Duration,
}

impl Span {
    /// Begins the next, if this one has lasted long enough.
    fn take_share(&mut self, now: Time, length: Duration) -> Option<f64> {
        (now - self.began >= length).then(|| {
            let past = std::mem::replace(self, Self { began: now, worked: Duration::ZERO });
            past.worked.div_duration_f64(now - past.began)
        })
    }
}

impl Load {
    pub fn new(now: Time) -> Self {
        let span = || Span { began: now, worked: Duration::ZERO };
        Self { burst: span(), period: span(), now }
    }

    pub fn note_work(&mut self, began: Time, ended: Time) {
        self.burst.worked += ended - began;
        self.period.worked += ended - began;
        self.now = ended;
    }

    pub fn is_bursting(&mut self) -> bool {
        self.burst.take_share(self.now, BURST).is_some_and(|share| share > BURSTING)
    }

    /// Once in each period.
    pub fn take_share(&mut self) -> Option<f64> {
        self.period.take_share(self.now, PERIOD)
    }
}

/// Each shard's own thread, by the shard's index.
pub struct Packing(Vec<Thread>);

#[derive(Clone, Copy, PartialEq)]
enum Thread {
    Works { share: f64 },
    Sleeps { guest_of: usize },
}

/// Until it has reported, it takes no guest.
const UNKNOWN: Thread = Thread::Works { share: 1.0 };

impl Packing {
    pub fn new(shards: usize) -> Self {
        Self(vec![UNKNOWN; shards])
    }

    /// Takes in a thread's load. Returns the thread whose guest its shard now is, if any.
    pub fn report(&mut self, thread: usize, own: f64) -> Option<usize> {
        self.0[thread] = Thread::Works { share: own };
        if self.0.contains(&Thread::Sleeps { guest_of: thread }) {
            return None;
        }
        let guest_of = self.0[..thread].iter_mut().position(|other| match other {
            Thread::Works { share } if *share + own <= PACKED => {
                *share += own;
                true
            }
            _ => false,
        })?;
        self.0[thread] = Thread::Sleeps { guest_of };
        Some(guest_of)
    }

    pub fn note_return(&mut self, thread: usize) {
        self.0[thread] = UNKNOWN;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_take_as_few_threads_as_have_room_for_them() {
        let mut packing = Packing::new(5);
        let guests = [0, 1, 2, 3, 4].map(|thread| packing.report(thread, PACKED * 0.4));
        assert_eq!(guests, [None, Some(0), None, Some(2), None]);
    }

    #[test]
    fn a_thread_with_a_guest_stays_awake_and_one_that_has_just_woken_takes_none() {
        let mut packing = Packing::new(3);
        assert_eq!((packing.report(1, 0.0), packing.report(2, 0.0)), (None, Some(1)));
        assert_eq!((packing.report(0, 0.0), packing.report(1, 0.0)), (None, None));
        packing.note_return(2);
        assert_eq!(packing.report(1, 0.0), Some(0));
        packing.note_return(1);
        assert_eq!((packing.report(0, 1.0), packing.report(2, 0.0)), (None, None));
    }
}
