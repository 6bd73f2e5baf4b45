//! Which of a shard's replicas fetches an extent next.
//!
//! This sets no pace. A fetch waits at its source, in the queue of the path that the patch will
//! take, and gets what writes leave of that path.

use std::collections::VecDeque;

use baton_proto::VolumeId;
use baton_proto::limits::REPLICAS;

/// How many extents one volume fetches at once. Each may come to hold its size in memory.
pub const FETCHES_PER_VOLUME: usize = 8;
/// The same for a shard. A few volumes go at once, so that one slow source doesn't hold up the rest.
pub const FETCHES_PER_SHARD: usize = 3 * FETCHES_PER_VOLUME;

#[derive(Default)]
pub struct Repairs {
    /// By how many other copies they have in reach.
    waiting: [VecDeque<VolumeId>; REPLICAS + 1],
    running: usize,
    /// Since the pace was last taken.
    repaired: u32,
    per_report: u32,
}

impl Repairs {
    /// One that `has_begun` is finished before another with as many copies is begun.
    pub fn push(&mut self, volume: VolumeId, copies: usize, has_begun: bool) {
        let waiting = &mut self.waiting[copies.min(REPLICAS)];
        if has_begun { waiting.push_front(volume) } else { waiting.push_back(volume) }
    }

    pub fn may_start(&self) -> bool {
        self.running < FETCHES_PER_SHARD && self.waiting.iter().any(|waiting| !waiting.is_empty())
    }

    /// The volume with the fewest copies, if there is room for another fetch.
    pub fn pop(&mut self) -> Option<VolumeId> {
        let has_room = self.running < FETCHES_PER_SHARD;
        self.waiting.iter_mut().filter(|_| has_room).find_map(VecDeque::pop_front)
    }

    pub fn note_started(&mut self) {
        self.running += 1;
    }

    pub fn note_ended(&mut self, count: usize) {
        self.running -= count;
    }

    pub fn note_repaired(&mut self) {
        self.repaired += 1;
    }

    /// Called for each report. Returns how many extents were repaired for one, over the last few.
    pub fn take_pace(&mut self) -> u32 {
        let latest = std::mem::take(&mut self.repaired);
        self.per_report =
            if self.per_report == 0 { latest } else { self.per_report.midpoint(latest) };
        self.per_report
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fewest_copies_go_first_and_then_what_has_begun() {
        let mut repairs = Repairs::default();
        for (volume, copies, has_begun) in [(1, 2, false), (2, 2, true), (3, 1, false)] {
            repairs.push(VolumeId(volume), copies, has_begun);
        }
        (0..FETCHES_PER_SHARD).for_each(|_| repairs.note_started());
        assert!(!repairs.may_start() && repairs.pop().is_none());
        repairs.note_ended(1);
        assert!(std::iter::from_fn(|| repairs.pop()).eq([3, 2, 1].map(VolumeId)));
    }
}
