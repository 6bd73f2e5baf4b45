//! A disk's flow control: how much it takes from its clients, and when it may start the next piece.

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::Time;
use baton_proto::admin::Limits;

use super::backlog::Backlog;
use super::order::Stalled;
use super::{Errand, Queue, micros};
use crate::agent::job::{JobKey, Jobs};
use crate::agent::lately::Lately;
use crate::agent::limits::{AGENT_WINDOW_BYTES, FLIGHTS_MIN, PACED_WAIT_MAX};
use crate::agent::limits::{PIECE_BYTES, REQUEST_BYTES, VM_QUEUE_DEPTH};
use crate::agent::pace::Pace;
use crate::agent::{Context, Io, earliest};
use crate::flow::RateLimit;

pub struct Flow {
    limit: RateLimit,
    limits_version: u64,
    /// Jobs that wait for the rate limit, and have yet to be cut into pieces.
    throttled: VecDeque<JobKey>,
    /// When the limit last left some of those waiting, if it still does; and for how long it had until then.
    throttled_at: Option<Time>,
    throttled_us: Lately<u32>,
    /// How many reads and writes have been answered, and their microseconds in flight.
    flown: Lately<(u64, u64)>,
    backlog: Backlog,
    pace: Pace,
    /// Its part of the agent's window.
    charged_bytes: u64,
}

/// The work that a disk has, which is all that flow control judges by.
#[derive(Clone, Copy)]
pub struct Load<'a> {
    pub jobs: &'a Jobs,
    pub queue: &'a Queue,
    /// The pieces that have yet to be started.
    pub unsent: usize,
    pub stalled: Stalled,
    /// A zeroing is under way, whose pieces pay the limit one by one.
    pub is_zeroing: bool,
}

impl Flow {
    pub fn new(now: Time) -> Self {
        Self {
            limit: RateLimit::default(),
            limits_version: 0,
            throttled: VecDeque::new(),
            throttled_at: None,
            throttled_us: Lately::default(),
            flown: Lately::default(),
            backlog: Backlog::new(now),
            pace: Pace::default(),
            charged_bytes: 0,
        }
    }

    /// With their version.
    pub fn limits(&self) -> (Limits, u64) {
        (self.limit.limits(), self.limits_version)
    }

    /// Unless it has later ones.
    pub fn set_limits(&mut self, limits: Limits, version: u64) {
        if version >= self.limits_version {
            self.limits_version = version;
            self.limit.set_limits(limits);
        }
    }

    pub fn lift_limits(&mut self) {
        self.limit.set_limits(Limits::default());
    }

    pub fn waive_limits(&mut self, is_waived: bool) {
        self.limit.waive(is_waived);
    }

    /// Takes a new job, which waits here until it is [admitted](Self::admit).
    pub fn take(&mut self, cx: &mut Context, job: JobKey, data_bytes: u64) {
        self.throttled.push_back(job);
        self.charge(cx, self.charged_bytes + REQUEST_BYTES + data_bytes.min(PIECE_BYTES));
    }

    pub fn cancel(&mut self, job: JobKey) {
        self.throttled.retain(|its| *its != job);
    }

    /// The next job that the rate limit allows. Call it until there is none.
    pub fn admit(&mut self, now: Time, jobs: &Jobs) -> Option<JobKey> {
        let Some(job) = self.throttled.pop_front_if(|_| self.limit.ready_at() <= now) else {
            if self.throttled_at.is_some() || !self.throttled.is_empty() {
                self.time_throttling(now);
            }
            return None;
        };
        let moves_data = matches!(jobs[job].io, Io::Read { .. } | Io::Write { .. });
        self.limit.charge(now, if moves_data { jobs[job].data_bytes } else { 0 });
        Some(job)
    }

    /// When the rate limit will allow the next job, if one is waiting.
    pub fn admits_at(&self) -> Option<Time> {
        self.throttled.front().map(|_| self.limit.ready_at())
    }

    pub fn allows_zeros(&self, now: Time) -> bool {
        self.limit.piece_ready_at() <= now
    }

    pub fn charge_zeros(&mut self, now: Time, bytes: u64) {
        self.limit.charge_piece(now, bytes, !self.throttled.is_empty());
    }

    /// A disk may hold at most half as much as the agent's window still has free. So busy disks get
    /// equal shares. Nor may a disk take more than it has credit for, and as much again. One
    /// that is paced takes enough to show whether its VM's queue is longer than the pace allows for.
    pub fn is_full(&self, cx: &Context, load: Load) -> bool {
        self.is_full_unless(cx, load, |unsent| unsent == 0 && load.queue.has_turn(cx.now))
    }

    pub fn may_start(&self, cx: &Context, load: Load) -> bool {
        if cx.shortage.interval().is_none() {
            return load.queue.has_room(cx.now);
        }
        if self.pace.next_at() <= cx.now {
            return load.queue.has_room_for_a_queue() || load.queue.has_room(cx.now);
        }
        // The pace is meant for one queue. Whatever waits beyond that goes as the disk's credit allows.
        load.unsent > VM_QUEUE_DEPTH && load.queue.has_room(cx.now)
    }

