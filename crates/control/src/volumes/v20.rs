//! Finishes the volumes whose restore or import ended while a controller was rolled back to release 0.3.0.

use std::sync::Arc;
use std::time::Duration;

use baton_api::{FINISH_PREFIX, Meant, VolumeChange, finish_snapshot, is_filler};
use futures_util::future::join_all;

use crate::catalog::Catalog;
use crate::catalog::rows::{Snapshot, is_nameless};
use crate::failure::Result;
use crate::http::Calls;
use crate::intent::{Caller, Intent};
use crate::repeat::repeat;

const PAUSE: Duration = Duration::from_secs(5);

/// Each controller does so once, as it starts, and then idles.
pub async fn run(catalog: Catalog, calls: Arc<Calls>) {
    while let Err(failure) = finish_all(&catalog, &calls).await {
        tracing::debug!(%failure, "the volumes that are whole could not be finished");
        tokio::time::sleep(PAUSE).await;
    }
    std::future::pending().await
}

async fn finish_all(catalog: &Catalog, calls: &Calls) -> Result<()> {
    catalog.opened().await;
    let snapshots = catalog.all::<Snapshot>(FINISH_PREFIX).await?;
    let each = snapshots.iter().map(|it| repeat(move || finish(catalog, calls, it)));
    join_all(Vec::from_iter(each)).await.into_iter().collect()
}

async fn finish(catalog: &Catalog, calls: &Calls, snapshot: &Snapshot) -> Result<()> {
    let (name, id) = (&snapshot.name, snapshot.disks[0].id);
    let filler = name[FINISH_PREFIX.len()..].rsplit_once('.').map(|(filler, _)| filler);
    let is_fillers = |it: &&str| is_filler(it) && finish_snapshot(it, id.0) == *name;
    let Some(filler) = filler.filter(is_fillers) else { return Ok(()) };
    let meaning = |id| Intent::new(Meant::id(id), Caller::new(|| true));
    if let Some(volume) = catalog.volume(id).await?
        && volume.marked_filler() == Some(filler)
        && !is_nameless(&volume.name)
    {
        let change = VolumeChange { finished: true, ..VolumeChange::default() };
        calls.volume_changes.change(&volume.name, &change, &meaning(id.0)).await?;
    }
    calls.snapshots.delete(name, &meaning(snapshot.id.0)).await
}
