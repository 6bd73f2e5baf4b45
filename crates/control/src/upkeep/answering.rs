//! A report of version 18 doesn't list the volumes that it serves. So where a replica knows of no target,
//! each controller looks for one itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_proto::VolumeId;
use baton_proto::limits::REPORT_INTERVAL;
use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::catalog::Catalog;
use crate::members::{Fleet, Targets};

/// In each round, beside those that answered in the last.
const ASKED_MAX: usize = 256;

pub async fn watch(catalog: &Catalog, targets: &Targets, fleet: &Fleet) {
    loop {
        tokio::join!(sleep(REPORT_INTERVAL / 2), refresh(catalog, targets, fleet));
    }
}

pub async fn refresh(catalog: &Catalog, targets: &Targets, fleet: &Fleet) {
    let has_target = |id| async move {
        let Ok(Some(volume)) = catalog.volume(id).await else { return false };
        targets.describe(&volume).await.is_ok()
    };
    ask(fleet, has_target).await;
}

async fn ask<F: Future<Output = bool>>(fleet: &Fleet, has_target: impl Fn(VolumeId) -> F) {
    let (mut asked, mut others) = fleet.reports().disputed();
    others.shuffle(&mut rand::rng());
    asked.extend(others.into_iter().take(ASKED_MAX));
    let answers = Vec::from_iter(asked.iter().map(|&id| timeout(REPORT_INTERVAL, has_target(id))));
    let answers = asked.into_iter().zip(join_all(answers).await);
    let answering = answers.filter_map(|(id, answer)| (answer == Ok(true)).then_some(id));
    fleet.set_answering(Arc::new(BTreeSet::from_iter(answering)));
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use baton_proto::admin::Report;
    use baton_proto::{NodeId, ShardId};

    use super::*;

    /// W296
    #[tokio::test]
    async fn a_leftover_replica_makes_no_volume_unavailable_in_version_18_either() {
        let (fleet, [healthy, lost]) = (Fleet::new(), [1, 2].map(VolumeId));
        let (target, mut leftover) =
            (Report { targets: 1, ..Report::default() }, Report::default());
        [healthy, lost].into_iter().for_each(|it| leftover.leaderless.add(it));
        for (node, report) in [("n1", target), ("n2", leftover)] {
            fleet.note_report(ShardId { node: NodeId::named(node), index: 0 }, report.into());
        }
        let unavailable = || fleet.reports().service(BTreeSet::new()).unavailable.listed().clone();
        for _ in 0..2 {
            ask(&fleet, |id| ready(id == healthy)).await;
            assert_eq!(unavailable(), [lost].into(), "it is said to have no majority");
        }
        ask(&fleet, |_| ready(false)).await;
        assert_eq!(unavailable(), [healthy, lost].into());
    }
}
