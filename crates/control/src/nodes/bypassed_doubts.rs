//! The volumes that are served though one of their replicas waits after a reboot.
//!
//! No report shows that. The replica speaks only of whom it can reach, and a target counts it towards its
//! majority. So the target is asked, which answers only if a majority confirms it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use baton_proto::{Member, ShardId, VolumeId, is_quorum};
use futures_util::future::join_all;

use crate::members::{Fleet, Targets};
use crate::part::part;

const INTERVAL: Duration = Duration::from_secs(1);
/// A call waits this long for the targets, and then goes by their earlier answers.
const CALL_WAIT: Duration = Duration::from_millis(250);
/// Any more count as held.
const ASKED_MAX: usize = 4096;

part! {
    pub struct BypassedDoubts {
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
    }
}

impl BypassedDoubts {
    pub async fn watch(self: Arc<Self>) {
        loop {
            tokio::join!(self.ask_all(), tokio::time::sleep(INTERVAL));
        }
    }

    pub async fn catch_up(&self) {
        drop(tokio::time::timeout(CALL_WAIT, self.ask_all()).await);
    }

    async fn ask_all(&self) {
        let doubted = self.fleet.reports().doubted_with_targets();
        self.fleet.change_bypassed_doubts(|all| all.retain(|it| doubted.contains_key(it)));
        let asked = doubted.into_iter().take(ASKED_MAX);
        join_all(Vec::from_iter(
            asked.map(|(id, (target, doubters))| self.ask(id, target, doubters)),
        ))
        .await;
    }

    async fn ask(&self, id: VolumeId, target: ShardId, doubters: BTreeSet<ShardId>) {
        // A shard whose drive hangs still confirms its target.
        let commits = |it: &Member| {
            !doubters.contains(&it.shard)
                && !self.fleet.sighting(it.shard).is_some_and(|it| it.is_hung())
        };
        let state = self.targets.find(id, vec![target]).await;
        let is_served = state.is_some_and(|it| is_quorum(&it.members, commits));
        self.fleet.change_bypassed_doubts(|all| {
            _ = if is_served { all.insert(id) } else { all.remove(&id) }
        });
    }
}
