//! Shares out a host's link by requests, while there is too little for the host's VMs.
//!
//! TCP shares a link by connection, and a disk's credit follows the rate that it has had. Neither
//! evens out the waits in the VMs' queues, each of which holds so many requests, whatever their size.
//! So once some VM's queue has stood for long, and many paths are slow, no disk starts requests more
//! than twice as often as the slowest has them answered. That leaves the link to the slow ones, which
//! may send a whole queue whatever their credit.
//!
//! The pace is no slower than the difference between the connections' queues calls for.

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::SILENCE;

use super::limits::{DETOUR_WAIT_MAX, PACED_WAIT_IN_QUEUES, PACED_WAIT_MAX, VM_QUEUE_DEPTH};
use super::paths::Paths;
use crate::tuning::{FETCH_TIME, OVERDUE_AFTER, STUCK_AFTER};

/// The agent's verdict on its own link and CPU.
#[derive(Default)]
pub struct Shortage {
    /// Until then the agent counts as starved of CPU.
    starved_until: Time,
    /// How late the turn was that showed it.
    lateness: Duration,
    patience: Duration,
    interval: Option<Duration>,
}

impl Shortage {
    /// A turn that was due at `due` has come.
    pub fn note_turn(&mut self, now: Time, due: Option<Time>) {
        if let Some(due) = due.filter(|&due| due + SILENCE <= now) {
            (self.starved_until, self.lateness) = (now + STUCK_AFTER, now - due);
        }
    }

    /// How late the agent's own turns have lately come.
    pub fn lateness(&self, now: Time) -> Duration {
        if now < self.starved_until { self.lateness } else { Duration::ZERO }
    }

    /// Called once in a heartbeat's interval. `waits` has the age of each VM's queue.
    pub fn weigh(&mut self, now: Time, paths: &Paths, waits: impl Iterator<Item = Duration>) {
        let is_link_slow = paths.are_many_slow(now);
        self.patience = match is_link_slow {
            true => (2 * paths.longest_mended(now)).clamp(FETCH_TIME, DETOUR_WAIT_MAX),
            false => Duration::ZERO,
        };
        let longest = is_link_slow.then(|| waits.max()).flatten();
        // The slowest may be waiting for its own drives, and then gains nothing from the others' delay.
        let most = || (PACED_WAIT_IN_QUEUES * paths.uneven_queue(now)).min(PACED_WAIT_MAX);
        let interval = |wait: Duration| (wait / 2).min(most()) / VM_QUEUE_DEPTH as u32;
        self.interval = longest.filter(|&wait| wait >= OVERDUE_AFTER).map(interval);
    }

    /// How long a stall must last before a detour is taken. On a slow link each path stalls now and
    /// then, and copies would only add to the queue.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// The time between two requests of one disk. `None` while the link will do.
    pub fn interval(&self) -> Option<Duration> {
        self.interval
    }
}

/// One disk's starts and answers.
#[derive(Default)]
pub struct Pace {
    /// The times of as many answers as a VM's queue holds.
    answered_at: VecDeque<Time>,
    next_at: Time,
}

impl Pace {
    /// When the next request may start.
    pub fn next_at(&self) -> Time {
        self.next_at
    }

    /// Turns that were missed are kept, up to a queue's worth. An agent that is itself held up would
    /// otherwise lose them, and then take the longer waits for a reason to go slower still.
    pub fn note_start(&mut self, now: Time, interval: Duration) {
        let earliest = now.saturating_sub(interval * VM_QUEUE_DEPTH as u32);
        self.next_at = self.next_at.max(earliest) + interval;
    }

    pub fn note_answer(&mut self, now: Time) {
        if self.answered_at.len() == VM_QUEUE_DEPTH {
            self.answered_at.pop_front();
        }
        self.answered_at.push_back(now);
    }

    /// When the oldest request of a full queue was issued. `None` if the disk is stuck.
    pub fn queued_since(&self, now: Time) -> Option<Time> {
        self.answered_at.back().filter(|&&last| now - last <= STUCK_AFTER)?;
        self.answered_at.front().copied()
    }
}
