//! A shard's lanes to its peers. Only those that are in use exist.

use std::collections::BTreeMap;

use baton_proto::{Index, ShardId, Time, VolumeId};

use super::lane::Lane;
use super::peers::{Peers, Touch};
use super::tuning::ANSWER_TIME;
use crate::window::Bounds;

/// An append is known by its volume and its last entry.
pub type PeerLane = Lane<(VolumeId, Index)>;

pub struct Lanes {
    bounds: Bounds,
    all: BTreeMap<ShardId, PeerLane>,
    /// Those that may have both a line and room.
    moving: Vec<ShardId>,
    /// The furthest that any lane's clock has come. Places outlive a lane, and one that was ahead
    /// of the next lane's clock would stand last in line until the rest had sent as much.
    clock: u64,
}

impl Lanes {
    pub fn new(bounds: Bounds) -> Self {
        Self { bounds, all: BTreeMap::new(), moving: Vec::new(), clock: 0 }
    }

    pub fn get(&self, shard: ShardId) -> Option<&PeerLane> {
        self.all.get(&shard)
    }

    pub fn open(&mut self, shard: ShardId) -> &mut PeerLane {
        self.all.entry(shard).or_insert_with(|| {
            let mut lane = Lane::new(self.bounds);
            lane.clock = self.clock;
            lane
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = &PeerLane> {
        self.all.values()
    }

    pub fn hear(&mut self, now: Time, shard: ShardId, volume: VolumeId, index: Index) {
        self.make_room(shard, |lane| lane.hear(now, &(volume, index)));
    }

    pub fn forget(&mut self, shard: ShardId) {
        self.make_room(shard, Lane::forget);
    }

    pub fn may_call(&self) -> bool {
        !self.moving.is_empty()
    }

    /// The next volume whose turn has come, and where. The lanes take turns too.
    pub fn call_next(&mut self) -> Option<(ShardId, VolumeId)> {
        while let Some(shard) = self.moving.pop() {
            let may_call =
                |lane: &&mut PeerLane| lane.next_need().is_some_and(|it| lane.has_room(it));
            let lane = self.all.get_mut(&shard).filter(may_call);
            if let Some(volume) = lane.and_then(Lane::call_next) {
                self.moving.insert(0, shard);
                return Some((shard, volume));
            }
        }
        None
    }

    /// A replica may drop an append, or never answer it. That must not close the lane to the rest,
    /// so a later heartbeat's echo is taken for the answer, once the real one is long overdue.
    pub fn tick(&mut self, now: Time, peers: &Peers) {
        self.clock = self.iter().map(|lane| lane.clock).fold(self.clock, u64::max);
        self.all.retain(|_, lane| lane.tick(now));
        for shard in self.all.keys().copied().collect::<Vec<_>>() {
            self.make_room(shard, |lane| {
                let Some(peer) = peers.get(shard).filter(|peer| peer.touch > Touch::Lost) else {
                    lane.is_queued = false;
                    return lane.forget();
                };
                lane.is_queued = peer.transit.outbound.is_queued();
                lane.hear_while(now, |_, at| at < peer.echoed && now - at > ANSWER_TIME);
            });
        }
    }

    fn make_room(&mut self, shard: ShardId, change: impl FnOnce(&mut PeerLane)) {
        let Some(lane) = self.all.get_mut(&shard) else { return };
        change(lane);
        if lane.has_line() && !self.moving.contains(&shard) {
            self.moving.push(shard);
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::NodeId;

    use super::*;
    use crate::shard::Memory;
    use crate::shard::lane::Place;

    const PEER: ShardId = ShardId { node: NodeId(1), index: 0 };

    /// Returns whether the volume was the next to be called, this many times in a row.
    fn send(lanes: &mut Lanes, volume: VolumeId, place: &mut Place, times: usize) -> bool {
        let lane = lanes.open(PEER);
        (0..times).all(|_| {
            lane.ask(volume, place, false);
            let is_called = lane.call_next() == Some(volume);
            lane.note_sent(Time(0), place, (volume, 1), 4096, 1);
            is_called
        })
    }

    #[test]
    fn a_volume_is_not_kept_last_in_line_for_what_it_sent_in_an_earlier_jam() {
        let mut lanes = Lanes::new(Memory::DEFAULT.peer_window());
        let (mut earlier, mut later) = (Place::default(), Place::default());
        assert!(send(&mut lanes, VolumeId(1), &mut earlier, 1000));
        lanes.forget(PEER);
        lanes.tick(Time(60_000_000), &Peers::default());
        assert!(lanes.get(PEER).is_none());

        lanes.open(PEER).ask(VolumeId(1), &mut earlier, false);
        assert!(!send(&mut lanes, VolumeId(2), &mut later, 3), "the other had no turn");
    }
}
