//! When balancing space is worth its cost. A move is made only if it leaves the receiver no fuller
//! than the giver. So the reverse move is never worth making, and nothing moves back and forth.

use std::collections::BTreeMap;

use baton_proto::ShardId;

use crate::placement::Load;
use crate::room::Account;

/// How much fuller than another a shard must be, as a share of its capacity, to give it a replica.
const FULLNESS_GAP: f64 = 0.1;
/// Two nodes with the same volumes may differ by this much.
const ROUNDING: f64 = 0.001;

/// The shards that are so much fuller than some other that a move may be worth it.
pub(crate) fn overfull(loads: &BTreeMap<ShardId, Load>) -> Vec<ShardId> {
    let emptiest = loads.values().map(Load::fullness).fold(f64::INFINITY, f64::min);
    loads
        .keys()
        .copied()
        .filter(|shard| loads[shard].fullness() > emptiest + FULLNESS_GAP)
        .collect()
}

pub(crate) fn is_worth_moving(bytes: u64, from: Account, to: Account) -> bool {
    let (left, filled) = (from.freeing(bytes), to.reserving(bytes).settled());
    bytes > 0
        && from.fullness() > to.fullness() + FULLNESS_GAP
        && filled.fullness() <= left.fullness() + ROUNDING
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holding(percent: u64) -> Account {
        Account::new(100, percent)
    }

    #[test]
    fn a_replica_moves_only_across_a_wide_gap_that_it_does_not_reverse() {
        assert!(is_worth_moving(10, holding(60), holding(20)));
        assert!(!is_worth_moving(1, holding(28), holding(20)));
        assert!(!is_worth_moving(30, holding(60), holding(20)));
        assert!(!is_worth_moving(0, holding(60), holding(20)));
    }
}
