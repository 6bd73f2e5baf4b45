//! Failure domains: the nodes, racks and zones that a volume's replicas are kept apart in.
//!
//! Replicas are kept apart at the widest [`Level`] that the cluster has three of. A rack lies within
//! one zone, so that keeps them apart at the narrower levels too.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::admin::Zone;
use baton_proto::limits::REPLICAS;
use baton_proto::planted::Bug;
use baton_proto::{NodeId, Placement, RackId, ShardId, Since, ZoneId};

/// A kind of failure domain, the narrowest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    #[default]
    Node,
    Rack,
    Zone,
}

impl Level {
    /// The name by which replicas are placed: a node's zone, or else its rack, since even two racks are
    /// better than one. A node with no such name takes no replicas.
    pub fn domain<'a>(self, zone: &'a Zone, rack: &'a str) -> Option<&'a str> {
        if self == Self::Zone { zone.name() } else { Some(rack) }
    }

    /// What an operator calls that.
    pub fn noun(self) -> &'static str {
        if self == Self::Zone { "zone" } else { "rack" }
    }

    /// Whether one fault at this level could take both. A node of unknown zone goes by its rack.
    pub fn joins(self, a: Location, b: Location) -> bool {
        match (self, a.zone.zip(b.zone)) {
            (Self::Node, _) => a.node == b.node,
            (Self::Zone, Some((a, b))) => a == b,
            _ => a.rack == b.rack,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub node: NodeId,
    rack: RackId,
    zone: Option<ZoneId>,
}

/// Where each node is, and the level that follows from that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Domains {
    locations: BTreeMap<NodeId, Location>,
    level: Level,
    /// What the level would be with no zones.
    level_of_racks: Level,
}

impl Domains {
    /// Each node, with its zone and its rack, and whether it has joined and is to stay.
    pub fn new<'a>(nodes: impl IntoIterator<Item = (NodeId, &'a Zone, &'a str, bool)>) -> Self {
        let (mut locations, mut racks, mut zones) =
            (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        let mut are_all_zoned = true;
        for (node, zone, rack, is_staying) in nodes {
            let location =
                Location { node, rack: RackId::named(rack), zone: zone.name().map(ZoneId::named) };
            locations.insert(node, location);
            if is_staying {
                racks.insert(location.rack);
                zones.extend(location.zone);
                are_all_zoned &= *zone != Zone::None;
            }
        }
        let level_of_racks = if racks.len() >= REPLICAS { Level::Rack } else { Level::Node };
        let has_zones = are_all_zoned && zones.len() >= REPLICAS;
        Self {
            locations,
            level: if has_zones { Level::Zone } else { level_of_racks },
            level_of_racks,
        }
    }

    /// New volumes are placed at this level, and the others are spread to it.
    pub fn level(&self) -> Level {
        self.level
    }

    pub fn level_of_racks(&self) -> Level {
        self.level_of_racks
    }

    /// The level that a volume on these shards must keep. One that is not yet in three zones is rebuilt
    /// in three racks, if its missing zone has no room.
    pub fn least_level(&self, shards: &[ShardId]) -> Level {
        let is_held = self.level < Level::Zone
            || (self.is_spread(Level::Zone, shards) && !Bug::RebuildLeavesAZone.is_planted());
        if is_held { self.level } else { self.level_of_racks }
    }

    pub fn location(&self, node: NodeId) -> Option<Location> {
        self.locations.get(&node).copied()
    }

    /// A node that is no longer known is apart from every other.
    pub fn are_apart(&self, level: Level, a: NodeId, b: NodeId) -> bool {
        let both = self.location(a).zip(self.location(b));
        a != b && !both.is_some_and(|(a, b)| level.joins(a, b))
    }

    /// Whether the shards are in three domains.
    pub fn is_spread(&self, level: Level, shards: &[ShardId]) -> bool {
        let mut apart = Vec::<ShardId>::new();
        for shard in shards {
            if apart.iter().all(|it| self.are_apart(level, it.node, shard.node)) {
                apart.push(*shard);
            }
        }
        apart.len() >= REPLICAS
    }

    /// Whether two replicas may share a domain now that did not in the `earlier` cluster.
    pub fn may_crowd_since(&self, earlier: &Self) -> bool {
        let has_moved = |now: &Location| earlier.location(now.node).is_some_and(|it| it != *now);
        self.level > Level::Node
            && (earlier.level != self.level || self.locations.values().any(has_moved))
    }

    pub fn rack(&self, shard: ShardId) -> RackId {
        self.location(shard.node).map(|it| it.rack).unwrap_or_default()
    }

    /// For a move to `shards`. It tells the volume's target the domains of those, and of all the shards
    /// that it is `leaving`, so that no step puts two voters in one.
    pub fn placement(
        &self,
        version: u64,
        shards: [ShardId; REPLICAS],
        leaving: &[ShardId],
    ) -> Placement {
        let leaving = leaving.iter().filter(|_| !Bug::LeavingZoneIsForgotten.is_planted());
        let zone = |shard: &ShardId| Some((shard.node, self.location(shard.node)?.zone?));
        let zones = (self.level == Level::Zone && self.is_spread(Level::Zone, &shards))
            .then(|| Box::new(shards.iter().chain(leaving).filter_map(zone).collect()));
        Placement { version, shards, racks: shards.map(|it| self.rack(it)), zones: Since(zones) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node has a rack of its own. `-` has no zone, `?` is missing one, and a capital is leaving.
    fn level(zones: &str) -> Level {
        let zone = |letter: char| match letter {
            '-' | 'X' => Zone::None,
            '?' => Zone::Missing,
            _ => Zone::Named(letter.to_lowercase().collect()),
        };
        let nodes = Vec::from_iter((0..).zip(zones.chars()).map(|(id, letter)| {
            (NodeId(id), zone(letter), id.to_string(), !letter.is_uppercase())
        }));
        Domains::new(nodes.iter().map(|it| (it.0, &it.1, it.2.as_str(), it.3))).level()
    }

    #[test]
    fn zones_count_once_there_are_three_and_every_node_that_is_to_stay_has_one() {
        assert_eq!(["abc", "abcd", "abcX", "abc?"].map(level), [Level::Zone; 4]);
        assert_eq!(["---", "abb", "abc-", "abbC", "ab?"].map(level), [Level::Rack; 5]);
        assert_eq!(["ab", "abC"].map(level), [Level::Node; 2]);
    }
}
