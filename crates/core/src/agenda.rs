//! What a shard has to do besides the event in hand.
//!
//! A *chore* is any work that is not on a request's path: alarms, heartbeats, repairs, fills and the
//! census. Most turns have none, and learn that from one comparison here.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

use baton_proto::{Time, VolumeId};

use crate::need::Need;

#[derive(Default)]
pub struct Agenda {
    /// No chore is due before this. `None` if that is not known, so that each kind must be asked.
    quiet_until: Option<Time>,
    dirty: Vec<VolumeId>,
    alarms: BinaryHeap<Reverse<(Time, VolumeId)>>,
    needs: VecDeque<(VolumeId, Need)>,
    awaiting_steady_peers: BTreeSet<VolumeId>,
}

impl Agenda {
    pub fn quiet_until(&self) -> Option<Time> {
        self.quiet_until
    }

    pub fn rest_until(&mut self, time: Time) {
        self.quiet_until = Some(time);
    }

    /// Something has happened that may make a chore due.
    pub fn stir(&mut self) {
        self.quiet_until = None;
    }

    /// When the first alarm or need is due.
    pub fn poll_timeout(&self, now: Time) -> Option<Time> {
        let alarm = self.alarms.peek().map(|Reverse((at, _))| *at);
        if self.needs.is_empty() { alarm } else { Some(now) }
    }

    pub fn set_alarm(&mut self, at: Time, volume: VolumeId) {
        self.quiet_until = self.quiet_until.min(Some(at));
        self.alarms.push(Reverse((at, volume)));
    }

    /// An alarm that is due, with the time that it was set for.
    pub fn pop_alarm(&mut self, now: Time) -> Option<(Time, VolumeId)> {
        self.alarms.peek().filter(|Reverse((at, _))| *at <= now)?;
        self.alarms.pop().map(|Reverse(alarm)| alarm)
    }

    /// The volume's target has something to send at the end of this turn.
    pub fn mark_dirty(&mut self, volume: VolumeId) {
        self.dirty.push(volume);
    }

    pub fn pop_dirty(&mut self) -> Option<VolumeId> {
        self.dirty.pop()
    }

    pub fn push_need(&mut self, volume: VolumeId, need: Need) {
        self.stir();
        self.needs.push_back((volume, need));
    }

    pub fn pop_need(&mut self) -> Option<(VolumeId, Need)> {
        self.needs.pop_front()
    }

    /// The volume has no target, and can't elect one until a majority is steadily in touch.
    pub fn await_steady_peers(&mut self, volume: VolumeId) {
        self.awaiting_steady_peers.insert(volume);
    }

    pub fn take_awaiting_steady_peers(&mut self) -> BTreeSet<VolumeId> {
        std::mem::take(&mut self.awaiting_steady_peers)
    }
}
