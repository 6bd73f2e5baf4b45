//! Writes that have been refused with `NoSpaceYet`, and wait for a replica that may have room.
//!
//! A parked job's pieces keep their places in the queue, and have no numbers. So later writes and
//! trims pass them, unless they overlap them. Each refusal costs a new session, so only one job is tried
//! at a time. Once that lands, or there is surely no room, all are sent again.

use std::time::Duration;

use baton_proto::Time;

use super::{Order, Stalled, Write};
use crate::agent::Context;
use crate::agent::job::{Job, Jobs};
use crate::tuning::{AWAY_FOR_GOOD, LASTING};

const RETRY_INTERVAL: Duration = LASTING.checked_div(2).expect("two is not zero");
/// QEMU can neither pause nor migrate a guest while one of its writes is held.
const PARKED_MAX: Duration = AWAY_FOR_GOOD;

/// A disk has one for as long as any of its jobs is parked.
pub struct Parking {
    retry_at: Time,
    /// All unsent writes, since any of them may be behind a parked one.
    pub waiting: Stalled,
}

/// Whether a job that is refused with `NoSpaceYet` may wait any longer.
pub fn may_park(job: &Job, now: Time) -> bool {
    !job.is_orphan && job.first_parked_at.is_none_or(|at| now - at < PARKED_MAX)
}

impl Order {
    /// As [`retry`](Self::retry), but nothing more of its job is sent for now.
    pub fn park(&mut self, cx: &mut Context, jobs: &mut Jobs, write: Write) {
        cx.has_parked = true;
        let job = &mut jobs[write.job];
        job.is_parked = true;
        job.first_parked_at.get_or_insert(cx.now);
        let retry_at = cx.now + RETRY_INTERVAL;
        self.parking.get_or_insert(Parking { retry_at, waiting: Stalled::default() });
        self.retry(write);
    }

    /// When a parked job is next tried, if there is one.
    pub fn unparks_at(&self) -> Option<Time> {
        self.parking.as_ref().map(|it| it.retry_at)
    }

    pub(super) fn review_parking(&mut self, now: Time, jobs: &mut Jobs) {
        let Some(parking) = &mut self.parking else { return };
        if parking.retry_at <= now {
            parking.retry_at = now + RETRY_INTERVAL;
            // A job that is parked again goes to the front, so each has its turn.
            let next = self.writes.iter().map(|it| it.job).rfind(|&job| jobs[job].is_parked);
            for &Write { job, .. } in &self.writes {
                jobs[job].is_parked &= Some(job) != next && may_park(&jobs[job], now);
            }
        }
        parking.waiting = Stalled::of(jobs, self.writes.iter().map(|it| it.job), []);
        self.parking.take_if(|_| !self.writes.iter().any(|it| jobs[it.job].is_parked));
    }

    pub(super) fn unpark_all(&mut self, jobs: &mut Jobs) {
        if self.parking.take().is_some() {
            self.writes.iter().for_each(|write| jobs[write.job].is_parked = false);
        }
    }
}
