//! In version 18 a node can't be asked to reserve room, and reports no fills. So each controller counts
//! what it has promised itself. Where that is too much, the nodes still stop the fills in time.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use baton_proto::limits::{EXTENT_BYTES, REPORT_INTERVAL};
use baton_proto::{NodeId, SnapshotId, VolumeId};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Reservation, Room};
use crate::catalog::Catalog;
use crate::catalog::rows::{Placed, Volume, VolumeName};
use crate::failure::Result;
use crate::members::Targets;
use crate::repeat::CALL_TIMEOUT;

const ASKED_MAX: usize = 64;

/// The fills that this controller has admitted on each node, and has not seen to end.
#[derive(Default)]
pub struct Promises(Mutex<HashMap<NodeId, HashMap<VolumeId, Promise>>>);

#[derive(Clone, Copy)]
struct Promise {
    /// What the replica will take in the end, and how much of that it has yet to copy.
    footprint_bytes: u64,
    owed_bytes: u64,
    at: Instant,
}

impl Promises {
    /// Returns the bytes that the node lacks, or 0 if they have been promised.
    pub(super) async fn make(&self, node: NodeId, wanted: &Reservation<'_>) -> Option<u64> {
        if self.try_to_make(node, wanted)? == 0 {
            return Some(0);
        }
        self.bring_up_to_date(node, wanted.room).await;
        self.try_to_make(node, wanted)
    }

    pub(super) fn take_back(&self, node: NodeId, volume: VolumeId) {
        self.0.lock().entry(node).or_default().remove(&volume);
    }

    fn try_to_make(&self, node: NodeId, wanted: &Reservation) -> Option<u64> {
        let (account, mut all) = (wanted.room.account(node)?, self.0.lock());
        let promises = all.entry(node).or_default();
        let others = promises.iter().filter(|(volume, _)| **volume != wanted.volume);
        let owed_to_others = others.map(|(_, it)| it.owed_bytes).sum();
        let lacked = account.reserving(owed_to_others).reserving(wanted.more_bytes).lacked_bytes();
        if lacked == 0 {
            let (footprint_bytes, owed_bytes) = (wanted.footprint_bytes(), wanted.more_bytes);
            promises
                .insert(wanted.volume, Promise { footprint_bytes, owed_bytes, at: Instant::now() });
        }
        Some(lacked)
    }

    /// What a fill has copied is in the node's reports, and a volume that is gone is owed nothing.
    async fn bring_up_to_date(&self, node: NodeId, room: &Room) {
        let owed = async |id, promise: Promise| {
            let Some(volume) = room.catalog.volume(id).await.ok()? else {
                let name = room.catalog.get::<VolumeName>(&format!("{id}")).await.ok()?;
                let is_gone = name.map_or(promise.at.elapsed() > CALL_TIMEOUT, |it| it.deleted);
                return is_gone.then_some((id, promise, 0));
            };
            let description = room.targets.describe(&volume).await.ok()?.description;
            let rest = promise.footprint_bytes.saturating_sub(description.used_bytes);
            Some((id, promise, description.state.snapshots.origin().map_or(0, |_| rest)))
        };
        let asked_at = Instant::now();
        let promises = self.0.lock().entry(node).or_default().clone();
        let asked = promises.into_iter().map(|(id, it)| timeout(REPORT_INTERVAL, owed(id, it)));
        let answers = join_all(asked.collect::<Vec<_>>()).await.into_iter().flatten().flatten();
        let lowered = Vec::from_iter(answers.filter(|(_, was, now)| *now < was.owed_bytes));
        if lowered.is_empty() {
            return;
        }
        room.fleet.await_reports().await;
        for promises in self.0.lock().values_mut() {
            for &(id, _, owed_bytes) in &lowered {
                // The answer holds for the volume's other nodes too, but not for a later revert.
                let its = promises.get_mut(&id).filter(|it| it.at < asked_at);
                its.into_iter().for_each(|it| it.owed_bytes = owed_bytes);
            }
            promises.retain(|_, it| it.owed_bytes > 0);
        }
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
