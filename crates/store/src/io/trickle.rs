//! Reads that go to each drive one at a time, so that a commit stands behind one of them at most.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_proto::Time;

use crate::layout::DriveId;

/// The longest that one is held back. A drive that is slow to answer then gets them side by side.
const HOLD_MAX: Duration = Duration::from_millis(20);

pub struct Trickle<T> {
    lanes: BTreeMap<DriveId, Lane<T>>,
}

struct Lane<T> {
    in_flight: usize,
    /// Each with the time at which it goes in any case.
    held: VecDeque<(Time, T)>,
}

impl<T> Default for Trickle<T> {
    fn default() -> Self {
        Self { lanes: BTreeMap::new() }
    }
}

impl<T> Trickle<T> {
    pub fn push(&mut self, now: Time, drive: DriveId, read: T) {
        let lane = self.lanes.entry(drive).or_insert(Lane { in_flight: 0, held: VecDeque::new() });
        lane.held.push_back((now + HOLD_MAX, read));
    }

    /// One that may go now. Its end must be [told](Self::finish).
    pub fn pop(&mut self, now: Time) -> Option<T> {
        self.lanes.values_mut().find_map(|Lane { in_flight, held }| {
            let (_, read) = held.pop_front_if(|(until, _)| *in_flight == 0 || *until <= now)?;
            *in_flight += 1;
            Some(read)
        })
    }

    pub fn finish(&mut self, drive: DriveId) {
        self.lanes.get_mut(&drive).expect("it has a read in flight").in_flight -= 1;
        self.lanes.retain(|_, lane| lane.in_flight + lane.held.len() > 0);
    }

    pub fn timeout(&self) -> Option<Time> {
        self.lanes.values().filter_map(|lane| Some(lane.held.front()?.0)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_drive_gets_one_read_at_a_time_unless_it_is_slow_to_answer() {
        let (mut trickle, [a, b]) = (Trickle::default(), [1, 2].map(DriveId));
        let released =
            |it: &mut Trickle<u8>, now| Vec::from_iter(std::iter::from_fn(|| it.pop(now)));
        [a, a, a, a, b].into_iter().zip(0..).for_each(|(it, read)| trickle.push(Time(0), it, read));
        assert_eq!(released(&mut trickle, Time(0)), [0, 4]);
        trickle.finish(a);
        assert_eq!(released(&mut trickle, Time(1)), [1]);
        let timeout = trickle.timeout().unwrap();
        assert_eq!((released(&mut trickle, timeout), trickle.timeout()), (vec![2, 3], None));
    }
}
