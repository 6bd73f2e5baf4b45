//! What a target has served since the last report, and how long it held those requests.

use std::time::Duration;

use baton_proto::activity::Busy;
use baton_proto::{Since, Time};

#[derive(Default)]
pub struct Meter {
    requests: u32,
    sent_bytes: u64,
    /// How many it holds, since when, and the sum of all their waits until then.
    held: u32,
    held_since: Time,
    held_us: u64,
    /// The work that it had served in the last report.
    reported_work: u64,
}

pub struct Reading {
    pub requests: u32,
    /// The mean, from a request's arrival to its answer.
    pub wait: Duration,
    /// The lesser of two reports, since a burst would be over before its target had moved.
    pub lasting_work: u64,
}

impl Meter {
    pub fn note_request(&mut self, sent_bytes: usize) {
        self.requests = self.requests.saturating_add(1);
        self.sent_bytes += sent_bytes as u64;
    }

    /// It has this many unanswered from now on.
    pub fn note_held(&mut self, now: Time, count: usize) {
        self.held_us += u64::from(self.held) * now.0.saturating_sub(self.held_since.0);
        (self.held, self.held_since) = (count as u32, now);
    }

    pub fn served(&self) -> Busy {
        Busy { requests: self.requests, sent_bytes: Since(self.sent_bytes), ..Busy::default() }
    }

    pub fn take(&mut self, now: Time) -> Reading {
        self.note_held(now, self.held as usize);
        let (Self { requests, held, held_since, held_us, reported_work, .. }, work) =
            (&*self, self.served().served());
        let reading = Reading {
            requests: *requests,
            wait: Duration::from_micros(held_us / u64::from(*requests).max(1)),
            lasting_work: work.min(*reported_work),
        };
        *self =
            Self { held: *held, held_since: *held_since, reported_work: work, ..Self::default() };
        reading
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_is_the_mean_of_the_requests_and_a_burst_is_no_lasting_work() {
        let mut meter = Meter::default();
        for (at_us, held) in [(1000, 1), (2000, 2), (4000, 1), (9000, 0)] {
            meter.note_held(Time(at_us), held);
        }
        (0..2).for_each(|_| meter.note_request(64 << 10));
        let Reading { requests, wait, lasting_work } = meter.take(Time(10_000));
        assert_eq!((requests, wait.as_micros(), lasting_work), (2, 5000, 0));

        (0..3).for_each(|_| meter.note_request(64 << 10));
        assert_eq!(meter.take(Time(20_000)).lasting_work, 10);
    }
}