    /// A disk that has waited long enough, as a large request soon has, goes on at once.
    pub fn note_start(&mut self, cx: &Context, jobs: &Jobs) {
        if self.pace.next_at() <= cx.now {
            let is_old = || jobs.oldest_issued_at().is_some_and(|at| cx.now - at >= PACED_WAIT_MAX);
            let interval = cx.shortage.interval().filter(|_| !is_old());
            self.pace.note_start(cx.now, interval.unwrap_or_default());
        }
    }

    pub fn backlog_empty_at(&self) -> Time {
        self.backlog.empty_at()
    }

    /// A read or a write has been answered.
    pub fn note_answer(&mut self, now: Time, flown_us: u64) {
        self.pace.note_answer(now);
        let (count, sum_us) = self.flown.current(now);
        (*count, *sum_us) = (*count + 1, *sum_us + flown_us);
    }

    /// Call once all has been started that may be. Says when more may be.
    ///
    /// The window is charged for what a disk has in flight, and as much again. What waits for a
    /// majority, a rate limit or a switch is in nobody's way, and nor is the rest of one long request.
    pub fn end_turn(&mut self, cx: &mut Context, load: Load) -> Option<Time> {
        let bytes = load.jobs.queued_bytes().min(2 * load.queue.flight_bytes());
        self.charge(cx, if load.queue.is_stuck(cx.now) { 0 } else { bytes });
        self.backlog.note(cx.now, self.is_full_unless(cx, load, |_| false));
        let paced_until = Some(self.pace.next_at()).filter(|&at| load.unsent > 0 && at > cx.now);
        earliest(paced_until, self.zeros_throttled_until(cx.now, load))
    }

    /// Since when the VM has had requests waiting.
    pub fn backlogged_since(&self, load: Load) -> Time {
        match load.queue.flights().next().map(|it| &it.errand) {
            Some(&Errand::Write(job, _)) => self.backlog.empty_at().min(load.jobs[job].issued_at),
            _ => self.backlog.empty_at(),
        }
    }

    /// How long its VM's oldest request may have waited. `None` if the disk is idle or stuck, or waits
    /// for its own limit.
    pub fn queue_wait(&self, now: Time, load: Load) -> Option<Duration> {
        let is_held = self.limit.limits() != Limits::default()
            && (!self.throttled.is_empty() || self.zeros_throttled_until(now, load).is_some());
        let since = self.pace.queued_since(now).filter(|_| !is_held)?;
        Some(now - since.max(self.backlog.empty_at().min(load.jobs.oldest_issued_at()?)))
    }

    pub fn throttled_lately(&self, now: Time) -> Duration {
        let counted = self.throttled_us.parts(now).map(|&us| Duration::from_micros(us.into()));
        counted.chain(self.throttled_at.map(|at| now - at)).sum()
    }

    /// The mean of late, with what is still in flight.
    pub fn round_trip_us(&self, now: Time, queue: &Queue) -> u32 {
        let unanswered = queue.flights().filter_map(|it| Some((1, it.age_us(now)?)));
        let flights = self.flown.parts(now).copied().chain(unanswered);
        let (count, sum_us) = flights.fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        (sum_us / count.max(1)).try_into().unwrap_or(u32::MAX)
    }

    pub fn shrink(&mut self) {
        self.throttled.shrink_to_fit();
    }

    pub fn close(&mut self, cx: &mut Context) {
        self.charge(cx, 0);
    }

    /// `has_use` says whether it could send one more request at once, given how many are unsent.
    fn is_full_unless(&self, cx: &Context, load: Load, has_use: impl Fn(usize) -> bool) -> bool {
        let Load { jobs, queue, stalled, .. } = load;
        let share = AGENT_WINDOW_BYTES.saturating_sub(cx.charged_bytes) / 2;
        let room = 2 * queue.credit_bytes(cx.now) + queue.held_bytes() + stalled.window_bytes;
        let taken = jobs.taken_bytes();
        let unsent = (self.throttled.len() + load.unsent).saturating_sub(stalled.unsent);
        if cx.shortage.interval().is_some() {
            return taken > share
                || (unsent >= VM_QUEUE_DEPTH + FLIGHTS_MIN && jobs.count() >= FLIGHTS_MIN);
        }
        taken > share || (taken > room && jobs.count() >= FLIGHTS_MIN && !has_use(unsent))
    }

    /// When the limit will allow more zeros, if they are waiting for it.
    fn zeros_throttled_until(&self, now: Time, load: Load) -> Option<Time> {
        load.is_zeroing.then(|| self.limit.piece_ready_at()).filter(|&at| at > now)
    }

    fn charge(&mut self, cx: &mut Context, bytes: u64) {
        cx.charged_bytes = cx.charged_bytes - self.charged_bytes + bytes;
        self.charged_bytes = bytes;
    }

    #[cold]
    fn time_throttling(&mut self, now: Time) {
        let more_us = self.throttled_at.map_or(0, |at| micros(now - at));
        let sum_us = self.throttled_us.current(now);
        *sum_us = sum_us.saturating_add(more_us);
        self.throttled_at = self.throttled.front().map(|_| now);
    }
}
