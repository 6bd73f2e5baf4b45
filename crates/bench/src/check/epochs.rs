//! One target at a time (P4), and how often the target changed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Promise, Violation};
use crate::clock::{Micros, seconds};

/// What one host agent knows of the requests that one epoch's target answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Service {
    pub volume: String,
    pub epoch: u64,
    pub target: String,
    pub first_answered_us: Micros,
    pub last_issued_us: Micros,
}

/// Takes all the services of one volume.
pub fn check(services: &[Service]) -> Option<Violation> {
    let pairs = services.iter().flat_map(|old| services.iter().map(move |new| (old, new)));
    pairs.into_iter().find_map(|(old, new)| {
        let what = if old.epoch == new.epoch && old.target != new.target {
            "one epoch had two targets"
        } else if old.epoch < new.epoch && old.last_issued_us > new.first_answered_us {
            "an older epoch's target served a request issued after a newer one had answered"
        } else {
            return None;
        };
        let describe = |it: &Service| {
            let (first, last) = (seconds(it.first_answered_us), seconds(it.last_issued_us));
            format!(
                "epoch {} on {}: first answered at {first:.6} s, and served a request issued at \
                 {last:.6} s",
                it.epoch, it.target
            )
        };
        let (volume, operations) = (old.volume.clone(), vec![describe(old), describe(new)]);
        Some(Violation { promise: Promise::P4, volume, what: what.into(), operations })
    })
}

/// One entry for each epoch that is known to have had a target since `start`, with the time of its
/// first answer if it gave a host any. `before` and `after` are the epochs that the replicas told.
///
/// A target that is elected anew counts as a change: its hosts can't tell the difference.
pub fn changes(
    before: u64,
    after: u64,
    services: &[Service],
    start: Micros,
) -> Vec<Option<Micros>> {
    let early = services.iter().filter(|service| service.first_answered_us < start);
    let base = early.map(|service| service.epoch).fold(before, Ord::max);
    let mut epochs = BTreeMap::from([(after, None)]);
    for Service { epoch, first_answered_us: time, .. } in services {
        let first = epochs.entry(*epoch).or_default();
        *first = Some(first.unwrap_or(*time).min(*time));
    }
    epochs.split_off(&(base + 1)).into_values().collect()
}

/// Whether the target came back to a node that it had left. `before` and `after` are the epochs and
/// nodes that the replicas told. Between them, only the targets that answered a host are known.
pub fn went_back(before: (u64, &str), after: (u64, &str), services: &[Service]) -> bool {
    let served = services.iter().map(|it| (it.epoch, it.target.as_str()));
    let mut by_epoch: BTreeMap<_, _> = [before, after].into_iter().chain(served).collect();
    let mut nodes: Vec<_> = by_epoch.split_off(&before.0).into_values().collect();
    nodes.dedup();
    BTreeSet::from_iter(&nodes).len() < nodes.len()
}
