//! Keeps turns short while many volumes read in bulk, as in a boot storm.
//!
//! Each of those volumes is within its [share](super::share). But a turn that began all of their reads
//! would take milliseconds to sum, seal and send them, and a neighbour's write waits out several turns.
//! A read's request is short, so unlike a write it can wait here and be in nobody's way.
//!
//! So only a few long reads are under way at once, and their volumes take turns. Short turns cost the
//! readers, so none waits unless there is both a bulk of long reads and someone to spare.

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::limits::HEARTBEAT_INTERVAL;
use baton_proto::{Time, VolumeId};
use rustc_hash::FxHashSet;

use super::{LARGE_BYTES, REQUEST_COST_BYTES};
use crate::tuning::LASTING;

/// What may be under way at once, while little else is.
const WINDOW_BYTES: usize = 4 * LARGE_BYTES;
/// About what a CPU can sum, seal and send. Long reads begin at this rate however late the drives are.
const CPU_BYTES_PER_US: usize = 1024;
/// The rate from which long reads are a bulk.
const BULK_BYTES_PER_US: usize = CPU_BYTES_PER_US / 8;

#[derive(Default)]
pub struct LongReads {
    /// When those that have begun would be over, at the rate of a bulk.
    bulk_until: Time,
    neighbours_until: Time,
    under_way: Vec<Read>,
    /// What other requests have cost in the latest turn that had any.
    others: (Time, usize),
    waiting: VecDeque<VolumeId>,
    is_waiting: FxHashSet<VolumeId>,
    called: Option<VolumeId>,
}

struct Read {
    volume: VolumeId,
    bytes: usize,
    /// After this it is taken to wait for its drive, and counts no more.
    counts_until: Time,
}

impl LongReads {
    /// The shard serves a write or a short read.
    #[inline]
    pub fn note_other(&mut self, now: Time, bytes: usize) {
        if now < self.bulk_until {
            let so_far = if self.others.0 == now { self.others.1 } else { 0 };
            self.others = (now, so_far + bytes + REQUEST_COST_BYTES);
            if bytes < LARGE_BYTES {
                self.neighbours_until = now + LASTING;
            }
        }
    }

    /// Whether a read may begin now. If not, its volume will be [called](Self::call).
    pub fn admit(&mut self, now: Time, volume: VolumeId, bytes: usize) -> bool {
        if bytes < LARGE_BYTES {
            self.note_other(now, bytes);
            return true;
        }
        let is_next = self.called.take() == Some(volume) || self.waiting.is_empty();
        if !(is_next && self.has_room(now)) {
            if self.is_waiting.insert(volume) {
                self.waiting.push_back(volume);
            }
            return false;
        }
        let span = |bytes_per_us: usize| Duration::from_micros((bytes / bytes_per_us) as u64);
        self.bulk_until =
            (self.bulk_until.max(now) + span(BULK_BYTES_PER_US)).min(now + 2 * HEARTBEAT_INTERVAL);
        if self.bulk_until > now + HEARTBEAT_INTERVAL && now < self.neighbours_until {
            self.under_way.push(Read { volume, bytes, counts_until: now + span(CPU_BYTES_PER_US) });
        }
        true
    }

    #[inline]
    pub fn note_read(&mut self, volume: VolumeId, bytes: usize) {
        if let Some(at) =
            self.under_way.iter().position(|it| (it.volume, it.bytes) == (volume, bytes))
        {
            self.under_way.remove(at);
        }
    }

    /// The next volume that may begin one.
    #[inline]
    pub fn call(&mut self, now: Time) -> Option<VolumeId> {
        let is_due = !self.waiting.is_empty() && self.has_room(now);
        self.called = self.waiting.pop_front_if(|_| is_due);
        self.called.inspect(|volume| _ = self.is_waiting.remove(volume))
    }

    #[inline]
    pub fn poll_timeout(&self) -> Option<Time> {
        self.waiting.front()?;
        Some(self.under_way.iter().map(|it| it.counts_until).min().unwrap_or_default())
    }

    /// Where others make a turn long, the readers get as much of it as those take.
    fn has_room(&mut self, now: Time) -> bool {
        self.under_way.retain(|it| now < it.counts_until);
        let others = if self.others.0 == now { self.others.1 } else { 0 };
        self.under_way.iter().map(|it| it.bytes).sum::<usize>() < WINDOW_BYTES.max(others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ_BYTES: usize = 128 << 10;
    const READERS: u64 = 80;
    const TURN_US: u64 = 128;

    /// Every volume always has a read to begin. Returns those that did in each of the last turns.
    fn storm(writes_per_turn: usize, is_drive_quick: bool) -> Vec<Vec<VolumeId>> {
        let mut reads = LongReads::default();
        let turn = |nth: u64| {
            let (now, mut begun) = (Time(nth * TURN_US), Vec::new());
            (0..writes_per_turn).for_each(|_| reads.note_other(now, 4096));
            begun.extend((0..READERS).map(VolumeId).filter(|&it| reads.admit(now, it, READ_BYTES)));
            while let Some(volume) = reads.call(now) {
                assert!(reads.admit(now, volume, READ_BYTES));
                begun.push(volume);
            }
            assert!(reads.poll_timeout().is_none_or(|at| at > now));
            begun.iter().filter(|_| is_drive_quick).for_each(|&it| reads.note_read(it, READ_BYTES));
            begun
        };
        Vec::from_iter((0..2 * READERS).map(turn)).split_off(READERS as usize)
    }

    #[test]
    fn beside_a_writer_a_turn_begins_one_long_read_and_every_volume_has_its_turn() {
        let turns = storm(1, true);
        assert!(turns.iter().all(|begun| begun.len() == 1));
        assert_eq!(FxHashSet::from_iter(turns.concat()).len() as u64, READERS);
    }

    #[test]
    fn readers_that_are_alone_never_wait() {
        assert!(storm(0, true).iter().all(|begun| begun.len() as u64 == READERS));
    }

    #[test]
    fn many_writers_leave_the_readers_half_of_each_turn() {
        let writes = 10 * READ_BYTES / (4096 + REQUEST_COST_BYTES);
        assert!(storm(writes, true).iter().all(|begun| begun.len() == 10));
    }

    #[test]
    fn reads_that_a_drive_holds_keep_no_other_waiting_for_long() {
        let bytes = storm(1, false).concat().len() * READ_BYTES;
        assert!(bytes >= (READERS * TURN_US) as usize * CPU_BYTES_PER_US);
    }

    #[test]
    fn a_burst_passes_whole() {
        let mut reads = LongReads::default();
        for volume in (0..32).map(VolumeId) {
            assert!(reads.admit(Time(0), volume, READ_BYTES) && reads.admit(Time(0), volume, 4096));
        }
    }
}
