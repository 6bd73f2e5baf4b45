//! How a shard shares its memory and its disk among volumes.

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::peer::Health;
use baton_proto::{Position, ShardId, Time, VolumeId};

use super::bulk::BulkPace;
use super::lane::{Lane, Need};
use super::lanes::Lanes;
use super::peers::{Peers, is_far_slower};
use super::tuning::{
    Memory, PATCH_OVERHEAD_BYTES, REPAIR_BYTES_PER_S, REPAIR_HEAD_START, REPAIR_PEAK_BYTES_PER_S,
    REPAIRS_AT_ONCE, SHARED_FOR,
};

pub struct Budget {
    pub memory: Memory,
    /// Entries that targets here keep for their followers.
    pub log_bytes: usize,
    /// Writes that wait to be admitted, and reads under way.
    pub pending_bytes: usize,
    /// The lane into this shard's own journal. Its line also waits for `log_bytes` to fall.
    pub own_lane: Lane<Position>,
    /// The disk is far slower than the peers', which commit without it. So nothing waits for it.
    pub is_outrun: bool,
    pub lanes: Lanes,
    pub bulk: BulkPace,
    /// Some lane has a line or had one lately, as of the last heartbeat.
    pub is_strained: bool,
    /// Some peer has a jammed lane or a crowded link, as of the last heartbeat.
    pub has_narrow_peer: bool,
    last_written: VolumeId,
    written_at: Time,
    /// Until then, more than one volume counts as writing.
    shared_until: Time,
}

impl Budget {
    pub fn new(memory: Memory) -> Self {
        Self {
            memory,
            log_bytes: 0,
            pending_bytes: 0,
            own_lane: Lane::new(memory.own_window()),
            is_outrun: false,
            lanes: Lanes::new(memory.peer_window()),
            bulk: BulkPace::default(),
            is_strained: false,
            has_narrow_peer: false,
            last_written: VolumeId::default(),
            written_at: Time(0),
            shared_until: Time(0),
        }
    }

    /// Called at each heartbeat.
    pub fn tick(&mut self, now: Time, own: Health, peers: &Peers) {
        let usual = peers.usual_health(own);
        self.is_outrun = is_far_slower(own, usual);
        self.own_lane.tick(now);
        self.lanes.tick(now, peers);
        self.is_strained = self.own_lane.is_strained() || self.lanes.iter().any(Lane::is_strained);
        self.has_narrow_peer = self.lanes.iter().any(Lane::is_jammed) || peers.is_any_crowded();
        self.bulk.tick(now, usual.flush_us);
    }

    pub fn has_log_room(&self) -> bool {
        self.log_bytes < self.memory.target_log_bytes
            && (self.own_lane.has_room(Need::Pressing) || self.is_outrun)
    }

    /// Whether the shard can keep entries for followers that lag.
    pub fn has_laggard_room(&self) -> bool {
        self.log_bytes < self.memory.laggard_log_bytes
    }

    /// Whether volumes that are in line for this peer must slow down to the pace of its lane.
    pub fn is_paced_by(&self, shard: ShardId) -> bool {
        let is_full = |lane: &Lane<_>| lane.is_strained() && !self.has_laggard_room();
        self.lanes.get(shard).is_some_and(|lane| lane.is_jammed() || is_full(lane))
    }

    /// Whether there is room for this much more in requests that are going nowhere.
    pub fn can_spare(&self, bytes: usize) -> bool {
        self.pending_bytes + bytes < self.memory.pending_bytes / 2
    }

    /// Notes that an entry went to the journal, as a target's or a follower's.
    pub fn note_write(&mut self, now: Time, volume: VolumeId) {
        if self.last_written != volume {
            self.shared_until = self.written_at + SHARED_FOR;
        }
        (self.last_written, self.written_at) = (volume, now);
    }

    pub fn is_idle(&self, now: Time) -> bool {
        now - self.written_at > SHARED_FOR
    }

    pub fn volume_window_bytes(&self, now: Time) -> usize {
        if now < self.shared_until {
            self.memory.shared_window_bytes
        } else {
            self.memory.volume_window_bytes
        }
    }
}

/// The pace of background repair. A read that waits for a repair is not subject to it.
#[derive(Default)]
pub struct RepairPace {
    /// Volumes with flaws to go over. The first is finished before the next is begun.
    pub queue: VecDeque<VolumeId>,
    pub running: usize,
    next_at: Time,
    started_at: Time,
    /// The least time between two starts, going by the size of the last patch.
    spacing: Duration,
}

impl RepairPace {
    /// When the next repair may start, if there is one and room for it.
    pub fn next_at(&self) -> Option<Time> {
        let at = self.next_at.max(self.started_at + self.spacing);
        (!self.queue.is_empty() && self.running < REPAIRS_AT_ONCE).then_some(at)
    }

    pub fn note_start(&mut self, now: Time, is_idle: bool) {
        self.running += 1;
        self.started_at = if is_idle { Time(0) } else { now };
    }

    /// Until a repair ends, its volume is short of a copy. So a small one goes through at once, and
    /// a busy disk doesn't slow it: that is when there is most to catch up on.
    pub fn charge(&mut self, now: Time, bytes: usize) {
        let micros = (bytes + PATCH_OVERHEAD_BYTES) as u64 * 1_000_000 / REPAIR_BYTES_PER_S;
        self.spacing = Duration::from_micros(bytes as u64 * 1_000_000 / REPAIR_PEAK_BYTES_PER_S);
        let saved_since = now.saturating_sub(REPAIR_HEAD_START);
        self.next_at = self.next_at.max(saved_since) + Duration::from_micros(micros);
    }
}
