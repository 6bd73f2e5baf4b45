//! How a thread waits for its descriptors.
//!
//! Waking a thread that sleeps costs both it and the waker tens of microseconds, and a write wakes six.
//! A client that waits for each answer before it asks again is slowed by all of those. So a thread that
//! serves one such client spins through its waits. It knows that load by its waits, which are nearly
//! all short, and by its few descriptors. Any other load would burn a core for little, so the thread
//! then sleeps. See journal/spinning.md.

use std::io::{self, ErrorKind};
use std::time::Duration;

use baton_proto::Time;
use mio::{Events, Poll, Registry};

use crate::{now, until};

/// The default for the longest spin. It must outlast a round trip between threads that still sleep,
/// or none of them would ever begin.
const SPIN_US: u16 = 600;
/// The descriptors of one disk's I/O on its target: the host's, two followers' and the drives'.
const SOURCES: usize = 4;
/// A thread spins while no more than about one wait in this many is long, or ends with another source.
const MISS_COST: u32 = 16;
const SCORE_TO_SPIN: u32 = 2 * MISS_COST;
/// So a hiccup or two don't end the spinning, and a few more do.
const SCORE_MAX: u32 = 3 * SCORE_TO_SPIN;
/// A wait of this many times the longest spin shows that the client has paused.
const PAUSE_IN_SPINS: u32 = 16;

/// What a thread expects to end its wait.
#[derive(Clone, Copy)]
pub enum Awaited {
    /// A message from another member, or a drive.
    Member,
    /// An answer from a shard that has more to do than it can. Asking again sooner would only queue there.
    BusyMember,
    /// A request from a client that has been given all of its answers. One that was waiting for them
    /// asks again much sooner than a member answers.
    Client,
}

pub struct Poller {
    poll: Poll,
    history: History,
}

impl Poller {
    /// With a `spin_us` of 0 it always sleeps.
    pub fn new(spin_us: Option<u16>) -> io::Result<Self> {
        let spin_max = Duration::from_micros(spin_us.unwrap_or(SPIN_US).into());
        Ok(Self { poll: Poll::new()?, history: History::new(spin_max) })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Whether its waits have lately been those of one client's I/O.
    pub fn serves_one(&self) -> bool {
        self.history.score >= SCORE_TO_SPIN
    }

    /// Returns once there are events, or the deadline has passed.
    pub fn wait(
        &mut self,
        events: &mut Events,
        deadline: Time,
        awaited: Awaited,
    ) -> io::Result<()> {
        let began = now();
        let spin_until = began + self.history.spin(awaited);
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
                    let sources = events.iter().map(|it| it.token().0);
                    self.history.note_wait(time - began, awaited, sources);
                    return result;
                }
            }
        }
    }
}

/// Decides whether to spin, from the waits so far.
struct History {
    spin_max: Duration,
    /// It rises by one for each short wait that a recent source ends, and falls for each other wait.
    score: u32,
    /// The descriptors that were ready last, the latest first.
    recent: [usize; SOURCES],
}

impl History {
    fn new(spin_max: Duration) -> Self {
        Self { spin_max, score: 0, recent: [usize::MAX; SOURCES] }
    }

    fn short_wait(&self, awaited: Awaited) -> Duration {
        match awaited {
            Awaited::Member => self.spin_max,
            Awaited::BusyMember => Duration::ZERO,
            Awaited::Client => self.spin_max / 3,
        }
    }

    fn spin(&self, awaited: Awaited) -> Duration {
        if self.score >= SCORE_TO_SPIN { self.short_wait(awaited) } else { Duration::ZERO }
    }

    fn note_wait(
        &mut self,
        took: Duration,
        awaited: Awaited,
        sources: impl Iterator<Item = usize>,
    ) {
        let are_recent = sources.map(|source| self.note_source(source)).min();
        self.score = match are_recent {
            _ if took > PAUSE_IN_SPINS * self.spin_max => 0,
            _ if took > self.short_wait(awaited) => self.score.saturating_sub(MISS_COST),
            Some(false) => self.score.saturating_sub(MISS_COST),
            Some(true) => (self.score + 1).min(SCORE_MAX),
            // Turns for background work say nothing of the clients.
            None => self.score,
        };
    }

    /// Returns whether it was among the recent ones.
    fn note_source(&mut self, source: usize) -> bool {
        let at = self.recent.iter().position(|it| *it == source);
        self.recent[..=at.unwrap_or(SOURCES - 1)].rotate_right(1);
        self.recent[0] = source;
        at.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::Awaited::{BusyMember, Client, Member};
    use super::*;

    /// The share of its waiting that a thread spins, if it has these waits over and over.
    fn share_spun(spin_us: u16, sources: usize, waits_us: &[(u64, Awaited)]) -> f64 {
        let mut history = History::new(Duration::from_micros(spin_us.into()));
        let (mut waited, mut spun) = (Duration::ZERO, Duration::ZERO);
        for (turn, &(wait, awaited)) in waits_us.iter().cycle().take(10_000).enumerate() {
            let wait = Duration::from_micros(wait);
            spun += history.spin(awaited).min(wait);
            history.note_wait(wait, awaited, [turn % sources].into_iter());
            waited += wait;
        }
        spun.div_duration_f64(waited)
    }

    /// An agent's waits at depth 1, while the nodes still sleep.
    const ONE_BY_ONE: [(u64, Awaited); 2] = [(350, Member), (80, Client)];

    #[test]
    fn a_thread_begins_to_spin_for_one_client_though_all_the_others_sleep() {
        assert!(share_spun(SPIN_US, SOURCES, &ONE_BY_ONE) > 0.99);
    }

    #[test]
    fn a_hiccup_does_not_end_the_spinning() {
        let waits = [&ONE_BY_ONE.repeat(25)[..], &[(SPIN_US as u64 + 1, Member)]].concat();
        assert!(share_spun(SPIN_US, 2, &waits) > 0.98);
    }

    #[test]
    fn a_client_that_asks_at_its_own_pace_is_slept_for() {
        let waits = [ONE_BY_ONE, ONE_BY_ONE, ONE_BY_ONE, [(350, Member), (300, Client)]].concat();
        assert_eq!(share_spun(SPIN_US, 2, &waits), 0.0);
    }

    #[test]
    fn a_pause_costs_one_spin_and_the_timers_of_an_idle_thread_cost_none() {
        let mut history = History::new(Duration::from_micros(SPIN_US.into()));
        (0..1000).for_each(|_| history.note_wait(Duration::ZERO, Member, [1].into_iter()));
        assert!(!history.spin(Member).is_zero());
        history.note_wait(baton_proto::limits::HEARTBEAT_INTERVAL, Member, [].into_iter());
        (0..1000).for_each(|_| history.note_wait(Duration::ZERO, Member, [].into_iter()));
        assert!(history.spin(Member).is_zero());
    }

    #[test]
    fn a_thread_that_serves_many_sleeps_however_short_its_waits() {
        assert_eq!(share_spun(SPIN_US, SOURCES + 1, &ONE_BY_ONE), 0.0);
    }

    #[test]
    fn a_client_of_a_busy_shard_is_slept_for() {
        assert_eq!(share_spun(SPIN_US, 2, &[(350, BusyMember), (80, Client)]), 0.0);
    }

    #[test]
    fn spinning_can_be_turned_off() {
        assert_eq!(share_spun(0, 2, &[(0, Member), (50, Client)]), 0.0);
    }
}
