//! The replicas that wait to be copied. Room is kept for them from any that are at less risk.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::{Condition, Description, NodeId, Time, VolumeId};

use super::{Forecast, Need};
use crate::cluster::{Cause, Cluster};

/// One that has not been met for this long may have been deleted.
const MEMORY: Duration = Duration::from_secs(30);
/// Each round books all that wait, so only a volume's last copy may join more than this many.
const WAITING_MAX: usize = 4096;

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    OneCopy,
    /// Or its guest is about to run out of room.
    TwoCopies,
    Misplaced,
    Balancing,
}

impl Urgency {
    pub fn of(cause: Cause, description: &Description) -> Self {
        let current = description.replicas.iter().filter(|(_, it)| *it == Condition::Current);
        match (current.count(), cause) {
            (..=1, _) => Self::OneCopy,
            (2, _) | (_, Cause::Full) => Self::TwoCopies,
            (_, Cause::Filling | Cause::Hot | Cause::Uneven) => Self::Balancing,
            _ => Self::Misplaced,
        }
    }
}

struct Waiter {
    urgency: Urgency,
    need: Need,
    met_at: Time,
}

#[derive(Default)]
pub struct Queue {
    now: Time,
    waiters: BTreeMap<VolumeId, Waiter>,
    forecast: Forecast,
    /// What is kept on each node, for the waiters that fit there.
    kept_bytes: BTreeMap<(NodeId, Urgency), u64>,
}

impl Queue {
    /// Begins a round.
    pub fn observe(&mut self, now: Time, cluster: &Cluster) {
        self.waiters.retain(|_, it| now - it.met_at < MEMORY && cluster.is_leaving(it.need.from));
        (self.now, self.forecast) = (now, cluster.forecast());
        self.kept_bytes.clear();
        let mut all: Vec<_> = self.waiters.values().map(|it| (it.urgency, it.need)).collect();
        all.sort_by_key(|(urgency, _)| *urgency);
        all.into_iter().for_each(|(urgency, need)| self.keep_room(urgency, &need));
    }

    /// For a volume that its target has just described.
    pub fn join(&mut self, volume: VolumeId, urgency: Urgency, need: Need) {
        let earlier = self.waiters.remove(&volume);
        if self.waiters.len() < WAITING_MAX || urgency == Urgency::OneCopy {
            self.waiters.insert(volume, Waiter { urgency, need, met_at: self.now });
            if earlier.is_none_or(|it| it.urgency > urgency) {
                self.keep_room(urgency, &need);
            }
        }
    }

    /// For one that has lost a replica, and whose size is a guess.
    pub fn join_unasked(&mut self, volume: VolumeId, need: Need) {
        match self.waiters.get_mut(&volume) {
            Some(waiter) => waiter.met_at = self.now,
            None => self.join(volume, Urgency::TwoCopies, need),
        }
    }

    pub fn leave(&mut self, volume: VolumeId) {
        self.waiters.remove(&volume);
    }

    /// What a copy of this urgency must leave free on the node.
    pub fn kept_from(&self, urgency: Urgency, node: NodeId) -> u64 {
        self.kept_bytes.range((node, Urgency::OneCopy)..(node, urgency)).map(|it| it.1).sum()
    }

    fn keep_room(&mut self, urgency: Urgency, need: &Need) {
        if let Some((node, bytes)) = self.forecast.book(need) {
            *self.kept_bytes.entry((node, urgency)).or_default() += bytes;
        }
    }
}
