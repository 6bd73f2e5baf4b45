//! How a thread waits for its descriptors.
//!
//! Waking a thread that sleeps costs both it and the waker tens of microseconds, and a write wakes six.
//! A client that waits for each answer before it asks again is slowed by all of those. So a thread that
//! serves one such client spins through its waits. It knows that load by its waits, which are nearly
//! all short, and by its disks, which are few and each soon heard from again. Any other load would burn
//! a core for little, so the thread then sleeps. See journal/spinning.md.

use std::io::{self, ErrorKind};
use std::time::Duration;

use baton_proto::{Time, VolumeId};
use mio::{Events, Poll, Registry};

use crate::{NEVER, now, until};

/// The default for the longest spin. It must outlast a round trip between threads that still sleep,
/// or none of them would ever begin.
const SPIN_US: u16 = 600;
/// The disks of one client, such as a database's tables and its log.
const DISKS: usize = 2;
/// A thread spins while it has about this many [hits](Verdict::Hit) for each miss, or more.
const MISS_COST: u32 = 8;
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

    /// This turn has a message of that disk's I/O.
    #[inline]
    pub fn note_disk(&mut self, disk: VolumeId) {
        self.history.note_disk(disk);
    }

    /// This turn has included one of another event loop, whose descriptors this one waits for.
    pub fn note_guest(&mut self, guest: &Self) {
        self.history.verdict = self.history.verdict.max(guest.history.verdict);
    }

    /// Returns once there are events, or the deadline has passed.
    pub fn wait(
        &mut self,
        events: &mut Events,
        deadline: Time,
        awaited: Awaited,
    ) -> io::Result<()> {
        let began = now();
        self.history.end_turn(began);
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
                    self.history.note_wait(began, time, awaited);
                    return result;
                }
            }
        }
    }
}

/// What a wait and the turn after it say of the load. The last that applies counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    /// Heartbeats, drives and background work say nothing of the clients.
    Nothing,
    /// A recent disk was heard from again within the longest spin.
    Hit,
    /// The wait was long, or another disk was heard from. So was one whose own wait was long: several deep
    /// queues take turns at their agent, and keep a shard's waits short though none of them waits for it.
    Miss,
    Pause,
}

/// Decides whether to spin, from the turns so far.
struct History {
    spin_max: Duration,
    /// It rises by one for each hit, and falls for each miss.
    score: u32,
    /// The latest first, each with the end of its last turn. That is [`NEVER`] during the turn.
    disks: [Option<(VolumeId, Time)>; DISKS],
    /// When this turn began, and what it has shown so far.
    woke_at: Time,
    verdict: Verdict,
}

