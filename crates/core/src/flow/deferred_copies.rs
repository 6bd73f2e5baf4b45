//! Deferred copies: a write's third copy waits for company.
//!
//! A small write costs mostly its packets, wake-ups and flushes, and a majority needs only two of its
//! three copies. So while all is prompt, a target sends it to one follower. The other gets it with the
//! next append that takes that path, and shares that one's packet, flush and acknowledgement. It gets
//! it at once if the first two copies take longer than they usually do.

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::{Index, Time, VolumeId};

use super::credit::QUEUED;
use super::queue::LARGE_BYTES;
use super::scheduler::PathId;

/// After this long a third copy goes alone, in the next turn. It sets no timer, so that may be a heartbeat's.
const LINGER: Duration = QUEUED.checked_div(2).unwrap();
/// The most that waits for one path. The append that it joins takes that much longer.
const QUEUE_BYTES_MAX: usize = 2 * LARGE_BYTES;
/// The most writes that are on their way to a commit without their third copies.
const HEDGES_MAX: usize = 64;

#[derive(Default)]
pub struct DeferredCopies {
    /// By path.
    queues: Vec<SendQueue>,
    /// The send queues that have any, with since when, oldest first.
    lingering: VecDeque<(Time, PathId)>,
    hedges: Vec<Hedge>,
    due: Vec<(VolumeId, PathId)>,
}

#[derive(Default)]
struct SendQueue {
    volumes: Vec<VolumeId>,
    bytes: usize,
    /// When an append last took the path.
    used_at: Time,
}

/// Unless the entry is committed by then, its third copy is sent.
pub struct Hedge {
    pub at: Time,
    pub volume: VolumeId,
    pub index: Index,
    pub path: PathId,
}

impl DeferredCopies {
    /// Whether a copy on this path would go with an append of this turn.
    pub fn has_company(&self, now: Time, path: PathId) -> bool {
        self.queues.get(path.index()).is_some_and(|queue| queue.used_at == now)
    }

    /// How much an append on this path would take along.
    pub fn waiting_bytes(&self, path: PathId) -> usize {
        self.queues.get(path.index()).map_or(0, |queue| queue.bytes)
    }

    /// Returns whether that many more bytes may wait for the hedge's path.
    pub fn try_hold(&mut self, now: Time, hedge: Hedge, bytes: usize) -> bool {
        let queue = queue(&mut self.queues, hedge.path);
        // On a quiet path it would gain nothing, and lose the quicker of two followers.
        let expects_company = queue.used_at < now && now - queue.used_at < 2 * LINGER;
        if !expects_company
            || self.hedges.len() == HEDGES_MAX
            || queue.bytes + bytes > QUEUE_BYTES_MAX
        {
            return false;
        }
        if queue.volumes.is_empty() {
            self.lingering.push_back((now, hedge.path));
        }
        if !queue.volumes.contains(&hedge.volume) {
            queue.volumes.push(hedge.volume);
        }
        queue.bytes += bytes;
        self.hedges.push(hedge);
        true
    }

    /// An append takes this path, so all that wait for it are due.
    pub fn release(&mut self, now: Time, path: PathId) {
        let queue = queue(&mut self.queues, path);
        (queue.bytes, queue.used_at) = (0, now);
        if !queue.volumes.is_empty() {
            self.due.extend(queue.volumes.drain(..).map(|volume| (volume, path)));
            self.lingering.retain(|(_, other)| *other != path);
            self.hedges.retain(|hedge| hedge.path != path);
        }
    }

    pub fn note_committed(&mut self, volume: VolumeId, index: Index) {
        self.hedges.retain(|hedge| hedge.volume != volume || hedge.index > index);
    }

    /// A volume that must now send what it has held back from a path.
    pub fn pop_due(&mut self, now: Time) -> Option<(VolumeId, PathId)> {
        if self.due.is_empty() {
            let late = self.hedges.iter().find(|hedge| hedge.at <= now).map(|hedge| hedge.path);
            let lonely = self.lingering.front().filter(|(since, _)| *since + LINGER <= now);
            self.release(now, late.or(lonely.map(|(_, path)| *path))?);
        }
        self.due.pop()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.hedges.iter().map(|hedge| hedge.at).min()
    }
}

fn queue(queues: &mut Vec<SendQueue>, path: PathId) -> &mut SendQueue {
    if queues.len() <= path.index() {
        queues.resize_with(path.index() + 1, SendQueue::default);
    }
    &mut queues[path.index()]
}

/// The time within which a path acknowledges nearly all of its writes.
pub struct Promptness {
    nanos: u64,
}

impl Promptness {
    /// On slower paths the time goes to drives and distance, which the quicker of two followers saves.
    const MAX: Duration = Duration::from_millis(2);
    /// One write in this many takes longer.
    const LATE_ONE_IN: u64 = 20;

    pub fn note(&mut self, round_trip: Duration) {
        let step = self.nanos / 8;
        self.nanos = match round_trip > Duration::from_nanos(self.nanos) {
            true => (self.nanos + step).min(2 * Self::MAX.as_nanos() as u64),
            false => self.nanos - step / Self::LATE_ONE_IN,
        };
    }

    /// `None` if the path is too slow for a write to rely on it alone.
    pub fn get(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.nanos)).filter(|time| *time < Self::MAX)
    }
}

impl Default for Promptness {
    fn default() -> Self {
        Self { nanos: Self::MAX.as_nanos() as u64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATH: PathId = PathId::OWN_DRIVE;
    const START: Time = Time(1000);

    fn holding(volumes: &[u64]) -> DeferredCopies {
        let mut copies = DeferredCopies::default();
        copies.release(Time(900), PATH);
        for volume in volumes.iter().map(|&id| VolumeId(id)) {
            let hedge = Hedge { at: Time(1500), volume, index: 9, path: PATH };
            assert!(copies.try_hold(START, hedge, 4096));
        }
        copies
    }

    fn due(copies: &mut DeferredCopies, now: Time) -> usize {
        std::iter::from_fn(|| copies.pop_due(now)).count()
    }

    #[test]
    fn a_write_that_is_late_takes_all_that_wait_along() {
        let mut copies = holding(&[1, 2]);
        copies.note_committed(VolumeId(1), 9);
        copies.note_committed(VolumeId(2), 8);
        assert_eq!((due(&mut copies, Time(1499)), copies.poll_timeout()), (0, Some(Time(1500))));
        assert_eq!((due(&mut copies, Time(1500)), copies.poll_timeout()), (2, None));
    }

    #[test]
    fn a_committed_copy_sets_no_timer_and_goes_with_company_or_at_last_alone() {
        for has_company in [true, false] {
            let mut copies = holding(&[1]);
            copies.note_committed(VolumeId(1), 9);
            assert_eq!((due(&mut copies, Time(2000)), copies.poll_timeout()), (0, None));
            if has_company {
                copies.release(Time(2000), PATH);
            }
            assert_eq!(due(&mut copies, Time(2000)), usize::from(has_company));
            assert_eq!(due(&mut copies, START + LINGER), usize::from(!has_company));
        }
    }

    #[test]
    fn a_path_is_prompt_only_if_nearly_all_of_its_writes_are() {
        let promptness = |slow_one_in: u64| {
            let mut it = Promptness::default();
            let micros = (1..5000).map(|nth| if nth % slow_one_in == 0 { 8000 } else { 300 });
            micros.for_each(|micros| it.note(Duration::from_micros(micros)));
            it.get().map(|time| time.as_micros())
        };
        assert!(matches!(promptness(100), Some(280..400)));
        assert_eq!(promptness(10), None);
    }
}
