//! Shares out a host's link or CPU by requests, while there is too little for the host's VMs.
//!
//! TCP shares a link by connection, and a disk's credit follows the rate that it has had. Neither
//! evens out the waits in the VMs' queues, each of which holds so many requests, whatever their size.
//! So once some VM's queue has stood for long, and many paths are slow or the agent's own turns come
//! late, no disk starts requests more than twice as often as the slowest has them answered. That
//! leaves the link to the slow ones, which may send a whole queue whatever their credit.
//!
//! The pace is no slower than the link's own queue and the agent's own lateness call for.

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::{HEARTBEAT_INTERVAL, SILENCE};

use super::limits::{DETOUR_WAIT_MAX, PACED_WAIT_IN_QUEUES, PACED_WAIT_MAX, VM_QUEUE_DEPTH};
use super::paths::Paths;
use crate::tuning::{FETCH_TIME, STUCK_AFTER};

/// The agent's verdict on its own link and CPU.
#[derive(Default)]
pub struct Shortage {
    weighed_at: Time,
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

    /// `waits` has the age of each VM's queue.
    pub fn weigh(&mut self, now: Time, paths: &Paths, waits: impl Iterator<Item = Duration>) {
        if now - self.weighed_at < HEARTBEAT_INTERVAL {
            return;
        }
        self.weighed_at = now;
        let is_link_slow = paths.are_many_slow(now);
        self.patience = match is_link_slow {
            true => (2 * paths.longest_mended(now)).clamp(FETCH_TIME, DETOUR_WAIT_MAX),
            false => Duration::ZERO,
        };
        let is_short = is_link_slow || now < self.starved_until;
        let longest = is_short.then(|| waits.max()).flatten().filter(|&wait| wait >= FETCH_TIME);
        // The slowest may be waiting for its own drives, and then gains nothing from the others' delay.
        let lateness = if now < self.starved_until { self.lateness } else { Duration::ZERO };
        let most = (PACED_WAIT_IN_QUEUES * paths.shared_queue(now) + lateness).min(PACED_WAIT_MAX);
        self.interval = longest.map(|wait| (wait / 2).min(most) / VM_QUEUE_DEPTH as u32);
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
