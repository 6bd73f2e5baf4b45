//! All of a shard's paths, and whose turn it is on each.

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::limits::{APPEND_BYTES_MAX, HEARTBEAT_INTERVAL};
use baton_proto::{Extent, Index, Position, ShardId, Time, VolumeId};
use rustc_hash::FxHashMap;

use super::budget::Memory;
use super::credit::{FarEnd, Outflow, PATIENCE_MIN, QUEUED};
use super::path::Path;
use super::pauses::Pauses;
use super::queue::{Demand, LARGE_BYTES, Place, Ticket};

/// Names a path for as long as the shard runs, so that no write has to look one up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathId(u32);

impl PathId {
    pub const OWN_DRIVE: Self = Self(0);

    pub(super) fn index(self) -> usize {
        self.0 as usize
    }
}

/// A volume's turn on a path.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub volume: VolumeId,
    path: PathId,
    ticket: Ticket,
    turns: u32,
}

/// One sender's standing on one path.
#[derive(Debug)]
pub struct Sender {
    path: PathId,
    place: Place,
}

impl Sender {
    pub fn new(path: PathId) -> Self {
        Self { path, place: Place::default() }
    }

    pub fn path(&self) -> PathId {
        self.path
    }

    pub fn is_waiting(&self) -> bool {
        self.place.is_waiting()
    }

    /// Returns whether the call is for this sender. If so it may send once, before it ends its turn.
    pub fn begin_turn(&mut self, call: Call) -> bool {
        call.path == self.path && self.place.answer(call.ticket, call.turns)
    }

    pub fn end_turn(&mut self) {
        self.place.leave();
    }
}

pub struct Scheduler {
    now: Time,
    memory: Memory,
    paths: Vec<Path>,
    ids: FxHashMap<ShardId, PathId>,
    /// The paths to peers that may have both a queue and credit.
    ready: VecDeque<PathId>,
    /// Those that the shard's drive has served since the last heartbeat.
    small_requests: u32,
    /// The least patience: the usual time between two small requests. A queue that is no longer
    /// than that delays few of them.
    slack: Duration,
    /// When the last heartbeat was, and how evenly they have come.
    ticked_at: Time,
    pauses: Pauses,
    is_congested: bool,
    is_any_late: bool,
}