impl History {
    fn new(spin_max: Duration) -> Self {
        let (disks, verdict) = ([None; DISKS], Verdict::Nothing);
        Self { spin_max, score: 0, disks, woke_at: Time(0), verdict }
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

    fn note_wait(&mut self, began: Time, ended: Time, awaited: Awaited) {
        self.woke_at = ended;
        self.verdict = match ended - began {
            took if took > PAUSE_IN_SPINS * self.spin_max => Verdict::Pause,
            took if took > self.short_wait(awaited) => Verdict::Miss,
            _ => Verdict::Nothing,
        };
    }

    #[inline]
    fn note_disk(&mut self, disk: VolumeId) {
        let at = self.disks.iter().position(|it| it.is_some_and(|it| it.0 == disk));
        // Unless another disk has come between, the thread's waits were this one's.
        let is_prompt = |(_, heard_at)| self.woke_at - heard_at <= self.spin_max;
        let is_hit = at.is_some_and(|at| at == 0 || self.disks[at].is_some_and(is_prompt));
        self.verdict = self.verdict.max(if is_hit { Verdict::Hit } else { Verdict::Miss });
        self.disks.copy_within(..at.unwrap_or(DISKS - 1), 1);
        self.disks[0] = Some((disk, NEVER));
    }

    fn end_turn(&mut self, now: Time) {
        self.disks.iter_mut().flatten().for_each(|(_, at)| *at = now.min(*at));
        self.score = match std::mem::replace(&mut self.verdict, Verdict::Nothing) {
            Verdict::Nothing => self.score,
            Verdict::Hit => (self.score + 1).min(SCORE_MAX),
            Verdict::Miss => self.score.saturating_sub(MISS_COST),
            Verdict::Pause => 0,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::Awaited::{BusyMember, Client, Member};
    use super::*;

    struct Thread {
        history: History,
        now: Time,
    }

    impl Thread {
        fn new(spin_us: u16) -> Self {
            Self { history: History::new(Duration::from_micros(spin_us.into())), now: Time(0) }
        }

        /// A wait, and the turn after it. Returns how long it spun.
        fn turn(&mut self, wait: Duration, awaited: Awaited, disk: Option<u64>) -> Duration {
            let (began, spun) = (self.now, self.history.spin(awaited).min(wait));
            self.now = began + wait;
            self.history.note_wait(began, self.now, awaited);
            disk.into_iter().for_each(|it| self.history.note_disk(VolumeId(it)));
            self.history.end_turn(self.now);
            spun
        }
    }

    /// The share of its waiting that a thread spins, if it has these waits over and over, and the disks
    /// take turns to end them.
    fn share_spun(spin_us: u16, disks: usize, waits_us: &[(u64, Awaited)]) -> f64 {
        let mut thread = Thread::new(spin_us);
        let turns = waits_us.iter().cycle().zip((0..disks as u64).cycle()).take(10_000);
        let spun = turns.map(|(&(wait, awaited), disk)| {
            thread.turn(Duration::from_micros(wait), awaited, Some(disk))
        });
        spun.sum::<Duration>().div_duration_f64(thread.now - Time(0))
    }

    /// An agent's waits at depth 1, while the nodes still sleep.
    const ONE_BY_ONE: [(u64, Awaited); 2] = [(350, Member), (80, Client)];

    #[test]
    fn a_thread_begins_to_spin_for_one_client_though_all_the_others_sleep() {
        assert!((1..=DISKS).all(|disks| share_spun(SPIN_US, disks, &ONE_BY_ONE) > 0.99));
    }

    #[test]
    fn a_hiccup_does_not_end_the_spinning() {
        let waits = [&ONE_BY_ONE.repeat(25)[..], &[(SPIN_US as u64 + 1, Member)]].concat();
        assert!(share_spun(SPIN_US, 1, &waits) > 0.98);
    }

    #[test]
    fn a_client_that_asks_at_its_own_pace_is_slept_for() {
        let waits = [ONE_BY_ONE, ONE_BY_ONE, ONE_BY_ONE, [(350, Member), (300, Client)]].concat();
        assert_eq!(share_spun(SPIN_US, 1, &waits), 0.0);
    }

    #[test]
    fn a_pause_costs_one_spin_and_turns_that_serve_no_disk_cost_none() {
        let mut thread = Thread::new(SPIN_US);
        (0..1000).for_each(|_| _ = thread.turn(Duration::ZERO, Member, Some(1)));
        assert!(!thread.turn(baton_proto::limits::HEARTBEAT_INTERVAL, Member, None).is_zero());
        assert!((0..1000).all(|_| thread.turn(Duration::from_micros(50), Member, None).is_zero()));
    }

    #[test]
    fn a_thread_that_serves_many_disks_sleeps_however_short_its_waits() {
        assert_eq!(share_spun(SPIN_US, DISKS + 1, &[(20, Member)]), 0.0);
    }

    #[test]
    fn disks_whose_long_waits_overlap_are_slept_for() {
        assert_eq!(share_spun(SPIN_US, DISKS, &[(400, Member)]), 0.0);
    }

    #[test]
    fn a_client_of_a_busy_shard_is_slept_for() {
        assert_eq!(share_spun(SPIN_US, 1, &[(350, BusyMember), (80, Client)]), 0.0);
    }

    #[test]
    fn spinning_can_be_turned_off() {
        assert_eq!(share_spun(0, 1, &[(0, Member), (50, Client)]), 0.0);
    }
}
