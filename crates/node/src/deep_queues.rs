//! Tells from a shard's messages whether it serves a disk that has many requests in flight.
//!
//! QEMU keeps at most 16 in flight on a disk. One that is near that gets its depth divided by the
//! latency, and the rest queues in its guest. So every wait on its way costs it throughput.
//!
//! On a shard that is short of CPU, what such a disk gains its neighbours lose. So there only a burst counts.

use std::time::Duration;

use baton_proto::peer::{Body, Envelope, PeerMessage};
use baton_proto::{Message, Time, VolumeId};

/// A shard sees only about half of a disk's requests at a time. The rest are on their way to or from it.
const DEEP: u64 = 6;
/// Such a disk shows itself again within this.
const MEMORY: Duration = Duration::from_millis(10);
/// The longest burst. As much time without one earns the next.
const BURST_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct DeepQueues {
    seen_until: Time,
    /// The latest requests: their turn, their volume, and how many came in a row.
    run: Option<(Time, VolumeId, u64)>,
    /// The time for which deep queues have kept others waiting, less that for which they have not.
    excess: Duration,
    turned_at: Time,
}

impl DeepQueues {
    /// Takes in a message that the shard receives or sends, in the turn that began `now`.
    #[inline]
    pub fn note(&mut self, now: Time, message: &Message) {
        let depth = match message {
            Message::Request(request) => {
                let run = self.run.filter(|it| (it.0, it.1) == (now, request.volume));
                self.run.insert((now, request.volume, run.map_or(1, |it| it.2 + 1))).2
            }
            Message::Peer(PeerMessage::Replica(Envelope {
                body: Body::Append { previous, entries, commit, .. },
                ..
            })) => previous.index.saturating_add(entries.len() as u64).saturating_sub(*commit),
            _ => 0,
        };
        if depth >= DEEP {
            self.seen_until = now + MEMORY;
        }
    }

    pub fn note_turn(&mut self, now: Time, do_others_wait: bool) {
        let span = now - std::mem::replace(&mut self.turned_at, now);
        self.excess = match do_others_wait && now < self.seen_until {
            true => (self.excess + span.min(MEMORY)).min(2 * BURST_MAX),
            false => self.excess.saturating_sub(span),
        };
    }

    pub fn has_any(&self, now: Time) -> bool {
        now < self.seen_until && self.excess < BURST_MAX
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{Epoch, Op, ReplicaId, Request, Stamp};

    use super::*;

    fn request(volume: u64) -> Message {
        let (volume, seen) = (VolumeId(volume), Stamp::default());
        Message::Request(Request {
            tag: 0,
            volume,
            seen,
            relay: false,
            backlog_ms: 0,
            op: Op::Locate,
        })
    }

    fn append(last: u64, commit: u64) -> Message {
        let previous = Stamp { index: last, ..Stamp::default() };
        let body = Body::Append { previous, entries: Vec::new(), commit, floor: 0 };
        let (from, to) = (ReplicaId::default(), ReplicaId::default());
        let envelope = Envelope { volume: VolumeId(1), from, to, epoch: Epoch(1), body };
        Message::Peer(PeerMessage::Replica(envelope))
    }

    #[test]
    fn a_target_sees_one_disks_many_requests_in_a_turn_but_not_those_of_many_disks_or_turns() {
        let is_deep = |turn: fn(u64) -> u64, volume: fn(u64) -> u64| {
            let mut queues = DeepQueues::default();
            (0..DEEP).for_each(|nth| queues.note(Time(turn(nth)), &request(volume(nth))));
            queues.has_any(Time(DEEP))
        };
        assert!(is_deep(|_| 1, |_| 1));
        assert!(!is_deep(|nth| nth, |_| 1) && !is_deep(|_| 1, |nth| nth));
    }

    #[test]
    fn a_follower_sees_many_entries_that_are_not_committed_and_soon_forgets_them() {
        let (mut queues, now) = (DeepQueues::default(), Time(1));
        [append(100 + DEEP - 1, 100), append(50, 100)].iter().for_each(|it| queues.note(now, it));
        assert!(!queues.has_any(now));
        queues.note(now, &append(100 + DEEP, 100));
        assert!(queues.has_any(now) && !queues.has_any(now + MEMORY));
    }

    #[test]
    fn a_disk_that_keeps_others_waiting_counts_only_for_a_burst() {
        let (mut queues, mut now) = (DeepQueues::default(), Time(0));
        let mut counts_after = |span: Duration, do_others_wait| {
            for _ in 0..span.as_millis() {
                now = now + Duration::from_millis(1);
                queues.note(now, &append(DEEP, 0));
                queues.note_turn(now, do_others_wait);
            }
            queues.has_any(now)
        };
        assert!(counts_after(5 * BURST_MAX, false) && counts_after(BURST_MAX / 2, true));
        assert!(!counts_after(5 * BURST_MAX, true));
        assert!(counts_after(2 * BURST_MAX, false));
    }
}
