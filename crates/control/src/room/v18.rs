//! In version 18 a node can't be asked to reserve room, and reports no fills. So each controller counts
//! what it has promised itself. Where that is too much, the nodes still stop the fills in time.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use baton_plan::room::Account;
use baton_proto::limits::EXTENT_BYTES;
use baton_proto::{NodeId, SnapshotId, VolumeId};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::catalog::Catalog;
use crate::catalog::rows::{Placed, Volume};
use crate::failure::Result;
use crate::members::Targets;

/// After this long without a promise, the node's reports are believed again.
const MEMORY: Duration = Duration::from_secs(30);
const ASKED_MAX: usize = 64;

/// What each node will hold once its fills are over, and when it was last promised one.
#[derive(Default)]
pub struct Promises(Mutex<HashMap<NodeId, (u64, Instant)>>);

impl Promises {
    /// Returns the bytes that the node lacks, or 0 if they have been promised.
    pub(super) fn make(&self, node: NodeId, mut account: Account, bytes: u64) -> u64 {
        let mut levels = self.0.lock();
        let level = levels.get(&node).filter(|(_, at)| at.elapsed() < MEMORY);
        account.used_bytes = account.used_bytes.max(level.map_or(0, |it| it.0)) + bytes;
        if account.lacked_bytes() == 0 {
            levels.insert(node, (account.used_bytes, Instant::now()));
        }
        account.lacked_bytes()
    }

    pub(super) fn take_back(&self, node: NodeId, bytes: u64) {
        self.0.lock().entry(node).and_modify(|(level, _)| *level = level.saturating_sub(bytes));
    }
}

/// It is too low for a sparse snapshot.
pub async fn growth_by_clone(targets: &Targets, source: &Volume, id: SnapshotId) -> Result<u64> {
    let data_bytes = targets.describe(source).await?.description.used_bytes;
    Ok(data_bytes.min(targets.extents(source, id).await?.0.len() * EXTENT_BYTES as u64))
}

/// Reports have no sizes. So some of the volumes are asked, and each stands for those next to it.
pub async fn sizes(
    catalog: &Catalog,
    targets: &Targets,
    placed: &[Placed],
    patience: Duration,
) -> HashMap<VolumeId, u64> {
    let ask = async |alike: &[Placed]| {
        let volume = catalog.get::<Volume>(&alike[0].name).await.ok()??;
        let bytes = targets.describe(&volume).await.ok()?.description.used_bytes;
        Some(Vec::from_iter(alike.iter().map(|it| (it.id, bytes))))
    };
    let groups = placed.chunks(placed.len().div_ceil(ASKED_MAX).max(1));
    let asked: Vec<_> = groups.map(|alike| timeout(patience, ask(alike))).collect();
    join_all(asked).await.into_iter().flatten().flatten().flatten().collect()
}