impl Scheduler {
    pub fn new(now: Time, memory: Memory) -> Self {
        Self {
            now,
            memory,
            paths: vec![Path::new(memory.burst_bytes())],
            ids: FxHashMap::default(),
            ready: VecDeque::new(),
            small_requests: 0,
            slack: QUEUED,
            ticked_at: now,
            pauses: Pauses::default(),
            is_congested: false,
            is_any_late: false,
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    /// Called at each heartbeat, with what is known of the shard's own drives and of each peer.
    /// With `ignores_size`, large writes make no way for small ones.
    pub fn tick(
        &mut self,
        ignores_size: bool,
        own: FarEnd,
        peer: impl Fn(ShardId) -> Option<FarEnd>,
    ) {
        let tick_gap = self.now - std::mem::replace(&mut self.ticked_at, self.now);
        self.pauses.fade(tick_gap);
        // A saturated shard's long turns are a queue.
        if own.overloaded_link.is_none() {
            self.pauses.note_silence(tick_gap);
        }
        self.paths[0].set_far_end(self.now, FarEnd { pauses: self.pauses, ..own });
        self.is_any_late = !own.late.is_zero();
        for (&shard, id) in &self.ids {
            let far_end = peer(shard).unwrap_or_default();
            self.paths[id.0 as usize].set_far_end(self.now, far_end);
            self.is_any_late |= !far_end.late.is_zero() || far_end.pauses.long_ms() > 0;
        }
        let gap = HEARTBEAT_INTERVAL / std::mem::take(&mut self.small_requests).max(1);
        self.slack = gap.clamp(PATIENCE_MIN, QUEUED);
        self.is_congested = self.paths.iter().any(|path| path.is_congested(self.now));
        let slack = self.slack;
        self.paths[0].tick(self.now, tick_gap, slack, ignores_size);
        for id in (1..self.paths.len() as u32).map(PathId) {
            self.free_credit(id, |path, now| {
                path.give_up_on_silence(now);
                path.tick(now, tick_gap, slack, ignores_size);
            });
        }
    }

    /// The shard's drive has been given a read or a write, as a target's or a follower's.
    pub fn note_request(&mut self, bytes: usize) {
        self.small_requests += u32::from(bytes < LARGE_BYTES);
    }

    pub fn path_to(&mut self, shard: ShardId) -> PathId {
        *self.ids.entry(shard).or_insert_with(|| {
            self.paths.push(Path::new(self.memory.burst_bytes()));
            PathId(self.paths.len() as u32 - 1)
        })
    }

    // Looking at it.

    /// What a write would now take on this path.
    pub fn delay(&self, id: PathId) -> Duration {
        self.path(id).delay(self.now)
    }

    /// The time within which the path nearly always acknowledges a write, if that is short.
    pub fn promptness(&self, id: PathId) -> Option<Duration> {
        self.path(id).promptness(self.now)
    }

    pub fn is_congested(&self, id: PathId) -> bool {
        self.path(id).is_congested(self.now)
    }

    /// Whether any volume lacks credit on it.
    pub fn has_waiting(&self, id: PathId) -> bool {
        self.path(id).has_waiting()
    }

    pub fn has_room(&self, id: PathId) -> bool {
        self.path(id).has_room(self.now)
    }

    pub fn is_backing_off(&self, id: PathId) -> bool {
        self.path(id).is_backing_off(self.now)
    }

    /// The queue that writes keep meeting on their way to this peer's drive, if they do.
    pub fn standing_queue(&self, shard: ShardId) -> Duration {
        self.ids.get(&shard).map_or(Duration::ZERO, |&id| self.path(id).standing_queue(self.now))
    }

    /// `None` unless this peer has lately been sent any data.
    pub fn outflow(&self, shard: ShardId) -> Option<Outflow> {
        self.path(*self.ids.get(&shard)?).outflow(self.now)
    }

    /// As of the last heartbeat.
    pub fn is_any_congested(&self) -> bool {
        self.is_congested
    }

    /// Whether any path led to late drives, or had long pauses, at the last heartbeat.
    pub fn is_any_late(&self) -> bool {
        self.is_any_late
    }

    /// Whether this shard has had long pauses itself, which also show as every peer's.
    pub fn is_unsteady(&self) -> bool {
        self.pauses.long_ms() > 0
    }

    pub fn congested_paths(&self) -> usize {
        match self.is_congested {
            true => self.paths.iter().filter(|path| path.is_congested(self.now)).count(),
            false => 0,
        }
    }

    // Sending.

    /// How much the volume may send now, give or take a write. With `None` it waits to be called,
    /// as it must if the path is not `open`.
    pub fn ask(&mut self, sender: &mut Sender, demand: &Demand, is_open: bool) -> Option<usize> {
        let path = &mut self.paths[sender.path.0 as usize];
        let may_send = path.ask(self.now, is_open.then_some(self.slack), &mut sender.place, demand);
        may_send.then(|| match path.has_short_turns(self.now) {
            true => self.memory.turn_bytes(),
            false => APPEND_BYTES_MAX,
        })
    }

    /// `number` is what the acknowledgement will name: the last entry, a position or an extent.
    pub fn note_sent(&mut self, sender: &mut Sender, demand: &Demand, number: u64, bytes: usize) {
        let path = &mut self.paths[sender.path.0 as usize];
        path.note_sent(self.now, &mut sender.place, demand, (demand.volume, number), bytes);
    }

    pub fn may_call(&self, is_drive_open: bool) -> bool {
        !self.ready.is_empty() || (is_drive_open && self.paths[0].may_call(self.now, self.slack))
    }

    /// The next volume whose turn has come. The paths take turns too, and the shard's own drive goes
    /// last, since what it admits has yet to go down the others.
    pub fn call(&mut self, is_drive_open: bool) -> Option<Call> {
        let mut call = |id: PathId| {
            let (ticket, volume, turns) = self.paths[id.0 as usize].call(self.now, self.slack)?;
            Some(Call { volume, path: id, ticket, turns })
        };
        while let Some(id) = self.ready.pop_front() {
            if let Some(call) = call(id) {
                self.ready.push_back(id);
                return Some(call);
            }
        }
        is_drive_open.then(|| call(PathId::OWN_DRIVE)).flatten()
    }

    // Acknowledgements.

    pub fn handle_flushed(&mut self, position: Position) {
        self.paths[0].acknowledge_up_to(self.now, position.0);
    }

    pub fn handle_appended(&mut self, id: PathId, volume: VolumeId, last: Index) {
        self.free_credit(id, |path, now| path.acknowledge_write(now, (volume, last)));
    }

    /// The follower has turned an append down, and will do the same with those behind it.
    pub fn handle_refused(&mut self, id: PathId, volume: VolumeId) {
        self.free_credit(id, |path, _| path.forget_writes(volume));
    }

    /// A patch has been read. One that `is_catch_up` brings writes that a replica has missed.
    pub fn handle_gathered(
        &mut self,
        id: PathId,
        (volume, extent): (VolumeId, Extent),
        bytes: usize,
        is_catch_up: bool,
    ) {
        let key = (volume, extent.into());
        self.free_credit(id, |path, _| path.resize_patch(key, bytes, is_catch_up));
    }

    pub fn handle_patched(&mut self, id: PathId, volume: VolumeId, extent: Extent) {
        self.free_credit(id, |path, now| path.acknowledge_patch(now, (volume, extent.into())));
    }

    /// What was in flight to this peer has been lost with its last connection.
    pub fn handle_reconnected(&mut self, shard: ShardId) {
        if let Some(&id) = self.ids.get(&shard) {
            self.free_credit(id, |path, _| path.forget());
        }
    }

    pub fn handle_restarted(&mut self, shard: ShardId) {
        if let Some(&id) = self.ids.get(&shard) {
            self.free_credit(id, |path, _| path.forget_base());
        }
    }

    fn path(&self, id: PathId) -> &Path {
        &self.paths[id.0 as usize]
    }

    fn free_credit(&mut self, id: PathId, change: impl FnOnce(&mut Path, Time)) {
        let path = &mut self.paths[id.0 as usize];
        change(path, self.now);
        if path.has_waiting() && !self.ready.contains(&id) {
            self.ready.push_back(id);
        }
    }
}
