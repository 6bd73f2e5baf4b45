//! The first requests of a block device that has lost a connection with writes in flight.
//!
//! The kernel resends each of those when its own timer ends, behind newer requests. Its writer may be dead by then,
//! and it must not land on what that one's successor has written. So all requests wait until the last has come.
//!
//! A resent request looks like a new one. But it was counted as in flight all along, and a new one adds to that count.
//! So the count tells them apart, unless both kinds come at the same moment.

use std::time::Duration;

use baton_proto::Time;
use bytes::Bytes;
use rustix::event::PollFlags;
use tracing::warn;

use super::{Client, Intake, Phase, socket_reports};
use crate::devices::Index;
use crate::nbd::{Errno, Request};

/// The count is a little ahead of a new request, and behind a resent one. It is believed once neither it nor the
/// requests have changed for this long.
pub const SETTLING_TIME: Duration = Duration::from_millis(50);
/// Longer than the kernel's default timer.
const WAIT_MAX: Duration = Duration::from_secs(40);
/// A request that has left the count, and has not come by then, has ended in some other way.
const RETURN_TIME_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Age {
    Resent,
    Unknown,
    New,
}

pub struct Resends {
    device: Index,
    since: Time,
    requests: Vec<(Age, Request, Bytes)>,
    /// How many of those have been given their ages, and how many were then still to be resent.
    judged: usize,
    due: usize,
    /// How many had come, and were in flight, at the last look.
    seen: Option<(usize, usize)>,
}

impl Resends {
    /// `in_flight` is the device's count while it has no connection.
    pub fn new(now: Time, device: Index, in_flight: usize) -> Self {
        Self { device, since: now, requests: Vec::new(), judged: 0, due: in_flight, seen: None }
    }

    pub fn take(&mut self, request: Request, data: Bytes) {
        self.requests.push((Age::Unknown, request, data));
    }

    /// Call it at intervals of [`SETTLING_TIME`], with the count unless more input is at hand. Says whether all have come.
    fn look(&mut self, now: Time, in_flight: Option<usize>) -> bool {
        let seen = in_flight.map(|it| (self.requests.len(), it));
        let is_settled = std::mem::replace(&mut self.seen, seen) == seen;
        if let Some((come, in_flight)) = seen.filter(|_| is_settled) {
            let (due, batch) = (in_flight.saturating_sub(come), &mut self.requests[self.judged..]);
            let age = match self.due.checked_sub(due) {
                Some(0) => Age::New,
                Some(resent) if resent == batch.len() => Age::Resent,
                _ => Age::Unknown,
            };
            // One that has left the count and has not come is about to, and may not pass for a new one.
            let is_on_its_way = self.due > due + batch.len() || due > self.due;
            if !is_on_its_way {
                batch.iter_mut().for_each(|it| it.0 = age);
                (self.judged, self.due) = (come, due);
            }
            if due == 0 && (!is_on_its_way || now - self.since >= RETURN_TIME_MAX) {
                return true;
            }
        }
        now - self.since >= WAIT_MAX
    }

    /// In the order in which they are to be carried out. Two writes that overlap, and whose order is unknown, have
    /// no data and must fail: neither has been acknowledged, so nothing is lost.
    fn into_order(mut self) -> Vec<(Request, Option<Bytes>)> {
        self.requests.sort_by_key(|it| it.0);
        let is_ordered = |one, other| {
            matches!((one, other), (Age::Resent | Age::New, Age::New) | (Age::New, Age::Resent))
        };
        let decide = |(index, (age, request, data)): (usize, &(Age, Request, Bytes))| {
            let mut others =
                self.requests.iter().enumerate().filter(|it| it.0 != index).map(|it| it.1);
            let is_in_doubt =
                others.any(|it| it.1.collides_with(request) && !is_ordered(*age, it.0));
            (*request, (!is_in_doubt).then(|| data.clone()))
        };
        self.requests.iter().enumerate().map(decide).collect()
    }
}

impl Client {
    /// Says whether the wait is over, and the requests are taken.
    pub fn look_at_resends(&mut self, now: Time, intake: &mut impl Intake) -> bool {
        let Phase::Transmission(terms) = self.phase else { return false };
        let has_input = self.has_input()
            || self.receiving.is_some()
            || socket_reports(&self.stream, PollFlags::IN);
        let is_over = |it: &mut Box<Resends>| {
            let in_flight = it.device.in_flight().ok().filter(|_| !has_input);
            it.look(now, in_flight.map(|[reads, writes]| reads + writes))
        };
        let Some(resends) = self.resends.take_if(is_over) else { return false };
        for (request, data) in resends.into_order() {
            if let Some(data) = data {
                intake.take(&terms, request, data);
            } else {
                let (generation, offset) = (self.generation, request.offset);
                warn!(%generation, offset, "failing a write that overlaps another: a crash has lost their order");
                self.reply(&request, Err(Errno::Io));
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use baton_core::agent::Io;

    use super::*;

    /// Each step is the blocks that are written, and then the count. Returns each write's place among them, and whether it goes.
    fn order(in_flight: usize, steps: &[(&[u64], usize)]) -> Vec<(u64, bool)> {
        let (mut resends, mut cookies) = (Resends::new(Time(0), Index::default(), in_flight), 0..);
        for (number, (blocks, in_flight)) in steps.iter().enumerate() {
            for block in *blocks {
                let write = Io::Write { offset: block * 512, data: vec![0; 512].into() };
                resends.take(Request::of_ring(cookies.next().unwrap(), &write), Bytes::new());
            }
            assert!(!resends.look(Time(0), Some(*in_flight)));
            assert_eq!(resends.look(Time(0), Some(*in_flight)), number == steps.len() - 1);
        }
        resends.into_order().iter().map(|(it, data)| (it.cookie(), data.is_some())).collect()
    }

    /// L918.
    #[test]
    fn a_resent_write_goes_before_a_new_one_that_has_overtaken_it() {
        assert_eq!(order(1, &[(&[7, 7], 3), (&[7], 3)]), [(2, true), (0, true), (1, true)]);
    }

    #[test]
    fn writes_that_overlap_fail_if_their_order_is_unknown() {
        assert_eq!(order(1, &[(&[7, 8, 7], 3)]), [(0, false), (1, true), (2, false)]);
        assert_eq!(order(2, &[(&[7], 2), (&[7], 2)]), [(0, false), (1, false)]);
    }

    /// The kernel has taken the old write out of the count, and stalls before it sends that. A new one comes.
    #[test]
    fn a_new_write_does_not_pass_for_one_whose_resend_has_stalled() {
        baton_known_bug::known_bug!("L918" fails with "the old write is yet to come");
        let mut resends = Resends::new(Time(0), Index::default(), 1);
        let write = Io::Write { offset: 0, data: vec![0; 512].into() };
        resends.take(Request::of_ring(0, &write), Bytes::new());
        assert!((0..2).all(|_| !resends.look(Time(0), Some(1))), "the old write is yet to come");
    }

    #[test]
    fn a_write_that_is_slow_on_its_way_back_is_waited_for() {
        assert_eq!(order(1, &[(&[7], 2), (&[], 1), (&[7], 2)]), [(1, true), (0, true)]);
    }
}
