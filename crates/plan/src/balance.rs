//! When balancing is worth its cost. A move is made only if it leaves the receiver no more loaded
//! than the giver. So the reverse move is never worth making, and nothing moves back and forth.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::{ShardId, Time, VolumeId};

use crate::cluster::Cluster;
use crate::placement::Load;

/// A shard is hot if it serves this many times the mean,
const HOT_RATIO: f64 = 1.5;
/// and enough for that to matter.
const HOT_REQUESTS_MIN: u64 = 2_000;
/// How much fuller than another a shard must be, as a share of its capacity, to give it a replica.
const FULLNESS_GAP: f64 = 0.1;
/// A target that was moved for balance stays for this long, whatever the loads do.
const COOL_DOWN: Duration = Duration::from_secs(30 * 60);

/// Moves targets off the busiest shards.
#[derive(Default)]
pub struct TargetBalancer {
    now: Time,
    loads: BTreeMap<ShardId, Load>,
    moved: BTreeMap<VolumeId, Time>,
}

impl TargetBalancer {
    /// Begins a round. Returns the shards that should each shed one target, the hottest first.
    pub fn observe(&mut self, now: Time, cluster: &Cluster) -> Vec<ShardId> {
        (self.now, self.loads) = (now, cluster.loads());
        self.moved.retain(|_, at| now - *at < COOL_DOWN);
        // A full or sick shard seems idle, but any target would leave it again.
        self.loads.retain(|_, load| !load.cramped && !load.unwell);
        if cluster.is_calm() { hot(&self.loads) } else { Vec::new() }
    }

    /// The replica, if any, that is to take over a target that serves `requests` a second.
    pub fn heir(
        &mut self,
        volume: VolumeId,
        from: ShardId,
        replicas: &[ShardId],
        requests: u64,
    ) -> Option<ShardId> {
        if self.moved.contains_key(&volume) {
            return None;
        }
        let heir = shed(&mut self.loads, from, replicas, requests)?;
        self.moved.insert(volume, self.now);
        Some(heir)
    }
}

/// The hottest first.
fn hot(loads: &BTreeMap<ShardId, Load>) -> Vec<ShardId> {
    let mean =
        loads.values().map(|load| load.requests_per_s as f64).sum::<f64>() / loads.len() as f64;
    let floor = HOT_REQUESTS_MIN.max((HOT_RATIO * mean) as u64);
    let mut hot: Vec<_> =
        loads.keys().copied().filter(|s| loads[s].requests_per_s > floor).collect();
    hot.sort_by_key(|shard| std::cmp::Reverse(loads[shard].requests_per_s));
    hot
}

/// The replica, if any, that should take over a target that serves `requests` a second on `from`.
/// The loads are changed as if it had.
fn shed(
    loads: &mut BTreeMap<ShardId, Load>,
    from: ShardId,
    replicas: &[ShardId],
    requests: u64,
) -> Option<ShardId> {
    let rate = |shard: &ShardId| loads.get(shard).map(|load| load.requests_per_s);
    let (idlest, heir) = replicas.iter().filter_map(|shard| Some((rate(shard)?, *shard))).min()?;
    let left = rate(&from)?.checked_sub(requests)?;
    if requests == 0 || idlest + requests > left {
        return None;
    }
    loads.get_mut(&from)?.requests_per_s = left;
    loads.get_mut(&heir)?.requests_per_s += requests;
    Some(heir)
}

/// The shards that are so much fuller than some other that a move may be worth it.
pub(crate) fn overfull(loads: &BTreeMap<ShardId, Load>) -> Vec<ShardId> {
    let emptiest = loads.values().map(Load::fullness).fold(f64::INFINITY, f64::min);
    loads
        .keys()
        .copied()
        .filter(|shard| loads[shard].fullness() > emptiest + FULLNESS_GAP)
        .collect()
}

pub(crate) fn is_worth_moving(bytes: u64, from: Load, to: Load) -> bool {
    let left = Load { used_bytes: from.used_bytes.saturating_sub(bytes), ..from };
    let filled = Load { used_bytes: to.used_bytes.saturating_add(bytes), ..to };
    bytes > 0
        && from.fullness() > to.fullness() + FULLNESS_GAP
        && filled.fullness() <= left.fullness()
}

#[cfg(test)]
mod tests {
    use baton_proto::NodeId;

    use super::*;

    fn shard(node: u64) -> ShardId {
        ShardId { node: NodeId(node), index: 0 }
    }

    fn serving(rates: [u64; 3]) -> BTreeMap<ShardId, Load> {
        (0..)
            .map(shard)
            .zip(rates.map(|requests_per_s| Load { requests_per_s, ..Load::default() }))
            .collect()
    }

    fn holding(percent: u64) -> Load {
        Load { used_bytes: percent, capacity_bytes: 100, ..Load::default() }
    }

    #[test]
    fn a_hot_shard_sheds_targets_until_none_is_hot_and_none_comes_back() {
        let all = [0, 1, 2].map(shard);
        let mut loads = serving([30_000, 0, 0]);
        let mut handovers = 0;
        while let Some(&from) = hot(&loads).first() {
            assert_eq!(from, all[0]);
            assert!(shed(&mut loads, from, &all, 3_000).is_some());
            handovers += 1;
        }
        assert_eq!(handovers, 5);
    }

    #[test]
    fn one_hot_volume_is_not_passed_around() {
        let mut loads = serving([30_000, 1_000, 1_000]);
        assert_eq!(hot(&loads), [shard(0)]);
        assert_eq!(shed(&mut loads, shard(0), &[0, 1, 2].map(shard), 29_000), None);
    }

    #[test]
    fn a_light_load_is_left_uneven() {
        assert_eq!(hot(&serving([1_500, 0, 0])), []);
    }

    #[test]
    fn a_replica_moves_only_across_a_wide_gap_that_it_does_not_reverse() {
        assert!(is_worth_moving(10, holding(60), holding(20)));
        assert!(!is_worth_moving(1, holding(28), holding(20)));
        assert!(!is_worth_moving(30, holding(60), holding(20)));
        assert!(!is_worth_moving(0, holding(60), holding(20)));
    }
}
