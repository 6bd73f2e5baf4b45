//! How long each peer has been away, and the pace at which votes are taken and given back for that.
//!
//! It is kept for each shard, so that no volume needs a timer for an absent member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{NodeId, ReplicaId, ShardId, Time, VolumeId};

use crate::tuning::AWAY_FOR_GOOD;

/// The mean time between two demotions or promotions that begin on one shard. Each costs a few small
/// commits. Until its demotion a volume can't go on after a reboot, so twelve thousand take only 1.2 s.
const CHANGE_INTERVAL: Duration = Duration::from_micros(100);

pub struct Absences {
    /// How long a voter must have been away to lose its vote.
    demote_after: Duration,
    /// A reboot of this shard waits for no member that is away.
    trusts_flushes: bool,
    missed: BTreeMap<ShardId, Duration>,
    counted_at: Time,
    next_change: Time,
    /// The members that an operator has expelled. A controller tells each run anew.
    expelled: BTreeSet<(VolumeId, ReplicaId)>,
    /// The nodes that the roster shuts out, each with about when this run heard so.
    expelled_nodes: BTreeMap<NodeId, Time>,
}

impl Absences {
    pub fn new(now: Time) -> Self {
        Self {
            demote_after: AWAY_FOR_GOOD,
            trusts_flushes: false,
            missed: BTreeMap::new(),
            counted_at: now,
            next_change: now,
            expelled: BTreeSet::new(),
            expelled_nodes: BTreeMap::new(),
        }
    }

    pub fn trusts_flushes(&self) -> bool {
        self.trusts_flushes
    }

    pub fn set_trusts_flushes(&mut self, trusts_flushes: bool) {
        self.trusts_flushes = trusts_flushes;
    }

    pub fn set_expelled_nodes(&mut self, nodes: BTreeSet<NodeId>) {
        let since = |node| self.expelled_nodes.get(&node).copied().unwrap_or(self.counted_at);
        self.expelled_nodes = nodes.into_iter().map(|node| (node, since(node))).collect();
    }

    pub fn is_node_expelled(&self, node: NodeId) -> bool {
        self.expelled_nodes.contains_key(&node)
    }

    /// The same, for so long that a controller has had time to say where the node's volumes have moved.
    pub fn is_node_long_expelled(&self, node: NodeId) -> bool {
        self.expelled_nodes
            .get(&node)
            .is_some_and(|&since| self.counted_at - since >= AWAY_FOR_GOOD)
    }

    pub fn demote_after(&self) -> Duration {
        self.demote_after
    }

    pub fn set_demote_after(&mut self, span: Option<Duration>) {
        self.demote_after = span.unwrap_or(AWAY_FOR_GOOD);
    }

    /// Takes in the peers that are lost now, each with when it was last found. A stall of our own, or
    /// a jump of the clock, counts for little.
    pub fn count(&mut self, now: Time, lost: impl Iterator<Item = (ShardId, Time)>) {
        let before = std::mem::replace(&mut self.counted_at, now);
        let step = (now - before).min(2 * REPORT_INTERVAL);
        let missed = lost.map(|(shard, found_at)| {
            let so_far = self.missed.get(&shard).filter(|_| found_at <= before);
            (shard, so_far.map_or(Duration::ZERO, |so_far| *so_far + step))
        });
        self.missed = missed.collect();
    }

    /// How long a peer that is lost has been away without a break.
    pub fn missed_for(&self, shard: ShardId, found_at: Time) -> Duration {
        self.missed.get(&shard).filter(|_| found_at <= self.counted_at).copied().unwrap_or_default()
    }

    /// The peers that are lost, each with for how many whole seconds.
    pub fn seconds(&self) -> Vec<(ShardId, u64)> {
        self.missed.iter().map(|(&shard, span)| (shard, span.as_secs())).collect()
    }

    /// Books the next free moment for a demotion or a promotion.
    pub fn book_change(&mut self, now: Time) -> Time {
        let at = self.next_change.max(now);
        self.next_change = at + CHANGE_INTERVAL;
        at
    }

    pub fn note_expelled(&mut self, members: Vec<(VolumeId, ReplicaId)>) {
        self.expelled.extend(members);
    }

    pub fn forget_expelled(&mut self, volume: VolumeId, member: ReplicaId) {
        self.expelled.remove(&(volume, member));
    }

    pub fn is_expelled(&self, volume: VolumeId, member: ReplicaId) -> bool {
        self.expelled.contains(&(volume, member))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ShardId = ShardId { node: NodeId(1), index: 0 };

    fn at(seconds: u64) -> Time {
        Time(0) + Duration::from_secs(seconds)
    }

    #[test]
    fn an_absence_begins_anew_once_the_peer_has_been_heard_and_grows_little_in_a_stall() {
        let mut absences = Absences::new(at(0));
        (1..=11).for_each(|second| absences.count(at(second), [(PEER, at(0))].into_iter()));
        assert_eq!(absences.seconds(), [(PEER, 10)]);
        absences.count(at(100), [(PEER, at(0))].into_iter());
        assert_eq!(absences.seconds(), [(PEER, 12)]);
        assert_eq!(absences.missed_for(PEER, at(101)), Duration::ZERO);
        absences.count(at(102), [(PEER, at(101))].into_iter());
        assert_eq!(absences.seconds(), [(PEER, 0)]);
    }

    #[test]
    fn the_changes_for_a_whole_rack_are_spread_over_less_than_two_seconds() {
        let mut absences = Absences::new(at(0));
        let booked = Vec::from_iter((0..12_000).map(|_| absences.book_change(at(30))));
        assert!(
            booked[0] == at(30) && booked.is_sorted_by(|a, b| a < b) && booked[11_999] < at(32)
        );
    }
}
