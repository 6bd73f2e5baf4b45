//! How a thread waits for its descriptors.
//!
//! Waking a thread that sleeps costs both it and the waker tens of microseconds. So a thread whose
//! waits have all been short lately spins through the next one. One long wait ends that, so a thread
//! with light or irregular load never spins. Nor does one that serves many: their requests don't
//! wait for each other's answers, so it would burn its whole core for little.

use std::io::{self, ErrorKind};
use std::time::Duration;

use baton_proto::Time;
use mio::{Events, Poll, Registry};

use crate::{now, until};

/// The default for the longest spin. It is KVM's for a virtual CPU, which makes the same trade.
const SPIN_US: u16 = 200;
/// A thread spins once it has had no long wait for this many times the longest spin. So spins that
/// end in sleep all the same take no more than that share of its time.
const STREAK: u32 = 16;
/// The descriptors of one client's I/O: its own, two replicas' and the drives', and two to spare.
const SOURCES_MAX: u32 = 6;

pub struct Poller {
    poll: Poll,
    history: History,
}

impl Poller {
    /// With a `spin_us` of 0 it always sleeps.
    pub fn new(spin_us: Option<u16>) -> io::Result<Self> {
        let spin_max = Duration::from_micros(spin_us.unwrap_or(SPIN_US).into());
        Ok(Self { poll: Poll::new()?, history: History::new(spin_max, now()) })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Whether it has lately heard from more descriptors than one client's I/O takes.
    pub fn serves_many(&self) -> bool {
        self.history.had_many
    }

    /// Returns once there are events, or the deadline has passed.
    pub fn wait(&mut self, events: &mut Events, deadline: Time) -> io::Result<()> {
        let began = now();
        let spin_until = began + self.history.spin(began);
        let mut time = began;
        loop {
            let is_spinning = time < spin_until;
            let timeout = if is_spinning { Some(Duration::ZERO) } else { until(deadline) };
            let result = self.poll.poll(events, timeout);
            time = now();
            match result {
                // io_uring interrupts the wait in order to post completions.
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                // The thread that it waits for may need this very CPU.
                Ok(()) if is_spinning && events.is_empty() && time < deadline => {
                    std::thread::yield_now();
                }
                result => {
                    self.history.note_wait(began, time, events.iter().map(|it| it.token().0));
                    return result;
                }
            }
        }
    }
}

/// Decides whether to spin, from the waits so far.
struct History {
    spin_max: Duration,
    /// When it last had a long wait, or heard from many.
    streak_began: Time,
    /// A bit for each descriptor that has been ready since `sources_since`. Some share one.
    sources: u64,
    sources_since: Time,
    /// Of the span before that.
    had_many: bool,
}

impl History {
    fn new(spin_max: Duration, now: Time) -> Self {
        Self { spin_max, streak_began: now, sources: 0, sources_since: now, had_many: false }
    }

    fn spin(&self, now: Time) -> Duration {
        let is_streak = now - self.streak_began >= STREAK * self.spin_max;
        if is_streak { self.spin_max } else { Duration::ZERO }
    }

    fn note_wait(&mut self, began: Time, ended: Time, tokens: impl Iterator<Item = usize>) {
        if ended - self.sources_since > STREAK * self.spin_max {
            self.had_many = self.sources.count_ones() > SOURCES_MAX;
            (self.sources, self.sources_since) = (0, ended);
        }
        self.sources = tokens.fold(self.sources, |bits, token| bits | 1 << (token % 61));
        if ended - began > self.spin_max || self.sources.count_ones() > SOURCES_MAX {
            self.streak_began = ended;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of its time that a thread spins, if it has these waits over and over.
    fn share_spun(spin_us: u64, sources: usize, waits_us: &[u64]) -> f64 {
        let spin_max = Duration::from_micros(spin_us);
        let mut history = History::new(spin_max, Time(0));
        let (mut now, mut spun) = (Time(0), Duration::ZERO);
        for (turn, &wait) in waits_us.iter().cycle().take(10_000).enumerate() {
            let wait = Duration::from_micros(wait);
            spun += history.spin(now).min(wait);
            history.note_wait(now, now + wait, [turn % sources].into_iter());
            now = now + wait;
        }
        spun.as_micros() as f64 / now.0 as f64
    }

    #[test]
    fn a_thread_spins_while_all_of_its_waits_are_short() {
        assert!(share_spun(200, 4, &[50, 150]) > 0.99);
    }

    #[test]
    fn short_waits_among_long_ones_are_slept_through() {
        assert_eq!(share_spun(200, 4, &[50, 50, 50, 150, 20, 300]), 0.0);
    }

    #[test]
    fn a_thread_that_serves_many_sleeps_however_short_its_waits() {
        assert_eq!(share_spun(200, 20, &[50, 150]), 0.0);
    }

    #[test]
    fn spinning_can_be_turned_off() {
        assert_eq!(share_spun(0, 4, &[0, 50]), 0.0);
    }
}
